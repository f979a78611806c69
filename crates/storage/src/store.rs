//! The ordered tables that hold a group's state.

use serde::{Deserialize, Serialize};

use crate::{VersionKind, split_version};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    /// Versions of documents; see `version_key`.
    Documents,
    /// Entries of secondary indexes; see `IndexEntry`.
    Indexes,
    /// Everything else: prepares, outcomes, sessions, collections and clocks.
    Records,
}

impl Table {
    pub const ALL: [Table; 3] = [Table::Documents, Table::Indexes, Table::Records];
}

/// A failure of the store. After `Damaged` or `Failed`, the node must stop serving.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// A row that passed its checksum, and makes no sense. It was logged so, and is the same on every member: no copy of
    /// another's store would mend it.
    #[error("a stored row cannot be decoded: {0}")]
    Undecodable(String),
    #[error("the store failed: {0}")]
    Failed(String),
    /// Only from a write, which changed nothing. The node waits for space and tries again.
    #[error("the store's disk is full")]
    Full,
    /// Only from `Store::cached`.
    #[error("the rows are not in memory")]
    Miss,
}

/// The keys from `start` up to but not including `end`.
#[derive(Clone, Copy, Debug)]
pub struct Scan<'a> {
    pub table: Table,
    pub start: &'a [u8],
    pub end: &'a [u8],
    pub reverse: bool,
    /// The range lies within one document's versions, so a store may use its filters to skip files.
    pub one_document: bool,
}

/// A read that missed the cache. Repeating it on another thread brings its rows into memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Miss {
    Get {
        table: Table,
        key: Vec<u8>,
    },
    /// The first version in this range of `Table::Documents`, and those that it is a change to.
    Version {
        start: Vec<u8>,
        end: Vec<u8>,
    },
    Scan {
        table: Table,
        start: Vec<u8>,
        end: Vec<u8>,
        reverse: bool,
        rows: usize,
    },
}

impl Miss {
    /// More than one turn of a search can read.
    const BYTES_MAX: usize = 16 << 20;

    /// Reads the rows and discards them.
    pub fn repeat(&self, store: &dyn Store) -> Result<(), StoreError> {
        match *self {
            Self::Get { table, ref key } => drop(store.get(table, key)?),
            Self::Version { ref start, ref end } => {
                let mut scan =
                    store.scan(Scan { table: Table::Documents, start, end, reverse: false, one_document: true });
                while scan.advance()?
                    && matches!(split_version(scan.key()), Some((.., VersionKind::Delta | VersionKind::Merged)))
                {
                }
            }
            Self::Scan { table, ref start, ref end, reverse, mut rows } => {
                let (mut scan, mut bytes) = (store.scan(Scan { table, start, end, reverse, one_document: false }), 0);
                while rows > 0 && bytes < Self::BYTES_MAX && scan.advance()? {
                    (rows, bytes) = (rows - 1, bytes + scan.value().len());
                }
            }
        }
        Ok(())
    }
}

/// Reading the store.
pub trait Store {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// Starts before the first row; the rows do not change while the scan is open.
    fn scan<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a>;

    /// As `scan`, but a value that would take a read of its own may seem empty.
    fn scan_keys<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        self.scan(scan)
    }

    /// The same rows, except that a read which would wait for the disk fails at once with `StoreError::Miss`. A scan
    /// is of no use after that. `None` if no read ever waits.
    fn cached(&self) -> Option<Box<dyn Store + '_>> {
        None
    }

    /// Durably keeps a copy of every row, for an operator to read. A store without files has nowhere to keep one.
    fn set_copy_aside(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// About how much room these rows take, found without reading them. Zero if the store cannot tell.
    fn estimate_bytes(&self, _: Scan<'_>) -> Result<u64, StoreError> {
        Ok(0)
    }

    /// Whether a scan would have to step over this many rows or tombstones. It costs no more than that many steps.
    fn holds_at_least(&self, scan: Scan<'_>, rows: u32) -> Result<bool, StoreError> {
        let (mut scan, mut found) = (self.scan(scan), 0);
        while found < rows && scan.advance()? {
            found += 1;
        }
        Ok(found == rows)
    }
}

pub trait Rows {
    /// Moves to the next row, and says whether there is one.
    fn advance(&mut self) -> Result<bool, StoreError>;
    fn key(&self) -> &[u8];
    fn value(&self) -> &[u8];

    /// Goes on as if the scan had begun at this place ahead. False if it cannot, and has not moved.
    fn seek(&mut self, _edge: &[u8]) -> bool {
        false
    }

    /// How many removed rows it has had to step over so far. A scan of one document need not count them.
    fn tombstones_passed(&self) -> u64 {
        0
    }
}

/// A scan that could not begin.
impl Rows for StoreError {
    fn advance(&mut self) -> Result<bool, StoreError> {
        Err(self.clone())
    }

    fn key(&self) -> &[u8] {
        &[]
    }

    fn value(&self) -> &[u8] {
        &[]
    }
}
