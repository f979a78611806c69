//! Sparing a group that has traffic which no other has, such as that of one very busy shard key.
//!
//! No move can divide that traffic, and moving it would only pass the trouble on. So the group keeps the collections in
//! which it is busier than others, and gives up most of its share of the rest.
//!
//! Groups are judged by their *excess*: their requests above the median group's, summed over collections. Sparing a group
//! does not change its excess, so the remedy cannot hide its own cause, and undo itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waybill_catalog::CollectionEntry;
use waybill_protocol::{CollectionId, GroupId, Instant};

use crate::config::Sparing;

/// The others take what these give up, so at most one group in this many is spared.
const GROUPS_PER_SPARED: usize = 4;
/// A collection with less than this part of the traffic is not worth moving, and may well be the largest.
const WORTHWHILE_PART: u64 = 20;

/// What one balancer has seen. Its successor starts afresh, which only puts changes off.
#[derive(Default)]
pub(super) struct Loads {
    traffic: BTreeMap<CollectionId, Traffic>,
    /// The sum of the collections' medians.
    typical: u64,
    spells: BTreeMap<GroupId, Spell>,
    /// Since when each has had enough traffic to be worth moving, and whether that is long enough.
    worthwhile: BTreeMap<CollectionId, (Instant, bool)>,
}

/// One group's word on one collection.
pub(super) struct Report {
    pub(super) group: GroupId,
    pub(super) collection: CollectionId,
    pub(super) requests_per_second: u64,
    pub(super) bytes: u64,
}

/// One collection's, in requests a second.
struct Traffic {
    median: u64,
    excesses: BTreeMap<GroupId, u64>,
}

#[derive(Clone, Copy)]
struct Spell {
    level: Level,
    since: Instant,
    has_lasted: bool,
    excess: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Level {
    Calm,
    Between,
    Busy,
}

impl Traffic {
    /// Requests that only come with holding more of the collection are no excess: evening it out will deal with those.
    fn of(reports: &[Report], groups: usize) -> Self {
        let median_of = |figure: fn(&Report) -> u64| {
            let mut figures: Vec<_> = reports.iter().map(figure).collect();
            figures.sort_unstable_by_key(|&figure| Reverse(figure));
            figures.get(groups / 2).copied().unwrap_or(0)
        };
        let (median, median_bytes) = (median_of(|it| it.requests_per_second), median_of(|it| it.bytes));
        let excess = |report: &Report| match reports {
            [_] => report.requests_per_second,
            _ if median_bytes == 0 => 0,
            _ => {
                let expected = median as f64 * (report.bytes as f64 / median_bytes as f64).max(1.0);
                report.requests_per_second.saturating_sub(expected as u64)
            }
        };
        Self { median, excesses: reports.iter().map(|report| (report.group, excess(report))).collect() }
    }
}

impl Loads {
    /// `groups` are those that take data.
    pub(super) fn observe(
        &mut self,
        now: Instant,
        sparing: Sparing,
        groups: &[GroupId],
        reports: impl Iterator<Item = Report>,
    ) {
        let mut by_collection = BTreeMap::<_, Vec<_>>::new();
        for report in reports.filter(|it| it.requests_per_second > 0 && groups.contains(&it.group)) {
            by_collection.entry(report.collection).or_default().push(report);
        }
        self.traffic =
            by_collection.into_iter().map(|(id, reports)| (id, Traffic::of(&reports, groups.len()))).collect();
        self.typical = self.traffic.values().fold(0, |sum, traffic| sum.saturating_add(traffic.median));
        let worthwhile = self.traffic.iter().filter(|(_, traffic)| traffic.median > self.typical / WORTHWHILE_PART);
        let since = |(&id, _)| {
            let since = self.worthwhile.get(&id).map_or(now, |&(since, _)| since);
            (id, (since, now - since >= sparing.after_busy_for))
        };
        self.worthwhile = worthwhile.map(since).collect();
        let mut excesses = BTreeMap::<GroupId, u64>::new();
        for (&group, excess) in self.traffic.values().flat_map(|traffic| &traffic.excesses) {
            excesses.entry(group).and_modify(|sum| *sum = sum.saturating_add(*excess)).or_insert(*excess);
        }
        let spell = |&group: &GroupId| {
            let excess = excesses.get(&group).copied().unwrap_or(0);
            let total = self.typical.saturating_add(excess);
            let (level, needed) = if excess >= self.typical / 2 && total >= sparing.requests_per_second_min {
                (Level::Busy, sparing.after_busy_for)
            } else if excess <= self.typical / 4 || total <= sparing.requests_per_second_min / 2 {
                (Level::Calm, sparing.until_calm_for)
            } else {
                (Level::Between, Duration::MAX)
            };
            let since = self.spells.get(&group).filter(|last| last.level == level).map_or(now, |last| last.since);
            (group, Spell { level, since, has_lasted: now - since >= needed, excess })
        };
        self.spells = groups.iter().map(spell).collect();
    }

    /// The groups that should have a small share of the collection, in order.
    pub(super) fn to_spare(&self, entry: &CollectionEntry) -> Vec<GroupId> {
        let has_been = |spell: &Spell, level| spell.level == level && spell.has_lasted;
        let mut spared = entry.moves.spared.clone();
        spared.retain(|group| self.spells.get(group).is_some_and(|spell| !has_been(spell, Level::Calm)));
        if let Some(Traffic { median, excesses }) = self.traffic.get(&entry.id)
            && entry.layout.shard_key.is_some()
            && self.worthwhile.get(&entry.id).is_some_and(|&(_, has_lasted)| has_lasted)
        {
            let is_ordinary = |group| excesses.get(group).is_none_or(|&excess| excess <= median / 2);
            let busy = self.spells.iter().filter(|(group, spell)| has_been(spell, Level::Busy) && is_ordinary(*group));
            let mut busy: Vec<_> = busy.filter(|(group, _)| !spared.contains(group)).collect();
            busy.sort_by_key(|(_, spell)| Reverse(spell.excess));
            spared.extend(busy.into_iter().map(|(group, _)| *group));
        }
        spared.truncate(self.spells.len() / GROUPS_PER_SPARED);
        spared.sort_unstable();
        spared
    }

    /// The group's excess, unless it is calm, and whether it has been busy for long.
    pub(super) fn excess_of(&self, group: GroupId) -> Option<(u64, bool)> {
        let spell = self.spells.get(&group).filter(|spell| spell.level != Level::Calm)?;
        Some((spell.excess, spell.level == Level::Busy && spell.has_lasted))
    }

    /// The groups that should hold no claim replica: those that have been busy for so long, and those of `relieved` that are not yet calm.
    pub(super) fn to_relieve_of_claims(
        &self,
        now: Instant,
        busy_for: Duration,
        relieved: &BTreeSet<GroupId>,
    ) -> BTreeSet<GroupId> {
        let is_due = |(group, spell): &(&GroupId, &Spell)| match relieved.contains(group) {
            true => !(spell.level == Level::Calm && spell.has_lasted),
            false => spell.level == Level::Busy && now - spell.since >= busy_for,
        };
        let mut due: Vec<_> = self.spells.iter().filter(is_due).collect();
        due.sort_by_key(|(group, spell)| (!relieved.contains(group), Reverse(spell.excess)));
        due.into_iter().map(|(&group, _)| group).take(self.spells.len() / GROUPS_PER_SPARED).collect()
    }
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;

    use super::*;

    const GROUPS: [GroupId; 4] = [GroupId(0), GroupId(1), GroupId(2), GroupId(3)];
    const HUB: GroupId = GROUPS[2];
    const HOUR: u64 = 60 * 60;

    /// Stock, whose hub is in one group; shipments; and an archive that is hardly read.
    struct Watch {
        loads: Loads,
        now: Instant,
        archive_is_read: bool,
        entries: [CollectionEntry; 3],
    }

    impl Watch {
        fn new() -> Self {
            let entry = |id| CollectionEntry::new("a.b", CollectionId(id), GROUPS[0], None);
            let entries = [0, 1, 2].map(|id| entry(id).shard_in_place(&rawdoc! { "k": 1 }, &GROUPS).unwrap());
            Self { loads: Loads::default(), now: Instant::default(), archive_is_read: false, entries }
        }

        /// Gives which collections the hub's group is then spared. Its traffic falls with its share.
        fn pass(&mut self, seconds: u64, ordinary: u64, hub: u64) -> [bool; 3] {
            for _ in 0..seconds / 60 {
                self.now = self.now + Duration::from_secs(60);
                let rates = GROUPS.iter().flat_map(|&group| {
                    let share = if self.entries[1].moves.spared.contains(&group) { ordinary / 4 } else { ordinary };
                    let stock = ordinary / 8 + if group == HUB { hub } else { 0 };
                    [(0, stock), (1, share), (2, if self.archive_is_read { ordinary / 4 } else { ordinary / 100 })].map(
                        |(id, rate)| Report {
                            group,
                            collection: CollectionId(id),
                            requests_per_second: rate,
                            bytes: 1,
                        },
                    )
                });
                self.loads.observe(self.now, Sparing::default(), &GROUPS, rates);
                for entry in &mut self.entries {
                    entry.moves.spared = self.loads.to_spare(entry);
                    assert!(entry.moves.spared.iter().all(|&group| group == HUB));
                }
            }
            self.entries.each_ref().map(|entry| !entry.moves.spared.is_empty())
        }
    }

    #[test]
    fn a_hub_is_spared_its_other_busy_collections_through_nights_and_weekends() {
        let mut watch = Watch::new();
        assert_eq!(watch.pass(HOUR, 3000, 2500), [false, true, false]);
        watch.archive_is_read = true;
        assert_eq!(watch.pass(240, 3000, 2500), [false, true, false]);
        watch.archive_is_read = false;
        for (hours, ordinary, hub) in [(12, 3000, 2500), (64, 100, 0), (200, 3000, 1000), (90, 3000, 0)] {
            assert_eq!(watch.pass(hours * HOUR, ordinary, hub), [false, true, false]);
        }
        assert_eq!(watch.pass(10 * HOUR, 3000, 0), [false; 3]);
    }

    #[test]
    fn holding_more_than_new_groups_is_no_excess() {
        let report = |(&group, bytes): (&GroupId, u64)| Report {
            group,
            collection: CollectionId(0),
            requests_per_second: 8 * bytes,
            bytes,
        };
        for sizes in [[900, 900, 100, 100], [900, 900, 0, 0]] {
            let reports: Vec<_> = GROUPS.iter().zip(sizes).map(report).collect();
            assert!(Traffic::of(&reports, 4).excesses.values().all(|&excess| excess == 0));
        }
    }

    #[test]
    fn bursts_small_excesses_and_idle_clusters_move_nothing() {
        let mut watch = Watch::new();
        for (seconds, ordinary, hub) in [(240, 3000, 9000), (HOUR, 9000, 3000), (240, 3000, 9000), (HOUR, 100, 3000)] {
            assert_eq!(watch.pass(seconds, ordinary, hub), [false; 3]);
        }
    }
}
