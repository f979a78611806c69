//! Log entries, as one RocksDB batch.

use bytes::Bytes;
use rust_rocksdb::{ColumnFamily, WriteBatch};
use waybill_storage::{Batch, Mutation, StoreError, Table, VersionKind, split_version};

use crate::database::Database;
use crate::removal::Removals;

/// Adds every mutation to `batch`.
pub(crate) fn translate(entries: &[Bytes], database: &Database, batch: &mut WriteBatch) -> Result<(), StoreError> {
    let families = Table::ALL.map(|table| database.family(table));
    let documents = families[Table::Documents as usize];
    let mut removals = Removals::default();
    let mut unsorted = Table::ALL.map(|_| Vec::new());
    for mutation in entries.iter().flat_map(|entry| Batch::mutations(entry)) {
        match mutation? {
            Mutation::Put { table, key, value } => {
                if table == Table::Documents {
                    removals.note_version(key);
                    if let Some((_, time, VersionKind::Delta)) = split_version(key) {
                        database.background.note_foldable(time);
                    }
                }
                unsorted[table as usize].push((key, Some(value)));
            }
            Mutation::Delete { table, key } => unsorted[table as usize].push((key, None)),
            // RocksDB rejects a range that ends before it starts, where our meaning is that it is empty.
            Mutation::DeleteRange { start, end, .. } if start >= end => {}
            Mutation::DeleteRange { table, start, end } => {
                add_in_order(&mut unsorted[table as usize], families[table as usize], batch);
                batch.delete_range_cf(families[table as usize], start, end);
                // A reverse scan that leaves its own range steps over each unflushed row here, and checks its bound only at a row
                // that the range's deletion does not cover. This gives it one at once.
                let top = [start, &[u8::MAX; 16]].concat();
                if top.as_slice() < end {
                    batch.delete_cf(families[table as usize], top);
                }
            }
            Mutation::DeleteVersions { newest } => {
                add_in_order(&mut unsorted[Table::Documents as usize], documents, batch);
                removals.add(database, newest, batch)?;
            }
        }
    }
    unsorted.iter_mut().zip(families).for_each(|(rows, family)| add_in_order(rows, family, batch));
    Ok(())
}

/// Each insertion then follows much the same path through the memtable as the one before. Many rows are replaced within
/// milliseconds, and only the last state of each is written.
fn add_in_order(rows: &mut Vec<(&[u8], Option<&[u8]>)>, family: &ColumnFamily, batch: &mut WriteBatch) {
    rows.sort_by_key(|&(key, _)| key);
    for states in rows.chunk_by(|one, other| one.0 == other.0) {
        match states[states.len() - 1] {
            (key, Some(value)) => batch.put_cf(family, key, value),
            (key, None) => batch.delete_cf(family, key),
        }
    }
    rows.clear();
}
