//! Values of a shard key that are too large or too busy. No split can divide one, so its range is called *jumbo*.
//!
//! The balancer stores what it finds in the collection's entry, so that any router can report it.
//!
//! Invariant: a finding counts only under the shard key that it was made for. Refining a key adds fields to it, so the
//! number of fields tells, and every finding lapses at that moment without another write.

use bson::{RawBsonRef, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Result, trusted};
use waybill_protocol::{Document, GroupId, KeySpan};

use crate::fields::{number, owned, shared};
use crate::layout::place_of;
use crate::{CollectionEntry, Layout, Moves};

/// A group that has too much of a collection, and no range whose move would help, since one key is never divided.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Jumbo {
    pub group: GroupId,
    /// The group held this much then.
    pub bytes: u64,
    /// The shift's, which no cut was under.
    pub bytes_max: u64,
    /// Its heaviest shard key is absent if that is too long to store.
    pub key: Option<Document>,
    /// The shard key had this many fields then.
    pub key_fields: usize,
}

/// One value of a shard key, as a range's bound would give it, that is too much by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeavyKey {
    pub key: Document,
    pub reason: JumboReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JumboReason {
    /// The value has more data than a range should.
    Large,
    /// The value has most of the traffic that makes its group busy.
    Busy,
    /// The value gives its group more than its share of the collection.
    Uneven,
}

/// All that has been found of one value, and where that value is now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JumboRange {
    pub group: GroupId,
    /// The value, and the place of its range in the layout. It is absent if the value is too long to store.
    pub key: Option<(Document, usize)>,
    pub reasons: Vec<JumboReason>,
    /// Whether a longer shard key would divide it.
    pub is_refinable: bool,
}

impl Jumbo {
    /// Whether another search would find nothing either. `lead` is how far the group is ahead of the emptiest.
    pub fn still_holds(&self, bytes: u64, lead: u64) -> bool {
        bytes.abs_diff(self.bytes) <= self.bytes / 16 && lead * 3 / 4 <= self.bytes_max
    }

    pub(crate) fn to_document(&self) -> RawDocumentBuf {
        let mut document = rawdoc! {
            "group": i64::from(self.group.0),
            "bytes": self.bytes as i64,
            "bytesMax": self.bytes_max as i64,
            "keyFields": self.key_fields as i64,
        };
        self.key.iter().for_each(|key| document.append(cstr!("key"), owned(key)));
        document
    }

    pub(crate) fn from_value(value: RawBsonRef) -> Option<Self> {
        let document = value.as_document()?;
        Some(Self {
            group: GroupId(number(document, "group").ok()?),
            bytes: number(document, "bytes").ok()?,
            bytes_max: number(document, "bytesMax").ok()?,
            key: document.get_document("key").ok().map(shared),
            key_fields: number(document, "keyFields").unwrap_or(0),
        })
    }
}

impl HeavyKey {
    pub(crate) fn to_document(&self) -> RawDocumentBuf {
        rawdoc! { "key": owned(&self.key), "reason": self.reason.name() }
    }

    pub(crate) fn from_value(value: RawBsonRef) -> Option<Self> {
        let document = value.as_document()?;
        let name = document.get_str("reason").ok()?;
        let reason = [JumboReason::Large, JumboReason::Busy].into_iter().find(|reason| reason.name() == name)?;
        Some(Self { key: shared(document.get_document("key").ok()?), reason })
    }
}

impl JumboReason {
    pub fn name(self) -> &'static str {
        match self {
            Self::Large => "large",
            Self::Busy => "busy",
            Self::Uneven => "uneven",
        }
    }
}

impl Layout {
    /// How many fields the shard key has.
    pub fn key_fields(&self) -> usize {
        self.shard_key.as_ref().map_or(0, fields_of)
    }

    /// Whether many documents can have one value of the shard key.
    pub fn is_refinable(&self) -> bool {
        self.pattern().is_ok_and(|key| key.is_some_and(|key| key.paths().all(|path| path != "_id")))
    }

    /// The group that owns this value of the shard key, and the span of keys that has no other value.
    pub fn locate_value(&self, value: &Document) -> Result<(GroupId, KeySpan)> {
        let start = self.required_pattern()?.encode_bound(trusted(value))?;
        // No value's encoding begins with another's, so the span ends at the first key that does not begin with this one.
        let end = start.iter().rposition(|&byte| byte < u8::MAX).map(|at| [&start[..at], &[start[at] + 1]].concat());
        let keys = KeySpan { start: start.into(), end: end.map(Into::into) };
        Ok((self.ranges[self.place_of_value(value)?].group, keys))
    }

    fn place_of_value(&self, value: &Document) -> Result<usize> {
        let key = self.required_pattern()?;
        Ok(place_of(&self.starts(&key)?, &key.encode_bound(trusted(value))?))
    }
}

impl CollectionEntry {
    /// The groups that the balancer has given up on, under the present shard key.
    pub fn jumbos(&self) -> impl Iterator<Item = &Jumbo> {
        self.moves.jumbos.iter().filter(|jumbo| jumbo.key_fields == self.layout.key_fields())
    }

    /// Those of the present shard key.
    pub fn heavy_keys(&self) -> impl Iterator<Item = &HeavyKey> {
        self.moves.heavy_keys.iter().filter(|heavy| fields_of(&heavy.key) == self.layout.key_fields())
    }

    pub fn with_jumbos(&self, jumbos: Vec<Jumbo>) -> Self {
        Self { moves: Moves { jumbos, ..self.moves.clone() }, ..self.revised() }
    }

    pub fn with_heavy_keys(&self, heavy_keys: Vec<HeavyKey>) -> Self {
        assert!(heavy_keys.iter().all(|it| it.reason != JumboReason::Uneven), "only a group can be uneven");
        Self { moves: Moves { heavy_keys, ..self.moves.clone() }, ..self.revised() }
    }

    /// Each value comes once, with all its reasons.
    pub fn jumbo_ranges(&self) -> Result<Vec<JumboRange>> {
        let heavy = self.heavy_keys().map(|heavy| (Ok(&heavy.key), heavy.reason));
        let uneven = self.jumbos().map(|jumbo| (jumbo.key.as_ref().ok_or(jumbo.group), JumboReason::Uneven));
        let mut ranges = Vec::<JumboRange>::new();
        for (value, reason) in heavy.chain(uneven) {
            let (group, key) = match value {
                Ok(value) => {
                    let place = self.layout.place_of_value(value)?;
                    (self.layout.ranges[place].group, Some((value.clone(), place)))
                }
                Err(group) => (group, None),
            };
            match ranges.iter_mut().find(|range| range.group == group && range.key == key) {
                Some(range) => range.reasons.push(reason),
                None => {
                    let is_refinable = self.layout.is_refinable();
                    ranges.push(JumboRange { group, key, reasons: vec![reason], is_refinable });
                }
            }
        }
        Ok(ranges)
    }
}

fn fields_of(key: &Document) -> usize {
    trusted(key).iter().count()
}

#[cfg(test)]
mod tests {
    use waybill_protocol::CollectionId;

    use super::*;

    fn sharded_by(key: RawDocumentBuf) -> CollectionEntry {
        CollectionEntry::new("a.b", CollectionId(16), GroupId(0), None).shard_in_place(&key, &[GroupId(0)]).unwrap()
    }

    #[test]
    fn a_value_is_reported_once_in_its_range_until_the_key_has_more_fields() {
        let value = |customer: i32| shared(&rawdoc! { "customer": customer });
        let heavy = [JumboReason::Large, JumboReason::Busy].map(|reason| HeavyKey { key: value(7), reason });
        let uneven = Jumbo { group: GroupId(0), bytes: 9, bytes_max: 7, key: Some(value(7)), key_fields: 1 };
        let entry = sharded_by(rawdoc! { "customer": 1 }).split(&[value(5), value(8)]).unwrap();
        let entry = entry.with_heavy_keys(heavy.into()).with_jumbos(vec![uneven]);
        assert_eq!(Moves::from_document(&entry.moves.to_document()).unwrap(), entry.moves);

        let reasons = vec![JumboReason::Large, JumboReason::Busy, JumboReason::Uneven];
        let range = JumboRange { group: GroupId(0), key: Some((value(7), 1)), reasons, is_refinable: true };
        assert_eq!(entry.jumbo_ranges().unwrap(), [range]);
        let refined = CollectionEntry { moves: entry.moves, ..sharded_by(rawdoc! { "customer": 1, "day": 1 }) };
        assert_eq!(refined.jumbo_ranges().unwrap(), []);
    }

    #[test]
    fn the_span_of_a_value_has_no_other() {
        let layout = sharded_by(rawdoc! { "k": 1 }).layout;
        let texts = ["", "a", "a\0", "a\u{1}", "aa", "b"].map(|text| rawdoc! { "k": text });
        let numbers = [-1.0, 0.0, 255.0, 255.5, 256.0, 65535.0].map(|number| rawdoc! { "k": number });
        let spans = Vec::from_iter(texts.iter().chain(&numbers).map(|it| layout.locate_value(&shared(it)).unwrap().1));
        for span in &spans {
            assert_eq!(spans.iter().filter(|other| span.contains(&other.start)).count(), 1, "{span:?}");
        }
    }
}
