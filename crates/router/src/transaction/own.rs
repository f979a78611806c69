//! The router's own transactions that are in the middle of long work. They have no session, so without this a group
//! that asked whether one was still open would be told to release it.

use waybill_protocol::Attempt;

use crate::runtime::Sharded;

#[derive(Default)]
pub(crate) struct OwnAttempts(Sharded<Attempt, ()>);

/// The attempt counts as open until this is dropped.
pub(crate) struct KeptOpen<'a>(&'a OwnAttempts, Attempt);

impl OwnAttempts {
    pub(crate) fn keep_open(&self, attempt: Attempt) -> KeptOpen<'_> {
        self.0.shard(&attempt).insert(attempt, ());
        KeptOpen(self, attempt)
    }

    pub(super) fn is_open(&self, attempt: Attempt) -> bool {
        self.0.shard(&attempt).contains_key(&attempt)
    }
}

impl Drop for KeptOpen<'_> {
    fn drop(&mut self) {
        self.0.0.shard(&self.1).remove(&self.1);
    }
}
