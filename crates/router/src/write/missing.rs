//! Retryable writes to a collection that does not exist.
//!
//! Invariant: a write that was told "no match" never takes effect. A late copy of it could find the collection made, in
//! any group, so every group is given its receipt first: the write is run there against a collection that is always
//! empty. If a copy has run already, its group answers from that receipt instead.
//!
//! Nor does a copy of an insert that has run make its collection again. The groups of the name's last collection are asked
//! for its receipt first, and the new entry is stored only over the one that named those groups.

use std::collections::BTreeMap;
use std::ops::Range;

use bson::rawdoc;
use waybill_catalog::{Stage, Standing, SystemCollection, check_namespace};
use waybill_protocol::{Change, GroupId, Query, Reply, Request, Statement, StatementResult, Target, TransactionId};

use super::send::Round;
use crate::Operation;
use crate::ddl::{IfProvisional, check_not_view};
use crate::error::{Cause, unexpected_reply};

impl Operation {
    /// Returns a result for each of these statements.
    pub(super) async fn record_misses(&mut self, numbers: Range<u32>) -> Result<Vec<StatementResult>, Cause> {
        let query = Query { filter: rawdoc! { "_id": 0 }.into_bytes().into(), sort: None, hint: None };
        let change = Change::Delete { target: Target { query, only: None }, image: false };
        let mut round = Round::default();
        for group in self.worker.load_groups().await?.iter().filter(|group| group.standing != Standing::Closing) {
            numbers.clone().for_each(|number| round.push(group.id, Statement { number, change: change.clone() }, 0));
        }
        let nothing = self.worker.process().routes.system(SystemCollection::Nothing);
        let mut results = vec![StatementResult::NO_MATCH; numbers.len()];
        for run in self.send_round(&nothing, round, self.retryable_id(), false).await? {
            for (result, answered) in results.iter_mut().zip(run.results.ok_or_else(unexpected_reply)?) {
                keep_better(result, answered);
            }
        }
        Ok(results)
    }

    /// The receipts of these statements, from the first on, for as long as each has one. If the first has none, it tries
    /// once to make the collection.
    pub(super) async fn recall_or_create(
        &self,
        namespace: &str,
        id: TransactionId,
        numbers: Range<u32>,
    ) -> Result<Vec<StatementResult>, Cause> {
        check_namespace(namespace)?;
        let _loading = self.worker.await_other_load(namespace).await;
        let found = self.worker.load_or_vacancy(namespace, IfProvisional::Use).await?;
        if found.entry().stage != Stage::Dropped {
            return Ok(Vec::new());
        }
        check_not_view(found.entry())?;
        let mut holders = found.entry().layout.receipt_holders();
        holders.retain(|&group| group != GroupId::CATALOG);
        let request = Request::ListReceipts { id, first: numbers.start, end: numbers.end };
        let mut calls = self.worker.call_each(&holders, |_| request.clone());
        let (mut kept, mut refused) = (BTreeMap::new(), None);
        while let Some((_, answer)) = calls.next().await {
            let Reply::Receipts { receipts, refusal } = answer.reply()? else { return Err(unexpected_reply()) };
            for (number, receipt) in receipts {
                keep_better(kept.entry(number).or_insert(StatementResult::NO_MATCH), receipt);
            }
            refused = refused.or(refusal);
        }
        let results: Vec<_> = numbers.map_while(|number| kept.remove(&number)).collect();
        if results.is_empty() {
            refused.map_or(Ok(()), Err)?;
            self.check_receipts_reach(&found)?;
            self.worker.create_over(found.entry(), &Ok).await?;
        }
        Ok(results)
    }
}

/// Of two groups' results for one statement, keeps that of the group which ran it on a document.
fn keep_better(result: &mut StatementResult, other: StatementResult) {
    let is_applied = matches!(result, StatementResult::Done { .. }) && *result != StatementResult::NO_MATCH;
    if other != StatementResult::NO_MATCH && !is_applied {
        *result = other;
    }
}
