//! Ranges of keys that hold nothing for a current read, so that scans can leap over them.
//!
//! A deleted document or a dead index entry stays for as long as history does, and then as a tombstone until it is
//! compacted. Queues and outboxes leave long runs of both. So a scan that walks a run notes it, and later ones seek
//! past it.
//!
//! Invariant: every document or entry within a noted run has been dead since the run's time or earlier. Each write
//! cuts the run that it falls in, and a scan notes none that has been written to since it began.
//! Forgetting a run is harmless.

mod rows;

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use waybill_protocol::Timestamp;
use waybill_storage::{Table, split_version, versions_end};

pub(crate) use self::rows::LeapingRows;

/// For each table and age.
const BYTES_MAX: usize = 4 << 20;
const RUN_OVERHEAD_BYTES: usize = 96;
const KEY_BYTES_MAX: usize = 4 << 10;

/// One table's, for each age.
#[derive(Default)]
pub(crate) struct DeadRuns([Runs; 2]);

/// A busy queue's run takes in each new deletion, and is then no use to a snapshot from a moment before. Such
/// snapshots keep runs of their own, which leave out the latest deletions.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Age {
    Latest,
    Settled,
}

/// By their starts. None overlap.
#[derive(Default)]
struct Runs {
    by_start: BTreeMap<Vec<u8>, Run>,
    bytes: usize,
}

#[derive(Clone, PartialEq)]
pub(crate) struct Run {
    /// Not included.
    end: Vec<u8>,
    dead_by: Timestamp,
    /// It is what a write left of a longer run, and may be too short to be worth a seek.
    is_piece: bool,
}

impl DeadRuns {
    pub(crate) fn cut_at(&mut self, table: Table, row: &[u8]) {
        let key = match table {
            Table::Documents => split_version(row).map_or(row, |(document, ..)| document),
            Table::Indexes => row,
            Table::Records => return,
        };
        self.0.iter_mut().filter(|runs| !runs.by_start.is_empty()).for_each(|runs| runs.cut(key, &versions_end(key)));
    }
}

impl Runs {
    /// The first that a scan of this range would meet.
    fn first_within(&self, start: &[u8], end: &[u8], reverse: bool) -> Option<(&Vec<u8>, &Run)> {
        let last_before = |key| self.by_start.range::<[u8], _>((Unbounded, Excluded(key))).next_back();
        let reaching_in = last_before(if reverse { end } else { start }).filter(|(_, run)| *start < *run.end);
        reaching_in.or_else(|| self.by_start.range::<[u8], _>((Included(start), Excluded(end))).next())
    }

    fn cut(&mut self, start: &[u8], end: &[u8]) {
        while let Some(at) = self.first_within(start, end, true).map(|(at, _)| at.clone())
            && let Some(run) = self.remove(&at)
        {
            self.insert(at, Run { end: start.to_vec(), dead_by: run.dead_by, is_piece: true });
            self.insert(end.to_vec(), Run { is_piece: true, ..run });
        }
    }

    /// Joins it to any that it touches.
    fn note(&mut self, mut start: Vec<u8>, mut end: Vec<u8>, mut dead_by: Timestamp) {
        while let Some((at, _)) = self.last_from(&end).filter(|(_, other)| other.end >= start)
            && let at = at.clone()
            && let Some(other) = self.remove(&at)
        {
            (start, end, dead_by) = (start.min(at), end.max(other.end), dead_by.max(other.dead_by));
        }
        self.insert(start, Run { end, dead_by, is_piece: false });
    }

    fn last_from(&self, key: &[u8]) -> Option<(&Vec<u8>, &Run)> {
        self.by_start.range::<[u8], _>((Unbounded, Included(key))).next_back()
    }

    fn insert(&mut self, start: Vec<u8>, run: Run) {
        if self.bytes >= BYTES_MAX {
            // Those that matter are soon noted again.
            *self = Self::default();
        }
        if start < run.end && start.len().max(run.end.len()) <= KEY_BYTES_MAX {
            self.bytes += RUN_OVERHEAD_BYTES + start.len() + run.end.len();
            self.by_start.insert(start, run);
        }
    }

    fn remove(&mut self, start: &[u8]) -> Option<Run> {
        let run = self.by_start.remove(start)?;
        self.bytes -= RUN_OVERHEAD_BYTES + start.len() + run.end.len();
        Some(run)
    }
}
