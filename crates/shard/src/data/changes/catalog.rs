//! What is recorded of the catalog's own documents.
//!
//! A collection's entry may take megabytes, and is revised at each step of a move. Only the fields that streams show are kept,
//! so a move records nothing.

use bson::{RawArrayBuf, RawBsonRef, RawDocumentBuf, cstr};
use waybill_document::{field, trusted};
use waybill_protocol::CollectionId;

/// Marks a provisional entry whose group records its creation.
const ANNOUNCED: &str = "announced";

/// Of such an entry, as it will be once it is confirmed.
pub(super) fn outline_to_announce(entry: &[u8]) -> Option<Vec<u8>> {
    field(trusted(entry), ANNOUNCED)?;
    let kept = trusted(entry).iter().flatten().filter(|(name, _)| name.as_str() != "stage");
    let confirmed: RawDocumentBuf = kept.chain([(cstr!("stage"), "ready".into())]).collect();
    outline(CollectionId::COLLECTIONS, confirmed.as_bytes()).map(RawDocumentBuf::into_bytes)
}

/// Of a change's two sides. A collection's last outline under a name also has its zone ranges, which say where its
/// changes may go once it has no entry.
pub(super) fn outlines(collection: CollectionId, before: Option<&[u8]>, after: Option<&[u8]>) -> [Option<Vec<u8>>; 2] {
    let mut outlines = [before, after].map(|side| outline(collection, side?));
    if let (CollectionId::COLLECTIONS, Some(entry), Some(last)) = (collection, before, &mut outlines[0])
        && holder(entry).is_some_and(|id| after.and_then(holder) != Some(id))
    {
        let none = RawArrayBuf::new();
        last.append(cstr!("zoneRanges"), field(trusted(entry), "zoneRanges").unwrap_or(RawBsonRef::Array(&none)));
    }
    outlines.map(|side| side.map(RawDocumentBuf::into_bytes))
}

/// The id of the collection that has the entry's name.
fn holder(entry: &[u8]) -> Option<i64> {
    let entry = trusted(entry);
    entry.get_i64("id").ok().filter(|_| entry.get_str("stage").is_ok_and(|stage| stage != "dropped"))
}

/// Nothing for a document that no stream needs, such as a user's.
fn outline(collection: CollectionId, document: &[u8]) -> Option<RawDocumentBuf> {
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
    for (name, shown_as) in [("key", cstr!("shardKey")), ("earlierKeyLengths", cstr!("earlierKeyLengths"))] {
        let value = field(trusted(document), "layout").and_then(|layout| field(layout.as_document()?, name));
        value.into_iter().for_each(|value| outline.append(shown_as, value));
    }
    Some(outline)
}
