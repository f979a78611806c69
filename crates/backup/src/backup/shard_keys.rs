//! Comparing a document's shard key with the one in an event's `documentKey`. A missing field counts as null in both.

use bson::{Document, RawBsonRef, RawDocument};
use waybill_document::{field, key};

/// Absent if it cannot be encoded.
pub(super) type ShardKey = Option<Vec<u8>>;

pub(super) fn key_of_document(document: &RawDocument, pattern: &Document) -> ShardKey {
    encode(pattern.keys(), |path| {
        path.split('.').try_fold(document.into(), |it: RawBsonRef, name| field(it.as_document()?, name))
    })
}

/// An event from before the collection was sharded, or its key refined, has only the key's first fields, or none.
pub(super) fn key_of_event(document_key: &RawDocument, pattern: &Document) -> ShardKey {
    encode(pattern.keys().take_while(|path| field(document_key, path).is_some()), |path| field(document_key, path))
}

/// Whether an event's key may be that of a document which has the key `whole`.
pub(super) fn begins(of_event: &ShardKey, whole: &ShardKey) -> bool {
    of_event == whole || of_event.as_ref().zip(whole.as_ref()).is_some_and(|(start, whole)| whole.starts_with(start))
}

fn encode<'a, 'p>(
    mut paths: impl Iterator<Item = &'p String>,
    value_at: impl Fn(&str) -> Option<RawBsonRef<'a>>,
) -> ShardKey {
    let mut bytes = Vec::new();
    let encoded = paths.try_for_each(|path| key::encode(value_at(path).unwrap_or(RawBsonRef::Null), &mut bytes));
    encoded.ok().map(|()| bytes)
}
