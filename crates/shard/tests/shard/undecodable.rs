//! A row or a request that cannot be decoded fails the work that meets it, and the primary goes on.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::*;
use waybill_shard::ShardConfig;
use waybill_storage::{Batch, Mutation, Scan, Store, Table};

use crate::primary::*;

fn is_undecodable(answer: &Answer) -> bool {
    matches!(answer, Err(Failure::Error(error)) if error.code == Code::Undecodable)
}

/// With two documents, of which the first is as if it had been logged wrongly.
fn with_a_bad_row() -> Primary {
    let mut primary = Primary::new(ShardConfig::default());
    for id in [1, 2] {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id })));
    }
    let all = Scan { table: Table::Documents, start: &[0], end: &[1], reverse: false, one_document: false };
    let (mut rows, mut batch) = (primary.store.scan(all), Batch::default());
    assert!(rows.advance().unwrap());
    batch.push(Mutation::Put { table: Table::Documents, key: rows.key(), value: b"\x08\0\0\0\x10a\0\0" });
    drop(rows);
    primary.store.apply_entry(&batch.into_entry()).unwrap();
    primary.fail_over();
    primary
}

#[test]
fn a_bad_row_fails_only_the_work_that_meets_it() {
    let mut primary = with_a_bad_row();
    let change = |id| update(rawdoc! { "_id": id }, rawdoc! { "$set": { "n": 1 } });

    let scan = primary.read_request(query(rawdoc! {}), ReadTime::At(primary.now.wall), None);
    assert!(is_undecodable(&primary.call(Request::Read(scan))));
    let write = primary.alone(change(1));
    assert!(is_undecodable(&primary.call(write)));
    let mut transaction = primary.begin();
    let statement = primary.send_in(&mut transaction, change(1), false);
    assert!(is_undecodable(&primary.await_answer(statement)));
    let build = primary.add_index(rawdoc! { "key": { "n": 1 } });
    assert!(is_undecodable(&primary.call(build)));

    assert!(matches!(primary.write(change(2)), StatementResult::Done { modified: true, .. }));
}

#[test]
fn a_request_that_cannot_be_decoded_is_answered() {
    let mut primary = Primary::new(ShardConfig::default());
    let (id, request) = (RequestId(1 << 40), primary.alone(Change::Insert(Document::from_static(b"\x05\0\0\0\x01"))));
    primary.tell(RouterMessage::decode(&encode(&RouterMessage::Request { id, request })).unwrap());
    assert!(is_undecodable(&primary.await_answer(id)));
}
