//! "Aborted" is said only on proof, whichever routers have seen a loss, and whatever became of them.

use bson::rawdoc;
use waybill_catalog::SystemCollection;
use waybill_document::Code;
use waybill_protocol::{ClusterRequest, GroupId, Request, TransactionId};
use waybill_router::{Advice, Config, Erasure, Inquiry, Mode, RangeChoice, Sought, Status};

use crate::batches::delete;
use crate::client::*;
use crate::cluster::{Cluster, SESSION_TIMEOUT};
use crate::losses::{accept_loss_of, restored_from, status_or_code};
use crate::precommitted::hold_up;

const UNKNOWN: Result<Status, Code> = Err(Code::OutcomeUnknown);
const ABORTED: Result<Status, Code> = Ok(Status::Aborted);

fn numbered(number: u64) -> TransactionId {
    TransactionId { number, ..id(1) }
}

fn lose(cluster: &mut Cluster, group: GroupId) {
    cluster.form_again(group);
    accept_loss_of(cluster, group);
}

fn commit(cluster: &mut Cluster, router: usize, id: TransactionId, site: i32) {
    cluster.write_in(router, id, vec![insert(rawdoc! { "site": site })]).unwrap();
    cluster.commit(router, id, None).unwrap();
}

fn send(cluster: &mut Cluster, router: usize, id: TransactionId) -> Result<(), Code> {
    let sent = cluster.run(router, async move |it| it.retryable(id).write(insert(rawdoc! { "site": 0 })).await);
    sent.map(drop).map_err(|it| it.cause.code)
}

fn look(cluster: &mut Cluster, router: usize, id: TransactionId) -> Result<Status, Code> {
    cluster.run(router, async move |it| it.worker.look_at_transaction(id).await).map_err(|it| it.cause.code)
}

#[test]
fn a_router_that_has_just_started_does_not_call_a_lost_commit_aborted() {
    let mut cluster = Cluster::with_stock();
    [1, 2].into_iter().for_each(|session| commit(&mut cluster, 0, id(session), 2));
    lose(&mut cluster, G2);
    cluster.pass(3000);
    cluster.restart_router(2);
    assert_eq!(status_or_code(&mut cluster, 2, id(1)), UNKNOWN);
    cluster.restart_router(2);
    assert_eq!(cluster.commit(2, id(2), None).unwrap_err().advice, Advice::RepeatCommit);
}

#[test]
fn a_commit_that_such_a_router_has_found_is_not_called_aborted_after_a_loss() {
    let mut cluster = Cluster::with_stock();
    commit(&mut cluster, 0, id(1), 2);
    cluster.restart_router(2);
    assert_eq!(cluster.status(2, id(1)), Status::Committed);
    lose(&mut cluster, G2);
    assert_eq!(status_or_code(&mut cluster, 2, id(1)), UNKNOWN);
}

/// The fence is stored too late for the new group, so a committed ID has one.
#[test]
pub(crate) fn a_commit_in_a_group_that_was_added_during_its_status_is_never_called_aborted() {
    for is_lost_first in [false, true] {
        let election_wait = std::time::Duration::from_secs(1000);
        let mut cluster = Cluster::configured(3, |it| Config { election_wait, ..it }).split_by_site().stocked();
        let fences = SystemCollection::Fences.route().entry().id;
        hold_up(&mut cluster, move |_, it| matches!(it, Request::Write(write) if write.collection.id == fences));
        let asking = cluster.start(2, async |it| it.worker.transaction_status(id(1), None).await);
        cluster.pass(50);
        cluster.paused = Some(2);
        cluster.heal();
        // The refusals of an idle session are not passed on.
        cluster.pass(4 * SESSION_TIMEOUT.as_millis() as u64);
        cluster.add_group(3);
        let range = RangeChoice::Holding(bytes(rawdoc! { "site": 2 }));
        cluster.run(0, async |it| it.begin().await?.ddl().move_range(STOCK, range, "g3").await).unwrap();
        commit(&mut cluster, 0, id(1), 2);
        is_lost_first.then(|| lose(&mut cluster, GroupId(3)));
        cluster.paused = None;
        cluster.elect(GroupId::CATALOG);
        let first = cluster.finish(asking).map_err(|it| it.cause.code);
        assert_eq!(first, if is_lost_first { UNKNOWN } else { Ok(Status::Committed) });
        (!is_lost_first).then(|| lose(&mut cluster, GroupId(3)));
        assert_eq!([status_or_code(&mut cluster, 2, id(1)), look(&mut cluster, 2, id(1))], [UNKNOWN; 2]);
    }
}

#[test]
fn a_look_finds_a_commit_while_the_catalog_elects() {
    let mut cluster = Cluster::with_stock();
    commit(&mut cluster, 0, id(1), 2);
    cluster.lose_primary(GroupId::CATALOG);
    assert_eq!(look(&mut cluster, 2, id(1)), Ok(Status::Committed));
}

#[test]
fn nothing_runs_again_after_the_only_group_is_lost_if_its_router_lives_or_has_stopped() {
    for stops in [false, true] {
        let mut cluster = Cluster::new(1);
        send(&mut cluster, 0, id(1)).unwrap();
        commit(&mut cluster, 0, id(2), 0);
        if stops {
            cluster.run(0, async |it| it.worker.recovery().deregister().await).unwrap();
            assert_eq!(send(&mut cluster, 0, id(5)), Err(Code::HostUnreachable));
            cluster.kill_router(0);
        }
        lose(&mut cluster, G0);
        assert_eq!(send(&mut cluster, 1, id(1)), Err(Code::OutcomeUnknown), "{stops}");
        let again = cluster.write_in(2, id(2), vec![insert(rawdoc! {})]).unwrap_err();
        assert_eq!(again.cause.code, Code::ConflictingOperationInProgress, "{stops}");
        assert_eq!(send(&mut cluster, 1, numbered(2)), Ok(()));
        cluster.write_in(2, id(3), vec![insert(rawdoc! {})]).unwrap();
        assert_eq!([1, 2, 3].map(|it| status_or_code(&mut cluster, 1, id(it))), [UNKNOWN, UNKNOWN, ABORTED]);
    }
}

#[test]
fn nor_does_a_dead_routers_write_once_a_backup_has_its_effect() {
    let mut cluster = Cluster::new(1);
    (1..=2).for_each(|number| send(&mut cluster, 0, numbered(number)).unwrap());
    let listed = cluster.run(1, async |it| it.begin().await?.admin().list_outcomes(None).await).unwrap().documents;
    cluster.kill_router(0);
    lose(&mut cluster, G0);
    cluster.pass(5000);
    send(&mut cluster, 2, id(2)).unwrap();
    cluster.paused = Some(2);
    cluster.run(1, async |it| it.begin().await?.admin().restore_lost_outcomes(listed).await).unwrap();
    cluster.paused = None;
    assert!([1, 2].into_iter().all(|number| send(&mut cluster, 2, numbered(number)).is_err()));
    cluster.pass(2000);
    assert_eq!([2, 3].map(|number| send(&mut cluster, 2, numbered(number))), [Err(Code::TransactionTooOld), Ok(())]);
}

#[test]
fn transactions_since_a_loss_settle_though_a_router_never_reports() {
    let mut cluster = Cluster::with_stock();
    cluster.kill_router(0);
    lose(&mut cluster, G2);
    for number in [2, 4] {
        cluster.write_in(1, numbered(number), vec![add(0, 1)]).unwrap();
    }
    commit(&mut cluster, 1, numbered(5), 0);
    cluster.pass(100);
    let statuses = [1, 2, 3, 4, 6].map(|number| status_or_code(&mut cluster, 2, numbered(number)));
    assert_eq!(statuses, [UNKNOWN, ABORTED, UNKNOWN, ABORTED, ABORTED]);
}

#[test]
fn a_backup_from_after_the_only_groups_loss_does_not_call_its_commits_aborted() {
    let mut cluster = Cluster::new(1);
    commit(&mut cluster, 0, id(1), 0);
    lose(&mut cluster, G0);
    let mut restored = restored_from(&mut cluster);
    let (given, sought) = (id(1), Sought::TransactionOrWrite);
    let inquiry = Inquiry { given, sought, user: None, may_ask_of_others: true, ran_here: false };
    let status = restored.run(1, async move |it| it.worker.restored_status(&inquiry).await);
    assert_eq!(status.map_err(|it| it.cause.code), UNKNOWN);
}

#[test]
fn no_statement_takes_a_successors_word_for_a_snapshot_from_before_the_loss() {
    for statement in ["update", "insert", "read that locks"] {
        let mut cluster = Cluster::configured(3, |it| Config { lock_reads_after: 0, ..it });
        cluster = cluster.split_by_site().stocked();
        cluster.counts();
        let read = |site: i32| find(rawdoc! { "_id": site, "site": site });
        let at = (statement != "read that locks").then(|| cluster.worker(2).cluster_time());
        let first = Mode::Transaction { number: 1, start: true, at };
        cluster.run(2, async move |it| it.in_mode(id(1).session, first).find(read(0)).await).unwrap();
        lose(&mut cluster, G2);
        let outcome = cluster.run(2, async move |it| match (statement, it.in_transaction(id(1))) {
            ("update", it) => it.write(add(2, 1)).await.map(drop),
            ("insert", it) => it.write(insert(rawdoc! { "_id": 2, "site": 2 })).await.map(drop),
            (_, it) => it.find(read(2)).await.map(drop),
        });
        assert_eq!(outcome.map_err(|it| it.cause.code), Err(Code::SnapshotUnavailable), "{statement}");
    }
}

#[test]
fn a_replayed_commit_shows_no_later_number_to_be_new_until_an_operator_says_so() {
    let mut cluster = Cluster::new(1);
    [1, 2].into_iter().for_each(|number| commit(&mut cluster, 0, numbered(number), 0));
    cluster.kill_router(0);
    lose(&mut cluster, G0);
    commit(&mut cluster, 1, numbered(1), 0);
    cluster.pass(2000);
    assert_eq!(status_or_code(&mut cluster, 2, numbered(2)), UNKNOWN);

    cluster.run(1, async |it| it.begin().await?.admin().set_outcomes_unknown(false, None).await).unwrap();
    cluster.write_in(1, id(2), vec![insert(rawdoc! {})]).unwrap();
    assert_eq!([numbered(2), id(2)].map(|it| status_or_code(&mut cluster, 2, it)), [UNKNOWN, ABORTED]);
}

#[test]
fn a_router_that_is_cut_off_from_the_catalog_advises_no_rerun_of_what_a_restore_has_put_back() {
    let mut cluster = Cluster::new(1);
    let may_rerun =
        |cluster: &mut Cluster, id| cluster.run(2, async move |it| it.worker.check_not_put_back(id).await).is_ok();
    commit(&mut cluster, 0, id(1), 0);
    let listed = cluster.run(1, async |it| it.begin().await?.admin().list_outcomes(None).await).unwrap().documents;
    cluster.kill_router(0);
    lose(&mut cluster, G0);
    cluster.pass(5000);
    cluster.drop_link(2, GroupId::CATALOG);
    assert!(may_rerun(&mut cluster, id(2)));
    let restore = async |it: Client| {
        it.begin().await?.admin().restore_lost_outcomes(listed).await?;
        let (erasure, mut next) = (Erasure::BeforeLoss(it.worker.cluster_time()), Some(None));
        while let Some(resume) = next {
            next = it.begin().await?.admin().mark_erased_outcomes("monday", erasure, resume).await?.map(Some);
        }
        waybill_router::Result::<()>::Ok(())
    };
    cluster.run(1, restore).unwrap();
    assert!(!may_rerun(&mut cluster, id(1)));
    cluster.mend_link(2, GroupId::CATALOG);
    assert_eq!([1, 2].map(|session| may_rerun(&mut cluster, id(session))), [false, true]);
}

#[test]
fn a_successor_that_is_still_joining_records_its_deletions() {
    let mut cluster = Cluster::with_stock();
    let before = cluster.worker(0).cluster_time();
    cluster.form_again(G2);
    hold_up(&mut cluster, |to, it| to == G2 && matches!(it, Request::Cluster(ClusterRequest::Enrol(_))));
    let accepting = cluster.start(1, async |it| it.begin().await?.ddl().add_group_again("g2", vec!["g2".into()]).await);
    cluster.pass(2000);
    cluster.run(0, async |it| it.write(insert(rawdoc! { "_id": 2, "site": 2 })).await).unwrap();
    for site in [1, 2] {
        cluster.run(0, async move |it| it.write(delete(rawdoc! { "site": site })).await).unwrap();
    }
    cluster.heal();
    cluster.elect(G2);
    cluster.finish(accepting).unwrap();
    let (mut deletions, mut resume) = (0, None);
    for _ in 0..3 {
        let page =
            cluster.run(0, async move |it| it.begin().await?.admin().list_deletions(before, resume).await).unwrap();
        (deletions, resume) = (deletions + page.deletions.len(), Some(page.resume));
    }
    assert_eq!(deletions, 2);
}
