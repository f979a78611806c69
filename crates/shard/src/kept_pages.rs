//! Small pages that have been asked for more than once, kept with their plans.
//!
//! A query without the shard key comes to every group, so a popular one arrives far more often than any one group's
//! part of its answer changes.
//!
//! Invariant: a kept page is what its search would find. It was read at a time above every write so far, from one
//! index, so only two things can change it: a new version of a document that it fetched, and a new entry in the part of
//! the index that it passed. Both are listed here as they are staged. A kept page spares its read nothing else: that
//! still raises the clock, waits for prepared writes, and has the lead confirmed.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use waybill_protocol::{Page, Read, Rule, Timestamp, Yield, encode};

use crate::cache::Cache;
use crate::collections::CollectionState;
use crate::edit::EntryChange;
use crate::keys::{DocumentKey, EntryKey};
use crate::overlay::EntryNumber;
use crate::search::Search;
use crate::trail::Trail;

const REQUEST_BYTES_MAX: usize = 1 << 10;
const PAGE_BYTES_MAX: usize = 64 << 10;
/// A guess at what a parsed filter and its plan take.
const SEARCH_BYTES: usize = 4 << 10;
/// Going through more than this would cost as much as reading the page again.
const CHANGES_MAX: usize = 4096;
const REQUESTS_SEEN_MAX: usize = 4096;

pub(crate) struct KeptPages {
    /// Each with the number of the first change that it has not been checked against.
    pages: Cache<PageKey, (Arc<KeptPage>, u64)>,
    /// Hashes of recent requests. Most are never repeated, and should not push out those that are.
    requests_seen: Box<[u64]>,
    changes: VecDeque<Change>,
    next_change: u64,
}

pub(crate) struct KeptPage {
    pub(crate) search: Search,
    pub(crate) page: Page,
    trail: Trail,
    /// The latest entry that it shows.
    pub(crate) reveal_after: EntryNumber,
}

/// All of a request but its time.
#[derive(PartialEq, Eq, Hash)]
pub(crate) struct PageKey(Vec<u8>);

enum Change {
    /// The hash of a document's key.
    Version(u64),
    Gained(EntryKey),
}

impl PageKey {
    /// Only for a first page that is the same for every reader. One with a limit of one may name a pin.
    pub(crate) fn of(read: &Read) -> Option<Self> {
        let Read { collection, query, time: _, transaction, yields, limit, trimmed_limit, page_documents_max, resume } =
            read;
        let is_personal = transaction.is_some() || *limit == Some(1) && query.sort.is_none();
        if is_personal || resume.is_some() || matches!(yields, Yield::Plan) || query.filter.len() > REQUEST_BYTES_MAX {
            return None;
        }
        let key = encode(&(collection, query, yields, limit, trimmed_limit, page_documents_max));
        (key.len() <= REQUEST_BYTES_MAX).then_some(Self(key))
    }
}

impl KeptPages {
    pub(crate) fn new(bytes_max: usize) -> Self {
        let requests_seen = vec![0; REQUESTS_SEEN_MAX].into();
        Self { pages: Cache::new(bytes_max), requests_seen, changes: VecDeque::new(), next_change: 0 }
    }

    /// The page, if it holds at `time`.
    pub(crate) fn get(
        &mut self,
        key: &PageKey,
        collection: &Arc<CollectionState>,
        time: Timestamp,
    ) -> Option<Arc<KeptPage>> {
        let (kept, checked) = self.pages.get_mut(key)?;
        let unchecked = (self.next_change - std::mem::replace(checked, self.next_change)) as usize;
        let is_spoilt = unchecked > self.changes.len()
            || self.changes.iter().rev().take(unchecked).any(|change| kept.is_spoilt_by(change));
        // Any change of its indexes, ranges or twins replaces the collection's state.
        if is_spoilt || !Arc::ptr_eq(&kept.search.collection, collection) {
            self.pages.take(key);
            return None;
        }
        let since = kept.page.unchanged_since;
        (since <= time && collection.placed_as_of(time) <= since).then(|| kept.clone())
    }

    /// For a complete page, read at a time above every write that has been staged.
    pub(crate) fn offer(&mut self, key: PageKey, page: &Page, search: Search, trail: Trail, reveal_after: EntryNumber) {
        let bytes: usize = page.documents.iter().map(|document| document.len()).sum();
        let hash = FxBuildHasher.hash_one(&key);
        let is_repeat = std::mem::replace(&mut self.requests_seen[hash as usize % REQUESTS_SEEN_MAX], hash) == hash;
        if is_repeat && bytes <= PAGE_BYTES_MAX {
            let bytes = bytes + 2 * key.0.len() + SEARCH_BYTES;
            let kept = KeptPage { search, page: page.clone(), trail, reveal_after };
            self.pages.insert(key, (Arc::new(kept), self.next_change), bytes);
        }
    }

    /// Every version must pass through here.
    pub(crate) fn note_edit(&mut self, key: &DocumentKey, entries: &[EntryChange]) {
        if self.pages.is_empty() {
            return;
        }
        // An entry that is lost matters only if the page passed it, and then the page fetched its document.
        let gained = entries.iter().filter(|change| change.gained).map(|change| Change::Gained(change.entry.clone()));
        for change in gained.chain([Change::Version(Trail::hash(key))]) {
            if self.changes.len() == CHANGES_MAX {
                self.changes.pop_front();
            }
            self.changes.push_back(change);
            self.next_change += 1;
        }
    }
}

impl KeptPage {
    fn is_spoilt_by(&self, change: &Change) -> bool {
        match change {
            Change::Version(hash) => Rule::KeptPagesHeedVersions.holds() && self.trail.has_fetched(*hash),
            Change::Gained(entry) => Rule::KeptPagesHeedEntries.holds() && self.trail.has_passed(&self.search, entry),
        }
    }
}
