//! Requests that wait for the thread. `env::budget` says when they must, and `Request::demand` in what order.

use std::time::Duration;

use crate::admission::Pressure;
use crate::base::wait::Wait;
use crate::env::Env;
use crate::log::Log;
use crate::schedule::Scheduler;
use crate::schedule::task::Task;
use crate::txn::Transactions;

/// Ordinary work that has waited this long goes ahead of urgent work, so it cannot starve.
const HEAD_START: Duration = Duration::from_secs(1);

impl Scheduler {
    /// Parks the request if it must wait for the thread, and otherwise gives it back.
    pub(crate) fn defer(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        txns: &mut Transactions,
        task: Box<Task>,
    ) -> Option<Box<Task>> {
        let demand = task.request.demand();
        let waits = match demand.queues() {
            true => env.break_is_due() || self.waiting.has_backlog(),
            false => env.break_is_overdue(),
        };
        if waits {
            env.counters_mut().backlogged += 1;
            // Work that has had a slice already takes its place behind what has come since.
            let rank = env.now().instant + if demand.is_urgent() { Duration::ZERO } else { HEAD_START };
            self.park(env, log, txns, task, Wait::Backlog(rank));
            return None;
        }
        Some(task)
    }

    pub(crate) fn pressure(&self, log: &Log) -> Pressure {
        Pressure {
            requests: self.waiting.len() + log.held_replies(),
            parked_bytes: self.waiting.request_bytes(),
            overlay_bytes: log.pending_bytes(),
        }
    }
}
