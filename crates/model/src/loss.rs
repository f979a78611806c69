//! One transaction's commit, when its first group is lost for good and a successor takes that one's place.
//!
//! It takes `commit` as given, so a group is one log that never rolls back. A vote or a decision, once sent, may be acted
//! on at any later time: that stands for paused routers and for delayed messages.

use std::collections::BTreeSet;

use stateright::{Model, Property};

#[derive(Debug)]
pub(crate) struct Loss {
    pub(crate) groups: usize,
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    SpreadRefusal,
    WriteOffBeforeListing,
    WriteOffAbortsOpen,
    IgnoreOtherDecisions,
}

/// What a group's log says of the transaction. It is also the vote that the group gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    Open,
    Prepared,
    Bereft,
    Committed,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Request {
    Seal,
    Poll,
    Decide { commits: bool },
    WriteOff,
    PollWithout,
    DecideWithout { commits: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum First {
    Well,
    Lost,
    Succeeded,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Group {
    stage: Stage,
    votes: BTreeSet<Stage>,
    has_written_off: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(crate) struct State {
    groups: Vec<Group>,
    first: First,
    sent: BTreeSet<Request>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Deliver { group: usize, request: Request },
    Send(Request),
    Lose,
    ListSuccessor,
}

fn any_voted(groups: &[Group], vote: Stage) -> bool {
    groups.iter().any(|group| group.votes.contains(&vote))
}

fn all_voted(groups: &[Group], vote: Stage) -> bool {
    groups.iter().all(|group| group.votes.contains(&vote))
}

impl Loss {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn may_send(state: &State, request: Request) -> bool {
        let (all, left) = (&state.groups[..], &state.groups[1..]);
        let is_polled = state.sent.contains(&Request::PollWithout);
        match request {
            Request::Decide { commits: true } => any_voted(all, Stage::Committed) || all_voted(all, Stage::Prepared),
            Request::Decide { commits: false } => any_voted(all, Stage::Refused),
            Request::WriteOff => state.first == First::Lost,
            Request::PollWithout => any_voted(left, Stage::Bereft),
            Request::DecideWithout { commits: true } => {
                is_polled && (any_voted(left, Stage::Committed) || all_voted(left, Stage::Bereft))
            }
            Request::DecideWithout { commits: false } => is_polled && any_voted(left, Stage::Refused),
            Request::Seal | Request::Poll => false,
        }
    }

    fn deliver(&self, group: &mut Group, request: Request) {
        let outcome = |commits| if commits { Stage::Committed } else { Stage::Refused };
        let is_news = request == Request::WriteOff && !std::mem::replace(&mut group.has_written_off, true);
        group.stage = match (request, group.stage) {
            (Request::Seal, Stage::Open) => Stage::Prepared,
            (Request::Poll | Request::PollWithout, Stage::Open) => Stage::Refused,
            (Request::WriteOff, Stage::Open) if is_news && self.holds(Rule::WriteOffAbortsOpen) => Stage::Refused,
            (Request::WriteOff, Stage::Prepared) if is_news => Stage::Bereft,
            (Request::PollWithout, Stage::Prepared) => Stage::Bereft,
            (Request::Decide { commits }, Stage::Prepared) | (Request::DecideWithout { commits }, Stage::Bereft) => {
                outcome(commits)
            }
            (Request::Decide { commits }, Stage::Bereft) if !self.holds(Rule::IgnoreOtherDecisions) => outcome(commits),
            (_, stage) => stage,
        };
        if matches!(request, Request::Seal | Request::Poll | Request::PollWithout) {
            group.votes.insert(group.stage);
        }
    }

    fn may_be_called_aborted(&self, state: &State) -> bool {
        let voted = if self.holds(Rule::SpreadRefusal) { all_voted } else { any_voted };
        voted(&state.groups, Stage::Refused)
    }

    /// Whether only a loss could change anything.
    fn is_quiet(&self, state: &State) -> bool {
        self.next_steps(state).into_iter().all(|(action, next)| action == Action::Lose || next == *state)
    }
}

impl State {
    fn is_left(&self, stage: Stage) -> bool {
        self.groups[1..].iter().any(|group| group.stage == stage)
    }
}

impl Model for Loss {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let group = Group { stage: Stage::Open, votes: BTreeSet::new(), has_written_off: false };
        let sent = BTreeSet::from([Request::Seal, Request::Poll]);
        vec![State { groups: vec![group; self.groups], first: First::Well, sent }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for &request in &state.sent {
            let is_usual = matches!(request, Request::Seal | Request::Poll | Request::Decide { .. });
            let from = usize::from(state.first == First::Lost || !is_usual);
            actions.extend((from..self.groups).map(|group| Action::Deliver { group, request }));
        }
        let decisions = [false, true].map(|commits| [Request::Decide { commits }, Request::DecideWithout { commits }]);
        let requests = decisions.into_iter().flatten().chain([Request::WriteOff, Request::PollWithout]);
        actions.extend(requests.filter(|&request| Self::may_send(state, request)).map(Action::Send));
        let are_told = state.groups[1..].iter().all(|group| group.has_written_off);
        actions.extend(match state.first {
            First::Well => Some(Action::Lose),
            First::Lost if are_told || !self.holds(Rule::WriteOffBeforeListing) => Some(Action::ListSuccessor),
            First::Lost | First::Succeeded => None,
        });
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Deliver { group, request } => self.deliver(&mut state.groups[group], request),
            Action::Send(request) => drop(state.sent.insert(request)),
            Action::Lose => state.first = First::Lost,
            Action::ListSuccessor => (state.first, state.groups[0].stage) = (First::Succeeded, Stage::Refused),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the groups that are left agree", |_, state: &State| {
                !(state.is_left(Stage::Committed) && state.is_left(Stage::Refused))
            }),
            Property::always("none of them aborts what may have been acknowledged", |_, state: &State| {
                !(state.sent.contains(&Request::Decide { commits: true }) && state.is_left(Stage::Refused))
            }),
            Property::always("none commits what may have been called aborted", |model: &Self, state: &State| {
                !(model.may_be_called_aborted(state) && state.is_left(Stage::Committed))
            }),
            Property::always("it settles", |model: &Self, state: &State| {
                ![Stage::Open, Stage::Prepared, Stage::Bereft].into_iter().any(|stage| state.is_left(stage))
                    || !model.is_quiet(state)
            }),
            Property::sometimes("commits though the successor has refused", |_, state: &State| {
                state.sent.contains(&Request::Decide { commits: false }) && state.is_left(Stage::Committed)
            }),
        ]
    }
}

#[test]
fn a_lost_vote_changes_no_outcome() {
    crate::report(Loss { groups: 3, without: None });
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::SpreadRefusal, Rule::WriteOffBeforeListing, Rule::WriteOffAbortsOpen, Rule::IgnoreOtherDecisions]
    {
        crate::assert_breaks(Loss { groups: 3, without: Some(rule) });
    }
}
