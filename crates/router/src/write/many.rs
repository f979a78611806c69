//! `updateMany` and `deleteMany`: one read of the matching `_id`s, then a statement for each, which checks the filter
//! again. Outside a transaction each commits alone, and no document is written twice, whatever fails over.

use std::collections::VecDeque;
use std::sync::Arc;

use waybill_catalog::Route;
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, GroupId, Query, Statement, StatementResult, Yield};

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

        let (mut total, mut route) = (Applied::default(), route.clone());
        loop {
            let (mut ids, mut bytes) = (Vec::new(), 0);
            while Round::has_room(ids.len(), bytes) {
                let next = if found.is_empty() { scan.next(self).await? } else { found.pop_front() };
                let Some((_, id)) = next else { break };
                bytes += write.bytes() + id.len();
                ids.push(id);
            }
            if ids.is_empty() {
                break;
            }
            // A statement that follows its range to another group keeps its number, and so meets its receipt there.
            let lent = self.transaction().is_none().then(|| self.worker.lend_id());
            let mut numbers: Vec<_> = (0..ids.len() as u32).collect();
            while !numbers.is_empty() {
                let mut round = Round::default();
                for number in numbers.drain(..) {
                    let id = &ids[number as usize];
                    let group = owner(&route, id).ok_or_else(|| scan.interrupted(self))?;
                    round.push(group, Statement { number, change: write.change(Some(id.clone()), None) }, 0);
                }
                for run in self.send_round(&route, round, lent.as_ref().map(|lent| lent.id), true).await? {
                    let Some(mut results) = run.results.map(Vec::into_iter) else {
                        numbers.extend(run.numbers);
                        continue;
                    };
                    for number in run.numbers {
                        let result = match (results.next(), &lent) {
                            // A change of shard key stopped the run here.
                            (None | Some(StatementResult::SearchTooLong), Some(lent)) => {
                                let found = (run.group, ids[number as usize].clone());
                                Fault::unless_moved(
                                    self.write_as_transaction(&route, write, (lent.id, number), found).await,
                                )?
                            }
                            (result, _) => Some(result.ok_or_else(unexpected_reply)?),
                        };
                        let Some(result) = result else {
                            numbers.push(number);
                            continue;
                        };
                        let applied = Applied::from_result(result)?;
                        total.matched += applied.matched;
                        total.modified += applied.modified;
                    }
                }
                if !numbers.is_empty() {
                    let later = self.worker.route_after(&route).await?;
                    route = later
                        .filter(|later| later.entry().id == route.entry().id)
                        .ok_or_else(|| scan.interrupted(self))?;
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

/// Unknown for a document that was found before its collection was sharded, once ranges have moved.
fn owner(route: &Route, id: &Document) -> Option<GroupId> {
    match (trusted(id).get_binary("key"), route.groups()) {
        (Ok(key), _) => Some(route.owner_of_key(key.bytes)),
        (_, &[group]) => Some(group),
        _ => None,
    }
}
