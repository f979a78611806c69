//! Faults drawn from a seed. `SEEDS=first..end` runs other seeds.

use std::any::Any;
use std::ops::Range;

use rand::Rng;
use waybill_protocol::{MemberId, Rule};
use waybill_replica::State;
use waybill_storage::StoreError;

use crate::disk::Image;
use crate::harness::{ALL, Group};

#[test]
fn no_committed_write_is_lost_and_the_group_recovers() {
    for_each_seed(run);
}

pub(crate) fn seeds_or(usual: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return usual };
    let (first, end) = seeds.split_once("..").expect("SEEDS is first..end");
    first.parse().unwrap()..end.parse().unwrap()
}

pub(crate) fn for_each_seed(run: fn(u64)) {
    for seed in seeds_or(0..40) {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed}");
    }
}

#[test]
fn seeds_that_once_failed() {
    [52, 942, 1331, 1568, 2012, 2272, 2629, 3173, 3410, 3528, 4080, 4577, 5252, 5584, 9104, 10181]
        .into_iter()
        .for_each(run);
}

#[test]
fn acknowledging_before_the_sync_is_caught() {
    Rule::switch_off(Some(Rule::SyncBeforeAcknowledging));
    assert!(loses_writes(run));
}

pub(crate) fn loses_writes(run: fn(u64)) -> bool {
    // A stall would not show that the checks notice a loss.
    let is_loss =
        |panic: Box<dyn Any + Send>| panic.downcast_ref::<&str>().is_some_and(|it| it.contains("lost writes"));
    (0..200).any(|seed| std::panic::catch_unwind(|| run(seed)).is_err_and(is_loss))
}

pub(crate) fn busy_group(seed: u64) -> Group {
    let mut group = Group::new(seed, |config| {
        if seed.is_multiple_of(2) {
            crate::resync::tiny(config);
        }
    });
    group.noise = [0.0, 0.01, 0.1][seed as usize % 3];
    group.write_every_ms = Some(group.random.random_range(2..30));
    group
}

fn run(seed: u64) {
    let mut group = busy_group(seed);
    let mut copies: [Image; 3] = Default::default();
    // The member whose disk was last lost, until it has caught up.
    let mut lost = None;
    for _ in 0..60 {
        let running = |group: &Group, member: usize| group.members[member].replica.is_some();
        lost.take_if(|member| running(&group, *member) && group.status(*member).state != State::Recovering);
        let any = group.random.random_range(0..3);
        let member = group.primary().filter(|_| group.random.random_bool(0.4)).unwrap_or(any);
        let now = group.now();
        match group.random.random_range(0..16) {
            0 => group.crash(member),
            1 => group.lose_power(member),
            2 => ALL.into_iter().for_each(|member| group.lose_power(member)),
            3 => group.isolate(member),
            4 => group.cut[member][any] = true,
            5 => group.members[member].paused = true,
            6 => group.members[member].sync_ms = group.random.random_range(0..300),
            7 => copies[member] = group.members[member].disk.0.borrow().clone(),
            8 if running(&group, member) => group.replica(member).handle_peer_lost(now, MemberId(any as u64 + 1)),
            9 => group.members[member].disk.0.borrow_mut().full = true,
            10 | 11 if lost.is_none_or(|lost| lost == member) && running(&group, member) => {
                lost = Some(member);
                lose_disk(&mut group, member, &copies[member]);
            }
            _ => repair(&mut group),
        }
        let ms = [3, 30, 300, 3000][group.random.random_range(0..4)];
        let ms = group.random.random_range(0..ms);
        group.run(ms);
    }
    recover(&mut group);
    assert!(group.confirmed_reads > 0 || group.history.is_empty());
}

pub(crate) fn lose_disk(group: &mut Group, member: usize, copy: &Image) {
    let how = group.random.random_range(0..5);
    if how == 0 {
        group.members[member].disk.0.borrow_mut().is_said_damaged = true;
        return group.replica(member).handle_store_error(StoreError::Damaged("a block".into()));
    }
    if how > 1 {
        if group.random.random() { group.crash(member) } else { group.lose_power(member) }
    }
    let mut image = group.members[member].disk.0.borrow_mut();
    match how {
        2 => *image = Image::default(),
        3 => *image = Image { store: copy.flushed.clone(), checkpoint: None, ..copy.clone() },
        _ => {
            for file in image.log.values_mut().filter(|file| !file.is_empty()) {
                let place = group.random.random_range(0..file.len());
                file[place] ^= u8::from(group.random.random_bool(0.5));
            }
        }
    }
    drop(image);
    // Damage under a running member lies hidden, so it is brought to light before another disk is touched.
    if how == 1 {
        group.run(500);
        group.crash(member);
    }
}

/// With every fault ended, the group serves and all three catch up.
pub(crate) fn recover(group: &mut Group) {
    repair(group);
    group.noise = 0.0;
    group.write(20);
    group.write_every_ms = None;
    group.settle();
}

pub(crate) fn repair(group: &mut Group) {
    group.heal();
    for index in 0..group.members.len() {
        let member = &mut group.members[index];
        (member.paused, member.sync_ms, member.disk.0.borrow_mut().full) = (false, 0, false);
        if member.replica.is_none() {
            group.start(index);
        }
    }
}
