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
use crate::rows::{RocksRows, few_keys};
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
    under_way: Option<Past>,
}

struct Past {
    /// The last row that has been passed.
    passed: Vec<u8>,
    /// It had over `TOMBSTONE_RUN` rows.
    is_vast: bool,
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
        } else if let Some(past) = self.under_way.take() {
            self.under_way = past.clear_slice(database)?;
            return Ok(true);
        }
        let Some((document, time)) = database.background.long_pasts.lock().pop_first() else { return Ok(false) };
        if is_beneath_stored_horizon(database, time)? {
            self.under_way = Past::beneath(database, &document, time)?;
        }
        Ok(true)
    }
}

/// The batch that left the deletion may hold that horizon, and may have failed. A crash keeps no later write without it.
fn is_beneath_stored_horizon(database: &Database, time: Timestamp) -> Result<bool, StoreError> {
    let _turn = database.take_turn_to_write();
    let row = database.reader().get(Table::Records, HORIZON_KEY)?;
    Ok(row.is_some_and(|row| row[..] >= time.0.to_be_bytes()[..]))
}

impl Past {
    /// Nothing if the document has been written since this deletion.
    fn beneath(database: &Database, document: &[u8], time: Timestamp) -> Result<Option<Self>, StoreError> {
        let (start, end) = (&version_key(document, Timestamp::MAX, VersionKind::Whole), &versions_end(document));
        let scan = Scan { table: Table::Documents, start, end, reverse: false, one_document: true };
        let (deletion, mut rows) =
            (version_key(document, time, VersionKind::Deleted), RocksRows::open_keys(database.reader(), scan));
        if !rows.advance()? || rows.key() != deletion {
            return Ok(None);
        }
        let past = Self { passed: deletion, is_vast: few_keys(database.reader(), scan, TOMBSTONE_RUN)?.is_none() };
        past.flush_if_vast(database)?;
        Ok(Some(past))
    }

    /// Returns what is left of it.
    fn clear_slice(mut self, database: &Database) -> Result<Option<Self>, StoreError> {
        let (start, end) = (&[&self.passed[..], &[0]].concat(), &versions_end(document_of(&self.passed)));
        let scan = Scan { table: Table::Documents, start, end, reverse: false, one_document: false };
        let (mut rows, mut batch) = (RocksRows::open_cold_keys(database.reader(), scan), WriteBatch::new());
        while batch.len() < SLICE_ROWS && rows.advance()? {
            batch.delete_cf(database.family(Table::Documents), rows.key());
            rows.key().clone_into(&mut self.passed);
        }
        let turn = database.take_turn_to_write();
        database.write(&batch)?;
        drop(turn);
        if batch.len() < SLICE_ROWS { self.flush_if_vast(database).map(|()| None) } else { Ok(Some(self)) }
    }

    /// So long a run of tombstones is compacted as soon as it is in a file. Its rows must be in another, since a file that
    /// overlaps none is only moved down.
    fn flush_if_vast(&self, database: &Database) -> Result<(), StoreError> {
        if self.is_vast { database.flush(false) } else { Ok(()) }
    }
}
