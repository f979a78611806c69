//! Dropping the collection that a rename has replaced. It is suspended, so this only frees its room, and its groups' removal.
//!
//! Invariant: before the rename ends, either all its groups have dropped it, or the catalog has a note that it was replaced.
//! The balancer tells a group that missed the drop, but a catalog that was vouched for proves nothing by lacking an entry.

use std::pin::pin;
use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::SystemCollection::Counters;
use waybill_protocol::{CollectionId, GroupId, Install};

use super::Ddl;
use crate::error::Cause;

/// Neither name is served meanwhile.
const PATIENCE: Duration = Duration::from_millis(50);

impl Ddl {
    pub(super) async fn evict(&self, gone: Install, holders: &[GroupId]) -> Result<(), Cause> {
        self.find_groups(holders).await?;
        let (id, holders) = (gone.collection.id, holders.to_vec());
        let tell = async move |worker: &Ddl| worker.call_each(&holders, |_| gone.clone()).all().await;
        if let Some(Ok(())) = self.until(self.now().instant + PATIENCE, pin!(tell(self))).await {
            return Ok(());
        }
        self.insert_in_catalog(Counters, note_of(id)).await?;
        let worker = Self::of(&self.under(None));
        self.spawn(async move {
            if tell(&worker).await.is_ok() {
                worker.delete_from_catalog(Counters, note_of(id)).await.ok();
            }
        });
        Ok(())
    }

    pub(crate) async fn is_noted_as_replaced(&self, id: CollectionId) -> Result<bool, Cause> {
        Ok(!self.read_catalog(Counters, note_of(id)).await?.is_empty())
    }
}

fn note_of(id: CollectionId) -> RawDocumentBuf {
    rawdoc! { "_id": format!("replaced.{}", id.0) }
}
