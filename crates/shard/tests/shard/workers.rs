//! The primary's thread goes on in the middle of a worker's job. The simulator runs each job whole, so it cannot show this.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::*;
use waybill_shard::{Activity, Drafts, Requester, ScanJob, SecondaryScan, ShardConfig};

use crate::overtaken::overtaken;
use crate::primary::*;

const DRAFTED: RequestId = RequestId(1 << 40);

fn with_workers() -> Primary {
    Primary::new(ShardConfig { has_workers: true, rows_per_turn: 100_000, ..ShardConfig::default() })
}

fn insert(id: i32) -> Change {
    Change::Insert(bytes(rawdoc! { "_id": id, "units": 0 }))
}

fn add(units: i32) -> Change {
    update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "units": units } })
}

fn fresh(primary: &Primary, filter: bson::RawDocumentBuf) -> Read {
    let read = primary.read_request(query(filter), ReadTime::Fresh { floor: Timestamp::ZERO }, None);
    Read { page_documents_max: 1000, ..read }
}

/// A read of everything, as far as its job.
fn begin_scan(primary: &mut Primary) -> ScanJob {
    let request = Request::Read(fresh(primary, rawdoc! {}));
    let drafts = primary.shard.drafter().draft(&primary.store, &Activity::default(), DRAFTED, &request);
    let message = RouterMessage::Request { id: DRAFTED, request };
    primary.shard.handle_drafted(&primary.store, primary.now, LINK, message, drafts).unwrap();
    primary.shard.poll_scan().unwrap()
}

fn scan(primary: &mut Primary, meanwhile: impl FnOnce(&mut Primary)) -> Answer {
    let scanned = begin_scan(primary).run(&overtaken(primary, meanwhile), &Activity::default());
    primary.shard.handle_scanned(&primary.store, primary.now, scanned).unwrap();
    primary.await_answer(DRAFTED)
}

#[test]
fn a_version_that_is_replaced_while_a_worker_loads_it_is_neither_cached_nor_edited() {
    for is_applied in [false, true] {
        let mut primary = with_workers();
        primary.write(insert(1));
        primary.fail_over();
        let (request, rival, mut drafter) = (primary.alone(add(1)), primary.alone(add(10)), primary.shard.drafter());
        let store = overtaken(&mut primary, |primary| {
            primary.send(rival);
            if is_applied {
                primary.replicate();
            }
        });
        let drafts = drafter.draft(&store, &Activity::default(), DRAFTED, &request);
        drop(store);
        let message = RouterMessage::Request { id: DRAFTED, request };
        primary.shard.handle_drafted(&primary.store, primary.now, LINK, message, drafts).unwrap();
        primary.await_answer(DRAFTED).unwrap();
        let (found, _) = primary.read(fresh(&primary, rawdoc! { "_id": 1 }));
        assert_eq!(found, [bytes(rawdoc! { "_id": 1, "units": 11 })]);
    }
}

#[test]
fn a_document_that_a_worker_has_matched_is_tested_again_once_it_has_changed() {
    let mut primary = with_workers();
    primary.write(insert(1));
    let empty = || rawdoc! { "_id": 1, "units": 0 };
    let restock = primary.alone(update(empty(), rawdoc! { "$inc": { "units": 5 } }));
    let requests = [restock, primary.alone(delete(empty())), fresh(&primary, empty()).into()];
    let drafted =
        requests.map(|it| (primary.shard.drafter().draft(&primary.store, &Activity::default(), DRAFTED, &it), it));
    primary.write(add(1));
    let [restocked, deleted, read] = drafted.map(|(drafts, request)| {
        let message = RouterMessage::Request { id: DRAFTED, request };
        primary.shard.handle_drafted(&primary.store, primary.now, LINK, message, drafts).unwrap();
        primary.await_answer(DRAFTED)
    });
    assert_eq!([restocked, deleted].map(result), [StatementResult::NO_MATCH; 2]);
    assert!(page(read).documents.is_empty());
}

#[test]
fn a_page_misses_no_row_that_goes_from_the_overlay_to_the_store_under_it() {
    let mut primary = with_workers();
    for id in 0..300 {
        let request = primary.alone(insert(id));
        primary.send(request);
    }
    let answer = scan(&mut primary, |primary| drop(primary.write(insert(300))));
    assert_eq!(page(answer).documents.len(), 300);
}

#[test]
fn a_document_that_is_inserted_among_deleted_ones_while_a_worker_passes_them_is_not_leapt_over_later() {
    let mut primary = with_workers();
    for id in 0..100 {
        primary.write(insert(id));
        primary.write(delete(rawdoc! { "_id": id }));
    }
    assert!(page(scan(&mut primary, |primary| drop(primary.write(insert(50))))).documents.is_empty());
    assert_eq!(primary.read(fresh(&primary, rawdoc! {})).0.len(), 1);
}

#[test]
fn a_page_is_refused_if_the_horizon_passes_its_time_while_it_is_read() {
    let mut primary = with_workers();
    primary.write(insert(1));
    let answer = scan(&mut primary, |primary| {
        for _ in 0..100 {
            primary.write(add(1));
            primary.pass(10_000);
        }
    });
    assert!(matches!(&answer, Err(Failure::Error(error)) if error.code == Code::SnapshotTooOld), "{answer:?}");
}

/// Documents 1 to 3 have no units, and 4 has five. An index has them.
fn with_index_of_units() -> Primary {
    let mut primary = with_workers();
    let build = primary.add_index(rawdoc! { "key": { "units": 1 }, "name": "units" });
    primary.call(build).unwrap();
    (1..=4).for_each(|id| drop(primary.write(insert(id))));
    primary.write(set(4, "units", 5));
    primary
}

fn set(id: i32, field: &str, value: i32) -> Change {
    update(rawdoc! { "_id": id }, (&bson::doc! { "$set": { field: value } }).try_into().unwrap())
}

/// Each changes what has no units, but for the last two.
fn changes_of_units() -> [Change; 7] {
    [
        insert(5),
        set(4, "units", 0),
        set(1, "units", 9),
        set(2, "seals", 1),
        delete(rawdoc! { "_id": 3 }),
        set(4, "units", 6),
        set(4, "seals", 1),
    ]
}

/// Also says whether a worker had to search again.
fn call_drafted(primary: &mut Primary, request: Request, drafts: Drafts) -> (Answer, bool) {
    let message = RouterMessage::Request { id: DRAFTED, request };
    primary.shard.handle_drafted(&primary.store, primary.now, LINK, message, drafts).unwrap();
    let scanned = primary.shard.poll_scan().map(|job| job.run(&primary.store, &Activity::default()));
    let is_searched_again = scanned.is_some();
    scanned.into_iter().for_each(|it| primary.shard.handle_scanned(&primary.store, primary.now, it).unwrap());
    (primary.await_answer(DRAFTED), is_searched_again)
}

#[test]
fn a_drafted_page_is_used_only_if_nothing_has_been_written_where_it_was_read() {
    for (number, change) in changes_of_units().into_iter().enumerate() {
        for is_during in [false, true] {
            let mut primary = with_index_of_units();
            let (read, mut drafter) = (fresh(&primary, rawdoc! { "units": 0 }), primary.shard.drafter());
            let store = overtaken(&mut primary, |primary| drop(is_during.then(|| primary.write(change.clone()))));
            let drafts = drafter.draft(&store, &Activity::default(), DRAFTED, &read.clone().into());
            (!is_during).then(|| primary.write(change.clone()));
            let (answer, is_searched_again) = call_drafted(&mut primary, read.clone().into(), drafts);
            assert_eq!((page(answer).documents, is_searched_again), (primary.read(read).0, number < 5), "{change:?}");
        }
    }
}

#[test]
fn a_drafted_page_shows_nothing_that_is_later_than_its_read() {
    for change in changes_of_units() {
        let mut primary = with_index_of_units();
        let before = page(primary.call(fresh(&primary, rawdoc! { "units": 0 })));
        primary.pass(10);
        primary.write(change);
        let request = Read { time: ReadTime::At(before.time), ..fresh(&primary, rawdoc! { "units": 0 }) }.into();
        let drafts = primary.shard.drafter().draft(&primary.store, &Activity::default(), DRAFTED, &request);
        assert_eq!(page(call_drafted(&mut primary, request, drafts).0).documents, before.documents);
    }
}

#[test]
fn a_drafted_lock_finds_what_others_and_its_own_transaction_have_written_since() {
    let lock = || Change::Lock { target: Target { query: query(rawdoc! { "units": 0 }), only: None }, limit: 9 };
    for (change, is_own) in changes_of_units().into_iter().flat_map(|it| [(it.clone(), false), (it, true)]) {
        let [drafted, undrafted] = [true, false].map(|is_drafted| {
            let mut primary = with_index_of_units();
            let early = primary.alone(lock());
            let drafts = primary.shard.drafter().draft(&primary.store, &Activity::default(), DRAFTED, &early);
            (!is_own).then(|| primary.write(change.clone()));
            primary.pass(10);
            let mut transaction = primary.begin();
            is_own.then(|| primary.write_in(&mut transaction, change.clone()));
            primary.next_drafts = is_drafted.then_some(drafts);
            let StatementResult::Locked(locked) = primary.write_in(&mut transaction, lock()) else { panic!("no lock") };
            Vec::from_iter(locked.documents.into_iter().map(|it| it.body))
        });
        assert_eq!(drafted, undrafted, "{change:?}");
    }
}

/// The rest of a long read of ten documents by an index, on a secondary that has the primary's own store.
fn rest_on_secondary(meanwhile: impl FnOnce(&mut Primary)) -> BackupPage {
    let mut primary = Primary::new(ShardConfig { rows_per_turn: 2, ..ShardConfig::default() });
    let build = primary.add_index(rawdoc! { "key": { "units": 1 }, "name": "units" });
    primary.call(build).unwrap();
    (1..=10).for_each(|id| drop(primary.write(insert(id))));
    let read = Read { may_use_backups: true, ..fresh(&primary, rawdoc! { "units": 0 }) };
    let first = page(primary.call(read.clone()));
    let read = Read { time: ReadTime::At(first.time), resume: first.resume, ..read };
    let request = BackupRead { read, read_index: *first.read_index.unwrap() }.into();
    let job = SecondaryScan { link: LINK, requester: Requester { id: DRAFTED, term: Term(1) }, request, rows_max: 100 };
    let mut rest = job.run(Some(&overtaken(&mut primary, meanwhile)), &Activity::default()).page.unwrap();
    if let BackupPage::Read(page, _) = &mut rest {
        page.matched += first.matched;
    }
    rest
}

#[test]
fn a_secondary_reads_at_the_admitted_time_whatever_is_applied_meanwhile() {
    let rest = rest_on_secondary(|primary| (1..=10).for_each(|id| drop(primary.write(delete(rawdoc! { "_id": id })))));
    assert!(matches!(&rest, BackupPage::Read(page, _) if page.matched == 10), "{rest:?}");
}

#[test]
fn a_secondary_refuses_a_page_whose_rows_may_have_gone_while_it_was_read() {
    let pass_horizon = |primary: &mut Primary| {
        for _ in 0..100 {
            primary.write(add(1));
            primary.pass(10_000);
        }
    };
    assert!(matches!(rest_on_secondary(pass_horizon), BackupPage::Refused));
    Rule::switch_off(Some(Rule::RecheckSecondaryPage));
    assert!(matches!(rest_on_secondary(pass_horizon), BackupPage::Read(..)));
    Rule::switch_off(None);
    let changes: [fn(&mut Collection); 3] =
        [|it| it.indexes.clear(), |it| it.dropped = true, |it| it.placed_at = Timestamp(u64::MAX / 2)];
    for change in changes {
        let rest = rest_on_secondary(|primary| {
            change(&mut primary.collection);
            primary.collection.version += 1;
            primary.install();
        });
        assert!(matches!(rest, BackupPage::Refused), "{rest:?}");
    }
}

/// The stamps of a slice of ten documents, of which the first has changed after `since`, and whether each came with its body.
fn slice_on_secondary(is_incremental: bool, meanwhile: impl FnOnce(&mut Primary)) -> Option<Vec<bool>> {
    let mut primary = Primary::new(ShardConfig::default());
    (1..=10).for_each(|id| drop(primary.write(insert(id))));
    let since = page(primary.call(fresh(&primary, rawdoc! {}))).time;
    (0..40).for_each(|_| drop(primary.write(add(1))));
    let time = page(primary.call(fresh(&primary, rawdoc! {}))).time;
    (0..40).for_each(|_| drop(primary.write(add(1))));
    let task = SliceTask::Copy { since: is_incremental.then_some(since) };
    let yields = Yield::Slice(SliceRead { slice: Slice::default(), task }.into());
    let read = Read { yields, time: ReadTime::At(time), may_use_backups: true, ..fresh(&primary, rawdoc! {}) };
    let admitted = page(primary.call(read.clone()));
    assert!(admitted.documents.is_empty());
    let request = BackupRead { read, read_index: *admitted.read_index.unwrap() }.into();
    let job = SecondaryScan { link: LINK, requester: Requester { id: DRAFTED, term: Term(1) }, request, rows_max: 100 };
    let BackupPage::Read(page, _) =
        job.run(Some(&overtaken(&mut primary, meanwhile)), &Activity::default()).page.unwrap()
    else {
        return None;
    };
    assert_eq!(page.documents[1], bytes(rawdoc! { "_id": 1, "units": 40 }));
    let mut stamps = waybill_document::trusted(&page.documents[0]).get_binary("stamps").unwrap().bytes;
    Some(std::iter::from_fn(|| Stamp::take(&mut stamps)).map(|stamp| stamp.has_body).collect())
}

#[test]
fn a_secondary_reads_a_slice_through_a_drop_but_not_once_its_rows_may_have_gone() {
    let drop_collection = |primary: &mut Primary| {
        (primary.collection.dropped, primary.collection.version) = (true, primary.collection.version + 1);
        primary.install();
    };
    for is_incremental in [false, true] {
        let bodies = Some(Vec::from_iter((0..10).map(|place| place == 0 || !is_incremental)));
        assert_eq!(slice_on_secondary(is_incremental, |_| ()), bodies);
        assert_eq!(slice_on_secondary(is_incremental, drop_collection), bodies);
        let free_space = |primary: &mut Primary| {
            primary.shard.set_disk_full(true);
            drop_collection(primary);
            primary.pass(10_000);
        };
        assert_eq!(slice_on_secondary(is_incremental, free_space), None);
        let pass_horizon = |primary: &mut Primary| {
            for _ in 0..100 {
                primary.write(add(1));
                primary.pass(10_000);
            }
        };
        assert_eq!(slice_on_secondary(is_incremental, pass_horizon), None);
    }
}
