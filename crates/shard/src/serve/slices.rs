//! Serving a backup's slices; see `SliceRead`. A primary admits each read, and a secondary does the work if one can.
//!
//! Invariant: the pages of a slice have one stamp for each document that the group held in it at their time, in the order of
//! their keys. That holds whichever members read them, since a page ends only between two documents.

use bson::spec::BinarySubtype;
use bson::{Binary, rawdoc};
use bytes::Bytes;
use waybill_document::{Code, Digest, trusted};
use waybill_protocol::{
    CollectionId, Document, Page, Read, ReadIndex, ReadTime, Slice, SliceRead, SliceTask, Stamp, Timestamp,
};
use waybill_storage::{Scan, Store, StoreError, Table, VersionKind, split_version, version_key, versions_end};

use crate::base::halt::{Result, damaged, fail};
use crate::base::keys::{DocumentKey, collection_prefix, prefix_end};
use crate::base::wait::Progress;
use crate::data::Data;
use crate::data::documents::{DocumentScan, load};
use crate::data::quantiles::cut_documents;
use crate::data::search::Search;
use crate::env::Env;
use crate::env::budget::{ROWS_PER_STATEMENT, rows_in};
use crate::log::Log;
use crate::log::overlay::View;
use crate::log::view_rows::Values;
use crate::serve::read::admit;
use crate::txn::Transactions;

/// A router decodes a page without a break, and a secondary must read one from a slow disk well within the router's patience.
const PAGE_BYTES: usize = 1 << 20;
const DIGESTED_PAGE_BYTES: usize = 2 << 20;
/// Passing a key costs far less than a query's row does.
const KEYS_PER_SECONDARY_ROW: usize = 8;
const SECONDARY_SLICES_MAX: u64 = 16;
const PRIMARY_SLICES_MAX: u64 = 8;
/// Stepping over this many versions costs about as much as seeking past them.
const STEPS_BEFORE_SEEK: usize = 16;

/// A slice as the rows of one view.
struct Rows<'a> {
    view: View<'a>,
    start: Vec<u8>,
    end: Vec<u8>,
    time: Timestamp,
}

/// A page as it is filled.
#[derive(Default)]
struct Copied {
    rows_max: usize,
    bytes_max: usize,
    stamps: Vec<u8>,
    bodies: Vec<Document>,
    body_bytes: usize,
    /// How many documents it has passed, deleted ones included.
    rows: usize,
    resume: Option<Bytes>,
}

/// The primary's part. It reads only if it must, and then in short turns, and it leaves out no body.
pub(super) fn read(
    env: &mut Env,
    log: &mut Log,
    data: &Data,
    txns: &Transactions,
    store: &dyn Store,
    (read, SliceRead { slice, task }): (&Read, &SliceRead),
    progress: &mut Progress,
) -> Result<Page> {
    let ReadTime::At(time) = read.time else { return Err(fail(Code::BadValue, "a slice is read at a given time")) };
    let (id, collection) = (read.collection.id, data.collections().as_stored(read.collection.id)?);
    let search = Search::new(collection, &read.query, &read.yields, time, None)?;
    admit(env, log, data, txns, read, &search, time, progress)?;
    env.charge(ROWS_PER_STATEMENT);
    let rows = Rows::of(log.view(store), id, slice, time);
    match task {
        SliceTask::Cut { bytes_min }
            if data.collections().live(id).is_some() && data.sizes().of(id).bytes / 2 < *bytes_min =>
        {
            Ok(Page::empty(time))
        }
        _ if read.may_use_backups => {
            let read_index = ReadIndex { time, name: search.collection.name, entry: None };
            Ok(Page { read_index: Some(read_index.into()), ..Page::empty(time) })
        }
        SliceTask::Cut { bytes_min } => Ok(rows.cut(*bytes_min, PRIMARY_SLICES_MAX)?),
        SliceTask::Copy { .. } | SliceTask::Digest(_) => {
            env.check_rested(usize::MAX)?;
            let copied = rows.copy_all(Copied::up_to(env.slice_rows() as usize, PAGE_BYTES))?;
            env.charge(copied.rows + rows_in(copied.body_bytes));
            env.note_long(copied.rows);
            copied.into_page(task, time)
        }
    }
}

/// The secondary's part. Its caller checks afterwards that no row which it needed has been removed meanwhile.
pub(super) fn read_as_secondary(
    view: View<'_>,
    collection: CollectionId,
    SliceRead { slice, task }: &SliceRead,
    time: Timestamp,
    rows_max: u32,
) -> Result<Page> {
    let rows = Rows::of(view, collection, slice, time);
    let up_to = |bytes_max| Copied::up_to(KEYS_PER_SECONDARY_ROW * rows_max as usize, bytes_max);
    let copied = match *task {
        SliceTask::Cut { bytes_min } => return Ok(rows.cut(bytes_min, SECONDARY_SLICES_MAX)?),
        SliceTask::Copy { since: None } => rows.copy_all(up_to(PAGE_BYTES))?,
        SliceTask::Copy { since: Some(since) } => rows.copy_since(since, up_to(PAGE_BYTES))?,
        SliceTask::Digest(_) => rows.copy_all(up_to(DIGESTED_PAGE_BYTES))?,
    };
    copied.into_page(task, time)
}

impl<'a> Rows<'a> {
    fn of(view: View<'a>, collection: CollectionId, slice: &Slice, time: Timestamp) -> Self {
        let prefix = collection_prefix(collection);
        let start = [&prefix[..], &slice.from].concat();
        let end = slice.until.as_ref().map_or_else(|| prefix_end(&prefix), |until| [&prefix[..], until].concat());
        Self { view, end: end.max(start.clone()), start, time }
    }

    fn cut(&self, bytes_min: u64, slices_max: u64) -> Result<Page, StoreError> {
        let slices = self.view.estimate_bytes(self.scan())? / bytes_min.max(1);
        let cuts = cut_documents(self.view, &self.start, &self.end, slices.min(slices_max) as u32)?;
        let later_parts = cuts.iter().map(|key| Bytes::copy_from_slice(within_collection(key))).collect();
        Ok(Page { later_parts, ..Page::empty(self.time) })
    }

    fn scan(&self) -> Scan<'_> {
        Scan { table: Table::Documents, start: &self.start, end: &self.end, reverse: false, one_document: false }
    }

    fn copy_all(&self, mut copied: Copied) -> Result<Copied, StoreError> {
        let mut scan = DocumentScan::new(self.view, self.start.clone(), self.end.clone(), false, self.time)
            .paged(copied.rows_max as u32);
        while let Some((key, version)) = scan.next()?
            && copied.has_room_for(&key)
        {
            if let Some(body) = version.body.filter(|_| key.bytes()[..] >= *self.start) {
                copied.add(&key, version.time, Some(body));
            }
        }
        Ok(copied)
    }

    /// It goes through the keys alone, so a document that has not changed costs no read of its blob.
    fn copy_since(&self, since: Timestamp, mut copied: Copied) -> Result<Copied, StoreError> {
        let mut rows = self.view.scan_with(self.scan(), Values::AtHand);
        let (mut current, mut is_settled, mut steps) = (None::<DocumentKey>, false, 0);
        while rows.advance()? {
            let (document, time, kind) = split_version(rows.key()).ok_or_else(|| damaged("a version's key"))?;
            if current.as_ref().is_none_or(|key| key.bytes() != document) {
                let key = DocumentKey::from_row(document).ok_or_else(|| damaged("a document's key"))?;
                if !copied.has_room_for(&key) {
                    break;
                }
                (current, is_settled, steps) = (Some(key), *document < *self.start, 0);
            }
            let key = current.as_ref().expect("it has just been set");
            steps += 1;
            if !is_settled && time <= self.time {
                is_settled = true;
                match kind {
                    VersionKind::Deleted => {}
                    _ if time <= since => copied.add(key, time, None),
                    _ => {
                        let body = load(self.view, key, self.time)?.body;
                        copied.add(key, time, Some(body.ok_or_else(|| damaged("a version that has gone"))?));
                    }
                }
            } else if steps % STEPS_BEFORE_SEEK == 0 {
                let wanted = || version_key(key.bytes(), self.time, VersionKind::Whole);
                rows.seek(&if is_settled { versions_end(key.bytes()) } else { wanted() });
            }
        }
        Ok(copied)
    }
}

impl Copied {
    fn up_to(rows_max: usize, bytes_max: usize) -> Self {
        Self { rows_max: rows_max.max(1), bytes_max, ..Self::default() }
    }

    /// If it has none, the next page begins with that document. A large one may take a page far past its size.
    fn has_room_for(&mut self, key: &DocumentKey) -> bool {
        let is_full = self.rows >= self.rows_max || self.body_bytes + self.stamps.len() >= self.bytes_max;
        if is_full {
            self.resume = Some(Bytes::copy_from_slice(within_collection(key)));
        }
        self.rows += 1;
        !is_full
    }

    fn add(&mut self, key: &DocumentKey, time: Timestamp, body: Option<Document>) {
        Stamp { key: within_collection(key), time, has_body: body.is_some() }.append_to(&mut self.stamps);
        self.body_bytes += body.as_ref().map_or(0, Document::len);
        self.bodies.extend(body);
    }

    fn into_page(self, task: &SliceTask, time: Timestamp) -> Result<Page> {
        let (first, matched, bodies) = if let SliceTask::Digest(owned) = task {
            let (is_owned, mut digest) = (owned.test()?, Digest::default());
            self.bodies.iter().filter(|body| is_owned(body)).for_each(|body| digest.add(trusted(body)));
            (rawdoc! { "digest": digest.to_string() }, digest.documents, Vec::new())
        } else {
            let stamps = Binary { subtype: BinarySubtype::Generic, bytes: self.stamps };
            (rawdoc! { "stamps": stamps }, self.bodies.len() as u64, self.bodies)
        };
        let documents = std::iter::once(first.into_bytes().into()).chain(bodies).collect();
        Ok(Page { documents, matched, resume: self.resume, ..Page::empty(time) })
    }
}

fn within_collection(key: &DocumentKey) -> &[u8] {
    &key.bytes()[collection_prefix(key.collection()).len()..]
}
