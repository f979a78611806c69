//! The promises that a member has made, kept in the same stream as its entries so that one sync covers both.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waybill_protocol::{GroupId, GroupIncarnation, MemberId, Term};

use crate::{LogPosition, Mark};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub group: GroupId,
    /// Absent until this disk has first passed the restart gate.
    pub group_incarnation: Option<GroupIncarnation>,
    pub member: MemberId,
    pub term: Term,
    pub vote: Option<MemberId>,
    /// The `Mark::token` of the start that wrote this.
    pub token: u64,
    /// The mark that proved that start. It still proves this disk if the process dies before it marks afresh.
    pub proven_by: Option<Mark>,
    pub floor: Option<Floor>,
}

/// One passage of a member through the restart gate without its mark. It ends the claims of all with lower numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskGeneration {
    pub number: u64,
    /// Random, since two copies of one disk count alike.
    pub draw: u32,
    /// The run is known to have got through, and not only to have asked.
    pub is_held: bool,
    /// The latest for this member, as far as the run knows.
    pub vouching: Option<Vouching>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouching {
    /// The latest term that the member knew of.
    pub after: Term,
    /// The first of the era that it began.
    pub first: Term,
}

impl DiskGeneration {
    /// Only one run can hold a number, but several may ask for it.
    pub fn outranks(self, other: Self) -> bool {
        (self.number, self.is_held) > (other.number, other.is_held)
    }

    /// Each rests on a vouching that was made in ignorance of the other, so only clocks have put them in order.
    pub fn is_at_odds_with(self, other: Self) -> bool {
        let are_blind = |(a, b): (Vouching, Vouching)| a != b && a.after < b.first && b.after < a.first;
        self.vouching.zip(other.vouching).is_some_and(are_blind)
    }

    pub fn is_same_as(self, other: Self) -> bool {
        (self.number, self.draw) == (other.number, other.draw)
    }
}

/// The latest that is known of each member. A log also files its own pending claims here, under numbers that no member has.
pub type DiskGenerations = BTreeMap<MemberId, DiskGeneration>;

/// The first of those numbers. Every build passes over them, so they need no format of their own.
pub(super) const FIRST_CLAIM: MemberId = MemberId(64);
pub(super) const CLAIMS_MAX: usize = 64;

/// A member that may have forgotten entries that it acknowledged acts as if its log ended here, until it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub end: LogPosition,
    /// Its disk is known to have been lost, so until then it does not vote at all.
    pub learner: bool,
}
