//! One snapshot, when a group that has answered it is lost, and its successor commits a transaction with a group that is left.
//!
//! Each group is one clock that never goes back, and may leap. The snapshot may be at any time.

use stateright::{Model, Property};

const LEAD: u8 = 2;

#[derive(Debug)]
pub(crate) struct Epochs {
    pub(crate) time_max: u8,
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    EpochRaisesClocks,
    JoinBeforeListing,
    BoundNamedTimes,
    EndOldSnapshots,
}

/// A group's clock and epoch, or what a router has heard of the catalog's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Reading {
    clock: u8,
    epoch: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Snapshot {
    time: u8,
    is_named: bool,
    taken_under: Reading,
    has_read_lost_group: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    catalog: Reading,
    left: Reading,
    router: Reading,
    snapshot: Option<Snapshot>,
    is_lost: bool,
    committed_at: Option<u8>,
    has_seen_half: bool,
    has_read_across_loss: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    CatalogLeaps,
    HearCatalog,
    Take {
        time: u8,
        is_named: bool,
    },
    /// Its client names the same time to a router that knows nothing of the earlier reads.
    NameElsewhere,
    ReadLostGroup,
    ReadGroupThatIsLeft,
    Lose,
    ChooseEpoch,
    JoinEpoch,
    CommitWithSuccessor,
}

impl Epochs {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn join(&self, group: &mut Reading, epoch: u8) {
        group.epoch = epoch;
        if self.holds(Rule::EpochRaisesClocks) {
            group.clock = group.clock.max(epoch);
        }
    }

    fn may_name(&self, router: Reading, time: u8) -> bool {
        time <= router.clock + LEAD || !self.holds(Rule::BoundNamedTimes)
    }
}

impl Model for Epochs {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions
            .extend((0..=self.time_max).flat_map(|time| [false, true].map(|is_named| Action::Take { time, is_named })));
        actions.extend([Action::CatalogLeaps, Action::HearCatalog, Action::NameElsewhere]);
        actions.extend([Action::ReadLostGroup, Action::ReadGroupThatIsLeft]);
        actions.extend([Action::Lose, Action::ChooseEpoch, Action::JoinEpoch, Action::CommitWithSuccessor]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let is_listed = state.left.epoch > 0 || state.catalog.epoch > 0 && !self.holds(Rule::JoinBeforeListing);
        match (action, &mut next.snapshot) {
            (Action::CatalogLeaps, _) if state.catalog.clock < self.time_max => next.catalog.clock += 1,
            (Action::HearCatalog, _) => next.router = state.catalog,
            (Action::Take { time, is_named }, None) if !is_named || self.may_name(state.router, time) => {
                next.snapshot =
                    Some(Snapshot { time, is_named, taken_under: state.router, has_read_lost_group: false });
            }
            (Action::NameElsewhere, Some(it)) if it.is_named && self.may_name(state.catalog, it.time) => {
                (next.router, it.taken_under) = (state.catalog, state.catalog);
            }
            (Action::ReadLostGroup, Some(it)) if !state.is_lost => it.has_read_lost_group = true,
            (Action::ReadGroupThatIsLeft, Some(it)) => {
                next.left.clock = state.left.clock.max(it.time);
                next.router.epoch = state.router.epoch.max(state.left.epoch);
                let has_ended = next.router.epoch > it.taken_under.epoch && self.holds(Rule::EndOldSnapshots);
                if it.has_read_lost_group && (!has_ended || it.time <= it.taken_under.clock + LEAD) {
                    next.has_seen_half |= state.committed_at.is_some_and(|committed_at| committed_at <= it.time);
                    next.has_read_across_loss |= state.committed_at.is_some();
                }
            }
            (Action::Lose, _) => next.is_lost = true,
            (Action::ChooseEpoch, _) if state.is_lost && state.catalog.epoch == 0 => {
                self.join(&mut next.catalog, state.catalog.clock + LEAD);
            }
            (Action::JoinEpoch, _) => self.join(&mut next.left, state.catalog.epoch),
            (Action::CommitWithSuccessor, _) if is_listed && state.committed_at.is_none() => {
                next.committed_at = Some(state.left.clock + 1);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("it sees no half of a transaction", |_, state: &State| !state.has_seen_half),
            Property::sometimes("it outlasts the loss", |_, state: &State| state.has_read_across_loss),
        ]
    }
}

#[test]
fn no_snapshot_sees_half_of_a_successors_transaction() {
    crate::report(Epochs { time_max: 5, without: None });
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::EpochRaisesClocks, Rule::JoinBeforeListing, Rule::BoundNamedTimes, Rule::EndOldSnapshots] {
        crate::assert_breaks(Epochs { time_max: 5, without: Some(rule) });
    }
}
