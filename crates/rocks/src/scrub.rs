//! Reading every table and blob file back, against the checksum that it was written with.
//!
//! A secondary never reads its store, so damage could sit there unseen until it was the last copy. The reads go past the kernel's
//! cache, which may hold a sound copy of a rotten block for months, and which requests need more.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use waybill_storage::StoreError;

use crate::checksums::live_checksums;
use crate::database::Database;
use crate::directories;

const SLICE_BYTES: usize = 1 << 20;
/// Direct reads need their memory aligned to the device's blocks, none of which is larger.
const ALIGNMENT: usize = 64 << 10;

/// One pass over the files that were live when it began.
#[derive(Default)]
pub(crate) struct Scrub {
    /// Absent until it begins. The last is being read.
    files: Option<Vec<LiveFile>>,
    offset: u64,
    so_far: u32,
    buffer: Vec<u8>,
}

struct LiveFile {
    number: u64,
    checksum: u32,
}

impl Scrub {
    /// Says whether there is more. No file stays open between slices, or it would keep its space once deleted.
    pub(crate) fn read_slice(&mut self, database: &Database) -> Result<bool, StoreError> {
        let list = || live_checksums(database).into_iter().map(|(number, checksum)| LiveFile { number, checksum });
        let files = self.files.get_or_insert_with(|| list().rev().collect());
        self.buffer.resize(SLICE_BYTES + ALIGNMENT, 0);
        let start = self.buffer.as_ptr().align_offset(ALIGNMENT);
        let (slice, mut bytes_read) = (&mut self.buffer[start..][..SLICE_BYTES], 0);
        while let Some(&LiveFile { number, checksum }) = files.last().filter(|_| bytes_read < SLICE_BYTES) {
            let read = open(database.rocks.path(), number).and_then(|file| file.read_at(slice, self.offset));
            if let Ok(length) = read {
                self.so_far = crc32c::crc32c_append(self.so_far, &slice[..length]);
                (self.offset, bytes_read) = (self.offset + length as u64, bytes_read + length.max(ALIGNMENT));
            }
            let damage = match read {
                Ok(SLICE_BYTES) => continue,
                Ok(_) => (self.so_far != checksum).then(|| "has lost the checksum that it was written with".to_owned()),
                Err(error)
                    if matches!(Errno::from_io_error(&error), Some(Errno::NOENT | Errno::IO | Errno::BADMSG)) =>
                {
                    Some(format!("cannot be read: {error}"))
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot scrub file {number} of the store; the next pass will");
                    None
                }
            };
            // A compaction may have done away with it since.
            if let Some(damage) = damage.filter(|_| live_checksums(database).contains_key(&number)) {
                return Err(StoreError::Damaged(format!("file {number} {damage}")));
            }
            files.pop();
            (self.offset, self.so_far) = (0, 0);
        }
        Ok(!files.is_empty())
    }
}

/// Tables and blob files draw their numbers from one series.
fn open(directory: &Path, number: u64) -> io::Result<File> {
    let table = directory.join(format!("{number:06}.sst"));
    let path = if table.try_exists()? { table } else { table.with_extension("blob") };
    match rustix::fs::open(&path, OFlags::RDONLY | OFlags::CLOEXEC | OFlags::DIRECT, Mode::empty()) {
        // This file system has no direct reads.
        Err(Errno::INVAL) => File::open(&path).inspect(|file| _ = directories::uncache(file)),
        opened => Ok(opened?.into()),
    }
}

#[test]
fn files_that_are_in_the_kernels_cache_are_read_from_the_disk() {
    let bytes_from_disk = || {
        let figures = std::fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        figures.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0usize)
    };
    let directory = tempfile::tempdir().unwrap();
    let budget = crate::Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 64 << 20 };
    let database = Database::open(directory.path(), budget).unwrap();
    let mut random = <rand::rngs::SmallRng as rand::SeedableRng>::seed_from_u64(1);
    let mut value = vec![0; 3 * SLICE_BYTES];
    rand::RngCore::fill_bytes(&mut random, &mut value);
    database.rocks.put_cf(database.family(waybill_storage::Table::Documents), b"pallet", &value).unwrap();
    database.flush(true).unwrap();

    // Some file systems have no device, and some kernels do not count.
    let (current, before) = (File::open(directory.path().join(directories::CURRENT)).unwrap(), bytes_from_disk());
    directories::uncache(&current).unwrap();
    current.read_at(&mut [0], 0).unwrap();
    let is_counted = bytes_from_disk() > before;

    for _ in 0..2 {
        let (mut scrub, before) = (Scrub::default(), bytes_from_disk());
        while scrub.read_slice(&database).unwrap() {}
        assert!(!is_counted || bytes_from_disk() >= before + value.len());
    }
}
