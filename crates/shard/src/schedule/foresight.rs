//! Guessing which documents a request will read from the store, without running it.

use bson::RawBsonRef;
use waybill_document::{field, trusted};
use waybill_protocol::{Change, CollectionId, Document, Request, Statement};

use crate::base::keys::DocumentKey;
use crate::data::documents::Documents;

/// The rest of a longer batch waits for later slices.
const STATEMENTS_MAX: usize = 8;
const ID_BYTES_MAX: usize = 256;

/// Adds the keys of those that it names by a plain `_id`, unless they are cached.
pub(crate) fn note_uncached(documents: &Documents, request: &Request, keys: &mut Vec<Vec<u8>>) {
    let mut note = |collection, naming| {
        let key = key_named_by(collection, naming).filter(|key| !documents.is_cached(key));
        keys.extend(key.map(|key| key.bytes().to_vec()));
    };
    match request {
        Request::Read(read) => note(read.collection.id, &read.query.filter),
        Request::Write(write) => {
            let namings = write.statements.iter().take(STATEMENTS_MAX).filter_map(naming);
            namings.for_each(|naming| note(write.collection.id, naming));
        }
        _ => {}
    }
}

fn naming(statement: &Statement) -> Option<&Document> {
    match &statement.change {
        Change::Insert(document)
        | Change::InsertTwin(document)
        | Change::InsertUnmatched { document, .. }
        | Change::Reserve(document) => Some(document),
        Change::Update { target, .. } | Change::Delete { target, .. } | Change::Lock { target, .. } => {
            Some(&target.query.filter)
        }
        Change::Fail(_) | Change::Miss | Change::MissTentatively => None,
    }
}

fn key_named_by(collection: CollectionId, filter_or_document: &Document) -> Option<DocumentKey> {
    let id = field(trusted(filter_or_document), "_id")?;
    let is_plain = match id {
        RawBsonRef::Int32(_) | RawBsonRef::Int64(_) | RawBsonRef::Double(_) | RawBsonRef::ObjectId(_) => true,
        RawBsonRef::String(text) => text.len() <= ID_BYTES_MAX,
        RawBsonRef::Binary(binary) => binary.bytes.len() <= ID_BYTES_MAX,
        _ => false,
    };
    is_plain.then(|| DocumentKey::for_id(collection, id).ok())?
}
