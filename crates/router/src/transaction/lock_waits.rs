//! Letting a frontend see that a command is waiting for a lock, and end that wait to free the command's connection.

use waybill_protocol::{GroupId, RouterMessage, VersionGate};

use super::Transactions;
use crate::error::Cause;
use crate::runtime::LockWait;

impl Transactions {
    /// `poll` polls one command, and this also says whether that is now waiting for a lock.
    ///
    /// With an `ending`, the wait is ended. A write fails with that cause, and may or may not have run. A read goes on without
    /// its locks, and a rerun that has been held back begins.
    pub fn watch_lock_wait<T>(&self, ending: Option<Cause>, poll: impl FnOnce() -> T) -> (T, Option<LockWait>) {
        let (polled, look) = self.look_at_waits(ending, poll);
        for (group, id) in look.reads {
            let worker = self.clone();
            self.spawn(async move { worker.hint_at_read_locks(group, RouterMessage::ForgoReadLocks { id }).await });
        }
        (polled, look.wait)
    }

    /// Without the hint, a group gives up read locks, and waits for them, in its own time.
    pub(super) async fn hint_at_read_locks(&self, group: GroupId, hint: RouterMessage) {
        if VersionGate::READ_LOCK_HINTS.is_open_at(self.recent_cluster_version().await) {
            self.tell(group, hint);
        }
    }
}
