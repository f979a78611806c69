//! The order of the router's handles, which ARCHITECTURE.md describes.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use waybill_layers::Layers;

const ORDER: &[&str] = &[
    "error",
    "config",
    "stats",
    "handle",
    "runtime",
    "routing",
    "commit",
    "transaction",
    "replays",
    "changes",
    "read",
    "write",
    "operation",
    "ddl",
    "reshape",
    "access",
    "admin",
    "commands",
    "state",
    "router",
    "worker",
];

const OWNERS: &[(&str, &str)] = &[
    ("Runtime", "runtime/"),
    ("Routing", "routing/"),
    ("Recovery", "commit/recovery/"),
    ("Coordinator", "commit/"),
    ("Transactions", "transaction/"),
    ("Replays", "replays/"),
    ("Changes", "changes/"),
    ("Reads", "read/"),
    ("Writes", "write/"),
    ("Operations", "operation/"),
    ("Ddl", "ddl/"),
    ("Balancer", "reshape/"),
    ("Access", "access/"),
    ("Admin", "admin/"),
    ("DdlCommand", "ddl/"),
    ("BalancerCommand", "reshape/"),
    ("AccessCommand", "access/"),
    ("AdminCommand", "admin/"),
    ("Router", "router.rs"),
    ("Worker", "worker.rs"),
];

/// The start of a breach's file, and the end of what is said of it.
const ALLOWED: &[(&str, &str)] = &[
    // `Operation` has its methods in all three of these folders.
    ("read/", "`crate::operation`, which is not before it"),
    ("read/scan/locking.rs", "`crate::write`, which is not before it"),
    ("write/", "`crate::operation`, which is not before it"),
    // The one core holds every folder's state, and the router that it belongs to.
    ("runtime/mod.rs", "`crate::state`, which is not before it"),
    ("state.rs", "`crate::router`, which is not before it"),
    ("router.rs", "`crate::worker`, which is not before it"),
    // The traits by which a handle calls a later one: `CatalogAccess`, `LossRecords`, `Repair` and `CloseCursor`.
    ("operation/catalog.rs", "`impl Routing`, which belongs in routing/"),
    ("commit/recovery/loss_watermarks.rs", "`impl Routing`, which belongs in routing/"),
    ("ddl/repair.rs", "`impl Routing`, which belongs in routing/"),
    ("read/cursor.rs", "`impl Transactions`, which belongs in transaction/"),
];

/// Each file that calls into `Recovery`, and what it calls. Whoever changes such a file must understand losses, so let this list shrink:
/// put new work that follows a loss behind one of these calls.
const CALLS_INTO_RECOVERY: &[(&str, &[&str])] = &[
    ("admin/bulletin.rs", &["time_before"]),
    ("admin/outcome_changes.rs", &["list_loss_watermarks"]),
    (
        "admin/outcomes.rs",
        &[
            "forget_ids_before_loss",
            "give_up_forgotten_groups",
            "list_loss_watermarks",
            "may_lack_old_numbers",
            "refresh_loss_watermarks",
        ],
    ),
    ("commit/claims/claim.rs", &["check_claim", "epoch", "note_refused", "witness_write"]),
    ("commit/claims/round.rs", &["may_be_blind"]),
    ("commit/mod.rs", &["review_losses"]),
    ("commit/settle.rs", &["confirm_refusal", "overrule_successors", "settle_in_doubt_after_loss"]),
    ("commit/status.rs", &["check_outcome_known"]),
    ("ddl/groups.rs", &["make_groups_known", "note_that_all_routers_register", "write_off_votes_of"]),
    ("ddl/migration/carry.rs", &["pass_on_held_attempts"]),
    ("ddl/version.rs", &["note_that_untold_groups_are_listed"]),
    ("operation/begin.rs", &["check_sent_since_loss", "make_safe"]),
    ("operation/catch_up.rs", &["epoch"]),
    ("operation/epoch.rs", &["epoch", "has_epoch_ended", "make_safe"]),
    ("operation/loss_guard.rs", &["may_precede_loss"]),
    ("operation/mod.rs", &["epoch", "should_hang_up_on"]),
    ("operation/route.rs", &["epoch"]),
    ("read/keepalive.rs", &["time_before"]),
    ("read/scan.rs", &["note_catalog_time"]),
    ("replays/erasure.rs", &["may_be_transaction_before_loss", "may_precede_loss"]),
    ("replays/put_back.rs", &["may_be_transaction_before_loss", "may_have_run_unseen", "refresh_loss_watermarks"]),
    (
        "transaction/aborts.rs",
        &["has_epoch_ended", "is_any_group_usurped", "note_ended", "note_refused", "take_own_anchored"],
    ),
    ("transaction/claim.rs", &["distrusts_anchor", "epoch", "witness_commit"]),
    ("transaction/commit.rs", &["before_prepare", "confirm_refusal", "overrule_successors"]),
    ("transaction/finish.rs", &["has_epoch_ended"]),
    ("transaction/look.rs", &["has_epoch_ended", "is_beyond_doubt", "may_precede_loss"]),
    ("transaction/state.rs", &["epoch"]),
    ("worker.rs", &["hear_of_epoch", "resume_reports"]),
    ("write/after_loss.rs", &["add_old_numbers", "may_precede_loss"]),
    ("write/current.rs", &["has_epoch_ended"]),
];

fn source() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/src"))
}

/// Each file's path within `src`, and its text.
fn files() -> Vec<(String, String)> {
    let (mut files, mut paths) = (Vec::new(), vec![source().to_owned()]);
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            let name = path.strip_prefix(source()).unwrap().to_string_lossy().into_owned();
            files.push((name, fs::read_to_string(path).unwrap()));
        }
    }
    files
}

#[test]
fn each_folder_knows_only_those_before_it() {
    let breaches = Layers { source: source(), order: ORDER, owners: OWNERS }.breaches();
    let allows = |(file, end): &(&str, &str), breach: &str| breach.starts_with(file) && breach.ends_with(end);
    let refused = Vec::from_iter(breaches.iter().filter(|breach| !ALLOWED.iter().any(|it| allows(it, breach))));
    assert!(refused.is_empty(), "{refused:#?}");
    let unused = Vec::from_iter(ALLOWED.iter().filter(|it| !breaches.iter().any(|breach| allows(it, breach))));
    assert!(unused.is_empty(), "no longer needed: {unused:#?}");
}

/// The core leads to the `Router`, and so to everything. The driver leads to the links.
#[test]
fn no_folder_goes_round_its_handle() {
    let users_of = |word: &str| {
        let mut users = Vec::from_iter(files().into_iter().filter(|(_, text)| text.contains(word)).map(|it| it.0));
        users.sort();
        users
    };
    assert_eq!(users_of(".core()"), ["handle.rs", "operation/mod.rs", "worker.rs"]);
    assert_eq!(users_of("Driver("), ["worker.rs"]);
}

/// Each later folder keeps its commands on a type of its own, which a file must import and so cannot call out of order.
#[test]
fn no_administrative_folder_extends_an_operation() {
    let may_extend = |file: &str| ["read/", "write/", "operation/"].iter().any(|folder| file.starts_with(folder));
    let breaches = Layers { source: source(), order: ORDER, owners: &[("Operation", "commands.rs")] }.breaches();
    let extenders = breaches.iter().filter_map(|breach| Some(breach.split_once(" has an `impl Operation`")?.0));
    // That one file implements `WriteResults`, by which a pipeline's `$out` or `$merge` reaches `Ddl`.
    assert_eq!(Vec::from_iter(extenders.filter(|file| !may_extend(file))), ["ddl/repair.rs"]);
    for (file, text) in files() {
        assert!(may_extend(&file) || file == "commands.rs" || !text.contains("impl Operation {"), "{file}");
        // These need no import, and so are only for other crates.
        for accessor in [".ddl()", ".balancer()", ".access()", ".admin()"] {
            assert!(!text.contains(accessor), "{file} calls {accessor}");
        }
        assert!(!text.contains("Target = Operation;"), "{file} derefs to an operation");
    }
}

#[test]
fn every_call_into_recovery_is_listed() {
    let (inside, outside): (Vec<_>, Vec<_>) = files().into_iter().partition(|it| it.0.starts_with("commit/recovery/"));
    let mut calls = BTreeSet::new();
    for (file, text) in &outside {
        assert!(!text.contains("Recovery::of(") || file == "commit/mod.rs", "{file} makes a handle of its own");
        for rest in text.split(".recovery()").skip(1) {
            let call = rest.trim_start().strip_prefix('.').unwrap_or_else(|| panic!("{file} keeps the handle"));
            calls.insert((file.as_str(), call.split('(').next().unwrap()));
        }
    }
    let listed = CALLS_INTO_RECOVERY.iter().flat_map(|&(file, names)| names.iter().map(move |&name| (file, name)));
    let listed = BTreeSet::from_iter(listed);
    assert!(calls.is_subset(&listed), "not listed: {:#?}", &calls - &listed);
    assert!(listed.is_subset(&calls), "no longer needed: {:#?}", &listed - &calls);
    // In the other direction, an acceptance must read where the claim replicas are.
    let callers = inside.iter().flat_map(|(file, text)| text.matches("Coordinator::of(").map(move |_| file));
    assert_eq!(Vec::from_iter(callers), ["commit/recovery/loss_watermarks.rs"]);
}
