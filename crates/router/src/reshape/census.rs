//! What one round of the balancer knows, and what it makes of that.
//!
//! A collection is evened out closely once after each change to the cluster's groups. Otherwise it is left where its
//! hash or its owner put it, unless it grows far from even; it is then evened out closely again.

use waybill_catalog::{CollectionEntry, GroupEntry, Shift};
use waybill_protocol::{GroupId, Sample};

use super::usage::Holdings;
use crate::Worker;
use crate::error::Cause;

/// Less than this is not worth a pause in writes.
const MOVE_BYTES_MIN: u64 = 1 << 10;
/// A smaller collection's sizes say little about its future.
const COLLECTION_BYTES_MIN: u64 = 32 << 10;
/// Between the fullest group and the emptiest, to be far from even: this much of the mean, and one of the two below.
const GAP_PERCENT: u64 = 15;
const GAP_BYTES: u64 = 32 << 20;
/// For a ranged collection that nobody has placed. It starts in one group, and so takes all its traffic there.
const UNPLACED_GAP_BYTES: u64 = 256 << 10;

pub(super) struct Census {
    pub(super) groups: Vec<GroupEntry>,
    pub(super) holdings: Holdings,
    pub(super) entries: Vec<CollectionEntry>,
    pub(super) date: bson::DateTime,
}

/// With the donor's samples, if they need not be asked for.
type Plan = (Shift, Option<Vec<Sample>>);

impl Worker {
    /// Groups are asked first, so that any collection they speak of is among the entries unless it has been dropped.
    pub(super) async fn census(&self) -> Result<Census, Cause> {
        let groups = self.load_groups().await?;
        let holdings = self.holdings(&groups).await;
        Ok(Census { groups, holdings, entries: self.list_entries(None).await?, date: self.date() })
    }
}

impl Census {
    pub(super) fn staying(&self) -> Vec<GroupId> {
        self.groups.iter().filter(|group| group.takes_data()).map(|group| group.id).collect()
    }

    /// Whether every group's count is known, is of the entry's ranges, and has no spare copies in it.
    pub(super) fn is_settled(&self, entry: &CollectionEntry) -> bool {
        let owners = entry.layout.groups();
        let is_current = |group: &GroupEntry| match self.holdings.get(group.id, entry.id) {
            Some(held) => !held.receiving && !held.sweeping && held.owns_keys == owners.contains(&group.id),
            None => self.holdings.0.contains_key(&group.id),
        };
        entry.building().is_empty() && self.groups.iter().filter(|group| !group.joining).all(is_current)
    }

    /// The next move for a collection.
    pub(super) fn plan(
        &self,
        entry: &CollectionEntry,
        may_give: impl Fn(GroupId) -> bool,
        may_take: impl Fn(GroupId) -> bool,
    ) -> Result<Option<Plan>, Cause> {
        let (mut staying, bytes) = (self.staying(), |group| self.holdings.bytes(group, entry.id));
        let leaving: Vec<_> = entry.layout.groups().into_iter().filter(|group| !staying.contains(group)).collect();
        let is_sharded = entry.layout.shard_key.is_some();
        if leaving.is_empty() && (!is_sharded || entry.was_evened_over(&staying) && !self.is_far_from_even(entry)) {
            return Ok(None);
        }
        staying.sort_by_cached_key(|group| -> u64 {
            self.holdings.0.get(group).map_or(0, |all| all.values().map(|held| held.bytes).sum())
        });
        if !is_sharded {
            let ends = leaving.first().zip(staying.first()).filter(|&(&from, &to)| may_give(from) && may_take(to));
            let whole = |(&donor, &recipient)| Shift { donor, recipient, bytes: None, draining: true, bytes_max: 0 };
            return Ok(ends.map(|ends| (whole(ends), None)));
        }
        let weigh = |groups: &[GroupId], weight: &dyn Fn(GroupId) -> u64| -> Vec<_> {
            groups.iter().map(|&group| (group, weight(group))).collect()
        };
        let is_small = staying.iter().chain(&leaving).map(|&group| bytes(group)).sum::<u64>() < COLLECTION_BYTES_MIN;
        if is_small && !entry.layout.is_ranged() {
            // There is too little to go by, but a hash says where data will go.
            let expected = entry.layout.expected_samples()?;
            let of = |group| expected.iter().filter(move |(owner, _)| *owner == group).map(|(_, sample)| sample);
            let share = |group| of(group).count() as u64;
            let shift = Shift::plan(&weigh(&staying, &share), &weigh(&leaving, &share), 1, may_give, may_take);
            return Ok(shift.map(|shift| (shift, Some(of(shift.donor).cloned().collect()))));
        }
        let shift = Shift::plan(&weigh(&staying, &bytes), &weigh(&leaving, &bytes), MOVE_BYTES_MIN, may_give, may_take);
        Ok(shift.map(|shift| (shift, None)))
    }

    fn is_far_from_even(&self, entry: &CollectionEntry) -> bool {
        let sizes: Vec<_> = self.staying().into_iter().map(|group| self.holdings.bytes(group, entry.id)).collect();
        let gap = sizes.iter().max().zip(sizes.iter().min()).map_or(0, |(most, least)| most - least);
        let is_unplaced = entry.moves.by_hand_at == 0 && entry.layout.is_ranged();
        gap >= if is_unplaced { UNPLACED_GAP_BYTES } else { GAP_BYTES }
            && gap > sizes.iter().sum::<u64>() / sizes.len() as u64 / 100 * GAP_PERCENT
    }

    /// About how many bytes must move, if the collection is not as the balancer wants it.
    pub(super) fn astray(&self, entry: &CollectionEntry) -> Option<u64> {
        let is_even = entry.moves.current.is_none() && matches!(self.plan(entry, |_| true, |_| true), Ok(None));
        let bytes = |group: &GroupEntry| self.holdings.bytes(group.id, entry.id);
        let mean = self.groups.iter().map(bytes).sum::<u64>() / self.staying().len().max(1) as u64;
        let excess = |group: &GroupEntry| bytes(group).saturating_sub(if group.takes_data() { mean } else { 0 });
        (!is_even || !self.is_settled(entry)).then(|| if is_even { 0 } else { self.groups.iter().map(excess).sum() })
    }
}
