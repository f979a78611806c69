//! A whole transaction that is run again under its old ID, through a router that has never heard of it.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{GroupId, Request, TransactionId, Transfer, request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};

fn run(cluster: &mut Cluster, router: usize, id: TransactionId, writes: Vec<WriteOp>) -> Result<(), Code> {
    let token = cluster.write_in(router, id, writes).map_err(|error| error.cause.code)?;
    cluster.commit(router, id, Some(token)).map_err(|error| error.cause.code)
}

fn start_move(cluster: &mut Cluster, site: i32, to: &'static str) -> Pending<Result<()>> {
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
    cluster.start(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, to).await)
}

fn move_site(cluster: &mut Cluster, site: i32, to: &'static str) {
    let moving = start_move(cluster, site, to);
    cluster.finish(moving).unwrap();
    cluster.pass(100);
}

/// Leaves the next move to `group` stuck once a batch with sessions has been packed.
fn stall_sessions_to(cluster: &mut Cluster, group: GroupId) {
    cluster.lose(move |to, request| match request {
        Request::Transfer(it)
            if to == group
                && matches!(&**it, Transfer::Import(request::Import { migration_batch, .. }) if !migration_batch.sessions.is_empty()) =>
        {
            Lose::Request
        }
        _ => Lose::Nothing,
    });
}

const USED: Result<(), Code> = Err(Code::ConflictingOperationInProgress);

#[test]
fn a_committed_id_follows_its_range_from_group_to_group() {
    let mut cluster = Cluster::with_stock();
    run(&mut cluster, 0, id(1), vec![add(0, 1)]).unwrap();
    for (router, to) in [(1, "g1"), (2, "g2")] {
        move_site(&mut cluster, 0, to);
        assert_eq!(run(&mut cluster, router, id(1), vec![add(0, 1)]), USED);
    }
    assert_eq!(cluster.status(1, id(1)), Status::Committed);
    run(&mut cluster, 1, TransactionId { number: 2, ..id(1) }, vec![add(0, 10)]).unwrap();
    assert_eq!(cluster.counts(), [11, 0, 0]);
}

#[test]
fn so_does_one_that_commits_while_the_range_is_being_copied() {
    let mut cluster = Cluster::with_stock();
    stall_sessions_to(&mut cluster, G1);
    let moving = start_move(&mut cluster, 0, "g1");
    cluster.pass(100);
    assert!(!moving.is_done());
    run(&mut cluster, 2, id(1), vec![add(0, 1), add(2, 1)]).unwrap();
    cluster.heal();
    cluster.finish(moving).unwrap();
    assert_eq!(run(&mut cluster, 1, id(1), vec![add(0, 1)]), USED);
    assert_eq!(cluster.counts(), [1, 0, 1]);
}

#[test]
fn a_move_brings_what_its_collection_needs_though_the_move_beside_it_never_ends() {
    const OTHER: &str = "freight.other";
    let mut cluster = Cluster::with_stock();
    cluster.run(0, async |client| {
        client.begin().await.unwrap().ddl().create_collection(OTHER).await.unwrap();
        client.begin().await.unwrap().ddl().move_range(OTHER, RangeChoice::Everything, "g0").await.unwrap();
    });
    run(&mut cluster, 0, id(1), vec![add(0, 1)]).unwrap();
    cluster.run(0, async |client| client.retryable(id(2)).write(add(0, 10)).await).unwrap();
    cluster.elect(G0);
    let mut first = None;
    cluster.lose(move |_, request| match request {
        Request::Transfer(it) => match &**it {
            Transfer::Import(request::Import { migration_attempt, .. })
                if *first.get_or_insert(migration_attempt.collection) == migration_attempt.collection =>
            {
                Lose::Request
            }
            _ => Lose::Nothing,
        },
        _ => Lose::Nothing,
    });
    let beside =
        cluster.start(0, async |it| it.begin().await?.ddl().move_range(OTHER, RangeChoice::Everything, "g1").await);
    cluster.pass(100);
    move_site(&mut cluster, 0, "g1");
    assert!(!beside.is_done());
    assert_eq!(run(&mut cluster, 1, id(1), vec![add(0, 1)]), USED);
    cluster.run(1, async |client| client.retryable(id(2)).write(add(0, 10)).await).unwrap();
    assert_eq!(cluster.counts(), [11, 0, 0]);
}

#[test]
fn a_committed_id_does_not_apply_to_the_successor_of_a_dropped_collection() {
    for site in 0..3 {
        let mut cluster = Cluster::with_sites();
        let writes = || vec![insert(rawdoc! { "site": site, "count": 1 })];
        run(&mut cluster, 0, id(1), writes()).unwrap();
        cluster.run(0, async |client| client.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
        assert_eq!(run(&mut cluster, 1, id(1), writes()), USED);
    }
}

#[test]
fn a_retryable_write_cannot_take_a_committed_transactions_number() {
    let mut cluster = Cluster::with_stock();
    run(&mut cluster, 0, id(1), vec![add(0, 1)]).unwrap();
    let error = cluster.run(1, async |client| client.retryable(id(1)).write(add(0, 1)).await).unwrap_err();
    assert_eq!(error.cause.code, Code::TransactionTooOld);
}

#[test]
fn a_number_names_one_run_whichever_groups_and_routers_it_reaches() {
    let mut cluster = Cluster::with_stock();
    let write = |cluster: &mut Cluster, router, id| {
        cluster
            .run(router, async move |it| it.retryable(id).write(add(1, 1)).await)
            .map(drop)
            .map_err(|it| it.cause.code)
    };
    run(&mut cluster, 0, id(1), vec![add(0, 1)]).unwrap();
    assert_eq!(write(&mut cluster, 1, id(1)), Err(Code::TransactionTooOld));

    let token = cluster.write_in(0, id(2), vec![add(0, 1)]).unwrap();
    assert_eq!(write(&mut cluster, 1, id(2)), Err(Code::TransactionTooOld));
    cluster.commit(0, id(2), Some(token)).unwrap_err();

    assert_eq!([write(&mut cluster, 1, id(3)), write(&mut cluster, 2, id(3))], [Ok(()), Ok(())]);
    assert_eq!(run(&mut cluster, 0, id(3), vec![add(0, 1)]), Err(Code::ConflictingOperationInProgress));
    assert_eq!(cluster.counts(), [1, 1, 0]);
}

/// As when an application sends several at once in one session.
#[test]
fn a_retryable_write_may_be_overtaken_by_another_in_another_group_but_not_by_a_transaction() {
    let mut cluster = Cluster::with_stock();
    let write = |cluster: &mut Cluster, number, site| {
        let id = TransactionId { number, ..id(1) };
        let written = cluster.run(site as usize, async move |it| it.retryable(id).write(add(site, 1)).await);
        written.map(drop).map_err(|it| it.cause.code)
    };
    run(&mut cluster, 0, TransactionId { number: 2, ..id(1) }, vec![add(0, 1)]).unwrap();
    assert_eq!(write(&mut cluster, 4, 0), Ok(()));
    let overtaken = [1, 2, 3].map(|number| write(&mut cluster, number, 1));
    assert_eq!(overtaken, [Err(Code::TransactionTooOld), Err(Code::TransactionTooOld), Ok(())]);
    run(&mut cluster, 2, TransactionId { number: 3, ..id(1) }, vec![add(2, 1)]).unwrap_err();
    assert_eq!(cluster.counts(), [2, 1, 0]);
}

/// As they also are in a router that has just started.
#[test]
fn a_retryable_write_waits_for_claim_replicas_whose_links_have_only_just_gone_down() {
    let mut cluster = Cluster::with_stock();
    run(&mut cluster, 0, id(1), vec![add(0, 1)]).unwrap();
    let groups = [G0, G1, G2];
    groups.into_iter().for_each(|group| cluster.drop_link(1, group));
    let write = cluster.start(1, async |client| client.retryable(id(1)).write(add(1, 1)).await);
    cluster.pass(100);
    groups.into_iter().for_each(|group| cluster.mend_link(1, group));
    assert_eq!(cluster.finish(write).unwrap_err().cause.code, Code::TransactionTooOld);
}

#[test]
fn a_retryable_write_does_not_count_its_routers_pause_against_its_claim_replicas() {
    for steps in 1..6 {
        let mut cluster = Cluster::with_stock();
        run(&mut cluster, 0, id(1), vec![add(0, 1)]).unwrap();
        // Its claims leave only as it wakes, and are answered promptly.
        let sent = cluster.instant() + std::time::Duration::from_millis(2050);
        let write = cluster.start(1, async |client| client.retryable(id(1)).write(add(1, 1)).await);
        for _ in 0..steps {
            cluster.lags = [G0, G1, G2].map(|group| (group, sent - cluster.instant())).into();
            cluster.pass(1);
        }
        cluster.lags.clear();
        cluster.paused = Some(1);
        cluster.pass(2000);
        cluster.paused = None;
        assert_eq!(cluster.finish(write).unwrap_err().cause.code, Code::TransactionTooOld);
    }
}

#[test]
fn a_retryable_write_needs_only_its_own_group() {
    for is_full in [false, true] {
        let mut cluster = Cluster::with_stock();
        for group in [G1, G2] {
            if is_full { cluster.set_disk_full(group, true) } else { cluster.lose_primary(group) }
        }
        cluster.lose_primary(waybill_protocol::GroupId::CATALOG);
        for session in 1..4 {
            cluster.run(0, async move |client| client.retryable(id(session)).write(add(0, 1)).await).unwrap();
        }
    }
}

#[test]
fn a_refused_id_follows_its_range() {
    // In the ledger's first block, and in a later one.
    for number in [1, 5000] {
        let (mut cluster, id) = (Cluster::with_stock(), TransactionId { number, ..id(1) });
        let token = cluster.write_in(0, id, vec![add(0, 1)]).unwrap();
        cluster.commit(2, id, Some(token)).unwrap_err();
        move_site(&mut cluster, 0, "g1");
        assert_eq!(run(&mut cluster, 1, id, vec![add(0, 1)]), Err(Code::NoSuchTransaction));
    }
}

#[test]
fn a_status_that_a_token_settles_is_told_to_the_other_groups() {
    let mut cluster = Cluster::with_stock();
    let token = cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    let status = cluster.run(0, async |client| client.worker.transaction_status(id(1), Some(token)).await);
    assert_eq!(status.unwrap(), Status::Aborted);
    assert_eq!(run(&mut cluster, 1, id(1), vec![add(1, 1)]), Err(Code::NoSuchTransaction));
}

#[test]
fn a_status_is_pending_with_a_token_too_until_every_group_has_refused() {
    let mut cluster = Cluster::with_stock();
    let token = cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    let ask = |cluster: &mut Cluster| {
        let token = Some(token.clone());
        cluster.run(0, async |client| client.worker.transaction_status(id(1), token).await).unwrap()
    };
    cluster.lose_primary(G1);
    assert_eq!(ask(&mut cluster), Status::Pending);
    cluster.elect(G1);
    cluster.pass(1000);
    assert_eq!(ask(&mut cluster), Status::Aborted);
    assert_eq!(run(&mut cluster, 1, id(1), vec![add(1, 1)]), Err(Code::NoSuchTransaction));
}
