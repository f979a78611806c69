//! Removing the versions of deleted documents, at a cost that does not grow with a document's past.
//!
//! A removal leaves a tombstone for each row, which the next removal of that document and every read of it must step
//! over. So a long past is not removed here. Its deletion stays and hides it, `clearing` or a compaction takes it away,
//! and a `Fold` then removes the deletion.
//!
//! Invariant: a deletion's row is removed only in a batch that removes every row beneath it.

use std::collections::BTreeSet;

use rust_rocksdb::WriteBatch;
use waybill_storage::{Scan, StoreError, Table, VersionKind, split_version, versions_end};

use crate::database::Database;
use crate::options::document_of;
use crate::rows::few_keys;

/// A past is long if it has more rows than this, or more tombstones in a row. Stepping over them takes some ten microseconds.
pub(crate) const STEPS_MAX: usize = 128;

/// The removals in one batch.
#[derive(Default)]
pub(crate) struct Removals<'a> {
    /// The batch's own versions, which a scan cannot see yet. They are sorted only if some are to be removed.
    unsorted: Vec<&'a [u8]>,
    sorted: BTreeSet<&'a [u8]>,
}

impl<'a> Removals<'a> {
    pub(crate) fn note_version(&mut self, key: &'a [u8]) {
        self.unsorted.push(key);
    }

    /// Carries out a `Mutation::DeleteVersions`. `batch` must already hold the versions that have been noted.
    pub(crate) fn add(
        &mut self,
        database: &Database,
        newest: &'a [u8],
        batch: &mut WriteBatch,
    ) -> Result<(), StoreError> {
        let (documents, end) = (database.family(Table::Documents), &versions_end(document_of(newest))[..]);
        self.sorted.extend(self.unsorted.drain(..));
        let unwritten = self.sorted.range(newest..).copied().take_while(|key| *key < end);
        let unwritten = Vec::from_iter(unwritten.take(STEPS_MAX + 1));
        let scan = Scan { table: Table::Documents, start: newest, end, reverse: false, one_document: true };
        let stored = few_keys(database.reader(), scan, STEPS_MAX)?;
        if let Some(stored) = stored.filter(|stored| stored.len() + unwritten.len() <= STEPS_MAX) {
            stored.iter().map(Vec::as_slice).chain(unwritten).for_each(|key| batch.delete_cf(documents, key));
        } else if let Some((document, time, VersionKind::Deleted)) = split_version(newest) {
            database.background.long_pasts.note(document, time);
            database.background.note_foldable(time);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rust_rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
    use waybill_protocol::Timestamp;
    use waybill_storage::{Batch, Mutation, Store, version_key};

    use super::*;
    use crate::Budget;
    use crate::translate::translate;

    fn write(database: &Database, entry: Batch) -> usize {
        let mut batch = WriteBatch::new();
        translate(&[entry.into_entry()], database, &mut batch).unwrap();
        database.write(&batch).unwrap();
        batch.len()
    }

    fn steps_of(work: impl FnOnce()) -> u64 {
        let mut counters = PerfContext::default();
        set_perf_stats(PerfStatsLevel::EnableCount);
        counters.reset();
        work();
        counters.metric(PerfMetric::NextOnMemtableCount)
    }

    #[test]
    fn neither_a_removal_nor_a_read_steps_over_a_documents_whole_past() {
        // The first is a lock, and the second a counter that is deleted once.
        for (lives, updates) in [(2000, 0), (1, 4000)] {
            let directory = tempfile::tempdir().unwrap();
            let budget = Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 16 << 20 };
            let database = Database::open(directory.path(), budget).unwrap();
            let kinds =
                (0..lives).flat_map(|_| (0..=updates).map(|_| VersionKind::Whole).chain([VersionKind::Deleted]));
            let keys = Vec::from_iter((1..).zip(kinds).map(|(time, kind)| version_key(b"dock", Timestamp(time), kind)));
            let mut entry = Batch::default();
            keys.iter().for_each(|key| entry.push(Mutation::Put { table: Table::Documents, key, value: b"" }));
            write(&database, entry);

            let limit = 3 * STEPS_MAX as u64;
            for newest in keys.iter().skip(updates + 1).step_by(updates + 2) {
                let mut entry = Batch::default();
                entry.push(Mutation::DeleteVersions { newest });
                let steps = steps_of(|| assert!(write(&database, entry) <= STEPS_MAX));
                assert!(steps <= limit, "a removal took {steps} steps");
            }
            let (start, end) = (&version_key(b"dock", Timestamp::MAX, VersionKind::Whole), &versions_end(b"dock"));
            let scan = Scan { table: Table::Documents, start, end, reverse: false, one_document: true };
            let steps = steps_of(|| {
                let reader = database.reader();
                let mut rows = reader.scan(scan);
                assert!(!rows.advance().unwrap() || rows.key() == keys[keys.len() - 1], "it has come back");
            });
            assert!(steps <= limit, "a read took {steps} steps");
        }
    }
}
