//! Building an index on live data, a few documents at a time between requests.
//!
//! Writes keep the index from the moment that it is defined, so the build only adds entries for documents as they now
//! stand. Its position is logged with those entries, and a new primary goes on from there.
//!
//! Copies that a migration is bringing get entries too, so that the migration need not begin again. They may be stale,
//! so their donor's build is the judge of them, and no range is handed over until that has ended.
//!
//! A document that stopped one primary would stop each of its successors, for ever. So a new primary logs that it is
//! about to try the step, and waits for a majority to store that. After a few such tries the build fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use waybill_document::{Code, EntryBytes, Error, WorkMeter, trusted};
use waybill_protocol::{CollectionId, Document, Failure, IndexId, Instant, Timestamp};
use waybill_storage::{IndexEntry, Store, StoreError, Table};

use crate::base::halt::{Halt, Result, undecodable_row};
use crate::base::keys::{DocumentKey, EntryKey, collection_prefix, prefix_end};
use crate::base::wait::LockKey;
use crate::data::Data;
use crate::data::collections::{Build, CollectionState, Collections, Index};
use crate::data::documents::{DocumentScan, Version};
use crate::data::edit::index_keys;
use crate::data::unique::other_holder;
use crate::env::Env;
use crate::env::budget::{STEP_WORK_MAX, rows_in};
use crate::jobs::Jobs;
use crate::log::Log;
use crate::log::overlay::{EntryNumber, Secrecy};
use crate::schedule::Scheduler;
use crate::txn::Transactions;

/// The pause between steps, which leaves most of the primary's time to live traffic.
pub(crate) const BUILD_PAUSE: Duration = Duration::from_millis(3);
/// With one, a single unlucky failover could fail a sound build.
const TAKEOVERS_MAX: u8 = 2;
/// A new primary leaves inherited builds alone for this long, so that a run of elections is not blamed on them.
const TAKEOVER_DELAY: Duration = Duration::from_secs(2);

/// The builds that this primary inherited and has taken no step in, with the entry that says that it is about to.
pub(crate) struct Takeovers {
    builds: BTreeMap<(CollectionId, IndexId), Option<EntryNumber>>,
    due: Instant,
}

impl Takeovers {
    pub(crate) fn of(collections: &Collections, now: Instant) -> Self {
        Self { builds: collections.unbuilt_indexes().map(|build| (build, None)).collect(), due: now + TAKEOVER_DELAY }
    }
}

/// The documents for one step.
struct Stretch {
    documents: Vec<(DocumentKey, Version)>,
    following: Option<DocumentKey>,
}

impl Jobs {
    pub(super) fn continue_builds(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        txns: &Transactions,
        scheduler: &mut Scheduler,
        store: &dyn Store,
    ) -> Result<(), StoreError> {
        let mark_bytes = env.config().overlay_bytes_max / 16;
        if env.disk_full() || !self.builds_defer.may_step(log, mark_bytes, env.now().instant) {
            return Ok(());
        }
        // There may be thousands of builds. Those that get no step now go first next time.
        let (meter, spent_before) = (WorkMeter::start(), env.spent());
        for (collection, index) in self.builds.round() {
            if meter.read() >= STEP_WORK_MAX || env.spent() - spent_before >= env.config().rows_per_turn as usize {
                break;
            }
            self.builds.take((collection, index));
            let Some(collection) = data.collections().live(collection).cloned() else { continue };
            let Some(index) = collection.index(index) else { continue };
            let Build::Running { since, .. } = &index.state.build else { continue };
            // Transactions prepared before the index was defined will write no entries for it.
            let drained = txns.prepared().edits_in(collection.id()).all(|(_, prepared_at)| prepared_at > *since)
                && !txns.escrow().pools_in(collection.id()).any(|(_, pool)| pool.was_prepared_by(*since));
            let may_step = drained && collection.compile(false, &meter);
            let build = match if may_step {
                self.advance_build(env, log, data, txns, scheduler, store, &collection, index)
            } else {
                Ok(None)
            } {
                Err(StoreError::Undecodable(what)) => Some(Build::Failed(undecodable_row(&what))),
                build => build?,
            };
            if !matches!(build, Some(Build::Ready(_) | Build::Failed(_))) {
                self.builds.insert((collection.id(), index.id));
            }
            if let Some(Build::Failed(error)) = &build {
                // The message may quote a document.
                let (namespace, code) = (&collection.definition.namespace, error.code.name());
                tracing::warn!(namespace, index = index.spec.name(), code, "an index could not be built");
            }
            if let Some(build) = build {
                data.change_index(log, collection.id(), index.id, |state| state.build = build);
                log.mark_boundary();
            }
            self.assert_listed(data, collection.id(), index.id);
        }
        Ok(())
    }

    /// Returns the build's new state, if that has changed.
    fn advance_build(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        txns: &Transactions,
        scheduler: &mut Scheduler,
        store: &dyn Store,
        collection: &Arc<CollectionState>,
        index: &Index,
    ) -> Result<Option<Build>, StoreError> {
        let &Build::Running { since, ref next, takeovers } = &index.state.build else { return Ok(None) };
        let (name, unmoved) =
            ((collection.id(), index.id), |takeovers| Build::Running { since, next: next.clone(), takeovers });
        match self.takeovers.builds.get_mut(&name) {
            Some(None) if takeovers >= TAKEOVERS_MAX => {
                let message = format!(
                    "building index {} of {} seems to have stopped several primaries at the same document",
                    index.spec.name(),
                    collection.definition.namespace
                );
                return Ok(Some(Build::Failed(Error::new(Code::IndexBuildAborted, message))));
            }
            Some(None) if env.now().instant < self.takeovers.due => return Ok(None),
            Some(announced @ None) => {
                data.change_index(log, name.0, name.1, |it| it.build = unmoved(takeovers + 1));
                log.hurry(*announced.insert(log.latest()));
                return Ok(None);
            }
            Some(Some(entry)) if !log.is_committed(*entry) => return Ok(None),
            _ => drop(self.takeovers.builds.remove(&name)),
        }
        let Some(stretch) = read_for_build(env, log, scheduler, store, collection.id(), next)? else { return Ok(None) };
        env.config().activity.begin("building an index", Some(collection.clone()), None);
        let stepped = build_step(env, log, data, txns, store, collection, index, since, stretch);
        env.config().activity.end();
        Ok(stepped?.or_else(|| (takeovers > 0).then(|| unmoved(0))))
    }

    fn assert_listed(&self, data: &Data, collection: CollectionId, index: IndexId) {
        let build =
            data.collections().live(collection).and_then(|held| held.index(index)).map(|held| &held.state.build);
        let is_listed = self.builds.contains((collection, index));
        assert!(
            is_listed || !matches!(build, Some(Build::Running { .. })),
            "the build of {index:?} in {collection:?} is logged as running, and would take no more steps"
        );
    }
}

/// `None` while the documents are on their way from disk.
fn read_for_build(
    env: &Env,
    log: &Log,
    scheduler: &mut Scheduler,
    store: &dyn Store,
    collection: CollectionId,
    next: &[u8],
) -> Result<Option<Stretch>, StoreError> {
    let end = prefix_end(&collection_prefix(collection));
    let rows_max = env.slice_rows().min(env.config().rows_per_turn / 4) as usize;
    scheduler.read_step(store, next, rows_max, env.now().instant, |store| {
        let mut scan = DocumentScan::new(log.view(store), next.to_vec(), end, false, Timestamp::MAX);
        let (mut documents, mut rows) = (Vec::new(), 0);
        while rows <= rows_max
            && let Some((key, version)) = scan.next()?
        {
            rows += 1 + rows_in(version.body.as_ref().map_or(0, |body| body.len()));
            documents.push((key, version));
        }
        Ok(Stretch { documents, following: scan.next()?.map(|(key, _)| key) })
    })
}

/// Returns the build's new state, if it moved.
fn build_step(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &Transactions,
    store: &dyn Store,
    collection: &CollectionState,
    index: &Index,
    since: Timestamp,
    Stretch { documents, following }: Stretch,
) -> Result<Option<Build>, StoreError> {
    let spent_before = env.spent();
    for (done, (key, version)) in documents.iter().enumerate() {
        let stop_here = || (done > 0).then(|| Build::Running { since, next: key.bytes().clone(), takeovers: 0 });
        if env.has_used_slice(spent_before) {
            return Ok(stop_here());
        }
        // An orphan is never shown again, and may break a unique key that the real documents keep.
        let is_kept = |body: &&Document| collection.shows(body, Timestamp::MAX) || collection.is_arriving(body);
        let Some(body) = version.body.as_ref().filter(is_kept) else { continue };
        match env.metered(|env, _| index_document(env, log, data, txns, store, collection, index, key, body)) {
            Ok(()) => {}
            Err(Halt::Fail(Failure::Error(error))) => return Ok(Some(Build::Failed(error))),
            Err(Halt::Store(error)) => return Err(error),
            Err(Halt::Wait(_) | Halt::Fail(_)) => return Ok(stop_here()),
        }
    }
    Ok(Some(match following {
        Some(key) => Build::Running { since, next: key.bytes().clone(), takeovers: 0 },
        None => Build::Ready(log.tick(env)),
    }))
}

fn index_document(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &Transactions,
    store: &dyn Store,
    collection: &CollectionState,
    index: &Index,
    key: &DocumentKey,
    body: &[u8],
) -> Result<()> {
    let is_copy = collection.is_arriving(body);
    let keys = match index_keys(index, key, body) {
        // Either the donor's build fails in the same way, or the copy is stale and will be replaced.
        Err(_) if is_copy => return Ok(()),
        keys => keys?,
    };
    // A document whose entries are more than a write may make could never be moved, deleted or restored.
    let meter = WorkMeter::start();
    let mut entry_bytes = EntryBytes::new(key.encoded_id());
    entry_bytes.add(&keys)?;
    for other in collection.maintained_indexes().filter(|other| other.id != index.id) {
        index_keys(other, key, body).iter().try_for_each(|keys| entry_bytes.add(keys))?;
        meter.check()?;
    }
    env.charge(keys.keys.len() + rows_in(entry_bytes.total()));
    let entries: Vec<_> = keys.keys.iter().map(|index_key| EntryKey::new(index.id, index_key, key)).collect();
    for entry in entries.iter().filter(|_| index.spec.is_unique() && !is_copy) {
        // A transaction that is taking this key checked it before this document had an entry.
        txns.locks().check_free(LockKey::unique(entry), None)?;
        if other_holder(log.view(store), entry, None, Timestamp::MAX)?.document.is_some() {
            return Err(index.spec.duplicate_key_error(&collection.definition.namespace, trusted(body)).into());
        }
    }
    if keys.multikey
        && data
            .collections()
            .live(collection.id())
            .and_then(|held| held.index(index.id))
            .is_some_and(|held| !held.state.multikey)
    {
        data.change_index(log, collection.id(), index.id, |state| state.multikey = true);
    }
    for entry in entries {
        let live = IndexEntry::Live.encode().into();
        log.put(Table::Indexes, entry.bytes().clone(), live, Secrecy::UntilCommitted);
    }
    Ok(())
}
