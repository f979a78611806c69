//! What is said of commits that a restore in place has erased.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, GroupId, TransactionId};
use waybill_router::{Erasure, Inquiry, Mode, RemovalState, Sought, Status, WriteOp};

use crate::client::*;
use crate::cluster::{Cluster, Lose};
use crate::losses::{accept_loss_of, outcomes_of};

/// As the tool does it, through router 1.
fn restore(cluster: &mut Cluster, name: &'static str, outcomes: &[Document]) {
    let label = |outcome: &Document| {
        let mut outcome = bson::Document::try_from(trusted(outcome)).unwrap();
        outcome.insert("backup", name);
        bytes(RawDocumentBuf::try_from(&outcome).unwrap())
    };
    let outcomes = outcomes.iter().map(label).collect();
    let restore = async move |client: Client| {
        let document = insert(rawdoc! { "site": 1, "_id": 1, "count": 0 });
        client.begin().await?.write("staging.part", vec![document], true).await?;
        client.begin().await?.admin().restore_outcomes(outcomes).await?;
        let mut next = Some(None);
        while let Some(resume) = next {
            next = client.begin().await?.admin().mark_erased_outcomes(name, Erasure::All, resume).await?.map(Some);
        }
        client.begin().await?.ddl().rename_collection("staging.part", STOCK, true).await
    };
    cluster.run(1, restore).unwrap();
}

fn commit(cluster: &mut Cluster, id: TransactionId) {
    cluster.write_in(0, id, vec![add(1, 1)]).unwrap();
    cluster.commit(0, id, None).unwrap();
}

fn confirm(cluster: &mut Cluster, router: usize, given: TransactionId) -> Result<Status, Code> {
    let inquiry =
        Inquiry { given, sought: Sought::TransactionOrWrite, user: None, may_ask_of_others: true, ran_here: false };
    cluster.run(router, async move |it| it.worker.confirm_commit(&inquiry).await).map_err(|it| it.cause.code)
}

#[test]
fn a_router_that_is_cut_off_from_the_catalog_confirms_no_erased_commit() {
    let mut cluster = Cluster::with_stock();
    let outcomes = outcomes_of(&mut cluster);
    commit(&mut cluster, id(1));
    cluster.drop_link(0, GroupId::CATALOG);
    assert_eq!(confirm(&mut cluster, 0, id(1)), Ok(Status::Committed));
    restore(&mut cluster, "monday", &outcomes);
    assert_eq!(confirm(&mut cluster, 0, id(1)), Ok(Status::Pending));
    cluster.mend_link(0, GroupId::CATALOG);
    assert_eq!(confirm(&mut cluster, 0, id(1)), Err(Code::OutcomeUnknown));
}

#[test]
fn nor_does_a_group_that_was_removed_before_the_restore() {
    let mut cluster = Cluster::with_balancer(3, Some(Duration::from_millis(200))).split_by_site().stocked();
    let outcomes = outcomes_of(&mut cluster);
    commit(&mut cluster, id(1));
    assert_eq!(confirm(&mut cluster, 2, id(1)), Ok(Status::Committed));
    let others = [GroupId::CATALOG, G0, G1];
    others.into_iter().for_each(|group| cluster.drop_link(2, group));
    let remove = async |client: Client| client.begin().await?.balancer().remove_group("g2").await;
    while cluster.run(0, remove).unwrap().state != RemovalState::Completed {
        cluster.pass(200);
    }
    restore(&mut cluster, "monday", &outcomes);
    assert_ne!(confirm(&mut cluster, 2, id(1)), Ok(Status::Committed));
    others.into_iter().for_each(|group| cluster.mend_link(2, group));
    assert_eq!(confirm(&mut cluster, 2, id(1)), Err(Code::OutcomeUnknown));
}

/// Router 0 has the replaced collection's route, and has read nothing from the catalog since.
#[test]
fn the_retry_of_an_erased_write_is_not_answered_from_its_receipt() {
    let keyless = update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "count": 1 } }, false, false);
    for (write, is_dropped) in [(add(1, 1), false), (keyless, false), (add(1, 1), true)] {
        let mut cluster = Cluster::with_stock();
        let send = |write: WriteOp| async move |it: Client| it.retryable(id(1)).write(write).await;
        let outcomes = outcomes_of(&mut cluster);
        cluster.run(0, send(write.clone())).unwrap();
        cluster.paused = Some(0);
        restore(&mut cluster, "monday", &outcomes);
        if is_dropped {
            cluster.run(1, async |it| it.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
        }
        cluster.paused = None;
        let cause = cluster.run(0, send(write.clone())).expect_err(&format!("{write:?}, {is_dropped}")).cause;
        assert!(cause.code == Code::OutcomeUnknown && cause.message.contains("monday"), "{write:?}: {cause:?}");
    }
}

#[test]
fn a_restore_spares_only_what_its_own_backup_has() {
    let mut cluster = Cluster::with_stock();
    let [first, second, third, later] = [1, 2, 600, 601].map(|number| TransactionId { number, ..id(1) });
    commit(&mut cluster, first);
    let monday = outcomes_of(&mut cluster);
    commit(&mut cluster, second);
    let tuesday = outcomes_of(&mut cluster);
    commit(&mut cluster, third);
    let (committed, unknown) = (Ok(Status::Committed), Err(Code::OutcomeUnknown));
    restore(&mut cluster, "tuesday", &tuesday);
    assert_eq!([first, second, third].map(|id| confirm(&mut cluster, 2, id)), [committed, committed, unknown]);
    restore(&mut cluster, "monday", &monday);
    commit(&mut cluster, later);
    let all = [first, second, third, later];
    assert_eq!(all.map(|id| confirm(&mut cluster, 2, id)), [committed, unknown, unknown, committed]);

    cluster.pass(2000);
    cluster.lose(|to, _| if to == GroupId::CATALOG { Lose::Request } else { Lose::Nothing });
    assert_eq!(confirm(&mut cluster, 2, later), committed, "a later commit needs no catalog");
}

#[test]
fn a_repair_marks_the_restored_commits_that_it_does_not_put_back() {
    for (backup, is_in_part, is_whole) in [("monday", true, false), ("sunday", false, false), ("monday", false, true)] {
        let mut cluster = Cluster::new(1);
        cluster.write_in(0, id(1), vec![insert(rawdoc! {})]).unwrap();
        cluster.commit(0, id(1), None).unwrap();
        let outcomes = outcomes_of(&mut cluster);
        restore(&mut cluster, "monday", &outcomes);
        (0..3).for_each(|router| cluster.restart_router(router));
        cluster.form_again(G0);
        accept_loss_of(&mut cluster, G0);
        cluster.pass(5000);
        let repair = async move |it: Client| {
            let held = outcomes.into_iter().filter(|it| backup == "monday" && trusted(it).get_array("blocks").is_ok());
            it.begin().await?.admin().restore_lost_outcomes(held.collect()).await?;
            let (time, mut next) = (it.worker.cluster_time(), Some(None));
            let erasure = if is_in_part { Erasure::AllBeforeLoss(time) } else { Erasure::BeforeLoss(time) };
            while let Some(resume) = next {
                next = it.begin().await?.admin().mark_erased_outcomes(backup, erasure, resume).await?.map(Some);
            }
            waybill_router::Result::<()>::Ok(())
        };
        cluster.run(1, repair).unwrap();
        let expected = if is_whole { Ok(Status::Committed) } else { Err(Code::OutcomeUnknown) };
        assert_eq!(confirm(&mut cluster, 2, id(1)), expected, "from {backup}, in part: {is_in_part}");
    }
}

#[test]
fn a_repair_marks_the_retryable_writes_from_between_its_backup_and_the_loss() {
    let mut cluster = Cluster::with_stock();
    let write = |cluster: &mut Cluster, id: TransactionId| {
        let mode = Mode::Retryable { number: id.number };
        cluster.run(0, async move |it| it.in_mode(id.session, mode).write(add(0, 1)).await).unwrap();
    };
    write(&mut cluster, id(1));
    cluster.form_again(G2);
    accept_loss_of(&mut cluster, G2);
    cluster.pass(5000);
    write(&mut cluster, id(2));
    let repair = async move |it: Client| {
        let (erasure, mut next) = (Erasure::BeforeLoss(it.worker.cluster_time()), Some(None));
        while let Some(resume) = next {
            next = it.begin().await?.admin().mark_erased_outcomes("monday", erasure, resume).await?.map(Some);
        }
        waybill_router::Result::<()>::Ok(())
    };
    cluster.run(1, repair).unwrap();
    // Another group took it, but its range may have moved to the lost one since.
    assert_eq!([1, 2].map(|it| confirm(&mut cluster, 2, id(it))), [Err(Code::OutcomeUnknown), Ok(Status::Committed)]);
}

#[test]
fn a_backup_inherits_nothing_from_a_restore_after_its_time() {
    let mut cluster = Cluster::with_stock();
    commit(&mut cluster, id(1));
    let outcomes = outcomes_of(&mut cluster);
    let at = Some(cluster.run(1, async |it| it.begin().await?.admin().hold_snapshot().await).unwrap());
    restore(&mut cluster, "monday", &outcomes);
    let inherits = async move |client: Client| {
        let (client, mut next, mut listed) =
            (client.in_mode(id(9).session, Mode::Snapshot { at }), Some(None), Vec::new());
        while let Some(resume) = next {
            let page = client.begin().await.unwrap().admin().list_outcomes(resume).await.unwrap();
            listed.extend(page.documents);
            next = page.resume.map(Some);
        }
        listed.iter().any(|it| trusted(it).get_str("backup").is_ok())
    };
    assert!(!cluster.run(1, inherits));
}
