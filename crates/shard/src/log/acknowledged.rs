//! How late a write can be that some client has been told of, or shown.
//!
//! Invariant: every such write is at or beneath `time`, or belongs to a transaction that is still prepared here at or
//! beneath it. A reply waits until its entry is majority-committed, so the writes and votes of later entries are
//! nobody's knowledge yet. A decision is another matter: its client was told before this group was. Its pre-commit
//! *foretells* its time, so `bound` needs no exception for prepared transactions.

use std::collections::VecDeque;

use waybill_protocol::{Rule, Timestamp};

use crate::log::overlay::EntryNumber;

pub(crate) struct Acknowledged {
    /// The clock when the latest majority-committed entry was proposed.
    committed: Timestamp,
    decided: Timestamp,
    foretold: Timestamp,
    proposed: VecDeque<(EntryNumber, Timestamp)>,
}

impl Acknowledged {
    /// A new primary's clock is above all that its predecessors wrote.
    pub(crate) fn starting_at(clock: Timestamp) -> Self {
        Self { committed: clock, decided: Timestamp::ZERO, foretold: Timestamp::ZERO, proposed: VecDeque::new() }
    }

    pub(crate) fn time(&self) -> Timestamp {
        self.committed.max(self.decided)
    }

    pub(crate) fn bound(&self) -> Timestamp {
        self.time().max(self.foretold)
    }

    pub(crate) fn foretell(&mut self, commit_time: Timestamp) {
        self.foretold = self.foretold.max(commit_time);
    }

    /// The latest commit time that a decision has brought.
    pub(crate) fn decided(&self) -> Timestamp {
        self.decided
    }

    pub(crate) fn note_proposal(&mut self, entry: EntryNumber, clock: Timestamp) {
        self.proposed.push_back((entry, clock));
    }

    pub(crate) fn note_committed(&mut self, through: EntryNumber) {
        while let Some((_, clock)) = self.proposed.pop_front_if(|(entry, _)| *entry <= through) {
            if Rule::FreshAboveCommitted.holds() {
                self.committed = clock;
            }
        }
    }

    pub(crate) fn note_decision(&mut self, commit_time: Timestamp) {
        if Rule::FreshAboveDecided.holds() {
            self.decided = self.decided.max(commit_time);
        }
    }
}
