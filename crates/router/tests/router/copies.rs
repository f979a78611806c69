//! While the catalog has no primary, healthy groups go on serving, and no answer is stale.

use bson::rawdoc;
use waybill_catalog::RangeChoice;
use waybill_protocol::GroupId;
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;

const ARCHIVE: &str = "freight.archive";

fn change<T: 'static>(cluster: &mut Cluster, work: impl AsyncFnOnce(&mut Operation) -> Result<T> + 'static) {
    cluster.run(0, async |client| work(&mut client.begin().await?).await).unwrap();
}

/// Through a router that has had no part in any change.
fn count(cluster: &mut Cluster, namespace: &'static str) -> u64 {
    let count = async move |client: Client| client.begin().await?.count(namespace, query(rawdoc! {}), 0, None).await;
    cluster.run(2, count).unwrap()
}

async fn move_first_site(operation: &mut Operation) -> Result<()> {
    operation.move_range(STOCK, RangeChoice::Holding(bytes(rawdoc! { "site": 0 })), "g1").await
}

fn add_everywhere(cluster: &mut Cluster) {
    for site in 0..3 {
        let added = cluster.run(1, async move |client| client.retryable(id(site + 1)).write(add(site as i32, 1)).await);
        assert_eq!(added.unwrap().matched, 1);
    }
    assert_eq!(cluster.counts(), [1, 1, 1]);
}

#[test]
fn a_stale_route_is_replaced_without_the_catalog_even_by_a_groups_next_primary() {
    let mut cluster = Cluster::with_stock();
    let index = bytes(rawdoc! { "key": { "count": 1 }, "name": "count" });
    change(&mut cluster, async |it| it.create_indexes(STOCK, vec![index]).await);
    change(&mut cluster, move_first_site);
    cluster.pass(5);
    cluster.lose_primary(GroupId::CATALOG);
    [G0, G1, G2].into_iter().for_each(|group| cluster.elect(group));
    add_everywhere(&mut cluster);
}

#[test]
fn a_move_holds_nothing_up_wherever_it_loses_the_catalog() {
    for steps in 0.. {
        let mut cluster = Cluster::with_stock();
        let moving = cluster.start(0, async |client| move_first_site(&mut client.begin().await?).await);
        cluster.pass(steps);
        if moving.is_done() {
            return;
        }
        cluster.lose_primary(GroupId::CATALOG);
        cluster.pass(20);
        add_everywhere(&mut cluster);
        cluster.elect(GroupId::CATALOG);
        cluster.finish(moving).unwrap();
        assert_eq!(cluster.counts(), [1, 1, 1]);
    }
}

#[test]
fn a_move_holds_no_other_group_up_wherever_it_loses_its_donor() {
    for steps in 0.. {
        let mut cluster = Cluster::with_stock();
        let moving = cluster.start(0, async |client| move_first_site(&mut client.begin().await?).await);
        cluster.pass(steps);
        if moving.is_done() {
            return;
        }
        cluster.lose_primary(G0);
        cluster.pass(20);
        for site in [1, 2] {
            assert_eq!(cluster.run(1, async move |client| client.write(add(site, 1)).await).unwrap().matched, 1);
        }
    }
}

#[test]
fn a_name_leads_to_its_latest_collection_without_the_catalog() {
    let mut cluster = Cluster::with_stock();
    change(&mut cluster, async |it| it.write(ARCHIVE, vec![insert(rawdoc! {})], true).await);
    cluster.lose_primary(GroupId::CATALOG);
    assert_eq!(count(&mut cluster, ARCHIVE), 1);
    cluster.elect(GroupId::CATALOG);
    change(&mut cluster, async |it| it.rename_collection(STOCK, ARCHIVE, true).await);
    cluster.pass(5);
    cluster.lose_primary(GroupId::CATALOG);
    assert_eq!(count(&mut cluster, ARCHIVE), 3);

    // Only the catalog knows that no collection has the old name.
    let old = cluster.start(2, async |client| client.find(find(rawdoc! {})).await);
    cluster.pass(3000);
    cluster.elect(GroupId::CATALOG);
    assert!(cluster.finish(old).unwrap().is_empty());
}
