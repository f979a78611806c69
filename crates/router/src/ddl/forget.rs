//! Letting go of dropped collections' entries, so that the catalog does not grow with every name that was ever used.
//!
//! Invariant: a name's next entry starts above its last in revision, in the earliest time that can be read, and in the
//! age of the retries that it accepts, whether or not the last is still there. `Forgotten` is raised before an entry is
//! deleted; and it is read for a name only once a claim on that name is stored, which is after any such deletion.
//! The entry also says which groups have the name's receipts, so those are first given to every group.
//!
//! Groups are then told which of the older ids are still in use, so that they too can let go. A collection is stored
//! over an entry that was read before its id was drawn. Once every such entry has changed or gone, no old id can come back.
//! That ends for good once the catalog has been vouched for: it may have forgotten a collection that nobody dropped.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, Forgotten, Route, SystemCollection};
use waybill_document::trusted;
use waybill_protocol::{CollectionId, GroupId, Instant, Survivors, Timestamp, request};

use super::provisional::IfProvisional;
use super::{Chore, Ddl};
use crate::error::Cause;
use crate::runtime::lock;
use crate::write::open_among;

/// Each router takes one step in each `Config::retry_window`, by its own stopwatch.
#[derive(Default)]
pub(crate) struct Forgetting(Mutex<Steps>);

#[derive(Default)]
struct Steps {
    due: Instant,
    /// Found dropped at the last step. Drivers may still be retrying their writes.
    seen: Batch,
    /// Found at the step before. Every copy of a write to them carries a time below their `retries_after`. They wait
    /// one more step, so that few honest writes do.
    ripe: Batch,
}

#[derive(Default)]
struct Batch {
    entries: Vec<Dropped>,
    bound: Forgotten,
    /// The last id that had been drawn before the entries were listed.
    last_id: CollectionId,
    /// One that is still there two steps later is taken to have lost its router.
    tickets: Vec<i64>,
}

struct Dropped {
    namespace: String,
    revision: u64,
    holders: Vec<GroupId>,
}
/// Misses leave an entry unrevised for this long, so that whoever would use the name has time to replace it.
const REVISION_GAP: Duration = Duration::from_millis(200);

impl Ddl {
    /// As `load_settled`, for whoever means to put a collection under the name.
    pub(super) async fn load_or_vacancy(
        &self,
        namespace: &str,
        if_provisional: IfProvisional,
    ) -> Result<Arc<Route>, Cause> {
        let collections = SystemCollection::Collections;
        loop {
            if let Some(route) = self.load_settled(namespace, if_provisional).await? {
                return Ok(route);
            }
            let mut claim = CollectionEntry::claim(namespace, self.random() >> 1);
            if !self.insert_in_catalog(collections, claim.to_document()).await? {
                let found = self.read_catalog(collections, rawdoc! { "_id": namespace, "revision": 0 }).await?;
                let Some(found) = found.first() else { continue };
                claim = CollectionEntry::from_document(trusted(found))?;
            }
            let vacancy = self.forgotten().await?.vacancy(namespace);
            let filter = rawdoc! { "_id": namespace, "revision": 0, "version": claim.version as i64 };
            if self.replace_in_catalog(collections, filter, vacancy.to_document()).await? {
                return Ok(Arc::new(Route::new(vacancy)?));
            }
        }
    }

    pub(crate) fn forget_dropped_if_due(&self) {
        let (process, now) = (self.process(), self.now().instant);
        let mut steps = lock(&process.forgetting.0);
        if now < steps.due {
            return;
        }
        steps.due = now + self.config().retry_window;
        let mut aged = std::mem::take(&mut steps.seen);
        aged.bound.retries_after = aged.bound.retries_after.max(Timestamp(self.tick().0.saturating_add(1)));
        let ripe = std::mem::replace(&mut steps.ripe, aged);
        self.start_chore(Chore::ForgetDropped, async move |worker| {
            worker.forget(ripe).await?;
            let seen = worker.list_dropped().await?;
            let mut steps = lock(&worker.process().forgetting.0);
            (steps.seen, steps.due) = (seen, worker.now().instant + worker.config().retry_window);
            Ok(())
        });
    }

    async fn list_dropped(&self) -> Result<Batch, Cause> {
        let mut batch = Batch { last_id: self.last_collection_id().await?, ..Batch::default() };
        batch.tickets = self.list_tickets().await?;
        let add = async |document: waybill_protocol::Document| {
            let entry = CollectionEntry::from_document(trusted(&document))?;
            batch.bound = batch.bound.and(&entry);
            let holders = entry.layout.receipt_holders();
            batch.entries.push(Dropped { namespace: entry.namespace, revision: entry.revision, holders });
            Ok(())
        };
        let unused = rawdoc! { "stage": "dropped", "options.viewOn": { "$exists": false } };
        self.walk_catalog(SystemCollection::Collections, unused, add).await?;
        Ok(batch)
    }

    /// An entry that has changed since it was seen stays.
    async fn forget(&self, batch: Batch) -> Result<(), Cause> {
        for ticket in batch.tickets {
            self.remove_ticket(ticket).await?;
        }
        if batch.entries.is_empty() {
            return Ok(());
        }
        let names: Vec<_> = batch.entries.iter().map(|it| (it.namespace.as_str(), &it.holders[..])).collect();
        self.publish_receipts(&names).await?;
        let filter = rawdoc! { "_id": Forgotten::ID };
        self.upsert_in_catalog(SystemCollection::Counters, filter, batch.bound.raise()).await?;
        for Dropped { namespace, revision, .. } in batch.entries {
            let filter = rawdoc! { "_id": namespace, "revision": revision as i64, "stage": "dropped" };
            self.delete_from_catalog(SystemCollection::Collections, filter).await?;
        }
        self.tell_survivors(batch.last_id).await
    }

    async fn tell_survivors(&self, through: CollectionId) -> Result<(), Cause> {
        let mut survivors = Survivors { through, ids: (1..=SystemCollection::ID_MAX).map(CollectionId).collect() };
        let add = async |document: waybill_protocol::Document| {
            let entry = CollectionEntry::from_document(trusted(&document))?;
            survivors.ids.extend([entry.id_in_groups()]);
            Ok(())
        };
        let in_use = rawdoc! { "$or": [{ "stage": { "$ne": "dropped" } }, { "sponsors": { "$exists": true } }] };
        self.walk_catalog(SystemCollection::Collections, in_use, add).await?;
        if self.may_catalog_have_forgotten() {
            return Ok(());
        }
        // A group that misses it is told the next time.
        self.call_each(&self.active_groups().await?, |_| request::DropAllBut(survivors.clone())).detach();
        Ok(())
    }

    /// Whether the name has stayed unused since it was `found` so, and its next user will pass on all that `holders` have now.
    pub(super) async fn list_as_holders(&self, found: &CollectionEntry, holders: &[GroupId]) -> Result<bool, Cause> {
        let state = |it: &CollectionEntry| (it.id, it.version, it.placed_at, it.stage.clone());
        let mut first_revision = None;
        loop {
            let route = self.load_route(&found.namespace).await?;
            let Some(entry) = route.as_deref().map(Route::entry).filter(|it| state(it) == state(found)) else {
                return Ok(false);
            };
            let next = entry.with_receipts_in(holders);
            let are_listed = next.layout == entry.layout;
            // A view's name is used only after a later revision, which drops it.
            let is_view = entry.view().is_some();
            if are_listed && !is_view && first_revision.is_none() {
                first_revision = Some(entry.revision);
                self.sleep(REVISION_GAP).await;
                continue;
            }
            // Another write's revision serves as well, so a crowd of them needs only a few.
            let is_revised = are_listed && (is_view || first_revision.is_some_and(|first| entry.revision > first));
            if is_revised || self.store_entry(&next).await? {
                // The removal of a group that has closed may have looked at the entry already.
                let open = open_among(&self.load_groups().await?);
                return Ok(holders.iter().all(|holder| open.contains(holder)));
            }
        }
    }
}
