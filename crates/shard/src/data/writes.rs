//! An open transaction's own changes, which nobody else sees.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use waybill_protocol::CollectionId;

use crate::base::keys::{DocumentKey, EntryKey, in_collection};
use crate::data::edit::{Edit, EntryChange, ROW_OVERHEAD_BYTES};

/// A transaction's own changes, arranged for its reads to merge in.
#[derive(Default)]
pub(crate) struct Writes {
    pub(crate) edits: BTreeMap<DocumentKey, Edit>,
    /// Every index entry that an edit has gained. Like stored entries, they are checked against their documents.
    pub(crate) entries: BTreeSet<EntryKey>,
    /// The documents that it is incrementing along with others.
    pub(crate) shares: Vec<DocumentKey>,
    /// One place in each collection in which it has deleted a version of its own. It has relied on that version's shard
    /// key, which no edit shows any more, so it holds every range there.
    pub(crate) undone: Vec<DocumentKey>,
    pub(crate) bytes: usize,
    /// The part of `bytes` that is large new documents.
    bulk_bytes: usize,
}

const BULK_DOCUMENT_BYTES: usize = 256 << 10;

impl Writes {
    /// What counts towards a transaction's limit. A large insert counts half: it has few rows for its size, and no version before it.
    pub(crate) fn weight(&self) -> usize {
        self.bytes - self.bulk_bytes / 2
    }

    /// Those of this first place that it has edited, in order. The store and its listing may know nothing of them.
    pub(crate) fn numbered_places(&self, first: &DocumentKey) -> Vec<DocumentKey> {
        self.numbered_edits(first).map(|edit| edit.key.clone()).collect()
    }

    pub(crate) fn numbered_edits(&self, first: &DocumentKey) -> impl Iterator<Item = &Edit> + use<'_> {
        let [start, end] = first.numbered_places();
        let bounds = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
        self.edits.range::<[u8], _>(bounds).map(|(_, edit)| edit)
    }

    pub(crate) fn has_any_in(&self, collection: CollectionId) -> bool {
        in_collection(&self.edits, collection).next().is_some()
            || self.shares.iter().any(|key| key.collection() == collection)
    }

    pub(crate) fn has_undone_in(&self, collection: CollectionId) -> bool {
        self.undone.iter().any(|place| place.collection() == collection)
    }

    pub(crate) fn insert(&mut self, mut edit: Edit) {
        let last = self.edits.get(&edit.key);
        edit.follows_deletion = last.is_some_and(|last| last.after.is_none() || last.follows_deletion);
        edit.is_replacement |= last.is_some_and(|last| last.is_replacement);
        if edit.after.is_none() && last.is_some() && !self.has_undone_in(edit.key.collection()) {
            self.undone.push(edit.key.clone());
        }
        let entry_size = |change: &EntryChange| ROW_OVERHEAD_BYTES + change.entry.bytes().len();
        // The version before is held too, so a deletion counts for as much as it deletes.
        let size = |edit: &Edit| {
            let body = edit.before.body.iter().chain(&edit.after).map(|body| body.len()).max().unwrap_or(0);
            let lost: usize = edit.entries.iter().filter(|change| !change.gained).map(entry_size).sum();
            ROW_OVERHEAD_BYTES + edit.key.bytes().len() + body + lost
        };
        let gained = edit.entries.iter().filter(|change| change.gained && self.entries.insert(change.entry.clone()));
        self.bytes += gained.map(entry_size).sum::<usize>();
        let bulk = |edit: &Edit| match (&edit.before.body, &edit.after) {
            (None, Some(new)) if new.len() >= BULK_DOCUMENT_BYTES => new.len(),
            _ => 0,
        };
        (self.bytes, self.bulk_bytes) = (self.bytes + size(&edit), self.bulk_bytes + bulk(&edit));
        if let Some(last) = self.edits.insert(edit.key.clone(), edit) {
            (self.bytes, self.bulk_bytes) = (self.bytes - size(&last), self.bulk_bytes - bulk(&last));
        }
    }
}
