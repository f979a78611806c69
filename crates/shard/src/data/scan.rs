//! Running a planned search against the store, a page at a time.

mod entries;

use std::cell::Cell;
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use waybill_document::{WorkMeter, trusted};
use waybill_protocol::{Document, Timestamp};
use waybill_storage::StoreError;

pub(crate) use self::entries::KEYS_PER_COVERED_ENTRY;
use crate::base::halt::{Halt, Result};
use crate::base::keys::{DocumentKey, collection_prefix};
use crate::data::cursor::{Remaining, edge_after};
use crate::data::documents::{DocumentScan, Documents, Met, Version};
use crate::data::passed::Passed;
use crate::data::quantiles::ROWS_PER_PICK;
use crate::data::rings::Ring;
use crate::data::search::{Access, Bookmark, Leg, Search};
use crate::data::trail::Trail;
use crate::data::twins::{all_numbered_places, listed_places};
use crate::data::writes::Writes;
use crate::env::budget::{BYTES_PER_ROW, rows_in};
use crate::log::overlay::View;

/// A search that fetches more documents than this is a scan, and the rest are cached only where they displace nothing.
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
    /// As in `Remaining`, for each of the scans that are merged.
    edges: Edges,
    passed: Passed,
    /// For a search by distance, of which the rest is about this ring alone.
    pub(super) ring: Option<Box<Ring>>,
}

type Edges = SmallVec<[Option<Bytes>; 1]>;

impl Stop {
    pub(super) fn at(edge: Bytes) -> Self {
        Self { edges: smallvec![Some(edge)], ..Self::default() }
    }

    pub(super) fn edge(&self) -> Option<&[u8]> {
        self.edges.first()?.as_deref()
    }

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

#[derive(Clone, Default)]
pub(crate) struct Searched {
    /// Present if the search stopped before its end.
    pub(crate) stopped_at: Option<Stop>,
    /// The time of the latest change to anything examined, whether or not it matched.
    pub(crate) changed_at: Timestamp,
    pub(crate) matched: u64,
    /// Present if the matches were picked at random, with their share of the collection.
    pub(crate) sampled_share: Option<f64>,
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
        let mut searched = match self.rings() {
            Some(rings) => self.run_rings(&rings, source, bookmark, visit),
            None => self.run_plan(source, bookmark, visit),
        }?;
        if self.needs_index() {
            searched.changed_at = searched.changed_at.max(self.collection.bound_as_of(&self.filter, source.time));
        }
        Ok(searched)
    }

    fn run_plan(&self, source: Source<'_>, bookmark: Option<&Bookmark>, visit: Visit<'_>) -> Result<Searched> {
        let searched = Searched { rows: self.planning_rows, ..Searched::default() };
        let rows_max = source.rows_max as usize;
        let mut run = Run {
            search: self,
            rows_max,
            source,
            visit,
            searched,
            legs_done: 0,
            light_work: 0,
            passed: Passed::default(),
            is_resumed: bookmark.is_some(),
            is_known_match: false,
            cache_has_room: false,
            misses_left: None,
        };
        let ran = self.drive(&mut run, bookmark);
        // Whatever it found after passing over a miss, an error included, is not the answer.
        let ran = if run.misses_left.is_some() { Err(StoreError::Miss.into()) } else { ran };
        // Its caller gets no count, and thousands more may go on to fail or to wait in the same turn.
        if ran.is_err() {
            WorkMeter::note(run.searched.rows * BYTES_PER_ROW);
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
        if let (Some(sample), None, None) = (self.sample, bookmark, run.source.own)
            && let Some(picked) = self.pick(run.source, sample)?
        {
            run.searched.sampled_share = Some(picked.len() as f64 / self.documents_in_all as f64);
            run.searched.rows += picked.len() * ROWS_PER_PICK as usize;
            for (key, body) in picked {
                // They fit in a page, so whether the visitor wants more does not matter.
                let _ =
                    run.offer(key, Version { time: run.source.time, body: Some(body), ..Version::default() }, |_| {
                        Ok(true)
                    })?;
            }
            return Ok(());
        }
        // Every page parses and plans the query again, which must not outweigh the rest.
        let ranges: usize = self.legs().iter().map(|leg| leg.plan.ranges.len()).sum();
        run.rows_max = run.searched.rows + run.rows_max.max(ranges / PAGES_OF_RANGES_MAX);
        let mut stop = bookmark.map(|bookmark| &bookmark.stop);
        let legs_at_once = if self.is_merged() { self.legs().len() } else { 1 };
        for (legs_done, legs) in
            self.legs().chunks(legs_at_once).enumerate().skip(stop.map_or(0, |stop| stop.legs_done))
        {
            let Stop { edges, passed, .. } = stop.take().cloned().unwrap_or_default();
            (run.legs_done, run.passed) = (legs_done, passed);
            match legs {
                _ if run.searched.rows >= run.rows_max => run.stop(edges),
                [leg @ Leg { index: None, .. }] => run.by_id(leg, edges.into_iter().next().flatten())?,
                _ => run.by_index(legs, &edges)?,
            }
            if run.searched.stopped_at.is_some() {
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
    /// Done on entries alone, and not yet counted as a row.
    light_work: usize,
    passed: Passed,
    cache_has_room: bool,
    is_resumed: bool,
    /// The next document to be offered has passed the filter already.
    is_known_match: bool,
    /// Present once a read has missed the cache. From then on the search only looks for more to prefetch.
    misses_left: Option<usize>,
}

impl Run<'_, '_, '_> {
    fn by_id(&mut self, Leg { plan, .. }: &Leg, edge: Option<Bytes>) -> Result<()> {
        let collection = &self.search.collection;
        let mut remaining = Remaining::new(&collection_prefix(collection.id()), &plan.ranges, plan.reverse, edge);
        while let Some((range, start, end)) = remaining.first() {
            if self.searched.rows >= self.rows_max {
                self.stop(smallvec![remaining.edge()]);
                break;
            }
            let rows_before = self.searched.rows;
            let is_one_document =
                plan.listed && range.is_one_prefix() && !collection.orphan_ranges.twinned.may_contain(&range.start);
            let flow = match is_one_document {
                _ if start >= end => Ok(ControlFlow::Continue(())),
                true => self.document(DocumentKey::new(collection.id(), &range.start), &start, &end),
                false => self.documents(plan.reverse, start, end),
            };
            if self.read_ahead(flow, ControlFlow::Continue(()))?.is_break() {
                break;
            }
            // An empty range still cost a seek.
            self.searched.rows = self.searched.rows.max(rows_before + 1);
            remaining.pass_range();
        }
        Ok(())
    }

    /// The document that a router has named, without reading the others that have its `_id`.
    fn twin(&mut self, first: DocumentKey, shard_key: &[u8]) -> Result<()> {
        let collection = &self.search.collection;
        let mut places = listed_places(self.source.view, collection, &first, shard_key)?;
        // A listing that a refinement has made afresh lacks the documents that had gone by then.
        if self.source.time < collection.orphan_ranges.tidy_since && !collection.can_pin(&first) {
            let mut is_found = false;
            for place in places.iter().chain([&first]) {
                is_found |= self.fetch(place)?.body.is_some_and(|body| collection.shard_key_of(&body) == shard_key);
            }
            if !is_found {
                places = all_numbered_places(self.source.view, &first)?;
            }
        }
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
        let mut scan = DocumentScan::new(self.source.view, start, end, reverse, self.source.time)
            .paged(self.source.rows_max)
            .through(self.source.documents);
        let Search { filter, collection, .. } = self.search;
        let judges_rows = self.source.own.is_none() && !filter.is_empty() && collection.hides_nothing(self.source.time);
        let (mut stored, mut exhausted) = (None, false);
        loop {
            let (meter, verdict) = (WorkMeter::start(), Cell::new(None));
            if stored.is_none() && !exhausted {
                stored = scan.next_unless(|row| {
                    let matches = judges_rows.then(|| filter.matches(trusted(row)));
                    let is_rejected = matches!(matches, Some(Ok(false)));
                    verdict.set(matches);
                    is_rejected
                })?;
                self.searched.changed_at = self.searched.changed_at.max(scan.leapt_dead_by());
                exhausted = stored.is_none();
            }
            let Some((key, version)) = merge(&mut stored, &mut own, reverse) else {
                return Ok(ControlFlow::Continue(()));
            };
            let row = key.bytes().clone();
            self.searched.rows += rows_in(meter.read());
            let flow = match version.unwrap_or(Met::Version(Version::default())) {
                Met::Rejected { time, bytes } => {
                    self.searched.changed_at = self.searched.changed_at.max(time);
                    self.searched.rows += rows_in(bytes);
                    self.searched.documents += 1;
                    self.searched.documents_by_id += 1;
                    ControlFlow::Continue(())
                }
                Met::Version(version) => {
                    self.is_known_match = verdict.take().transpose()?.is_some();
                    self.offer(key, version, |_| Ok(true))?
                }
            };
            if self.stops_at(&row, flow) {
                return Ok(ControlFlow::Break(()));
            }
        }
    }

    fn fetch(&mut self, key: &DocumentKey) -> Result<Version> {
        self.searched.trail.note_fetch(key);
        // The cache's lock is shared, so a long scan does not ask for each document.
        if self.searched.documents % CACHED_PER_SEARCH == CACHED_PER_SEARCH - 1 {
            self.cache_has_room = self.source.documents.has_room();
        }
        let remember = self.searched.documents < CACHED_PER_SEARCH || self.cache_has_room;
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
        let is_known_match = std::mem::take(&mut self.is_known_match);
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
        let filter = &self.search.filter;
        let matches = (is_known_match || filter.is_known_to_match(&body) || filter.matches(trusted(&body))?)
            && belongs_here(&body)?
            && self.is_of_this_leg(&body)?;
        if let Some(sort) = self.search.sort.as_ref().filter(|_| matches && self.search.is_by_one_id()) {
            sort.check(trusted(&body))?;
        }
        self.searched.matched += u64::from(matches);
        let flow = if matches { (self.visit)(key, body)? } else { ControlFlow::Continue(()) };
        self.searched.rows = self.searched.rows.max(rows_before + rows_in(bytes + meter.read()));
        Ok(flow)
    }

    fn is_of_this_leg(&self, body: &Document) -> Result<bool> {
        let Access::Ranges { union: Some(union), .. } = &self.search.access else { return Ok(true) };
        Ok(union.assigns(&self.search.filter, trusted(body), self.legs_done)?)
    }

    fn stop(&mut self, edges: Edges) {
        let (legs_done, passed) = (self.legs_done, std::mem::take(&mut self.passed));
        if let [edge] = &edges[..] {
            self.searched.trail.note_stop(edge.clone());
        }
        self.searched.stopped_at = Some(Stop { legs_done, edges, passed, ring: None });
    }

    fn stops_at(&mut self, row: &Bytes, flow: ControlFlow<()>) -> bool {
        self.searched.rows += 1;
        let stops = flow.is_break() || self.searched.rows >= self.rows_max;
        if stops {
            self.stop(smallvec![Some(edge_after(row, self.search.legs()[self.legs_done].plan.reverse))]);
        }
        stops
    }
}

pub(crate) fn in_direction<T>(mut items: impl DoubleEndedIterator<Item = T>, reverse: bool) -> impl Iterator<Item = T> {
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
