//! The documents that a group holds without owning them: copies that are arriving, and those that have left.
//!
//! Invariant: a request at some time is shown a document only if this group owned its shard key at that time.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_document::{Code, Filter, trusted};
use waybill_protocol::{Change, Collection, CollectionId, GroupId, KeySpan, Rule, Timestamp};
use waybill_storage::{Mutation, Table};

use crate::collections::CollectionState;
use crate::documents::Version;
use crate::halt::{Result, fail};
use crate::keys::{self, DocumentKey};
use crate::shard::Shard;
use crate::statement::Context;
use crate::twins::TwinnedIds;
use crate::waiting::Wait;

const ARRIVAL_PAUSE: std::time::Duration = std::time::Duration::from_millis(20);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Custody {
    /// This group. Absent until it first takes part in a move, and so hides nothing.
    keeper: Option<GroupId>,
    pub(super) inbound: Option<Inbound>,
    /// Documents from this key on may be orphans, which are still to be deleted.
    pub(super) sweep: Option<Bytes>,
    /// Earlier times may have spare copies too.
    pub(super) tidy_since: Timestamp,
    pub(crate) twinned: TwinnedIds,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Inbound {
    pub(super) keys: KeySpan,
    /// How many parcels have been stored.
    pub(super) parcels: u64,
}

impl Custody {
    pub(super) fn is_tidy(&self) -> bool {
        self.inbound.is_none() && self.sweep.is_none()
    }
}

impl CollectionState {
    pub(crate) fn shows(&self, body: &[u8], time: Timestamp) -> bool {
        let Some(keeper) = self.custody.keeper else { return true };
        (self.custody.is_tidy() && time >= self.custody.tidy_since)
            || self.definition.ownership.owner(&self.shard_key_of(body), time) == Some(keeper)
            || !Rule::HideOrphans.holds()
    }

    /// Since when the keys' owners had been as they were at `time`.
    pub(crate) fn placed_as_of(&self, time: Timestamp) -> Timestamp {
        let moved = self.definition.ownership.moves.iter().rev().find(|moved| moved.time <= time);
        moved.map_or(Timestamp::ZERO, |moved| moved.time).max(self.definition.placed_at)
    }

    /// A document that has no valid key counts as having the least. Its range never moves; see `export`.
    pub(crate) fn shard_key_of(&self, body: &[u8]) -> Vec<u8> {
        self.shard_key.as_ref().and_then(|key| key.shard_key(trusted(body)).ok()).unwrap_or_default()
    }

    pub(super) fn is_arriving(&self, body: &[u8]) -> bool {
        self.custody.inbound.as_ref().is_some_and(|inbound| inbound.keys.contains(&self.shard_key_of(body)))
    }

    /// Whether a range that the statement could touch has moved since `snapshot`. Its versions of that time are not here.
    pub(crate) fn has_moved_under(&self, change: &Change, snapshot: Timestamp) -> bool {
        let moves = self.definition.ownership.moves_after(snapshot);
        if moves.is_empty() || !Rule::MoveConflicts.holds() {
            return false;
        }
        let target = match change {
            Change::Insert(document) | Change::InsertTwin(document) => {
                let key = self.shard_key_of(document);
                return moves.iter().any(|moved| moved.keys.contains(&key));
            }
            Change::Update { target, .. } | Change::Delete { target, .. } | Change::Lock { target, .. } => target,
        };
        let (Some(key), Ok(filter)) = (&self.shard_key, Filter::parse(trusted(&target.query.filter))) else {
            return true;
        };
        let ranges = key.ranges(&filter);
        moves.iter().any(|moved| ranges.iter().any(|range| moved.keys.overlaps(&range.start, &range.end)))
    }
}

impl Shard {
    /// Whether an insert finds its `_id` taken by `latest`. It may write over an orphan, but not over an arriving copy,
    /// which the donor will not send again. That may be of a document since deleted, so it is no duplicate yet either.
    pub(crate) fn is_taken(&self, context: Context<'_>, latest: &Version) -> Result<bool> {
        match &latest.body {
            Some(body) if context.collection.is_arriving(body) => Err(match context.attempt {
                Some(_) => fail(Code::WriteConflict, "Write conflict: a document with this _id is being moved here"),
                None => Wait::Until(self.now.instant + ARRIVAL_PAUSE).into(),
            }),
            body => Ok(body.as_ref().is_some_and(|body| context.collection.shows(body, Timestamp::MAX))),
        }
    }

    /// Must come before a document is put in `place`, which is one of those of `first`.
    pub(crate) fn note_place(&mut self, first: &DocumentKey, place: &DocumentKey) {
        let is_noted = |held: &CollectionState| held.custody.twinned.may_contain(first.encoded_id());
        if place != first && !self.collections.known(first.collection()).is_some_and(|held| is_noted(held)) {
            self.change_custody(first.collection(), |custody| custody.twinned.insert(first.encoded_id()));
        }
    }

    pub(super) fn change_custody(&mut self, id: CollectionId, change: impl FnOnce(&mut Custody)) {
        let Some(mut custody) = self.collections.known(id).map(|held| held.custody.clone()) else { return };
        custody.keeper = Some(self.group);
        change(&mut custody);
        if custody.sweep.is_some() {
            self.moves.sweeps.insert(id);
        }
        self.collections.save_custody(&mut self.overlay, id, custody);
    }

    /// A collection's next version ends any move that was under way, one way or the other.
    pub(crate) fn end_move(&mut self, next: &Collection) {
        self.moves.outbound.remove(&next.id);
        let moved_at = next.ownership.moved_at();
        if moved_at != Timestamp::ZERO {
            // The donor served reads up to that time.
            self.timeline.observe(moved_at);
            self.timeline.cover(&mut self.overlay, self.now, moved_at);
        }
        let Some(custody) = self.collections.known(next.id).map(|held| held.custody.clone()) else { return };
        if next.dropped {
            self.moves.sizes.forget(&mut self.overlay, next.id);
            if custody != Custody::default() {
                self.overlay.log(Mutation::Delete { table: Table::Records, key: &keys::custody(next.id) });
            }
        } else if let Some(inbound) = custody.inbound {
            let arrived = next.ownership.owner(&inbound.keys.start, Timestamp::MAX) == Some(self.group);
            self.change_custody(next.id, |custody| {
                custody.inbound = None;
                custody.tidy_since = custody.tidy_since.max(moved_at);
                custody.sweep = (!arrived).then(Bytes::new);
            });
        } else if custody.sweep.is_some() {
            self.moves.sweeps.insert(next.id);
        }
    }
}
