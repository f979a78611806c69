//! What transactions know of the waits for their locks. Who is wounded for one is up to `schedule::deadlock`.

use std::time::Duration;

use waybill_protocol::{Attempt, Stall, Timestamp};

use crate::base::wait::{LockKey, Ticket};
use crate::env::Env;
use crate::txn::patience::SUSPECT_OUTAGE;
use crate::txn::prepared::PreparedTransaction;
use crate::txn::{Transactions, Waiters};

impl Transactions {
    /// As its router reports. It may outlast a wait here, if the transaction has sent to several groups at once.
    pub(crate) fn note_stall_elsewhere(
        &mut self,
        env: &Env,
        waiters: &mut impl Waiters,
        attempt: Attempt,
        stall: Stall,
    ) {
        self.open.get_mut(attempt).into_iter().for_each(|open| open.stall_elsewhere = stall);
        if stall == Stall::Stranded {
            self.prepared.note_stranded(attempt, env.now().instant);
        }
        self.note_stall(env, waiters, attempt, stall);
    }

    /// Whoever is first in line for a stalled transaction's locks looks at once at whether it may wound it.
    pub(crate) fn note_stall(&mut self, env: &Env, waiters: &mut impl Waiters, attempt: Attempt, stall: Stall) {
        let Some(open) = self.open.get_mut(attempt).filter(|open| open.stall.0 != stall) else { return };
        open.stall = (stall, env.now().instant);
        for ticket in
            open.locks.iter().filter(|_| stall != Stall::Running).flat_map(|key| self.locks.first_writers(key))
        {
            waiters.review(ticket, env.now().instant);
        }
    }

    /// Whether a transaction has held this lock prepared for so long that one of its groups is probably electing.
    pub(crate) fn is_stuck(&self, env: &Env, key: &LockKey) -> bool {
        let now = env.now().instant;
        self.first_prepared_holder(key).is_some_and(|prepared| {
            // Patience is for groups that are slow, and not for one that is silent.
            let is_stranded = prepared.stranded_at.is_some_and(|said_at| now - said_at < SUSPECT_OUTAGE);
            now - prepared.held_since >= if is_stranded { SUSPECT_OUTAGE } else { self.patience.longest(now) }
        })
    }

    /// Whether the lock's first holder is open, and has been answered nothing here for so long.
    pub(crate) fn has_quiet_holder(&self, env: &Env, key: &LockKey, span: Duration) -> bool {
        let holder = self.locks.holders(key).first().and_then(|&holder| self.open.get(holder));
        holder.is_some_and(|open| env.now().instant - open.answered >= span)
    }

    pub(super) fn first_prepared_holder(&self, key: &LockKey) -> Option<&PreparedTransaction> {
        let first_sharer = match key {
            LockKey::Document(document) if !self.locks.is_held_alone(key) => {
                self.escrow.pool(document).and_then(|pool| pool.first_prepared())
            }
            _ => None,
        };
        let holder = first_sharer.or(self.locks.holders(key).first().copied());
        self.prepared.get(holder?)
    }

    pub(crate) fn note_lock_wait(&mut self, env: &mut Env, key: &LockKey, is_to_write: bool) {
        assert!(!self.locks.holders(key).is_empty(), "a request would wait for ever on {key:?}, which is free");
        env.counters_mut().lock_waits += 1;
        if let LockKey::Document(document) = key {
            self.hotspots.note(document, |heat| &mut heat.waits);
            if is_to_write {
                self.waited_for.note(document, env.now().instant);
            }
        }
    }

    /// Returns false if the transaction is not open.
    pub(crate) fn note_parked(&mut self, attempt: Attempt, ticket: Ticket) -> bool {
        self.open.get_mut(attempt).map(|open| open.parked = Some(ticket)).is_some()
    }

    pub(crate) fn raise_rank(&mut self, attempt: Attempt, rank: Timestamp) {
        self.open.get_mut(attempt).into_iter().for_each(|open| open.rank = open.rank.min(rank));
    }
}
