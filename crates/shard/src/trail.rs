//! Where a short search of one index has been, and so which writes could change what it found.

use std::hash::BuildHasher;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::keys::{DocumentKey, EntryKey, index_prefix};
use crate::search::{Leg, Search, is_within};

const DOCUMENTS_MAX: usize = 64;
const RANGES_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Trail {
    /// Hashes of the keys of the documents fetched, whether or not they matched or even existed.
    fetched: SmallVec<[u64; 6]>,
    /// The last row that it examined, if it stopped before its end.
    last_row: Option<Bytes>,
}

impl Trail {
    pub(crate) fn hash(key: &DocumentKey) -> u64 {
        FxBuildHasher.hash_one(key)
    }

    pub(crate) fn note_fetch(&mut self, key: &DocumentKey) {
        if self.fetched.len() <= DOCUMENTS_MAX {
            self.fetched.push(Self::hash(key));
        }
    }

    pub(crate) fn note_stop(&mut self, last_row: Option<Bytes>) {
        self.last_row = last_row;
    }

    /// Whether the search was short and simple enough for this to tell all.
    pub(crate) fn is_whole(&self, search: &Search) -> bool {
        self.fetched.len() <= DOCUMENTS_MAX
            && matches!(search.legs(), [Leg { plan, index: Some(_) }] if plan.ranges.len() <= RANGES_MAX)
    }

    pub(crate) fn has_fetched(&self, hash: u64) -> bool {
        self.fetched.contains(&hash)
    }

    pub(crate) fn has_passed(&self, search: &Search, entry: &EntryKey) -> bool {
        let [Leg { plan, index: Some(index) }] = search.legs() else { return true };
        let (row, prefix) = (entry.bytes(), index_prefix(search.collection.id(), index.id));
        row.strip_prefix(&prefix).is_some_and(|key| is_within(&plan.ranges, key))
            && self.last_row.as_ref().is_none_or(|last| if plan.reverse { row >= last } else { row <= last })
    }
}
