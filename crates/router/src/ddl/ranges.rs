//! Sharding a collection, and splitting and locating its ranges.

use futures::{StreamExt, stream};
use waybill_catalog::{CollectionEntry, GroupEntry, Layout, RangeChoice};
use waybill_document::{Code, IndexSpec, trusted};
use waybill_protocol::{Document, GroupId, MoveId, Request};

use crate::error::Cause;
use crate::operation::perform;
use crate::reshape::MOVES_PER_GROUP;
use crate::{Operation, Result, Worker};

/// A move that fails with one of these takes nothing from the success of the sharding that wanted it.
const OVERTAKEN: [Code; 5] =
    [Code::BadValue, Code::NamespaceNotFound, Code::NamespaceNotSharded, Code::IllegalOperation, Code::ShardNotFound];

impl Operation {
    pub async fn shard_collection(&mut self, namespace: &str, key: Document, unique: bool) -> Result<()> {
        self.change(namespace, async move |worker, namespace| worker.shard_collection(namespace, &key, unique).await)
            .await
    }

    /// Starts a new range at `middle`. A hashed field is given as its hash.
    pub async fn split(&mut self, namespace: &str, middle: Document) -> Result<()> {
        self.change(namespace, async move |worker, namespace| worker.split(namespace, &[middle]).await).await
    }

    /// Splits a range into two that hold about the same amount of data.
    pub async fn halve(&mut self, namespace: &str, range: RangeChoice) -> Result<()> {
        self.change(namespace, async move |worker, namespace| {
            let route = worker.load_existing(namespace).await?;
            let (layout, places) = route.entry().layout.isolate(&range)?;
            if places.len() > 1 || layout != route.entry().layout {
                return Err(Cause::new(Code::BadValue, "the bounds must be exactly those of one range"));
            }
            let (group, keys) = (layout.ranges[places.start].group, layout.keys_at(places.clone())?);
            let samples = worker.sample_range(route.entry().id, group, &keys).await?;
            let uniform = || Cause::new(Code(87), "cannot split a range that does not hold two different keys");
            worker.split(namespace, &[layout.median(places.start, &samples)?.ok_or_else(uniform)?]).await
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
    pub(crate) async fn split(&self, namespace: &str, points: &[Document]) -> Result<(), Cause> {
        while !self.store_entry(&self.load_existing(namespace).await?.entry().split(points)?).await? {}
        Ok(())
    }

    /// Follows the collection if it is renamed meanwhile, as if the rename had come second.
    async fn shard_collection(&self, namespace: &str, key: &Document, unique: bool) -> Result<(), Cause> {
        let pattern = Layout::parse_shard_key(trusted(key))?;
        let (first, _) =
            self.create_with(namespace, &|new| new.index_for_shard_key(&pattern, unique).map(|_| new)).await?;
        let sharded = self.give_shard_key(first.entry(), key, unique).await;
        while sharded.is_err()
            && let Some(route) = self.load_same(first.entry()).await?
            && route.entry().coming_shard_key.as_ref() == Some(key)
        {
            let withdrawn = route.entry().announce_shard_key(None);
            if self.store_entry(&withdrawn).await? {
                self.tell_rules(&withdrawn).await?;
                break;
            }
        }
        sharded
    }

    /// An empty collection is given its whole layout at once.
    async fn give_shard_key(&self, first: &CollectionEntry, key: &Document, unique: bool) -> Result<(), Cause> {
        let (groups, mut in_use, mut announced) = (self.active_groups().await?, false, false);
        // A move may begin during the listing. That changes only the entry's revision, so the listing still holds.
        let (namespace, mut listed_version) = (&first.namespace, None);
        loop {
            let dropped =
                || Cause::new(Code::NamespaceNotFound, format!("{namespace} was dropped while it was being sharded"));
            let route = self.load_same(first).await?.ok_or_else(dropped)?;
            let entry = route.entry();
            match entry.begin_sharding(trusted(key), unique, &groups)? {
                // That layout would bring to light whatever a move had left in the other groups.
                Some(_) if in_use || entry.moves.last != MoveId(0) => match &entry.coming_shard_key {
                    Some(coming) if coming == key && listed_version != Some(entry.version) => {
                        listed_version = self.list_by_announced_key(entry).await?.then_some(entry.version);
                    }
                    Some(coming) if coming == key => {
                        if let Some(sharded) = self.shard_in_place(entry, key, unique, &groups).await? {
                            return self.spread(&sharded, &groups).await;
                        }
                    }
                    Some(_) if announced => {
                        return Err(Cause::new(Code(117), format!("{namespace} is being sharded by another key")));
                    }
                    _ => announced = self.store_entry(&entry.announce_shard_key(Some(key))).await?,
                },
                Some(next) => in_use = self.store_entry(&next).await?,
                None => {
                    // This only spares the first requests a round trip, so a group that is down does not hold it up.
                    self.call_each(route.groups(), |_| Request::Install(entry.install())).detach();
                    return Ok(());
                }
            }
        }
    }

    /// False if the collection changed meanwhile.
    async fn list_by_announced_key(&self, entry: &CollectionEntry) -> Result<bool, Cause> {
        // From here on the group refuses to write an array where the key would be. Listing finds those written before.
        self.install_everywhere(entry).await?;
        match self.list_by_coming_key(entry).await {
            Err(cause) if cause.code == Code::Interrupted => self.settle_turn(entry, None).await.map(|()| false),
            listed => listed.map(|()| true),
        }
    }

    /// Gives a collection that has been listed its key where it is. `None` if that must be tried again.
    async fn shard_in_place(
        &self,
        entry: &CollectionEntry,
        key: &Document,
        unique: bool,
        groups: &[GroupId],
    ) -> Result<Option<CollectionEntry>, Cause> {
        let index = entry.index_for_shard_key(&Layout::parse_shard_key(trusted(key))?, unique)?;
        let indexed = match (index, entry.builds().first()) {
            (Some(index), _) => self.add_indexes(entry, &[IndexSpec::parse(trusted(&index.spec))?]).await.map(drop),
            (None, Some(build)) => self.finish_build(entry, build).await.map(drop),
            (None, None) => {
                let next = entry.shard_in_place(trusted(key), groups)?;
                return Ok(self.store_without_moves(entry, &next).await?.then_some(next));
            }
        };
        match indexed {
            // The index or the collection has been dropped, and the next try finds out which.
            Err(cause) if cause.code == Code::IndexBuildAborted => Ok(None),
            indexed => indexed.map(|()| None),
        }
    }

    /// Gives each group one of the ranges that a hashed key starts with. If this stops, the balancer finishes it.
    async fn spread(&self, entry: &CollectionEntry, groups: &[GroupId]) -> Result<(), Cause> {
        self.install_everywhere(entry).await?;
        let others = groups.iter().filter(|&&group| group != entry.layout.ranges[0].group);
        let give = async |(place, &group): (usize, &GroupId)| {
            let (min, max) = (entry.layout.ranges[place].min.clone(), Some(entry.layout.max_of(place)?));
            match self.move_until_done(&entry.namespace, &RangeChoice::Bounds { min, max }, group, None).await {
                // The balancer has got there first, the collection has been renamed, or the group is leaving.
                Err(cause) if OVERTAKEN.contains(&cause.code) => Ok(()),
                moved => moved,
            }
        };
        // None is dropped half way when another fails.
        let moves =
            stream::iter((1..entry.layout.ranges.len()).zip(others)).map(give).buffer_unordered(MOVES_PER_GROUP);
        moves.collect::<Vec<_>>().await.into_iter().collect()
    }
}
