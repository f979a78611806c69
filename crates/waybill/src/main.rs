//! The command line.

mod allocator;
mod certificates;
mod cluster;
mod demo;
mod format_20;
mod given_up;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::Parser;
use rustix::fs::Mode;
use waybill_protocol::NEWEST_FORMAT;

use waybill_server::await_pid_file;

static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!("{} (commit {}, format {NEWEST_FORMAT})", env!("CARGO_PKG_VERSION"), env!("WAYBILL_COMMIT"))
});

/// A sharded, replicated document store for MongoDB's drivers, whose transactions survive any failover.
#[derive(Parser)]
#[command(name = "waybill", version = VERSION.as_str())]
#[command(after_help = "To try it: `waybill demo`, or `waybill cluster up --dir data`.")]
enum Command {
    /// Run a whole cluster on this machine, form one on many, or manage any through a router
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one member of a replica group, in the foreground
    Node(waybill_server::NodeArgs),
    /// Run one router, which drivers connect to, in the foreground
    Router(waybill_server::RouterArgs),
    /// Make a cluster's authority, and a certificate for each machine
    #[command(after_help = certificates::HELP)]
    Certificates(certificates::Args),
    /// Copy a running cluster's collections, indexes and users, all at one time, into a directory
    Backup(waybill_backup::BackupArgs),
    /// Verify a backup, and load it into a cluster of any size
    Restore(waybill_backup::RestoreArgs),
    /// Keep a read-only copy of a cluster in another region, and fail over to it
    #[command(subcommand)]
    Standby(waybill_backup::StandbyCommand),
    /// Load mongodump's files, or JSON lines
    Import(waybill_backup::ImportArgs),
    /// Copy a live MongoDB to Waybill, or back, and follow it until the cut-over
    Migrate(waybill_backup::MigrateArgs),
    /// Write collections as mongodump's files, or as JSON lines
    Export(waybill_backup::ExportArgs),
    /// Print the writes that a member set aside, after an operator vouched for another's old disk
    #[command(after_help = given_up::HELP)]
    GivenUp(given_up::Args),
    /// Carry transactions' statuses over from a cluster of format 20; see docs/operate/upgrading.md
    #[command(subcommand)]
    OldStatuses(format_20::Command),
    /// Load any MongoDB-compatible server, check every answer, and audit the result
    Bench(waybill_bench::Args),
    /// Move pallets on a throwaway cluster, kill a primary under them, and audit
    Demo(demo::Args),
}

fn main() -> ExitCode {
    // Stores, logs, backups and exports would give the machine's other users all that a login guards.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let outcome = match Command::parse() {
        Command::Cluster(command) => cluster::run(command),
        Command::Node(args) => {
            await_pid_file().and_then(|()| args.run(env!("WAYBILL_COMMIT"))).map(|()| ExitCode::SUCCESS)
        }
        Command::Router(args) => await_pid_file().and_then(|()| args.run()).map(|()| ExitCode::SUCCESS),
        Command::Certificates(args) => certificates::run(&args).map(|()| ExitCode::SUCCESS),
        Command::Backup(args) => args.run().map(|()| ExitCode::SUCCESS),
        Command::Restore(args) => args.run().map(|()| ExitCode::SUCCESS),
        Command::Standby(command) => command.run().map(|()| ExitCode::SUCCESS),
        Command::Migrate(args) => args.run().map(|()| ExitCode::SUCCESS),
        Command::Import(args) => args.run().map(|()| ExitCode::SUCCESS),
        Command::Export(args) => args.run().map(|()| ExitCode::SUCCESS),
        Command::GivenUp(args) => given_up::run(args).map(|()| ExitCode::SUCCESS),
        Command::OldStatuses(command) => format_20::run(command).map(|()| ExitCode::SUCCESS),
        Command::Bench(args) => bench(args),
        Command::Demo(args) => demo::run(&args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn bench(args: waybill_bench::Args) -> anyhow::Result<ExitCode> {
    let json = args.json;
    // A generator that stalls there would charge the wait to the server.
    waybill_server::avoid_disk_interrupts();
    let report = waybill_bench::run(args)?;
    report.print(json);
    Ok(report.exit_code())
}
