//! Random writes and queries against a plain map, under random tuning: indexes, deltas, caches, paging and clean-up
//! must change no answer.

use std::collections::BTreeMap;
use std::time::Duration;

use bson::{RawBson, RawDocumentBuf, rawbson, rawdoc};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_document::{Filter, Sort, trusted};
use waybill_protocol::*;
use waybill_protocol::{Footprint, request};
use waybill_shard::ShardConfig;
use waybill_storage::{Scan, Store, Table};

use crate::primary::*;

pub(crate) type Model = BTreeMap<i32, Document>;

const HISTORY: Duration = Duration::from_millis(300);

fn value(rng: &mut SmallRng) -> RawBson {
    let mut number = || rng.random_range(0..6);
    match number() {
        0 => rawbson!([number(), number()]),
        1 => RawBson::Null,
        _ => RawBson::Int32(number()),
    }
}

/// Returns the change, having made it in the model.
pub(crate) fn change(rng: &mut SmallRng, model: &mut Model) -> Change {
    let (id, a, b) = (rng.random_range(0..20), value(rng), rng.random_range(0..4));
    let document = bytes(rawdoc! { "_id": id, "a": a.clone(), "text": "x".repeat(300), "b": b });
    match model.insert(id, document.clone()) {
        None => Change::Insert(document),
        Some(_) if rng.random_ratio(1, 4) => (model.remove(&id), delete(rawdoc! { "_id": id })).1,
        Some(_) => update(rawdoc! { "_id": id }, rawdoc! { "$set": { "a": a, "b": b } }),
    }
}

pub(crate) fn random_query(rng: &mut SmallRng) -> Query {
    let (low, high) = (rng.random_range(0..4), rng.random_range(2..15));
    let filters = [
        rawdoc! {},
        rawdoc! { "_id": high },
        rawdoc! { "_id": { "$gt": low, "$lte": high } },
        rawdoc! { "_id": { "$in": [low, high, 7] } },
        rawdoc! { "a": value(rng) },
        rawdoc! { "a": { "$gt": low, "$lt": high } },
        rawdoc! { "b": { "$in": [low, 2] } },
        rawdoc! { "b": low, "a": { "$gte": 1 } },
    ];
    let direction = if rng.random() { 1 } else { -1 };
    let sorts = ["_id", "a", "b"].map(|field| {
        let mut sort = RawDocumentBuf::new();
        sort.append(bson::raw::CString::try_from(field).unwrap(), direction);
        bytes(sort)
    });
    let sort = sorts.get(rng.random_range(0..5)).cloned();
    Query { sort, ..query(filters[rng.random_range(0..filters.len())].clone()) }
}

fn check(primary: &mut Primary, rng: &mut SmallRng, model: &Model, time: ReadTime, transaction: Option<&Transaction>) {
    let query = random_query(rng);
    let (mut found, ordered) = primary.read(primary.read_request(query.clone(), time, transaction));
    if let Some(sort) = query.sort.as_ref().filter(|_| ordered) {
        let sort = Sort::parse(trusted(sort)).unwrap();
        assert!(found.is_sorted_by_key(|document| sort.key(trusted(document)).unwrap()), "{query:?}");
    }
    found.sort_by_key(|document| trusted(document).get_i32("_id").unwrap());
    let filter = Filter::parse(trusted(&query.filter)).unwrap();
    let expected: Vec<_> =
        model.values().filter(|document| filter.matches(trusted(document)).unwrap()).cloned().collect();
    assert_eq!(found, expected, "{query:?}");
}

fn run(seed: u64) {
    let history = if seed % 2 == 1 { 20 * HISTORY } else { HISTORY };
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut primary = Primary::new(ShardConfig {
        cache_bytes: rng.random_range(0..20_000),
        deltas_max: rng.random_range(0..5),
        rows_per_turn: rng.random_range(1..30),
        history,
        ..ShardConfig::default()
    });
    let mut indexes =
        vec![rawdoc! { "key": { "a": 1 }, "name": "a" }, rawdoc! { "key": { "b": -1, "a": 1 }, "name": "b_a" }];
    let mut model = Model::new();
    let mut past = (model.clone(), Timestamp::ZERO, primary.now.instant);
    for _ in 0..300 {
        match rng.random_range(0..20) {
            0 => drop(indexes.pop().map(|spec| primary.add_index(spec))),
            1 => primary.store.compact(),
            // Long enough for deletions to count as settled.
            19 if seed % 2 == 1 => primary.pass(1100),
            2 => primary.fail_over(),
            3 => {
                let read = primary.read_request(query(rawdoc! {}), ReadTime::Fresh { floor: Timestamp::ZERO }, None);
                past = (model.clone(), page(primary.call(Request::Read(read))).time, primary.now.instant);
            }
            4..7 if primary.now.instant - past.2 < history / 2 => {
                check(&mut primary, rng, &past.0, ReadTime::At(past.1), None)
            }
            4..10 => check(&mut primary, rng, &model, ReadTime::Fresh { floor: Timestamp::ZERO }, None),
            10..13 => transact(&mut primary, rng, &mut model),
            _ => assert!(matches!(primary.write(change(rng, &mut model)), StatementResult::Done { matched: true, .. })),
        }
        let Ok(Reply::Footprint(Footprint { tally, .. })) = primary.call(request::Measure(primary.collection.id))
        else {
            panic!("no footprint")
        };
        let bytes = model.values().map(|document| document.len() as u64).sum();
        assert_eq!((tally.documents, tally.bytes), (model.len() as u64, bytes), "seed {seed}");
    }

    for id in model.into_keys() {
        primary.write(delete(rawdoc! { "_id": id }));
    }
    primary.pass(10_000 + history.as_millis() as u64);
    primary.store.compact();
    for table in [Table::Documents, Table::Indexes] {
        let everything = Scan { table, start: &[], end: &[0xFF], reverse: false, one_document: false };
        assert!(!primary.store.scan(everything).advance().unwrap(), "seed {seed} left rows in {table:?}");
    }
}

fn transact(primary: &mut Primary, rng: &mut SmallRng, model: &mut Model) {
    let (mut transaction, mut draft) = (primary.begin(), model.clone());
    for _ in 0..rng.random_range(1..8) {
        let result = primary.write_in(&mut transaction, change(rng, &mut draft));
        assert!(matches!(result, StatementResult::Done { matched: true, .. }), "{result:?}");
        check(primary, rng, &draft, ReadTime::At(transaction.snapshot), Some(&transaction));
    }
    let Vote::Prepared { participant_list, time } = primary.prepare(&transaction, &[GROUP, GroupId(1)]) else {
        panic!("refused")
    };
    if rng.random_ratio(1, 4) {
        primary.fail_over();
    }
    let decision = if rng.random_ratio(3, 4) { Decision::Commit(time) } else { Decision::Abort };
    primary.call(request::Decide { attempt: participant_list.attempt, decision }).unwrap();
    primary.tell(RouterMessage::Forget { attempt: participant_list.attempt });
    if decision != Decision::Abort {
        *model = draft;
    }
}

#[test]
fn every_query_agrees_with_a_plain_map_and_history_is_cleaned_up() {
    (0..400).for_each(run);
}

#[test]
fn a_run_of_dead_entries_is_walked_once_and_hides_nothing() {
    let mut primary = Primary::new(ShardConfig { rows_per_turn: 16, ..ShardConfig::default() });
    let built = primary.add_index(rawdoc! { "key": { "a": 1 }, "name": "a" });
    primary.call(built).unwrap();
    let set = |a| update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "a": a } });
    let (fresh, positive) = (ReadTime::Fresh { floor: Timestamp::ZERO }, query(rawdoc! { "a": { "$gt": 0 } }));
    let first_page = |primary: &mut Primary, query: &Query| {
        page(primary.call(Request::Read(primary.read_request(query.clone(), fresh, None))))
    };
    primary.write(Change::Insert(bytes(rawdoc! { "_id": 1, "a": 250 })));
    let early = first_page(&mut primary, &positive).time;
    (1..=500).chain([1000, 2000, 1500]).for_each(|a| drop(primary.write(set(a))));

    for direction in [1, -1] {
        primary.fail_over();
        let sorted = Query { sort: Some(bytes(rawdoc! { "a": direction })), ..positive.clone() };
        let values = |primary: &mut Primary, time| {
            let (found, _) = primary.read(primary.read_request(sorted.clone(), time, None));
            found.iter().map(|document| trusted(document).get_i32("a").unwrap()).collect::<Vec<_>>()
        };
        assert!(first_page(&mut primary, &sorted).resume.is_some());
        assert_eq!(values(&mut primary, fresh), [1500]);
        primary.pass(1000);
        assert!(first_page(&mut primary, &sorted).resume.is_none());
        assert_eq!(values(&mut primary, ReadTime::At(early)), [250]);
        for a in [100, 1500] {
            primary.write(set(a));
            assert_eq!(values(&mut primary, fresh), [a]);
        }
    }
}

#[test]
fn a_queue_is_read_in_one_page_however_much_has_passed_through_it() {
    let mut primary = Primary::new(ShardConfig { rows_per_turn: 40, ..ShardConfig::default() });
    let built = primary.add_index(rawdoc! { "key": { "due": 1 }, "name": "due" });
    primary.call(built).unwrap();
    let fresh = ReadTime::Fresh { floor: Timestamp::ZERO };
    let now = |primary: &mut Primary| {
        let read = primary.read_request(query(rawdoc! { "_id": -1 }), fresh, None);
        ReadTime::At(page(primary.call(Request::Read(read))).time)
    };
    let insert = |primary: &mut Primary, id| primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "due": id })));
    (0..2000).for_each(|id| _ = insert(&mut primary, id));
    let full = now(&mut primary);
    (0..2000).filter(|id| id % 500 != 100).for_each(|id| _ = primary.write(delete(rawdoc! { "_id": id })));
    primary.pass(2000);

    for sort in [rawdoc! { "_id": 1 }, rawdoc! { "_id": -1 }, rawdoc! { "due": 1 }, rawdoc! { "due": -1 }] {
        primary.fail_over();
        let sorted = Query { sort: Some(bytes(sort)), ..query(rawdoc! {}) };
        let ids = |primary: &mut Primary, time| {
            let (found, _) = primary.read(primary.read_request(sorted.clone(), time, None));
            let mut ids: Vec<_> = found.iter().map(|document| trusted(document).get_i32("_id").unwrap()).collect();
            ids.sort();
            ids
        };
        let is_one_page = |primary: &mut Primary, time| {
            // Turns are shorter just after other requests.
            primary.pass(200);
            let read = Read { page_documents_max: 100, ..primary.read_request(sorted.clone(), time, None) };
            page(primary.call(Request::Read(read))).resume.is_none()
        };
        assert!(!is_one_page(&mut primary, fresh));
        assert_eq!(ids(&mut primary, fresh), [100, 600, 1100, 1600]);
        assert!(is_one_page(&mut primary, fresh));
        assert_eq!(ids(&mut primary, full), Vec::from_iter(0..2000));

        // A snapshot from just before the latest deletion cannot use the run that has taken that in.
        for (round, id) in [300, 1300, 301].into_iter().enumerate() {
            insert(&mut primary, id);
            let behind = now(&mut primary);
            primary.write(delete(rawdoc! { "_id": id }));
            assert!(is_one_page(&mut primary, fresh));
            assert_eq!(ids(&mut primary, fresh), [100, 600, 1100, 1600]);
            assert!(round < 2 || is_one_page(&mut primary, behind));
            let mut expected = vec![100, 600, 1100, 1600, id];
            expected.sort();
            assert_eq!(ids(&mut primary, behind), expected);
        }
    }
}
