//! A group whose members are told that it is new only once they run, as `waybill cluster init` tells them.

use rand::Rng;
use waybill_protocol::Now;
use waybill_replica::DiskState;

use crate::chaos::{for_each_seed, recover, repair};
use crate::gate::waits_for;
use crate::harness::{ALL, Group};

fn blank_group(seed: u64) -> Group {
    let mut group = Group::unformed(seed, |config| config.bootstrap = false);
    ALL.into_iter().for_each(|member| group.start(member));
    group
}

fn tell(group: &mut Group, member: usize, run_id: u64) -> bool {
    let now = Now { instant: group.now(), ..Now::default() };
    group.members[member].replica.is_some() && group.replica(member).found(now, run_id)
}

fn runs(group: &mut Group) -> [u64; 3] {
    ALL.map(|member| group.replica(member).run_id())
}

fn tell_all(group: &mut Group, runs: [u64; 3]) -> [bool; 3] {
    ALL.map(|member| tell(group, member, runs[member]))
}

fn assert_stays_down(group: &mut Group) {
    group.run(5000);
    assert!(ALL.iter().all(|&member| group.replica(member).group_incarnation().is_none()));
    waits_for(group, 0, "have lost their disks");
}

#[test]
fn blank_members_form_their_group_only_when_told() {
    let mut group = blank_group(1);
    assert_stays_down(&mut group);
    waits_for(&group, 0, "waybill cluster init");
    let runs = runs(&mut group);
    assert_eq!(tell_all(&mut group, runs), [true; 3]);
    recover(&mut group);
    assert_eq!(ALL.map(|member| group.status(member).counters.lost_disks), [0; 3]);
}

#[test]
fn a_late_word_founds_nothing_once_every_disk_is_lost() {
    let mut group = blank_group(2);
    group.run(500);
    let earlier = runs(&mut group);
    tell_all(&mut group, earlier);
    recover(&mut group);
    for member in ALL {
        group.lose_power(member);
        group.members[member].disk.0.take();
        group.start(member);
    }
    group.run(500);
    assert_eq!(tell_all(&mut group, earlier), [false; 3]);
    assert_stays_down(&mut group);
}

#[test]
fn a_mark_shows_that_an_empty_disk_is_not_new() {
    let mut group = Group::new(3, |_| {});
    group.write(10);
    for member in ALL {
        group.crash(member);
        group.members[member].disk.0.take();
    }
    for _ in 0..2 {
        ALL.into_iter().for_each(|member| group.start(member));
        group.run(500);
        assert_eq!(ALL.map(|member| group.replica(member).disk_state()), [DiskState::Emptied; 3]);
        let runs = runs(&mut group);
        assert_eq!(tell_all(&mut group, runs), [false; 3]);
        assert_stays_down(&mut group);
        ALL.into_iter().for_each(|member| group.crash(member));
    }
}

#[test]
fn a_peers_entries_show_that_the_group_is_not_new() {
    let mut group = Group::new(4, |_| {});
    group.write(10);
    for member in [0, 1] {
        group.lose_power(member);
        group.members[member].disk.0.take();
        group.start(member);
    }
    for _ in 0..500 {
        group.run(10);
        let runs = runs(&mut group);
        assert_eq!(tell_all(&mut group, runs), [false; 3]);
    }
    assert_eq!(group.primary(), None);
    waits_for(&group, 0, "have lost their disks");
}

/// The words that one round of `init` has for the members. It has none unless all run and none has entries.
fn survey(group: &mut Group) -> Vec<(usize, u64)> {
    let is_unused = |member: usize| {
        group.members[member].replica.as_ref().is_some_and(|replica| replica.disk_state() != DiskState::Used)
    };
    if ALL.into_iter().all(is_unused) { ALL.into_iter().zip(runs(group)).collect() } else { Vec::new() }
}

/// No disk is lost, and the words come late, twice or never. Repeating them is all that an operator has to do.
fn run(seed: u64) {
    let (mut group, mut words) = (blank_group(seed), Vec::new());
    (group.noise, group.write_every_ms) = ([0.0, 0.01, 0.2][seed as usize % 3], Some(10));
    for _ in 0..60 {
        let [member, other] = [(); 2].map(|()| group.random.random_range(0..3));
        match group.random.random_range(0..18) {
            0 => group.crash(member),
            1 => group.lose_power(member),
            2 => ALL.into_iter().for_each(|member| group.lose_power(member)),
            3 => group.cut[member][other] = true,
            4 => group.members[member].paused = true,
            5 => group.members[member].sync_ms = group.random.random_range(0..300),
            6 | 7 if group.members[member].replica.is_none() => group.start(member),
            8..=14 => {
                words.extend(survey(&mut group));
                for (member, run_id) in words.clone() {
                    if group.random.random_bool(0.4) {
                        tell(&mut group, member, run_id);
                    }
                }
            }
            _ => repair(&mut group),
        }
        let ms = [3, 10, 200, 600][group.random.random_range(0..4)];
        let ms = group.random.random_range(0..ms);
        group.run(ms);
    }
    repair(&mut group);
    for _ in 0..40 {
        survey(&mut group).into_iter().for_each(|(member, run_id)| _ = tell(&mut group, member, run_id));
        group.run(250);
    }
    recover(&mut group);
}

#[test]
fn a_group_forms_whatever_interrupts_the_telling() {
    for_each_seed(run);
}
