//! `waybill cluster add-group` and `remove-group`. The cluster does the work, so either may be interrupted and repeated.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bson::{Bson, Document, RawDocumentBuf, doc};
use waybill_protocol::GroupId;
use waybill_server::GroupName;

use super::layout::Layout;
use super::replace::BEFORE_DELETING;
use super::status::ProcessStatus;
use super::{jumbo, launch, register};

const REPORT_EVERY: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_millis(100);
const FORMING_TIME_MAX: Duration = Duration::from_secs(60);
/// Enough for an election in the catalog, or a router's restart.
const SILENCE_MAX: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(crate) struct Target {
    /// The directory that `cluster up` was given
    #[arg(long, required_unless_present = "uri")]
    pub(super) dir: Option<PathBuf>,
    /// Go through a router instead, as for a cluster on many machines
    #[arg(long, env = "WAYBILL_URI", hide_env_values = true, value_name = "mongodb://...")]
    uri: Option<String>,
}

#[derive(clap::Args)]
pub(crate) struct AddArgs {
    #[command(flatten)]
    target: Target,
    /// With --uri: a group whose nodes have been started with --new-group, as g3/host:port,host:port,host:port
    #[arg(required_unless_present = "dir", conflicts_with = "dir", value_name = "NAME/MEMBERS")]
    group: Option<String>,
    /// Stay and show the balancer's progress, until the data is even
    #[arg(long)]
    wait: bool,
}

pub(crate) fn add(args: &AddArgs) -> anyhow::Result<()> {
    let name = match (&args.target.dir, &args.group) {
        (Some(dir), _) => add_local(dir, &args.target)?,
        (None, group) => args.target.run(doc! { "addShard": group })?.get_str("shardAdded")?.to_owned(),
    };
    println!("{name}");
    while args.wait && !report_balance(&args.target.run(doc! { "balancerStatus": 1 })?)? {
        std::thread::sleep(REPORT_EVERY);
    }
    Ok(())
}

fn add_local(dir: &Path, target: &Target) -> anyhow::Result<String> {
    let _lock = Layout::lock(dir)?;
    let mut layout = Layout::load(dir)?;
    let routers = layout.processes().into_iter().filter(|process| process.group().is_none());
    ensure!(
        routers.filter_map(|router| launch::pid(&layout, &router)).next().is_some(),
        "the cluster is not running; start it with `waybill cluster up --dir {}`",
        dir.display()
    );
    let group = layout.forming.unwrap_or(GroupId(layout.groups + layout.added));
    if layout.forming.replace(group).is_none() {
        layout.added += 1;
        layout.unformed.push(group);
        layout.check()?;
        layout.save()?;
    }
    let (name, members) = (GroupName(group).to_string(), layout.members(group));
    for member in members.iter().filter(|member| launch::pid(&layout, member).is_none()) {
        launch::start(&layout, member, layout.start_for(member))?;
    }
    let began = Instant::now();
    while let Some(status) =
        members.iter().map(|it| ProcessStatus::ask(&layout, it.clone())).find(|it| !it.is_healthy())
    {
        ensure!(
            status.pid.is_some(),
            "{}\nRepeat this command to go on.",
            launch::last_words(&layout, &status.process)
        );
        ensure!(began.elapsed() < FORMING_TIME_MAX, "{name} has not formed: {}", status.complaint());
        std::thread::sleep(CHECK_EVERY);
    }
    layout.note_formed(|formed| formed == group)?;
    target.run(doc! { "addShard": format!("{name}/{}", layout.member_addresses(group).join(",")) })?;
    layout.forming = None;
    layout.save()?;
    Ok(name)
}

/// Whether there is nothing more to wait for.
fn report_balance(status: &Document) -> anyhow::Result<bool> {
    if status.get_bool("balanced")? {
        let jumbos = jumbo::lines(status);
        jumbos.iter().for_each(|line| eprintln!("{line}"));
        eprintln!("The data is {}.", if jumbos.is_empty() { "even" } else { "as even as its shard keys allow" });
        return Ok(true);
    }
    ensure!(status.get_str("mode")? != "off", "the balancer is stopped; send balancerStart to let it move data");
    let moves = status.get_array("moves")?.len();
    let is_outside_window = status.contains_key("activeWindow") && !status.get_bool("inBalancerRound")?;
    ensure!(
        moves > 0 || !is_outside_window,
        "the balancer moves data only in its activeWindow; wait for that, or unset it"
    );
    eprintln!("{} to move, in {moves} moves now{}", mebibytes(status.get("bytesToMove")), estimate(status));
    Ok(false)
}

pub(crate) fn remove(target: &Target, name: &str) -> anyhow::Result<()> {
    loop {
        let reply = target.run(doc! { "removeShard": name })?;
        if reply.get_str("state")? == "completed" {
            break;
        }
        let left = reply.get_document("remaining")?;
        let (ranges, whole) = (left.get_i64("chunks")?, left.get_i64("collectionsToMove")?);
        let note = reply.get_str("note").map_or_else(|_| estimate(&reply), |note| format!("; {note}"));
        match ranges + whole {
            0 if reply.contains_key("note") => eprintln!("{name} has no data left{note}"),
            0 => eprintln!("{name} is empty, and is handing in its record of transactions"),
            _ => eprintln!(
                "{name} has {} in {ranges} ranges and {whole} unsharded collections{note}",
                mebibytes(left.get("bytes"))
            ),
        }
        std::thread::sleep(REPORT_EVERY);
    }
    let Some(dir) = &target.dir else {
        eprintln!("{name} has been removed. Its nodes may be stopped, and their data deleted.");
        return Ok(());
    };
    let _lock = Layout::lock(dir)?;
    let mut layout = Layout::load(dir)?;
    let removed: Vec<_> = layout.data_groups().filter(|&group| GroupName(group).to_string() == name).collect();
    retire(&mut layout, &removed)?;
    eprintln!("{name} has been removed and stopped. {}-* may be deleted.", layout.dir.join(name).display());
    eprintln!("{BEFORE_DELETING}");
    Ok(())
}

/// Stops the nodes of groups that the cluster has removed, and forgets them.
pub(crate) fn retire(layout: &mut Layout, groups: &[GroupId]) -> anyhow::Result<()> {
    let mut nodes = layout.processes_past_and_present();
    nodes.retain(|node| node.group().is_some_and(|group| groups.contains(&group)));
    launch::stop(layout, &nodes)?;
    layout.removed.extend(groups);
    layout.forming.take_if(|group| groups.contains(group));
    layout.save()
}

fn mebibytes(bytes: Option<&Bson>) -> String {
    let bytes = bytes.and_then(|bytes| bytes.as_i64().or(bytes.as_i32().map(i64::from))).unwrap_or(0);
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}

fn estimate(reply: &Document) -> String {
    reply.get_f64("secondsLeft").map_or_else(|_| String::new(), |seconds| format!("; about {seconds:.0} s left"))
}

impl Target {
    pub(super) fn in_directory(dir: PathBuf) -> Self {
        Self { dir: Some(dir), uri: None }
    }

    /// Every command sent here may be repeated, so it goes to any router that answers.
    pub(super) fn run(&self, command: Document) -> anyhow::Result<Document> {
        let Some(dir) = &self.dir else {
            let uri = self.uri.as_deref().context("give --dir or --uri")?;
            return Ok(waybill_client::run_on_admin(uri, &RawDocumentBuf::try_from(&command)?)?.try_into()?);
        };
        let (layout, began) = (Layout::load(dir)?, Instant::now());
        for port in layout.router_ports().cycle() {
            match register::connect(&layout, port).and_then(|mut router| register::run(&mut router, command.clone())) {
                Err(error) if !error.is::<register::Refused>() && began.elapsed() < SILENCE_MAX => {
                    std::thread::sleep(CHECK_EVERY)
                }
                answered => return answered,
            }
        }
        bail!("the cluster has no router")
    }
}
