//! Reading and writing the fields of the catalog's documents.

use bson::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf};
use waybill_document::{Code, Error, Result, field, trusted};
use waybill_protocol::{Document, GroupId};

pub(crate) fn malformed(what: &str) -> Error {
    Error::new(Code::InternalError, format!("a catalog document has a missing or malformed `{what}`"))
}

pub(crate) fn number<T: TryFrom<i64>>(document: &RawDocument, name: &str) -> Result<T> {
    field(document, name).and_then(|value| value.as_i64()?.try_into().ok()).ok_or_else(|| malformed(name))
}

pub(crate) fn list<'a, T>(
    document: &'a RawDocument,
    name: &str,
    parse: impl Fn(RawBsonRef<'a>) -> Option<T>,
) -> Result<Vec<T>> {
    document.get_array(name)?.into_iter().map(|item| parse(item?).ok_or_else(|| malformed(name))).collect()
}

/// For a field that is left out when it is empty.
pub(crate) fn list_if_any<'a, T>(
    document: &'a RawDocument,
    name: &str,
    parse: impl Fn(RawBsonRef<'a>) -> Option<T>,
) -> Result<Vec<T>> {
    field(document, name).map_or(Ok(Vec::new()), |_| list(document, name, parse))
}

pub(crate) fn group_id(value: RawBsonRef) -> Option<GroupId> {
    value.as_i64()?.try_into().ok().map(GroupId)
}

pub(crate) fn array_of(documents: impl Iterator<Item = RawDocumentBuf>) -> RawArrayBuf {
    let mut array = RawArrayBuf::new();
    documents.for_each(|document| array.push(document));
    array
}

pub(crate) fn shared(document: &RawDocument) -> Document {
    Document::copy_from_slice(document.as_bytes())
}

pub(crate) fn owned(document: &Document) -> RawDocumentBuf {
    trusted(document).to_owned()
}
