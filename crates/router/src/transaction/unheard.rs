//! Groups that a transaction's router was not hearing from when it began.
//!
//! A snapshot is taken from the router's clock, which keeps up only with the clocks that it hears of. Such a group may have
//! acknowledged a write above the snapshot before the transaction began.
//!
//! Invariant: nothing is read or written in such a group until the snapshot is above all that the group has acknowledged.

use futures::future::try_join_all;
use waybill_catalog::Groups;
use waybill_protocol::{GroupId, ReadTime};

use super::advance::conflict;
use crate::Operation;
use crate::error::{Cause, is_transient};

impl Operation {
    pub(crate) fn unheard_among(&self, groups: impl IntoIterator<Item = GroupId>) -> Groups {
        let unheard = self.transaction().map_or(&[][..], |transaction| &transaction.unheard);
        groups.into_iter().filter(|group| unheard.contains(group)).collect()
    }

    /// Moves the snapshot, or fails with a conflict. A rerun has heard from them.
    pub(crate) async fn catch_up_with(&mut self, unheard: &[GroupId]) -> Result<(), Cause> {
        let fresh = ReadTime::Fresh { floor: self.worker.floor() };
        let heard = try_join_all(unheard.iter().map(|&group| self.read_nothing(group, fresh))).await;
        // It may have been silent because it has been removed, which a rerun will know.
        heard.map_err(|cause| if is_transient(cause.code) { cause } else { conflict() })?;
        let to = self.worker.tick();
        let Some(transaction) = self.transaction_mut() else { return Ok(()) };
        transaction.unheard.retain(|group| !unheard.contains(group));
        if !transaction.start_no_earlier_than(to) {
            if !transaction.may_advance() {
                return Err(conflict());
            }
            self.check_advance(to, &[]).await?;
            self.move_snapshot(to);
        }
        Ok(())
    }
}
