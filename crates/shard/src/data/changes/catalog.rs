//! What is recorded of the catalog's own documents.
//!
//! A collection's entry may take megabytes, and is revised at each step of a move. Only the fields that streams show are kept,
//! so a move records nothing.

use bson::{RawDocumentBuf, cstr};
use waybill_document::{field, trusted};
use waybill_protocol::CollectionId;

/// Marks a provisional entry whose group records its creation.
const ANNOUNCED: &str = "announced";

/// Of such an entry, as it will be once it is confirmed.
pub(super) fn outline_to_announce(entry: &[u8]) -> Option<Vec<u8>> {
    field(trusted(entry), ANNOUNCED)?;
    let kept = trusted(entry).iter().flatten().filter(|(name, _)| name.as_str() != "stage");
    let confirmed: RawDocumentBuf = kept.chain([(cstr!("stage"), "ready".into())]).collect();
    outline(CollectionId::COLLECTIONS, confirmed.as_bytes())
}

/// Nothing for a document that no stream needs, such as a user's.
pub(super) fn outline(collection: CollectionId, document: &[u8]) -> Option<Vec<u8>> {
    let names: &[&str] = match collection {
        CollectionId::GROUPS => &["_id", "founding", "joining", "standing"],
        CollectionId::COLLECTIONS => &[
            "_id",
            "id",
            "stage",
            "options",
            "indexes",
            "rename",
            "unused",
            "modifications",
            "creator",
            "temporary",
            ANNOUNCED,
        ],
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
