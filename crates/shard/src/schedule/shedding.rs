//! Turning requests away, so that neither memory nor waiting grows without bound.
//!
//! Only reads and writes are shed. All that ends a transaction frees memory, and is always let in.

use std::time::Duration;

use waybill_protocol::{Failure, GlobalRequest, Request, Write, WriteScope};

use crate::env::Env;
use crate::log::Log;
use crate::schedule::Scheduler;

/// Requests that are parked, or have their replies held.
const REQUESTS_MAX: usize = 100_000;
/// How far the thread or the disk may be behind. A burst stays well within this, and is only queued.
const LATENESS_MAX: Duration = Duration::from_secs(1);

impl Scheduler {
    /// Routers do not wait for a group whose claim replicas they can do without, so nothing else would hold their
    /// claims back.
    pub(crate) fn is_short_of_room(&self, env: &Env, log: &Log) -> bool {
        env.disk_full()
            || self.waiting.len() + log.held_replies() >= REQUESTS_MAX
            || log.pending_bytes() >= env.config().overlay_bytes_max
    }

    pub(crate) fn reason_to_shed(&self, env: &Env, log: &Log, request: &Request) -> Option<Failure> {
        let (is_new, is_write) = match request {
            Request::Read(read) => (read.resume.is_none() && read.transaction.is_none_or(|it| it.sequence == 0), false),
            Request::Write(write) => match write.scope {
                WriteScope::Alone { .. } => (true, true),
                WriteScope::Transaction { participation, .. } => (participation.sequence == 0, true),
            },
            Request::Global(GlobalRequest::Post(_)) => (false, true),
            _ => return None,
        };
        let overlay_bytes_max = match request {
            // Transactions are spared, since they may hold locks.
            Request::Write(Write { collection, scope: WriteScope::Alone { .. }, .. }) => {
                log.headroom().bytes_max(collection.id, env.now().instant)
            }
            _ => env.config().overlay_bytes_max,
        };
        if self.waiting.len() + log.held_replies() >= REQUESTS_MAX
            || is_write && log.pending_bytes() >= overlay_bytes_max
        {
            return Some(Failure::Overloaded);
        }
        // Work that has begun here is let in, or what it has cost so far would be wasted.
        let is_late = [self.waiting.backlog_due(), self.prefetches.backlog_began()]
            .into_iter()
            .flatten()
            .any(|due| due + LATENESS_MAX <= env.now().instant);
        (is_new && is_late).then_some(Failure::Congested)
    }
}
