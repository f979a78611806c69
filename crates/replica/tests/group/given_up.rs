//! What becomes of acknowledged writes after an operator has vouched for a disk that lacks them.

use rand::Rng;
use waybill_protocol::Instant;
use waybill_storage::{ReplicaStore, StoreError};

use crate::chaos::{busy_group, for_each_seed, recover, repair};
use crate::disk::Image;
use crate::harness::{ALL, Group};

/// The member that is returned is down, and holds the only copy of some of the writes that are returned with it.
fn vouched_for_an_old_disk(seed: u64, retention_bytes: u64, is_in_store: bool) -> (Group, usize, Vec<u64>) {
    let mut group = Group::new(seed, |config| config.log_retention_bytes = retention_bytes);
    group.write(10);
    group.settle();
    let [holder, old, laggard] = group.roles();
    let (image, shared) = (group.members[old].disk.0.borrow().clone(), group.history.len());
    let earlier_store = group.members[holder].disk.0.borrow().store.clone();
    group.isolate(laggard);
    group.write(if is_in_store { 200 } else { 5 });
    group.members[holder].disk.request_flush().unwrap();
    group.crash(holder);
    if !is_in_store {
        let mut disk = group.members[holder].disk.0.borrow_mut();
        (disk.store, disk.flushed) = (earlier_store.clone(), earlier_store);
    }
    group.crash(old);
    group.members[old].disk.0.replace(image);
    let acknowledged = group.history.clone();
    group.history.truncate(shared);
    group.heal();
    group.start(old);
    group.run(1000);
    assert!(group.vouch(old));
    group.members[holder].has_other_history = true;
    (group, holder, acknowledged)
}

fn rejoin(group: &mut Group, holder: usize) {
    let has_rejoined = |group: &Group| group.members[holder].disk.0.borrow().store.1 == group.history;
    group.run_until("it has the group's history", has_rejoined);
    group.members[holder].has_other_history = false;
    group.write(10);
    group.settle();
}

#[test]
fn they_are_set_aside_whether_in_the_log_or_the_store_and_however_far_the_group_has_gone() {
    for seed in 0..5 {
        for (retention_bytes, is_in_store) in [(1 << 30, false), (1 << 30, true), (4 << 10, false), (4 << 10, true)] {
            for later_writes in [1, 500] {
                let (mut group, holder, acknowledged) = vouched_for_an_old_disk(seed, retention_bytes, is_in_store);
                group.write(later_writes);
                group.run(1000);
                group.start(holder);
                rejoin(&mut group, holder);
                assert_eq!(group.members[holder].disk.0.borrow().set_aside, [acknowledged]);
                group.crash(holder);
                group.start(holder);
                group.settle();
            }
        }
    }
}

#[test]
fn nothing_is_cut_while_there_is_no_room_to_keep_it() {
    let (mut group, holder, acknowledged) = vouched_for_an_old_disk(1, 1 << 30, false);
    group.write(10);
    group.members[holder].disk.0.borrow_mut().has_no_room_aside = true;
    group.start(holder);
    group.run(5000);
    assert_eq!(group.status(holder).counters.rollbacks, 0);
    group.members[holder].disk.0.borrow_mut().has_no_room_aside = false;
    rejoin(&mut group, holder);
    assert_eq!(group.members[holder].disk.0.borrow().set_aside, [acknowledged]);
}

#[test]
fn an_ordinary_rollback_sets_nothing_aside_even_after_vouching() {
    let (mut group, holder, _) = vouched_for_an_old_disk(1, 1 << 30, false);
    group.write(10);
    group.start(holder);
    rejoin(&mut group, holder);
    let [primary, ..] = group.roles();
    let before = group.status(primary).counters;
    group.isolate(primary);
    group.propose(primary);
    group.write(10);
    group.heal();
    group.settle();
    let after = group.status(primary).counters;
    assert_eq!((after.rollbacks, after.histories_set_aside), (before.rollbacks + 1, before.histories_set_aside));
}

/// No disk is ever old, so an operator who vouches for whichever member waits gives up nothing, and is needed no further.
fn run(seed: u64) {
    let mut group = busy_group(seed);
    for _ in 0..60 {
        let [member, other] = [(); 2].map(|()| group.random.random_range(0..3));
        let is_running = group.members[member].replica.is_some();
        match group.random.random_range(0..16) {
            0 => group.crash(member),
            1 | 2 => group.lose_power(member),
            3 => ALL.into_iter().for_each(|member| group.lose_power(member)),
            4 => group.cut[member][other] = true,
            5 => group.isolate(member),
            6 => group.members[member].sync_ms = group.random.random_range(0..300),
            7..14 if is_running => _ = group.vouch(member),
            7..14 => group.start(member),
            _ => repair(&mut group),
        }
        let ms = [3, 30, 300, 3000][group.random.random_range(0..4)];
        let ms = group.random.random_range(0..ms);
        group.run(ms);
    }
    recover(&mut group);
}

#[test]
fn vouching_for_current_disks_loses_nothing_and_strands_nobody() {
    for_each_seed(run);
}

#[test]
fn a_vouching_that_never_reached_the_disk_is_not_held_against_the_next() {
    let mut group = Group::new(1, |_| {});
    group.write(10);
    group.run(5000);
    ALL.into_iter().for_each(|member| group.lose_power(member));
    group.start(0);
    group.start(1);
    group.run(1000);
    group.members[0].disk.0.borrow_mut().full = true;
    assert!(group.vouch(0));
    group.run(1000);
    group.lose_power(0);
    group.members[0].disk.0.borrow_mut().full = false;
    group.start(0);
    assert!(group.vouch_with_clock_at(0, Instant::default()));
    repair(&mut group);
    group.write(10);
    group.settle();
}

/// Installing that copy would cut from its log all that the group has acknowledged since.
#[test]
fn a_member_with_a_damaged_store_does_not_copy_the_writes_that_were_given_up() {
    let (mut group, holder, _) = vouched_for_an_old_disk(1, 1 << 30, true);
    group.write(20);
    let primary = group.roles()[0];
    let secondary = 3 - primary - holder;
    (group.cut[holder][primary], group.cut[primary][holder]) = (true, true);
    group.start(holder);
    group.run(1000);
    group.members[secondary].disk.0.borrow_mut().is_said_damaged = true;
    group.replica(secondary).handle_store_error(StoreError::Damaged("a block".into()));
    group.run_until("it has a copy", |group| group.status(secondary).counters.resyncs > 0);
    assert_eq!(group.members[secondary].disk.0.borrow().store.1, group.history);
    group.heal();
    rejoin(&mut group, holder);
}

/// Two members went back to old disks and were vouched for. Returns the third, which is down, then the primary and its
/// secondary, and the disk that the secondary had before.
fn vouched_for_two_old_disks(seed: u64) -> (Group, [usize; 3], Image) {
    let mut group = Group::new(seed, |config| config.log_retention_bytes = 32 << 10);
    group.write(300);
    group.settle();
    let image = |group: &mut Group, member: usize| {
        group.members[member].disk.request_flush().unwrap();
        group.members[member].disk.0.borrow().clone()
    };
    let (early, shared) = (ALL.map(|member| image(&mut group, member)), group.history.len());
    group.write(100);
    group.settle();
    let late = ALL.map(|member| image(&mut group, member));
    [0, 1].into_iter().for_each(|member| group.lose_power(member));
    group.crash(2);
    group.history.truncate(shared);
    group.members[2].has_other_history = true;
    for member in [0, 1] {
        group.members[member].disk.0.replace(early[member].clone());
        group.start(member);
    }
    for member in [0, 1] {
        group.run(1000);
        assert!(group.vouch(member));
    }
    group.write(20);
    let primary = group.roles()[0];
    (group, [2, primary, 1 - primary], late[1 - primary].clone())
}

#[test]
fn two_members_do_not_copy_the_writes_that_were_given_up_from_each_other_for_ever() {
    let (mut group, [holder, _, secondary], before) = vouched_for_two_old_disks(2);
    group.crash(secondary);
    group.members[secondary].disk.0.replace(before);
    group.members[secondary].has_other_history = true;
    [holder, secondary].into_iter().for_each(|member| group.start(member));
    rejoin(&mut group, holder);
}

#[test]
fn a_store_that_is_put_back_to_writes_that_were_given_up_does_not_cost_the_log() {
    let (mut group, [holder, primary, secondary], before) = vouched_for_two_old_disks(2);
    [primary, secondary].into_iter().for_each(|member| group.crash(member));
    let mut image = group.members[secondary].disk.0.borrow_mut();
    (image.store, image.flushed) = (before.store, before.flushed);
    drop(image);
    group.members[secondary].has_other_history = true;
    [holder, secondary].into_iter().for_each(|member| group.start(member));
    group.run(10_000);
    group.start(primary);
    rejoin(&mut group, holder);
}

#[test]
fn a_member_with_writes_that_were_given_up_makes_a_majority_with_a_new_primary() {
    let (mut group, [holder, primary, _], _) = vouched_for_two_old_disks(2);
    group.crash(primary);
    group.run(2000);
    group.start(holder);
    group.write(10);
}

/// The member with the writes that were given up returns in the middle of other faults, among them one lost disk or store.
fn return_among_faults(seed: u64) {
    let (mut group, [holder, _, secondary], before) = vouched_for_two_old_disks(seed);
    let given_up = group.members[holder].disk.0.borrow().store.1.clone();
    group.noise = [0.0, 0.01, 0.1][seed as usize % 3];
    group.write_every_ms = Some(group.random.random_range(2..300));
    let run = |group: &mut Group, ms| {
        for _ in 0..ms {
            for member in &mut group.members {
                member.has_other_history = member.disk.0.borrow().store.1 == given_up;
            }
            group.run(1);
        }
    };
    let mut before = Some(before);
    for _ in 0..20 {
        let [member, other] = [(); 2].map(|()| group.random.random_range(0..3));
        let is_running = group.members[member].replica.is_some();
        match group.random.random_range(0..12) {
            0 => group.crash(member),
            1 => group.lose_power(member),
            2..5 => (group.cut[member][other], group.cut[other][member]) = (true, true),
            5 | 6 if let Some(before) = before.take() => {
                group.crash(secondary);
                let mut image = group.members[secondary].disk.0.borrow_mut();
                match group.random.random_range(0..4) {
                    0 => *image = before,
                    1 => *image = Image::default(),
                    2 => (image.store, image.flushed) = (before.store, before.flushed),
                    _ => (image.store, image.flushed) = Default::default(),
                }
            }
            7..10 if !is_running => group.start(member),
            7..10 => {}
            _ => repair(&mut group),
        }
        let ms = [3, 30, 300, 3000][group.random.random_range(0..4)];
        let ms = group.random.random_range(0..ms);
        run(&mut group, ms);
    }
    repair(&mut group);
    group.noise = 0.0;
    run(&mut group, 10_000);
    recover(&mut group);
    for member in &group.members {
        assert_eq!(member.disk.0.borrow().store.1, group.history);
    }
    assert!(group.members[holder].disk.0.borrow().set_aside.contains(&given_up));
}

#[test]
fn writes_that_were_given_up_never_displace_those_acknowledged_since() {
    for_each_seed(return_among_faults);
}

/// A checkpoint takes time to make, and holds whatever its store has applied by then.
#[test]
fn a_copy_that_holds_more_than_was_offered_does_not_cost_the_log() {
    let mut group = Group::new(1, |_| {});
    group.write(10);
    group.settle();
    let [old, holder, laggard] = group.roles();
    let (image, shared) = (group.members[old].disk.0.borrow().clone(), group.history.len());
    group.members[holder].disk.0.borrow_mut().is_store_stuck = true;
    group.isolate(laggard);
    group.write(200);
    group.run(500);
    group.crash(old);
    group.members[old].disk.0.replace(image);
    group.history.truncate(shared);
    group.members[holder].has_other_history = true;
    group.heal();
    group.isolate(holder);
    group.start(old);
    group.run(1000);
    assert!(group.vouch(old));
    group.write(20);

    let primary = group.roles()[0];
    let secondary = 3 - primary - holder;
    (group.cut[holder][secondary], group.cut[secondary][holder]) = (false, false);
    group.run(1000);
    group.members[secondary].has_other_history = true;
    group.members[secondary].disk.0.borrow_mut().is_said_damaged = true;
    group.replica(secondary).handle_store_error(StoreError::Damaged("a block".into()));
    group.run_until("it is asked for a copy", |group| group.status(holder).counters.checkpoints_served > 0);
    group.members[holder].disk.0.borrow_mut().is_store_stuck = false;
    group.run(50);
    group.members[holder].disk.0.borrow_mut().checkpoint = None;
    group.crash(primary);
    group.run(10_000);
    group.heal();
    group.start(primary);
    group.run(10_000);
    for member in &group.members {
        assert_eq!(member.disk.0.borrow().store.1, group.history);
    }
}

/// The primary has been elected with the vote of a laggard, which went down before it took any entry. Its store holds
/// `flushed` of the writes in its log. Returns the holder of the writes that were given up, the primary and the laggard.
fn vouched_for_a_primary_that_has_committed_nothing(flushed: usize, retention_bytes: u64) -> (Group, [usize; 3]) {
    let mut group = Group::new(1, |config| config.log_retention_bytes = retention_bytes);
    let [holder, old, laggard] = group.roles();
    if flushed > 0 {
        group.write(flushed);
        group.settle();
        group.members[old].disk.request_flush().unwrap();
    }
    group.isolate(laggard);
    group.write(20);
    let (mut image, shared) = (group.members[old].disk.0.borrow().clone(), group.history.len());
    image.store = image.flushed.clone();
    group.write(1000);
    group.members[holder].disk.request_flush().unwrap();
    [holder, old].into_iter().for_each(|member| group.crash(member));
    group.members[old].disk.0.replace(image);
    group.history.truncate(shared);
    group.members[holder].has_other_history = true;
    group.heal();
    group.start(old);
    group.run(1000);
    assert!(group.vouch(old));
    group.run_until("it is elected", |group| group.status(old).counters.elections > 0);
    group.isolate(laggard);
    (group, [holder, old, laggard])
}

#[test]
fn a_member_with_writes_that_were_given_up_makes_a_majority_with_a_primary_whose_store_is_empty() {
    for retention_bytes in [1 << 30, 32 << 10] {
        let (mut group, [holder, ..]) = vouched_for_a_primary_that_has_committed_nothing(0, retention_bytes);
        let acknowledged = group.members[holder].disk.0.borrow().store.1.clone();
        group.start(holder);
        group.write(10);
        assert_eq!(group.members[holder].disk.0.borrow().set_aside, [acknowledged]);
        group.heal();
        rejoin(&mut group, holder);
    }
}

/// The copy is from before the histories part, so the log that goes with the old store has writes that were not given up.
#[test]
fn a_member_that_has_dropped_its_log_for_an_earlier_copy_elects_no_laggard() {
    for flushed in [0, 10] {
        let (mut group, [holder, primary, _]) = vouched_for_a_primary_that_has_committed_nothing(flushed, 1 << 30);
        group.start(holder);
        group.run_until("it has a copy", |group| group.status(holder).counters.resyncs > 0);
        group.crash(primary);
        group.members[holder].has_other_history = false;
        group.heal();
        group.run(10_000);
        assert_eq!(group.primary(), None);
        group.start(primary);
        group.write(10);
        group.settle();
    }
}

#[test]
fn a_longer_history_that_was_given_up_does_not_pass_for_having_caught_up() {
    let (mut group, holder, _) = vouched_for_an_old_disk(1, 1 << 30, true);
    group.write(1);
    group.members[holder].disk.0.borrow_mut().has_no_room_aside = true;
    group.start(holder);
    for _ in 0..5000 {
        group.run(1);
        assert_eq!(group.status(holder).state, waybill_replica::State::Recovering);
    }
    group.members[holder].disk.0.borrow_mut().has_no_room_aside = false;
    rejoin(&mut group, holder);
}
