//! Slowing writes by degrees while compaction is behind.
//!
//! Every read consults each file of level 0. RocksDB's own limits do nothing until there are 64, and then cut the rate to
//! 8 MiB a second at a stroke. Here it halves with every few files, so it settles at what compaction can carry.
//!
//! RocksDB does the same once 64 GiB of compaction is owed, and stops all writes at 256. So each GiB counts as a file.

use std::time::Duration;

use waybill_storage::{StoreError, Table};

use crate::database::Database;

/// Compaction begins at four, and a burst may bring several more before it ends.
const FILES_WITHOUT_DELAY: u64 = 16;
const FIRST_BYTES_PER_SECOND: f64 = (256 << 20) as f64;
/// So the rate meets RocksDB's, where that takes over.
const FILES_PER_HALVING: f64 = 10.0;
/// Closing the store waits for it.
const DELAY_MAX: Duration = Duration::from_secs(1);

/// How long to wait before writing this much.
pub(crate) fn delay(database: &Database, bytes: usize) -> Result<Duration, StoreError> {
    let mut files = 0;
    for table in Table::ALL {
        let count = database.rocks.property_value_cf(database.family(table), "rocksdb.num-files-at-level0");
        files = files.max(count.map_err(crate::store_error)?.and_then(|count| count.parse().ok()).unwrap_or(0));
        files = files.max(database.figure(table, "rocksdb.estimate-pending-compaction-bytes")? >> 30);
    }
    Ok(delay_with(files, bytes))
}

fn delay_with(files: u64, bytes: usize) -> Duration {
    let Some(excess) = files.checked_sub(FILES_WITHOUT_DELAY) else { return Duration::ZERO };
    let seconds = bytes as f64 / FIRST_BYTES_PER_SECOND * (excess as f64 / FILES_PER_HALVING).exp2();
    Duration::from_secs_f64(seconds.min(DELAY_MAX.as_secs_f64()))
}

#[test]
fn the_delay_grows_a_little_with_each_file_and_ends_with_the_backlog() {
    let directory = tempfile::tempdir().unwrap();
    let budget = crate::Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 1 << 20 };
    let database = Database::open(directory.path(), budget).unwrap();
    let indexes = database.family(Table::Indexes);
    database.rocks.set_options_cf(indexes, &[("disable_auto_compactions", "true")]).unwrap();
    let delays = Vec::from_iter((0..30).map(|_| {
        database.rocks.put_cf(indexes, "key", "").unwrap();
        database.flush(true).unwrap();
        delay(&database, 1 << 20).unwrap()
    }));
    let (spared, slowed) = delays.split_at(FILES_WITHOUT_DELAY as usize - 1);
    assert!(spared.iter().all(Duration::is_zero));
    assert!(slowed.is_sorted_by(|&before, &after| before < after && after < before * 11 / 10), "{slowed:?}");
    database.rocks.compact_range_cf(indexes, None::<&[u8]>, None::<&[u8]>);
    assert!(delay(&database, 1 << 20).unwrap().is_zero());
}
