//! A router's settings.

use std::time::Duration;

use waybill_document::Resources;

#[derive(Clone, Debug)]
pub struct Config {
    /// The addresses of the catalog group's members, in the order of their `MemberId`s from 1.
    pub catalog: Vec<String>,
    pub access: AccessConfig,
    /// Only the simulator changes it, to run two builds side by side.
    pub newest_format: u32,
    /// Allows `Router::hold`.
    pub test_commands: bool,
    /// How often the balancer looks at an idle cluster. Either every router has one, or none does.
    pub balancer_period: Option<Duration>,
    pub sparing: Sparing,
    /// How long a request waits for a group that has no primary.
    pub election_wait: Duration,
    pub transaction_lifetime: Duration,
    /// One tenant may have half.
    pub cursors_max: usize,
    pub cursor_idle_limit: Duration,
    pub session_idle_limit: Duration,
    /// With fewer groups than this, asking them all for one document is as cheap as asking where it is.
    pub location_hints_from_groups: usize,
    /// A collection that is spread over this many groups has global indexes without asking for them.
    pub global_indexes_from_groups: usize,
    /// The fill of a global index records its progress each time that it has read this many.
    pub documents_per_fill_step: usize,
    /// A global index is worn, and is rebuilt, when it has twice as many entries as there are documents and this many more.
    pub stale_entries_min: u64,
    /// That is looked for once in this many of the balancer's periods.
    pub rounds_per_wear_check: u64,
    /// How far beyond its mean share of a limit each group is first asked for, in standard deviations.
    pub trim_margin: f64,
    /// A shape of read takes locks once about this many transactions in a row have gone on to write what it found.
    /// With 0, every read in a transaction does, if it can.
    pub lock_reads_after: u8,
    /// Whether its clock keeps up with the fastest primary's or router's. Only how fresh a snapshot is depends on that, so the
    /// simulator mostly does without, to keep clocks far apart.
    pub follows_fastest_clock: bool,
    /// Requests that nobody waits for ride on other traffic only to a primary that was sent something this often between the last
    /// two pings. On a quieter link they would wait in vain, and its packets are few anyway.
    pub riders_from_departures: u32,
    /// The memory and the disk that sorts, pipelines and cursors share.
    pub resources: Resources,
    /// The memory for pages, batches and replies on their way to clients.
    pub transit_bytes_max: usize,
    /// Every commit claims its number again. One whose session has gone on through another router is then refused. It is off
    /// because that adds a round of replication, and no driver sends such a commit. Turn it on for clients that number their own
    /// commands. See journal/decisions/anchors.md.
    pub claims_always: bool,
    /// A name, and this router's address. It then greets drivers as the only member of that replica set, for applications that
    /// insist on one. It is off because a driver then uses no other router: see `journal/decisions/capped-collections-and-frameworks.md`.
    pub replica_set: Option<(String, String)>,
    /// How long a driver may go on retrying a write.
    pub retry_window: Duration,
    /// With more sessions than this, an idle one is remembered only for `transaction_lifetime`.
    pub sessions_ample: usize,
    /// Of a restored backup's sessions, at about 50 bytes each. The rest go to the disk.
    pub restored_sessions_in_memory: usize,
}

#[derive(Clone, Default)]
pub struct AccessConfig {
    /// Every command is denied unless a role of its connection's user allows it.
    pub is_enforced: bool,
    /// It is not enforced here, and no operator has waived that. So every command is refused if the cluster has had logins.
    pub heeds_required_logins: bool,
    /// Unpredictable bytes, from which salts, nonces and keys are drawn. The router's seed will not do: clients see
    /// what is drawn from that.
    pub entropy: [u8; 32],
    /// The password of the user `admin`, who is created if the catalog has no users.
    pub admin_password: Option<String>,
    /// The password of [`waybill_catalog::OPERATOR`].
    pub operator_password: Option<String>,
    /// How long a user's roles are honoured while the catalog serves other routers and not this one.
    pub stale_roles_max: Option<std::time::Duration>,
}

/// When the balancer spares a busy group, and when it stops.
#[derive(Clone, Copy, Debug)]
pub struct Sparing {
    /// A group with fewer reads and writes a second than this needs no help, however idle the others are.
    pub requests_per_second_min: u64,
    pub after_busy_for: Duration,
    /// Longer than a weekend, since every group is calm at night.
    pub until_calm_for: Duration,
}

/// The settings that may change while a router runs. `Config` has only their first values: read them by `Router::tuning`.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    pub transaction_lifetime: Duration,
    pub cursors_max: usize,
    pub global_indexes_from_groups: usize,
    pub sparing: Sparing,
    pub stale_roles_max: Option<Duration>,
}

impl From<&Config> for Tuning {
    fn from(config: &Config) -> Self {
        let &Config { transaction_lifetime, cursors_max, global_indexes_from_groups, sparing, .. } = config;
        let stale_roles_max = config.access.stale_roles_max;
        Self { transaction_lifetime, cursors_max, global_indexes_from_groups, sparing, stale_roles_max }
    }
}

impl Default for Sparing {
    fn default() -> Self {
        Self {
            requests_per_second_min: 5000,
            after_busy_for: Duration::from_secs(5 * 60),
            until_calm_for: Duration::from_secs(4 * 24 * 60 * 60),
        }
    }
}

impl Config {
    pub fn new(catalog: Vec<String>) -> Self {
        Self {
            catalog,
            access: AccessConfig::default(),
            newest_format: waybill_protocol::NEWEST_FORMAT,
            test_commands: false,
            balancer_period: None,
            sparing: Sparing::default(),
            election_wait: Duration::from_secs(30),
            transaction_lifetime: Duration::from_secs(60),
            cursors_max: 50_000,
            cursor_idle_limit: Duration::from_secs(10 * 60),
            location_hints_from_groups: 8,
            global_indexes_from_groups: 16,
            documents_per_fill_step: 200_000,
            stale_entries_min: 10_000,
            rounds_per_wear_check: 60,
            trim_margin: 3.5,
            lock_reads_after: 16,
            follows_fastest_clock: true,
            riders_from_departures: 8,
            session_idle_limit: Duration::from_secs(30 * 60),
            resources: Resources::default(),
            transit_bytes_max: 256 << 20,
            claims_always: false,
            replica_set: None,
            retry_window: Duration::from_secs(30 * 60),
            sessions_ample: 50_000,
            restored_sessions_in_memory: 2_000_000,
        }
    }
}

impl std::fmt::Debug for AccessConfig {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("AccessConfig").field("is_enforced", &self.is_enforced).finish_non_exhaustive()
    }
}
