//! A deterministic simulator: the server's own cores, on a simulated network, disks and clocks.
//!
//! A seed chooses the cluster's shape and settings, a workload and its faults. Clients speak MongoDB's wire protocol
//! and record what they are told; the record is checked against the promises, and so is the cluster's inside. Scripts
//! tell single stories on the same world. *Scripts explain; seeds discover.*
//!
//! ```text
//! cargo run -p waybill-sim --release -- --seeds 0..100000
//! cargo run -p waybill-sim --release -- --seeds 1000000000..1000100000  # shared counters; see `counters`
//! cargo run -p waybill-sim --release -- --seeds 600000000..600100000    # moves, added and removed groups
//! cargo run -p waybill-sim --release -- --seeds 1600000000..1600100000  # shared counters that move
//! cargo run -p waybill-sim --release -- --seeds 400000000..400100000    # global indexes
//! cargo run -p waybill-sim --release -- --seeds 200000000..200100000    # joins, `$out` and expiry
//! cargo run -p waybill-sim --release -- --seeds 2000000000..2000100000  # snapshots that move; see `scenes`
//! cargo run -p waybill-sim --release -- --seeds 800000000..800100000    # renames, and other changes to collections
//! cargo run -p waybill-sim --release -- --seeds 100000000..100100000    # one ID through several routers
//! cargo run -p waybill-sim --release -- --seeds 70000000..70100000      # rolling upgrades
//! cargo run -p waybill-sim --release -- --seeds 10000000000..10000100000  # each request ends; see `patience`
//! cargo run -p waybill-sim --release -- --seeds 1000000000000..1000000100000  # change streams; see `watchers`
//! cargo run -p waybill-sim --release -- --seeds 10000000000000..10000000100000  # reads on secondaries
//! cargo run -p waybill-sim --release -- --seed 42 --trace
//! cargo run -p waybill-sim --release -- --busy-item 189,378             # latencies; see `busy_item`
//! ```
//!
//! Left out, and covered by tests on real processes: sockets, threads that run at the same instant, and RocksDB.

mod agenda;
#[cfg(test)]
mod backlog;
mod batch;
mod busy_item;
#[cfg(test)]
mod bystanders;
mod check;
mod client;
mod clock;
mod counters;
mod coverage;
mod dice;
mod disk;
#[cfg(test)]
mod fast_clock;
mod faults;
mod history;
#[cfg(test)]
mod key_zones;
#[cfg(test)]
mod losses;
#[cfg(test)]
mod many_groups;
mod model;
mod network;
mod patience;
mod reshape;
mod run;
mod scenes;
mod script;
mod shape;
#[cfg(test)]
mod slow_machine;
#[cfg(test)]
mod spanning;
mod testbed;
mod twin;
mod upgrade;
mod violation;
mod watchers;
mod workload;
mod world;

pub use batch::{Batch, run_batch};
pub use busy_item::{BusyItem, Zones};
pub use counters::{COUNTER_SEEDS, HASTY_COUNTER_SEEDS, MOVING_COUNTER_SEEDS, TYING_COUNTER_SEEDS};
pub use coverage::{Coverage, Path};
pub use patience::{CALM_SEEDS, PATIENT_SEEDS};
pub use run::{
    BACKUP_SEEDS, CROWDED_SEEDS, FIVE_SEEDS, GLOBAL_INDEX_SEEDS, GREY_SEEDS, HEIR_SEEDS, MANIFEST_SEEDS,
    MEMBERSHIP_SEEDS, PIPELINE_SEEDS, REFINED_SEEDS, RESHAPE_SEEDS, Report, SILENT_SEEDS, STOCKTAKE_SEEDS, STRAY_SEEDS,
    UPGRADE_SEEDS, YARD_SEEDS, run,
};
pub use scenes::SCENE_SEEDS;
pub use script::Script;
pub use testbed::{Channel, Forger, Testbed};
pub use twin::{DATED_SEEDS, SECONDARY_SEEDS, WATCHED_SEEDS};
pub use violation::{Promise, Violation};
