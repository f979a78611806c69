//! A batch has the effect and the answers of its writes run one by one, whichever of them had to be sent again.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::Code;
use waybill_protocol::{GroupId, Request, TransactionId};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};
use crate::jitter::Jitter;

/// Why a write to site 0 does not run when it is first sent.
#[derive(Clone, Copy, Debug)]
enum Setback {
    LongSearch,
    StaleRoute,
}

/// Site 0 has only sound pallets, and site 1 has the damaged pallet 100. The setback awaits router 0.
fn pallets_with(setback: Setback) -> Cluster {
    let mut cluster = Cluster::with_sites();
    let sound = (0..40).map(|id| insert(rawdoc! { "_id": id, "site": 0, "state": "sound" }));
    let pallets = sound.chain([insert(rawdoc! { "_id": 100, "site": 1, "state": "damaged" })]).collect();
    cluster.run(0, async |client| client.write_all(pallets, true).await).unwrap();
    match setback {
        Setback::LongSearch => cluster.elect_with_turns_of(G0, 8),
        Setback::StaleRoute => {
            let range = RangeChoice::Holding(bytes(rawdoc! { "site": 0 }));
            cluster.run(1, async |client| client.begin().await?.ddl().move_range(STOCK, range, "g2").await).unwrap();
        }
    }
    cluster
}

pub(crate) fn delete(filter: RawDocumentBuf) -> WriteOp {
    WriteOp::Delete { query: query(filter), multi: false, image: false }
}

fn set(filter: RawDocumentBuf, fields: RawDocumentBuf, upsert: bool) -> WriteOp {
    update(filter, rawdoc! { "$set": fields }, upsert, false)
}

fn matches(outcomes: Vec<WriteOutcome>) -> Vec<Result<u64, Code>> {
    outcomes.into_iter().map(|it| it.result.map(|applied| applied.matched).map_err(|cause| cause.code)).collect()
}

#[test]
fn an_earlier_write_never_meets_a_document_that_a_later_one_brings() {
    let damaged = || rawdoc! { "site": 0, "state": "damaged" };
    let earlier = [delete(damaged()), set(damaged(), rawdoc! { "state": "scrapped" }, false)];
    let later = [
        (set(rawdoc! { "site": 1, "_id": 100 }, rawdoc! { "site": 0 }, false), 1),
        (set(rawdoc! { "site": 1, "_id": 101 }, damaged(), true), 0),
    ];
    for setback in [Setback::LongSearch, Setback::StaleRoute] {
        for (earlier, (later, matched)) in earlier.iter().flat_map(|it| later.clone().map(|later| (it.clone(), later)))
        {
            for is_transaction in [true, false] {
                let (mut cluster, writes) = (pallets_with(setback), vec![earlier.clone(), later.clone()]);
                let outcomes = cluster.run(0, async move |client| match is_transaction {
                    true => client.in_transaction(id(1)).write_all(writes, true).await,
                    false => client.retryable(id(1)).write_all(writes, true).await,
                });
                assert_eq!(matches(outcomes.unwrap()), [Ok(0), Ok(matched)], "{setback:?}");
                if is_transaction {
                    cluster.commit(0, id(1), None).unwrap();
                }
                let arrived = find(damaged());
                assert_eq!(cluster.run(2, async |client| client.find(arrived).await).unwrap().len(), 1, "{setback:?}");
            }
        }
    }
}

#[test]
fn a_transactions_batch_reports_its_first_failure_and_all_that_came_before() {
    let last = || rawdoc! { "site": 0, "state": "sound", "$expr": { "$eq": [{ "$abs": "$_id" }, 39] } };
    let earlier = [
        (set(last(), rawdoc! { "seen": true }, false), vec![Ok(1), Err(Code::DuplicateKey)]),
        (update(last(), rawdoc! { "$inc": { "state": 1 } }, false, false), vec![Err(Code::TypeMismatch)]),
    ];
    for setback in [Setback::LongSearch, Setback::StaleRoute] {
        for (earlier, expected) in earlier.clone() {
            let writes = vec![earlier, insert(rawdoc! { "_id": 100, "site": 1 }), add(0, 1)];
            let outcomes =
                pallets_with(setback).run(0, async |client| client.in_transaction(id(1)).write_all(writes, true).await);
            assert_eq!(matches(outcomes.unwrap()), expected, "{setback:?}");
        }
    }
}

#[test]
fn a_write_that_follows_its_range_is_not_blamed_for_a_later_ones_id() {
    let mut cluster = Cluster::with_sites();
    cluster.run(0, async |client| client.find(find(rawdoc! {})).await).unwrap();
    // With a snapshot from before the move, the write would conflict with that.
    let later = cluster.worker(0).now().wall.after(Duration::from_secs(60));
    assert!(cluster.worker(0).try_observe(later, Some(&cluster.worker(1).sign_time(later).unwrap())));
    cluster.lose(|group, request| match request {
        Request::Write(_) if group == G0 => Lose::Reply,
        Request::Write(_) if group == G1 => Lose::Request,
        _ => Lose::Nothing,
    });
    let writes = [1, 0].map(|site| insert(rawdoc! { "_id": 7, "site": site })).to_vec();
    let batch = cluster.start(0, async |client| client.in_transaction(id(1)).write_all(writes, true).await);
    cluster.pass(3);
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1 }));
    cluster.run(1, async |client| client.begin().await?.ddl().move_range(STOCK, range, "g0").await).unwrap();
    cluster.heal();
    assert_eq!(cluster.finish(batch).unwrap_err().advice, Advice::RerunTransaction);
}

/// `filters` are for site 0, which has 40 other documents. Gives the `count` of each document that they leave.
fn race_upserts(filters: &[RawDocumentBuf], gap_ms: u64) -> Vec<i32> {
    let mut cluster = pallets_with(Setback::LongSearch);
    let index = bytes(rawdoc! { "key": { "code": 1 }, "name": "code_1" });
    cluster.run(0, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![index]).await).unwrap();
    cluster.jitter = Jitter::new(gap_ms, 100, 0);
    let start = |(place, filter): (usize, &RawDocumentBuf)| {
        let change = rawdoc! { "$inc": { "count": 1 }, "$set": { "sku": 7, "code": 7 } };
        let upsert = update(filter.clone(), change, true, false);
        cluster.pass(gap_ms);
        cluster.start(place % 3, async move |client| match place % 2 {
            0 => client.retryable(id(place as u32 + 1)).write(upsert).await,
            _ => client.write(upsert).await,
        })
    };
    for upsert in Vec::from_iter(filters.iter().enumerate().map(start)) {
        cluster.finish(upsert).unwrap();
    }
    numbers(&cluster.run(0, async |client| client.find(find(rawdoc! { "sku": 7 })).await).unwrap(), "count")
}

#[test]
fn racing_upserts_that_give_the_shard_key_make_one_document_however_long_their_searches() {
    let (long, short) = (rawdoc! { "site": 0, "sku": 7 }, rawdoc! { "site": 0, "code": 7 });
    for gap_ms in 0..40 {
        assert_eq!(race_upserts(&[long.clone(), long.clone(), long.clone(), long.clone()], gap_ms), [4], "{gap_ms}");
        assert_eq!(race_upserts(&[long.clone(), short.clone()], gap_ms), [2], "{gap_ms}");
    }
}

#[test]
fn a_write_to_many_ends_though_one_of_its_documents_has_always_just_left() {
    let stocktake = update(rawdoc! {}, rawdoc! { "$inc": { "count": 1 } }, false, true);
    let clearance = WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false };
    for (write, counts) in [(stocktake, vec![1, 1, 1]), (clearance, vec![])] {
        for changes_key in [false, true] {
            let mut cluster = Cluster::with_stock();
            for rival in 0..4 {
                cluster.start(1, async move |client| {
                    for number in 1.. {
                        let id = TransactionId { number, ..id(10 + rival) };
                        take_away(&client.in_transaction(id), id, changes_key).await.ok();
                    }
                });
            }
            cluster.pass(200);
            let write = write.clone();
            let write = cluster.start(0, async |client| client.write(write).await);
            cluster.pass_until(|_| write.is_done());
            assert_eq!((cluster.finish(write).unwrap().matched, cluster.counts()), (3, counts.clone()));
        }
    }
}

/// Ends the incarnation of document 1, and holds its lock for a while.
async fn take_away(client: &Client, id: TransactionId, changes_key: bool) -> Result<()> {
    let mut operation = client.begin().await?;
    let taking = match changes_key {
        true => update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "site": 1 } }, false, false),
        false => WriteOp::Delete { query: query(rawdoc! { "_id": 1, "site": 1 }), multi: false, image: true },
    };
    if let Some(document) = operation.write(STOCK, vec![taking], true).await?.remove(0).result?.image {
        operation.write(STOCK, vec![WriteOp::Insert(document)], true).await?.remove(0).result?;
    }
    operation.succeed();
    client.worker.sleep(Duration::from_millis(20)).await;
    client.worker.commit_transaction(id, None, None).await
}

const TOTALS: &str = "freight.totals";

/// Copies the stock through router 0, with `count` for each one's count.
fn start_merge(cluster: &mut Cluster, count: i32) -> Pending<Result<Batch>> {
    let stages = [rawdoc! { "$set": { "count": count } }, rawdoc! { "$merge": "totals" }].map(bytes);
    cluster.start(0, async move |it| it.begin().await?.aggregate(STOCK, &stages, None, Batching::default()).await)
}

fn totals(cluster: &mut Cluster) -> Vec<i32> {
    let read = async |it: Client| it.begin().await?.find(TOTALS, find(rawdoc! {}), Batching::default()).await;
    numbers(&cluster.run(0, read).unwrap().documents, "count")
}

#[test]
fn a_merge_into_a_known_collection_needs_no_catalog() {
    let mut cluster = Cluster::with_stock();
    for count in [1, 2] {
        let merge = start_merge(&mut cluster, count);
        cluster.finish(merge).unwrap();
        cluster.lose_primary(GroupId::CATALOG);
    }
    assert_eq!(totals(&mut cluster), [2, 2, 2]);
}

#[test]
fn and_yet_matches_on_the_shard_key_that_its_target_has_now() {
    let mut cluster = Cluster::with_stock();
    let merge = start_merge(&mut cluster, 1);
    cluster.finish(merge).unwrap();
    let replace = async |client: Client| {
        let mut operation = client.begin().await?;
        operation.ddl().drop_collection(TOTALS).await?;
        operation.ddl().shard_collection(TOTALS, bytes(rawdoc! { "site": 1 }), false).await?;
        operation.write(TOTALS, vec![insert(rawdoc! { "_id": 0, "site": 9, "count": 9 })], true).await
    };
    cluster.run(1, replace).unwrap();
    let merge = start_merge(&mut cluster, 2);
    cluster.finish(merge).ok();
    assert!(totals(&mut cluster).contains(&9), "a document of another site was taken for a match");
}

#[test]
fn a_batch_that_a_missing_text_index_has_stopped_does_not_go_on_in_a_late_copy() {
    for electing in [G0, G1] {
        let mut cluster = Cluster::with_stock();
        let send = async |it: Client| {
            let nowhere = rawdoc! { "site": { "$in": [] }, "$text": { "$search": "damaged" } };
            let search = update(nowhere, rawdoc! { "$set": { "held": true } }, false, false);
            it.retryable(id(1)).write_all(vec![search, add(2, 1)], true).await.unwrap().len()
        };
        cluster.lose_primary(electing);
        cluster.pass(3000);
        let first = cluster.start(0, send);
        cluster.pass(1000);
        cluster.elect(electing);
        assert_eq!(cluster.finish(first), 1);
        let index = bytes(rawdoc! { "key": { "notes": "text" }, "name": "notes" });
        cluster.run(0, async |it| it.begin().await?.ddl().create_indexes(STOCK, vec![index]).await).unwrap();
        cluster.pass(3000);
        assert_eq!((cluster.run(1, send), cluster.counts()), (1, vec![0; 3]), "{electing:?}");
    }
}
