//! Capped collections. Documents are stored by `_id`, so each of theirs also has a *position*: a field that rises with every insert.
//! An ordinary index orders by it, moves and backups carry it along, and no client sees it.
//!
//! A position is odd only if the collection was empty. So a cursor that has read nothing yet can tell whether it has missed anything.

use bson::{RawDocument, RawDocumentBuf, rawdoc};

use crate::{
    DOCUMENT_BYTES_MAX, Error, IndexSpec, Result,
    value::{Kind, Value, ValueBuf, Writer},
};

/// The most that a collection holds. An insert that passes either limit removes the oldest documents.
#[derive(Clone, Copy, Debug)]
pub struct Cap {
    bytes: u64,
    documents: u64,
}

impl Cap {
    pub const POSITION: &str = "\u{1}position";
    /// The name of the index on positions, which is never listed.
    pub const INDEX: &str = "$natural";
    /// A filter's clause that leaves positions in its matches.
    pub const SHOWING: &str = "$positions";
    /// Of the field, with its type and its name.
    const POSITION_BYTES: u64 = 10 + Self::POSITION.len() as u64;

    pub fn of_options(options: &RawDocument) -> Result<Option<Self>> {
        let options = Value::from(options);
        if !options.get("capped").is_true() {
            return Ok(None);
        }
        let limit = |name| options.get(name).integer().and_then(|it| u64::try_from(it).ok()).filter(|it| *it > 0);
        let bytes =
            limit("size").ok_or_else(|| error!(InvalidOptions, "a capped collection needs a positive 'size'"))?;
        Ok(Some(Self { bytes, documents: limit("max").unwrap_or(u64::MAX) }))
    }

    pub fn bytes(self) -> u64 {
        self.bytes
    }

    pub fn documents(self) -> Option<u64> {
        Some(self.documents).filter(|&most| most < u64::MAX)
    }

    /// For documents as they are stored.
    pub fn holds(self, documents: u64, bytes: u64) -> bool {
        documents <= self.documents && bytes.saturating_sub(documents * Self::POSITION_BYTES) <= self.bytes
    }

    pub fn index() -> IndexSpec {
        IndexSpec::parse(&rawdoc! { "key": Self::order(1), "name": Self::INDEX }).expect("a legal specification")
    }

    /// Its keys are numbers, so it gives their order under any collation. Nothing else can: a match has lost its position before it is sorted.
    pub(crate) fn is_index(spec: &IndexSpec) -> bool {
        spec.name() == Self::INDEX && spec.pattern().paths().eq([Self::POSITION])
    }

    /// A sort, by 1 or -1.
    pub fn order(direction: i32) -> RawDocumentBuf {
        let mut order = Writer::new();
        order.field(Self::POSITION, ValueBuf::from(direction).view());
        order.finish()
    }

    /// A filter for documents as they are stored: those from this position on, or else all.
    pub fn stored_from(position: Option<i64>) -> RawDocumentBuf {
        let mut filter = Writer::new();
        filter.field(Self::SHOWING, ValueBuf::from(true).view());
        position.into_iter().for_each(|position| filter.field(Self::POSITION, (&rawdoc! { "$gte": position }).into()));
        filter.finish()
    }

    pub fn position(document: &RawDocument) -> Option<i64> {
        Value::from(document).get(Self::POSITION).integer()
    }

    /// Whether it has a position as `with_position` writes one. That is all that a change stream can tell by.
    pub fn is_positioned(document: &RawDocument) -> bool {
        let second = Value::from(document).elements().nth(1);
        second.is_some_and(|it| it.name == Self::POSITION.as_bytes() && it.value.kind == Kind::Long)
    }

    /// Whether it has a field that `with_position` would discard. A `restored` one brings its position.
    pub fn has_clashing_field(document: &RawDocument, is_restored: bool) -> bool {
        let named = Value::from(document).elements().filter(|element| element.name == Self::POSITION.as_bytes());
        named.count() > usize::from(is_restored && Self::position(document).is_some())
    }

    pub fn clash() -> Error {
        error!(BadValue, "the field name {:?} is reserved for the order of a capped collection", Self::POSITION)
    }

    /// Whether a stored document is within the limit on size, as its clients see it.
    pub(crate) fn fits_without_position(document: &RawDocument) -> bool {
        let excess = document.as_bytes().len().saturating_sub(DOCUMENT_BYTES_MAX) as u64;
        excess == 0 || excess <= Self::POSITION_BYTES && Self::position(document).is_some()
    }

    /// Whether the document at this position was put in an empty collection.
    pub fn is_first(position: i64) -> bool {
        position % 2 != 0
    }

    /// It goes after `_id`, where no update moves it.
    pub fn with_position(document: &RawDocument, position: Option<i64>) -> RawDocumentBuf {
        let (mut out, mut position) = (Writer::with_capacity(document.as_bytes().len() + 32), position);
        for element in Value::from(document).elements().filter(|element| element.name != Self::POSITION.as_bytes()) {
            out.raw(element.raw);
            position.take().into_iter().for_each(|position| out.field(Self::POSITION, ValueBuf::from(position).view()));
        }
        out.finish()
    }
}
