//! What must hold after every turn of a walk.

use std::collections::{BTreeMap, BTreeSet};

use waybill_protocol::{Membership, Term};
use waybill_storage::LogPosition;

use super::machine::Machine;

#[derive(Default)]
pub(super) struct Checker {
    committed: LogPosition,
    /// Every write that any store has applied, in order.
    pub(super) history: Vec<u64>,
    primaries: BTreeMap<Term, usize>,
    /// The latest that any member has adopted.
    pub(super) membership: Membership,
}

impl Checker {
    pub(super) fn latest_term(&self) -> Term {
        self.primaries.last_key_value().map_or(Term(0), |(term, _)| *term)
    }

    pub(super) fn observe(&mut self, machine: &mut Machine) {
        let replica = &machine.replica;
        let (positions, term) = (machine.positions, replica.term());
        self.committed = self.committed.max(positions.committed);
        if replica.membership().version() > self.membership.version() {
            self.membership = replica.membership().clone();
        }
        if positions.is_elected {
            assert!(
                *self.primaries.entry(term).or_insert(machine.id) == machine.id,
                "lost writes: a term has two primaries"
            );
        }
        let applied = &machine.disk.0.borrow().store.1;
        self.history.extend(applied.get(self.history.len()..).unwrap_or_default());
        assert!(self.history.starts_with(applied), "lost writes: the stores diverge");

        machine.read.take_if(|(began_in, _)| !replica.is_primary() || term != *began_in);
        if let Some((_, latest)) = machine.read.take_if(|_| !replica.is_confirming()) {
            assert!(term >= latest, "lost writes: a deposed primary was confirmed");
        }
    }

    /// Whether it could vote for a log that lacks a committed entry. The gate need do nothing for a sound disk.
    fn is_missed_by(&self, machine: &Machine) -> bool {
        let positions = machine.positions;
        positions.votes_from < self.committed && (positions.is_past_gate || !machine.is_lost)
    }

    /// A walk would seldom go on to the very election that shows a loss, so it is enough that there could be one.
    pub(super) fn check_majorities(&self, machines: &[&Machine]) {
        let lacks = |machine: &&&Machine| self.is_missed_by(machine);
        let lacking = Vec::from_iter(machines.iter().filter(lacks));
        for membership in machines.iter().map(|machine| machine.replica.membership()) {
            let places =
                BTreeSet::from_iter(lacking.iter().filter(|it| it.may_vote_under(membership)).map(|it| it.place()));
            assert!(
                places.len() <= membership.voters() / 2,
                "lost writes: a majority could elect a log that lacks some"
            );
        }
    }

    /// A router takes a primary's word if a secondary gives the same digest.
    pub(super) fn check_digests(&self, machines: &mut [Machine]) {
        let deposed = machines.iter().filter(|it| it.replica.is_primary() && it.replica.term() < self.latest_term());
        for digest in Vec::from_iter(deposed.filter_map(|it| it.replica.configuration())) {
            let is_seconded = machines.iter_mut().any(|it| it.replica.configuration_as_secondary() == Some(digest));
            assert!(!is_seconded, "lost writes: a secondary seconds a deposed primary");
        }
    }
}
