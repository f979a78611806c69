//! What one command must remember and check, in case a group is lost while it runs. Each step costs little until one has been.
//!
//! Invariant: no request reaches a successor by a route that the catalog has not confirmed, no write goes out again if its receipt
//! may have been lost, and no command succeeds once its router has heard that one of its writes was.
//!
//! A group that has replaced a lost one cannot tell that a route is stale, so the catalog does in its place.

use std::cell::Cell;
use std::sync::Arc;

use waybill_catalog::Route;
use waybill_document::Code;
use waybill_protocol::{Failure, GroupId, Request, TransactionId, Write, WriteScope, replaced_meanwhile};

use super::written::WrittenGroups;
use super::{Operation, Operations};
use crate::commit::Epoch;
use crate::error::{Cause, RECEIPT_MAY_BE_LOST};
use crate::routing::LossMark;
use crate::runtime::{Answer, rarely};

pub(crate) struct LossGuard {
    /// The epoch in which the command took its snapshot. A transaction uses its own.
    epoch: Epoch,
    /// The mark from when it first sent a plain write that was turned away, perhaps after a copy had run.
    turned_away_under: Cell<Option<LossMark>>,
    written: WrittenGroups,
}

/// All that the guard needs to know of one request.
#[derive(Clone, Copy)]
pub(super) struct Dispatch<'a> {
    worker: &'a Operations,
    route: &'a Arc<Route>,
    group: GroupId,
    /// Absent if it is no write.
    write: Option<WriteKind>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteKind {
    Plain,
    Retryable(TransactionId),
    InTransaction,
}

impl LossGuard {
    pub(super) fn new(epoch: Epoch) -> Self {
        Self { epoch, turned_away_under: Cell::new(None), written: WrittenGroups::default() }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// For a command that takes a new snapshot, or goes on with a cursor's.
    pub(crate) fn set_epoch(&mut self, epoch: Epoch) {
        self.epoch = epoch;
    }

    /// For a part of the command that ran as a transaction.
    pub(crate) fn include(&self, part: &Self) {
        self.written.include(&part.written);
    }

    /// A write that was turned away may be about to follow its range through a loss that this router has not heard of.
    pub(super) async fn before_first_send(&self, dispatch: Dispatch<'_>) -> Result<(), Cause> {
        match self.turned_away_under.get() {
            Some(_) => dispatch.worker.hear_of_losses(dispatch.route).await,
            None => Ok(()),
        }
    }

    /// `None` if the route is stale. Otherwise send the request at once, so that it goes to the incarnation that was checked, or to none.
    pub(super) async fn before_send(&self, dispatch: Dispatch<'_>) -> Result<Option<LossMark>, Cause> {
        let known = dispatch.worker.group_incarnations();
        if known.has_successors() && !rarely(|| dispatch.check_for_successor()).await? {
            return Ok(None);
        }
        // A plain write's number follows its range, but may have been lost there, and no claim replica knows of it.
        let mark = known.mark();
        if self.turned_away_under.get().is_some_and(|first| first != mark) {
            return Err(Cause::new(Code::OutcomeUnknown, RECEIPT_MAY_BE_LOST));
        }
        Ok(Some(mark))
    }

    /// Comes before the answer is used. `sent_under` is what `before_send` gave.
    pub(super) async fn after_reply(
        &self,
        Dispatch { worker, route, group, write }: Dispatch<'_>,
        sent_under: LossMark,
        answer: &mut Answer,
    ) -> Result<(), Cause> {
        let known = worker.group_incarnations();
        assert!(sent_under <= known.mark(), "a router has forgotten a loss since {sent_under:?}");
        match (write, &answer.result) {
            (Some(_), Ok(_)) => {
                self.written.note_group(group, sent_under);
                self.written.note_route(route, sent_under);
            }
            (Some(WriteKind::Plain), Err(Failure::StaleRouting)) if answer.was_sent => {
                self.turned_away_under.update(|first| first.or(Some(sent_under)));
            }
            (Some(_), Err(_)) => {}
            // Anything but a write may have gone on to a successor that the router has heard of only since.
            (None, result) => {
                if known.is_unconfirmed(group, route.entry()) && !rarely(|| worker.confirm_route(route.entry())).await?
                {
                    if !matches!(result, Err(Failure::UnknownCollection | Failure::StaleRouting)) {
                        return Err(replaced_meanwhile());
                    }
                    answer.result = Err(Failure::StaleRouting);
                }
            }
        }
        Ok(())
    }

    async fn before_success(&self, worker: &Operations) -> Result<(), Cause> {
        if worker.group_incarnations().has_successors()
            // If the catalog cannot tell, the outcome is just as unknown.
            && Box::pin(self.written.may_be_lost(worker)).await.unwrap_or(true)
        {
            let message = "a group that may have held this command's writes has been lost, \
                           so only a part of it may have taken effect";
            return Err(Cause::new(Code::OutcomeUnknown, message));
        }
        Ok(())
    }
}

impl<'a> Dispatch<'a> {
    pub(super) fn new(operation: &'a Operation, route: &'a Arc<Route>, group: GroupId, request: &Request) -> Self {
        let write = match (request, operation.retryable_id()) {
            (Request::Write(_), Some(id)) => Some(WriteKind::Retryable(id)),
            (Request::Write(Write { scope: WriteScope::Alone { .. } | WriteScope::Cleared { .. }, .. }), None) => {
                Some(WriteKind::Plain)
            }
            (Request::Write(_), None) => Some(WriteKind::InTransaction),
            _ => None,
        };
        Self { worker: &operation.worker, route, group, write }
    }

    /// False if the route is stale.
    async fn check_for_successor(self) -> Result<bool, Cause> {
        let Self { worker, route, group, write } = self;
        let (known, entry) = (worker.group_incarnations(), route.entry());
        loop {
            let group_incarnation = known.of(group);
            worker.note_listing(group, group_incarnation);
            if known.is_unconfirmed(group, entry) && !worker.confirm_route(entry).await? {
                return Ok(false);
            }
            if write.is_some() && known.is_joining_successor(group) {
                // Or the restore of its ranges might undo a deletion.
                worker.pass_on_recording(group).await?;
                if let Some(WriteKind::Retryable(id)) = write {
                    worker.check_fence(id).await?;
                }
            }
            // It was planned before this router had heard of the loss.
            if let Some(WriteKind::Retryable(id)) = write
                && Box::pin(worker.recovery().may_precede_loss(id)).await?
            {
                return Err(Cause::new(Code::OutcomeUnknown, RECEIPT_MAY_BE_LOST));
            }
            if known.of(group) == group_incarnation {
                return Ok(true);
            }
        }
    }
}

impl Operation {
    /// A transaction needs no such check, since it commits only in its own epoch.
    pub(crate) async fn check_no_write_lost(&self) -> Result<(), Cause> {
        if self.transaction().is_some() { Ok(()) } else { self.loss_guard.before_success(&self.worker).await }
    }
}
