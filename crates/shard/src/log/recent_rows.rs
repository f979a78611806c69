//! The latest rows of one table of the overlay, in the order in which they were written.
//!
//! Most rows leave for the store before anybody has looked for them, so keeping them sorted would be wasted on the one thread that
//! writes them. A reader passes over the first bytes of each key instead, which lie side by side.
//!
//! Invariant: each row has its mark at the same place, and rows leave in the order in which they came.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::log::overlay::EntryNumber;
use crate::log::staged::{Row, RowKey, Sequence};

/// Passing this many marks takes about as long as a seek in the store.
const ROWS_MAX: usize = 2048;
/// Putting a row into a tree, and taking it out again, costs about as much as looking at this many.
const LOOKS_PER_SORTED_ROW: usize = 8;

#[derive(Default)]
pub(super) struct RecentRows {
    marks: VecDeque<u128>,
    rows: VecDeque<(RowKey, Row, Sequence)>,
    /// How many rows readers have looked at beyond their marks, since any last left. Keys that begin alike make it rise.
    looks: AtomicUsize,
}

impl RecentRows {
    pub(super) fn push(&mut self, key: &[u8], row: Row, sequence: Sequence) {
        self.marks.push_back(mark_of(key));
        self.rows.push_back((RowKey::from_slice(key), row, sequence));
    }

    /// Whether readers have by now lost more than sorting the rows would cost.
    pub(super) fn is_worth_sorting(&mut self) -> bool {
        self.rows.len() >= ROWS_MAX || *self.looks.get_mut() > LOOKS_PER_SORTED_ROW * self.rows.len()
    }

    /// Takes those that the entries up to this one wrote, oldest first.
    pub(super) fn take_through(&mut self, entry: EntryNumber) -> impl Iterator<Item = (RowKey, Row, Sequence)> {
        let count = self.rows.partition_point(|(_, row, _)| row.written_in <= entry);
        assert_eq!(self.marks.len(), self.rows.len(), "a staged row has lost its mark");
        *self.looks.get_mut() = 0;
        self.marks.drain(..count);
        self.rows.drain(..count)
    }

    /// The rows that were written after `since`, with keys from `first` to `last` inclusive, newest first.
    pub(super) fn between(&self, first: &[u8], last: &[u8], since: Sequence) -> Vec<(&RowKey, &Row)> {
        let mut found = Vec::new();
        let (low, high) = (mark_of(first), mark_of(last));
        let Some(span) = high.checked_sub(low) else { return found };
        let (mut place, mut looks) = (self.rows.front().map_or(0, |(.., oldest)| since.count_from(*oldest)), 0);
        self.marks.range(place.min(self.marks.len())..).for_each(|mark| {
            if mark.wrapping_sub(low) <= span {
                let (key, row, _) = &self.rows[place];
                found.extend((first..=last).contains(&&key[..]).then_some((key, row)));
                looks += 1;
            }
            place += 1;
        });
        if looks > 1 {
            self.looks.fetch_add(looks, Relaxed);
        }
        found.reverse();
        found
    }
}

/// Marks are in the order of their keys.
fn mark_of(key: &[u8]) -> u128 {
    let padded = || std::array::from_fn(|place| key.get(place).copied().unwrap_or(0));
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}
