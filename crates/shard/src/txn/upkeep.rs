//! Clearing up after lost routers and quiet clients.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::{AbortReason, Attempt, ParticipantList, RouterId, TransactionId};

use crate::env::Env;
use crate::log::Log;
use crate::txn::{Transactions, Waiters};

/// How long a router gets to settle a participant list before another is asked.
const DOUBT_PERIOD: Duration = Duration::from_millis(700);
/// How often a router is asked about a transaction that stays open. Most have ended long before.
pub(crate) const QUERY_PERIOD: Duration = Duration::from_secs(1);

impl Transactions {
    /// `alive` is in order.
    pub(crate) fn abort_abandoned(&mut self, env: &mut Env, log: &Log, waiters: &mut impl Waiters, alive: &[RouterId]) {
        self.rights_of_way.forget_ended(env.now().instant, alive);
        self.pending_upserts.forget_ended(&self.locks);
        let abandoned = self.open.iter().filter_map(|(attempt, open)| {
            if alive.binary_search(&attempt.router).is_err() {
                Some((attempt, AbortReason::RouterSilent))
            } else {
                let too_old = env.now().instant - open.began >= env.config().transaction_lifetime;
                too_old.then_some((attempt, AbortReason::OpenTooLong))
            }
        });
        for (attempt, reason) in abandoned.collect::<Vec<_>>() {
            env.counters_mut().abandoned += 1;
            self.abort_open(env, log, waiters, attempt, reason);
        }
    }

    /// The open transactions that it is time to ask their routers about.
    pub(crate) fn take_due_queries(
        &mut self,
        env: &Env,
        waiters: &impl Waiters,
    ) -> BTreeMap<RouterId, Vec<(TransactionId, Attempt)>> {
        let (now, mut by_router) = (env.now().instant, BTreeMap::<_, Vec<_>>::new());
        for (attempt, open) in self.open.iter_mut().filter(|(_, open)| now >= open.query_at) {
            open.query_at = now + QUERY_PERIOD;
            // One that is waiting here is not idle, and may be a router's own, which has no session to vouch for it.
            if open.parked.is_none_or(|ticket| !waiters.is_parked(ticket)) {
                by_router.entry(attempt.router).or_default().push((open.id, attempt));
            }
        }
        by_router
    }

    /// The prepared transactions that it is time to report as in doubt. `alive` is in order.
    pub(crate) fn take_doubts(&mut self, env: &mut Env, alive: &[RouterId]) -> Vec<ParticipantList> {
        let now = env.now().instant;
        let mut participant_lists = Vec::new();
        for prepared in self.prepared.iter_mut() {
            let orphaned = !prepared.doubted && alive.binary_search(&prepared.participant_list.attempt.router).is_err();
            if orphaned || now >= prepared.doubt_at {
                (prepared.doubted, prepared.doubt_at) = (true, now + DOUBT_PERIOD);
                participant_lists.push(prepared.participant_list.clone());
            }
        }
        env.counters_mut().doubts += participant_lists.len() as u64;
        participant_lists
    }

    /// With no router to report them to, they stay due for the first that comes. But an operator must see them.
    pub(crate) fn count_doubts(&mut self, env: &mut Env) {
        let now = env.now().instant;
        env.counters_mut().doubts += self.prepared.iter_mut().filter(|it| now >= it.doubt_at).count() as u64;
    }

    /// Comes after the doubts have been taken.
    pub(crate) fn upkeep(&mut self, env: &Env) {
        let now = env.now().instant;
        self.escrow.stuck = self.prepared.iter_mut().any(|prepared| prepared.doubted && !prepared.shares.is_empty());
        let lifetime = env.config().transaction_lifetime.max(env.config().longest_transaction_lifetime);
        self.open.forget_ended(|ended| now - ended >= lifetime);
    }

    /// Lets go of the documents that nobody has fought over lately.
    pub(crate) fn forget_calm(&mut self, env: &Env) {
        let now = env.now().instant;
        self.read_then_written.forget_calm(now);
        self.waited_for.forget_calm(now);
        self.often_shared.forget_calm(now);
        self.shared_in_vain.forget_calm(now);
        self.hotspots.cool();
    }
}
