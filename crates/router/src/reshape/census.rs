//! What one round of the balancer knows, and what it makes of that.
//!
//! A collection is evened out closely once after each change to the cluster's groups. Otherwise it is left where its
//! hash or its owner put it, unless it grows far from even; it is then evened out closely again.

use waybill_catalog::{CollectionEntry, GroupEntry, Move, ZonePart};
use waybill_protocol::{GroupId, Holding};

use super::Balancer;
use super::plan::Outlook;
use super::usage::Holdings;
use crate::error::Cause;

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
    pub(super) cluster_version: u32,
}

impl Balancer {
    /// Groups are asked first, so that any collection they speak of is among the entries unless it has been dropped.
    pub(super) async fn census(&self) -> Result<Census, Cause> {
        let groups = self.load_groups().await?;
        let holdings = self.holdings(&groups).await;
        let (entries, cluster_version) = (self.list_entries(None).await?, self.cluster_version().await?);
        Ok(Census { groups, holdings, entries, date: self.date(), cluster_version })
    }
}

impl Census {
    pub(super) fn staying(&self) -> Vec<GroupId> {
        self.groups.iter().filter(|group| group.takes_data()).map(|group| group.id).collect()
    }

    /// Whether every group's count is known, and is of the entry's ranges.
    pub(super) fn is_current(&self, entry: &CollectionEntry) -> bool {
        let owners = entry.layout.groups();
        let is_current = |group: &GroupEntry| match self.holdings.get(group.id, entry.id) {
            Some(held) => held.collection.version <= entry.version && !lags(held, entry, owners.contains(&group.id)),
            None => self.holdings.has_answered(group.id),
        };
        self.groups.iter().filter(|group| !group.joining).all(is_current)
    }

    /// `None` if the collection is to be left as it is.
    pub(super) fn outlook(&self, entry: &CollectionEntry) -> Result<Option<Outlook>, Cause> {
        let mut staying = self.staying();
        let is_even = || entry.was_evened_over(&staying) && !self.is_far_from_even(entry);
        if entry.layout.groups().iter().all(|group| staying.contains(group))
            && (entry.layout.shard_key.is_none() || is_even())
        {
            return Ok(None);
        }
        staying.sort_by_cached_key(|&group| self.holdings.total_bytes(group));
        Outlook::new(entry, &staying, self.weights(entry)).map(Some)
    }

    /// How much each group counts as holding.
    fn weights(&self, entry: &CollectionEntry) -> impl Fn(GroupId) -> u64 {
        let (staying, bytes) = (self.staying(), move |group| self.holdings.bytes(group, entry.id));
        let ballast = entry.ballast(&staying, self.groups.iter().map(|group| bytes(group.id)).sum());
        move |group| {
            bytes(group) + if entry.moves.spared.contains(&group) && staying.contains(&group) { ballast } else { 0 }
        }
    }

    /// How much of a running move its recipient has.
    pub(super) fn copied(&self, entry: &CollectionEntry, running: &Move) -> u64 {
        let receiving = self.holdings.get(running.recipient, entry.id).into_iter().flat_map(|held| &held.receiving);
        receiving.filter(|(id, _)| *id == running.id).map(|(_, bytes)| bytes).sum()
    }

    fn is_far_from_even(&self, entry: &CollectionEntry) -> bool {
        let sizes: Vec<_> = self.staying().into_iter().map(self.weights(entry)).collect();
        let gap = sizes.iter().max().zip(sizes.iter().min()).map_or(0, |(most, least)| most - least);
        let is_unplaced = entry.moves.by_hand_at == 0 && entry.layout.is_ranged();
        gap >= if is_unplaced { UNPLACED_GAP_BYTES } else { GAP_BYTES }
            && gap > sizes.iter().sum::<u64>() / sizes.len() as u64 / 100 * GAP_PERCENT
    }

    /// About how many bytes must move, if the collection is not as the balancer wants it.
    pub(super) fn astray(&self, entry: &CollectionEntry) -> Option<u64> {
        let has_next = |outlook: Outlook| {
            let may_give = |group| !entry.jumbos().any(|it| it.group == group && outlook.is_stuck_on(it));
            outlook.next_shift(may_give, |_| true).is_some()
        };
        let is_placed =
            |parts: Vec<_>| !parts.iter().any(ZonePart::must_move) && entry.was_evened_over(&takers_of(&parts));
        let is_left_alone = || match entry.is_zoned() {
            _ if entry.is_balancing_off => true,
            true => entry.zone_parts(&self.groups).is_ok_and(is_placed),
            false => self.outlook(entry).is_ok_and(|outlook| !outlook.is_some_and(has_next)),
        };
        if entry.moves.running.is_empty() && is_left_alone() {
            let mut held = self.groups.iter().filter_map(|group| self.holdings.get(group.id, entry.id));
            return (!self.is_current(entry) || held.any(Holding::has_spare_copies)).then_some(0);
        }
        if entry.is_zoned() || entry.is_balancing_off {
            // Only a survey could say what else is to move.
            return Some(entry.moves.running.iter().map(|it| it.bytes.saturating_sub(self.copied(entry, it))).sum());
        }
        let weight = self.weights(entry);
        let bytes = |group: &GroupEntry| weight(group.id);
        let mean = self.groups.iter().map(bytes).sum::<u64>() / self.staying().len().max(1) as u64;
        let excess = |group: &GroupEntry| bytes(group).saturating_sub(if group.takes_data() { mean } else { 0 });
        let copied = entry.moves.running.iter().map(|running| self.copied(entry, running)).sum();
        Some(self.groups.iter().map(excess).sum::<u64>().saturating_sub(copied))
    }
}

/// What a collection with key zones is evened out over. It changes with any zone's groups.
pub(super) fn takers_of(parts: &[ZonePart]) -> Vec<GroupId> {
    parts.iter().flat_map(|part| part.takers.iter().copied().chain([GroupId::CATALOG])).collect()
}

/// Whether the group has missed the end of a move or a rename. It would keep its copies for ever, or seem to have the wrong ranges.
pub(super) fn lags(held: &Holding, entry: &CollectionEntry, is_owner: bool) -> bool {
    held.collection.version < entry.version
        && (held.is_suspended || held.owns_keys != is_owner || held.moves().any(|id| entry.moves.get(id).is_none()))
}
