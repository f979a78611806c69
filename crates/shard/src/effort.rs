//! How much work is done before the thread is given back.
//!
//! A node has one thread, and its backups elect another primary if that stays busy for a second. So work is counted,
//! in rows or what takes about as long. A request gets a *turn* of `rows_per_turn` rows, and after a few turns' worth
//! all further reads and writes wait until the node has seen to its heartbeats.

use waybill_protocol::Request;
use waybill_storage::{Store, StoreError};

use crate::shard::{Shard, Task};
use crate::waiting::Wait;

pub(crate) const ROWS_PER_STATEMENT: usize = 8;
/// Listing this many of a document's index keys, or passing this many dead entries, takes about as long as examining a row.
pub(crate) const KEYS_PER_ROW: usize = 16;
const BYTES_PER_ROW: usize = 8 << 10;
const TURNS_BETWEEN_BREAKS: usize = 16;

/// What a large document costs beyond a small one.
pub(crate) fn rows_in(bytes: usize) -> usize {
    bytes / BYTES_PER_ROW
}

impl Shard {
    pub(crate) fn has_had_turn(&self, effort_before: usize) -> bool {
        self.effort - effort_before >= self.turns.rows(self.now.instant) as usize
    }

    /// Votes and decisions never wait for a break: others are waiting for their locks.
    pub(crate) fn run_or_defer(&mut self, store: &dyn Store, task: Task) -> Result<(), StoreError> {
        let break_is_due = self.effort >= TURNS_BETWEEN_BREAKS * self.config.rows_per_turn as usize;
        if break_is_due && matches!(task.request, Request::Read(_) | Request::Write(_)) {
            self.park(task, Wait::Until(self.now.instant));
            return Ok(());
        }
        self.run(store, task)
    }
}
