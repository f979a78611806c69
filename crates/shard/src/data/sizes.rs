//! How much each collection holds in this group, kept up by every write so that nobody need scan to know.
//!
//! Invariant: a log entry that changes a collection's size also records the new size. So whichever entries survive an
//! election or a restart, the stored size is that of the stored documents. It costs one row for each entry, however
//! many writes the entry holds, and none for an update that keeps a document's length.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use waybill_document::Code;
use waybill_protocol::{CollectionId, Document, KeySpan, Tally, Timestamp};
use waybill_storage::{Store, StoreError, Table};

use crate::base::halt::{Result, decode_row, fail};
use crate::base::keys;
use crate::data::Data;
use crate::data::collections::{CollectionState, Collections};
use crate::data::orphan_ranges::OrphanRanges;
use crate::env::Env;
use crate::env::budget::KEYS_PER_ROW;
use crate::log::Log;
use crate::log::overlay::EntryNumber;
use crate::log::size_changes::Size;

pub(crate) struct Sizes(FxHashMap<CollectionId, Size>);

/// For each collection, a time and an entry by which its number of documents had last changed.
pub(crate) struct Recounts {
    latest: FxHashMap<CollectionId, (Timestamp, EntryNumber)>,
    /// Above every write of an earlier primary.
    began: Timestamp,
}

impl Recounts {
    pub(crate) fn new(began: Timestamp) -> Self {
        Self { latest: FxHashMap::default(), began }
    }

    pub(crate) fn note(&mut self, collection: CollectionId, time: Timestamp, entry: EntryNumber) {
        let latest = self.latest.entry(collection).or_insert((self.began, entry));
        *latest = (latest.0.max(time), entry);
    }

    pub(crate) fn forget(&mut self, collection: CollectionId) {
        self.latest.remove(&collection);
    }
}

impl Size {
    fn count(&mut self, spare_range: Option<&KeySpan>, change: impl Fn(Tally) -> Tally) {
        let spare = spare_range.map(|keys| self.spare.entry(keys.start.clone()).or_default());
        spare.into_iter().chain([&mut self.all]).for_each(|tally| *tally = change(*tally));
    }
}

fn plus(whole: Tally, part: Tally) -> Tally {
    Tally { documents: whole.documents + part.documents, bytes: whole.bytes + part.bytes }
}

fn minus(whole: Tally, part: Tally) -> Tally {
    Tally { documents: whole.documents.saturating_sub(part.documents), bytes: whole.bytes.saturating_sub(part.bytes) }
}

impl Sizes {
    pub(crate) fn load(store: &dyn Store, collections: &Collections) -> Result<Self, StoreError> {
        let mut sizes = FxHashMap::default();
        for id in collections.all_live().map(|held| held.id()) {
            if let Some(row) = store.get(Table::Records, &keys::size(id))? {
                sizes.insert(id, decode_row(&row)?);
            }
        }
        Ok(Self(sizes))
    }

    /// From a collection's first write until it is dropped.
    pub(crate) fn has(&self, collection: CollectionId) -> bool {
        self.0.contains_key(&collection)
    }

    pub(crate) fn written_from(&self, collection: CollectionId) -> Option<Timestamp> {
        self.0.get(&collection)?.written_from
    }

    /// Spare copies included.
    pub(crate) fn of(&self, collection: CollectionId) -> Tally {
        self.0.get(&collection).map(|size| size.all).unwrap_or_default()
    }

    pub(crate) fn of_spare(&self, collection: CollectionId, keys: &KeySpan) -> Tally {
        self.0.get(&collection).and_then(|size| size.spare.get(&keys.start)).copied().unwrap_or_default()
    }

    pub(crate) fn of_owned(&self, collection: CollectionId) -> Tally {
        let spare = self.0.get(&collection).into_iter().flat_map(|size| size.spare.values());
        spare.copied().fold(self.of(collection), minus)
    }

    pub(crate) fn note(
        &mut self,
        log: &mut Log,
        collection: &CollectionState,
        before: Option<&Document>,
        after: Option<&Document>,
        time: Timestamp,
    ) {
        let weigh =
            |body: &Document| (Tally { documents: 1, bytes: body.len() as u64 }, collection.spare_range_of(body));
        let (before, after) = (before.map(weigh), after.map(weigh));
        let is_first = !self.has(collection.id());
        let size = self.0.entry(collection.id()).or_default();
        size.written_from = if is_first { Some(time) } else { size.written_from.map(|from| from.min(time)) };
        if before != after || is_first {
            self.change(log, collection.id(), |size| {
                after.into_iter().for_each(|(one, range)| size.count(range, |tally| plus(tally, one)));
                before.into_iter().for_each(|(one, range)| size.count(range, |tally| minus(tally, one)));
            });
        }
    }

    /// For a range that has just been handed over, and so has as much in it as its new owner's copy.
    pub(crate) fn disown(&mut self, log: &mut Log, collection: CollectionId, keys: &KeySpan, copy: Tally) {
        self.change(log, collection, |size| _ = size.spare.insert(keys.start.clone(), copy));
    }

    /// The documents of a range that is no longer spare have been deleted, or are owned now.
    pub(crate) fn forget_ended_ranges(
        &mut self,
        log: &mut Log,
        collection: CollectionId,
        orphan_ranges: &OrphanRanges,
    ) {
        let starts: BTreeSet<_> = orphan_ranges.spare_ranges().map(|keys| &keys.start).collect();
        if self.0.get(&collection).is_some_and(|size| size.spare.keys().any(|start| !starts.contains(start))) {
            self.change(log, collection, |size| size.spare.retain(|start, _| starts.contains(start)));
        }
    }

    fn change(&mut self, log: &mut Log, collection: CollectionId, change: impl FnOnce(&mut Size)) {
        let size = self.0.entry(collection).or_default();
        change(size);
        log.size_changes().insert(collection, Some(size.clone()));
    }

    pub(crate) fn forget(&mut self, log: &mut Log, collection: CollectionId) {
        if self.0.remove(&collection).is_some() {
            log.size_changes().insert(collection, None);
        }
    }
}

impl Data {
    /// Whether any write to this live collection has ever committed here.
    pub(crate) fn has_been_written(&self, collection: CollectionId) -> bool {
        self.sizes.has(collection)
    }

    /// False if that is not known.
    pub(crate) fn is_written_only_after(&self, collection: CollectionId, time: Timestamp) -> bool {
        self.sizes.written_from(collection).is_some_and(|from| from > time)
    }

    pub(super) fn tally(&self, collection: CollectionId) -> Tally {
        self.sizes.of_owned(collection)
    }

    /// Lets `tally_at` answer for the times from now on, for a while.
    pub(crate) fn keep_growth(&mut self, env: &Env, log: &Log) {
        self.growth.keep(log.clock(), env.now().instant);
    }

    /// As `tally_at`: the number of documents, and since when it had been that.
    pub(crate) fn count_at(
        &self,
        env: &mut Env,
        log: &Log,
        collection: CollectionId,
        time: Timestamp,
    ) -> Option<(u64, Timestamp)> {
        let (changed_at, entry) =
            self.recounts.latest.get(&collection).copied().unwrap_or((self.recounts.began, EntryNumber::NONE));
        log.note_seen(entry);
        let tally =
            if changed_at <= time { self.tally(collection) } else { self.tally_at(env, collection, time).ok()? };
        Some((tally.documents, changed_at.min(time)))
    }

    /// Right only if the group has owned the same keys since then.
    pub(crate) fn tally_at(&self, env: &mut Env, collection: CollectionId, time: Timestamp) -> Result<Tally> {
        let undone = self.growth.undo(collection, self.tally(collection), time);
        let (tally, examined) = undone.ok_or_else(|| fail(Code::SnapshotTooOld, "no tally of that time is kept"))?;
        env.charge(examined / KEYS_PER_ROW);
        Ok(tally)
    }
}
