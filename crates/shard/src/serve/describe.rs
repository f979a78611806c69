//! What a group tells of its collections and its plans, as opposed to their documents.

use std::time::Duration;

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use rustc_hash::FxHashMap;
use waybill_document::IndexSpec;
use waybill_protocol::{CollectionId, Document, Footprint, IndexId, Timestamp};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::data::global::index_shard;
use crate::data::search::{Leg, Search, Searched};
use crate::env::effort::KEYS_PER_ROW;
use crate::log::keys::{collection_prefix, index_prefix, prefix_end};
use crate::schedule::waiting::Wait;
use crate::shard::Shard;

/// A store's estimate is poor for a small range, so one of up to this much is added up row by row.
const WEIGHED_ROWS_MAX: usize = 100;
const WEIGHED_BYTES_MAX: u64 = 256 << 10;
const LOOK_AGAIN: Duration = Duration::from_millis(5);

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

impl Shard {
    /// Returns once the collection's tally has all of every transaction that may have been acknowledged by the time
    /// `arrived`, and no mere part of any other.
    pub(crate) fn await_whole_commits(&mut self, id: CollectionId, arrived: Timestamp) -> Result<(), Wait> {
        self.effort += (self.prepared.undecided() + self.prepared.outcomes()) / KEYS_PER_ROW;
        let mut writers = self.prepared.iter().filter(|prepared| prepared.is_writing_to(id));
        if writers.any(|prepared| prepared.prepared_at <= arrived || prepared.staged.is_some()) {
            return Err(Wait::Until(self.now.instant + LOOK_AGAIN));
        }
        Ok(())
    }

    pub(crate) fn measure(&mut self, store: &dyn Store, id: CollectionId) -> Result<Footprint, StoreError> {
        let Some(collection) = self.collections.live(id).cloned() else { return Ok(Footprint::default()) };
        let ids = collection.indexes.iter().map(|index| index.id).chain([IndexId::PRIMARY]);
        let uses = ids.filter_map(|index| Some((index, *self.index_uses.counts.get(&(id, index))?))).collect();
        let mut footprint = Footprint { uses, counted_since: self.index_uses.since, ..Footprint::default() };
        for index in &collection.indexes {
            footprint.indexes.push((index.id, self.weigh(store, Table::Indexes, &index_prefix(id, index.id))?));
        }
        for global in &collection.definition.global_indexes {
            let kept = index_shard::kept(self.overlay.view(store), id, global.stored_as)?;
            footprint.postings.push((global.generation, kept.postings));
        }
        footprint.tally = self.tally(id);
        footprint.documents = self.weigh(store, Table::Documents, &collection_prefix(id))?;
        Ok(footprint)
    }

    fn weigh(&mut self, store: &dyn Store, table: Table, prefix: &[u8]) -> Result<u64, StoreError> {
        let scan = Scan { table, start: prefix, end: &prefix_end(prefix), reverse: false, one_document: false };
        let (mut rows, mut bytes) = (self.overlay.view(store).scan(scan), 0);
        for _ in 0..WEIGHED_ROWS_MAX {
            self.effort += 1;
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
}

/// The one document of a page that yields `Yield::Plan`.
pub(crate) fn plan_page(search: &Search, searched: &Searched, bytes_matched: usize) -> Document {
    let stage = match search.legs() {
        [] => fetch(index_scan(IndexSpec::primary(), false, false)),
        [leg] if leg.index.is_none() && !search.uses_id_index() => {
            rawdoc! { "stage": "COLLSCAN", "direction": direction(leg.plan.reverse) }
        }
        [leg] => fetch(leg_scan(leg)),
        legs => fetch(rawdoc! { "stage": "OR", "inputStages": legs.iter().map(leg_scan).collect::<RawArrayBuf>() }),
    };
    let stage = if search.is_ordered() {
        stage
    } else {
        rawdoc! { "stage": "SORT", "inputStage": stage }
    };
    // Documents are stored by `_id`, so each one that its index leads to is also a key.
    let keys = searched.keys + if search.uses_id_index() { searched.documents_by_id } else { 0 };
    rawdoc! { "plan": stage, "keys": i64::from(keys), "bytes": bytes_matched as i64 }.into_bytes().into()
}

fn fetch(input: RawDocumentBuf) -> RawDocumentBuf {
    rawdoc! { "stage": "FETCH", "inputStage": input }
}

fn leg_scan(leg: &Leg) -> RawDocumentBuf {
    match &leg.index {
        Some(index) => index_scan(&index.spec, index.state.multikey, leg.plan.reverse),
        None => index_scan(IndexSpec::primary(), false, leg.plan.reverse),
    }
}

fn index_scan(spec: &IndexSpec, multikey: bool, reverse: bool) -> RawDocumentBuf {
    rawdoc! {
        "stage": "IXSCAN",
        "keyPattern": spec.pattern().as_document().to_owned(),
        "indexName": spec.name(),
        "isMultiKey": multikey,
        "isUnique": spec.is_unique() || spec == IndexSpec::primary(),
        "isSparse": spec.is_sparse(),
        "isPartial": spec.partial_filter().is_some(),
        "direction": direction(reverse),
    }
}

fn direction(reverse: bool) -> &'static str {
    if reverse { "backward" } else { "forward" }
}
