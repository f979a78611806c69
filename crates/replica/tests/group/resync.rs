//! Members that the log no longer reaches.

use waybill_replica::ReplicaConfig;
use waybill_storage::StoreError;

use crate::harness::{ALL, Group};

pub(crate) fn tiny(config: &mut ReplicaConfig) {
    config.log_retention_bytes = 8 << 10;
    config.entry_cache_bytes = 1 << 10;
    config.resync_chunk_bytes = 64;
}

#[test]
fn a_level_group_keeps_its_log_small_and_never_resyncs() {
    let mut group = Group::new(1, tiny);
    group.write(3000);
    group.settle();
    for member in ALL {
        let status = group.status(member);
        assert!(status.log_bytes <= 12 << 10 && status.counters.resyncs == 0, "{status:?}");
        let image = group.members[member].disk.0.borrow();
        assert!(status.log_base <= image.flushed.0.index);
        assert!(image.log.len() < 16, "segments are reused or removed");
    }
}

#[test]
fn the_log_is_extended_for_a_member_that_is_away_for_under_an_hour_while_the_disks_have_room() {
    for (free_kib, minutes_away, resyncs) in [(10_000, 1, 0), (20, 1, 1), (10_000, 61, 1)] {
        let mut group = Group::new(1, |config| {
            tiny(config);
            (config.log_extension_bytes, config.disk_reserve_bytes) = (1 << 20, 0);
        });
        group.write(10);
        group.settle();
        let [primary, away, other] = group.roles();
        group.crash(away);
        [primary, other].into_iter().for_each(|member| group.replica(member).handle_free_space(free_kib << 10));
        group.write(3000);
        group.run(minutes_away * 60_000);
        assert_eq!(group.status(other).log_bytes > 64 << 10, resyncs == 0, "{:?}", group.status(other));
        // The next primary has never heard from that member.
        group.members[primary].paused = true;
        group.run(3000);
        group.members[primary].paused = false;
        group.write(10);
        // Nor can it tell a member that restarts how far that one had got.
        let restarted = if group.primary() == Some(primary) { other } else { primary };
        group.crash(restarted);
        group.start(restarted);
        group.replica(restarted).handle_free_space(free_kib << 10);
        group.write(100);
        group.run(1000);
        assert!(resyncs > 0 || group.status(restarted).log_bytes > 64 << 10, "{:?}", group.status(restarted));
        group.start(away);
        group.settle();
        assert_eq!(group.status(away).counters.resyncs, resyncs, "with {free_kib} KiB, after {minutes_away} minutes");
        group.write(100);
        group.settle();
        assert!(ALL.into_iter().all(|member| group.status(member).log_bytes <= 12 << 10));
    }
}

#[test]
fn a_primary_whose_rollback_point_is_gone_resyncs_from_a_secondary() {
    let mut group = Group::new(2, tiny);
    group.write(20);
    let [old, ..] = group.roles();
    group.isolate(old);
    (0..30).for_each(|_| _ = group.propose(old));
    group.run(3000);
    group.write(1000);
    group.heal();
    group.settle();
    let counters = group.status(old).counters;
    assert_eq!((counters.resyncs, counters.rolled_back_ops), (1, 30));
    assert_eq!(group.status(group.roles()[0]).counters.checkpoints_served, 0);
}

#[test]
fn a_slow_copy_keeps_the_log_it_needs_and_resumes_after_a_crash() {
    let mut group = Group::new(3, |config| {
        tiny(config);
        config.resync_bytes_per_second = 1000;
    });
    let [_, away, _] = group.roles();
    group.crash(away);
    group.write(3000);
    group.write_every_ms = Some(10);
    group.start(away);
    let took = group.run_until("half is copied", |group| group.status(away).counters.resync_bytes_copied > 3000);
    assert!(took > 2900, "the copy is throttled");
    group.lose_power(away);
    group.members[away].disk.0.borrow_mut().staged.values_mut().for_each(|file| file[100] ^= 1);
    group.start(away);
    group.run_until("it is installed", |group| group.status(away).counters.resyncs == 1);
    group.write_every_ms = None;
    group.settle();
    let counters = group.status(away).counters;
    assert!(counters.resyncs == 1 && counters.resync_bytes_reused > 2800, "{counters:?}");
    assert_eq!(ALL.map(|member| group.status(member).counters.checkpoints_served).iter().sum::<u64>(), 1);
    assert!(group.status(group.roles()[0]).log_bytes <= 12 << 10, "the pin is released");
}

#[test]
fn an_offer_of_more_than_any_disk_holds_is_refused_and_another_donor_asked() {
    let mut group = Group::new(4, tiny);
    let [primary, away, liar] = group.roles();
    group.members[liar].disk.0.borrow_mut().overstates_checkpoints = true;
    group.crash(away);
    group.write(3000);
    group.start(away);
    group.run_until("it is installed", |group| group.status(away).counters.resyncs == 1);
    assert_eq!([liar, primary].map(|member| group.status(member).counters.checkpoints_served), [1, 1]);
}

#[test]
fn a_copy_that_turns_out_damaged_is_replaced_from_the_other_member() {
    let mut group = Group::new(5, tiny);
    let [primary, away, donor] = group.roles();
    group.crash(away);
    group.write(3000);
    group.start(away);
    group.run_until("it is installed", |group| group.status(away).counters.resyncs == 1);
    assert_eq!([donor, primary].map(|member| group.status(member).counters.checkpoints_served), [1, 0]);
    group.replica(away).handle_store_error(StoreError::Damaged("a block".into()));
    group.run_until("it is installed again", |group| group.status(away).counters.resyncs == 2);
    assert_eq!(group.status(primary).counters.checkpoints_served, 1);
}

/// Only the laggard has a store. Its log reaches back to theirs, but it has not heard that those entries are committed.
#[test]
fn two_damaged_stores_are_copied_from_a_laggard_that_lacks_their_last_commit() {
    let mut group = Group::new(6, tiny);
    let [primary, other, laggard] = group.roles();
    // Its store falls behind its log, and a restart then forgets how much of that is committed.
    group.members[laggard].disk.0.borrow_mut().is_store_stuck = true;
    group.write(300);
    group.run(2000);
    group.crash(laggard);
    group.members[laggard].disk.0.borrow_mut().is_store_stuck = false;
    group.write(3);
    group.run(400);
    for member in [primary, other] {
        group.members[member].disk.0.borrow_mut().is_said_damaged = true;
        group.replica(member).handle_store_error(StoreError::Damaged("a block".into()));
    }
    group.run(100);
    group.start(laggard);
    assert!([primary, other].into_iter().all(|member| group.status(member).log_base > group.status(laggard).applied));
    group.write(10);
    group.settle();
}

#[test]
fn a_donor_that_never_has_its_checkpoint_ready_is_passed_over_for_one_that_is_slow() {
    let mut group = Group::new(1, tiny);
    let [primary, away, donor] = group.roles();
    group.crash(away);
    group.write(2000);
    group.members[donor].disk.0.borrow_mut().checkpoint_delays = u32::MAX;
    group.members[primary].disk.0.borrow_mut().checkpoint_delays = 50;
    group.start(away);
    group.settle();
    assert_eq!(group.status(away).counters.resyncs, 1);
}

#[test]
fn a_copy_over_a_slow_link_does_not_fill_it_with_repeats() {
    for chunks_in_two_seconds in [1, 4, 8] {
        let mut group = Group::new(1, |config| {
            tiny(config);
            config.resync_chunk_bytes = 256;
        });
        let [_, away, _] = group.roles();
        group.crash(away);
        group.write(10_000);
        group.start(away);
        group.members[away].bytes_per_second = Some(170 * chunks_in_two_seconds);
        group.run_until("it begins", |group| group.status(away).resync.is_some());
        let chunks = group.status(away).resync.unwrap().total_bytes / 256;
        // Half as long again as the link needs.
        group.run(3000 * chunks / chunks_in_two_seconds);
        assert_eq!(group.status(away).counters.resyncs, 1, "{chunks_in_two_seconds}: {:?}", group.status(away).resync);
    }
}
