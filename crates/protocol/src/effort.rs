//! What a request cost its primary. It is for operators, and no decision reads it.

use serde::{Deserialize, Serialize};

use crate::IndexId;

/// A request that waits is run again from its start, and every run counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effort {
    pub keys_examined: u64,
    pub documents_examined: u64,
    pub lock_waits: u64,
    pub lock_wait_micros: u64,
    /// The costliest that any of its searches took.
    pub access_path: Option<AccessPath>,
}

/// How a search reached its documents, from the cheapest way to the costliest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AccessPath {
    OneId,
    Index(IndexId),
    /// An index for each branch of an `$or`.
    Union,
    CollectionScan,
}

impl Effort {
    pub fn add(&mut self, more: Self) {
        self.keys_examined = self.keys_examined.saturating_add(more.keys_examined);
        self.documents_examined = self.documents_examined.saturating_add(more.documents_examined);
        self.lock_waits = self.lock_waits.saturating_add(more.lock_waits);
        self.lock_wait_micros = self.lock_wait_micros.saturating_add(more.lock_wait_micros);
        self.access_path = self.access_path.max(more.access_path);
    }
}
