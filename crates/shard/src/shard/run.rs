//! The path of every request: it is run, and then answered or parked; and whatever it has woken is run after it.

use waybill_protocol::Request;
use waybill_storage::{Store, StoreError};

use crate::base::halt::{Halt, Result};
use crate::base::wait::Wait;
use crate::env::budget::ROWS_PER_STATEMENT;
use crate::schedule::deadlock::Reviewed;
use crate::schedule::prefetch::{Cached, wait_for_misses};
use crate::schedule::task::{self, Task};
use crate::serve::dispatch;
use crate::shard::Shard;

pub(super) fn run_or_defer(shard: &mut Shard, store: &dyn Store, task: Box<Task>) -> Result<(), StoreError> {
    shard
        .scheduler
        .defer(&mut shard.env, &mut shard.log, &mut shard.txns, task)
        .map_or(Ok(()), |task| run(shard, store, task))
}

pub(super) fn run(shard: &mut Shard, store: &dyn Store, mut task: Box<Task>) -> Result<(), StoreError> {
    if let Some(wait) = shard.scheduler.hold_back(&shard.env, &mut shard.log, &shard.data, &mut task) {
        shard.scheduler.park(&mut shard.env, &mut shard.log, &mut shard.txns, task, wait);
        return Ok(());
    }
    shard.log.take_seen();
    task::show_activity(&shard.env, &shard.data, task.id, &task.request);
    let cached = Cached::for_request(store, &task.request, &mut task.parks);
    shard.scheduler.offer_worker(&shard.env, &mut task, cached.is_some());
    let in_memory = cached.as_ref().map_or(store, |cached| cached);
    let spent_before = shard.env.spent();
    let outcome = dispatch::serve_metered(
        &mut shard.env,
        &mut shard.log,
        &mut shard.data,
        &mut shard.ledger,
        &mut shard.txns,
        &mut shard.scheduler,
        &mut shard.migrations,
        &mut shard.jobs,
        store,
        in_memory,
        &mut task,
    );
    let outcome = wait_for_misses(outcome, cached);
    if let Err(Halt::Wait(Wait::Disk(misses))) = &outcome {
        task.parks.note(misses);
    }
    // One decision can wake thousands, each of which may only find that it must wait again.
    if let Err(Halt::Wait(_)) = outcome {
        shard.env.charge_at_least(spent_before, ROWS_PER_STATEMENT);
    }
    shard.env.charge(shard.ledger.take_cost());
    shard.env.config().activity.end();
    shard.log.mark_boundary();
    shard.scheduler.finish(&mut shard.env, &mut shard.log, &shard.ledger, &mut shard.txns, task, outcome)?;
    shard.txns.make_room_among_open(&mut shard.env, &shard.log, &mut shard.scheduler);
    Ok(())
}

pub(super) fn run_backlog(shard: &mut Shard, store: &dyn Store) -> Result<(), StoreError> {
    shard.env.note_break();
    while !shard.env.break_is_due()
        && let Some(task) = shard.scheduler.take_backlogged(&mut shard.txns)
    {
        run(shard, store, task)?;
        run_woken(shard, store)?;
    }
    // At least one, or a standing backlog would starve them.
    while let Some(task) = shard.scheduler.take_with_room(&mut shard.txns) {
        run(shard, store, task)?;
        run_woken(shard, store)?;
        if shard.env.break_is_due() {
            break;
        }
    }
    Ok(())
}

pub(super) fn run_woken(shard: &mut Shard, store: &dyn Store) -> Result<(), StoreError> {
    while let Some(ticket) = shard.txns.next_woken() {
        if let Some(task) = shard.scheduler.take(&mut shard.txns, ticket) {
            // A writer that is put off loses its place in the queue, which is better only than an election.
            if matches!(task.request, Request::Read(_)) || shard.env.break_is_overdue() {
                run_or_defer(shard, store, task)?;
            } else {
                run(shard, store, task)?;
            }
        }
    }
    Ok(())
}

pub(super) fn review_waiters(shard: &mut Shard, store: &dyn Store) -> Result<(), StoreError> {
    // Listed first, so that a request that yields again waits for the next call.
    let (slice, spent_before) = (shard.env.config().rows_per_turn as usize, shard.env.spent());

    for ticket in shard.scheduler.due_for_review(&shard.env, slice) {
        if shard.env.spent() - spent_before >= slice {
            break;
        }
        match shard.scheduler.review_waiter(&mut shard.env, &mut shard.log, &mut shard.txns, ticket) {
            Some(Reviewed::Due(task)) => run_or_defer(shard, store, task)?,
            Some(Reviewed::GoesOn(task)) => run(shard, store, task)?,
            Some(Reviewed::Failed(task, halt)) => shard.scheduler.finish(
                &mut shard.env,
                &mut shard.log,
                &shard.ledger,
                &mut shard.txns,
                task,
                Err(halt),
            )?,
            None => {}
        }
        run_woken(shard, store)?;
    }
    Ok(())
}
