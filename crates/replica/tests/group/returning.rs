//! Machines that come back after they were replaced, and members that miss a replacement.

use waybill_protocol::Rule;

use crate::chaos::{for_each_seed, loses_writes, recover};
use crate::disk::Image;
use crate::five::{copy_of, cut, five, reboot_on, with_five_places};
use crate::harness::Group;
use crate::replacing::start_replacement;

/// Two failed disks and the third founder's old machine elect as the group of three that they were, and write under terms
/// that the group has used too. The harness fails if any of that reaches a sound member, or outlasts their meeting.
fn the_founders_meet_again(seed: u64) {
    let mut group = Group::new(seed, |_| {});
    group.write(10);
    let mut copies = [0, 1, 2].map(|member| copy_of(&group, member));
    if seed.is_multiple_of(2) {
        copies[1] = Image::default();
    }
    group.crash(2);
    group.write(10);
    start_replacement(&mut group, 2);
    group.twin = None;
    group.settle();
    let mut group = with_five_places(group);
    recover(&mut group);
    group.write(50);

    cut(&mut group, &[0, 1, 2], &[0, 1, 2, 3, 4]);
    group.run(10);
    group.heal();
    cut(&mut group, &[0, 1, 2], &[3, 4]);
    let successor = std::mem::take(&mut group.members[2]);
    for (member, copy) in copies.into_iter().enumerate() {
        reboot_on(&mut group, member, copy);
        group.members[member].has_other_history = true;
    }
    group.run(5000);
    let usurper = (0..3)
        .find(|&member| group.replica(member).is_primary())
        .expect("they cannot tell that they are not the group");
    for _ in 0..[5, 200][seed as usize / 2 % 2] {
        group.propose(usurper);
        group.run(2);
    }
    group.run(1000);
    let fork = group.members[0].disk.0.borrow().store.1.clone();
    assert!(!group.history.starts_with(&fork));

    group.members[2] = successor;
    group.heal();
    // One of them dies at some moment of finding out.
    group.run(seed * 37 % 700);
    [Group::crash, Group::lose_power][seed as usize / 4 % 2](&mut group, 0);
    group.members[0].has_other_history = true;
    group.start(0);
    group.run(20_000);
    group.members.iter_mut().for_each(|member| member.has_other_history = false);
    recover(&mut group);
    assert!(group.members[0].disk.0.borrow().set_aside[0].starts_with(&fork));
}

#[test]
fn what_an_outdated_membership_writes_never_reaches_the_group() {
    for_each_seed(the_founders_meet_again);
    Rule::switch_off(Some(Rule::DoubtOnLaterMembership));
    assert!(loses_writes(the_founders_meet_again));
}

#[test]
fn a_member_that_only_missed_a_replacement_keeps_its_disk_and_makes_a_majority() {
    for seed in 0..6 {
        let (mut group, [primary, old, away, dying, _]) = five(seed);
        group.crash(old);
        group.isolate(away);
        start_replacement(&mut group, old);
        group.run_until("it is seated", |group| group.status(primary).members[old] == "new");
        group.crash(dying);
        if seed.is_multiple_of(2) {
            group.crash(away);
            group.start(away);
        }
        group.heal();
        group.write(10);
        let counters = group.status(away).counters;
        assert_eq!((counters.lost_disks, counters.histories_set_aside), (0, 0));
    }
}
