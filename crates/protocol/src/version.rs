//! Which versions a build speaks, and the gates that hold back whatever the build before could not read.

use crate::FORMAT_VERSION;

/// Earlier formats speak only themselves, so leaving one takes a stop and a start.
pub const FIRST_ROLLING_FORMAT: u32 = 30;

/// The feature `next-format` makes a stand-in for the next release, which the upgrade drill runs beside this one.
pub const NEWEST_FORMAT: u32 = FORMAT_VERSION + cfg!(feature = "next-format") as u32;

/// What this build writes until its cluster has been finalised.
pub const OLDEST_FORMAT: u32 = if NEWEST_FORMAT > FIRST_ROLLING_FORMAT { NEWEST_FORMAT - 1 } else { NEWEST_FORMAT };

/// The version from which something may be stored or sent. CONTRIBUTING.md says how to add one.
#[derive(Clone, Copy, Debug)]
pub struct VersionGate(u32);

impl VersionGate {
    /// Members tell each other their uptimes for as long as a link lasts. Nothing is stored, so it goes by the peer's build.
    pub const UPTIMES: Self = Self(32);
    /// A router's threads share a connection to each node, which holds messages to share packets. It too goes by the peer's build.
    pub const CHANNELS: Self = Self(32);
    /// A primary tells a member that resyncs whether its commits are slower than usual.
    pub const STRAIN_REPORTS: Self = Self(32);
    /// The balancer's settings may have the hours in which it begins moves.
    pub const ACTIVE_WINDOWS: Self = Self(32);
    /// The catalog counts the routers that have stopped one after another.
    pub const DRAIN_COUNTS: Self = Self(32);
    /// Data nodes keep the catalog's latest membership, and give it to routers.
    pub const CATALOG_VINTAGES: Self = Self(32);
    /// The catalog records that the cluster has logins.
    pub const REQUIRED_LOGINS: Self = Self(32);
    /// No donor keeps a range any more, and a row says that a vouched group's loss of some has been accepted.
    pub const WHOLE_ARRIVALS: Self = Self(32);
    /// A collection's entry names the groups that the balancer could take no range from, and the values of its shard key
    /// that are too large or too busy. A primary samples requests for those.
    pub const JUMBO_KEYS: Self = Self(32);
    /// Each group keeps a copy of its key zones, and the catalog counts their changes.
    pub const KEY_ZONE_COPIES: Self = Self(32);
    /// A group logs which of its outcomes have changed, for an archive to follow.
    pub const OUTCOME_LOGS: Self = Self(32);
    /// An archiver reads each group's changes apart, and stores them in no common order.
    pub const CHANGE_FEEDS: Self = Self(32);
    /// A backup reads a group's documents in slices, from its secondaries.
    pub const SLICES: Self = Self(32);
    /// A group packs the closed blocks of its ledger, and lists them packed.
    pub const PACKED_LEDGERS: Self = Self(32);
    /// The catalog keeps the highest number of each session whose outcomes were restored.
    pub const RESTORED_HIGHEST: Self = Self(32);
    /// An index may have `KeyVersion::Third`, positions in its keys, or a successor.
    pub const RENEWED_INDEXES: Self = Self(32);
    /// A router may tell a group that a read is to do without its locks.
    pub const READ_LOCK_HINTS: Self = Self(32);
    /// A primary tells routers how long it has had their requests, and how late new work is.
    pub const TIMINGS: Self = Self(32);
    /// The claim placement names the busy groups, and the zone that each group is led from.
    pub const CLAIM_CONDITIONS: Self = Self(32);
    /// A retryable write may carry its own claim, to a group that has all of its session's claim replicas.
    pub const CLAIMING_WRITES: Self = Self(32);
    /// A group that has all five of a session's claim replicas may keep one row for them.
    pub const JOINT_CLAIM_ROWS: Self = Self(32);
    /// A write conflict's details name the transaction that held the lock, which a router must not pass on.
    pub const CONFLICT_HOLDERS: Self = Self(32);
    /// A shared increment may add decimals, be held to a validator, and show fields that no increment changes.
    pub const WIDER_SHARES: Self = Self(32);
    /// Groups store the cluster's mode, and take a follower's changes.
    pub const STANDBYS: Self = Self(32);
    /// A router tells a new collection's group that its name has no receipts yet.
    pub const NEW_NAMES: Self = Self(32);
    /// A lost document may be put back only if its `_id` has not been deleted since a time.
    pub const GUARDED_RESTORES: Self = Self(33);
    /// A collection's entry has the duplicate that its last refused build met.
    pub const REFUSED_BUILDS: Self = Self(33);
    /// A collection may be read-only, as its entry and its definition's options say.
    pub const READ_ONLY_COLLECTIONS: Self = Self(33);
    /// The catalog lists the routers that have run lately.
    pub const ROUTER_ROSTER: Self = Self(33);
    /// The catalog's outcome log names the fences that have changed, for a standby to follow.
    pub const LOGGED_FENCES: Self = Self(33);
    /// A retryable write's statements, its receipts and its claim have digests.
    pub const WRITE_DIGESTS: Self = Self(33);
    #[cfg(feature = "next-format")]
    pub const SURVEY_COUNTS: Self = Self(NEWEST_FORMAT);

    /// A primary gives its group's version, and a router the cluster's.
    pub fn is_open_at(self, version: u32) -> bool {
        version >= self.0
    }
}
