//! The recipient's side of a range that its donor keeps; see `kept`.
//!
//! Invariant: a refill undoes no client's write. The group logs that it has the copy before the range can be handed over, and
//! the end of refills before it is reconciled. So a disk with any such write has one of those two rows as well.

use std::collections::BTreeSet;
use std::time::Duration;

use waybill_document::WorkMeter;
use waybill_protocol::{Arrival, CollectionId, Failure, KeptRange, MigrationAttempt, MoveId, Timestamp, request};
use waybill_storage::{Store, StoreError};

use crate::base::halt::{Halt, Result, disk_full};
use crate::base::keys;
use crate::base::wait::{Progress, Wait};
use crate::data::Data;
use crate::data::edit::key_of;
use crate::env::Env;
use crate::log::Log;
use crate::migration::Migrations;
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

impl Migrations {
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
        let (ownership, meter) = (&held.definition.ownership, WorkMeter::start());
        for body in documents.iter().skip(progress.documents_done) {
            let key = held.shard_key_of(body);
            if ownership.owner(&key, Timestamp::MAX) == Some(env.group())
                && !ownership.moves_after(range.time).iter().any(|moved| moved.keys.contains(&key))
            {
                let first = key_of(&held, body)?;
                match self.import_document(env, log, data, txns, None, store, first, &key, Some(body), &meter) {
                    // It must not keep the whole group from serving.
                    Err(Halt::Fail(Failure::Error(error))) => {
                        let (namespace, code) = (&held.definition.namespace, error.code.name());
                        tracing::error!(namespace, code, "a later index refuses a document of a forgotten range");
                    }
                    stored => stored?,
                }
            }
            progress.documents_done += 1;
        }
        Ok(())
    }
}
