//! Giving a catalog that was vouched for the removals of groups that it has forgotten.
//!
//! Invariant: the group's ledger was forgotten too, so unless that is copied again, no ID that it may have committed is called aborted.

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, GroupEntry, Standing, SystemCollection};
use waybill_document::Code;
use waybill_protocol::{CollectionId, CollectionRef, GroupId, Occupancy};

use super::RETRY_PAUSE;
use crate::ddl::{Chore, Ddl};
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
                for entry in self.list_entries(None).await? {
                    self.check_no_forgotten_range(listed.id, &entry)?;
                }
            }
        }
        Ok(())
    }

    /// A router that missed a removal may list the group again after the catalog has been reconciled.
    pub(crate) fn adopt_late_removal_if_any(&self) {
        if self.may_catalog_have_forgotten()
            && self.reconciliation_of(GroupId::CATALOG).is_some()
            && let Some(group) = self.directory().forgotten_removal()
        {
            self.start_chore(Chore::AdoptRemoval, async move |worker| {
                let adopted = worker.adopt_removal(group).await;
                worker.sleep(RETRY_PAUSE).await;
                adopted.and(worker.load_groups().await.map(drop))
            });
        }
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

    /// A closed group's ranges are empty, unless the catalog has forgotten where they went. If so, it stays unreconciled.
    pub(in crate::ddl) fn check_no_forgotten_range(
        &self,
        closed: GroupId,
        entry: &CollectionEntry,
    ) -> Result<(), Cause> {
        if self.reconciliation_of(GroupId::CATALOG).is_some()
            || !entry.is_served()
            || !entry.layout.groups().contains(&closed)
        {
            return Ok(());
        }
        let (name, namespace) = (GroupEntry::name_of(closed), &entry.namespace);
        let message = format!(
            "the catalog has forgotten where the removed group {name} sent its part of {namespace}: repeat the addShard of \
             any group that is not listed, or drop the collection if it had been dropped"
        );
        Err(Cause::new(Code::ShardNotFound, message))
    }

    /// False if it is listed as removed.
    async fn raise_standing(&self, group: GroupId, to: Standing) -> Result<bool, Cause> {
        let filter = rawdoc! { "_id": i64::from(group.0), "standing": { "$ne": Standing::Removed.name() } };
        self.replace_in_catalog(SystemCollection::Groups, filter, rawdoc! { "$set": { "standing": to.name() } }).await
    }
}
