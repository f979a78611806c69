//! With no fault, each request ends, however steadily others work on its documents. Times here are simulated.

use bson::rawdoc;
use waybill_protocol::TransactionId;

use crate::client::*;
use crate::cluster::Cluster;

fn attempt(number: u64) -> TransactionId {
    TransactionId { number, ..id(1) }
}

#[test]
fn a_transaction_whose_reads_could_not_be_pinned_does_not_share_when_it_is_run_again() {
    let mut cluster = Cluster::with_stock();
    // Increments meet on site 0 until even the first one shares it.
    for session in 10..15 {
        cluster.write_in(0, id(session), vec![add(1, 0)]).unwrap();
        cluster.run(0, async |client| client.write(add(0, 1)).await).unwrap();
        cluster.write_in(0, id(session), vec![add(0, -1)]).unwrap();
        cluster.commit(0, id(session), None).unwrap();
    }
    let committed = [1, 2].map(attempt).map(|id| {
        let rate = find(rawdoc! { "site": 2, "_id": 2 });
        cluster.run(0, async move |client| client.in_transaction(id).find(rate).await).unwrap();
        cluster.write_in(0, id, vec![add(0, 1)]).unwrap();
        cluster.run(0, async |client| client.write(add(2, 1)).await).unwrap();
        cluster.commit(0, id, None).is_ok()
    });
    assert_eq!((committed, cluster.counts()), ([false, true], vec![1, 0, 2]));
}
