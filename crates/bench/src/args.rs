//! The command line.

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;

use crate::Part;
use crate::job::MOVES_PERCENT;
use crate::job::network::ITEMS;
use crate::schedule::BURST_LENGTH;

/// Runs a freight company's peak hour against any MongoDB-compatible server, checks every answer and audits the data.
///
/// Exits 1 on a wrong answer, and 2 if the audit could not be finished. Ctrl-C ends the run early and still audits.
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// The routers, or the members of a replica set, as a mongodb:// connection string
    #[arg(long, default_value = "mongodb://127.0.0.1:27017/")]
    pub uri: String,
    /// One of the routers in --uri, to be used alone whenever it answers: the one on the application's own machine
    #[arg(long, value_name = "HOST:PORT")]
    pub near: Option<String>,
    #[arg(long, value_enum, default_value_t = Workload::Peak)]
    pub workload: Workload,
    /// Shards every collection by hashed _id, so that no read by secondary index has the shard key
    #[arg(long)]
    pub wide: bool,
    /// Makes a read by key in place of each read by secondary index, to show what those cost. The indexes stay
    #[arg(long)]
    pub reads_by_key: bool,
    /// Writes a second, arriving at random whatever the server does; 0 runs flat out
    #[arg(long, default_value_t = 1000)]
    pub rate: u32,
    /// Moves a second of the busiest item, with the others in step [default: 1.8% of moves, or 189 at the full peak]
    #[arg(long, value_name = "MOVES", conflicts_with = "even_items")]
    pub busiest: Option<f64>,
    /// Makes every item as busy as any other
    #[arg(long)]
    pub even_items: bool,
    /// Length of the timed run
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Shipments, invoices and customs documents to load first, 3.3 KB each on average
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u64).range(100..))]
    pub docs: u64,
    /// Operations in flight, each on its own connection [default: 128 flat out, else two seconds' worth and at
    /// least 10000, as far as the limit on open files allows]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: Option<u32>,
    /// Opens --clients connections before the run, or else the job's 10000, as drivers' minPoolSize does. Without it,
    /// each thread opens 64
    #[arg(long)]
    pub full_pool: bool,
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
    /// Runs part K of a job that N generators share. Give them all the same other options, which describe the whole
    /// job, and a --database. They start together, and the first reports on them all
    #[arg(long, value_name = "K/N", default_value_t = Part::WHOLE)]
    pub generator: Part,
    /// Leaves the database in place afterwards, as a wrong answer also does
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

/// Under half of what a thread can do, so that operations do not queue inside the generator.
const WRITES_PER_THREAD: u32 = 12_000;
/// Larkspur's applications hold this many.
const JOB_CONNECTIONS: u64 = 10_000;
const FLAT_OUT_RATE_MAX: u64 = 100_000;

impl Args {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        if let Some(burst) = self.burst_window() {
            let needed = burst.end + BURST_LENGTH;
            ensure!(self.rate > 0, "--burst doubles --rate, so that cannot be 0");
            ensure!(self.length() >= needed, "this burst needs --seconds {} or more, to drain", needed.as_secs());
        }
        if let Some(share) = self.busiest_share() {
            ensure!(self.workload == Workload::Peak, "the stress workloads have only one item");
            let is_possible = (1.0 / f64::from(ITEMS)..=0.5).contains(&share);
            ensure!(is_possible, "--busiest needs a fixed --rate, and must be from a 2,000th to a half of its moves");
        }
        if self.generator != Part::WHOLE {
            let count = self.generator.count;
            ensure!(self.database.is_some(), "generators find each other by --database, so name one");
            ensure!(self.workload == Workload::Peak, "only one generator can check a workload of one hot document");
            ensure!(self.docs >= 100 * u64::from(count), "--docs must be at least 100 for each generator");
            ensure!(self.all_clients() >= count as usize, "--clients must be at least 1 for each generator");
        }
        Ok(())
    }

    /// What generators that share a job must agree on.
    pub(crate) fn describe_job(&self) -> String {
        let Self { rate, seconds, docs, seed, burst, timeout, wide, reads_by_key, .. } = self;
        let (count, clients, busiest) = (self.generator.count, self.all_clients(), self.busiest_share());
        format!(
            "{count} generators, rate {rate}, {seconds} s, {docs} documents, {clients} clients, seed {seed}, \
             burst {burst:?}, timeout {timeout}, wide {wide}, reads by key {reads_by_key}, busiest {busiest:?}"
        )
    }

    /// The busiest item's share of moves, unless it is the usual one.
    pub(crate) fn busiest_share(&self) -> Option<f64> {
        let asked = self.busiest.map(|moves| moves / (f64::from(self.rate) * MOVES_PERCENT / 100.0));
        asked.or(self.even_items.then_some(1.0 / f64::from(ITEMS)))
    }

    pub(crate) fn length(&self) -> Duration {
        Duration::from_secs(self.seconds.into())
    }

    pub(crate) fn burst_window(&self) -> Option<Range<Duration>> {
        self.burst.map(|at| Duration::from_secs(at.into())).map(|start| start..start + BURST_LENGTH)
    }

    /// More writes than this generator is likely to make.
    pub(crate) fn writes_max(&self) -> u64 {
        let rate = if self.rate == 0 { FLAT_OUT_RATE_MAX } else { self.generator.of(self.rate.into()) };
        let burst_s = if self.burst.is_some() { BURST_LENGTH.as_secs() } else { 0 };
        rate * (u64::from(self.seconds) + burst_s) * 11 / 10 + 5000
    }

    /// This generator's.
    pub(crate) fn clients(&self) -> usize {
        self.generator.of(self.all_clients() as u64) as usize
    }

    pub(crate) fn all_clients(&self) -> usize {
        // An open loop keeps starting work while a group elects, and whatever is waiting for it holds a connection.
        let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum.unwrap_or(u64::MAX);
        let possible = (files / 10 * 8).saturating_mul(self.generator.count.into());
        let wanted = if self.rate == 0 { 128 } else { (4 * u64::from(self.rate)).max(JOB_CONNECTIONS) };
        let default = wanted.min(possible) as usize;
        self.clients.map_or(default, |clients| clients as usize)
    }

    /// How many this generator opens before the run, if more than a few.
    pub(crate) fn full_pool(&self) -> Option<usize> {
        let connections = self.generator.of(self.clients.map_or(JOB_CONNECTIONS, u64::from)) as usize;
        self.full_pool.then_some(connections.min(self.clients()))
    }

    pub(crate) fn threads(&self) -> usize {
        let wanted = match self.rate {
            0 => self.clients().div_ceil(32).min(8),
            rate => {
                let threads = rate.div_ceil(WRITES_PER_THREAD * self.generator.count) as usize;
                threads * if self.burst.is_some() { 2 } else { 1 }
            }
        };
        let default = wanted.min(cores().div_ceil(2));
        self.threads.map_or(default, |threads| threads as usize).min(self.clients())
    }
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
