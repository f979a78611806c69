//! What clients define costs a primary little until it is used, and then a turn at a time.

use bson::{RawArrayBuf, RawBson, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Filter, WorkMeter};
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::*;

/// It matches where `a` is 1.5. Also returns the work of compiling it.
fn costly_filter() -> (RawDocumentBuf, usize) {
    let tiny = |n: u32| match n * 7919 % 1000 {
        digits if n.is_multiple_of(2) => RawBson::Double(f64::from(1000 + digits) * 1e-303),
        digits => RawBson::Decimal128(format!("{}E-303", 1000 + digits).parse().unwrap()),
    };
    let filter = rawdoc! { "a": { "$in": (0..120).map(tiny).chain([1.5.into()]).collect::<RawArrayBuf>() } };
    let meter = WorkMeter::start();
    Filter::parse(&filter).unwrap();
    assert!(meter.read() > 20_000_000, "{}", meter.read());
    (filter, meter.read())
}

fn code(result: StatementResult) -> Option<Code> {
    if let StatementResult::Failed(error) = result { Some(error.code) } else { None }
}

fn insert(document: RawDocumentBuf) -> Change {
    Change::Insert(bytes(document))
}

#[test]
fn filters_are_compiled_one_a_turn_when_they_are_used_and_none_is_skipped() {
    let (mut primary, (filter, work)) = (Primary::new(ShardConfig::default()), costly_filter());
    primary.collection.options = bytes(rawdoc! { "validator": filter.clone() });
    let meter = WorkMeter::start();
    primary.collection.version += 1;
    primary.install();
    assert!(meter.read() < work);
    for name in ["b", "c", "d", "e"] {
        let key: RawDocumentBuf = [(<&bson::raw::CStr>::try_from(name).unwrap(), 1)].into_iter().collect();
        let built =
            primary.add_index(rawdoc! { "key": key, "unique": true, "partialFilterExpression": filter.clone() });
        primary.call(built).unwrap();
    }
    assert_eq!(code(primary.write(insert(rawdoc! { "_id": 1, "a": 1.5, "b": 1, "c": 1, "d": 1, "e": 1 }))), None);

    let clash = rawdoc! { "_id": 2, "a": 1.5, "b": 2, "c": 2, "d": 2, "e": 1 };
    for (document, refusal) in [(clash, Code::DuplicateKey), (rawdoc! { "_id": 3 }, Code::DocumentValidationFailure)] {
        let meter = WorkMeter::start();
        primary.fail_over();
        assert!(meter.read() < work);
        let request = primary.alone(insert(document));
        let id = primary.send(request);
        assert!(meter.read() < 2 * work);
        assert_eq!(code(result(primary.await_answer(id))), Some(refusal));
    }
}

#[test]
fn a_filter_that_no_longer_compiles_fails_the_writes_that_need_it_and_nothing_else() {
    let mut primary = Primary::new(ShardConfig::default());
    let built = primary.add_index(rawdoc! { "key": { "a": 1 }, "partialFilterExpression": { "a": { "$gt": 0 } } });
    primary.call(built).unwrap();
    primary.write(insert(rawdoc! { "_id": 1, "a": 1 }));
    let (sound, broken) = (primary.collection.indexes.clone(), rawdoc! { "a": { "$withdrawn": 0 } });

    primary.collection.indexes[0].spec =
        bytes(rawdoc! { "key": { "a": 1 }, "partialFilterExpression": broken.clone() });
    primary.collection.version += 1;
    primary.install();
    primary.fail_over();
    assert_eq!(code(primary.write(insert(rawdoc! { "_id": 2, "a": 1 }))), Some(Code::BadValue));
    assert_eq!(code(primary.write(delete(rawdoc! { "_id": 1 }))), Some(Code::BadValue));
    let read = primary.read_request(query(rawdoc! { "a": 1 }), ReadTime::Fresh { floor: Timestamp::ZERO }, None);
    assert_eq!(primary.read(read).0.len(), 1);

    (primary.collection.indexes, primary.collection.options) = (sound, bytes(rawdoc! { "validator": broken }));
    primary.collection.version += 1;
    primary.install();
    assert_eq!(code(primary.write(insert(rawdoc! { "_id": 2, "a": 1 }))), Some(Code::BadValue));
}

#[test]
fn a_change_to_an_indexs_state_does_not_log_the_definition_and_outlasts_an_election() {
    let mut primary = Primary::new(ShardConfig::default());
    primary.collection.options = bytes(rawdoc! { "validator": { "a": { "$ne": "x".repeat(1 << 20) } } });
    for key in [rawdoc! { "a": 1 }, rawdoc! { "b": 1 }, rawdoc! { "c": 1 }] {
        let built = primary.add_index(rawdoc! { "key": key });
        primary.call(built).unwrap();
    }
    let request = primary.alone(insert(rawdoc! { "_id": 1, "a": [1, 9], "b": [1, 9], "c": [1, 9] }));
    let id = primary.send(request);
    let (number, entry) = primary.shard.take_entry(primary.now).unwrap();
    assert!(entry.len() < 4096, "{}", entry.len());
    primary.store.apply_entry(&entry).unwrap();
    primary.shard.handle_committed(number);
    primary.shard.handle_applied(number);
    assert_eq!(code(result(primary.await_answer(id))), None);

    primary.collection.indexes.remove(1);
    primary.collection.version += 1;
    primary.install();
    primary.fail_over();
    // Only a plan that knows of the arrays finds it.
    let filter = query(rawdoc! { "c": { "$gt": 5, "$lt": 3 } });
    let read = primary.read_request(filter, ReadTime::Fresh { floor: Timestamp::ZERO }, None);
    let found = page(primary.call(Request::Read(read)));
    assert_eq!((found.documents.len(), found.index), (1, Some(primary.collection.indexes[1].id)));
}

/// A primary whose collection has a costly, hidden TTL index, and documents 0 to 3 inside it and 9 outside.
fn primary_with_expiry() -> (Primary, RawDocumentBuf, usize) {
    let (mut primary, (filter, work)) = (Primary::new(ShardConfig::default()), costly_filter());
    let spec = rawdoc! { "key": { "at": 1 }, "hidden": true, "partialFilterExpression": filter.clone() };
    let built = primary.add_index(spec);
    primary.call(built).unwrap();
    for (id, a) in [(0, 1.5), (1, 1.5), (2, 1.5), (3, 1.5), (9, 0.0)] {
        primary.write(insert(rawdoc! { "_id": id, "a": a, "at": 5 }));
    }
    (primary, filter, work)
}

fn expiring(primary: &Primary, filter: RawDocumentBuf, is_costly: bool) -> Query {
    Query { hint: Some(Expiry { index: primary.collection.indexes[0].id, is_costly }.to_hint()), ..query(filter) }
}

#[test]
fn an_expiry_pass_scans_its_index_and_compiles_nothing_until_a_document_is_due() {
    let (mut primary, _, work) = primary_with_expiry();
    primary.fail_over();
    let mut due_before = |at: i32| {
        let query = expiring(&primary, rawdoc! { "at": { "$lt": at } }, true);
        let read = primary.read_request(query, ReadTime::Fresh { floor: Timestamp::ZERO }, None);
        primary.read(read).0.len()
    };
    let meter = WorkMeter::start();
    assert_eq!(due_before(5), 0);
    assert!(meter.read() < work);
    assert_eq!(due_before(6), 4);
}

#[test]
fn costly_expiry_rests_between_requests_and_holds_up_nothing_else() {
    let (mut primary, filter, work) = primary_with_expiry();
    let costly = primary.collection.clone();
    primary.collection.id.0 += 1;
    primary.install();
    let other = std::mem::replace(&mut primary.collection, costly).reference();
    let meter = WorkMeter::start();
    let deletes = [0, 1, 2].map(|id| {
        // Each differs, as those of different passes do.
        let query = expiring(&primary, rawdoc! { "$and": [{ "at": { "$lt": 6 + id } }, filter.clone()] }, true);
        let target = Target { query, only: Some(bytes(rawdoc! { "_id": id })) };
        let request = primary.alone(Change::Delete { target, image: false });
        primary.send(request)
    });
    let ordinary = expiring(&primary, rawdoc! { "at": { "$lt": 0 } }, false);
    let mut ordinary = primary.read_request(ordinary, ReadTime::Fresh { floor: Timestamp::ZERO }, None);
    ordinary.collection = other;
    primary.call(Request::Read(ordinary)).unwrap();
    assert_eq!(code(primary.write(update(rawdoc! { "_id": 9 }, rawdoc! { "$inc": { "n": 1 } }))), None);
    assert!(meter.read() < 2 * work, "more than one went ahead of other requests");
    for delete in deletes {
        assert!(matches!(result(primary.await_answer(delete)), StatementResult::Done { matched: true, .. }));
    }
}

#[test]
fn a_primary_logs_only_a_version_that_it_is_marked_with() {
    let (mut primary, next) = (Primary::new(ShardConfig::default()), OLDEST_FORMAT + 1);
    assert!(primary.call(request::RaiseVersion(next)).is_err());
    primary.shard.tune(&ShardConfig { required_format: next, ..ShardConfig::default() });
    primary.call(request::RaiseVersion(next)).unwrap();
    primary.fail_over();
    assert!(matches!(primary.call(request::RaiseVersion(0)), Ok(Reply::Version(logged)) if logged == next));
}

#[test]
fn a_new_group_stores_its_version_for_the_older_build_to_find() {
    let mut primary = Primary::new(ShardConfig::default());
    primary.call(request::RaiseVersion(0)).unwrap();
    primary.pass(100);
    let stored = waybill_storage::Store::get(&primary.store, waybill_storage::Table::Records, b"V").unwrap();
    assert_eq!(stored, Some(encode(&OLDEST_FORMAT)));
}

#[test]
fn prepare_unique_is_not_acknowledged_while_a_key_that_it_never_checked_may_commit() {
    let mut primary = Primary::new(ShardConfig::default());
    let built = primary.add_index(rawdoc! { "key": { "a": 1 } });
    primary.call(built).unwrap();
    let mut transaction = primary.begin();
    primary.write_in(&mut transaction, insert(rawdoc! { "_id": 1, "a": 1 }));
    let Vote::Prepared { participant_list, time } = primary.prepare(&transaction, &[GroupId(0), GroupId(1)]) else {
        panic!()
    };
    primary.collection.indexes[0].spec = bytes(rawdoc! { "key": { "a": 1 }, "prepareUnique": true });
    primary.collection.version += 1;
    let install = primary.send(Install::of(primary.collection.clone()));
    primary.pass(50);
    assert!(primary.answer(install).is_none());
    primary.call(request::Decide { attempt: participant_list.attempt, decision: Decision::Commit(time) }).unwrap();
    primary.await_answer(install).unwrap();
    assert_eq!(code(primary.write(insert(rawdoc! { "_id": 2, "a": 1 }))), Some(Code::DuplicateKey));
}
