//! A migration's part in its recipient's feed of sessions; see `passed_on`.
//!
//! Invariant: a migration is up to date only once the feed has passed every change that came before its attempt, and
//! every later one that bears on its range. It need not wait for others, which may never stop coming.

use std::time::Duration;

use waybill_protocol::{Backlog, Instant, MigrationBatch, Recipient, SessionCursor};
use waybill_storage::Store;

use crate::base::halt::Result;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::ledger::live_sessions::PAGE_BYTES;
use crate::ledger::passed_on::FeedPlace;
use crate::log::Log;
use crate::migration::Migrations;
use crate::migration::outbound::Carrier;

/// Longer than a router rests between batches. After this, another migration sends the same page.
const PAGE_OVERDUE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) struct Feeding {
    /// Where the feed is, once the last batch has been stored. Absent until the documents' first pass is over.
    reached: Option<FeedPlace>,
    phase: Phase,
    /// The end of the log when this migration last needed all of it. Absent if it does now.
    needed: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Far behind, at the pace of a first pass. One migration at a time sends for all.
    Sending,
    Waiting,
    /// Each migration sends for itself, so that a pause waits for no other.
    Level,
}

impl Feeding {
    pub(super) fn new() -> Self {
        Self { reached: None, phase: Phase::Waiting, needed: None }
    }

    /// Some session is changing in a way that the recipient must know of before the handover.
    pub(super) fn require_latest(&mut self) {
        // Or it might never become level. What it then needs is taken afresh.
        if self.phase == Phase::Level {
            self.needed = None;
        }
    }

    pub(super) fn left(&self) -> Backlog {
        match (self.phase, self.reached.zip(self.needed)) {
            (Phase::Level, Some((place, needed))) => place.lag(needed).map_or(Backlog::FirstPass, Backlog::Changes),
            (Phase::Level, None) => Backlog::Changes(1),
            _ => Backlog::FirstPass,
        }
    }

    /// Whether another migration is sending what this one needs.
    pub(super) fn is_waiting(&self) -> bool {
        self.phase == Phase::Waiting && self.reached.is_some()
    }
}

/// The recipient has stored all that the carrier has been given.
pub(super) fn advance_feed(log: &mut Log, ledger: &mut Ledger, recipient: Recipient, feeding: &Feeding) {
    if let Some(place) = feeding.reached {
        ledger.advance_feed(log, recipient, place);
    }
}

impl Migrations {
    pub(super) fn pack_sessions(
        &self,
        env: &mut Env,
        log: &mut Log,
        ledger: &mut Ledger,
        store: &dyn Store,
        Carrier { recipient, feeding, .. }: &mut Carrier,
        rows: usize,
        migration_batch: &mut MigrationBatch,
    ) -> Result<()> {
        let place = ledger.feed_place(log, *recipient, env.now().wall);
        let end = ledger.passed_on().end();
        let needed = *feeding.needed.get_or_insert(end);
        let is_near = |place: FeedPlace| place.lag(needed).is_some_and(|lag| lag <= rows);
        let waits =
            feeding.phase != Phase::Level && !is_near(place) && self.is_being_fed(*recipient, env.now().instant);
        let reached = if waits { place } else { pack_from(env, log, ledger, store, place, rows, migration_batch)? };
        feeding.reached = Some(reached);
        if feeding.phase != Phase::Level && is_near(reached) {
            (feeding.phase, feeding.needed) = (Phase::Level, Some(end));
        } else if feeding.phase != Phase::Level {
            feeding.phase = if waits { Phase::Waiting } else { Phase::Sending };
        }
        Ok(())
    }

    /// By a migration other than the one that is being packed.
    fn is_being_fed(&self, recipient: Recipient, now: Instant) -> bool {
        let mut carriers = self.outbound.values().filter_map(|outbound| outbound.carrier.as_ref());
        carriers.any(|it| {
            it.recipient == recipient && it.feeding.phase == Phase::Sending && now - it.asked_at < PAGE_OVERDUE
        })
    }

    pub(crate) fn end_unused_feeds(&mut self, env: &Env, log: &mut Log, ledger: &mut Ledger) {
        let outbounds = &mut self.outbound;
        // A migration that has not been offered since an election may be to any group.
        let may_be_awaited =
            |recipient| outbounds.values().any(|it| it.carrier.as_ref().is_none_or(|it| it.recipient == recipient));
        for recipient in ledger.end_unused_feeds(env, log, may_be_awaited) {
            let has_place_in_it = |it: &Carrier| it.recipient == recipient && it.feeding.reached.is_some();
            let stranded = outbounds.values_mut().filter(|it| it.carrier.as_ref().is_some_and(has_place_in_it));
            stranded.for_each(|outbound| outbound.change_carrier(None));
        }
    }
}

/// Returns the place after those that it packs.
fn pack_from(
    env: &mut Env,
    log: &Log,
    ledger: &mut Ledger,
    store: &dyn Store,
    place: FeedPlace,
    rows: usize,
    migration_batch: &mut MigrationBatch,
) -> Result<FeedPlace> {
    let (mut row, mut rest) = match place {
        FeedPlace::Log { row, rest } => (row, rest),
        FeedPlace::Pass { next, row } => {
            let page = ledger.long_session_page(env, log, store, next)?;
            migration_batch.sessions = page.sessions;
            return Ok(page.next.map_or(FeedPlace::Log { row, rest: None }, |next| FeedPlace::Pass { next, row }));
        }
    };
    let mut room = PAGE_BYTES;
    for id in ledger.read_feed(log.view(store), row, rows)? {
        let session = ledger.take(log.view(store), id)?;
        let from = rest.unwrap_or(SessionCursor::start_of(id));
        let summary;
        (summary, rest) = session.summary(log.view(store), from, &mut room)?;
        migration_batch.sessions.push(summary);
        ledger.put_back(session);
        row += u64::from(rest.is_none());
        if room == 0 {
            break;
        }
    }
    env.charge(migration_batch.sessions.len());
    Ok(FeedPlace::Log { row, rest })
}
