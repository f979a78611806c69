//! Logs that rot while nothing reads them.

use waybill_storage::{Batch, Mutation, Table};

use crate::harness::{ALL, Group};

const MINUTE_MS: u64 = 60_000;

fn let_time_pass(group: &mut Group, ms: u64) {
    group.now_ms += ms;
    group.run(3000);
}

/// In the last bytes that are not zeros.
fn spoil_last_frame(group: &Group, member: usize) {
    let mut image = group.members[member].disk.0.borrow_mut();
    *image.log.values_mut().flatten().rfind(|byte| **byte != 0).unwrap() ^= 1;
}

#[test]
fn a_write_outlives_rot_in_the_last_frame_of_every_log_that_holds_it() {
    let mut group = Group::new(1, |_| {});
    group.write(10);
    let [primary, secondary, away] = group.roles();
    group.crash(away);
    group.propose(primary);
    group.run(1000);
    let_time_pass(&mut group, 6 * MINUTE_MS);
    for member in ALL {
        let flushed = group.members[member].disk.0.borrow().flushed.clone();
        group.members[member].disk.0.borrow_mut().store = flushed;
        group.lose_power(member);
    }
    [primary, secondary].into_iter().for_each(|member| spoil_last_frame(&group, member));
    ALL.into_iter().for_each(|member| group.start(member));
    assert!([primary, secondary].into_iter().all(|member| group.status(member).counters.torn_tails == 1));
    group.write(10);
    group.settle();
}

#[test]
fn rot_anywhere_in_a_running_members_log_is_mended_before_a_restart_can_meet_it() {
    for place in (0..4000).step_by(97) {
        let mut group = Group::new(2, |_| {});
        group.write(200);
        group.settle();
        for member in &group.members {
            member.disk.0.borrow_mut().log.values_mut().for_each(|file| file[place] ^= 1);
        }
        let_time_pass(&mut group, 25 * 60 * MINUTE_MS);
        assert!(ALL.into_iter().all(|member| group.status(member).counters.damaged_logs == 1), "{place}");
        ALL.into_iter().for_each(|member| group.lose_power(member));
        ALL.into_iter().for_each(|member| group.start(member));
        assert!(ALL.into_iter().all(|member| group.status(member).counters.lost_disks == 0), "{place}");
        group.write(10);
    }
}

#[test]
fn a_scrub_reads_the_disk_and_not_the_kernels_cache() {
    let mut group = Group::new(2, |_| {});
    group.write(200);
    group.settle();
    let mut image = group.members[0].disk.0.borrow_mut();
    image.cached = image.log.clone();
    image.log.values_mut().for_each(|file| file[1000] ^= 1);
    drop(image);
    let_time_pass(&mut group, 25 * 60 * MINUTE_MS);
    assert_eq!(group.status(0).counters.damaged_logs, 1);
}

#[test]
fn a_scrub_finds_nothing_in_a_sound_log_that_is_being_written_rolled_back_and_cut() {
    for is_tiny in [false, true] {
        let mut group = Group::new(3, if is_tiny { crate::resync::tiny } else { |_: &mut _| {} });
        let mut larger_than_a_slice = Batch::default();
        larger_than_a_slice.push(Mutation::Put { table: Table::Records, key: &[9; 8], value: &vec![7; 600_000] });
        let [primary, ..] = group.roles();
        group.replica(primary).propose(larger_than_a_slice.into_entry());
        group.write_every_ms = Some(2);
        for _ in 0..5 {
            group.run_until("there is a primary", |group| group.primary().is_some());
            group.isolate(group.roles()[0]);
            let_time_pass(&mut group, 25 * 60 * MINUTE_MS);
            group.heal();
            let_time_pass(&mut group, 25 * 60 * MINUTE_MS);
        }
        assert!(ALL.into_iter().all(|member| group.status(member).counters.damaged_logs == 0));
    }
}
