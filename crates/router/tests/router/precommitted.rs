//! What pre-committing a commit preserves when a group is lost. Each story is also run without the rule that it is about.

use std::panic::catch_unwind;
use std::time::Duration;

use bson::rawdoc;
use waybill_protocol::{
    Attempt, CommitRequest, GroupId, Request, Rule, Term, Timestamp, TransactionId, decode, encode, request,
};
use waybill_router::{Advice, Mode, Status};
use waybill_storage::{Batch, Mutation, Scan, Store, Table};

use crate::client::*;
use crate::cluster::{Cluster, Lose};
use crate::losses::accept_loss_of;
use crate::{epochs, one_round};

#[test]
fn switching_off_any_rule_for_losses_is_caught() {
    for &rule in Rule::FOR_LOSSES {
        let story: fn() = match rule {
            Rule::PrecommitCommit => an_acknowledged_commit_outlives_any_of_its_groups,
            Rule::AbortNotPrecommitted => a_refusal_that_was_reported_outlives_its_group,
            Rule::KeepPrecommittedTime => a_read_that_a_lost_group_has_answered_misses_all_of_a_later_commit,
            Rule::DoubtSuccessor => a_successors_refusal_is_not_reported_for_a_commit,
            Rule::AbortDroppedByDonor => one_round::one_that_its_lost_group_had_dropped_before_a_move_commits_nowhere,
            Rule::EpochRaisesClocks => epochs::a_named_time_sees_no_half_of_a_successors_transaction,
            Rule::BoundNamedTimes => epochs::nor_does_one_that_is_far_above_the_catalogs_clock,
            Rule::EndOldSnapshots => epochs::nor_does_a_transaction_that_a_lost_group_has_answered,
            Rule::CommitInOwnEpoch => {
                epochs::a_transaction_that_lost_claim_replicas_have_refused_to_a_rival_does_not_commit
            }
            Rule::RefuseOldClaims => {
                epochs::an_id_that_lost_claim_replicas_have_let_commit_is_not_run_again_or_called_aborted
            }
            Rule::ReportRefusals => crate::compound_losses::nor_does_one_that_a_router_which_is_left_has_refused,
            Rule::FenceIsNoProof => {
                crate::witnesses::a_commit_in_a_group_that_was_added_during_its_status_is_never_called_aborted
            }
            Rule::RecordReservations => crate::reservations::a_number_that_format_30_reserved_counts_as_used,
            Rule::CarryReservations => crate::reservations::reservations_follow_their_claim_replicas,
            Rule::MarkContested => crate::anchors::a_rival_stops_a_commit_whose_anchor_does_not_vote,
            Rule::AnchorMustVote => crate::anchors::a_rival_stops_a_commit_whose_anchor_does_not_vote,
            Rule::PollAllIfPassed => crate::anchors::a_rival_stops_a_commit_after_the_next_number_has_begun,
            Rule::RecordAnchored => crate::anchors::a_commit_that_only_its_lost_anchor_knew_of_is_not_called_aborted,
            Rule::MatchEitherOutcome => a_read_waits_for_a_match_that_a_write_and_its_follower_make_together,
            _ => panic!("{rule:?} has no story"),
        };
        Rule::switch_off(Some(rule));
        assert!(catch_unwind(story).is_err(), "{rule:?} is not caught");
    }
}

/// Through router 0, it adds one at every site.
fn with_open_transaction() -> Cluster {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), (0..3).map(|site| add(site, 1)).collect()).unwrap();
    cluster
}

pub(crate) fn hold_up(cluster: &mut Cluster, is_held_up: impl Fn(GroupId, &Request) -> bool + 'static) {
    cluster.lose(move |to, it| if is_held_up(to, it) { Lose::Request } else { Lose::Nothing });
}

fn is_decision(_: GroupId, request: &Request) -> bool {
    matches!(request, Request::Commit(CommitRequest::Decide(_)))
}

/// Router 0 dies with them.
fn lose(cluster: &mut Cluster, groups: &[GroupId]) {
    cluster.kill_router(0);
    groups.iter().for_each(|&group| cluster.form_again(group));
    groups.iter().for_each(|&group| accept_loss_of(cluster, group));
    cluster.heal();
}

#[test]
fn an_acknowledged_commit_outlives_any_of_its_groups() {
    for lost in [&[G0][..], &[G1], &[G2], &[G0, G1], &[G0, G2], &[G1, G2]] {
        let mut cluster = with_open_transaction();
        hold_up(&mut cluster, is_decision);
        cluster.commit(0, id(1), None).unwrap();
        [G0, G1, G2].into_iter().for_each(|group| cluster.elect(group));
        lose(&mut cluster, lost);
        assert_eq!(cluster.counts(), vec![1; 3 - lost.len()], "without {lost:?}");
        assert_eq!(cluster.status(2, id(1)), Status::Committed);
    }
}

/// No other group has heard of it.
#[test]
fn a_refusal_that_was_reported_outlives_its_group() {
    let mut cluster = Cluster::with_stock();
    let token = cluster.write_in(0, id(1), (0..3).map(|site| add(site, 1)).collect()).unwrap();
    cluster.deliver_again(G2, Request::Commit(CommitRequest::Poll(request::Poll { id: id(1), attempt: None })));
    hold_up(&mut cluster, is_decision);
    let told = [cluster.commit(0, id(1), None), cluster.commit(2, id(1), Some(token.clone()))];
    assert_eq!(told.map(|it| it.unwrap_err().advice), [Advice::RerunTransaction; 2]);
    assert_eq!(cluster.statuses().filter(|status| status.prepared == 1).count(), 2);
    lose(&mut cluster, &[G2]);
    assert_eq!((cluster.counts(), cluster.status(2, id(1))), (vec![0, 0], Status::Aborted));
    assert_eq!(cluster.commit(1, id(1), Some(token)).unwrap_err().advice, Advice::RerunTransaction);
}

/// The token names G2 alone, and G1 refuses. G0 has not heard when both are lost.
#[test]
fn so_does_an_abort_that_an_early_token_has_found() {
    for lost in [&[][..], &[G1], &[G2], &[G1, G2]] {
        let mut cluster = Cluster::with_stock();
        let token = cluster.write_in(0, id(1), vec![add(2, 1)]).unwrap();
        cluster.write_in(0, id(1), vec![add(0, 1), add(1, 1)]).unwrap();
        cluster.deliver_again(G1, Request::Commit(CommitRequest::Poll(request::Poll { id: id(1), attempt: None })));
        hold_up(&mut cluster, |to, it| to == G0 && is_decision(to, it));
        let brought = Some(token.clone());
        cluster.start(0, async |it| it.worker.commit_transaction(id(1), brought, None).await);
        cluster.pass(50);
        assert_eq!(cluster.commit(2, id(1), Some(token)).unwrap_err().advice, Advice::RerunTransaction);
        lose(&mut cluster, lost);
        assert_eq!(cluster.counts(), vec![0; 3 - lost.len()], "without {lost:?}");
    }
}

/// G2 answers the read before it prepares, so only its vote is later than the read. The others have not been told the decision.
#[test]
fn a_read_that_a_lost_group_has_answered_misses_all_of_a_later_commit() {
    for (is_named, lead) in [(false, 0), (false, 60), (true, 0), (true, 60)] {
        let mut cluster = with_open_transaction();
        hold_up(&mut cluster, |to, it| {
            to == G2
                && matches!(it, Request::Commit(CommitRequest::Prepare(_)) | Request::Commit(CommitRequest::Poll(_)))
        });
        let committing = cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
        cluster.pass(20);
        cluster.set_clock_ahead(G2, Duration::from_secs(lead));
        cluster.run(2, async |it| it.write(insert(rawdoc! { "_id": 3, "site": 3, "count": 0 })).await).unwrap();
        let mode = if is_named { Mode::Snapshot { at: Some(cluster.worker(2).cluster_time()) } } else { Mode::Plain };
        let reading = cluster.start(2, async move |it| it.in_mode(id(2).session, mode).find(find(rawdoc! {})).await);
        cluster.pass(20);
        hold_up(&mut cluster, |to, it| is_decision(to, it) || matches!(it, Request::Commit(CommitRequest::Poll(_))));
        cluster.finish(committing).unwrap();
        assert!(!reading.is_done());
        let acknowledged = Mode::Snapshot { at: Some(cluster.worker(0).cluster_time()) };
        lose(&mut cluster, &[G2]);
        // A plain read may start again.
        let counts = numbers(&cluster.finish(reading).unwrap(), "count");
        assert!(counts == [0; 4] || counts == [1, 1] && !is_named, "{counts:?}");
        let left = find(rawdoc! { "site": { "$lt": 2 } });
        let found = cluster.run(1, async move |it| it.in_mode(id(3).session, acknowledged).find(left).await);
        assert_eq!(numbers(&found.unwrap(), "count"), [1, 1]);
    }
}

/// The router is still waiting for G2's pre-commit, and asks the successor for it.
#[test]
fn a_successors_refusal_is_not_reported_for_a_commit() {
    let mut cluster = with_open_transaction();
    hold_up(&mut cluster, |to, it| to == G2 && matches!(it, Request::Commit(CommitRequest::Precommit(_))));
    let committing = cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
    cluster.pass(50);
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    cluster.heal();
    assert_eq!((cluster.finish(committing), cluster.counts()), (Ok(()), vec![1, 1]));
}

/// The first transaction labels site 0 and sets its count to 10. Only G0 has its pre-commit. The second adds 1, and is acknowledged.
fn with_follower_of_a_precommitted_write() -> Cluster {
    let mut cluster = Cluster::with_stock();
    let label = update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$set": { "count": 10, "label": 1 } }, false, false);
    cluster.write_in(0, id(1), vec![label, add(2, 1)]).unwrap();
    cluster.write_in(1, id(2), vec![add(1, 1)]).unwrap();
    cluster.set_clock_ahead(G2, Duration::from_secs(5));
    hold_up(&mut cluster, |to, it| to == G2 && matches!(it, Request::Commit(CommitRequest::Precommit(_))));
    cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
    cluster.pass(10);
    cluster.write_in(1, id(2), vec![add(0, 1)]).unwrap();
    cluster.commit(1, id(2), None).unwrap();
    cluster
}

#[test]
fn a_read_waits_for_a_match_that_a_write_and_its_follower_make_together() {
    for elects in [false, true] {
        let mut cluster = with_follower_of_a_precommitted_write();
        elects.then(|| cluster.elect(G0));
        let read = cluster.start(2, async |it| it.find(find(rawdoc! { "site": 0, "count": 11, "label": 1 })).await);
        cluster.pass(500);
        cluster.heal();
        assert_eq!(cluster.finish(read).unwrap().len(), 1);
        assert_eq!(cluster.counts(), [11, 1, 1]);
    }
}

#[test]
fn a_follower_shows_nothing_of_its_write_and_outlives_any_group() {
    for (lost, counts) in [(G0, [1, 0]), (G1, [11, 1]), (G2, [11, 1])] {
        let mut cluster = with_follower_of_a_precommitted_write();
        let read = cluster.start(2, async |it| it.find(find(rawdoc! { "site": 0 })).await);
        cluster.pass(500);
        assert!(!read.is_done());
        lose(&mut cluster, &[lost]);
        assert_eq!(cluster.counts(), counts);
        assert_eq!(cluster.status(2, id(2)), Status::Committed);
        cluster.pass_until(Cluster::is_quiet);
    }
}

/// Rewrites the group's prepare as format 29 would have stored it, with a group to abort last and a foothold.
pub(crate) fn put_in_format_29(
    cluster: &mut Cluster,
    group: GroupId,
    needs_precommitting: bool,
    is_precommitted: bool,
) {
    let (mut store, mut batch) = (cluster.store_of(group), Batch::default());
    let prepares = Scan { table: Table::Records, start: b"p", end: b"q", reverse: false, one_document: false };
    let mut rows = store.scan(prepares);
    assert!(rows.advance().unwrap());
    let (key, row) = (rows.key().to_vec(), rows.value().to_vec());
    drop(rows);
    let head = encode(&decode::<(TransactionId, Attempt, Vec<GroupId>)>(&row).unwrap());
    let value = [
        &head[..],
        &encode(&(Some(G2), needs_precommitting)),
        &row[head.len() + 2..row.len() - 1],
        &encode(&vec![(G2, Term(1), Timestamp(1))]),
    ];
    batch.push(Mutation::Put { table: Table::Records, key: &key, value: &value.concat() });
    if is_precommitted {
        batch.push(Mutation::Put {
            table: Table::Records,
            key: &[b"q", &key[1..], &[0]].concat(),
            value: &encode(&true),
        });
    }
    store.apply_entry(&batch.into_entry()).unwrap();
    cluster.vouch_for(group, store);
}

/// These groups have prepared it, and no router has settled it.
pub(crate) fn with_prepares_of_format_29(
    prepared: &[GroupId],
    needs_precommitting: bool,
    precommitted: &[GroupId],
) -> Cluster {
    let mut cluster = with_open_transaction();
    (!prepared.contains(&G2)).then(|| {
        cluster.deliver_again(G2, Request::Commit(CommitRequest::Poll(request::Poll { id: id(1), attempt: None })))
    });
    hold_up(&mut cluster, |to, it| {
        is_decision(to, it)
            || matches!(it, Request::Commit(CommitRequest::Precommit(request::Precommit { lost, .. })) if lost.is_empty())
    });
    cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
    cluster.pass(50);
    cluster.restart_router(0);
    prepared
        .iter()
        .for_each(|group| put_in_format_29(&mut cluster, *group, needs_precommitting, precommitted.contains(group)));
    cluster
}

#[test]
fn a_prepare_of_format_29_commits_if_it_may_have_been_acknowledged() {
    for (needs_precommitting, precommitted) in [(false, &[][..]), (true, &[G0]), (true, &[])] {
        for lost in [&[][..], &[G2], &[G2, G0]] {
            let mut cluster = with_prepares_of_format_29(&[G0, G1, G2], needs_precommitting, precommitted);
            lose(&mut cluster, lost);
            let commits = lost.is_empty() || !needs_precommitting || precommitted.iter().any(|it| !lost.contains(it));
            assert_eq!(
                cluster.counts(),
                vec![i32::from(commits); 3 - lost.len()],
                "{precommitted:?}, without {lost:?}"
            );
            cluster.pass_until(Cluster::is_quiet);
        }
    }
}

#[test]
fn its_refusal_is_not_reported_while_it_could_be_lost_with_its_group() {
    let mut cluster = with_prepares_of_format_29(&[G0, G1], false, &[]);
    let repeat = cluster.start(2, async |it| it.worker.commit_transaction(id(1), None, None).await);
    cluster.pass(500);
    assert!(!repeat.is_done());
    cluster.heal();
    assert_eq!(cluster.finish(repeat).unwrap_err().advice, Advice::RerunTransaction);
    assert_eq!(cluster.counts(), [0; 3]);
}
