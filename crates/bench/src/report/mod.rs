//! What a run measured.

mod findings;
mod summarise;
mod text;

use std::collections::BTreeMap;
use std::process::ExitCode;

use serde::Serialize;

pub(crate) use self::findings::Findings;
use crate::Workload;
use crate::audit::Audit;
use crate::failure::Violations;
use crate::record::ErrorCount;

/// Its fields are those of the JSON. A `txn` is a move, and also counts as one write.
///
/// Latency runs from when an operation was due. Work that failed or never started is given the timeout as its latency.
#[derive(Debug, Serialize)]
pub struct Report {
    pub workload: Workload,
    pub wide: bool,
    pub reads_by_key: bool,
    pub database: String,
    pub seed: u64,
    pub docs: u64,
    /// Writes a second offered; 0 is flat out.
    pub rate: u32,
    /// How many generators this report covers. The first of a shared job covers them all, and the others only their part.
    pub generators: u32,
    pub clients: usize,
    pub threads: usize,
    pub load_s: f64,
    pub started_unix_ms: u64,
    pub seconds: f64,
    /// A signal ended the run early.
    pub interrupted: bool,

    pub writes: u64,
    pub writes_per_s: f64,
    pub reads_per_s: f64,
    pub txn_per_s: f64,
    pub txn_p50_ms: f64,
    pub txn_p99_ms: f64,
    pub txn_p999_ms: f64,
    /// With `txn_attempts_max`, the worst starvation.
    pub txn_max_ms: f64,
    /// How often a move's body was run again.
    pub txn_retries: u64,
    pub txn_attempts_max: u32,
    /// The share of moves by the number of groups that they touched, if the server can say.
    pub txn_spread: Option<BTreeMap<usize, f64>>,
    /// Of updates and inserts.
    pub write_p50_ms: f64,
    pub write_p99_ms: f64,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    /// Each kind of write and read. The busiest item's moves that started are here twice.
    pub operations: BTreeMap<&'static str, OperationReport>,

    /// Operations that found all of `clients` busy. Their latency is in part the generator's own queue.
    pub waited_for_client: u64,
    /// Requests that waited 10 ms or more for a connection to be opened.
    pub waited_for_connection: u64,

    /// Operations that ended in an error or never started.
    pub failures: u64,
    pub errors: BTreeMap<String, ErrorCount>,
    /// During the run and in the audit, together.
    pub wrong_answers: u64,
    /// Those found as answers returned.
    pub violations: Violations,
    pub audit: Audit,

    pub server_cpu_s: Option<f64>,
    pub writes_per_server_cpu_s: Option<f64>,
    /// Those of `--pids` that died. Whatever replaced them was not counted.
    pub pids_exited: Vec<u32>,
    pub generator_cpu_s: f64,
    pub generator_cpu_us_per_write: f64,

    /// The longest that any group went without acknowledging a write.
    pub longest_gap_ms: f64,
    pub groups: Vec<GroupReport>,
    pub outages: Vec<OutageReport>,
    pub burst: Option<BurstReport>,
    pub timeline: Vec<SecondReport>,
    /// Whole minutes only.
    pub minutes: Vec<MinuteReport>,
}

#[derive(Debug, Serialize)]
pub struct OperationReport {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct GroupReport {
    pub name: String,
    /// Acknowledged writes that touched the group.
    pub writes: u64,
    pub longest_gap_ms: f64,
    pub gap_began_unix_ms: u64,
    /// Of moves that do not touch the group, over the whole run.
    pub txn_avoiding_p99_ms: Option<f64>,
    /// The same, for moves due in the 30 s from the start of the longest gap: after a kill, from the kill.
    pub txn_avoiding_p99_after_gap_ms: Option<f64>,
}

/// Groups that each went 500 ms or more without acknowledging a write, at overlapping times: what one fault does.
/// At a low rate, a gap may only mean that nothing was sent.
#[derive(Debug, Serialize)]
pub struct OutageReport {
    pub began_unix_ms: u64,
    pub groups: Vec<String>,
    pub longest_gap_ms: f64,
    /// Of moves that touch none of the groups, and were due in the 30 s from its start.
    pub txn_avoiding_p99_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct BurstReport {
    pub began_unix_ms: u64,
    pub txn_p99_ms: Option<f64>,
    /// The move p99 that counts as recovered: twice the p99 before the burst, but between 25 and 100 ms.
    pub recovered_p99_ms: f64,
    /// From the end of the burst until all its work was done and a second began whose moves had recovered.
    /// Null if that did not happen before the run ended.
    pub drain_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct SecondReport {
    /// When the second began.
    pub unix_ms: u64,
    /// Counts are of operations that ended in this second.
    pub writes: u64,
    pub txns: u64,
    pub reads: u64,
    pub failures: u64,
    pub waited_for_connection: u64,
    /// Of operations that were due in this second.
    pub waited_for_client: u64,
    /// Latencies are of moves that were due in this second.
    pub txn_p50_ms: Option<f64>,
    pub txn_p99_ms: Option<f64>,
    /// Unlike percentiles these add up, so any stretch of seconds can be held to a target.
    pub txns_due: usize,
    pub txns_over_25_ms: usize,
    pub txns_over_50_ms: usize,
}

/// Of moves that were due in one minute, which has enough of them for a p99.9.
#[derive(Debug, Serialize)]
pub struct MinuteReport {
    pub txn_p50_ms: Option<f64>,
    pub txn_p99_ms: Option<f64>,
    pub txn_p999_ms: Option<f64>,
}

impl Report {
    /// Prints to standard output, for people or as one line of JSON.
    pub fn print(&self, json: bool) {
        if json {
            println!("{}", serde_json::to_string(self).expect("every key is a string or a number"));
        } else {
            print!("{self}");
        }
    }

    /// Whether every answer was right and the audit finished clean.
    pub fn is_clean(&self) -> bool {
        self.wrong_answers == 0 && self.audit.error.is_none()
    }

    /// 1 for a wrong answer, or else 2 if the audit could not be finished.
    pub fn exit_code(&self) -> ExitCode {
        ExitCode::from(match self.wrong_answers {
            0 if self.is_clean() => 0,
            0 => 2,
            _ => 1,
        })
    }
}
