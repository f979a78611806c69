//! A window as it moves along a partition, with the summary of the rows that are in it.

use std::collections::VecDeque;

use super::{
    Column, Progress, Row,
    bounds::{Bounds, Edge},
};
use crate::{
    Result,
    value::{Value, ValueBuf},
    work,
};

/// A function's running state. Rows leave in the order that they came.
pub(super) trait Summary: Send {
    fn add(&mut self, row: Row) -> Result<()>;

    /// Called only if the window slides.
    fn remove_oldest(&mut self) {}

    fn value(&self) -> Result<ValueBuf>;

    fn bytes(&self) -> usize {
        0
    }
}

pub(super) struct Frame {
    bounds: Bounds,
    summary: Box<dyn Summary>,
    /// The summary's value, if that was wanted since it last changed.
    value: Option<ValueBuf>,
    /// The index of the row whose window this is, and its edges once they are known.
    current: i64,
    edges: Option<(Edge, Edge)>,
    /// The rows from `start` up to `end` are in the summary.
    start: i64,
    end: i64,
    /// The rows from `end` on.
    ahead: VecDeque<Row>,
    ahead_bytes: usize,
    /// For a range, those of the rows from `current` on. If it slides, also those of the rows in the summary.
    positions: VecDeque<ValueBuf>,
    positions_inside: VecDeque<ValueBuf>,
}

/// How many rows may enter or leave before others get a turn.
const MOVES_MAX: usize = 16;

impl Frame {
    pub(super) fn new(bounds: Bounds, summary: Box<dyn Summary>) -> Self {
        let (ahead, positions, positions_inside) = Default::default();
        Self {
            bounds,
            summary,
            value: None,
            current: 0,
            edges: None,
            start: 0,
            end: 0,
            ahead,
            ahead_bytes: 0,
            positions,
            positions_inside,
        }
    }

    /// Moves one row in or out, and is then `Busy`.
    fn step(&mut self, (lower, upper): &(Edge, Edge), is_complete: bool) -> Result<Progress> {
        work::charge(work::STEP_WORK);
        if self.start < self.end && lower.side_of(self.start, first(&self.positions_inside)).is_lt() {
            self.positions_inside.pop_front();
            self.summary.remove_oldest();
            (self.start, self.value) = (self.start + 1, None);
            return Ok(Progress::Busy);
        }
        let Some(row) = self.ahead.pop_front_if(|row| upper.side_of(self.end, row.position.view()).is_le()) else {
            let is_reached = !self.ahead.is_empty() || matches!(upper, Edge::Index(last) if *last < self.end);
            return Ok(if is_reached || is_complete { Progress::Ready } else { Progress::Hungry });
        };
        self.ahead_bytes -= row.bytes();
        if self.start == self.end && lower.side_of(self.end, row.position.view()).is_lt() {
            self.start += 1;
        } else {
            if self.bounds.is_range && self.bounds.slides() {
                self.positions_inside.push_back(row.position.clone());
            }
            self.summary.add(row)?;
            self.value = None;
        }
        self.end += 1;
        Ok(Progress::Busy)
    }
}

fn first(positions: &VecDeque<ValueBuf>) -> Value<'_> {
    positions.front().map_or(Value::MISSING, ValueBuf::view)
}

impl Column for Frame {
    fn push(&mut self, row: Row) -> Result<()> {
        if self.bounds.is_range {
            self.bounds.check(row.position.view())?;
            self.positions.push_back(row.position.clone());
        }
        self.ahead_bytes += row.bytes();
        self.ahead.push_back(row);
        Ok(())
    }

    fn advance(&mut self, is_complete: bool) -> Result<Progress> {
        let edges = self.edges.take().map_or_else(|| self.bounds.edges(self.current, first(&self.positions)), Ok)?;
        let mut progress = Progress::Busy;
        for _ in 0..MOVES_MAX {
            progress = self.step(&edges, is_complete)?;
            if progress != Progress::Busy {
                break;
            }
        }
        self.edges = Some(edges);
        Ok(progress)
    }

    fn take(&mut self) -> Result<ValueBuf> {
        self.positions.pop_front();
        (self.current, self.edges) = (self.current + 1, None);
        let value = self.value.take().map_or_else(|| self.summary.value(), Ok)?;
        Ok(self.value.insert(value).clone())
    }

    fn bytes(&self) -> usize {
        let positions = (self.positions.capacity() + self.positions_inside.capacity()) * size_of::<ValueBuf>();
        let value = self.value.as_ref().map_or(0, |value| value.view().bytes.len());
        self.summary.bytes() + self.ahead_bytes + positions + value
    }
}
