//! The claims that give one transaction ID one fate, however many routers hear of it.
//!
//! A claim, once sent, may reach any claim replica any number of times or never, and any reply may be lost. A claim replica is taken to be
//! one durable row, which `group` and `claim_replicas` justify. What follows a prepare is left to `commit`.

use stateright::{Model, Property};

#[derive(Debug)]
pub(crate) struct Claims {
    pub(crate) claim_replicas: usize,
    pub(crate) routers: &'static [Errand],
    pub(crate) without: Option<Rule>,
}

/// What a client has sent to one router.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Errand {
    Start,
    /// A later statement, or an abort.
    Stray,
    /// The start of a transaction under the session's next number.
    NextNumber,
    /// A retryable write under the session's next number.
    NextWrite,
    /// A retryable write under the same number, which hears from a majority.
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    ClaimToStart,
    ClaimToCommit,
    RivalHearsMajority,
    RivalSpoilsRow,
    RefusalIsFinal,
    CommittingIsFinal,
    NoLabelIfCommitting,
    NoLabelIfPassed,
    /// A claim replica that goes on to a later write still knows whether it gave the number to a transaction, or to a rival.
    RememberTransactions,
    /// If it did not, it gives the number to a write alone.
    OvertakenIsForWrites,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Row {
    Blank,
    Begun(usize),
    Committing(usize),
    Refused,
    Passed,
    /// Passed by retryable writes alone, and never granted to anything else.
    Overtaken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum ClaimResult {
    Granted,
    Refused,
    Passed,
    Committing,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Router {
    /// The claim replicas that have answered its present claim, and the gravest of their claim results. Absent once it has answered its client.
    asking: Option<(u8, ClaimResult)>,
    /// It has run a statement, and may send its second claim.
    has_run: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(crate) struct State {
    rows: Vec<Row>,
    routers: Vec<Router>,
    is_commit_begun: bool,
    /// Some statement had failed by the time that the commit began.
    has_failed_early: bool,
    is_labelled_transient: bool,
    is_prepared: bool,
    is_written: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Deliver {
    router: usize,
    claim_replica: usize,
    is_committing: bool,
    is_heard: bool,
}

const UNANSWERED: Option<(u8, ClaimResult)> = Some((0, ClaimResult::Granted));

impl Claims {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn rule(&self, row: Row, router: usize, is_committing: bool) -> (Row, ClaimResult) {
        let granted = (if is_committing { Row::Committing(router) } else { Row::Begun(router) }, ClaimResult::Granted);
        match row {
            Row::Overtaken if self.routers[router] == Errand::Write => (row, ClaimResult::Granted),
            Row::Overtaken if !self.holds(Rule::OvertakenIsForWrites) => granted,
            Row::Passed | Row::Overtaken => (row, ClaimResult::Passed),
            Row::Blank => granted,
            Row::Begun(holder) if holder == router => granted,
            Row::Committing(holder) if holder == router && !self.holds(Rule::CommittingIsFinal) => granted,
            Row::Committing(holder) if holder == router => (row, ClaimResult::Granted),
            Row::Committing(_) => (row, ClaimResult::Committing),
            Row::Begun(_) if !self.holds(Rule::RivalSpoilsRow) => (row, ClaimResult::Refused),
            Row::Refused if !self.holds(Rule::RefusalIsFinal) => granted,
            Row::Begun(_) | Row::Refused => (Row::Refused, ClaimResult::Refused),
        }
    }

    fn overtake(&self, row: Row) -> Row {
        let has_met_only_writes = match row {
            Row::Blank | Row::Overtaken => true,
            Row::Committing(holder) => self.routers[holder] == Errand::Write,
            Row::Begun(_) | Row::Refused | Row::Passed => false,
        };
        if has_met_only_writes || !self.holds(Rule::RememberTransactions) { Row::Overtaken } else { Row::Passed }
    }

    fn hear(&self, state: &mut State, router: usize, claim_replica: usize, claim_result: ClaimResult) -> Option<()> {
        let (errand, own) = (self.routers[router], &mut state.routers[router]);
        let (heard, gravest) = own.asking.filter(|(heard, _)| heard & 1 << claim_replica == 0)?;
        let (heard, gravest) = (heard | 1 << claim_replica, gravest.max(claim_result));
        let skipped = if own.has_run { Rule::ClaimToCommit } else { Rule::ClaimToStart };
        let gravest = if errand == Errand::Start && !self.holds(skipped) { ClaimResult::Granted } else { gravest };
        let has_won = errand == Errand::Start && gravest == ClaimResult::Granted;
        if heard.count_ones() as usize <= self.claim_replicas / 2 && (has_won || self.holds(Rule::RivalHearsMajority)) {
            own.asking = Some((heard, gravest));
            return Some(());
        }
        own.asking = None;
        if errand == Errand::Write {
            state.is_written = gravest == ClaimResult::Granted;
            return Some(());
        }
        match (own.has_run, has_won) {
            (false, true) => (own.has_run, own.asking) = (true, UNANSWERED),
            (true, true) => state.is_prepared = true,
            (true, false) => state.is_labelled_transient = true,
            (false, false) => {
                state.has_failed_early |= !state.is_commit_begun;
                state.is_labelled_transient |= match gravest {
                    ClaimResult::Committing => !self.holds(Rule::NoLabelIfCommitting),
                    ClaimResult::Passed => !self.holds(Rule::NoLabelIfPassed),
                    ClaimResult::Granted | ClaimResult::Refused => true,
                };
            }
        }
        Some(())
    }
}

impl Model for Claims {
    type State = State;
    type Action = Deliver;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            rows: vec![Row::Blank; self.claim_replicas],
            routers: vec![Router { asking: UNANSWERED, has_run: false }; self.routers.len()],
            is_commit_begun: false,
            has_failed_early: false,
            is_labelled_transient: false,
            is_prepared: false,
            is_written: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Deliver>) {
        for (router, own) in state.routers.iter().enumerate() {
            for claim_replica in 0..self.claim_replicas {
                let deliver = |is_committing, is_heard| Deliver { router, claim_replica, is_committing, is_heard };
                actions.extend([deliver(false, false), deliver(own.has_run, true)]);
                actions.extend(own.has_run.then_some(deliver(true, false)));
            }
        }
    }

    fn next_state(
        &self,
        state: &State,
        Deliver { router, claim_replica, is_committing, is_heard }: Deliver,
    ) -> Option<State> {
        let mut state = state.clone();
        if let errand @ (Errand::NextNumber | Errand::NextWrite) = self.routers[router] {
            state.rows[claim_replica] =
                if errand == Errand::NextWrite { self.overtake(state.rows[claim_replica]) } else { Row::Passed };
            return Some(state);
        }
        let is_write = self.routers[router] == Errand::Write;
        let (row, claim_result) = self.rule(state.rows[claim_replica], router, is_committing || is_write);
        state.rows[claim_replica] = row;
        state.is_commit_begun |= is_committing;
        if is_heard {
            self.hear(&mut state, router, claim_replica, claim_result)?;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("at most one attempt runs", |_, state: &State| {
                state.routers.iter().filter(|router| router.has_run).count() + usize::from(state.is_written) <= 1
            }),
            Property::always("a failed statement stops the commit", |_, state: &State| {
                !(state.is_prepared && state.has_failed_early)
            }),
            Property::always("the transient label is true", |_, state: &State| {
                !((state.is_prepared || state.is_written) && state.is_labelled_transient)
            }),
            Property::sometimes("commits though a seat has refused it", |_, state: &State| {
                state.is_prepared && state.rows.contains(&Row::Refused)
            }),
        ]
    }
}

pub(crate) const EVERY_ERRAND: &[Errand] = &[Errand::Start, Errand::Start, Errand::Stray, Errand::NextNumber];

pub(crate) const WITH_WRITES: &[Errand] = &[Errand::Start, Errand::Write, Errand::NextWrite, Errand::Stray];

#[test]
fn an_id_has_one_fate() {
    crate::report(Claims { claim_replicas: 3, routers: EVERY_ERRAND, without: None });
    crate::report(Claims { claim_replicas: 3, routers: &[Errand::Start, Errand::Stray, Errand::Write], without: None });
    crate::report(Claims { claim_replicas: 3, routers: WITH_WRITES, without: None });
    let overtaken_by_both = &[Errand::Start, Errand::Write, Errand::NextWrite, Errand::NextNumber];
    crate::report(Claims { claim_replicas: 3, routers: overtaken_by_both, without: None });
    crate::report(Claims { claim_replicas: 5, routers: &[Errand::Start, Errand::Start], without: None });
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::ClaimToStart,
        Rule::ClaimToCommit,
        Rule::RivalHearsMajority,
        Rule::RivalSpoilsRow,
        Rule::RefusalIsFinal,
        Rule::CommittingIsFinal,
        Rule::NoLabelIfCommitting,
        Rule::NoLabelIfPassed,
    ] {
        crate::assert_breaks(Claims { claim_replicas: 3, routers: EVERY_ERRAND, without: Some(rule) });
    }
    for rule in [Rule::RememberTransactions, Rule::OvertakenIsForWrites] {
        crate::assert_breaks(Claims { claim_replicas: 3, routers: WITH_WRITES, without: Some(rule) });
    }
}
