//! Which group holds each claim replica, and which claim replicas should move next.
//!
//! No answer rests on this being fresh, since a group rules only for the claim replicas that are open in it. What matters is that
//! moves are numbered by compare-and-set on `revision`, and that none begins before the last has ended.
//!
//! At rest, no group has more than two of a bucket's five claim replicas unless it is the only data group, so one election holds
//! up nobody else. From four data groups on, none has more than one. Beyond five groups there is a choice, and `Gain` makes it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::Result;
use waybill_protocol::{Bucket, CLAIM_REPLICAS_PER_BUCKET, ClaimReplica, GroupId};

use crate::fields::{group_id, list, list_if_any, malformed, number};

/// The most of a bucket's claim replicas that can fall silent and leave a majority.
const PER_ZONE_MAX: usize = CLAIM_REPLICAS_PER_BUCKET / 2;
/// A zone with few groups takes no more than this many times the mean for each, though that leaves other zones crowded.
const LOAD_OVER_MEAN_MAX: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClaimPlacement {
    /// Raised by whoever stores it.
    pub revision: u64,
    /// Of the latest move.
    pub version: u64,
    /// The data groups that are to hold claim replicas.
    members: BTreeSet<GroupId>,
    /// So that a late `addShard` cannot bring one back.
    departed: BTreeSet<GroupId>,
    /// By `ClaimReplica::index`. A claim replica that is moving is still listed under its donor.
    holders: Vec<GroupId>,
    /// The move that is under way, with each claim replica's recipient.
    moving: BTreeMap<ClaimReplica, GroupId>,
    conditions: GroupConditions,
}

/// What the balancer has seen of the groups for some time. It is stored, so that all routers plan the same moves.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupConditions {
    /// They have far more reads and writes than the rest.
    pub busy: BTreeSet<GroupId>,
    /// The zone of each one's primary, as in a `Place`. A group is silent while it replaces a primary that has gone with its zone.
    pub zones: BTreeMap<GroupId, u32>,
}

/// What a move does for its bucket, most important first. A move is made only if this is above the default, so the moves come to an end.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Gain {
    ends_excess: bool,
    /// Each of these is -1 if it does the opposite.
    leaves_crowded_zone: i8,
    leaves_busy_group: i8,
    evens_out: bool,
}

impl GroupConditions {
    /// With fewer zones, some zone must have most of each bucket.
    pub fn has_enough_zones(&self) -> bool {
        BTreeSet::from_iter(self.zones.values()).len() * PER_ZONE_MAX >= CLAIM_REPLICAS_PER_BUCKET
    }
}

impl Default for ClaimPlacement {
    fn default() -> Self {
        let (members, departed, moving, conditions) = Default::default();
        Self {
            revision: 0,
            version: 0,
            members,
            departed,
            holders: vec![GroupId::CATALOG; ClaimReplica::COUNT],
            moving,
            conditions,
        }
    }
}

impl ClaimPlacement {
    /// Of its one document.
    pub const ID: &str = "seating";

    pub fn to_document(&self) -> RawDocumentBuf {
        let destination =
            |claim_replica| self.moving.get(&claim_replica).copied().unwrap_or(self.holder(claim_replica));
        let mut document = rawdoc! {
            "_id": Self::ID,
            "revision": self.revision as i64,
            "version": self.version as i64,
            "members": ids(self.members.iter().copied()),
            "departed": ids(self.departed.iter().copied()),
            "holders": ids(self.holders.iter().copied()),
            "destinations": ids(ClaimReplica::all().map(destination)),
        };
        if self.conditions != GroupConditions::default() {
            let GroupConditions { busy, zones } = &self.conditions;
            document.append(bson::cstr!("busy"), ids(busy.iter().copied()));
            document.append(bson::cstr!("zoned"), ids(zones.keys().copied()));
            document.append(bson::cstr!("zones"), zones.values().map(|&zone| i64::from(zone)).collect::<RawArrayBuf>());
        }
        document
    }

    pub fn from_document(document: &RawDocument) -> Result<Self> {
        let groups = |name| list(document, name, group_id);
        let (holders, destinations) = (groups("holders")?, groups("destinations")?);
        if holders.len() != ClaimReplica::COUNT || destinations.len() != ClaimReplica::COUNT {
            return Err(malformed("holders"));
        }
        let zones = list_if_any(document, "zones", |zone| u32::try_from(zone.as_i64()?).ok())?;
        let conditions = GroupConditions {
            busy: list_if_any(document, "busy", group_id)?.into_iter().collect(),
            zones: list_if_any(document, "zoned", group_id)?.into_iter().zip(zones).collect(),
        };
        Ok(Self {
            conditions,
            revision: number(document, "revision")?,
            version: number(document, "version")?,
            members: groups("members")?.into_iter().collect(),
            departed: groups("departed")?.into_iter().collect(),
            moving: ClaimReplica::all()
                .zip(destinations)
                .filter(|(claim_replica, to)| holders[claim_replica.index()] != *to)
                .collect(),
            holders,
        })
    }

    /// Where the claim replica may be open: its holder, and its recipient if it is moving.
    pub fn places_of(&self, claim_replica: ClaimReplica) -> impl Iterator<Item = GroupId> {
        std::iter::once(self.holder(claim_replica)).chain(self.moving.get(&claim_replica).copied())
    }

    /// The group of each of the bucket's claim replicas, unless any is moving.
    pub fn homes_of(&self, bucket: Bucket) -> Option<[GroupId; CLAIM_REPLICAS_PER_BUCKET]> {
        bucket.iter().all(|it| !self.moving.contains_key(it)).then(|| bucket.map(|it| self.holder(it)))
    }

    /// Those that hold a claim replica, or are being given one.
    pub fn groups(&self) -> BTreeSet<GroupId> {
        self.holders.iter().chain(self.moving.values()).copied().collect()
    }

    /// All that it may send a claim or a claim replica to, other than the catalog's.
    pub fn data_groups(&self) -> Vec<GroupId> {
        self.groups().union(&self.members).copied().filter(|&group| group != GroupId::CATALOG).collect()
    }

    /// The claim replicas that are not moving, by their groups.
    pub fn at_rest(&self) -> BTreeMap<GroupId, Vec<ClaimReplica>> {
        collect_by(
            ClaimReplica::all()
                .filter(|claim_replica| !self.moving.contains_key(claim_replica))
                .map(|claim_replica| (self.holder(claim_replica), claim_replica)),
        )
    }

    /// The others, by their donors and recipients.
    pub fn in_transit(&self) -> BTreeMap<(GroupId, GroupId), Vec<ClaimReplica>> {
        collect_by(
            self.moving
                .iter()
                .map(|(&claim_replica, &recipient)| ((self.holder(claim_replica), recipient), claim_replica)),
        )
    }

    /// `None` if nothing would change, here and below.
    pub fn with_member(&self, group: GroupId) -> Option<Self> {
        let mut next = self.clone();
        (!self.departed.contains(&group) && next.members.insert(group)).then_some(next)
    }

    pub fn without_member(&self, group: GroupId) -> Option<Self> {
        let mut next = self.clone();
        next.members.remove(&group);
        next.departed.insert(group).then_some(next)
    }

    pub fn conditions(&self) -> &GroupConditions {
        &self.conditions
    }

    pub fn with_conditions(&self, conditions: &GroupConditions) -> Option<Self> {
        (self.conditions != *conditions).then(|| Self { conditions: conditions.clone(), ..self.clone() })
    }

    /// Only once every recipient has opened its claim replicas.
    pub fn with_move_ended(&self) -> Self {
        let mut next = self.clone();
        std::mem::take(&mut next.moving)
            .into_iter()
            .for_each(|(claim_replica, to)| next.holders[claim_replica.index()] = to);
        next
    }

    /// Between groups that answer. A claim replica is silent while it moves, so each bucket moves one at a time.
    pub fn with_move_begun(&self, answers: impl Fn(GroupId) -> bool) -> Option<Self> {
        let mut loads: BTreeMap<_, _> = self.members.iter().chain([&GroupId::CATALOG]).map(|&it| (it, 0)).collect();
        self.holders.iter().for_each(|&holder| *loads.entry(holder).or_default() += 1);
        loads.retain(|&group, _| answers(group));
        let mut next = Self { version: self.version + 1, ..self.clone() };
        for bucket in ClaimReplica::buckets().filter(|_| self.moving.is_empty()) {
            let Some((claim_replica, recipient)) = self.best_move(bucket, &loads) else { continue };
            // A cluster's first group takes them all, before it has any data to hold up.
            let is_first =
                self.members.len() == 1 && self.count_in(bucket, GroupId::CATALOG) == CLAIM_REPLICAS_PER_BUCKET;
            for claim_replica in bucket.into_iter().filter(|&other| other == claim_replica || is_first) {
                next.moving.insert(claim_replica, recipient);
                loads.entry(self.holder(claim_replica)).and_modify(|load| *load -= 1);
                loads.entry(recipient).and_modify(|load| *load += 1);
            }
        }
        (next.moving.len() > self.moving.len()).then_some(next)
    }

    /// Whether no group has more of any bucket than it should. They may not be even yet.
    pub fn is_spread(&self) -> bool {
        self.moving.is_empty()
            && ClaimReplica::buckets()
                .all(|bucket| bucket.iter().all(|&claim_replica| !self.is_excess(bucket, claim_replica)))
    }

    fn best_move(&self, bucket: Bucket, loads: &BTreeMap<GroupId, usize>) -> Option<(ClaimReplica, GroupId)> {
        // Among groups in the same condition, only the emptiest is worth considering.
        let mut recipients = BTreeMap::new();
        for (&group, &load) in loads {
            let (count, condition) = (self.count_in(bucket, group), (self.zone_of(group), self.is_busy(group)));
            if count < self.share_of(group) {
                let best = recipients.entry(condition).or_insert((count, load, group));
                *best = (count, load, group).min(*best);
            }
        }
        let moves =
            bucket.into_iter().flat_map(|claim_replica| recipients.values().map(move |&it| (claim_replica, it)));
        let offers = moves.filter_map(|(claim_replica, recipient @ (.., to))| {
            let load = *loads.get(&self.holder(claim_replica))?;
            let gain = self.gain(bucket, claim_replica, to, loads);
            // A move that is made anyway goes to the emptiest group, whether or not that evens out.
            let rank = (Gain { evens_out: false, ..gain }, Reverse(recipient), load, claim_replica);
            (gain > Gain::default()).then_some((rank, (claim_replica, to)))
        });
        offers.max().map(|(_, best)| best)
    }

    /// `loads` has the groups that answer, with the donor and the recipient among them.
    fn gain(&self, bucket: Bucket, claim_replica: ClaimReplica, to: GroupId, loads: &BTreeMap<GroupId, usize>) -> Gain {
        let (from, has_choice) = (self.holder(claim_replica), self.members.len() > CLAIM_REPLICAS_PER_BUCKET);
        let fills_zone = |group| {
            let others = bucket.into_iter().filter(|&it| it != claim_replica).map(|it| self.zone_of(self.holder(it)));
            let zone = self.zone_of(group);
            zone.is_some() && others.filter(|&other| other == zone).count() >= PER_ZONE_MAX
        };
        // A claim replica is silent while it moves, so a bucket that lacks one already moves no other for these reasons.
        let may_improve = has_choice && bucket.iter().all(|&it| loads.contains_key(&self.holder(it)));
        let has_room = loads[&to] * self.members.len() < LOAD_OVER_MEAN_MAX * ClaimReplica::COUNT;
        let change =
            |before: bool, after: bool, counts: bool| i8::from(before && !after && counts) - i8::from(after && !before);
        Gain {
            ends_excess: self.is_excess(bucket, claim_replica),
            leaves_crowded_zone: change(fills_zone(from), fills_zone(to), may_improve && has_room),
            leaves_busy_group: change(self.is_busy(from), self.is_busy(to), may_improve),
            evens_out: has_choice && loads[&from] > loads[&to] + 1,
        }
    }

    fn zone_of(&self, group: GroupId) -> Option<u32> {
        self.conditions.zones.get(&group).copied()
    }

    fn is_busy(&self, group: GroupId) -> bool {
        self.conditions.busy.contains(&group)
    }

    /// The most of one bucket's claim replicas that the group should have.
    fn share_of(&self, group: GroupId) -> usize {
        let (each, catalog) = match self.members.len() {
            0 => (0, CLAIM_REPLICAS_PER_BUCKET),
            1 => (CLAIM_REPLICAS_PER_BUCKET, 0),
            2 => (2, 1),
            3 => (2, 0),
            4 => (1, 1),
            _ => (1, 0),
        };
        if group == GroupId::CATALOG { catalog } else { each * usize::from(self.members.contains(&group)) }
    }

    fn is_excess(&self, bucket: Bucket, claim_replica: ClaimReplica) -> bool {
        self.count_in(bucket, self.holder(claim_replica)) > self.share_of(self.holder(claim_replica))
    }

    fn count_in(&self, bucket: Bucket, group: GroupId) -> usize {
        bucket.into_iter().filter(|&claim_replica| self.holder(claim_replica) == group).count()
    }

    fn holder(&self, claim_replica: ClaimReplica) -> GroupId {
        self.holders[claim_replica.index()]
    }
}

fn ids(groups: impl Iterator<Item = GroupId>) -> RawArrayBuf {
    groups.map(|group| i64::from(group.0)).collect()
}

fn collect_by<K: Ord>(claim_replicas: impl Iterator<Item = (K, ClaimReplica)>) -> BTreeMap<K, Vec<ClaimReplica>> {
    let mut collected = BTreeMap::<_, Vec<_>>::new();
    claim_replicas.for_each(|(key, claim_replica)| collected.entry(key).or_default().push(claim_replica));
    collected
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settled(mut claim_placement: ClaimPlacement) -> ClaimPlacement {
        for _ in 0..20 {
            let Some(moving) = claim_placement.with_move_begun(|_| true) else { return claim_placement };
            assert!(moving.with_move_begun(|_| true).is_none());
            assert!(claim_placement.version == 0 || moving.moving.len() <= ClaimReplica::buckets().count());
            claim_placement = ClaimPlacement::from_document(&moving.with_move_ended().to_document()).unwrap();
        }
        panic!("the seats never come to rest")
    }

    fn assert_spread(claim_placement: &ClaimPlacement) {
        let members = claim_placement.members.len();
        let most = [5, 5, 2, 2, 1][members.min(4)];
        assert!(claim_placement.is_spread());
        for bucket in ClaimReplica::buckets() {
            assert!(claim_placement.groups().into_iter().all(|group| claim_placement.count_in(bucket, group) <= most));
        }
        let loads = claim_placement.at_rest();
        assert!(
            members < 5
                || loads
                    .values()
                    .all(|claim_replicas| claim_replicas.len() <= ClaimReplica::COUNT.div_ceil(members) + 1)
        );
    }

    #[test]
    fn claim_replicas_stay_spread_as_a_cluster_grows_and_shrinks() {
        let mut claim_placement = ClaimPlacement::default();
        for group in (0..40).map(GroupId) {
            claim_placement = settled(claim_placement.with_member(group).unwrap());
            assert_spread(&claim_placement);
        }
        for group in (0..39).map(GroupId) {
            claim_placement = settled(claim_placement.without_member(group).unwrap());
            assert_spread(&claim_placement);
            assert!(!claim_placement.groups().contains(&group) && claim_placement.with_member(group).is_none());
        }
    }

    fn of_groups(count: u32) -> ClaimPlacement {
        (0..count).fold(ClaimPlacement::default(), |so_far, id| settled(so_far.with_member(GroupId(id)).unwrap()))
    }

    fn conditions(groups: u32, busy: &[u32], zone_of: impl Fn(u32) -> u32) -> GroupConditions {
        let zones = (0..groups).map(|id| (GroupId(id), zone_of(id))).collect();
        GroupConditions { busy: busy.iter().copied().map(GroupId).collect(), zones }
    }

    fn crowded_buckets(claim_placement: &ClaimPlacement) -> usize {
        let is_crowded = |bucket: &Bucket| {
            let zones = bucket.map(|it| claim_placement.zone_of(claim_placement.holder(it)));
            zones.iter().any(|zone| zones.iter().filter(|other| *other == zone).count() > 2)
        };
        ClaimReplica::buckets().filter(is_crowded).count()
    }

    #[test]
    fn no_zone_leads_three_of_a_bucket_and_busy_groups_hold_none_until_they_are_calm() {
        for (groups, busy) in [(6, &[4][..]), (12, &[0, 3, 7]), (60, &[1, 2, 59])] {
            let mut claim_placement = of_groups(groups);
            // The second is as after a zone's outage, when the primaries have been spread afresh.
            for width in [2, 1] {
                let conditions = conditions(groups, busy, |id| id / width % 3);
                claim_placement = settled(claim_placement.with_conditions(&conditions).unwrap());
                assert_eq!((claim_placement.conditions(), crowded_buckets(&claim_placement)), (&conditions, 0));
                assert!(claim_placement.is_spread() && claim_placement.groups().is_disjoint(&conditions.busy));
            }
            claim_placement = settled(claim_placement.with_conditions(&conditions(groups, &[], |id| id % 3)).unwrap());
            assert_eq!((claim_placement.groups().len(), crowded_buckets(&claim_placement)), (groups as usize, 0));
            assert_spread(&claim_placement);
        }
    }

    #[test]
    fn a_zones_only_group_is_not_given_a_claim_replica_of_every_bucket() {
        let lopsided = conditions(40, &[], |id| if id == 0 { 2 } else { id % 2 });
        let claim_placement = settled(of_groups(40).with_conditions(&lopsided).unwrap());
        assert_eq!(claim_placement.at_rest()[&GroupId(0)].len(), 16);
    }

    #[test]
    fn a_busy_group_keeps_its_claim_replicas_if_they_would_have_to_share_another_or_one_is_silent() {
        let busy = GroupConditions { busy: [GroupId(0)].into(), ..GroupConditions::default() };
        assert!(of_groups(5).with_conditions(&busy).unwrap().with_move_begun(|_| true).is_none());
        let moving = of_groups(8).with_conditions(&busy).unwrap().with_move_begun(|it| it != GroupId(1)).unwrap();
        let moves_one = |bucket: &Bucket| moving.homes_of(*bucket).is_none();
        let leaves_busy = |bucket: &Bucket| {
            bucket.iter().any(|&it| moving.holder(it) == GroupId(0) && moving.moving.contains_key(&it))
        };
        assert!(
            ClaimReplica::buckets()
                .filter(moves_one)
                .filter(leaves_busy)
                .all(|it| moving.count_in(it, GroupId(1)) == 0)
        );
    }

    #[test]
    fn no_move_needs_a_group_that_is_silent() {
        let claim_placement = (0..7).fold(ClaimPlacement::default(), |claim_placement, id| {
            settled(claim_placement.with_member(GroupId(id)).unwrap())
        });
        let moving =
            claim_placement.with_member(GroupId(7)).unwrap().with_move_begun(|group| group != GroupId(2)).unwrap();
        assert!(moving.in_transit().keys().all(|&(donor, recipient)| donor != GroupId(2) && recipient == GroupId(7)));
    }
}
