//! Faults while a group is formed, and members that are wrongly told that it is new.

use rand::Rng;

use crate::chaos::{for_each_seed, recover, repair};
use crate::gate::waits_for;
use crate::harness::{ALL, Group};

#[test]
fn members_that_were_refused_as_new_still_count_as_emptied() {
    let mut group = Group::new(1, |_| {});
    group.write(10);
    let [first, second, laggard] = group.roles();
    group.crash(laggard);
    group.write(10);
    group.config.bootstrap = true;
    for member in [first, second] {
        group.lose_power(member);
        group.members[member].disk.0.take();
        group.start(member);
        group.members[member].may_be_refused = true;
    }
    group.run(100);
    group.config.bootstrap = false;
    group.start(laggard);
    group.run_until("both are refused", |group| [first, second].iter().all(|m| group.members[*m].replica.is_none()));

    repair(&mut group);
    group.write_every_ms = Some(10);
    group.run(10_000);
    waits_for(&group, first, "have lost their disks");
}

/// No disk is lost, so no member is refused and no operator is needed.
fn run(seed: u64) {
    let mut group = Group::unformed(seed, |_| {});
    (group.noise, group.write_every_ms) = ([0.0, 0.01, 0.2][seed as usize % 3], Some(10));
    for _ in 0..60 {
        let [member, other] = [(); 2].map(|()| group.random.random_range(0..3));
        match group.random.random_range(0..12) {
            0 => group.crash(member),
            1 => group.lose_power(member),
            2 => ALL.into_iter().for_each(|member| group.lose_power(member)),
            3 => group.cut[member][other] = true,
            4 => group.members[member].paused = true,
            5 => group.members[member].sync_ms = group.random.random_range(0..300),
            6 | 7 if group.members[member].replica.is_none() => group.start(member),
            _ => repair(&mut group),
        }
        let ms = [3, 10, 200, 600][group.random.random_range(0..4)];
        let ms = group.random.random_range(0..ms);
        group.run(ms);
        // As the launcher does, once it has seen a primary.
        group.config.bootstrap &= group.primary().is_none() || seed.is_multiple_of(2);
    }
    recover(&mut group);
}

#[test]
fn a_group_forms_whatever_interrupts_it() {
    for_each_seed(run);
}
