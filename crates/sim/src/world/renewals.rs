//! Tells the entries that only renew a group's ceiling for a router's read from everything else that it logs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waybill_protocol::{GroupId, LogIndex, MemberId};
use waybill_storage::{Batch, Mutation, Table};

/// The shard's own key. If that changes, nothing counts as a renewal, and this file's tests fail.
const CEILING_KEY: &[u8] = b"t";
/// A renewal that no reply waits for is held back for 10 ms, in case another entry comes. Twice that allows for timers.
const LINGER_MAX: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Renewals {
    /// When each member last took a read, if it has logged nothing since.
    last_read: BTreeMap<(GroupId, MemberId), Duration>,
    logged_for_reads: BTreeSet<(GroupId, LogIndex)>,
}

impl Renewals {
    pub(super) fn note_read(&mut self, group: GroupId, member: MemberId, now: Duration) {
        self.last_read.insert((group, member), now);
    }

    /// A read accounts for one entry at most.
    pub(super) fn note_logged(&mut self, group: GroupId, member: MemberId, index: LogIndex, now: Duration) {
        if self.last_read.remove(&(group, member)).is_some_and(|read_at| now - read_at <= LINGER_MAX) {
            self.logged_for_reads.insert((group, index));
        }
    }

    /// A ceiling that a group logs unasked is no renewal.
    pub(super) fn includes(&self, group: GroupId, index: LogIndex, entry: &[u8]) -> bool {
        let is_ceiling = |it| matches!(it, Ok(Mutation::Put { table: Table::Records, key: CEILING_KEY, .. }));
        self.logged_for_reads.contains(&(group, index)) && Batch::mutations(entry).map(is_ceiling).eq([true])
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bson::doc;

    use super::Renewals;
    use crate::dice::{Dice, millis, seconds};
    use crate::network::Process;
    use crate::violation::Promise;
    use crate::world::{MEMBERS, NodeHost, Shape, World};

    const CATALOG: usize = MEMBERS;

    /// The balancer's reads renew the catalog's ceiling faster than its trailing secondary is sent the entries.
    fn ever_renewing(trailing_delay: Duration) -> World {
        let mut shape = Shape::new(1, 3);
        shape.node.shard.ceiling_lead = millis(50);
        shape.node.replica.trailing_delay = trailing_delay;
        shape.router.balancer_period = Some(millis(40));
        let mut world = World::new(shape, Dice::new(0), false).unwrap();
        world.register_groups(1).unwrap();
        world.run_for(seconds(2)).unwrap();
        world
    }

    /// Any group may be level for a moment by luck, so these tests ask about the moments at which it is not.
    fn rests_though_not_level(world: &mut World) -> bool {
        world.watch.renewals = Some(Renewals::default());
        let rests = |world: &World| {
            let catalog = &world.nodes[World::members(CATALOG)];
            let applied = |host: &NodeHost| host.status().unwrap().replica.applied;
            world.only_renews(catalog) && catalog.iter().any(|host| applied(host) != applied(&catalog[0]))
        };
        world.poll_until(seconds(10), rests).unwrap()
    }

    #[test]
    fn a_group_that_only_renews_is_at_rest() {
        let mut world = ever_renewing(millis(100));
        assert!(rests_though_not_level(&mut world));
        world.settle().unwrap();
    }

    #[test]
    fn a_member_that_is_stuck_is_caught_though_it_lacks_only_renewals() {
        for place in 0..MEMBERS - 1 {
            let mut world = ever_renewing(millis(100));
            let secondary = World::members(CATALOG).filter(|&node| Some(node) != world.primary(CATALOG)).nth(place);
            world.machine(Process::Node(secondary.unwrap())).paused = true;
            assert_eq!(world.settle().unwrap_err().promise, Promise::Progress);
        }
    }

    #[test]
    fn a_member_that_trails_by_more_than_it_should_is_not_excused() {
        let mut world = ever_renewing(millis(600));
        // The members are running, so only the check sees this.
        world.shape.node.replica.trailing_delay = millis(100);
        world.run_for(seconds(1)).unwrap();
        assert!(!rests_though_not_level(&mut world));
    }

    #[test]
    fn renewals_do_not_hide_other_entries() {
        let mut world = ever_renewing(millis(100));
        world.spawn(world.patient_lock_predictor(), async |mut driver| {
            for command in ["balancerStop", "balancerStart"].into_iter().cycle() {
                driver.start_operation();
                driver.call("admin", doc! {command: 1}).await?;
                driver.port.sleep(millis(100)).await;
            }
            Ok(())
        });
        assert!(!rests_though_not_level(&mut world));
    }
}
