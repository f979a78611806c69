//! No two documents have one key of a unique index that spans groups, though no write to them is a transaction across groups.
//!
//! There is one key, and each writer has a shard key of its own. A writer takes its ticket from the index shard or from its own
//! clock, which may be behind or ahead. Documents are deleted, primaries are replaced and ranges move at any step. A group is one
//! sequential process here, and its clock survives an election, as the ceiling sees to.

use stateright::{Model, Property};

const GROUPS: usize = 3;
const WRITERS_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// A writer that checks every group posts its entry too.
    AlwaysPost,
    /// A check leaves a fence against earlier tickets.
    Fence,
    /// A new primary refuses the tickets from before its time.
    FloorAfterElection,
    /// So does a group that has taken a range.
    FloorAfterMove,
    /// A check waits for a transaction that has the key's lock.
    WaitForLocks,
    /// A clearance is good only under the version that it was made by.
    BindToVersion,
    /// A transaction that passes over its own group confirms its route there.
    ConfirmOwnGroup,
}

#[derive(Debug)]
pub(crate) struct Spanning {
    /// For each writer, whether it is a transaction.
    writers: &'static [bool],
    moves_max: u8,
    without: Option<Rule>,
}

pub(crate) const THREE: [Spanning; 2] = [
    Spanning { writers: &[false, false, true], moves_max: 1, without: None },
    Spanning { writers: &[false, true, true], moves_max: 1, without: None },
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    route: Route,
    groups: [Group; GROUPS],
    writers: [Writer; WRITERS_MAX],
    index_shards_clock: u8,
    moves: u8,
    has_elected: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Route {
    /// Of each writer's shard key.
    owners: [usize; WRITERS_MAX],
    versions: [u8; GROUPS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Group {
    clock: u8,
    fence: u8,
    floor: u8,
    locked_by: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    phase: Phase,
    route: Route,
    /// Once it has a ticket, that.
    clock: u8,
    is_posted: bool,
    unchecked: [bool; GROUPS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Idle,
    Begun,
    Ticketed,
    Holding,
    Deleted,
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Begin(usize),
    TakeTicket { writer: usize, asks_index_shard: bool },
    Check { writer: usize, group: usize },
    Write(usize),
    Delete(usize),
    Abort(usize),
    Elect(usize),
    Move { shard_key: usize, to: usize },
}

impl Spanning {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl State {
    fn has_key(&self, group: usize) -> bool {
        (0..WRITERS_MAX).any(|it| self.writers[it].phase == Phase::Holding && self.route.owners[it] == group)
    }

    fn is_free(&self, group: usize) -> bool {
        !self.has_key(group) && self.groups[group].locked_by.is_none()
    }

    fn end(&mut self, writer: usize, phase: Phase) {
        self.groups.iter_mut().for_each(|group| _ = group.locked_by.take_if(|it| *it == writer));
        self.writers[writer] = Writer { phase, is_posted: self.writers[writer].is_posted, ..Writer::default() };
    }
}

impl Model for Spanning {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let placed = |owners| {
            let mut state = State { route: Route { owners, ..Route::default() }, ..State::default() };
            let level = state.clone();
            state.writers[0].clock = 2;
            [level, state]
        };
        [placed([0, 0, 1]), placed([0, 1, 0]), placed([0, 1, 2])].concat()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend((0..GROUPS).map(Action::Elect));
        for writer in 0..self.writers.len() {
            actions.extend([Action::Begin, Action::Write, Action::Delete, Action::Abort].map(|it| it(writer)));
            actions.extend([false, true].map(|asks_index_shard| Action::TakeTicket { writer, asks_index_shard }));
            actions.extend((0..GROUPS).map(|group| Action::Check { writer, group }));
            actions.extend((0..GROUPS).map(|to| Action::Move { shard_key: writer, to }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, writers) = (state.clone(), &state.writers);
        match action {
            Action::Begin(writer) if writers[writer].phase == Phase::Idle => {
                let own = state.route.owners[writer];
                (next.writers[writer].phase, next.writers[writer].route) = (Phase::Begun, state.route);
                if self.writers[writer] {
                    state.is_free(own).then_some(())?;
                    (next.groups[own].locked_by, next.writers[writer].clock) = (Some(writer), state.groups[own].clock);
                }
            }
            Action::TakeTicket { writer, asks_index_shard } if writers[writer].phase == Phase::Begun => {
                let this = &mut next.writers[writer];
                this.is_posted = asks_index_shard || self.holds(Rule::AlwaysPost);
                this.clock = this.clock.max(if this.is_posted { state.index_shards_clock } else { 0 }) + 1;
                if asks_index_shard {
                    next.index_shards_clock = this.clock;
                }
                let is_rival = |other: &usize| *other != writer && (writers[*other].is_posted || !asks_index_shard);
                for group in (0..self.writers.len()).filter(is_rival).map(|other| this.route.owners[other]) {
                    this.unchecked[group] |=
                        group != this.route.owners[writer] || self.writers[writer] && self.holds(Rule::ConfirmOwnGroup);
                }
                this.phase = Phase::Ticketed;
            }
            Action::Check { writer, group } if writers[writer].unchecked[group] => {
                let Writer { route, clock: ticket, .. } = writers[writer];
                (route.versions[group] == state.route.versions[group]).then_some(())?;
                if group != route.owners[writer] {
                    let is_locked = state.groups[group].locked_by.is_some() && self.holds(Rule::WaitForLocks);
                    (!state.has_key(group) && !is_locked).then_some(())?;
                    next.groups[group].fence =
                        state.groups[group].fence.max(ticket * u8::from(self.holds(Rule::Fence)));
                }
                next.groups[group].clock = state.groups[group].clock.max(ticket);
                next.writers[writer].unchecked[group] = false;
            }
            Action::Write(writer) if writers[writer].phase == Phase::Ticketed => {
                let (Writer { route, clock: ticket, unchecked, .. }, own) =
                    (writers[writer], state.route.owners[writer]);
                let is_current = own == route.owners[writer] && route.versions[own] == state.route.versions[own];
                let is_admitted = state.is_free(own)
                    && ticket > state.groups[own].fence.max(state.groups[own].floor)
                    && (is_current || !self.holds(Rule::BindToVersion));
                (unchecked == [false; GROUPS] && (self.writers[writer] || is_admitted)).then_some(())?;
                next.groups[own].clock = state.groups[own].clock.max(ticket);
                next.end(writer, Phase::Holding);
            }
            Action::Delete(writer) if writers[writer].phase == Phase::Holding => next.end(writer, Phase::Deleted),
            Action::Abort(writer) if matches!(writers[writer].phase, Phase::Begun | Phase::Ticketed) => {
                next.end(writer, Phase::Aborted);
            }
            Action::Elect(group) if !state.has_elected => {
                let Group { clock, floor, locked_by, .. } = state.groups[group];
                locked_by.into_iter().for_each(|writer| next.end(writer, Phase::Aborted));
                let floor = if self.holds(Rule::FloorAfterElection) { clock } else { floor };
                (next.groups[group], next.has_elected) = (Group { clock, floor, ..Group::default() }, true);
            }
            Action::Move { shard_key, to } if state.moves < self.moves_max => {
                let from = state.route.owners[shard_key];
                (from != to && state.groups[from].locked_by != Some(shard_key)).then_some(())?;
                (next.route.owners[shard_key], next.moves) = (to, state.moves + 1);
                (next.route.versions[from], next.route.versions[to]) = (next.moves, next.moves);
                next.groups[to].clock = state.groups[to].clock.max(state.groups[from].clock);
                if self.holds(Rule::FloorAfterMove) {
                    next.groups[to].floor = next.groups[to].clock;
                }
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn count(state: &State, phase: Phase) -> usize {
            state.writers.iter().filter(|writer| writer.phase == phase).count()
        }
        vec![
            Property::always("at most one document has the key", |_, state| count(state, Phase::Holding) <= 1),
            Property::sometimes("a key that was deleted is taken", |_, state| {
                count(state, Phase::Deleted) > 0 && count(state, Phase::Holding) > 0
            }),
            Property::sometimes("a key whose writer gave up is taken", |_, state: &State| {
                state.writers.iter().any(|it| it.phase == Phase::Aborted && it.is_posted)
                    && count(state, Phase::Holding) > 0
            }),
        ]
    }
}

#[cfg(test)]
const PAIRS: [&[bool]; 3] = [&[false, false], &[false, true], &[true, true]];

#[test]
fn no_two_documents_have_the_key() {
    PAIRS.into_iter().for_each(|writers| crate::report(Spanning { writers, moves_max: 2, without: None }));
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [AlwaysPost, Fence, FloorAfterElection, FloorAfterMove, BindToVersion] {
        crate::assert_breaks(Spanning { writers: PAIRS[0], moves_max: 2, without: Some(rule) });
    }
    for rule in [WaitForLocks, ConfirmOwnGroup] {
        crate::assert_breaks(Spanning { writers: PAIRS[1], moves_max: 2, without: Some(rule) });
    }
}
