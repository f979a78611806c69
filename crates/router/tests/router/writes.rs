use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{CommitRequest, Image, Request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

/// Could be in any group, and no longer matches the document that it has changed.
fn take_any() -> WriteOp {
    let update = bytes(rawdoc! { "u": { "$inc": { "count": 1 } } });
    WriteOp::Update {
        query: query(rawdoc! { "count": 0 }),
        update,
        upsert: false,
        multi: false,
        image: Some(Image::After),
    }
}

#[test]
fn a_write_without_an_id_applies_once_when_its_reply_dies_with_the_primary() {
    let mut cluster = Cluster::with_stock();
    cluster.lose(|_, _| Lose::Reply);
    let write = cluster.start(0, async |client| client.write(add(1, 1)).await);
    cluster.pass(10);
    cluster.heal();
    cluster.elect(G1);
    assert_eq!(cluster.finish(write).unwrap().modified, 1);
    assert_eq!(cluster.counts(), [0, 1, 0]);
}

#[test]
fn an_ordered_batch_stops_at_its_first_failure_and_an_unordered_one_does_not() {
    for (ordered, counts, outcomes) in [(true, [1, 0, 0], 2), (false, [2, 0, 1], 4)] {
        let mut cluster = Cluster::with_stock();
        let writes = vec![add(0, 1), insert(rawdoc! { "_id": 1, "site": 1 }), add(2, 1), add(0, 1)];
        let results = cluster.run(0, async move |client| client.write_all(writes, ordered).await).unwrap();
        assert_eq!(results.iter().map(|outcome| outcome.index).collect::<Vec<_>>(), Vec::from_iter(0..outcomes));
        assert_eq!(results[1].result.as_ref().unwrap_err().code, Code::DuplicateKey);
        assert_eq!(cluster.counts(), counts);
    }
}

#[test]
fn a_retry_without_the_shard_key_applies_once_however_it_races_the_original() {
    for head_start in 0..8 {
        let mut cluster = Cluster::with_stock();
        let original = cluster.start(0, async |client| client.retryable(id(1)).write(take_any()).await);
        cluster.pass(head_start);
        let retry = cluster.run(1, async |client| client.retryable(id(1)).write(take_any()).await).unwrap();
        assert_eq!(cluster.finish(original).unwrap(), retry);
        assert_eq!(cluster.counts().iter().sum::<i32>(), 1);
        assert_eq!(cluster.status(2, id(1)), Status::Committed);
        cluster.pass_until(Cluster::is_quiet);
    }
}

#[test]
fn a_retry_of_a_write_that_matched_nothing_still_matches_nothing() {
    let mut cluster = Cluster::with_sites();
    for router in [0, 1] {
        let applied = cluster.run(router, async |client| client.retryable(id(1)).write(take_any()).await);
        assert_eq!(applied.unwrap().matched, 0);
        let document = insert(rawdoc! { "site": 1, "count": 0 });
        cluster.run(0, async |client| client.write(document).await).unwrap();
    }
}

#[test]
fn rivals_without_the_shard_key_each_get_a_document_of_their_own() {
    let mut cluster = Cluster::with_stock();
    let rivals: Vec<_> = (0..5).map(|n| cluster.start(n % 3, async |client| client.write(take_any()).await)).collect();
    assert_eq!(rivals.into_iter().map(|rival| cluster.finish(rival).unwrap().matched).sum::<u64>(), 3);
    assert_eq!(cluster.counts(), [1, 1, 1]);
}

#[test]
fn a_search_too_long_for_its_group_is_done_in_pages_and_applies_once() {
    let mut cluster = Cluster::with_sites();
    let documents = (0..200).map(|id| insert(rawdoc! { "_id": id, "site": 1, "rank": id, "count": 0 })).collect();
    cluster.run(0, async |client| client.write_all(documents, true).await).unwrap();
    let bump = |rank: i32| update(rawdoc! { "site": 1, "rank": rank }, rawdoc! { "$inc": { "count": 1 } }, true, false);
    cluster.requests.clear();
    for router in [0, 1] {
        let writes = vec![bump(199), bump(500), bump(0)];
        let outcomes = cluster.run(router, async |client| client.retryable(id(1)).write_all(writes, true).await);
        let matched: Vec<_> = outcomes.unwrap().into_iter().map(|outcome| outcome.result.unwrap().matched).collect();
        assert_eq!(matched, [1, 0, 1]);
    }
    assert!(cluster.requests.iter().any(|(_, request)| matches!(request, Request::Commit(CommitRequest::Prepare(_)))));
    cluster.write_in(0, id(2), vec![bump(199), bump(500), bump(501)]).unwrap();
    cluster.commit(0, id(2), None).unwrap();
    let counts = cluster.counts();
    assert_eq!((counts.len(), counts.iter().sum::<i32>()), (202, 6));
}

#[test]
fn an_upsert_puts_its_document_where_its_shard_key_says() {
    let mut cluster = Cluster::with_sites();
    let mut upsert =
        |filter, change| cluster.run(0, async |client| client.write(update(filter, change, true, false)).await);
    for site in 10..20 {
        let keyless = upsert(rawdoc! { "_id": site }, rawdoc! { "$set": { "site": site, "count": 0 } });
        assert_eq!(keyless.unwrap().upserted_id.unwrap(), rawdoc! { "_id": site }.as_bytes());
        assert_eq!(upsert(rawdoc! { "site": site }, rawdoc! { "$inc": { "count": 3 } }).unwrap().modified, 1);
    }
    let elsewhere = upsert(rawdoc! { "site": 1 }, rawdoc! { "$set": { "site": 3, "count": 0 } });
    assert!(elsewhere.unwrap().upserted_id.is_some());
    assert_eq!(upsert(rawdoc! { "site": 3 }, rawdoc! { "$inc": { "count": 3 } }).unwrap().modified, 1);
    assert!(upsert(rawdoc! { "_id": 1 }, rawdoc! { "site": 2, "count": 1 }).unwrap().upserted_id.is_some());
    assert_eq!(upsert(rawdoc! { "_id": 1 }, rawdoc! { "site": 2, "count": 2 }).unwrap().modified, 1);
    assert_eq!(upsert(rawdoc! { "site": 2 }, rawdoc! { "$inc": { "count": 1 } }).unwrap().modified, 1);
    assert_eq!(cluster.counts(), [3; 12]);
}

#[test]
fn racing_upserts_by_id_alone_insert_once_and_both_succeed() {
    let mut cluster = Cluster::with_stock();
    let replace = |count: i32| update(rawdoc! { "_id": 9 }, rawdoc! { "site": 2, "count": count }, true, false);
    let rivals = [0, 1].map(|n| cluster.start(n, async move |client| client.write(replace(n as i32)).await));
    let applied = rivals.map(|rival| cluster.finish(rival).unwrap());
    assert_eq!(applied.iter().map(|applied| applied.matched).sum::<u64>(), 1);
}

#[test]
fn update_many_in_a_transaction_meets_each_document_once_as_it_moves_along_an_index() {
    let mut cluster = Cluster::with_sites();
    let documents = (0..150).map(|id| insert(rawdoc! { "_id": id, "site": id % 2, "count": 0 })).collect();
    cluster.run(0, async |client| client.write_all(documents, false).await).unwrap();
    let spec = bytes(rawdoc! { "key": { "count": 1 }, "name": "count" });
    cluster.run(0, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await).unwrap();
    let raise = update(rawdoc! { "count": { "$gte": 0 } }, rawdoc! { "$inc": { "count": 1 } }, false, true);
    cluster.write_in(0, id(1), vec![raise]).unwrap();
    assert_eq!(cluster.counts(), [0; 150]);
    cluster.commit(0, id(1), None).unwrap();
    assert_eq!(cluster.counts(), [1; 150]);
}

/// Sharding moves nothing, so the scan goes on by the later route, and names each document with its shard key.
#[test]
fn a_write_of_many_follows_a_new_shard_key_though_its_router_had_not_heard_of_the_sharding() {
    for (steps, deletes) in (0..12).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut cluster = Cluster::new(2);
        let documents = (0..3).map(|id| insert(rawdoc! { "_id": id, "site": id, "count": 0 })).collect();
        cluster.run(0, async |client| client.write_all(documents, true).await).unwrap();
        cluster.paused = Some(0);
        let key = bytes(rawdoc! { "site": 1 });
        cluster.run(1, async |client| client.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
        cluster.paused = None;
        let all = match deletes {
            true => WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false },
            false => update(rawdoc! {}, rawdoc! { "$inc": { "count": 1 } }, false, true),
        };
        let writing = cluster.start(0, async |client| client.write(all).await);
        cluster.pass(steps);
        cluster.paused = Some(0);
        let rekey = update(rawdoc! { "_id": 1, "site": 1 }, rawdoc! { "$set": { "site": 7 } }, false, false);
        cluster.run(1, async |client| client.write(rekey).await).unwrap();
        cluster.paused = None;
        assert_eq!(cluster.finish(writing).unwrap().matched, 3, "after {steps} steps");
        assert_eq!(cluster.counts(), if deletes { vec![] } else { vec![1; 3] });
    }
}

#[test]
fn a_router_gives_way_each_time_that_it_has_parsed_a_long_filter() {
    let seals: bson::RawArrayBuf = (0..40_000_i32).map(|it| it.wrapping_mul(0x5bd1_e995)).collect();
    for (count, upsert, multi) in [(0, false, false), (0, false, true), (7, true, false)] {
        let (filter, meter) =
            (rawdoc! { "count": count, "seal": { "$nin": seals.clone() } }, waybill_document::WorkMeter::start());
        waybill_document::Filter::parse(&filter).unwrap();
        let (work, mut cluster) = (meter.read(), Cluster::with_stock());
        let write = update(filter, rawdoc! { "$set": { "checked": true } }, upsert, multi);
        let run = async move |client: Client| if multi { client } else { client.retryable(id(1)) }.write(write).await;
        cluster.run(0, run).unwrap();
        assert!(cluster.unbroken_work < work * 3 / 2, "{} of {work}", cluster.unbroken_work);
    }
}
