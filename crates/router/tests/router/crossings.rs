//! Range moves, as they meet index builds, renames and changes of shard key.

use std::time::Duration;

use bson::rawdoc;
use waybill_protocol::{CommitRequest, GroupId, LedgerRequest, Request, Transfer, request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};

fn start_move(cluster: &mut Cluster, site: i32, to: &'static str) -> Pending<Result<()>> {
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
    cluster.start(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, to).await)
}

fn park_move(cluster: &mut Cluster, point: HoldPoint, site: i32, to: &'static str) -> Pending<Result<()>> {
    cluster.worker(0).router().hold(point, None).unwrap();
    let moving = start_move(cluster, site, to);
    cluster.pass_until(|cluster| cluster.worker(0).router().parked(point) == 1);
    moving
}

fn fill(cluster: &mut Cluster, site: i32, ids: std::ops::Range<i32>) {
    let documents = ids.map(|n| insert(rawdoc! { "_id": n, "site": site, "count": n })).collect();
    cluster.run(0, async |client| client.write_all(documents, false).await).unwrap();
}

fn send_to_site(id: i32, from: i32, to: i32) -> WriteOp {
    update(rawdoc! { "_id": id, "site": from }, rawdoc! { "$set": { "site": to } }, false, false)
}

#[test]
fn a_document_written_over_an_orphan_is_in_an_index_that_skipped_the_orphan() {
    let mut cluster = Cluster::with_stock();
    cluster
        .run(0, async |client| client.begin().await?.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await)
        .unwrap();
    fill(&mut cluster, 3, 10..1000);
    // Beside live traffic, a build overtakes a sweep.
    cluster.start(1, async |client| while client.write(add(2, 0)).await.is_ok() {});
    let moving = start_move(&mut cluster, 3, "g0");
    cluster.finish(moving).unwrap();
    let found = cluster.run(0, async |client| {
        client.begin().await?.ddl().create_indexes(STOCK, vec![bytes(rawdoc! { "key": { "count": 1 } })]).await?;
        assert!(
            client.begin().await?.balancer().shares().await?.iter().any(|share| !share.settled),
            "the sweep is over"
        );
        client.write(send_to_site(999, 3, 2)).await?;
        client.find(find(rawdoc! { "count": 999 })).await
    });
    assert_eq!(numbers(&found.unwrap(), "site"), [2]);
}

#[test]
fn a_change_of_shard_key_waits_for_a_move_that_has_copied_its_document_to_the_new_owner() {
    let mut cluster = Cluster::with_stock();
    let moving = park_move(&mut cluster, HoldPoint::MovePaused, 1, "g2");
    let one = cluster.start(1, async |client| client.retryable(id(1)).write(send_to_site(1, 1, 2)).await);
    cluster.pass(10_000);
    cluster.worker(0).router().lift(HoldPoint::MovePaused);
    assert_eq!(cluster.finish(one).unwrap().modified, 1);
    cluster.finish(moving).unwrap();
    let found = cluster.run(2, async |client| client.find(find(rawdoc! { "_id": 1 })).await);
    assert_eq!(numbers(&found.unwrap(), "site"), [2]);
}

/// Unless its router tells it, the donor calls the move carried until it has heard nothing for 15 s.
#[test]
fn a_move_that_an_outage_cut_short_is_soon_resumed() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_secs(1)));
    fill(&mut cluster, 0, 0..10);
    cluster.add_group(1);
    let lose_exports = |cluster: &mut Cluster, how: fn() -> Lose| {
        let has_lost = std::rc::Rc::new(std::cell::Cell::new(false));
        let noted = has_lost.clone();
        let is_first = |it: &Transfer| matches!(it, Transfer::Export(it) if it.step.migration_attempt.number == 0);
        cluster.lose(move |_, request| match request {
            Request::Transfer(it) if is_first(it) => {
                noted.set(true);
                how()
            }
            _ => Lose::Nothing,
        });
        cluster.pass_until(|_| has_lost.get());
    };
    cluster.start(1, async |client| client.begin().await?.balancer().remove_group("g0").await);
    // The donor goes on hearing from the router, whose patience runs out meanwhile.
    lose_exports(&mut cluster, || Lose::Reply);
    cluster.pass(31_000);
    lose_exports(&mut cluster, || Lose::ToOverload);
    let refused_at = cluster.instant();
    cluster.pass_until(|cluster| cluster.rows(G1, waybill_storage::Table::Documents, &[]) >= 10);
    let took = cluster.instant() - refused_at;
    assert!(took < Duration::from_secs(4), "it was resumed after {took:?}");
}

#[test]
fn a_rename_over_a_collection_that_is_being_moved_leaves_nothing_to_keep_the_recipient_from_being_removed() {
    const OTHER: &str = "freight.other";
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_secs(1)));
    cluster.run(0, async |client| client.begin().await?.ddl().create_collection(OTHER).await).unwrap();
    fill(&mut cluster, 0, 0..10);
    cluster.add_group(1);
    cluster.worker(0).router().hold(HoldPoint::MoveHandedOver, None).unwrap();
    let moving = cluster
        .start(0, async |client| client.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await);
    cluster.pass_until(|cluster| cluster.worker(0).router().parked(HoldPoint::MoveHandedOver) == 1);
    cluster.run(1, async |client| client.begin().await?.ddl().rename_collection(OTHER, STOCK, true).await).unwrap();
    cluster.worker(0).router().lift(HoldPoint::MoveHandedOver);
    cluster.finish(moving).ok();
    let mut state = RemovalState::Started;
    for _ in 0..30 {
        cluster.pass(1000);
        state = cluster.run(1, async |client| client.begin().await?.balancer().remove_group("g1").await).unwrap().state;
    }
    assert_eq!(state, RemovalState::Completed);
}

#[test]
fn a_move_does_not_take_one_document_that_is_changing_its_shard_key_for_two() {
    for leaves_the_recipient in [true, false] {
        let mut cluster = Cluster::with_stock();
        cluster.lose(move |group, request| match request {
            Request::Commit(CommitRequest::Decide(_)) if leaves_the_recipient && group == G2 => Lose::Request,
            Request::Transfer(it) if !leaves_the_recipient && matches!(**it, Transfer::Import(_)) => Lose::Request,
            _ => Lose::Nothing,
        });
        if leaves_the_recipient {
            cluster.run(1, async |client| client.write(send_to_site(2, 2, 1)).await).unwrap();
        }
        let moving = start_move(&mut cluster, 1, "g2");
        cluster.pass(200);
        if !leaves_the_recipient {
            cluster.run(1, async |client| client.write(send_to_site(1, 1, 2)).await).unwrap();
        }
        cluster.heal();
        cluster.elect(G2);
        cluster.finish(moving).unwrap();
        assert_eq!(cluster.counts(), [0; 3]);
    }
}

#[test]
fn a_group_whose_disks_are_full_can_be_removed_unswept() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_secs(1)));
    fill(&mut cluster, 0, 0..10);
    cluster.add_group(1);
    let ask = |cluster: &mut Cluster| {
        cluster.run(0, async |client| client.begin().await?.balancer().remove_group("g0").await)
    };
    cluster.set_disk_full(G0, true);
    ask(&mut cluster).unwrap();
    cluster.pass(60_000);
    assert_eq!(ask(&mut cluster).unwrap().state, RemovalState::Completed);
}

#[test]
fn the_clocks_of_groups_that_have_been_removed_date_nothing() {
    let mut cluster = Cluster::with_balancer(4, Some(Duration::from_secs(1)));
    for (group, name) in [(1, "g1"), (2, "g2"), (3, "g3")] {
        cluster.tell_date(GroupId(group), Duration::from_secs(3600));
        let remove = async move |client: Client| client.begin().await?.balancer().remove_group(name).await;
        while cluster.run(0, remove).unwrap().state != RemovalState::Completed {
            cluster.pass(1000);
        }
    }
    cluster.pass(1000);
    let [_, truth] = [G0, GroupId::CATALOG].map(|group| cluster.tell_date(group, Duration::ZERO));
    assert_eq!(cluster.worker(0).object_id()[..4], truth.seconds().to_be_bytes());
}

#[test]
fn a_removal_that_is_stuck_says_why_on_any_router() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_secs(1)));
    fill(&mut cluster, 0, 0..10);
    cluster.add_group(1);
    let ask = |cluster: &mut Cluster, router| {
        cluster.run(router, async |client| client.begin().await?.balancer().remove_group("g0").await).unwrap()
    };
    cluster.set_disk_full(G1, true);
    ask(&mut cluster, 0);
    cluster.pass(10_000);
    for router in 0..3 {
        let obstacle = ask(&mut cluster, router).obstacle.unwrap();
        assert!(obstacle.contains(STOCK) && obstacle.contains("to g1") && obstacle.contains("full"), "{obstacle}");
    }
    cluster.lose_primary(G1);
    assert!(ask(&mut cluster, 1).obstacle.unwrap().contains("g1 does not answer"));
    cluster.elect(G1);
    cluster.set_disk_full(G1, false);
    cluster.pass(60_000);
    assert_eq!(ask(&mut cluster, 1).state, RemovalState::Completed);
}

#[test]
fn an_update_of_many_tells_twins_apart_however_often_their_ranges_move_under_it() {
    for moves in [&["g0"][..], &["g2"], &["g0", "g2", "g1"]] {
        let mut cluster = Cluster::with_stock();
        [1, 2].into_iter().for_each(|site| fill(&mut cluster, site, 10..20));
        cluster.lose(
            |group, it| if group == G1 && matches!(it, Request::Write(_)) { Lose::Request } else { Lose::Nothing },
        );
        let change = update(rawdoc! {}, rawdoc! { "$inc": { "n": 1 } }, false, true);
        let updating = cluster.start(1, async |client| client.write(change).await);
        cluster.pass(100);
        for to in moves {
            let moving = start_move(&mut cluster, 1, to);
            cluster.finish(moving).unwrap();
        }
        cluster.heal();
        assert_eq!(cluster.finish(updating).unwrap().modified, 23);
        let found = cluster.run(2, async |client| client.find(find(rawdoc! {})).await);
        assert_eq!(numbers(&found.unwrap(), "n"), [1; 23]);
    }
}

fn upsert_at(site: i32) -> WriteOp {
    update(rawdoc! { "_id": 7 }, rawdoc! { "$set": { "site": site }, "$inc": { "count": 1 } }, true, false)
}

#[test]
fn racing_upserts_by_id_insert_one_document() {
    let mut cluster = Cluster::with_stock();
    cluster.lose(|_, request| {
        if matches!(request, Request::Commit(CommitRequest::Prepare(_))) { Lose::Request } else { Lose::Nothing }
    });
    let start = |site| cluster.start(site as usize, async move |client| client.write(upsert_at(site)).await);
    let upserts = [0, 1, 2].map(start);
    cluster.pass(100);
    cluster.heal();
    let inserted = upserts.map(|upsert| cluster.finish(upsert).unwrap().upserted_id.is_some());
    assert_eq!(inserted.into_iter().filter(|&it| it).count(), 1);
    assert_eq!(cluster.counts(), [0, 0, 0, 3]);
}

#[test]
fn an_upsert_makes_no_twin_however_its_filter_gives_the_id() {
    let filters = [
        rawdoc! { "$and": [{ "_id": { "order": 7 } }, { "count": 9 }] },
        rawdoc! { "$or": [{ "_id": { "order": 7 }, "count": 9 }] },
        rawdoc! { "_id.order": 7, "count": 9 },
    ];
    let mut cluster = Cluster::with_stock();
    cluster.run(0, async |client| client.write(insert(rawdoc! { "_id": { "order": 7 }, "site": 0 })).await).unwrap();
    for filter in filters {
        let unmatched = update(filter, rawdoc! { "$set": { "site": 1 } }, true, false);
        let refused = cluster.run(1, async |client| client.write(unmatched).await).unwrap_err();
        assert_eq!(refused.cause.code, waybill_document::Code::DuplicateKey);
    }
}

#[test]
fn an_upsert_by_id_makes_no_twin_of_a_document_that_its_search_did_not_find() {
    for (theirs, ours) in [(0, 1), (1, 2), (2, 0)] {
        let mut cluster = Cluster::with_stock();
        let reader = async |client: Client| client.in_transaction(id(1)).find(find(rawdoc! { "_id": 7 })).await;
        assert!(cluster.run(1, reader).unwrap().is_empty());
        cluster.run(0, async move |client| client.write(upsert_at(theirs)).await).unwrap();
        let mode = Mode::Transaction { number: 1, start: false, at: None };
        let late = cluster.run(1, async move |client| client.in_mode(id(1).session, mode).write(upsert_at(ours)).await);
        assert_eq!(late.unwrap_err().advice, Advice::RerunTransaction);

        let unmatched = update(rawdoc! { "_id": 7, "count": 9 }, rawdoc! { "$set": { "site": ours } }, true, false);
        let refused = cluster.run(1, async |client| client.write(unmatched).await).unwrap_err();
        assert_eq!(refused.cause.code, waybill_document::Code::DuplicateKey);
        assert_eq!(cluster.counts(), [0, 0, 0, 1]);
    }
}

#[test]
fn a_refusal_that_is_passed_on_while_a_write_is_prepared_does_not_hide_its_commit() {
    let mut cluster = Cluster::with_stock();
    cluster.worker(0).router().hold(HoldPoint::AfterVotes, None).unwrap();
    let write = cluster.start(0, async |client| client.retryable(id(1)).write(send_to_site(1, 1, 2)).await);
    cluster.pass_until(|cluster| cluster.worker(0).router().parked(HoldPoint::AfterVotes) == 1);
    // As from a group that a status query has reached.
    let refusal = waybill_protocol::LiveSession {
        id: id(1).session,
        highest: 0,
        used_at: cluster.worker(0).now().wall,
        names: waybill_protocol::NameFilter::ALL,
        receipts: Vec::new(),
        is_spent: false,
        is_transaction: false,
        has_expired: false,
        refused: vec![1],
    };
    for group in [G0, G1, G2] {
        cluster.deliver_again(
            group,
            Request::Ledger(LedgerRequest::AdoptSessions(request::AdoptSessions(vec![refusal.clone()]))),
        );
    }
    cluster.worker(0).router().lift(HoldPoint::AfterVotes);
    assert_eq!(cluster.finish(write).unwrap().modified, 1);
    cluster.pass(100);
    assert_eq!(cluster.status(1, id(1)), Status::Committed);
}

#[test]
fn an_update_of_many_writes_each_twin_once_whatever_befalls_one_of_them() {
    let mark = || update(rawdoc! { "_id": 10, "site": 1 }, rawdoc! { "$set": { "paid": true } }, false, false);
    let remove = || WriteOp::Delete { query: query(rawdoc! { "_id": 10, "site": 1 }), multi: false, image: false };
    for (meddling, left) in [(mark(), 5), (remove(), 4), (send_to_site(10, 1, 0), 5)] {
        for moves in [&[][..], &[(1, "g0")], &[(2, "g1"), (1, "g2")]] {
            let mut cluster = Cluster::with_stock();
            [1, 2].into_iter().for_each(|site| fill(&mut cluster, site, 10..11));
            cluster.lose(|group, request| match request {
                Request::Write(it) if group == G1 && is_alone(it) => Lose::Request,
                _ => Lose::Nothing,
            });
            let change = update(rawdoc! {}, rawdoc! { "$inc": { "n": 1 } }, false, true);
            let updating = cluster.start(1, async |client| client.write(change).await);
            cluster.pass(100);
            let token = cluster.write_in(2, id(1), vec![meddling.clone()]).unwrap();
            cluster.commit(2, id(1), Some(token)).unwrap();
            for &(site, to) in moves {
                let moving = start_move(&mut cluster, site, to);
                cluster.finish(moving).unwrap();
            }
            cluster.heal();
            assert_eq!(cluster.finish(updating).unwrap().modified, left);
            let found = cluster.run(2, async |client| client.find(find(rawdoc! {})).await);
            assert_eq!(numbers(&found.unwrap(), "n"), vec![1; left as usize]);
        }
    }
}

fn is_alone(write: &waybill_protocol::Write) -> bool {
    matches!(write.scope, waybill_protocol::WriteScope::Alone { .. })
}

#[test]
fn twins_that_race_for_one_shard_key_do_not_both_get_it() {
    let mut cluster = Cluster::with_stock();
    (0..3).for_each(|site| fill(&mut cluster, site, 10..11));
    let token = cluster.write_in(0, id(1), vec![send_to_site(10, 0, 5)]).unwrap();
    // With the first place free, the rival would not want the same numbered one.
    let remove = WriteOp::Delete { query: query(rawdoc! { "_id": 10, "site": 2 }), multi: false, image: false };
    let rival = cluster.start(1, async |client| {
        client.write(remove).await?;
        client.write(send_to_site(10, 1, 5)).await
    });
    cluster.pass(20);
    cluster.commit(0, id(1), Some(token)).unwrap();
    assert_eq!(cluster.finish(rival).unwrap_err().cause.code, waybill_document::Code::DuplicateKey);
    let found = cluster.run(2, async |client| client.find(find(rawdoc! { "_id": 10 })).await);
    assert_eq!(numbers(&found.unwrap(), "site"), [1, 5]);
}

/// In one transaction, after a write that sends document 10 of site 0 to the group that has its twin of site 2.
fn beside_a_new_twin(writes: Vec<WriteOp>) -> Result<Vec<i32>> {
    let mut cluster = Cluster::with_stock();
    [0, 2].into_iter().for_each(|site| fill(&mut cluster, site, 10..11));
    let token = cluster.write_in(0, id(1), [vec![send_to_site(10, 0, 5)], writes].concat())?;
    cluster.commit(0, id(1), Some(token)).map(|()| cluster.counts())
}

#[test]
fn a_write_to_many_reaches_a_twin_that_its_transaction_has_brought() {
    let raise = update(rawdoc! { "count": 10 }, rawdoc! { "$inc": { "count": 1 } }, false, true);
    assert_eq!(beside_a_new_twin(vec![raise]).unwrap(), [0, 0, 0, 11, 11]);
}

#[test]
fn an_insert_is_refused_for_a_twin_that_its_transaction_has_brought() {
    let remove = WriteOp::Delete { query: query(rawdoc! { "_id": 10, "site": 2 }), multi: false, image: false };
    let refused = beside_a_new_twin(vec![remove, insert(rawdoc! { "_id": 10, "site": 5, "count": 1 })]).unwrap_err();
    assert_eq!(refused.cause.code, waybill_document::Code::DuplicateKey);
}

#[test]
fn an_upsert_over_an_orphan_posts_what_a_global_index_never_had_from_the_orphan() {
    let mut cluster = Cluster::with_stock();
    cluster
        .run(0, async |client| client.begin().await?.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await)
        .unwrap();
    fill(&mut cluster, 3, 10..5000);
    let tag =
        |site: i32| update(rawdoc! { "_id": 4999, "site": site }, rawdoc! { "$set": { "tag": [1] } }, true, false);
    cluster.run(0, async move |client| client.write(tag(3)).await).unwrap();
    // Beside live traffic, a build overtakes a sweep.
    cluster.start(1, async |client| while client.write(add(2, 0)).await.is_ok() {});
    let moving = start_move(&mut cluster, 3, "g0");
    cluster.finish(moving).unwrap();
    let found = cluster.run(0, async move |client| {
        client.write(WriteOp::Delete { query: query(rawdoc! { "_id": 4999 }), multi: false, image: false }).await?;
        let spec = bytes(rawdoc! { "key": { "tag": 1 }, "global": true });
        client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await?;
        client.write(tag(2)).await?;
        assert!(
            client.begin().await?.balancer().shares().await?.iter().any(|share| !share.settled),
            "the sweep is over"
        );
        client.find(find(rawdoc! { "tag": 1 })).await
    });
    assert_eq!(numbers(&found.unwrap(), "site"), [2]);
}

#[test]
fn a_transaction_does_not_write_over_an_orphan_that_its_snapshot_still_shows() {
    let mut cluster = Cluster::with_stock();
    cluster
        .run(0, async |client| client.begin().await?.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await)
        .unwrap();
    fill(&mut cluster, 3, 10..5000);
    fill(&mut cluster, 1, 4999..5000);
    // Beside live traffic, a sweep is slow.
    cluster.start(1, async |client| while client.write(add(2, 0)).await.is_ok() {});
    let twins = || find(rawdoc! { "count": 4999 });
    let found = cluster.run(0, async move |client| client.in_transaction(id(1)).find(twins()).await);
    assert_eq!(found.unwrap().len(), 2);
    let moving = start_move(&mut cluster, 3, "g0");
    cluster.finish(moving).unwrap();
    let found = cluster.run(0, async move |client| {
        let within = client.in_mode(id(1).session, Mode::Transaction { number: 1, start: false, at: None });
        let written = within.write(send_to_site(4999, 1, 2)).await;
        assert!(
            client.begin().await?.balancer().shares().await?.iter().any(|share| !share.settled),
            "the sweep is over"
        );
        written?;
        within.find(twins()).await
    });
    match found {
        Ok(found) => assert_eq!(numbers(&found, "count"), [4999, 4999]),
        Err(error) => assert_eq!(error.advice, Advice::RerunTransaction),
    }
}

/// A transaction that shares a counter must find what it read unchanged at its commit. It has found no document 2 at
/// site 3, and the place that it pins holds the one of site 2.
#[test]
fn a_range_does_not_leave_a_prepared_pin_whose_place_holds_a_document_of_another_range() {
    for (writes_there, fails_over) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::with_stock();
        cluster
            .run(0, async |client| client.begin().await?.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await)
            .unwrap();
        let sought = find(rawdoc! { "_id": 2, "site": 3 });
        assert!(cluster.run(0, async |client| client.in_transaction(id(1)).find(sought).await).unwrap().is_empty());
        cluster.run(1, async |client| client.write(add(0, 1)).await).unwrap();
        let writes = [add(0, 1), add(1, 1)].into_iter().chain(writes_there.then(|| add(2, 1))).collect();
        let mode = Mode::Transaction { number: 1, start: false, at: None };
        cluster.run(0, async move |client| client.in_mode(id(1).session, mode).write_all(writes, true).await).unwrap();
        assert_eq!(cluster.statuses().map(|status| status.counters.shared_increments).sum::<u64>(), 1);

        cluster.lose(|group, it| match it {
            Request::Commit(CommitRequest::Prepare(_)) | Request::Commit(CommitRequest::Poll(_)) if group == G0 => {
                Lose::Request
            }
            _ => Lose::Nothing,
        });
        let commit = cluster.start(0, async |client| client.worker.commit_transaction(id(1), None, None).await);
        cluster.pass(10);
        if fails_over {
            cluster.elect(G2);
        }
        let rival = cluster.start(1, async |client| {
            client
                .begin()
                .await?
                .ddl()
                .move_range(STOCK, RangeChoice::Holding(bytes(rawdoc! { "site": 3 })), "g1")
                .await?;
            client.write(insert(rawdoc! { "_id": 2, "site": 3, "count": 0 })).await?;
            client.write(add(0, 1)).await
        });
        cluster.pass(300);
        assert!(!rival.is_done(), "writes there: {writes_there}, fails over: {fails_over}");
        cluster.heal();
        // An election puts it in doubt, and it may then be settled either way.
        assert!(cluster.finish(commit).is_ok() || fails_over);
        cluster.finish(rival).unwrap();
    }
}

/// It has read a document of site 2, or found none, and g0 never votes.
fn move_beside_a_prepared_pin(fails_over: bool) {
    for (sought, moved, may_move) in [(2, 3, true), (7, 3, true), (2, 2, false), (7, 2, false)] {
        let mut cluster = Cluster::with_stock();
        cluster
            .run(0, async |client| client.begin().await?.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await)
            .unwrap();
        let read = find(rawdoc! { "_id": sought, "site": 2 });
        cluster.run(0, async |client| client.in_transaction(id(1)).find(read).await).unwrap();
        cluster.run(1, async |client| client.write(add(0, 1)).await).unwrap();
        let (mode, writes) = (Mode::Transaction { number: 1, start: false, at: None }, vec![add(0, 1), add(1, 1)]);
        cluster.run(0, async move |client| client.in_mode(id(1).session, mode).write_all(writes, true).await).unwrap();
        assert_eq!(cluster.statuses().map(|status| status.counters.shared_increments).sum::<u64>(), 1);
        cluster.lose(|group, it| match it {
            Request::Commit(CommitRequest::Prepare(_)) | Request::Commit(CommitRequest::Poll(_)) if group == G0 => {
                Lose::Request
            }
            _ => Lose::Nothing,
        });
        let commit = cluster.start(0, async |client| client.worker.commit_transaction(id(1), None, None).await);
        cluster.pass(10);
        if fails_over {
            cluster.elect(G2);
        }
        let moving = start_move(&mut cluster, moved, "g1");
        cluster.pass(300);
        assert_eq!(moving.is_done(), may_move, "document {sought}, and the range of site {moved}");
        cluster.heal();
        assert!(cluster.finish(commit).is_ok() || fails_over);
        cluster.finish(moving).unwrap();
    }
}

#[test]
fn a_prepared_pin_holds_only_the_range_that_was_read() {
    move_beside_a_prepared_pin(false);
}

#[test]
fn so_does_one_that_a_new_primary_has_inherited() {
    move_beside_a_prepared_pin(true);
}

/// Had the rival come first, the transaction could not have given its document that key.
#[test]
fn a_range_does_not_leave_a_prepared_transaction_that_has_passed_a_document_through_it() {
    for fails_over in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster
            .run(0, async |client| client.begin().await?.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await)
            .unwrap();
        cluster.write_in(0, id(1), vec![add(0, 1), send_to_site(2, 2, 3), send_to_site(2, 3, 2)]).unwrap();
        cluster.lose(|group, it| match it {
            Request::Commit(CommitRequest::Prepare(_)) | Request::Commit(CommitRequest::Poll(_)) if group == G0 => {
                Lose::Request
            }
            _ => Lose::Nothing,
        });
        let commit = cluster.start(0, async |client| client.worker.commit_transaction(id(1), None, None).await);
        cluster.pass(10);
        if fails_over {
            cluster.elect(G2);
        }
        let moving = start_move(&mut cluster, 3, "g1");
        cluster.pass(300);
        assert!(!moving.is_done(), "fails over: {fails_over}");
        cluster.heal();
        assert!(cluster.finish(commit).is_ok() || fails_over);
        cluster.finish(moving).unwrap();
    }
}
