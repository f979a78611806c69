//! Writing to a capped collection: see `Cap`.
//!
//! Invariant: documents become visible in the order of their positions, which is what lets a cursor tail them. It holds because an insert
//! is staged in the step that gives it its position, and so is never a part of a transaction.
//!
//! Invariant: a document is evicted only for an insert that is in the log, in the same entry or an earlier one. One step makes the room
//! for nearly any. If it needs more, the rest is made afterwards, and before it is acknowledged. The primary
//! finishes that even if the request has ended; see `data::overfull`.

use std::ops::ControlFlow;
use std::time::Duration;

use bson::oid::ObjectId;
use bson::rawdoc;
use waybill_document::{Cap, Code, Origin, WorkMeter, trusted};
use waybill_protocol::{Change, CollectionId, Document, Query, RightOfWay, StatementResult, Target, Timestamp};
use waybill_storage::{Store, StoreError};

use super::read::id_of;
use super::rules::checked_edit;
use super::share::execute_alone;
use super::statement::ready_search;
use crate::base::halt::{Halt, Result, fail};
use crate::base::keys::DocumentKey;
use crate::base::wait::{Progress, Rank, Sweep, Wait};
use crate::data::Data;
use crate::data::documents::Version;
use crate::data::edit::Edit;
use crate::data::observer::Observer;
use crate::data::scan::{Visit, in_direction};
use crate::data::search::{Leg, Search, is_within};
use crate::env::Env;
use crate::env::budget::{ROWS_PER_STATEMENT, rows_in};
use crate::log::Log;
use crate::log::overlay::Secrecy;
use crate::migration::Migrations;
use crate::txn::Transactions;
use crate::txn::context::{Context, Executed};

pub(super) const TRIMMING_PAUSE: Duration = Duration::from_millis(2);
/// Far longer than a sweep waits for its next slice.
const SPELL: Duration = Duration::from_millis(250);

/// The deletions of some of the oldest documents.
pub(super) struct Room {
    collection: CollectionId,
    evictions: Vec<Edit>,
    is_enough: bool,
}

impl Room {
    /// Whether that was enough.
    pub(super) fn make(self, env: &mut Env, log: &mut Log, data: &mut Data, observer: &mut impl Observer) -> bool {
        for eviction in self.evictions {
            let (eviction, time) = (eviction.finish(0), log.tick(env));
            data.record_change(env, log, &eviction, time, None);
            data.stage_edit(env, log, observer, eviction, time, Secrecy::UntilCommitted);
        }
        match self.is_enough {
            true => data.overfull_mut().remove(log, self.collection),
            false => data.overfull_mut().add(log, self.collection),
        }
        self.is_enough
    }
}

/// Whether the statement has added a document. A restore's does not count, since it keeps a collection whole.
pub(super) fn makes_room(change: &Change, result: &StatementResult) -> bool {
    matches!(
        (change, result),
        (Change::Insert(_), StatementResult::Done { .. }) | (_, StatementResult::Done { upserted_id: Some(_), .. })
    )
}

/// What to store in place of `before`.
pub(super) fn positioned(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &Transactions,
    origin: Origin,
    context: Context<'_>,
    before: &Version,
    after: &Document,
) -> Result<Document> {
    if Cap::has_clashing_field(trusted(after), origin == Origin::Restored) {
        return Err(Cap::clash().into());
    }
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

/// One step's worth of what must go for the collection to be within its cap, with any `new` document. The newest always stays.
pub(super) fn plan_room(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    new: Option<&Document>,
) -> Result<Room> {
    let (evictions, is_enough) = plan_evictions(env, log, data, txns, context, new)?;
    Ok(Room { collection: context.collection.id(), evictions, is_enough })
}

/// Takes a step in each collection whose last insert has not had all its room.
pub(crate) fn trim_overfull(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    migrations: &mut Migrations,
    store: &dyn Store,
) -> Result<(), StoreError> {
    let now = env.now().instant;
    for id in data.overfull_mut().take_due(now, now + TRIMMING_PAUSE) {
        let Some(collection) = data.collections().live(id).cloned() else {
            data.overfull_mut().remove(log, id);
            continue;
        };
        if env.disk_full()
            || env.turn_is_full()
            || collection.definition.is_suspended()
            || migrations.check_unpaused(env, txns, id, None).is_err()
            || log.pending_bytes() >= env.admission().overlay_bytes_for(id, now)
        {
            continue;
        }
        let context = Context {
            store,
            collection: &collection,
            validator: None,
            explains: false,
            may_use_reserve: false,
            attempt: None,
            snapshot: Timestamp::MAX,
            prepared_by: log.clock(),
            reads: (&[], Timestamp::MAX),
            passes_shares: None,
            draft: None,
        };
        match plan_room(env, log, data, txns, context, None).map_err(Halt::contained) {
            Ok(room) => drop(room.make(env, log, data, migrations)),
            Err(Halt::Wait(_)) => {}
            // The next insert meets the same error.
            Err(Halt::Fail(_)) => data.overfull_mut().remove(log, id),
            Err(Halt::Store(error)) => return Err(error),
        }
    }
    Ok(())
}

/// Also says whether they are enough.
fn plan_evictions(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    new: Option<&Document>,
) -> Result<(Vec<Edit>, bool)> {
    let held = data.sizes().of_owned(context.collection.id());
    let mut documents = held.documents + u64::from(new.is_some());
    let mut bytes = held.bytes + new.map_or(0, |new| new.len() as u64);
    let fits =
        |documents, bytes| documents <= 1 || context.collection.cap.is_none_or(|cap| cap.holds(documents, bytes));
    let (mut evictions, mut is_enough) = (Vec::new(), true);
    if fits(documents, bytes) {
        return Ok((evictions, true));
    }
    // A whole turn, however busy the group is, so that few inserts need a second.
    let rows_max = env.config().rows_per_turn as usize;
    let (mut oldest, mut rows_left) = (Vec::new(), rows_max);
    visit_from(env, log, data, txns, context, None, &mut |key, body| {
        oldest.push(key);
        (documents, bytes) = (documents - 1, bytes.saturating_sub(body.len() as u64));
        rows_left = rows_left.saturating_sub(ROWS_PER_STATEMENT + rows_in(body.len()));
        is_enough = fits(documents, bytes) || rows_left > 0;
        Ok(stop_if(fits(documents, bytes) || rows_left == 0))
    })?;
    let spent_before = env.spent();
    for key in oldest {
        if !evictions.is_empty() && env.spent() - spent_before >= rows_max {
            return Ok((evictions, false));
        }
        let before = txns.claim(env, log, data, context, &key)?;
        evictions.push(env.metered(|env, _| checked_edit(env, log, data, txns, context, key, before, None))?);
    }
    Ok((evictions, is_enough))
}

/// Elsewhere, an upsert whose search is too long for one step is left to a router's transaction, which cannot insert here.
pub(super) fn upsert(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    change: &Change,
    progress: &mut Progress,
) -> Result<Executed> {
    let Change::Update { target, update, upsert: Some(new_id), image } = change else {
        unreachable!("it is an upsert")
    };
    if progress.sweep.is_none() {
        let executed = execute_alone(env, log, data, txns, context, change, &mut progress.first_blocked)?;
        if executed.result != StatementResult::SearchTooLong {
            return Ok(executed);
        }
    }
    progress.sweep.take_if(|sweep| sweep.time.is_some_and(|time| time < log.horizon()));
    let sweep = progress.sweep.get_or_insert_with(|| {
        let time = log.clock();
        log.read_at(env, time);
        Box::new(Sweep { time: Some(time), ..Sweep::default() })
    });
    let found = sweep_for(env, log, data, txns, context, target, sweep)?;
    let upsert = found.is_none().then_some(*new_id);
    // No document has the new `_id` yet, so a search that is confined to that finds nothing at once.
    let only = found.unwrap_or_else(|| rawdoc! { "_id": ObjectId::from_bytes(*new_id) }.into_bytes().into());
    let target = Target { query: target.query.clone(), only: Some(only) };
    let change = Change::Update { target, update: update.clone(), upsert, image: *image };
    let executed = execute_alone(env, log, data, txns, context, &change, &mut progress.first_blocked)?;
    if executed.result == StatementResult::NO_MATCH {
        // Its match has changed since an earlier step found it.
        (progress.sweep, progress.sweeps_lost) = (None, progress.sweeps_lost + 1);
        return Err(Wait::Until(env.now().instant).into());
    }
    Ok(executed)
}

/// For how long the collection's later writers must wait, if this is an upsert whose matches they keep taking. Each slice renews it.
pub(super) fn right_of_way(progress: &Progress, waited: Duration) -> Option<Duration> {
    RightOfWay::is_due(progress.sweeps_lost, waited).then_some(SPELL)
}

/// The `{_id}` of the first match. It goes by position, a slice at a time: through the documents as they were when it began,
/// and then through all that have been inserted since.
fn sweep_for(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &Transactions,
    context: Context<'_>,
    target: &Target,
    sweep: &mut Sweep,
) -> Result<Option<Document>> {
    let search = ready_search(env, log, data, txns, context, target)?;
    // With the short slices of a busy group, it might never catch up with the inserts.
    let (meter, rows_max, mut rows) = (WorkMeter::start(), env.config().rows_per_turn as usize, 0);
    // A natural order comes as a hint too.
    let hinted = search.legs().first().filter(|_| target.query.hint.is_some());
    let is_by_position = hinted.is_none_or(|leg| leg.index.as_ref().is_some_and(|it| it.spec.name() == Cap::INDEX));
    let is_settled = |sweep: &Sweep| is_by_position && search.sort.is_none() && sweep.first.is_some();
    let precedes = |rank: &Rank, other: &Rank| {
        let by_entry = rank.entry.cmp(&other.entry);
        let by_entry = if hinted.is_some_and(|leg| leg.plan.reverse) { by_entry.reverse() } else { by_entry };
        rank.sort_key.cmp(&other.sort_key).then(by_entry).is_lt()
    };
    // A search that must wait for the disk may have passed over some documents, so its step does not count.
    let (mut next, reading) = (sweep.clone(), sweep.time.map_or(context, |time| context.at(time)));
    let has_more = !is_settled(sweep)
        && visit_from(env, log, data, txns, reading, sweep.next_position, &mut |key, body| {
            if search.filter.matches(trusted(&body))?
                && let Some(rank) = rank_of(&search, hinted, key, &body)?
                && next.first.as_ref().is_none_or(|(best, _)| precedes(&rank, best))
            {
                next.first = Some((rank, id_of(&body)));
            }
            next.next_position = Cap::position(trusted(&body)).map(|position| position.saturating_add(1));
            rows += 1 + rows_in(body.len());
            Ok(stop_if(is_settled(&next) || rows + rows_in(meter.read()) >= rows_max))
        })?;
    *sweep = next;
    env.charge(rows_in(meter.read()));
    if (has_more || sweep.time.take().is_some()) && !is_settled(sweep) {
        env.note_long(rows);
        return Err(Wait::Until(env.now().instant).into());
    }
    Ok(sweep.first.as_ref().map(|(_, id)| id.clone()))
}

/// Nothing if the hinted index leaves the match out, as a sparse or partial one may.
fn rank_of(search: &Search, hinted: Option<&Leg>, key: DocumentKey, body: &Document) -> Result<Option<Rank>> {
    let entry = match hinted {
        Some(Leg { plan, index: Some(index), .. }) => {
            let keys = index.spec.keys(trusted(body))?.keys;
            if keys.is_empty() {
                return Ok(None);
            }
            let first = in_direction(keys.iter(), plan.reverse).find(|it| is_within(&plan.ranges, it));
            Some((first.map(|it| it.to_vec()).unwrap_or_default(), key))
        }
        by_id => by_id.map(|_| (Vec::new(), key)),
    };
    let sort_key = search.sort.as_ref().map(|sort| sort.key(trusted(&search.measured(body.clone())?)));
    Ok(Some(Rank { sort_key: sort_key.transpose()?.unwrap_or_default(), entry }))
}

/// The clock's reading, which rises with every write. Restored positions may be ahead of it, and the last is then found by halving:
/// a scan backwards can cost as much as all the entries of a dropped collection that lie before it.
fn next_position(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &Transactions,
    context: Context<'_>,
) -> Result<i64> {
    let is_first = data.sizes().of_owned(context.collection.id()).documents == 0;
    let reading = |time: Timestamp| i64::MIN.wrapping_add_unsigned(time.0);
    if Cap::is_first(reading(log.clock())) != is_first {
        log.observe(Timestamp(log.clock().0.saturating_add(1)));
    }
    let now = reading(log.clock());
    let mut next = now;
    let (mut sought, mut vacant_from) = (next, i64::MAX);
    while next < vacant_from {
        let mut first = None;
        visit_from(env, log, data, txns, context, Some(sought), &mut |_, body| {
            first = Cap::position(trusted(&body));
            Ok(ControlFlow::Break(()))
        })?;
        match first {
            Some(taken) => next = taken.saturating_add(1),
            None => vacant_from = sought,
        }
        sought = next.saturating_add_unsigned(next.abs_diff(vacant_from) / 2);
    }
    // It keeps ahead by whole seconds. Were it just above the last, it would be that of a last one which has been deleted.
    Ok(now.saturating_add_unsigned(next.abs_diff(now).checked_next_multiple_of(1 << 32).unwrap_or(u64::MAX)))
}

/// Visits documents in their order, as they are stored. Returns whether it was stopped.
fn visit_from(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &Transactions,
    context: Context<'_>,
    position: Option<i64>,
    visit: Visit<'_>,
) -> Result<bool> {
    let [filter, sort, hint] = [Cap::stored_from(position), Cap::order(1), rawdoc! { "hint": Cap::INDEX }]
        .map(|document| Document::from(document.into_bytes()));
    let target = Target { query: Query { filter, sort: Some(sort), hint: Some(hint) }, only: None };
    let search = ready_search(env, log, data, txns, context, &target)?;
    let searched = search.run(data.source(log.view(context.store), None, context.snapshot, u32::MAX), None, visit)?;
    env.charge(searched.rows);
    Ok(searched.stopped_at.is_some())
}

fn stop_if(condition: bool) -> ControlFlow<()> {
    if condition { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}
