//! Sending a round of writes outside any transaction.
//!
//! Invariant: each request has an ID, and its documents' entries in global indexes are posted before they are written.

use std::sync::Arc;

use futures::future::try_join;
use smallvec::smallvec;
use waybill_catalog::{Groups, Route};
use waybill_protocol::{
    Change, Gain, GroupId, Rule, SessionId, StatementResult, TransactionId, Write, WriteScope, Written,
};

use super::Writes;
use super::send::{Round, RunResult, Runs, note_posted};
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::Operation;
use crate::runtime::{rarely, try_join_all};

/// An update that needs a different entry each time, as with `$currentDate`, is run in a transaction instead.
const REFUSALS_MAX: u32 = 2;

/// The next number of one of the router's own sessions, which nothing else uses until this is dropped: a group takes
/// a session's higher number to mean that its lower ones are over.
pub(super) struct LentId {
    worker: Writes,
    pub(super) id: TransactionId,
}

impl Operation {
    /// The statements go under `id`, or under a lent one.
    pub(super) async fn send_alone(
        &mut self,
        route: &Arc<Route>,
        round: Round,
        id: Option<TransactionId>,
        ordered: bool,
    ) -> Result<Runs<RunResult>, Cause> {
        // Under a lent ID, the numbers are not the client's.
        let (digests, mut lent) = (&id.map(|_| self.digests.clone()).unwrap_or_default(), None);
        let id = id.unwrap_or_else(|| lent.insert(self.worker.lend_id()).id);
        let needed = round.postings(route);
        let mut postings = needed.concat();
        if !postings.is_empty() && Rule::PostBeforeInserting.holds() {
            let posted = rarely(|| self.poster.post(self, route, std::mem::take(&mut postings))).await;
            if Fault::unless_moved(posted)?.is_none() {
                return Ok(round.into_runs().iter().map(|(group, run)| RunResult::unsent(*group, run)).collect());
            }
        }
        let (this, runs) = (&*self, round.into_runs());
        this.settle_write_claim_unless_only(id, &Groups::from_iter(runs.iter().map(|(group, _)| *group))).await?;
        let mut requests = runs.into_iter().zip(needed).map(|(mut run, needed)| async move {
            let (group, numbers) = (run.0, run.1.iter().map(|statement| statement.number).collect());
            digests.attach(&mut run.1);
            let scope = this.scope_alone(id, group);
            let write = this.new_write(route, run, scope, ordered, &needed);
            let answer = match route.spanning_indexes() {
                [] => this.ask_write(route, group, write).await,
                _ => rarely(|| this.clear_and_ask(route, group, write)).await,
            };
            let written = match answer {
                Ok((_, written)) if written.unposted.is_empty() => Ok(written),
                Ok((write, written)) => rarely(|| this.post_and_go_on(route, group, write, written)).await,
                Err(fault) => Err(fault),
            };
            let mut run = RunResult::new(group, numbers, Fault::unless_moved(written)?, false);
            for (&number, result) in run.numbers.iter().zip(run.results.iter_mut().flatten()) {
                digests.open(number, result)?;
            }
            Ok::<_, Cause>(run)
        });
        let runs = match requests.len() {
            // Only while `Rule::PostBeforeInserting` is switched off.
            _ if !postings.is_empty() => {
                rarely(|| try_join(try_join_all(&mut requests), this.post_beside(route, postings))).await?.0.into()
            }
            1 => smallvec![requests.next().expect("there is one").await?],
            _ => try_join_all(&mut requests).await?.into(),
        };
        drop(requests);
        self.deliver_departures(route, runs).await
    }

    async fn clear_and_ask(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        mut write: Write,
    ) -> Result<(Write, Written), Fault> {
        self.clear_inserts(route, group, &mut write).await?;
        self.ask_write(route, group, write).await
    }

    /// For a write that has stopped at a statement whose entries had not been posted, or whose gains had not been cleared.
    async fn post_and_go_on(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        mut write: Write,
        mut written: Written,
    ) -> Result<Written, Fault> {
        let (mut results, mut refusals) = (Vec::new(), 0);
        loop {
            refusals = if written.results.is_empty() { refusals + 1 } else { 1 };
            write.statements.drain(..written.results.len().min(write.statements.len()));
            results.append(&mut written.results);
            let mut postings = std::mem::take(&mut written.unposted);
            let gains = Vec::from_iter(Gain::take_reported(&mut postings).into_iter().map(|(_, gain)| gain));
            match write.statements.first().map(|statement| &statement.change) {
                _ if postings.is_empty() && gains.is_empty() => break,
                None => return Err(unexpected_reply().into()),
                Some(Change::Update { .. }) if refusals >= REFUSALS_MAX => {
                    results.push(StatementResult::SearchTooLong);
                    break;
                }
                Some(_) => note_posted(&mut write, &postings),
            }
            self.poster.post(self, route, postings).await?;
            self.clear_for(route, group, &mut write, gains, refusals).await?;
            if let WriteScope::Alone { floor, .. } | WriteScope::Cleared { floor, .. } = &mut write.scope
                && Rule::WriteAbovePosting.holds()
            {
                *floor = self.worker.floor();
            }
            (write, written) = self.ask_write(route, group, write).await?;
        }
        Ok(Written { results, ..written })
    }
}

impl Writes {
    pub(super) fn lend_id(&self) -> LentId {
        let spare = self.local().spare_ids.borrow_mut().pop();
        let last = spare.unwrap_or_else(|| {
            let session = SessionId((u128::from(self.random()) << 64 | u128::from(self.random())).to_be_bytes());
            TransactionId { session, number: 0 }
        });
        LentId { worker: self.clone(), id: TransactionId { number: last.number + 1, ..last } }
    }
}

impl Drop for LentId {
    fn drop(&mut self) {
        self.worker.local().spare_ids.borrow_mut().push(self.id);
    }
}
