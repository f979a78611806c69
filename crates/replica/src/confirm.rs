//! Confirming that a primary still leads, for reads that must be fresh.
//!
//! Invariant: a round is confirmed only when a majority has said, after it began, that it has seen no later term. Any
//! successor needs a vote from one of them, so none had been elected when the round began.
//!
//! A secondary answers from memory: what it remembers is never behind what it has promised. One is asked, in the same
//! write as its entries; all are asked if it does not answer promptly.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use waybill_protocol::{Configuration, Instant, MemberId, Rule, Term};
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;
use crate::message::Body;

#[derive(Default)]
pub(crate) struct Confirmations {
    /// Never reused within a run.
    latest_round: u64,
    /// Present while the latest round is unconfirmed.
    pub(crate) resend_at: Option<Instant>,
}

const FIRST_SECONDARY_PATIENCE: Duration = Duration::from_millis(5);

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Begins a round, which has succeeded once `is_confirming` is false while this term's `is_primary` lasts.
    pub fn confirm(&mut self) {
        let Some(first) = self.leading.as_ref().map(|leading| leading.first_secondary) else { return };
        self.counters.confirmations += 1;
        self.confirmations.latest_round += 1;
        self.confirmations.resend_at = Some(self.now + FIRST_SECONDARY_PATIENCE);
        let ask = Body::Confirm { term: self.term(), round: self.confirmations.latest_round };
        if first == self.config.member || self.peers_needed() > 1 {
            self.send_to_all(&ask)
        } else {
            self.send(first, ask)
        }
    }

    /// For a router that makes the check itself, in the round trip of its request; see `Configuration`.
    pub fn configuration(&self) -> Option<Configuration> {
        let mut digest = DefaultHasher::new();
        (self.group_incarnation()?.0, self.term().0).hash(&mut digest);
        if Rule::ConfirmByPresentSecondary.holds() {
            self.membership().version().hash(&mut digest);
            for member in (1..=self.group_size() as u64).map(MemberId) {
                let disk = self.disk_generation_of(member);
                (disk.number, disk.draw).hash(&mut digest);
            }
        }
        (self.gate.is_open() && self.is_voter() && self.peers_needed() == 1).then(|| Configuration(digest.finish()))
    }

    /// A primary that has stepped down must not count twice.
    pub fn configuration_as_secondary(&mut self) -> Option<Configuration> {
        self.stop_if_machine_is_restored();
        self.primary().filter(|&primary| primary != self.config.member).and_then(|_| self.configuration())
    }

    pub fn is_confirming(&self) -> bool {
        self.confirmations.resend_at.is_some()
    }

    pub(crate) fn confirm_again_if_due(&mut self) {
        if self.confirmations.resend_at.is_some_and(|due| due <= self.now) {
            self.confirmations.resend_at = Some(self.now + self.config.heartbeat / 2);
            self.send_to_all(&Body::Confirm { term: self.term(), round: self.confirmations.latest_round });
        }
    }

    pub(crate) fn handle_confirm(&mut self, from: MemberId, term: Term, round: u64) {
        if term >= self.term() {
            self.send(from, Body::Confirmed { term, round });
        }
    }

    pub(crate) fn handle_confirmed(&mut self, from: MemberId, term: Term, round: u64) {
        let votes = self.size.votes(from);
        let Some(secondary) = self.heard_from_secondary(from, term).filter(|_| votes) else { return };
        secondary.confirmed_round = secondary.confirmed_round.max(round);
        let (latest, needed, usable) =
            (self.confirmations.latest_round, self.peers_needed(), self.is_replicating_to(from));
        let Some(leading) = &mut self.leading else { return };
        let answers = leading.secondaries.iter().filter(|secondary| secondary.confirmed_round == latest).count();
        if answers >= needed && self.confirmations.resend_at.take().is_some() && usable {
            leading.first_secondary = from;
        }
    }
}
