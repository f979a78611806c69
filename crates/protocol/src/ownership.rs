//! Which group owns a shard key, now and at earlier times.
//!
//! Invariant: at every time each key has one owner, and that group holds the key's documents as they then were. A move
//! copies only the latest versions, so a read of a time before it still goes to the donor.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{GroupId, MoveId, Timestamp};

/// Keys are encoded shard keys. Those of an unsharded collection are all empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// Where each owner's keys start, in order. The first start is empty.
    pub starts: Vec<(Bytes, GroupId)>,
    /// Every move since `Collection::placed_at`, oldest first.
    pub moves: Vec<PastMove>,
    pub begun: MovesBegun,
    pub handovers: Handovers,
}

/// An unbroken run of a collection's versions that each only handed a range over. Such a version means nothing to a group
/// that is neither donor nor recipient, so that group is not told of it, and goes on serving routes from either side of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handovers {
    /// The version before the run, and its last. Any other change ends the run, by leaving `through` behind.
    pub after: u64,
    pub through: u64,
    /// The latest version that each of the donors and recipients took part in.
    pub latest: BTreeMap<GroupId, u64>,
}

/// Says which moves have ended. A move begins with no new version of its collection, but ends only with one. So two
/// definitions of one version may differ in this, and still agree on what has ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovesBegun {
    pub last: MoveId,
    pub running: Vec<MoveId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastMove {
    pub keys: KeySpan,
    pub from: GroupId,
    /// The donor owns the keys before this, and the recipient from this on.
    pub time: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySpan {
    pub start: Bytes,
    /// Not included. Absent if the span runs to the end.
    pub end: Option<Bytes>,
}

impl Ownership {
    /// So many past moves are kept whatever their age and size. A shorter list has them all.
    pub const MOVES_KEPT_MIN: usize = 256;

    pub fn owner(&self, key: &[u8], time: Timestamp) -> Option<GroupId> {
        let moved = self.moves_after(time).iter().find(|moved| moved.keys.contains(key));
        moved.map(|moved| moved.from).or_else(|| {
            let place = self.starts.partition_point(|(start, _)| **start <= *key);
            Some(self.starts[place.checked_sub(1)?].1)
        })
    }

    pub fn includes(&self, group: GroupId) -> bool {
        self.starts.iter().any(|&(_, owner)| owner == group)
    }

    /// As `includes`, for some of the keys.
    pub fn includes_among(&self, group: GroupId, keys: &KeySpan) -> bool {
        let later = &self.starts[self.starts.partition_point(|(start, _)| *start <= keys.start)..];
        let edges = [&keys.start].into_iter().chain(later.iter().map(|(start, _)| start));
        edges.take_while(|key| keys.contains(key)).any(|key| self.owner(key, Timestamp::MAX) == Some(group))
    }

    /// As `includes`, for an earlier time.
    pub fn included_at(&self, group: GroupId, time: Timestamp) -> bool {
        let moved = self.moves_after(time).iter().flat_map(|moved| moved.keys.end.iter().chain([&moved.keys.start]));
        let held = self.starts.iter().filter(|(_, owner)| *owner == group).map(|(start, _)| start);
        held.chain(moved).any(|edge| self.owner(edge, time) == Some(group))
    }

    pub fn moves_after(&self, time: Timestamp) -> &[PastMove] {
        &self.moves[self.moves.partition_point(|moved| moved.time <= time)..]
    }

    /// When a range last moved, or zero.
    pub fn moved_at(&self) -> Timestamp {
        self.moves.last().map_or(Timestamp::ZERO, |moved| moved.time)
    }
}

impl Handovers {
    /// The latest version up to `current` that concerns this group.
    pub fn version_in(&self, group: GroupId, current: u64) -> u64 {
        if self.through == current { self.latest.get(&group).copied().unwrap_or(self.after) } else { current }
    }

    /// For the version after `current`.
    pub fn and_one_between(&self, groups: [GroupId; 2], current: u64) -> Self {
        let mut next = if self.through == current { self.clone() } else { Self { after: current, ..Self::default() } };
        next.through = current + 1;
        next.latest.extend(groups.map(|group| (group, current + 1)));
        next
    }
}

impl MovesBegun {
    pub fn has_ended(&self, id: MoveId) -> bool {
        id <= self.last && !self.running.contains(&id)
    }
}

impl KeySpan {
    pub fn meets(&self, other: &KeySpan) -> bool {
        self.contains(&other.start) || other.contains(&self.start)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.end.as_ref().is_none_or(|end| *key < **end)
    }

    /// With the keys from `start` up to but not including `end`.
    pub fn overlaps(&self, start: &[u8], end: &[u8]) -> bool {
        *self.start < *end && self.end.as_ref().is_none_or(|own| *start < **own)
    }
}
