//! Replacing a member that is well, while the third one lags.

use rand::Rng;

use crate::chaos::{for_each_seed, repair};
use crate::harness::{ALL, Group};

/// The old node runs on, as the twin.
pub(crate) fn start_replacement(group: &mut Group, member: usize) {
    group.twin = Some((member, std::mem::take(&mut group.members[member])));
    let usual = group.config.clone();
    group.config.replaces = Some(std::mem::replace(&mut group.config.addresses[member], "new".to_owned()));
    group.start(member);
    group.config = usual;
}

fn has_taken_effect(group: &Group) -> bool {
    let machines = group.members.iter().chain(group.twin.iter().map(|(_, twin)| twin));
    machines.filter_map(|machine| machine.replica.as_ref()).any(|replica| replica.membership().version() > 0)
}

/// The primary has logged the replacement, behind writes that only it and the old node have synced.
fn replace_beside_a_laggard(seed: u64) -> (Group, [usize; 3]) {
    let mut group = Group::new(seed, |_| {});
    group.write(10);
    group.run(2000);
    let [primary, old, laggard] = group.roles();
    group.members[laggard].sync_ms = 2500;
    group.write(10);
    group.members[laggard].sync_ms = 0;
    start_replacement(&mut group, old);
    group.run_until("it is accepted", |group| group.status(primary).counters.replacements_accepted == 1);
    (group, [primary, old, laggard])
}

/// Only the laggard's disk is left, and an operator has to vouch for an empty one. The harness looks for lost writes.
fn go_on_from_the_laggard(group: &mut Group, [primary, old, laggard]: [usize; 3]) {
    group.run_until("the old node is shut out", has_taken_effect);
    group.twin = None;
    ALL.into_iter().for_each(|member| group.crash(member));
    [primary, old].into_iter().for_each(|member| drop(group.members[member].disk.0.take()));
    group.heal();
    group.start(laggard);
    group.start(primary);
    group.run(1000);
    // If a message of the dead primary was still on its way, that counts as running for an election timeout.
    if group.status(primary).waiting_for.is_some_and(|it| it.contains("the other node that is running")) {
        group.run(1000);
    }
    assert!(group.vouch(primary));
    group.write(30);
}

#[test]
fn a_well_member_is_shut_out_only_once_both_others_hold_all_that_it_acknowledged() {
    for seed in 0..12 {
        let (mut group, roles) = replace_beside_a_laggard(seed);
        group.write_every_ms = Some(5);
        go_on_from_the_laggard(&mut group, roles);
    }
}

#[test]
fn so_it_is_under_a_later_primary_even_the_old_node_itself() {
    let mut winners = [false; 2];
    for seed in 0..12 {
        let (mut group, roles @ [primary, old, laggard]) = replace_beside_a_laggard(seed);
        group.crash(old);
        group.swap_twins();
        group.isolate(laggard);
        // The old node syncs the entry, and the primary never hears that it has.
        group.cut[old][primary] = true;
        group.run(100);
        group.crash(primary);
        group.run(2000);
        group.cut[old][primary] = false;
        group.start(primary);
        group.run(3000);
        assert!(!has_taken_effect(&group));
        winners[usize::from(group.status(primary).counters.elections == 0)] = true;
        group.heal();
        go_on_from_the_laggard(&mut group, roles);
    }
    assert_eq!(winners, [true; 2]);
}

/// The newcomer goes away once it is accepted, so the old node may lead, and the entry may be rolled back.
#[test]
fn so_it_is_whatever_happens_meanwhile_and_the_group_does_not_stay_stuck() {
    for_each_seed(|seed| {
        let (mut group, [primary, old, laggard]) = replace_beside_a_laggard(seed);
        group.crash(old);
        group.swap_twins();
        (group.twin, group.write_every_ms, group.noise) = (None, Some(7), [0.0, 0.1][seed as usize % 2]);
        group.isolate(laggard);
        for _ in 0..30 {
            let (member, other) = (group.random.random_range(0..3), group.random.random_range(0..3));
            match group.random.random_range(0..9) {
                0 => group.crash(member),
                1 => group.lose_power(member),
                2 => group.isolate(member),
                3 => group.cut[member][other] = true,
                4 => group.members[member].sync_ms = group.random.random_range(0..2000),
                _ => {
                    repair(&mut group);
                    group.isolate([laggard, member][other % 2]);
                }
            }
            let until = group.now_ms + group.random.random_range(0..2500);
            group.run_until("time passes", |group| group.now_ms == until || has_taken_effect(group));
            if has_taken_effect(&group) {
                let running = group.members.iter().filter_map(|member| member.replica.as_ref());
                let committed = running.map(|replica| replica.majority_committed()).max().unwrap();
                for member in [primary, laggard] {
                    group.lose_power(member);
                    group.start(member);
                    assert!(group.status(member).last_index >= committed, "lost writes: {member} lacks some");
                }
                return;
            }
        }
        repair(&mut group);
        let goal = group.history.len() + 100;
        group.run_until("it goes on", |group| group.history.len() > goal || has_taken_effect(group));
    });
}

/// The harness fails if the newcomer stops, as it would if it were refused.
#[test]
fn a_replacement_that_has_been_logged_is_not_refused_when_the_third_member_falls_silent() {
    let (mut group, [primary, _, laggard]) = replace_beside_a_laggard(1);
    group.isolate(laggard);
    group.run(20_000);
    assert_eq!(group.status(primary).counters.replacements_refused, 0);
    group.heal();
    group.run_until("the old node is shut out", has_taken_effect);
}

/// The newcomer is far away, so one application is still on its way there when the refusal of another arrives.
#[test]
fn a_newcomer_is_refused_or_seated_and_never_both_whenever_the_third_member_comes_back() {
    let mut outcomes = [false; 2];
    for away_ms in (0..12_000).step_by(100) {
        let mut group = Group::new(1, |_| {});
        let [_, old, third] = group.roles();
        group.isolate(third);
        group.run(3000);
        start_replacement(&mut group, old);
        (group.members[old].may_be_turned_away, group.members[old].delay_ms) = (true, 100);
        group.run(away_ms);
        group.heal();
        let until = group.now_ms + 10_000;
        group.run_until("time passes", |group| group.now_ms == until || has_taken_effect(group));
        let is_seated = has_taken_effect(&group);
        group.twin = None;
        group.run(10_000);
        assert_eq!(group.members[old].replica.is_some(), is_seated, "after {away_ms} ms");
        outcomes[usize::from(is_seated)] = true;
    }
    assert_eq!(outcomes, [true; 2]);
}

/// The third member is back only for as long as the primary needs to agree, so the membership is committed much later.
#[test]
fn nor_both_however_long_its_last_application_takes_to_commit() {
    let mut outcomes = [false; 2];
    for away_ms in (0..6000).step_by(100) {
        let mut group = Group::new(1, |_| {});
        let [primary, old, third] = group.roles();
        group.isolate(third);
        group.run(3000);
        start_replacement(&mut group, old);
        (group.members[old].may_be_turned_away, group.members[old].delay_ms) = (true, 100);
        group.run(away_ms);
        group.heal();
        let until = group.now_ms + 10_000;
        let is_logged = |group: &Group| group.status(primary).counters.replacements_accepted > 0;
        group.run_until("time passes", |group| group.now_ms == until || is_logged(group));
        group.isolate(third);
        group.run(20_000);
        group.heal();
        let until = group.now_ms + 10_000;
        group.run_until("time passes", |group| group.now_ms == until || has_taken_effect(group));
        let is_seated = has_taken_effect(&group);
        assert_eq!(group.members[old].replica.is_some(), is_seated, "after {away_ms} ms");
        outcomes[usize::from(is_seated)] = true;
    }
    assert_eq!(outcomes, [true; 2]);
}

/// Messages are lost, repeated and overtaken, the third member comes and goes, and primaries change.
#[test]
fn nor_both_whatever_happens_meanwhile() {
    for_each_seed(|seed| {
        let mut group = Group::new(seed, |_| {});
        let [primary, old, third] = group.roles();
        group.isolate(third);
        group.run(3000);
        start_replacement(&mut group, old);
        (group.members[old].may_be_turned_away, group.noise) = (true, [0.0, 0.1, 0.2][seed as usize % 3]);
        for step in 0..12 {
            group.heal();
            group.members[old].delay_ms = group.random.random_range(0..300) * [1, 30][step % 2];
            if step % 2 == 0 {
                let away = [third, third, primary][group.random.random_range(0..3)];
                group.isolate(away);
            }
            let until = group.now_ms + group.random.random_range(0..[5000, 1000][step % 2]);
            group.run_until("time passes", |group| group.now_ms == until || has_taken_effect(group));
            if has_taken_effect(&group) {
                break;
            }
        }
        (group.members[old].delay_ms, group.noise) = (0, 0.0);
        group.heal();
        let until = group.now_ms + 20_000;
        group.run_until("time passes", |group| group.now_ms == until || has_taken_effect(group));
        let is_seated = has_taken_effect(&group);
        // Nothing here makes a primary hand over, and the newcomer waits for that.
        let old_node = group.twin.take().and_then(|(_, twin)| twin.replica);
        let must_wait = old_node.is_some_and(|replica| replica.is_primary());
        assert!(group.members[old].replica.is_some() == is_seated || must_wait && !is_seated, "seated: {is_seated}");
    });
}

/// Each new primary refuses for a moment, and dies before the newcomer, which is far away, can answer its invitation.
#[test]
fn brief_refusals_by_one_new_primary_after_another_are_not_final() {
    for seed in 0..12 {
        let mut group = Group::new(seed, |_| {});
        let [_, old, _] = group.roles();
        start_replacement(&mut group, old);
        (group.twin, group.members[old].delay_ms) = (None, 300);
        for _ in 0..8 {
            let primary = group.primary().unwrap();
            group.crash(primary);
            group.run(2000);
            group.start(primary);
            group.run_until("there is a primary", |group| group.primary().is_some());
            group.run(300);
        }
        group.run_until("it is seated", has_taken_effect);
    }
}
