//! Where a short search of one index has been, and so which writes could change what it found.
//!
//! Documents and entries are known here by marks of a fixed size, so that hundreds of writes can be checked without
//! following a pointer. Two that share a mark only make a search seem spoilt when it is not.

use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::base::keys::{DocumentKey, index_prefix};
use crate::data::recent_changes::Mark;
use crate::data::search::{Leg, Search};

const DOCUMENTS_MAX: usize = 64;

#[derive(Clone, Default)]
pub(crate) struct Trail {
    /// Whether or not they matched, or even existed.
    fetched: SmallVec<[DocumentMark; 6]>,
    /// How far it got, if it stopped before its end.
    last_row: Option<Bytes>,
}

/// A hash of the key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct DocumentMark(u64);

/// The first 32 bytes of the key, so marks are in the order of their keys.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EntryMark(u128, u128);

impl Trail {
    pub(crate) fn note_fetch(&mut self, key: &DocumentKey) {
        if self.fetched.len() <= DOCUMENTS_MAX {
            self.fetched.push(DocumentMark::of(key));
        }
    }

    pub(crate) fn note_stop(&mut self, last_row: Option<Bytes>) {
        self.last_row = last_row;
    }

    /// The documents fetched and the entries passed, if the search was short and simple enough for those to tell all.
    pub(crate) fn extent(&self, search: &Search) -> Option<(&[DocumentMark], RangeInclusive<EntryMark>)> {
        let [Leg { plan, index: Some(index), .. }] = search.legs() else { return None };
        let prefix = index_prefix(search.collection.id(), index.id);
        let mark = |key: &[u8]| EntryMark::of(prefix.iter().chain(key));
        let (start, end) = (mark(&plan.ranges.first()?.start), mark(&plan.ranges.last()?.end));
        let passed = match self.last_row.as_ref().map(EntryMark::of) {
            Some(last) if plan.reverse => last..=end,
            // The entries of arrays lie beyond all the others in a wildcard index, and a new one could sort first.
            Some(last) if !search.has_wildcard_order => start..=last,
            _ => start..=end,
        };
        (self.fetched.len() <= DOCUMENTS_MAX && search.rings().is_none()).then_some((&self.fetched, passed))
    }
}

impl DocumentMark {
    pub(crate) fn of(key: &DocumentKey) -> Self {
        Self(FxBuildHasher.hash_one(key))
    }
}

impl Mark for DocumentMark {
    fn bucket(&self) -> u64 {
        self.0
    }
}

impl Mark for EntryMark {
    /// By its collection and index.
    fn bucket(&self) -> u64 {
        FxBuildHasher.hash_one((self.0 >> 64) as u64)
    }
}

impl EntryMark {
    pub(crate) fn of<'a>(key: impl IntoIterator<Item = &'a u8>) -> Self {
        let mut halves = [[0; 16]; 2];
        halves.as_flattened_mut().iter_mut().zip(key).for_each(|(place, byte)| *place = *byte);
        Self(u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
    }
}
