//! Primaries that are neither well nor dead. Times are simulated, so they are exact.

use std::time::Duration;

use rand::Rng;
use waybill_protocol::{FORMAT_VERSION, MemberId, Place};
use waybill_replica::{ProcessorUse, RouterLinks};

use crate::disk::entry_of;
use crate::harness::{ALL, Group};

pub(crate) const BUSY: ProcessorUse = ProcessorUse { running: 0.4, queued: 0.0, wait: Duration::ZERO };

/// Under load, with each member in a zone of its own.
pub(crate) fn busy_group(seed: u64) -> Group {
    let mut group = Group::new(seed, |config| config.required_format = FORMAT_VERSION);
    for member in ALL {
        group.crash(member);
        group.config.place = Place { zone: member as u32, machine: 0 };
        group.start(member);
        group.settle();
    }
    group.write_every_ms = Some(4);
    group.run(500 + seed);
    group
}

/// Pauses the primary while routers complain as they would. Returns how long it took to replace, if it was.
fn pause_primary(group: &mut Group, pause_ms: u64) -> Option<u64> {
    let [old, secondaries @ ..] = group.roles();
    let (term, mut replaced_after) = (group.status(old).term, None);
    group.members[old].paused = true;
    for elapsed in 1..=pause_ms {
        group.run(1);
        if elapsed >= 250 && elapsed % 50 == 0 {
            let now = group.now();
            secondaries.into_iter().for_each(|secondary| group.replica(secondary).handle_complaint(now, term));
        }
        replaced_after = replaced_after.or((group.primary() != Some(old)).then_some(elapsed));
    }
    group.members[old].paused = false;
    group.run(2000);
    replaced_after
}

pub(crate) fn is_offered_the_lead(group: &mut Group, member: usize) -> bool {
    let [primary, ..] = group.roles();
    group.replica(primary).lead().unwrap().successors.iter().any(|(it, _)| *it == MemberId(member as u64 + 1))
}

#[test]
fn a_silent_primary_that_routers_wait_for_is_replaced_in_half_a_second() {
    for seed in 0..50 {
        let mut group = busy_group(seed);
        for _ in 0..2 {
            let gap = pause_primary(&mut group, 2000).unwrap();
            assert!(gap < 460, "seed {seed}: {gap} ms");
        }
    }
}

#[test]
fn a_pause_that_ends_by_itself_makes_the_group_more_patient_for_a_while() {
    for seed in 0..5 {
        let mut group = busy_group(seed);
        assert_eq!(pause_primary(&mut group, 340), None);
        assert_eq!(pause_primary(&mut group, 420), None);
        assert!(pause_primary(&mut group, 700).is_some());
        assert_eq!(pause_primary(&mut group, 700), None);
        group.write_every_ms = None;
        group.run(300_000);
        assert!(pause_primary(&mut group, 700).is_some());
    }
}

#[test]
fn complaints_unseat_no_primary_that_a_secondary_hears() {
    let mut group = busy_group(1);
    let [primary, secondaries @ ..] = group.roles();
    let term = group.status(primary).term;
    group.cut[primary][secondaries[0]] = true;
    for _ in 0..200 {
        group.run(50);
        let now = group.now();
        secondaries.into_iter().for_each(|secondary| group.replica(secondary).handle_complaint(now, term));
    }
    assert_eq!((group.primary(), group.status(primary).term), (Some(primary), term));
}

#[test]
fn a_disk_that_is_mostly_slow_loses_the_lead_until_it_is_well() {
    let mut group = busy_group(2);
    let [old, ..] = group.roles();
    let run_slowly = |group: &mut Group, ms: u64| {
        for _ in 0..ms / 500 {
            for (sync_ms, for_ms) in [(90, 400), (0, 100)] {
                group.members[old].sync_ms = sync_ms;
                group.run(for_ms);
            }
        }
    };
    run_slowly(&mut group, 3500);
    for _ in 0..30 {
        assert!(group.primary() != Some(old) && !is_offered_the_lead(&mut group, old));
        run_slowly(&mut group, 1000);
    }
    group.run(17_000);
    assert!(is_offered_the_lead(&mut group, old));
}

#[test]
fn a_disk_gets_longer_for_a_large_entry_but_not_for_ever() {
    for (takes_ms, keeps_lead) in [(5500, true), (9000, false)] {
        for is_store in [false, true] {
            let mut group = Group::new(4, |_| {});
            let [primary, ..] = group.roles();
            group.members[primary].disk.0.borrow_mut().is_store_stuck = is_store;
            group.members[primary].sync_ms = if is_store { 0 } else { takes_ms };
            group.replica(primary).propose(entry_of(u64::MAX, &vec![7; 60 << 20]));
            group.run(takes_ms);
            assert_eq!(group.primary() == Some(primary), keeps_lead, "{takes_ms} ms, in the store: {is_store}");
        }
    }
}

#[test]
fn a_primary_behind_a_slow_link_loses_the_lead_until_it_is_well() {
    for delay_ms in [30, 75, 150] {
        let mut group = busy_group(delay_ms);
        let [old, ..] = group.roles();
        group.members[old].delay_ms = delay_ms;
        let gap = group.run_until("another is primary", |group| group.primary().is_some_and(|new| new != old));
        assert!(gap < 3500, "{gap} ms");
        for _ in 0..30 {
            group.run(1000);
            assert!(group.primary() != Some(old) && !is_offered_the_lead(&mut group, old));
        }
        group.members[old].delay_ms = 0;
        group.run(16_000);
        assert!(is_offered_the_lead(&mut group, old));
    }
}

#[test]
fn a_network_that_is_slow_everywhere_moves_no_primary() {
    let mut group = busy_group(3);
    let term = group.status(0).term;
    group.members.iter_mut().for_each(|member| member.delay_ms = 40);
    group.run(20_000);
    group.members.iter_mut().for_each(|member| member.delay_ms = 0);
    group.run(20_000);
    assert_eq!(group.status(0).term, term);
}

#[test]
fn a_starved_primary_hands_over_and_a_busy_one_does_not() {
    for is_working in [false, true] {
        let mut group = busy_group(4);
        let [old, ..] = group.roles();
        group.replica(old).set_processor_use(if is_working { BUSY } else { ProcessorUse::default() });
        // With no syncs to wait for, only its echoes can show it.
        group.write_every_ms.take_if(|_| !is_working);
        for _ in 0..30 {
            group.members[old].paused = true;
            group.run(120);
            group.members[old].paused = false;
            group.run(5);
        }
        assert_eq!(group.primary() == Some(old), is_working);
    }
}

#[test]
fn a_starved_primary_with_long_turns_hands_over_after_a_few_but_not_after_two() {
    for (turns, hands_over) in [(2, false), (6, true)] {
        let mut group = busy_group(4);
        let [old, ..] = group.roles();
        group.write_every_ms = None;
        group.run(100);
        for _ in 0..turns {
            group.members[old].paused = true;
            group.run(600);
            group.members[old].paused = false;
            group.run(5);
        }
        group.run(3000);
        assert_eq!(group.status(old).counters.handovers > 0, hands_over, "after {turns} turns");
    }
}

#[test]
fn only_a_primary_that_most_routers_miss_gives_way() {
    for (direct, relayed, gives_way) in [(2, 1, false), (1, 1, false), (1, 2, true), (0, 1, true)] {
        let mut group = busy_group(5);
        let [primary, secondaries @ ..] = group.roles();
        group.replica(primary).set_router_links(RouterLinks { direct, relayed });
        group.run(1000);
        assert!(!group.replica(primary).poll_request_to_give_way(), "no secondary is any easier to reach");
        group.replica(secondaries[1]).set_router_links(RouterLinks { direct: direct + relayed, relayed: 0 });
        group.run(6000);
        assert_eq!(group.replica(primary).poll_request_to_give_way(), gives_way);
        assert!(direct == 0 || !is_offered_the_lead(&mut group, secondaries[0]));
    }
}

#[test]
fn lateness_that_moves_with_the_lead_moves_it_only_once_a_minute() {
    for (calm_ms, handovers) in [(0, 1), (20_000, 2)] {
        let mut group = busy_group(6);
        let term = group.status(0).term;
        for _ in 0..2 {
            let [old, ..] = group.roles();
            group.members[old].delay_ms = 40;
            for _ in 0..100 {
                group.run(100);
                if group.primary().is_some_and(|new| new != old) {
                    break;
                }
            }
            group.members[old].delay_ms = 0;
            group.run(calm_ms);
        }
        assert_eq!(group.status(0).term.0 - term.0, handovers);
    }
}

#[test]
fn a_secondary_that_stops_keeping_up_says_so_until_it_does_again() {
    for fault in ["cut off", "unheard", "log hangs", "store hangs"] {
        let mut group = Group::new(1, |_| {});
        let [primary, secondary, other] = group.roles();
        group.write_every_ms = fault.contains("hangs").then_some(5);
        match fault {
            "cut off" => group.isolate(secondary),
            "unheard" => group.cut[secondary][primary] = true,
            "log hangs" => group.members[secondary].sync_ms = 6000,
            _ => group.members[secondary].disk.0.borrow_mut().is_store_stuck = true,
        }
        group.run(5000);
        let fallen_behind = |group: &Group| [primary, secondary, other].map(|it| group.status(it).fallen_behind);
        assert_eq!(fallen_behind(&group), [false, true, false], "{fault}");
        assert!(group.status(secondary).waiting_for.is_some());
        group.members[secondary].disk.0.borrow_mut().is_store_stuck = false;
        crate::chaos::repair(&mut group);
        group.run(3000);
        assert_eq!(fallen_behind(&group), [false; 3], "{fault}");

        // An election leaves nobody behind.
        group.crash(primary);
        for _ in 0..500 {
            group.run(10);
            assert!(!group.status(secondary).fallen_behind && !group.status(other).fallen_behind);
        }
    }
}

#[test]
fn a_long_election_timeout_does_not_keep_a_lone_secondary_ready() {
    let mut group = Group::new(1, |config| config.election_timeout = std::time::Duration::from_secs(3));
    let [primary, secondary, other] = group.roles();
    group.crash(primary);
    group.crash(other);
    group.run(3200);
    assert!(group.status(secondary).fallen_behind);
}

/// The secondaries begin to time each other only once the primary has been late for a while, and so miss most of a short spell.
#[test]
fn a_spell_of_lateness_that_all_share_moves_no_primary() {
    for spell_ms in (600..3000).step_by(200) {
        let mut group = busy_group(7);
        let term = group.status(0).term;
        group.members.iter_mut().for_each(|member| member.delay_ms = 40);
        group.run(spell_ms);
        group.members.iter_mut().for_each(|member| member.delay_ms = 0);
        group.run(15_000);
        assert_eq!(group.status(0).term, term, "a spell of {spell_ms} ms");
    }
}

/// Now and then the secondaries are prompt for a while, by chance.
#[test]
fn members_that_are_all_as_often_late_move_no_primary() {
    for (seed, chance) in [(0, 0.05), (1, 0.1), (2, 0.15), (3, 0.25)] {
        let mut group = busy_group(seed);
        let term = group.status(0).term;
        group.write_every_ms = None;
        for _ in 0..6000 {
            for member in &mut group.members {
                member.paused = group.random.random_bool(chance);
            }
            group.run(90);
            group.members.iter_mut().for_each(|member| member.paused = false);
            group.run(7);
        }
        assert_eq!(group.status(0).term.0 - term.0, 0, "handovers in ten minutes, at a chance of {chance}");
    }
}

#[test]
fn secondaries_that_excuse_their_own_lateness_do_not_put_it_on_the_primary() {
    let mut group = busy_group(8);
    let [primary, secondaries @ ..] = group.roles();
    secondaries.into_iter().for_each(|secondary| group.replica(secondary).set_processor_use(BUSY));
    group.write_every_ms = None;
    for _ in 0..100 {
        secondaries.into_iter().for_each(|secondary| group.members[secondary].paused = true);
        group.run(200);
        secondaries.into_iter().for_each(|secondary| group.members[secondary].paused = false);
        group.run(5);
    }
    assert_eq!(group.status(primary).counters.handovers, 0);
}

/// Whoever leads is late, and hears late of its syncs. The figures are from a core that was shared with busy loops.
#[test]
fn a_starved_primary_stays_only_if_its_secondaries_machines_are_as_crowded() {
    for (secondaries_wait_us, stays) in [([6000, 8000], true), ([6000, 50], false), ([50, 50], false)] {
        let mut group = busy_group(9);
        let [old, secondaries @ ..] = group.roles();
        let starved = ProcessorUse { running: 0.01, queued: 0.95, wait: Duration::from_millis(40) };
        group.replica(old).set_processor_use(starved);
        for (secondary, wait) in secondaries.into_iter().zip(secondaries_wait_us.map(Duration::from_micros)) {
            group.replica(secondary).set_processor_use(ProcessorUse {
                running: 0.002,
                queued: 35.0 * wait.as_secs_f64(),
                wait,
            });
        }
        for _ in 0..200 {
            group.members[old].paused = true;
            group.run(120);
            group.members[old].paused = false;
            group.run(5);
        }
        assert_eq!(group.primary() == Some(old), stays, "{secondaries_wait_us:?}");
    }
}

/// The figures are from two cores that were shared with busy loops, while the primary ran costly writes.
#[test]
fn a_primary_that_is_full_of_work_stays_only_if_its_secondaries_machines_are_as_crowded() {
    for (secondaries_wait_us, stays) in [(700, true), (50, false)] {
        let mut group = busy_group(9);
        let [old, secondaries @ ..] = group.roles();
        let full = ProcessorUse { running: 0.3, queued: 0.67, wait: Duration::from_millis(3) };
        group.replica(old).set_processor_use(full);
        let idle = ProcessorUse { running: 0.01, queued: 0.03, wait: Duration::from_micros(secondaries_wait_us) };
        secondaries.into_iter().for_each(|secondary| group.replica(secondary).set_processor_use(idle));
        for _ in 0..100 {
            group.members[old].paused = true;
            group.run(300);
            group.members[old].paused = false;
            group.run(5);
        }
        assert_eq!(group.primary() == Some(old), stays, "{secondaries_wait_us}");
    }
}

#[test]
fn secondaries_are_uncrowded_only_if_all_that_answer_are() {
    let mut group = busy_group(9);
    let [primary, first, second] = group.roles();
    let waiting = |us| ProcessorUse { wait: Duration::from_micros(us), ..ProcessorUse::default() };
    group.replica(first).set_processor_use(waiting(100));
    for (wait_us, is_paused, are_uncrowded) in [(100, false, true), (3000, false, false), (3000, true, true)] {
        group.replica(second).set_processor_use(waiting(wait_us));
        group.members[second].paused = is_paused;
        group.run(1000);
        assert_eq!(group.replica(primary).has_uncrowded_secondaries(), are_uncrowded, "{wait_us}, {is_paused}");
        assert!(!group.replica(first).has_uncrowded_secondaries(), "it does not lead");
    }
}

#[test]
fn having_been_busy_or_crowded_does_not_excuse_a_primary_that_is_then_stopped() {
    let mut group = busy_group(4);
    let [old, ..] = group.roles();
    group.replica(old).set_processor_use(BUSY);
    group.run(1000);
    group.replica(old).set_processor_use(ProcessorUse::default());
    group.write_every_ms = None;
    for _ in 0..30 {
        group.members[old].paused = true;
        group.run(120);
        group.members[old].paused = false;
        group.run(5);
    }
    assert_ne!(group.primary(), Some(old));
}

/// All three are on machines that are somewhat crowded, so that the primary's timers often run a little late.
#[test]
fn crowding_excuses_no_more_lateness_than_it_explains() {
    for (sync_ms, delay_ms, stays) in [(0, 0, true), (300, 0, false), (0, 100, false)] {
        let mut group = busy_group(9);
        let [old, secondaries @ ..] = group.roles();
        let crowded = ProcessorUse { running: 0.1, queued: 0.3, wait: Duration::from_millis(2) };
        group.replica(old).set_processor_use(crowded);
        for secondary in secondaries {
            group.replica(secondary).set_processor_use(ProcessorUse {
                running: 0.02,
                queued: 0.03,
                wait: crowded.wait / 4,
            });
        }
        (group.members[old].sync_ms, group.members[old].delay_ms) = (sync_ms, delay_ms);
        for _ in 0..100 {
            group.members[old].paused = true;
            group.run(30);
            group.members[old].paused = false;
            group.run(10);
        }
        assert_eq!(group.primary() == Some(old), stays, "syncs of {sync_ms} ms, and a delay of {delay_ms}");
    }
}

#[test]
fn a_step_down_waits_for_a_secondary_that_is_not_on_an_emptied_machine() {
    for pause_ms in [350, 800] {
        let mut group = busy_group(1);
        let [primary, emptied, other] = group.roles();
        group.replica(emptied).set_emptied(true);
        group.run(500);
        group.replica(primary).ask_to_step_down();
        assert!(group.replica(primary).poll_request_to_give_way());
        // It falters while the primary drains.
        group.members[other].paused = true;
        group.run(pause_ms);
        for successor in [None, Some(MemberId(emptied as u64 + 1))] {
            group.replica(primary).give_way(successor);
        }
        group.members[other].paused = false;
        group.run(2000);
        assert_ne!(group.primary(), Some(emptied));
        group.replica(primary).give_way(None);
        group.run(2000);
        assert_eq!(group.primary(), Some(other));
    }
}

#[test]
fn an_emptied_machine_relieves_a_primary_that_must_go_but_not_one_that_is_slow() {
    let mut group = busy_group(1);
    let [primary, secondaries @ ..] = group.roles();
    secondaries.into_iter().for_each(|secondary| group.replica(secondary).set_emptied(true));
    group.run(500);
    group.members[primary].sync_ms = 100;
    group.run(20_000);
    assert_eq!(group.primary(), Some(primary));
    group.members[primary].sync_ms = 60_000;
    group.run(10_000);
    assert!(secondaries.contains(&group.primary().unwrap()));
}

/// Its timer is then never late, and each echo returns within the burst that asked for it.
#[test]
fn a_primary_that_stalls_in_step_with_its_heartbeat_hands_over() {
    for stall_ms in [145, 160, 180] {
        let mut group = busy_group(4);
        let [old, ..] = group.roles();
        group.write_every_ms = None;
        for _ in 0..30 {
            group.members[old].paused = true;
            group.run(stall_ms);
            group.members[old].paused = false;
            group.run(5);
        }
        assert_ne!(group.primary(), Some(old), "stalls of {stall_ms} ms");
    }
}

#[test]
fn a_newcomer_that_is_dead_or_slow_keeps_no_slow_primary_in_the_lead() {
    for is_dead in [true, false] {
        let mut group = crate::five::with_five_places(busy_group(1));
        group.start(3);
        group.run(3000);
        let [old, ..] = group.roles();
        group.members[3].delay_ms = 75;
        if is_dead {
            group.crash(3);
        }
        group.run(3000);
        group.members[old].delay_ms = 75;
        group.run(4000);
        assert!(group.primary().is_some_and(|new| new != old), "dead: {is_dead}");
    }
}
