//! Functions of a window's rows in another order than the partition's: extremes, sets and percentiles.

use std::collections::{BTreeMap, VecDeque};

use super::{Row, frame::Summary};
use crate::{
    Result,
    accumulator::ENTRY_BYTES,
    expression::collect,
    percentile::{Fractions, observation},
    value::ValueBuf,
    work,
};

/// What is wanted of the rows in order of their keys.
#[derive(Clone, Copy)]
pub(super) enum Pick {
    /// Without a count, it is one value and not an array.
    First(Option<usize>),
    Last(Option<usize>),
    /// As `Last`, with the last first.
    Greatest(usize),
    Distinct,
}

/// Rows with no key are passed over.
pub(super) struct Ranked {
    pick: Pick,
    /// By key and arrival. For `Pick::Distinct` there is one of each key, which is the latest.
    values: BTreeMap<(Vec<u8>, u64), (u64, ValueBuf)>,
    /// The keys of the rows in the window, if it slides.
    keys: Option<VecDeque<Vec<u8>>>,
    arrived: u64,
    bytes: usize,
}

impl Ranked {
    pub(super) fn new(pick: Pick, slides: bool) -> Self {
        Self { pick, values: BTreeMap::new(), keys: slides.then(VecDeque::new), arrived: 0, bytes: 0 }
    }

    fn place(&self, key: Vec<u8>, arrival: u64) -> (Vec<u8>, u64) {
        work::charge(work::ENTRY_WORK + key.len());
        (key, if matches!(self.pick, Pick::Distinct) { 0 } else { arrival })
    }
}

fn size(key: &[u8], value: &ValueBuf) -> usize {
    2 * ENTRY_BYTES + key.len() + value.view().bytes.len()
}

impl Summary for Ranked {
    fn add(&mut self, Row { key, value, .. }: Row) -> Result<()> {
        let arrival = self.arrived;
        self.arrived += 1;
        if let Some(keys) = &mut self.keys {
            self.bytes += ENTRY_BYTES + key.len();
            keys.push_back(key.clone());
        }
        if key.is_empty() {
            return Ok(());
        }
        let (bytes, place) = (size(&key, &value), self.place(key, arrival));
        let (latest, _) = self.values.entry(place).or_insert_with(|| {
            self.bytes += bytes;
            (arrival, value)
        });
        *latest = arrival;
        // If no row leaves, one that is not wanted now never will be.
        let is_surplus = |count: Option<usize>| self.keys.is_none() && self.values.len() > count.unwrap_or(1);
        let dropped = match self.pick {
            Pick::First(count) if is_surplus(count) => self.values.pop_last(),
            Pick::Last(count) if is_surplus(count) => self.values.pop_first(),
            Pick::Greatest(count) if is_surplus(Some(count)) => self.values.pop_first(),
            _ => None,
        };
        self.bytes -= dropped.map_or(0, |((key, _), (_, value))| size(&key, &value));
        Ok(())
    }

    fn remove_oldest(&mut self) {
        let Some(keys) = &mut self.keys else { return };
        let arrival = self.arrived - keys.len() as u64;
        let Some(key) = keys.pop_front() else { return };
        self.bytes -= ENTRY_BYTES + key.len();
        let place = self.place(key, arrival);
        if self.values.get(&place).is_some_and(|(latest, _)| *latest == arrival) {
            self.bytes -= self.values.remove(&place).map_or(0, |(_, value)| size(&place.0, &value));
        }
    }

    fn value(&self) -> Result<ValueBuf> {
        let mut values = self.values.values().map(|(_, value)| value);
        let listed = |values: &mut dyn Iterator<Item = &ValueBuf>| collect(values.cloned().map(Ok));
        match self.pick {
            Pick::First(None) => Ok(values.next().cloned().unwrap_or_else(ValueBuf::null)),
            Pick::Last(None) => Ok(values.next_back().cloned().unwrap_or_else(ValueBuf::null)),
            Pick::First(Some(count)) => listed(&mut values.take(count)),
            Pick::Last(Some(count)) => listed(&mut Vec::from_iter(values.rev().take(count)).into_iter().rev()),
            Pick::Greatest(count) => listed(&mut values.rev().take(count)),
            Pick::Distinct => listed(&mut values),
        }
    }

    fn bytes(&self) -> usize {
        self.bytes
    }
}

/// Exact, however large the window.
pub(super) struct Percentiles {
    fractions: Fractions,
    /// The numbers in order, in pieces short enough to insert into, and few enough to count through. None is empty.
    pieces: Vec<Vec<f64>>,
    count: usize,
    /// The rows in the window, if it slides.
    rows: Option<VecDeque<Option<f64>>>,
}

const PIECE_MAX: usize = 2048;

impl Percentiles {
    pub(super) fn new(fractions: Fractions, slides: bool) -> Self {
        Self { fractions, pieces: Vec::new(), count: 0, rows: slides.then(VecDeque::new) }
    }

    /// The piece and the place in it of the first number that is not less, or else the end of the last piece.
    fn find(&self, number: f64) -> (usize, usize) {
        work::charge(work::ENTRY_WORK);
        let is_less = |other: &f64| other.total_cmp(&number).is_lt();
        let piece = self.pieces[..self.pieces.len() - 1].partition_point(|piece| piece.last().is_some_and(is_less));
        (piece, self.pieces[piece].partition_point(is_less))
    }
}

impl Summary for Percentiles {
    fn add(&mut self, row: Row) -> Result<()> {
        let number = observation(row.value.view());
        self.rows.iter_mut().for_each(|rows| rows.push_back(number));
        let Some(number) = number else { return Ok(()) };
        self.count += 1;
        if self.pieces.is_empty() {
            self.pieces.push(Vec::new());
        }
        let (piece, place) = self.find(number);
        self.pieces[piece].insert(place, number);
        if self.pieces[piece].len() == PIECE_MAX {
            let upper = self.pieces[piece].split_off(PIECE_MAX / 2);
            self.pieces.insert(piece + 1, upper);
        }
        Ok(())
    }

    fn remove_oldest(&mut self) {
        let Some(number) = self.rows.as_mut().and_then(VecDeque::pop_front).flatten() else { return };
        self.count -= 1;
        let (piece, place) = self.find(number);
        self.pieces[piece].remove(place);
        if self.pieces[piece].is_empty() {
            self.pieces.remove(piece);
        }
    }

    fn value(&self) -> Result<ValueBuf> {
        Ok(self.fractions.answer(self.count, |mut rank| {
            work::charge(self.pieces.len());
            let mut pieces = self.pieces.iter();
            let found = pieces.find_map(|piece| {
                piece.get(rank).or_else(|| {
                    rank -= piece.len();
                    None
                })
            });
            *found.expect("a rank is less than the count")
        }))
    }

    fn bytes(&self) -> usize {
        let numbers = if self.pieces.len() > 1 { self.pieces.len() * PIECE_MAX } else { 2 * self.count };
        numbers * size_of::<f64>() + self.rows.as_ref().map_or(0, VecDeque::capacity) * size_of::<Option<f64>>()
    }
}
