//! One transaction's two-phase commit, across elections, rollbacks and the death of its coordinator.
//!
//! A message, once sent, may be delivered any number of times or never, to the primary or to the one before it. Routers
//! keep no state, so any votes that were ever sent may be tallied together: that stands for any number of them.

use std::collections::BTreeSet;

use stateright::{Model, Property};

#[derive(Debug)]
pub(crate) struct Commit {
    pub(crate) groups: usize,
    pub(crate) elections_max: u8,
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    ReplicatePrepare,
    ReplicateRefusal,
    WriteOnceVote,
    KeepOutcome,
    AbortOnlyOnRefusal,
    ReplicateOutcomeBeforeAcknowledging,
    ConfirmBeforeAcknowledgingUnknown,
    ConfirmBeforeSuperseding,
}

/// What a group's log says of the transaction. It is also the vote that the group gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    Blank,
    Prepared,
    Committed,
    /// Committed, and the commit time is no longer known.
    Forgotten,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Request {
    Prepare,
    Poll,
    Commit,
    Abort,
    Superseded,
    Forget,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Primary {
    majority_committed: Stage,
    /// Entries after that, which an election may roll back.
    tail: Vec<Stage>,
    /// It holds the transaction's statements.
    open: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Group {
    primary: Primary,
    /// It does not know, and still answers. It can neither commit an entry nor confirm that it leads.
    deposed: Option<Primary>,
    votes: BTreeSet<Stage>,
    acknowledged: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(crate) struct State {
    groups: Vec<Group>,
    sent: BTreeSet<Request>,
    elections: u8,
    /// What clients have been told, as an acknowledgement or a status, or been shown by a primary that unlocked.
    seen_committed: bool,
    seen_aborted: bool,
    rolled_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Deliver {
        group: usize,
        request: Request,
        to_deposed: bool,
    },
    Replicate {
        group: usize,
    },
    /// With `open`, the transaction's statements are sent again, to the successor.
    Elect {
        group: usize,
        entries_kept: usize,
        open: bool,
    },
    CoordinatorDies,
    Send(Request),
}

impl Primary {
    fn latest(&self) -> Stage {
        self.tail.last().copied().unwrap_or(self.majority_committed)
    }
}

impl Commit {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn may_send(&self, state: &State, request: Request) -> bool {
        let any = |vote| state.groups.iter().any(|group| group.votes.contains(&vote));
        let all =
            |votes: &[Stage]| state.groups.iter().all(|group| votes.iter().any(|vote| group.votes.contains(vote)));
        match request {
            Request::Commit => any(Stage::Committed) || all(&[Stage::Prepared]),
            Request::Abort => any(Stage::Refused) || !self.holds(Rule::AbortOnlyOnRefusal),
            Request::Superseded => any(Stage::Forgotten) && all(&[Stage::Prepared, Stage::Forgotten]),
            Request::Forget => state.groups.iter().all(|group| group.acknowledged),
            Request::Prepare | Request::Poll => false,
        }
    }

    fn deliver(&self, state: &mut State, group: usize, request: Request, deposed: bool) -> Option<()> {
        let group = &mut state.groups[group];
        let primary = if deposed { group.deposed.as_mut()? } else { &mut group.primary };
        let before = primary.latest();
        let after = match (request, before) {
            (Request::Prepare, Stage::Blank) if primary.open => Stage::Prepared,
            (Request::Prepare, Stage::Refused) if primary.open && !self.holds(Rule::WriteOnceVote) => Stage::Prepared,
            (Request::Prepare | Request::Poll, Stage::Blank) => Stage::Refused,
            (Request::Commit, Stage::Prepared) if self.holds(Rule::KeepOutcome) => Stage::Committed,
            (Request::Commit, Stage::Prepared) | (Request::Forget, Stage::Committed) => Stage::Forgotten,
            (Request::Superseded, Stage::Prepared) if deposed && self.holds(Rule::ConfirmBeforeSuperseding) => {
                return None;
            }
            (Request::Abort | Request::Superseded, Stage::Prepared) => Stage::Refused,
            _ => before,
        };
        if after != before {
            primary.tail.push(after);
            primary.open &= request == Request::Poll && !self.holds(Rule::WriteOnceVote);
            // Readers are let through as soon as the decision arrives, before it is replicated.
            state.seen_committed |= before == Stage::Prepared && after != Stage::Refused;
            state.seen_aborted |= before == Stage::Prepared && after == Stage::Refused;
        }

        // A held reply is modelled as the answer to a later copy of the request.
        let stored_or_not = |rule| primary.tail.is_empty() || !self.holds(rule);
        match (request, after) {
            (Request::Forget, _) => {}
            (Request::Prepare | Request::Poll, _) => {
                if stored_or_not(if after == Stage::Refused { Rule::ReplicateRefusal } else { Rule::ReplicatePrepare })
                {
                    group.votes.insert(after);
                }
            }
            _ => {
                let known = matches!(before, Stage::Prepared | Stage::Committed);
                let confirmed = known || !deposed || !self.holds(Rule::ConfirmBeforeAcknowledgingUnknown);
                group.acknowledged |= confirmed && stored_or_not(Rule::ReplicateOutcomeBeforeAcknowledging);
            }
        }
        Some(())
    }

    /// Whether only further faults could change anything.
    fn is_quiet(&self, state: &State) -> bool {
        let mut steps = self.next_steps(state).into_iter();
        steps.all(|(action, next)| matches!(action, Action::Elect { .. } | Action::CoordinatorDies) || next == *state)
    }
}

impl State {
    fn stored(&self) -> impl Iterator<Item = Stage> {
        self.groups.iter().map(|group| group.primary.majority_committed)
    }
}

impl Model for Commit {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let primary = Primary { majority_committed: Stage::Blank, tail: Vec::new(), open: true };
        let group = Group { primary, deposed: None, votes: BTreeSet::new(), acknowledged: false };
        // Anyone may ask for the status at any time.
        let sent = BTreeSet::from([Request::Prepare, Request::Poll]);
        let groups = vec![group; self.groups];
        vec![State { groups, sent, elections: 0, seen_committed: false, seen_aborted: false, rolled_back: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (group, Group { primary, .. }) in state.groups.iter().enumerate() {
            for &request in &state.sent {
                actions.extend([false, true].map(|to_deposed| Action::Deliver { group, request, to_deposed }));
            }
            actions.extend((!primary.tail.is_empty()).then_some(Action::Replicate { group }));
            if state.elections < self.elections_max {
                for entries_kept in 0..=primary.tail.len() {
                    actions.extend([false, true].map(|open| Action::Elect { group, entries_kept, open }));
                }
            }
        }
        let decisions = [Request::Commit, Request::Abort, Request::Superseded, Request::Forget];
        actions.extend(decisions.into_iter().filter(|&request| self.may_send(state, request)).map(Action::Send));
        actions.push(Action::CoordinatorDies);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Deliver { group, request, to_deposed } => self.deliver(&mut state, group, request, to_deposed)?,
            Action::Replicate { group } => {
                let primary = &mut state.groups[group].primary;
                primary.majority_committed = primary.tail.remove(0);
            }
            Action::Elect { group, entries_kept, open } => {
                let group = &mut state.groups[group];
                let old = &group.primary;
                let majority_committed = old.tail[..entries_kept].last().copied().unwrap_or(old.majority_committed);
                state.rolled_back |= entries_kept < old.tail.len();
                let successor =
                    Primary { majority_committed, tail: Vec::new(), open: open && majority_committed == Stage::Blank };
                group.deposed = Some(std::mem::replace(&mut group.primary, successor));
                state.elections += 1;
            }
            Action::CoordinatorDies => drop(state.sent.remove(&Request::Prepare)),
            Action::Send(request) => {
                state.sent.insert(request);
                state.seen_committed |= matches!(request, Request::Commit | Request::Superseded);
                state.seen_aborted |= request == Request::Abort;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("everyone sees one outcome, for good", |_, state: &State| {
                !(state.seen_committed && state.seen_aborted)
            }),
            Property::always("a commit is on a majority of every group", |_, state: &State| {
                !state.seen_committed || state.stored().all(|stage| !matches!(stage, Stage::Blank | Stage::Refused))
            }),
            Property::always(
                "with no more faults it settles, and leaves nothing behind",
                |model: &Self, state: &State| {
                    let settled = |end| state.stored().all(|stage| stage == end);
                    settled(Stage::Forgotten) || settled(Stage::Refused) || !model.is_quiet(state)
                },
            ),
            Property::sometimes("commits despite a rollback and a dead coordinator", |_, state: &State| {
                state.rolled_back
                    && !state.sent.contains(&Request::Prepare)
                    && state.stored().all(|it| it == Stage::Forgotten)
            }),
            Property::sometimes("superseded", |_, state: &State| state.sent.contains(&Request::Superseded)),
        ]
    }
}

#[test]
fn the_promises_hold() {
    crate::report(Commit { groups: 2, elections_max: 2, without: None });
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::ReplicatePrepare,
        Rule::ReplicateRefusal,
        Rule::WriteOnceVote,
        Rule::KeepOutcome,
        Rule::AbortOnlyOnRefusal,
        Rule::ReplicateOutcomeBeforeAcknowledging,
        Rule::ConfirmBeforeAcknowledgingUnknown,
        Rule::ConfirmBeforeSuperseding,
    ] {
        crate::assert_breaks(Commit { groups: 2, elections_max: 2, without: Some(rule) });
    }
}
