//! Replies, held until they are safe to send.
//!
//! Invariant: no reply reveals a log entry that could still be rolled back, and none that claims to be fresh leaves a
//! primary that had been replaced when the request arrived.

use std::collections::{BTreeMap, VecDeque};

use waybill_protocol::{Instant, LinkId, NodeMessage};

use crate::base::wait::Round;
use crate::log::overlay::EntryNumber;
use crate::log::riders::Riders;

/// What a reply waits for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Gate {
    pub(super) entry: EntryNumber,
    pub(super) round: Round,
    /// No client is waiting, so the entry may linger until other traffic carries it.
    pub(super) patient: bool,
    /// Once it is safe to send, it also waits for another message on its link.
    pub(super) rides: bool,
}

impl Gate {
    pub(crate) fn not_before(self, entry: EntryNumber) -> Self {
        Self { entry: self.entry.max(entry), ..self }
    }

    pub(crate) fn riding_if(self, rides: bool) -> Self {
        Self { rides, ..self }
    }
}

pub(super) type Addressed = (LinkId, NodeMessage);

struct Held {
    link: LinkId,
    /// It is large, and passes through several queues.
    message: Box<NodeMessage>,
    rides: bool,
}

#[derive(Default)]
pub(crate) struct Outbox {
    awaiting_entry: BTreeMap<EntryNumber, Vec<(Round, Held)>>,
    awaiting_round: BTreeMap<Round, Vec<Held>>,
    ready: VecDeque<Held>,
    riders: Riders,
    held: usize,
    committed: EntryNumber,
    /// The latest entry that a client is waiting for.
    urgent: EntryNumber,
    started: Round,
    confirmed: Round,
    round_wanted: bool,
}

impl Outbox {
    pub(crate) fn send(&mut self, link: LinkId, message: NodeMessage, gate: Gate) {
        self.held += 1;
        let held = Held { link, message: Box::new(message), rides: gate.rides };
        if gate.entry <= self.committed {
            return self.pass_entry(gate.round, held);
        }
        if !gate.patient {
            self.hurry(gate.entry);
        }
        self.awaiting_entry.entry(gate.entry).or_default().push((gate.round, held));
    }

    fn pass_entry(&mut self, round: Round, held: Held) {
        if round > self.confirmed {
            self.awaiting_round.entry(round).or_default().push(held);
        } else if held.rides {
            // It goes ahead of those that are ready already, so that it can leave with them.
            self.ready.push_front(held);
        } else {
            self.ready.push_back(held);
        }
    }

    pub(crate) fn poll(&mut self, now: Instant) -> Option<Addressed> {
        while let Some(Held { link, message, rides }) = self.ready.pop_front() {
            self.held -= 1;
            if !rides {
                self.riders.board(link);
                return Some((link, *message));
            }
            self.riders.hold(now, link, *message);
        }
        self.riders.poll(now)
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.riders.poll_timeout()
    }

    pub(crate) fn held(&self) -> usize {
        self.held
    }

    pub(crate) fn hurry(&mut self, entry: EntryNumber) {
        self.urgent = self.urgent.max(entry);
    }

    pub(crate) fn is_urgent(&self, entry: EntryNumber) -> bool {
        entry <= self.urgent
    }

    /// A round that has not started yet. One already under way may have been answered before the request arrived.
    pub(crate) fn request_round(&mut self) -> Round {
        self.round_wanted = true;
        Round(self.started.0 + 1)
    }

    pub(crate) fn start_round(&mut self) -> Option<Round> {
        std::mem::take(&mut self.round_wanted).then(|| {
            self.started.0 += 1;
            self.started
        })
    }

    pub(crate) fn is_committed(&self, entry: EntryNumber) -> bool {
        entry <= self.committed
    }

    pub(crate) fn is_confirmed(&self, round: Round) -> bool {
        round <= self.confirmed
    }

    pub(crate) fn handle_committed(&mut self, through: EntryNumber) {
        self.committed = through;
        while let Some(first) = self.awaiting_entry.first_entry().filter(|first| *first.key() <= through) {
            for (round, held) in first.remove() {
                self.pass_entry(round, held);
            }
        }
    }

    pub(crate) fn handle_confirmed(&mut self, through: Round) {
        self.confirmed = self.confirmed.max(through);
        while let Some(first) = self.awaiting_round.first_entry().filter(|first| *first.key() <= through) {
            self.ready.extend(first.remove());
        }
    }
}
