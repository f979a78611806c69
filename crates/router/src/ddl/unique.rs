//! `collMod` to unique. A unique copy of the index is built, the two change names in one step, and the old one is dropped.
//!
//! If the router dies, the most that is left is a spare index, which running the command again removes.

use waybill_catalog::{IndexChoice, IndexEntry};
use waybill_document::{Code, IndexSpec, trusted};

use super::Ddl;
use crate::error::{Cause, Result};
use crate::operation::Operation;
use crate::read::shared;

impl Operation {
    /// Whether it was not unique already.
    pub async fn make_index_unique(&mut self, namespace: &str, choice: IndexChoice) -> Result<bool> {
        let convert = async move |worker: &Ddl, namespace: &str| worker.swap_in_unique(namespace, choice).await;
        let Some(spare) = self.change(namespace, convert).await? else { return Ok(false) };
        self.drop_indexes(namespace, IndexChoice::Names(vec![spare])).await.map(|_| true)
    }
}

impl Ddl {
    /// Gives the name of the index that is left to drop.
    async fn swap_in_unique(&self, namespace: &str, choice: IndexChoice) -> Result<Option<String>, Cause> {
        let name_of = |index: &IndexEntry| trusted(&index.spec).get_str("name").unwrap_or_default().to_owned();
        loop {
            let route = self.load_existing(namespace).await?;
            let entry = route.entry();
            let specs: Vec<_> = entry.indexes.iter().filter_map(|it| Some((it.id, it.parsed().ok()?))).collect();
            let spares = specs.iter().filter(|(_, spec)| specs.iter().any(|(_, other)| spec.is_spare_of(other)));
            let ids = entry.without_indexes(&Vec::from_iter(spares.map(|(id, _)| *id))).find_indexes(&choice)?;
            let index = entry.indexes.iter().find(|index| ids.contains(&index.id));
            let index = index.ok_or_else(|| Cause::new(Code::BadValue, "the _id index takes no options"))?;
            let spec = index.parsed()?;
            let is_spare = |it: &&IndexEntry| it.parsed().is_ok_and(|it| it.is_spare_of(&spec));
            match entry.indexes.iter().find(is_spare) {
                spare if spec.is_unique() => return Ok(spare.map(name_of)),
                Some(spare) if !spare.building && spare.parsed()?.is_unique() => {
                    self.store_entry(&entry.with_names_swapped([index, spare])?).await?;
                }
                _ => {
                    let wanted = shared(IndexSpec::to_make_again(&spec.spare().to_document(), trusted(&entry.options)));
                    self.create_indexes(namespace, &[wanted]).await.map_err(|cause| match cause.code {
                        Code::DuplicateKey => {
                            Cause::new(Code(359), format!("Cannot convert the index to unique: {}", cause.message))
                        }
                        _ => cause,
                    })?;
                }
            }
        }
    }
}
