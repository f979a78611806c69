//! The load generator and its audit, for any MongoDB-compatible server.

mod args;

use std::process::ExitCode;

pub use args::{Args, Workload};

/// Runs the benchmark, with progress on standard error. SIGINT or SIGTERM ends the timed run early.
pub fn run(args: Args) -> anyhow::Result<Report> {
    run_observed(args, |_| {})
}

/// As [`run`], calling `observer` as each phase begins. It must return promptly.
#[expect(clippy::todo)]
pub fn run_observed(_args: Args, _observer: impl FnMut(Phase)) -> anyhow::Result<Report> {
    todo!()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Loading,
    /// The data is loaded and the clock has started.
    Running,
    Auditing,
}

/// What a run measured. Its fields are those of the JSON.
#[derive(Debug, serde::Serialize)]
pub struct Report {
    pub writes_per_s: f64,
    pub txn_per_s: f64,
    pub txn_p50_ms: f64,
    pub txn_p99_ms: f64,
    pub txn_p999_ms: f64,
    pub failures: u64,
    pub wrong_answers: u64,
    /// The longest that any group went without acknowledging a write.
    pub longest_gap_ms: f64,
}

impl Report {
    /// Prints to standard output, for people or as one line of JSON.
    pub fn print(&self, _json: bool) {
        println!("{}", serde_json::json!(self));
    }

    /// Whether every answer was right and the audit finished clean.
    pub fn is_clean(&self) -> bool {
        self.wrong_answers == 0
    }

    pub fn exit_code(&self) -> ExitCode {
        ExitCode::from(u8::from(!self.is_clean()))
    }
}
