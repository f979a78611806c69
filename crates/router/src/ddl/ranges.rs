//! Sharding a collection, and splitting, moving and locating its ranges.
//!
//! No documents are copied between groups yet, so a range can leave a group only while that group holds none of the
//! collection's documents.

use waybill_catalog::{CollectionEntry, GroupEntry, Layout, RangeChoice};
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, Request};

use crate::error::Cause;
use crate::operation::perform;
use crate::{Operation, Result, Worker};

impl Operation {
    pub async fn shard_collection(&mut self, namespace: &str, key: Document, unique: bool) -> Result<()> {
        self.change(namespace, async move |worker, namespace| {
            Layout::parse_shard_key(trusted(&key))?;
            worker.create_collection(namespace).await?;
            let groups = worker.active_groups().await?;
            let plan = |entry: &CollectionEntry| entry.begin_sharding(trusted(&key), unique, &groups);
            worker.relocate(namespace, plan, "sharding a collection that already holds documents").await
        })
        .await
    }

    /// Starts a new range at `middle`. A hashed field is given as its hash.
    pub async fn split(&mut self, namespace: &str, middle: Document) -> Result<()> {
        self.change(namespace, async move |worker, namespace| {
            while !worker.store_entry(&worker.load_existing(namespace).await?.entry().split(trusted(&middle))?).await? {
            }
            Ok(())
        })
        .await
    }

    /// `moveChunk` and `moveRange`. `to` is a group's name.
    pub async fn move_range(&mut self, namespace: &str, range: RangeChoice, to: &str) -> Result<()> {
        let to = to.to_owned();
        self.change(namespace, async move |worker, namespace| {
            let group = GroupEntry::id_of(&to)?;
            if !worker.active_groups().await?.contains(&group) {
                return Err(Cause::new(Code::ShardNotFound, format!("the cluster has no group {to}")));
            }
            let feature = "moving a range out of a group that holds any of the collection's documents";
            worker.relocate(namespace, |entry| entry.begin_move(&range, group), feature).await
        })
        .await
    }

    /// The name of the group that owns each shard key.
    pub async fn locate(&mut self, namespace: &str, keys: &[Document]) -> Result<Vec<String>> {
        perform!(self, async {
            let route = self.worker.load_existing(namespace).await?;
            keys.iter().map(|key| route.owner(trusted(key)).map(GroupEntry::name_of)).collect()
        })
    }
}

impl Worker {
    /// `plan` gives the entry that intends the change, or `None` for an entry that has it already.
    async fn relocate(
        &self,
        namespace: &str,
        plan: impl Fn(&CollectionEntry) -> Result<Option<CollectionEntry>, Cause>,
        if_not_empty: &str,
    ) -> Result<(), Cause> {
        let mut offered = false;
        loop {
            let route = self.load_existing(namespace).await?;
            match plan(route.entry())? {
                Some(_) if offered => return Err(Cause::unsupported(if_not_empty)),
                Some(next) => offered = self.store_entry(&next).await?,
                None => {
                    // This only spares the first requests a round trip, so a group that is down does not hold it up.
                    self.call_each(route.groups(), |_| Request::Install(route.entry().install())).detach();
                    return Ok(());
                }
            }
        }
    }
}
