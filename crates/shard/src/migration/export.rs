//! The donor's side of the copy: one pass over the range, then whatever has changed since. `feeding` adds the live
//! sessions.
//!
//! Changes are noted where every write ends up, in `stage_edit`, so shared increments and inherited prepares are among
//! them.

use std::sync::Arc;
use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::{
    Backlog, Document, KeySpan, MigrationAttempt, MigrationBatch, Recipient, RouterId, Rule, Step, Transferred,
};
use waybill_storage::Store;

use crate::base::halt::{Halt, Result, fail};
use crate::base::wait::Wait;
use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::data::range_read::RangeRead;
use crate::data::walk::{Limits, Walk};
use crate::env::Env;
use crate::ledger::Ledger;
use crate::ledger::live_sessions::PAGE_BYTES;
use crate::log::Log;
use crate::migration::outbound::{Carrier, Outbound};
use crate::migration::{DISK_PAUSE, Migrations, feeding};
use crate::schedule::Scheduler;
use crate::schedule::workers::{Scanning, Work};

/// During the first pass, one batch in this many carries changes. More would send busy documents over and over.
const CHANGES_EVERY: u64 = 8;
/// Beyond this many changes every other batch does, since a new primary must read them all before it serves.
const CHANGES_AMPLE: usize = 10_000;
/// After the first pass, batches are this much larger, so that they outrun the writes.
const CATCH_UP_HASTE: usize = 8;
/// The first pass reaches the set pace with this many batches a second, so round trips seldom hold it back.
const BATCHES_PER_SECOND: usize = 64;
/// A router and the recipient each decode a batch in one piece, while live requests wait.
const PACED_ROWS_MAX: usize = 256;
/// A batch may miss the listing, and then its documents. After this many misses, what is fetched is not staying in memory.
const MISSES_MAX: u8 = 4;
/// A worker that waits for the disk reads no more than this, since it makes one read at a time.
const WAITING_ROWS_MAX: usize = 16;
const MIGRATION_BATCH_BYTES_PER_ROW: usize = 4 << 10;
/// For a migration whose sessions another is sending.
const FEED_PAUSE: Duration = Duration::from_millis(20);

impl Migrations {
    pub(crate) fn offer_range(
        &mut self,
        env: &Env,
        log: &mut Log,
        data: &Data,
        migration_attempt: MigrationAttempt,
        keys: &KeySpan,
        mover: RouterId,
        recipient: Recipient,
    ) -> Result<Transferred> {
        let (collection, name, now) = (
            super::migrating(data, migration_attempt)?,
            (migration_attempt.collection, migration_attempt.of),
            env.now().instant,
        );
        self.await_listing(env, &collection)?;
        let outbound = self
            .outbound
            .entry(name)
            .or_insert_with(|| Outbound::begin(log, name, keys.clone(), Walk::over(&collection, keys), now));
        match &mut outbound.carrier {
            Some(carrier) if carrier.migration_attempt > migration_attempt.number => return Err(cut_short()),
            Some(carrier) if carrier.migration_attempt == migration_attempt.number => carrier.asked_at = now,
            _ => outbound.change_carrier(Some(Carrier::new(migration_attempt.number, mover, recipient, now))),
        }
        Ok(Transferred::Offered(env.term()))
    }

    pub(crate) fn note_given_up(&mut self, migration_attempt: MigrationAttempt) {
        let carrier = self
            .outbound
            .get_mut(&(migration_attempt.collection, migration_attempt.of))
            .and_then(|it| it.carrier.as_mut());
        if let Some(carrier) = carrier.filter(|carrier| carrier.migration_attempt == migration_attempt.number) {
            carrier.has_given_up = true;
        }
    }

    /// The export that `step` belongs to, if this primary has had its migration attempt from the start.
    pub(super) fn outbound(&mut self, env: &Env, step: Step) -> Result<&mut Outbound> {
        let outbound = self
            .outbound
            .get_mut(&(step.migration_attempt.collection, step.migration_attempt.of))
            .ok_or_else(cut_short)?;
        let is_current = |it: &&mut Carrier| {
            it.migration_attempt == step.migration_attempt.number && step.sequence <= it.migration_batches
        };
        let carrier = outbound.carrier.as_mut().filter(is_current).filter(|_| step.term == env.term());
        carrier.ok_or_else(cut_short)?.asked_at = env.now().instant;
        Ok(outbound)
    }

    pub(crate) fn export(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        ledger: &mut Ledger,
        scheduler: &mut Scheduler,
        store: &dyn Store,
        step: Step,
        is_ahead: bool,
        step_rows: usize,
        scanning: &mut Scanning,
    ) -> Result<Transferred> {
        let collection = super::migrating(data, step.migration_attempt)?;
        if let Some(carrier) =
            self.outbound(env, step)?.carrier.as_ref().filter(|it| step.sequence < it.migration_batches)
        {
            return carrier
                .last
                .clone()
                .filter(|_| step.sequence + 1 == carrier.migration_batches)
                .ok_or_else(cut_short);
        }
        let name = (step.migration_attempt.collection, step.migration_attempt.of);
        let mut outbound = self.outbound.remove(&name).expect("it was just found");
        outbound.acknowledge(log, step.sequence.saturating_sub(is_ahead.into()));
        outbound
            .carrier
            .iter()
            .for_each(|carrier| feeding::advance_feed(log, ledger, carrier.recipient, &carrier.feeding));
        let packed = self
            .pack(
                env,
                log,
                data,
                ledger,
                scheduler,
                store,
                &collection,
                &mut outbound,
                step.sequence,
                step_rows,
                scanning,
            )
            .map_err(Halt::contained);
        let wait = outbound.carrier.as_ref().is_some_and(|it| it.feeding.is_waiting()).then_some(FEED_PAUSE);
        let answer = packed.map(|migration_batch| {
            let rest = self.rest_after(env, &migration_batch).max(wait);
            Transferred::MigrationBatch { rest, migration_batch, left: outbound.left() }
        });
        match (&answer, &mut outbound.carrier) {
            (Ok(answer), Some(carrier)) => {
                (carrier.migration_batches, carrier.last) = (step.sequence + 1, Some(answer.clone()))
            }
            (Err(Halt::Wait(_)), _) => {}
            _ => outbound.change_carrier(None),
        }
        self.outbound.insert(name, outbound);
        answer
    }

    fn pack(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        ledger: &mut Ledger,
        scheduler: &mut Scheduler,
        store: &dyn Store,
        collection: &Arc<CollectionState>,
        outbound: &mut Outbound,
        sequence: u64,
        step_rows: usize,
        scanning: &mut Scanning,
    ) -> Result<MigrationBatch> {
        let is_first_pass = outbound.left() == Backlog::FirstPass;
        let pace = if env.is_busy() { self.throttle.bytes_per_second(env) } else { env.config().move_bytes_per_second };
        let paced_rows = (pace as usize / BATCHES_PER_SECOND / MIGRATION_BATCH_BYTES_PER_ROW).min(PACED_ROWS_MAX);
        let rows = match outbound.first_pass() {
            // They begin small, so that an attempt which is soon cut short has still made progress.
            Some(_) => step_rows.max(paced_rows.min(step_rows.saturating_mul(sequence as usize + 1))),
            None if is_first_pass => step_rows,
            None => CATCH_UP_HASTE * step_rows,
        };
        let rows = rows.min(env.config().rows_per_turn as usize).max(1);
        let limits = Limits { rows, bytes: (rows * MIGRATION_BATCH_BYTES_PER_ROW).min(2 * PAGE_BYTES) };
        let changes_every = if outbound.changes() > CHANGES_AMPLE { 2 } else { CHANGES_EVERY };
        let has_been_read = matches!(scanning, Scanning::RangeDone(_));
        let changes_are_due = sequence % changes_every == changes_every - 1 && outbound.changes() >= rows;
        let mut migration_batch =
            MigrationBatch { key_zones: ledger.key_zones(), may_yield: is_first_pass, ..MigrationBatch::default() };
        if !is_first_pass || changes_are_due && !has_been_read {
            pack_changes(env, log, data, store, collection, outbound, limits, &mut migration_batch)?;
        } else {
            migration_batch.documents =
                pack_first_pass(env, log, data, scheduler, store, collection, outbound, limits, step_rows, scanning)?;
        }
        if outbound.first_pass().is_none()
            && let Some(carrier) = &mut outbound.carrier
        {
            self.pack_sessions(env, log, ledger, store, carrier, rows, &mut migration_batch)?;
        }
        if !Rule::CarryReceipts.holds() {
            migration_batch.sessions.clear();
        }
        self.sent.note(env.now().instant, migration_batch.documents.iter().map(Document::len).sum());
        Ok(migration_batch)
    }
}

/// A worker reads the batch, and whatever it lacks is fetched from the disk together. With no workers, a step's worth is
/// read here.
fn pack_first_pass(
    env: &mut Env,
    log: &Log,
    data: &Data,
    scheduler: &mut Scheduler,
    store: &dyn Store,
    collection: &Arc<CollectionState>,
    outbound: &mut Outbound,
    limits: Limits,
    step_rows: usize,
    scanning: &mut Scanning,
) -> Result<Vec<Document>> {
    let (keys, from) = (outbound.keys().clone(), outbound.place());
    let (Some(from), Some(carrier)) = (from, &mut outbound.carrier) else { return Ok(Vec::new()) };
    let batch = match std::mem::take(scanning) {
        Scanning::RangeDone(done) if done.0 == from => {
            carrier.misses = if done.1.is_ok() { 0 } else { carrier.misses + 1 };
            done.1?
        }
        _ => {
            let (has_workers, may_miss) = (env.config().has_workers, carrier.misses < MISSES_MAX);
            let rows = match (has_workers, may_miss) {
                (true, false) => limits.rows.min(WAITING_ROWS_MAX),
                (false, _) if env.is_busy() => limits.rows.min(step_rows),
                _ => limits.rows,
            };
            let (staged, documents, limits) =
                (log.staged().clone(), data.documents().clone(), Limits { rows, ..limits });
            let read = RangeRead { collection: collection.clone(), keys, from, limits, may_miss, staged, documents };
            if has_workers {
                *scanning = Scanning::Accepted(Work::Range(read.into()));
                return Err(Wait::Worker.into());
            }
            let now = env.now().instant;
            let batch = scheduler.read_step(store, read.from.walk.next(), rows, now, |store| read.run(store))?;
            batch.inspect(|batch| env.charge(batch.cost)).ok_or(Wait::Until(now + DISK_PAUSE))?
        }
    };
    outbound.send_up_to(batch.rest);
    Ok(batch.documents)
}

fn pack_changes(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    store: &dyn Store,
    collection: &CollectionState,
    outbound: &mut Outbound,
    limits: Limits,
    migration_batch: &mut MigrationBatch,
) -> Result<()> {
    let mut bytes = 0;
    while migration_batch.documents.len() + migration_batch.departed.len() < limits.rows
        && bytes < limits.bytes
        && (bytes == 0 || !env.break_is_overdue())
        && let Some((first, shard_key)) = outbound.send_change()
    {
        let view = log.view(store);
        let places = data.places(view, collection, first.clone(), shard_key)?;
        env.charge(places.cost());
        match places.holding().and_then(|(_, latest)| latest.body) {
            Some(body) => {
                bytes += body.len();
                migration_batch.documents.push(body);
            }
            None => {
                bytes += first.bytes().len() + shard_key.len();
                migration_batch.departed.push((first.bytes().clone(), shard_key.clone().into()));
            }
        }
    }
    env.charge(migration_batch.documents.len() + migration_batch.departed.len());
    Ok(())
}

pub(super) fn cut_short() -> Halt {
    fail(Code::Interrupted, "the move has ended, or has changed its router or its donor's primary")
}
