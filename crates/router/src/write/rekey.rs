//! Updates that change a document's shard key.
//!
//! Invariant: the document is in exactly one place at every snapshot. Its group deletes it and hands back the new
//! version, which the router inserts at its new owner in the same transaction. Outside a transaction the group does
//! nothing, and the router runs the write again in one of its own, as it does a write that must search.

use std::collections::BTreeMap;
use std::sync::Arc;

use bson::RawBsonRef;
use smallvec::SmallVec;
use waybill_catalog::Route;
use waybill_document::{Code, field, trusted};
use waybill_protocol::{Change, Document, Statement, StatementResult};

use super::op::WriteOp;
use super::send::{Round, RunResult};
use crate::error::{Cause, unexpected_reply};
use crate::operation::Operation;

impl Operation {
    /// Inserts each document that has `Departed`, and leaves in its place the result that the client gets.
    pub(super) async fn deliver(&mut self, route: &Arc<Route>, runs: &mut [RunResult]) -> Result<(), Cause> {
        let mut results: Vec<_> = runs.iter_mut().flat_map(|run| run.results.iter_mut().flatten()).collect();
        // A failure has aborted the transaction in its group, and is about to in the others.
        let mut failed = results.iter().any(|result| matches!(result, StatementResult::Failed(_)));
        let mut undelivered = BTreeMap::new();
        for (number, result) in (0..).zip(&mut results) {
            if let StatementResult::Departed { document, result: done } = result {
                // Whether its new owner happens to hold a twin must not decide whether a document may go there.
                let is_new = matches!(**done, StatementResult::Done { upserted_id: Some(_), .. });
                undelivered.insert(number, (std::mem::take(document), is_new));
                **result = (**done).clone();
            }
        }
        let mut route = route.clone();
        while !failed {
            for run in self.insert_at_owners(&route, &undelivered).await? {
                let Some(arrived) = run.results else { continue };
                for (&number, result) in run.numbers.iter().zip(&arrived) {
                    undelivered.remove(&number);
                    if !matches!(result, StatementResult::Done { .. }) {
                        (*results[number as usize], failed) = (result.clone(), true);
                    }
                }
                if arrived.len() < run.numbers.len() && !failed {
                    return Err(unexpected_reply());
                }
            }
            if failed || undelivered.is_empty() {
                break;
            }
            // The group that they left may accept a route from before a move between two others.
            let later = self.worker.route_after(&route).await?;
            let gone = || Cause::new(Code::SnapshotUnavailable, "a collection was replaced while a shard key changed");
            let placement = |route: &Route| (route.entry().id, route.entry().placed_at);
            route = later.filter(|later| placement(later) == placement(&route)).ok_or_else(gone)?;
        }
        Ok(())
    }

    async fn insert_at_owners(
        &mut self,
        route: &Arc<Route>,
        documents: &BTreeMap<u32, (Document, bool)>,
    ) -> Result<SmallVec<[RunResult; 1]>, Cause> {
        let (mut round, mut pacer) = (Round::default(), self.worker.pacer());
        for (&number, (document, is_new)) in documents {
            pacer.pause_if_due().await;
            let insert = if *is_new { Change::Insert } else { Change::InsertTwin };
            let statement = Statement { number, change: insert(document.clone()), digest: None };
            round.push(route.owner(trusted(document))?, statement, document.len());
        }
        // Their old group has validated them, knowing what they were before.
        let unvalidated = std::mem::replace(&mut self.write_options.unvalidated, true);
        let arrivals = self.send_round(route, round, None, true).await;
        self.write_options.unvalidated = unvalidated;
        arrivals
    }
}

impl WriteOp {
    /// Errs towards yes. A transaction's other statements must not pass such a write, nor be passed by it; see `order`.
    pub(super) fn may_change_key(&self, route: &Route) -> bool {
        let (WriteOp::Update { update, upsert, .. }, Some(key)) = (self, route.fixed_key()) else { return false };
        // An `_id` never changes, but an upsert's filter may give only a part of the one that it makes.
        let is_fixed = |path: &str| path == "_id" || !upsert && path.starts_with("_id.");
        let mut roots = key.paths().filter(|path| !is_fixed(path)).filter_map(|path| path.split('.').next());
        roots.any(|root| may_write(update, root))
    }
}

pub(super) fn may_write(statement: &Document, root: &str) -> bool {
    let Some(RawBsonRef::Document(update)) = field(trusted(statement), "u") else { return true };
    let by_operators = update.iter().flatten().next().is_some_and(|(name, _)| name.as_str().starts_with('$'));
    !by_operators || update.as_bytes().windows(root.len()).any(|text| text == root.as_bytes())
}
