//! What can show that a lost group had not prepared an attempt of format 29, which is otherwise presumed committed.
//!
//! Invariant: an attempt that wrote to a group, and that is missing from a later list of what that group held, will never
//! commit or has been decided everywhere. A range's recipient keeps its donor's list, so that no key which has outlived
//! its group lacks the write of a transaction that the others commit.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Attempt, GroupId, GroupIncarnation, Term, Timestamp};

/// The attempts of format 29 that a group had open, prepared, or committed and not yet forgotten, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldAttempts {
    pub group: GroupId,
    pub group_incarnation: GroupIncarnation,
    pub term: Term,
    pub time: Timestamp,
    pub attempts: BTreeSet<Attempt>,
}

/// A group's term and clock when it first answered a write of some attempt.
pub type FirstWrite = (GroupId, Term, Timestamp);

/// All that a group knows of attempts that commit in one round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OneRoundRecords {
    /// Its own, each with its first writes in other groups if it is undecided.
    pub attempts: Vec<(Attempt, Vec<FirstWrite>)>,
    pub term: Term,
    /// The latest of each group whose ranges have come here, however indirectly.
    pub donors: Vec<HeldAttempts>,
}

impl HeldAttempts {
    /// Asked of two lists of one incarnation. No attempt of format 29 begins after the upgrade, so later lists only shrink.
    pub fn is_later_than(&self, other: &Self) -> bool {
        let order = |it: &Self| (it.term, it.time, Reverse(it.attempts.len()));
        order(self) > order(other)
    }

    /// Whether the group had held the attempt, and had let it go.
    pub fn has_dropped(&self, attempt: Attempt, first_writes: &[FirstWrite]) -> bool {
        first_writes.iter().any(|&(group, term, time)| group == self.group && (term, time) < (self.term, self.time))
            && !self.attempts.contains(&attempt)
    }
}
