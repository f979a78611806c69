//! What a restored backup's outcomes cost the sessions that it did not know.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{Document, GroupId, SessionId, TransactionId};

use crate::client::*;
use crate::cluster::Cluster;

/// Of a backup in which the session of `id(1)` had committed its number 2.
fn outcomes() -> Vec<Document> {
    let binary = |bytes: &[u8]| bson::Binary { subtype: bson::spec::BinarySubtype::Generic, bytes: bytes.to_vec() };
    let session = id(1).session;
    let prefix: String = session.with_tag(0).0.map(|byte| format!("{byte:02x}")).concat();
    let block = rawdoc! { "session": binary(&session.0), "first": 0_i64, "bits": binary(&[0b100]) };
    [
        rawdoc! { "_id": "o.1", "stems": binary(&[0; 32]), "removed": [] },
        rawdoc! { "_id": format!("s.{prefix}.1"), "certain": true, "blocks": [block] },
    ]
    .map(bytes)
    .into()
}

#[test]
fn a_restored_cluster_refuses_replays_and_needs_no_catalog_for_other_writes() {
    let session = id(1).session;
    let mut cluster = Cluster::with_stock();
    cluster.run(1, async |client| client.begin().await?.restore_outcomes(outcomes()).await).unwrap();
    cluster.pass(2000);
    let write = |cluster: &mut Cluster, id| cluster.run(0, async move |it| it.retryable(id).write(add(1, 1)).await);
    let replay = write(&mut cluster, TransactionId { session, number: 2 });
    assert_eq!(replay.unwrap_err().cause.code, Code::TransactionTooOld);

    cluster.lose_primary(GroupId::CATALOG);
    write(&mut cluster, TransactionId { session, number: 3 }).unwrap();
    write(&mut cluster, TransactionId { session: SessionId([7; 16]), number: 1 }).unwrap();
    cluster.elect(GroupId::CATALOG);
    assert_eq!(cluster.counts(), [0, 2, 0]);
}

/// Router 0 has the replaced collection's route, and router 2 has none. Neither has had time to read the count.
#[test]
fn a_groups_copy_of_a_restored_route_lets_no_replay_through_wherever_the_catalog_is_lost() {
    const PART: &str = "staging.part";
    let replayed = TransactionId { session: id(1).session, number: 2 };
    for (router, is_transaction) in [(0, false), (0, true), (2, false), (2, true)] {
        for steps in 0.. {
            let mut cluster = Cluster::with_stock();
            cluster
                .run(1, async |client| {
                    let document = insert(rawdoc! { "site": 1, "_id": 1, "count": 50 });
                    client.begin().await?.write(PART, vec![document], true).await?;
                    client.begin().await?.restore_outcomes(outcomes()).await
                })
                .unwrap();
            let rename = cluster.start(1, async |it| it.begin().await?.rename_collection(PART, STOCK, true).await);
            cluster.pass(steps);
            let is_last = rename.is_done();
            cluster.lose_primary(GroupId::CATALOG);
            let replay = cluster.start(router, async move |client| {
                if !is_transaction {
                    return client.retryable(replayed).write(add(1, 1)).await.map(drop);
                }
                client.in_transaction(replayed).write(add(1, 1)).await?;
                client.worker.commit_transaction(replayed, None, None).await.map(drop)
            });
            cluster.pass(500);
            cluster.elect(GroupId::CATALOG);
            let outcome = cluster.finish(replay);
            cluster.finish(rename).unwrap();
            assert_eq!(cluster.counts(), [50], "through router {router}, after {steps} steps");
            if is_last {
                assert_eq!(outcome.unwrap_err().cause.code, Code::TransactionTooOld);
                break;
            }
        }
    }
}
