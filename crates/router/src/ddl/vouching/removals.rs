//! Giving a catalog that was vouched for the removals of groups that it has forgotten.
//!
//! Invariant: the group's ledger was forgotten too, so unless that is copied again, no ID that it may have committed is called aborted.

use bson::rawdoc;
use waybill_catalog::{GroupEntry, Standing, SystemCollection};
use waybill_protocol::{CollectionId, CollectionRef, GroupId, Occupancy};

use crate::ddl::Ddl;
use crate::error::Cause;
use crate::replays::{OUTCOMES, UNKNOWN_LEDGER};

impl Ddl {
    /// Comes after the entries have caught up, so that none gives such a group a range.
    pub(super) async fn adopt_removals(&self) -> Result<(), Cause> {
        let nothing = CollectionRef { id: CollectionId::NOTHING, version: 1 };
        for listed in self.load_groups().await? {
            if self.directory().is_removed(listed.id) {
                self.adopt_removal(listed.id).await?;
            } else if self.probe(listed.id, nothing, false, self.floor()).await? == Occupancy::Closed {
                // Its nodes still run, so the balancer can remove it as it did before.
                self.raise_standing(listed.id, Standing::Closing).await?;
            }
        }
        Ok(())
    }

    /// For a group that is listed, though this router has seen it removed.
    pub(crate) async fn adopt_removal(&self, group: GroupId) -> Result<(), Cause> {
        if !self.raise_standing(group, Standing::Closing).await? {
            return Ok(());
        }
        self.insert_in_catalog(OUTCOMES, rawdoc! { "_id": UNKNOWN_LEDGER }).await?;
        self.take_claim_replicas_from(group).await?;
        self.replace_in_entries(group).await?;
        self.raise_standing(group, Standing::Removed).await?;
        tracing::warn!(
            group = GroupEntry::name_of(group),
            "the catalog had forgotten this group's removal, and its transactions; see forgetUnknownOutcomes"
        );
        Ok(())
    }

    /// False if it is listed as removed.
    async fn raise_standing(&self, group: GroupId, to: Standing) -> Result<bool, Cause> {
        let filter = rawdoc! { "_id": i64::from(group.0), "standing": { "$ne": Standing::Removed.name() } };
        self.replace_in_catalog(SystemCollection::Groups, filter, rawdoc! { "$set": { "standing": to.name() } }).await
    }
}
