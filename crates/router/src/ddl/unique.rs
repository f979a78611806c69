//! `collMod` to unique. The catalog crate's `conversion` explains it. Once begun it is a build like any other, which goes by its
//! collection's id, and which any router finishes.

use waybill_catalog::{CollectionEntry, IndexChoice};
use waybill_document::Code;
use waybill_protocol::IndexId;

use super::{Ddl, DdlCommand, unfinished};
use crate::error::{Cause, Result};

impl DdlCommand<'_> {
    /// Whether it was not unique already.
    pub async fn make_index_unique(&mut self, namespace: &str, choice: IndexChoice) -> Result<bool> {
        self.change(namespace, async move |worker, namespace| {
            worker.make_unique(namespace, &choice).await.map_err(|cause| match cause.code {
                Code::DuplicateKey => {
                    Cause::new(Code(359), format!("Cannot convert the index to unique: {}", cause.message))
                }
                _ => cause,
            })
        })
        .await
    }
}

impl Ddl {
    async fn make_unique(&self, namespace: &str, choice: &IndexChoice) -> Result<bool, Cause> {
        let mut has_given_way = false;
        loop {
            let route = self.load_to_change_index(namespace, choice).await?;
            let entry = route.entry();
            let index = entry.find_index(choice)?;
            let index = index.ok_or_else(|| Cause::new(Code::BadValue, "the _id index takes no options"))?;
            if let Some(trial) = index.conversion {
                return self.see_conversion_through(entry, trial).await.map(|()| true);
            } else if index.parsed()?.is_unique() {
                self.tell_rules(entry).await?;
                return self.drop_spares(entry, index.id).await.map(|()| false);
            }
            if !self.ready_for_uniqueness(entry, choice).await? {
                continue;
            }
            let next = entry.begin_conversion(index)?;
            if !entry.moves.running.is_empty() && !std::mem::replace(&mut has_given_way, true) {
                Box::pin(self.give_way_to_moves(entry)).await?;
            } else if self.store_entry(&next).await? {
                return self.see_conversion_through(&next, next.last_index).await.map(|()| true);
            }
        }
    }

    async fn see_conversion_through(&self, entry: &CollectionEntry, trial: IndexId) -> Result<(), Cause> {
        self.see_build_through(entry, &[trial]).await?;
        self.drop_spares(entry, entry.subject_of(trial)).await.map_err(unfinished)
    }

    /// Only for an index that is unique by now. Until then, a spare may be all that keeps its keys so.
    async fn drop_spares(&self, entry: &CollectionEntry, index: IndexId) -> Result<(), Cause> {
        while let Some(route) = self.load_same(entry).await? {
            let spares = route.entry().spares_of(&[index])?;
            if spares.is_empty() || self.remove_indexes(route.entry(), &spares).await? {
                break;
            }
        }
        Ok(())
    }
}
