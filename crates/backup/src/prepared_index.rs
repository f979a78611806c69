//! An index that has `prepareUnique`, and the search for the live documents that hold its keys.

use anyhow::{Context, Result};
use bson::{RawArrayBuf, RawBson, RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Error, IndexSpec, field};

use crate::client::Client;
use crate::definition::{Definition, PREPARE_UNIQUE};

pub(crate) struct PreparedIndex {
    database: String,
    collection: String,
    spec: IndexSpec,
    /// As a command names it.
    collation: RawDocumentBuf,
}

impl PreparedIndex {
    /// Those that the collection has now.
    pub(crate) fn list(client: &mut Client, database: &str, collection: &str) -> Result<Vec<Self>> {
        let live = Definition::list(client, database, Some(collection))?.pop().unwrap_or_default();
        let mut prepared = Vec::new();
        for index in live.secondary_indexes().filter(|index| field(index, PREPARE_UNIQUE).is_some()) {
            let spec = IndexSpec::parse(&IndexSpec::to_make_again(index, &live.options))?;
            let collation = index.get_document("collation").map_or(rawdoc! {"locale": "simple"}, ToOwned::to_owned);
            prepared.push(Self { database: database.to_owned(), collection: collection.to_owned(), spec, collation });
        }
        Ok(prepared)
    }

    pub(crate) fn name(&self) -> &str {
        self.spec.name()
    }

    /// A document that does not suit the index has none, and its insert is refused for that.
    pub(crate) fn keys_of(&self, document: &RawDocument) -> Vec<Vec<u8>> {
        self.spec.keys(document).map(|it| it.keys.iter().map(|key| key.to_vec()).collect()).unwrap_or_default()
    }

    pub(crate) fn taken_key_error(&self, document: &RawDocument, key: &[u8]) -> Error {
        self.spec.duplicate_key_error(&format!("{}.{}", self.database, self.collection), document, Some(key))
    }

    /// The first live holder of this key of `document` that `is_wanted`.
    pub(crate) fn find_holder(
        &self,
        client: &mut Client,
        (document, key): (&RawDocument, &[u8]),
        mut is_wanted: impl FnMut(&RawDocument) -> bool,
    ) -> Result<Option<RawDocumentBuf>> {
        let taken = self.taken_key_error(document, key);
        let details = RawDocument::from_bytes(taken.details.as_deref().context("a duplicate has no key")?)?;
        let mut clauses = RawArrayBuf::from_iter(self.spec.partial_filter());
        for (path, value) in details.get_document("keyValue")?.iter().flatten() {
            // That is the key of an empty array, and no filter may name it.
            let value: RawBson = if value == RawBsonRef::Undefined { RawArrayBuf::new().into() } else { value.into() };
            clauses.push(rawdoc! {(path): {"$eq": value}});
        }
        let find = rawdoc! {"find": self.collection.as_str(), "filter": {"$and": clauses}, "collation": self.collation.clone()};
        let mut cursor = client.open(&self.database, &find)?;
        while let Some(matches) = cursor.next(client, &rawdoc! {})? {
            let mut holders = matches.into_iter().filter(|it| self.keys_of(it).iter().any(|own| own == key));
            if let Some(holder) = holders.find(|it| is_wanted(it)).map(ToOwned::to_owned) {
                cursor.close(client);
                return Ok(Some(holder));
            }
        }
        Ok(None)
    }
}
