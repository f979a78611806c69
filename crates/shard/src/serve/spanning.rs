//! What a group tells other groups' writers, and a build, of the keys that it has in a spanning index.

use std::time::Duration;

use bytes::Bytes;
use waybill_document::{Code, Error, trusted};
use waybill_protocol::{
    AbortReason, CheckKeys, CheckedKey, CheckingTransaction, IndexId, Instant, KeyPage, ListKeys, SealIndex, Timestamp,
};
use waybill_storage::{IndexEntry, Scan, Store, Table};

use crate::base::halt::{Result, conflict, damaged, fail};
use crate::base::keys::{DocumentKey, EntryKey, index_prefix, prefix_end};
use crate::base::wait::{LockKey, Progress, Wait};
use crate::data::collections::{CollectionState, Index};
use crate::data::unique::other_holder;
use crate::data::{Data, forgotten_indexes};
use crate::env::Env;
use crate::env::budget::KEYS_PER_ROW;
use crate::log::Log;
use crate::txn::open::aborted;
use crate::txn::{Transactions, Waiters};

/// For so long a transaction waits for a younger one's lock. If both want one key, the younger gives up well before.
const YOUNGER_HOLDER_PATIENCE: Duration = Duration::from_millis(100);
const LOOK_AGAIN: Duration = Duration::from_millis(1);
const PAGE_ENTRIES_MAX: usize = 1024;
const PAGE_BYTES_MAX: usize = 256 << 10;

pub(super) fn check_keys(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &Transactions,
    store: &dyn Store,
    check: &CheckKeys,
    arrived: Instant,
) -> Result<Vec<Option<Error>>> {
    let collection = data.collections().routed(log, check.collection)?;
    data.check_not_closed()?;
    forgotten_indexes::check_rebuilt(env, log, store, &collection)?;
    // A successor's floor, and that of a group which takes a range from this one, are then above every fence.
    log.read_at(env, check.time);
    let participation = check.transaction.and_then(|it| it.participation);
    let own = participation.map(|it| txns.kept_for(env, &it).map_err(aborted)).transpose()?.map(|open| &open.writes);
    let snapshot = check.transaction.map_or(Timestamp::MAX, |it| it.snapshot);
    let (view, mut errors) = (log.view(store), Vec::with_capacity(check.keys.len()));
    for CheckedKey { index, key, .. } in &check.keys {
        // One whose build has failed is about to be removed.
        let Some(index) = collection.maintained_indexes().find(|it| it.id == *index) else {
            errors.push(None);
            continue;
        };
        let entry = EntryKey::new(index.id, key, &DocumentKey::new(collection.id(), &[]));
        await_lock(env, txns, LockKey::unique(&entry), check.transaction, arrived)?;
        let mut held_by = None;
        let holder = other_holder(view, &entry, own, snapshot, |place| {
            held_by = match own.and_then(|own| own.edits.get(place)) {
                Some(edit) => edit.after.clone(),
                None => {
                    let latest = data.latest(view, place)?;
                    let owned = latest.body.filter(|body| collection.shows(body, Timestamp::MAX));
                    if owned.is_some() && latest.time > snapshot { Err(conflict()) } else { Ok(owned) }?
                }
            };
            Ok(held_by.is_some())
        })?;
        env.charge(1 + holder.dead_entries_passed / KEYS_PER_ROW);
        if held_by.is_none() && holder.released_at > snapshot {
            return Err(conflict());
        }
        let namespace = &collection.definition.namespace;
        errors.push(held_by.map(|body| index.spec.duplicate_key_error(namespace, trusted(&body), Some(key))));
    }
    for (CheckedKey { index, key, ticket }, _) in check.keys.iter().zip(&errors).filter(|(_, error)| error.is_none()) {
        data.fences_mut().raise(collection.id(), *index, key, *ticket);
    }
    Ok(errors)
}

/// No group could see a deadlock between two checks. So a transaction waits without limit only for one that is prepared.
fn await_lock(
    env: &Env,
    txns: &Transactions,
    lock: LockKey,
    asker: Option<CheckingTransaction>,
    arrived: Instant,
) -> Result<()> {
    let holder = txns.locks().holders(&lock).first().and_then(|&holder| txns.open().get(holder));
    let attempt = asker.and_then(|it| it.participation).map(|it| it.attempt);
    let Err(wait) = txns.locks().check_free(lock, attempt) else { return Ok(()) };
    let (now, Some((asker, holder))) = (env.now().instant, asker.zip(holder)) else { return Err(wait.into()) };
    if asker.age < holder.age && now - arrived < YOUNGER_HOLDER_PATIENCE {
        return Err(Wait::Until(now + LOOK_AGAIN).into());
    }
    Err(fail(Code::WriteConflict, "Write conflict: another transaction is taking or giving up this unique key"))
}

pub(super) fn seal(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    waiters: &mut impl Waiters,
    seal: &SealIndex,
    progress: &mut Progress,
) -> Result<()> {
    let id = data.collections().agreed(log, seal.collection)?.id();
    if progress.arrival_time.is_none() {
        log.read_at(env, seal.floor);
        data.fences_mut().raise_all(seal.floor);
        for attempt in txns.open().writing_to(id) {
            let mut gained = txns.own_writes(Some(attempt)).into_iter().flat_map(|own| &own.entries);
            if gained.any(|entry| entry.bytes().starts_with(&index_prefix(id, seal.index))) {
                txns.abort_open(env, log, waiters, attempt, AbortReason::CollectionAltered);
            }
        }
    }
    Ok(txns.await_whole_commits(env, id, *progress.arrival_time.get_or_insert(log.clock()))?)
}

pub(super) fn list_keys(
    env: &mut Env,
    log: &mut Log,
    data: &Data,
    txns: &Transactions,
    store: &dyn Store,
    list: &ListKeys,
) -> Result<KeyPage> {
    let collection = data.collections().agreed(log, list.collection)?;
    let prefix = index_prefix(collection.id(), built(&collection, list.index)?.id);
    log.read_at(env, list.since);
    // Or a key on its way from one group to another could be listed by both.
    txns.await_whole_commits(env, collection.id(), list.since)?;
    let (view, start, end) = (log.view(store), &[&prefix, &list.resume[..]].concat(), &prefix_end(&prefix));
    let mut rows = view.scan(Scan { table: Table::Indexes, start, end, reverse: false, one_document: false });
    let (mut keys, mut entries, mut bytes, spent_before) = (Vec::new(), 0, 0, env.spent());
    while rows.advance()? {
        if entries >= PAGE_ENTRIES_MAX || bytes >= PAGE_BYTES_MAX || entries > 0 && env.has_used_slice(spent_before) {
            return Ok(KeyPage { keys, resume: Some(Bytes::copy_from_slice(&rows.key()[prefix.len()..])) });
        }
        (entries, bytes) = (entries + 1, bytes + rows.key().len());
        env.charge(usize::from(entries % KEYS_PER_ROW == 0));
        match IndexEntry::decode(rows.value()) {
            IndexEntry::Live => {}
            IndexEntry::LiveSince(time) if time <= list.since => {}
            _ => continue,
        }
        let entry = EntryKey::from_row(rows.key()).ok_or_else(|| damaged("an index entry's key"))?;
        if !collection.hides_nothing(Timestamp::MAX) {
            env.charge(1);
            if !data.is_owned(view, &collection, &entry.document())? {
                continue;
            }
        }
        keys.push(entry.bytes().slice_ref(entry.key()));
    }
    Ok(KeyPage { keys, resume: None })
}

fn built(collection: &CollectionState, id: IndexId) -> Result<&Index> {
    let index = collection.index(id).filter(|index| index.is_ready_at(Timestamp::MAX));
    index.ok_or_else(|| fail(Code::HostUnreachable, "a group has lost the index that it had just built"))
}
