//! What the members of a group say to each other.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_protocol::{GroupId, GroupIncarnation, LogIndex, MemberId, Membership, Place, Term, Timestamp};
use waybill_storage::{CheckpointFile, DiskGeneration, DiskGenerations, LogPosition, TermHistory};

use crate::Tunnel;

/// Opaque to drivers: carry it with `waybill_protocol::encode`. It may be lost, repeated, delayed or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    pub from: MemberId,
    pub to: MemberId,
    pub(crate) group: GroupId,
    /// Absent from an empty disk at the gate.
    pub(crate) group_incarnation: Option<GroupIncarnation>,
    /// The one that the sender holds or, at the gate, asks for.
    pub(crate) disk_generation: DiskGeneration,
    /// The number that the sender knows for each voter's disk generation. With three voters, only an acknowledgement has them.
    pub(crate) known_disks: Box<[u64]>,
    /// Of the sender's membership.
    pub(crate) membership_version: u32,
    /// The sender's wall clock, at some time before it sent this.
    pub(crate) wall: Timestamp,
    /// Its stopwatch at that time.
    pub(crate) uptime: Duration,
    pub(crate) sender: Incarnation,
    /// The run that the sender believes it is talking to.
    pub(crate) addressee: Option<Incarnation>,
    pub(crate) body: Body,
}

impl PeerMessage {
    /// Whether it should pass entries and files that were sent before it. They can take longer than the election
    /// timeout. The rest are best kept in order: an append that passes another is only refused.
    pub fn is_urgent(&self) -> bool {
        match &self.body {
            Body::Heartbeat(_)
            | Body::HeartbeatReply { .. }
            | Body::Confirm { .. }
            | Body::Confirmed { .. }
            | Body::RequestEcho { .. }
            | Body::Echo { .. }
            | Body::RequestVote { .. }
            | Body::Vote { .. } => true,
            Body::Relay { message, .. } => message.len() < waybill_protocol::LARGE_MESSAGE_BYTES,
            _ => false,
        }
    }

    pub fn is_heartbeat(&self) -> bool {
        matches!(self.body, Body::Heartbeat(_))
    }

    /// A heartbeat, or the reply to one.
    pub fn is_sign_of_life(&self) -> bool {
        matches!(self.body, Body::Heartbeat(_) | Body::HeartbeatReply { .. })
    }

    /// What a driver does well to send without copying.
    pub fn large_fields(&self) -> Vec<&Bytes> {
        let mut fields = match &self.body {
            Body::Append(append) => append.entries.iter().map(|(_, entry)| entry).collect(),
            Body::Relay { message: bytes, .. } | Body::Chunk { bytes: Some(bytes), .. } => vec![bytes],
            _ => Vec::new(),
        };
        fields.retain(|field| field.len() >= waybill_protocol::LARGE_MESSAGE_BYTES);
        fields
    }

    /// A probe that claims no disk generation, from a member that is in doubt of its own.
    pub(crate) fn is_from_doubter(&self) -> bool {
        matches!(self.body, Body::Probe { .. }) && self.disk_generation.number == 0
    }

    /// Whether it carries a router's request, or the answer to one.
    pub fn is_relayed(&self) -> bool {
        matches!(self.body, Body::Relay { .. })
    }
}

/// One run of one member, drawn at random when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnation(#[serde(with = "postcard::fixint::le")] pub(crate) u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Probe {
        nonce: u64,
    },
    Report {
        nonce: u64,
        report: Report,
        disk_generations: DiskGenerations,
        /// Where the sender believes each member to be.
        addresses: Vec<String>,
    },
    /// The answer to anything from a node whose disk generation is not the latest.
    Outranked {
        rival: Rival,
        addresses: Vec<String>,
    },

    Append(Append),
    /// The sender has synced its log up to `through`.
    Appended {
        term: Term,
        through: LogPosition,
    },
    /// The entry at `rejected` is not the primary's; `hint` is the last that may be.
    Mismatch {
        term: Term,
        rejected: LogIndex,
        hint: LogPosition,
    },
    Heartbeat(Heartbeat),
    HeartbeatReply {
        term: Term,
        health: Health,
    },
    Confirm {
        term: Term,
        round: u64,
    },
    Confirmed {
        term: Term,
        round: u64,
    },
    /// Answered at once with `Echo`.
    RequestEcho {
        round: u64,
    },
    Echo {
        round: u64,
    },
    /// A router's message or the answer to one, encoded.
    Relay {
        tunnel: Tunnel,
        message: Bytes,
    },

    RequestVote {
        term: Term,
        end: LogPosition,
        campaign: Campaign,
    },
    Vote {
        term: Term,
        pre_vote: bool,
        granted: bool,
    },
    TakeOver {
        term: Term,
    },

    Membership(Membership),
    Apply(Application),
    /// The primary would accept an application that names this.
    Invite(Invitation),
    /// Nobody has been seated at that address by this invitation or an earlier one, and nobody will be.
    Refusal {
        application: Application,
        reason: String,
        voids: Invitation,
    },
    /// From a node that this membership leaves out.
    Farewell(Membership),
    /// The sender has synced that membership, or a later one.
    Dismissal {
        version: u32,
    },

    /// Keep the entries after this one, or stop doing so.
    Pin(Option<LogIndex>),
    /// `committed` are entries that the sender knows to be majority-committed: the last, and for a donor that lacks that,
    /// the one at `at_least` if it can.
    RequestCheckpoint {
        at_least: LogIndex,
        committed: [LogPosition; 2],
    },
    PreparingCheckpoint,
    Offer(Offer),
    /// The sender cannot serve that checkpoint any more or, given none, cannot make one.
    NoCheckpoint {
        checkpoint: Option<u64>,
    },
    /// `staged` is the checksum of what the sender has there already.
    Fetch {
        chunk: ChunkId,
        length: u32,
        staged: Option<u32>,
    },
    /// Has no bytes if the checksum is the one that was staged.
    Chunk {
        chunk: ChunkId,
        checksum: u32,
        bytes: Option<Bytes>,
    },
    /// The sender would discard its store. Only a member of that term answers, whose own is sound and holds that much.
    RequestAssurance {
        nonce: u64,
        term: Term,
        at_least: LogIndex,
    },
    Assurance {
        nonce: u64,
    },

    /// The addressee is to time its peers, and to answer with `Delay` once it has.
    RequestDelay,
    /// The least that the sender has to any peer but the addressee. See `delays`.
    Delay(Duration),
    /// Whether the primary's commits have been slower than usual since its last heartbeat; see `strain`.
    Strain {
        is_strained: bool,
    },
}

impl Body {
    /// These pass between any two nodes of a group, whatever their memberships and runs.
    pub(crate) fn is_about_membership(&self) -> bool {
        matches!(
            self,
            Self::Membership(_)
                | Self::Apply(_)
                | Self::Invite(_)
                | Self::Refusal { .. }
                | Self::Farewell(_)
                | Self::Dismissal { .. }
        )
    }
}

/// The node at `address` asks to be `member`, provided that the one at `replaces` still is, or else that none is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Application {
    pub(crate) member: MemberId,
    pub(crate) replaces: Option<String>,
    pub(crate) address: String,
    pub(crate) invitation: Option<Invitation>,
}

/// Good with the primary of that term, until it next refuses anyone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Invitation {
    pub(crate) term: Term,
    /// How many refusals the primary had sent.
    pub(crate) refusals: u64,
}

/// Another run that has been the addressee's member, or has asked to be.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Rival {
    pub(crate) disk_generation: DiskGeneration,
    /// It was running a moment ago.
    pub(crate) is_active: bool,
}

/// A member's word on its own disk. All that it says of that is durable before it is sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) group_incarnation: Option<GroupIncarnation>,
    pub(crate) term: Term,
    pub(crate) end: LogPosition,
    /// Its floor, if it is a learner, or a later entry that it lacks and has heard to be majority-committed.
    pub(crate) floor: Option<LogPosition>,
    /// It knows that it has lost data, and does not yet know how much.
    pub(crate) lost: bool,
    /// An operator vouched for it when the run that asks was known to have lost its disk.
    pub(crate) excuses: bool,
    /// It has passed the gate, and holds all that it may ever have acknowledged.
    pub(crate) proven: bool,
    /// One of five that has lost its disk, and has passed the gate but not reached its floor.
    pub(crate) learning: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Append {
    pub(crate) term: Term,
    pub(crate) previous: LogPosition,
    pub(crate) entries: Vec<(Term, Bytes)>,
    pub(crate) commit: LogIndex,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub(crate) term: Term,
    /// As much of what is majority-committed as the addressee is known to hold.
    pub(crate) commit: LogIndex,
    /// The last entry that is majority-committed.
    pub(crate) committed: LogPosition,
    /// A member that has applied this much has caught up.
    pub(crate) target: LogIndex,
    /// The primary can send only what comes after this.
    pub(crate) base: LogPosition,
    /// Every member holds this much.
    pub(crate) replicated: LogIndex,
    /// Too few secondaries can take entries, so nothing commits until one has resynced.
    pub(crate) starved: bool,
    /// The addressee answers, and has acknowledged all that was committed a few beats ago.
    pub(crate) keeps_up: bool,
    /// Every secondary's echoes are late, so they are to time each other's.
    pub(crate) sluggish: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Health {
    pub(crate) electable: bool,
    pub(crate) caught_up: bool,
    pub(crate) place: Place,
    pub(crate) disk_trouble: bool,
    pub(crate) disk_slow: bool,
    pub(crate) disk_full: bool,
    pub(crate) free_bytes: Option<u64>,
    /// Its log ends before the primary's begins, so entries are no use to it yet.
    pub(crate) out_of_reach: bool,
    /// It has timed the other secondaries' echoes, as a sluggish primary asked, and they are prompt.
    pub(crate) prompt: bool,
    /// How long its thread waits for a processor each time.
    pub(crate) processor_wait: Duration,
    pub(crate) router_links: u32,
    pub(crate) reluctance: crate::handover::Reluctance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Campaign {
    PreVote,
    Election,
    /// At the primary's request, so its secondaries need not wait for it to fall silent.
    Handover,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub(crate) checkpoint: u64,
    /// It holds at least this much.
    pub(crate) applied: LogIndex,
    pub(crate) files: Vec<CheckpointFile>,
    pub(crate) terms: TermHistory,
}

impl Offer {
    /// From a primary that has applied nothing. Only a store that has been set aside is given up for that.
    pub(crate) fn is_empty(&self) -> bool {
        self.applied == LogIndex(0)
    }

    /// Absent if no disk could hold it.
    pub(crate) fn total_bytes(&self) -> Option<u64> {
        let total = self.files.iter().fold(0, |total, file| file.size_bytes.saturating_add(total));
        (total <= waybill_protocol::COUNT_MAX).then_some(total)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ChunkId {
    pub(crate) checkpoint: u64,
    /// Its place in the offer's list.
    pub(crate) file: usize,
    pub(crate) offset: u64,
}
