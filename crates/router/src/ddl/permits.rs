//! The commands that take, revoke and require permits; see `routing::permit`.

use bson::rawdoc;
use futures::{StreamExt, TryStreamExt, stream};
use waybill_catalog::{CollectionEntry, STAGING_DATABASE, SystemCollection};

use super::DdlCommand;
use crate::error::Result;
use crate::operation::{Operations, perform};
use crate::routing::{Permit, counter_of};

const REVISIONS_AT_ONCE: usize = 32;

impl DdlCommand<'_> {
    /// The number of the database's current permit.
    pub async fn permit_number(&mut self, database: &str) -> Result<u64> {
        perform!(self.operation, self.operation.worker.permit_number(database))
    }

    pub async fn revoke_permit(&mut self, database: &str) -> Result<()> {
        self.operation.read_only = false;
        let raise = rawdoc! { "$inc": { "used": 1_i64 } };
        perform!(
            self.operation,
            self.operation.worker.upsert_in_catalog(SystemCollection::Counters, counter_of(database), raise)
        )
    }

    /// For a client that cannot repeat what an earlier one has left on its way. After a revocation, this revises each of
    /// the database's entries, so that a write which has passed the check loses its race all the same. A restore's permit
    /// covers every database.
    pub async fn fence_changes(&mut self, database: &str) -> Result<()> {
        self.change(database, async |worker, database| {
            let settled = rawdoc! { "stage": { "$in": ["ready", "dropped"] }, "revision": { "$gt": 0 } };
            let entries = worker.read_entries(Some(database).filter(|&it| it != STAGING_DATABASE), settled).await?;
            // If it is not stored, someone else has revised it.
            let revise = async |entry: &CollectionEntry| match worker.whole(entry).await? {
                Some(entry) => worker.store_entry(&entry.revised()).await.map(drop),
                None => Ok(()),
            };
            stream::iter(&entries).map(Ok).try_for_each_concurrent(REVISIONS_AT_ONCE, &revise).await
        })
        .await
    }

    /// From here on, this command changes the catalog only while the permit is current.
    pub fn require_permit(&mut self, permit: Permit) {
        self.operation.worker =
            Operations::of(&self.operation.worker.under(Some(permit)).with_quota(self.operation.worker.has_quota()));
    }
}
