//! `waybill cluster up`.
//!
//! The cluster's own file lists the groups that have still to form. In any other an empty data directory means a lost
//! disk, and treating it as new would let a node vote that has forgotten what it acknowledged.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::PathBuf;
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use waybill_protocol::{GroupId, Membership};
use waybill_server::{GroupName, Setting, Settings};

use super::layout::{FORMAT, Kind, Layout, Process};
use super::status::{ClusterStatus, ProcessStatus};
use super::{launch, register, replace};

const DEFAULT_PORT: u16 = 27017;

const SERVING_TIME_MAX: Duration = Duration::from_secs(120);
/// Once every group has a primary, how long to wait for the last secondaries too.
const STRAGGLER_TIME_MAX: Duration = Duration::from_secs(5);
const CHECK_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Holds the cluster's data and logs
    #[arg(long)]
    pub dir: PathBuf,
    /// Replica groups of three, beside the catalog's [default: 3]
    #[arg(long, value_name = "N")]
    pub groups: Option<u32>,
    /// Routers, which drivers connect to [default: 2]
    #[arg(long, value_name = "R")]
    pub routers: Option<u16>,
    /// The first router's port on 127.0.0.1; the others follow it [default: 27017]
    #[arg(long, value_name = "P")]
    pub port: Option<u16>,
    /// Pretend that each group's members are in three zones, a in one, b in the next; primaries are then spread over them
    #[arg(long)]
    pub zones: bool,
    /// Return once the cluster serves, and leave it running. Nothing restarts a process that dies
    #[arg(long)]
    pub detach: bool,
    /// A setting for every process, remembered for later starts
    #[arg(long = "set", value_name = "KEY=VALUE", long_help = Settings::HELP)]
    pub settings: Vec<Setting>,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let interrupted = watch_for_interruption()?;
    let (layout, mut children) = bring_up(args, &interrupted)?;
    println!("{}", layout.uri());
    if let Some(console) = ClusterStatus::gather(&layout).console().filter(|_| !args.detach) {
        eprintln!("Console: {console}");
    }
    if args.detach {
        return Ok(());
    }
    eprintln!("Serving. Logs are in {}. Ctrl-C stops the cluster.", layout.dir.join("logs").display());
    // Other commands add processes meanwhile, and a rolling restart leaves none of those that were started here.
    let processes = || Layout::load(&layout.dir).as_ref().unwrap_or(&layout).processes_past_and_present();
    while !interrupted.load(Ordering::Relaxed) && !launch::wait_until_gone(&layout, &processes(), 2 * CHECK_EVERY) {
        for (process, _) in children.extract_if(.., |(_, child)| !matches!(child.try_wait(), Ok(None))) {
            eprintln!(
                "{0} has exited. `waybill cluster start --dir {1} {0}` restarts it.",
                process.name,
                args.dir.display()
            );
        }
    }
    launch::stop(&layout, &processes())
}

pub(crate) fn watch_for_interruption() -> anyhow::Result<Arc<AtomicBool>> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    Ok(interrupted)
}

/// Starts whatever is not running, and returns once the cluster serves. On failure it stops what it started.
pub(crate) fn bring_up(args: &Args, interrupted: &AtomicBool) -> anyhow::Result<(Layout, Vec<(Process, Child)>)> {
    std::fs::create_dir_all(&args.dir).with_context(|| format!("cannot create {}", args.dir.display()))?;
    let lock = File::open(&args.dir)?;
    ensure!(lock.try_lock().is_ok(), "another `waybill cluster up` is starting {}", args.dir.display());

    let is_new = !Layout::exists(&args.dir);
    let _claim = is_new.then(|| claim_port(args.port.unwrap_or(DEFAULT_PORT))).transpose()?;
    let mut layout = if is_new { plan(args)? } else { reload(args)? };
    // A node that started would mark its directory, and then the build that wrote it could not run beside one that is refused.
    for node in layout.processes().iter().filter(|it| it.group().is_some() && launch::pid(&layout, it).is_none()) {
        waybill_server::check_settled(&layout.data_dir(node)).context("refusing to start any process")?;
    }
    let had_auth = layout.is_on("auth");
    layout.zones |= args.zones;
    if layout.change_settings(&args.settings)? {
        ensure!(layout.is_on("auth") == had_auth, "to change `auth`, stop the cluster first: `waybill cluster down`");
        eprintln!("Processes that are running keep their old settings until `waybill cluster restart`.");
    }
    if layout.is_on("auth") && !had_auth {
        let variable = waybill_server::ADMIN_PASSWORD_VARIABLE;
        waybill_server::admin_password()?
            .with_context(|| format!("with auth=true, put admin's password in {variable}"))?;
    }
    layout.secrets().map(|secrets| secrets.create()).transpose()?;
    layout.save()?;
    super::marks::tidy(&layout);

    let is_stopped = |process: &Process| launch::pid(&layout, process).is_none();
    let stopped: Vec<_> = layout.processes().into_iter().filter(is_stopped).collect();
    // After a reboot the others wait for a node that is being replaced, unless they have accepted its successor.
    let leaving: Vec<_> = layout.unfinished_replacements().into_iter().map(|(old, _)| old).filter(is_stopped).collect();
    let (nodes, routers): (Vec<_>, Vec<_>) = stopped.iter().cloned().partition(|process| process.group().is_some());

    let (mut children, mut may_hold_writes) = (Vec::new(), !is_new);
    let mut serve = || {
        start_all(&layout, &leaving)?;
        children.extend(start_all(&layout, &nodes)?);
        // This is the first start, or finishes it.
        if layout.unformed.contains(&GroupId::CATALOG) {
            wait_until_formed(&layout, interrupted)?;
            layout.note_formed(|_| true)?;
        }
        // Clients may be waiting for the routers, whose ports are known in advance.
        may_hold_writes = true;
        children.extend(start_all(&layout, &routers)?);
        wait_until_serving(&layout, interrupted)?;
        layout.note_formed(|_| true)?;
        register::groups(&layout)
    };
    let error = match serve() {
        Ok(removed) => {
            children.retain(|(process, _)| process.group().is_none_or(|group| !removed.contains(&group)));
            layout.forming = None;
            super::groups::retire(&mut layout, &removed)?;
            replace::finish_those_caught_up(&mut layout)?;
            return Ok((layout, children));
        }
        Err(error) => error,
    };
    // The operator may want to look at groups that are waiting, or vouch for a member.
    if error.is::<NotServing>() && !is_new {
        return Err(error.context("the cluster was left running, but is not serving"));
    }
    launch::stop(&layout, &[stopped, leaving].concat())?;
    if !may_hold_writes {
        // The next start can then be of any shape.
        layout.erase()?;
    } else if is_new {
        return Err(
            error.context("the first start failed; its data has been kept, so repeat this command to finish it")
        );
    }
    Err(error)
}

fn start_all(layout: &Layout, processes: &[Process]) -> anyhow::Result<Vec<(Process, Child)>> {
    let start = |process: &Process| Ok((process.clone(), launch::start(layout, process, layout.start_for(process))?));
    processes.iter().map(start).collect()
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct NotServing(String);

/// Two clusters that start at once on one port would both find it free, and then share one set of addresses. One could
/// take the other's processes for its own, and report success. The claim leaves no file, and ends with this process.
fn claim_port(port: u16) -> anyhow::Result<UnixListener> {
    UnixListener::bind_addr(&SocketAddr::from_abstract_name(format!("waybill-cluster-up-{port}"))?)
        .with_context(|| format!("another cluster is starting on port {port}; choose another with --port"))
}

fn plan(args: &Args) -> anyhow::Result<Layout> {
    let mut layout = Layout {
        dir: std::path::absolute(&args.dir)?,
        format: FORMAT,
        name: format!("local-{:016x}", getrandom::u64()?),
        port: args.port.unwrap_or(DEFAULT_PORT),
        groups: args.groups.unwrap_or(3),
        added: 0,
        forming: None,
        unformed: Vec::new(),
        removed: Vec::new(),
        routers: args.routers.unwrap_or(2),
        zones: args.zones,
        replacements: Vec::new(),
        settings: toml::Table::new(),
    };
    layout.check()?;
    layout.unformed = layout.data_groups().chain([GroupId::CATALOG]).collect();
    if let Some(used) = layout.processes().iter().map(|process| layout.data_dir(process)).find(|dir| dir.exists()) {
        bail!(
            "{} exists, but {} does not; restore that file, or use an empty --dir",
            used.display(),
            layout.file().display()
        );
    }
    for port in layout.router_ports() {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .with_context(|| format!("cannot use port {port}; choose another with --port"))?;
    }
    Ok(layout)
}

fn reload(args: &Args) -> anyhow::Result<Layout> {
    let layout = Layout::load(&args.dir)?;
    let shape = [
        ("--groups", args.groups.filter(|&asked| asked as usize != layout.data_groups().count()), layout.groups),
        ("--routers", args.routers.map(u32::from), layout.routers.into()),
        ("--port", args.port.map(u32::from), layout.port.into()),
    ];
    for (flag, asked, made_with) in shape {
        ensure!(
            asked.is_none_or(|asked| asked == made_with),
            "the cluster in {} was made with {flag} {made_with}; leave {flag} out, or use another --dir",
            args.dir.display()
        );
    }
    Ok(layout)
}

fn check_running<'a>(layout: &Layout, mut processes: impl Iterator<Item = &'a ProcessStatus>) -> anyhow::Result<()> {
    match processes.find(|process| process.pid.is_none()) {
        Some(gone) => bail!(launch::last_words(layout, &gone.process)),
        None => Ok(()),
    }
}

fn wait_until_formed(layout: &Layout, interrupted: &AtomicBool) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        let status = ClusterStatus::gather(layout);
        check_running(layout, status.processes.iter().filter(|one| one.node().is_some()))?;
        let Some(&group) = layout.unformed.iter().find(|group| !status.has_primary(**group)) else { return Ok(()) };
        ensure!(started.elapsed() < SERVING_TIME_MAX, "{} has not formed.\n{}", GroupName(group), status.table().text);
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
        std::thread::sleep(CHECK_EVERY);
    }
}

fn wait_until_serving(layout: &Layout, interrupted: &AtomicBool) -> anyhow::Result<()> {
    let started = Instant::now();
    let (mut serving_since, mut removed) = (None, None::<Vec<GroupId>>);
    loop {
        let status = ClusterStatus::gather(layout);
        // A fourth or fifth member stops if its group has shrunk, which the layout may not say. A majority needs neither.
        let is_added = |it: &&ProcessStatus| matches!(it.process.kind, Kind::Node { member, .. } if member.0 as usize > Membership::FOUNDERS);
        let (added, needed): (Vec<_>, Vec<_>) = status.processes.iter().partition(is_added);
        check_running(layout, needed.into_iter())?;
        // One that was removed with `removeShard` alone is still in the layout, and its data may have been deleted.
        if status.has_primary(GroupId::CATALOG) && started.elapsed() > STRAGGLER_TIME_MAX && removed.is_none() {
            removed = register::removed(layout).ok();
        }
        let is_needed = |group: &GroupId| removed.as_ref().is_none_or(|removed| !removed.contains(group));
        let leaderless =
            layout.data_groups().chain([GroupId::CATALOG]).filter(is_needed).find(|group| !status.has_primary(*group));
        let routers_are_up = status.processes.iter().all(|one| one.node().is_some() || one.is_healthy());
        if leaderless.is_none() && routers_are_up {
            let waited = serving_since.get_or_insert_with(Instant::now).elapsed();
            if waited > STRAGGLER_TIME_MAX || status.processes.iter().all(ProcessStatus::is_healthy) {
                for gone in added.iter().filter(|it| it.pid.is_none()) {
                    let advice = "If its group has shrunk, `waybill cluster shrink --dir` takes it off the list.";
                    eprintln!("warning: {}\n{advice}", launch::last_words(layout, &gone.process));
                }
                return Ok(());
            }
        } else if started.elapsed() > SERVING_TIME_MAX {
            let cause =
                leaderless.map_or("A router is silent".into(), |group| format!("{} has no primary", GroupName(group)));
            bail!(NotServing(format!("{cause}.\n{}", status.table().text)));
        }
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
        std::thread::sleep(CHECK_EVERY);
    }
}
