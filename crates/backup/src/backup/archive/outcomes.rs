//! What had become of transactions and retryable writes at any time.
//!
//! Invariant: all whose writes are restored is at least *possible*, so that it is never called aborted or run again. Only what is
//! known to be restored is *certain*.
//!
//! Events cannot show the first, since a write may change nothing, or be carried out under another ID. So each segment lists what
//! may have committed by its time, and a restore takes the first listing that is not earlier than its own time, without the
//! transactions whose events are later. What is certain is the last such listing, and the IDs whose events are all restored.
//! A segment stores only what has changed, so a listing is the sum of those since the last that was made afresh.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, Result};
use bson::spec::BinarySubtype;
use bson::{Binary, RawArrayBuf, RawBinaryRef, RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};
use waybill_catalog::GroupEntry;
use waybill_document::field;
use waybill_protocol::{GroupId, SessionId};

use super::blocks::MergedBlocks;
use super::chunks::{Chunk, ChunkWriter, each_in, sha256};
use super::events::{shows_a_transaction, time_of};
use super::layout::{Archive, Segment};
use super::moment::RestorePoint;
use super::partitions::{Label, PARTITION_BYTES_MAX, Partition, Partitions, hash_of};
use crate::backup::file_writer::FileWriter;
use crate::backup::outcomes::FENCED;
use crate::backup::snapshot::list_outcomes;
use crate::client::{Client, documents};
use crate::definition::without;
use crate::hex;

/// With an `_id`, it says that the listing no longer has that document.
const GONE: &bson::raw::CStr = cstr!("gone");

/// The kinds of record. The first is from a listing that is not later than the restored time.
const LISTED: u8 = 0;
const LISTED_LATER: u8 = 1;
/// These are of events, and have the number of the ID.
const RESTORED: u8 = 2;
const WRITTEN_LATER: u8 = 3;
/// A transaction's. Unlike a retryable write, it has no part that could be earlier.
const COMMITTED_LATER: u8 = 4;
/// These are blocks of the ledgers, and not documents of a listing.
const CERTAIN_BLOCK: u8 = 5;
const POSSIBLE_BLOCK: u8 = 6;

pub(super) type Ids = BTreeSet<(SessionId, u64)>;

/// The `_id`s in the last listing. Each ends in a digest of its document.
#[derive(Default)]
pub(super) struct ListedOutcomes(HashSet<Box<str>>);

impl ListedOutcomes {
    /// Of those that are possible at this time or, with none, of those that are certain.
    pub(super) fn store_difference(
        &mut self,
        client: &mut Client,
        time: Option<Timestamp>,
        mut chunks: ChunkWriter,
    ) -> Result<Vec<Chunk>> {
        let mut earlier = std::mem::take(&mut self.0);
        list_outcomes(client, time, |page| {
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

/// As a backup of that time would have them.
pub(super) fn write_outcomes(archive: &Archive, point: &RestorePoint, file: &mut FileWriter) -> Result<()> {
    let (certain, rest) = (Partitions::new(0, PARTITION_BYTES_MAX)?, Partitions::new(0, PARTITION_BYTES_MAX)?);
    let add_listing = |records: &Partitions, kind, chunks| {
        each_in(archive, chunks, |it| records.add(hash_of(prefix_of(it)?.as_bytes()), Label { kind, number: 0 }, it))
    };
    let add_blocks = |kind, chunks| {
        each_in(archive, chunks, |it| {
            rest.add(hash_of(session_prefix(session_in(it, "session")?).as_bytes()), Label { kind, number: 0 }, it)
        })
    };
    let last_early = point.segments.iter().rposition(|it| it.time <= point.time).unwrap_or(0);
    let first = point.segments.iter().rposition(|it| it.lists_afresh && it.time <= point.time).unwrap_or(0);
    // The places of the last two. A commit may be missing from the first that follows its events.
    let mut certain_listings = [first.saturating_sub(1); 2];
    for (place, segment) in point.segments.iter().enumerate().skip(first) {
        let is_later = segment.time > point.time;
        let kind = if is_later { LISTED_LATER } else { LISTED };
        add_listing(&rest, kind, &segment.possible)?;
        if let Some(ledgers) = &segment.ledgers {
            for chunks in [&ledgers.certain, &ledgers.packed] {
                add_blocks(if is_later { POSSIBLE_BLOCK } else { CERTAIN_BLOCK }, chunks)?;
            }
            add_blocks(POSSIBLE_BLOCK, &ledgers.possible)?;
            add_listing(&rest, kind, if place >= last_early { &ledgers.passing } else { &[] })?;
        }
        if !is_later && (segment.certain.is_some() || segment.ledgers.is_some()) {
            add_listing(&certain, LISTED, segment.certain.as_deref().unwrap_or_default())?;
            certain_listings = [certain_listings[1], place];
        }
    }
    let latest = &point.segments[certain_listings[0]..];
    let removed = removed_during(latest)?;
    for segment in latest {
        each_in(archive, &segment.events, |event| add_event(&rest, event, point.time, &removed))?;
    }
    let mut partitions = certain.finish()?.into_iter().chain(rest.finish()?);
    partitions.try_for_each(|it| it.each_piece(&mut |piece| write_piece(piece, point.time, file)))
}

/// The groups that were removed after the first of these segments.
fn removed_during(segments: &[Segment]) -> Result<Vec<GroupId>> {
    let [before, after] = [segments.first(), segments.last()]
        .map(|segment| BTreeSet::from_iter(segment.into_iter().flat_map(|it| it.ended_feeds.iter().flatten())));
    after.difference(&before).map(|name| Ok(GroupEntry::id_of(name)?)).collect()
}

/// The last commits of a `removed` group may be listed only under the names that the catalog keeps for it, so the event is added
/// under those too.
fn add_event(records: &Partitions, event: &RawDocument, restored_time: Timestamp, removed: &[GroupId]) -> Result<()> {
    let Ok(lsid) = event.get_document("lsid") else { return Ok(()) };
    let kind = match shows_a_transaction(event) {
        _ if time_of(event)? <= restored_time => RESTORED,
        true => COMMITTED_LATER,
        false => WRITTEN_LATER,
    };
    let (own, label) = (session_in(lsid, "id")?, Label { kind, number: event.get_i64("txnNumber")?.cast_unsigned() });
    removed.iter().map(|&group| own.kept_for(group)).chain([own]).try_for_each(|session| {
        let id = Binary { subtype: BinarySubtype::Generic, bytes: session.0.to_vec() };
        records.add(hash_of(session_prefix(session).as_bytes()), label, &rawdoc! {"id": id})
    })
}

fn write_piece(piece: &Partition, time: Timestamp, file: &mut FileWriter) -> Result<()> {
    let (mut listing, [mut restored, mut written_later, mut committed_later]) =
        (BTreeMap::new(), <[Ids; 3]>::default());
    let mut merged = MergedBlocks::default();
    piece.each_record(|Label { kind, number }, record| {
        match (kind, record.get_bool(GONE.as_str()).is_ok()) {
            (CERTAIN_BLOCK | POSSIBLE_BLOCK, _) => merged.add(record, kind == CERTAIN_BLOCK)?,
            (RESTORED, _) => _ = restored.insert((session_in(record, "id")?, number)),
            (WRITTEN_LATER, _) => _ = written_later.insert((session_in(record, "id")?, number)),
            (COMMITTED_LATER, _) => _ = committed_later.insert((session_in(record, "id")?, number)),
            (LISTED, true) => _ = listing.remove(record.get_str("_id")?),
            (LISTED, false) => _ = listing.insert(record.get_str("_id")?.to_owned(), record.to_owned()),
            (_, true) => {}
            (LISTED_LATER, false) if marks_harm_after(record, time) => {}
            (_, false) => {
                // Another backup was restored into the cluster, and perhaps only after this time.
                let is_too_sure = record.get_bool("certain").unwrap_or(false);
                let outcome = if is_too_sure {
                    restated(prefix_of(record)?, false, record.get_array("blocks")?.to_owned())
                } else {
                    record.to_owned()
                };
                listing.entry(record.get_str("_id")?.to_owned()).or_insert(outcome);
            }
        }
        Ok(())
    })?;
    let (whole, absent) = (&(&restored - &written_later) - &committed_later, &committed_later - &restored);
    merged.write(&whole, &absent, |outcome| file.extend(&[outcome]))?;
    for outcome in listing.values() {
        let blocks = documents(outcome, "blocks").unwrap_or_default();
        // What a restore brought, a loss watermark and a fence say nothing of this cluster's events.
        if ["backup", "erasedBy", "lost", FENCED].iter().any(|name| field(outcome, name).is_some()) {
            file.extend(&[outcome])?;
            continue;
        }
        let (mut possible, mut certain, mut has_shrunk) = (RawArrayBuf::new(), RawArrayBuf::new(), false);
        for block in blocks {
            let (bits, written) =
                (block.get_binary("bits")?.bytes, block.get_binary("written").map_or(&[][..], |it| it.bytes));
            let (mut kept, mut sure) = (bits.to_vec(), vec![0; bits.len()]);
            for (byte, bit) in places_of(&absent, start_of(block)?, bits.len()) {
                kept[byte] &= !bit | written.get(byte).unwrap_or(&0);
            }
            for (byte, bit) in places_of(&whole, start_of(block)?, bits.len()) {
                sure[byte] |= bits[byte] & bit;
            }
            has_shrunk |= kept != bits;
            possible.push(with_bits(block, &kept));
            if sure.iter().any(|&byte| byte != 0) {
                certain.push(with_bits(block, &sure));
            }
        }
        let prefix = prefix_of(outcome)?;
        let shrunk = has_shrunk.then(|| restated(prefix, false, possible));
        file.extend(&[shrunk.as_ref().unwrap_or(outcome)])?;
        if !certain.is_empty() {
            file.extend(&[&restated(prefix, true, certain)])?;
        }
    }
    Ok(())
}

/// A restore marks what it erases before it does so. A mark that came with a backup has another history's time, and format 30's has none.
fn marks_harm_after(outcome: &RawDocument, time: Timestamp) -> bool {
    let time = u64::from(time.time) << 32 | u64::from(time.increment);
    field(outcome, "backup").is_none() && outcome.get_i64("erasedAt").is_ok_and(|at| at.cast_unsigned() > time)
}

/// A block has a bit for each of a session's numbers from `first` on. This gives the byte and the bit of each that is among `ids`.
fn places_of(ids: &Ids, (session, first): (SessionId, u64), bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let end = first.saturating_add(8 * bytes as u64);
    let places = ids.range((session, first)..(session, end)).map(move |(_, number)| (number - first) as usize);
    places.map(|place| (place / 8, 1 << (place % 8)))
}

/// Its session, and its first number.
pub(in crate::backup) fn start_of(block: &RawDocument) -> Result<(SessionId, u64)> {
    Ok((session_in(block, "session")?, block.get_i64("first")?.cast_unsigned()))
}

fn with_bits(block: &RawDocument, bits: &[u8]) -> RawDocumentBuf {
    let mut other = without(block, "bits");
    other.append(cstr!("bits"), RawBinaryRef { subtype: BinarySubtype::Generic, bytes: bits });
    other
}

/// A document about the session with this prefix, with an `_id` of its own.
pub(super) fn restated(prefix: &str, is_certain: bool, blocks: RawArrayBuf) -> RawDocumentBuf {
    let digest = sha256(&[blocks.as_bytes(), &[is_certain.into()]].concat());
    rawdoc! {"_id": format!("{prefix}.{}", &digest[..32]), "certain": is_certain, "blocks": blocks}
}

pub(in crate::backup) fn session_prefix(session: SessionId) -> String {
    format!("s.{}", hex(&session.with_tag(0).0))
}

/// Its `_id` without the digest.
fn prefix_of(outcome: &RawDocument) -> Result<&str> {
    let id = outcome.get_str("_id")?;
    Ok(id.rsplit_once('.').map_or(id, |(prefix, _)| prefix))
}

fn session_in(document: &RawDocument, field: &str) -> Result<SessionId> {
    Ok(SessionId(document.get_binary(field)?.bytes.try_into().context("a malformed session")?))
}
