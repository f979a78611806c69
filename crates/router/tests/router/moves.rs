//! What a move costs those who have no part in it.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{GroupId, Request, Transfer, request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;

fn move_site(cluster: &mut Cluster, site: i32, to: &'static str) {
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
    cluster.run(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, to).await).unwrap();
    cluster.pass(100);
}

fn requests_to(cluster: &Cluster, group: GroupId) -> Vec<&Request> {
    cluster.requests.iter().filter(|(to, _)| *to == group).map(|(_, request)| request).collect()
}

#[test]
fn a_third_group_serves_routes_from_either_side_of_a_handover() {
    let mut cluster = Cluster::with_stock();
    assert_eq!(cluster.counts(), [0, 0, 0]);
    cluster.requests.clear();
    move_site(&mut cluster, 0, "g1");
    // Only the first router has the new route.
    for router in [0, 2] {
        cluster.run(router, async |client| client.write(add(2, 1)).await).unwrap();
    }
    let requests = requests_to(&cluster, G2);
    assert!(matches!(requests[..], [Request::Write(_), Request::Write(_)]), "{requests:?}");

    cluster.run(2, async |client| client.write(add(0, 5)).await).unwrap();
    assert_eq!(cluster.counts(), [5, 0, 2]);
}

#[test]
fn a_stale_router_takes_a_document_from_a_third_group_into_a_range_that_has_moved() {
    for multi in [false, true] {
        let mut cluster = Cluster::with_stock();
        assert_eq!(cluster.counts(), [0, 0, 0]);
        move_site(&mut cluster, 0, "g1");
        let change = update(rawdoc! { "site": 2 }, rawdoc! { "$set": { "site": 0 } }, false, multi);
        assert_eq!(cluster.run(2, async |client| client.write(change).await).unwrap().modified, 1);
    }
}

#[test]
fn moves_that_run_together_copy_other_collections_sessions_once() {
    const SESSIONS: u32 = 600;
    let mut cluster = Cluster::with_stock();
    let names: Vec<_> = (0..8).map(|number| format!("small.c{number}")).collect();
    let start_move = |cluster: &mut Cluster, name: String, to: &'static str| {
        cluster.start(0, async move |client| {
            client.begin().await?.ddl().move_range(&name, RangeChoice::Everything, to).await
        })
    };
    for name in names.clone() {
        let created = name.clone();
        cluster.run(0, async move |client| client.begin().await?.ddl().create_collection(&created).await).unwrap();
        let moving = start_move(&mut cluster, name, "g0");
        cluster.finish(moving).unwrap();
    }
    // The new primary does not know what its predecessor sent.
    cluster.elect(G0);
    for session in 0..SESSIONS {
        cluster.run(0, async move |client| client.retryable(id(session)).write(add(0, 1)).await).unwrap();
    }

    cluster.requests.clear();
    let moving: Vec<_> = names.into_iter().map(|name| start_move(&mut cluster, name, "g1")).collect();
    moving.into_iter().for_each(|moving| cluster.finish(moving).unwrap());
    let sessions = requests_to(&cluster, G1).into_iter().map(|request| match request {
        Request::Transfer(transfer) => match &**transfer {
            Transfer::Import(request::Import { migration_batch, .. }) => migration_batch.sessions.len() as u32,
            _ => 0,
        },
        _ => 0,
    });
    let sessions: u32 = sessions.sum();
    assert!((SESSIONS..2 * SESSIONS).contains(&sessions), "{sessions}");
}

#[test]
fn a_cursor_outlives_hundreds_of_moves() {
    let mut cluster = Cluster::with_sites();
    let documents = (0..600).map(|id| insert(rawdoc! { "_id": id, "site": id % 3 })).collect();
    cluster.run(0, async |client| client.write_all(documents, false).await).unwrap();
    let batching = Batching { size: Some(1), ..Batching::default() };
    let mut batch = cluster
        .run(2, async move |client| client.begin().await?.find(STOCK, find(rawdoc! {}), batching).await)
        .unwrap();
    for number in 0..301 {
        move_site(&mut cluster, 0, ["g1", "g0"][number % 2]);
    }
    let mut ids = numbers(&batch.documents, "_id");
    while let Some(cursor) = batch.cursor {
        batch = cluster.run(2, async move |client| client.begin().await?.get_more(STOCK, cursor, None).await).unwrap();
        ids.extend(numbers(&batch.documents, "_id"));
    }
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(0..600));
}

/// The rename calls the move off, and needs several round trips before the move may begin again.
#[test]
fn a_move_that_is_called_off_lets_the_change_through() {
    let mut cluster = Cluster::with_stock();
    let crates = (10..6000).map(|n| insert(rawdoc! { "_id": n, "site": 1, "count": 0 })).collect();
    cluster.run(0, async |client| client.write_all(crates, false).await).unwrap();
    let moving = cluster.start(0, async |client| {
        let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1 }));
        client.begin().await?.ddl().move_range(STOCK, range, "g2").await
    });
    cluster.pass(10);
    let renaming = cluster
        .start(1, async |client| client.begin().await?.ddl().rename_collection(STOCK, "freight.other", true).await);
    // Its router is the slower.
    for step in 0..5000 {
        cluster.paused = (step % 3 > 0).then_some(1);
        cluster.pass(1);
    }
    cluster.paused = None;
    cluster.finish(renaming).unwrap();
    assert_eq!(cluster.finish(moving).unwrap_err().cause.code, Code::NamespaceNotFound);
}
