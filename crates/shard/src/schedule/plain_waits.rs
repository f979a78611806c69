//! Telling a router that a write outside a transaction is waiting for a lock, since it fills a connection of its client's.

use std::time::Duration;

use waybill_protocol::{CheckKeys, GlobalRequest, NodeMessage, Request, Stall, Write, WriteScope};

use crate::log::Log;
use crate::schedule::task::Task;

/// A wait is reported once it has lasted this long, or at once if the holder's client has been quiet for as long.
pub(super) const REPORTED_AFTER: Duration = Duration::from_millis(10);

/// Does nothing for any other kind of request, or for one that has been reported already.
pub(super) fn report(log: &mut Log, task: &Task) {
    if let Request::Write(Write {
        scope: WriteScope::Alone { .. } | WriteScope::Claiming { .. } | WriteScope::Cleared { .. },
        ..
    })
    | Request::Global(GlobalRequest::CheckKeys(CheckKeys { transaction: None, .. })) = task.request
        && !task.is_wait_reported.replace(true)
    {
        log.notify(task.link, NodeMessage::Queued { id: task.id, stall: Stall::Waiting });
    }
}
