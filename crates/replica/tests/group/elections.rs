//! Failover, handover and rollback. Times are simulated, so they are exact.

use crate::harness::{ALL, Group};

/// Milliseconds from `fault` to the next primary's first commit, sorted, over many seeds.
fn gaps(fault: impl Fn(&mut Group, usize)) -> Vec<u64> {
    let mut gaps: Vec<_> = (0..100)
        .map(|seed| {
            let mut group = Group::new(seed, |_| {});
            group.write_every_ms = Some(2);
            group.run(200 + seed);
            let [old, ..] = group.roles();
            fault(&mut group, old);
            group.run_until("another is primary", |group| group.primary().is_some_and(|new| new != old))
        })
        .collect();
    gaps.sort_unstable();
    println!("median {} ms, worst {} ms", gaps[50], gaps[99]);
    gaps
}

#[test]
fn a_silent_primary_is_replaced_within_the_timeout() {
    let gaps = gaps(Group::isolate);
    assert!(gaps[0] >= 950 && gaps[99] <= 1500, "{gaps:?}");
}

#[test]
fn a_primary_whose_connections_close_is_replaced_at_once() {
    let gaps = gaps(|group, primary| {
        group.crash(primary);
        group.run(2);
        let now = group.now();
        for secondary in ALL.into_iter().filter(|member| *member != primary) {
            group.replica(secondary).handle_peer_lost(now, waybill_protocol::MemberId(primary as u64 + 1));
        }
    });
    assert!(gaps[99] <= 100, "{gaps:?}");
}

#[test]
fn a_retiring_primary_hands_over() {
    let gaps = gaps(|group, primary| {
        let now = group.now();
        group.replica(primary).retire(now);
        assert!(!group.replica(primary).is_retired());
    });
    assert!(gaps[99] <= 40, "{gaps:?}");
}

#[test]
fn one_secondarys_suspicion_unseats_nobody() {
    let mut group = Group::new(1, |_| {});
    let [primary, secondary, _] = group.roles();
    let term = group.status(primary).term;
    group.cut[primary][secondary] = true;
    group.write_every_ms = Some(5);
    group.run(10_000);
    group.heal();
    group.write(10);
    assert!(group.status(secondary).counters.campaigns > 5);
    assert_eq!((group.primary(), group.status(secondary).term), (Some(primary), term));
}

#[test]
fn a_stall_of_the_whole_machine_causes_no_election() {
    for seed in 0..20 {
        let mut group = Group::new(seed, |_| {});
        let term = group.status(0).term;
        group.now_ms += 5000;
        group.run(3000);
        assert_eq!(group.status(0).term, term);
    }
}

#[test]
fn slow_disks_still_elect() {
    for seed in 0..20 {
        let mut group = Group::new(seed, |_| {});
        let [old, ..] = group.roles();
        group.crash(old);
        group.members.iter_mut().for_each(|member| member.sync_ms = 1500);
        group.write(1);
    }
}

#[test]
fn a_write_needs_a_synced_majority_but_not_the_primarys_own_sync() {
    let mut group = Group::new(2, |_| {});
    let [primary, first, second] = group.roles();
    group.members[primary].sync_ms = 900;
    let write = group.propose(primary);
    group.run(50);
    assert_eq!(group.history, [write]);

    group.members[first].sync_ms = 500;
    group.propose(primary);
    group.run(400);
    assert_eq!(group.history.len(), 1, "only member {second} has synced it");
    group.run(200);
    assert_eq!(group.history.len(), 2);
}

#[test]
fn a_deposed_primary_rolls_back_and_counts_what_it_dropped() {
    let mut group = Group::new(3, |_| {});
    group.write(20);
    let [old, ..] = group.roles();
    group.isolate(old);
    let dropped: Vec<_> = (0..30).map(|_| group.propose(old)).collect();
    group.replica(old).confirm();
    group.run(1000);
    assert!(group.replica(old).is_confirming());
    group.run(2000);
    assert!(!group.replica(old).is_primary());
    group.write(5);
    group.heal();
    group.settle();
    let counters = group.status(old).counters;
    assert_eq!((counters.rollbacks, counters.rolled_back_ops, counters.resyncs), (1, 30, 0));
    assert!(dropped.iter().all(|write| !group.history.contains(write)));
}

#[test]
fn the_trailing_secondary_syncs_in_batches_until_it_is_needed() {
    let mut group = Group::new(4, |_| {});
    group.write_every_ms = Some(3);
    group.run(3000);
    let [_, mut first, mut second] = group.roles();
    let syncs = |group: &Group, member| group.status(member).counters.log_syncs;
    if syncs(&group, first) < syncs(&group, second) {
        (first, second) = (second, first);
    }
    assert!(syncs(&group, first) > 2 * syncs(&group, second));
    group.members[first].paused = true;
    group.run(50);
    let before = syncs(&group, second);
    group.run(3000);
    assert!(syncs(&group, second) - before > 800);
}

#[test]
fn a_member_that_died_before_an_election_lags_only_by_what_it_missed() {
    let mut group = Group::new(1, |_| {});
    group.write(500);
    group.run(1000);
    let [dead, ..] = group.roles();
    let held = group.status(dead).last_index;
    group.crash(dead);
    group.write(3);
    group.run(1000);
    let successor = group.status(group.primary().unwrap());
    assert_eq!(successor.lag_entries, successor.last_index.0 - held.0);
}
