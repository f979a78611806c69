//! The documents that a group holds without owning them: copies that are arriving, and those that have left.
//!
//! Invariant: a request at some time is shown a document only if this group owned its shard key at that time.

use serde::{Deserialize, Serialize};
use waybill_document::{Filter, trusted};
use waybill_protocol::{Change, Collection, CollectionId, GroupId, KeySpan, MoveId, Replicated, Rule, Timestamp};

use crate::base::keys::DocumentKey;
use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::data::twins::TwinnedIds;
use crate::data::walk::Walk;
use crate::env::Env;
use crate::log::Log;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OrphanRanges {
    /// This group. Absent until it first takes part in a migration, and so hides nothing.
    index_shard: Option<GroupId>,
    /// No two of these, nor one of these and one of `sweeps`, have a key in common.
    pub(crate) inbound: Vec<Inbound>,
    pub(crate) sweeps: Vec<Sweep>,
    /// Earlier times may have spare copies too.
    pub(crate) tidy_since: Timestamp,
    pub(crate) twinned: TwinnedIds,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Inbound {
    pub(crate) id: MoveId,
    pub(crate) keys: KeySpan,
    /// The latest migration attempt, and how many of its batches have been stored.
    pub(crate) migration_attempt: u32,
    pub(crate) migration_batches: u64,
}

/// A range whose documents are orphans, which are still to be deleted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sweep {
    pub(crate) keys: KeySpan,
    pub(crate) rest: Walk,
}

impl OrphanRanges {
    pub(crate) fn group(&self) -> Option<GroupId> {
        self.index_shard
    }

    pub(crate) fn is_tidy(&self) -> bool {
        self.inbound.is_empty() && self.sweeps.is_empty()
    }

    /// Those whose documents are here without being owned.
    pub(crate) fn spare_ranges(&self) -> impl Iterator<Item = &KeySpan> {
        self.inbound.iter().map(|inbound| &inbound.keys).chain(self.sweeps.iter().map(|sweep| &sweep.keys))
    }

    /// For a collection whose listing has been removed. Each sweep starts again, and lists every document as it passes it.
    pub(super) fn list_afresh(&mut self, collection: CollectionId) {
        if self.sweeps.is_empty() {
            self.sweeps.push(Sweep::only_listing(collection));
        }
        self.sweeps.iter_mut().for_each(|sweep| sweep.rest = Walk::over_all(collection));
    }

    /// Whether it differs only in how far its migrations have got. Each document's key is checked under both.
    pub(crate) fn is_a_step_from(&self, earlier: &Self) -> bool {
        !self.is_tidy() && !earlier.is_tidy() && self.twinned == earlier.twinned
    }
}

impl Sweep {
    pub(crate) fn new(collection: &CollectionState, keys: KeySpan) -> Self {
        Self { rest: Walk::over(collection, &keys), keys }
    }

    /// It deletes nothing.
    pub(super) fn only_listing(collection: CollectionId) -> Self {
        let no_keys = KeySpan { start: Default::default(), end: Some(Default::default()) };
        Self { keys: no_keys, rest: Walk::over_all(collection) }
    }
}

impl CollectionState {
    pub(crate) fn shows(&self, body: &[u8], time: Timestamp) -> bool {
        self.hides_nothing(time)
            || self.definition.ownership.owner(&self.shard_key_of(body), time) == self.orphan_ranges.index_shard
            || !Rule::HideOrphans.holds()
    }

    pub(crate) fn hides_nothing(&self, time: Timestamp) -> bool {
        self.orphan_ranges.index_shard.is_none()
            || self.orphan_ranges.is_tidy() && time >= self.orphan_ranges.tidy_since
    }

    /// Whether a walk by the shard key could miss documents, as after a refinement; see also `departures`.
    pub(crate) fn is_being_listed(&self) -> bool {
        self.shard_key.is_some() && self.orphan_ranges.sweeps.iter().any(|sweep| !sweep.rest.is_by_listing())
    }

    /// A sharded collection's key changes in no other way.
    pub(crate) fn is_refined_by(&self, next: &Collection) -> bool {
        self.shard_key.is_some() && self.definition.shard_key != next.shard_key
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
        self.shard_key.as_ref().map(|key| key.placing_key(trusted(body))).unwrap_or_default()
    }

    /// Absent if this group owns the document.
    pub(crate) fn spare_range_of(&self, body: &[u8]) -> Option<&KeySpan> {
        let key = (!self.shows(body, Timestamp::MAX)).then(|| self.shard_key_of(body))?;
        self.orphan_ranges.spare_ranges().find(|keys| keys.contains(&key))
    }

    pub(crate) fn is_arriving(&self, body: &[u8]) -> bool {
        self.orphan_ranges.inbound.iter().any(|inbound| inbound.keys.contains(&self.shard_key_of(body)))
    }

    /// Whether a range that the statement could touch has moved since `snapshot`. Its versions of that time are not
    /// here.
    pub(crate) fn has_moved_under(&self, change: &Change, snapshot: Timestamp) -> bool {
        let moves = self.definition.ownership.moves_after(snapshot);
        if moves.is_empty() || !Rule::MoveConflicts.holds() {
            return false;
        }
        let target = match change {
            Change::Insert(document)
            | Change::InsertTwin(document)
            | Change::InsertUnmatched { document, .. }
            | Change::InsertBeside { document, .. }
            | Change::PutBack { document, .. } => {
                let key = self.shard_key_of(document);
                return moves.iter().any(|moved| moved.keys.contains(&key));
            }
            Change::Update { target, .. } | Change::Delete { target, .. } | Change::Lock { target, .. } => target,
            Change::Replicate(Replicated::Insert(document)) => {
                return moves.iter().any(|moved| moved.keys.contains(&self.shard_key_of(document)));
            }
            Change::Replicate(replicated) => {
                let key = replicated.only().and_then(|only| waybill_document::trusted(only).get_binary("key").ok());
                return key.is_none_or(|key| moves.iter().any(|moved| moved.keys.contains(key.bytes)));
            }
            Change::Fail(_) | Change::Miss | Change::MissTentatively | Change::WriteAs(_) => return false,
            Change::Reserve(_) => return true,
        };
        let (Some(key), Ok(filter)) = (&self.shard_key, Filter::parse(trusted(&target.query.filter))) else {
            return true;
        };
        let ranges = key.ranges(&filter);
        moves.iter().any(|moved| ranges.iter().any(|range| moved.keys.overlaps(&range.start, &range.end)))
    }
}

impl Data {
    /// Must come before a document is put in `place`, which is one of those of `first`.
    pub(crate) fn note_place(&mut self, env: &Env, log: &mut Log, first: &DocumentKey, place: &DocumentKey) {
        let is_noted = |held: &CollectionState| held.orphan_ranges.twinned.may_contain(first.encoded_id());
        if place != first && !self.collections.known(first.collection()).is_some_and(|held| is_noted(held)) {
            self.change_orphan_ranges(env, log, first.collection(), |orphan_ranges| {
                orphan_ranges.twinned.insert(first.encoded_id())
            });
        }
    }

    pub(crate) fn change_orphan_ranges(
        &mut self,
        env: &Env,
        log: &mut Log,
        id: CollectionId,
        change: impl FnOnce(&mut OrphanRanges),
    ) {
        let Some(mut orphan_ranges) = self.collections.known(id).map(|held| held.orphan_ranges.clone()) else { return };
        orphan_ranges.index_shard = Some(env.group());
        change(&mut orphan_ranges);
        if !orphan_ranges.sweeps.is_empty() {
            self.sweeps.insert(id);
        }
        self.sizes.forget_ended_ranges(log, id, &orphan_ranges);
        self.collections.save_orphan_ranges(log, id, orphan_ranges);
    }
}
