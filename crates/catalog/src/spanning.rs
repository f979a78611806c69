//! Which of a collection's unique indexes span its groups. The protocol crate's `spanning` says how those are kept.
//!
//! Invariant: an index spans groups for its whole life in a sharded collection, or never. So a generation holds one kind of entry.

use bson::RawDocument;
use waybill_document::{Error, FilterCache, IndexSpec, KeyPattern, Result, WorkMeter, field, trusted};
use waybill_protocol::{Document, Gain, GlobalIndex, GroupId, IndexId, encode};

use crate::{CollectionEntry, IndexEntry, Route};

const REFUSAL_BYTES_MAX: usize = 2 << 10;

#[derive(Debug)]
pub struct SpanningIndex {
    pub id: IndexId,
    pub spec: IndexSpec,
}

impl CollectionEntry {
    /// Those that would span groups under this shard key, with the ones that are being built.
    pub fn spanning_indexes(&self, shard_key: &KeyPattern, filters: &FilterCache) -> Result<Vec<SpanningIndex>> {
        let unique = self.indexes.iter().filter(|index| field(trusted(&index.spec), "unique").is_some());
        let mut spanning = Vec::new();
        for IndexEntry { id, spec, .. } in unique.flat_map(|it| [Some(it.clone()), it.hidden_successor()]).flatten() {
            let spec = IndexSpec::stored(&spec, filters)?;
            spanning.extend(spec.spans_groups(shard_key).then_some(SpanningIndex { id, spec }));
        }
        Ok(spanning)
    }

    /// The generations that rest on this group's disk. An old one may bring back documents that a spanning index has no entries for.
    pub fn generations_resting_on(&self, group: GroupId) -> Vec<IndexId> {
        let rests = |it: &&GlobalIndex| {
            it.index_shards.contains(&group) || self.is_spanning(it.index) && self.layout.groups().contains(&group)
        };
        self.generations.iter().map(|it| &it.definition).filter(rests).map(|it| it.generation).collect()
    }

    /// The value is left out if it is large, or may have to stay in a key zone.
    pub fn note_refused_build(&mut self, build: IndexId, duplicate: &Error) {
        let may_name_value = !self.is_zoned() && encode(duplicate).len() <= REFUSAL_BYTES_MAX;
        let unnamed = || Error::new(duplicate.code, "E11000 duplicate key error: the index's build met a duplicate");
        self.refused_build = Some((build, if may_name_value { duplicate.clone() } else { unnamed() }));
    }

    pub fn is_spanning(&self, index: IndexId) -> bool {
        self.spanning_now().iter().any(|it| it.id == index)
    }

    /// A stored entry's key and specifications have all been parsed before.
    pub(crate) fn spanning_now(&self) -> Vec<SpanningIndex> {
        let spanning = |key| self.spanning_indexes(&key, &FilterCache::default()).ok();
        self.layout.pattern().ok().flatten().and_then(spanning).unwrap_or_default()
    }
}

impl Route {
    /// All that a new document gains. As with `postings`, some may be left out, and its group then asks for those.
    pub fn gains(&self, document: &RawDocument, meter: &WorkMeter) -> Vec<Gain> {
        let Some(Ok(shard_key)) = self.shard_key().map(|key| key.shard_key(document)) else { return Vec::new() };
        let (shard_key, mut gains) = (Document::from(shard_key), Vec::new());
        for index in self.spanning_indexes().iter().take_while(|_| meter.read() < Self::FORESIGHT_WORK_MAX) {
            let keys = index.spec.keys(document).map(|it| it.keys).unwrap_or_default();
            gains.extend(keys.into_iter().map(|it| Gain {
                index: index.id,
                key: it.into(),
                shard_key: shard_key.clone(),
            }));
        }
        gains
    }

    pub fn spanning_index(&self, id: IndexId) -> Option<&IndexSpec> {
        self.spanning_indexes().iter().find(|index| index.id == id).map(|index| &index.spec)
    }
}
