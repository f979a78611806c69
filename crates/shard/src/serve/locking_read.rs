//! Serving a read that locks what it finds, and the writes that were deferred on such locks; see `txn::read_locks`.

use std::ops::ControlFlow;

use waybill_protocol::{
    Attempt, Change, DeferredWrite, Document, Locked, LockedDocument, Pin, Rule, StatementResult, Target, Timestamp,
};
use waybill_storage::{Store, StoreError};

use crate::base::halt::{Halt, Result, conflict};
use crate::base::keys::DocumentKey;
use crate::data::Data;
use crate::data::edit::key_of;
use crate::data::search::Search;
use crate::env::Env;
use crate::env::budget::ROWS_PER_STATEMENT;
use crate::log::Log;
use crate::serve::read;
use crate::serve::rules::{Provenance, Validated, checked_edit};
use crate::serve::statement::{self, changes_shard_key};
use crate::txn::Transactions;
use crate::txn::context::{Context, done};

/// All of a read's matches, each of which is free to be locked.
struct Claimed {
    documents: Vec<(DocumentKey, Document)>,
    pin: Option<Pin>,
    is_current: bool,
}

/// Runs a `Change::Lock`. Whatever would fail the statement only makes it decline.
pub(super) fn lock_for_read(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    attempt: Attempt,
    change: &Change,
    may_refresh: bool,
) -> Result<StatementResult> {
    let (Change::Lock { target, limit }, false) = (change, txns.take_forgone(attempt)) else {
        return Ok(StatementResult::NO_MATCH);
    };
    // A write that its router answered could not be refused for lack of space, nor because anything is read-only.
    let is_writable = data.mode().is_writable() && !context.collection.is_read_only();
    if env.disk_full() || !is_writable || context.collection.has_moved_under(change, context.snapshot) {
        return Ok(StatementResult::NO_MATCH);
    }
    let (mut claimed, mut refreshed_to) = (claim_matches(env, log, data, txns, context, attempt, target, *limit), None);
    if may_refresh && matches!(claimed, Err(Halt::Fail(_))) {
        let time = *refreshed_to.insert(log.clock());
        claimed = claim_matches(env, log, data, txns, context.at(time), attempt, target, *limit);
    }
    let Claimed { documents, pin, is_current } = match claimed {
        Ok(Some(claimed)) => claimed,
        Ok(None) | Err(Halt::Fail(_)) => return Ok(StatementResult::NO_MATCH),
        Err(halt) => return Err(halt),
    };

    txns.hold_for_read(env, attempt, &documents, refreshed_to);
    if documents.iter().map(|(_, body)| body.len()).sum::<usize>() > Locked::BYTES_MAX {
        return Ok(done(true, false, None));
    }
    let contended = refreshed_to.is_some() || documents.iter().any(|(key, _)| txns.read_then_written().contains(key));
    let documents = documents.into_iter().map(|(key, body)| LockedDocument { key: Pin(key.bytes().clone()), body });
    Ok(StatementResult::Locked(Box::new(Locked { documents: documents.collect(), pin, contended, is_current })))
}

fn claim_matches(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    attempt: Attempt,
    target: &Target,
    limit: u64,
) -> Result<Option<Claimed>> {
    env.charge(ROWS_PER_STATEMENT);
    read::read_at(env, log, data, txns, context.collection, context.snapshot)?;
    let (search, mut documents) = (statement::ready_search(env, log, data, txns, context, target)?, Vec::new());
    if search.may_have_twins {
        return Ok(None);
    }
    let searched = statement::run_search(env, log, data, txns, context, target, &search, &mut |key, body| {
        documents.push((key, body));
        let is_enough = documents.len() as u64 >= limit.min(Locked::DOCUMENTS_MAX + 1);
        Ok(if is_enough { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    let count = documents.len() as u64;
    // It is too late to lock a document of which the transaction has already seen a version.
    let was_seen = |key: &DocumentKey| context.has_read(key) && !txns.holds_alone(attempt, key);
    if count > Locked::DOCUMENTS_MAX
        || (count < limit && searched.stopped_at.is_some())
        || documents.iter().any(|(key, _)| was_seen(key))
    {
        return Ok(None);
    }
    for (place, (key, _)) in documents.iter().enumerate() {
        match txns.claim(env, log, data, context, key) {
            Err(Halt::Wait(wait)) => {
                documents[..place].iter().for_each(|(free, _)| txns.hold_provisionally(env, attempt, free));
                return Err(wait.into());
            }
            claimed => claimed?,
        };
    }
    let any_one = documents.first().map(|(key, _)| key).filter(|key| limit == 1 && search.collection.can_pin(key));
    let pin = search.point().or(any_one).filter(|_| !search.needs_index()).map(|key| Pin(key.bytes().clone()));
    let has_all = count >= limit || count > 0 && pin.is_some() || !Rule::CheckLockedAreAll.holds();
    let is_current = has_all || is_unchanged_since_snapshot(env, log, data, txns, context, target, &search)?;
    Ok(Some(Claimed { pin, documents, is_current }))
}

/// Up to the latest acknowledged write. It waits for nothing: if in doubt, the router checks for itself.
fn is_unchanged_since_snapshot(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    target: &Target,
    search: &Search,
) -> Result<bool> {
    let later = context.at(log.acknowledged().bound());
    if later.snapshot <= context.snapshot {
        return Ok(true);
    }
    let mut search_later = || {
        let planned_again;
        let search = if Search::is_planned_as_now(&search.collection, context.snapshot) {
            statement::await_prepared(env, data, txns, later, search)?;
            search
        } else {
            planned_again = statement::ready_search(env, log, data, txns, later, target)?;
            &planned_again
        };
        statement::run_search(env, log, data, txns, later, target, search, &mut |_, _| Ok(ControlFlow::Continue(())))
    };
    match search_later() {
        Ok(searched) => {
            let changed_at = searched.changed_at.max(context.collection.placed_as_of(later.snapshot));
            Ok(searched.stopped_at.is_none() && changed_at <= context.snapshot)
        }
        Err(Halt::Wait(_) | Halt::Fail(_)) => Ok(false),
        Err(halt) => Err(halt),
    }
}

/// Returns whether they all took effect. Nothing waits, and a repeat changes nothing.
pub(super) fn apply_deferred(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    store: &dyn Store,
    attempt: Attempt,
    snapshot: Timestamp,
    writes: &[DeferredWrite],
) -> Result<bool, StoreError> {
    match writes.iter().try_for_each(|write| overwrite(env, log, data, txns, store, attempt, snapshot, write)) {
        Err(Halt::Store(error)) => Err(error),
        applied => Ok(applied.is_ok()),
    }
}

fn overwrite(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    store: &dyn Store,
    attempt: Attempt,
    snapshot: Timestamp,
    write: &DeferredWrite,
) -> Result<()> {
    env.charge(ROWS_PER_STATEMENT);
    let collection = data.collections().routed(log, write.collection)?;
    let is_checked = Rule::CheckDeferred.holds();
    let is_held =
        |key: &DocumentKey| key.collection() == collection.id() && (txns.holds_alone(attempt, key) || !is_checked);
    let key = DocumentKey::from_row(&write.key.0).filter(is_held).ok_or_else(conflict)?;
    let snapshot = if is_checked { snapshot } else { Timestamp::MAX };
    let context = Context {
        store,
        collection: &collection,
        // Only its router knows whether the client bypassed validation, and has checked it if not.
        validator: collection.validator_for(true),
        explains: false,
        may_use_reserve: false,
        attempt: Some(attempt),
        snapshot,
        prepared_by: snapshot,
        reads: (&[], snapshot),
        passes_shares: None,
        draft: None,
    };
    let before = txns.claim(env, log, data, context, &key)?;
    let own = txns.open().get(attempt).ok_or_else(conflict)?.writes.edits.get(&key);
    let old = own.map_or(&before.body, |edit| &edit.after).clone().ok_or_else(conflict)?;
    let new = &write.document;
    if key_of(&collection, &old)? != key_of(&collection, new)? || changes_shard_key(&collection, &old, new)? {
        return Err(conflict());
    }
    txns.keep_lock(env, attempt, &key);
    env.counters_mut().deferred_writes += 1;
    if old != *new {
        let new = Validated::new(env, context, Provenance::Written, Some(&old), new.clone())?;
        let mut edit = checked_edit(env, log, data, txns, context, key, before, Some(new))?;
        edit.is_replacement = write.is_replacement && data.changes().is_recording();
        txns.add_deferred(attempt, &collection, edit)?;
    }
    Ok(())
}
