//! Starting and stopping a cluster's processes. Nothing supervises them: a pid file is all that ties one to us.
//!
//! Invariant: a process does nothing until that file names it, so a launcher that dies leaves none that cannot be found.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use procfs::process::Stat;
use rustix::process::{Pid, Signal, kill_process};
use waybill_protocol::GroupId;
use waybill_server::{GroupName, NODE_PORT, STARTER_VARIABLE, Settings, close_to_others};

use super::layout::{Kind, Layout, Process};
use super::sizing;
use super::status::ProcessStatus;

/// Time for a node to hand over and flush.
const STOP_TIME_MAX: Duration = Duration::from_secs(20);
/// A node with a long log to read takes longer.
const START_TIME_MAX: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Start {
    /// The groups are being formed.
    First,
    Again,
}

/// `waybill node` or `waybill router`, with everything that this process needs to know.
fn command(layout: &Layout, process: &Process, start: Start) -> anyhow::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    match process.kind {
        Kind::Node { group, member } => command
            .args(["node", "--group", &GroupName(group).to_string(), "--member", &member.to_string()])
            .args(["--listen", &format!("{}:{NODE_PORT}", process.ip)])
            .args(["--members", &layout.addresses_for(process).join(",")])
            .args(layout.predecessor(process).into_iter().flat_map(|old| ["--replaces".to_owned(), old.address()]))
            .args(layout.zone(member).into_iter().flat_map(|zone| ["--zone".to_owned(), zone]))
            .arg("--mark-dir")
            .arg(layout.mark_dir(process))
            .args((start == Start::First).then_some("--new-group"))
            .arg("--data-dir")
            .arg(layout.data_dir(process)),
        Kind::Router { port } => command
            .args(["router", "--listen", &format!("127.0.0.1:{port}"), "--dial-from", &process.ip.to_string()])
            .args(["--catalog", &layout.member_addresses(GroupId::CATALOG).join(",")]),
    };
    command.args(["--cluster", &layout.name, "--http", &process.http().to_string()]);
    for (key, value) in sizing::shares(layout).into_iter().chain(layout.settings_of(process)) {
        command.args(["--set", &format!("{key}={value}")]);
    }
    if process.group().is_none() {
        let all = layout.dir.join(layout.settings.get("audit_dir").and_then(toml::Value::as_str).unwrap_or("audit"));
        close_to_others(&all.join(&process.name)).context("cannot close the audit log to other users")?;
        let own = toml::Value::from(&*all.join(&process.name).to_string_lossy());
        command.args(["--set", &format!("audit_dir={own}")]);
    }
    if let Some(secrets) = layout.secrets() {
        let own = secrets.admit(&process.name, &[process.ip.to_string(), "127.0.0.1".into(), "localhost".into()])?;
        command.args(["--set", &format!("secrets_dir={}", toml::Value::from(&*own.0.to_string_lossy()))]);
    }
    if process.group().is_some() {
        command.env_remove(waybill_server::ADMIN_PASSWORD_VARIABLE);
    }
    // The layout has all of its settings, whichever command starts it.
    command.env_remove(waybill_server::Setting::VARIABLE);
    // libfaketime names this process's semaphore there, and ends a child that comes for it after we have gone.
    command.env_remove("FAKETIME_SHARED");
    Ok(command)
}

/// The caller must watch for the process's exit.
pub(crate) fn start(layout: &Layout, process: &Process, start: Start) -> anyhow::Result<Child> {
    spawn(layout, process, start).map(|(child, _)| child)
}

/// Starts a process again, and fails if it exits before it has opened its ports and its disk.
pub(crate) fn start_and_confirm(layout: &Layout, process: &Process) -> anyhow::Result<()> {
    let (_, mut link) = spawn(layout, process, Start::Again)?;
    link.set_read_timeout(Some(START_TIME_MAX))?;
    match link.read_exact(&mut [0]) {
        Ok(()) => {}
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            eprintln!("{} is still starting; `waybill cluster status` will show how that ends.", process.name);
        }
        Err(_) => bail!(last_words(layout, process)),
    }
    Ok(())
}

/// Also gives the other end of the process's standard input.
fn spawn(layout: &Layout, process: &Process, start: Start) -> anyhow::Result<(Child, UnixStream)> {
    let (log_file, pid_file) = (layout.log_file(process), layout.pid_file(process));
    for dir in [&log_file, &pid_file].into_iter().filter_map(|file| file.parent()) {
        std::fs::create_dir_all(dir)?;
        close_to_others(dir).with_context(|| format!("cannot close {} to other users", dir.display()))?;
    }
    let log = File::options().create(true).append(true).open(&log_file)?;
    let (mut command, (mut link, input)) = (command(layout, process, start)?, UnixStream::pair()?);
    command.env(STARTER_VARIABLE, "1").stdin(OwnedFd::from(input));
    // In a process group of its own, so that a Ctrl-C meant for its starter does not reach it.
    let child = ignoring_hangups(&mut command).stdout(log.try_clone()?).stderr(log).process_group(0).spawn();
    let mut child = child.with_context(|| format!("cannot start {}", process.name))?;

    if let Err(error) = write_pid_file(layout, process, &child) {
        child.kill()?;
        return Err(error);
    }
    // If it has exited already, whoever waits for it will say why.
    let _ = link.write_all(b"\n");
    Ok((child, link))
}

/// Whether a running node could be started again by this build, with the layout's settings.
pub(crate) fn check(layout: &Layout, node: &Process) -> anyhow::Result<()> {
    let done = command(layout, node, Start::Again)?.arg("--check").output()?;
    let complaint = String::from_utf8_lossy(&done.stderr);
    ensure!(done.status.success(), "{} would not come back:\n  {}", node.name, complaint.trim_end());
    Ok(())
}

/// While this is held, no other command can give a process its pid file. Take it after `Layout::lock`, if at all.
pub(crate) fn hold_starts(layout: &Layout, process: &Process) -> anyhow::Result<File> {
    let turn = File::open(layout.pid_file(process).parent().context("a pid file is in a directory")?)?;
    turn.lock()?;
    Ok(turn)
}

/// Commands that start one process at the same moment take turns here, and only the first succeeds.
fn write_pid_file(layout: &Layout, process: &Process, child: &Child) -> anyhow::Result<()> {
    let (path, _turn) = (layout.pid_file(process), hold_starts(layout, process)?);
    // A refused newcomer may have been forgotten since the layout was read, and its name given to another.
    let listed = Layout::load(&layout.dir)?.process(&process.name)?;
    ensure!((listed.kind, listed.ip) == (process.kind, process.ip), "{} is now another node's name", process.name);
    ensure!(pid(layout, process).is_none(), "{} is already running", process.name);
    let started = stat(child.id() as i32).map_or(0, |stat| stat.starttime);
    std::fs::write(&path, format!("{}\n{started}\n", child.id()))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// The kernel sends a hangup to a process that is paused as its starter exits. A session of its own would also prevent
/// that, but would change how the machine's processors are shared out.
#[allow(unsafe_code)]
fn ignoring_hangups(command: &mut Command) -> &mut Command {
    const IGNORE: usize = 1;
    unsafe extern "C" {
        fn signal(number: std::ffi::c_int, handler: usize) -> usize;
    }
    // SAFETY: `signal` may be called between a fork and an exec, and installs no code.
    unsafe {
        command.pre_exec(|| {
            signal(Signal::HUP.as_raw(), IGNORE);
            Ok(())
        })
    }
}

/// The process's pid, while it runs.
pub(crate) fn pid(layout: &Layout, process: &Process) -> Option<i32> {
    let recorded = std::fs::read_to_string(layout.pid_file(process)).ok()?;
    let (pid, started) = recorded.trim_end().split_once('\n')?;
    let stat = stat(pid.parse().ok()?)?;
    // A killed process shows as a zombie while its other threads still hold its files.
    let is_gone = matches!(stat.state, 'Z' | 'X') && stat.num_threads <= 1;
    // The start time tells it from a stranger that was later given the same pid.
    (!is_gone && started.parse() == Ok(stat.starttime)).then_some(stat.pid)
}

/// Asks each process to stop, and kills those that do not.
pub(crate) fn stop(layout: &Layout, processes: &[Process]) -> anyhow::Result<()> {
    // Routers go first, since one that cannot report to the catalog counts as killed.
    let (routers, nodes): (Vec<_>, Vec<_>) = processes.iter().cloned().partition(|it| it.group().is_none());
    let routers_ended = end(layout, &routers, Signal::INT, STOP_TIME_MAX);
    end(layout, &nodes, Signal::INT, STOP_TIME_MAX).and(routers_ended)
}

/// Like `stop`, but a router first sees its clients off.
pub(crate) fn drain(layout: &Layout, process: &Process) -> anyhow::Result<()> {
    let saved = Settings::from_table(layout.settings.clone())?.drain_s;
    let live = process.group().is_none().then(|| ProcessStatus::ask(layout, process.clone()).drain_s()).flatten();
    let drain_time = Duration::from_secs(live.unwrap_or(saved));
    end(layout, std::slice::from_ref(process), Signal::TERM, STOP_TIME_MAX + drain_time)
}

fn end(layout: &Layout, processes: &[Process], request: Signal, patience: Duration) -> anyhow::Result<()> {
    // A paused process must wake to see the request.
    for signals in [&[request, Signal::CONT][..], &[Signal::KILL]] {
        for pid in processes.iter().filter_map(|process| pid(layout, process).and_then(Pid::from_raw)) {
            // It may have just exited; one that stays is reported below.
            signals.iter().for_each(|signal| _ = kill_process(pid, *signal));
        }
        if wait_until_gone(layout, processes, patience) {
            return Ok(());
        }
    }
    let left = processes.iter().filter(|process| pid(layout, process).is_some()).map(|process| process.name.as_str());
    bail!("cannot stop {}; were they started by another user?", left.collect::<Vec<_>>().join(", "))
}

pub(crate) fn wait_until_gone(layout: &Layout, processes: &[Process], limit: Duration) -> bool {
    let give_up_at = Instant::now() + limit;
    while processes.iter().any(|process| pid(layout, process).is_some()) {
        if Instant::now() > give_up_at {
            return false;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    true
}

pub(crate) fn kill(layout: &Layout, process: &Process) -> anyhow::Result<()> {
    let pid = pid(layout, process).and_then(Pid::from_raw).with_context(|| format!("{} has gone", process.name))?;
    Ok(kill_process(pid, Signal::KILL)?)
}

/// What to tell someone whose process has exited unasked.
pub(crate) fn last_words(layout: &Layout, process: &Process) -> String {
    let path = layout.log_file(process);
    let log = std::fs::read_to_string(&path).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    let last = lines[lines.len().saturating_sub(5)..].join("\n  ");
    format!("{} has exited. The end of {}:\n  {last}", process.name, path.display())
}

fn stat(pid: i32) -> Option<Stat> {
    procfs::process::Process::new(pid).and_then(|process| process.stat()).ok()
}
