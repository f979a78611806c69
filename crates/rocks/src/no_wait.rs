//! Reads that fail instead of waiting for the disk, by Linux's `RWF_NOWAIT`.
#![allow(unsafe_code)]

use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, Options};
use waybill_storage::StoreError;

#[derive(Clone, Copy)]
pub(crate) enum Reach {
    Memory,
    Disk,
}

impl Reach {
    /// RocksDB takes a miss for a failed read, and gets past some of those. Its result is not trusted after one.
    pub(crate) fn read<T>(self, read: impl FnOnce() -> T) -> Result<T, StoreError> {
        let Self::Memory = self else { return Ok(read()) };
        waybill_forbid_waiting();
        let result = read();
        if waybill_allow_waiting() { Err(StoreError::Miss) } else { Ok(result) }
    }
}

/// For work that reads documents in the order of their keys, if `is_sequential`. It changes only what the kernel caches.
pub fn reading_ahead<T>(is_sequential: bool, work: impl FnOnce() -> T) -> T {
    waybill_set_reading_ahead(is_sequential);
    let result = work();
    waybill_set_reading_ahead(false);
    result
}

/// Whether this thread is within a read that has missed. What RocksDB then logs as a failure is none.
pub(crate) fn is_after_miss() -> bool {
    waybill_is_after_miss()
}

/// Without this, `Reach::Memory` waits like any read.
pub(crate) fn use_own_files(options: &mut Options) {
    // SAFETY: the options are alive and borrowed exclusively, and the environment that they are given is never freed.
    unsafe { waybill_use_own_files(options.as_raw_ptr()) }
}

unsafe extern "C" {
    fn waybill_use_own_files(options: *mut rocksdb_options_t);
    safe fn waybill_set_reading_ahead(is_on: bool);
    safe fn waybill_forbid_waiting();
    safe fn waybill_is_after_miss() -> bool;
    safe fn waybill_allow_waiting() -> bool;
}
