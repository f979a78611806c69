//! How much work is done before the thread is given back.
//!
//! A node has one thread, and its backups elect another primary if that stays busy for a second. So work is counted,
//! in rows or what takes about as long. A request gets a *turn* of `rows_per_turn` rows. After half a turn's
//! worth in all, further reads and writes join a backlog until the node has seen to its sockets and its log.
//!
//! Transactions' statements go to the front of that backlog. Under overload each would otherwise queue behind thousands
//! of other requests while its transaction held locks, until the busy documents served nobody and throughput halved.

use std::time::Duration;

use waybill_document::WorkMeter;
use waybill_protocol::{DefinitionRequest, Expiry, Instant, ReadTime, Request, WriteScope};
use waybill_storage::{Store, StoreError};

use crate::schedule::waiting::Wait;
use crate::shard::{Shard, Task};

pub(crate) const ROWS_PER_STATEMENT: usize = 8;
/// Listing this many of a document's index keys, or passing this many dead entries, takes about as long as examining a row.
pub(crate) const KEYS_PER_ROW: usize = 16;
/// What one step of a move, or of a new primary's start, may ask of the query engine before it gives way.
pub(crate) const STEP_WORK_MAX: usize = 20_000_000;
/// Of a transaction's size, as it is prepared.
pub(crate) const TRANSACTION_BYTES_PER_ROW: usize = 1 << 10;
/// As they are released.
pub(crate) const LOCKS_PER_ROW: usize = 4;
/// About a tenth of a second. After it, even work that others are waiting for gives way.
const TURNS_WITHOUT_BREAK_MAX: usize = 16;
const BYTES_PER_ROW: usize = 8 << 10;
/// Other work that has waited this long goes ahead of transactions, so it cannot starve.
const HEAD_START: Duration = Duration::from_secs(1);
/// A longer batch is a bulk job.
const SHORT_BATCH: usize = 16;

/// What a large document costs beyond a small one.
pub(crate) fn rows_in(bytes: usize) -> usize {
    bytes / BYTES_PER_ROW
}

impl Shard {
    pub(crate) fn has_had_turn(&self, effort_before: usize) -> bool {
        self.effort - effort_before >= self.turns.rows(self.now.instant) as usize
    }

    /// Runs `work`, and sees that all it asks of the query engine counts as effort, even if it fails.
    pub(crate) fn metered<T>(&mut self, work: impl FnOnce(&mut Self, &WorkMeter) -> T) -> T {
        let (meter, effort_before) = (WorkMeter::start(), self.effort);
        let outcome = work(self, &meter);
        self.effort = self.effort.max(effort_before + rows_in(meter.read()));
        outcome
    }

    /// Compiles the filters that the request may use. False if it must give way first, and then ask again.
    pub(crate) fn compile_for(&self, request: &Request) -> bool {
        let (collection, with_validator) = match request {
            // It needs one at most, and only if some document is due.
            Request::Read(read) if Expiry::of(&read.query).is_some() => return true,
            Request::Read(read) => (read.collection, false),
            Request::Write(write) => (write.collection, !write.unvalidated),
            // Routers defer no write to a collection whose indexes are costly to compile.
            _ => return true,
        };
        self.collections.live(collection.id).is_none_or(|held| held.compile(with_validator, &WorkMeter::start()))
    }

    /// Votes and decisions wait for a break only once it is overdue: others are waiting for their locks.
    pub(crate) fn run_or_defer(&mut self, store: &dyn Store, task: Task) -> Result<(), StoreError> {
        let waits = match task.request {
            Request::Read(_)
            | Request::Write(_)
            | Request::Definition(DefinitionRequest::Measure(_))
            | Request::Definition(DefinitionRequest::TallyNow(_))
            | Request::Definition(DefinitionRequest::TallyAt(_)) => self.break_is_due() || self.waiting.has_backlog(),
            _ => self.break_is_overdue(),
        };
        if waits {
            self.counters.backlogged += 1;
            let rank = self.rank(&task);
            self.park(task, Wait::Backlog(rank));
            return Ok(());
        }
        self.run(store, task)
    }

    pub(crate) fn run_backlog(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        self.effort = 0;
        while !self.break_is_due()
            && let Some(task) = self.waiting.take_backlogged(&mut self.locks)
        {
            self.run(store, task)?;
            self.run_woken(store)?;
        }
        // At least one, or a standing backlog would starve them.
        while let Some(ticket) = self.waiting.windows.first_with_room() {
            let task = self.waiting.take(&mut self.locks, ticket).expect("only a parked request waits for its link");
            self.run(store, task)?;
            self.run_woken(store)?;
            if self.break_is_due() {
                break;
            }
        }
        Ok(())
    }

    fn break_is_due(&self) -> bool {
        self.effort > self.config.rows_per_turn as usize / 2
    }

    pub(crate) fn break_is_overdue(&self) -> bool {
        !self.fits_between_breaks(self.effort)
    }

    pub(crate) fn fits_between_breaks(&self, rows: usize) -> bool {
        rows <= TURNS_WITHOUT_BREAK_MAX * self.config.rows_per_turn as usize
    }

    /// Lower goes first. Work that has had a turn already takes its place behind what has come since.
    fn rank(&self, task: &Task) -> Instant {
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
        if in_transaction { self.now.instant } else { self.now.instant + HEAD_START }
    }
}
