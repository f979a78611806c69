//! How many documents some collections hold, and of what size.
//!
//! Invariant: the collections, and every group's tally of each, are those of one time, which covers every write that was
//! acknowledged before the command began.
//!
//! A first round of tallies waits for those writes, and has each primary note its changes from then on. A second round
//! asks for the tallies as they were at the chosen time. A group cannot say if it has since had an election, or the
//! collection has changed, and then the command starts again. A busy database must be measured too, so later tries
//! choose a time as a backup does, and read at it whatever they have no tally of.

use std::collections::BTreeSet;

use bson::{RawDocumentBuf, rawdoc};
use futures::{StreamExt, TryStreamExt, stream};
use waybill_catalog::{CollectionEntry, GroupEntry, Route};
use waybill_document::Code;
use waybill_protocol::{CollectionId, Failure, GroupId, Tally, Timestamp, request};

use super::AdminCommand;
use super::inspect::GroupSize;
use crate::ddl::{CollectionInfo, doomed_by, in_use, within};
use crate::error::{Cause, Result};
use crate::operation::{Scope, perform};
use crate::runtime::try_join_all;

const COLLECTIONS_AT_ONCE: usize = 32;
/// These first tries start again sooner than read more than `CHEAP_READ` of a collection in one group.
const CHEAP_TRIES: u32 = 4;
const CHEAP_READ: Tally = Tally { documents: 20_000, bytes: 32 << 20 };

/// Which collections to measure.
#[derive(Clone, Copy, Debug)]
pub enum Extent<'a> {
    Collection(&'a str),
    Database(&'a str),
    Sharded,
}

#[derive(Debug, Default)]
pub struct Measured {
    /// Ordered by namespace.
    pub collections: Vec<(CollectionInfo, Vec<GroupSize>)>,
    pub views: usize,
}

/// What a try does where it has no tally.
#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Never,
    IfCheap,
    Always,
}

impl AdminCommand<'_> {
    pub async fn figures(&mut self, extent: Extent<'_>) -> Result<Measured> {
        perform!(self.operation, async {
            let mut tries = 0;
            loop {
                let reading = match tries {
                    0 => Reading::Never,
                    1..CHEAP_TRIES => Reading::IfCheap,
                    _ => Reading::Always,
                };
                if let Some(measured) = Box::pin(self.try_figures(extent, reading)).await? {
                    return Ok(measured);
                }
                tries += 1;
            }
        })
    }

    async fn try_figures(&mut self, extent: Extent<'_>, reading: Reading) -> Result<Option<Measured>, Cause> {
        let mut tallied = BTreeSet::<CollectionId>::new();
        for entry in self.worker().list_settled(extent.filter()).await?.iter().filter(|entry| extent.measures(entry)) {
            tallied.extend(self.tally_by_name(&CollectionInfo::of(entry)?).await?.map(|(id, _)| id));
        }
        // The first way needs no group but those that were just asked, and covers only what they were asked about.
        let time = if reading == Reading::Never {
            self.operation.worker.tick()
        } else {
            self.settled_time(extent.filter()).await?
        };
        let _pin = self.operation.worker.pins().pin(time);
        if reading == Reading::Never
            && self.entries_at(time, extent.filter()).await?.iter().any(|it| doomed_by(it).is_some())
        {
            return Ok(None);
        }
        let mut entries = self.worker().list_existing_at(extent.filter(), time).await?;
        let views = entries.iter().filter(|entry| entry.view_source().is_some()).count();
        entries.retain(|entry| extent.measures(entry));
        if reading == Reading::Never && entries.iter().any(|entry| !tallied.contains(&entry.id)) {
            return Ok(None);
        }
        let measured = stream::iter(entries).map(|entry| self.figures_at(entry, time, reading));
        let collections: Vec<_> = measured.buffered(COLLECTIONS_AT_ONCE).try_collect().await?;
        Ok(collections.into_iter().collect::<Option<_>>().map(|collections| Measured { collections, views }))
    }

    async fn figures_at(
        &self,
        entry: CollectionEntry,
        time: Timestamp,
        reading: Reading,
    ) -> Result<Option<(CollectionInfo, Vec<GroupSize>)>, Cause> {
        self.worker().tell_rules(&entry).await?;
        let collection = CollectionInfo::of(&entry)?;
        let route = Route::new(if entry.is_abridged { self.entry_at(time, &entry.namespace).await? } else { entry })?;
        self.operation.worker.find_groups(route.groups()).await?;
        let size = async |&group| {
            let request = request::TallyAt { collection: route.reference(group), time };
            match self.operation.worker.call(group, request, None).answer().await.result {
                Ok(footprint) => Ok(Some(GroupSize::of(&collection, group, footprint))),
                Err(Failure::Error(cause)) if cause.code != Code::SnapshotTooOld => Err(cause),
                Err(_) if reading == Reading::Never => Ok(None),
                Err(_) => self.read_size(&collection, group, time, reading).await,
            }
        };
        let sizes = try_join_all(route.groups().iter().map(size)).await?;
        Ok(sizes.into_iter().collect::<Option<_>>().map(|sizes| (collection, sizes)))
    }

    async fn read_size(
        &self,
        collection: &CollectionInfo,
        group: GroupId,
        time: Timestamp,
        reading: Reading,
    ) -> Result<Option<GroupSize>, Cause> {
        let (mut snapshot, name) =
            (self.operation.worker.operation(Scope::Snapshot(Some(time))), GroupEntry::name_of(group));
        let (mut tally, mut resume) = (Tally::default(), None);
        loop {
            let page = match AdminCommand::of(&mut snapshot).read_snapshot(&collection.namespace, &name, resume).await {
                // Its documents have gone since, with a drop on a full disk or with their group.
                Err(error) if error.cause.code == Code::SnapshotUnavailable && reading == Reading::IfCheap => {
                    return Ok(None);
                }
                page => page.map_err(|error| error.cause)?,
            };
            tally.documents += page.documents.len() as u64;
            tally.bytes += page.documents.iter().map(|document| document.len() as u64).sum::<u64>();
            resume = page.resume;
            if resume.is_none() {
                break;
            } else if reading == Reading::IfCheap
                && (tally.documents > CHEAP_READ.documents || tally.bytes > CHEAP_READ.bytes)
            {
                return Ok(None);
            }
        }
        match self.measure_in(collection, group).await {
            Err(_) if self.operation.worker.directory().is_removed(group) => Ok(None),
            estimates => Ok(Some(GroupSize { tally, ..estimates? })),
        }
    }
}

impl Extent<'_> {
    fn filter(self) -> RawDocumentBuf {
        match self {
            Self::Collection(namespace) => rawdoc! { "_id": namespace, "stage": { "$ne": "dropped" } },
            Self::Database(name) => within(Some(name), in_use()),
            Self::Sharded => in_use(),
        }
    }

    fn measures(self, entry: &CollectionEntry) -> bool {
        entry.view_source().is_none() && (entry.layout.shard_key.is_some() || !matches!(self, Self::Sharded))
    }
}
