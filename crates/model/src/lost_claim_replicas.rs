//! One ID's claims, when a group with two of its five claim replicas is lost, and its successor's claim replicas begin empty.
//!
//! The owner has begun, and claims to commit. One rival is refused before the loss or after it. Any claim result may be acted on late.

use stateright::{Model, Property};

const CLAIM_REPLICAS: usize = 5;
const LOST: usize = 2;
const MAJORITY: usize = 3;

#[derive(Debug)]
pub(crate) struct LostClaimReplicas {
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    CommitInOwnEpoch,
    RefuseOldClaims,
    EpochBeforeLossWatermarks,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Row {
    /// It has not met the rival.
    #[default]
    Open,
    Committing,
    Refused,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    rows: [Row; CLAIM_REPLICAS],
    has_epoch: [bool; CLAIM_REPLICAS],
    is_recorded: [bool; CLAIM_REPLICAS],
    is_old: bool,
    is_lost: bool,
    is_succeeded: bool,
    grants: [bool; CLAIM_REPLICAS],
    owner_has_heard_of_epoch: bool,
    refusals: [bool; CLAIM_REPLICAS],
    /// A rival that has heard from the successor has read the old numbers.
    rival_has_listed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    OwnerClaims(usize),
    RivalClaims(usize),
    Lose,
    JoinEpoch(usize),
    RecordLossWatermark(usize),
    ListSuccessor,
}

fn is_majority(claim_replicas: [bool; CLAIM_REPLICAS]) -> bool {
    claim_replicas.into_iter().filter(|&it| it).count() >= MAJORITY
}

impl LostClaimReplicas {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_called_aborted(&self, state: &State) -> bool {
        is_majority(state.refusals) && !(state.rival_has_listed && state.is_old && self.holds(Rule::RefuseOldClaims))
    }
}

impl Model for LostClaimReplicas {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let serving = if state.is_lost && !state.is_succeeded { LOST..CLAIM_REPLICAS } else { 0..CLAIM_REPLICAS };
        actions.extend(serving.clone().filter(|_| !is_majority(state.grants)).map(Action::OwnerClaims));
        actions.extend(serving.filter(|_| !is_majority(state.refusals)).map(Action::RivalClaims));
        let left = || (LOST..CLAIM_REPLICAS).filter(|_| state.is_lost);
        actions.extend(left().map(Action::JoinEpoch));
        if left().all(|claim_replica| state.has_epoch[claim_replica]) || !self.holds(Rule::EpochBeforeLossWatermarks) {
            actions.extend(
                left().filter(|&claim_replica| !state.is_recorded[claim_replica]).map(Action::RecordLossWatermark),
            );
        }
        if !state.is_lost {
            actions.push(Action::Lose);
        } else if !state.is_succeeded
            && left().all(|claim_replica| state.has_epoch[claim_replica] && state.is_recorded[claim_replica])
        {
            actions.push(Action::ListSuccessor);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::OwnerClaims(claim_replica) if state.rows[claim_replica] != Row::Refused => {
                next.rows[claim_replica] = Row::Committing;
                next.owner_has_heard_of_epoch |= state.has_epoch[claim_replica];
                next.grants[claim_replica] |= !(next.owner_has_heard_of_epoch && self.holds(Rule::CommitInOwnEpoch));
            }
            Action::RivalClaims(claim_replica) if state.rows[claim_replica] != Row::Committing => {
                (next.rows[claim_replica], next.refusals[claim_replica]) = (Row::Refused, true);
                next.rival_has_listed |= claim_replica < LOST && state.is_succeeded;
            }
            Action::OwnerClaims(_) | Action::RivalClaims(_) => return None,
            Action::Lose => next.is_lost = true,
            Action::JoinEpoch(claim_replica) => next.has_epoch[claim_replica] = true,
            Action::RecordLossWatermark(claim_replica) => {
                next.is_recorded[claim_replica] = true;
                next.is_old |= state.rows[claim_replica] == Row::Committing;
            }
            Action::ListSuccessor => {
                // A router that reaches the successor has read the catalog, which names the epoch.
                (next.is_succeeded, next.has_epoch) = (true, [true; CLAIM_REPLICAS]);
                next.rows[..LOST].fill(Row::Open);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing commits that a rival has called aborted", |model: &Self, state: &State| {
                !(is_majority(state.grants) && model.is_called_aborted(state))
            }),
            Property::sometimes("a rival is refused with the successor's help", |model: &Self, state: &State| {
                state.rival_has_listed && model.is_called_aborted(state)
            }),
        ]
    }
}

#[test]
fn empty_claim_replicas_give_no_id_two_fates() {
    crate::report(LostClaimReplicas { without: None });
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::CommitInOwnEpoch, Rule::RefuseOldClaims, Rule::EpochBeforeLossWatermarks] {
        crate::assert_breaks(LostClaimReplicas { without: Some(rule) });
    }
}
