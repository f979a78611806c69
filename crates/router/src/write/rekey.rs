//! Updates that change a document's shard key.
//!
//! Invariant: the document is in exactly one place at every snapshot. Its group deletes it and hands back the new
//! version, which the router inserts at its new owner in the same transaction. Outside a transaction the group does
//! nothing, and the router runs the write again in one of its own, as it does a write that must search.

use std::sync::Arc;

use bson::RawBsonRef;
use waybill_catalog::Route;
use waybill_document::{Code, field, trusted};
use waybill_protocol::{Change, Document, Statement, StatementResult};

use super::send::{Round, RunResult};
use crate::error::{Cause, unexpected_reply};
use crate::{Operation, WriteOp};

impl Operation {
    /// Inserts each document that has `Departed`, and leaves in its place the result that the client gets.
    pub(super) async fn deliver(&mut self, route: &Arc<Route>, runs: &mut [RunResult]) -> Result<(), Cause> {
        let mut results: Vec<_> = runs.iter_mut().flat_map(|run| run.results.iter_mut().flatten()).collect();
        // A failure has aborted the transaction in its group, and is about to in the others.
        let mut failed = results.iter().any(|result| matches!(result, StatementResult::Failed(_)));
        let mut round = Round::default();
        for (number, result) in (0..).zip(&mut results) {
            if let StatementResult::Departed { document, result: done } = result {
                let (group, bytes) = (route.owner(trusted(document))?, document.len());
                round.push(group, Statement { number, change: Change::Insert(std::mem::take(document)) }, bytes);
                **result = (**done).clone();
            }
        }
        if failed {
            return Ok(());
        }
        // Its old group has validated it, knowing what it was before.
        let unvalidated = std::mem::replace(&mut self.unvalidated, true);
        let arrivals = self.send_round(route, round, None, true).await;
        self.unvalidated = unvalidated;
        for run in arrivals? {
            let moved = || Cause::new(Code::SnapshotUnavailable, "a collection moved while a shard key was changing");
            let arrived = run.results.ok_or_else(moved)?;
            for (&number, result) in run.numbers.iter().zip(&arrived) {
                if !matches!(result, StatementResult::Done { .. }) {
                    (*results[number as usize], failed) = (result.clone(), true);
                }
            }
            if arrived.len() < run.numbers.len() && !failed {
                return Err(unexpected_reply());
            }
        }
        Ok(())
    }
}

impl WriteOp {
    /// Errs towards yes. A transaction's later statements must wait for such a write, or they could miss its document.
    pub(super) fn may_change_key(&self, route: &Route) -> bool {
        let (WriteOp::Update { update, .. }, Some(key)) = (self, route.shard_key()) else { return false };
        let mut roots = key.paths().filter_map(|path| path.split('.').next()).filter(|root| *root != "_id");
        roots.any(|root| may_write(update, root))
    }
}

fn may_write(statement: &Document, root: &str) -> bool {
    let Some(RawBsonRef::Document(update)) = field(trusted(statement), "u") else { return true };
    let by_operators = update.iter().flatten().next().is_some_and(|(name, _)| name.as_str().starts_with('$'));
    !by_operators || update.as_bytes().windows(root.len()).any(|text| text == root.as_bytes())
}
