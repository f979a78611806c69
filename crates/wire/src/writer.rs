//! Writes a reply's BSON straight into its frame. `RawDocumentBuf` would take a buffer for each nested document, and
//! copy every result once for each level that it is nested in.

use bson::spec::ElementType;
use bson::{RawArray, RawDocument};
use waybill_protocol::Timestamp;

/// Appends fields to an open document.
pub(crate) struct Writer {
    bytes: Vec<u8>,
    /// Where the outermost document starts.
    start: usize,
}

/// A field's name, or an element's place in an array.
pub(crate) trait Name {
    fn write(self, bytes: &mut Vec<u8>);
}

impl Name for &'static str {
    fn write(self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(self.as_bytes());
    }
}

impl Name for usize {
    fn write(self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(itoa::Buffer::new().format(self).as_bytes());
    }
}

impl Writer {
    /// Opens a document at the end of `bytes`.
    pub(crate) fn open(mut bytes: Vec<u8>) -> Self {
        let start = bytes.len();
        bytes.extend_from_slice(&[0; 4]);
        Self { bytes, start }
    }

    pub(crate) fn close(mut self) -> Vec<u8> {
        self.end(self.start);
        self.bytes
    }

    /// Drops every field written so far.
    pub(crate) fn clear(&mut self) {
        self.bytes.truncate(self.start + 4);
    }

    pub(crate) fn bytes_written(&self) -> usize {
        self.bytes.len() - self.start
    }

    /// Makes room for `additional` bytes, and for the fields that end every reply.
    pub(crate) fn reserve(&mut self, additional: usize) {
        self.bytes.reserve(additional + 384);
    }

    pub(crate) fn written_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn int(&mut self, name: impl Name, value: i32) -> &mut Self {
        self.element(ElementType::Int32, name, &value.to_le_bytes())
    }

    pub(crate) fn long(&mut self, name: impl Name, value: i64) -> &mut Self {
        self.element(ElementType::Int64, name, &value.to_le_bytes())
    }

    /// In the narrower integer type if it fits, as MongoDB gives counts.
    pub(crate) fn count(&mut self, name: impl Name, value: u64) -> &mut Self {
        match i32::try_from(value) {
            Ok(value) => self.int(name, value),
            Err(_) => self.long(name, value.try_into().unwrap_or(i64::MAX)),
        }
    }

    pub(crate) fn double(&mut self, name: impl Name, value: f64) -> &mut Self {
        self.element(ElementType::Double, name, &value.to_le_bytes())
    }

    pub(crate) fn boolean(&mut self, name: impl Name, value: bool) -> &mut Self {
        self.element(ElementType::Boolean, name, &[value.into()])
    }

    pub(crate) fn null(&mut self, name: impl Name) -> &mut Self {
        self.element(ElementType::Null, name, &[])
    }

    pub(crate) fn timestamp(&mut self, name: impl Name, value: Timestamp) -> &mut Self {
        self.element(ElementType::Timestamp, name, &value.0.to_le_bytes())
    }

    pub(crate) fn string(&mut self, name: impl Name, value: &str) -> &mut Self {
        self.element(ElementType::String, name, &(value.len() as i32 + 1).to_le_bytes());
        self.bytes.extend_from_slice(value.as_bytes());
        self.bytes.push(0);
        self
    }

    pub(crate) fn binary(&mut self, name: impl Name, value: &[u8]) -> &mut Self {
        self.element(ElementType::Binary, name, &(value.len() as i32).to_le_bytes());
        self.bytes.push(0);
        self.bytes.extend_from_slice(value);
        self
    }

    /// Copies a whole, valid document.
    pub(crate) fn document(&mut self, name: impl Name, document: &[u8]) -> &mut Self {
        self.element(ElementType::EmbeddedDocument, name, document)
    }

    pub(crate) fn whole_array(&mut self, name: impl Name, array: &RawArray) -> &mut Self {
        self.element(ElementType::Array, name, array.as_bytes())
    }

    /// Copies each of a document's fields into the open one.
    pub(crate) fn fields(&mut self, document: &RawDocument) -> &mut Self {
        let bytes = document.as_bytes();
        self.bytes.extend_from_slice(&bytes[4..bytes.len() - 1]);
        self
    }

    pub(crate) fn object(&mut self, name: impl Name, fill: impl FnOnce(&mut Self)) -> &mut Self {
        self.nested(ElementType::EmbeddedDocument, name, fill)
    }

    /// Calls `write` with each item and the name that it must give to that item's element.
    pub(crate) fn array<T>(
        &mut self,
        name: impl Name,
        items: impl IntoIterator<Item = T>,
        write: impl Fn(&mut Self, usize, T) -> &mut Self,
    ) -> &mut Self {
        self.nested(ElementType::Array, name, |array| {
            for (place, item) in items.into_iter().enumerate() {
                write(array, place, item);
            }
        })
    }

    fn nested(&mut self, kind: ElementType, name: impl Name, fill: impl FnOnce(&mut Self)) -> &mut Self {
        self.element(kind, name, &[0; 4]);
        let start = self.bytes.len() - 4;
        fill(self);
        self.end(start);
        self
    }

    fn end(&mut self, start: usize) {
        self.bytes.push(0);
        let length = (self.bytes.len() - start) as i32;
        self.bytes[start..start + 4].copy_from_slice(&length.to_le_bytes());
    }

    fn element(&mut self, kind: ElementType, name: impl Name, value: &[u8]) -> &mut Self {
        self.bytes.push(kind as u8);
        name.write(&mut self.bytes);
        self.bytes.push(0);
        self.bytes.extend_from_slice(value);
        self
    }
}
