//! How a donor's refusals outlive it, for the transactions whose keys it has given away.
//!
//! Invariant: an attempt that a group once held, and that is missing from a later muster, will never commit or has been
//! decided everywhere. A handover takes effect only once its recipient has a muster that lacks every attempt which wrote
//! to the range in vain.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Attempt, Founding, GroupId, Term, Timestamp};

/// A moment at which a group held an attempt's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Foothold {
    pub group: GroupId,
    pub term: Term,
    pub time: Timestamp,
}

/// The attempts that a group had open, prepared, or committed and not yet forgotten, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Muster {
    pub group: GroupId,
    pub founding: Founding,
    pub term: Term,
    /// Above that of any earlier foothold in the term, and not above any later one's.
    pub time: Timestamp,
    pub present: BTreeSet<Attempt>,
}

impl Muster {
    /// Orders those of one founding.
    pub fn moment(&self) -> (Term, Timestamp) {
        (self.term, self.time)
    }

    /// Whether the group had held the attempt, and had let it go.
    pub fn misses(&self, attempt: Attempt, footholds: &[Foothold]) -> bool {
        footholds.iter().any(|it| it.group == self.group && (it.term, it.time) < self.moment())
            && !self.present.contains(&attempt)
    }
}
