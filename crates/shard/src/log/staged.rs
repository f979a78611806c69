//! The overlay's rows, which any thread may read while the primary's own goes on writing.
//!
//! Invariant: a row leaves only once the store has it. So a reader that looks here first, and in the store afterwards,
//! misses nothing that was staged before it began. Nobody holds a table's lock while reading the store.

use std::collections::{BTreeMap, VecDeque, btree_map};
use std::ops::{Bound, Deref};

use bytes::Bytes;
use parking_lot::RwLock;
use smallvec::SmallVec;
use waybill_storage::{Scan, Table};

use crate::log::dead_runs::DeadRuns;
use crate::log::overlay::{EntryNumber, Secrecy};
use crate::log::recent_rows::RecentRows;

#[derive(Default)]
pub(crate) struct StagedRows([RwLock<StagedTable>; Table::ALL.len()]);

/// Most lie within the tree's nodes, so that a search follows no pointer for each comparison.
pub(super) type RowKey = SmallVec<[u8; 56]>;

/// Counts the writes to one table.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Sequence(u64);

#[derive(Default)]
struct StagedTable {
    recent: RecentRows,
    /// Rows come here only when `recent` has too many to search, and each is older than all that are there.
    sorted: BTreeMap<RowKey, (Row, Sequence)>,
    /// The keys that have been put in `sorted`, in the order in which they are due to leave.
    sorted_keys: VecDeque<(EntryNumber, RowKey)>,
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
    pub(super) fn insert(&self, table: Table, key: &[u8], row: Row) {
        let staged = &mut *self.0[table as usize].write();
        staged.written.0 += 1;
        staged.dead_runs.cut_at(table, key);
        if staged.recent.is_worth_sorting() {
            for (key, older, sequence) in staged.recent.take_through(row.written_in) {
                staged.sorted_keys.push_back((older.written_in, key.clone()));
                staged.sorted.insert(key, (older, sequence));
            }
        }
        staged.recent.push(key, row, staged.written);
    }

    /// Removes what the entries up to `applied` have written.
    pub(super) fn remove_through(&self, applied: EntryNumber) {
        self.0.iter().for_each(|staged| staged.write().remove_through(applied));
    }

    pub(super) fn get(&self, table: Table, key: &[u8]) -> Option<Row> {
        let staged = self.0[table as usize].read();
        let recent = staged.recent.between(key, key, Sequence::default()).first().map(|&(_, row)| row);
        recent.or_else(|| Some(&staged.sorted.get(key)?.0)).cloned()
    }

    /// The first rows that a scan would meet, and the latest write that is no longer here.
    pub(super) fn copy(&self, scan: Scan<'_>, rows_max: usize) -> (Vec<(RowKey, Row)>, Sequence) {
        let staged = self.0[scan.table as usize].read();
        let (mut rows, mut sorted) = (staged.recent_in(scan, Sequence::default()), staged.sorted_in(scan));
        let sorted = std::iter::from_fn(|| if scan.reverse { sorted.next_back() } else { sorted.next() });
        rows.extend(sorted.take(rows_max).map(|(key, (row, _))| (key, row)));
        // The sort is stable, so each key's newest row stays first.
        rows.sort_by(|(one, _), (other, _)| if scan.reverse { other.cmp(one) } else { one.cmp(other) });
        rows.dedup_by_key(|(key, _)| *key);
        let copies = rows.into_iter().take(rows_max).map(|(key, row)| (RowKey::from_slice(key), row.clone()));
        (copies.collect(), staged.applied)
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

impl Sequence {
    /// How many writes there are from that one through this.
    pub(super) fn count_from(self, first: Self) -> usize {
        (self.0 + 1).saturating_sub(first.0) as usize
    }
}

impl StagedTable {
    fn recent_in(&self, Scan { start, end, .. }: Scan<'_>, since: Sequence) -> Vec<(&RowKey, &Row)> {
        let mut rows = self.recent.between(start, end, since);
        rows.retain(|(key, _)| key[..] != *end);
        rows
    }

    fn sorted_in(&self, Scan { start, end, .. }: Scan<'_>) -> btree_map::Range<'_, RowKey, (Row, Sequence)> {
        self.sorted.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end.max(start))))
    }

    fn is_unchanged(&self, range: Scan<'_>, since: Sequence) -> bool {
        self.written == since
            || self.applied <= since
                && self.recent_in(range, since).is_empty()
                && self.sorted_in(range).all(|(_, &(_, sequence))| sequence <= since)
    }

    fn remove_through(&mut self, entry: EntryNumber) {
        let Self { recent, sorted, sorted_keys, applied, .. } = self;
        *applied = recent.take_through(entry).last().map_or(*applied, |(.., sequence)| sequence);
        let mut stays = |(row, sequence): &(Row, Sequence)| {
            if row.written_in <= entry {
                *applied = (*applied).max(*sequence);
            }
            row.written_in > entry
        };
        let keys = sorted_keys.drain(..sorted_keys.partition_point(|&(written_in, _)| written_in <= entry));
        if keys.len() * ROWS_PER_SEEK >= sorted.len() {
            *sorted = std::mem::take(sorted).into_iter().filter(|(_, row)| stays(row)).collect();
            drop(keys);
            return sorted_keys.shrink_to_fit();
        }
        for (_, key) in keys {
            if let btree_map::Entry::Occupied(row) = sorted.entry(key)
                && !stays(row.get())
            {
                row.remove();
            }
        }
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

#[test]
fn rows_are_found_as_in_one_tree_whether_or_not_they_have_been_sorted() {
    use rand::{Rng, SeedableRng};

    let mut random = rand::rngs::SmallRng::seed_from_u64(65);
    // Keys that begin alike are sorted soon, and a long wait for the store has any sorted.
    for (prefix_bytes, writes_per_apply) in [(0, 40), (0, 5000), (15, 300), (40, 300)] {
        let (staged, mut model, mut applied) = (StagedRows::default(), BTreeMap::new(), 0);
        for write in 1..=8000_u64 {
            let mut draw = || {
                let ending = &random.random_range(0..4000_u16).to_le_bytes()[..random.random_range(1..=2)];
                [&vec![7; prefix_bytes], ending].concat()
            };
            let (key, [start, end], written_in) = (draw(), [draw(), draw()], EntryNumber(write / 10 + 1));
            let value = Some(RowValue::copy_of(&write.to_be_bytes()));
            staged.insert(Table::Records, &key, Row { value, written_in, secrecy: Secrecy::Decided });
            model.insert(key, write);
            if write % writes_per_apply == 0 {
                applied = random.random_range(applied..written_in.0);
                staged.remove_through(EntryNumber(applied));
                model.retain(|_, write| *write / 10 + 1 > applied);
            }
            let write_of = |row: Row| u64::from_be_bytes(row.value.unwrap()[..].try_into().unwrap());
            assert_eq!(staged.get(Table::Records, &start).map(write_of), model.get(&start).copied());
            if writes_per_apply > 1000 && write % 1000 > 0 {
                continue;
            }
            let (table, reverse) = (Table::Records, random.random());
            let scan = Scan { table, start: &start, end: &end, reverse, one_document: false };
            let mut within = model.range(start.clone()..end.clone().max(start.clone()));
            let since = write.saturating_sub(random.random_range(0..20)).max(applied * 10);
            assert_eq!(staged.is_unchanged(scan, Sequence(since)), within.clone().all(|(_, write)| *write <= since));
            let expected = std::iter::from_fn(|| if reverse { within.next_back() } else { within.next() });
            let copied = staged.copy(scan, 8).0.into_iter().map(|(key, row)| (key.to_vec(), write_of(row)));
            assert!(copied.eq(expected.take(8).map(|(key, write)| (key.clone(), *write))));
        }
    }
}
