//! Reading and writing the catalog's documents, by the same paths as anyone's.
//!
//! These futures are boxed: they call the code that calls them, and the hot path should not carry their size.

use bson::{RawDocumentBuf, rawdoc};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use waybill_catalog::{CollectionEntry, Forgotten, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{Change, Document, Image, Query, Target, Timestamp};

use super::Routing;
use super::upward::{CatalogAccess, CatalogWrite};
use crate::error::Cause;

impl Routing {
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
        Box::pin(self.scan_vetted(Some(time), collection, query(filter), None, keep)).await?;
        Ok(documents)
    }

    /// Collections' entries, of which the large ones are abridged. Without a time, as they are now.
    pub(crate) async fn read_entries_at(
        &self,
        at: Option<Timestamp>,
        filter: RawDocumentBuf,
    ) -> Result<Vec<CollectionEntry>, Cause> {
        let mut entries = Vec::new();
        let keep = async |document: Document| {
            entries.push(CollectionEntry::from_document(trusted(&document))?.abridged());
            Ok(())
        };
        self.scan_vetted(at, SystemCollection::Collections, query(filter), None, keep).boxed_local().await?;
        Ok(entries)
    }

    /// Holds one page at a time.
    pub(crate) async fn walk_catalog(
        &self,
        collection: SystemCollection,
        filter: RawDocumentBuf,
        visit: impl AsyncFnMut(Document) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        self.scan_vetted(None, collection, query(filter), None, visit).await
    }

    async fn scan_vetted(
        &self,
        at: Option<Timestamp>,
        collection: SystemCollection,
        query: Query,
        limit: Option<u64>,
        visit: impl AsyncFnMut(Document) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        self.vet_catalog(collection).await?;
        self.scan_catalog(at, collection, query, limit, visit).await
    }

    /// Only for `vet_catalog` itself. The documents may be a fork's.
    pub(super) async fn read_unvetted(
        &self,
        collection: SystemCollection,
        filter: RawDocumentBuf,
    ) -> Result<Vec<Document>, Cause> {
        let mut documents = Vec::new();
        let keep = async |document| {
            documents.push(document);
            Ok(())
        };
        self.scan_catalog(None, collection, query(filter), None, keep).boxed_local().await?;
        Ok(documents)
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
        let mut change = update(filter, change, true);
        if let Change::Update { image, .. } = &mut change {
            // Its receipt would keep a copy of the document, which nobody reads.
            *image = None;
        }
        self.write_catalog(collection, change).await.map(drop)
    }

    /// The first few, by `_id`.
    pub(crate) async fn read_catalog_page(
        &self,
        collection: SystemCollection,
        filter: RawDocumentBuf,
        limit: u64,
    ) -> Result<Vec<Document>, Cause> {
        self.read_catalog_page_at(None, collection, filter, limit).await
    }

    /// Without a time, it reads the present.
    pub(crate) async fn read_catalog_page_at(
        &self,
        at: Option<Timestamp>,
        collection: SystemCollection,
        filter: RawDocumentBuf,
        limit: u64,
    ) -> Result<Vec<Document>, Cause> {
        let mut documents = Vec::new();
        let query = Query { sort: Some(rawdoc! { "_id": 1 }.into_bytes().into()), ..query(filter) };
        let keep = async |document| {
            documents.push(document);
            Ok(())
        };
        self.scan_vetted(at, collection, query, Some(limit), keep).await?;
        Ok(documents)
    }

    pub(crate) fn write_catalog(
        &self,
        collection: SystemCollection,
        change: Change,
    ) -> LocalBoxFuture<'_, Result<CatalogWrite, Cause>> {
        async move {
            self.vet_catalog(collection).await?;
            self.check_permit().await?;
            self.change_catalog(collection, change).await
        }
        .boxed_local()
    }

    pub(crate) async fn increment_counter(&self, name: &str) -> Result<(), Cause> {
        let increment = rawdoc! { "$inc": { "count": 1_i64 } };
        self.upsert_in_catalog(SystemCollection::Counters, rawdoc! { "_id": name }, increment).await
    }

    pub(crate) async fn read_counter(&self, name: &str) -> Result<u64, Cause> {
        let found = self.read_catalog(SystemCollection::Counters, rawdoc! { "_id": name }).await?;
        Ok(found.first().map(|found| trusted(found).get_i64("count")).transpose()?.unwrap_or(0) as u64)
    }

    pub(crate) async fn forgotten(&self) -> Result<Forgotten, Cause> {
        let found = self.read_catalog(SystemCollection::Counters, rawdoc! { "_id": Forgotten::ID }).await?;
        Ok(found.first().map(|found| Forgotten::from_document(trusted(found))).transpose()?.unwrap_or_default())
    }
}

fn query(filter: RawDocumentBuf) -> Query {
    Query { filter: filter.into_bytes().into(), sort: None, hint: None }
}

/// An upsert also returns the document that it leaves.
pub(crate) fn update(filter: RawDocumentBuf, update: RawDocumentBuf, upsert: bool) -> Change {
    Change::Update {
        target: Target { query: query(filter), only: None },
        update: rawdoc! { "u": update }.into_bytes().into(),
        upsert: upsert.then_some([0; 12]),
        image: upsert.then_some(Image::After),
    }
}
