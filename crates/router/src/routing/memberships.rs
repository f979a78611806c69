//! Following members to new addresses.
//!
//! A group decides who its members are, and any of them tells any router. So one good address is enough to find the
//! rest, for the catalog as for the others. Routers copy the news into the catalog, for those that start later.

use std::collections::BTreeMap;
use std::sync::Mutex;

use bson::{RawArrayBuf, rawdoc};
use waybill_catalog::{GroupEntry, SystemCollection};
use waybill_protocol::{GroupId, Membership};

use super::{Chore, Routing};
use crate::runtime::lock;

/// The latest heard from each group that has replaced a member.
#[derive(Default)]
pub(crate) struct Memberships(Mutex<BTreeMap<GroupId, Membership>>);

impl Routing {
    pub(crate) fn handle_membership(&self, group: GroupId, membership: Membership) {
        let process = self.process();
        {
            let mut memberships = lock(&process.memberships.0);
            let known = memberships.entry(group).or_default();
            if membership.version() <= known.version() {
                return;
            }
            process.directory.correct(group, &membership);
            *known = membership;
        }
        self.dial_new_groups();
    }

    /// It may have come from another incarnation. The group's members repeat theirs with every ping.
    pub(crate) fn forget_membership(&self, group: GroupId) {
        lock(&self.process().memberships.0).remove(&group);
    }

    pub(crate) fn catalog_addresses(&self) -> Vec<String> {
        self.current_addresses(GroupId::CATALOG, &self.config().catalog)
    }

    /// An operator's list, with the replacements that this router has heard of.
    pub(crate) fn current_addresses(&self, group: GroupId, given: &[String]) -> Vec<String> {
        lock(&self.process().memberships.0)
            .get(&group)
            .map_or_else(|| given.to_vec(), |membership| membership.correct(given))
    }

    /// If the catalog is behind, mends this entry, and sets about mending the catalog.
    pub(super) fn correct_addresses(&self, entry: &mut GroupEntry) {
        let membership = lock(&self.process().memberships.0).get(&entry.id).cloned();
        let Some(membership) = membership.filter(|membership| membership.version() > entry.membership_version) else {
            return;
        };
        (entry.addresses, entry.membership_version) = (membership.correct(&entry.addresses), membership.version());

        let (mut addresses, version) = (RawArrayBuf::new(), i64::from(entry.membership_version));
        entry.addresses.iter().for_each(|address| addresses.push(address.as_str()));
        let group_incarnation = entry.group_incarnation.0.cast_signed();
        let filter = rawdoc! { "_id": i64::from(entry.id.0), "founding": group_incarnation, "roster_version": { "$lt": version } };
        let update = rawdoc! { "$set": { "addresses": addresses, "roster_version": version } };
        self.start_chore(Chore::RecordMembership(entry.id), async |worker| {
            worker.replace_in_catalog(SystemCollection::Groups, filter, update).await.map(drop)
        });
    }
}
