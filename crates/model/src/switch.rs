//! A planned switch: the source's groups are stopped one by one, and the standby is drained up to a time that is picked afterwards.
//!
//! Beside it run a transaction and a change of a definition, through routers that never hear of the stop. The transaction writes to one group,
//! and needs the vote of another that it has sent nothing, as for a pin or a receipt. Any router may finish the change, once it has been begun,
//! as it may the rename that ends a `$out`. An insert into a capped collection makes its room afterwards, and an application drops a database.

use stateright::{Model, Property};

const CATALOG: usize = 0;
const WRITTEN: usize = 1;
const GROUPS: usize = 3;

#[derive(Debug)]
pub(crate) struct Switch {
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    StoppedGroupsRefuseVotes,
    PickAfterEveryStop,
    LookAgainAfterDefining,
    StopAwaitsEvictions,
    OnlyOperatorsEmpty,
}

/// One clock stands for all, since picking a time reads every group's.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    clock: u8,
    is_stopped: [bool; GROUPS],
    is_open: bool,
    prepared_at: [Option<u8>; GROUPS],
    is_change_begun: bool,
    defined_at: Option<u8>,
    has_inserted: bool,
    is_overfull: bool,
    has_dropped: bool,
    /// The latest time of anything that a client has been told is done.
    acknowledged: Option<u8>,
    drained_through: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Write,
    Prepare(usize),
    AcknowledgeCommit,
    BeginChange,
    FinishChange,
    AcknowledgeChange,
    InsertCapped,
    /// The insert is acknowledged once it has its room.
    Evict,
    DropDatabase,
    Stop(usize),
    Pick,
}

impl Model for Switch {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            Write,
            Prepare(1),
            Prepare(2),
            AcknowledgeCommit,
            BeginChange,
            FinishChange,
            AcknowledgeChange,
            InsertCapped,
            Evict,
            DropDatabase,
            Pick,
        ]);
        actions.extend((0..GROUPS).map(Stop));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, holds) = (state.clone(), |rule| self.without != Some(rule));
        match action {
            Action::Write if !state.is_stopped[WRITTEN] => next.is_open = true,
            Action::Prepare(group) if state.prepared_at[group].is_none() => {
                let is_refused = state.is_stopped[group] && holds(Rule::StoppedGroupsRefuseVotes);
                let has_statements = state.is_open || group != WRITTEN && state.prepared_at[WRITTEN].is_some();
                (has_statements && !is_refused).then_some(())?;
                next.clock += 1;
                next.prepared_at[group] = Some(next.clock);
            }
            Action::AcknowledgeCommit => {
                next.acknowledged = state.acknowledged.max(Some(state.prepared_at[1]?.max(state.prepared_at[2]?)))
            }
            Action::BeginChange if !state.is_stopped[CATALOG] => next.is_change_begun = true,
            Action::FinishChange if state.is_change_begun && state.defined_at.is_none() => {
                next.clock += 1;
                next.defined_at = Some(next.clock);
            }
            Action::AcknowledgeChange if !state.is_stopped[CATALOG] || !holds(Rule::LookAgainAfterDefining) => {
                next.acknowledged = state.acknowledged.max(Some(state.defined_at?))
            }
            Action::InsertCapped if !state.is_stopped[WRITTEN] && !state.has_inserted => {
                (next.has_inserted, next.is_overfull) = (true, true)
            }
            Action::Evict if state.is_overfull => {
                next.clock += 1;
                (next.is_overfull, next.acknowledged) = (false, Some(next.clock));
            }
            Action::DropDatabase
                if !state.has_dropped && (!state.is_stopped[CATALOG] || !holds(Rule::OnlyOperatorsEmpty)) =>
            {
                next.clock += 1;
                (next.has_dropped, next.acknowledged) = (true, Some(next.clock));
            }
            Action::Stop(group) if group == CATALOG || state.is_stopped[CATALOG] => {
                next.is_stopped[group] = true;
                next.is_open &= group != WRITTEN;
            }
            Action::Pick if state.drained_through.is_none() && state.is_stopped[CATALOG] => {
                (state.is_stopped == [true; GROUPS] || !holds(Rule::PickAfterEveryStop)).then_some(())?;
                (!state.is_overfull || !holds(Rule::StopAwaitsEvictions)).then_some(())?;
                next.drained_through = Some(state.clock);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing acknowledged is lost", |_, state: &State| {
                state.drained_through.is_none_or(|time| state.acknowledged <= Some(time))
            }),
            Property::sometimes("all are drained", |_, state: &State| {
                state.drained_through == Some(5) && state.acknowledged == Some(5)
            }),
        ]
    }
}

#[test]
fn a_planned_switch_loses_nothing() {
    crate::report(Switch { without: None });
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in
        [StoppedGroupsRefuseVotes, PickAfterEveryStop, LookAgainAfterDefining, StopAwaitsEvictions, OnlyOperatorsEmpty]
    {
        crate::assert_breaks(Switch { without: Some(rule) });
    }
}
