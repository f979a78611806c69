//! Telling a group from other nodes that have its name and its addresses.
//!
//! Invariant: a router sends requests only to the founding of a group that the catalog lists, and for as long as it runs
//! only to one founding of the catalog. A group that has been formed again knows nothing of the old one's ranges, and
//! would answer for them as if they were empty.

use std::collections::BTreeMap;
use std::sync::Mutex;

use waybill_protocol::{Founding, GroupId, Identity};

use crate::runtime::lock;

/// Of the catalog, and of the groups that it lists or has removed.
#[derive(Default)]
pub(crate) struct Foundings(Mutex<BTreeMap<GroupId, Founding>>);

impl Foundings {
    pub(crate) fn of(&self, group: GroupId) -> Option<Founding> {
        lock(&self.0).get(&group).copied()
    }

    /// Whether this is news.
    pub(super) fn list(&self, group: GroupId, founding: Founding) -> bool {
        lock(&self.0).insert(group, founding) != Some(founding)
    }

    /// Whether a node that says this of itself is a stranger. The catalog is the first whose primary is heard from.
    pub(crate) fn is_foreign(&self, group: GroupId, identity: Identity) -> bool {
        let mut known = lock(&self.0);
        if let Some(founding) = identity.founding.filter(|_| identity.is_primary && group == GroupId::CATALOG) {
            known.entry(group).or_insert(founding);
        }
        let differs =
            |group, said: Option<Founding>| known.get(&group).zip(said).is_some_and(|(own, said)| *own != said);
        differs(group, identity.founding) || differs(GroupId::CATALOG, identity.cluster)
    }
}
