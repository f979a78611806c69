//! What a primary does unasked: it clears up after lost routers, and lets go of history.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_protocol::{AbortReason, InDoubt, NodeMessage, Timestamp};
use waybill_storage::{Mutation, Scan, Store, StoreError, Table, VersionKind, version_key};

use crate::env::halt::{damaged, decode_row};
use crate::log::keys;
use crate::log::outbox::Gate;
use crate::shard::Shard;

pub(crate) const UPKEEP_PERIOD: Duration = Duration::from_millis(100);

/// For clearing up that has fallen a whole cycle behind, and would otherwise never catch up with the writes.
const HURRIED_PERIOD: Duration = Duration::from_millis(10);

/// How long a router gets to settle a participant list before another is asked.
const DOUBT_PERIOD: Duration = Duration::from_millis(700);

/// How often a router is asked about a transaction that stays open. Most have ended long before.
pub(crate) const QUERY_PERIOD: Duration = Duration::from_secs(1);

const TRANSACTIONS_PER_MESSAGE: usize = 1000;

/// Where two queues of rows begin. Scans start here, above the deleted rows that the store has yet to compact.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Marks {
    pub(crate) prepared_from: Timestamp,
    deletions_from: Timestamp,
    /// See `SessionPage::complete_from`.
    pub(crate) sessions_complete_from: Timestamp,
}

impl Marks {
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        store.get(Table::Records, keys::MARKS)?.as_deref().map_or_else(|| Ok(Self::default()), decode_row)
    }
}

impl Shard {
    pub(crate) fn upkeep(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        let now = self.now.instant;
        self.routers.close_silent(now, self.config.router_silence_max);
        self.abort_abandoned();
        self.query_open();
        self.report_doubts();
        self.escrow.stuck = self.prepared.iter_mut().any(|prepared| prepared.doubted && !prepared.shares.is_empty());
        self.open.forget_ended(|ended| now - ended >= self.config.transaction_lifetime);
        if now >= self.history_due {
            self.history_due = now + (self.config.history / 4).min(Duration::from_secs(1));
            self.advance_horizon();
            let unwanted = if self.disk_full { Timestamp::MAX } else { self.timeline.horizon() };
            self.collections.lingering.remove_through(&mut self.overlay, unwanted);
            self.read_then_written.forget_calm(now);
            self.waited_for.forget_calm(self.now.instant);
            self.often_shared.forget_calm(self.now.instant);
            self.shared_in_vain.forget_calm(now);
            self.hotspots.cool();
            self.end_unused_feeds();
        }
        self.retire_idle_sessions(store)?;
        self.remove_deleted(store)
    }

    pub(crate) fn hurry_upkeep(&mut self) {
        self.upkeep_due = self.now.instant + HURRIED_PERIOD;
    }

    pub(crate) fn abort_abandoned(&mut self) {
        let alive = self.routers.alive();
        self.rights_of_way.forget_ended(self.now.instant, &alive);
        self.pending_upserts.forget_ended(&self.locks);
        let abandoned = self.open.iter().filter_map(|(attempt, open)| {
            if alive.binary_search(&attempt.router).is_err() {
                Some((attempt, AbortReason::RouterSilent))
            } else {
                let too_old = self.now.instant - open.began >= self.config.transaction_lifetime;
                too_old.then_some((attempt, AbortReason::OpenTooLong))
            }
        });
        for (attempt, reason) in abandoned.collect::<Vec<_>>() {
            self.counters.abandoned += 1;
            self.abort_open(attempt, reason);
        }
    }

    fn query_open(&mut self) {
        let (now, mut by_router) = (self.now.instant, BTreeMap::<_, Vec<_>>::new());
        for (attempt, open) in self.open.iter_mut().filter(|(_, open)| now >= open.query_at) {
            open.query_at = now + QUERY_PERIOD;
            // One that is waiting here is not idle, and may be a router's own, which has no session to vouch for it.
            if open.parked.is_none_or(|ticket| !self.waiting.is_parked(ticket)) {
                by_router.entry(attempt.router).or_default().push((open.id, attempt));
            }
        }
        for (router, attempts) in by_router {
            if let Some(link) = self.routers.link_to(router) {
                for attempts in attempts.chunks(TRANSACTIONS_PER_MESSAGE) {
                    self.outbox.send(link, NodeMessage::StillOpen(attempts.to_vec()), Gate::default());
                }
            }
        }
    }

    pub(crate) fn report_doubts(&mut self) {
        let (now, alive) = (self.now.instant, self.routers.alive());
        if alive.is_empty() {
            return;
        }
        let mut participant_lists = Vec::new();
        for prepared in self.prepared.iter_mut() {
            let orphaned = !prepared.doubted && alive.binary_search(&prepared.participant_list.attempt.router).is_err();
            if orphaned || now >= prepared.doubt_at {
                (prepared.doubted, prepared.doubt_at) = (true, now + DOUBT_PERIOD);
                participant_lists.push(prepared.participant_list.clone());
            }
        }
        self.counters.doubts += participant_lists.len() as u64;
        for participant_lists in participant_lists.chunks(TRANSACTIONS_PER_MESSAGE) {
            if let Some(link) = self.routers.next_link() {
                self.outbox.send(
                    link,
                    NodeMessage::InDoubt(InDoubt { participant_lists: participant_lists.to_vec() }),
                    Gate::default(),
                );
            }
        }
    }

    fn advance_horizon(&mut self) {
        let pinnable_from = self.timeline.pinnable_from(self.now.instant, self.config.history_max);
        let pinned = self.routers.oldest_snapshot().map(|time| time.max(pinnable_from));
        let snapshots = self.open.iter().map(|(_, open)| open.snapshot).chain(pinned);
        // A prepared deletion must not land behind the point that removal has reached.
        let still_needed = snapshots
            .chain(self.prepared.oldest_prepared().map(|time| Timestamp(time.0.saturating_sub(1))))
            .min()
            .unwrap_or(Timestamp::MAX);
        self.timeline.advance_horizon(&mut self.overlay, self.now, self.config.history, still_needed);
        if let Some(time) = pinned {
            self.timeline.hold(time);
        }

        // Only a time that was used for a write will do: a successor's clock is sure to start above that.
        let prepared_from = self.prepared.oldest().unwrap_or(self.prepared.newest());
        if prepared_from > self.marks.prepared_from {
            self.marks.prepared_from = prepared_from;
            self.overlay.log_record(keys::MARKS, &self.marks);
        }
    }

    /// Removes the last traces of documents deleted at or before the horizon.
    fn remove_deleted(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        let until = Timestamp(self.timeline.horizon().0.saturating_add(1));
        if self.marks.deletions_from >= until || self.timeline.horizon() == Timestamp::ZERO {
            return Ok(());
        }
        let (start, end) = (keys::deletion(self.marks.deletions_from, &[]), keys::deletion(until, &[]));
        let scan = Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false };
        let (mut rows, mut due) = (self.overlay.view(store).scan(scan), Vec::new());
        while due.len() < self.config.rows_per_turn as usize && rows.advance()? {
            due.push(rows.key().to_vec());
        }
        let more = rows.advance()?;
        drop(rows);
        for key in due {
            let (time, document) = keys::split_deletion(&key).ok_or_else(|| damaged("a deletion's key"))?;
            self.overlay.log(Mutation::DeleteVersions { newest: &version_key(document, time, VersionKind::Deleted) });
            self.marks.deletions_from = time;
            self.overlay.delete_record(key);
        }
        // Not by the deletions' own times, which all but stand still once some clock has jumped ahead.
        let behind_since = *self.deletions_behind_since.get_or_insert(self.now.instant);
        if !more {
            (self.marks.deletions_from, self.deletions_behind_since) = (until, None);
        } else if self.now.instant - behind_since >= self.config.history {
            self.hurry_upkeep();
        }
        self.overlay.log_record(keys::MARKS, &self.marks);
        Ok(())
    }
}
