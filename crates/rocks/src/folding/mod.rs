//! Passes over the documents' keys, which apply every `Fold` that they find.
//!
//! A pass is due once enough deltas have been written to pay for it, and the horizon has gone past them. A deletion that
//! `removal` has left counts as a delta.

#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use rust_rocksdb::WriteBatch;
use waybill_protocol::Timestamp;
use waybill_storage::{Batch, Fold, Rows, Scan, StoreError, Table};

use crate::backpressure;
use crate::database::Database;
use crate::rows::RocksRows;
use crate::translate::translate;
use crate::upkeep::rest_after;

/// So each delta that is written costs about this many steps of a scan.
const ROWS_PER_NEW_DELTA: u64 = 4;
const NEW_DELTAS_MIN: u64 = 10_000;
/// The count of new deltas does not survive a restart, so one pass is made without it, when recovery is long over.
const FIRST_PASS_AFTER: Duration = Duration::from_secs(15 * 60);
/// Entries wait while a slice's folds are written.
const SLICE_ROWS: usize = 2048;
/// Beyond the room to compact the keys. What is left of a filling disk is for decisions.
const FREE_BYTES_MIN: u64 = 1 << 30;

pub(crate) struct Folding {
    pass: Pass,
    /// How many had been written when the last pass became due.
    deltas_counted: u64,
    first_pass_at: Option<Instant>,
}

enum Pass {
    NotDue,
    AwaitsHorizon(Timestamp),
    At { start: Vec<u8>, folded: usize },
}

impl Folding {
    pub(crate) fn new() -> Self {
        Self { pass: Pass::NotDue, deltas_counted: 0, first_pass_at: Some(Instant::now() + FIRST_PASS_AFTER) }
    }

    /// Returns how long to wait before the next step.
    pub(crate) fn step(&mut self, database: &Database) -> Duration {
        self.try_step(database).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot fold deltas; trying again");
            rest_after(None)
        })
    }

    fn try_step(&mut self, database: &Database) -> Result<Duration, StoreError> {
        let (began, (deltas, latest)) = (Instant::now(), database.background.foldable());
        self.pass = match &self.pass {
            Pass::NotDue if self.is_due(database, deltas - self.deltas_counted)? => {
                (self.deltas_counted, self.first_pass_at) = (deltas, None);
                Pass::AwaitsHorizon(latest)
            }
            Pass::AwaitsHorizon(time) if database.background.horizon() >= *time => {
                Pass::At { start: Vec::new(), folded: 0 }
            }
            Pass::At { start, folded } if has_leeway(database)? => {
                let (folds, rest) = find(database, start)?;
                apply(database, &folds)?;
                let folded = folded + folds.len();
                if rest.is_none() {
                    tracing::info!(documents = folded, "idle documents' deltas have been folded");
                }
                rest.map_or(Pass::NotDue, |start| Pass::At { start, folded })
            }
            _ => return Ok(rest_after(None)),
        };
        Ok(rest_after(Some(began.elapsed())))
    }

    fn is_due(&self, database: &Database, new_deltas: u64) -> Result<bool, StoreError> {
        let rows = database.figure(Table::Documents, "rocksdb.estimate-num-keys")?;
        Ok(new_deltas >= NEW_DELTAS_MIN.max(rows / ROWS_PER_NEW_DELTA)
            || self.first_pass_at.is_some_and(|due| due <= Instant::now()))
    }
}

fn has_leeway(database: &Database) -> Result<bool, StoreError> {
    let key_bytes = database.figure(Table::Documents, "rocksdb.live-sst-files-size")?;
    let is_behind = !backpressure::delay(database, 1)?.is_zero();
    Ok(!is_behind && !database.background.is_full() && database.free_bytes() > key_bytes + FREE_BYTES_MIN)
}

fn keys_from<'a>(database: &'a Database, start: &[u8]) -> RocksRows<'a> {
    let scan = Scan { table: Table::Documents, start, end: &[u8::MAX; 16], reverse: false, one_document: false };
    RocksRows::open_cold_keys(database.reader(), scan)
}

fn find(database: &Database, start: &[u8]) -> Result<(Vec<Fold>, Option<Vec<u8>>), StoreError> {
    let horizon = database.background.horizon();
    Fold::find(&database.reader(), &mut keys_from(database, start), horizon, SLICE_ROWS)
}

fn apply(database: &Database, folds: &[Fold]) -> Result<(), StoreError> {
    let Some(first) = folds.first() else { return Ok(()) };
    let _turn = database.take_turn_to_write();
    let (mut keys, mut entry) = (keys_from(database, first.required_key()), Batch::default());
    for fold in folds {
        if keys.seek(fold.required_key()) && keys.advance()? && keys.key() == fold.required_key() {
            fold.mutations().for_each(|mutation| entry.push(mutation));
        }
    }
    let mut batch = WriteBatch::new();
    translate(&[entry.into_entry()], database, &mut batch)?;
    database.write(&batch)
}
