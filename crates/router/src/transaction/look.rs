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
            && self.vouches_for(&session.stage)
        {
            return Ok(Status::Committed);
        }
        Ok(self.unless_electing(self.look(id)).await?.unwrap_or(Status::Pending))
    }

    fn vouches_for(&self, stage: &Stage) -> bool {
        matches!(stage, Stage::Committed { wrote_in: Some(epoch) } if !self.recovery().has_epoch_ended(*epoch))
    }

    async fn look(&self, id: TransactionId) -> Result<Status, Cause> {
        // The groups known already come first, so that a commit is found even while the catalog elects.
        if self.look_in_groups(id).await? == Glimpse::Committed {
            return Ok(Status::Committed);
        }
        // Before the groups are listed, since one that is listed later refuses whatever has been fenced.
        let is_fenced = self.is_fenced(id).await?;
        self.load_groups().await?;
        let glimpse = self.look_in_groups(id).await?;
        if glimpse == Glimpse::Committed {
            Ok(Status::Committed)
        } else if is_fenced && glimpse == Glimpse::Refused && self.recovery().is_beyond_doubt(id).await? {
            Ok(Status::Aborted)
        } else if self.recovery().may_precede_loss(id).await? {
            Err(lost_outcome())
        } else {
            Ok(Status::Unsettled)
        }
    }

    /// It is `Committed` if any says so, and `Refused` if all do.
    async fn look_in_groups(&self, id: TransactionId) -> Result<Glimpse, Cause> {
        let mut calls = self.call_each(&self.directory().groups(), |_| request::Look(id));
        let (mut glimpse, mut missing) = (Glimpse::Refused, None);
        while let Some((_, answer)) = calls.next().await {
            match answer {
                Ok(Glimpse::Committed) => return Ok(Glimpse::Committed),
                Ok(Glimpse::Refused) => {}
                Ok(_) => glimpse = Glimpse::Undecided,
                Err(cause) => missing = Some(cause),
            }
        }
        missing.map_or(Ok(glimpse), Err)
    }

    /// Settles the transaction if it is still open.
    pub async fn transaction_status(&self, id: TransactionId, token: Option<RecoveryToken>) -> Result<Status> {
        if let Some(session) = self.process().sessions.0.shard(&id.session).get_mut(&id.session)
            && session.number == id.number
        {
            if self.vouches_for(&session.stage) {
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
