//! Writes to a collection that does not exist, if they are retryable or their router has sent them before.
//!
//! Invariant: a write that was told "no match", or was refused, never takes effect. A late copy of it could find the collection
//! made, in any group, so every group is given its receipt first: the write is run there against a collection that is always
//! empty. If a copy has run already, its group answers from that receipt instead; see `StatementResult::outranks`.
//!
//! A miss makes the write's status `committed`, and no group can tell by itself that the miss will not yield to an error. So a
//! retryable one is only *missed tentatively* at first. It is stored as a miss, in the same way, once no group has given an error.
//!
//! Copies can disagree on whether it misses or is refused, and need not reach the same groups. So the catalog's group, which every
//! copy needs anyway, keeps the first verdict that it is offered, and no other is ever given to a group.
//! If it is vouched for on old disks it may choose again, and groups may then store both; see `verdicts`.
//!
//! While some group is silent, only the groups that the name's entry lists are given the receipt, or any one if it lists none.
//! The entry is then revised to list them. Whoever uses the name next must replace that revision, and passes their receipts on.
//!
//! Nor does a copy of an insert that has run make its collection again. The groups of the name's last collection are asked
//! for its receipt first, and the new entry is stored only over the one that named those groups. They are asked too before
//! any write is refused, as for a view's name, since one that has been answered must get that answer again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use waybill_catalog::{GroupEntry, Route, Stage, Standing, SystemCollection, check_namespace};
use waybill_document::Code;
use waybill_protocol::{Change, GroupId, Rule, Statement, StatementResult, TransactionId, request};

use super::batch::is_unsettled;
use super::send::Round;
use super::verdicts::{statements_of, verdict_in};
use crate::error::Cause;
use crate::operation::Operation;
use crate::routing::{Repair, check_not_view};

/// What the last holders of a name's receipts know of some statements.
enum Recalled {
    /// A real collection's, from the first on, for as long as each has one. There are none if a collection has the name by now.
    Receipts(Vec<StatementResult>),
    /// Misses and refusals. The copy that left them may not have reached the other groups, or have revised the entry.
    Unspread(Vec<Result<(), Cause>>),
    /// The first has none, and this is the name's entry.
    Nothing(Arc<Route>),
}

impl Operation {
    /// `verdicts` has each statement's error, if it is not simply to match nothing. Returns the results of the first few, or
    /// none at all if the name may have been used meanwhile.
    pub(super) async fn settle_unplaced(
        &mut self,
        namespace: &str,
        id: TransactionId,
        first: u32,
        mut verdicts: Vec<Result<(), Cause>>,
        ordered: bool,
    ) -> Result<Vec<StatementResult>, Cause> {
        let (numbers, is_name) = (first..first + verdicts.len() as u32, check_namespace(namespace).is_ok());
        if verdicts.iter().any(Result::is_err) && is_name {
            match self.recall_by_name(namespace, id, numbers.clone()).await? {
                Recalled::Receipts(results) => return Ok(results),
                Recalled::Unspread(earlier) => verdicts = earlier,
                Recalled::Nothing(_) => {}
            }
        }
        match self.leave_receipts(namespace, id, first, verdicts, ordered).await {
            // A status query makes every group that has no record refuse the number, even if another has applied the write.
            Err(cause) if cause.code == Code::TransactionTooOld && is_name => {
                let results = match self.recall_by_name(namespace, id, numbers.clone()).await? {
                    Recalled::Receipts(results) if !results.is_empty() => results,
                    _ => self.recall_misses(namespace, id, numbers).await?,
                };
                self.confirm_verdicts((first..).zip(&results)).await?;
                if results.is_empty() { Err(cause) } else { Ok(results) }
            }
            left => left,
        }
    }

    /// The receipts of these statements, from the first on, for as long as each has one. If the first has none, they are
    /// refused for a view. Otherwise it tries once to make the collection if it `creates`, and they are refused if that is.
    pub(super) async fn recall_or_create(
        &mut self,
        namespace: &str,
        id: TransactionId,
        numbers: Range<u32>,
        creates: bool,
        ordered: bool,
    ) -> Result<Vec<StatementResult>, Cause> {
        check_namespace(namespace)?;
        let worker = self.worker.clone();
        let loading = worker.await_other_load(namespace).await;
        let found = match self.recall_by_name(namespace, id, numbers.clone()).await? {
            Recalled::Receipts(results) => return Ok(results),
            Recalled::Unspread(verdicts) => {
                drop(loading);
                return self.leave_receipts(namespace, id, numbers.start, verdicts, ordered).await;
            }
            Recalled::Nothing(_) if self.loss_watermark().await?.is_some() => return Ok(Vec::new()),
            Recalled::Nothing(found) => found,
        };
        let mut tried = check_not_view(found.entry());
        if tried.is_ok() && creates {
            self.check_receipts_reach(&found)?;
            // The name may have had no group to refuse the number, and the new collection would outlast the refusal.
            if self.retryable_id().is_some() {
                worker.check_not_called_aborted(id).await?;
            }
            tried = worker.create_in_vacancy(found.entry()).await;
        }
        drop(loading);
        match tried {
            Err(cause) if self.retryable_id().is_some() && !is_unsettled(cause.code) => {
                self.leave_receipts(namespace, id, numbers.start, vec![Err(cause); numbers.len()], ordered).await
            }
            tried => tried.map(|()| Vec::new()),
        }
    }

    async fn leave_receipts(
        &mut self,
        namespace: &str,
        id: TransactionId,
        first: u32,
        verdicts: Vec<Result<(), Cause>>,
        ordered: bool,
    ) -> Result<Vec<StatementResult>, Cause> {
        // Nobody can ask the status of a lent ID.
        if self.retryable_id().is_none() {
            return self.spread(namespace, id, &statements_of(first, verdicts, &Change::Miss)).await;
        }
        let chosen = self.choose_verdicts(id, statements_of(first, verdicts.clone(), &Change::Miss)).await?;
        let missing_tentatively = statements_of(first, up_to_surprise(&verdicts, chosen), &Change::MissTentatively);
        let mut results = self.spread(namespace, id, &missing_tentatively).await?;
        if let Some(place) = results.iter().position(|result| ordered && result.is_error()) {
            results.truncate(place + 1);
        }
        self.confirm_verdicts((first..).zip(&results)).await?;
        // Also those that another copy has applied. A group with no such record would refuse a repeat, once asked the status.
        let succeeded = (first..).zip(&results).filter(|(_, result)| !result.is_error());
        let misses =
            Vec::from_iter(succeeded.map(|(number, _)| Statement { number, change: Change::Miss, digest: None }));
        if misses.is_empty() {
            return Ok(results);
        }
        let confirmed = self.spread(namespace, id, &misses).await?;
        if confirmed.is_empty() {
            return Ok(Vec::new());
        }
        let mut kept = BTreeMap::from_iter((first..).zip(results));
        keep_best(&mut kept, misses.iter().map(|miss| miss.number).zip(confirmed));
        self.confirm_verdicts(kept.iter().map(|(&number, it)| (number, it)).filter(|(_, it)| it.is_error())).await?;
        Ok(kept.into_values().collect())
    }

    /// Leaves a receipt wherever a copy could still run. Returns each statement's best, or none if the name may have been used.
    async fn spread(
        &mut self,
        namespace: &str,
        id: TransactionId,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>, Cause> {
        let listed = self.worker.load_groups().await?;
        // First, so that one which is removed meanwhile has given its receipts to a group that is asked afterwards.
        let mut kept = self.receipts_of_closing(namespace, &listed, id, statements).await?;
        let mut results = self.spread_among(namespace, listed, id, statements).await?;
        for (statement, result) in statements.iter().zip(&mut results) {
            if let Some(better) = kept.remove(&statement.number).filter(|it| it.outranks(result)) {
                *result = better;
            }
        }
        Ok(results)
    }

    /// A group that is closing is given no miss, but may not yet have passed on the receipts of the name's last collection.
    async fn receipts_of_closing(
        &self,
        namespace: &str,
        listed: &[GroupEntry],
        id: TransactionId,
        statements: &[Statement],
    ) -> Result<BTreeMap<u32, StatementResult>, Cause> {
        let mut closing = Vec::from_iter(listed.iter().filter(|it| it.standing == Standing::Closing).map(|it| it.id));
        let (mut kept, mut refused) = (BTreeMap::new(), None);
        if !closing.is_empty()
            && Rule::AskClosingHolder.holds()
            && check_namespace(namespace).is_ok()
            && let Some((first, last)) = statements.first().zip(statements.last())
            && let Some(found) = self.worker.load_route(namespace).await?
        {
            closing.retain(|group| found.entry().layout.receipt_holders().contains(group));
            let request = request::ListReceipts { id, first: first.number, end: last.number + 1 };
            let mut calls = self.list_receipts(&closing, &request);
            while let Some((_, answer)) = calls.next().await {
                let (receipts, refusal) = answer?;
                keep_best(&mut kept, receipts);
                refused = refused.or(refusal);
            }
        }
        // It may be the only group to know that the write's receipt is gone.
        refused.filter(|_| kept.is_empty()).map_or(Ok(kept), Err)
    }

    async fn spread_among(
        &mut self,
        namespace: &str,
        listed: Vec<GroupEntry>,
        id: TransactionId,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>, Cause> {
        let worker = self.worker.clone();
        // The others would refuse a number that was reported aborted, but one receipt makes it committed.
        if let Some(id) = self.retryable_id().filter(|_| listed.iter().any(|group| group.joining)) {
            worker.check_fence(id).await?;
        }
        let groups = open_among(&listed);
        if let Some(results) = worker.unless_silent(&groups, self.miss_in_all(&listed, id, statements)).await {
            // A status query makes a group that slept through a miss refuse it. That group is gone round as if it slept still.
            let is_refused = matches!(&results, Err(cause) if cause.code == Code::TransactionTooOld);
            if !(is_refused && self.has_missed(namespace, id, statements).await?) {
                return results;
            }
        }
        // Such a name can have no entry.
        if check_namespace(namespace).is_err() {
            return self.miss_in_all(&listed, id, statements).await;
        }
        let found = worker.entry_or_vacancy(namespace).await?;
        if found.entry().stage != Stage::Dropped {
            return Ok(Vec::new());
        }
        let mut holders = found.entry().layout.receipt_holders();
        holders.retain(|&group| group != GroupId::CATALOG);
        if holders.is_empty() {
            holders.push(worker.first_to_answer(&worker.active_groups().await?).await);
        } else if !holders.iter().all(|holder| groups.contains(holder)) {
            return self.miss_in_all(&listed, id, statements).await;
        }
        self.check_receipts_reach(&found)?;
        let results = self.miss_in(&holders, id, statements).await?;
        let holds = !results.is_empty() && worker.list_as_holders(found.entry(), &holders).await?;
        Ok(if holds { results } else { Vec::new() })
    }

    /// It gives no results if a group has been listed since. That one may have joined without these receipts, and have run a copy.
    async fn miss_in_all(
        &mut self,
        listed: &[GroupEntry],
        id: TransactionId,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>, Cause> {
        let results = self.miss_in(&open_among(listed), id, statements).await?;
        let was_listed = |group: &GroupEntry| {
            listed.iter().any(|it| (it.id, it.group_incarnation) == (group.id, group.group_incarnation))
        };
        Ok(if self.worker.load_groups().await?.iter().all(was_listed) { results } else { Vec::new() })
    }

    /// It gives no results if one of them has been removed since it was listed.
    async fn miss_in(
        &mut self,
        groups: &[GroupId],
        id: TransactionId,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>, Cause> {
        let mut round = Round::default();
        for &group in groups {
            statements.iter().for_each(|statement| round.push(group, statement.clone(), 0));
        }
        let nothing = self.worker.routes().system(SystemCollection::Nothing);
        let worker = self.worker.clone();
        let is_removed = |&group: &GroupId| worker.directory().is_removed(group);
        let (mut kept, mut missed) = (BTreeMap::new(), BTreeSet::new());
        let runs = match self.send_round(&nothing, round, Some(id), false).await {
            // That is what a removed group's requests get once its nodes have stopped.
            Err(cause) if cause.code == Code::SnapshotUnavailable && groups.iter().any(is_removed) => {
                return Ok(Vec::new());
            }
            runs => runs?,
        };
        for run in runs {
            let Some(results) = run.results else { return Ok(Vec::new()) };
            let receipts = Vec::from_iter(run.numbers.into_iter().zip(results));
            missed.extend(receipts.iter().filter(|(_, it)| *it == StatementResult::Missed).map(|&(number, _)| number));
            keep_best(&mut kept, receipts);
        }
        let is_refused = |number| matches!(kept.get(number), Some(StatementResult::Refused(_)));
        if self.retryable_id().is_some() && missed.iter().any(is_refused) {
            self.worker.check_chosen_once().await?;
        }
        // The cluster may have no group.
        let result_of = |Statement { number, change, .. }: &Statement| match (kept.remove(number), change) {
            (Some(result), _) => result,
            (None, Change::Fail(cause)) => StatementResult::Refused(cause.clone()),
            (None, _) => StatementResult::Missed,
        };
        Ok(statements.iter().map(result_of).collect())
    }

    /// Whether a group that the unused name's entry lists has stored a miss for one of them, so that the number is committed.
    async fn has_missed(&self, namespace: &str, id: TransactionId, statements: &[Statement]) -> Result<bool, Cause> {
        let (Some(first), Some(last), Ok(())) = (statements.first(), statements.last(), check_namespace(namespace))
        else {
            return Ok(false);
        };
        let found = self.worker.entry_or_vacancy(namespace).await?;
        if found.entry().stage != Stage::Dropped {
            return Ok(false);
        }
        let mut holders = found.entry().layout.receipt_holders();
        holders.retain(|&group| group != GroupId::CATALOG);
        let request = request::ListReceipts { id, first: first.number, end: last.number + 1 };
        let mut calls = self.list_receipts(&holders, &request);
        while let Some((_, answer)) = calls.next().await {
            let (receipts, _) = answer?;
            if receipts.iter().any(|(_, receipt)| *receipt == StatementResult::Missed) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The misses that any group has stored, from the first statement on. A copy stores one only once its first round has ended, so
    /// none can run, and the number is committed. But the miss yields to a real receipt, so each group that could have that must
    /// still have some receipt: one that has gone on to a later number has none.
    async fn recall_misses(
        &self,
        namespace: &str,
        id: TransactionId,
        numbers: Range<u32>,
    ) -> Result<Vec<StatementResult>, Cause> {
        let found = self.worker.entry_or_vacancy(namespace).await?;
        if found.entry().stage != Stage::Dropped {
            return Ok(Vec::new());
        }
        let mut holders = found.entry().layout.receipt_holders();
        holders.retain(|&group| group != GroupId::CATALOG);
        let groups = open_among(&self.worker.load_groups().await?);
        let request = request::ListReceipts { id, first: numbers.start, end: numbers.end };
        let list = async {
            let (mut calls, mut held) = (self.list_receipts(&groups, &request), BTreeMap::new());
            while let Some((group, answer)) = calls.next().await {
                let (receipts, _) = answer?;
                held.insert(group, BTreeMap::from_iter(receipts));
            }
            Ok::<_, Cause>(held)
        };
        let held = self.worker.unless_silent(&groups, list).await.transpose()?.unwrap_or_default();
        let deciding = if holders.is_empty() { &groups[..] } else { &holders[..] };
        let is_missed = |number: &u32| {
            let receipts = || held.values().filter_map(|receipts| receipts.get(number));
            receipts().any(|it| *it == StatementResult::Missed)
                && !receipts().any(|it| it.outranks(&StatementResult::Missed))
                && deciding.iter().all(|group| held.get(group).is_some_and(|it| it.contains_key(number)))
        };
        Ok(numbers.take_while(is_missed).map(|_| StatementResult::Missed).collect())
    }

    async fn recall_by_name(&self, namespace: &str, id: TransactionId, numbers: Range<u32>) -> Result<Recalled, Cause> {
        let found = self.worker.entry_or_vacancy(namespace).await?;
        if found.entry().stage != Stage::Dropped {
            return Ok(Recalled::Receipts(Vec::new()));
        }
        let mut holders = found.entry().layout.receipt_holders();
        holders.retain(|&group| group != GroupId::CATALOG);
        // Every group that takes data has the receipts of misses that the entry lists no group for.
        if holders.is_empty() && (found.entry().view().is_some() || found.entry().was_view()) {
            let active = self.worker.load_groups().await?.into_iter().filter(GroupEntry::takes_data);
            let active = Vec::from_iter(active.map(|group| group.id));
            if !active.is_empty() {
                holders.push(self.worker.any_that_answers(&active).await);
            }
        }
        let request = request::ListReceipts { id, first: numbers.start, end: numbers.end };
        let mut calls = self.list_receipts(&holders, &request);
        let (mut kept, mut refused) = (BTreeMap::new(), None);
        while let Some((_, answer)) = calls.next().await {
            let (receipts, refusal) = answer?;
            keep_best(&mut kept, receipts);
            refused = refused.or(refusal);
        }
        let results: Vec<_> = numbers.map_while(|number| kept.remove(&number)).collect();
        let Some(first) = results.first() else { return refused.map_or(Ok(Recalled::Nothing(found)), Err) };
        Ok(match verdict_in(first) {
            Some(_) => Recalled::Unspread(results.iter().map_while(verdict_in).collect()),
            None => Recalled::Receipts(results.into_iter().take_while(|it| verdict_in(it).is_none()).collect()),
        })
    }
}

/// An ordered batch stops at a refusal, and a miss that was stored beyond it would count as a commit. Only a batch that is
/// not ordered offers one there.
fn up_to_surprise(offered: &[Result<(), Cause>], mut chosen: Vec<Result<(), Cause>>) -> Vec<Result<(), Cause>> {
    let goes_on = |pair: &[Result<(), Cause>]| matches!(pair, [Err(_), Ok(())]);
    let mut pairs = offered.windows(2).zip(chosen.windows(2));
    if let Some(place) = pairs.position(|(offered, chosen)| goes_on(chosen) && !goes_on(offered)) {
        chosen.truncate(place + 1);
    }
    chosen
}

pub(crate) fn open_among(groups: &[GroupEntry]) -> Vec<GroupId> {
    groups.iter().filter(|it| it.standing != Standing::Closing).map(|it| it.id).collect()
}

pub(super) fn keep_best(
    kept: &mut BTreeMap<u32, StatementResult>,
    receipts: impl IntoIterator<Item = (u32, StatementResult)>,
) {
    for (number, receipt) in receipts {
        if kept.get(&number).is_none_or(|best| receipt.outranks(best)) {
            kept.insert(number, receipt);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_miss_follows_a_refusal_only_if_this_copy_went_on_so_itself() {
        let verdicts = |text: &str| {
            Vec::from_iter(text.chars().map(|it| if it == 'm' { Ok(()) } else { Err(Cause::new(Code::BadValue, "")) }))
        };
        for (offered, chosen, kept) in [("mmm", "mrm", 2), ("rr", "rm", 1), ("rmr", "rmr", 3), ("rrm", "mmm", 3)] {
            assert_eq!(up_to_surprise(&verdicts(offered), verdicts(chosen)).len(), kept, "{offered} and {chosen}");
        }
    }
}
