//! Many transactions incrementing one document at once.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::{Code, trusted};
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::*;

const TWO_GROUPS: [GroupId; 2] = [GROUP, GroupId(1)];

fn take(amount: i32) -> Change {
    update(rawdoc! { "_id": 1, "count": { "$gte": amount } }, rawdoc! { "$inc": { "count": -amount } })
}

/// Transactions that will all share document 1, which holds 10: it has changed since they began.
fn contenders<const N: usize>() -> (Primary, [Transaction; N]) {
    let mut primary = Primary::new(ShardConfig::default());
    for id in [1, 2] {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "count": 11, "text": "x".repeat(300) })));
    }
    let transactions = [(); N].map(|()| Transaction { may_share: true, ..primary.begin() });
    primary.pass(1);
    primary.write(take(1));
    (primary, transactions)
}

fn share(primary: &mut Primary, transaction: &mut Transaction, change: Change) {
    let write = primary.send_in(transaction, change, true);
    assert!(matches!(primary.await_answer(write), Ok(Reply::Written(Written { shared: true, .. }))));
}

fn prepare(primary: &mut Primary, transaction: &Transaction) -> (Attempt, Timestamp) {
    let Vote::Prepared { participant_list, time } = primary.prepare(transaction, &TWO_GROUPS) else {
        panic!("refused")
    };
    (participant_list.attempt, time)
}

fn count_at(primary: &mut Primary, time: Timestamp) -> i32 {
    let (documents, _) = primary.read(primary.read_request(query(rawdoc! { "_id": 1 }), ReadTime::At(time), None));
    trusted(&documents[0]).get_i32("count").unwrap()
}

#[test]
fn increments_decided_out_of_order_are_exact_at_every_time_even_across_a_failover() {
    let (mut primary, mut transactions) = contenders::<4>();
    for (transaction, amount) in transactions.iter_mut().zip([1, 2, 4, 3]) {
        share(&mut primary, transaction, take(amount));
    }
    let [first, second, third, fourth] = transactions.map(|transaction| prepare(&mut primary, &transaction));
    primary.fail_over();
    let (early, late) = (fourth.1.after(Duration::from_secs(1)), fourth.1.after(Duration::from_secs(2)));
    let decisions =
        [(first, late), (second, early), (third, late)].map(|((attempt, _), time)| (attempt, Decision::Commit(time)));
    let decisions = decisions.into_iter().chain([(fourth.0, Decision::Abort)]);
    let sent: Vec<_> =
        decisions.map(|(attempt, decision)| primary.send(request::Decide { attempt, decision })).collect();
    sent.into_iter().for_each(|id| drop(primary.await_answer(id).unwrap()));
    primary.fail_over();
    assert_eq!([fourth.1, early, late].map(|time| count_at(&mut primary, time)), [10, 8, 3]);
}

#[test]
fn a_guard_that_depends_on_the_others_waits_for_them() {
    let (mut primary, [mut first, mut second]) = contenders();
    share(&mut primary, &mut first, take(7));
    let write = primary.send_in(&mut second, take(7), true);
    primary.pass(50);
    assert!(primary.answer(write).is_none());
    let (attempt, time) = prepare(&mut primary, &first);
    primary.send(request::Decide { attempt, decision: Decision::Commit(time) });
    assert!(matches!(result(primary.await_answer(write)), StatementResult::Done { matched: false, .. }));
}

#[test]
fn a_writer_that_needs_the_document_to_itself_is_not_overtaken_by_a_younger_one() {
    let (mut primary, [mut first]) = contenders();
    share(&mut primary, &mut first, take(1));
    let recount = primary.alone(update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": 0 } }));
    let recount = primary.send(recount);
    primary.pass(1);
    let mut second = Transaction { may_share: true, ..primary.begin() };
    let write = primary.send_in(&mut second, take(1), true);
    primary.send(request::Release { attempt: first.participation.attempt, floor: first.snapshot });
    primary.await_answer(recount).unwrap();
    assert!(matches!(result(primary.await_answer(write)), StatementResult::Done { matched: false, .. }));
}

/// Three increments have met on document 1, and gone again.
fn with_a_busy_document() -> Primary {
    let (mut primary, transactions) = contenders::<3>();
    for mut transaction in transactions {
        share(&mut primary, &mut transaction, take(1));
        primary
            .call(request::Release { attempt: transaction.participation.attempt, floor: transaction.snapshot })
            .unwrap();
    }
    primary.pass(1);
    primary
}

#[test]
fn on_a_busy_document_the_first_increment_leaves_room_for_the_next() {
    let mut primary = with_a_busy_document();
    for _ in 0..2 {
        let mut transaction = Transaction { may_share: true, ..primary.begin() };
        share(&mut primary, &mut transaction, take(1));
    }
}

#[test]
fn a_lone_write_to_a_busy_document_is_overtaken_only_for_a_while() {
    let mut primary = with_a_busy_document();
    let mut first = Transaction { may_share: true, ..primary.begin() };
    share(&mut primary, &mut first, take(1));
    let recount = primary.alone(update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": 0 } }));
    let recount = primary.send(recount);
    primary.pass(1);
    let mut soon = Transaction { may_share: true, ..primary.begin() };
    share(&mut primary, &mut soon, take(1));
    primary.pass(60);
    let mut late = Transaction { may_share: true, ..primary.begin() };
    let write = primary.send_in(&mut late, take(1), true);
    for sharer in [first, soon] {
        primary.send(request::Release { attempt: sharer.participation.attempt, floor: sharer.snapshot });
    }
    primary.await_answer(recount).unwrap();
    assert!(matches!(result(primary.await_answer(write)), StatementResult::Done { matched: false, .. }));
}

#[test]
fn a_transaction_that_holds_up_a_queue_elsewhere_goes_first_unless_it_is_far_younger() {
    for (younger_by_ms, goes_first) in [(1, true), (600, false)] {
        let (mut primary, []) = contenders();
        let recount = |count: i32| update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": count } });
        let (mut holder, mut older) = (primary.begin(), primary.begin());
        primary.write_in(&mut holder, recount(1));
        primary.pass(younger_by_ms);
        let mut younger = Transaction { contended: true, ..primary.begin() };
        let writes = [primary.send_in(&mut older, recount(2), true), primary.send_in(&mut younger, recount(3), true)];
        primary.call(request::Release { attempt: holder.participation.attempt, floor: holder.snapshot }).unwrap();
        primary.pass(1);
        assert_eq!(writes.map(|write| primary.answer(write).is_some()), [!goes_first, goes_first]);
    }
}

#[test]
fn the_next_writer_is_given_notice_once_all_holders_are_prepared_and_keeps_its_place() {
    let (mut primary, [mut first, mut second]) = contenders();
    share(&mut primary, &mut first, take(1));
    share(&mut primary, &mut second, take(1));
    let recount = || update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": 7 } });
    let mut next = Transaction { wants_notice: true, ..primary.begin() };
    let notice = primary.send_in(&mut next, recount(), true);
    primary.pass(150);
    let mut later = Transaction { may_share: true, ..primary.begin() };
    let increment = primary.send_in(&mut later, take(1), true);

    let mut votes = vec![prepare(&mut primary, &first)];
    assert!(primary.answer(notice).is_none());
    votes.push(prepare(&mut primary, &second));
    assert_eq!(result(primary.await_answer(notice)), StatementResult::Next);
    (next.snapshot, next.wants_notice) = (primary.begin().snapshot, false);
    let write = primary.send_in(&mut next, recount(), true);
    for (attempt, time) in votes {
        primary.call(request::Decide { attempt, decision: Decision::Commit(time) }).unwrap();
    }
    assert!(matches!(primary.await_answer(write), Ok(Reply::Written(Written { refreshed_to: None, .. }))));
    assert!(primary.answer(increment).is_none());
}

#[test]
fn an_increment_passes_a_waiting_writer_only_within_its_stretch_of_time() {
    let (mut primary, [mut holder]) = contenders();
    share(&mut primary, &mut holder, take(1));
    let mut writer = primary.begin();
    primary.send_in(&mut writer, update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": 7 } }), true);
    let passed = [1, 1, 130].map(|pause_ms| {
        primary.pass(pause_ms);
        let mut later = Transaction { may_share: true, ..primary.begin() };
        let increment = primary.send_in(&mut later, take(1), true);
        primary.pass(1);
        primary.answer(increment).is_some()
    });
    assert_eq!(passed, [true, true, false]);
}

#[test]
fn sharing_a_counter_does_not_let_write_skew_through() {
    let (mut primary, [mut reader, mut writer]) = contenders();
    let read = primary.read_request(query(rawdoc! { "_id": 2 }), ReadTime::At(reader.snapshot), None);
    let pins =
        vec![(NameHash::of(&primary.collection.namespace), page(primary.call(Request::Read(read))).pin.unwrap())];
    share(&mut primary, &mut reader, take(1));
    share(&mut primary, &mut writer, take(1));
    primary.write_in(&mut writer, delete(rawdoc! { "_id": 2 }));
    prepare(&mut primary, &writer);
    let Transaction { participation, snapshot, .. } = reader;
    let prepare = Prepare {
        pinned_keys: Vec::new(),
        receipt_elsewhere: None,
        participation,
        groups: TWO_GROUPS.to_vec(),
        snapshot,
        posted_at: Timestamp::ZERO,
        receipt: None,
        contended: true,
        pins,
        deferred: Vec::new(),
    };
    assert!(matches!(vote(primary.call(prepare)), Vote::Refused { .. }));
}

#[test]
fn a_transaction_cannot_read_a_document_that_it_shares() {
    let (mut primary, [mut first]) = contenders();
    share(&mut primary, &mut first, take(1));
    let read = primary.read_request(query(rawdoc! {}), ReadTime::At(first.snapshot), Some(&first));
    assert!(
        matches!(primary.call(Request::Read(read)), Err(Failure::Error(error)) if error.code == Code::WriteConflict)
    );
}

/// Each that joined would commit, and then stay prepared, with all its locks, for as long as another group was down.
#[test]
fn nobody_joins_while_an_increment_is_overdue() {
    let (mut primary, [mut stuck, mut late, mut later]) = contenders();
    share(&mut primary, &mut stuck, take(1));
    let (attempt, _) = prepare(&mut primary, &stuck);
    primary.pass(1200);
    let write = primary.send_in(&mut late, take(1), true);
    primary.pass(50);
    assert!(primary.answer(write).is_none());

    primary.send(request::Decide { attempt, decision: Decision::Abort });
    primary.await_answer(write).unwrap();
    primary.send(request::Release { attempt: late.participation.attempt, floor: late.snapshot });
    primary.pass(200);
    share(&mut primary, &mut later, take(1));
}

#[test]
fn an_increment_follows_a_prepared_write_only_if_it_holds_either_way_and_votes_after_it() {
    let (mut primary, [mut small, mut large]) = contenders();
    let mut writer = primary.begin();
    primary.write_in(&mut writer, update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": 3 } }));
    let (attempt, time) = prepare(&mut primary, &writer);
    share(&mut primary, &mut small, take(2));
    let too_much = primary.send_in(&mut large, take(5), true);
    let vote = primary.send(primary.prepare_request(&small, &TWO_GROUPS, Vec::new()));
    primary.pass(20);
    assert!(primary.answer(too_much).is_none() && primary.answer(vote).is_none());

    let committed_at = time.after(Duration::from_secs(1));
    primary.send(request::Decide { attempt, decision: Decision::Commit(committed_at) });
    let Ok(Reply::Vote(Vote::Prepared { participant_list, time })) = primary.await_answer(vote) else {
        panic!("refused")
    };
    primary.send(request::Decide { attempt: participant_list.attempt, decision: Decision::Commit(time) });
    assert_eq!([committed_at, time].map(|time| count_at(&mut primary, time)), [3, 1]);
}

#[test]
fn a_vote_does_not_wait_out_an_election_behind_the_write_that_it_follows() {
    let (mut primary, [mut follower]) = contenders();
    let mut writer = primary.begin();
    primary.write_in(&mut writer, update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": 3 } }));
    prepare(&mut primary, &writer);
    share(&mut primary, &mut follower, take(2));
    assert!(matches!(primary.prepare(&follower, &TWO_GROUPS), Vote::Refused { .. }));
}

#[test]
fn a_slow_holder_is_spared_only_while_votes_are_slow_too() {
    for (voting_ms, quiet_ms, is_spared) in [(1, 0, false), (150, 0, true), (150, 1000, false)] {
        let (mut primary, []) = contenders();
        let mut votes = Vec::new();
        for id in 10..70 {
            let mut transaction = primary.begin();
            primary.write_in(&mut transaction, Change::Insert(bytes(rawdoc! { "_id": id })));
            let (attempt, time) = prepare(&mut primary, &transaction);
            primary.pass(voting_ms);
            let (id, precommit_record) = (transaction.participation.id, PrecommitRecord::At(time));
            votes.push(primary.call(request::Precommit { id, attempt, lost: [].into(), precommit_record, time }));
        }
        assert!(votes.iter().all(Result::is_ok));
        primary.pass(quiet_ms);
        let (mut holder, mut younger) = (primary.begin(), primary.begin());
        primary.write_in(&mut holder, take(1));
        primary.tell(RouterMessage::Stalled { attempt: holder.participation.attempt, stall: Stall::Waiting });
        let write = primary.send_in(&mut younger, take(1), true);
        primary.pass(400);
        assert_eq!(primary.answer(write).is_none(), is_spared);
        if is_spared {
            primary.tell(RouterMessage::Stalled { attempt: holder.participation.attempt, stall: Stall::Stranded });
            primary.pass(3);
            assert!(primary.answer(write).is_some());
        }
    }
}

/// The votes that one outage held up all end together, which is no sign that later ones will be slow.
#[test]
fn just_after_an_outage_a_vote_gives_up_on_a_stuck_write_as_soon_as_ever() {
    for quick_commits in [0, 10, 70] {
        let (mut primary, [mut follower]) = contenders();
        let mut ids = 10..;
        for (commits, voting_ms) in [(100, 1500)].into_iter().chain(vec![(1, 0); quick_commits]) {
            let mut precommits = Vec::new();
            for id in ids.by_ref().take(commits) {
                let mut transaction = primary.begin();
                primary.write_in(&mut transaction, Change::Insert(bytes(rawdoc! { "_id": id })));
                let (attempt, time) = prepare(&mut primary, &transaction);
                let (id, precommit_record) = (transaction.participation.id, PrecommitRecord::At(time));
                precommits.push(request::Precommit { id, attempt, lost: [].into(), precommit_record, time });
            }
            primary.pass(voting_ms);
            for precommit in precommits {
                let decision =
                    request::Decide { attempt: precommit.attempt, decision: Decision::Commit(precommit.time) };
                primary.call(precommit).unwrap();
                primary.send(decision);
            }
        }
        let mut writer = primary.begin();
        primary.write_in(&mut writer, update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": 3 } }));
        prepare(&mut primary, &writer);
        share(&mut primary, &mut follower, take(2));
        let vote = primary.send(primary.prepare_request(&follower, &TWO_GROUPS, Vec::new()));
        let waited_ms = (1..=200).find(|_| {
            primary.pass(1);
            matches!(primary.answer(vote), Some(Ok(Reply::Vote(Vote::Refused { .. }))))
        });
        assert!(waited_ms.is_some(), "after {quick_commits} quick commits");
    }
}

#[test]
fn a_lone_write_passes_open_increments_only_if_their_guards_survive_it() {
    let (mut primary, [mut sharer]) = contenders();
    share(&mut primary, &mut sharer, take(7));
    primary.write(take(3));
    let too_much = primary.alone(take(1));
    let too_much = primary.send(too_much);
    primary.pass(200);
    assert!(primary.answer(too_much).is_none());
    let (attempt, time) = prepare(&mut primary, &sharer);
    primary.send(request::Decide { attempt, decision: Decision::Commit(time) });
    assert_eq!(result(primary.await_answer(too_much)), StatementResult::NO_MATCH);
}

#[test]
fn a_statement_gives_up_on_one_holder_but_not_on_a_queue_that_moves() {
    let (mut primary, mut transactions) = contenders::<4>();
    let recount = || update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": 0 } });
    let writes = transactions.each_mut().map(|transaction| primary.send_in(transaction, recount(), true));
    for holder in &transactions[..2] {
        primary.pass(1500);
        primary.call(request::Release { attempt: holder.participation.attempt, floor: holder.snapshot }).unwrap();
    }
    primary.await_answer(writes[2]).unwrap();
    assert!(primary.answer(writes[3]).is_none());
    assert!(primary.await_answer(writes[3]).is_err());
}

#[test]
fn increments_that_have_queued_pass_together() {
    let recount = || update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": 20 } });
    for wait_ms in [50, 700] {
        let (mut primary, [mut holder, mut first, mut writer, mut second]) = contenders();
        let held = primary.send_in(&mut holder, recount(), true);
        primary.await_answer(held).unwrap();
        let [first, _, second] = [(&mut first, take(1)), (&mut writer, recount()), (&mut second, take(1))]
            .map(|(transaction, change)| primary.send_in(transaction, change, true));
        primary.pass(wait_ms);
        primary.send(request::Release { attempt: holder.participation.attempt, floor: holder.snapshot });
        primary.await_answer(first).unwrap();
        primary.pass(10);
        assert!(primary.answer(second).is_some());
    }
}

#[test]
fn a_committed_increment_that_cannot_apply_stops_no_primary() {
    let ((mut primary, []), (mut forger, [mut transaction])) = (contenders(), contenders());
    primary.write(update(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "count": "none" } }));
    share(&mut forger, &mut transaction, take(1));
    assert!(!primary.is_damaged_by_prepare_of(&mut forger, &transaction));
    primary.fail_over();
    let (attempt, time) = prepare(&mut primary, &transaction);
    primary.call(request::Decide { attempt, decision: Decision::Commit(time) }).unwrap();
    assert!(!primary.write(update(rawdoc! { "count": "none" }, rawdoc! { "$set": { "count": 5 } })).is_error());
    let now = primary.shard.cluster_time();
    assert_eq!(count_at(&mut primary, now), 5);
    assert_eq!(primary.shard.status().counters.increments_skipped, 1);
}
