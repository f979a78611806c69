//! The thread that applies entries, so that the node's own is free to serve requests and acknowledge entries.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;

use bytes::Bytes;
use rust_rocksdb::WriteBatch;
use waybill_protocol::encode;
use waybill_storage::{LogPosition, StoreError};

use crate::database::{APPLIED_KEY, Database};
use crate::translate::translate;
use crate::{backpressure, io_error};

const KEPT_BATCH_BYTES_MAX: usize = 1 << 20;

/// Dropping it waits for the thread, which then no longer holds the database open.
pub(crate) struct Writer {
    jobs: Option<Sender<(Vec<Bytes>, LogPosition)>>,
    results: Receiver<Result<(), StoreError>>,
    thread: Option<JoinHandle<()>>,
}

impl Writer {
    pub(crate) fn start(database: Arc<Database>) -> Result<Self, StoreError> {
        let ((jobs, inbox), (outbox, results)) = (mpsc::channel::<(Vec<Bytes>, LogPosition)>(), mpsc::channel());
        let run = move || {
            let mut batch = WriteBatch::new();
            for (entries, through) in inbox {
                let result = apply(&database, &mut batch, &entries, through);
                outbox.send(result).expect("the receiver outlives this thread");
            }
        };
        let thread = std::thread::Builder::new().name("store-writer".into()).spawn(run).map_err(io_error)?;
        Ok(Self { jobs: Some(jobs), results, thread: Some(thread) })
    }

    pub(crate) fn send(&self, entries: Vec<Bytes>, through: LogPosition) {
        self.jobs.as_ref().and_then(|jobs| jobs.send((entries, through)).ok()).expect("the thread outlives its jobs");
    }

    pub(crate) fn take_result(&self) -> Option<Result<(), StoreError>> {
        self.results.try_recv().ok()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.jobs = None;
        // A panic there has already been reported.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn apply(
    database: &Database,
    batch: &mut WriteBatch,
    entries: &[Bytes],
    through: LogPosition,
) -> Result<(), StoreError> {
    std::thread::sleep(backpressure::delay(database, entries.iter().map(Bytes::len).sum())?);
    let _turn = database.take_turn_to_write();
    batch.clear();
    translate(entries, database, batch)?;
    batch.put(APPLIED_KEY, encode(&through));
    database.write(batch)?;

    if batch.size_in_bytes() > KEPT_BATCH_BYTES_MAX {
        *batch = WriteBatch::new();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use waybill_protocol::{LogIndex, Term, Timestamp};
    use waybill_storage::{Batch, HORIZON_KEY, IndexEntry, Mutation, Table, VersionKind, version_key};

    use super::*;
    use crate::Budget;

    fn put(database: &Database, index: u64, table: Table, key: &[u8], value: &[u8]) {
        let mut entry = Batch::default();
        entry.push(Mutation::Put { table, key, value });
        let through = LogPosition { term: Term(1), index: LogIndex(index) };
        apply(database, &mut WriteBatch::new(), &[entry.into_entry()], through).unwrap();
    }

    #[test]
    fn a_reverse_scan_does_not_walk_the_deleted_range_beneath_it() {
        use rust_rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
        let directory = tempfile::tempdir().unwrap();
        let budget = Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 16 << 20 };
        let database = Database::open(directory.path(), budget).unwrap();
        let mut entry = Batch::default();
        for key in (0..500).map(|number| format!("a{number}")) {
            entry.push(Mutation::Put { table: Table::Indexes, key: key.as_bytes(), value: b"" });
        }
        entry.push(Mutation::DeleteRange { table: Table::Indexes, start: b"a", end: b"b" });
        let through = LogPosition { term: Term(1), index: LogIndex(1) };
        apply(&database, &mut WriteBatch::new(), &[entry.into_entry()], through).unwrap();

        let (mut options, mut counters) = (rust_rocksdb::ReadOptions::default(), PerfContext::default());
        options.set_iterate_range(b"b".as_slice()..b"c".as_slice());
        let mut rows = database.rocks.raw_iterator_cf_opt(database.family(Table::Indexes), options);
        set_perf_stats(PerfStatsLevel::EnableCount);
        counters.reset();
        rows.seek_to_last();
        assert!(!rows.valid() && counters.metric(PerfMetric::PrevOnMemtableCount) < 10);
    }

    /// If the log is lost too and an operator vouches for the disk, the group reads by the horizon that is left.
    #[test]
    fn a_crash_leaves_every_row_that_the_horizon_which_it_leaves_still_needs() {
        let [old, new] = [1, 2].map(|time| version_key(b"pallet", Timestamp(time), VersionKind::Whole));
        let budget = Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 1 << 20 };
        for is_flushed in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let database = Database::open(directory.path(), budget).unwrap();
            put(&database, 1, Table::Documents, &old, b"old");
            put(&database, 2, Table::Documents, &new, b"new");
            put(&database, 3, Table::Indexes, b"old", &IndexEntry::DeadSince(Timestamp(2)).encode());
            database.flush(true).unwrap();
            put(&database, 4, Table::Records, HORIZON_KEY, &2u64.to_be_bytes());
            if is_flushed {
                database.flush(true).unwrap();
            }
            database.sweep_by_flushed_horizon().unwrap();
            // With bounds that no unflushed row is between, this flushes nothing, as in the background.
            for table in [Table::Documents, Table::Indexes] {
                database.rocks.compact_range_cf(database.family(table), Some(b"a"), Some([b'z'; 20]));
            }
            drop(database);

            let database = Database::open(directory.path(), budget).unwrap();
            let has = |table, key: &[u8]| database.rocks.get_cf(database.family(table), key).unwrap().is_some();
            assert_eq!(has(Table::Records, HORIZON_KEY), is_flushed);
            assert_eq!([has(Table::Documents, &old), has(Table::Indexes, b"old")], [!is_flushed; 2]);
        }
    }
}
