//! The order of the crate's parts.

use std::path::Path;

use waybill_layers::Layers;

#[test]
fn each_part_knows_only_those_before_it_and_has_its_methods_at_home() {
    let layers = Layers {
        source: &Path::new(env!("CARGO_MANIFEST_DIR")).join("src"),
        order: &[
            "base",
            "admission",
            "env",
            "log",
            "data",
            "ledger",
            "txn",
            "schedule",
            "migration",
            "jobs",
            "serve",
            "shard",
            "salvage",
            "format_samples",
        ],
        owners: &[
            ("Env", "env/"),
            ("Log", "log/"),
            ("Data", "data/"),
            ("Ledger", "ledger/"),
            ("Transactions", "txn/"),
            ("Scheduler", "schedule/"),
            ("Migrations", "migration/"),
            ("Jobs", "jobs/"),
            ("Shard", "shard/mod.rs"),
        ],
    };
    let breaches = layers.breaches();
    assert!(breaches.is_empty(), "{}", breaches.join("\n"));
}
