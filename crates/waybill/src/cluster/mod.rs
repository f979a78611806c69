//! `waybill cluster`: running a whole cluster on one machine, forming one on many, and managing either.

mod control;
mod groups;
mod init;
mod jumbo;
pub(crate) mod launch;
pub(crate) mod layout;
mod marks;
mod register;
mod remote;
mod replace;
mod resize;
mod restart;
mod sizing;
pub(crate) mod status;
mod table;
pub(crate) mod up;
mod wait;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use waybill_server::{CLUSTER_HEADER, CONSENT_HEADER};

use layout::Layout;
use status::ClusterStatus;
use table::Verdict;

/// 1 says that the command itself failed, and 2 that it was mistyped.
const NOT_SERVING: u8 = 3;

const VOUCH_RISK: &str = "\
After its machine reboots, a node cannot tell whether its disk is current, so it waits to hear from both of its peers. \
Vouching tells it to trust its disk instead, so that its group can serve while a peer is gone. It also lets a group that has \
lost two disks go on from the third, which may lack the latest writes.

THE RISK: if the disk is not the very one that the node last ran on (it was restored from a backup or a snapshot, or \
it lost writes that it had reported as synced), the group can lose acknowledged writes for good, and transactions \
that touched it can be left half applied. If the missing peer can be brought back, do that instead.";

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start a cluster, or restart the one in --dir, and print its connection string
    Up(up::Args),
    /// Write the settings and certificates for a list of machines, form the cluster once they run, and print its connection string
    #[command(after_help = init::HELP)]
    Init(init::Args),
    /// Wait until every group has a primary and all its members, as a rolling restart must between two machines
    Wait(wait::Args),
    /// Show the state of every process. Without --json, exit 3 if some group has no primary or takes no writes
    Status {
        /// The directory that `cluster up` was given
        #[arg(long, required_unless_present = "uri")]
        dir: Option<PathBuf>,
        /// Ask a router instead, as for a cluster on many machines
        #[arg(long, env = "WAYBILL_URI", hide_env_values = true, value_name = "mongodb://...")]
        uri: Option<String>,
        /// Print JSON, for scripts
        #[arg(long)]
        json: bool,
    },
    /// Start one stopped process again, on whatever its data directory holds; fail if it refuses to start
    Start {
        #[command(flatten)]
        cluster: Existing,
        /// As `status` shows it, such as g0-a or router-1
        name: String,
    },
    /// Start one more group and add it to the running cluster; print its name. The balancer then moves data to it
    AddGroup(groups::AddArgs),
    /// Move all data off a group, showing progress, and then take it out of the cluster
    RemoveGroup {
        #[command(flatten)]
        target: groups::Target,
        /// The group, such as g2
        name: String,
    },
    // It halves a busy document's p99 across zones. No zone is preferred at first, since its loss would make every group
    // elect at once. Prefer the one that the routers and applications run in. See `journal/decisions/preferring-a-zone.md`.
    /// Have every group led from one zone, while its member there is well
    PreferZone {
        #[command(flatten)]
        target: groups::Target,
        /// As its nodes' --zone has it
        #[arg(required_unless_present = "none", value_parser = clap::builder::NonEmptyStringValueParser::new())]
        zone: Option<String>,
        /// Spread the primaries over all zones again
        #[arg(long, conflicts_with = "zone")]
        none: bool,
    },
    /// Replace a member, dead or alive, with a new node at a new address; wait until that has caught up; print its name
    Replace {
        #[command(flatten)]
        cluster: Existing,
        /// The node, such as g0-a or catalog-c
        name: String,
    },
    /// Give a group a fourth and a fifth member; wait until they vote; print their names
    Grow {
        #[command(flatten)]
        cluster: Existing,
        /// Such as g2, or catalog
        group: String,
    },
    /// Take a group of five back to its first three members
    Shrink {
        #[command(flatten)]
        target: groups::Target,
        /// Such as g2, or catalog
        group: String,
    },
    /// Restart processes one at a time, so that clients do not notice. They come back as this build of Waybill
    Restart {
        #[command(flatten)]
        cluster: Existing,
        /// As `status` shows them [default: all]
        names: Vec<String>,
        /// A setting for every process, remembered for later starts
        #[arg(long = "set", value_name = "KEY=VALUE", long_help = waybill_server::Settings::HELP)]
        settings: Vec<waybill_server::Setting>,
    },
    /// End an upgrade, once every process runs this build. After it there is no going back. It may be repeated
    Finalize(groups::Target),
    /// Show the settings that need no restart, or change them in every process
    Settings(control::SettingsArgs),
    /// Have every process read its certificates again. No connection is closed
    ReloadCertificates(groups::Target),
    /// Have a group's primary hand over to a secondary, so that clients do not notice
    StepDown {
        #[command(flatten)]
        target: groups::Target,
        /// Such as g2, or catalog
        group: String,
    },
    /// Move every primary off a machine, and keep them off it
    Empty {
        #[command(flatten)]
        target: groups::Target,
        /// Its nodes' --machine, or else its host name
        machine: String,
        /// Let it have primaries again
        #[arg(long)]
        undo: bool,
    },
    /// Stop every process, and keep the data
    Down {
        #[command(flatten)]
        cluster: Existing,
    },
    /// Tell a waiting node that its disk is current. This can lose acknowledged writes
    #[command(after_help = VOUCH_RISK)]
    Vouch {
        #[command(flatten)]
        cluster: Existing,
        /// The node, such as g0-a
        name: String,
        /// Confirm that you have read the risk below
        #[arg(long)]
        accept_data_loss: bool,
    },
}

#[derive(clap::Args)]
pub(crate) struct Existing {
    /// The directory that `cluster up` was given
    #[arg(long)]
    dir: PathBuf,
}

pub(crate) fn run(command: Command) -> anyhow::Result<ExitCode> {
    let outcome = match command {
        Command::Up(args) => up::run(&args),
        Command::Init(args) => init::run(&args),
        Command::Wait(args) => wait::run(&args),
        Command::Status { dir, uri, json } => return show_status(dir, uri, json),
        Command::Start { cluster, name } => start(&Layout::load(&cluster.dir)?, &name),
        Command::AddGroup(args) => groups::add(&args),
        Command::RemoveGroup { target, name } => groups::remove(&target, &name),
        Command::PreferZone { target, zone, none: _ } => {
            target.run(bson::doc! { "preferZone": zone.unwrap_or_default() }).map(drop)
        }
        Command::Replace { cluster, name } => replace::run(&cluster.dir, &name),
        Command::Grow { cluster, group } => resize::grow(&cluster.dir, &group),
        Command::Shrink { target, group } => resize::shrink(&target, &group),
        Command::Restart { cluster, names, settings } => restart::run(&cluster.dir, &names, &settings),
        Command::Finalize(target) => control::finalize(&target),
        Command::Settings(args) => control::settings(&args),
        Command::ReloadCertificates(target) => control::reload_certificates(&target),
        Command::StepDown { target, group } => control::step_down(&target, &group),
        Command::Empty { target, machine, undo } => control::empty(&target, &machine, undo),
        Command::Down { cluster } => {
            let layout = Layout::load(&cluster.dir)?;
            launch::stop(&layout, &layout.processes_past_and_present())
        }
        Command::Vouch { cluster, name, accept_data_loss } => {
            ensure!(accept_data_loss, "nothing was done.\n\n{VOUCH_RISK}\n\nTo go ahead, add --accept-data-loss.");
            vouch(&Layout::load(&cluster.dir)?, &name)
        }
    };
    outcome.map(|()| ExitCode::SUCCESS)
}

fn show_status(dir: Option<PathBuf>, uri: Option<String>, json: bool) -> anyhow::Result<ExitCode> {
    let Verdict { text, is_serving } = match dir {
        Some(dir) if json => Verdict::of_json(serde_json::to_string(&ClusterStatus::gather(&Layout::load(&dir)?))?),
        Some(dir) => {
            let (layout, target) = (Layout::load(&dir)?, groups::Target::in_directory(dir));
            let jumbos = jumbo::Inquiry::begin(move |command| target.run(command));
            let status = ClusterStatus::gather(&layout);
            status.table_with(&if status.console().is_some() { jumbos.lines() } else { Vec::new() })
        }
        None => remote::status(&uri.unwrap_or_default(), json)?,
    };
    std::io::Write::write_all(&mut std::io::stdout(), (text + "\n").as_bytes())?;
    Ok(if is_serving { ExitCode::SUCCESS } else { NOT_SERVING.into() })
}

pub(crate) fn start(layout: &Layout, name: &str) -> anyhow::Result<()> {
    let process = layout.process(name)?;
    // One that was signalled a moment ago may still be on its way out.
    let is_gone = launch::wait_until_gone(layout, std::slice::from_ref(&process), Duration::from_secs(5));
    ensure!(is_gone, "{name} is already running");
    launch::start_and_confirm(layout, &process)
}

fn vouch(layout: &Layout, name: &str) -> anyhow::Result<()> {
    let process = layout.process(name)?;
    ensure!(process.group().is_some(), "{name} is a router, and has no disk to vouch for");
    let request = status::agent(layout, Duration::from_secs(10))?.post(format!("{}/vouch", layout.url(&process)));
    let password = layout.secrets().map(|secrets| secrets.operator_password()).transpose()?.unwrap_or_default();
    let request = request.header("Authorization", format!("Bearer {password}"));
    let response = request.header(CLUSTER_HEADER, &layout.name).header(CONSENT_HEADER, "true").send_empty();
    let mut response = response.with_context(|| format!("cannot reach {name}; is it running?"))?;
    let answer = response.body_mut().read_to_string()?;
    ensure!(response.status().is_success(), "{name} refused: {}", answer.trim_end());
    print!("{answer}");
    Ok(())
}
