//! Files for the sorts, groups and cursors that do not fit in memory. They have no names, so nothing outlives the process.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use waybill_document::{Scratch, ScratchFile};

/// In the directory that `TMPDIR` names, with a limit on all the files together.
#[derive(Debug)]
pub(super) struct TemporaryFiles {
    used: Arc<AtomicU64>,
    bytes_max: u64,
}

struct TemporaryFile {
    file: File,
    bytes: u64,
    all: TemporaryFiles,
}

impl TemporaryFiles {
    pub(super) fn new(bytes_max: u64) -> Self {
        Self { used: Arc::default(), bytes_max }
    }
}

impl Scratch for TemporaryFiles {
    fn create(&self) -> io::Result<Box<dyn ScratchFile>> {
        let all = Self { used: self.used.clone(), bytes_max: self.bytes_max };
        let file = tempfile::tempfile()?;
        if super::door::spare_descriptors(file.as_raw_fd()).0 <= 0 {
            return Err(io::Error::other("the router is short of file descriptors"));
        }
        Ok(Box::new(TemporaryFile { file, bytes: 0, all }))
    }
}

impl ScratchFile for TemporaryFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let length = bytes.len() as u64;
        self.bytes += length;
        if self.all.used.fetch_add(length, Relaxed) + length > self.all.bytes_max {
            return Err(io::Error::new(io::ErrorKind::QuotaExceeded, "they have used all that query_disk_mib allows"));
        }
        self.file.write_all(bytes)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(bytes, offset)
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        self.all.used.fetch_sub(self.bytes, Relaxed);
    }
}
