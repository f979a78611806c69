//! A disk quota, staged by taking the place of the C library's `write`, `rename` and `fdatasync`. That is why it is a program of its own.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use waybill_protocol::{LogIndex, Term};
use waybill_rocks::{Budget, RocksStore};
use waybill_storage::{Batch, CheckpointFile, LogPosition, Mutation, ReplicaStore, StoreError, Table};

static IS_OVER_QUOTA: AtomicBool = AtomicBool::new(false);
/// The quota is the whole program's, so the tests take turns.
static TURN: Mutex<()> = Mutex::new(());

thread_local! {
    /// How many more of this thread's renames succeed before one is refused.
    static RENAMES_LEFT: Cell<Option<u32>> = const { Cell::new(None) };
    static FAILS_NEXT_SYNC: Cell<bool> = const { Cell::new(false) };
}

unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(file: c_int, bytes: *const c_void, length: usize) -> isize {
    // SAFETY: the caller lends an open file, and that many bytes.
    let (borrowed, bytes) = unsafe { (BorrowedFd::borrow_raw(file), std::slice::from_raw_parts(bytes.cast(), length)) };
    let is_refused = file > 2 && IS_OVER_QUOTA.load(Ordering::Relaxed);
    let written = if is_refused { Err(Errno::DQUOT) } else { rustix::io::write(borrowed, bytes) };
    written.map_or_else(|error| fail(error) as isize, |written| written as isize)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn rename(from: *const c_char, to: *const c_char) -> c_int {
    // SAFETY: the caller lends two strings.
    let (from, to) = unsafe { (CStr::from_ptr(from), CStr::from_ptr(to)) };
    let left = RENAMES_LEFT.replace(RENAMES_LEFT.get().and_then(|left| left.checked_sub(1)));
    let renamed = if left == Some(0) { Err(Errno::DQUOT) } else { rustix::fs::rename(from, to) };
    renamed.map_or_else(fail, |()| 0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fdatasync(file: c_int) -> c_int {
    // SAFETY: the caller lends an open file.
    let file = unsafe { BorrowedFd::borrow_raw(file) };
    let synced = if FAILS_NEXT_SYNC.take() { Err(Errno::DQUOT) } else { rustix::fs::fdatasync(file) };
    synced.map_or_else(fail, |()| 0)
}

fn fail(error: Errno) -> c_int {
    // SAFETY: it is this thread's own.
    unsafe { *__errno_location() = error.raw_os_error() };
    -1
}

fn open(directory: &Path) -> RocksStore {
    RocksStore::open(directory, Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 256 << 10 }).unwrap()
}

fn apply_next(store: &mut RocksStore) -> Result<(), StoreError> {
    apply(store, store.applied()?.index.0 + 1)
}

fn apply(store: &mut RocksStore, index: u64) -> Result<(), StoreError> {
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
    let _turn = TURN.lock();
    let directory = tempfile::tempdir().unwrap();
    let mut store = open(directory.path());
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

fn stage_copy(source: &mut RocksStore, target: &mut RocksStore) -> Vec<CheckpointFile> {
    let files = std::iter::repeat_with(|| source.checkpoint().unwrap()).flatten().next().unwrap();
    for file in &files {
        let bytes = source.read_checkpoint(&file.name, 0, file.size_bytes as usize).unwrap();
        target.write_staged(&file.name, 0, &bytes).unwrap();
    }
    files
}

/// Whichever store is left stands somewhere else than the node believes, so the next entry would leave a gap.
#[test]
fn a_store_whose_replacement_found_no_room_takes_no_entry_until_it_is_replaced() {
    let _turn = TURN.lock();
    let directory = tempfile::tempdir().unwrap();
    let mut source = open(&directory.path().join("source"));
    (1..=9).for_each(|index| apply(&mut source, index).unwrap());
    // Before the moment of replacement, after it, and as the new store is opened.
    for (is_wipe, renames) in [(false, 0), (false, 1), (false, 2), (true, 0), (true, 1)] {
        let mut store = open(&directory.path().join(format!("{is_wipe}-{renames}")));
        (1..=3).for_each(|index| apply(&mut store, index).unwrap());
        let files = stage_copy(&mut source, &mut store);
        RENAMES_LEFT.set(Some(renames));
        let replaced = if is_wipe { store.wipe() } else { store.install(&files) };
        for outcome in [apply(&mut store, 4), replaced] {
            assert!(matches!(outcome, Err(StoreError::Damaged(_))), "{is_wipe}, {renames}: {outcome:?}");
        }

        let files = stage_copy(&mut source, &mut store);
        store.install(&files).unwrap();
        assert_eq!(store.applied().unwrap().index, LogIndex(9));
    }
}

/// The failure is reported once, to the last chunk. It may have cost any that came before.
#[test]
fn a_copy_whose_sync_has_failed_is_not_installed_until_it_has_been_compared_again() {
    let _turn = TURN.lock();
    let directory = tempfile::tempdir().unwrap();
    let [mut source, mut store] = ["source", "target"].map(|name| open(&directory.path().join(name)));
    (1..=9).for_each(|index| apply(&mut source, index).unwrap());
    let files = stage_copy(&mut source, &mut store);
    let (name, far) = (&files[0].name, (8 << 20) - 1);
    FAILS_NEXT_SYNC.set(true);
    assert!(matches!(store.write_staged(name, far, b"chunk"), Err(StoreError::Full)));
    store.write_staged(name, far, b"chunk").unwrap();
    assert!(matches!(store.install(&files), Err(StoreError::Full)));

    store.read_staged(name, 0, 1).unwrap();
    store.install(&files).unwrap();
    assert_eq!(store.applied().unwrap().index, LogIndex(9));
}
