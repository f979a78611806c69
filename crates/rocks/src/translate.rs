//! Log entries, as one RocksDB batch.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rust_rocksdb::WriteBatch;
use waybill_storage::{Batch, Mutation, Rows, Scan, StoreError, Table, versions_end};

use crate::database::Database;
use crate::options::document_of;
use crate::rows::RocksRows;

/// Adds every mutation to `batch`.
pub(crate) fn translate(entries: &[Bytes], database: &Database, batch: &mut WriteBatch) -> Result<(), StoreError> {
    let families = Table::ALL.map(|table| database.family(table));
    let documents = families[Table::Documents as usize];
    // The versions in the batch, which a scan cannot see yet. They are sorted only if some are to be deleted.
    let (mut versions, mut sorted_versions) = (Vec::new(), BTreeSet::new());
    // Most records are replaced or deleted within milliseconds, so only the last state of each is written.
    let mut records = BTreeMap::new();
    for mutation in entries.iter().flat_map(|entry| Batch::mutations(entry)) {
        match mutation? {
            Mutation::Put { table: Table::Records, key, value } => _ = records.insert(key, Some(value)),
            Mutation::Delete { table: Table::Records, key } => _ = records.insert(key, None),
            Mutation::Put { table, key, value } => {
                if table == Table::Documents {
                    versions.push(key);
                }
                batch.put_cf(families[table as usize], key, value);
            }
            Mutation::Delete { table, key } => batch.delete_cf(families[table as usize], key),
            // RocksDB rejects a range that ends before it starts, where our meaning is that it is empty.
            Mutation::DeleteRange { start, end, .. } if start >= end => {}
            Mutation::DeleteRange { table, start, end } => {
                if table == Table::Records {
                    records.retain(|key, _| !(start..end).contains(key));
                }
                batch.delete_range_cf(families[table as usize], start, end);
                // A reverse scan that leaves its own range steps over each unflushed row here, and checks its bound only at a row
                // that the range's deletion does not cover. This gives it one at once.
                let top = [start, &[u8::MAX; 16]].concat();
                if top.as_slice() < end {
                    batch.delete_cf(families[table as usize], top);
                }
            }
            Mutation::DeleteVersions { newest } => {
                let end = &versions_end(document_of(newest))[..];
                sorted_versions.extend(versions.drain(..));
                for key in sorted_versions.range(newest..).take_while(|key| **key < end) {
                    batch.delete_cf(documents, key);
                }
                let scan = Scan { table: Table::Documents, start: newest, end, reverse: false, one_document: true };
                let mut stored = RocksRows::open(database.reader(), scan);
                while stored.advance()? {
                    batch.delete_cf(documents, stored.key());
                }
            }
        }
    }
    for (key, value) in &records {
        match value {
            Some(value) => batch.put_cf(families[Table::Records as usize], key, value),
            None => batch.delete_cf(families[Table::Records as usize], key),
        }
    }
    Ok(())
}
