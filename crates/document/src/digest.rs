//! Telling whether two collections hold the same bytes, in whatever order they are read, or two documents the same fields.

use std::fmt;

use bson::RawDocument;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::value::Value;
use crate::work;

/// Hashed for each unit of work, which is about a nanosecond.
const BYTES_PER_WORK: usize = 16;

/// It detects accidents, and not forgery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    pub documents: u64,
    sum: u128,
}

impl Digest {
    /// `sum` is as it was displayed.
    pub fn parse(documents: u64, sum: &str) -> Option<Self> {
        Some(Self { documents, sum: u128::from_str_radix(sum, 16).ok()? })
    }

    pub fn add(&mut self, document: &RawDocument) {
        self.merge(Self { documents: 1, sum: xxhash_rust::xxh3::xxh3_128(document.as_bytes()) });
    }

    pub fn merge(&mut self, other: Self) {
        *self = Self { documents: self.documents + other.documents, sum: self.sum.wrapping_add(other.sum) };
    }
}

/// The same for any order of the fields, at any depth, since Go writes a map's in another each time. An array's items keep their order.
pub fn unordered_hash(document: &RawDocument, seed: u64) -> u64 {
    work::charge(document.as_bytes().len() / BYTES_PER_WORK);
    xxh3_64_with_seed(&sum_of_elements(document.into()).to_le_bytes(), seed)
}

/// An item's name is its place.
fn sum_of_elements(container: Value<'_>) -> u64 {
    let hashes = container.elements().map(|element| match element.value.is_container() {
        true => xxh3_64(
            [xxh3_64(&element.raw[..=element.name.len()]), sum_of_elements(element.value)]
                .map(u64::to_le_bytes)
                .as_flattened(),
        ),
        false => xxh3_64(element.raw),
    });
    hashes.fold(0, u64::wrapping_add)
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.sum)
    }
}
