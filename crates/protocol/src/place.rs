//! Where a group's members are, for spreading primaries.

use serde::{Deserialize, Serialize};

use crate::{MemberId, Term};

/// Hashes of a node's `--zone` and `--machine`. They are only ever compared, and a collision costs no answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub zone: u32,
    pub machine: u32,
}

/// Where a group is led from, and where else it could be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    pub term: Term,
    pub place: Place,
    /// The backups that have been well, and level with the primary, for some seconds.
    pub successors: Vec<(MemberId, Place)>,
}
