//! The end of a spanning index's build: showing that no two groups had one key before writes were kept from that.
//!
//! Invariant: once every group has been sealed, no write can make a duplicate. So only the keys that are older need be compared,
//! and no snapshot is held. Two that have both lasted since then were duplicates at that time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use waybill_catalog::{CollectionEntry, Route};
use waybill_document::{Code, trusted};
use waybill_protocol::request::AwaitIndex;
use waybill_protocol::{CheckKeys, CheckedKey, GroupId, IndexId, ListKeys, SealIndex, Timestamp};

use super::{Chore, Ddl, DdlCommand};
use crate::error::{Cause, Fault, is_outage};
use crate::operation::Scope;
use crate::runtime::try_join_all;

const COMPARE_AGAIN: Duration = Duration::from_secs(1);

/// One group's keys, in order.
struct Listing {
    group: GroupId,
    keys: VecDeque<Bytes>,
    /// Absent once all have been fetched.
    resume: Option<Bytes>,
}

impl Ddl {
    /// For a build that every group has finished. Gives the error that names a duplicate, if it has any.
    pub(super) async fn find_duplicate_across_groups(
        &self,
        entry: &CollectionEntry,
        build: &[IndexId],
    ) -> Result<Option<Cause>, Cause> {
        for &index in build {
            if let Some(duplicate) = self.find_duplicate(entry, index, |now| now.building().contains(&index)).await? {
                return Ok(Some(duplicate));
            }
        }
        Ok(None)
    }

    /// For a group that has been vouched for. Its old disk may have documents whose keys have been taken elsewhere since.
    pub(super) fn report_duplicates_across_groups(&self, group: GroupId, entry: &CollectionEntry, index: IndexId) {
        if !entry.is_spanning(index) {
            return;
        }
        let entry = entry.clone();
        self.start_chore(Chore::CompareKeys(group, entry.id, index), async move |worker| {
            let compare = async || {
                // The group may be building the index again.
                worker.call(group, AwaitIndex { collection: entry.id, index }, None).await?;
                worker.find_duplicate(&entry, index, |now| now.spec_of(index).is_some()).await
            };
            let is_broken = loop {
                match compare().await {
                    Err(cause) if is_outage(cause.code) && worker.is_indexed(&entry, index).await => {
                        worker.sleep(COMPARE_AGAIN).await;
                    }
                    Err(cause) if cause.code == Code::DuplicateKey => break true,
                    found => break found?.is_some(),
                }
            };
            if is_broken {
                worker.process().broken_unique_indexes.increment();
                let spec = entry.spec_of(index).unwrap_or_default();
                tracing::error!(
                    namespace = entry.namespace,
                    index = trusted(&spec).get_str("name").unwrap_or_default(),
                    "a vouched disk has brought back keys of a unique index that other groups have: delete the duplicates"
                );
            }
            Ok(())
        });
    }

    /// It errs towards yes.
    async fn is_indexed(&self, entry: &CollectionEntry, index: IndexId) -> bool {
        self.load_same(entry).await.map_or(true, |now| now.is_some_and(|now| now.entry().spec_of(index).is_some()))
    }

    /// It gives up once the collection's entry is no longer wanted.
    async fn find_duplicate(
        &self,
        entry: &CollectionEntry,
        index: IndexId,
        is_wanted: impl Fn(&CollectionEntry) -> bool,
    ) -> Result<Option<Cause>, Cause> {
        while entry.is_spanning(index)
            && let Some(route) = self.load_same(entry).await?.filter(|route| is_wanted(route.entry()))
        {
            let mut reader = self.operation(Scope::Plain);
            let compared = DdlCommand::of(&mut reader).seal_and_compare_keys(&route, index).await;
            if let Some(found) = Fault::unless_moved(compared)? {
                return Ok(found);
            }
        }
        Ok(None)
    }
}

impl DdlCommand<'_> {
    async fn seal_and_compare_keys(&self, route: &Arc<Route>, index: IndexId) -> Result<Option<Cause>, Fault> {
        let floor = self.operation.worker.tick();
        let seal =
            |&group| self.operation.ask(route, group, SealIndex { collection: route.reference(group), index, floor });
        try_join_all(route.groups().iter().map(seal)).await?;
        self.compare_keys(route, index).await
    }

    /// Gives the error that names a key which two groups have, if any two have had one since before this began.
    pub(crate) async fn compare_keys(&self, route: &Arc<Route>, index: IndexId) -> Result<Option<Cause>, Fault> {
        let since = self.operation.worker.tick();
        let unread = |&group| Listing { group, keys: VecDeque::new(), resume: Some(Bytes::new()) };
        let mut listings: Vec<_> = route.groups().iter().map(unread).collect();
        while listings.len() > 1 {
            let latest = self.operation.worker.routes().get(&route.entry().namespace);
            let latest = latest.filter(|it| it.places_like(route) && it.spanning_index(index).is_some());
            let route = latest.as_ref().unwrap_or(route);
            let empty = listings.iter_mut().filter(|listing| listing.keys.is_empty());
            try_join_all(empty.map(|listing| self.fetch_keys(route, index, since, listing))).await?;
            listings.retain(|listing| !listing.keys.is_empty());
            let Some(known_through) = listings.iter().filter_map(|it| it.keys.back()).min().cloned() else { break };
            let mut keys = Vec::new();
            for Listing { group, keys: listed, .. } in &mut listings {
                keys.extend(
                    listed.drain(..listed.partition_point(|key| *key <= known_through)).map(|key| (key, *group)),
                );
            }
            keys.sort();
            for pair in keys.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
                let ((key, group), time) = (pair[0].clone(), Timestamp::ZERO);
                let keys = vec![CheckedKey { index, key, ticket: time }];
                let check = CheckKeys { collection: route.reference(group), keys, time, transaction: None };
                // If it has been given up since, that is as good as before the build.
                if let Some(error) = self.operation.ask(route, group, check).await?.1.pop().flatten() {
                    return Ok(Some(error));
                }
            }
        }
        Ok(None)
    }

    /// It leaves the listing empty only at its end.
    async fn fetch_keys(
        &self,
        route: &Arc<Route>,
        index: IndexId,
        since: Timestamp,
        listing: &mut Listing,
    ) -> Result<(), Fault> {
        while listing.keys.is_empty()
            && let Some(resume) = listing.resume.take()
        {
            let list = ListKeys { collection: route.reference(listing.group), index, since, resume };
            let (_, page) = self.operation.ask(route, listing.group, list).await?;
            (listing.keys, listing.resume) = (page.keys.into(), page.resume);
        }
        Ok(())
    }
}
