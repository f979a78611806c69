//! The time that a snapshot takes, and what a name means at that time.

use bson::rawdoc;
use waybill_protocol::Timestamp;
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;

/// How many documents there are, and when.
async fn count_at(client: &Client, namespace: &str, at: Option<Timestamp>) -> Result<(u64, Timestamp)> {
    let mut operation = client.in_mode(id(1).session, Mode::Snapshot { at }).begin().await?;
    let count = operation.count(namespace, query(rawdoc! {}), 0, None).await?;
    Ok((count, operation.read_time()))
}

/// Whatever the first read overlapped, a second at its time must agree with it, or be refused.
fn check_repeats_after_each_step(set_up: impl Fn() -> Cluster, namespace: &'static str, change: impl Fn(&mut Cluster)) {
    for steps in 0.. {
        let mut cluster = set_up();
        let first = cluster.start(0, async move |client| count_at(&client, namespace, None).await);
        cluster.pass(steps);
        let was_done = first.is_done();
        cluster.paused = Some(0);
        change(&mut cluster);
        cluster.pass(5);
        cluster.paused = None;
        let (count, time) = cluster.finish(first).unwrap();
        let again = cluster.run(0, async move |client| count_at(&client, namespace, Some(time)).await);
        assert!(again.as_ref().is_ok_and(|again| again.0 == count) || again.is_err(), "{count}, and then {again:?}");
        if was_done {
            return;
        }
    }
}

#[test]
fn a_snapshot_that_finds_no_collection_is_from_before_its_first_write() {
    let fill = |cluster: &mut Cluster| drop(cluster.run(1, async |it| it.write(insert(rawdoc! {})).await).unwrap());
    check_repeats_after_each_step(|| Cluster::new(1), STOCK, fill);
}
