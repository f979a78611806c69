//! Requests whose rows are on disk.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use bson::rawdoc;
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::{Prefetch, ShardConfig, Successor};
use waybill_storage::{MemoryStore, Rows, Scan, Store, StoreError, Table};

use crate::primary::*;

const DOCUMENTS: i32 = 300;

/// A row of a document or an index is in memory once it has been read from disk.
struct Disk {
    rows: MemoryStore,
    in_memory: RefCell<BTreeSet<Vec<u8>>>,
    reads: Cell<usize>,
}

#[derive(Clone, Copy)]
struct Reader<'a> {
    disk: &'a Disk,
    may_wait: bool,
}

impl Store for Reader<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.disk.rows.get(table, key)
    }

    fn scan<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        Box::new(DiskRows(*self, self.disk.rows.scan(scan)))
    }

    fn cached(&self) -> Option<Box<dyn Store + '_>> {
        Some(Box::new(Reader { may_wait: false, ..*self }))
    }
}

struct DiskRows<'a>(Reader<'a>, Box<dyn Rows + 'a>);

impl Rows for DiskRows<'_> {
    fn advance(&mut self) -> Result<bool, StoreError> {
        let (Reader { disk, may_wait }, found) = (self.0, self.1.advance()?);
        if found && !disk.in_memory.borrow().contains(self.key()) {
            may_wait.then_some(()).ok_or(StoreError::Miss)?;
            disk.in_memory.borrow_mut().insert(self.key().to_vec());
            disk.reads.set(disk.reads.get() + 1);
        }
        Ok(found)
    }

    fn key(&self) -> &[u8] {
        self.1.key()
    }

    fn value(&self) -> &[u8] {
        self.1.value()
    }
}

struct Served {
    page: Page,
    parks: usize,
    prefetched_rows: usize,
    rows_waited_for: usize,
}

fn cold_primary() -> Primary {
    let mut primary = Primary::new(ShardConfig::default());
    let built = primary.add_index(rawdoc! { "key": { "site": 1 }, "name": "site" });
    primary.call(built).unwrap();
    for id in 0..DOCUMENTS {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "site": DOCUMENTS - id })));
    }
    primary.fail_over();
    primary.pass(200);
    primary
}

/// Serves one page with nothing in memory, and checks it against the page that a store in memory gives.
fn serve(filter: bson::RawDocumentBuf, prefetches_work: bool) -> Served {
    let mut primary = cold_primary();
    let read = primary.read_request(query(filter), ReadTime::Fresh { floor: Timestamp::ZERO }, None);
    let request = Request::Read(Read { page_documents_max: u32::MAX, ..read });
    let disk = Disk { rows: primary.store.clone(), in_memory: RefCell::default(), reads: Cell::new(0) };
    let (store, id) = (Reader { disk: &disk, may_wait: true }, RequestId(u64::MAX));

    let message = RouterMessage::Request { id, request: request.clone() };
    primary.shard.handle_message(&store, primary.now, LinkId(1), message).unwrap();
    let (mut parks, mut prefetched_rows) = (0, 0);
    while let Some(Prefetch { id, misses }) = primary.shard.poll_prefetch() {
        let before = disk.reads.get();
        misses.iter().filter(|_| prefetches_work).for_each(|miss| miss.repeat(&store).unwrap());
        (parks, prefetched_rows) = (parks + 1, prefetched_rows + disk.reads.get() - before);
        // Ends the turn, so that the request is not put off.
        primary.pass(1);
        primary.shard.handle_prefetched(&store, primary.now, id).unwrap();
    }
    let cold = page(primary.await_answer(id));
    // Otherwise that read would count as live traffic, and make the next turn short.
    primary.pass(200);
    assert!(cold.documents == page(primary.call(request)).documents);
    Served { page: cold, parks, prefetched_rows, rows_waited_for: disk.reads.get() - prefetched_rows }
}

#[test]
fn a_read_of_one_document_fetches_no_other() {
    let served = serve(rawdoc! { "_id": 7 }, true);
    assert_eq!((served.page.matched, served.parks, served.prefetched_rows, served.rows_waited_for), (1, 1, 1, 0));
}

#[test]
fn long_searches_are_parked_only_a_few_times_and_never_wait_for_the_disk() {
    let all: bson::RawArrayBuf = (0..=DOCUMENTS).collect();
    for filter in [
        rawdoc! {},
        rawdoc! { "site": { "$gte": 0 } },
        rawdoc! { "_id": { "$in": all.clone() } },
        rawdoc! { "site": { "$in": all } },
    ] {
        let served = serve(filter, true);
        assert_eq!((served.page.matched, served.rows_waited_for), (DOCUMENTS as u64, 0));
        assert!((2..=12).contains(&served.parks), "{} parks", served.parks);
    }
}

#[test]
fn a_request_is_answered_even_if_no_prefetch_works() {
    let served = serve(rawdoc! { "site": { "$gte": 0 } }, false);
    assert_eq!(served.page.matched, DOCUMENTS as u64);
    assert!(served.rows_waited_for > 0);
    assert_eq!(served.parks, 2, "a third try at the same rows would only add to the wait");
}

#[test]
fn an_index_is_built_without_waiting_for_the_disk() {
    let mut primary = cold_primary();
    let disk = Disk { rows: primary.store.clone(), in_memory: RefCell::default(), reads: Cell::new(0) };
    let (store, mut prefetched_rows) = (Reader { disk: &disk, may_wait: true }, 0);
    primary.collection.version += 1;
    let spec = bytes(rawdoc! { "key": { "depot": 1 }, "name": "depot" });
    primary.collection.indexes.push(Index { id: IndexId(99), spec });
    let collection = primary.collection.clone();
    primary.send(Install::of(collection));
    let built = primary.send(request::AwaitIndex { collection: primary.collection.id, index: IndexId(99) });
    for _ in 0..100 {
        primary.now.instant = primary.now.instant + std::time::Duration::from_millis(3);
        primary.shard.handle_timeout(&store, primary.now).unwrap();
        if let Some(Prefetch { id, misses }) = primary.shard.poll_prefetch() {
            let before = disk.reads.get();
            misses.iter().for_each(|miss| miss.repeat(&store).unwrap());
            prefetched_rows += disk.reads.get() - before;
            primary.shard.handle_prefetched(&store, primary.now, id).unwrap();
        }
    }
    primary.replicate();
    primary.answer(built).unwrap().unwrap();
    assert_eq!((prefetched_rows, disk.reads.get()), (DOCUMENTS as usize, DOCUMENTS as usize));
}

#[test]
fn a_successor_takes_over_prepared_writes_without_waiting_for_their_documents() {
    let mut primary = cold_primary();
    for id in 0..DOCUMENTS {
        let mut transaction = primary.begin();
        primary.write_in(&mut transaction, delete(rawdoc! { "_id": id }));
        primary.prepare(&transaction, &[GROUP, GroupId(1)]);
    }
    let disk = Disk { rows: primary.store.clone(), in_memory: RefCell::default(), reads: Cell::new(0) };
    let (store, mut prefetched_rows) = (Reader { disk: &disk, may_wait: true }, 0);
    let records = Scan { table: Table::Records, start: &[0], end: &[0xFF], reverse: false, one_document: false };
    let mut records = store.scan(records);
    while records.advance().unwrap() {}
    disk.reads.set(0);

    let mut successor = Successor::new(ShardConfig::default(), GROUP, Term(9), primary.now.instant);
    while successor.take_slice(&store, primary.now).unwrap().is_none() {
        if let Some(Prefetch { id, misses }) = successor.poll_prefetch() {
            assert!(successor.poll_timeout().is_none());
            let before = disk.reads.get();
            misses.iter().for_each(|miss| miss.repeat(&store).unwrap());
            prefetched_rows += disk.reads.get() - before;
            successor.handle_prefetched(id);
        }
        assert!(successor.poll_timeout().is_some());
    }
    assert_eq!((prefetched_rows, disk.reads.get()), (DOCUMENTS as usize, DOCUMENTS as usize));
}
