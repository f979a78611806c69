//! Nothing that a router or the catalog keeps grows without bound.

use bson::rawdoc;
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;

#[test]
fn a_crowd_of_idle_sessions_is_forgotten_early_and_keeps_its_outcomes() {
    let mut cluster = Cluster::with_stock();
    let token = cluster.write_in(0, id(0), vec![add(0, 1), add(1, 1)]).unwrap();
    cluster.commit(0, id(0), Some(token.clone())).unwrap();
    cluster.pass(65_000);
    assert_eq!(cluster.worker(0).router().stats().sessions, 1);

    for session in 1..=150 {
        let token = cluster.write_in(0, id(session), vec![add(2, 1)]).unwrap();
        cluster.commit(0, id(session), Some(token)).unwrap();
    }
    cluster.pass(65_000);
    assert!(cluster.worker(0).router().stats().sessions <= 100);
    assert!(cluster.is_quiet());
    assert_eq!(cluster.status(0, id(0)), Status::Committed);
    cluster.commit(0, id(0), Some(token)).unwrap();
    assert!(cluster.write_in(0, id(0), vec![add(0, 1)]).is_err());
    assert_eq!(cluster.counts(), [1, 1, 150]);
}

#[test]
fn an_abandoned_cursor_is_closed() {
    let mut cluster = Cluster::with_stock();
    cluster.run(0, async |client| {
        let batching = Batching { size: Some(1), ..Batching::default() };
        let mut operation = client.begin().await.unwrap();
        operation.find(STOCK, find(rawdoc! {}), batching).await.unwrap().cursor.unwrap();
        operation.succeed();
    });
    let limit = cluster.worker(0).router().config().cursor_idle_limit.as_millis() as u64;
    cluster.pass(limit - 2000);
    assert_eq!(cluster.worker(0).router().stats().open_cursors, 1);
    cluster.pass(4000);
    assert_eq!(cluster.worker(0).router().stats().open_cursors, 0);
}

#[test]
fn routes_of_collections_that_are_no_longer_used_are_let_go() {
    let mut cluster = Cluster::with_stock();
    for number in 0..3500 {
        let name = format!("scratch.c{number}");
        cluster.run(0, async move |client| client.begin().await?.create_collection(&name).await).unwrap();
        if number % 500 == 0 {
            cluster.run(0, async |client| client.write(add(0, 1)).await).unwrap();
        }
    }
    assert!(cluster.worker(0).router().stats().cached_routes < 2200);
    // The one in use has stayed, and so needs no catalog.
    cluster.lose_primary(waybill_protocol::GroupId::CATALOG);
    cluster.run(0, async |client| client.write(add(0, 1)).await).unwrap();
}
