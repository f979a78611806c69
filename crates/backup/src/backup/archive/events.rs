//! What an archive asks of the events that it stores. Some came from the groups' feeds, and earlier ones from a change stream.

use anyhow::Result;
use bson::{RawDocument, Timestamp};
use serde::{Deserialize, Serialize};
use waybill_document::field;
use waybill_protocol::RESTORING_OPTION;

use super::Archive;
use super::buckets::{hash_of_id, store_by_bucket};
use super::chunks::Chunk;

/// Events that have been stored.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Copied {
    pub(super) chunks: Vec<Chunk>,
    /// A restore closed some name.
    pub(super) has_closing: bool,
}

pub(super) type AddEvent<'a> = &'a mut dyn FnMut(&RawDocument) -> Result<()>;

impl Copied {
    /// Stores the events that `fill` adds, for the segment of this number.
    pub(super) fn store(archive: &Archive, number: u64, fill: impl FnOnce(AddEvent) -> Result<()>) -> Result<Self> {
        let mut has_closing = false;
        let chunks = store_by_bucket(archive, number, |writer| {
            fill(&mut |event| match field(event, "documentKey").and_then(|key| key.as_document()) {
                Some(key) => writer.add(hash_of_id(key)?, event),
                None => {
                    has_closing |= closes_a_name(event);
                    writer.add(0, event)
                }
            })
        })?;
        Ok(Self { chunks, has_closing })
    }

    /// The chunks keep their order.
    pub(super) fn join(parts: Vec<Self>) -> Self {
        let has_closing = parts.iter().any(|part| part.has_closing);
        Self { chunks: parts.into_iter().flat_map(|part| part.chunks).collect(), has_closing }
    }
}

fn closes_a_name(event: &RawDocument) -> bool {
    event.get_document("operationDescription").is_ok_and(|it| field(it, RESTORING_OPTION).is_some())
}

pub(super) fn time_of(event: &RawDocument) -> Result<Timestamp> {
    Ok(event.get_timestamp("clusterTime")?)
}

/// Its id, which no rename changes and no other collection ever has. Absent for a view or a database.
pub(in crate::backup) fn collection_of(event: &RawDocument) -> Option<u64> {
    Some(u64::from_be_bytes(*event.get_binary("collectionUUID").ok()?.bytes.last_chunk()?))
}

/// Whether the event shows that its ID is a transaction's, all of which has this one time. A stream marked only the last such event.
pub(super) fn shows_a_transaction(event: &RawDocument) -> bool {
    ["inTransaction", "lastInTransaction"].into_iter().any(|name| field(event, name).is_some())
}
