//! Building indexes again: the catalog crate's `renewal` explains it. Once begun it is a build like any other, which any router finishes.

use std::pin::pin;
use std::time::Duration;

use bson::RawDocument;
use waybill_catalog::{CollectionEntry, IndexChoice, IndexEntry};
use waybill_document::Code;
use waybill_protocol::IndexId;

use super::global::Builder;
use super::{Ddl, unfinished};
use crate::error::{Cause, Result};

/// One command waits for no longer, and its client then repeats it.
const PATIENCE: Duration = Duration::from_secs(10);

impl Ddl {
    /// Renews each index that has the keys of an earlier release, in a cluster that has been finalised. False if some are not done yet.
    pub(super) async fn renew_outdated_indexes(&self) -> Result<bool, Cause> {
        let renewed = self.until(self.now().instant + PATIENCE, pin!(self.renew_all())).await;
        renewed.transpose().map(|renewed| renewed.is_some())
    }

    /// All are begun first, so that they end even if no command waits for them. A listing may miss a collection that is being renamed.
    async fn renew_all(&self) -> Result<(), Cause> {
        loop {
            let mut renewing = Vec::new();
            for listed in self.list_entries(None).await? {
                if listed.is_abridged || !listed.outdated_indexes()?.is_empty() {
                    renewing.extend(self.begin_renewals(&listed).await?);
                }
            }
            if renewing.is_empty() {
                return Ok(());
            }
            for entry in renewing {
                self.finish_renewals(&entry).await?;
            }
        }
    }

    /// Gives the entry in which each outdated index has a build under way, if it has any such index.
    async fn begin_renewals(&self, listed: &CollectionEntry) -> Result<Option<CollectionEntry>, Cause> {
        while let Some(route) = self.load_same(listed).await? {
            let (entry, outdated) = (route.entry(), route.entry().outdated_indexes()?);
            match outdated.iter().find(|(index, _)| entry.build_of(index.id).is_none()) {
                Some((index, options)) => drop(self.begin_renewal(entry, index, options).await?),
                None => return Ok((!outdated.is_empty()).then(|| entry.clone())),
            }
        }
        Ok(None)
    }

    /// Gives the entry that it has stored, unless this one must be loaded again first.
    async fn begin_renewal(
        &self,
        entry: &CollectionEntry,
        index: &IndexEntry,
        options: &RawDocument,
    ) -> Result<Option<CollectionEntry>, Cause> {
        if let Some(retiring) = entry.retire_generations_of(&[index.id]) {
            return self.store_entry(&retiring).await.map(|_| None);
        }
        let next = entry.begin_renewal(index, options)?;
        let is_stored = Builder { worker: self, namespace: &entry.namespace }.remove_retiring(entry, &next).await?;
        Ok(is_stored.then_some(next))
    }

    async fn finish_renewals(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        for (index, _) in entry.outdated_indexes()? {
            let build = entry.build_of(index.id).unwrap_or_default();
            if let Err(cause) = self.finish_build(entry, &build).await?
                && index.successor.is_some()
                && self.still_has(entry, index.id).await?
            {
                // Whichever router meets the failure first learns its cause.
                let message = format!(
                    "the upgrade is finalised, but the index {} of {} cannot be built again ({}). A unique one may now \
                     meet duplicates, and a primary's log has the cause. Mend its documents or drop it, and repeat this",
                    index.parsed()?.name(),
                    entry.namespace,
                    cause.message
                );
                return Err(Cause::new(Code::CannotCreateIndex, message));
            }
        }
        match self.load_same(entry).await? {
            Some(route) => self.tell_rules(route.entry()).await,
            None => Ok(()),
        }
    }

    async fn still_has(&self, entry: &CollectionEntry, index: IndexId) -> Result<bool, Cause> {
        Ok(self.load_same(entry).await?.is_some_and(|route| route.entry().spec_of(index).is_some()))
    }

    /// For an entry from `load_to_change_index`. False if it must be loaded again first, as when the index has had to be renewed.
    pub(super) async fn ready_for_uniqueness(
        &self,
        entry: &CollectionEntry,
        choice: &IndexChoice,
    ) -> Result<bool, Cause> {
        let Some(index) = entry.find_index(choice)? else { return Ok(true) };
        let Some(options) = index.parsed()?.renewal_for_uniqueness() else { return Ok(true) };
        if let Some(next) = self.begin_renewal(entry, index, &options).await? {
            self.finish_build(&next, &[next.last_index]).await.map_err(unfinished)??;
        }
        Ok(false)
    }
}
