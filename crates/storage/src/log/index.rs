//! Each entry's term and place in its segment, in twelve bytes of memory an entry.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use waybill_protocol::{LogIndex, Membership, Term};

use super::frame::narrow;
use crate::{Batch, LogPosition, membership_in};

#[derive(Debug, Default)]
pub(super) struct Index {
    base: LogPosition,
    terms: TermHistory,
    /// For the entries after `base`.
    slots: VecDeque<Slot>,
    last_membership: Option<(LogIndex, Membership)>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Slot {
    /// Of its record; meaningless until the entry has been put in a job.
    pub(super) offset: u32,
    pub(super) entry_bytes: u32,
    operations: u32,
}

/// Where each term's entries begin. It reaches back past a truncation, so that a member that resyncs can still learn
/// which of its own entries were abandoned.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TermHistory(Vec<LogPosition>);

const TRUNCATED_TERMS_KEPT: usize = 64;

impl TermHistory {
    /// The caller knows where the log ends; any later index is given the last term.
    pub fn term(&self, index: LogIndex) -> Option<Term> {
        self.0.iter().rev().find(|start| start.index <= index).map(|start| start.term)
    }
}

impl Index {
    pub(super) fn after(base: LogPosition) -> Self {
        Self { base, terms: TermHistory(vec![base]), ..Self::default() }
    }

    pub(super) fn base(&self) -> LogPosition {
        self.base
    }

    pub(super) fn last(&self) -> u64 {
        self.base.index.0 + self.slots.len() as u64
    }

    pub(super) fn terms(&self) -> &TermHistory {
        &self.terms
    }

    pub(super) fn last_membership(&self) -> Option<(LogIndex, &Membership)> {
        self.last_membership.as_ref().map(|(index, membership)| (*index, membership))
    }

    pub(super) fn slot(&self, index: u64) -> Slot {
        self.slots[self.place(index)]
    }

    pub(super) fn set_offset(&mut self, index: u64, offset: usize) {
        let place = self.place(index);
        self.slots[place].offset = narrow(offset);
    }

    pub(super) fn operations_from(&self, index: u64) -> u64 {
        self.slots.range(self.place(index)..).map(|slot| u64::from(slot.operations)).sum()
    }

    /// Replaces the entry at that index and all after it.
    pub(super) fn put(&mut self, position: LogPosition, entry: &[u8], offset: usize) {
        self.slots.truncate(self.place(position.index.0));
        while self.terms.0.pop_if(|start| start.index >= position.index).is_some() {}
        if self.terms.0.last().is_none_or(|start| start.term != position.term) {
            self.terms.0.push(position);
        }
        self.last_membership.take_if(|(index, _)| *index >= position.index);
        if let Some(membership) = membership_in(entry) {
            self.last_membership = Some((position.index, membership));
        }
        let (offset, entry_bytes) = (narrow(offset), narrow(entry.len()));
        self.slots.push_back(Slot { offset, entry_bytes, operations: Batch::operations(entry) });
    }

    pub(super) fn drop_through(&mut self, base: LogPosition) {
        if base.index.0 > self.last() {
            *self = Self::after(base);
            return;
        }
        self.slots.drain(..self.place(base.index.0 + 1));
        if self.slots.len() < self.slots.capacity() / 4 {
            self.slots.shrink_to(self.slots.len() * 2);
        }
        self.base = base;
        let truncated = self.terms.0.partition_point(|start| start.index <= base.index);
        self.terms.0.drain(..truncated.saturating_sub(TRUNCATED_TERMS_KEPT));
        if truncated == 0 {
            self.terms.0.insert(0, base);
        }
    }

    /// For recovery, which meets entries before it learns the base: the term there is unknown until `drop_through`.
    pub(super) fn before(first: LogIndex) -> Self {
        Self { base: LogPosition { term: Term(0), index: LogIndex(first.0.saturating_sub(1)) }, ..Self::default() }
    }

    fn place(&self, index: u64) -> usize {
        let (base, last) = (self.base.index.0, self.last());
        assert!(base < index && index <= last + 1, "entry {index} is outside the log, which holds ({base}, {last}]");
        (index - base - 1) as usize
    }
}
