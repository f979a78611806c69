//! Which node is each member of a group.
//!
//! A group's members are fixed, and the nodes that fill those places are not. A membership lists only the replacements: the
//! founders' addresses are in each process's configuration, and in the catalog.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::MemberId;

/// Every membership that is passed on has been majority-committed, so of any two the one with the higher version is right.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership(BTreeMap<MemberId, Replacement>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The version of the first membership that named it. An address can be used again; this cannot.
    pub since: u32,
    pub address: String,
}

impl Membership {
    /// How many replacements the group has had.
    pub fn version(&self) -> u32 {
        self.0.values().map(|replacement| replacement.since).max().unwrap_or(0)
    }

    /// `None` while the member is its founder.
    pub fn replacement(&self, member: MemberId) -> Option<&Replacement> {
        self.0.get(&member)
    }

    /// The next version, in which `member` is at `address`.
    pub fn replacing(&self, member: MemberId, address: String) -> Self {
        let mut next = self.clone();
        next.0.insert(member, Replacement { since: self.version().saturating_add(1), address });
        next
    }

    /// Brings an older list of the members' addresses up to date.
    pub fn correct(&self, addresses: &[String]) -> Vec<String> {
        let current = |(member, older)| self.replacement(member).map_or(older, |new| &new.address).clone();
        (1..).map(MemberId).zip(addresses).map(current).collect()
    }
}

/// A digest of a term, and of which nodes and disks a member takes for its group. A primary and a backup that give the same one
/// are a majority, so no later primary had been elected before the first of them gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration(#[serde(with = "postcard::fixint::le")] pub u64);
