//! Building documents by appending bytes. Callers see to it that names hold no zero byte.

use bson::RawDocumentBuf;

use super::{Kind, Value, ValueBuf};
use crate::work;

#[derive(Clone, Debug)]
pub(crate) struct Writer {
    bytes: Vec<u8>,
    leaves_holes: bool,
}

/// A container that has been opened and not yet closed.
#[must_use]
pub(crate) struct Open(usize);

impl Writer {
    pub(crate) fn new() -> Self {
        Self::with_capacity(128)
    }

    pub(crate) fn with_capacity(capacity: usize) -> Self {
        let mut bytes = Vec::with_capacity(capacity);
        bytes.extend_from_slice(&[0; 4]);
        Self { bytes, leaves_holes: false }
    }

    /// If `leaves_holes`, a missing value is written too, as a name with no type that keeps the field's place. That is not
    /// BSON: see `Value::without_holes`.
    pub(crate) fn leaving_holes(self, leaves_holes: bool) -> Self {
        Self { leaves_holes, ..self }
    }

    pub(crate) fn leaves_holes(&self) -> bool {
        self.leaves_holes
    }

    /// Appends a field, unless the value is missing.
    pub(crate) fn field(&mut self, name: impl AsRef<[u8]>, value: Value) {
        if !value.is_missing() || self.leaves_holes {
            self.header(value.kind, name.as_ref());
            self.raw(value.bytes);
        }
    }

    /// Appends whole elements taken from another container.
    pub(crate) fn raw(&mut self, elements: &[u8]) {
        work::charge_copy(elements.len());
        self.bytes.extend_from_slice(elements);
    }

    pub(crate) fn open(&mut self, name: impl AsRef<[u8]>, kind: Kind) -> Open {
        self.header(kind, name.as_ref());
        self.bytes.extend_from_slice(&[0; 4]);
        Open(self.bytes.len() - 4)
    }

    pub(crate) fn close(&mut self, Open(start): Open) {
        self.bytes.push(0);
        let size = (self.bytes.len() - start) as u32;
        self.bytes[start..start + 4].copy_from_slice(&size.to_le_bytes());
    }

    pub(crate) fn len(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn finish(mut self) -> RawDocumentBuf {
        self.close(Open(0));
        RawDocumentBuf::from_bytes(self.bytes).expect("a closed document has its length and terminator")
    }

    /// For a document that may be far smaller than the room made for it. Those who keep it count only its length.
    pub(crate) fn finish_tight(mut self) -> RawDocumentBuf {
        if self.bytes.capacity() > 2 * self.bytes.len() + 256 {
            self.bytes.shrink_to(self.bytes.len() + 1);
        }
        self.finish()
    }

    pub(crate) fn into_value(mut self, kind: Kind) -> ValueBuf {
        self.close(Open(0));
        ValueBuf::new(kind, &[&self.bytes])
    }

    fn header(&mut self, kind: Kind, name: &[u8]) {
        work::charge(32 + name.len() / 3);
        self.bytes.push(kind as u8);
        self.bytes.extend_from_slice(name);
        self.bytes.push(0);
    }
}

impl Value<'_> {
    /// A document of a writer that was `leaving_holes`, as BSON.
    pub(crate) fn without_holes(self) -> RawDocumentBuf {
        fn copy(container: Value, out: &mut Writer) {
            for element in container.present_elements() {
                if element.value.is_container() {
                    let open = out.open(element.name, element.value.kind);
                    copy(element.value, out);
                    out.close(open);
                } else {
                    out.raw(element.raw);
                }
            }
        }
        let mut out = Writer::with_capacity(self.bytes.len());
        copy(self, &mut out);
        out.finish()
    }
}

#[derive(Clone, Debug)]
pub(crate) struct ArrayWriter {
    writer: Writer,
    count: usize,
}

impl ArrayWriter {
    pub(crate) fn new() -> Self {
        Self { writer: Writer::new(), count: 0 }
    }

    /// An array cannot have a gap, so a missing item becomes null.
    pub(crate) fn push(&mut self, item: Value) {
        self.writer.field(IndexName::new(self.count), item.or_null());
        self.count += 1;
    }

    /// Appends an array's items. Those that come first and are rightly named are copied in one piece.
    pub(crate) fn extend(&mut self, array: Value) {
        let (mut elements, mut bytes) = (array.elements(), 0);
        if self.count == 0 {
            for element in elements.clone() {
                work::charge(8);
                if element.name != IndexName::new(self.count).as_ref() {
                    break;
                }
                (self.count, bytes) = (self.count + 1, bytes + element.raw.len());
            }
            self.writer.raw(&elements.rest()[..bytes]);
            elements = array.elements_after(bytes);
        }
        elements.for_each(|element| self.push(element.value));
    }

    pub(crate) fn size(&self) -> usize {
        self.writer.len()
    }

    pub(crate) fn finish(self) -> ValueBuf {
        self.writer.into_value(Kind::Array)
    }

    pub(crate) fn into_document(self) -> RawDocumentBuf {
        self.writer.finish()
    }
}

/// An array index in decimal, which is the name of its element.
pub(crate) struct IndexName {
    digits: [u8; 20],
    start: usize,
}

impl IndexName {
    pub(crate) fn new(mut index: usize) -> Self {
        let mut name = Self { digits: [0; 20], start: 20 };
        loop {
            name.start -= 1;
            name.digits[name.start] = b'0' + (index % 10) as u8;
            index /= 10;
            if index == 0 {
                return name;
            }
        }
    }
}

impl AsRef<[u8]> for IndexName {
    fn as_ref(&self) -> &[u8] {
        &self.digits[self.start..]
    }
}
