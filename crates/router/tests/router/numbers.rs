//! A retryable write and a transaction under one number, which takes a write that its claim replicas never hear of.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::{Code, trusted};
use waybill_protocol::{CommitRequest, Document, GroupId, Request, TransactionId};
use waybill_router::{Advice, Inquiry, RecoveryToken, RemovalState, Sought, Status, WriteOp};

use crate::client::*;
use crate::cluster::{Cluster, Lose, SESSION_TIMEOUT};
use crate::losses::{accept_loss_of, move_site, outcomes_of, restored_from, status_or_code};

const REFUSED: Result<(), Advice> = Err(Advice::RerunTransaction);
/// The count of every document that the transaction inserts.
const OF_TRANSACTION: i32 = 7;

/// The transaction is open at these sites, through router 0.
fn open_at(cluster: &mut Cluster, sites: &[i32]) -> RecoveryToken {
    let inserts = sites.iter().map(|site| insert(rawdoc! { "_id": 10 + site, "site": *site, "count": OF_TRANSACTION }));
    cluster.write_in(0, id(1), inserts.collect()).unwrap()
}

fn lose_claims(cluster: &mut Cluster) {
    cluster.lose(
        |_, it| if matches!(it, Request::Commit(CommitRequest::Claim(_))) { Lose::Request } else { Lose::Nothing },
    );
}

#[test]
fn with_no_claim_replica_to_ask_a_receipt_still_answers_only_its_own_statement() {
    let searching = |amount: i32| update(rawdoc! { "_id": 1 }, rawdoc! { "$inc": { "count": amount } }, false, false);
    for (first, other) in [(add(1, 1), add(1, 2)), (searching(1), searching(2))] {
        let mut cluster = Cluster::with_stock();
        lose_claims(&mut cluster);
        let mut send = |router, write: &WriteOp| {
            let writes = vec![write.clone()];
            let outcomes =
                cluster.run(router, async |it| it.retryable(id(1)).write_bound(writes.clone(), writes, true).await);
            outcomes.map(|mut it| it.remove(0).result.unwrap()).map_err(|it| (it.cause.code, it.advice))
        };
        let applied = send(0, &first).unwrap();
        assert_eq!(send(1, &other), Err((Code::OutcomeUnknown, Advice::None)));
        assert_eq!(send(2, &first), Ok(applied));
        assert_eq!(cluster.counts(), [0, 1, 0]);
    }
}

#[test]
fn an_insert_whose_retry_may_go_elsewhere_waits_for_its_claim_replicas() {
    let mut cluster = Cluster::new(3);
    let key = bytes(rawdoc! { "_id": "hashed" });
    cluster.run(0, async move |it| it.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
    lose_claims(&mut cluster);
    let copies = Vec::from_iter((0..12).map(|copy| {
        cluster.start(usize::from(copy) % 3, async move |it| {
            let writes = vec![insert(rawdoc! { "_id": bson::oid::ObjectId::from_bytes([copy; 12]), "count": 1 })];
            let mut operation = it.worker.begin_beside_claim(it.retryable(id(1)).context, None).await?;
            operation.declare_writes([(STOCK, &writes[..])], None).await?;
            operation.write_options.may_get_new_ids = true;
            operation.write(STOCK, writes, true).await
        })
    }));
    cluster.pass(2000);
    cluster.heal();
    (0..3).for_each(|group| cluster.elect(GroupId(group)));
    let acknowledged = copies.into_iter().filter_map(|copy| cluster.finish(copy).ok()).count();
    assert!(acknowledged <= 1 && cluster.counts().len() == acknowledged, "{acknowledged}: {:?}", cluster.counts());
}

fn first_statement(site: i32) -> WriteOp {
    insert(rawdoc! { "_id": 20, "site": site, "count": 8 })
}

fn write_without_claim_replicas(cluster: &mut Cluster, site: i32) {
    lose_claims(cluster);
    let write = first_statement(site);
    cluster.run(1, async |it| it.retryable(id(1)).write(write).await).unwrap();
    cluster.heal();
}

/// The write is at site 2.
fn with_number_taken(sites: &[i32]) -> (Cluster, RecoveryToken) {
    let mut cluster = Cluster::with_stock();
    let token = open_at(&mut cluster, sites);
    write_without_claim_replicas(&mut cluster, 2);
    (cluster, token)
}

fn commit(cluster: &mut Cluster, router: usize, token: Option<RecoveryToken>) -> Result<(), Advice> {
    cluster.commit(router, id(1), token).map_err(|it| it.advice)
}

fn documents_of_transaction(cluster: &mut Cluster) -> usize {
    cluster.pass_until(Cluster::is_quiet);
    cluster.counts().into_iter().filter(|&count| count == OF_TRANSACTION).count()
}

fn remove(cluster: &mut Cluster, name: &'static str) {
    let remove = async move |it: Client| it.begin().await?.balancer().remove_group(name).await;
    let is_removed = |_| {
        cluster.pass(1000);
        cluster.run(1, remove).unwrap().state == RemovalState::Completed
    };
    assert!((0..1000).any(is_removed));
}

fn with_balancer() -> Cluster {
    Cluster::with_balancer(3, Some(Duration::from_secs(1))).split_by_site()
}

#[test]
fn a_commit_on_another_router_does_not_take_the_write_for_its_transaction() {
    for sites in [&[0][..], &[2], &[0, 2]] {
        for has_token in [false, true] {
            let (mut cluster, token) = with_number_taken(sites);
            let token = Some(token).filter(|_| has_token);
            for router in [2, 1, 0, 2] {
                assert_eq!(commit(&mut cluster, router, token.clone()), REFUSED, "{sites:?}, {has_token}, {router}");
            }
            assert_eq!(documents_of_transaction(&mut cluster), 0);
            assert_eq!(cluster.status(2, id(1)), Status::Committed, "the write has");
        }
    }
}

#[test]
fn nor_does_the_second_copy_of_a_prepare() {
    for sites in [&[2][..], &[0, 2]] {
        let (mut cluster, _) = with_number_taken(sites);
        cluster.lose(|to, it| {
            if to == G2 && matches!(it, Request::Commit(CommitRequest::Prepare(_))) {
                Lose::Reply
            } else {
                Lose::Nothing
            }
        });
        let committing = cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
        cluster.pass(50);
        assert!(!committing.is_done());
        cluster.heal();
        assert_eq!(cluster.finish(committing).map_err(|it| it.advice), REFUSED, "{sites:?}");
        assert_eq!(documents_of_transaction(&mut cluster), 0);
    }
}

#[test]
fn nor_does_a_commit_during_which_one_of_its_groups_is_lost() {
    for lost in [G1, G2] {
        let (mut cluster, _) = with_number_taken(&[0, 1, 2]);
        cluster.lose(|to, it| match it {
            Request::Commit(CommitRequest::Poll(_)) if to == G0 => Lose::Request,
            Request::Commit(CommitRequest::Prepare(_)) if to == G2 => Lose::Reply,
            _ => Lose::Nothing,
        });
        let committing = cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
        cluster.pass(100);
        cluster.form_again(lost);
        accept_loss_of(&mut cluster, lost);
        assert!(!committing.is_done());
        cluster.heal();
        assert_eq!(cluster.finish(committing).map_err(|it| it.advice), REFUSED, "without {lost:?}");
        assert_eq!(documents_of_transaction(&mut cluster), 0);
    }
}

#[test]
fn a_write_is_still_a_write_once_its_receipt_has_moved_or_expired_or_its_session_has_gone_on() {
    for (has_expired, next) in [(false, None), (true, None), (false, Some(2)), (false, Some(2000))] {
        let (mut cluster, _) = with_number_taken(&[0]);
        cluster.pass(if has_expired { 3 * SESSION_TIMEOUT.as_millis() as u64 } else { 0 });
        move_site(&mut cluster, 2, "g1");
        if let Some(number) = next {
            let next = TransactionId { number, ..id(1) };
            cluster.run(1, async move |it| it.retryable(next).write(add(2, 1)).await).unwrap();
        }
        [G1, G2].into_iter().for_each(|group| cluster.elect(group));
        assert_eq!(commit(&mut cluster, 2, None), REFUSED, "{has_expired}, {next:?}");
        assert_eq!(cluster.status(2, id(1)), Status::Committed);
    }
}

#[test]
fn a_removed_groups_ledger_tells_them_apart() {
    for has_committed in [false, true] {
        let mut cluster = with_balancer();
        let token = open_at(&mut cluster, &[0]);
        has_committed.then(|| commit(&mut cluster, 0, None).unwrap());
        write_without_claim_replicas(&mut cluster, 2);
        ["g2", "g0"].into_iter().for_each(|name| remove(&mut cluster, name));
        for token in [Some(token), None] {
            assert_eq!(commit(&mut cluster, 2, token), if has_committed { Ok(()) } else { REFUSED });
        }
        assert_eq!(cluster.status(2, id(1)), Status::Committed);
    }
}

/// The write's receipt reaches one of the transaction's groups while that is prepared, or once it has forgotten the outcome.
#[test]
fn a_write_never_hides_a_transaction_that_has_committed() {
    for is_prepared in [false, true] {
        let (mut cluster, token) = with_number_taken(&[0, 1]);
        let is_held_up = move |it: &Request| is_prepared && matches!(it, Request::Commit(CommitRequest::Decide(_)));
        cluster.lose(move |_, it| if is_held_up(it) { Lose::Request } else { Lose::Nothing });
        commit(&mut cluster, 0, None).unwrap();
        cluster.pass(100);
        assert_eq!(cluster.statuses().map(|it| it.prepared).sum::<usize>(), if is_prepared { 2 } else { 0 });
        move_site(&mut cluster, 2, "g0");
        move_site(&mut cluster, 2, "g1");
        cluster.heal();
        assert_eq!(documents_of_transaction(&mut cluster), 2);
        cluster.kill_router(0);
        for token in [Some(token), None] {
            assert_eq!(commit(&mut cluster, 2, token), Ok(()), "is prepared: {is_prepared}");
        }
    }
}

/// The first statement's receipt, which has moved there, lets the second run.
#[test]
fn nor_does_one_that_goes_on_in_the_transactions_group() {
    let (mut cluster, token) = with_number_taken(&[0]);
    commit(&mut cluster, 0, None).unwrap();
    move_site(&mut cluster, 2, "g0");
    lose_claims(&mut cluster);
    let batch = vec![first_statement(2), add(0, 1)];
    cluster.run(1, async |it| it.retryable(id(1)).begin().await?.write(STOCK, batch, true).await).unwrap();
    cluster.heal();
    assert_eq!(cluster.counts(), [1, 0, 0, OF_TRANSACTION, 8]);
    assert_eq!(commit(&mut cluster, 2, Some(token)), Ok(()));
}

/// The group that has both passes both on.
#[test]
fn a_transactions_commit_outlives_its_group_beside_a_writes_receipt() {
    let (mut cluster, token) = with_number_taken(&[0]);
    commit(&mut cluster, 0, None).unwrap();
    move_site(&mut cluster, 2, "g0");
    move_site(&mut cluster, 0, "g1");
    lose(&mut cluster, G0);
    assert_eq!(commit(&mut cluster, 2, Some(token)), Ok(()));
}

#[test]
fn a_commit_that_only_a_lost_group_knew_of_is_unknown_beside_the_write() {
    let (mut cluster, token) = with_number_taken(&[0]);
    commit(&mut cluster, 0, None).unwrap();
    lose(&mut cluster, G0);
    for token in [Some(token), None] {
        assert_eq!(commit(&mut cluster, 2, token), Err(Advice::RepeatCommit));
    }
}

#[test]
fn a_refused_commit_does_not_have_the_write_called_aborted_once_its_group_is_lost() {
    let mut cluster = Cluster::with_stock();
    cluster.run(1, async |it| it.retryable(id(1)).write(add(2, 1)).await).unwrap();
    assert_eq!(commit(&mut cluster, 2, None), REFUSED);
    lose(&mut cluster, G2);
    assert_eq!(status_or_code(&mut cluster, 2, id(1)), Err(Code::OutcomeUnknown));
}

#[test]
fn a_restored_backup_tells_them_apart() {
    for has_committed in [false, true] {
        let (mut cluster, _) = with_number_taken(&[0]);
        has_committed.then(|| commit(&mut cluster, 0, None).unwrap());
        let mut restored = restored_from(&mut cluster);
        let found = [Sought::Transaction, Sought::TransactionOrWrite].map(|sought| {
            let inquiry = Inquiry { given: id(1), sought, user: None, may_ask_of_others: true, ran_here: false };
            restored.run(1, async move |it| it.worker.restored_status(&inquiry).await).unwrap()
        });
        assert_eq!(found, [if has_committed { Status::Committed } else { Status::Aborted }, Status::Committed]);
    }
}

#[test]
fn so_does_one_by_an_earlier_release() {
    let (mut cluster, _) = with_number_taken(&[0]);
    let as_it_was = |outcome: &Document| {
        let mut outcome = bson::Document::try_from(trusted(outcome)).unwrap();
        for block in outcome.get_array_mut("blocks").into_iter().flatten() {
            block.as_document_mut().unwrap().remove("written");
        }
        bytes(RawDocumentBuf::try_from(&outcome).unwrap())
    };
    let outcomes = outcomes_of(&mut cluster).iter().map(as_it_was).collect();
    let mut restored = Cluster::new(1);
    restored.run(0, async |it| it.begin().await?.admin().restore_outcomes(outcomes).await).unwrap();
    let inquiry =
        Inquiry { given: id(1), sought: Sought::Transaction, user: None, may_ask_of_others: true, ran_here: false };
    let found = restored.run(1, async move |it| it.worker.restored_status(&inquiry).await);
    assert_ne!(found, Ok(Status::Committed), "the write was taken for a transaction");
}

/// What may happen to a ledger, or to the receipts that pass between ledgers.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Upheaval {
    Moves,
    Drop,
    Rename,
    Expiry,
    Elections,
    Loss,
    Removal,
}

impl Upheaval {
    const ALL: [Self; 7] =
        [Self::Moves, Self::Drop, Self::Rename, Self::Expiry, Self::Elections, Self::Loss, Self::Removal];

    /// Moves need the collection that was sharded, and all its groups.
    fn may_follow(self, first: Self) -> bool {
        self != first && (self != Self::Moves || matches!(first, Self::Expiry | Self::Elections))
    }

    fn befall(self, cluster: &mut Cluster) {
        match self {
            Self::Moves => {
                [(0, "g2"), (2, "g1"), (1, "g0")].into_iter().for_each(|(site, to)| move_site(cluster, site, to))
            }
            Self::Drop => {
                cluster.run(1, async |it| it.begin().await?.ddl().drop_collection(STOCK).await).unwrap();
                restock(cluster);
            }
            Self::Rename => {
                cluster
                    .run(1, async |it| it.begin().await?.ddl().rename_collection(STOCK, "freight.old", true).await)
                    .unwrap();
                restock(cluster);
            }
            Self::Expiry => cluster.pass(3 * SESSION_TIMEOUT.as_millis() as u64),
            Self::Elections => [G0, G1, G2].into_iter().for_each(|group| cluster.elect(group)),
            Self::Loss => lose(cluster, G1),
            Self::Removal => remove(cluster, "g0"),
        }
    }
}

fn restock(cluster: &mut Cluster) {
    cluster.run(1, async |it| it.write(first_statement(0)).await).unwrap();
}

/// Session 1 ends with its transaction, and session 2 with a write. `id(3)` is a change of shard key.
#[test]
fn a_drivers_transactions_stay_committed_among_its_writes() {
    let numbered = |session, number| TransactionId { number, ..id(session) };
    let pairs = Upheaval::ALL.into_iter().flat_map(|first| Upheaval::ALL.map(|then| [first, then]));
    for pair in pairs.filter(|[first, then]| then.may_follow(*first)) {
        let mut cluster = if pair.contains(&Upheaval::Removal) { with_balancer() } else { Cluster::with_sites() };
        let write = |cluster: &mut Cluster, id, write: WriteOp| {
            cluster.run(1, async move |it| it.retryable(id).write(write).await).unwrap();
        };
        let new = |number: i32, site: i32| insert(rawdoc! { "_id": number, "site": site, "count": 0 });
        let mut tokens = Vec::new();
        for session in [1, 2] {
            write(&mut cluster, numbered(session, 1), new(session as i32, 0));
            let inserts = [0, 2].map(|site| new(10 * session as i32 + 100 + site, site));
            tokens.push(cluster.write_in(0, numbered(session, 2), inserts.into()).unwrap());
            cluster.commit(0, numbered(session, 2), None).unwrap();
        }
        write(&mut cluster, numbered(2, 3), new(3, 2));
        write(&mut cluster, id(3), update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "site": 2 } }, false, false));
        cluster.kill_router(0);
        pair.into_iter().for_each(|upheaval| upheaval.befall(&mut cluster));
        for (session, token) in (1..).zip(tokens) {
            for token in [Some(token), None] {
                assert!(cluster.commit(2, numbered(session, 2), token).is_ok(), "{pair:?}: {session}");
            }
        }
        for write in [numbered(1, 1), numbered(2, 1), numbered(2, 3)] {
            assert_eq!(cluster.status(2, write), Status::Committed, "{pair:?}: {write:?}");
        }
        assert_ne!(status_or_code(&mut cluster, 2, id(3)), Ok(Status::Aborted), "{pair:?}");
    }
}

#[test]
fn a_drop_or_a_rename_leaves_them_apart() {
    for has_committed in [false, true] {
        for upheaval in [Upheaval::Drop, Upheaval::Rename] {
            let (mut cluster, token) = with_number_taken(&[0, 1]);
            has_committed.then(|| commit(&mut cluster, 0, None).unwrap());
            cluster.kill_router(0);
            upheaval.befall(&mut cluster);
            for token in [Some(token), None] {
                assert_eq!(commit(&mut cluster, 2, token), if has_committed { Ok(()) } else { REFUSED });
            }
            assert_eq!(cluster.status(2, id(1)), Status::Committed);
        }
    }
}

/// The transaction's commit is passed to a group that has the write, which goes on saying only that.
#[test]
fn a_commit_that_was_passed_to_the_writes_group_is_not_called_aborted_once_its_own_is_lost() {
    let (mut cluster, token) = with_number_taken(&[0]);
    commit(&mut cluster, 0, None).unwrap();
    move_site(&mut cluster, 0, "g2");
    assert_eq!(commit(&mut cluster, 2, None), Ok(()));
    lose(&mut cluster, G0);
    for token in [Some(token), None] {
        assert_ne!(commit(&mut cluster, 2, token), REFUSED);
    }
    assert_eq!(documents_of_transaction(&mut cluster), 1);
}

/// Its prepare in g0 has no write in it. The receipt comes there, and g0 is not told that g2 has committed.
#[test]
fn a_write_does_not_turn_an_abstention_into_a_refusal() {
    let mut cluster = Cluster::with_stock();
    let unchanged = update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$set": { "count": 0 } }, false, false);
    let token = cluster.write_in(0, id(1), vec![add(2, 1), unchanged]).unwrap();
    write_without_claim_replicas(&mut cluster, 1);
    cluster.lose(|to, it| match it {
        Request::Commit(CommitRequest::Prepare(_)) if to == G2 => Lose::Reply,
        Request::Commit(CommitRequest::Decide(_)) if to != G2 => Lose::Request,
        _ => Lose::Nothing,
    });
    let committing = cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
    cluster.pass(50);
    cluster.paused = Some(0);
    move_site(&mut cluster, 1, "g0");
    commit(&mut cluster, 1, Some(token.clone())).unwrap();
    cluster.pass(50);
    cluster.kill_router(1);
    cluster.form_again(G2);
    cluster.pass(10);
    cluster.heal();
    cluster.run(2, async |it| it.begin().await?.ddl().add_group_again("g2", vec!["g2".into()]).await).unwrap();
    cluster.pass_until(Cluster::is_quiet);
    assert_eq!(commit(&mut cluster, 2, Some(token)), Err(Advice::RepeatCommit));
    cluster.paused = None;
    assert_eq!(cluster.finish(committing).map_err(|it| it.advice), Err(Advice::RepeatCommit));
    assert_eq!(cluster.status(2, id(1)), Status::Committed, "the write has");
}

fn lose(cluster: &mut Cluster, group: GroupId) {
    cluster.form_again(group);
    accept_loss_of(cluster, group);
}
