//! Letting donors delete the ranges that they have kept for a recipient's member. `vouching::arrivals` is why they do.

use waybill_protocol::{Arrival, CollectionId, GroupId, KeptRange, VersionGate, request};

use crate::ddl::Ddl;
use crate::error::Cause;

impl Ddl {
    pub(crate) async fn kept_by(&self, donor: GroupId) -> Result<Vec<KeptRange>, Cause> {
        if !self.is_open(VersionGate::KEPT_RANGES).await? {
            return Ok(Vec::new());
        }
        match self.transfer(donor, request::ListKept).await {
            Err(_) if self.directory().is_removed(donor) => Ok(Vec::new()),
            kept => kept,
        }
    }

    /// Whether the group that it was handed to has been neither removed nor formed again.
    pub(crate) fn has_recipient(&self, range: KeptRange) -> bool {
        !self.directory().is_removed(range.recipient.group)
            && self.group_incarnations().of(range.recipient.group) == Some(range.recipient.group_incarnation)
    }

    /// Releases those that no member needs any more, and gives the rest.
    pub(crate) async fn release_arrived(&self, donor: GroupId) -> Result<Vec<KeptRange>, Cause> {
        let (kept, mut needed) = (self.kept_by(donor).await?, Vec::<KeptRange>::new());
        if !kept.is_empty() {
            self.load_groups().await?;
        }
        for range in kept {
            let group = range.recipient.group;
            let check = async || self.unless_silent(&[group], self.transfer(group, request::CheckArrival(range))).await;
            let is_lagging = needed.iter().any(|earlier| earlier.recipient == range.recipient);
            if !self.has_recipient(range) || !is_lagging && matches!(check().await, Some(Ok(Arrival::InAllMembers))) {
                self.transfer(donor, request::ReleaseKept(range)).await?;
            } else {
                needed.push(range);
            }
        }
        Ok(needed)
    }

    /// For an operator who waits for their deletion.
    pub(super) async fn release_all_of(&self, donor: GroupId, collection: CollectionId) -> Result<(), Cause> {
        for range in self.kept_by(donor).await?.into_iter().filter(|range| range.collection == collection) {
            self.transfer(donor, request::ReleaseKept(range)).await?;
        }
        Ok(())
    }
}
