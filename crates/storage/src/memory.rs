//! A store in memory, for the simulator and for tests of the cores.

use std::collections::BTreeMap;
use std::ops::Bound;

use waybill_protocol::Timestamp;

use crate::{
    Batch, HORIZON_KEY, Mutation, Rows, Scan, Store, StoreError, Sweeper, Table, VERSION_SUFFIX_BYTES, versions_end,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStore {
    tables: [BTreeMap<Vec<u8>, Vec<u8>>; Table::ALL.len()],
}

impl MemoryStore {
    pub fn apply_entry(&mut self, entry: &[u8]) -> Result<(), StoreError> {
        for mutation in Batch::mutations(entry) {
            match mutation? {
                Mutation::Put { table, key, value } => {
                    drop(self.tables[table as usize].insert(key.into(), value.into()))
                }
                Mutation::Delete { table, key } => drop(self.tables[table as usize].remove(key)),
                Mutation::DeleteRange { table, start, end } => {
                    self.tables[table as usize].retain(|key, _| !(start..end).contains(&key.as_slice()));
                }
                Mutation::DeleteVersions { newest } => {
                    let document = &newest[..newest.len().saturating_sub(VERSION_SUFFIX_BYTES)];
                    let versions = newest.to_vec()..versions_end(document);
                    self.tables[Table::Documents as usize].extract_if(versions, |_, _| true).for_each(drop);
                }
            }
        }
        Ok(())
    }

    /// Drops what a compaction would.
    pub fn compact(&mut self) {
        let horizon = self.tables[Table::Records as usize].get(HORIZON_KEY).and_then(|value| value.first_chunk());
        let horizon = Timestamp(horizon.map_or(0, |bytes| u64::from_be_bytes(*bytes)));
        for table in Table::ALL {
            let mut sweeper = Sweeper::new(table, horizon);
            self.tables[table as usize].retain(|key, value| !sweeper.is_garbage(key, value));
        }
    }
}

struct ShortValues<'a>(Box<dyn Rows + 'a>);

impl Rows for ShortValues<'_> {
    fn advance(&mut self) -> Result<bool, StoreError> {
        self.0.advance()
    }

    fn key(&self) -> &[u8] {
        self.0.key()
    }

    fn value(&self) -> &[u8] {
        Some(self.0.value()).filter(|value| value.len() < 80).unwrap_or_default()
    }
}

impl Store for MemoryStore {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.tables[table as usize].get(key).cloned())
    }

    /// It hides more values than RocksDB does, so that tests meet that case often.
    fn scan_keys<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        Box::new(ShortValues(self.scan(scan)))
    }

    fn scan<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        let bounds = (Bound::Included(scan.start), Bound::Excluded(scan.end.max(scan.start)));
        let rest = self.tables[scan.table as usize].range::<[u8], _>(bounds);
        Box::new(MemoryRows { rest, reverse: scan.reverse, row: (&[], &[]) })
    }
}

struct MemoryRows<'a> {
    rest: std::collections::btree_map::Range<'a, Vec<u8>, Vec<u8>>,
    reverse: bool,
    row: (&'a [u8], &'a [u8]),
}

impl Rows for MemoryRows<'_> {
    fn advance(&mut self) -> Result<bool, StoreError> {
        let next = if self.reverse { self.rest.next_back() } else { self.rest.next() };
        Ok(next.map(|(key, value)| self.row = (key, value)).is_some())
    }

    fn key(&self) -> &[u8] {
        self.row.0
    }

    fn value(&self) -> &[u8] {
        self.row.1
    }
}
