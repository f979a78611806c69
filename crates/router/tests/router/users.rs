//! What routers know of users.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{GroupId, Request};
use waybill_router::{AccessConfig, Config};

use crate::client::*;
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

#[test]
fn a_router_without_logins_refuses_once_another_has_had_them() {
    let heeding = AccessConfig { heeds_required_logins: true, ..AccessConfig::default() };
    let mut cluster = Cluster::configured(1, |config| Config { access: heeding.clone(), ..config });
    let read = |cluster: &mut Cluster, router| {
        cluster.run(router, async |client| client.find(find(rawdoc! {})).await).map(drop).map_err(|it| it.cause.code)
    };
    assert_eq!(read(&mut cluster, 1), Ok(()));
    let before = cluster.store_of(GroupId::CATALOG);
    cluster.restart_router_with(0, |it| it.access = AccessConfig { is_enforced: true, ..AccessConfig::default() });
    cluster.pass(1000);
    assert!(cluster.worker(1).check_logins().is_err());

    // The record is made again, and a command that came while the catalog was silent does not slip past it.
    cluster.vouch_for(GroupId::CATALOG, before);
    cluster.pass(5000);
    cluster.kill_router(0);
    cluster.lose_primary(GroupId::CATALOG);
    cluster.restart_router(1);
    let early = cluster.start(1, async |client| client.find(find(rawdoc! {})).await);
    cluster.pass(1000);
    cluster.elect(GroupId::CATALOG);
    assert_eq!(cluster.finish(early).unwrap_err().cause.code, Code::Unauthorized);

    cluster.restart_router_with(1, |it| it.access = AccessConfig::default());
    assert_eq!(read(&mut cluster, 1), Ok(()));
}
