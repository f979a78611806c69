//! Retryable writes whose numbers are from before a loss; see `commit::recovery::loss_watermarks`.
//!
//! Invariant: none of them runs, in any group or collection. It may have run already, and its receipt may be lost. So it is
//! answered from a receipt that is left, or else its outcome is unknown. That answer leaves no receipt.
//!
//! A router cannot reach a successor before it has heard of the loss. And wherever a name's receipts are passed on after
//! that, its entry counts the loss, so a router that would write by that route hears of it first.

use std::collections::BTreeMap;
use std::ops::Range;

use waybill_document::Code;
use waybill_protocol::{GroupId, StatementResult, TransactionId, request};

use super::missing::keep_best;
use crate::error::{Cause, RECEIPT_MAY_BE_LOST};
use crate::operation::Operation;

const BARS_AT_ONCE: usize = 10_000;

impl Operation {
    /// The ID of a retryable write, if it may precede a loss that this router has heard of.
    pub(crate) async fn loss_watermark(&self) -> Result<Option<TransactionId>, Cause> {
        match self.retryable_id().filter(|_| self.worker.group_incarnations().has_successors()) {
            Some(id) => Ok(Box::pin(self.worker.recovery().may_precede_loss(id)).await?.then_some(id)),
            None => Ok(None),
        }
    }

    /// Comes before a backup puts back what a lost group held, and with it the effects of these numbers. The groups are told too,
    /// since a router may be slow to hear. Those that are old already keep whatever receipts they have left.
    pub(crate) async fn make_old(&self, highest: Vec<TransactionId>) -> Result<(), Cause> {
        self.worker.load_groups().await?;
        // A vouched group that has lost some ranges has no successor. Then only the groups' bars keep a repeat out.
        if self.worker.directory().losses().is_empty() {
            return Err(Cause::new(Code::IllegalOperation, "this cluster has not accepted the loss of any group"));
        }
        let mut unheard = Vec::new();
        for id in highest {
            if !self.worker.recovery().may_precede_loss(id).await? {
                unheard.push(id);
            }
        }
        for ids in unheard.chunks(BARS_AT_ONCE) {
            self.worker.bar_everywhere(ids).await?;
            self.worker.recovery().add_old_numbers(ids).await?;
        }
        Ok(())
    }

    /// The receipts of these statements, from the first on, for as long as each has one. It fails if the first has none.
    pub(super) async fn recall_after_loss(
        &self,
        namespace: &str,
        id: TransactionId,
        numbers: Range<u32>,
    ) -> Result<Vec<StatementResult>, Cause> {
        let route = self.worker.load_route(namespace).await?;
        let mut holders = route.map(|route| route.entry().layout.receipt_holders()).unwrap_or_default();
        holders.retain(|&group| group != GroupId::CATALOG);
        let request = request::ListReceipts { id, first: numbers.start, end: numbers.end };
        let (mut calls, mut kept) = (self.list_receipts(&holders, &request), BTreeMap::new());
        let mut refused = None;
        while let Some((_, answer)) = calls.next().await {
            let (receipts, refusal) = answer?;
            keep_best(&mut kept, receipts);
            refused = refused.or(refusal);
        }
        // A miss or an error may have been outranked by the receipt that is lost.
        kept.retain(|_, receipt| matches!(receipt, StatementResult::Done { .. }));
        let results: Vec<_> = numbers.map_while(|number| kept.remove(&number)).collect();
        if results.is_empty() {
            return Err(refused.unwrap_or_else(|| Cause::new(Code::OutcomeUnknown, RECEIPT_MAY_BE_LOST)));
        }
        Ok(results)
    }
}
