//! How much each collection holds in this group, kept up by every write so that nobody need scan to know.
//!
//! Invariant: a log entry that changes a collection's size also records the new size. So whichever entries survive an
//! election or a restart, the stored size is that of the stored documents. It costs one row for each entry, however
//! many writes the entry holds, and none for an update that keeps a document's length.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use waybill_protocol::{CollectionId, Document, KeySpan, Tally, Timestamp, encode};
use waybill_storage::{Batch, Mutation, Store, StoreError, Table};

use super::OrphanRanges;
use crate::data::collections::{CollectionState, Collections};
use crate::env::halt::decode_row;
use crate::log::keys;
use crate::log::overlay::Overlay;

pub(super) struct Sizes(FxHashMap<CollectionId, Size>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Size {
    all: Tally,
    /// How much of that is in each range that is arriving or has left, by its first key.
    spare: BTreeMap<Bytes, Tally>,
    /// The earliest time of any write. Known only to the primary that made the first.
    #[serde(skip)]
    written_from: Option<Timestamp>,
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

/// The sizes that one log entry leaves, of the collections that it changes. A dropped one has none.
#[derive(Default)]
pub(crate) struct SizeChanges(BTreeMap<CollectionId, Option<Size>>);

impl Sizes {
    pub(super) fn load(store: &dyn Store, collections: &Collections) -> Result<Self, StoreError> {
        let mut sizes = FxHashMap::default();
        for id in collections.all_live().map(|held| held.id()) {
            if let Some(row) = store.get(Table::Records, &keys::size(id))? {
                sizes.insert(id, decode_row(&row)?);
            }
        }
        Ok(Self(sizes))
    }

    /// From a collection's first write until it is dropped.
    pub(super) fn has(&self, collection: CollectionId) -> bool {
        self.0.contains_key(&collection)
    }

    pub(super) fn written_from(&self, collection: CollectionId) -> Option<Timestamp> {
        self.0.get(&collection)?.written_from
    }

    /// Spare copies included.
    pub(super) fn of(&self, collection: CollectionId) -> Tally {
        self.0.get(&collection).map(|size| size.all).unwrap_or_default()
    }

    pub(super) fn of_spare(&self, collection: CollectionId, keys: &KeySpan) -> Tally {
        self.0.get(&collection).and_then(|size| size.spare.get(&keys.start)).copied().unwrap_or_default()
    }

    pub(super) fn of_owned(&self, collection: CollectionId) -> Tally {
        let spare = self.0.get(&collection).into_iter().flat_map(|size| size.spare.values());
        spare.copied().fold(self.of(collection), minus)
    }

    pub(super) fn note(
        &mut self,
        overlay: &mut Overlay,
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
            self.change(overlay, collection.id(), |size| {
                after.into_iter().for_each(|(one, range)| size.count(range, |tally| plus(tally, one)));
                before.into_iter().for_each(|(one, range)| size.count(range, |tally| minus(tally, one)));
            });
        }
    }

    /// For a range that has just been handed over, and so has as much in it as its new owner's copy.
    pub(super) fn disown(&mut self, overlay: &mut Overlay, collection: CollectionId, keys: &KeySpan, copy: Tally) {
        self.change(overlay, collection, |size| _ = size.spare.insert(keys.start.clone(), copy));
    }

    /// The documents of a range that is no longer spare have been deleted, or are owned now.
    pub(super) fn forget_ended_ranges(
        &mut self,
        overlay: &mut Overlay,
        collection: CollectionId,
        orphan_ranges: &OrphanRanges,
    ) {
        let starts: BTreeSet<_> = orphan_ranges.spare_ranges().map(|keys| &keys.start).collect();
        if self.0.get(&collection).is_some_and(|size| size.spare.keys().any(|start| !starts.contains(start))) {
            self.change(overlay, collection, |size| size.spare.retain(|start, _| starts.contains(start)));
        }
    }

    fn change(&mut self, overlay: &mut Overlay, collection: CollectionId, change: impl FnOnce(&mut Size)) {
        let size = self.0.entry(collection).or_default();
        change(size);
        overlay.size_changes().0.insert(collection, Some(size.clone()));
    }

    pub(super) fn forget(&mut self, overlay: &mut Overlay, collection: CollectionId) {
        if self.0.remove(&collection).is_some() {
            overlay.size_changes().0.insert(collection, None);
        }
    }
}

impl SizeChanges {
    pub(crate) fn append_to(self, batch: &mut Batch) {
        for (collection, size) in self.0 {
            let (table, key) = (Table::Records, &keys::size(collection));
            match size {
                Some(size) => batch.push(Mutation::Put { table, key, value: &encode(&size) }),
                None => batch.push(Mutation::Delete { table, key }),
            }
        }
    }
}
