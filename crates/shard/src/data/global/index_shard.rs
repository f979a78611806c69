//! Storing and finding the entries of global indexes. They have no versions and take no locks: a lookup that sees too
//! many, even ones that are later rolled back, only makes its router ask a group that it could have spared.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_document::Code;
use waybill_protocol::{
    CollectionId, Entries, GLOBAL_ENTRY_BYTES_MAX, GlobalEntry, IndexId, Lookup, Posting, Rule, Timestamp,
};
use waybill_storage::{IndexEntry, Mutation, Scan, Store, StoreError, Table};

use crate::base::halt::{Result, damaged, fail};
use crate::base::keys::{self, index_prefix, prefix_end};
use crate::data::collections::CollectionState;
use crate::data::global::Newcomers;
use crate::log::Log;
use crate::log::overlay::{Secrecy, View};

/// Only one posting in this many is counted, so that the others write one row and read none.
const POSTINGS_PER_SAMPLE: u64 = 64;
const ENTRIES_MAX: u32 = 1024;
/// For each entry that a lookup wants.
const NEWCOMERS_MAX: usize = 3;
const RANGES_MAX: usize = 256;
/// A key that has been posted with more shard keys than this is checked in every group.
const RIVALS_MAX: usize = 32;

/// What an index shard knows of one generation, beside its entries.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Kept {
    #[serde(deserialize_with = "waybill_protocol::countable")]
    pub(crate) postings: u64,
    pub(crate) is_irregular: bool,
}

pub(crate) fn kept(view: View<'_>, collection: CollectionId, stored_as: IndexId) -> Result<Kept, StoreError> {
    Ok(view.record(&keys::kept(collection, stored_as))?.unwrap_or_default())
}

/// A generation that the definition lacks has been removed, so nobody will miss its entries.
pub(crate) fn post(
    log: &mut Log,
    store: &dyn Store,
    collection: &CollectionState,
    postings: &[Posting],
    newcomers: &mut Newcomers,
) -> Result<()> {
    let id = collection.id();
    for posting in postings.iter().filter(|posting| collection.global_index_stored_as(posting.stored_as).is_some()) {
        if let Some(entry) = &posting.entry {
            let row = row_of(&index_prefix(id, posting.stored_as), entry)?;
            newcomers.note(&row);
            log.put(Table::Indexes, &row, IndexEntry::Live.encode().into(), Secrecy::UntilCommitted);
            if !posting.is_sampled(id, POSTINGS_PER_SAMPLE) {
                continue;
            }
        }
        let mut kept = kept(log.view(store), id, posting.stored_as)?;
        match posting.entry {
            Some(_) => kept.postings += POSTINGS_PER_SAMPLE,
            None => kept.is_irregular = true,
        }
        log.put_record(keys::kept(id, posting.stored_as), &kept);
    }
    log.count_operation();
    Ok(())
}

/// The caller has promised that the group's clock will stay above `time`.
pub(crate) fn look_up(
    view: View<'_>,
    stored_as: IndexId,
    lookup: &Lookup,
    time: Timestamp,
    newcomers: &Newcomers,
) -> Result<Option<Entries>> {
    let is_irregular = kept(view, lookup.collection.id, stored_as)?.is_irregular;
    if lookup.ranges.len() > RANGES_MAX || is_irregular && Rule::HeedIrregular.holds() {
        return Ok(None);
    }
    let prefix = index_prefix(lookup.collection.id, stored_as);
    let mut ranges: Vec<_> = lookup.ranges.iter().filter(|range| range.start < range.end).collect();
    if lookup.reverse {
        ranges.reverse();
    }
    let wanted = lookup.entries_max.min(ENTRIES_MAX) as usize;
    let (mut entries, mut uncounted) = (Vec::new(), 0);
    for range in ranges {
        let (start, end) = (&[&prefix, &range.start[..]].concat(), &[&prefix, &range.end[..]].concat());
        let mut rows =
            view.scan(Scan { table: Table::Indexes, start, end, reverse: lookup.reverse, one_document: false });
        while rows.advance()? {
            let entry = entry_of(&rows.key()[prefix.len()..]).ok_or_else(|| damaged("a global index's entry"))?;
            if entries.len() >= wanted + uncounted {
                return Ok(Some(Entries { entries, next: Some(entry.key), time }));
            }
            uncounted += usize::from(uncounted < NEWCOMERS_MAX * wanted && newcomers.includes(rows.key()));
            entries.push(entry);
        }
    }
    Ok(Some(Entries { entries, next: None, time }))
}

/// The other shard keys that this digested entry's key has been posted with, if they are few and known. Also whether it is there itself.
pub(crate) fn rivals(
    view: View<'_>,
    collection: CollectionId,
    stored_as: IndexId,
    entry: &GlobalEntry,
) -> Result<(Option<Vec<Bytes>>, bool)> {
    let prefix = index_prefix(collection, stored_as);
    let start = &[&prefix, &entry.key[..]].concat();
    let mut rows =
        view.scan(Scan { table: Table::Indexes, start, end: &prefix_end(start), reverse: false, one_document: false });
    let (mut rivals, mut is_posted) = (Vec::new(), false);
    while rows.advance()? {
        let other = entry_of(&rows.key()[prefix.len()..]).ok_or_else(|| damaged("a global index's entry"))?;
        if !other.has_shard_key() || rivals.len() >= RIVALS_MAX {
            return Ok((None, is_posted));
        } else if other == *entry {
            is_posted = true;
        } else {
            rivals.push(other.shard_key);
        }
    }
    Ok((Some(rivals), is_posted))
}

pub(crate) fn remove(log: &mut Log, collection: CollectionId, stored_as: IndexId) {
    let start = index_prefix(collection, stored_as);
    log.append(Mutation::DeleteRange { table: Table::Indexes, start: &start, end: &prefix_end(&start) });
    log.delete_record(keys::kept(collection, stored_as));
}

fn row_of(prefix: &[u8], GlobalEntry { key, value_bytes, shard_key }: &GlobalEntry) -> Result<Bytes> {
    if key.len() + shard_key.len() > GLOBAL_ENTRY_BYTES_MAX {
        return Err(fail(Code::BadValue, "an entry of a global index is too long"));
    }
    Ok([prefix, key, shard_key, &value_bytes.to_be_bytes(), &(shard_key.len() as u16).to_be_bytes()].concat().into())
}

fn entry_of(row: &[u8]) -> Option<GlobalEntry> {
    let (rest, shard_key_bytes) = row.split_last_chunk()?;
    let (keys, value_bytes) = rest.split_last_chunk()?;
    let key_bytes = keys.len().checked_sub(u16::from_be_bytes(*shard_key_bytes).into())?;
    let mut key = Bytes::copy_from_slice(keys);
    Some(GlobalEntry { shard_key: key.split_off(key_bytes), key, value_bytes: u16::from_be_bytes(*value_bytes) })
}
