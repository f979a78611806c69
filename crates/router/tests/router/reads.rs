use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{ReadTime, Request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

const DOCUMENTS: i32 = 300;

fn rank_of(id: i32) -> i32 {
    id * 7 % DOCUMENTS
}

fn with_many() -> Cluster {
    let mut cluster = Cluster::with_sites();
    let documents =
        (0..DOCUMENTS).map(|id| insert(rawdoc! { "_id": id, "site": id % 3, "rank": rank_of(id), "count": 0 }));
    cluster.run(0, async |client| client.write_all(documents.collect(), false).await).unwrap();
    cluster
}

#[test]
fn sorts_skips_and_limits_agree_with_a_plain_list_with_an_index_or_without() {
    let mut cluster = with_many();
    let mut expected: Vec<_> = (0..DOCUMENTS).collect();
    expected.sort_by_key(|&id| -rank_of(id));
    for indexed in [false, true] {
        if indexed {
            let spec = bytes(rawdoc! { "key": { "rank": 1 }, "name": "rank" });
            cluster.run(0, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await).unwrap();
        }
        for (skip, limit) in [(0, None), (0, Some(1)), (95, Some(110)), (290, Some(50)), (400, None)] {
            let mut sorted = Find { skip, limit, projection: Some(bytes(rawdoc! { "_id": 1 })), ..find(rawdoc! {}) };
            sorted.query.sort = Some(bytes(rawdoc! { "rank": -1 }));
            let found = cluster.run(1, async |client| client.find(sorted).await).unwrap();
            let wanted: Vec<_> =
                expected.iter().copied().skip(skip as usize).take(limit.unwrap_or(999) as usize).collect();
            assert_eq!(numbers(&found, "_id"), wanted);
            let count = cluster
                .run(1, async move |client| client.begin().await?.count(STOCK, query(rawdoc! {}), skip, limit).await);
            assert_eq!(count, Ok(wanted.len() as u64));
        }
    }
}

#[test]
fn explain_names_an_index_that_another_router_has_just_made() {
    let mut cluster = Cluster::with_stock();
    let spec = bytes(rawdoc! { "key": { "count": 1 }, "name": "count" });
    cluster.run(0, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await).unwrap();
    let plans = cluster.run(1, async |client| {
        client
            .begin()
            .await?
            .admin()
            .explain(STOCK, query(rawdoc! { "count": 0 }), &Default::default(), None, false)
            .await
    });
    assert_eq!(plans.unwrap().iter().filter(|plan| plan.stages.get_document("inputStage").is_ok()).count(), 3);
}

#[test]
fn a_sort_without_an_index_or_a_limit_is_bounded() {
    let mut cluster = with_many();
    let pad = update(rawdoc! {}, rawdoc! { "$set": { "note": "x".repeat(200) } }, false, true);
    cluster.run(0, async |client| client.write(pad).await).unwrap();
    for (limit, expected) in [(None, Err(Code::QueryExceededMemoryLimitNoDiskUseAllowed)), (Some(5), Ok(5))] {
        let mut sorted = Find { limit, ..find(rawdoc! {}) };
        sorted.query.sort = Some(bytes(rawdoc! { "rank": 1 }));
        let found = cluster.run(0, async |client| client.find(sorted).await);
        assert_eq!(found.map(|found| found.len()).map_err(|error| error.cause.code), expected);
    }
}

#[test]
fn a_cursor_keeps_its_time_through_writes_and_a_failover_and_belongs_to_its_session() {
    let mut cluster = with_many();
    let mut batch = cluster
        .run(0, async |client| client.begin().await?.find(STOCK, find(rawdoc! {}), Batching::default()).await)
        .unwrap();
    let change_all = update(rawdoc! {}, rawdoc! { "$inc": { "count": 1 } }, false, true);
    assert_eq!(cluster.run(1, async |client| client.write(change_all).await).unwrap().modified, DOCUMENTS as u64);
    cluster.elect(G1);

    let cursor = batch.cursor.unwrap();
    let stranger = cluster.run(0, async move |client| {
        client.in_mode(id(1).session, Mode::Plain).begin().await?.get_more(STOCK, cursor, None).await
    });
    assert!(stranger.is_err());
    let rest = cluster.run(0, async move |client| client.begin().await?.get_more(STOCK, cursor, None).await).unwrap();
    batch.documents.extend(rest.documents);
    assert_eq!((numbers(&batch.documents, "count"), rest.cursor), (vec![0; DOCUMENTS as usize], None));
    assert_eq!(cluster.worker(0).router().stats().open_cursors, 0);
}

#[test]
fn a_fresh_read_takes_one_round_unless_a_group_has_changed_after_another_read() {
    let mut cluster = Cluster::with_stock();
    cluster.counts();
    cluster.requests.clear();
    cluster.counts();
    assert_eq!(cluster.requests.len(), 3);

    // Only the first router has seen the time of this write, which is an hour ahead of every other clock.
    cluster.set_clock_ahead(G1, Duration::from_secs(3600));
    cluster.run(0, async |client| client.write(add(1, 5)).await).unwrap();
    cluster.requests.clear();
    assert_eq!(cluster.counts(), [0, 5, 0]);
    let again = cluster.requests.iter().filter_map(|(group, request)| match request {
        Request::Read(read) => matches!(read.time, ReadTime::At(_)).then_some(*group),
        _ => None,
    });
    assert_eq!(again.collect::<Vec<_>>(), [G0, G2]);
}

#[test]
fn a_snapshot_session_repeats_its_first_time_in_other_groups() {
    let mut cluster = Cluster::with_stock();
    let read = |site: i32, at| {
        async move |client: Client| {
            let mut operation = client.in_mode(id(1).session, Mode::Snapshot { at }).begin().await?;
            let batch = operation.find(STOCK, find(rawdoc! { "site": site }), Batching::default()).await?;
            Ok::<_, Error>((numbers(&batch.documents, "count"), operation.read_time()))
        }
    };
    cluster.run(1, async |client| client.write(add(1, 1)).await).unwrap();
    let (_, time) = cluster.run(0, read(0, None)).unwrap();
    cluster.run(1, async |client| client.write(add(1, 1)).await).unwrap();
    assert_eq!(cluster.run(2, read(1, Some(time))), Ok((vec![1], time)));

    cluster.run(1, async |client| client.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
    assert_eq!(cluster.run(2, read(1, Some(time))).unwrap_err().cause.code, Code::SnapshotUnavailable);
}

#[test]
fn distinct_and_aggregate_span_groups() {
    let mut cluster = with_many();
    let sites = cluster.run(1, async |client| client.begin().await?.distinct(STOCK, "site", query(rawdoc! {})).await);
    assert_eq!(sites.unwrap().into_iter().map(|site| site.unwrap().as_i32().unwrap()).collect::<Vec<_>>(), [0, 1, 2]);
    let stages = [
        rawdoc! { "$match": { "_id": { "$lt": 200 } } },
        rawdoc! { "$group": { "_id": "$site", "n": { "$sum": 1 } } },
        rawdoc! { "$sort": { "_id": 1 } },
    ];
    let batch = cluster.run(1, async |client| {
        client.begin().await?.aggregate(STOCK, &stages.map(bytes), None, Batching::default()).await
    });
    assert_eq!(numbers(&batch.unwrap().documents, "n"), [67, 67, 66]);
}

#[test]
fn an_election_holds_up_only_the_requests_for_its_group() {
    let mut cluster = Cluster::with_stock();
    cluster.lose_primary(G1);
    cluster.lose_primary(waybill_protocol::GroupId::CATALOG);
    let waiting = cluster.start(0, async |client| client.find(find(rawdoc! { "site": 1 })).await);
    let limited = cluster.run(0, async |mut client| {
        client.context.time_limit = Some(Duration::from_secs(5));
        client.find(find(rawdoc! { "site": 1 })).await
    });
    assert_eq!(limited.unwrap_err().cause.code, Code::MaxTimeMSExpired);
    cluster.run(0, async |client| client.write(add(2, 1)).await).unwrap();
    assert!(!waiting.is_done());
    cluster.elect(G1);
    assert_eq!(cluster.finish(waiting).unwrap().len(), 1);

    cluster.lose_primary(G1);
    let error = cluster.run(0, async |client| client.retryable(id(1)).write(add(1, 1)).await).unwrap_err();
    assert_eq!((error.cause.code, error.advice), (Code::HostUnreachable, Advice::RepeatWrite));
}

/// Two drivers write in turn, the first where the clock has jumped. A read that overlaps both may show only the second.
/// That is no step back, and no read that follows shows less, though the last write has been answered to nobody.
#[test]
fn a_read_that_shows_a_later_write_without_an_earlier_is_followed_by_none_that_goes_back() {
    let counts = async |client: Client| {
        let mut all = find(rawdoc! {});
        all.query.sort = Some(bytes(rawdoc! { "_id": 1 }));
        numbers(&client.find(all).await.unwrap(), "count")
    };
    for (has_election, is_transaction) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::with_stock();
        let is_read = |request: &Request| matches!(request, Request::Read(_));
        cluster.set_clock_ahead(G0, Duration::from_secs(30));
        cluster.lose(move |to, request| if to == G1 && is_read(request) { Lose::Request } else { Lose::Nothing });
        let overlapping = cluster.start(0, counts);
        cluster.pass(5);
        cluster.run(1, async |client| client.write(add(0, 1)).await).unwrap();
        cluster.run(2, async |client| client.write(add(1, 1)).await).unwrap();
        cluster.paused = Some(2);
        cluster.heal();
        assert_eq!(cluster.finish(overlapping), [0, 1, 0]);

        cluster.lose(move |_, request| if matches!(request, Request::Write(_)) { Lose::Reply } else { Lose::Nothing });
        let unanswered = cluster.start(1, async |client| client.write(add(0, 1)).await);
        cluster.pass(5);
        assert_eq!(cluster.run(0, counts), [2, 1, 0]);
        if has_election {
            cluster.elect(G0);
        }
        cluster.paused = None;
        let last = async move |it: Client| counts(if is_transaction { it.in_transaction(id(1)) } else { it }).await;
        assert_eq!(cluster.run(2, last), [2, 1, 0]);
        assert!(!unanswered.is_done());
    }
}

#[test]
fn a_pipeline_that_is_too_long_is_refused_before_its_collections_are_looked_up() {
    let mut cluster = Cluster::with_stock();
    let stages = Vec::from_iter((0..2000).map(|number| bytes(rawdoc! { "$unionWith": format!("c{number}") })));
    let asked = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = asked.clone();
    cluster.lose(move |_, _| {
        counter.set(counter.get() + 1);
        Lose::Nothing
    });
    let run =
        async move |client: Client| client.begin().await?.aggregate(STOCK, &stages, None, Batching::default()).await;
    assert!(cluster.run(0, run).is_err());
    assert!(asked.get() < 100);
}
