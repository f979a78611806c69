//! Inputs that are BSON documents, back to back.

use bson::{Document, RawDocument};
use waybill_document::validate;

/// Up to the first that is not valid.
pub(crate) fn split(mut input: &[u8]) -> Vec<&RawDocument> {
    let next = || {
        let length = u32::from_le_bytes(*input.first_chunk()?) as usize;
        validate(input.split_off(..length)?).ok()
    };
    std::iter::from_fn(next).collect()
}

pub(crate) fn decode(input: &[u8]) -> Vec<Document> {
    split(input).into_iter().filter_map(|document| document.try_into().ok()).collect()
}

pub(crate) fn join<'a>(documents: impl IntoIterator<Item = &'a Document>) -> Vec<u8> {
    documents.into_iter().filter_map(|document| document.to_vec().ok()).flatten().collect()
}

/// An OP_MSG with this body.
pub(crate) fn frame(body: &[u8]) -> Vec<u8> {
    [[21 + body.len() as u32, 1, 0, 2013, 0].map(u32::to_le_bytes).as_flattened(), &[0], body].concat()
}
