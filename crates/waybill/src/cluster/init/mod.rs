//! `waybill cluster init`: from a list of machines to a cluster that serves. It may be interrupted and repeated.
//!
//! `topology` reads the list, `plan` places the members, `output` writes each machine's files, and `forming` founds and adds the
//! groups once their nodes run. Copying the files and starting the processes is left to the operator's own tools.

mod forming;
mod output;
mod plan;
mod remote;
mod topology;

use std::path::{Path, PathBuf};

use waybill_server::SecretsDir;

use super::wait::Patience;
use forming::Forming;
use output::{Output, Written};
use plan::{Plan, Stage};
use remote::{Remote, Router, Stranger};
use topology::Topology;

const NAMED_MAX: usize = 6;

pub(super) const HELP: &str = r#"The topology is a TOML file:

    cluster = "larkspur"
    routers = ["app[1-4]"]

    [zones]
    a = ["db-a[1-20]"]
    b = ["db-b[1-20]"]
    c = ["db-c[1-20]"]

Copy OUT/MACHINE to /etc/waybill on each machine, and start the units that its `units` names. The first user, admin, gets the
password in WAYBILL_ADMIN_PASSWORD. Keep OUT, and keep it off the servers. To add capacity, list more machines and repeat this.
docs/operate/deploying.md has the other keys."#;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The machines and their zones
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    /// Holds the authority, the plan and a directory for each machine [default: the cluster's name, beside the topology]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Write the files, and do not wait for any process
    #[arg(long)]
    write_only: bool,
    /// Print where each process would run, as JSON, and do nothing
    #[arg(long, conflicts_with_all = ["write_only", "rewrite"])]
    dry_run: bool,
    /// Also replace settings files that differ from the topology, as after a change to its [settings]
    #[arg(long)]
    rewrite: bool,
    /// Give up waiting after this long, and exit 1
    #[arg(long, default_value_t = 300, value_name = "SECONDS")]
    timeout: u32,
}

pub(super) fn run(args: &Args) -> anyhow::Result<()> {
    let topology = Topology::read(&args.topology)?;
    let beside = || args.topology.parent().unwrap_or(Path::new(".")).join(&topology.cluster);
    let dir = args.out.clone().unwrap_or_else(beside);
    let load = || anyhow::Ok(Output::load(&dir)?.unwrap_or_else(|| Plan::empty(&topology)));
    if args.dry_run {
        let json = serde_json::to_string_pretty(&load()?.revised(&topology)?)? + "\n";
        return Ok(std::io::Write::write_all(&mut std::io::stdout(), json.as_bytes())?);
    }
    let output = Output::open(&dir)?;
    let recorded = load()?;
    let old = with_removals(recorded.clone(), &output)?;
    let plan = old.revised(&topology)?;
    if old.groups.is_empty() && output.secrets(&plan).is_some_and(|secrets| !secrets.authority().exists()) {
        check_that_none_runs(&plan)?;
    }
    let written = output.write(&old, &plan, &topology, args.rewrite)?;
    report(&recorded, &plan, &topology, &written, &output.dir);
    if args.write_only {
        return Ok(());
    }
    if !plan.insecure && plan.groups[Plan::CATALOG].stage == Stage::Planned && forming::first_password().is_err() {
        eprintln!("A new cluster needs the password of its first user in {}.", waybill_server::ADMIN_PASSWORD_VARIABLE);
    }
    let remote = Remote::new(&plan, output.secrets(&plan))?;
    Forming { plan, output: &output, remote: &remote }.run(&mut Patience::new(args.timeout))?;
    println!("{}", remote.public_uri());
    Ok(())
}

/// Files of a new authority, if they were copied to a running cluster's machines, would shut each process out at its next start.
/// Such a process is known by its certificate, which a throwaway authority does not accept.
fn check_that_none_runs(plan: &Plan) -> anyhow::Result<()> {
    let throwaway = tempfile::tempdir()?;
    let secrets = SecretsDir(throwaway.path().to_owned());
    secrets.create()?;
    let remote = Remote::new(plan, Some(secrets))?;
    let answers = remote.ask_members(&Vec::from_iter(&plan.groups)).into_iter().flatten();
    answers.filter_map(Result::err).find(anyhow::Error::is::<Stranger>).map_or(Ok(()), Err)
}

/// Only the catalog knows which groups have been removed. Their files go, and their machines may leave the topology.
fn with_removals(plan: Plan, output: &Output) -> anyhow::Result<Plan> {
    if plan.groups.first().is_none_or(|catalog| catalog.stage != Stage::Formed) {
        return Ok(plan);
    }
    let remote = Remote::new(&plan, output.secrets(&plan))?;
    let mut forming = Forming { plan, output, remote: &remote };
    match forming.ask_catalog(Router::list) {
        Ok(Ok((listing, _))) => forming.note(&listing)?,
        _ => eprintln!("The catalog does not answer, so it is not known whether any group has been removed."),
    }
    Ok(forming.plan)
}

fn report(old: &Plan, plan: &Plan, topology: &Topology, written: &Written, dir: &Path) {
    let (groups, routers) = (plan.live_groups().count() - 1, plan.routers.len());
    eprintln!("The plan in {} has a catalog, data groups: {groups}, and routers: {routers}.", dir.display());
    let (before, after) = (output::processes(old), output::processes(plan));
    let paths = |paths: &[PathBuf]| Vec::from_iter(paths.iter().map(|path| path.display().to_string()));
    let notes = [
        ("Copy each of these machines its directory, and start its units", Vec::from_iter(written.machines.clone())),
        ("Restart the processes of these files, which have changed", paths(&written.rewritten)),
        ("These differ from the topology, and were left; --rewrite would replace them", paths(&written.kept)),
        ("Stop and disable", before.difference(&after).map(|(machine, name)| format!("{name} on {machine}")).collect()),
        (
            "These machines hold no node, until `groups` is raised or three zones have such a machine",
            plan.idle_machines(topology).into_iter().map(str::to_owned).collect(),
        ),
    ];
    for (note, names) in notes.into_iter().filter(|(_, names)| !names.is_empty()) {
        let more = (names.len() > NAMED_MAX).then(|| format!("and {} more", names.len() - NAMED_MAX));
        eprintln!("{note}: {}.", Vec::from_iter(names.into_iter().take(NAMED_MAX).chain(more)).join(", "));
    }
}
