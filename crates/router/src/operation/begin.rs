//! Starting a command: checking out its transaction, and claiming its number.

use std::sync::Arc;

use futures::FutureExt;
use waybill_catalog::UserName;
use waybill_document::Code;
use waybill_protocol::TransactionId;

use super::{Context, Mode, Operation, Operations, Scope};
use crate::error::{Cause, Error, Result};

impl Operations {
    /// Starts one command. Inside a transaction it waits for any other statement of that transaction to end.
    pub async fn begin(&self, context: Context) -> Result<Operation> {
        let mut operation = self.begin_beside_claim(context, None).await?;
        let claimed = operation.limit.clone().apply(std::pin::pin!(operation.claim_unless_carried())).await;
        claimed.map_err(|cause| operation.fail(cause))?;
        operation.await_first_claim().await?;
        Ok(operation)
    }

    /// As `begin`, but a transaction's first statement runs while its ID is claimed. Call `await_claim` before its result is used.
    /// A command with a number needs its `user`, since a restored backup may know its session only by that name.
    pub async fn begin_beside_claim(&self, context: Context, user: Option<Arc<UserName>>) -> Result<Operation> {
        let limit = self.time_limit(context.time_limit);
        if let Some(session) = context.session {
            self.note_session_use(session);
        }
        let id = |number| match context.session {
            Some(session) => Ok(TransactionId { session, number }),
            None => Err(Cause::new(Code::InvalidOptions, "a transaction number requires a session")),
        };
        if let Mode::Snapshot { at: Some(at) } | Mode::Transaction { at: Some(at), .. } = context.mode {
            if !self.try_observe(at, None) {
                // This router may not yet have heard of an epoch, which raises the cluster's time.
                Box::pin(self.observe(at, None, context)).await?;
            }
            limit.clone().apply(std::pin::pin!(self.recovery().make_safe(at))).await?;
        }
        let mut first_claim = None;
        let scope = match context.mode {
            Mode::Plain => Scope::Plain,
            Mode::Snapshot { at } => Scope::Snapshot(at),
            Mode::Retryable { number } => Scope::Retryable(self.begin_retryable(id(number)?)?),
            Mode::Transaction { number, start, at } => {
                let id = id(number)?;
                let check_out = std::pin::pin!(self.check_out(id, start, at).map(Ok));
                let transaction = limit.clone().apply(check_out).await.unwrap_or_else(|late| Err(late.into()));
                let abort = |_: &Error| self.abort_open(id, "one of its statements could not start");
                let (mut transaction, claim) = transaction.inspect_err(abort)?;
                transaction.given_session = context.given_session.filter(|&given| given != id.session);
                first_claim = claim;
                Scope::Transaction(transaction)
            }
        };
        let mut operation = self.operation(scope);
        (operation.session, operation.limit, operation.first_claim) = (context.session, limit, first_claim);
        operation.client_time = context.client_time;
        if let Scope::Snapshot(at) = operation.scope {
            // Its driver will read at this time from now on, even if this command reads nothing.
            operation.read_time = at.unwrap_or_else(|| self.floor());
        }
        operation.sent_after = operation.retryable_id().map(|_| context.client_time);
        if let Mode::Retryable { number } | Mode::Transaction { number, .. } = context.mode {
            operation.given_id =
                context.given_session.or(context.session).map(|session| TransactionId { session, number });
            operation.user = user;
        }
        if let Some(id) = operation.retryable_id() {
            let claimed = operation.limit.clone().apply(std::pin::pin!(operation.begin_write_claim(id))).await;
            claimed.map_err(|cause| operation.fail(cause))?;
        }
        // Each write is checked too. But no earlier statement should fail in a way that invites a rerun.
        if matches!(context.mode, Mode::Transaction { start: true, .. }) && operation.may_be_replay() {
            operation.await_first_claim().await?;
            let checked = operation.limit.clone().apply(std::pin::pin!(Box::pin(operation.refuse_replay()))).await;
            checked.map_err(|cause| operation.fail(cause))?;
        }
        Ok(operation)
    }
}

impl Operation {
    /// An error from this takes the place of whatever the command came to.
    pub async fn await_claim(&mut self) -> Result<()> {
        if self.has_unsent_write_claim() {
            let claimed = self.limit.clone().apply(std::pin::pin!(self.settle_write_claim())).await;
            claimed.map_err(|cause| self.fail(cause))?;
        }
        self.await_first_claim().await
    }

    async fn await_first_claim(&mut self) -> Result<()> {
        let Some(first_claim) = self.first_claim.take() else { return Ok(()) };
        let won = first_claim.won(self.transaction().map(|it| self.worker.note_groups_of(it)).unwrap_or_default());
        let won = self.limit.clone().apply(std::pin::pin!(won.map(Ok))).await.unwrap_or_else(|late| Err(late.into()));
        won.inspect_err(|error| self.abort(&error.cause))?;
        if self.transaction().is_some_and(|transaction| !self.worker.is_still_running(transaction)) {
            let message = "the transaction was aborted during its first statement";
            return Err(self.fail(Cause::new(Code::NoSuchTransaction, message)));
        }
        if let Some(id) = self.transaction_id() {
            self.worker.recovery().check_sent_since_loss(id, self.client_time).map_err(|cause| self.fail(cause))?;
        }
        Ok(())
    }
}
