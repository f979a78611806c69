//! Scans, on RocksDB's iterators.

use rust_rocksdb::{ColumnFamily, DB, DBRawIterator, ReadOptions};
use waybill_storage::{Rows, Scan, StoreError};

use crate::store_error;

pub(crate) struct RocksRows<'a> {
    iterator: DBRawIterator<'a>,
    reverse: bool,
    /// Whether `advance` has reported the row that the first seek found.
    started: bool,
}

impl<'a> RocksRows<'a> {
    pub(crate) fn open(database: &'a DB, family: &ColumnFamily, scan: Scan<'_>) -> Self {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(scan.end);
        if scan.reverse {
            options.set_iterate_lower_bound(scan.start);
        }
        // The filters answer for the prefix of the key sought, which names the document only if that key is a whole
        // version key. Every other scan must ignore them.
        options.set_total_order_seek(!scan.one_document || scan.reverse);

        let mut iterator = database.raw_iterator_cf_opt(family, options);
        // An iterator that was never positioned has no rows.
        if scan.start < scan.end {
            if scan.reverse { iterator.seek_to_last() } else { iterator.seek(scan.start) }
        }
        Self { iterator, reverse: scan.reverse, started: false }
    }
}

impl Rows for RocksRows<'_> {
    fn advance(&mut self) -> Result<bool, StoreError> {
        if std::mem::replace(&mut self.started, true) && self.iterator.valid() {
            if self.reverse { self.iterator.prev() } else { self.iterator.next() }
        }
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
}
