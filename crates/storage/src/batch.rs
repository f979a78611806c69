//! What a log entry holds: changes to rows, applied together.
//!
//! The log is physical. The primary runs queries and logs the rows that result, so applying an entry reads nothing,
//! and cannot give two members different results.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_protocol::encode_into;

use crate::{StoreError, Table};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mutation<'a> {
    Put {
        table: Table,
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    Delete {
        table: Table,
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
    },
    /// From `start` up to but not including `end`.
    DeleteRange {
        table: Table,
        #[serde(with = "serde_bytes")]
        start: &'a [u8],
        #[serde(with = "serde_bytes")]
        end: &'a [u8],
    },
    /// Every version of one document from the row `newest` back, earlier mutations of this entry included. `newest` is a
    /// deletion at or beneath the horizon, so no read can tell if a store keeps it for a while, with any of the others.
    ///
    /// Members compact at different times, so the primary cannot list them; and they are too common to cost a range
    /// tombstone each.
    DeleteVersions {
        #[serde(with = "serde_bytes")]
        newest: &'a [u8],
    },
}

/// A log entry being put together: a count of operations, then its mutations.
#[derive(Clone, Debug)]
pub struct Batch {
    bytes: Vec<u8>,
}

const HEADER_BYTES: usize = 4;
/// An entry that has grown this large is likely to fill. Doubling its way there would copy it twice over.
const LARGE_BYTES: usize = 96 << 10;
/// A primary ends an entry at the first operation that takes it past a mebibyte.
const FULL_BYTES: usize = (1 << 20) + (64 << 10);

impl Default for Batch {
    fn default() -> Self {
        // Room for a few small updates.
        let mut bytes = Vec::with_capacity(1 << 10);
        bytes.resize(HEADER_BYTES, 0);
        Self { bytes }
    }
}

impl Batch {
    pub fn push(&mut self, mutation: Mutation<'_>) {
        if self.bytes.len() >= LARGE_BYTES && self.bytes.capacity() < FULL_BYTES {
            self.bytes.reserve_exact(FULL_BYTES - self.bytes.len());
        }
        encode_into(&mutation, &mut self.bytes);
    }

    /// Counts one statement, prepare or commit, so that a rollback can say how many it dropped.
    pub fn count_operation(&mut self) {
        let operations = Self::operations(&self.bytes) + 1;
        self.bytes[..HEADER_BYTES].copy_from_slice(&operations.to_le_bytes());
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.len() == HEADER_BYTES
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// With no room to spare, since the log's cache counts only its length.
    pub fn into_entry(self) -> Bytes {
        self.bytes.into_boxed_slice().into()
    }

    /// The empty entry that a new primary logs has no operations and no mutations.
    pub fn operations(entry: &[u8]) -> u32 {
        entry.first_chunk().map_or(0, |header| u32::from_le_bytes(*header))
    }

    pub fn mutations(entry: &[u8]) -> impl Iterator<Item = Result<Mutation<'_>, StoreError>> {
        let mut rest = entry.get(HEADER_BYTES..).unwrap_or_default();
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            let taken = postcard::take_from_bytes(std::mem::take(&mut rest));
            Some(taken.map_err(|error| StoreError::Damaged(format!("a log entry: {error}"))).map(|(mutation, tail)| {
                rest = tail;
                mutation
            }))
        })
    }
}
