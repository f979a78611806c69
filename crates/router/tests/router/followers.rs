//! Increments that have been acknowledged while the write ahead of them is only pre-committed, beside everything else.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::trusted;
use waybill_protocol::{CommitRequest, Document, Request, Timestamp};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Pending};
use crate::precommitted::hold_up;
use crate::streams::{drain, token};

/// Enough that the write is staged in several slices.
const BULK: i32 = 60;

fn change_item(change: RawDocumentBuf) -> WriteOp {
    update(rawdoc! { "_id": 0, "site": { "$in": [-1, 0] } }, change, false, false)
}

fn watch(start: StreamStart) -> impl AsyncFnOnce(Client) -> Result<Batch> {
    let (full_document, before_change) = (FullDocument::Required, FullDocument::Required);
    let images = Presentation { full_document, before_change, ..Presentation::default() };
    let (watched, batching) =
        (Watched { name: STOCK.into(), has_internal: false }, Batching { size: Some(0), ..Batching::default() });
    async move |it| it.begin().await?.watch(STOCK, watched, start, images, &[], batching).await
}

/// It also inserts `BULK` documents, and adds 1 at site 2. Only G0 has its pre-commit, until `heal`.
fn with_precommitted(write: WriteOp) -> (Cluster, ResumeToken) {
    let mut cluster = Cluster::with_stock();
    let options = bytes(rawdoc! { "changeStreamPreAndPostImages": { "enabled": true } });
    let images = Modification { read_only: None, options, index: None };
    cluster.run(0, async |it| it.begin().await?.ddl().modify_collection(STOCK, images).await).unwrap();
    let opening = token(&cluster.run(0, watch(StreamStart::Now)).unwrap().resume_token.unwrap());
    let bulk = (0..BULK).map(|nth| insert(rawdoc! { "_id": 10 + nth, "site": 0, "count": 0 }));
    cluster.write_in(0, id(1), [write, add(2, 1)].into_iter().chain(bulk).collect()).unwrap();
    cluster.write_in(1, id(2), vec![add(1, 1)]).unwrap();
    cluster.set_clock_ahead(G2, Duration::from_millis(500));
    hold_up(&mut cluster, |to, it| to == G2 && matches!(it, Request::Commit(CommitRequest::Precommit(_))));
    cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
    cluster.pass(10);
    (cluster, opening)
}

/// The write sets item 0 to 10 at that site. One follower adds 1, there and at site 1, and one that has only G0 then adds 100.
fn with_followers(site: i32) -> (Cluster, ResumeToken) {
    let (mut cluster, opening) = with_precommitted(change_item(rawdoc! { "$set": { "count": 10, "site": site } }));
    for (session, amount) in [(2, 1), (3, 100)] {
        cluster.write_in(1, id(session), vec![change_item(rawdoc! { "$inc": { "count": amount } })]).unwrap();
        cluster.commit(1, id(session), None).unwrap();
    }
    assert!(cluster.statuses().any(|status| status.prepared == 3));
    (cluster, opening)
}

/// G0 elects beforehand, and again that long after the write's first slice.
fn finish_across_elections<T>(cluster: &mut Cluster, work: Pending<T>, delay_ms: u64) -> T {
    cluster.pass(30);
    cluster.elect(G0);
    cluster.pass(30);
    cluster.heal();
    cluster.pass_until(|cluster| cluster.statuses().any(|status| status.counters.commits_paused > 0));
    cluster.pass(delay_ms);
    cluster.elect(G0);
    cluster.finish(work)
}

/// Of item 0: the time, and the count before and after.
fn changes_after(cluster: &mut Cluster, opening: ResumeToken) -> (Vec<Timestamp>, Vec<[i32; 2]>) {
    let batch = cluster.run(2, watch(StreamStart::ResumeAfter(opening))).unwrap();
    let events = cluster.run(2, async |it| drain(it, batch).await).unwrap();
    let change = |event: &Document| {
        let number = |part, name| trusted(event).get_document(part).and_then(|it| it.get_i32(name)).ok();
        let time = trusted(event).get_timestamp("clusterTime").unwrap();
        let counts = [number("fullDocumentBeforeChange", "count")?, number("fullDocument", "count")?];
        (number("documentKey", "_id")? == 0).then_some((Timestamp::new(time.time, time.increment), counts))
    };
    events.iter().filter_map(change).unzip()
}

#[test]
fn streams_and_past_reads_show_each_step_whenever_the_primary_changes() {
    for (site, delay_ms) in [0, -1].into_iter().flat_map(|site| (0..12).map(move |delay| (site, delay))) {
        let (mut cluster, opening) = with_followers(site);
        let doubling = cluster.start(2, async |it| it.write(change_item(rawdoc! { "$mul": { "count": 2 } })).await);
        finish_across_elections(&mut cluster, doubling, delay_ms).unwrap();
        cluster.pass_until(Cluster::is_quiet);
        let (times, counts) = changes_after(&mut cluster, opening);
        // A change of shard key shows as a delete and an insert.
        let first = usize::from(site != 0);
        assert_eq!(counts, [[0, 10], [10, 11], [11, 111], [111, 222]][first..], "{site} {delay_ms}");
        for (time, counts) in times.into_iter().zip(&[[10, 0, 1], [11, 1, 1], [111, 1, 1], [222, 1, 1]][first..]) {
            let mut items = find(rawdoc! { "_id": { "$lt": 3 } });
            items.query.sort = Some(bytes(rawdoc! { "_id": 1 }));
            let mode = Mode::Snapshot { at: Some(time) };
            let found = cluster.run(2, async move |it| it.in_mode(id(9).session, mode).find(items).await);
            assert_eq!(numbers(&found.unwrap(), "count"), counts);
        }
    }
}

#[test]
fn a_count_waits_for_the_write_and_its_followers() {
    for (filter, total) in [(rawdoc! {}, 3 + BULK), (rawdoc! { "site": -1, "count": 111 }, 1)] {
        let (mut cluster, _) = with_followers(-1);
        let count = cluster.start(2, async |it| it.begin().await?.count(STOCK, query(filter), 0, None).await);
        assert_eq!(finish_across_elections(&mut cluster, count, 0), Ok(total as u64));
    }
}

#[test]
fn an_index_of_the_counter_that_is_begun_meanwhile_has_its_last_value() {
    for delay_ms in 0..6 {
        let (mut cluster, _) = with_followers(0);
        let spec = bytes(rawdoc! { "key": { "count": 1 }, "name": "count_1" });
        let build = cluster.start(2, async |it| it.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await);
        finish_across_elections(&mut cluster, build, delay_ms).unwrap();
        let found = cluster.run(2, async |it| it.find(find(rawdoc! { "count": 111 })).await);
        assert_eq!(numbers(&found.unwrap(), "_id"), [0]);
    }
}

#[test]
fn a_range_that_moves_meanwhile_takes_the_followers_along() {
    for (site, delay_ms) in [0, -1].into_iter().flat_map(|site| (0..6).map(move |delay| (site, delay))) {
        let (mut cluster, _) = with_followers(site);
        let moving = cluster.start(2, async move |it| {
            let mut operation = it.begin().await?;
            operation.ddl().split(STOCK, bytes(rawdoc! { "site": 0 })).await?;
            operation.ddl().move_range(STOCK, RangeChoice::Holding(bytes(rawdoc! { "site": site })), "g1").await
        });
        finish_across_elections(&mut cluster, moving, delay_ms).unwrap();
        assert_eq!(cluster.counts()[..3], [111, 1, 1]);
    }
}

#[test]
fn a_drop_or_a_rename_comes_after_the_followers() {
    for is_drop in [false, true] {
        let (mut cluster, opening) = with_followers(0);
        let change = cluster.start(2, async move |it| match is_drop {
            true => it.begin().await?.ddl().drop_collection(STOCK).await.map(drop),
            false => it.begin().await?.ddl().rename_collection(STOCK, "freight.goods", false).await,
        });
        finish_across_elections(&mut cluster, change, 0).unwrap();
        cluster.pass_until(Cluster::is_quiet);
        assert_eq!(changes_after(&mut cluster, opening).1, [[0, 10], [10, 11], [11, 111]], "{is_drop}");
    }
}

#[test]
fn a_followers_other_documents_do_not_wait_for_the_write() {
    let (mut cluster, _) = with_precommitted(change_item(rawdoc! { "$set": { "count": 10 } }));
    cluster.write_in(1, id(2), vec![add(0, 1), insert(rawdoc! { "_id": -1, "site": -1, "count": 0 })]).unwrap();
    cluster.commit(1, id(2), None).unwrap();
    let other = cluster.start(2, async |it| it.write(add(-1, 5)).await);
    cluster.pass(250);
    assert!(other.is_done());
    finish_across_elections(&mut cluster, other, 0).unwrap();
    assert_eq!(cluster.counts()[..4], [5, 11, 1, 1]);
}

#[test]
fn nothing_follows_a_write_that_takes_the_document_away() {
    let delete = WriteOp::Delete { query: query(rawdoc! { "_id": 0, "site": 0 }), multi: false, image: false };
    for write in [delete, change_item(rawdoc! { "$set": { "site": 2 } })] {
        let (mut cluster, _) = with_precommitted(write);
        let increment = cluster.start(2, async |it| {
            it.in_transaction(id(3)).write(add(0, 7)).await?;
            it.worker.commit_transaction(id(3), None, None).await
        });
        cluster.pass(50);
        assert!(!increment.is_done());
        cluster.heal();
        cluster.pass_until(|_| increment.is_done());
        assert!(!cluster.counts().contains(&7));
    }
}

#[test]
fn a_follower_soon_frees_its_other_documents_in_an_election_though_commits_were_slow() {
    let mut cluster = Cluster::with_stock();
    cluster.lags.insert(G1, Duration::from_millis(150));
    let slow_commit = |session: i32| {
        cluster.pass(10);
        cluster.start(0, async move |it| {
            let inserts = [0, 1].map(|site| insert(rawdoc! { "_id": 2 * session + site, "site": site }));
            it.in_transaction(id(session as u32)).write_all(inserts.into(), true).await?;
            it.worker.commit_transaction(id(session as u32), None, None).await
        })
    };
    Vec::from_iter((10..90).map(slow_commit)).into_iter().for_each(|commit| cluster.finish(commit).unwrap());
    cluster.lags.clear();

    let set =
        |site: i32| update(rawdoc! { "_id": site, "site": site }, rawdoc! { "$set": { "count": 10 } }, false, false);
    cluster.write_in(0, id(1), vec![set(0), add(2, 1)]).unwrap();
    cluster.write_in(1, id(2), vec![set(1)]).unwrap();
    cluster.lose_primary(G2);
    cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
    cluster.pass(5);
    cluster.write_in(1, id(2), vec![add(0, 1)]).unwrap();
    cluster.start(1, async |it| it.worker.commit_transaction(id(2), None, None).await);
    cluster.pass(5);
    let other = cluster.start(2, async move |it| it.write(set(1)).await);
    cluster.pass(50);
    assert!(!other.is_done());
    cluster.pass(200);
    assert!(other.is_done());
}
