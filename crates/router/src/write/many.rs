//! `updateMany` and `deleteMany`: one read of the matching `_id`s, then a statement for each, which checks the filter
//! again. Outside a transaction each commits alone, and no document is written twice, whatever fails over.

use std::collections::VecDeque;
use std::sync::Arc;

use waybill_catalog::Route;
use waybill_document::Code;
use waybill_protocol::{Query, Statement, StatementResult, Yield};

use super::send::Round;
use crate::error::{Cause, Fault, unexpected_reply};
use crate::read::{Scan, ScanPlan};
use crate::{Applied, Operation, WriteOp};

const TRANSACTION_DOCUMENTS_MAX: usize = 1_000_000;

impl Operation {
    /// `None` if it is an upsert that matched nothing. It is then no longer `multi`, and must be run again.
    pub(super) async fn write_many(
        &mut self,
        route: &Arc<Route>,
        write: &mut WriteOp,
    ) -> Result<Option<Applied>, Fault> {
        if self.retryable_id().is_some() {
            return Err(
                Cause::new(Code::InvalidOptions, "Cannot use retryable writes with multi=true or limit=0").into()
            );
        }
        write.check()?;
        let query = Query { sort: None, ..write.query().ok_or_else(unexpected_reply)?.clone() };
        let mut scan = Scan::open(self, route.clone(), ScanPlan::whole(query, Yield::Ids)).await?;

        // A transaction sees its own writes, so a scan that was still going could meet a document again.
        let mut found = VecDeque::new();
        while self.transaction().is_some()
            && let Some(id) = scan.next(self).await?
        {
            found.push_back(id);
            if found.len() > TRANSACTION_DOCUMENTS_MAX {
                let message = format!("a write in a transaction may match {TRANSACTION_DOCUMENTS_MAX} documents");
                return Err(Cause::new(Code::TransactionTooLarge, message).into());
            }
        }

        let mut total = Applied::default();
        loop {
            let (mut round, mut ids) = (Round::default(), Vec::new());
            for number in 0.. {
                let next = if found.is_empty() { scan.next(self).await? } else { found.pop_front() };
                let Some((group, id)) = next else { break };
                let bytes = write.bytes() + id.len();
                ids.push(id.clone());
                round.push(group, Statement { number, change: write.change(Some(id), None) }, bytes);
                if round.is_full() {
                    break;
                }
            }
            if round.is_empty() {
                break;
            }
            for run in self.send_round(route, round, None, true).await? {
                let mut results = run.results.ok_or_else(|| scan.interrupted(self))?.into_iter();
                for number in run.numbers {
                    let result = match results.next() {
                        // A change of shard key stopped the run here.
                        None | Some(StatementResult::SearchTooLong) if self.transaction().is_none() => {
                            let found = (run.group, ids[number as usize].clone());
                            let result = Fault::unless_moved(self.write_as_transaction(route, write, found).await)?;
                            result.ok_or_else(|| scan.interrupted(self))?
                        }
                        result => result.ok_or_else(unexpected_reply)?,
                    };
                    let applied = Applied::from_result(result)?;
                    total.matched += applied.matched;
                    total.modified += applied.modified;
                }
            }
        }
        if let (0, WriteOp::Update { upsert: true, multi, .. }) = (total.matched, write) {
            *multi = false;
            return Ok(None);
        }
        Ok(Some(total))
    }
}
