//! What another collection needs to be sharded as this one is: in a backup, an archive, an export or a standby.
//!
//! Invariant: each of them reads and writes it through this module, so none can carry only a part.

use bson::raw::CStr;
use bson::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, cstr};
use waybill_document::{Code, Error, Result, trusted};
use waybill_protocol::Document;

use crate::fields::{list_if_any, shared};
use crate::{CollectionEntry, Layout, Stage};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sharding {
    pub key: Document,
    /// As in `Layout`. Upserts that give only an earlier key take turns by it.
    pub earlier_key_lengths: Vec<usize>,
}

impl Sharding {
    /// The field that stands beside a key which has been refined.
    pub const EARLIER_KEYS: &CStr = cstr!("earlierKeyLengths");

    /// By a key that has never been refined.
    pub fn by(key: &RawDocument) -> Self {
        Self { key: shared(key), earlier_key_lengths: Vec::new() }
    }

    pub fn of(layout: &Layout) -> Option<Self> {
        // A copy has groups of its own, and no receipts. Its ranges' bounds are only a hint, which a backup keeps apart.
        let Layout { shard_key, earlier_key_lengths, ranges: _, receipt_groups: _ } = layout;
        Some(Self { key: shard_key.clone()?, earlier_key_lengths: earlier_key_lengths.clone() })
    }

    /// From a document that has the key under this name, if it has one.
    pub fn read(document: &RawDocument, name: &str) -> Result<Option<Self>> {
        let Ok(key) = document.get_document(name) else { return Ok(None) };
        let length = |value: RawBsonRef| usize::try_from(value.as_i64().or(value.as_i32().map(i64::from))?).ok();
        Self::new(key, list_if_any(document, Self::EARLIER_KEYS.as_str(), length)?).map(Some)
    }

    pub fn new(key: &RawDocument, earlier_key_lengths: Vec<usize>) -> Result<Self> {
        let lengths = [0].into_iter().chain(earlier_key_lengths.iter().copied()).chain([key.iter().count()]);
        if !earlier_key_lengths.is_empty() && !lengths.is_sorted_by(|one, next| one < next) {
            return Err(Error::new(Code::BadValue, "each earlier shard key must be shorter than the next"));
        }
        Ok(Self { key: shared(key), earlier_key_lengths })
    }

    /// As `read` takes it.
    pub fn append_to(&self, document: &mut RawDocumentBuf, name: &CStr) {
        let Self { key, earlier_key_lengths } = self;
        document.append(name, trusted(key));
        if !earlier_key_lengths.is_empty() {
            let lengths = earlier_key_lengths.iter().map(|&length| length as i64);
            document.append(Self::EARLIER_KEYS, lengths.collect::<RawArrayBuf>());
        }
    }

    pub fn key(&self) -> &RawDocument {
        trusted(&self.key)
    }

    /// For messages, and for JSON.
    pub fn shown(&self) -> bson::Document {
        self.key().try_into().unwrap_or_default()
    }

    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.key().iter().flatten().map(|(path, _)| path.as_str())
    }

    pub fn begins_with_hash(&self) -> bool {
        self.key().iter().flatten().next().is_some_and(|(_, kind)| kind.as_str().is_some())
    }

    /// After `refineCollectionShardKey`.
    pub fn refined_to(mut self, key: &RawDocument) -> Self {
        let present = self.paths().count();
        self.earlier_key_lengths.extend(Some(present).filter(|&present| present < key.iter().count()));
        Self { key: shared(key), ..self }
    }
}

impl CollectionEntry {
    /// For the entry that first has a shard key, or intends one, before it is stored.
    pub fn with_earlier_keys(mut self, lengths: &[usize]) -> Self {
        let layout = match &mut self.stage {
            Stage::Relocating(relocation) => &mut relocation.layout,
            _ => &mut self.layout,
        };
        assert!(layout.shard_key.is_some() && layout.earlier_key_lengths.is_empty(), "{layout:?} is not new");
        layout.earlier_key_lengths = lengths.to_vec();
        self
    }
}
