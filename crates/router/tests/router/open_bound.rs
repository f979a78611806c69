//! The bound on a router's open transactions: it keeps locks from thrashing, and nothing can use up its places.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bson::{RawBson, rawbson, rawdoc};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use waybill_protocol::TransactionId;
use waybill_router::{Advice, Batching, Bottleneck, Config, Mode, OpenLimit, Result, Tuning};

use crate::client::*;
use crate::cluster::{Cluster, Pending};

const FIXED: OpenLimit = OpenLimit { places: 40, places_per_ms: 0, blocked_percent: 0 };
/// What a tenant that is alone may have of those.
const LONE_SHARE: usize = 32;
const OFF: OpenLimit = OpenLimit { places: 0, ..FIXED };
/// Everyone's, unless a test names another.
const TENANT: u8 = 1;

/// A site, and an `_id`.
type Shelf = (i32, RawBson);

/// No primary is ever full, and the gate knows the kind of these transactions. So only the bound holds any back.
fn bounded(open_limit: OpenLimit) -> Cluster {
    let mut cluster = Cluster::configured(3, |config| Config { open_limit, ..config }).split_by_site().stocked();
    [G0, G1, G2].into_iter().for_each(|group| cluster.elect_with_turns_of(group, 1_000_000));
    cluster.pass(300);
    (1..=8).for_each(|session| _ = time_of_one(&mut cluster, TENANT, session));
    cluster
}

/// Locks each shelf in turn, and leaves the transaction open.
async fn visit(client: &Client, tenant: u8, id: TransactionId, shelves: &[Shelf]) -> Result<()> {
    for (place, (site, name)) in shelves.iter().enumerate() {
        let client = client.in_mode(id.session, Mode::Transaction { number: id.number, start: place == 0, at: None });
        let filter = rawdoc! { "site": *site, "_id": name.clone() };
        let mut operation = client.admitted(tenant, "update", filter.clone()).await?;
        let mark = rawdoc! { "$set": { "mark": format!("{id:?}") } };
        let written = operation.write(STOCK, vec![update(filter, mark, true, false)], true).await?.remove(0).result;
        written.map_err(|cause| operation.fail(cause))?;
        operation.succeed();
    }
    Ok(())
}

async fn commit(client: &Client, tenant: u8, id: TransactionId, shelves: &[Shelf]) -> Result<()> {
    visit(client, tenant, id, shelves).await?;
    client.worker.commit_transaction(id, None, None).await
}

fn shelf(site: i32, number: u32) -> Shelf {
    (site, rawbson!(format!("{site}-{number}")))
}

/// Each session visits one shelf through router 0, and then falls silent.
fn open(cluster: &mut Cluster, sessions: Range<u32>, shelf_of: impl Fn(u32) -> Shelf) -> Vec<Pending<Result<()>>> {
    let start = |session| {
        let shelf = shelf_of(session);
        cluster.start(0, async move |client| visit(&client, TENANT, id(session), &[shelf]).await)
    };
    sessions.map(start).collect()
}

/// A client of router 1 locks these, and then falls silent.
fn hold(cluster: &mut Cluster, shelves: impl Iterator<Item = Shelf>) {
    let shelves = Vec::from_iter(shelves);
    cluster.run(1, async move |client| visit(&client, TENANT, id(9), &shelves).await).unwrap();
}

/// As `hold`, in a router whose waits for locks have lately been long, as under a crowd. So it is patient with the next.
fn hold_under_a_crowd(cluster: &mut Cluster, shelves: impl Iterator<Item = Shelf>) {
    let earlier = Vec::from_iter((50..70).map(|number| shelf(1, number)));
    cluster.run(1, async move |client| visit(&client, TENANT, id(49), &earlier).await).unwrap();
    let waiters = open(cluster, 50..70, |number| shelf(1, number));
    cluster.pass(400);
    cluster.commit(1, id(49), None).unwrap();
    for (session, waiter) in (50..).zip(waiters) {
        cluster.finish(waiter).unwrap();
        cluster.commit(0, id(session), None).unwrap();
    }
    hold(cluster, shelves);
}

/// The milliseconds that a transaction takes, in g2, which has no rival for its shelf.
fn time_of_one(cluster: &mut Cluster, tenant: u8, session: u32) -> u128 {
    let began = cluster.instant();
    cluster.run(0, async move |client| commit(&client, tenant, id(session), &[shelf(2, session)]).await).unwrap();
    (cluster.instant() - began).as_millis()
}

fn in_line(cluster: &Cluster) -> usize {
    let lines = cluster.worker(0).router().gate_status().lines;
    lines.get(&Bottleneck::Transactions).map_or(0, |line| line.waiting as usize)
}

fn parked(cluster: &Cluster) -> usize {
    cluster.statuses().map(|status| status.waiting).sum()
}

/// Clients of two routers change three of 150 shelves, again and again. Gives the commits and the reruns of their third second.
/// The primaries can do only so much, so that a rerun is work lost.
fn moves(limit: OpenLimit, clients: u32) -> (u32, u32) {
    let mut cluster = bounded(limit);
    [G0, G1, G2].into_iter().for_each(|group| cluster.elect_with_turns_of(group, 10));
    cluster.pass(300);
    cluster.lags.extend([G0, G1, G2].map(|group| (group, Duration::from_millis(3))));
    let (commits, reruns) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    for session in 100..100 + clients {
        let (commits, reruns, mut dice) = (commits.clone(), reruns.clone(), SmallRng::seed_from_u64(session.into()));
        let mut draw =
            move || Vec::from_iter((0..3).map(|_| shelf((dice.next_u32() % 3) as i32, dice.next_u32() % 50)));
        cluster.start(session as usize % 2, async move |client| {
            let mut shelves = draw();
            for number in 1.. {
                match commit(&client, TENANT, TransactionId { number, ..id(session) }, &shelves).await {
                    Ok(()) => (shelves, _) = (draw(), commits.update(|count| count + 1)),
                    Err(error) if error.advice == Advice::RerunTransaction => reruns.update(|count| count + 1),
                    Err(error) => panic!("{error:?}"),
                }
            }
        });
    }
    cluster.pass(2000);
    _ = (commits.take(), reruns.take());
    cluster.pass(1000);
    (commits.get(), reruns.get())
}

#[test]
fn a_crowd_commits_as_much_as_a_few_clients_do_where_without_the_bound_its_locks_thrash() {
    let (few, bound, unbound) = (moves(OFF, 64), moves(FIXED, 1000), moves(OFF, 1000));
    let figures = format!("commits and reruns: of a few {few:?}, with the bound {bound:?}, and without {unbound:?}");
    assert!(10 * bound.0 >= 9 * few.0 && 4 * bound.1 < bound.0, "{figures}");
    assert!(2 * unbound.0 < few.0, "this crowd no longer shows the collapse; {figures}");
}

#[test]
fn the_rule_of_blocked_documents_stops_the_thrashing_under_a_bound_that_is_far_too_large() {
    let (few, ruled) = (moves(OFF, 64), moves(OpenLimit { places: 400, blocked_percent: 30, ..FIXED }, 1000));
    assert!(10 * ruled.0 >= 9 * few.0, "commits and reruns: of a few {few:?}, and by the rule {ruled:?}");
}

#[test]
fn transactions_that_wait_for_locks_keep_their_places_and_hold_up_no_plain_write() {
    // An `_id` may be of any type.
    let names: [fn(u32) -> RawBson; 3] =
        [|it| rawbson!(it as i32), |it| rawbson!({ "sku": it as i32 }), |it| rawbson!(f64::from(it) + 0.5)];
    for name in names {
        let mut cluster = bounded(FIXED);
        hold_under_a_crowd(&mut cluster, (100..200).map(|number| (0, name(number))));
        let waiters = open(&mut cluster, 100..200, |number| (0, name(number)));
        cluster.pass(800);
        assert_eq!((parked(&cluster), in_line(&cluster)), (LONE_SHARE, 100 - LONE_SHARE));
        let plain = cluster.start(0, async |client| {
            let mut operation = client.admitted(TENANT, "update", rawdoc! { "site": 0 }).await.unwrap();
            operation.write(STOCK, vec![add(0, 1)], true).await.unwrap();
        });
        cluster.pass(5);
        assert!(plain.is_done());
        cluster.worker(1).abort_open(id(9), "it has held them for long enough");
        waiters.into_iter().for_each(|waiter| cluster.finish(waiter).unwrap());
    }
}

#[test]
fn the_bound_is_lifted_while_the_router_runs() {
    let mut cluster = bounded(FIXED);
    hold_under_a_crowd(&mut cluster, (100..200).map(|number| shelf(0, number)));
    open(&mut cluster, 100..200, |number| shelf(0, number));
    cluster.pass(100);
    let router = cluster.worker(0).router().clone();
    assert!(in_line(&cluster) > 0);
    router.tune(Tuning { open_limit: OFF, ..router.tuning() });
    cluster.pass(50);
    assert_eq!((parked(&cluster), in_line(&cluster)), (100, 0));
}

#[test]
fn a_rerun_waits_for_a_place_too_and_then_goes_first() {
    let mut cluster = bounded(FIXED);
    let (first, second) = (id(10), TransactionId { number: 2, ..id(10) });
    cluster.run(0, async move |client| {
        visit(&client, TENANT, first, &[shelf(2, 10)]).await.unwrap();
    });
    cluster.elect_with_turns_of(G2, 1_000_000);
    assert_eq!(cluster.commit(0, first, None).unwrap_err().advice, Advice::RerunTransaction);
    hold_under_a_crowd(&mut cluster, (100..200).map(|number| shelf(0, number)));
    let waiters = open(&mut cluster, 100..200, |number| shelf(0, number));
    cluster.pass(100);
    let rerun = cluster.start(0, async move |client| commit(&client, TENANT, second, &[shelf(2, 10)]).await);
    cluster.pass(100);
    assert!(!rerun.is_done());
    cluster.worker(0).cancel(waiters[0].task);
    cluster.pass(20);
    assert!(rerun.is_done());
}

#[test]
fn one_busy_document_does_not_use_up_the_places() {
    let mut cluster = bounded(FIXED);
    hold_under_a_crowd(&mut cluster, [shelf(0, 7)].into_iter());
    open(&mut cluster, 100..400, |_| shelf(0, 7));
    cluster.pass(200);
    assert_eq!((parked(&cluster), in_line(&cluster)), (300, 0));
    assert!(time_of_one(&mut cluster, TENANT, 10) < 10);
}

#[test]
fn idle_clients_do_not_use_up_the_places() {
    let mut cluster = bounded(FIXED);
    let idle = open(&mut cluster, 100..400, |number| shelf(0, number));
    cluster.pass(150);
    assert!(idle.iter().all(Pending::is_done));
    assert!(time_of_one(&mut cluster, TENANT, 10) < 10);
}

#[test]
fn nor_does_one_that_holds_many_locks_which_others_want() {
    let mut cluster = bounded(OpenLimit::default());
    hold(&mut cluster, (200..500).map(|number| shelf(0, number)));
    for step in 10..25 {
        open(&mut cluster, 20 * step..20 * step + 20, |number| shelf(0, number));
        cluster.pass(100);
        let took = time_of_one(&mut cluster, TENANT, step);
        assert!(took < 50, "{took} ms");
    }
    assert_eq!(parked(&cluster), 300);
}

#[test]
fn a_group_that_is_down_does_not_use_up_the_places_and_nor_do_waits_for_locks_meanwhile() {
    let mut cluster = bounded(FIXED);
    hold_under_a_crowd(&mut cluster, (400..464).map(|number| shelf(1, number)));
    cluster.lose_primary(G0);
    cluster.pass(1500);
    let stranded = open(&mut cluster, 100..400, |number| shelf(0, number));
    cluster.pass(100);
    assert!(in_line(&cluster) == 0 && time_of_one(&mut cluster, TENANT, 10) < 10);
    open(&mut cluster, 400..464, |number| shelf(1, number));
    cluster.pass(150);
    assert!(in_line(&cluster) == 0 && time_of_one(&mut cluster, TENANT, 11) < 10);
    cluster.elect_with_turns_of(G0, 1_000_000);
    stranded.into_iter().for_each(|it| cluster.finish(it).unwrap());
}

#[test]
fn nor_does_a_group_that_has_only_just_fallen_silent() {
    let mut cluster = bounded(FIXED);
    // After a rush of reads, the gate's ramp holds none of these back.
    let read = async |client: Client| {
        let mut operation = client.admitted(TENANT, "find", rawdoc! { "site": 1 }).await.unwrap();
        operation.find(STOCK, find(rawdoc! { "site": 1 }), Batching::default()).await.unwrap();
    };
    Vec::from_iter((0..2000).map(|_| cluster.start(0, read))).into_iter().for_each(|it| cluster.finish(it));
    cluster.lose_primary(G0);
    for step in 10..30 {
        open(&mut cluster, 20 * step..20 * step + 20, |number| shelf(0, number));
        cluster.pass(50);
        let took = time_of_one(&mut cluster, TENANT, step);
        assert!(took < 50, "{took} ms");
    }
}

#[test]
fn one_tenant_does_not_use_up_the_places() {
    let mut cluster = bounded(FIXED);
    hold_under_a_crowd(&mut cluster, (100..200).map(|number| shelf(0, number)));
    open(&mut cluster, 100..200, |number| shelf(0, number));
    cluster.pass(100);
    assert!(time_of_one(&mut cluster, TENANT + 1, 10) < 10);
    assert_eq!(in_line(&cluster), 100 - LONE_SHARE);
}

#[test]
fn a_long_path_has_more_places_unless_their_number_is_fixed() {
    for (places_per_ms, is_held) in [(0, true), (10, false)] {
        let mut cluster = bounded(OpenLimit { places_per_ms, ..FIXED });
        cluster.lags.extend([G0, G1, G2].map(|group| (group, Duration::from_millis(40))));
        for session in 100..200 {
            cluster.start(0, async move |client| {
                for number in 1.. {
                    let (id, own) = (TransactionId { number, ..id(session) }, shelf(session as i32 % 3, session));
                    commit(&client, TENANT, id, &[own]).await.unwrap();
                }
            });
        }
        cluster.pass(3000);
        assert_eq!(in_line(&cluster) > 0, is_held);
    }
}
