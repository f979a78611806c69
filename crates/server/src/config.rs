//! What a node or a router is told at its start. A flag beats the environment, which beats the file.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use waybill_protocol::{GroupId, MemberId};

use crate::{Setting, Settings, node, router};

// Both lie below the ports that the kernel hands to outgoing connections, which could otherwise take them first.
pub const NODE_PORT: u16 = 7400;
pub const HTTP_PORT: u16 = 7401;
pub const CLIENT_PORT: u16 = 27017;

pub const MARK_DIR: &str = "/dev/shm";

/// Where a member keeps its mark. The data directory's path is no part of it: an old copy elsewhere must be found out.
pub fn mark_file(mark_dir: &Path, cluster: &str, group: GroupId, member: MemberId) -> PathBuf {
    mark_dir.join(format!("waybill.{cluster}.{}.{member}.mark", GroupName(group)))
}

/// Where a member keeps what it has seen of its peers' uptimes. It ends like a mark, so that any release's launcher clears it away.
pub fn sightings_file(mark_file: &Path) -> PathBuf {
    mark_file.with_extension("peers.mark")
}

/// Whether `mark_file` could give this name, for any cluster and member.
pub(crate) fn is_mark_name(name: &str) -> bool {
    matches!(Vec::from_iter(name.split('.'))[..], ["waybill", _, _, _, "mark"])
}

#[derive(clap::Args, Serialize)]
pub struct NodeArgs {
    /// `catalog`, or g0, g1, ...
    #[arg(long, env = "WAYBILL_GROUP")]
    group: Option<String>,
    /// This node's place in --members, from 1. A fourth and a fifth join a group of three, from empty directories
    #[arg(long, env = "WAYBILL_MEMBER")]
    member: Option<u32>,
    /// The group's three or five members, in the same order everywhere
    #[arg(long, env = "WAYBILL_MEMBERS", value_delimiter = ',', value_name = "HOST:PORT,...")]
    members: Option<Vec<String>>,
    /// Holds the log and the store
    #[arg(long, env = "WAYBILL_DATA_DIR", value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Where routers and peers connect; peers are dialled from the same address [default: 127.0.0.1:7400]
    #[arg(long, env = "WAYBILL_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// On tmpfs, and never backed up: a small file here proves the disk current after a crash [default: /dev/shm]
    #[arg(long, env = "WAYBILL_MARK_DIR", value_name = "DIR")]
    mark_dir: Option<PathBuf>,
    /// The rack or data centre that this node is in. Primaries are spread evenly over zones, and within each over machines
    #[arg(long, env = "WAYBILL_ZONE", value_name = "NAME")]
    zone: Option<String>,
    /// The machine that this node is on, for the same purpose [default: its host name]
    #[arg(long, env = "WAYBILL_MACHINE", value_name = "NAME")]
    machine: Option<String>,
    /// Take the place of the member at this address, dead or alive, and copy the data from the others. Start on an
    /// empty directory, with this node's own address in --members. It does no harm to leave this on afterwards.
    /// To make the very same replacement a second time, add the `@NUMBER` that the group asks for
    #[arg(long, env = "WAYBILL_REPLACES", value_name = "HOST:PORT")]
    replaces: Option<String>,
    /// Form a new group. For each member's very first start only: with it, an empty disk counts as new, not as lost
    // `reexec` drops this flag by its name.
    #[arg(long)]
    #[serde(skip)]
    new_group: bool,
    /// Start nothing: only check that this build could take the running node's place, with these settings
    #[arg(long)]
    #[serde(skip)]
    check: bool,
    #[command(flatten)]
    #[serde(flatten)]
    common: CommonArgs,
}

#[derive(clap::Args, Serialize)]
pub struct RouterArgs {
    /// The members of the catalog group, in their order
    #[arg(long, env = "WAYBILL_CATALOG", value_delimiter = ',', value_name = "HOST:PORT,...")]
    catalog: Option<Vec<String>>,
    /// Where drivers connect [default: 127.0.0.1:27017]
    #[arg(long, env = "WAYBILL_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The address to dial nodes from [default: the system's choice]
    #[arg(long, env = "WAYBILL_DIAL_FROM", value_name = "IP")]
    dial_from: Option<IpAddr>,
    #[command(flatten)]
    #[serde(flatten)]
    common: CommonArgs,
}

#[derive(clap::Args, Serialize)]
struct CommonArgs {
    /// A name that all of this cluster's processes share, and no other cluster has
    #[arg(long, env = "WAYBILL_CLUSTER", value_name = "NAME")]
    cluster: Option<String>,
    /// Where to serve /status and /metrics [default: 127.0.0.1:7401]
    #[arg(long, env = "WAYBILL_HTTP", value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// A TOML file whose keys are these flags' names, as in data_dir = "/var/lib/waybill", and a [settings] table
    #[arg(long, env = "WAYBILL_CONFIG", value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// Listen beyond loopback without authentication and TLS. Anyone who can reach the port can read, write and vote
    #[arg(long)]
    #[serde(skip)]
    insecure_listen_anywhere: bool,
    /// A setting, such as cache_mib=4096
    #[arg(long = "set", value_delimiter = ',', value_name = "KEY=VALUE", long_help = Settings::HELP)]
    #[serde(skip)]
    settings: Vec<Setting>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NodeConfig {
    pub cluster: String,
    pub group: GroupName,
    pub member: MemberId,
    pub members: Vec<String>,
    pub replaces: Option<String>,
    pub data_dir: PathBuf,
    #[serde(default = "loopback::<NODE_PORT>")]
    pub listen: SocketAddr,
    #[serde(default = "loopback::<HTTP_PORT>")]
    pub http: SocketAddr,
    #[serde(default = "default_mark_dir")]
    pub mark_dir: PathBuf,
    #[serde(default)]
    pub zone: String,
    #[serde(default = "host_name")]
    pub machine: String,
    /// Never from a file or the environment, where it would be left on.
    #[serde(skip)]
    pub new_group: bool,
    /// That the program was built from.
    #[serde(skip)]
    pub commit: &'static str,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RouterConfig {
    pub cluster: String,
    pub catalog: Vec<String>,
    #[serde(default = "loopback::<CLIENT_PORT>")]
    pub listen: SocketAddr,
    #[serde(default = "loopback::<HTTP_PORT>")]
    pub http: SocketAddr,
    pub dial_from: Option<IpAddr>,
}

impl NodeArgs {
    /// Becomes the node. It returns only if the node cannot start.
    pub fn run(&self, commit: &'static str) -> anyhow::Result<()> {
        let (config, settings) = self.resolve()?;
        if self.check {
            return node::check(&config, &settings);
        }
        node::run(NodeConfig { commit, ..config }, &settings)
    }

    fn resolve(&self) -> anyhow::Result<(NodeConfig, Settings)> {
        let required = ["cluster", "group", "member", "members", "data_dir"];
        let (config, settings): (NodeConfig, _) = self.common.merge(self, &required)?;
        check_cluster("--cluster", &config.cluster)?;
        check_members("--members", &config.members)?;
        let places = if config.members.len() == 3 { "1, 2 or 3" } else { "from 1 to 5" };
        let is_listed = (1..=config.members.len() as u64).contains(&config.member.0);
        ensure!(is_listed, "--member must be {places}: this node's place in --members");
        ensure!(
            config.replaces.as_ref().is_none_or(|old| !config.members.contains(old)),
            "--members must give this node's new address in place of the one that it --replaces. \
             To reuse an address, leave out --replaces: a member on an empty directory catches up by itself"
        );
        Ok((NodeConfig { new_group: self.new_group, ..config }, settings))
    }
}

impl RouterArgs {
    /// Becomes the router. It returns only if the router cannot start.
    pub fn run(&self) -> anyhow::Result<()> {
        let (config, settings): (RouterConfig, _) = self.common.merge(self, &["cluster", "catalog"])?;
        check_cluster("--cluster", &config.cluster)?;
        check_members("--catalog", &config.catalog)?;
        router::run(&config, &settings)
    }
}

impl CommonArgs {
    fn merge<C: DeserializeOwned>(&self, flags: &impl Serialize, required: &[&str]) -> anyhow::Result<(C, Settings)> {
        let mut table = toml::Table::new();
        if let Some(path) = &self.config {
            let read = || anyhow::Ok(std::fs::read_to_string(path)?.parse()?);
            table = read().with_context(|| format!("cannot read {}", path.display()))?;
        }
        let mut settings: toml::Table =
            table.remove("settings").map_or(Ok(Default::default()), toml::Value::try_into)?;
        settings.extend(Setting::over_environment(&self.settings)?);
        if self.insecure_listen_anywhere {
            settings.insert("insecure_listen_anywhere".into(), true.into());
        }
        table.extend(toml::Table::try_from(flags)?);
        if let Some(key) = required.iter().find(|key| !table.contains_key(**key)) {
            let (flag, variable) = (key.replace('_', "-"), key.to_uppercase());
            return Err(anyhow!("give --{flag}, set WAYBILL_{variable}, or put `{key}` in the --config file"));
        }
        let config = table.try_into().map_err(|error| anyhow!("{}", error.to_string().trim()))?;
        Ok((config, Settings::from_table(settings)?))
    }
}

/// `key` says where the name was given.
pub fn check_cluster(key: &str, name: &str) -> anyhow::Result<()> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    ensure!(
        is_plain && (1..=64).contains(&name.len()),
        "{key} takes 1 to 64 letters, digits, `-` and `_`, not {name:?}"
    );
    Ok(())
}

fn check_members(flag: &str, addresses: &[String]) -> anyhow::Result<()> {
    ensure!(
        matches!(addresses.len(), 3 | 5),
        "{flag} takes three addresses or five, and was given {}",
        addresses.len()
    );
    for address in addresses {
        let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        ensure!(has_port, "{flag}: {address:?} lacks a port; write it as {address}:{NODE_PORT}");
    }
    Ok(())
}

fn loopback<const PORT: u16>() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, PORT).into()
}

pub(crate) fn host_name() -> String {
    std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default().trim().to_owned()
}

fn default_mark_dir() -> PathBuf {
    MARK_DIR.into()
}

/// A group as operators name it.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct GroupName(pub GroupId);

impl fmt::Display for GroupName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 == GroupId::CATALOG { f.write_str("catalog") } else { write!(f, "g{}", self.0) }
    }
}

impl TryFrom<String> for GroupName {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let number = name.strip_prefix('g').and_then(|number| u32::from_str(number).ok());
        let group = Self(number.map_or(GroupId::CATALOG, GroupId));
        if group.to_string() == name { Ok(group) } else { Err(format!("{name:?} is not `catalog`, g0, g1, ...")) }
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    const FILE: &str = r#"
        cluster = "larkspur"
        group = "g7"
        member = 1
        members = ["a:7400", "b:7400", "c:7400"]
        data_dir = "/var/lib/waybill"
    "#;

    fn resolve(file: &str, flags: &str) -> anyhow::Result<(NodeConfig, Settings)> {
        let path = tempfile::NamedTempFile::new()?.into_temp_path();
        std::fs::write(&path, file)?;
        let words = ["node", "--config", path.to_str().unwrap()].into_iter().chain(flags.split_whitespace());
        NodeArgs::from_arg_matches(&NodeArgs::augment_args(clap::Command::new("node")).try_get_matches_from(words)?)?
            .resolve()
    }

    #[test]
    fn flags_beat_the_file_key_by_key() {
        let file = format!("{FILE}\n[settings]\ncache_mib = 5\nlog_retention_mib = 6");
        let (config, settings) = resolve(&file, "--member 2 --set cache_mib=7 --set log_format=json").unwrap();
        assert_eq!((config.group.0, config.member), (GroupId(7), MemberId(2)));
        assert_eq!((settings.cache_mib, settings.log_retention_mib), (7, 6));
        assert!(config.listen.ip().is_loopback() && config.http.ip().is_loopback() && !config.new_group);
    }

    #[test]
    fn mistakes_are_named() {
        let cases = [
            ("", "", "WAYBILL_CLUSTER"),
            (&format!("{FILE}new_group = true") as &str, "", "new_group"),
            (FILE, "--set cache=1", "cache_mib"),
            (FILE, "--set cache_mib=lots", "lots"),
            (FILE, "--group g07", "g07"),
            (FILE, "--member 4", "1, 2 or 3"),
            (FILE, "--members a,b,c", "a:7400"),
            (FILE, "--cluster ../x", "letters"),
        ];
        for (file, flags, expected) in cases {
            let error = format!("{:#}", resolve(file, flags).unwrap_err());
            assert!(error.contains(expected), "{flags}: {error}");
        }
    }
}
