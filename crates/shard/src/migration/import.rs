//! The recipient's side of the copy.
//!
//! Invariant: a migration attempt's batches are stored once each and in order, on a range that holds nothing else, and
//! none after the next migration attempt has begun. Their count is logged with them, so the copy goes on across an
//! election here.
//!
//! Unique keys are not checked: a copy made over time may break them for a while, but ends as the donor's, and each
//! begins with the shard key, so none can clash with another range.

use std::time::Duration;

use waybill_document::{Code, WorkMeter};
use waybill_protocol::{Document, KeySpan, MigrationAttempt, MigrationBatch, Tally, Transferred};
use waybill_storage::Store;

use crate::admission::Background;
use crate::base::halt::{Result, fail};
use crate::base::keys::DocumentKey;
use crate::base::wait::{LockKey, Progress, Wait};
use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::data::edit::key_of;
use crate::data::orphan_ranges::Inbound;
use crate::data::twins::is_listed;
use crate::env::Env;
use crate::env::budget::STEP_WORK_MAX;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::migration::arrival::Arrivals;
use crate::migration::export::cut_short;
use crate::migration::{DISK_PAUSE, Migrations};
use crate::schedule::Scheduler;
use crate::txn::Transactions;

const RETRY_PAUSE: Duration = Duration::from_millis(5);

/// How much of the range is here. `None` until any orphans among these keys are gone.
pub(crate) fn receive(
    env: &Env,
    log: &mut Log,
    data: &mut Data,
    arrivals: &mut Arrivals,
    migration_attempt: MigrationAttempt,
    keys: &KeySpan,
) -> Result<Option<Tally>> {
    data.check_not_closed()?;
    let held = super::migrating(data, migration_attempt)?;
    match held.orphan_ranges.inbound.iter().find(|inbound| inbound.id == migration_attempt.of) {
        Some(inbound) if inbound.migration_attempt > migration_attempt.number => return Err(cut_short()),
        Some(inbound) if inbound.migration_attempt == migration_attempt.number => {}
        Some(_) => change_inbound(env, log, data, migration_attempt, |inbound| {
            (inbound.migration_attempt, inbound.migration_batches) = (migration_attempt.number, 0)
        }),
        None => {
            held.has_built_indexes()?;
            if data.kept_ranges().meet(held.id(), keys) {
                let message =
                    "these keys are kept here for a member of their owner that is behind: start it, or replace it";
                return Err(fail(Code::UnsatisfiableWriteConcern, message));
            }
            arrivals.admit(env, migration_attempt)?;
            if held.orphan_ranges.sweeps.iter().any(|sweep| sweep.keys.meets(keys)) {
                return Ok(None);
            }
            let inbound = Inbound {
                id: migration_attempt.of,
                keys: keys.clone(),
                migration_attempt: migration_attempt.number,
                migration_batches: 0,
            };
            data.change_orphan_ranges(env, log, migration_attempt.collection, |orphan_ranges| {
                orphan_ranges.inbound.push(inbound)
            });
        }
    }
    Ok(Some(data.sizes().of_spare(migration_attempt.collection, keys)))
}

impl Migrations {
    pub(crate) fn import(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        ledger: &mut Ledger,
        txns: &Transactions,
        scheduler: &mut Scheduler,
        store: &dyn Store,
        migration_attempt: MigrationAttempt,
        sequence: u64,
        migration_batch: &MigrationBatch,
        progress: &mut Progress,
    ) -> Result<Transferred> {
        let held = super::migrating(data, migration_attempt)?;
        let is_due = |it: &&Inbound| {
            it.id == migration_attempt.of
                && it.migration_attempt == migration_attempt.number
                && sequence <= it.migration_batches
        };
        let inbound = held.orphan_ranges.inbound.iter().find(is_due).ok_or_else(cut_short)?;
        let size = |data: &Data| data.sizes().of_spare(migration_attempt.collection, &inbound.keys);
        if sequence == inbound.migration_batches {
            if env.disk_full() {
                return Err(fail(Code::OutOfDiskSpace, "the recipient's disks are nearly full"));
            }
            await_room(env, log, &held)?;
            let bytes_before = size(data).bytes;
            let stored = self.store_migration_batch(
                env,
                log,
                data,
                ledger,
                txns,
                scheduler,
                store,
                &held,
                &inbound.keys,
                migration_batch,
                progress,
            );
            self.received.note(env.now().instant, size(data).bytes.saturating_sub(bytes_before) as usize);
            stored?;
            change_inbound(env, log, data, migration_attempt, |inbound| inbound.migration_batches = sequence + 1);
        }
        Ok(Transferred::Imported { rest: self.rest_after(env, migration_batch), size: size(data) })
    }

    fn store_migration_batch(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        ledger: &mut Ledger,
        txns: &Transactions,
        scheduler: &mut Scheduler,
        store: &dyn Store,
        held: &CollectionState,
        keys: &KeySpan,
        migration_batch: &MigrationBatch,
        progress: &mut Progress,
    ) -> Result<()> {
        let meter = WorkMeter::start();
        let misnamed = || fail(Code::BadValue, "a parcel has a document from outside its range");
        let MigrationBatch { departed, documents, may_yield, .. } = migration_batch;
        let (left, yields) = (progress.documents_done..departed.len() + documents.len(), *may_yield && env.is_busy());
        let rows = if yields && !left.is_empty() { self.copy_slices.slice_rows(env)? } else { left.len() };
        for place in left.clone().take(rows) {
            // Departures go first, so that a document whose shard key has changed is not taken for its own twin.
            let (first, shard_key, body) = match departed.get(place) {
                Some((first, shard_key)) => {
                    (DocumentKey::from_row(first).ok_or_else(misnamed)?, shard_key.to_vec(), None)
                }
                None => {
                    let body = &documents[place - departed.len()];
                    (key_of(held, body)?, held.shard_key_of(body), Some(body))
                }
            };
            if first.collection() != held.id() || !keys.contains(&shard_key) {
                return Err(misnamed());
            }
            let prefetcher = yields.then_some(&mut *scheduler);
            self.import_document(env, log, data, txns, prefetcher, store, first, &shard_key, body, &meter)?;
            progress.documents_done += 1;
        }
        if rows < left.len() {
            return Err(self.copy_slices.yield_thread(env));
        }
        self.copy_slices.end_slice(env);
        ledger.adopt_sessions(env, log, self, store, &migration_batch.sessions, progress)
    }

    /// Safe to repeat, as it is by a second copy of the request. With no `prefetcher` it waits for the disk.
    fn import_document(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        txns: &Transactions,
        prefetcher: Option<&mut Scheduler>,
        store: &dyn Store,
        first: DocumentKey,
        shard_key: &[u8],
        body: Option<&Document>,
        meter: &WorkMeter,
    ) -> Result<()> {
        let collection = data.collections().known(first.collection()).expect("the caller found it").clone();
        let view = log.view(store);
        if body.is_none() && collection.shard_key.is_some() && !is_listed(view, &collection, &first, shard_key)? {
            return Ok(());
        }
        let find = |store: &dyn Store| data.places(log.view(store), &collection, first.clone(), shard_key);
        let now = env.now().instant;
        let places = match prefetcher {
            Some(scheduler) => {
                scheduler.read_step(store, first.bytes(), 1, now, find)?.ok_or(Wait::Until(now + DISK_PAUSE))?
            }
            None => find(store)?,
        };
        env.charge(places.cost());
        let (place, before) = match places.holding() {
            Some(held) => held,
            None if body.is_none() => return Ok(()),
            None => places.vacant(view)?,
        };
        if before.body.as_ref() == body {
            return Ok(());
        }
        // What looks like its twin may be the same document, which a prepared change of shard key took to the donor.
        if txns.prepared().edit_of(&first).is_some() && before.body.is_none()
            || !txns.locks().holders(&LockKey::Document(place.clone())).is_empty()
        {
            return Err(Wait::Until(env.now().instant + RETRY_PAUSE).into());
        }
        data.note_place(env, log, &first, &place);
        data.write_unseen(env, log, self, &collection, place, before, body.cloned())?;
        // Costly indexes, or large documents that depart, could make one batch take minutes.
        if meter.read() >= STEP_WORK_MAX || env.break_is_overdue() {
            Err(Wait::Until(env.now().instant + RETRY_PAUSE).into())
        } else {
            Ok(())
        }
    }
}

/// For a batch of documents.
fn await_room(env: &mut Env, log: &Log, held: &CollectionState) -> Result<(), Wait> {
    let has_room = env.admits_step(Background::Import, log.store_lag()) && held.compile(false, &WorkMeter::start());
    has_room.then_some(()).ok_or(Wait::Until(env.now().instant + RETRY_PAUSE))
}

fn change_inbound(
    env: &Env,
    log: &mut Log,
    data: &mut Data,
    migration_attempt: MigrationAttempt,
    change: impl FnOnce(&mut Inbound),
) {
    data.change_orphan_ranges(env, log, migration_attempt.collection, |orphan_ranges| {
        change(
            orphan_ranges
                .inbound
                .iter_mut()
                .find(|inbound| inbound.id == migration_attempt.of)
                .expect("the caller found it"),
        );
    });
}
