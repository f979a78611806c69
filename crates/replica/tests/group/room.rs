//! Resyncs that lack room, on the member's own disk or on the others'.

use crate::harness::Group;
use crate::resync::tiny;

/// The primary, a member that is down and out of the log's reach, and the other backup.
fn group_with_a_laggard(seed: u64, resync_bytes_per_second: u64) -> (Group, [usize; 3]) {
    let mut group = Group::new(seed, |config| {
        tiny(config);
        config.resync_bytes_per_second = resync_bytes_per_second;
    });
    group.write(1000);
    group.settle();
    let roles = group.roles();
    group.crash(roles[1]);
    group.write(300);
    // Until it no longer counts as answering.
    group.run(2000);
    (group, roles)
}

fn keeps_to_its_retention(group: &Group, member: usize) -> bool {
    group.status(member).log_bytes <= 16 << 10
}

#[test]
fn a_member_with_no_room_for_a_copy_has_no_log_kept_for_it() {
    let (mut group, [primary, away, other]) = group_with_a_laggard(1, 1 << 20);
    group.members[away].disk.0.borrow_mut().capacity_bytes = Some(100);
    group.start(away);
    group.write_every_ms = Some(20);
    group.run(10_000);
    assert!(keeps_to_its_retention(&group, primary) && keeps_to_its_retention(&group, other));
    group.members[away].disk.0.borrow_mut().capacity_bytes = None;
    group.run_until("it is installed", |group| group.status(away).counters.resyncs == 1);
}

#[test]
fn log_that_is_kept_for_others_goes_before_writes_are_refused() {
    let (mut group, [primary, away, other]) = group_with_a_laggard(2, 100);
    group.start(away);
    group.write_every_ms = Some(20);
    group.run(10_000);
    assert!(!keeps_to_its_retention(&group, primary) && !keeps_to_its_retention(&group, other));
    let free_bytes = group.config.disk_reserve_bytes * 3 / 2;
    [primary, other].into_iter().for_each(|member| group.replica(member).handle_free_space(free_bytes));
    group.run(1000);
    assert!(keeps_to_its_retention(&group, primary) && keeps_to_its_retention(&group, other));
    assert!(!group.replica(primary).is_out_of_space());
}

#[test]
fn so_does_log_that_is_kept_for_a_backup_that_answers_and_can_store_nothing() {
    let mut group = Group::new(3, tiny);
    let [primary, full, _] = group.roles();
    group.members[full].disk.0.borrow_mut().full = true;
    group.write_every_ms = Some(20);
    group.run(10_000);
    assert!(!keeps_to_its_retention(&group, primary));
    let free_bytes = group.config.disk_reserve_bytes * 3 / 2;
    group.replica(primary).handle_free_space(free_bytes);
    group.run(1000);
    assert!(keeps_to_its_retention(&group, primary));
}
