//! BSON values, left in the bytes that they arrived in.
//!
//! Invariant: every `Value` points at well-formed BSON, because it came from a validated document or from a `Writer`.
//! That is what lets reads skip the checks that `bson`'s own iterators repeat on every element.

mod decimal;
mod display;
mod elements;
pub(crate) mod fixed_point;
mod kind;
mod number;
mod order;
mod owned;
mod writer;

use bson::{RawArray, RawDocument};

pub(crate) use self::{
    decimal::{Decimal, Scientific, Unpacked},
    kind::{Kind, Kinds},
    number::{Number, Pair, Sum},
    owned::ValueBuf,
    writer::{ArrayWriter, IndexName, Writer},
};
pub use self::{
    elements::{field, first_field, nested_documents},
    order::compare,
};
use crate::work;
pub use display::show;

/// A borrowed value: its type, and the bytes that follow its name in a document. `==` means identical bytes; MongoDB's
/// looser equality is `equals`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Value<'a> {
    pub kind: Kind,
    pub bytes: &'a [u8],
}

impl<'a> Value<'a> {
    pub(crate) const MISSING: Self = Self { kind: Kind::Missing, bytes: &[] };
    pub(crate) const NULL: Self = Self { kind: Kind::Null, bytes: &[] };
    pub(crate) const MIN_KEY: Self = Self { kind: Kind::MinKey, bytes: &[] };
    pub(crate) const UNDEFINED: Self = Self { kind: Kind::Undefined, bytes: &[] };
    pub(crate) const EMPTY_DOCUMENT: Self = Self { kind: Kind::Document, bytes: &[5, 0, 0, 0, 0] };
    pub(crate) const EMPTY_ARRAY: Self = Self { kind: Kind::Array, bytes: &[5, 0, 0, 0, 0] };

    pub(crate) fn is_missing(self) -> bool {
        self.kind == Kind::Missing
    }

    pub(crate) fn is_nullish(self) -> bool {
        matches!(self.kind, Kind::Missing | Kind::Null | Kind::Undefined)
    }

    pub(crate) fn is_array(self) -> bool {
        self.kind == Kind::Array
    }

    pub(crate) fn is_document(self) -> bool {
        self.kind == Kind::Document
    }

    pub(crate) fn is_container(self) -> bool {
        self.is_array() || self.is_document()
    }

    pub(crate) fn is_nan(self) -> bool {
        self.number().is_some_and(Number::is_nan)
    }

    /// Everything is true but false, zero, null and absence.
    pub(crate) fn is_true(self) -> bool {
        match self.number() {
            Some(number) => !number.is_zero(),
            None => self.boolean().unwrap_or(!self.is_nullish()),
        }
    }

    pub(crate) fn present(self) -> Option<Self> {
        (!self.is_missing()).then_some(self)
    }

    pub(crate) fn or_null(self) -> Self {
        self.present().unwrap_or(Self::NULL)
    }

    pub(crate) fn boolean(self) -> Option<bool> {
        (self.kind == Kind::Bool).then(|| self.bytes[0] != 0)
    }

    #[inline]
    pub(crate) fn number(self) -> Option<Number> {
        Some(match self.kind {
            Kind::Int => Number::Int(i32::from_le_bytes(self.leading())),
            Kind::Long => Number::Long(i64::from_le_bytes(self.leading())),
            Kind::Double => Number::Double(f64::from_le_bytes(self.leading())),
            Kind::Decimal => Number::Decimal(Decimal::from_le_bytes(self.leading())),
            _ => return None,
        })
    }

    /// A number of any type that is exactly a 64-bit integer.
    pub(crate) fn integer(self) -> Option<i64> {
        self.number()?.exact()
    }

    /// A number of any type that is exactly a 32-bit integer.
    pub(crate) fn small_integer(self) -> Option<i32> {
        self.integer()?.try_into().ok()
    }

    /// Milliseconds since 1970.
    pub(crate) fn date(self) -> Option<i64> {
        (self.kind == Kind::Date).then(|| i64::from_le_bytes(self.leading()))
    }

    pub(crate) fn str(self) -> Option<&'a str> {
        (self.kind == Kind::String).then(|| utf8(self.text()))
    }

    /// The characters of a value that starts with a counted string.
    pub(crate) fn text(self) -> &'a [u8] {
        &self.bytes[4..3 + length(self.bytes)]
    }

    /// The subtype and the data.
    pub(crate) fn binary(self) -> Option<(u8, &'a [u8])> {
        (self.kind == Kind::Binary).then(|| (self.bytes[4], &self.bytes[5..]))
    }

    /// The pattern and the options.
    pub(crate) fn regex(self) -> Option<(&'a str, &'a str)> {
        if self.kind != Kind::Regex {
            return None;
        }
        utf8(&self.bytes[..self.bytes.len() - 1]).split_once('\0')
    }

    /// The two halves of JavaScript code with a scope.
    pub(crate) fn code_and_scope(self) -> (Self, Self) {
        let (code, scope) = self.bytes[4..].split_at(4 + length(&self.bytes[4..]));
        (Self { kind: Kind::Code, bytes: code }, Self { kind: Kind::Document, bytes: scope })
    }

    pub(crate) fn document(self) -> Option<&'a RawDocument> {
        self.is_document().then(|| crate::trusted(self.bytes))
    }

    #[inline]
    pub(crate) fn leading<const N: usize>(self) -> [u8; N] {
        *self.bytes.first_chunk().expect("a validated value is as long as its type says")
    }
}

impl<'a> From<&'a RawDocument> for Value<'a> {
    fn from(document: &'a RawDocument) -> Self {
        Self { kind: Kind::Document, bytes: document.as_bytes() }
    }
}

impl<'a> From<&'a bson::RawDocumentBuf> for Value<'a> {
    fn from(document: &'a bson::RawDocumentBuf) -> Self {
        Self { kind: Kind::Document, bytes: document.as_bytes() }
    }
}

impl<'a> From<&'a RawArray> for Value<'a> {
    fn from(array: &'a RawArray) -> Self {
        Self { kind: Kind::Array, bytes: array.as_bytes() }
    }
}

fn utf8(bytes: &[u8]) -> &str {
    work::charge(4 + bytes.len() / 2);
    str::from_utf8(bytes).expect("validated text is UTF-8")
}

#[inline]
fn length(bytes: &[u8]) -> usize {
    u32::from_le_bytes(*bytes.first_chunk().expect("a validated value starts with its length")) as usize
}
