//! Transactions that increment one counter at once, each with a guard, and a reader.
//!
//! Each transaction may also read one of two flags and clear the other, provided that the one it read is set: the
//! classic write skew, which an application prevents by incrementing a shared document. Commit times are the highest of
//! several groups' prepare times, so they arrive in any order.
//!
//! With `other_writers`, the first transaction has the counter to itself, and the last is a write outside any transaction. The
//! first one's commit time comes before its decision, which may still be to abort.

use stateright::{Model, Property};

const EXCLUSIVE: usize = 0;
const LONE: usize = 3;
const START: i8 = 2;
const AMOUNTS: [i8; 4] = [-2, -1, 1, -2];
/// How far another group's clock may put a commit above the local prepare.
const LEADS: [u8; 2] = [0, 2];

#[derive(Debug)]
pub(crate) struct Escrow {
    pub(crate) transactions: usize,
    pub(crate) other_writers: bool,
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    GuardsHoldUnderEveryOutcome,
    PinReads,
    ApplyInCommitOrder,
    ReadersWaitForPrepared,
    FollowEitherOutcome,
    FollowersPrepareLater,
    FollowersPrepareAbove,
    FollowersApplyLater,
    LoneWriteSparesShares,
    LoneWriteWaitsForPrepared,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Stage {
    Unstarted,
    /// It has read its flag, locked the other, and been told that its increment matched.
    Open,
    Prepared(u8),
    Precommitted {
        prepared_at: u8,
        time: u8,
    },
    Decided(u8),
    Applied(u8),
    Aborted,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(crate) struct State {
    stages: Vec<Stage>,
    clock: u8,
    /// The counter's versions as they were written: a time and a value.
    versions: Vec<(u8, i8)>,
    /// What the exclusive writer has worked out.
    assigned: i8,
    /// The time that the reader chose, and what it saw.
    read: Option<(u8, Option<i8>)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Step(usize),
    Commit { transaction: usize, lead: u8 },
    Abort(usize),
    Read,
}

impl Stage {
    fn earliest_commit(self) -> Option<u8> {
        match self {
            Stage::Prepared(time) | Stage::Precommitted { prepared_at: time, .. } | Stage::Decided(time) => Some(time),
            _ => None,
        }
    }

    fn commit_time(self) -> Option<u8> {
        match self {
            Stage::Decided(time) | Stage::Applied(time) => Some(time),
            _ => None,
        }
    }

    fn is_pending(self) -> bool {
        self == Stage::Open || self.earliest_commit().is_some()
    }
}

impl State {
    fn latest(&self) -> i8 {
        self.versions.last().map_or(START, |&(_, value)| value)
    }

    /// The value after all commits up to `last`, run one at a time in order of commit time.
    fn serial_value(&self, last: (u8, usize)) -> i8 {
        let committed = |&it: &usize| self.stages[it].commit_time().is_some_and(|time| (time, it) <= last);
        START + (0..self.stages.len()).filter(committed).map(|it| AMOUNTS[it]).sum::<i8>()
    }

    /// Transactions 1 and 2 each read the flag that the other clears.
    fn rival(&self, transaction: usize) -> Option<Stage> {
        matches!(transaction, 1 | 2).then(|| self.stages[3 - transaction])
    }
}

impl Escrow {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn write_alone(&self, state: &mut State) -> Option<Stage> {
        let is_prepared = state.stages.iter().any(|stage| stage.earliest_commit().is_some());
        let pending = (0..state.stages.len()).filter(|&it| state.stages[it].is_pending());
        let worst: i8 = pending.filter(|_| self.holds(Rule::LoneWriteSparesShares)).map(|it| AMOUNTS[it].min(0)).sum();
        let value = state.latest() + AMOUNTS[LONE];
        state.clock += 1;
        state.versions.push((state.clock, value));
        (value + worst >= 0 && !(is_prepared && self.holds(Rule::LoneWriteWaitsForPrepared)))
            .then_some(Stage::Applied(state.clock))
    }

    fn step(&self, state: &mut State, transaction: usize) -> Option<Stage> {
        let exclusive = if self.other_writers { state.stages[EXCLUSIVE] } else { Stage::Unstarted };
        match state.stages[transaction] {
            Stage::Unstarted if self.other_writers && transaction == EXCLUSIVE => {
                state.assigned = state.latest() + AMOUNTS[EXCLUSIVE];
                (state.assigned >= 0 && !state.stages.iter().any(|it| it.is_pending())).then_some(Stage::Open)
            }
            Stage::Decided(time) if self.other_writers && transaction == EXCLUSIVE => {
                state.versions.push((time, state.assigned));
                Some(Stage::Applied(time))
            }
            Stage::Unstarted if self.other_writers && transaction == LONE => {
                (!exclusive.is_pending()).then(|| self.write_alone(state))?
            }
            Stage::Unstarted if exclusive == Stage::Open => None,
            Stage::Open if matches!(exclusive, Stage::Prepared(_)) && self.holds(Rule::FollowersPrepareLater) => None,
            Stage::Unstarted => {
                let counts = |it: usize| it != EXCLUSIVE || self.holds(Rule::FollowEitherOutcome);
                let pending = (0..state.stages.len()).filter(|&it| state.stages[it].is_pending() && counts(it));
                let worst: i8 = pending
                    .filter(|_| self.holds(Rule::GuardsHoldUnderEveryOutcome))
                    .map(|it| AMOUNTS[it].min(0))
                    .sum();
                let flag_is_set = !matches!(state.rival(transaction), Some(Stage::Applied(_)));
                (flag_is_set && state.latest() + worst + AMOUNTS[transaction] >= 0).then_some(Stage::Open)
            }
            Stage::Open => {
                let flag_is_free =
                    state.rival(transaction).is_none_or(|it| matches!(it, Stage::Unstarted | Stage::Aborted));
                if let Stage::Precommitted { time, .. } = exclusive
                    && self.holds(Rule::FollowersPrepareAbove)
                {
                    state.clock = state.clock.max(time);
                }
                state.clock += 1;
                Some(if flag_is_free || !self.holds(Rule::PinReads) {
                    Stage::Prepared(state.clock)
                } else {
                    Stage::Aborted
                })
            }
            Stage::Decided(time) => {
                let earlier =
                    |it: usize| state.stages[it].earliest_commit().is_some_and(|at| (at, it) < (time, transaction));
                let mut increments = usize::from(self.other_writers)..state.stages.len();
                let in_turn = !(increments.any(earlier) && self.holds(Rule::ApplyInCommitOrder)
                    || exclusive.is_pending() && self.holds(Rule::FollowersApplyLater));
                state.versions.push((time, state.latest() + AMOUNTS[transaction]));
                in_turn.then_some(Stage::Applied(time))
            }
            Stage::Precommitted { time, .. } => {
                state.clock = state.clock.max(time);
                Some(Stage::Decided(time))
            }
            Stage::Prepared(_) | Stage::Applied(_) | Stage::Aborted => None,
        }
    }
}

impl Model for Escrow {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            stages: vec![Stage::Unstarted; self.transactions],
            clock: 0,
            versions: Vec::new(),
            assigned: 0,
            read: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (transaction, stage) in state.stages.iter().enumerate() {
            actions.push(Action::Step(transaction));
            if let Stage::Open | Stage::Prepared(_) = stage {
                actions.push(Action::Abort(transaction));
                actions.extend(LEADS.map(|lead| Action::Commit { transaction, lead }));
            }
        }
        actions.push(Action::Read);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match (action, state.read) {
            (Action::Step(transaction), _) => state.stages[transaction] = self.step(&mut state, transaction)?,
            (Action::Commit { transaction, lead }, _) => {
                let Stage::Prepared(time) = state.stages[transaction] else { return None };
                state.stages[transaction] = Stage::Precommitted { prepared_at: time, time: time + lead };
                // Nothing acts on an increment's pre-commit.
                if !self.other_writers || transaction != EXCLUSIVE {
                    state.stages[transaction] = self.step(&mut state, transaction)?;
                }
            }
            (Action::Abort(transaction), _) => state.stages[transaction] = Stage::Aborted,
            (Action::Read, None) => state.read = Some((state.clock, None)),
            (Action::Read, Some((time, None))) => {
                let blocked = state.stages.iter().any(|stage| stage.earliest_commit().is_some_and(|at| at <= time));
                (!blocked || !self.holds(Rule::ReadersWaitForPrepared)).then_some(())?;
                let version = state.versions.iter().filter(|&&(at, _)| at <= time).max_by_key(|&&(at, _)| at);
                state.read = Some((time, Some(version.map_or(START, |&(_, value)| value))));
            }
            (Action::Read, Some(_)) => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn commits(state: &State) -> impl Iterator<Item = (u8, usize)> {
            state.stages.iter().enumerate().filter_map(|(it, stage)| Some((stage.commit_time()?, it)))
        }
        vec![
            Property::always("every guard holds at its commit time", |_, state: &State| {
                commits(state).all(|commit| state.serial_value(commit) >= 0)
            }),
            Property::always("the reader sees exactly the commits up to its time", |_, state: &State| {
                match state.read {
                    Some((time, Some(seen))) => seen == state.serial_value((time, usize::MAX)),
                    _ => true,
                }
            }),
            Property::always("there is no write skew", |_, state: &State| {
                commits(state).filter(|(_, it)| matches!(it, 1 | 2)).count() < 2
            }),
            Property::sometimes("two transactions overlap as far as they may", |model: &Self, state: &State| {
                let decided = state.stages.iter().filter(|stage| matches!(stage, Stage::Decided(_))).count();
                let is_followed = matches!(state.stages[..], [Stage::Precommitted { .. }, _, Stage::Decided(_), _]);
                if model.other_writers { is_followed } else { decided > 1 }
            }),
        ]
    }
}

#[test]
fn sharing_is_invisible() {
    for other_writers in [false, true] {
        crate::report(Escrow { transactions: 4, other_writers, without: None });
    }
}

#[test]
fn each_rule_is_needed() {
    for rule in
        [Rule::GuardsHoldUnderEveryOutcome, Rule::PinReads, Rule::ApplyInCommitOrder, Rule::ReadersWaitForPrepared]
    {
        crate::assert_breaks(Escrow { transactions: 4, other_writers: false, without: Some(rule) });
    }
    for rule in [
        Rule::FollowEitherOutcome,
        Rule::FollowersPrepareLater,
        Rule::FollowersPrepareAbove,
        Rule::FollowersApplyLater,
        Rule::LoneWriteSparesShares,
        Rule::LoneWriteWaitsForPrepared,
    ] {
        crate::assert_breaks(Escrow { transactions: 4, other_writers: true, without: Some(rule) });
    }
}
