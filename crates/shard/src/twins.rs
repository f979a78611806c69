//! Twins: documents of one collection that have the same `_id` and different shard keys.
//!
//! Two groups can each accept one, so a range move or a restore may have to put both in one group. A document is stored
//! under its `_id` alone, in the *first place*, unless that is taken when it arrives. It then gets a numbered place just
//! after it, and stays there. Everything else that names a document, such as a lock or an index entry, names its place.
//!
//! Invariant: no two documents in a group have both the same `_id` and the same shard key. An `_id` is in `TwinnedIds`
//! before any of its numbered places is used, and for good, so every other `_id` still costs one lookup.

use std::collections::BTreeSet;

use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawBsonRef};
use serde::{Deserialize, Serialize};
use waybill_protocol::Timestamp;
use waybill_storage::StoreError;

use crate::collections::CollectionState;
use crate::documents::{DocumentScan, Documents, Version};
use crate::keys::DocumentKey;
use crate::overlay::View;

/// Beyond this many, every `_id` of the collection is taken to have twins.
const HASHES_MAX: usize = 1024;

/// The `_id`s that may have a document in a numbered place, by their hashes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TwinnedIds(BTreeSet<u32>);

/// All the places of one `_id` that have been used, each with its latest version. The first place comes first.
pub(crate) struct Places(Vec<(DocumentKey, Version)>);

impl TwinnedIds {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn may_contain(&self, encoded_id: &[u8]) -> bool {
        !self.is_empty() && (self.0.len() >= HASHES_MAX || self.0.contains(&hash(encoded_id)))
    }

    pub(crate) fn insert(&mut self, encoded_id: &[u8]) {
        if self.0.len() < HASHES_MAX {
            self.0.insert(hash(encoded_id));
        }
    }
}

fn hash(bytes: &[u8]) -> u32 {
    waybill_document::key::hash(RawBsonRef::Binary(RawBinaryRef { subtype: BinarySubtype::Generic, bytes })) as u32
}

impl Places {
    pub(crate) fn load(
        view: View<'_>,
        documents: &mut Documents,
        collection: &CollectionState,
        first: DocumentKey,
    ) -> Result<Self, StoreError> {
        let mut places = numbered_places(view, collection, &first)?;
        let latest = documents.at(view, &first, Timestamp::MAX, false)?;
        places.insert(0, (first, latest));
        Ok(Self(places))
    }

    pub(crate) fn holding(&self, collection: &CollectionState, shard_key: &[u8]) -> Option<(DocumentKey, Version)> {
        let has_key = |body: &[u8]| collection.shard_key_of(body) == shard_key;
        self.0.iter().find(|(_, latest)| latest.body.as_deref().is_some_and(has_key)).cloned()
    }

    /// The earliest place that has no document.
    pub(crate) fn vacant(&self) -> (DocumentKey, Version) {
        let first = &self.0[0].0;
        let mut place = first.clone();
        for (number, (used, latest)) in (1..).zip(&self.0) {
            if *used != place {
                break;
            } else if latest.body.is_none() {
                return (place, latest.clone());
            }
            place = first.numbered_place(number);
        }
        (place, Version::default())
    }
}

/// Those that have been used, in order. `collection` must be the latest state.
pub(crate) fn numbered_places(
    view: View<'_>,
    collection: &CollectionState,
    first: &DocumentKey,
) -> Result<Vec<(DocumentKey, Version)>, StoreError> {
    if !collection.custody.twinned.may_contain(first.encoded_id()) {
        return Ok(Vec::new());
    }
    let [start, end] = first.numbered_places();
    let mut scan = DocumentScan::new(view, start, end, false, Timestamp::MAX);
    std::iter::from_fn(|| scan.next().transpose()).collect()
}
