//! The time that a snapshot takes, and what a name means at that time.

use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::View;
use waybill_document::Code;
use waybill_protocol::{CommitRequest, DefinitionRequest, GroupId, Request, Timestamp};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};

const RATES: &str = "freight.rates";

/// How many documents there are, and when.
async fn count_at(client: &Client, namespace: &str, at: Option<Timestamp>) -> Result<(u64, Timestamp)> {
    let mut operation = client.in_mode(id(1).session, Mode::Snapshot { at }).begin().await?;
    let count = operation.count(namespace, query(rawdoc! {}), 0, None).await?;
    Ok((count, operation.read_time()))
}

/// A second read at the first's time must agree with it, or be refused.
fn check_repeats(cluster: &mut Cluster, namespace: &'static str, (count, time): (u64, Timestamp)) {
    match cluster.run(0, async move |client| count_at(&client, namespace, Some(time)).await) {
        Ok(again) => assert_eq!(again.0, count),
        Err(error) => assert_eq!(error.cause.code, Code::SnapshotUnavailable),
    }
}

fn check_repeats_after_each_step(set_up: impl Fn() -> Cluster, namespace: &'static str, change: impl Fn(&mut Cluster)) {
    for steps in 0.. {
        let mut cluster = set_up();
        let first = cluster.start(0, async move |client| count_at(&client, namespace, None).await);
        cluster.pass(steps);
        let was_done = first.is_done();
        cluster.paused = Some(0);
        change(&mut cluster);
        cluster.pass(5);
        cluster.paused = None;
        let first = cluster.finish(first).unwrap();
        check_repeats(&mut cluster, namespace, first);
        if was_done {
            return;
        }
    }
}

#[test]
fn a_snapshot_that_finds_no_collection_is_from_before_its_first_write() {
    let fill = |cluster: &mut Cluster| drop(cluster.run(1, async |it| it.write(insert(rawdoc! {})).await).unwrap());
    check_repeats_after_each_step(|| Cluster::new(1), STOCK, fill);
}

#[test]
fn a_group_that_answers_late_does_not_have_the_others_read_again() {
    let mut cluster = Cluster::with_stock();
    let token = cluster.write_in(1, id(1), vec![add(0, 1), add(1, 1)]).unwrap();
    let is_decision = |request: &Request| matches!(request, Request::Commit(CommitRequest::Decide(_)));
    let mut is_first = true;
    cluster.lose(move |to, request| match to == G0 && is_decision(request) && std::mem::take(&mut is_first) {
        true => Lose::Request,
        false => Lose::Nothing,
    });
    cluster.commit(1, id(1), Some(token)).unwrap();
    cluster.pass(20);
    cluster.requests.clear();
    let read = cluster.start(0, async |client| client.find(find(rawdoc! { "count": { "$gte": 0 } })).await);
    cluster.pass(20);
    let arrivals = (7..9).map(|id| insert(rawdoc! { "_id": id, "site": id % 2, "count": 0 }));
    let token = cluster.write_in(1, id(2), arrivals.collect()).unwrap();
    cluster.commit(1, id(2), Some(token)).unwrap();
    cluster.pass(20);
    assert!(!read.is_done());
    assert_eq!(numbers(&cluster.finish(read).unwrap(), "count"), [1, 1, 0]);
    let is_read = |(group, request): &&(GroupId, Request)| *group != G0 && matches!(request, Request::Read(_));
    assert_eq!(cluster.requests.iter().filter(is_read).count(), 2);
}

/// `RATES` becomes a view of so many sites, or with none a collection of one document.
async fn redefine(client: Client, sites: Option<i32>, is_dropped_first: bool) -> Result<()> {
    let mut operation = client.begin().await?;
    if is_dropped_first {
        operation.ddl().drop_collection(RATES).await?;
    }
    let Some(sites) = sites else { return operation.write(RATES, vec![insert(rawdoc! {})], true).await.map(drop) };
    let view = View::new("stock", vec![bytes(rawdoc! { "$match": { "site": { "$lt": sites } } })]);
    operation
        .ddl()
        .define_view(RATES, view, if is_dropped_first { ViewChange::Create } else { ViewChange::Replace })
        .await
}

/// What `RATES` is before and after, and whether it is dropped between.
const REDEFINITIONS: [(Option<i32>, Option<i32>, bool); 4] =
    [(None, Some(3), true), (Some(2), Some(3), true), (Some(2), Some(3), false), (Some(2), None, true)];

fn with_rates(sites: Option<i32>) -> Cluster {
    let mut cluster = Cluster::with_stock();
    cluster.run(0, async move |client| redefine(client, sites, true).await).unwrap();
    cluster
}

#[test]
fn a_first_read_and_its_repeat_agree_on_what_a_name_means() {
    for (before, after, drops) in REDEFINITIONS {
        let change = |cluster: &mut Cluster| cluster.run(1, async move |it| redefine(it, after, drops).await).unwrap();
        check_repeats_after_each_step(|| with_rates(before), RATES, change);
    }
}

#[test]
fn so_do_reads_on_either_side_of_a_change_that_was_paused() {
    for (before, after, drops) in REDEFINITIONS {
        for steps in 0.. {
            let mut cluster = with_rates(before);
            let change = cluster.start(1, async move |client| redefine(client, after, drops).await);
            cluster.pass(steps);
            let was_done = change.is_done();
            cluster.paused = Some(1);
            cluster.pass(5);
            let (count, time) = cluster.run(0, async |client| count_at(&client, RATES, None).await).unwrap();
            cluster.paused = None;
            cluster.finish(change).unwrap();
            check_repeats(&mut cluster, RATES, (count, time));
            if was_done {
                break;
            }
        }
    }
}

/// Gives `RATES` a full collection to show, and then drops the one that it showed.
async fn switch_source(client: Client, from: &str, to: &str) -> Result<()> {
    let mut operation = client.begin().await?;
    operation.write(&format!("freight.{to}"), vec![insert(rawdoc! {})], true).await?;
    let change = if from.is_empty() { ViewChange::Create } else { ViewChange::Replace };
    operation.ddl().define_view(RATES, View::new(to, Vec::new()), change).await?;
    operation.ddl().drop_collection(&format!("freight.{from}")).await.map(drop)
}

#[test]
fn an_ordinary_read_of_a_view_uses_the_definition_that_held_at_its_time() {
    const COPY: &str = "freight.copy";
    let count = async |client: Client, copies: bool| {
        let mut operation = client.begin().await?;
        if copies {
            operation.aggregate(RATES, &[bytes(rawdoc! { "$out": "copy" })], None, Batching::default()).await?;
        }
        operation.count(if copies { COPY } else { RATES }, query(rawdoc! {}), 0, None).await
    };
    for copies in [false, true] {
        // The reader is paused twice, and the second time the view becomes again what it was.
        for (steps, more_steps) in (0..6).flat_map(|steps| (0..6).map(move |more| (steps, more))) {
            let mut cluster = Cluster::new(1);
            cluster.run(1, async |client| switch_source(client, "", "blue").await).unwrap();
            let reading = cluster.start(0, async move |client| count(client, copies).await);
            for (steps, from, to) in [(steps, "blue", "green"), (more_steps, "green", "blue")] {
                cluster.pass(steps);
                cluster.paused = Some(0);
                cluster.run(1, async move |client| switch_source(client, from, to).await).unwrap();
                cluster.paused = None;
            }
            assert_eq!(cluster.finish(reading), Ok(1), "after {steps} and {more_steps} steps");
        }
    }
}

/// The catalog's clock jumps at each step of the change. No freshness probe goes there, so the snapshot may be beneath it.
#[test]
fn a_transaction_reads_no_view_as_it_was_before_a_change_that_had_been_acknowledged() {
    const ON_RATES: &str = "freight.on_rates";
    // Nobody waits for it, and it would spread the catalog's time.
    let is_for_view_holder = |request: &Request| match request {
        Request::Definition(DefinitionRequest::Install(install)) => {
            install.collection.placed_at == Timestamp::ZERO && install.copy.is_some()
        }
        _ => false,
    };
    for ((before, after, drops), name) in REDEFINITIONS.into_iter().flat_map(|it| [(it, RATES), (it, ON_RATES)]) {
        for steps in 0.. {
            let mut cluster = with_rates(before);
            let view = View::new("rates", Vec::new());
            cluster
                .run(0, async |it| it.begin().await?.ddl().define_view(ON_RATES, view, ViewChange::Create).await)
                .unwrap();
            cluster.paused = Some(0);
            let change = cluster.start(1, async move |client| redefine(client, after, drops).await);
            cluster.pass(steps);
            if change.is_done() {
                break;
            }
            cluster.set_clock_ahead(GroupId::CATALOG, Duration::from_secs(30));
            cluster.lose(move |_, request| if is_for_view_holder(request) { Lose::Request } else { Lose::Nothing });
            cluster.finish(change).unwrap();
            cluster.paused = None;
            let mut count_in = |id| {
                let count = async move |it: Client| {
                    it.in_transaction(id).begin().await?.count(name, query(rawdoc! {}), 0, None).await
                };
                cluster.run(0, count).map_err(|error| error.advice)
            };
            let (first, expected) = (count_in(id(1)), Ok(after.map_or(1, |sites| sites as u64)));
            assert!(first == expected || first == Err(Advice::RerunTransaction), "{name}: {first:?}, not {expected:?}");
            assert_eq!(count_in(id(2)), expected);
        }
    }
}

/// Its groups serve it until they hear of the drop, so a backup that lacks it must have all that was written until then.
#[test]
fn a_backup_lacks_no_collection_that_was_still_in_use_after_its_time() {
    let mut cluster = Cluster::with_stock();
    cluster.lose(|_, request| match request {
        Request::Definition(DefinitionRequest::Install(install)) if install.collection.dropped => Lose::Request,
        _ => Lose::Nothing,
    });
    let dropping = cluster.start(1, async |client| client.begin().await?.ddl().drop_collection(STOCK).await);
    cluster.pass(20);
    let backup = cluster.start(0, async |client| {
        let time = client.begin().await.unwrap().admin().hold_snapshot().await.unwrap();
        let mut snapshot = client.in_mode(id(1).session, Mode::Snapshot { at: Some(time) }).begin().await.unwrap();
        (time, snapshot.admin().list_snapshot().await.unwrap().collections.len())
    });
    cluster.pass(50);
    assert_eq!(cluster.run(2, async |client| client.write(add(2, 1)).await).unwrap().matched, 1);
    let in_use_at = cluster.worker(2).cluster_time();
    cluster.heal();
    let (time, collections) = cluster.finish(backup);
    assert!(collections == 1 || time > in_use_at);
    cluster.finish(dropping).unwrap();
}

fn start_backup(cluster: &mut Cluster) -> Pending<Result<Vec<String>>> {
    cluster.start(0, async |client| {
        let at = Some(client.begin().await?.admin().hold_snapshot().await?);
        let listing =
            client.in_mode(id(1).session, Mode::Snapshot { at }).begin().await?.admin().list_snapshot().await?;
        Ok(listing.collections.into_iter().map(|collection| collection.namespace).collect())
    })
}

/// The group is slow to reply, so each drop is still under way when the next begins.
#[test]
fn a_backup_fails_sooner_than_take_a_time_amid_a_drop() {
    let mut cluster = Cluster::new(1);
    let names = Vec::from_iter((0..250).map(|number| format!("freight.n{number}")));
    for name in names.clone() {
        cluster.run(1, async move |client| client.begin().await?.ddl().create_collection(&name).await).unwrap();
    }
    cluster.lags.insert(G0, Duration::from_millis(80));
    let mut backup = None;
    for name in names {
        cluster.start(1, async move |client| client.begin().await?.ddl().drop_collection(&name).await);
        cluster.pass(100);
        backup.get_or_insert_with(|| start_backup(&mut cluster));
    }
    assert_eq!(cluster.finish(backup.unwrap()).map_err(|error| error.cause.code), Err(Code::SnapshotUnavailable));
    let backup = start_backup(&mut cluster);
    assert_eq!(cluster.finish(backup), Ok(Vec::new()));
}

#[test]
fn a_backup_needs_no_room_in_the_catalog_for_a_drop_or_a_new_collection() {
    for is_replaced in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster.run(1, async |client| client.begin().await?.ddl().create_collection("freight.other").await).unwrap();
        let token = cluster.run(2, async |client| {
            let mut operation = client.in_transaction(id(2)).begin().await.unwrap();
            operation.write("freight.new", vec![insert(rawdoc! { "_id": 1 })], true).await.unwrap();
            operation.succeed()
        });
        cluster.lose(|_, request| match request {
            Request::Definition(DefinitionRequest::Install(install)) if install.collection.dropped => Lose::Request,
            _ => Lose::Nothing,
        });
        cluster.start(1, async move |client| match is_replaced {
            true => client.begin().await?.ddl().rename_collection(STOCK, "freight.other", true).await,
            false => client.begin().await?.ddl().drop_collection(STOCK).await.map(drop),
        });
        cluster.pass(50);
        cluster.kill_router(1);
        cluster.set_disk_full(GroupId::CATALOG, true);
        cluster.heal();
        cluster.commit(2, id(2), token).unwrap();
        let backup = start_backup(&mut cluster);
        assert_eq!(cluster.finish(backup).unwrap(), ["freight.new", "freight.other"]);
    }
}

/// Whatever time the backup picks, one is open then, and commits before the backup asks about it.
#[test]
fn transactions_that_make_collections_without_a_break_do_not_put_a_backup_off() {
    let mut cluster = Cluster::new(1);
    cluster.lags.insert(G0, Duration::from_millis(80));
    let mut backup = None;
    for number in 1..=100 {
        cluster.start(1, async move |client| {
            let mut operation = client.in_transaction(id(number)).begin().await.unwrap();
            operation.write(&format!("freight.n{number}"), vec![insert(rawdoc! {})], true).await.unwrap();
            let token = operation.succeed();
            client.worker.commit_transaction(id(number), token, None).await
        });
        cluster.pass(40);
        if number == 10 {
            backup = Some(start_backup(&mut cluster));
        }
    }
    assert!(backup.as_ref().unwrap().is_done());
    cluster.finish(backup.unwrap()).unwrap();
}
