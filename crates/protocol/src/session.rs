//! What a group passes on about its sessions, when a write that it ran could be sent again to another group.

use serde::{Deserialize, Serialize};

use crate::{SessionId, StatementResult, Timestamp};

/// Enough to answer a repeat of the session's latest write, and to refuse its earlier ones. A large batch's
/// receipts come in several of these, each on a page of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiveSession {
    pub id: SessionId,
    pub highest: u64,
    pub used_at: Timestamp,
    pub receipts: Vec<(u32, StatementResult)>,
}

/// A place in a listing of sessions, which may be part-way through one's receipts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionCursor {
    pub session: SessionId,
    /// The receipts before `statement` have been listed, unless the session has since moved on from `number`.
    pub number: u64,
    pub statement: u32,
}

impl SessionCursor {
    pub const FIRST: Self = Self::start_of(SessionId([0; 16]));

    pub const fn start_of(session: SessionId) -> Self {
        Self { session, number: 0, statement: 0 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionPage {
    pub sessions: Vec<LiveSession>,
    /// Where the next page starts, if there is one.
    pub next: Option<SessionCursor>,
    /// Idle sessions are left out. Every copy of their writes was sent before its client had seen this time.
    pub complete_from: Timestamp,
}
