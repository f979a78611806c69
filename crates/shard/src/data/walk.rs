//! Finding the documents of a range, at a cost that follows the range's size and not the collection's.
//!
//! Documents are stored by `_id`, and a shard key's own index may be dropped, or for a hashed `_id` never be made. So a
//! group keeps a *listing* of its own: an entry under each document's shard key, which no query sees.
//!
//! Invariant: in a sharded collection every latest version has its entry, orphans included. Writes keep the listing
//! from the moment that a key is announced, and `Transfer::ListByKey` adds the older documents before it takes effect.
//! The exception is `CollectionState::is_being_listed`: a refinement removes the listing, and a sweep makes it again.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_document::{KeyPattern, stored_key, trusted};
use waybill_protocol::{CollectionId, Document, IndexId, KeySpan, Timestamp};
use waybill_storage::{IndexEntry, Mutation, Scan, StoreError, Table};

use crate::base::keys::{DocumentKey, EntryKey, collection_prefix, index_prefix, prefix_end};
use crate::data::collections::CollectionState;
use crate::data::documents::{DocumentScan, Documents};
use crate::data::entries::{EntryScan, Standing};
use crate::env::budget::{KEYS_PER_ROW, rows_in};
use crate::log::Log;
use crate::log::overlay::{Secrecy, View};

/// The documents of a range that are still to be visited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Walk {
    /// Otherwise it goes through the documents themselves, as it must for a collection that has no shard key.
    by_listing: bool,
    next: Bytes,
    end: Bytes,
}

/// Some latest versions, in the walk's order.
pub(crate) struct Stretch {
    pub(crate) documents: Vec<Visit>,
    /// Absent if the walk is over.
    pub(crate) rest: Option<Walk>,
    /// How many documents it passed, chosen or not.
    pub(crate) passed: u64,
    pub(crate) cost: usize,
}

pub(crate) struct Visit {
    pub(crate) key: DocumentKey,
    pub(crate) body: Document,
    /// For `Walk::resumed_at`, to visit it again.
    pub(crate) position: Bytes,
}

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub(crate) rows: usize,
    pub(crate) bytes: usize,
}

impl Walk {
    pub(crate) fn over(collection: &CollectionState, keys: &KeySpan) -> Self {
        if collection.shard_key.is_none() {
            return Self::over_all(collection.id());
        }
        let prefix = index_prefix(collection.id(), IndexId::BY_SHARD_KEY);
        let end = keys.end.as_ref().map_or_else(|| prefix_end(&prefix), |end| [&prefix[..], end].concat());
        Self { by_listing: true, next: [&prefix[..], &keys.start].concat().into(), end: end.into() }
    }

    pub(crate) fn over_all(collection: CollectionId) -> Self {
        let prefix = collection_prefix(collection);
        Self { by_listing: false, next: Bytes::copy_from_slice(&prefix), end: prefix_end(&prefix).into() }
    }

    pub(crate) fn is_by_listing(&self) -> bool {
        self.by_listing
    }

    pub(crate) fn next(&self) -> &[u8] {
        &self.next
    }

    pub(crate) fn position(self) -> Bytes {
        self.next
    }

    pub(crate) fn resumed_at(&self, position: &Bytes) -> Self {
        Self { next: position.max(&self.next).min(&self.end).clone(), ..self.clone() }
    }

    /// Reads only the documents that are `chosen`. Passing one over by the listing costs far less than a row.
    pub(crate) fn stretch(
        &self,
        view: View<'_>,
        documents: &Documents,
        limits: Limits,
        chosen: impl Fn(&DocumentKey) -> bool,
    ) -> Result<Stretch, StoreError> {
        let mut stretch = Stretch { documents: Vec::new(), rest: None, passed: 0, cost: 0 };
        let (mut rows, mut entries, mut bytes) = (0, 0, 0);
        let (mut source, mut has_missed) = (self.source(view, limits), false);
        while let Some((position, key, found)) = source.next()? {
            if rows + entries / KEYS_PER_ROW >= limits.rows.max(1) || bytes >= limits.bytes {
                stretch.rest = Some(self.resumed_at(&position));
                break;
            }
            stretch.passed += u64::from(!matches!(found, Found::Dead | Found::Version(None)));
            let body = match found {
                Found::Listed if chosen(&key) => match documents.at(view, &key, Timestamp::MAX, false) {
                    // It goes on, so that all the documents that it lacks are fetched together.
                    Err(StoreError::Miss) => {
                        has_missed = true;
                        None
                    }
                    version => version?.body,
                },
                Found::Version(body) => body.filter(|_| chosen(&key)),
                Found::Listed | Found::Dead => {
                    entries += 1 + rows_in(position.len()) * KEYS_PER_ROW;
                    continue;
                }
            };
            rows += 1;
            bytes += body.as_ref().map_or(0, Bytes::len);
            stretch.documents.extend(body.map(|body| Visit { key, body, position }));
        }
        stretch.cost = rows + entries / KEYS_PER_ROW + rows_in(bytes);
        if has_missed { Err(StoreError::Miss) } else { Ok(stretch) }
    }

    fn source<'a>(&self, view: View<'a>, limits: Limits) -> Source<'a> {
        let (start, end) = (&self.next[..], &self.end[..]);
        if self.by_listing {
            let range = Scan { table: Table::Indexes, start, end, reverse: false, one_document: false };
            Source::Listing(EntryScan::new(view, range, Timestamp::MAX, (limits.rows * KEYS_PER_ROW) as u32))
        } else {
            Source::Documents(DocumentScan::new(view, start.to_vec(), end.to_vec(), false, Timestamp::MAX))
        }
    }
}

enum Source<'a> {
    Listing(EntryScan<'a>),
    Documents(DocumentScan<'a>),
}

enum Found {
    Listed,
    Dead,
    Version(Option<Document>),
}

impl Source<'_> {
    fn next(&mut self) -> Result<Option<(Bytes, DocumentKey, Found)>, StoreError> {
        Ok(match self {
            Source::Listing(scan) => scan.next()?.map(|(entry, standing)| {
                (
                    entry.bytes().clone(),
                    entry.document(),
                    if matches!(standing, Standing::DeadSince(_)) { Found::Dead } else { Found::Listed },
                )
            }),
            Source::Documents(scan) => {
                scan.next()?.map(|(key, version)| (key.bytes().clone(), key, Found::Version(version.body)))
            }
        })
    }
}

/// Keeps the listing true to a change in one document. An update that keeps its shard key writes nothing.
pub(crate) fn relist(
    log: &mut Log,
    shard_key: &KeyPattern,
    document: &DocumentKey,
    before_and_after: [Option<&Document>; 2],
    time: Timestamp,
) {
    let [before, after] = before_and_after.map(|body| body.map(|body| shard_key.placing_key(trusted(body))));
    if before != after {
        for (key, state) in [(before, IndexEntry::DeadSince(time)), (after, IndexEntry::Live)] {
            if let Some(entry) = key.map(|key| EntryKey::new(IndexId::BY_SHARD_KEY, &stored_key(&key), document)) {
                log.put_entry(&entry, state, Secrecy::UntilCommitted);
            }
        }
    }
}

pub(crate) fn remove_listing(log: &mut Log, collection: CollectionId) {
    let start = index_prefix(collection, IndexId::BY_SHARD_KEY);
    log.append(Mutation::DeleteRange { table: Table::Indexes, start: &start, end: &prefix_end(&start) });
}
