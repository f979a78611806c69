//! A catalog whose disks fill in the middle of a change stops no read.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::GroupId;
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;

const OTHER: &str = "freight.other";

/// Fills the catalog after each number of round trips in turn, and kills the router that was making the change.
fn fill_at_every_step<T: 'static>(
    has_reserve: bool,
    change: impl AsyncFnOnce(&mut Operation) -> Result<T> + Clone + 'static,
    check: impl Fn(&mut Cluster),
) {
    for steps in 0.. {
        let (mut cluster, change) = (Cluster::with_stock(), change.clone());
        let pending = cluster.start(0, async |client| change(&mut client.begin().await?).await);
        cluster.pass(steps);
        println!("full after {steps} steps");
        cluster.set_disk_full(GroupId::CATALOG, true);
        if !has_reserve {
            cluster.set_no_room(GroupId::CATALOG);
        }
        cluster.kill_router(0);
        check(&mut cluster);
        let created = cluster.run(1, async |client| client.begin().await?.ddl().create_collection("freight.new").await);
        assert_eq!(created.unwrap_err().cause.code, Code::OutOfDiskSpace);
        if pending.is_done() {
            return;
        }
    }
}

fn count(cluster: &mut Cluster, namespace: &'static str) -> u64 {
    cluster.run(2, async |client| client.begin().await?.count(namespace, query(rawdoc! {}), 0, None).await).unwrap()
}

fn can_be_backed_up(cluster: &mut Cluster) -> bool {
    cluster.run(1, async |client| client.begin().await?.admin().hold_snapshot().await).is_ok()
}

#[test]
fn a_collection_that_is_being_renamed_is_read_under_one_name() {
    let rename = async |it: &mut Operation| it.ddl().rename_collection(STOCK, OTHER, false).await;
    fill_at_every_step(true, rename, |cluster| {
        assert!(matches!([STOCK, OTHER].map(|name| count(cluster, name)), [3, 0] | [0, 3]));
        assert!(can_be_backed_up(cluster));
    });
}

/// Open: see docs/known-issues.md.
#[test]
#[should_panic(expected = "Code(14031)")]
fn so_it_is_when_the_catalog_has_no_room_at_all() {
    let rename = async |it: &mut Operation| it.ddl().rename_collection(STOCK, OTHER, false).await;
    fill_at_every_step(false, rename, |cluster| {
        assert!(matches!([STOCK, OTHER].map(|name| count(cluster, name)), [3, 0] | [0, 3]));
    });
}

#[test]
fn a_collection_whose_range_is_being_handed_over_is_read_and_written() {
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 0 }));
    let move_range = async |it: &mut Operation| it.ddl().move_range(STOCK, range, "g1").await;
    for has_reserve in [true, false] {
        fill_at_every_step(has_reserve, move_range.clone(), |cluster| {
            assert!(!has_reserve || can_be_backed_up(cluster));
            cluster.run(1, async |client| client.write(add(0, 1)).await).unwrap();
            assert_eq!(cluster.counts(), [1, 0, 0]);
        });
    }
}

#[test]
fn a_collection_that_is_being_dropped_is_read_as_whole_or_as_missing() {
    let drop = async |it: &mut Operation| it.ddl().drop_collection(STOCK).await;
    for has_reserve in [true, false] {
        fill_at_every_step(has_reserve, drop, |cluster| assert!(matches!(count(cluster, STOCK), 3 | 0)));
    }
}

#[test]
fn a_status_settles_within_the_reserve() {
    let mut cluster = Cluster::with_stock();
    cluster.set_disk_full(GroupId::CATALOG, true);
    assert_eq!(cluster.status(1, id(1)), Status::Aborted);
}

#[test]
fn a_router_that_starts_once_the_reserve_has_gone_commits() {
    let mut cluster = Cluster::with_stock();
    cluster.set_disk_full(GroupId::CATALOG, true);
    cluster.set_no_room(GroupId::CATALOG);
    cluster.restart_router(0);
    cluster.write_in(0, id(1), vec![add(1, 1)]).unwrap();
    cluster.commit(0, id(1), None).unwrap();
}
