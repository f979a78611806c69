//! Telling whether two collections hold the same bytes, in whatever order they are read.

use std::fmt;

use bson::RawDocument;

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

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.sum)
    }
}
