//! Nothing that a primary keeps grows without bound.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::*;
use waybill_protocol::{AbortReason, request};
use waybill_shard::{Definitions, ShardConfig};
use waybill_storage::{Batch, Mutation, Scan, Store, Table};

use crate::primary::*;

const SECOND: Duration = Duration::from_secs(1);

fn rows(primary: &Primary, table: Table, start: &[u8], end: &[u8]) -> usize {
    let mut rows = primary.store.scan(Scan { table, start, end, reverse: false, one_document: false });
    std::iter::from_fn(|| rows.advance().unwrap().then_some(())).count()
}

fn records(primary: &Primary, kind: u8) -> usize {
    rows(primary, Table::Records, &[kind], &[kind + 1])
}

#[test]
fn a_cursor_keeps_history_for_a_long_time_but_not_for_ever() {
    let mut primary = Primary::new(ShardConfig { history: SECOND, history_max: 10 * SECOND, ..ShardConfig::default() });
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 1, "count": 0 })));
    let opened_at = primary.begin().snapshot;
    primary.oldest_snapshot = Some(opened_at);
    primary.pass(1);
    let mut read_after = |seconds| {
        for _ in 0..seconds {
            primary.write(update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "count": 1 } }));
            primary.pass(1000);
        }
        primary.call(Request::Read(primary.read_request(query(rawdoc! {}), ReadTime::At(opened_at), None)))
    };
    assert_eq!(page(read_after(8)).documents, [bytes(rawdoc! { "_id": 1, "count": 0 })]);
    assert!(matches!(read_after(5), Err(Failure::Error(error)) if error.code == Code::SnapshotTooOld));
}

#[test]
fn removal_keeps_up_with_deletions_beyond_its_usual_pace() {
    // Its usual pace is then 100 a second.
    let mut primary = Primary::new(ShardConfig { history: SECOND, rows_per_turn: 10, ..ShardConfig::default() });
    let mut next = 0;
    let mut left_after = |seconds: i32| {
        for _ in 0..seconds * 250 {
            next += 1;
            primary.write(Change::Insert(bytes(rawdoc! { "_id": next })));
            primary.write(delete(rawdoc! { "_id": next }));
            primary.pass(2);
        }
        records(&primary, b'd')
    };
    let (early, late) = (left_after(6), left_after(14));
    assert!(late < early * 3 / 2, "{early} deletions awaited removal, and later {late}");
    primary.pass(5000);
    assert_eq!((records(&primary, b'd'), rows(&primary, Table::Documents, &[0], &[1])), (0, 0));
}

#[test]
fn retirement_keeps_up_with_sessions_that_are_used_once_and_leaves_their_status() {
    let mut primary = Primary::new(ShardConfig { session_timeout: SECOND / 2, ..ShardConfig::default() });
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 1 })));
    let first = primary.begin().participation.id;
    let scope = WriteScope::Alone { id: first, floor: Timestamp::ZERO };
    primary.call(primary.write_request(scope, update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "n": 1 } }))).unwrap();
    // 3,000 a second, where the usual pace looks at 2,000.
    let mut live_after = |milliseconds| {
        for _ in 0..milliseconds {
            for _ in 0..3 {
                let request = primary.alone(update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "n": 1 } }));
                primary.send(request);
            }
            primary.pass(1);
        }
        records(&primary, b's')
    };
    let (early, late) = (live_after(4000), live_after(16_000));
    assert!(late < early * 2, "{early} sessions were live, and later {late}");
    assert_eq!(vote(primary.call(request::Poll { id: first, attempt: None })), Vote::Written);
}

#[test]
fn a_new_primary_reads_large_definitions_one_to_a_turn() {
    let mut primary = Primary::new(ShardConfig::default());
    let options = bytes(rawdoc! { "validator": { "kind": "x".repeat(300_000) } });
    for id in 1000..1010 {
        let collection = Collection { id: CollectionId(id), options: options.clone(), ..primary.collection.clone() };
        primary.call(Install::of(collection)).unwrap();
    }
    let (mut definitions, mut turns) = (Definitions::default(), 0);
    while !definitions.are_complete() {
        definitions.read_more(&primary.store).unwrap();
        turns += 1;
    }
    assert_eq!(turns, 10);
}

/// Opens a transaction that inserts a document of about this size.
fn open_with(primary: &mut Primary, id: i32, size: usize) -> Transaction {
    let mut transaction = primary.begin();
    primary.write_in(&mut transaction, Change::Insert(bytes(rawdoc! { "_id": id, "text": "x".repeat(size) })));
    transaction
}

fn commits(primary: &mut Primary, transaction: &Transaction) -> bool {
    match primary.prepare(transaction, &[GROUP]) {
        Vote::Refused { reason } => reason != AbortReason::CrowdedOut,
        _ => true,
    }
}

#[test]
fn large_open_transactions_give_way_youngest_first_and_leave_room_for_ordinary_ones() {
    let mut primary = Primary::new(ShardConfig { open_bytes_max: 4 << 20, ..ShardConfig::default() });
    let large: Vec<_> = (0..10).map(|id| open_with(&mut primary, id, 1 << 20)).collect();
    let ordinary: Vec<_> = (10..110).map(|id| open_with(&mut primary, id, 10 << 10)).collect();
    assert!(ordinary.iter().all(|transaction| commits(&mut primary, transaction)));
    let committed: Vec<_> = (0..10).filter(|&place| commits(&mut primary, &large[place])).collect();
    assert_eq!(committed, [0, 1]);
}

#[test]
fn transactions_that_are_left_open_do_not_keep_new_ones_out() {
    let mut primary = Primary::new(ShardConfig { open_bytes_max: 100 << 10, ..ShardConfig::default() });
    (0..200).for_each(|id| _ = open_with(&mut primary, id, 0));
    assert!(primary.shard.status().open <= 50);
    primary.pass(1000);
    let new: Vec<_> = (200..220).map(|id| open_with(&mut primary, id, 0)).collect();
    assert!(new.iter().all(|transaction| commits(&mut primary, transaction)));
}

#[test]
fn the_replies_that_open_transactions_keep_are_counted() {
    let mut primary = Primary::new(ShardConfig { open_bytes_max: 4 << 20, ..ShardConfig::default() });
    for id in 0..10 {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "n": 1, "text": "x".repeat(1 << 20) })));
        let mut unchanged = update(rawdoc! { "_id": id }, rawdoc! { "$set": { "n": 1 } });
        if let Change::Update { image, .. } = &mut unchanged {
            *image = Some(Image::After);
        }
        let mut transaction = primary.begin();
        primary.write_in(&mut transaction, unchanged);
    }
    assert_eq!(primary.shard.status().open, 3);
}

#[test]
fn a_busy_link_gets_large_pages_in_turn_and_small_replies_at_once() {
    let mut primary = Primary::new(ShardConfig::default());
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 0, "image": "x".repeat(9 << 20) })));
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 1 })));
    let read = |primary: &mut Primary, id: i32| {
        let time = ReadTime::Fresh { floor: Timestamp::ZERO };
        let sent = primary.send(Request::Read(primary.read_request(query(rawdoc! { "_id": id }), time, None)));
        primary.pass(1);
        sent
    };
    let answered = |primary: &mut Primary, ids: &[RequestId]| {
        primary.pass(20);
        Vec::from_iter((0..ids.len()).filter(|&place| primary.answer(ids[place]).is_some()))
    };
    let large: Vec<_> = (0..6).map(|_| read(&mut primary, 0)).collect();
    assert_eq!(answered(&mut primary, &large), [0, 1]);

    primary.shard.set_unsent([(LINK, 18 << 20)].into_iter());
    let small = read(&mut primary, 1);
    assert_eq!(answered(&mut primary, &[large[2], small]), [1]);
    primary.shard.set_unsent([(LINK, 9 << 20)].into_iter());
    let late = read(&mut primary, 0);
    assert_eq!(answered(&mut primary, &[large[2], large[3], late]), [0]);

    primary.shard.set_unsent([(LINK, 64 << 20)].into_iter());
    let write = primary.alone(update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "n": 1 } }));
    let waiting = [large[3], large[4], large[5], late, primary.send(write)];
    assert!(answered(&mut primary, &waiting).is_empty());
    primary.shard.set_unsent([].into_iter());
    assert_eq!(answered(&mut primary, &waiting), [0, 1, 4]);
    assert_eq!(answered(&mut primary, &waiting), [2, 3]);
}

#[test]
fn a_large_read_that_meets_a_prepared_write_at_each_of_its_turns_is_answered() {
    let mut primary = Primary::new(ShardConfig::default());
    for id in 0..2 {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "image": "x".repeat(100_000) })));
    }
    primary.shard.set_unsent([(LINK, 20 << 20)].into_iter());
    let time = ReadTime::Fresh { floor: Timestamp::ZERO };
    let read = primary.send(Request::Read(primary.read_request(query(rawdoc! { "_id": 0 }), time, None)));
    let is_answered = (0..5).any(|_| {
        let mut transaction = primary.begin();
        primary.write_in(&mut transaction, update(rawdoc! { "_id": 0 }, rawdoc! { "$inc": { "n": 1 } }));
        let Vote::Prepared { participant_list, time } = primary.prepare(&transaction, &[GROUP, GroupId(1)]) else {
            panic!()
        };
        // Its turn comes, and others have filled the link again before the decision does.
        primary.shard.set_unsent([].into_iter());
        primary.pass(1);
        primary.shard.set_unsent([(LINK, 20 << 20)].into_iter());
        primary.call(request::Decide { attempt: participant_list.attempt, decision: Decision::Commit(time) }).unwrap();
        primary.pass(20);
        primary.answer(read).is_some()
    });
    assert!(is_answered);
}

#[test]
fn a_status_goes_through_only_so_many_users_of_one_session() {
    let (mut primary, session) = (Primary::new(ShardConfig::default()), SessionId([7; 16]));
    let mut add_users = |tags: std::ops::Range<u64>| {
        for tag in tags {
            let id = TransactionId { session: session.with_tag(tag), number: 1 };
            primary.send(request::Poll { id, attempt: None });
        }
        primary.pass(20);
        primary.call(request::Namesakes(session))
    };
    assert!(matches!(add_users(0..1000), Ok(Reply::Namesakes(_))));
    assert!(matches!(add_users(1000..1001), Err(Failure::Error(error)) if error.code == Code::Unauthorized));
}

fn prepare_across_groups(primary: &mut Primary, id: i32) -> Participation {
    let mut transaction = primary.begin();
    primary.write_in(&mut transaction, Change::Insert(bytes(rawdoc! { "_id": id })));
    let prepare = primary.prepare_request(&transaction, &[GROUP, GroupId(1)], Vec::new());
    primary.call(prepare).unwrap();
    transaction.participation
}

const PRECOMMIT_RECORD: PrecommitRecord = PrecommitRecord::At(Timestamp(7));

fn precommit(id: TransactionId, attempt: Attempt) -> Request {
    Request::from(request::Precommit {
        id,
        attempt,
        lost: [].into(),
        precommit_record: PRECOMMIT_RECORD,
        time: Timestamp(7),
    })
}

#[test]
fn what_is_logged_to_precommit_does_not_grow_with_the_others_that_await_a_decision() {
    let logged_for_each = |count: i32| {
        let mut primary = Primary::new(ShardConfig::default());
        let prepared: Vec<_> = (0..count).map(|id| prepare_across_groups(&mut primary, id)).collect();
        for Participation { id, attempt, .. } in prepared {
            primary.send(precommit(id, attempt));
        }
        let entries = std::iter::from_fn(|| primary.shard.take_entry(primary.now));
        entries.map(|(_, entry)| entry.len()).sum::<usize>() / count as usize
    };
    let (among_few, among_many) = (logged_for_each(10), logged_for_each(2000));
    assert!(among_many <= 2 * among_few, "{among_few} bytes each among few, and {among_many} among many");
}

#[test]
fn a_precommit_record_outlasts_its_primary_and_goes_with_the_decision() {
    for (is_precommitted, commits) in [(false, false), (true, false), (true, true)] {
        let mut primary = Primary::new(ShardConfig::default());
        let Participation { id, attempt, .. } = prepare_across_groups(&mut primary, 1);
        is_precommitted.then(|| primary.call(precommit(id, attempt)).unwrap());
        primary.fail_over();
        let polled = vote(primary.call(request::PollWithout { id, attempt, lost: [GroupId(1)].into() }));
        let Vote::InDoubtAfterLoss(in_doubt_after_loss) = polled else { panic!("{polled:?}") };
        let expected = if is_precommitted { (PRECOMMIT_RECORD, 1) } else { (PrecommitRecord::Absent, 0) };
        assert_eq!((in_doubt_after_loss.precommit_record, records(&primary, b'q')), expected);
        let decision = Some(if commits { Decision::Commit(in_doubt_after_loss.time) } else { Decision::Abort });
        primary.call(request::DecideWithout { attempt, decision, lost: in_doubt_after_loss.lost }).unwrap();
        assert_eq!(records(&primary, b'q'), 0);
    }
}

#[test]
fn a_precommit_record_is_answered_once_replicated_and_leaves_no_row_however_it_ends() {
    for (ending, fails_over) in (0..4).flat_map(|ending| [(ending, false), (ending, true)]) {
        let mut primary = Primary::new(ShardConfig::default());
        let Participation { id, attempt, .. } = prepare_across_groups(&mut primary, 1);
        let precommit = || precommit(id, attempt);
        for copy in [primary.send(precommit()), primary.send(precommit())] {
            assert!(primary.answer(copy).is_none());
        }
        // The row is lost with its primary, so the next must log it again.
        primary.fail_over();
        let Vote::Prepared { time, .. } = vote(primary.call(precommit())) else { panic!("it is not prepared") };
        assert_eq!(records(&primary, b'q'), 1);
        fails_over.then(|| primary.fail_over());
        let decision = [Decision::Commit(time), Decision::Abort, Decision::Superseded].get(ending).copied();
        let request =
            decision.map(|decision| Request::from(request::Decide { attempt, decision })).unwrap_or_else(|| {
                primary.call(request::PollWithout { id, attempt, lost: [GroupId(1)].into() }).unwrap();
                Request::from(request::DecideWithout { attempt, decision: None, lost: [GroupId(1)].into() })
            });
        primary.call(request).unwrap();
        primary.call(precommit()).unwrap();
        assert_eq!(records(&primary, b'q'), 0, "after {decision:?}");
    }
}

/// One session's writes, as one of sixty groups sees them: a write of the main job reaches 1.3. Gives their IDs.
fn age(primary: &mut Primary, numbers: u64) -> Vec<TransactionId> {
    let (first, mut dice) = (primary.fresh_id(), 1_u64);
    let mut is_here = move |_: &u64| {
        dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (dice >> 33) % 600 < 13
    };
    let ids = Vec::from_iter((0..numbers).filter(&mut is_here).map(|number| TransactionId { number, ..first }));
    for &id in &ids {
        let scope = WriteScope::Alone { id, floor: Timestamp::ZERO };
        result(primary.call(primary.write_request(scope, Change::Insert(bytes(rawdoc! { "_id": id.number as i64 })))));
    }
    ids
}

/// Stores the closed blocks of these writes as format 31 did: a row for each, with five bitmaps.
fn loosen(primary: &mut Primary, ids: &[TransactionId]) {
    let mut batch = Batch::default();
    batch.push(Mutation::DeleteRange { table: Table::Records, start: b"M", end: b"N" });
    for block in ids.chunk_by(|one, next| one.number / BLOCK_NUMBERS == next.number / BLOCK_NUMBERS).rev().skip(1) {
        let mut bits = Vec::<u8>::new();
        for place in block.iter().map(|id| (id.number % BLOCK_NUMBERS) as usize) {
            bits.resize(place / 8 + 1, 0);
            bits[place / 8] |= 1 << (place % 8);
        }
        let key = [b"l".as_slice(), &block[0].session.0, &(block[0].number / BLOCK_NUMBERS).to_be_bytes()].concat();
        let value = encode(&[&bits[..], &bits, &[], &[], &[]]);
        batch.push(Mutation::Put { table: Table::Records, key: &key, value: &value });
    }
    primary.store.apply_entry(&batch.into_entry()).unwrap();
}

fn ledger_bytes(primary: &Primary) -> usize {
    let bytes_of = |kind: u8| {
        let (start, end) = (&[kind], &[kind + 1]);
        let mut rows =
            primary.store.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        std::iter::from_fn(|| rows.advance().unwrap().then(|| rows.key().len() + rows.value().len())).sum::<usize>()
    };
    bytes_of(b'l') + bytes_of(b'M')
}

#[test]
fn sixty_groups_keep_under_two_bytes_for_a_write_and_pack_an_old_ledger_in_slices() {
    const NUMBERS: u64 = 100_000;
    let config = ShardConfig { required_format: NEWEST_FORMAT, rows_per_turn: 10, ..ShardConfig::default() };
    let [mut old, mut new] = [(); 2].map(|()| Primary::new(config.clone()));
    let [ids, _] = [&mut old, &mut new].map(|primary| age(primary, NUMBERS));
    loosen(&mut old, &ids);
    let per_write = |primary: &Primary| 60.0 * ledger_bytes(primary) as f64 / NUMBERS as f64;
    assert!(per_write(&old) > 15.0 && per_write(&new) < 2.0, "{} and {}", per_write(&old), per_write(&new));

    old.fail_over();
    let (loose, mut packed) = (records(&old, b'l') as u64, 0);
    while records(&old, b'l') > 0 {
        old.pass(1);
        let now = old.shard.status().counters.ledger_rows_packed;
        assert!(now - std::mem::replace(&mut packed, now) <= 10);
    }
    assert_eq!((packed, ledger_bytes(&old)), (loose, ledger_bytes(&new)));
    old.fail_over();
    assert!(ids.iter().all(|&id| vote(old.call(request::Poll { id, attempt: None })) == Vote::Written));
    assert_eq!(old.shard.status().counters.ledger_rows_packed, 0);
}
