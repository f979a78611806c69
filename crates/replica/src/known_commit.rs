//! Commits that a member has heard of, and does not hold.
//!
//! Invariant: a member helps to elect no log, its own included, that ends before an entry which it has heard to be
//! majority-committed, until an operator vouches for some disk. A restart forgets at most the last second or so of that.
//!
//! That never decides an election unless a fault outside the model has happened. The entry was on both other disks, and
//! one that has lost it is held back by the gate. But a machine that is restored with its memory passes the gate, and
//! two old disks let each other through. Then this is all that is left to say that writes are missing.

use std::time::Duration;

use waybill_protocol::Instant;
use waybill_storage::{LogFiles, LogPosition, MarkFile, ReplicaStore};

use crate::Replica;

/// A member may lag for days, and each time costs its log a frame.
const STORE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct KnownCommit {
    committed: LogPosition,
    /// It has stopped a campaign since a primary last spoke.
    has_vetoed: bool,
    /// `committed`, as it was then. A secondary under load is always a little behind, and that is not worth a sync.
    at_last_tick: LogPosition,
    next_store: Instant,
}

impl KnownCommit {
    pub(crate) fn hear(&mut self, committed: LogPosition) {
        if committed.term.0 > 0 && committed.index.0 > 0 {
            self.committed = self.committed.max(committed);
        }
        self.has_vetoed = false;
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// The latest entry that it has heard to be majority-committed, if its log lacks that and nobody has vouched since.
    pub(crate) fn missing_commit(&self) -> Option<LogPosition> {
        let heard = self.following.known_commit.committed.max(self.log().known_commit().unwrap_or_default());
        let mut vouchings =
            self.log().disk_generations().values().filter_map(|disk_generation| disk_generation.vouching);
        (heard > self.log().end() && vouchings.all(|vouching| vouching.first <= heard.term)).then_some(heard)
    }

    /// Called at each tick.
    pub(crate) fn store_known_commit(&mut self) {
        let known_commit = &mut self.following.known_commit;
        let heard = std::mem::replace(&mut known_commit.at_last_tick, known_commit.committed);
        let is_news = heard > self.log().known_commit().unwrap_or(self.log().end());
        // A job that finds no room would hold back its answers to probes.
        if is_news && self.now >= self.following.known_commit.next_store && self.last_room_bytes() > 0 {
            self.following.known_commit.next_store = self.now + STORE_EVERY;
            self.log_mut().set_known_commit(heard);
        }
    }

    /// Whether a campaign for a log that ends there must be stopped.
    pub(crate) fn veto(&mut self, end: LogPosition) -> bool {
        let is_vetoed = self.missing_commit().is_some_and(|missing| end < missing);
        self.following.known_commit.has_vetoed |= is_vetoed;
        is_vetoed
    }

    /// The entry for lack of which it is holding up an election.
    pub(crate) fn vetoed_for(&self) -> Option<LogPosition> {
        self.missing_commit().filter(|_| self.following.known_commit.has_vetoed && self.primary().is_none())
    }

    pub(crate) fn known_commit_waits_for(&self) -> Option<String> {
        let LogPosition { term, index } = self.vetoed_for()?;
        Some(format!(
            "a primary that holds entry {index} of term {term}: this member has heard that it was committed, and \
             another has lost it, as when a machine is put back to a snapshot; or an operator to vouch for this disk, \
             and give that entry up"
        ))
    }
}
