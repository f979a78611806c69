//! Snapshots and claims that a group had answered before it was lost. `precommitted` also runs these without their rules.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{CommitRequest, EPOCH_LEAD, GroupId, Request, Timestamp};
use waybill_router::{Advice, Batching, Mode, Status};

use crate::client::*;
use crate::cluster::Cluster;
use crate::losses::accept_loss_of;
use crate::precommitted::hold_up;

const MINUTE: Duration = Duration::from_secs(60);
pub(crate) const FAR: Duration = EPOCH_LEAD.saturating_mul(5);
pub(crate) const NEXT: Mode = Mode::Transaction { number: 1, start: false, at: None };

/// Only router 2 runs, and it has heard that G2's clock has leapt.
pub(crate) fn with_clock_ahead(lead: Duration) -> Cluster {
    let mut cluster = Cluster::with_stock();
    cluster.run(2, async |it| it.write(add(2, 0)).await).unwrap();
    cluster.awake = Some(2);
    cluster.set_clock_ahead(G2, lead);
    cluster.run(2, async |it| it.write(insert(rawdoc! { "_id": 3, "site": 3, "count": 0 })).await).unwrap();
    cluster
}

/// While router 2 is paused, G2 is lost, and then one transaction makes the count 1 at sites 0 and 2.
pub(crate) fn commit_with_successor(cluster: &mut Cluster) {
    (cluster.awake, cluster.paused) = (None, Some(2));
    cluster.form_again(G2);
    accept_loss_of(cluster, G2);
    cluster.write_in(1, id(1), vec![add(0, 1), insert(rawdoc! { "_id": 2, "site": 2, "count": 1 })]).unwrap();
    cluster.commit(1, id(1), None).unwrap();
    cluster.pass(50);
}

/// With the time that was read at.
pub(crate) fn read(cluster: &mut Cluster, router: usize, mode: Mode, site: i32) -> Result<(Vec<i32>, Timestamp), Code> {
    let read = async move |client: Client| {
        let mut operation = client.in_mode(id(2).session, mode).begin().await?;
        let batch = operation.find(STOCK, find(rawdoc! { "site": site }), Batching::default()).await?;
        let time = operation.read_time();
        operation.succeed();
        Ok::<_, waybill_router::Error>((numbers(&batch.documents, "count"), time))
    };
    cluster.run(router, read).map_err(|error| error.cause.code)
}

/// The router that served the first read has gone, and some clock has passed its time by the second.
fn check_snapshot_session(lead: Duration) {
    for is_named_at_first in [false, true] {
        let mut cluster = with_clock_ahead(lead);
        let at = is_named_at_first.then(|| cluster.worker(2).cluster_time());
        let (counts, time) = read(&mut cluster, 2, Mode::Snapshot { at }, 2).unwrap();
        assert_eq!(counts, [0]);
        commit_with_successor(&mut cluster);
        cluster.restart_router(2);
        cluster.paused = None;
        cluster.set_clock_ahead(G1, 2 * FAR);
        cluster.run(1, async |it| it.write(add(1, 1)).await).unwrap();
        let named = Mode::Snapshot { at: Some(time) };
        assert_eq!(read(&mut cluster, 1, named, 0), Ok((vec![0], time)));
        assert_eq!(read(&mut cluster, 1, named, 2), Err(Code::SnapshotUnavailable));
        assert_eq!(cluster.counts(), [1, 1, 1]);
    }
}

#[test]
pub(crate) fn a_named_time_sees_no_half_of_a_successors_transaction() {
    check_snapshot_session(MINUTE);
}

#[test]
pub(crate) fn nor_does_one_that_is_far_above_the_catalogs_clock() {
    check_snapshot_session(FAR);
}

/// It goes on if its snapshot is beneath the new epoch.
#[test]
pub(crate) fn nor_does_a_transaction_that_a_lost_group_has_answered() {
    for (lead, writes) in [(MINUTE, false), (FAR, false), (FAR, true)] {
        let mut cluster = with_clock_ahead(lead);
        let first = Mode::Transaction { number: 1, start: true, at: None };
        assert_eq!(read(&mut cluster, 2, first, 2).unwrap().0, [0]);
        commit_with_successor(&mut cluster);
        cluster.paused = None;
        let counts = if writes {
            let if_one = update(rawdoc! { "site": 0, "count": 1 }, rawdoc! { "$set": { "seen": true } }, false, false);
            let applied = cluster.run(2, async |it| it.in_mode(id(2).session, NEXT).write(if_one).await);
            applied.map(|it| vec![it.matched as i32]).map_err(|error| error.cause.code)
        } else {
            read(&mut cluster, 2, NEXT, 0).map(|(counts, _)| counts)
        };
        assert_eq!(counts, if lead == MINUTE { Ok(vec![0]) } else { Err(Code::SnapshotUnavailable) });
    }
}

/// Only G2 answers before the loss.
#[test]
fn a_plain_read_that_a_lost_group_has_answered_starts_again() {
    let mut cluster = with_clock_ahead(FAR);
    hold_up(&mut cluster, |to, it| to != G2 && to != GroupId::CATALOG && matches!(it, Request::Read(_)));
    let reading = cluster.start(2, async |it| it.find(find(rawdoc! { "_id": { "$lt": 3 } })).await);
    cluster.pass(5);
    cluster.heal();
    commit_with_successor(&mut cluster);
    cluster.paused = None;
    assert_eq!(numbers(&cluster.finish(reading).unwrap(), "count"), [1, 0, 1]);
}

#[test]
fn a_snapshot_read_needs_the_catalog_only_for_a_time_far_above_its_clock() {
    for (lead, waits) in [(MINUTE, false), (FAR, true)] {
        let mut cluster = with_clock_ahead(lead);
        cluster.lose_primary(GroupId::CATALOG);
        let start = |cluster: &mut Cluster, mode| {
            cluster.start(2, async move |it| it.in_mode(id(2).session, mode).find(find(rawdoc! {})).await)
        };
        let (plain, snapshot) = (start(&mut cluster, Mode::Plain), start(&mut cluster, Mode::Snapshot { at: None }));
        cluster.pass(2000);
        assert_eq!((plain.is_done(), snapshot.is_done()), (true, !waits));
        cluster.elect(GroupId::CATALOG);
        cluster.set_disk_full(GroupId::CATALOG, true);
        assert_eq!(cluster.finish(snapshot).unwrap().len(), 4);
    }
}

fn keep_claims_from(cluster: &mut Cluster, deaf: GroupId) {
    hold_up(cluster, move |to, it| to == deaf && matches!(it, Request::Commit(CommitRequest::Claim(_))));
}

/// Of the groups that have heard the latest claims only G0 is left, and it hears no more.
fn lose_claim_replicas(cluster: &mut Cluster) {
    [G1, G2].into_iter().for_each(|group| cluster.form_again(group));
    [G1, G2].into_iter().for_each(|group| accept_loss_of(cluster, group));
    keep_claims_from(cluster, G0);
}

/// The rival's statement was lost, so this would be half of a transaction. It had written nothing that a write-off could abort.
#[test]
pub(crate) fn a_transaction_that_lost_claim_replicas_have_refused_to_a_rival_does_not_commit() {
    let mut cluster = Cluster::with_stock();
    read(&mut cluster, 0, Mode::Transaction { number: 1, start: true, at: None }, 0).unwrap();
    keep_claims_from(&mut cluster, GroupId::CATALOG);
    let write = async |it: Client| it.in_mode(id(2).session, NEXT).write(add(0, 1)).await;
    assert_eq!(cluster.run(2, write).unwrap_err().advice, Advice::RerunTransaction);
    lose_claim_replicas(&mut cluster);
    cluster.run(0, write).unwrap();
    assert_eq!(cluster.commit(0, id(2), None).unwrap_err().advice, Advice::RerunTransaction);
    assert_eq!(cluster.counts(), [0]);
}

#[test]
pub(crate) fn an_id_that_lost_claim_replicas_have_let_commit_is_not_run_again_or_called_aborted() {
    for start in [false, true] {
        let mut cluster = Cluster::with_stock();
        keep_claims_from(&mut cluster, GroupId::CATALOG);
        cluster.write_in(0, id(2), vec![add(0, 1)]).unwrap();
        cluster.commit(0, id(2), None).unwrap();
        lose_claim_replicas(&mut cluster);
        let stray = read(&mut cluster, 2, Mode::Transaction { number: 1, start, at: None }, 0);
        assert_eq!(stray, Err(Code::ConflictingOperationInProgress));
        assert_eq!(cluster.status(2, id(2)), Status::Committed);
    }
}
