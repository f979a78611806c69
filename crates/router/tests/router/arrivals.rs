//! Moves to a group that has a member down, and vouchings for a disk that is from before a move.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::LostRanges;
use waybill_document::{Code, trusted};
use waybill_protocol::{GroupId, Request, Transfer};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};
use crate::vouching::{forgetting, ids, index, move_site, put};

/// Site 0 has these, which take several pages.
const PALLETS: std::ops::Range<i32> = 10..110;
const OTHER: &str = "freight.other";
const ROUND: Option<Duration> = Some(Duration::from_millis(100));

impl Cluster {
    pub(crate) fn with_pallets(mut self) -> Self {
        self = self.split_by_site().stocked();
        let pallets = PALLETS.map(|id| insert(rawdoc! { "_id": id, "site": 0, "count": 0 })).collect();
        self.run(0, async |client| client.write_all(pallets, true).await).unwrap();
        self
    }

    /// Gives the `_id`s in order, or the code of the refusal.
    pub(crate) fn read_all(&mut self) -> Result<Vec<i32>, Code> {
        let found = self.run(1, async |it| it.find(find(rawdoc! {})).await).map_err(|it| it.cause.code)?;
        let mut ids = numbers(&found, "_id");
        ids.sort_unstable();
        Ok(ids)
    }

    pub(crate) fn try_to_move(&mut self, range: RangeChoice, to: &'static str) -> Result<(), Code> {
        self.run(0, async move |it| it.begin().await?.ddl().move_range(STOCK, range, to).await)
            .map_err(|it| it.cause.code)
    }

    pub(crate) fn accept_loss(&mut self, name: &'static str) -> Result<(), Code> {
        let accept = async move |it: Client| it.begin().await?.ddl().add_group_again(name, vec![name.into()]).await;
        self.run(2, accept).map_err(|it| it.cause.code)
    }

    pub(crate) fn is_swept(&mut self) -> bool {
        self.pass(1000);
        self.run(1, async |it| it.begin().await?.balancer().balancer_status().await).unwrap().sweeps == 0
    }

    fn tally(&mut self, namespace: &'static str) -> usize {
        let count = async move |it: Client| it.begin().await?.count(namespace, query(rawdoc! {}), 0, None).await;
        self.run(1, count).unwrap() as usize
    }

    fn delete(&mut self, id: i32) {
        let delete = WriteOp::Delete { query: query(rawdoc! { "_id": id, "site": 0 }), multi: false, image: false };
        self.run(0, async |it| it.write(delete).await).unwrap();
    }

    /// Gives the sites that a restore of the group would fill.
    fn lost_sites(&mut self, name: &'static str) -> Vec<i32> {
        let losses = self.run(1, async move |it| it.begin().await?.ddl().list_losses(name).await).unwrap();
        assert!(losses.iter().all(|loss| loss.kept_from.is_some()));
        let ranges =
            |it: &Loss| LostRanges::from_document(trusted(&it.record).get_document("before").unwrap()).unwrap();
        let lost = Vec::from_iter(losses.iter().map(ranges));
        (-1..3).filter(|&site| lost.iter().any(|it| it.contain(&rawdoc! { "site": site }))).collect()
    }
}

pub(crate) fn all_ids() -> Vec<i32> {
    (0..3).chain(PALLETS).collect()
}

pub(crate) fn site(site: i32) -> RangeChoice {
    RangeChoice::Holding(bytes(rawdoc! { "site": site }))
}

fn between(min: i32, max: i32) -> RangeChoice {
    RangeChoice::Bounds { min: bytes(rawdoc! { "site": min }), max: Some(bytes(rawdoc! { "site": max })) }
}

fn unique_labels() -> RawDocumentBuf {
    let labelled = rawdoc! { "label": { "$exists": true } };
    rawdoc! { "key": { "site": 1, "label": 1 }, "name": "label", "unique": true, "partialFilterExpression": labelled }
}

#[test]
fn no_range_enters_a_group_that_has_a_member_down() {
    for down_for_ms in [0, 11_000] {
        let mut cluster = Cluster::new(3).with_pallets();
        forgetting(&mut cluster, G1, |cluster| {
            cluster.leave_a_member_behind(G1);
            cluster.pass(down_for_ms);
            assert_eq!(cluster.try_to_move(site(0), "g1"), Err(Code::UnsatisfiableWriteConcern));
        });
        assert_eq!(cluster.read_all(), Ok(all_ids()));
        assert!(cluster.is_swept());
        move_site(&mut cluster, 0, "g1");
        assert_eq!(cluster.read_all(), Ok(all_ids()));
    }
}

#[test]
fn a_move_waits_for_a_member_that_is_restarting() {
    let mut cluster = Cluster::new(3).with_pallets();
    cluster.elect(G1);
    cluster.leave_a_member_behind(G1);
    let moving = cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, site(0), "g1").await);
    cluster.pass(3000);
    assert!(!moving.is_done());
    cluster.elect(G1);
    cluster.finish(moving).unwrap();
}

#[test]
fn an_image_from_any_step_of_a_move_gives_every_document_or_a_refusal() {
    let (mut whole, mut refused) = (0, 0);
    for steps in 0.. {
        let mut is_over = false;
        // The group goes back to the image soon after it was taken, or once the move is over.
        for delay in [3, 9, 300] {
            let mut cluster = Cluster::new(3).with_pallets();
            let moving = cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, site(0), "g1").await);
            cluster.pass(steps);
            is_over = moving.is_done();
            let image = cluster.store_of(G1);
            cluster.pass(delay);
            cluster.vouch_for(G1, image);
            cluster.finish(moving).ok();
            match cluster.read_all() {
                Ok(ids) if ids == all_ids() => whole += 1,
                Err(Code::RangeLost) if !is_over => refused += 1,
                wrong => panic!("an image after {steps} steps, and {delay} more, gave {wrong:?}"),
            }
        }
        if is_over {
            break;
        }
    }
    assert!(whole > 10 && refused > 10, "{whole} were whole, and {refused} refused");
}

#[test]
fn a_group_that_lacks_a_range_refuses_only_that_collection_until_the_loss_is_accepted() {
    let mut cluster = Cluster::new(3).with_pallets();
    cluster.run(0, async |it| it.begin().await?.write(OTHER, vec![insert(rawdoc! { "_id": 0 })], true).await).unwrap();
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(OTHER, RangeChoice::Everything, "g1").await).unwrap();
    // Its entries in the group are written off, which installs the definition there.
    index(&mut cluster, rawdoc! { "key": { "label": 1 }, "name": "label", "global": true }).unwrap();
    forgetting(&mut cluster, G1, |cluster| move_site(cluster, 0, "g1"));
    for _ in 0..2 {
        assert_eq!(cluster.read_all(), Err(Code::RangeLost));
        assert_eq!(cluster.run(0, async |it| it.write(add(0, 1)).await).unwrap_err().cause.code, Code::RangeLost);
        assert_eq!((cluster.tally(OTHER), ids(&mut cluster, 1, rawdoc! { "site": 2 })), (1, vec![2]));
        cluster.elect(G1);
    }
    for _ in 0..2 {
        cluster.accept_loss("g1").unwrap();
        assert_eq!((cluster.read_all(), cluster.lost_sites("g1")), (Ok(vec![1, 2]), vec![-1, 0]));
    }
    put(&mut cluster, 0, rawdoc! { "_id": 7, "site": 0, "label": 1 });
    assert_eq!(ids(&mut cluster, 1, rawdoc! { "label": 1 }), [7]);
}

#[test]
fn a_write_whose_document_left_a_lost_range_is_not_run_again() {
    let mut cluster = Cluster::new(3).with_pallets();
    let send = async |it: Client| it.retryable(id(1)).write(insert(rawdoc! { "_id": 7, "site": 0 })).await;
    cluster.run(0, send).unwrap();
    let leave = update(rawdoc! { "_id": 7, "site": 0 }, rawdoc! { "$set": { "site": 2 } }, false, false);
    cluster.run(0, async |it| it.retryable(id(2)).write(leave).await).unwrap();
    forgetting(&mut cluster, G1, |cluster| move_site(cluster, 0, "g1"));
    cluster.accept_loss("g1").unwrap();
    cluster.run(1, send).unwrap();
    assert_eq!(cluster.read_all(), Ok(vec![1, 2, 7]));
}

#[test]
fn an_acceptance_covers_no_later_move_and_ends_earlier_snapshots() {
    let mut cluster = Cluster::new(3).with_pallets();
    let mut earlier = None;
    forgetting(&mut cluster, G1, |cluster| {
        move_site(cluster, 0, "g1");
        cluster.pass(500);
        earlier = Some(cluster.run(1, async |it| it.begin().await?.admin().hold_snapshot().await).unwrap());
    });
    cluster.accept_loss("g1").unwrap();
    let read =
        async move |it: Client| it.in_mode(id(9).session, Mode::Snapshot { at: earlier }).find(find(rawdoc! {})).await;
    assert_eq!(cluster.run(1, read).unwrap_err().cause.code, Code::SnapshotUnavailable);

    forgetting(&mut cluster, G1, |cluster| move_site(cluster, 2, "g1"));
    let is_acceptance =
        |it: &Request| matches!(it, Request::Transfer(it) if matches!(**it, Transfer::AcceptLostRanges(_)));
    let late = Vec::from_iter(cluster.requests.iter().filter(|(_, request)| is_acceptance(request)).cloned());
    assert!(!late.is_empty());
    late.into_iter().for_each(|(group, request)| cluster.deliver_again(group, request));
    assert_eq!(cluster.read_all(), Err(Code::RangeLost));
    cluster.accept_loss("g1").unwrap();
    assert_eq!((cluster.read_all(), cluster.lost_sites("g1")), (Ok(vec![1]), vec![-1, 0, 2]));
}

#[test]
fn an_acceptance_whose_router_dies_serves_no_range_that_is_not_on_record() {
    for steps in (0..).step_by(3) {
        let mut cluster = Cluster::new(3).with_pallets();
        forgetting(&mut cluster, G1, |cluster| move_site(cluster, 0, "g1"));
        let accepting =
            cluster.start(0, async |it| it.begin().await?.ddl().add_group_again("g1", vec!["g1".into()]).await);
        cluster.pass(steps);
        cluster.kill_router(0);
        if cluster.read_all() == Err(Code::RangeLost) {
            cluster.accept_loss("g1").unwrap();
        }
        assert_eq!((cluster.read_all(), cluster.lost_sites("g1")), (Ok(vec![1, 2]), vec![-1, 0]), "{steps} steps");
        if accepting.is_done() {
            break;
        }
    }
}

#[test]
fn a_stale_route_does_not_reach_keys_that_a_refusing_group_gave_away() {
    let mut cluster = Cluster::new(3).with_pallets();
    assert_eq!(ids(&mut cluster, 2, rawdoc! { "site": 1 }), [1]);
    // It would load the route again if it took part in the reconciliation.
    cluster.paused = Some(2);
    forgetting(&mut cluster, G1, |cluster| {
        move_site(cluster, 1, "g2");
        move_site(cluster, 0, "g1");
    });
    cluster.pass(500);
    cluster.elect(G1);
    cluster.paused = None;
    cluster.run(2, async |it| it.write(add(1, 5)).await).unwrap();
    cluster.accept_loss("g1").unwrap();
    assert_eq!(ids(&mut cluster, 1, rawdoc! { "count": 5 }), [1]);
}

#[test]
fn a_range_is_refused_though_the_list_of_moves_has_been_cut() {
    let mut cluster = Cluster::new(3).with_pallets();
    // Long bounds fill the list's megabyte soon.
    let long = |last: &str| bytes(rawdoc! { "site": "x".repeat(2000) + last });
    forgetting(&mut cluster, G1, |cluster| {
        move_site(cluster, 0, "g1");
        for to in ["g0", "g2"].into_iter().cycle().take(270) {
            cluster.try_to_move(RangeChoice::Bounds { min: long("a"), max: Some(long("b")) }, to).unwrap();
        }
    });
    assert_eq!(cluster.read_all(), Err(Code::RangeLost));
    cluster.accept_loss("g1").unwrap();
    assert_eq!((cluster.read_all(), cluster.lost_sites("g1")), (Ok(vec![1, 2]), vec![-1, 0]));
}

#[test]
fn a_range_is_refused_though_some_of_it_moved_back_or_its_donor_has_gone() {
    let sequels: [fn(&mut Cluster); 4] = [
        |cluster| cluster.try_to_move(between(-5, -4), "g0").unwrap(),
        |cluster| cluster.remove_wholly("g0"),
        |cluster| {
            cluster.try_to_move(between(-5, -4), "g0").unwrap();
            put(cluster, 0, rawdoc! { "_id": 60, "site": -5 });
        },
        |cluster| {
            move_site(cluster, 0, "g2");
            move_site(cluster, 0, "g1");
        },
    ];
    for (place, sequel) in sequels.into_iter().enumerate() {
        let mut cluster = Cluster::with_balancer(3, ROUND).with_pallets();
        forgetting(&mut cluster, G1, |cluster| {
            move_site(cluster, 0, "g1");
            sequel(cluster);
        });
        assert_eq!(cluster.read_all(), Err(Code::RangeLost), "sequel {place}");
        cluster.accept_loss("g1").unwrap();
        assert_eq!(cluster.lost_sites("g1"), [-1, 0], "sequel {place}");
    }
}

#[test]
fn a_range_that_has_moved_on_is_no_loss() {
    let mut cluster = Cluster::new(3).with_pallets();
    forgetting(&mut cluster, G1, |cluster| ["g1", "g2"].into_iter().for_each(|to| move_site(cluster, 0, to)));
    assert_eq!(cluster.read_all(), Ok(all_ids()));
}

#[test]
fn a_disk_that_has_the_range_keeps_its_later_writes() {
    let mut cluster = Cluster::new(3).with_pallets();
    move_site(&mut cluster, 0, "g1");
    cluster.run(0, async |it| it.write(add(0, 5)).await).unwrap();
    forgetting(&mut cluster, G1, |_| {});
    cluster.accept_loss("g1").unwrap();
    assert_eq!(ids(&mut cluster, 1, rawdoc! { "count": 5 }), [0]);
    assert!(cluster.run(1, async |it| it.begin().await?.ddl().list_losses("g1").await).is_err());
}

#[test]
fn a_group_that_never_heard_of_the_collection_refuses_it_too() {
    for is_sharded_since in [false, true] {
        let mut cluster = Cluster::new(1).stocked();
        put(&mut cluster, 0, rawdoc! { "_id": 7, "site": [0, 1] });
        cluster.add_group(1);
        forgetting(&mut cluster, G1, |cluster| {
            cluster.try_to_move(RangeChoice::Everything, "g1").unwrap();
            cluster.delete(7);
            if is_sharded_since {
                let key = bytes(rawdoc! { "site": 1 });
                cluster.run(0, async |it| it.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
            }
        });
        assert_eq!(cluster.read_all(), Err(Code::RangeLost));
        cluster.accept_loss("g1").unwrap();
        assert_eq!((cluster.read_all(), cluster.lost_sites("g1")), (Ok(vec![]), vec![-1, 0, 1, 2]));
    }
}

#[test]
fn a_refused_collection_can_be_dropped_but_not_renamed() {
    let rename = async |it: Client| it.begin().await?.ddl().rename_collection(STOCK, OTHER, false).await;
    // The vouching may also come in the middle of the rename.
    for steps in 0..20 {
        let (mut cluster, mut renaming) = (Cluster::new(3).with_pallets(), None);
        let image = cluster.store_of(G1);
        move_site(&mut cluster, 0, "g1");
        if steps > 0 {
            renaming = Some(cluster.start(0, rename));
            cluster.pass(steps);
        }
        cluster.vouch_for(G1, image);
        let renamed = renaming.unwrap_or_else(|| cluster.start(0, rename));
        let name = match cluster.finish(renamed) {
            Ok(()) if steps > 0 => OTHER,
            refused => {
                assert_eq!(refused.unwrap_err().cause.code, Code::RangeLost);
                STOCK
            }
        };
        if steps % 2 == 0 {
            cluster.run(0, async move |it| it.begin().await?.ddl().drop_collection(name).await).unwrap();
        } else {
            cluster.accept_loss("g1").unwrap();
        }
        assert_eq!(cluster.tally(name), if steps % 2 == 0 { 0 } else { 2 });
    }
}

#[test]
fn a_group_that_forgot_a_ranges_return_shows_none_of_its_orphans() {
    let mut cluster = Cluster::new(3).with_pallets();
    cluster.requests.clear();
    let moving = cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, site(0), "g1").await);
    let is_handover = |it: &Request| matches!(it, Request::Transfer(it) if matches!(**it, Transfer::HandOver(_)));
    cluster.pass_until(|cluster| cluster.requests.iter().any(|(_, request)| is_handover(request)));
    let unswept = cluster.store_of(G0);
    cluster.finish(moving).unwrap();
    cluster.delete(0);
    index(&mut cluster, rawdoc! { "key": { "count": 1 }, "name": "count" }).unwrap();
    move_site(&mut cluster, 0, "g0");
    cluster.vouch_for(G0, unswept);
    cluster.accept_loss("g0").unwrap();
    assert_eq!((cluster.read_all(), ids(&mut cluster, 1, rawdoc! { "count": 0 })), (Ok(vec![1, 2]), vec![1, 2]));
    assert!(cluster.is_swept());
    assert_eq!((cluster.tally(STOCK), cluster.lost_sites("g0")), (2, vec![-1, 0]));
}

#[test]
fn a_range_that_left_and_came_back_is_as_the_old_disk_has_it() {
    let mut cluster = Cluster::new(3).with_pallets();
    put(&mut cluster, 0, rawdoc! { "_id": 7, "site": 0, "label": 1 });
    let made = index(&mut cluster, unique_labels()).unwrap();
    forgetting(&mut cluster, G0, |cluster| {
        move_site(cluster, 0, "g1");
        cluster.delete(7);
        put(cluster, 0, rawdoc! { "_id": 8, "site": 0, "label": 1 });
        move_site(cluster, 0, "g0");
    });
    assert_eq!(ids(&mut cluster, 1, rawdoc! { "site": 0, "label": 1 }), [7]);
    assert_eq!(cluster.tally(STOCK), all_ids().len() + 1);
    cluster.pass(1000);
    assert_eq!(index(&mut cluster, unique_labels()).unwrap().indexes_before, made.indexes_before + 1);
}

#[test]
fn a_later_unique_index_holds_over_a_range_that_was_given_up() {
    let mut cluster = Cluster::new(3).with_pallets();
    (7..9).for_each(|id| put(&mut cluster, 0, rawdoc! { "_id": id, "site": 0, "label": 1 }));
    forgetting(&mut cluster, G1, |cluster| {
        move_site(cluster, 0, "g1");
        cluster.delete(7);
        index(cluster, unique_labels()).unwrap();
    });
    cluster.accept_loss("g1").unwrap();
    put(&mut cluster, 0, rawdoc! { "_id": 7, "site": 0, "label": 1 });
    let again = cluster.run(0, async |it| it.write(insert(rawdoc! { "_id": 8, "site": 0, "label": 1 })).await);
    assert_eq!(again.unwrap_err().cause.code, Code::DuplicateKey);
}

#[test]
fn a_drain_goes_round_a_group_that_has_a_member_down() {
    for short in [G1, G2] {
        let mut cluster = Cluster::with_balancer(3, ROUND).with_pallets();
        let hashed = bytes(rawdoc! { "_id": "hashed" });
        cluster
            .run(0, async |it| it.begin().await?.ddl().shard_collection("freight.hashed", hashed, false).await)
            .unwrap();
        cluster
            .run(0, async |it| it.begin().await?.write(OTHER, vec![insert(rawdoc! { "_id": 0 })], true).await)
            .unwrap();
        cluster
            .run(0, async |it| it.begin().await?.ddl().move_range(OTHER, RangeChoice::Everything, "g0").await)
            .unwrap();
        cluster.leave_a_member_behind(short);
        let remove = async |it: Client| it.begin().await?.balancer().remove_group("g0").await;
        let is_removed = |_| {
            cluster.pass(500);
            cluster.run(0, remove).unwrap().state == RemovalState::Completed
        };
        assert!((0..120).any(is_removed), "the drain waits for {short:?}");
        assert_eq!((cluster.read_all(), cluster.tally(OTHER)), (Ok(all_ids()), 1));
    }
}

#[test]
fn a_drain_that_has_nowhere_else_to_go_says_why_and_ends_once_the_member_is_back() {
    let mut cluster = Cluster::with_balancer(1, ROUND).stocked();
    cluster.add_group(1);
    cluster.leave_a_member_behind(G1);
    let remove = async |it: Client| it.begin().await?.balancer().remove_group("g0").await;
    cluster.run(0, remove).unwrap();
    cluster.pass(15_000);
    assert!(cluster.run(0, remove).unwrap().obstacle.unwrap().contains("a member of the recipient is down"));
    cluster.elect(G1);
    cluster.remove_wholly("g0");
    assert_eq!(cluster.counts(), [0; 3]);
}

#[test]
fn sharding_spreads_over_the_groups_that_have_all_their_members() {
    let mut cluster = Cluster::new(1).stocked();
    (1..3).for_each(|group| cluster.add_group(group));
    cluster.leave_a_member_behind(G1);
    let key = bytes(rawdoc! { "_id": "hashed" });
    cluster.run(0, async |it| it.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
    cluster.lose(|group: GroupId, _| if group == G1 { Lose::Request } else { Lose::Nothing });
    assert_eq!(cluster.read_all(), Ok(vec![0, 1, 2]));
}

#[test]
fn a_transaction_takes_a_document_from_a_moving_range_to_its_recipient() {
    let mut cluster = Cluster::new(3).with_pallets();
    let is_note = |it: &Request| matches!(it, Request::Transfer(it) if matches!(**it, Transfer::Keeping(_)));
    cluster.lose(move |_, request| if is_note(request) { Lose::Request } else { Lose::Nothing });
    let moving = cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, site(0), "g1").await);
    cluster.pass(300);
    let delete = |id| WriteOp::Delete { query: query(rawdoc! { "_id": id, "site": 0 }), multi: false, image: false };
    let upsert = update(rawdoc! { "_id": 61, "site": 1 }, rawdoc! { "$set": { "count": 0 } }, true, false);
    let arrive = || insert(rawdoc! { "_id": 60, "site": 1 });
    let token = cluster.write_in(1, id(1), vec![delete(60), arrive(), delete(61), upsert]).unwrap();
    cluster.commit(1, id(1), Some(token)).unwrap();
    assert_eq!(cluster.write_in(1, id(2), vec![arrive()]).unwrap_err().cause.code, Code::DuplicateKey);
    assert!(!moving.is_done());
    cluster.heal();
    cluster.elect(G1);
    cluster.finish(moving).unwrap();
    assert_eq!((cluster.read_all(), ids(&mut cluster, 2, rawdoc! { "site": 1 })), (Ok(all_ids()), vec![1, 60, 61]));
}

#[test]
fn every_router_says_that_balancing_is_over_and_names_the_key_that_cannot_be_divided() {
    let mut cluster = Cluster::with_balancer(1, ROUND);
    cluster
        .run(0, async |it| it.begin().await?.ddl().shard_collection(STOCK, bytes(rawdoc! { "site": 1 }), false).await)
        .unwrap();
    let pallet =
        |id: i32| insert(rawdoc! { "_id": id, "site": if id < 600 { 7 } else { id }, "notes": "x".repeat(1000) });
    cluster.run(0, async move |it| it.write_all((0..800).map(pallet).collect(), true).await).unwrap();
    cluster.add_group(1);
    cluster.pass(5000);
    for router in 0..3 {
        let status = cluster.run(router, async |it| it.begin().await?.balancer().balancer_status().await).unwrap();
        let keys =
            Vec::from_iter(status.jumbos.into_iter().map(|(namespace, jumbo)| (namespace, jumbo.key.map(|it| it.0))));
        assert_eq!((status.uneven, keys), (vec![], vec![(STOCK.into(), Some(bytes(rawdoc! { "site": 7 })))]));
    }
}
