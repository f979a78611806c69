//! The order of the router's handles, which ARCHITECTURE.md describes.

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
    "state",
    "router",
    "worker",
];

const OWNERS: &[(&str, &str)] = &[
    ("Runtime", "runtime/"),
    ("Routing", "routing/"),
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

/// The later folders give `Operation` methods too, which make their own handles. An import is not needed to call one.
#[test]
fn no_folder_calls_a_later_ones_commands() {
    let files = files();
    let place = |file: &str| ORDER.iter().position(|module| file.split(['/', '.']).next() == Some(module));
    let mut checked = 0;
    for (file, text) in files.iter().filter(|(file, _)| place(file) > place("operation")) {
        let blocks = text.split("\nimpl Operation {").skip(1).filter_map(|rest| rest.split("\n}").next());
        for signature in blocks.flat_map(str::lines).filter(|line| line.starts_with("    pub")) {
            let name = signature.split_once("fn ").unwrap().1.split(['(', '<']).next().unwrap();
            for (caller, text) in files.iter().filter(|(caller, _)| place(caller) < place(file)) {
                let has_self = text.contains("\nimpl Operation {");
                let calls_on = |receiver| text.contains(&format!("{receiver}.{name}("));
                assert!(!(calls_on("operation") || has_self && calls_on("self")), "{caller} calls {name}, of {file}");
            }
            checked += 1;
        }
    }
    assert!(checked > 30, "only {checked} methods were found");
}
