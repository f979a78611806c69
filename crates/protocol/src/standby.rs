//! Who may write to a cluster that is a standby, or that has handed over to one. All of it is behind `VersionGate::STANDBYS`.
//!
//! Invariant: every group stores the cluster's mode, and judges each write by its own copy. So neither a router that has not heard of a
//! change nor a follower that was paused through one can write when it should not.

use serde::{Deserialize, Serialize};
use waybill_document::{Code, Error};

use crate::Document;

/// Where a restore loads its collections, and a standby a fresh copy. A cluster that has this database has one of those unfinished.
pub const STAGING_DATABASE: &str = "waybill_unfinished_restore";

/// With a standby's cluster, the name under which its source holds changes for it.
pub const STANDBY_CONSUMER: &str = "standby-";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMode {
    /// It rises with every change, and is the fencing token of whoever made that.
    pub serial: u64,
    pub kind: ModeKind,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModeKind {
    #[default]
    Writable,
    Standby,
    /// As `Standby`, but no follower may take it over any more.
    Promoting,
    /// It has handed over to its standby.
    Stopped,
}

/// On whose behalf a request writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writer {
    Client,
    /// With the serial of the mode that it has set.
    Follower(u64),
}

/// What another cluster did to one document. Each `only` is as in `Target`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Replicated {
    Insert(#[serde(deserialize_with = "crate::well_formed")] Document),
    Replace {
        #[serde(deserialize_with = "crate::well_formed")]
        only: Document,
        #[serde(deserialize_with = "crate::well_formed")]
        document: Document,
    },
    Update {
        #[serde(deserialize_with = "crate::well_formed")]
        only: Document,
        /// A change event's `updateDescription`.
        #[serde(deserialize_with = "crate::well_formed")]
        description: Document,
    },
    Delete {
        #[serde(deserialize_with = "crate::well_formed")]
        only: Document,
    },
}

impl ClusterMode {
    pub fn admit(self, writer: Writer) -> Result<(), Error> {
        let (code, message) = match (writer, self.kind) {
            (Writer::Client, ModeKind::Writable) => return Ok(()),
            (Writer::Follower(serial), _) if serial == self.serial && self.is_standby() => return Ok(()),
            (Writer::Follower(_), _) => {
                (Code::FollowerFenced, "another follower, or a promotion, has taken this cluster over")
            }
            (Writer::Client, ModeKind::Standby | ModeKind::Promoting) => (
                Code::UserWritesBlocked,
                "this cluster is a standby, and is read-only until `waybill standby promote` has opened it",
            ),
            (Writer::Client, ModeKind::Stopped) => (
                Code::UserWritesBlocked,
                "this cluster has handed over to its standby, and is read-only for good; write to that one",
            ),
        };
        Err(Error::new(code, message))
    }

    pub fn is_standby(self) -> bool {
        matches!(self.kind, ModeKind::Standby | ModeKind::Promoting)
    }

    pub fn is_writable(self) -> bool {
        self.kind == ModeKind::Writable
    }
}

impl ModeKind {
    const ALL: [Self; 4] = [Self::Writable, Self::Standby, Self::Promoting, Self::Stopped];

    pub fn name(self) -> &'static str {
        match self {
            Self::Writable => "writable",
            Self::Standby => "standby",
            Self::Promoting => "promoting",
            Self::Stopped => "stopped",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|kind| kind.name() == name)
    }
}

impl Replicated {
    /// Absent for an insert.
    pub fn only(&self) -> Option<&Document> {
        match self {
            Self::Insert(_) => None,
            Self::Replace { only, .. } | Self::Update { only, .. } | Self::Delete { only } => Some(only),
        }
    }
}
