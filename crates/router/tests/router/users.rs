//! What routers know of users.

use std::cell::Cell;
use std::rc::Rc;

use bson::rawdoc;
use waybill_catalog::{Privileges, Role, RoleName, User, UserName};
use waybill_document::Code;
use waybill_protocol::{GroupId, Request};
use waybill_router::{AccessConfig, Config, UserRoom};

use crate::client::*;
use crate::cluster::{Cluster, Lose};
use crate::vouching::forgetting;

fn named(user: &str) -> UserName {
    UserName::new(user, "admin")
}

/// It has a custom role of its own name in each of these databases.
fn create(cluster: &mut Cluster, name: &'static str, databases: impl Iterator<Item = String> + 'static) {
    let worker = cluster.worker(0).clone();
    cluster.run(0, async move |client| {
        let (mut operation, mut roles) = (client.begin().await.unwrap(), Vec::new());
        for database in databases {
            let role = worker.new_role(RoleName::new(name, &database), Privileges::default(), Vec::new());
            roles.push(role.as_role());
            operation.access().create_role(role, UserRoom::Unlimited).await.unwrap();
        }
        let user = User { roles, ..worker.new_user(named(name), worker.new_verifier("secret").unwrap()) };
        operation.access().create_user(user, UserRoom::Unlimited).await.unwrap();
    });
}

fn roles_at_login(cluster: &mut Cluster, router: usize, name: &'static str) -> Option<Vec<Role>> {
    let worker = cluster.worker(router).clone();
    let account = cluster.run(router, async move |_| worker.find_account(&named(name), None).await).unwrap();
    account?.with_user(|user| user.roles.clone())
}

fn drop_user(cluster: &mut Cluster, name: &'static str) {
    cluster.run(0, async move |it| it.begin().await?.access().drop_users(&[named(name)]).await).unwrap();
}

#[test]
fn what_any_router_saw_taken_away_stays_so_after_a_vouching() {
    for restarted in [0, 1] {
        let (mut cluster, names) = (Cluster::new(1), ["dropped", "demoted", "of a dropped role", "untouched"]);
        for name in names {
            create(&mut cluster, name, ["freight".to_owned()].into_iter());
            assert!(restarted == 1 || roles_at_login(&mut cluster, 1, name).is_some());
        }
        forgetting(&mut cluster, GroupId::CATALOG, |cluster| {
            drop_user(cluster, "dropped");
            cluster.run(0, async |client| {
                let (mut operation, demote) = (client.begin().await.unwrap(), |user: &mut User| {
                    user.roles.clear();
                    Ok(())
                });
                operation.access().change_user(&named("demoted"), UserRoom::Unlimited, demote).await.unwrap();
                operation.access().drop_roles(&[RoleName::new("of a dropped role", "freight")]).await.unwrap();
            });
            cluster.restart_router(restarted);
        });
        cluster.pass(2000);
        for router in [restarted, 1 - restarted] {
            let counts = names.map(|name| roles_at_login(&mut cluster, router, name).map(|roles| roles.len()));
            assert_eq!(counts, [None, Some(0), Some(0), Some(1)], "router {router}, after {restarted} was restarted");
        }
    }
}

#[test]
fn no_router_gives_a_vouched_catalog_a_grant_that_another_may_have_revoked() {
    let mut cluster = Cluster::new(1);
    create(&mut cluster, "reader", std::iter::empty());
    forgetting(&mut cluster, GroupId::CATALOG, |cluster| {
        for (router, roles) in [(0, vec![Role::root()]), (1, Vec::new())] {
            cluster
                .run(router, async move |client| {
                    let set = |user: &mut User| {
                        user.roles.clone_from(&roles);
                        Ok(())
                    };
                    client.begin().await?.access().change_user(&named("reader"), UserRoom::Unlimited, set).await
                })
                .unwrap();
        }
        cluster.restart_router(1);
    });
    cluster.pass(2000);
    assert_eq!(
        [0, 1].map(|router| roles_at_login(&mut cluster, router, "reader")),
        [Some(Vec::new()), Some(Vec::new())]
    );
}

#[test]
fn a_user_that_one_vouched_disk_lacked_comes_back_with_a_later_one() {
    let mut cluster = Cluster::new(1);
    let earlier = cluster.store_of(GroupId::CATALOG);
    create(&mut cluster, "clerk", ["freight".to_owned()].into_iter());
    cluster.pass(500);
    let later = cluster.store_of(GroupId::CATALOG);
    for (disk, roles) in [(&later, Some(1)), (&earlier, None), (&later, Some(1))] {
        cluster.vouch_for(GroupId::CATALOG, disk.clone());
        cluster.pass(2000);
        assert_eq!(roles_at_login(&mut cluster, 1, "clerk").map(|it| it.len()), roles);
        cluster.pass(1000);
    }
}

#[test]
fn a_drop_is_noticed_without_reading_anybodys_roles() {
    let mut cluster = Cluster::new(1);
    create(&mut cluster, "service", (0..100).map(|number| format!("tenant{number}")));
    create(&mut cluster, "leaver", std::iter::empty());
    assert_eq!(
        ["service", "leaver"].map(|name| roles_at_login(&mut cluster, 1, name).map(|it| it.len())),
        [Some(100), Some(0)]
    );
    let lost = Rc::new(Cell::new(0));
    let count = lost.clone();
    cluster.lose(move |_, request| match request {
        Request::Read(read) if read.query.filter.windows(6).any(|it| it == b"tenant") => {
            count.set(count.get() + 1);
            Lose::Request
        }
        _ => Lose::Nothing,
    });
    drop_user(&mut cluster, "leaver");
    assert!(lost.get() > 0);
    assert_eq!(roles_at_login(&mut cluster, 1, "leaver"), None);
}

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
