//! `waybill cluster replace`: starts a node with `--replaces`, and watches it.
//!
//! The newcomer and its group do the work, so this command may be interrupted at any point, and repeated.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};

use super::layout::{Kind, Layout, Process, Replacement};
use super::restart::HEARTBEATS;
use super::status::ProcessStatus;
use super::{launch, up};

const CHECK_EVERY: Duration = Duration::from_millis(100);
const REPORT_EVERY: Duration = Duration::from_secs(1);
/// A replacement often follows a failure or a vouching at once, while the others are still electing.
const SETTLING_MAX: Duration = Duration::from_secs(5);
/// How a newcomer that its group would not have ends its log.
const REFUSAL: &str = "refuses this replacement: ";
/// A member that never rejoins sets nothing aside, and raises no alert.
pub(super) const BEFORE_DELETING: &str = "But if anyone has vouched for a disk of this group, read it first with \
    `waybill given-up --all`: it may hold the only copy of acknowledged writes.";

pub(crate) fn run(dir: &std::path::Path, name: &str) -> anyhow::Result<()> {
    let interrupted = up::watch_for_interruption()?;
    let (layout, old, new) = begin(dir, name)?;
    let mut reported_at: Option<Instant> = None;
    let mut stuck_since = Some(Instant::now());
    loop {
        let status = ProcessStatus::ask(&layout, new.clone());
        if status.pid.is_none() {
            give_up_unless_restarted(&layout, &old, &new)?;
        } else if status.is_healthy() {
            break;
        }
        if let Some(wait) = status.wait().filter(|_| reported_at.is_none_or(|at| at.elapsed() >= REPORT_EVERY)) {
            eprintln!("{} is waiting for {wait}", new.name);
            reported_at = Some(Instant::now());
            match stuck_since {
                Some(_) if !may_need(&layout, &old) => stuck_since = reported_at,
                Some(since) if since.elapsed() >= SETTLING_MAX => {
                    eprintln!("{name} may still be a member, and its group has stopped, so it is started again.");
                    launch::start(&layout, &old, launch::Start::Again)?;
                    stuck_since = None;
                }
                _ => {}
            }
        }
        ensure!(
            !interrupted.load(Ordering::Relaxed),
            "interrupted. {} carries on by itself; repeat this command to watch it",
            new.name
        );
        std::thread::sleep(CHECK_EVERY);
    }
    // It stops by itself on hearing the news, but it may be paused or cut off.
    launch::stop(&layout, std::slice::from_ref(&old))?;
    let _lock = Layout::lock(dir)?;
    Layout::load(dir)?.finish_replacing(&new)?;
    let old_data = layout.data_dir(&old);
    eprintln!("{} has replaced {name}, and has caught up. {} may be deleted.", new.name, old_data.display());
    eprintln!("{BEFORE_DELETING}");
    println!("{}", new.name);
    Ok(())
}

/// Whether it is stopped, though it has a disk, and all the others run and none serves. Rebooted ones must hear from every member.
fn may_need(layout: &Layout, old: &Process) -> bool {
    let mut others = old.group().into_iter().flat_map(|group| layout.members(group));
    let is_waiting = |status: ProcessStatus| status.wait().is_some() && !status.is_healthy();
    launch::pid(layout, old).is_none()
        && layout.data_dir(old).exists()
        && others.all(|other| is_waiting(ProcessStatus::ask(layout, other)))
}

/// For replacements that have carried on by themselves.
pub(super) fn finish_those_caught_up(layout: &mut Layout) -> anyhow::Result<()> {
    for (old, new) in layout.unfinished_replacements() {
        if ProcessStatus::ask(layout, new.clone()).is_healthy() {
            launch::stop(layout, &[old])?;
            layout.finish_replacing(&new)?;
        }
    }
    Ok(())
}

/// Returns with the newcomer recorded and running.
fn begin(dir: &std::path::Path, name: &str) -> anyhow::Result<(Layout, Process, Process)> {
    let _lock = Layout::lock(dir)?;
    let mut layout = Layout::load(dir)?;
    let old = layout.process(name)?;
    let Kind::Node { group, member } = old.kind else {
        bail!("{name} is a router, and has nothing to replace; `waybill cluster start` starts it again")
    };
    ensure!(member.0 as usize <= layout.members(group).len(), "{name} has been removed from its group");
    let holder = |layout: &Layout| layout.members(group)[member.0 as usize - 1].clone();
    if holder(&layout).name == name {
        check_majority(&layout, &old)?;
        layout.replacements.push(Replacement { group, member, unfinished: true, removed: false });
        layout.check()?;
        layout.save()?;
    }
    let new = holder(&layout);
    if launch::pid(&layout, &new).is_none() {
        launch::start(&layout, &new, launch::Start::Again)?;
    }
    Ok((layout, old, new))
}

/// The primary has the last word, but a group without a majority has no primary to say so.
fn check_majority(layout: &Layout, old: &Process) -> anyhow::Result<()> {
    let others = old.group().into_iter().flat_map(|group| layout.members(group)).filter(|one| one.name != old.name);
    let began = Instant::now();
    let others = Vec::from_iter(others);
    let (needed, mut has_spare) = if others.len() > 2 { ("three", true) } else { ("both", false) };
    for other in others {
        let mut status = ProcessStatus::ask(layout, other.clone());
        while status.pid.is_some() && !status.is_healthy() && began.elapsed() < SETTLING_MAX {
            std::thread::sleep(CHECK_EVERY);
            status = ProcessStatus::ask(layout, other.clone());
        }
        ensure!(
            status.is_healthy() || std::mem::take(&mut has_spare),
            "nothing was done. Without {}, a majority needs {needed} other members, and {}. Bring that one back first{}",
            old.name,
            status.complaint(),
            if status.pid.is_none() { ", or replace it" } else { "" }
        );
    }
    std::thread::sleep(HEARTBEATS);
    Ok(())
}

/// It looks again under the lock, since the command that had that may have started the newcomer, and seen it become a member.
fn give_up_unless_restarted(layout: &Layout, old: &Process, new: &Process) -> anyhow::Result<()> {
    let _lock = Layout::lock(&layout.dir)?;
    let _starts = launch::hold_starts(layout, new)?;
    if launch::pid(layout, new).is_some() {
        return Ok(());
    }
    let last_words = launch::last_words(layout, new);
    let Some((_, reason)) = last_words.lines().last().and_then(|line| line.split_once(REFUSAL)) else {
        bail!("{last_words}\nRepeat this command to start it again.");
    };
    let mut latest = Layout::load(&layout.dir)?;
    // Later ones take their names and addresses from their places in the list.
    if latest.replacements.len() == layout.replacements.len()
        && latest.newcomers().last().is_some_and(|last| last.name == new.name)
    {
        latest.replacements.pop();
        latest.save()?;
        std::fs::remove_dir_all(layout.data_dir(new))?;
        super::marks::remove(layout, new);
    }
    bail!("{} was not replaced: {reason}", old.name)
}
