//! Transactions that rely on a collection which is dropped, renamed or placed afresh.
//!
//! A lock or a pin names a document of one collection in one group, but a client reads by the collection's name. Once
//! the name means something else, the lock says nothing of what the client would now be shown.
//!
//! Invariant: no transaction relies on such a lock at a time after the change. An open one loses its locks, a pin is
//! refused, and the change waits for those that are prepared, so that it comes after their commits.
//!
//! Open transactions lose their locks too when a filter that could match only the locked document may now match others.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::{AbortReason, Collection, CollectionId, Instant, Prepare};

use crate::base::keys::DocumentKey;
use crate::base::wait::Wait;
use crate::data::Data;
use crate::data::collections::{Build, CollectionState, Index};
use crate::env::Env;
use crate::log::Log;
use crate::txn::locks::documents_in;
use crate::txn::prepared::PreparedTransaction;
use crate::txn::{Transactions, Waiters};

const LOOK_AGAIN: Duration = Duration::from_millis(2);
/// It runs out, since the change may be given up.
const CLOSED_FOR: Duration = Duration::from_millis(100);

/// The collections whose changes are waiting, each with when that was last so. A stream of prepares must not hold them
/// up.
#[derive(Default)]
pub(crate) struct Closing(BTreeMap<CollectionId, Instant>);

/// Whether an `_id`, or the key of some index, is about to stop being unique.
pub(crate) fn admits_more_matches(held: &CollectionState, next: &Collection) -> bool {
    let is_enforced = |index: &&Index| index.spec.is_unique() && matches!(index.state.build, Build::Ready(_));
    let is_lost = |index: &Index| next.indexes.iter().all(|kept| kept.id != index.id);
    held.definition.shard_key != next.shard_key || held.indexes.iter().filter(is_enforced).any(is_lost)
}

impl Transactions {
    /// Waits for the prepared transactions that hold a document of the collection without changing it.
    pub(crate) fn await_pins(&mut self, env: &Env, collection: CollectionId) -> Result<(), Wait> {
        let now = env.now().instant;
        self.closing.0.retain(|&id, at| id != collection && now - *at < CLOSED_FOR);
        let has_pin = |prepared: &PreparedTransaction| {
            let is_pin = |key: &DocumentKey| self.prepared.edit_of(key).is_none() && !prepared.shares.contains(key);
            documents_in(&prepared.locks, collection).any(is_pin)
        };
        if self.prepared.iter().any(has_pin) {
            self.closing.0.insert(collection, now);
            return Err(Wait::Until(now + LOOK_AGAIN));
        }
        Ok(())
    }

    /// A lock that only a read asked for lapses, so the read is checked as any other. Any other lock ends its
    /// transaction.
    pub(crate) fn end_locks_in(&mut self, env: &Env, log: &Log, waiters: &mut impl Waiters, collection: CollectionId) {
        let holders = self.open.iter().filter(|(_, open)| documents_in(&open.locks, collection).next().is_some());
        for attempt in holders.map(|(attempt, _)| attempt).collect::<Vec<_>>() {
            self.release_provisional(attempt);
            self.lapse_read_locks_in(attempt, collection);
            if self.open.get(attempt).is_some_and(|open| documents_in(&open.locks, collection).next().is_some()) {
                self.abort_open(env, log, waiters, attempt, AbortReason::CollectionReplaced);
            }
        }
    }

    /// Whether the vote would rest on a collection that is no longer the one that the transaction read, or soon will
    /// not be.
    pub(crate) fn rests_on_replaced(&self, env: &Env, data: &Data, prepare: &Prepare) -> bool {
        let is_closing = |id| self.closing.0.get(&id).is_some_and(|&at| env.now().instant - at < CLOSED_FOR);
        let mut pins = prepare.pins.iter().filter_map(|(name, pin)| Some((*name, DocumentKey::from_row(&pin.0)?)));
        let is_astray = pins.any(|(name, key)| {
            let held = data.collections().live(key.collection());
            is_closing(key.collection())
                || held.is_none_or(|held| held.name != name || held.definition.placed_at > prepare.snapshot)
        });
        let locks = self.open.get(prepare.participation.attempt).map_or(&[][..], |open| &open.locks);
        is_astray || self.closing.0.keys().any(|&id| is_closing(id) && documents_in(locks, id).next().is_some())
    }
}
