//! Following members to new addresses.
//!
//! A group decides who its members are, and any of them tells any router. So one good address is enough to find the
//! rest, for the catalog as for the others. Routers copy the news into the catalog, for those that start later.
//!
//! Invariant: a router follows no node whose membership is older than one that it has heard of, from a member or the catalog.
//! Of the catalog's own it also hears from data nodes; see `first_contact`.

use std::collections::BTreeMap;
use std::sync::Mutex;

use bson::{RawArrayBuf, rawdoc};
use waybill_catalog::{GroupEntry, SystemCollection};
use waybill_protocol::{GroupId, GroupIncarnation, Membership, Vintage};

use super::{Chore, Routing};
use crate::runtime::lock;

#[derive(Default)]
pub(crate) struct Memberships {
    /// The latest heard from each group that has replaced a member.
    heard: Mutex<BTreeMap<GroupId, Membership>>,
    vintages: Mutex<BTreeMap<(GroupId, GroupIncarnation), Vintage>>,
}

impl Routing {
    /// Returns the latest that is now known.
    pub(crate) fn note_vintage(
        &self,
        group: GroupId,
        group_incarnation: GroupIncarnation,
        vintage: Vintage,
    ) -> Vintage {
        let mut vintages = lock(&self.process().memberships.vintages);
        let known = vintages.entry((group, group_incarnation)).or_default();
        // The catalog's outlives every router, so one from before a vouching must not stand in the way of those after it.
        let is_later = if group == GroupId::CATALOG { vintage.supersedes(*known) } else { vintage > *known };
        if is_later {
            *known = vintage;
        }
        *known
    }

    /// Takes the catalog's word, and tells it of a later era. Or that vouching would excuse every earlier membership.
    pub(super) fn compare_vintages(&self, entry: &GroupEntry) {
        let listed = Vintage { version: entry.membership_version, term: entry.membership_term };
        let known = self.note_vintage(entry.id, entry.group_incarnation, listed);
        if known.version > listed.version || !known.term.was_vouched_since(listed.term) {
            return;
        }
        let (id, founding) = (i64::from(entry.id.0), entry.group_incarnation.0.cast_signed());
        let filter = rawdoc! { "_id": id, "founding": founding, "roster_version": i64::from(known.version) };
        let update = rawdoc! { "$max": { "roster_term": known.term.0.cast_signed() } };
        self.start_chore(Chore::RecordMembership(entry.id), async |worker| {
            worker.replace_in_catalog(SystemCollection::Groups, filter, update).await.map(drop)
        });
    }

    /// The latest of the incarnation that is listed.
    pub(crate) fn vintage_of(&self, group: GroupId) -> Vintage {
        let listed = self.process().group_incarnations.of(group);
        listed.and_then(|it| lock(&self.process().memberships.vintages).get(&(group, it)).copied()).unwrap_or_default()
    }

    pub(crate) fn handle_membership(&self, group: GroupId, membership: Membership) {
        let process = self.process();
        {
            let mut memberships = lock(&process.memberships.heard);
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
        lock(&self.process().memberships.heard).remove(&group);
    }

    pub(crate) fn catalog_addresses(&self) -> Vec<String> {
        self.current_addresses(GroupId::CATALOG, &self.config().catalog)
    }

    /// An operator's list, with the replacements that this router has heard of.
    pub(crate) fn current_addresses(&self, group: GroupId, given: &[String]) -> Vec<String> {
        lock(&self.process().memberships.heard)
            .get(&group)
            .map_or_else(|| given.to_vec(), |membership| membership.correct(given))
    }

    /// If the catalog is behind, mends this entry, and sets about mending the catalog.
    pub(super) fn correct_addresses(&self, entry: &mut GroupEntry) {
        let membership = lock(&self.process().memberships.heard).get(&entry.id).cloned();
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
