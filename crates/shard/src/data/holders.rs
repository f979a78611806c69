//! Guesses at which document holds a key of a unique index.
//!
//! A query for such a key can then be treated like one for an `_id`: it needs no seek in the index, and waits for no
//! prepared write but that document's. A guess is checked against the document each time, so it is never kept current.

use std::hash::BuildHasher;
use std::sync::OnceLock;

use rustc_hash::FxBuildHasher;
use waybill_document::{Plan, trusted};
use waybill_protocol::{CollectionId, Document, Rule, Timestamp};

use crate::base::cache::Cache;
use crate::base::keys::DocumentKey;
use crate::data::collections::Index;

/// About 4,000 guesses.
const BYTES_MIN: usize = 1 << 20;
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

/// By a hash of the key.
pub(crate) struct Holders(Cache<u64, DocumentKey>);

/// The first version of a document that one search has found to have its key. A search that a worker has drafted is then not
/// checked again, unless the document has changed. No document is changed in place while this holds it, so its address tells.
#[derive(Default)]
pub(crate) struct CheckedHolder(OnceLock<(DocumentKey, Document)>);

impl CheckedHolder {
    pub(crate) fn key(&self) -> Option<DocumentKey> {
        self.0.get().map(|(key, _)| key.clone())
    }

    /// Whether this version of the document has the key. `unique` must be the same at every call.
    pub(crate) fn confirms(&self, unique: UniqueKey<'_>, key: &DocumentKey, body: &Document) -> bool {
        if self.0.get().is_some_and(|(_, checked)| std::ptr::eq(&checked[..], &body[..])) {
            return true;
        }
        let is_held = unique.is_held_by(body);
        if is_held {
            self.0.get_or_init(|| (key.clone(), body.clone()));
        }
        is_held
    }
}

impl<'a> UniqueKey<'a> {
    /// The key, if the plan reads no other.
    pub(crate) fn sought_by(collection: CollectionId, plan: &'a Plan, index: &'a Index) -> Option<Self> {
        let [range] = &plan.ranges[..] else { return None };
        // An orphan, or a move's copy, may still have a spanning index's key after another document has taken it.
        let is_one_key = plan.listed && index.spec.is_unique() && !index.state.multikey && !index.spans_groups;
        (is_one_key && range.is_one_prefix()).then_some(Self { collection, index, key: &range.start })
    }

    pub(crate) fn since(&self) -> Timestamp {
        self.index.unique_since
    }

    fn is_held_by(&self, body: &Document) -> bool {
        let has_key =
            || self.index.spec.keys(trusted(body)).is_ok_and(|it| matches!(&it.keys[..], [key] if **key == *self.key));
        body.len() <= DOCUMENT_BYTES_MAX && (has_key() || !Rule::CheckHolder.holds())
    }

    fn hash(&self) -> u64 {
        FxBuildHasher.hash_one((self.collection, self.index.id, self.key))
    }
}

impl Holders {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self(Cache::new(bytes_max.max(BYTES_MIN)))
    }

    pub(crate) fn guess(&mut self, key: UniqueKey<'_>) -> Option<DocumentKey> {
        self.0.get(&key.hash()).cloned().filter(|holder| holder.collection() == key.collection)
    }

    pub(crate) fn note(&mut self, key: UniqueKey<'_>, holder: &DocumentKey) {
        if holder.bytes().len() <= KEY_BYTES_MAX {
            self.0.insert(key.hash(), holder.clone(), holder.bytes().len());
        }
    }
}
