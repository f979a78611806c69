//! Writing to a capped collection: see `Cap`.
//!
//! Invariant: documents become visible in the order of their positions, which is what lets a cursor tail them. It holds because an insert
//! is staged in the step that gives it its position, and so is never a part of a transaction.

use std::ops::ControlFlow;

use bson::rawdoc;
use waybill_document::{Cap, Code, Origin, trusted};
use waybill_protocol::{Document, Query, Target, Timestamp};

use super::statement::{checked_edit, ready_search};
use crate::base::halt::{Result, fail};
use crate::base::keys::DocumentKey;
use crate::data::Data;
use crate::data::documents::Version;
use crate::data::edit::Edit;
use crate::env::Env;
use crate::log::Log;
use crate::txn::Transactions;
use crate::txn::context::Context;

/// What to store in place of `before`.
pub(super) fn positioned(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &Transactions,
    origin: Origin,
    context: Context<'_>,
    before: &Version,
    after: &Document,
) -> Result<Document> {
    let earlier = before.body.as_ref().filter(|body| context.collection.shows(body, Timestamp::MAX));
    let kept = earlier.or((origin == Origin::Restored).then_some(after)).and_then(|it| Cap::position(trusted(it)));
    let position = match kept {
        Some(position) => position,
        None if context.attempt.is_some() => {
            return Err(fail(
                Code::OperationNotSupportedInTransaction,
                "Cannot insert into a capped collection in a transaction",
            ));
        }
        None => next_position(env, log, data, txns, context)?,
    };
    Ok(Cap::with_position(trusted(after), Some(position)).into_bytes().into())
}

/// The deletion of the oldest document, if this edit would take the collection past its cap.
pub(super) fn eviction(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    edit: &Edit,
) -> Result<Option<Edit>> {
    let (Some(cap), None, Some(new)) = (context.collection.cap, &edit.before.body, &edit.after) else {
        return Ok(None);
    };
    let held = data.sizes().of_owned(context.collection.id());
    if cap.holds(held.documents + 1, held.bytes + new.len() as u64) {
        return Ok(None);
    }
    let Some((oldest, _)) = first_from(env, log, data, txns, context, None)? else { return Ok(None) };
    let before = txns.claim(env, log, data, context, &oldest)?;
    checked_edit(env, log, data, txns, context, oldest, before, None).map(Some)
}

/// The clock's reading, which rises with every write. Restored positions may be ahead of it, and the last is then found by halving:
/// a scan backwards can cost as much as all the entries of a dropped collection that lie before it.
fn next_position(env: &mut Env, log: &Log, data: &mut Data, txns: &Transactions, context: Context<'_>) -> Result<i64> {
    let mut next = i64::MIN.wrapping_add_unsigned(log.clock().0);
    let (mut sought, mut vacant_from) = (next, i64::MAX);
    while next < vacant_from {
        let first = first_from(env, log, data, txns, context, Some(sought))?;
        match first.and_then(|(_, body)| Cap::position(trusted(&body))) {
            Some(taken) => next = taken.saturating_add(1),
            None => vacant_from = sought,
        }
        sought = next.saturating_add_unsigned(next.abs_diff(vacant_from) / 2);
    }
    Ok(next)
}

/// As it is stored.
fn first_from(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &Transactions,
    context: Context<'_>,
    position: Option<i64>,
) -> Result<Option<(DocumentKey, Document)>> {
    let [filter, sort, hint] = [Cap::stored_from(position), Cap::order(1), rawdoc! { "hint": Cap::INDEX }]
        .map(|document| Document::from(document.into_bytes()));
    let target = Target { query: Query { filter, sort: Some(sort), hint: Some(hint) }, only: None };
    let (search, mut first) = (ready_search(env, log, data, txns, context, &target)?, None);
    let source = data.source(log.view(context.store), None, context.snapshot, u32::MAX);
    let searched = search.run(source, None, &mut |key, body| {
        first = Some((key, body));
        Ok(ControlFlow::Break(()))
    })?;
    env.charge(searched.rows);
    Ok(first)
}
