//! BSON written in place. The `bson` crate's builders allocate once for every nested document.

use std::io::Write;

use bson::RawDocument;
use bson::spec::{BinarySubtype, ElementType};

/// Appends fields to a document or array that is open at the end of a buffer.
pub struct Writer<'a>(&'a mut Vec<u8>);

/// Appends whole documents one after another, as in an OP_MSG document sequence.
pub struct Sequence<'a>(pub &'a mut Vec<u8>);

/// A field's name, or a position in an array.
pub trait Key {
    fn write(self, buffer: &mut Vec<u8>);
}

impl Key for &str {
    fn write(self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(self.as_bytes());
    }
}

impl Key for usize {
    fn write(self, buffer: &mut Vec<u8>) {
        if self >= 10 {
            (self / 10).write(buffer);
        }
        buffer.push(b'0' + (self % 10) as u8);
    }
}

impl Sequence<'_> {
    pub fn push(&mut self, fields: impl FnOnce(&mut Writer)) {
        length_prefixed(self.0, |buffer| {
            fields(&mut Writer(buffer));
            buffer.push(0);
        });
    }
}

/// Writes `content` after a 32-bit length that counts itself.
pub(crate) fn length_prefixed(buffer: &mut Vec<u8>, content: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; 4]);
    content(buffer);
    let length = (buffer.len() - start) as u32;
    buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

impl Writer<'_> {
    fn element(&mut self, kind: ElementType, key: impl Key, value: &[u8]) -> &mut Self {
        self.0.push(kind as u8);
        key.write(self.0);
        self.0.push(0);
        self.0.extend_from_slice(value);
        self
    }

    pub fn bool(&mut self, key: impl Key, value: bool) -> &mut Self {
        self.element(ElementType::Boolean, key, &[u8::from(value)])
    }

    pub fn int(&mut self, key: impl Key, value: i32) -> &mut Self {
        self.element(ElementType::Int32, key, &value.to_le_bytes())
    }

    pub fn long(&mut self, key: impl Key, value: i64) -> &mut Self {
        self.element(ElementType::Int64, key, &value.to_le_bytes())
    }

    pub fn date(&mut self, key: impl Key, unix_ms: u64) -> &mut Self {
        self.element(ElementType::DateTime, key, &unix_ms.to_le_bytes())
    }

    pub(crate) fn timestamp(&mut self, key: impl Key, value: u64) -> &mut Self {
        self.element(ElementType::Timestamp, key, &value.to_le_bytes())
    }

    pub(crate) fn uuid(&mut self, key: impl Key, value: [u8; 16]) -> &mut Self {
        self.element(ElementType::Binary, key, &16u32.to_le_bytes());
        self.0.push(BinarySubtype::Uuid.into());
        self.0.extend_from_slice(&value);
        self
    }

    pub fn str(&mut self, key: impl Key, value: &str) -> &mut Self {
        self.text(key, |buffer| buffer.extend_from_slice(value.as_bytes()))
    }

    pub fn formatted(&mut self, key: impl Key, value: std::fmt::Arguments) -> &mut Self {
        self.text(key, |buffer| buffer.write_fmt(value).expect("a Vec accepts every write"))
    }

    /// A string whose bytes, which must be UTF-8, are appended by `content`.
    pub fn text(&mut self, key: impl Key, content: impl FnOnce(&mut Vec<u8>)) -> &mut Self {
        self.element(ElementType::String, key, &[0; 4]);
        let start = self.0.len();
        content(self.0);
        self.0.push(0);
        let length = (self.0.len() - start) as u32;
        self.0[start - 4..start].copy_from_slice(&length.to_le_bytes());
        self
    }

    pub fn raw(&mut self, key: impl Key, value: &RawDocument) -> &mut Self {
        self.element(ElementType::EmbeddedDocument, key, value.as_bytes())
    }

    pub fn document(&mut self, key: impl Key, fields: impl FnOnce(&mut Writer)) -> &mut Self {
        self.element(ElementType::EmbeddedDocument, key, &[]);
        Sequence(self.0).push(fields);
        self
    }

    pub fn array(&mut self, key: impl Key, elements: impl FnOnce(&mut Writer)) -> &mut Self {
        self.element(ElementType::Array, key, &[]);
        Sequence(self.0).push(elements);
        self
    }

    /// Copies in every field of `document`.
    pub fn fields_of(&mut self, document: &RawDocument) -> &mut Self {
        let bytes = document.as_bytes();
        self.0.extend_from_slice(&bytes[4..bytes.len() - 1]);
        self
    }
}

#[cfg(test)]
mod tests {
    use bson::{DateTime, Timestamp, rawdoc};

    use super::*;

    #[test]
    fn writes_the_same_bytes_as_the_bson_crate() {
        let mut buffer = Vec::new();
        Sequence(&mut buffer).push(|w| {
            w.str("s", "é").long("l", -2).date("d", 5).timestamp("t", 3 << 32 | 4).fields_of(&rawdoc! {"b": true});
            w.array("a", |w| (0..12).for_each(|i| _ = w.int(i, i as i32))).document("e", |_| {});
        });
        let expected = rawdoc! {
            "s": "é", "l": -2i64, "d": DateTime::from_millis(5), "t": Timestamp { time: 3, increment: 4 }, "b": true,
            "a": [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11], "e": {},
        };
        assert_eq!(buffer, expected.as_bytes());
    }
}
