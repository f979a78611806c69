//! A lock that is taken for a read only saves work. It must not fail its transaction, nor hold up others for long.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::*;

fn lock() -> Change {
    Change::Lock { target: Target { query: query(rawdoc! { "_id": 1 }), only: None }, limit: 1 }
}

fn recount(count: i32) -> Change {
    update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": count } })
}

fn primary() -> Primary {
    let mut primary = Primary::new(ShardConfig::default());
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 1, "count": 0 })));
    primary
}

fn read(primary: &mut Primary, transaction: &Transaction) -> Page {
    let request = primary.read_request(query(rawdoc! { "_id": 1 }), ReadTime::At(transaction.snapshot), None);
    page(primary.call(Request::Read(request)))
}

/// As the request of a transaction that has read the document.
fn send_having_read(primary: &mut Primary, transaction: &Transaction, change: Change) -> StatementResult {
    let Transaction { participation, snapshot, .. } = *transaction;
    let pins = vec![read(primary, transaction).pin.unwrap()];
    let scope = WriteScope::Transaction {
        participation,
        snapshot,
        age: snapshot,
        may_refresh: true,
        may_share: false,
        pins,
        contended: false,
        wounds_from: None,
        wants_notice: false,
        deferred: Vec::new(),
    };
    result(primary.call(primary.write_request(scope, change)))
}

fn is_done(result: StatementResult) -> bool {
    matches!(result, StatementResult::Done { .. } | StatementResult::Locked(_))
}

#[test]
fn an_idle_reader_does_not_keep_a_writer_waiting_and_is_not_aborted_for_it() {
    let mut primary = primary();
    let mut reader = primary.begin();
    primary.write_in(&mut reader, lock());
    primary.write(recount(1));
    assert!(is_done(primary.write_in(&mut reader, Change::Insert(bytes(rawdoc! { "_id": 2 })))));
    assert!(!is_done(primary.write_in(&mut reader, recount(2))), "an update was lost");
}

#[test]
fn a_lock_that_a_write_has_relied_on_does_not_lapse() {
    // The first changes nothing, so it leaves the lock without an edit.
    for change in [recount(0), recount(1)] {
        let mut primary = primary();
        let mut holder = primary.begin();
        for change in [lock(), change, lock()] {
            primary.write_in(&mut holder, change);
        }
        let write = primary.alone(recount(2));
        let write = primary.send(write);
        primary.pass(1000);
        assert!(primary.answer(write).is_none());
    }
}

#[test]
fn a_reader_outwaits_an_open_writer_and_goes_on_without_the_lock() {
    let mut primary = primary();
    let (mut writer, mut reader) = (primary.begin(), primary.begin());
    primary.write_in(&mut writer, recount(1));
    assert!(is_done(primary.write_in(&mut reader, lock())));
    assert!(matches!(primary.prepare(&writer, &[GROUP]), Vote::Committed { .. }));
}

#[test]
fn reading_a_document_again_after_it_has_changed_is_no_conflict() {
    let mut primary = primary();
    let reader = primary.begin();
    primary.pass(1);
    primary.write(recount(1));
    assert!(is_done(send_having_read(&mut primary, &reader, lock())));
}

#[test]
fn a_full_disk_does_not_fail_a_read() {
    let mut primary = primary();
    let mut reader = primary.begin();
    primary.shard.set_disk_full(true);
    assert!(is_done(primary.write_in(&mut reader, lock())));
}

#[test]
fn a_busy_document_stays_contended_only_while_its_readers_go_on_to_write_it() {
    for writes in [false, true] {
        let mut primary = primary();
        let loser = primary.begin();
        primary.pass(1);
        primary.write(recount(1));
        assert!(!is_done(send_having_read(&mut primary, &loser, recount(2))));
        for count in 2..12 {
            let mut transaction = primary.begin();
            primary.pass(500);
            primary.write(recount(count));
            let locking = primary.send_in(&mut transaction, lock(), true);
            let Ok(Reply::Written(written)) = primary.await_answer(locking) else { panic!("it was not locked") };
            transaction.snapshot = written.refreshed_to.unwrap();
            if writes {
                assert!(is_done(primary.write_in(&mut transaction, recount(0))));
            }
            primary.send(request::Release { attempt: transaction.participation.attempt, floor: transaction.snapshot });
        }
        let reader = primary.begin();
        assert_eq!(read(&mut primary, &reader).contended, writes);
    }
}

/// Locks the document, and gives the write that a router would work out from it.
fn lock_and_defer(primary: &mut Primary, transaction: &mut Transaction) -> DeferredWrite {
    let StatementResult::Locked(locked) = primary.write_in(transaction, lock()) else { panic!("it was not locked") };
    let document = bytes(rawdoc! { "_id": 1, "count": 7 });
    DeferredWrite {
        collection: primary.collection.reference(),
        key: locked.documents[0].key.clone(),
        document,
        is_replacement: false,
    }
}

#[test]
fn a_deferred_write_commits_only_under_the_lock_that_it_was_worked_out_under() {
    for is_kept in [true, false] {
        let mut primary = primary();
        let mut transaction = primary.begin();
        let write = lock_and_defer(&mut primary, &mut transaction);
        if is_kept {
            primary
                .tell(RouterMessage::KeepLock { attempt: transaction.participation.attempt, key: write.key.clone() });
        }
        let rival = primary.alone(recount(1));
        let rival = primary.send(rival);
        primary.pass(1000);
        assert_eq!(primary.answer(rival).is_none(), is_kept);
        let vote = primary.prepare_with(&transaction, &[GROUP], vec![write]);
        assert_eq!(matches!(vote, Vote::Committed { .. }), is_kept);
    }
}

#[test]
fn nothing_is_written_beneath_a_lease_however_its_lock_is_lost() {
    for fails_over in [false, true] {
        let mut primary = primary();
        let mut holder = primary.begin();
        let write = primary.send_in(&mut holder, recount(1), true);
        let Ok(Reply::Written(Written { locked_until, .. })) = primary.await_answer(write) else { panic!("it failed") };
        assert!(locked_until > holder.snapshot);
        if fails_over {
            primary.fail_over();
        } else {
            primary.tell(RouterMessage::Abandon { id: holder.participation.id });
        }
        primary.write(recount(2));
        let leased = read(&mut primary, &Transaction { snapshot: locked_until, ..holder });
        assert_eq!(leased.documents, [bytes(rawdoc! { "_id": 1, "count": 0 })]);
    }
}

/// A clock that is ahead of the routers' makes their transactions miss what other routers have just written.
#[test]
fn a_drop_waits_for_leases_that_are_still_held_and_never_puts_the_clock_ahead() {
    for is_held in [true, false] {
        let mut primary = primary();
        let mut holder = primary.begin();
        let write = primary.send_in(&mut holder, recount(1), true);
        let Ok(Reply::Written(Written { locked_until, .. })) = primary.await_answer(write) else { panic!("it failed") };
        if !is_held {
            primary.prepare(&holder, &[GROUP]);
        }
        primary.collection.dropped = true;
        primary.install();
        assert_eq!(primary.shard.cluster_time() >= locked_until, is_held);
        assert!(primary.shard.cluster_time() <= primary.now.wall.after(std::time::Duration::from_millis(1)));
    }
}

#[test]
fn a_read_of_two_documents_keeps_the_first_while_it_waits_for_the_second() {
    for is_cancelled in [false, true] {
        let mut primary = primary();
        primary.write(Change::Insert(bytes(rawdoc! { "_id": 2, "count": 0 })));
        let [mut holder, mut reader, mut later] = [(); 3].map(|()| {
            primary.pass(1);
            primary.begin()
        });
        primary.write_in(&mut holder, delete(rawdoc! { "_id": 2 }));
        let both = Target { query: query(rawdoc! { "_id": { "$in": [1, 2] } }), only: None };
        let before_read = reader;
        let read = primary.send_in(&mut reader, Change::Lock { target: both, limit: 2 }, true);
        let write = primary.send_in(&mut later, recount(1), true);
        primary.pass(20);
        assert!(primary.answer(write).is_none());
        if is_cancelled {
            primary.tell(RouterMessage::Cancel { id: read });
            primary.write_in(&mut { before_read }, Change::Insert(bytes(rawdoc! { "_id": 3 })));
        } else {
            primary.call(request::Release { attempt: holder.participation.attempt, floor: holder.snapshot }).unwrap();
            assert!(matches!(result(primary.await_answer(read)), StatementResult::Locked(_)));
        }
        assert_eq!(primary.answer(write).is_some(), is_cancelled);
    }
}

/// A successor cannot tell that it had written nothing, so it is run again, as a writer is.
#[test]
fn a_reader_whose_lock_went_with_its_primary_is_refused_its_next_statement_there() {
    let mut primary = primary();
    let mut reader = primary.begin();
    assert!(matches!(primary.write_in(&mut reader, lock()), StatementResult::Locked(_)));
    primary.fail_over();
    let result = primary.write_in(&mut reader, lock());
    assert!(matches!(&result, StatementResult::Failed(error) if error.code == Code::NoSuchTransaction), "{result:?}");
}
