//! Telling a router that a write outside a transaction is waiting for a lock, since it fills a connection of its client's.
//!
//! The router may send the write back to its driver, which repeats it only twice, and perhaps through other routers. Only
//! the group sees every copy, so it says whether this is the first to wait. No answer rests on that.

use std::time::Duration;

use waybill_protocol::{NodeMessage, Request, Stall, TransactionId, Write, WriteScope};

use crate::base::cache::Cache;
use crate::log::Log;
use crate::schedule::task::Task;

/// A wait is reported once it has lasted this long, or at once if the holder's client has been quiet for as long.
pub(super) const REPORTED_AFTER: Duration = Duration::from_millis(10);
/// This holds tens of thousands.
const MEMORY_BYTES: usize = 4 << 20;

/// The writes whose waits have lately been reported.
pub(super) struct PlainWaits(Cache<TransactionId, ()>);

impl PlainWaits {
    pub(super) fn new() -> Self {
        Self(Cache::new(MEMORY_BYTES))
    }

    /// Does nothing for any other kind of request, or for one that has been reported already.
    pub(super) fn report(&mut self, log: &mut Log, task: &Task) {
        if let Request::Write(Write { scope: WriteScope::Alone { id, .. } | WriteScope::Claiming { id, .. }, .. }) =
            task.request
            && !task.is_wait_reported.replace(true)
        {
            let stall = if self.0.get(&id).is_some() { Stall::Stranded } else { Stall::Waiting };
            self.0.insert(id, (), 0);
            log.notify(task.link, NodeMessage::Queued { id: task.id, stall });
        }
    }
}
