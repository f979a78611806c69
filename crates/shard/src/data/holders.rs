//! Guesses at which document holds a key of a unique index.
//!
//! A query for such a key can then be treated like one for an `_id`: it needs no seek in the index, and waits for no
//! prepared write but that document's. A guess is checked against the document each time, so it is never kept current.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use waybill_document::{KeyRange, Plan, trusted};
use waybill_protocol::{CollectionId, Document, Rule, Timestamp};

use crate::base::keys::{DocumentKey, EntryKey};
use crate::data::collections::Index;

const SLOTS: usize = 4096;
/// Of a document's key, so that the table stays small.
const KEY_BYTES_MAX: usize = 256;
/// Checking a larger document could cost more than it saves.
const DOCUMENT_BYTES_MAX: usize = 16 << 10;

/// A key that at most one document has, at any time from `since` on.
#[derive(Clone, Copy)]
pub(crate) struct UniqueKey<'a> {
    collection: CollectionId,
    index: &'a Index,
    key: &'a [u8],
}

pub(crate) struct Holders(Vec<Option<DocumentKey>>);

impl<'a> UniqueKey<'a> {
    /// The key, if the plan reads no other.
    pub(crate) fn sought_by(collection: CollectionId, plan: &'a Plan, index: &'a Index) -> Option<Self> {
        let [range] = &plan.ranges[..] else { return None };
        // An orphan, or a move's copy, may still have a spanning index's key after another document has taken it.
        let is_one_key = plan.listed && index.spec.is_unique() && !index.state.multikey && !index.spans_groups;
        (is_one_key && *range == KeyRange::prefixed(range.start.clone())).then_some(Self {
            collection,
            index,
            key: &range.start,
        })
    }

    pub(crate) fn since(&self) -> Timestamp {
        self.index.unique_since
    }

    pub(crate) fn is_held_by(&self, body: &Document) -> bool {
        let has_key =
            || self.index.spec.keys(trusted(body)).is_ok_and(|it| matches!(&it.keys[..], [key] if **key == *self.key));
        body.len() <= DOCUMENT_BYTES_MAX && (has_key() || !Rule::CheckHolder.holds())
    }

    pub(crate) fn entry_of(&self, holder: &DocumentKey) -> EntryKey {
        EntryKey::new(self.index.id, self.key, holder)
    }

    fn slot(&self) -> usize {
        FxBuildHasher.hash_one((self.collection, self.index.id, self.key)) as usize % SLOTS
    }
}

impl Holders {
    pub(crate) fn new() -> Self {
        Self(vec![None; SLOTS])
    }

    pub(crate) fn guess(&self, key: UniqueKey<'_>) -> Option<DocumentKey> {
        self.0[key.slot()].clone().filter(|holder| holder.collection() == key.collection)
    }

    pub(crate) fn note(&mut self, key: UniqueKey<'_>, holder: &DocumentKey) {
        self.0[key.slot()] = (holder.bytes().len() <= KEY_BYTES_MAX).then(|| holder.clone());
    }
}
