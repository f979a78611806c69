//! How late a write can be that some client has been told of, or shown.
//!
//! Invariant: every such write is at or beneath `bound`. A reply waits until its entry is majority-committed, so the writes and
//! votes of later entries are nobody's knowledge yet. A commit across groups is another matter: its client is told before this
//! group has the decision. But that is only after its pre-commit here, which *foretells* its time.

use std::collections::VecDeque;

use waybill_protocol::{Rule, Timestamp};

use crate::log::overlay::EntryNumber;

pub(crate) struct Acknowledged {
    /// The clock when the latest majority-committed entry was proposed.
    committed: Timestamp,
    /// The latest commit time that a pre-commit or a decision has brought.
    decided: Timestamp,
    proposed: VecDeque<(EntryNumber, Timestamp)>,
}

impl Acknowledged {
    /// A new primary's clock is above all that its predecessors wrote.
    pub(crate) fn starting_at(clock: Timestamp) -> Self {
        Self { committed: clock, decided: Timestamp::ZERO, proposed: VecDeque::new() }
    }

    pub(crate) fn bound(&self) -> Timestamp {
        self.committed.max(self.decided)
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
