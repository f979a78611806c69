//! When compactions move live blobs out of old files.
//!
//! RocksDB would move those of the oldest files at every compaction, whether or not that frees anything. Each move is a
//! random read of data that nobody has used for a long time, and a larger store has more of them to move.

use waybill_storage::{StoreError, Table};

use crate::database::Database;
use crate::store_error;

/// Collection begins when one byte of the blob files in this many is garbage, and ends at half as much.
const BYTES_PER_GARBAGE_BYTE: u64 = 10;

#[derive(Default)]
pub(crate) struct BlobGarbage {
    is_collected: bool,
}

impl BlobGarbage {
    pub(crate) fn review(&mut self, database: &Database) -> Result<(), StoreError> {
        let documents = database.family(Table::Documents);
        let bytes = |property| database.rocks.property_int_value_cf(documents, property).map_err(store_error);
        let all = bytes("rocksdb.live-blob-file-size")?.unwrap_or(0);
        let garbage = bytes("rocksdb.live-blob-file-garbage-size")?.unwrap_or(0);
        let is_worthwhile = garbage * BYTES_PER_GARBAGE_BYTE > if self.is_collected { all / 2 } else { all };
        // RocksDB writes a file of its options at every change.
        if is_worthwhile != self.is_collected && !database.background.is_full() {
            let option = ("enable_blob_garbage_collection", if is_worthwhile { "true" } else { "false" });
            database.rocks.set_options_cf(documents, &[option]).map_err(store_error)?;
            self.is_collected = is_worthwhile;
        }
        Ok(())
    }
}
