//! Which node is each member of a group.
//!
//! A group's members are numbered places, which nodes fill. It is formed with three, and may add a fourth and a fifth. A membership
//! lists only the nodes that came later: the founders' addresses are in each process's configuration, and in the catalog.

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
    pub const FOUNDERS: usize = 3;
    pub const SIZE_MAX: usize = 5;
    /// The stored shape has no field for the count of voters. It takes the place of an address under this number, which no member has.
    const VOTERS: MemberId = MemberId(0);

    /// The members are those from 1 to this.
    pub fn size(&self) -> usize {
        let last = self.0.last_key_value().map_or(0, |(member, _)| member.0 as usize);
        last.clamp(Self::FOUNDERS, Self::SIZE_MAX)
    }

    /// Members beyond this are still copying the data, and count towards no majority.
    pub fn voters(&self) -> usize {
        let count = self.0.get(&Self::VOTERS).and_then(|it| it.address.parse().ok());
        count.unwrap_or(0).clamp(Self::FOUNDERS, self.size())
    }

    /// The next version, which has no members beyond `size`.
    pub fn resized(&self, size: usize, voters: usize) -> Self {
        let mut next = self.replacing(Self::VOTERS, voters.to_string());
        next.0.retain(|member, _| member.0 <= size as u64);
        next
    }

    /// How many changes the group has had.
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
        let has_resized = self.0.contains_key(&Self::VOTERS) || self.size() > Self::FOUNDERS;
        let current = |place: usize| {
            self.replacement(MemberId(place as u64 + 1)).map(|new| &new.address).or(addresses.get(place)).cloned()
        };
        (0..if has_resized { self.size() } else { addresses.len() }).map_while(current).collect()
    }
}

/// A digest of a term, and of which nodes and disks a member takes for its group. A primary and a secondary that give the same one
/// are a majority, so no later primary had been elected before the first of them gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration(#[serde(with = "postcard::fixint::le")] pub u64);
