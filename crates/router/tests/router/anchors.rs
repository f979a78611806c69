//! Commits that make no claim of their own, and the rivals that must still stop them.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{CommitRequest, GroupId, Request, TransactionId};
use waybill_router::{Advice, Config, Result, Status};

use crate::claims::{NEVER, TOO_LATE, failure, lose_claims, remove_group, statement};
use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};
use crate::epochs::NEXT;
use crate::losses::{accept_loss_of, move_site, status_or_code};
use crate::precommitted::hold_up;

fn start_commit(cluster: &mut Cluster) -> Pending<Result<()>> {
    cluster.start(0, async |client| client.worker.commit_transaction(id(1), None, None).await)
}

async fn move_stock(client: Client, id: TransactionId, reads_first: bool) -> Result<()> {
    if reads_first {
        client.in_transaction(id).find(find(rawdoc! { "site": 0, "_id": 0 })).await?;
    }
    client.in_transaction(id).write(add(0, -1)).await?;
    client.in_transaction(id).write(add(1, 1)).await?;
    client.worker.commit_transaction(id, None, None).await
}

#[test]
fn a_commit_waits_only_for_its_votes_and_their_precommit() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, -1), add(1, 1)]).unwrap();
    hold_up(&mut cluster, |_, it| {
        !matches!(it, Request::Commit(CommitRequest::Prepare(_) | CommitRequest::Precommit(_)))
    });
    cluster.commit(0, id(1), None).unwrap();
    cluster.heal();
    assert_eq!(cluster.counts(), [-1, 1, 0]);
}

#[test]
fn a_commit_whose_claim_replicas_are_down_does_not_wait_or_else_gives_up_its_locks() {
    for is_anchored in [true, false] {
        let mut cluster = Cluster::with_stock();
        let set = || update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$set": { "count": 7 } }, false, false);
        if !is_anchored {
            statement(&mut cluster, 0, id(1), true).unwrap();
            lose_claims(&mut cluster, Lose::Request);
        }
        cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
        [G1, G2].into_iter().for_each(|group| cluster.lose_primary(group));
        cluster.heal();
        let commit = start_commit(&mut cluster);
        let write = cluster.start(1, async move |client| client.write(set()).await);
        cluster.pass(60);
        assert!(write.is_done() && commit.is_done() == is_anchored);
        cluster.elect(G1);
        let outcome = cluster.finish(commit).map_err(|it| (it.cause.code, it.advice));
        assert_eq!(outcome, if is_anchored { Ok(()) } else { Err(NEVER) });
    }
}

#[test]
fn a_rival_tells_the_truth_at_whichever_step_it_arrives() {
    for (steps, reads_first) in (1..14).flat_map(|steps| [(steps, false), (steps, true)]) {
        for deaf in [None, Some(G0), Some(G1)] {
            let mut cluster = Cluster::with_stock();
            hold_up(&mut cluster, move |to, it| {
                Some(to) == deaf && matches!(it, Request::Commit(CommitRequest::Prepare(_)))
            });
            let moving = cluster.start(0, async move |it| move_stock(it, id(1), reads_first).await);
            cluster.pass(steps);
            cluster.paused = Some(0);
            let told = failure(statement(&mut cluster, 1, id(1), false));
            cluster.paused = None;
            cluster.heal();
            let expected =
                if cluster.finish(moving).is_ok() { (TOO_LATE, vec![-1, 1, 0]) } else { (NEVER, vec![0; 3]) };
            assert_eq!((told, cluster.counts()), expected, "{steps}, {reads_first}, {deaf:?}");
        }
    }
}

#[test]
pub(crate) fn a_rival_stops_a_commit_after_the_next_number_has_begun() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    statement(&mut cluster, 1, TransactionId { number: 2, ..id(1) }, true).unwrap();
    assert_eq!(failure(statement(&mut cluster, 2, id(1), false)), (Code::TransactionTooOld, Advice::None));
    assert_eq!(failure(cluster.commit(0, id(1), None)), NEVER);
}

/// Router 0's route is stale, so it names G1 for a write that goes on to G2.
fn with_anchor_that_does_not_vote() -> Cluster {
    let mut cluster = Cluster::with_stock();
    move_site(&mut cluster, 1, "g2");
    cluster.write_in(0, id(1), vec![add(1, 1)]).unwrap();
    cluster
}

#[test]
pub(crate) fn a_rival_stops_a_commit_whose_anchor_does_not_vote() {
    let mut cluster = with_anchor_that_does_not_vote();
    assert_eq!(failure(statement(&mut cluster, 2, id(1), false)), NEVER);
    assert_eq!(failure(cluster.commit(0, id(1), None)), NEVER);
}

#[test]
fn a_commit_does_not_wait_for_such_an_anchor_that_is_electing() {
    let mut cluster = with_anchor_that_does_not_vote();
    cluster.lose_primary(G1);
    let commit = start_commit(&mut cluster);
    cluster.pass(30);
    assert!(commit.is_done() && cluster.finish(commit).is_ok());
}

#[test]
fn a_removed_anchor_still_answers_for_its_commit() {
    let mut cluster = Cluster::with_balancer(3, Some(Duration::from_secs(1))).split_by_site().stocked();
    cluster.write_in(0, id(1), vec![add(1, 1)]).unwrap();
    cluster.commit(0, id(1), None).unwrap();
    remove_group(&mut cluster, 1);
    assert_eq!(failure(statement(&mut cluster, 2, id(1), false)), TOO_LATE);
    cluster.write_in(2, id(2), vec![add(1, 1)]).unwrap();
    cluster.commit(2, id(2), None).unwrap();
    assert_eq!(cluster.counts(), [0, 2, 0]);
}

#[test]
fn an_anchors_refusal_outlives_it_and_the_router_that_had_prepared_elsewhere() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(2, 1)]).unwrap();
    cluster.write_in(0, id(1), vec![add(0, 1), add(1, 1)]).unwrap();
    hold_up(&mut cluster, |to, it| to == G2 && matches!(it, Request::Commit(CommitRequest::Prepare(_))));
    start_commit(&mut cluster);
    cluster.pass(5);
    cluster.kill_router(0);
    assert_eq!(failure(statement(&mut cluster, 2, id(1), false)), NEVER);
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    assert_eq!(cluster.counts(), [0, 0]);
    assert_eq!(cluster.status(1, id(1)), Status::Aborted);
}

#[test]
fn a_transaction_that_only_locked_does_not_commit_once_its_write_has_strayed() {
    let mut cluster =
        Cluster::configured(3, |config| Config { lock_reads_after: 0, ..config }).split_by_site().stocked();
    cluster.run(0, async |it| it.in_transaction(id(1)).find(find(rawdoc! { "site": 0, "_id": 0 })).await).unwrap();
    assert_eq!(failure(cluster.run(1, async |it| it.in_mode(id(1).session, NEXT).write(add(0, 1)).await)), NEVER);
    cluster.elect(G0);
    assert_eq!(failure(cluster.commit(0, id(1), None)), NEVER);
}

#[test]
pub(crate) fn a_commit_that_only_its_lost_anchor_knew_of_is_not_called_aborted() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(2, 1)]).unwrap();
    cluster.commit(0, id(1), None).unwrap();
    cluster.write_in(0, id(2), vec![add(0, 1)]).unwrap();
    cluster.kill_router(0);
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    assert_eq!(failure(statement(&mut cluster, 2, id(1), false)), TOO_LATE);
    assert_eq!(status_or_code(&mut cluster, 2, id(1)), Err(Code::OutcomeUnknown));
    assert_eq!(status_or_code(&mut cluster, 2, id(2)), Ok(Status::Aborted));
}

#[test]
fn a_write_and_a_moves_commit_take_as_many_requests_with_300_groups_as_with_5() {
    for groups in [5, 60, 300] {
        let mut cluster = Cluster::new(groups).split_by_site().stocked();
        let numbered = |number| TransactionId { number, ..id(1) };
        let count = |cluster: &mut Cluster| {
            // A decision may wait for other traffic.
            cluster.pass(25);
            cluster.requests.drain(..).filter(|(_, it)| matches!(it, Request::Commit(_) | Request::Write(_))).count()
        };
        count(&mut cluster);
        let writes = [1, 2, 3, 4].map(|number| {
            cluster.run(0, async move |it| it.retryable(numbered(number)).write(add(2, 1)).await).unwrap();
            count(&mut cluster)
        });
        let moves = [(5, false), (6, true)].map(|(number, reads_first)| {
            cluster.run(0, async move |it| move_stock(it, numbered(number), reads_first).await).unwrap();
            count(&mut cluster)
        });
        // Each of a move's two groups gets a write, a prepare, a pre-commit and a decision. Each claim takes five requests.
        assert_eq!((writes, moves), ([6; 4], [13, 18]), "with {groups} groups");
    }
}

#[test]
fn an_anchor_that_changed_nothing_still_answers_for_the_commit() {
    for only_locks in [false, true] {
        let mut cluster =
            Cluster::configured(3, |config| Config { lock_reads_after: 0, ..config }).split_by_site().stocked();
        if only_locks {
            let locking = find(rawdoc! { "site": 0, "_id": 0 });
            cluster.run(0, async |it| it.in_transaction(id(1)).find(locking).await).unwrap();
        } else {
            let miss = update(rawdoc! { "site": 0, "_id": 9 }, rawdoc! { "$inc": { "count": 1 } }, false, false);
            cluster.write_in(0, id(1), vec![miss]).unwrap();
        }
        cluster.write_in(0, id(1), vec![add(1, 1)]).unwrap();
        cluster.commit(0, id(1), None).unwrap();
        cluster.pass(3000);
        cluster.elect(G0);
        assert_eq!(failure(cluster.write_in(1, id(1), vec![add(2, 1)])), TOO_LATE);
        assert_eq!(cluster.counts(), [0, 1, 0]);
    }
}

#[test]
fn a_session_that_keeps_straying_takes_no_more_of_the_catalog() {
    let mut cluster = Cluster::with_stock();
    let mut stray = |numbers: std::ops::Range<u64>| {
        for number in numbers {
            assert_eq!(failure(statement(&mut cluster, 1, TransactionId { number, ..id(1) }, false)), NEVER);
            cluster.pass(300);
        }
        cluster.documents(GroupId::CATALOG)
    };
    assert_eq!(stray(1..3), stray(3..23));
}

#[test]
fn a_lost_anchors_commit_is_not_run_again_after_another_loss_or_a_move_of_its_claim_replicas() {
    let befores: [fn(&mut Cluster); 2] = [
        |cluster| (3..6).for_each(|group| cluster.add_group(group)),
        |cluster| {
            cluster.form_again(G1);
            accept_loss_of(cluster, G1);
        },
    ];
    for before in befores {
        let mut cluster = Cluster::with_stock();
        for session in 1..=20 {
            cluster.write_in(0, id(session), vec![add(2, 1)]).unwrap();
            cluster.commit(0, id(session), None).unwrap();
        }
        before(&mut cluster);
        cluster.form_again(G2);
        accept_loss_of(&mut cluster, G2);
        for session in 1..=20 {
            assert_eq!(failure(cluster.write_in(2, id(session), vec![add(0, 1)])), TOO_LATE);
            assert_eq!(status_or_code(&mut cluster, 2, id(session)), Err(Code::OutcomeUnknown));
        }
    }
}

#[test]
fn a_router_that_slept_through_a_loss_commits_nothing_that_a_rival_has_refused() {
    for (site, is_refused_first) in (0..3).flat_map(|site| [(site, false), (site, true)]) {
        let mut cluster = Cluster::with_stock();
        cluster.write_in(0, id(1), vec![add(site, 1)]).unwrap();
        cluster.paused = Some(0);
        is_refused_first.then(|| assert_eq!(failure(statement(&mut cluster, 2, id(1), false)), NEVER));
        cluster.form_again(G2);
        accept_loss_of(&mut cluster, G2);
        statement(&mut cluster, 1, id(1), false).unwrap_err();
        cluster.paused = None;
        assert!(cluster.commit(0, id(1), None).is_err() && cluster.counts() == [0, 0]);
    }
}
