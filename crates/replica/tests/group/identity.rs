//! Machines and disks that have the right name, and are not the member or the group that it stands for.

use std::time::Duration;

use rand::Rng;
use waybill_protocol::{GroupId, Instant, MemberId, Rule};
use waybill_replica::{Replica, ReplicaConfig, State};
use waybill_storage::ReplicaStore;

use crate::chaos::{busy_group, for_each_seed, recover, repair};
use crate::disk::{Disk, Image};
use crate::gate::waits_for;
use crate::harness::{ALL, Group};

/// What a crash would leave.
fn image_of(group: &Group, member: usize) -> Image {
    let image = group.members[member].disk.0.borrow();
    Image { store: image.flushed.clone(), checkpoint: None, ..image.clone() }
}

/// The member's machine becomes its twin, and another starts on this disk.
pub(crate) fn start_new_machine(group: &mut Group, member: usize, image: Image) {
    group.twin = Some((member, std::mem::take(&mut group.members[member])));
    group.members[member].disk.0.replace(image);
    group.start(member);
}

/// A disk from another incarnation, with a higher term and a longer log than a young group's.
fn foreign_image(seed: u64, id: GroupId, member: usize) -> Image {
    let mut group = Group::new(!seed, |config| {
        crate::resync::tiny(config);
        config.group = id;
    });
    for _ in 0..3 {
        group.write(100);
        let [primary, ..] = group.roles();
        group.crash(primary);
        group.write(1);
        group.start(primary);
    }
    group.settle();
    group.members[member].disk.request_flush().unwrap();
    image_of(&group, member)
}

fn old_machine_meets_a_laggard(is_frozen: bool, is_copy: bool) {
    let mut group = Group::new(1, |_| {});
    group.write(10);
    let [primary, member, laggard] = group.roles();
    let image = if is_copy { image_of(&group, member) } else { Image::default() };
    if is_frozen {
        group.members[member].paused = true;
    } else {
        group.crash(member);
    }
    start_new_machine(&mut group, member, image);
    group.settle();
    group.crash(laggard);
    group.write(10);
    group.crash(primary);
    group.crash(member);

    group.swap_twins();
    group.members[member].paused = false;
    if !is_frozen {
        group.start(member);
    }
    group.start(laggard);
    group.write_every_ms = Some(10);
    group.run(10_000);
    assert_eq!(group.primary(), None);
    waits_for(&group, member, "older than another that has been this member");
    group.start(primary);
    group.write(10);
    group.write_every_ms = None;
    group.settle();
}

#[test]
fn a_machine_whose_name_was_taken_catches_up_before_it_votes() {
    for (is_frozen, is_copy) in [(false, false), (false, true), (true, false), (true, true)] {
        old_machine_meets_a_laggard(is_frozen, is_copy);
    }
}

#[test]
#[should_panic(expected = "lost writes")]
fn heeding_that_machine_loses_writes() {
    Rule::switch_off(Some(Rule::ShutOutPredecessor));
    old_machine_meets_a_laggard(false, false);
}

#[test]
fn of_two_machines_that_run_as_one_member_one_waits_until_the_other_stops() {
    for is_copy in [false, true] {
        let mut group = Group::new(2, |_| {});
        group.write(10);
        let [_, member, _] = group.roles();
        let image = if is_copy { image_of(&group, member) } else { Image::default() };
        start_new_machine(&mut group, member, image);
        group.run(3000);
        // A copy of the current disk cannot be told from that disk after a reboot, so it has the place.
        if is_copy {
            group.swap_twins();
        }
        for _ in 0..10 {
            group.run(1000);
            waits_for(&group, member, "the other node that is running as member");
        }
        group.twin = None;
        group.write(10);
        group.settle();
    }
}

#[test]
fn a_disk_from_an_earlier_group_incarnation_is_neither_heeded_nor_overwritten() {
    for has_log in [true, false] {
        let mut group = Group::new(3, crate::resync::tiny);
        group.write(10);
        let [primary, member, _] = group.roles();
        let (term, mut old) = (group.status(primary).term, foreign_image(3, GroupId(0), member));
        old.log.retain(|_, _| has_log);
        group.lose_power(member);
        group.members[member].disk.0.replace(old.clone());
        group.members[member].has_other_history = true;
        group.start(member);
        group.run(10_000);
        group.write(10);
        assert_eq!((group.primary(), group.status(primary).term), (Some(primary), term));
        waits_for(&group, member, "formed again without this disk");
        assert_eq!(group.members[member].disk.0.borrow().store, old.store);

        group.crash(member);
        group.members[member].disk.0.take();
        group.start(member);
        group.settle();
    }
}

#[test]
fn an_empty_disk_does_not_choose_between_two_group_incarnations() {
    let mut group = Group::new(4, |_| {});
    group.write(10);
    let [_, empty, old] = group.roles();
    for (member, image) in [(empty, Image::default()), (old, foreign_image(4, GroupId(0), old))] {
        group.lose_power(member);
        group.members[member].disk.0.replace(image);
        group.members[member].has_other_history = true;
        group.start(member);
    }
    group.run(10_000);
    assert_eq!(group.primary(), None);
    waits_for(&group, empty, "belong to different clusters");
    assert!(!group.vouch(empty));
}

#[test]
fn a_store_of_another_group_or_group_incarnation_is_refused() {
    let mut group = Group::new(5, |_| {});
    group.write(10);
    group.crash(0);
    let cases = [(1, true, "group 1, not"), (1, false, "group 1, not"), (0, true, "another cluster's")];
    for (owner, has_log, words) in cases {
        let Image { store, flushed, .. } = foreign_image(5, GroupId(owner), 0);
        let mut image = Image { store, flushed, ..image_of(&group, 0) };
        image.log.retain(|_, _| has_log);
        let (disk, mark) = (Disk::default(), group.members[0].mark.clone());
        disk.0.replace(image);
        let config = ReplicaConfig::new(GroupId(0), MemberId(1), 1);
        let refusal = Replica::open(config, disk.clone(), disk, mark, group.now()).err().expect("it is refused");
        assert!(refusal.0.contains(words), "{refusal}");
    }
}

/// The same old images are vouched for twice, and the third member then returns with writes from between the two. For
/// some seeds only one member is put back, and the other is cut off until the second time. For some of those, the first
/// vouching is for the third member.
fn vouched_twice(seed: u64, clock_back_ms: u64) -> (Group, usize) {
    let mut group = Group::new(seed, |_| {});
    group.write(10);
    group.settle();
    let [third, first, second] = group.roles();
    let is_one_sound = !seed.is_multiple_of(3);
    let (images, shared) = (ALL.map(|member| image_of(&group, member)), group.history.len());
    group.run(clock_back_ms);
    for is_second in [false, true] {
        let restored = match seed % 3 {
            0 => vec![first, second],
            1 if !is_second => vec![third],
            _ => vec![first],
        };
        // The sound member is never restarted, so that it still knows the third's run.
        group.heal();
        if is_second || is_one_sound {
            group.isolate(if is_second { third } else { second });
        }
        group.members[third].has_other_history = is_second;
        let survivors = [third, first].into_iter().filter(|member| !restored.contains(member));
        survivors.for_each(|member| group.members[member].paused = true);
        group.history.truncate(shared);
        for &member in &restored {
            group.lose_power(member);
            group.members[member].disk.0.replace(images[member].clone());
            group.start(member);
        }
        group.run(2000);
        let reading = Instant(group.now().0 - Duration::from_millis(if is_second { clock_back_ms } else { 0 }));
        assert!(restored.iter().all(|member| group.vouch_with_clock_at(*member, reading)));
        group.members.iter_mut().for_each(|member| member.paused = false);
        group.run(5000);
        group.write(if is_second { 10 } else { 100 });
        group.run(1000);
    }
    group.heal();
    (group, third)
}

fn rejoin(group: &mut Group, third: usize) {
    let has_rejoined = |group: &Group| group.members[third].disk.0.borrow().store.1 == group.history;
    group.run_until("it has the group's history", has_rejoined);
    group.members[third].has_other_history = false;
    group.write(10);
    group.settle();
}

#[test]
fn a_second_vouching_for_the_same_disks_begins_a_later_era() {
    for seed in 0..20 {
        let (mut group, third) = vouched_twice(seed, 0);
        rejoin(&mut group, third);
        assert_eq!(group.members[third].disk.0.borrow().set_aside.len(), 1);
    }
}

#[test]
fn if_the_clock_went_back_between_the_two_the_member_that_missed_the_second_is_kept_out() {
    for seed in 0..20 {
        let (mut group, third) = vouched_twice(seed, 20_000);
        group.run(5000);
        for member in ALL {
            group.crash(member);
            group.members[third].has_other_history = true;
            group.run(3000);
            group.start(member);
            group.run(3000);
            group.write(10);
        }
        waits_for(&group, third, "vouched for twice");

        group.crash(third);
        group.members[third].disk.0.take();
        group.start(third);
        rejoin(&mut group, third);
    }
}

/// One member's name is taken again and again, by empty disks, copies and strangers, while the machines before them
/// pause, crash and return.
fn run(seed: u64) {
    let mut group = busy_group(seed);
    let seat = group.random.random_range(0..3);
    let (foreign, mut copy) = (foreign_image(seed, GroupId(0), seat), Image::default());
    let is_foreign = |group: &Group| group.members[seat].disk.0.borrow().store.2 == foreign.store.2;
    for _ in 0..60 {
        let any = group.random.random_range(0..3);
        let member = if group.random.random_bool(0.3) { seat } else { any };
        match group.random.random_range(0..14) {
            0 | 1 => group.crash(member),
            2 => group.lose_power(member),
            3 => group.isolate(member),
            4 => group.members[member].paused = true,
            5 if !is_foreign(&group) => copy = image_of(&group, seat),
            6 => start_new_machine(&mut group, seat, Image::default()),
            7 => start_new_machine(&mut group, seat, copy.clone()),
            8 if seed % 4 == 3 => start_new_machine(&mut group, seat, foreign.clone()),
            8..=10 => group.swap_twins(),
            _ => repair(&mut group),
        }
        group.members[seat].has_other_history = is_foreign(&group);
        let ms = [3, 30, 300, 3000][group.random.random_range(0..4)];
        let ms = group.random.random_range(0..ms);
        group.run(ms);
    }
    if is_foreign(&group) {
        assert_ne!(group.members[seat].replica.as_ref().map(|it| it.status().state), Some(State::Primary));
        start_new_machine(&mut group, seat, Image::default());
    }
    group.twin = None;
    recover(&mut group);
}

#[test]
fn no_committed_write_is_lost_whoever_takes_a_members_name() {
    for_each_seed(run);
}

#[test]
fn those_seeds_notice_a_predecessor_that_is_heeded() {
    Rule::switch_off(Some(Rule::ShutOutPredecessor));
    assert!(crate::chaos::loses_writes(run));
}
