//! The last few turns in a member's life, kept in memory for operators.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use waybill_protocol::Term;
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;

const EVENTS_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Since the process started.
    pub at_ms: u64,
    pub term: Term,
    #[serde(flatten)]
    pub kind: EventKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum EventKind {
    Elected,
    SteppedDown,
    RolledBack { operations: u64 },
    Resynced,
}

/// Oldest first.
pub(crate) type Events = VecDeque<Event>;

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub(crate) fn record(&mut self, kind: EventKind) {
        if self.events.len() == EVENTS_MAX {
            self.events.pop_front();
        }
        self.events.push_back(Event { at_ms: self.now.0.as_millis() as u64, term: self.term(), kind });
    }
}
