//! Scans, on RocksDB's iterators.

use rust_rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
use rust_rocksdb::{DBRawIterator, ErrorKind, ReadOptions};
use waybill_storage::{Rows, Scan, StoreError};

use crate::no_wait::Reach;
use crate::reader::Reader;
use crate::store_error;

pub(crate) struct RocksRows<'a> {
    iterator: DBRawIterator<'a>,
    reverse: bool,
    reach: Reach,
    /// Whether `advance` has reported the row that the first seek found.
    started: bool,
    /// Whether the last seek or step found all that it needed in reach.
    moved: Result<(), StoreError>,
    /// Absent if they are not counted.
    tombstones: Option<u64>,
}

thread_local! {
    static COUNTERS: PerfContext = PerfContext::default();
}

/// RocksDB counts for the whole thread, and at a price, so it is told to only for the length of this call.
fn counting_tombstones(count: &mut Option<u64>, work: impl FnOnce()) {
    let Some(count) = count else { return work() };
    let total = || COUNTERS.with(|counters| counters.metric(PerfMetric::InternalDeleteSkippedCount));
    let before = total();
    set_perf_stats(PerfStatsLevel::EnableCount);
    work();
    set_perf_stats(PerfStatsLevel::Disable);
    *count += total() - before;
}

pub(crate) fn holds_at_least(reader: Reader<'_>, scan: Scan<'_>, rows: u32) -> Result<bool, StoreError> {
    let mut options = ReadOptions::default();
    options.set_max_skippable_internal_keys(rows.into());
    let mut scan = RocksRows::open_with(reader, Scan { reverse: false, ..scan }, options);
    for found in 0..u64::from(rows) {
        if found + scan.tombstones_passed() >= rows.into() {
            break;
        }
        match scan.advance() {
            Err(StoreError::Miss) => return Err(StoreError::Miss),
            Err(_) if scan.has_skipped_too_many() => break,
            Ok(false) => return Ok(found + scan.tombstones_passed() >= rows.into()),
            more => more?,
        };
    }
    Ok(true)
}

/// The scan's keys, unless there are more than `steps_max`, or it meets more hidden rows than that in a row. It reads no blob.
pub(crate) fn few_keys(
    reader: Reader<'_>,
    scan: Scan<'_>,
    steps_max: usize,
) -> Result<Option<Vec<Vec<u8>>>, StoreError> {
    let mut options = ReadOptions::default();
    options.set_allow_unprepared_value(true);
    options.set_max_skippable_internal_keys(steps_max as u64);
    let (mut rows, mut keys) = (RocksRows::open_with(reader, scan, options), Vec::new());
    while keys.len() <= steps_max {
        match rows.advance() {
            Ok(true) => keys.push(rows.key().to_vec()),
            Ok(false) => return Ok(Some(keys)),
            Err(_) if rows.has_skipped_too_many() => break,
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}

impl<'a> RocksRows<'a> {
    pub(crate) fn open(reader: Reader<'a>, scan: Scan<'_>) -> Self {
        Self::open_with(reader, scan, ReadOptions::default())
    }

    /// It reads no blob.
    pub(crate) fn open_keys(reader: Reader<'a>, scan: Scan<'_>) -> Self {
        let mut options = ReadOptions::default();
        options.set_allow_unprepared_value(true);
        Self::open_with(reader, scan, options)
    }

    /// As `open_keys`, for a pass that must not push the blocks in use out of the cache.
    pub(crate) fn open_cold_keys(reader: Reader<'a>, scan: Scan<'_>) -> Self {
        let mut options = ReadOptions::default();
        options.set_allow_unprepared_value(true);
        options.fill_cache(false);
        Self::open_with(reader, scan, options)
    }

    fn open_with(Reader { database, reach, .. }: Reader<'a>, scan: Scan<'_>, mut options: ReadOptions) -> Self {
        options.set_iterate_upper_bound(scan.end);
        if scan.reverse {
            options.set_iterate_lower_bound(scan.start);
        }
        // The filters answer for the prefix of the key sought, which names the document only if that key is a whole
        // version key. Every other scan must ignore them.
        options.set_total_order_seek(!scan.one_document || scan.reverse);

        let mut iterator = database.rocks.raw_iterator_cf_opt(database.family(scan.table), options);
        let (mut tombstones, mut moved) = ((!scan.one_document).then_some(0), Ok(()));
        // An iterator that was never positioned has no rows.
        if scan.start < scan.end {
            let seek = || if scan.reverse { iterator.seek_to_last() } else { iterator.seek(scan.start) };
            moved = reach.read(|| counting_tombstones(&mut tombstones, seek));
        }
        Self { iterator, reverse: scan.reverse, reach, started: false, moved, tombstones }
    }

    fn has_skipped_too_many(&self) -> bool {
        self.iterator.status().is_err_and(|error| error.kind() == ErrorKind::Incomplete)
    }
}

impl Rows for RocksRows<'_> {
    fn advance(&mut self) -> Result<bool, StoreError> {
        if std::mem::replace(&mut self.started, true) && self.moved.is_ok() && self.iterator.valid() {
            let step = || if self.reverse { self.iterator.prev() } else { self.iterator.next() };
            self.moved = self.reach.read(|| counting_tombstones(&mut self.tombstones, step));
        }
        self.moved.clone()?;
        if self.iterator.valid() {
            return Ok(true);
        }
        // A failed checksum looks like the end of the rows until one asks.
        self.iterator.status().map(|()| false).map_err(store_error)
    }

    fn key(&self) -> &[u8] {
        self.iterator.key().expect("`advance` found a row")
    }

    fn value(&self) -> &[u8] {
        self.iterator.value().expect("`advance` found a row")
    }

    fn seek(&mut self, edge: &[u8]) -> bool {
        let seek = || {
            if !self.reverse {
                return self.iterator.seek(edge);
            }
            self.iterator.seek_for_prev(edge);
            if self.iterator.key() == Some(edge) {
                self.iterator.prev();
            }
        };
        // Parts of an iterator remember a failed read.
        let is_sound = self.moved.is_ok();
        if is_sound {
            (self.moved, self.started) = (self.reach.read(|| counting_tombstones(&mut self.tombstones, seek)), false);
        }
        is_sound
    }

    fn tombstones_passed(&self) -> u64 {
        self.tombstones.unwrap_or(0)
    }
}
