//! The end of a move at the donor.
//!
//! Invariant: a range is handed over only when the recipient has stored every change to it, and no transaction holds
//! any of its documents, or has a pin on its keys or a receipt in its collection prepared. The pause only helps that moment come. It
//! is a lease, so a router or a recipient that dies cannot keep writes waiting.

use std::time::Duration;

use bytes::Bytes;
use waybill_protocol::{
    AbortReason, Attempt, Backlog, Collection, CollectionId, Instant, KeySpan, Placement, Prepare, Rule, Step, Tally,
    Timestamp,
};
use waybill_storage::{Store, StoreError};

use super::export::cut_short;
use super::moves_of;
use super::orphan_ranges::Sweep;
use crate::data::collections::CollectionState;
use crate::env::effort::rows_in;
use crate::env::halt::Result;
use crate::log::keys::DocumentKey;
use crate::schedule::waiting::Wait;
use crate::shard::Shard;
use crate::txn::locks::documents_in;

const LOOK_AGAIN: Duration = Duration::from_millis(1);
const PAUSED_WRITE_RETRY: Duration = Duration::from_millis(3);
const ROWS_PER_HOLDER_MAX: usize = 20_000;

/// A transaction that has documents of the range.
struct Holder {
    attempt: Attempt,
    since: Instant,
    prepared: bool,
}

impl Shard {
    /// A transaction that has locks in the collection already, or has had one lapse, goes on, so that it can finish.
    pub(crate) fn check_unpaused(&self, collection: CollectionId, attempt: Option<Attempt>) -> Result<(), Wait> {
        let has_lapsed =
            |attempt| self.open.get(attempt).is_some_and(|it| it.read_locks.lapsed_in(collection).next().is_some());
        if self.is_paused(collection) && !self.has_locks_in(collection, attempt) && !attempt.is_some_and(has_lapsed) {
            return Err(Wait::Until(self.now.instant + PAUSED_WRITE_RETRY));
        }
        Ok(())
    }

    /// A pin on a document that has since moved would not hold it. Nor may a stream of them keep a range from moving.
    pub(crate) fn pins_are_astray(&self, prepare: &Prepare, pins: &[DocumentKey]) -> bool {
        pins.iter().map(DocumentKey::collection).any(|id| {
            self.collections.known(id).is_some_and(|held| held.definition.ownership.moved_at() > prepare.snapshot)
                || self.check_unpaused(id, Some(prepare.participation.attempt)).is_err()
        })
    }

    fn is_paused(&self, collection: CollectionId) -> bool {
        let mut pauses = self.moves.outbound.range(moves_of(collection)).filter_map(|(_, outbound)| outbound.pause);
        pauses.any(|(_, until)| self.now.instant < until)
    }

    pub(crate) fn has_locks_in(&self, collection: CollectionId, attempt: Option<Attempt>) -> bool {
        let open = attempt.and_then(|attempt| self.open.get(attempt));
        open.is_some_and(|open| documents_in(&open.locks, collection).next().is_some())
    }

    /// Whether the range is free of transactions. If it is not, writes go on.
    pub(super) fn pause(&mut self, store: &dyn Store, step: Step, lease: Duration, evict: bool) -> Result<bool> {
        let (now, grace) = (self.now.instant, lease / 2);
        let (collection, outbound) = (self.moving(step.migration_attempt)?, self.outbound(step)?);
        let (keys, paused) = (outbound.keys().clone(), outbound.pause.is_some_and(|(_, until)| now < until));
        let mut holders = self.holders(store, &collection, &keys)?;
        for holder in holders.extract_if(.., |holder| evict && !holder.prepared && now - holder.since >= grace / 2) {
            self.abort_open(holder.attempt, AbortReason::RangeMoved);
        }
        // Nobody is made to wait for a transaction that shows no sign of ending.
        if !paused && holders.iter().any(|holder| now - holder.since > lease) {
            return Ok(false);
        }
        let outbound = self.outbound(step)?;
        let (since, _) = *outbound.pause.insert(outbound.pause.filter(|_| paused).unwrap_or((now, now + lease)));
        if holders.is_empty() {
            Ok(true)
        } else if now - since < grace {
            Err(Wait::Until(now + LOOK_AGAIN).into())
        } else {
            outbound.pause = None;
            Ok(false)
        }
    }

    pub(super) fn prolong_pause(&mut self, step: Step, lease: Duration) -> Result<()> {
        let now = self.now.instant;
        self.outbound(step)?.pause = Some((now, now + lease));
        Ok(())
    }

    /// `None` if more must be sent first, or transactions are in the way.
    pub(super) fn hand_over(
        &mut self,
        store: &dyn Store,
        step: Step,
        next: &Collection,
        floor: Timestamp,
        size: Tally,
    ) -> Result<Option<Placement>> {
        // Once it has been removed, nobody could learn of the choice.
        self.check_not_closed()?;
        let (collection, outbound) = (self.moving(step.migration_attempt)?, self.outbound(step)?);
        // Another router has ended this move's turn.
        if next.id != collection.id() || next.version.checked_sub(1) != Some(collection.definition.version) {
            return Err(cut_short());
        }
        let is_sent = outbound.left() == Backlog::Changes(0);
        let Some(carrier) = outbound.carrier.as_ref().filter(|it| is_sent && it.migration_batches == step.sequence)
        else {
            return Ok(None);
        };
        let (recipient, feeding) = (carrier.recipient, carrier.feeding);
        let keys = outbound.keys().clone();
        if !self.holders(store, &collection, &keys)?.is_empty() {
            return Ok(None);
        }
        // Above every read that was served here, and every copy that the recipient has written.
        self.timeline.observe(floor.max(self.leases.latest_lost_in(collection.id())));
        let (mut next, time) = (next.clone(), self.tick());
        next.ownership.moves.last_mut().into_iter().for_each(|moved| moved.time = time);
        self.redefine(next.clone())?;
        self.change_orphan_ranges(next.id, |orphan_ranges| {
            orphan_ranges.sweeps.push(Sweep::new(&collection, keys.clone()))
        });
        self.moves.sizes.disown(&mut self.overlay, next.id, &keys, size);
        self.advance_feed(recipient, &feeding);
        self.counters.ranges_handed_over += 1;
        Ok(Some(self.placement(next)))
    }

    fn holders(
        &mut self,
        store: &dyn Store,
        collection: &CollectionState,
        keys: &KeySpan,
    ) -> Result<Vec<Holder>, StoreError> {
        let (id, mut holders) = (collection.id(), Vec::new());
        let (view, documents) = (self.overlay.view(store), &mut self.documents);
        // A lock on a document that does not exist could be for any range. So could those that are too many to read.
        let mut is_in_range =
            |key: &DocumentKey, after: Option<&Bytes>, rows: &mut usize| -> Result<bool, StoreError> {
                let before = documents.latest(view, key)?.body;
                *rows += 1 + rows_in(before.as_ref().map_or(0, Bytes::len));
                let mut bodies = before.iter().chain(after).peekable();
                Ok(*rows > ROWS_PER_HOLDER_MAX
                    || bodies.peek().is_none()
                    || bodies.any(|body| keys.contains(&collection.shard_key_of(body))))
            };
        for (attempt, open) in self.open.iter() {
            let (has_undone, mut rows) = (open.writes.has_undone_in(id), 0);
            for key in documents_in(&open.locks, id).chain(open.read_locks.lapsed_in(id)) {
                let after = open.writes.edits.get(key).and_then(|edit| edit.after.as_ref());
                if has_undone || is_in_range(key, after, &mut rows)? {
                    holders.push(Holder { attempt, since: open.began, prepared: false });
                    break;
                }
            }
        }
        for prepared in self.prepared.iter().filter(|_| Rule::DrainPrepared.holds()) {
            let mut holds = prepared.receipt.as_ref().is_some_and(|receipt| receipt.collection.id == id);
            let (pinned, mut rows) = (prepared.pinned_keys.as_deref(), 0);
            let is_pinning = prepared.pinned_in.contains(&id) && pinned.is_none_or(|pinned| pinned.meet(id, keys));
            for key in documents_in(&prepared.locks, id) {
                let is_elsewhere = pinned.is_some_and(|pinned| pinned.account_for(key));
                holds = holds
                    || is_pinning
                    || !is_elsewhere && is_in_range(key, self.prepared.prepared_body(key), &mut rows)?;
            }
            if holds {
                holders.push(Holder {
                    attempt: prepared.participant_list.attempt,
                    since: prepared.held_since,
                    prepared: true,
                });
            }
        }
        Ok(holders)
    }
}
