//! Which sessions this primary's moves have given to other groups, so that a run of small moves does not copy them all
//! each time.
//!
//! Invariant: a recipient that is listed has stored every live session as it was at that count of changes, or later, and
//! every session that has changed since is noted. Forgetting everything is always safe.

use std::collections::{BTreeMap, BTreeSet};

use waybill_protocol::{GroupId, SessionId};

/// Beyond this, noting changes saves little over listing every session.
const NOTED_MAX: usize = 50_000;

/// Counts changes to sessions.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChangeCount(u64);

#[derive(Default)]
pub(crate) struct PassedOn {
    count: ChangeCount,
    /// Nothing is noted until a move begins, nor long after the last.
    notes: Option<Notes>,
}

#[derive(Default)]
struct Notes {
    since: ChangeCount,
    changed: BTreeMap<SessionId, ChangeCount>,
    sent: BTreeMap<GroupId, ChangeCount>,
}

impl PassedOn {
    pub(crate) fn note_change(&mut self, session: SessionId) {
        self.count.0 += 1;
        if let Some(notes) = &mut self.notes {
            notes.changed.insert(session, self.count);
            self.notes.take_if(|notes| notes.changed.len() > NOTED_MAX);
        }
    }

    /// For a move that begins now: the count to give `note_sent`, and the sessions that `recipient` lacks, if known.
    pub(crate) fn begin(&mut self, recipient: GroupId) -> (ChangeCount, Option<BTreeSet<SessionId>>) {
        let notes = self.notes.get_or_insert_with(|| Notes { since: self.count, ..Notes::default() });
        let news = |&sent| notes.changed.iter().filter(|&(_, &at)| at > sent).map(|(&session, _)| session).collect();
        (self.count, notes.sent.get(&recipient).map(news))
    }

    pub(crate) fn note_sent(&mut self, recipient: GroupId, count: ChangeCount) {
        if let Some(notes) = self.notes.as_mut().filter(|notes| notes.since <= count) {
            notes.sent.insert(recipient, count);
        }
    }

    pub(crate) fn forget(&mut self) {
        self.notes = None;
    }
}
