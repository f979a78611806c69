//! Groups that lose every disk while members have `--replaces`.

use crate::five::{copy_of, cut, reboot_on};
use crate::harness::{ALL, Group};

#[test]
fn a_lost_group_is_formed_again_though_its_members_were_replacements() {
    for (replacements, is_by_vouching) in (1..=3).flat_map(|count| [(count, false), (count, true)]) {
        let mut group = Group::unformed(1, |config| config.bootstrap = !is_by_vouching);
        let restart_all = |group: &mut Group| {
            for member in 0..3 {
                group.config.replaces = (member < replacements).then(|| format!("old-{member}"));
                group.config.began_as_replacement = member < replacements;
                group.crash(member);
                group.start(member);
            }
        };
        restart_all(&mut group);
        group.run(3000);
        assert!(!is_by_vouching || group.primary().is_none() && group.vouch(replacements % 3));
        group.write(10);
        group.settle();
        group.config.bootstrap = false;
        restart_all(&mut group);
        group.write(10);
        group.settle();
    }
}

/// The others' lists still have its predecessor.
fn start_first_as_replacement(group: &mut Group, began_as_replacement: bool) {
    let usual = group.config.clone();
    group.config.replaces = Some(std::mem::replace(&mut group.config.addresses[0], "new".to_owned()));
    group.config.began_as_replacement = began_as_replacement;
    group.start(0);
    group.config = usual;
}

fn all_empty(mut group: Group) -> Group {
    group.members.fill_with(Default::default);
    group.run(10);
    start_first_as_replacement(&mut group, true);
    [1, 2].into_iter().for_each(|member| group.start(member));
    group.run(3000);
    group
}

#[test]
fn the_new_group_names_a_replacement_whoever_leads_and_then_treats_it_as_any_other() {
    for seed in 0..12 {
        let mut group = all_empty(Group::new(seed, |_| {}));
        assert!(group.vouch(seed as usize % 3));
        group.settle();
        assert!(ALL.into_iter().all(|member| group.status(member).members[0] == "new"));
        let counters = group.status(0).counters;
        assert_eq!(counters.proven_by_peers + counters.proven_by_operator, 1, "it keeps its disk");

        // As a build of format 30 would.
        group.crash(0);
        start_first_as_replacement(&mut group, false);
        group.write(10);
        group.settle();

        group.members[..2].fill_with(Default::default);
        start_first_as_replacement(&mut group, true);
        group.start(1);
        group.run(5000);
        assert!(group.vouch(2));
        group.write(10);
        group.settle();
    }
}

#[test]
fn a_replacement_applies_again_if_a_disk_comes_back_that_knows_its_predecessor() {
    let group = Group::new(1, |_| {});
    let copy = copy_of(&group, 2);
    let mut group = all_empty(group);
    reboot_on(&mut group, 2, copy);
    group.run(5000);
    assert!(group.status(0).waiting_for.unwrap().starts_with("a primary to accept it"));
}

#[test]
fn a_founder_is_named_though_its_peers_never_listed_its_predecessor() {
    for seed in 0..12 {
        let mut group = Group::unformed(seed, |_| {});
        [1, 2].into_iter().for_each(|member| group.start(member));
        group.config.addresses[0] = "second".to_owned();
        start_first_as_replacement(&mut group, true);
        group.settle();
        assert!(ALL.into_iter().all(|member| group.status(member).members[0] == "new"));
    }
}

#[test]
fn two_replacements_find_each_other_through_the_third_member() {
    for bootstrap in [false, true] {
        let mut group = Group::unformed(1, |config| config.bootstrap = bootstrap);
        cut(&mut group, &[0], &[1]);
        group.start(2);
        start_first_as_replacement(&mut group, true);
        group.config.replaces = Some(std::mem::replace(&mut group.config.addresses[1], "newer".to_owned()));
        group.config.began_as_replacement = true;
        group.start(1);
        group.run(1000);
        for member in [0, 1] {
            assert_eq!(group.replica(member).addresses_to_call(), ["new", "newer", "member-3"]);
        }
        group.heal();
        group.run(3000);
        assert!(bootstrap || group.vouch(2));
        group.settle();
    }
}
