//! Machines that come back after they were replaced, and members that miss a replacement.

use waybill_protocol::Rule;

use crate::chaos::{for_each_seed, loses_writes, recover};
use crate::disk::Image;
use crate::five::{copy_of, cut, five, reboot_on, shrink, with_five_places};
use crate::harness::Group;
use crate::identity::start_new_machine;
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

#[test]
fn so_does_one_that_had_been_stopped_at_the_gate() {
    for seed in 0..6 {
        let (mut group, [primary, old, away, down, _]) = five(seed);
        [old, down].into_iter().for_each(|member| group.crash(member));
        for start in 0..=seed % 3 {
            // Nobody hears its last claim.
            if start == 2 {
                group.isolate(away);
            }
            group.lose_power(away);
            group.start(away);
            group.run(3000);
        }
        group.crash(away);
        group.run(10);
        group.heal();
        group.start(down);
        group.run(3000);
        start_replacement(&mut group, old);
        group.run_until("it is seated", |group| group.status(primary).members[old] == "new");
        group.start(away);
        group.run(10_000);
        let counters = group.status(away).counters;
        assert_eq!((counters.lost_disks, counters.histories_set_aside, counters.proven_by_peers), (0, 0, 1));
    }
}

#[test]
fn so_does_one_that_an_old_disk_has_forgotten() {
    for seed in 0..6 {
        let mut group = with_five_places(Group::new(seed, |_| {}));
        let [primary, old, away] = group.roles();
        let copy = copy_of(&group, old);
        group.lose_power(away);
        group.start(away);
        group.run(3000);
        group.isolate(away);
        group.start(3);
        group.run(3000);
        group.crash(3);
        reboot_on(&mut group, old, copy);
        group.run_until("it has heard of the fourth, and is at the gate", |group| {
            let status = group.status(old);
            status.members.len() == 4 && status.waiting_for.is_some_and(|it| it.starts_with("an answer"))
        });
        group.heal();
        cut(&mut group, &[away, old], &[primary]);
        group.run(3000);
        assert_eq!(group.status(away).members.len(), 4);
        recover(&mut group);
        let counters = group.status(away).counters;
        assert_eq!((counters.lost_disks, counters.histories_set_aside), (0, 0));
    }
}

#[test]
fn a_new_fifth_is_not_outranked_by_one_that_most_have_had_time_to_forget() {
    let (mut group, _) = five(1);
    group.lose_power(4);
    recover(&mut group);
    shrink(&mut group);
    group.run(3000);
    let [primary, secondary, _] = group.roles();
    for member in [secondary, primary] {
        reboot_on(&mut group, member, Image::default());
        group.run(5000);
    }
    let third = 3 - primary - secondary;
    group.isolate(third);
    group.write(1);
    [3, 4].into_iter().for_each(|member| group.start(member));
    group.run(5000);
    recover(&mut group);
    group.run(3000);
    let counters = group.status(4).counters;
    assert_eq!((counters.lost_disks, counters.proven_by_peers), (0, 1));
}

#[test]
fn a_node_that_has_lost_its_place_stays_until_no_lost_disk_can_undo_that() {
    let mut group = Group::new(1, |_| {});
    let [primary, old, third] = group.roles();
    start_replacement(&mut group, old);
    group.run_until("it is accepted", |group| group.status(primary).counters.replacements_accepted == 1);
    group.crash(old);
    group.swap_twins();
    group.twin = None;
    // The third has the entry, and never hears that it is committed.
    group.run_until("it is sent", |group| group.status(third).last_index == group.status(primary).last_index);
    (group.cut[primary][third], group.cut[old][third]) = (true, true);
    // The harness fails if the old node stops.
    group.run(500);
    assert_eq!([primary, old, third].map(|member| group.replica(member).membership().version()), [1, 1, 0]);
    group.crash(primary);
    group.heal();
    group.run_until("the third has heard", |group| group.status(third).members[old] == "new");
}

/// Returns the primary, the member whose old machine is now its twin, and the third.
fn old_machine_beside_its_successor(seed: u64) -> (Group, [usize; 3]) {
    let mut group = Group::new(seed, |_| {});
    let roles @ [_, member, _] = group.roles();
    group.crash(member);
    start_new_machine(&mut group, member, Image::default());
    group.write(10);
    group.settle();
    group.swap_twins();
    if seed.is_multiple_of(2) {
        reboot_on(&mut group, member, Image::default());
    } else {
        group.start(member);
    }
    group.swap_twins();
    (group, roles)
}

#[test]
fn an_old_machine_leaves_its_successor_alone_when_the_primary_falls_silent() {
    for seed in 0..6 {
        let (mut group, [primary, ..]) = old_machine_beside_its_successor(seed);
        group.run([0, 1000, 3000][seed as usize % 3]);
        group.members[primary].paused = true;
        group.run(5000);
        group.write(10);
    }
}

#[test]
fn so_it_does_when_it_starts_beside_a_member_that_has_not_heard_from_the_successor() {
    for seed in 0..6 {
        let (mut group, [primary, member, third]) = old_machine_beside_its_successor(seed);
        group.members[primary].paused = true;
        group.crash(third);
        group.start(third);
        group.members[member].deaf_to = Some(third);
        group.run(500);
        group.members[member].deaf_to = None;
        group.run(5000);
        group.write(10);
        assert_eq!(group.status(member).counters.proven_by_peers, 1);
    }
}

#[test]
fn so_it_does_when_it_hears_nobody_or_only_a_member_that_the_successor_does_not_answer() {
    for seed in 0..4 {
        let (mut group, [primary, member, third]) = old_machine_beside_its_successor(seed);
        group.run(3000);
        group.twin.as_mut().unwrap().1.deaf_to = Some(primary);
        (group.members[member].deaf_to, group.members[third].paused) = (Some(third), seed < 2);
        group.run(5000);
        group.write(10);
        assert_eq!(group.status(member).counters.proven_by_peers, 1);
    }
}

#[test]
fn a_replacement_is_repeated_only_on_purpose() {
    let mut group = Group::new(1, |_| {});
    let mut is_seated = |address: &str, replaces: &str| {
        group.members[2] = Default::default();
        group.write(1);
        (group.config.addresses[2], group.config.replaces) = (address.to_owned(), Some(replaces.to_owned()));
        group.start(2);
        group.members[2].may_be_turned_away = true;
        group.run(10_000);
        group.status(0).members[2] == address
    };
    assert!(is_seated("spare", "member-3") && is_seated("member-3", "spare"));
    assert!(!is_seated("spare", "member-3"));
    assert!(is_seated("spare", "member-3@2"));
    assert!(!is_seated("member-3", "spare"));
    assert!(is_seated("third", "spare") && is_seated("member-3", "third"));
    assert!(!is_seated("spare", "member-3@2"));
}

#[test]
fn a_node_that_applies_for_a_silent_primarys_place_does_not_speak_for_it() {
    let mut group = Group::new(1, |_| {});
    let [primary, secondary, _] = group.roles();
    let term = group.status(primary).term;
    group.members[primary].paused = true;
    start_replacement(&mut group, primary);
    for _ in 0..16 {
        let now = group.now();
        group.replica(secondary).handle_complaint(now, term);
        group.run(50);
    }
    assert_eq!(group.status(secondary).counters.early_suspicions, 1);
}

#[test]
fn an_empty_node_finds_its_group_through_the_fourth_and_fifth_members() {
    let (mut group, _) = five(1);
    group.crash(0);
    cut(&mut group, &[0], &[1, 2]);
    group.write(10);
    while group.primary() > Some(2) {
        let primary = group.primary().unwrap();
        group.replica(primary).give_way(Some(waybill_protocol::MemberId(2)));
        group.run(2000);
    }
    start_replacement(&mut group, 0);
    group.run_until("it has heard who the members are", |group| group.status(0).members.len() == 5);
}

#[test]
fn a_disk_from_before_the_members_changed_catches_up_from_a_log_that_is_whole() {
    let mut group = with_five_places(Group::new(1, |_| {}));
    let [primary, old, _] = group.roles();
    let copy = copy_of(&group, old);
    group.start(3);
    group.lose_power(old);
    group.start(old);
    group.run(5000);
    group.members.iter().for_each(|member| member.disk.0.borrow_mut().checkpoint_delays = u32::MAX);
    reboot_on(&mut group, old, copy);
    group.write(10);
    group.run_until("it has caught up", |group| group.status(old).applied == group.status(primary).applied);
    assert_eq!(group.status(old).counters.histories_set_aside, 1);
}

#[test]
fn a_newcomer_that_was_removed_at_the_gate_does_not_join_again() {
    let mut group = with_five_places(Group::new(1, |_| {}));
    let [primary, secondaries @ ..] = group.roles();
    cut(&mut group, &[3], &secondaries);
    group.start(3);
    group.run(2000);
    group.config.added_in = group.replica(3).added_in();
    group.crash(3);
    shrink(&mut group);
    group.heal();
    group.start(3);
    group.run(5000);
    assert!(group.status(primary).members.len() == 3 && group.members[3].replica.is_none());
}
