//! The command line.

use serde::Serialize;

/// Runs a freight company's peak hour against any MongoDB-compatible server, checks every answer and audits the data.
///
/// Exits 1 on a wrong answer, and 2 if the audit could not be finished. Ctrl-C ends the run early and still audits.
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// The routers, or the members of a replica set, as a mongodb:// connection string
    #[arg(long, default_value = "mongodb://127.0.0.1:27017/")]
    pub uri: String,
    #[arg(long, value_enum, default_value_t = Workload::Peak)]
    pub workload: Workload,
    /// Writes a second, arriving at random whatever the server does; 0 runs flat out
    #[arg(long, default_value_t = 1000)]
    pub rate: u32,
    /// Length of the timed run
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Shipments, invoices and customs documents to load first, 3.3 KB each on average
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u64).range(100..))]
    pub docs: u64,
    /// Operations in flight, each on its own connection [default: 128 flat out, else up to 10000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: Option<u32>,
    /// Threads that generate load [default: to suit the rate]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub threads: Option<u32>,
    /// Doubles the rate for 10 seconds, starting this many seconds in, and reports how long the backlog took to drain
    #[arg(long, value_name = "AT", num_args = 0..=1, default_missing_value = "10")]
    pub burst: Option<u32>,
    /// Seconds after which an operation, with its retries, has failed
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u32).range(1..=3000))]
    pub timeout: u32,
    /// Decides the documents, the arrival times and the random choices
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The server's processes on this machine, whose CPU time is counted during the timed run
    #[arg(long, value_delimiter = ',', value_name = "PID,...")]
    pub pids: Vec<u32>,
    /// The database to create, which must not hold data yet [default: a new name]
    #[arg(long)]
    pub database: Option<String>,
    /// Leaves the database in place afterwards
    #[arg(long)]
    pub keep: bool,
    /// Waits for a line on standard input before the audit, so that the data can be inspected or damaged
    #[arg(long)]
    pub pause_before_audit: bool,
    /// Prints no progress on standard error
    #[arg(long)]
    pub quiet: bool,
    /// Prints the report as one line of JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Workload {
    /// 65% small updates, 20% inserts and 15% pallet moves, with one read for each write
    Peak,
    /// Only moves, all through one stock document, as a guarded $inc
    Hot,
    /// Only moves, all of which read one stock document and then write it
    Contended,
}
