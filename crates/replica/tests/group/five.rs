//! Groups of five, and the way there and back.

use rand::Rng;
use waybill_protocol::{MemberId, Membership, Now, Rule, Timestamp};
use waybill_replica::State;

use crate::chaos::{busy_group, for_each_seed, lose_disk, loses_writes, recover, repair};
use crate::disk::Image;
use crate::harness::{Group, Member};

pub(crate) fn with_five_places(mut group: Group) -> Group {
    group.config.addresses = (1..=5).map(|member| format!("member-{member}")).collect();
    group.members.resize_with(5, Member::default);
    group
}

/// With the primary, and then the secondaries.
pub(crate) fn five(seed: u64) -> (Group, [usize; 5]) {
    let mut group = with_five_places(Group::new(seed, |_| {}));
    group.write(10);
    recover(&mut group);
    let primary = group.primary().unwrap();
    (group, std::array::from_fn(|offset| (primary + offset) % 5))
}

fn is_well(group: &Group, member: usize) -> bool {
    group.members[member].replica.is_some() && group.status(member).state != State::Recovering
}

pub(crate) fn cut(group: &mut Group, these: &[usize], those: &[usize]) {
    for (&one, &other) in these.iter().flat_map(|one| those.iter().map(move |other| (one, other))) {
        (group.cut[one][other], group.cut[other][one]) = (true, true);
    }
}

pub(crate) fn copy_of(group: &Group, member: usize) -> Image {
    let image = group.members[member].disk.0.borrow();
    Image { store: image.flushed.clone(), checkpoint: None, ..image.clone() }
}

pub(crate) fn reboot_on(group: &mut Group, member: usize, image: Image) {
    group.lose_power(member);
    *group.members[member].disk.0.borrow_mut() = image;
    group.start(member);
}

pub(crate) fn shrink(group: &mut Group) {
    for _ in 0..100 {
        if let Some(primary) = group.primary() {
            if group.status(primary).members.len() == 3 {
                return;
            }
            group.replica(primary).ask_to_shrink();
        }
        obey(group);
        group.run(100);
    }
    panic!("it has not shrunk");
}

/// As a node does, once its transactions have drained.
fn obey(group: &mut Group) {
    if let Some(primary) = group.primary()
        && group.replica(primary).poll_request_to_give_way()
    {
        group.replica(primary).give_way(None);
    }
}

#[test]
fn any_two_may_be_down_and_no_three() {
    for (first, second) in (0..5).flat_map(|first| (0..first).map(move |second| (first, second))) {
        let (mut group, _) = five(first as u64);
        [first, second].into_iter().for_each(|member| group.crash(member));
        group.write(10);
        let third = (0..5).find(|&it| is_well(&group, it) && group.primary() != Some(it)).unwrap();
        group.run(500);
        group.crash(third);
        group.write_every_ms = Some(5);
        let committed = group.history.len();
        group.run(3000);
        assert_eq!(group.history.len(), committed);
    }
}

#[test]
fn a_newcomer_without_a_vote_neither_helps_nor_hinders() {
    let mut group = with_five_places(Group::new(1, |_| {}));
    group.start(3);
    group.run_until("it is level", |group| group.status(3).waiting_for.is_some_and(|it| it.contains("its vote")));
    let [primary, secondary, other] = group.roles();
    cut(&mut group, &[primary, 3], &[secondary, other]);
    let uncommitted = group.propose(primary);
    group.run(3000);
    group.heal();
    group.crash(3);
    reboot_on(&mut group, secondary, Image::default());
    group.run_until("it has rejoined", |group| is_well(group, secondary));
    group.crash(other);
    group.write(10);
    assert!(!group.history.contains(&uncommitted));
}

#[test]
fn it_shrinks_whoever_leads_and_with_the_last_two_dead_and_grows_again() {
    for leader in 0..5 {
        let (mut group, [primary, ..]) = five(leader as u64);
        if primary != leader {
            group.replica(primary).give_way(Some(MemberId(leader as u64 + 1)));
        }
        group.run_until("it leads", |group| group.primary() == Some(leader));
        (3..5).filter(|_| leader == 0).for_each(|member| group.crash(member));
        group.write_every_ms = Some(5);
        shrink(&mut group);
        group.crash(group.primary().unwrap());
        group.write(10);
        (3..5).filter(|_| leader == 0).for_each(|member| group.start(member));
        group.run_until("both have stopped", |group| group.members[3..].iter().all(|it| it.replica.is_none()));
        recover(&mut group);
        assert_eq!(group.replica(4).voters(), 5);
    }
}

#[test]
fn a_lost_site_of_two_is_replaced_one_at_a_time_by_resyncs() {
    let mut group = with_five_places(Group::new(2, crate::resync::tiny));
    recover(&mut group);
    (0..2).for_each(|member| group.members[member] = Member::default());
    group.write(500);
    for member in 0..2 {
        group.config.replaces = Some(std::mem::replace(&mut group.config.addresses[member], format!("new-{member}")));
        group.start(member);
        group.run_until("it has caught up", |group| is_well(group, member));
        assert_eq!(group.status(member).counters.resyncs, 1);
    }
    (3..5).for_each(|member| group.crash(member));
    group.write(10);
}

#[test]
fn three_lost_disks_wait_for_an_operator() {
    let (mut group, [_, survivor, lost @ ..]) = five(3);
    lost.into_iter().for_each(|member| reboot_on(&mut group, member, Image::default()));
    group.run(5000);
    assert!(group.primary().is_none() && group.status(lost[0]).waiting_for.unwrap().contains("an operator"));
    assert!(group.vouch(survivor));
    recover(&mut group);
}

/// A write is on the primary, which is then cut off, and on two disks that go back.
fn two_old_disks(seed: u64) {
    let (mut group, [primary, a, b, c, d]) = five(seed);
    let copies = [a, b].map(|member| (member, copy_of(&group, member)));
    cut(&mut group, &[primary, a, b], &[c, d]);
    group.write(10);
    copies.into_iter().for_each(|(member, copy)| reboot_on(&mut group, member, copy));
    group.heal();
    group.isolate(primary);
    group.write_every_ms = Some(5);
    group.run(5000);
    recover(&mut group);
}

/// A member acknowledges a write, loses it, and rejoins unknown to the primary, which then gets a second acknowledgement.
fn an_acknowledgement_outlives_its_disk(seed: u64) {
    let (mut group, [primary, frail, second, c, d]) = five(seed);
    let copy = copy_of(&group, frail);
    cut(&mut group, &[primary], &[second, c, d]);
    group.propose(primary);
    group.run(30);
    cut(&mut group, &[primary], &[frail]);
    reboot_on(&mut group, frail, copy);
    group.run(200);
    (group.cut[primary][second], group.cut[second][primary]) = (false, false);
    group.run(500);
    [primary, second].into_iter().for_each(|member| group.isolate(member));
    group.run(3000);
    group.write(10);
    recover(&mut group);
}

/// The same among three, where two secondaries make a majority while the primary's own sync is late. It then crashes.
fn an_acknowledgement_outlives_its_disk_among_three(seed: u64) {
    let mut group = Group::new(seed, |_| {});
    let [primary, frail, second] = group.roles();
    let copy = copy_of(&group, frail);
    group.members[primary].sync_ms = 2900;
    cut(&mut group, &[primary], &[second]);
    let write = group.propose(primary);
    group.run(30);
    cut(&mut group, &[primary], &[frail]);
    reboot_on(&mut group, frail, copy);
    group.run(200);
    group.heal();
    group.isolate(frail);
    let until = group.now_ms + 500;
    group.run_until("time passes", |group| group.history.contains(&write) || group.now_ms == until);
    group.crash(primary);
    group.start(primary);
    go_on_without(&mut group, &[second]);
}

#[test]
fn acknowledgements_name_disk_generations_among_three_too() {
    (0..6).for_each(an_acknowledgement_outlives_its_disk_among_three);
    Rule::switch_off(Some(Rule::CompareDiskGenerations));
    assert!(loses_writes(an_acknowledgement_outlives_its_disk_among_three));
}

/// While one member waits on an old disk, the other two that have a write each lose it in turn, and answer meanwhile.
fn disks_are_lost_in_turn(seed: u64) {
    let (mut group, [primary, waiting, first, c, d]) = five(seed);
    let [of_primary, of_waiting, of_first] = [primary, waiting, first].map(|member| copy_of(&group, member));
    cut(&mut group, &[primary, waiting, first], &[c, d]);
    group.write(10);
    group.heal();
    group.isolate(primary);
    reboot_on(&mut group, waiting, of_waiting);
    reboot_on(&mut group, first, of_first);
    group.run(500);
    group.heal();
    group.isolate(waiting);
    cut(&mut group, &[primary], &[c, d]);
    group.run_until("the first has caught up", |group| is_well(group, first));
    group.heal();
    [first, c, d].into_iter().for_each(|member| group.isolate(member));
    reboot_on(&mut group, primary, of_primary);
    group.run(500);
    group.heal();
    group.isolate(first);
    group.write_every_ms = Some(5);
    group.run(5000);
    recover(&mut group);
}

fn voters_of(group: &Group, member: usize) -> usize {
    group.members[member].replica.as_ref().map_or(0, |replica| replica.voters())
}

/// Until then it writes, and none of what it commits may be lost.
fn go_on_without(group: &mut Group, absent: &[usize]) {
    group.heal();
    absent.iter().for_each(|&member| group.isolate(member));
    group.write_every_ms = Some(5);
    group.run(5000);
    recover(group);
}

/// Two voters miss the news of the fifth's vote. A write is then on the fifth, and on two disks that go back.
fn two_old_disks_forget_the_fifth_vote(seed: u64) {
    let mut group = with_five_places(Group::new(seed, |_| {}));
    let [primary, secondary, stale] = group.roles();
    let copies = [primary, secondary].map(|member| (member, copy_of(&group, member)));
    repair(&mut group);
    group.run_until("it has grown", |group| voters_of(group, primary) == 5);
    cut(&mut group, &[primary, secondary, 4], &[stale, 3]);
    group.write(10);
    copies.into_iter().for_each(|(member, copy)| reboot_on(&mut group, member, copy));
    (0..5).for_each(|member| group.isolate(member));
    group.run(10);
    go_on_without(&mut group, &[4]);
}

/// A founder's disk stalls as the group grows, so it comes back believing in three voters. The other two are on old disks.
fn every_founder_forgets_the_growth(seed: u64) {
    let mut group = with_five_places(Group::new(seed, |_| {}));
    let [primary, secondary, third] = group.roles();
    let (slow, other) = if seed.is_multiple_of(3) { (primary, secondary) } else { (secondary, primary) };
    let copies = [other, third].map(|member| (member, copy_of(&group, member)));
    repair(&mut group);
    group.run_until("it is level", |group| group.status(4).waiting_for.is_some_and(|it| it.contains("its vote")));
    group.members[slow].sync_ms = 2900;
    group.run_until("the fourth votes", |group| voters_of(group, primary) == 4);
    if seed % 3 == 1 {
        // A new primary has no pace yet for its secondaries to keep.
        group.replica(primary).give_way(Some(MemberId(third as u64 + 1)));
    }
    group.run(1200);
    if voters_of(&group, 4) < 5 {
        group.members[slow].sync_ms = 0;
        group.run_until("it has grown", |group| voters_of(group, 4) == 5);
    }
    group.crash(slow);
    group.write(10);
    (0..5).for_each(|member| group.isolate(member));
    copies.into_iter().for_each(|(member, copy)| reboot_on(&mut group, member, copy));
    group.start(slow);
    group.run(10);
    go_on_without(&mut group, &[3, 4]);
}

/// Each founder goes back to before the growth, never three at once. The first hears the other two while they believe in three voters.
fn founders_forget_the_growth_in_turn(seed: u64) {
    let mut group = with_five_places(Group::new(seed, |_| {}));
    let [primary, waiting, first] = group.roles();
    let [of_primary, of_waiting, of_first] = [primary, waiting, first].map(|member| copy_of(&group, member));
    recover(&mut group);
    cut(&mut group, &[0, 1, 2], &[3, 4]);
    group.write(10);
    cut(&mut group, &[primary], &[waiting, first]);
    reboot_on(&mut group, waiting, of_waiting);
    reboot_on(&mut group, first, of_first);
    group.run(300);
    group.heal();
    group.isolate(waiting);
    cut(&mut group, &[primary], &[3, 4]);
    group.run_until("the first has caught up", |group| is_well(group, first));
    group.heal();
    [first, 3, 4].into_iter().for_each(|member| group.isolate(member));
    reboot_on(&mut group, primary, of_primary);
    group.run(500);
    go_on_without(&mut group, &[first]);
}

#[test]
fn the_gate_of_three_asks_again_too_since_the_group_may_have_grown() {
    (0..5).for_each(founders_forget_the_growth_in_turn);
    Rule::switch_off(Some(Rule::AskAgainAfterRestart));
    assert!(loses_writes(founders_forget_the_growth_in_turn));
}

/// Or a fast clock that has left would second this member's own for ever, and live documents could expire.
#[test]
fn a_removed_member_is_no_clock_peer() {
    let (mut group, [primary, ..]) = five(1);
    let fast = Now { instant: group.now(), wall: Timestamp::new(1_000_000, 0) };
    group.replica(4).set_clocks(fast);
    group.run(11_000);
    assert_eq!(group.replica(primary).peer_clocks().surely_past(fast), fast.wall);
    shrink(&mut group);
    group.run(500);
    assert!(group.replica(primary).peer_clocks().surely_past(fast) < fast.wall);
}

#[test]
fn a_founder_may_die_at_any_moment_of_a_shrink() {
    for ms in (0..700).step_by(25) {
        let (mut group, [primary, ..]) = five(1);
        group.replica(primary).ask_to_shrink();
        group.run(ms);
        group.crash((primary + 1) % 3);
        group.run(1000);
        group.write(10);
    }
}

#[test]
fn there_is_only_as_much_room_as_a_majority_has() {
    let (mut group, [primary, secondaries @ ..]) = five(1);
    group.replica(primary).handle_free_space(100 << 30);
    secondaries.into_iter().zip([1, 2, 3, 100]).for_each(|(it, gib)| group.replica(it).handle_free_space(gib << 30));
    group.run(500);
    assert_eq!(group.replica(primary).room_bytes().div_ceil(1 << 30), 3);
}

#[test]
fn after_a_power_cut_an_operator_may_vouch_for_those_that_start() {
    for seed in 0..24 {
        let (mut group, _) = five(seed);
        group.write_every_ms = Some(1);
        group.run(50);
        (0..5).for_each(|member| group.lose_power(member));
        let started = Vec::from_iter((0..3 + seed as usize % 2).map(|offset| (seed as usize + offset) % 5));
        started.iter().for_each(|&member| group.start(member));
        group.run(3000);
        assert_eq!(group.primary(), None);
        for &member in &started {
            group.vouch(member);
            group.run([0, 20, 1000][seed as usize % 3]);
        }
        group.write(10);
        recover(&mut group);
    }
}

#[test]
fn vouching_for_a_survivor_that_lags_loses_nothing_that_another_holds() {
    for lost_count in [3, 4] {
        let (mut group, [primary, others @ ..]) = five(3);
        group.isolate(others[3]);
        group.write(10);
        others[..lost_count].iter().for_each(|&member| reboot_on(&mut group, member, Image::default()));
        group.run(5000);
        group.heal();
        group.run(3000);
        assert!(group.vouch(if lost_count == 3 { others[3] } else { primary }));
        recover(&mut group);
    }
}

#[test]
fn seeds_that_once_failed() {
    [509, 1862, 1876].into_iter().for_each(run);
}

#[test]
fn the_gate_needs_each_of_its_rules_for_five() {
    let stories: [fn(u64); 5] = [
        two_old_disks,
        an_acknowledgement_outlives_its_disk,
        disks_are_lost_in_turn,
        two_old_disks_forget_the_fifth_vote,
        every_founder_forgets_the_growth,
    ];
    for (&rule, story) in Rule::FOR_FIVE.iter().zip(stories) {
        Rule::switch_off(None);
        (0..5).for_each(story);
        Rule::switch_off(Some(rule));
        assert!(loses_writes(story), "{rule:?}");
    }
}

#[test]
fn no_committed_write_is_lost_among_faults_and_changes_of_size() {
    for_each_seed(run);
}

/// Half of the seeds stay at five, and may lose two disks. The rest keep changing size, and may lose one.
fn run(seed: u64) {
    let (mut group, resizes) = (with_five_places(busy_group(seed)), seed % 4 < 2);
    if !resizes {
        repair(&mut group);
        group.run_until("it has grown", |group| {
            (0..5).all(|it| group.members[it].replica.as_ref().unwrap().voters() == 5)
        });
    }
    let mut copies: [Image; 5] = Default::default();
    let mut lost = Vec::new();
    for _ in 0..60 {
        lost.retain(|&member| !is_well(&group, member));
        let any = group.random.random_range(0..5);
        let member = group.primary().filter(|_| group.random.random_bool(0.3)).unwrap_or(any);
        let may_lose = lost.contains(&member) || lost.len() < if resizes { 1 } else { 2 };
        match group.random.random_range(0..20) {
            0 => group.crash(member),
            1 => group.lose_power(member),
            2 => (0..5).for_each(|member| group.lose_power(member)),
            3 => group.isolate(member),
            4 => group.cut[member][group.random.random_range(0..5)] = true,
            5 => group.members[member].paused = true,
            6 => group.members[member].sync_ms = group.random.random_range(0..300),
            7 => copies[member] = group.members[member].disk.0.borrow().clone(),
            8 => {
                let (these, those): (Vec<_>, Vec<_>) = (0..5).partition(|_| group.random.random());
                cut(&mut group, &these, &those);
            }
            9 => group.members[member].disk.0.borrow_mut().full = true,
            10..=12 if may_lose && group.members[member].replica.is_some() => {
                lost.retain(|&other| other != member);
                lost.push(member);
                lose_disk(&mut group, member, &copies[member]);
            }
            13..=15 if resizes && let Some(primary) = group.primary() => group.replica(primary).ask_to_shrink(),
            _ => repair(&mut group),
        }
        obey(&mut group);
        let ms = [3, 30, 300, 3000][group.random.random_range(0..4)];
        let ms = group.random.random_range(0..ms);
        group.run(ms);
    }
    recover_at_five(&mut group);
}

/// Those that are being removed stop, and are started again.
fn recover_at_five(group: &mut Group) {
    for _ in 0..10 {
        repair(group);
        obey(group);
        group.noise = 0.0;
        group.run(1000);
    }
    recover(group);
}

#[test]
fn nor_when_faults_follow_each_change_at_once() {
    for_each_seed(run_at_the_changes);
}

/// Each step ends as soon as the membership changes. Disks go back to any age, two at once while five vote.
fn run_at_the_changes(seed: u64) {
    let mut group = with_five_places(busy_group(seed));
    let mut copies = Vec::from_iter((0..5).map(|member| vec![copy_of(&group, member)]));
    let (mut latest, mut lost, mut is_shrinking) = (Membership::default(), Vec::new(), false);
    let later = |group: &Group, than: &Membership| {
        let known = group.members.iter().filter_map(|member| Some(member.replica.as_ref()?.membership()));
        known.filter(|it| it.version() > than.version()).max_by_key(|it| it.version()).cloned()
    };
    for _ in 0..80 {
        lost.retain(|&member| !is_well(&group, member));
        let news = later(&group, &latest);
        let draw = group.random.random_range(if news.is_some() { 0..5 } else { 0..20 });
        is_shrinking &= news.as_ref().is_none_or(|it| it.voters() == 5);
        latest = news.unwrap_or(latest);
        let member = group.random.random_range(0..5);
        match draw {
            0 | 1 => {
                let (these, those): (Vec<_>, Vec<_>) = (0..5).partition(|_| group.random.random());
                group.heal();
                cut(&mut group, &these, &those);
            }
            2 => group.lose_power(member),
            3 => group.members[member].sync_ms = group.random.random_range(0..2500),
            4 => group.primary().into_iter().for_each(|primary| group.members[primary].paused = true),
            5 => (0..5).for_each(|member| copies[member].push(copy_of(&group, member))),
            6..=8 => {
                let bearable = if latest.voters() == 5 && !is_shrinking { 2 } else { 1 };
                for member in [member, (member + group.random.random_range(1..5)) % 5] {
                    if lost.len() < bearable && !lost.contains(&member) {
                        let copy = copies[member][group.random.random_range(0..copies[member].len())].clone();
                        reboot_on(&mut group, member, copy);
                        lost.push(member);
                    }
                }
                let absent = group.random.random_range(0..5);
                group.heal();
                group.isolate(absent);
            }
            9..=11
                if lost.len() < 2
                    && let Some(primary) = group.primary() =>
            {
                group.replica(primary).ask_to_shrink();
                is_shrinking = true;
            }
            _ => repair(&mut group),
        }
        obey(&mut group);
        let until = group.now_ms + group.random.random_range(1..3000);
        group.run_until("time passes", |group| group.now_ms == until || later(group, &latest).is_some());
    }
    recover_at_five(&mut group);
}

#[test]
fn a_slow_primary_hands_over_while_one_member_is_down_but_not_while_two_are() {
    for down in [1, 2] {
        let (mut group, [primary, secondaries @ ..]) = five(1);
        secondaries[..down].iter().for_each(|&member| group.crash(member));
        (group.members[primary].delay_ms, group.write_every_ms) = (75, Some(10));
        group.run(6000);
        assert_eq!(group.primary() != Some(primary), down == 1);
    }
}
