//! The topology file: which machines there are, and in which zones.
//!
//! Invariant: a `Topology` names each machine once, in one spelling, and has machines in at least three zones and a router.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use rustls::pki_types::DnsName;
use serde::Deserialize;
use waybill_protocol::Membership;
use waybill_server::{CLIENT_PORT, NODE_PORT, Settings, check_cluster};

const COUNT_MAX: usize = 10_000;
/// These follow from `insecure` and `config_dir`.
const DERIVED_SETTINGS: [&str; 5] =
    ["tls", "auth", "secrets_dir", "insecure_listen_anywhere", "insecure_without_logins"];

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Topology {
    pub cluster: String,
    /// How many data groups there are, with those that have been removed. By default, as many as give each machine one member.
    pub groups: Option<usize>,
    pub routers: Vec<String>,
    pub zones: BTreeMap<String, Vec<String>>,
    /// For each machine that is gone, the one that takes over its members.
    #[serde(default)]
    pub replaced: BTreeMap<String, String>,
    #[serde(default = "port::<NODE_PORT>")]
    pub node_port: u16,
    #[serde(default = "port::<CLIENT_PORT>")]
    pub router_port: u16,
    #[serde(default = "default_data_dir")]
    data_dir: String,
    #[serde(default = "default_config_dir")]
    config_dir: String,
    /// Leaves out TLS and logins, which saves their cost in a benchmark. It is off because whoever reaches a port could then
    /// read, write and vote. See `journal/decisions/off-by-default.md`.
    #[serde(default)]
    pub insecure: bool,
    #[serde(default)]
    pub settings: toml::Table,
}

impl Topology {
    pub(super) fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::parse(&std::fs::read(path)?);
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    pub(super) fn parse(bytes: &[u8]) -> anyhow::Result<Self> {
        let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
        ensure!(!is_malformed && !text.contains('\0'), "it is not text in UTF-8; save it in that encoding");
        let mut topology: Self = toml::from_str(&text).map_err(|error| anyhow!("{}", error.to_string().trim_end()))?;
        topology.routers = expand(&topology.routers).context("in `routers`")?;
        for (zone, machines) in &mut topology.zones {
            *machines = expand(machines).with_context(|| format!("in zone {zone:?}"))?;
        }
        let replaced = topology.replaced.iter().map(|(old, new)| Ok((host(old)?, host(new)?)));
        topology.replaced = replaced.collect::<anyhow::Result<_>>().context("in `replaced`")?;
        topology.check_machines()?;
        topology.check_options()?;
        Ok(topology)
    }

    /// Each machine for nodes, with its zone.
    pub(super) fn machines(&self) -> impl Iterator<Item = (&str, &str)> {
        self.zones.iter().flat_map(|(zone, machines)| machines.iter().map(|machine| (machine.as_str(), zone.as_str())))
    }

    pub(super) fn data_dir(&self, machine: &str, group: &str) -> String {
        format!("{}/{group}", on_machine(&self.data_dir, machine))
    }

    pub(super) fn config_dir(&self, machine: &str) -> String {
        on_machine(&self.config_dir, machine)
    }

    fn check_machines(&self) -> anyhow::Result<()> {
        let mut spellings = BTreeMap::new();
        for (zone, machines) in &self.zones {
            let is_plain = !zone.is_empty() && zone.trim() == zone && !zone.contains(char::is_control);
            ensure!(is_plain, "the name of zone {zone:?} is empty, or has spaces around it");
            ensure!(!machines.is_empty(), "zone {zone:?} has no machines");
            if let Some(other) = spellings.insert(zone.to_lowercase(), zone) {
                bail!("zones {other:?} and {zone:?} differ only in case; make them one, or rename one");
            }
        }
        let mut zones = BTreeMap::new();
        for (machine, zone) in self.machines() {
            match zones.insert(machine, zone) {
                Some(other) if other == zone => bail!("{machine} is listed twice in zone {zone:?}"),
                Some(other) => bail!("{machine} is listed in both zone {other:?} and zone {zone:?}"),
                None => {}
            }
        }
        ensure!(
            self.zones.len() >= Membership::FOUNDERS,
            "a group needs three machines in three zones, and `zones` has {} in {}. \
             Where there are too few zones, name racks or single machines as zones",
            zones.len(),
            self.zones.len()
        );
        let mut routers = BTreeSet::new();
        if let Some(router) = self.routers.iter().find(|router| !routers.insert(*router)) {
            bail!("{router} is listed twice in `routers`");
        }
        ensure!(!routers.is_empty(), "`routers` needs a machine, which may also be one of a zone's");
        for (old, new) in &self.replaced {
            ensure!(!zones.contains_key(old.as_str()), "{old} is under `replaced`, so take it out of its zone");
            let is_known = zones.contains_key(new.as_str()) || self.replaced.contains_key(new);
            ensure!(is_known, "{new} replaces {old}, so list it in a zone");
        }
        Ok(())
    }

    fn check_options(&self) -> anyhow::Result<()> {
        check_cluster("`cluster`", &self.cluster)?;
        ensure!(self.groups.is_none_or(|it| (1..=COUNT_MAX).contains(&it)), "`groups` must be from 1 to {COUNT_MAX}");
        for (key, port) in [("node_port", self.node_port), ("router_port", self.router_port)] {
            ensure!((1..u16::MAX).contains(&port), "`{key}` must be from 1 to {}", u16::MAX - 1);
        }
        for (key, path) in [("data_dir", &self.data_dir), ("config_dir", &self.config_dir)] {
            ensure!(path.starts_with('/') && path.trim() == path, "`{key}` must be an absolute path, not {path:?}");
        }
        if let Some(key) = DERIVED_SETTINGS.iter().find(|key| self.settings.contains_key(**key)) {
            bail!("leave `{key}` out of `settings`: the cluster has TLS and logins, unless `insecure = true`");
        }
        Settings::from_table(self.settings.clone()).map(drop).context("in `settings`")
    }
}

fn on_machine(path: &str, machine: &str) -> String {
    path.trim_end_matches('/').replace("{machine}", machine)
}

/// `db[08-10]` stands for db08, db09 and db10.
fn expand(entries: &[String]) -> anyhow::Result<Vec<String>> {
    let mut machines = Vec::new();
    for entry in entries {
        let Some((before, rest)) = entry.split_once('[') else {
            machines.push(host(entry)?);
            continue;
        };
        let range = rest.split_once(']').and_then(|(range, after)| {
            let (first, last) = range.split_once('-')?;
            Some((first.len(), first.parse::<usize>().ok()?, last.parse::<usize>().ok()?, after))
        });
        let Some((width, first, last, after)) = range.filter(|(_, first, last, _)| first <= last) else {
            bail!("{entry:?} is not a range such as db[1-20]");
        };
        ensure!(last - first < COUNT_MAX, "{entry:?} stands for more than {COUNT_MAX} machines");
        for number in first..=last {
            machines.push(host(&format!("{before}{number:0width$}{after}"))?);
        }
    }
    Ok(machines)
}

/// Gives the one spelling of a name or an address.
fn host(text: &str) -> anyhow::Result<String> {
    let name = text.trim();
    if let Ok(ip) = name.parse::<IpAddr>() {
        ensure!(!ip.is_unspecified(), "{text:?} is no machine's address");
        return Ok(ip.to_canonical().to_string());
    }
    ensure!(!name.contains([',', ';', ' ']), "{text:?} must be one machine; put each in quotes of its own");
    ensure!(!name.contains(':'), "{text:?} must have no port; see `node_port` and `router_port`");
    ensure!(DnsName::try_from(name).is_ok(), "{text:?} is not a host's name or address");
    Ok(name.trim_end_matches('.').to_lowercase())
}

fn port<const PORT: u16>() -> u16 {
    PORT
}

fn default_data_dir() -> String {
    "/var/lib/waybill".into()
}

fn default_config_dir() -> String {
    "/etc/waybill".into()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: &str =
        "cluster = 'freight'\nrouters = ['app1']\n[zones]\na = ['a08', 'a09', 'a10']\nb = ['b1']\nc = ['::1']\n";

    #[test]
    fn a_file_is_read_however_it_was_saved() {
        let utf_16 = format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let texts = [
            format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")),
            CLEAN.replace("'a08', 'a09', 'a10'", "'a[08-10]'"),
            CLEAN.replace("'b1'", "' B1. '").replace("::1", "0:0::0001"),
        ];
        for bytes in texts.map(String::into_bytes).into_iter().chain([utf_16]) {
            assert_eq!(Topology::parse(&bytes).unwrap(), Topology::parse(CLEAN.as_bytes()).unwrap());
        }
    }

    #[test]
    fn mistakes_are_named() {
        let cases = [
            ("c = ['::1']", "", "has 4 in 2"),
            ("'::1'", "", "zone \"c\" has no machines"),
            ("'b1'", "'b1', 'B1'", "b1 is listed twice in zone \"b\""),
            ("'b1'", "'A09'", "a09 is listed in both zone \"a\" and zone \"b\""),
            ("b = ", "A = ", "differ only in case"),
            ("'app1'", "'app1', 'app[1-2]'", "app1 is listed twice in `routers`"),
            ("'app1'", "", "`routers` needs a machine"),
            ("'b1'", "'b1, b2'", "quotes of its own"),
            ("'b1'", "'b1:7400'", "no port"),
            ("'b1'", "'../b1'", "not a host's name"),
            ("'b1'", "'b[3-1]'", "not a range"),
            ("'b1'", "'b[1-99999999]'", "more than"),
            ("routers", "router", "unknown field `router`"),
            ("'freight'", "'freight one'", "`cluster` takes"),
            ("[zones]", "groups = 0\n[zones]", "`groups` must be"),
            ("[zones]", "data_dir = 'data'\n[zones]", "absolute path"),
            ("[zones]", "[settings]\ncache = 1\n[zones]", "cache_mib"),
            ("[zones]", "[settings]\ntls = false\n[zones]", "leave `tls` out"),
            ("[zones]", "[replaced]\nb1 = 'a08'\n[zones]", "take it out of its zone"),
            ("[zones]", "[replaced]\nb0 = 'b2'\n[zones]", "list it in a zone"),
        ];
        for (old, new, expected) in cases {
            let error = format!("{:#}", Topology::parse(CLEAN.replace(old, new).as_bytes()).unwrap_err());
            assert!(error.contains(expected), "{new}: {error}");
        }
        assert!(Topology::parse(b"# Z\xfcrich").unwrap_err().to_string().contains("UTF-8"));
    }
}
