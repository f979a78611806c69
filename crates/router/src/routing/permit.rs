//! Permits, with which a client makes sure that a command which it has given up on does nothing later.
//!
//! The catalog counts how often each database's permit has been revoked. A command may carry that number, and then
//! writes to the catalog only while it is current. The client revokes the permit before it repeats a command.
//!
//! Invariant: the permit is checked after an entry has been read, and before that revision of it is replaced. So a copy
//! that passed the check in time competes with the repeat for one revision, and does nothing once the repeat has won.
//! A write of documents checks it once it has found its collection, so it never reaches one that was made afterwards.
//! A change that is cut short is left as if its router had died. Any tool may revoke, and others just ask again.

use bson::{RawDocumentBuf, rawdoc};
use futures::{StreamExt, TryStreamExt, stream};
use waybill_catalog::{CollectionEntry, SystemCollection};
use waybill_document::{Code, trusted};

use crate::error::Cause;
use crate::operation::perform;
use crate::{Operation, Result, Worker};

const REVISIONS_AT_ONCE: usize = 32;

#[derive(Clone, Debug)]
pub struct Permit {
    pub database: String,
    pub number: u64,
}

impl Operation {
    /// The number of the database's current permit.
    pub async fn permit_number(&mut self, database: &str) -> Result<u64> {
        perform!(self, self.worker.permit_number(database))
    }

    pub async fn revoke_permit(&mut self, database: &str) -> Result<()> {
        self.read_only = false;
        let raise = rawdoc! { "$inc": { "used": 1_i64 } };
        perform!(self, self.worker.upsert_in_catalog(SystemCollection::Counters, counter_of(database), raise))
    }

    /// For a client that cannot repeat what an earlier one has left on its way. After a revocation, this revises each of
    /// the database's entries, so that a write which has passed the check loses its race all the same.
    pub async fn fence_changes(&mut self, database: &str) -> Result<()> {
        self.change(database, async |worker, database| {
            let settled = rawdoc! { "stage": { "$in": ["ready", "dropped"] }, "revision": { "$gt": 0 } };
            let entries = worker.read_entries(Some(database), settled).await?;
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
        self.worker = self.worker.under(Some(permit)).with_quota(self.worker.has_quota());
    }
}

impl Worker {
    /// Whether this is the work of a restore or an import, which alone take permits. They put back what a cluster once
    /// held, even if today's rules would not let it be made.
    pub(crate) fn is_tool(&self) -> bool {
        self.permit().is_some()
    }

    pub(crate) async fn check_permit(&self) -> Result<(), Cause> {
        match self.permit() {
            Some(permit) if self.permit_number(&permit.database).await? != permit.number => {
                Err(Cause::new(Code::PermitRevoked, "the command's permit has been revoked"))
            }
            _ => Ok(()),
        }
    }

    async fn permit_number(&self, database: &str) -> Result<u64, Cause> {
        let found = self.read_catalog(SystemCollection::Counters, counter_of(database)).await?;
        Ok(found.first().map_or(Ok(0), |counter| trusted(counter).get_i64("used"))? as u64)
    }
}

fn counter_of(database: &str) -> RawDocumentBuf {
    rawdoc! { "_id": format!("permits.{database}") }
}
