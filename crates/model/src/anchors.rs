//! One attempt that names an anchor, one rival, and the session's next number. The anchor may or may not vote.
//!
//! Any claim may reach any claim replica late, or never. `claims` checks that only one attempt runs, and `loss` that a refusal outlives its group.

use stateright::{Model, Property};

#[derive(Debug)]
pub(crate) struct Anchors {
    pub(crate) claim_replicas: usize,
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    MajorityHoldsAnchor,
    AnchorMustVote,
    MarkContested,
    PollAnchors,
    PollAllIfPassed,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(crate) enum Row {
    Begun,
    Anchored,
    Contested,
    Committing,
    Refused,
    Passed,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    rows: Vec<Row>,
    anchor_votes: bool,
    /// Each is a set of claim replicas.
    holds_anchor: u8,
    lets_commit: u8,
    rival_heard: u8,
    rival_must_poll: bool,
    rival_is_late: bool,
    has_anchor_refused: bool,
    is_commit_sent: bool,
    is_committed: bool,
    /// The rival has called it aborted, or failed a statement before the commit was sent.
    is_doomed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    OwnerClaims(usize, Row),
    RivalClaims { place: usize, is_heard: bool },
    NextNumber(usize),
    RivalAnswers,
    SendCommit,
    Prepare,
}

impl Anchors {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_majority(&self, claim_replicas: u8) -> bool {
        claim_replicas.count_ones() as usize > self.claim_replicas / 2
    }
}

impl Model for Anchors {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let with =
            |anchor_votes| State { rows: vec![Row::Begun; self.claim_replicas], anchor_votes, ..State::default() };
        vec![with(true), with(false)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for place in 0..self.claim_replicas {
            actions.extend([Action::OwnerClaims(place, Row::Anchored), Action::NextNumber(place)]);
            actions.extend([false, true].map(|is_heard| Action::RivalClaims { place, is_heard }));
            actions.extend(state.is_commit_sent.then_some(Action::OwnerClaims(place, Row::Committing)));
        }
        actions.push(if state.is_commit_sent { Action::Prepare } else { Action::SendCommit });
        actions.extend(self.is_majority(state.rival_heard).then_some(Action::RivalAnswers));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::OwnerClaims(place, asked) if matches!(state.rows[place], Row::Begun | Row::Anchored) => {
                next.rows[place] = asked;
                *if asked == Row::Anchored { &mut next.holds_anchor } else { &mut next.lets_commit } |= 1 << place;
            }
            Action::OwnerClaims(..) => return None,
            Action::RivalClaims { place, is_heard } => {
                let (row, must_poll, is_late) = match state.rows[place] {
                    Row::Begun | Row::Refused => (Row::Refused, false, false),
                    Row::Anchored if !self.holds(Rule::MarkContested) => (Row::Anchored, true, false),
                    Row::Anchored | Row::Contested => (Row::Contested, self.holds(Rule::PollAnchors), false),
                    Row::Committing => (Row::Committing, false, true),
                    Row::Passed => (Row::Passed, self.holds(Rule::PollAllIfPassed), true),
                };
                next.rows[place] = row;
                if is_heard {
                    next.rival_heard |= 1 << place;
                    next.rival_must_poll |= must_poll;
                    next.rival_is_late |= is_late;
                }
            }
            Action::NextNumber(place) => next.rows[place] = Row::Passed,
            Action::RivalAnswers => {
                let finds_commit = state.rival_must_poll && state.is_committed && state.anchor_votes;
                next.has_anchor_refused |= state.rival_must_poll && !finds_commit;
                next.is_doomed |= !(state.is_commit_sent && (state.rival_is_late || finds_commit));
            }
            Action::SendCommit => next.is_commit_sent = true,
            Action::Prepare => {
                let is_anchored = (self.is_majority(state.holds_anchor) || !self.holds(Rule::MajorityHoldsAnchor))
                    && (state.anchor_votes || !self.holds(Rule::AnchorMustVote));
                let is_refused = state.anchor_votes && state.has_anchor_refused;
                next.is_committed |= (is_anchored || self.is_majority(state.lets_commit)) && !is_refused;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing commits that a rival has stopped", |_, state: &State| {
                !(state.is_committed && state.is_doomed)
            }),
            Property::sometimes("commits with no claim of its own", |_, state: &State| {
                state.is_committed && state.lets_commit == 0
            }),
        ]
    }
}

#[test]
fn an_anchored_id_has_one_fate() {
    crate::report(Anchors { claim_replicas: 3, without: None });
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [MajorityHoldsAnchor, AnchorMustVote, MarkContested, PollAnchors, PollAllIfPassed] {
        crate::assert_breaks(Anchors { claim_replicas: 3, without: Some(rule) });
    }
}
