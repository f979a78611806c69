//! One session's retryable writes through one router, under reservations, while groups are lost.
//!
//! Each loss empties one of three claim replicas, and may take any write that has been sent. The router may stop for good at any step.
//! Any claim may reach any claim replica late.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

const CLAIM_REPLICAS: usize = 3;
const BLOCK: u8 = 2;

#[derive(Debug)]
pub(crate) struct Reservations {
    pub(crate) number_max: u8,
    pub(crate) losses_max: u8,
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    MajorityHolds,
    StayInBlock,
    RecordReservations,
    KeepUsedNumbers,
    NameIsNotReused,
}

/// Whether it has ended, and the first number that it does not cover. The greater of two is the later.
type Reservation = (bool, u8);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Row {
    claimed: u8,
    by_name: BTreeMap<u8, Reservation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Claim {
    number: u8,
    name: u8,
    reservation: Reservation,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    rows: [Row; CLAIM_REPLICAS],
    catalog: Row,
    in_flight: BTreeSet<Claim>,
    name: u8,
    held_end: Option<u8>,
    sent: u8,
    sent_before_loss: u8,
    losses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    ReserveAndSend { missed: usize },
    Send,
    End { missed: usize },
    Report,
    DeliverLate(Claim, usize),
    Lose(usize),
}

impl Row {
    fn merge(&mut self, Claim { number, name, reservation }: Claim) {
        self.claimed = self.claimed.max(number);
        let held = self.by_name.entry(name).or_default();
        *held = reservation.max(*held);
    }

    fn highest(&self) -> u8 {
        self.by_name.values().map(|(_, end)| end - 1).fold(self.claimed, u8::max)
    }
}

impl Reservations {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn claim(&self, state: &mut State, claim: Claim, missed: usize) {
        let reached = if self.holds(Rule::MajorityHolds) { CLAIM_REPLICAS - 1 } else { 1 };
        (1..=reached).for_each(|step| state.rows[(missed + step) % CLAIM_REPLICAS].merge(claim));
        state.in_flight.insert(claim);
    }

    fn end(&self, state: &mut State) -> Option<Claim> {
        let end = state.held_end.take()?;
        let (number, name) = (if self.holds(Rule::KeepUsedNumbers) { state.sent } else { end - BLOCK }, state.name);
        state.name += u8::from(self.holds(Rule::NameIsNotReused));
        Some(Claim { number, name, reservation: (true, number + 1) })
    }
}

impl Model for Reservations {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let may_send = state.sent < self.number_max;
        actions.extend([Action::Report].into_iter().chain(may_send.then_some(Action::Send)));
        for place in 0..CLAIM_REPLICAS {
            actions.push(Action::End { missed: place });
            actions.extend(may_send.then_some(Action::ReserveAndSend { missed: place }));
            actions.extend((state.losses < self.losses_max).then_some(Action::Lose(place)));
            actions.extend(state.in_flight.iter().map(|&claim| Action::DeliverLate(claim, place)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::ReserveAndSend { missed } => {
                let number = state.sent + 1;
                self.claim(&mut next, Claim { number, name: state.name, reservation: (false, number + BLOCK) }, missed);
                (next.sent, next.held_end) = (number, Some(number + BLOCK));
            }
            Action::Send => {
                next.sent += 1;
                state.held_end.filter(|&end| next.sent < end || !self.holds(Rule::StayInBlock))?;
            }
            Action::End { missed } => {
                let ending = self.end(&mut next)?;
                self.claim(&mut next, ending, missed);
            }
            Action::Report => {
                let ending = self.end(&mut next)?;
                next.catalog.merge(ending);
            }
            Action::DeliverLate(claim, place) => next.rows[place].merge(claim),
            Action::Lose(place) => {
                (next.rows[place], next.sent_before_loss, next.losses) = (Row::default(), state.sent, state.losses + 1);
                for row in &next.rows {
                    next.catalog.claimed = next.catalog.claimed.max(row.claimed);
                    for (&name, &reservation) in row.by_name.iter().filter(|_| self.holds(Rule::RecordReservations)) {
                        next.catalog.merge(Claim { number: 0, name, reservation });
                    }
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("what may have run in a lost group is old", |_, state: &State| {
                state.sent_before_loss <= state.catalog.highest()
            }),
            Property::sometimes("a report frees every number that was not used", |_, state: &State| {
                state.sent_before_loss > 1 && state.catalog.highest() == state.sent_before_loss
            }),
        ]
    }
}

#[test]
fn no_reserved_write_runs_again() {
    crate::report(Reservations { number_max: 3, losses_max: 1, without: None });
    crate::report(Reservations { number_max: 2, losses_max: 2, without: None });
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [MajorityHolds, StayInBlock, RecordReservations, KeepUsedNumbers, NameIsNotReused] {
        crate::assert_breaks(Reservations { number_max: 3, losses_max: 1, without: Some(rule) });
    }
}
