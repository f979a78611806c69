//! Making a transaction see every write that was acknowledged before it began, whatever the clocks say.
//!
//! Its snapshot is taken from the router's clock, so such a write may be above it. But no write of a group's is above that group's
//! answer to a freshness probe: a commit across groups has told every one of them its time before it is acknowledged.
//!
//! Invariant: a result is shown only once one of these holds for its group.
//!
//! - The snapshot is at or above the group's answer.
//! - What the statement examined has been the same from the snapshot to the answer.
//! - It rests on locks, which only a document's latest version can have, and which a primary gave that had not been deposed.
//!
//! Otherwise the snapshot moves and the statement runs again, or else the transaction must.

use std::sync::Arc;

use futures::future::{Either, try_join};
use waybill_catalog::Route;
use waybill_protocol::request::{self, Acknowledged};
use waybill_protocol::{GroupId, Query, ReadTime, Rule, Timestamp, Write, Written};

use super::refresh::conflict;
use super::{Operation, Scope};
use crate::commit::FreshnessState;
use crate::error::{Cause, Fault, is_transient};
use crate::routing::WayOut;
use crate::runtime::{in_box, try_join_all};
use crate::transaction::Limit;

/// One group's result, which no lock shows to be current.
#[derive(Clone, Copy)]
pub(crate) struct Unlocked<'a> {
    pub(crate) group: GroupId,
    pub(crate) query: &'a Query,
    pub(crate) limit: Option<Limit>,
    /// Then it also stands if the query fails at the later time.
    pub(crate) is_error: bool,
}

impl Operation {
    /// Whether it is in a transaction that must see all that was acknowledged before it began.
    pub(crate) fn must_cover_earlier_writes(&self) -> bool {
        self.freshness().is_some()
    }

    pub(crate) fn probe_early(&mut self, route: &Route, is_read: bool, groups: &[GroupId]) {
        if let Scope::Transaction(transaction) = &mut self.scope
            && let Some(freshness) = &mut transaction.freshness
        {
            self.worker.probe_early(freshness, route.entry().id, is_read, groups);
        }
    }

    pub(super) fn is_snapshot_unused(&self) -> bool {
        self.freshness().is_some_and(|(freshness, _)| freshness.is_snapshot_unused)
    }

    pub(crate) fn note_snapshot_used(&mut self) {
        if let Some(freshness) = self.transaction_mut().and_then(|transaction| transaction.freshness.as_mut()) {
            freshness.is_snapshot_unused = false;
        }
    }

    /// Gives the latest of their answers.
    pub(crate) async fn hear_each(&self, route: &Arc<Route>, groups: &[GroupId]) -> Result<Option<Timestamp>, Cause> {
        let answers = try_join_all(groups.iter().map(|&group| self.hear(route, group))).await?;
        Ok(answers.into_iter().flatten().map(|it| it.time).max())
    }

    /// As `ask_write`, but a deposed primary's answer is a conflict.
    pub(crate) fn ask_leading_primary(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        write: Write,
    ) -> impl Future<Output = Result<(Write, Written), Fault>> {
        // All of a transaction's writes to a group are answered in one term.
        let is_first = self.transaction().is_some_and(|it| it.freshness.is_some() && it.writes_at(group).is_none());
        if !is_first || !Rule::ConfirmLocks.holds() {
            return Either::Left(self.ask_write(route, group, write));
        }
        Either::Right(in_box(|| self.ask_and_confirm(route, group, write)))
    }

    async fn ask_and_confirm(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        write: Write,
    ) -> Result<(Write, Written), Fault> {
        let is_unheard = self.freshness().is_some_and(|(freshness, _)| freshness.answer(group).is_none());
        let mut question = is_unheard.then(|| self.worker.ask_secondary(group)).flatten();
        let is_heeded = question.as_ref().is_some_and(|question| question.is_heeded());
        // A write can get past a stale route, where a probe only fails.
        let probe = async { Ok(if is_heeded { Ok(None) } else { self.hear(route, group).await }) };
        let (mut heard, (write, written)) = try_join(probe, self.ask_write(route, group, write)).await?;
        if let Some(question) = question.as_mut().filter(|_| is_heeded) {
            if question.confirms(written.configuration).await {
                return Ok((write, written));
            }
            heard = Box::pin(self.hear(route, group)).await;
        }
        if heard?.is_none_or(|heard| heard.term > written.term) {
            return Err(conflict().into());
        }
        if let Some(question) = question.as_mut().filter(|_| !is_heeded) {
            question.note_confirmed(written.configuration);
        }
        Ok((write, written))
    }

    /// Whether they would be the same with every write that was acknowledged before the transaction began.
    pub(crate) async fn are_current(&self, route: &Arc<Route>, results: &[Unlocked<'_>]) -> Result<bool, Cause> {
        let Some((freshness, snapshot)) = self.freshness() else { return Ok(true) };
        let is_current = async |&Unlocked { group, query, limit, is_error }: &Unlocked<'_>| {
            self.worker.note_answer_needed(freshness, group);
            let later = self.hear(route, group).await?.map(|it| it.time).filter(|&time| time > snapshot);
            // Reading again costs no more than a check, and spares the later statements theirs.
            if self.moves_freely() {
                return Ok(freshness.latest() <= snapshot);
            }
            let Some(later) = later else { return Ok(true) };
            match self.is_unchanged(route, query, (group, limit), snapshot, later).await {
                Ok(true) => Ok(true),
                Err(Fault::Failed(cause)) if is_transient(cause.code) => Err(cause),
                Err(Fault::Failed(_)) if is_error => Ok(true),
                Ok(false) | Err(_) => {
                    self.worker.note_busy(group);
                    Ok(false)
                }
            }
        };
        Ok(try_join_all(results.iter().map(&is_current)).await?.into_iter().all(|it| it))
    }

    /// Moves the snapshot above every answer so far. If it cannot, it fails with a conflict. A move that must be checked goes
    /// to the present of these groups, so that it need not soon be made again.
    pub(crate) async fn catch_up(&mut self, groups: &[GroupId]) -> Result<(), Cause> {
        let (fresh, moves_freely) = (ReadTime::Fresh { floor: self.worker.floor() }, self.moves_freely());
        if !moves_freely {
            try_join_all(groups.iter().map(|&group| self.read_nothing(group, fresh))).await.map_err(or_conflict)?;
        }
        let (epoch, to) = (self.worker.recovery().epoch(), self.worker.tick());
        let Some(transaction) = self.transaction_mut() else { return Ok(()) };
        if moves_freely {
            (transaction.snapshot, transaction.epoch) = (to, epoch);
        } else if !transaction.start_no_earlier_than(epoch, to) {
            if !transaction.may_refresh() {
                return Err(conflict());
            }
            self.check_refresh(to, &[]).await?;
            self.move_snapshot(to);
        }
        Ok(())
    }

    /// Whether a first statement had better wait for the answers: a group whose primary is new, or that has taken a lost one's
    /// place, may be unable to serve the router's time at all.
    pub(crate) fn may_be_far_behind(&self, groups: &[GroupId]) -> bool {
        let precedes_successor = self.snapshot() < Some(self.worker.group_incarnations().mark().time());
        // A router hears of an epoch's leap in pings, and of the epoch only in a reply.
        let may_have_leapt = self.transaction().is_some_and(|it| !it.epoch.is_safe(it.snapshot));
        self.moves_freely()
            && (precedes_successor || may_have_leapt || groups.iter().any(|&it| self.worker.serving_term(it).is_none()))
    }

    pub(crate) fn moves_freely(&self) -> bool {
        self.transaction()
            .is_some_and(|it| it.groups().is_empty() && it.freshness.as_ref().is_some_and(|it| it.is_snapshot_unused))
    }

    /// `None` if no answer is needed.
    async fn hear(&self, route: &Arc<Route>, group: GroupId) -> Result<Option<Acknowledged>, Cause> {
        let (Some(transaction), Some((freshness, _))) = (self.transaction(), self.freshness()) else { return Ok(None) };
        if freshness.answer(group).is_none() {
            let call = self.worker.call(group, request::FreshnessProbe, transaction.watch(group));
            match self.worker.await_unless_overtaken(call, route, group, WayOut::Abort).await.reply() {
                Ok(answer) => {
                    self.worker.observe_time(answer.time);
                    freshness.note_answer(group, answer);
                }
                // Nothing can be read or written there, and only a try at that replaces the route which names it.
                Err(_) if self.worker.is_gone(group) => {}
                Err(cause) => return Err(or_conflict(cause)),
            }
        }
        Ok(freshness.answer(group))
    }

    fn freshness(&self) -> Option<(&FreshnessState, Timestamp)> {
        self.transaction().and_then(|transaction| Some((transaction.freshness.as_ref()?, transaction.snapshot)))
    }
}

/// A group may have been silent because it has been removed, which a rerun will know.
fn or_conflict(cause: Cause) -> Cause {
    if is_transient(cause.code) { cause } else { conflict() }
}
