//! What a backup can still read of a collection that has been dropped, and when that ends.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::ShardConfig;
use waybill_storage::{Batch, Mutation, Scan, Store, Table};

use crate::primary::*;

const HISTORY_MS: u64 = 400;

/// With one document, and a time after it was written.
fn with_a_pallet() -> (Primary, Timestamp) {
    let mut primary = Primary::new(ShardConfig { history: Duration::from_millis(HISTORY_MS), ..Default::default() });
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 1 })));
    let time = primary.begin().snapshot;
    (primary, time)
}

fn drop_collection(primary: &mut Primary) {
    (primary.collection.dropped, primary.collection.version) = (true, 2);
    primary.install();
}

fn read_stored(primary: &mut Primary, time: Timestamp) -> RequestId {
    let read = primary.read_request(query(rawdoc! {}), ReadTime::At(time), None);
    primary.send(Request::Read(Read { yields: Yield::Stored, ..read }))
}

fn count_stored(primary: &mut Primary, time: Timestamp) -> Result<usize, Code> {
    let read = read_stored(primary, time);
    match primary.await_answer(read) {
        Err(Failure::Error(error)) => Err(error.code),
        answer => Ok(page(answer).documents.len()),
    }
}

fn has_rows(primary: &Primary) -> bool {
    let scan = Scan { table: Table::Documents, start: &[], end: &[0xFF], reverse: false, one_document: false };
    primary.store.scan(scan).advance().unwrap()
}

#[test]
fn a_dropped_collections_documents_stay_while_an_earlier_time_is_held() {
    let (mut primary, time) = with_a_pallet();
    primary.oldest_snapshot = Some(time);
    drop_collection(&mut primary);
    primary.fail_over();
    primary.pass(4 * HISTORY_MS);
    assert_eq!(count_stored(&mut primary, time), Ok(1));

    primary.oldest_snapshot = None;
    primary.pass(4 * HISTORY_MS);
    assert_eq!(count_stored(&mut primary, time), Err(Code::SnapshotUnavailable));
    assert!(!has_rows(&primary));
}

#[test]
fn a_full_disk_gets_its_space_back_from_a_drop_at_once() {
    let (mut primary, time) = with_a_pallet();
    primary.oldest_snapshot = Some(time);
    primary.shard.set_disk_full(true);
    drop_collection(&mut primary);
    primary.pass(HISTORY_MS);
    assert_eq!(count_stored(&mut primary, time), Err(Code::SnapshotUnavailable));
    assert!(!has_rows(&primary));
}

#[test]
fn a_transaction_prepared_before_a_drop_is_whole_in_a_backup() {
    for fails_over in [false, true] {
        let (mut primary, _) = with_a_pallet();
        let mut transaction = primary.begin();
        primary.write_in(&mut transaction, Change::Insert(bytes(rawdoc! { "_id": 2 })));
        let Vote::Prepared { participant_list, time } = primary.prepare(&transaction, &[GROUP, GroupId(1)]) else {
            panic!()
        };
        drop_collection(&mut primary);
        if fails_over {
            primary.fail_over();
        }
        let read = read_stored(&mut primary, time);
        primary.pass(10);
        primary.call(request::Decide { attempt: participant_list.attempt, decision: Decision::Commit(time) }).unwrap();
        assert_eq!(page(primary.await_answer(read)).documents.len(), 2);
    }
}

#[test]
fn clearing_up_deleted_documents_catches_up_though_the_clock_stands_still() {
    let history = Duration::from_secs(1);
    let mut primary = Primary::new(ShardConfig { history, rows_per_turn: 2, ..ShardConfig::default() });
    let far_ahead = ReadTime::At(primary.now.wall.after(3600 * history));
    primary.read(primary.read_request(query(rawdoc! {}), far_ahead, None));
    for id in 0..400 {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id })));
        primary.write(delete(rawdoc! { "_id": id }));
    }
    // At the usual pace, it would take twenty seconds.
    primary.pass(6000);
    let all = Scan { table: Table::Documents, start: &[], end: &[0xff], reverse: false, one_document: false };
    assert!(!primary.store.scan(all).advance().unwrap());
}

#[test]
fn a_successor_writes_nothing_beneath_a_snapshot_that_found_no_such_collection() {
    let mut primary = Primary::new(ShardConfig::default());
    let floor = primary.now.wall.after(Duration::from_secs(60));
    primary.collection.id.0 += 1;
    let install = Install { collection: primary.collection.clone(), unless_empty: None, copy: None, floor };
    primary.call(install).unwrap();
    primary.fail_over();
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 1 })));
    let read = primary.read_request(query(rawdoc! {}), ReadTime::At(floor), None);
    assert!(primary.read(read).0.is_empty());
}

#[test]
fn a_reused_id_is_removed_once_for_many_deletions_and_not_at_all_once_its_collection_has_gone() {
    for is_dropped in [false, true] {
        let mut primary = Primary::new(ShardConfig { history: Duration::from_secs(2), ..Default::default() });
        for _ in 0..50 {
            primary.write(Change::Insert(bytes(rawdoc! { "_id": 1 })));
            primary.write(delete(rawdoc! { "_id": 1 }));
        }
        if is_dropped {
            drop_collection(&mut primary);
        }
        let mut removals = 0;
        for _ in 0..8 {
            let step = Duration::from_secs(3);
            primary.now = Now { instant: primary.now.instant + step, wall: primary.now.wall.after(step) };
            primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
            while let Some((number, entry)) = primary.shard.take_entry(primary.now) {
                removals +=
                    Batch::mutations(&entry).filter(|it| matches!(it, Ok(Mutation::DeleteVersions { .. }))).count();
                primary.store.apply_entry(&entry).unwrap();
                primary.shard.handle_committed(number);
                primary.shard.handle_applied(number);
            }
        }
        let all = Scan { table: Table::Documents, start: &[], end: &[0xFF], reverse: false, one_document: false };
        assert!(!primary.store.scan(all).advance().unwrap());
        assert_eq!(removals, usize::from(!is_dropped));
    }
}
