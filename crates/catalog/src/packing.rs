//! Definitions that are too deep to be part of a stored document, as the first release's may be through the scopes of
//! JavaScript. Each such field is stored as its bytes.

use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawBsonRef, RawDocument, RawDocumentBuf};
use waybill_document::{Origin, Result, is_well_formed, trusted};

/// No field that a client gives at the top of a definition may be binary.
const PACKED: BinarySubtype = BinarySubtype::UserDefined(0x80);

/// For a document that is to be stored inside that many containers. What no release could store is left to be refused.
pub(crate) fn packed(document: &RawDocument, containers: usize) -> RawDocumentBuf {
    let fits = |origin: Origin, document: &RawDocument| origin.check_depth(document, containers).is_ok();
    if fits(Origin::Written, document) || !fits(Origin::Restored, document) {
        return document.to_owned();
    }
    let mut packed = RawDocumentBuf::new();
    for (name, value) in document.iter().flatten() {
        let alone = RawDocumentBuf::from_iter([(name, value)]);
        let bytes = RawBsonRef::Binary(RawBinaryRef { subtype: PACKED, bytes: alone.as_bytes() });
        packed.append(name, if fits(Origin::Written, &alone) { value } else { bytes });
    }
    packed
}

pub(crate) fn unpacked(document: &RawDocument) -> RawDocumentBuf {
    let fields = document.iter().flatten().filter_map(|(name, value)| match value.as_binary() {
        Some(RawBinaryRef { subtype: PACKED, bytes }) if is_well_formed(bytes) => trusted(bytes).iter().next()?.ok(),
        _ => Some((name, value)),
    });
    fields.collect()
}

/// Only a restore may give a collection or a view options that need packing.
pub(crate) fn check_new_options(options: &RawDocument) -> Result<()> {
    Origin::Written.check_depth(options, 1)
}
