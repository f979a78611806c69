//! `refineCollectionShardKey`, as it meets retries, writes of many documents, transactions, twins, orphans and deaths.

use std::collections::BTreeSet;
use std::time::Duration;

use bson::{RawBson, RawDocumentBuf, rawdoc};
use waybill_document::Code;
use waybill_protocol::{GroupId, Request, SessionId, TransactionId, Transfer};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};
use crate::vouching::{backed_up, forgetting, hold, ids};

fn by_bin() -> RawDocumentBuf {
    rawdoc! { "site": 1, "bin": 1 }
}

fn write(cluster: &mut Cluster, write: WriteOp) -> Result<Applied> {
    cluster.run(1, async |client| client.write(write).await)
}

/// Site 1 gets this many documents, each with one number for its `_id` and its `bin`.
fn fill(cluster: &mut Cluster, count: i32) {
    let documents = (0..count).map(|n| insert(rawdoc! { "_id": n, "site": 1, "bin": n, "count": 0 })).collect();
    cluster.run(0, async |client| client.write_all(documents, false).await).unwrap();
}

fn index(cluster: &mut Cluster, spec: RawDocumentBuf) {
    cluster.run(1, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![bytes(spec)]).await).unwrap();
}

fn indexed(mut cluster: Cluster, documents: i32) -> Cluster {
    fill(&mut cluster, documents);
    index(&mut cluster, rawdoc! { "key": by_bin() });
    cluster
}

fn start_refining(cluster: &mut Cluster, router: usize, key: RawDocumentBuf) -> Pending<Result<()>> {
    cluster.start(router, async |client| client.begin().await?.ddl().refine_shard_key(STOCK, bytes(key)).await)
}

fn refine(cluster: &mut Cluster, key: RawDocumentBuf) -> Result<()> {
    let refining = start_refining(cluster, 1, key);
    cluster.finish(refining)
}

/// Gives a group the keys from `min` to the end of their range.
fn give(cluster: &mut Cluster, min: RawDocumentBuf, to: &'static str) {
    let range = RangeChoice::Bounds { min: bytes(min), max: None };
    cluster.run(1, async move |client| client.begin().await?.ddl().move_range(STOCK, range, to).await).unwrap();
}

fn key_of(cluster: &mut Cluster) -> RawDocumentBuf {
    let info = cluster.run(2, async |client| client.begin().await?.ddl().describe_collection(STOCK).await);
    info.unwrap().unwrap().shard_key.unwrap().key().to_owned()
}

fn add_one(filter: RawDocumentBuf, multi: bool) -> WriteOp {
    update(filter, rawdoc! { "$inc": { "count": 1 } }, false, multi)
}

fn lose_checks(cluster: &mut Cluster) {
    cluster.lose(|_, request| match request {
        Request::Transfer(it) if matches!(**it, Transfer::ListByKey(_)) => Lose::Request,
        _ => Lose::Nothing,
    });
}

#[test]
fn the_documents_of_one_key_can_be_split_and_moved_apart_and_stale_routers_find_them() {
    let mut cluster = indexed(Cluster::with_sites(), 200);
    assert_eq!(cluster.counts(), [0; 200]);
    for _ in 0..2 {
        refine(&mut cluster, by_bin()).unwrap();
    }
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1, "bin": 0 }));
    cluster.run(1, async |client| client.begin().await?.ddl().halve(STOCK, range).await).unwrap();
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1, "bin": 199 }));
    cluster.run(1, async |client| client.begin().await?.ddl().move_range(STOCK, range, "g2").await).unwrap();
    cluster.pass(1000);
    assert!((90..=110).contains(&cluster.documents(GroupId(2))), "{}", cluster.documents(GroupId(2)));
    let last = add_one(rawdoc! { "site": 1, "_id": 199 }, false);
    assert_eq!(cluster.run(0, async |client| client.write(last).await).unwrap().modified, 1);
    assert_eq!(cluster.counts(), [vec![0; 199], vec![1]].concat());
}

#[test]
fn a_retry_finds_the_receipt_that_it_left_under_any_earlier_key() {
    let writes = [
        add_one(rawdoc! { "site": 1 }, false),
        add_one(rawdoc! { "site": 1, "bin": 7 }, false),
        add_one(rawdoc! { "site": { "$in": [0, 1, 2] }, "bin": { "$in": [3, 7] } }, false),
        insert(rawdoc! { "site": 1, "bin": 7, "count": 1 }),
    ];
    let circumstances = || (1..=6_u128).flat_map(|session| [(session, false), (session, true)]);
    for (sent, (session, is_refined)) in writes.iter().flat_map(|it| std::iter::repeat(it).zip(circumstances())) {
        let mut cluster = indexed(Cluster::with_sites(), 10);
        index(&mut cluster, rawdoc! { "key": { "site": 1, "bin": 1, "_id": 1 } });
        if is_refined {
            refine(&mut cluster, by_bin()).unwrap();
            give(&mut cluster, rawdoc! { "site": 1, "bin": 5 }, "g2");
        }
        let retried = TransactionId { session: SessionId(session.to_be_bytes()), number: 1 };
        let deliver = |cluster: &mut Cluster, router| {
            let sent = sent.clone();
            cluster.run(router, async move |client| client.retryable(retried).write(sent).await).unwrap()
        };
        let answer = deliver(&mut cluster, 0);
        refine(&mut cluster, rawdoc! { "site": 1, "bin": 1, "_id": 1 }).unwrap();
        assert_eq!(deliver(&mut cluster, 1), answer);
        assert_eq!(cluster.counts().iter().sum::<i32>(), 1, "{sent:?} in session {session}");
    }
}

#[test]
fn a_write_of_many_meets_each_document_once_wherever_a_refinement_and_a_move_overtake_it() {
    for (steps, moves) in (0..40).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut cluster = indexed(Cluster::with_sites(), 150);
        // The last document has a twin in each of the other groups.
        for site in [0, 2] {
            write(&mut cluster, insert(rawdoc! { "_id": 149, "site": site, "bin": 0, "count": 0 })).unwrap();
        }
        let writing = cluster.start(0, async |client| client.write(add_one(rawdoc! {}, true)).await);
        cluster.pass(steps);
        cluster.paused = Some(0);
        refine(&mut cluster, by_bin()).unwrap();
        if moves {
            give(&mut cluster, rawdoc! { "site": 1, "bin": 50 }, "g2");
        }
        cluster.paused = None;
        assert_eq!(cluster.finish(writing).unwrap().matched, 152, "after {steps} steps");
        assert_eq!(cluster.counts(), [1; 152]);
    }
}

#[test]
fn a_transaction_that_a_refinement_overtakes_is_whole_or_is_told_to_run_again() {
    let mut outcomes = BTreeSet::new();
    for steps in 0..30 {
        let mut cluster = indexed(Cluster::with_sites(), 20);
        write(&mut cluster, insert(rawdoc! { "_id": 20, "site": 2, "bin": 0, "count": 0 })).unwrap();
        let running = cluster.start(0, async |client| {
            let mut operation = client.in_transaction(id(1)).begin().await?;
            let change = rawdoc! { "$inc": { "count": 1, "bin": 100 } };
            operation.write(STOCK, vec![update(rawdoc! {}, change, false, true)], true).await?.remove(0).result?;
            let token = operation.succeed();
            client.worker.commit_transaction(id(1), token, None).await
        });
        cluster.pass(steps);
        cluster.paused = Some(0);
        let refining = start_refining(&mut cluster, 1, by_bin());
        cluster.pass(200);
        cluster.paused = None;
        cluster.finish(refining).unwrap();
        let outcome = cluster.finish(running).map_err(|error| error.cause.code);
        assert!(matches!(outcome, Ok(()) | Err(Code::WriteConflict | Code::NoSuchTransaction)), "{outcome:?}");
        give(&mut cluster, rawdoc! { "site": 1, "bin": 10 }, "g0");
        assert_eq!(cluster.counts(), [i32::from(outcome.is_ok()); 21], "after {steps} steps");
        outcomes.insert(outcome.is_ok());
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn racing_upserts_by_the_first_key_make_one_document_though_they_would_insert_in_different_groups() {
    for head_start in 0..8 {
        let mut cluster = indexed(Cluster::with_sites(), 1);
        refine(&mut cluster, by_bin()).unwrap();
        give(&mut cluster, rawdoc! { "site": 1, "bin": 5 }, "g2");
        let rivals = [(0, 1), (1, 9)].map(|(router, bin)| {
            let change = rawdoc! { "$inc": { "count": 1 }, "$setOnInsert": { "bin": bin } };
            let upsert = update(rawdoc! { "site": 1, "name": "new" }, change, true, false);
            cluster.pass(head_start);
            cluster.start(router, async |client| client.write(upsert).await)
        });
        assert_eq!(rivals.map(|rival| cluster.finish(rival).unwrap().matched).iter().sum::<u64>(), 1);
        assert_eq!(cluster.counts(), [0, 2]);
    }
}

#[test]
fn twins_that_differ_only_in_a_new_field_meet_in_one_group_and_part_again() {
    let mut cluster = indexed(Cluster::with_sites(), 1);
    refine(&mut cluster, by_bin()).unwrap();
    give(&mut cluster, rawdoc! { "site": 1, "bin": 5 }, "g2");
    write(&mut cluster, insert(rawdoc! { "_id": 0, "site": 1, "bin": 9, "count": 10 })).unwrap();
    for to in ["g1", "g0"] {
        give(&mut cluster, rawdoc! { "site": 1, "bin": 5 }, to);
        assert_eq!(write(&mut cluster, add_one(rawdoc! { "site": 1 }, true)).unwrap().modified, 2);
    }
    assert_eq!(BTreeSet::from_iter(cluster.counts()), [2, 12].into());
}

#[test]
fn twins_are_told_apart_while_their_group_lists_its_documents_afresh() {
    let mut cluster = Cluster::with_sites();
    for site in [1, 2] {
        write(&mut cluster, insert(rawdoc! { "_id": "twin", "site": site, "bin": 0, "count": 0 })).unwrap();
    }
    give(&mut cluster, rawdoc! { "site": 2 }, "g1");
    let mut cluster = indexed(cluster, 3000);
    let refining = start_refining(&mut cluster, 0, by_bin());
    while key_of(&mut cluster) != by_bin() {}
    let twins = write(&mut cluster, add_one(rawdoc! { "_id": "twin" }, true));
    assert!(!refining.is_done(), "the listing is over");
    assert_eq!(twins.unwrap().modified, 2);
    cluster.finish(refining).unwrap();
}

#[test]
fn an_array_in_a_new_field_is_refused_and_leaves_the_collection_as_it_was() {
    let mut cluster = indexed(Cluster::with_sites(), 5);
    let with_array = |id: i32| insert(rawdoc! { "_id": id, "site": 2, "bin": [1, 2], "count": 0 });
    write(&mut cluster, with_array(5)).unwrap();
    assert_eq!(refine(&mut cluster, by_bin()).unwrap_err().cause.code, Code::InvalidOptions);
    assert_eq!(key_of(&mut cluster), rawdoc! { "site": 1 });
    write(&mut cluster, with_array(6)).unwrap();
    write(&mut cluster, update(rawdoc! { "site": 2 }, rawdoc! { "$unset": { "bin": 1 } }, false, true)).unwrap();
    refine(&mut cluster, by_bin()).unwrap();
    assert_eq!(write(&mut cluster, with_array(7)).unwrap_err().cause.code, Code::ShardKeyNotFound);
    give(&mut cluster, rawdoc! { "site": 2, "bin": RawBson::Null }, "g0");
    assert_eq!(cluster.counts(), [0; 7]);
}

#[test]
fn orphans_from_before_a_refinement_stay_hidden_and_are_deleted() {
    let mut cluster = indexed(Cluster::with_sites(), 3000);
    write(&mut cluster, insert(rawdoc! { "_id": "last", "site": 1, "bin": [1], "count": 0 })).unwrap();
    give(&mut cluster, rawdoc! { "site": 0 }, "g1");
    cluster.start(0, async |client| while client.write(add(0, 0)).await.is_ok() {});
    give(&mut cluster, rawdoc! { "site": 1 }, "g2");
    write(&mut cluster, WriteOp::Delete { query: query(rawdoc! { "_id": "last" }), multi: true, image: false })
        .unwrap();
    refine(&mut cluster, by_bin()).unwrap();
    assert_eq!(cluster.counts().len(), 3000);
    give(&mut cluster, rawdoc! { "site": 1, "bin": 2000 }, "g1");
    cluster.run(1, async |client| client.begin().await?.ddl().wait_for_orphans(STOCK).await).unwrap();
    assert_eq!(cluster.counts().len(), 3000);
}

#[test]
fn a_global_index_finds_documents_that_have_been_moved_apart() {
    let mut cluster = indexed(Cluster::with_sites(), 20);
    index(&mut cluster, rawdoc! { "key": { "bin": 1 }, "unique": true });
    index(&mut cluster, rawdoc! { "key": { "bin": 1, "count": 1 }, "global": true });
    refine(&mut cluster, by_bin()).unwrap();
    give(&mut cluster, rawdoc! { "site": 1, "bin": 10 }, "g2");
    for bin in [5, 15] {
        let found = cluster.run(1, async move |client| client.find(find(rawdoc! { "bin": bin })).await);
        assert_eq!(numbers(&found.unwrap(), "_id"), [bin]);
        let duplicate = write(&mut cluster, insert(rawdoc! { "site": 0, "bin": bin }));
        assert_eq!(duplicate.unwrap_err().cause.code, Code::DuplicateKey);
    }
}

#[test]
fn no_range_moves_while_documents_are_checked_and_the_balancer_finishes_for_a_dead_router() {
    let mut cluster = Cluster::with_balancer(3, Some(Duration::from_secs(1)));
    cluster = indexed(cluster.split_by_site(), 20);
    lose_checks(&mut cluster);
    start_refining(&mut cluster, 1, by_bin());
    cluster.pass(200);
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1, "bin": 0 }));
    let moving = cluster.start(0, async |client| client.begin().await?.ddl().move_range(STOCK, range, "g0").await);
    cluster.pass(1000);
    assert!(!moving.is_done());
    assert_eq!(write(&mut cluster, add_one(rawdoc! { "site": 1, "bin": 3 }, false)).unwrap().modified, 1);
    cluster.kill_router(1);
    cluster.lose_primary(GroupId(1));
    cluster.elect(GroupId(1));
    cluster.heal();
    cluster.finish(moving).unwrap();
    assert_eq!(key_of(&mut cluster), by_bin());
    assert_eq!(cluster.counts().iter().sum::<i32>(), 1);
}

#[test]
fn a_vouched_group_or_catalog_that_has_forgotten_a_refinement_catches_up() {
    for (forgetful, has_moved) in [GroupId(1), GroupId::CATALOG].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = indexed(Cluster::with_sites(), 40);
        forgetting(&mut cluster, forgetful, |cluster| {
            refine(cluster, by_bin()).unwrap();
            if has_moved {
                give(cluster, rawdoc! { "site": 1, "bin": 30 }, "g2");
            }
        });
        cluster.pass(3000);
        assert_eq!(cluster.counts(), [0; 40]);
        give(&mut cluster, rawdoc! { "site": 1, "bin": 10 }, "g0");
        assert_eq!(write(&mut cluster, add_one(rawdoc! { "site": 1 }, true)).unwrap().modified, 40);
        assert_eq!((key_of(&mut cluster), cluster.counts()), (by_bin(), vec![1; 40]));
    }
}

#[test]
fn no_range_leaves_a_vouched_group_while_it_has_an_array_in_the_refined_key() {
    let mut cluster = indexed(Cluster::with_sites(), 40);
    let set_bin = |cluster: &mut Cluster, bin: RawBson| {
        write(cluster, update(rawdoc! { "_id": 35 }, rawdoc! { "$set": { "bin": bin } }, false, false)).unwrap();
    };
    let errors = |cluster: &mut Cluster| {
        cluster.run(1, async |it| it.begin().await?.admin().validate(STOCK, false).await).unwrap().unwrap().errors
    };
    set_bin(&mut cluster, bson::rawbson!([35]));
    forgetting(&mut cluster, GroupId(1), |cluster| {
        set_bin(cluster, 35.into());
        refine(cluster, by_bin()).unwrap();
    });
    cluster.pass(3000);

    let range = RangeChoice::Bounds { min: bytes(rawdoc! { "site": 1, "bin": 30 }), max: None };
    let moved = cluster.run(1, async move |it| it.begin().await?.ddl().move_range(STOCK, range, "g2").await);
    assert_eq!(moved.unwrap_err().cause.code, Code::InvalidOptions);
    assert_eq!(ids(&mut cluster, 1, rawdoc! { "site": 1, "bin": 35 }), [35]);
    assert_eq!(errors(&mut cluster), ["documents with an array in their shard key: 1"]);
    let time = hold(&mut cluster);
    assert_eq!(backed_up(&mut cluster, time).unwrap(), 40, "a backup must be given it too");

    set_bin(&mut cluster, 35.into());
    cluster.pass(3000);
    give(&mut cluster, rawdoc! { "site": 1, "bin": 30 }, "g2");
    assert_eq!(ids(&mut cluster, 1, rawdoc! { "site": 1, "bin": 35 }), [35]);
    assert_eq!((errors(&mut cluster), cluster.counts()), (vec![], vec![0; 40]));
}
