//! Leases on an open transaction's locks, which let its router move its snapshot without asking this group.
//!
//! Invariant: nobody else writes a leased document at or beneath the lease's time. If the transaction is aborted here,
//! its locks stay until its router releases it or the lease expires, and the clock is then raised. A lease never passes
//! the logged ceiling, so a new primary starts above it. Expiry rests on no clock being right.
//!
//! Only locks that nobody else is likely to want are leased, since a wound would have to wait for the router.

use std::collections::BTreeMap;

use waybill_protocol::{Attempt, CollectionId, Instant, Rule, Timestamp};

use crate::base::wait::{LockKey, Wait};
use crate::env::Env;
use crate::log::Log;
use crate::txn::Transactions;
use crate::txn::locks::documents_in;

/// A transaction with more than this is not worth the search for contended ones.
const LOCKS_MAX: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct Lease {
    until: Timestamp,
    expires: Instant,
}

#[derive(Default)]
pub(crate) struct Leases {
    /// The locks of transactions that were aborted while they had a lease.
    lost: BTreeMap<Attempt, (Lease, Vec<LockKey>)>,
    /// None is granted until then.
    suspended_until: Instant,
}

impl Leases {
    /// At or above every lease in the collection whose transaction is no longer open.
    pub(crate) fn latest_lost_in(&self, collection: CollectionId) -> Timestamp {
        let lost = self.lost.values().filter(|(_, locks)| any_in(locks, collection));
        lost.map(|(lease, _)| lease.until).max().unwrap_or_default()
    }

    pub(crate) fn next_expiry(&self) -> Option<Instant> {
        self.lost.values().map(|(lease, _)| lease.expires).min()
    }
}

impl Transactions {
    /// For `Written::locked_until`. The transaction has just read at `snapshot`.
    pub(super) fn grant_lease(&mut self, env: &Env, log: &Log, attempt: Attempt, snapshot: Timestamp) -> Timestamp {
        let Some(open) = self.open.get(attempt).filter(|open| !open.read_locks.have_lapsed()) else {
            return Timestamp::ZERO;
        };
        let is_quiet = |lock: &LockKey| match lock {
            LockKey::Document(key) => {
                !(self.read_then_written.contains(key) || self.waited_for.contains(key) || self.is_often_shared(key))
            }
            _ => true,
        };
        if env.now().instant < self.leases.suspended_until
            || open.locks.len() > LOCKS_MAX
            || !open.writes.shares.is_empty()
            || !open.locks.iter().all(is_quiet)
        {
            return snapshot;
        }
        let wanted = log.clock().max(env.now().wall).after(env.config().lock_lease);
        let until = wanted.min(log.ceiling_over(snapshot));
        let lease = Lease { until, expires: env.now().instant + env.config().lock_lease };
        self.open.get_mut(attempt).into_iter().for_each(|open| open.lease = Some(lease));
        until
    }

    /// For a collection that is losing its name. Whatever takes the name must come after the snapshots at which
    /// transactions may still see the old documents. Raising the clock would spare the wait, but while it was ahead of
    /// the routers' clocks, their transactions would miss what other routers had just written.
    pub(crate) fn await_leases(&mut self, env: &Env, log: &mut Log, collection: CollectionId) -> Result<(), Wait> {
        let open = self.open.iter().filter_map(|(_, open)| Some((open.lease?, &open.locks)));
        let all = open.chain(self.leases.lost.values().map(|(lease, locks)| (*lease, locks)));
        let leases: Vec<_> = all.filter(|(_, locks)| any_in(locks, collection)).map(|(lease, _)| lease).collect();
        if let Some(expires) = leases.iter().map(|lease| lease.expires).max().filter(|&at| at > env.now().instant) {
            self.leases.suspended_until = expires + env.config().lock_lease;
            return Err(Wait::Until(expires));
        }
        leases.iter().for_each(|lease| log.observe(lease.until));
        Ok(())
    }

    /// Whether an open transaction's locks may be given to others now.
    pub(super) fn end_lease_if_expired(&mut self, env: &Env, log: &mut Log, attempt: Attempt) -> bool {
        let Some(open) = self.open.get_mut(attempt).filter(|_| Rule::HonourLeases.holds()) else { return true };
        if let Some(lease) = open.lease.take_if(|lease| lease.expires <= env.now().instant) {
            log.observe(lease.until);
        }
        open.lease.is_none()
    }

    /// For a transaction that has been aborted.
    pub(super) fn release_after_lease(
        &mut self,
        log: &Log,
        attempt: Attempt,
        lease: Option<Lease>,
        locks: Vec<LockKey>,
    ) {
        match lease.filter(|lease| lease.until > log.clock() && Rule::HonourLeases.holds()) {
            Some(lease) => self.leases.lost.entry(attempt).or_insert((lease, Vec::new())).1.extend(locks),
            None => self.locks.release(locks, attempt),
        }
    }

    /// Its router has relied on the lease up to `floor` at most, and will do so no more.
    pub(crate) fn surrender_lease(&mut self, log: &mut Log, attempt: Attempt, floor: Timestamp) {
        log.observe(floor);
        self.open.get_mut(attempt).into_iter().for_each(|open| open.lease = None);
        if let Some((_, locks)) = self.leases.lost.remove(&attempt) {
            self.locks.release(locks, attempt);
        }
    }

    pub(crate) fn expire_leases(&mut self, env: &Env, log: &mut Log) {
        for (attempt, (lease, locks)) in
            self.leases.lost.extract_if(.., |_, (lease, _)| lease.expires <= env.now().instant)
        {
            log.observe(lease.until);
            self.locks.release(locks, attempt);
        }
    }
}

fn any_in(locks: &[LockKey], collection: CollectionId) -> bool {
    documents_in(locks, collection).next().is_some()
}
