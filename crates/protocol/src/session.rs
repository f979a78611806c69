//! What a group passes on about its sessions, when a write that it ran could be sent again to another group.

use bson::RawBsonRef;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{SessionId, StatementResult, Timestamp, TransactionId};

/// Enough to answer a repeat of the session's latest write, and to refuse its earlier ones. A large batch's
/// receipts come in several of these, each on a page of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiveSession {
    pub id: SessionId,
    pub highest: u64,
    pub used_at: Timestamp,
    pub receipts: Vec<(u32, StatementResult)>,
    pub names: NameFilter,
    /// `highest` has committed, and has no receipts to show for it, as a transaction never has.
    pub is_spent: bool,
    /// A transaction has committed under `highest`, whatever receipts there are.
    pub is_transaction: bool,
    /// `highest` had receipts, and they went when the session fell idle. So no repeat of it may run.
    pub has_expired: bool,
    /// The numbers from `highest` up that the group has refused.
    pub refused: Vec<u64>,
}

impl LiveSession {
    pub fn has_values(&self) -> bool {
        self.receipts.iter().any(|(_, result)| result.has_values())
    }

    pub fn withhold_values(&mut self) {
        self.receipts.iter_mut().for_each(|(_, result)| result.withhold_values());
    }
}

/// Stands for a collection's `database.collection`, by which a late copy of a write would be routed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameHash(u64);

/// A Bloom filter of the names that a session has written to, so that a change to one collection need not
/// pass on the sessions of all the others. Each session sets different bits for a name, so a false match is one
/// session's alone: about one in a thousand with five names, and one in twenty with twenty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameFilter(u128);

impl NameHash {
    pub fn of(namespace: &str) -> Self {
        Self(waybill_document::key::hash_scalar(RawBsonRef::String(namespace)) as u64)
    }

    pub fn bits(self) -> u64 {
        self.0
    }
}

impl NameFilter {
    pub const ALL: Self = Self(u128::MAX);

    pub fn of(session: SessionId, name: NameHash) -> Self {
        let id = u128::from_be_bytes(session.0);
        let mixed = ((id >> 64) as u64 ^ id as u64 ^ name.0).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        Self([57, 50, 43].into_iter().fold(0, |bits, shift| bits | 1 << (mixed >> shift & 127)))
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn includes(self, other: Self) -> bool {
        self.and(other) == self
    }
}

/// A place in a listing of sessions, which may be part-way through one's receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionCursor {
    /// The listing has passed the live sessions, and is among the idle ones that are not yet published.
    pub is_idle: bool,
    pub session: SessionId,
    /// The receipts before `statement` have been listed, unless the session has since moved on from `number`.
    pub number: u64,
    pub statement: u32,
}

impl SessionCursor {
    pub const FIRST: Self = Self::start_of(SessionId([0; 16]));
    pub const FIRST_IDLE: Self = Self { is_idle: true, ..Self::FIRST };

    pub const fn start_of(session: SessionId) -> Self {
        Self { is_idle: false, session, number: 0, statement: 0 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionPage {
    pub sessions: Vec<LiveSession>,
    /// Where the next page starts, if there is one.
    pub next: Option<SessionCursor>,
    /// Of an idle session, only a last write is listed. Every copy of its others was sent before its client had seen this time.
    pub complete_from: Timestamp,
    /// See `CountKeyZones`.
    pub key_zones: u32,
}

/// What one group knows of an ID so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Glimpse {
    /// By a transaction or a retryable write.
    Committed,
    Refused,
    /// It is open here, or has not been heard of.
    Undecided,
    Prepared,
}

/// Some of a session's numbers: a bit for each from `first` on, the lowest bit first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcomes {
    pub session: SessionId,
    pub first: u64,
    pub bits: Bytes,
    /// Those of them that only a retryable write has committed.
    pub written: Bytes,
}

impl Outcomes {
    pub fn only(id: TransactionId) -> Self {
        Self { session: id.session, first: id.number, bits: Bytes::from_static(&[1]), written: Bytes::new() }
    }

    pub fn highest(&self) -> Option<u64> {
        let place = self.bits.iter().rposition(|&byte| byte != 0)?;
        Some(self.first.saturating_add(8 * place as u64 + u64::from(self.bits[place].ilog2())))
    }

    pub fn contains(&self, number: u64) -> bool {
        self.is_set(&self.bits, number)
    }

    pub fn is_only_written(&self, number: u64) -> bool {
        self.is_set(&self.written, number)
    }

    fn is_set(&self, bits: &[u8], number: u64) -> bool {
        let Some(place) = number.checked_sub(self.first) else { return false };
        bits.get((place / 8) as usize).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
    }
}
