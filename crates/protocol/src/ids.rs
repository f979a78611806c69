//! Identities. Each has a type of its own, so that two numbers cannot be swapped unnoticed.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($($(#[$doc:meta])* $name:ident($(#[$check:meta])? $inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name($(#[$check])? pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

number! {
    /// A replica group, numbered by the catalog.
    GroupId(u32);
    /// One forming of a group, drawn at random then. A group that is formed again under its old name has another.
    /// The catalog's stands for the whole cluster.
    GroupIncarnation(#[serde(with = "postcard::fixint::le")] u64);
    /// A node within its group, from 1.
    MemberId(u64);
    /// A group has at most one primary in each term.
    Term(#[serde(deserialize_with = "crate::countable")] u64);
    /// An entry's place in its group's log.
    LogIndex(#[serde(deserialize_with = "crate::countable")] u64);
    /// One run of one router process: drawn at random when it starts.
    RouterId(u64);
    /// One connection from a router, as the node that accepted it knows it. Never reused while the node runs.
    LinkId(u64);
    /// Pairs a reply with its request. Those of different routers' threads are far apart.
    RequestId(u64);
    /// Never reused: a collection that is dropped and made again has a new one.
    CollectionId(u32);
    /// Never reused within its collection.
    IndexId(u32);
    /// Counts one collection's moves as they begin, from 1.
    MoveId(#[serde(deserialize_with = "crate::countable")] u64);
}

impl Term {
    /// Vouching for a disk raises the term by at least this, which is more elections than anyone will miss.
    pub const ERA_GAP: u64 = 100_000;

    pub fn was_vouched_since(self, earlier: Term) -> bool {
        earlier.0 + Self::ERA_GAP <= self.0
    }
}

impl GroupId {
    pub const CATALOG: GroupId = GroupId(u32::MAX);
}

impl IndexId {
    /// The index on `_id`, which is the documents themselves.
    pub const PRIMARY: IndexId = IndexId(0);
    /// The listing of a sharded collection's documents by shard key, which groups keep for moves.
    pub const BY_SHARD_KEY: IndexId = IndexId(u32::MAX);
}

/// A driver's `lsid`, or a session that a router made for its own use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub [u8; 16]);

/// With logins, an ID is a *stem*, made from what its client sent, and then a *tag* that stands for its user.
/// Sessions with one stem are *namesakes*.
impl SessionId {
    pub const TAG_BITS: u32 = 40;
    pub const TAG_MAX: u64 = (1 << Self::TAG_BITS) - 1;

    /// It is stored masked by the stem, so that one user's sessions differ in their last bits, which choose a receipt group.
    pub fn tag(self) -> u64 {
        let id = u128::from_be_bytes(self.0);
        (id ^ (id >> 64)) as u64 & Self::TAG_MAX
    }

    pub fn with_tag(self, tag: u64) -> Self {
        Self((u128::from_be_bytes(self.0) ^ u128::from(self.tag() ^ (tag & Self::TAG_MAX))).to_be_bytes())
    }

    /// The least and the greatest of its namesakes.
    pub fn namesakes(self) -> [Self; 2] {
        let (id, tags) = (u128::from_be_bytes(self.0), u128::from(Self::TAG_MAX));
        [id & !tags, id | tags].map(|id| Self(id.to_be_bytes()))
    }

    /// The namesake that is no user's. A number that is refused to it is refused to them all.
    pub fn anyones(self) -> Self {
        self.with_tag(Self::TAG_MAX)
    }

    pub fn is_namesake_of(self, other: Self) -> bool {
        self.with_tag(0) == other.with_tag(0)
    }
}

/// Names a transaction or a retryable write: drivers number both from one counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub session: SessionId,
    pub number: u64,
}

/// One execution of a transaction by one router.
///
/// A first statement can reach two routers under one `TransactionId`. Locks and votes name the attempt, so that the
/// pieces of two executions never add up to a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt {
    pub router: RouterId,
    pub serial: u64,
}

impl Attempt {
    /// A retryable write that gives no digest claims its number as this. No transaction has it.
    pub const ANY_WRITE: Self = crate::WriteDigest::UNKNOWN.attempt();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_users_sessions_differ_in_their_last_bits() {
        let sessions = [0, 1, 2, 3].map(|byte| SessionId([byte; 16]).with_tag(7));
        assert!(sessions.iter().all(|session| session.tag() == 7));
        assert_eq!(std::collections::BTreeSet::from(sessions.map(|session| session.0[15] % 4)).len(), 4);
    }
}
