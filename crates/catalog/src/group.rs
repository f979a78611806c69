//! The catalog's record of a replica group.

use std::collections::BTreeSet;

use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Error, Result};
use waybill_protocol::{CollectionId, GroupId, GroupIncarnation, Membership, Term};

use crate::fields::{list, list_if_any, malformed, number};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupEntry {
    pub id: GroupId,
    /// Nodes of any other are not this group, though they have its name and addresses.
    pub group_incarnation: GroupIncarnation,
    /// The last id that had been drawn when it took the place of a lost group, if it did. It cannot know which routes of
    /// those collections its predecessor would have refused.
    pub forgot_through: CollectionId,
    /// How many times its loss has been accepted.
    pub losses: u32,
    /// In the order of the members' ids.
    pub addresses: Vec<String>,
    /// Of the group's membership, when `addresses` were last corrected by it. The group has the last word.
    pub membership_version: u32,
    /// A term of the latest era in which the group is known to have had that version.
    pub membership_term: Term,
    /// It is still being told of the transactions that were fenced before it came, and must not hold data yet.
    pub joining: bool,
    pub standing: Standing,
    /// The key zones whose ranges it may hold. They say nothing of where its members run.
    pub key_zones: BTreeSet<String>,
    /// With those that it has left, whose values may still be in its receipts and its change history.
    pub key_zones_ever: BTreeSet<String>,
    /// It rises with each change to either, and so tells whether the group's own copy of them is the later.
    pub key_zones_revision: u32,
}

/// How far a group is on its way out. Only `Draining` can be undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Active,
    /// It is given nothing, and the balancer moves away what it has.
    Draining,
    /// It may have stopped taking writes and casting votes.
    Closing,
    /// The catalog's group votes for it. The entry stays, so that its name is never used again.
    Removed,
}

impl Standing {
    const ALL: [Self; 4] = [Self::Active, Self::Draining, Self::Closing, Self::Removed];

    pub fn name(self) -> &'static str {
        ["active", "draining", "closing", "removed"][self as usize]
    }
}

impl GroupEntry {
    pub fn takes_data(&self) -> bool {
        !self.joining && self.standing == Standing::Active
    }

    /// Whether it has taken the place of a lost group that may have held anything.
    pub fn is_successor(&self) -> bool {
        self.forgot_through != CollectionId::default()
    }

    pub fn name_of(id: GroupId) -> String {
        if id == GroupId::CATALOG { "catalog".to_owned() } else { format!("g{id}") }
    }

    /// A group's name carries its id, so that its nodes know theirs without asking the catalog.
    pub fn id_of(name: &str) -> Result<GroupId> {
        let id = name.strip_prefix('g').and_then(|number| number.parse().ok()).map(GroupId);
        id.filter(|&id| Self::name_of(id) == name).ok_or_else(|| {
            Error::new(Code::ShardNotFound, format!("`{name}` is not a group's name: groups are called g0, g1, ..."))
        })
    }

    /// Whether an operator's list means this group. It may date from before a member was replaced, added or removed.
    pub fn is_named_by(&self, addresses: &[String]) -> bool {
        let same = self.addresses.iter().zip(addresses).filter(|(own, given)| own == given).count();
        let common = addresses.len().min(self.addresses.len());
        let changes = addresses.len().max(self.addresses.len()) - same;
        (addresses.len() == self.addresses.len() || common >= Membership::FOUNDERS)
            && same > 0
            && changes <= self.membership_version as usize
    }

    pub fn to_document(&self) -> RawDocumentBuf {
        let mut addresses = RawArrayBuf::new();
        self.addresses.iter().for_each(|address| addresses.push(address.as_str()));
        let mut document = rawdoc! {
            "_id": i64::from(self.id.0),
            "name": Self::name_of(self.id),
            "founding": self.group_incarnation.0.cast_signed(),
            "forgot_through": i64::from(self.forgot_through.0),
            "losses": i64::from(self.losses),
            "addresses": addresses,
            "roster_version": i64::from(self.membership_version),
            "joining": self.joining,
            "standing": self.standing.name(),
            "key_zones": self.key_zones.iter().map(String::as_str).collect::<RawArrayBuf>(),
            "key_zones_ever": self.key_zones_ever.iter().map(String::as_str).collect::<RawArrayBuf>(),
        };
        if self.membership_term.0 > 0 {
            document.append(bson::cstr!("roster_term"), self.membership_term.0.cast_signed());
        }
        if self.key_zones_revision > 0 {
            document.append(bson::cstr!("key_zones_revision"), i64::from(self.key_zones_revision));
        }
        document
    }

    pub fn from_document(document: &RawDocument) -> Result<Self> {
        let standing = document.get_str("standing")?;
        let standing = Standing::ALL.into_iter().find(|known| known.name() == standing);
        let names =
            |field| list_if_any(document, field, |name| name.as_str().map(str::to_owned)).map(BTreeSet::from_iter);
        Ok(Self {
            id: GroupId(number(document, "_id")?),
            group_incarnation: GroupIncarnation(document.get_i64("founding")?.cast_unsigned()),
            forgot_through: CollectionId(number(document, "forgot_through")?),
            losses: number(document, "losses")?,
            addresses: list(document, "addresses", |address| address.as_str().map(str::to_owned))?,
            membership_version: number(document, "roster_version")?,
            membership_term: Term(number(document, "roster_term").unwrap_or(0)),
            joining: document.get_bool("joining")?,
            standing: standing.ok_or_else(|| malformed("standing"))?,
            key_zones: names("key_zones")?,
            key_zones_ever: names("key_zones_ever")?,
            key_zones_revision: number(document, "key_zones_revision").unwrap_or(0),
        })
    }
}
