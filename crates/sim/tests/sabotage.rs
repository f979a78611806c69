//! Shows that the simulator can fail: with any one rule switched off, a script or a seed notices.
//!
//! `WAYBILL_RULES=Ceiling,KeepOutcome` tries only those.

use waybill_protocol::Rule;
use waybill_sim::{
    COUNTER_SEEDS, CROWDED_SEEDS, GLOBAL_INDEX_SEEDS, HEIR_SEEDS, MANIFEST_SEEDS, MEMBERSHIP_SEEDS, PIPELINE_SEEDS,
    Promise, RESHAPE_SEEDS, SECONDARY_SEEDS, STOCKTAKE_SEEDS, STRAY_SEEDS, Script, UPGRADE_SEEDS, WATCHED_SEEDS, run,
};

/// A rule that seeds catch only once in many hundreds needs a script, or chance would fail this test.
const SEEDS_MAX: u64 = 3000;
const SEEDS_AT_ONCE: u64 = 10;

#[test]
fn switching_off_any_rule_is_caught() {
    let chosen = std::env::var("WAYBILL_RULES").ok();
    let is_chosen =
        |rule: &&Rule| chosen.as_ref().is_none_or(|it| it.split(',').any(|name| name == format!("{rule:?}")));
    let rules = std::sync::Mutex::new(Rule::ALL.iter().filter(is_chosen));
    let next = || rules.lock().unwrap().next();
    let search = || Vec::from_iter(std::iter::from_fn(next).map(|&rule| (rule, catch(rule))));
    let at_once = std::thread::available_parallelism().unwrap().get().div_ceil(SEEDS_AT_ONCE as usize / 2);
    let verdicts: Vec<_> = std::thread::scope(|scope| {
        let searches = Vec::from_iter((0..at_once).map(|_| scope.spawn(search)));
        searches.into_iter().flat_map(|search| search.join().unwrap()).collect()
    });
    for (rule, verdict) in &verdicts {
        println!("{rule:?}: {}", verdict.as_deref().unwrap_or("NOT CAUGHT"));
    }
    assert!(!verdicts.is_empty() && verdicts.iter().all(|(_, verdict)| verdict.is_some()));
}

fn catch(rule: Rule) -> Option<String> {
    Rule::switch_off(Some(rule));
    let script = match rule {
        Rule::ConfirmLeadership => "deposed_primary",
        Rule::ConfirmPages => return catch_by_answer("deposed_primary", |pallet| pallet == "oslo"),
        Rule::ConfirmIndexShard => "deposed_keeper",
        Rule::AbortForNewGeneration | Rule::ReadyFromFill => "new_generation",
        Rule::RetireBeforeRemoval => "retiring_generation",
        Rule::InheritLocks => "inherited_prepare",
        Rule::FreshAboveDecided => "fresh_after_decision",
        Rule::RestartGate => "restart_gate",
        Rule::ResendMigrationBatch => return catch_by_answer("lost_parcel", |count| count.parse::<u32>().is_ok()),
        Rule::Ceiling => return catch_by_answer("read_before_failover", |invoice| invoice == "sent"),
        Rule::ConfirmLocks => {
            return catch_by_answer("deposed_primary_in_a_transaction", |pallet| pallet == "was oslo");
        }
        Rule::ConfirmByPresentSecondary => {
            let catch = |script| catch_by_answer_at_some_start(rule, script, |pallet| pallet == "was oslo");
            return catch("replaced_secondary").and(catch("secondary_under_a_reused_name"));
        }
        Rule::CheckReadsAreCurrent => return catch_by_answer("late_read", |invoice| invoice == "absent"),
        Rule::CheckMissesAreCurrent => {
            return catch_by_answer("late_miss", |invoice| invoice == "ok" || invoice.ends_with("absent"));
        }
        Rule::CheckLockedAreAll => return catch_by_answer("late_locking_read", |invoice| invoice == "absent"),
        Rule::HonourLeases => return catch_by_answer("wounded_leaseholder", |invoice| invoice == "sent"),
        Rule::SpareShares
        | Rule::EscrowGuards
        | Rule::FollowEitherOutcome
        | Rule::PrepareAboveFollowed
        | Rule::ApplyAfterFollowed
        | Rule::PinReads
        | Rule::IncrementsInOrder => {
            return catch_by_seed(rule, COUNTER_SEEDS);
        }
        Rule::CheckAhead | Rule::CheckDeferred | Rule::ReadDeferred | Rule::DropStaleCopies => {
            return catch_by_seed(rule, COUNTER_SEEDS);
        }
        Rule::ShutOutPredecessor => return catch_by_seed(rule, MEMBERSHIP_SEEDS.start),
        Rule::CheckBuilds | Rule::ReplicateVersion | Rule::PassOnVersion => {
            return catch_by_seed(rule, UPGRADE_SEEDS.start);
        }
        Rule::FollowDocuments => return catch_by_seed(rule, STOCKTAKE_SEEDS.start),
        Rule::ChangeKeyInOrder => return catch_by_seed(rule, MANIFEST_SEEDS.start),
        Rule::LogChanges => return catch_by_seed(rule, CROWDED_SEEDS.start),
        Rule::CatchUp
        | Rule::DrainPrepared
        | Rule::CarryReceipts
        | Rule::HideOrphans
        | Rule::SplitOnlyCurrentLists
        | Rule::MoveConflicts
        | Rule::KeepLedger => return catch_by_seed(rule, RESHAPE_SEEDS.start),
        Rule::DemandPostings
        | Rule::ReplicatePosting
        | Rule::PostBeforeInserting
        | Rule::WriteAbovePosting
        | Rule::PrepareAbovePosting
        | Rule::AskEveryIndexShard
        | Rule::LookupRaisesClock
        | Rule::LookUpAgain
        | Rule::OwnersAtReadTime
        | Rule::CutOffPage
        | Rule::FillCutOffPage
        | Rule::HeedIrregular
        | Rule::FillBeforeReady => return catch_by_seed(rule, GLOBAL_INDEX_SEEDS.start),
        Rule::ClaimToStart | Rule::ClaimToCommit | Rule::PollAnchors | Rule::CarryClaims | Rule::CloseClaimReplicas => {
            return catch_by_seed(rule, STRAY_SEEDS.start);
        }
        Rule::CopyLeavingIndexShard => return catch_by_seed(rule, HEIR_SEEDS.start),
        Rule::AwaitReadIndex => {
            return catch_by_seed(rule, SECONDARY_SEEDS);
        }
        Rule::RetestExpiry => return catch_by_seed(rule, PIPELINE_SEEDS.start),
        Rule::ResolveRaisesClock | Rule::ResolveBelowPrepared | Rule::ReplicateChanges | Rule::ResolveAtOpening => {
            return catch_by_seed(rule, WATCHED_SEEDS);
        }
        Rule::MergeNewGroups | Rule::KeepChanges => return catch_by_seed(rule, WATCHED_SEEDS + STRAY_SEEDS.start),
        _ => return catch_by_seed(rule, 0),
    };
    let recorded = read(script);
    (replay(&recorded) != Some(recorded)).then(|| format!("the script {script}"))
}

fn catch_by_answer(script: &str, is_wrong: fn(&str) -> bool) -> Option<String> {
    wrong_answer(&read(script), is_wrong).map(|line| format!("the script {script}, at `{line}`"))
}

/// For a story that the random order of messages spoils about half the time. As with seeds, the run must pass with the rule on.
fn catch_by_answer_at_some_start(rule: Rule, script: &str, is_wrong: fn(&str) -> bool) -> Option<String> {
    let mut stories = (30..50).map(|seconds| read(script).replacen("wait 30s", &format!("wait {seconds}s"), 1));
    let (line, story) = stories.find_map(|story| Some((wrong_answer(&story, is_wrong)?, story)))?;
    Rule::switch_off(None);
    assert_eq!(replay(&story), Some(story), "{script} fails even with {rule:?} on");
    Rule::switch_off(Some(rule));
    Some(format!("the script {script}, at `{line}`"))
}

/// The script must go as recorded until it gets one. A stall or an error is no catch.
fn wrong_answer(recorded: &str, is_wrong: fn(&str) -> bool) -> Option<String> {
    let replayed = replay(recorded)?;
    let (_, line) = recorded.lines().zip(replayed.lines()).find(|(before, now)| before != now)?;
    is_wrong(line.split_once(": ")?.1).then(|| line.to_owned())
}

fn read(script: &str) -> String {
    std::fs::read_to_string(format!("tests/scripts/{script}")).unwrap()
}

fn replay(recorded: &str) -> Option<String> {
    std::panic::catch_unwind(|| goldenscript::generate(&mut Script::default(), recorded).ok()).ok().flatten()
}

/// Only a wrong answer counts, not a stall, and only from a seed that passes with the rule on.
fn catch_by_seed(rule: Rule, first: u64) -> Option<String> {
    let mut failures =
        (first..first + SEEDS_MAX).step_by(SEEDS_AT_ONCE as usize).flat_map(|from| failures_from(rule, from));
    let (seed, promise) = failures.find(|(_, promise)| *promise != Promise::Progress)?;
    Rule::switch_off(None);
    assert!(run(seed, false).is_ok(), "seed {seed} fails even with {rule:?} on");
    Some(format!("seed {seed}, which breaks {promise:?}"))
}

/// In the order of their seeds.
fn failures_from(rule: Rule, from: u64) -> Vec<(u64, Promise)> {
    let run_without = move |seed| {
        Rule::switch_off(Some(rule));
        Some((seed, run(seed, false).err()?.promise))
    };
    std::thread::scope(|scope| {
        let runs: Vec<_> = (from..from + SEEDS_AT_ONCE).map(|seed| scope.spawn(move || run_without(seed))).collect();
        runs.into_iter().filter_map(|run| run.join().unwrap()).collect()
    })
}
