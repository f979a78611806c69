//! Whether a retryable statement for a missing collection is a miss or is refused, as the catalog's group chooses it.
//!
//! Invariant: no two copies are told different verdicts, unless a vouching has given up one that had been reported.
//!
//! The first choice comes before any group stores a verdict. A catalog that is vouched for on old disks can forget it while its
//! router is held up, and choose the other, and receipts cannot be taken back. So once the catalog has ever been vouched for, it also
//! has the *last word*: it keeps the first stored verdict that any copy is about to report, and a copy that found the other has none.

use waybill_catalog::SystemCollection;
use waybill_document::Code;
use waybill_protocol::{Change, GroupId, SessionId, Statement, StatementResult, TransactionId};

use super::Writes;
use super::send::Round;
use crate::error::{Cause, unexpected_reply};
use crate::operation::Operation;

/// Sets a last word's number apart from that of the statement's first choice.
const LAST_WORD: u32 = 1 << 31;

/// A statement's error, if it is not simply to match nothing.
type Verdict = Result<(), Cause>;

impl Operation {
    /// Call it before any of these results is reported, or lets its batch go on.
    pub(super) async fn confirm_verdicts<'a>(
        &self,
        results: impl IntoIterator<Item = (u32, &'a StatementResult)>,
    ) -> Result<(), Cause> {
        let found = Vec::from_iter(results.into_iter().filter_map(|(number, it)| Some((number, verdict_in(it)?))));
        let Some(id) = self.retryable_id().filter(|_| !found.is_empty() && self.worker.routes().knows_of_vouching())
        else {
            return Ok(());
        };
        let offers =
            found.iter().map(|(number, verdict)| statement_of(number | LAST_WORD, verdict.clone(), &Change::Miss));
        let chosen = Box::pin(self.choose_verdicts(id, offers.collect())).await?;
        let agree = found.iter().zip(chosen).all(|((_, found), chosen)| found.is_ok() == chosen.is_ok());
        if agree { Ok(()) } else { Err(disputed()) }
    }

    /// For each statement, the first verdict that any copy has offered. It binds no copy that finds a collection.
    pub(super) async fn choose_verdicts(
        &self,
        id: TransactionId,
        offers: Vec<Statement>,
    ) -> Result<Vec<Verdict>, Cause> {
        let (mut round, count) = (Round::default(), offers.len());
        for statement in offers {
            round.push(GroupId::CATALOG, statement, 0);
        }
        let nothing = self.worker.routes().system(SystemCollection::Nothing);
        let id = TransactionId { session: shadow_of(id.session), ..id };
        let run = self.on_its_behalf().send_round(&nothing, round, Some(id), false).await?.pop();
        let receipts = run.and_then(|run| run.results).filter(|it| it.len() == count).ok_or_else(unexpected_reply)?;
        let chosen = |receipt: &StatementResult| match receipt {
            // It is full, and has stored nothing.
            StatementResult::Failed(cause) => Err(cause.clone()),
            receipt => verdict_in(receipt).ok_or_else(unexpected_reply),
        };
        receipts.iter().map(chosen).collect()
    }
}

impl Writes {
    /// For a statement that one group has as refused and another as a miss. Either may have been reported, and a second vouching
    /// may have given up the last word.
    pub(super) async fn check_chosen_once(&self) -> Result<(), Cause> {
        // This router may not have heard from the catalog since.
        self.load_groups().await?;
        if self.routes().knows_of_vouching() { Err(disputed()) } else { Ok(()) }
    }
}

fn disputed() -> Cause {
    let message = "copies of this write disagree on whether it was refused, since the catalog was vouched for";
    Cause::new(Code::OutcomeUnknown, message)
}

/// The session under which the catalog's group keeps this one's verdicts, for the same user. Under its own, a miss that was
/// chosen and never stored would count as a commit. That group is never removed, so no kept ledger has a namesake of it.
fn shadow_of(session: SessionId) -> SessionId {
    session.kept_for(GroupId::CATALOG).with_tag(session.tag())
}

pub(super) fn statements_of(first: u32, verdicts: Vec<Verdict>, miss: &Change) -> Vec<Statement> {
    (first..).zip(verdicts).map(|(number, verdict)| statement_of(number, verdict, miss)).collect()
}

fn statement_of(number: u32, verdict: Verdict, miss: &Change) -> Statement {
    Statement { number, change: verdict.map_or_else(Change::Fail, |()| miss.clone()), digest: None }
}

/// If the receipt is of a kind that a write to a missing collection leaves.
pub(super) fn verdict_in(receipt: &StatementResult) -> Option<Verdict> {
    match receipt {
        StatementResult::Missed | StatementResult::TentativeMiss => Some(Ok(())),
        StatementResult::Refused(cause) => Some(Err(cause.clone())),
        _ => None,
    }
}
