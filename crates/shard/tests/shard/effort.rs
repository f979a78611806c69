//! No request, however large its documents or its query, gets a long hold on the node's thread or its memory.

use std::collections::BTreeSet;
use std::time::Duration;

use bson::{RawArrayBuf, rawdoc};
use waybill_document::Code;
use waybill_protocol::*;
use waybill_protocol::{Records, request};
use waybill_shard::ShardConfig;
use waybill_storage::{Scan, Store, Table};

use crate::primary::*;

const MIB: usize = 1 << 20;

fn with_documents(count: i32, text_bytes: usize) -> Primary {
    let mut primary = Primary::new(ShardConfig::default());
    for id in 0..count {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "text": "x".repeat(text_bytes) })));
    }
    // Otherwise those inserts would count as live traffic, and make every turn short.
    primary.pass(200);
    primary
}

fn read_all(primary: &Primary, filter: bson::RawDocumentBuf, yields: Yield) -> Read {
    let read = primary.read_request(query(filter), ReadTime::Fresh { floor: Timestamp::ZERO }, None);
    Read { yields, page_documents_max: u32::MAX, ..read }
}

fn first_page(primary: &mut Primary, filter: bson::RawDocumentBuf, yields: Yield) -> Page {
    page(primary.call(Request::Read(read_all(primary, filter, yields))))
}

fn numbers(count: i32) -> RawArrayBuf {
    (0..count).collect()
}

fn code(result: StatementResult) -> Option<Code> {
    if let StatementResult::Failed(error) = result { Some(error.code) } else { None }
}

#[test]
fn a_page_ends_sooner_when_its_documents_or_their_projections_are_large() {
    assert!(first_page(&mut with_documents(20, MIB), rawdoc! {}, Yield::Count).matched < 10);
    let projection = Yield::Projected(bytes(rawdoc! { "text": { "$literal": "x".repeat(MIB) } }));
    assert!(first_page(&mut with_documents(20, 1), rawdoc! {}, projection).documents.len() < 10);
}

#[test]
fn a_page_ends_sooner_when_its_filter_is_costly() {
    let sum = rawdoc! { "$sum": { "$map": { "input": { "$range": ["$_id", 50_000] }, "in": "$$this" } } };
    assert!(first_page(&mut with_documents(20, 1), rawdoc! { "$expr": sum }, Yield::Count).matched < 10);
}

#[test]
fn a_turn_that_begins_with_a_costly_write_takes_no_other_from_the_backlog() {
    let mut primary = Primary::new(ShardConfig { rows_per_turn: 10, ..ShardConfig::default() });
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 0 })));
    primary.pass(200);
    let before = primary.shard.status().counters.statements;
    for _ in 0..3 {
        let sum = rawdoc! { "$sum": { "$map": { "input": { "$range": ["$_id", 50_000] }, "in": "$$this" } } };
        let request = primary.alone(update(rawdoc! { "_id": 0, "$expr": sum }, rawdoc! { "$inc": { "n": 1 } }));
        primary.send(request);
    }
    for turn in 1..=3 {
        primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
        assert_eq!(primary.shard.status().counters.statements - before, turn);
    }
}

#[test]
fn a_long_list_of_absent_values_is_searched_in_pages() {
    let mut primary = with_documents(0, 0);
    for id in [0, 999, 1000, 1001, 4999] {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id })));
    }
    let filter = rawdoc! { "_id": { "$in": numbers(5000) } };
    assert!(first_page(&mut primary, filter.clone(), Yield::Documents).resume.is_some());
    for direction in [1, -1] {
        let mut read = read_all(&primary, filter.clone(), Yield::Documents);
        read.query.sort = Some(bytes(rawdoc! { "_id": direction }));
        assert_eq!(primary.read(read).0.len(), 5);
    }
}

#[test]
fn a_batch_of_large_updates_is_spread_over_small_entries_and_waits_for_replication() {
    let mut primary = with_documents(100, MIB);
    let lengthen = |id| {
        let target = Target { query: query(rawdoc! { "_id": id }), only: None };
        let update = bytes(rawdoc! { "u": [{ "$set": { "text": { "$concat": ["$text", "y"] } } }] });
        Statement {
            number: id as u32,
            change: Change::Update { target, update, upsert: None, image: None },
            digest: None,
        }
    };
    let scope = WriteScope::Alone { id: primary.fresh_id(), floor: Timestamp::ZERO };
    let (collection, statements) = (primary.collection.reference(), (0..100).map(lengthen).collect());
    let write = primary.send(Request::Write(Write {
        collection,
        scope,
        statements,
        ordered: true,
        unvalidated: false,
        may_use_reserve: false,
        posted: Vec::new(),
    }));
    assert!(primary.shard.status().overlay_bytes < 10 * MIB);
    for _ in 0..100 {
        primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
    }
    assert!(primary.shard.status().overlay_bytes < ShardConfig::default().overlay_bytes_max + 2 * MIB);
    assert!(matches!(primary.await_answer(write), Ok(Reply::Written(written)) if written.results.len() == 100));
}

#[test]
fn a_crowd_on_one_large_document_leaves_room_for_another_collections_write() {
    let mut primary = with_documents(1, 2 * MIB);
    let mut change = update(rawdoc! { "_id": 0 }, rawdoc! { "$inc": { "count": 1 } });
    if let Change::Update { image, .. } = &mut change {
        *image = Some(Image::After);
    }
    let crowd = Vec::from_iter((0..50).map(|_| primary.alone(change.clone())));
    (primary.collection.id, primary.collection.namespace) = (CollectionId(8), "freight.notes".into());
    primary.install();
    for request in crowd {
        primary.send(request);
        primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
    }
    let small = primary.alone(Change::Insert(bytes(rawdoc! { "_id": 0 })));
    assert!(matches!(primary.call(small), Ok(Reply::Written(_))));
}

#[test]
fn an_index_on_large_documents_is_built_in_small_steps() {
    let mut primary = with_documents(20, MIB);
    let built = primary.add_index(rawdoc! { "key": { "site": 1 }, "name": "site" });
    let built = primary.send(built);
    primary.pass(6);
    assert!(primary.answer(built).is_none());
    primary.await_answer(built).unwrap();
    let all = first_page(&mut primary, rawdoc! { "site": null }, Yield::Ids);
    assert!(all.index.is_some_and(|index| index != IndexId::PRIMARY));
    assert_eq!(primary.read(read_all(&primary, rawdoc! { "site": null }, Yield::Ids)).0.len(), 20);
}

#[test]
fn a_crowd_of_scans_is_served_a_few_at_a_time() {
    let mut primary = with_documents(8, MIB);
    let scan = Request::Read(read_all(&primary, rawdoc! {}, Yield::Count));
    let scans: Vec<_> = (0..100).map(|_| primary.send(scan.clone())).collect();
    assert!(primary.shard.status().counters.pages < 20);
    scans.into_iter().for_each(|scan| assert_eq!(page(primary.await_answer(scan)).matched, 8));
}

#[test]
fn beside_live_requests_a_scan_takes_short_turns_and_rests() {
    let mut primary = with_documents(8, 4 * MIB);
    let mut scan = read_all(&primary, rawdoc! {}, Yield::Count);
    let mut rested = false;
    for _ in 0..8 {
        primary.write(update(rawdoc! { "_id": -1 }, rawdoc! { "$set": { "live": true } }));
        let id = primary.send(Request::Read(scan.clone()));
        rested |= primary.shard.status().waiting > 0;
        let page = page(primary.await_answer(id));
        assert_eq!(page.matched, 1);
        (scan.time, scan.resume) = (ReadTime::At(page.time), page.resume);
    }
    assert!(rested);
}

#[test]
fn a_document_whose_index_entries_would_be_vast_is_refused() {
    let mut primary = with_documents(0, 0);
    let built = primary.add_index(rawdoc! { "key": { "stops": 1 }, "name": "stops" });
    primary.call(built).unwrap();
    for (id_bytes, stops, refused) in [(60_000, 1000, true), (10, 200_000, true), (10, 100_000, false)] {
        let insert = Change::Insert(bytes(rawdoc! { "_id": "x".repeat(id_bytes), "stops": numbers(stops) }));
        assert_eq!(code(primary.write(insert)), refused.then_some(Code::ExceededMemoryLimit));
    }
}

#[test]
fn deletions_count_towards_a_transactions_size() {
    let mut primary = with_documents(5, 8 * MIB);
    let mut transaction = primary.begin();
    let failure = (0..5).find_map(|id| code(primary.write_in(&mut transaction, delete(rawdoc! { "_id": id }))));
    assert_eq!(failure, Some(Code::TransactionTooLarge));
}

#[test]
fn new_work_is_served_though_the_backlog_is_seconds_behind() {
    let mut primary = with_documents(2000, 1);
    let count = read_all(&primary, rawdoc! {}, Yield::Count);
    let mut crowd: Vec<_> = (0..20).map(|_| primary.send(Request::Read(count.clone()))).collect();
    primary.now.instant = primary.now.instant + std::time::Duration::from_secs(2);
    crowd.push(primary.send(Request::Read(count)));
    assert!(crowd.into_iter().all(|id| primary.await_answer(id).is_ok()));
}

/// A search of one list for each item of another would take minutes. This takes about a second.
#[test]
#[allow(clippy::disallowed_methods, reason = "this is no core")]
fn a_later_statement_of_a_transaction_costs_no_more_for_the_keys_that_an_earlier_one_changed() {
    let set = |id: i32, fields| update(rawdoc! { "_id": id }, rawdoc! { "$set": fields });
    let timed = |primary: &mut Primary, transaction: &mut Transaction, change| {
        let began = std::time::Instant::now();
        assert_eq!(code(primary.write_in(transaction, change)), None);
        began.elapsed()
    };
    for (count, second) in
        [(110_000, set(1, rawdoc! { "empty": true })), (55_000, set(2, rawdoc! { "serials": numbers(55_000) }))]
    {
        let mut primary = with_documents(0, 0);
        let built = primary.add_index(rawdoc! { "key": { "serials": 1 }, "name": "serials", "unique": true });
        primary.call(built).unwrap();
        primary.write(Change::Insert(bytes(rawdoc! { "_id": 1, "serials": numbers(count) })));
        primary.write(Change::Insert(bytes(rawdoc! { "_id": 2, "serials": "none" })));
        let mut transaction = primary.begin();
        let first = timed(&mut primary, &mut transaction, set(1, rawdoc! { "serials": [] }));
        let second = timed(&mut primary, &mut transaction, second);
        assert!(second < 30 * first + std::time::Duration::from_secs(3), "{first:?}, and then {second:?}");
    }
}

#[test]
fn a_batch_that_passes_one_unique_key_along_takes_turns_by_the_documents_that_had_it() {
    let mut primary = with_documents(0, 0);
    let built = primary.add_index(rawdoc! { "key": { "baton": 1 }, "name": "baton", "unique": true });
    primary.call(built).unwrap();
    let pass = |id: i32| [Change::Insert(bytes(rawdoc! { "_id": id, "baton": 1 })), delete(rawdoc! { "_id": id })];
    let mut transaction = primary.begin();
    let mut turns_for = |ids: std::ops::Range<i32>| {
        let id = primary.send_batch_in(&mut transaction, ids.flat_map(pass).collect(), false);
        let answered = |_: &usize| (primary.pass(1), primary.answer(id)).1.map(Result::unwrap).is_some();
        (1..).find(answered).unwrap()
    };
    let early = turns_for(0..200);
    turns_for(200..2000);
    let late = turns_for(2000..2200);
    assert!(late > 3 * early, "{early} turns at first, and {late} later");
}

const LONG_BATCHES: usize = 6;

/// Each session has the receipts of a long batch, which take a turn to read, and which a new primary has not cached.
fn after_long_batches(config: ShardConfig) -> (Primary, Vec<TransactionId>) {
    let mut primary = Primary::new(ShardConfig { rows_per_turn: 100, ..config });
    let ids: Vec<_> = (0..LONG_BATCHES).map(|_| primary.fresh_id()).collect();
    let batches: Vec<_> = ids.iter().map(|&id| primary.send(misses(&primary, id, 2000))).collect();
    batches.into_iter().for_each(|batch| drop(primary.await_answer(batch).unwrap()));
    primary.fail_over();
    primary.pass(1);
    (primary, ids)
}

fn misses(primary: &Primary, id: TransactionId, count: u32) -> Request {
    let change = delete(rawdoc! { "_id": 0 });
    let scope = WriteScope::Alone { id, floor: Timestamp::ZERO };
    let Request::Write(write) = primary.write_request(scope, change.clone()) else { unreachable!() };
    let statements = (0..count).map(|number| Statement { number, change: change.clone(), digest: None }).collect();
    Request::Write(Write { statements, ..write })
}

fn sessions_with_receipts(primary: &Primary) -> usize {
    let scan = Scan { table: Table::Records, start: b"r", end: b"s", reverse: false, one_document: false };
    let (mut rows, mut sessions) = (primary.store.scan(scan), BTreeSet::new());
    while rows.advance().unwrap() {
        sessions.insert(rows.key()[..17].to_vec());
    }
    sessions.len()
}

#[test]
fn repeats_whose_sessions_have_many_receipts_to_read_are_served_one_at_a_time() {
    let (mut primary, ids) = after_long_batches(ShardConfig::default());
    let repeats: Vec<_> = ids.iter().map(|&id| primary.send(misses(&primary, id, 1))).collect();
    assert_eq!(primary.shard.status().counters.replayed_statements, 1);
    repeats.into_iter().for_each(|repeat| assert_eq!(result(primary.await_answer(repeat)), StatementResult::NO_MATCH));
    assert_eq!(primary.shard.status().counters.replayed_statements, LONG_BATCHES as u64);
}

/// Together they are more than the ledger may cache.
#[test]
fn a_repeat_reads_only_its_own_receipt_however_many_long_batches_there_have_been() {
    let mut primary = Primary::new(ShardConfig::default());
    let ids: Vec<_> = (0..12).map(|_| primary.fresh_id()).collect();
    for id in &ids {
        let rows = (0..1000).map(|row| with_receipts(id, row * 100..(row + 1) * 100, StatementResult::NO_MATCH));
        primary.call(request::AdoptSessions(rows.collect())).unwrap();
    }
    primary.pass(1);
    let repeats: Vec<_> = ids.iter().map(|&id| primary.send(misses(&primary, id, 1))).collect();
    assert_eq!(primary.shard.status().counters.replayed_statements, 12, "all fit in one turn");
    repeats.into_iter().for_each(|repeat| assert_eq!(result(primary.await_answer(repeat)), StatementResult::NO_MATCH));
}

#[test]
fn the_latest_receipt_holds_in_whatever_order_the_statements_came() {
    let mut primary = Primary::new(ShardConfig::default());
    let (id, mut expected) = (primary.fresh_id(), std::collections::BTreeMap::new());
    for result in [StatementResult::TentativeMiss, StatementResult::Missed, StatementResult::NO_MATCH] {
        for row in 0..12 {
            let first = (expected.len() as u32 * 31 + row * 17) % 97;
            let statements = (first..first + 20).step_by(2 + row as usize);
            expected.extend(statements.clone().map(|statement| (statement, result.clone())));
            primary.call(request::AdoptSessions(vec![with_receipts(&id, statements, result.clone())])).unwrap();
        }
    }
    for _ in 0..2 {
        for (first, end) in (0..120).flat_map(|first| [(first, first + 1), (first, first + 25)]) {
            let Ok(Reply::Receipts { receipts, .. }) = primary.call(request::ListReceipts { id, first, end }) else {
                panic!()
            };
            assert_eq!(receipts, Vec::from_iter(expected.range(first..end).map(|(&it, result)| (it, result.clone()))));
        }
        primary.fail_over();
    }
}

fn with_receipts(id: &TransactionId, statements: impl Iterator<Item = u32>, result: StatementResult) -> LiveSession {
    let receipts = statements.map(|statement| (statement, result.clone())).collect();
    LiveSession { highest: id.number, receipts, is_spent: false, ..later(id) }
}

fn later(id: &TransactionId) -> LiveSession {
    LiveSession {
        id: id.session,
        highest: id.number + 1,
        used_at: Timestamp::ZERO,
        names: NameFilter::ALL,
        receipts: Vec::new(),
        is_spent: true,
        is_transaction: false,
        has_expired: false,
        refused: Vec::new(),
    }
}

#[test]
fn such_sessions_are_not_all_barred_or_replaced_in_one_turn() {
    for adopts in [false, true] {
        let (mut primary, ids) = after_long_batches(ShardConfig::default());
        let request = if adopts {
            Request::from(request::AdoptSessions(ids.iter().map(later).collect()))
        } else {
            Request::from(request::BarExpired(ids))
        };
        let request = primary.send(request);
        primary.replicate();
        assert!(primary.answer(request).is_none());
        primary.await_answer(request).unwrap();
        assert_eq!(sessions_with_receipts(&primary), 0);
    }
}

#[test]
fn a_list_that_is_half_done_is_finished_by_its_repeats_and_answered_only_when_durable() {
    for (adopts, fails_over) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut primary, ids) = after_long_batches(ShardConfig::default());
        let request = match adopts {
            true => Request::from(request::AdoptSessions(ids.iter().map(later).collect())),
            false => Request::from(request::BarExpired(ids.clone())),
        };
        primary.send(request.clone());
        // Its answer waits for the log, so what has been done so far is stored.
        primary.send(request::HasVetoed(ids[0]));
        primary.replicate();
        assert!((1..LONG_BATCHES).contains(&sessions_with_receipts(&primary)));
        if fails_over {
            primary.fail_over();
        }
        let repeat = primary.send(request);
        for _ in 0..4 * LONG_BATCHES {
            primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
        }
        assert!(primary.answer(repeat).is_none());
        primary.replicate();
        primary.answer(repeat).expect("it has had its turns").unwrap();
        primary.fail_over();
        for id in ids {
            let late = primary.call(misses(&primary, id, 1));
            assert!(matches!(&late, Err(Failure::Error(error)) if error.code == Code::TransactionTooOld), "{late:?}");
        }
    }
}

#[test]
fn and_they_are_retired_one_to_a_turn() {
    let session_timeout = Duration::from_secs(5);
    let (mut primary, _) = after_long_batches(ShardConfig { session_timeout, ..ShardConfig::default() });
    let mut left = vec![];
    for _ in 0..4 * session_timeout.as_millis() / 50 {
        left.push(sessions_with_receipts(&primary));
        primary.pass(50);
    }
    left.dedup();
    assert_eq!(left, Vec::from_iter((0..=LONG_BATCHES).rev()));
}

#[test]
fn sessions_that_hold_large_documents_are_passed_over_a_few_to_a_page() {
    let mut primary = Primary::new(ShardConfig::default());
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 0, "text": "x".repeat(6 << 20) })));
    for _ in 0..7 {
        let mut change = update(rawdoc! { "_id": 0 }, rawdoc! { "$unset": { "absent": 1 } });
        let Change::Update { image, .. } = &mut change else { unreachable!() };
        *image = Some(Image::Before);
        primary.write(change);
    }
    let (mut next, mut pages, name) = (Some(SessionCursor::FIRST), 0, Some(NameHash::of("another.name")));
    while let Some(from) = next {
        let Ok(Reply::Sessions(page)) = primary.call(request::ListSessions { from, name }) else { panic!("no page") };
        assert!(page.sessions.is_empty());
        (next, pages) = (page.next, pages + 1);
    }
    assert_eq!(pages, 3);
}

#[test]
fn a_migration_batch_that_replaces_long_batches_receipts_takes_several_turns() {
    let (mut primary, ids) = after_long_batches(ShardConfig::default());
    primary.collection.id = CollectionId(8);
    primary.collection.shard_key = Some(bytes(rawdoc! { "site": 1 }));
    primary.collection.ownership = Ownership { starts: vec![(Default::default(), GroupId(9))], ..Ownership::default() };
    primary.install();
    let migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(1), number: 0 };
    primary.call(request::Receive { migration_attempt, keys: KeySpan::default() }).unwrap();
    let documents = vec![bytes(rawdoc! { "_id": 0, "site": 0 })];
    let migration_batch =
        MigrationBatch { documents, sessions: ids.iter().map(later).collect(), ..MigrationBatch::default() };
    let import =
        |sequence, migration_batch| Request::from(request::Import { migration_attempt, sequence, migration_batch });
    let importing = primary.send(import(0, migration_batch));
    primary.replicate();
    assert!(primary.answer(importing).is_none());
    primary.await_answer(importing).unwrap();
    assert_eq!(sessions_with_receipts(&primary), 0);
    let next = primary.call(import(1, MigrationBatch::default()));
    assert!(matches!(next, Ok(Reply::Transferred(Transferred::Imported { size: Tally { documents: 1, .. }, .. }))));
}

#[test]
fn a_closed_groups_ledger_has_one_such_session_to_a_page() {
    let (mut primary, _) = after_long_batches(ShardConfig::default());
    let dropped = Collection { version: 9, dropped: true, ..primary.collection.clone() };
    primary.call(Install::of(dropped)).unwrap();
    primary.pass(1000);
    primary.call(request::Close { await_readers: false }).unwrap();
    let (mut resume, mut pages) = (None, Vec::new());
    loop {
        let page = primary.call(request::ListLedger { resume });
        let Ok(Reply::Records(Records::Ledger { rows, resume: next })) = page else { panic!("{page:?}") };
        pages.extend(Some(rows.len()).filter(|&rows| rows > 0));
        resume = next;
        if resume.is_none() {
            break;
        }
    }
    assert_eq!(pages, [1; LONG_BATCHES]);
}

#[test]
fn a_migration_batch_that_is_half_adopted_is_counted_once_and_never_stored_over_a_later_one() {
    for upset in ["a second copy", "a failover", "a new leg"] {
        let (mut primary, ids) = after_long_batches(ShardConfig::default());
        primary.collection.id = CollectionId(8);
        primary.collection.shard_key = Some(bytes(rawdoc! { "site": 1 }));
        primary.collection.ownership =
            Ownership { starts: vec![(Default::default(), GroupId(9))], ..Ownership::default() };
        primary.install();
        let mut migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(1), number: 0 };
        let receive =
            |migration_attempt| Request::from(request::Receive { migration_attempt, keys: KeySpan::default() });
        let import = |migration_attempt, sequence, migration_batch| {
            Request::from(request::Import { migration_attempt, sequence, migration_batch })
        };
        let migration_batch = |text: &str, ids: &[TransactionId]| MigrationBatch {
            documents: vec![bytes(rawdoc! { "_id": 0, "site": 0, "text": text })],
            sessions: ids.iter().map(later).collect(),
            ..MigrationBatch::default()
        };
        let size = |answer| match answer {
            Ok(Reply::Transferred(Transferred::Imported { size, .. })) => size,
            other => panic!("{upset}: {other:?}"),
        };
        primary.call(receive(migration_attempt)).unwrap();
        let first = primary.send(import(migration_attempt, 0, migration_batch("old", &ids)));
        // The batch is not counted yet.
        let early = primary.send(import(migration_attempt, 1, migration_batch("early", &[])));
        primary.send(request::HasVetoed(ids[0]));
        primary.replicate();
        assert!(primary.answer(early).expect("it is refused at once").is_err());
        assert!((1..LONG_BATCHES).contains(&sessions_with_receipts(&primary)));
        match upset {
            "a failover" => primary.fail_over(),
            "a new leg" => {
                migration_attempt.number += 1;
                primary.send(receive(migration_attempt));
            }
            _ => {}
        }
        // Each copy keeps its own place in the list.
        let reversed = Vec::from_iter(ids.iter().rev().copied());
        let copies =
            [&reversed, &ids].map(|ids| primary.send(import(migration_attempt, 0, migration_batch("old", ids))));
        let is_answered = |primary: &mut Primary| (primary.pass(1), copies.iter().find_map(|&it| primary.answer(it))).1;
        let old = size((0..100).find_map(|_| is_answered(&mut primary)).expect("one has had its turns"));
        assert_eq!((old.documents, sessions_with_receipts(&primary)), (1, 0), "{upset}");
        let newer = size(primary.call(import(migration_attempt, 1, migration_batch("newer", &[]))));
        assert_eq!((newer.documents, newer.bytes), (1, old.bytes + 2), "{upset}");
        primary.pass(20);
        let was_acknowledged = primary.answer(first).is_some_and(|answer| answer.is_ok());
        assert_eq!(was_acknowledged, upset == "a second copy");
        primary.fail_over();
        assert_eq!(size(primary.call(import(migration_attempt, 0, migration_batch("old", &ids)))), newer, "{upset}");
        assert_eq!(size(primary.call(import(migration_attempt, 2, MigrationBatch::default()))), newer, "{upset}");
    }
}

#[test]
fn short_pages_of_sessions_leave_none_out() {
    let mut primary = Primary::new(ShardConfig::default());
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 0, "text": "x".repeat(6 << 20) })));
    for image in [Some(Image::Before), None].repeat(7) {
        let mut change = update(rawdoc! { "_id": 0 }, rawdoc! { "$unset": { "absent": 1 } });
        let Change::Update { image: wanted, .. } = &mut change else { unreachable!() };
        *wanted = image;
        primary.write(change);
    }
    let (mut next, mut listed) = (Some(SessionCursor::FIRST), BTreeSet::new());
    while let Some(from) = next {
        let Ok(Reply::Sessions(page)) = primary.call(request::ListSessions { from, name: None }) else { panic!() };
        listed.extend(page.sessions.iter().map(|session| session.id));
        next = page.next;
    }
    assert_eq!(listed.len(), 15);
}

/// To look for each number in turn would take hours.
#[test]
fn a_listing_of_receipts_goes_through_those_that_there_are_however_wide_its_range() {
    let (mut primary, ids) = after_long_batches(ShardConfig::default());
    let mut list = |id, first, end| match primary.call(request::ListReceipts { id, first, end }) {
        Ok(Reply::Receipts { receipts, .. }) => Vec::from_iter(receipts.into_iter().map(|(number, _)| number)),
        other => panic!("{other:?}"),
    };
    assert_eq!(list(ids[0], 5, 8), [5, 6, 7]);
    assert!(list(ids[0], 8, 5).is_empty());
    assert!(list(TransactionId { number: ids[0].number + 1, ..ids[0] }, 0, 2000).is_empty());
    for first in 1900..2100 {
        assert_eq!(list(ids[0], first, u32::MAX), Vec::from_iter(first..2000));
    }
}
