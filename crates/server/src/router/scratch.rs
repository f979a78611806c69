//! Files for the sorts, groups and cursors that do not fit in memory. They have no names, so nothing outlives the process.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use waybill_document::{Scratch, ScratchFile};

/// How many times the free space one client may hold: 7/8 of it all, if it is alone.
const SHARE_RATIO: u64 = 7;

/// In the directory that `TMPDIR` names, with a limit on all the files together.
#[derive(Clone, Debug)]
pub(super) struct TemporaryFiles {
    used: Arc<AtomicU64>,
    /// The part of `used` that is one client's.
    share: Arc<AtomicU64>,
    bytes_max: u64,
}

struct TemporaryFile {
    file: File,
    bytes: u64,
    all: TemporaryFiles,
}

impl TemporaryFiles {
    pub(super) fn new(bytes_max: u64) -> Self {
        Self { used: Arc::default(), share: Arc::default(), bytes_max }
    }
}

impl Scratch for TemporaryFiles {
    fn create(&self) -> io::Result<Box<dyn ScratchFile>> {
        let file = tempfile::tempfile()?;
        if super::door::spare_descriptors(file.as_raw_fd()).0 <= 0 {
            return Err(io::Error::other("the router is short of file descriptors"));
        }
        Ok(Box::new(TemporaryFile { file, bytes: 0, all: self.clone() }))
    }

    fn new_share(&self) -> Arc<dyn Scratch> {
        Arc::new(Self { share: Arc::default(), ..self.clone() })
    }
}

impl ScratchFile for TemporaryFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let length = bytes.len() as u64;
        self.bytes += length;
        let [used, share] = [&self.all.used, &self.all.share].map(|count| count.fetch_add(length, Relaxed) + length);
        if share > self.all.bytes_max.saturating_sub(used).saturating_mul(SHARE_RATIO) {
            return Err(io::Error::new(
                io::ErrorKind::QuotaExceeded,
                "this client has used its share of query_disk_mib",
            ));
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
        self.all.share.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use waybill_document::Resources;

    use super::*;

    #[test]
    fn a_client_that_takes_all_it_can_leaves_room_for_the_next() {
        let all = Resources::new(0, 0, Some(Arc::new(TemporaryFiles::new(8000))));
        let fill = |client: &Resources| {
            let write = |mut file: Box<dyn ScratchFile>| file.append(&[0; 100]).ok().map(|()| file);
            Vec::from_iter(std::iter::from_fn(|| write(client.scratch()?.create().ok()?)))
        };
        let (greedy, next) = (all.new_share(), all.new_share());
        let files = fill(&greedy);
        assert_eq!((files.len(), fill(&next).len()), (70, 8));
        drop(files);
        assert_eq!(fill(&greedy).len(), 70);
    }
}
