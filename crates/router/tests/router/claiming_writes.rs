//! Retryable writes that carry their own claims to a cluster's only group.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{CommitRequest, Request, TransactionId};
use waybill_router::WriteOp;

use crate::claims::{TOO_LATE, failure, statement};
use crate::client::*;
use crate::cluster::Cluster;
use crate::losses::accept_loss_of;

const SESSIONS: u32 = 20;

fn with_one_group() -> Cluster {
    let mut cluster = Cluster::new(1);
    for router in 0..3 {
        let document = insert(rawdoc! { "_id": router, "site": router, "count": 0 });
        cluster.run(router as usize, async |it| it.write(document).await).unwrap();
    }
    cluster
}

fn numbered(session: u32, number: u64) -> TransactionId {
    TransactionId { number, ..id(session) }
}

fn send(cluster: &mut Cluster, router: usize, id: TransactionId, write: WriteOp) -> Result<(), Code> {
    let sent = cluster.run(router, async move |it| it.retryable(id).write(write).await);
    sent.map(drop).map_err(|it| it.cause.code)
}

fn count_claims(cluster: &Cluster) -> usize {
    cluster.requests.iter().filter(|(_, it)| matches!(it, Request::Commit(CommitRequest::Claim(_)))).count()
}

#[test]
fn a_write_takes_one_request_and_its_number_is_spent_across_an_election() {
    let mut cluster = with_one_group();
    cluster.requests.clear();
    for (router, number) in [(0, 1), (0, 2), (1, 2), (0, 3)] {
        send(&mut cluster, router, numbered(1, number), add(0, 1)).unwrap();
    }
    let writes = cluster.requests.iter().filter(|(_, it)| matches!(it, Request::Write(_))).count();
    assert_eq!((count_claims(&cluster), writes, cluster.counts()), (0, 4, vec![3, 0, 0]));
    cluster.elect(G0);
    // This statement touches no data, so only the claim replicas can refuse it.
    assert_eq!(failure(statement(&mut cluster, 2, numbered(1, 3), true)), TOO_LATE);
}

#[test]
fn no_kind_of_write_takes_the_number_of_a_transaction_that_only_the_claim_replicas_know() {
    let many = update(rawdoc! {}, rawdoc! { "$inc": { "count": 1 } }, false, true);
    let malformed = update(rawdoc! {}, rawdoc! { "$nonsense": 1 }, false, false);
    let mut cluster = with_one_group();
    for (session, write) in (1..).zip([add(0, 1), insert(rawdoc! { "count": 9 }), many, malformed]) {
        statement(&mut cluster, 1, id(session), true).unwrap();
        assert_eq!(send(&mut cluster, 0, id(session), write), Err(Code::TransactionTooOld), "{session}");
    }
    let elsewhere = cluster.run(0, async |it| {
        it.retryable(id(1)).begin().await?.write("freight.other", vec![insert(rawdoc! {})], true).await
    });
    assert_eq!(failure(elsewhere).0, Code::TransactionTooOld);
    assert_eq!(cluster.counts(), [0; 3]);
}

#[test]
fn every_claim_replica_hears_of_the_writes_of_a_router_that_slept_while_groups_were_added() {
    let mut cluster = with_one_group();
    for (session, number) in (0..SESSIONS).flat_map(|session| [(session, 1), (session, 2)]) {
        send(&mut cluster, 2, numbered(session, number), add(0, 1)).unwrap();
    }
    cluster.paused = Some(2);
    (1..3).for_each(|group| cluster.add_group(group));
    let late = |it| cluster.start(2, async move |client| client.retryable(numbered(it, 3)).write(add(0, 1)).await);
    let late = Vec::from_iter((0..SESSIONS / 2).map(late));
    cluster.paused = None;
    late.into_iter().for_each(|it| drop(cluster.finish(it).unwrap()));
    cluster.kill_router(2);
    cluster.form_again(G0);
    for session in 0..SESSIONS {
        let last = numbered(session, if session < SESSIONS / 2 { 3 } else { 2 });
        assert_eq!(failure(statement(&mut cluster, 0, last, true)), TOO_LATE, "{last:?}");
    }
    accept_loss_of(&mut cluster, G0);
    // The earlier writes have receipts in the groups that were added.
    for late in (0..SESSIONS / 2).map(|session| numbered(session, 3)) {
        assert_eq!(send(&mut cluster, 1, late, add(0, 1)), Err(Code::OutcomeUnknown), "{late:?}");
    }
}

#[test]
fn a_write_that_waits_for_a_lock_while_its_claim_replicas_move_runs_once_and_keeps_its_number() {
    for has_election in [false, true] {
        let mut cluster = with_one_group();
        send(&mut cluster, 2, numbered(1, 1), add(0, 1)).unwrap();
        let set = update(rawdoc! { "_id": 0 }, rawdoc! { "$set": { "held": true } }, false, false);
        cluster.write_in(1, id(2), vec![set]).unwrap();
        let waiter = cluster.start(2, async |it| it.retryable(numbered(1, 2)).write(add(0, 1)).await);
        cluster.pass(5);
        (1..5).for_each(|group| cluster.add_group(group));
        assert!(!waiter.is_done());
        if has_election {
            cluster.elect(G0)
        } else {
            cluster.commit(1, id(2), None).unwrap()
        }
        cluster.finish(waiter).unwrap();
        assert_eq!(cluster.counts(), [2, 0, 0]);
        cluster.lose_primary(G0);
        assert_eq!(failure(statement(&mut cluster, 0, numbered(1, 2), true)), TOO_LATE);
    }
}
