//! Answering a repeat whose receipt has left a key zone without its values. The group that ran it still has them.

use std::collections::BTreeMap;

use waybill_protocol::{StatementResult, TransactionId, request};

use super::Writes;
use crate::error::Cause;

impl Writes {
    /// Leaves as they are those that no group has whole.
    pub(super) async fn recall_withheld<'a>(
        &self,
        id: Option<TransactionId>,
        results: impl IntoIterator<Item = (u32, &'a mut StatementResult)>,
    ) -> Result<(), Cause> {
        let mut wanted: BTreeMap<_, _> = results.into_iter().filter(|(_, result)| result.is_withheld()).collect();
        while let Some((id, &first)) = id.zip(wanted.keys().next()) {
            let Some(receipts) = Box::pin(self.whole_receipts(id, first)).await? else { break };
            for (number, receipt) in receipts.into_iter().filter(|(_, receipt)| is_whole(receipt)) {
                if let Some(result) = wanted.remove(&number) {
                    *result = receipt;
                }
            }
        }
        Ok(())
    }

    /// From `first` on, as a group that has that one whole lists them.
    async fn whole_receipts(
        &self,
        id: TransactionId,
        first: u32,
    ) -> Result<Option<Vec<(u32, StatementResult)>>, Cause> {
        let groups = self.load_groups().await?.into_iter().filter(|group| !group.key_zones_ever.is_empty());
        let groups: Vec<_> = groups.map(|group| group.id).collect();
        let mut calls = self.call_each(&groups, |_| request::ListReceipts { id, first, end: u32::MAX });
        let mut otherwise = Ok(None);
        while let Some((_, answer)) = calls.next().await {
            match answer {
                Ok((receipts, _)) if receipts.iter().any(|(number, it)| *number == first && is_whole(it)) => {
                    return Ok(Some(receipts));
                }
                Ok(_) => {}
                Err(cause) => otherwise = Err(cause),
            }
        }
        otherwise
    }
}

/// Another copy of the statement may have left a miss or an error elsewhere.
fn is_whole(receipt: &StatementResult) -> bool {
    receipt.has_values() && !receipt.is_error() && !receipt.is_withheld()
}
