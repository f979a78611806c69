//! The sizes of collections, which are logged once at the end of each entry that changes them; see `data::sizes`.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_protocol::{CollectionId, Tally, Timestamp, encode};
use waybill_storage::{Batch, Mutation, Table};

use crate::base::keys;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Size {
    pub(crate) all: Tally,
    /// How much of that is in each range that is arriving or has left, by its first key.
    pub(crate) spare: BTreeMap<Bytes, Tally>,
    /// The earliest time of any write. Known only to the primary that made the first.
    #[serde(skip)]
    pub(crate) written_from: Option<Timestamp>,
}

/// The sizes that one log entry leaves, of the collections that it changes. A dropped one has none.
#[derive(Default)]
pub(crate) struct SizeChanges(BTreeMap<CollectionId, Option<Size>>);

impl SizeChanges {
    pub(crate) fn insert(&mut self, collection: CollectionId, size: Option<Size>) {
        self.0.insert(collection, size);
    }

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
