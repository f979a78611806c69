//! Counts of each index's reads and changes, from which a router decides whether it should be global.

use std::collections::BTreeMap;

use waybill_protocol::{CollectionId, GlobalIndex, IndexId, IndexTraffic};

use crate::data::collections::{CollectionState, Collections};
use crate::data::edit::EntryChange;
use crate::data::search::Search;

/// Bounds the table while nobody asks for it, and the reply when somebody does.
const INDEXES_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Traffic(BTreeMap<(CollectionId, IndexId), IndexTraffic>);

impl Traffic {
    /// While an index is global, its lookups are counted instead.
    pub(crate) fn note_search(&mut self, search: &Search) {
        if let [leg] = search.legs()
            && let Some(index) = leg.index.as_ref().filter(|_| leg.plan.leads_with_values)
            && !search.collection.definition.global_indexes.iter().any(|global| global.index == index.id)
        {
            self.count(&search.collection, index.id, |it| it.reads = it.reads.saturating_add(1));
        }
    }

    pub(crate) fn note_lookup(
        &mut self,
        collection: &CollectionState,
        global: &GlobalIndex,
        spares: u32,
        is_irregular: bool,
    ) {
        self.count(collection, global.index, |it| {
            it.reads = it.reads.saturating_add(spares);
            it.is_irregular |= is_irregular;
        });
    }

    pub(crate) fn note_update(&mut self, collection: &CollectionState, entries: &[EntryChange]) {
        for gained in entries.iter().filter(|change| change.gained) {
            self.count(collection, gained.entry.index(), |it| it.changes = it.changes.saturating_add(1));
        }
    }

    /// Of a document that was given to an index shard as irregular.
    pub(crate) fn note_irregular(&mut self, collection: &CollectionState, global: &GlobalIndex) {
        self.count(collection, global.index, |it| it.is_irregular = true);
    }

    pub(crate) fn take(&mut self, collections: &Collections) -> Vec<(CollectionId, IndexId, IndexTraffic)> {
        let completed = |((collection, index), mut traffic): (_, IndexTraffic)| {
            traffic.is_irregular |= collections.live(collection)?.index(index)?.state.multikey;
            Some((collection, index, traffic))
        };
        std::mem::take(&mut self.0).into_iter().filter_map(completed).collect()
    }

    fn count(&mut self, collection: &CollectionState, index: IndexId, count: impl FnOnce(&mut IndexTraffic)) {
        let key = (collection.id(), index);
        if collection.shard_key.is_some() && (self.0.len() < INDEXES_MAX || self.0.contains_key(&key)) {
            count(self.0.entry(key).or_default());
        }
    }
}
