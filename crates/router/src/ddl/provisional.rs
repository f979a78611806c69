//! Collections that a transaction's write has made, and that must not outlast its abort.
//!
//! The catalog takes no part in transactions, so such a collection is `Provisional`: it is served like any other, but it
//! exists only once its group has committed some write to it, by whatever client. Only that group knows.
//!
//! Invariant: the entry leaves that stage only on a final word from the group. The group drops the collection only while
//! it has never been written and no prepared transaction has written to it, so no acknowledged write goes with it.

use bson::RawDocumentBuf;
use futures::{StreamExt, TryStreamExt, stream};
use waybill_catalog::{CollectionEntry, Stage};
use waybill_document::Code;
use waybill_protocol::{CollectionRef, GroupId, Occupancy, Probe, Timestamp};

use super::describe::{in_use, within};
use super::{Chore, Ddl};
use crate::error::Cause;

const PROBES_AT_ONCE: usize = 32;

/// What whoever loads an entry does with a provisional one.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum IfProvisional {
    /// Takes it as it is, as a write may.
    Use,
    /// Finds out whether it exists. It is still provisional afterwards only if it does not.
    Ask,
    /// Drops it unless it exists, which aborts the open transactions that have written to it.
    Evict,
}

impl Ddl {
    /// Has the entry follow its group's word. False if that is not final yet.
    pub(super) async fn settle_provisional(&self, entry: &CollectionEntry, evicts: bool) -> Result<bool, Cause> {
        let exists = match self.probe_provisional(entry, evicts, self.floor()).await? {
            Occupancy::Unused => return Ok(false),
            Occupancy::Used | Occupancy::UsedLater => true,
            Occupancy::Dropped | Occupancy::Closed => false,
        };
        // It may come from a listing. If it has changed since, nothing could be stored over it anyway.
        let Some(entry) = self.whole(entry).await? else { return Ok(true) };
        let next = if exists { entry.confirmed() } else { CollectionEntry { is_unused: true, ..entry.begin_drop() } };
        Self::of(&self.with_reserve()).store_and_share(&next).await.map(|()| true)
    }

    /// Its group is asked first, so that one which exists is served while the catalog elects.
    pub(super) async fn is_unused(&self, entry: &CollectionEntry) -> Result<bool, Cause> {
        let group = entry.layout.ranges[0].group;
        // A creator's indexes raise the version, so there a later one is no sign of use.
        let version = if entry.creator.is_some() { u64::MAX } else { entry.version };
        if self.directory().is_removed(group) {
            return Ok(false);
        } else if self.probe(group, CollectionRef { id: entry.id, version }, false, self.tick()).await?
            != Occupancy::Unused
        {
            let entry = entry.clone();
            // So that later commands need not ask.
            self.start_chore(Chore::SettleProvisional(entry.id), async move |worker| {
                worker.load_settled(&entry.namespace, IfProvisional::Ask).await.map(drop)
            });
            return Ok(false);
        }
        // The group may have replaced one that had given the collection away.
        self.is_still_provisional(entry).await
    }

    async fn is_still_provisional(&self, entry: &CollectionEntry) -> Result<bool, Cause> {
        let now = self.load_route(&entry.namespace).await?;
        Ok(now.is_some_and(|now| (now.entry().id, &now.entry().stage) == (entry.id, &entry.stage)))
    }

    pub(crate) fn tend_provisional(&self, entry: &CollectionEntry, evicts: bool) {
        let entry = entry.clone();
        self.start_chore(Chore::SettleProvisional(entry.id), async move |worker| {
            worker.settle_provisional(&entry, evicts).await.map(drop)
        });
    }

    /// The collections and views of one moment, without the provisional collections that did not exist then.
    pub(super) async fn list_existing(&self, database: Option<&str>) -> Result<Vec<CollectionEntry>, Cause> {
        let filter = within(database, in_use());
        let mut entries = self.list_matching(filter.clone()).await?;
        if !self.settle_listed(&entries).await? {
            entries.retain(|entry| entry.stage != Stage::Provisional);
            return Ok(entries);
        }
        // Those may have been used since they were listed. Others could be by the next listing, and so on without end,
        // so this one asks about a fixed time. A collection that is provisional then was unused when this began.
        let time = self.tick();
        let _pin = self.pins().pin(time);
        self.list_existing_at(filter, time).await
    }

    /// As `list_matching`. Any provisional collection that had been used is so no longer in the catalog.
    pub(crate) async fn list_settled(&self, filter: RawDocumentBuf) -> Result<Vec<CollectionEntry>, Cause> {
        let entries = self.list_matching(filter).await?;
        self.settle_listed(&entries).await.map(|_| entries)
    }

    /// False if every provisional collection among them is still unused.
    async fn settle_listed(&self, entries: &[CollectionEntry]) -> Result<bool, Cause> {
        let provisional = entries.iter().filter(|entry| entry.stage == Stage::Provisional);
        let settle = async |entry| self.settle_provisional(entry, false).await;
        let settled: Vec<_> = stream::iter(provisional).map(settle).buffered(PROBES_AT_ONCE).try_collect().await?;
        Ok(settled.contains(&true))
    }

    /// For a pinned time from after `list_settled`.
    pub(crate) async fn list_existing_at(
        &self,
        filter: RawDocumentBuf,
        time: Timestamp,
    ) -> Result<Vec<CollectionEntry>, Cause> {
        let keep = async |entry: CollectionEntry| {
            let exists = entry.stage != Stage::Provisional || self.had_documents(&entry, time).await?;
            Ok(exists.then_some(entry))
        };
        let entries = stream::iter(self.list_matching_at(filter, time).await?).map(keep).buffered(PROBES_AT_ONCE);
        entries.try_filter_map(async |entry| Ok(entry)).try_collect().await
    }

    /// Given the entries of that time. False if no provisional collection that had no documents then can have been used by then.
    pub(crate) async fn settle_empty_provisional(
        &self,
        entries: &[CollectionEntry],
        time: Timestamp,
    ) -> Result<bool, Cause> {
        let provisional = entries.iter().filter(|entry| entry.stage == Stage::Provisional);
        let settle = async |entry| -> Result<bool, Cause> {
            // The read comes first, since it waits for the prepared writes that may commit by that time.
            if self.had_documents(entry, time).await? {
                return Ok(false);
            }
            match self.probe_provisional(entry, false, time).await? {
                Occupancy::Unused | Occupancy::UsedLater => Ok(false),
                Occupancy::Used => {
                    let Some(entry) = self.whole(entry).await? else { return Ok(true) };
                    match Self::of(&self.with_reserve()).store_entry(&entry.confirmed()).await {
                        // It may have documents by the next time.
                        Err(cause) if cause.code == Code::OutOfDiskSpace => Ok(true),
                        stored => stored.map(|_| true),
                    }
                }
                // One that has been used leaves that stage before it is dropped.
                Occupancy::Dropped | Occupancy::Closed => Ok(!self.is_still_provisional(entry).await?),
            }
        };
        let settled: Vec<_> = stream::iter(provisional).map(settle).buffered(PROBES_AT_ONCE).try_collect().await?;
        Ok(settled.contains(&true))
    }

    async fn probe_provisional(
        &self,
        entry: &CollectionEntry,
        evicts: bool,
        time: Timestamp,
    ) -> Result<Occupancy, Cause> {
        let collection = CollectionRef { id: entry.id, version: entry.version };
        self.probe(entry.layout.ranges[0].group, collection, evicts, time).await
    }

    pub(crate) async fn probe(
        &self,
        group: GroupId,
        collection: CollectionRef,
        evicts: bool,
        time: Timestamp,
    ) -> Result<Occupancy, Cause> {
        Ok(self.probe_with_term(group, Probe { collection, evicts, time }).await?.0)
    }
}
