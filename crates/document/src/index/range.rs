//! Ranges of encoded keys. A bound never falls inside a key, so a range that holds a key also holds it with anything
//! appended.

use serde::{Deserialize, Serialize};

use crate::key;

/// The keys from `start` up to but excluding `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
}

impl KeyRange {
    pub fn full() -> Self {
        Self { start: Vec::new(), end: vec![0xFF] }
    }

    /// Every key that starts with these bytes.
    pub fn prefixed(prefix: Vec<u8>) -> Self {
        Self { end: after(prefix.clone()), start: prefix }
    }

    /// Whether it is what `prefixed` makes of its start.
    pub fn is_one_prefix(&self) -> bool {
        match (self.start.split_last(), self.end.split_last()) {
            (Some((&last @ ..=0xFE, start)), Some((&next, end))) => next == last + 1 && start == end,
            _ => self.end == after(self.start.clone()),
        }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.start.as_slice() <= key && key < self.end.as_slice()
    }

    /// Absent if it would be empty.
    pub fn intersection(&self, other: &Self) -> Option<Self> {
        let (start, end) = ((&self.start).max(&other.start), (&self.end).min(&other.end));
        (start < end).then(|| Self { start: start.clone(), end: end.clone() })
    }

    /// The range that holds the same keys once they are inverted. Read as fractions in base 256, inverting takes x to
    /// 1 - x.
    pub(super) fn inverted(&self) -> Self {
        let complement = |bound: &[u8]| {
            let mut bound = bound.to_vec();
            key::invert(&mut bound);
            after(bound)
        };
        Self { start: complement(&self.end), end: complement(&self.start) }
    }
}

/// The least bound with no key between it and `key`. Without its final zeros, a range that ends there and holds
/// nothing also looks empty.
pub(super) fn before(mut key: Vec<u8>) -> Vec<u8> {
    while key.pop_if(|last| *last == 0).is_some() {}
    key
}

/// The least bound above everything that starts with `prefix`.
pub(super) fn after(mut prefix: Vec<u8>) -> Vec<u8> {
    while let Some(last) = prefix.pop() {
        if last != 0xFF {
            prefix.push(last + 1);
            return prefix;
        }
    }
    vec![0xFF]
}
