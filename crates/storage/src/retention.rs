//! How rows carry time, and which of them no read can need any more.
//!
//! The *horizon* is the earliest time that the group still reads at. It is a row like any other, so it survives a
//! failover. Clean-up costs no log entries: each member drops old rows as it compacts them.

use waybill_protocol::Timestamp;

use crate::Table;

/// The horizon's row in `Table::Records`: a timestamp, big-endian.
pub const HORIZON_KEY: &[u8] = b"h";

pub const VERSION_SUFFIX_BYTES: usize = 9;
/// What `versions_end` puts after a document's key.
pub const VERSIONS_END: [u8; VERSION_SUFFIX_BYTES] = [0xFF; VERSION_SUFFIX_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionKind {
    Whole = 0,
    /// A change to the version before it.
    Delta = 1,
    Deleted = 2,
    /// A change to the next whole version, whatever deltas lie between. It is never logged; see `Fold`.
    Merged = 3,
}

/// A document's key, then its time inverted, so that the newest version comes first.
pub fn version_key(document: &[u8], time: Timestamp, kind: VersionKind) -> Vec<u8> {
    [document, &(!time.0).to_be_bytes(), &[kind as u8]].concat()
}

/// A key above all of a document's versions, and below the next document's.
pub fn versions_end(document: &[u8]) -> Vec<u8> {
    [document, &VERSIONS_END].concat()
}

pub fn split_version(key: &[u8]) -> Option<(&[u8], Timestamp, VersionKind)> {
    let (document, [time @ .., kind]) = key.split_last_chunk::<VERSION_SUFFIX_BYTES>()?;
    let kind =
        *[VersionKind::Whole, VersionKind::Delta, VersionKind::Deleted, VersionKind::Merged].get(usize::from(*kind))?;
    Some((document, Timestamp(!u64::from_be_bytes(*time)), kind))
}

/// The value of an index entry.
///
/// Entries have no versions, so an update costs one blind write for each key that it gains or loses. For a time that
/// an entry says nothing of, a reader checks the document.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexEntry {
    /// The document has this key now. Format 29 wrote no time.
    Live,
    /// The document has had this key from then on.
    LiveSince(Timestamp),
    /// The document has not had this key since then.
    DeadSince(Timestamp),
}

const LIVE: u8 = 1;

impl IndexEntry {
    pub fn decode(value: &[u8]) -> Self {
        match value.split_first_chunk().map(|(time, rest)| (Timestamp(u64::from_be_bytes(*time)), rest)) {
            Some((time, [])) => Self::DeadSince(time),
            Some((time, [LIVE])) => Self::LiveSince(time),
            _ => Self::Live,
        }
    }

    pub fn encode(self) -> Vec<u8> {
        match self {
            Self::Live => Vec::new(),
            Self::LiveSince(time) => [&time.0.to_be_bytes()[..], &[LIVE]].concat(),
            Self::DeadSince(time) => time.0.to_be_bytes().to_vec(),
        }
    }
}

/// Picks out the rows to drop, from any subset of one table's rows given in key order.
///
/// A `Deleted` version is dropped here only if a later version hides it, since older versions outside the subset would
/// otherwise reappear. The primary logs its removal.
#[derive(Debug)]
pub struct Sweeper {
    table: Table,
    horizon: Timestamp,
    /// The document whose remaining versions are hidden by one at or below the horizon.
    covered: Vec<u8>,
    /// Likewise the one whose remaining deltas are, but not the whole version beneath them.
    merged: Vec<u8>,
}

impl Sweeper {
    /// `horizon` must be one that no crash can take back from the store.
    pub fn new(table: Table, horizon: Timestamp) -> Self {
        Self { table, horizon, covered: Vec::new(), merged: Vec::new() }
    }

    pub fn is_garbage(&mut self, key: &[u8], value: &[u8]) -> bool {
        match self.table {
            Table::Records => false,
            Table::Indexes => matches!(IndexEntry::decode(value), IndexEntry::DeadSince(time) if time <= self.horizon),
            Table::Documents => {
                let Some((document, time, kind)) = split_version(key) else { return false };
                if document == self.covered {
                    return true;
                }
                match kind {
                    VersionKind::Delta | VersionKind::Merged if document == self.merged => return true,
                    VersionKind::Delta => {}
                    _ if time > self.horizon => {}
                    VersionKind::Merged => document.clone_into(&mut self.merged),
                    VersionKind::Whole | VersionKind::Deleted => document.clone_into(&mut self.covered),
                }
                false
            }
        }
    }
}
