//! Getting back the space of a dropped collection, or of expired changes.
#![allow(unsafe_code)]

use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, Options};

/// A file with a range tombstone is compacted at once, and so is each that the tombstone goes to, down to the last level.
pub(crate) fn compact_dropped_ranges(options: &mut Options) {
    // SAFETY: the options are alive, and borrowed exclusively.
    unsafe { waybill_compact_dropped_ranges(options.as_raw_ptr()) }
}

unsafe extern "C" {
    fn waybill_compact_dropped_ranges(options: *mut rocksdb_options_t);
}
