//! Where a loss or a vouching has taken the evidence of an outcome, and what is left of it must still count.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{Change, CommitRequest, GroupId, Request, TransactionId};
use waybill_router::{Applied, RangeChoice, Result, Status};

use crate::client::*;
use crate::cluster::{Cluster, Lose};
use crate::losses::{accept_loss_of, begin_since_loss, status_or_code};

fn send(cluster: &mut Cluster, router: usize, id: TransactionId, site: i32) -> Result<Applied> {
    cluster.run(router, async move |it| it.retryable(id).write(add(site, 1)).await)
}

/// Router 1 accepts the loss. If it sent the write, it has not been able to report it before.
#[test]
fn a_write_that_only_its_router_and_a_lost_group_knew_of_is_not_called_aborted() {
    for (router, dies) in [(0, false), (0, true), (1, false)] {
        let mut cluster = Cluster::with_stock();
        let others = [G0, G1, GroupId::CATALOG];
        others.into_iter().for_each(|group| cluster.lose_primary(group));
        cluster.lose(|_, it| {
            if matches!(it, Request::Commit(CommitRequest::Claim(_))) { Lose::Request } else { Lose::Nothing }
        });
        send(&mut cluster, router, id(1), 2).unwrap();
        cluster.form_again(G2);
        others.into_iter().for_each(|group| cluster.elect(group));
        if router == 0 {
            cluster.pass(2000);
        }
        dies.then(|| cluster.restart_router(router));
        accept_loss_of(&mut cluster, G2);
        cluster.heal();
        assert_eq!(send(&mut cluster, 2, id(1), 2).unwrap_err().cause.code, Code::OutcomeUnknown);
        assert_eq!(status_or_code(&mut cluster, 2, id(1)), Err(Code::OutcomeUnknown), "{router}, {dies}");
        // A router that has died cannot say that it sent no other.
        let unsent = if dies { Err(Code::OutcomeUnknown) } else { Ok(Status::Aborted) };
        assert_eq!(status_or_code(&mut cluster, 2, TransactionId { number: 2, ..id(1) }), unsent);
    }
}

#[test]
fn a_write_that_goes_on_without_its_claim_replicas_after_a_loss_is_not_made_old_by_that_loss() {
    let mut cluster = Cluster::with_stock();
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    cluster.lose(
        |_, it| if matches!(it, Request::Commit(CommitRequest::Claim(_))) { Lose::Request } else { Lose::Nothing },
    );
    send(&mut cluster, 0, TransactionId { number: 2, ..id(1) }, 0).unwrap();
    cluster.heal();
    cluster.pass(2000);
    cluster.restart_router(2);
    assert_eq!(status_or_code(&mut cluster, 2, id(1)), Ok(Status::Aborted));
}

#[test]
fn an_outcome_that_was_called_unknown_stays_so_though_its_id_is_used_again() {
    let mut cluster = Cluster::new(1);
    let begin = |cluster: &mut Cluster, id| cluster.write_in(0, id, vec![insert(rawdoc! {})]).map(drop);
    for id in [id(1), id(2)] {
        begin(&mut cluster, id).unwrap();
        cluster.commit(0, id, None).unwrap();
    }
    cluster.form_again(G0);
    accept_loss_of(&mut cluster, G0);
    cluster.restart_router(0);
    let statuses = |cluster: &mut Cluster| [1, 2].map(|session| status_or_code(cluster, 1, id(session)));
    assert_eq!(statuses(&mut cluster), [Err(Code::OutcomeUnknown); 2]);
    begin(&mut cluster, id(1)).unwrap_err();
    cluster.run(0, async |it| it.worker.abort_transaction(id(2), None, None).await).unwrap_err();
    cluster.add_group(1);
    assert_eq!(statuses(&mut cluster), [Err(Code::OutcomeUnknown); 2]);
}

/// The miss that g1 stores for a copy of it must not pass for its result, once g0 has let the real receipt go.
#[test]
fn a_write_that_was_applied_is_not_told_that_it_missed() {
    let mut cluster = Cluster::new(3);
    cluster.run(0, async |it| it.write(insert(rawdoc! { "_id": 1, "site": 1, "count": 0 })).await).unwrap();
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, "g0").await).unwrap();
    assert_eq!(send(&mut cluster, 0, id(1), 1).unwrap().matched, 1);
    cluster.run(0, async |it| it.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
    assert_eq!(send(&mut cluster, 0, id(1), 1).unwrap().matched, 1);
    cluster.lose(|to, request| match request {
        Request::Write(write) if to != G0 && matches!(write.statements[0].change, Change::MissTentatively) => {
            Lose::Request
        }
        _ => Lose::Nothing,
    });
    let later = TransactionId { number: 2, ..id(1) };
    let _dying = cluster.start(2, async move |it| it.retryable(later).write(add(1, 1)).await);
    cluster.pass(50);
    cluster.restart_router(2);
    cluster.heal();
    assert_eq!(send(&mut cluster, 1, id(1), 1).unwrap_err().cause.code, Code::TransactionTooOld);
}

/// Router 0 is sent a command for g2 while every other group elects. Then both are lost.
fn status_after_a_silent_loss(is_write: bool) -> Result<Status, Code> {
    let mut cluster = Cluster::with_stock();
    let others = [G0, G1, GroupId::CATALOG];
    others.into_iter().for_each(|group| cluster.lose_primary(group));
    if is_write {
        send(&mut cluster, 0, id(1), 2).unwrap();
    } else {
        let _dying = cluster.start(0, async |it| it.in_transaction(id(1)).write(add(2, 1)).await);
        cluster.pass(600);
    }
    cluster.kill_router(0);
    cluster.form_again(G2);
    cluster.pass(10);
    others.into_iter().for_each(|group| cluster.elect(group));
    accept_loss_of(&mut cluster, G2);
    status_or_code(&mut cluster, 2, id(1))
}

/// Nothing that is left differs.
#[test]
fn a_write_whose_router_died_too_is_as_unknown_as_a_transaction_that_never_ran() {
    assert_eq!([false, true].map(status_after_a_silent_loss), [Err(Code::OutcomeUnknown); 2]);
}

/// The only group is lost with router 0, while the catalog elects. Then router 2 is sent a first statement.
fn status_of_a_transaction_after_a_silent_loss(had_committed: bool) -> Result<Status, Code> {
    let mut cluster = Cluster::new(1);
    cluster.run(0, async |it| it.write(insert(rawdoc! {})).await).unwrap();
    cluster.lose_primary(GroupId::CATALOG);
    if had_committed {
        cluster.write_in(0, id(1), vec![insert(rawdoc! {})]).unwrap();
        cluster.commit(0, id(1), None).unwrap();
    }
    cluster.kill_router(0);
    cluster.form_again(G0);
    cluster.pass(10);
    cluster.elect(GroupId::CATALOG);
    accept_loss_of(&mut cluster, G0);
    begin_since_loss(&mut cluster, 2, id(1), insert(rawdoc! {})).unwrap();
    status_or_code(&mut cluster, 1, id(1))
}

/// Nothing that is left differs.
#[test]
fn an_id_that_is_used_again_after_its_router_died_too_is_as_unknown_as_a_new_one() {
    assert_eq!([false, true].map(status_of_a_transaction_after_a_silent_loss), [Err(Code::OutcomeUnknown); 2]);
}
