//! Groups that have been wiped and formed again under their old names and addresses.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{SystemCollection, View};
use waybill_document::Code;
use waybill_protocol::{ClusterRequest, CommitRequest, DefinitionRequest, GroupId, Request, Transfer};
use waybill_router::{HoldPoint, Mode, RangeChoice, RemovalState, Result, Status, ViewChange, WriteOp};
use waybill_storage::Table;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending, SESSION_TIMEOUT};

fn fill(cluster: &mut Cluster) {
    let documents = (0..10).map(|id| insert(rawdoc! { "_id": id })).collect();
    cluster.run(0, async move |client| client.write_all(documents, false).await).unwrap();
}

fn found(cluster: &mut Cluster, router: usize) -> Result<usize> {
    cluster.run(router, async |client| client.find(find(rawdoc! {})).await).map(|documents| documents.len())
}

#[test]
fn a_stale_route_is_not_followed_to_a_removed_group_that_was_formed_again() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_secs(1)));
    fill(&mut cluster);
    cluster.add_group(1);
    // Either could be the balancer's, and so hear of the move.
    assert_eq!([1, 2].map(|router| found(&mut cluster, router).unwrap()), [10; 2]);
    while cluster.run(0, async |client| client.begin().await?.balancer().remove_group("g0").await).unwrap().state
        != RemovalState::Completed
    {
        cluster.pass(100);
    }
    cluster.form_again(G0);
    assert_eq!([1, 2].map(|router| found(&mut cluster, router).unwrap()), [10; 2]);
}

#[test]
fn a_listed_group_that_was_formed_again_serves_only_once_its_loss_is_accepted() {
    let mut cluster = Cluster::new(1);
    fill(&mut cluster);
    cluster.elect(G0);
    cluster.form_again(G0);
    let cause = found(&mut cluster, 1).unwrap_err().cause;
    assert!(cause.code == Code::HostUnreachable && cause.to_string().contains("formed again"), "{cause}");
    let repeated = cluster.run(0, async |client| client.begin().await?.ddl().add_group("g0", vec!["g0".into()]).await);
    assert_eq!(repeated.unwrap_err().cause.code, Code::IllegalOperation);

    for _ in 0..2 {
        cluster
            .run(0, async |client| client.begin().await?.ddl().add_group_again("g0", vec!["g0".into()]).await)
            .unwrap();
    }
    assert_eq!(cluster.identity(G0).cluster, cluster.identity(GroupId::CATALOG).group_incarnation);
    assert_eq!(found(&mut cluster, 1).unwrap(), 0);
    fill(&mut cluster);
    assert_eq!(found(&mut cluster, 2).unwrap(), 10);
}

fn replace_with_successor(cluster: &mut Cluster, group: GroupId) {
    let name = format!("g{}", group.0);
    cluster.form_again(group);
    cluster.run(0, async move |it| it.begin().await?.ddl().add_group_again(&name, vec![name.clone()]).await).unwrap();
}

#[test]
fn a_successor_does_not_serve_a_route_that_its_predecessor_knew_to_be_stale() {
    let changes: [fn(&mut Cluster); 2] = [
        |cluster| {
            let moving =
                async |it: Client| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await;
            cluster.run(0, moving).unwrap();
        },
        |cluster| {
            cluster.run(0, async |it| it.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
            fill(cluster);
            let moving =
                async |it: Client| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await;
            cluster.run(0, moving).unwrap();
        },
    ];
    for change in changes {
        let mut cluster = Cluster::new(1);
        fill(&mut cluster);
        cluster.add_group(1);
        assert_eq!([1, 2].map(|router| found(&mut cluster, router).unwrap()), [10; 2]);
        change(&mut cluster);
        replace_with_successor(&mut cluster, G0);
        cluster.run(1, async |client| client.write(insert(rawdoc! { "_id": 10 })).await).unwrap();
        assert_eq!([0, 1, 2].map(|router| found(&mut cluster, router).unwrap()), [11; 3]);
    }
}

#[test]
fn nor_is_it_given_a_definition_that_a_paused_router_had_for_its_predecessor() {
    let mut cluster = Cluster::new(1);
    cluster.add_group(1);
    cluster.lose_primary(G1);
    let is_sent = Rc::new(Cell::new(false));
    let noting = is_sent.clone();
    cluster.lose(move |group, request| match request {
        Request::Definition(DefinitionRequest::Install(_)) if group == G0 && !noting.replace(true) => Lose::Request,
        _ => Lose::Nothing,
    });
    let writing = cluster.start(1, async |client| client.write(insert(rawdoc! { "_id": 10 })).await);
    cluster.pass_until(|_| is_sent.get());
    cluster.paused = Some(1);
    cluster.elect(G1);
    fill(&mut cluster);
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await).unwrap();
    replace_with_successor(&mut cluster, G0);

    cluster.paused = None;
    let acknowledged = usize::from(cluster.finish(writing).is_ok());
    assert_eq!([0, 1, 2].map(|router| found(&mut cluster, router).unwrap()), [10 + acknowledged; 3]);
}

#[test]
fn nor_does_it_view_holder_a_view_that_has_been_changed() {
    const SOME: &str = "freight.some";
    let define = |cluster: &mut Cluster, limit: i32, change| {
        let view = View::new("stock", vec![bytes(rawdoc! { "$limit": limit })]);
        cluster.run(0, async move |it| it.begin().await?.ddl().define_view(SOME, view, change).await).unwrap();
    };
    let count = async |it: Client| it.begin().await?.count(SOME, query(rawdoc! {}), 0, None).await;
    let mut cluster = Cluster::new(1);
    define(&mut cluster, 1, ViewChange::Create);
    assert_eq!(cluster.run(2, count).unwrap(), 0);
    define(&mut cluster, 2, ViewChange::Replace);
    replace_with_successor(&mut cluster, G0);
    fill(&mut cluster);
    assert_eq!(found(&mut cluster, 2).unwrap(), 10);
    cluster.lose_primary(GroupId::CATALOG);
    let reading = cluster.start(2, count);
    cluster.pass(1500);
    cluster.elect(GroupId::CATALOG);
    assert_eq!(cluster.finish(reading).unwrap(), 2);

    // By then the view has a view holder that can speak for it.
    cluster.pass(2 * SESSION_TIMEOUT.as_millis() as u64);
    assert_eq!(cluster.run(2, count).unwrap(), 2);
    cluster.lose_primary(GroupId::CATALOG);
    assert_eq!(cluster.run(2, count).unwrap(), 2);
}

#[test]
fn a_running_router_does_not_take_a_new_catalog_for_its_own() {
    let mut cluster = Cluster::new(1);
    cluster.form_again(GroupId::CATALOG);
    let cause = cluster.run(0, async |client| client.begin().await?.ddl().list_groups().await).unwrap_err().cause;
    assert!(cause.to_string().contains("restart this router"), "{cause}");
}

#[test]
fn a_move_does_not_go_on_with_the_successor_of_a_group_that_held_part_of_its_copy() {
    // If the donor is lost, its ranges are empty. If the recipient is, the donor still has everything.
    for (lost, left) in [(G1, 1000), (G0, 0)] {
        for wait_ms in (0..100).step_by(10) {
            let mut cluster = Cluster::new(1);
            let documents = (0..1000).map(|id| insert(rawdoc! { "_id": id })).collect();
            cluster.run(0, async move |client| client.write_all(documents, false).await).unwrap();
            cluster.add_group(1);
            let mover = cluster.worker(0).router().clone();
            mover.hold(HoldPoint::MoveCopying, None).unwrap();
            let moving = cluster
                .start(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await);
            cluster.pass_until(|_| mover.parked(HoldPoint::MoveCopying) == 1);

            cluster.form_again(lost);
            mover.lift(HoldPoint::MoveCopying);
            cluster.pass(wait_ms);
            let name = format!("g{}", lost.0);
            cluster
                .run(1, async move |it| it.begin().await?.ddl().add_group_again(&name, vec![name.clone()]).await)
                .unwrap();
            cluster.finish(moving).ok();
            assert_eq!(found(&mut cluster, 2).unwrap(), left, "group {lost} lost, after {wait_ms} ms");
        }
    }
}

#[test]
fn a_catalog_that_was_vouched_for_on_old_disks_gives_out_no_id_twice() {
    const NOTES: &str = "public.notes";
    let mut cluster = Cluster::new(1);
    let old = cluster.store_of(GroupId::CATALOG);
    fill(&mut cluster);
    cluster.vouch_for(GroupId::CATALOG, old);
    let write = async |client: Client| client.begin().await?.write(NOTES, vec![insert(rawdoc! {})], true).await;
    cluster.run(1, write).unwrap();
    let count = async |client: Client| client.begin().await?.count(NOTES, query(rawdoc! {}), 0, None).await;
    assert_eq!(cluster.run(2, count).unwrap(), 1);
}

#[test]
fn nor_does_one_that_is_vouched_for_twice_in_a_second() {
    const NOTES: &str = "public.notes";
    let mut cluster = Cluster::new(1);
    let old = cluster.store_of(GroupId::CATALOG);
    cluster.vouch_for(GroupId::CATALOG, old.clone());
    fill(&mut cluster);
    cluster.vouch_for(GroupId::CATALOG, old);
    let write = async |client: Client| client.begin().await?.write(NOTES, vec![insert(rawdoc! {})], true).await;
    cluster.run(1, write).unwrap();
    let count = async |client: Client| client.begin().await?.count(NOTES, query(rawdoc! {}), 0, None).await;
    assert_eq!(cluster.run(2, count).unwrap(), 1);
}

#[test]
fn groups_keep_the_documents_of_a_collection_that_such_a_catalog_has_forgotten() {
    const NOTES: &str = "public.notes";
    let mut cluster = Cluster::new(1);
    let old = cluster.store_of(GroupId::CATALOG);
    fill(&mut cluster);
    let documents = |cluster: &Cluster| cluster.rows(GroupId(0), Table::Documents, &[]);
    let before = documents(&cluster);
    cluster.vouch_for(GroupId::CATALOG, old);
    let make_and_drop = async |client: Client| {
        client.begin().await?.write(NOTES, vec![insert(rawdoc! {})], true).await?;
        client.begin().await?.ddl().drop_collection(NOTES).await
    };
    cluster.run(1, make_and_drop).unwrap();
    // Until the drop has been forgotten, and whatever was dropped then has left the history.
    cluster.pass(600_000);
    assert_eq!(documents(&cluster), before);
}

/// Its router dies once it has listed g1, and before it has told it anything.
fn with_group_left_joining() -> Cluster {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_secs(1)));
    fill(&mut cluster);
    cluster.start_group(G1);
    let is_enrolment = |request: &Request| matches!(request, Request::Cluster(ClusterRequest::Enrol(_)));
    let mut enrolments = 0;
    cluster.lose(move |_, request| {
        enrolments += usize::from(is_enrolment(request));
        if is_enrolment(request) && enrolments > 1 { Lose::Request } else { Lose::Nothing }
    });
    let _adding = cluster.start(2, async |client| client.begin().await?.ddl().add_group("g1", vec!["g1".into()]).await);
    cluster.pass(500);
    cluster.kill_router(2);
    cluster.heal();
    assert_eq!(joined(&mut cluster), ["g0"]);
    cluster
}

fn joined(cluster: &mut Cluster) -> Vec<String> {
    let groups = cluster.run(0, async |client| client.begin().await?.ddl().list_groups().await).unwrap();
    groups.into_iter().filter(|group| !group.joining).map(|group| group.name).collect()
}

#[test]
fn the_balancer_finishes_adding_a_group_that_was_left_joining() {
    let mut cluster = with_group_left_joining();
    cluster.pass(30_000);
    assert_eq!(joined(&mut cluster), ["g0", "g1"]);
}

#[test]
fn a_group_that_was_left_joining_is_listed_and_can_be_removed() {
    let mut cluster = with_group_left_joining();
    assert_eq!(cluster.run(0, async |client| client.begin().await?.ddl().list_groups().await).unwrap().len(), 2);
    while cluster.run(0, async |client| client.begin().await?.balancer().remove_group("g1").await).unwrap().state
        != RemovalState::Completed
    {
        cluster.pass(100);
    }
    cluster.lose_primary(G1);
    cluster.run(0, async |client| client.begin().await?.admin().hold_snapshot().await).unwrap();
}

#[test]
fn a_handover_that_only_its_recipient_knows_of_outlives_the_loss_of_its_donor() {
    let mut cluster = Cluster::new(1);
    fill(&mut cluster);
    cluster.add_group(1);
    cluster.run(1, async |client| client.begin().await?.ddl().list_groups().await).unwrap();
    assert_eq!(found(&mut cluster, 1).unwrap(), 10);
    let mover = cluster.worker(0).router().clone();
    mover.hold(HoldPoint::MoveHandedOver, None).unwrap();
    cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await);
    cluster.pass_until(|_| mover.parked(HoldPoint::MoveHandedOver) == 1);
    cluster.lose_primary(GroupId::CATALOG);
    mover.lift(HoldPoint::MoveHandedOver);
    cluster.run(1, async |client| client.write(insert(rawdoc! { "_id": 10 })).await).unwrap();
    cluster.kill_router(0);
    cluster.form_again(G0);
    cluster.elect(GroupId::CATALOG);

    cluster.run(2, async |it| it.begin().await?.ddl().add_group_again("g0", vec!["g0".into()]).await).unwrap();
    cluster.run(1, async |client| client.write(insert(rawdoc! { "_id": 11 })).await).unwrap();
    cluster.run(2, async |client| client.write(insert(rawdoc! { "_id": 12 })).await).unwrap();
    assert_eq!([1, 2].map(|router| found(&mut cluster, router).unwrap()), [13; 2]);
}

#[test]
fn routers_agree_wherever_a_move_loses_its_donor_its_router_and_the_catalog() {
    for steps in 0.. {
        let mut cluster = Cluster::new(1);
        fill(&mut cluster);
        cluster.add_group(1);
        let moving =
            cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await);
        cluster.pass(steps);
        if moving.is_done() {
            return;
        }
        cluster.lose_primary(GroupId::CATALOG);
        cluster.pass(2);
        cluster.kill_router(0);
        cluster.form_again(G0);
        cluster.elect(GroupId::CATALOG);
        cluster.run(2, async |it| it.begin().await?.ddl().add_group_again("g0", vec!["g0".into()]).await).unwrap();
        cluster.run(1, async |client| client.write(insert(rawdoc! { "_id": 10 })).await).unwrap();
        cluster
            .run(2, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await)
            .unwrap();
        let counts = [1, 2].map(|router| found(&mut cluster, router).unwrap());
        assert!(counts == [1; 2] || counts == [11; 2], "{counts:?} after {steps} steps");
    }
}

#[test]
fn a_collection_that_a_vouched_catalog_has_forgotten_is_the_same_for_every_router_in_its_elections() {
    let mut cluster = Cluster::new(1);
    let old = cluster.store_of(GroupId::CATALOG);
    fill(&mut cluster);
    let index = bytes(rawdoc! { "key": { "count": 1 }, "name": "count" });
    cluster.run(0, async |it| it.begin().await?.ddl().create_indexes(STOCK, vec![index]).await).unwrap();
    cluster.vouch_for(GroupId::CATALOG, old);
    cluster.kill_router(0);
    cluster.run(1, async |client| client.write(insert(rawdoc! { "_id": 10 })).await).unwrap();

    cluster.lose_primary(GroupId::CATALOG);
    let writing = cluster.start(2, async |client| client.write(insert(rawdoc! { "_id": 11 })).await);
    cluster.pass(1500);
    cluster.elect(GroupId::CATALOG);
    cluster.finish(writing).unwrap();
    assert_eq!([1, 2].map(|router| found(&mut cluster, router).unwrap()), [12; 2]);
}

#[test]
fn a_successor_does_not_answer_for_a_time_before_its_predecessor_gave_a_range_away() {
    let mut cluster = Cluster::new(1);
    fill(&mut cluster);
    cluster.add_group(1);
    let at = Some(cluster.run(1, async |it| it.begin().await?.admin().hold_snapshot().await).unwrap());
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await).unwrap();
    replace_with_successor(&mut cluster, G0);
    let read = |cluster: &mut Cluster, router, at| {
        let then = move |client: Client| client.in_mode(id(1).session, Mode::Snapshot { at });
        let found = cluster.run(router, async move |it| then(it).find(find(rawdoc! {})).await);
        let page =
            cluster.run(router, async move |it| then(it).begin().await?.admin().read_snapshot(STOCK, "g0", None).await);
        [found, page.map(|page| page.documents)].map(|it| it.map(|found| found.len()).map_err(|it| it.cause.code))
    };
    assert_eq!(read(&mut cluster, 0, at), [Err(Code::SnapshotUnavailable); 2]);

    // It does for a later time, even to a router that heard of it only afterwards.
    cluster.paused = Some(2);
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g0").await).unwrap();
    let later = Some(cluster.run(0, async |it| it.begin().await?.admin().hold_snapshot().await).unwrap());
    cluster.pass(10);
    cluster.paused = None;
    assert_eq!(read(&mut cluster, 2, later), [Ok(10); 2]);
}

/// The other groups have answered before the document came to one of them, so the successor's page must not be joined to theirs.
#[test]
fn a_scan_that_waited_for_a_lost_group_misses_no_document_that_left_it_meanwhile() {
    for writes in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster.drop_link(2, G2);
        let scanning = cluster.start(2, async move |it| match writes {
            true => {
                it.write(update(rawdoc! {}, rawdoc! { "$inc": { "count": 1 } }, false, true)).await.map(|it| it.matched)
            }
            false => it.find(find(rawdoc! {})).await.map(|found| found.len() as u64),
        });
        cluster.pass(50);
        assert!(!scanning.is_done());
        let rekey = update(rawdoc! { "site": 2, "_id": 2 }, rawdoc! { "$set": { "site": 0 } }, false, false);
        cluster.run(0, async |it| it.write(rekey).await).unwrap();
        replace_with_successor(&mut cluster, G2);
        assert_eq!((cluster.finish(scanning), cluster.counts()), (Ok(3), vec![i32::from(writes); 3]));
    }
}

/// Whoever accepts the loss hears the clock of every group that is left, and the listing passes that on.
#[test]
fn nor_does_one_whose_routers_clock_is_behind_the_change_of_shard_key() {
    for ahead in [G0, G2] {
        let mut cluster = Cluster::with_stock();
        cluster.drop_link(2, G2);
        let scanning = cluster.start(2, async |it| it.find(find(rawdoc! {})).await.map(|found| found.len()));
        cluster.pass(50);
        cluster.paused = Some(2);
        cluster.set_clock_ahead(ahead, Duration::from_secs(60));
        let rekey = update(rawdoc! { "site": 2, "_id": 2 }, rawdoc! { "$set": { "site": 0 } }, false, false);
        cluster.run(1, async |it| it.write(rekey).await).unwrap();
        cluster.kill_router(1);
        replace_with_successor(&mut cluster, G2);
        cluster.paused = None;
        assert_eq!(cluster.finish(scanning), Ok(3), "{ahead} is ahead");
    }
}

/// It serves its ranges from the moment that it is listed, and is told only later which IDs were reported aborted.
#[test]
fn a_transaction_that_was_reported_aborted_does_not_commit_in_a_successor_that_is_joining() {
    let mut cluster = Cluster::with_stock();
    cluster.run(0, async |it| it.in_transaction(id(1)).find(find(rawdoc! { "site": 0 })).await).unwrap();
    assert_eq!(cluster.status(1, id(1)), Status::Aborted);
    cluster.form_again(G2);
    cluster.lose(|to, it| {
        if to == G2 && matches!(it, Request::Commit(CommitRequest::Poll(_))) { Lose::Request } else { Lose::Nothing }
    });
    let adding = cluster.start(2, async |it| it.begin().await?.ddl().add_group_again("g2", vec!["g2".into()]).await);
    cluster.pass(3000);
    let committed = [1, 2].map(|session| {
        let document = rawdoc! { "_id": 10 + session, "site": 2, "count": session };
        let written = cluster.write_in(0, id(session as u32), vec![insert(document)]);
        assert_eq!(written.err().map(|it| it.cause.code), (session == 1).then_some(Code::SnapshotUnavailable));
        cluster.commit(0, id(session as u32), None).is_ok()
    });
    assert_eq!(committed, [false, true]);
    assert!(!adding.is_done());
    cluster.heal();
    cluster.finish(adding).unwrap();
    assert_eq!((cluster.status(1, id(1)), cluster.counts()), (Status::Aborted, vec![0, 0, 2]));
}

#[test]
fn a_stale_definition_that_a_stalled_move_gives_a_successor_misleads_no_router() {
    let move_to =
        |to| async move |it: Client| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, to).await;
    let mut cluster = Cluster::new(1);
    fill(&mut cluster);
    cluster.add_group(1);
    let mover = cluster.worker(1).router().clone();
    mover.hold(HoldPoint::MoveHandedOver, None).unwrap();
    let moving = cluster.start(1, move_to("g1"));
    cluster.pass_until(|_| mover.parked(HoldPoint::MoveHandedOver) == 1);
    assert_eq!([0, 2].map(|router| found(&mut cluster, router).unwrap()), [10; 2]);
    cluster.run(0, move_to("g0")).unwrap();
    replace_with_successor(&mut cluster, G1);
    for router in [1, 2] {
        cluster.run(router, async |client| client.begin().await?.ddl().list_groups().await).unwrap();
    }
    cluster.pass(2000);

    mover.lift(HoldPoint::MoveHandedOver);
    cluster.finish(moving).ok();
    cluster.run(2, async |client| client.write(insert(rawdoc! { "_id": 10 })).await).unwrap();
    assert_eq!([0, 2].map(|router| found(&mut cluster, router).unwrap()), [11; 2]);
}

/// The successor is listed, and is not told which IDs were reported aborted.
fn leave_successor_joining(cluster: &mut Cluster) -> Pending<Result<()>> {
    cluster.lose(|to, it| {
        if to == G2 && matches!(it, Request::Commit(CommitRequest::Poll(_))) { Lose::Request } else { Lose::Nothing }
    });
    let adding = cluster.start(2, async |it| it.begin().await?.ddl().add_group_again("g2", vec!["g2".into()]).await);
    cluster.pass(3000);
    adding
}

#[test]
fn a_write_that_was_reported_aborted_is_not_applied_in_a_successor_that_is_joining() {
    let writes = [
        insert(rawdoc! { "_id": 10, "site": 2, "count": 1 }),
        // It runs as a transaction, of which the successor has only the receipt.
        update(rawdoc! { "site": { "$in": [1, 2] } }, rawdoc! { "$inc": { "count": 1 } }, false, false),
    ];
    for (write, is_sent_early) in writes.iter().flat_map(|write| [(write, false), (write, true)]) {
        for session in 1..5 {
            let (mut cluster, write) = (Cluster::with_stock(), write.clone());
            assert_eq!(cluster.status(1, id(session)), Status::Aborted);
            cluster.form_again(G2);
            let mut adding = (!is_sent_early).then(|| leave_successor_joining(&mut cluster));
            let writing = cluster.start(0, async move |it| it.retryable(id(session)).write(write).await);
            cluster.pass(1000);
            adding.get_or_insert_with(|| leave_successor_joining(&mut cluster));
            cluster.heal();
            cluster.finish(adding.unwrap()).unwrap();
            assert_eq!(cluster.finish(writing).unwrap_err().cause.code, Code::TransactionTooOld);
            assert_eq!((cluster.status(1, id(session)), cluster.counts()), (Status::Aborted, vec![0, 0]));
        }
    }
}

#[test]
fn a_status_that_is_asked_across_a_loss_binds_the_successor_too() {
    let mut cluster = Cluster::new(1);
    fill(&mut cluster);
    let is_fencing = Rc::new(Cell::new(false));
    let noting = is_fencing.clone();
    cluster.lose(move |to, it| match it {
        Request::Write(_) if to == GroupId::CATALOG && !noting.replace(true) => Lose::Request,
        _ => Lose::Nothing,
    });
    let asking = cluster.start(1, async |client| client.worker.transaction_status(id(1), None).await);
    cluster.pass_until(|_| is_fencing.get());
    cluster.paused = Some(1);
    replace_with_successor(&mut cluster, G0);
    cluster.paused = None;
    assert_eq!(cluster.finish(asking).unwrap(), Status::Aborted);
    let write = insert(rawdoc! { "_id": 10, "site": 2, "count": 1 });
    let refusal = cluster.run(0, async move |it| it.retryable(id(1)).write(write).await).unwrap_err();
    assert_eq!(refusal.cause.code, Code::TransactionTooOld);
}

/// Or it could be applied and then fail, if the catalog did not answer.
#[test]
fn a_write_that_waited_for_a_lost_group_goes_to_its_successor_only_once_its_route_is_confirmed() {
    let mut cluster = Cluster::new(1);
    fill(&mut cluster);
    assert_eq!(found(&mut cluster, 1).unwrap(), 10);
    cluster.form_again(G0);
    let writing = cluster.start(1, async |client| client.write(insert(rawdoc! { "_id": 10 })).await);
    cluster.pass(10);
    cluster.paused = Some(1);
    cluster.run(0, async |it| it.begin().await?.ddl().add_group_again("g0", vec!["g0".into()]).await).unwrap();
    assert_eq!(found(&mut cluster, 0).unwrap(), 0);
    let entries = SystemCollection::Collections.route().entry().id;
    cluster.lose(
        move |_, it| if it.collection().is_some_and(|it| it.id == entries) { Lose::Request } else { Lose::Nothing },
    );
    cluster.paused = None;
    cluster.pass(5000);
    assert_eq!((writing.is_done(), found(&mut cluster, 0).unwrap()), (false, 0));
    cluster.heal();
    cluster.finish(writing).unwrap();
    assert_eq!(found(&mut cluster, 0).unwrap(), 1);
}

/// The move's router has the donor's choice in hand, and goes on with it in the middle of the acceptance.
#[test]
fn a_lost_donors_choice_is_not_recorded_against_its_recipients_word() {
    for steps in 0.. {
        let mut cluster = Cluster::new(1);
        fill(&mut cluster);
        cluster.add_group(1);
        let mover = cluster.worker(0).router().clone();
        mover.hold(HoldPoint::MoveHandedOver, None).unwrap();
        let moving =
            cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await);
        cluster.pass_until(|_| mover.parked(HoldPoint::MoveHandedOver) == 1);
        cluster.form_again(G0);
        let adding =
            cluster.start(2, async |it| it.begin().await?.ddl().add_group_again("g0", vec!["g0".into()]).await);
        cluster.pass(steps);
        if adding.is_done() {
            return;
        }
        cluster.paused = Some(2);
        mover.lift(HoldPoint::MoveHandedOver);
        cluster.pass(100);
        cluster.paused = None;
        cluster.finish(adding).unwrap();
        cluster.finish(moving).ok();
        cluster.run(1, async |client| client.write(insert(rawdoc! { "_id": 10 })).await).unwrap();
        cluster.pass(1000);
        let counts = [0, 1, 2].map(|router| found(&mut cluster, router).unwrap());
        assert!(counts == [1; 3] || counts == [11; 3], "{counts:?} after {steps} steps");
        for group in ["g0", "g1"] {
            cluster
                .run(2, async move |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, group).await)
                .unwrap();
            assert_eq!(found(&mut cluster, 1).unwrap(), counts[0], "after {steps} steps");
        }
    }
}

fn hold_up_adoption(cluster: &mut Cluster) {
    cluster.lose(|_, it| {
        if matches!(it, Request::Definition(DefinitionRequest::FetchCopy(_))) { Lose::Request } else { Lose::Nothing }
    });
}

fn check_is_adopted(cluster: &mut Cluster) {
    cluster.heal();
    cluster.pass(10_000);
    assert_eq!(found(cluster, 1).unwrap(), 10);
}

#[test]
fn the_balancer_drops_no_forgotten_collection_that_was_being_moved() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_secs(1)));
    cluster.add_group(1);
    let old = cluster.store_of(GroupId::CATALOG);
    fill(&mut cluster);
    let documents = |cluster: &Cluster, group| cluster.rows(group, Table::Documents, &[]);
    let (owner, other) = if documents(&cluster, G0) > 0 { (G0, "g1") } else { (G1, "g0") };
    let (before, mover) = (documents(&cluster, owner), cluster.worker(0).router().clone());
    mover.hold(HoldPoint::MoveCopying, None).unwrap();
    cluster.start(0, async move |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, other).await);
    cluster.pass_until(|_| mover.parked(HoldPoint::MoveCopying) == 1);
    cluster.kill_router(0);
    hold_up_adoption(&mut cluster);
    cluster.vouch_for(GroupId::CATALOG, old);
    cluster.pass(400_000);
    assert_eq!(documents(&cluster, owner), before);
    check_is_adopted(&mut cluster);
}

#[test]
fn nor_on_the_word_of_a_group_that_is_removed_while_it_is_asked() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_secs(1)));
    cluster.add_group(1);
    cluster.add_group(2);
    let old = cluster.store_of(GroupId::CATALOG);
    fill(&mut cluster);
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g0").await).unwrap();
    let (before, mover) = (cluster.rows(G0, Table::Documents, &[]), cluster.worker(0).router().clone());
    mover.hold(HoldPoint::MoveCopying, None).unwrap();
    cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await);
    cluster.pass_until(|_| mover.parked(HoldPoint::MoveCopying) == 1);
    cluster.kill_router(0);
    cluster.vouch_for(GroupId::CATALOG, old);
    let is_asked = Rc::new(Cell::new(false));
    let noted = is_asked.clone();
    cluster.lose(move |_, it| {
        noted.set(noted.get() || matches!(it, Request::Definition(DefinitionRequest::Probe(_))));
        if matches!(it, Request::Definition(DefinitionRequest::Probe(_) | DefinitionRequest::FetchCopy(_))) {
            Lose::Request
        } else {
            Lose::Nothing
        }
    });
    cluster.pass_until(|_| is_asked.get());
    while cluster.run(1, async |it| it.begin().await?.balancer().remove_group("g2").await).unwrap().state
        != RemovalState::Completed
    {
        cluster.pass(100);
    }
    hold_up_adoption(&mut cluster);
    cluster.pass(400_000);
    assert_eq!(cluster.rows(G0, Table::Documents, &[]), before);
    check_is_adopted(&mut cluster);
}

#[test]
fn nor_on_that_of_one_whose_removal_the_catalog_has_forgotten_too() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_secs(1)));
    cluster.add_group(1);
    cluster.add_group(2);
    let old = cluster.store_of(GroupId::CATALOG);
    while cluster.run(1, async |it| it.begin().await?.balancer().remove_group("g2").await).unwrap().state
        != RemovalState::Completed
    {
        cluster.pass(100);
    }
    fill(&mut cluster);
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g0").await).unwrap();
    let (before, mover) = (cluster.rows(G0, Table::Documents, &[]), cluster.worker(0).router().clone());
    mover.hold(HoldPoint::MoveCopying, None).unwrap();
    cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await);
    cluster.pass_until(|_| mover.parked(HoldPoint::MoveCopying) == 1);
    cluster.kill_router(0);
    hold_up_adoption(&mut cluster);
    cluster.vouch_for(GroupId::CATALOG, old);
    cluster.pass(400_000);
    assert_eq!(cluster.rows(G0, Table::Documents, &[]), before);
    check_is_adopted(&mut cluster);
}

#[test]
fn but_it_still_tells_a_recipient_of_a_drop() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_secs(1)));
    cluster.vouch_for(GroupId::CATALOG, cluster.store_of(GroupId::CATALOG));
    fill(&mut cluster);
    cluster.add_group(1);
    let mover = cluster.worker(0).router().clone();
    mover.hold(HoldPoint::MoveCopying, None).unwrap();
    cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await);
    cluster.pass_until(|_| mover.parked(HoldPoint::MoveCopying) == 1);
    cluster.kill_router(0);
    cluster.lose(|to, it| {
        if to == G1 && matches!(it, Request::Definition(DefinitionRequest::Install(_))) {
            Lose::Request
        } else {
            Lose::Nothing
        }
    });
    cluster.run(1, async |it| it.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
    cluster.kill_router(1);
    cluster.heal();
    let holds_it = |cluster: &Cluster| cluster.rows(G1, Table::Records, b"o") > 0;
    assert!(holds_it(&cluster));
    cluster.pass_until(|cluster| !holds_it(cluster));
}

#[test]
fn a_running_router_agrees_with_a_vouched_catalog() {
    let mut cluster = Cluster::new(1);
    let old = cluster.store_of(GroupId::CATALOG);
    fill(&mut cluster);
    cluster.vouch_for(GroupId::CATALOG, old);
    for router in 0..3 {
        cluster.run(router, async |client| client.write(insert(rawdoc! {})).await).unwrap();
    }
    assert_eq!([0, 1, 2].map(|router| found(&mut cluster, router).unwrap()), [13; 3]);
}

#[test]
fn what_a_vouched_catalog_still_has_is_served_in_its_later_elections() {
    const SOME: &str = "freight.some";
    for is_forgotten in [false, true] {
        let mut cluster = Cluster::new(1);
        let empty = cluster.store_of(GroupId::CATALOG);
        let make = |cluster: &mut Cluster| {
            fill(cluster);
            let view = View::new("stock", vec![bytes(rawdoc! { "$limit": 2 })]);
            cluster
                .run(0, async |it| it.begin().await?.ddl().define_view(SOME, view, ViewChange::Create).await)
                .unwrap();
        };
        make(&mut cluster);
        cluster.run(0, async |client| client.write(insert(rawdoc! {})).await).unwrap();
        let index = bytes(rawdoc! { "key": { "count": 1 }, "name": "count" });
        cluster.run(0, async |it| it.begin().await?.ddl().create_indexes(STOCK, vec![index]).await).unwrap();
        cluster.vouch_for(GroupId::CATALOG, if is_forgotten { empty } else { cluster.store_of(GroupId::CATALOG) });
        // This one does nothing that would give it the routes.
        cluster.paused = Some(2);
        is_forgotten.then(|| make(&mut cluster));
        cluster.pass(3000);
        cluster.paused = None;
        cluster.pass(3000);

        cluster.lose_primary(GroupId::CATALOG);
        let count = async |it: Client| it.begin().await?.count(SOME, query(rawdoc! {}), 0, None).await;
        assert_eq!(found(&mut cluster, 2).unwrap(), 11);
        assert_eq!(cluster.run(2, count).unwrap(), 2);
    }
}

/// A paused router has the lost group's word that the collection was empty, which would let its ranges be given away.
#[test]
fn a_lost_groups_word_on_a_sharding_does_not_hide_what_its_successor_holds() {
    for steps in 0.. {
        let mut cluster = Cluster::new(1);
        fill(&mut cluster);
        let clear = WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false };
        cluster.run(0, async |client| client.write(clear).await).unwrap();
        cluster.add_group(1);
        let key = bytes(rawdoc! { "_id": "hashed" });
        let sharding = cluster.start(0, async |it| it.begin().await?.ddl().shard_collection(STOCK, key, false).await);
        cluster.pass(steps);
        if sharding.is_done() {
            return;
        }
        cluster.paused = Some(0);
        cluster.form_again(G0);
        cluster.run(1, async |it| it.begin().await?.ddl().add_group_again("g0", vec!["g0".into()]).await).unwrap();
        let documents = (0..10).map(|id| insert(rawdoc! { "_id": id })).collect();
        cluster.run(1, async |client| client.write_all(documents, false).await).unwrap();
        cluster.paused = None;
        cluster.finish(sharding).ok();
        for id in 0..10 {
            let found = cluster.run(2, async move |client| client.find(find(rawdoc! { "_id": id })).await);
            assert_eq!(numbers(&found.unwrap(), "_id"), [id], "after {steps} steps");
        }
    }
}

/// Such a write leaves its receipt in every group.
#[test]
fn a_write_that_was_reported_aborted_misses_no_collection_in_a_group_that_is_joining() {
    let mut cluster = Cluster::new(2);
    assert_eq!(cluster.status(1, id(1)), Status::Aborted);
    cluster.start_group(G2);
    cluster.lose(|to, it| {
        if to == G2 && matches!(it, Request::Commit(CommitRequest::Poll(_))) { Lose::Request } else { Lose::Nothing }
    });
    let adding = cluster.start(2, async |it| it.begin().await?.ddl().add_group("g2", vec!["g2".into()]).await);
    cluster.pass(500);
    cluster.run(0, async |it| it.retryable(id(2)).write(add(0, 1)).await).unwrap();
    let refusal = cluster.run(0, async |it| it.retryable(id(1)).write(add(0, 1)).await).unwrap_err();
    assert_eq!(refusal.cause.code, Code::TransactionTooOld);
    cluster.heal();
    cluster.finish(adding).unwrap();
    assert_eq!(cluster.status(1, id(1)), Status::Aborted);
}

/// A move that has the turn keeps the old generation from being retired until the successor is listed.
#[test]
fn a_global_index_is_not_copied_from_a_successor_that_is_joining() {
    let mut cluster = Cluster::with_stock();
    for number in 3..40 {
        let document = rawdoc! { "_id": number, "site": number % 2, "count": number };
        cluster.run(0, async |it| it.write(insert(document)).await).unwrap();
    }
    let index = async |it: Client| {
        let global = bytes(rawdoc! { "key": { "count": 1 }, "name": "count", "global": true });
        it.begin().await?.ddl().create_indexes(STOCK, vec![global]).await
    };
    let move_last = |to| {
        async move |it: Client| {
            it.begin().await?.ddl().move_range(STOCK, RangeChoice::Holding(bytes(rawdoc! { "site": 2 })), to).await
        }
    };
    cluster.run(0, index).unwrap();
    cluster.run(0, move_last("g0")).unwrap();
    cluster.lose(|_, it| match it {
        Request::Transfer(step) if matches!(**step, Transfer::HandOver(_)) => Lose::Request,
        Request::Cluster(ClusterRequest::Enrol(_)) => Lose::Request,
        _ => Lose::Nothing,
    });
    cluster.start(1, move_last("g1"));
    cluster.pass(200);
    cluster.kill_router(1);
    cluster.form_again(G2);
    let accepting = cluster.start(0, async |it| it.begin().await?.ddl().add_group_again("g2", vec!["g2".into()]).await);
    cluster.pass(200);
    assert!(!accepting.is_done());
    cluster.run(0, index).unwrap();
    cluster.heal();
    cluster.finish(accepting).unwrap();
    for number in 3..40 {
        let found = cluster.run(2, async move |it| it.find(find(rawdoc! { "count": number })).await).unwrap();
        assert_eq!(numbers(&found, "_id"), [number]);
    }
}
