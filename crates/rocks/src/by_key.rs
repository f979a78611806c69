//! A compaction filter that is shown keys alone, so that compactions leave blob files unread.
#![allow(unsafe_code)]

use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::compaction_filter_factory::CompactionFilterFactory;
use rust_rocksdb::{AsRawPtr, Options};

/// The filters get an empty value for every row, and may only keep or remove it.
pub(crate) fn set_filter_by_key(options: &mut Options, factory: impl CompactionFilterFactory + Send + Sync + 'static) {
    options.set_compaction_filter_factory(factory);
    // SAFETY: the options are alive, borrowed exclusively, and hold a factory.
    unsafe { waybill_filter_by_key(options.as_raw_ptr()) }
}

unsafe extern "C" {
    fn waybill_filter_by_key(options: *mut rocksdb_options_t);
}
