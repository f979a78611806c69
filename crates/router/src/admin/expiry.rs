//! TTL indexes: deleting the documents whose time is up.
//!
//! A router does it, with the requests that any client's delete would send. So expiry is replicated, follows ranges,
//! and needs nothing of a new primary; and it waits for a transaction's lock, then tests the date again.
//!
//! A pass names its index, so one that finds nothing compiles no filter. Primaries give all expiry a bounded share of their time.
//!
//! Every router takes part and none is in charge. One that finds its documents already gone leaves the rest to
//! whichever is ahead of it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bson::raw::CStr;
use bson::{RawDocumentBuf, rawdoc};
use futures::{StreamExt, stream};
use rustc_hash::FxBuildHasher;
use waybill_catalog::{CollectionEntry, Route, STAGING_DATABASE, database_of};
use waybill_document::{Code, IndexSpec};
use waybill_protocol::{
    Change, CollectionId, Document, Expiry, GroupId, Instant, Query, Rule, Statement, StatementResult, Target,
    Timestamp, Yield,
};

use super::{Admin, Chore};
use crate::error::{Cause, Fault, is_transient};
use crate::operation::Scope;
use crate::read::{Scan, ScanPlan, shared};
use crate::runtime::{Harms, lock};

pub(super) const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);

/// Each is a request of its own, so that a locked document holds up no other.
const DELETES_AT_ONCE: usize = 128;
const DELETES_PER_ROUND: usize = 1024;
/// A document that stays locked for this long is left to the next pass.
const LOCK_PATIENCE: Duration = Duration::from_secs(1);
/// A round that takes longer than this is followed by a pause as long as the excess. So expiry gives way when groups
/// are busy, and otherwise goes at 20,000 documents a second or more.
const QUICK_ROUND: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_millis(200);
/// A pass reads one snapshot, which keeps old versions.
const PASS_MAX: Duration = Duration::from_secs(30);

/// How many times as long as a pass over a costly collection took, its database then rests.
const COSTLY_REST_RATIO: u32 = 4;

/// So many of a database's collections are given passes of their own in each round. The others take turns, as costly ones do.
const PASSES_AT_ONCE: usize = 64;

/// After a pass that failed on some document, which the next would meet again.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(60);

/// The collections that this router is leaving alone: each until a time, or until its entry has a later revision.
#[derive(Default)]
pub(crate) struct StoppedExpiry {
    until: Mutex<BTreeMap<CollectionId, (Instant, u64)>>,
    harms: Mutex<Harms<CollectionId>>,
}

impl StoppedExpiry {
    fn includes(&self, entry: &CollectionEntry, now: Instant) -> bool {
        let mut stopped = lock(&self.until);
        stopped.retain(|_, (until, _)| now < *until);
        stopped.get(&entry.id).is_some_and(|&(_, revision)| entry.revision <= revision)
    }

    fn note_failure(&self, entry: &CollectionEntry, cause: &Cause, now: Instant) {
        let rest = match cause.code {
            code if is_transient(code) || code == Code::OutOfDiskSpace => return,
            Code::RequestStoppedPrimary => lock(&self.harms).rest_after_another(entry.id, now, REST_AFTER_FAILURE),
            _ => REST_AFTER_FAILURE,
        };
        // The message may quote a document.
        let (namespace, code, rest_s) = (&entry.namespace, cause.code.name(), rest.as_secs());
        tracing::error!(namespace, code, rest_s, "expiry cannot finish a document, and has stopped for now");
        lock(&self.until).insert(entry.id, (now + rest, entry.revision));
    }
}

impl Admin {
    pub(crate) fn start_expiry_if_due(&self) {
        let (mut due, now) = (lock(&self.process().expiry_due), self.now().instant);
        if now >= *due {
            *due = now + EXPIRY_INTERVAL;
            self.start_chore(Chore::StartExpiry, async |worker| worker.start_expiry().await);
        }
    }

    /// Starts a pass over each collection that has a TTL index. Those whose definitions are large or costly take turns
    /// within their database, since each pass holds the definition.
    pub(super) async fn start_expiry(&self) -> Result<(), Cause> {
        let with_lifetime = rawdoc! { "indexes.spec.expireAfterSeconds": { "$exists": true } };
        let mut entries = self.read_entries(None, with_lifetime).await?;
        // A restore's part has its lifetimes before its real name, and must stay as the backup has it until then.
        entries.retain(|entry| database_of(&entry.namespace) != STAGING_DATABASE && !entry.is_read_only);
        // A standby's groups would refuse every deletion. Its source does the expiring.
        if entries.is_empty() || !self.cluster_mode().await?.is_writable() {
            return Ok(());
        }
        let (now, mut pacer) = (self.agreed_time().await?, self.pacer());
        let mut by_database = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for entry in entries {
            if pacer.is_due() {
                pacer.pause().await;
            }
            if !self.process().stopped_expiry.includes(&entry, self.now().instant) {
                let (cheap, costly) =
                    by_database.entry(FxBuildHasher.hash_one(database_of(&entry.namespace))).or_default();
                if entry.is_abridged || !entry.has_cheap_indexes() { costly } else { cheap }.push(entry);
            }
        }
        let round = (now.to_unix().as_secs() / EXPIRY_INTERVAL.as_secs()) as usize;
        for (database, (mut cheap, mut entries)) in by_database {
            if cheap.len() > PASSES_AT_ONCE {
                // Taking turns is far slower, so none is left to it for good.
                let first = round * PASSES_AT_ONCE % cheap.len();
                cheap.rotate_left(first);
                entries.extend(cheap.drain(PASSES_AT_ONCE..));
            }
            for entry in cheap {
                self.start_chore(Chore::Expire(entry.id), async move |worker| worker.make_pass(&entry, now).await);
            }
            if entries.is_empty() {
                continue;
            }
            self.start_chore(Chore::ExpireCostly(database), async move |worker| {
                for entry in entries {
                    let began = worker.now().instant;
                    // A failure has been noted, and must not hold up the others.
                    worker.make_pass(&entry, worker.agreed_time().await?).await.ok();
                    worker.sleep((COSTLY_REST_RATIO * (worker.now().instant - began)).min(EXPIRY_INTERVAL)).await;
                }
                Ok(())
            });
        }
        Ok(())
    }

    async fn make_pass(&self, entry: &CollectionEntry, now: Timestamp) -> Result<(), Cause> {
        let stopped = &self.process().stopped_expiry;
        self.expire(entry, now).await.inspect_err(|cause| stopped.note_failure(entry, cause, self.now().instant))
    }

    async fn expire(&self, entry: &CollectionEntry, now: Timestamp) -> Result<(), Cause> {
        let route = self.operation(Scope::Plain).route(&entry.namespace, false).await?;
        // A cached route may be to the collection that had the name before.
        let route = match route {
            Some(route) if route.entry().revision >= entry.revision => Some(route),
            _ => self.load_ready(&entry.namespace).await?,
        };
        let Some(route) = route else { return Ok(()) };
        self.resume_index_builds(route.entry());
        let is_costly = !route.entry().has_cheap_indexes();
        for (index, spec) in route.entry().expiring_indexes()? {
            let Some(overdue) = overdue(&spec, now)? else { continue };
            let expired = match spec.partial_filter() {
                Some(partial) => spec.collation().attach(&rawdoc! { "$and": [overdue.clone(), partial.to_owned()] }),
                None => overdue.clone(),
            };
            let hint = Some(Expiry { index, is_costly }.to_hint());
            let [search, test] =
                [overdue, expired].map(|it| Query { filter: shared(it), sort: None, hint: hint.clone() });
            Fault::unless_moved(self.delete_gently(&route, search, test).await)?;
        }
        Ok(())
    }

    /// `search` may find too much. Only what passes `test` is deleted.
    async fn delete_gently(&self, route: &Arc<Route>, search: Query, test: Query) -> Result<(), Fault> {
        let mut operation = self.operation(Scope::Plain);
        let mut scan = Scan::open(&mut operation, route.clone(), ScanPlan::whole(search, Yield::Ids)).await?;
        let deadline = self.now().instant + PASS_MAX;
        while self.now().instant < deadline {
            let mut deletes = Vec::new();
            while deletes.len() < DELETES_PER_ROUND
                && let Some((group, id)) = scan.next(&operation).await?
            {
                deletes.push((group, id));
            }
            let began = self.now().instant;
            let deletes = stream::iter(deletes).map(|(group, id)| self.delete_if_due(route, group, &test, id));
            // A document that fails must not keep those after it from going.
            let found: Vec<_> = deletes.buffer_unordered(DELETES_AT_ONCE).collect().await;
            let found = found.into_iter().collect::<Result<Vec<_>, _>>()?;
            let gone = found.iter().filter(|found| !**found).count();
            if found.len() < DELETES_PER_ROUND || gone > found.len() / 2 {
                break;
            }
            self.sleep((self.now().instant - began).saturating_sub(QUICK_ROUND).min(PAUSE_MAX)).await;
        }
        Ok(())
    }

    /// False if the document was gone already, or had been given a later date.
    async fn delete_if_due(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        query: &Query,
        id: Document,
    ) -> Result<bool, Fault> {
        let filter = if Rule::RetestExpiry.holds() { query.filter.clone() } else { shared(RawDocumentBuf::new()) };
        let change = Change::Delete {
            target: Target { query: Query { filter, ..query.clone() }, only: Some(id) },
            image: false,
        };
        let mut operation = self.operation(Scope::Plain);
        // The index may have been dropped, or given a longer lifetime.
        operation.needs_same_definition = true;
        let delete = pin!(operation.write_one(route, group, Statement { number: 0, change, digest: None }));
        match self.until(self.now().instant + LOCK_PATIENCE, delete).await.transpose()? {
            Some(StatementResult::Done { matched, .. }) => Ok(matched),
            Some(StatementResult::Failed(cause)) => Err(cause.into()),
            _ => Ok(true),
        }
    }
}

/// The filter for the dates that this index has expired, if it is a TTL index. Only dates compare with a date,
/// and any one in an array will do.
fn overdue(index: &IndexSpec, now: Timestamp) -> Result<Option<RawDocumentBuf>, Cause> {
    let Some((lifetime, path)) = index.lifetime().zip(index.pattern().paths().next()) else { return Ok(None) };
    let cutoff = bson::DateTime::from_millis(now.to_unix().as_millis() as i64 - lifetime.as_millis() as i64);
    let mut filter = RawDocumentBuf::new();
    filter.append(<&CStr>::try_from(path)?, rawdoc! { "$lt": cutoff });
    Ok(Some(filter))
}
