//! The promises that a member has made, kept in the same stream as its entries so that one sync covers both.

use serde::{Deserialize, Serialize};
use waybill_protocol::{GroupId, MemberId, Term};

use crate::{LogPosition, Mark};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub group: GroupId,
    pub member: MemberId,
    pub term: Term,
    pub vote: Option<MemberId>,
    /// The `Mark::token` of the start that wrote this.
    pub token: u64,
    /// The mark that proved that start. It still proves this disk if the process dies before it marks afresh.
    pub proven_by: Option<Mark>,
    pub floor: Option<Floor>,
}

/// A member that may have forgotten entries that it acknowledged acts as if its log ended here, until it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub end: LogPosition,
    /// Its disk is known to have been lost, so until then it does not vote at all.
    pub learner: bool,
}
