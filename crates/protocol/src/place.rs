//! Where a group's members are, for spreading primaries.

use serde::{Deserialize, Serialize};

use crate::{MemberId, Term};

/// Hashes of a node's `--zone` and `--machine`. They are only ever compared, and a collision costs no answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub zone: u32,
    pub machine: u32,
}

impl Place {
    pub fn named(zone: &str, machine: &str) -> Self {
        Self { zone: crc32c::crc32c(zone.as_bytes()), machine: crc32c::crc32c(machine.as_bytes()) }
    }
}

/// Where a group is led from, and where else it could be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    pub term: Term,
    pub place: Place,
    /// The secondaries that have been well, and level with the primary, for some seconds.
    pub successors: Vec<(MemberId, Place)>,
    /// Whether they are well or not.
    pub backups_zones: Vec<u32>,
}
