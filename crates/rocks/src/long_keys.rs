//! Keeping each file's top-level index small. It is read whole, and long keys that compress well would make it gigabytes.
//!
//! Every file's blocks end only where that keeps its index within a 64th of its rows, and compactions also end files early.
#![allow(unsafe_code)]

use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, Options};

/// Comes after the options of blocks have been set.
pub(crate) fn allow_for_long_keys(options: &mut Options) {
    // SAFETY: the options are alive and borrowed exclusively.
    unsafe { waybill_allow_for_long_keys(options.as_raw_ptr()) }
}

unsafe extern "C" {
    fn waybill_allow_for_long_keys(options: *mut rocksdb_options_t);
}
