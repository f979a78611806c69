//! However much is prepared, and however many wait for it, each turn of a primary does a bounded amount of work.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::trusted;
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::*;

const TWO_GROUPS: [GroupId; 2] = [GROUP, GroupId(1)];
const FRESH: ReadTime = ReadTime::Fresh { floor: Timestamp::ZERO };
const TURN: usize = 100;

fn with_stock(documents: i32) -> Primary {
    let mut primary = Primary::new(ShardConfig { rows_per_turn: TURN as u32, ..ShardConfig::default() });
    for id in 0..documents {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "count": 0, "text": "x".repeat(300) })));
    }
    primary
}

fn add_one(id: i32) -> Change {
    update(rawdoc! { "_id": id }, rawdoc! { "$inc": { "count": 1 } })
}

fn prepare(primary: &mut Primary, transaction: &Transaction) -> Request {
    let Vote::Prepared { ballot, time } = primary.seal(transaction, &TWO_GROUPS) else { panic!("refused") };
    Request::Decide { attempt: ballot.attempt, decision: Decision::Commit(time) }
}

/// Open transactions that each share the documents below `documents`, and add one to each.
fn sharers(primary: &mut Primary, count: usize, documents: i32) -> Vec<Transaction> {
    let mut sharers: Vec<_> = (0..count).map(|_| Transaction { may_share: true, ..primary.begin() }).collect();
    primary.pass(1);
    for id in 0..documents {
        primary.write(update(rawdoc! { "_id": id }, rawdoc! { "$set": { "busy": true } }));
        for sharer in &mut sharers {
            let write = primary.send_in(sharer, add_one(id), true);
            assert!(matches!(primary.await_answer(write), Ok(Reply::Written(Written { shared: true, .. }))));
        }
    }
    sharers
}

fn send_find(primary: &mut Primary, filter: RawDocumentBuf) -> RequestId {
    let read = primary.read_request(query(filter), FRESH, None);
    primary.send(Request::Read(Read { page_documents_max: u32::MAX, ..read }))
}

fn count_of(document: &Document) -> i32 {
    trusted(document).get_i32("count").unwrap()
}

#[test]
fn a_batch_of_decisions_reruns_only_a_turns_worth_of_the_reads_that_wait() {
    let mut primary = with_stock(1);
    let decisions: Vec<_> = sharers(&mut primary, 200, 1).iter().map(|it| prepare(&mut primary, it)).collect();
    let reads: Vec<_> = (0..500).map(|_| send_find(&mut primary, rawdoc! { "_id": 0 })).collect();
    primary.pass(200);
    let waits_before = primary.shard.status().counters.lock_waits;
    for decision in decisions {
        primary.send(decision);
    }
    let reruns = primary.shard.status().counters.lock_waits - waits_before;
    assert!(reruns <= TURN as u64, "{reruns} reads were run again without a break");
    for read in reads {
        assert_eq!(count_of(&page(primary.await_answer(read)).documents[0]), 200);
    }
}

#[test]
fn a_crowd_of_waiting_writers_is_reviewed_a_turns_worth_at_a_time() {
    let mut primary = with_stock(1);
    let sharers = sharers(&mut primary, 50, 1);
    sharers.iter().for_each(|sharer| drop(prepare(&mut primary, sharer)));
    let writers: Vec<_> = (0..500).map(|_| primary.begin()).collect();
    for mut writer in writers {
        primary.send_in(&mut writer, delete(rawdoc! { "_id": 0 }), true);
    }
    primary.pass(500);
    assert_eq!(primary.shard.status().waiting, 500);
    // All are now past their patience, so each that is reviewed gives up.
    primary.now.instant = primary.now.instant + Duration::from_secs(3);
    primary.tell(RouterMessage::Ping { router: ROUTER, oldest_snapshot: None });
    primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
    assert!((500 - TURN..500).contains(&primary.shard.status().waiting));
    primary.pass(500);
    assert_eq!(primary.shard.status().waiting, 0);
}

#[test]
fn a_search_waits_for_prepared_increments_by_the_fields_that_it_tests_and_not_by_its_bytes() {
    let mut primary = with_stock(1);
    let sharer = sharers(&mut primary, 1, 1)[0];
    let decision = prepare(&mut primary, &sharer);
    for text in ["count".to_owned(), "y".repeat(100_000)] {
        let find = send_find(&mut primary, rawdoc! { "$or": [{ "text": text }, { "sku": 1 }] });
        assert_eq!(page(primary.await_answer(find)).matched, 0);
    }
    let swayed = [
        rawdoc! { "count": 1 },
        rawdoc! { "$and": [{ "$or": [{ "sku": 1 }, { "$nor": [{ "count": 0 }] }] }] },
        rawdoc! { "$or": [{ "$expr": { "$eq": ["$count", 1] } }] },
        rawdoc! { "$jsonSchema": { "properties": { "count": { "minimum": 1 } } } },
    ];
    let finds = swayed.map(|filter| send_find(&mut primary, filter));
    primary.pass(20);
    primary.call(decision).unwrap();
    assert_eq!(finds.map(|find| page(primary.await_answer(find)).matched), [1; 4]);
}

#[test]
fn looking_through_prepared_writes_counts_towards_a_turn() {
    let mut primary = with_stock(1000);
    let built = primary.add_index(rawdoc! { "key": { "sku": 1 }, "name": "sku" });
    primary.call(built).unwrap();
    let sharer = sharers(&mut primary, 1, 1000)[0];
    prepare(&mut primary, &sharer);
    primary.pass(200);
    let pages_before = primary.shard.status().counters.pages;
    for _ in 0..10 {
        let read = primary.read_request(query(rawdoc! { "sku": 1 }), FRESH, None);
        primary.send(Request::Read(read));
    }
    assert_eq!(primary.shard.status().counters.pages - pages_before, 1);
}
