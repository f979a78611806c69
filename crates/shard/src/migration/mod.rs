//! A group's part in moving ranges, and in leaving the cluster. The steps are `Transfer` and `RecordsRequest`.
//!
//! To the store a move is ordinary writes: the recipient inserts copies, and afterwards the donor deletes its own. So
//! indexes, history and the removal of old versions need no special case. In between, `orphan_ranges` hides the spare copy.

mod closing;
pub(crate) mod enrolment;
mod export;
mod feeding;
mod growth;
mod handover;
mod import;
mod meter;
mod orphan_ranges;
mod outbound;
pub(crate) mod passed_on;
mod pinned_keys;
mod sizes;
mod survey;
mod sweep;
mod throttle;
mod walk;

use std::sync::Arc;
use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::{
    ClaimReplica, CollectionId, Holding, Instant, MigrationAttempt, MigrationBatch, MoveId, Records, RecordsRequest,
    Reply, SessionId, Tally, Timestamp, Transfer, Transferred, Usage, request,
};
use waybill_storage::{Store, StoreError, Table};

use self::growth::Growth;
use self::meter::Meter;
pub(crate) use self::orphan_ranges::OrphanRanges;
use self::outbound::{Outbound, Outbounds};
pub(crate) use self::pinned_keys::PinnedKeys;
pub(crate) use self::sizes::SizeChanges;
use self::sizes::Sizes;
use self::throttle::Throttle;
use self::walk::{Limits, Stretch, Walk};
use crate::data::collections::{CollectionState, Collections};
use crate::env::deference::Deference;
use crate::env::effort::KEYS_PER_ROW;
use crate::env::halt::{Result, disk_full, fail};
use crate::env::rota::Rota;
use crate::ledger::claim_replicas::list_claims;
use crate::log::keys::{self, DocumentKey};
use crate::log::outbox::Gate;
use crate::schedule::waiting::Wait;
use crate::shard::{Progress, Shard};

/// Beside live traffic, whatever request arrives during a step has to wait for it.
const GENTLE_STEPS_IN_ONE: usize = 32;
/// Where a round trip takes long for everyone, a step may be larger, or a move would all but stop. This is several
/// times what a row costs, so that a step's own cost cannot make the next one grow without end.
const MICROS_PER_ROW: u128 = 150;
/// Copying this many of a claim replica's rows takes about as long as examining a document.
const CLAIMS_PER_ROW: usize = 4;
/// How soon a step looks again for documents that it has asked of the disk.
const DISK_PAUSE: Duration = Duration::from_millis(1);

pub(crate) struct Moves {
    outbound: Outbounds,
    sweeps: Rota<CollectionId>,
    sweep_due: Instant,
    sweeps_defer: Deference,
    imports_defer: Deference,
    primary_since: Instant,
    sizes: Sizes,
    growth: Growth,
    sent: Meter,
    received: Meter,
    throttle: Throttle,
    /// The group is leaving the cluster; see `closing`.
    pub(crate) closed: bool,
}

impl Moves {
    pub(crate) fn load(store: &dyn Store, collections: &Collections, now: Instant) -> Result<Self, StoreError> {
        Ok(Self {
            outbound: Outbound::load_all(store, now)?,
            sent: Meter::default(),
            received: Meter::default(),
            throttle: Throttle::default(),
            sweeps: collections
                .all_live()
                .filter(|held| !held.orphan_ranges.sweeps.is_empty())
                .map(|held| held.id())
                .collect(),
            sweep_due: now,
            sweeps_defer: Deference::default(),
            imports_defer: Deference::default(),
            primary_since: now,
            sizes: Sizes::load(store, collections)?,
            growth: Growth::default(),
            closed: store.get(Table::Records, keys::CLOSED)?.is_some(),
        })
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        (!self.sweeps.is_empty()).then_some(self.sweep_due)
    }

    fn outbound_of(&mut self, collection: CollectionId) -> impl Iterator<Item = &mut Outbound> {
        self.outbound.range_mut(moves_of(collection)).map(|(_, outbound)| outbound)
    }
}

fn moves_of(collection: CollectionId) -> std::ops::RangeInclusive<(CollectionId, MoveId)> {
    (collection, MoveId(0))..=(collection, MoveId(u64::MAX))
}

impl Shard {
    pub(crate) fn transfer(
        &mut self,
        store: &dyn Store,
        transfer: &Transfer,
        progress: &mut Progress,
    ) -> Result<(Reply, Gate)> {
        let answer = match transfer {
            Transfer::Offer(request::Offer { migration_attempt, keys, mover, recipient }) => {
                self.offer_range(*migration_attempt, keys, *mover, *recipient)?
            }
            Transfer::Receive(request::Receive { migration_attempt, keys }) => {
                Transferred::Receiving(self.receive(*migration_attempt, keys)?)
            }
            Transfer::CheckIndexes(request::CheckIndexes { migration_attempt }) => {
                Transferred::Ready(self.moving(*migration_attempt)?.has_built_indexes()?)
            }
            Transfer::Export(request::Export { step, gentle, last_took }) => {
                self.export(store, *step, self.rows_per_step(*gentle, *last_took))?
            }
            Transfer::Import(request::Import { migration_attempt, sequence, migration_batch }) => {
                self.import(store, *migration_attempt, *sequence, migration_batch, progress)?
            }
            Transfer::Pause(request::Pause { step, lease, evict }) => {
                let drained = self.pause(store, *step, *lease, *evict)?;
                return Ok((Reply::Transferred(Transferred::Ready(drained)), Gate::default()));
            }
            Transfer::Prolong(request::Prolong { step, lease }) => {
                self.prolong_pause(*step, *lease)?;
                return Ok((Reply::Transferred(Transferred::Ready(true)), Gate::default()));
            }
            Transfer::HandOver(request::HandOver { step, next, floor, size }) => {
                match self.hand_over(store, *step, next, *floor, *size)? {
                    Some(placement) => return Ok((Reply::Placement(placement), self.gate_on_all())),
                    None => Transferred::Ready(false),
                }
            }
            Transfer::Survey(request::Survey { collection, keys, bytes_per_sample, last_took, resume }) => {
                let rows = self.rows_per_step(false, *last_took);
                let samples = self.survey(store, *collection, keys, *bytes_per_sample, rows, resume.as_ref())?;
                return Ok((Reply::Transferred(samples), self.gate_on_seen()));
            }
            Transfer::ListByKey(request::ListByKey { collection, last_took, resume }) => {
                let (rows, arrived) = (
                    self.rows_per_step(false, *last_took),
                    *progress.arrival_time.get_or_insert(self.timeline.clock()),
                );
                self.list_by_key(store, *collection, rows, resume.as_ref(), arrived)?
            }
            Transfer::ListUsage(request::ListUsage { from, limit }) => Transferred::Usage(self.usage(*from, *limit)),
        };
        Ok((Reply::Transferred(answer), self.gate_on_all()))
    }

    pub(crate) fn serve_records(&mut self, store: &dyn Store, request: &RecordsRequest) -> Result<(Reply, Gate)> {
        let answer = match request {
            RecordsRequest::Close(request::Close { await_readers }) => Records::Closed(self.close(*await_readers)),
            RecordsRequest::ListLedger(request::ListLedger { resume }) => self.list_ledger(store, resume.as_deref())?,
            RecordsRequest::ListOutcomes(request::ListOutcomes { with_prepared, resume }) => {
                self.list_outcomes(store, *with_prepared, resume.as_deref())?
            }
            RecordsRequest::KeepLedger(_) if !self.has_room() => return Err(disk_full()),
            RecordsRequest::TakeClaimReplicas(request::TakeClaimReplicas { rows, .. })
                if !rows.is_empty() && !self.has_room() =>
            {
                return Err(disk_full());
            }
            RecordsRequest::KeepLedger(request::KeepLedger { of, rows }) => self.keep_ledger(*of, rows)?,
            RecordsRequest::YieldClaimReplicas(request::YieldClaimReplicas { version, claim_replicas, resume }) => {
                self.claim_replicas.close(&mut self.overlay, *version, claim_replicas);
                self.claims_page(store, claim_replicas, *resume)?
            }
            RecordsRequest::ListClaims(request::ListClaims { resume }) => {
                let page = self.claims_page(store, &ClaimReplica::all().collect::<Vec<_>>(), *resume)?;
                return Ok((Reply::Records(page), self.confirmed_if(true, self.gate_on_all())));
            }
            RecordsRequest::ListHighest(request::ListHighest { resume }) => {
                let page = self.list_highest(store, resume.as_deref())?;
                return Ok((Reply::Records(page), self.confirmed_if(true, self.gate_on_all())));
            }
            RecordsRequest::TakeClaimReplicas(request::TakeClaimReplicas { version, rows, open }) => {
                self.claim_replicas.import(&mut self.overlay, *version, rows);
                self.claim_replicas.open(&mut self.overlay, *version, open);
                self.effort += rows.len() / CLAIMS_PER_ROW;
                Records::Stored
            }
        };
        Ok((Reply::Records(answer), self.gate_on_all()))
    }

    fn claims_page(
        &mut self,
        store: &dyn Store,
        claim_replicas: &[ClaimReplica],
        resume: Option<(ClaimReplica, SessionId)>,
    ) -> Result<Records, StoreError> {
        let rows = self.config.rows_per_turn as usize;
        self.effort += rows;
        list_claims(self.overlay.view(store), claim_replicas, resume, CLAIMS_PER_ROW * rows)
    }

    /// The collection, unless the move has ended. The migration attempt's router has brought the group up to the version that it saw.
    fn moving(&self, migration_attempt: MigrationAttempt) -> Result<Arc<CollectionState>> {
        let held = self.collections.live(migration_attempt.collection);
        held.filter(|held| !held.definition.ownership.begun.has_ended(migration_attempt.of))
            .cloned()
            .ok_or_else(export::cut_short)
    }

    fn usage(&self, from: CollectionId, limit: u16) -> Usage {
        let (now, alive) = (self.now.instant, self.routers.alive());
        let mut live = self.collections.live_from(from);
        let holdings = live.by_ref().take(limit.into()).map(|held| {
            let size = self.moves.sizes.of(held.id());
            let spare_bytes = |keys| self.moves.sizes.of_spare(held.id(), keys).bytes;
            Holding {
                collection: held.definition.reference(),
                bytes: size.bytes,
                documents: size.documents,
                requests_per_second: self.load.requests_per_second(held.id()),
                owns_keys: held.definition.ownership.includes(self.group),
                orphan_bytes: held.orphan_ranges.sweeps.iter().map(|sweep| spare_bytes(&sweep.keys)).sum(),
                sweeping: !held.orphan_ranges.sweeps.is_empty(),
                is_building: held.is_building(),
                is_suspended: held.definition.is_suspended(),
                receiving: held
                    .orphan_ranges
                    .inbound
                    .iter()
                    .map(|inbound| (inbound.id, spare_bytes(&inbound.keys)))
                    .collect(),
                sending: self
                    .moves
                    .outbound
                    .range(moves_of(held.id()))
                    .map(|(_, it)| it.progress(now, &alive))
                    .collect(),
            }
        });
        let (sent, received) = (self.moves.sent.read(now), self.moves.received.read(now));
        let (collections, resume) = (holdings.collect(), live.next().map(|held| held.id()));
        Usage { first_router: alive.first().copied(), collections, resume, sent, received }
    }

    /// Whether any write to this live collection has ever committed here.
    pub(crate) fn has_been_written(&self, collection: CollectionId) -> bool {
        self.moves.sizes.has(collection)
    }

    /// False if that is not known.
    pub(crate) fn is_written_only_after(&self, collection: CollectionId, time: Timestamp) -> bool {
        self.moves.sizes.written_from(collection).is_some_and(|from| from > time)
    }

    pub(crate) fn tally(&self, collection: CollectionId) -> Tally {
        self.moves.sizes.of_owned(collection)
    }

    /// Lets `tally_at` answer for the times from now on, for a while.
    pub(crate) fn keep_growth(&mut self) {
        self.moves.growth.keep(self.timeline.clock(), self.now.instant);
    }

    /// Right only if the group has owned the same keys since then.
    pub(crate) fn tally_at(&mut self, collection: CollectionId, time: Timestamp) -> Result<Tally> {
        let undone = self.moves.growth.undo(collection, self.tally(collection), time);
        let (tally, examined) = undone.ok_or_else(|| fail(Code::SnapshotTooOld, "no tally of that time is kept"))?;
        self.effort += examined / KEYS_PER_ROW;
        Ok(tally)
    }

    fn is_busy(&self) -> bool {
        self.turns.rows(self.now.instant) < self.config.rows_per_turn
    }

    /// A group that has no live traffic goes flat out.
    fn rest_after(&mut self, migration_batch: &MigrationBatch) -> Option<Duration> {
        self.is_busy()
            .then(|| self.moves.throttle.charge(self.now.instant, migration_batch, self.config.move_bytes_per_second))
    }

    fn rows_per_step(&self, gentle: bool, last_took: Duration) -> usize {
        let rows = self.config.rows_per_turn as usize;
        let in_proportion = usize::try_from(last_took.as_micros() / MICROS_PER_ROW).unwrap_or(usize::MAX);
        if gentle || self.is_busy() {
            in_proportion.min(rows / 2).max(rows.div_ceil(GENTLE_STEPS_IN_ONE))
        } else {
            rows
        }
    }

    /// Asks to wait while the documents are on their way from disk.
    fn stretch(
        &mut self,
        store: &dyn Store,
        walk: &Walk,
        limits: Limits,
        chosen: impl Fn(&DocumentKey) -> bool,
    ) -> Result<Stretch> {
        let read = |store: &dyn Store| walk.stretch(self.overlay.view(store), &mut self.documents, limits, chosen);
        let stretch = self.prefetches.read_step(store, (walk.next(), limits.rows), self.now.instant, read)?;
        let stretch = stretch.ok_or(Wait::Until(self.now.instant + DISK_PAUSE))?;
        self.effort += stretch.effort;
        Ok(stretch)
    }
}
