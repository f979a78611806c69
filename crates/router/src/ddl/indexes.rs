//! Building and dropping indexes. Groups build by themselves; the router finds out whether all of them could.

use waybill_catalog::{CollectionEntry, IndexChoice};
use waybill_document::{Code, IndexSpec, trusted};
use waybill_protocol::{Document, IndexId, Request};

use crate::error::{Cause, is_outage};
use crate::global::Builder;
use crate::worker::Chore;
use crate::{Operation, Result, Worker};

#[derive(Clone, Copy, Debug)]
pub struct IndexesCreated {
    pub created_collection: bool,
    pub indexes_before: usize,
    pub indexes_after: usize,
}

impl Operation {
    /// Checks the specifications, creates the collection if need be, and returns when the indexes are built.
    pub async fn create_indexes(&mut self, namespace: &str, specs: Vec<Document>) -> Result<IndexesCreated> {
        self.change(namespace, async move |worker, namespace| {
            let created = worker.create_indexes(namespace, &specs).await?;
            Builder { worker, namespace }.make_a_start().await;
            Ok(created)
        })
        .await
    }

    /// How many indexes there were before.
    pub async fn drop_indexes(&mut self, namespace: &str, which: IndexChoice) -> Result<usize> {
        self.change(namespace, async move |worker, namespace| {
            loop {
                let route = worker.load_existing(namespace).await?;
                let chosen = route.entry().choose_indexes(&which)?;
                let next = route.entry().without_indexes(&chosen);
                if let Some(retiring) = route.entry().retire_generations_of(&chosen) {
                    worker.store_entry(&retiring).await?;
                } else if (Builder { worker, namespace }).remove_retiring(route.entry(), &next).await? {
                    worker.install_everywhere(&next).await?;
                    return Ok(route.entry().indexes.len() + 1);
                }
            }
        })
        .await
    }
}

impl Worker {
    /// In case the router that began them has died.
    pub(crate) fn resume_index_builds(&self, entry: &CollectionEntry) {
        let building = entry.building();
        if !building.is_empty() {
            let entry = entry.clone();
            self.start_chore(Chore::BuildIndexes(entry.id), async move |worker| {
                for index in building {
                    worker.build_indexes(&entry, &[index]).await?;
                }
                Ok(())
            });
        }
    }

    pub(super) async fn create_indexes(&self, namespace: &str, specs: &[Document]) -> Result<IndexesCreated, Cause> {
        let meter = waybill_document::WorkMeter::start();
        let specs = specs
            .iter()
            .map(|spec| meter.check().and_then(|()| IndexSpec::parse(trusted(spec))))
            .collect::<Result<Vec<_>, _>>()?;
        let mut created_collection = false;
        loop {
            let (route, created) = self.create_collection(namespace).await?;
            created_collection |= created;
            let (next, mut wanted) = route.entry().begin_indexes(&specs)?;
            if let Some(next) = &next
                && !self.store_entry(next).await?
            {
                continue;
            }
            let entry = next.as_ref().unwrap_or(route.entry());
            wanted.retain(|index| entry.building().contains(index));
            if !wanted.is_empty() {
                self.build_indexes(entry, &wanted).await?;
            }
            let (indexes_before, indexes_after) = (route.entry().indexes.len() + 1, entry.indexes.len() + 1);
            return Ok(IndexesCreated { created_collection, indexes_before, indexes_after });
        }
    }

    /// Marks them all built, or removes them all. An outage leaves them for later.
    pub(super) async fn build_indexes(&self, entry: &CollectionEntry, indexes: &[IndexId]) -> Result<(), Cause> {
        self.install_everywhere(entry).await?;
        let mut built = Ok(());
        for &index in indexes {
            let request = |_| Request::AwaitIndex { collection: entry.id, index };
            built = self.call_each(&entry.layout.groups(), request).all().await;
            match &built {
                Err(cause) if is_outage(cause.code) => return built,
                Err(_) => break,
                Ok(()) => {}
            }
        }
        let gone = || {
            Cause::new(Code::IndexBuildAborted, "the index build was aborted: the index or its collection was dropped")
        };
        loop {
            let route = self.load_ready(&entry.namespace).await?;
            let Some(route) = route.filter(|route| route.entry().id == entry.id) else { return Err(gone()) };
            let now = route.entry();
            if built.is_ok() && !indexes.iter().all(|&index| now.spec_of(index).is_some()) {
                built = Err(gone());
            }
            let unfinished: Vec<_> = now.building().into_iter().filter(|index| indexes.contains(index)).collect();
            let next = if built.is_ok() { now.finish_indexes(&unfinished) } else { now.without_indexes(&unfinished) };
            if unfinished.is_empty() || self.store_entry(&next).await? {
                // Until a group hears of the removal, it goes on enforcing a unique index.
                if built.is_err() {
                    self.install_everywhere(if unfinished.is_empty() { now } else { &next }).await?;
                }
                return built;
            }
        }
    }
}
