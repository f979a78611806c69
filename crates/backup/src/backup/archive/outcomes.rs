//! What had become of transactions and retryable writes at any time.
//!
//! Invariant: all whose writes are restored is at least *possible*, so that it is never called aborted or run again. Only what is
//! known to be restored is *certain*.
//!
//! Events cannot show the first, since those of a retryable write do not name it. So each segment lists what may have committed
//! by its time, and a restore takes the first listing that is not earlier than its own time. What is certain is what was before
//! the base, and the transactions of the restored events.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, Result};
use bson::spec::BinarySubtype;
use bson::{RawArrayBuf, RawBinaryRef, RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};
use waybill_protocol::SessionId;

use super::chunks::{Chunk, ChunkWriter, each_in, sha256};
use super::layout::{Archive, Segment};
use super::partitions::{Label, PARTITION_BYTES_MAX, Partition, Partitions};
use crate::backup::file_writer::FileWriter;
use crate::backup::snapshot::list_outcomes;
use crate::client::{Client, documents};
use crate::definition::without;
use crate::hex;

/// With an `_id`, it says that the listing no longer has that document.
const GONE: &bson::raw::CStr = cstr!("gone");

/// The kinds of record. The first is from a listing that is not later than the restored time.
const LISTED: u8 = 0;
const LISTED_LATER: u8 = 1;
const COMMITTED: u8 = 2;

/// The `_id`s in the last listing. Each ends in a digest of its document.
#[derive(Default)]
pub(super) struct ListedOutcomes(HashSet<Box<str>>);

/// Listings and commits, grouped by session.
pub(super) struct OutcomeFold {
    records: Partitions,
    /// A transaction's events come together.
    last_commit: Option<(SessionId, u64)>,
}

impl ListedOutcomes {
    pub(super) fn store_difference(
        &mut self,
        client: &mut Client,
        time: Timestamp,
        mut chunks: ChunkWriter,
    ) -> Result<Vec<Chunk>> {
        let mut earlier = std::mem::take(&mut self.0);
        list_outcomes(client, Some(time), |page| {
            for outcome in page {
                let id = outcome.get_str("_id")?;
                if self.0.insert(id.into()) && !earlier.remove(id) {
                    chunks.extend(&[outcome])?;
                }
            }
            Ok(())
        })?;
        earlier.iter().try_for_each(|id| chunks.extend(&[&rawdoc! {"_id": &**id, (GONE): true}]))?;
        chunks.finish()
    }
}

impl OutcomeFold {
    pub(super) fn new() -> Result<Self> {
        Ok(Self { records: Partitions::new(0, PARTITION_BYTES_MAX)?, last_commit: None })
    }

    /// For each segment in turn. `time` is the one being restored.
    pub(super) fn add_listing(&mut self, archive: &Archive, segment: &Segment, time: Timestamp) -> Result<()> {
        let label = Label { kind: if segment.time <= time { LISTED } else { LISTED_LATER }, number: 0 };
        each_in(archive, &segment.outcomes, |outcome| self.records.add(prefix_of(outcome)?.as_bytes(), label, outcome))
    }

    pub(super) fn add_restored(&mut self, event: &RawDocument) -> Result<()> {
        let Ok(lsid) = event.get_document("lsid") else { return Ok(()) };
        let (session, number) = (session_in(lsid, "id")?, event.get_i64("txnNumber")?.cast_unsigned());
        if self.last_commit.replace((session, number)) == Some((session, number)) {
            return Ok(());
        }
        let prefix = format!("s.{}", hex(&session.with_tag(0).0));
        self.records.add(prefix.as_bytes(), Label { kind: COMMITTED, number }, lsid)
    }

    pub(super) fn write(self, file: &mut FileWriter) -> Result<()> {
        self.records.finish()?.iter().try_for_each(|it| it.each_piece(&mut |piece| write_piece(piece, file)))
    }
}

fn write_piece(piece: &Partition, file: &mut FileWriter) -> Result<()> {
    let (mut listing, mut commits) = (BTreeMap::new(), BTreeSet::new());
    piece.each_record(|Label { kind, number }, record| {
        match (kind, record.get_bool(GONE.as_str()).is_ok()) {
            (COMMITTED, _) => _ = commits.insert((session_in(record, "id")?, number)),
            (LISTED, true) => _ = listing.remove(record.get_str("_id")?),
            (_, true) => {}
            (_, false) => {
                // Another backup was restored into the cluster, and perhaps only after this time.
                let is_too_sure = kind == LISTED_LATER && record.get_bool("certain").unwrap_or(false);
                let outcome = if is_too_sure {
                    restated(record, false, record.get_array("blocks")?.to_owned())?
                } else {
                    record.to_owned()
                };
                listing.entry(record.get_str("_id")?.to_owned()).or_insert(outcome);
            }
        }
        Ok(())
    })?;
    for outcome in listing.values() {
        file.extend(&[outcome])?;
        // What a restore brought names its backup, and says nothing of this cluster's events.
        if outcome.get_str("backup").is_err() && outcome.get_str("erasedBy").is_err() {
            let blocks = documents(outcome, "blocks").unwrap_or_default().into_iter();
            let certain: RawArrayBuf =
                blocks.filter_map(|it| committed_part(it, &commits).transpose()).collect::<Result<_>>()?;
            if !certain.is_empty() {
                file.extend(&[&restated(outcome, true, certain)?])?;
            }
        }
    }
    Ok(())
}

/// A block has a bit for each of a session's numbers from `first` on. This leaves those that are among `commits`, if any is.
fn committed_part(block: &RawDocument, commits: &BTreeSet<(SessionId, u64)>) -> Result<Option<RawDocumentBuf>> {
    let (session, first) = (session_in(block, "session")?, block.get_i64("first")?.cast_unsigned());
    let possible = block.get_binary("bits")?.bytes;
    let mut bits = vec![0; possible.len()];
    for (_, number) in commits.range((session, first)..(session, first.saturating_add(8 * possible.len() as u64))) {
        let place = (number - first) as usize;
        bits[place / 8] |= possible[place / 8] & 1 << (place % 8);
    }
    let mut part = without(block, "bits");
    part.append(cstr!("bits"), RawBinaryRef { subtype: BinarySubtype::Generic, bytes: &bits });
    Ok(bits.iter().any(|&byte| byte != 0).then_some(part))
}

/// Another document about the same session, with an `_id` of its own.
fn restated(outcome: &RawDocument, is_certain: bool, blocks: RawArrayBuf) -> Result<RawDocumentBuf> {
    let digest = sha256(&[blocks.as_bytes(), &[is_certain.into()]].concat());
    Ok(rawdoc! {"_id": format!("{}.{}", prefix_of(outcome)?, &digest[..32]), "certain": is_certain, "blocks": blocks})
}

/// Its `_id` without the digest.
fn prefix_of(outcome: &RawDocument) -> Result<&str> {
    let id = outcome.get_str("_id")?;
    Ok(id.rsplit_once('.').map_or(id, |(prefix, _)| prefix))
}

fn session_in(document: &RawDocument, field: &str) -> Result<SessionId> {
    Ok(SessionId(document.get_binary(field)?.bytes.try_into().context("a malformed session")?))
}
