//! What is recorded of the catalog's own documents.
//!
//! A collection's entry may take megabytes, and is revised at each step of a move. Only the fields that streams show are kept,
//! so a move records nothing.

use bson::{RawDocumentBuf, cstr};
use waybill_document::{field, trusted};
use waybill_protocol::CollectionId;

/// Nothing for a document that no stream needs, such as a user's.
pub(super) fn outline(collection: CollectionId, document: &[u8]) -> Option<Vec<u8>> {
    let names: &[&str] = match collection {
        CollectionId::GROUPS => &["_id", "founding", "joining", "standing"],
        CollectionId::COLLECTIONS => {
            &["_id", "id", "stage", "options", "indexes", "rename", "unused", "modifications", "creator", "temporary"]
        }
        CollectionId::DROPS => &["database"],
        _ => return None,
    };
    let fields = trusted(document).iter().flatten();
    let mut outline: RawDocumentBuf = fields.filter(|(name, _)| names.contains(&name.as_str())).collect();
    if let Some(key) = field(trusted(document), "layout").and_then(|layout| field(layout.as_document()?, "key")) {
        outline.append(cstr!("shardKey"), key);
    }
    Some(outline.into_bytes())
}
