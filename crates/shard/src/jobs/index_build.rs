//! Building an index on live data, a few documents at a time between requests.
//!
//! Writes keep the index from the moment that it is defined, so the build only adds entries for documents as they now
//! stand. Its position is logged with those entries, and a new primary goes on from there.
//!
//! Builds that stand at the same document take their steps together, so indexes that are made together take one pass.
//!
//! Copies that a migration is bringing get entries too, so that the migration need not begin again. They may be stale,
//! so their donor's build is the judge of them, and no range is handed over until that has ended.
//!
//! A document that stopped one primary would stop each of its successors, for ever. So a new primary logs that it is
//! about to try the step, and waits for a majority to store that. After a few such tries the build fails.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use waybill_document::{Code, EntryBytes, Error, IndexKeys, WorkMeter, trusted};
use waybill_protocol::{CollectionId, Document, IndexId, Instant, Timestamp};
use waybill_storage::{IndexEntry, Store, StoreError, Table};

use crate::admission::Background;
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

/// The pause after a step grows with the live requests since the last one, so a busy primary keeps most of its time for those.
const PAUSE_PER_REQUEST: Duration = Duration::from_micros(150);
pub(crate) const PAUSE_MAX: Duration = Duration::from_millis(3);
/// Entries of this size in all are far within what one write may make.
const MODEST_ENTRY_BYTES: usize = 1 << 20;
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

pub(super) fn pause_after(live_requests: u32) -> Duration {
    PAUSE_MAX.min(PAUSE_PER_REQUEST * live_requests.saturating_add(1))
}

/// How a step ended.
enum Stepped {
    Nowhere,
    To(DocumentKey),
    ToTheEnd,
    Failed(IndexId, Error),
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
        if !env.admits_step(Background::IndexBuild, log.store_lag()) {
            return Ok(());
        }
        // There may be thousands of builds. Those that get no step now go first next time.
        let (meter, spent_before) = (WorkMeter::start(), env.spent());
        let mut stepped = BTreeSet::new();
        for (collection, index) in self.builds.round() {
            if meter.read() >= STEP_WORK_MAX || env.spent() - spent_before >= env.config().rows_per_turn as usize {
                break;
            } else if stepped.contains(&(collection, index)) {
                continue;
            }
            self.builds.take((collection, index));
            let Some(collection) = data.collections().live(collection).cloned() else { continue };
            let Some(Build::Running { next, .. }) = collection.index(index).map(|it| &it.state.build) else { continue };
            let mut together = Vec::new();
            for index in &collection.indexes {
                let (name, Build::Running { since, next: own, .. }) = ((collection.id(), index.id), &index.state.build)
                else {
                    continue;
                };
                if own != next || !stepped.insert(name) {
                    continue;
                }
                self.builds.insert(name);
                // Transactions prepared before the index was defined will write no entries for it.
                let drained = txns.prepared().edits_in(collection.id()).all(|(_, prepared_at)| prepared_at > *since)
                    && !txns.escrow().pools_in(collection.id()).any(|(_, pool)| pool.was_prepared_by(*since));
                if drained && collection.compile(false, &meter) {
                    match self.has_taken_over(env, log, data, &collection, index) {
                        Ok(may_step) => together.extend(may_step.then_some(index)),
                        Err(error) => self.record(log, data, &collection, index, Build::Failed(error)),
                    }
                }
            }
            if !together.is_empty() {
                self.advance_builds(env, log, data, txns, scheduler, store, &collection, &together, next)?;
            }
        }
        Ok(())
    }

    fn advance_builds(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        txns: &Transactions,
        scheduler: &mut Scheduler,
        store: &dyn Store,
        collection: &Arc<CollectionState>,
        indexes: &[&Index],
        next: &[u8],
    ) -> Result<(), StoreError> {
        let stepped = read_for_build(env, log, data, scheduler, store, collection.id(), next).and_then(|stretch| {
            let Some(stretch) = stretch else { return Ok(None) };
            env.config().activity.begin("building an index", Some(collection.clone()), None);
            let stepped = build_step(env, log, data, txns, store, collection, indexes, stretch);
            env.config().activity.end();
            stepped.map(Some)
        });
        for index in indexes {
            let Build::Running { since, next, takeovers } = index.state.build.clone() else { continue };
            let build = match &stepped {
                Ok(Some(Stepped::To(key))) => Build::Running { since, next: key.bytes().clone(), takeovers: 0 },
                Ok(Some(Stepped::ToTheEnd)) => Build::Ready(log.tick(env)),
                Ok(Some(Stepped::Failed(id, error))) if *id == index.id => Build::Failed(error.clone()),
                Ok(Some(_)) if takeovers > 0 => Build::Running { since, next, takeovers: 0 },
                Ok(_) => continue,
                Err(StoreError::Undecodable(what)) => Build::Failed(undecodable_row(what)),
                Err(error) => return Err(error.clone()),
            };
            self.record(log, data, collection, index, build);
        }
        Ok(())
    }

    fn record(&mut self, log: &mut Log, data: &mut Data, collection: &CollectionState, index: &Index, build: Build) {
        if let Build::Failed(error) = &build {
            // The message may quote a document.
            let (namespace, code) = (&collection.definition.namespace, error.code.name());
            tracing::warn!(namespace, index = index.spec.name(), code, "an index could not be built");
        }
        data.change_index(log, collection.id(), index.id, |state| state.build = build);
        log.mark_boundary();
        self.assert_listed(data, collection.id(), index.id);
    }

    /// Whether the build is this primary's to go on with. Fails if too many have tried.
    fn has_taken_over(
        &mut self,
        env: &Env,
        log: &mut Log,
        data: &mut Data,
        collection: &CollectionState,
        index: &Index,
    ) -> Result<bool, Error> {
        let &Build::Running { since, ref next, takeovers } = &index.state.build else { return Ok(false) };
        let (name, unmoved) =
            ((collection.id(), index.id), |takeovers| Build::Running { since, next: next.clone(), takeovers });
        match self.takeovers.builds.get_mut(&name) {
            Some(None) if takeovers >= TAKEOVERS_MAX => {
                let message = format!(
                    "building index {} of {} seems to have stopped several primaries at the same document",
                    index.spec.name(),
                    collection.definition.namespace
                );
                return Err(Error::new(Code::IndexBuildAborted, message));
            }
            Some(None) if env.now().instant < self.takeovers.due => return Ok(false),
            Some(announced @ None) => {
                data.change_index(log, name.0, name.1, |it| it.build = unmoved(takeovers + 1));
                log.hurry(*announced.insert(log.latest()));
                return Ok(false);
            }
            Some(Some(entry)) if !log.is_committed(*entry) => return Ok(false),
            _ => drop(self.takeovers.builds.remove(&name)),
        }
        Ok(true)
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
    data: &Data,
    scheduler: &mut Scheduler,
    store: &dyn Store,
    collection: CollectionId,
    next: &[u8],
) -> Result<Option<Stretch>, StoreError> {
    let end = prefix_end(&collection_prefix(collection));
    let rows_max = env.slice_rows().min(env.config().rows_per_turn / 4) as usize;
    scheduler.read_step(store, next, rows_max, env.now().instant, |store| {
        let mut scan =
            DocumentScan::new(log.view(store), next.to_vec(), end, false, Timestamp::MAX).through(data.documents());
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

fn build_step(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &Transactions,
    store: &dyn Store,
    collection: &CollectionState,
    indexes: &[&Index],
    Stretch { documents, following }: Stretch,
) -> Result<Stepped, StoreError> {
    let spent_before = env.spent();
    for (done, (key, version)) in documents.iter().enumerate() {
        let stop_here = || if done > 0 { Stepped::To(key.clone()) } else { Stepped::Nowhere };
        if env.has_used_slice(spent_before) {
            return Ok(stop_here());
        }
        // An orphan is never shown again, and may break a unique key that the real documents keep.
        let is_kept = |body: &&Document| collection.shows(body, Timestamp::MAX) || collection.is_arriving(body);
        let Some(body) = version.body.as_ref().filter(is_kept) else { continue };
        let is_copy = collection.is_arriving(body);
        let listed = match env.metered(|env, _| list_keys(env, collection, indexes, key, body, is_copy)) {
            Ok(listed) => listed,
            Err((index, error)) => return Ok(Stepped::Failed(index, error)),
        };
        for (index, keys) in listed {
            let entries = || keys.keys.iter().map(|index_key| EntryKey::new(index.id, index_key, key));
            for entry in entries().take_while(|_| index.spec.is_unique() && !is_copy) {
                // A transaction that is taking this key checked it before this document had an entry.
                if txns.locks().check_free(LockKey::unique(&entry), None).is_err() {
                    return Ok(stop_here());
                }
                let counts = |it: &_| Ok(!index.spans_groups || data.is_owned(log.view(store), collection, it)?);
                match other_holder(log.view(store), &entry, None, Timestamp::MAX, counts) {
                    Ok(holder) if holder.document.is_none() => {}
                    Err(Halt::Store(error)) => return Err(error),
                    Err(_) => return Ok(stop_here()),
                    Ok(_) => {
                        let error = index.spec.duplicate_key_error(
                            &collection.definition.namespace,
                            trusted(body),
                            Some(entry.key()),
                        );
                        return Ok(Stepped::Failed(index.id, error));
                    }
                }
            }
            data.note_keys(log, collection.id(), index, &keys);
            for entry in entries() {
                let live = IndexEntry::LiveSince(version.time).encode().into();
                log.put(Table::Indexes, entry.bytes(), live, Secrecy::UntilCommitted);
            }
        }
    }
    Ok(following.map_or(Stepped::ToTheEnd, Stepped::To))
}

/// Fails with the index that cannot hold the document.
fn list_keys<'a>(
    env: &mut Env,
    collection: &CollectionState,
    indexes: &[&'a Index],
    key: &DocumentKey,
    body: &[u8],
    is_copy: bool,
) -> Result<Vec<(&'a Index, IndexKeys)>, (IndexId, Error)> {
    // A document whose entries are more than a write may make could never be moved, deleted or restored.
    let (meter, mut entry_bytes, mut listed) = (WorkMeter::start(), EntryBytes::new(key.encoded_id()), Vec::new());
    for &index in indexes {
        let keys = match index_keys(index, key, body) {
            // Either the donor's build fails in the same way, or the copy is stale and will be replaced.
            Err(_) if is_copy => continue,
            keys => keys.map_err(|error| (index.id, error))?,
        };
        entry_bytes.add(&keys).and_then(|()| meter.check()).map_err(|error| (index.id, error))?;
        env.charge(keys.keys.len());
        listed.push((index, keys));
    }
    // With no array, each field adds one value of the document, whose key is no more than four times its size.
    let is_modest = |other: &Index| {
        let bytes_max = 4 * body.len() * (1 + other.spec.pattern().paths().count());
        let is_simple = other.spec.is_plain() && other.spec.partial_filter().is_none() && !other.state.multikey;
        is_simple && other.is_ready_at(Timestamp::MAX) && bytes_max * collection.indexes.len() <= MODEST_ENTRY_BYTES
    };
    let others = || collection.maintained_indexes().filter(|other| indexes.iter().all(|it| it.id != other.id));
    for other in others().filter(|it| !is_modest(it)).chain(others().filter(|it| is_modest(it))) {
        if is_modest(other) && entry_bytes.total() <= MODEST_ENTRY_BYTES && meter.read() <= STEP_WORK_MAX {
            break;
        }
        let added = index_keys(other, key, body).iter().try_for_each(|keys| entry_bytes.add(keys));
        added.and_then(|()| meter.check()).map_err(|error| (indexes[0].id, error))?;
    }
    env.charge(rows_in(entry_bytes.total()));
    Ok(listed)
}
