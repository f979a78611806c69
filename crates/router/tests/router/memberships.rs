//! Nodes that have elected under a membership which their group has left behind.

use bson::rawdoc;
use waybill_protocol::{MemberId, Membership};
use waybill_router::Result;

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
