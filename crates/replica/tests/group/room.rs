//! Resyncs that lack room, on the member's own disk or on the others'.

use std::sync::atomic::{AtomicU32, Ordering};

use rand::Rng;
use waybill_storage::StoreError;

use crate::chaos::{busy_group, for_each_seed, recover, repair};
use crate::harness::{ALL, Group};
use crate::resync::tiny;

/// The primary, a member that is down and out of the log's reach, and the other secondary.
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
fn so_does_log_that_is_kept_for_a_secondary_that_answers_and_can_store_nothing() {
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

/// Room for a copy of the whole history, and not for the member's own store beside it.
fn leave_room_for_one_store(group: &Group, member: usize) {
    group.members[member].disk.0.borrow_mut().capacity_bytes = Some(2 * group.history.len() + 100);
}

fn discards(group: &Group, member: usize) -> u32 {
    group.members[member].disk.0.borrow().discards
}

fn damage_store(group: &mut Group, member: usize) {
    group.members[member].disk.0.borrow_mut().is_said_damaged = true;
    group.replica(member).handle_store_error(StoreError::Damaged("a block".into()));
}

#[test]
fn a_stale_store_and_an_earlier_attempt_make_room_for_a_copy_even_across_a_crash() {
    let (mut group, [_, away, _]) = group_with_a_laggard(4, 1000);
    leave_room_for_one_store(&group, away);
    group.members[away].disk.0.borrow_mut().staged.insert("earlier".into(), vec![0; 1000]);
    group.start(away);
    group.run_until("it is discarded", |group| discards(group, away) == 1);
    assert!(group.status(away).waiting_for.unwrap().contains("discarded"));
    group.lose_power(away);
    group.start(away);
    group.settle();
}

#[test]
fn a_store_is_kept_until_both_other_members_have_sound_ones() {
    let (mut group, [_, away, other]) = group_with_a_laggard(5, 1 << 20);
    leave_room_for_one_store(&group, away);
    group.isolate(other);
    group.start(away);
    group.run(20_000);
    assert_eq!(discards(&group, away), 0);

    leave_room_for_one_store(&group, other);
    damage_store(&mut group, other);
    group.heal();
    group.run(20_000);
    assert_eq!([away, other].map(|member| discards(&group, member)), [0, 0]);

    group.members[other].disk.0.borrow_mut().capacity_bytes = None;
    group.settle();
    assert_eq!([away, other].map(|member| discards(&group, member)), [1, 0]);
}

#[test]
fn a_store_that_may_hold_writes_which_were_given_up_is_never_discarded() {
    let mut group = Group::new(6, tiny);
    group.write(1000);
    group.settle();
    let [holder, first, second] = group.roles();
    let old_disks = [first, second].map(|member| group.members[member].disk.0.borrow().clone());
    group.write(300);
    group.settle();
    ALL.into_iter().for_each(|member| group.lose_power(member));
    group.members[holder].has_other_history = true;
    group.history.truncate(old_disks[0].store.1.len());
    for (member, disk) in [first, second].into_iter().zip(old_disks) {
        group.members[member].disk.0.replace(disk);
        group.start(member);
    }
    group.run(1000);
    for member in [first, second] {
        assert!(group.vouch(member));
        group.run(1000);
    }
    group.write(1000);
    group.run(2000);
    leave_room_for_one_store(&group, holder);
    group.start(holder);
    group.run(20_000);
    assert!(group.members[holder].disk.0.borrow().has_lacked_room && discards(&group, holder) == 0);
}

#[test]
fn under_seeded_faults_on_tight_disks_two_stores_always_remain_and_the_group_recovers() {
    static DISCARDS: AtomicU32 = AtomicU32::new(0);
    for_each_seed(|seed| {
        let mut group = busy_group(2 * seed);
        group.write(100);
        group.run(1000);
        for _ in 0..30 {
            inflict_fault(&mut group);
            for _ in 0..group.random.random_range(0..300) {
                ALL.into_iter().for_each(|member| leave_room_for_one_store(&group, member));
                group.run(10);
                let is_gone =
                    |&it: &usize| discards(&group, it) > 0 && group.members[it].disk.0.borrow().store.1.is_empty();
                assert!(ALL.into_iter().filter(is_gone).count() <= 1, "two stores were discarded");
            }
        }
        DISCARDS.fetch_add(ALL.into_iter().map(|member| discards(&group, member)).sum(), Ordering::Relaxed);
        mend(&mut group);
        group.members.iter().for_each(|member| member.disk.0.borrow_mut().capacity_bytes = None);
        recover(&mut group);
    });
    assert!(DISCARDS.load(Ordering::Relaxed) > 0);
}

fn inflict_fault(group: &mut Group) {
    let member = group.random.random_range(0..3);
    // Were it not, losing the other two stores would lose writes.
    let is_third_level = ALL.into_iter().all(|it| group.members[it].replica.is_some()) && {
        let third = group.status((member + 2) % 3);
        ALL.into_iter().all(|it| group.status(it).log_base <= third.applied)
    };
    match group.random.random_range(0..14) {
        0 => group.crash(member),
        1 => group.lose_power(member),
        2 | 3 => group.isolate(member),
        4 => group.members[member].paused = true,
        5 => group.members[member].disk.0.borrow_mut().is_store_stuck = true,
        // Two stores at once, so that each might rely on the other.
        6 if is_third_level && ALL.into_iter().all(|it| group.status(it).waiting_for.is_none()) => {
            [member, (member + 1) % 3].into_iter().for_each(|it| damage_store(group, it));
            group.run(5000);
            group.members[member].disk.0.borrow_mut().capacity_bytes = None;
            group.run(5000);
        }
        _ => mend(group),
    }
}

fn mend(group: &mut Group) {
    group.members.iter().for_each(|member| member.disk.0.borrow_mut().is_store_stuck = false);
    repair(group);
}
