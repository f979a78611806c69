//! Statements that meet a document which transactions are incrementing together; see `txn::escrow`.

use std::ops::ControlFlow;
use std::sync::Arc;

use waybill_document::{Collation, Filter, trusted};
use waybill_protocol::{Attempt, Change, Instant, Target, Timestamp, VersionGate};

use crate::base::halt::{Halt, Result};
use crate::base::keys::DocumentKey;
use crate::base::wait::{LockKey, Wait};
use crate::data::Data;
use crate::data::edit::Edit;
use crate::data::increment::{Increment, Roles};
use crate::data::version;
use crate::env::Env;
use crate::log::Log;
use crate::serve::statement;
use crate::txn::Transactions;
use crate::txn::context::{Context, Executed, done};
use crate::txn::locks::LONE_WRITE_PATIENCE;

/// In one transaction and group. Its statements look through the list, and its decision applies them all at once.
const SHARES_MAX: usize = 1024;

/// Takes the statement as a share of its document, if it can be, and gives its result. `met` says that another was in its way.
pub(super) fn try_share(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    attempt: Attempt,
    change: &Change,
    rank: Timestamp,
    met: bool,
) -> Result<Option<Executed>> {
    let (Change::Update { target, image, .. }, Some(mut increment)) = (change, Increment::of(change)) else {
        return Ok(None);
    };
    // To a group, a filter with no collation has the simple one.
    if Collation::of_filter(trusted(&increment.filter)) == Some(Collation::SIMPLE) {
        increment.filter = Collation::detach(trusted(&increment.filter)).into_bytes().into();
    }
    if txns.escrow().stuck || target.query.sort.is_some() || increment.terms(&mut Roles::default()).is_none() {
        return Ok(None);
    }
    let is_wider = context.validator.is_some() || increment.is_wider_than_format_31();
    // A capped collection's stored documents have a field that no client is shown.
    if image.is_some() && context.collection.cap.is_some()
        || is_wider && !VersionGate::WIDER_SHARES.is_open_at(version::of_group(log.view(context.store))?)
    {
        return Ok(None);
    }
    let is_full = txns.open().get(attempt).is_some_and(|open| open.writes.shares.len() >= SHARES_MAX);
    if is_full || context.collection.is_read_only() || context.collection.has_moved_under(change, context.snapshot) {
        return Ok(None);
    }
    let Some((key, filter)) = latest_match(env, log, data, txns, context, target)? else { return Ok(None) };
    let at_snapshot = txns.share(env, log, data, context, attempt, (key, &filter, increment), rank, met)?;
    Ok(at_snapshot.map(|body| Executed { result: done(true, true, image.map(|_| body)), edit: None, unchanged: None }))
}

/// Runs a statement outside any transaction. It takes no time, so it needs only a moment at which no transaction is
/// prepared on its document, and for a while it waits for one outside the queue. In the queue it would hold up everyone
/// behind it until the document was free.
pub(super) fn execute_alone(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    change: &Change,
    first_blocked: &mut Option<Instant>,
) -> Result<Executed> {
    let key = match statement::execute(env, log, data, txns, context, change) {
        Err(Halt::Wait(Wait::ToWrite(LockKey::Document(key)))) => key,
        executed => return executed,
    };
    let (lock, pool) = (LockKey::Document(key.clone()), txns.escrow().pool(&key));
    let is_patient = env.now().instant - *first_blocked.get_or_insert(env.now().instant) < LONE_WRITE_PATIENCE;
    if txns.locks().is_prepared(&lock) || pool.is_some_and(|pool| pool.first_prepared().is_some()) {
        return Err(if is_patient { Wait::ToRead(lock) } else { Wait::ToWrite(lock) }.into());
    }
    if txns.escrow().pool(&key).is_some() {
        let executed =
            statement::execute(env, log, data, txns, Context { passes_shares: Some(&key), ..context }, change)?;
        let is_harmless =
            |edit: &Edit| edit.key == key && txns.escrow().pool(&key).is_some_and(|pool| pool.tolerates(edit));
        if executed.edit.as_ref().is_some_and(is_harmless) {
            env.counters_mut().writes_between_shares += 1;
            return Ok(executed);
        }
    }
    Err(Wait::ToWrite(lock).into())
}

/// No prepared write is waited for. Any match will do, and the caller checks that nothing else holds this one.
fn latest_match(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &Transactions,
    context: Context<'_>,
    target: &Target,
) -> Result<Option<(DocumentKey, Arc<Filter>)>> {
    let search = statement::search_for(env, log, data, context.at(Timestamp::MAX), target)?;
    if search.may_have_twins || !target.query.takes_any_match() && search.point().is_none() {
        return Ok(None);
    }
    let own = context.attempt.and_then(|attempt| txns.open().get(attempt)).map(|open| &open.writes);
    let source = data.source(log.view(context.store), own, Timestamp::MAX, env.config().rows_per_turn);
    let mut found = None;
    let searched = search.run(source, None, &mut |key, _| {
        found = Some(key);
        Ok(ControlFlow::Break(()))
    })?;
    env.charge(searched.rows);
    env.note_effort(super::explain::effort(&search, &searched));
    Ok(found.map(|key| (key, Arc::clone(&search.filter))))
}
