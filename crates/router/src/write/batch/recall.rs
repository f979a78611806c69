//! The writes of a batch that have no collection to go to, and those whose results come from an earlier copy's receipts.

use waybill_protocol::{StatementResult, TransactionId};

use super::Batch;
use crate::error::Cause;
use crate::operation::Operation;
use crate::write::send::Round;

impl Operation {
    /// Takes the next run of writes to a collection that does not exist, starting at `first`.
    pub(super) async fn miss_for_good(
        &mut self,
        namespace: &str,
        batch: &mut Batch,
        first: usize,
        id: TransactionId,
    ) -> Result<(), Cause> {
        self.settle_write_claim().await?;
        let (pacer, mut verdicts, mut bytes) = (self.worker.pacer(), Vec::new(), 0);
        for write in &batch.writes[first..][..batch.run_from(first)] {
            // Even whether it is well formed can depend on its `$$NOW`.
            let verdict = self.check_bound(write).and_then(|()| write.check());
            let stops = batch.order.is_strict() && verdict.is_err();
            bytes += verdict.as_ref().err().map_or(0, |cause| cause.message.len());
            verdicts.push(verdict);
            if stops || pacer.is_due() || !Round::has_room(verdicts.len(), bytes) {
                break;
            }
        }
        let number = batch.first_number + first as u32;
        let results = self.settle_unplaced(namespace, id, number, verdicts, batch.order.is_strict()).await?;
        self.take_recalled(batch, first, id, results).await
    }

    /// Takes the next run of writes that have receipts, starting at `first`, or else does as `recall_or_create` says.
    pub(super) async fn replay_or_create(
        &mut self,
        namespace: &str,
        batch: &mut Batch,
        first: usize,
        id: TransactionId,
        creates: bool,
    ) -> Result<(), Cause> {
        self.settle_write_claim().await?;
        let (number, count) = (batch.first_number + first as u32, batch.run_from(first) as u32);
        let results =
            self.recall_or_create(namespace, id, number..number + count, creates, batch.order.is_strict()).await?;
        self.take_recalled(batch, first, id, results).await
    }

    pub(super) async fn take_recalled(
        &mut self,
        batch: &mut Batch,
        first: usize,
        id: TransactionId,
        mut results: Vec<StatementResult>,
    ) -> Result<(), Cause> {
        self.refuse_erased(&results).await?;
        self.recall_withheld(Some(id), (batch.first_number + first as u32..).zip(&mut results)).await?;
        batch.take_run(first, results)
    }
}
