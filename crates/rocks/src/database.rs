//! One open RocksDB: a column family for each table, and the default one for the applied position.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rust_rocksdb::{
    ColumnFamily, DB, DEFAULT_COLUMN_FAMILY_NAME, ErrorKind, FlushOptions, ReadOptions, ReadTier, WriteBatch,
    WriteOptions, properties,
};
use waybill_protocol::decode;
use waybill_storage::{HORIZON_KEY, LogPosition, StoreError, Table};

use crate::background::Background;
use crate::no_wait::Reach;
use crate::reader::Reader;
use crate::{Budget, manifest, options, store_error};

pub(crate) const APPLIED_KEY: &[u8] = b"applied";

pub(crate) struct Database {
    pub rocks: DB,
    pub background: Arc<Background>,
    turn_to_write: Mutex<()>,
}

impl Database {
    /// An empty directory becomes an empty store.
    pub(crate) fn open(path: &Path, budget: Budget) -> Result<Self, StoreError> {
        manifest::check(path)?;
        let background = Arc::default();
        let options = options::database(&background);
        let rocks = DB::open_cf_descriptors(&options, path, options::families(budget, &background));
        let database = Self { rocks: rocks.map_err(store_error)?, background, turn_to_write: Mutex::default() };
        database.applied(ReadTier::All)?;
        database.sweep_by_flushed_horizon()?;
        Ok(database)
    }

    pub(crate) fn open_read_only(path: &Path) -> Result<Self, StoreError> {
        manifest::check(path)?;
        let (background, budget) =
            (Arc::default(), Budget { block_cache_bytes: 64 << 20, write_buffer_bytes: 4 << 20 });
        let options = options::database(&background);
        let rocks = DB::open_cf_descriptors_read_only(&options, path, options::families(budget, &background), false);
        Ok(Self { rocks: rocks.map_err(store_error)?, background, turn_to_write: Mutex::default() })
    }

    pub(crate) fn reader(&self) -> Reader<'_> {
        Reader { database: self, reach: Reach::Disk, versions: None }
    }

    pub(crate) fn family(&self, table: Table) -> &ColumnFamily {
        self.rocks.cf_handle(options::family_name(table)).expect("opening creates every family")
    }

    /// One of RocksDB's integer properties.
    pub(crate) fn figure(&self, table: Table, name: &str) -> Result<u64, StoreError> {
        self.rocks.property_int_value_cf(self.family(table), name).map(Option::unwrap_or_default).map_err(store_error)
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        rustix::fs::statvfs(self.rocks.path()).map_or(0, |space| space.f_bavail.saturating_mul(space.f_frsize))
    }

    /// Removing a document's versions and folding them both read rows and then write, so each must exclude the other.
    pub(crate) fn take_turn_to_write(&self) -> MutexGuard<'_, ()> {
        self.turn_to_write.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn applied(&self, tier: ReadTier) -> Result<LogPosition, StoreError> {
        self.background.check()?;
        let mut options = ReadOptions::default();
        options.set_read_tier(tier);
        let Some(row) = self.rocks.get_pinned_opt(APPLIED_KEY, &options).map_err(store_error)? else {
            return Ok(LogPosition::default());
        };
        decode(&row).map_err(|error| StoreError::Damaged(format!("the applied position: {error}")))
    }

    /// Never by a later one. A crash takes that back but not what was swept by it, and the log may be lost as well.
    pub(crate) fn sweep_by_flushed_horizon(&self) -> Result<(), StoreError> {
        let mut options = ReadOptions::default();
        options.set_read_tier(ReadTier::Persisted);
        let row = self.rocks.get_cf_opt(self.family(Table::Records), HORIZON_KEY, &options).map_err(store_error)?;
        if let Some(row) = row {
            self.background.raise_horizon(&row);
        }
        Ok(())
    }

    /// Waits out an ordinary backlog of flushes. RocksDB's own wait will not do: on a full disk it never ends.
    pub(crate) fn write(&self, batch: &WriteBatch) -> Result<(), StoreError> {
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        options.set_no_slowdown(true);
        loop {
            self.background.check()?;
            match self.rocks.write_opt(batch, &options) {
                Err(error) if error.kind() != ErrorKind::Incomplete => return Err(store_error(error)),
                Err(_) if self.background.is_full() => return Err(StoreError::Full),
                Err(_) => self.wait_out_refusal(batch.size_in_bytes())?,
                Ok(()) => return Ok(()),
            }
        }
    }

    /// While RocksDB slows writes it charges for those that it refuses, too. A retry must wait for that debt to be paid and
    /// for as much credit again, or the debt grows faster than time passes and the slowdown becomes a stop.
    fn wait_out_refusal(&self, batch_bytes: usize) -> Result<(), StoreError> {
        let refused_at = Instant::now();
        loop {
            std::thread::sleep(Duration::from_millis(1));
            // Zero unless writes are being slowed.
            let rate = self.rocks.property_int_value(properties::ACTUAL_DELAYED_WRITE_RATE).map_err(store_error)?;
            let is_paid = |rate: u64| refused_at.elapsed().as_secs_f64() * rate as f64 >= 2.0 * batch_bytes as f64;
            if rate.is_none_or(|rate| rate == 0 || is_paid(rate)) || self.background.is_full() {
                return Ok(());
            }
            self.background.check()?;
        }
    }

    pub(crate) fn start_flush(&self) -> Result<(), StoreError> {
        // Callers repeat themselves, and each flush that was started would make small files of its own.
        let is_flushing = self.rocks.property_int_value(properties::NUM_IMMUTABLE_MEM_TABLE);
        if is_flushing.map_err(store_error)?.is_some_and(|count| count > 0) {
            return Ok(());
        }
        self.flush(false)
    }

    pub(crate) fn flush(&self, waits: bool) -> Result<(), StoreError> {
        let mut options = FlushOptions::default();
        options.set_wait(waits);
        // Otherwise the call itself waits, until compactions have made room.
        options.set_allow_write_stall(true);
        let default = self.rocks.cf_handle(DEFAULT_COLUMN_FAMILY_NAME).expect("opening creates every family");
        let families: Vec<_> = Table::ALL.map(|table| self.family(table)).into_iter().chain([default]).collect();
        match self.rocks.flush_cfs_opt(&families, &options) {
            Err(error) if error.kind() != ErrorKind::TryAgain => Err(store_error(error)),
            _ => Ok(()),
        }
    }
}

#[test]
fn writes_go_on_while_rocksdb_slows_them() {
    let directory = tempfile::tempdir().unwrap();
    let budget = Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 64 << 20 };
    let database = Database::open(directory.path(), budget).unwrap();
    let records = database.family(Table::Records);
    database.rocks.put_cf(records, "first", "").unwrap();
    database.flush(true).unwrap();
    // One file is now a backlog, which no compaction clears.
    database.rocks.set_options_cf(records, &[("level0_slowdown_writes_trigger", "1")]).unwrap();
    assert!(database.rocks.property_int_value(properties::ACTUAL_DELAYED_WRITE_RATE).unwrap() > Some(0));

    let (done, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let write = |key: u64| {
            let mut batch = WriteBatch::new();
            batch.put_cf(database.family(Table::Records), key.to_be_bytes(), [7; 64 << 10]);
            database.write(&batch)
        };
        let written = (0..100).try_for_each(write);
        drop(database);
        done.send(written)
    });
    outcome.recv_timeout(Duration::from_secs(60)).expect("the writes have stopped").unwrap();
}

#[test]
fn the_manifest_does_not_grow_with_the_flushes_that_a_store_has_seen() {
    let directory = tempfile::tempdir().unwrap();
    let budget = Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 64 << 20 };
    let database = Database::open(directory.path(), budget).unwrap();
    // Each flush names its first key and its last, which comes to 10 MB.
    for _ in 0..80 {
        database.rocks.put_cf(database.family(Table::Records), [7; 64 << 10], "").unwrap();
        database.flush(true).unwrap();
        database.rocks.compact_range_cf(database.family(Table::Records), None::<&[u8]>, None::<&[u8]>);
    }
    let name = std::fs::read_to_string(directory.path().join("CURRENT")).unwrap();
    let bytes = std::fs::metadata(directory.path().join(name.trim_end())).unwrap().len();
    assert!(bytes < 5 << 20, "it has {bytes} bytes");
}
