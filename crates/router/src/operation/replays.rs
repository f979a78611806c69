//! Refusing a command whose number was used before a restore; see `replays`.

use waybill_protocol::StatementResult;

use super::Operation;
use crate::error::Cause;

impl Operation {
    pub(super) fn may_be_replay(&self) -> bool {
        self.given_id.is_some_and(|given| self.worker.may_be_restored_for(given, self.user.as_deref()))
    }

    /// For receipts that were found by a name which may have no collection now, and so has not made this router read the count.
    pub(crate) async fn refuse_erased(&self, receipts: &[StatementResult]) -> Result<(), Cause> {
        if self.given_id.is_some() && receipts.iter().any(|it| matches!(it, StatementResult::Done { .. })) {
            Box::pin(self.worker.learn_of_restores()).await?;
            self.refuse_replay().await?;
        }
        Ok(())
    }

    /// Call it after reading the entry of the collection that is to be written.
    pub(crate) async fn refuse_replay(&self) -> Result<(), Cause> {
        match self.given_id.filter(|_| self.may_be_replay()) {
            Some(given) => Box::pin(self.worker.check_unreached(given, self.user.as_deref())).await,
            None => Ok(()),
        }
    }
}
