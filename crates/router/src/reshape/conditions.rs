//! Watching which groups are busy, and where each is led from, so that claim replicas can be placed to suit.
//!
//! Invariant: a change counts only once it has lasted, so neither a burst nor an election moves a claim replica.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_catalog::GroupConditions;
use waybill_protocol::{GroupId, Instant};

use super::load::Loads;
use crate::config::Sparing;

/// Claim replicas are far cheaper to move than ranges, so they follow a change this many times sooner.
const SOONER_THAN_RANGES: u32 = 10;

/// What one balancer has seen. Its successor starts afresh, which only puts changes off.
#[derive(Default)]
pub(super) struct Conditions {
    /// With since when.
    zones: BTreeMap<GroupId, (u32, Instant)>,
}

impl Conditions {
    /// `zones` are those of the primaries, as far as they are known.
    pub(super) fn observe(&mut self, now: Instant, zones: impl Iterator<Item = (GroupId, u32)>) {
        let since = |(group, zone)| (group, *self.zones.get(&group).filter(|it| it.0 == zone).unwrap_or(&(zone, now)));
        self.zones = zones.map(since).collect();
    }

    /// What should take the place of `stored`. `groups` are those that take data.
    pub(super) fn review(
        &self,
        now: Instant,
        sparing: Sparing,
        loads: &Loads,
        groups: &[GroupId],
        stored: &GroupConditions,
    ) -> GroupConditions {
        let lasting: Duration = sparing.after_busy_for / SOONER_THAN_RANGES;
        let zone_of = |group: &GroupId| match self.zones.get(group) {
            Some(&(zone, since)) if now - since >= lasting => Some((*group, zone)),
            _ => stored.zones.get(group).map(|&zone| (*group, zone)),
        };
        let busy = loads.to_relieve_of_claims(now, lasting, &stored.busy);
        let seen = GroupConditions { busy, zones: groups.iter().filter_map(zone_of).collect() };
        // While a zone is out, or one is preferred, no placement would help.
        if seen.has_enough_zones() { seen } else { GroupConditions { zones: stored.zones.clone(), ..seen } }
    }
}

#[cfg(test)]
mod tests {
    use waybill_protocol::CollectionId;

    use super::super::load::Report;
    use super::*;

    #[test]
    fn only_what_lasts_is_stored_and_the_outage_of_a_zone_is_not() {
        let (mut conditions, mut loads, mut stored) =
            (Conditions::default(), Loads::default(), GroupConditions::default());
        let (groups, mut now) = (Vec::from_iter((0..6).map(GroupId)), Instant::default());
        let mut pass = |seconds, zones: [u32; 6], hub: u64| {
            for _ in 0..seconds {
                now = now + Duration::from_secs(1);
                let report = |&group: &GroupId| {
                    let requests_per_second = 3000 + if group == GroupId(4) { hub } else { 0 };
                    Report { group, collection: CollectionId(1), requests_per_second, bytes: 1 }
                };
                loads.observe(now, Sparing::default(), &groups, groups.iter().map(report));
                conditions.observe(now, groups.iter().copied().zip(zones));
                stored = conditions.review(now, Sparing::default(), &loads, &groups, &stored);
            }
            (Vec::from_iter(stored.zones.values().copied()), Vec::from_iter(stored.busy.iter().map(|it| it.0)))
        };
        let (first, second) = ([0, 1, 2, 0, 1, 2], [0, 0, 1, 1, 2, 2]);
        assert_eq!(pass(20, first, 4000), (vec![], vec![]));
        assert_eq!(pass(20, first, 0), (first.to_vec(), vec![]));
        assert_eq!(pass(600, [0, 1, 0, 0, 1, 1], 4000), (first.to_vec(), vec![4]));
        assert_eq!(pass(600, second, 0), (second.to_vec(), vec![4]));
    }
}
