//! This group's share of the cluster's location hints: in which group a document with some indexed value was last seen.
//!
//! They are guesses, and no answer rests on one; see the router's `read/lookup.rs`. So they are never logged, a new
//! primary starts with none, and the table is a fixed size that forgets those used longest ago.

use waybill_protocol::{GroupId, LocationHint, LocationHintKey};

pub(crate) struct LocationHints {
    /// Empty until the first location hint, which a small cluster never sends.
    buckets: Vec<Bucket>,
    buckets_max: usize,
}

/// Newest first. A slot is some bits of the key, and then the group's number plus one; or 0.
type Bucket = [u32; 8];

const GROUP_BITS: u32 = 12;
const GROUP_MASK: u32 = (1 << GROUP_BITS) - 1;

impl LocationHints {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self { buckets: Vec::new(), buckets_max: (bytes_max / size_of::<Bucket>()).max(1) }
    }

    pub(crate) fn note(&mut self, hint: LocationHint) {
        let LocationHint { key, group } = hint;
        if group.0 >= GROUP_MASK {
            return;
        }
        if self.buckets.is_empty() {
            self.buckets = vec![Bucket::default(); self.buckets_max];
        }
        let (bucket, tag) = self.bucket_and_tag(key).expect("there is a bucket");
        let place = place_of(bucket, tag).unwrap_or(bucket.len() - 1);
        bucket[place] = tag | (group.0 + 1);
        bucket[..=place].rotate_right(1);
    }

    pub(crate) fn whereabouts(&mut self, key: LocationHintKey) -> Option<GroupId> {
        let (bucket, tag) = self.bucket_and_tag(key)?;
        let place = place_of(bucket, tag)?;
        bucket[..=place].rotate_right(1);
        Some(GroupId((bucket[0] & GROUP_MASK) - 1))
    }

    fn bucket_and_tag(&mut self, key: LocationHintKey) -> Option<(&mut Bucket, u32)> {
        let bucket = self.buckets.get_mut((key.0 >> 32) as usize % self.buckets_max)?;
        Some((bucket, key.0 as u32 & !GROUP_MASK))
    }
}

fn place_of(bucket: &Bucket, tag: u32) -> Option<usize> {
    bucket.iter().position(|&slot| slot != 0 && slot & !GROUP_MASK == tag)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_table_forgets_what_was_used_longest_ago() {
        let key = |number: u64| LocationHintKey(number << GROUP_BITS);
        let mut location_hints = LocationHints::new(0);
        assert_eq!(location_hints.whereabouts(key(0)), None);
        (0..8).for_each(|number| location_hints.note(LocationHint { key: key(number), group: GroupId(number as u32) }));
        assert_eq!(location_hints.whereabouts(key(0)), Some(GroupId(0)));
        location_hints.note(LocationHint { key: key(2), group: GroupId(299) });
        location_hints.note(LocationHint { key: key(8), group: GroupId(8) });
        let found = [0, 1, 2, 3, 8].map(|number| location_hints.whereabouts(key(number)).map(|group| group.0));
        assert_eq!(found, [Some(0), None, Some(299), Some(3), Some(8)]);
    }
}
