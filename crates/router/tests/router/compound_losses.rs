//! Where the loss of a group meets a second loss, a slow acceptance, a new group, a cursor or an earlier format.

use std::time::Duration;

use bson::{RawArrayBuf, rawdoc};
use waybill_document::Code;
use waybill_protocol::{ClusterRequest, CommitRequest, GroupId, Request, Timestamp, TransactionId, request};
use waybill_router::{Advice, Batching, Mode, Status};

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending, SESSION_TIMEOUT};
use crate::epochs::{FAR, NEXT, commit_with_successor, read, with_clock_ahead};
use crate::losses::{accept_loss_of, begin_since_loss, status_or_code};
use crate::precommitted::{hold_up, put_in_format_29};

fn start_accepting_loss_of_g2(cluster: &mut Cluster) -> Pending<waybill_router::Result<()>> {
    cluster.start(1, async |it| it.begin().await?.ddl().add_group_again("g2", vec!["g2".into()]).await)
}

/// Only G0 has pre-committed it when G2 is lost. Router 2 learns that, and G0 is lost before G1 has been told.
#[test]
fn a_commit_is_not_reported_on_a_precommit_record_that_a_second_loss_has_taken() {
    for asks_status in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster.write_in(0, id(1), (0..3).map(|site| add(site, 1)).collect()).unwrap();
        hold_up(&mut cluster, |to, it| to != G0 && matches!(it, Request::Commit(CommitRequest::Precommit(_))));
        cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
        cluster.pass(50);
        cluster.kill_router(0);
        cluster.form_again(G2);
        accept_loss_of(&mut cluster, G2);
        let is_committed = cluster.start(2, async move |it| match asks_status {
            true => it.worker.transaction_status(id(1), None).await == Ok(Status::Committed),
            false => it.worker.commit_transaction(id(1), None, None).await.is_ok(),
        });
        cluster.pass(50);
        cluster.paused = Some(2);
        cluster.form_again(G0);
        accept_loss_of(&mut cluster, G0);
        cluster.heal();
        cluster.pass_until(Cluster::is_quiet);
        cluster.paused = None;
        assert_eq!((cluster.finish(is_committed), cluster.counts()), (false, vec![0]));
    }
}

/// It adds to site 2's counter, and G0 only pins what it read. It is open through router 0.
fn with_transaction_that_only_g2_writes() -> (Cluster, waybill_router::RecoveryToken) {
    let mut cluster = Cluster::with_stock();
    // Increments meet until even the first one shares.
    for session in 10..15 {
        cluster.write_in(0, id(session), vec![add(1, 0)]).unwrap();
        cluster.run(0, async |it| it.write(add(2, 1)).await).unwrap();
        cluster.write_in(0, id(session), vec![add(2, -1)]).unwrap();
        cluster.commit(0, id(session), None).unwrap();
    }
    cluster.pass_until(Cluster::is_quiet);
    cluster.run(0, async |it| it.in_transaction(id(1)).find(find(rawdoc! { "site": 0, "_id": 0 })).await).unwrap();
    let token = cluster.write_in(0, id(1), vec![add(2, 1)]).unwrap();
    (cluster, token)
}

/// The acceptance is held up at each step, so G0 may abstain before any router has heard of a successor.
#[test]
fn a_commit_that_the_groups_left_had_only_pinned_for_is_never_called_aborted() {
    for (steps, asks_status) in (0..60).step_by(2).flat_map(|steps| [(steps, false), (steps, true)]) {
        let (mut cluster, token) = with_transaction_that_only_g2_writes();
        hold_up(&mut cluster, |to, it| to == G0 && matches!(it, Request::Commit(CommitRequest::Decide(_))));
        cluster.commit(0, id(1), Some(token.clone())).unwrap();
        cluster.pass(5);
        assert_eq!(cluster.statuses().map(|status| status.prepared).sum::<usize>(), 1);
        cluster.kill_router(0);
        cluster.form_again(G2);
        cluster.paused = Some(2);
        let accepting = start_accepting_loss_of_g2(&mut cluster);
        cluster.pass(steps);
        cluster.paused = Some(1);
        let is_aborted = cluster.start(2, async move |it| match asks_status {
            true => it.worker.transaction_status(id(1), Some(token)).await == Ok(Status::Aborted),
            false => {
                let outcome = it.worker.commit_transaction(id(1), Some(token), None).await;
                outcome.is_err_and(|error| error.advice == Advice::RerunTransaction)
            }
        });
        cluster.pass(100);
        cluster.paused = None;
        cluster.heal();
        cluster.finish(accepting).unwrap();
        assert!(!cluster.finish(is_aborted), "after {steps} steps");
        assert_eq!(status_or_code(&mut cluster, 2, id(1)), Err(Code::OutcomeUnknown));
    }
}

/// As above, but the one who asks is the router that prepared it, and that another has overtaken.
#[test]
fn nor_is_it_by_a_router_that_had_it_in_doubt() {
    let (mut cluster, _) = with_transaction_that_only_g2_writes();
    cluster.lose(|to, it| {
        if to == G0 && matches!(it, Request::Commit(CommitRequest::Prepare(_))) { Lose::Reply } else { Lose::Nothing }
    });
    let committing = cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
    cluster.pass(20);
    cluster.paused = Some(0);
    hold_up(&mut cluster, |to, it| to == G0 && matches!(it, Request::Commit(CommitRequest::Decide(_))));
    assert_eq!(cluster.status(2, id(1)), Status::Committed);
    assert_eq!(cluster.counts(), [0, 0, 1]);
    cluster.form_again(G2);
    let accepting = start_accepting_loss_of_g2(&mut cluster);
    cluster
        .pass_until(|it| it.requests.iter().any(|(_, it)| matches!(it, Request::Cluster(ClusterRequest::WriteOff(_)))));
    cluster.paused = Some(1);
    cluster.heal();
    cluster.pass(3000);
    cluster.paused = None;
    cluster.finish(accepting).unwrap();
    assert_ne!(cluster.finish(committing).map_err(|it| it.advice), Err(Advice::RerunTransaction));
}

/// Two groups are lost, at any step of a commit and of its repeat, whose routers are paused meanwhile.
#[test]
fn two_losses_leave_one_fate_wherever_they_fall() {
    let steps = (2..9).flat_map(|first| (0..8).map(move |second| (first, second)));
    for ((first, second), deaf) in steps.flat_map(|steps| [None, Some(G0), Some(G1)].map(|deaf| (steps, deaf))) {
        let mut cluster = Cluster::with_stock();
        let token = cluster.write_in(0, id(1), (0..3).map(|site| add(site, 1)).collect()).unwrap();
        hold_up(&mut cluster, move |to, it| {
            Some(to) == deaf
                && matches!(
                    it,
                    Request::Commit(CommitRequest::Precommit(_)) | Request::Commit(CommitRequest::Decide(_))
                )
        });
        let committing = cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
        cluster.pass(first);
        cluster.awake = Some(1);
        cluster.form_again(G2);
        accept_loss_of(&mut cluster, G2);
        cluster.awake = Some(2);
        let repeat = cluster.start(2, async |it| it.worker.commit_transaction(id(1), Some(token), None).await);
        cluster.pass(second);
        cluster.awake = Some(1);
        cluster.form_again(G0);
        accept_loss_of(&mut cluster, G0);
        cluster.heal();
        cluster.pass(2000);
        cluster.awake = None;
        let told = [committing, repeat].map(|it| cluster.finish(it).map_err(|error| (error.advice, error.cause.code)));
        let (counts, status) = (cluster.counts(), status_or_code(&mut cluster, 1, id(1)));
        let case = format!("{first}, {second}, {deaf:?}: {told:?}, {counts:?}, {status:?}");
        assert_eq!(counts == [1], status == Ok(Status::Committed), "{case}");
        assert!(!told.contains(&Ok(())) || counts == [1], "{case}");
        assert!(!told.contains(&Err((Advice::RerunTransaction, Code::NoSuchTransaction))) || counts == [0], "{case}");
    }
}

/// Format 29 stored no commit time, and the lost group had the latest vote.
#[test]
fn a_read_between_a_true_commit_time_and_a_guessed_one_fails() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), (0..3).map(|site| add(site, 1)).collect()).unwrap();
    let before = cluster.run(1, async |it| it.begin().await?.admin().hold_snapshot().await).unwrap();
    cluster.set_clock_ahead(G2, Duration::from_millis(300));
    hold_up(
        &mut cluster,
        |_, it| matches!(it, Request::Commit(CommitRequest::Precommit(request::Precommit { lost, .. })) if lost.is_empty()),
    );
    cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
    cluster.pass(50);
    let acknowledged = cluster.worker(0).cluster_time();
    cluster.restart_router(0);
    [G0, G1].into_iter().for_each(|group| put_in_format_29(&mut cluster, group, false, false));
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    cluster.heal();
    assert_eq!(cluster.counts(), [1, 1]);
    let answers = [before, acknowledged, cluster.worker(2).cluster_time()].map(|at| {
        [0, 1].map(|site| read(&mut cluster, 2, Mode::Snapshot { at: Some(at) }, site).map(|(counts, _)| counts[0]))
    });
    assert_eq!(answers, [[Ok(0); 2], [Err(Code::SnapshotUnavailable); 2], [Ok(1); 2]]);
}

/// A write has taken its number in G2, whose refusal is reported while G0 can be neither polled nor told.
#[test]
fn a_commit_that_was_refused_for_a_write_stays_refused_whichever_group_is_lost() {
    for lost in [G1, G2] {
        let mut cluster = Cluster::with_stock();
        let token = cluster.write_in(0, id(1), (0..3).map(|site| add(site, 1)).collect()).unwrap();
        hold_up(&mut cluster, |_, it| matches!(it, Request::Commit(CommitRequest::Claim(_))));
        let write = insert(rawdoc! { "_id": 3, "site": 2, "count": 0 });
        cluster.run(1, async |it| it.retryable(id(1)).write(write).await).unwrap();
        hold_up(&mut cluster, |to, it| {
            to == G0
                && matches!(it, Request::Commit(CommitRequest::Poll(_)) | Request::Commit(CommitRequest::Decide(_)))
        });
        assert_eq!(cluster.commit(0, id(1), None).unwrap_err().advice, Advice::RerunTransaction);
        cluster.form_again(lost);
        accept_loss_of(&mut cluster, lost);
        cluster.heal();
        assert_eq!(cluster.commit(2, id(1), Some(token)).unwrap_err().advice, Advice::RerunTransaction);
        assert!(!cluster.counts().contains(&1));
    }
}

/// The first result is site 2's document, from before the loss. The second is joined from site 0 afterwards.
#[test]
fn a_joins_cursor_sees_no_half_of_a_successors_transaction() {
    for lead in [Duration::ZERO, FAR] {
        let mut cluster = with_clock_ahead(lead);
        let stages = [
            rawdoc! { "$match": { "site": { "$gte": 2 } } },
            rawdoc! { "$unionWith": { "coll": "stock", "pipeline": [{ "$match": { "site": 0 } }] } },
        ];
        let (stages, one) = (stages.map(bytes), Batching { size: Some(1), ..Batching::default() });
        let first =
            cluster.run(2, async move |it| it.begin().await?.aggregate(STOCK, &stages, None, one).await).unwrap();
        assert_eq!(numbers(&first.documents, "count"), [0]);
        commit_with_successor(&mut cluster);
        cluster.paused = None;
        let cursor = first.cursor.unwrap();
        let rest = cluster.run(2, async move |it| it.begin().await?.get_more(STOCK, cursor, None).await);
        let rest = rest.map(|it| numbers(&it.documents, "count")).map_err(|it| it.cause.code);
        assert_eq!(rest, if lead == FAR { Err(Code::SnapshotUnavailable) } else { Ok(vec![0, 0]) });
    }
}

/// The acceptance has listed the groups when G3 is added.
#[test]
fn a_group_that_is_added_during_an_acceptance_joins_its_epoch() {
    let mut cluster = Cluster::with_stock();
    cluster.start_group(GroupId(3));
    cluster.form_again(G2);
    hold_up(&mut cluster, |_, it| matches!(it, Request::Cluster(ClusterRequest::ChooseEpoch(_))));
    let accepting = start_accepting_loss_of_g2(&mut cluster);
    cluster.pass(100);
    let adding = cluster.start(0, async |it| it.begin().await?.ddl().add_group("g3", vec!["g3".into()]).await);
    cluster.pass(100);
    cluster.heal();
    cluster.finish(accepting).unwrap();
    cluster.finish(adding).unwrap();
    let has_joined = |(to, it): &(GroupId, Request)| {
        *to == GroupId(3) && matches!(it, Request::Cluster(ClusterRequest::JoinEpoch(_)))
    };
    assert!(cluster.requests.iter().any(has_joined));
}

/// All of these go by other clocks than the one that leaps.
#[test]
fn the_leap_of_an_epoch_ends_no_cursor_or_receipt_and_expires_no_document() {
    let mut cluster = Cluster::with_stock();
    let dated = update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$currentDate": { "at": true } }, false, false);
    let expiry = bytes(rawdoc! { "key": { "at": 1 }, "name": "expiry", "expireAfterSeconds": 600 });
    cluster.run(0, async |it| it.begin().await?.ddl().create_indexes(STOCK, vec![expiry]).await).unwrap();
    let filler = (10..400).map(|id| insert(rawdoc! { "_id": id, "site": -1, "count": 0 })).collect();
    cluster.run(0, async |it| it.write_all(filler, true).await).unwrap();
    let first_date = dated.clone();
    cluster.run(0, async |it| it.write(first_date).await).unwrap();
    let (few, filler) = (Batching { size: Some(2), ..Batching::default() }, find(rawdoc! { "site": -1 }));
    let cursor =
        cluster.run(2, async move |it| it.begin().await?.find(STOCK, filler, few).await).unwrap().cursor.unwrap();
    let retry = async |it: Client| it.retryable(id(1)).write(add(1, 1)).await;
    cluster.run(0, retry).unwrap();
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    let raise = update(rawdoc! { "site": -1 }, rawdoc! { "$set": { "count": 1 } }, false, true);
    cluster.run(0, async |it| it.write(raise).await).unwrap();
    cluster.pass(SESSION_TIMEOUT.as_millis() as u64 / 2);
    assert_eq!(cluster.run(2, retry).unwrap().modified, 1);
    cluster.pass(70_000);
    let rest = cluster.run(2, async move |it| it.begin().await?.get_more(STOCK, cursor, Some(1000)).await).unwrap();
    assert_eq!(numbers(&rest.documents, "count"), [0; 388]);
    assert_eq!(cluster.run(0, async |it| it.write(dated).await).unwrap().modified, 1);
    let left = cluster.run(2, async |it| it.find(find(rawdoc! { "_id": { "$lt": 2 } })).await).unwrap();
    assert_eq!(numbers(&left, "count"), [0, 1]);
    let date = waybill_document::trusted(&left[0]).get_datetime("at").unwrap().timestamp_millis();
    assert!(date / 1000 <= i64::from(cluster.tell_date(G0, Duration::ZERO).seconds()));
}

/// A second statement is refused through router 2. The first was held up on its way until the claim replicas that said so were lost.
#[test]
fn an_id_that_lost_claim_replicas_had_refused_does_not_begin_in_the_next_epoch() {
    let mut cluster = Cluster::with_stock();
    hold_up(&mut cluster, |to, it| to == GroupId::CATALOG && matches!(it, Request::Commit(CommitRequest::Claim(_))));
    let second = async move |it: Client| it.in_mode(id(2).session, NEXT).write(add(0, 1)).await;
    assert_eq!(cluster.run(2, second).unwrap_err().advice, Advice::RerunTransaction);
    [G1, G2].into_iter().for_each(|group| cluster.form_again(group));
    [G1, G2].into_iter().for_each(|group| accept_loss_of(&mut cluster, group));
    hold_up(&mut cluster, |to, it| to == G0 && matches!(it, Request::Commit(CommitRequest::Claim(_))));
    cluster.pass(2000);
    let outcome = cluster.write_in(0, id(2), vec![add(0, 1)]).and_then(|_| cluster.commit(0, id(2), None));
    assert!(outcome.is_err(), "it committed after it had been called aborted");
}

/// G1 had been formed again too when G2's loss was accepted, so it was not told. Then its own disks turn up.
#[test]
fn an_acknowledged_commit_outlives_a_loss_that_its_other_group_was_never_told_of() {
    for (sites, is_asked) in [(1..3, false), (1..3, true), (0..3, false), (0..3, true)] {
        let mut cluster = Cluster::with_stock();
        let token = cluster.write_in(0, id(1), sites.clone().map(|site| add(site, 1)).collect()).unwrap();
        hold_up(&mut cluster, |to, it| to != G0 && matches!(it, Request::Commit(CommitRequest::Decide(_))));
        cluster.commit(0, id(1), None).unwrap();
        cluster.pass(5);
        cluster.restart_router(0);
        let bring_back = cluster.form_again_by_mistake(G1);
        cluster.form_again(G2);
        cluster.heal();
        accept_loss_of(&mut cluster, G2);
        cluster.lags.insert(G0, Duration::from_millis(20));
        bring_back(&mut cluster);
        is_asked.then(|| assert_eq!(cluster.commit(2, id(1), Some(token)), Ok(())));
        cluster.pass_until(Cluster::is_quiet);
        assert_eq!(cluster.counts(), [i32::from(sites.contains(&0)), 1], "{sites:?}");
    }
}

/// Router 0 is paused for the whole acceptance, and reports the write only afterwards.
fn with_write_that_is_reported_late() -> Cluster {
    let mut cluster = Cluster::with_stock();
    let others = [G0, G1, GroupId::CATALOG];
    others.into_iter().for_each(|group| cluster.lose_primary(group));
    hold_up(&mut cluster, |_, it| matches!(it, Request::Commit(CommitRequest::Claim(_))));
    cluster.run(0, async |it| it.retryable(id(1)).write(add(2, 1)).await).unwrap();
    cluster.paused = Some(0);
    cluster.form_again(G2);
    others.into_iter().for_each(|group| cluster.elect(group));
    accept_loss_of(&mut cluster, G2);
    cluster.paused = None;
    cluster.pass(3000);
    cluster.heal();
    cluster
}

#[test]
fn a_write_that_its_router_reports_after_the_loss_is_not_called_aborted() {
    let mut cluster = with_write_that_is_reported_late();
    assert_eq!(status_or_code(&mut cluster, 2, id(1)), Err(Code::OutcomeUnknown));
    assert_eq!(status_or_code(&mut cluster, 2, TransactionId { number: 2, ..id(1) }), Ok(Status::Aborted));
}

/// The catalog forgets G2's loss. The next epoch must still begin above the first.
#[test]
fn an_epoch_that_a_vouched_catalog_has_forgotten_is_beneath_the_next() {
    let mut cluster = Cluster::with_stock();
    let old = cluster.store_of(GroupId::CATALOG);
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    cluster.run(1, async |it| it.write(insert(rawdoc! { "_id": 2, "site": 2, "count": 0 })).await).unwrap();
    let (counts, time) = read(&mut cluster, 2, Mode::Snapshot { at: None }, 2).unwrap();
    assert_eq!(counts, [0]);
    cluster.vouch_for(GroupId::CATALOG, old);
    (0..3).for_each(|router| cluster.restart_router(router));
    commit_with_successor(&mut cluster);
    assert_eq!(read(&mut cluster, 1, Mode::Snapshot { at: Some(time) }, 0), Ok((vec![0], time)));
}

/// G1 is being removed, and G2 is lost at each stage of that, with an acknowledged commit in all three.
#[test]
fn a_commit_outlives_a_loss_while_another_of_its_groups_drains() {
    for wait_ms in (0..2500).step_by(100) {
        let mut cluster = Cluster::with_balancer(3, Some(Duration::from_secs(1))).split_by_site();
        cluster.run(0, async |it| it.begin().await?.balancer().remove_group("g1").await).unwrap();
        cluster.pass(wait_ms);
        hold_up(&mut cluster, |_, it| matches!(it, Request::Commit(CommitRequest::Decide(_))));
        let inserts = (0..3).map(|site| insert(rawdoc! { "_id": site, "site": site, "count": 1 })).collect();
        let is_committed = cluster.write_in(0, id(1), inserts).and_then(|_| cluster.commit(0, id(1), None)).is_ok();
        cluster.restart_router(0);
        cluster.form_again(G2);
        accept_loss_of(&mut cluster, G2);
        cluster.heal();
        let counts = cluster.counts();
        assert!(counts.iter().all(|&count| count == 1) && counts.is_empty() != is_committed, "{wait_ms}: {counts:?}");
        let outcome = if is_committed { Status::Committed } else { Status::Aborted };
        assert_eq!(cluster.status(2, id(1)), outcome, "{wait_ms}");
    }
}

/// A limit: journal/reviews/check-of-two-rounds-and-epochs.md. Only the lost group had heard of the ID, and its client sends
/// it again with a new cluster time, so nothing differs from a new transaction.
#[test]
#[should_panic(expected = "it committed after it had been called aborted")]
fn nor_does_an_id_that_only_lost_claim_replicas_had_heard_of_begin_again() {
    commit_after_its_refusal_is_lost(true);
}

/// Its client does not send it again: its first statement was on its way throughout, and has a cluster time from before the loss.
#[test]
fn nor_does_one_whose_first_statement_was_sent_before_the_loss_but_its_rerun_commits() {
    for (router, reads) in [(0, false), (0, true), (2, false), (2, true)] {
        let (mut cluster, sent_at) = with_refusal_that_is_lost(true);
        let begin = |cluster: &mut Cluster, id, client_time| {
            cluster.run(router, async move |mut it| {
                it.context.client_time = client_time;
                match reads {
                    true => it.in_transaction(id).find(find(rawdoc! {})).await.map(drop),
                    false => it.in_transaction(id).write(insert(rawdoc! { "_id": 1 })).await.map(drop),
                }
            })
        };
        let refusal = begin(&mut cluster, id(2), sent_at).unwrap_err();
        assert_eq!((refusal.cause.code, refusal.advice), (Code::NoSuchTransaction, Advice::RerunTransaction));
        // The refusal's reply carries this time.
        let told = cluster.worker(router).cluster_time();
        assert!(begin(&mut cluster, id(2), told).is_err());
        assert!((0..3).all(|router| cluster.commit(router, id(2), None).is_err()));
        let rerun = TransactionId { number: 2, ..id(2) };
        begin(&mut cluster, rerun, told).unwrap();
        cluster.commit(router, rerun, None).unwrap();
    }
}

/// Three of each session's claim replicas are left, and they know all that was said of its numbers.
#[test]
fn a_first_statement_from_before_a_loss_is_served_if_its_claim_replicas_are_left() {
    let mut cluster = Cluster::with_stock();
    let sent_at = cluster.worker(0).cluster_time();
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    let first = async move |mut it: Client| {
        it.context.client_time = sent_at;
        it.in_transaction(id(2)).write(add(0, 1)).await
    };
    cluster.run(0, first).unwrap();
    cluster.commit(0, id(2), None).unwrap();
}

#[test]
pub(crate) fn nor_does_one_that_a_router_which_is_left_has_refused() {
    commit_after_its_refusal_is_lost(false);
}

/// The only group is lost after router 2 has called `id(2)` aborted, while the catalog elects. That router is still paused.
fn with_lost_abort(ran_there: bool) -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.run(2, async |it| it.write(insert(rawdoc! {})).await).unwrap();
    cluster.lose_primary(GroupId::CATALOG);
    if ran_there {
        cluster.write_in(2, id(2), vec![insert(rawdoc! {})]).unwrap();
        cluster.worker(2).kill_transaction(id(2));
    }
    let second = async |it: Client| it.in_mode(id(2).session, NEXT).write(insert(rawdoc! {})).await;
    assert_eq!(cluster.run(2, second).unwrap_err().advice, Advice::RerunTransaction);
    cluster.paused = Some(2);
    cluster.form_again(G0);
    cluster.elect(GroupId::CATALOG);
    accept_loss_of(&mut cluster, G0);
    cluster.pass(2000);
    cluster
}

#[test]
fn nor_does_one_whose_router_reports_it_only_after_the_loss() {
    for ran_there in [false, true] {
        let mut cluster = with_lost_abort(ran_there);
        cluster.paused = None;
        cluster.pass(4000);
        let mut begin = |id| cluster.write_in(0, id, vec![insert(rawdoc! {})]).map(drop).map_err(|it| it.advice);
        assert_eq!(begin(id(2)), Err(Advice::RerunTransaction), "{ran_there}");
        assert_eq!(begin(TransactionId { number: 2, ..id(2) }), Ok(()));
    }
}

/// Router 2 refuses a later statement, and only G0's claim replicas hear of it. If it `restarts`, its report is lost with it.
/// Also gives a cluster time from before that statement.
fn with_refusal_that_is_lost(restarts: bool) -> (Cluster, Timestamp) {
    let mut cluster = Cluster::new(1);
    cluster.run(0, async |it| it.write(insert(rawdoc! {})).await).unwrap();
    let before = cluster.worker(0).cluster_time();
    let is_claim = |it: &Request| matches!(it, Request::Commit(CommitRequest::Claim(_)));
    hold_up(&mut cluster, move |to, it| {
        to == GroupId::CATALOG && (is_claim(it) || restarts && matches!(it, Request::Write(_)))
    });
    let second = async |it: Client| it.in_mode(id(2).session, NEXT).write(insert(rawdoc! {})).await;
    assert_eq!(cluster.run(2, second).unwrap_err().advice, Advice::RerunTransaction);
    if restarts {
        cluster.restart_router(2);
        hold_up(&mut cluster, move |to, it| to == GroupId::CATALOG && is_claim(it));
    }
    cluster.form_again(G0);
    accept_loss_of(&mut cluster, G0);
    cluster.heal();
    (cluster, before)
}

fn commit_after_its_refusal_is_lost(restarts: bool) {
    let (mut cluster, _) = with_refusal_that_is_lost(restarts);
    let outcome =
        begin_since_loss(&mut cluster, 0, id(2), insert(rawdoc! {})).and_then(|()| cluster.commit(0, id(2), None));
    assert!(outcome.is_err(), "it committed after it had been called aborted");
}

/// Long after G2's loss, its successor refuses a transaction whose router has died, and G1 cannot be asked.
#[test]
fn a_transaction_that_a_successor_refuses_holds_only_its_own_documents_and_not_for_good() {
    let ends: [fn(&mut Cluster); 3] = [
        |cluster| cluster.elect(G1),
        |cluster| {
            cluster.form_again(G1);
            accept_loss_of(cluster, G1);
        },
        |cluster| {
            [G1, G2].into_iter().for_each(|group| cluster.form_again(group));
            [G2, G1].into_iter().for_each(|group| accept_loss_of(cluster, group));
        },
    ];
    for (end, outage_ms) in ends.into_iter().flat_map(|end| [(end, 5000), (end, 70_000)]) {
        let mut cluster = Cluster::with_stock();
        cluster.form_again(G2);
        accept_loss_of(&mut cluster, G2);
        let writes = vec![add(0, 1), add(1, 1), insert(rawdoc! { "_id": 2, "site": 2, "count": 1 })];
        cluster.write_in(0, id(1), writes).unwrap();
        hold_up(&mut cluster, |to, it| to == G2 && matches!(it, Request::Commit(CommitRequest::Prepare(_))));
        cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
        cluster.pass(50);
        assert_eq!(cluster.statuses().map(|status| status.prepared).sum::<usize>(), 2);
        cluster.restart_router(0);
        cluster.lose_primary(G1);
        cluster.heal();
        cluster.pass(outage_ms);
        let others = [0, 2].map(|site| insert(rawdoc! { "_id": 7 + site, "site": site, "count": 0 })).to_vec();
        cluster.write_in(2, id(2), others).unwrap();
        cluster.commit(2, id(2), None).unwrap();
        end(&mut cluster);
        cluster.pass_until(Cluster::is_quiet);
        assert!(!cluster.counts().contains(&1));
    }
}

/// G1's acceptance has made the report old, but lists no successor, since G1's own disks turn up.
#[test]
fn a_late_report_outlasts_an_acceptance_that_is_abandoned() {
    for steps in (0..60).step_by(2) {
        let mut cluster = with_write_that_is_reported_late();
        assert_eq!(status_or_code(&mut cluster, 2, id(1)), Err(Code::OutcomeUnknown));
        let bring_back = cluster.form_again_by_mistake(G1);
        let accepting =
            cluster.start(1, async |it| it.begin().await?.ddl().add_group_again("g1", vec!["g1".into()]).await);
        cluster.pass(steps);
        if !accepting.is_done() {
            cluster.restart_router(1);
            bring_back(&mut cluster);
        }
        cluster.pass(2000);
        assert_ne!(status_or_code(&mut cluster, 2, id(1)), Ok(Status::Aborted), "after {steps} steps");
    }
}

#[test]
fn the_leap_of_an_epoch_hides_no_operation_and_keeps_none_for_long() {
    let mut cluster = Cluster::with_stock();
    let listed = |cluster: &mut Cluster| cluster.run(1, async |it| it.worker.others_operations().await).unwrap().len();
    let operations = [rawdoc! { "opid": "long" }].into_iter().collect();
    cluster.run(0, async |it| it.worker.post_operations(operations).await).unwrap();
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    cluster.run(1, async |it| it.worker.post_operations(RawArrayBuf::new()).await).unwrap();
    assert_eq!(listed(&mut cluster), 1);
    cluster.pass(15_000);
    assert_eq!(listed(&mut cluster), 0);
}
