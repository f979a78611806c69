use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use waybill_sim::{BusyItem, Zones, run, run_batch};

/// Runs Waybill's cores under faults drawn from seeds, and checks every promise.
#[derive(Parser)]
#[command(name = "waybill-sim")]
struct Arguments {
    /// The seeds to run, from the first up to but not including the second.
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = parse_range, conflicts_with = "seed")]
    seeds: Range<u64>,
    /// Run one seed, and print any violation in full.
    #[arg(long)]
    seed: Option<u64>,
    /// Print that seed's settings, faults and messages.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// One for each core, if not given.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// In place of seeds, measure moves of one item at each of these rates a second.
    #[arg(long, value_name = "RATE,...", value_delimiter = ',', conflicts_with = "seed")]
    busy_item: Vec<f64>,
    /// The mean round trip for that.
    #[arg(long, default_value_t = 1000)]
    round_trip_us: u64,
    /// The most moves that may be under way at once in that.
    #[arg(long, default_value_t = 200)]
    clients: i32,
    /// How many items share those moves.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(i32).range(1..=2000))]
    items: i32,
    /// Where the routers and the primaries are in that.
    #[arg(long, default_value = "flat")]
    zones: Zones,
    /// Half way through that, cut the power of the nodes in the routers' zone.
    #[arg(long)]
    lose_zone: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let passed = match arguments.seed {
        Some(seed) => replay(seed, arguments.trace),
        None if !arguments.busy_item.is_empty() => arguments.busy_item.iter().all(|&rate| {
            let measured = BusyItem::measure(
                rate,
                Duration::from_micros(arguments.round_trip_us),
                arguments.clients,
                arguments.items,
                arguments.zones,
                arguments.lose_zone,
            );
            measured.map(|item| println!("offered {rate}: {item}")).map_err(|violation| println!("{violation}")).is_ok()
        }),
        None => search(arguments.seeds, arguments.threads),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64, trace: bool) -> bool {
    let result = run(seed, trace);
    match &result {
        Ok(report) => {
            println!("seed {seed} passed: {} operations, trace {:016x}", report.operations, report.trace_hash)
        }
        Err(violation) => println!("seed {seed} failed: {violation}"),
    }
    result.is_ok()
}

fn search(seeds: Range<u64>, threads: Option<NonZero<usize>>) -> bool {
    let threads = threads.or(std::thread::available_parallelism().ok()).unwrap_or(NonZero::<usize>::MIN);
    let batch = run_batch(seeds, threads, |seed, violation| {
        println!("seed {seed} failed: {:.300}", violation.to_string().lines().next().unwrap_or_default());
    });
    print!("{}", batch.coverage);
    println!("{} seeds passed, with {} operations; {} failed", batch.passed, batch.operations, batch.failures.len());
    batch.failures.is_empty()
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let bounds = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    bounds.ok_or_else(|| "expected two numbers, as in 0..1000".to_owned())
}
