//! How much each collection holds in this group, kept up by every write so that the balancer need scan nothing to know.
//!
//! A row for each write would slow them all. So a size is logged only when it has drifted from the last one logged,
//! and an election can put it out by that much. No answer to a query rests on it.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use waybill_protocol::{CollectionId, Document};
use waybill_storage::{Mutation, Store, StoreError, Table};

use crate::collections::Collections;
use crate::halt::decode_row;
use crate::keys;
use crate::overlay::Overlay;

const DRIFT_ONE_IN: u64 = 1024;

/// Each size as it is, and its bytes as last logged.
pub(super) struct Sizes(FxHashMap<CollectionId, (Size, u64)>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Size {
    pub(super) bytes: u64,
    pub(super) documents: u64,
}

impl Sizes {
    pub(super) fn load(store: &dyn Store, collections: &Collections) -> Result<Self, StoreError> {
        let mut sizes = FxHashMap::default();
        for id in collections.all_live().map(|held| held.id()) {
            if let Some(row) = store.get(Table::Records, &keys::size(id))? {
                let size: Size = decode_row(&row)?;
                sizes.insert(id, (size, size.bytes));
            }
        }
        Ok(Self(sizes))
    }

    pub(super) fn of(&self, collection: CollectionId) -> Size {
        self.0.get(&collection).map_or_else(Size::default, |(size, _)| *size)
    }

    pub(super) fn note(
        &mut self,
        overlay: &mut Overlay,
        collection: CollectionId,
        before: Option<&Document>,
        after: Option<&Document>,
    ) {
        let bytes = |body: Option<&Document>| body.map_or(0, |body| body.len() as u64);
        let (size, logged) = self.0.entry(collection).or_default();
        size.bytes = (size.bytes + bytes(after)).saturating_sub(bytes(before));
        size.documents = (size.documents + u64::from(after.is_some())).saturating_sub(before.is_some().into());
        if size.bytes.abs_diff(*logged) > *logged / DRIFT_ONE_IN {
            *logged = size.bytes;
            overlay.log_record(&keys::size(collection), size);
        }
    }

    pub(super) fn forget(&mut self, overlay: &mut Overlay, collection: CollectionId) {
        if self.0.remove(&collection).is_some() {
            overlay.log(Mutation::Delete { table: Table::Records, key: &keys::size(collection) });
        }
    }
}
