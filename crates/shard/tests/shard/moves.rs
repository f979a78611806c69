//! What a group does by itself in a move. The simulator cannot show this: routers' own clocks cover for it.

use std::collections::BTreeMap;
use std::time::Duration;

use bson::rawdoc;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_document::{Code, KeyPattern, encode_id};
use waybill_protocol::*;
use waybill_protocol::{Records, request};
use waybill_shard::{Activity, Scanned, ShardConfig};

use crate::overtaken::overtaken;
use crate::prepared::{prepare, write_all};
use crate::primary::{GROUP, LINK, Primary, ROUTER, bytes, delete, page, query, update};

#[test]
fn a_recipients_clock_is_above_the_donors_even_after_an_election() {
    let (mut primary, handover) = (Primary::new(ShardConfig::default()), Timestamp::new(9000, 0));
    let moved = PastMove { keys: KeySpan::default(), from: GroupId(9), time: handover };
    primary.collection.ownership =
        Ownership { starts: vec![(Default::default(), GROUP)], moves: vec![moved], ..Ownership::default() };
    primary.collection.version += 1;
    primary.install();
    primary.fail_over();
    assert!(primary.shard.cluster_time() > handover);
}

const MIB: usize = 1 << 20;

/// Sharded by `site`, with every key in `owner`. A turn is worth 320 KiB of documents.
fn sharded(owner: GroupId) -> Primary {
    sharded_with(owner, false)
}

fn sharded_with(owner: GroupId, has_workers: bool) -> Primary {
    let mut primary = Primary::new(ShardConfig { has_workers, rows_per_turn: 40, ..ShardConfig::default() });
    primary.collection.id = CollectionId(8);
    primary.collection.shard_key = Some(bytes(rawdoc! { "site": 1 }));
    primary.collection.ownership = Ownership { starts: vec![(Default::default(), owner)], ..Ownership::default() };
    primary.install();
    primary
}

#[test]
fn a_survey_counts_the_long_shard_keys_that_it_passes_over() {
    let mut primary = sharded(GROUP);
    for id in 0..20 {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "site": "x".repeat(MIB) })));
    }
    let (collection, keys) = (primary.collection.id, KeySpan::default());
    let survey = primary.send(request::Survey { collection, keys, bytes_per_sample: 1 << 50, resume: None });
    // Turns this short do not make slices grow.
    let answered = (1..100).find_map(|turns| {
        primary.replicate();
        let answer = primary.answer(survey);
        primary.now.instant = primary.now.instant + Duration::from_micros(10);
        primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
        Some((turns, answer?))
    });
    let Some((turns, Ok(Reply::Transferred(Transferred::Samples { bytes, .. })))) = answered else {
        panic!("no samples")
    };
    assert!(bytes > 0 && bytes / turns < 2 * MIB as u64, "{bytes} bytes of keys in {turns} turns");
}

#[test]
fn a_migration_batch_that_deletes_large_documents_takes_several_turns() {
    let mut primary = sharded(GroupId(9));
    let migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(1), number: 0 };
    let import =
        |sequence, migration_batch| Request::from(request::Import { migration_attempt, sequence, migration_batch });
    primary.call(request::Receive { migration_attempt, keys: KeySpan::default() }).unwrap();
    for id in 0..20_i32 {
        let documents = vec![bytes(rawdoc! { "_id": id, "site": 0, "text": "x".repeat(MIB) })];
        primary.call(import(id as u64, MigrationBatch { documents, ..MigrationBatch::default() })).unwrap();
    }
    let site = KeyPattern::parse(&rawdoc! { "site": 1 }).unwrap().shard_key(&rawdoc! { "site": 0 }).unwrap();
    let name =
        |id: i32| [&migration_attempt.collection.0.to_be_bytes()[..], &encode_id(id.into()).unwrap(), &[0x80]].concat();
    let departed = (0..20).map(|id| (name(id).into(), site.clone().into())).collect();
    let deleting = primary.send(import(20, MigrationBatch { departed, ..MigrationBatch::default() }));
    primary.replicate();
    let early = primary.answer(deleting);
    assert!(early.is_none(), "{early:?}");
    assert!(matches!(
        primary.await_answer(deleting),
        Ok(Reply::Transferred(Transferred::Imported { size: Tally { bytes: 0, .. }, .. }))
    ));
}

fn tally(primary: &mut Primary) -> u64 {
    let Ok(Reply::Footprint(footprint)) = primary.call(request::Measure(primary.collection.id)) else { panic!() };
    footprint.tally.documents
}

#[test]
fn a_tally_counts_an_arriving_range_only_once_it_is_owned() {
    let mut primary = sharded(GroupId(9));
    let migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(1), number: 0 };
    primary.call(request::Receive { migration_attempt, keys: KeySpan::default() }).unwrap();
    let documents = (0..20).map(|id| bytes(rawdoc! { "_id": id, "site": 0 })).collect();
    let import = request::Import {
        migration_attempt,
        sequence: 0,
        migration_batch: MigrationBatch { documents, ..MigrationBatch::default() },
    };
    primary.call(import).unwrap();
    primary.fail_over();
    assert_eq!(tally(&mut primary), 0);

    let begun = MovesBegun { last: migration_attempt.of, running: Vec::new() };
    primary.collection.ownership = Ownership { starts: vec![(Default::default(), GROUP)], begun, ..Default::default() };
    primary.collection.version += 1;
    primary.install();
    primary.fail_over();
    assert_eq!(tally(&mut primary), 20);
}

/// A worker plans for the present, when the index's entries can stand in for their documents.
#[test]
fn a_drafted_read_counts_no_document_that_was_still_arriving_at_its_time() {
    let mut primary = sharded(GroupId(9));
    let built = primary.add_index(rawdoc! { "key": { "site": 1 }, "name": "site" });
    primary.call(built).unwrap();
    let migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(1), number: 0 };
    primary.call(request::Receive { migration_attempt, keys: KeySpan::default() }).unwrap();
    let migration_batch = MigrationBatch { documents: (0..20).map(|id| pallet(id, 0)).collect(), ..Default::default() };
    primary.call(request::Import { migration_attempt, sequence: 0, migration_batch }).unwrap();
    let before = primary.shard.cluster_time();
    let handover = Timestamp(before.0 + 1);
    primary.collection.ownership = Ownership {
        starts: vec![(Default::default(), GROUP)],
        moves: vec![PastMove { keys: KeySpan::default(), from: GroupId(9), time: handover }],
        begun: MovesBegun { last: migration_attempt.of, running: Vec::new() },
        ..Ownership::default()
    };
    primary.collection.version += 1;
    primary.install();

    for (time, owned) in [(before, 0), (handover, 20)] {
        let read = primary.read_request(query(rawdoc! { "site": 0 }), ReadTime::At(time), None);
        let request = Request::Read(Read { yields: Yield::Total, page_documents_max: u32::MAX, ..read });
        let id = RequestId(time.0);
        // So that one slice takes them all.
        primary.pass(200);
        let drafts = primary.shard.drafter().draft(&primary.store, &Activity::default(), id, &request);
        let message = RouterMessage::Request { id, request };
        primary.shard.handle_drafted(&primary.store, primary.now, LINK, message, drafts).unwrap();
        assert_eq!(page(primary.await_answer(id)).matched, owned);
    }
}

fn pallet(id: i32, site: i32) -> Document {
    bytes(rawdoc! { "_id": id, "site": site })
}

fn transfer(primary: &mut Primary, transfer: impl Into<Request>) -> Reply {
    primary.call(transfer).unwrap()
}

/// Offers every document from site 1 on. Gives the first step.
fn offer_range(primary: &mut Primary, number: u32) -> (Step, KeySpan) {
    let start = KeyPattern::parse(&rawdoc! { "site": 1 }).unwrap().shard_key(&rawdoc! { "site": 1 }).unwrap();
    let keys = KeySpan { start: start.into(), end: None };
    let migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(1), number };
    let offer = request::Offer {
        migration_attempt,
        keys: keys.clone(),
        mover: ROUTER,
        recipient: Recipient { group: GroupId(1), group_incarnation: Default::default() },
    };
    let Reply::Transferred(Transferred::Offered(term)) = transfer(primary, offer) else { panic!("no offer") };
    (Step { migration_attempt, term, sequence: 0 }, keys)
}

/// Sends them all. Gives the step that is next.
fn send_range(primary: &mut Primary) -> (Step, KeySpan) {
    let (mut step, keys) = offer_range(primary, 0);
    loop {
        let migration_batch =
            transfer(primary, request::Export { step, is_ahead: false, gentle: false, last_took: Default::default() });
        step.sequence += 1;
        if matches!(migration_batch, Reply::Transferred(Transferred::MigrationBatch { left: Backlog::Changes(0), .. }))
        {
            return (step, keys);
        }
    }
}

/// Runs the workers' jobs, and leaves it to the caller to hand back what they found.
fn run_jobs(primary: &mut Primary) -> Vec<Scanned> {
    let jobs = Vec::from_iter(std::iter::from_fn(|| primary.shard.poll_scan()));
    jobs.into_iter().map(|job| job.run(&primary.store, &Activity::default())).collect()
}

/// When a write falls, beside a worker's read of a range.
#[derive(Clone, Copy)]
enum Moment {
    AfterTheRead,
    /// The read has the listing as it was, and has yet to look at the documents.
    Midway,
}

/// As `run_jobs`, and it calls `write` once, whether or not there is a job.
fn run_jobs_beside(primary: &mut Primary, moment: Moment, write: impl FnOnce(&mut Primary)) -> Vec<Scanned> {
    let mut write = Some(write);
    let mut write_once = |primary: &mut Primary| write.take().into_iter().for_each(|write| write(primary));
    let mut found = Vec::new();
    if matches!(moment, Moment::Midway)
        && let Some(job) = primary.shard.poll_scan()
    {
        found.push(job.run(&overtaken(primary, &mut write_once), &Activity::default()));
    }
    found.extend(run_jobs(primary));
    write_once(primary);
    found
}

fn await_batch(primary: &mut Primary, export: RequestId, mut found: Vec<Scanned>) -> (MigrationBatch, Backlog) {
    for _ in 0..5000 {
        found.into_iter().for_each(|it| primary.shard.handle_scanned(&primary.store, primary.now, it).unwrap());
        primary.pass(1);
        match primary.answer(export) {
            Some(Ok(Reply::Transferred(Transferred::MigrationBatch { migration_batch, left, .. }))) => {
                return (migration_batch, left);
            }
            Some(other) => panic!("{other:?}"),
            None => found = run_jobs(primary),
        }
    }
    panic!("no batch in five seconds")
}

#[test]
fn a_donors_worker_packs_beside_writes_and_no_copy_is_sent_after_a_newer_one() {
    const BATCH: i32 = 40;
    for (upset, moment) in
        [(1, Moment::AfterTheRead), (7, Moment::AfterTheRead), (1, Moment::Midway), (7, Moment::Midway)]
    {
        let mut primary = sharded_with(GROUP, true);
        (0..10 * BATCH).for_each(|id| drop(primary.write(Change::Insert(pallet(id, 1)))));
        let ((mut step, _), mut copies) = (offer_range(&mut primary, 0), BTreeMap::new());
        let scan = |id: i32| update(rawdoc! { "_id": id, "site": 1 }, rawdoc! { "$set": { "scanned": true } });
        // With the one that is changed after it has been packed, they fill a batch of changes, which the eighth may be.
        let (changed, packed) = (9 * BATCH + 1..10 * BATCH, upset * BATCH);
        changed.clone().for_each(|id| drop(primary.write(scan(id))));
        for sequence in 0.. {
            step.sequence = sequence as u64;
            // An idle donor's batches are full from the first.
            primary.pass(200);
            if sequence == upset {
                primary.write(Change::Insert(pallet(-1, 0)));
            }
            let last_took = Duration::from_secs(1);
            let export = primary.send(request::Export { step, is_ahead: false, gentle: false, last_took });
            let found = run_jobs_beside(&mut primary, moment, |primary| {
                if sequence == upset {
                    primary.write(scan(packed));
                    assert!(primary.answer(export).is_none());
                }
            });
            let (migration_batch, left) = await_batch(&mut primary, export, found);
            for copy in migration_batch.documents.iter().map(|body| waybill_document::trusted(body)) {
                copies.insert(copy.get_i32("_id").unwrap(), copy.get_bool("scanned").is_ok());
            }
            if left == Backlog::Changes(0) {
                break;
            }
        }
        assert!(copies.into_iter().eq((0..10 * BATCH).map(|id| (id, id == packed || changed.contains(&id)))));
    }
}

#[test]
fn a_document_that_leaves_the_range_after_its_entry_has_been_read_is_not_sent() {
    let mut primary = sharded_with(GROUP, true);
    (0..5).for_each(|id| drop(primary.write(Change::Insert(pallet(id, 1)))));
    let (step, _) = offer_range(&mut primary, 0);
    primary.pass(200);
    let export = primary.send(request::Export { step, is_ahead: false, gentle: false, last_took: Duration::ZERO });
    let found = run_jobs_beside(&mut primary, Moment::Midway, |primary| {
        primary.write(delete(rawdoc! { "_id": 2, "site": 1 }));
        primary.write(Change::Insert(pallet(2, 0)));
    });
    assert_eq!(await_batch(&mut primary, export, found).0.documents, [0, 1, 3, 4].map(|id| pallet(id, 1)));
}

#[test]
fn a_batch_that_was_still_being_stored_when_the_next_was_packed_is_sent_again() {
    for fails_over in [false, true] {
        let mut primary = sharded(GROUP);
        (0..200).for_each(|id| drop(primary.write(Change::Insert(pallet(id, 1)))));
        primary.pass(200);
        let first_of = |primary: &mut Primary, step, is_ahead| match transfer(
            primary,
            request::Export { step, is_ahead, gentle: false, last_took: Default::default() },
        ) {
            Reply::Transferred(Transferred::MigrationBatch { migration_batch, .. }) => {
                migration_batch.documents[0].clone()
            }
            other => panic!("{other:?}"),
        };
        let (step, _) = offer_range(&mut primary, 0);
        let sent = [0, 1, 2].map(|sequence| first_of(&mut primary, Step { sequence, ..step }, sequence > 0));
        assert_eq!(sent, [0, 40, 80].map(|id| pallet(id, 1)));
        if fails_over {
            primary.fail_over();
        }
        let (step, _) = offer_range(&mut primary, 1);
        assert_eq!(first_of(&mut primary, step, false), sent[1]);
    }
}

#[test]
fn a_copy_ends_as_the_range_whatever_happens_while_a_batch_is_read() {
    let site_key = |body: &Document| {
        KeyPattern::parse(&rawdoc! { "site": 1 }).unwrap().shard_key(waybill_document::trusted(body)).unwrap()
    };
    for seed in 0..60 {
        let (mut primary, mut random) = (sharded_with(GROUP, seed >= 10), SmallRng::seed_from_u64(seed));
        let moment = if seed < 40 { Moment::AfterTheRead } else { Moment::Midway };
        let mut sites = vec![1; 500];
        (0..500).for_each(|id| drop(primary.write(Change::Insert(pallet(id, 1)))));
        let prefix = primary.collection.id.0.to_be_bytes();
        let name = |body: &Document| {
            let id = encode_id(waybill_document::trusted(body).get_i32("_id").unwrap().into()).unwrap();
            ([&prefix[..], &id, &[0x80]].concat(), site_key(body))
        };
        let (mut copies, mut being_stored) = (BTreeMap::new(), None);
        let mut store = |batch: Option<MigrationBatch>| {
            let MigrationBatch { departed, documents, .. } = batch.unwrap_or_default();
            departed.iter().for_each(|(first, site)| drop(copies.remove(&(first.to_vec(), site.to_vec()))));
            copies.extend(documents.into_iter().map(|body| (name(&body), body)));
        };
        let ((mut step, _), mut found) = (offer_range(&mut primary, 0), Vec::new());
        for round in 0.. {
            let (is_ahead, last_took) = (being_stored.is_some(), Duration::ZERO);
            let request = request::Export { step, is_ahead, gentle: false, last_took };
            let mut export = primary.send(request.clone());
            for _ in 0..if round < 150 { random.random_range(0..8) } else { 0 } {
                let workers_run = random.random();
                let (id, site) = (random.random_range(0..500), random.random_range(0..3));
                let old = std::mem::replace(&mut sites[id as usize], site);
                let write = |primary: &mut Primary| {
                    primary.write(delete(rawdoc! { "_id": id, "site": old }));
                    primary.write(Change::Insert(pallet(id, site)));
                };
                if workers_run {
                    found.extend(run_jobs_beside(&mut primary, moment, write));
                } else {
                    write(&mut primary);
                }
            }
            match random.random_range(0..40) {
                upset @ 0..2 => {
                    if upset == 0 {
                        primary.fail_over();
                    }
                    store(being_stored.take().filter(|_| random.random()));
                    (step, _) = offer_range(&mut primary, step.migration_attempt.number + 1);
                    continue;
                }
                2..6 => export = primary.send(request),
                _ => {}
            }
            let (migration_batch, left) = await_batch(&mut primary, export, std::mem::take(&mut found));
            step.sequence += 1;
            store(being_stored.replace(migration_batch));
            store(being_stored.take_if(|_| left != Backlog::FirstPass));
            if round >= 150 && left == Backlog::Changes(0) {
                break;
            }
        }
        let range = (0..).zip(sites).filter(|&(_, site)| site > 0).map(|(id, site)| pallet(id, site));
        assert!(copies.into_values().eq(range), "seed {seed}");
    }
}

#[test]
fn a_busy_recipient_stores_a_batch_between_writes_and_counts_it_only_when_it_is_whole() {
    let mut primary = sharded(GROUP);
    let start = KeyPattern::parse(&rawdoc! { "site": 1 }).unwrap().shard_key(&rawdoc! { "site": 1 }).unwrap();
    primary.collection.ownership.starts.push((start.clone().into(), GroupId(9)));
    primary.collection.id = CollectionId(9);
    primary.install();
    let migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(1), number: 0 };
    primary.call(request::Receive { migration_attempt, keys: KeySpan { start: start.into(), end: None } }).unwrap();
    let documents = (0..40).map(|id| pallet(id, 1)).collect();
    let migration_batch = MigrationBatch { documents, may_yield: true, ..MigrationBatch::default() };
    let import = request::Import { migration_attempt, sequence: 0, migration_batch };

    primary.write(Change::Insert(pallet(-1, 0)));
    let importing = primary.send(import.clone());
    primary.write(Change::Insert(pallet(-2, 0)));
    assert!(primary.answer(importing).is_none());
    primary.fail_over();
    let repeat = transfer(&mut primary, import);
    assert!(matches!(repeat, Reply::Transferred(Transferred::Imported { size: Tally { documents: 40, .. }, .. })));
}

/// A pause does not stop them, so a stream of them would keep the move from ending.
#[test]
fn a_commit_in_turns_holds_up_the_handover_of_no_other_collection() {
    for is_the_same in [true, false] {
        let mut primary = sharded(GROUP);
        let ((step, _), mut next) = (send_range(&mut primary), primary.collection.clone());
        if !is_the_same {
            primary.collection.id = CollectionId(9);
            primary.install();
        }
        let mut transaction = primary.begin();
        write_all(&mut primary, &mut transaction, (0..200).map(|id| Change::Insert(pallet(id, 0))));
        let decision = prepare(&mut primary, &transaction);
        primary.call(decision).unwrap();
        next.version += 1;
        let handover = request::HandOver { step, next: next.into(), floor: Timestamp::ZERO, size: Tally::default() };
        assert_eq!(matches!(transfer(&mut primary, handover), Reply::Placement(_)), !is_the_same);
    }
}

/// It has just handed over 399 of its 400 documents.
fn with_orphans() -> Primary {
    let mut primary = sharded(GROUP);
    (0..400).for_each(|id| drop(primary.write(Change::Insert(pallet(id, id.min(1))))));
    let (step, keys) = send_range(&mut primary);
    primary.collection.version += 1;
    primary.collection.ownership.starts.push((keys.start.clone(), GroupId(1)));
    let size = Tally { documents: 399, bytes: 399 * pallet(0, 0).len() as u64 };
    let next = primary.collection.clone().into();
    let handed = transfer(&mut primary, request::HandOver { step, next, floor: Timestamp::ZERO, size });
    assert!(matches!(handed, Reply::Placement(_)), "{handed:?}");
    primary
}

#[test]
fn a_tally_counts_no_orphan_as_they_are_deleted_and_written_over() {
    let mut primary = with_orphans();
    assert!(matches!(primary.write(Change::Insert(pallet(399, 0))), StatementResult::Done { .. }));
    assert!(primary.shard.status().counters.orphans_deleted < 300);
    for _ in 0..400 {
        assert_eq!(tally(&mut primary), 2);
        primary.pass(20);
        primary.fail_over();
    }
    let Reply::Transferred(Transferred::Usage(usage)) =
        transfer(&mut primary, request::ListUsage { from: CollectionId(0), limit: u16::MAX })
    else {
        panic!()
    };
    assert!(usage.collections.iter().all(|holding| !holding.sweeping && holding.documents <= 2), "{usage:?}");
}

/// It may be the very document that the transaction has deleted in the donor, under a lock that it has since lost.
#[test]
fn a_document_that_arrived_after_the_snapshot_is_a_conflict_and_not_a_duplicate() {
    let mut primary = sharded(GROUP);
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 0, "site": 1 })));
    let mut transaction = primary.begin();
    let start = KeyPattern::parse(&rawdoc! { "site": 1 }).unwrap().shard_key(&rawdoc! { "site": 1 }).unwrap();
    let (keys, time) = (KeySpan { start: start.into(), end: None }, Timestamp(transaction.snapshot.0 + 1));
    primary.collection.ownership.moves.push(PastMove { keys, from: GroupId(9), time });
    primary.collection.version += 1;
    primary.install();
    let code = |primary: &mut Primary, transaction: &mut _| match primary
        .write_in(transaction, Change::Insert(bytes(rawdoc! { "_id": 0, "site": 0 })))
    {
        StatementResult::Failed(error) => error.code,
        done => panic!("{done:?}"),
    };
    assert_eq!(code(&mut primary, &mut transaction), Code::WriteConflict);
    let mut later = primary.begin();
    assert_eq!(code(&mut primary, &mut later), Code::DuplicateKey);
}

#[test]
fn a_group_whose_build_of_an_index_has_failed_takes_no_range() {
    let mut primary = sharded(GROUP);
    (0..2).for_each(|id| drop(primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "site": 0 })))));
    let (collection, index) = (primary.collection.id, IndexId(9));
    let spec = bytes(rawdoc! { "v": 2, "key": { "site": 1 }, "name": "site_1", "unique": true });
    primary.collection.indexes.push(Index { id: index, spec });
    primary.collection.version += 1;
    primary.install();
    let build = primary.send(request::AwaitIndex { collection, index });
    assert!(primary.await_answer(build).is_err());

    let receive = request::Receive {
        migration_attempt: MigrationAttempt { collection, of: MoveId(1), number: 0 },
        keys: KeySpan::default(),
    };
    let answer = primary.call(receive);
    assert!(matches!(&answer, Err(Failure::Error(error)) if error.code == Code::IndexBuildAborted), "{answer:?}");
}

/// Each time that the primary looks, a client's large write is on its way to the log. Returns once `is_done`.
fn load_steadily(primary: &mut Primary, mut is_done: impl FnMut(&mut Primary) -> bool) {
    primary.config.overlay_bytes_max = 64 << 10;
    primary.fail_over();
    for round in 0..5000 {
        let text = ["a", "b"][round % 2].repeat(20_000);
        let write = primary.alone(update(rawdoc! { "_id": 0, "site": 0 }, rawdoc! { "$set": { "text": text } }));
        primary.send(write);
        primary.pass(1);
        if is_done(primary) {
            return;
        }
    }
    panic!("it has given way for five seconds");
}

#[test]
fn a_sweep_ends_under_steady_load() {
    load_steadily(&mut with_orphans(), |primary| primary.shard.status().counters.orphans_deleted >= 300);
}

#[test]
fn an_index_is_built_under_steady_load() {
    let (mut primary, mut awaited) = (sharded(GROUP), None);
    (0..100).for_each(|id| drop(primary.write(Change::Insert(pallet(id, 0)))));
    let request = primary.add_index(rawdoc! { "key": { "count": 1 }, "name": "count_1" });
    load_steadily(&mut primary, |primary| {
        let id = *awaited.get_or_insert_with(|| primary.send(request.clone()));
        primary.answer(id).map(Result::unwrap).is_some()
    });
}

#[test]
fn a_migration_batch_is_stored_under_steady_load() {
    let (mut primary, mut awaited) = (with_orphans(), None);
    primary.pass(1000);
    let migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(2), number: 0 };
    let keys = KeySpan { start: primary.collection.ownership.starts[1].0.clone(), end: None };
    transfer(&mut primary, request::Receive { migration_attempt, keys });
    let migration_batch = MigrationBatch { documents: vec![pallet(1, 1)], ..MigrationBatch::default() };
    let import = Request::from(request::Import { migration_attempt, sequence: 0, migration_batch });
    load_steadily(&mut primary, |primary| {
        let id = *awaited.get_or_insert_with(|| {
            let write =
                primary.alone(Change::Insert(bytes(rawdoc! { "_id": -1, "site": 0, "text": "x".repeat(20_000) })));
            primary.send(write);
            primary.send(import.clone())
        });
        primary.answer(id).map(Result::unwrap).is_some()
    });
}

/// A router that was paused could ask it to, and nobody would hear of the choice once the group had been removed.
#[test]
fn a_closed_group_refuses_to_hand_over() {
    // It has not heard that the catalog gives it these keys.
    let mut primary = sharded(GroupId(9));
    let migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(1), number: 0 };
    let offer = request::Offer {
        migration_attempt,
        keys: KeySpan::default(),
        mover: ROUTER,
        recipient: Recipient { group: GroupId(1), group_incarnation: Default::default() },
    };
    let Reply::Transferred(Transferred::Offered(term)) = transfer(&mut primary, offer) else { panic!("no offer") };
    let mut step = Step { migration_attempt, term, sequence: 0 };
    loop {
        let migration_batch = transfer(
            &mut primary,
            request::Export { step, is_ahead: false, gentle: false, last_took: Default::default() },
        );
        step.sequence += 1;
        if matches!(migration_batch, Reply::Transferred(Transferred::MigrationBatch { left: Backlog::Changes(0), .. }))
        {
            break;
        }
    }
    let unsharded = Collection { id: CollectionId(7), version: 9, dropped: true, ..primary.collection.clone() };
    primary.call(Install::of(unsharded)).unwrap();
    primary.pass(600);
    let closed = transfer(&mut primary, request::Close { await_readers: false });
    assert!(matches!(closed, Reply::Records(Records::Closed(true))), "{closed:?}");

    let next = Collection { version: primary.collection.version + 1, ..primary.collection.clone() }.into();
    let hand_over = request::HandOver { step, next, floor: Timestamp::ZERO, size: Tally::default() };
    let answer = primary.call(hand_over);
    assert!(matches!(&answer, Err(Failure::Closed)), "{answer:?}");
}
