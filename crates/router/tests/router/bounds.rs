//! Nothing that a router or the catalog keeps grows without bound.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{
    Attempt, CommitRequest, GroupId, MemberId, NodeMessage, Request, RequestId, RouterId, Stall, Term, Timestamp,
    request,
};
use waybill_router::*;
use waybill_storage::Table;

use crate::client::*;
use crate::cluster::{Cluster, Lose, SESSION_TIMEOUT};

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
        cluster.run(0, async move |client| client.begin().await?.ddl().create_collection(&name).await).unwrap();
        if number % 500 == 0 {
            cluster.run(0, async |client| client.write(add(0, 1)).await).unwrap();
        }
    }
    assert!(cluster.worker(0).router().stats().cached_routes < 2200);
    // The one in use has stayed, and so needs no catalog.
    cluster.lose_primary(GroupId::CATALOG);
    cluster.run(0, async |client| client.write(add(0, 1)).await).unwrap();
}

fn drop_stock(cluster: &mut Cluster, router: usize) {
    cluster.run(router, async |client| client.begin().await?.ddl().drop_collection(STOCK).await).unwrap().unwrap();
}

fn pass_until_forgotten(cluster: &mut Cluster) {
    cluster.pass((SESSION_TIMEOUT * 4).as_millis() as u64);
}

fn send_as_of(cluster: &mut Cluster, router: usize, client_time: Timestamp, write: WriteOp) -> Result<Applied> {
    cluster.run(router, async move |client| {
        let mut client = client.retryable(id(7));
        client.context.client_time = client_time;
        client.write(write).await
    })
}

#[test]
fn dropped_collections_leave_nothing_in_the_end() {
    let mut cluster = Cluster::new(1);
    for number in 0..200 {
        let (name, renamed) = (format!("scratch.c{number}"), format!("scratch.d{number}"));
        cluster.run(0, async move |client| {
            let mut operation = client.begin().await.unwrap();
            operation.write(&name, vec![insert(rawdoc! { "_id": 1 })], true).await.unwrap();
            operation.ddl().rename_collection(&name, &renamed, false).await.unwrap();
            operation.ddl().drop_collection(&renamed).await.unwrap().unwrap();
        });
    }
    assert_eq!(cluster.rows(G0, Table::Records, b"c"), 0);
    assert_eq!(cluster.rows(G0, Table::Records, b"b"), 2);
    let entries = |cluster: &Cluster| cluster.rows(GroupId::CATALOG, Table::Documents, &[0, 0, 0, 2]);
    assert!(entries(&cluster) >= 400);
    pass_until_forgotten(&mut cluster);
    // Their old versions go with the rest of history.
    cluster.pass(310_000);
    assert_eq!(entries(&cluster), 0);
    assert_eq!(cluster.rows(G0, Table::Records, b"b"), 1);
}

#[test]
fn a_group_that_gave_a_collection_away_learns_of_its_drop_and_keeps_the_others() {
    let mut cluster = Cluster::with_stock();
    cluster.run(0, async |client| {
        let mut operation = client.begin().await.unwrap();
        operation.write("scratch.roving", vec![insert(rawdoc! { "_id": 1 })], true).await.unwrap();
        for group in ["g0", "g1", "g2"] {
            operation.ddl().move_range("scratch.roving", RangeChoice::Everything, group).await.unwrap();
        }
        operation.ddl().drop_collection("scratch.roving").await.unwrap().unwrap();
    });
    let (counts, definitions) = (cluster.counts(), |cluster: &Cluster| cluster.rows(G0, Table::Records, b"c"));
    let before = definitions(&cluster);
    pass_until_forgotten(&mut cluster);
    cluster.elect(G0);
    assert_eq!((definitions(&cluster), cluster.counts()), (before - 1, counts));
}

#[test]
fn a_forgotten_collection_takes_no_late_copy_no_stale_route_and_no_old_read() {
    let mut cluster = Cluster::with_stock();
    let (sent_at, write) = (cluster.worker(0).cluster_time(), insert(rawdoc! { "_id": 9, "site": 1, "count": 1 }));
    send_as_of(&mut cluster, 0, sent_at, write.clone()).unwrap();
    drop_stock(&mut cluster, 0);
    pass_until_forgotten(&mut cluster);
    [G0, G1, G2].into_iter().for_each(|group| cluster.elect(group));

    let old_read = cluster.run(0, async move |client| {
        client.in_mode(id(8).session, Mode::Snapshot { at: Some(sent_at) }).find(find(rawdoc! {})).await
    });
    assert_eq!(old_read.unwrap_err().cause.code, Code::SnapshotUnavailable);
    // The other two routers still have the old route. By that the copy reaches the group that ran it; by a new one,
    // it is stopped by its age.
    assert_eq!(send_as_of(&mut cluster, 1, sent_at, write.clone()).unwrap_err().cause.code, Code::TransactionTooOld);
    assert!(cluster.counts().is_empty());
    assert_eq!(send_as_of(&mut cluster, 0, sent_at, write).unwrap_err().cause.code, Code::HostUnreachable);
    let new = insert(rawdoc! { "_id": 1, "site": 2, "count": 5 });
    cluster.run(1, async |client| client.write(new).await).unwrap();
    assert_eq!(cluster.counts(), [5]);
}

#[test]
fn a_creation_that_was_held_up_for_hours_starts_above_what_was_forgotten_meanwhile() {
    // Each of the writes to the catalog in turn is delivered only after the name has had a whole other life.
    for held_up in 0..4 {
        let mut cluster = Cluster::new(1);
        cluster.pass(1000);
        let (mut writes, mut held) = (0, None);
        cluster.lose(move |group, request| match request {
            Request::Write(write) if group == GroupId::CATALOG => {
                let waybill_protocol::WriteScope::Alone { id, .. } = write.scope else { return Lose::Nothing };
                writes += 1;
                if writes > held_up && *held.get_or_insert(id) == id { Lose::Request } else { Lose::Nothing }
            }
            _ => Lose::Nothing,
        });
        let slow = cluster.start(1, async |client| client.begin().await?.ddl().create_collection(STOCK).await);
        cluster.pass(100);
        let (sent_at, write) = (cluster.worker(0).cluster_time(), insert(rawdoc! { "_id": 9, "count": 1 }));
        send_as_of(&mut cluster, 0, sent_at, write.clone()).unwrap();
        assert_eq!(cluster.counts(), [1]);
        drop_stock(&mut cluster, 0);
        pass_until_forgotten(&mut cluster);
        assert!(!slow.is_done());

        cluster.heal();
        cluster.finish(slow).unwrap();
        assert_eq!(send_as_of(&mut cluster, 1, sent_at, write).unwrap_err().cause.code, Code::HostUnreachable);
        assert!(cluster.counts().is_empty());
    }
}

#[test]
fn a_new_group_is_given_every_fence_however_many() {
    let mut cluster = Cluster::new(1);
    for session in 0..1500 {
        assert_eq!(cluster.status(0, id(session)), Status::Aborted);
    }
    cluster.add_group(1);
    assert_eq!(cluster.rows(G1, Table::Records, b"s"), 1500);
}

#[test]
fn a_new_group_refuses_just_those_of_a_sessions_numbers_that_were_fenced() {
    let mut cluster = Cluster::new(1);
    let numbered = |number| waybill_protocol::TransactionId { number, ..id(1) };
    let asked: Vec<_> = (1..200).step_by(2).map(numbered).collect();
    asked.iter().for_each(|&id| assert_eq!(cluster.status(0, id), Status::Aborted));

    cluster.requests.clear();
    cluster.add_group(1);
    let refused = cluster.requests.iter().filter_map(|(_, request)| match request {
        Request::Commit(CommitRequest::Poll(request::Poll { id, .. })) => Some(*id),
        _ => None,
    });
    let mut refused: Vec<_> = refused.collect();
    refused.sort_by_key(|id| id.number);
    assert_eq!(refused, asked);
}

#[test]
fn a_view_is_not_forgotten_with_the_dropped_collections() {
    let mut cluster = Cluster::new(1);
    let view = waybill_catalog::View::new("stock", Vec::new());
    cluster
        .run(0, async |client| {
            client.begin().await?.ddl().define_view("freight.all", view, waybill_router::ViewChange::Create).await
        })
        .unwrap();
    pass_until_forgotten(&mut cluster);
    assert_eq!(
        cluster.run(1, async |client| client.begin().await?.ddl().list_contents(None).await).unwrap().views.len(),
        1
    );
}

#[test]
fn a_move_takes_steps_in_proportion_to_its_range_even_by_a_hashed_id() {
    let mut cluster = Cluster::new(2);
    cluster.run(0, async |client| {
        let mut operation = client.begin().await.unwrap();
        operation.ddl().shard_collection(STOCK, bytes(rawdoc! { "_id": "hashed" }), false).await.unwrap();
        let documents = (0..8000).map(|id| insert(rawdoc! { "_id": id, "count": 1 }));
        client.write_all(documents.collect(), false).await.unwrap();
    });
    // A hundredth of one group's keys, or some 40 documents. Its other 4,000 would take a hundred steps to pass.
    let bound = |hash: i64| bytes(rawdoc! { "_id": hash });
    let range = RangeChoice::Bounds { min: bound(i64::MIN / 100), max: Some(bound(0)) };
    cluster.requests.clear();
    cluster
        .run(0, async |client| {
            let mut operation = client.begin().await?;
            operation.ddl().move_range(STOCK, range, "g1").await?;
            operation.ddl().wait_for_orphans(STOCK).await
        })
        .unwrap();
    let steps = cluster
        .requests
        .iter()
        .filter(|(_, request)| matches!(request, Request::Transfer(_) | Request::Records(_)))
        .count();
    assert!((5..60).contains(&steps), "{steps} steps");
    assert_eq!(cluster.counts().len(), 8000);
}

const NODE: NodeId = NodeId { group: GroupId(0), member: MemberId(1) };

fn stranger(serial: u64) -> Attempt {
    Attempt { router: RouterId(0), serial }
}

#[test]
fn an_attempt_that_a_group_keeps_asking_about_is_released_by_one_request() {
    let mut cluster = Cluster::with_stock();
    let worker = cluster.worker(0);
    for _ in 0..10 {
        worker.handle_message(worker.now(), NODE, NodeMessage::StillOpen(vec![(id(0), stranger(0)); 10]));
    }
    cluster.pass(10);
    let is_release = |request: &Request| matches!(request, Request::Commit(CommitRequest::Release(request::Release { attempt, .. })) if *attempt == stranger(0));
    assert_eq!(cluster.requests.iter().filter(|(_, request)| is_release(request)).count(), 1);
}

/// A search of every request for each message would take minutes. This takes a fraction of a second.
#[test]
#[allow(clippy::disallowed_methods, reason = "this is no core")]
fn a_message_costs_no_more_for_the_requests_that_it_is_not_about() {
    const REQUESTS: u64 = 100_000;
    let cluster = Cluster::with_stock();
    let (worker, now) = (cluster.worker(0), cluster.worker(0).now());
    worker.handle_message(now, NODE, NodeMessage::StillOpen((0..REQUESTS).map(|n| (id(0), stranger(n))).collect()));
    worker.run(now);

    let identity = cluster.identity(GroupId(1));
    let (began, other) = (std::time::Instant::now(), NodeId { group: GroupId(1), ..NODE });
    for n in 0..REQUESTS {
        let (term, primary) = (Term(n + 2), Some(other.member));
        let wound = NodeMessage::Wounded { id: id(0), attempt: stranger(n), stall: Stall::Waiting };
        worker.handle_message(now, NODE, wound);
        worker.handle_message(
            now,
            other,
            NodeMessage::Leadership { term, primary, clock: now.wall, wall: now.wall, identity },
        );
        if n % 100 == 0 {
            worker.handle_message(now, NODE, NodeMessage::Suspect { id: RequestId(n), term });
        }
        assert!(began.elapsed().as_secs() < 30, "only {n} rounds were done");
    }
}
