//! `waybill cluster restart`: every process in turn, each only once the one before is back.
//!
//! An interruption takes effect between two processes, so it leaves none stopped.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use waybill_server::Setting;

use super::layout::{Layout, Process};
use super::status::{ClusterStatus, ProcessStatus};
use super::{launch, up};

const CHECK_EVERY: Duration = Duration::from_millis(50);
const REPORT_EVERY: Duration = Duration::from_secs(2);
const STALL_MAX: Duration = Duration::from_secs(60);
/// A secondary says that it has caught up one heartbeat before its primary knows.
pub(super) const HEARTBEATS: Duration = Duration::from_millis(300);

/// Restarts those that are named, or all.
pub(crate) fn run(dir: &Path, names: &[String], settings: &[Setting]) -> anyhow::Result<()> {
    let interrupted = up::watch_for_interruption()?;
    let _lock = Layout::lock(dir)?;
    let mut layout = Layout::load(dir)?;
    check_formats(&layout)?;
    let order = order(&layout, names)?;
    order.iter().try_for_each(|process| wait_until_spare(&layout, process, &interrupted))?;
    layout.change_settings(settings)?;
    for node in order.iter().filter(|it| it.group().is_some() && launch::pid(&layout, it).is_some()) {
        launch::check(&layout, node).context("refusing to stop any process")?;
    }
    layout.save()?;
    if layout.routers == 1 && order.iter().any(|process| process.group().is_none()) {
        eprintln!("This cluster has only one router, so its clients will have to reconnect.");
    }

    let started = Instant::now();
    for (done, process) in order.iter().enumerate() {
        let rest: Vec<_> = order[done..].iter().map(|process| process.name.as_str()).collect();
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted; not restarted: {}", rest.join(" "));
        let left = estimate(started.elapsed(), &order[..done], &order[done..]).map(|left| left.as_secs() + 1);
        let estimate = left.map(|seconds| format!(", about {seconds} s left")).unwrap_or_default();
        eprintln!("restarting {} ({} of {}{estimate})", process.name, done + 1, order.len());
        wait_until_spare(&layout, process, &interrupted)?;
        check_formats(&layout)?;
        launch::drain(&layout, process)?;
        launch::start(&layout, process, launch::Start::Again)?;
        wait_until_back(&layout, process, &interrupted)?;
    }
    eprintln!("Restarted {} processes in {} s.", order.len(), started.elapsed().as_secs());
    Ok(())
}

/// Every running node counts, whichever process is next, since that one must be able to speak to them.
fn check_formats(layout: &Layout) -> anyhow::Result<()> {
    for node in layout.processes().iter().filter(|it| it.group().is_some() && launch::pid(layout, it).is_some()) {
        waybill_server::check_restart(&layout.data_dir(node)).context("refusing to stop any process")?;
    }
    Ok(())
}

/// Routers come last, and take as long as drivers do to notice.
fn estimate(elapsed: Duration, done: &[Process], rest: &[Process]) -> Option<Duration> {
    const ROUTER: Duration = Duration::from_secs(12);
    let routers = rest.iter().filter(|process| process.group().is_none()).count() as u32;
    Some(elapsed.checked_div(done.len() as u32)? * (rest.len() as u32 - routers) + ROUTER * routers)
}

/// Secondaries come first, so that each group hands over only once.
fn order(layout: &Layout, names: &[String]) -> anyhow::Result<Vec<Process>> {
    let mut statuses = ClusterStatus::gather(layout).processes;
    if let Some(name) = names.iter().find(|name| statuses.iter().all(|status| status.process.name != **name)) {
        bail!("this cluster has no process {name:?}; `waybill cluster status` lists them");
    }
    statuses.retain(|status| names.is_empty() || names.contains(&status.process.name));
    statuses.sort_by_key(|status| (status.process.group().is_none(), status.is_primary()));
    Ok(statuses.into_iter().map(|status| status.process).collect())
}

/// Refuses to stop a member that a majority needs, or the last router that is up. Others that are running may only have
/// stalled, so it waits for them first.
fn wait_until_spare(layout: &Layout, process: &Process, interrupted: &AtomicBool) -> anyhow::Result<()> {
    let (name, began, mut report_at) = (&process.name, Instant::now(), Instant::now());
    loop {
        let others =
            layout.processes().into_iter().filter(|other| other.group() == process.group() && other.name != *name);
        let (well, unwell): (Vec<_>, Vec<_>) =
            others.map(|other| ProcessStatus::ask(layout, other)).partition(|it| it.is_healthy() && !it.is_cut_off());
        let (other, need) = match unwell.first().filter(|_| launch::pid(layout, process).is_some()) {
            Some(other) if process.group().is_some() => (other, "a majority needs it"),
            Some(other) if well.is_empty() && !ProcessStatus::ask(layout, process.clone()).is_cut_off() => {
                (other, "clients need it")
            }
            _ => return Ok(()),
        };
        let may_recover = other.pid.is_some() && began.elapsed() < STALL_MAX && !interrupted.load(Ordering::Relaxed);
        ensure!(may_recover, "{name} was not restarted: {need}, because {}", other.complaint());
        if Instant::now() >= report_at {
            eprintln!("{name} must wait, because {}", other.complaint());
            report_at = Instant::now() + REPORT_EVERY;
        }
        std::thread::sleep(CHECK_EVERY);
    }
}

/// Catching up may take any time, so only a lack of progress is given up on.
fn wait_until_back(layout: &Layout, process: &Process, interrupted: &AtomicBool) -> anyhow::Result<()> {
    let (mut reported_at, mut progressed_at, mut last_seen) = (Instant::now(), Instant::now(), None);
    loop {
        let status = ProcessStatus::ask(layout, process.clone());
        ensure!(status.pid.is_some(), launch::last_words(layout, process));
        if status.is_healthy() || interrupted.load(Ordering::Relaxed) {
            std::thread::sleep(HEARTBEATS);
            return Ok(());
        }
        let seen = status.node().map(|node| (node.state, node.applied, node.waiting_for.clone()));
        if std::mem::replace(&mut last_seen, seen) != last_seen {
            progressed_at = Instant::now();
        }
        let has_stalled = progressed_at.elapsed() >= STALL_MAX;
        ensure!(!has_stalled, "no more were restarted, because for a minute now {}", status.complaint());
        if reported_at.elapsed() >= REPORT_EVERY {
            eprintln!("{}", status.complaint());
            reported_at = Instant::now();
        }
        std::thread::sleep(CHECK_EVERY);
    }
}
