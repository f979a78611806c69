//! The status of an ID so far, for someone who must not disturb its transaction.
//!
//! Invariant: looking stores nothing and stops nothing, and `Committed` and `Aborted` are what settling would say.

use waybill_protocol::{Glimpse, TransactionId, request};

use super::Transactions;
use super::session::Stage;
use crate::commit::{RecoveryToken, Status, lost_outcome};
use crate::error::{Cause, Result};

impl Transactions {
    pub async fn look_at_transaction(&self, id: TransactionId) -> Result<Status> {
        if let Some(session) = self.process().sessions.0.shard(&id.session).get(&id.session)
            && session.number == id.number
            && matches!(session.stage, Stage::Committed { wrote: true })
        {
            return Ok(Status::Committed);
        }
        Ok(self.unless_electing(self.look(id)).await?.unwrap_or(Status::Pending))
    }

    async fn look(&self, id: TransactionId) -> Result<Status, Cause> {
        // Before the groups are listed, since one that is listed later refuses whatever has been fenced.
        let is_fenced = self.was_called_aborted(id).await?;
        self.load_groups().await?;
        let groups = self.directory().groups();
        let (mut calls, mut is_refused, mut missing) = (self.call_each(&groups, |_| request::Look(id)), true, None);
        while let Some((_, answer)) = calls.next().await {
            match answer {
                Ok(Glimpse::Committed) => return Ok(Status::Committed),
                Ok(glimpse) => is_refused &= glimpse == Glimpse::Refused,
                Err(cause) => missing = Some(cause),
            }
        }
        missing.map_or(Ok(()), Err)?;
        if is_fenced && is_refused {
            Ok(Status::Aborted)
        } else if self.may_precede_loss(id).await? {
            Err(lost_outcome())
        } else {
            Ok(Status::Unsettled)
        }
    }

    /// Settles the transaction if it is still open.
    pub async fn transaction_status(&self, id: TransactionId, token: Option<RecoveryToken>) -> Result<Status> {
        if let Some(session) = self.process().sessions.0.shard(&id.session).get_mut(&id.session)
            && session.number == id.number
        {
            if matches!(session.stage, Stage::Committed { wrote: true }) {
                return Ok(Status::Committed);
            }
            self.abort_session(session, "its status was asked for");
        }
        Ok(match self.unless_electing(self.settle_id(id, token)).await? {
            Some(true) => Status::Committed,
            Some(false) => Status::Aborted,
            None => Status::Pending,
        })
    }
}
