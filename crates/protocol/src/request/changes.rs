//! Requests about a group's record of changes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::pairs;
use crate::{
    ChangeHistory, ChangeRetention, ChangesRead, Document, HistoryNonce, Position, Recording, Reply, Request, Timestamp,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChangesRequest {
    RecordChanges(RecordChanges),
    ReadChanges(ReadChanges),
    AdoptChanges(AdoptChanges),
    DescribeChanges(DescribeChanges),
}

pairs! {
    ChangesRequest in Request::Changes;
    RecordChanges -> Recording { Reply::Recording(it) => it }
    DescribeChanges -> Option<ChangeHistory> { Reply::ChangeHistory(it) => it }
    ReadChanges -> ChangesRead { Reply::Changes(it) => it }
    AdoptChanges -> () { Reply::Done => () }
}

/// Turns recording on, unless it is. Answered by a primary that has made sure of its lead, so the reply's clock is above
/// every write that the group had acknowledged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordChanges {
    pub retention: ChangeRetention,
    pub start: Option<HistoryStart>,
}

/// What the catalog has said since the primary gave its nonce. Anything earlier may be from before the group lost its disks,
/// since a request is sent again for as long as it takes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HistoryStart {
    pub nonce: HistoryNonce,
    /// The router's clock. A history that begins now begins above it, and so above every token that has been given out.
    pub floor: Timestamp,
    /// The group has taken no lost one's place. If it has never held a collection either, it has missed nothing.
    pub is_original: bool,
}

/// Answered with nothing if the group is not recording, by a primary that has made sure of its lead.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DescribeChanges;

/// Counts as a read at `through`. The page ends sooner if a transaction that is still prepared could commit by then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadChanges {
    pub from: Position,
    pub through: Timestamp,
    /// Each is a namespace, a database, or empty for all. The catalog's own changes are always sent.
    pub scopes: BTreeSet<String>,
    /// A page may pass this by one row.
    pub bytes_max: u32,
}

/// Gives the catalog's group a page of a closed group's changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptChanges {
    pub rows: Vec<(Position, Document)>,
    /// The closed group's history is complete only from here.
    pub complete_from: Timestamp,
}
