//! A write whose request or reply is held up, while its collection changes in every way.

use std::cell::OnceCell;
use std::rc::Rc;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{GroupId, Request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};

const OTHER: &str = "freight.other";

#[derive(Clone, Copy, Debug)]
enum Step {
    Move(i32, &'static str),
    RenameAndBack,
    /// A new collection takes the name and the documents.
    CopyOver,
}

async fn take(step: Step, operation: &mut Operation) -> Result<()> {
    match step {
        Step::Move(site, to) => {
            operation.ddl().move_range(STOCK, RangeChoice::Holding(bytes(rawdoc! { "site": site })), to).await
        }
        Step::RenameAndBack => {
            operation.ddl().rename_collection(STOCK, OTHER, false).await?;
            operation.ddl().rename_collection(OTHER, STOCK, false).await
        }
        Step::CopyOver => {
            operation.aggregate(STOCK, &[bytes(rawdoc! { "$out": "other" })], None, Batching::default()).await?;
            operation.ddl().drop_collection(STOCK).await?;
            operation.ddl().rename_collection(OTHER, STOCK, false).await
        }
    }
}

/// Each adds one to the counts.
fn writes() -> Vec<WriteOp> {
    let add = |filter, upsert| update(filter, rawdoc! { "$inc": { "count": 1 } }, upsert, false);
    vec![
        add(rawdoc! { "site": 0 }, false),
        add(rawdoc! { "_id": 0 }, false),
        add(rawdoc! { "site": { "$lt": 1 } }, false),
        add(rawdoc! { "_id": 7 }, true),
        add(rawdoc! { "site": 0, "count": 0, "is_new": true }, true),
        insert(rawdoc! { "site": 0, "count": 1 }),
    ]
}

fn unsharded_stock() -> Cluster {
    let mut cluster = Cluster::new(3);
    for site in 0..3 {
        let document = insert(rawdoc! { "_id": site, "site": site, "count": 0 });
        cluster.run(site as usize, async |client| client.write(document).await).unwrap();
    }
    cluster
}

/// Loses the first request that would write it, or that one's reply, and pauses its router. Also returns that request.
fn hold_up(
    cluster: &mut Cluster,
    write: WriteOp,
    is_retryable: bool,
    loss: Lose,
) -> (Pending<Result<Applied>>, (GroupId, Request)) {
    let held = Rc::new(OnceCell::new());
    let first = held.clone();
    cluster.lose(move |group, request| {
        let is_write = group != GroupId::CATALOG && matches!(request, Request::Write(_));
        if is_write && first.set((group, request.clone())).is_ok() { loss } else { Lose::Nothing }
    });
    let writing =
        cluster.start(1, async move |it| if is_retryable { it.retryable(id(1)) } else { it }.write(write).await);
    cluster.pass(20);
    cluster.paused = Some(1);
    (writing, held.get().unwrap().clone())
}

/// Calls `check` with each write, whether it is retryable, and what is lost.
fn for_each_case(check: impl Fn(WriteOp, bool, Lose) -> (Applied, Cluster)) {
    for (number, write) in writes().into_iter().enumerate() {
        for (is_retryable, loss) in [false, true].into_iter().flat_map(|it| [(it, Lose::Request), (it, Lose::Reply)]) {
            let (applied, mut cluster) = check(write.clone(), is_retryable, loss);
            let told = applied.modified + u64::from(applied.upserted_id.is_some());
            assert_eq!((told, cluster.counts().iter().sum()), (1, 1), "write {number}, retryable: {is_retryable}");
        }
    }
}

#[test]
fn a_write_applies_once_though_its_collection_is_sharded_meanwhile() {
    for_each_case(|write, is_retryable, loss| {
        let mut cluster = unsharded_stock();
        let (writing, (group, late_copy)) = hold_up(&mut cluster, write, is_retryable, loss);
        let mut cluster = cluster.split_by_site();
        cluster.paused = None;
        let applied = cluster.finish(writing).unwrap();
        cluster.deliver_again(group, late_copy);
        (applied, cluster)
    });
}

#[test]
fn a_write_applies_once_though_its_router_answers_for_a_silent_group() {
    use Step::*;
    let stories: [&[Step]; 5] = [
        &[Move(0, "g1")],
        &[Move(0, "g1"), Move(0, "g0")],
        &[Move(1, "g0"), Move(1, "g2")],
        &[Move(0, "g2"), RenameAndBack],
        &[Move(0, "g2"), CopyOver],
    ];
    for story in stories {
        for_each_case(|write, is_retryable, loss| {
            let mut cluster = Cluster::with_stock();
            let (writing, (group, late_copy)) = hold_up(&mut cluster, write, is_retryable, loss);
            for &step in story {
                cluster.run(0, async move |client| take(step, &mut client.begin().await?).await).unwrap();
            }
            cluster.paused = None;
            cluster.lose_primary(group);
            cluster.pass(1500);
            cluster.elect(group);
            cluster.deliver_again(group, late_copy);
            (cluster.finish(writing).unwrap(), cluster)
        });
    }
}

#[test]
fn a_write_that_ran_before_its_collection_was_renamed_is_not_told_that_it_matched_nothing() {
    for is_retryable in [false, true] {
        let mut cluster = Cluster::with_stock();
        let (writing, _) = hold_up(&mut cluster, add(0, 1), is_retryable, Lose::Reply);
        cluster.run(0, async |it| it.begin().await?.ddl().rename_collection(STOCK, OTHER, false).await).unwrap();
        cluster.paused = None;
        assert_eq!(cluster.finish(writing).unwrap().modified, 1);
    }
}

#[test]
fn nor_is_it_refused_because_a_view_has_taken_the_name() {
    for (write, is_retryable) in writes().into_iter().flat_map(|write| [(write.clone(), false), (write, true)]) {
        for (loss, has_run) in [(Lose::Reply, true), (Lose::Request, false)] {
            let mut cluster = unsharded_stock();
            let (writing, _) = hold_up(&mut cluster, write.clone(), is_retryable, loss);
            let leave_a_view = async |it: Client| {
                it.begin().await?.ddl().rename_collection(STOCK, OTHER, false).await?;
                let view = View::new("other", Vec::new());
                it.begin().await?.ddl().define_view(STOCK, view, ViewChange::Create).await
            };
            cluster.run(0, leave_a_view).unwrap();
            cluster.paused = None;
            let told = cluster.finish(writing).map(|it| it.modified + u64::from(it.upserted_id.is_some()));
            let expected = if has_run { Ok(1) } else { Err(Code::CommandNotSupportedOnView) };
            assert_eq!(told.map_err(|it| it.cause.code), expected, "{write:?}, retryable: {is_retryable}");
            assert_eq!(cluster.counts().iter().sum::<i32>(), i32::from(has_run));
        }
    }
}

/// Adds one to every count. The first request to `held` is lost, or its reply is, and the router is then paused.
fn hold_up_many(cluster: &mut Cluster, held: GroupId, loss: Lose) -> Pending<Result<Vec<WriteOutcome>>> {
    let first = OnceCell::new();
    cluster.lose(move |group, request| {
        let is_held = group == held && matches!(request, Request::Write(_));
        if is_held && first.set(()).is_ok() { loss } else { Lose::Nothing }
    });
    let write = update(rawdoc! {}, rawdoc! { "$inc": { "count": 1 } }, false, true);
    let writing = cluster.start(1, async move |it| it.write_all(vec![write], true).await);
    cluster.pass(20);
    cluster.paused = Some(1);
    writing
}

#[test]
fn a_write_to_many_that_a_rename_stops_counts_what_its_first_copy_did() {
    for (loss, changed) in [(Lose::Reply, 3), (Lose::Request, 2)] {
        let mut cluster = Cluster::with_stock();
        let writing = hold_up_many(&mut cluster, G1, loss);
        cluster.run(0, async |it| it.begin().await?.ddl().rename_collection(STOCK, OTHER, false).await).unwrap();
        cluster.paused = None;
        let outcome = cluster.finish(writing).unwrap().remove(0);
        assert_eq!(outcome.result.as_ref().unwrap_err().code, Code::QueryPlanKilled);
        cluster.run(0, async |it| it.begin().await?.ddl().rename_collection(OTHER, STOCK, false).await).unwrap();
        assert_eq!((outcome.applied().modified, cluster.counts().iter().sum()), (changed as u64, changed));
    }
}

#[test]
fn so_does_one_whose_collection_is_sharded_meanwhile() {
    let mut cluster = unsharded_stock();
    let group = cluster.requests.iter().rev().find(|it| it.0 != GroupId::CATALOG && matches!(it.1, Request::Write(_)));
    let group = group.unwrap().0;
    let writing = hold_up_many(&mut cluster, group, Lose::Reply);
    let mut cluster = cluster.split_by_site();
    cluster.paused = None;
    let outcome = cluster.finish(writing).unwrap().remove(0);
    assert_eq!((outcome.applied().modified, cluster.counts()), (3, vec![1, 1, 1]));
}

#[test]
fn it_gives_no_count_if_the_group_with_the_receipts_has_been_removed() {
    let mut cluster = Cluster::with_balancer(3, Some(std::time::Duration::from_secs(1))).split_by_site();
    for site in 0..3 {
        cluster
            .run(1, async move |it| it.write(insert(rawdoc! { "_id": site, "site": site, "count": 0 })).await)
            .unwrap();
    }
    let writing = hold_up_many(&mut cluster, G1, Lose::Reply);
    cluster.run(0, async |it| {
        while it.begin().await.unwrap().balancer().remove_group("g1").await.unwrap().state != RemovalState::Completed {
            it.worker.sleep(std::time::Duration::from_millis(100)).await;
        }
    });
    cluster.run(0, async |it| it.begin().await?.ddl().rename_collection(STOCK, OTHER, false).await).unwrap();
    cluster.paused = None;
    let error = cluster.finish(writing).unwrap_err();
    assert_eq!((error.cause.code, error.advice), (Code::OutcomeUnknown, Advice::None));
    cluster.run(0, async |it| it.begin().await?.ddl().rename_collection(OTHER, STOCK, false).await).unwrap();
    assert_eq!(cluster.counts(), [1, 1, 1]);
}

#[test]
fn a_move_goes_on_if_its_donor_is_removed_before_it_has_answered() {
    let mut cluster = Cluster::with_balancer(3, Some(std::time::Duration::from_secs(1))).split_by_site();
    let first = OnceCell::new();
    cluster.lose(move |group, request| {
        let is_held = group == G1 && matches!(request, Request::Transfer(_) | Request::Records(_));
        if is_held && first.set(()).is_ok() { Lose::Request } else { Lose::Nothing }
    });
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1 }));
    let moving = cluster.start(1, async move |it| it.begin().await?.ddl().move_range(STOCK, range, "g2").await);
    cluster.pass(20);
    assert!(!moving.is_done());
    cluster.paused = Some(1);
    cluster.run(0, async |it| {
        while it.begin().await.unwrap().balancer().remove_group("g1").await.unwrap().state != RemovalState::Completed {
            it.worker.sleep(std::time::Duration::from_millis(100)).await;
        }
    });
    cluster.lose_primary(G1);
    cluster.paused = None;
    cluster.finish(moving).unwrap();
}
