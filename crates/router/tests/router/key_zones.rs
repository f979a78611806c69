//! Key zones, as groups leave them and the cluster.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{GroupId, NEWEST_FORMAT};
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::vouching::forgetting;

const PARCELS: &str = "freight.parcels";

fn on<T: 'static>(cluster: &mut Cluster, work: impl AsyncFnOnce(&mut Operation) -> Result<T> + 'static) -> T {
    cluster.run(1, async |client| work(&mut client.begin().await?).await).unwrap()
}

fn with_zones(members: &[(&'static str, &'static str)], balancer_period: Option<Duration>) -> Cluster {
    let mut cluster = Cluster::with_balancer(3, balancer_period);
    for &(group, zone) in members {
        on(&mut cluster, async move |it| it.ddl().add_group_to_key_zone(group, zone).await);
    }
    cluster
}

async fn give_site(operation: &mut Operation, site: i32, zone: &str) -> Result<()> {
    let [min, max] = [site, site + 1].map(|site| bytes(rawdoc! { "site": site }));
    operation.ddl().set_zone_range(PARCELS, min, max, Some(zone)).await
}

fn shard_into(cluster: &mut Cluster, zones: &[&'static str]) {
    (0..).zip(zones).for_each(|(site, &zone)| on(cluster, async move |it| give_site(it, site, zone).await));
    on(cluster, async |it| it.ddl().shard_collection(PARCELS, bytes(rawdoc! { "site": 1 }), false).await);
}

#[test]
fn an_empty_collection_starts_in_its_zones_though_it_has_been_moved() {
    let mut cluster = with_zones(&[("g0", "eu"), ("g1", "us")], None);
    on(&mut cluster, async |it| it.ddl().create_collection(PARCELS).await);
    for group in ["g1", "g2"] {
        on(&mut cluster, async move |it| it.ddl().move_range(PARCELS, RangeChoice::Everything, group).await);
    }
    shard_into(&mut cluster, &["eu", "us"]);
    let keys = [0, 1].map(|site| bytes(rawdoc! { "site": site }));
    assert_eq!(on(&mut cluster, async move |it| it.ddl().locate(PARCELS, &keys).await), ["g0", "g1"]);
}

#[test]
fn a_zone_gets_a_range_or_loses_its_last_group_but_never_both() {
    let command = |is_use: bool| {
        async move |client: Client| match is_use {
            true => give_site(&mut client.begin().await?, 0, "eu").await,
            false => client.begin().await?.ddl().remove_group_from_key_zone("g0", "eu").await,
        }
    };
    for use_is_paused in [true, false] {
        for steps in 0.. {
            let mut cluster = with_zones(&[("g0", "eu")], None);
            let pending = cluster.start(0, command(use_is_paused));
            cluster.pass(steps);
            if pending.is_done() {
                break;
            }
            cluster.paused = Some(0);
            let other = cluster.run(1, command(!use_is_paused));
            cluster.paused = None;
            assert_ne!(cluster.finish(pending).is_ok(), other.is_ok(), "after {steps} steps");
            // A range that was refused has not stayed.
            on(&mut cluster, async |it| it.ddl().add_group_to_key_zone("g0", "eu").await);
            assert_eq!(cluster.run(2, command(false)).is_err(), other.is_ok() != use_is_paused);
        }
    }
}

#[test]
fn that_holds_wherever_the_router_that_gives_the_range_dies() {
    let leave = async |client: Client| client.begin().await?.ddl().remove_group_from_key_zone("g0", "eu").await;
    for (before, after) in (0..16).flat_map(|before| (0..8).map(move |after| (before, after))) {
        let mut cluster = with_zones(&[("g0", "eu")], None);
        on(&mut cluster, async |it| it.ddl().create_collection(PARCELS).await);
        cluster.start(0, async |client| give_site(&mut client.begin().await?, 0, "eu").await);
        cluster.pass(before);
        cluster.paused = Some(0);
        let has_left = cluster.run(1, leave).is_ok();
        cluster.paused = None;
        cluster.pass(after);
        cluster.kill_router(0);
        on(&mut cluster, async |it| it.ddl().add_group_to_key_zone("g0", "eu").await);
        assert_eq!(cluster.run(2, leave).is_ok(), has_left, "after {before} and {after} steps");
    }
}

/// g0 is in both zones, and has a parcel of each. Gives the number of events that are left once it has been removed.
fn history_of_dropped_parcels(others: &[(&'static str, &'static str)], zones: &[&'static str]) -> Result<usize, Code> {
    let mut cluster = with_zones(&[("g0", "eu"), ("g0", "hot")], Some(Duration::from_millis(100)));
    on(&mut cluster, async |it| it.ddl().create_collection(PARCELS).await);
    on(&mut cluster, async |it| it.ddl().move_range(PARCELS, RangeChoice::Everything, "g0").await);
    shard_into(&mut cluster, zones);
    let opening = cluster.open_stream();
    let parcels = Vec::from([0, 1].map(|site| insert(rawdoc! { "_id": site, "site": site })));
    on(&mut cluster, async |it| it.write(PARCELS, parcels, true).await);
    on(&mut cluster, async |it| it.ddl().drop_collection(PARCELS).await);
    for &(group, zone) in others {
        on(&mut cluster, async move |it| it.ddl().add_group_to_key_zone(group, zone).await);
    }
    cluster.remove_wholly("g0");
    cluster.events_after(1, &opening).map(|events| events.len()).map_err(|error| error.cause.code)
}

#[test]
fn a_dropped_collections_history_goes_by_the_zones_that_it_had() {
    let both = [("g1", "eu"), ("g2", "hot")];
    assert_eq!(history_of_dropped_parcels(&[], &[]), Ok(3));
    assert_eq!(history_of_dropped_parcels(&both, &["eu", "hot"]), Ok(3));
    assert_eq!(history_of_dropped_parcels(&both[..1], &["eu", "hot"]), Err(Code::ChangeStreamHistoryLost));
}

fn zones_of_groups(cluster: &mut Cluster) -> Vec<Vec<String>> {
    cluster.pass(2000);
    on(cluster, async |it| it.ddl().list_groups().await).into_iter().map(|group| group.key_zones).collect()
}

#[test]
fn a_vouched_catalog_takes_back_the_zones_that_groups_joined_and_left() {
    let mut cluster = with_zones(&[("g0", "eu"), ("g1", "eu")], Some(Duration::from_millis(100)));
    shard_into(&mut cluster, &["eu"]);
    forgetting(&mut cluster, GroupId::CATALOG, |cluster| {
        on(cluster, async |it| it.ddl().add_group_to_key_zone("g2", "eu").await);
        on(cluster, async |it| it.ddl().remove_group_from_key_zone("g0", "eu").await);
        on(cluster, async |it| it.ddl().remove_group_from_key_zone("g1", "eu").await);
        cluster.pass(3000);
    });
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 0 }));
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(PARCELS, range, "g0").await).unwrap_err();
    assert_eq!(zones_of_groups(&mut cluster), [vec![], vec![], vec!["eu"]]);
    assert_eq!(on(&mut cluster, async |it| it.ddl().locate(PARCELS, &[bytes(rawdoc! { "site": 0 })]).await), ["g2"]);
}

#[test]
fn a_vouched_group_does_not_take_the_catalog_back_and_learns_its_zones_again() {
    let mut cluster = with_zones(&[("g0", "eu")], None);
    forgetting(&mut cluster, GroupId::CATALOG, |cluster| {
        forgetting(cluster, G0, |cluster| on(cluster, async |it| it.ddl().add_group_to_key_zone("g0", "uk").await));
        assert_eq!(zones_of_groups(cluster)[0], ["eu", "uk"]);
    });
    assert_eq!(zones_of_groups(&mut cluster)[0], ["eu", "uk"]);
}

#[test]
fn finalising_gives_groups_the_zones_that_they_were_in_before() {
    let mut cluster = Cluster::configured(1, |config| Config { newest_format: 31, ..config });
    forgetting(&mut cluster, GroupId::CATALOG, |cluster| {
        on(cluster, async |it| it.ddl().add_group_to_key_zone("g0", "eu").await);
        cluster.upgrade_routers();
        on(cluster, async |it| it.ddl().finalize_upgrade(NEWEST_FORMAT.into()).await);
    });
    assert_eq!(zones_of_groups(&mut cluster), [["eu"]]);
}
