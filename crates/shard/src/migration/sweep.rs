//! Deleting orphans: the donor's documents after a move, and the recipient's copies after one that was called off.
//!
//! They are deleted as any document is, so reads of earlier times still find them until history lets them go. The
//! sweep's position is logged, and a new primary goes on from there.
//!
//! A sweep that cannot delete a document stops, since passing it by would let it be seen. It is tried again by the next
//! primary, or when the collection's definition changes, as it does if the index that was too costly is dropped.

use std::time::Duration;

use waybill_document::WorkMeter;
use waybill_protocol::{Failure, Timestamp};
use waybill_storage::{Store, StoreError};

use super::orphan_ranges::Sweep;
use super::walk::{Limits, Visit, Walk};
use crate::data::collections::CollectionState;
use crate::env::effort::STEP_WORK_MAX;
use crate::env::halt::{Halt, Result};
use crate::shard::Shard;
use crate::txn::locks::LockKey;

const PAUSE: Duration = Duration::from_millis(1);
/// Nobody is waiting for a sweep, so beside live traffic it takes a few hundredths of the thread.
const BUSY_PAUSE: Duration = Duration::from_millis(8);
const STEP_BYTES_MAX: usize = 1 << 20;

impl Shard {
    pub(crate) fn continue_sweeps(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        if self.moves.poll_timeout().is_none_or(|due| self.now.instant < due) {
            return Ok(());
        }
        self.moves.sweep_due = self.now.instant + if self.is_busy() { BUSY_PAUSE } else { PAUSE };
        let mark_bytes = self.config.overlay_bytes_max / 16;
        if self.disk_full || !self.moves.sweeps_defer.may_step(&self.overlay, mark_bytes, self.now.instant) {
            self.moves.sweep_due = self.now.instant + BUSY_PAUSE;
            return Ok(());
        }
        let meter = WorkMeter::start();
        for id in self.moves.sweeps.round() {
            if meter.read() >= STEP_WORK_MAX {
                break;
            }
            self.moves.sweeps.take(id);
            let Some(collection) = self.collections.live(id).cloned() else { continue };
            let Some(sweep) = collection.orphan_ranges.sweeps.first() else { continue };
            self.config.activity.begin("deleting orphans", Some(collection.clone()), None);
            let next = self.sweep_step(store, &collection, sweep);
            self.config.activity.end();
            let next = match next.map_err(Halt::contained) {
                Ok(next) => next,
                Err(Halt::Store(error)) => return Err(error),
                Err(Halt::Fail(Failure::Error(error))) => {
                    // The message may quote a document.
                    let (namespace, code) = (&collection.definition.namespace, error.code.name());
                    tracing::error!(namespace, code, "an orphan cannot be deleted, so its sweep has stopped");
                    continue;
                }
                Err(Halt::Wait(_) | Halt::Fail(_)) => Some(sweep.rest.clone()),
            };
            let (time, next) = (self.tick(), next.map(|rest| Sweep { rest, ..sweep.clone() }));
            // They take turns, so that a small range need not wait for a large one before it can come back.
            self.change_orphan_ranges(id, |orphan_ranges| {
                orphan_ranges.sweeps.remove(0);
                orphan_ranges.sweeps.extend(next);
                orphan_ranges.tidy_since = time;
            });
        }
        Ok(())
    }

    /// Returns what is left, if anything is.
    fn sweep_step(&mut self, store: &dyn Store, collection: &CollectionState, sweep: &Sweep) -> Result<Option<Walk>> {
        let walk = &sweep.rest;
        if !collection.compile(false, &WorkMeter::start()) {
            return Ok(Some(walk.clone()));
        }
        let rows = self.rows_per_step(false, Duration::ZERO).min(self.config.rows_per_turn as usize / 4);
        let stretch = self.stretch(store, walk, Limits { rows, bytes: STEP_BYTES_MAX }, |_| true)?;
        let meter = WorkMeter::start();
        for Visit { key, body, position } in stretch.documents {
            if collection.shows(&body, Timestamp::MAX) || !sweep.keys.contains(&collection.shard_key_of(&body)) {
                continue;
            }
            // A transaction may be writing another document under this `_id`.
            if !self.locks.holders(&LockKey::Document(key.clone())).is_empty() {
                return Ok(Some(walk.resumed_at(&position)));
            }
            let before = crate::data::documents::Version { body: Some(body), ..Default::default() };
            self.write_unseen(collection, key, before, None)?;
            self.counters.orphans_deleted += 1;
            if meter.read() >= STEP_WORK_MAX {
                return Ok(Some(walk.resumed_at(&position)));
            }
        }
        Ok(stretch.rest)
    }
}
