//! What others meet between the turns of a large commit.

use bson::rawdoc;
use waybill_document::{Code, trusted};
use waybill_protocol::*;
use waybill_protocol::{CommitRequest, request};
use waybill_shard::Salvage;
use waybill_storage::StoreError;

use crate::prepared::*;
use crate::primary::*;

/// Gives the commit this many turns, stores them, and loses its router's request. False if it finished.
fn cut_short(primary: &mut Primary, decision: &Request, turns: usize) -> bool {
    let prepared = primary.shard.status().prepared;
    let id = primary.send(decision.clone());
    (1..turns).for_each(|_| primary.shard.handle_timeout(&primary.store, primary.now).unwrap());
    primary.tell(RouterMessage::Cancel { id });
    store_staged(primary);
    primary.shard.status().prepared == prepared
}

fn ids(documents: &[Document]) -> Vec<i32> {
    documents.iter().map(|document| trusted(document).get_i32("_id").unwrap()).collect()
}

fn set(id: i32, fields: bson::RawDocumentBuf) -> Change {
    update(rawdoc! { "_id": id }, rawdoc! { "$set": fields })
}

/// Document 0 has taken the unique key "dock" from document 299, which is still to be written.
fn with_a_key_half_moved() -> (Primary, Request) {
    let mut primary = with_stock(300);
    let built = primary.add_index(rawdoc! { "key": { "bay": 1 }, "name": "bay", "unique": true, "sparse": true });
    primary.call(built).unwrap();
    // The primary remembers that document 0 once had the key.
    primary.write(set(0, rawdoc! { "bay": "dock" }));
    primary.read(primary.read_request(query(rawdoc! { "bay": "dock" }), FRESH, None));
    primary.write(set(0, rawdoc! { "bay": "yard" }));
    primary.write(set(299, rawdoc! { "bay": "dock" }));
    let mut transaction = primary.begin();
    let swap = [set(299, rawdoc! { "bay": "gate" }), set(0, rawdoc! { "bay": "dock" })];
    write_all(&mut primary, &mut transaction, swap.into_iter().chain((1..299).map(add_one)));
    let decision = prepare(&mut primary, &transaction);
    assert!(cut_short(&mut primary, &decision, 1));
    (primary, decision)
}

#[test]
fn a_unique_key_is_never_seen_in_both_its_new_document_and_its_old() {
    let (mut primary, decision) = with_a_key_half_moved();
    let mut read =
        Read { page_documents_max: 1, ..primary.read_request(query(rawdoc! { "bay": "dock" }), FRESH, None) };
    let mut documents = Vec::new();
    loop {
        let asked = primary.send(Request::Read(read.clone()));
        primary.pass(20);
        let page = page(primary.answer(asked).unwrap_or_else(|| {
            primary.call(decision.clone()).unwrap();
            primary.await_answer(asked)
        }));
        documents.extend(page.documents);
        (read.time, read.resume) = (ReadTime::At(page.time), page.resume);
        if read.resume.is_none() {
            break;
        }
    }
    assert_eq!(ids(&documents), [0]);
}

#[test]
fn a_transaction_with_writes_of_its_own_does_not_see_a_unique_key_twice_either() {
    let (mut primary, decision) = with_a_key_half_moved();
    let mut reader = primary.begin();
    primary.write_in(&mut reader, Change::Insert(bytes(rawdoc! { "_id": 1000, "bay": "roof" })));
    let read = primary.read_request(query(rawdoc! { "bay": "dock" }), ReadTime::At(reader.snapshot), Some(&reader));
    let read = primary.send(Request::Read(read));
    primary.pass(20);
    primary.call(decision).unwrap();
    assert_eq!(ids(&page(primary.await_answer(read)).documents), [0]);
}

#[test]
fn a_successor_keeps_the_unique_keys_of_writes_that_were_staged_and_of_those_that_were_not() {
    let (mut primary, decision) = with_a_key_half_moved();
    primary.fail_over();
    let inserts = [(1000, "yard"), (1001, "dock"), (1002, "gate")].map(|(id, bay)| {
        let insert = primary.alone(Change::Insert(bytes(rawdoc! { "_id": id, "bay": bay })));
        primary.send(insert)
    });
    primary.pass(20);
    assert!(inserts.iter().all(|&insert| primary.answer(insert).is_none()));
    primary.call(decision).unwrap();
    let is_duplicate = |it| matches!(it, StatementResult::Failed(error) if error.code == Code::DuplicateKey);
    assert_eq!(inserts.map(|insert| is_duplicate(result(primary.await_answer(insert)))), [false, true, true]);
}

#[test]
fn a_tally_counts_the_whole_of_a_commit_that_its_client_may_have_been_told_of() {
    for turns in [0, 1] {
        let mut primary = with_stock(0);
        let transaction = inserting(&mut primary, 0..2000);
        let Vote::Prepared { participant_list, time } = primary.prepare(&transaction, &[GROUP]) else {
            panic!("not prepared")
        };
        let decision =
            Request::from(request::Decide { attempt: participant_list.attempt, decision: Decision::Commit(time) });
        assert!(turns == 0 || cut_short(&mut primary, &decision, turns));
        let measure = primary.send(request::TallyNow(primary.collection.reference()));
        primary.pass(20);
        primary.call(decision).unwrap();
        let Ok(Reply::Footprint(footprint)) = primary.await_answer(measure) else { panic!("no footprint") };
        assert_eq!(footprint.tally.documents, 2000, "after {turns} turns");
    }
}

#[test]
fn a_tally_counts_no_part_of_a_later_commit() {
    let mut primary = with_stock(0);
    let (first, second) = (inserting(&mut primary, 0..1), inserting(&mut primary, 1..1001));
    let first = prepare(&mut primary, &first);
    let measure = primary.send(request::TallyNow(primary.collection.reference()));
    let second = prepare(&mut primary, &second);
    assert!(cut_short(&mut primary, &second, 1));
    primary.call(first).unwrap();
    primary.pass(20);
    primary.call(second).unwrap();
    let Ok(Reply::Footprint(footprint)) = primary.await_answer(measure) else { panic!("no footprint") };
    assert!([1, 1001].contains(&footprint.tally.documents), "{footprint:?}");
}

/// Each successor is lost too, after one turn, and is then told to abort by a router that is confused.
#[test]
fn increments_that_share_its_documents_are_each_applied_once_across_many_failovers() {
    let mut primary = with_stock(60);
    let decisions: Vec<_> = sharers(&mut primary, 3, 60).iter().map(|it| prepare(&mut primary, it)).collect();
    let mut failovers = 0;
    for (place, decision) in decisions.iter().enumerate() {
        let Request::Commit(CommitRequest::Decide(request::Decide { attempt, .. })) = *decision else { unreachable!() };
        let mut decision = decision.clone();
        while cut_short(&mut primary, &decision, 1) {
            primary.fail_over();
            failovers += 1;
            decisions[place + 1..].iter().for_each(|later| assert!(cut_short(&mut primary, later, 1)));
            decision = Request::from(request::Decide { attempt, decision: Decision::Abort });
        }
    }
    let all = primary.read_request(query(rawdoc! {}), FRESH, None);
    assert_eq!(primary.read(all).0.iter().map(count_of).collect::<Vec<_>>(), [3; 60]);
    assert!(failovers > 10 && primary.shard.status().locks == 0);
}

#[test]
fn an_index_that_is_defined_between_turns_has_all_of_the_commit() {
    let mut primary = with_stock(300);
    let mut transaction = primary.begin();
    write_all(&mut primary, &mut transaction, (0..300).map(add_one));
    let decision = prepare(&mut primary, &transaction);
    assert!(cut_short(&mut primary, &decision, 1));
    let built = primary.add_index(rawdoc! { "key": { "count": 1 }, "name": "count" });
    primary.pass(200);
    primary.fail_over();
    primary.call(decision).unwrap();
    primary.call(built).unwrap();
    for (count, expected) in [(0, 0), (1, 300)] {
        let query = Query { hint: Some(bytes(rawdoc! { "hint": "count" })), ..query(rawdoc! { "count": count }) };
        assert_eq!(primary.read(primary.read_request(query, FRESH, None)).0.len(), expected);
    }
}

#[test]
fn a_drop_waits_for_the_rest_of_the_commit() {
    let mut primary = with_stock(0);
    let transaction = inserting(&mut primary, 0..300);
    let decision = prepare(&mut primary, &transaction);
    assert!(cut_short(&mut primary, &decision, 1));
    let collection = Collection { dropped: true, version: 2, ..primary.collection.clone() };
    let dropping = primary.send(Install::of(collection));
    primary.pass(20);
    assert!(primary.answer(dropping).is_none());
    primary.call(decision).unwrap();
    primary.await_answer(dropping).unwrap();
    primary.fail_over();
    assert_eq!(primary.shard.status().locks, 0);
}

#[test]
fn a_range_is_handed_over_only_with_all_of_the_commit() {
    let mut primary = with_stock(0);
    primary.collection.id = CollectionId(8);
    primary.collection.shard_key = Some(bytes(rawdoc! { "_id": 1 }));
    primary.collection.ownership = Ownership { starts: vec![(Default::default(), GROUP)], ..Ownership::default() };
    primary.install();
    let transaction = inserting(&mut primary, 0..300);
    let decision = prepare(&mut primary, &transaction);
    assert!(cut_short(&mut primary, &decision, 1));
    primary.fail_over();

    let migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(1), number: 0 };
    let offer = request::Offer {
        migration_attempt,
        keys: KeySpan::default(),
        mover: ROUTER,
        recipient: Recipient { group: GroupId(1), group_incarnation: Default::default() },
    };
    let Ok(Reply::Transferred(Transferred::Offered(term))) = primary.call(offer) else { panic!("no offer") };
    let (mut step, mut sent, mut sessions) = (Step { migration_attempt, term, sequence: 0 }, Vec::new(), Vec::new());
    let mut is_handed_over = |primary: &mut Primary| loop {
        let export = request::Export { step, is_ahead: false, gentle: false, last_took: Default::default() };
        let Ok(Reply::Transferred(Transferred::MigrationBatch { migration_batch, left, .. })) = primary.call(export)
        else {
            panic!("no parcel")
        };
        step.sequence += 1;
        sent.extend(ids(&migration_batch.documents));
        sessions.extend(migration_batch.sessions.iter().map(|it| it.id));
        if left == Backlog::Changes(0) {
            let next = Collection { version: 2, ..primary.collection.clone() }.into();
            let handover = request::HandOver { step, next, floor: Timestamp::ZERO, size: Tally::default() };
            break matches!(primary.call(handover), Ok(Reply::Placement(_)));
        }
    };
    assert!(!is_handed_over(&mut primary));
    primary.call(decision).unwrap();
    assert!(is_handed_over(&mut primary));
    assert!((0..300).all(|id| sent.contains(&id)) && sessions.contains(&transaction.participation.id.session));
}

#[test]
fn salvage_shows_each_write_once_whether_or_not_it_was_staged() {
    for turns in 1.. {
        let mut primary = with_stock(200);
        let mut transaction = sharers(&mut primary, 1, 40)[0];
        write_all(&mut primary, &mut transaction, (40..200).map(add_one));
        let decision = prepare(&mut primary, &transaction);
        let is_cut_short = cut_short(&mut primary, &decision, turns);
        let mut changed = Vec::new();
        let salvage = Salvage::new(&primary.store, &[], None).unwrap();
        let visited = salvage.visit(&mut |write| {
            changed.extend(Some(write.document?).filter(|document| count_of(document) != 0));
            Ok::<_, StoreError>(())
        });
        visited.unwrap();
        assert!(changed.iter().all(|document| count_of(document) == 1), "after {turns} turns");
        let mut changed = ids(&changed);
        changed.sort_unstable();
        assert_eq!(changed, (0..200).collect::<Vec<_>>(), "after {turns} turns");
        if !is_cut_short {
            assert!(turns > 3);
            break;
        }
    }
}
