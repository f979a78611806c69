//! A capped collection evicts only for an insert that happens, however many steps that takes.

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::{Cap, trusted};
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::*;

const ENTRIES: i32 = 400;
const ENTRY_BYTES: i32 = 14;

fn insert(document: RawDocumentBuf) -> Change {
    Change::Insert(bytes(document))
}

fn full_log() -> Primary {
    let mut primary = Primary::new(ShardConfig { rows_per_turn: 64, ..ShardConfig::default() });
    primary.collection.options = bytes(rawdoc! { "capped": true, "size": ENTRIES * ENTRY_BYTES });
    let built = primary.add_index(Cap::index().to_document());
    primary.call(built).unwrap();
    (0..ENTRIES).for_each(|id| _ = primary.write(insert(rawdoc! { "_id": id })));
    primary
}

/// It leaves room for ten entries.
fn report() -> Change {
    insert(rawdoc! { "_id": -1, "text": "x".repeat(((ENTRIES - 12) * ENTRY_BYTES) as usize) })
}

fn ids(primary: &mut Primary, filter: RawDocumentBuf) -> Vec<i32> {
    let time = ReadTime::At(primary.begin().snapshot);
    let (found, _) = primary.read(primary.read_request(query(filter), time, None));
    found.iter().map(|it| trusted(it).get_i32("_id").unwrap()).collect()
}

#[test]
fn an_insert_that_is_refused_has_evicted_nothing() {
    let mut primary = full_log();
    let [large, small] = [report(), insert(rawdoc! { "_id": -1 })].map(|change| {
        primary.pass(10);
        let request = primary.alone(change);
        primary.send(request)
    });
    let [large, small] = [large, small].map(|id| result(primary.await_answer(id)).is_error());
    assert_ne!(large, small);
    assert_eq!(ids(&mut primary, rawdoc! {}).len(), if large { ENTRIES as usize } else { 11 });
}

#[test]
fn an_election_leaves_every_entry_or_the_insert_and_its_retry_keeps_the_cap() {
    for steps in [1, 10, 30, 100] {
        let mut primary = full_log();
        let request = primary.alone(report());
        primary.send(request.clone());
        primary.pass(steps);
        primary.fail_over();
        let left = ids(&mut primary, rawdoc! {});
        assert!(left.contains(&-1) || left.len() == ENTRIES as usize, "{} are left", left.len());
        assert!(!result(primary.call(request)).is_error());
        assert_eq!(ids(&mut primary, rawdoc! {}), Vec::from_iter((ENTRIES - 10..ENTRIES).chain([-1])));
    }
}

#[test]
fn a_large_insert_ends_beside_small_ones_that_would_take_its_room() {
    let mut primary = full_log();
    let request = primary.alone(report());
    let large = primary.send(request);
    let has_ended = (ENTRIES..2 * ENTRIES).any(|id| {
        primary.write(insert(rawdoc! { "_id": id, "text": "x".repeat(1000) }));
        primary.answer(large).is_some()
    });
    assert!(has_ended);
}

#[test]
fn of_two_upserts_with_long_searches_one_inserts() {
    let mut primary = full_log();
    let upserts = [1, 2].map(|number| {
        let target = Target { query: query(rawdoc! { "job": "new" }), only: None };
        let update = bytes(rawdoc! { "u": { "$setOnInsert": { "_id": -i32::from(number) } } });
        let request = primary.alone(Change::Update { target, update, upsert: Some([number; 12]), image: None });
        primary.send(request)
    });
    for id in upserts {
        assert!(matches!(result(primary.await_answer(id)), StatementResult::Done { .. }));
    }
    assert_eq!(ids(&mut primary, rawdoc! { "job": "new" }).len(), 1);
}

#[test]
fn a_successor_makes_the_rest_of_the_room_unasked() {
    let mut primary = full_log();
    let request = primary.alone(report());
    primary.send(request);
    while ids(&mut primary, rawdoc! { "_id": -1 }).is_empty() {
        primary.pass(1);
    }
    primary.fail_over();
    assert!(!ids(&mut primary, rawdoc! { "_id": ENTRIES - 11 }).is_empty(), "it should have had more to do");
    primary.pass(2000);
    assert_eq!(ids(&mut primary, rawdoc! {}), Vec::from_iter((ENTRIES - 10..ENTRIES).chain([-1])));
}

#[test]
fn an_upserts_long_search_misses_no_match_that_passes_behind_it() {
    for steps in [0, 1, 2, 4, 8, 16] {
        let mut primary = full_log();
        let mark = |id: i32, current: bool| update(rawdoc! { "_id": id }, rawdoc! { "$set": { "current": current } });
        primary.write(mark(ENTRIES - 1, true));
        primary.pass(100);
        let target = Target { query: query(rawdoc! { "current": true }), only: None };
        let seen = bytes(rawdoc! { "u": { "$inc": { "seen": 1 } } });
        let request = primary.alone(Change::Update { target, update: seen, upsert: Some([1; 12]), image: None });
        let upsert = primary.send(request);
        primary.pass(steps);
        primary.write(mark(0, true));
        primary.write(mark(ENTRIES - 1, false));
        assert!(matches!(result(primary.await_answer(upsert)), StatementResult::Done { matched: true, .. }));
    }
}

#[test]
fn an_upsert_of_the_oldest_match_ends_beside_inserts_that_evict_it() {
    let mut primary = full_log();
    let mut ids = ENTRIES..;
    let mut next_job = || ids.next().map(|id| insert(rawdoc! { "_id": id, "n": id })).unwrap();
    (0..ENTRIES).for_each(|_| _ = primary.write(next_job()));
    let query = Query { sort: Some(bytes(rawdoc! { "n": 1 })), ..query(rawdoc! { "worker": null }) };
    let (target, update) = (Target { query, only: None }, bytes(rawdoc! { "u": { "$set": { "worker": 1 } } }));
    let request = primary.alone(Change::Update { target, update, upsert: Some([1; 12]), image: None });
    let upsert = primary.send(request);
    let answer = (0..10_000).find_map(|_| {
        assert!(!primary.write(next_job()).is_error());
        primary.pass(1);
        primary.answer(upsert)
    });
    assert!(matches!(answer.map(result), Some(StatementResult::Done { matched: true, .. })));
}

#[test]
fn a_late_copy_of_an_insert_evicts_nothing() {
    let mut primary = full_log();
    let request = primary.alone(insert(rawdoc! { "_id": ENTRIES }));
    primary.call(request.clone()).unwrap();
    primary.write(update(rawdoc! { "_id": ENTRIES }, rawdoc! { "$set": { "text": "x".repeat(100) } }));
    assert!(!result(primary.call(request)).is_error());
    assert_eq!(ids(&mut primary, rawdoc! {}).len(), ENTRIES as usize);
}

#[test]
fn the_largest_document_is_stored_with_its_position() {
    let largest = insert(rawdoc! { "_id": -1, "text": "x".repeat(waybill_document::DOCUMENT_BYTES_MAX - 25) });
    assert!(!full_log().write(largest).is_error());
}
