//! Writes to a collection that does not exist, if they are retryable or their router has sent them before.
//!
//! Invariant: a write that was told "no match" never takes effect. A late copy of it could find the collection made, in
//! any group, so every group is given its receipt first: the write is run there against a collection that is always
//! empty. If a copy has run already, its group answers from that receipt instead.
//!
//! While some group is silent, only the groups that the name's entry lists are given the receipt, or any one if it lists none.
//! The entry is then revised to list them. Whoever uses the name next must replace that revision, and passes their receipts on.
//!
//! Nor does a copy of an insert that has run make its collection again. The groups of the name's last collection are asked
//! for its receipt first, and the new entry is stored only over the one that named those groups. They are asked too if
//! the name has become a view's, since a write that has run must not be refused.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, GroupEntry, Route, Stage, Standing, SystemCollection, check_namespace};
use waybill_protocol::{Change, GroupId, Query, Reply, Request, Statement, StatementResult, Target, TransactionId};

use super::send::Round;
use crate::ddl::{IfProvisional, check_not_view};
use crate::error::{Cause, unexpected_reply};
use crate::{Operation, Worker};

/// Misses leave an entry unrevised for this long, so that whoever would use the name has time to replace it.
const REVISION_GAP: Duration = Duration::from_millis(200);

impl Operation {
    /// Returns a result for each of these statements, or none at all if the name may have been used meanwhile.
    pub(super) async fn record_misses(
        &mut self,
        namespace: &str,
        id: TransactionId,
        numbers: Range<u32>,
    ) -> Result<Vec<StatementResult>, Cause> {
        let worker = self.worker.clone();
        let listed = worker.load_groups().await?;
        // The others would refuse a number that was reported aborted, but one receipt makes it committed.
        if let Some(id) = self.retryable_id().filter(|_| listed.iter().any(|group| group.joining)) {
            worker.check_fence(id).await?;
        }
        let groups = open_among(&listed);
        if let Some(results) = worker.unless_silent(&groups, self.miss_in(&groups, id, numbers.clone())).await {
            return results;
        }
        // Such a name can have no entry.
        if check_namespace(namespace).is_err() {
            return self.miss_in(&groups, id, numbers).await;
        }
        let found = worker.load_or_vacancy(namespace, IfProvisional::Use).await?;
        if found.entry().stage != Stage::Dropped || found.entry().view().is_some() {
            return Ok(Vec::new());
        }
        let mut holders = found.entry().layout.receipt_holders();
        holders.retain(|&group| group != GroupId::CATALOG);
        if holders.is_empty() {
            holders.push(worker.first_to_answer(&worker.active_groups().await?).await);
        } else if !holders.iter().all(|holder| groups.contains(holder)) {
            return self.miss_in(&groups, id, numbers).await;
        }
        self.check_receipts_reach(&found)?;
        let results = self.miss_in(&holders, id, numbers).await?;
        Ok(if worker.list_as_holders(found.entry(), &holders).await? { results } else { Vec::new() })
    }

    async fn miss_in(
        &mut self,
        groups: &[GroupId],
        id: TransactionId,
        numbers: Range<u32>,
    ) -> Result<Vec<StatementResult>, Cause> {
        let query = Query { filter: rawdoc! { "_id": 0 }.into_bytes().into(), sort: None, hint: None };
        let change = Change::Delete { target: Target { query, only: None }, image: false };
        let mut round = Round::default();
        for &group in groups {
            numbers.clone().for_each(|number| round.push(group, Statement { number, change: change.clone() }, 0));
        }
        let nothing = self.worker.process().routes.system(SystemCollection::Nothing);
        let mut results = vec![StatementResult::NO_MATCH; numbers.len()];
        for run in self.send_round(&nothing, round, Some(id), false).await? {
            for (result, answered) in results.iter_mut().zip(run.results.ok_or_else(unexpected_reply)?) {
                keep_better(result, answered);
            }
        }
        Ok(results)
    }

    /// The receipts of these statements, from the first on, for as long as each has one. If the first has none, it fails
    /// for a view, and otherwise tries once to make the collection if it `creates`.
    pub(super) async fn recall_or_create(
        &self,
        namespace: &str,
        id: TransactionId,
        numbers: Range<u32>,
        creates: bool,
    ) -> Result<Vec<StatementResult>, Cause> {
        check_namespace(namespace)?;
        let _loading = self.worker.await_other_load(namespace).await;
        let found = self.worker.load_or_vacancy(namespace, IfProvisional::Use).await?;
        if found.entry().stage != Stage::Dropped {
            return Ok(Vec::new());
        }
        let mut holders = found.entry().layout.receipt_holders();
        holders.retain(|&group| group != GroupId::CATALOG);
        // Every group that takes data has the receipts of misses that the entry lists no group for.
        if holders.is_empty() && found.entry().view().is_some() {
            let active = self.worker.load_groups().await?.into_iter().filter(GroupEntry::takes_data);
            let active = Vec::from_iter(active.map(|group| group.id));
            if !active.is_empty() {
                holders.push(self.worker.any_that_answers(&active).await);
            }
        }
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
            check_not_view(found.entry())?;
            if creates {
                self.check_receipts_reach(&found)?;
                self.worker.create_over(found.entry(), &Ok).await?;
            }
        }
        Ok(results)
    }
}

impl Worker {
    /// Whether the name has stayed unused since it was `found` so, and its next user will pass on all that `holders` have now.
    async fn list_as_holders(&self, found: &CollectionEntry, holders: &[GroupId]) -> Result<bool, Cause> {
        let state = |it: &CollectionEntry| (it.id, it.version, it.placed_at, it.stage.clone());
        let mut first_revision = None;
        loop {
            let route = self.load_route(&found.namespace).await?;
            let Some(entry) = route.as_deref().map(Route::entry).filter(|it| state(it) == state(found)) else {
                return Ok(false);
            };
            let next = entry.with_receipts_in(holders);
            let are_listed = next.layout == entry.layout;
            if are_listed && first_revision.is_none() {
                first_revision = Some(entry.revision);
                self.sleep(REVISION_GAP).await;
                continue;
            }
            // Another write's revision serves as well, so a crowd of them needs only a few.
            let is_revised = are_listed && first_revision.is_some_and(|first| entry.revision > first);
            if is_revised || self.store_entry(&next).await? {
                // The removal of a group that has closed may have looked at the entry already.
                let open = open_among(&self.load_groups().await?);
                return Ok(holders.iter().all(|holder| open.contains(holder)));
            }
        }
    }
}

fn open_among(groups: &[GroupEntry]) -> Vec<GroupId> {
    groups.iter().filter(|it| it.standing != Standing::Closing).map(|it| it.id).collect()
}

/// Of two groups' results for one statement, keeps that of the group which ran it on a document.
fn keep_better(result: &mut StatementResult, other: StatementResult) {
    let is_applied = matches!(result, StatementResult::Done { .. }) && *result != StatementResult::NO_MATCH;
    if other != StatementResult::NO_MATCH && !is_applied {
        *result = other;
    }
}
