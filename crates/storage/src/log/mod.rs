//! The log: entries and the member's standing, in one checksummed stream of segment files.
//!
//! Changes take effect in memory at once, and `take_job` gathers all of them into one frame. A frame is atomic and
//! only one is in flight, so after any crash the log is exactly as it was at some call to `take_job`, no earlier than
//! the last that was `job_done`. Nothing is overwritten in place: a rollback logs the new entries under the old indexes.

mod files;
mod frame;
mod index;
mod recovery;
mod remnants;
mod scrub;
mod segments;
mod standing;

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::Bytes;
use waybill_protocol::{LogIndex, MemberId, Membership, Term};

pub use self::files::{FileNumber, LogError, LogFiles, LogJob, LogStep};
pub(crate) use self::frame::FrameBuilder;
use self::frame::{ENTRY_OVERHEAD_BYTES, FRAME_HEADER_BYTES, Record, State};
use self::index::Index;
pub use self::index::TermHistory;
pub use self::recovery::Found;
use self::scrub::Scrub;
use self::segments::Segments;
use self::standing::{CLAIMS_MAX, FIRST_CLAIM};
pub use self::standing::{DiskGeneration, DiskGenerations, Floor, Standing, Vouching};
use crate::LogPosition;

#[derive(Debug)]
pub struct Log<F> {
    files: F,
    salt: u64,
    standing: Standing,
    disk_generations: DiskGenerations,
    membership: Membership,
    known_commit: Option<LogPosition>,
    state_changed: bool,
    index: Index,
    segments: Segments,
    /// The last entries: all that are not yet durable, and earlier ones up to the limit.
    cache: VecDeque<Bytes>,
    cached_bytes: usize,
    appended_bytes: u64,
    cache_bytes_max: usize,
    /// The last entry that has been put in a job, and the last whose job is done.
    issued_index: u64,
    durable_index: u64,
    issued_sync: u64,
    durable_sync: u64,
    /// The last entry that could not be read back, or 0.
    damaged_index: Cell<u64>,
    file_reads: Cell<u64>,
    scrub: Option<Scrub>,
}

#[derive(Clone, Copy, Debug)]
pub struct LogConfig {
    pub segment_bytes: u64,
    pub cache_bytes: usize,
    /// A random number, used if a new log has to be started.
    pub salt: u64,
}

/// An entry could not be read back; see `Log::damaged_through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unreadable;

/// Lets a cache of empty entries fill up, too.
const CACHE_OVERHEAD_BYTES: usize = 64;

impl<F: LogFiles> Log<F> {
    /// `applied` is the store's position, which decides whether old damage matters.
    pub fn open(mut files: F, config: LogConfig, applied: LogPosition) -> Result<(Self, Found), LogError> {
        let mut listing = files.list().map_err(|error| LogError::Failed(format!("listing its files: {error}")))?;
        listing.sort_unstable();
        let recovered = recovery::recover(&files, &listing, applied)?;
        // After a process crash the last frame may be readable and yet not durable. A sync alone would not do: after
        // a failed one, Linux keeps the pages and counts them as clean.
        if let Some(last) = recovered.segments.back() {
            let bytes = files.read(last.file, 0, last.used_bytes as usize);
            let bytes = bytes.map_err(|error| LogError::Failed(format!("reading file {}: {error}", last.file.0)))?;
            LogStep::Write { file: last.file, offset: 0, bytes: bytes.into() }.run(&mut files)?;
            LogStep::Sync { file: last.file }.run(&mut files)?;
        }
        let log = Self {
            files,
            salt: recovered.salt.unwrap_or(config.salt),
            standing: recovered.state.as_ref().map(|state| state.standing).unwrap_or_default(),
            disk_generations: recovered.state.as_ref().map(|state| state.disk_generations.clone()).unwrap_or_default(),
            membership: recovered.state.map(|state| state.membership).unwrap_or_default(),
            known_commit: recovered.known_commit,
            state_changed: false,
            segments: Segments::new(config.segment_bytes, recovered.segments, &listing),
            cache: VecDeque::new(),
            cached_bytes: 0,
            appended_bytes: 0,
            cache_bytes_max: config.cache_bytes,
            issued_index: recovered.index.last(),
            durable_index: recovered.index.last(),
            issued_sync: recovered.last_sync,
            durable_sync: recovered.last_sync,
            index: recovered.index,
            damaged_index: Cell::new(0),
            file_reads: Cell::new(0),
            scrub: None,
        };
        Ok((log, recovered.found))
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    pub fn set_standing(&mut self, standing: Standing) {
        self.state_changed |= std::mem::replace(&mut self.standing, standing) != standing;
    }

    /// Heeding no earlier ones is a promise like those in its standing.
    pub fn disk_generations(&self) -> &DiskGenerations {
        &self.disk_generations
    }

    pub fn set_disk_generation(&mut self, member: MemberId, disk_generation: DiskGeneration) {
        self.state_changed |= self.disk_generations.insert(member, disk_generation) != Some(disk_generation);
    }

    /// The disk generations that this disk has asked for since it last passed the restart gate.
    pub fn claims(&self) -> impl Iterator<Item = DiskGeneration> {
        self.disk_generations.range(FIRST_CLAIM..).map(|(_, claim)| *claim)
    }

    /// When there are too many, it replaces the last. Of those with one number, peers keep the first that they hear.
    pub fn add_claim(&mut self, DiskGeneration { number, draw, .. }: DiskGeneration) {
        let place = MemberId(FIRST_CLAIM.0 + self.claims().count().min(CLAIMS_MAX - 1) as u64);
        self.set_disk_generation(place, DiskGeneration { number, draw, ..DiskGeneration::default() });
    }

    pub fn forget_claims(&mut self) {
        self.state_changed |= !self.disk_generations.split_off(&FIRST_CLAIM).is_empty();
    }

    pub fn forget_disk_generations(&mut self) {
        self.state_changed |= !std::mem::take(&mut self.disk_generations).is_empty();
    }

    /// The latest that this member has heard of. Heeding it is a promise like those in its standing.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn set_membership(&mut self, membership: Membership) {
        (self.membership, self.state_changed) = (membership, true);
    }

    /// An entry that this member has heard to be majority-committed, until the log reaches it.
    pub fn known_commit(&self) -> Option<LogPosition> {
        self.known_commit.filter(|committed| *committed > self.end())
    }

    pub fn set_known_commit(&mut self, committed: LogPosition) {
        assert!(committed.term.0 > 0 && committed.index.0 > 0, "{committed:?} names no entry");
        self.state_changed |= self.known_commit.replace(committed) != Some(committed);
    }

    pub fn forget_known_commit(&mut self) {
        self.state_changed |= self.known_commit.take().is_some();
    }

    /// The last that was appended or recovered, unless it has been rolled back. It may not be majority-committed.
    pub fn last_membership_entry(&self) -> Option<(LogIndex, &Membership)> {
        self.index.last_membership()
    }

    /// The log holds the entries after this one.
    pub fn base(&self) -> LogPosition {
        self.index.base()
    }

    pub fn end(&self) -> LogPosition {
        self.position(self.index.last())
    }

    pub fn durable_end(&self) -> LogPosition {
        self.position(self.durable_index.max(self.base().index.0))
    }

    /// Known from the base to the end, and often for earlier entries.
    pub fn term(&self, index: LogIndex) -> Option<Term> {
        self.terms().term(index).filter(|_| index.0 <= self.index.last())
    }

    pub fn terms(&self) -> &TermHistory {
        self.index.terms()
    }

    fn position(&self, index: u64) -> LogPosition {
        let index = LogIndex(index);
        LogPosition { term: self.term(index).expect("the index is within the log"), index }
    }

    /// The sum of `Batch::operations` from this entry to the end.
    pub fn operations_from(&self, index: LogIndex) -> u64 {
        self.index.operations_from(index.0)
    }

    /// Adds an entry at the end, or replaces the one at that index and drops all after it.
    pub fn append(&mut self, position: LogPosition, entry: Bytes) {
        let (index, last) = (position.index.0, self.index.last());
        if index <= last {
            let kept = self.cache.len().saturating_sub((last + 1 - index) as usize);
            self.cached_bytes -= self.cache.drain(kept..).map(|entry| cache_cost(&entry)).sum::<usize>();
            self.segments.cut_from(index);
            self.issued_index = self.issued_index.min(index - 1);
            self.durable_index = self.durable_index.min(index - 1);
            if self.damaged_index.get() >= index {
                self.damaged_index.set(0);
            }
        }
        self.index.put(position, &entry, 0);
        self.cached_bytes += cache_cost(&entry);
        self.appended_bytes += entry.len() as u64;
        self.cache.push_back(entry);
    }

    /// Entries from `first` to `last`, stopping early rather than pass `bytes_max`, but never before the first.
    pub fn read(&self, first: LogIndex, last: LogIndex, bytes_max: usize) -> Result<Vec<Bytes>, Unreadable> {
        let mut bytes = self.index.slot(first.0).entry_bytes as usize;
        let more = (first.0 + 1..=last.0).take_while(|index| {
            bytes += self.index.slot(*index).entry_bytes as usize + ENTRY_OVERHEAD_BYTES;
            bytes <= bytes_max
        });
        let end = first.0 + 1 + more.count() as u64;
        let first_cached = self.first_cached();
        let mut entries = Vec::with_capacity((end - first.0) as usize);
        while let next = first.0 + entries.len() as u64
            && next < end
        {
            match next.checked_sub(first_cached) {
                Some(place) => entries.push(self.cache[place as usize].clone()),
                None => self.read_file(next, end.min(first_cached), &mut entries)?,
            }
        }
        Ok(entries)
    }

    /// Every entry that it holds from this one on, except for any that are damaged.
    pub fn readable_from(&self, first: LogIndex) -> impl Iterator<Item = (LogIndex, Bytes)> {
        let indexes = (first.0.max(self.base().index.0 + 1)..=self.index.last()).map(LogIndex);
        indexes.filter_map(|index| Some((index, self.read(index, index, 0).ok()?.pop()?)))
    }

    /// Adds as many of the entries from `first` up to `end` as lie close together in one file.
    fn read_file(&self, first: u64, end: u64, entries: &mut Vec<Bytes>) -> Result<(), Unreadable> {
        if first <= self.damaged_index.get() {
            return Err(Unreadable);
        }
        let file = self.segments.file_of(first);
        let end = (first..end).find(|index| self.segments.file_of(*index) != file).unwrap_or(end);
        let (start, last) = (self.index.slot(first).offset as usize, self.index.slot(end - 1));
        let length = last.offset as usize + ENTRY_OVERHEAD_BYTES + last.entry_bytes as usize - start;
        self.file_reads.set(self.file_reads.get() + 1);
        let bytes = Bytes::from(self.files.read(file, start as u64, length).unwrap_or_default());
        for index in first..end {
            let mut rest = bytes.get(self.index.slot(index).offset as usize - start..).unwrap_or_default();
            match Record::take(&mut rest) {
                Some(Record::Entry(position, entry)) if position == self.position(index) => {
                    entries.push(bytes.slice_ref(entry));
                }
                _ => {
                    self.damaged_index.set(index);
                    return Err(Unreadable);
                }
            }
        }
        Ok(())
    }

    fn first_cached(&self) -> u64 {
        self.index.last() + 1 - self.cache.len() as u64
    }

    /// An entry that failed its checksum since the start. None up to it is read again; truncating past it repairs that.
    pub fn damaged_through(&self) -> Option<LogIndex> {
        Some(LogIndex(self.damaged_index.get())).filter(|index| *index > self.base().index)
    }

    /// Starts a new segment, so that all before it can be read back by `continue_scrub`.
    pub fn begin_scrub(&mut self) {
        self.segments.seal();
        self.state_changed = true;
        self.scrub = Some(Scrub::through(self.issued_sync));
    }

    /// Reads a slice. Damage is reported by `damaged_through`, once the store has `applied` all that must go with it.
    pub fn continue_scrub(&mut self, applied: LogIndex) {
        self.scrub.take_if(|scrub| scrub.next_sync().is_none());
        if let Some(scrub) = &mut self.scrub
            && let Some((segment, last)) = scrub.next_sync().and_then(|sync| self.segments.closed_with(sync))
            && !scrub.read_slice(&self.files, self.salt, segment)
            && last <= applied.0
        {
            self.damaged_index.set(self.damaged_index.get().max(last));
            // It may hold no entry at all.
            while self.drop_segment(self.base().index) {}
        }
    }

    /// Starts a new segment, unless the one holding this entry can be dropped already.
    pub fn seal_segment_of(&mut self, index: LogIndex) {
        if self.segments.file_of(index.0) == self.segments.file_of(u64::MAX) {
            self.segments.seal();
            self.state_changed = true;
        }
    }

    /// Drops the oldest segment, if it holds nothing after `limit` and is not the only one.
    pub fn drop_segment(&mut self, limit: LogIndex) -> bool {
        let Some(last) = self.segments.oldest_ends_at().filter(|last| *last <= limit.0) else { return false };
        self.segments.release_oldest();
        if last > self.base().index.0 {
            self.index.drop_through(self.position(last));
        }
        self.state_changed = true;
        self.trim_cache();
        true
    }

    /// Drops every entry, and carries on from a store that stands at `base`.
    pub fn reset(&mut self, base: LogPosition) {
        self.index = Index::after(base);
        self.segments.release_all();
        (self.issued_index, self.durable_index) = (base.index.0, base.index.0);
        (self.cache, self.cached_bytes) = (VecDeque::new(), 0);
        self.damaged_index.set(0);
        self.state_changed = true;
    }

    /// The size of the live segments' files.
    pub fn bytes(&self) -> u64 {
        self.segments.bytes()
    }

    /// To within a segment.
    pub fn bytes_after(&self, index: LogIndex) -> u64 {
        self.segments.bytes_after(index.0)
    }

    /// Since it was opened.
    pub fn appended_bytes(&self) -> u64 {
        self.appended_bytes
    }

    pub fn file_reads(&self) -> u64 {
        self.file_reads.get()
    }

    /// The number of the last sync that is done.
    pub fn durable_sync(&self) -> u64 {
        self.durable_sync
    }

    /// The number of the sync that covers every change so far.
    pub fn covering_sync(&self) -> u64 {
        self.issued_sync + u64::from(self.state_changed || self.issued_index < self.index.last())
    }

    /// All changes since the last job, if there are any and that job is done.
    pub fn take_job(&mut self) -> Option<LogJob> {
        if self.durable_sync < self.issued_sync || self.covering_sync() == self.issued_sync {
            return None;
        }
        self.issued_sync += 1;
        let first = self.issued_index + 1;
        let skipped = (first - self.first_cached()) as usize;
        let entry_bytes: usize = self.cache.range(skipped..).map(|entry| ENTRY_OVERHEAD_BYTES + entry.len()).sum();
        let frame_bytes = FRAME_HEADER_BYTES + entry_bytes;
        let frame_offset = self.segments.prepare(frame_bytes as u64, self.issued_sync, first) as usize;
        let mut frame = FrameBuilder::new(frame_bytes);
        if std::mem::take(&mut self.state_changed) || frame_offset == 0 {
            let oldest_sync = self.segments.oldest_sync();
            frame.push_state(&State {
                standing: self.standing,
                disk_generations: self.disk_generations.clone(),
                membership: self.membership.clone(),
                base: self.base(),
                oldest_sync,
            });
            self.known_commit().into_iter().for_each(|committed| frame.push_known_commit(committed));
        }
        for (index, entry) in (first..).zip(self.cache.range(skipped..)) {
            let offset = frame.push_entry(self.position(index), entry);
            self.index.set_offset(index, frame_offset + offset);
        }
        self.issued_index = self.index.last();
        Some(LogJob { steps: self.segments.write(frame.finish(self.salt, self.issued_sync).into()) })
    }

    pub fn job_done(&mut self) {
        (self.durable_sync, self.durable_index) = (self.issued_sync, self.issued_index);
        self.trim_cache();
    }

    fn trim_cache(&mut self) {
        while let first = self.first_cached()
            && (first <= self.base().index.0 || first <= self.durable_index && self.cached_bytes > self.cache_bytes_max)
            && let Some(entry) = self.cache.pop_front()
        {
            self.cached_bytes -= cache_cost(&entry);
        }
    }
}

fn cache_cost(entry: &Bytes) -> usize {
    entry.len() + CACHE_OVERHEAD_BYTES
}
