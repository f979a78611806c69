//! One number of one session, used for a retryable write, for a transaction in another group, or for both.
//!
//! The write's router asks three claim replicas. Once they have ruled, its claim *rides* to the other two, and may be dropped on the way.
//! The router may die, any two claim replicas may be silent, and the write's group may be lost with any four of them.
//! The write's going on after half a second, which the guarantees except, is left out.

use stateright::{Model, Property};

const CLAIM_REPLICAS: usize = 5;
const MAJORITY: u32 = 3;
/// Sets of claim replicas have a bit for each. Up to symmetry, the router first asks the lowest three.
const ALL: u8 = 0b11111;
const ASKED_FIRST: u8 = 0b00111;

#[derive(Debug)]
pub(crate) struct Riders {
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    ThreeGrants,
    SyncedGrants,
    AskTheRest,
    SendRiders,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Holder {
    #[default]
    Nobody,
    Write,
    Transaction,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    /// What each primary has ruled, and what of that is majority-committed.
    ruled: [Holder; CLAIM_REPLICAS],
    synced: [Holder; CLAIM_REPLICAS],
    silent: u8,
    asked: u8,
    /// The riders that are in the router, and those that have left it.
    waiting: u8,
    riding: u8,
    has_dropped_a_rider: bool,
    grants: u8,
    is_refused: bool,
    is_router_dead: bool,
    has_run: bool,
    transaction_grants: u8,
    loss: Option<Loss>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Loss {
    claim_replicas: u32,
    /// A claim replica that is left has the write's number, so its retry will not run.
    is_old: bool,
    /// All that the router had for the claim replicas had arrived, and was synced.
    was_settled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    AskTheRest,
    RuleOnWrite(usize),
    Sync(usize),
    FailOver(usize),
    Hear(usize),
    Write,
    Depart(usize),
    DropRider(usize),
    RouterDies,
    RuleOnTransaction(usize),
    Lose(u8),
}

fn has(set: u8, claim_replica: usize) -> bool {
    set >> claim_replica & 1 == 1
}

impl Riders {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Riders {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let silent = [0, 0b00100, 0b10000, 0b00110, 0b10100, 0b11000];
        silent.map(|silent| State { silent, asked: ASKED_FIRST, ..State::default() }).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if state.loss.is_some() {
            return;
        }
        actions.extend([AskTheRest, Write, RouterDies]);
        for it in (0..CLAIM_REPLICAS).filter(|&it| !has(state.silent, it)) {
            actions.extend([RuleOnWrite(it), Sync(it), FailOver(it), Hear(it), RuleOnTransaction(it)]);
        }
        actions.extend((0..CLAIM_REPLICAS).flat_map(|it| [Depart(it), DropRider(it)]));
        // A router that is alive reports what it knows.
        actions.extend((0..ALL).filter(|_| state.is_router_dead && state.has_run).map(Lose));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, when) = (state.clone(), |is_so: bool| is_so.then_some(()));
        let is_claiming = !state.is_router_dead && !state.is_refused && !state.has_run;
        match action {
            Action::AskTheRest => {
                when(is_claiming && self.holds(Rule::AskTheRest))?;
                next.asked = ALL;
            }
            Action::RuleOnWrite(it) => {
                when(has(state.asked | state.riding, it) && state.ruled[it] == Holder::Nobody)?;
                next.ruled[it] = Holder::Write;
            }
            Action::Sync(it) => next.synced[it] = state.ruled[it],
            Action::FailOver(it) => next.ruled[it] = state.synced[it],
            Action::Hear(it) => {
                when(is_claiming && has(state.asked, it))?;
                match if self.holds(Rule::SyncedGrants) { state.synced[it] } else { state.ruled[it] } {
                    Holder::Nobody => return None,
                    Holder::Write => next.grants |= 1 << it,
                    Holder::Transaction => next.is_refused = true,
                }
            }
            Action::Write => {
                when(is_claiming && state.grants.count_ones() + u32::from(!self.holds(Rule::ThreeGrants)) >= MAJORITY)?;
                next.has_run = true;
                next.waiting = if self.holds(Rule::SendRiders) { ALL & !state.asked } else { 0 };
            }
            Action::Depart(it) => {
                when(has(state.waiting, it) && !state.is_router_dead)?;
                (next.waiting, next.riding) = (state.waiting & !(1 << it), state.riding | 1 << it);
            }
            Action::DropRider(it) => {
                when(has(state.waiting | state.riding, it))?;
                (next.waiting, next.riding) = (state.waiting & !(1 << it), state.riding & !(1 << it));
                next.has_dropped_a_rider = true;
            }
            Action::RouterDies => (next.is_router_dead, next.grants) = (true, 0),
            Action::RuleOnTransaction(it) => {
                when(state.ruled[it] == Holder::Nobody)?;
                (next.ruled[it], next.synced[it]) = (Holder::Transaction, Holder::Transaction);
                next.transaction_grants |= 1 << it;
            }
            Action::Lose(lost) => {
                let has_it = |it: usize| state.synced[it] == Holder::Write;
                let is_old = (0..CLAIM_REPLICAS).any(|it| !has(lost, it) && has_it(it));
                let owed = state.asked | state.waiting | state.riding;
                let was_settled =
                    !state.has_dropped_a_rider && (0..CLAIM_REPLICAS).all(|it| !has(owed, it) || has_it(it));
                let loss = Some(Loss { claim_replicas: lost.count_ones(), is_old, was_settled });
                next = State { loss, asked: ALL, ..State::default() };
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a number takes effect once", |_, state: &State| {
                !(state.has_run && state.transaction_grants.count_ones() >= MAJORITY)
            }),
            Property::always("no retry runs again while most claim replicas are left", |_, state: &State| {
                state.loss.is_none_or(|loss| loss.claim_replicas >= MAJORITY || loss.is_old)
            }),
            Property::always("nor while any is left, once the riders have arrived", |_, state: &State| {
                state.loss.is_none_or(|loss| !loss.was_settled || loss.is_old)
            }),
            Property::always("two silent claim replicas do not hold up a write", |model: &Self, state: &State| {
                let may_ask = if model.holds(Rule::AskTheRest) { ALL } else { state.asked };
                (may_ask & !state.silent).count_ones() >= MAJORITY
            }),
            Property::sometimes("a write runs though both its riders are dropped", |_, state: &State| {
                state.has_run
                    && state.asked == ASKED_FIRST
                    && state.has_dropped_a_rider
                    && state.waiting | state.riding == 0
            }),
            Property::sometimes("a transaction wins against a write", |_, state: &State| {
                state.is_refused && state.transaction_grants.count_ones() >= MAJORITY
            }),
        ]
    }
}

#[test]
fn three_grants_are_enough_whatever_becomes_of_the_riders() {
    crate::report(Riders { without: None });
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::ThreeGrants, Rule::SyncedGrants, Rule::AskTheRest, Rule::SendRiders] {
        crate::assert_breaks(Riders { without: Some(rule) });
    }
}
