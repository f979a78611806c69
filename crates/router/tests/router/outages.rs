//! A primary that pauses must not hold up transactions that do not need its group. Times here are simulated.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::Code;
use waybill_protocol::{CommitRequest, GroupId, Request, SessionId, TransactionId};
use waybill_router::{Batching, RangeChoice, Status, WriteOp};

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};

fn set(site: i32) -> WriteOp {
    update(rawdoc! { "site": site, "_id": site }, rawdoc! { "$set": { "count": 100 } }, false, false)
}

/// Whether a new transaction, younger than all the others, can write that site's document in this time.
fn is_writable_within(cluster: &mut Cluster, site: i32, milliseconds: u64) -> bool {
    let write = cluster.start(1, async move |client| client.in_transaction(id(9)).write(set(site)).await);
    cluster.pass(milliseconds);
    write.is_done() && cluster.finish(write).is_ok()
}

#[test]
fn a_statement_to_a_silent_group_gives_up_its_locks_long_before_pings_fail() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    cluster.lose_primary(G1);
    cluster.start(0, async |client| client.in_transaction(id(1)).write(add(1, 1)).await);
    assert!(is_writable_within(&mut cluster, 0, 40));
}

#[test]
fn a_statement_that_waits_for_a_handover_gives_up_its_locks() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    cluster.begin_handover(G1);
    cluster.start(0, async |client| client.in_transaction(id(1)).write(add(1, 1)).await);
    assert!(is_writable_within(&mut cluster, 0, 40));
}

#[test]
fn no_group_is_prepared_while_another_is_silent() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, -1), add(1, 1)]).unwrap();
    cluster.lose_primary(G1);
    cluster.start(0, async |client| client.write(add(1, 0)).await);
    cluster.pass(30);
    let commit = cluster.start(0, async |client| client.worker.commit_transaction(id(1), None, None).await);
    assert!(is_writable_within(&mut cluster, 0, 40));
    cluster.elect(G1);
    assert!(cluster.finish(commit).is_err());
}

#[test]
fn a_group_wrongly_taken_for_silent_costs_a_commit_nothing() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, -1), add(1, 1)]).unwrap();
    cluster.lose(|group, request| match request {
        Request::Write(_) | Request::Commit(CommitRequest::Claim(_)) if group == G1 => Lose::Request,
        _ => Lose::Nothing,
    });
    cluster.unanswered = Some((0, G1));
    cluster.start(0, async |client| client.write(add(1, 0)).await);
    cluster.pass(30);
    cluster.commit(0, id(1), None).unwrap();
    assert!(cluster.requests.iter().any(|(_, request)| matches!(request, Request::Commit(CommitRequest::Refresh(_)))));
    assert_eq!(cluster.counts(), [-1, 1, 0]);
}

#[test]
fn a_transaction_behind_a_stuck_increment_gives_up_its_locks() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(2), vec![add(1, -1)]).unwrap();
    // A change since its snapshot is what makes it share.
    cluster.run(0, async |client| client.write(add(0, 5)).await).unwrap();
    cluster.write_in(0, id(2), vec![add(0, 1)]).unwrap();
    let shares = |cluster: &Cluster| cluster.statuses().map(|status| status.counters.shared_increments).sum::<u64>();
    assert_eq!(shares(&cluster), 1);
    cluster.lose_primary(G1);
    cluster.start(0, async |client| client.worker.commit_transaction(id(2), None, None).await);
    cluster.pass(150);

    cluster.write_in(0, id(3), vec![add(2, 1)]).unwrap();
    let behind = cluster.start(0, async |client| client.in_transaction(id(3)).write(set(0)).await);
    assert!(is_writable_within(&mut cluster, 2, 40));
    assert!(!behind.is_done());
}

#[test]
fn a_new_primary_gets_its_backlog_little_by_little_and_new_work_at_once() {
    let mut cluster = Cluster::with_stock();
    cluster.lose_primary(G1);
    let backlog: Vec<_> = (0..5000).map(|_| cluster.start(0, async |client| client.write(add(1, 1)).await)).collect();
    cluster.pass(1200);
    cluster.elect(G1);
    cluster.run(0, async |client| client.write(add(1, 1)).await).unwrap();
    assert!((1..200).contains(&backlog.iter().filter(|write| write.is_done()).count()));
    cluster.pass(2020);
    assert!(backlog.iter().all(|write| write.is_done()));
    assert_eq!(cluster.counts(), [0, 5001, 0]);
}

#[test]
fn an_increment_behind_a_stuck_one_commits_and_gives_up_its_other_documents() {
    let mut cluster = Cluster::with_stock();
    let invoice = || rawdoc! { "site": 0, "_id": 9 };
    cluster.write_in(0, id(2), vec![add(1, -1)]).unwrap();
    // A change since its snapshot is what makes it share.
    cluster.run(0, async |client| client.write(add(0, 5)).await).unwrap();
    cluster.write_in(0, id(2), vec![add(0, 1)]).unwrap();
    cluster.lose_primary(G1);
    cluster.start(0, async |client| client.worker.commit_transaction(id(2), None, None).await);
    cluster.pass(150);

    cluster.write_in(0, id(3), vec![add(2, 1), insert(invoice()), add(0, 1)]).unwrap();
    cluster.commit(0, id(3), None).unwrap();
    assert!(is_writable_within(&mut cluster, 2, 40));
    let paid = update(invoice(), rawdoc! { "$set": { "count": 1 } }, false, false);
    let paid = cluster.start(1, async |client| client.write(paid).await);
    cluster.pass(200);
    assert!(paid.is_done());
    cluster.elect(G1);
    cluster.run(1, async |client| client.worker.abort_transaction(id(9), None, None).await).unwrap();
    assert_eq!(cluster.counts(), [6, 0, 1, 1]);
}

fn sessions() -> impl Iterator<Item = TransactionId> {
    (1..=6).map(|last| TransactionId { session: SessionId(u128::to_be_bytes(last)), number: 1 })
}

/// For each group in turn, a cluster in which it has no primary, with that group and the other two's sites.
fn outages() -> impl Iterator<Item = (Cluster, GroupId, [i32; 2])> {
    [(G0, [1, 2]), (G1, [0, 2]), (G2, [0, 1])].into_iter().map(|(lost, sites)| {
        let mut cluster = Cluster::with_stock();
        cluster.lose_primary(lost);
        cluster.pass(2000);
        (cluster, lost, sites)
    })
}

#[test]
fn a_transaction_whose_write_matches_nothing_needs_no_other_group() {
    for (namespace, goes_on) in [(STOCK, false), (STOCK, true), ("freight.missing", false), ("freight.missing", true)] {
        for (mut cluster, _, [site, other]) in outages() {
            for id in sessions() {
                let query = query(rawdoc! { "site": site, "count": -1 });
                let token = cluster.run(0, async move |client| {
                    let mut operation = client.in_transaction(id).begin().await.unwrap();
                    let clear = WriteOp::Delete { query, multi: true, image: false };
                    operation.write(namespace, vec![clear], true).await.unwrap();
                    operation.succeed()
                });
                if goes_on {
                    cluster.write_in(0, id, vec![add(other, 1)]).unwrap();
                }
                cluster.commit(0, id, None).unwrap();
                // The first token must not name a group that did not vote.
                cluster.commit(1, id, token).unwrap();
                assert_eq!(cluster.status(2, id), Status::Committed);
            }
        }
    }
}

#[test]
fn a_retryable_write_needs_only_the_groups_that_its_filter_names() {
    for (mut cluster, lost, [site, other]) in outages() {
        let filters =
            [rawdoc! { "site": { "$in": [site, other] } }, rawdoc! { "site": { "$gte": site, "$lt": site + 1 } }];
        for (number, filter) in (1..).zip(filters) {
            for id in sessions().map(|id| TransactionId { number, ..id }) {
                for router in 0..2 {
                    let write = update(filter.clone(), rawdoc! { "$inc": { "count": 1 } }, false, false);
                    let applied = cluster.run(router, async move |client| client.retryable(id).write(write).await);
                    assert_eq!(applied.unwrap().modified, 1);
                }
            }
        }
        cluster.elect(lost);
        assert_eq!(cluster.counts().iter().sum::<i32>(), 12);
    }
}

/// Site 0's document, with the count of another site's, which a `$lookup` or a `$unionWith` fetches.
fn start_join(cluster: &mut Cluster, site: i32, by_union: bool) -> Pending<Vec<i32>> {
    let joining = match by_union {
        true => vec![
            rawdoc! { "$unionWith": { "coll": "stock", "pipeline": [{ "$match": { "site": site, "_id": site } }] } },
            rawdoc! { "$skip": 1 },
        ],
        false => vec![
            rawdoc! { "$set": { "other": site } },
            rawdoc! { "$lookup": { "from": "stock", "localField": "other", "foreignField": "site", "as": "joined" } },
            rawdoc! { "$replaceWith": { "$first": "$joined" } },
        ],
    };
    let stages: Vec<_> = [rawdoc! { "$match": { "site": 0 } }].into_iter().chain(joining).map(bytes).collect();
    cluster.start(0, async move |client| {
        let batch = client.begin().await.unwrap().aggregate(STOCK, &stages, None, Batching::default()).await;
        numbers(&batch.unwrap().documents, "count")
    })
}

#[test]
fn a_join_waits_only_for_the_groups_that_it_reads_in_and_is_fresh_in_those() {
    for by_union in [false, true] {
        let mut cluster = Cluster::with_stock();
        // The joining router hears of neither write.
        for (site, group) in [(1, G1), (2, G2)] {
            cluster.paused = Some(0);
            cluster.set_clock_ahead(group, Duration::from_secs(site as u64 * 100));
            cluster.run(1, async move |client| client.write(add(site, 7)).await).unwrap();
        }
        cluster.lose_primary(G2);
        cluster.paused = None;
        let (spared, stalled) = (start_join(&mut cluster, 1, by_union), start_join(&mut cluster, 2, by_union));
        cluster.pass(2000);
        assert!(spared.is_done() && !stalled.is_done());
        cluster.elect(G2);
        assert_eq!([cluster.finish(spared), cluster.finish(stalled)], [[7], [7]]);
    }
}

/// Joins each of 200 copies of the first of site 0's documents to the site that it names. That is too much to hold back.
fn start_large_join(cluster: &mut Cluster) -> Pending<waybill_router::Result<Vec<i32>>> {
    let stages = [
        rawdoc! { "$match": { "site": 0, "other": { "$exists": true } } },
        rawdoc! { "$limit": 1 },
        rawdoc! { "$lookup": { "from": "stock", "localField": "other", "foreignField": "site", "as": "joined" } },
        rawdoc! { "$set": { "copy": { "$range": [0, 200] }, "padding": "x".repeat(1000) } },
        rawdoc! { "$unwind": "$copy" },
        rawdoc! { "$set": { "count": { "$first": "$joined.count" } } },
    ]
    .map(bytes);
    cluster.start(0, async move |client| {
        let mut batch = client.begin().await?.aggregate(STOCK, &stages, None, Batching::default()).await?;
        let mut counts = numbers(&batch.documents, "count");
        while let Some(cursor) = batch.cursor {
            batch = client.begin().await?.get_more(STOCK, cursor, None).await?;
            counts.extend(numbers(&batch.documents, "count"));
        }
        Ok(counts)
    })
}

#[test]
fn and_so_does_one_whose_results_cannot_be_held_back() {
    for other in [1, 2] {
        let mut cluster = Cluster::with_stock();
        cluster.run(0, async move |it| it.write(insert(rawdoc! { "site": 0, "other": other })).await).unwrap();
        for (site, group) in [(1, G1), (2, G2)] {
            cluster.paused = Some(0);
            cluster.set_clock_ahead(group, Duration::from_secs(site as u64 * 100));
            cluster.run(1, async move |client| client.write(add(site, 7)).await).unwrap();
        }
        cluster.lose_primary(G2);
        cluster.paused = None;
        let join = start_large_join(&mut cluster);
        cluster.pass(2000);
        assert_eq!(join.is_done(), other == 1);
        cluster.elect(G2);
        assert_eq!(cluster.finish(join).unwrap(), [7; 200]);
    }
}

/// Which document passes the `$limit` depends on where G0 cuts its pages, and only the one in G1 leads to G2.
#[test]
fn a_join_that_began_without_a_group_reads_nothing_stale_there_if_its_order_changes() {
    let mut cluster = Cluster::with_stock();
    let fillers = (100..200).map(|id| rawdoc! { "_id": id, "site": 0 });
    let leads = [0, 1].map(|site| rawdoc! { "_id": 200, "site": site, "other": site + 1 });
    let inserts = fillers.chain(leads).map(insert).collect();
    cluster.run(0, async |client| client.write_all(inserts, true).await).unwrap();
    cluster.elect_with_turns_of(G0, 10_000);
    cluster.pass(100);
    cluster.paused = Some(0);
    cluster.set_clock_ahead(G2, Duration::from_secs(100));
    cluster.run(1, async |client| client.write(add(2, 7)).await).unwrap();
    cluster.kill_router(1);
    cluster.kill_router(2);
    cluster.lose_primary(G2);
    cluster.paused = None;
    let stages = [
        rawdoc! { "$match": { "site": 0, "_id": 0 } },
        rawdoc! { "$set": { "copy": { "$range": [0, 200] }, "padding": "x".repeat(1000) } },
        rawdoc! { "$unwind": "$copy" },
        rawdoc! { "$unionWith": { "coll": "stock", "pipeline": [
            { "$match": { "site": { "$in": [0, 1] }, "other": { "$exists": true } } },
            { "$limit": 1 },
            { "$lookup": { "from": "stock", "localField": "other", "foreignField": "site", "as": "joined" } },
        ] } },
    ]
    .map(bytes);
    let first =
        cluster.run(0, async move |it| it.begin().await?.aggregate(STOCK, &stages, None, Batching::default()).await);
    let cursor = first.unwrap().cursor.unwrap();
    cluster.elect(G2);
    cluster.elect_with_turns_of(G0, 2);
    let rest = cluster.run(0, async move |client| client.begin().await?.get_more(STOCK, cursor, None).await);
    assert_eq!(rest.err().map(|error| error.cause.code), Some(Code::QueryPlanKilled));
}

/// A transaction has committed, at a time that only G2 has reached, and G0 has not been told.
#[test]
fn a_join_waits_only_for_the_prepared_writes_that_it_reads_and_then_sees_them() {
    for by_union in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster
            .run(1, async |client| client.write(insert(rawdoc! { "_id": -1, "site": -1, "count": 0 })).await)
            .unwrap();
        cluster.paused = Some(0);
        cluster.write_in(1, id(1), vec![set(-1), set(2)]).unwrap();
        cluster.lose(|_, request| {
            if let Request::Commit(CommitRequest::Decide(_)) = request { Lose::Request } else { Lose::Nothing }
        });
        cluster.set_clock_ahead(G2, Duration::from_secs(20));
        cluster.commit(1, id(1), None).unwrap();
        cluster.kill_router(1);
        cluster.kill_router(2);
        cluster.lose_primary(G2);
        cluster.paused = None;
        let (spared, stalled) = (start_join(&mut cluster, 0, by_union), start_join(&mut cluster, -1, by_union));
        cluster.pass(1000);
        assert!(spared.is_done() && !stalled.is_done());
        cluster.heal();
        cluster.elect(G2);
        assert_eq!([cluster.finish(spared), cluster.finish(stalled)], [[0], [100]]);
    }
}

/// As above. The write that G0 holds prepared is to site -1.
#[test]
fn and_so_does_a_join_whose_results_cannot_be_held_back() {
    for (other, count) in [(1, 0), (-1, 100)] {
        let mut cluster = Cluster::with_stock();
        let inserts = [rawdoc! { "_id": -1, "site": -1, "count": 0 }, rawdoc! { "site": 0, "other": other }];
        cluster.run(1, async |client| client.write_all(inserts.map(insert).into(), true).await).unwrap();
        cluster.paused = Some(0);
        cluster.write_in(1, id(1), vec![set(-1), set(2)]).unwrap();
        let (withheld, decisions) = std::sync::mpsc::channel();
        cluster.lose(move |_, request| match request {
            Request::Commit(CommitRequest::Decide(_)) => {
                withheld.send(request.clone()).map_or(Lose::Nothing, |()| Lose::Request)
            }
            _ => Lose::Nothing,
        });
        cluster.set_clock_ahead(G2, Duration::from_secs(20));
        cluster.commit(1, id(1), None).unwrap();
        cluster.pass(2);
        cluster.kill_router(1);
        cluster.kill_router(2);
        cluster.lose_primary(G2);
        cluster.paused = None;
        let join = start_large_join(&mut cluster);
        cluster.pass(2000);
        assert_eq!(join.is_done(), other == 1);
        // G2 stays silent, so the join has only G0's word for how late the commit is.
        cluster.heal();
        cluster.deliver_again(G0, decisions.try_recv().unwrap());
        cluster.pass(2000);
        assert!(join.is_done());
        assert_eq!(cluster.finish(join).unwrap(), [count; 200]);
    }
}

/// The group that it reads is only prepared, and its next primary has not been told the commit's time.
#[test]
fn a_join_sees_a_commit_whose_time_was_foretold_to_an_earlier_primary() {
    for by_union in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster.paused = Some(0);
        cluster.write_in(1, id(1), vec![add(1, 7), add(2, 7)]).unwrap();
        let (withheld, decisions) = std::sync::mpsc::channel();
        cluster.lose(move |_, request| match request {
            Request::Commit(CommitRequest::Decide(_)) => {
                withheld.send(request.clone()).map_or(Lose::Nothing, |()| Lose::Request)
            }
            _ => Lose::Nothing,
        });
        cluster.set_clock_ahead(G2, Duration::from_secs(20));
        cluster.commit(1, id(1), None).unwrap();
        cluster.pass(2);
        cluster.kill_router(1);
        cluster.kill_router(2);
        cluster.lose_primary(G2);
        cluster.elect(G1);
        cluster.paused = None;
        let join = start_join(&mut cluster, 1, by_union);
        cluster.pass(2000);
        cluster.heal();
        cluster.deliver_again(G1, decisions.try_recv().unwrap());
        assert_eq!(cluster.finish(join), [7]);
    }
}

#[test]
fn a_join_sees_a_commit_in_the_group_that_has_neither_its_clock_nor_its_decision() {
    for (lead_ms, elects) in [(50, false), (50, true), (3_600_000, false), (3_600_000, true)] {
        let mut cluster = Cluster::with_stock();
        cluster.paused = Some(0);
        cluster.write_in(1, id(1), vec![add(1, 7), add(2, 7)]).unwrap();
        crate::precommitted::hold_up(&mut cluster, |_, it| matches!(it, Request::Commit(CommitRequest::Decide(_))));
        cluster.set_clock_ahead(G2, Duration::from_millis(lead_ms));
        cluster.commit(1, id(1), None).unwrap();
        elects.then(|| cluster.elect(G1));
        cluster.paused = None;
        let join = start_join(&mut cluster, 1, false);
        cluster.pass(30);
        cluster.heal();
        assert_eq!(cluster.finish(join), [7]);
    }
}

/// The group goes on answering everything else.
fn lose_probes_to(cluster: &mut Cluster, slow: GroupId) {
    cluster.lose(move |group, request| match request {
        Request::Read(read) if group == slow && read.time.is_fresh() => Lose::Request,
        _ => Lose::Nothing,
    });
}

#[test]
fn a_join_is_fresh_in_a_group_that_has_not_answered_its_probe() {
    for by_union in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster.paused = Some(0);
        cluster.set_clock_ahead(G1, Duration::from_secs(20));
        cluster.run(1, async |client| client.write(add(1, 7)).await).unwrap();
        cluster.kill_router(1);
        cluster.kill_router(2);
        lose_probes_to(&mut cluster, G1);
        cluster.paused = None;
        let join = start_join(&mut cluster, 1, by_union);
        cluster.pass(2000);
        assert!(!join.is_done());
        cluster.heal();
        assert_eq!(cluster.finish(join), [7]);
    }
}

/// Such a join may fail if it begins without a group, so it does that only for one that has no primary.
#[test]
fn a_join_that_cannot_be_held_back_waits_for_a_group_that_is_only_busy() {
    for fails in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster.run(0, async |it| it.write(insert(rawdoc! { "site": 0, "other": 1 })).await).unwrap();
        lose_probes_to(&mut cluster, G2);
        let join = start_large_join(&mut cluster);
        cluster.pass(3000);
        assert!(!join.is_done());
        if fails {
            cluster.lose_primary(G2)
        } else {
            cluster.heal()
        }
        assert_eq!(cluster.finish(join).unwrap(), [0; 200]);
    }
}

#[test]
fn a_join_that_searches_for_no_key_needs_no_more_groups() {
    let mut cluster = Cluster::with_stock();
    cluster.lose_primary(G2);
    let stages = [
        rawdoc! { "$match": { "site": 0 } },
        rawdoc! { "$set": { "copy": { "$range": [0, 200] }, "padding": "x".repeat(1000) } },
        rawdoc! { "$unwind": "$copy" },
        rawdoc! { "$unionWith": { "coll": "stock", "pipeline": [{ "$match": { "site": { "$in": [] } } }] } },
    ]
    .map(bytes);
    let join =
        cluster.start(0, async move |it| it.begin().await?.aggregate(STOCK, &stages, None, Batching::default()).await);
    cluster.pass(2000);
    assert!(join.is_done());
    cluster.finish(join).unwrap();
}

/// What it has let go of is written again by its session's next number, and then meets one more event.
#[test]
fn a_commit_that_has_gone_round_an_increment_is_whole_whatever_happens_next() {
    let invoice = || rawdoc! { "site": -1, "_id": 9 };
    let next = TransactionId { number: 2, ..id(3) };
    for (event, fails_over) in ["move", "index", "drop"].into_iter().flat_map(|event| [(event, false), (event, true)]) {
        let mut cluster = Cluster::with_stock();
        let middle = bytes(rawdoc! { "site": 0 });
        cluster.run(0, async |client| client.begin().await?.ddl().split(STOCK, middle).await).unwrap();
        cluster.write_in(0, id(2), vec![add(1, -1)]).unwrap();
        cluster.run(0, async |client| client.write(add(0, 5)).await).unwrap();
        cluster.write_in(0, id(2), vec![add(0, 1)]).unwrap();
        cluster.lose(|to, it| {
            if to == G1
                && matches!(it, Request::Commit(CommitRequest::Prepare(_)) | Request::Commit(CommitRequest::Poll(_)))
            {
                Lose::Request
            } else {
                Lose::Nothing
            }
        });
        let stuck = cluster.start(0, async |client| client.worker.commit_transaction(id(2), None, None).await);
        cluster.pass(150);
        cluster.write_in(0, id(3), vec![add(2, 1), insert(invoice()), add(0, 1)]).unwrap();
        cluster.commit(0, id(3), None).unwrap();
        cluster.pass(200);
        assert!(cluster.statuses().any(|status| status.counters.commits_around_increments == 1));
        cluster.write_in(0, next, vec![update(invoice(), rawdoc! { "$inc": { "count": 3 } }, false, false)]).unwrap();
        cluster.commit(0, next, None).unwrap();

        let change = cluster.start(1, async move |client| {
            let mut operation = client.begin().await?;
            match event {
                "move" => {
                    operation.ddl().move_range(STOCK, RangeChoice::Holding(bytes(rawdoc! { "site": -1 })), "g2").await
                }
                "index" => {
                    let spec = rawdoc! { "key": { "site": 1, "count": 1 }, "name": "counts", "unique": true };
                    operation.ddl().create_indexes(STOCK, vec![bytes(spec)]).await.map(drop)
                }
                _ => operation.ddl().drop_collection(STOCK).await.map(drop),
            }
        });
        cluster.pass(500);
        assert!(!stuck.is_done() && (event != "move" || change.is_done()));
        if fails_over {
            cluster.elect(G0);
        }
        assert_eq!([id(3), next].map(|id| cluster.status(2, id)), [Status::Committed; 2]);
        cluster.heal();
        let committed = i32::from(cluster.finish(stuck).is_ok());
        cluster.finish(change).unwrap();
        cluster.pass_until(Cluster::is_quiet);
        assert_eq!([id(3), next].map(|id| cluster.status(2, id)), [Status::Committed; 2]);
        let expected = if event == "drop" { Vec::new() } else { vec![6 + committed, -committed, 1, 3] };
        assert_eq!(cluster.counts(), expected, "{event}");
        if event == "index" {
            let found = find(rawdoc! { "site": 0, "count": 6 + committed });
            assert_eq!(cluster.run(2, async |client| client.find(found).await).unwrap().len(), 1);
        }
    }
}

/// A group that is joining has not been told yet which IDs were reported aborted.
#[test]
fn a_transaction_that_was_reported_aborted_finds_no_stand_in_voter_in_a_joining_group() {
    let mut cluster = Cluster::with_stock();
    for id in sessions() {
        cluster.run(0, async move |client| client.in_transaction(id).find(find(rawdoc! {})).await).unwrap();
        assert_eq!(cluster.status(1, id), Status::Aborted);
    }
    cluster.lose(|to, it| {
        if to == GroupId(3) && matches!(it, Request::Commit(CommitRequest::Poll(_))) {
            Lose::Request
        } else {
            Lose::Nothing
        }
    });
    cluster.start_group(GroupId(3));
    let adding = cluster.start(2, async |client| client.begin().await?.ddl().add_group("g3", vec!["g3".into()]).await);
    cluster.pass(500);
    for id in sessions() {
        cluster.run(0, async move |client| {
            let mut operation = client.in_transaction(id).begin().await.unwrap();
            let clear = WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false };
            operation.write("freight.missing", vec![clear], true).await.unwrap();
            operation.succeed()
        });
        assert!(cluster.commit(0, id, None).is_err());
    }
    assert!(!adding.is_done());
    cluster.heal();
    cluster.finish(adding).unwrap();
    assert!(sessions().all(|id| cluster.status(1, id) == Status::Aborted));
}

#[test]
fn a_commit_that_has_gone_round_an_increment_holds_up_no_tally_of_its_other_collections() {
    const INVOICES: &str = "billing.invoices";
    let mut cluster = Cluster::with_stock();
    cluster.run(0, async |client| client.begin().await?.ddl().create_collection(INVOICES).await).unwrap();
    cluster.run(0, async |client| client.begin().await?.ddl().move_unsharded("billing", "g0").await).unwrap();
    cluster.write_in(0, id(2), vec![add(1, -1)]).unwrap();
    cluster.run(0, async |client| client.write(add(0, 5)).await).unwrap();
    cluster.write_in(0, id(2), vec![add(0, 1)]).unwrap();
    cluster.lose_primary(G1);
    cluster.start(0, async |client| client.worker.commit_transaction(id(2), None, None).await);
    cluster.pass(150);

    cluster.write_in(0, id(3), vec![add(0, 1)]).unwrap();
    cluster.run(0, async |client| {
        let mut operation = client.in_transaction(id(3)).begin().await.unwrap();
        operation.write(INVOICES, vec![insert(rawdoc! { "_id": 9 })], true).await.unwrap();
        operation.succeed()
    });
    cluster.commit(0, id(3), None).unwrap();
    for fails_over in [false, true] {
        if fails_over {
            cluster.elect(G0);
        }
        let sizes = cluster.start(1, async |client| {
            let mut operation = client.begin().await.unwrap();
            let invoices = operation.ddl().describe_collection(INVOICES).await.unwrap().unwrap();
            operation.admin().tally(&invoices).await.unwrap()
        });
        cluster.pass(400);
        assert!(sizes.is_done() && cluster.statuses().any(|status| status.prepared == 2));
        assert_eq!(cluster.finish(sizes)[0].tally.documents, 1);
    }
}

fn nowhere() -> [RawDocumentBuf; 2] {
    [rawdoc! { "site": { "$in": [] } }, rawdoc! { "site": { "$gt": 2, "$lt": 1 } }]
}

#[test]
fn a_filter_that_can_match_no_key_needs_no_particular_group() {
    for (mut cluster, lost, [site, _]) in outages() {
        for (number, filter) in (1..).step_by(3).zip(nowhere()) {
            let union = rawdoc! { "$unionWith": { "coll": "stock", "pipeline": [{ "$match": filter.clone() }] } };
            let stages = [rawdoc! { "$match": { "site": site } }, union].map(bytes);
            let join =
                async move |it: Client| it.begin().await?.aggregate(STOCK, &stages, None, Batching::default()).await;
            assert_eq!(cluster.run(0, join).unwrap().documents.len(), 1);
            let write = |multi| update(filter.clone(), rawdoc! { "$inc": { "count": 1 } }, false, multi);
            let read = find(filter.clone());
            assert!(cluster.run(0, async |client| client.find(read).await).unwrap().is_empty());
            for write in [write(false), write(true)] {
                assert_eq!(cluster.run(0, async |client| client.write(write).await).unwrap().matched, 0);
            }
            for id in sessions().map(|id| TransactionId { number, ..id }) {
                let retried = write(false);
                assert_eq!(cluster.run(0, async move |it| it.retryable(id).write(retried).await).unwrap().matched, 0);
                for (number, multi) in [(number + 1, false), (number + 2, true)] {
                    let id = TransactionId { number, ..id };
                    cluster.write_in(0, id, vec![write(multi)]).unwrap();
                    cluster.commit(0, id, None).unwrap();
                }
            }
        }
        cluster.elect(lost);
        assert_eq!(cluster.counts(), [0, 0, 0]);
    }
}

#[test]
fn nor_does_an_insert_that_is_refused_for_its_shard_key_and_it_stays_refused() {
    for (mut cluster, lost, _) in outages() {
        let refusals = |cluster: &mut Cluster, router| -> Vec<_> {
            let attempt = |id| async move |it: Client| it.retryable(id).write(insert(rawdoc! { "site": [1, 2] })).await;
            sessions().map(|id| cluster.run(router, attempt(id)).unwrap_err().cause.code).collect()
        };
        let first = refusals(&mut cluster, 0);
        assert!(first.iter().all(|&code| code != Code::HostUnreachable), "{first:?}");
        cluster.elect(lost);
        assert_eq!(refusals(&mut cluster, 1), first);
        // An unsharded collection would take it.
        cluster.run(0, async |it| it.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
        cluster.run(0, async |it| it.begin().await?.ddl().create_collection(STOCK).await).unwrap();
        assert_eq!(refusals(&mut cluster, 2), first);
        assert!(cluster.counts().is_empty());
    }
}

/// Before the collection is sharded, an array can match a filter that no shard key can.
#[test]
fn a_write_that_can_match_no_key_keeps_its_answer_whichever_group_is_asked() {
    let both = || update(rawdoc! { "site": { "$gt": 2, "$lt": 1 } }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    let matches = |cluster: &mut Cluster, number| -> Vec<_> {
        let attempt = |id| async move |it: Client| it.retryable(TransactionId { number, ..id }).write(both()).await;
        sessions().map(|id| cluster.run(1, attempt(id)).unwrap().matched).collect()
    };
    let make_unsharded = |cluster: &mut Cluster| {
        cluster.run(0, async |it| it.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
        cluster.run(0, async |it| it.write(insert(rawdoc! { "site": [0, 3], "count": 0 })).await).unwrap();
    };
    for lost in [G0, G1, G2] {
        let mut cluster = Cluster::new(3);
        make_unsharded(&mut cluster);
        assert_eq!(matches(&mut cluster, 1), [1; 6]);
        let clear = WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false };
        cluster.run(0, async |it| it.write(clear).await).unwrap();
        let mut cluster = cluster.split_by_site();
        cluster.lose_primary(lost);
        assert_eq!(matches(&mut cluster, 1), [1; 6]);
        assert_eq!(matches(&mut cluster, 2), [0; 6]);
        cluster.elect(lost);
        make_unsharded(&mut cluster);
        assert_eq!(matches(&mut cluster, 2), [0; 6]);
        assert_eq!(cluster.counts(), [0]);
    }
}

#[test]
fn a_write_that_names_its_key_in_an_expression_needs_only_that_keys_group() {
    for (mut cluster, lost, [site, _]) in outages() {
        let is_site = rawdoc! { "$eq": ["$site", site] };
        let is_due = rawdoc! { "$lt": ["$count", { "$const": bson::DateTime::MAX }] };
        let filters = [rawdoc! { "$expr": is_site.clone() }, rawdoc! { "$expr": { "$and": [is_due, is_site] } }];
        let mut writes = 0;
        for (number, filter) in (1..).zip(filters) {
            for id in sessions().map(|id| TransactionId { number, ..id }) {
                for router in [0, 1] {
                    let write = update(filter.clone(), rawdoc! { "$inc": { "count": 1 } }, false, false);
                    let applied = cluster.run(router, async move |it| it.retryable(id).write(write).await);
                    assert_eq!(applied.unwrap().modified, 1);
                }
                writes += 1;
            }
        }
        cluster.elect(lost);
        assert_eq!(cluster.counts()[site as usize], writes);
    }
}

#[test]
fn a_write_whose_filter_is_malformed_needs_no_particular_group() {
    for (mut cluster, _, _) in outages() {
        for (id, upsert) in sessions().flat_map(|id| [(id, false), (TransactionId { number: 2, ..id }, true)]) {
            let write = update(rawdoc! { "site": { "$in": 1 } }, rawdoc! { "$inc": { "count": 1 } }, upsert, false);
            let refused = cluster.run(0, async move |it| it.retryable(id).write(write).await);
            assert_eq!(refused.unwrap_err().cause.code, Code::BadValue);
        }
    }
}
