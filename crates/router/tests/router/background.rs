//! Work that no client waits for does not fail unseen.

use std::time::Duration;

use waybill_protocol::GroupId;

use crate::cluster::Cluster;

#[test]
fn background_work_that_fails_is_counted() {
    let mut cluster = Cluster::with_balancer(2, Some(Duration::from_secs(1)));
    let failures = |cluster: &Cluster| cluster.worker(0).router().stats().background_failures;
    cluster.pass(10_000);
    assert_eq!(failures(&cluster), 0);
    cluster.lose_primary(GroupId::CATALOG);
    cluster.pass(40_000);
    assert!(failures(&cluster) > 0);
}
