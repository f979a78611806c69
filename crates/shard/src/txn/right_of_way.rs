//! A write that keeps losing the document that its search found may have the collection's later writers wait for it.
//!
//! No answer rests on it. Those that are older, or were open here before it was granted and have locks in the
//! collection, go on, but they are finitely many. So do inserts, unless they may evict a document. It ends with the
//! write, with its router, or after the time that was asked for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use waybill_protocol::{
    Change, CollectionId, Instant, Request, RightOfWay, RouterId, Stall, Timestamp, Write, WriteScope,
};

use crate::base::wait::{LockKey, Wait};
use crate::env::Env;
use crate::txn::rank::wounds_from;
use crate::txn::{Transactions, Waiters};

const LOOK_AGAIN: Duration = Duration::from_millis(10);

/// From when until when each one holds, oldest write first.
#[derive(Default)]
pub(crate) struct RightsOfWay(BTreeMap<(CollectionId, Timestamp, RouterId), Range<Instant>>);

impl RightsOfWay {
    pub(crate) fn grant(&mut self, right: RightOfWay, now: Instant) {
        let RightOfWay { collection, age, router, lasts } = right;
        let right = self.0.entry((collection, age, router)).or_insert(now..now);
        *right = if right.contains(&now) { right.start } else { now }..now + lasts;
    }

    /// `alive` is in order.
    pub(crate) fn forget_ended(&mut self, now: Instant, alive: &[RouterId]) {
        self.0.retain(|(.., router), right| right.contains(&now) && alive.binary_search(router).is_ok());
    }

    /// When the first was granted, of those that go before this rank.
    fn held_since(&self, collection: CollectionId, rank: Timestamp, now: Instant) -> Option<Instant> {
        let rights = self.0.range((collection, Timestamp::ZERO, RouterId(0))..);
        let rights = rights.take_while(|((id, age, _), _)| *id == collection && *age < rank);
        rights.filter(|(_, right)| right.contains(&now)).map(|(_, right)| right.start).min()
    }
}

impl Transactions {
    /// Whether a read that waits for this lock may be the search of a write with the right of way, and is behind an
    /// overdue decision. Its router must then be told, so as to give the right back.
    pub(crate) fn holds_up_a_right_of_way(&self, env: &Env, request: &Request, lock: &LockKey) -> bool {
        let Request::Read(read) = request else { return false };
        self.rights_of_way.held_since(read.collection.id, Timestamp::MAX, env.now().instant).is_some()
            && self.first_prepared_holder(lock).is_some_and(|prepared| prepared.doubted)
    }

    /// Whether this is a write that has long been losing, and is behind a decision that is not overdue. It then counts
    /// as running, and keeps its right of way. Otherwise each next transaction could begin meanwhile, and be prepared
    /// in time.
    pub(crate) fn keeps_right_of_way(&self, request: &Request, lock: &LockKey) -> bool {
        wounds_from(request).is_some() && self.first_prepared_holder(lock).is_some_and(|prepared| !prepared.doubted)
    }

    pub(crate) fn give_way(
        &mut self,
        env: &Env,
        waiters: &mut impl Waiters,
        write: &Write,
        rank: Timestamp,
        is_capped: impl FnOnce() -> bool,
    ) -> Result<(), Wait> {
        let attempt = match write.scope {
            WriteScope::Transaction { participation, .. } => Some(participation.attempt),
            WriteScope::Alone { .. } | WriteScope::Claiming { .. } | WriteScope::Cleared { .. } => None,
        };
        let Some(since) = self.rights_of_way.held_since(write.collection.id, rank, env.now().instant) else {
            return Ok(());
        };
        let was_open = attempt.and_then(|attempt| self.open.get(attempt)).is_some_and(|open| open.began <= since);
        if was_open && self.has_locks_in(write.collection.id, attempt)
            || write.statements.iter().all(|statement| matches!(statement.change, Change::Insert(_))) && !is_capped()
        {
            return Ok(());
        }
        // It may hold something else that the write needs.
        attempt.into_iter().for_each(|attempt| self.note_stall(env, waiters, attempt, Stall::Waiting));
        Err(Wait::Until(env.now().instant + LOOK_AGAIN))
    }
}
