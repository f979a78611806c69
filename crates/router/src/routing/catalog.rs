//! Reading and writing the catalog's documents, by the same paths as anyone's.
//!
//! These futures are boxed: they call the code that calls them, and the hot path should not carry their size.

use bson::{RawDocumentBuf, rawdoc};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use waybill_catalog::{CollectionEntry, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{Change, Document, GroupId, Image, Query, Statement, StatementResult, Target, Timestamp, Yield};

use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::Scope;
use crate::read::{Scan, ScanPlan};
use crate::{Applied, Worker};

impl Worker {
    pub(crate) fn read_catalog(
        &self,
        collection: SystemCollection,
        filter: RawDocumentBuf,
    ) -> LocalBoxFuture<'_, Result<Vec<Document>, Cause>> {
        async move {
            let mut documents = Vec::new();
            self.walk_catalog(collection, filter, async |document| {
                documents.push(document);
                Ok(())
            })
            .await?;
            Ok(documents)
        }
        .boxed_local()
    }

    /// As it was at `time`.
    pub(crate) async fn read_catalog_at(
        &self,
        collection: SystemCollection,
        filter: RawDocumentBuf,
        time: Timestamp,
    ) -> Result<Vec<Document>, Cause> {
        let mut documents = Vec::new();
        let keep = async |document| {
            documents.push(document);
            Ok(())
        };
        Box::pin(self.walk_catalog_in(Scope::Snapshot(Some(time)), collection, filter, keep)).await?;
        Ok(documents)
    }

    /// Collections' entries, of which the large ones are abridged.
    pub(crate) async fn read_entries_in(
        &self,
        scope: Scope,
        filter: RawDocumentBuf,
    ) -> Result<Vec<CollectionEntry>, Cause> {
        let mut entries = Vec::new();
        let keep = async |document: Document| {
            entries.push(CollectionEntry::from_document(trusted(&document))?.abridged());
            Ok(())
        };
        self.walk_catalog_in(scope, SystemCollection::Collections, filter, keep).boxed_local().await?;
        Ok(entries)
    }

    /// The first few, by `_id`.
    pub(crate) async fn read_catalog_page(
        &self,
        collection: SystemCollection,
        filter: RawDocumentBuf,
        limit: u64,
    ) -> Result<Vec<Document>, Cause> {
        let (mut operation, mut documents) = (self.operation(Scope::Plain), Vec::new());
        let query = Query { sort: Some(rawdoc! { "_id": 1 }.into_bytes().into()), ..query(filter) };
        let plan = ScanPlan { limit: Some(limit), ..ScanPlan::whole(query, Yield::Documents) };
        let scan = Scan::open(&mut operation, self.process().routes.system(collection), plan).await;
        let mut scan = Fault::unless_moved(scan)?.ok_or_else(unexpected_reply)?;
        while (documents.len() as u64) < limit
            && let Some((_, document)) = scan.next(&operation).await?
        {
            documents.push(document);
        }
        Ok(documents)
    }

    /// Holds one page at a time.
    pub(crate) async fn walk_catalog(
        &self,
        collection: SystemCollection,
        filter: RawDocumentBuf,
        visit: impl AsyncFnMut(Document) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        self.walk_catalog_in(Scope::Plain, collection, filter, visit).await
    }

    async fn walk_catalog_in(
        &self,
        scope: Scope,
        collection: SystemCollection,
        filter: RawDocumentBuf,
        mut visit: impl AsyncFnMut(Document) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        let mut operation = self.operation(scope);
        let plan = ScanPlan::whole(query(filter), Yield::Documents);
        let scan = Scan::open(&mut operation, self.process().routes.system(collection), plan).await;
        let mut scan = Fault::unless_moved(scan)?.ok_or_else(unexpected_reply)?;
        while let Some((_, document)) = scan.next(&operation).await? {
            visit(document).await?;
        }
        Ok(())
    }

    /// Whether it was inserted, rather than there already.
    pub(crate) async fn insert_in_catalog(
        &self,
        collection: SystemCollection,
        document: RawDocumentBuf,
    ) -> Result<bool, Cause> {
        match self.write_catalog(collection, Change::Insert(document.into_bytes().into())).await {
            Err(cause) if cause.code == Code::DuplicateKey => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Gives the document a random `_id`, and returns that.
    pub(crate) async fn insert_numbered(
        &self,
        collection: SystemCollection,
        fields: RawDocumentBuf,
    ) -> Result<i64, Cause> {
        loop {
            let number = self.random() as i64;
            let mut document = rawdoc! { "_id": number };
            fields.iter().flatten().for_each(|(name, value)| document.append(name, value));
            if self.insert_in_catalog(collection, document).await? {
                return Ok(number);
            }
        }
    }

    /// Whether the filter matched.
    pub(crate) async fn replace_in_catalog(
        &self,
        collection: SystemCollection,
        filter: RawDocumentBuf,
        replacement: RawDocumentBuf,
    ) -> Result<bool, Cause> {
        Ok(self.write_catalog(collection, update(filter, replacement, false)).await?.matched > 0)
    }

    /// Whether the filter matched.
    pub(crate) async fn delete_from_catalog(
        &self,
        collection: SystemCollection,
        filter: RawDocumentBuf,
    ) -> Result<bool, Cause> {
        let change = Change::Delete { target: Target { query: query(filter), only: None }, image: false };
        Ok(self.write_catalog(collection, change).await?.matched > 0)
    }

    pub(crate) async fn upsert_in_catalog(
        &self,
        collection: SystemCollection,
        filter: RawDocumentBuf,
        change: RawDocumentBuf,
    ) -> Result<(), Cause> {
        self.write_catalog(collection, update(filter, change, true)).await.map(drop)
    }

    /// Whether `next` was stored: it is not if someone else changed the entry after the revision that it follows.
    pub(crate) async fn store_entry(&self, next: &CollectionEntry) -> Result<bool, Cause> {
        let collections = SystemCollection::Collections;
        next.check_size()?;
        if next.cuts_into_turn() || next.disturbs_moves() {
            // An operator waits for this change, and whoever wanted the moves will go on, or try again.
            if let Some(route) = self.load_route(&next.namespace).await? {
                if next.disturbs_moves() {
                    self.call_off_moves(route.entry(), &|_| true).await?;
                } else {
                    Box::pin(self.cut_turn_short(route.entry())).await?;
                }
            }
            return Ok(false);
        }
        let filter = rawdoc! { "_id": next.namespace.as_str(), "revision": next.revision as i64 - 1 };
        let stored = self.replace_in_catalog(collections, filter, next.to_document()).await?;
        if stored {
            self.cache_entry(next.clone()).await?;
        }
        Ok(stored)
    }

    pub(crate) fn write_catalog(
        &self,
        collection: SystemCollection,
        change: Change,
    ) -> LocalBoxFuture<'_, Result<Applied, Cause>> {
        async move {
            self.check_permit().await?;
            let route = self.process().routes.system(collection);
            let statement = Statement { number: 0, change };
            let result = self.operation(Scope::Plain).write_one(&route, GroupId::CATALOG, statement).await;
            match Fault::unless_moved(result)? {
                Some(StatementResult::SearchTooLong) | None => Err(unexpected_reply()),
                Some(result) => Applied::from_result(result),
            }
        }
        .boxed_local()
    }
}

fn query(filter: RawDocumentBuf) -> Query {
    Query { filter: filter.into_bytes().into(), sort: None, hint: None }
}

/// An upsert also returns the document that it leaves.
pub(super) fn update(filter: RawDocumentBuf, update: RawDocumentBuf, upsert: bool) -> Change {
    Change::Update {
        target: Target { query: query(filter), only: None },
        update: rawdoc! { "u": update }.into_bytes().into(),
        upsert: upsert.then_some([0; 12]),
        image: upsert.then_some(Image::After),
    }
}
