//! Values that own their bytes.

use bson::{RawBsonRef, RawDocumentBuf, raw::cstr};
use smallvec::SmallVec;

use super::{ArrayWriter, Decimal, Kind, Number, Value, Writer};
use crate::work;

/// Stored as a document of one unnamed field, so that `bson` can read it too. Numbers and short strings need no
/// allocation. `==` means identical bytes.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct ValueBuf(SmallVec<[u8; 36]>);

/// A length, a type and an empty name.
const HEADER_BYTES: usize = 6;

impl ValueBuf {
    pub(crate) fn new(kind: Kind, parts: &[&[u8]]) -> Self {
        let size = HEADER_BYTES + parts.iter().map(|part| part.len()).sum::<usize>() + 1;
        work::charge_copy(size);
        let mut bytes = SmallVec::with_capacity(size);
        let [a, b, c, d] = (size as u32).to_le_bytes();
        bytes.extend_from_slice(&[a, b, c, d, kind as u8, 0]);
        for part in parts {
            bytes.extend_from_slice(part);
        }
        bytes.push(0);
        Self(bytes)
    }

    pub(crate) fn null() -> Self {
        Value::NULL.into()
    }

    pub(crate) fn missing() -> Self {
        Value::MISSING.into()
    }

    pub(crate) fn binary(bytes: &[u8]) -> Self {
        Self::new(Kind::Binary, &[&(bytes.len() as u32).to_le_bytes(), &[0], bytes])
    }

    pub(crate) fn date(millis: i64) -> Self {
        Self::new(Kind::Date, &[&millis.to_le_bytes()])
    }

    /// An `int` if it fits, and a `long` if not.
    pub(crate) fn integer(integer: i64) -> Self {
        Number::narrowest(integer).into()
    }

    pub(crate) fn count(count: usize) -> Self {
        Self::integer(count as i64)
    }

    pub(crate) fn array<'a>(items: impl IntoIterator<Item = Value<'a>>) -> Self {
        let mut array = ArrayWriter::new();
        items.into_iter().for_each(|item| array.push(item));
        array.finish()
    }

    pub(crate) fn document<'a>(fields: impl IntoIterator<Item = (&'a str, Value<'a>)>) -> Self {
        let mut document = Writer::new();
        fields.into_iter().for_each(|(name, value)| document.field(name, value));
        document.into_value(Kind::Document)
    }

    /// Readies a list for binary search. Of equal values, the first stays.
    pub(crate) fn sort_distinct(values: &mut Vec<Self>) {
        if let Some(places) = crate::key::distinct_order(values) {
            *values = places.into_iter().map(|place| Self(std::mem::take(&mut values[place].0))).collect();
            return;
        }
        crate::collation::sort_distinct(values, Self::view);
    }

    pub(crate) fn kind(&self) -> Kind {
        Kind::from_byte(self.0[4]).expect("written from a Kind")
    }

    #[inline]
    pub(crate) fn view(&self) -> Value<'_> {
        Value { kind: self.kind(), bytes: &self.0[HEADER_BYTES..self.0.len() - 1] }
    }

    pub(crate) fn as_raw(&self) -> Option<RawBsonRef<'_>> {
        super::field(crate::trusted(&self.0), "")
    }
}

impl Clone for ValueBuf {
    fn clone(&self) -> Self {
        work::charge_copy(self.0.len());
        Self(SmallVec::from_slice(&self.0))
    }
}

impl From<Value<'_>> for ValueBuf {
    fn from(value: Value) -> Self {
        Self::new(value.kind, &[value.bytes])
    }
}

impl From<RawBsonRef<'_>> for ValueBuf {
    fn from(value: RawBsonRef) -> Self {
        match value {
            RawBsonRef::Int32(int) => int.into(),
            RawBsonRef::Int64(long) => long.into(),
            RawBsonRef::Double(double) => double.into(),
            RawBsonRef::String(string) => string.into(),
            RawBsonRef::ObjectId(id) => Self::new(Kind::ObjectId, &[&id.bytes()]),
            other => {
                let mut document = RawDocumentBuf::new();
                document.append(cstr!(""), other);
                Self(document.into_bytes().into())
            }
        }
    }
}

impl From<Number> for ValueBuf {
    fn from(number: Number) -> Self {
        match number {
            Number::Int(int) => int.into(),
            Number::Long(long) => long.into(),
            Number::Double(double) => double.into(),
            Number::Decimal(decimal) => decimal.into(),
        }
    }
}

macro_rules! from_little_endian {
    ($($type:ty => $kind:ident),*) => {$(
        impl From<$type> for ValueBuf {
            fn from(number: $type) -> Self {
                Self::new(Kind::$kind, &[&number.to_le_bytes()])
            }
        }
    )*};
}

from_little_endian!(i32 => Int, i64 => Long, f64 => Double, Decimal => Decimal);

impl From<bool> for ValueBuf {
    fn from(boolean: bool) -> Self {
        Self::new(Kind::Bool, &[&[boolean.into()]])
    }
}

impl From<&str> for ValueBuf {
    fn from(string: &str) -> Self {
        Self::new(Kind::String, &[&(string.len() as u32 + 1).to_le_bytes(), string.as_bytes(), &[0]])
    }
}

impl From<String> for ValueBuf {
    fn from(string: String) -> Self {
        string.as_str().into()
    }
}
