//! What a group passes on about its sessions, when a write that it ran could be sent again to another group.

use serde::{Deserialize, Serialize};

use crate::{SessionId, StatementResult, Timestamp};

/// Enough to answer a repeat of the session's latest write, and to refuse its earlier ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiveSession {
    pub id: SessionId,
    pub highest: u64,
    pub used_at: Timestamp,
    pub receipts: Vec<(u32, StatementResult)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionPage {
    pub sessions: Vec<LiveSession>,
    /// Where the next page starts, if there is one.
    pub next: Option<SessionId>,
    /// Idle sessions are left out. Every copy of their writes was sent before its client had seen this time.
    pub complete_from: Timestamp,
}
