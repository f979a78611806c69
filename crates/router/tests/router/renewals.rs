//! Finalising builds outdated indexes again, while they serve, wherever its router stops.

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::trusted;
use waybill_protocol::{NEWEST_FORMAT, OLDEST_FORMAT};
use waybill_router::*;

use crate::changes::{die_at_every_step, on, pause_at_every_step, put};
use crate::client::*;
use crate::cluster::Cluster;

const SCANS: &str = "freight.scans";

fn scan(id: i32, east: i32) -> RawDocumentBuf {
    rawdoc! { "_id": id, "bay": 1, "at": [east, 0] }
}

/// A capped collection with two outdated indexes, of which one is partial.
fn unfinalised() -> Cluster {
    let mut cluster = Cluster::new(0);
    cluster.members_format = OLDEST_FORMAT;
    cluster.add_group(0);
    cluster.members_format = NEWEST_FORMAT;
    let near = rawdoc! { "at": { "$geoWithin": { "$box": [[-5, -5], [5, 5]] } } };
    let indexes = [
        rawdoc! { "key": { "bay": 1 }, "name": "bay" },
        rawdoc! { "key": { "bay": -1 }, "name": "near", "partialFilterExpression": near },
    ];
    on(&mut cluster, 2, async |it| {
        it.ddl().create_with_options(SCANS, bytes(rawdoc! { "capped": true, "size": 1 << 20 })).await?;
        it.ddl().create_indexes(SCANS, indexes.map(bytes).into()).await
    })
    .unwrap();
    [scan(3, 0), scan(1, 9), scan(2, 0)].into_iter().for_each(|scan| put(&mut cluster, 2, SCANS, scan).unwrap());
    cluster
}

async fn finalize(operation: &mut Operation) -> Result<bool> {
    operation.ddl().finalize_upgrade(NEWEST_FORMAT.into()).await
}

fn hinted(cluster: &mut Cluster, index: &str) -> Vec<i32> {
    let mut request = find(rawdoc! { "bay": 1 });
    request.query.hint = Some(bytes(rawdoc! { "hint": index }));
    let batch = on(cluster, 2, async |it| it.find(SCANS, request, Batching::default()).await);
    numbers(&batch.unwrap().documents, "_id")
}

fn index_names(cluster: &mut Cluster) -> Vec<String> {
    let listed = on(cluster, 2, async |it| it.ddl().describe_collection(SCANS).await).unwrap().unwrap();
    listed.indexes.iter().map(|spec| trusted(spec).get_str("name").unwrap().to_owned()).collect()
}

fn write_and_finalize(cluster: &mut Cluster) {
    put(cluster, 2, SCANS, scan(0, 0)).unwrap();
    let mut near = hinted(cluster, "near");
    near.sort_unstable();
    assert_eq!(near, [0, 2, 3]);
    assert_eq!(on(cluster, 2, finalize), Ok(true));
}

fn assert_renewed(cluster: &mut Cluster) {
    assert_eq!(index_names(cluster), ["_id_", "bay", "near"]);
    assert_eq!((hinted(cluster, "bay"), hinted(cluster, "near")), (vec![3, 1, 2, 0], vec![3, 2, 0]));
    assert_eq!(on(cluster, 2, async |it| it.admin().validate(SCANS, false).await).unwrap().unwrap().errors, [""; 0]);
}

#[test]
fn each_is_renewed_wherever_its_router_dies() {
    die_at_every_step(unfinalised, finalize, |cluster| {
        write_and_finalize(cluster);
        assert_renewed(cluster);
    });
}

#[test]
fn a_paused_router_undoes_nothing_of_anothers_renewal() {
    pause_at_every_step(unfinalised, finalize, write_and_finalize, |cluster, outcome, ()| {
        assert!(outcome.is_ok(), "{outcome:?}");
        assert_renewed(cluster);
    });
}

#[test]
fn an_index_that_is_dropped_meanwhile_leaves_no_successor() {
    let drop_one = |cluster: &mut Cluster| {
        on(cluster, 2, async |it| it.ddl().drop_indexes(SCANS, IndexChoice::Names(vec!["near".into()])).await).unwrap();
    };
    pause_at_every_step(unfinalised, finalize, drop_one, |cluster, outcome, ()| {
        assert!(outcome.is_ok(), "{outcome:?}");
        assert_eq!(index_names(cluster), ["_id_", "bay"]);
        assert_eq!(hinted(cluster, "bay"), [3, 1, 2]);
    });
}
