//! A promise that a run broke.

use std::fmt;

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An acknowledged write is on a majority's synced disks, and is never lost.
    Durable,
    /// What was reported as aborted, or as matching nothing, never takes effect.
    AbortedIsInvisible,
    AppliedOnce,
    /// An ordered batch does what its writes would, one by one.
    InOrder,
    /// Every read returns versions that existed together, and no update is lost. A session's order is part of this.
    Snapshot,
    FreshRead,
    SettledStatus,
    UniqueIndex,
    /// A change stream shows each committed change once, in order, and nothing else.
    ChangeStream,
    /// A key zone's documents, and their values, are stored only in its groups.
    StaysInZone,
    ReplicasAgree,
    OnePrimaryPerTerm,
    /// An upgrade can be undone until it is finalised. After that every group has its version, and no older build can open one.
    Upgrade,
    /// Once faults end, work commits within ten seconds and every member catches up.
    Progress,
    /// Once work ends, nothing stays prepared, locked or remembered as an outcome.
    NothingLeft,
    /// A reply is well formed, and any error in it is one that a driver expects.
    SaneReply,
    /// No process panics, or stops without a fault to excuse it.
    KeepsRunning,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.evidence)
    }
}

impl std::error::Error for Violation {}

macro_rules! violation {
    ($promise:expr, $($evidence:tt)*) => {
        $crate::violation::Violation { promise: $promise, evidence: format!($($evidence)*) }
    };
}

macro_rules! ensure {
    ($holds:expr, $($violation:tt)*) => {
        if !$holds {
            return Err($crate::violation::violation!($($violation)*).into());
        }
    };
}

pub(crate) use {ensure, violation};
