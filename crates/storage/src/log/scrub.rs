//! Reading the log back while it is in use, to find damage before a start does.
//!
//! Only segments that take no more frames are read, so no write is ever met half done.

use super::frame::FrameHeader;
use super::segments::Segment;
use crate::LogFiles;

const SLICE_BYTES: u64 = 256 << 10;

/// Where the next slice begins.
#[derive(Debug)]
pub(super) struct Scrub {
    sync: u64,
    offset: u64,
    last_sync: u64,
}

impl Scrub {
    pub(super) fn through(last_sync: u64) -> Self {
        Self { sync: 0, offset: 0, last_sync }
    }

    /// `None` once it has read all that it was to.
    pub(super) fn next_sync(&self) -> Option<u64> {
        (self.sync <= self.last_sync).then_some(self.sync)
    }

    /// Says whether the next slice is sound, and if so moves past it. The segment holds `next_sync`, or comes after it.
    pub(super) fn read_slice(&mut self, files: &impl LogFiles, salt: u64, segment: Segment) -> bool {
        if self.sync <= segment.first_sync {
            (self.sync, self.offset) = (segment.first_sync, 0);
            files.uncache(segment.file);
        }
        let (start, left) = (self.offset, segment.used_bytes - self.offset);
        let read = |length: u64| files.read(segment.file, start, length.min(left) as usize).unwrap_or_default();
        let mut bytes = read(SLICE_BYTES);
        if let Some(first) = FrameHeader::parse(&bytes).filter(|first| first.frame_bytes > bytes.len()) {
            bytes = read(first.frame_bytes as u64);
        }
        // A frame that the slice cuts short begins the next, as does one that is damaged.
        while let rest = &bytes[(self.offset - start) as usize..]
            && let Some(header) = FrameHeader::parse(rest)
            && (header.salt, header.sync) == (salt, self.sync)
            && header.verify(rest).is_some()
        {
            self.sync += 1;
            self.offset += header.frame_bytes as u64;
        }
        self.offset > start
    }
}
