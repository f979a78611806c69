//! Change streams, in the orders of events that seeds seldom or never reach.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::{Code, trusted};
use waybill_protocol::{ChangesRequest, CommitRequest, Document, GroupId, Request};
use waybill_router::*;
use waybill_storage::Table;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

fn start(watched: &str, start: StreamStart) -> impl AsyncFnOnce(Client) -> Result<Batch> + use<> {
    let (watched, batching) =
        (Watched { name: watched.into(), has_internal: false }, Batching { size: Some(0), ..Batching::default() });
    async move |client| client.begin().await?.watch(STOCK, watched, start, Presentation::default(), &[], batching).await
}

pub(crate) fn token(document: &[u8]) -> ResumeToken {
    ResumeToken::from_document(trusted(document)).unwrap()
}

/// Until the stream has been quiet for a second.
pub(crate) async fn drain(client: Client, mut batch: Batch) -> Result<Vec<Document>> {
    let mut events = Vec::new();
    while let Some(cursor) = batch.cursor {
        batch = client.begin().await?.get_more(STOCK, cursor, Some(7)).await?;
        if batch.documents.is_empty() {
            break;
        }
        events.append(&mut batch.documents);
    }
    Ok(events)
}

/// Each as its kind, its collection and its `_id`.
fn summary(events: &[Document]) -> Vec<String> {
    let line = |event: &Document| {
        let event = trusted(event);
        let collection = event.get_document("ns").and_then(|name| name.get_str("coll")).unwrap_or_default();
        let id = event.get_document("documentKey").map_or(String::new(), |key| key.get_i32("_id").unwrap().to_string());
        format!("{} {collection} {id}", event.get_str("operationType").unwrap()).trim().to_owned()
    };
    events.iter().map(line).collect()
}

impl Cluster {
    pub(crate) fn open_stream(&mut self) -> ResumeToken {
        token(&self.run(0, start("freight", StreamStart::Now)).unwrap().resume_token.unwrap())
    }

    pub(crate) fn events_after(&mut self, router: usize, token: &ResumeToken) -> Result<Vec<Document>> {
        let batch = self.run(router, start("freight", StreamStart::ResumeAfter(token.clone())))?;
        self.run(router, async |client| drain(client, batch).await)
    }

    fn add_one(&mut self, site: i32) {
        self.run(1, async move |client| client.write(add(site, 1)).await).unwrap();
    }

    /// Commits a transaction over `g0` and `g1`, of which only `g0` hears the decision until `heal`.
    fn half_decide(&mut self) {
        let token = self.write_in(0, id(1), vec![add(0, 1), add(1, 1)]).unwrap();
        self.lose(|group, request| match request {
            Request::Commit(CommitRequest::Decide(_)) if group == G1 => Lose::Request,
            _ => Lose::Nothing,
        });
        self.commit(0, id(1), Some(token)).unwrap();
    }

    pub(crate) fn remove_wholly(&mut self, name: &'static str) {
        let remove = async move |client: Client| client.begin().await?.balancer().remove_group(name).await;
        while self.run(0, remove).unwrap().state != RemovalState::Completed {
            self.pass(500);
        }
    }

    #[track_caller]
    fn assert_history_lost(&mut self, token: &ResumeToken) {
        assert_eq!(self.events_after(1, token).unwrap_err().cause.code, Code::ChangeStreamHistoryLost);
    }
}

#[test]
fn an_inherited_decision_holds_back_later_events_and_comes_whole() {
    let mut cluster = Cluster::with_stock();
    let opening = cluster.open_stream();
    cluster.half_decide();
    cluster.add_one(2);
    cluster.elect(G1);
    assert_eq!(cluster.events_after(2, &opening).unwrap().len(), 0);
    cluster.heal();
    cluster.pass_until(Cluster::is_quiet);
    let events = cluster.events_after(2, &opening).unwrap();
    assert_eq!(summary(&events), ["update stock 0", "update stock 1", "update stock 2"]);
}

#[test]
fn a_commit_whose_time_is_ahead_is_dated_before_its_reply_however_late_its_decision() {
    let mut cluster = Cluster::with_stock();
    let opening = cluster.open_stream();
    cluster.set_clock_ahead(G2, Duration::from_secs(60));
    cluster.add_one(2);
    let token = cluster.write_in(1, id(1), vec![add(0, 1), add(1, 1)]).unwrap();
    cluster.lose(|_, request| match request {
        Request::Commit(CommitRequest::Decide(_)) => Lose::Request,
        _ => Lose::Nothing,
    });
    cluster.commit(1, id(1), Some(token)).unwrap();
    cluster.run(1, async |client| client.write(insert(rawdoc! { "_id": 9, "site": 0 })).await).unwrap();
    cluster.pass(500);
    cluster.elect(G1);
    cluster.heal();
    cluster.pass_until(Cluster::is_quiet);
    let events = cluster.events_after(2, &opening).unwrap();
    assert_eq!(summary(&events), ["update stock 2", "update stock 0", "update stock 1", "insert stock 9"]);
    let dates = Vec::from_iter(events[1..].iter().map(|event| trusted(event).get_datetime("wallTime").unwrap()));
    assert_eq!(dates.iter().max(), dates.last());
    assert_eq!([G0, G1].map(|group| cluster.rows(group, Table::Records, b"q")), [0, 0]);
}

#[test]
fn a_stream_resumes_inside_a_large_commit_on_another_router_after_elections() {
    let mut cluster = Cluster::with_sites();
    let opening = cluster.open_stream();
    let inserts = (0..600).map(|id| insert(rawdoc! { "_id": id, "site": id % 3 })).collect();
    let recovery = cluster.write_in(0, id(1), inserts).unwrap();
    let commit = cluster.start(0, async |client| client.worker.commit_transaction(id(1), Some(recovery), None).await);
    cluster.pass_until(|cluster| cluster.statuses().any(|status| status.counters.commits_paused > 0));
    [G0, G1, G2].into_iter().for_each(|group| cluster.elect(group));
    cluster.finish(commit).unwrap();
    cluster.pass_until(Cluster::is_quiet);
    let events = cluster.events_after(0, &opening).unwrap();
    assert_eq!(summary(&events), Vec::from_iter((0..600).map(|id| format!("insert stock {id}"))));
    let middle = token(trusted(&events[299]).get_document("_id").unwrap().as_bytes());
    assert_eq!(cluster.events_after(1, &middle).unwrap(), events[300..]);
}

#[test]
fn a_half_decided_transaction_comes_whole_before_a_drop_or_a_rename() {
    for last in ["drop stock", "rename stock"] {
        let mut cluster = Cluster::with_stock();
        let opening = cluster.open_stream();
        cluster.half_decide();
        let change = cluster.start(1, async move |client| match last {
            "drop stock" => client.begin().await?.ddl().drop_collection(STOCK).await.map(drop),
            _ => client.begin().await?.ddl().rename_collection(STOCK, "freight.goods", false).await,
        });
        cluster.pass(100);
        cluster.elect(G1);
        cluster.heal();
        cluster.finish(change).unwrap();
        assert_eq!(summary(&cluster.events_after(2, &opening).unwrap()), ["update stock 0", "update stock 1", last]);
    }
}

#[test]
fn a_creation_precedes_the_earliest_write_though_that_is_decided_last() {
    const NEW: &str = "freight.new";
    let mut cluster = Cluster::with_stock();
    let opening = cluster.open_stream();
    let put = async |client: Client, key: i32| {
        let mut operation = client.begin().await.unwrap();
        assert!(operation.write(NEW, vec![insert(rawdoc! { "_id": key })], true).await.unwrap()[0].result.is_ok());
        operation.succeed()
    };
    cluster.write_in(0, id(1), vec![add(0, 1), add(1, 1)]).unwrap();
    let within = Mode::Transaction { number: id(1).number, start: false, at: None };
    let token = cluster.run(0, async move |client| put(client.in_mode(id(1).session, within), 1).await);
    cluster.lose(|_, request| match request {
        Request::Commit(CommitRequest::Decide(_)) => Lose::Request,
        _ => Lose::Nothing,
    });
    cluster.commit(0, id(1), token).unwrap();
    cluster.run(0, async move |client| put(client, 2).await);
    [G0, G1, G2].into_iter().for_each(|group| cluster.elect(group));
    cluster.heal();
    cluster.pass_until(Cluster::is_quiet);
    let events = cluster.run(1, async |client| {
        let watched = Watched { name: NEW.into(), has_internal: false };
        let (start, expanded) =
            (StreamStart::ResumeAfter(opening), Presentation { is_expanded: true, ..Default::default() });
        let batching = Batching { size: Some(0), ..Batching::default() };
        let batch = client.begin().await?.watch(STOCK, watched, start, expanded, &[], batching).await?;
        drain(client, batch).await
    });
    assert_eq!(summary(&events.unwrap()), ["create new", "insert new 1", "insert new 2"]);
}

#[test]
fn a_write_that_survives_the_drop_of_its_database_follows_it() {
    let names =
        |request: &Request, word: &[u8]| waybill_protocol::encode(request).windows(word.len()).any(|it| it == word);
    let creates = move |request: &Request| names(request, b"freight.new") && names(request, b"ready");
    let ends_drop = move |request: &Request| !names(request, b"$inc") && names(request, b"\x12round\0\x01");
    let hold = |is_held| if is_held { Lose::Request } else { Lose::Nothing };
    let mut cluster = Cluster::with_stock();
    let opening = cluster.open_stream();
    cluster.lose(move |_, request| hold(creates(request) || ends_drop(request)));
    let write = cluster.start(0, async |client| {
        client.begin().await?.write("freight.new", vec![insert(rawdoc! { "_id": 1 })], true).await
    });
    cluster.pass(50);
    let dropping = cluster.start(1, async |client| client.begin().await?.ddl().drop_database("freight").await);
    cluster.pass(50);
    cluster.lose(move |_, request| hold(ends_drop(request)));
    cluster.elect(GroupId::CATALOG);
    cluster.pass(500);
    cluster.heal();
    assert!(cluster.finish(write).unwrap()[0].result.is_ok());
    cluster.finish(dropping).unwrap();
    let batch = cluster.run(2, start("", StreamStart::ResumeAfter(opening))).unwrap();
    let events = cluster.run(2, async |client| drain(client, batch).await).unwrap();
    assert_eq!(summary(&events), ["drop stock", "dropDatabase", "insert new 1"]);
}

#[test]
fn recording_that_begins_between_two_decisions_shows_neither() {
    let mut cluster = Cluster::with_stock();
    let before = cluster.worker(0).cluster_time();
    cluster.half_decide();
    let streams = [StreamStart::Now, StreamStart::AtTime(before)].map(|from| cluster.start(1, start("freight", from)));
    cluster.pass(100);
    cluster.heal();
    let [fresh, earlier] = streams.map(|stream| cluster.finish(stream));
    assert_eq!(earlier.unwrap_err().cause.code, Code::ChangeStreamHistoryLost);
    cluster.add_one(2);
    assert_eq!(summary(&cluster.run(1, async |client| drain(client, fresh?).await).unwrap()), ["update stock 2"]);
}

#[test]
fn a_write_follows_its_collections_rename_though_the_catalogs_clock_is_far_ahead() {
    let mut cluster = Cluster::with_stock();
    let opening = cluster.open_stream();
    cluster.set_clock_ahead(GroupId::CATALOG, Duration::from_secs(600));
    for (from, to) in [(STOCK, "freight.goods"), ("freight.goods", STOCK)] {
        cluster
            .run(0, async move |client| client.begin().await?.ddl().rename_collection(from, to, false).await)
            .unwrap();
    }
    cluster.add_one(1);
    assert_eq!(
        summary(&cluster.events_after(2, &opening).unwrap()),
        ["rename stock", "rename goods", "update stock 1"]
    );
}

#[test]
fn groups_come_and_go_while_a_watcher_is_away() {
    let mut cluster = Cluster::with_balancer(3, Some(Duration::from_millis(200))).split_by_site();
    let opening = cluster.open_stream();
    let mut count = 0;
    let mut write_everywhere = |cluster: &mut Cluster| {
        for site in 0..3 {
            cluster
                .run(1, async move |client| client.write(insert(rawdoc! { "_id": count, "site": site })).await)
                .unwrap();
            count += 1;
        }
    };
    write_everywhere(&mut cluster);
    cluster.add_group(3);
    for (name, group) in [("g0", G0), ("g1", G1), ("g2", G2)] {
        cluster.remove_wholly(name);
        cluster.lose_primary(group);
        write_everywhere(&mut cluster);
    }
    let expected = Vec::from_iter((0..12).map(|id| format!("insert stock {id}")));
    assert_eq!(summary(&cluster.events_after(2, &opening).unwrap()), expected);
}

#[test]
fn a_stream_that_is_opening_while_a_loss_is_accepted_does_not_hide_the_loss() {
    let mut cluster = Cluster::with_stock();
    let opening = cluster.open_stream();
    cluster.add_one(1);
    cluster.form_again(G1);
    let meanwhile = cluster.start(0, start("freight", StreamStart::Now));
    cluster.run(0, async |client| client.begin().await?.ddl().add_group_again("g1", vec!["g1".into()]).await).unwrap();
    _ = cluster.finish(meanwhile);
    cluster.assert_history_lost(&opening);
}

#[test]
fn nor_does_one_that_has_been_opening_since_the_group_joined() {
    const G3: GroupId = GroupId(3);
    let mut cluster = Cluster::with_stock();
    let opening = cluster.open_stream();
    cluster.start_group(G3);
    cluster.lose(|group, request| match request {
        Request::Changes(_) if group == G3 => Lose::Request,
        _ => Lose::Nothing,
    });
    let joining = cluster.start(0, async |client| client.begin().await?.ddl().add_group("g3", vec!["g3".into()]).await);
    cluster.pass(100);
    let meanwhile = cluster.start(2, start("freight", StreamStart::Now));
    cluster.pass(100);
    cluster.paused = Some(2);
    cluster.heal();
    cluster.finish(joining).unwrap();
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1 }));
    cluster.run(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, "g3").await).unwrap();
    cluster.add_one(1);

    // The paused router's request is the first of its kind that the successor gets.
    cluster.form_again(G3);
    cluster.lose(|group, request| match request {
        Request::Changes(ChangesRequest::DescribeChanges(_)) if group == GroupId::CATALOG => Lose::Request,
        _ => Lose::Nothing,
    });
    let again =
        cluster.start(0, async |client| client.begin().await?.ddl().add_group_again("g3", vec!["g3".into()]).await);
    cluster.pass(500);
    cluster.paused = None;
    cluster.run(2, async |client| client.begin().await?.ddl().list_groups().await).unwrap();
    cluster.finish(meanwhile).unwrap();
    cluster.heal();
    cluster.finish(again).unwrap();
    cluster.assert_history_lost(&opening);
}

#[test]
fn nor_does_one_whose_time_is_older_than_what_a_vouched_disk_lacks() {
    let mut cluster = Cluster::with_stock();
    cluster.open_stream();
    let old = cluster.store_of(G1);
    cluster.drop_link(2, G1);
    let meanwhile = cluster.start(2, start("freight", StreamStart::Now));
    cluster.pass(100);
    cluster.set_clock_ahead(GroupId::CATALOG, Duration::from_secs(600));
    let opening = cluster.open_stream();
    cluster.add_one(1);
    cluster.awake = Some(2);
    cluster.vouch_for(G1, old);
    cluster.mend_link(2, G1);
    cluster.finish(meanwhile).unwrap();
    cluster.awake = None;
    cluster.assert_history_lost(&opening);
}

#[test]
fn a_lost_groups_history_is_an_error_for_open_and_resumed_streams() {
    let mut cluster = Cluster::with_stock();
    let (opening, open) = (cluster.open_stream(), cluster.run(2, start("freight", StreamStart::Now)).unwrap());
    let batch = open.clone();
    cluster.run(2, async |client| drain(client, batch).await).unwrap();
    cluster.form_again(G1);
    cluster.run(0, async |client| client.begin().await?.ddl().add_group_again("g1", vec!["g1".into()]).await).unwrap();
    cluster.assert_history_lost(&opening);
    let ended = cluster.run(2, async |client| drain(client, open).await);
    assert_eq!(ended.unwrap_err().cause.code, Code::ChangeStreamHistoryLost);
    let afresh = cluster.open_stream();
    cluster.add_one(0);
    assert_eq!(summary(&cluster.events_after(2, &afresh).unwrap()), ["update stock 0"]);
}

#[test]
fn so_is_that_of_a_disk_that_was_vouched_for() {
    for was_recording in [false, true] {
        let mut cluster = Cluster::with_stock();
        was_recording.then(|| cluster.open_stream());
        let old = cluster.store_of(G1);
        let opening = cluster.open_stream();
        cluster.add_one(1);
        cluster.vouch_for(G1, old);
        cluster.assert_history_lost(&opening);
    }
}

#[test]
fn even_if_cluster_time_has_gone_back_with_it() {
    let mut cluster = Cluster::new(1).stocked();
    cluster.open_stream();
    let old = [GroupId::CATALOG, G0].map(|group| (group, cluster.store_of(group)));
    cluster.set_clock_ahead(G0, Duration::from_secs(600));
    cluster.add_one(0);
    let opening = cluster.open_stream();
    cluster.set_clock_ahead(G0, Duration::ZERO);
    old.into_iter().for_each(|(group, disk)| cluster.vouch_for(group, disk));
    (0..3).for_each(|router| cluster.restart_router(router));
    cluster.assert_history_lost(&opening);
    let afresh = cluster.open_stream();
    cluster.add_one(0);
    assert_eq!(summary(&cluster.events_after(2, &afresh).unwrap()), ["update stock 0"]);
}

#[test]
fn and_for_a_stream_that_stays_open_while_cluster_time_goes_back() {
    let mut cluster = Cluster::new(1).stocked();
    cluster.open_stream();
    let old = [GroupId::CATALOG, G0].map(|group| (group, cluster.store_of(group)));
    cluster.set_clock_ahead(G0, Duration::from_secs(600));
    cluster.add_one(0);
    let open = cluster.run(2, start("freight", StreamStart::Now)).unwrap();
    cluster.paused = Some(2);
    cluster.set_clock_ahead(G0, Duration::ZERO);
    old.into_iter().for_each(|(group, disk)| cluster.vouch_for(group, disk));
    (0..2).for_each(|router| cluster.restart_router(router));
    let afresh = cluster.open_stream();
    cluster.add_one(0);
    cluster.paused = None;
    let drained = cluster.run(2, async |client| drain(client, open).await);
    assert_eq!(drained.unwrap_err().cause.code, Code::ChangeStreamHistoryLost);
    assert_eq!(cluster.events_after(2, &afresh).unwrap().len(), 1);
}

#[test]
fn recording_that_is_always_on_begins_again_after_a_vouching() {
    for group in [G1, GroupId::CATALOG] {
        let mut cluster = Cluster::with_stock();
        let always = |settings: &mut ChangeSettings| settings.is_always_on = true;
        cluster.run(0, async move |client| client.begin().await?.configure_change_streams(always).await).unwrap();
        cluster.vouch_for(group, cluster.store_of(group));
        cluster.pass(500);
        assert!(cluster.run(0, async |client| client.begin().await?.change_stream_status().await).unwrap().1.is_some());
    }
}

#[test]
fn a_store_has_nothing_of_changes_before_the_first_stream_or_long_after_the_last() {
    let mut cluster = Cluster::with_stock();
    let rows = |cluster: &Cluster| [b"C", b"D"].map(|prefix| cluster.rows(G0, Table::Records, prefix));
    let shorten = |settings: &mut ChangeSettings| settings.retention_seconds = 1;
    cluster.run(0, async move |client| client.begin().await?.configure_change_streams(shorten).await).unwrap();
    assert_eq!(rows(&cluster), [0, 0]);
    let opening = cluster.open_stream();
    cluster.add_one(0);
    assert_eq!(rows(&cluster), [1, 1]);
    cluster.pass_until(|cluster| rows(cluster) == [0, 0]);
    cluster.add_one(0);
    assert_eq!(rows(&cluster), [0, 0]);
    cluster.assert_history_lost(&opening);
}

#[test]
fn three_hundred_streams_cost_the_groups_no_more_than_one() {
    let requests_with = |streams| {
        let mut cluster = Cluster::with_stock();
        let opening: Vec<_> = (0..streams).map(|_| cluster.start(0, start(STOCK, StreamStart::Now))).collect();
        let opened: Vec<_> = opening.into_iter().map(|stream| cluster.finish(stream).unwrap()).collect();
        let follow = |batch| cluster.start(0, async |client| drain(client, batch).await);
        let streams: Vec<_> = opened.into_iter().map(follow).collect();
        cluster.pass(500);
        cluster.requests.clear();
        (0..30).for_each(|site| cluster.add_one(site % 3));
        streams.into_iter().for_each(|stream| assert_eq!(cluster.finish(stream).unwrap().len(), 30));
        let is_read = |(_, request): &&_| matches!(request, Request::Changes(ChangesRequest::ReadChanges(_)));
        cluster.requests.iter().filter(is_read).count()
    };
    let (one, many) = (requests_with(1), requests_with(300));
    assert!(many <= one + one / 10, "{many} against {one}");
}

#[test]
fn streams_that_are_behind_read_a_few_at_a_time_and_all_catch_up() {
    let mut cluster = Cluster::with_stock();
    let opening = cluster.open_stream();
    (0..30).for_each(|site| cluster.add_one(site % 3));
    let resume = |_| cluster.run(0, start(STOCK, StreamStart::ResumeAfter(opening.clone()))).unwrap();
    let opened: Vec<_> = (0..100).map(resume).collect();
    let is_read =
        |group, request: &Request| group == G0 && matches!(request, Request::Changes(ChangesRequest::ReadChanges(_)));
    cluster.lose(move |group, request| if is_read(group, request) { Lose::Reply } else { Lose::Nothing });
    cluster.requests.clear();
    let follow = |batch: Batch| {
        cluster.start(0, async move |client| -> Result<Vec<Document>> {
            let mut events = Vec::new();
            while events.len() < 30 {
                events.extend(client.begin().await?.get_more(STOCK, batch.cursor.unwrap(), None).await?.documents);
            }
            Ok(events)
        })
    };
    let streams: Vec<_> = opened.into_iter().map(follow).collect();
    cluster.pass(50);
    let unanswered = cluster.requests.iter().filter(|(group, request)| is_read(*group, request)).count();
    assert!((1..10).contains(&unanswered), "{unanswered} pages were asked for at once");
    cluster.heal();
    streams.into_iter().for_each(|stream| assert_eq!(cluster.finish(stream).unwrap().len(), 30));
}

#[test]
fn a_group_that_comes_and_goes_between_two_listings_is_not_passed_over() {
    let mut cluster = Cluster::with_balancer(3, Some(Duration::from_millis(200))).split_by_site();
    let mut batch = cluster.run(2, start("freight", StreamStart::Now)).unwrap();
    let first = cluster.start(2, async move |client| -> Result<_> {
        while batch.documents.is_empty() {
            batch = client.begin().await?.get_more(STOCK, batch.cursor.unwrap(), Some(1)).await?;
        }
        Ok(batch.documents)
    });
    let write = |cluster: &mut Cluster, id: i32| {
        cluster.run(1, async move |client| client.write(insert(rawdoc! { "_id": id, "site": 1 })).await).unwrap();
    };
    cluster.pass(100);
    cluster.drop_link(2, GroupId::CATALOG);
    cluster.add_group(3);
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1 }));
    cluster.run(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, "g3").await).unwrap();
    write(&mut cluster, 1);
    // The router reads the catalog's changes past that write, and is cut off again before it has listed the groups.
    cluster.lose(|group, request| match request {
        Request::Changes(_) => Lose::Nothing,
        _ if group == GroupId::CATALOG => Lose::Request,
        _ => Lose::Nothing,
    });
    cluster.pass(100);
    cluster.mend_link(2, GroupId::CATALOG);
    cluster.pass(500);
    cluster.drop_link(2, GroupId::CATALOG);
    cluster.heal();
    cluster.remove_wholly("g3");
    cluster.mend_link(2, GroupId::CATALOG);
    write(&mut cluster, 2);
    assert_eq!(summary(&cluster.finish(first).unwrap()), ["insert stock 1"]);
}

#[test]
fn a_consumer_holds_history_though_the_catalog_has_forgotten_later_settings() {
    let mut cluster = Cluster::with_stock();
    let old = cluster.store_of(GroupId::CATALOG);
    cluster.open_stream();
    for _ in 0..3 {
        let shorten = |settings: &mut ChangeSettings| settings.retention_seconds = 1;
        cluster.run(0, async move |client| client.begin().await?.configure_change_streams(shorten).await).unwrap();
    }
    cluster.vouch_for(GroupId::CATALOG, old);
    let held = cluster.run(1, async |client| client.begin().await?.hold_changes("billing", StreamStart::Now).await);
    cluster.add_one(0);
    cluster.pass(3000);
    assert_eq!(summary(&cluster.events_after(2, &held.unwrap()).unwrap()), ["update stock 0"]);
}

#[test]
fn history_gives_way_on_a_full_disk_but_for_the_latest_and_what_is_held() {
    let mut cluster = Cluster::with_stock();
    let held = cluster.run(1, async |client| client.begin().await?.hold_changes("billing", StreamStart::Now).await);
    let limit = |settings: &mut ChangeSettings| settings.retention_mib = 64;
    cluster.run(0, async move |client| client.begin().await?.configure_change_streams(limit).await).unwrap();
    for id in 10..50 {
        let document = rawdoc! { "_id": id, "site": 0, "text": "x".repeat(1 << 20) };
        cluster.run(1, async move |client| client.write(insert(document)).await).unwrap();
        cluster.pass(100);
    }
    let recent = cluster.open_stream();
    cluster.add_one(0);
    let kept_mib = |cluster: &mut Cluster| {
        cluster.pass(500);
        let (_, history) = cluster.run(0, async |client| client.begin().await?.change_stream_status().await).unwrap();
        history.unwrap().bytes >> 20
    };
    cluster.set_disk_full(G0, true);
    assert_eq!(kept_mib(&mut cluster), 40);
    let release = |settings: &mut ChangeSettings| settings.consumers.clear();
    cluster.run(0, async move |client| client.begin().await?.configure_change_streams(release).await).unwrap();
    assert_eq!(kept_mib(&mut cluster), 32);
    cluster.assert_history_lost(&held.unwrap());
    assert_eq!(summary(&cluster.events_after(2, &recent).unwrap()), ["update stock 0"]);
}

#[test]
fn a_users_filtered_stream_drops_an_event_without_a_copy_of_its_own() {
    let [anonymous, users] = [None, Some(7)].map(|reader_tag| {
        let mut cluster = Cluster::with_stock();
        let start = StreamStart::ResumeAfter(cluster.open_stream());
        for id in 10..60 {
            let large = insert(rawdoc! { "_id": id, "site": 0, "note": "x".repeat(50_000) });
            cluster.run(0, async |client| client.write(large).await).unwrap();
        }
        let meter = waybill_document::WorkMeter::start();
        let events = cluster.run(0, async move |client| {
            let watched = Watched { name: "freight".into(), has_internal: false };
            let (shown, stages) =
                (Presentation { reader_tag, ..Presentation::default() }, [bytes(rawdoc! { "$match": { "a": 1 } })]);
            let batch = client.begin().await?.watch(STOCK, watched, start, shown, &stages, Batching::default()).await?;
            drain(client, batch).await
        });
        assert!(events.unwrap().is_empty());
        meter.read()
    });
    assert!(users < anonymous + anonymous / 10, "{users} against {anonymous}");
}

fn hold_for(cluster: &mut Cluster, consumer: &'static str) -> Result<ResumeToken> {
    cluster.run(0, async move |client| client.begin().await?.hold_changes(consumer, StreamStart::Now).await)
}

/// Leaves 600 KiB of history in the group, and no document.
fn make_history_in(cluster: &mut Cluster, group: &'static str) {
    let fill = async move |client: Client| {
        client.begin().await?.ddl().create_collection(STOCK).await?;
        client.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, group).await?;
        let scans = (0..30).map(|id| insert(rawdoc! { "_id": id, "image": "x".repeat(20 << 10) }));
        client.begin().await?.write(STOCK, scans.collect(), true).await?;
        client.begin().await?.ddl().drop_collection(STOCK).await
    };
    cluster.run(1, fill).unwrap();
}

#[test]
fn each_removed_group_keeps_its_own_allowance_of_history() {
    let mut cluster = Cluster::with_balancer(3, Some(Duration::from_millis(100)));
    let limit = async |client: Client| client.begin().await?.configure_change_streams(|it| it.retention_mib = 1).await;
    cluster.run(0, limit).unwrap();
    let held = hold_for(&mut cluster, "billing").unwrap();
    for group in ["g1", "g2"] {
        make_history_in(&mut cluster, group);
        cluster.remove_wholly(group);
    }
    cluster.elect(GroupId::CATALOG);
    cluster.pass(5000);
    assert_eq!(cluster.events_after(1, &held).unwrap().len(), 62);
}

#[test]
fn a_removal_says_that_it_waits_for_room_for_the_history() {
    let mut cluster = Cluster::with_balancer(2, Some(Duration::from_millis(100)));
    cluster.open_stream();
    make_history_in(&mut cluster, "g1");
    cluster.set_spare(GroupId::CATALOG, 100 << 20);
    let remove = async |client: Client| client.begin().await?.balancer().remove_group("g1").await;
    cluster.run(1, remove).unwrap();
    cluster.pass(30_000);
    let note = cluster.run(2, remove).unwrap().obstacle.unwrap();
    assert!(note.contains("group catalog has too little room"), "{note}");
    cluster.set_spare(GroupId::CATALOG, 1 << 30);
    cluster.remove_wholly("g1");
}

#[test]
fn a_full_catalog_lets_history_go_but_takes_no_new_consumer() {
    let mut cluster = Cluster::with_stock();
    hold_for(&mut cluster, "billing").unwrap();
    cluster.set_disk_full(GroupId::CATALOG, true);
    assert_eq!(hold_for(&mut cluster, "audit").unwrap_err().cause.code, Code::OutOfDiskSpace);
    hold_for(&mut cluster, "billing").unwrap();
    let release =
        async |client: Client| client.begin().await?.configure_change_streams(|it| it.consumers.clear()).await;
    cluster.run(0, release).unwrap();
}
