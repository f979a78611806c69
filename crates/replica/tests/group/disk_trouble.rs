//! Damaged, full and failing disks.

use waybill_replica::State;
use waybill_storage::{Batch, LogError, Mutation, StoreError, Table};

use crate::harness::{ALL, Group};

fn spoil_log(group: &Group, member: usize) {
    group.members[member].disk.0.borrow_mut().log.values_mut().for_each(|file| file[1500] ^= 1);
}

#[test]
fn a_log_found_damaged_at_the_start_is_repaired_from_peers() {
    let mut group = Group::new(1, |_| {});
    group.write(100);
    let [primary, ..] = group.roles();
    group.crash(primary);
    spoil_log(&group, primary);
    group.start(primary);
    assert!(group.status(primary).waiting_for.unwrap().contains("damaged"));
    group.settle();
}

#[test]
fn damage_met_while_serving_a_laggard_is_not_passed_on() {
    let mut group = Group::new(2, |config| config.entry_cache_bytes = 0);
    let [primary, away, _] = group.roles();
    group.crash(away);
    group.write(100);
    spoil_log(&group, primary);
    group.start(away);
    group.settle();
    assert_eq!((group.status(primary).counters.damaged_logs, group.status(away).counters.resyncs), (1, 1));
    group.crash(primary);
    group.start(primary);
    assert_eq!(group.status(primary).counters.lost_disks, 0);
}

#[test]
fn a_primary_with_a_damaged_store_stops_serving_and_resyncs() {
    let mut group = Group::new(3, |_| {});
    group.write(100);
    let [primary, ..] = group.roles();
    group.replica(primary).handle_store_error(StoreError::Damaged("a block".into()));
    assert_eq!(group.status(primary).state, State::Recovering);
    assert!(group.run_until("there is a primary", |group| group.primary().is_some()) < 50);
    group.write(10);
    group.settle();
    assert_eq!(group.status(primary).counters.resyncs, 1);
}

#[test]
fn stores_that_all_look_damaged_are_left_as_they_are() {
    let mut group = Group::new(4, |_| {});
    group.write(10);
    group.settle();
    ALL.into_iter().for_each(|member| group.replica(member).handle_store_error(StoreError::Damaged("a bug".into())));
    group.run(10_000);
    assert_eq!(group.primary(), None);
    assert!(group.members.iter().all(|member| member.disk.0.borrow().store.1 == group.history));
}

#[test]
fn a_row_that_no_member_can_decode_is_not_taken_for_damage() {
    let mut group = Group::new(4, |_| {});
    group.write(10);
    group.settle();
    for member in ALL {
        group.replica(member).handle_store_error(StoreError::Undecodable("a bug".into()));
    }
    group.run_until("there is a primary", |group| group.primary().is_some());
    group.write(10);
    group.settle();
    assert!(ALL.into_iter().all(|member| group.status(member).counters.damaged_stores == 0));
}

#[test]
fn full_disks_refuse_writes_until_space_returns() {
    let mut group = Group::new(5, |_| {});
    let [primary, ..] = group.roles();
    group.members.iter().for_each(|member| member.disk.0.borrow_mut().full = true);
    let write = group.propose(primary);
    group.run(5000);
    assert!(group.replica(primary).is_out_of_space() && group.history.is_empty());
    group.members.iter().for_each(|member| member.disk.0.borrow_mut().full = false);
    group.run(1000);
    assert!(!group.replica(primary).is_out_of_space() && group.history == [write]);
}

#[test]
fn a_primary_low_on_space_hands_over_if_both_secondaries_have_room() {
    let mut group = Group::new(6, |_| {});
    let [primary, ..] = group.roles();
    group.replica(primary).handle_free_space(0);
    group.run(3000);
    let [successor, first, second] = group.roles();
    assert!(successor != primary && !group.replica(successor).is_out_of_space());
    group.replica(first).handle_free_space(0);
    group.replica(second).handle_free_space(0);
    group.run(1000);
    assert!(group.replica(successor).is_out_of_space());
}

#[test]
fn a_failed_sync_stops_the_member() {
    let mut group = Group::new(7, |_| {});
    let now = group.now();
    group.replica(0).handle_log_done(now, Err(LogError::Failed("syncing".into())));
    assert!(group.replica(0).flush().is_err());
}

#[test]
fn a_primary_whose_disk_alone_stays_slow_hands_over() {
    for all_are_slow in [false, true] {
        let mut group = Group::new(9, |_| {});
        group.write(10);
        let [primary, ..] = group.roles();
        group.write_every_ms = Some(5);
        ALL.into_iter().filter(|&it| all_are_slow || it == primary).for_each(|it| group.members[it].sync_ms = 400);
        group.run(1000);
        assert_eq!(group.primary(), Some(primary));
        group.run(30_000);
        assert_eq!(group.primary() == Some(primary), all_are_slow);
    }
}

#[test]
fn a_primary_whose_store_alone_is_stuck_hands_over_even_to_its_only_secondary() {
    for (all_are_stuck, has_one_secondary) in [(false, false), (false, true), (true, false)] {
        let mut group = Group::new(10, |_| {});
        let [primary, away, _] = group.roles();
        if has_one_secondary {
            group.crash(away);
        }
        let stuck = ALL.into_iter().filter(|&it| all_are_stuck || it == primary);
        stuck.for_each(|it| group.members[it].disk.0.borrow_mut().is_store_stuck = true);
        group.write_every_ms = Some(5);
        group.run(4000);
        assert_eq!(group.primary(), Some(primary));
        assert!(group.status(primary).waiting_for.is_some_and(|wait| wait.contains("its store")));
        group.run(3000);
        assert_eq!(group.primary() == Some(primary), all_are_stuck);
        if !all_are_stuck {
            group.write(10);
        }
    }
}

#[test]
fn a_primary_whose_store_is_stuck_stays_while_its_secondaries_stores_are_as_far_behind() {
    let mut group = Group::new(10, |_| {});
    let [primary, secondaries @ ..] = group.roles();
    group.members.iter().for_each(|member| member.disk.0.borrow_mut().is_store_stuck = true);
    group.write_every_ms = Some(5);
    group.run(4000);
    // Each secondary ends a short write, and takes up the entries that have gathered meanwhile.
    for secondary in secondaries {
        group.members[secondary].disk.0.borrow_mut().is_store_let_through = true;
    }
    group.run(3000);
    assert_eq!((group.primary(), group.status(primary).counters.handovers), (Some(primary), 0));

    group.members[secondaries[0]].disk.0.borrow_mut().is_store_stuck = false;
    group.run(1000);
    assert_eq!(group.primary(), Some(secondaries[0]));
}

#[test]
fn a_primary_whose_store_alone_is_full_hands_over() {
    let mut group = Group::new(11, |_| {});
    let [primary, ..] = group.roles();
    group.members[primary].disk.0.borrow_mut().is_store_full = true;
    group.write_every_ms = Some(5);
    group.run(3000);
    assert!(group.primary().is_some_and(|successor| successor != primary));
}

#[test]
fn a_pause_of_the_whole_member_is_not_blamed_on_its_store() {
    let mut group = Group::new(12, |_| {});
    let [primary, ..] = group.roles();
    group.members[primary].disk.0.borrow_mut().is_store_stuck = true;
    group.propose(primary);
    group.run(100);
    for (paused, ms) in [(true, 10_000), (false, 1000)] {
        group.members.iter_mut().for_each(|member| member.paused = paused);
        group.run(ms);
    }
    assert_eq!(group.status(primary).counters.handovers, 0);
}

#[test]
fn room_is_what_a_majority_has_beyond_half_its_reserve_and_what_was_logged_since_it_was_measured() {
    let mut group = Group::new(13, |config| config.disk_reserve_bytes = 200_000);
    let [primary, roomy, tight] = group.roles();
    let measure = |group: &mut Group, member, free_bytes| {
        (0..2).for_each(|_| group.replica(member).handle_free_space(free_bytes));
    };
    for (member, free_bytes) in [(primary, 900_000), (roomy, 500_000), (tight, 300_000)] {
        measure(&mut group, member, free_bytes);
    }
    group.run(1000);
    assert_eq!(group.replica(primary).room_bytes(), 400_000);
    group.crash(roomy);
    group.run(1000);
    assert_eq!(group.replica(primary).room_bytes(), 200_000);
    group.write(100);
    assert!(group.replica(primary).room_bytes() < 180_000);
    measure(&mut group, primary, 250_000);
    assert_eq!(group.replica(primary).room_bytes(), 150_000);
}

#[test]
fn a_drop_is_flushed_at_once_where_the_disk_is_full() {
    let mut group = Group::new(14, |_| {});
    let [primary, full, roomy] = group.roles();
    group.replica(full).handle_free_space(1000);
    let mut batch = Batch::default();
    batch.push(Mutation::DeleteRange { table: Table::Documents, start: b"a", end: b"b" });
    let index = group.replica(primary).propose(batch.into_entry());
    group.run(1000);
    assert_eq!([full, roomy].map(|it| group.members[it].disk.0.borrow().flushed.0.index == index), [true, false]);
}
