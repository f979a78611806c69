//! When a secondary's store may be read for a router.
//!
//! Invariant: a store holds a prefix of the majority-committed log. So one whose last entry is of some term holds every
//! earlier entry that the primary of that term had. An entry of a later term proves nothing, since an operator may have
//! vouched for an old disk in between.

use waybill_protocol::{CommittedEntry, LogIndex};
use waybill_storage::{LogFiles, LogPosition, MarkFile, ReplicaStore};

use crate::Replica;

/// Whether a member's store has some entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readable {
    /// With how often the store has been replaced. A read that is under way meanwhile may have seen parts of both.
    Yes {
        replacements: u64,
    },
    Soon,
    /// It has gone on to a later term.
    Superseded,
    No,
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// The latest, if this member is primary.
    pub fn committed_entry(&self) -> Option<CommittedEntry> {
        let LogPosition { term, index } = self.last_committed();
        self.is_primary().then_some(CommittedEntry { group_incarnation: self.group_incarnation()?, term, index })
    }

    pub fn readable_at(&self, entry: CommittedEntry) -> Readable {
        let (applied, is_ours) = (self.applier.applied, self.group_incarnation() == Some(entry.group_incarnation));
        if !is_ours || !self.gate.is_open() || !self.following.caught_up || self.resync_need().is_some() {
            Readable::No
        } else if applied.term > entry.term {
            Readable::Superseded
        } else if applied.term == entry.term && applied.index >= entry.index {
            Readable::Yes { replacements: self.applier.replacements }
        } else {
            Readable::Soon
        }
    }

    /// Applies the entries up to this one without letting others gather.
    pub fn hurry_apply(&mut self, through: LogIndex) {
        self.applier.hurried = through;
    }
}
