//! Replies, held until they are safe to send.
//!
//! Invariant: no reply reveals a log entry that could still be rolled back, and none that claims to be fresh leaves a
//! primary that had been replaced when the request arrived.

use std::collections::{BTreeMap, VecDeque};

use waybill_protocol::{LinkId, NodeMessage};

use crate::base::wait::Round;
use crate::log::overlay::EntryNumber;

/// What a reply waits for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Gate {
    pub(super) entry: EntryNumber,
    pub(super) round: Round,
    /// No client is waiting, so the entry may linger until other traffic carries it.
    pub(super) patient: bool,
}

impl Gate {
    pub(crate) fn not_before(self, entry: EntryNumber) -> Self {
        Self { entry: self.entry.max(entry), ..self }
    }
}

pub(super) type Addressed = (LinkId, NodeMessage);
/// A message is large, and passes through several queues.
type Held = (LinkId, Box<NodeMessage>);

#[derive(Default)]
pub(crate) struct Outbox {
    awaiting_entry: BTreeMap<EntryNumber, Vec<(Round, Held)>>,
    awaiting_round: BTreeMap<Round, Vec<Held>>,
    ready: VecDeque<Held>,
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
        let message = Box::new(message);
        if gate.entry <= self.committed {
            return self.pass_entry(gate.round, (link, message));
        }
        if !gate.patient {
            self.hurry(gate.entry);
        }
        self.awaiting_entry.entry(gate.entry).or_default().push((gate.round, (link, message)));
    }

    fn pass_entry(&mut self, round: Round, addressed: Held) {
        if round <= self.confirmed {
            self.ready.push_back(addressed);
        } else {
            self.awaiting_round.entry(round).or_default().push(addressed);
        }
    }

    pub(crate) fn poll(&mut self) -> Option<Addressed> {
        self.ready.pop_front().inspect(|_| self.held -= 1).map(|(link, message)| (link, *message))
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
            for (round, addressed) in first.remove() {
                self.pass_entry(round, addressed);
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
