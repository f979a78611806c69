//! With no fault, each request ends, however steadily others work on its documents. Times here are simulated.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::Code;
use waybill_protocol::{
    Change, CommitRequest, DefinitionRequest, GroupId, Image, Request, TransactionId, Transfer, Write,
};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};

fn attempt(number: u64) -> TransactionId {
    TransactionId { number, ..id(1) }
}

#[test]
fn a_transaction_whose_reads_could_not_be_pinned_does_not_share_when_it_is_run_again() {
    let mut cluster = Cluster::with_stock();
    // Increments meet on site 0 until even the first one shares it.
    for session in 10..15 {
        cluster.write_in(0, id(session), vec![add(1, 0)]).unwrap();
        cluster.run(0, async |client| client.write(add(0, 1)).await).unwrap();
        cluster.write_in(0, id(session), vec![add(0, -1)]).unwrap();
        cluster.commit(0, id(session), None).unwrap();
    }
    let committed = [1, 2].map(attempt).map(|id| {
        let rate = find(rawdoc! { "site": 2, "_id": 2 });
        cluster.run(0, async move |client| client.in_transaction(id).find(rate).await).unwrap();
        cluster.write_in(0, id, vec![add(0, 1)]).unwrap();
        cluster.run(0, async |client| client.write(add(2, 1)).await).unwrap();
        cluster.commit(0, id, None).is_ok()
    });
    assert_eq!((committed, cluster.counts()), ([false, true], vec![1, 0, 2]));
}

/// Another client updates the site's document again and again, for good.
fn keep_busy(cluster: &mut Cluster, site: i32) {
    let beat = move || update(rawdoc! { "site": site, "_id": site }, rawdoc! { "$inc": { "beats": 1 } }, false, false);
    cluster.start(1, async move |client| while client.write(beat()).await.is_ok() {});
    cluster.pass(10);
}

fn take(site: i32) -> WriteOp {
    update(rawdoc! { "site": site, "_id": site }, rawdoc! { "$set": { "count": 7 } }, false, false)
}

#[test]
fn a_long_batch_keeps_its_transactions_locks_even_if_it_began_by_waiting() {
    for waits_first in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster.elect_with_turns_of(G1, 8);
        cluster.write_in(0, id(1), vec![take(0)]).unwrap();
        keep_busy(&mut cluster, 0);
        if waits_first {
            cluster.write_in(2, id(2), vec![take(1)]).unwrap();
        }
        let batch = (0..900).map(|_| add(1, 1)).collect();
        let batch = cluster.start(0, async |client| client.in_transaction(id(1)).write_all(batch, true).await);
        if waits_first {
            cluster.pass(10);
            cluster.run(2, async |client| client.worker.abort_transaction(id(2), None, None).await).unwrap();
        }
        cluster.pass(300);
        assert!(!batch.is_done());
        cluster.finish(batch).unwrap();
        cluster.commit(0, id(1), None).unwrap();
        assert_eq!(cluster.counts(), [7, 900, 0]);
    }
}

#[test]
fn a_transaction_whose_statement_holds_a_primary_for_one_long_turn_commits_in_the_end() {
    let mut cluster = Cluster::with_stock();
    keep_busy(&mut cluster, 0);
    let committed = (1..=3).map(attempt).any(|id| {
        cluster.write_in(0, id, vec![take(0)]).unwrap();
        cluster.busy = Some(G1);
        let slow = cluster.start(0, async move |client| client.in_transaction(id).write(add(1, 1)).await);
        cluster.pass(250);
        cluster.busy = None;
        cluster.finish(slow).is_ok() && cluster.commit(0, id, None).is_ok()
    });
    assert_eq!((committed, cluster.counts()), (true, vec![7, 1, 0]));
}

fn update_first(sort: RawDocumentBuf, change: RawDocumentBuf) -> WriteOp {
    let mut write = update(rawdoc! {}, change, false, false);
    if let WriteOp::Update { query, image, .. } = &mut write {
        (query.sort, *image) = (Some(bytes(sort)), Some(Image::Before));
    }
    write
}

#[test]
fn a_sorted_write_ends_though_its_first_document_is_busy_and_however_long_its_search() {
    for fillers in [0, 3000] {
        let mut cluster = Cluster::with_stock();
        let inserts = (0..fillers).map(|place| insert(rawdoc! { "_id": 10 + place, "site": 1, "count": 0 })).collect();
        cluster.run(0, async |client| client.write_all(inserts, true).await).unwrap();
        cluster.elect_with_turns_of(G1, 2);
        keep_busy(&mut cluster, 2);
        let write = update_first(rawdoc! { "site": -1 }, rawdoc! { "$inc": { "count": 1 } });
        cluster.run(0, async |client| client.retryable(id(1)).write(write).await).unwrap();
        assert_eq!(cluster.counts()[..3], [0, 0, 1]);
    }
}

#[test]
fn a_sorted_write_neither_changes_nor_fails_on_a_document_that_is_no_longer_first() {
    for demotion in [rawdoc! { "count": -1 }, rawdoc! { "count": -1, "taken": "not a number" }] {
        let mut cluster = Cluster::with_stock();
        cluster.run(0, async |client| client.write_all(vec![add(2, 9), add(1, 5)], true).await).unwrap();
        cluster.lose(|_, request| if matches!(request, Request::Write(_)) { Lose::Request } else { Lose::Nothing });
        let write = update_first(rawdoc! { "count": -1 }, rawdoc! { "$inc": { "count": 100, "taken": 1 } });
        let write = cluster.start(0, async |client| client.write(write).await);
        cluster.pass(50);
        cluster.heal();
        let demotion = update(rawdoc! { "site": 2, "_id": 2 }, rawdoc! { "$set": demotion }, false, false);
        cluster.run(1, async |client| client.write(demotion).await).unwrap();
        cluster.finish(write).unwrap();
        assert_eq!(cluster.counts(), [0, 105, -1]);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Rival {
    Alone,
    Transaction,
    TransactionThatInsertsFirst,
}

/// Starts a sorted write whose every try takes a second or so, and which another client overtakes each time: the document
/// that it found is made last. Returns once it has ended, or has made that client wait. It also gives that client's last write.
fn overtake(cluster: &mut Cluster, kind: Rival) -> (Pending<Result<Applied>>, Pending<()>) {
    let is_its_own = |it: &Request| match it {
        Request::Write(Write { statements, .. }) => {
            matches!(&statements[0].change, Change::Update { target, .. } if target.only.is_some())
        }
        _ => false,
    };
    let mut is_lost = false;
    cluster.lose(move |_, request| {
        is_lost ^= is_its_own(request);
        if is_its_own(request) && is_lost { Lose::Request } else { Lose::Nothing }
    });
    let write = update_first(rawdoc! { "count": -1, "site": 1 }, rawdoc! { "$set": { "taken": true } });
    let write = cluster.start(0, async |client| client.retryable(id(1)).write(write).await);
    for (site, session) in (0..3).cycle().zip(100..200) {
        let asked = cluster.requests.len();
        cluster.pass(500);
        let rival = cluster.start(1, async move |client| {
            if kind != Rival::Alone {
                let worker = client.worker.clone();
                if kind == Rival::TransactionThatInsertsFirst {
                    let last = insert(rawdoc! { "site": site, "_id": session as i32, "count": -999 });
                    client.in_transaction(id(session)).write(last).await.unwrap();
                }
                client.in_transaction(id(session)).write(add(site, -1)).await.unwrap();
                worker.commit_transaction(id(session), None, None).await.unwrap();
            } else {
                client.write(add(site, -1)).await.unwrap();
            }
        });
        cluster.pass(50);
        if write.is_done() || !rival.is_done() {
            return (write, rival);
        }
        cluster.pass_until(|cluster| write.is_done() || cluster.requests[asked..].iter().any(|(_, it)| is_its_own(it)));
    }
    panic!("it is still trying");
}

#[test]
fn a_sorted_write_that_is_always_too_late_is_given_way_and_wins() {
    for kind in [Rival::Alone, Rival::Transaction, Rival::TransactionThatInsertsFirst] {
        let mut cluster = Cluster::with_stock();
        let (write, rival) = overtake(&mut cluster, kind);
        let last = insert(rawdoc! { "site": 0, "_id": 9, "count": -99 });
        cluster.run(2, async |client| client.write(last).await).unwrap();
        let was_waiting = !rival.is_done();
        cluster.finish(write).unwrap();
        cluster.pass(30);
        assert!(was_waiting && rival.is_done());
        assert_eq!(cluster.run(0, async |client| client.find(find(rawdoc! { "taken": true })).await).unwrap().len(), 1);
    }
}

#[test]
fn a_write_that_is_stuck_or_gone_is_not_given_way_for_long() {
    for is_gone in [false, true] {
        let mut cluster = Cluster::with_stock();
        let (write, rival) = overtake(&mut cluster, Rival::Alone);
        cluster.lose(|_, request| if matches!(request, Request::Write(_)) { Lose::Request } else { Lose::Nothing });
        if is_gone {
            cluster.kill_router(0);
        }
        cluster.pass(2500);
        assert!(rival.is_done() && !write.is_done());
    }
}

#[test]
fn a_write_whose_tries_were_slow_is_not_given_way_during_an_election() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(1, id(10), vec![add(0, -1)]).unwrap();
    let write = update_first(rawdoc! { "count": -1, "site": 1 }, rawdoc! { "$set": { "taken": true } });
    let write = cluster.start(0, async |client| client.retryable(id(1)).write(write).await);
    // Each document that it finds is held for long, and then made last.
    for (session, next_site) in [(10, 1), (11, 2), (12, 0)] {
        cluster.pass(1900);
        cluster.write_in(1, id(session + 1), vec![add(next_site, -1)]).unwrap();
        cluster.commit(1, id(session), None).unwrap();
    }
    cluster.pass(50);
    let bystander = cluster.start(2, async |client| client.write(add(1, -1)).await);
    cluster.pass(50);
    assert!(!bystander.is_done());
    cluster.lose_primary(G2);
    cluster.commit(1, id(13), None).unwrap();
    cluster.pass(1500);
    assert_eq!((bystander.is_done(), write.is_done()), (true, false));
    cluster.elect(G2);
    cluster.finish(write).unwrap();
    assert_eq!(cluster.run(0, async |client| client.find(find(rawdoc! { "taken": true })).await).unwrap().len(), 1);
}

#[test]
fn nor_while_it_waits_for_a_transaction() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(1, id(10), vec![add(0, -1)]).unwrap();
    let write = update_first(rawdoc! { "count": -1, "site": 1 }, rawdoc! { "$set": { "taken": true } });
    let write = cluster.start(0, async |client| client.retryable(id(1)).write(write).await);
    for (session, next_site) in [(10, 1), (11, 2), (12, 0)] {
        cluster.pass(1900);
        cluster.write_in(1, id(session + 1), vec![add(next_site, -1)]).unwrap();
        cluster.commit(1, id(session), None).unwrap();
    }
    cluster.pass(50);
    let bystander = cluster.start(2, async |client| client.write(add(1, -1)).await);
    cluster.pass(500);
    assert_eq!((bystander.is_done(), write.is_done()), (true, false));
    cluster.commit(1, id(13), None).unwrap();
    cluster.finish(write).unwrap();
}

#[test]
fn nor_while_its_search_waits_for_a_transaction_that_is_prepared_with_an_electing_group() {
    let mut cluster = Cluster::with_stock();
    let jobs = (10..14).map(|id| insert(rawdoc! { "_id": id, "site": 0, "count": 1 })).collect();
    cluster.run(0, async |client| client.write_all(jobs, true).await).unwrap();
    let finish = |job: u32| {
        let (filter, change) = (rawdoc! { "site": 0, "_id": job as i32 }, rawdoc! { "$set": { "count": -1 } });
        vec![update(filter, change, false, false)]
    };
    (10..13).for_each(|job| drop(cluster.write_in(1, id(job), finish(job)).unwrap()));
    cluster.write_in(1, id(20), vec![add(1, 0), add(1, 1), add(2, 1)]).unwrap();
    let mut write = update_first(rawdoc! { "count": -1, "_id": 1 }, rawdoc! { "$set": { "taken": true } });
    if let WriteOp::Update { query, .. } = &mut write {
        query.filter = bytes(rawdoc! { "site": { "$in": [0, 1] }, "count": { "$gte": 0 } });
    }
    let write = cluster.start(0, async |client| client.write(write).await);
    for job in 10..13 {
        cluster.pass(1800);
        if job == 12 {
            cluster.lose(|to, it| {
                if to == G2 && !matches!(it, Request::Commit(CommitRequest::Claim(_))) {
                    Lose::Request
                } else {
                    Lose::Nothing
                }
            });
            cluster.start(1, async |client| client.worker.commit_transaction(id(20), None, None).await);
            cluster.pass(50);
        }
        cluster.commit(1, id(job), None).unwrap();
    }
    cluster.pass(50);
    let bystander = cluster.start(2, async |client| client.write(add(0, -1)).await);
    cluster.pass(50);
    assert!(!bystander.is_done());
    cluster.pass(1400);
    assert_eq!((bystander.is_done(), write.is_done()), (true, false));
    cluster.heal();
    cluster.finish(write).unwrap();
}

#[test]
fn a_sorted_write_wins_though_each_transaction_has_its_document_before_the_last_lets_go() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(1, id(10), vec![add(0, -1)]).unwrap();
    let write = update_first(rawdoc! { "count": -1, "site": 1 }, rawdoc! { "$set": { "taken": true } });
    let write = cluster.start(0, async |client| client.retryable(id(1)).write(write).await);
    let (turn, refusal) = (0..40)
        .find_map(|turn| {
            cluster.pass(500);
            cluster.write_in(1, id(11 + turn), vec![add((turn as i32 + 1) % 3, -1)]).unwrap();
            Some((turn as i32, cluster.commit(1, id(10 + turn), None).err()?))
        })
        .expect("it is still trying");
    assert!(turn >= 10 && write.is_done(), "in turn {turn}");
    assert_eq!(refusal.advice, Advice::RerunTransaction);
    cluster.finish(write).unwrap();
    let taken = cluster.run(0, async |client| client.find(find(rawdoc! { "taken": true })).await).unwrap();
    assert_eq!((numbers(&taken, "site"), cluster.counts().iter().sum()), (vec![turn % 3], -turn));
}

#[test]
fn and_though_each_is_prepared_between_its_search_and_its_lock() {
    let mut cluster = Cluster::with_stock();
    let jobs = (10..40).map(|id| insert(rawdoc! { "_id": id, "site": 0, "count": 1 })).collect();
    cluster.run(0, async |client| client.write_all(jobs, true).await).unwrap();
    let begin = |cluster: &mut Cluster, job: u32| {
        let (filter, change) = (rawdoc! { "site": 0, "_id": job as i32 }, rawdoc! { "$set": { "count": 0 } });
        let writes = vec![update(filter, change, false, false), insert(rawdoc! { "site": 1, "count": 0 })];
        cluster.start(1, async move |client| client.in_transaction(id(job)).write_all(writes, true).await);
        cluster.pass(20);
    };
    begin(&mut cluster, 10);
    let mut write = update_first(rawdoc! { "_id": 1 }, rawdoc! { "$set": { "taken": true } });
    if let WriteOp::Update { query, .. } = &mut write {
        query.filter = bytes(rawdoc! { "count": 1 });
    }
    let write = cluster.start(0, async |client| client.write(write).await);
    let is_behind_one = |job: &u32| {
        let asked = cluster.requests.len();
        cluster
            .pass_until(|it| it.requests[asked..].iter().any(|(to, it)| *to == G0 && matches!(it, Request::Read(_))));
        if *job > 10 && cluster.statuses().all(|status| status.open == 0) {
            return false;
        }
        cluster.paused = Some(0);
        cluster.worker(1).router().hold(HoldPoint::AfterVotes, None).unwrap();
        let job = *job;
        cluster.start(1, async move |client| client.worker.commit_transaction(id(job), None, None).await);
        cluster.pass(10);
        cluster.paused = None;
        cluster.pass(400);
        begin(&mut cluster, job + 1);
        cluster.worker(1).router().lift(HoldPoint::AfterVotes);
        !write.is_done()
    };
    let lost = (10..39).take_while(is_behind_one).count();
    assert!((10..20).contains(&lost), "it lost {lost} times");
    assert_eq!(cluster.finish(write).unwrap().matched, 1);
}

#[test]
fn a_sorted_write_whose_vote_has_no_room_says_so() {
    let mut cluster = Cluster::with_stock();
    cluster.set_room(G1, 100);
    let write = update_first(rawdoc! { "count": -1 }, rawdoc! { "$set": { "taken": true } });
    cluster.run(0, async |client| client.write(add(0, -1)).await).unwrap();
    cluster.run(0, async |client| client.write(add(2, -1)).await).unwrap();
    let refusal = cluster.run(0, async |client| client.write(write).await).unwrap_err();
    assert_eq!(refusal.cause.code, Code::OutOfDiskSpace);
}

#[test]
fn an_upsert_whose_id_belongs_to_a_busy_document_is_told_of_the_duplicate() {
    for (busy, site) in [(0, 0), (2, 2), (0, 2), (1, 2), (2, 0)] {
        let mut cluster = Cluster::with_stock();
        let inserts = (0..300).map(|place| insert(rawdoc! { "_id": 10 + place, "site": 1, "count": 0 })).collect();
        cluster.run(0, async |client| client.write_all(inserts, true).await).unwrap();
        cluster.elect_with_turns_of(G1, 2);
        keep_busy(&mut cluster, busy);
        let filter = rawdoc! { "_id": { "$gte": 0 }, "is_free": true };
        let write = update(filter, rawdoc! { "$setOnInsert": { "_id": busy, "site": site } }, true, false);
        let refusal = cluster.run(0, async |client| client.retryable(id(1)).write(write).await).unwrap_err();
        assert_eq!(refusal.cause.code, Code::DuplicateKey);
    }
}

#[test]
fn an_upsert_that_has_waited_for_a_rival_updates_what_that_inserted() {
    let mut cluster = Cluster::with_stock();
    let upsert = |site| {
        update(rawdoc! { "_id": 7 }, rawdoc! { "$setOnInsert": { "site": site }, "$inc": { "count": 1 } }, true, false)
    };
    cluster.write_in(1, id(2), vec![upsert(2)]).unwrap();
    let second = cluster.start(0, async move |client| client.retryable(id(1)).write(upsert(1)).await);
    cluster.pass(20);
    cluster.commit(1, id(2), None).unwrap();
    cluster.finish(second).unwrap();
    assert_eq!(cluster.counts(), [0, 0, 0, 2]);
}

#[test]
fn a_move_ends_though_writes_to_its_range_outrun_its_parcels() {
    let mut cluster = Cluster::with_stock();
    let inserts = (10..400).map(|id| insert(rawdoc! { "_id": id, "site": 0, "count": 0 })).collect();
    cluster.run(0, async |client| client.write_all(inserts, true).await).unwrap();
    cluster.elect_with_turns_of(G0, 2);
    let (written, stops) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
    let writer = (written.clone(), stops.clone());
    let writer = cluster.start(1, async move |client| {
        for id in (10..400).cycle().take_while(|_| !writer.1.get()) {
            let (filter, change) = (rawdoc! { "site": 0, "_id": id }, rawdoc! { "$inc": { "count": 1 } });
            client.write(update(filter, change, false, false)).await.unwrap();
            writer.0.set(writer.0.get() + 1);
            client.worker.sleep(Duration::from_millis(5)).await;
        }
    });
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 0 }));
    let moving = cluster.start(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, "g1").await);
    for _ in 0..60 {
        let before = written.get();
        // Its recipient is slow.
        for _ in 0..if moving.is_done() { 0 } else { 100 } {
            cluster.busy = Some(G1);
            cluster.pass(28);
            cluster.busy = None;
            cluster.pass(2);
        }
        assert!(moving.is_done() || written.get() > before, "no write in three seconds");
    }
    assert!(moving.is_done());
    stops.set(true);
    cluster.finish(moving).unwrap();
    cluster.finish(writer);
    assert_eq!(cluster.counts().iter().sum::<i32>(), written.get());
}

#[test]
fn and_though_they_change_all_of_it_between_any_two_pauses() {
    let mut cluster = Cluster::with_stock();
    let inserts = (100..400).map(|id| insert(rawdoc! { "_id": id, "site": 0, "count": 0 })).collect();
    cluster.run(0, async |client| client.write_all(inserts, true).await).unwrap();
    cluster.elect_with_turns_of(G0, 32);
    let (written, stops) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
    let start_writer = |id: i32| {
        let (written, stops) = (written.clone(), stops.clone());
        cluster.start(1, async move |client| {
            while !stops.get() {
                let (filter, change) = (rawdoc! { "site": 0, "_id": id }, rawdoc! { "$inc": { "count": 1 } });
                client.write(update(filter, change, false, false)).await.unwrap();
                written.set(written.get() + 1);
                client.worker.sleep(Duration::from_secs(1)).await;
            }
        })
    };
    let writers: Vec<_> = (100..400).map(start_writer).collect();
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 0 }));
    let moving = cluster.start(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, "g1").await);
    for _ in 0..2500 {
        // Its recipient is slow.
        if !moving.is_done() {
            cluster.busy = Some(G1);
            cluster.pass(398);
            cluster.busy = None;
            cluster.pass(2);
        }
    }
    assert!(moving.is_done());
    stops.set(true);
    cluster.finish(moving).unwrap();
    writers.into_iter().for_each(|writer| cluster.finish(writer));
    assert_eq!(cluster.counts().iter().sum::<i32>(), written.get());
}

/// Clients that each add to a document of their own once a second, and so outrun any slow move.
#[derive(Default)]
struct Crowd {
    written: Rc<Cell<i32>>,
    stops: Rc<Cell<bool>>,
    writers: Vec<Pending<()>>,
}

impl Crowd {
    fn join(&mut self, cluster: &mut Cluster, site: i32, size: i32) {
        let ids = (0..size).map(|place| 1000 * (site + 1) + place);
        let inserts = ids.clone().map(|id| insert(rawdoc! { "_id": id, "site": site, "count": 0 })).collect();
        cluster.run(0, async |client| client.write_all(inserts, true).await).unwrap();
        cluster.elect_with_turns_of(GroupId(site as u32), 2);
        for id in ids {
            let (written, stops) = (self.written.clone(), self.stops.clone());
            self.writers.push(cluster.start(1, async move |client| {
                while !stops.get() {
                    let (filter, change) = (rawdoc! { "site": site, "_id": id }, rawdoc! { "$inc": { "count": 1 } });
                    Client::new(client.worker.clone()).write(update(filter, change, false, false)).await.unwrap();
                    written.set(written.get() + 1);
                    client.worker.sleep(Duration::from_secs(1)).await;
                }
            }));
        }
    }

    fn leave(self, cluster: &mut Cluster) {
        self.stops.set(true);
        self.writers.into_iter().for_each(|writer| cluster.finish(writer));
        assert_eq!(cluster.counts().iter().sum::<i32>(), self.written.get());
    }
}

/// Through the router with the site's number.
fn start_move(cluster: &mut Cluster, site: i32, to: &'static str) -> Pending<Result<()>> {
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
    cluster.start(site as usize, async move |client| client.begin().await?.ddl().move_range(STOCK, range, to).await)
}

/// The routers that carry the moves get two round trips in each period.
#[track_caller]
fn slow_movers_until(
    cluster: &mut Cluster,
    period_ms: u64,
    seconds_max: u64,
    mut done: impl FnMut(&mut Cluster) -> bool,
) {
    for _ in 0..seconds_max * 1000 / period_ms {
        if done(cluster) {
            return;
        }
        cluster.awake = Some(1);
        cluster.pass(period_ms - 2);
        cluster.awake = None;
        cluster.pass(2);
    }
    panic!("still waiting after {seconds_max} seconds");
}

#[test]
fn two_moves_end_though_both_are_outrun() {
    let (mut cluster, mut crowd) = (Cluster::with_stock(), Crowd::default());
    cluster.add_group(3);
    [0, 2].into_iter().for_each(|site| crowd.join(&mut cluster, site, 250));
    let moves = [(0, "g1"), (2, "g3")].map(|(site, to)| start_move(&mut cluster, site, to));
    slow_movers_until(&mut cluster, 20, 1000, |_| moves.iter().all(Pending::is_done));
    moves.into_iter().for_each(|moving| cluster.finish(moving).unwrap());
    crowd.leave(&mut cluster);
}

/// Each turn that is taken makes a new version, and may waste the other's pause.
#[test]
fn two_moves_that_keep_trying_take_each_others_turn_ever_more_seldom() {
    let mut cluster = Cluster::with_stock();
    cluster.add_group(3);
    cluster.write_in(1, id(1), vec![add(0, 1), add(1, 1), add(2, 1)]).unwrap();
    cluster.lose(|to, it| match it {
        Request::Commit(CommitRequest::Prepare(_)) | Request::Commit(CommitRequest::Poll(_)) if to == G1 => {
            Lose::Request
        }
        _ => Lose::Nothing,
    });
    cluster.start(1, async |client| client.worker.commit_transaction(id(1), None, None).await);
    let moves = [(0, "g1"), (2, "g3")].map(|(site, to)| start_move(&mut cluster, site, to));
    let [early, late] = [100_000, 100_000].map(|milliseconds| {
        let asked = cluster.requests.len();
        cluster.pass(milliseconds);
        let versions = cluster.requests[asked..].iter().filter_map(|(_, request)| match request {
            Request::Definition(DefinitionRequest::Install(install)) => Some(install.collection.version),
            _ => None,
        });
        BTreeSet::from_iter(versions).len()
    });
    assert!(early > 5 && late < 5, "{early} versions, and then {late}");
    cluster.heal();
    moves.into_iter().for_each(|moving| cluster.finish(moving).unwrap());
}

/// A transaction that has a lock in the collection goes on during a pause, and so may get into the range.
#[test]
fn a_long_pause_ends_once_it_gains_nothing() {
    let (mut cluster, mut crowd) = (Cluster::with_stock(), Crowd::default());
    let middle = bytes(rawdoc! { "site": 0 });
    cluster.run(0, async |client| client.begin().await?.ddl().split(STOCK, middle).await).unwrap();
    crowd.join(&mut cluster, 0, 100);
    let moving = start_move(&mut cluster, 0, "g1");
    let [pauses, renewals, handovers] = [(); 3].map(|()| Rc::new(Cell::new(0)));
    let seen = [&pauses, &renewals, &handovers].map(Rc::clone);
    cluster.lose(move |_, request| {
        let ([pauses, renewals, handovers], Request::Transfer(transfer)) = (&seen, request) else {
            return Lose::Nothing;
        };
        match **transfer {
            Transfer::Pause(_) => _ = (pauses.update(|it| it + 1), renewals.take()),
            Transfer::Prolong(_) => renewals.update(|it| it + 1),
            Transfer::HandOver(_) => handovers.update(|it| it + 1),
            _ => {}
        }
        Lose::Nothing
    });
    let mut begun = 0;
    slow_movers_until(&mut cluster, 300, 2000, |cluster| {
        if std::mem::replace(&mut begun, pauses.get()) < begun {
            let (session, renewals) = (begun, renewals.clone());
            cluster.start(1, async move |client| {
                let client = client.in_transaction(id(session));
                client.write(insert(rawdoc! { "site": -1, "count": 0 })).await?;
                while renewals.get() < 40 {
                    client.worker.sleep(Duration::from_secs(1)).await;
                }
                client.write(insert(rawdoc! { "site": 0, "count": 0 })).await
            });
        }
        handovers.get() > 0
    });
    let written = crowd.written.get();
    slow_movers_until(&mut cluster, 300, 3, |_| crowd.written.get() > written);
    assert!(!moving.is_done());
    cluster.finish(moving).unwrap();
    crowd.leave(&mut cluster);
}
