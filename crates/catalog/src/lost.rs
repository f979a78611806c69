//! Which keys of a collection went with a group that was lost.

use bson::{RawDocument, RawDocumentBuf, cstr};
use waybill_document::{KeyPattern, Result};
use waybill_protocol::{CollectionId, GroupId, KeySpan};

use crate::Layout;
use crate::fields::number;
use crate::layout::place_of;

/// It keeps its own shard key, since the collection may be sharded later.
#[derive(Clone, Debug)]
pub struct LostRanges {
    group: GroupId,
    layout: Layout,
    key: Option<KeyPattern>,
    starts: Vec<Vec<u8>>,
}

impl LostRanges {
    pub const RECORD_PREFIX: &str = "lost.";

    /// Of the catalog's record of what this loss of the group took of the collection.
    pub fn record_id(group: GroupId, loss: u32, collection: CollectionId) -> String {
        format!("{}{}.{loss}.{}", Self::RECORD_PREFIX, crate::GroupEntry::name_of(group), collection.0)
    }

    /// Absent if the group owns nothing in that layout.
    pub fn of(layout: &Layout, group: GroupId) -> Result<Option<Self>> {
        let mut layout = layout.clone();
        layout.ranges.dedup_by_key(|range| range.group == group);
        layout.groups().contains(&group).then(|| Self::new(layout, group)).transpose()
    }

    /// As `of`, for the group's ranges that start among `keys`, which are in order.
    pub fn among(layout: &Layout, group: GroupId, keys: &[KeySpan]) -> Result<Option<Self>> {
        let mut lost = layout.clone();
        for (range, start) in lost.ranges.iter_mut().zip(layout.encoded_starts()?) {
            if !keys[..keys.partition_point(|span| span.start <= start)].last().is_some_and(|it| it.contains(&start)) {
                // The record tells only whether a range is the group's, so any other owner will do.
                range.group = GroupId(group.0 ^ 1);
            }
        }
        Self::of(&lost, group)
    }

    fn new(layout: Layout, group: GroupId) -> Result<Self> {
        let key = layout.pattern()?;
        let starts = key.as_ref().map(|key| layout.starts(key)).transpose()?.unwrap_or_default();
        Ok(Self { group, layout, key, starts })
    }

    /// A document with no valid key is placed as it is in a backup.
    pub fn contain(&self, document: &RawDocument) -> bool {
        let key = self.key.as_ref().map(|key| key.placing_key(document));
        self.layout.ranges[key.map_or(0, |key| place_of(&self.starts, &key))].group == self.group
    }

    pub fn to_document(&self) -> RawDocumentBuf {
        let mut document = self.layout.to_document();
        document.append(cstr!("lost"), i64::from(self.group.0));
        document
    }

    pub fn from_document(document: &RawDocument) -> Result<Self> {
        Self::new(Layout::from_document(document)?, GroupId(number(document, "lost")?))
    }
}

#[cfg(test)]
mod tests {
    use bson::{RawBson, rawdoc};

    use super::*;
    use crate::Range;
    use crate::fields::shared;

    #[test]
    fn only_the_lost_groups_keys_are_contained() {
        let range = |min: RawBson, group| Range { min: shared(&rawdoc! {"a.b": min}), group: GroupId(group) };
        let later = [(10, 1), (20, 1), (30, 2), (40, 0), (50, 1)].map(|(min, group)| range(min.into(), group));
        let layout = Layout {
            shard_key: Some(shared(&rawdoc! {"a.b": 1})),
            earlier_key_lengths: Vec::new(),
            ranges: [range(RawBson::MinKey, 0)].into_iter().chain(later).collect(),
            receipt_groups: vec![GroupId(0)],
        };
        let stored = LostRanges::of(&layout, GroupId(1)).unwrap().unwrap().to_document();
        let lost = LostRanges::from_document(&stored).unwrap();
        let contained = (0..60).filter(|&key| lost.contain(&rawdoc! {"a": {"b": key}}));
        assert!(contained.eq((10..30).chain(50..60)));
        assert!(LostRanges::of(&layout, GroupId(3)).unwrap().is_none());
        assert!(LostRanges::of(&Layout::unsharded(GroupId(1)), GroupId(1)).unwrap().unwrap().contain(&rawdoc! {}));
    }
}
