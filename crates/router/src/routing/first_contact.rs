//! What a new router must learn before it believes the catalog.
//!
//! Machines that the catalog has replaced can elect among themselves, and only someone who knows of the later membership can tell.
//! Routers keep nothing, so they have every data node keep the catalog's latest vintage, and a node begins each link by giving it.
//!
//! Invariant: a router reads or changes no collection's entry until some data node that the catalog lists has spoken, if it lists any.
//! It waits for no particular node or group, and for no primary.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{GroupEntry, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{CatalogVintage, GroupId, Instant, VersionGate};

use super::Routing;
use crate::error::Cause;
use crate::runtime::lock;

/// For a majority of each group, once one node has spoken. That one may have been down when the catalog's members changed.
const OTHERS_WAIT: Duration = Duration::from_millis(250);
/// For the first node. An operator must be able to log in, look, and add a group while every data node is down.
const OPERATORS_WAIT: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct FirstContact {
    is_over: AtomicBool,
    dialled_at: Mutex<Option<Instant>>,
    first_heard_at: Mutex<Option<Instant>>,
}

impl Routing {
    /// Comes before every read or write of the catalog's documents.
    pub(super) async fn vet_catalog(&self, collection: SystemCollection) -> Result<(), Cause> {
        if !self.process().first_contact.is_over.load(SeqCst) {
            Box::pin(self.make_first_contact(collection)).await?;
        }
        // Another thread may have heard what this one has not.
        self.require_vintage(GroupId::CATALOG, self.vintage_of(GroupId::CATALOG));
        Ok(())
    }

    async fn make_first_contact(&self, collection: SystemCollection) -> Result<(), Cause> {
        self.learn_whether_logins_are_required().await?;
        // No group may be known before the key. A fork that lists any group has the true one.
        if collection == SystemCollection::Keys {
            return Ok(());
        }
        self.dial_first_groups().await?;
        let (contact, began) = (&self.process().first_contact, self.now().instant);
        let dialled_at = *lock(&contact.dialled_at).get_or_insert(began);
        while !contact.is_over.load(SeqCst) && !self.has_heard_enough() {
            let now = self.now().instant;
            if collection != SystemCollection::Collections && now >= dialled_at + OPERATORS_WAIT {
                return Ok(());
            } else if now >= began + self.config().election_wait {
                let message = "no node of any data group has answered this router since it started";
                return Err(Cause::new(Code::HostUnreachable, message));
            }
            self.sleep(CHECK_EVERY.max((now - began).min(OTHERS_WAIT) / 10)).await;
        }
        contact.is_over.store(true, SeqCst);
        Ok(())
    }

    /// A fork's listing is what a router would know that had started long ago, and a later one corrects it likewise.
    async fn dial_first_groups(&self) -> Result<(), Cause> {
        if self.directory().groups().is_empty() {
            self.load_key().await?;
            let last_route = self.routes().last_number();
            let documents = self.read_unvetted(SystemCollection::Groups, rawdoc! {}).await?;
            let entries = documents.iter().map(|document| GroupEntry::from_document(trusted(document)));
            let mut entries = entries.collect::<Result<Vec<_>, _>>()?;
            if self.directory().groups().is_empty() {
                self.note_groups(&mut entries, last_route);
            }
        }
        self.dial_new_groups();
        Ok(())
    }

    /// A stranger's word counts too: it may be the successor of the group that a fork lists.
    fn has_heard_enough(&self) -> bool {
        let groups = self.directory().groups().into_iter().filter(|&group| !self.directory().is_removed(group));
        let members = Vec::from_iter(groups.map(|group| self.identities(group)));
        let (now, mut first_heard_at) = (self.now().instant, lock(&self.process().first_contact.first_heard_at));
        if members.iter().flatten().any(Option::is_some) {
            first_heard_at.get_or_insert(now);
        }
        members.iter().all(|group| 2 * group.iter().flatten().count() > group.len())
            || first_heard_at.is_some_and(|at| now >= at + OTHERS_WAIT)
    }

    /// Called whenever a member of the catalog gives its membership, as it does with every answer to a ping.
    pub(crate) fn spread_catalog_vintage(&self) {
        let Some(group_incarnation) = self.group_incarnations().of(GroupId::CATALOG) else { return };
        if !self.has_found_open(VersionGate::CATALOG_VINTAGES) {
            return self.learn_cluster_version();
        }
        let latest = CatalogVintage { group_incarnation, vintage: self.vintage_of(GroupId::CATALOG) };
        // A group that is joining may yet be refused for its build.
        let listed = self.directory().groups().into_iter().filter(|&it| !self.group_incarnations().is_joining(it));
        listed.filter(|_| latest.vintage.version > 0).for_each(|group| self.tell_catalog_vintage(group, latest));
    }
}
