//! Bytes that lie within their owner if they are few.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Serialize, Serializer};

/// A document's key fits if its `_id` is a number, an `ObjectId` or a UUID.
const INLINE_BYTES_MAX: usize = 30;

/// A short value is cloned, hashed and compared without touching memory that another thread has written. It behaves as its slice does.
#[derive(Clone)]
pub(crate) enum ShortBytes {
    Inline(u8, [u8; INLINE_BYTES_MAX]),
    Shared(Arc<[u8]>),
}

impl ShortBytes {
    pub(crate) fn concat(parts: &[&[u8]]) -> Self {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        if length > INLINE_BYTES_MAX {
            return Self::Shared(if let [whole] = parts { (*whole).into() } else { parts.concat().into() });
        }
        let (mut bytes, mut filled) = ([0; INLINE_BYTES_MAX], 0);
        for part in parts {
            bytes[filled..filled + part.len()].copy_from_slice(part);
            filled += part.len();
        }
        Self::Inline(length as u8, bytes)
    }
}

impl Deref for ShortBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline(length, bytes) => &bytes[..usize::from(*length)],
            Self::Shared(bytes) => bytes,
        }
    }
}

impl PartialEq for ShortBytes {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            // What follows the length is all zeros.
            (Self::Inline(length, bytes), Self::Inline(other_length, other)) => {
                length == other_length && bytes == other
            }
            _ => **self == **other,
        }
    }
}

impl Eq for ShortBytes {}

impl PartialOrd for ShortBytes {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for ShortBytes {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}

impl Hash for ShortBytes {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state)
    }
}

impl fmt::Debug for ShortBytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Bytes::copy_from_slice(self).fmt(f)
    }
}

impl Serialize for ShortBytes {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_bytes(self)
    }
}

#[test]
fn it_compares_as_its_bytes_do_on_either_side_of_the_limit() {
    let lengths = [0, 1, INLINE_BYTES_MAX - 1, INLINE_BYTES_MAX, INLINE_BYTES_MAX + 1, 100];
    let samples = Vec::from_iter(lengths.into_iter().flat_map(|length| [vec![0; length], vec![7; length]]));
    for (one, other) in samples.iter().flat_map(|one| samples.iter().map(move |other| (one, other))) {
        let (head, tail) = one.split_at(one.len() / 2);
        let (short, other_short) = (ShortBytes::concat(&[head, tail]), ShortBytes::concat(&[other]));
        assert_eq!((&*short, short == other_short, short.cmp(&other_short)), (&one[..], one == other, one.cmp(other)));
    }
}
