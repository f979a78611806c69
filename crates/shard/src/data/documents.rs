//! The versions of documents.
//!
//! Invariant: a document's versions rise in time in the order in which they are logged, so each delta applies to the
//! row after it. Writers hold the document's lock, and a commit raises the clock before it unlocks.

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use waybill_protocol::{Document, Timestamp};
use waybill_storage::{Chain, Scan, StoreError, Table, VersionKind, split_version, version_key, versions_end};

use crate::base::cache::Cache;
use crate::base::halt::damaged;
use crate::base::keys::DocumentKey;
use crate::data::holders::{Holders, UniqueKey};
use crate::env::budget::{KEYS_PER_ROW, rows_in};
use crate::log::dead_runs::LeapingRows;
use crate::log::overlay::{EntryNumber, View};
use crate::log::view_rows::{Values, ViewRows};

/// They are passed without a break. A large one counts as many.
const VERSIONS_PASSED_MAX: usize = 50_000;

/// A document's state from `time` on. The default is that of a document that never existed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Version {
    pub(crate) time: Timestamp,
    pub(crate) body: Option<Document>,
    /// How many deltas lie between this version and a whole one.
    pub(crate) deltas: u8,
    pub(crate) reveal_after: EntryNumber,
}

/// Holds the latest version of recently used documents, so that a busy one is neither sought nor rebuilt.
///
/// Invariant: what it holds of a document is its latest staged version, whichever thread has put it here.
pub(crate) struct Documents {
    latest: RwLock<Cache<CacheKey, Version>>,
    holders: Mutex<Holders>,
}

/// Most lie within their slots, so that a search follows no pointer to compare one.
type CacheKey = SmallVec<[u8; 32]>;

impl Documents {
    pub(crate) fn new(cache_bytes: usize) -> Self {
        let for_holders = cache_bytes / 64;
        Self { latest: Cache::new(cache_bytes - for_holders).into(), holders: Holders::new(for_holders).into() }
    }

    /// The latest version, if that needs no reading. It is only for deciding what to wait for.
    pub(crate) fn peek(&self, key: &DocumentKey) -> Option<Document> {
        self.latest.write().get(&key.bytes()[..])?.body.clone()
    }

    pub(crate) fn latest(&self, view: View<'_>, key: &DocumentKey) -> Result<Version, StoreError> {
        self.at(view, key, Timestamp::MAX, true)
    }

    /// A long scan passes `remember: false`, so as not to push out the documents that are really in use.
    pub(crate) fn at(
        &self,
        view: View<'_>,
        key: &DocumentKey,
        time: Timestamp,
        remember: bool,
    ) -> Result<Version, StoreError> {
        let latest = if remember {
            Some(self.cached_or_loaded(view, key, false)?)
        } else {
            self.latest.read().peek(&key.bytes()[..]).cloned()
        };
        let version = match latest {
            Some(latest) if latest.time <= time => latest,
            _ => load(view, key, time)?,
        };
        view.note_seen(version.reveal_after);
        Ok(version)
    }

    /// For a document that is about to be inserted. That there is none is remembered too.
    pub(crate) fn latest_or_vacancy(&self, view: View<'_>, key: &DocumentKey) -> Result<Version, StoreError> {
        self.cached_or_loaded(view, key, true)
    }

    fn cached_or_loaded(&self, view: View<'_>, key: &DocumentKey, keeps_vacancy: bool) -> Result<Version, StoreError> {
        if let Some(cached) = self.latest.write().get(&key.bytes()[..]) {
            return Ok(cached.clone());
        }
        let began = view.staged().sequence(Table::Documents);
        let latest = load(view, key, Timestamp::MAX)?;
        if latest.body.is_some() || keeps_vacancy {
            let (start, end) = (key.bytes(), &versions_end(key.bytes()));
            let versions = Scan { table: Table::Documents, start, end, reverse: false, one_document: true };
            // A version is staged before it is remembered, so one that this check is too early for will replace ours.
            let mut cache = self.latest.write();
            if view.staged().is_unchanged(versions, began) {
                insert(&mut cache, key, latest.clone());
            }
        }
        Ok(latest)
    }

    /// Whether a long scan may leave its documents here, since they would push no others out.
    pub(crate) fn has_room(&self) -> bool {
        self.latest.read().has_room()
    }

    pub(crate) fn forget(&self, key: &DocumentKey) {
        self.latest.write().take(&key.bytes()[..]);
    }

    /// For a version that has just been staged.
    pub(crate) fn remember(&self, key: DocumentKey, latest: Version) {
        insert(&mut self.latest.write(), &key, latest);
    }

    pub(super) fn guess_holder(&self, key: UniqueKey<'_>) -> Option<DocumentKey> {
        self.holders.lock().guess(key)
    }

    pub(super) fn note_holder(&self, key: UniqueKey<'_>, holder: &DocumentKey) {
        self.holders.lock().note(key, holder);
    }
}

fn insert(cache: &mut Cache<CacheKey, Version>, key: &DocumentKey, latest: Version) {
    let bytes = key.bytes().len() + latest.body.as_ref().map_or(0, Bytes::len);
    cache.insert(CacheKey::from_slice(key.bytes()), latest, bytes);
}

pub(crate) fn load(view: View<'_>, key: &DocumentKey, time: Timestamp) -> Result<Version, StoreError> {
    let (start, end) = (version_key(key.bytes(), time, VersionKind::Whole), versions_end(key.bytes()));
    loop {
        let mut rows =
            view.scan(Scan { table: Table::Documents, start: &start, end: &end, reverse: false, one_document: true });
        if !rows.advance()? {
            return Ok(Version::default());
        } else if let Some(version) = assemble(&mut rows, key)? {
            return Ok(version);
        }
    }
}

/// After the one time, and by the other. The cost is added to `rows_read`.
pub(crate) fn may_have_been_deleted(
    view: View<'_>,
    key: &DocumentKey,
    (after, by): (Timestamp, Timestamp),
    rows_read: &mut usize,
) -> Result<bool, StoreError> {
    let [start, end] = [by, after].map(|time| version_key(key.bytes(), time, VersionKind::Whole));
    let mut rows =
        view.scan(Scan { table: Table::Documents, start: &start, end: &end, reverse: false, one_document: true });
    let mut passed = 0;
    while rows.advance()? {
        passed += 1 + rows_in(rows.value().len()) * KEYS_PER_ROW;
        if split(&rows)?.1 == VersionKind::Deleted || passed > VERSIONS_PASSED_MAX {
            view.note_seen(rows.reveal_after());
            *rows_read += passed / KEYS_PER_ROW;
            return Ok(true);
        }
    }
    *rows_read += passed / KEYS_PER_ROW;
    Ok(false)
}

fn split(rows: &ViewRows<'_>) -> Result<(Timestamp, VersionKind), StoreError> {
    split_version(rows.key()).map(|(_, time, kind)| (time, kind)).ok_or_else(|| damaged("a version's key"))
}

/// Builds the version that `rows` is on, and leaves `rows` on the whole version that it rests on.
///
/// Nothing if the scan has reopened the store meanwhile, and must begin this document again: its deltas may have been
/// folded into a row that the scan had passed.
fn assemble(rows: &mut ViewRows<'_>, key: &DocumentKey) -> Result<Option<Version>, StoreError> {
    let (time, kind) = split(rows)?;
    let reveal_after = rows.reveal_after();
    if kind == VersionKind::Deleted {
        return Ok(Some(Version { time, reveal_after, ..Version::default() }));
    }
    let broken = || damaged(format_args!("the versions of {key:?} before {time:?}"));
    let (mut chain, mut row, reopenings) = (Chain::default(), (time, kind), rows.reopenings());
    while let (time, kind @ (VersionKind::Delta | VersionKind::Merged)) = row {
        chain.push(time, kind, rows.value());
        let has_older = rows.advance()? && rows.key().starts_with(key.bytes());
        if rows.reopenings() != reopenings {
            return Ok(None);
        } else if !has_older {
            return Err(broken());
        }
        row = split(rows)?;
    }
    let body = chain.apply_to(rows.value()).filter(|_| row.1 == VersionKind::Whole);
    let body: Document = body.ok_or_else(broken)?.into();
    // A row that was logged wrongly is on every member. It must not crash each in turn.
    if !waybill_document::is_well_formed(&body) {
        return Err(broken());
    }
    Ok(Some(Version { time, body: Some(body), deltas: chain.deltas().try_into().unwrap_or(u8::MAX), reveal_after }))
}

/// The documents in a range of keys, each as it was at one time. Deleted ones are included, without a body, except for
/// runs of them that are known.
pub(crate) struct DocumentScan<'a> {
    view: View<'a>,
    reverse: bool,
    time: Timestamp,
    rows: LeapingRows<'a>,
    /// The document that the rows are on.
    last: Option<DocumentKey>,
    cache: Option<&'a Documents>,
    /// Each document that the cache has adds one, and each that must be sought takes two.
    credit: usize,
}

/// A document that a scan has come to.
pub(crate) enum Met {
    Version(Version),
    /// It was judged where it lay, and has been neither copied nor checked.
    Rejected {
        time: Timestamp,
        bytes: usize,
    },
}

/// Stepping over this many versions costs about as much as seeking past them.
const STEPS_BEFORE_SEEK: usize = 16;
/// Copying and checking a document of this size costs about as much as finding it in the cache.
const COPIED_BYTES_MAX: usize = 256;

impl<'a> DocumentScan<'a> {
    pub(crate) fn new(view: View<'a>, start: Vec<u8>, end: Vec<u8>, reverse: bool, time: Timestamp) -> Self {
        let range = Scan { table: Table::Documents, start: &start, end: &end, reverse, one_document: false };
        Self { view, reverse, time, rows: LeapingRows::new(view, range, time), last: None, cache: None, credit: 8 }
    }

    /// A large document takes a read of its own, so for as long as the cache has most of them, only their keys are scanned.
    pub(crate) fn through(mut self, cache: &'a Documents) -> Self {
        self.rows.set_values(Values::AtHand);
        self.cache = Some(cache);
        self
    }

    /// `rows_max` is the most that the caller will take.
    pub(crate) fn paged(mut self, rows_max: u32) -> Self {
        self.rows.set_rows_max(rows_max);
        self
    }

    pub(crate) fn next(&mut self) -> Result<Option<(DocumentKey, Version)>, StoreError> {
        Ok(match self.next_unless(|_| false)? {
            Some((key, Met::Version(version))) => Some((key, version)),
            _ => None,
        })
    }

    /// `is_rejected` is asked only of the documents that lie whole in one row.
    pub(crate) fn next_unless(
        &mut self,
        is_rejected: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<(DocumentKey, Met)>, StoreError> {
        while self.advance_to_next_document()? {
            let rows = self.rows.rows();
            let (document, time, kind) = split_version(rows.key()).ok_or_else(|| damaged("a version's key"))?;
            let key = DocumentKey::from_row(document).ok_or_else(|| damaged("a document's key"))?;
            let (row, reveal_after) = (rows.value(), rows.reveal_after());
            let is_current = time <= self.time && !self.reverse;
            if is_current
                && kind == VersionKind::Whole
                && bson::RawDocument::from_bytes(row).is_ok()
                && is_rejected(row)
            {
                let bytes = row.len();
                self.view.note_seen(reveal_after);
                self.pass(&key, None);
                return Ok(Some((key, Met::Rejected { time, bytes })));
            }
            let newest = if time > self.time {
                None
            } else if let Some(newest) = self.newest(&key, kind)? {
                Some(newest).filter(|newest| newest.time <= self.time)
            } else {
                self.rows.read_all_from(key.bytes());
                continue;
            };
            self.pass(&key, newest.as_ref().filter(|newest| newest.body.is_none()));
            let version = newest.map_or_else(|| load(self.view, &key, self.time), Ok)?;
            self.view.note_seen(version.reveal_after);
            return Ok(Some((key, Met::Version(version))));
        }
        Ok(None)
    }

    fn pass(&mut self, key: &DocumentKey, deletion: Option<&Version>) {
        self.rows.pass(key.bytes(), deletion.map(|deletion| (deletion.time, deletion.reveal_after)));
        self.last = Some(key.clone());
    }

    /// Of the document that the rows are on. Nothing if the scan should begin it again, reading every value.
    fn newest(&mut self, key: &DocumentKey, kind: VersionKind) -> Result<Option<Version>, StoreError> {
        let bytes = self.rows.rows().value().len();
        let is_in_row = kind == VersionKind::Deleted || kind == VersionKind::Whole && bytes > 0;
        let is_at_hand = !self.reverse && (is_in_row || self.rows.values() == Values::All);
        let cache = self.cache.filter(|_| !(is_at_hand && is_in_row && bytes <= COPIED_BYTES_MAX));
        if let Some(cached) =
            cache.and_then(|it| it.latest.read().peek(&key.bytes()[..]).filter(|it| it.body.is_some()).cloned())
        {
            self.credit += 1;
            return Ok(Some(cached));
        } else if is_at_hand {
            return assemble(self.rows.rows(), key);
        } else if self.reverse {
            return load(self.view, key, Timestamp::MAX).map(Some);
        }
        let sought = match (cache.filter(|cache| cache.has_room()), self.credit.checked_sub(2)) {
            (Some(cache), _) => cache.latest(self.view, key),
            (None, Some(credit)) => {
                self.credit = credit;
                load(self.view, key, Timestamp::MAX)
            }
            (None, None) => return Ok(None),
        };
        // From the disk, a scan's rows are fetched together.
        if matches!(sought, Err(StoreError::Miss)) { Ok(None) } else { sought.map(Some) }
    }

    pub(crate) fn leapt_dead_by(&self) -> Timestamp {
        self.rows.leapt_dead_by()
    }

    fn advance_to_next_document(&mut self) -> Result<bool, StoreError> {
        if let Some(last) = self.last.take() {
            // Stepping backwards is as dear as a seek, and would fetch each version's value.
            let steps = if self.reverse { 0 } else { STEPS_BEFORE_SEEK };
            for _ in 0..steps {
                if !self.rows.advance()? {
                    return Ok(false);
                } else if !self.rows.rows().key().starts_with(last.bytes()) {
                    return Ok(true);
                }
            }
            self.rows.skip(last.bytes());
        }
        self.rows.advance()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use waybill_protocol::encode;
    use waybill_storage::{Batch, Fold, MemoryStore, Piece, Rows, Store};

    use super::*;
    use crate::log::overlay::{Overlay, Secrecy};

    /// Its first scan stalls until the overlay's rows have been applied and folded.
    struct Stalling {
        overlay: Cell<Option<Overlay>>,
        before: MemoryStore,
        after: MemoryStore,
    }

    impl Store for Stalling {
        fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
            self.after.get(table, key)
        }

        fn scan<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
            let Some(mut overlay) = self.overlay.take() else { return self.after.scan(scan) };
            overlay.handle_applied(overlay.latest());
            self.before.scan(scan)
        }
    }

    #[test]
    fn a_document_loads_although_it_is_folded_while_its_deltas_are_read() {
        let key = DocumentKey::from_row(b"\0\0\0\x01pallet\x80").unwrap();
        // The small one is stored whole, and the large one's deltas are merged.
        for (padding, is_scan) in [(10, false), (10, true), (2000, false), (2000, true)] {
            let body = |scans: u8| bson::rawdoc! { "n": i32::from(scans), "text": "x".repeat(padding) }.into_bytes();
            let mut overlay = Overlay::default();
            for scans in 0..12 {
                let delta = encode(&vec![Piece::Old(0, 7), Piece::New(&[scans]), Piece::Old(8, body(0).len() - 8)]);
                let (kind, row) = if scans == 0 { (VersionKind::Whole, body(0)) } else { (VersionKind::Delta, delta) };
                let version = version_key(key.bytes(), Timestamp(scans.into()), kind);
                overlay.put_copy(Table::Documents, &version, &row, Secrecy::Decided);
            }
            let next = version_key(b"\0\0\0\x01parcel\x80", Timestamp(1), VersionKind::Whole);
            overlay.put_copy(Table::Documents, &next, &body(99), Secrecy::Decided);
            let (mut after, mut folded) = (MemoryStore::default(), Batch::default());
            after.apply_entry(&overlay.take_entry().unwrap().1).unwrap();
            let all = Scan { table: Table::Documents, start: b"", end: b"\xff", reverse: false, one_document: false };
            let (folds, _) = Fold::find(&after, &mut *after.scan(all), Timestamp::MAX, usize::MAX).unwrap();
            folds[0].mutations().for_each(|mutation| folded.push(mutation));
            after.apply_entry(&folded.into_entry()).unwrap();

            let (staged, seen) = (overlay.staged().clone(), Cell::default());
            let store = Stalling { overlay: Some(overlay).into(), before: MemoryStore::default(), after };
            let view = View::new(&store, &staged, &seen);
            if is_scan {
                let mut scan = DocumentScan::new(view, Vec::new(), all.end.to_vec(), false, Timestamp::MAX);
                let bodies = Vec::from_iter(std::iter::from_fn(|| scan.next().unwrap()?.1.body));
                assert_eq!(bodies, [body(11), body(99)]);
            } else {
                assert_eq!(load(view, &key, Timestamp::MAX).unwrap().body.unwrap(), body(11));
            }
        }
    }
}
