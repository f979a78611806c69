//! Which file each frame goes to.
//!
//! A sync that grows a file also commits the file system's journal. So frames go over bytes that were written before:
//! an old segment's, or zeros laid down a stretch ahead. The stretch starts small, so an idle log is small too.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{FileNumber, LogStep};

#[derive(Debug)]
pub(super) struct Segments {
    segment_bytes: u64,
    /// Oldest first.
    live: VecDeque<Segment>,
    /// The last segment takes no more frames.
    sealed: bool,
    /// Dropped, but not to be touched until a frame that says so is durable.
    released: Vec<(FileNumber, u64)>,
    spare: Vec<(FileNumber, u64)>,
    next_file: FileNumber,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Segment {
    pub(super) file: FileNumber,
    pub(super) file_bytes: u64,
    pub(super) used_bytes: u64,
    pub(super) first_sync: u64,
    /// Entries from this one on are here or in a later segment.
    pub(super) first_index: u64,
}

const SPARES_MAX: usize = 8;
const GROWTH_BYTES_MIN: u64 = 64 << 10;
/// The sync that lays a stretch down takes as much longer, and so do others on the same disk.
const GROWTH_BYTES_MAX: u64 = 128 << 10;

impl Segments {
    /// Nothing is appended to a recovered segment, so no frame ever follows a torn one in its file.
    pub(super) fn new(segment_bytes: u64, live: VecDeque<Segment>, files: &[(FileNumber, u64)]) -> Self {
        let next_file = FileNumber(files.iter().map(|(file, _)| file.0.wrapping_add(1)).max().unwrap_or(1));
        let unused = files.iter().filter(|(file, _)| live.iter().all(|segment| segment.file != *file));
        // Their contents are unknown, so they are given no size, which keeps them from being reused.
        let released = unused.map(|(file, _)| (*file, 0)).collect();
        Self { segment_bytes, live, sealed: true, released, spare: Vec::new(), next_file }
    }

    /// The bytes used by the segments that hold entries after `index`.
    pub(super) fn bytes_after(&self, index: u64) -> u64 {
        self.live.range(self.place_of(index + 1)..).map(|segment| segment.used_bytes).sum()
    }

    pub(super) fn bytes(&self) -> u64 {
        self.live.iter().map(|segment| segment.file_bytes).sum()
    }

    pub(super) fn file_of(&self, index: u64) -> FileNumber {
        self.live[self.place_of(index)].file
    }

    fn place_of(&self, index: u64) -> usize {
        self.live.partition_point(|segment| segment.first_index <= index).saturating_sub(1)
    }

    pub(super) fn oldest_sync(&self) -> u64 {
        self.live[0].first_sync
    }

    /// The last entry that would go with the oldest segment, unless that is the only one.
    pub(super) fn oldest_ends_at(&self) -> Option<u64> {
        self.live.get(1).map(|next| next.first_index - 1)
    }

    /// The segment with that frame, or else the oldest, and the last entry that would go with it; unless it is the newest.
    pub(super) fn closed_with(&self, sync: u64) -> Option<(Segment, u64)> {
        let place = self.live.partition_point(|segment| segment.first_sync <= sync).saturating_sub(1);
        self.live.get(place + 1).map(|next| (self.live[place], next.first_index - 1))
    }

    pub(super) fn release_oldest(&mut self) {
        self.released.extend(self.live.pop_front().map(|segment| (segment.file, segment.file_bytes)));
    }

    pub(super) fn release_all(&mut self) {
        self.released.extend(self.live.drain(..).map(|segment| (segment.file, segment.file_bytes)));
        self.seal();
    }

    pub(super) fn seal(&mut self) {
        self.sealed = true;
    }

    pub(super) fn cut_from(&mut self, index: u64) {
        cut_from(&mut self.live, index);
    }

    /// Makes room for a frame of about this size. Returns the offset that it will have, which is 0 in a new segment.
    pub(super) fn prepare(&mut self, frame_bytes: u64, sync: u64, first_index: u64) -> u64 {
        match self.live.back() {
            Some(last) if !self.sealed && last.used_bytes + frame_bytes <= self.segment_bytes => last.used_bytes,
            _ => {
                let (file, file_bytes) = self.spare.pop().unwrap_or_else(|| {
                    let next = FileNumber(self.next_file.0.wrapping_add(1));
                    (std::mem::replace(&mut self.next_file, next), 0)
                });
                self.live.push_back(Segment { file, file_bytes, used_bytes: 0, first_sync: sync, first_index });
                self.sealed = false;
                0
            }
        }
    }

    /// The steps that make the prepared frame durable, and then clear away what it released.
    pub(super) fn write(&mut self, frame: Bytes) -> Vec<LogStep> {
        let last = self.live.back_mut().expect("a segment was prepared");
        let (file, offset) = (last.file, last.used_bytes);
        last.used_bytes += frame.len() as u64;
        let mut steps = vec![LogStep::Write { file, offset, bytes: frame }];
        if last.used_bytes > last.file_bytes {
            let growth = last.used_bytes.clamp(GROWTH_BYTES_MIN, GROWTH_BYTES_MAX);
            let zeros = growth.min(self.segment_bytes.saturating_sub(last.used_bytes));
            last.file_bytes = last.used_bytes + zeros;
            if zeros > 0 {
                steps.push(LogStep::Write { file, offset: last.used_bytes, bytes: vec![0; zeros as usize].into() });
            }
        }
        steps.push(LogStep::Sync { file });
        for (file, file_bytes) in self.released.drain(..) {
            let worth_keeping = (self.segment_bytes / 2..=self.segment_bytes * 2).contains(&file_bytes);
            if worth_keeping && self.spare.len() < SPARES_MAX {
                self.spare.push((file, file_bytes));
            } else {
                steps.push(LogStep::Remove { file });
            }
        }
        steps
    }
}

/// Records that entries from `index` on are being written again, to the last segment or a later one.
pub(super) fn cut_from(segments: &mut VecDeque<Segment>, index: u64) {
    for segment in segments.iter_mut().rev().take_while(|segment| segment.first_index > index) {
        segment.first_index = index;
    }
}
