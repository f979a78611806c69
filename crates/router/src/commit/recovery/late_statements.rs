//! Refusing a first statement that was on its way while its session's claim replicas were lost.
//!
//! They may have called its ID aborted, and their successors are empty, so they grant it. Only the statement's cluster time
//! shows that it is old: a client that has been answered since the loss was accepted sends one of the new epoch.
//!
//! A new transaction from a client that has not been answered yet looks the same, and is refused too. The refusal's reply
//! carries a time of the new epoch, so the rerun is served.

use waybill_protocol::{Timestamp, TransactionId};

use super::Recovery;
use crate::commit::aborted;
use crate::error::Cause;

impl Recovery {
    /// Call it once the ID has been won, since only then may its client be told that it has aborted.
    /// A `client_time` of zero is that of a client which has never been answered, and says nothing.
    pub(crate) fn check_sent_since_loss(&self, id: TransactionId, client_time: Timestamp) -> Result<(), Cause> {
        let began = self.epoch_began();
        if client_time == Timestamp::ZERO || client_time >= began || !self.may_be_blind(id.session) {
            return Ok(());
        }
        self.observe_time(began);
        Err(aborted(id, "its first statement has a $clusterTime from before the loss of a group was accepted"))
    }
}
