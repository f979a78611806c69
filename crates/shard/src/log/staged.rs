//! The overlay's rows, which any thread may read while the primary's own goes on writing.
//!
//! Invariant: a row leaves only once the store has it. So a reader that looks here first, and in the store afterwards,
//! misses nothing that was staged before it began. Nobody holds a table's lock while reading the store.

use std::collections::{BTreeMap, btree_map};
use std::ops::{Bound, Deref};

use bytes::Bytes;
use parking_lot::RwLock;
use smallvec::SmallVec;
use waybill_storage::{Scan, Table};

use crate::log::dead_runs::DeadRuns;
use crate::log::overlay::{EntryNumber, Secrecy};

#[derive(Default)]
pub(crate) struct StagedRows([RwLock<StagedTable>; Table::ALL.len()]);

/// Most lie within the tree's nodes, so that a search follows no pointer for each comparison.
pub(super) type RowKey = SmallVec<[u8; 56]>;

/// Counts the writes to one table.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Sequence(u64);

#[derive(Default)]
struct StagedTable {
    rows: BTreeMap<RowKey, (Row, Sequence)>,
    /// Kept here, where no write can pass them by.
    dead_runs: DeadRuns,
    written: Sequence,
    /// The latest write that has left for the store.
    applied: Sequence,
}

#[derive(Clone)]
pub(super) struct Row {
    pub(super) value: Option<RowValue>,
    pub(super) written_in: EntryNumber,
    pub(super) secrecy: Secrecy,
}

#[derive(Clone)]
pub(super) enum RowValue {
    /// As an index entry's is: so many of these bytes.
    Short(u8, [u8; SHORT_BYTES_MAX]),
    Shared(Bytes),
}

const SHORT_BYTES_MAX: usize = 23;
/// Seeking one row costs about as much as passing this many.
const ROWS_PER_SEEK: usize = 4;

impl StagedRows {
    pub(super) fn insert(&self, table: Table, key: RowKey, row: Row) {
        let staged = &mut *self.0[table as usize].write();
        staged.written.0 += 1;
        staged.dead_runs.cut_at(table, &key);
        staged.rows.insert(key, (row, staged.written));
    }

    /// Removes what the entries up to `applied` have written, which is all under these `keys`, unless a later one has
    /// written it again.
    pub(super) fn remove<'a>(
        &self,
        table: Table,
        keys: impl Iterator<Item = &'a RowKey> + Clone,
        applied: EntryNumber,
    ) {
        let count = keys.clone().count();
        if count == 0 {
            return;
        }
        let StagedTable { rows, applied: latest_removed, .. } = &mut *self.0[table as usize].write();
        let mut stays = |(row, sequence): &(Row, Sequence)| {
            if row.written_in <= applied {
                *latest_removed = (*latest_removed).max(*sequence);
            }
            row.written_in > applied
        };
        if count * ROWS_PER_SEEK >= rows.len() {
            *rows = std::mem::take(rows).into_iter().filter(|(_, row)| stays(row)).collect();
            return;
        }
        for key in keys {
            if let btree_map::Entry::Occupied(row) = rows.entry(RowKey::from_slice(key))
                && !stays(row.get())
            {
                row.remove();
            }
        }
    }

    pub(super) fn get(&self, table: Table, key: &[u8]) -> Option<Row> {
        self.0[table as usize].read().rows.get(key).map(|(row, _)| row.clone())
    }

    /// The first rows that a scan would meet, and the latest write that is no longer here.
    pub(super) fn copy(&self, scan: Scan<'_>, rows_max: usize) -> (Vec<(RowKey, Row)>, Sequence) {
        let staged = self.0[scan.table as usize].read();
        let mut rows = staged.range(scan);
        let rows = std::iter::from_fn(|| if scan.reverse { rows.next_back() } else { rows.next() });
        (rows.take(rows_max).map(|(key, (row, _))| (RowKey::from_slice(key), row.clone())).collect(), staged.applied)
    }

    pub(crate) fn sequence(&self, table: Table) -> Sequence {
        self.0[table as usize].read().written
    }

    /// Whether what was read of this range after `since` is sure to be its latest state.
    pub(crate) fn is_unchanged(&self, range: Scan<'_>, since: Sequence) -> bool {
        self.0[range.table as usize].read().is_unchanged(range, since)
    }

    pub(super) fn dead_runs<T>(&self, table: Table, look: impl FnOnce(&DeadRuns) -> T) -> T {
        look(&self.0[table as usize].read().dead_runs)
    }

    /// `change` is told whether the range `is_unchanged`, and no write comes in between.
    pub(super) fn change_dead_runs(&self, range: Scan<'_>, since: Sequence, change: impl FnOnce(&mut DeadRuns, bool)) {
        let mut staged = self.0[range.table as usize].write();
        let is_unchanged = staged.is_unchanged(range, since);
        change(&mut staged.dead_runs, is_unchanged);
    }
}

impl StagedTable {
    fn range(&self, Scan { start, end, .. }: Scan<'_>) -> btree_map::Range<'_, RowKey, (Row, Sequence)> {
        self.rows.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end.max(start))))
    }

    fn is_unchanged(&self, range: Scan<'_>, since: Sequence) -> bool {
        self.written == since || self.applied <= since && self.range(range).all(|(_, &(_, sequence))| sequence <= since)
    }
}

impl Row {
    pub(super) fn reveal_after(&self) -> EntryNumber {
        match self.secrecy {
            Secrecy::UntilCommitted => self.written_in,
            Secrecy::Decided => EntryNumber::NONE,
        }
    }
}

impl RowValue {
    pub(super) fn copy_of(value: &[u8]) -> Self {
        let mut short = [0; SHORT_BYTES_MAX];
        let Some(used) = short.get_mut(..value.len()) else { return Self::Shared(Bytes::copy_from_slice(value)) };
        used.copy_from_slice(value);
        Self::Short(value.len() as u8, short)
    }
}

impl Deref for RowValue {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Short(length, bytes) => &bytes[..usize::from(*length)],
            Self::Shared(bytes) => bytes,
        }
    }
}
