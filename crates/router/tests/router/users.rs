//! What routers know of users.

use waybill_protocol::{GroupId, Request};
use waybill_router::{AccessConfig, Config};

use crate::cluster::{Cluster, Lose};

#[test]
fn a_router_whose_reads_of_the_catalog_fail_says_that_it_is_cut_off() {
    let access = AccessConfig { is_enforced: true, ..AccessConfig::default() };
    let mut cluster = Cluster::configured(1, |config| Config { access: access.clone(), ..config });
    cluster.pass(3000);
    assert!(cluster.reaches_catalog);
    let is_read = |group, request: &Request| group == GroupId::CATALOG && matches!(request, Request::Read(_));
    cluster.lose(move |group, request| if is_read(group, request) { Lose::Request } else { Lose::Nothing });
    cluster.pass(3000);
    assert!(!cluster.reaches_catalog);
    cluster.heal();
    cluster.elect(GroupId::CATALOG);
    cluster.pass_until(|cluster| cluster.reaches_catalog);
}
