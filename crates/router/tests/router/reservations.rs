//! The numbers of a busy session's retryable writes, which format 30 reserved in blocks, and what a loss makes of them.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{
    Attempt, ClaimReplica, CommitRequest, GroupId, Request, Reservation, ReservationState, RouterId, TransactionId,
    encode,
};
use waybill_router::{Advice, Inquiry, Sought, Status};
use waybill_storage::{Store, Table};

use crate::client::*;
use crate::cluster::Cluster;
use crate::losses::{accept_loss_of, restored_from, status_or_code};
use crate::precommitted::hold_up;

const UNKNOWN: Result<(), Code> = Err(Code::OutcomeUnknown);

fn numbered(number: u64) -> TransactionId {
    TransactionId { number, ..id(1) }
}

fn send(cluster: &mut Cluster, router: usize, id: TransactionId, site: i32) -> Result<(), Code> {
    let sent = cluster.run(router, async move |it| it.retryable(id).write(add(site, 1)).await);
    sent.map(drop).map_err(|it| it.cause.code)
}

fn with_fifty_writes_to_g2() -> Cluster {
    let mut cluster = Cluster::with_stock();
    (1..=50).for_each(|number| send(&mut cluster, 0, numbered(number), 2).unwrap());
    cluster
}

fn lose(cluster: &mut Cluster, group: GroupId) {
    cluster.form_again(group);
    accept_loss_of(cluster, group);
}

/// Stores the rows that a router of format 30 left for the numbers beneath `end`, beside the session's claims in these groups.
fn reserve(cluster: &mut Cluster, groups: &[GroupId], end: u64, state: ReservationState) {
    let value = encode(&vec![Reservation { name: Attempt { router: RouterId(30), serial: 1 }, end, state }]);
    let session = numbered(2).session;
    cluster.pass(100);
    for &group in groups {
        let mut rows = 0;
        for claim_replica in ClaimReplica::bucket_of(session) {
            let claim = [&b"u"[..], &(claim_replica.index() as u16).to_be_bytes(), &session.0].concat();
            if cluster.store_of(group).get(Table::Records, &claim).unwrap().is_some() {
                cluster.put_record(group, &[&claim[..], &[0]].concat(), &value);
                rows += 1;
            }
        }
        assert!(rows > 0, "{group:?} has no claim of the session to put a reservation beside");
    }
}

fn with_open_reservation() -> Cluster {
    let mut cluster = with_fifty_writes_to_g2();
    reserve(&mut cluster, &[G0, G1, G2], 1026, ReservationState::Open);
    cluster
}

#[test]
fn a_write_never_runs_again_and_its_session_goes_on_whatever_became_of_its_router() {
    for fate in ["alive", "paused", "dead", "restarted", "idle", "idle, and sent a late copy"] {
        let mut cluster = with_fifty_writes_to_g2();
        match fate {
            "alive" => {}
            "paused" => cluster.paused = Some(0),
            "dead" => cluster.kill_router(0),
            "restarted" => cluster.restart_router(0),
            _ => {
                cluster.pass(62_000);
                (fate != "idle").then(|| send(&mut cluster, 0, numbered(49), 2).unwrap_err());
            }
        }
        lose(&mut cluster, G2);
        assert_eq!([49, 50].map(|number| send(&mut cluster, 2, numbered(number), 2)), [UNKNOWN; 2], "{fate}");
        assert_eq!(send(&mut cluster, 2, numbered(50), 0), UNKNOWN, "{fate}");
        assert_eq!(status_or_code(&mut cluster, 2, numbered(50)), Err(Code::OutcomeUnknown), "{fate}");
        assert_eq!(send(&mut cluster, 2, numbered(51), 2), Ok(()), "{fate}");
        assert_eq!(send(&mut cluster, 2, id(7), 2), Ok(()), "{fate}");
        cluster.paused = None;
        cluster.pass(4000);
        assert!(send(&mut cluster, 2, numbered(50), 0).is_err() && cluster.counts() == [0, 0], "{fate}");
        assert_eq!(send(&mut cluster, 2, numbered(52), 2), Ok(()), "{fate}");
        cluster.write_in(2, numbered(53), vec![add(0, 1)]).unwrap();
        cluster.commit(2, numbered(53), None).unwrap();
    }
}

#[test]
pub(crate) fn a_number_that_format_30_reserved_counts_as_used() {
    let mut cluster = with_open_reservation();
    lose(&mut cluster, G2);
    assert_eq!(send(&mut cluster, 2, numbered(52), 2), UNKNOWN);
    assert_eq!(status_or_code(&mut cluster, 2, numbered(52)), Err(Code::OutcomeUnknown));
    cluster.write_in(2, numbered(53), vec![add(0, 1)]).unwrap();
    cluster.commit(2, numbered(53), None).unwrap();
    assert_eq!(send(&mut cluster, 2, numbered(1026), 2), Ok(()));
}

#[test]
fn an_idle_sessions_last_write_is_not_called_aborted_after_the_only_group_is_lost() {
    let mut cluster = Cluster::new(1);
    cluster.run(0, async |it| it.write(insert(rawdoc! { "_id": 0, "site": 0, "count": 0 })).await).unwrap();
    for number in 1..=6 {
        cluster.pass(2000);
        send(&mut cluster, number as usize % 2, numbered(number), 0).unwrap();
    }
    lose(&mut cluster, G0);
    cluster.pass(64_000);
    assert_eq!(status_or_code(&mut cluster, 2, numbered(6)), Err(Code::OutcomeUnknown));
}

#[test]
fn nor_does_it_if_the_loss_is_accepted_long_afterwards() {
    let mut cluster = with_fifty_writes_to_g2();
    cluster.form_again(G2);
    cluster.pass(130_000);
    accept_loss_of(&mut cluster, G2);
    assert_eq!([49, 50, 51].map(|number| send(&mut cluster, 2, numbered(number), 2)), [UNKNOWN, UNKNOWN, Ok(())]);
}

#[test]
fn nor_if_a_second_group_is_lost_before_its_router_has_reported_the_first() {
    let mut cluster = with_fifty_writes_to_g2();
    send(&mut cluster, 0, numbered(51), 1).unwrap();
    cluster.paused = Some(0);
    [G2, G1].into_iter().for_each(|group| lose(&mut cluster, group));
    cluster.paused = None;
    assert_eq!([50, 51, 52].map(|number| send(&mut cluster, 2, numbered(number), 1)), [UNKNOWN, UNKNOWN, Ok(())]);
}

#[test]
fn nor_after_a_second_loss_even_if_the_catalog_forgets_the_first() {
    for forgets in [false, true] {
        let mut cluster = with_fifty_writes_to_g2();
        let old = cluster.store_of(GroupId::CATALOG);
        lose(&mut cluster, G2);
        cluster.pass(3000);
        (51..=60).for_each(|number| send(&mut cluster, 0, numbered(number), 2).unwrap());
        forgets.then(|| cluster.vouch_for(GroupId::CATALOG, old));
        (0..3).for_each(|router| cluster.restart_router(router));
        lose(&mut cluster, G2);
        assert_eq!([50, 60].map(|number| send(&mut cluster, 2, numbered(number), 2)), [UNKNOWN; 2], "{forgets}");
    }
}

#[test]
pub(crate) fn reservations_follow_their_claim_replicas() {
    let mut cluster = Cluster::new(1);
    cluster.run(0, async |it| it.write(insert(rawdoc! { "_id": 0, "site": 0, "count": 0 })).await).unwrap();
    (1..=50).for_each(|number| send(&mut cluster, 0, numbered(number), 0).unwrap());
    reserve(&mut cluster, &[G0], 1026, ReservationState::Open);
    (1..3).for_each(|group| cluster.add_group(group));
    cluster.kill_router(0);
    lose(&mut cluster, G0);
    assert_eq!(send(&mut cluster, 2, numbered(52), 0), UNKNOWN);
}

#[test]
fn a_claim_that_too_few_hold_is_not_relied_on() {
    let mut cluster = Cluster::with_stock();
    hold_up(&mut cluster, |to, it| to != G2 && matches!(it, Request::Commit(CommitRequest::Claim(_))));
    (1..=4).for_each(|number| send(&mut cluster, 0, numbered(number), 2).unwrap());
    cluster.pass(1000);
    cluster.kill_router(0);
    cluster.heal();
    lose(&mut cluster, G2);
    assert_eq!([4, 5].map(|number| send(&mut cluster, 2, numbered(number), 2)), [UNKNOWN, Ok(())]);
}

#[test]
fn a_backup_does_not_call_a_reserved_write_aborted() {
    let mut cluster = with_open_reservation();
    cluster.restart_router(0);
    lose(&mut cluster, G2);
    let mut restored = restored_from(&mut cluster);
    let (given, sought) = (numbered(60), Sought::TransactionOrWrite);
    let inquiry = Inquiry { given, sought, user: None, may_ask_of_others: true, ran_here: false };
    let status = restored.run(1, async move |it| it.worker.restored_status(&inquiry).await);
    assert_eq!(status.map_err(|it| it.cause.code), Err(Code::OutcomeUnknown));
}

#[test]
fn a_busy_sessions_write_is_refused_a_number_that_a_transaction_has_used() {
    for site in [0, 1] {
        let mut cluster = Cluster::with_sites();
        (1..=2).for_each(|number| send(&mut cluster, 1, numbered(number), 2).unwrap());
        cluster.write_in(0, numbered(3), vec![insert(rawdoc! { "_id": 0, "site": 0, "count": 0 })]).unwrap();
        cluster.commit(0, numbered(3), None).unwrap();
        assert_eq!(send(&mut cluster, 1, numbered(3), site), Err(Code::TransactionTooOld), "{site}");
        assert_eq!((cluster.counts(), cluster.status(2, numbered(3))), (vec![0], Status::Committed));
    }
}

#[test]
fn a_transaction_is_refused_the_number_of_a_busy_sessions_write() {
    let mut cluster = with_fifty_writes_to_g2();
    let refusal = cluster.write_in(1, numbered(50), vec![add(0, 1)]).unwrap_err();
    assert_eq!(refusal.cause.code, Code::ConflictingOperationInProgress);
}

#[test]
fn a_claim_replica_that_missed_the_end_of_a_reservation_does_not_keep_it_wide() {
    for deaf in [G0, G1] {
        let mut cluster = with_open_reservation();
        hold_up(&mut cluster, move |to, it| to == deaf && matches!(it, Request::Commit(CommitRequest::Claim(_))));
        reserve(&mut cluster, &[if deaf == G0 { G1 } else { G0 }, G2], 51, ReservationState::Ended);
        (51..=53).for_each(|number| send(&mut cluster, 1, numbered(number), 2).unwrap());
        lose(&mut cluster, G2);
        cluster.heal();
        assert_eq!([53, 54].map(|number| send(&mut cluster, 2, numbered(number), 2)), [UNKNOWN, Ok(())]);
    }
}

/// Some of the sessions' buckets have three claim replicas in the lost groups.
#[test]
fn a_write_never_runs_again_while_any_of_its_claim_replicas_is_left() {
    for others in [[0, 1], [0, 3], [0, 4], [1, 3], [1, 4], [3, 4]] {
        let mut cluster = Cluster::new(5).split_by_site().stocked();
        let last = |session| TransactionId { number: 1 + u64::from(session % 4), ..id(session) };
        for last in (1..=60).map(last) {
            (1..=last.number).for_each(|number| send(&mut cluster, 0, TransactionId { number, ..last }, 2).unwrap());
        }
        let lost = [G2, GroupId(others[0]), GroupId(others[1])];
        lost.into_iter().for_each(|group| cluster.form_again(group));
        lost.into_iter().for_each(|group| accept_loss_of(&mut cluster, group));
        let run_again = (1..=60).filter(|&session| send(&mut cluster, 2, last(session), 2) != UNKNOWN);
        assert_eq!(Vec::from_iter(run_again), [0; 0], "{lost:?}");
    }
}

#[test]
fn a_commit_is_not_called_aborted_while_any_of_its_claim_replicas_is_left() {
    for others in [[0, 1], [0, 3], [0, 4], [1, 3], [1, 4], [3, 4]] {
        let mut cluster = Cluster::new(5).split_by_site().stocked();
        let write = || vec![insert(rawdoc! { "site": 2 })];
        for id in (1..=60).map(id) {
            cluster.write_in(0, id, write()).unwrap();
            cluster.commit(0, id, None).unwrap();
        }
        let lost = [G2, GroupId(others[0]), GroupId(others[1])];
        lost.into_iter().for_each(|group| cluster.form_again(group));
        lost.into_iter().for_each(|group| accept_loss_of(&mut cluster, group));
        let called_aborted = (1..=60).filter(|&session| {
            let _ = cluster.write_in(2, id(session), write());
            status_or_code(&mut cluster, 1, id(session)) == Ok(Status::Aborted)
        });
        assert_eq!(Vec::from_iter(called_aborted), [0; 0], "{lost:?}");
    }
}

#[test]
fn a_dead_routers_reservation_does_not_hide_the_abort_of_anothers_transaction() {
    for is_after_loss in [false, true] {
        let mut cluster = with_open_reservation();
        cluster.kill_router(0);
        is_after_loss.then(|| lose(&mut cluster, G2));
        let write = insert(rawdoc! { "site": if is_after_loss { 2 } else { 0 } });
        let token = cluster.write_in(2, numbered(51), vec![write]).unwrap();
        if is_after_loss {
            cluster.elect(G2);
            let repeated = cluster.commit(1, numbered(51), Some(token));
            assert_eq!(repeated.map_err(|it| it.advice), Err(Advice::RerunTransaction));
        } else {
            cluster.worker(2).kill_transaction(numbered(51));
            lose(&mut cluster, G2);
        }
        assert_eq!(status_or_code(&mut cluster, 1, numbered(51)), Ok(Status::Aborted), "{is_after_loss}");
        assert_eq!(status_or_code(&mut cluster, 1, numbered(50)), Err(Code::OutcomeUnknown));
    }
}

#[test]
fn a_write_from_after_a_loss_is_not_made_old_though_it_is_reported() {
    let mut cluster = Cluster::with_stock();
    lose(&mut cluster, G2);
    cluster.pass(5000);
    (1..=5).for_each(|number| send(&mut cluster, 0, numbered(number), 0).unwrap());
    hold_up(&mut cluster, |to, _| to != GroupId::CATALOG);
    cluster.start(0, async |it| it.retryable(numbered(6)).write(add(0, 1)).await);
    cluster.pass(5);
    cluster.pass(1000);
    cluster.kill_router(0);
    cluster.heal();
    cluster.pass(2000);
    assert_eq!(send(&mut cluster, 2, numbered(6), 0), Ok(()));
    assert_eq!(cluster.counts(), [6, 0]);
}

/// As its namesake in `reruns`, whose write is its session's first.
#[test]
fn a_later_write_waits_for_claim_replicas_whose_links_have_only_just_gone_down() {
    let mut cluster = Cluster::with_stock();
    (1..=2).for_each(|number| send(&mut cluster, 1, numbered(number), 2).unwrap());
    cluster.write_in(0, numbered(3), vec![add(0, 1)]).unwrap();
    cluster.commit(0, numbered(3), None).unwrap();
    [G0, G1, G2].into_iter().for_each(|group| cluster.drop_link(1, group));
    let write = cluster.start(1, async |it| it.retryable(numbered(3)).write(add(1, 1)).await);
    cluster.pass(100);
    [G0, G1, G2].into_iter().for_each(|group| cluster.mend_link(1, group));
    assert_eq!(cluster.finish(write).unwrap_err().cause.code, Code::TransactionTooOld);
}

#[test]
fn a_router_that_slept_through_a_loss_does_not_run_a_write_again() {
    for is_sent_before in [false, true] {
        let mut cluster = with_fifty_writes_to_g2();
        let write = async move |it: Client| {
            it.retryable(numbered(51)).write(insert(rawdoc! { "_id": 9, "site": 2, "count": 9 })).await
        };
        cluster.run(0, write).unwrap();
        cluster.form_again(G2);
        let retry = cluster.start(0, write);
        cluster.pass(is_sent_before.into());
        cluster.paused = Some(0);
        accept_loss_of(&mut cluster, G2);
        crate::losses::move_site(&mut cluster, 2, "g0");
        cluster.paused = None;
        assert_eq!(cluster.finish(retry).map(drop).map_err(|it| it.cause.code), UNKNOWN);
        assert_eq!(cluster.counts(), [0, 0]);
    }
}
