//! Taking a group that has closed out of every entry.

use std::collections::BTreeSet;

use bson::rawdoc;
use waybill_catalog::Stage;
use waybill_protocol::GroupId;

use super::Ddl;
use crate::error::{Cause, Result};
use crate::routing::Bookmark;

impl Ddl {
    /// A dropped collection's entry still says where its receipts are. And a router that was paused may have put a new
    /// collection in the group after it closed.
    pub(crate) async fn replace_in_entries(&self, closed: GroupId) -> Result<(), Cause> {
        self.replace_in_entries_from(closed, false).await
    }

    /// Only once the group `is_settled`, with no transaction left to decide, may one router rely on another's part of the work.
    pub(crate) async fn replace_in_entries_from(&self, closed: GroupId, is_settled: bool) -> Result<(), Cause> {
        let mut namespaces = BTreeSet::new();
        for entry in self.read_entries(None, rawdoc! {}).await? {
            if entry.involves(closed) || !matches!(entry.stage, Stage::Ready | Stage::Dropped) {
                namespaces.insert(entry.namespace);
            }
        }
        let heir = self.active_groups().await?[0];
        // That includes the receipts of writes that found no collection, which every other group has too.
        let task = (heir, [closed, heir].map(|group| self.group_incarnations().of(group)));
        let bookmark = is_settled.then(|| Bookmark::new(self, closed, "receipts", &task));
        let retries_after = self.pass_on_receipts_of(closed, None, &[heir], bookmark).await?;
        for namespace in namespaces {
            while let Some(route) = self.load_finished(&namespace).await?.filter(|route| route.entry().involves(closed))
            {
                self.check_no_forgotten_range(closed, route.entry())?;
                let next = self.with_losses(route.entry().without_group(closed, heir, retries_after));
                self.store_and_tell_view_holders(&next).await?;
            }
        }
        Ok(())
    }

    /// For a request that has met the closed group, and need not wait for the balancer.
    pub(crate) async fn take_out_of(&self, closed: GroupId, namespace: &str) -> Result<(), Cause> {
        self.adopt_unless_reconciled(namespace).await?;
        match self.load_route(namespace).await? {
            Some(route) if route.entry().involves(closed) => self.replace_in_entries(closed).await,
            _ => Ok(()),
        }
    }
}
