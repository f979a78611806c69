//! One short story for each rule about locks, votes and what a reply may reveal.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::{Code, trusted};
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::{ShardConfig, count_prepared};

use crate::primary::*;

const TWO_GROUPS: [GroupId; 2] = [GROUP, GroupId(1)];
const FRESH: ReadTime = ReadTime::Fresh { floor: Timestamp::ZERO };

fn with_stock() -> Primary {
    let mut primary = Primary::new(ShardConfig::default());
    for id in [1, 2] {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "count": 0 })));
    }
    primary
}

fn set(id: i32, count: i32) -> Change {
    update(rawdoc! { "_id": id }, rawdoc! { "$set": { "count": count } })
}

fn send_read(primary: &mut Primary, id: i32) -> RequestId {
    primary.send(Request::Read(primary.read_request(query(rawdoc! { "_id": id }), FRESH, None)))
}

fn count_in(answer: Answer) -> i32 {
    trusted(&page(answer).documents[0]).get_i32("count").unwrap()
}

fn count(primary: &mut Primary, id: i32) -> i32 {
    let read = send_read(primary, id);
    count_in(primary.await_answer(read))
}

fn prepare(primary: &mut Primary, change: Change) -> (Attempt, Timestamp) {
    let mut transaction = primary.begin();
    primary.write_in(&mut transaction, change);
    let Vote::Prepared { participant_list, time } = primary.prepare(&transaction, &TWO_GROUPS) else {
        panic!("refused")
    };
    (participant_list.attempt, time)
}

fn failed_with(result: StatementResult) -> Code {
    let StatementResult::Failed(error) = result else { panic!("{result:?}") };
    error.code
}

#[test]
fn no_reply_reveals_a_write_that_a_majority_lacks() {
    let mut primary = with_stock();
    let write = primary.alone(set(1, 5));
    let (write, read) = (primary.send(write), send_read(&mut primary, 1));
    let round = primary.shard.take_confirmation().unwrap();
    primary.shard.handle_confirmed(round);
    assert!(primary.answer(write).is_none() && primary.answer(read).is_none());
    primary.replicate();
    assert_eq!(count_in(primary.answer(read).unwrap()), 5);
}

#[test]
fn a_successor_holds_the_lock_and_only_that_document_waits() {
    let mut primary = with_stock();
    let (attempt, time) = prepare(&mut primary, set(1, 5));
    primary.fail_over();
    assert_eq!(count_prepared(&primary.store).unwrap(), 1);
    let write = primary.alone(update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "count": 1 } }));
    let write = primary.send(write);
    primary.pass(5000);
    assert!(primary.answer(write).is_none());
    assert_eq!(count(&mut primary, 2), 0);
    primary.call(request::Decide { attempt, decision: Decision::Commit(time) }).unwrap();
    assert_eq!(count(&mut primary, 1), 6);
}

#[test]
fn a_fresh_read_rises_to_a_commit_far_above_the_clock() {
    let mut primary = with_stock();
    let (attempt, time) = prepare(&mut primary, set(1, 5));
    let read = send_read(&mut primary, 1);
    primary.send(request::Decide { attempt, decision: Decision::Commit(time.after(Duration::from_secs(500))) });
    assert_eq!(count_in(primary.await_answer(read)), 5);
}

#[test]
fn a_poll_fences_an_open_transaction_for_good() {
    let mut primary = with_stock();
    let mut transaction = primary.begin();
    primary.write_in(&mut transaction, set(1, 5));
    let poll = Request::from(request::Poll { id: transaction.participation.id, attempt: None });
    assert!(matches!(vote(primary.call(poll)), Vote::Refused { .. }));
    primary.fail_over();
    (transaction.participation.sequence, transaction.participation.term) = (0, None);
    assert_eq!(failed_with(primary.write_in(&mut transaction, set(1, 5))), Code::NoSuchTransaction);
    assert!(matches!(primary.prepare(&transaction, &[GROUP]), Vote::Refused { .. }));
}

#[test]
fn statements_lost_with_a_primary_doom_the_rest() {
    let mut primary = with_stock();
    let mut transaction = primary.begin();
    primary.write_in(&mut transaction, set(1, 5));
    primary.fail_over();
    assert_eq!(failed_with(primary.write_in(&mut transaction, set(2, 5))), Code::NoSuchTransaction);
    assert!(matches!(primary.prepare(&transaction, &[GROUP]), Vote::Refused { .. }));
}

#[test]
fn status_outlives_the_outcome_and_thousands_of_later_numbers() {
    let mut primary = with_stock();
    let session = primary.fresh_id().session;
    for number in (0..3000).step_by(7) {
        let mut transaction = primary.begin();
        transaction.participation.id = TransactionId { session, number };
        primary.write_in(&mut transaction, set(1, number as i32 + 1));
        let Vote::Prepared { participant_list, time } = primary.prepare(&transaction, &TWO_GROUPS) else {
            panic!("refused")
        };
        let decision = if number % 2 == 0 { Decision::Commit(time) } else { Decision::Abort };
        primary.call(request::Decide { attempt: participant_list.attempt, decision }).unwrap();
        primary.tell(RouterMessage::Forget { attempt: participant_list.attempt });
    }
    primary.pass(20);
    primary.fail_over();
    assert_eq!(primary.shard.status().outcomes, 0);
    for number in (0..4000).rev() {
        let status = vote(primary.call(request::Poll { id: TransactionId { session, number }, attempt: None }));
        assert_eq!(matches!(status, Vote::Committed { .. }), number < 3000 && number % 14 == 0, "{number}");
    }
}

#[test]
fn a_repeated_write_is_answered_from_its_receipt_by_the_next_primary() {
    let mut primary = with_stock();
    let write = primary.alone(update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "count": 1 } }));
    let first = result(primary.call(write.clone()));
    primary.fail_over();
    assert_eq!(result(primary.call(write)), first);
    assert_eq!(count(&mut primary, 1), 1);
}

#[test]
fn a_late_copy_of_a_write_that_failed_fails_too() {
    let mut primary = with_stock();
    let write = primary.alone(Change::Insert(bytes(rawdoc! { "_id": 1, "count": 7 })));
    assert_eq!(failed_with(result(primary.call(write.clone()))), Code::DuplicateKey);
    primary.write(delete(rawdoc! { "_id": 1 }));
    primary.fail_over();
    assert_eq!(failed_with(result(primary.call(write))), Code::DuplicateKey);
}

/// Its router may still have a longer lifetime, and would commit what the copy did in place of what the client was told.
#[test]
fn a_late_copy_of_a_first_statement_is_refused_after_the_lifetime_is_lowered() {
    let mut primary = with_stock();
    let mut transaction = primary.begin();
    let mut late_copy = transaction;
    primary.write_in(&mut transaction, set(1, 5));
    primary.shard.tune(&ShardConfig { transaction_lifetime: Duration::from_secs(1), ..ShardConfig::default() });
    primary.pass(3000);
    primary.write(set(1, 6));
    let id = primary.send_in(&mut late_copy, set(1, 5), true);
    assert!(primary.await_answer(id).is_err());
}

#[test]
fn a_deadlock_costs_the_younger_transaction_only() {
    let mut primary = with_stock();
    let (mut older, mut younger) = (primary.begin(), primary.begin());
    primary.write_in(&mut older, set(1, 5));
    primary.write_in(&mut younger, set(2, 6));
    let (of_older, of_younger) =
        (primary.send_in(&mut older, set(2, 5), false), primary.send_in(&mut younger, set(1, 6), false));
    assert_eq!(failed_with(result(primary.await_answer(of_younger))), Code::NoSuchTransaction);
    primary.await_answer(of_older).unwrap();
    assert!(matches!(primary.prepare(&older, &[GROUP]), Vote::Committed { .. }));
}

#[test]
fn the_winner_of_a_deadlock_gets_the_lock_ahead_of_the_queue() {
    let mut primary = with_stock();
    let (mut older, mut younger, mut queued) = (primary.begin(), primary.begin(), primary.begin());
    primary.write_in(&mut older, set(1, 5));
    primary.write_in(&mut younger, set(2, 6));
    primary.send_in(&mut queued, set(2, 7), false);
    let of_older = primary.send_in(&mut older, set(2, 5), false);
    primary.send_in(&mut younger, set(1, 6), false);
    primary.await_answer(of_older).unwrap();
}

#[test]
fn a_changed_document_is_a_conflict_unless_the_snapshot_may_advance() {
    let mut primary = with_stock();
    let (mut strict, mut flexible) = (primary.begin(), primary.begin());
    primary.pass(1);
    primary.write(set(1, 5));
    assert_eq!(failed_with(primary.write_in(&mut strict, set(1, 6))), Code::WriteConflict);
    let write = primary.send_in(&mut flexible, set(1, 6), true);
    assert!(matches!(primary.await_answer(write), Ok(Reply::Written(Written { refreshed_to: Some(_), .. }))));
}

#[test]
fn a_unique_key_given_to_another_document_cannot_be_taken_back() {
    let mut primary = with_stock();
    primary.write(set(2, 1));
    let built = primary.add_index(rawdoc! { "key": { "count": 1 }, "name": "count", "unique": true });
    primary.call(built).unwrap();
    let mut transaction = primary.begin();
    primary.write_in(&mut transaction, set(1, 9));
    primary.write_in(&mut transaction, set(2, 0));
    assert_eq!(failed_with(primary.write_in(&mut transaction, set(1, 0))), Code::DuplicateKey);
}

#[test]
fn an_index_build_waits_for_an_earlier_prepare_and_finds_its_duplicate() {
    let mut primary = with_stock();
    primary.write(set(2, 1));
    let (attempt, time) = prepare(&mut primary, set(1, 1));
    let built = primary.add_index(rawdoc! { "key": { "count": 1 }, "name": "count", "unique": true });
    let built = primary.send(built);
    primary.pass(100);
    primary.send(request::Decide { attempt, decision: Decision::Commit(time) });
    assert!(matches!(primary.await_answer(built), Err(Failure::Error(error)) if error.code == Code::DuplicateKey));
}

#[test]
fn a_first_statement_that_queues_and_is_then_told_its_route_is_stale_leaves_nothing_open() {
    let mut primary = Primary::new(ShardConfig::default());
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 1 })));
    let (mut holder, mut waiter) = (primary.begin(), primary.begin());
    primary.write_in(&mut holder, delete(rawdoc! { "_id": 1 }));
    let queued = primary.send_in(&mut waiter, delete(rawdoc! { "_id": 1 }), true);
    assert_eq!(primary.shard.status().open, 2);

    primary.add_index(rawdoc! { "key": { "depot": 1 }, "name": "depot" });
    assert!(matches!(primary.await_answer(queued), Err(Failure::StaleRouting)));
    assert_eq!(primary.shard.status().open, 0);
}

#[test]
fn a_unique_key_is_found_on_whichever_document_had_it_then() {
    let mut primary = with_stock();
    primary.write(set(2, 7));
    let built = primary.add_index(rawdoc! { "key": { "count": 1 }, "name": "count", "unique": true });
    primary.call(built).unwrap();
    let ask = |primary: &mut Primary, time, transaction: Option<&Transaction>| {
        primary.send(Request::Read(primary.read_request(query(rawdoc! { "count": 7 }), time, transaction)))
    };
    let ids = |answer| Vec::from_iter(page(answer).documents.iter().map(|it| trusted(it).get_i32("_id").unwrap()));
    let holders = |primary: &mut Primary, time, transaction: Option<&Transaction>| {
        let read = ask(primary, time, transaction);
        ids(primary.await_answer(read))
    };
    primary.pass(1);
    let mut swap = primary.begin();
    let before = ReadTime::At(swap.snapshot);
    assert_eq!(holders(&mut primary, before, None), [2]);
    primary.write_in(&mut swap, set(2, 8));
    assert!(holders(&mut primary, before, Some(&swap)).is_empty());
    primary.write_in(&mut swap, set(1, 7));
    assert_eq!(holders(&mut primary, before, None), [2]);
    assert_eq!(holders(&mut primary, before, Some(&swap)), [1]);
    assert_eq!(holders(&mut primary, before, None), [2]);

    let Vote::Prepared { participant_list, time } = primary.prepare(&swap, &TWO_GROUPS) else { panic!("refused") };
    let waiting = ask(&mut primary, FRESH, None);
    primary.pass(100);
    assert!(primary.answer(waiting).is_none());
    primary.send(request::Decide { attempt: participant_list.attempt, decision: Decision::Commit(time) });
    assert_eq!(ids(primary.await_answer(waiting)), [1]);
    assert_eq!(holders(&mut primary, before, None), [2]);

    // The guess is now a document that has given the key up, so its writes are not the ones to wait for.
    prepare(&mut primary, delete(rawdoc! { "_id": 1 }));
    let waiting = ask(&mut primary, FRESH, None);
    primary.pass(100);
    assert!(primary.answer(waiting).is_none());
}

#[test]
fn a_hinted_index_lacks_what_the_transaction_has_taken_out_of_it() {
    let partial =
        rawdoc! { "key": { "count": 1 }, "name": "i", "unique": true, "partialFilterExpression": { "live": true } };
    let sparse = rawdoc! { "key": { "live": 1 }, "name": "i", "unique": true, "sparse": true };
    for (index, live, filter) in [
        (partial, bson::RawBson::from(true), rawdoc! { "count": 0 }),
        (sparse, bson::RawBson::Null, rawdoc! { "live": null }),
    ] {
        let mut primary = with_stock();
        primary.write(update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "live": live } }));
        let built = primary.add_index(index);
        primary.call(built).unwrap();
        primary.pass(1);
        let matches = |primary: &mut Primary, transaction: &Transaction| {
            let query = Query { hint: Some(bytes(rawdoc! { "hint": "i" })), ..query(filter.clone()) };
            let read = primary.read_request(query, ReadTime::At(transaction.snapshot), Some(transaction));
            let read = primary.send(Request::Read(read));
            page(primary.await_answer(read)).documents.len()
        };
        let mut transaction = primary.begin();
        assert_eq!(matches(&mut primary, &transaction), 1);
        primary.write_in(&mut transaction, update(rawdoc! { "_id": 1 }, rawdoc! { "$unset": { "live": 1 } }));
        assert_eq!(matches(&mut primary, &transaction), 0);
    }
}

#[test]
fn two_stored_prepares_of_one_document_are_damage_and_not_a_crash() {
    let (mut primary, mut forger) = (with_stock(), with_stock());
    prepare(&mut primary, set(1, 8));
    forger.pass(50);
    forger.begin();
    let mut transaction = forger.begin();
    forger.write_in(&mut transaction, set(1, 7));
    assert!(primary.is_damaged_by_prepare_of(&mut forger, &transaction));
}

#[test]
fn writes_that_wait_for_a_lock_are_bounded_by_their_bytes_and_others_go_on() {
    let mut primary = Primary::new(ShardConfig::default());
    let set = |id: i32, bytes| update(rawdoc! { "_id": id }, rawdoc! { "$set": { "text": "x".repeat(bytes) } });
    for id in [1, 2] {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id })));
    }
    let mut holder = primary.begin();
    primary.write_in(&mut holder, set(1, 1));
    let mut send = |bytes| {
        let request = primary.alone(set(1, bytes));
        let id = primary.send(request);
        primary.pass(1);
        primary.answer(id)
    };
    assert!((0..32).all(|_| send(4 << 20).is_none()));
    assert!(matches!(send(4 << 20), Some(Err(Failure::Overloaded))));
    assert!(send(10).is_none());
    assert!(!primary.write(set(2, 4 << 20)).is_error() && !primary.write_in(&mut holder, set(1, 4 << 20)).is_error());
}
