//! Clearing the long pasts that `removal` has left, a slice at a time, so that their space comes back.
//!
//! A document that has been written again is passed over. Its reads would have to step over the tombstones, and its past
//! is swept like that of any other live document.
//!
//! Invariant: only rows beneath a deletion that the horizon has passed are deleted. The deletion itself stays, so no read
//! can tell how far this has got, and one that seeks the document meets no tombstone.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rust_rocksdb::WriteBatch;
use waybill_protocol::Timestamp;
use waybill_storage::{HORIZON_KEY, Rows, Scan, Store, StoreError, Table, VersionKind, version_key, versions_end};

use crate::backpressure;
use crate::database::Database;
use crate::options::{TOMBSTONE_RUN, document_of};
use crate::rows::RocksRows;
use crate::upkeep::rest_after;

/// Entries wait while a slice's tombstones are written.
const SLICE_ROWS: usize = 2048;
/// A pass of `folding` finds again the deletions that do not fit, as it does those that a restart has forgotten.
const DELETIONS_MAX: usize = 16 << 10;

/// For each document, the time of its latest deletion that has been left.
#[derive(Default)]
pub(crate) struct LongPasts(Mutex<BTreeMap<Vec<u8>, Timestamp>>);

impl LongPasts {
    pub(crate) fn note(&self, document: &[u8], deleted_at: Timestamp) {
        let mut deletions = self.lock();
        if deletions.len() < DELETIONS_MAX {
            deletions.entry(document.to_vec()).and_modify(|time| *time = deleted_at.max(*time)).or_insert(deleted_at);
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, Timestamp>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
pub(crate) struct Clearing {
    /// The last row that has been passed in the document under way, and how many have been deleted.
    passed: Option<(Vec<u8>, usize)>,
}

impl Clearing {
    /// Returns how long to wait before the next step.
    pub(crate) fn step(&mut self, database: &Database) -> Duration {
        let began = Instant::now();
        let has_worked = self.try_step(database).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot clear a deleted document's versions; a later pass will");
            false
        });
        rest_after(has_worked.then(|| began.elapsed()))
    }

    /// Says whether there was anything to do.
    pub(crate) fn try_step(&mut self, database: &Database) -> Result<bool, StoreError> {
        if database.background.is_full() || !backpressure::delay(database, 1)?.is_zero() {
            return Ok(false);
        } else if let Some((last, deleted)) = self.passed.take() {
            self.passed = clear_slice(database, &last, deleted)?;
            return Ok(true);
        }
        let Some((document, time)) = database.background.long_pasts.lock().pop_first() else { return Ok(false) };
        if !is_beneath_stored_horizon(database, time)? {
            return Ok(true);
        }
        let deletion = version_key(&document, time, VersionKind::Deleted);
        let mut rows = versions_from(database, &version_key(&document, Timestamp::MAX, VersionKind::Whole), &document);
        self.passed = (rows.advance()? && rows.key() == deletion).then_some((deletion, 0));
        Ok(true)
    }
}

/// The batch that left the deletion may hold that horizon, and may have failed. A crash keeps no later write without it.
fn is_beneath_stored_horizon(database: &Database, time: Timestamp) -> Result<bool, StoreError> {
    let _turn = database.take_turn_to_write();
    let row = database.reader().get(Table::Records, HORIZON_KEY)?;
    Ok(row.is_some_and(|row| row[..] >= time.0.to_be_bytes()[..]))
}

fn clear_slice(database: &Database, last: &[u8], deleted: usize) -> Result<Option<(Vec<u8>, usize)>, StoreError> {
    let mut rows = versions_from(database, &[last, &[0]].concat(), document_of(last));
    let (mut batch, mut last) = (WriteBatch::new(), Vec::new());
    while batch.len() < SLICE_ROWS && rows.advance()? {
        batch.delete_cf(database.family(Table::Documents), rows.key());
        rows.key().clone_into(&mut last);
    }
    let _turn = database.take_turn_to_write();
    database.write(&batch)?;
    let deleted = deleted + batch.len();
    if batch.len() < SLICE_ROWS && deleted >= TOMBSTONE_RUN {
        // So long a run is compacted as soon as it is in a file.
        database.start_flush()?;
    }
    Ok((batch.len() == SLICE_ROWS).then_some((last, deleted)))
}

fn versions_from<'a>(database: &'a Database, start: &[u8], document: &[u8]) -> RocksRows<'a> {
    let end = &versions_end(document);
    let scan = Scan { table: Table::Documents, start, end, reverse: false, one_document: false };
    RocksRows::open_cold_keys(database.reader(), scan)
}
