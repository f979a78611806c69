//! Bounds what refused changes take of a category's files, so that they cannot push out the records of real ones.
//!
//! A change's first line is written before anyone knows its outcome. So each is charged to its user, and paid back by the
//! line that says that it has succeeded.

use std::collections::BTreeMap;

/// One user's share of a file.
const SHARES: u64 = 32;

/// Since the present file was begun, or the router started.
pub(super) struct Attempts {
    bytes_each: u64,
    bytes_by_user: BTreeMap<Option<String>, u64>,
}

impl Attempts {
    /// Files of no size are never renamed, so nothing is pushed out of them.
    pub(super) fn new(file_bytes: u64) -> Self {
        let bytes_each = if file_bytes == 0 { u64::MAX } else { file_bytes / SHARES };
        Self { bytes_each, bytes_by_user: BTreeMap::new() }
    }

    /// Whether the line belongs in the file.
    pub(super) fn admit(&mut self, user: Option<String>, is_attempt: bool, bytes: u64) -> bool {
        let before = self.bytes_by_user.remove(&user).unwrap_or(0);
        let after = if is_attempt { before + bytes } else { before.saturating_sub(bytes) };
        let is_admitted = after <= self.bytes_each;
        let charged = if is_admitted { after } else { before };
        self.bytes_by_user.extend((charged > 0).then_some((user, charged)));
        is_admitted
    }

    pub(super) fn begin_file(&mut self) {
        self.bytes_by_user.clear();
    }
}
