//! The documents of dropped collections, which a backup of an earlier time may still have to read.
//!
//! Invariant: like any other old version, they stay until the horizon has passed the drop. Only a full disk cuts that
//! short. While they stay, transactions that were prepared before the drop still add their versions to them.

use std::collections::BTreeMap;

use waybill_protocol::{CollectionId, Timestamp};
use waybill_storage::{Mutation, Scan, Store, StoreError, Table};

use crate::base::halt::decode_row;
use crate::base::keys::{self, collection_prefix, prefix_end};
use crate::log::Log;

/// Bounds one log entry.
const REMOVED_AT_ONCE_MAX: usize = 1000;

/// Whether the store's row of documents belongs to a dropped collection, and so is only waiting for the horizon.
pub fn is_lingering(store: &dyn Store, document_row: &[u8]) -> Result<bool, StoreError> {
    let Some(id) = document_row.first_chunk().map(|id| CollectionId(u32::from_be_bytes(*id))) else { return Ok(false) };
    Ok(store.get(Table::Records, &keys::lingering(id))?.is_some())
}

/// When each was dropped.
pub(crate) struct Lingering(BTreeMap<CollectionId, Timestamp>);

impl Lingering {
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let [start, end] = keys::LINGERING;
        let mut rows = store.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        let mut dropped_at = BTreeMap::new();
        while rows.advance()? {
            let (id, time) = decode_row(rows.value())?;
            dropped_at.insert(id, time);
        }
        Ok(Self(dropped_at))
    }

    pub(crate) fn contains(&self, id: CollectionId) -> bool {
        self.0.contains_key(&id)
    }

    pub(crate) fn insert(&mut self, log: &mut Log, id: CollectionId, dropped_at: Timestamp) {
        self.0.insert(id, dropped_at);
        log.append_record(&keys::lingering(id), &(id, dropped_at));
    }

    /// Deletes the documents of the collections that were dropped at or before `time`.
    pub(crate) fn remove_through(&mut self, log: &mut Log, time: Timestamp) {
        for (id, _) in self.0.extract_if(.., |_, dropped_at| *dropped_at <= time).take(REMOVED_AT_ONCE_MAX) {
            let start = collection_prefix(id);
            log.append(Mutation::DeleteRange { table: Table::Documents, start: &start, end: &prefix_end(&start) });
            log.append(Mutation::Delete { table: Table::Records, key: &keys::lingering(id) });
        }
    }
}
