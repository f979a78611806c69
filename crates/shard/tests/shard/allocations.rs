//! How often the commonest requests allocate, from their bytes to their replies. Unlike a time, that is exact on any machine.
#![allow(unsafe_code, reason = "only an allocator can count allocations")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use bson::rawdoc;
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::*;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Counting;

thread_local! {
    static ALLOCATIONS: Cell<usize> = const { Cell::new(0) };
}

// SAFETY: the system's allocator does all the work.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: likewise.
        unsafe { System.dealloc(block, layout) }
    }
}

const REQUESTS: usize = 50;

/// The mean for one session's requests, each in an entry of its own.
fn allocations(primary: &mut Primary, mut request: impl FnMut(&Primary, WriteScope, i32) -> Request) -> usize {
    let (session, mut count) = (primary.fresh_id().session, 0);
    for number in 1..=REQUESTS as u64 {
        let scope = WriteScope::Alone { id: TransactionId { session, number }, floor: Timestamp::ZERO };
        let message = encode(&request(primary, scope, number as i32));
        let before = ALLOCATIONS.get();
        let id = primary.send(decode::<Request>(&message).unwrap());
        count += ALLOCATIONS.get() - before;
        match primary.await_answer(id).unwrap() {
            Reply::Page(page) => assert_eq!(page.documents.len(), 1),
            written => assert!(matches!(result(Ok(written)), StatementResult::Done { modified: true, .. })),
        }
    }
    count / REQUESTS
}

#[test]
fn requests_by_id_allocate_little() {
    let mut primary = Primary::new(ShardConfig::default());
    primary.collection.shard_key = Some(bytes(rawdoc! { "customer": "hashed" }));
    for key in [rawdoc! { "tracking": 1 }, rawdoc! { "customer": 1, "scannedAt": -1 }] {
        let built = primary.add_index(rawdoc! { "name": format!("by{}", primary.collection.version), "key": key });
        primary.call(built).unwrap();
    }
    let filter = |id: i32| rawdoc! { "_id": id, "customer": "Larkspur" };

    let insert = allocations(&mut primary, |primary, scope, id| {
        let shipment =
            rawdoc! { "_id": id, "customer": "Larkspur", "tracking": id, "scannedAt": 0, "notes": "x".repeat(3000) };
        primary.write_request(scope, Change::Insert(bytes(shipment)))
    });
    let scan = allocations(&mut primary, |primary, scope, id| {
        let change = rawdoc! { "$set": { "scannedAt": id, "depot": "Oslo" }, "$inc": { "revision": 1 } };
        primary.write_request(scope, update(filter(id), change))
    });
    let read = allocations(&mut primary, |primary, _, id| {
        let read = primary.read_request(query(filter(id)), ReadTime::Fresh { floor: Timestamp::ZERO }, None);
        Read { limit: Some(1), ..read }.into()
    });
    assert!(insert <= 45 && scan <= 50 && read <= 15, "an insert makes {insert}, an update {scan}, a read {read}");
}
