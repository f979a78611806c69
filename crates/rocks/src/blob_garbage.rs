//! Getting back the space of documents that have been deleted, replaced or moved away.
//!
//! RocksDB compacts by the size of key files, in which a blob and its tombstone are a few bytes each. So it may never bring the
//! two together, which makes the blob garbage. And a blob file goes only once its live blobs have been moved out.
//!
//! Left to itself it would move those of the oldest files at every compaction, whether or not that frees anything. Each move is
//! a random read of data that nobody has used for a long time, and a larger store has more of them to move.

use rust_rocksdb::properties;
use waybill_storage::{StoreError, Table};

use crate::database::Database;
use crate::options::family_name;
use crate::{io_error, store_error};

/// Collection begins when one byte of the blob files in this many is garbage, and ends at half as much.
const BYTES_PER_GARBAGE_BYTE: u64 = 10;
/// Likewise for compactions that are started to collect. Each byte that they free costs four or more that are moved.
const BYTES_PER_GARBAGE_BYTE_TO_FORCE: u64 = 5;
/// At most one file in this many is collected at a time, and one byte, which bounds the room that is needed meanwhile.
const FILES_PER_COLLECTED_FILE: u64 = 10;
/// Tombstones are sent down to the last level when one row in this many is one.
const ROWS_PER_TOMBSTONE: u64 = 10;
const LAST_LEVEL: i32 = 6;
/// A file this old is compacted into the next level. A few tombstones may stand for large documents.
pub(crate) const USUAL_TTL_S: u64 = 60 * 60;

#[derive(Default)]
pub(crate) struct BlobGarbage {
    plan: Plan,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Plan {
    sinks_tombstones: bool,
    /// Compactions move the live blobs that they meet in the oldest of this many files.
    collects_one_in: Option<u64>,
    /// They are started for that, however little of the garbage is in those files. Its turn comes only after theirs.
    is_forced: bool,
}

impl BlobGarbage {
    pub(crate) fn review(&mut self, database: &Database) -> Result<(), StoreError> {
        let plan = self.next_plan(database)?;
        // RocksDB looks at files' ages only when something changes, and the newest may then have been too young.
        let is_idle =
            || database.rocks.property_int_value(properties::NUM_RUNNING_COMPACTIONS).is_ok_and(|it| it == Some(0));
        // It writes a file of its options at every change.
        if (plan != self.plan || plan.sinks_tombstones && is_idle()) && !database.background.is_full() {
            let options = plan.options();
            let options = options.each_ref().map(|(name, value)| (*name, value.as_str()));
            database.rocks.set_options_cf(database.family(Table::Documents), &options).map_err(store_error)?;
            self.plan = plan;
        }
        Ok(())
    }

    fn next_plan(&self, database: &Database) -> Result<Plan, StoreError> {
        let figure = |name| database.figure(Table::Documents, name);
        let (all, garbage) = (figure("rocksdb.live-blob-file-size")?, figure("rocksdb.live-blob-file-garbage-size")?);
        let exceeds = |bytes_per_byte: u64, has_begun| garbage * bytes_per_byte > if has_begun { all / 2 } else { all };
        let Plan { collects_one_in, is_forced, .. } = self.plan;
        let sinks_tombstones = has_many_tombstones(database)?;
        if !exceeds(BYTES_PER_GARBAGE_BYTE, collects_one_in.is_some()) {
            return Ok(Plan { sinks_tombstones, ..Plan::default() });
        }
        // Once it has begun, the copy may have taken its half already.
        let room = database.free_bytes() / if is_forced { 1 } else { 2 };
        let sizes = blob_file_sizes(database)?;
        let has_room = sizes.first().is_some_and(|&oldest| oldest < room);
        Ok(Plan {
            sinks_tombstones,
            collects_one_in: Some(one_in(&sizes, room.min(all / FILES_PER_COLLECTED_FILE))),
            is_forced: exceeds(BYTES_PER_GARBAGE_BYTE_TO_FORCE, is_forced) && has_room,
        })
    }
}

/// The share of the files that comes to at most `bytes`, or else to the oldest alone. RocksDB goes by their number, but a
/// quiet member's flushes are thousands of times smaller than a busy one's.
fn one_in(sizes: &[u64], bytes: u64) -> u64 {
    let totals = sizes.iter().scan(0, |total, size| {
        *total += size;
        Some(*total)
    });
    let (files, fitting) = (sizes.len().max(1) as u64, totals.take_while(|&total| total <= bytes).count().max(1));
    files.div_ceil(fitting as u64).max(FILES_PER_COLLECTED_FILE).min(files)
}

/// Oldest first.
fn blob_file_sizes(database: &Database) -> Result<Vec<u64>, StoreError> {
    let mut files = Vec::new();
    for entry in std::fs::read_dir(database.rocks.path()).map_err(io_error)? {
        let entry = entry.map_err(io_error)?;
        let number = entry.file_name().to_str().and_then(|name| name.strip_suffix(".blob")?.parse::<u64>().ok());
        // A compaction may have just done away with it.
        files.extend(number.and_then(|number| Some((number, entry.metadata().ok()?.len()))));
    }
    files.sort_unstable();
    Ok(files.into_iter().map(|(_, size)| size).collect())
}

impl Plan {
    fn options(self) -> [(&'static str, String); 4] {
        // RocksDB rounds the number of files down.
        let cutoff = (1.001 / self.collects_one_in.unwrap_or(FILES_PER_COLLECTED_FILE) as f64).min(1.0);
        [
            ("ttl", if self.sinks_tombstones { 1 } else { USUAL_TTL_S }.to_string()),
            ("enable_blob_garbage_collection", self.collects_one_in.is_some().to_string()),
            ("blob_garbage_collection_age_cutoff", cutoff.to_string()),
            // Files that are half garbage are cheap enough to collect in any case.
            ("blob_garbage_collection_force_threshold", if self.is_forced { 0.0 } else { 0.5 }.to_string()),
        ]
    }
}

/// Those in the last level hide nothing.
fn has_many_tombstones(database: &Database) -> Result<bool, StoreError> {
    let mut files = database.rocks.live_files().map_err(store_error)?;
    files.retain(|file| file.column_family_name == family_name(Table::Documents));
    let tombstones: u64 = files.iter().filter(|file| file.level < LAST_LEVEL).map(|file| file.num_deletions).sum();
    Ok(tombstones * ROWS_PER_TOMBSTONE > files.iter().map(|file| file.num_entries).sum())
}
