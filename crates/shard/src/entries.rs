//! Scanning an index, and leaping over its runs of dead entries.
//!
//! A dead entry stays for as long as history does, and then until it is compacted. A field that changes often, or an
//! index used as a queue, leaves long runs of them. So a scan that walks a run notes it, and later ones seek past it.
//!
//! Invariant: every entry within a noted run has been dead since the run's time or earlier. Each write to an index
//! cuts the run that it falls in.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use waybill_protocol::Timestamp;
use waybill_storage::{IndexEntry, Scan, StoreError, Table, versions_end};

use crate::keys::EntryKey;
use crate::overlay::{EntryNumber, View, ViewRows};

/// Walking fewer entries than this costs less than a seek.
const RUN_ENTRIES_MIN: u32 = 32;
const RUNS_MAX: usize = 1024;
const RUN_KEY_BYTES_MAX: usize = 1024;

pub(crate) struct EntryScan<'a> {
    view: View<'a>,
    range: Scan<'a>,
    time: Timestamp,
    rows: ViewRows<'a>,
    started: bool,
    walked: Option<Walked>,
    run_entries_min: u32,
}

/// The dead entries that a scan has just passed.
struct Walked {
    /// Absent if they began with the scan, so that the runs of one page and the next touch.
    first: Option<EntryKey>,
    last: EntryKey,
    entries: u32,
    dead_by: Timestamp,
}

impl<'a> EntryScan<'a> {
    /// `rows_max` is the most that the caller will take.
    pub(crate) fn new(view: View<'a>, range: Scan<'a>, time: Timestamp, rows_max: u32) -> Self {
        debug_assert_eq!(range.table, Table::Indexes);
        let run_entries_min = RUN_ENTRIES_MIN.min(rows_max / 4);
        Self { view, range, time, rows: view.scan(range), started: false, walked: None, run_entries_min }
    }

    /// The next entry and, if it is dead at the scan's time, a time by which it and any leapt over had died.
    pub(crate) fn next(&mut self) -> Result<Option<(EntryKey, Option<Timestamp>)>, StoreError> {
        if !self.rows.advance()? {
            return Ok(None);
        }
        let entry = EntryKey::from_row(self.rows.key()).ok_or_else(|| crate::halt::damaged("an index entry's key"))?;
        let started = std::mem::replace(&mut self.started, true);
        let since = match IndexEntry::decode(self.rows.value()) {
            IndexEntry::DeadSince(since) if since <= self.time => since,
            _ => {
                self.note_run();
                return Ok(Some((entry, None)));
            }
        };
        // A leap would not know to wait for this row's entry.
        if self.rows.reveal_after() != EntryNumber::NONE {
            self.view.note_seen(self.rows.reveal_after());
            self.note_run();
            return Ok(Some((entry, Some(since))));
        }
        let (dead_by, entries) = self.leap_from(&entry).map_or((since, 1), |dead_by| (dead_by, RUN_ENTRIES_MIN));
        self.walked = Some(match self.walked.take() {
            Some(walked) => Walked {
                last: entry.clone(),
                entries: walked.entries.saturating_add(entries),
                dead_by: walked.dead_by.max(dead_by),
                ..walked
            },
            None => Walked { first: started.then(|| entry.clone()), last: entry.clone(), entries, dead_by },
        });
        Ok(Some((entry, Some(dead_by))))
    }

    fn leap_from(&mut self, entry: &EntryKey) -> Option<Timestamp> {
        let (runs, range) = (self.view.dead_runs().borrow(), self.range);
        let (start, run) = runs.around(entry.bytes()).filter(|(_, run)| run.dead_by <= self.time)?;
        self.rows = self.view.scan(if range.reverse {
            Scan { end: start, ..range }
        } else {
            Scan { start: &run.end, ..range }
        });
        Some(run.dead_by)
    }

    fn note_run(&mut self) {
        let Some(Walked { first, last, dead_by, .. }) =
            self.walked.take().filter(|it| it.entries >= self.run_entries_min)
        else {
            return;
        };
        let (start, end) = if self.range.reverse {
            (last.bytes().to_vec(), first.map_or_else(|| self.range.end.to_vec(), |first| versions_end(first.bytes())))
        } else {
            (first.as_ref().map_or(self.range.start, |first| first.bytes()).to_vec(), versions_end(last.bytes()))
        };
        self.view.dead_runs().borrow_mut().note(start, DeadRun { end, dead_by });
    }
}

impl Drop for EntryScan<'_> {
    fn drop(&mut self) {
        self.note_run();
    }
}

/// Runs by their starts. None overlap, and forgetting any is harmless.
#[derive(Default)]
pub(crate) struct DeadRuns(BTreeMap<Vec<u8>, DeadRun>);

struct DeadRun {
    /// Not included.
    end: Vec<u8>,
    dead_by: Timestamp,
}

impl DeadRuns {
    pub(crate) fn cut_at(&mut self, entry: &[u8]) {
        let Some((_, run)) = self.0.range_mut::<[u8], _>((Unbounded, Included(entry))).next_back() else { return };
        if entry < &run.end[..] {
            let rest = DeadRun { end: std::mem::replace(&mut run.end, entry.to_vec()), dead_by: run.dead_by };
            self.insert(versions_end(entry), rest);
        }
    }

    fn last_from(&self, key: &[u8]) -> Option<(&[u8], &DeadRun)> {
        self.0.range::<[u8], _>((Unbounded, Included(key))).next_back().map(|(start, run)| (&start[..], run))
    }

    fn around(&self, entry: &[u8]) -> Option<(&[u8], &DeadRun)> {
        self.last_from(entry).filter(|(_, run)| entry < &run.end[..])
    }

    fn note(&mut self, mut start: Vec<u8>, mut run: DeadRun) {
        while let Some(touching) = self.last_from(&run.end).filter(|(_, it)| it.end >= start).map(|(at, _)| at.to_vec())
            && let Some((other_start, other)) = self.0.remove_entry(&touching)
        {
            start = start.min(other_start);
            run = DeadRun { end: run.end.max(other.end), dead_by: run.dead_by.max(other.dead_by) };
        }
        self.insert(start, run);
    }

    fn insert(&mut self, start: Vec<u8>, run: DeadRun) {
        if self.0.len() >= RUNS_MAX {
            // Those that matter are soon noted again.
            self.0.clear();
        }
        if start < run.end && start.len().max(run.end.len()) <= RUN_KEY_BYTES_MAX {
            self.0.insert(start, run);
        }
    }
}
