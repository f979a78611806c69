//! How much one database's definitions may take. Each primary holds those of all its collections in memory, and so does its successor.
//!
//! Invariant: only a change that makes a definition grow is refused, and only before its intent is stored. Counting takes
//! a walk through the catalog, so a router then admits a part of the room that was left before it counts again.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, Stage, SystemCollection, database_of};
use waybill_document::{Code, trusted};
use waybill_protocol::Document;

use super::{Ddl, DdlCommand};
use crate::error::Cause;
use crate::operation::Operations;
use crate::runtime::{DatabaseQueues, lock};

/// About 30,000 ordinary collections.
const DATABASE_BYTES_MAX: usize = 128 << 20;
/// Of a collection or a view, besides its options and indexes.
const OVERHEAD_BYTES: usize = 4 << 10;
const CREDIT_PARTS: usize = 16;

#[derive(Default)]
pub(crate) struct Quotas {
    counting: DatabaseQueues,
    by_database: Mutex<BTreeMap<String, Arc<Quota>>>,
}

#[derive(Default)]
struct Quota {
    /// What may be admitted before the next count.
    credit: AtomicUsize,
    /// What has been admitted, and may not be in the catalog yet.
    unstored: AtomicUsize,
}

/// Keep it until the change has been stored.
#[must_use]
pub(super) struct Admitted(Option<(Arc<Quota>, usize)>);

impl DdlCommand<'_> {
    /// For a user whose rights are to particular databases. One who can make any number of them is not held back by it.
    pub fn hold_to_quota(&mut self) {
        self.operation.worker = Operations::of(&self.operation.worker.with_quota(true));
    }
}

impl Ddl {
    pub(super) async fn admit_growth(
        &self,
        entry: &CollectionEntry,
        next: &CollectionEntry,
    ) -> Result<Admitted, Cause> {
        self.admit(database_of(&next.namespace), charge_for(next).saturating_sub(charge_for(entry))).await
    }

    pub(super) async fn admit_rename(&self, entry: &CollectionEntry, to: &str) -> Result<Admitted, Cause> {
        let stays = database_of(&entry.namespace) == database_of(to);
        self.admit(database_of(to), if stays { 0 } else { charge_for(entry) }).await
    }

    async fn admit(&self, database: &str, bytes: usize) -> Result<Admitted, Cause> {
        if bytes == 0 || !self.has_quota() {
            return Ok(Admitted(None));
        }
        let Quotas { counting, by_database } = &self.process().quotas;
        let _turn = counting.turn(self, database).await;
        let quota = lock(by_database).entry(database.to_owned()).or_default().clone();
        let credit = match quota.credit.swap(0, Relaxed).checked_sub(bytes) {
            Some(credit) => credit,
            None => {
                let unstored = bytes + quota.unstored.load(Relaxed);
                let total = unstored + Box::pin(self.count_definitions(database)).await?;
                DATABASE_BYTES_MAX.checked_sub(total).ok_or_else(|| over_quota(database))? / CREDIT_PARTS
            }
        };
        quota.credit.store(credit, Relaxed);
        quota.unstored.fetch_add(bytes, Relaxed);
        Ok(Admitted(Some((quota, bytes))))
    }

    async fn count_definitions(&self, database: &str) -> Result<usize, Cause> {
        let mut bytes = 0;
        let count = async |entry: Document| {
            bytes += charge_for(&CollectionEntry::from_document(trusted(&entry))?);
            Ok(())
        };
        let names = rawdoc! { "_id": { "$gt": format!("{database}."), "$lt": format!("{database}/") } };
        self.walk_catalog(SystemCollection::Collections, names, count).await?;
        Ok(bytes)
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        if let Some((quota, bytes)) = &self.0 {
            quota.unstored.fetch_sub(*bytes, Relaxed);
        }
    }
}

fn over_quota(database: &str) -> Cause {
    let (mib, kib) = (DATABASE_BYTES_MAX >> 20, OVERHEAD_BYTES >> 10);
    let message = format!(
        "the definitions in {database} may take {mib} MiB in all, with {kib} KiB for each collection or view; only a user \
         with rights to any database may add more"
    );
    Cause::new(Code::BSONObjectTooLarge, message)
}

fn charge_for(entry: &CollectionEntry) -> usize {
    let exists = entry.stage != Stage::Dropped || entry.view_source().is_some();
    if exists { OVERHEAD_BYTES + entry.definition_bytes() } else { 0 }
}
