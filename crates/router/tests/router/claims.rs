//! One ID through several routers, and the claim replicas that give it one fate.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{
    CommitRequest, GroupId, Lead, MemberId, NodeMessage, Place, RecordsRequest, Request, Term, TransactionId,
};
use waybill_router::*;
use waybill_storage::Table;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

pub(crate) const NEVER: (Code, Advice) = (Code::NoSuchTransaction, Advice::RerunTransaction);
pub(crate) const TOO_LATE: (Code, Advice) = (Code::ConflictingOperationInProgress, Advice::None);
/// Enough to fall in most buckets, and for a move of their rows to take several pages.
const SESSIONS: u32 = 400;

pub(crate) fn failure<T: std::fmt::Debug>(result: Result<T>) -> (Code, Advice) {
    let error = result.unwrap_err();
    (error.cause.code, error.advice)
}

/// A statement that touches no data, so that only the claim replicas can refuse it.
pub(crate) fn statement(cluster: &mut Cluster, router: usize, id: TransactionId, start: bool) -> Result<()> {
    let mode = Mode::Transaction { number: id.number, start, at: None };
    cluster.run(router, async move |client| Ok(_ = client.in_mode(id.session, mode).begin().await?.succeed()))
}

pub(crate) fn lose_claims(cluster: &mut Cluster, lose: Lose) {
    cluster.lose(
        move |_, request| {
            if matches!(request, Request::Commit(CommitRequest::Claim(_))) { lose } else { Lose::Nothing }
        },
    );
}

fn commit_in_each_session(cluster: &mut Cluster, number: u64) {
    for id in (0..SESSIONS).map(|session| TransactionId { number, ..id(session) }) {
        statement(cluster, 2, id, true).unwrap();
        cluster.commit(2, id, None).unwrap();
    }
}

fn assert_all_are_spent(cluster: &mut Cluster, number: u64) {
    for id in (0..SESSIONS).map(|session| TransactionId { number, ..id(session) }) {
        assert_eq!(failure(statement(cluster, 1, id, true)), TOO_LATE);
    }
}

pub(crate) fn remove_group(cluster: &mut Cluster, group: u32) {
    let remove = async move |client: Client| client.begin().await?.balancer().remove_group(&format!("g{group}")).await;
    while cluster.run(0, remove).unwrap().state != RemovalState::Completed {
        cluster.pass(200);
    }
    cluster.lose_primary(GroupId(group));
}

#[test]
fn a_transaction_that_is_split_between_routers_commits_through_none() {
    for second_says_it_is_first in [true, false] {
        let mut cluster = Cluster::with_stock();
        let token = cluster.write_in(0, id(1), vec![add(0, -1)]).ok();
        assert_eq!(failure(statement(&mut cluster, 1, id(1), second_says_it_is_first)), NEVER);
        for router in 0..3 {
            assert_eq!(failure(cluster.commit(router, id(1), token.clone())), NEVER);
        }
        assert_eq!(cluster.counts(), [0; 3]);
    }
}

#[test]
fn a_number_is_spent_for_every_router_however_its_run_ended() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    cluster.commit(0, id(1), None).unwrap();
    assert_eq!(failure(cluster.write_in(1, id(1), vec![add(1, 1)])), TOO_LATE);

    cluster.write_in(0, id(2), vec![add(0, 1)]).unwrap();
    cluster.run(0, async |client| client.worker.abort_transaction(id(2), None, None).await).unwrap();
    assert_eq!(failure(cluster.write_in(1, id(2), vec![add(1, 1)])), NEVER);

    statement(&mut cluster, 0, TransactionId { number: 2, ..id(3) }, true).unwrap();
    assert_eq!(failure(cluster.write_in(1, id(3), vec![add(1, 1)])), (Code::TransactionTooOld, Advice::None));
    assert_eq!(cluster.counts(), [1, 0, 0]);
}

#[test]
fn a_command_that_another_router_refused_stops_the_commit() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    assert!(cluster.run(1, async |client| client.worker.abort_for_failure(id(1), None).await));
    assert_eq!(failure(cluster.commit(0, id(1), None)), NEVER);
}

#[test]
fn a_router_that_hears_too_few_claim_replicas_promises_nothing() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    lose_claims(&mut cluster, Lose::Request);
    for (router, start) in [(1, true), (1, true), (2, false)] {
        assert_eq!(failure(statement(&mut cluster, router, id(1), start)).1, Advice::HangUp);
        cluster.elect(G0);
    }
    let limit = Some(Duration::from_secs(1));
    assert!(!cluster.run(1, async move |client| client.worker.abort_for_failure(id(1), limit).await));
}

#[test]
fn a_first_statement_that_is_stopped_while_it_claims_never_runs_and_holds_up_no_other() {
    let ways: [fn(&mut Cluster, TaskId); 4] = [
        |cluster, task| cluster.worker(0).cancel(task),
        |cluster, _| cluster.worker(0).kill_transaction(id(1)),
        |cluster, _| cluster.worker(0).end_sessions(&[id(1).session]),
        |cluster, _| drop(cluster.start(0, async |client| client.worker.abort_transaction(id(1), None, None).await)),
    ];
    for stop in ways {
        let mut cluster = Cluster::with_stock();
        lose_claims(&mut cluster, Lose::Reply);
        let start = |site| cluster.start(0, async move |client| client.in_transaction(id(1)).write(add(site, 1)).await);
        let [first, second] = [0, 1].map(start);
        cluster.pass(5);
        stop(&mut cluster, first.task);
        cluster.heal();
        assert_eq!(failure(cluster.finish(second)), NEVER);
        cluster.pass(2000);
        assert_eq!(failure(cluster.commit(0, id(1), None)), NEVER);
        assert!(cluster.is_quiet() && cluster.counts() == [0; 3]);
    }
}

#[test]
fn no_transaction_waits_for_one_silent_group_nor_from_four_groups_on_for_two() {
    for groups in 2..=6 {
        let all = || (0..groups).map(GroupId).chain([GroupId::CATALOG]);
        for silent in all() {
            let mut cluster = Cluster::new(groups);
            cluster.lose_primary(silent);
            all().find(|&other| groups >= 4 && other != silent).into_iter().for_each(|it| cluster.lose_primary(it));
            let began = cluster.worker(2).now().instant;
            commit_in_each_session(&mut cluster, 1);
            assert!(cluster.worker(2).now().instant - began <= Duration::from_millis(4) * SESSIONS);
        }
    }
}

#[test]
fn a_commit_that_waits_for_its_claim_replicas_gives_up_its_locks() {
    let mut cluster =
        Cluster::configured(3, |config| Config { claims_always: true, ..config }).split_by_site().stocked();
    let set = || update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$set": { "count": 7 } }, false, false);
    cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
    [G1, G2].into_iter().for_each(|group| cluster.lose_primary(group));
    let commit = cluster.start(0, async |client| client.worker.commit_transaction(id(1), None, None).await);
    let write = cluster.start(1, async move |client| client.write(set()).await);
    cluster.pass(60);
    assert!(write.is_done() && !commit.is_done());
    cluster.elect(G1);
    assert_eq!(failure(cluster.finish(commit)), NEVER);
}

#[test]
fn a_full_disk_takes_claims_only_if_it_must() {
    let mut cluster = Cluster::new(2);
    cluster.set_disk_full(G0, true);
    commit_in_each_session(&mut cluster, 1);
    assert_eq!(cluster.rows(G0, Table::Records, b"u"), 0);
    cluster.lose_primary(G1);
    commit_in_each_session(&mut cluster, 2);
}

#[test]
fn claims_follow_their_claim_replicas_from_one_group_to_six_and_back() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_millis(200)));
    for (number, group) in (1..).zip((1..6).chain(0..5)) {
        commit_in_each_session(&mut cluster, number);
        if number < 6 {
            cluster.add_group(group)
        } else {
            remove_group(&mut cluster, group)
        }
        assert_all_are_spent(&mut cluster, number);
    }
}

#[test]
fn a_move_of_claim_replicas_outlives_its_router_and_every_primary_at_any_step() {
    for fatal_step in 0..12 {
        let mut cluster = Cluster::new(1);
        commit_in_each_session(&mut cluster, 1);
        let is_step = |request: &Request| {
            matches!(
                request,
                Request::Records(RecordsRequest::YieldClaimReplicas(_) | RecordsRequest::TakeClaimReplicas(_))
            )
        };
        cluster.requests.clear();
        cluster.start_group(G1);
        cluster.start(0, async |client| client.begin().await?.ddl().add_group("g1", vec!["g1".into()]).await);
        cluster.pass_until(|cluster| cluster.requests.iter().filter(|(_, it)| is_step(it)).count() > fatal_step);
        cluster.kill_router(0);
        [G0, G1, GroupId::CATALOG].into_iter().for_each(|group| cluster.elect(group));
        let steps = Vec::from_iter(cluster.requests.iter().filter(|(_, request)| is_step(request)).cloned());
        cluster.pass(5000);

        assert_all_are_spent(&mut cluster, 1);
        commit_in_each_session(&mut cluster, 2);
        steps.into_iter().for_each(|(group, late)| cluster.deliver_again(group, late));
        cluster.lose_primary(G0);
        assert_all_are_spent(&mut cluster, 2);
    }
}

#[test]
fn claim_replicas_that_have_moved_are_found_without_the_catalog() {
    let mut cluster = Cluster::new(1);
    cluster.add_group(1);
    cluster.run(2, async |client| client.begin().await?.ddl().list_groups().await).unwrap();
    cluster.lose_primary(GroupId::CATALOG);
    commit_in_each_session(&mut cluster, 1);
}

#[test]
fn a_group_that_has_forgotten_its_claim_replicas_is_given_them_again() {
    let mut cluster = Cluster::new(1);
    cluster.forget_everything(G0);
    commit_in_each_session(&mut cluster, 1);
}

#[test]
fn a_group_that_was_formed_again_has_its_claim_replicas_before_they_are_needed() {
    let mut cluster = Cluster::new(2);
    cluster.form_again(G0);
    cluster.run(0, async |client| client.begin().await?.ddl().add_group_again("g0", vec!["g0".into()]).await).unwrap();
    cluster.pass(3000);
    cluster.lose_primary(GroupId::CATALOG);
    commit_in_each_session(&mut cluster, 1);
}

#[test]
fn a_group_that_has_forgotten_giving_claim_replicas_away_stops_claim_result_for_them() {
    let mut cluster = Cluster::new(1);
    let disk = cluster.store_of(G0);
    cluster.add_group(1);
    cluster.pass(1500);
    cluster.vouch_for(G0, disk);
    commit_in_each_session(&mut cluster, 1);
    cluster.pass(1500);

    let id = id(SESSIONS);
    let lose_claims_unless = |is_g0| {
        move |group, request: &Request| match request {
            Request::Commit(CommitRequest::Claim(_)) if (group == G0) != is_g0 => Lose::Request,
            _ => Lose::Nothing,
        }
    };
    cluster.lose(lose_claims_unless(false));
    statement(&mut cluster, 0, id, true).unwrap();
    cluster.commit(0, id, None).unwrap();
    cluster.lose(lose_claims_unless(true));
    assert_eq!(failure(statement(&mut cluster, 1, id, true)).1, Advice::HangUp);
}

#[test]
fn claims_pass_a_handover_and_claim_replicas_move_between_full_disks() {
    let mut cluster = Cluster::new(1);
    commit_in_each_session(&mut cluster, 1);
    cluster.set_disk_full(G0, true);
    cluster.add_group(1);
    cluster.set_disk_full(G1, true);
    cluster.add_group(2);
    assert_all_are_spent(&mut cluster, 1);
    [G0, G1, G2].into_iter().for_each(|group| cluster.begin_handover(group));
    commit_in_each_session(&mut cluster, 2);
}

#[test]
fn a_router_that_slept_through_every_move_refuses_what_was_spent() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_millis(200)));
    commit_in_each_session(&mut cluster, 1);
    cluster.paused = Some(1);
    (1..4).for_each(|group| cluster.add_group(group));
    remove_group(&mut cluster, 0);
    cluster.paused = None;
    assert_all_are_spent(&mut cluster, 1);
}

#[test]
fn groups_that_are_added_and_removed_at_once_lose_no_claim() {
    let mut cluster = Cluster::with_balancer(3, Some(Duration::from_millis(200)));
    commit_in_each_session(&mut cluster, 1);
    for name in ["g0", "g1"] {
        cluster.run(0, async move |client| client.begin().await?.balancer().remove_group(name).await).unwrap();
    }
    cluster.requests.clear();
    cluster.pass_until(|cluster| {
        let is_step = |it: &Request| matches!(it, Request::Records(RecordsRequest::YieldClaimReplicas(_)));
        cluster.requests.iter().any(|(_, request)| is_step(request))
    });
    let added = [1, 2].map(|router| {
        let name = format!("g{}", router + 2);
        cluster.start_group(GroupId(router as u32 + 2));
        cluster
            .start(router, async move |client| client.begin().await?.ddl().add_group(&name, vec![name.clone()]).await)
    });
    assert_all_are_spent(&mut cluster, 1);
    commit_in_each_session(&mut cluster, 2);
    added.into_iter().for_each(|it| cluster.finish(it).unwrap());
    (0..2).for_each(|group| remove_group(&mut cluster, group));
    cluster.lose_primary(G2);
    assert_all_are_spent(&mut cluster, 2);
}

#[test]
fn one_group_needs_no_catalog_for_its_claims() {
    let mut cluster = Cluster::new(1);
    cluster.lose_primary(GroupId::CATALOG);
    commit_in_each_session(&mut cluster, 1);
    assert_all_are_spent(&mut cluster, 1);
}

#[test]
fn a_catalog_that_has_forgotten_moves_of_claim_replicas_is_reminded() {
    let mut cluster = Cluster::new(1);
    commit_in_each_session(&mut cluster, 1);
    let disk = cluster.store_of(GroupId::CATALOG);
    cluster.add_group(1);
    cluster.vouch_for(GroupId::CATALOG, disk);
    cluster.run(0, async |client| client.begin().await?.ddl().add_group("g1", vec!["g1".into()]).await).unwrap();
    cluster.add_group(2);
    cluster.lose_primary(G0);
    assert_all_are_spent(&mut cluster, 1);
}

/// The loser's statement runs, in the winner's group or another, and may fail by itself.
#[test]
fn a_first_statement_whose_claim_fails_shows_nothing_and_leaves_nothing() {
    let duplicate = insert(rawdoc! { "_id": 1, "site": 1 });
    for (write, has_committed) in
        [add(0, 5), add(1, 5), duplicate].into_iter().flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let mut cluster = Cluster::with_stock();
        cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
        has_committed.then(|| cluster.commit(0, id(1), None).unwrap());
        cluster.requests.clear();
        assert_eq!(failure(cluster.write_in(1, id(1), vec![write])), if has_committed { TOO_LATE } else { NEVER });
        assert!(cluster.requests.iter().any(|(_, it)| matches!(it, Request::Write(_))));
        assert_eq!(cluster.commit(0, id(1), None).is_ok(), has_committed);
        cluster.pass(300);
        assert!(cluster.statuses().all(|it| it.open == 0));
        assert_eq!(cluster.counts(), [has_committed.into(), 0, 0]);
    }
}

#[test]
fn nor_does_it_leave_a_collection() {
    let mut cluster = Cluster::new(3);
    statement(&mut cluster, 0, id(1), true).unwrap();
    assert_eq!(failure(cluster.write_in(1, id(1), vec![insert(rawdoc! {})])), NEVER);
    let renamed =
        cluster.run(2, async |it| it.begin().await?.ddl().rename_collection(STOCK, "freight.other", false).await);
    assert_eq!(failure(renamed).0, Code::NamespaceNotFound);
}

#[test]
fn a_first_statement_that_waits_for_its_claim_replicas_gives_up_its_locks() {
    let mut cluster = Cluster::with_stock();
    let set = || update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$set": { "count": 7 } }, false, false);
    [G1, G2].into_iter().for_each(|group| cluster.lose_primary(group));
    let first = cluster.start(0, async |client| client.in_transaction(id(1)).write(add(0, 1)).await);
    cluster.pass_until(|cluster| cluster.statuses().any(|it| it.open > 0));
    let write = cluster.start(1, async move |client| client.write(set()).await);
    cluster.pass(60);
    assert!(write.is_done() && !first.is_done());
    cluster.elect(G1);
    assert_eq!(failure(cluster.finish(first)), NEVER);
    assert_eq!(failure(cluster.commit(0, id(1), None)), NEVER);
}

#[test]
fn a_first_statement_soon_does_without_a_claim_replica_that_is_paused_or_full() {
    for (session, is_full) in (0..10).flat_map(|session| [(session, false), (session, true)]) {
        let mut cluster = Cluster::with_stock();
        if is_full {
            cluster.set_disk_full(G1, true)
        } else {
            cluster.busy = Some(G1)
        }
        let began = cluster.instant();
        cluster.write_in(0, id(session), vec![add(0, 1)]).unwrap();
        assert!(cluster.instant() - began <= Duration::from_millis(15));
        cluster.commit(0, id(session), None).unwrap();
    }
}

#[test]
fn claim_replicas_follow_the_primaries_zones_so_that_no_transaction_waits_for_the_loss_of_one() {
    let sparing = Sparing { after_busy_for: Duration::from_secs(10), ..Sparing::default() };
    let balancer_period = Some(Duration::from_millis(200));
    let mut cluster = Cluster::configured(9, |config| Config { balancer_period, sparing, ..config });
    for number in 1..=4 {
        for (router, group) in (0..3).flat_map(|router| (0..9).map(move |group| (router, group))) {
            let (worker, place) = (cluster.worker(router), Place { zone: group / 3, machine: group });
            let lead = Lead { term: Term(1), place, successors: Vec::new(), backups_zones: Vec::new() };
            let primary = NodeId { group: GroupId(group), member: MemberId(1) };
            worker.handle_message(worker.now(), primary, NodeMessage::Lead(lead));
        }
        commit_in_each_session(&mut cluster, number);
    }
    for zone in 0..3 {
        let groups = || (3 * zone..3 * zone + 3).map(GroupId);
        groups().for_each(|group| cluster.lose_primary(group));
        let began = cluster.instant();
        assert_all_are_spent(&mut cluster, 4);
        assert!(cluster.instant() - began <= Duration::from_millis(3) * SESSIONS);
        groups().for_each(|group| cluster.elect(group));
    }
}
