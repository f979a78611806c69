use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{CommitRequest, GroupId, Request, TransactionId};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};

fn transfer() -> Vec<WriteOp> {
    vec![add(0, -1), add(1, 1)]
}

fn read_in(cluster: &mut Cluster, id: TransactionId, site: i32) -> Vec<i32> {
    let found =
        cluster.run(0, async move |client| client.in_transaction(id).find(find(rawdoc! { "site": site })).await);
    numbers(&found.unwrap(), "count")
}

#[track_caller]
fn assert_rerun<T: std::fmt::Debug>(result: Result<T>, code: Code) {
    let error = result.unwrap_err();
    assert_eq!((error.cause.code, error.advice), (code, Advice::RerunTransaction), "{error}");
}

#[test]
fn a_commit_is_answered_after_its_claim_and_two_rounds_and_may_be_repeated_anywhere() {
    let mut cluster = Cluster::with_stock();
    let token = cluster.write_in(0, id(1), transfer()).unwrap();
    assert_eq!(read_in(&mut cluster, id(1), 1), [1]);
    cluster.lose(|_, request| {
        if matches!(
            request,
            Request::Commit(CommitRequest::Claim(_))
                | Request::Commit(CommitRequest::Prepare(_))
                | Request::Commit(CommitRequest::Precommit(_))
        ) {
            Lose::Nothing
        } else {
            Lose::Request
        }
    });
    cluster.commit(0, id(1), None).unwrap();
    cluster.heal();
    for _ in 0..2 {
        for (router, token) in [(0, None), (1, Some(token.clone())), (2, None)] {
            cluster.commit(router, id(1), token).unwrap();
            assert_eq!(cluster.status(router, id(1)), Status::Committed);
        }
        cluster.pass_until(Cluster::is_quiet);
    }
    assert_eq!(cluster.counts(), [-1, 1, 0]);
}

#[test]
fn a_dead_routers_transactions_settle_by_their_votes() {
    for (point, committed) in [
        (HoldPoint::BeforePrepare, false),
        (HoldPoint::AfterFirstPrepare, false),
        (HoldPoint::AfterVotes, true),
        (HoldPoint::AfterFirstDecide, true),
    ] {
        let mut cluster = Cluster::with_stock();
        cluster.write_in(0, id(1), transfer()).unwrap();
        cluster.worker(0).router().hold(point, Some(STOCK.to_owned())).unwrap();
        cluster.start(0, async |client| client.worker.commit_transaction(id(1), None, None).await);
        cluster.pass_until(|cluster| cluster.worker(0).router().parked(point) == 1);
        cluster.kill_router(0);
        cluster.elect(G0);
        cluster.pass_until(Cluster::is_quiet);
        assert_eq!(cluster.counts(), if committed { [-1, 1, 0] } else { [0; 3] });
        assert_eq!(cluster.status(1, id(1)), if committed { Status::Committed } else { Status::Aborted });
    }
}

#[test]
fn a_commit_outlives_its_client_and_a_late_vote_is_unknown_not_aborted() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), transfer()).unwrap();
    cluster.lose(|group, _| if group == G1 { Lose::Reply } else { Lose::Nothing });
    let limit = Some(Duration::from_millis(500));
    let late = cluster.run(0, async move |client| client.worker.commit_transaction(id(1), None, limit).await);
    assert_eq!(late.unwrap_err().advice, Advice::RepeatCommit);
    cluster.lose_primary(G1);
    assert_eq!(cluster.commit(0, id(1), None).unwrap_err().advice, Advice::RepeatCommit);
    assert_eq!(cluster.status(1, id(1)), Status::Pending);
    cluster.heal();
    cluster.elect(G1);
    let abort = cluster.run(0, async |client| client.worker.abort_transaction(id(1), None, None).await);
    assert_eq!(abort.unwrap_err().cause.code, Code::TransactionCommitted);
    assert_eq!(cluster.counts(), [-1, 1, 0]);
}

#[test]
fn a_commit_on_another_router_fences_the_transaction_whatever_its_token_shows() {
    for token_shows_write in [true, false] {
        let mut cluster = Cluster::with_stock();
        let early = cluster.run(0, async |client| client.in_transaction(id(1)).begin().await.unwrap().succeed());
        let late = cluster.write_in(0, id(1), transfer()).ok();
        assert_rerun(cluster.commit(1, id(1), if token_shows_write { late } else { early }), Code::NoSuchTransaction);
        assert_rerun(cluster.commit(0, id(1), None), Code::NoSuchTransaction);
        assert_eq!(cluster.counts(), [0; 3]);
    }
}

#[test]
fn a_first_statement_that_reached_two_routers_commits_only_as_its_client_saw_it() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(2, 7)]).unwrap();
    let token = cluster.write_in(1, id(1), transfer()).ok();
    assert_rerun(cluster.commit(0, id(1), token), Code::NoSuchTransaction);
    assert_eq!(cluster.counts(), [0; 3]);
}

#[test]
fn no_group_is_prepared_once_another_has_changed_primary() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), transfer()).unwrap();
    cluster.elect(G1);
    assert_rerun(cluster.commit(0, id(1), None), Code::NoSuchTransaction);
    assert!(!cluster.requests.iter().any(|(_, request)| matches!(request, Request::Commit(CommitRequest::Prepare(_)))));
    cluster.pass(2);
    assert!(cluster.is_quiet());
}

#[test]
fn an_aborted_id_cannot_commit_in_a_group_added_later() {
    let mut cluster = Cluster::new(1);
    assert_eq!(cluster.status(1, id(1)), Status::Aborted);
    cluster.add_group(1);
    cluster.run(0, async |client| {
        let mut operation = client.begin().await.unwrap();
        operation.ddl().shard_collection(STOCK, bytes(rawdoc! { "site": 1 }), false).await.unwrap();
        operation.ddl().move_range(STOCK, RangeChoice::Holding(bytes(rawdoc! { "site": 1 })), "g1").await.unwrap();
    });
    assert_rerun(cluster.write_in(0, id(1), vec![insert(rawdoc! { "site": 1 })]), Code::NoSuchTransaction);
}

#[test]
fn a_snapshot_advances_only_if_all_that_was_read_still_holds() {
    let absent = || update(rawdoc! { "site": 2, "count": 9 }, rawdoc! { "$set": { "seen": true } }, false, false);
    // The site that it reads, whether it also looks in vain for a count of 9, and what a rival then does to site 2.
    for (read, looks, rival, advances) in
        [(1, true, 0, true), (2, false, 1, false), (1, true, 9, false), (0, false, 0, false)]
    {
        let mut cluster = Cluster::with_stock();
        read_in(&mut cluster, id(1), read);
        if looks {
            cluster.write_in(0, id(1), vec![absent()]).unwrap();
        }
        cluster.write_in(1, id(2), vec![add(0, 10), add(2, rival)]).unwrap();
        cluster.commit(1, id(2), None).unwrap();
        let written = cluster.write_in(0, id(1), vec![add(0, 1)]);
        if advances {
            cluster.commit(0, id(1), written.ok()).unwrap();
        } else {
            assert_rerun(written, Code::WriteConflict);
        }
        assert_eq!(cluster.counts(), [10 + i32::from(advances), 0, rival]);
    }
}

#[test]
fn a_snapshot_that_found_no_collection_does_not_advance_to_one() {
    let mut cluster = Cluster::new(1);
    assert!(read_in(&mut cluster, id(1), 0).is_empty());
    cluster.run(1, async |client| client.write(insert(rawdoc! { "_id": 0, "site": 0 })).await).unwrap();
    assert_rerun(cluster.write_in(0, id(1), vec![insert(rawdoc! { "_id": 0, "site": 0 })]), Code::WriteConflict);
}

#[test]
fn a_stand_in_voter_has_no_locks_to_lose_and_does_not_stop_an_advance() {
    let mut cluster = Cluster::with_stock();
    // Every site but the one that is then written to, so that the search spans two groups.
    let nowhere =
        update(rawdoc! { "site": { "$lt": 2 }, "count": 9 }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    for session in 1..4 {
        cluster.write_in(0, id(session), vec![nowhere.clone()]).unwrap();
        cluster.run(1, async |client| client.write(add(2, 10)).await).unwrap();
        let token = cluster.write_in(0, id(session), vec![add(2, 1)]).unwrap();
        cluster.commit(0, id(session), Some(token)).unwrap();
    }
    assert_eq!(cluster.counts()[2], 33);
}

#[test]
fn of_two_transactions_deadlocked_across_groups_the_older_wins() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    cluster.write_in(1, id(2), vec![add(1, 10)]).unwrap();
    let younger = cluster.start(1, async |client| client.in_transaction(id(2)).write(add(0, 10)).await);
    cluster.write_in(0, id(1), vec![add(1, 1)]).unwrap();
    cluster.commit(0, id(1), None).unwrap();
    let result = cluster.finish(younger).and_then(|_| cluster.commit(1, id(2), None));
    assert_eq!(result.unwrap_err().advice, Advice::RerunTransaction);
    assert_eq!(cluster.counts(), [1, 1, 0]);
}

#[test]
fn a_wounded_transaction_leaves_the_queue_that_it_was_waiting_in() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(1, 1)]).unwrap();
    cluster.write_in(1, id(2), vec![add(0, 10)]).unwrap();
    let younger = cluster.start(1, async |client| client.in_transaction(id(2)).write(add(1, 10)).await);
    cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    cluster.pass(10);
    assert!(younger.is_done());
    assert_eq!(cluster.finish(younger).unwrap_err().advice, Advice::RerunTransaction);
}

#[test]
fn a_transaction_stranded_by_an_election_loses_its_locks_to_any_waiter() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    cluster.lose_primary(G1);
    let stranded = cluster.start(0, async |client| client.in_transaction(id(1)).write(add(1, 1)).await);
    cluster.write_in(1, id(2), vec![add(0, 10)]).unwrap();
    cluster.commit(1, id(2), None).unwrap();
    assert!(!stranded.is_done());
}

#[test]
fn every_way_of_abandoning_a_transaction_frees_its_locks_and_forbids_its_commit() {
    let ways: [fn(&mut Cluster); 6] = [
        |cluster| cluster.worker(0).end_sessions(&[id(1).session]),
        |cluster| cluster.pass(61_000),
        |cluster| drop(cluster.write_in(0, id(1), vec![insert(rawdoc! { "_id": 2, "site": 2 })]).unwrap_err()),
        |cluster| {
            let next = TransactionId { number: 2, ..id(1) };
            cluster.run(0, async move |client| client.retryable(next).write(add(2, 0)).await).unwrap();
        },
        |cluster| cluster.run(0, async |client| client.worker.abort_transaction(id(1), None, None).await).unwrap(),
        |cluster| {
            cluster.lose(|_, request| if matches!(request, Request::Write(_)) { Lose::Reply } else { Lose::Nothing });
            let statement = cluster.start(0, async |client| client.in_transaction(id(1)).write(add(2, 1)).await);
            cluster.pass(3);
            cluster.worker(0).cancel(statement.task);
        },
    ];
    for abandon in ways {
        let mut cluster = Cluster::with_stock();
        cluster.write_in(0, id(1), transfer()).unwrap();
        abandon(&mut cluster);
        cluster.pass(2);
        assert!(cluster.is_quiet());
        assert_rerun(cluster.commit(0, id(1), None), Code::NoSuchTransaction);
        assert_eq!(cluster.worker(0).router().stats().open_transactions, 0);
    }
}

#[test]
fn an_abort_on_another_router_without_a_token_frees_the_locks_of_that_transaction_alone() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), transfer()).unwrap();
    for (number, is_freed) in [(0, false), (1, true)] {
        let id = TransactionId { number, ..id(1) };
        cluster.run(1, async move |client| client.worker.abort_transaction(id, None, None).await).unwrap_err();
        cluster.pass(2);
        assert_eq!(cluster.is_quiet(), is_freed);
    }
    assert_rerun(cluster.commit(0, id(1), None), Code::NoSuchTransaction);
}

#[test]
fn a_first_statement_that_its_abort_overtook_takes_no_locks_through_any_router() {
    let mut cluster = Cluster::with_stock();
    cluster.run(0, async |client| client.worker.abort_transaction(id(1), None, None).await).unwrap_err();
    cluster.pass(2);
    cluster.run(0, async |client| client.in_transaction(id(1)).find(find(rawdoc! {})).await).unwrap_err();
    cluster.write_in(1, id(1), transfer()).unwrap_err();
    cluster.pass(2);
    assert!(cluster.is_quiet());
}

#[test]
fn parallel_first_statements_join_one_transaction() {
    let mut cluster = Cluster::with_stock();
    let start = |site| cluster.start(0, async move |client| client.in_transaction(id(1)).write(add(site, 1)).await);
    for statement in [0, 1, 2].map(start) {
        cluster.finish(statement).unwrap();
    }
    cluster.commit(0, id(1), None).unwrap();
    assert_eq!(cluster.counts(), [1; 3]);
}

#[test]
fn a_statement_whose_reply_was_lost_is_not_mistaken_for_the_one_planned_after_a_move() {
    let mut cluster = Cluster::with_sites();
    cluster.run(0, async |client| client.find(find(rawdoc! {})).await).unwrap();
    // The first router's clock is past the move, so that its transaction may plan again.
    let later = cluster.worker(0).now().wall.after(Duration::from_secs(60));
    assert!(!cluster.worker(0).try_observe(later, Some(&[0; 20])));
    assert!(cluster.worker(0).try_observe(later, Some(&cluster.worker(1).sign_time(later).unwrap())));
    cluster.lose(|group, request| match request {
        Request::Write(_) if group == G0 => Lose::Reply,
        Request::Write(_) if group == G1 => Lose::Request,
        _ => Lose::Nothing,
    });
    let writes = [1, 0].map(|site| insert(rawdoc! { "_id": site, "site": site, "count": 1 })).to_vec();
    let statement = cluster.start(0, async |client| client.in_transaction(id(1)).write_all(writes, true).await);
    cluster.pass(3);
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1 }));
    cluster.run(1, async |client| client.begin().await?.ddl().move_range(STOCK, range, "g0").await).unwrap();
    cluster.heal();
    cluster.finish(statement).unwrap();
    cluster.commit(0, id(1), None).unwrap();
    assert_eq!(cluster.counts(), [1, 1]);
}

#[test]
fn thousands_in_doubt_settle_together() {
    const TRANSACTIONS: u32 = 3000;
    let mut cluster = Cluster::with_stock();
    for router in 0..3 {
        cluster.worker(router).router().hold(HoldPoint::BeforeSettle, None).unwrap();
    }
    cluster.worker(0).router().hold(HoldPoint::AfterVotes, None).unwrap();
    for session in 0..TRANSACTIONS {
        cluster.start(0, async move |client| {
            let writes = [0, 1].map(|site| insert(rawdoc! { "site": site })).to_vec();
            client.in_transaction(id(session)).write_all(writes, true).await?;
            client.worker.commit_transaction(id(session), None, None).await
        });
    }
    cluster.pass_until(|cluster| cluster.worker(0).router().parked(HoldPoint::AfterVotes) == u64::from(TRANSACTIONS));
    cluster.kill_router(0);
    cluster.lose_primary(GroupId::CATALOG);
    (1..3).for_each(|router| cluster.worker(router).router().lift(HoldPoint::BeforeSettle));
    cluster.pass(10_000);
    assert!(cluster.is_quiet());
    let count = cluster.run(1, async |client| client.begin().await?.count(STOCK, query(rawdoc! {}), 0, None).await);
    assert_eq!(count, Ok(u64::from(TRANSACTIONS) * 2 + 3));
}

#[test]
fn once_a_read_is_known_to_lead_to_a_write_that_write_needs_no_round_trip() {
    let mut cluster = Cluster::with_stock();
    for session in 1..=20 {
        let by_id = || rawdoc! { "_id": 0, "site": 0 };
        let read = cluster.run(0, async move |client| client.in_transaction(id(session)).find(find(by_id())).await);
        let count = numbers(&read.unwrap(), "count")[0];
        if session > 16 {
            cluster.lose(|_, _| Lose::Request);
        }
        let recount = update(by_id(), rawdoc! { "$set": { "count": count + 1 } }, false, false);
        let token = cluster.write_in(0, id(session), vec![recount]).unwrap();
        cluster.heal();
        if session % 2 == 0 {
            assert_eq!(read_in(&mut cluster, id(session), 0), [count + 1]);
        }
        cluster.commit(0, id(session), Some(token)).unwrap();
    }
    assert_eq!(cluster.counts(), [20, 0, 0]);
}

/// Sessions 1 to 20 have each lost a conflict, in that order, and the first statements of their reruns have been sent.
fn with_reruns() -> (Cluster, Vec<Pending<()>>) {
    let mut cluster = Cluster::with_stock();
    lose_conflicts(&mut cluster, 1..=20, 0);
    let reads = Vec::from_iter((1..=20).map(|session| start_at_the_gate(&mut cluster, rerun(session))));
    cluster.pass(50);
    (cluster, reads)
}

fn lose_conflicts(cluster: &mut Cluster, sessions: std::ops::RangeInclusive<u32>, site: i32) {
    for session in sessions.clone() {
        read_in(cluster, id(session), site);
    }
    cluster.run(0, async move |client| client.write(add(site, 1)).await).unwrap();
    for session in sessions {
        assert_rerun(cluster.write_in(0, id(session), vec![add(site, 1)]), Code::WriteConflict);
    }
}

fn start_at_the_gate(cluster: &mut Cluster, id: TransactionId) -> Pending<()> {
    cluster.start(0, async move |client| {
        let filter = rawdoc! { "site": 1, "count": 0 };
        let mut operation = client.in_transaction(id).admitted(1, "find", filter.clone()).await.unwrap();
        operation.find(STOCK, find(filter), Batching::default()).await.unwrap();
        operation.succeed();
    })
}

fn rerun(session: u32) -> TransactionId {
    TransactionId { number: 2, ..id(session) }
}

#[test]
fn more_reruns_start_at_a_time_while_they_commit_and_fewer_once_they_do_not() {
    let (mut cluster, reads) = with_reruns();
    let begun = || reads.iter().filter(|read| read.is_done()).count();
    cluster.commit(0, rerun(1), None).unwrap();
    cluster.pass(50);
    assert_eq!(begun(), 6, "one takes its place, and another the new one");
    cluster.run(0, async move |client| client.worker.abort_transaction(rerun(2), None, None).await).unwrap();
    cluster.pass(50);
    assert_eq!(begun(), 7);
    cluster.run(0, async move |client| client.worker.abort_transaction(rerun(3), None, None).await).unwrap();
    cluster.pass(50);
    assert_eq!(begun(), 7, "the new place has been taken back");
}

#[test]
fn reruns_over_one_document_start_a_few_at_a_time_and_other_transactions_pass_them() {
    let (mut cluster, reads) = with_reruns();
    let begun = || reads.iter().filter(|read| read.is_done()).count();
    lose_conflicts(&mut cluster, 31..=31, 2);
    for other in [id(30), rerun(31)] {
        let read = start_at_the_gate(&mut cluster, other);
        cluster.finish(read);
    }
    assert!(begun() == 4 && reads[..4].iter().all(Pending::is_done));
    // They stay open and idle, so their places lapse.
    cluster.pass(500);
    assert_eq!(begun(), 8);
    cluster.pass(1500);
    assert_eq!(begun(), 20);
}

#[test]
fn no_rerun_waits_while_a_group_is_without_a_primary() {
    let (mut cluster, reads) = with_reruns();
    cluster.lose_primary(G2);
    cluster.drop_link(0, G2);
    cluster.pass(50);
    assert!(reads.iter().all(Pending::is_done));
}
