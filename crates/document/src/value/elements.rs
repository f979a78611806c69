//! Stepping through a validated document. Skipping an element costs a search for the end of its name and one length.

use bson::{RawBsonRef, RawDocument};

use super::{Kind, Value, length, utf8};
use crate::work;

const ELEMENT_WORK: usize = 12;

/// The first top-level field of that name.
pub fn field<'a>(document: &'a RawDocument, name: &str) -> Option<RawBsonRef<'a>> {
    let value = Value::from(document).get(name).present()?;
    Some(match value.kind {
        Kind::Int => RawBsonRef::Int32(i32::from_le_bytes(value.leading())),
        Kind::Long => RawBsonRef::Int64(i64::from_le_bytes(value.leading())),
        Kind::Double => RawBsonRef::Double(f64::from_le_bytes(value.leading())),
        Kind::ObjectId => RawBsonRef::ObjectId(value.leading::<12>().into()),
        Kind::Bool => RawBsonRef::Boolean(value.boolean()?),
        Kind::String => RawBsonRef::String(value.str()?),
        Kind::Document => RawBsonRef::Document(value.document()?),
        // Only `bson` can make some of the others, arrays among them.
        _ => document.get(name).ok()??,
    })
}

/// The first field's name, and its value if that is a string.
pub fn first_field(document: &RawDocument) -> Option<(&str, Option<&str>)> {
    Value::from(document).fields().next().map(|(name, value)| (name, value.str()))
}

/// Each top-level field's name, and its value if that is a document. It is several times as fast as `bson`'s iterator.
pub fn nested_documents(document: &RawDocument) -> impl Iterator<Item = (&str, Option<&RawDocument>)> {
    Value::from(document).fields().map(|(name, value)| (name, value.document()))
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Element<'a> {
    pub name: &'a [u8],
    pub value: Value<'a>,
    /// The type, the name and the value together, for copying.
    pub raw: &'a [u8],
}

impl<'a> Element<'a> {
    pub(crate) fn key(&self) -> &'a str {
        utf8(self.name)
    }

    /// What stepping over it costs. Only a name and a regular expression have no length written before them.
    #[inline]
    fn work(&self) -> usize {
        ELEMENT_WORK + if self.value.kind == Kind::Regex { self.raw.len() } else { self.name.len() } / 2
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Elements<'a> {
    rest: &'a [u8],
}

impl<'a> Elements<'a> {
    /// The bytes of the elements not yet returned.
    pub(crate) fn rest(&self) -> &'a [u8] {
        self.rest
    }
}

impl<'a> Iterator for Elements<'a> {
    type Item = Element<'a>;

    #[inline]
    fn next(&mut self) -> Option<Element<'a>> {
        self.next_unpaid().inspect(|element| work::charge(element.work()))
    }
}

impl<'a> Elements<'a> {
    #[inline(always)]
    fn next_unpaid(&mut self) -> Option<Element<'a>> {
        let (&kind, after_kind) = self.rest.split_first()?;
        let kind = Kind::from_byte(kind)?;
        let name = &after_kind[..terminator(after_kind)?];
        let body = &after_kind[name.len() + 1..];
        let size = match kind {
            Kind::Missing | Kind::Undefined | Kind::Null | Kind::MinKey | Kind::MaxKey => 0,
            Kind::Bool => 1,
            Kind::Int => 4,
            Kind::Double | Kind::Date | Kind::Timestamp | Kind::Long => 8,
            Kind::ObjectId => 12,
            Kind::Decimal => 16,
            Kind::Document | Kind::Array | Kind::CodeWithScope => length(body),
            Kind::String | Kind::Code | Kind::Symbol => 4 + length(body),
            Kind::Binary => 5 + length(body),
            Kind::DbPointer => 16 + length(body),
            Kind::Regex => {
                let pattern = terminator(body)? + 1;
                pattern + terminator(&body[pattern..])? + 1
            }
        };
        let (raw, rest) = self.rest.split_at(name.len() + 2 + size);
        self.rest = rest;
        Some(Element { name, value: Value { kind, bytes: &body[..size] }, raw })
    }
}

#[inline]
fn terminator(bytes: &[u8]) -> Option<usize> {
    bytes.iter().position(|&byte| byte == 0)
}

impl<'a> Value<'a> {
    /// A document's or an array's elements. Any other value has none.
    #[inline]
    pub(crate) fn elements(self) -> Elements<'a> {
        Elements { rest: if self.is_container() { &self.bytes[4..self.bytes.len() - 1] } else { &[] } }
    }

    /// Passes over holes: see `Writer::leaving_holes`.
    #[inline]
    pub(crate) fn present_elements(self) -> impl Iterator<Item = Element<'a>> {
        self.elements().filter(|element| !element.value.is_missing())
    }

    /// Those that follow the first `bytes` of them.
    pub(crate) fn elements_after(self, bytes: usize) -> Elements<'a> {
        Elements { rest: &self.elements().rest[bytes..] }
    }

    pub(crate) fn fields(self) -> impl Iterator<Item = (&'a str, Value<'a>)> + Clone {
        self.elements().map(|element| (element.key(), element.value))
    }

    pub(crate) fn items(self) -> impl Iterator<Item = Value<'a>> + Clone {
        self.elements().map(|element| element.value)
    }

    /// An array's items, or else the value itself.
    pub(crate) fn items_or_self(self) -> impl Iterator<Item = Value<'a>> + Clone {
        let (array, single) = if self.is_array() { (self, None) } else { (Self::MISSING, Some(self)) };
        array.items().chain(single)
    }

    #[inline]
    pub(crate) fn get(self, name: impl AsRef<[u8]>) -> Self {
        // This is the hottest loop of all, so it pays once, at its end.
        let (name, mut elements, mut owed) = (name.as_ref(), self.elements(), 0);
        let found = loop {
            let Some(element) = elements.next_unpaid() else { break Self::MISSING };
            owed += element.work();
            if element.name == name {
                break element.value;
            }
        };
        work::charge(owed);
        found
    }

    pub(crate) fn item(self, index: usize) -> Self {
        self.items().nth(index).unwrap_or(Self::MISSING)
    }

    pub(crate) fn len(self) -> usize {
        self.elements().count()
    }

    pub(crate) fn is_empty(self) -> bool {
        self.elements().rest.is_empty()
    }

    pub(crate) fn first_key(self) -> Option<&'a str> {
        self.elements().next().map(|element| element.key())
    }

    /// Whether this is a document whose first name starts with `$`, which marks an operator.
    pub(crate) fn is_operator(self) -> bool {
        self.is_document() && self.bytes.get(5) == Some(&b'$')
    }

    pub(crate) fn may_nest(self) -> bool {
        self.is_container() || self.kind == Kind::CodeWithScope
    }

    /// Whether containers nest more than `levels` deep in this value, counting the value itself. The scope of JavaScript is
    /// one, as it is to `validate`.
    pub(crate) fn is_deeper_than(self, levels: usize) -> bool {
        let inner = if self.kind == Kind::CodeWithScope { self.code_and_scope().1 } else { self };
        // Each level takes at least seven bytes, so small values need no look.
        inner.is_container()
            && inner.bytes.len() >= 5 + 7 * levels
            && (levels == 0 || inner.items().any(|item| item.is_deeper_than(levels - 1)))
    }

    pub(crate) fn is_deeper_outside_scopes(self, levels: usize) -> bool {
        self.is_container()
            && self.bytes.len() >= 5 + 7 * levels
            && (levels == 0 || self.items().any(|item| item.is_deeper_outside_scopes(levels - 1)))
    }
}
