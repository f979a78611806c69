//! Ranges that move while a member of their recipient is behind, and what becomes of them if it is vouched for.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::Code;
use waybill_protocol::{GroupId, Keeping, Request, Transfer};
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::vouching::{forgetting, ids, index, move_site, put};

/// Site 0 has these, which take several pages.
const PALLETS: std::ops::Range<i32> = 10..110;

fn with_pallets() -> Cluster {
    let mut cluster = Cluster::with_balancer(3, Some(Duration::from_millis(100))).split_by_site().stocked();
    let pallets = PALLETS.map(|id| insert(rawdoc! { "_id": id, "site": 0, "count": 0 })).collect();
    cluster.run(0, async |client| client.write_all(pallets, true).await).unwrap();
    cluster
}

/// For longer than the donor would take to delete it.
fn move_past_a_member(cluster: &mut Cluster, to: GroupId) {
    cluster.leave_a_member_behind(to);
    move_site(cluster, 0, ["g0", "g1", "g2"][to.0 as usize]);
    cluster.pass(2000);
}

fn status(cluster: &mut Cluster) -> BalancerStatus {
    cluster.run(1, async |it| it.begin().await?.balancer_status().await).unwrap()
}

fn is_swept(cluster: &mut Cluster) -> bool {
    cluster.pass(1000);
    status(cluster).sweeps == 0
}

fn all_ids() -> Vec<i32> {
    (0..3).chain(PALLETS).collect()
}

fn count(cluster: &mut Cluster) -> usize {
    let count = async |it: Client| it.begin().await?.count(STOCK, query(rawdoc! {}), 0, None).await;
    cluster.run(1, count).unwrap() as usize
}

#[test]
fn a_recipient_gets_back_a_range_that_it_forgot() {
    let mut cluster = with_pallets();
    forgetting(&mut cluster, G1, |cluster| {
        move_past_a_member(cluster, G1);
        cluster.elect(G0);
    });
    assert_eq!(ids(&mut cluster, 1, rawdoc! {}), all_ids());
    assert!(is_swept(&mut cluster));
    assert_eq!(count(&mut cluster), all_ids().len());
}

#[test]
fn so_does_one_that_never_heard_of_the_collection() {
    let mut cluster = Cluster::new(1).stocked();
    cluster.add_group(1);
    forgetting(&mut cluster, G1, |cluster| {
        cluster.leave_a_member_behind(G1);
        cluster.run(0, async |it| it.begin().await?.move_range(STOCK, RangeChoice::Everything, "g1").await).unwrap();
    });
    assert_eq!(cluster.counts(), [0; 3]);
}

#[test]
fn a_transaction_sees_all_of_it_or_fails() {
    for steps in 0..30 {
        let mut cluster = with_pallets();
        forgetting(&mut cluster, G1, |cluster| move_past_a_member(cluster, G1));
        cluster.pass(steps);
        let found = cluster.run(1, async |it| it.in_transaction(id(1)).find(find(rawdoc! {})).await);
        assert_eq!(found.map_or(all_ids().len(), |found| found.len()), all_ids().len(), "after {steps} steps");
    }
}

#[test]
fn it_waits_for_a_donor_that_is_electing() {
    let mut cluster = with_pallets();
    forgetting(&mut cluster, G1, |cluster| {
        move_past_a_member(cluster, G1);
        cluster.lose_primary(G0);
    });
    cluster.pass(30_000);
    cluster.elect(G0);
    assert_eq!(ids(&mut cluster, 1, rawdoc! {}), all_ids());
}

#[test]
fn it_gets_the_latest_copy_and_nothing_that_has_moved_on() {
    for comes_back in [false, true] {
        let mut cluster = with_pallets();
        forgetting(&mut cluster, G1, |cluster| {
            move_past_a_member(cluster, G1);
            move_site(cluster, 0, "g2");
            delete(cluster, 0);
            comes_back.then(|| move_past_a_member(cluster, G1));
        });
        assert_eq!(ids(&mut cluster, 1, rawdoc! {}), all_ids()[1..]);
        assert!(is_swept(&mut cluster));
        assert_eq!(count(&mut cluster), all_ids().len() - 1);
    }
}

#[test]
fn a_disk_that_has_the_range_keeps_its_later_writes() {
    let mut cluster = with_pallets();
    move_past_a_member(&mut cluster, G1);
    cluster.run(0, async |it| it.write(add(0, 5)).await).unwrap();
    forgetting(&mut cluster, G1, |_| {});
    assert_eq!(cluster.counts()[0], 5);
}

#[test]
fn a_late_refill_undoes_no_write() {
    let mut cluster = with_pallets();
    forgetting(&mut cluster, G1, |cluster| move_past_a_member(cluster, G1));
    cluster.run(0, async |it| it.write(add(0, 5)).await).unwrap();
    let is_refill = |request: &Request| matches!(request, Request::Transfer(step) if matches!(**step, Transfer::Keeping(Keeping::Refill(_))));
    let late = Vec::from_iter(cluster.requests.iter().filter(|(_, request)| is_refill(request)).cloned());
    assert!(!late.is_empty());
    late.into_iter().for_each(|(group, request)| cluster.deliver_again(group, request));
    assert_eq!(cluster.counts()[0], 5);
}

#[test]
fn nothing_waits_for_the_member() {
    let ends: [fn(&mut Cluster); 6] = [
        |cluster| cluster.elect(G1),
        |cluster| cluster.set_spare(G0, 1 << 20),
        |cluster| cluster.remove_wholly("g0"),
        |cluster| cluster.run(0, async |it| it.begin().await?.wait_for_orphans(STOCK).await).unwrap(),
        |cluster| cluster.run(0, async |it| it.begin().await?.drop_collection(STOCK).await.map(drop)).unwrap(),
        |cluster| {
            move_site(cluster, 0, "g0");
            put(cluster, 0, rawdoc! { "_id": 7, "site": 0 });
        },
    ];
    for (place, end) in ends.into_iter().enumerate() {
        let mut cluster = with_pallets();
        move_past_a_member(&mut cluster, G1);
        let before = status(&mut cluster);
        assert_eq!(before.sweeps, 1);
        end(&mut cluster);
        assert!(is_swept(&mut cluster), "end {place}");
    }
}

#[test]
fn nor_does_the_balancers_status() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_millis(100))).stocked();
    cluster.add_group(1);
    cluster.leave_a_member_behind(G1);
    cluster.run(0, async |it| it.begin().await?.move_range(STOCK, RangeChoice::Everything, "g1").await).unwrap();
    assert!(!is_swept(&mut cluster));
    assert_eq!(status(&mut cluster).uneven, []);
}

fn delete(cluster: &mut Cluster, id: i32) {
    let delete = WriteOp::Delete { query: query(rawdoc! { "_id": id, "site": 0 }), multi: false, image: false };
    cluster.run(0, async |it| it.write(delete).await).unwrap();
}

#[test]
fn a_group_that_forgot_the_ranges_return_shows_none_of_what_it_had_kept() {
    for is_refilled in [false, true] {
        let mut cluster = with_pallets();
        move_past_a_member(&mut cluster, G1);
        delete(&mut cluster, 0);
        index(&mut cluster, rawdoc! { "key": { "count": 1 }, "name": "count" }).unwrap();
        forgetting(&mut cluster, G0, |cluster| match is_refilled {
            true => move_past_a_member(cluster, G0),
            false => move_site(cluster, 0, "g0"),
        });
        let expected = if is_refilled { all_ids()[1..].to_vec() } else { vec![1, 2] };
        assert_eq!(ids(&mut cluster, 1, rawdoc! {}), expected);
        assert_eq!(ids(&mut cluster, 1, rawdoc! { "count": 0 }), expected);
        assert!(is_swept(&mut cluster));
        assert_eq!(count(&mut cluster), expected.len());
    }
}

fn unique_labels() -> RawDocumentBuf {
    let labelled = rawdoc! { "label": { "$exists": true } };
    rawdoc! { "key": { "site": 1, "label": 1 }, "name": "label", "unique": true, "partialFilterExpression": labelled }
}

#[test]
fn a_refill_takes_the_place_of_what_the_old_disk_had() {
    let mut cluster = with_pallets();
    put(&mut cluster, 0, rawdoc! { "_id": 7, "site": 0, "label": 1 });
    let made = index(&mut cluster, unique_labels()).unwrap();
    forgetting(&mut cluster, G0, |cluster| {
        move_site(cluster, 0, "g1");
        delete(cluster, 7);
        put(cluster, 0, rawdoc! { "_id": 8, "site": 0, "label": 1 });
        move_past_a_member(cluster, G0);
    });
    assert_eq!(ids(&mut cluster, 1, rawdoc! { "site": 0, "label": 1 }), [8]);
    assert_eq!(count(&mut cluster), all_ids().len() + 1);
    cluster.pass(1000);
    assert_eq!(index(&mut cluster, unique_labels()).unwrap().indexes_before, made.indexes_before + 1);
}

#[test]
fn a_later_index_that_cannot_hold_the_range_is_dropped() {
    let parallel = rawdoc! { "key": { "label": 1, "bays": 1 }, "name": "label" };
    for (spec, code) in [(unique_labels(), Code::DuplicateKey), (parallel, Code::CannotIndexParallelArrays)] {
        let mut cluster = with_pallets();
        put(&mut cluster, 0, rawdoc! { "_id": 7, "site": 0, "label": [1], "bays": [1] });
        put(&mut cluster, 0, rawdoc! { "_id": 8, "site": 0, "label": 1 });
        forgetting(&mut cluster, G1, |cluster| {
            move_past_a_member(cluster, G1);
            delete(cluster, 7);
            index(cluster, spec.clone()).unwrap();
        });
        assert_eq!(ids(&mut cluster, 1, rawdoc! { "site": 0, "label": 1 }), [7, 8]);
        cluster.pass(1000);
        assert_eq!(index(&mut cluster, spec).unwrap_err().cause.code, code);
    }
}

#[test]
fn a_document_that_a_later_shard_key_refuses_is_left_out() {
    let mut cluster = Cluster::new(1).stocked();
    put(&mut cluster, 0, rawdoc! { "_id": 7, "site": [0, 1] });
    cluster.add_group(1);
    forgetting(&mut cluster, G1, |cluster| {
        cluster.leave_a_member_behind(G1);
        cluster.run(0, async |it| it.begin().await?.move_range(STOCK, RangeChoice::Everything, "g1").await).unwrap();
        delete(cluster, 7);
        index(cluster, rawdoc! { "key": { "site": 1 }, "name": "site" }).unwrap();
        let key = bytes(rawdoc! { "site": 1 });
        cluster.run(0, async |it| it.begin().await?.shard_collection(STOCK, key, false).await).unwrap();
    });
    assert_eq!(ids(&mut cluster, 1, rawdoc! {}), [0, 1, 2]);
}
