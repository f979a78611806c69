//! The load generator and its audit, for any MongoDB-compatible server.
//!
//! It shares no code with Waybill but SCRAM, so that a misreading of the protocol on one side is not repeated on the
//! other, and it treats every server alike. `job` makes the requests, through `waybill_client`; `check` and `ledger` judge each answer;
//! `audit` judges the data afterwards; `worker`, `schedule` and `record` pace and time it all.
//! Several generators can share one job: `part` divides it, and `team` adds up what they found.

mod args;
mod audit;
mod check;
#[cfg(test)]
mod checker_tests;
mod cpu;
mod failure;
mod job;
mod ledger;
mod part;
mod progress;
mod record;
mod report;
mod run;
mod schedule;
mod silence;
mod team;
mod worker;

pub use args::{Args, Workload};
pub use audit::Audit;
pub use failure::{Violation, ViolationKind, Violations};
pub use part::Part;
pub use record::ErrorCount;
pub use report::{BurstReport, GroupReport, OperationReport, OutageReport, Report, SecondReport};

/// Runs the benchmark, with progress on standard error.
///
/// From then on, the process's first SIGINT or SIGTERM only ends the timed run early, and a second ends the process.
pub fn run(args: Args) -> anyhow::Result<Report> {
    run_observed(args, |_| {})
}

/// As [`run`], calling `observer` as each phase begins. It must return promptly.
pub fn run_observed(args: Args, mut observer: impl FnMut(Phase)) -> anyhow::Result<Report> {
    run::run(&args, &mut observer)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Loading,
    /// The data is loaded and the clock has started.
    Running,
    Auditing,
}
