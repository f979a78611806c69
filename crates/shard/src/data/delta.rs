//! One version of a document, written as a change to the version before.
//!
//! Most updates touch a few bytes of a few kilobytes. A delta is what gets logged, sent, and stored three times over.

use std::ops::Range;

use bson::spec::ElementType;
use smallvec::SmallVec;
use waybill_protocol::encode;
use waybill_storage::{Piece, Pieces};

/// How many removed fields in a row are skipped in search of the next that was kept.
const LOOKAHEAD: usize = 8;

pub(crate) fn diff(old: &[u8], new: &[u8]) -> Vec<u8> {
    let mut differ = Differ { old, new, pieces: SmallVec::new(), emitted: 0 };
    differ.document(0..old.len(), 0..new.len());
    differ.emit_new_until(new.len());
    encode(&differ.pieces)
}

/// Finds fields that are unchanged. Everything between them is taken from the new version, so a poor match costs
/// space and never correctness.
struct Differ<'a> {
    old: &'a [u8],
    new: &'a [u8],
    pieces: Pieces<'a>,
    /// How much of the new version the pieces make up.
    emitted: usize,
}

struct Field {
    start: usize,
    value: Range<usize>,
    nested: bool,
}

impl Differ<'_> {
    fn document(&mut self, old: Range<usize>, new: Range<usize>) {
        let (old_bytes, new_bytes) = (self.old, self.new);
        let old_fields: SmallVec<[Field; 32]> = fields(old_bytes, old).collect();
        let mut unmatched = &old_fields[..];
        for field in fields(new_bytes, new) {
            let type_and_name = &new_bytes[field.start..field.value.start];
            let same_field = |old: &Field| old_bytes[old.start..old.value.start] == *type_and_name;
            let Some(at) = unmatched.iter().take(LOOKAHEAD).position(same_field) else { continue };
            let old = &unmatched[at];
            unmatched = &unmatched[at + 1..];
            if old_bytes[old.value.clone()] == new_bytes[field.value.clone()] {
                self.keep(old.start, field.start..field.value.end);
            } else if field.nested {
                self.document(old.value.clone(), field.value);
            }
        }
    }

    fn keep(&mut self, old_start: usize, new: Range<usize>) {
        self.emit_new_until(new.start);
        match self.pieces.last_mut() {
            Some(Piece::Old(start, length)) if *start + *length == old_start => *length += new.len(),
            _ => self.pieces.push(Piece::Old(old_start, new.len())),
        }
        self.emitted = new.end;
    }

    fn emit_new_until(&mut self, end: usize) {
        if self.emitted < end {
            self.pieces.push(Piece::New(&self.new[self.emitted..end]));
        }
    }
}

fn fields(bytes: &[u8], document: Range<usize>) -> impl Iterator<Item = Field> {
    let mut next = document.start + size_of::<i32>();
    waybill_document::trusted(&bytes[document]).iter_elements().map_while(Result::ok).map(move |element| {
        let start = next;
        let value_start = start + 1 + element.key().len() + 1;
        next = value_start + element.size();
        let nested = matches!(element.element_type(), ElementType::EmbeddedDocument | ElementType::Array);
        Field { start, value: value_start..next, nested }
    })
}

#[cfg(test)]
mod tests {
    use bson::{Bson, Document, RawDocumentBuf, rawdoc};
    use proptest::prelude::*;
    use waybill_storage::apply_delta;

    use super::*;

    fn document() -> impl Strategy<Value = Vec<u8>> {
        let fields = |value| prop::collection::vec(("[a-d]", value), 0..6).prop_map(Document::from_iter);
        let leaf = prop_oneof![(0..3).prop_map(Bson::Int32), "x{0,2}".prop_map(Bson::String), Just(Bson::Null)];
        let value = leaf.prop_recursive(3, 20, 4, move |inner| {
            prop_oneof![prop::collection::vec(inner.clone(), 0..4).prop_map(Bson::Array), fields(inner).prop_map_into()]
        });
        fields(value.boxed()).prop_map(|document| RawDocumentBuf::try_from(&document).unwrap().into_bytes())
    }

    proptest! {
        #[test]
        fn a_delta_rebuilds_the_new_version(old in document(), new in document()) {
            prop_assert_eq!(apply_delta(&old, &diff(&old, &new)), Some(new));
        }
    }

    #[test]
    fn a_delta_leaves_out_what_did_not_change() {
        let text = "manifest ".repeat(300);
        let old = rawdoc! { "status": "new", "text": text.as_str(), "scans": [text.as_str()] };
        let new = rawdoc! { "status": "in transit", "text": text.as_str(), "scans": [text.as_str(), "oslo"] };
        assert!(diff(old.as_bytes(), new.as_bytes()).len() < 80);
    }
}
