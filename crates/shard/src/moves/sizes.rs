//! How much each collection holds in this group, kept up by every write so that nobody need scan to know.
//!
//! Invariant: a log entry that changes a collection's size also records the new size. So whichever entries survive an
//! election or a restart, the stored size is that of the stored documents. It costs one row for each entry, however
//! many writes the entry holds, and none for an update that keeps a document's length.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use waybill_protocol::{CollectionId, Document, encode};
use waybill_storage::{Batch, Mutation, Store, StoreError, Table};

use crate::collections::Collections;
use crate::halt::decode_row;
use crate::keys;
use crate::overlay::Overlay;

pub(super) struct Sizes(FxHashMap<CollectionId, Size>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Size {
    pub(super) bytes: u64,
    pub(super) documents: u64,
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

    pub(super) fn of(&self, collection: CollectionId) -> Size {
        self.0.get(&collection).copied().unwrap_or_default()
    }

    pub(super) fn note(
        &mut self,
        overlay: &mut Overlay,
        collection: CollectionId,
        before: Option<&Document>,
        after: Option<&Document>,
    ) {
        let [before, after] = [before, after].map(|body| body.map(|body| body.len() as u64));
        if before == after {
            return;
        }
        let size = self.0.entry(collection).or_default();
        size.bytes = (size.bytes + after.unwrap_or(0)).saturating_sub(before.unwrap_or(0));
        size.documents = (size.documents + u64::from(after.is_some())).saturating_sub(before.is_some().into());
        overlay.size_changes().0.insert(collection, Some(*size));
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
