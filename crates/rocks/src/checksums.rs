//! Checking a checkpoint's files as they are served, so that rot is not copied to another member.
//!
//! Invariant: the end of a table or blob file is served only if the whole has the checksum that it was written with.
//! A peer installs nothing until it has every part, and asks roughly in order, so that takes hardly any further reads.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::{CString, c_char, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rust_librocksdb_sys::rocksdb_t;
use rust_rocksdb::AsRawPtr;
use waybill_storage::{CheckpointFile, StoreError};

use crate::database::Database;
use crate::{directories, io_error, manifest};

/// A checkpoint that has been made.
pub(crate) struct CheckedFiles {
    directory: PathBuf,
    files: Vec<CheckpointFile>,
    sums: BTreeMap<String, Sum>,
}

struct Sum {
    size_bytes: u64,
    expected: u32,
    summed_bytes: u64,
    so_far: u32,
}

const CATCH_UP_BYTES: u64 = 1 << 20;

impl CheckedFiles {
    pub(crate) fn open(directory: PathBuf) -> Result<Self, StoreError> {
        manifest::check(&directory)?;
        let (files, recorded) = (directories::list(&directory).map_err(io_error)?, recorded_checksums(&directory));
        let sum = |file: &CheckpointFile| {
            let number = file.name.strip_suffix(".sst").or(file.name.strip_suffix(".blob"))?.parse().ok()?;
            let sum =
                Sum { size_bytes: file.size_bytes, expected: *recorded.get(&number)?, summed_bytes: 0, so_far: 0 };
            Some((file.name.clone(), sum))
        };
        Ok(Self { sums: files.iter().filter_map(sum).collect(), directory, files })
    }

    pub(crate) fn list(&self) -> Vec<CheckpointFile> {
        self.files.clone()
    }

    pub(crate) fn read(&mut self, name: &str, offset: u64, length: usize) -> Result<Vec<u8>, StoreError> {
        let read = |offset, length| match directories::read(&self.directory, name, offset, length).map_err(io_error)? {
            bytes if bytes.len() < length => Err(StoreError::Damaged(format!("the checkpoint's {name} has shrunk"))),
            bytes => Ok(bytes),
        };
        let bytes = read(offset, length)?;
        let Some(sum) = self.sums.get_mut(name) else { return Ok(bytes) };
        if offset == 0 {
            // Another copy has begun, and the file may have rotted since the last.
            (sum.summed_bytes, sum.so_far) = (0, 0);
        }
        while sum.summed_bytes < offset {
            sum.add(&read(sum.summed_bytes, (offset - sum.summed_bytes).min(CATCH_UP_BYTES) as usize)?);
        }
        sum.add(bytes.get((sum.summed_bytes - offset) as usize..).unwrap_or_default());
        if sum.summed_bytes == sum.size_bytes && sum.so_far != sum.expected {
            return Err(StoreError::Damaged(format!("{name} has lost the checksum that it was written with")));
        }
        Ok(bytes)
    }
}

impl Sum {
    fn add(&mut self, bytes: &[u8]) {
        self.so_far = crc32c::crc32c_append(self.so_far, bytes);
        self.summed_bytes += bytes.len() as u64;
    }
}

/// By file number. Failing to list them is not taken for damage: the peer opens its copy before it installs it.
fn recorded_checksums(directory: &Path) -> BTreeMap<u64, u32> {
    let mut recorded = BTreeMap::<u64, u32>::new();
    let path = CString::new(directory.as_os_str().as_bytes()).expect("it has been opened, so it has no NUL");
    // SAFETY: neither pointer is kept.
    if !unsafe { waybill_list_checksums(path.as_ptr(), (&raw mut recorded).cast(), found) } {
        tracing::warn!("cannot list the checksums of a checkpoint's files, so it is served unchecked");
    }
    recorded
}

/// Of the files that an open store is using, by number.
pub(crate) fn live_checksums(database: &Database) -> BTreeMap<u64, u32> {
    let mut recorded = BTreeMap::<u64, u32>::new();
    // SAFETY: the database is open, and neither pointer is kept.
    if !unsafe { waybill_list_live_checksums(database.rocks.as_raw_ptr(), (&raw mut recorded).cast(), found) } {
        tracing::warn!("cannot list the checksums of the store's files, so they go unchecked");
    }
    recorded
}

extern "C" fn found(recorded: *mut c_void, number: u64, checksum: u32) {
    // SAFETY: it is the caller's map, which nothing else uses during the call.
    unsafe { &mut *recorded.cast::<BTreeMap<u64, u32>>() }.insert(number, checksum);
}

unsafe extern "C" {
    fn waybill_list_live_checksums(
        database: *mut rocksdb_t,
        context: *mut c_void,
        found: extern "C" fn(*mut c_void, u64, u32),
    ) -> bool;

    fn waybill_list_checksums(
        directory: *const c_char,
        context: *mut c_void,
        found: extern "C" fn(*mut c_void, u64, u32),
    ) -> bool;
}
