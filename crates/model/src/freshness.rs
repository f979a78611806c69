//! A transaction that reads or locks two documents, at any snapshot, beside a commit that writes both and a plain write.
//! Any write's clock may have jumped. A primary may be deposed and go on answering, and the second document's range may move.
//!
//! Document N begins in group N. Neither exists until it is written, and only one that exists can be locked.

use stateright::{Model, Property};

#[derive(Debug)]
pub(crate) struct Freshness {
    /// How far a clock may jump.
    pub(crate) jump: Time,
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    CheckUpToAnswer,
    AnswerCoversPrecommit,
    OnlyLeaderAnswers,
    LockInAnswersTerm,
    SecondaryInLocksTerm,
    MissIsNoLock,
    HandoverIsAChange,
    CheckBeforeMoving,
}

type Time = u8;
/// A set of the two writes.
type Writes = u8;
const COMMIT: Writes = 1;
const PLAIN: Writes = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Primary {
    term: u8,
    clock: Time,
    /// Its answer to a probe.
    bound: Time,
    /// Only a deposed one cannot raise it.
    ceiling: Option<Time>,
    prepared: Option<Time>,
    /// For each document, the times of the two writes.
    versions: [[Option<Time>; 2]; 2],
    moved_at: Option<Time>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Reader {
    snapshot: Time,
    /// Those that had been acknowledged when it began.
    owed: Writes,
    /// Each group's term and bound.
    answers: [Option<(u8, Time)>; 2],
    /// The term that a secondary of each has given.
    secondaries: [Option<u8>; 2],
    /// For each document: who answered, and with what.
    shown: [Option<(usize, Writes)>; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    /// The two groups', and then the one that was deposed.
    primaries: [Primary; 3],
    deposed_from: Option<usize>,
    votes: [Option<Time>; 2],
    acknowledged: Writes,
    reader: Option<Reader>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Prepare { group: usize, wall: Time },
    PrecommitAndAcknowledge,
    Decide(usize),
    Write { wall: Time },
    Move { wall: Time },
    Elect(usize),
    Begin(Time),
    Probe { primary: usize },
    Read { document: usize, primary: usize, locks: bool },
    AskSecondary(usize),
    CatchUp,
}

impl Primary {
    fn tick(&mut self, wall: Time) -> Time {
        self.clock = wall.max(self.clock + 1);
        self.bound = self.bound.max(self.clock);
        self.clock
    }

    /// What the document has, and since when. `None` if the read must wait.
    fn read(&mut self, document: usize, time: Time) -> Option<(Writes, Time)> {
        require(self.ceiling.is_none_or(|it| time <= it) && self.prepared.is_none_or(|it| it > time))?;
        self.clock = self.clock.max(time);
        let visible = self.versions[document].map(|it| it.filter(|&at| at <= time));
        let writes = visible[0].map_or(0, |_| COMMIT) | visible[1].map_or(0, |_| PLAIN);
        Some((writes, visible[0].max(visible[1]).unwrap_or(0)))
    }
}

impl State {
    fn group_of(&self, primary: usize) -> Option<usize> {
        if primary == 2 { self.deposed_from } else { Some(primary) }
    }

    fn commit_time(&self) -> Option<Time> {
        Some(self.votes[0]?.max(self.votes[1]?))
    }
}

impl Freshness {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn check(&self, primary: &mut Primary, document: usize, since: Time, to: Time) -> Option<()> {
        let has_moved = document == 1 && primary.moved_at.is_some_and(|at| since < at && at <= to);
        require(primary.read(document, to)?.1 <= since && !(has_moved && self.holds(Rule::HandoverIsAChange)))
    }

    fn read(&self, state: &mut State, document: usize, from: usize, locks: bool) -> Option<()> {
        let (group, Reader { snapshot, answers, secondaries, shown, .. }) = (state.group_of(from)?, state.reader?);
        let primary = &mut state.primaries[from];
        // Ownership is by time.
        let owner = if primary.moved_at.is_some_and(|at| at <= snapshot) { 0 } else { document };
        require(shown[document].is_none() && group == owner)?;
        let (writes, _) = primary.read(document, snapshot)?;
        if locks && writes != 0 {
            let changes = primary.versions[document].into_iter().chain([primary.moved_at]);
            require(primary.prepared.is_none() && changes.flatten().all(|at| at <= snapshot))?;
            let by_secondary =
                secondaries[group].is_some_and(|it| it == primary.term || !self.holds(Rule::SecondaryInLocksTerm));
            require(by_secondary || answers[group]?.0 <= primary.term || !self.holds(Rule::LockInAnswersTerm))?;
        } else if let (_, bound) = answers[group]?
            && bound > snapshot
            && self.holds(if locks { Rule::MissIsNoLock } else { Rule::CheckUpToAnswer })
        {
            self.check(primary, document, snapshot, bound)?;
        }
        state.reader.as_mut()?.shown[document] = Some((from, writes));
        Some(())
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        let second_home = usize::from(state.primaries[1].moved_at.is_none());
        match action {
            Action::Prepare { group, wall } => {
                require(state.votes[group].is_none() && second_home == 1)?;
                let time = state.primaries[group].tick(wall);
                (state.primaries[group].prepared, state.votes[group]) = (Some(time), Some(time));
            }
            Action::PrecommitAndAcknowledge => {
                let time = state.commit_time()?;
                for primary in state.primaries[..2].iter_mut().filter(|_| self.holds(Rule::AnswerCoversPrecommit)) {
                    primary.bound = primary.bound.max(time);
                }
                state.acknowledged |= COMMIT;
            }
            Action::Decide(group) => {
                require(state.acknowledged & COMMIT != 0)?;
                let (time, primary) = (state.commit_time()?, &mut state.primaries[group]);
                primary.prepared.take()?;
                (primary.clock, primary.bound) = (primary.clock.max(time), primary.bound.max(time));
                primary.versions[group][0] = Some(time);
            }
            Action::Write { wall } => {
                let primary = &mut state.primaries[second_home];
                require(state.acknowledged & PLAIN == 0 && primary.prepared.is_none())?;
                primary.versions[1][1] = Some(primary.tick(wall));
                state.acknowledged |= PLAIN;
            }
            Action::Move { wall } => {
                let [recipient, donor, _] = &mut state.primaries;
                require(second_home == 1 && donor.prepared.is_none())?;
                let time = donor.tick(wall);
                (donor.moved_at, recipient.moved_at) = (Some(time), Some(time));
                recipient.versions[1] = donor.versions[1];
                recipient.tick(time);
            }
            Action::Elect(group) => {
                require(state.deposed_from.replace(group).is_none())?;
                let old = state.primaries[group];
                let ceiling = old.clock.max(old.bound) + 1;
                state.primaries[2] = Primary { ceiling: Some(ceiling), ..old };
                state.primaries[group] = Primary { term: 1, clock: ceiling, bound: ceiling, ..old };
            }
            Action::Begin(snapshot) => {
                let reader = Reader { snapshot, owed: state.acknowledged, ..Reader::default() };
                require(state.reader.replace(reader).is_none())?;
            }
            Action::Probe { primary } => {
                require(primary != 2 || !self.holds(Rule::OnlyLeaderAnswers))?;
                let (group, Primary { term, bound, .. }) = (state.group_of(primary)?, state.primaries[primary]);
                state.reader.as_mut()?.answers[group].get_or_insert((term, bound));
            }
            Action::Read { document, primary, locks } => self.read(state, document, primary, locks)?,
            // While a deposed primary still answers, both other members have voted in the later term.
            Action::AskSecondary(group) => {
                state.reader.as_mut()?.secondaries[group].get_or_insert(state.primaries[group].term);
            }
            Action::CatchUp => {
                let Reader { snapshot, answers, shown, .. } = state.reader?;
                let to = answers.into_iter().flatten().map(|it| it.1).max().filter(|&to| to > snapshot)?;
                for document in (0..2).filter(|_| self.holds(Rule::CheckBeforeMoving)) {
                    if let Some((from, _)) = shown[document] {
                        self.check(&mut state.primaries[from], document, snapshot, to)?;
                    }
                }
                state.reader.as_mut()?.snapshot = to;
            }
        }
        Some(())
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model for Freshness {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if seen(state).iter().all(Option::is_some) {
            return;
        }
        actions.extend([Action::PrecommitAndAcknowledge, Action::CatchUp]);
        actions.extend((0..=self.jump + 1).map(Action::Begin));
        for wall in [0, self.jump] {
            actions.extend([Action::Write { wall }, Action::Move { wall }]);
            actions.extend([0, 1].map(|group| Action::Prepare { group, wall }));
        }
        actions.extend(
            (0..2).flat_map(|group| [Action::Decide(group), Action::Elect(group), Action::AskSecondary(group)]),
        );
        for primary in 0..3 {
            actions.push(Action::Probe { primary });
            actions.extend(
                (0..2).flat_map(|document| [false, true].map(|locks| Action::Read { document, primary, locks })),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.step(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("it sees every write that was acknowledged before it began", |_, state: &State| {
                let owed = state.reader.map_or(0, |it| it.owed);
                seen(state)
                    .into_iter()
                    .zip([owed & COMMIT, owed])
                    .all(|(seen, owed)| seen.is_none_or(|it| owed & !it == 0))
            }),
            Property::always("it sees all of the commit or none", |_, state: &State| {
                let [one, other] = seen(state);
                one.zip(other).is_none_or(|(one, other)| one & COMMIT == other & COMMIT)
            }),
            Property::sometimes("it sees both writes", |_, state: &State| {
                seen(state) == [Some(COMMIT), Some(COMMIT | PLAIN)]
            }),
        ]
    }
}

fn seen(state: &State) -> [Option<Writes>; 2] {
    state.reader.unwrap_or_default().shown.map(|it| it.map(|(_, writes)| writes))
}

#[test]
fn a_transaction_is_fresh_in_the_groups_that_it_touches() {
    crate::report(Freshness { jump: 3, without: None });
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        CheckUpToAnswer,
        AnswerCoversPrecommit,
        OnlyLeaderAnswers,
        LockInAnswersTerm,
        SecondaryInLocksTerm,
        MissIsNoLock,
        HandoverIsAChange,
        CheckBeforeMoving,
    ] {
        crate::assert_breaks(Freshness { jump: 3, without: Some(rule) });
    }
}
