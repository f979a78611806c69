//! The checks that bytes from outside pass once, so that nothing later need check them or can panic on them.
//!
//! Invariant: whatever is stored can be decoded again. It has passed `container`, the walk that every decoder makes, with
//! a lower limit than any decoder has.

use std::borrow::Cow;

use bson::{RawBsonRef, RawDocument, oid::ObjectId};

use crate::{
    Error, Result,
    value::{Kind, Value, ValueBuf, Writer},
};

pub const DOCUMENT_BYTES_MAX: usize = 16 << 20;
/// How deeply anything may nest. It bounds every recursion over a value.
pub(crate) const DEPTH_MAX: usize = 200;
/// Less, so that a stored document still fits inside a command or a reply.
pub(crate) const STORED_DEPTH_MAX: usize = 180;
/// More, since one of Waybill's processes may wrap a client's deepest value in a few levels to send it to another.
const DECODED_DEPTH_MAX: usize = DEPTH_MAX + 32;

/// Checks the structure, the UTF-8 and the depth of a whole document.
pub fn validate(bytes: &[u8]) -> Result<&RawDocument> {
    check_whole(bytes, DEPTH_MAX + 1, || {
        error!(Overflow, "BSONObj exceeds maximum nested object depth of {DEPTH_MAX}")
    })?;
    Ok(RawDocument::from_bytes(bytes)?)
}

/// For what one of Waybill's processes sends another, or has stored.
pub fn is_well_formed(bytes: &[u8]) -> bool {
    container(bytes, DECODED_DEPTH_MAX).is_ok_and(|size| size == bytes.len())
}

/// Which limit on depth a document is stored under.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Written,
    /// The first release did not count the scopes of JavaScript, so through those its backups may go as deep as a
    /// command. Every decoder reads that much, with room to wrap it.
    Restored,
}

impl Origin {
    /// The last check of a document that is to be stored, which takes nothing on trust from whatever made it.
    pub(crate) fn check_decodable(self, document: &RawDocument) -> Result<()> {
        let levels = if self == Self::Restored { DEPTH_MAX + 1 } else { STORED_DEPTH_MAX };
        check_whole(document.as_bytes(), levels, too_deep_to_store)?;
        if self == Self::Restored { self.check_depth(document, 0) } else { Ok(()) }
    }

    /// Of a document that is no deeper than a command, and is to be stored inside a few containers, or none.
    pub fn check_depth(self, document: &RawDocument, containers: usize) -> Result<()> {
        let document = Value::from(document);
        match self {
            Self::Written => check_depth(document, containers),
            Self::Restored if document.is_deeper_outside_scopes(STORED_DEPTH_MAX - containers) => {
                Err(too_deep_to_store())
            }
            Self::Restored => Ok(()),
        }
    }
}

fn check_whole(bytes: &[u8], levels: usize, too_deep: fn() -> Error) -> Result<()> {
    match container(bytes, levels) {
        Ok(size) if size == bytes.len() => Ok(()),
        Err(Flaw::TooDeep) => Err(too_deep()),
        Err(Flaw::Text) => bail!(InvalidBSON, "a string or a field name is not valid UTF-8"),
        _ => bail!(InvalidBSON, "malformed BSON document"),
    }
}

/// Whether documents, arrays and the scopes of JavaScript nest more than `levels` deep, counting this one.
pub fn is_deeper_than(document: &RawDocument, levels: usize) -> bool {
    Value::from(document).is_deeper_than(levels)
}

/// For bytes that were validated earlier, or that Waybill wrote.
pub fn trusted(bytes: &[u8]) -> &RawDocument {
    RawDocument::from_bytes(bytes).expect("a trusted document is well formed")
}

/// The document as an insert stores it: with a legal `_id` in first place, and within the limits.
pub fn storable(document: &RawDocument, new_id: impl FnOnce() -> ObjectId) -> Result<Cow<'_, RawDocument>> {
    storable_as(Origin::Written, document, new_id)
}

pub fn storable_as(
    origin: Origin,
    document: &RawDocument,
    new_id: impl FnOnce() -> ObjectId,
) -> Result<Cow<'_, RawDocument>> {
    let value = Value::from(document);
    let mut ids = value.elements().enumerate().filter(|(_, element)| element.name == b"_id");
    let id = ids.next();
    ensure!(ids.next().is_none(), BadValue, "can't have multiple _id fields in one document");
    let stored = match id {
        Some((position, id)) => {
            check_id(id.value)?;
            if position == 0 { Cow::Borrowed(document) } else { Cow::Owned(with_id(id.value, value)) }
        }
        None => Cow::Owned(with_id(ValueBuf::from(RawBsonRef::ObjectId(new_id())).view(), value)),
    };
    let size = stored.as_bytes().len();
    ensure!(
        size <= DOCUMENT_BYTES_MAX || origin == Origin::Restored && crate::Cap::fits_without_position(document),
        BadValue,
        "object to insert too large. size in bytes: {size}, max size: {DOCUMENT_BYTES_MAX}"
    );
    origin.check_depth(document, 0)?;
    Ok(stored)
}

/// A copy with the time in place of each top-level `Timestamp(0, 0)` but an `_id`, if there are any.
pub fn fill_timestamps(
    document: &RawDocument,
    mut now: impl FnMut() -> bson::Timestamp,
) -> Option<bson::RawDocumentBuf> {
    let is_empty = |name: &[u8], value: Value| value.kind == Kind::Timestamp && value.bytes == [0; 8] && name != b"_id";
    let document = Value::from(document);
    document.elements().find(|element| is_empty(element.name, element.value))?;
    let mut writer = Writer::with_capacity(document.bytes.len());
    for element in document.elements() {
        if is_empty(element.name, element.value) {
            writer.field(element.key(), ValueBuf::from(RawBsonRef::Timestamp(now())).view());
        } else {
            writer.raw(element.raw);
        }
    }
    Some(writer.finish())
}

/// The document with this `_id`, in first place.
pub(crate) fn with_id(id: Value, document: Value) -> bson::RawDocumentBuf {
    let mut writer = Writer::with_capacity(document.bytes.len() + id.bytes.len() + 5);
    writer.field("_id", id);
    document.elements().filter(|element| element.name != b"_id").for_each(|element| writer.raw(element.raw));
    writer.finish()
}

pub(crate) fn check_id(id: Value) -> Result<()> {
    let legal = !matches!(id.kind, Kind::Array | Kind::Regex | Kind::Undefined);
    ensure!(legal, InvalidIdField, "The '_id' value cannot be of type {}", id.kind);
    check_id_names(id)
}

fn check_id_names(value: Value) -> Result<()> {
    value.fields().try_for_each(|(name, value)| {
        let legal = !name.starts_with('$') || matches!(name, "$ref" | "$id" | "$db");
        ensure!(legal, DollarPrefixedFieldName, "_id fields may not contain '$'-prefixed fields: {name}");
        check_id_names(value)
    })
}

/// Checks a value that is to be stored inside that many containers.
pub(crate) fn check_depth(value: Value, containers: usize) -> Result<()> {
    let fits = containers <= STORED_DEPTH_MAX && !value.is_deeper_than(STORED_DEPTH_MAX - containers);
    if fits { Ok(()) } else { Err(too_deep_to_store()) }
}

fn too_deep_to_store() -> Error {
    error!(Overflow, "Document exceeds maximum nesting depth of {STORED_DEPTH_MAX}")
}

pub(crate) fn check_computed_depth(value: Value) -> Result<()> {
    ensure!(
        !value.is_deeper_than(DEPTH_MAX),
        Overflow,
        "a computed value exceeds the maximum nesting depth of {DEPTH_MAX}"
    );
    Ok(())
}

enum Flaw {
    Structure,
    Text,
    TooDeep,
}

/// Like the functions below, this checks what `bytes` starts with and returns its size.
fn container(bytes: &[u8], levels: usize) -> Result<usize, Flaw> {
    let levels = levels.checked_sub(1).ok_or(Flaw::TooDeep)?;
    let size = length(bytes)?;
    let Some([rest @ .., 0]) = bytes.get(4..size) else { return Err(Flaw::Structure) };
    let mut rest = rest;
    while let [kind, after_kind @ ..] = rest {
        let body = &after_kind[terminated(after_kind)?..];
        let size = value(Kind::from_byte(*kind).ok_or(Flaw::Structure)?, body, levels)?;
        rest = body.get(size..).ok_or(Flaw::Structure)?;
    }
    Ok(size)
}

#[inline]
fn value(kind: Kind, bytes: &[u8], levels: usize) -> Result<usize, Flaw> {
    const OLD_BINARY: u8 = 2;
    Ok(match kind {
        Kind::Undefined | Kind::Null | Kind::MinKey | Kind::MaxKey => 0,
        Kind::Bool if matches!(bytes.first(), Some(0 | 1)) => 1,
        Kind::Missing | Kind::Bool => return Err(Flaw::Structure),
        Kind::Int => 4,
        Kind::Double | Kind::Date | Kind::Timestamp | Kind::Long => 8,
        Kind::ObjectId => 12,
        Kind::Decimal => 16,
        Kind::Document | Kind::Array => container(bytes, levels)?,
        Kind::String | Kind::Code | Kind::Symbol => string(bytes)?,
        Kind::DbPointer => string(bytes)? + 12,
        Kind::Regex => {
            let pattern = terminated(bytes)?;
            pattern + terminated(&bytes[pattern..])?
        }
        Kind::Binary => {
            let size = length(bytes)?;
            if bytes.get(4) == Some(&OLD_BINARY) && length(&bytes[5..])? + 4 != size {
                return Err(Flaw::Structure);
            }
            5 + size
        }
        Kind::CodeWithScope => {
            let size = length(bytes)?;
            let code_end = 4 + string(&bytes[4..])?;
            if code_end + container(&bytes[code_end..], levels)? != size {
                return Err(Flaw::Structure);
            }
            size
        }
    })
}

#[inline]
fn length(bytes: &[u8]) -> Result<usize, Flaw> {
    bytes.first_chunk().and_then(|bytes| i32::from_le_bytes(*bytes).try_into().ok()).ok_or(Flaw::Structure)
}

#[inline]
fn string(bytes: &[u8]) -> Result<usize, Flaw> {
    let size = 4 + length(bytes)?;
    let Some([text @ .., 0]) = bytes.get(4..size) else { return Err(Flaw::Structure) };
    utf8(text).map(|()| size)
}

#[inline]
fn terminated(bytes: &[u8]) -> Result<usize, Flaw> {
    // One pass finds the end of an ASCII name and checks it.
    let ascii = bytes.iter().position(|&byte| byte.cast_signed() <= 0).ok_or(Flaw::Structure)?;
    if bytes[ascii] == 0 {
        return Ok(ascii + 1);
    }
    let end = bytes.iter().position(|&byte| byte == 0).ok_or(Flaw::Structure)?;
    utf8(&bytes[..end]).map(|()| end + 1)
}

#[inline]
fn utf8(text: &[u8]) -> Result<(), Flaw> {
    if text.is_ascii() || str::from_utf8(text).is_ok() { Ok(()) } else { Err(Flaw::Text) }
}
