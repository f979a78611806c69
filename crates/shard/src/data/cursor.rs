//! Walking some of a plan's ranges of an index, with a transaction's own entries among the stored ones.

use std::collections::btree_set;
use std::ops::Bound;

use bytes::Bytes;
use waybill_document::KeyRange;
use waybill_protocol::Timestamp;
use waybill_storage::{Scan, StoreError, Table, versions_end};

use crate::base::keys::EntryKey;
use crate::data::entries::{EntryScan, Standing};
use crate::data::writes::Writes;
use crate::log::overlay::View;

/// What is left of some ranges, as the rows of a table.
pub(crate) struct Remaining<'a> {
    prefix: Vec<u8>,
    ranges: &'a [KeyRange],
    reverse: bool,
    /// A place between rows. All before it, in the scan's direction, are done with.
    edge: Option<Bytes>,
}

impl<'a> Remaining<'a> {
    pub(crate) fn new(prefix: &[u8], ranges: &'a [KeyRange], reverse: bool, edge: Option<Bytes>) -> Self {
        let mut remaining = Self { prefix: prefix.to_vec(), ranges, reverse, edge: None };
        edge.into_iter().for_each(|edge| remaining.move_to(edge));
        remaining
    }

    /// The next range, and the start and end of its rows that are still to come.
    pub(crate) fn first(&self) -> Option<(&'a KeyRange, Vec<u8>, Vec<u8>)> {
        let range = if self.reverse { self.ranges.last() } else { self.ranges.first() }?;
        let [start, end] = [&range.start, &range.end].map(|key| self.row(key));
        Some(match &self.edge {
            Some(edge) if self.reverse => (range, start, end.min(edge.to_vec())),
            Some(edge) => (range, start.max(edge.to_vec()), end),
            None => (range, start, end),
        })
    }

    pub(crate) fn pass_range(&mut self) {
        let range = if self.reverse { self.ranges.split_off_last() } else { self.ranges.split_off_first() };
        if let Some(range) = range {
            self.edge = Some(self.row(if self.reverse { &range.start } else { &range.end }).into());
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub(crate) fn edge(&self) -> Option<Bytes> {
        self.edge.clone()
    }

    fn move_to(&mut self, edge: Bytes) {
        let key = edge.get(self.prefix.len()..).unwrap_or_default();
        self.ranges = match self.reverse {
            true => &self.ranges[..self.ranges.partition_point(|range| *range.start < *key)],
            false => &self.ranges[self.ranges.partition_point(|range| *range.end <= *key)..],
        };
        self.edge = Some(edge);
    }

    fn row(&self, key: &[u8]) -> Vec<u8> {
        [&self.prefix, key].concat()
    }
}

/// The edge just beyond an entry, or beyond a document's versions.
pub(crate) fn edge_after(row: &Bytes, reverse: bool) -> Bytes {
    if reverse { row.clone() } else { versions_end(row).into() }
}

pub(crate) struct Cursor<'a> {
    view: View<'a>,
    own: Option<&'a Writes>,
    time: Timestamp,
    rows_max: u32,
    remaining: Remaining<'a>,
    open: Option<OpenRange<'a>>,
    /// The entry that was last passed, unless `remaining` has since moved beyond it.
    last: Option<EntryKey>,
    leapt_dead_by: Timestamp,
}

struct OpenRange<'a> {
    scan: EntryScan<'a>,
    stored: Option<(EntryKey, Standing)>,
    own: btree_set::Range<'a, EntryKey>,
}

pub(crate) enum Step {
    /// It counts as done with only once it has been given to `Cursor::pass`.
    Entry(EntryKey, Standing),
    /// The caller may want to stop here, since even an empty range costs a seek.
    NextRange {
        was_empty: bool,
    },
    End,
}

impl<'a> Cursor<'a> {
    /// `rows_max` is the most that the caller will take.
    pub(crate) fn new(
        view: View<'a>,
        own: Option<&'a Writes>,
        time: Timestamp,
        rows_max: u32,
        remaining: Remaining<'a>,
    ) -> Self {
        Self { view, own, time, rows_max, remaining, open: None, last: None, leapt_dead_by: Timestamp::ZERO }
    }

    pub(crate) fn next(&mut self) -> Result<Step, StoreError> {
        let reverse = self.remaining.reverse;
        let OpenRange { scan, stored, own } = match &mut self.open {
            Some(open) => open,
            unopened @ None => {
                let Some((_, start, end)) = self.remaining.first() else { return Ok(Step::End) };
                let (start, end) = (&start[..], end.as_slice().max(&start));
                let own =
                    self.own.map(|own| own.entries.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end))));
                let range = Scan { table: Table::Indexes, start, end, reverse, one_document: false };
                let scan = EntryScan::new(self.view, range, self.time, self.rows_max);
                unopened.insert(OpenRange { scan, stored: None, own: own.unwrap_or_default() })
            }
        };
        if stored.is_none() {
            *stored = scan.next()?;
            self.leapt_dead_by = self.leapt_dead_by.max(scan.leapt_dead_by());
        }
        let comes_first =
            |entry: &EntryKey| stored.as_ref().is_none_or(|(it, _)| !precedes(it.bytes(), entry.bytes(), reverse));
        if let Some(entry) = take_if(own, reverse, comes_first) {
            stored.take_if(|(stored, _)| stored == entry);
            return Ok(Step::Entry(entry.clone(), Standing::Unsure));
        } else if let Some((entry, standing)) = stored.take() {
            return Ok(Step::Entry(entry, standing));
        }
        let was_empty = self.last.is_none();
        self.pass_range();
        Ok(if self.remaining.is_empty() { Step::End } else { Step::NextRange { was_empty } })
    }

    pub(crate) fn pass_range(&mut self) {
        self.remaining.pass_range();
        (self.open, self.last) = (None, None);
    }

    pub(crate) fn pass(&mut self, entry: EntryKey) {
        self.last = Some(entry);
    }

    /// Passes all up to this key of the index, which lies beyond the entry that `next` gave.
    pub(crate) fn skip_to(&mut self, key: &[u8]) {
        let (edge, ranges, reverse) =
            (Bytes::from(self.remaining.row(key)), self.remaining.ranges.len(), self.remaining.reverse);
        self.remaining.move_to(edge.clone());
        self.last = None;
        self.open.take_if(|_| self.remaining.ranges.len() < ranges);
        if let Some(OpenRange { scan, stored, own }) = &mut self.open {
            let is_passed = |entry: &EntryKey| precedes(entry.bytes(), &edge, reverse);
            while take_if(own, reverse, is_passed).is_some() {}
            stored.take_if(|(entry, _)| is_passed(entry));
            if stored.is_none() {
                scan.seek(&edge);
            }
        }
    }

    /// For `Remaining::new`, to go on from here.
    pub(crate) fn edge(&self) -> Option<Bytes> {
        self.last.as_ref().map(|last| edge_after(last.bytes(), self.remaining.reverse)).or(self.remaining.edge())
    }

    pub(crate) fn leapt_dead_by(&self) -> Timestamp {
        self.leapt_dead_by
    }
}

fn precedes(a: &[u8], b: &[u8], reverse: bool) -> bool {
    if reverse { a > b } else { a < b }
}

fn take_if<'a>(
    entries: &mut btree_set::Range<'a, EntryKey>,
    reverse: bool,
    is_taken: impl Fn(&EntryKey) -> bool,
) -> Option<&'a EntryKey> {
    let mut rest = entries.clone();
    let entry = if reverse { rest.next_back() } else { rest.next() }.filter(|entry| is_taken(entry))?;
    *entries = rest;
    Some(entry)
}
