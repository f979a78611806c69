//! `waybill demo`: the point of the product, in a minute.

use std::process::ExitCode;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Parser;
use waybill_bench::{Phase, Report};
use waybill_protocol::GroupId;

use crate::cluster::layout::{Layout, Process};
use crate::cluster::status::{ClusterStatus, ProcessStatus};
use crate::cluster::{self, launch, up};

const GROUPS: u32 = 3;
const VICTIMS_GROUP: GroupId = GroupId(0);
const PROMISED_RECOVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The first of two ports for the routers
    #[arg(long, default_value_t = 27217)]
    port: u16,
    /// Writes a second, each with a read beside it
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    /// Length of the load. The primary is killed a third of the way through
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u32).range(6..))]
    seconds: u32,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let dir = tempfile::Builder::new().prefix("waybill-demo-").tempdir()?;
    say(&format!("Starting {GROUPS} replica groups of three nodes, a catalog group and two routers."));
    let (groups, port) = (Some(GROUPS), Some(args.port));
    let plan = up::Args {
        dir: dir.path().into(),
        groups,
        routers: None,
        port,
        zones: false,
        detach: true,
        settings: Vec::new(),
    };
    let (layout, _children) = up::bring_up(&plan, &*up::watch_for_interruption()?)?;
    let status = ClusterStatus::gather(&layout);
    eprintln!("{}", status.table().text);
    say(&format!("Watch it live in the console: {}", status.console().context("no router is up")?));

    let shown = show(&layout, args);
    launch::stop(&layout, &layout.processes())?;
    layout.erase()?;
    let report = shown?;
    report.print(false);
    ensure!(report.is_clean(), "the audit was not clean");
    ensure!(report.failures == 0, "{} operations failed", report.failures);
    let gap_ms = report.longest_gap_ms;
    ensure!(gap_ms < PROMISED_RECOVERY.as_millis() as f64, "a group took no writes for {gap_ms:.0} ms");
    say(&format!(
        "A primary died under load. No group went more than {gap_ms:.0} ms without a write, no client saw an error, \
         and the audit found every acknowledged write exactly once."
    ));
    Ok(ExitCode::SUCCESS)
}

fn show(layout: &Layout, args: &Args) -> anyhow::Result<Report> {
    let flags = format!("bench --uri {} --rate {} --seconds {} --docs 10000", layout.uri(), args.rate, args.seconds);
    let load = waybill_bench::Args::try_parse_from(flags.split(' '))?;
    let act = Duration::from_secs(args.seconds.into()) / 3;
    let (announce, phases) = mpsc::channel();
    std::thread::scope(|scope| {
        let saboteur = scope.spawn(move || sabotage(layout, &phases, act));
        let report = waybill_bench::run_observed(load, move |phase| {
            say(match phase {
                Phase::Loading => "Loading shipments, invoices and stock.",
                Phase::Running => "Moving pallets. Each move is one transaction across groups.",
                Phase::Auditing => "Auditing: is each acknowledged write there once, and does the stock add up?",
            });
            // The saboteur may have finished.
            let _ = announce.send(phase);
        })?;
        saboteur.join().expect("it has no cause to panic")?;
        Ok(report)
    })
}

fn sabotage(layout: &Layout, phases: &Receiver<Phase>, act: Duration) -> anyhow::Result<()> {
    phases.iter().find(|phase| *phase == Phase::Running).context("the load never began")?;
    ensure!(phases.recv_timeout(act) == Err(RecvTimeoutError::Timeout), "the load ended before a primary was killed");

    let victim = wait_for(layout, "a primary", ProcessStatus::is_primary)?;
    say(&format!("kill -9 {}, the primary of its group.", victim.name));
    launch::kill(layout, &victim)?;
    let killed = Instant::now();
    let heir = wait_for(layout, "a new primary", |one| one.is_primary() && one.process.name != victim.name)?;
    let took_ms = killed.elapsed().as_millis();
    say(&format!("{} took over within {took_ms} ms, holding the locks and votes of prepared transactions.", heir.name));

    let _ = phases.recv_timeout(act);
    say(&format!("Restarting {}.", victim.name));
    cluster::start(layout, &victim.name)?;
    wait_for(layout, "the old primary to catch up", |one| one.is_healthy() && one.process.name == victim.name)?;
    say(&format!("{} has caught up, and is a secondary.", victim.name));
    Ok(())
}

fn wait_for(layout: &Layout, what: &str, wanted: impl Fn(&ProcessStatus) -> bool) -> anyhow::Result<Process> {
    let started = Instant::now();
    while started.elapsed() < 3 * PROMISED_RECOVERY {
        let mut members = layout.members(VICTIMS_GROUP).into_iter().map(|member| ProcessStatus::ask(layout, member));
        if let Some(found) = members.find(&wanted) {
            return Ok(found.process);
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    bail!("gave up waiting for {what}:\n{}", ClusterStatus::gather(layout).table().text)
}

fn say(line: &str) {
    eprintln!("\n==> {line}");
}
