//! Comparing a document's shard key with the one in an event's `documentKey`. A missing field counts as null in both.

use bson::{Document, RawBsonRef, RawDocument};
use waybill_document::{field, key};

/// Absent if it cannot be encoded.
pub(super) type ShardKey = Option<Vec<u8>>;

pub(super) fn key_of_document(document: &RawDocument, pattern: &Document) -> ShardKey {
    encode(pattern, |path| {
        path.split('.').try_fold(document.into(), |it: RawBsonRef, name| field(it.as_document()?, name))
    })
}

pub(super) fn key_of_event(document_key: &RawDocument, pattern: &Document) -> ShardKey {
    encode(pattern, |path| field(document_key, path))
}

fn encode<'a>(pattern: &Document, value_at: impl Fn(&str) -> Option<RawBsonRef<'a>>) -> ShardKey {
    let mut bytes = Vec::new();
    let encoded =
        pattern.keys().try_for_each(|path| key::encode(value_at(path).unwrap_or(RawBsonRef::Null), &mut bytes));
    encoded.ok().map(|()| bytes)
}
