//! Which requests wait for the thread, and in what order; see `env::budget`.
//!
//! Transactions' statements go to the front. Under overload each would otherwise queue behind thousands of other
//! requests while its transaction held locks, until the busy documents served nobody and throughput halved.

use std::time::Duration;

use waybill_protocol::{DefinitionRequest, Instant, ReadTime, Request, WriteScope};

use crate::base::wait::Wait;
use crate::env::Env;
use crate::log::Log;
use crate::schedule::Scheduler;
use crate::schedule::task::Task;
use crate::txn::Transactions;

/// Other work that has waited this long goes ahead of transactions, so it cannot starve.
const HEAD_START: Duration = Duration::from_secs(1);
/// A longer batch is a bulk job.
const SHORT_BATCH: usize = 16;

impl Scheduler {
    /// Parks the request if it must wait for the thread, and otherwise gives it back. Votes and decisions wait for a
    /// break only once it is overdue: others are waiting for their locks.
    pub(crate) fn defer(&mut self, env: &mut Env, log: &mut Log, txns: &mut Transactions, task: Task) -> Option<Task> {
        let waits = match task.request {
            Request::Read(_)
            | Request::Write(_)
            | Request::Definition(DefinitionRequest::Measure(_))
            | Request::Definition(DefinitionRequest::TallyNow(_))
            | Request::Definition(DefinitionRequest::TallyAt(_)) => env.break_is_due() || self.waiting.has_backlog(),
            _ => env.break_is_overdue(),
        };
        if waits {
            env.counters_mut().backlogged += 1;
            let rank = backlog_rank(env, &task);
            self.park(env, log, txns, task, Wait::Backlog(rank));
            return None;
        }
        Some(task)
    }
}

/// Lower goes first. Work that has had a slice already takes its place behind what has come since.
fn backlog_rank(env: &Env, task: &Task) -> Instant {
    let in_transaction = match &task.request {
        Request::Write(write) => {
            write.statements.len() <= SHORT_BATCH && matches!(write.scope, WriteScope::Transaction { .. })
        }
        Request::Read(read) => read.resume.is_none() && matches!(read.time, ReadTime::At(_)),
        Request::Definition(DefinitionRequest::Measure(_))
        | Request::Definition(DefinitionRequest::TallyNow(_))
        | Request::Definition(DefinitionRequest::TallyAt(_)) => false,
        _ => true,
    };
    if in_transaction { env.now().instant } else { env.now().instant + HEAD_START }
}
