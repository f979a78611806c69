//! The fields of a command, or of a document inside one, taken by name and type.
//!
//! Invariant: no option is silently ignored or coerced. A command takes each field as the type that it must have, even
//! one that changes nothing here, and `finish` refuses the command, naming the field, if any is left.
//! No name comes twice, so whatever looks a field up sees the value that the command goes by.

use bson::raw::CStr;
use bson::{RawArray, RawBsonRef, RawDocument, RawDocumentBuf};
use bytes::Bytes;
use smallvec::SmallVec;
use waybill_document::{Code, Error, Result, field, trusted};
use waybill_protocol::{Document, SessionId, Timestamp};

pub(crate) struct Arguments<'a> {
    /// What these are the fields of, for messages.
    owner: &'a str,
    /// The bytes that the fields lie in, which documents are sliced from.
    source: &'a Bytes,
    fields: SmallVec<[(&'a str, RawBsonRef<'a>); 6]>,
}

/// MongoDB's options that Waybill knows of and lacks, as opposed to misspellings.
const UNSUPPORTED_OPTIONS: &[&str] = &[
    "awaitData",
    "c",
    "capped",
    "clusteredIndex",
    "dryRun",
    "encryptedFields",
    "expireAfterSeconds",
    "indexOptionDefaults",
    "pipeline",
    "returnKey",
    "showRecordId",
    "showSystemEvents",
    "size",
    "storageEngine",
    "tailable",
    "timeseries",
];

/// More than any command has, and few enough that a hostile one costs little.
const FIELDS_MAX: usize = 64;

const REPEATED_FIELD: Code = Code(40413);
const UNKNOWN_FIELD: Code = Code(40415);
const MISSING_FIELD: Code = Code(40414);

impl<'a> Arguments<'a> {
    pub(crate) fn empty(owner: &'a str, source: &'a Bytes) -> Self {
        Self { owner, source, fields: SmallVec::new() }
    }

    /// The fields of a whole document.
    pub(crate) fn of(owner: &'a str, document: &'a Document) -> Result<Self> {
        Self::empty(owner, document).nested(owner, trusted(document))
    }

    /// The fields of a document that lies within these.
    pub(crate) fn nested(&self, owner: &'a str, document: &'a RawDocument) -> Result<Self> {
        let mut nested = Self::empty(owner, self.source);
        for field in document {
            let (name, value) = field?;
            nested.push(name.as_str(), value)?;
        }
        Ok(nested)
    }

    pub(crate) fn push(&mut self, name: &'a str, value: RawBsonRef<'a>) -> Result<()> {
        if self.fields.len() == FIELDS_MAX {
            return Err(Error::new(Code::FailedToParse, format!("{} has too many fields", self.owner)));
        }
        if self.peek(name).is_some() {
            return Err(self.repeated(name));
        }
        self.fields.push((name, value));
        Ok(())
    }

    /// Looks at a field without taking it.
    pub(crate) fn peek(&self, name: &str) -> Option<RawBsonRef<'a>> {
        self.fields.iter().find(|(found, _)| *found == name).map(|(_, value)| *value)
    }

    /// A field that is absent or null is `None`.
    pub(crate) fn optional<T: Argument<'a>>(&mut self, name: &str) -> Result<Option<T>> {
        let Some(place) = self.fields.iter().position(|(found, _)| *found == name) else { return Ok(None) };
        match self.fields.swap_remove(place).1 {
            RawBsonRef::Null => Ok(None),
            value => self.convert(name, value).map(Some),
        }
    }

    pub(crate) fn required<T: Argument<'a>>(&mut self, name: &str) -> Result<T> {
        self.optional(name)?.ok_or_else(|| self.missing(name))
    }

    /// False unless it is given.
    pub(crate) fn flag(&mut self, name: &str) -> Result<bool> {
        Ok(self.optional(name)?.unwrap_or(false))
    }

    /// As `flag`, for the older options that MongoDB also takes as a number.
    pub(crate) fn loose_flag(&mut self, name: &str) -> Result<bool> {
        Ok(self.optional(name)?.is_some_and(|LooseBool(is_set)| is_set))
    }

    /// For options that MongoDB does not let null stand in for, as a filter that an application failed to build would.
    pub(crate) fn refuse_null(&self, names: &[&str]) -> Result<()> {
        match self.fields.iter().find(|(name, value)| matches!(value, RawBsonRef::Null) && names.contains(name)) {
            Some((name, _)) => {
                Err(Error::new(Code::TypeMismatch, format!("BSON field '{}.{name}' must not be null", self.owner)))
            }
            None => Ok(()),
        }
    }

    /// A document, unless it is absent or empty.
    pub(crate) fn nonempty(&mut self, name: &str) -> Result<Option<Document>> {
        Ok(self.optional::<Document>(name)?.filter(|document| !trusted(document).is_empty()))
    }

    /// A document, which is empty unless it is given.
    pub(crate) fn document_or_empty(&mut self, name: &str) -> Result<Document> {
        Ok(self.optional(name)?.unwrap_or(EMPTY_DOCUMENT))
    }

    /// All that has not been taken, as a document.
    pub(crate) fn take_rest(&mut self) -> Result<RawDocumentBuf> {
        let fields = self.fields.drain(..).map(|(name, value)| Ok((<&CStr>::try_from(name)?, value)));
        Ok(fields.collect::<Result<Vec<_>>>()?.into_iter().collect())
    }

    /// Accepts options of this type that cannot change any answer that Waybill gives.
    pub(crate) fn ignore<T: Argument<'a>>(&mut self, names: &[&str]) -> Result<()> {
        names.iter().try_for_each(|name| self.optional::<T>(name).map(drop))
    }

    /// Refuses whatever was not taken. An unsupported option passes only when it asks for nothing.
    pub(crate) fn finish(&self) -> Result<()> {
        for &(name, value) in &self.fields {
            if !UNSUPPORTED_OPTIONS.contains(&name) {
                return Err(self.unknown(name));
            }
            if !asks_for_nothing(name, value) {
                return Err(Error::unsupported(format_args!("the option '{name}' of {}", self.owner)));
            }
        }
        Ok(())
    }

    pub(crate) fn convert<T: Argument<'a>>(&self, name: &str, value: RawBsonRef<'a>) -> Result<T> {
        T::convert(value, self.source).ok_or_else(|| {
            let is_number = i64::convert(value, self.source).is_some();
            let code = if is_number && T::NUMERIC { Code::BadValue } else { Code::TypeMismatch };
            Error::new(code, format!("BSON field '{}.{name}' must be {}", self.owner, T::EXPECTED))
        })
    }

    pub(crate) fn unknown(&self, name: &str) -> Error {
        Error::new(UNKNOWN_FIELD, format!("BSON field '{}.{name}' is an unknown or repeated field.", self.owner))
    }

    pub(crate) fn repeated(&self, name: &str) -> Error {
        Error::new(REPEATED_FIELD, format!("BSON field '{}.{name}' is a duplicate field", self.owner))
    }

    pub(crate) fn missing(&self, name: &str) -> Error {
        Error::new(MISSING_FIELD, format!("BSON field '{}.{name}' is missing but a required field", self.owner))
    }
}

pub(crate) const EMPTY_DOCUMENT: Document = Bytes::from_static(&[5, 0, 0, 0, 0]);

fn asks_for_nothing(name: &str, value: RawBsonRef) -> bool {
    let is_flag =
        ["awaitData", "capped", "clusteredIndex", "returnKey", "showRecordId", "showSystemEvents", "tailable"]
            .contains(&name);
    match value {
        RawBsonRef::Null => true,
        _ if is_flag => value == RawBsonRef::Boolean(false),
        RawBsonRef::Document(document) => document.is_empty() && name != "timeseries",
        _ => false,
    }
}

/// A type that a field's value can be read as.
pub(crate) trait Argument<'a>: Sized {
    const EXPECTED: &'static str;
    const NUMERIC: bool = false;

    fn convert(value: RawBsonRef<'a>, source: &Bytes) -> Option<Self>;
}

impl<'a> Argument<'a> for RawBsonRef<'a> {
    const EXPECTED: &'static str = "present";

    fn convert(value: RawBsonRef<'a>, _: &Bytes) -> Option<Self> {
        Some(value)
    }
}

impl Argument<'_> for bool {
    const EXPECTED: &'static str = "a boolean";

    fn convert(value: RawBsonRef, _: &Bytes) -> Option<Self> {
        value.as_bool()
    }
}

pub(crate) struct LooseBool(pub(crate) bool);

impl Argument<'_> for LooseBool {
    const EXPECTED: &'static str = "a boolean or a whole number";

    fn convert(value: RawBsonRef, source: &Bytes) -> Option<Self> {
        value.as_bool().or_else(|| Some(i64::convert(value, source)? != 0)).map(Self)
    }
}

impl Argument<'_> for i64 {
    const EXPECTED: &'static str = "a whole number";

    fn convert(value: RawBsonRef, _: &Bytes) -> Option<Self> {
        match value {
            RawBsonRef::Int32(number) => Some(number.into()),
            RawBsonRef::Int64(number) => Some(number),
            // Shells send every number as a double.
            RawBsonRef::Double(number) if number.fract() == 0.0 && number.abs() < i64::MAX as f64 => {
                Some(number as i64)
            }
            _ => None,
        }
    }
}

impl Argument<'_> for u64 {
    const EXPECTED: &'static str = "a whole number that is not negative";
    const NUMERIC: bool = true;

    fn convert(value: RawBsonRef, source: &Bytes) -> Option<Self> {
        i64::convert(value, source)?.try_into().ok()
    }
}

impl<'a> Argument<'a> for &'a str {
    const EXPECTED: &'static str = "a string";

    fn convert(value: RawBsonRef<'a>, _: &Bytes) -> Option<Self> {
        value.as_str()
    }
}

impl<'a> Argument<'a> for &'a RawDocument {
    const EXPECTED: &'static str = "an object";

    fn convert(value: RawBsonRef<'a>, _: &Bytes) -> Option<Self> {
        value.as_document()
    }
}

impl Argument<'_> for Document {
    const EXPECTED: &'static str = "an object";

    fn convert(value: RawBsonRef, source: &Bytes) -> Option<Self> {
        // A cursor that kept a small slice would keep the whole message, and be charged only for the slice.
        const UNCOUNTED_BYTES_MAX: usize = 16 << 10;
        let bytes = value.as_document()?.as_bytes();
        let is_sliver = source.len() > 2 * bytes.len() + UNCOUNTED_BYTES_MAX;
        Some(if is_sliver { Document::copy_from_slice(bytes) } else { source.slice_ref(bytes) })
    }
}

impl<'a> Argument<'a> for &'a RawArray {
    const EXPECTED: &'static str = "an array";

    fn convert(value: RawBsonRef<'a>, _: &Bytes) -> Option<Self> {
        value.as_array()
    }
}

impl<'a, T: Argument<'a>> Argument<'a> for Vec<T> {
    const EXPECTED: &'static str = "an array whose elements are all of the right type";

    fn convert(value: RawBsonRef<'a>, source: &Bytes) -> Option<Self> {
        value.as_array()?.into_iter().map(|element| T::convert(element.ok()?, source)).collect()
    }
}

impl Argument<'_> for Timestamp {
    const EXPECTED: &'static str = "a timestamp";

    fn convert(value: RawBsonRef, _: &Bytes) -> Option<Self> {
        value.as_timestamp().map(|time| Timestamp::new(time.time, time.increment))
    }
}

impl Argument<'_> for SessionId {
    const EXPECTED: &'static str = "a session ID, of the form {id: UUID}";

    fn convert(value: RawBsonRef, _: &Bytes) -> Option<Self> {
        field(value.as_document()?, "id")?.as_binary()?.bytes.try_into().ok().map(SessionId)
    }
}
