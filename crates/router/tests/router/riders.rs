//! Claims and decisions that ride on other traffic. Every link here counts as busy.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{CommitRequest, GroupId, Request, TransactionId};
use waybill_router::{Config, Status};

use crate::claims::{TOO_LATE, failure, statement};
use crate::client::*;
use crate::cluster::Cluster;
use crate::losses::accept_loss_of;
use crate::precommitted::hold_up;

const SESSIONS: u32 = 30;
/// A round trip for the claim, one for the write, and a step to be seen to have ended.
const TWO_ROUNDS: Duration = Duration::from_millis(3);

fn with_riders() -> Cluster {
    let config = |config| Config { riders_from_departures: 0, ..config };
    let mut cluster = Cluster::configured(5, config).split_by_site().stocked();
    write_in_each_session(&mut cluster, 1);
    cluster
}

fn numbered(session: u32, number: u64) -> TransactionId {
    TransactionId { number, ..id(session) }
}

fn send(cluster: &mut Cluster, router: usize, id: TransactionId) -> Result<(), Code> {
    let sent = cluster.run(router, async move |it| it.retryable(id).write(add(2, 1)).await);
    sent.map(drop).map_err(|it| it.cause.code)
}

fn timed(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) -> Duration {
    let began = cluster.instant();
    work(cluster);
    cluster.instant() - began
}

/// Gives the time that the slowest took.
fn write_in_each_session(cluster: &mut Cluster, number: u64) -> Duration {
    let times = (0..SESSIONS).map(|session| timed(cluster, |it| send(it, 0, numbered(session, number)).unwrap()));
    times.max().unwrap()
}

fn is_claim(request: &Request) -> bool {
    matches!(request, Request::Commit(CommitRequest::Claim(_)))
}

fn count_decisions(cluster: &Cluster) -> usize {
    cluster.requests.iter().filter(|(_, it)| matches!(it, Request::Commit(CommitRequest::Decide(_)))).count()
}

/// The claims of this number that were asked, and those that rode.
fn count_claims(cluster: &Cluster, number: u64) -> [usize; 2] {
    let is_sought =
        |it: &Request| matches!(it, Request::Commit(CommitRequest::Claim(claim)) if claim.id.number == number);
    let [all, riders] =
        [&cluster.requests, &cluster.riders].map(|list| list.iter().filter(|it| is_sought(&it.1)).count());
    [all - riders, riders]
}

fn commit_move(cluster: &mut Cluster, id: TransactionId) {
    (0..2).for_each(|site| drop(cluster.write_in(0, id, vec![add(site, 1)]).unwrap()));
    cluster.commit(0, id, None).unwrap();
}

/// Router 0 has just acknowledged a move, and its next ping is far off.
fn with_decision_held() -> Cluster {
    let mut cluster = with_riders();
    commit_move(&mut cluster, numbered(0, 2));
    cluster.pass_until(Cluster::is_quiet);
    cluster.requests.clear();
    commit_move(&mut cluster, numbered(0, 3));
    cluster.pass(2);
    assert_eq!(count_decisions(&cluster), 0);
    cluster
}

#[test]
fn a_write_asks_three_claim_replicas_however_slow_all_of_them_are() {
    for lag in [0, 15] {
        let mut cluster = with_riders();
        cluster.lags.extend((0..5).map(|group| (GroupId(group), Duration::from_millis(lag))));
        (2..=3).for_each(|number| _ = write_in_each_session(&mut cluster, number));
        cluster.pass(30);
        let [asked, riders] = count_claims(&cluster, 3);
        // Now and then, a group that has not been asked for a while is timed again.
        assert!(asked + riders == 5 * SESSIONS as usize && asked <= 3 * SESSIONS as usize + 6, "{asked}, {riders}");
    }
}

#[test]
fn a_write_passes_over_two_groups_that_have_become_slow_and_returns_when_the_others_are() {
    let mut cluster = with_riders();
    for (number, slow) in [(2, [0, 1]), (6, [3, 4])] {
        cluster.lags = slow.map(|group| (GroupId(group), Duration::from_millis(12))).into();
        write_in_each_session(&mut cluster, number);
        cluster.pass(600);
        (1..=2).for_each(|later| _ = write_in_each_session(&mut cluster, number + later));
        assert!(write_in_each_session(&mut cluster, number + 3) <= TWO_ROUNDS, "{slow:?}");
    }
}

#[test]
fn a_number_names_one_run_whichever_two_groups_hear_no_claim() {
    for deaf in [[0, 1], [1, 2], [3, 4], [0, 4]] {
        let mut cluster = with_riders();
        (0..SESSIONS).for_each(|session| statement(&mut cluster, 1, numbered(session, 2), true).unwrap());
        hold_up(&mut cluster, move |to, request| deaf.contains(&to.0) && is_claim(request));
        assert!((0..SESSIONS).all(|it| send(&mut cluster, 0, numbered(it, 2)) == Err(Code::TransactionTooOld)));
        assert!(write_in_each_session(&mut cluster, 3) <= Duration::from_millis(10), "{deaf:?}");
        cluster.kill_router(0);
        hold_up(&mut cluster, move |to, request| (to.0 + 1) % 5 <= 1 && is_claim(request));
        assert!((0..SESSIONS).all(|it| failure(statement(&mut cluster, 1, numbered(it, 3), true)) == TOO_LATE));
    }
}

#[test]
fn a_dead_routers_write_outlives_two_lost_groups_at_once_and_four_once_its_riders_have_left() {
    for (lost, lifetime) in [(&[2, 0][..], 0), (&[2, 1], 0), (&[2, 4], 0), (&[2, 0, 1, 3], 21), (&[2, 1, 3, 4], 21)] {
        let mut cluster = with_riders();
        write_in_each_session(&mut cluster, 2);
        cluster.pass(lifetime);
        cluster.kill_router(0);
        assert_eq!(count_claims(&cluster, 2).iter().sum::<usize>() < 5 * SESSIONS as usize, lifetime == 0);
        lost.iter().for_each(|&group| cluster.form_again(GroupId(group)));
        lost.iter().for_each(|&group| accept_loss_of(&mut cluster, GroupId(group)));
        let run_again = (0..SESSIONS).filter(|&it| send(&mut cluster, 2, numbered(it, 2)) != Err(Code::OutcomeUnknown));
        assert_eq!(Vec::from_iter(run_again), [0; 0], "{lost:?}");
    }
}

#[test]
fn a_decision_that_finds_no_traffic_leaves_by_itself_and_is_forgotten() {
    let mut cluster = with_decision_held();
    cluster.pass(20);
    assert_eq!(count_decisions(&cluster), 2);
    assert!(timed(&mut cluster, |it| it.pass_until(Cluster::is_quiet)) <= Duration::from_millis(320));
    assert_eq!(count_decisions(&cluster), 2);
}

#[test]
fn a_request_waits_one_round_trip_at_most_for_a_decision_that_is_held_back() {
    for (router, is_write) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = with_decision_held();
        let took = timed(&mut cluster, |cluster| {
            let count = cluster.run(router, async move |it| match is_write {
                true => it.write(add(0, 0)).await.map(|_| vec![2]),
                false => it.find(find(rawdoc! { "site": 0 })).await.map(|found| numbers(&found, "count")),
            });
            assert_eq!(count.unwrap(), [2]);
        });
        assert!(took <= Duration::from_millis(2 + router as u64), "{router}, {is_write}: {took:?}");
    }
}

#[test]
fn so_does_one_that_was_waiting_before_the_commit() {
    let mut cluster = with_decision_held();
    cluster.pass_until(Cluster::is_quiet);
    (0..2).for_each(|site| drop(cluster.write_in(0, numbered(0, 4), vec![add(site, 1)]).unwrap()));
    let set = update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$set": { "count": 7 } }, false, false);
    let waiter = cluster.start(1, async |it| it.write(set).await);
    cluster.pass(2);
    cluster.commit(0, numbered(0, 4), None).unwrap();
    assert!(timed(&mut cluster, |it| drop(it.finish(waiter).unwrap())) <= Duration::from_millis(2));
}

#[test]
fn a_clients_next_transaction_does_not_share_a_counter_with_its_last() {
    let mut cluster = with_decision_held();
    (0..2).for_each(|_| drop(cluster.write_in(1, numbered(0, 4), vec![add(0, 1)]).unwrap()));
    cluster.commit(1, numbered(0, 4), None).unwrap();
    assert_eq!(cluster.counts()[..2], [4, 2]);
}

#[test]
fn a_decision_that_is_held_back_outlives_its_primary_and_its_router() {
    for is_routers_death in [false, true] {
        let mut cluster = with_decision_held();
        if is_routers_death {
            cluster.restart_router(0)
        } else {
            cluster.elect(G0)
        }
        assert_eq!(cluster.counts()[..2], [2, 2]);
        cluster.pass_until(Cluster::is_quiet);
        assert_eq!(cluster.status(1, numbered(0, 3)), Status::Committed);
    }
}
