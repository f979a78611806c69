//! A disk quota, staged by taking the place of the C library's `write`. That is why it is a program of its own.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use waybill_protocol::{LogIndex, Term};
use waybill_rocks::{Budget, RocksStore};
use waybill_storage::{Batch, LogPosition, Mutation, ReplicaStore, StoreError, Table};

static IS_OVER_QUOTA: AtomicBool = AtomicBool::new(false);

unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(file: c_int, bytes: *const c_void, length: usize) -> isize {
    // SAFETY: the caller lends an open file, and that many bytes.
    let (borrowed, bytes) = unsafe { (BorrowedFd::borrow_raw(file), std::slice::from_raw_parts(bytes.cast(), length)) };
    let is_refused = file > 2 && IS_OVER_QUOTA.load(Ordering::Relaxed);
    let written = if is_refused { Err(Errno::DQUOT) } else { rustix::io::write(borrowed, bytes) };
    written.map(|written| written as isize).unwrap_or_else(|error| {
        // SAFETY: it is this thread's own.
        unsafe { *__errno_location() = error.raw_os_error() };
        -1
    })
}

fn apply_next(store: &mut RocksStore) -> Result<(), StoreError> {
    let index = store.applied()?.index.0 + 1;
    let mut batch = Batch::default();
    batch.push(Mutation::Put { table: Table::Records, key: &index.to_be_bytes(), value: &[7; 10_000] });
    store.start_apply(vec![batch.into_entry()], LogPosition { term: Term(1), index: LogIndex(index) });
    loop {
        match store.finish_apply() {
            Some(result) => return result,
            None => std::thread::yield_now(),
        }
    }
}

#[test]
fn a_store_resumes_after_a_quota_as_after_a_full_disk() {
    let directory = tempfile::tempdir().unwrap();
    let budget = Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 256 << 10 };
    let mut store = RocksStore::open(directory.path(), budget).unwrap();
    IS_OVER_QUOTA.store(true, Ordering::Relaxed);
    let refused = (0..5000).find_map(|_| apply_next(&mut store).err());
    assert!(matches!(refused, Some(StoreError::Full)), "{refused:?}");
    let applied = store.applied().unwrap().index;

    IS_OVER_QUOTA.store(false, Ordering::Relaxed);
    let started = Instant::now();
    while store.persisted().unwrap() <= applied {
        let outcome = apply_next(&mut store);
        assert!(matches!(outcome, Ok(()) | Err(StoreError::Full)), "{outcome:?}");
        assert!(started.elapsed() < Duration::from_secs(60), "it has not resumed");
        std::thread::sleep(Duration::from_millis(2));
    }
}
