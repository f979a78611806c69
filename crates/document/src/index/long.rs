//! Keys that are too long to store whole. A store holds some of its keys in memory, and a client chooses how many there are.
//!
//! Invariant: a stored key compares with any bound of up to `WHOLE_BYTES_MAX` as the whole key does, and two are equal only if
//! the whole keys are. But those that share that much lie in no useful order, so an index that has one is `multikey`.

use std::borrow::Cow;

use aws_lc_rs::digest::{SHA256, digest};

use super::KeyRange;
use super::range::after;

/// Well above the key of any bound of a collection's ranges, and any key of a global index.
const WHOLE_BYTES_MAX: usize = 8 << 10;

pub(super) fn is_long(key: &[u8]) -> bool {
    key.len() > WHOLE_BYTES_MAX
}

/// A long key's start, and a hash of all of it that no client can make collide. Still none is a prefix of another.
pub fn stored_key(key: &[u8]) -> Cow<'_, [u8]> {
    if is_long(key) { [&key[..WHOLE_BYTES_MAX], digest(&SHA256, key).as_ref()].concat().into() } else { key.into() }
}

/// Sorted, disjoint ranges that hold the stored form of each key in these. With `are_points`, each of these is one whole key.
pub(super) fn stored_ranges(ranges: &[KeyRange], are_points: bool) -> Vec<KeyRange> {
    let widen = |KeyRange { start, end }: &KeyRange| {
        if are_points {
            return KeyRange::prefixed(stored_key(start).into());
        }
        let end = if is_long(end) { after(end[..WHOLE_BYTES_MAX].to_vec()) } else { end.clone() };
        KeyRange { start: start[..start.len().min(WHOLE_BYTES_MAX)].to_vec(), end }
    };
    let mut ranges: Vec<_> = ranges.iter().map(widen).collect();
    ranges.sort_unstable_by(|a, b| a.start.cmp(&b.start));
    ranges.dedup_by(|later, earlier| {
        let overlaps = later.start < earlier.end;
        if overlaps && later.end > earlier.end {
            earlier.end = std::mem::take(&mut later.end);
        }
        overlaps
    });
    ranges
}

impl KeyRange {
    pub(super) fn is_long(&self) -> bool {
        is_long(&self.start) || is_long(&self.end)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    #[test]
    fn keys_that_were_made_to_collide_in_a_fast_hash_are_stored_apart() {
        // Words that begin as xxh3's published secret does are only added up, so the rest of them can change places.
        let key = |first: u8, second: u8| {
            let mut key = vec![1; 2 * WHOLE_BYTES_MAX];
            key[WHOLE_BYTES_MAX..][..5].copy_from_slice(&[0xB8, 0xFE, 0x6C, 0x39, first]);
            key[WHOLE_BYTES_MAX + 64..][..5].copy_from_slice(&[0x7C, 0x01, 0x81, 0x2C, second]);
            key
        };
        assert_eq!(xxh3_128(&key(2, 3)), xxh3_128(&key(3, 2)));
        assert!(stored_key(&key(2, 3)) != stored_key(&key(3, 2)));
    }
}
