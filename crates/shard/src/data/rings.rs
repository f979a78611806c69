//! Visiting the matches of a `$near` from the nearest outwards. Each ring around the centre is scanned as any ranges are, and its
//! matches are then visited in order. Rings are sized by counting entries, so the cost follows the documents wanted.
//!
//! Invariant: every match up to `Ring::visited` has been visited, and no other.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use waybill_document::{Rings, WorkMeter, trusted};
use waybill_protocol::Document;

use crate::base::halt::Result;
use crate::base::keys::{DocumentKey, index_prefix};
use crate::data::race::count;
use crate::data::scan::{Searched, Source, Stop, Visit};
use crate::data::search::{Access, Bookmark, Search};
use crate::env::budget::{KEYS_PER_ROW, rows_in};

/// The entries to aim for in a ring. Most queries want only a few matches.
const FIRST_ENTRIES: usize = 64;
const ENTRIES_MAX: usize = 1024;
const GROWTH: usize = 4;
/// Of the matches that a bookmark carries. A ring with more, as at one crowded point, is scanned again for the rest.
const WAITING_BYTES_MAX: usize = 128 << 10;

/// The bits of a distance, which order as it does, and then the document, to break ties.
type Rank = (u64, Option<DocumentKey>);

/// How far a search has got.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ring {
    visited: Rank,
    /// The bits of its outer radius. Only the last ring includes that.
    outer: u64,
    entries: usize,
    is_scanned: bool,
    waiting: Vec<Rank>,
    /// The nearest match that `waiting` had no room for.
    left_out: Option<Rank>,
}

struct Run<'a, 'b> {
    search: &'a Search,
    rings: &'a Rings,
    source: Source<'b>,
    searched: Searched,
    /// With the documents that this page has read.
    waiting: BTreeMap<Rank, Option<Document>>,
}

impl Search {
    /// As `run`.
    pub(super) fn run_rings(
        &self,
        rings: &Rings,
        source: Source<'_>,
        bookmark: Option<&Bookmark>,
        visit: Visit<'_>,
    ) -> Result<Searched> {
        let mut run = Run { search: self, rings, source, searched: Searched::default(), waiting: BTreeMap::new() };
        let mut stop = bookmark.map(|bookmark| bookmark.stop.clone()).unwrap_or_default();
        let mut ring = match stop.ring.take() {
            Some(ring) => *ring,
            None => run.ring_after((rings.span().start().abs().to_bits(), None), FIRST_ENTRIES)?,
        };
        run.waiting.extend(ring.waiting.drain(..).map(|rank| (rank, None)));
        let has_ended = loop {
            if !ring.is_scanned {
                let stopped_at = run.scan(&mut ring, stop)?;
                ring.is_scanned = stopped_at.is_none();
                stop = stopped_at.unwrap_or_default();
            } else if let Some((rank, body)) = run.waiting.pop_first() {
                ring.visited = rank;
                if run.visit(&ring.visited, body, visit)?.is_break() {
                    break false;
                }
            } else if let Some(left_out) = ring.left_out {
                ring = run.ring_after(ring.visited.max((left_out.0, None)), ring.entries)?;
            } else if f64::from_bits(ring.outer) < *rings.span().end() {
                ring = run.ring_after((ring.outer, None), ring.entries.saturating_mul(GROWTH))?;
            } else {
                break true;
            }
            if run.searched.rows >= run.source.rows_max as usize {
                break false;
            }
        };
        ring.waiting.extend(run.waiting.into_keys());
        let stopped_at = (!has_ended).then(|| stop.within(ring));
        Ok(Searched { stopped_at, rows: self.planning_rows + run.searched.rows, ..run.searched })
    }
}

impl Run<'_, '_> {
    /// The widest, by halves, that has fewer than so many entries.
    fn ring_after(&mut self, visited: Rank, entries: usize) -> Result<Ring> {
        let (inner, limit, meter) = (f64::from_bits(visited.0), *self.rings.span().end(), WorkMeter::start());
        // Cells cannot follow a ring that is much thinner than this.
        let narrowest = (inner / 32.0).max(limit / f64::from(1 << 26)).max(f64::MIN_POSITIVE);
        let mut radii = Vec::from_iter((0..27).map(|power| inner + narrowest * f64::from(1 << power)));
        radii.retain(|radius| *radius < limit);
        radii.push(limit);
        let index = self.search.legs()[0].index.as_ref().expect("rings are of an index").id;
        let (prefix, entries) = (index_prefix(self.search.collection.id(), index), entries.min(ENTRIES_MAX));
        let (mut fitting, mut crowded) = (0, radii.len());
        while crowded - fitting > 1 {
            let middle = fitting.midpoint(crowded);
            let ranges = self.rings.ranges(inner, radii[middle])?;
            let counted = count(self.source.view, &prefix, &ranges, self.source.time, entries + ranges.len())?;
            self.searched.rows += counted / KEYS_PER_ROW;
            *(if counted < entries + ranges.len() { &mut fitting } else { &mut crowded }) = middle;
        }
        self.searched.rows += rows_in(meter.read());
        Ok(Ring {
            visited,
            outer: radii[fitting].abs().to_bits(),
            entries,
            is_scanned: false,
            waiting: Vec::new(),
            left_out: None,
        })
    }

    /// Gathers the ring's matches for the rest of the slice, and says where it stopped short.
    fn scan(&mut self, ring: &mut Ring, stop: Stop) -> Result<Option<Stop>> {
        let (rings, outer) = (self.rings, f64::from_bits(ring.outer));
        let search = self.search.over(rings.ranges(f64::from_bits(ring.visited.0), outer)?);
        let size = |(_, key): &Rank| size_of::<u64>() + key.as_ref().map_or(0, |key| key.bytes().len());
        let mut waiting = std::mem::take(&mut self.waiting);
        let mut bytes: usize = waiting.keys().map(size).sum();
        let stopped_at = self.run_part(&search, Some(&search.bookmark(stop, 0)), &mut |key, body| {
            let rank = (rings.distance(trusted(&body))?.to_bits(), Some(key));
            let is_inside = ring.visited < rank && (rank.0 < ring.outer || outer >= *rings.span().end());
            if is_inside && ring.left_out.as_ref().is_none_or(|left_out| rank < *left_out) {
                bytes += size(&rank);
                waiting.insert(rank, Some(body));
            }
            while bytes > WAITING_BYTES_MAX
                && let Some((furthest, _)) = waiting.pop_last()
            {
                bytes -= size(&furthest);
                ring.left_out = Some(furthest);
            }
            Ok(ControlFlow::Continue(()))
        });
        self.waiting = waiting;
        stopped_at
    }

    fn visit(&mut self, (_, key): &Rank, body: Option<Document>, visit: Visit<'_>) -> Result<ControlFlow<()>> {
        let mut flow = ControlFlow::Continue(());
        match (key.clone(), body) {
            (Some(key), Some(body)) => flow = visit(key, body)?,
            (Some(key), None) => {
                self.searched.rows += 1;
                let search = self.search.through(Access::Point(key));
                self.run_part(&search, None, &mut |key, body| visit(key, body).inspect(|it| flow = *it))?;
            }
            (None, _) => {}
        }
        Ok(flow)
    }

    fn run_part(&mut self, search: &Search, bookmark: Option<&Bookmark>, visit: Visit<'_>) -> Result<Option<Stop>> {
        let rows_max = self.source.rows_max.saturating_sub(self.searched.rows as u32).max(1);
        let part = search.run(Source { documents: self.source.documents, rows_max, ..self.source }, bookmark, visit)?;
        let all = &mut self.searched;
        all.changed_at = all.changed_at.max(part.changed_at);
        all.documents += part.documents;
        all.keys += part.keys;
        all.rows += part.rows;
        all.own_share = all.own_share.take().or(part.own_share);
        Ok(part.stopped_at)
    }
}
