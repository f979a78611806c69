//! Listing and adding groups.

use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{GroupEntry, Standing, SystemCollection};
use waybill_document::Code;
use waybill_protocol::GroupId;

use crate::error::Cause;
use crate::operation::perform;
use crate::{Operation, Result, Worker};

const MEMBERS_MAX: usize = 7;
const PRIMARY_PAUSE: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupInfo {
    pub id: GroupId,
    pub name: String,
    pub addresses: Vec<String>,
    pub draining: bool,
}

impl Operation {
    /// All but the catalog's.
    pub async fn list_groups(&mut self) -> Result<Vec<GroupInfo>> {
        perform!(self, async {
            let active = self.worker.load_groups().await?.into_iter().filter(|group| !group.joining);
            let info = |GroupEntry { id, addresses, standing, .. }| GroupInfo {
                id,
                name: GroupEntry::name_of(id),
                addresses,
                draining: standing != Standing::Active,
            };
            Ok(active.map(info).collect())
        })
    }

    /// Their names.
    pub fn removed_groups(&self) -> Vec<String> {
        let directory = &self.worker.process().directory;
        directory.groups().into_iter().filter(|&group| directory.is_removed(group)).map(GroupEntry::name_of).collect()
    }

    /// `addShard`. The name is `g` and the group's number. May be repeated.
    pub async fn add_group(&mut self, name: &str, addresses: Vec<String>) -> Result<()> {
        self.change(name, async |worker, name| worker.add_group(GroupEntry::id_of(name)?, addresses).await).await
    }
}

impl Worker {
    /// Those that may be given data; at least one.
    pub(crate) async fn active_groups(&self) -> Result<Vec<GroupId>, Cause> {
        let active = self.load_groups().await?.into_iter().filter(GroupEntry::takes_data);
        Some(active.map(|group| group.id).collect::<Vec<_>>())
            .filter(|groups| !groups.is_empty())
            .ok_or_else(|| Cause::new(Code::ShardNotFound, "the cluster has no groups yet: add one with addShard"))
    }

    async fn add_group(&self, id: GroupId, addresses: Vec<String>) -> Result<(), Cause> {
        let (groups, name) = (SystemCollection::Groups, GroupEntry::name_of(id));
        let refuse = |message: String| Err(Cause::new(Code::IllegalOperation, message));
        if !(1..=MEMBERS_MAX).contains(&addresses.len()) {
            return refuse(format!("a group has from 1 to {MEMBERS_MAX} members"));
        }
        let entry = GroupEntry { id, addresses, roster_version: 0, joining: true, standing: Standing::Active };
        loop {
            let listed = self.load_groups().await?;
            let others = listed.iter().filter(|other| other.id != id).flat_map(|other| &other.addresses);
            let catalog = self.catalog_addresses();
            if let Some(taken) = others.chain(&catalog).find(|a| entry.addresses.contains(a)) {
                return refuse(format!("{taken} is a member of another group"));
            }
            match listed.iter().find(|other| other.id == id) {
                Some(other) if !other.is_named_by(&entry.addresses) => {
                    return refuse(format!("group {name} already has the members {}", other.addresses.join(",")));
                }
                Some(other) if other.joining => break,
                Some(_) => return Ok(()),
                None if self.process().directory.is_removed(id) => {
                    return refuse(format!("group {name} has been removed, and a name is never used again"));
                }
                None => {
                    self.reach(&entry).await?;
                    self.insert_in_catalog(groups, entry.to_document()).await?;
                }
            }
        }
        self.pass_on_fences(id).await?;
        // Every group keeps the receipts of writes that found no collection, so any one can pass those on.
        if let Some(elder) = self.load_groups().await?.iter().find(|group| group.takes_data()) {
            let nothing = self.process().routes.system(SystemCollection::Nothing);
            self.pass_on_receipts(Some(&nothing.entry().namespace), &[elder.id], &[id]).await?;
        }
        let (filter, joined) = (rawdoc! { "_id": i64::from(id.0) }, rawdoc! { "$set": { "joining": false } });
        self.replace_in_catalog(groups, filter, joined).await.map(drop)
    }

    /// A listed group is needed until it is removed, so a mistyped address must be caught before it is listed.
    async fn reach(&self, group: &GroupEntry) -> Result<(), Cause> {
        let deadline = self.now().instant + self.process().config.election_wait;
        loop {
            let addresses = self.current_addresses(group.id, &group.addresses);
            self.0.links.borrow_mut().add_group(self.now().instant, group.id, &addresses);
            if self.0.links.borrow().serving_term(group.id).is_some() {
                return Ok(());
            }
            if self.now().instant >= deadline {
                let message = format!("no primary answered at {}", group.addresses.join(","));
                return Err(Cause::new(Code::HostUnreachable, message));
            }
            self.sleep(PRIMARY_PAUSE).await;
        }
    }
}
