//! The directory that `init` writes. It is also the cluster's `SecretsDir`.
//!
//! ```text
//! DIR/plan.json             where each process runs, and which groups have been formed
//! DIR/MACHINE/NAME.toml     one process's settings, beside that machine's certificates
//! DIR/MACHINE/units/UNIT    an empty file for each of systemd's units that the machine runs
//! ```
//!
//! Invariant: each file is written whole or not at all, the authority before the plan and the plan before what follows from it.
//! So a repeat finishes whatever an interrupted command began. A formed group's files change only on request.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use waybill_server::{SecretsDir, write_whole};

use super::plan::{Endpoint, FORMAT, Plan, Stage};
use super::topology::Topology;

const PLAN_FILE: &str = "plan.json";
const UNITS: &str = "units";
const ROUTER: &str = "router";
const PRIVATE: u32 = 0o600;
/// The keys that say where a process and its peers are.
const PLACE_KEYS: [&str; 6] = ["member", "members", "catalog", "zone", "data_dir", "listen"];

pub(super) struct Output {
    pub dir: PathBuf,
    /// No other command uses the directory meanwhile.
    locked: File,
}

/// What `Output::write` did.
#[derive(Default)]
pub(super) struct Written {
    /// Those whose directories must be copied to them.
    pub machines: BTreeSet<String>,
    /// Files that were replaced, so that their processes must be restarted.
    pub rewritten: Vec<PathBuf>,
    /// Files that differ from the topology, and were left.
    pub kept: Vec<PathBuf>,
}

#[derive(Serialize)]
struct NodeFile<'a> {
    cluster: &'a str,
    group: &'a str,
    member: usize,
    members: Vec<String>,
    replaces: Option<&'a str>,
    zone: &'a str,
    machine: &'a str,
    data_dir: &'a str,
    listen: SocketAddr,
    http: SocketAddr,
    settings: toml::Table,
}

#[derive(Serialize)]
struct RouterFile<'a> {
    cluster: &'a str,
    catalog: Vec<String>,
    listen: SocketAddr,
    http: SocketAddr,
    settings: toml::Table,
}

impl Output {
    pub(super) fn open(dir: &Path) -> anyhow::Result<Self> {
        let open = || fs::create_dir_all(dir).and_then(|()| Ok((dir.canonicalize()?, File::open(dir)?)));
        let (dir, _) = open().with_context(|| format!("cannot create {}", dir.display()))?;
        let locked =
            File::create(dir.join("plan.lock")).with_context(|| format!("cannot write in {}", dir.display()))?;
        match locked.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another `waybill cluster init` is using {}", dir.display()),
            locked => locked?,
        }
        Ok(Self { dir, locked })
    }

    pub(super) fn secrets(&self, plan: &Plan) -> Option<SecretsDir> {
        (!plan.insecure).then(|| SecretsDir(self.dir.clone()))
    }

    pub(super) fn load(dir: &Path) -> anyhow::Result<Option<Plan>> {
        let path = dir.join(PLAN_FILE);
        let read = || {
            let json: serde_json::Value = match fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                bytes => serde_json::from_slice(&bytes?)?,
            };
            ensure!(json["format"] == FORMAT, "it has the format {}, and this build reads {FORMAT}", json["format"]);
            let plan: Plan = serde_json::from_value(json)?;
            let is_whole = |group: &super::plan::Group| {
                BTreeSet::from_iter(group.members.iter().map(|it| &it.zone)).len() == 3 && group.members.len() == 3
            };
            ensure!(!plan.groups.is_empty() && plan.groups.iter().all(is_whole), "a group lacks its three zones");
            Ok(Some(plan))
        };
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    pub(super) fn save(&self, plan: &Plan) -> anyhow::Result<()> {
        write_whole(&self.dir.join(PLAN_FILE), &(serde_json::to_string_pretty(plan)? + "\n"), PRIVATE)?;
        Ok(File::open(&self.dir)?.sync_all()?)
    }

    pub(super) fn write(&self, old: &Plan, plan: &Plan, topology: &Topology, rewrite: bool) -> anyhow::Result<Written> {
        if let Some(secrets) = self.secrets(plan) {
            ensure!(
                old.groups.is_empty() || secrets.authority().exists(),
                "{} is missing; copy it back from any machine, since a new authority would shut the others out",
                secrets.authority().display()
            );
            secrets.create()?;
        }
        self.clear_away(old, plan)?;
        if old != plan {
            self.save(plan)?;
        }
        let mut written = Written::default();
        let machines = BTreeSet::from_iter(processes(plan).into_iter().map(|(machine, _)| machine));
        for machine in machines {
            fs::create_dir_all(self.dir.join(machine).join(UNITS))?;
            if let Some(secrets) = self.secrets(plan).filter(|secrets| !secrets.has_admitted(machine)) {
                secrets.admit(machine, &[machine.to_owned()])?;
                written.machines.insert(machine.to_owned());
            }
        }
        let mut put = |machine: &str, name: &str, text: String, stage: Stage| {
            let (path, unit) = self.paths(machine, name);
            let text = format!("# Written by `waybill cluster init`.\n{text}");
            let (found, wanted) = (fs::read_to_string(&path).ok(), text.parse::<toml::Table>()?);
            let table = found.as_ref().and_then(|found| found.parse::<toml::Table>().ok()).unwrap_or_default();
            let has_moved = stage == Stage::Planned && PLACE_KEYS.iter().any(|key| table.get(*key) != wanted.get(*key));
            if table != wanted && (found.is_none() || rewrite || has_moved) {
                write_whole(&path, &text, PRIVATE)?;
                written.machines.insert(machine.to_owned());
                written.rewritten.extend(found.map(|_| path));
            } else if table != wanted {
                written.kept.push(path);
            }
            anyhow::Ok(File::options().append(true).create(true).open(unit).map(drop)?)
        };
        for (_, group) in plan.live_groups() {
            for (member, place) in group.members.iter().zip(1..) {
                let ([listen, http], machine) = (listeners(&member.at), &member.at.machine);
                let file = NodeFile {
                    cluster: &plan.cluster,
                    group: &group.name,
                    member: place,
                    members: group.addresses(),
                    replaces: member.replaces.as_deref(),
                    zone: &member.zone,
                    machine,
                    data_dir: &member.data_dir,
                    listen,
                    http,
                    settings: settings(topology, machine, &["tls"]),
                };
                put(machine, &group.name, toml::to_string(&file)?, group.stage)?;
            }
        }
        let catalog = &plan.groups[Plan::CATALOG];
        for router in &plan.routers {
            let ([listen, http], settings) = (listeners(router), settings(topology, &router.machine, &["tls", "auth"]));
            let file = RouterFile { cluster: &plan.cluster, catalog: catalog.addresses(), listen, http, settings };
            put(&router.machine, ROUTER, toml::to_string(&file)?, catalog.stage)?;
        }
        // A machine's key must not vanish in a power cut once it has been handed out.
        rustix::fs::syncfs(&self.locked)?;
        Ok(written)
    }

    /// Deletes the files of processes that are no longer to run, and of machines that have none left.
    fn clear_away(&self, old: &Plan, plan: &Plan) -> anyhow::Result<()> {
        let kept = processes(plan);
        let all = old.groups.iter().flat_map(|group| group.members.iter().map(|it| (&*it.at.machine, &*group.name)));
        for (machine, name) in all.chain(processes(old)).filter(|process| !kept.contains(process)) {
            let ((file, unit), dir) = (self.paths(machine, name), self.dir.join(machine));
            let mut files = vec![file, unit];
            if kept.iter().all(|(other, _)| *other != machine) {
                files.extend(SecretsDir(dir.clone()).machine_files());
                files.extend([dir.join(UNITS), dir]);
            }
            // Whatever an operator has put there stays, and so does its directory.
            for path in files {
                match if path.is_dir() { fs::remove_dir(&path) } else { fs::remove_file(&path) } {
                    Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty) => {}
                    removed => removed.with_context(|| format!("cannot delete {}", path.display()))?,
                }
            }
        }
        Ok(())
    }

    /// A process's settings, and its unit.
    fn paths(&self, machine: &str, name: &str) -> (PathBuf, PathBuf) {
        let unit = if name == ROUTER { "waybill-router".to_owned() } else { format!("waybill-node@{name}") };
        (self.dir.join(machine).join(format!("{name}.toml")), self.dir.join(machine).join(UNITS).join(unit))
    }
}

/// Each one's machine and name.
pub(super) fn processes(plan: &Plan) -> BTreeSet<(&str, &str)> {
    let nodes =
        plan.live_groups().flat_map(|(_, group)| group.members.iter().map(|it| (&*it.at.machine, &*group.name)));
    nodes.chain(plan.routers.iter().map(|router| (&*router.machine, ROUTER))).collect()
}

/// A machine may be reached by an address that is not its own, so it listens on all. Loopback addresses share one machine.
fn listeners(at: &Endpoint) -> [SocketAddr; 2] {
    let ip = match at.machine.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if at.machine == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    [at.port, at.port + 1].map(|port| SocketAddr::new(ip, port))
}

fn settings(topology: &Topology, machine: &str, guards: &[&str]) -> toml::Table {
    let mut settings = topology.settings.clone();
    if topology.insecure {
        settings.insert("insecure_listen_anywhere".into(), true.into());
    } else {
        settings.insert("secrets_dir".into(), topology.config_dir(machine).into());
        settings.extend(guards.iter().map(|&guard| (guard.to_owned(), true.into())));
    }
    settings
}
