//! Which group holds each seat, and which seats should move next.
//!
//! No answer rests on this being fresh, since a group rules only for the seats that are open in it. What matters is that
//! moves are numbered by compare-and-set on `revision`, and that none begins before the last has ended.
//!
//! At rest, no group has more than two of a bucket's five seats unless it is the only data group, so one election holds
//! up nobody else. From four data groups on, none has more than one.

use std::collections::{BTreeMap, BTreeSet};

use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::Result;
use waybill_protocol::{Bucket, GroupId, SEATS_PER_BUCKET, Seat};

use crate::fields::{group_id, list, malformed, number};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seating {
    /// Raised by whoever stores it.
    pub revision: u64,
    /// Of the latest move.
    pub version: u64,
    /// The data groups that are to hold seats.
    members: BTreeSet<GroupId>,
    /// So that a late `addShard` cannot bring one back.
    departed: BTreeSet<GroupId>,
    /// By `Seat::index`. A seat that is moving is still listed under its donor.
    holders: Vec<GroupId>,
    /// The move that is under way, with each seat's recipient.
    moving: BTreeMap<Seat, GroupId>,
}

impl Default for Seating {
    fn default() -> Self {
        let (members, departed, moving) = Default::default();
        Self { revision: 0, version: 0, members, departed, holders: vec![GroupId::CATALOG; Seat::COUNT], moving }
    }
}

impl Seating {
    /// Of its one document.
    pub const ID: &str = "seating";

    pub fn to_document(&self) -> RawDocumentBuf {
        let destination = |seat| self.moving.get(&seat).copied().unwrap_or(self.holder(seat));
        rawdoc! {
            "_id": Self::ID,
            "revision": self.revision as i64,
            "version": self.version as i64,
            "members": ids(self.members.iter().copied()),
            "departed": ids(self.departed.iter().copied()),
            "holders": ids(self.holders.iter().copied()),
            "destinations": ids(Seat::all().map(destination)),
        }
    }

    pub fn from_document(document: &RawDocument) -> Result<Self> {
        let groups = |name| list(document, name, group_id);
        let (holders, destinations) = (groups("holders")?, groups("destinations")?);
        if holders.len() != Seat::COUNT || destinations.len() != Seat::COUNT {
            return Err(malformed("holders"));
        }
        Ok(Self {
            revision: number(document, "revision")?,
            version: number(document, "version")?,
            members: groups("members")?.into_iter().collect(),
            departed: groups("departed")?.into_iter().collect(),
            moving: Seat::all().zip(destinations).filter(|(seat, to)| holders[seat.index()] != *to).collect(),
            holders,
        })
    }

    /// Where the seat may be open: its holder, and its recipient if it is moving.
    pub fn places_of(&self, seat: Seat) -> impl Iterator<Item = GroupId> {
        std::iter::once(self.holder(seat)).chain(self.moving.get(&seat).copied())
    }

    /// Those that hold a seat, or are being given one.
    pub fn groups(&self) -> BTreeSet<GroupId> {
        self.holders.iter().chain(self.moving.values()).copied().collect()
    }

    /// All that it may send a claim or a seat to, other than the catalog's.
    pub fn data_groups(&self) -> Vec<GroupId> {
        self.groups().union(&self.members).copied().filter(|&group| group != GroupId::CATALOG).collect()
    }

    /// The seats that are not moving, by their groups.
    pub fn at_rest(&self) -> BTreeMap<GroupId, Vec<Seat>> {
        collect_by(Seat::all().filter(|seat| !self.moving.contains_key(seat)).map(|seat| (self.holder(seat), seat)))
    }

    /// The others, by their donors and recipients.
    pub fn in_transit(&self) -> BTreeMap<(GroupId, GroupId), Vec<Seat>> {
        collect_by(self.moving.iter().map(|(&seat, &recipient)| ((self.holder(seat), recipient), seat)))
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

    /// Only once every recipient has opened its seats.
    pub fn with_move_ended(&self) -> Self {
        let mut next = self.clone();
        std::mem::take(&mut next.moving).into_iter().for_each(|(seat, to)| next.holders[seat.index()] = to);
        next
    }

    /// Between groups that answer. A seat is silent while it moves, so each bucket moves one at a time.
    pub fn with_move_begun(&self, answers: impl Fn(GroupId) -> bool) -> Option<Self> {
        let mut loads: BTreeMap<_, _> = self.members.iter().chain([&GroupId::CATALOG]).map(|&it| (it, 0)).collect();
        self.holders.iter().for_each(|&holder| *loads.entry(holder).or_default() += 1);
        loads.retain(|&group, _| answers(group));
        let mut next = Self { version: self.version + 1, ..self.clone() };
        for bucket in Seat::buckets().filter(|_| self.moving.is_empty()) {
            let Some((seat, recipient)) = self.best_move(bucket, &loads) else { continue };
            // A cluster's first group takes them all, before it has any data to hold up.
            let is_first = self.members.len() == 1 && self.count_in(bucket, GroupId::CATALOG) == SEATS_PER_BUCKET;
            for seat in bucket.into_iter().filter(|&other| other == seat || is_first) {
                next.moving.insert(seat, recipient);
                loads.entry(self.holder(seat)).and_modify(|load| *load -= 1);
                loads.entry(recipient).and_modify(|load| *load += 1);
            }
        }
        (next.moving.len() > self.moving.len()).then_some(next)
    }

    /// Whether no group has more of any bucket than it should. They may not be even yet.
    pub fn is_spread(&self) -> bool {
        self.moving.is_empty() && Seat::buckets().all(|bucket| bucket.iter().all(|&seat| !self.is_excess(bucket, seat)))
    }

    fn best_move(&self, bucket: Bucket, loads: &BTreeMap<GroupId, usize>) -> Option<(Seat, GroupId)> {
        let has_room = |group| self.count_in(bucket, group) < self.share_of(group);
        let with_room = loads.iter().filter(|&(&group, _)| has_room(group));
        let (&recipient, &least) = with_room.min_by_key(|&(&group, &load)| (self.count_in(bucket, group), load))?;
        let offers = bucket.into_iter().filter_map(|seat| {
            let (is_excess, load) = (self.is_excess(bucket, seat), *loads.get(&self.holder(seat))?);
            let evens_out = self.members.len() > SEATS_PER_BUCKET && load > least + 1;
            (is_excess || evens_out).then_some((is_excess, load, seat))
        });
        offers.max().map(|(.., seat)| (seat, recipient))
    }

    /// The most of one bucket's seats that the group should have.
    fn share_of(&self, group: GroupId) -> usize {
        let (each, catalog) = match self.members.len() {
            0 => (0, SEATS_PER_BUCKET),
            1 => (SEATS_PER_BUCKET, 0),
            2 => (2, 1),
            3 => (2, 0),
            4 => (1, 1),
            _ => (1, 0),
        };
        if group == GroupId::CATALOG { catalog } else { each * usize::from(self.members.contains(&group)) }
    }

    fn is_excess(&self, bucket: Bucket, seat: Seat) -> bool {
        self.count_in(bucket, self.holder(seat)) > self.share_of(self.holder(seat))
    }

    fn count_in(&self, bucket: Bucket, group: GroupId) -> usize {
        bucket.into_iter().filter(|&seat| self.holder(seat) == group).count()
    }

    fn holder(&self, seat: Seat) -> GroupId {
        self.holders[seat.index()]
    }
}

fn ids(groups: impl Iterator<Item = GroupId>) -> RawArrayBuf {
    groups.map(|group| i64::from(group.0)).collect()
}

fn collect_by<K: Ord>(seats: impl Iterator<Item = (K, Seat)>) -> BTreeMap<K, Vec<Seat>> {
    let mut collected = BTreeMap::<_, Vec<_>>::new();
    seats.for_each(|(key, seat)| collected.entry(key).or_default().push(seat));
    collected
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settled(mut seating: Seating) -> Seating {
        for _ in 0..10 {
            let Some(moving) = seating.with_move_begun(|_| true) else { return seating };
            assert!(moving.with_move_begun(|_| true).is_none());
            assert!(seating.version == 0 || moving.moving.len() <= Seat::buckets().count());
            seating = Seating::from_document(&moving.with_move_ended().to_document()).unwrap();
        }
        panic!("the seats never come to rest")
    }

    fn assert_spread(seating: &Seating) {
        let members = seating.members.len();
        let most = [5, 5, 2, 2, 1][members.min(4)];
        assert!(seating.is_spread());
        for bucket in Seat::buckets() {
            assert!(seating.groups().into_iter().all(|group| seating.count_in(bucket, group) <= most));
        }
        let loads = seating.at_rest();
        assert!(members < 5 || loads.values().all(|seats| seats.len() <= Seat::COUNT.div_ceil(members) + 1));
    }

    #[test]
    fn seats_stay_spread_as_a_cluster_grows_and_shrinks() {
        let mut seating = Seating::default();
        for group in (0..40).map(GroupId) {
            seating = settled(seating.with_member(group).unwrap());
            assert_spread(&seating);
        }
        for group in (0..39).map(GroupId) {
            seating = settled(seating.without_member(group).unwrap());
            assert_spread(&seating);
            assert!(!seating.groups().contains(&group) && seating.with_member(group).is_none());
        }
    }

    #[test]
    fn no_move_needs_a_group_that_is_silent() {
        let seating = (0..7).fold(Seating::default(), |seating, id| settled(seating.with_member(GroupId(id)).unwrap()));
        let moving = seating.with_member(GroupId(7)).unwrap().with_move_begun(|group| group != GroupId(2)).unwrap();
        assert!(moving.in_transit().keys().all(|&(donor, recipient)| donor != GroupId(2) && recipient == GroupId(7)));
    }
}
