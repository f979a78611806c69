//! The donor's side of a range that a member of its recipient lacks. `refill` has the other.
//!
//! Invariant: a kept range's sweep has not begun, so its orphans are exactly what was handed over. Nothing waits for such
//! a range: whatever needs it gone releases it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_protocol::{Collection, CollectionId, Document, Instant, KeptRange, KeySpan, MoveId, Term, Transferred};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::halt::{Result, decode_row};
use crate::base::keys;
use crate::base::wait::Wait;
use crate::data::Data;
use crate::data::walk::{Limits, Walk};
use crate::env::Env;
use crate::log::Log;
use crate::migration::export::cut_short;
use crate::migration::migrations_of;
use crate::schedule::Scheduler;

/// Sweeping takes room too, so it must begin well before the disks are full.
const SPARE_BYTES_MIN: u64 = 256 << 20;
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
const SWEEP_PAUSE: Duration = Duration::from_millis(5);
pub(super) const PAGE_BYTES_MAX: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct Kept {
    pub(super) range: KeptRange,
    pub(super) keys: KeySpan,
    /// What `keys` are of.
    pub(super) shard_key: Option<Document>,
}

#[derive(Default)]
pub(crate) struct KeptRanges {
    ranges: BTreeMap<(CollectionId, MoveId), Kept>,
    review_due: Instant,
}

impl KeptRanges {
    pub(super) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let ([start, end], mut loaded) = (keys::KEPT_RANGES, Self::default());
        let mut rows = store.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        while rows.advance()? {
            let kept: Kept = decode_row(rows.value())?;
            loaded.ranges.insert((kept.range.collection, kept.range.of), kept);
        }
        Ok(loaded)
    }

    pub(super) fn keep(&mut self, log: &mut Log, kept: Kept) {
        let KeptRange { collection, of, .. } = kept.range;
        log.put_record(keys::kept_range(collection, of), &kept);
        self.ranges.insert((collection, of), kept);
    }

    pub(super) fn contains(&self, collection: CollectionId, keys: &KeySpan) -> bool {
        self.ranges.range(migrations_of(collection)).any(|(_, kept)| kept.keys == *keys)
    }

    pub(crate) fn list(&self) -> Vec<KeptRange> {
        self.ranges.values().map(|kept| kept.range).collect()
    }

    pub(crate) fn release(&mut self, log: &mut Log, data: &mut Data, range: KeptRange) {
        self.release_if(log, data, |_, kept| kept.range == range);
    }

    pub(crate) fn release_all(&mut self, log: &mut Log, data: &mut Data) {
        self.release_if(log, data, |_, _| true);
    }

    /// For keys that are coming back.
    pub(crate) fn make_way(&mut self, log: &mut Log, data: &mut Data, collection: CollectionId, keys: &KeySpan) {
        self.release_if(log, data, |_, kept| kept.range.collection == collection && kept.keys.meets(keys));
    }

    /// A group that was vouched for may have forgotten that keys came back, and still have its orphans from before. They
    /// must be gone before `next` would show them, as they are before any move brings keys back.
    pub(crate) fn await_forgotten_returns(
        &mut self,
        env: &Env,
        log: &mut Log,
        data: &mut Data,
        next: &Collection,
    ) -> Result<(), Wait> {
        let may_have_forgotten = env.term().was_vouched_since(Term(0)) && !next.dropped;
        let Some(held) = data.collections().live(next.id).filter(|_| may_have_forgotten).cloned() else {
            return Ok(());
        };
        let sweeps = held.orphan_ranges.sweeps.iter();
        let returned = Vec::from_iter(sweeps.filter(|sweep| next.ownership.includes_among(env.group(), &sweep.keys)));
        returned.iter().for_each(|sweep| self.make_way(log, data, next.id, &sweep.keys));
        // A sweep that has stopped must not keep the whole group from serving.
        if !returned.is_empty() && data.sweeps().contains(next.id) {
            return Err(Wait::Until(env.now().instant + SWEEP_PAUSE));
        }
        Ok(())
    }

    /// Releases those whose collection has been dropped or sharded, and all if there is less room left than they take.
    pub(super) fn review(&mut self, env: &Env, log: &mut Log, data: &mut Data) {
        if self.ranges.is_empty() || env.now().instant < self.review_due {
            return;
        }
        self.review_due = env.now().instant + REVIEW_PERIOD;
        let bytes = self.ranges.values().map(|kept| data.sizes().of_spare(kept.range.collection, &kept.keys).bytes);
        let lacks_room = env.spare_bytes() < bytes.sum::<u64>().max(SPARE_BYTES_MIN);
        self.release_if(log, data, |data, kept| lacks_room || !kept.is_readable(data));
    }

    fn release_if(&mut self, log: &mut Log, data: &mut Data, is_chosen: impl Fn(&Data, &Kept) -> bool) {
        for ((collection, of), _) in Vec::from_iter(self.ranges.extract_if(.., |_, kept| is_chosen(data, kept))) {
            log.delete_record(keys::kept_range(collection, of));
            data.resume_sweeps(collection);
        }
    }

    pub(crate) fn read(
        &self,
        env: &mut Env,
        log: &Log,
        data: &mut Data,
        scheduler: &mut Scheduler,
        store: &dyn Store,
        range: KeptRange,
        resume: Option<&Bytes>,
    ) -> Result<Transferred> {
        let kept = self.ranges.get(&(range.collection, range.of));
        let kept = kept.filter(|kept| kept.range == range && kept.is_readable(data)).ok_or_else(cut_short)?;
        let held = data.collections().live(range.collection).cloned().ok_or_else(cut_short)?;
        let whole = Walk::over(&held, &kept.keys);
        let walk = resume.map_or_else(|| whole.clone(), |position| whole.resumed_at(position));
        let limits = Limits { rows: super::rows_per_step(env, false, Duration::ZERO), bytes: PAGE_BYTES_MAX };
        let stretch = super::stretch(env, log, data, scheduler, store, &walk, limits, |_| true)?;
        let bodies = stretch.documents.into_iter().map(|visit| visit.body);
        let documents = bodies.filter(|body| kept.keys.contains(&held.shard_key_of(body))).collect();
        Ok(Transferred::KeptPage { keys: kept.keys.clone(), documents, resume: stretch.rest.map(Walk::position) })
    }
}

impl Kept {
    fn is_readable(&self, data: &Data) -> bool {
        data.collections().live(self.range.collection).is_some_and(|held| held.definition.shard_key == self.shard_key)
    }
}
