//! The documents that a group holds without owning them: copies that are arriving, and those that have left.
//!
//! Invariant: a request at some time is shown a document only if this group owned its shard key at that time.

use serde::{Deserialize, Serialize};
use waybill_document::{Code, Filter, trusted};
use waybill_protocol::{Change, CollectionId, Document, GroupId, KeySpan, MoveId, Rule, Timestamp};
use waybill_storage::{Mutation, Table};

use super::moves_of;
use super::walk::{Walk, remove_listing};
use crate::data::collections::CollectionState;
use crate::data::documents::Version;
use crate::data::twins::TwinnedIds;
use crate::env::halt::{Halt, Result, fail};
use crate::log::keys::{self, DocumentKey};
use crate::schedule::waiting::Wait;
use crate::serve::statement::Context;
use crate::shard::Shard;

const ARRIVAL_PAUSE: std::time::Duration = std::time::Duration::from_millis(20);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OrphanRanges {
    /// This group. Absent until it first takes part in a move, and so hides nothing.
    index_shard: Option<GroupId>,
    /// No two of these, nor one of these and one of `sweeps`, have a key in common.
    pub(super) inbound: Vec<Inbound>,
    pub(super) sweeps: Vec<Sweep>,
    /// Earlier times may have spare copies too.
    pub(super) tidy_since: Timestamp,
    pub(crate) twinned: TwinnedIds,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Inbound {
    pub(super) id: MoveId,
    pub(super) keys: KeySpan,
    /// The latest migration attempt, and how many of its batches have been stored.
    pub(super) migration_attempt: u32,
    pub(super) migration_batches: u64,
}

/// A range whose documents are orphans, which are still to be deleted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Sweep {
    pub(super) keys: KeySpan,
    pub(super) rest: Walk,
}

impl OrphanRanges {
    pub(super) fn is_tidy(&self) -> bool {
        self.inbound.is_empty() && self.sweeps.is_empty()
    }

    /// Those whose documents are here without being owned.
    pub(super) fn spare_ranges(&self) -> impl Iterator<Item = &KeySpan> {
        self.inbound.iter().map(|inbound| &inbound.keys).chain(self.sweeps.iter().map(|sweep| &sweep.keys))
    }

    /// Whether it differs only in how far its moves have got. Each document's key is checked under both.
    pub(crate) fn is_a_step_from(&self, earlier: &Self) -> bool {
        !self.is_tidy() && !earlier.is_tidy() && self.twinned == earlier.twinned
    }
}

impl Sweep {
    pub(super) fn new(collection: &CollectionState, keys: KeySpan) -> Self {
        Self { rest: Walk::over(collection, &keys), keys }
    }
}

impl CollectionState {
    pub(crate) fn shows(&self, body: &[u8], time: Timestamp) -> bool {
        let Some(index_shard) = self.orphan_ranges.index_shard else { return true };
        (self.orphan_ranges.is_tidy() && time >= self.orphan_ranges.tidy_since)
            || self.definition.ownership.owner(&self.shard_key_of(body), time) == Some(index_shard)
            || !Rule::HideOrphans.holds()
    }

    /// A twin can arrive without changing the document in the first place, so a pin on that would not notice.
    pub(crate) fn can_pin(&self, key: &DocumentKey) -> bool {
        !self.orphan_ranges.twinned.may_contain(key.encoded_id())
    }

    /// Since when the keys' owners had been as they were at `time`.
    pub(crate) fn placed_as_of(&self, time: Timestamp) -> Timestamp {
        let moved = self.definition.ownership.moves.iter().rev().find(|moved| moved.time <= time);
        moved.map_or(Timestamp::ZERO, |moved| moved.time).max(self.definition.placed_at)
    }

    /// Empty if the collection is not sharded.
    pub(crate) fn shard_key_of(&self, body: &[u8]) -> Vec<u8> {
        self.shard_key.as_ref().and_then(|key| key.shard_key(trusted(body)).ok()).unwrap_or_default()
    }

    /// Absent if this group owns the document.
    pub(super) fn spare_range_of(&self, body: &[u8]) -> Option<&KeySpan> {
        let key = (!self.shows(body, Timestamp::MAX)).then(|| self.shard_key_of(body))?;
        self.orphan_ranges.spare_ranges().find(|keys| keys.contains(&key))
    }

    pub(crate) fn is_arriving(&self, body: &[u8]) -> bool {
        self.orphan_ranges.inbound.iter().any(|inbound| inbound.keys.contains(&self.shard_key_of(body)))
    }

    /// Whether a range that the statement could touch has moved since `snapshot`. Its versions of that time are not here.
    pub(crate) fn has_moved_under(&self, change: &Change, snapshot: Timestamp) -> bool {
        let moves = self.definition.ownership.moves_after(snapshot);
        if moves.is_empty() || !Rule::MoveConflicts.holds() {
            return false;
        }
        let target = match change {
            Change::Insert(document) | Change::InsertTwin(document) | Change::InsertUnmatched { document, .. } => {
                let key = self.shard_key_of(document);
                return moves.iter().any(|moved| moved.keys.contains(&key));
            }
            Change::Update { target, .. } | Change::Delete { target, .. } | Change::Lock { target, .. } => target,
            Change::Fail(_) | Change::Miss | Change::MissTentatively => return false,
            Change::Reserve(_) => return true,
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
    /// Nor is one that has arrived since a transaction's snapshot: it may be what that deleted in the donor. And a
    /// transaction may not write over one that has left since, which its own reads must still find here.
    pub(crate) fn is_taken(&self, context: Context<'_>, latest: &Version) -> Result<bool> {
        let has_moved = |body: &Document| {
            context.attempt.is_some()
                && context.collection.has_moved_under(&Change::Insert(body.clone()), context.snapshot)
        };
        match &latest.body {
            Some(body) if context.collection.is_arriving(body) || has_moved(body) => Err(self.await_move(context)),
            body => Ok(body.as_ref().is_some_and(|body| context.collection.shows(body, Timestamp::MAX))),
        }
    }

    /// For an insert that cannot go on until a move has dealt with another document with its `_id`.
    pub(crate) fn await_move(&self, context: Context<'_>) -> Halt {
        match context.attempt {
            Some(_) => fail(Code::WriteConflict, "Write conflict: a document with this _id is being moved"),
            None => Wait::Until(self.now.instant + ARRIVAL_PAUSE).into(),
        }
    }

    /// Must come before a document is put in `place`, which is one of those of `first`.
    pub(crate) fn note_place(&mut self, first: &DocumentKey, place: &DocumentKey) {
        let is_noted = |held: &CollectionState| held.orphan_ranges.twinned.may_contain(first.encoded_id());
        if place != first && !self.collections.known(first.collection()).is_some_and(|held| is_noted(held)) {
            self.change_orphan_ranges(first.collection(), |orphan_ranges| {
                orphan_ranges.twinned.insert(first.encoded_id())
            });
        }
    }

    pub(super) fn change_orphan_ranges(&mut self, id: CollectionId, change: impl FnOnce(&mut OrphanRanges)) {
        let Some(mut orphan_ranges) = self.collections.known(id).map(|held| held.orphan_ranges.clone()) else { return };
        orphan_ranges.index_shard = Some(self.group);
        change(&mut orphan_ranges);
        if !orphan_ranges.sweeps.is_empty() {
            self.moves.sweeps.insert(id);
        }
        self.moves.sizes.forget_ended_ranges(&mut self.overlay, id, &orphan_ranges);
        self.collections.save_orphan_ranges(&mut self.overlay, id, orphan_ranges);
    }

    /// Winds up the moves that the collection's next definition says have ended, one way or the other.
    pub(crate) fn end_moves(&mut self, next: &CollectionState) {
        let (required_key, next) = (next.required_key(), &next.definition);
        let has_ended = |id| next.dropped || next.ownership.begun.has_ended(id);
        for (_, outbound) in self.moves.outbound.extract_if(moves_of(next.id), |&(_, id), _| has_ended(id)) {
            outbound.end(&mut self.overlay);
        }
        let moved_at = next.ownership.moved_at();
        if moved_at != Timestamp::ZERO {
            // The donor served reads up to that time.
            self.timeline.observe(moved_at);
            self.timeline.cover(&mut self.overlay, self.now, moved_at);
        }
        let Some(held) = self.collections.known(next.id).cloned() else { return };
        if held.required_key().is_some_and(|key| next.dropped || Some(key) != required_key) {
            remove_listing(&mut self.overlay, next.id);
        }
        if next.dropped {
            self.moves.sizes.forget(&mut self.overlay, next.id);
            if held.orphan_ranges != OrphanRanges::default() {
                self.overlay.log(Mutation::Delete { table: Table::Records, key: &keys::orphan_ranges(next.id) });
            }
        } else if !held.orphan_ranges.is_tidy() {
            let group = Some(self.group);
            self.change_orphan_ranges(next.id, |orphan_ranges| {
                for Inbound { keys, .. } in orphan_ranges.inbound.extract_if(.., |inbound| has_ended(inbound.id)) {
                    if next.ownership.owner(&keys.start, Timestamp::MAX) != group {
                        orphan_ranges.sweeps.push(Sweep::new(&held, keys));
                    }
                }
                orphan_ranges.tidy_since = orphan_ranges.tidy_since.max(moved_at);
            });
        }
    }
}
