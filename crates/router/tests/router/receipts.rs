//! Late copies of retryable writes, as a paused router or a slow network would deliver them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::{Code, Error as Cause, UpdateContext, Variables};
use waybill_protocol::{
    Change, CollectionId, CommitRequest, GroupId, LedgerRequest, LiveSession, NameFilter, NameHash, Request, Timestamp,
    TransactionId, Transfer, Write, WriteScope, request,
};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, SESSION_TIMEOUT};
use crate::losses::with_home;

/// A retryable write as it left its driver, which can be delivered any number of times.
struct Sent {
    id: TransactionId,
    write: WriteOp,
    client_time: Timestamp,
}

impl Sent {
    fn new(cluster: &Cluster, id: TransactionId, write: WriteOp) -> Self {
        Self { id, write, client_time: cluster.worker(0).cluster_time() }
    }

    fn deliver(&self, cluster: &mut Cluster) -> Result<Applied> {
        self.deliver_to(cluster, 0)
    }

    /// Through a router that has never heard of the session.
    fn deliver_late(&self, cluster: &mut Cluster) -> Result<Applied> {
        self.deliver_to(cluster, 1)
    }

    fn deliver_to(&self, cluster: &mut Cluster, router: usize) -> Result<Applied> {
        let (id, write, client_time) = (self.id, self.write.clone(), self.client_time);
        cluster.run(router, async move |client| {
            let mut client = client.retryable(id);
            client.context.client_time = client_time;
            client.write(write).await
        })
    }
}

fn stock_site(site: i32) -> WriteOp {
    insert(rawdoc! { "_id": site, "site": site, "count": 1 })
}

fn empty_and_move(cluster: &mut Cluster, site: i32, to: &'static str) {
    cluster.run(0, async move |client| {
        client.write(WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false }).await.unwrap();
        let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
        client.begin().await.unwrap().ddl().move_range(STOCK, range, to).await.unwrap();
    });
}

fn sessions_carried(cluster: &mut Cluster, site: i32, to: &'static str) -> usize {
    cluster.requests.clear();
    empty_and_move(cluster, site, to);
    let sessions = |(_, request): &(_, Request)| match request {
        Request::Transfer(transfer) => match &**transfer {
            Transfer::Import(request::Import { migration_batch, .. }) => migration_batch.sessions.len(),
            _ => 0,
        },
        _ => 0,
    };
    cluster.requests.iter().map(sessions).sum()
}

fn timeouts(cluster: &mut Cluster, count: u32) {
    cluster.pass((SESSION_TIMEOUT * count).as_millis() as u64);
}

#[test]
fn a_late_copy_does_not_apply_to_the_successor_of_a_dropped_collection() {
    for site in 0..3 {
        let mut cluster = Cluster::with_sites();
        let sent = Sent::new(&cluster, id(1), stock_site(site));
        let answer = sent.deliver(&mut cluster).unwrap();
        cluster.run(0, async |client| client.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
        assert_eq!(sent.deliver_late(&mut cluster).unwrap(), answer);
        assert!(cluster.counts().is_empty());
    }
}

#[test]
fn late_copies_do_not_apply_in_the_group_that_their_range_has_moved_to() {
    let mut cluster = Cluster::with_sites();
    // More sessions than fit in a page.
    let latest: Vec<_> =
        (1..250).map(|n| Sent::new(&cluster, id(n), insert(rawdoc! { "site": 1, "count": 1 }))).collect();
    let earlier = Sent::new(&cluster, id(999), stock_site(1));
    earlier.deliver(&mut cluster).unwrap();
    Sent::new(&cluster, TransactionId { number: 2, ..id(999) }, add(1, 1)).deliver(&mut cluster).unwrap();
    latest.iter().for_each(|sent| drop(sent.deliver(&mut cluster).unwrap()));
    empty_and_move(&mut cluster, 1, "g2");
    latest.iter().for_each(|sent| assert_eq!(sent.deliver_late(&mut cluster).unwrap().matched, 1));
    assert_eq!(earlier.deliver_late(&mut cluster).unwrap_err().cause.code, Code::TransactionTooOld);
    assert!(cluster.counts().is_empty());
}

#[test]
fn a_write_whose_filter_gains_a_target_finds_its_receipt() {
    for session in 1..4 {
        let mut cluster = Cluster::with_sites();
        let change = update(rawdoc! { "site": { "$gte": 2 } }, rawdoc! { "$inc": { "count": 1 } }, false, false);
        let sent = Sent::new(
            &cluster,
            TransactionId { session: waybill_protocol::SessionId([session; 16]), number: 1 },
            change,
        );
        assert_eq!(sent.deliver(&mut cluster).unwrap().matched, 0);
        cluster
            .run(0, async |client| client.begin().await?.ddl().split(STOCK, bytes(rawdoc! { "site": 5 })).await)
            .unwrap();
        empty_and_move(&mut cluster, 5, "g0");
        cluster.run(0, async |client| client.write(stock_site(2)).await).unwrap();
        assert_eq!(sent.deliver_late(&mut cluster).unwrap().matched, 0);
        assert_eq!(cluster.counts(), [1]);
    }
}

#[test]
fn a_write_by_an_expression_finds_its_receipt_wherever_its_keys_move() {
    for (last, (site, to)) in (0..2).flat_map(|last| [(last, (0, "g2")), (last, (1, "g2")), (last, (0, "g1"))]) {
        let mut cluster = Cluster::with_sites();
        let filter = rawdoc! { "$expr": { "$in": ["$site", [0, 1]] } };
        let session = waybill_protocol::SessionId(u128::to_be_bytes(last));
        let change = update(filter, rawdoc! { "$inc": { "count": 1 } }, false, false);
        let sent = Sent::new(&cluster, TransactionId { session, number: 1 }, change);
        assert_eq!(sent.deliver(&mut cluster).unwrap().matched, 0);
        empty_and_move(&mut cluster, site, to);
        cluster.run(0, async move |client| client.write(stock_site(site)).await).unwrap();
        assert_eq!(sent.deliver_late(&mut cluster).unwrap().matched, 0);
        assert_eq!(cluster.counts(), [1]);
    }
}

#[test]
fn a_write_to_a_list_of_keys_finds_its_receipt_wherever_they_move() {
    for (last, (site, to)) in (0..2).flat_map(|last| [(last, (0, "g2")), (last, (1, "g2")), (last, (0, "g1"))]) {
        let mut cluster = Cluster::with_sites();
        let change = update(rawdoc! { "site": { "$in": [0, 1] } }, rawdoc! { "$inc": { "count": 1 } }, false, false);
        let session = waybill_protocol::SessionId(u128::to_be_bytes(last));
        let sent = Sent::new(&cluster, TransactionId { session, number: 1 }, change);
        assert_eq!(sent.deliver(&mut cluster).unwrap().matched, 0);
        empty_and_move(&mut cluster, site, to);
        cluster.run(0, async move |client| client.write(stock_site(site)).await).unwrap();
        assert_eq!(sent.deliver_late(&mut cluster).unwrap().matched, 0);
        assert_eq!(cluster.counts(), [1]);
    }
}

/// That the site is the present millisecond, as it is bound in this one.
fn is_site_of(millisecond: i32) -> RawDocumentBuf {
    let now = bson::DateTime::from_millis(millisecond.into());
    let time = UpdateContext { now, timestamp: bson::Timestamp { time: 1, increment: 1 } };
    let filter = rawdoc! { "$expr": { "$eq": ["$site", { "$toLong": "$$NOW" }] } };
    let bound = Variables::new(None, time).unwrap().bind_filter(&filter).unwrap().unwrap();
    bound.get_document("$expr").unwrap().to_owned()
}

#[test]
fn copies_whose_expressions_differ_share_a_receipt() {
    let bare = |site: i32| rawdoc! { "$expr": is_site_of(site) };
    for is_nested in [false, true] {
        let mut cluster = Cluster::with_stock();
        for site in 0..3 {
            let filter = if is_nested {
                rawdoc! { "$and": [bare(site)] }
            } else {
                bare(site)
            };
            let sent = Sent::new(&cluster, id(1), update(filter, rawdoc! { "$inc": { "count": 1 } }, false, false));
            sent.deliver_to(&mut cluster, site as usize).unwrap();
        }
        assert_eq!(cluster.counts(), [1, 0, 0]);
    }
}

#[test]
fn an_expression_that_excludes_the_shard_key_does_not_hide_the_receipt() {
    for (sites, count) in [([2, 1], 1), ([1, 2], 0)] {
        for is_nested in [false, true] {
            let mut cluster = Cluster::with_stock();
            for (router, site) in sites.into_iter().enumerate() {
                let is_site = is_site_of(site);
                let filter = match is_nested {
                    true => rawdoc! { "$and": [{ "site": 2 }, { "$expr": is_site }] },
                    false => rawdoc! { "site": 2, "$expr": is_site },
                };
                let change = update(filter, rawdoc! { "$inc": { "count": 1 } }, false, false);
                let applied = Sent::new(&cluster, id(1), change).deliver_to(&mut cluster, router).unwrap();
                assert_eq!(applied.modified, count as u64);
            }
            assert_eq!(cluster.counts(), [0, 0, count]);
        }
    }
}

/// Such a filter is sent to the lowest group, and a move between two others can change which that is.
#[test]
fn an_upsert_whose_filter_can_match_nothing_inserts_once() {
    let mut cluster = Cluster::with_sites();
    empty_and_move(&mut cluster, 0, "g1");
    let change = update(rawdoc! { "site": { "$eq": 1, "$gt": 5 } }, rawdoc! { "$inc": { "count": 1 } }, true, false);
    let sent = Sent::new(&cluster, id(1), change);
    let answer = sent.deliver(&mut cluster).unwrap();
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 2 }));
    cluster.run(0, async |client| client.begin().await?.ddl().move_range(STOCK, range, "g0").await).unwrap();
    assert_eq!(sent.deliver_late(&mut cluster).unwrap(), answer);
    assert_eq!(cluster.counts(), [1]);
}

#[test]
fn an_idle_session_loses_its_receipts_but_none_of_its_writes_runs_again() {
    let mut cluster = Cluster::with_stock();
    let sent = Sent::new(&cluster, id(1), add(1, 1));
    sent.deliver(&mut cluster).unwrap();
    timeouts(&mut cluster, 2);
    assert_eq!(sent.deliver_late(&mut cluster).unwrap().modified, 1);
    timeouts(&mut cluster, 2);
    assert_eq!(sent.deliver_late(&mut cluster).unwrap_err().cause.code, Code::TransactionTooOld);
    cluster.elect(G1);
    assert_eq!(cluster.status(2, id(1)), Status::Committed);
    Sent::new(&cluster, TransactionId { number: 2, ..id(1) }, add(1, 1)).deliver(&mut cluster).unwrap();
    assert_eq!(cluster.counts(), [0, 2, 0]);
}

#[test]
fn a_copy_older_than_any_receipt_that_moved_is_sent_back_for_a_newer_time() {
    let mut cluster = Cluster::with_sites();
    let sent = Sent::new(&cluster, id(1), stock_site(1));
    let from_an_idle_client = Sent::new(&cluster, id(2), stock_site(1));
    sent.deliver(&mut cluster).unwrap();
    timeouts(&mut cluster, 4);
    empty_and_move(&mut cluster, 1, "g2");
    assert_eq!(sent.deliver_late(&mut cluster).unwrap_err().advice, Advice::RepeatWrite);
    assert_eq!(from_an_idle_client.deliver(&mut cluster).unwrap_err().advice, Advice::RepeatWrite);
    assert!(cluster.counts().is_empty());
    Sent::new(&cluster, id(2), stock_site(1)).deliver(&mut cluster).unwrap();
    assert_eq!(cluster.counts(), [1]);
}

#[test]
fn an_error_from_a_searched_write_is_final() {
    let mut cluster = Cluster::with_sites();
    cluster.run(0, async |client| client.write(insert(rawdoc! { "_id": 1, "site": 1, "count": "one" })).await).unwrap();
    let sent =
        Sent::new(&cluster, id(1), update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "count": 1 } }, false, false));
    assert_eq!(sent.deliver(&mut cluster).unwrap_err().cause.code, Code::TypeMismatch);
    let mend = update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": 1 } }, false, false);
    cluster.run(0, async |client| client.write(mend).await).unwrap();
    assert_eq!(sent.deliver_late(&mut cluster).unwrap_err().cause.code, Code::TypeMismatch);
    assert_eq!(cluster.counts(), [1]);
}

#[test]
fn a_full_disk_is_reported_as_an_unknown_outcome() {
    let mut cluster = Cluster::with_stock();
    let sent = Sent::new(&cluster, id(1), add(1, 1));
    cluster.set_disk_full(G1, true);
    let error = sent.deliver(&mut cluster).unwrap_err();
    assert_eq!((error.cause.code, error.advice), (Code::OutOfDiskSpace, Advice::RepeatWrite));
    cluster.set_disk_full(G1, false);
    (0..2).for_each(|_| assert_eq!(sent.deliver_late(&mut cluster).unwrap().modified, 1));
    assert_eq!(cluster.counts(), [0, 1, 0]);
}

#[test]
fn a_late_copy_applies_neither_after_its_collection_is_renamed_nor_after_another_takes_its_name() {
    const OTHER: &str = "freight.other";
    for (site, (from, to)) in (0..3).flat_map(|site| [(site, (STOCK, OTHER)), (site, (OTHER, STOCK))]) {
        let mut cluster = Cluster::with_sites();
        let sent = Sent::new(&cluster, id(1), stock_site(site));
        let answer = sent.deliver(&mut cluster).unwrap();
        cluster.run(0, async move |client| {
            client.begin().await.unwrap().ddl().create_collection(OTHER).await.unwrap();
            client.begin().await.unwrap().ddl().rename_collection(from, to, true).await.unwrap();
        });
        assert_eq!(sent.deliver_late(&mut cluster).unwrap(), answer);
        assert!(cluster.counts().is_empty());
    }
}

#[test]
fn a_write_that_has_run_is_not_refused_because_a_view_has_since_taken_its_name() {
    for write in [insert(rawdoc! { "_id": 9, "site": 1, "count": 0 }), add(2, 1)] {
        let mut cluster = Cluster::with_stock();
        let sent = Sent::new(&cluster, id(1), write.clone());
        let answer = sent.deliver(&mut cluster).unwrap();
        rename_stock(&mut cluster);
        let view = View::new("other", Vec::new());
        cluster
            .run(0, async |client| client.begin().await?.ddl().define_view(STOCK, view, ViewChange::Create).await)
            .unwrap();
        assert_eq!(sent.deliver_late(&mut cluster), Ok(answer));
        let refused = Sent::new(&cluster, id(2), write).deliver(&mut cluster);
        assert_eq!(refused.unwrap_err().cause.code, Code::CommandNotSupportedOnView);
    }
}

#[test]
fn a_write_that_found_no_collection_is_not_refused_because_a_view_has_since_taken_its_name() {
    for (silent_at_first, silent_later) in [(None, None), (Some(G0), None), (None, Some(G0))] {
        let mut cluster = Cluster::new(2);
        let sent = Sent::new(&cluster, id(1), add(2, 1));
        silent_at_first.into_iter().for_each(|group| cluster.lose_primary(group));
        let answer = sent.deliver(&mut cluster).unwrap();
        silent_at_first.into_iter().for_each(|group| cluster.elect(group));
        let view = View::new("other", Vec::new());
        cluster
            .run(0, async |client| client.begin().await?.ddl().define_view(STOCK, view, ViewChange::Create).await)
            .unwrap();
        silent_later.into_iter().for_each(|group| cluster.lose_primary(group));
        assert_eq!(sent.deliver_late(&mut cluster), Ok(answer));
        let refused = Sent::new(&cluster, id(2), add(2, 1)).deliver(&mut cluster);
        assert_eq!(refused.unwrap_err().cause.code, Code::CommandNotSupportedOnView);
    }
}

#[test]
fn a_late_copy_does_not_repeat_an_update_of_many_that_changed_a_shard_key() {
    let mut cluster = Cluster::with_stock();
    cluster.requests.clear();
    let change = update(rawdoc! {}, rawdoc! { "$set": { "site": -1 }, "$inc": { "count": 1 } }, false, true);
    assert_eq!(cluster.run(0, async |client| client.write(change).await).unwrap().modified, 3);
    for (group, request) in cluster.requests.clone() {
        if matches!(&request, Request::Write(Write { scope: WriteScope::Alone { .. }, .. })) {
            cluster.deliver_again(group, request);
        }
    }
    assert_eq!(cluster.counts(), [1; 3]);
}

#[test]
fn a_copy_sent_after_its_group_fell_idle_is_stopped_by_its_age() {
    let mut cluster = Cluster::with_stock();
    Sent::new(&cluster, id(1), add(1, 1)).deliver(&mut cluster).unwrap();
    cluster.lose_primary(G1);
    cluster.pass(5000);
    cluster.elect(G1);
    cluster.run(0, async |client| client.write(add(0, 0)).await).unwrap();
    let retry = Sent::new(&cluster, id(1), add(1, 1));
    timeouts(&mut cluster, 4);
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1 }));
    cluster.run(0, async |client| client.begin().await?.ddl().move_range(STOCK, range, "g2").await).unwrap();
    // That router now knows the new owner, so the old one is not asked.
    assert_eq!(cluster.counts(), [0, 1, 0]);
    assert!(retry.deliver_to(&mut cluster, 2).is_err());
    assert_eq!(cluster.counts(), [0, 1, 0]);
}

#[test]
fn a_later_move_to_the_same_group_carries_only_the_sessions_that_are_news_there() {
    let mut cluster = Cluster::with_sites();
    let write = |cluster: &mut Cluster, session: u32, site: i32| {
        let sent = Sent::new(cluster, id(session), insert(rawdoc! { "site": site, "count": 1 }));
        sent.deliver(cluster).map(|_| sent).unwrap()
    };
    for site in [3, 4] {
        let middle = bytes(rawdoc! { "site": site });
        cluster.run(0, async |client| client.begin().await?.ddl().split(STOCK, middle).await).unwrap();
    }
    let mut copies: Vec<_> = (1..=100).map(|session| write(&mut cluster, session, 3)).collect();
    let from_another_group = write(&mut cluster, 200, 1);
    assert!(sessions_carried(&mut cluster, 2, "g0") >= 100);
    copies.push(write(&mut cluster, 101, 3));
    assert!(sessions_carried(&mut cluster, 3, "g0") < 10);

    // This session was last used before those moves, but reaches their donor only now.
    empty_and_move(&mut cluster, 1, "g2");
    empty_and_move(&mut cluster, 1, "g0");
    copies.iter().chain([&from_another_group]).for_each(|sent| drop(sent.deliver_late(&mut cluster).unwrap()));
    assert!(cluster.counts().is_empty());
}

#[test]
fn a_change_to_a_collection_passes_on_only_the_sessions_that_wrote_to_it() {
    let mut cluster = Cluster::with_sites();
    let write = |session: u32| insert(rawdoc! { "site": session as i32 % 3, "count": 1 });
    let copies: Vec<_> = (1..=300).map(|session| Sent::new(&cluster, id(session), write(session))).collect();
    copies.iter().for_each(|sent| drop(sent.deliver(&mut cluster).unwrap()));
    let shard = |cluster: &mut Cluster, namespace: &'static str| {
        cluster.requests.clear();
        cluster
            .run(0, async move |client| {
                client.begin().await?.ddl().drop_collection(namespace).await?;
                client.begin().await?.ddl().shard_collection(namespace, bytes(rawdoc! { "_id": "hashed" }), false).await
            })
            .unwrap();
        let adopted = |(_, request): &(_, Request)| {
            if let Request::Ledger(LedgerRequest::AdoptSessions(request::AdoptSessions(sessions))) = request {
                sessions.len()
            } else {
                0
            }
        };
        cluster.requests.iter().map(adopted).sum::<usize>()
    };
    assert!(shard(&mut cluster, "freight.new") + shard(&mut cluster, "freight.new") < 10);
    assert!(shard(&mut cluster, STOCK) >= 300);
    copies.iter().for_each(|sent| drop(sent.deliver_late(&mut cluster).unwrap()));
    assert!(cluster.counts().is_empty());
}

fn shard_by_hash(cluster: &mut Cluster, namespace: &'static str) {
    let key = bytes(rawdoc! { "_id": "hashed" });
    cluster.run(0, async move |it| it.begin().await?.ddl().shard_collection(namespace, key, false).await).unwrap();
}

#[test]
fn sharding_a_new_collection_does_not_go_through_the_other_sessions() {
    let mut cluster = Cluster::new(3);
    let idle = |session: u32| LiveSession {
        id: id(session).session,
        highest: 1,
        used_at: cluster.worker(0).cluster_time(),
        names: NameFilter::of(id(session).session, NameHash::of(STOCK)),
        receipts: Vec::new(),
        is_spent: true,
        is_transaction: true,
        has_expired: false,
        refused: Vec::new(),
    };
    let adoption = request::AdoptSessions((1..=5000).map(idle).collect());
    for group in [G0, G1, G2] {
        cluster.deliver_again(group, Request::Ledger(LedgerRequest::AdoptSessions(adoption.clone())));
    }
    cluster.pass(20);
    let mut pages = |namespace: &'static str, between: fn(&mut Cluster)| {
        cluster.run(0, async move |it| it.begin().await?.ddl().create_collection(namespace).await).unwrap();
        between(&mut cluster);
        cluster.requests.clear();
        shard_by_hash(&mut cluster, namespace);
        cluster.requests.iter().filter(|(_, it)| matches!(it, Request::Ledger(LedgerRequest::ListSessions(_)))).count()
    };
    assert_eq!(pages("freight.new", |_| {}), 1);
    // A successor knows nothing of the name, which shows that there were sessions to go through.
    assert!(pages("freight.newer", |it| [G0, G1, G2].into_iter().for_each(|group| it.elect(group))) > 2);
}

#[test]
fn writes_to_a_new_collection_do_not_apply_again_once_it_has_been_emptied_and_sharded() {
    let mishaps: [fn(&mut Cluster, GroupId, Request); 3] = [
        |_, _, _| {},
        |cluster, group, watch| {
            cluster.elect(group);
            cluster.deliver_again(group, watch);
        },
        // Another router lost the race to make the collection, and its request comes late.
        |cluster, group, _| {
            cluster.elect(group);
            let rival = request::WatchName { name: NameHash::of(STOCK), collection: CollectionId(9999) };
            cluster.deliver_again(group, Request::Ledger(LedgerRequest::WatchName(rival)));
        },
    ];
    for mishap in mishaps {
        let mut cluster = Cluster::new(3);
        cluster.run(0, async |it| it.begin().await?.ddl().create_collection(STOCK).await).unwrap();
        let is_watch = |(_, it): &&(_, Request)| matches!(it, Request::Ledger(LedgerRequest::WatchName(_)));
        let (group, watch) = cluster.requests.iter().find(is_watch).cloned().unwrap();
        let copies = Vec::from_iter((1..=250).map(|it| Sent::new(&cluster, id(it), stock_site(it as i32))));
        let answers = Vec::from_iter(copies.iter().map(|sent| sent.deliver(&mut cluster).unwrap()));
        let everything = WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false };
        cluster.run(0, async |client| client.write(everything).await).unwrap();
        mishap(&mut cluster, group, watch);
        cluster.requests.clear();
        shard_by_hash(&mut cluster, STOCK);
        assert!(cluster.requests.iter().all(|(_, it)| !matches!(it, Request::Transfer(_))), "it was sharded in place");
        assert_eq!(Vec::from_iter(copies.iter().map(|sent| sent.deliver_late(&mut cluster).unwrap())), answers);
        assert!(cluster.counts().is_empty());
    }
}

fn drop_stock(cluster: &mut Cluster) {
    cluster.run(0, async |client| client.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
}

#[test]
fn a_refusal_that_depends_on_the_shard_key_is_final_and_contradicts_no_receipt() {
    let straddling = || insert(rawdoc! { "_id": 1, "site": [1, 2], "count": 1 });
    let mut cluster = Cluster::with_sites();
    let refused = Sent::new(&cluster, id(1), straddling());
    let code = refused.deliver(&mut cluster).unwrap_err().cause.code;
    drop_stock(&mut cluster);
    assert_eq!(refused.deliver_late(&mut cluster).unwrap_err().cause.code, code);
    assert!(cluster.counts().is_empty());

    let applied = Sent::new(&cluster, id(2), straddling());
    let answer = applied.deliver(&mut cluster).unwrap();
    drop_stock(&mut cluster);
    let key = bytes(rawdoc! { "site": "hashed" });
    cluster.run(0, async |client| client.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
    assert_eq!(applied.deliver_late(&mut cluster).unwrap(), answer);
}

/// Whether it was there to be dropped.
fn stock_exists(cluster: &mut Cluster) -> bool {
    cluster.run(0, async |client| client.begin().await?.ddl().drop_collection(STOCK).await).unwrap().is_some()
}

fn rename_stock(cluster: &mut Cluster) {
    cluster
        .run(0, async |client| client.begin().await?.ddl().rename_collection(STOCK, "freight.other", true).await)
        .unwrap();
}

#[test]
fn a_late_copy_of_a_batch_does_not_make_its_collection_again() {
    for (take_away, ordered) in [(drop_stock as fn(&mut Cluster), false), (rename_stock, false), (rename_stock, true)] {
        let mut cluster = Cluster::with_sites();
        let mut writes: Vec<_> = (0..600).map(|n| insert(rawdoc! { "_id": n, "site": n / 200 })).collect();
        writes.push(update(rawdoc! { "_id": -1 }, rawdoc! { "$set": { "site": 1 } }, true, false));
        writes.push(insert(rawdoc! { "_id": [1], "site": 1 }));
        writes.push(update(rawdoc! {}, rawdoc! { "$set": { "count": 1 } }, true, true));
        writes.push(insert(rawdoc! { "_id": 0, "site": 0 }));
        let deliver = |cluster: &mut Cluster, router| {
            let writes = writes.clone();
            let outcomes = cluster.run(router, async move |it| it.retryable(id(1)).write_all(writes, ordered).await);
            outcomes.unwrap().into_iter().map(|outcome| (outcome.index, outcome.result)).collect::<Vec<_>>()
        };
        let answer = deliver(&mut cluster, 0);
        take_away(&mut cluster);
        assert_eq!(deliver(&mut cluster, 1), answer);
        assert!(!stock_exists(&mut cluster));
    }
}

#[test]
fn a_copy_that_is_refused_does_not_make_its_collection_again() {
    for idle_timeouts in [0, 4, 12] {
        let mut cluster = Cluster::with_sites();
        let sent = Sent::new(&cluster, id(1), stock_site(1));
        sent.deliver(&mut cluster).unwrap();
        Sent::new(&cluster, TransactionId { number: 2, ..id(1) }, add(1, 1)).deliver(&mut cluster).unwrap();
        rename_stock(&mut cluster);
        timeouts(&mut cluster, idle_timeouts);
        assert!(sent.deliver_late(&mut cluster).is_err());
        assert!(!stock_exists(&mut cluster));
    }
}

#[test]
fn a_copy_that_found_no_receipt_makes_no_collection_once_another_copy_has_run() {
    let mut cluster = Cluster::with_sites();
    drop_stock(&mut cluster);
    // Its collection's id is the last thing that it needs before it stores the entry.
    let counters = waybill_catalog::SystemCollection::Counters.route().entry().id;
    let mut held = None;
    cluster.lose(move |_, request| match request {
        Request::Write(Write { collection, scope: WriteScope::Alone { id, .. }, .. })
            if collection.id == counters && held.get_or_insert(*id) == id =>
        {
            Lose::Request
        }
        _ => Lose::Nothing,
    });
    let slow = cluster.start(1, async |client| client.retryable(id(1)).write(stock_site(1)).await);
    cluster.pass(100);
    let answer = Sent::new(&cluster, id(1), stock_site(1)).deliver(&mut cluster).unwrap();
    rename_stock(&mut cluster);
    assert!(!slow.is_done());
    cluster.heal();
    assert_eq!(cluster.finish(slow).unwrap(), answer);
    assert!(!stock_exists(&mut cluster));
}

#[test]
fn a_write_whose_status_was_asked_for_is_still_answered_after_its_range_has_moved() {
    let keyless = update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    for (write, session) in [add(1, 1), keyless].iter().flat_map(|write| (1..4).map(move |n| (write, n))) {
        let mut cluster = Cluster::with_stock();
        let id = TransactionId { session: waybill_protocol::SessionId([session; 16]), number: 1 };
        let sent = Sent::new(&cluster, id, write.clone());
        let answer = sent.deliver(&mut cluster).unwrap();
        assert_eq!(cluster.status(2, id), Status::Committed);
        cluster.pass(100);
        for (site, to) in [(1, "g2"), (0, "g2"), (1, "g0")] {
            let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
            cluster.run(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, to).await).unwrap();
            assert_eq!(sent.deliver(&mut cluster).unwrap(), answer);
        }
        assert_eq!(cluster.counts(), [0, 1, 0]);
        assert_eq!(cluster.status(1, id), Status::Committed);
    }
}

#[test]
fn a_retry_with_a_fresh_time_is_refused_wherever_its_expired_write_would_now_run() {
    let move_on = |cluster: &mut Cluster| {
        empty_and_move(cluster, 1, "g2");
        timeouts(cluster, 4);
        empty_and_move(cluster, 1, "g0");
    };
    let replace = |cluster: &mut Cluster| {
        drop_stock(cluster);
        let key = bytes(rawdoc! { "site": "hashed" });
        cluster.run(0, async |client| client.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
    };
    for change in [move_on as fn(&mut Cluster), replace] {
        let mut cluster = Cluster::with_sites();
        // More sessions than fit in a page.
        let send = |cluster: &mut Cluster, n: u32| {
            Sent::new(cluster, id(n), insert(rawdoc! { "site": 1 + n as i32 % 2, "count": 1 })).deliver(cluster)
        };
        (1..500).for_each(|n| drop(send(&mut cluster, n).unwrap()));
        timeouts(&mut cluster, 4);
        change(&mut cluster);
        (1..500).for_each(|n| assert_eq!(send(&mut cluster, n).unwrap_err().cause.code, Code::TransactionTooOld));
        assert!(cluster.counts().is_empty());
    }
}

fn send_afresh(cluster: &mut Cluster, session: u32) -> Result<Applied> {
    Sent::new(cluster, id(session), insert(rawdoc! { "site": 1, "count": 1 })).deliver(cluster)
}

#[test]
fn a_move_carries_no_session_that_expired_long_ago_and_its_recipient_still_refuses_them() {
    let mut cluster = Cluster::with_sites();
    (1..500).for_each(|n| drop(send_afresh(&mut cluster, n).unwrap()));
    timeouts(&mut cluster, 4);
    cluster.add_group(3);
    for to in ["g2", "g3"] {
        assert!(sessions_carried(&mut cluster, 1, to) < 10);
        (1..500)
            .for_each(|n| assert_eq!(send_afresh(&mut cluster, n).unwrap_err().cause.code, Code::TransactionTooOld));
    }
    assert!(cluster.counts().is_empty());
    assert_eq!(cluster.status(2, id(1)), Status::Committed);
}

#[test]
fn a_move_carries_no_session_that_began_and_expired_since_the_last_move_to_that_group() {
    let mut cluster = Cluster::with_sites();
    ["g2", "g1"].into_iter().for_each(|to| empty_and_move(&mut cluster, 1, to));
    (1..500).for_each(|n| drop(send_afresh(&mut cluster, n).unwrap()));
    timeouts(&mut cluster, 4);
    assert!(sessions_carried(&mut cluster, 1, "g2") < 10);
    (1..500).for_each(|n| assert_eq!(send_afresh(&mut cluster, n).unwrap_err().cause.code, Code::TransactionTooOld));
}

#[test]
fn a_move_carries_the_expired_sessions_that_some_group_has_not_been_told_of() {
    let mut cluster = Cluster::with_sites();
    (1..500).for_each(|n| drop(send_afresh(&mut cluster, n).unwrap()));
    cluster.lose(|to, request| {
        if to == G2 && matches!(request, Request::Ledger(LedgerRequest::BarExpired(_))) {
            Lose::Request
        } else {
            Lose::Nothing
        }
    });
    timeouts(&mut cluster, 4);
    cluster.elect(G1);
    empty_and_move(&mut cluster, 1, "g2");
    (1..500).for_each(|n| assert_eq!(send_afresh(&mut cluster, n).unwrap_err().cause.code, Code::TransactionTooOld));
}

#[test]
fn a_retry_with_a_fresh_time_does_not_run_again_once_its_name_is_forgotten() {
    // Each election starts the wait afresh, so the sessions are then still live when the name goes.
    for (has_elections, others) in [false, true].into_iter().flat_map(|it| (0..4).map(move |others| (it, others))) {
        let mut cluster = Cluster::with_sites();
        let send =
            |cluster: &mut Cluster, site| Sent::new(cluster, id(site as u32 + 1), stock_site(site)).deliver(cluster);
        (0..3).for_each(|site| drop(send(&mut cluster, site).unwrap()));
        drop_stock(&mut cluster);
        for _ in 0..4 {
            [G0, G1, G2].into_iter().filter(|_| has_elections).for_each(|group| cluster.elect(group));
            timeouts(&mut cluster, 1);
        }
        cluster.add_group(3);
        // New collections are dealt to the groups in turn.
        for name in (0..others).map(|n| format!("freight.other{n}")).chain([STOCK.to_owned()]) {
            cluster.run(0, async move |client| client.begin().await?.ddl().create_collection(&name).await).unwrap();
        }
        for error in (0..3).filter_map(|site| send(&mut cluster, site).err()) {
            assert_eq!(error.cause.code, Code::TransactionTooOld);
        }
        assert!(cluster.counts().is_empty());
    }
}

fn define_view(cluster: &mut Cluster) {
    let view = View::new("other", Vec::new());
    cluster
        .run(0, async |client| client.begin().await?.ddl().define_view(STOCK, view, ViewChange::Create).await)
        .unwrap();
}

/// Whether a collection had the name.
fn free_the_name(cluster: &mut Cluster) -> bool {
    cluster.run(0, async |client| client.begin().await?.ddl().drop_collection(STOCK).await).unwrap().is_some()
}

/// The miss meets a silent group, and then finds a view. Its router goes on, or dies and leaves the answer to another copy.
#[test]
fn a_miss_that_a_view_cut_short_is_repeated_whichever_group_is_asked() {
    let cases = [G0, G1, G2].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for (missed, dies) in cases {
        let mut cluster = Cluster::new(3);
        let sent = Sent::new(&cluster, id(1), add(1, 1));
        let is_write = |request: &Request| matches!(request, Request::Write(_));
        cluster.lose(move |to, it| if to == missed && is_write(it) { Lose::Request } else { Lose::Nothing });
        let first = cluster.start(2, async |client| client.retryable(id(1)).write(add(1, 1)).await);
        cluster.pass(50);
        cluster.paused = Some(2);
        define_view(&mut cluster);
        cluster.lose_primary(missed);
        cluster.paused = None;
        let answer = if dies {
            cluster.restart_router(2);
            sent.deliver(&mut cluster)
        } else {
            cluster.finish(first)
        };
        assert_eq!(answer, Ok(Applied::default()));
        cluster.restart_router(2);
        cluster.heal();
        cluster.elect(missed);
        let others = [G0, G1, G2].into_iter().filter(|&it| it != missed);
        others.clone().for_each(|group| cluster.lose_primary(group));
        let repeat = cluster.start(1, async |client| client.retryable(id(1)).write(add(1, 1)).await);
        cluster.pass(3000);
        others.for_each(|group| cluster.elect(group));
        assert_eq!(cluster.finish(repeat), answer, "{missed:?}, {dies}");
    }
}

#[test]
fn a_write_that_was_refused_for_a_view_never_runs() {
    for (was_used, silent) in [false, true].into_iter().flat_map(|it| [(it, None), (it, Some(G0)), (it, Some(G2))]) {
        let mut cluster = Cluster::new(3);
        let mut silent = silent;
        if was_used {
            cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
            // The group that held it is needed.
            let is_write = |request: &Request| matches!(request, Request::Write(_));
            silent.take_if(|group| cluster.requests.iter().any(|(to, request)| to == group && is_write(request)));
            free_the_name(&mut cluster);
        }
        define_view(&mut cluster);
        silent.into_iter().for_each(|group| cluster.lose_primary(group));
        let sent = [(1, stock_site(2)), (2, add(1, 1))].map(|(session, write)| Sent::new(&cluster, id(session), write));
        let refusals = sent.each_ref().map(|sent| sent.deliver(&mut cluster).unwrap_err());
        assert!(refusals.iter().all(|refusal| refusal.cause.code == Code::CommandNotSupportedOnView));
        silent.into_iter().for_each(|group| cluster.elect(group));
        free_the_name(&mut cluster);
        assert_eq!(sent.each_ref().map(|sent| sent.deliver_late(&mut cluster).unwrap_err()), refusals);
        assert!(!free_the_name(&mut cluster), "a late copy has made a collection");
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        assert_eq!(sent.each_ref().map(|sent| sent.deliver_late(&mut cluster).unwrap_err()), refusals);
        assert_eq!(cluster.counts(), [1]);
    }
}

#[test]
fn a_refusal_that_is_stored_late_does_not_hide_what_another_copy_did() {
    for (site, matched) in [(1, 1), (2, 0)] {
        let mut cluster = Cluster::new(3);
        define_view(&mut cluster);
        // So that every group has heard of the empty collection.
        Sent::new(&cluster, id(2), add(site, 1)).deliver(&mut cluster).unwrap_err();
        let sent = Sent::new(&cluster, id(1), add(site, 1));
        let held = Rc::new(RefCell::new(None));
        let holder = held.clone();
        cluster.lose(move |to, request| match request {
            Request::Write(write) if write.collection.id == CollectionId::NOTHING && to != GroupId::CATALOG => {
                holder.replace(Some(request.clone()));
                Lose::Request
            }
            _ => Lose::Nothing,
        });
        let write = sent.write.clone();
        let _paused = cluster.start(2, async move |client| client.retryable(id(1)).write(write).await);
        cluster.pass_until(|_| held.borrow().is_some());
        let refusal = held.take().unwrap();
        cluster.restart_router(2);
        cluster.heal();

        free_the_name(&mut cluster);
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        assert_eq!(sent.deliver(&mut cluster).unwrap().matched, matched);
        [G0, G1, G2].into_iter().for_each(|group| cluster.deliver_again(group, refusal.clone()));
        cluster.pass(10);
        for to in ["g0", "g1", "g2"] {
            let moved = async move |client: Client| {
                client.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, to).await
            };
            cluster.run(0, moved).unwrap();
            assert_eq!(sent.deliver_late(&mut cluster).unwrap().matched, matched);
        }
        free_the_name(&mut cluster);
        assert_eq!(sent.deliver_late(&mut cluster).unwrap().matched, matched);
    }
}

/// As when a pattern comes from `$$NOW`.
#[test]
fn copies_that_find_no_collection_agree_though_only_one_is_well_formed() {
    let malformed = || update(rawdoc! { "site": { "$unknown": 1 } }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    for silent in [None, Some(G0)] {
        for [first, second] in [[add(1, 1), malformed()], [malformed(), add(1, 1)]] {
            let mut cluster = Cluster::new(3);
            silent.into_iter().for_each(|group| cluster.lose_primary(group));
            let answer = Sent::new(&cluster, id(1), first).deliver(&mut cluster);
            silent.into_iter().for_each(|group| cluster.elect(group));
            let late = Sent::new(&cluster, id(1), second);
            assert_eq!(late.deliver_late(&mut cluster), answer);
            cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
            assert_eq!(late.deliver_late(&mut cluster), answer);
            assert_eq!(cluster.counts(), [1]);
        }
    }
}

/// The later write is prepared where the first has its receipt, which that replaces. It then aborts, and leaves none itself.
#[test]
fn a_write_that_only_an_aborted_one_has_overtaken_is_refused_wherever_it_would_now_run() {
    let mut cluster = Cluster::with_stock();
    let [first, later] = [1, 2].map(|number| with_home(2, number));
    Sent::new(&cluster, first, add(0, 1)).deliver(&mut cluster).unwrap();
    cluster.lose(|to, it| {
        if to == G1 && matches!(it, Request::Commit(CommitRequest::Prepare(_))) { Lose::Request } else { Lose::Nothing }
    });
    let anywhere = rawdoc! { "site": { "$in": [0, 1, 2] }, "_id": 0 };
    let rekey = update(anywhere, rawdoc! { "$set": { "site": 1 } }, false, false);
    cluster.start(2, async move |it| it.retryable(later).write(rekey).await);
    cluster.pass(50);
    let is_reached = |it: &Request| matches!(it, Request::Commit(CommitRequest::Prepare(prepare)) if prepare.receipt_elsewhere.is_some());
    assert!(cluster.requests.iter().any(|(to, it)| *to == G0 && is_reached(it)));
    cluster.restart_router(2);
    cluster.heal();
    timeouts(&mut cluster, 4);
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 0 }));
    cluster.run(0, async |client| client.begin().await?.ddl().move_range(STOCK, range, "g1").await).unwrap();
    let repeat = Sent::new(&cluster, first, add(0, 1)).deliver(&mut cluster).map_err(|it| it.cause.code);
    assert_eq!((repeat.err(), cluster.counts()), (Some(Code::TransactionTooOld), vec![1, 0, 0]));
    assert_eq!([first, later].map(|id| cluster.status(1, id)), [Status::Committed, Status::Aborted]);
}

/// An empty collection under the name, in that group. No move passes receipts on.
fn create_in(cluster: &mut Cluster, group: GroupId) {
    let create = async |client: Client| client.begin().await?.ddl().create_collection(STOCK).await;
    let others: Vec<_> = [G0, G1, G2].into_iter().filter(|&it| it != group).collect();
    others.iter().for_each(|&it| cluster.lose_primary(it));
    cluster.run(0, create).unwrap();
    others.iter().for_each(|&it| cluster.elect(it));
}

/// A view of a collection in g0, so that it needs no other group.
fn with_view(groups: u32) -> Cluster {
    let mut cluster = Cluster::new(1);
    define_view(&mut cluster);
    (1..groups).for_each(|group| cluster.add_group(group));
    cluster
}

#[test]
fn a_refusal_that_a_full_group_could_not_store_is_not_final() {
    for (full, tries) in [G0, G1, G2].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let mut cluster = with_view(3);
        cluster.set_disk_full(full, true);
        let sent = Sent::new(&cluster, id(1), stock_site(1));
        for _ in 0..tries {
            assert_eq!(sent.deliver(&mut cluster).unwrap_err().cause.code, Code::OutOfDiskSpace);
        }
        cluster.set_disk_full(full, false);
        let refusal = sent.deliver(&mut cluster);
        assert_eq!(refusal.as_ref().unwrap_err().cause.code, Code::CommandNotSupportedOnView);
        free_the_name(&mut cluster);
        create_in(&mut cluster, full);
        assert_eq!(sent.deliver_late(&mut cluster), refusal);
        assert!(cluster.counts().is_empty());
    }
}

#[test]
fn a_refusal_that_its_router_left_in_only_some_groups_is_given_to_the_rest_before_it_is_repeated() {
    for missed in [G0, G1, G2] {
        let mut cluster = with_view(3);
        let sent = Sent::new(&cluster, id(1), stock_site(1));
        cluster.lose(
            move |to, it| if to == missed && matches!(it, Request::Write(_)) { Lose::Request } else { Lose::Nothing },
        );
        let _dying = cluster.start(2, async |client| client.retryable(id(1)).write(stock_site(1)).await);
        cluster.pass(50);
        cluster.restart_router(2);
        cluster.heal();
        let refusal = sent.deliver(&mut cluster);
        free_the_name(&mut cluster);
        create_in(&mut cluster, missed);
        assert_eq!(sent.deliver_late(&mut cluster), refusal);
        assert!(cluster.counts().is_empty());
    }
}

#[test]
fn a_paused_refusal_or_miss_agrees_with_a_copy_in_a_group_that_has_joined_meanwhile() {
    for (is_view, copies_first) in [(false, false), (false, true), (true, false), (true, true)] {
        for steps in 0..16 {
            let mut cluster = if is_view { with_view(2) } else { Cluster::new(2) };
            let sent = Sent::new(&cluster, id(1), add(1, 1));
            let paused = cluster.start(2, async |client| client.retryable(id(1)).write(add(1, 1)).await);
            cluster.pass(steps);
            cluster.paused = Some(2);
            cluster.add_group(2);
            free_the_name(&mut cluster);
            create_in(&mut cluster, G2);
            cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
            let early = copies_first.then(|| sent.deliver(&mut cluster));
            cluster.paused = None;
            let answer = cluster.finish(paused);
            assert_eq!(early.as_ref().unwrap_or(&answer), &answer, "{is_view} after {steps} steps");
            assert_eq!(sent.deliver_late(&mut cluster), answer, "{is_view} after {steps} steps");
            assert_eq!(cluster.counts(), [1 + answer.map_or(0, |it| it.modified as i32)]);
        }
    }
}

/// The first is refused wherever its index is missing.
#[test]
fn an_ordered_batch_that_stopped_at_a_filter_for_no_key_does_not_go_on_in_a_late_copy() {
    for (silent, is_hinted) in [G0, G1, G2].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::with_stock();
        let send = |is_first: bool| {
            async move |client: Client| {
                let mut nowhere = query(rawdoc! { "site": { "$in": [] } });
                nowhere.hint = is_hinted.then(|| bytes(rawdoc! { "hint": "count_1" }));
                let mut operation = client.retryable(id(1)).begin().await?;
                operation.write_options.is_timed = !is_hinted;
                operation.write_options.unbound =
                    (is_first && !is_hinted).then(|| Cause::new(Code::BadValue, "too early"));
                let writes = vec![WriteOp::Delete { query: nowhere, multi: false, image: false }, stock_site(7)];
                let outcomes = operation.write(STOCK, writes, true).await?;
                Ok::<_, Error>(Vec::from_iter(outcomes.into_iter().map(|it| it.result)))
            }
        };
        let answer = cluster.run(0, send(true)).unwrap();
        assert!(matches!(answer[..], [Err(_)]), "{answer:?}");
        let index = bytes(rawdoc! { "key": { "count": 1 }, "name": "count_1" });
        cluster.run(0, async |it| it.begin().await?.ddl().create_indexes(STOCK, vec![index]).await).unwrap();
        cluster.lose_primary(silent);
        let late = cluster.start(1, send(false));
        cluster.pass(2000);
        cluster.elect(silent);
        assert_eq!(cluster.finish(late).unwrap(), answer);
        assert_eq!(cluster.counts(), [0; 3]);
    }
}

#[test]
fn a_write_that_was_refused_for_its_databases_quota_never_runs() {
    let mut cluster = Cluster::new(3);
    let database = STOCK.split_once('.').unwrap().0;
    let ballast = (0..130).map(|number| format!("{database}.ballast{number}"));
    for name in ballast.clone() {
        let options = bytes(rawdoc! { "validator": { "note": "x".repeat(1 << 20) } });
        cluster.run(0, async move |it| it.begin().await?.ddl().create_with_options(&name, options).await).unwrap();
    }
    let as_tenant = |session| {
        async move |client: Client| {
            let mut operation = client.retryable(id(session)).begin().await?;
            operation.ddl().hold_to_quota();
            Ok::<_, Error>(operation.write(STOCK, vec![stock_site(session as i32)], true).await?.remove(0).result)
        }
    };
    let refusal = cluster.run(0, as_tenant(1)).unwrap();
    assert_eq!(refusal.as_ref().unwrap_err().code, Code::BSONObjectTooLarge);
    for name in ballast.take(10) {
        cluster.run(0, async move |it| it.begin().await?.ddl().drop_collection(&name).await).unwrap();
    }
    assert_eq!(cluster.run(1, as_tenant(1)).unwrap(), refusal);
    cluster.run(1, as_tenant(2)).unwrap().unwrap();
    assert_eq!(cluster.run(2, as_tenant(1)).unwrap(), refusal);
    assert_eq!(cluster.counts(), [1]);
}

#[test]
fn a_write_whose_receipt_may_be_lost_is_not_refused_for_a_view() {
    let mut cluster = Cluster::with_sites();
    let [kept, lost] = [0, 2].map(|site| Sent::new(&cluster, id(site as u32 + 1), stock_site(site)));
    let answer = kept.deliver(&mut cluster);
    lost.deliver(&mut cluster).unwrap();
    cluster.form_again(G2);
    cluster.run(1, async |it| it.begin().await?.ddl().add_group_again("g2", vec!["g2".into()]).await).unwrap();
    free_the_name(&mut cluster);
    define_view(&mut cluster);
    assert_eq!(kept.deliver_late(&mut cluster), answer);
    assert_eq!(lost.deliver_late(&mut cluster).unwrap_err().cause.code, Code::OutcomeUnknown);
    let new = Sent::new(&cluster, TransactionId { number: lost.id.number + 1, ..lost.id }, stock_site(2));
    assert_eq!(new.deliver(&mut cluster).unwrap_err().cause.code, Code::CommandNotSupportedOnView);
}

#[test]
fn a_copy_that_yields_to_a_refusal_leaves_no_miss_for_a_later_one_to_find() {
    for missed in [G0, G1, G2] {
        let mut cluster = with_view(3);
        let sent = Sent::new(&cluster, id(1), add(1, 1));
        let is_lost = move |to, it: &Request| to == missed && matches!(it, Request::Write(_));
        cluster.lose(move |to, it| if is_lost(to, it) { Lose::Request } else { Lose::Nothing });
        let _dying = cluster.start(2, async |client| client.retryable(id(1)).write(add(1, 1)).await);
        cluster.pass(50);
        cluster.restart_router(2);
        cluster.heal();
        free_the_name(&mut cluster);
        let refusal = sent.deliver(&mut cluster);
        assert_eq!(refusal.as_ref().unwrap_err().cause.code, Code::CommandNotSupportedOnView);
        create_in(&mut cluster, missed);
        assert_eq!(sent.deliver_late(&mut cluster), refusal);
    }
}

/// The later write has its receipt in another group, so its document's group has only reached its number.
#[test]
fn a_number_that_was_only_reached_stops_no_later_write_and_is_published_once() {
    for moves_first in [false, true] {
        let mut cluster = Cluster::with_stock();
        let move_to = |cluster: &mut Cluster, to: &'static str| {
            let range = RangeChoice::Holding(bytes(rawdoc! { "site": 0 }));
            cluster.run(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, to).await).unwrap();
        };
        let send = |cluster: &mut Cluster, number| {
            let anywhere = rawdoc! { "site": { "$in": [0, 1, 2] }, "_id": 0 };
            let keyless = update(anywhere, rawdoc! { "$inc": { "count": 1 } }, false, false);
            let write = if number == 2 { keyless } else { add(0, 1) };
            Sent::new(cluster, with_home(2, number), write).deliver_late(cluster).map(drop).map_err(|it| it.cause.code)
        };
        assert_eq!([1, 2, 2].map(|number| send(&mut cluster, number)), [Ok(()); 3]);
        moves_first.then(|| move_to(&mut cluster, "g1"));
        timeouts(&mut cluster, 8);
        cluster.requests.clear();
        timeouts(&mut cluster, 4);
        assert!(!cluster.requests.iter().any(|(_, it)| matches!(it, Request::Ledger(LedgerRequest::BarExpired(_)))));
        cluster.add_group(3);
        for to in ["g1", "g3"] {
            move_to(&mut cluster, to);
            assert_eq!([1, 2].map(|number| send(&mut cluster, number)), [Err(Code::TransactionTooOld); 2]);
        }
        assert_eq!([3, 3].map(|number| send(&mut cluster, number)), [Ok(()); 2]);
        assert_eq!(cluster.counts(), [3, 0, 0]);
        assert_eq!([1, 2, 3].map(|number| cluster.status(2, with_home(2, number))), [Status::Committed; 3]);
    }
}

/// The paused copy has the one verdict and the other copy the other, which it settles while a group is silent.
#[test]
fn a_paused_copy_agrees_with_one_that_went_round_a_silent_group() {
    for (was_view, silent) in [false, true].into_iter().flat_map(|it| [(it, G1), (it, G2)]) {
        for steps in 0..24 {
            let mut cluster = if was_view { with_view(3) } else { Cluster::new(3) };
            let sent = Sent::new(&cluster, id(1), add(1, 1));
            let paused = cluster.start(2, async |client| client.retryable(id(1)).write(add(1, 1)).await);
            cluster.pass(steps);
            cluster.paused = Some(2);
            match was_view {
                true => drop(free_the_name(&mut cluster)),
                false => define_view(&mut cluster),
            }
            cluster.lose_primary(silent);
            let answer = sent.deliver(&mut cluster);
            cluster.elect(silent);
            cluster.paused = None;
            let story = format!("{was_view}, without {silent}, after {steps} steps");
            assert_eq!(cluster.finish(paused), answer, "{story}");
            assert_eq!(sent.deliver_late(&mut cluster), answer, "{story}");
            free_the_name(&mut cluster);
            cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
            for to in ["g1", "g2"] {
                cluster
                    .run(0, async move |it| {
                        it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, to).await
                    })
                    .unwrap();
                assert_eq!(sent.deliver_late(&mut cluster), answer, "{story}");
            }
            assert_eq!(cluster.counts(), [1]);
            assert_eq!(cluster.status(1, id(1)) == Status::Committed, answer.is_ok(), "{story}");
        }
    }
}

#[test]
fn a_verdict_that_no_group_has_stored_is_no_commit_and_stops_no_copy() {
    for is_asked_about in [false, true] {
        let mut cluster = Cluster::new(3);
        let sent = Sent::new(&cluster, id(1), add(1, 1));
        let is_lost = |to, it: &Request| to != GroupId::CATALOG && matches!(it, Request::Write(_));
        cluster.lose(move |to, it| if is_lost(to, it) { Lose::Request } else { Lose::Nothing });
        let _dying = cluster.start(2, async |client| client.retryable(id(1)).write(add(1, 1)).await);
        cluster.pass(50);
        cluster.restart_router(2);
        cluster.heal();
        if is_asked_about {
            assert_eq!(cluster.status(1, id(1)), Status::Aborted);
            assert_eq!(sent.deliver(&mut cluster).unwrap_err().cause.code, Code::TransactionTooOld);
        } else {
            cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
            let answer = sent.deliver(&mut cluster).unwrap();
            assert_eq!(cluster.counts(), [2]);
            free_the_name(&mut cluster);
            assert_eq!(sent.deliver_late(&mut cluster).unwrap(), answer);
        }
    }
}

#[test]
fn a_miss_that_a_full_group_or_catalog_could_not_store_can_be_sent_again() {
    for full in [G0, G2, GroupId::CATALOG] {
        let mut cluster = Cluster::new(3);
        let sent = Sent::new(&cluster, id(1), add(1, 1));
        cluster.set_disk_full(full, true);
        assert_eq!(cluster.run(0, async |client| client.write(add(1, 1)).await).unwrap().matched, 0);
        assert_eq!(sent.deliver(&mut cluster).unwrap_err().cause.code, Code::OutOfDiskSpace);
        cluster.set_disk_full(full, false);
        assert_eq!(sent.deliver(&mut cluster).unwrap().matched, 0);
    }
}

#[test]
fn a_paused_refusal_for_a_view_yields_to_the_error_of_a_copy_that_found_a_collection() {
    for (owner, steps) in [G0, G1, G2].into_iter().flat_map(|it| (0..24).map(move |steps| (it, steps))) {
        let mut cluster = with_view(3);
        let sent = Sent::new(&cluster, id(1), stock_site(1));
        let paused = cluster.start(2, async |client| client.retryable(id(1)).write(stock_site(1)).await);
        cluster.pass(steps);
        cluster.paused = Some(2);
        free_the_name(&mut cluster);
        create_in(&mut cluster, owner);
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        let error = sent.deliver(&mut cluster).unwrap_err();
        cluster.paused = None;
        assert_eq!(cluster.finish(paused).unwrap_err(), error, "in {owner} after {steps} steps");
        for to in ["g0", "g1", "g2"] {
            cluster
                .run(0, async move |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, to).await)
                .unwrap();
            assert_eq!(sent.deliver_late(&mut cluster).unwrap_err(), error, "in {owner} after {steps} steps");
        }
    }
}

/// The name's old groups are all asked, but whoever is making its next collection may have taken their receipts already.
#[test]
fn a_refusal_that_one_listed_group_has_is_not_final_while_the_name_is_being_used_again() {
    let malformed = || update(rawdoc! { "site": { "$unknown": 1 } }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    for (only, steps) in [G0, G2].into_iter().flat_map(|it| (0..40).map(move |steps| (it, steps))) {
        let mut cluster = Cluster::with_sites();
        drop_stock(&mut cluster);
        let [first, late] = [malformed(), add(1, 1)].map(|write| Sent::new(&cluster, id(1), write));
        let creating = cluster.start(1, async |client| client.write(stock_site(1)).await);
        cluster.pass(steps);
        cluster.paused = Some(1);
        let is_lost = move |to, it: &Request| {
            ![only, GroupId::CATALOG].contains(&to)
                && matches!(it, Request::Write(write) if write.collection.id == CollectionId::NOTHING)
        };
        cluster.lose(move |to, it| if is_lost(to, it) { Lose::Request } else { Lose::Nothing });
        let _dying = cluster.start(2, async move |client| client.retryable(id(1)).write(malformed()).await);
        cluster.pass(50);
        cluster.restart_router(2);
        cluster.heal();
        let answer = first.deliver(&mut cluster);
        cluster.paused = None;
        cluster.finish(creating).unwrap();
        assert_eq!(late.deliver_late(&mut cluster), answer, "in {only} after {steps} steps");
        assert_eq!(cluster.counts(), [1]);
    }
}

/// The catalog's group keeps both a session's verdicts and a removed group's ledger, each under a name that is made from the session's.
#[test]
fn a_verdict_is_not_taken_for_another_users_session_in_a_removed_group() {
    for removed in ["g0", "g1", "g2"] {
        let mut cluster = Cluster::with_balancer(3, Some(std::time::Duration::from_secs(1)));
        let name = waybill_catalog::UserName::new("clerk", "freight");
        let owner = cluster.run(0, async move |client| client.worker.owner(&name).await).unwrap();
        let own = TransactionId { session: owner.session(id(1).session), ..id(1) };
        assert_eq!(Sent::new(&cluster, own, add(1, 1)).deliver(&mut cluster).unwrap().matched, 0);
        let remove = async move |client: Client| client.begin().await?.balancer().remove_group(removed).await;
        let is_removed = |_| {
            cluster.pass(200);
            cluster.run(0, remove).unwrap().state == RemovalState::Completed
        };
        assert!((0..100).any(is_removed));
        let asker = Asker { owner: Some(owner), is_in_session: false, settles: true };
        for (number, status) in [(1, Status::Committed), (2, Status::Aborted)] {
            let given = TransactionId { number, ..id(1) };
            let sought = waybill_router::Sought::TransactionOrWrite;
            let inquiry =
                waybill_router::Inquiry { given, sought, user: None, may_ask_of_others: false, ran_here: false };
            let answer = cluster.run(0, async move |client| client.worker.status_for(asker, &inquiry, None).await);
            assert_eq!(answer, Ok(status), "without {removed}");
        }
    }
}

#[test]
fn an_answer_is_repeated_though_the_catalog_has_lost_its_verdict() {
    for was_view in [false, true] {
        let mut cluster = if was_view { with_view(3) } else { Cluster::new(3) };
        let (sent, old) = (Sent::new(&cluster, id(1), add(1, 1)), cluster.store_of(GroupId::CATALOG));
        let answer = sent.deliver(&mut cluster);
        cluster.vouch_for(GroupId::CATALOG, old);
        cluster.pass(100);
        match was_view {
            true => drop(free_the_name(&mut cluster)),
            false => define_view(&mut cluster),
        }
        assert_eq!(sent.deliver_late(&mut cluster), answer);
        free_the_name(&mut cluster);
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        assert_eq!(sent.deliver_late(&mut cluster), answer);
        assert_eq!(cluster.counts(), [1]);
    }
}

#[test]
fn verdicts_fall_idle_and_are_published_to_no_group() {
    let mut cluster = Cluster::new(3);
    let sent: Vec<_> = (1..=20).map(|session| Sent::new(&cluster, id(session), add(1, 1))).collect();
    sent.iter().for_each(|sent| drop(sent.deliver(&mut cluster).unwrap()));
    let live = |cluster: &Cluster| cluster.rows(GroupId::CATALOG, waybill_storage::Table::Records, b"s");
    assert!(live(&cluster) >= sent.len());
    timeouts(&mut cluster, 5);
    assert!(live(&cluster) < sent.len());
    let is_clients = |id: &TransactionId| sent.iter().any(|sent| sent.id == *id);
    let barred = cluster.requests.iter().filter_map(|(_, request)| match request {
        Request::Ledger(LedgerRequest::BarExpired(request::BarExpired(ids))) => Some(ids),
        _ => None,
    });
    let barred: Vec<_> = barred.flatten().collect();
    assert!(!barred.is_empty() && barred.into_iter().all(is_clients));
    for sent in &sent {
        assert_eq!(sent.deliver_late(&mut cluster).unwrap_err().cause.code, Code::TransactionTooOld);
        assert_eq!(cluster.status(1, sent.id), Status::Committed);
        let next = Sent::new(&cluster, TransactionId { number: 2, ..sent.id }, add(1, 1));
        assert_eq!(next.deliver(&mut cluster).unwrap().matched, 0);
    }
}

/// As when the first statement's pattern comes from `$$NOW`.
#[test]
fn a_batch_that_stops_at_another_copys_refusal_is_no_commit() {
    let malformed = || update(rawdoc! { "site": { "$unknown": 1 } }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    for (ordered, successes, status) in
        [(true, vec![false], Status::Aborted), (false, vec![false, true], Status::Committed)]
    {
        let mut cluster = Cluster::new(3);
        for first in [malformed(), add(1, 1)] {
            let writes = vec![first, add(1, 1)];
            let outcomes = cluster.run(0, async move |it| it.retryable(id(1)).write_all(writes, ordered).await);
            assert_eq!(Vec::from_iter(outcomes.unwrap().iter().map(|it| it.result.is_ok())), successes);
        }
        assert_eq!(cluster.status(1, id(1)), status);
    }
}

/// Two copies die once they have left the catalog a refusal and then a miss. The third finds a view, and offers two refusals.
#[test]
fn nor_is_one_whose_third_copy_expected_the_refusal_but_not_the_miss_after_it() {
    let malformed = || update(rawdoc! { "site": { "$unknown": 1 } }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    for (ordered, successes, status) in
        [(true, vec![false], Status::Aborted), (false, vec![false, true], Status::Committed)]
    {
        let mut cluster = Cluster::new(3);
        let send = |first| async move |it: Client| it.retryable(id(1)).write_all(vec![first, add(1, 1)], ordered).await;
        let is_receipt = |to, it: &Request| to != GroupId::CATALOG && matches!(it, Request::Write(_));
        cluster.lose(move |to, it| if is_receipt(to, it) { Lose::Request } else { Lose::Nothing });
        for first in [malformed(), add(1, 1)] {
            let dying = cluster.start(2, send(first));
            cluster.pass(50);
            assert!(!dying.is_done());
            cluster.restart_router(2);
        }
        cluster.heal();
        define_view(&mut cluster);
        let outcomes = cluster.run(0, send(add(1, 1))).unwrap();
        assert_eq!(Vec::from_iter(outcomes.iter().map(|it| it.result.is_ok())), successes);
        assert_eq!(cluster.status(1, id(1)), status);
    }
}

/// On an old disk the catalog may have lost the choice, and the two may then disagree. Neither ever runs.
#[test]
fn a_paused_refusal_agrees_with_a_miss_across_a_vouching_for_a_current_disk() {
    for (is_current, silent) in [false, true].into_iter().flat_map(|it| [(it, G1), (it, G2)]) {
        for steps in 0..24 {
            let mut cluster = with_view(3);
            let (sent, old) = (Sent::new(&cluster, id(1), add(1, 1)), cluster.store_of(GroupId::CATALOG));
            let paused = cluster.start(2, async |client| client.retryable(id(1)).write(add(1, 1)).await);
            cluster.pass(steps);
            cluster.paused = Some(2);
            cluster.vouch_for(GroupId::CATALOG, if is_current { cluster.store_of(GroupId::CATALOG) } else { old });
            free_the_name(&mut cluster);
            cluster.lose_primary(silent);
            let answer = sent.deliver(&mut cluster);
            cluster.elect(silent);
            cluster.paused = None;
            let (first, story) = (cluster.finish(paused), format!("without {silent}, after {steps} steps"));
            assert!(first == answer || !is_current, "{story}: {first:?} and {answer:?}");
            cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
            sent.deliver_late(&mut cluster).ok();
            assert_eq!(cluster.counts(), [1], "{story}");
        }
    }
}

/// The catalog forgets whatever a paused copy has had it choose for a view's name, and another copy goes round a silent group.
/// Returns that copy's answer, and then the paused one's.
fn copies_across_a_vouching(silent: GroupId, steps: u64) -> (Cluster, Sent, [Result<Applied>; 2]) {
    let mut cluster = with_view(3);
    let (sent, old) = (Sent::new(&cluster, id(1), add(1, 1)), cluster.store_of(GroupId::CATALOG));
    let paused = cluster.start(2, async |client| client.retryable(id(1)).write(add(1, 1)).await);
    cluster.pass(steps);
    cluster.paused = Some(2);
    cluster.vouch_for(GroupId::CATALOG, old);
    free_the_name(&mut cluster);
    cluster.lose_primary(silent);
    let answer = sent.deliver(&mut cluster);
    cluster.elect(silent);
    cluster.paused = None;
    let first = cluster.finish(paused);
    (cluster, sent, [answer, first])
}

fn is_unknown(answer: &Result<Applied>) -> bool {
    answer.as_ref().is_err_and(|it| it.cause.code == Code::OutcomeUnknown)
}

#[test]
fn a_refusal_that_the_catalog_forgot_is_not_reported_against_a_miss() {
    let mut disputes = 0;
    for silent in [G1, G2] {
        for steps in 0..40 {
            let (mut cluster, sent, [answer, first]) = copies_across_a_vouching(silent, steps);
            for later in [first, sent.deliver_late(&mut cluster)] {
                let story = format!("without {silent}, after {steps} steps: {answer:?} and then {later:?}");
                assert!(later == answer || is_unknown(&later) && answer.is_ok(), "{story}");
                disputes += usize::from(is_unknown(&later));
            }
        }
    }
    assert!(disputes > 0);
}

#[test]
fn nor_is_it_once_the_name_has_a_collection_in_the_group_that_stored_it() {
    for steps in 0..40 {
        let (mut cluster, sent, [answer, _]) = copies_across_a_vouching(G1, steps);
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        cluster
            .run(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await)
            .unwrap();
        let late = sent.deliver_late(&mut cluster);
        assert!(late == answer || is_unknown(&late), "a late copy disagrees: {answer:?} and then {late:?}");
    }
}

/// The first copy is held up at each step. The other has only missed tentatively the write, without the group that gets the refusal,
/// and then waits in its turn. A third finds a collection.
#[test]
fn nor_is_it_against_a_miss_that_is_stored_only_afterwards() {
    for (steps, then_steps) in (0..24).flat_map(|steps| [5, 300, 700].map(move |then| (steps, then))) {
        let mut cluster = with_view(3);
        let (sent, old) = (Sent::new(&cluster, id(1), add(1, 1)), cluster.store_of(GroupId::CATALOG));
        let send = async |client: Client| client.retryable(id(1)).write(add(1, 1)).await;
        let first = cluster.start(2, send);
        cluster.pass(steps);
        cluster.paused = Some(2);
        cluster.vouch_for(GroupId::CATALOG, old);
        free_the_name(&mut cluster);
        cluster.lose_primary(G1);
        cluster.lose(|to, request| match request {
            Request::Write(write) if to != GroupId::CATALOG && matches!(write.statements[0].change, Change::Miss) => {
                Lose::Request
            }
            _ => Lose::Nothing,
        });
        let second = cluster.start(1, send);
        cluster.pass(then_steps);
        cluster.paused = Some(1);
        cluster.elect(G1);
        cluster.heal();
        let first = cluster.finish(first);
        cluster.paused = None;
        let second = cluster.finish(second);
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        let answers = [first, second, sent.deliver_late(&mut cluster)];
        let known = Vec::from_iter(answers.iter().filter(|it| !is_unknown(it)));
        assert!(known.windows(2).all(|it| it[0] == it[1]), "{steps}, {then_steps}: {answers:?}");
    }
}

/// It fails wherever it finds its document.
fn add_to_text(site: i32) -> WriteOp {
    update(rawdoc! { "site": site }, rawdoc! { "$inc": { "label": 1 } }, false, false)
}

fn stock_text(cluster: &mut Cluster) {
    let document = insert(rawdoc! { "_id": "text", "site": 1, "count": 1, "label": "many" });
    cluster.run(0, async |client| client.write(document).await).unwrap();
}

#[test]
fn a_write_that_failed_is_no_commit_though_it_is_sent_again_after_a_drop() {
    for silent in [None, Some(G2)] {
        let mut cluster = Cluster::new(3);
        create_in(&mut cluster, G1);
        stock_text(&mut cluster);
        let sent = Sent::new(&cluster, id(1), add_to_text(1));
        let error = sent.deliver(&mut cluster).unwrap_err();
        drop_stock(&mut cluster);
        silent.into_iter().for_each(|group| cluster.lose_primary(group));
        assert_eq!(sent.deliver_late(&mut cluster).unwrap_err(), error);
        silent.into_iter().for_each(|group| cluster.elect(group));
        assert_eq!(cluster.status(1, id(1)), Status::Aborted);
    }
}

/// An ordered batch never reached its second statement. One that is not ordered matched nothing there.
#[test]
fn a_batch_that_failed_at_once_is_a_commit_after_a_drop_only_if_it_went_on() {
    for (ordered, status) in [(true, Status::Aborted), (false, Status::Committed)] {
        let mut cluster = Cluster::new(3);
        stock_text(&mut cluster);
        let send = async move |client: Client| {
            let outcomes = client.retryable(id(1)).write_all(vec![add_to_text(1), add(2, 1)], ordered).await;
            Vec::from_iter(outcomes.unwrap().into_iter().map(|it| it.result))
        };
        let answer = cluster.run(0, send);
        assert!(answer[0].is_err());
        drop_stock(&mut cluster);
        assert_eq!(cluster.run(1, send), answer);
        assert_eq!(cluster.status(1, id(1)), status);
    }
}

#[test]
fn a_paused_miss_is_no_commit_once_another_copy_has_failed_in_a_new_collection() {
    let mut outcomes = std::collections::BTreeSet::new();
    for (owner, steps) in [G0, G1, G2].into_iter().flat_map(|it| (0..24).map(move |steps| (it, steps))) {
        let mut cluster = Cluster::new(3);
        let sent = Sent::new(&cluster, id(1), add_to_text(1));
        let paused = cluster.start(2, async |client| client.retryable(id(1)).write(add_to_text(1)).await);
        cluster.pass(steps);
        cluster.paused = Some(2);
        create_in(&mut cluster, owner);
        stock_text(&mut cluster);
        let answer = sent.deliver(&mut cluster);
        cluster.paused = None;
        let story = format!("in {owner} after {steps} steps");
        assert_eq!(cluster.finish(paused), answer, "{story}");
        for to in ["g0", "g1", "g2"] {
            cluster
                .run(0, async move |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, to).await)
                .unwrap();
            assert_eq!(sent.deliver_late(&mut cluster), answer, "{story}");
        }
        assert_eq!(cluster.status(1, id(1)) == Status::Committed, answer.is_ok(), "{story}");
        outcomes.insert(answer.is_ok());
    }
    assert_eq!(outcomes.len(), 2);
}

/// Whoever is next told "no match" must make it a commit, by any path. Or else its status stops it for good.
#[test]
fn a_miss_whose_router_died_at_any_step_has_the_status_that_its_next_copy_is_told() {
    let keyless = update(rawdoc! { "count": 1 }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    let stories = [(false, add(1, 1)), (true, add(1, 1)), (true, keyless)];
    for ((is_made, write), asks_first) in stories.iter().flat_map(|it| [(it, false), (it, true)]) {
        for steps in 0..24 {
            let mut cluster = Cluster::with_sites();
            drop_stock(&mut cluster);
            let (sent, first) = (Sent::new(&cluster, id(1), write.clone()), write.clone());
            let _dying = cluster.start(2, async move |client| client.retryable(id(1)).write(first).await);
            cluster.pass(steps);
            cluster.restart_router(2);
            cluster.pass(10);
            let early = asks_first.then(|| cluster.status(1, id(1)));
            if *is_made {
                cluster = cluster.split_by_site();
                cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
            }
            let answer = sent.deliver(&mut cluster).map_err(|it| it.cause.code);
            let (status, story) = (cluster.status(1, id(1)), format!("{write:?}, {early:?} after {steps} steps"));
            assert_eq!(early.unwrap_or(status), status, "{story}");
            match status {
                Status::Committed => assert!(answer.is_ok(), "{story}: {answer:?}"),
                _ => assert_eq!((early, &answer), (Some(Status::Aborted), &Err(Code::TransactionTooOld)), "{story}"),
            }
            let modified = answer.map_or(0, |it| it.modified as i32);
            assert_eq!(cluster.counts(), Vec::from_iter(is_made.then_some(1 + modified)), "{story}");
        }
    }
}

/// The paused copy has the route of the name's first collection. The write runs in its second, which is dropped too.
#[test]
fn a_copy_with_an_old_route_does_not_take_a_miss_for_its_answer() {
    let keyless = || update(rawdoc! { "count": 0 }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    for (home, steps) in (0..3).flat_map(|it| (0..6).map(move |steps| (it, steps))) {
        let mut cluster = Cluster::with_stock();
        let (id, elsewhere) = (with_home(home, 1), ["g1", "g2", "g0"][home as usize]);
        let sent = Sent::new(&cluster, id, keyless());
        let paused = cluster.start(2, async move |client| client.retryable(id).write(keyless()).await);
        cluster.pass(steps);
        cluster.paused = Some(2);
        drop_stock(&mut cluster);
        cluster.run(0, async |client| client.write(insert(rawdoc! { "count": 0 })).await).unwrap();
        let moved =
            async move |it: Client| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, elsewhere).await;
        cluster.run(0, moved).unwrap();
        let answer = sent.deliver(&mut cluster);
        drop_stock(&mut cluster);
        assert_eq!(sent.deliver(&mut cluster), answer);
        cluster.paused = None;
        assert_eq!(cluster.finish(paused), answer, "at home in {home} after {steps} steps");
    }
}

#[test]
fn a_write_whose_status_was_asked_for_is_still_answered_after_a_drop() {
    let mut cluster = Cluster::with_stock();
    let sent = Sent::new(&cluster, id(1), add(1, 1));
    let answer = sent.deliver(&mut cluster).unwrap();
    assert_eq!((answer.modified, cluster.status(1, id(1))), (1, Status::Committed));
    cluster.pass(50);
    drop_stock(&mut cluster);
    assert_eq!(sent.deliver_late(&mut cluster), Ok(answer));
    assert_eq!(cluster.status(2, id(1)), Status::Committed);
}

#[test]
fn a_write_whose_status_was_asked_for_is_answered_by_the_route_of_an_earlier_collection() {
    let mut cluster = Cluster::new(3);
    cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g2").await).unwrap();
    cluster.run(1, async |client| client.find(find(rawdoc! {})).await).unwrap();
    drop_stock(&mut cluster);
    cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g0").await).unwrap();
    let sent = Sent::new(&cluster, id(1), add(1, 1));
    sent.deliver(&mut cluster).unwrap();
    assert_eq!(cluster.status(0, id(1)), Status::Committed);
    cluster.pass(50);
    sent.deliver_late(&mut cluster).expect("the retry was refused");
}

/// Router 1 has the route of an earlier collection, in g2. The present one is in g0.
fn with_old_route() -> Cluster {
    let mut cluster = Cluster::new(3);
    for to in ["g2", "g0"] {
        drop_stock(&mut cluster);
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        let moved =
            async move |it: Client| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, to).await;
        cluster.run(0, moved).unwrap();
        if to == "g2" {
            cluster.run(1, async |client| client.find(find(rawdoc! {})).await).unwrap();
        }
    }
    cluster
}

#[test]
fn an_old_route_does_not_take_a_write_round_a_refusal() {
    for is_passed in [false, true] {
        let mut cluster = with_old_route();
        let sent = Sent::new(&cluster, id(1), add(1, 1));
        if is_passed {
            Sent::new(&cluster, id(2), add(1, 0)).deliver(&mut cluster).unwrap();
        }
        assert_eq!(cluster.status(0, id(1)), Status::Aborted);
        cluster.pass(50);
        assert_eq!(sent.deliver_late(&mut cluster).unwrap_err().cause.code, Code::TransactionTooOld);
        assert_eq!((cluster.counts(), cluster.status(2, id(1))), (vec![1], Status::Aborted));
    }
}

#[test]
fn a_searched_write_whose_status_was_asked_for_is_answered_by_an_old_route() {
    for home in 0..3 {
        let mut cluster = Cluster::with_stock();
        cluster.run(1, async |client| client.find(find(rawdoc! {})).await).unwrap();
        drop_stock(&mut cluster);
        cluster.run(0, async |client| client.write(insert(rawdoc! { "count": 0 })).await).unwrap();
        let (id, to) = (with_home(home, 1), ["g1", "g2", "g0"][home as usize]);
        let moved =
            async move |it: Client| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, to).await;
        cluster.run(0, moved).unwrap();
        let keyless = update(rawdoc! { "count": 0 }, rawdoc! { "$inc": { "count": 1 } }, false, false);
        let sent = Sent::new(&cluster, id, keyless);
        let answer = sent.deliver(&mut cluster).unwrap();
        assert_eq!(cluster.status(0, id), Status::Committed);
        cluster.pass(50);
        assert_eq!(sent.deliver_late(&mut cluster), Ok(answer), "at home in {home}");
        assert_eq!(cluster.counts(), [1]);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Upset {
    Status,
    Full,
    Silent,
    Join,
    Removal,
    Loss,
    Vouching,
    Expiry,
    Rename,
}

fn upset(cluster: &mut Cluster, upset: Upset, group: GroupId) {
    let name = ["g0", "g1", "g2"][group.0 as usize];
    match upset {
        Upset::Status => {}
        Upset::Full => cluster.set_disk_full(group, true),
        Upset::Silent => cluster.lose_primary(group),
        Upset::Join => cluster.add_group(3),
        Upset::Removal => {
            let remove = async move |it: Client| it.begin().await?.balancer().remove_group(name).await;
            let is_removed = |_: &_| {
                cluster.pass(100);
                cluster.run(1, remove).unwrap().state == RemovalState::Completed
            };
            assert!((0..1000).find(is_removed).is_some(), "{name} is still there");
        }
        Upset::Loss => {
            cluster.form_again(group);
            cluster
                .run(1, async move |it| it.begin().await?.ddl().add_group_again(name, vec![name.into()]).await)
                .unwrap();
        }
        Upset::Vouching => cluster.vouch_for(group, cluster.store_of(group)),
        Upset::Expiry => timeouts(cluster, 3),
        Upset::Rename => {
            stock_text(cluster);
            rename_stock(cluster);
        }
    }
}

/// A copy is paused at each step of its two rounds. The first, if there was one, ran in g1 before a drop.
fn check_paused_miss(what: Upset) {
    let keyless = update(rawdoc! { "count": 1 }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    let stories = [(add(1, 1), true), (add_to_text(1), true), (add_to_text(1), false), (keyless, false)];
    let variants = [(G0, false), (G0, true), (G1, false), (G1, true)];
    for ((write, ran), (group, is_made)) in stories.iter().flat_map(|it| variants.map(|variant| (it, variant))) {
        for steps in 0..24 {
            let story = format!("{write:?}, {ran}, {what:?} of {group}, {is_made}, after {steps} steps");
            let mut cluster = Cluster::with_balancer(3, (what == Upset::Removal).then_some(Duration::from_secs(1)));
            let (sent, copy) = (Sent::new(&cluster, id(1), write.clone()), write.clone());
            let (mut answers, mut statuses) = (Vec::new(), Vec::new());
            if *ran {
                create_in(&mut cluster, G1);
                stock_text(&mut cluster);
                answers.push(sent.deliver(&mut cluster));
                drop_stock(&mut cluster);
            }
            let paused = cluster.start(2, async move |client| client.retryable(id(1)).write(copy).await);
            cluster.pass(steps);
            assert!(steps < 23 || paused.is_done(), "{story}");
            cluster.paused = Some(2);
            let status = async |it: Client| it.worker.transaction_status(id(1), None).await.ok();
            if what == Upset::Status {
                statuses.extend(cluster.run(1, status));
            }
            upset(&mut cluster, what, group);
            if is_made && !matches!(what, Upset::Full | Upset::Silent) {
                cluster = if what == Upset::Removal { cluster } else { cluster.split_by_site() };
                stock_text(&mut cluster);
                answers.push(sent.deliver(&mut cluster));
            }
            cluster.paused = None;
            cluster.pass(if matches!(what, Upset::Full | Upset::Silent) { 2000 } else { 0 });
            match what {
                Upset::Full => cluster.set_disk_full(group, false),
                Upset::Silent => cluster.elect(group),
                _ => {}
            }
            answers.push(cluster.finish(paused));
            if is_made && matches!(what, Upset::Full | Upset::Silent) {
                stock_text(&mut cluster);
            }
            answers.push(sent.deliver_late(&mut cluster));
            let counts = cluster.counts();
            statuses.extend(cluster.run(1, status));
            drop_stock(&mut cluster);
            answers.push(sent.deliver(&mut cluster));
            statuses.extend(cluster.run(0, status));

            let unsettled =
                [Code::TransactionTooOld, Code::OutOfDiskSpace, Code::OutcomeUnknown, Code::HostUnreachable];
            let is_final =
                |it: &&Result<Applied>| it.as_ref().err().is_none_or(|it| !unsettled.contains(&it.cause.code));
            let finals = Vec::from_iter(answers.iter().filter(is_final));
            let story = format!("{story}: {answers:?}, {statuses:?}, {counts:?}");
            assert!(finals.windows(2).all(|pair| pair[0] == pair[1]), "{story}");
            assert!(statuses.windows(2).all(|pair| pair[0] == pair[1]), "{story}");
            if let (Some(answer), Some(status)) = (finals.first(), statuses.first()) {
                assert_eq!(answer.is_ok(), *status == Status::Committed, "{story}");
            }
            assert!(!finals.is_empty() || matches!(what, Upset::Status | Upset::Loss | Upset::Expiry), "{story}");
            let modified = finals.iter().any(|it| it.as_ref().is_ok_and(|it| it.modified == 1));
            assert!(counts.iter().all(|&count| count == 1 + i32::from(modified && !ran)), "{story}");
        }
    }
}

#[test]
fn a_paused_miss_agrees_with_a_status_query() {
    check_paused_miss(Upset::Status);
}

#[test]
fn a_paused_miss_agrees_across_a_full_disk_or_a_silence() {
    [Upset::Full, Upset::Silent].into_iter().for_each(check_paused_miss);
}

#[test]
fn a_paused_miss_agrees_across_a_joining_or_a_vouching() {
    [Upset::Join, Upset::Vouching].into_iter().for_each(check_paused_miss);
}

#[test]
fn a_paused_miss_agrees_across_a_removal() {
    check_paused_miss(Upset::Removal);
}

#[test]
fn a_paused_miss_agrees_across_a_loss() {
    check_paused_miss(Upset::Loss);
}

#[test]
fn a_paused_miss_agrees_across_an_expiry_or_a_rename() {
    [Upset::Expiry, Upset::Rename].into_iter().for_each(check_paused_miss);
}

#[test]
fn a_miss_that_a_group_slept_through_is_repeated_after_a_status_query() {
    for (silent, is_view) in [G0, G1, G2].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new(3);
        let sent = Sent::new(&cluster, id(1), add(1, 1));
        cluster.lose_primary(silent);
        let answer = sent.deliver(&mut cluster).unwrap();
        cluster.elect(silent);
        assert_eq!((answer.matched, cluster.status(1, id(1))), (0, Status::Committed));
        cluster.pass(50);
        if is_view {
            define_view(&mut cluster);
        }
        assert_eq!(sent.deliver_late(&mut cluster), Ok(answer.clone()));
        free_the_name(&mut cluster);
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        for to in ["g0", "g1", "g2"] {
            let moved =
                async move |it: Client| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, to).await;
            cluster.run(0, moved).unwrap();
            assert_eq!(sent.deliver(&mut cluster), Ok(answer.clone()));
        }
        assert_eq!((cluster.counts(), cluster.status(2, id(1))), (vec![1], Status::Committed));
    }
}

/// Its name lists g0, and only g1 refuses its number.
#[test]
fn a_miss_that_is_no_commit_does_not_go_round_a_group_that_refuses_it() {
    let mut cluster = Cluster::new(3);
    create_in(&mut cluster, G0);
    drop_stock(&mut cluster);
    cluster.deliver_again(G1, Request::Commit(CommitRequest::Poll(request::Poll { id: id(1), attempt: None })));
    let sent = Sent::new(&cluster, id(1), add(1, 1));
    for _ in 0..2 {
        assert_eq!(sent.deliver(&mut cluster).unwrap_err().cause.code, Code::TransactionTooOld);
    }
    assert_eq!(cluster.status(1, id(1)), Status::Aborted);
}

#[test]
fn a_miss_whose_router_died_in_its_second_round_is_repeated_after_a_status_query() {
    let mut cluster = Cluster::new(3);
    let sent = Sent::new(&cluster, id(1), add(1, 1));
    cluster.lose(|to, request| match request {
        Request::Write(write) if to == G0 && matches!(write.statements[0].change, Change::Miss) => Lose::Request,
        _ => Lose::Nothing,
    });
    let _dying = cluster.start(2, async |client| client.retryable(id(1)).write(add(1, 1)).await);
    cluster.pass(50);
    cluster.restart_router(2);
    cluster.heal();
    assert_eq!(cluster.status(1, id(1)), Status::Committed);
    cluster.pass(50);
    sent.deliver(&mut cluster).expect("the retry was refused");
}

/// The later write reaches only the group that slept, which the name's entry does not list.
#[test]
fn a_miss_that_a_later_write_has_passed_never_runs() {
    for (silent, to) in [G0, G1, G2].into_iter().flat_map(|it| ["g0", "g1", "g2"].map(|to| (it, to))) {
        let mut cluster = Cluster::new(3);
        let sent = Sent::new(&cluster, id(1), add(1, 1));
        cluster.lose_primary(silent);
        let answer = sent.deliver(&mut cluster).unwrap();
        cluster.elect(silent);
        let later = Sent::new(&cluster, id(2), add(1, 1));
        cluster.lose(move |to, request| match request {
            Request::Write(_) if to != silent && to != GroupId::CATALOG => Lose::Request,
            _ => Lose::Nothing,
        });
        let _dying = cluster.start(2, async move |client| client.retryable(later.id).write(later.write).await);
        cluster.pass(50);
        cluster.restart_router(2);
        cluster.heal();
        let check = |cluster: &mut Cluster| match sent.deliver_late(cluster) {
            Ok(again) => assert_eq!(again, answer),
            Err(error) => assert_eq!(error.cause.code, Code::TransactionTooOld),
        };
        check(&mut cluster);
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        let moved =
            async move |it: Client| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, to).await;
        cluster.run(0, moved).unwrap();
        check(&mut cluster);
        assert_eq!((cluster.counts(), cluster.status(2, id(1))), (vec![1], Status::Committed));
    }
}

/// It is paused at each step.
#[test]
fn a_paused_miss_outlasts_a_removed_group_whose_nodes_have_stopped() {
    for steps in 0..16 {
        let mut cluster = Cluster::with_balancer(3, Some(Duration::from_secs(1)));
        let send = async |client: Client| client.retryable(id(1)).write(add(1, 1)).await.map(|it| it.matched);
        let paused = cluster.start(2, send);
        cluster.pass(steps);
        cluster.paused = Some(2);
        upset(&mut cluster, Upset::Removal, G0);
        cluster.lose_primary(G0);
        cluster.drop_link(2, G0);
        cluster.pass(4000);
        cluster.paused = None;
        let first = cluster.finish(paused).map_err(|it| it.cause.code);
        assert_eq!(cluster.run(2, send), Ok(0));
        assert_ne!(first, Err(Code::SnapshotUnavailable), "the miss failed for a removed group");
        assert_eq!(first, Ok(0));
    }
}

#[test]
fn a_write_to_a_dropped_collection_keeps_its_answer_while_its_group_closes() {
    let keeps_its_answer = |delay| {
        let mut cluster = Cluster::with_balancer(3, Some(Duration::from_secs(1)));
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        let moved = async |it: Client| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await;
        cluster.run(0, moved).unwrap();
        let sent = Sent::new(&cluster, id(1), add(1, 1));
        assert_eq!(sent.deliver(&mut cluster).unwrap().matched, 1);
        free_the_name(&mut cluster);
        let remove = async |client: Client| client.begin().await?.balancer().remove_group("g1").await;
        cluster.run(0, remove).unwrap();
        cluster.pass(delay);
        while cluster.run(0, remove).unwrap().state != RemovalState::Completed {
            if sent.deliver_late(&mut cluster).unwrap().matched != 1 {
                return false;
            }
        }
        true
    };
    assert!((0..20).step_by(4).all(keeps_its_answer));
    waybill_protocol::Rule::switch_off(Some(waybill_protocol::Rule::AskClosingHolder));
    assert!(!(0..20).step_by(4).all(keeps_its_answer));
}

/// Whether every copy that is sent while the group is being removed gets such an answer.
fn is_answered_during_removal(
    cluster: &mut Cluster,
    group: &'static str,
    delay: u64,
    sent: &Sent,
    answer: std::result::Result<u64, Code>,
) -> bool {
    let remove = async move |client: Client| client.begin().await?.balancer().remove_group(group).await;
    cluster.run(0, remove).unwrap();
    cluster.pass(delay);
    while cluster.run(0, remove).unwrap().state != RemovalState::Completed {
        if sent.deliver_late(cluster).map(|it| it.matched).map_err(|it| it.cause.code) != answer {
            return false;
        }
    }
    true
}

#[test]
fn a_miss_that_a_group_slept_through_is_repeated_while_another_closes() {
    let stories = [(G0, "g1"), (G1, "g0"), (G1, "g2"), (G2, "g0"), (G2, "g1")];
    for ((silent, removed), delay) in stories.into_iter().flat_map(|it| [0, 8, 16].map(|delay| (it, delay))) {
        let mut cluster = Cluster::with_balancer(3, Some(Duration::from_secs(1)));
        let sent = Sent::new(&cluster, id(1), add(1, 1));
        cluster.lose_primary(silent);
        assert_eq!(sent.deliver(&mut cluster).unwrap().matched, 0);
        cluster.elect(silent);
        assert_eq!(cluster.status(1, id(1)), Status::Committed);
        cluster.pass(50);
        let is_answered = is_answered_during_removal(&mut cluster, removed, delay, &sent, Ok(0));
        assert!(is_answered, "{silent} slept, and {removed} was removed after {delay} ms");
    }
}

fn assert_rests_on_closing_holder(holds: impl Fn(u64) -> bool) {
    assert!((0..20).step_by(4).all(&holds));
    waybill_protocol::Rule::switch_off(Some(waybill_protocol::Rule::AskClosingHolder));
    assert!(!(0..20).step_by(4).all(&holds));
}

#[test]
fn a_passed_write_to_a_dropped_collection_is_not_told_that_it_missed_while_its_group_closes() {
    assert_rests_on_closing_holder(|delay| {
        let mut cluster = Cluster::with_balancer(3, Some(Duration::from_secs(1)));
        cluster.run(0, async |client| client.write(stock_site(1)).await).unwrap();
        let moved = async |it: Client| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await;
        cluster.run(0, moved).unwrap();
        let sent = Sent::new(&cluster, id(1), add(1, 1));
        assert_eq!(sent.deliver(&mut cluster).unwrap().matched, 1);
        Sent::new(&cluster, TransactionId { number: 2, ..id(1) }, add(1, 1)).deliver(&mut cluster).unwrap();
        free_the_name(&mut cluster);
        is_answered_during_removal(&mut cluster, "g1", delay, &sent, Err(Code::TransactionTooOld))
    });
}
