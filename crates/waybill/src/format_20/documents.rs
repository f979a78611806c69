//! The latest version of each document of a stopped member of format 20, whether in its store or only in its log.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Context;
use waybill_protocol::Timestamp;
use waybill_storage::{Batch, Chain, Mutation, Scan, Store, Table, VersionKind, split_version};

/// One document's rows, and so the newest first.
type Versions = BTreeMap<Vec<u8>, Vec<u8>>;

/// What the log's last entries do to the documents.
#[derive(Default)]
struct Unflushed<'a> {
    written: BTreeMap<&'a [u8], Versions>,
    deleted_ranges: Vec<Range<&'a [u8]>>,
    /// By document, the newest of its stored rows that is gone.
    deleted_from: BTreeMap<&'a [u8], &'a [u8]>,
}

impl<'a> Unflushed<'a> {
    fn of(entries: &'a [Vec<u8>]) -> anyhow::Result<Self> {
        let mut all = Self::default();
        for mutation in entries.iter().flat_map(|entry| Batch::mutations(entry)) {
            match mutation? {
                Mutation::Put { table: Table::Documents, key, value } => {
                    all.written.entry(split(key)?.0).or_default().insert(key.into(), value.into());
                }
                Mutation::DeleteRange { table: Table::Documents, start, end } => {
                    all.written.values_mut().for_each(|rows| rows.retain(|key, _| !(start..end).contains(&&key[..])));
                    all.deleted_ranges.push(start..end);
                }
                Mutation::DeleteVersions { newest } => {
                    let document = split(newest)?.0;
                    all.written.entry(document).or_default().split_off(newest);
                    all.deleted_from.entry(document).and_modify(|from| *from = newest.min(from)).or_insert(newest);
                }
                _ => {}
            }
        }
        Ok(all)
    }

    fn deletes(&self, document: &[u8], key: &[u8]) -> bool {
        self.deleted_from.get(document).is_some_and(|from| key >= *from)
            || self.deleted_ranges.iter().any(|range| range.contains(&key))
    }
}

/// Gives each live document's collection, the time of its last change, and its bytes.
pub(super) fn walk(
    store: &dyn Store,
    entries: &[Vec<u8>],
    mut visit: impl FnMut(u32, Timestamp, &[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut unflushed = Unflushed::of(entries)?;
    let mut scan =
        store.scan(Scan { table: Table::Documents, start: &[0], end: &[0xFF; 5], reverse: false, one_document: false });
    let mut has_more = scan.advance()?;
    while has_more {
        let document = split(scan.key())?.0.to_vec();
        let mut versions = unflushed.written.remove(&document[..]).unwrap_or_default();
        while has_more && split(scan.key())?.0 == document {
            if !unflushed.deletes(&document, scan.key()) {
                versions.entry(scan.key().into()).or_insert_with(|| scan.value().into());
            }
            has_more = scan.advance()?;
        }
        visit_latest(&versions, &mut visit)?;
    }
    unflushed.written.values().try_for_each(|versions| visit_latest(versions, &mut visit))
}

fn visit_latest(
    versions: &Versions,
    visit: &mut impl FnMut(u32, Timestamp, &[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (mut chain, mut changed_at) = (Chain::default(), Timestamp::default());
    for (key, value) in versions {
        let (document, time, kind) = split(key)?;
        changed_at = changed_at.max(time);
        match kind {
            VersionKind::Deleted => break,
            VersionKind::Delta | VersionKind::Merged => chain.push(time, kind, value),
            VersionKind::Whole => {
                let body = chain.apply_to(value);
                let collection = document.first_chunk().context("a document's key is damaged")?;
                return visit(u32::from_be_bytes(*collection), changed_at, &body.context("a document is damaged")?);
            }
        }
    }
    Ok(())
}

fn split(key: &[u8]) -> anyhow::Result<(&[u8], Timestamp, VersionKind)> {
    split_version(key).context("a document's key is damaged")
}
