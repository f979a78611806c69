//! Running a planned search against the store, a page at a time.

use std::cmp::Ordering;
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_document::{KeyRange, Plan, WorkMeter, trusted};
use waybill_protocol::{Document, Timestamp};
use waybill_storage::{Scan, StoreError, Table, versions_end};

use crate::base::halt::{Halt, Result};
use crate::base::keys::{DocumentKey, collection_prefix, index_prefix};
use crate::data::collections::{Build, Index};
use crate::data::documents::{DocumentScan, Documents, Version};
use crate::data::entries::EntryScan;
use crate::data::holders::UniqueKey;
use crate::data::passed::Passed;
use crate::data::rings::Ring;
use crate::data::search::{Access, Bookmark, Leg, Search, is_within};
use crate::data::trail::Trail;
use crate::data::twins::listed_places;
use crate::data::writes::Writes;
use crate::env::budget::{KEYS_PER_ROW, rows_in};
use crate::log::overlay::View;

/// A search that fetches more documents than this is a scan, and the rest are not worth caching.
const CACHED_PER_SEARCH: u32 = 32;
/// A very long list of values gets longer slices, so that it takes about this many pages.
const PAGES_OF_RANGES_MAX: usize = 32;
/// The most that one search asks of the disk at once.
const MISSES_MAX: usize = 256;
/// After a miss, this many times as much is fetched as the request had read. So it runs again only a few times,
/// however long its scan, and one that wants a single document fetches no other.
pub(crate) const READ_AHEAD: usize = 3;

/// How far a search has got.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Stop {
    legs_done: usize,
    ranges_done: usize,
    /// The last row examined in the next range.
    after: Option<Bytes>,
    passed: Passed,
    /// For a search by distance, of which the rest is about this ring alone.
    pub(super) ring: Option<Box<Ring>>,
}

impl Stop {
    pub(super) fn within(self, ring: Ring) -> Self {
        Self { ring: Some(ring.into()), ..self }
    }
}

/// What a search runs against.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub(crate) view: View<'a>,
    pub(crate) documents: &'a Documents,
    pub(crate) own: Option<&'a Writes>,
    pub(crate) time: Timestamp,
    pub(crate) rows_max: u32,
}

#[derive(Default)]
pub(crate) struct Searched {
    /// Present if the search stopped before its end.
    pub(crate) stopped_at: Option<Stop>,
    /// The time of the latest change to anything examined, whether or not it matched.
    pub(crate) changed_at: Timestamp,
    pub(crate) documents: u32,
    /// How many of those were reached by no index entry.
    pub(crate) documents_by_id: u32,
    /// Live index entries examined.
    pub(crate) keys: u32,
    /// Its cost: a large document counts as many.
    pub(crate) rows: usize,
    /// A document examined that the transaction is incrementing along with others.
    pub(crate) own_share: Option<DocumentKey>,
    pub(crate) trail: Trail,
}

pub(crate) type Visit<'a> = &'a mut dyn FnMut(DocumentKey, Document) -> Result<ControlFlow<()>>;

impl Search {
    /// Visits the matches in the plan's order, until told to stop or `rows_max` rows have been examined.
    pub(crate) fn run(&self, source: Source<'_>, bookmark: Option<&Bookmark>, visit: Visit<'_>) -> Result<Searched> {
        if let Some(rings) = self.rings() {
            return self.run_rings(&rings, source, bookmark, visit);
        }
        let searched = Searched { rows: self.planning_rows, ..Searched::default() };
        let rows_max = source.rows_max as usize;
        let mut run = Run {
            search: self,
            rows_max,
            source,
            visit,
            searched,
            legs_done: 0,
            ranges_done: 0,
            passed: Passed::default(),
            is_resumed: bookmark.is_some(),
            misses_left: None,
        };
        let ran = self.drive(&mut run, bookmark);
        // Whatever it found after passing over a miss, an error included, is not the answer.
        if run.misses_left.is_some() {
            return Err(StoreError::Miss.into());
        }
        ran.map(|()| run.searched)
    }

    fn drive(&self, run: &mut Run<'_, '_, '_>, bookmark: Option<&Bookmark>) -> Result<()> {
        if let Access::Point(key) = &self.access {
            let version = run.fetch(key)?;
            // There is nothing after it, so whether the visitor wants more does not matter.
            let _ = run.offer(key.clone(), version, |_| Ok(true))?;
            return Ok(());
        }
        if let (Some(shard_key), [Leg { plan, .. }]) = (&self.shard_key, self.legs()) {
            return run.twin(DocumentKey::new(self.collection.id(), &plan.ranges[0].start), shard_key);
        }
        // Every page parses and plans the query again, which must not outweigh the rest.
        let ranges: usize = self.legs().iter().map(|leg| leg.plan.ranges.len()).sum();
        run.rows_max = run.searched.rows + run.rows_max.max(ranges / PAGES_OF_RANGES_MAX);
        let mut stop = bookmark.map(|bookmark| &bookmark.stop);
        for (legs_done, leg) in self.legs().iter().enumerate().skip(stop.map_or(0, |stop| stop.legs_done)) {
            run.legs_done = legs_done;
            run.passed = stop.map(|stop| stop.passed.clone()).unwrap_or_default();
            if run.leg(leg, stop.take())?.is_break() {
                break;
            }
        }
        Ok(())
    }
}

struct Run<'a, 'b, 'c> {
    search: &'a Search,
    source: Source<'b>,
    visit: Visit<'c>,
    searched: Searched,
    rows_max: usize,
    legs_done: usize,
    ranges_done: usize,
    passed: Passed,
    is_resumed: bool,
    /// Present once a read has missed the cache. From then on the search only looks for more to prefetch.
    misses_left: Option<usize>,
}

impl Run<'_, '_, '_> {
    fn leg(&mut self, Leg { plan, index }: &Leg, stop: Option<&Stop>) -> Result<ControlFlow<()>> {
        if let Some(Build::Ready(at)) = index.as_ref().map(|index| &index.state.build) {
            self.searched.changed_at = self.searched.changed_at.max(*at);
        }
        let prefix = match index {
            Some(index) => index_prefix(self.search.collection.id(), index.id).to_vec(),
            None => collection_prefix(self.search.collection.id()).to_vec(),
        };
        let after = stop.and_then(|stop| stop.after.as_deref());
        let ranges = in_direction(plan.ranges.iter(), plan.reverse).enumerate();
        for (ranges_done, range) in ranges.skip(stop.map_or(0, |stop| stop.ranges_done)) {
            if self.searched.rows >= self.rows_max {
                self.stop(ranges_done, None);
                return Ok(ControlFlow::Break(()));
            }
            self.ranges_done = ranges_done;
            let rows_before = self.searched.rows;
            let (mut start, mut end) = ([&prefix[..], &range.start].concat(), [&prefix[..], &range.end].concat());
            match after {
                Some(after) if plan.reverse => end = end.min(after.to_vec()),
                Some(after) => start = start.max(versions_end(after)),
                None => {}
            }
            let flow = match index {
                _ if start >= end => continue,
                Some(index) => self.entries(plan, index, &start, &end),
                None if plan.listed
                    && *range == KeyRange::prefixed(range.start.clone())
                    && !self.search.collection.orphan_ranges.twinned.may_contain(&range.start) =>
                {
                    self.document(DocumentKey::new(self.search.collection.id(), &range.start), &start, &end)
                }
                None => self.documents(plan.reverse, start, end),
            };
            if self.read_ahead(flow, ControlFlow::Continue(()))?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
            // An empty range still cost a seek.
            self.searched.rows = self.searched.rows.max(rows_before + 1);
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The document that a router has named, without reading the others that have its `_id`.
    fn twin(&mut self, first: DocumentKey, shard_key: &[u8]) -> Result<()> {
        let mut places = listed_places(self.source.view, &first, shard_key)?;
        for edit in self.source.own.into_iter().flat_map(|own| own.numbered_edits(&first)) {
            let Some(body) = &edit.after else { continue };
            self.searched.rows += 1 + rows_in(body.len());
            if self.search.collection.shard_key_of(body) == shard_key && !places.contains(&edit.key) {
                places.push(edit.key.clone());
            }
        }
        for place in places.into_iter().chain([first]) {
            let version = self.fetch(&place)?;
            if self.offer(place, version, |_| Ok(true))?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// One of a list of `_id`s. Unlike a scan, this can use the cache and the store's filters.
    fn document(&mut self, key: DocumentKey, start: &[u8], end: &[u8]) -> Result<ControlFlow<()>> {
        let row = key.bytes().clone();
        if !(start..end).contains(&&row[..]) {
            return Ok(ControlFlow::Continue(()));
        }
        let version = self.fetch(&key)?;
        let flow = self.offer(key, version, |_| Ok(true))?;
        Ok(if self.stops_at(&row, flow) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }

    fn documents(&mut self, reverse: bool, start: Vec<u8>, end: Vec<u8>) -> Result<ControlFlow<()>> {
        let bounds = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
        let own = self.source.own.map(|own| own.edits.range::<[u8], _>(bounds).map(|(key, _)| key));
        let mut own = in_direction(own.into_iter().flatten(), reverse).peekable();
        let mut scan =
            DocumentScan::new(self.source.view, start, end, reverse, self.source.time).paged(self.source.rows_max);
        let (mut stored, mut exhausted) = (None, false);
        loop {
            if stored.is_none() && !exhausted {
                stored = scan.next()?;
                self.searched.changed_at = self.searched.changed_at.max(scan.leapt_dead_by());
                exhausted = stored.is_none();
            }
            let Some((key, version)) = merge(&mut stored, &mut own, reverse) else {
                return Ok(ControlFlow::Continue(()));
            };
            let row = key.bytes().clone();
            let flow = self.offer(key, version.unwrap_or_default(), |_| Ok(true))?;
            if self.stops_at(&row, flow) {
                return Ok(ControlFlow::Break(()));
            }
        }
    }

    fn entries(&mut self, plan: &Plan, index: &Index, start: &[u8], end: &[u8]) -> Result<ControlFlow<()>> {
        let unique = self.search.unique_key();
        if let Some((entry, key, version)) = unique.map(|unique| self.guess_holder(unique)).transpose()?.flatten() {
            self.searched.keys += 1;
            let flow = self.offer(key, version, |_| Ok(true))?;
            return Ok(if self.stops_at(&entry, flow) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) });
        }
        let Source { view, time, rows_max, .. } = self.source;
        let own =
            self.source.own.map(|own| own.entries.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end))));
        let mut own = in_direction(own.into_iter().flatten(), plan.reverse).peekable();
        let range = Scan { table: Table::Indexes, start, end, reverse: plan.reverse, one_document: false };
        let mut scan = EntryScan::new(view, range, time, rows_max);
        let (mut stored, mut dead) = (None, 0);
        loop {
            if stored.is_none() {
                stored = scan.next()?;
                self.searched.changed_at = self.searched.changed_at.max(scan.leapt_dead_by());
            }
            let Some((entry, dead_since)) = merge(&mut stored, &mut own, plan.reverse) else {
                return Ok(ControlFlow::Continue(()));
            };
            let extra_rows = rows_in(entry.bytes().len());
            self.searched.rows += extra_rows;
            let flow = match dead_since.flatten() {
                Some(since) if !self.source.own.is_some_and(|own| own.entries.contains(&entry)) => {
                    self.searched.changed_at = self.searched.changed_at.max(since);
                    dead += 1;
                    if dead % KEYS_PER_ROW != 0 && extra_rows == 0 {
                        continue;
                    }
                    ControlFlow::Continue(())
                }
                _ if index.state.multikey && self.passed.contains(&entry.document()) => {
                    self.searched.keys += 1;
                    ControlFlow::Continue(())
                }
                _ => {
                    self.searched.keys += 1;
                    let (key, rows_before) = (entry.document(), self.searched.rows);
                    let version = self.fetch(&key)?;
                    unique.into_iter().for_each(|unique| self.source.documents.note_holder(unique, &key));
                    // A document is offered once, at the first of its keys in range, and only if it has this one now.
                    let (mut listed, mut is_ahead) = (0, false);
                    let flow = self.offer(key.clone(), version, |body| {
                        let keys = index.spec.keys_within(trusted(body), Some(&plan.ranges))?.keys;
                        listed = keys.len();
                        let mut in_range = in_direction(keys.iter(), plan.reverse)
                            .filter(|key| keys.len() == 1 || is_within(&plan.ranges, key));
                        let order = in_range.next().map(|first| first[..].cmp(entry.key()));
                        is_ahead = order == Some(if plan.reverse { Ordering::Less } else { Ordering::Greater });
                        let is_allowed = |range| index.spec.has_key_in(trusted(body), range);
                        Ok(order == Some(Ordering::Equal) && plan.confined_to.as_ref().map_or(Ok(true), is_allowed)?)
                    })?;
                    self.searched.rows += listed / KEYS_PER_ROW;
                    if index.state.multikey && !is_ahead {
                        self.passed.note(key, self.searched.rows - rows_before);
                    }
                    flow
                }
            };
            if self.stops_at(entry.bytes(), flow) {
                return Ok(ControlFlow::Break(()));
            }
        }
    }

    /// The entry, and the document that had the key at the search's time, if the guess at it is right.
    fn guess_holder(&mut self, unique: UniqueKey<'_>) -> Result<Option<(Bytes, DocumentKey, Version)>> {
        let guess = self.source.documents.guess_holder(unique);
        // The transaction may have given the key to another document, or taken this one out of a partial or sparse
        // index.
        let is_affected =
            |key| self.source.own.is_some_and(|own| !own.entries.is_empty() || own.edits.contains_key(key));
        let Some(key) = guess.as_ref().filter(|key| !is_affected(*key) && !self.is_resumed).cloned() else {
            return Ok(None);
        };
        let version = self.fetch(&key)?;
        let holds = |body| unique.is_held_by(body) && self.search.collection.shows(body, self.source.time);
        Ok(version
            .body
            .as_ref()
            .is_some_and(holds)
            .then(|| (unique.entry_of(&key).bytes().clone(), key, version.clone())))
    }

    fn fetch(&mut self, key: &DocumentKey) -> Result<Version> {
        self.searched.trail.note_fetch(key);
        let remember = self.searched.documents < CACHED_PER_SEARCH;
        let version = self.source.documents.at(self.source.view, key, self.source.time, remember);
        self.read_ahead(version.map_err(Halt::from), Version::default())
    }

    /// Passes over a few misses, so that their rows are fetched together and not one after another.
    fn read_ahead<T>(&mut self, read: Result<T>, nothing: T) -> Result<T> {
        if !matches!(read, Err(Halt::Store(StoreError::Miss))) {
            return read;
        }
        let left = self.misses_left.get_or_insert((READ_AHEAD * self.searched.rows).min(MISSES_MAX));
        *left = left.checked_sub(1).ok_or(StoreError::Miss)?;
        Ok(nothing)
    }

    fn offer(
        &mut self,
        key: DocumentKey,
        committed: Version,
        belongs_here: impl FnOnce(&Document) -> Result<bool>,
    ) -> Result<ControlFlow<()>> {
        self.searched.changed_at = self.searched.changed_at.max(committed.time);
        if self.source.own.is_some_and(|own| own.shares.contains(&key)) {
            self.searched.own_share = Some(key.clone());
        }
        let own = self.source.own.and_then(|own| own.edits.get(&key));
        // Reading a document takes as long even if it is then hidden, as a range's arriving copies all are.
        let rows_before = self.searched.rows;
        self.searched.rows += rows_in(committed.body.as_ref().map_or(0, Bytes::len));
        let shown = committed.body.filter(|body| self.search.collection.shows(body, self.source.time));
        let Search { collection, shard_key, .. } = self.search;
        let has_key = |body: &Document| shard_key.as_ref().is_none_or(|key| *key == collection.shard_key_of(body));
        let Some(body) = own.map_or(shown, |edit| edit.after.clone()).filter(has_key) else {
            return Ok(ControlFlow::Continue(()));
        };
        if let Some(document_incarnation) = self.search.document_incarnation
            && !document_incarnation.passes(
                self.source.view,
                collection,
                (&key, &body, committed.time),
                &mut self.searched.rows,
            )?
        {
            return Ok(ControlFlow::Continue(()));
        }
        self.searched.documents += 1;
        let leg = self.search.legs().get(self.legs_done);
        self.searched.documents_by_id += u32::from(leg.is_none_or(|leg| leg.index.is_none()));
        let (meter, bytes) = (WorkMeter::start(), body.len());
        let matches =
            self.search.filter.matches(trusted(&body))? && belongs_here(&body)? && self.is_of_this_leg(&body)?;
        if let Some(sort) = self.search.sort.as_ref().filter(|_| matches && self.search.is_by_one_id()) {
            sort.check(trusted(&body))?;
        }
        let flow = if matches { (self.visit)(key, body)? } else { ControlFlow::Continue(()) };
        self.searched.rows = self.searched.rows.max(rows_before + rows_in(bytes + meter.read()));
        Ok(flow)
    }

    fn is_of_this_leg(&self, body: &Document) -> Result<bool> {
        let Access::Ranges { union: Some(union), .. } = &self.search.access else { return Ok(true) };
        Ok(union.assigns(&self.search.filter, trusted(body), self.legs_done)?)
    }

    fn stop(&mut self, ranges_done: usize, after: Option<Bytes>) {
        let (legs_done, passed) = (self.legs_done, std::mem::take(&mut self.passed));
        self.searched.trail.note_stop(after.clone());
        self.searched.stopped_at = Some(Stop { legs_done, ranges_done, after, passed, ring: None });
    }

    fn stops_at(&mut self, row: &Bytes, flow: ControlFlow<()>) -> bool {
        self.searched.rows += 1;
        let stops = flow.is_break() || self.searched.rows >= self.rows_max;
        if stops {
            self.stop(self.ranges_done, Some(row.clone()));
        }
        stops
    }
}

fn in_direction<T>(mut items: impl DoubleEndedIterator<Item = T>, reverse: bool) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || if reverse { items.next_back() } else { items.next() })
}

/// Takes whichever comes first of the next stored key and the transaction's own next key; both, if they are equal.
fn merge<'a, K: Ord + Clone + 'a, V>(
    stored: &mut Option<(K, V)>,
    own: &mut std::iter::Peekable<impl Iterator<Item = &'a K>>,
    reverse: bool,
) -> Option<(K, Option<V>)> {
    let first =
        |key: &&K| stored.as_ref().is_none_or(|(stored, _)| if reverse { *key >= stored } else { *key <= stored });
    match own.next_if(first) {
        Some(key) => Some((key.clone(), stored.take_if(|(stored, _)| stored == key).map(|(_, value)| value))),
        None => stored.take().map(|(key, value)| (key, Some(value))),
    }
}
