//! Which requests of the command that is being polled are waiting for locks, and ending those waits.
//!
//! A request does not know its command. So the caller brackets one poll of the command with `begin_look` and `end_look`,
//! and each request that is polled in between is the command's.

use smallvec::SmallVec;
use waybill_protocol::{
    Change, CheckKeys, GlobalRequest, GroupId, Request, RequestId, RouterMessage, Timestamp, Write, WriteScope,
};

use super::Links;
use crate::error::Cause;

/// What a command is waiting as. If it has several requests waiting, the least of these counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockWait {
    /// A write outside a transaction.
    Write,
    Transaction {
        age: Timestamp,
    },
}

#[derive(Default)]
pub(crate) struct Look {
    pub(crate) wait: Option<LockWait>,
    /// If this is present, the waits are to end with it.
    ending: Option<Cause>,
    /// The locking reads whose waits are to end. Only their groups can let them go on without failing.
    pub(crate) reads: SmallVec<[(GroupId, RequestId); 1]>,
}

impl Links {
    pub(crate) fn begin_look(&mut self, ending: Option<Cause>) {
        self.look = Look { ending, ..Look::default() };
    }

    pub(crate) fn end_look(&mut self) -> Look {
        std::mem::take(&mut self.look)
    }

    /// Returns whether the wait is to end.
    pub(crate) fn note_lock_wait(&mut self, wait: LockWait) -> bool {
        let ends = self.look.ending.is_some();
        if !ends {
            self.look.wait = Some(self.look.wait.map_or(wait, |earlier| earlier.min(wait)));
        }
        ends
    }

    /// For a request that has just been polled, and that its group has said is waiting for a lock.
    pub(super) fn look_at_waiter(&mut self, id: RequestId) {
        let Some(flight) = self.flights.get(id) else { return };
        let RouterMessage::Request { request, .. } = &flight.message else { return };
        let (wait, statements) = match request {
            Request::Write(Write { scope: WriteScope::Transaction { age, .. }, statements, .. }) => {
                (LockWait::Transaction { age: *age }, &statements[..])
            }
            Request::Write(Write { statements, .. }) => (LockWait::Write, &statements[..]),
            Request::Global(GlobalRequest::CheckKeys(CheckKeys { transaction: None, .. })) => {
                (LockWait::Write, &[][..])
            }
            _ => return,
        };
        let is_read = statements.first().is_some_and(|first| matches!(first.change, Change::Lock { .. }));
        let group = flight.group;
        match self.look.ending.clone() {
            None => _ = self.note_lock_wait(wait),
            Some(_) if is_read => self.look.reads.push((group, id)),
            Some(cause) => {
                self.tell(group, RouterMessage::Cancel { id });
                self.answer(id, Err(cause.into()));
            }
        }
    }
}
