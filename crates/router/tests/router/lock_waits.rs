//! Who waits for a busy document, and how such a wait is ended early.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::TransactionId;
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;

fn by_id() -> Find {
    find(rawdoc! { "site": 0, "_id": 0 })
}

fn recount(count: i32) -> WriteOp {
    update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$set": { "count": count } }, false, false)
}

fn read_in(cluster: &mut Cluster, id: TransactionId, find: Find) {
    cluster.run(0, async move |client| client.in_transaction(id).find(find).await).unwrap();
}

/// A transaction reads the document and loses it to another write, so that its group calls it contended.
fn contend(cluster: &mut Cluster) {
    read_in(cluster, id(1), by_id());
    cluster.run(1, async |client| client.write(recount(1)).await).unwrap();
    assert_eq!(cluster.write_in(0, id(1), vec![recount(2)]).unwrap_err().cause.code, Code::WriteConflict);
}

/// In milliseconds.
fn time_of_a_plain_write(cluster: &mut Cluster) -> u128 {
    let began = cluster.instant();
    cluster.run(1, async |client| client.write(recount(3)).await).unwrap();
    (cluster.instant() - began).as_millis()
}

/// Ends its wait as soon as that is `ended`. Also gives the last wait that was seen.
async fn watched<T>(
    client: &Client,
    ended: impl Fn(LockWait) -> bool,
    work: impl Future<Output = T>,
) -> (T, Option<LockWait>) {
    let (mut work, mut seen) = (pin!(work), None);
    let output = poll_fn(|context| {
        let (polled, wait) = client.worker.watch_lock_wait(None, || work.as_mut().poll(context));
        seen = wait.or(seen);
        if polled.is_ready() || !wait.is_some_and(&ended) {
            return polled;
        }
        let conflict = waybill_document::Error::new(Code::WriteConflict, "");
        client.worker.watch_lock_wait(Some(conflict), || work.as_mut().poll(context)).0
    });
    (output.await, seen)
}

#[test]
fn only_a_kind_of_read_that_has_led_to_a_write_locks_a_contended_document() {
    let mut cluster = Cluster::with_stock();
    contend(&mut cluster);
    read_in(&mut cluster, id(2), Find { projection: Some(bytes(rawdoc! { "count": 1 })), ..by_id() });
    assert!(time_of_a_plain_write(&mut cluster) < 10);
    read_in(&mut cluster, id(3), by_id());
    assert!(time_of_a_plain_write(&mut cluster) >= 90);
}

#[test]
fn readers_who_cannot_be_told_from_writers_soon_give_their_locks_up() {
    let mut cluster = Cluster::configured(3, |it| Config { lock_reads_after: 0, ..it }).split_by_site().stocked();
    contend(&mut cluster);
    let read = |session| {
        read_in(&mut cluster, id(session), by_id());
        let took = time_of_a_plain_write(&mut cluster);
        cluster.commit(0, id(session), None).unwrap();
        took
    };
    let times: Vec<_> = (2..30).map(read).collect();
    assert!(times[0] >= 90 && times[27] < 10, "{times:?}");
    read_in(&mut cluster, id(30), by_id());
    time_of_a_plain_write(&mut cluster);
    cluster.run(1, async |client| client.write(recount(4)).await).unwrap();
    assert_eq!(cluster.write_in(0, id(30), vec![recount(5)]).unwrap_err().cause.code, Code::WriteConflict);
}

#[test]
fn a_write_outside_a_transaction_is_seen_to_wait_in_any_of_its_groups() {
    let mut cluster = Cluster::with_stock();
    let token = cluster
        .write_in(0, id(1), vec![update(rawdoc! { "site": 1 }, rawdoc! { "$set": { "count": 10 } }, false, false)])
        .unwrap();
    let batch = cluster.start(1, async |client: Client| {
        watched(&client, |_| false, client.retryable(id(2)).write_all(vec![add(0, 1), add(1, 1)], true)).await
    });
    cluster.pass(100);
    cluster.commit(0, id(1), Some(token)).unwrap();
    assert!(matches!(cluster.finish(batch), (Ok(_), Some(LockWait::Write))));
    assert_eq!(cluster.counts()[..2], [1, 11]);
}

#[test]
fn a_wait_that_is_ended_aborts_a_writer_and_lets_a_reader_go_on() {
    let mut cluster = Cluster::configured(3, |it| Config { lock_reads_after: 0, ..it }).split_by_site().stocked();
    let token = cluster.write_in(0, id(1), vec![recount(10)]).unwrap();
    let began = cluster.instant();
    let write =
        async |client: Client| watched(&client, |_| true, client.in_transaction(id(2)).write(recount(20))).await;
    assert_eq!(cluster.run(1, write).0.unwrap_err().advice, Advice::RerunTransaction);
    let read = async |client: Client| watched(&client, |_| true, client.in_transaction(id(3)).find(by_id())).await;
    let (found, wait) = cluster.run(1, read);
    assert_eq!((numbers(&found.unwrap(), "count"), wait.is_some()), (vec![0], true));
    assert!(cluster.instant() - began < Duration::from_millis(50));
    cluster.commit(0, id(1), Some(token)).unwrap();
    assert!(cluster.commit(1, id(2), None).is_err());
    cluster.commit(1, id(3), None).unwrap();
    assert_eq!(cluster.counts()[0], 10);
}
