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
    PrecommitCommit,
    AbortNotPrecommitted,
    PrecommitTheRest,
    IgnoreLatePrecommitRecord,
    DoubtSuccessor,
    WriteOffBeforeListing,
    IgnoreOtherDecisions,
}

/// What a group's log says of the transaction. It is also the vote that the group gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    Open,
    Prepared {
        is_precommitted: bool,
    },
    InDoubtAfterLoss {
        is_precommitted: bool,
    },
    Committed,
    Refused,
    /// A successor knows nothing of it, and refuses.
    Forgotten,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Request {
    Prepare,
    Poll,
    Precommit,
    Decide { commits: bool },
    WriteOff,
    PollWithout,
    PrecommitWithout,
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

    fn may_send(&self, state: &State, request: Request) -> bool {
        let (all, left) = (&state.groups[..], &state.groups[1..]);
        let [prepared, precommitted] = [false, true].map(|is_precommitted| Stage::Prepared { is_precommitted });
        let [in_doubt_after_loss, in_doubt_after_loss_precommitted] =
            [false, true].map(|is_precommitted| Stage::InDoubtAfterLoss { is_precommitted });
        let are_all = |groups: &[Group], either: [Stage; 2]| {
            groups.iter().all(|group| either.iter().any(|vote| group.votes.contains(vote)))
        };
        let is_polled = state.sent.contains(&Request::PollWithout);
        let is_presumed = any_voted(left, in_doubt_after_loss_precommitted) || !self.holds(Rule::AbortNotPrecommitted);
        let would_commit =
            is_polled && are_all(left, [in_doubt_after_loss, in_doubt_after_loss_precommitted]) && is_presumed;
        match request {
            Request::Precommit => are_all(all, [prepared, precommitted]),
            Request::Decide { commits: true } if !self.holds(Rule::PrecommitCommit) => {
                are_all(all, [prepared, precommitted])
            }
            Request::Decide { commits: true } => any_voted(all, Stage::Committed) || all_voted(all, precommitted),
            Request::Decide { commits: false } => any_voted(all, Stage::Refused) || any_voted(all, Stage::Forgotten),
            Request::WriteOff => state.first == First::Lost,
            Request::PollWithout => {
                any_voted(left, in_doubt_after_loss) || any_voted(left, in_doubt_after_loss_precommitted)
            }
            Request::PrecommitWithout => would_commit,
            Request::DecideWithout { commits: true } if !self.holds(Rule::PrecommitTheRest) => would_commit,
            Request::DecideWithout { commits: true } => {
                is_polled && (any_voted(left, Stage::Committed) || all_voted(left, in_doubt_after_loss_precommitted))
            }
            Request::DecideWithout { commits: false } => {
                is_polled
                    && (any_voted(left, Stage::Refused)
                        || all_voted(left, in_doubt_after_loss) && self.holds(Rule::AbortNotPrecommitted))
            }
            Request::Prepare | Request::Poll => false,
        }
    }

    fn deliver(&self, group: &mut Group, request: Request) {
        let outcome = |commits| if commits { Stage::Committed } else { Stage::Refused };
        let is_news = request == Request::WriteOff && !std::mem::replace(&mut group.has_written_off, true);
        group.stage = match (request, group.stage) {
            (Request::Prepare, Stage::Open) => Stage::Prepared { is_precommitted: false },
            (Request::Poll | Request::PollWithout, Stage::Open) => Stage::Refused,
            (Request::WriteOff, Stage::Open) if is_news => Stage::Refused,
            (Request::WriteOff, Stage::Prepared { is_precommitted }) if is_news => {
                Stage::InDoubtAfterLoss { is_precommitted }
            }
            (Request::PollWithout, Stage::Prepared { is_precommitted }) => Stage::InDoubtAfterLoss { is_precommitted },
            (Request::Precommit, Stage::Prepared { .. }) => Stage::Prepared { is_precommitted: true },
            (Request::PrecommitWithout, Stage::InDoubtAfterLoss { .. }) => {
                Stage::InDoubtAfterLoss { is_precommitted: true }
            }
            (Request::Precommit, Stage::InDoubtAfterLoss { .. }) if !self.holds(Rule::IgnoreLatePrecommitRecord) => {
                Stage::InDoubtAfterLoss { is_precommitted: true }
            }
            (Request::Decide { commits }, Stage::Prepared { .. })
            | (Request::DecideWithout { commits }, Stage::InDoubtAfterLoss { .. }) => outcome(commits),
            (Request::Decide { commits }, Stage::InDoubtAfterLoss { .. })
                if !self.holds(Rule::IgnoreOtherDecisions) =>
            {
                outcome(commits)
            }
            (_, stage) => stage,
        };
        if !matches!(request, Request::Decide { .. } | Request::DecideWithout { .. } | Request::WriteOff) {
            group.votes.insert(group.stage);
        }
    }

    /// A group's refusal may also have let another transaction take the same documents.
    fn may_be_called_aborted(&self, state: &State) -> bool {
        any_voted(&state.groups, Stage::Refused)
            || any_voted(&state.groups, Stage::Forgotten) && !self.holds(Rule::DoubtSuccessor)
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
        let sent = BTreeSet::from([Request::Prepare, Request::Poll]);
        vec![State { groups: vec![group; self.groups], first: First::Well, sent }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for &request in &state.sent {
            let is_usual =
                matches!(request, Request::Prepare | Request::Poll | Request::Precommit | Request::Decide { .. });
            let from = usize::from(state.first == First::Lost || !is_usual);
            actions.extend((from..self.groups).map(|group| Action::Deliver { group, request }));
        }
        let decisions = [false, true].map(|commits| [Request::Decide { commits }, Request::DecideWithout { commits }]);
        let others = [Request::Precommit, Request::WriteOff, Request::PollWithout, Request::PrecommitWithout];
        let requests = decisions.into_iter().flatten().chain(others);
        actions.extend(requests.filter(|&request| self.may_send(state, request)).map(Action::Send));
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
            Action::ListSuccessor => (state.first, state.groups[0].stage) = (First::Succeeded, Stage::Forgotten),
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
            Property::always("none commits what the loss of another could abort", |_, state: &State| {
                !(state.is_left(Stage::Committed) && state.is_left(Stage::InDoubtAfterLoss { is_precommitted: false }))
            }),
            Property::always("it settles", |model: &Self, state: &State| {
                state.groups[1..].iter().all(|group| matches!(group.stage, Stage::Committed | Stage::Refused))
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
    for rule in [
        Rule::PrecommitCommit,
        Rule::AbortNotPrecommitted,
        Rule::PrecommitTheRest,
        Rule::IgnoreLatePrecommitRecord,
        Rule::DoubtSuccessor,
        Rule::WriteOffBeforeListing,
        Rule::IgnoreOtherDecisions,
    ] {
        crate::assert_breaks(Loss { groups: 3, without: Some(rule) });
    }
}
