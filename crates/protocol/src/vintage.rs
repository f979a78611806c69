//! Telling a group from what it once was. Machines that have been replaced can elect among themselves, with members whose disks
//! have gone back, and only someone who knows of the later membership can tell.

use serde::{Deserialize, Serialize};

use crate::{GroupIncarnation, Term};

/// The version of a membership, and a term in which the group has had it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vintage {
    pub version: u32,
    pub term: Term,
}

/// Data nodes keep the latest, for routers that start later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogVintage {
    pub group_incarnation: GroupIncarnation,
    pub vintage: Vintage,
}

impl Vintage {
    /// An operator who vouches for an old disk may give up memberships along with writes.
    pub fn is_outdated_by(self, other: Self) -> bool {
        self.version < other.version && !self.term.was_vouched_since(other.term)
    }

    /// By era first, since a group that has given up memberships counts them again from where it went back to.
    pub fn supersedes(self, other: Self) -> bool {
        self.term.was_vouched_since(other.term) || other.is_outdated_by(self)
    }
}

impl CatalogVintage {
    /// Only the routers of a node's own cluster tell it of one, so another incarnation's is of a cluster that it has left.
    pub fn is_news_to(self, kept: Option<Self>) -> bool {
        kept.is_none_or(|it| it.group_incarnation != self.group_incarnation || self.vintage.supersedes(it.vintage))
    }
}

#[test]
fn a_later_era_supersedes_any_membership_and_a_later_election_none() {
    let vintage = |version, term| Vintage { version, term: Term(term) };
    let in_order = [vintage(1, 9), vintage(3, 5), vintage(1, 2 * Term::ERA_GAP), vintage(2, 2 * Term::ERA_GAP)];
    for (place, one) in in_order.iter().enumerate() {
        assert_eq!(in_order.map(|other| one.supersedes(other)), [0, 1, 2, 3].map(|other| place > other));
    }
    assert!(!vintage(3, 6).supersedes(vintage(3, 5)));
}
