//! What a restored backup's outcomes cost the sessions that it did not know.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{GroupId, SessionId, TransactionId};

use crate::client::*;
use crate::cluster::Cluster;

#[test]
fn a_restored_cluster_refuses_replays_and_needs_no_catalog_for_other_writes() {
    let binary = |bytes: &[u8]| bson::Binary { subtype: bson::spec::BinarySubtype::Generic, bytes: bytes.to_vec() };
    let session = id(1).session;
    let prefix: String = session.with_tag(0).0.map(|byte| format!("{byte:02x}")).concat();
    let block = rawdoc! { "session": binary(&session.0), "first": 0_i64, "bits": binary(&[0b100]) };
    let outcomes = [
        rawdoc! { "_id": "o.1", "stems": binary(&[0; 32]), "removed": [] },
        rawdoc! { "_id": format!("s.{prefix}.1"), "certain": true, "blocks": [block] },
    ];
    let mut cluster = Cluster::with_stock();
    cluster.run(1, async |client| client.begin().await?.restore_outcomes(outcomes.map(bytes).into()).await).unwrap();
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
