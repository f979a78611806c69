//! Keeping a router from calling a transaction aborted, when the restore of a lost group has put back an earlier run of its ID.
//!
//! If its claim replicas were lost and its router is silent, only the backup knows that the ID has run. The restore makes it old, and
//! then gives every group its count of restores, before it inserts anything. So in such a cluster a router asks a group for that
//! count before it advises a rerun, as it does before it reports a commit; see `erasure`.

use std::sync::atomic::Ordering::SeqCst;

use waybill_document::Code;
use waybill_protocol::TransactionId;

use super::Replays;
use crate::commit::lost_outcome;
use crate::error::Cause;

impl Replays {
    /// It fails with `HostUnreachable` if no group answers.
    pub async fn check_not_put_back(&self, id: TransactionId) -> Result<(), Cause> {
        if !self.recovery().may_have_run_unseen(id.session) {
            return Ok(());
        }
        let unheard = || Cause::new(Code::HostUnreachable, "no group answers this router");
        let batches = self.unless_electing(self.batches_at_last_erasure()).await?.ok_or_else(unheard)?;
        let is_old = async {
            self.heed_numbers_put_back(batches).await?;
            Ok(batches > 0 && self.recovery().may_be_transaction_before_loss(id).await?)
        };
        if self.unless_electing(is_old).await? == Some(false) { Ok(()) } else { Err(lost_outcome()) }
    }

    /// Those of all restores up to this count.
    pub(super) async fn heed_numbers_put_back(&self, batches: u64) -> Result<(), Cause> {
        let heeded = &self.process().heeded_batches;
        if heeded.load(SeqCst) < batches {
            self.recovery().refresh_loss_watermarks().await?;
            heeded.fetch_max(batches, SeqCst);
        }
        Ok(())
    }
}
