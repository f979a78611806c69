//! A modest batch of seeds, and every seed that has ever failed.

use std::num::NonZero;

use waybill_sim::{
    BACKUP_SEEDS, Batch, CALM_SEEDS, COUNTER_SEEDS, CROWDED_SEEDS, DATED_SEEDS, FIVE_SEEDS, GLOBAL_INDEX_SEEDS,
    GREY_SEEDS, HASTY_COUNTER_SEEDS, HEIR_SEEDS, MANIFEST_SEEDS, MEMBERSHIP_SEEDS, MOVING_COUNTER_SEEDS, PATIENT_SEEDS,
    PIPELINE_SEEDS, Path, REFINED_SEEDS, RESHAPE_SEEDS, SCENE_SEEDS, SECONDARY_SEEDS, SILENT_SEEDS, STOCKTAKE_SEEDS,
    STRAY_SEEDS, TYING_COUNTER_SEEDS, UPGRADE_SEEDS, WATCHED_SEEDS, YARD_SEEDS, run, run_batch,
};

fn passing(seeds: impl Iterator<Item = u64> + Send) -> Batch {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let batch =
        run_batch(seeds, NonZero::new(threads).unwrap(), |seed, violation| println!("seed {seed}: {violation}"));
    let failed: Vec<_> = batch.failures.iter().map(|(seed, _)| seed).collect();
    assert!(failed.is_empty(), "replay {failed:?} with `cargo run -p waybill-sim -- --trace --seed N`");
    batch
}

/// Only a cluster that changes its shape can take these.
const RESHAPING_PATHS: [Path; 13] = [
    Path::GroupRemoved,
    Path::ShardedWithData,
    Path::KeyRefined,
    Path::Spread,
    Path::ChangesResent,
    Path::MoveStepPutOff,
    Path::MoveResumed,
    Path::MovesAtOnce,
    Path::RangeHandedOver,
    Path::OrphanDeleted,
    Path::ReplacementAccepted,
    Path::ReplacementRefused,
    Path::PredecessorStopped,
];

const GLOBAL_INDEX_PATHS: [Path; 10] = [
    Path::Posted,
    Path::PostedToSecondIndexShard,
    Path::PostedToThirdIndexShard,
    Path::PostingDemanded,
    Path::LookedUp,
    Path::LookupRefused,
    Path::PageCutOff,
    Path::GenerationRebuilt,
    Path::PinChanged,
    Path::CountCompared,
];

const PIPELINE_PATHS: [Path; 6] = [
    Path::BackedUp,
    Path::Joined,
    Path::Replaced,
    Path::ReplacedUnanswered,
    Path::LeaseRenewed,
    Path::LeaseExpiredFirst,
];

const YARD_PATHS: [Path; 3] = [Path::Renamed, Path::RenameUnanswered, Path::BuildRefused];

const STRAY_PATHS: [Path; 3] = [Path::StrayCommitted, Path::SecondRunRefused, Path::ClaimReplicasMovedInPages];

const SECONDARY_PATHS: [Path; 3] = [Path::SecondaryPage, Path::SecondaryRefused, Path::SecondaryUnavailable];

fn assert_reached(batch: &Batch, paths: impl Iterator<Item = Path>) {
    let missed: Vec<_> = paths.filter(|&path| batch.coverage.times(path) == 0).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn a_batch_keeps_every_promise_and_takes_every_rare_path() {
    let counters = (COUNTER_SEEDS..COUNTER_SEEDS + 500).chain(TYING_COUNTER_SEEDS.take(80));
    let batch = passing((0..400).chain(counters).chain(HASTY_COUNTER_SEEDS.take(45)));
    let is_elsewhere = |path: &Path| {
        [&RESHAPING_PATHS[..], &GLOBAL_INDEX_PATHS, &PIPELINE_PATHS, &YARD_PATHS, &STRAY_PATHS, &SECONDARY_PATHS]
            .concat()
            .contains(path)
    };
    assert_reached(&batch, Path::ALL.iter().copied().filter(|path| !is_elsewhere(path)));
}

#[test]
fn so_does_a_batch_that_moves_ranges_and_replaces_members() {
    let moving = RESHAPE_SEEDS.take(120).chain(CROWDED_SEEDS.take(60)).chain(MOVING_COUNTER_SEEDS.take(40));
    let batch = passing(MEMBERSHIP_SEEDS.take(150).chain(moving).chain(REFINED_SEEDS.take(40)));
    assert_reached(&batch, RESHAPING_PATHS.into_iter());
}

#[test]
fn so_does_a_batch_with_groups_of_five() {
    assert_reached(&passing(FIVE_SEEDS.take(30)), [Path::PredecessorStopped].into_iter());
}

#[test]
fn so_does_a_batch_whose_members_are_neither_well_nor_dead() {
    assert_reached(&passing(GREY_SEEDS.take(100)), [Path::Relayed, Path::EarlySuspicion, Path::Handover].into_iter());
}

#[test]
fn a_write_to_many_reaches_each_document_once_wherever_it_goes() {
    passing(STOCKTAKE_SEEDS.take(60));
}

#[test]
fn an_ordered_batch_does_what_its_writes_would_one_by_one() {
    passing(MANIFEST_SEEDS.take(40));
}

#[test]
fn global_indexes_change_no_answer() {
    assert_reached(&passing(GLOBAL_INDEX_SEEDS.take(100).chain(HEIR_SEEDS.take(20))), GLOBAL_INDEX_PATHS.into_iter());
}

#[test]
fn joins_out_expiry_and_backups_keep_the_promises() {
    assert_reached(&passing(PIPELINE_SEEDS.take(60).chain(BACKUP_SEEDS.take(30))), PIPELINE_PATHS.into_iter());
}

#[test]
fn one_state_explains_all_that_a_transaction_is_told() {
    let paths = [Path::SnapshotAdvanced, Path::LockedWhenRead, Path::SharedIncrement, Path::Pinned];
    assert_reached(&passing(SCENE_SEEDS.take(100)), paths.into_iter());
}

#[test]
fn a_change_to_a_collection_takes_effect_once_or_not_at_all() {
    assert_reached(&passing(YARD_SEEDS.take(60)), YARD_PATHS.into_iter());
}

#[test]
fn an_id_has_one_fate_whichever_routers_hear_of_it() {
    assert_reached(
        &passing(STRAY_SEEDS.take(60)),
        STRAY_PATHS.into_iter().chain([Path::GroupAdded, Path::GroupRemoved]),
    );
}

#[test]
fn a_silent_clients_locks_go_with_nobody_asking() {
    passing(SILENT_SEEDS.take(40));
}

#[test]
fn each_request_ends_though_no_client_gives_up() {
    let workloads = [0, COUNTER_SEEDS, YARD_SEEDS.start, STRAY_SEEDS.start, RESHAPE_SEEDS.start, STOCKTAKE_SEEDS.start];
    let firsts = workloads.into_iter().flat_map(|first| [PATIENT_SEEDS + first, CALM_SEEDS + first]);
    passing(firsts.flat_map(|first| first..first + 10));
}

#[test]
fn a_write_that_waits_for_the_date_keeps_the_promises() {
    let counters = [COUNTER_SEEDS, HASTY_COUNTER_SEEDS.start, CALM_SEEDS + COUNTER_SEEDS];
    let others = [SCENE_SEEDS.start, RESHAPE_SEEDS.start, GLOBAL_INDEX_SEEDS.start, STOCKTAKE_SEEDS.start];
    passing(counters.into_iter().chain(others).flat_map(|first| (DATED_SEEDS + first..).take(6)));
}

#[test]
fn a_copy_that_is_kept_up_from_a_change_stream_equals_the_database() {
    let reshaping = [RESHAPE_SEEDS, STRAY_SEEDS, YARD_SEEDS, STOCKTAKE_SEEDS, PIPELINE_SEEDS].map(|seeds| seeds.start);
    let firsts = [0, COUNTER_SEEDS, TYING_COUNTER_SEEDS.start].into_iter().chain(reshaping);
    passing(firsts.flat_map(|first| (WATCHED_SEEDS + first..).take(8)));
}

#[test]
fn reads_on_secondaries_keep_the_promises() {
    let others = [RESHAPE_SEEDS, MEMBERSHIP_SEEDS, GREY_SEEDS, YARD_SEEDS, GLOBAL_INDEX_SEEDS, PIPELINE_SEEDS];
    let firsts = [0, COUNTER_SEEDS].into_iter().chain(others.map(|seeds| seeds.start));
    // A secondary refuses about one page in a thousand, and the pipelines' seeds read the most.
    let more = [(RESHAPE_SEEDS, 60), (PIPELINE_SEEDS, 32), (BACKUP_SEEDS, 10)];
    let more = more.into_iter().flat_map(|(seeds, count)| (SECONDARY_SEEDS + seeds.start..).skip(8).take(count));
    let batch = passing(firsts.flat_map(|first| (SECONDARY_SEEDS + first..).take(8)).chain(more));
    assert_reached(&batch, SECONDARY_PATHS.into_iter());
}

#[test]
fn an_upgrade_is_finalised_through_faults() {
    passing(UPGRADE_SEEDS.take(30).chain((WATCHED_SEEDS + UPGRADE_SEEDS.start..).take(8)));
}

#[test]
fn seeds_that_once_failed_pass() {
    let lines = include_str!("failed-seeds.txt").lines();
    let words = lines.flat_map(|line| line.split('#').next().unwrap().split_whitespace());
    passing(words.map(|word| word.parse().unwrap()));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in
        (0..10).chain(COUNTER_SEEDS..COUNTER_SEEDS + 3).chain(RESHAPE_SEEDS.take(3)).chain(GLOBAL_INDEX_SEEDS.take(2))
    {
        let elsewhere = std::thread::spawn(move || run(seed, false).unwrap());
        assert_eq!(run(seed, false).unwrap(), elsewhere.join().unwrap());
    }
    assert_ne!(run(0, false).unwrap().trace_hash, run(1, false).unwrap().trace_hash);
}
