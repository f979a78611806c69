//! Transactions that are still sending statements. They live only in the primary's memory.
//!
//! Invariant: a transaction whose statements were lost, with a primary or to a wound, never commits without them. Each
//! request says how many came before it and in which term, and a group that holds anything else refuses it.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use waybill_document::Code;
use waybill_protocol::{
    AbortReason, Attempt, CollectionId, Failure, Instant, LinkId, Participation, Posting, Rule, SessionId, Stall,
    StatementResult, Timestamp, TransactionId, Written, encoded_size,
};
use waybill_storage::Store;

use crate::base::halt::{Halt, Result, fail};
use crate::base::wait::{LockKey, Ticket};
use crate::data::writes::Writes;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::ledger::sessions::Fate;
use crate::log::Log;
use crate::log::overlay::EntryNumber;
use crate::txn::drain::Drain;
use crate::txn::leases::Lease;
use crate::txn::locks::documents_in;
use crate::txn::read_locks::ReadLocks;
use crate::txn::upkeep::QUERY_PERIOD;
use crate::txn::{Transactions, Waiters};

pub(crate) struct Open {
    pub(crate) id: TransactionId,
    pub(crate) age: Timestamp,
    /// The best that its requests here have had.
    pub(crate) rank: Timestamp,
    pub(crate) snapshot: Timestamp,
    pub(crate) began: Instant,
    /// When its latest write was answered.
    pub(crate) answered: Instant,
    /// When its router is next asked whether it still wants it.
    pub(crate) query_at: Instant,
    pub(crate) writes: Writes,
    pub(crate) locks: Vec<LockKey>,
    /// Those of its locks that only a read has asked for.
    pub(crate) read_locks: ReadLocks,
    pub(crate) lease: Option<Lease>,
    /// How many requests have been answered.
    pub(crate) sequence: u32,
    /// The results so far of a request that had to wait part-way. They are kept here and not with the request, since
    /// a copy of it may arrive on another link.
    pub(crate) partial: Vec<StatementResult>,
    /// The entries of global indexes that those statements need.
    pub(crate) unposted: Vec<Posting>,
    /// The later snapshot that those statements have moved to.
    pub(crate) refreshed_to: Option<Timestamp>,
    /// For a repeat of the last request.
    pub(crate) last_reply: Option<Written>,
    /// A statement has failed. It is kept only for `CheckKeys`, until its router aborts it.
    pub(crate) has_failed: bool,
    /// The latest entry that its statements have seen.
    pub(crate) seen: EntryNumber,
    /// As last seen here or reported by its router, and since when.
    pub(crate) stall: (Stall, Instant),
    /// What its router has reported since its last write was answered.
    pub(crate) stall_elsewhere: Stall,
    /// Its request that is waiting for a lock here.
    pub(crate) parked: Option<Ticket>,
    /// Where its latest write came from.
    pub(crate) link: Option<LinkId>,
    /// Of `partial` and `unposted`.
    partial_bytes: usize,
    last_reply_bytes: usize,
    /// Its part of the total.
    counted_bytes: usize,
}

/// About what an open transaction takes before it has written anything, with its places in tables.
const OPEN_BYTES: usize = 2 << 10;

impl Open {
    pub(crate) fn add_result(&mut self, result: StatementResult) {
        self.partial_bytes += size_of::<StatementResult>() + encoded_size(&result);
        self.partial.push(result);
    }

    pub(crate) fn add_unposted(&mut self, postings: Vec<Posting>) {
        self.partial_bytes += postings.iter().map(|it| size_of::<Posting>() + encoded_size(it)).sum::<usize>();
        self.unposted.extend(postings);
    }

    /// It must hold what was in `partial` and `unposted`.
    pub(crate) fn keep_reply(&mut self, reply: Written) {
        (self.last_reply, self.last_reply_bytes) = (Some(reply), std::mem::take(&mut self.partial_bytes));
    }

    pub(crate) fn counted_bytes(&self) -> usize {
        self.counted_bytes
    }
}

#[derive(Default)]
pub(crate) struct OpenTransactions {
    by_attempt: FxHashMap<Attempt, Open>,
    by_session: FxHashMap<SessionId, Attempt>,
    /// Why recent attempts ended. It also stops a late copy of a first statement from taking locks again.
    ended: FxHashMap<Attempt, AbortReason>,
    ended_order: VecDeque<(Instant, Attempt)>,
    /// Recently aborted by their clients, perhaps ahead of a first statement that is still on its way.
    abandoned: FxHashMap<TransactionId, Instant>,
    bytes: usize,
}

impl OpenTransactions {
    /// What they hold together.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// After anything that may have made it larger.
    pub(crate) fn recount(&mut self, attempt: Attempt) {
        let Some(open) = self.by_attempt.get_mut(&attempt) else { return };
        let replies = open.partial_bytes + open.last_reply_bytes;
        let bytes = OPEN_BYTES + open.writes.bytes + open.read_locks.bytes() + replies;
        self.bytes = self.bytes + bytes - std::mem::replace(&mut open.counted_bytes, bytes);
    }

    pub(crate) fn first_began(&self) -> Option<Instant> {
        self.by_attempt.values().map(|open| open.began).min()
    }

    pub(crate) fn len(&self) -> usize {
        self.by_attempt.len()
    }

    pub(crate) fn get(&self, attempt: Attempt) -> Option<&Open> {
        self.by_attempt.get(&attempt)
    }

    pub(crate) fn get_mut(&mut self, attempt: Attempt) -> Option<&mut Open> {
        self.by_attempt.get_mut(&attempt)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Attempt, &Open)> {
        self.by_attempt.iter().map(|(&attempt, open)| (attempt, open))
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (Attempt, &mut Open)> {
        self.by_attempt.iter_mut().map(|(&attempt, open)| (attempt, open))
    }

    /// The attempt that a session has open, and its number.
    pub(crate) fn of_session(&self, session: SessionId) -> Option<(Attempt, u64)> {
        self.by_session.get(&session).map(|&attempt| (attempt, self.by_attempt[&attempt].id.number))
    }

    pub(crate) fn writing_to(&self, collection: CollectionId) -> Vec<Attempt> {
        let writes_to =
            |open: &Open| open.writes.edits.keys().chain(&open.writes.shares).any(|key| key.collection() == collection);
        self.iter().filter(|(_, open)| writes_to(open)).map(|(attempt, _)| attempt).collect()
    }

    /// Whether it has writers, and each has deleted again all that it inserted there, and changed nothing else.
    pub(crate) fn only_undone_in(&self, collection: CollectionId) -> bool {
        let edits = self.iter().flat_map(|(_, open)| open.writes.edits.values());
        let mut edits = edits.filter(|edit| edit.key.collection() == collection).peekable();
        edits.peek().is_some() && edits.all(|edit| edit.before.body.is_none() && edit.after.is_none())
    }

    pub(crate) fn remove(&mut self, attempt: Attempt) -> Option<Open> {
        let open = self.by_attempt.remove(&attempt)?;
        self.by_session.remove(&open.id.session);
        self.bytes -= open.counted_bytes;
        Some(open)
    }

    pub(crate) fn why_ended(&self, attempt: Attempt) -> Option<AbortReason> {
        self.ended.get(&attempt).copied()
    }

    pub(crate) fn forget_ended(&mut self, expired: impl Fn(Instant) -> bool) {
        while let Some((_, attempt)) = self.ended_order.pop_front_if(|(at, _)| expired(*at)) {
            self.ended.remove(&attempt);
        }
        self.abandoned.retain(|_, at| !expired(*at));
    }
}

const ABANDONED_MAX: usize = 10_000;

pub(crate) fn aborted(reason: AbortReason) -> Halt {
    fail(Code::NoSuchTransaction, format!("The transaction was aborted: {reason}"))
}

impl Transactions {
    /// Checks that this primary holds what the router thinks it does, and that the router is not ahead of it.
    pub(crate) fn held_for(&self, env: &Env, participation: &Participation) -> Result<&Open, AbortReason> {
        let open = self.kept_for(env, participation)?;
        if open.has_failed { Err(AbortReason::StatementFailed) } else { Ok(open) }
    }

    /// As `held_for`, even if it can do no more.
    pub(crate) fn kept_for(&self, env: &Env, participation: &Participation) -> Result<&Open, AbortReason> {
        let same_term = participation.sequence == 0 || participation.term == Some(env.term());
        let held =
            |open: &&Open| (same_term && participation.sequence <= open.sequence) || !Rule::CountStatements.holds();
        let open = self.open.get(participation.attempt).filter(held);
        open.ok_or_else(|| self.open.why_ended(participation.attempt).unwrap_or(AbortReason::LostWithPrimary))
    }

    /// Opens the transaction if this is its first request here.
    pub(crate) fn join(
        &mut self,
        env: &Env,
        log: &Log,
        ledger: &mut Ledger,
        waiters: &mut impl Waiters,
        store: &dyn Store,
        participation: &Participation,
        snapshot: Timestamp,
        age: Timestamp,
    ) -> Result<()> {
        let Participation { id, attempt, sequence, .. } = *participation;
        if self.open.get(attempt).is_some() || (sequence > 0 && Rule::CountStatements.holds()) {
            return self.held_for(env, participation).map(drop).map_err(aborted);
        }
        if let Some(reason) = self.open.why_ended(attempt) {
            return Err(aborted(reason));
        }
        if self.open.abandoned.contains_key(&id) {
            return Err(aborted(AbortReason::AbortedByClient));
        }
        let fate = ledger.fate(log.view(store), id)?;
        if self.prepared.attempt_of(id).is_some() || matches!(fate, Fate::Committed | Fate::Written) {
            let message = "This transaction number has already been used to commit";
            return Err(fail(Code::ConflictingOperationInProgress, message));
        }
        if fate == Fate::Refused && Rule::WriteOnceVote.holds() {
            return Err(aborted(AbortReason::FencedBeforeJoining));
        }
        self.supersede_open(env, log, waiters, id);
        if self.drain != Drain::Off {
            self.turned_away += 1;
            return Err(Failure::Overloaded.into());
        }
        if self.open.of_session(id.session).is_some() {
            return Err(aborted(AbortReason::SessionBusy));
        }
        let open = Open {
            id,
            age,
            rank: age,
            snapshot,
            began: env.now().instant,
            answered: env.now().instant,
            query_at: env.now().instant + QUERY_PERIOD,
            writes: Writes::default(),
            locks: Vec::new(),
            read_locks: ReadLocks::default(),
            lease: None,
            sequence,
            partial: Vec::new(),
            unposted: Vec::new(),
            refreshed_to: None,
            last_reply: None,
            has_failed: false,
            seen: EntryNumber::NONE,
            stall: (Stall::Running, env.now().instant),
            stall_elsewhere: Stall::Running,
            parked: None,
            link: None,
            partial_bytes: 0,
            last_reply_bytes: 0,
            counted_bytes: 0,
        };
        self.open.by_attempt.insert(attempt, open);
        self.open.by_session.insert(id.session, attempt);
        Ok(())
    }

    /// For a first statement that queued here and is then sent elsewhere. This group is no voter, so it would not hear
    /// if the transaction were settled through another router. The transaction may join again.
    pub(crate) fn leave_if_untouched(&mut self, waiters: &impl Waiters, attempt: Attempt) {
        let is_waiting = |open: &Open| open.parked.is_some_and(|ticket| waiters.is_parked(ticket));
        if self.open.get(attempt).is_some_and(|open| open.sequence == 0 && open.locks.is_empty() && !is_waiting(open)) {
            self.open.remove(attempt);
        }
    }

    /// A session that uses a higher number has given up on its open transaction.
    pub(crate) fn supersede_open(&mut self, env: &Env, log: &Log, waiters: &mut impl Waiters, id: TransactionId) {
        if let Some((attempt, _)) = self.open.of_session(id.session).filter(|&(_, number)| number < id.number) {
            self.abort_open(env, log, waiters, attempt, AbortReason::Superseded);
        }
    }

    pub(crate) fn abandon_open(&mut self, env: &Env, log: &Log, waiters: &mut impl Waiters, id: TransactionId) {
        if self.open.abandoned.len() < ABANDONED_MAX {
            self.open.abandoned.insert(id, env.now().instant);
        }
        if let Some((attempt, _)) = self.open.of_session(id.session).filter(|&(_, number)| number == id.number) {
            self.abort_open(env, log, waiters, attempt, AbortReason::AbortedByClient);
        }
    }

    /// Needs no log entry: a transaction that this group has lost cannot get its vote.
    pub(crate) fn abort_open(
        &mut self,
        env: &Env,
        log: &Log,
        waiters: &mut impl Waiters,
        attempt: Attempt,
        reason: AbortReason,
    ) {
        if let std::collections::hash_map::Entry::Vacant(vacant) = self.open.ended.entry(attempt) {
            vacant.insert(reason);
            self.open.ended_order.push_back((env.now().instant, attempt));
        }
        if let Some(open) = self.open.remove(attempt) {
            for key in &open.writes.shares {
                self.escrow.withdraw(key, attempt);
            }
            self.release_after_lease(log, attempt, open.lease, open.locks);
            if let Some(ticket) = open.parked {
                waiters.interrupt(self, ticket, env.now().instant);
            }
        }
    }

    pub(crate) fn has_locks_in(&self, collection: CollectionId, attempt: Option<Attempt>) -> bool {
        let open = attempt.and_then(|attempt| self.open.get(attempt));
        open.is_some_and(|open| documents_in(&open.locks, collection).next().is_some())
    }
}
