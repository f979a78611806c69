//! Members whose machines are some milliseconds slower than the others. Times are simulated, so they are exact.

use rand::Rng;
use waybill_protocol::{MemberId, Place};
use waybill_replica::ProcessorUse;

use crate::harness::{ALL, Group};
use crate::unwell::{BUSY, busy_group, is_offered_the_lead};

/// Each member has by then learnt its distances, and the secondaries are steady.
fn steady_group(seed: u64) -> Group {
    let mut group = busy_group(seed);
    group.run(6000);
    group
}

/// A primary gives way when it asks to, as a node's does. `each_step` comes every 10 ms. Returns the changes of primary.
fn run(group: &mut Group, ms: u64, mut each_step: impl FnMut(&mut Group)) -> u64 {
    let term = group.status(0).term;
    for _ in 0..ms / 10 {
        each_step(group);
        group.run(10);
        if let Some(primary) = group.primary()
            && group.replica(primary).poll_request_to_give_way()
        {
            group.replica(primary).give_way(None);
        }
    }
    group.status(0).term.0 - term.0
}

/// Each member's packets are late by a time with that mean, whose p99 is ten times its median.
fn jitter(group: &mut Group, means_ms: [f64; 3]) {
    for (member, mean_ms) in group.members.iter_mut().zip(means_ms) {
        let [one, other] = [(); 2].map(|()| -group.random.random_range(1e-9..1.0f64).ln());
        member.delay_ms = (mean_ms * one * (0.7 + 0.3 * other)).round() as u64;
    }
}

#[test]
fn a_primary_whose_packets_become_late_leaves_until_it_is_well() {
    for (delay_ms, processor) in [(4, ProcessorUse::default()), (10, ProcessorUse::default()), (10, BUSY)] {
        let mut group = steady_group(delay_ms);
        let [old, ..] = group.roles();
        group.replica(old).set_processor_use(processor);
        group.members[old].delay_ms = delay_ms;
        assert_eq!(run(&mut group, 4500, |_| {}), 1, "{delay_ms} ms each way");
        let changes = run(&mut group, 60_000, |group| assert!(!is_offered_the_lead(group, old)));
        assert_eq!(changes, 0);
        group.members[old].delay_ms = 0;
        group.run(7000);
        assert!(is_offered_the_lead(&mut group, old));
    }
}

#[test]
fn a_slow_secondary_is_not_offered_the_lead_even_by_a_later_primary() {
    let mut group = steady_group(1);
    let [first, second, slow] = group.roles();
    group.members[slow].delay_ms = 10;
    assert_eq!(run(&mut group, 4000, |_| {}), 0);
    assert!(is_offered_the_lead(&mut group, second) && !is_offered_the_lead(&mut group, slow));
    group.replica(first).give_way(None);
    group.run(10_000);
    assert_eq!(group.primary(), Some(second));
    assert!(is_offered_the_lead(&mut group, first) && !is_offered_the_lead(&mut group, slow));
}

#[test]
fn a_primary_that_is_quicker_than_both_secondaries_offers_neither_the_lead() {
    let mut group = steady_group(2);
    let [_, secondaries @ ..] = group.roles();
    secondaries.into_iter().for_each(|slow| group.members[slow].delay_ms = 10);
    assert_eq!(run(&mut group, 10_000, |_| {}), 0);
    assert!(secondaries.into_iter().all(|slow| !is_offered_the_lead(&mut group, slow)));
}

/// It is late by less than the wait for the other's batch, so it always answers first.
#[test]
fn commits_stop_waiting_for_a_secondary_that_is_a_little_slow() {
    for place in [1, 2] {
        let mut group = steady_group(3);
        let roles = group.roles();
        group.write_every_ms = None;
        group.members[roles[place]].delay_ms = 3;
        group.run(4000);
        let commit = |_| {
            let before = group.status(roles[0]).majority_committed;
            group.propose(roles[0]);
            let took = group.run_until("it commits", |group| group.status(roles[0]).majority_committed > before);
            group.run(50);
            took
        };
        let slowest = (0..20).map(commit).max().unwrap();
        assert!(slowest < 9, "{slowest} ms");
    }
}

#[test]
fn a_primary_that_has_always_been_far_away_stays() {
    let mut group = busy_group(4);
    ALL.into_iter().for_each(|member| group.crash(member));
    group.members[0].delay_ms = 10;
    for member in ALL {
        group.config.place = Place { zone: member as u32, machine: 0 };
        group.start(member);
    }
    group.run(15_000);
    let [primary, ..] = group.roles();
    if primary != 0 {
        assert!(is_offered_the_lead(&mut group, 0));
        group.replica(primary).give_way(Some(MemberId(1)));
        group.run(1000);
    }
    assert_eq!((run(&mut group, 60_000, |_| {}), group.primary()), (0, Some(0)));
}

#[test]
fn long_turns_move_a_primary_only_if_they_are_not_its_own_work() {
    for (processor, changes) in [(BUSY, 0), (ProcessorUse::default(), 1)] {
        let mut group = steady_group(5);
        let [old, ..] = group.roles();
        group.replica(old).set_processor_use(processor);
        let term = group.status(old).term;
        for _ in 0..1000 {
            let turn_ms = group.random.random_range(10..30);
            group.members[old].paused = true;
            group.run(turn_ms);
            group.members[old].paused = false;
            group.run(1);
            if group.replica(old).poll_request_to_give_way() {
                group.replica(old).give_way(None);
            }
        }
        assert_eq!(group.status(old).term.0 - term.0, changes);
    }
}

/// Some of these periods divide the heartbeat's, and each echo returns within the burst that asked for it.
#[test]
fn a_primary_that_runs_in_short_bursts_leaves() {
    for period_ms in [25, 30, 37, 50] {
        let mut group = steady_group(period_ms);
        let [old, ..] = group.roles();
        let has_asked = (0..6000 / period_ms).any(|_| {
            for (is_paused, for_ms) in [(true, period_ms - 3), (false, 3)] {
                group.members[old].paused = is_paused;
                group.run(for_ms);
            }
            group.replica(old).poll_request_to_give_way()
        });
        assert!(has_asked, "a period of {period_ms} ms");
    }
}

/// The first is about what sixty virtual machines showed at the peak.
#[test]
fn jitter_that_all_share_moves_no_primary_and_hides_no_slow_machine() {
    for mean_ms in [1.5, 3.0] {
        let mut group = steady_group(6);
        group.write_every_ms = None;
        assert_eq!(run(&mut group, 600_000, |group| jitter(group, [mean_ms; 3])), 0, "a mean of {mean_ms} ms");
        let [old, ..] = group.roles();
        let slow_down = |group: &mut Group| {
            jitter(group, [mean_ms; 3]);
            group.members[old].delay_ms += 10;
        };
        assert_eq!(run(&mut group, 8000, slow_down), 1, "a mean of {mean_ms} ms");
    }
}

#[test]
fn a_spell_of_delay_that_all_share_moves_no_primary() {
    let mut group = steady_group(7);
    for spell_ms in (600..5000).step_by(200) {
        for (delay_ms, for_ms) in [(5, spell_ms), (0, 5000)] {
            group.members.iter_mut().for_each(|member| member.delay_ms = delay_ms);
            assert_eq!(run(&mut group, for_ms, |_| {}), 0, "a spell of {spell_ms} ms");
        }
    }
}

#[test]
fn delay_that_follows_the_lead_moves_it_ever_more_seldom() {
    let mut group = steady_group(8);
    group.write_every_ms = None;
    let follow = |group: &mut Group| {
        let primary = group.primary();
        ALL.into_iter().for_each(|it| group.members[it].delay_ms = if primary == Some(it) { 10 } else { 0 });
    };
    let changes = [(); 2].map(|()| run(&mut group, 600_000, follow));
    assert!(changes[0] <= 12 && changes[1] <= 3, "{changes:?} in each ten minutes");
}
