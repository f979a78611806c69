//! Telling a group from other nodes that have its name and its addresses.
//!
//! Invariant: a router sends requests only to the founding of a group that the catalog lists, and for as long as it runs
//! only to one founding of the catalog. A group that has been formed again knows nothing of the old one's ranges, and
//! would answer for them as if they were empty. Once it is listed in the old one's place, it still does not know what
//! that had given away or dropped. So its silence proves nothing of a cached route or view from before then.

use std::collections::BTreeMap;
use std::sync::Mutex;

use waybill_catalog::{GroupEntry, SystemCollection};
use waybill_protocol::{CollectionId, Founding, GroupId, Identity};

use crate::runtime::lock;

/// Of the catalog, and of the groups that it lists or has removed.
#[derive(Default)]
pub(crate) struct Foundings(Mutex<BTreeMap<GroupId, Listed>>);

struct Listed {
    founding: Founding,
    forgot_through: CollectionId,
}

impl Foundings {
    pub(crate) fn of(&self, group: GroupId) -> Option<Founding> {
        lock(&self.0).get(&group).map(|listed| listed.founding)
    }

    /// Whether this is news.
    pub(super) fn list(&self, entry: &GroupEntry) -> bool {
        let GroupEntry { id, founding, forgot_through, .. } = *entry;
        lock(&self.0).insert(id, Listed { founding, forgot_through }).is_none_or(|was| was.founding != founding)
    }

    /// Whether the group has replaced one that may have known more of this collection, or this view's token.
    pub(crate) fn may_have_forgotten(&self, group: GroupId, id: CollectionId) -> bool {
        id.0 > SystemCollection::ID_MAX && lock(&self.0).get(&group).is_some_and(|listed| id <= listed.forgot_through)
    }

    /// Whether a node that says this of itself is a stranger. The catalog is the first whose primary is heard from.
    pub(crate) fn is_foreign(&self, group: GroupId, identity: Identity) -> bool {
        let mut known = lock(&self.0);
        if let Some(founding) = identity.founding.filter(|_| identity.is_primary && group == GroupId::CATALOG) {
            known.entry(group).or_insert(Listed { founding, forgot_through: CollectionId::default() });
        }
        let differs =
            |group, said: Option<Founding>| known.get(&group).zip(said).is_some_and(|(own, said)| own.founding != said);
        differs(group, identity.founding) || differs(GroupId::CATALOG, identity.cluster)
    }
}
