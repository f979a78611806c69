//! Old disks that have been vouched for, and that lack a change of definition or a move.

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::SystemCollection;
use waybill_document::Code;
use waybill_protocol::{
    Change, ClusterMode, GroupId, ModeKind, NEWEST_FORMAT, Request, Target, Timestamp, Transfer, encode,
};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};
use crate::losses::status_or_code;

const CATALOG: GroupId = GroupId::CATALOG;

/// The group forgets all that happens in `change`.
pub(crate) fn forgetting(cluster: &mut Cluster, group: GroupId, change: impl FnOnce(&mut Cluster)) {
    cluster.pass(500);
    let old = cluster.store_of(group);
    change(cluster);
    cluster.pass(500);
    cluster.vouch_for(group, old);
}

pub(crate) fn put(cluster: &mut Cluster, router: usize, document: RawDocumentBuf) {
    cluster.run(router, async |client| client.write(insert(document)).await).unwrap();
}

pub(crate) fn ids(cluster: &mut Cluster, router: usize, filter: RawDocumentBuf) -> Vec<i32> {
    let mut ids = numbers(&cluster.run(router, async |client| client.find(find(filter)).await).unwrap(), "_id");
    ids.sort_unstable();
    ids
}

pub(crate) fn move_site(cluster: &mut Cluster, site: i32, to: &'static str) {
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
    cluster.run(0, async move |it| it.begin().await?.ddl().move_range(STOCK, range, to).await).unwrap();
}

pub(crate) fn index(cluster: &mut Cluster, spec: RawDocumentBuf) -> Result<IndexesCreated> {
    cluster.run(0, async |it| it.begin().await?.ddl().create_indexes(STOCK, vec![bytes(spec)]).await)
}

fn drop_stock(cluster: &mut Cluster) {
    cluster.run(0, async |it| it.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
}

pub(crate) fn hold(cluster: &mut Cluster) -> Timestamp {
    cluster.run(1, async |it| it.begin().await?.admin().hold_snapshot().await).unwrap()
}

pub(crate) fn backed_up(cluster: &mut Cluster, time: Timestamp) -> Result<usize> {
    cluster.run(1, async move |client| {
        let (mut operation, mut count) =
            (client.in_mode(id(9).session, Mode::Snapshot { at: Some(time) }).begin().await?, 0);
        for group in operation.admin().groups_at(time, STOCK).await? {
            count += operation.admin().read_snapshot(STOCK, &group, None).await?.documents.len();
        }
        Ok(count)
    })
}

#[test]
fn a_stale_route_does_not_lead_into_a_collection_whose_drop_was_forgotten() {
    for (forgets_making, is_catalog_vouched) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut cluster = Cluster::new(1);
        is_catalog_vouched.then(|| forgetting(&mut cluster, CATALOG, |_| {}));
        let make = |cluster: &mut Cluster| put(cluster, 1, rawdoc! { "_id": 0 });
        (!forgets_making).then(|| make(&mut cluster));
        forgetting(&mut cluster, G0, |cluster| {
            forgets_making.then(|| make(cluster));
            drop_stock(cluster);
            cluster.run(0, async |it| it.begin().await?.ddl().create_collection(STOCK).await).unwrap();
        });
        put(&mut cluster, 1, rawdoc! { "_id": 1 });
        assert_eq!([0, 1].map(|router| ids(&mut cluster, router, rawdoc! {})), [[1], [1]]);
    }
}

#[test]
fn a_range_whose_donor_forgot_the_move_is_seen_once() {
    let mut cluster = Cluster::with_stock();
    forgetting(&mut cluster, G0, |cluster| {
        move_site(cluster, 2, "g0");
        move_site(cluster, 2, "g2");
        cluster.run(0, async |it| it.begin().await?.ddl().split(STOCK, bytes(rawdoc! { "site": 0 })).await).unwrap();
        move_site(cluster, 0, "g1");
    });
    let count = async |it: Client| it.begin().await?.count(STOCK, query(rawdoc! { "count": 0 }), 0, None).await;
    assert_eq!(cluster.run(1, count).unwrap(), 3);
    assert_eq!(ids(&mut cluster, 2, rawdoc! {}), [0, 1, 2]);
    cluster.run(1, async |client| client.write(add(0, 5)).await).unwrap();
    move_site(&mut cluster, 0, "g0");
    assert_eq!(cluster.counts(), [5, 0, 0]);
}

#[test]
fn a_group_that_forgot_its_shard_key_still_moves_every_document() {
    let mut cluster = Cluster::new(1).stocked();
    cluster.add_group(1);
    index(&mut cluster, rawdoc! { "key": { "site": 1 }, "name": "site" }).unwrap();
    forgetting(&mut cluster, G0, |cluster| {
        let key = bytes(rawdoc! { "site": 1 });
        cluster.run(0, async |it| it.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
    });
    move_site(&mut cluster, 0, "g1");
    assert_eq!(ids(&mut cluster, 1, rawdoc! {}), [0, 1, 2]);
}

#[test]
fn a_unique_index_that_the_old_disk_breaks_stays_and_stops_that_groups_writes() {
    let mut cluster = Cluster::with_stock();
    let unique = || rawdoc! { "key": { "site": 1, "count": 1 }, "name": "count", "unique": true };
    let delete = || WriteOp::Delete { query: query(rawdoc! { "_id": 7, "site": 0 }), multi: false, image: false };
    let add_one = |cluster: &mut Cluster, site: i32| {
        let write =
            async move |it: Client| it.write(insert(rawdoc! { "_id": 8 + site, "site": site, "count": 0 })).await;
        cluster.run(1, write).unwrap_err().cause.code
    };
    put(&mut cluster, 0, rawdoc! { "_id": 7, "site": 0, "count": 0 });
    forgetting(&mut cluster, G0, |cluster| {
        cluster.run(0, async move |it| it.write(delete()).await).unwrap();
        index(cluster, unique()).unwrap();
    });
    for _ in 0..2 {
        assert_eq!([0, 1].map(|site| add_one(&mut cluster, site)), [Code::IndexBuildAborted, Code::DuplicateKey]);
        cluster.pass(1000);
        cluster.elect(G0);
    }
    assert_eq!(cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap_err().cause.code, Code::IndexBuildAborted);
    assert_eq!(cluster.try_to_move(crate::arrivals::site(0), "g1"), Err(Code::IndexBuildAborted));
    assert_eq!(ids(&mut cluster, 1, rawdoc! { "site": 0, "count": 0 }), [0, 7]);

    cluster.run(0, async move |it| it.write(delete()).await).unwrap();
    cluster
        .run(0, async |it| it.begin().await?.ddl().drop_indexes(STOCK, IndexChoice::Names(vec!["count".into()])).await)
        .unwrap();
    index(&mut cluster, unique()).unwrap();
    assert_eq!(add_one(&mut cluster, 0), Code::DuplicateKey);
}

#[test]
fn an_index_that_was_made_unique_since_the_old_disk_is_built_again() {
    for has_duplicate in [false, true] {
        let mut cluster = Cluster::new(1);
        (0..=i32::from(has_duplicate)).for_each(|id| put(&mut cluster, 0, rawdoc! { "_id": id, "label": 0 }));
        index(&mut cluster, rawdoc! { "key": { "label": 1 }, "name": "label" }).unwrap();
        forgetting(&mut cluster, G0, |cluster| {
            let delete = WriteOp::Delete { query: query(rawdoc! { "_id": 1 }), multi: false, image: false };
            cluster.run(0, async |it| it.write(delete).await).unwrap();
            let choice = IndexChoice::Names(vec!["label".into()]);
            cluster.run(0, async |it| it.begin().await?.ddl().make_index_unique(STOCK, choice).await).unwrap();
        });
        let again = cluster.run(1, async |it| it.write(insert(rawdoc! { "_id": 2, "label": 0 })).await);
        assert_eq!(
            again.unwrap_err().cause.code,
            if has_duplicate { Code::IndexBuildAborted } else { Code::DuplicateKey }
        );
        for _ in 0..3 {
            assert_eq!(ids(&mut cluster, 1, rawdoc! { "label": 0 }), Vec::from_iter(0..=i32::from(has_duplicate)));
        }
    }
}

#[test]
fn a_group_that_was_once_vouched_for_builds_no_index_again_that_it_has_tried() {
    let mut cluster = Cluster::new(1);
    let documents = (0..20_000).map(|id| insert(rawdoc! { "_id": id, "label": id })).collect();
    cluster.run(0, async |client| client.write_all(documents, true).await).unwrap();
    index(&mut cluster, rawdoc! { "key": { "label": 1 }, "name": "label" }).unwrap();
    forgetting(&mut cluster, G0, |_| {});
    let choice = IndexChoice::Names(vec!["label".into()]);
    cluster.run(0, async |it| it.begin().await?.ddl().make_index_unique(STOCK, choice).await).unwrap();
    let mut hinted = find(rawdoc! { "label": 7 });
    hinted.query.hint = Some(bytes(rawdoc! { "hint": "label" }));
    assert_eq!(cluster.run(0, async |it| it.find(hinted).await).unwrap().len(), 1);
}

#[test]
fn a_shard_keys_index_can_be_dropped_only_while_a_vouched_disk_breaks_it() {
    let mut cluster = Cluster::new(1);
    let unique = || rawdoc! { "key": { "label": 1 }, "name": "label", "unique": true };
    let delete = || WriteOp::Delete { query: query(rawdoc! { "_id": 1, "label": 0 }), multi: false, image: false };
    let drop_index = |cluster: &mut Cluster| {
        let choice = IndexChoice::Names(vec!["label".into()]);
        cluster.run(0, async |it| it.begin().await?.ddl().drop_indexes(STOCK, choice).await).map_err(|it| it.cause.code)
    };
    (0..2).for_each(|id| put(&mut cluster, 0, rawdoc! { "_id": id, "label": 0 }));
    forgetting(&mut cluster, G0, |cluster| {
        cluster.run(0, async move |it| it.write(delete()).await).unwrap();
        index(cluster, unique()).unwrap();
        let key = bytes(rawdoc! { "label": 1 });
        cluster.run(0, async |it| it.begin().await?.ddl().shard_collection(STOCK, key, true).await).unwrap();
    });
    cluster.run(0, async move |it| it.write(delete()).await).unwrap();
    drop_index(&mut cluster).unwrap();
    index(&mut cluster, unique()).unwrap();
    put(&mut cluster, 0, rawdoc! { "_id": 2, "label": 2 });
    assert_eq!(drop_index(&mut cluster), Err(Code::CannotDropShardKeyIndex));
}

#[test]
fn no_backup_leaves_out_a_range_that_a_vouched_disk_lacks() {
    let mut cluster = Cluster::new(3).with_pallets();
    forgetting(&mut cluster, G1, |cluster| move_site(cluster, 0, "g1"));
    let refused = hold(&mut cluster);
    assert_eq!(backed_up(&mut cluster, refused).unwrap_err().cause.code, Code::RangeLost);
    cluster.accept_loss("g1").unwrap();
    assert_eq!(backed_up(&mut cluster, refused).unwrap_err().cause.code, Code::SnapshotUnavailable);
    let accepted = hold(&mut cluster);
    move_site(&mut cluster, 1, "g2");
    assert_eq!(backed_up(&mut cluster, accepted).unwrap(), 2);
}

#[test]
fn nor_does_a_drop_hide_that_range_from_a_backup() {
    let mut cluster = Cluster::new(3).with_pallets();
    forgetting(&mut cluster, G1, |cluster| move_site(cluster, 0, "g1"));
    let refused = hold(&mut cluster);
    drop_stock(&mut cluster);
    assert_eq!(backed_up(&mut cluster, refused).unwrap_err().cause.code, Code::SnapshotUnavailable);
}

#[test]
fn a_drop_fails_no_backup_of_what_moved_only_after_the_vouching() {
    let mut cluster = Cluster::new(3);
    forgetting(&mut cluster, G1, |_| {});
    let mut cluster = cluster.with_pallets();
    move_site(&mut cluster, 0, "g1");
    let (documents, held) = (cluster.read_all().unwrap().len(), hold(&mut cluster));
    drop_stock(&mut cluster);
    assert_eq!(backed_up(&mut cluster, held).unwrap(), documents);
}

#[test]
fn no_duplicate_gets_in_while_a_unique_index_is_built_again() {
    let mut cluster = Cluster::new(1);
    let documents = (0..20_000).map(|id| insert(rawdoc! { "_id": id, "label": id })).collect();
    cluster.run(0, async |client| client.write_all(documents, true).await).unwrap();
    let unique = rawdoc! { "key": { "label": 1 }, "name": "label", "unique": true };
    forgetting(&mut cluster, G0, |cluster| _ = index(cluster, unique).unwrap());
    let again = cluster.run(1, async |it| it.write(insert(rawdoc! { "_id": -1, "label": 19_999 })).await);
    assert_eq!(again.unwrap_err().cause.code, Code::DuplicateKey);
}

#[test]
fn another_index_that_cannot_be_built_again_is_dropped() {
    let mut cluster = Cluster::new(1);
    let parallel = || rawdoc! { "key": { "label": 1, "bays": 1 }, "name": "label" };
    put(&mut cluster, 0, rawdoc! { "_id": 0, "label": [1], "bays": [1] });
    forgetting(&mut cluster, G0, |cluster| {
        let delete = WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false };
        cluster.run(0, async |client| client.write(delete).await).unwrap();
        index(cluster, parallel()).unwrap();
    });
    cluster.pass(1000);
    assert_eq!(index(&mut cluster, parallel()).unwrap_err().cause.code, Code::CannotIndexParallelArrays);
}

#[test]
fn a_global_index_finds_documents_whose_entries_were_given_up() {
    let mut cluster = Cluster::with_stock();
    index(&mut cluster, rawdoc! { "key": { "label": 1 }, "name": "label", "global": true }).unwrap();
    for group in [G0, G1, G2] {
        let labels = (10..40).map(|label| label + 100 * group.0 as i32);
        forgetting(&mut cluster, group, |cluster| {
            labels.clone().for_each(|it| put(cluster, 0, rawdoc! { "_id": it, "site": it % 3, "label": it }));
            move_site(cluster, group.0 as i32, ["g1", "g2", "g0"][group.0 as usize]);
        });
        for label in ids(&mut cluster, 1, rawdoc! { "_id": { "$gte": 10 } }) {
            assert_eq!(ids(&mut cluster, 1, rawdoc! { "label": label }), [label]);
        }
    }
}

#[test]
fn a_catalog_takes_back_a_move_that_it_forgot() {
    let mut cluster = Cluster::with_stock();
    let mut earlier = Timestamp::ZERO;
    forgetting(&mut cluster, CATALOG, |cluster| {
        move_site(cluster, 0, "g1");
        cluster.pass(500);
        earlier = hold(cluster);
    });
    let time = hold(&mut cluster);
    assert_eq!(backed_up(&mut cluster, time).unwrap(), 3);
    assert_eq!(backed_up(&mut cluster, earlier).unwrap_err().cause.code, Code::SnapshotUnavailable);
    assert_eq!(ids(&mut cluster, 2, rawdoc! { "site": 0 }), [0]);
}

#[test]
fn and_does_so_before_any_other_change_while_a_group_is_silent() {
    let mut cluster = Cluster::with_stock();
    cluster.add_group(3);
    forgetting(&mut cluster, CATALOG, |cluster| {
        move_site(cluster, 0, "g1");
        cluster.lose_primary(GroupId(3));
        cluster.pass(2000);
    });
    for name in ["a", "b", "c"] {
        index(&mut cluster, rawdoc! { "key": { "count": 1 }, "name": name, "partialFilterExpression": { "x": name } })
            .unwrap();
    }
    assert_eq!(ids(&mut cluster, 2, rawdoc! { "site": 0 }), [0]);
}

#[test]
fn it_takes_back_an_index() {
    let mut cluster = Cluster::with_stock();
    let spec = || rawdoc! { "key": { "count": 1 }, "name": "count" };
    forgetting(&mut cluster, CATALOG, |cluster| _ = index(cluster, spec()).unwrap());
    assert_eq!(cluster.counts(), [0; 3]);
    assert_eq!(index(&mut cluster, spec()).unwrap().indexes_before, 3);
}

#[test]
fn it_finishes_a_drop() {
    let mut cluster = Cluster::with_stock();
    forgetting(&mut cluster, CATALOG, drop_stock);
    put(&mut cluster, 1, rawdoc! { "_id": 7 });
    assert_eq!(ids(&mut cluster, 2, rawdoc! {}), [7]);
}

#[test]
fn it_undoes_a_rename_but_not_the_moves_that_followed() {
    const OTHER: &str = "freight.other";
    let mut cluster = Cluster::with_stock();
    forgetting(&mut cluster, CATALOG, |cluster| {
        let change = async |client: Client| {
            client.begin().await?.ddl().rename_collection(STOCK, OTHER, false).await?;
            client
                .begin()
                .await?
                .ddl()
                .move_range(OTHER, RangeChoice::Holding(bytes(rawdoc! { "site": 0 })), "g1")
                .await
        };
        cluster.run(0, change).unwrap();
    });
    assert_eq!(ids(&mut cluster, 2, rawdoc! { "site": 0 }), [0]);
    assert_eq!(ids(&mut cluster, 1, rawdoc! {}), [0, 1, 2]);
}

#[test]
fn a_request_that_waits_for_a_reconciliation_ends_as_in_any_outage() {
    let mut cluster = Cluster::with_stock();
    cluster.lose(|group, request| match request {
        Request::Transfer(step) if group == G0 && matches!(**step, Transfer::ListUsage(_)) => Lose::Request,
        _ => Lose::Nothing,
    });
    forgetting(&mut cluster, G0, |_| {});
    let refused = cluster.run(0, async |client| client.find(find(rawdoc! { "site": 0 })).await).unwrap_err();
    assert_eq!(refused.cause.code, Code::HostUnreachable);
    assert_eq!(ids(&mut cluster, 0, rawdoc! { "site": 1 }), [1]);
    cluster.heal();
    assert_eq!(ids(&mut cluster, 0, rawdoc! { "site": 0 }), [0]);
}

#[test]
fn a_donor_takes_no_write_before_the_catalog_has_heard_from_every_group() {
    let mut cluster = Cluster::with_stock();
    forgetting(&mut cluster, G0, |cluster| {
        forgetting(cluster, CATALOG, |cluster| {
            move_site(cluster, 0, "g1");
            cluster.lose(|group, request| match request {
                Request::Transfer(step) if group == G2 && matches!(**step, Transfer::ListUsage(_)) => Lose::Request,
                _ => Lose::Nothing,
            });
        });
    });
    let write = async |client: Client| client.write(insert(rawdoc! { "_id": 7, "site": 0 })).await;
    let is_acknowledged = cluster.run(2, write).is_ok();
    cluster.heal();
    cluster.pass(5000);
    assert!(!is_acknowledged || ids(&mut cluster, 1, rawdoc! { "site": 0 }) == [0, 7]);
}

#[test]
fn a_catalog_that_forgot_a_removal_still_moves_ranges() {
    let mut cluster = Cluster::with_balancer(3, Some(std::time::Duration::from_secs(1))).split_by_site().stocked();
    move_site(&mut cluster, 2, "g1");
    forgetting(&mut cluster, CATALOG, |cluster| crate::claims::remove_group(cluster, 2));
    move_site(&mut cluster, 0, "g1");
    assert_eq!(ids(&mut cluster, 1, rawdoc! {}), [0, 1, 2]);
}

#[test]
fn an_unfinished_sharding_does_not_make_a_group_wait_for_another() {
    const OTHER: &str = "yard.other";
    let mut cluster = Cluster::new(1);
    cluster.run(0, async |it| it.begin().await?.write(OTHER, vec![insert(rawdoc! { "_id": 0 })], true).await).unwrap();
    // It leaves a receipt, which the sharding must pass on.
    cluster.run(0, async |it| it.retryable(id(1)).write(insert(rawdoc! { "_id": 0 })).await).unwrap();
    let delete = WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false };
    cluster.run(0, async |it| it.write(delete).await).unwrap();
    cluster.add_group(1);
    cluster.lose_primary(G1);
    let key = bytes(rawdoc! { "_id": "hashed" });
    let sharding = cluster.start(0, async |it| it.begin().await?.ddl().shard_collection(STOCK, key, false).await);
    forgetting(&mut cluster, G0, |_| {});
    assert_eq!(
        cluster.run(1, async |it| it.begin().await?.count(OTHER, query(rawdoc! { "_id": 0 }), 0, None).await).unwrap(),
        1
    );
    assert!(!sharding.is_done());
    cluster.elect(G1);
    cluster.finish(sharding).unwrap();
}

fn count_of(cluster: &mut Cluster, namespace: &'static str) -> u64 {
    cluster.run(1, async move |it| it.begin().await?.count(namespace, query(rawdoc! {}), 0, None).await).unwrap()
}

#[test]
fn a_catalog_takes_back_a_collection_whose_making_it_forgot() {
    for is_one_silent in [false, true] {
        let mut cluster = Cluster::new(4);
        forgetting(&mut cluster, CATALOG, |cluster| {
            (0..3).for_each(|site| put(cluster, 0, rawdoc! { "_id": site, "site": site }));
            index(cluster, rawdoc! { "key": { "site": 1 }, "name": "site" }).unwrap();
            let key = bytes(rawdoc! { "site": 1 });
            cluster.run(0, async |it| it.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
            move_site(cluster, 0, "g1");
            is_one_silent.then(|| cluster.lose_primary(GroupId(3)));
            cluster.pass(2000);
        });
        put(&mut cluster, 1, rawdoc! { "_id": 7 });
        assert_eq!(ids(&mut cluster, 2, rawdoc! {}), [0, 1, 2, 7]);
    }
}

#[test]
fn but_not_one_that_was_dropped_though_a_group_still_holds_it() {
    for forgets_drop in [false, true] {
        let mut cluster = Cluster::new(2);
        let mut catalog = cluster.store_of(CATALOG);
        put(&mut cluster, 0, rawdoc! { "_id": 0 });
        cluster
            .run(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await)
            .unwrap();
        cluster.pass(500);
        let owner = cluster.store_of(G1);
        drop_stock(&mut cluster);
        if forgets_drop {
            put(&mut cluster, 0, rawdoc! { "_id": 1 });
            drop_stock(&mut cluster);
            cluster.pass(500);
            catalog = cluster.store_of(CATALOG);
            cluster.lose_primary(CATALOG);
            cluster.vouch_for(G1, owner);
        }
        cluster.vouch_for(CATALOG, catalog);
        cluster.pass(3000);
        assert_eq!([STOCK, "freight.stock_recovered_16"].map(|name| count_of(&mut cluster, name)), [0, 0]);
    }
}

#[test]
fn a_forgotten_collection_follows_a_dropped_one_and_stands_beside_a_living_one() {
    for is_renamed in [false, true] {
        let mut cluster = Cluster::new(2);
        put(&mut cluster, 0, rawdoc! { "_id": 0 });
        forgetting(&mut cluster, CATALOG, |cluster| {
            let rename =
                async |it: Client| it.begin().await?.ddl().rename_collection(STOCK, "freight.old", false).await;
            if is_renamed {
                cluster.run(0, rename).unwrap()
            } else {
                drop_stock(cluster)
            }
            (1..3).for_each(|id| put(cluster, 0, rawdoc! { "_id": id }));
        });
        cluster.pass(3000);
        let counts = [STOCK, "freight.stock_recovered_17"].map(|name| count_of(&mut cluster, name));
        assert_eq!(counts, if is_renamed { [1, 2] } else { [2, 0] });
    }
}

#[test]
fn a_catalog_that_forgot_a_removal_records_it_again() {
    for is_remembered in [true, false] {
        let mut cluster = Cluster::with_balancer(3, Some(std::time::Duration::from_secs(1))).split_by_site().stocked();
        cluster.write_in(0, id(1), vec![add(2, 1)]).unwrap();
        cluster.commit(0, id(1), None).unwrap();
        forgetting(&mut cluster, CATALOG, |cluster| {
            crate::claims::remove_group(cluster, 2);
        });
        if !is_remembered {
            cluster.elect(G2);
            (0..3).for_each(|router| cluster.restart_router(router));
        }
        cluster.pass(30_000);
        assert_eq!(
            cluster.run(1, async |it| it.begin().await?.balancer().remove_group("g2").await).unwrap().state,
            RemovalState::Completed
        );
        cluster.restart_router(1);
        cluster.run(1, async |it| it.begin().await?.ddl().create_collection("freight.new").await).unwrap();
        assert_eq!(cluster.counts(), [0, 0, 1]);
        if is_remembered {
            let sought = Sought::TransactionOrWrite;
            let inquiry = Inquiry { given: id(1), sought, user: None, may_ask_of_others: true, ran_here: false };
            let refusal = cluster.run(1, async move |it| it.worker.restored_status(&inquiry).await).unwrap_err();
            assert_eq!(refusal.cause.code, Code::OutcomeUnknown);
        } else {
            assert_eq!(cluster.status(1, id(1)), Status::Committed);
        }
    }
}

#[test]
fn but_gives_its_ranges_to_no_other_than_the_group_that_has_them() {
    let mut cluster = Cluster::with_balancer(3, Some(std::time::Duration::from_secs(1))).split_by_site().stocked();
    forgetting(&mut cluster, CATALOG, |cluster| {
        cluster.add_group(3);
        move_site(cluster, 2, "g3");
        crate::claims::remove_group(cluster, 2);
    });
    (0..3).for_each(|router| cluster.restart_router(router));
    cluster.pass(10_000);
    cluster.elect(G2);
    cluster.pass(10_000);
    let found = cluster.run(1, async |it| it.find(find(rawdoc! {})).await);
    assert!(found.ok().is_none_or(|found| found.len() == 3));
    cluster.run(1, async |it| it.begin().await?.ddl().add_group("g3", vec!["g3".into()]).await).unwrap();
    cluster.pass(10_000);
    assert_eq!(ids(&mut cluster, 1, rawdoc! {}), [0, 1, 2]);
    cluster.run(1, async |it| it.begin().await?.ddl().create_collection("freight.new").await).unwrap();
}

#[test]
fn a_router_lists_again_a_group_that_the_catalog_forgot() {
    let mut cluster = Cluster::with_stock();
    forgetting(&mut cluster, CATALOG, |cluster| {
        cluster.add_group(3);
        move_site(cluster, 2, "g3");
    });
    cluster.restart_router(1);
    cluster.pass(3000);
    cluster.write_in(0, id(1), vec![add(2, 1)]).unwrap();
    cluster.commit(0, id(1), None).unwrap();
    assert_eq!(cluster.status(1, id(1)), Status::Committed);
}

#[test]
fn nothing_is_called_aborted_while_a_group_that_every_router_forgot_is_missing() {
    for is_given_up in [false, true] {
        let mut cluster = Cluster::with_stock();
        forgetting(&mut cluster, CATALOG, |cluster| {
            cluster.add_group(3);
            move_site(cluster, 2, "g3");
            cluster.write_in(0, id(1), vec![add(2, 1)]).unwrap();
            cluster.commit(0, id(1), None).unwrap();
        });
        (0..3).for_each(|router| cluster.restart_router(router));
        assert_eq!(status_or_code(&mut cluster, 1, id(1)), Err(Code::OutcomeUnknown));
        if is_given_up {
            cluster.run(0, async |it| it.begin().await?.admin().set_outcomes_unknown(false, None).await).unwrap();
        } else {
            cluster.run(0, async |it| it.begin().await?.ddl().add_group("g3", vec!["g3".into()]).await).unwrap();
            assert_eq!(cluster.status(1, id(1)), Status::Committed);
        }
        assert_eq!(cluster.status(1, id(2)), Status::Aborted);
    }
}

#[test]
fn a_forgotten_group_is_missed_though_no_range_names_it() {
    for (is_added, expected) in [(true, Err(Code::OutcomeUnknown)), (false, Ok(Status::Aborted))] {
        let mut cluster = Cluster::with_stock();
        forgetting(&mut cluster, CATALOG, |cluster| {
            if is_added {
                cluster.add_group(3);
            }
        });
        (0..3).for_each(|router| cluster.restart_router(router));
        assert_eq!(status_or_code(&mut cluster, 1, id(1)), expected);
    }
}

/// Its catalog does not say that it began after format 30.
fn begun_in_format_30() -> Cluster {
    let mut cluster = Cluster::with_stock();
    let target = Target { query: query(rawdoc! { "_id": "routersRegister" }), only: None };
    let update = bytes(rawdoc! { "u": { "$set": { "count": 0_i64 } } });
    let change = Change::Update { target, update, upsert: None, image: None };
    cluster.change_catalog(SystemCollection::Counters, change);
    cluster
}

fn finalize(cluster: &mut Cluster) {
    cluster.run(0, async |it| it.begin().await?.ddl().finalize_upgrade(NEWEST_FORMAT.into()).await).unwrap();
}

/// The catalog forgets whatever happens in `change`, and so does every router.
fn forget_everywhere(cluster: &mut Cluster, change: impl FnOnce(&mut Cluster)) {
    forgetting(cluster, CATALOG, change);
    (0..3).for_each(|router| cluster.restart_router(router));
}

#[test]
fn a_group_that_format_30_added_is_doubted_though_nothing_names_it() {
    for is_finalised_before_the_vouching in [false, true] {
        let mut cluster = begun_in_format_30();
        forget_everywhere(&mut cluster, |cluster| {
            cluster.add_group(3);
            cluster.pass(500);
            [G0, G1, G2]
                .into_iter()
                .for_each(|group| cluster.put_record(group, b"gk", &encode(&[G0, G1, G2][..].to_vec())));
            is_finalised_before_the_vouching.then(|| finalize(cluster));
        });
        assert_eq!(status_or_code(&mut cluster, 1, id(1)), Err(Code::OutcomeUnknown));
        finalize(&mut cluster);
        assert_eq!(status_or_code(&mut cluster, 2, id(1)), Err(Code::OutcomeUnknown), "finalising proves nothing now");
        cluster.run(0, async |it| it.begin().await?.admin().set_outcomes_unknown(false, None).await).unwrap();
        assert_eq!(status_or_code(&mut cluster, 1, id(2)), Ok(Status::Aborted));
    }
}

#[test]
fn a_catalog_that_remembers_finalising_has_every_group_that_format_30_added() {
    for (is_added, expected) in [(true, Err(Code::OutcomeUnknown)), (false, Ok(Status::Aborted))] {
        let mut cluster = begun_in_format_30();
        finalize(&mut cluster);
        forget_everywhere(&mut cluster, |cluster| _ = is_added.then(|| cluster.add_group(3)));
        assert_eq!(status_or_code(&mut cluster, 1, id(1)), expected);
    }
}

fn balanced(groups: u32) -> Cluster {
    Cluster::with_balancer(groups, Some(std::time::Duration::from_millis(100)))
}

fn put_in(cluster: &mut Cluster, namespace: &'static str, group: &'static str, id: i32) {
    let work = async move |client: Client| {
        client.begin().await?.ddl().create_collection(namespace).await?;
        client.begin().await?.ddl().move_range(namespace, RangeChoice::Everything, group).await?;
        client.begin().await?.write(namespace, vec![insert(rawdoc! { "_id": id })], true).await
    };
    cluster.run(0, work).unwrap();
}

#[test]
fn a_forgotten_removal_keeps_no_other_collection_from_being_made() {
    let mut cluster = balanced(2);
    put_in(&mut cluster, STOCK, "g1", 0);
    forgetting(&mut cluster, CATALOG, |cluster| {
        drop_stock(cluster);
        cluster.remove_wholly("g1");
        cluster.pass(5000);
    });
    cluster.pass(5000);
    put_in(&mut cluster, "yard.new", "g0", 1);
    let change = async |client: Client| {
        client.begin().await?.ddl().rename_collection("yard.new", "yard.newer", false).await?;
        client.begin().await?.ddl().shard_collection("yard.newer", bytes(rawdoc! { "_id": 1 }), false).await
    };
    cluster.run(2, change).unwrap();
    assert_eq!(count_of(&mut cluster, "yard.newer"), 1);
}

#[test]
fn a_collection_that_left_a_removed_group_is_found_to_have_been_replaced() {
    let mut cluster = balanced(2);
    put_in(&mut cluster, STOCK, "g1", 0);
    forgetting(&mut cluster, CATALOG, |cluster| {
        cluster.remove_wholly("g1");
        put_in(cluster, "freight.next", "g0", 1);
        cluster
            .run(0, async |it| it.begin().await?.ddl().rename_collection("freight.next", STOCK, true).await)
            .unwrap();
        cluster.pass(5000);
    });
    cluster.pass(5000);
    assert_eq!(ids(&mut cluster, 1, rawdoc! {}), [1]);
}

#[test]
fn a_group_that_is_listed_again_late_still_gives_back_its_collections() {
    for is_remembered in [true, false] {
        let mut cluster = balanced(1);
        forgetting(&mut cluster, CATALOG, |cluster| {
            cluster.add_group(1);
            put_in(cluster, STOCK, "g1", 0);
            cluster.awake = Some(1);
        });
        (1..3).for_each(|router| cluster.restart_router(router));
        cluster.pass(3000);
        (!is_remembered).then(|| cluster.restart_router(0));
        cluster.awake = None;
        if !is_remembered {
            cluster.run(1, async |it| it.begin().await?.ddl().add_group("g1", vec!["g1".into()]).await).unwrap();
        }
        cluster.pass(20_000);
        assert_eq!(ids(&mut cluster, 2, rawdoc! {}), [0], "remembered: {is_remembered}");
    }
}

#[test]
fn a_removed_group_does_not_stay_listed_by_a_router_that_missed_its_removal() {
    for first in [0, 2] {
        let mut cluster = balanced(1);
        let groups = async |it: Client| it.begin().await?.ddl().list_groups().await;
        forgetting(&mut cluster, CATALOG, |cluster| {
            cluster.add_group(1);
            cluster.run(2, groups).unwrap();
            cluster.paused = Some(2);
            cluster.remove_wholly("g1");
            cluster.lose_primary(G1);
            cluster.awake = Some(first);
            cluster.paused = (first == 0).then_some(2);
        });
        cluster.pass(3000);
        (cluster.awake, cluster.paused) = (None, None);
        cluster.run(2, groups).unwrap();
        cluster.pass(20_000);
        assert_eq!(cluster.run(2, groups).unwrap().len(), 1, "router {first} was first");
    }
}

#[test]
fn a_catalog_takes_the_mode_that_it_forgot_from_the_groups() {
    let change = |cluster: &mut Cluster, serial: u64, kind| {
        let to = ClusterMode { serial, kind };
        cluster.run(0, async move |it| it.begin().await?.admin().change_cluster_mode(serial - 1, to).await).unwrap();
    };
    for kinds in [[ModeKind::Standby, ModeKind::Writable].as_slice(), &[ModeKind::Stopped]] {
        let (mut cluster, serial, kind) = (Cluster::new(2), kinds.len() as u64, kinds[kinds.len() - 1]);
        kinds[..kinds.len() - 1].iter().for_each(|&earlier| change(&mut cluster, 1, earlier));
        forgetting(&mut cluster, CATALOG, |cluster| change(cluster, serial, kind));
        cluster.pass(500);
        let mode = cluster.run(1, async |it| it.begin().await?.admin().current_mode().await);
        assert_eq!(mode.unwrap(), ClusterMode { serial, kind });
    }
}
