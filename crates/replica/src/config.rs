//! A replica's identity and tuning. No setting here can cost a right answer.

use std::time::Duration;

use waybill_protocol::{GroupId, MemberId, Membership, OLDEST_FORMAT, Place};

#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    pub group: GroupId,
    /// A fourth or a fifth asks to be added, if the group lacks it.
    pub member: MemberId,
    /// Where each member was when this configuration was written. This member's own must be right.
    pub addresses: Vec<String>,
    /// This node is to replace the one at that address, as `member`. It has no effect once it has.
    /// To repeat an earlier replacement, `@` and the `Replacement::since` of that node must follow.
    pub replaces: Option<String>,
    /// Its data directory was empty when it was first started as this replacement.
    pub began_as_replacement: bool,
    /// The last `Replica::added_in` of any run on this data directory. The log holds nothing until the gate has been passed.
    pub added_in: Option<u32>,
    pub place: Place,
    /// The source of this run's incarnation, mark token and timeouts. It must differ at every start of every member.
    pub seed: u64,
    /// The operator is forming a new group, so an empty disk is new rather than lost. It has no effect on a disk
    /// that holds a log, and is refused if a peer remembers an earlier disk. Set it for the first start only.
    pub bootstrap: bool,

    /// The format that its directory is marked with, and that each peer has been told to require.
    pub required_format: u32,

    /// The log that is kept for a member that is away. One that falls further behind resyncs.
    pub log_retention_bytes: u64,
    /// Up to this much more is kept for an hour, as the disk allows; see `retention`.
    pub log_extension_bytes: u64,
    /// Recent entries kept in memory for secondaries that lag. Older ones are read from the log's files.
    pub entry_cache_bytes: usize,
    /// With less free space than this, the group refuses new client writes, and with half of it new votes.
    pub disk_reserve_bytes: u64,

    pub heartbeat: Duration,
    /// A secondary stands for election after hearing nothing for between 1 and 1.4 times this.
    pub election_timeout: Duration,
    /// A commit needs only one secondary, so the other is sent its entries this often, and syncs them together.
    pub trailing_delay: Duration,

    /// The most; see `strain`.
    pub resync_bytes_per_second: u64,
    pub resync_chunk_bytes: usize,
}

const MIB: u64 = 1 << 20;

impl ReplicaConfig {
    /// It is no founder, so its group must accept it.
    pub fn is_newcomer(&self) -> bool {
        self.replaces.is_some() || self.member.0 > Membership::FOUNDERS as u64
    }

    /// Production settings for one of members 1, 2 and 3.
    pub fn new(group: GroupId, member: MemberId, seed: u64) -> Self {
        Self {
            group,
            member,
            addresses: (1..=3).map(|member| format!("member-{member}")).collect(),
            replaces: None,
            began_as_replacement: false,
            added_in: None,
            place: Place::default(),
            seed,
            bootstrap: false,
            required_format: OLDEST_FORMAT,
            log_retention_bytes: 1024 * MIB,
            log_extension_bytes: 0,
            entry_cache_bytes: 4 << 20,
            disk_reserve_bytes: 256 * MIB,
            heartbeat: Duration::from_millis(150),
            election_timeout: Duration::from_millis(1000),
            trailing_delay: Duration::from_millis(10),
            resync_bytes_per_second: 1024 * MIB,
            resync_chunk_bytes: 256 << 10,
        }
    }
}
