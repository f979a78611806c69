//! Twins: documents of one collection that have the same `_id` and different shard keys.
//!
//! Two groups can each accept one, so a range move, a restore or a change of shard key may have to put both in one
//! group. A document is stored under its `_id` alone, in the *first place*, unless that is taken when it arrives. It
//! then gets a numbered place just after it, and stays there. Everything else that names a document, such as a lock or
//! an index entry, names its place.
//!
//! Invariant: no two documents in a group have both the same `_id` and the same shard key. An `_id` is in `TwinnedIds`
//! before any of its numbered places is used, and for good, so every other `_id` still costs one lookup.
//!
//! A twin's place is found in the listing by shard key, so writing one does not read the others.

use std::collections::BTreeSet;

use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawBsonRef};
use serde::{Deserialize, Serialize};
use waybill_document::{Code, stored_key};
use waybill_protocol::{IndexId, Timestamp};
use waybill_storage::{Scan, StoreError, Table, versions_end};

use crate::base::halt::{Result, damaged, fail};
use crate::base::keys::{DocumentKey, EntryKey, prefix_end};
use crate::data::collections::CollectionState;
use crate::data::documents::{DocumentScan, Documents, Version};
use crate::env::budget::rows_in;
use crate::log::overlay::View;

/// Beyond this many, every `_id` of the collection is taken to have twins.
const HASHES_MAX: usize = 1024;

/// The `_id`s that may have a document in a numbered place, by their hashes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TwinnedIds(BTreeSet<u32>);

/// Where the document with one `_id` and one shard key is, or could go, with the latest version there.
pub(crate) struct Places {
    first: DocumentKey,
    is_twinned: bool,
    holding: Option<(DocumentKey, Version)>,
    vacant: Option<(DocumentKey, Version)>,
    bytes_read: usize,
}

impl TwinnedIds {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn may_contain(&self, encoded_id: &[u8]) -> bool {
        !self.is_empty() && (self.0.len() >= HASHES_MAX || self.0.contains(&hash(encoded_id)))
    }

    pub(crate) fn insert(&mut self, encoded_id: &[u8]) {
        if self.0.len() < HASHES_MAX {
            self.0.insert(hash(encoded_id));
        }
    }
}

fn hash(bytes: &[u8]) -> u32 {
    waybill_document::key::hash_scalar(RawBsonRef::Binary(RawBinaryRef { subtype: BinarySubtype::Generic, bytes }))
        as u32
}

/// The numbered places that hold this shard key, or held it at a time that can still be read. While the listing is being made, that could be any.
pub(crate) fn listed_places(
    view: View<'_>,
    collection: &CollectionState,
    first: &DocumentKey,
    shard_key: &[u8],
) -> Result<Vec<DocumentKey>, StoreError> {
    if collection.is_being_listed() {
        return all_numbered_places(view, first);
    }
    let [start, end] = &first.numbered_entries(IndexId::BY_SHARD_KEY, &stored_key(shard_key));
    let mut rows = view.scan(Scan { table: Table::Indexes, start, end, reverse: false, one_document: false });
    let mut places = Vec::new();
    while rows.advance()? {
        places.push(EntryKey::from_row(rows.key()).ok_or_else(|| damaged("a listing's entry"))?.document());
    }
    Ok(places)
}

pub(crate) fn all_numbered_places(view: View<'_>, first: &DocumentKey) -> Result<Vec<DocumentKey>, StoreError> {
    let ([start, end], mut places) = (first.numbered_places(), Vec::new());
    let mut scan = DocumentScan::new(view, start, end, false, Timestamp::MAX);
    while let Some((place, _)) = scan.next()? {
        places.push(place);
    }
    Ok(places)
}

/// The next numbered place beyond `after` that has a document, or has had one since `since`.
pub(crate) fn next_place_in_use(
    view: View<'_>,
    first: &DocumentKey,
    after: &DocumentKey,
    since: Timestamp,
) -> Result<Option<DocumentKey>, StoreError> {
    let [start, end] = first.numbered_places();
    let mut scan = DocumentScan::new(view, start.max(versions_end(after.bytes())), end, false, Timestamp::MAX);
    while let Some((place, latest)) = scan.next()? {
        if latest.body.is_some() || latest.time > since {
            return Ok(Some(place));
        }
    }
    Ok(None)
}

/// Whether a sharded collection may have such a document. No document is read to find out.
pub(crate) fn is_listed(
    view: View<'_>,
    collection: &CollectionState,
    first: &DocumentKey,
    shard_key: &[u8],
) -> Result<bool, StoreError> {
    Ok(collection.is_being_listed()
        || listed_first(view, first, shard_key)?
        || !listed_places(view, collection, first, shard_key)?.is_empty())
}

fn listed_first(view: View<'_>, first: &DocumentKey, shard_key: &[u8]) -> Result<bool, StoreError> {
    let entry = EntryKey::new(IndexId::BY_SHARD_KEY, &stored_key(shard_key), first);
    let (start, end) = (&entry.bytes()[..], &prefix_end(entry.bytes()));
    view.scan(Scan { table: Table::Indexes, start, end, reverse: false, one_document: false }).advance()
}

impl Places {
    /// `collection` must be the latest state.
    pub(crate) fn load(
        view: View<'_>,
        documents: &Documents,
        collection: &CollectionState,
        first: DocumentKey,
        shard_key: &[u8],
    ) -> Result<Self, StoreError> {
        let is_twinned = collection.orphan_ranges.twinned.may_contain(first.encoded_id());
        let listed = if is_twinned { listed_places(view, collection, &first, shard_key)? } else { Vec::new() };
        let mut places = Self { first: first.clone(), is_twinned, holding: None, vacant: None, bytes_read: 0 };
        let may_be_first = listed.is_empty() || collection.is_being_listed() || listed_first(view, &first, shard_key)?;
        for place in listed.into_iter().chain(may_be_first.then_some(first)) {
            let latest = documents.at(view, &place, Timestamp::MAX, false)?;
            places.bytes_read += latest.body.as_ref().map_or(0, |body| body.len());
            match &latest.body {
                Some(body) if collection.shard_key_of(body) == shard_key => {
                    return Ok(Self { holding: Some((place, latest)), ..places });
                }
                Some(_) => {}
                None => places.vacant = Some((place, latest)),
            }
        }
        Ok(places)
    }

    pub(crate) fn holding(&self) -> Option<(DocumentKey, Version)> {
        self.holding.clone()
    }

    /// One that this shard key has had before, or the first place, or else one beyond all that are in use.
    pub(crate) fn vacant(self, view: View<'_>) -> Result<(DocumentKey, Version)> {
        if let Some(vacant) = self.vacant {
            return Ok(vacant);
        }
        Ok((self.beyond(view, None)?, Version::default()))
    }

    /// As `vacant`, when the first place is taken. `own` are the numbered ones that a transaction has written, in
    /// order.
    pub(crate) fn vacant_beside(mut self, view: View<'_>, own: &[DocumentKey]) -> Result<DocumentKey> {
        match self.vacant.take() {
            Some((place, _)) if place != self.first && !own.contains(&place) => Ok(place),
            _ => self.beyond(view, own.last()),
        }
    }

    /// The place after all that are stored, and after `own`.
    fn beyond(&self, view: View<'_>, own: Option<&DocumentKey>) -> Result<DocumentKey> {
        let [start, end] = &self.first.numbered_places();
        let number_in = |key: &[u8]| {
            let number = key.get(start.len()..).and_then(<[u8]>::first_chunk);
            number.map(|number| u32::from_be_bytes(*number)).ok_or_else(|| damaged("a twin's key"))
        };
        let mut rows = view.scan(Scan { table: Table::Documents, start, end, reverse: true, one_document: false });
        let mut last = own.map_or(Ok(0), |place| number_in(place.bytes()))?;
        if self.is_twinned && rows.advance()? {
            last = last.max(number_in(rows.key())?);
        }
        let number = last.checked_add(1).ok_or_else(|| fail(Code::Overflow, "too many documents have had this _id"))?;
        Ok(self.first.numbered_place(number))
    }

    pub(crate) fn cost(&self) -> usize {
        rows_in(self.bytes_read)
    }
}
