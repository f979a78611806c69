//! Reading one database, from any thread.

use rust_rocksdb::{Range, SizeApproximationFlags as Sizes};
use waybill_storage::{Rows, Scan, Store, StoreError, Table};

use crate::database::Database;
use crate::no_wait::Reach;
use crate::rows::{self, RocksRows};
use crate::store_error;
use crate::versions::Versions;

#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub database: &'a Database,
    pub reach: Reach,
    /// Only on the threads that serve requests.
    pub versions: Option<&'a Versions>,
}

impl Store for Reader<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.reach.read(|| self.database.rocks.get_cf(self.database.family(table), key))?.map_err(store_error)
    }

    fn scan<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        match self.versions.filter(|_| scan.one_document && !scan.reverse) {
            Some(versions) => Box::new(versions.scan(self.reach, scan)),
            None => Box::new(RocksRows::open(*self, scan)),
        }
    }

    fn cached(&self) -> Option<Box<dyn Store + '_>> {
        Some(Box::new(Self { reach: Reach::Memory, ..*self }))
    }

    fn scan_keys<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        Box::new(RocksRows::open_keys(*self, scan))
    }

    fn holds_at_least(&self, scan: Scan<'_>, rows: u32) -> Result<bool, StoreError> {
        rows::holds_at_least(*self, scan, rows)
    }

    fn estimate_bytes(&self, scan: Scan<'_>) -> Result<u64, StoreError> {
        let (family, range) = (self.database.family(scan.table), [Range::new(scan.start, scan.end)]);
        let all = Sizes::INCLUDE_MEMTABLE | Sizes::INCLUDE_FILES | Sizes::INCLUDE_BLOB_FILES;
        let sizes = self.database.rocks.get_approximate_sizes_cf_with_flags(family, all, &range);
        Ok(sizes.map_err(store_error)?.into_iter().sum())
    }
}
