//! Tuning that nodes and routers share one list of, so that a whole cluster can be given the same one.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize};

use crate::SecretsDir;
use crate::net::Certificates;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub cache_mib: u64,
    pub history_s: u64,
    pub log_retention_mib: u64,
    pub log_writes: LogWrites,
    pub disk_reserve_mib: u64,
    pub resync_mib_per_s: u64,
    pub move_mib_per_s: u64,
    pub election_timeout_ms: u64,
    pub router_threads: usize,
    pub link_hold_percent: u64,
    pub link_hold_from_per_s: u64,
    pub worker_threads: usize,
    pub workers_from_percent: u64,
    pub turn_gap_percent: u64,
    pub connections_max: usize,
    pub query_memory_mib: u64,
    pub query_disk_mib: u64,
    pub cursors_max: usize,
    pub global_indexes_from_groups: usize,
    pub busy_requests_per_s: u64,
    pub busy_for_s: u64,
    pub client_timeout_s: u64,
    pub client_buffers_mib: u64,
    pub transaction_lifetime_s: u64,
    pub default_max_time_ms: u64,
    pub drain_s: u64,
    pub stale_roles_s: u64,
    /// See the router's `Config::claims_always` for what it gains, and why it is off.
    pub claims_always: bool,
    /// See the router's `Config::replica_set` for what it gains, and why it is off.
    pub replica_set: String,
    pub log_format: LogFormat,
    pub log_file_mib: u64,
    pub slow_command_ms: u64,
    pub audit_dir: Option<PathBuf>,
    pub audit_file_mib: u64,
    pub cursor_history_hours: u64,
    /// Gives tests fail points, to stop a command between two steps. It is off because they stall and fail other clients'
    /// commands. Turn it on only in a cluster that a test owns. See `journal/decisions/off-by-default.md`.
    pub test_commands: bool,
    /// Shows hours of clearing up in minutes. It is 1 because a driver's retry may come 30 minutes late, and would find
    /// its receipt gone. Raise it only in a test of expiry. See `journal/decisions/off-by-default.md`.
    test_expiry_speedup: u32,
    /// Gives logins and roles. It is off because it needs a first password, and a router without it listens only on
    /// loopback. Turn it on wherever others can reach a router's machine. See `journal/decisions/logins.md`.
    pub auth: bool,
    /// Hides drivers' traffic, and proves the server to them. It is off because every driver must then be given the
    /// authority's certificate, and it costs 3 to 13% of the processor. Turn it on to listen beyond loopback, which is
    /// refused without it. See `journal/decisions/tls.md`.
    pub tls: bool,
    /// Lets a cluster span machines with no certificates or users. It is off because whoever reaches a port could then
    /// read, write and vote. Turn it on only for throwaway data on a closed network. See `journal/decisions/off-by-default.md`.
    pub insecure_listen_anywhere: bool,
    /// Lets a router without `auth` serve in a cluster that has had logins. It is off because one forgotten flag would then open
    /// all the data to anyone. Turn it on only to give logins up. See `journal/decisions/required-logins.md`.
    pub insecure_without_logins: bool,
    /// Gives the links between processes mutual TLS. It is unset because someone must make and hand out the
    /// certificates. Set it along with `auth` or `tls`, as `cluster up` does. See `journal/decisions/tls.md`.
    pub secrets_dir: Option<PathBuf>,
    /// Naming the device makes a node refuse to start without it, where otherwise it uses `/dev/vmclock0` if it can. It is
    /// unset because most machines have none. Set it on machines that are snapshotted with their memory. See
    /// `journal/decisions/vm-generation.md`.
    pub vmclock_device: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogWrites {
    Direct,
    Buffered,
}

impl Default for Settings {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            cache_mib: 1024,
            history_s: 300,
            log_retention_mib: 0,
            log_writes: LogWrites::Direct,
            disk_reserve_mib: 256,
            resync_mib_per_s: 1024,
            move_mib_per_s: 256,
            election_timeout_ms: 1000,
            worker_threads: (cores / 2).min(8),
            workers_from_percent: 85,
            turn_gap_percent: 10,
            // Only as many are used as the load needs.
            router_threads: cores.min(16),
            link_hold_percent: 50,
            link_hold_from_per_s: 10_000,
            connections_max: 65_536,
            query_memory_mib: 1024,
            query_disk_mib: 8192,
            cursors_max: 50_000,
            global_indexes_from_groups: 16,
            busy_requests_per_s: 5000,
            busy_for_s: 300,
            client_timeout_s: 60,
            client_buffers_mib: 2048,
            transaction_lifetime_s: 60,
            default_max_time_ms: 0,
            // Drivers take up to ten to notice.
            drain_s: 15,
            stale_roles_s: 900,
            claims_always: false,
            replica_set: String::new(),
            log_format: LogFormat::Text,
            log_file_mib: 32,
            slow_command_ms: 100,
            // systemd gives it to a unit that has `LogsDirectory`.
            audit_dir: std::env::var_os("LOGS_DIRECTORY").map(|logs| PathBuf::from(logs).join("audit")),
            audit_file_mib: 32,
            cursor_history_hours: 48,
            test_commands: false,
            test_expiry_speedup: 1,
            auth: false,
            tls: false,
            insecure_listen_anywhere: false,
            insecure_without_logins: false,
            secrets_dir: None,
            vmclock_device: None,
        }
    }
}

impl Settings {
    pub const HELP: &str = "\
A setting. No setting can cost a right answer. Repeat the flag for more than one:

cache_mib            a node's memory for caching its store [1024; `cluster up` shares out the machine]
history_s            how long old versions stay readable, and a backup can go without a router [300]
log_retention_mib    log kept for a member that is away, before it must resync; 0 for an hour's, from 1 to 32 GiB as the disk allows [0; `cluster up` shares out 8 GiB]
log_writes           direct, on io_uring where the system allows it; or buffered, by a thread. Both sync [direct]
disk_reserve_mib     free space below which a group refuses writes [256]
resync_mib_per_s     the top pace of copying a store to another member; it slows, down to 64, while that delays commits [1024]
move_mib_per_s       the top pace of moving ranges into or out of a group that has traffic; likewise, down to 32 [256]
election_timeout_ms  silence after which a secondary stands for election [1000]
worker_threads       the most threads that help a busy primary, and again for its long reads [half the cores, up to 8]
workers_from_percent  how busy a primary's thread must be before they help with ordinary requests; 0 for always [85]
turn_gap_percent     how long a busy primary may let requests gather before it serves them, in hundredths of a commit's time; at most 0.6 ms [10]
router_threads       the most threads that serve a router's clients; it uses as few as the load needs [one for each core, up to 16]
link_hold_percent    how long a busy router's request or its reply may wait to share a packet, in hundredths of a round trip; transactions never wait [50]
link_hold_from_per_s  the messages a second from which a router, or each four of its threads, counts as busy for that [10000]
connections_max      clients of one router [65536]
query_memory_mib     a router's memory for all its sorts, pipelines, cursors and unsent results [1024]
query_disk_mib       a router's disk, under TMPDIR, for the sorts and groups that do not fit there [8192]
cursors_max          open cursors of one router; one user, or without auth one address, may have half [50000]
global_indexes_from_groups  a collection in this many groups gets global indexes; the same on every router [16]
busy_requests_per_s  the balancer may spare a group that has this many reads and writes, and far more than others [5000]
busy_for_s           how long that must last [300]
claims_always        claim a transaction's number again at its commit, to refuse one whose session has gone on [false]
replica_set          NAME/HOST:PORT, to pose as that replica set's only member; give one router its own address [none]
client_timeout_s     for a client to send its first message, finish one, or take a reply [60]
client_buffers_mib   unfinished messages and unread replies of one router; stalled clients go at a quarter [2048]
transaction_lifetime_s  the age at which an open transaction is aborted [60]
default_max_time_ms  the maxTimeMS of a read that gives none, as setClusterParameter's defaultMaxTimeMS sets it; 0 for no limit [0]
drain_s              the longest that a router, on SIGTERM, waits for its clients to move to others [15]
stale_roles_s        how long a router honours users' roles while the catalog serves only other routers [900]
log_format           text or json; the environment's WAYBILL_LOG sets the level [text]
log_file_mib         if standard error is a file, it is renamed NAME.1 at this size; 0 for never [32]
cursor_history_hours the longest that old versions are kept for a cursor or a backup [48]
slow_command_ms      a router logs commands that take this long, without their values [100]
audit_dir            this router's own directory for its audit log [/var/log/waybill/audit under systemd, D/audit/NAME with `cluster up`, or else standard error]
audit_file_mib       each of the audit log's five categories keeps five files of this size; 0 to keep everything [32]
auth                 deny every command unless the user's roles allow it; see docs/operate/security.md [false]
tls                  require TLS of drivers and of HTTP callers [false]
secrets_dir          this machine's, from `waybill certificates`; links then use mutual TLS [`cluster up` makes them]
vmclock_device       tells a node that its machine was restored from a snapshot; if named, it must work [/dev/vmclock0, if any]
insecure_listen_anywhere  listen beyond loopback without auth and tls, open to anyone [false]
insecure_without_logins   a router without auth serves anyone, although the cluster has had logins [false]
test_expiry_speedup  with test_commands: history, receipts, sessions and cursors expire this much sooner [1]
test_commands        allow fail points; never in production [false]";

    /// Those that `waybill cluster settings` can change while processes run.
    pub const LIVE: [&str; 15] = [
        "history_s",
        "log_retention_mib",
        "disk_reserve_mib",
        "resync_mib_per_s",
        "move_mib_per_s",
        "cursors_max",
        "global_indexes_from_groups",
        "busy_requests_per_s",
        "busy_for_s",
        "transaction_lifetime_s",
        "default_max_time_ms",
        "drain_s",
        "stale_roles_s",
        "cursor_history_hours",
        "slow_command_ms",
    ];

    pub(crate) fn check_live(name: &str, value: Option<i64>) -> anyhow::Result<()> {
        let exists = Self::HELP.lines().skip(1).any(|line| line.split_whitespace().next() == Some(name));
        let problem =
            if exists { "is read only when a process starts; see docs/operate/repair.md" } else { "is not a setting" };
        ensure!(Self::LIVE.contains(&name), "{name:.64} {problem}. These can change live: {}", Self::LIVE.join(", "));
        Self::default().changed_by(&value.map(|value| (name.to_owned(), value)).into_iter().collect()).map(drop)
    }

    pub(crate) fn live(&self) -> Vec<(&'static str, i64)> {
        let table = toml::Table::try_from(self).unwrap_or_default();
        Self::LIVE.into_iter().filter_map(|name| Some((name, table.get(name)?.as_integer()?))).collect()
    }

    /// It passes over those that only a later release knows, or can change.
    pub(crate) fn changed_by(&self, changes: &BTreeMap<String, i64>) -> anyhow::Result<Self> {
        let mut table = toml::Table::try_from(self)?;
        table.extend(Self::LIVE.into_iter().filter_map(|name| Some((name.into(), (*changes.get(name)?).into()))));
        Self::from_table(table)
    }

    /// A primary's cache of latest documents has three quarters. The store's blocks, which hold keys and deltas but
    /// no large documents, have the other.
    pub(crate) fn quarter_cache_bytes(&self) -> usize {
        (self.cache_mib << 18) as usize
    }

    pub fn secrets(&self) -> Option<SecretsDir> {
        self.secrets_dir.clone().map(SecretsDir)
    }

    /// Refuses to start a process that anyone could reach and use. A node has no users, and so needs no `auth`.
    pub(crate) fn check_exposure(&self, addresses: [SocketAddr; 2], has_users: bool) -> anyhow::Result<()> {
        ensure!(!self.tls || self.secrets_dir.is_some(), "tls=true needs secrets_dir; `waybill certificates` makes it");
        let needed = if has_users { "auth=true and tls=true" } else { "tls=true" };
        let is_guarded = self.tls && (self.auth || !has_users);
        for address in addresses.iter().filter(|address| !is_guarded && !address.ip().to_canonical().is_loopback()) {
            ensure!(
                self.insecure_listen_anywhere,
                "refusing to listen on {address}, which is beyond loopback, without {needed} (see docs/operate/security.md); \
                to let in anyone who can reach it, give --insecure-listen-anywhere"
            );
            tracing::warn!("listening on {address} without {needed}: anyone who can reach it can read and write");
        }
        if self.auth && self.secrets_dir.is_none() {
            tracing::warn!("without secrets_dir, whoever can reach a node's port needs no login");
        }
        Ok(())
    }

    pub(crate) fn certificates(&self) -> anyhow::Result<Option<Certificates>> {
        self.secrets().map(Certificates::load).transpose()
    }

    /// Lets a test see hours of clearing up in minutes.
    pub(crate) fn hasten<const N: usize>(&self, lifetimes: [&mut std::time::Duration; N]) {
        for lifetime in lifetimes.into_iter().filter(|_| self.test_commands) {
            *lifetime /= self.test_expiry_speedup;
        }
    }

    pub fn from_table(table: toml::Table) -> anyhow::Result<Self> {
        let settings: Self =
            table.try_into().map_err(|error| anyhow!("{}", error.to_string().trim().replace('\n', " ")))?;
        let ranges = [
            ("cache_mib", settings.cache_mib, 1..=1 << 24),
            ("history_s", settings.history_s, 5..=86_400),
            ("log_retention_mib", settings.log_retention_mib, 0..=1 << 24),
            ("disk_reserve_mib", settings.disk_reserve_mib, 0..=1 << 24),
            ("resync_mib_per_s", settings.resync_mib_per_s, 1..=1 << 24),
            ("move_mib_per_s", settings.move_mib_per_s, 1..=1 << 24),
            ("election_timeout_ms", settings.election_timeout_ms, 300..=60_000),
            ("log_file_mib", settings.log_file_mib, 0..=1 << 24),
            ("audit_file_mib", settings.audit_file_mib, 0..=1 << 24),
            ("cursor_history_hours", settings.cursor_history_hours, 1..=1 << 16),
            ("test_expiry_speedup", settings.test_expiry_speedup.into(), 1..=1000),
            ("worker_threads", settings.worker_threads as u64, 0..=256),
            ("workers_from_percent", settings.workers_from_percent, 0..=100),
            ("turn_gap_percent", settings.turn_gap_percent, 0..=100),
            ("router_threads", settings.router_threads as u64, 1..=256),
            ("link_hold_percent", settings.link_hold_percent, 0..=100),
            ("query_memory_mib", settings.query_memory_mib, 16..=1 << 24),
            ("query_disk_mib", settings.query_disk_mib, 0..=1 << 24),
            ("cursors_max", settings.cursors_max as u64, 2..=1 << 24),
            ("busy_requests_per_s", settings.busy_requests_per_s, 1..=1 << 24),
            ("busy_for_s", settings.busy_for_s, 1..=1 << 24),
            ("client_timeout_s", settings.client_timeout_s, 1..=1 << 24),
            ("client_buffers_mib", settings.client_buffers_mib, 64..=1 << 24),
            ("transaction_lifetime_s", settings.transaction_lifetime_s, 1..=240),
            ("default_max_time_ms", settings.default_max_time_ms, 0..=i32::MAX as u64),
            ("drain_s", settings.drain_s, 0..=3600),
            ("stale_roles_s", settings.stale_roles_s, 2..=1 << 24),
            ("connections_max", settings.connections_max as u64, 1..=1 << 24),
        ];
        for (name, value, range) in ranges {
            ensure!(range.contains(&value), "{name} must be from {} to {}", range.start(), range.end());
        }
        ensure!(
            settings.replica_set.is_empty() || settings.replica_set().is_some(),
            "write replica_set as NAME/HOST:PORT"
        );
        Ok(settings)
    }

    /// Its name, and the router's address.
    pub fn replica_set(&self) -> Option<(String, String)> {
        let (name, address) = self.replica_set.split_once('/')?;
        let (host, port) = address.rsplit_once(':')?;
        (!name.is_empty() && !host.is_empty() && port.parse::<u16>().is_ok())
            .then(|| (name.to_owned(), address.to_owned()))
    }
}

/// One `KEY=VALUE`, known to be valid.
#[derive(Clone, Debug)]
pub struct Setting {
    pub key: String,
    pub value: toml::Value,
}

impl Setting {
    /// It holds settings, with commas between them.
    pub const VARIABLE: &str = "WAYBILL_SET";

    /// The environment's settings and these, which beat them key by key.
    pub fn over_environment(flags: &[Self]) -> anyhow::Result<toml::Table> {
        let text = match std::env::var(Self::VARIABLE) {
            Err(std::env::VarError::NotPresent) => String::new(),
            text => text.context(Self::VARIABLE)?,
        };
        let parse = |item: &str| item.parse().map_err(|error| anyhow!("{} has {item:?}: {error}", Self::VARIABLE));
        let inherited: Vec<Self> = text.split_terminator(',').map(parse).collect::<Result<_, _>>()?;
        Ok(inherited.iter().chain(flags).map(|it| (it.key.clone(), it.value.clone())).collect())
    }
}

impl FromStr for Setting {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (key, value) =
            text.split_once('=').ok_or_else(|| anyhow!("write it as KEY=VALUE, such as cache_mib=512"))?;
        let (key, value) = (key.to_owned(), value.parse().unwrap_or_else(|_| toml::Value::from(value)));
        Settings::from_table([(key.clone(), value.clone())].into_iter().collect())?;
        Ok(Self { key, value })
    }
}
