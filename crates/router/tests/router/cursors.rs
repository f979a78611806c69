//! What ends a cursor, and what keeps it alive.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{GroupId, SessionId};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};
use crate::losses::accept_loss_of;

const IDLE_LIMIT_MS: u64 = 30_000;
const ONE_AT_A_TIME: Batching = Batching { size: Some(1), single_batch: false, keep_when_idle: true };

fn with_many() -> Cluster {
    let session_idle_limit = Duration::from_millis(IDLE_LIMIT_MS);
    let mut cluster = Cluster::configured(3, |config| Config { session_idle_limit, ..config }).split_by_site();
    let documents = (0..300).map(|id| insert(rawdoc! { "_id": id, "site": id % 3 }));
    cluster.run(0, async |client| client.write_all(documents.collect(), false).await).unwrap();
    cluster
}

fn open(cluster: &mut Cluster, session: SessionId, time_limit: Option<Duration>) -> CursorId {
    open_through(cluster, 0, session, time_limit)
}

fn open_through(cluster: &mut Cluster, router: usize, session: SessionId, time_limit: Option<Duration>) -> CursorId {
    let batch = cluster.run(router, async move |client| {
        let context = Context { session: Some(session), time_limit, ..Context::default() };
        client.worker.begin(context).await?.find(STOCK, find(rawdoc! {}), ONE_AT_A_TIME).await
    });
    batch.unwrap().cursor.unwrap()
}

fn get_more(cluster: &mut Cluster, session: SessionId, cursor: CursorId, size: Option<u32>) -> Result<Batch> {
    cluster.run(0, async move |client| {
        client.in_mode(session, Mode::Plain).begin().await?.get_more(STOCK, cursor, size).await
    })
}

#[test]
fn a_time_limit_covers_every_batch_but_not_the_time_between() {
    let (mut cluster, session) = (with_many(), id(1).session);
    let cursor = open(&mut cluster, session, Some(Duration::from_millis(500)));
    cluster.pass(1000);
    get_more(&mut cluster, session, cursor, Some(1)).unwrap();
    // Each wait is well within the limit.
    cluster.lags = (0..3).map(|group| (GroupId(group), Duration::from_millis(200))).collect();
    let failure = (0..300).find_map(|_| get_more(&mut cluster, session, cursor, Some(1)).err());
    assert_eq!(failure.unwrap().cause.code, Code::MaxTimeMSExpired);
    assert!(!cluster.worker(0).has_cursor(cursor));
}

#[test]
fn a_get_more_outlasts_an_overload_and_loses_nothing() {
    let (mut cluster, session) = (with_many(), id(1).session);
    let cursor = open(&mut cluster, session, None);
    cluster.lose(|group, _| if group == GroupId::CATALOG { Lose::Nothing } else { Lose::ToOverload });
    let rest = cluster.start(0, async move |client| {
        client.in_mode(session, Mode::Plain).begin().await?.get_more(STOCK, cursor, None).await
    });
    cluster.pass(70_000);
    assert!(!rest.is_done());
    cluster.heal();
    assert_eq!(cluster.finish(rest).unwrap().documents.len(), 299);
}

#[test]
fn a_session_that_is_used_or_refreshed_on_any_router_keeps_its_cursor() {
    let mut cluster = with_many();
    let sessions @ [used, refreshed_here, refreshed_elsewhere, _idle] = [1, 2, 3, 4].map(|number| id(number).session);
    let cursors = sessions.map(|session| open(&mut cluster, session, None));
    for _ in 0..3 {
        cluster.pass(IDLE_LIMIT_MS - 1000);
        cluster.run(0, async move |client| client.in_mode(used, Mode::Plain).begin().await.map(drop)).unwrap();
        for (router, session) in [(0, refreshed_here), (1, refreshed_elsewhere)] {
            cluster.run(router, async move |client| client.worker.refresh_sessions(&[session], None).await).unwrap();
        }
    }
    assert_eq!(cursors.map(|cursor| cluster.worker(0).has_cursor(cursor)), [true, true, true, false]);
    cluster.pass(IDLE_LIMIT_MS + 6000);
    assert_eq!(cursors.map(|cursor| cluster.worker(0).has_cursor(cursor)), [false; 4]);
}

#[test]
fn a_refresh_needs_no_catalog_and_still_counts() {
    for outage_ms in [IDLE_LIMIT_MS / 10, 2 * IDLE_LIMIT_MS] {
        let (mut cluster, session) = (with_many(), id(1).session);
        let cursor = open(&mut cluster, session, None);
        let refresh = move |cluster: &mut Cluster| {
            let limit = Some(Duration::from_secs(2));
            cluster.run(1, async move |client| client.worker.refresh_sessions(&[session], limit).await).unwrap();
        };
        cluster.pass(IDLE_LIMIT_MS * 2 / 3);
        cluster.lose_primary(GroupId::CATALOG);
        for _ in 0..3 {
            refresh(&mut cluster);
            cluster.pass(outage_ms / 3);
        }
        cluster.elect(GroupId::CATALOG);
        cluster.pass(IDLE_LIMIT_MS * 2 / 3);
        assert!(cluster.worker(0).has_cursor(cursor), "{outage_ms}");
        cluster.pass(IDLE_LIMIT_MS);
        assert!(!cluster.worker(0).has_cursor(cursor), "{outage_ms}");
    }
}

/// Router 1 first lists its sessions, and so clears away dead routers' lists, just as cluster time has leapt an hour.
#[test]
fn a_refresh_outlasts_the_leap_of_an_epoch() {
    let (mut cluster, session) = (with_many(), id(1).session);
    let cursor = open(&mut cluster, session, None);
    cluster.pass(IDLE_LIMIT_MS * 2 / 3);
    cluster.paused = Some(0);
    cluster.run(2, async move |client| client.worker.refresh_sessions(&[session], None).await).unwrap();
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    open_through(&mut cluster, 1, id(2).session, None);
    cluster.pass(IDLE_LIMIT_MS / 10);
    cluster.paused = None;
    cluster.pass(IDLE_LIMIT_MS * 2 / 3);
    assert!(cluster.worker(0).has_cursor(cursor));
}
