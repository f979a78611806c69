//! A retryable write that carries its own claim to a cluster's only group, while a second group is added and takes claim replicas from it.
//!
//! The router still believes that the first group has all five, and any copy of the write may arrive at any time. The write may wait for
//! a lock after its claim is ruled on. The primary may fall, and lose any tail of its log that is not majority-committed. A transaction
//! in the second group claims the same number, wherever the claim replicas are.

use stateright::{Model, Property};

const CLAIM_REPLICAS: usize = 5;
const MAJORITY: usize = 3;

#[derive(Debug)]
pub(crate) struct ClaimingWrites {
    /// How many claim replicas may move.
    pub(crate) moves_max: usize,
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    RefusalStopsTheWrite,
    AllMustBeOpen,
    ClaimPrecedesTheWrite,
    ListOnlyWhatIsCommitted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Holder {
    #[default]
    Nobody,
    Write,
    Transaction,
}

/// The first group's rows, as of one place in its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Rows {
    holders: [Holder; CLAIM_REPLICAS],
    /// The claim replicas before this one are closed.
    closed: usize,
    has_write: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    committed: Rows,
    /// After each step that is staged and not yet majority-committed.
    staged: Vec<Rows>,
    /// A copy of the write has been granted its number, and has yet to run.
    is_parked: bool,
    /// The rows of the claim replicas that have opened in the second group.
    moved: Vec<Holder>,
    transaction_grants: [bool; CLAIM_REPLICAS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    WriteArrives,
    WriteRuns,
    Commit,
    FailOver,
    Close,
    Open,
    RuleOnTransaction(usize),
    HearGrant(usize),
}

impl State {
    fn latest(&self) -> Rows {
        *self.staged.last().unwrap_or(&self.committed)
    }

    fn stage(&mut self, change: impl FnOnce(&mut Rows)) {
        let mut rows = self.latest();
        change(&mut rows);
        self.staged.extend((rows != self.latest()).then_some(rows));
    }

    /// What a claim replica has for good, wherever it is.
    fn holder(&self, claim_replica: usize) -> Holder {
        *self.moved.get(claim_replica).unwrap_or(&self.committed.holders[claim_replica])
    }
}

impl Rows {
    fn grant_to_write(&mut self) {
        self.holders[self.closed..].iter_mut().filter(|it| **it == Holder::Nobody).for_each(|it| *it = Holder::Write);
    }
}

impl ClaimingWrites {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for ClaimingWrites {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([WriteArrives, WriteRuns, Commit, FailOver, Close, Open]);
        actions.extend((0..CLAIM_REPLICAS).flat_map(|it| [RuleOnTransaction(it), HearGrant(it)]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, latest, when) = (state.clone(), state.latest(), |is_so: bool| is_so.then_some(()));
        match action {
            Action::WriteArrives => {
                let is_refused = latest.holders[latest.closed..].contains(&Holder::Transaction);
                next.is_parked |= (!is_refused || !self.holds(Rule::RefusalStopsTheWrite))
                    && (latest.closed == 0 || !self.holds(Rule::AllMustBeOpen));
                if self.holds(Rule::ClaimPrecedesTheWrite) {
                    next.stage(Rows::grant_to_write);
                }
            }
            Action::WriteRuns => {
                when(std::mem::take(&mut next.is_parked))?;
                next.stage(|rows| rows.has_write = true);
                next.stage(Rows::grant_to_write);
            }
            Action::Commit => {
                when(!state.staged.is_empty())?;
                next.committed = next.staged.remove(0);
            }
            Action::FailOver => (next.staged, next.is_parked) = (Vec::new(), false),
            Action::Close => {
                when(latest.closed < self.moves_max && latest.closed == state.moved.len())?;
                next.stage(|rows| rows.closed += 1);
            }
            Action::Open => {
                let listed = if self.holds(Rule::ListOnlyWhatIsCommitted) { state.committed } else { latest };
                when(listed.closed > state.moved.len())?;
                next.moved.push(listed.holders[state.moved.len()]);
            }
            Action::RuleOnTransaction(it) if it < state.moved.len() => {
                when(state.moved[it] == Holder::Nobody)?;
                next.moved[it] = Holder::Transaction;
            }
            Action::RuleOnTransaction(it) => {
                when(it >= latest.closed && latest.holders[it] == Holder::Nobody)?;
                next.stage(|rows| rows.holders[it] = Holder::Transaction);
            }
            Action::HearGrant(it) => {
                when(state.holder(it) == Holder::Transaction)?;
                next.transaction_grants[it] = true;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a number takes effect once", |_, state: &State| {
                !state.committed.has_write || state.transaction_grants.iter().filter(|&&it| it).count() < MAJORITY
            }),
            Property::always("every claim replica has the number of a write that has run", |_, state: &State| {
                !state.committed.has_write || (0..CLAIM_REPLICAS).all(|it| state.holder(it) == Holder::Write)
            }),
            Property::sometimes("a write runs after its claim has moved", |_, state: &State| {
                !state.committed.has_write && state.latest().has_write && !state.moved.is_empty()
            }),
        ]
    }
}

#[test]
fn a_write_may_carry_its_claim_while_a_group_is_added() {
    crate::report(ClaimingWrites { moves_max: 3, without: None });
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [RefusalStopsTheWrite, AllMustBeOpen, ClaimPrecedesTheWrite, ListOnlyWhatIsCommitted] {
        crate::assert_breaks(ClaimingWrites { moves_max: 3, without: Some(rule) });
    }
}
