//! `create` and `createIndexes` as statements of a transaction. As in MongoDB, they define only a collection that is new and empty.
//!
//! The collection is provisional, and names its *creator*. That transaction inserts a document and deletes it again, so its commit
//! is a write to the collection, and makes it exist.
//!
//! Invariant: nobody else inserts into it while it is provisional. So its options and indexes last only if its creator commits.

use std::sync::Arc;
use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::{CollectionEntry, Route, Stage, check_namespace};
use waybill_document::{Code, IndexSpec, field, trusted};
use waybill_protocol::{Document, Query, SessionId};

use super::provisional::IfProvisional;
use super::{Ddl, DdlCommand, IndexesCreated};
use crate::error::Cause;
use crate::routing::replaced;
use crate::write::WriteOp;

/// How long another session's creator may keep the name, before it is aborted. Without this, two could abort each other for ever.
const CREATOR_WAIT: Duration = Duration::from_secs(2);
const CREATOR_PAUSE: Duration = Duration::from_millis(20);

type Define<'a> = &'a dyn Fn(CollectionEntry) -> Result<CollectionEntry, Cause>;

impl DdlCommand<'_> {
    pub(super) async fn create_in_transaction(&mut self, namespace: &str, options: &Document) -> Result<(), Cause> {
        if let Some(kind) = ["capped", "timeseries"].into_iter().find(|kind| field(trusted(options), kind).is_some()) {
            return Err(refusal(format!("Cannot create a {kind} collection in a transaction")));
        }
        match self.find_or_define(namespace, &|new| new.with_options(trusted(options))).await {
            Ok((_, true)) => Ok(()),
            Err(cause) if cause.code != Code::CommandNotSupportedOnView => Err(cause),
            _ => Err(Cause::new(Code::NamespaceExists, format!("Collection {namespace} already exists"))),
        }
    }

    pub(super) async fn index_in_transaction(
        &mut self,
        namespace: &str,
        specs: &[IndexSpec],
    ) -> Result<IndexesCreated, Cause> {
        let define = |new: CollectionEntry| {
            Ok(new
                .with_empty_indexes(specs)?
                .map_or(new.clone(), |it| CollectionEntry { revision: new.revision, ..it }))
        };
        let (route, created_collection) = self.find_or_define(namespace, &define).await?;
        let (entry, worker) = (route.entry(), self.worker());
        let count = |entry: &CollectionEntry| entry.secondary_indexes().len() + 1;
        let indexes_before = if created_collection { 1 } else { count(entry) };
        let Some(next) = entry.with_empty_indexes(specs)? else {
            // Once it has written there, the group aborts it at any change. Until then only its router can notice one.
            if let Some(transaction) = self.operation.transaction_mut().filter(|_| !created_collection) {
                transaction.relied_on.push((route.clone(), specs.to_vec()));
            }
            return Ok(IndexesCreated { created_collection, indexes_before, indexes_after: count(entry) });
        };
        if entry.creator != self.operation.transaction_id() || self.has_documents(namespace).await? {
            return Err(refusal(format!(
                "Cannot create new indexes on {namespace} in a transaction, unless it is empty, and that transaction's \
                 create or createIndexes made it"
            )));
        }
        let _admitted = worker.admit_growth(entry, &next).await?;
        if !worker.store_entry(&next).await? {
            return Err(replaced(namespace));
        }
        worker.install_everywhere(&next).await?;
        Ok(IndexesCreated { created_collection, indexes_before, indexes_after: count(&next) })
    }

    /// The collection as this transaction sees it, and whether this call made it.
    async fn find_or_define(&mut self, namespace: &str, define: Define<'_>) -> Result<(Arc<Route>, bool), Cause> {
        check_namespace(namespace)?;
        let (worker, creator) = (self.worker(), self.operation.transaction_id());
        loop {
            let found = worker.load_or_vacancy(namespace, IfProvisional::Ask).await?;
            let entry = found.entry();
            match entry.stage {
                Stage::Provisional if !self.has_made(entry) => {
                    worker.await_creator(&found, self.operation.session).await?
                }
                Stage::Dropped => {
                    // If the name was freed after the snapshot, this fails and leaves it free for the rerun.
                    self.operation.route(namespace, false).await?;
                    let prepare = |new| Ok(CollectionEntry { stage: Stage::Provisional, creator, ..define(new)? });
                    if let Some(entry) = worker.create_over(entry, &prepare).await? {
                        self.write_placeholder(&entry).await?;
                        return Ok((Arc::new(Route::new(entry)?), true));
                    }
                }
                _ => return Ok((found, false)),
            }
        }
    }

    fn has_made(&self, entry: &CollectionEntry) -> bool {
        self.operation.transaction().is_some_and(|it| it.new_collections.contains(&entry.id))
    }

    async fn has_documents(&mut self, namespace: &str) -> Result<bool, Cause> {
        let count = self.operation.count(namespace, matching(rawdoc! {}), 0, Some(1)).await;
        Ok(count.map_err(|error| error.cause)? > 0)
    }

    async fn write_placeholder(&mut self, entry: &CollectionEntry) -> Result<(), Cause> {
        let query = matching(rawdoc! { "_id": null });
        let writes = vec![WriteOp::Insert(query.filter.clone()), WriteOp::Delete { query, multi: false, image: false }];
        self.operation.write_options.unvalidated = true;
        let outcomes = Box::pin(self.operation.write_batch(&entry.namespace, writes, true)).await?;
        outcomes.into_iter().try_for_each(|outcome| outcome.result.map(drop))?;
        // If the name was taken meanwhile, those went to another collection.
        match self.operation.route(&entry.namespace, false).await? {
            Some(route) if route.entry().id == entry.id => Ok(()),
            _ => Err(replaced(&entry.namespace)),
        }
    }
}

impl Ddl {
    pub(super) async fn await_creator(&self, route: &Route, asker: Option<SessionId>) -> Result<(), Cause> {
        let entry = route.entry();
        let may_be_open = entry.creator.is_some_and(|creator| Some(creator.session) != asker);
        let deadline = self.now().instant + if may_be_open { CREATOR_WAIT } else { Duration::ZERO };
        let is_unsettled = |now: &Arc<Route>| (now.entry().id, &now.entry().stage) == (entry.id, &Stage::Provisional);
        while let Some(now) = self.load_settled(&entry.namespace, IfProvisional::Use).await?.filter(is_unsettled) {
            if !self.settle_provisional(now.entry(), self.now().instant >= deadline).await? {
                self.sleep(CREATOR_PAUSE).await;
            }
        }
        self.refresh_route(route).await
    }
}

fn matching(filter: RawDocumentBuf) -> Query {
    Query { filter: filter.into_bytes().into(), sort: None, hint: None }
}

fn refusal(message: String) -> Cause {
    Cause::new(Code::OperationNotSupportedInTransaction, message)
}
