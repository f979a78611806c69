//! However much is prepared, and however many wait for it, each turn of a primary does a bounded amount of work.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::{Code, DOCUMENT_BYTES_MAX, trusted};
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::{ShardConfig, Successor};
use waybill_storage::{Scan, Store, Table};

use crate::primary::*;

pub(crate) const TWO_GROUPS: [GroupId; 2] = [GROUP, GroupId(1)];
pub(crate) const FRESH: ReadTime = ReadTime::Fresh { floor: Timestamp::ZERO };
const TURN: usize = 100;

pub(crate) fn with_stock(documents: i32) -> Primary {
    let mut primary = Primary::new(ShardConfig { rows_per_turn: TURN as u32, ..ShardConfig::default() });
    for id in 0..documents {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "count": 0, "text": "x".repeat(300) })));
    }
    primary
}

pub(crate) fn add_one(id: i32) -> Change {
    update(rawdoc! { "_id": id }, rawdoc! { "$inc": { "count": 1 } })
}

pub(crate) fn prepare(primary: &mut Primary, transaction: &Transaction) -> Request {
    let Vote::Prepared { participant_list, time } = primary.prepare(transaction, &TWO_GROUPS) else {
        panic!("refused")
    };
    Request::from(request::Decide { attempt: participant_list.attempt, decision: Decision::Commit(time) })
}

/// Open transactions that each share the documents below `documents`, and add one to each.
pub(crate) fn sharers(primary: &mut Primary, count: usize, documents: i32) -> Vec<Transaction> {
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

pub(crate) fn count_of(document: &Document) -> i32 {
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
fn a_plain_write_that_has_waited_passes_over_nothing_that_was_prepared_meanwhile() {
    let take = |filter| update(filter, rawdoc! { "$inc": { "count": 1 } });
    for changes in [vec![take(rawdoc! { "count": 0 })], vec![add_one(0), add_one(1)]] {
        let mut primary = with_stock(1);
        let (mut taking, is_batch) = (primary.begin(), changes.len() > 1);
        primary.write_in(&mut taking, add_one(0));
        let Request::Write(mut write) = primary.alone(Change::Miss) else { panic!("not a write") };
        write.statements =
            (0..).zip(changes).map(|(number, change)| Statement { number, change, digest: None }).collect();
        let waiting = primary.send(Request::Write(write));
        let mut adding = primary.begin();
        primary.write_in(&mut adding, Change::Insert(bytes(rawdoc! { "_id": 1, "count": 0 })));
        let [added, taken] = [&adding, &taking].map(|it| prepare(&mut primary, it));
        primary.call(taken).unwrap();
        primary.pass(5);
        primary.call(added).unwrap();
        let Ok(Reply::Written(written)) = primary.await_answer(waiting) else { panic!("refused") };
        let last = written.results.last().unwrap();
        assert!(
            matches!(last, StatementResult::Done { matched: true, .. })
                || !is_batch && *last == StatementResult::SearchTooLong
        );
    }
}

#[test]
fn a_sorted_write_that_has_waited_heeds_only_the_later_prepares_that_could_come_first() {
    for (added, is_answered) in [(-1, false), (9, true)] {
        let mut primary = with_stock(2);
        let mut taking = primary.begin();
        primary.write_in(&mut taking, add_one(0));
        let mut take = update(rawdoc! { "count": 0 }, rawdoc! { "$inc": { "count": 1 } });
        let Change::Update { target, .. } = &mut take else { panic!("not an update") };
        target.query.sort = Some(bytes(rawdoc! { "_id": 1 }));
        let take = primary.alone(take);
        let (waiting, mut adding) = (primary.send(take), primary.begin());
        primary.write_in(&mut adding, Change::Insert(bytes(rawdoc! { "_id": added, "count": 0 })));
        let [_, taken] = [&adding, &taking].map(|it| prepare(&mut primary, it));
        primary.call(taken).unwrap();
        assert_eq!(result(primary.await_answer(waiting)) != StatementResult::SearchTooLong, is_answered);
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
    primary.tell(RouterMessage::Ping {
        router: ROUTER,
        oldest_snapshot: None,
        wall: Default::default(),
        reaches_catalog: true,
    });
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

pub(crate) fn write_all(primary: &mut Primary, transaction: &mut Transaction, changes: impl Iterator<Item = Change>) {
    for change in changes {
        assert!(matches!(primary.write_in(transaction, change), StatementResult::Done { modified: true, .. }));
    }
}

pub(crate) fn inserting(primary: &mut Primary, ids: std::ops::Range<i32>) -> Transaction {
    let mut transaction = primary.begin();
    write_all(primary, &mut transaction, ids.map(|id| Change::Insert(bytes(rawdoc! { "_id": id, "count": 1 }))));
    transaction
}

fn rows(primary: &Primary, table: Table, start: &[u8], end: &[u8]) -> usize {
    let mut rows = primary.store.scan(Scan { table, start, end, reverse: false, one_document: false });
    std::iter::from_fn(|| rows.advance().unwrap().then_some(())).count()
}

fn versions(primary: &Primary) -> usize {
    rows(primary, Table::Documents, &[0], &[1])
}

/// Stores all that has been staged, without giving the primary another turn.
pub(crate) fn store_staged(primary: &mut Primary) {
    primary.send(request::Poll { id: TransactionId { session: SessionId([0xFF; 16]), number: 1 }, attempt: None });
    primary.replicate();
}

/// The most versions that any one turn writes, as the decision is carried out.
fn most_written_in_a_turn(primary: &mut Primary, decision: Request) -> usize {
    let (mut written, mut most) = (versions(primary), 0);
    let decision = primary.send(decision);
    while primary.answer(decision).is_none() {
        store_staged(primary);
        let before = std::mem::replace(&mut written, versions(primary));
        most = most.max(written - before);
        primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
    }
    most
}

#[test]
fn a_large_commit_is_written_a_turn_at_a_time() {
    let mut primary = with_stock(0);
    let transaction = inserting(&mut primary, 0..1000);
    let decision = prepare(&mut primary, &transaction);
    assert_eq!(most_written_in_a_turn(&mut primary, decision), TURN);
    assert_eq!(versions(&primary), 1000);
}

#[test]
fn a_commit_counts_the_work_of_finding_its_shard_keys() {
    let mut primary = with_stock(0);
    let key: bson::Document = (0..32).map(|field| (format!("key{field}"), 1.into())).collect();
    primary.collection.id = CollectionId(8);
    primary.collection.shard_key = Some(key.to_vec().unwrap().into());
    primary.collection.ownership = Ownership { starts: vec![(Default::default(), GROUP)], ..Ownership::default() };
    primary.install();
    let mut transaction = primary.begin();
    let inserts = (0..5).map(|id| Change::Insert(bytes(rawdoc! { "_id": id, "text": "x".repeat(20_000) })));
    write_all(&mut primary, &mut transaction, inserts);
    let decision = prepare(&mut primary, &transaction);
    assert_eq!(most_written_in_a_turn(&mut primary, decision), 1);
}

#[test]
fn a_commit_counts_the_work_of_making_its_shard_keys() {
    let mut primary = with_stock(0);
    primary.collection.id = CollectionId(8);
    primary.collection.shard_key = Some(bytes(rawdoc! { "key": "hashed" }));
    primary.collection.ownership = Ownership { starts: vec![(Default::default(), GROUP)], ..Ownership::default() };
    primary.install();
    let tiny: bson::RawArrayBuf = (0..100).map(|_| "1.1E-300".parse::<bson::Decimal128>().unwrap()).collect();
    let mut transaction = primary.begin();
    let inserts = (0..5).map(|id| Change::Insert(bytes(rawdoc! { "_id": id, "key": { "of": tiny.clone() } })));
    write_all(&mut primary, &mut transaction, inserts);
    let decision = prepare(&mut primary, &transaction);
    assert_eq!(most_written_in_a_turn(&mut primary, decision), 1);
}

#[test]
fn a_large_transaction_in_one_group_is_prepared_so_that_it_can_take_turns_too() {
    let mut primary = with_stock(0);
    let small = inserting(&mut primary, 0..10);
    assert!(matches!(primary.prepare(&small, &[GROUP]), Vote::Committed { .. }));
    let large = inserting(&mut primary, 10..2000);
    assert!(matches!(primary.prepare(&large, &[GROUP]), Vote::Prepared { .. }));
}

/// It shares 0..40, updates 40..140, deletes 140..240 and inserts 240..340. Whichever turn the primary is lost after,
/// nobody sees a part of it, and the successor writes each of the rest once.
#[test]
fn a_commit_that_is_cut_short_by_a_failover_is_finished_exactly_once() {
    for turns in 1.. {
        let mut primary = with_stock(240);
        let mut transaction = sharers(&mut primary, 1, 40)[0];
        let deletes = (140..240).map(|id| delete(rawdoc! { "_id": id }));
        let inserts = (240..340).map(|id| Change::Insert(bytes(rawdoc! { "_id": id, "count": 1 })));
        write_all(&mut primary, &mut transaction, (40..140).map(add_one).chain(deletes).chain(inserts));
        let (decision, versions_before) = (prepare(&mut primary, &transaction), versions(&primary));
        primary.send(decision.clone());
        (1..turns).for_each(|_| primary.shard.handle_timeout(&primary.store, primary.now).unwrap());
        store_staged(&mut primary);
        if primary.shard.status().prepared == 0 {
            assert!(turns > 5, "it took only {turns} turns");
            break;
        }

        primary.fail_over();
        let all = primary.read_request(query(rawdoc! {}), FRESH, None);
        let (find, overwrite) = (primary.send(Request::Read(all.clone())), primary.alone(delete(rawdoc! { "_id": 0 })));
        let overwrite = primary.send(overwrite);
        primary.pass(100);
        assert!(primary.answer(find).is_none() && primary.answer(overwrite).is_none());
        primary.tell(RouterMessage::Cancel { id: overwrite });
        primary.call(decision).unwrap();

        let counts: Vec<_> = primary.read(all).0.iter().map(count_of).collect();
        assert_eq!(counts, [1; 240], "after {turns} turns");
        let Ok(Reply::Footprint(footprint)) = primary.call(request::Measure(primary.collection.id)) else { panic!() };
        assert_eq!((footprint.tally.documents, versions(&primary) - versions_before), (240, 340));
        assert_eq!((primary.shard.status().locks, rows(&primary, Table::Records, b"q", b"r")), (0, 0));
    }
}

#[test]
fn a_successor_takes_over_a_turns_worth_of_locks_at_a_time() {
    let mut primary = with_stock(0);
    for ids in (0..500).map(|id| id..id + 1).chain([500..1500, 1500..2000]) {
        let transaction = inserting(&mut primary, ids);
        prepare(&mut primary, &transaction);
    }
    let config = ShardConfig { rows_per_turn: TURN as u32, ..ShardConfig::default() };
    let (mut successor, mut locks) = (Successor::new(config, GROUP, Term(2), primary.now.instant), 0);
    let shard = loop {
        let shard = successor.take_slice(&primary.store, primary.now).unwrap();
        let held = shard.as_ref().map_or(successor.locks(), |shard| shard.status().locks);
        assert!(held - locks <= TURN, "one turn went from {locks} locks to {held}");
        match shard {
            Some(shard) => break shard,
            None => locks = held,
        }
    };
    assert_eq!((shard.status().prepared, shard.status().locks), (502, 2000));
}

#[test]
fn a_group_refuses_to_prepare_more_than_a_successor_could_take_over_and_large_ones_leave_room_for_the_rest() {
    let mut primary = Primary::new(ShardConfig { prepared_rows_max: 200, ..ShardConfig::default() });
    let is_refused = |primary: &mut Primary, ids, groups: &[GroupId]| {
        let transaction = inserting(primary, ids);
        let prepare = primary.send(primary.prepare_request(&transaction, groups, Vec::new()));
        let answer = (0..6000).find_map(|_| (primary.pass(1), primary.answer(prepare)).1);
        matches!(vote(answer.unwrap()), Vote::Refused { .. })
    };
    let first = inserting(&mut primary, 0..300);
    let decision = prepare(&mut primary, &first);
    assert!(is_refused(&mut primary, 300..400, &TWO_GROUPS));
    primary.fail_over();
    assert!(is_refused(&mut primary, 300..400, &TWO_GROUPS));

    let ordinary = (1000..1100).take_while(|&id| !is_refused(&mut primary, id..id + 1, &TWO_GROUPS)).count();
    assert!((20..100).contains(&ordinary), "{ordinary} were prepared");
    assert!(!is_refused(&mut primary, 2000..2001, &[GROUP]));
    primary.call(decision).unwrap();
    assert!(!is_refused(&mut primary, 300..400, &TWO_GROUPS));
}

#[test]
fn a_vote_waits_for_room_while_those_that_fill_it_are_being_decided() {
    let mut primary = Primary::new(ShardConfig { prepared_rows_max: 200, ..ShardConfig::default() });
    let (first, second) = (inserting(&mut primary, 0..300), inserting(&mut primary, 300..600));
    let decision = prepare(&mut primary, &first);
    let prepare = primary.send(primary.prepare_request(&second, &TWO_GROUPS, Vec::new()));
    primary.pass(1000);
    assert!(primary.answer(prepare).is_none());
    primary.call(decision).unwrap();
    assert!(matches!(vote(primary.await_answer(prepare)), Vote::Prepared { .. }));
}

#[test]
fn there_is_room_for_ten_thousand_transactions_that_each_change_four_documents() {
    let mut primary = Primary::new(ShardConfig {
        prepared_rows_max: ShardConfig::default().prepared_rows_max / 100,
        ..ShardConfig::default()
    });
    let built = primary.add_index(rawdoc! { "key": { "count": 1 }, "name": "count" });
    primary.call(built).unwrap();
    for id in 0..400 {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "count": 0, "text": "x".repeat(1000) })));
    }
    // A hundredth of them, in a hundredth of the room.
    for first in (0..400).step_by(4) {
        let mut transaction = primary.begin();
        write_all(&mut primary, &mut transaction, (first..first + 4).map(add_one));
        prepare(&mut primary, &transaction);
    }
}

#[test]
fn listing_by_a_new_shard_key_waits_for_prepared_writes_that_are_too_many_to_check() {
    let mut primary = with_stock(0);
    let transaction = inserting(&mut primary, 0..2000);
    let decision = prepare(&mut primary, &transaction);
    let listing = announce_key(&mut primary, rawdoc! { "count": 1 });
    let listing = primary.send(listing);
    primary.pass(100);
    assert!(primary.answer(listing).is_none());
    primary.call(decision).unwrap();
    primary.await_answer(listing).unwrap();
}

#[test]
fn a_search_does_not_wait_for_increments_of_a_document_that_its_other_conditions_rule_out() {
    let mut primary = with_stock(2);
    primary.write(update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "site": "riga", "count": 1 } }));
    let sharer = sharers(&mut primary, 1, 1)[0];
    let decision = prepare(&mut primary, &sharer);
    for filter in [
        rawdoc! { "count": { "$gte": 1 }, "site": "riga" },
        rawdoc! { "$or": [{ "count": 1, "site": "riga" }, { "count": 2, "site": "oslo" }] },
        rawdoc! { "$nor": [{ "count": 0 }, { "busy": true }] },
        rawdoc! { "$expr": { "$eq": ["$count", 1] }, "site": "riga" },
        rawdoc! { "$expr": { "$eq": ["$site", "riga"] } },
        rawdoc! { "$jsonSchema": { "required": ["count"] }, "site": "riga" },
    ] {
        let find = send_find(&mut primary, filter.clone());
        assert_eq!(page(primary.await_answer(find)).matched, 1);
        let guarded = primary.write(update(filter, rawdoc! { "$inc": { "taken": 1 } }));
        assert!(matches!(guarded, StatementResult::Done { modified: true, .. }));
    }
    let swayed = [
        rawdoc! { "count": 1, "busy": true },
        rawdoc! { "count": { "$ne": 0 }, "site": { "$ne": "riga" } },
        rawdoc! { "$nor": [{ "count": 0, "busy": true }, { "site": "riga" }] },
        rawdoc! { "$expr": { "$eq": [{ "$getField": "count" }, 1] }, "busy": true },
        rawdoc! { "$expr": { "$eq": ["$$ROOT.count", 1] }, "busy": true },
        rawdoc! { "$expr": { "$let": { "vars": { "it": "$$CURRENT" }, "in": "$$it.count" } }, "busy": true },
    ];
    let finds = swayed.map(|filter| send_find(&mut primary, filter));
    primary.pass(20);
    primary.call(decision).unwrap();
    assert_eq!(finds.map(|find| page(primary.await_answer(find)).matched), [1; 6]);
}

/// How many of a hundred more increments, and then of two hundred decisions, are run before a break.
fn steps_in_a_turn(crowd: usize) -> (u64, usize) {
    let mut primary = with_stock(1);
    let crowded = sharers(&mut primary, crowd, 1);
    let mut more: Vec<_> = (0..100).map(|_| Transaction { may_share: true, ..primary.begin() }).collect();
    primary.write(add_one(0));
    let shared_before = primary.shard.status().counters.shared_increments;
    more.iter_mut().for_each(|sharer| _ = primary.send_in(sharer, add_one(0), true));
    let shared = primary.shard.status().counters.shared_increments - shared_before;
    let decisions: Vec<_> = crowded.iter().map(|it| prepare(&mut primary, it)).collect();
    decisions.into_iter().take(200).for_each(|decision| _ = primary.send(decision));
    assert!(shared > 0);
    (shared, crowd - primary.shard.status().prepared)
}

#[test]
fn an_increment_and_its_decision_are_no_more_work_in_a_crowd_of_thousands() {
    assert_eq!(steps_in_a_turn(3000), steps_in_a_turn(200));
}

/// It shares 0..40 and updates 40..240, and an increment of document 20 that came before it is undecided. All else is
/// written and unlocked meanwhile, and once only, whichever turn the primary is lost after.
#[test]
fn a_commit_behind_an_undecided_increment_holds_only_that_document() {
    for fails_after_ms in (95..115).chain([300, 1000]) {
        let mut primary = with_stock(240);
        let mut stuck = Transaction { may_share: true, ..primary.begin() };
        let mut behind = sharers(&mut primary, 1, 40)[0];
        primary.write_in(&mut stuck, add_one(20));
        write_all(&mut primary, &mut behind, (40..240).map(add_one));
        let (late_decision, decision) = (prepare(&mut primary, &stuck), prepare(&mut primary, &behind));
        primary.send(decision.clone());
        primary.pass(fails_after_ms);
        store_staged(&mut primary);
        primary.fail_over();
        let decision_id = primary.send(decision.clone());

        let others = primary.read_request(query(rawdoc! { "_id": { "$ne": 20 } }), FRESH, None);
        assert_eq!(primary.read(others).0.iter().map(count_of).collect::<Vec<_>>(), [1; 239]);
        // A successor must not take back the locks that another prepared transaction now holds.
        let mut next = primary.begin();
        write_all(&mut primary, &mut next, [0, 39, 40, 239].into_iter().map(add_one));
        let next = prepare(&mut primary, &next);
        let held = send_find(&mut primary, rawdoc! { "_id": 20 });
        primary.pass(300);
        assert!(primary.answer(held).is_none() && primary.answer(decision_id).is_none());
        primary.fail_over();
        for decision in [next, late_decision, decision] {
            primary.call(decision).unwrap();
        }

        let counts: Vec<_> = primary.read(primary.read_request(query(rawdoc! {}), FRESH, None)).0;
        let expected = (0..240).map(|id| 1 + i32::from([0, 20, 39, 40, 239].contains(&id)));
        assert!(counts.iter().map(count_of).eq(expected), "after {fails_after_ms} ms");
        assert_eq!((primary.shard.status().locks, rows(&primary, Table::Records, b"q", b"r")), (0, 0));
    }
}

/// An increment of document 0 that also assigns these fields. It has met another write, so it shares if it may.
fn send_assigning(primary: &mut Primary, fields: RawDocumentBuf) -> (Transaction, Written) {
    let mut transaction = Transaction { may_share: true, ..primary.begin() };
    primary.pass(1);
    primary.write(add_one(0));
    let change = update(rawdoc! { "_id": 0 }, rawdoc! { "$inc": { "count": 1 }, "$set": fields });
    let write = primary.send_in(&mut transaction, change, true);
    let Ok(Reply::Written(written)) = primary.await_answer(write) else { panic!("it was not run") };
    (transaction, written)
}

fn announce_key(primary: &mut Primary, key: RawDocumentBuf) -> Request {
    primary.collection.coming_shard_key = Some(bytes(key));
    primary.collection.version += 1;
    primary.install();
    let (collection, last_took) = (primary.collection.reference(), Duration::ZERO);
    Request::from(request::ListByKey { collection, last_took, resume: None })
}

#[test]
fn an_increment_is_not_shared_if_it_changes_a_coming_shard_key() {
    let mut primary = with_stock(1);
    announce_key(&mut primary, rawdoc! { "site": 1 });
    let (_, Written { results, .. }) = send_assigning(&mut primary, rawdoc! { "site": [1, 2] });
    assert!(matches!(&results[..], [StatementResult::Failed(error)] if error.code == Code::ShardKeyNotFound));
    assert!(!send_assigning(&mut primary, rawdoc! { "site": 1 }).1.shared);
}

#[test]
fn an_increment_that_could_be_shared_is_refused_by_a_read_only_collection() {
    let mut primary = with_stock(1);
    let mut transaction = Transaction { may_share: true, ..primary.begin() };
    primary.pass(1);
    primary.write(add_one(0));
    primary.collection.options = bytes(rawdoc! { "readOnly": true });
    primary.collection.version += 1;
    primary.install();
    let write = primary.send_in(&mut transaction, add_one(0), true);
    let Ok(Reply::Written(Written { results, shared, .. })) = primary.await_answer(write) else { panic!("not run") };
    assert!(!shared);
    assert!(matches!(&results[..], [StatementResult::Failed(error)] if error.code == Code::DocumentValidationFailure));
}

#[test]
fn listing_by_a_new_shard_key_waits_for_prepared_increments_that_change_it() {
    for (fields, has_key) in [(rawdoc! { "site": [1, 2] }, false), (rawdoc! { "site": 1 }, true)] {
        let mut primary = with_stock(1);
        let (sharer, written) = send_assigning(&mut primary, fields);
        let decision = prepare(&mut primary, &sharer);
        let listing = announce_key(&mut primary, rawdoc! { "site": 1 });
        let listing = primary.send(listing);
        primary.pass(100);
        assert!(written.shared && primary.answer(listing).is_none());
        primary.call(decision).unwrap();
        assert_eq!(primary.await_answer(listing).is_ok(), has_key);
    }
}

#[test]
fn a_shared_increment_is_refused_the_same_depth_as_any_other_write() {
    for depth in 90..200 {
        let fields = (0..depth).fold(rawdoc! {}, |inner, _| rawdoc! { "a": inner });
        let mut primary = with_stock(1);
        let (sharer, written) = send_assigning(&mut primary, fields.clone());
        primary.call(request::Release { attempt: sharer.participation.attempt, floor: Timestamp::ZERO }).unwrap();
        let alone = primary.write(update(rawdoc! { "_id": 0 }, rawdoc! { "$set": fields }));
        assert_eq!(written.results, [alone], "at depth {depth}");
    }
}

/// Each is small, and holds by itself. Sharing stops at 64 fields, the `_id` and the counter among them,
/// and is not begun on a document of over 1 MiB.
#[test]
fn shared_increments_cannot_together_make_a_document_too_large() {
    let text = |bytes| "x".repeat(bytes);
    for (filler, sharers) in [(1_000_000, 62), (DOCUMENT_BYTES_MAX - 10_000, 0)] {
        let mut primary = with_stock(1);
        primary.write(update(rawdoc! { "_id": 0 }, rawdoc! { "$set": { "text": text(filler) } }));
        let mut all: Vec<_> = (0..100).map(|_| Transaction { may_share: true, ..primary.begin() }).collect();
        primary.pass(1);
        primary.write(add_one(0));
        for (place, transaction) in all.iter_mut().enumerate() {
            let mut fields = RawDocumentBuf::new();
            fields.append(bson::raw::CString::try_from(format!("note{place}")).unwrap(), text(4000));
            let change = update(rawdoc! { "_id": 0 }, rawdoc! { "$inc": { "count": 1 }, "$set": fields });
            primary.send_in(transaction, change, true);
        }
        primary.pass(1000);
        assert_eq!(primary.shard.status().counters.shared_increments, sharers);
    }
}

/// An entry is built, logged and sent in one turn. Open: see docs/known-issues.md.
#[test]
#[should_panic(expected = "MiB in one entry")]
fn a_large_prepare_is_logged_in_slices() {
    let mut primary = Primary::new(ShardConfig::default());
    let mut transaction = primary.begin();
    let scans = (0..12).map(|id| Change::Insert(bytes(rawdoc! { "_id": id, "image": "x".repeat(1 << 20) })));
    write_all(&mut primary, &mut transaction, scans);
    primary.send(primary.prepare_request(&transaction, &TWO_GROUPS, Vec::new()));
    let largest = std::iter::from_fn(|| primary.shard.take_entry(primary.now)).map(|(_, entry)| entry.len()).max();
    let mib = largest.unwrap() >> 20;
    assert!(mib < 8, "{mib} MiB in one entry");
}

#[test]
fn a_read_waits_for_a_prepared_match_that_is_not_spelled_as_its_filter_is() {
    let collation = rawdoc! { "locale": "en", "strength": 1, "numericOrdering": true };
    let collation = waybill_document::Collation::parse(&collation).unwrap().unwrap();
    let mut wide = rawdoc! {};
    (0..300).for_each(|nth| wide.append(bson::raw::CString::try_from(format!("f{nth}")).unwrap(), nth));
    for (fields, filter) in [
        (rawdoc! { "a": "Dock" }, collation.attach(&rawdoc! { "a": "DOCK" })),
        (rawdoc! { "a": "07", "b": 1 }, collation.attach(&rawdoc! { "b": 1.0, "a": { "$in": ["7"] } })),
        (rawdoc! { "a": ["x", 1] }, collation.attach(&rawdoc! { "$and": [{ "a": "X" }, { "a": 1 }] })),
        (rawdoc! { "a": 1, "a": 2 }, rawdoc! { "a": 1 }),
        (rawdoc! { "a": [1, 2] }, rawdoc! { "a": 1, "a": 2 }),
        (rawdoc! { "a": [1, 2] }, rawdoc! { "a": { "$all": [2, 1] } }),
        (rawdoc! { "a": 1 }, rawdoc! { "$or": [{ "a": 2 }, { "a": 1 }] }),
        (rawdoc! { "a": 1 }, rawdoc! { "$nor": [{ "a": 2 }], "a": { "$ne": 3 }, "b": null }),
        (rawdoc! { "a": 1 }, rawdoc! { "$expr": { "$eq": ["$a", 1_i64] } }),
        (rawdoc! { "a": "x" }, collation.attach(&rawdoc! { "$expr": { "$eq": ["$a", "X"] } })),
        (rawdoc! { "b": 1 }, rawdoc! { "$jsonSchema": { "properties": { "a": { "enum": [2] } } } }),
        (rawdoc! { "": 1, "0": 2 }, rawdoc! { "": 1, "0": 2 }),
        (wide, rawdoc! { "f299": 299 }),
    ] {
        let mut primary = Primary::new(ShardConfig::default());
        let (mut transaction, mut document) = (primary.begin(), rawdoc! { "_id": 1 });
        fields.iter().flatten().for_each(|(name, value)| document.append(name, value));
        assert!(!primary.write_in(&mut transaction, Change::Insert(bytes(document))).is_error(), "{fields:?}");
        let Vote::Prepared { time, .. } = primary.prepare(&transaction, &[GROUP, GroupId(1)]) else { panic!() };
        let read = primary.send(Request::Read(primary.read_request(query(filter.clone()), ReadTime::At(time), None)));
        primary.pass(20);
        primary.send(request::Decide { attempt: transaction.participation.attempt, decision: Decision::Commit(time) });
        assert_eq!(page(primary.await_answer(read)).documents.len(), 1, "{filter:?}");
    }
}
