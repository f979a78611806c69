//! Keeping each file's top-level index within 16 MiB. It is read whole, and long keys that compress well would make it gigabytes.
#![allow(unsafe_code)]

use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, Options};

pub(crate) fn cut_files_at_long_keys(options: &mut Options) {
    // SAFETY: the options are alive and borrowed exclusively.
    unsafe { waybill_cut_at_long_keys(options.as_raw_ptr()) }
}

unsafe extern "C" {
    fn waybill_cut_at_long_keys(options: *mut rocksdb_options_t);
}
