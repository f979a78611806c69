//! What may still be written when a group's disks are nearly full.
//!
//! Invariant: there is room to carry out every vote that has been given, and then to go on logging the ceilings that
//! reads need.
//!
//! Statements are refused first, at the reserve. Half of that is then *room* for transactions that are already open.
//! The small rows that rule on an ID may take most of the rest, since no transaction can read, nor status settle,
//! without one. So may the steps that end a change to the catalog, which reads wait for. The last of it is never
//! promised to anything.

use waybill_protocol::Attempt;

use crate::env::Env;
use crate::log::Log;
use crate::txn::Transactions;

/// A row goes to the log, and to the store.
const COPIES: u64 = 2;

impl Transactions {
    pub(crate) fn has_room_to_rule(&self, env: &Env, log: &Log) -> bool {
        self.promised_bytes(log, 0) < env.room_bytes().max(env.claim_result_room_bytes())
    }

    /// For anything else that would grow without bound while statements are refused.
    pub(crate) fn has_room(&self, env: &Env, log: &Log) -> bool {
        self.has_room_for(env, log, 0)
    }

    /// Its writes are stored in its prepare record, and again when it commits.
    pub(crate) fn has_room_to_vote(&self, env: &Env, log: &Log, attempt: Attempt) -> bool {
        let writes = self.open.get(attempt).map(|open| &open.writes);
        let writes = writes.filter(|writes| !writes.edits.is_empty() || !writes.shares.is_empty());
        writes.is_none_or(|writes| self.has_room_for(env, log, 2 * writes.bytes))
    }

    fn has_room_for(&self, env: &Env, log: &Log, bytes: usize) -> bool {
        self.promised_bytes(log, bytes) < env.room_bytes()
    }

    fn promised_bytes(&self, log: &Log, more: usize) -> u64 {
        COPIES * (log.pending_bytes() + self.prepared.unwritten_bytes() + self.escrow.unwritten_bytes() + more) as u64
    }
}
