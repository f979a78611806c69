//! Nodes that have elected under a membership which their group has left behind.

use std::time::Duration;

use bson::rawdoc;
use waybill_protocol::{GroupId, MemberId, Membership};
use waybill_router::Result;
use waybill_storage::MemoryStore;

use crate::client::*;
use crate::cluster::Cluster;

fn read(cluster: &mut Cluster, router: usize) -> Result<()> {
    cluster.run(router, async |client| client.find(find(rawdoc! {})).await).map(drop)
}

/// Router 1 remembers the replacement, and router 2 has only the catalog's word.
fn replace_and_forget(cluster: &mut Cluster) {
    cluster.memberships.insert(G0, Membership::default().replacing(MemberId(1), "g0".into()));
    cluster.pass(5000);
    cluster.restart_router(2);
    read(cluster, 2).unwrap();

    cluster.memberships.clear();
    cluster.drop_link(1, G0);
    cluster.mend_link(1, G0);
    cluster.elect(G0);
    cluster.restart_router(2);
}

fn one_group() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.run(0, async |client| client.write_all(vec![insert(rawdoc! { "_id": 1 })], false).await).unwrap();
    cluster
}

#[test]
fn an_earlier_membership_is_followed_only_once_an_operator_has_vouched_for_it() {
    let mut cluster = one_group();
    replace_and_forget(&mut cluster);
    assert_eq!([1, 2].map(|router| read(&mut cluster, router).is_ok()), [false; 2]);
    cluster.vouch_for(G0, cluster.store_of(G0));
    assert_eq!([1, 2].map(|router| read(&mut cluster, router).is_ok()), [true; 2]);
}

#[test]
fn a_vouching_from_before_the_replacement_is_no_excuse() {
    let mut cluster = one_group();
    cluster.vouch_for(G0, cluster.store_of(G0));
    replace_and_forget(&mut cluster);
    assert_eq!([1, 2].map(|router| read(&mut cluster, router).is_ok()), [false; 2]);
}

fn forked_catalog(groups: u32) -> Cluster {
    let mut cluster = Cluster::new(groups);
    let old = cluster.store_of(GroupId::CATALOG);
    replace_write_and_fork(&mut cluster, old);
    cluster
}

/// The catalog replaces a member, and a collection is made. Then nodes that know of neither elect, and the routers restart.
fn replace_write_and_fork(cluster: &mut Cluster, old: MemoryStore) {
    cluster.memberships.insert(GroupId::CATALOG, Membership::default().replacing(MemberId(1), "catalog".into()));
    cluster.pass(1000);
    cluster.run(0, async |client| client.write_all(vec![insert(rawdoc! { "_id": 1 })], false).await).unwrap();
    cluster.memberships.clear();
    cluster.fork(GroupId::CATALOG, old);
    (0..3).for_each(|router| cluster.restart_router(router));
}

fn count(cluster: &mut Cluster, router: usize) -> Option<usize> {
    cluster.run(router, async |client| client.find(find(rawdoc! {})).await).ok().map(|found| found.len())
}

#[test]
fn a_new_router_follows_a_fork_of_the_catalog_only_once_an_operator_has_vouched_for_it() {
    let mut cluster = forked_catalog(1);
    assert_ne!(count(&mut cluster, 2), Some(0));
    assert!(cluster.worker(2).refusals().contains_key("catalog"));
    cluster.vouch_for(GroupId::CATALOG, cluster.store_of(GroupId::CATALOG));
    cluster.restart_router(2);
    assert!(count(&mut cluster, 2).is_some());
}

#[test]
fn nor_does_it_while_no_data_node_answers_though_an_operator_can_look() {
    let mut cluster = forked_catalog(1);
    cluster.lose_primary(G0);
    assert_eq!(count(&mut cluster, 2), None);
    assert_eq!(cluster.run(2, async |client| client.begin().await?.ddl().list_groups().await).unwrap().len(), 1);
}

#[test]
fn nor_if_the_first_node_to_answer_had_missed_the_change() {
    let mut cluster = forked_catalog(2);
    cluster.catalog_vintages.remove(&G0);
    cluster.lags.insert(G1, Duration::from_millis(100));
    assert_ne!(count(&mut cluster, 2), Some(0));
}

#[test]
fn a_new_router_waits_for_no_particular_group() {
    for silent in [G0, G1] {
        let mut cluster = Cluster::new(2);
        cluster.lose_primary(silent);
        cluster.restart_router(2);
        let began = cluster.instant();
        assert_eq!(count(&mut cluster, 2), Some(0));
        assert!(cluster.instant() - began < Duration::from_millis(500));
    }
}

/// A limit: see docs/reference/guarantees.md. The router sees what it would in a new cluster.
#[test]
#[should_panic(expected = "the fork was believed")]
fn a_fork_of_the_catalog_that_lists_no_group_is_refused() {
    let mut cluster = Cluster::new(0);
    let old = cluster.store_of(GroupId::CATALOG);
    cluster.add_group(0);
    replace_write_and_fork(&mut cluster, old);
    assert_ne!(count(&mut cluster, 2), Some(0), "the fork was believed");
}
