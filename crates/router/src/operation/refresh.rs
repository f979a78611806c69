//! Moving a transaction's snapshot forward, in place of aborting it.
//!
//! Invariant: the client cannot tell. Each reading in `shown` is made again at the new time, as a true read that
//! raises clocks and waits for prepared writes, and must have been the same ever since the old one.
//! What its writes showed is protected by their locks, so those must still be held: a transaction that has lost them
//! cannot commit, but could be shown half of the one that took them.
//! Often no group need be asked, because each has leased those locks up to the new time. A transaction that is next
//! in line for a busy document is given *notice*, and has the check made while the one before it commits.

use std::sync::Arc;

use futures::future::try_join;
use waybill_catalog::Route;
use waybill_document::Code;
use waybill_protocol::{GroupId, Query, Read, ReadTime, Rule, Timestamp, Yield, request};

use super::Operation;
use crate::error::{Cause, Fault, is_transient};
use crate::runtime::try_join_all;
use crate::transaction::{Limit, Reading};

/// The transaction holds its locks meanwhile, so a long scan is not worth checking.
const PAGES_MAX: usize = 8;

impl Operation {
    /// Nothing read at `to` may be shown before this has succeeded, and the groups `vouching` have each answered a write at
    /// that time, which shows that they still held the transaction's locks.
    pub(crate) async fn check_refresh(&self, to: Timestamp, vouching: &[GroupId]) -> Result<(), Cause> {
        let Some(transaction) = self.transaction().filter(|_| Rule::ValidateRefresh.holds()) else { return Ok(()) };
        let readings = transaction.read_set.readings().ok_or_else(conflict)?;
        // An abort gives up the leases at the router's time. One that comes later than this does so at or above `to`.
        let trusts_leases = self.worker.is_still_running(transaction);
        let is_leased = |group| trusts_leases && transaction.has_lease(group, to);
        let has_locks = |&group: &GroupId| {
            !vouching.contains(&group) && transaction.writes_at(group).is_some() && !is_leased(group)
        };
        let locks = transaction.groups().into_iter().filter(has_locks).map(|group| {
            let request = request::Refresh { participation: transaction.participation(group), snapshot: to };
            self.worker.call(group, request, transaction.watch(group))
        });
        let unlocked = readings.iter().filter(|reading| !reading.locked_in().is_some_and(is_leased));
        let reads = unlocked.flat_map(|reading| {
            reading.parts.iter().map(move |&part| self.check(reading, part, transaction.snapshot, to))
        });
        try_join(try_join_all(locks), try_join_all(reads)).await.map(drop)
    }

    pub(crate) fn move_snapshot(&mut self, to: Timestamp) {
        self.worker.count_moved_snapshot();
        self.transaction_mut().into_iter().for_each(|it| (it.snapshot, it.has_queued) = (to, true));
    }

    async fn check(
        &self,
        reading: &Reading,
        part: (GroupId, Option<Limit>),
        since: Timestamp,
        to: Timestamp,
    ) -> Result<(), Cause> {
        match self.is_unchanged(&reading.route, &reading.query, part, since, to).await {
            Ok(true) => Ok(()),
            Err(Fault::Failed(cause)) if is_transient(cause.code) => Err(cause),
            // It worked before, so an error means that something has changed: a hinted index may be gone.
            Ok(false) | Err(_) => {
                let message = format!("{} in {}", conflict().message, reading.route.entry().namespace);
                Err(Cause::new(Code::WriteConflict, message))
            }
        }
    }

    /// Also false if finding out would take too long.
    pub(super) async fn is_unchanged(
        &self,
        route: &Arc<Route>,
        query: &Query,
        (group, first_limit): (GroupId, Option<Limit>),
        since: Timestamp,
        to: Timestamp,
    ) -> Result<bool, Fault> {
        let (mut limit, mut resume) = (first_limit.map(|limit| limit.documents), None);
        for _ in 0..PAGES_MAX {
            let read = Read {
                // Its own writes would hide the very change that made it advance.
                transaction: None,
                yields: Yield::Count,
                limit,
                resume,
                ..Read::new(route.reference(group), query.clone(), ReadTime::At(to))
            };
            let page = self.ask_read(route, group, read).await?;
            if page.unchanged_since > since || first_limit.is_some_and(|limit| limit.index != page.index) {
                return Ok(false);
            }
            if page.ordered {
                limit = limit.map(|limit| limit.saturating_sub(page.matched));
            }
            resume = page.resume;
            if resume.is_none() || limit == Some(0) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub(super) fn conflict() -> Cause {
    let message =
        "another transaction changed a document that this one writes, and what this one read may have changed";
    Cause::new(Code::WriteConflict, message)
}
