//! A drain ends whatever happens beside it, since no part of it begins again from nothing.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::{IndexChoice, Modification};
use waybill_document::Code;
use waybill_protocol::{GroupId, Request, Transfer, request};
use waybill_router::*;
use waybill_storage::Table;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

/// `STOCK` is unsharded and in g1, and has this many documents, each with a `site` and a `count` of 0.
fn with_stock_in_g1(documents: i32) -> Cluster {
    let balancer_period = Some(Duration::from_millis(100));
    let mut cluster = Cluster::configured(2, |config| Config { balancer_period, ..config });
    let documents = (0..documents).map(|id| insert(rawdoc! { "_id": id, "site": id, "count": 0 })).collect();
    cluster.run(0, async |client| client.write_all(documents, false).await).unwrap();
    let moving = start_move(&mut cluster, "g1");
    cluster.finish(moving).unwrap();
    cluster
}

fn start_move(cluster: &mut Cluster, to: &'static str) -> crate::cluster::Pending<Result<()>> {
    cluster
        .start(0, async move |client| client.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, to).await)
}

fn count_up(cluster: &mut Cluster, session: u32) {
    let change = update(rawdoc! { "_id": 0 }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    cluster.run(1, async move |client| client.retryable(id(session)).write(change).await).unwrap();
}

/// Calls `trouble` after each `period` milliseconds.
fn remove_g1(cluster: &mut Cluster, period: u64, mut trouble: impl FnMut(&mut Cluster)) {
    for _ in 0..100 {
        let removal = cluster.run(1, async |client| client.begin().await?.balancer().remove_group("g1").await).unwrap();
        if removal.state == RemovalState::Completed {
            return;
        }
        cluster.pass(period);
        trouble(cluster);
    }
    panic!("g1 is still there");
}

fn count_by(cluster: &mut Cluster, filter: RawDocumentBuf, index: &'static str) -> u64 {
    let mut query = query(filter);
    query.hint = Some(bytes(rawdoc! { "$hint": index }));
    cluster.run(1, async |client| client.begin().await?.count(STOCK, query, 0, None).await).unwrap()
}

async fn create_index(client: &Client, spec: RawDocumentBuf) -> Result<IndexesCreated> {
    client.begin().await?.ddl().create_indexes(STOCK, vec![bytes(spec)]).await
}

/// Each copy of the sessions takes longer than the time between faults: the move's, the claim replicas' and the ledger's.
fn drain_with_many_sessions(mut fault: impl FnMut(&mut Cluster)) {
    let (mut cluster, mut sessions) = (with_stock_in_g1(1), 8000);
    (0..sessions).for_each(|session| count_up(&mut cluster, session));
    cluster.lags.insert(G1, Duration::from_millis(100));
    remove_g1(&mut cluster, 2500, |cluster| {
        // It may be behind the pass, and this primary may never send it.
        count_up(cluster, sessions);
        sessions += 1;
        fault(cluster);
    });
    (0..sessions).for_each(|session| count_up(&mut cluster, session));
    assert_eq!(cluster.counts(), [sessions as i32]);
}

#[test]
fn a_drain_of_many_sessions_ends_though_its_primaries_keep_dying() {
    drain_with_many_sessions(|cluster| cluster.elect(G1));
}

#[test]
fn a_drain_of_many_sessions_ends_though_its_routers_keep_dying() {
    drain_with_many_sessions(|cluster| (0..3).for_each(|router| cluster.restart_router(router)));
}

#[test]
fn a_group_joins_beside_many_sessions_though_its_routers_keep_dying() {
    let mut cluster = with_stock_in_g1(1);
    let moving = start_move(&mut cluster, "g0");
    cluster.finish(moving).unwrap();
    (0..8000).for_each(|session| count_up(&mut cluster, session));
    cluster.start_group(G2);
    cluster.lags.insert(G0, Duration::from_millis(100));
    cluster.start(0, async |client| client.begin().await?.ddl().add_group("g2", vec!["g2".into()]).await);
    let has_joined = |_: &_| {
        cluster.pass(2500);
        (0..3).for_each(|router| cluster.restart_router(router));
        let groups = cluster.run(1, async |client| client.begin().await?.ddl().list_groups().await).unwrap();
        groups.iter().any(|group| group.id == G2 && !group.joining)
    };
    assert!((0..100).find(has_joined).is_some());
    assert_eq!(cluster.rows(G2, Table::Records, b"s"), 8001);
}

#[test]
fn a_session_that_changes_behind_the_pass_is_sent_by_the_next_primary() {
    let mut cluster = with_stock_in_g1(1);
    (1..1000).for_each(|session| count_up(&mut cluster, session));
    cluster.lose(|_, request| match request {
        Request::Transfer(it) if matches!(**it, Transfer::Import(request::Import { sequence: 3, .. })) => Lose::Request,
        _ => Lose::Nothing,
    });
    let moving = start_move(&mut cluster, "g0");
    cluster.pass(200);
    assert!(!moving.is_done());
    count_up(&mut cluster, 0);
    cluster.elect(G1);
    cluster.heal();
    cluster.finish(moving).unwrap();
    (0..1000).for_each(|session| count_up(&mut cluster, session));
    assert_eq!(cluster.counts(), [1000]);

    cluster.pass(125_000);
    assert_eq!([G0, G1].map(|group| cluster.rows(group, Table::Records, b"N")), [0, 0]);
}

#[test]
fn a_move_outlasts_any_number_of_elections() {
    let mut cluster = with_stock_in_g1(6000);
    cluster.lags.insert(G1, Duration::from_millis(100));
    cluster.requests.clear();
    let (moving, mut elections) = (start_move(&mut cluster, "g0"), 0);
    while !moving.is_done() {
        assert!(elections < 500, "it does not end");
        cluster.pass(1100);
        cluster.elect(G1);
        elections += 1;
    }
    cluster.finish(moving).unwrap();
    assert!(elections > 20, "{elections}");
    assert!(copied_to(&cluster, G0) < 6000 + 80 * elections);
}

fn copied_to(cluster: &Cluster, group: GroupId) -> usize {
    let documents = cluster.requests.iter().map(|request| match request {
        (to, Request::Transfer(transfer)) if *to == group => match &**transfer {
            Transfer::Import(request::Import { migration_batch, .. }) => migration_batch.documents.len(),
            _ => 0,
        },
        _ => 0,
    });
    documents.sum()
}

/// Two clients make the change again and again, each with its own number.
fn drain_beside(change: impl AsyncFn(&Client, usize) + Clone + 'static) -> Cluster {
    let (mut cluster, is_removed) = (with_stock_in_g1(3000), Rc::new(Cell::new(false)));
    // So a handover, which sends the last writes, takes longer than a change.
    cluster.lags.insert(G0, Duration::from_millis(20));
    cluster.requests.clear();
    let changing = [1, 2].map(|router| {
        let (change, should_stop) = (change.clone(), is_removed.clone());
        cluster.start(router, async move |client| {
            while !should_stop.get() {
                change(&client, router).await;
            }
        })
    });
    remove_g1(&mut cluster, 200, |_| ());
    is_removed.set(true);
    changing.into_iter().for_each(|changing| cluster.finish(changing));
    assert!(copied_to(&cluster, G0) < 3500, "the copy began again");
    assert_eq!(cluster.counts().len(), 3000);
    cluster
}

#[test]
fn a_drain_ends_beside_index_builds_that_never_pause() {
    drain_beside(async |client, number| {
        let name = format!("by{number}");
        create_index(client, rawdoc! { "key": { "site": 1, "count": number as i32 * 2 - 3 }, "name": name.as_str() })
            .await
            .unwrap();
        client.begin().await.unwrap().ddl().drop_indexes(STOCK, IndexChoice::Names(vec![name])).await.unwrap();
    });
}

#[test]
fn a_drain_ends_beside_builds_that_keep_failing() {
    drain_beside(async |client, _| {
        let spec = rawdoc! { "key": { "count": 1 }, "name": "count", "unique": true };
        assert!(create_index(client, spec).await.is_err());
    });
}

#[test]
fn a_drain_ends_beside_changes_of_validator_that_never_pause() {
    drain_beside(async |client, number| {
        if number == 2 {
            let write = update(rawdoc! { "_id": 0 }, rawdoc! { "$inc": { "seen": 1 } }, false, false);
            return drop(client.write(write).await.unwrap());
        }
        let options = bytes(rawdoc! { "validator": { "count": { "$lt": number as i32 } } });
        client
            .begin()
            .await
            .unwrap()
            .ddl()
            .modify_collection(STOCK, Modification { read_only: None, options, index: None })
            .await
            .unwrap();
    });
}

#[test]
fn an_index_that_is_built_during_a_move_covers_what_was_copied_before_it() {
    let mut cluster = with_stock_in_g1(3000);
    let set = |cluster: &mut Cluster, fields| {
        let change = update(rawdoc! { "_id": 0 }, rawdoc! { "$set": fields }, false, false);
        cluster.run(1, async |client| client.write(change).await).unwrap();
    };
    // Its copy is stale by the time of the build, which could not index it.
    set(&mut cluster, rawdoc! { "site": [1, 2], "count": [3, 4] });
    cluster.requests.clear();
    let moving = start_move(&mut cluster, "g0");
    cluster.pass_until(|cluster| copied_to(cluster, G0) > 1000);
    set(&mut cluster, rawdoc! { "site": 0, "count": 0 });
    let spec = rawdoc! { "key": { "site": 1, "count": 1 }, "name": "both", "unique": true };
    cluster.run(1, async |client| create_index(&client, spec).await).unwrap();
    cluster.finish(moving).unwrap();

    assert!(copied_to(&cluster, G0) < 3500, "the copy began again");
    assert_eq!(count_by(&mut cluster, rawdoc! { "site": { "$gte": 0 } }, "both"), 3000);
    let twin = insert(rawdoc! { "_id": -1, "site": 7, "count": 0 });
    assert_eq!(cluster.run(1, async |client| client.write(twin).await).unwrap_err().cause.code, Code::DuplicateKey);
}
