//! A page that is served from memory must be the one that a search would have found.

use bson::rawdoc;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::*;
use crate::queries::{Model, change, random_query};

const FRESH: ReadTime = ReadTime::Fresh { floor: Timestamp::ZERO };

fn served(primary: &Primary) -> u64 {
    primary.shard.status().counters.kept_pages_served
}

/// Ten documents whose rank is their `_id`, and a request for the first two, which is kept.
fn with_kept_page() -> (Primary, Request) {
    let mut primary = Primary::new(ShardConfig::default());
    let built = primary.add_index(rawdoc! { "key": { "rank": 1 }, "name": "rank" });
    primary.call(built).unwrap();
    (0..10).for_each(|id| drop(primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "rank": id })))));
    let query = Query { sort: Some(bytes(rawdoc! { "rank": 1 })), ..query(rawdoc! {}) };
    let read = Request::Read(Read { limit: Some(2), ..primary.read_request(query, FRESH, None) });
    (0..3).for_each(|_| drop(primary.call(read.clone())));
    assert_eq!(served(&primary), 1);
    (primary, read)
}

fn set_rank(id: i32, rank: i32) -> Change {
    update(rawdoc! { "_id": id }, rawdoc! { "$set": { "rank": rank } })
}

fn ids(answer: Answer) -> Vec<i32> {
    page(answer).documents.iter().map(|it| waybill_document::trusted(it).get_i32("_id").unwrap()).collect()
}

#[test]
fn a_kept_page_outlives_only_the_writes_that_lie_beyond_it() {
    for (id, rank, expected, is_kept) in [(9, 3, [0, 1], true), (9, -1, [9, 0], false), (0, 20, [1, 2], false)] {
        let (mut primary, read) = with_kept_page();
        primary.write(set_rank(id, rank));
        assert_eq!(ids(primary.call(read)), expected);
        assert_eq!(served(&primary), 1 + u64::from(is_kept));
    }
}

#[test]
fn a_kept_page_is_dropped_when_more_has_changed_than_is_remembered() {
    let (mut primary, read) = with_kept_page();
    primary.write(set_rank(9, -1));
    (0..4200).for_each(|rank| drop(primary.write(set_rank(8, 100 + rank))));
    assert_eq!(ids(primary.call(read)), [9, 0]);
}

#[test]
fn a_kept_page_waits_for_a_prepared_write_and_for_the_lead_to_be_confirmed() {
    let (mut primary, read) = with_kept_page();
    let unconfirmed = primary.send(read.clone());
    assert!(primary.answer(unconfirmed).is_none());

    let mut transaction = primary.begin();
    primary.write_in(&mut transaction, set_rank(9, -1));
    let Vote::Prepared { participant_list, time } = primary.prepare(&transaction, &[GROUP, GroupId(1)]) else {
        panic!("refused")
    };
    let read = primary.send(read);
    primary.pass(50);
    assert!(primary.answer(read).is_none());
    primary.send(request::Decide { attempt: participant_list.attempt, decision: Decision::Commit(time) });
    assert_eq!(ids(primary.await_answer(read)), [9, 0]);
}

#[test]
fn a_kept_page_does_not_show_a_write_that_a_majority_lacks() {
    let (mut primary, read) = with_kept_page();
    let write = primary.alone(set_rank(9, -1));
    primary.send(write);
    let reads = [(); 2].map(|()| primary.send(read.clone()));
    assert_eq!(served(&primary), 2);
    let round = primary.shard.take_confirmation().unwrap();
    primary.shard.handle_confirmed(round);
    assert!(reads.iter().all(|&read| primary.answer(read).is_none()));
}

fn at_earliest(read: &Request, floor: Timestamp) -> Request {
    let Request::Read(read) = read.clone() else { panic!("not a read") };
    Request::Read(Read { time: ReadTime::EarliestFresh { floor }, ..read })
}

#[test]
fn the_earliest_fresh_time_leaves_out_a_write_until_a_majority_has_it() {
    let (mut primary, read) = with_kept_page();
    let before = page(primary.call(read.clone())).time;
    let write = primary.alone(set_rank(9, -1));
    primary.send(write);
    let (early, latest) = (primary.send(at_earliest(&read, before)), primary.send(read.clone()));
    let (early, latest) = (primary.await_answer(early), primary.await_answer(latest));
    assert_eq!((ids(early.clone()), ids(latest.clone())), (vec![0, 1], vec![9, 0]));
    // The page is good until just before that write.
    assert_eq!(page(early).time.0 + 1, page(latest).unchanged_since.0);
    assert_eq!(ids(primary.call(at_earliest(&read, before))), [9, 0]);
}

#[test]
fn the_earliest_fresh_time_waits_only_for_a_vote_that_has_been_given() {
    let (mut primary, read) = with_kept_page();
    let before = page(primary.call(read.clone())).time;
    let mut transaction = primary.begin();
    primary.write_in(&mut transaction, set_rank(9, -1));
    let prepare = primary.prepare_request(&transaction, &[GROUP, GroupId(1)], Vec::new());
    let (vote, early) = (primary.send(prepare), primary.send(at_earliest(&read, before)));
    let early = primary.await_answer(early);
    let Ok(Reply::Vote(Vote::Prepared { participant_list, time })) = primary.await_answer(vote) else {
        panic!("refused")
    };
    assert!(ids(early.clone()) == [0, 1] && page(early).time < time);

    // No client can have been told of a commit before its pre-commit, so only a read after that must rise to its time.
    let unbound = primary.send(at_earliest(&read, before));
    let (ParticipantList { id, attempt, .. }, time) =
        (participant_list, time.after(std::time::Duration::from_secs(60)));
    let precommit_record = PrecommitRecord::At(time);
    primary.call(request::Precommit { id, attempt, lost: [].into(), precommit_record, time }).unwrap();
    let late = primary.send(at_earliest(&read, before));
    primary.pass(50);
    assert!(primary.answer(unbound).is_none() && primary.answer(late).is_none());
    primary.send(request::Decide { attempt, decision: Decision::Commit(time) });
    let unbound = primary.await_answer(unbound);
    assert!(ids(unbound.clone()) == [0, 1] && page(unbound).time < time);
    assert_eq!(ids(primary.await_answer(late)), [9, 0]);
}

#[test]
fn the_earliest_fresh_time_does_not_move_on_while_a_read_waits_for_its_turn() {
    let (mut primary, read) = with_kept_page();
    let before = page(primary.call(read.clone())).time;
    let congested = LinkId(99);
    primary.shard.set_unsent([(congested, 1 << 30)].into_iter());
    let (id, request) = (RequestId(u64::MAX), at_earliest(&read, before));
    primary
        .shard
        .handle_message(&primary.store, primary.now, congested, RouterMessage::Request { id, request })
        .unwrap();
    primary.write(set_rank(9, -1));
    assert!(primary.answer(id).is_none());
    primary.shard.set_unsent([].into_iter());
    let answer = primary.await_answer(id);
    assert!(ids(answer.clone()) == [0, 1] && page(answer).unchanged_since <= before);
}

#[test]
fn kept_pages_agree_with_searches_through_random_writes_and_at_past_times() {
    let mut served_in_all = 0;
    for seed in 0..60 {
        let (rng, mut primary) = (&mut SmallRng::seed_from_u64(seed), Primary::new(ShardConfig::default()));
        let mut indexes = vec![rawdoc! { "key": { "a": 1 }, "name": "a" }, rawdoc! { "key": { "b": -1 }, "name": "b" }];
        let favourites = [(); 4].map(|()| (random_query(rng), rng.random_ratio(3, 4).then(|| rng.random_range(1..5))));
        let (mut model, mut times) = (Model::new(), vec![FRESH]);
        for step in 0..400 {
            if step % 100 == 10
                && let Some(built) = indexes.pop().map(|spec| primary.add_index(spec))
            {
                primary.call(built).unwrap();
            }
            if rng.random_ratio(1, 4) {
                primary.write(change(rng, &mut model));
            }
            let (query, limit) = favourites[rng.random_range(0..4)].clone();
            let time = if rng.random() { FRESH } else { times[times.len() - rng.random_range(1..=times.len().min(9))] };
            let read = Read { limit, page_documents_max: 100, ..primary.read_request(query, time, None) };
            let kept = page(primary.call(Request::Read(read.clone())));
            times.push(ReadTime::At(kept.time));
            // A request that has never been seen is not answered from memory.
            let novel = Read { time: ReadTime::At(kept.time), page_documents_max: 101 + step, ..read };
            let mut searched = page(primary.call(Request::Read(novel.clone())));
            // Plans are chosen by what their indexes hold now, and each has its own order for ties.
            if searched.index != kept.index {
                let index = primary.collection.indexes.iter().find(|index| Some(index.id) == kept.index);
                let name = index.map_or("_id_", |it| waybill_document::trusted(&it.spec).get_str("name").unwrap());
                let query = Query { hint: Some(bytes(rawdoc! { "hint": name })), ..novel.query.clone() };
                searched = page(primary.call(Request::Read(Read { query, ..novel })));
            }
            assert_eq!(kept.documents, searched.documents, "seed {seed}, step {step}");
        }
        served_in_all += served(&primary);
    }
    assert!(served_in_all > 1000, "{served_in_all}");
}

#[test]
fn a_kept_page_outlives_the_steps_of_a_move() {
    let (mut primary, _) = with_kept_page();
    primary.collection.shard_key = Some(bytes(rawdoc! { "_id": 1 }));
    let key = waybill_document::KeyPattern::parse(&rawdoc! { "_id": 1 }).unwrap();
    let keys = KeySpan { start: key.shard_key(&rawdoc! { "_id": 100 }).unwrap().into(), end: None };
    primary.collection.ownership.starts = vec![(Default::default(), GROUP), (keys.start.clone(), GroupId(9))];
    primary.collection.version += 1;
    primary.install();
    let migration_attempt = MigrationAttempt { collection: primary.collection.id, of: MoveId(1), number: 0 };
    primary.call(request::Receive { migration_attempt, keys }).unwrap();
    let query = Query { sort: Some(bytes(rawdoc! { "rank": 1 })), ..query(rawdoc! {}) };
    let read = Request::Read(Read { limit: Some(2), ..primary.read_request(query, FRESH, None) });
    (0..2).for_each(|_| drop(primary.call(read.clone())));

    for (sequence, rank, is_kept) in [(0, 50, true), (1, -1, false)] {
        let before = served(&primary);
        let migration_batch = MigrationBatch {
            documents: vec![bytes(rawdoc! { "_id": 200 + rank, "rank": rank })],
            ..MigrationBatch::default()
        };
        primary.call(request::Import { migration_attempt, sequence, migration_batch }).unwrap();
        assert_eq!(ids(primary.call(read.clone())), [0, 1]);
        assert_eq!(served(&primary), before + u64::from(is_kept));
    }
}

#[test]
fn a_kept_page_follows_a_document_that_was_committed_beneath_it_and_matches_only_later() {
    let (mut primary, _) = with_kept_page();
    let query = Query { sort: Some(bytes(rawdoc! { "rank": 1 })), ..query(rawdoc! { "held": { "$ne": true } }) };
    let read = Request::Read(Read { limit: Some(2), ..primary.read_request(query, FRESH, None) });
    let mut transaction = primary.begin();
    primary.write_in(&mut transaction, Change::Insert(bytes(rawdoc! { "_id": 10, "rank": -1, "held": true })));
    let Vote::Prepared { participant_list, time } = primary.prepare(&transaction, &[GROUP, GroupId(1)]) else {
        panic!("refused")
    };
    // The prepared document does not match, so these do not wait for it.
    (0..3).for_each(|_| assert_eq!(ids(primary.call(read.clone())), [0, 1]));

    primary.call(request::Decide { attempt: participant_list.attempt, decision: Decision::Commit(time) }).unwrap();
    primary.write(update(rawdoc! { "_id": 10 }, rawdoc! { "$set": { "held": false } }));
    assert_eq!(ids(primary.call(read)), [10, 0]);
}
