//! Keeping files' indexes and filters in memory, for as long as they all fit in half of the block cache.
//!
//! Unpinned, each file that a read consults costs it up to four lookups in the cache. But clients choose the keys, so
//! nothing bounds an index, and the choice must follow the figures. It holds for files that are opened from then on.

use waybill_storage::{StoreError, Table};

use crate::database::Database;
use crate::store_error;

#[derive(Default)]
pub(crate) struct Pinning {
    pins: bool,
}

impl Pinning {
    pub(crate) fn review(&mut self, database: &Database) -> Result<(), StoreError> {
        let cache_bytes = database.figure(Table::Documents, "rocksdb.block-cache-capacity")?;
        let bytes = Table::ALL.into_iter().map(|table| metadata_bytes(database, table)).sum::<Result<u64, _>>()?;
        let pins = (1..cache_bytes / 2).contains(&bytes);
        // RocksDB writes a file of its options at every change.
        if pins != self.pins && !database.background.is_full() {
            let tier = if pins { "kAll" } else { "kNone" };
            let option =
                format!("{{metadata_cache_options={{top_level_index_pinning={tier};partition_pinning={tier};}};}}");
            for family in Table::ALL.map(|table| database.family(table)) {
                database
                    .rocks
                    .set_options_cf(family, &[("block_based_table_factory", &option)])
                    .map_err(store_error)?;
            }
            self.pins = pins;
        }
        Ok(())
    }
}

fn metadata_bytes(database: &Database, table: Table) -> Result<u64, StoreError> {
    let listed = database.rocks.property_value_cf(database.family(table), "rocksdb.aggregated-table-properties");
    let listed = listed.map_err(store_error)?.unwrap_or_default();
    let sizes =
        listed.split("; ").filter(|it| it.starts_with("index block size") || it.starts_with("filter block size"));
    Ok(sizes.filter_map(|size| size.rsplit_once('=')?.1.parse::<u64>().ok()).sum())
}
