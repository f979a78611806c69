//! One batch of a standby's follower, beside a promotion and a reader. The follower and its router may stall at any step, for any time.
//!
//! The batch is a transaction across the catalog, which has the checkpoint, and two groups. `commit` shows that such a transaction has one
//! outcome, so a decision here is only its arrival at a group. The follower also has one change of a definition on its way.

use stateright::{Model, Property};

const CATALOG: usize = 0;
const GROUPS: usize = 3;

#[derive(Debug)]
pub(crate) struct Standby {
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    GroupsJudgeStatements,
    ChangeAbortsOpen,
    CheckpointIsInBatch,
    ReadsAwaitPrepared,
    CatalogJudgesDefinitions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Part {
    #[default]
    Unsent,
    Open,
    Prepared,
    Committed,
    Refused,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    parts: [Part; GROUPS],
    /// The follower has had an answer from every group, and has asked to commit.
    is_committing: bool,
    is_fenced: [bool; GROUPS],
    /// Only if the checkpoint is written apart from the batch.
    has_checkpoint: bool,
    /// Whether the time that the promotion has printed includes the batch.
    printed: Option<bool>,
    /// Its router has found the follower unfenced.
    is_definition_checked: bool,
    is_defined_late: bool,
    has_seen_batch: bool,
    has_gone_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Statement(usize),
    AskToCommit,
    Prepare(usize),
    /// Another router settles the transaction, and a group that has not voted refuses it.
    Poll(usize),
    Decide(usize),
    WriteCheckpoint,
    Fence(usize),
    Print,
    CheckDefinition,
    Define,
    Read(usize),
}

impl Standby {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// What a read finds of the batch in that group. Nothing while it must wait.
    fn read(&self, state: &State, group: usize) -> Option<bool> {
        let part = state.parts[group];
        (part != Part::Prepared || !self.holds(Rule::ReadsAwaitPrepared)).then_some(part == Part::Committed)
    }
}

impl State {
    fn has_committed(&self) -> bool {
        self.parts.iter().all(|part| matches!(part, Part::Prepared | Part::Committed))
    }
}

impl Model for Standby {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([AskToCommit, WriteCheckpoint, Print, CheckDefinition, Define]);
        (0..GROUPS)
            .for_each(|group| actions.extend([Statement, Prepare, Poll, Decide, Fence, Read].map(|it| it(group))));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, parts) = (state.clone(), state.parts);
        match action {
            Action::Statement(group) if parts[group] == Part::Unsent => {
                let is_refused = state.is_fenced[group] && self.holds(Rule::GroupsJudgeStatements);
                next.parts[group] = if is_refused { Part::Refused } else { Part::Open };
            }
            Action::AskToCommit if parts == [Part::Open; GROUPS] => next.is_committing = true,
            Action::Prepare(group) if state.is_committing && parts[group] == Part::Open => {
                next.parts[group] = Part::Prepared
            }
            Action::Poll(group) if parts[group] == Part::Open => next.parts[group] = Part::Refused,
            Action::Decide(group) if parts[group] == Part::Prepared && state.has_committed() => {
                next.parts[group] = Part::Committed
            }
            Action::Decide(group) if parts[group] == Part::Prepared && parts.contains(&Part::Refused) => {
                next.parts[group] = Part::Refused
            }
            Action::WriteCheckpoint if state.has_committed() && !state.is_fenced[CATALOG] => next.has_checkpoint = true,
            Action::Fence(group) if group == CATALOG || state.is_fenced[CATALOG] => {
                next.is_fenced[group] = true;
                if parts[group] == Part::Open && !state.is_fenced[group] && self.holds(Rule::ChangeAbortsOpen) {
                    next.parts[group] = Part::Refused;
                }
            }
            Action::Print if state.is_fenced == [true; GROUPS] && state.printed.is_none() => {
                let is_in_batch = self.holds(Rule::CheckpointIsInBatch);
                next.printed = Some(if is_in_batch { self.read(state, CATALOG)? } else { state.has_checkpoint });
            }
            Action::CheckDefinition if !state.is_fenced[CATALOG] => next.is_definition_checked = true,
            Action::Define if state.is_definition_checked => {
                let is_refused = state.is_fenced[CATALOG] && self.holds(Rule::CatalogJudgesDefinitions);
                next.is_defined_late |= !is_refused && state.printed.is_some();
            }
            Action::Read(group) => {
                let sees = self.read(state, group)?;
                (next.has_seen_batch, next.has_gone_back) =
                    (state.has_seen_batch || sees, state.has_gone_back || state.has_seen_batch && !sees);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("it holds the printed time", |_, state: &State| {
                state.printed.is_none_or(|has_batch| has_batch == state.has_committed())
            }),
            Property::always("nothing is defined after the promotion", |_, state: &State| !state.is_defined_late),
            Property::always("a reader never goes back", |_, state: &State| !state.has_gone_back),
            Property::sometimes("a half-applied batch is discarded", |_, state: &State| {
                state.printed == Some(false) && state.parts.contains(&Part::Prepared)
            }),
            Property::sometimes("one that was being decided is kept", |_, state: &State| {
                state.printed == Some(true) && state.parts.contains(&Part::Prepared)
            }),
        ]
    }
}

#[test]
fn a_promotion_keeps_a_batch_whole_or_not_at_all() {
    crate::report(Standby { without: None });
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in
        [GroupsJudgeStatements, ChangeAbortsOpen, CheckpointIsInBatch, ReadsAwaitPrepared, CatalogJudgesDefinitions]
    {
        crate::assert_breaks(Standby { without: Some(rule) });
    }
}
