//! A transaction that locks a document as it reads it, has its update answered by its router, and then moves its snapshot.
//!
//! It reads A, adds 1 to its copy, and reads B in another group, where it may have to advance. Rivals add 10 to either,
//! or to both at once. The lock on A may lapse, or be lost to a wound or an election, at any moment. It comes
//! with a lease, within which the transaction advances without asking A's group. While it waits for B it may be given
//! notice, and check ahead of time a move to the present.

use stateright::{Model, Property};

const RIVALS_MAX: usize = 2;
const LEASE: u8 = 2;
const TIME_MAX: u8 = 6;

#[derive(Debug)]
pub(crate) struct ReadLocks {
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    CheckDeferred,
    CheckReadsOnRefresh,
    RaiseClockWhenLeaseExpires,
    LeaseBeneathCeiling,
    ReleaseCarriesSnapshot,
    CheckAgainIfLater,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Stage {
    #[default]
    Unstarted,
    ReadA,
    /// B's group has read at this time, and the client has not been shown the result.
    LockedB(u8),
    ReadB,
    Committed,
    /// Aborted after it was shown B.
    Ended,
    Aborted,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    stage: Stage,
    snapshot: u8,
    /// Of A's group, and of B's.
    clocks: [u8; 2],
    /// The times at which rivals wrote A, and B.
    rivals: [Vec<u8>; 2],
    holds_lock: bool,
    leased_until: u8,
    /// The time that it asks B at after a notice, and to which its read of A has been checked.
    checked_to: u8,
    /// Where a new primary of A's group would start.
    ceiling: u8,
    /// How many rivals' writes the client saw in A, and in B.
    seen: [usize; 2],
    a: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Step,
    Notice,
    Tick(usize),
    /// It writes the documents from the first of these to the second.
    Rival(usize, usize),
    /// A lapse or a wound, once the lease has expired.
    LoseLock,
    Elect,
    /// The client aborts.
    Release,
    RaiseCeiling,
}

impl State {
    fn rivals_by(&self, group: usize, time: u8) -> usize {
        self.rivals[group].iter().filter(|&&at| at <= time).count()
    }

    fn unlock_at(&mut self, time: u8) {
        (self.holds_lock, self.clocks[0]) = (false, self.clocks[0].max(time));
    }

    fn read_at(&mut self, group: usize, time: u8) -> usize {
        self.clocks[group] = self.clocks[group].max(time);
        self.rivals_by(group, time)
    }
}

impl ReadLocks {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn step(&self, state: &mut State) -> Option<Stage> {
        Some(match state.stage {
            Stage::Unstarted => {
                (state.snapshot, state.holds_lock) = (state.clocks[0], true);
                state.seen[0] = state.read_at(0, state.snapshot);
                let cap = if self.holds(Rule::LeaseBeneathCeiling) { state.ceiling } else { TIME_MAX };
                state.leased_until = (state.snapshot + LEASE).min(cap);
                Stage::ReadA
            }
            Stage::ReadA => {
                let asked_at = state.snapshot.max(state.checked_to);
                let has_changed = state.read_at(1, asked_at) < state.rivals[1].len();
                Stage::LockedB(if has_changed { state.clocks[1] } else { asked_at })
            }
            Stage::LockedB(time) => {
                let trusts_notice = state.checked_to > 0 && !self.holds(Rule::CheckAgainIfLater);
                let is_checked = !trusts_notice
                    && time > state.snapshot.max(state.leased_until).max(state.checked_to)
                    && self.holds(Rule::CheckReadsOnRefresh);
                if is_checked && state.read_at(0, time) != state.seen[0] {
                    return Some(Stage::Aborted);
                }
                (state.snapshot, state.seen[1]) = (time, state.rivals_by(1, time));
                Stage::ReadB
            }
            Stage::ReadB if !state.holds_lock && self.holds(Rule::CheckDeferred) => Stage::Ended,
            Stage::ReadB => {
                (state.a, state.holds_lock) = (10 * state.seen[0] + 1, false);
                state.clocks[0] = state.clocks[0].max(state.snapshot) + 1;
                Stage::Committed
            }
            Stage::Committed | Stage::Ended | Stage::Aborted => return None,
        })
    }
}

impl Model for ReadLocks {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([
            Action::Step,
            Action::Notice,
            Action::Tick(0),
            Action::Tick(1),
            Action::Rival(0, 0),
            Action::Rival(0, 1),
            Action::Rival(1, 1),
        ]);
        actions.extend([Action::LoseLock, Action::Elect, Action::Release, Action::RaiseCeiling]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Step => state.stage = self.step(&mut state)?,
            Action::Notice if state.stage != Stage::ReadA || state.checked_to > 0 => return None,
            Action::Notice => {
                let time = state.clocks[1].max(state.snapshot);
                if time <= state.leased_until || state.read_at(0, time) == state.seen[0] {
                    state.checked_to = time;
                }
            }
            Action::Tick(group) => state.clocks[group] += 1,
            Action::Rival(0, _) if state.holds_lock => return None,
            Action::Rival(..) if state.rivals.concat().len() > RIVALS_MAX => return None,
            Action::Rival(first, last) => {
                let groups = first..=last;
                let time = state.clocks[groups.clone()].iter().max()? + 1;
                for group in groups {
                    state.clocks[group] = time;
                    state.rivals[group].push(time);
                }
                state.a += if first == 0 { 10 } else { 0 };
            }
            Action::LoseLock if self.holds(Rule::RaiseClockWhenLeaseExpires) => state.unlock_at(state.leased_until),
            Action::LoseLock => state.unlock_at(0),
            Action::Elect => state.unlock_at(state.ceiling),
            Action::Release if state.stage != Stage::ReadB => return None,
            Action::Release => {
                state.stage = Stage::Ended;
                state.unlock_at(if self.holds(Rule::ReleaseCarriesSnapshot) { state.snapshot } else { 0 });
            }
            Action::RaiseCeiling => state.ceiling += 1,
        }
        state.ceiling = state.ceiling.max(state.clocks[0]);
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.ceiling.max(state.clocks[1]) <= TIME_MAX
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("all that the client is shown holds at its snapshot", |_, state: &State| {
                !matches!(state.stage, Stage::ReadB | Stage::Ended | Stage::Committed)
                    || state.seen == [0, 1].map(|group| state.rivals_by(group, state.snapshot))
            }),
            Property::always("no update is lost", |_, state: &State| {
                state.a == 10 * state.rivals[0].len() + usize::from(state.stage == Stage::Committed)
            }),
            Property::sometimes("it commits after a rival", |_, state: &State| {
                state.stage == Stage::Committed && state.seen[0] > 0
            }),
        ]
    }
}

#[test]
fn an_early_answer_is_a_true_one() {
    crate::report(ReadLocks { without: None });
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::CheckDeferred,
        Rule::CheckReadsOnRefresh,
        Rule::RaiseClockWhenLeaseExpires,
        Rule::LeaseBeneathCeiling,
        Rule::ReleaseCarriesSnapshot,
        Rule::CheckAgainIfLater,
    ] {
        crate::assert_breaks(ReadLocks { without: Some(rule) });
    }
}
