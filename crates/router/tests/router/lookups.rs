use bson::rawdoc;
use waybill_protocol::{GroupId, Request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;

const PARCELS: i32 = 30;

/// Parcel N is at site N % 3, with the label 100 + N. Router 0 inserted them, and has had time to report it.
fn with_parcels() -> Cluster {
    let mut cluster = Cluster::with_sites();
    let spec = bytes(rawdoc! { "key": { "label": 1 }, "name": "label" });
    cluster.run(0, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await).unwrap();
    let parcels = (0..PARCELS).map(|id| insert(rawdoc! { "_id": id, "site": id % 3, "label": 100 + id }));
    cluster.run(0, async |client| client.write_all(parcels.collect(), false).await).unwrap();
    cluster.run(1, async |client| client.find(find(rawdoc! {})).await).unwrap();
    cluster.pass(300);
    cluster
}

/// The `_id`s that router 1 finds, and the groups that it read in.
fn look_up(cluster: &mut Cluster, label: i32, limit: Option<u64>) -> (Vec<i32>, Vec<GroupId>) {
    cluster.requests.clear();
    let lookup = Find { limit, ..find(rawdoc! { "label": label }) };
    let found = cluster.run(1, async |client| client.find(lookup).await).unwrap();
    let reads =
        cluster.requests.iter().filter(|(group, it)| *group != GroupId::CATALOG && matches!(it, Request::Read(_)));
    (numbers(&found, "_id"), reads.map(|(group, _)| *group).collect())
}

#[test]
fn one_document_is_found_by_one_read_on_any_router() {
    let mut cluster = with_parcels();
    for id in 0..PARCELS {
        assert_eq!(look_up(&mut cluster, 100 + id, Some(1)), (vec![id], vec![GroupId(id as u32 % 3)]));
    }
    assert_eq!(look_up(&mut cluster, 999, Some(1)), (vec![], vec![G0, G1, G2]));
}

#[test]
fn a_read_that_wants_every_match_asks_every_group() {
    let mut cluster = with_parcels();
    cluster.run(0, async |client| client.write(insert(rawdoc! { "_id": 77, "site": 2, "label": 100 })).await).unwrap();
    cluster.pass(300);
    assert_eq!(look_up(&mut cluster, 100, None).0, [0, 77]);
    assert_eq!(look_up(&mut cluster, 100, Some(2)).0, [0, 77]);
}

#[test]
fn a_stale_location_hint_costs_a_read_and_is_put_right() {
    let mut cluster = with_parcels();
    for (id, label) in [(0, 500), (1, 100)] {
        let relabel = update(rawdoc! { "_id": id, "site": id }, rawdoc! { "$set": { "label": label } }, false, false);
        cluster.run(0, async |client| client.write(relabel).await).unwrap();
    }
    assert_eq!(look_up(&mut cluster, 100, Some(1)), (vec![1], vec![G0, G0, G1, G2]));
    assert_eq!(look_up(&mut cluster, 100, Some(1)), (vec![1], vec![G1]));
}

#[test]
fn elections_lose_location_hints_and_no_answers() {
    let mut cluster = with_parcels();
    for group in [G0, G1, G2] {
        cluster.lose_primary(group);
        cluster.elect(group);
    }
    cluster.pass(1000);
    assert_eq!(look_up(&mut cluster, 104, Some(1)), (vec![4], vec![G0, G1, G2]));
    assert_eq!(look_up(&mut cluster, 104, Some(1)), (vec![4], vec![G1]));
}

#[test]
fn a_read_by_id_is_not_led_to_the_twin_that_was_last_located() {
    let mut cluster = with_parcels();
    cluster.run(0, async |client| client.write(insert(rawdoc! { "_id": 0, "site": 2, "label": 100 })).await).unwrap();
    cluster.pass(300);
    for filter in [rawdoc! { "_id": 0 }, rawdoc! { "label": 100, "_id": 0 }] {
        let found = cluster.run(1, async |client| client.find(Find { limit: Some(1), ..find(filter) }).await);
        assert_eq!(numbers(&found.unwrap(), "site"), [0]);
    }
}
