//! Small pages that have been asked for more than once, kept with their plans.
//!
//! A query without the shard key comes to every group, so a popular one arrives far more often than any one group's
//! part of its answer changes.
//!
//! Invariant: a kept page is what its search would find. It was read from one index, so only two things can change it:
//! a later version of a document that it fetched, and a new entry in the part of the index that it passed. Both are
//! listed here as they are staged, and the first of them ends the times that the page is good for. A kept page spares
//! its read nothing else: that still raises the clock, waits for prepared writes, and has the lead confirmed.

use std::hash::{BuildHasher, Hash};
use std::mem::replace;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;
use waybill_protocol::{Document, Page, Read, Rule, Timestamp, Yield, encode};

use crate::base::cache::Cache;
use crate::base::keys::DocumentKey;
use crate::data::collections::CollectionState;
use crate::data::edit::EntryChange;
use crate::data::recent_changes::RecentChanges;
use crate::data::search::Search;
use crate::data::trail::{DocumentMark, EntryMark, Trail};
use crate::log::overlay::EntryNumber;

const REQUEST_BYTES_MAX: usize = 1 << 10;
const KEPT_BYTES_MAX: usize = 64 << 10;
/// A guess at what a parsed filter takes, beside its patterns.
const SEARCH_BYTES: usize = 4 << 10;
const REQUESTS_SEEN_MAX: usize = 4096;
/// After this many hits in a row, a page is likely to be found again.
const HITS_TRUSTED: u8 = 4;

pub(crate) struct KeptPages {
    pages: Cache<PageKey, Slot>,
    /// Hashes of recent requests. Most are never repeated, and should not push out those that are.
    requests_seen: Box<[u64]>,
    hits: Hits,
    versions: RecentChanges<DocumentMark>,
    gained: RecentChanges<EntryMark>,
}

/// How many times in a row each request has found its page kept, by its hash. Clones share it, so that no worker reads those pages in vain.
#[derive(Clone)]
pub(crate) struct Hits(Arc<[AtomicU8]>);

/// How many changes of each kind had been staged, whole, at some moment.
#[derive(Clone, Copy)]
pub(crate) struct ChangeCounts {
    versions: u64,
    gained: u64,
}

pub(crate) struct KeptPage {
    pub(crate) search: Search,
    pub(crate) page: Page,
    /// The latest entry that it shows.
    pub(crate) reveal_after: EntryNumber,
}

struct Slot {
    kept: Arc<KeptPage>,
    fetched: SmallVec<[DocumentMark; 6]>,
    passed: RangeInclusive<EntryMark>,
    /// The earliest change to it that has been found.
    changed_at: Timestamp,
    /// How many of each there had been when it was last checked.
    versions_checked: u64,
    gained_checked: u64,
}

/// All of a request but its time.
#[derive(PartialEq, Eq, Hash)]
pub(crate) struct PageKey(Vec<u8>);

/// What must be noted before a search runs, if its page is to be kept.
pub(crate) struct Candidacy {
    key: PageKey,
    compiled_bytes: usize,
    /// A worker may not see the entries after these, whatever their times.
    gained_before: u64,
}

impl PageKey {
    /// Only for a first page that is the same for every reader. One with a limit of one may name a pin.
    pub(crate) fn of(read: &Read) -> Option<Self> {
        let Read {
            collection,
            query,
            time: _,
            may_split: _,
            may_use_backups: _,
            reader_confirms: _,
            transaction,
            yields,
            limit,
            trimmed_limit,
            page_documents_max,
            resume,
        } = read;
        let is_personal = transaction.is_some() || *limit == Some(1) && query.sort.is_none();
        if is_personal || resume.is_some() || matches!(yields, Yield::Plan(_)) || query.filter.len() > REQUEST_BYTES_MAX
        {
            return None;
        }
        let key = encode(&(collection, query, yields, limit, trimmed_limit, page_documents_max));
        (key.len() <= REQUEST_BYTES_MAX).then_some(Self(key))
    }
}

impl Hits {
    pub(crate) fn are_likely(&self, key: &PageKey) -> bool {
        self.of(key).load(Relaxed) >= HITS_TRUSTED
    }

    fn note(&self, key: &PageKey, is_hit: bool) {
        let hits = self.of(key);
        let before = hits.load(Relaxed);
        let after = if is_hit { HITS_TRUSTED.min(before + 1) } else { 0 };
        if after != before {
            hits.store(after, Relaxed);
        }
    }

    fn of(&self, key: &PageKey) -> &AtomicU8 {
        &self.0[FxBuildHasher.hash_one(key) as usize % self.0.len()]
    }
}

impl KeptPages {
    /// `clock` is above every write so far.
    pub(crate) fn new(bytes_max: usize, clock: Timestamp) -> Self {
        let requests_seen = vec![0; REQUESTS_SEEN_MAX].into();
        let hits = Hits((0..REQUESTS_SEEN_MAX).map(|_| AtomicU8::new(0)).collect());
        let (versions, gained) = (RecentChanges::new(clock), RecentChanges::new(clock));
        Self { pages: Cache::new(bytes_max), requests_seen, hits, versions, gained }
    }

    pub(crate) fn hits(&self) -> Hits {
        self.hits.clone()
    }

    pub(crate) fn change_counts(&self) -> ChangeCounts {
        ChangeCounts { versions: self.versions.count(), gained: self.gained.count() }
    }

    /// Whether nothing that has been staged since then lies where the search has been.
    pub(crate) fn is_untouched(&self, since: ChangeCounts, search: &Search, trail: &Trail) -> bool {
        trail.extent(search).is_some_and(|(fetched, passed)| {
            self.versions.first_to(fetched, Timestamp::ZERO, since.versions) == Timestamp::MAX
                && self.gained.first_in(&passed, Timestamp::ZERO, since.gained) == Timestamp::MAX
        })
    }

    /// The page, if it holds at `time`, and the first time at which it no longer does.
    pub(crate) fn get(
        &mut self,
        key: &PageKey,
        collection: &Arc<CollectionState>,
        time: Timestamp,
    ) -> Option<(Arc<KeptPage>, Timestamp)> {
        let found = self.find(key, collection, time);
        self.hits.note(key, found.is_some());
        found
    }

    fn find(
        &mut self,
        key: &PageKey,
        collection: &Arc<CollectionState>,
        time: Timestamp,
    ) -> Option<(Arc<KeptPage>, Timestamp)> {
        let Slot { kept, fetched, passed, changed_at, versions_checked, gained_checked } = self.pages.get_mut(key)?;
        if Rule::KeptPagesHeedEntries.holds() {
            // Even one from before the page's time. A read does not wait for a prepared document that fails its filter,
            // so it never fetched that one, and would overlook the later version that matches.
            let first = self.gained.first_in(passed, Timestamp::ZERO, replace(gained_checked, self.gained.count()));
            *changed_at = first.min(*changed_at);
        }
        if Rule::KeptPagesHeedVersions.holds() {
            let first =
                self.versions.first_to(fetched, kept.page.time, replace(versions_checked, self.versions.count()));
            *changed_at = first.min(*changed_at);
        }
        if time >= *changed_at || kept.search.collection.revision != collection.revision {
            return None;
        }
        let since = kept.page.unchanged_since;
        (since <= time && collection.placed_as_of(time) <= since).then(|| (kept.clone(), *changed_at))
    }

    /// When a search that has just run at `time` would first find something else, by the writes staged so far. It is
    /// zero if that cannot be told.
    pub(crate) fn first_change_after(&self, time: Timestamp, search: &Search, trail: &Trail) -> Timestamp {
        let first = || {
            let (fetched, passed) = trail.extent(search)?;
            let version = self.versions.first_to(fetched, time, self.versions.through(time)?);
            Some(version.min(self.gained.first_in(&passed, time, self.gained.through(time)?)))
        };
        if Rule::ProlongOnlyUnchanged.holds() { first().unwrap_or(Timestamp::ZERO) } else { Timestamp::MAX }
    }

    pub(crate) fn candidacy(&self, key: PageKey, compiled_bytes: usize) -> Candidacy {
        Candidacy { key, compiled_bytes, gained_before: self.gained.count() }
    }

    /// For a complete page.
    pub(crate) fn offer(
        &mut self,
        Candidacy { key, compiled_bytes, gained_before }: Candidacy,
        page: &Page,
        search: Search,
        trail: &Trail,
        reveal_after: EntryNumber,
    ) {
        let Some((fetched, passed)) = trail.extent(&search) else { return };
        let hash = FxBuildHasher.hash_one(&key);
        if replace(&mut self.requests_seen[hash as usize % REQUESTS_SEEN_MAX], hash) != hash {
            return;
        }
        let from = if Rule::KeptPagesHeedStaged.holds() { page.time } else { Timestamp::MAX };
        let Some((versions_checked, gained_checked)) = self.versions.through(from).zip(self.gained.through(from))
        else {
            return;
        };
        let gained_checked = gained_checked.min(gained_before);
        let ranges = search.legs().iter().flat_map(|leg| &leg.plan.ranges);
        let range_bytes = ranges.map(|range| size_of_val(range) + range.start.len() + range.end.len());
        let bytes = page.documents.iter().map(Document::len).chain(range_bytes).sum::<usize>()
            + key.0.len()
            + SEARCH_BYTES
            + compiled_bytes;
        if bytes <= KEPT_BYTES_MAX {
            let kept = Arc::new(KeptPage { search, page: page.clone(), reveal_after });
            let (fetched, changed_at) = (fetched.into(), Timestamp::MAX);
            self.pages.insert(key, Slot { kept, fetched, passed, changed_at, versions_checked, gained_checked }, bytes);
        }
    }

    /// Every version must pass through here.
    pub(crate) fn note_edit(&mut self, key: &DocumentKey, entries: &[EntryChange], time: Timestamp) {
        self.versions.push(DocumentMark::of(key), time);
        // An entry that is lost matters only if the page passed it, and then the page fetched its document.
        for change in entries.iter().filter(|change| change.gained) {
            self.gained.push(EntryMark::of(change.entry.bytes()), time);
        }
    }
}

impl RecentChanges<DocumentMark> {
    fn first_to(&self, fetched: &[DocumentMark], after: Timestamp, checked: u64) -> Timestamp {
        let firsts = fetched.iter().map(|mark| self.first_after(after, checked, mark, |it| it == mark));
        firsts.min().unwrap_or(Timestamp::MAX)
    }
}

impl RecentChanges<EntryMark> {
    fn first_in(&self, passed: &RangeInclusive<EntryMark>, after: Timestamp, checked: u64) -> Timestamp {
        self.first_after(after, checked, passed.start(), |it| passed.contains(it))
    }
}
