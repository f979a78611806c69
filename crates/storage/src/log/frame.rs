//! The bytes of a segment: one frame for each sync, back to back.
//!
//! ```text
//! frame:  salt u64 | sync number u64 | body length u32 | checksum u32 | record...
//! record: payload length u32 | checksum u32 | payload
//! payload: 0 | index u64 | term u64 | entry      or      1 | format version | state      or      2 | index u64 | term u64
//! ```
//!
//! The last is the member's known commit index, which follows each state if there is any.
//!
//! A record's checksum covers its payload, so one entry can be read back alone. A frame's covers its header and its
//! records' headers, so a frame counts whole or not at all, and each byte is summed once. The salt is a secret of one
//! log, which stops a document from posing as a frame when recovery searches past a bad one.

use crc32c::{crc32c, crc32c_append};
use serde::{Deserialize, Serialize};
use waybill_protocol::{COUNT_MAX, LogIndex, Membership, OLDEST_FORMAT, STORED_FORMATS, Term, encode_into};

use crate::{DiskGenerations, LogPosition, Standing};

pub(super) const FRAME_HEADER_BYTES: usize = 24;
const SUMMED_HEADER_BYTES: usize = 20;
const RECORD_HEADER_BYTES: usize = 8;
pub(super) const ENTRY_OVERHEAD_BYTES: usize = RECORD_HEADER_BYTES + 17;

const ENTRY: u8 = 0;
const STATE: u8 = 1;
const KNOWN_COMMIT: u8 = 2;

/// All that the log holds besides entries. It opens every segment, and is repeated whenever it changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct State {
    pub(super) standing: Standing,
    pub(super) disk_generations: DiskGenerations,
    pub(super) membership: Membership,
    pub(super) base: LogPosition,
    /// The first sync of the oldest live segment. Files that begin earlier are spares.
    pub(super) oldest_sync: u64,
}

pub(crate) struct FrameBuilder {
    bytes: Vec<u8>,
    record_headers_sum: u32,
}

impl FrameBuilder {
    pub(crate) fn new(capacity: usize) -> Self {
        let mut bytes = Vec::with_capacity(capacity);
        bytes.resize(FRAME_HEADER_BYTES, 0);
        Self { bytes, record_headers_sum: 0 }
    }

    pub(super) fn push_state(&mut self, state: &State) {
        self.push(|bytes| encode_into(&(STATE, OLDEST_FORMAT, state), bytes));
    }

    pub(crate) fn push_known_commit(&mut self, committed: LogPosition) {
        self.push(|bytes| push_position(bytes, KNOWN_COMMIT, committed));
    }

    /// Returns the record's offset in the frame.
    pub(crate) fn push_entry(&mut self, position: LogPosition, entry: &[u8]) -> usize {
        self.push(|bytes| {
            push_position(bytes, ENTRY, position);
            bytes.extend_from_slice(entry);
        })
    }

    fn push(&mut self, write_payload: impl FnOnce(&mut Vec<u8>)) -> usize {
        let start = self.bytes.len();
        self.bytes.resize(start + RECORD_HEADER_BYTES, 0);
        write_payload(&mut self.bytes);
        let (header, payload) = self.bytes[start..].split_at_mut(RECORD_HEADER_BYTES);
        header[..4].copy_from_slice(&narrow(payload.len()).to_le_bytes());
        header[4..].copy_from_slice(&crc32c(payload).to_le_bytes());
        self.record_headers_sum = crc32c_append(self.record_headers_sum, header);
        start
    }

    pub(crate) fn finish(mut self, salt: u64, sync: u64) -> Vec<u8> {
        let body_bytes = narrow(self.bytes.len() - FRAME_HEADER_BYTES);
        self.bytes[..8].copy_from_slice(&salt.to_le_bytes());
        self.bytes[8..16].copy_from_slice(&sync.to_le_bytes());
        self.bytes[16..20].copy_from_slice(&body_bytes.to_le_bytes());
        let checksum = crc32c_append(self.record_headers_sum, &self.bytes[..SUMMED_HEADER_BYTES]);
        self.bytes[20..24].copy_from_slice(&checksum.to_le_bytes());
        self.bytes
    }
}

fn push_position(bytes: &mut Vec<u8>, kind: u8, position: LogPosition) {
    bytes.push(kind);
    bytes.extend_from_slice(&position.index.0.to_le_bytes());
    bytes.extend_from_slice(&position.term.0.to_le_bytes());
}

pub(super) fn narrow(bytes: usize) -> u32 {
    bytes.try_into().expect("unsynced entries are bounded far below 4 GiB")
}

/// What some bytes claim, before any checksum has been tested.
#[derive(Clone, Copy, Debug)]
pub(super) struct FrameHeader {
    pub(super) salt: u64,
    pub(super) sync: u64,
    /// With the header.
    pub(super) frame_bytes: usize,
    checksum: u32,
}

impl FrameHeader {
    pub(super) fn parse(mut bytes: &[u8]) -> Option<Self> {
        Some(Self {
            salt: u64::from_le_bytes(take(&mut bytes)?),
            sync: take_count(&mut bytes)?,
            frame_bytes: FRAME_HEADER_BYTES + u32::from_le_bytes(take(&mut bytes)?) as usize,
            checksum: u32::from_le_bytes(take(&mut bytes)?),
        })
    }

    /// The records and their offsets, if the frame that `bytes` begins with is whole.
    pub(super) fn verify<'a>(&self, bytes: &'a [u8]) -> Option<Vec<(usize, Record<'a>)>> {
        let mut rest = bytes.get(FRAME_HEADER_BYTES..self.frame_bytes)?;
        let (mut records, mut sum) = (Vec::new(), 0);
        while !rest.is_empty() {
            sum = crc32c_append(sum, rest.get(..RECORD_HEADER_BYTES)?);
            records.push((self.frame_bytes - rest.len(), Record::take(&mut rest)?));
        }
        (!records.is_empty() && crc32c_append(sum, &bytes[..SUMMED_HEADER_BYTES]) == self.checksum).then_some(records)
    }
}

pub(super) enum Record<'a> {
    Entry(LogPosition, &'a [u8]),
    State(State),
    KnownCommit(LogPosition),
    /// Intact, but written by a version that this one cannot read.
    OtherFormat(Option<u32>),
}

impl<'a> Record<'a> {
    pub(super) fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let length = u32::from_le_bytes(take(bytes)?) as usize;
        let checksum = u32::from_le_bytes(take(bytes)?);
        let mut payload = bytes.split_off(..length).filter(|payload| crc32c(payload) == checksum)?;
        Some(match take(&mut payload)? {
            [ENTRY] => Self::Entry(take_position(&mut payload)?, payload),
            [KNOWN_COMMIT] => Self::KnownCommit(take_position(&mut payload)?),
            [STATE] => match waybill_protocol::decode(payload) {
                Ok((version, state)) if STORED_FORMATS.contains(&version) => Self::State(state),
                _ => {
                    Self::OtherFormat(waybill_protocol::decode(payload).ok().filter(|it| !STORED_FORMATS.contains(it)))
                }
            },
            _ => Self::OtherFormat(None),
        })
    }
}

fn take_position(bytes: &mut &[u8]) -> Option<LogPosition> {
    let index = LogIndex(take_count(bytes)?);
    Some(LogPosition { term: Term(take_count(bytes)?), index })
}

/// Syncs, entries and their terms are all numbered from 1.
fn take_count(bytes: &mut &[u8]) -> Option<u64> {
    take(bytes).map(u64::from_le_bytes).filter(|count| (1..=COUNT_MAX).contains(count))
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
