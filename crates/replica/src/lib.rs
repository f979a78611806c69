//! One member of a replica group: election, replication, rollback, resync and the restart gate.
//!
//! Invariant: an entry reaches the store only once a majority has synced it, and such an entry is in the log or the
//! store of every later primary, even if one member's disk has been emptied, damaged or turned back; or two, of five.
//!
//! raft-rs decides terms, votes and log matching. It trusts its disk and draws its own timeouts, so the timers, the
//! disk, the messages' encoding and all that follows a restart are ours. Nothing here looks inside an entry, beyond
//! its count of operations and whether it is a membership.

mod apply;
mod config;
mod confirm;
mod consensus;
mod delays;
mod disk_generation;
mod dispute;
mod donor;
mod doubt;
mod echo;
mod election;
mod events;
mod founding;
mod gate;
mod given_up;
mod group_incarnation;
mod handover;
mod known_commit;
mod membership;
mod message;
mod peers;
mod processor;
mod progress;
mod readable;
mod refounding;
mod relay;
mod replica;
mod replication;
mod resize;
mod resync;
mod retention;
mod room;
mod rot;
mod silence;
mod status;
mod strain;
mod sync;

pub use config::ReplicaConfig;
pub use events::{Event, EventKind};
pub use group_incarnation::GROUP_INCARNATION_KEY;
pub use handover::RouterLinks;
pub use membership::PAST_REPLACEMENT_PREFIX;
pub use message::PeerMessage;
pub use processor::ProcessorUse;
pub use progress::{Progress, Unit};
pub use readable::Readable;
pub use relay::{Relayed, Tunnel};
pub use replica::{Fatal, Replica};
pub use status::{Counters, DiskState, ReplicaStatus, ResyncProgress, State};
