//! How large a collection and its indexes are, and how much each index is used.

use rustc_hash::FxHashMap;
use waybill_protocol::{CollectionId, Footprint, IndexId, Timestamp};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::keys::{collection_prefix, index_prefix, prefix_end};
use crate::data::Data;
use crate::data::global::index_shard;
use crate::data::search::Search;
use crate::env::Env;
use crate::log::Log;

/// A store's estimate is poor for a small range, so one of up to this much is added up row by row.
const WEIGHED_ROWS_MAX: usize = 100;
const WEIGHED_BYTES_MAX: u64 = 256 << 10;

/// How many requests each index has served under this primary.
pub(crate) struct IndexUses {
    counts: FxHashMap<(CollectionId, IndexId), u64>,
    since: Timestamp,
}

impl IndexUses {
    pub(crate) fn new(since: Timestamp) -> Self {
        Self { counts: FxHashMap::default(), since }
    }

    pub(crate) fn note(&mut self, search: &Search) {
        let others = search.legs().iter().filter_map(|leg| Some(leg.index.as_ref()?.id));
        for index in others.chain(search.uses_id_index().then_some(IndexId::PRIMARY)) {
            *self.counts.entry((search.collection.id(), index)).or_default() += 1;
        }
    }

    pub(crate) fn forget(&mut self, collection: CollectionId) {
        self.counts.retain(|(id, _), _| *id != collection);
    }
}

impl Data {
    pub(crate) fn measure(
        &self,
        env: &mut Env,
        log: &Log,
        store: &dyn Store,
        id: CollectionId,
    ) -> Result<Footprint, StoreError> {
        let Some(collection) = self.collections.live(id).cloned() else { return Ok(Footprint::default()) };
        let ids = collection.indexes.iter().map(|index| index.id).chain([IndexId::PRIMARY]);
        let uses = ids.filter_map(|index| Some((index, *self.index_uses.counts.get(&(id, index))?))).collect();
        let mut footprint = Footprint { uses, counted_since: self.index_uses.since, ..Footprint::default() };
        for index in &collection.indexes {
            footprint.indexes.push((index.id, weigh(env, log, store, Table::Indexes, &index_prefix(id, index.id))?));
        }
        for global in &collection.definition.global_indexes {
            let kept = index_shard::kept(log.view(store), id, global.stored_as)?;
            footprint.postings.push((global.generation, kept.postings));
        }
        footprint.tally = self.tally(id);
        footprint.documents = weigh(env, log, store, Table::Documents, &collection_prefix(id))?;
        Ok(footprint)
    }

    pub(crate) fn note_use(&mut self, search: &Search) {
        self.index_uses.note(search);
        self.traffic.note_search(search);
    }
}

fn weigh(env: &mut Env, log: &Log, store: &dyn Store, table: Table, prefix: &[u8]) -> Result<u64, StoreError> {
    let scan = Scan { table, start: prefix, end: &prefix_end(prefix), reverse: false, one_document: false };
    let (mut rows, mut bytes) = (log.view(store).scan(scan), 0);
    for _ in 0..WEIGHED_ROWS_MAX {
        env.charge(1);
        if !rows.advance()? {
            return Ok(bytes);
        }
        bytes += (rows.key().len() + rows.value().len()) as u64;
        if bytes > WEIGHED_BYTES_MAX {
            break;
        }
    }
    Ok(bytes.max(store.estimate_bytes(scan)?))
}
