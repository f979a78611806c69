//! `collMod` to unique. The catalog crate's `conversion` explains it. Once begun it is a build like any other, which goes by its
//! collection's id, and which any router finishes.

use waybill_catalog::{CollectionEntry, IndexChoice, IndexEntry};
use waybill_document::Code;

use super::Ddl;
use crate::error::{Cause, Result};
use crate::operation::Operation;

impl Operation {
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
                return self.see_build_through(entry, &[trial]).await.map(|()| true);
            } else if self.drop_spares(entry, index).await? {
                continue;
            } else if index.parsed()?.is_unique() {
                return self.tell_rules(entry).await.map(|()| false);
            }
            let next = entry.begin_conversion(index)?;
            if !entry.moves.running.is_empty() && !std::mem::replace(&mut has_given_way, true) {
                Box::pin(self.give_way_to_moves(entry)).await?;
            } else if self.store_entry(&next).await? {
                return self.see_build_through(&next, &[next.last_index]).await.map(|()| true);
            }
        }
    }

    /// Takes a step towards that, and says whether the index had any.
    async fn drop_spares(&self, entry: &CollectionEntry, index: &IndexEntry) -> Result<bool, Cause> {
        let spares = entry.spares_of(&[index.id])?;
        if !spares.is_empty() {
            self.remove_indexes(entry, &spares).await?;
        }
        Ok(!spares.is_empty())
    }
}
