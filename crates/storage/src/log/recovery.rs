//! Reading the log back, and telling a torn tail from damage.
//!
//! A frame is written only once the one before it is durable. So a bad frame is a torn tail if no later frame exists
//! anywhere, and is damage if one does. Damage is never a point to cut at: the log is reported as damaged, unless the
//! store already holds all that the damage hides.
//!
//! Bytes that cannot be read may hold any frame, so they are damage wherever the end of the log might be.
//!
//! Damage to the very last frame looks like a torn tail. The restart gate catches that, as it does any old disk; and
//! within minutes the store holds those entries too.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;

use waybill_protocol::{LogIndex, STORED_FORMATS, unknown_format};

use super::frame::{FRAME_HEADER_BYTES, FrameHeader, Record, State};
use super::index::Index;
use super::segments::{Segment, cut_from};
use crate::{FileNumber, LogError, LogFiles, LogPosition};

/// What a start found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// Not one frame.
    Nothing,
    Intact {
        /// A write that never finished was dropped.
        torn_tail: bool,
        /// Damaged entries were dropped from the front, where the store has no more need of them.
        damaged_prefix: bool,
    },
    /// The log starts again from nothing. Its files stay as they are until the first job.
    Damaged(String),
}

pub(super) struct Recovered {
    pub(super) found: Found,
    /// Present if intact.
    pub(super) salt: Option<u64>,
    pub(super) state: Option<State>,
    pub(super) known_commit: Option<LogPosition>,
    pub(super) last_sync: u64,
    pub(super) index: Index,
    pub(super) segments: VecDeque<Segment>,
}

struct Head {
    file: FileNumber,
    file_bytes: u64,
    header: FrameHeader,
    state: State,
}

pub(super) fn recover(
    files: &impl LogFiles,
    listing: &[(FileNumber, u64)],
    applied: LogPosition,
) -> Result<Recovered, LogError> {
    let files = &Reader { files, failure: Cell::new(None) };
    let (mut heads, mut headless) = (Vec::new(), Vec::new());
    for &(file, file_bytes) in listing {
        match read_head(files, file, file_bytes)? {
            Some(head) => heads.push(head),
            None => headless.push((file, file_bytes)),
        }
    }
    heads.sort_by_key(|head| (head.header.sync, head.file));
    let Some(newest) = heads.last() else {
        return Ok(Replay::new(0).discard(files.take_failure().map_or(Found::Nothing, Found::Damaged)));
    };
    let salt = newest.header.salt;

    // The newest segment's last state says where the log begins; its first may name segments since reused.
    let mut end = Replay::new(salt);
    let tail = end.segment(files, newest)?;
    let last_sync = end.last_sync;
    let mut followed = has_frame_after(&tail, salt, last_sync + 1);
    let mut torn_tail = is_frame(&tail, salt, last_sync + 1);
    for (file, file_bytes) in headless {
        let bytes = files.read(file, file_bytes as usize)?;
        followed |= has_frame_after(&bytes, salt, last_sync + 1);
        torn_tail |= is_frame(&bytes, salt, last_sync + 1);
    }
    let state = end.state.clone().unwrap_or_else(|| newest.state.clone());
    if let Some(failure) = files.take_failure() {
        return Ok(end.discard(Found::Damaged(failure)));
    }
    if followed {
        return Ok(end.discard(Found::Damaged(format!("sync {} is unreadable, and is not the last", last_sync + 1))));
    }

    let mut replay = Replay::new(salt);
    replay.last_sync = state.oldest_sync.saturating_sub(1);
    let mut missing_sync = None;
    for head in heads.iter().filter(|head| head.header.salt == salt && head.header.sync >= state.oldest_sync) {
        if head.header.sync != replay.last_sync + 1 {
            missing_sync = Some(replay.last_sync + 1);
            replay = Replay::new(salt);
        }
        replay.segment(files, head)?;
    }
    if replay.last_sync != last_sync {
        return Ok(end.discard(Found::Damaged(format!("sync {last_sync} could be read only once"))));
    }
    let floor = if missing_sync.is_some() && applied.index > state.base.index { applied } else { state.base };
    let base = match replay.index.take() {
        Some(index) if index.base().index <= floor.index => {
            let agrees =
                floor.index.0 > index.last() || index.terms().term(floor.index).is_none_or(|t| t == floor.term);
            agrees.then_some(index)
        }
        None if missing_sync.is_none() => Some(Index::after(floor)),
        _ => None,
    };
    let Some(mut index) = base else {
        let why = match missing_sync {
            Some(sync) => format!("sync {sync} is unreadable or missing"),
            None => format!("the entries after {} are missing", floor.index),
        };
        return Ok(end.discard(Found::Damaged(why)));
    };
    index.drop_through(floor);
    // A member takes up a term no later than in the frame that holds its first entry of that term.
    let (term, last) = (state.standing.term, LogIndex(index.last()));
    if last.0 > 0 && index.terms().term(last).is_some_and(|of_entry| term < of_entry || term.0 == 0) {
        return Ok(end.discard(Found::Damaged(format!("its term, {term}, is before that of entry {last}"))));
    }
    // Segments with no entries yet begin where the log ends.
    cut_from(&mut replay.segments, index.last() + 1);
    Ok(Recovered {
        found: Found::Intact { torn_tail, damaged_prefix: missing_sync.is_some() },
        salt: Some(salt),
        state: Some(state),
        known_commit: end.known_commit,
        last_sync,
        index,
        segments: replay.segments,
    })
}

struct Replay {
    salt: u64,
    last_sync: u64,
    state: Option<State>,
    known_commit: Option<LogPosition>,
    index: Option<Index>,
    segments: VecDeque<Segment>,
}

impl Replay {
    fn new(salt: u64) -> Self {
        Self { salt, last_sync: 0, state: None, known_commit: None, index: None, segments: VecDeque::new() }
    }

    /// Returns the bytes after the segment's last good frame.
    fn segment(&mut self, files: &Reader<impl LogFiles>, head: &Head) -> Result<Vec<u8>, LogError> {
        let Head { file, file_bytes, header, .. } = *head;
        let mut bytes = files.read(file, file_bytes as usize)?;
        let mut used = 0;
        self.last_sync = header.sync - 1;
        self.segments.push_back(Segment { file, file_bytes, used_bytes: 0, first_sync: header.sync, first_index: !0 });
        while let Some(header) = FrameHeader::parse(&bytes[used..])
            && (header.salt, header.sync) == (self.salt, self.last_sync + 1)
            && let Some(records) = header.verify(&bytes[used..])
        {
            for (offset, record) in records {
                match record {
                    Record::Entry(position, entry) => self.entry(position, entry, used + offset),
                    Record::State(state) => (self.state, self.known_commit) = (Some(state), None),
                    Record::KnownCommit(committed) => self.known_commit = Some(committed),
                    Record::OtherFormat(version) => return Err(other_format(file, version)),
                }
            }
            self.last_sync += 1;
            used += header.frame_bytes;
        }
        self.segments.back_mut().expect("pushed above").used_bytes = used as u64;
        Ok(bytes.split_off(used))
    }

    fn entry(&mut self, position: LogPosition, entry: &[u8], offset: usize) {
        self.index.take_if(|index| position.index <= index.base().index || position.index.0 > index.last() + 1);
        self.index.get_or_insert_with(|| Index::before(position.index)).put(position, entry, offset);
        cut_from(&mut self.segments, position.index.0);
    }

    /// Keeps only what says whose disk this is, and a sync number that puts the next segment after all of these.
    fn discard(self, found: Found) -> Recovered {
        let index = Index::after(LogPosition::default());
        Recovered {
            found,
            salt: None,
            state: self.state,
            known_commit: None,
            last_sync: self.last_sync + 1,
            index,
            segments: [].into(),
        }
    }
}

fn read_head(files: &Reader<impl LogFiles>, file: FileNumber, file_bytes: u64) -> Result<Option<Head>, LogError> {
    let header = FrameHeader::parse(&files.read(file, FRAME_HEADER_BYTES.min(file_bytes as usize))?);
    let Some(header) = header.filter(|header| header.frame_bytes as u64 <= file_bytes) else { return Ok(None) };
    let bytes = files.read(file, header.frame_bytes)?;
    match header.verify(&bytes).and_then(|records| records.into_iter().next()) {
        Some((_, Record::State(state))) => Ok(Some(Head { file, file_bytes, header, state })),
        Some((_, Record::OtherFormat(version))) => Err(other_format(file, version)),
        _ => Ok(None),
    }
}

/// Remembers a read that failed, since the bytes that it leaves out must not pass for the end of the log.
struct Reader<'a, F> {
    files: &'a F,
    failure: Cell<Option<String>>,
}

impl<F: LogFiles> Reader<'_, F> {
    /// The file's first bytes, or none if the device fails twice to read them.
    fn read(&self, file: FileNumber, length: usize) -> Result<Vec<u8>, LogError> {
        self.files.read(file, 0, length).or_else(|_| self.files.read(file, 0, length)).or_else(|error| {
            let failure = format!("reading file {}: {error}", file.0);
            if error.kind() == io::ErrorKind::PermissionDenied {
                return Err(LogError::Failed(failure));
            }
            self.failure.set(Some(failure));
            Ok(Vec::new())
        })
    }

    fn take_failure(&self) -> Option<String> {
        self.failure.take()
    }
}

fn is_frame(bytes: &[u8], salt: u64, sync: u64) -> bool {
    FrameHeader::parse(bytes).is_some_and(|header| (header.salt, header.sync) == (salt, sync))
}

fn has_frame_after(bytes: &[u8], salt: u64, sync: u64) -> bool {
    memchr::memmem::find_iter(bytes, &salt.to_le_bytes()).any(|start| {
        let rest = &bytes[start..];
        FrameHeader::parse(rest).is_some_and(|header| header.sync > sync && header.verify(rest).is_some())
    })
}

fn other_format(file: FileNumber, version: Option<u32>) -> LogError {
    let version = version.map_or("unknown".to_owned(), |version| version.to_string());
    LogError::Failed(unknown_format(format_args!("file {}", file.0), version, STORED_FORMATS))
}
