//! `refineCollectionShardKey`. The catalog crate's `refinement` explains it.
//!
//! Invariant: the key takes effect only in the version after one at which every owner has checked its documents.

use std::sync::Arc;

use waybill_catalog::{CollectionEntry, ComingKey, Layout, Route};
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, KeySpan, Writer};

use super::global::Builder;
use super::{Ddl, DdlCommand, unfinished};
use crate::error::{Cause, Result, is_outage};
use crate::runtime::try_join_all;

impl DdlCommand<'_> {
    /// Gives a sharded collection a key that begins with its present one. No document moves.
    pub async fn refine_shard_key(&mut self, namespace: &str, key: Document) -> Result<()> {
        self.change(namespace, async move |worker, namespace| worker.refine_shard_key(namespace, key).await).await
    }
}

impl Ddl {
    /// Follows the collection if it is renamed meanwhile, as if the rename had come second.
    async fn refine_shard_key(&self, namespace: &str, key: Document) -> Result<(), Cause> {
        // MongoDB calls every malformed key a bad value.
        let pattern = Layout::parse_shard_key(trusted(&key)).map_err(|it| Cause::new(Code::BadValue, it.message))?;
        let first = self.load_existing(namespace).await.map_err(|cause| match cause.code {
            Code::CommandNotSupportedOnView => Cause::new(Code::NamespaceNotFound, cause.message),
            _ => cause,
        })?;
        let (wanted, mut has_given_way) = (ComingKey { key, unique: false }, false);
        loop {
            let dropped = || Cause::new(Code::NamespaceNotFound, format!("{namespace} has been dropped"));
            let route = self.load_same(first.entry()).await?.ok_or_else(dropped)?;
            let entry = route.entry();
            if entry.is_refined_to(&pattern)? {
                return self.put_to_use(entry).await.map_err(unfinished);
            }
            match (&entry.coming_shard_key, entry.builds().first()) {
                (Some(coming), _) if *coming == wanted => self.finish_refinement(entry, coming).await?,
                (Some(rival), _) => self.resume_sharding(entry, rival).await?,
                // The index that the key needs may be among them.
                (None, Some(build)) => drop(self.finish_build(entry, build).await?),
                (None, None) => {
                    let announced = entry.announce_refinement(&wanted)?;
                    if !entry.moves.running.is_empty() && !std::mem::replace(&mut has_given_way, true) {
                        Box::pin(self.give_way_to_moves(entry)).await?;
                    } else {
                        self.store_without_moves(entry, &announced).await?;
                    }
                }
            }
        }
    }

    /// Returns once the key is no longer announced. A key that is refused is withdrawn, and an outage leaves it for any router to go on with.
    pub(super) async fn finish_refinement(&self, known: &CollectionEntry, key: &ComingKey) -> Result<(), Cause> {
        let refusal = match self.check_and_refine(known, key).await {
            Err(cause) if is_outage(cause.code) => return Err(unfinished(cause)),
            Err(refusal) => refusal,
            Ok(()) => return Ok(()),
        };
        while let Some(route) = self.load_announcing(known, key).await.map_err(unfinished)? {
            let withdrawn = route.entry().announce_shard_key(None);
            if self.store_entry(&withdrawn).await.map_err(unfinished)? {
                return self.tell_rules(&withdrawn).await.map_err(unfinished).and(Err(refusal));
            }
        }
        // Another router has settled it, perhaps after the document that was in the way had been mended.
        Ok(())
    }

    async fn check_and_refine(&self, known: &CollectionEntry, key: &ComingKey) -> Result<(), Cause> {
        // A split changes only the entry's revision, so the check still holds.
        let mut checked_version = None;
        while let Some(route) = self.load_announcing(known, key).await? {
            let entry = route.entry();
            let refined = entry.refined(trusted(&key.key))?;
            if checked_version == Some(entry.version) {
                self.store_entry(&refined).await?;
            } else if self.list_by_announced_key(entry).await? {
                checked_version = Some(entry.version);
            }
        }
        Ok(())
    }

    async fn load_announcing(&self, known: &CollectionEntry, key: &ComingKey) -> Result<Option<Arc<Route>>, Cause> {
        let is_announcing = |it: &CollectionEntry| it.is_being_refined() && it.coming_shard_key.as_ref() == Some(key);
        Ok(self.load_same(known).await?.filter(|route| is_announcing(route.entry())))
    }

    /// Returns once ranges can be split and moved by the entry's key. If this stops, the balancer tells the groups, and they do the rest.
    async fn put_to_use(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        self.tell_rules(entry).await?;
        Builder { worker: self, namespace: &entry.namespace }.make_a_start().await;
        // A standby's follower would fall behind by the whole listing.
        if !matches!(self.writer(), Some(Writer::Follower(_))) {
            // A group weighs nothing until it has listed its documents by the key.
            let no_keys = KeySpan { start: Document::new(), end: Some(Document::new()) };
            try_join_all(entry.layout.groups().into_iter().map(|group| self.weigh(entry, group, &no_keys))).await?;
        }
        Ok(())
    }
}
