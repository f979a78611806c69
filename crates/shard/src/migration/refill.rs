//! The recipient's side of a range that its donor keeps; see `kept`.
//!
//! Invariant: a refill undoes no client's write. The group logs that it has the copy before the range can be handed over, and
//! the end of refills before it is reconciled. So a disk with any such write has one of those two rows as well.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use waybill_document::{WorkMeter, trusted};
use waybill_protocol::{Arrival, CollectionId, Failure, KeptRange, MigrationAttempt, MoveId, Timestamp, request};
use waybill_storage::{Store, StoreError};

use crate::base::halt::{Halt, Result, disk_full};
use crate::base::keys::{self, DocumentKey, EntryKey};
use crate::base::wait::{LockKey, Progress, Wait};
use crate::data::Data;
use crate::data::collections::{Build, CollectionState};
use crate::data::edit::{index_keys, key_of};
use crate::data::unique::other_holder;
use crate::data::walk::{Limits, Visit, Walk};
use crate::env::Env;
use crate::env::budget::STEP_WORK_MAX;
use crate::log::Log;
use crate::migration::Migrations;
use crate::migration::kept::PAGE_BYTES_MAX;
use crate::schedule::Scheduler;
use crate::txn::Transactions;

const LOOK_AGAIN: Duration = Duration::from_millis(1);
/// For a member that is only a few entries behind.
const PATIENCE: Duration = Duration::from_millis(100);
/// One that has been behind for this long is not waited for at all.
const AWAY_AFTER: Duration = Duration::from_millis(500);

pub(crate) fn note_copied(
    env: &Env,
    log: &mut Log,
    data: &Data,
    store: &dyn Store,
    migration_attempt: MigrationAttempt,
    progress: &mut Progress,
) -> Result<Arrival> {
    let MigrationAttempt { collection, of, .. } = migration_attempt;
    super::migrating(data, migration_attempt)?;
    let arrival = among_members(env, progress)?;
    if arrival != Arrival::InAllMembers {
        let mut copied = copied_moves(log, store, collection)?;
        copied.insert(of);
        log.put_record(keys::copied_moves(collection), &copied);
    }
    Ok(arrival)
}

pub(crate) fn check_arrival(
    env: &Env,
    log: &Log,
    data: &Data,
    store: &dyn Store,
    range: KeptRange,
    progress: &mut Progress,
) -> Result<Arrival> {
    if data.collections().was_dropped(range.collection) {
        return Ok(Arrival::InAllMembers);
    }
    if is_forgotten(log, data, store, range)? { Ok(Arrival::Forgotten) } else { among_members(env, progress) }
}

pub(crate) fn end_refills(log: &mut Log, store: &dyn Store, through: Timestamp) -> Result<(), StoreError> {
    let through = through.max(refills_ended_at(log, store)?);
    log.put_record(keys::REFILLS_ENDED, &through);
    Ok(())
}

pub(crate) fn forget_copied(log: &mut Log, store: &dyn Store, dropped: CollectionId) -> Result<(), StoreError> {
    if !copied_moves(log, store, dropped)?.is_empty() {
        log.delete_record(keys::copied_moves(dropped));
    }
    Ok(())
}

/// Which members have all that was majority-committed when the request arrived.
fn among_members(env: &Env, progress: &mut Progress) -> Result<Arrival> {
    let now = env.now().instant;
    let arrived = *progress.first_blocked.get_or_insert(now);
    match env.level_at().filter(|&level_at| level_at <= arrived) {
        None => Ok(Arrival::InAllMembers),
        Some(level_at) if now - arrived < PATIENCE && now - level_at < AWAY_AFTER => {
            Err(Wait::Until(now + LOOK_AGAIN).into())
        }
        Some(_) => Ok(Arrival::InMajority),
    }
}

fn is_forgotten(log: &Log, data: &Data, store: &dyn Store, range: KeptRange) -> Result<bool, StoreError> {
    Ok(!data.collections().was_dropped(range.collection)
        && range.time > refills_ended_at(log, store)?
        && !copied_moves(log, store, range.collection)?.contains(&range.of))
}

fn copied_moves(log: &Log, store: &dyn Store, collection: CollectionId) -> Result<BTreeSet<MoveId>, StoreError> {
    Ok(log.view(store).record(&keys::copied_moves(collection))?.unwrap_or_default())
}

fn refills_ended_at(log: &Log, store: &dyn Store) -> Result<Timestamp, StoreError> {
    Ok(log.view(store).record(keys::REFILLS_ENDED)?.unwrap_or_default())
}

/// Whether the key is the group's, and came to it last with this range.
fn came_with(env: &Env, held: &CollectionState, range: KeptRange, key: &[u8]) -> bool {
    let ownership = &held.definition.ownership;
    ownership.owner(key, Timestamp::MAX) == Some(env.group())
        && !ownership.moves_after(range.time).iter().any(|moved| moved.keys.contains(key))
}

/// An index may be later than the document. If it cannot hold it, it fails as its build would have, and a router drops it.
fn fail_indexes_that_refuse(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    store: &dyn Store,
    first: &DocumentKey,
    body: &[u8],
) -> Result<()> {
    let held = data.collections().live(first.collection()).cloned().ok_or(Failure::UnknownCollection)?;
    let namespace = &held.definition.namespace;
    for index in held.maintained_indexes() {
        let keys = index_keys(index, first, body);
        let mut refusal = keys.as_ref().err().cloned();
        for key in keys.iter().filter(|_| index.spec.is_unique()).flat_map(|keys| &keys.keys) {
            env.charge(1);
            // A unique key includes the shard key, so under this `_id` only the document itself can have it.
            let is_other = |other: &DocumentKey| Ok(other.encoded_id() != first.encoded_id());
            let entry = EntryKey::new(index.id, key, first);
            if other_holder(log.view(store), &entry, None, Timestamp::MAX, is_other)?.document.is_some() {
                refusal = Some(index.spec.duplicate_key_error(namespace, trusted(body), Some(entry.key())));
                break;
            }
        }
        if let Some(error) = refusal {
            let code = error.code.name();
            tracing::warn!(namespace, index = index.spec.name(), code, "an index cannot hold a forgotten range");
            data.change_index(log, held.id(), index.id, |state| state.build = Build::Failed(error));
        }
    }
    Ok(())
}

impl Migrations {
    /// Gives the place to go on from. The old disk's versions are from before the handover and a refill's are later, so one router
    /// never clears what another has brought.
    pub(crate) fn clear_for_refill(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        txns: &Transactions,
        scheduler: &mut Scheduler,
        store: &dyn Store,
        request::ClearForRefill { range, keys, resume }: &request::ClearForRefill,
    ) -> Result<Option<Bytes>> {
        if !is_forgotten(log, data, store, *range)? {
            return Ok(None);
        }
        let held = data.collections().live(range.collection).cloned().ok_or(Failure::UnknownCollection)?;
        let later = Wait::Until(env.now().instant + LOOK_AGAIN);
        if held.is_being_listed() && data.sweeps().contains(held.id()) {
            return Err(later.into());
        }
        txns.await_whole_commits(env, held.id(), range.time)?;
        super::import::await_room(env, log, &held)?;
        log.observe(range.time);
        let whole = Walk::over(&held, keys);
        let walk = resume.as_ref().map_or_else(|| whole.clone(), |position| whole.resumed_at(position));
        let limits = Limits { rows: super::rows_per_step(env, true, Duration::ZERO), bytes: PAGE_BYTES_MAX };
        let stretch = super::stretch(env, log, data, scheduler, store, &walk, limits, |_| true)?;
        let meter = WorkMeter::start();
        for Visit { key, body, position } in stretch.documents {
            let (shard_key, before) = (held.shard_key_of(&body), data.latest(log.view(store), &key)?);
            if before.time > range.time || !keys.contains(&shard_key) || !came_with(env, &held, *range, &shard_key) {
                continue;
            }
            if !txns.locks().holders(&LockKey::Document(key.clone())).is_empty() {
                return Err(later.into());
            }
            data.write_unseen(env, log, self, &held, key, before, None)?;
            if meter.read() >= STEP_WORK_MAX {
                return Ok(Some(position));
            }
        }
        Ok(stretch.rest.map(Walk::position))
    }

    /// Every router brings the same documents, so their pages may come in any order.
    pub(crate) fn refill(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        txns: &Transactions,
        store: &dyn Store,
        request::Refill { range, documents }: &request::Refill,
        progress: &mut Progress,
    ) -> Result<()> {
        if !is_forgotten(log, data, store, *range)? {
            return Ok(());
        }
        let held = data.collections().live(range.collection).cloned().ok_or(Failure::UnknownCollection)?;
        if env.disk_full() {
            return Err(disk_full());
        }
        super::import::await_room(env, log, &held)?;
        let meter = WorkMeter::start();
        for body in documents.iter().skip(progress.documents_done) {
            let key = held.shard_key_of(body);
            if held.shard_key.as_ref().is_some_and(|pattern| pattern.shard_key(trusted(body)).is_err()) {
                // A client must have deleted or changed it before the collection could be sharded.
                let namespace = &held.definition.namespace;
                tracing::error!(namespace, "a later shard key refuses a document of a forgotten range");
            } else if came_with(env, &held, *range, &key) {
                let first = key_of(&held, body)?;
                fail_indexes_that_refuse(env, log, data, store, &first, body)?;
                match self.import_document(env, log, data, txns, None, store, first, &key, Some(body), &meter) {
                    // It must not keep the whole group from serving.
                    Err(Halt::Fail(Failure::Error(error))) => {
                        let (namespace, code) = (&held.definition.namespace, error.code.name());
                        tracing::error!(namespace, code, "a document of a forgotten range is too costly to index");
                    }
                    stored => stored?,
                }
            }
            progress.documents_done += 1;
        }
        Ok(())
    }
}
