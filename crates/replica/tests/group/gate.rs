//! Members that return on empty, old and unmarked disks.

use waybill_protocol::{GroupId, MemberId, Rule, Term};
use waybill_replica::{Replica, ReplicaConfig, State};
use waybill_storage::{Log, LogConfig, LogPosition, Mark, ReplicaStore, Standing};

use crate::disk::Image;
use crate::harness::{ALL, Group};

pub(crate) fn waits_for(group: &Group, member: usize, words: &str) {
    let status = group.status(member);
    assert_eq!(status.state, State::Recovering);
    assert!(status.waiting_for.as_ref().is_some_and(|why| why.contains(words)), "{status:?}");
}

#[test]
fn a_marked_member_needs_only_a_majority() {
    let mut group = Group::new(1, |_| {});
    group.write(10);
    ALL.into_iter().for_each(|member| group.crash(member));
    group.start(0);
    group.start(1);
    group.write(10);
    assert_eq!(group.status(0).counters.proven_by_mark, 1);
}

#[test]
fn a_group_comes_back_from_losing_power_once_all_are_up() {
    let mut group = Group::new(2, |_| {});
    group.write_every_ms = Some(1);
    group.run(100);
    ALL.into_iter().for_each(|member| group.lose_power(member));
    group.start(0);
    group.start(1);
    group.run(10_000);
    assert_eq!(group.primary(), None);
    waits_for(&group, 0, "an answer from member 3");
    group.start(2);
    group.write(10);
}

/// One secondary lags, the others commit, and one of those goes back to an old disk while the primary is down.
/// Returns the group with the old disk started, and its roles: the primary, the one turned back, and the laggard.
fn old_disk_beside_a_laggard(keep_mark: bool) -> (Group, [usize; 3]) {
    let mut group = Group::new(3, |_| {});
    group.write(10);
    let [primary, old, laggard] = group.roles();
    let image = group.members[old].disk.0.borrow().clone();
    group.isolate(laggard);
    group.write(10);
    group.members[primary].disk.request_flush().unwrap();
    group.crash(primary);
    if keep_mark {
        group.crash(old)
    } else {
        group.lose_power(old)
    }
    group.members[old].disk.0.replace(image);
    group.heal();
    group.start(old);
    (group, [primary, old, laggard])
}

#[test]
fn an_old_disk_and_a_laggard_wait_for_the_member_that_has_the_writes() {
    for (keep_mark, why) in [(true, "older than its last sync"), (false, "no mark")] {
        let (mut group, [primary, old, _]) = old_disk_beside_a_laggard(keep_mark);
        group.run(10_000);
        assert_eq!(group.primary(), None);
        waits_for(&group, old, why);
        group.start(primary);
        group.write(10);
        group.settle();
    }
}

#[test]
#[should_panic(expected = "lost writes")]
fn without_the_gate_they_lose_them() {
    Rule::switch_off(Some(Rule::RestartGate));
    old_disk_beside_a_laggard(true).0.write(10);
}

/// The primary is back just long enough to answer a probe.
fn floor_outlives_the_primary() {
    let (mut group, [primary, old, laggard]) = old_disk_beside_a_laggard(false);
    (group.cut[primary][laggard], group.cut[laggard][primary]) = (true, true);
    group.start(primary);
    group.run_until("it passes the gate", |group| group.status(old).counters.proven_by_peers == 1);
    group.crash(primary);
    group.run(20);
    group.crash(old);
    group.start(old);
    group.write_every_ms = Some(10);
    group.run(10_000);
    waits_for(&group, old, "a primary that holds entry");
    group.heal();
    group.start(primary);
    group.write(10);
}

#[test]
fn a_floor_holds_across_restarts() {
    floor_outlives_the_primary();
}

#[test]
#[should_panic(expected = "lost writes")]
fn without_the_floor_writes_are_lost() {
    Rule::switch_off(Some(Rule::VoteFloor));
    floor_outlives_the_primary();
}

#[test]
fn a_rebooted_member_does_not_wait_for_a_tail_that_was_lost_with_another_disk() {
    let mut group = Group::new(8, |_| {});
    group.write(10);
    let [primary, rebooted, _] = group.roles();
    group.isolate(primary);
    group.propose(primary);
    group.run(20);
    ALL.into_iter().for_each(|member| group.lose_power(member));
    group.heal();
    ALL.into_iter().for_each(|member| group.start(member));
    group.run_until("it passes the gate", |group| group.status(rebooted).counters.proven_by_peers == 1);
    group.crash(primary);
    group.run(20);
    waits_for(&group, rebooted, "a primary that holds entry");
    group.members[primary].disk.0.take();
    group.start(primary);
    group.write(10);
}

#[test]
fn an_emptied_secondary_catches_up_under_the_same_primary() {
    let mut group = Group::new(4, |_| {});
    group.write(50);
    let [primary, secondary, _] = group.roles();
    let term = group.status(primary).term;
    group.crash(secondary);
    group.members[secondary].disk.0.take();
    group.start(secondary);
    waits_for(&group, secondary, "its disk is empty");
    group.settle();
    assert_eq!((group.primary(), group.status(secondary).term), (Some(primary), term));
}

/// Returns the group once it has stopped, with the survivor and the emptied members.
fn lose_two_disks(seed: u64, stop_survivor: fn(&mut Group, usize)) -> (Group, [usize; 3]) {
    let mut group = Group::new(seed, |_| {});
    group.write(20);
    let [primary, first, second] = group.roles();
    stop_survivor(&mut group, primary);
    empty(&mut group, &[first, second]);
    if group.members[primary].replica.is_none() {
        group.start(primary);
    }
    group.run(10_000);
    assert_eq!(group.primary(), None);
    waits_for(&group, first, "have lost their disks");
    (group, [primary, first, second])
}

fn empty(group: &mut Group, members: &[usize]) {
    for &member in members {
        group.lose_power(member);
        group.members[member].disk.0.replace(Image::default());
        group.start(member);
    }
}

#[test]
fn a_group_that_lost_two_disks_stops_until_an_operator_vouches() {
    let stops: [fn(&mut Group, usize); 3] = [Group::crash, Group::lose_power, |_, _| {}];
    for (seed, stop_survivor) in (5..10).flat_map(|seed| stops.map(|stop| (seed, stop))) {
        for place in [0, 1] {
            let (mut group, members) = lose_two_disks(seed, stop_survivor);
            waits_for(&group, members[1], &format!("vouch for member {}", members[0] + 1));
            assert!(group.vouch(members[place]));
            group.write(10);
            group.settle();
            assert!(ALL.into_iter().all(|member| !group.vouch(member)), "nothing is held back now");
        }
    }
}

#[test]
fn a_vouching_holds_for_lost_disks_that_had_not_answered_yet() {
    for seed in 5..10 {
        let (mut group, [survivor, first, second]) = lose_two_disks(seed, Group::crash);
        [survivor, first, second].into_iter().for_each(|member| group.lose_power(member));
        group.start(survivor);
        group.run(1000);
        assert!(group.vouch(survivor));
        empty(&mut group, &[first, second]);
        group.write(10);
        group.settle();
    }
}

#[test]
fn vouching_for_a_survivor_excuses_no_later_loss() {
    let (mut group, [survivor, first, second]) = lose_two_disks(5, Group::crash);
    assert!(group.vouch(survivor));
    group.write(10);
    group.settle();
    empty(&mut group, &[first, second]);
    group.run(10_000);
    assert_eq!(group.primary(), None);
    waits_for(&group, first, "have lost their disks");
}

/// The operator gave up the latest writes, not all of them.
#[test]
fn a_survivor_that_loses_its_disk_before_it_has_taught_anyone_stops_the_group_again() {
    for (seed, pause_ms) in (5..10).flat_map(|seed| (0..400).step_by(20).map(move |pause_ms| (seed, pause_ms))) {
        let (mut group, [survivor, ..]) = lose_two_disks(seed, Group::crash);
        assert!(group.vouch(survivor));
        group.run(pause_ms);
        empty(&mut group, &[survivor]);
        group.run(10_000);
        if group.primary().is_some() {
            group.write(1);
            group.settle();
        }
    }
}

#[test]
fn a_fault_just_after_vouching_costs_at_most_another_vouching() {
    let faults: [fn(&mut Group, usize); 3] = [Group::crash, Group::lose_power, Group::isolate];
    for (pause_ms, fault) in [0, 1, 5, 20, 50, 100, 200].into_iter().flat_map(|ms| faults.map(|fault| (ms, fault))) {
        for member in ALL {
            let (mut group, [survivor, ..]) = lose_two_disks(5, Group::crash);
            assert!(group.vouch(survivor));
            group.run(pause_ms);
            fault(&mut group, member);
            group.run(3000);
            group.heal();
            if group.members[member].replica.is_none() {
                group.start(member);
            }
            group.run(10_000);
            assert!(group.primary().is_some() || group.vouch(survivor));
            group.write(10);
            group.settle();
        }
    }
}

#[test]
fn a_sound_member_beside_one_lost_disk_cannot_be_vouched_for() {
    let mut group = Group::new(5, |_| {});
    group.write(10);
    let [gone, emptied, sound] = group.roles();
    group.crash(gone);
    empty(&mut group, &[emptied]);
    group.run(10_000);
    assert!(!group.vouch(sound));
}

#[test]
fn a_group_that_lost_three_disks_goes_on_empty_once_one_is_vouched_for() {
    for member in ALL {
        let mut group = Group::new(5, |_| {});
        empty(&mut group, &ALL);
        group.run(5000);
        waits_for(&group, member, "vouch for one");
        assert!(group.vouch(member));
        group.write(10);
        group.settle();
    }
}

#[test]
fn empty_disks_form_no_group_by_themselves() {
    let mut group = Group::new(6, |_| {});
    for member in ALL {
        group.lose_power(member);
        group.members[member].disk.0.take();
    }
    ALL.into_iter().for_each(|member| group.start(member));
    group.run(10_000);
    assert_eq!(group.primary(), None);
}

/// As when two whole machines are put back to snapshots, marks and all, so that nothing tells them that they are old.
#[test]
fn a_member_whose_writes_two_old_disks_lack_keeps_them_and_says_so() {
    let mut group = Group::new(3, |_| {});
    group.write(10);
    group.settle();
    let [holder, first, second] = group.roles();
    let snapshots = [first, second].map(|member| {
        group.crash(member);
        let snapshot = (group.members[member].disk.0.borrow().clone(), *group.members[member].mark.0.borrow());
        group.start(member);
        (member, snapshot)
    });
    let shared = group.history.len();
    group.write(10);
    group.settle();
    group.members[holder].disk.request_flush().unwrap();
    ALL.into_iter().for_each(|member| group.crash(member));
    let kept = group.history.clone();
    group.history.truncate(shared);
    group.members[holder].has_other_history = true;
    for (member, (image, mark)) in snapshots {
        group.members[member].disk.0.replace(image);
        group.members[member].mark.0.replace(mark);
        group.start(member);
    }
    group.write(3);
    group.start(holder);
    group.run(5000);
    waits_for(&group, holder, "the primary lacks writes");
    assert_eq!(group.members[holder].disk.0.borrow().store.1, kept);
}

/// raft-rs panics if a member in term 0 refuses a pre-vote, as this one would the laggard's.
#[test]
fn a_member_whose_stored_term_is_below_its_entries_catches_up_as_a_damaged_one() {
    (0..50).for_each(return_with_term_zero);
}

fn return_with_term_zero(seed: u64) {
    let mut group = Group::new(seed, |_| {});
    group.write(10);
    let [primary, spoilt, laggard] = group.roles();
    group.isolate(laggard);
    group.write(10);
    group.crash(primary);
    group.lose_power(spoilt);
    let mut disk = group.members[spoilt].disk.clone();
    let config = LogConfig { segment_bytes: 1 << 20, cache_bytes: 0, salt: 0 };
    let (mut log, _) = Log::open(disk.clone(), config, LogPosition::default()).unwrap();
    log.set_standing(Standing { term: Term(0), ..log.standing() });
    log.take_job().unwrap().run(&mut disk).unwrap();
    let mark = Mark { token: log.standing().token, syncs: log.durable_sync() };
    group.members[spoilt].mark.0.replace(Some(mark));
    group.run(2000 + 20 * seed);
    group.heal();
    group.start(spoilt);
    group.run(5000);
    waits_for(&group, spoilt, "damaged");
    group.start(primary);
    group.write(10);
    group.settle();
}

#[test]
fn another_members_disk_is_refused() {
    let mut group = Group::new(7, |_| {});
    group.crash(0);
    let (disk, mark) = (group.members[0].disk.clone(), group.members[0].mark.clone());
    let opened = Replica::open(ReplicaConfig::new(GroupId(0), MemberId(2), 1), disk.clone(), disk, mark, group.now());
    assert!(opened.err().unwrap().0.contains("belongs to member 1"));
}

#[test]
fn rebooted_members_do_not_wait_for_a_tail_that_its_holder_cannot_read() {
    let mut group = Group::new(9, |config| config.entry_cache_bytes = 0);
    group.write(10);
    let [holder, first, second] = group.roles();
    group.lose_power(first);
    group.lose_power(second);
    let before = group.members[holder].disk.0.borrow().log.clone();
    group.propose(holder);
    group.run(5000);
    for (number, file) in &mut group.members[holder].disk.0.borrow_mut().log {
        let unchanged = file.iter().zip(&before[number]).take_while(|(now, then)| now == then).count();
        file[unchanged..].fill(0);
    }
    group.start(first);
    group.start(second);
    group.write(10);
    group.settle();
}

/// As when each cannot read its log for a while. Passing the gate would cost the second the only copy.
#[test]
fn a_damaged_log_is_kept_while_it_may_hold_what_a_learner_waits_for() {
    let mut group = Group::new(10, |_| {});
    group.write(10);
    let [holder, learner, laggard] = group.roles();
    group.isolate(laggard);
    group.write(10);
    ALL.into_iter().for_each(|member| group.crash(member));
    group.members[learner].disk.0.borrow_mut().is_unreadable = true;
    group.heal();
    (group.cut[holder][laggard], group.cut[laggard][holder]) = (true, true);
    ALL.into_iter().for_each(|member| group.start(member));
    group.members[learner].disk.0.borrow_mut().is_unreadable = false;
    group.run_until("it passes the gate", |group| group.status(learner).counters.proven_by_peers == 1);

    group.crash(holder);
    group.heal();
    group.members[holder].disk.0.borrow_mut().is_unreadable = true;
    group.start(holder);
    group.members[holder].disk.0.borrow_mut().is_unreadable = false;
    group.run(10_000);
    assert_eq!(group.primary(), None);

    group.crash(holder);
    group.start(holder);
    group.write(10);
    group.settle();
}

#[test]
fn a_laggard_that_has_only_heard_of_writes_stops_a_group_whose_other_disks_have_lost_them() {
    for is_one_empty in [false, true] {
        let mut group = Group::new(4, crate::resync::tiny);
        group.write(10);
        let [primary, secondary, laggard] = group.roles();
        group.run(1000);
        let mut images = [primary, secondary].map(|member| group.members[member].disk.0.borrow().clone());
        if is_one_empty {
            images[1] = Image::default();
        }
        // It falls out of the log's reach, and has no room for a copy.
        group.isolate(laggard);
        group.write(500);
        group.run(2000);
        group.members[laggard].disk.0.borrow_mut().full = true;
        group.heal();
        group.write_every_ms = Some(20);
        group.run(2000);
        group.write_every_ms = None;
        [primary, secondary].into_iter().for_each(|member| group.lose_power(member));
        group.run(1000);
        for (member, image) in [primary, secondary].into_iter().zip(images) {
            group.members[member].disk.0.replace(image);
            group.start(member);
        }
        group.members[laggard].disk.0.borrow_mut().full = false;
        group.run(10_000);
        assert_eq!(group.primary(), None);
        waits_for(&group, primary, "an operator");

        group.history.truncate(group.members[laggard].disk.0.borrow().store.1.len());
        assert!(group.vouch(primary));
        group.write(10);
        group.settle();
    }
}

#[test]
fn what_a_laggard_has_heard_stops_no_group_that_loses_power_or_one_disk() {
    for (seed, lost) in (0..4).flat_map(|seed| [None, Some(0), Some(1)].map(|lost| (seed, lost))) {
        let mut group = Group::new(seed, crate::resync::tiny);
        group.write(10);
        let [primary, secondary, laggard] = group.roles();
        group.isolate(laggard);
        group.write(500);
        group.run(2000);
        group.members[laggard].disk.0.borrow_mut().full = true;
        group.heal();
        group.write_every_ms = Some(2);
        group.run(1000 + seed * 33);
        group.write_every_ms = None;
        let others = [primary, secondary];
        others.into_iter().for_each(|member| group.lose_power(member));
        if let Some(place) = lost {
            group.members[others[place]].disk.0.replace(Image::default());
        }
        group.run(1000);
        others.into_iter().for_each(|member| group.start(member));
        group.members[laggard].disk.0.borrow_mut().full = false;
        group.run(10_000);
        assert!(group.primary().is_some(), "seed {seed}, with {lost:?} lost");
        group.write(10);
        group.settle();
    }
}

/// The laggard hears of writes that it has no room to copy, and the only other member that is up is put back to a
/// snapshot, mark and all. That one's log is level with the laggard's, or `lead` entries longer.
fn restored_machine_beside_a_laggard_that_has_heard(seed: u64, lead: usize) -> (Group, [usize; 3]) {
    let mut group = Group::new(seed, crate::resync::tiny);
    group.write(10);
    let [holder, restored, laggard] = group.roles();
    group.isolate(laggard);
    group.write(lead);
    group.crash(restored);
    let (image, mark) = (group.members[restored].disk.0.borrow().clone(), *group.members[restored].mark.0.borrow());
    group.start(restored);
    group.write(500);
    group.run(2000);
    // Nothing more is written, so it hears only one and the same heartbeat.
    group.crash(laggard);
    group.members[laggard].disk.0.borrow_mut().capacity_bytes = Some(0);
    group.heal();
    (group.cut[laggard][restored], group.cut[restored][laggard]) = (true, true);
    group.start(laggard);
    group.run(2000);
    [holder, restored].into_iter().for_each(|member| group.crash(member));
    group.members[restored].disk.0.replace(image);
    group.members[restored].mark.0.replace(mark);
    group.members[laggard].disk.0.borrow_mut().capacity_bytes = None;
    group.heal();
    group.start(restored);
    group.run(10_000);
    assert_eq!(group.primary(), None);
    waits_for(&group, laggard, "has heard that it was committed");
    (group, [holder, restored, laggard])
}

#[test]
fn a_laggard_that_has_heard_of_writes_does_not_vote_for_a_restored_machine() {
    for (seed, lead) in [(0, 0), (1, 0), (2, 5)] {
        let (mut group, [holder, ..]) = restored_machine_beside_a_laggard_that_has_heard(seed, lead);
        group.start(holder);
        group.write(10);
        group.settle();
    }
}

#[test]
fn what_a_laggard_has_heard_outlives_its_restarts() {
    for seed in 0..5 {
        let (mut group, [holder, restored, laggard]) = restored_machine_beside_a_laggard_that_has_heard(seed, 0);
        for _ in 0..2 {
            group.crash(laggard);
            group.start(laggard);
            group.run(10_000);
            assert_eq!(group.primary(), None);
            waits_for(&group, laggard, "has heard that it was committed");
        }
        if seed.is_multiple_of(2) {
            group.start(holder);
            group.write(10);
            group.settle();
        } else {
            // Nor does what it has stored undo a vouching.
            group.history.truncate(10);
            assert!(group.vouch(laggard));
            group.run(10);
            [laggard, restored].into_iter().for_each(|member| group.crash(member));
            [laggard, restored].into_iter().for_each(|member| group.start(member));
            group.write(10);
        }
    }
}

#[test]
fn an_operator_can_overrule_what_a_laggard_has_heard() {
    let (mut group, [holder, restored, laggard]) = restored_machine_beside_a_laggard_that_has_heard(3, 0);
    let acknowledged = group.history.clone();
    group.history.truncate(10);
    assert!(!group.vouch(restored) && group.vouch(laggard));
    group.write(10);
    group.members[holder].has_other_history = true;
    group.start(holder);
    group.run(10_000);
    assert_eq!(group.members[holder].disk.0.borrow().set_aside, [acknowledged]);
}

/// Its log is the longer of the two, and within the primary's reach, so nothing else keeps it from standing.
#[test]
fn a_laggard_that_has_heard_of_writes_does_not_lead() {
    let mut group = Group::new(5, |_| {});
    group.write(10);
    let [holder, restored, laggard] = group.roles();
    group.crash(restored);
    let (image, mark) = (group.members[restored].disk.0.borrow().clone(), *group.members[restored].mark.0.borrow());
    group.write(5);
    group.start(restored);
    group.settle();
    group.isolate(laggard);
    group.write(10);
    // The primary does not hear what the laggard lacks, and so sends it only heartbeats.
    group.heal();
    group.cut[laggard][holder] = true;
    group.run(400);
    [holder, restored].into_iter().for_each(|member| group.crash(member));
    group.members[restored].disk.0.replace(image);
    group.members[restored].mark.0.replace(mark);
    group.heal();
    group.start(restored);
    group.run(10_000);
    assert_eq!(group.primary(), None);
    waits_for(&group, laggard, "has heard that it was committed");
    group.start(holder);
    group.write(10);
    group.settle();
}
