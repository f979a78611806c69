//! Which processes a cluster on one machine has, and the addresses and files of each.
//!
//! ```text
//! DIR/cluster.toml    the cluster's name, shape and settings
//! DIR/g0-a/           a node's data, and nothing else: it may be swapped or deleted
//! DIR/logs/g0-a.log
//! DIR/run/g0-a.pid
//! DIR/secrets/        with auth=true or tls=true
//! ```

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use waybill_protocol::{GroupId, MemberId, unknown_format};
use waybill_server::{GroupName, HTTP_PORT, MARK_DIR, NODE_PORT, SecretsDir, Setting, Settings, mark_file};

use super::launch::Start;

pub(super) const FILE_NAME: &str = "cluster.toml";
const WITHOUT_LOGINS: &str = "insecure_without_logins";
const REPLICA_SET: &str = "replica_set";
/// Of that file.
pub(crate) const FORMAT: u32 = 2;
const MEMBER_LETTERS: [char; 3] = ['a', 'b', 'c'];
const ESCAPED_IN_OPTIONS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-').remove(b'_');
const ADDRESSES_PER_PORT: u32 = 254;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Layout {
    #[serde(skip)]
    pub dir: PathBuf,
    pub format: u32,
    /// Random, so that a cluster never mistakes an earlier one's processes or marks for its own.
    pub name: String,
    pub port: u16,
    /// As it was made.
    pub groups: u32,
    #[serde(default)]
    pub added: u32,
    /// The last group added, until the catalog has it.
    pub forming: Option<GroupId>,
    /// Those that have not yet been seen with a primary. No router has been told of them, so they have nothing to lose.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unformed: Vec<GroupId>,
    #[serde(default)]
    pub removed: Vec<GroupId>,
    pub routers: u16,
    #[serde(default)]
    pub zones: bool,
    /// Only those that were asked for.
    pub settings: toml::Table,
    /// Oldest first. A fourth or a fifth member is among them, though it replaced nobody.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replacements: Vec<Replacement>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Replacement {
    pub group: GroupId,
    pub member: MemberId,
    /// The newcomer has not yet been seen to catch up, so the group may still need the node that it replaces.
    #[serde(default)]
    pub unfinished: bool,
    /// Its group has shrunk since. It stays listed, for the names and addresses of later ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub removed: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Process {
    pub name: String,
    pub ip: Ipv4Addr,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Node { group: GroupId, member: MemberId },
    Router { port: u16 },
}

impl Layout {
    pub(crate) fn exists(dir: &Path) -> bool {
        dir.join(FILE_NAME).exists()
    }

    pub(crate) fn load(dir: &Path) -> anyhow::Result<Self> {
        let shown = dir.display();
        ensure!(Self::exists(dir), "{shown} holds no cluster; make one with `waybill cluster up --dir {shown}`");
        let path = dir.join(FILE_NAME);
        let unreadable = || format!("cannot read {}", path.display());
        let read = || anyhow::Ok(std::fs::read_to_string(&path)?.parse::<toml::Table>()?);
        let table = read().with_context(unreadable)?;
        // The first format did not name itself.
        let format = table.get("format").cloned().unwrap_or(1.into());
        ensure!(format == FORMAT.into(), unknown_format(path.display(), format, FORMAT..=FORMAT));
        let layout: Self = table.try_into().with_context(unreadable)?;
        layout.check()?;
        Ok(Self { dir: std::path::absolute(dir)?, ..layout })
    }

    /// Held by a command that changes the layout, from before it loads it. Waits for any other.
    pub(crate) fn lock(dir: &Path) -> anyhow::Result<std::fs::File> {
        Self::load(dir)?;
        let lock = std::fs::File::open(dir)?;
        lock.lock()?;
        Ok(lock)
    }

    pub(crate) fn save(&self) -> anyhow::Result<()> {
        let draft = self.dir.join("cluster.toml.new");
        std::fs::write(&draft, toml::to_string(self)?)?;
        std::fs::File::open(&draft)?.sync_all()?;
        std::fs::rename(&draft, self.file())?;
        Ok(std::fs::File::open(&self.dir)?.sync_all()?)
    }

    /// Removes all but the logs of a cluster that has stopped.
    pub(crate) fn erase(&self) -> anyhow::Result<()> {
        for process in self.processes_past_and_present() {
            let Kind::Node { .. } = process.kind else { continue };
            Some(self.data_dir(&process)).filter(|dir| dir.exists()).map(std::fs::remove_dir_all).transpose()?;
            super::marks::remove(self, &process);
        }
        let _ = std::fs::remove_file(super::marks::link(self));
        Ok(std::fs::remove_file(self.file())?)
    }

    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let (port, groups, routers) = (self.port, self.groups.saturating_add(self.added), self.routers);
        ensure!(port > 0 && groups > 0 && routers > 0, "--port, --groups and --routers must be at least 1");
        ensure!(port.checked_add(routers - 1).is_some(), "{routers} routers do not fit above port {port}");
        let needed =
            (3 * (u64::from(groups) + 1) + self.replacements.len() as u64).div_ceil(u64::from(ADDRESSES_PER_PORT) - 1);
        ensure!(needed <= routers.into(), "{groups} groups need the addresses of more ports: use --routers {needed}");
        Ok(())
    }

    pub(crate) fn uri(&self) -> String {
        let routers: Vec<_> = self.router_ports().map(|port| format!("{}:{port}", Ipv4Addr::LOCALHOST)).collect();
        let options = self.tls_secrets().map(|secrets| {
            let authority = secrets.authority();
            format!("?tls=true&tlsCAFile={}", utf8_percent_encode(&authority.to_string_lossy(), ESCAPED_IN_OPTIONS))
        });
        format!("mongodb://{}/{}", routers.join(","), options.unwrap_or_default())
    }

    pub(crate) fn url(&self, process: &Process) -> String {
        format!("{}://{}", if self.is_on("tls") { "https" } else { "http" }, process.http())
    }

    /// If drivers and HTTP callers must use TLS.
    pub(crate) fn tls_secrets(&self) -> Option<SecretsDir> {
        self.secrets().filter(|_| self.is_on("tls"))
    }

    pub(crate) fn router_ports(&self) -> impl Iterator<Item = u16> + Clone + use<> {
        self.port..=self.port + (self.routers - 1)
    }

    pub(crate) fn data_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        let removed = self.removed.clone();
        (0..self.groups + self.added).map(GroupId).filter(move |group| !removed.contains(group))
    }

    pub(crate) fn start_for(&self, process: &Process) -> Start {
        let is_new = process.group().is_some_and(|group| self.unformed.contains(&group));
        if is_new && self.predecessor(process).is_none() { Start::First } else { Start::Again }
    }

    /// To be called before any router hears of these groups. From then on an empty disk in them is a lost one.
    pub(crate) fn note_formed(&mut self, is_formed: impl Fn(GroupId) -> bool) -> anyhow::Result<()> {
        self.unformed.retain(|group| !is_formed(*group));
        self.save()
    }

    pub(crate) fn processes(&self) -> Vec<Process> {
        let nodes = self.data_groups().chain([GroupId::CATALOG]).flat_map(|group| self.members(group));
        let routers = self.router_ports().zip(0..).map(|(port, index)| Process {
            name: format!("router-{index}"),
            ip: self.ip(index),
            kind: Kind::Router { port },
        });
        nodes.chain(routers).collect()
    }

    pub(crate) fn process(&self, name: &str) -> anyhow::Result<Process> {
        let found = self.processes_past_and_present().into_iter().find(|process| process.name == name);
        found.with_context(|| format!("this cluster has no process {name:?}; `waybill cluster status` lists them"))
    }

    /// With the nodes that have been replaced, which can still be started and stopped.
    pub(crate) fn processes_past_and_present(&self) -> Vec<Process> {
        let past = self.newcomers().filter_map(|newcomer| self.predecessor(&newcomer));
        self.processes().into_iter().chain(past).chain(self.newcomers_if_removed(true)).collect()
    }

    pub(crate) fn members(&self, group: GroupId) -> Vec<Process> {
        let holder = |member| self.nodes_of(group).filter(|one| one.kind == Kind::Node { group, member }).last();
        (1..).map(MemberId).map_while(holder).collect()
    }

    /// Its members, each after those that it has replaced.
    fn nodes_of(&self, group: GroupId) -> impl Iterator<Item = Process> {
        self.founders(group).into_iter().chain(self.newcomers_if_removed(false))
    }

    fn newcomers_if_removed(&self, removed: bool) -> impl Iterator<Item = Process> {
        self.newcomers().zip(&self.replacements).filter(move |(_, it)| it.removed == removed).map(|(node, _)| node)
    }

    /// A group's names go on from d, and then from 27. Addresses are taken from the far end of the cluster's own.
    pub(crate) fn newcomers(&self) -> impl Iterator<Item = Process> {
        self.replacements.iter().enumerate().map(|(place, &Replacement { group, member, .. })| {
            let number = 3 + self.replacements[..place].iter().filter(|earlier| earlier.group == group).count();
            let suffix = ('a'..='z').nth(number).map_or_else(|| (number + 1).to_string(), String::from);
            Process {
                name: format!("{}-{suffix}", GroupName(group)),
                ip: self.ip(u32::from(self.routers) * ADDRESSES_PER_PORT - 1 - place as u32),
                kind: Kind::Node { group, member },
            }
        })
    }

    /// Each old node and its newcomer.
    pub(crate) fn unfinished_replacements(&self) -> Vec<(Process, Process)> {
        let newcomers = self.newcomers().zip(&self.replacements).filter(|(_, replacement)| replacement.unfinished);
        newcomers.filter_map(|(new, _)| Some((self.predecessor(&new)?, new))).collect()
    }

    /// This member has caught up, so none of those before it is needed any more.
    pub(crate) fn finish_replacing(&mut self, new: &Process) -> anyhow::Result<()> {
        let count = self.newcomers().position(|one| one.name == new.name).map_or(0, |place| place + 1);
        for replacement in &mut self.replacements[..count] {
            replacement.unfinished &= new.kind != Kind::Node { group: replacement.group, member: replacement.member };
        }
        self.save()
    }

    /// The node that this one replaced.
    pub(crate) fn predecessor(&self, process: &Process) -> Option<Process> {
        let nodes: Vec<_> = self.nodes_of(process.group()?).filter(|one| one.kind == process.kind).collect();
        nodes.windows(2).find(|pair| pair[1].name == process.name).map(|pair| pair[0].clone())
    }

    /// A node's `--members`. One that has been replaced still has its own address. The others are given that too until
    /// the replacement has finished: they may not have accepted it, and their membership says so if they have.
    pub(crate) fn addresses_for(&self, node: &Process) -> Vec<String> {
        let members = node.group().into_iter().flat_map(|group| self.members(group));
        let leaving: Vec<_> = self.unfinished_replacements().into_iter().map(|(old, _)| old).collect();
        let holder = |member: Process| {
            [node].into_iter().chain(&leaving).find(|one| one.kind == member.kind).unwrap_or(&member).address()
        };
        members.map(holder).collect()
    }

    fn founders(&self, group: GroupId) -> [Process; 3] {
        let first = u32::from(self.routers) + if group == GroupId::CATALOG { 0 } else { 3 * (group.0 + 1) };
        std::array::from_fn(|index| Process {
            name: format!("{}-{}", GroupName(group), MEMBER_LETTERS[index]),
            ip: self.ip(first + index as u32),
            kind: Kind::Node { group, member: MemberId(index as u64 + 1) },
        })
    }

    pub(crate) fn member_addresses(&self, group: GroupId) -> Vec<String> {
        self.members(group).iter().map(Process::address).collect()
    }

    /// Each router's port owns the addresses 127.PORT.x. Two running clusters share no port, and so no address.
    fn ip(&self, index: u32) -> Ipv4Addr {
        let [high, low] = (self.port + (index / ADDRESSES_PER_PORT) as u16).to_be_bytes();
        Ipv4Addr::new(127, high, low, (index % ADDRESSES_PER_PORT) as u8 + 1)
    }

    pub(crate) fn zone(&self, member: MemberId) -> Option<String> {
        self.zones.then(|| format!("zone-{}", MEMBER_LETTERS[(member.0 as usize - 1) % MEMBER_LETTERS.len()]))
    }

    pub(crate) fn file(&self) -> PathBuf {
        self.dir.join(FILE_NAME)
    }

    /// Says whether they change anything while a process runs. It refuses those that would part new processes from the running ones.
    pub(crate) fn change_settings(&mut self, given: &[Setting]) -> anyhow::Result<bool> {
        let certificates = |it: &Self| (it.secrets().and_then(|dir| std::path::absolute(dir.0).ok()), it.is_on("tls"));
        let (before, certificates_before) = (self.settings.clone(), certificates(self));
        let had_auth = self.is_on("auth");
        for (key, mut value) in Setting::over_environment(given)? {
            // Later commands may be run from any directory.
            if let ("secrets_dir", Some(path)) = (key.as_str(), value.as_str()) {
                value = toml::Value::from(&*std::path::absolute(path)?.to_string_lossy());
            }
            self.settings.insert(key, value);
        }
        // Every router here has these settings, so to turn `auth` off in them is no oversight.
        if self.is_on("auth") {
            self.settings.remove(WITHOUT_LOGINS);
        } else if had_auth {
            self.settings.insert(WITHOUT_LOGINS.into(), true.into());
        }
        Settings::from_table(self.settings.clone())?;
        if self.settings.get(REPLICA_SET) != before.get(REPLICA_SET) && self.replica_set_address().is_some() {
            let has_owner = self.routers == 1 || self.posing_router().is_some();
            ensure!(has_owner, "replica_set must end in the port of the one router that is to pose as it");
        }
        let is_running = || self.processes().iter().any(|process| super::launch::pid(self, process).is_some());
        ensure!(
            certificates(self) == certificates_before || !is_running(),
            "the running processes would have other certificates than the new ones, so stop the cluster first: `waybill cluster down`"
        );
        Ok(self.settings != before && is_running())
    }

    /// `replica_set` is only for the router that it names: drivers give up for good any other that poses as it.
    pub(crate) fn settings_of(&self, process: &Process) -> toml::Table {
        let mut settings = self.settings.clone();
        if self.posing_router().is_some_and(|router| router.name != process.name) {
            settings.remove(REPLICA_SET);
        }
        settings
    }

    fn replica_set_address(&self) -> Option<String> {
        Some(Settings::from_table(self.settings.clone()).ok()?.replica_set()?.1)
    }

    fn posing_router(&self) -> Option<Process> {
        let port = self.replica_set_address()?.rsplit_once(':')?.1.parse().ok()?;
        self.processes().into_iter().find(|process| process.kind == Kind::Router { port })
    }

    pub(crate) fn is_on(&self, setting: &str) -> bool {
        self.settings.get(setting).and_then(toml::Value::as_bool).unwrap_or(false)
    }

    /// The directory that a setting names, or else the cluster's own if it needs one.
    pub(crate) fn secrets(&self) -> Option<SecretsDir> {
        let given = self.settings.get("secrets_dir").and_then(toml::Value::as_str).map(PathBuf::from);
        given.or_else(|| (self.is_on("auth") || self.is_on("tls")).then(|| self.dir.join("secrets"))).map(SecretsDir)
    }

    pub(crate) fn data_dir(&self, process: &Process) -> PathBuf {
        self.dir.join(&process.name)
    }

    /// A replacement stands for another machine, so it does not share its predecessor's mark.
    pub(crate) fn mark_dir(&self, process: &Process) -> PathBuf {
        match self.newcomers().find(|one| one.name == process.name) {
            Some(_) => Path::new(MARK_DIR).join(format!("waybill.{}.{}", self.name, process.name)),
            None => MARK_DIR.into(),
        }
    }

    pub(crate) fn mark_file(&self, process: &Process, group: GroupId, member: MemberId) -> PathBuf {
        mark_file(&self.mark_dir(process), &self.name, group, member)
    }

    pub(crate) fn log_file(&self, process: &Process) -> PathBuf {
        self.dir.join(format!("logs/{}.log", process.name))
    }

    pub(crate) fn pid_file(&self, process: &Process) -> PathBuf {
        self.dir.join(format!("run/{}.pid", process.name))
    }
}

impl Process {
    /// Where a node's peers and routers reach it.
    pub(crate) fn address(&self) -> String {
        format!("{}:{NODE_PORT}", self.ip)
    }

    pub(crate) fn http(&self) -> SocketAddr {
        (self.ip, HTTP_PORT).into()
    }

    pub(crate) fn group(&self) -> Option<GroupId> {
        match self.kind {
            Kind::Node { group, .. } => Some(group),
            Kind::Router { .. } => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn layout(port: u16, groups: u32, routers: u16) -> Layout {
        Layout {
            dir: PathBuf::new(),
            format: FORMAT,
            zones: false,
            name: String::new(),
            port,
            groups,
            added: 0,
            forming: None,
            unformed: Vec::new(),
            removed: Vec::new(),
            routers,
            settings: toml::Table::new(),
            replacements: Vec::new(),
        }
    }

    #[test]
    fn neighbouring_clusters_of_the_largest_size_share_no_address() {
        let clusters = [layout(27017, 167, 2), layout(27019, 83, 1), layout(65532, 336, 4)];
        clusters.iter().for_each(|cluster| cluster.check().unwrap());
        let addresses: Vec<_> = clusters.iter().flat_map(Layout::processes).map(|process| process.ip).collect();
        assert_eq!(addresses.iter().collect::<BTreeSet<_>>().len(), addresses.len());
        assert!(layout(27017, 168, 2).check().unwrap_err().to_string().contains("--routers 3"));
    }
}
