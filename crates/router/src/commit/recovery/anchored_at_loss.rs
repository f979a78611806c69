//! The IDs that had leave to commit by their anchors' votes when a group was lost.

use std::collections::BTreeSet;

use waybill_protocol::{ClaimRows, Glimpse, GroupId, Reservation, ReservationState, Rule, TransactionId, request};

use super::Recovery;
use crate::error::Cause;
use crate::runtime::try_join_all;

const LOOKS_IN_FLIGHT_MAX: usize = 1000;

/// Those whose anchors are left, each with its anchor.
pub(super) type Anchored = BTreeSet<(TransactionId, GroupId)>;

impl Recovery {
    /// One whose anchor is lost is stored as a reservation, since only its router can say that it was never prepared. Gives the rest.
    pub(super) async fn record_lost_anchors(&self, rows: &ClaimRows, left: &[GroupId]) -> Result<Anchored, Cause> {
        let (mut rest, mut lost) = (Anchored::new(), Vec::new());
        for &(_, session, row, _) in rows.iter().filter(|_| Rule::RecordAnchored.holds()) {
            let Some((name, anchor)) = row.anchor() else { continue };
            if left.contains(&anchor) {
                rest.insert((TransactionId { session, number: row.number() }, anchor));
            } else {
                let end = row.number().saturating_add(1);
                lost.push((session, Reservation { name, end, state: ReservationState::Anchored }));
            }
        }
        self.store_reservations(&lost).await?;
        Ok(rest)
    }

    /// Makes old those that their anchors have voted for. Call it after the write-off, which aborts any that was still open.
    pub(super) async fn record_anchors_votes(&self, anchored: Anchored) -> Result<(), Cause> {
        let look = async |&(id, anchor): &(TransactionId, GroupId)| {
            let glimpse = self.call(anchor, request::Look(id), None).await;
            glimpse.map(|it| matches!(it, Glimpse::Committed | Glimpse::Prepared).then_some((id.session, id.number)))
        };
        for some in Vec::from_iter(anchored).chunks(LOOKS_IN_FLIGHT_MAX) {
            let numbers = try_join_all(some.iter().map(look)).await?;
            self.store_old_numbers(numbers.into_iter().flatten().collect()).await?;
        }
        Ok(())
    }
}
