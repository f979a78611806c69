//! Putting back a lost document beside the applications' own writes.
//!
//! Invariant: it undoes no deletion. Its sender knows of those up to a time, and this rules out any later one in the step that inserts.

use waybill_document::Code;
use waybill_protocol::{Change, Document, DocumentIncarnation, Timestamp};

use crate::base::halt::{Result, fail};
use crate::base::keys::{DocumentKey, EntryKey};
use crate::data::Data;
use crate::data::document_incarnation::DocumentIncarnationTest;
use crate::data::edit::index_keys;
use crate::data::twins::listed_places;
use crate::data::unique::other_holder;
use crate::env::Env;
use crate::env::budget::KEYS_PER_ROW;
use crate::log::Log;
use crate::txn::context::Context;

/// It comes after the insert has been planned, which waits for whoever has locked these places.
pub(super) fn check_none_deleted(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    context: Context<'_>,
    change: &Change,
    put_back: (&DocumentKey, &Document),
    since: Timestamp,
) -> Result<()> {
    // A range does not bring its deletions with it.
    let has_history = since >= log.horizon().max(context.collection.definition.placed_at)
        && !context.collection.has_moved_under(change, since);
    if has_history && !has_deletion(env, log, data, context, put_back, since)? {
        return Ok(());
    }
    Err(fail(Code::ChangedSince, "a document with this _id may have been deleted meanwhile"))
}

fn has_deletion(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    context: Context<'_>,
    (first, document): (&DocumentKey, &Document),
    since: Timestamp,
) -> Result<bool> {
    // An earlier statement of the same batch may have made a twin.
    let collection = data.collections().known(first.collection()).unwrap_or(context.collection).clone();
    let (view, unbroken) =
        (log.view(context.store), DocumentIncarnationTest::new(DocumentIncarnation(since), log.horizon()));
    let mut places = vec![first.clone()];
    if collection.orphan_ranges.twinned.may_contain(first.encoded_id()) {
        places.extend(listed_places(view, &collection, first, &collection.shard_key_of(document))?);
    }
    for place in &places {
        let (latest, mut rows) = (data.latest(view, place)?, 1);
        let is_as_it_was = match &latest.body {
            _ if latest.time <= since => true,
            // A twin may have taken the place of the one that was deleted.
            Some(body) => unbroken.passes(view, &collection, (place, body, latest.time), &mut rows)?,
            None => false,
        };
        env.charge(rows);
        if !is_as_it_was {
            return Ok(true);
        }
    }
    // The deleted one may have had another spelling of this `_id`.
    for index in collection.indexes.iter().filter(|index| index.spec.is_collated_id()) {
        for key in index_keys(index, first, document)?.keys.iter() {
            let holder = other_holder(view, &EntryKey::new(index.id, key, first), None, since, |_| Ok(false))?;
            env.charge(1 + holder.dead_entries_passed / KEYS_PER_ROW);
            if holder.released_at > since {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
