//! Finding a place for a new document, among its twins and the orphans that have its `_id`.

use waybill_document::{Code, trusted};
use waybill_protocol::{Document, Timestamp};

use crate::base::halt::{Halt, Result, fail};
use crate::base::keys::{DocumentKey, EntryKey};
use crate::base::wait::{LockKey, Wait};
use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::data::documents::Version;
use crate::data::edit::{Edit, index_keys, key_of};
use crate::data::twins::{listed_places, next_place_in_use};
use crate::env::Env;
use crate::env::budget::rows_in;
use crate::log::Log;
use crate::serve::rules::{Provenance, Validated, check_unique, checked_edit};
use crate::txn::Transactions;
use crate::txn::context::{Context, Executed, done};

const ARRIVAL_PAUSE: std::time::Duration = std::time::Duration::from_millis(20);
/// An insert that would have to pass more than this of its `_id`'s orphans waits for them to be deleted.
const PASSED_TWINS_ROWS_MAX: usize = 8192;

/// Whether an insert finds its `_id` taken by `latest`. It may write over an orphan, but not over an arriving copy,
/// which the donor will not send again. That may be of a document since deleted, so it is no duplicate yet either.
/// Nor is one that has arrived since a transaction's snapshot: it may be what that deleted in the donor. And a
/// transaction may not write over one that has left since, which its own reads must still find here.
fn is_taken(env: &Env, data: &Data, context: Context<'_>, latest: &Version) -> Result<bool> {
    match &latest.body {
        Some(body) if is_needed_copy(data, context, body) || context.has_moved(body) => {
            Err(await_migration(env, context))
        }
        body => Ok(body.as_ref().is_some_and(|body| context.collection.shows(body, Timestamp::MAX))),
    }
}

fn is_needed_copy(data: &Data, context: Context<'_>, body: &[u8]) -> bool {
    context.collection.is_arriving(body) || data.kept_ranges().have_document(context.collection, body)
}

/// For an insert that cannot go on until a migration has dealt with another document with its `_id`.
fn await_migration(env: &Env, context: Context<'_>) -> Halt {
    match context.attempt {
        Some(_) => fail(Code::WriteConflict, "Write conflict: a document with this _id is being moved"),
        None => Wait::Until(env.now().instant + ARRIVAL_PAUSE).into(),
    }
}

pub(super) fn reserve(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    id: &Document,
) -> Result<Executed> {
    let first = key_of(context.collection, id)?;
    let collection = data.collections().known(first.collection()).unwrap_or(context.collection).clone();
    if claim_place(env, log, data, txns, context, &first, false)?.1.is_some()
        || collection.orphan_ranges.twinned.may_contain(first.encoded_id())
            && has_numbered_twin(env, log, data, txns, context, &first)?
    {
        return Err(duplicate_id(&collection, id).into());
    }
    if let Some(index) = collection.indexes.iter().find(|index| index.spec.is_collated_id())
        // A router's turn is an array, which no `_id` is.
        && trusted(id).get_array("_id").is_err()
    {
        for key in index_keys(index, &first, id)?.keys.iter() {
            let entry = EntryKey::new(index.id, key, &first);
            txns.locks().check_free(LockKey::unique(&entry), context.attempt)?;
            check_unique(env, log, data, txns, context, Provenance::Written, &[], id, [&entry].into_iter())?;
        }
    }
    Ok(Executed { result: done(true, false, None), edit: None, unchanged: Some(first) })
}

pub(super) fn insert(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    first: &DocumentKey,
    new: Validated,
) -> Result<Edit> {
    let (document, may_be_twin) = (new.body().clone(), new.may_be_twin());
    // An earlier statement of the same batch may have made a twin.
    let collection = data.collections().known(first.collection()).unwrap_or(context.collection).clone();
    let is_duplicate =
        |other: &Document| !may_be_twin || collection.shard_key_of(other) == collection.shard_key_of(&document);
    let duplicate = || duplicate_id(&collection, &document);
    // A transaction cannot wait for a move's copy to go, and may itself have deleted the original. It goes beside the copy,
    // and so ends as it would have before the move began.
    let (before, occupant) =
        claim_place(env, log, data, txns, context, first, may_be_twin || context.attempt.is_some())?;
    let is_beside_copy = occupant.as_ref().is_some_and(|it| is_needed_copy(data, context, it));
    if !is_beside_copy && occupant.as_ref().is_some_and(is_duplicate) {
        return Err(duplicate().into());
    }
    let is_twinned = collection.orphan_ranges.twinned.may_contain(first.encoded_id());
    if !may_be_twin && is_twinned && has_numbered_twin(env, log, data, txns, context, first)? {
        return Err(duplicate().into());
    }
    if is_beside_copy || may_be_twin && (is_twinned || occupant.is_some()) {
        let (view, shard_key) = (log.view(context.store), collection.shard_key_of(&document));
        let own = txns.own_writes(context.attempt).map(|own| own.numbered_places(first)).unwrap_or_default();
        for place in listed_places(view, &collection, first, &shard_key)?.iter().chain(&own) {
            env.charge(1);
            if claim_place(env, log, data, txns, context, place, true)?.1.as_ref().is_some_and(is_duplicate) {
                return Err(duplicate().into());
            }
        }
        if occupant.is_some() {
            let view = log.view(context.store);
            let places = data.places(view, &collection, first.clone(), &shard_key)?;
            let place = places.vacant_beside(view, &own)?;
            let before = txns.claim(env, log, data, context, &place)?;
            data.note_place(env, log, first, &place);
            return checked_edit(env, log, data, txns, context, place, before, Some(new));
        }
    }
    checked_edit(env, log, data, txns, context, first.clone(), before, Some(new))
}

/// It stops at the first that it finds, and so passes only orphans and what the transaction has deleted.
fn has_numbered_twin(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    first: &DocumentKey,
) -> Result<bool> {
    let own = txns.own_writes(context.attempt);
    if own.is_some_and(|own| own.numbered_edits(first).any(|edit| edit.after.is_some())) {
        return Ok(true);
    }
    let (mut after, spent_before) = (first.clone(), env.spent());
    while let Some(place) = next_place_in_use(log.view(context.store), first, &after, context.snapshot)? {
        if claim_place(env, log, data, txns, context, &place, false)?.1.is_some() {
            return Ok(true);
        }
        env.charge(1);
        if env.spent() - spent_before > PASSED_TWINS_ROWS_MAX {
            return Err(await_migration(env, context));
        }
        after = place;
    }
    Ok(false)
}

/// As `claim`, and also returns the document that an insert finds there.
fn claim_place(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    place: &DocumentKey,
    may_be_twin: bool,
) -> Result<(Version, Option<Document>)> {
    let latest = txns.claim(env, log, data, context, place)?;
    env.charge(rows_in(latest.body.as_ref().map_or(0, Document::len)));
    let occupant = match txns.own_writes(context.attempt).and_then(|own| own.edits.get(place)) {
        Some(edit) => edit.after.clone(),
        // It has another shard key, so a twin can go beside it. It may be this very document's copy, which no wait would remove.
        None if may_be_twin && latest.body.as_ref().is_some_and(|it| is_needed_copy(data, context, it)) => {
            latest.body.clone()
        }
        None if is_taken(env, data, context, &latest)? => latest.body.clone(),
        None => None,
    };
    Ok((latest, occupant))
}

fn duplicate_id(collection: &CollectionState, document: &Document) -> waybill_document::Error {
    waybill_document::IndexSpec::primary().duplicate_key_error(
        &collection.definition.namespace,
        trusted(document),
        None,
    )
}
