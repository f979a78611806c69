//! Asking groups how much they hold, and under which keys.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use waybill_catalog::{CollectionEntry, GroupEntry};
use waybill_protocol::{CollectionId, Document, GroupId, Holding, Sample, Transfer, Transferred, Usage};

use crate::error::{Cause, unexpected_reply};
use crate::operation::perform;
use crate::{Operation, Result, Worker};

/// Enough to place a cut within about a fiftieth of what a group holds.
const SAMPLES_WANTED: u64 = 8192;
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// What one group holds of one collection.
#[derive(Clone, Debug)]
pub struct Share {
    pub namespace: String,
    pub group: String,
    pub bytes: u64,
    pub documents: u64,
    /// False while the figures include copies that are arriving, or orphans that are being deleted.
    pub settled: bool,
}

/// The holdings of those groups that answered.
pub(super) struct Holdings(pub(super) BTreeMap<GroupId, BTreeMap<CollectionId, Holding>>);

impl Holdings {
    pub(super) fn get(&self, group: GroupId, collection: CollectionId) -> Option<&Holding> {
        self.0.get(&group)?.get(&collection)
    }

    pub(super) fn bytes(&self, group: GroupId, collection: CollectionId) -> u64 {
        self.get(group, collection).map_or(0, |holding| holding.bytes)
    }
}

impl Operation {
    /// Leaves out the groups that have no primary.
    pub async fn shares(&mut self) -> Result<Vec<Share>> {
        perform!(self, async {
            let holdings = self.worker.holdings(&self.worker.load_groups().await?).await;
            let mut shares = Vec::new();
            for entry in self.worker.list_entries(None).await? {
                let owners = entry.layout.groups();
                shares.extend(holdings.0.keys().filter_map(|&group| {
                    let held = holdings.get(group, entry.id)?;
                    let settled = !held.receiving && !held.sweeping;
                    let (namespace, name) = (entry.namespace.clone(), GroupEntry::name_of(group));
                    let share = Share { namespace, group: name, bytes: held.bytes, documents: held.documents, settled };
                    (owners.contains(&group) || !settled).then_some(share)
                }));
            }
            Ok(shares)
        })
    }
}

impl Worker {
    pub(super) async fn usage(&self, group: GroupId) -> Result<Usage, Cause> {
        match self.transfer(group, Transfer::Usage).await? {
            Transferred::Usage(usage) => Ok(usage),
            _ => Err(unexpected_reply()),
        }
    }

    /// Whether this is the router that the catalog's primary names for the cluster's background work.
    pub(crate) async fn is_first_router(&self) -> Result<bool, Cause> {
        Ok(self.usage(GroupId::CATALOG).await?.first_router == Some(self.process().id))
    }

    pub(crate) async fn holding(&self, group: GroupId, collection: CollectionId) -> Result<Option<Holding>, Cause> {
        Ok(self.usage(group).await?.collections.into_iter().find(|holding| holding.collection.id == collection))
    }

    pub(super) async fn holdings(&self, groups: &[GroupEntry]) -> Holdings {
        let deadline = self.now().instant + ANSWER_WITHIN;
        let ask = async |group: &GroupEntry| {
            let usage = self.until(deadline, pin!(self.usage(group.id))).await?.ok()?;
            Some((group.id, usage.collections.into_iter().map(|held| (held.collection.id, held)).collect()))
        };
        Holdings(join_all(groups.iter().map(ask)).await.into_iter().flatten().collect())
    }

    /// Reads all that the group has of a sharded collection.
    pub(crate) async fn sample_group(&self, entry: &CollectionEntry, group: GroupId) -> Result<Vec<Sample>, Cause> {
        let key = entry.layout.shard_key.as_ref().ok_or_else(unexpected_reply)?;
        let bytes = self.holding(group, entry.id).await?.map_or(0, |holding| holding.bytes);
        self.sample(group, entry.id, key, bytes / SAMPLES_WANTED).await
    }

    pub(crate) async fn sample(
        &self,
        group: GroupId,
        collection: CollectionId,
        key: &Document,
        bytes_per_sample: u64,
    ) -> Result<Vec<Sample>, Cause> {
        let (mut all, mut next, mut last_took) = (Vec::new(), None, Duration::ZERO);
        loop {
            let began = self.now().instant;
            let survey = Transfer::Survey { collection, key: key.clone(), bytes_per_sample, last_took, resume: next };
            let Transferred::Samples { samples, resume, busy } = self.transfer(group, survey).await? else {
                return Err(unexpected_reply());
            };
            all.extend(samples);
            last_took = self.now().instant - began;
            if resume.is_none() {
                return Ok(all);
            } else if busy {
                self.rest_after(began).await;
            }
            next = resume;
        }
    }
}
