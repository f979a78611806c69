//! A change to a collection takes effect once or not at all, and its caller is told which, wherever its router is
//! paused and whatever the others do meanwhile.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::{Code, trusted};
use waybill_protocol::{CommitRequest, DefinitionRequest, Document, GroupId, Request, Transfer};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, SESSION_TIMEOUT};

const A: &str = "freight.a";
const B: &str = "freight.b";
const C: &str = "freight.c";
const BALANCER_PERIOD: Duration = Duration::from_millis(500);

/// Pauses the first router after each number of round trips in turn, until its change has had time to finish.
/// `meanwhile` uses the others, and what it returns goes to `check` with the change's outcome.
pub(crate) fn pause_at_every_step<T: 'static, U>(
    set_up: impl Fn() -> Cluster,
    change: impl AsyncFnOnce(&mut Operation) -> Result<T> + Clone + 'static,
    meanwhile: impl Fn(&mut Cluster) -> U,
    check: impl Fn(&mut Cluster, Result<T, Code>, U),
) {
    for steps in 0.. {
        let (mut cluster, change) = (set_up(), change.clone());
        let pending = cluster.start(0, async |client| change(&mut client.begin().await?).await);
        cluster.pass(steps);
        if pending.is_done() {
            return;
        }
        println!("paused after {steps} steps");
        cluster.paused = Some(0);
        let seen = meanwhile(&mut cluster);
        cluster.paused = None;
        let outcome = cluster.finish(pending).map_err(|error| error.cause.code);
        check(&mut cluster, outcome, seen);
    }
}

/// As that, but kills the second router, so that any balancer lives on.
pub(crate) fn die_at_every_step<T: 'static>(
    set_up: impl Fn() -> Cluster,
    change: impl AsyncFnOnce(&mut Operation) -> Result<T> + Clone + 'static,
    check: impl Fn(&mut Cluster),
) {
    for steps in 0.. {
        let (mut cluster, change) = (set_up(), change.clone());
        let pending = cluster.start(1, async |client| change(&mut client.begin().await?).await);
        cluster.pass(steps);
        println!("killed after {steps} steps");
        cluster.kill_router(1);
        check(&mut cluster);
        if pending.is_done() {
            return;
        }
    }
}

pub(crate) fn on<T: 'static>(
    cluster: &mut Cluster,
    router: usize,
    work: impl AsyncFnOnce(&mut Operation) -> Result<T> + 'static,
) -> Result<T, Code> {
    cluster.run(router, async |client| work(&mut client.begin().await?).await).map_err(|error| error.cause.code)
}

pub(crate) fn put(
    cluster: &mut Cluster,
    router: usize,
    namespace: &'static str,
    document: RawDocumentBuf,
) -> Result<(), Code> {
    let write =
        async move |it: &mut Operation| Ok(it.write(namespace, vec![insert(document)], true).await?.remove(0).result?);
    on(cluster, router, write).map(drop)
}

fn rename(cluster: &mut Cluster, from: &'static str, to: &'static str) -> Result<(), Code> {
    on(cluster, 1, async move |it| it.ddl().rename_collection(from, to, false).await)
}

fn remove(cluster: &mut Cluster, group: &'static str) {
    let is_removed = |_: &_| {
        cluster.pass(100);
        on(cluster, 1, async move |it| it.balancer().remove_group(group).await).unwrap().state
            == RemovalState::Completed
    };
    assert!((0..1000).find(is_removed).is_some(), "{group} is still there");
}

/// One group, in which `A` holds the document 1.
fn with_a() -> Cluster {
    let mut cluster = Cluster::new(1);
    put(&mut cluster, 1, A, rawdoc! { "_id": 1, "port": 1 }).unwrap();
    cluster
}

fn listing(cluster: &mut Cluster) -> Vec<CollectionInfo> {
    on(cluster, 2, async |it| it.ddl().list_collections(None).await).unwrap()
}

/// The `_id`s in each collection.
fn contents(cluster: &mut Cluster) -> BTreeMap<String, Vec<i32>> {
    let listed = listing(cluster);
    let read = |CollectionInfo { namespace, .. }| {
        let name = namespace.clone();
        let batch = on(cluster, 2, async move |it| it.find(&name, find(rawdoc! {}), Batching::default()).await);
        (namespace, numbers(&batch.unwrap().documents, "_id"))
    };
    listed.into_iter().map(read).collect()
}

fn holding<const N: usize>(collections: [(&str, i32); N]) -> BTreeMap<String, Vec<i32>> {
    collections.into_iter().map(|(name, id)| (name.to_owned(), vec![id])).collect()
}

fn index_names(collection: &CollectionInfo) -> Vec<&str> {
    collection.indexes.iter().map(|spec| trusted(spec).get_str("name").unwrap()).collect()
}

fn unique_port() -> Document {
    bytes(rawdoc! { "key": { "port": 1 }, "name": "port", "unique": true })
}

fn lifetime() -> Document {
    bytes(rawdoc! { "key": { "at": 1 }, "name": "at", "expireAfterSeconds": 1 })
}

// Renames.

#[test]
fn a_rename_that_calls_off_a_drain_leaves_one_name_whenever_the_move_fails() {
    for head_start in 20..60 {
        let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
        put(&mut cluster, 1, A, rawdoc! { "_id": 1 }).unwrap();
        on(&mut cluster, 1, async |it| it.ddl().move_range(A, RangeChoice::Everything, "g1").await).unwrap();
        let routers = [0, 1, 2].map(|router| cluster.worker(router).router().clone());
        routers.iter().for_each(|router| router.hold(HoldPoint::MoveBegun, None).unwrap());
        on(&mut cluster, 1, async |it| it.balancer().remove_group("g1").await).unwrap();
        cluster.pass_until(|_| routers.iter().any(|router| router.parked(HoldPoint::MoveBegun) > 0));
        // The move goes on 50 milliseconds after it was parked.
        routers.iter().for_each(|router| router.lift(HoldPoint::MoveBegun));
        cluster.pass(head_start);
        on(&mut cluster, 1, async |it| it.ddl().rename_collection(A, B, true).await).unwrap();
        assert_eq!(contents(&mut cluster), holding([(B, 1)]), "after {head_start} ms");
    }
}

#[test]
fn a_rename_waits_for_an_election_before_it_holds_up_other_groups() {
    for (from, to) in [(STOCK, A), (A, STOCK)] {
        let mut cluster = Cluster::with_stock();
        put(&mut cluster, 1, A, rawdoc! { "_id": 1 }).unwrap();
        on(&mut cluster, 1, async |it| it.ddl().move_range(A, RangeChoice::Everything, "g0").await).unwrap();
        cluster.lose_primary(G2);
        let renaming =
            cluster.start(0, async move |it| it.begin().await?.ddl().rename_collection(from, to, true).await);
        cluster.pass(100);
        assert_eq!(cluster.run(1, async |client| client.write(add(0, 1)).await).unwrap().matched, 1);
        put(&mut cluster, 2, A, rawdoc! { "_id": 2 }).unwrap();
        assert!(!renaming.is_done());
        cluster.elect(G2);
        cluster.finish(renaming).unwrap();
    }
}

#[test]
fn a_drain_ends_beside_a_collection_that_is_renamed_without_pause() {
    let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
    // A move of these takes longer than a rename.
    let documents = (0..2000).map(|id| insert(rawdoc! { "_id": id })).collect();
    on(&mut cluster, 1, async |it| it.write(A, documents, true).await).unwrap();
    on(&mut cluster, 1, async |it| it.ddl().move_range(A, RangeChoice::Everything, "g1").await).unwrap();
    let is_removed = Rc::new(Cell::new(false));
    let should_stop = is_removed.clone();
    let renaming = cluster.start(2, async move |client| {
        while !should_stop.get() {
            client.begin().await.unwrap().ddl().rename_collection(A, B, false).await.unwrap();
            client.begin().await.unwrap().ddl().rename_collection(B, A, false).await.unwrap();
        }
    });
    remove(&mut cluster, "g1");
    is_removed.set(true);
    cluster.finish(renaming);
    assert_eq!(on(&mut cluster, 1, async |it| it.count(A, query(rawdoc! {}), 0, None).await), Ok(2000));
}

#[test]
fn a_rename_does_not_wait_for_ever_for_a_drain_that_is_stuck() {
    let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
    put(&mut cluster, 1, A, rawdoc! { "_id": 1 }).unwrap();
    on(&mut cluster, 1, async |it| it.ddl().move_range(A, RangeChoice::Everything, "g1").await).unwrap();
    cluster.lose(|_, request| match request {
        Request::Transfer(it) if matches!(**it, Transfer::Import(_)) => Lose::Request,
        _ => Lose::Nothing,
    });
    on(&mut cluster, 1, async |it| it.balancer().remove_group("g1").await).unwrap();
    let mut rename = |(from, to)| {
        let renamed = on(&mut cluster, 2, async move |it| it.ddl().rename_collection(from, to, false).await);
        renamed.err().map(|code| (from, code))
    };
    let (name, code) = [(A, B), (B, A)].into_iter().cycle().take(20).find_map(&mut rename).unwrap();
    assert_eq!(code, Code::ConflictingOperationInProgress);

    cluster.heal();
    remove(&mut cluster, "g1");
    on(&mut cluster, 2, async move |it| it.ddl().rename_collection(name, C, false).await).unwrap();
}

fn drain_with_moves_stuck(cluster: &mut Cluster, group: &'static str) {
    cluster.lose(|_, request| match request {
        Request::Transfer(it) if matches!(**it, Transfer::Import(_)) => Lose::Request,
        _ => Lose::Nothing,
    });
    on(cluster, 1, async move |it| it.balancer().remove_group(group).await).unwrap();
}

#[test]
fn a_restores_rename_is_not_held_up_by_a_drain() {
    let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
    put(&mut cluster, 1, A, rawdoc! { "_id": 1 }).unwrap();
    on(&mut cluster, 1, async |it| it.ddl().move_range(A, RangeChoice::Everything, "g1").await).unwrap();
    drain_with_moves_stuck(&mut cluster, "g1");
    for (from, to) in [(A, B), (B, A)].into_iter().cycle().take(12) {
        let rename = async move |it: &mut Operation| {
            it.ddl().require_permit(Permit { database: "freight".into(), number: 0 });
            it.ddl().rename_collection(from, to, false).await
        };
        on(&mut cluster, 2, rename).unwrap();
    }
    cluster.heal();
    remove(&mut cluster, "g1");
    assert_eq!(contents(&mut cluster), holding([(A, 1)]));
}

#[test]
fn a_rename_that_waits_for_a_drain_leaves_its_target_alone_and_the_next_drain_starts_afresh() {
    let mut cluster = Cluster::with_balancer(3, Some(BALANCER_PERIOD));
    put(&mut cluster, 1, A, rawdoc! { "_id": 1 }).unwrap();
    on(&mut cluster, 1, async |it| it.ddl().move_range(A, RangeChoice::Everything, "g1").await).unwrap();
    drain_with_moves_stuck(&mut cluster, "g1");
    let is_refused = |&(from, to): &(&'static str, &'static str)| {
        on(&mut cluster, 2, async move |it| it.ddl().rename_collection(from, to, false).await).is_err()
    };
    let (name, other) = [(A, B), (B, A)].into_iter().cycle().take(20).find(is_refused).unwrap();

    let making = async |client: Client| {
        let mut operation = client.in_transaction(id(1)).begin().await?;
        operation.write(C, vec![insert(rawdoc! { "_id": 2 })], true).await.map(|_| operation.succeed())
    };
    cluster.run(1, making).unwrap();
    let renamed = on(&mut cluster, 2, async move |it| it.ddl().rename_collection(name, C, false).await);
    assert_eq!(renamed, Err(Code::ConflictingOperationInProgress));
    cluster.commit(1, id(1), None).unwrap();

    cluster.heal();
    remove(&mut cluster, "g1");
    on(&mut cluster, 1, async move |it| it.ddl().move_range(name, RangeChoice::Everything, "g2").await).unwrap();
    drain_with_moves_stuck(&mut cluster, "g2");
    on(&mut cluster, 2, async move |it| it.ddl().rename_collection(name, other, false).await).unwrap();
}

#[test]
fn so_does_the_next_drain_of_the_same_group() {
    let mut cluster = Cluster::with_balancer(3, Some(BALANCER_PERIOD));
    put(&mut cluster, 1, A, rawdoc! { "_id": 1 }).unwrap();
    on(&mut cluster, 1, async |it| it.ddl().move_range(A, RangeChoice::Everything, "g1").await).unwrap();
    drain_with_moves_stuck(&mut cluster, "g1");
    let is_refused = |&(from, to): &(&'static str, &'static str)| {
        on(&mut cluster, 2, async move |it| it.ddl().rename_collection(from, to, false).await).is_err()
    };
    let (name, other) = [(A, B), (B, A)].into_iter().cycle().take(20).find(is_refused).unwrap();
    on(&mut cluster, 1, async |it| it.balancer().stop_draining("g1").await).unwrap();
    drain_with_moves_stuck(&mut cluster, "g1");
    on(&mut cluster, 2, async move |it| it.ddl().rename_collection(name, other, false).await).unwrap();
}

async fn replace_b(operation: &mut Operation) -> Result<()> {
    operation.ddl().rename_collection(A, B, true).await
}

#[test]
fn a_rename_that_others_finished_and_undid_does_not_run_again() {
    let undo = |cluster: &mut Cluster| {
        let is_undone = rename(cluster, A, A) == Err(Code::NamespaceNotFound);
        if is_undone {
            rename(cluster, B, A).unwrap();
            put(cluster, 1, B, rawdoc! { "_id": 2 }).unwrap();
        }
        is_undone
    };
    pause_at_every_step(with_a, replace_b, undo, |cluster, outcome, is_undone| {
        let expected = if is_undone { holding([(A, 1), (B, 2)]) } else { holding([(B, 1)]) };
        assert_eq!((outcome, contents(cluster)), (Ok(()), expected));
    });
}

#[test]
fn a_rename_that_was_overtaken_says_so() {
    let overtake = |cluster: &mut Cluster| {
        on(cluster, 1, async |it| it.ddl().create_collection(B).await).unwrap();
        rename(cluster, A, C)
    };
    pause_at_every_step(
        with_a,
        async |it| it.ddl().rename_collection(A, B, false).await,
        overtake,
        |cluster, ours, theirs| {
            assert_ne!(ours.is_ok(), theirs.is_ok());
            assert_eq!(contents(cluster)[if ours.is_ok() { B } else { C }], [1]);
        },
    );
}

#[test]
fn a_rename_whose_router_sleeps_until_all_is_forgotten_neither_runs_again_nor_is_refused() {
    let undo = |cluster: &mut Cluster| {
        let is_undone = rename(cluster, A, A) == Err(Code::NamespaceNotFound) && rename(cluster, B, A).is_ok();
        cluster.pass(if is_undone { 4 * SESSION_TIMEOUT.as_millis() as u64 } else { 0 });
        is_undone
    };
    pause_at_every_step(with_a, replace_b, undo, |cluster, outcome, is_undone| {
        assert!(matches!(outcome, Ok(()) | Err(Code::HostUnreachable)), "{outcome:?}");
        assert_eq!(contents(cluster), holding([(if is_undone { A } else { B }, 1)]));
    });
}

#[test]
fn a_listing_ends_while_renames_never_do_and_shows_each_collection_once() {
    const CLIENTS: usize = 40;
    let (mut cluster, renames) = (Cluster::new(2), Rc::new(Cell::new(0)));
    for number in 0..CLIENTS {
        let (mut names, renames) = ([format!("tenant.a{number}"), format!("tenant.b{number}")], renames.clone());
        let first = names[0].clone();
        on(&mut cluster, 0, async move |it| it.ddl().create_collection(&first).await).unwrap();
        cluster.start(number % 2, async move |client| {
            loop {
                client.begin().await.unwrap().ddl().rename_collection(&names[0], &names[1], false).await.unwrap();
                renames.set(renames.get() + 1);
                names.reverse();
            }
        });
    }
    for _ in 0..20 {
        let (before, listed) =
            (renames.get(), cluster.start(2, async |client| client.begin().await?.ddl().list_collections(None).await));
        cluster.pass_until(|_| listed.is_done() || renames.get() > before + 20 * CLIENTS);
        assert!(listed.is_done());
        let mut ids: Vec<_> = cluster.finish(listed).unwrap().iter().map(|collection| collection.id).collect();
        ids.sort_unstable();
        assert!(ids.len() == CLIENTS && ids.is_sorted_by(|a, b| a < b), "{ids:?}");
    }
}

// Indexes and options.

/// Has any router that looks finish what it finds.
fn look(cluster: &mut Cluster) {
    on(cluster, 1, async |it| it.ddl().describe_collection(A).await).unwrap();
    cluster.pass(200);
}

fn with_duplicates() -> Cluster {
    let mut cluster = with_a();
    put(&mut cluster, 1, A, rawdoc! { "_id": 2, "port": 1 }).unwrap();
    cluster
}

#[test]
fn indexes_that_were_asked_for_together_fail_together_whoever_finishes_them() {
    let create = async |it: &mut Operation| it.ddl().create_indexes(A, vec![lifetime(), unique_port()]).await;
    let helpers: [fn(&mut Cluster); 3] = [
        look,
        |cluster| rename(cluster, A, B).unwrap(),
        |cluster| {
            on(cluster, 1, async |it| it.ddl().drop_indexes(A, IndexChoice::Names(vec!["port".into()])).await)
                .map_or((), drop)
        },
    ];
    for helper in helpers {
        pause_at_every_step(with_duplicates, create, helper, |cluster, outcome, ()| {
            look(cluster);
            let listed = listing(cluster);
            let first = listed.iter().min_by_key(|collection| collection.id).unwrap();
            assert_eq!(index_names(first), ["_id_"]);
            // It may have come after the rename, and made a new collection.
            assert_eq!(outcome.is_ok(), listed.len() == 2);
        });
    }
}

#[test]
fn indexes_that_a_rename_took_along_are_not_reported_as_failed() {
    let create = async |it: &mut Operation| it.ddl().create_indexes(A, vec![lifetime(), unique_port()]).await;
    pause_at_every_step(
        with_a,
        create,
        |cluster| rename(cluster, A, B),
        |cluster, outcome, renamed| {
            assert_eq!((outcome.map(drop), renamed), (Ok(()), Ok(())));
            assert_eq!(listing(cluster).iter().filter(|collection| collection.indexes.len() == 3).count(), 1);
        },
    );
}

#[test]
fn an_index_does_not_fail_with_another_command_that_asked_for_it_too() {
    let create = async |it: &mut Operation| it.ddl().create_indexes(A, vec![lifetime(), unique_port()]).await;
    let rival = |cluster: &mut Cluster| on(cluster, 1, async |it| it.ddl().create_indexes(A, vec![lifetime()]).await);
    pause_at_every_step(with_duplicates, create, rival, |cluster, ours, theirs| {
        assert!(ours.is_err() && theirs.is_ok());
        assert_eq!(index_names(&listing(cluster)[0]), ["_id_", "at"]);
    });
}

#[test]
fn a_refused_command_makes_no_collection() {
    let (mut cluster, namesake) = (Cluster::new(1), bytes(rawdoc! { "key": { "other": 1 }, "name": "port" }));
    on(&mut cluster, 0, async |it| it.ddl().create_indexes(A, vec![unique_port(), namesake]).await).unwrap_err();
    on(&mut cluster, 0, async |it| it.ddl().shard_collection(A, bytes(rawdoc! { "port": "hashed" }), true).await)
        .unwrap_err();
    assert!(listing(&mut cluster).is_empty());
}

/// Kills the second router at each step of `change`. The third has the collection's route from before.
fn die_during<T: 'static>(
    change: impl AsyncFnOnce(&mut Operation) -> Result<T> + Clone + 'static,
    check: impl Fn(&mut Cluster, bool),
) {
    for has_balancer in [false, true] {
        let set_up = || {
            let mut cluster = Cluster::with_balancer(1, has_balancer.then_some(BALANCER_PERIOD));
            on(&mut cluster, 2, async |it| it.ddl().create_indexes(A, vec![unique_port()]).await).unwrap();
            put(&mut cluster, 2, A, rawdoc! { "_id": 1, "port": 1 }).unwrap();
            cluster
        };
        die_at_every_step(set_up, change.clone(), |cluster| {
            cluster.pass(if has_balancer { 4 * BALANCER_PERIOD.as_millis() as u64 } else { 0 });
            check(cluster, has_balancer);
        });
    }
}

/// Whether the third router's write is accepted, and what the first lists. Only a balancer lets the write come first.
fn write_and_list(cluster: &mut Cluster, has_balancer: bool, document: RawDocumentBuf) -> (bool, CollectionInfo) {
    let early = has_balancer.then(|| put(cluster, 2, A, document.clone()));
    let listed = on(cluster, 0, async |it| it.ddl().list_collections(Some("freight")).await).unwrap().remove(0);
    (early.unwrap_or_else(|| put(cluster, 2, A, document)).is_ok(), listed)
}

#[test]
fn a_listed_validator_is_enforced_wherever_its_router_dies() {
    let options = bytes(rawdoc! { "validator": { "port": { "$gte": 0 } } });
    die_during(
        async |it| it.ddl().modify_collection(A, Modification { read_only: None, options, index: None }).await,
        |cluster, has_balancer| {
            let (is_accepted, listed) = write_and_list(cluster, has_balancer, rawdoc! { "_id": 2, "port": -1 });
            assert_eq!(is_accepted, trusted(&listed.options).is_empty());
        },
    );
}

#[test]
fn a_dropped_index_is_not_enforced_wherever_its_router_dies() {
    let drop_it = async |it: &mut Operation| it.ddl().drop_indexes(A, IndexChoice::Names(vec!["port".into()])).await;
    die_during(drop_it, |cluster, has_balancer| {
        let (is_accepted, listed) = write_and_list(cluster, has_balancer, rawdoc! { "_id": 2, "port": 1 });
        assert_eq!(is_accepted, listed.indexes.len() == 1);
    });
    die_during(drop_it, |cluster, _| {
        assert!(matches!(on(cluster, 0, drop_it), Ok(_) | Err(Code::IndexNotFound)));
        put(cluster, 2, A, rawdoc! { "_id": 2, "port": 1 }).unwrap();
    });
}

// Making an index unique.

type Meddling = fn(&mut Cluster) -> Result<(), Code>;

fn by_name(name: &str) -> IndexChoice {
    IndexChoice::Names(vec![name.into()])
}

fn with_lifetime() -> Cluster {
    let mut cluster = with_a();
    on(&mut cluster, 1, async |it| it.ddl().create_indexes(A, vec![lifetime()]).await).unwrap();
    cluster
}

async fn convert(operation: &mut Operation) -> Result<bool> {
    operation.ddl().make_index_unique(A, by_name("at")).await
}

fn change_index(cluster: &mut Cluster, name: &str, changes: RawDocumentBuf) -> Result<(), Code> {
    let change =
        Modification { read_only: None, options: bytes(rawdoc! {}), index: Some((by_name(name), bytes(changes))) };
    on(cluster, 2, async |it| it.ddl().modify_collection(A, change).await).map(drop)
}

/// Whether a document with an old date outlives a pass of expiry.
fn keeps_old_dates(cluster: &mut Cluster) -> bool {
    put(cluster, 2, A, rawdoc! { "_id": 9, "at": bson::DateTime::from_millis(0) }).unwrap();
    cluster.pass(6000);
    contents(cluster)[A].contains(&9)
}

#[test]
fn a_lifetime_that_is_set_during_a_conversion_holds() {
    let lengthen =
        |cluster: &mut Cluster| change_index(cluster, "at", rawdoc! { "expireAfterSeconds": i32::MAX }).unwrap();
    pause_at_every_step(with_lifetime, convert, lengthen, |cluster, outcome, ()| {
        assert!(outcome == Ok(true) && keeps_old_dates(cluster));
        assert_eq!(put(cluster, 2, A, rawdoc! { "_id": 2 }), Err(Code::DuplicateKey));
    });
    die_at_every_step(with_lifetime, convert, |cluster| {
        lengthen(cluster);
        assert!(keeps_old_dates(cluster));
        let listed = listing(cluster).remove(0);
        assert_eq!(index_names(&listed), ["_id_", "at"]);
        let is_unique = trusted(&listed.indexes[1]).get_bool("unique").is_ok();
        assert_eq!(put(cluster, 2, A, rawdoc! { "_id": 2 }).is_err(), is_unique);
    });
}

#[test]
fn a_conversion_leaves_nothing_once_its_index_or_its_collection_has_gone() {
    let changes: [fn(&mut Cluster); 2] = [
        |cluster| on(cluster, 1, async |it| it.ddl().drop_indexes(A, by_name("at")).await).map(drop).unwrap(),
        |cluster| {
            put(cluster, 1, B, rawdoc! { "_id": 1 }).unwrap();
            on(cluster, 1, async |it| it.ddl().rename_collection(B, A, true).await).unwrap();
        },
    ];
    for change in changes {
        pause_at_every_step(with_lifetime, convert, change, |cluster, _, ()| {
            assert!(keeps_old_dates(cluster));
            assert_eq!(index_names(&listing(cluster)[0]), ["_id_"]);
            put(cluster, 2, A, rawdoc! { "_id": 2 }).unwrap();
        });
    }
}

#[test]
fn a_conversion_that_meets_a_duplicate_changes_nothing_wherever_its_router_dies() {
    let set_up = || {
        let mut cluster = with_lifetime();
        put(&mut cluster, 1, A, rawdoc! { "_id": 2 }).unwrap();
        cluster
    };
    assert_eq!(on(&mut set_up(), 0, convert), Err(Code(359)));
    let before = listing(&mut set_up()).remove(0).indexes;
    die_at_every_step(set_up, convert, |cluster| {
        cluster.pass(6000);
        assert_eq!(listing(cluster)[0].indexes, before);
        put(cluster, 2, A, rawdoc! { "_id": 3 }).unwrap();
    });
}

#[test]
fn a_unique_copy_stays_until_its_index_is_unique_wherever_a_conversion_dies() {
    let set_up = || {
        let mut cluster = with_lifetime();
        let copy = bytes(rawdoc! { "key": { "at": 1 }, "name": "at.conversion", "unique": true });
        on(&mut cluster, 1, async |it| it.ddl().create_indexes(A, vec![copy]).await).unwrap();
        cluster
    };
    die_at_every_step(set_up, convert, |cluster| {
        assert_eq!(put(cluster, 2, A, rawdoc! { "_id": 2 }), Err(Code::DuplicateKey));
        on(cluster, 2, convert).unwrap();
        assert_eq!(index_names(&listing(cluster)[0]), ["_id_", "at"]);
    });
}

#[test]
fn no_change_is_acknowledged_to_an_index_whose_build_fails() {
    let set_up = || {
        let mut cluster = with_a();
        put(&mut cluster, 1, A, rawdoc! { "_id": 2, "port": 1 }).unwrap();
        cluster
    };
    let changes: [Meddling; 2] = [
        |cluster| on(cluster, 1, async |it| it.ddl().make_index_unique(A, by_name("port")).await).map(drop),
        |cluster| change_index(cluster, "port", rawdoc! { "hidden": true }),
    ];
    for change in changes {
        let create = async |it: &mut Operation| it.ddl().create_indexes(A, vec![unique_port()]).await;
        pause_at_every_step(set_up, create, change, |_, _, answer| assert_eq!(answer, Err(Code::IndexNotFound)));
    }
}

#[test]
fn a_sharding_that_prepare_unique_rules_out_leaves_no_index() {
    let changes: [Meddling; 2] = [
        |cluster| change_index(cluster, "at", rawdoc! { "prepareUnique": true }),
        |cluster| {
            let spec = bytes(rawdoc! { "key": { "dock": 1 }, "prepareUnique": true });
            on(cluster, 1, async |it| it.ddl().create_indexes(A, vec![spec]).await).map(drop)
        },
    ];
    for change in changes {
        pause_at_every_step(with_lifetime, shard_a_uniquely, change, |cluster, outcome, answer| {
            assert_ne!(outcome.is_ok(), answer.is_ok());
            assert_eq!(index_names(&listing(cluster)[0]).contains(&"port_1"), outcome.is_ok());
        });
    }
}

// `$out`.

async fn out_to_b(operation: &mut Operation) -> Result<()> {
    operation.aggregate(A, &[bytes(rawdoc! { "$out": "b" })], None, Batching::default()).await.map(drop)
}

#[test]
fn out_replaces_its_target_with_every_result_or_not_at_all_whenever_a_group_is_lost() {
    // Groups take turns, so only the temporary collection is in the third.
    let set_up = || {
        let mut cluster = Cluster::new(3);
        [(A, 1), (B, 2)].into_iter().for_each(|(name, id)| put(&mut cluster, 1, name, rawdoc! { "_id": id }).unwrap());
        cluster
    };
    let unused = [G0, G1, G2].into_iter().find(|&group| set_up().documents(group) == 0).unwrap();
    let lose = |cluster: &mut Cluster| {
        let is_suspension = |request: &Request| matches!(request, Request::Definition(DefinitionRequest::Install(it)) if it.collection.is_suspended());
        let was_complete = cluster.requests.iter().any(|(group, it)| *group == unused && is_suspension(it));
        cluster.form_again(unused);
        crate::losses::accept_loss_of(cluster, unused);
        was_complete
    };
    pause_at_every_step(set_up, out_to_b, lose, |cluster, outcome, was_complete| {
        let target = &contents(cluster)[B];
        assert!(
            *target == [if outcome.is_ok() { 1 } else { 2 }] || was_complete && outcome.is_ok(),
            "{outcome:?} {target:?}"
        );
    });
}

#[test]
fn a_command_of_several_steps_does_not_succeed_with_only_those_after_a_loss() {
    let two_inserts = async |it: &mut Operation| {
        for id in [2, 3] {
            it.write(A, vec![insert(rawdoc! { "_id": id })], true).await?.remove(0).result?;
        }
        Ok(())
    };
    let lose = |cluster: &mut Cluster| {
        cluster.form_again(G0);
        crate::losses::accept_loss_of(cluster, G0);
    };
    let mut cluster = with_a();
    let (go_on, told) = futures::channel::oneshot::channel();
    let pending = cluster.start(0, async move |client| {
        let mut operation = client.begin().await?;
        two_inserts(&mut operation).await?;
        told.await.unwrap();
        two_inserts(&mut operation).await
    });
    cluster.pass(100);
    lose(&mut cluster);
    cluster.pass(3000);
    go_on.send(()).unwrap();
    assert_eq!(cluster.finish(pending).map_err(|error: Error| error.cause.code), Err(Code::OutcomeUnknown));
}

#[test]
fn a_command_fails_for_the_loss_of_another_group_only_if_its_writes_had_moved_there() {
    for has_moved in [false, true] {
        let mut cluster = Cluster::new(2);
        put(&mut cluster, 1, A, rawdoc! { "_id": 1 }).unwrap();
        let (other, name) = if cluster.documents(G0) == 0 { (G0, "g0") } else { (G1, "g1") };
        let (go_on, told) = futures::channel::oneshot::channel();
        let pending = cluster.start(0, async move |client| {
            let mut operation = client.begin().await?;
            operation.write(A, vec![insert(rawdoc! { "_id": 2 })], true).await?.remove(0).result?;
            told.await.unwrap();
            operation.write(A, vec![insert(rawdoc! { "_id": 3 })], true).await?.remove(0).result?;
            Ok(())
        });
        cluster.pass(100);
        if has_moved {
            on(&mut cluster, 1, async move |it| it.ddl().move_range(A, RangeChoice::Everything, name).await).unwrap();
        }
        cluster.form_again(other);
        crate::losses::accept_loss_of(&mut cluster, other);
        cluster.pass(3000);
        go_on.send(()).unwrap();
        let failure = cluster.finish(pending).err().map(|error: Error| error.cause.code);
        assert_eq!(failure, has_moved.then_some(Code::OutcomeUnknown));
    }
}

#[test]
fn merge_batches_its_writes() {
    let mut cluster = Cluster::new(1);
    (0..30).for_each(|id| put(&mut cluster, 0, A, rawdoc! { "_id": id }).unwrap());
    put(&mut cluster, 0, B, rawdoc! { "_id": 7 }).unwrap();
    cluster.requests.clear();
    let merge = [bytes(rawdoc! { "$merge": "b" })];
    on(&mut cluster, 0, async move |it| it.aggregate(A, &merge, None, Batching::default()).await.map(drop)).unwrap();
    assert!(cluster.requests.iter().filter(|(_, it)| matches!(it, Request::Write(_))).count() < 10);
    assert_eq!(contents(&mut cluster)[B], Vec::from_iter(0..30));
}

#[test]
fn out_leaves_no_collection_whenever_its_time_runs_out() {
    for limit in 1.. {
        let mut cluster = with_a();
        on(&mut cluster, 1, async |it| it.ddl().create_indexes(B, vec![unique_port()]).await).unwrap();
        let outcome = cluster.run(0, async move |mut client| {
            client.context.time_limit = Some(Duration::from_millis(limit));
            out_to_b(&mut client.begin().await?).await
        });
        cluster.pass(500);
        assert_eq!(Vec::from_iter(contents(&mut cluster).into_keys()), [A, B], "after {limit} ms");
        if outcome.is_ok() {
            return;
        }
    }
}

#[test]
fn out_keeps_or_yields_to_whatever_is_done_to_its_target_meanwhile() {
    let changes: [fn(&mut Cluster); 3] = [
        |cluster| on(cluster, 1, async |it| it.ddl().create_indexes(B, vec![unique_port()]).await).map(drop).unwrap(),
        |cluster| {
            let options = bytes(rawdoc! { "validator": { "port": 1 } });
            on(cluster, 1, async |it| it.ddl().create_collection(B).await).unwrap();
            on(cluster, 1, async |it| {
                it.ddl().modify_collection(B, Modification { read_only: None, options, index: None }).await
            })
            .unwrap();
        },
        |cluster| {
            on(cluster, 1, async |it| it.ddl().shard_collection(B, bytes(rawdoc! { "_id": 1 }), false).await).unwrap()
        },
    ];
    let definition = |cluster: &mut Cluster| {
        let it = on(cluster, 1, async |it| it.ddl().describe_collection(B).await).unwrap().unwrap();
        (it.options, it.indexes, it.shard_key)
    };
    for (exists, change) in [false, true].into_iter().flat_map(|exists| changes.map(|change| (exists, change))) {
        let set_up = || {
            let mut cluster = with_a();
            if exists {
                put(&mut cluster, 1, B, rawdoc! { "_id": 2 }).unwrap();
            }
            cluster
        };
        let meanwhile = |cluster: &mut Cluster| {
            change(cluster);
            definition(cluster)
        };
        pause_at_every_step(set_up, out_to_b, meanwhile, |cluster, outcome, defined| {
            assert_eq!(definition(cluster), defined);
            assert_eq!(contents(cluster)[B] == [1], outcome.is_ok());
        });
    }
}

#[test]
fn no_index_that_out_has_passed_on_is_reported_as_refused() {
    let replace = |cluster: &mut Cluster| {
        look(cluster);
        let pipeline = [bytes(rawdoc! { "$out": "a" })];
        on(cluster, 1, async move |it| it.aggregate(A, &pipeline, None, Batching::default()).await).ok();
    };
    let check = |cluster: &mut Cluster, outcome: Result<(), Code>, ()| {
        let has_index = listing(cluster)[0].indexes.len() > 1;
        assert!(outcome == Err(Code::HostUnreachable) || outcome.is_ok() == has_index, "{outcome:?}");
    };
    pause_at_every_step(
        with_a,
        async |it| it.ddl().create_indexes(A, vec![lifetime()]).await.map(drop),
        replace,
        check,
    );
    pause_at_every_step(with_a, shard_a, replace, check);
}

#[test]
fn an_index_that_out_has_passed_on_in_another_database_is_not_reported_as_refused() {
    const ARCHIVED: &str = "archive.a";
    let replace = |cluster: &mut Cluster| {
        rename(cluster, A, ARCHIVED).unwrap();
        for _ in 0..2 {
            let pipeline = [bytes(rawdoc! { "$out": "a" })];
            on(cluster, 1, async move |it| it.aggregate(ARCHIVED, &pipeline, None, Batching::default()).await).unwrap();
        }
    };
    let create = async |it: &mut Operation| it.ddl().create_indexes(A, vec![lifetime()]).await.map(drop);
    pause_at_every_step(with_a, create, replace, |_, outcome, ()| {
        assert!(matches!(outcome, Ok(()) | Err(Code::HostUnreachable)), "{outcome:?}");
    });
}

#[test]
fn an_index_of_another_collection_casts_no_doubt_on_a_build_that_was_dropped() {
    let meanwhile = |cluster: &mut Cluster| {
        on(cluster, 1, async |it| it.ddl().drop_collection(A).await).unwrap();
        on(cluster, 1, async |it| it.ddl().create_indexes(B, vec![lifetime()]).await).unwrap();
    };
    let create = async |it: &mut Operation| it.ddl().create_indexes(A, vec![lifetime()]).await.map(drop);
    pause_at_every_step(with_a, create, meanwhile, |_, outcome, ()| {
        assert!(matches!(outcome, Ok(()) | Err(Code::IndexBuildAborted)), "{outcome:?}");
    });
}

// Creating and dropping.

#[test]
fn a_dropped_database_keeps_no_collection_that_was_renamed_within_it() {
    let set_up = || {
        let mut cluster = with_a();
        put(&mut cluster, 1, B, rawdoc! { "_id": 2 }).unwrap();
        cluster
    };
    let dodge = |cluster: &mut Cluster| rename(cluster, B, C).ok();
    pause_at_every_step(
        set_up,
        async |it| it.ddl().drop_database("freight").await,
        dodge,
        |cluster, outcome, _| {
            assert_eq!((outcome, contents(cluster)), (Ok(()), holding([])));
        },
    );
}

#[test]
fn a_dropped_database_keeps_every_write_from_some_moment_on_and_none_from_before() {
    let set_up = || {
        let mut cluster = with_a();
        put(&mut cluster, 1, B, rawdoc! { "_id": 1 }).unwrap();
        cluster
    };
    // The first makes a collection, and its router may have been paused at any step since before the drop.
    for head_start in 0..10 {
        for steps in 0.. {
            let mut cluster = set_up();
            let write = async |it: Client| it.begin().await?.write(C, vec![insert(rawdoc! { "_id": 2 })], true).await;
            let making = cluster.start(2, write);
            cluster.pass(head_start);
            cluster.paused = Some(2);
            let dropping = cluster.start(0, async |client| client.begin().await?.ddl().drop_database("freight").await);
            cluster.pass(steps);
            let was_done = dropping.is_done();
            cluster.paused = Some(0);
            cluster.finish(making).unwrap();
            put(&mut cluster, 1, A, rawdoc! { "_id": 3 }).unwrap();
            put(&mut cluster, 1, B, rawdoc! { "_id": 4 }).unwrap();
            cluster.paused = None;
            cluster.finish(dropping).unwrap();
            let mut left = contents(&mut cluster).into_values().collect::<Vec<_>>().concat();
            left.sort_unstable();
            assert!([2, 3, 4].ends_with(&left), "{left:?} are left after {head_start} and {steps} steps");
            if was_done {
                break;
            }
        }
    }
}

/// Two collections and a view, with a balancer on the first router.
fn with_database() -> Cluster {
    let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
    [A, B].into_iter().for_each(|name| put(&mut cluster, 2, name, rawdoc! { "_id": 1 }).unwrap());
    assert!(define_view(&mut cluster, C, "a"));
    cluster
}

fn define_view(cluster: &mut Cluster, name: &'static str, source: &str) -> bool {
    let view = View::new(source, Vec::new());
    on(cluster, 2, async |it| it.ddl().define_view(name, view, ViewChange::Create).await).is_ok()
}

fn count_views(cluster: &mut Cluster) -> usize {
    on(cluster, 2, async |it| it.ddl().list_contents(None).await).unwrap().views.len()
}

#[test]
fn a_database_is_dropped_whole_or_not_at_all_wherever_its_router_dies() {
    die_at_every_step(
        with_database,
        async |it| it.ddl().drop_database("freight").await,
        |cluster| {
            cluster.pass(4 * BALANCER_PERIOD.as_millis() as u64);
            let left = (listing(cluster).len(), count_views(cluster));
            assert!(left == (2, 1) || left == (0, 0), "{left:?}");
        },
    );
}

#[test]
fn a_drop_of_a_database_that_others_finished_spares_what_is_put_there_afterwards() {
    for steps in 0..40 {
        let mut cluster = with_database();
        let dropping = cluster.start(1, async |client| client.begin().await?.ddl().drop_database("freight").await);
        cluster.pass(steps);
        cluster.paused = Some(1);
        let is_saved = on(&mut cluster, 2, async |it| it.ddl().rename_collection(B, "other.b", false).await).is_ok();
        cluster.pass(4 * BALANCER_PERIOD.as_millis() as u64);
        if !listing(&mut cluster).iter().any(|collection| collection.namespace == A) {
            put(&mut cluster, 2, A, rawdoc! { "_id": 2 }).unwrap();
            assert!(define_view(&mut cluster, C, "b"));
            let returned = on(&mut cluster, 2, async |it| it.ddl().rename_collection("other.b", B, false).await);
            assert_eq!(returned.is_ok(), is_saved);
            let before = contents(&mut cluster);
            cluster.paused = None;
            cluster.finish(dropping).unwrap();
            assert_eq!((contents(&mut cluster), count_views(&mut cluster)), (before, 1));
        }
    }
}

#[test]
fn a_collection_that_comes_back_as_its_databases_drop_ends_keeps_the_writes_that_follow() {
    let turns = (3..6).flat_map(|first| (0..8).flat_map(move |second| (2..7).map(move |help| (first, second, help))));
    for (first, second, help) in turns {
        let mut cluster = with_a();
        let pass = |cluster: &mut Cluster, router, steps| {
            cluster.awake = Some(router);
            cluster.pass(steps);
        };
        // It has found no drop under way.
        let returning =
            cluster.start(1, async |it| it.begin().await?.ddl().rename_collection("other.a", A, false).await);
        pass(&mut cluster, 1, 1);
        let dropping = cluster.start(0, async |it| it.begin().await?.ddl().drop_database("freight").await);
        pass(&mut cluster, 0, first);
        cluster.awake = Some(2);
        on(&mut cluster, 2, async |it| it.ddl().rename_collection(A, "other.a", false).await).ok();
        pass(&mut cluster, 0, second);
        cluster.awake = Some(1);
        cluster.finish(returning).ok();
        let helping = cluster.start(2, async |it| it.begin().await?.ddl().rename_collection(C, B, false).await);
        pass(&mut cluster, 2, help);
        (cluster.awake, cluster.paused) = (None, Some(2));
        cluster.finish(dropping).unwrap();
        put(&mut cluster, 1, A, rawdoc! { "_id": 2 }).unwrap();
        cluster.paused = None;
        cluster.finish(helping).unwrap_err();
        let is_kept = contents(&mut cluster).get(A).is_some_and(|ids| ids.contains(&2));
        assert!(is_kept, "after {first}, {second} and {help} steps");
    }
}

#[test]
fn a_second_drop_of_a_database_leaves_nothing_of_the_first_to_come() {
    die_at_every_step(
        with_database,
        async |it| it.ddl().drop_database("freight").await,
        |cluster| {
            let shift = |cluster: &mut Cluster, from, to| {
                on(cluster, 2, async move |it| it.ddl().rename_collection(from, to, false).await)
            };
            if shift(cluster, B, "other.b").is_ok() {
                on(cluster, 2, async |it| it.ddl().drop_database("freight").await).unwrap();
                shift(cluster, "other.b", B).unwrap();
                cluster.pass(4 * BALANCER_PERIOD.as_millis() as u64);
                assert_eq!(contents(cluster), holding([(B, 1)]));
            }
        },
    );
}

#[test]
fn a_collection_that_others_have_dropped_is_not_created_again() {
    let drop_it =
        |cluster: &mut Cluster| on(cluster, 1, async |it| it.ddl().drop_collection(A).await).unwrap().is_some();
    pause_at_every_step(
        || Cluster::new(1),
        async |it| it.ddl().create_collection(A).await,
        drop_it,
        |cluster, outcome, was_dropped| {
            assert_eq!((outcome, listing(cluster).is_empty()), (Ok(true), was_dropped));
        },
    );
}

#[test]
fn a_view_that_others_have_made_again_is_not_dropped_again() {
    let set_up = || {
        let mut cluster = Cluster::new(1);
        assert!(define_view(&mut cluster, B, "a"));
        cluster
    };
    pause_at_every_step(
        set_up,
        async |it| it.ddl().drop_collection(B).await,
        |cluster| define_view(cluster, B, "c"),
        |cluster, _, is_made| {
            assert_eq!(count_views(cluster), usize::from(is_made));
        },
    );
}

#[test]
fn a_collection_that_was_made_in_a_removed_group_is_read_through_the_router_that_made_it() {
    for steps in 0..12 {
        let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
        // Not the first router, whose balancer would bring its route up to date.
        let creating = cluster.start(2, async |client| client.begin().await?.ddl().create_collection(A).await);
        cluster.pass(steps);
        cluster.paused = Some(2);
        remove(&mut cluster, "g0");
        cluster.paused = None;
        cluster.finish(creating).unwrap();
        cluster.pass(8 * BALANCER_PERIOD.as_millis() as u64);
        put(&mut cluster, 1, A, rawdoc! { "_id": 1 }).unwrap();
        assert_eq!(on(&mut cluster, 2, async |it| it.count(A, query(rawdoc! {}), 0, None).await), Ok(1));
    }
}

/// The group's heir is given its receipts once, as it closes.
#[test]
fn a_collection_that_is_made_again_in_a_closing_group_does_not_repeat_a_write_to_the_old_one() {
    let retry = |cluster: &mut Cluster| {
        for site in 0..3 {
            let write = insert(rawdoc! { "_id": site, "site": site, "count": 0 });
            cluster.run(1, async move |client| client.retryable(id(site as u32)).write(write).await).unwrap();
        }
    };
    for steps in 0..16 {
        let mut cluster = Cluster::with_balancer(4, Some(BALANCER_PERIOD)).split_by_site();
        retry(&mut cluster);
        on(&mut cluster, 1, async |it| it.ddl().drop_collection(STOCK).await).unwrap();
        // So that it is the turn of g3, which has had no part in it.
        [A, B].into_iter().for_each(|other| put(&mut cluster, 1, other, rawdoc! { "_id": 1 }).unwrap());
        let creating = cluster.start(2, async |client| client.begin().await?.ddl().create_collection(STOCK).await);
        cluster.pass(steps);
        cluster.paused = Some(2);
        remove(&mut cluster, "g3");
        cluster.paused = None;
        cluster.finish(creating).unwrap();
        cluster.pass(8 * BALANCER_PERIOD.as_millis() as u64);
        retry(&mut cluster);
        assert!(cluster.counts().is_empty(), "paused after {steps} steps");
    }
}

// Collections that transactions make.

/// Leaves the transaction open, with the document `number` in each collection.
fn put_in_transaction(cluster: &mut Cluster, number: i32, namespaces: &'static [&'static str]) {
    let write = async move |client: Client| {
        let mut operation = client.in_transaction(id(number as u32)).begin().await.unwrap();
        for namespace in namespaces {
            let outcomes = operation.write(namespace, vec![insert(rawdoc! { "_id": number })], true).await;
            outcomes.unwrap().remove(0).result.unwrap();
        }
        operation.succeed();
    };
    cluster.run(0, write);
}

/// Each says whether it took the name `A`.
const TAKERS: [fn(&mut Cluster) -> bool; 3] = [
    |cluster| {
        let options = bytes(rawdoc! { "validator": { "port": 1 } });
        on(cluster, 1, async |it| it.ddl().create_with_options(A, options).await).is_ok()
    },
    |cluster| define_view(cluster, A, "nothing"),
    |cluster| {
        on(cluster, 1, async |it| it.ddl().create_collection(C).await).unwrap();
        rename(cluster, C, A).is_ok()
    },
];

#[test]
fn an_aborted_transaction_leaves_no_collection() {
    for take in TAKERS {
        let mut cluster = Cluster::new(2);
        put_in_transaction(&mut cluster, 1, &[A]);
        assert_eq!(cluster.status(1, id(1)), Status::Aborted);
        assert!(listing(&mut cluster).is_empty());
        assert!(on(&mut cluster, 1, async |it| it.ddl().list_databases().await).unwrap().is_empty());
        assert!(on(&mut cluster, 1, async |it| it.ddl().describe_collection(A).await).unwrap().is_none());
        assert_eq!(rename(&mut cluster, A, B), Err(Code::NamespaceNotFound));
        assert!(take(&mut cluster));
    }
}

#[test]
fn a_backup_has_a_new_collection_only_if_a_write_to_it_had_committed_by_its_time() {
    const LATE: &str = "freight.late";
    const EMPTIED: &str = "freight.emptied";
    let mut cluster = Cluster::new(2);
    put_in_transaction(&mut cluster, 1, &[A]);
    put_in_transaction(&mut cluster, 2, &[LATE]);
    put_in_transaction(&mut cluster, 3, &[B, EMPTIED]);
    cluster.commit(0, id(3), None).unwrap();
    let delete = WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false };
    on(&mut cluster, 0, async |it| it.write(EMPTIED, vec![delete], true).await).unwrap();
    let at = Some(on(&mut cluster, 1, async |it| it.admin().hold_snapshot().await).unwrap());
    assert!(define_view(&mut cluster, A, "nothing"));
    cluster.commit(0, id(2), None).unwrap();
    let list = async move |it: Client| {
        it.in_mode(id(9).session, Mode::Snapshot { at }).begin().await?.admin().list_snapshot().await
    };
    let listed: BTreeSet<_> = cluster.run(1, list).unwrap().collections.into_iter().map(|it| it.namespace).collect();
    assert_eq!(listed, [B, EMPTIED].map(String::from).into());
}

#[test]
fn transactions_that_make_a_collection_are_not_disturbed_by_each_other_or_by_looking() {
    let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
    [1, 2].into_iter().for_each(|number| put_in_transaction(&mut cluster, number, &[A]));
    assert!(listing(&mut cluster).is_empty());
    look(&mut cluster);
    cluster.pass(4 * BALANCER_PERIOD.as_millis() as u64);
    [1, 2].into_iter().for_each(|number| cluster.commit(0, id(number), None).unwrap());
    assert_eq!(contents(&mut cluster)[A], [1, 2]);
}

#[test]
fn a_collection_that_anyone_has_written_to_outlasts_the_transaction_that_made_it() {
    for take in TAKERS {
        let mut cluster = Cluster::new(1);
        put_in_transaction(&mut cluster, 1, &[A]);
        put(&mut cluster, 2, A, rawdoc! { "_id": 2 }).unwrap();
        assert_eq!(cluster.status(1, id(1)), Status::Aborted);
        cluster.elect(G0);
        assert!(!take(&mut cluster));
        assert_eq!(contents(&mut cluster)[A], [2]);
    }
}

#[test]
fn a_collection_that_a_transaction_made_outlasts_its_documents_and_its_primary() {
    for take in TAKERS {
        let mut cluster = Cluster::new(1);
        put_in_transaction(&mut cluster, 1, &[A]);
        cluster.commit(0, id(1), None).unwrap();
        let delete = WriteOp::Delete { query: query(rawdoc! {}), multi: true, image: false };
        on(&mut cluster, 2, async |it| it.write(A, vec![delete], true).await).unwrap();
        cluster.elect(G0);
        assert!(!take(&mut cluster));
    }
}

#[test]
fn an_acknowledged_commit_keeps_its_new_collections_if_its_router_and_their_primaries_die_at_once() {
    for take in TAKERS {
        let mut cluster = Cluster::new(2);
        put_in_transaction(&mut cluster, 1, &[A, B]);
        cluster.lose(|_, request| {
            if matches!(request, Request::Commit(CommitRequest::Decide(_))) { Lose::Request } else { Lose::Nothing }
        });
        cluster.commit(0, id(1), None).unwrap();
        cluster.kill_router(0);
        cluster.heal();
        [G0, G1].into_iter().for_each(|group| cluster.elect(group));
        assert!(!take(&mut cluster));
        assert!([A, B].iter().all(|name| contents(&mut cluster)[*name] == [1]));
    }
}

#[test]
fn either_a_commit_or_a_command_gets_a_new_name_wherever_they_meet() {
    for (take, steps) in TAKERS.into_iter().flat_map(|take| (0..8).map(move |steps| (take, steps))) {
        let mut cluster = Cluster::new(2);
        put_in_transaction(&mut cluster, 1, &[A, B]);
        let commit = cluster.start(0, async |client| client.worker.commit_transaction(id(1), None, None).await);
        cluster.pass(steps);
        cluster.paused = Some(0);
        let is_taken = take(&mut cluster);
        cluster.paused = None;
        let is_committed = cluster.finish(commit).is_ok();
        let mut found = contents(&mut cluster);
        assert_eq!(found.contains_key(B), is_committed, "after {steps} steps");
        found.retain(|_, ids| !ids.is_empty());
        assert_ne!(is_taken, is_committed, "after {steps} steps");
        assert_eq!(found, if is_committed { holding([(A, 1), (B, 1)]) } else { holding([]) });
    }
}

#[test]
fn no_insert_is_lost_while_a_command_takes_the_name_of_an_unused_collection() {
    let set_up = || {
        let mut cluster = Cluster::new(2);
        put_in_transaction(&mut cluster, 1, &[A]);
        assert!(on(&mut cluster, 2, async |it| it.count(A, query(rawdoc! {}), 0, None).await) == Ok(0));
        cluster
    };
    let write = |cluster: &mut Cluster| put(cluster, 2, A, rawdoc! { "_id": 2 }).unwrap();
    pause_at_every_step(
        set_up,
        async |it| it.ddl().create_collection(A).await,
        write,
        |cluster, outcome, ()| {
            assert!(outcome.is_ok());
            assert_eq!(contents(cluster), holding([(A, 2)]));
        },
    );
}

#[test]
fn an_unused_collection_does_not_hold_up_the_removal_of_its_group() {
    let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
    put_in_transaction(&mut cluster, 1, &[A, B]);
    assert_eq!(cluster.status(1, id(1)), Status::Aborted);
    remove(&mut cluster, "g0");
    assert!(listing(&mut cluster).is_empty());
}

// Sharding.

async fn shard_a(operation: &mut Operation) -> Result<()> {
    operation.ddl().shard_collection(A, bytes(rawdoc! { "port": 1 }), false).await
}

#[test]
fn sharding_follows_its_collection_to_a_new_name() {
    pause_at_every_step(
        with_a,
        shard_a,
        |cluster| rename(cluster, A, B),
        |cluster, outcome, renamed| {
            assert_eq!((outcome, renamed), (Ok(()), Ok(())));
            let listed = listing(cluster);
            assert_eq!(listed.iter().filter(|collection| collection.shard_key.is_some()).count(), 1);
            let takes_arrays = put(cluster, 1, B, rawdoc! { "port": [1, 2] }).is_ok();
            let renamed = listed.last().unwrap();
            assert_eq!(
                (takes_arrays, renamed.indexes.len() == 1),
                (renamed.shard_key.is_none(), renamed.shard_key.is_none())
            );
        },
    );
}

#[test]
fn sharding_that_a_rival_overtakes_leaves_no_index() {
    let rivals: [fn(&mut Cluster) -> bool; 2] = [
        |cluster| {
            let unique_site = bytes(rawdoc! { "key": { "site": 1 }, "name": "site", "prepareUnique": true });
            on(cluster, 1, async |it| it.ddl().create_indexes(A, vec![unique_site]).await).is_ok()
        },
        |cluster| {
            on(cluster, 1, async |it| it.ddl().shard_collection(A, bytes(rawdoc! { "site": 1 }), false).await).is_ok()
        },
    ];
    for (rival, unique) in rivals.into_iter().flat_map(|rival| [(rival, true), (rival, false)]) {
        let shard =
            async move |it: &mut Operation| it.ddl().shard_collection(A, bytes(rawdoc! { "port": 1 }), unique).await;
        pause_at_every_step(with_a, shard, rival, |cluster, ours, theirs| {
            let listed = listing(cluster).remove(0);
            let names = index_names(&listed);
            assert_eq!((names.len(), names[1] == "port_1", !theirs), (2, ours.is_ok(), ours.is_ok()), "{names:?}");
        });
    }
}

#[test]
fn sharding_is_finished_or_withdrawn_wherever_its_router_dies() {
    for second in [rawdoc! { "port": 2 }, rawdoc! { "port": 1 }, rawdoc! { "port": [2] }] {
        let set_up = || {
            let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
            put(&mut cluster, 2, A, rawdoc! { "port": 1 }).unwrap();
            put(&mut cluster, 2, A, second.clone()).unwrap();
            cluster
        };
        let shard = async |it: &mut Operation| it.ddl().shard_collection(A, bytes(rawdoc! { "port": 1 }), true).await;
        die_at_every_step(set_up, shard, |cluster| {
            cluster.pass(40 * BALANCER_PERIOD.as_millis() as u64);
            let listed = listing(cluster).remove(0);
            let is_sharded = listed.shard_key.is_some();
            assert!(!is_sharded || second == rawdoc! { "port": 2 });
            let is_refused =
                [rawdoc! { "port": [3, 4] }, rawdoc! { "port": 1 }].map(|it| put(cluster, 2, A, it).is_err());
            assert_eq!((listed.indexes.len() == 2, is_refused), (is_sharded, [is_sharded; 2]));
        });
    }
}

async fn shard_a_uniquely(operation: &mut Operation) -> Result<()> {
    operation.ddl().shard_collection(A, bytes(rawdoc! { "port": 1 }), true).await
}

#[test]
fn sharding_that_meets_an_outage_ends_with_both_its_key_and_its_index_or_neither() {
    // So that the outage is shorter than ten of them.
    const PERIOD: Duration = Duration::from_secs(5);
    for steps in 0.. {
        let mut cluster = Cluster::with_balancer(1, Some(PERIOD));
        put(&mut cluster, 2, A, rawdoc! { "port": 1 }).unwrap();
        let sharding = cluster.start(1, async |client| shard_a_uniquely(&mut client.begin().await?).await);
        cluster.pass(steps);
        if sharding.is_done() {
            return;
        }
        cluster.lose_primary(G0);
        cluster.finish(sharding).ok();
        cluster.elect(G0);
        // Before the balancer would take the key for abandoned, and after.
        for periods in [2, 6] {
            cluster.pass(periods * PERIOD.as_millis() as u64);
            let listed = listing(&mut cluster).remove(0);
            assert_eq!(listed.indexes.len() == 2, listed.shard_key.is_some(), "after {steps} steps");
        }
    }
}

#[test]
fn sharding_is_not_refused_once_another_router_has_begun_its_index_again() {
    for head_start in 1..20 {
        let mend_and_help = |cluster: &mut Cluster| {
            let change = update(rawdoc! { "_id": 2 }, rawdoc! { "$set": { "port": 2 } }, false, false);
            on(cluster, 2, async |it| it.write(A, vec![change], true).await).unwrap();
            // This first finishes any sharding that it finds. Its router dies on the way.
            let index = bytes(rawdoc! { "key": { "port": 1, "berth": 1 }, "name": "berth", "unique": true });
            cluster.start(1, async |client| client.begin().await?.ddl().create_indexes(A, vec![index]).await);
            cluster.pass(head_start);
            cluster.kill_router(1);
        };
        pause_at_every_step(with_duplicates, shard_a_uniquely, mend_and_help, |cluster, outcome, ()| {
            on(cluster, 2, async |it| it.ddl().describe_collection(A).await).unwrap();
            cluster.pass(200);
            assert_eq!(index_names(&listing(cluster)[0]).contains(&"port_1"), outcome.is_ok(), "{outcome:?}");
        });
    }
}

#[test]
fn sharding_that_the_balancer_finished_still_succeeds_and_spreads() {
    for steps in 0..40 {
        let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
        put(&mut cluster, 2, A, rawdoc! { "port": 1 }).unwrap();
        let key = bytes(rawdoc! { "port": "hashed" });
        let sharding =
            cluster.start(1, async |client| client.begin().await?.ddl().shard_collection(A, key, false).await);
        cluster.pass(steps);
        cluster.paused = Some(1);
        cluster.pass(20 * BALANCER_PERIOD.as_millis() as u64);
        cluster.paused = None;
        assert_eq!(cluster.finish(sharding), Ok(()), "after {steps} steps");
        let ranges = listing(&mut cluster).remove(0).ranges;
        assert!(ranges.iter().any(|range| range.group != ranges[0].group), "after {steps} steps");
    }
}

#[test]
fn sharding_ends_though_each_move_that_it_calls_off_is_followed_by_another() {
    const MOVERS: u64 = 40;
    let mut cluster = Cluster::new(2);
    let documents = (0..5000).map(|id| insert(rawdoc! { "_id": id, "port": id })).collect();
    on(&mut cluster, 1, async |it| it.write(A, documents, true).await).unwrap();
    on(&mut cluster, 1, async |it| it.ddl().move_range(A, RangeChoice::Everything, "g1").await).unwrap();
    let movers = cluster.worker(2).router().clone();
    movers.hold(HoldPoint::MoveBegun, None).unwrap();
    for _ in 0..MOVERS {
        cluster.start(2, async |client| client.begin().await?.ddl().move_range(A, RangeChoice::Everything, "g0").await);
        cluster.pass(1);
    }
    on(&mut cluster, 0, shard_a).unwrap();
    let begun = movers.parked(HoldPoint::MoveBegun);
    assert!(begun < MOVERS / 4, "it waited for {begun} moves");
}

#[test]
fn a_view_does_not_hold_up_the_removal_of_its_view_holder() {
    for group in ["g0", "g1"] {
        let mut cluster = with_database();
        remove(&mut cluster, group);
        on(&mut cluster, 1, async |it| it.ddl().drop_collection(C).await).unwrap();
        assert_eq!(count_views(&mut cluster), 0);
    }
}

#[test]
fn a_paused_router_takes_no_choice_from_a_donor_that_has_been_removed() {
    let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
    put(&mut cluster, 1, A, rawdoc! { "_id": 1 }).unwrap();
    on(&mut cluster, 1, async |it| it.ddl().move_range(A, RangeChoice::Everything, "g1").await).unwrap();
    cluster.pass(10);
    let mover = cluster.worker(1).router().clone();
    mover.hold(HoldPoint::MoveHandedOver, None).unwrap();
    let moving =
        cluster.start(1, async |it| it.begin().await?.ddl().move_range(A, RangeChoice::Everything, "g0").await);
    cluster.pass_until(|_| mover.parked(HoldPoint::MoveHandedOver) > 0);

    // The last router asks the donor for its choice, and is paused before it has an answer.
    cluster.lose(|_, request| {
        if matches!(request, Request::Definition(DefinitionRequest::Install(_))) {
            Lose::Request
        } else {
            Lose::Nothing
        }
    });
    let aborting = cluster.start(2, async |it| it.begin().await?.ddl().abort_move(A).await);
    cluster.pass(10);
    cluster.paused = Some(2);
    // The mover records the handover, and every word of it to the recipient is held up until the donor has gone.
    mover.lift(HoldPoint::MoveHandedOver);
    cluster.finish(moving).unwrap();
    cluster.lose(|_, request| match request {
        Request::Definition(DefinitionRequest::Install(install)) if install.collection.ownership.includes(G0) => {
            Lose::Request
        }
        _ => Lose::Nothing,
    });
    remove(&mut cluster, "g1");
    cluster.lose_primary(G1);
    cluster.paused = None;
    assert_eq!(cluster.finish(aborting), Ok(false));
    cluster.pass(10);
    cluster.heal();
    assert_eq!(on(&mut cluster, 0, async |it| it.count(A, query(rawdoc! {}), 0, None).await), Ok(1));
}

/// Wherever a listing is paused, it `shows` one of these.
fn listings_around(set_up: impl Fn(&mut Cluster), meanwhile: impl Fn(&mut Cluster), shows: &[&[&str]]) {
    let set_up = || {
        let mut cluster = Cluster::new(2);
        set_up(&mut cluster);
        cluster
    };
    let list = async |it: &mut Operation| it.ddl().list_collections(Some("freight")).await;
    pause_at_every_step(set_up, list, meanwhile, |_, listed, ()| {
        let names: Vec<_> = listed.unwrap().into_iter().map(|it| it.namespace).collect();
        assert!(shows.iter().any(|allowed| names == *allowed), "{names:?}");
    });
}

fn insert_in_transaction(cluster: &mut Cluster, session: u32, namespace: &'static str) {
    cluster.run(1, async move |client| {
        let mut operation = client.in_transaction(id(session)).begin().await.unwrap();
        operation.write(namespace, vec![insert(rawdoc! {})], true).await.unwrap();
        operation.succeed();
    });
}

#[test]
fn a_listing_shows_a_new_collection_that_is_replaced_meanwhile() {
    let set_up = |cluster: &mut Cluster| {
        put(cluster, 1, "other.a", rawdoc! {}).unwrap();
        insert_in_transaction(cluster, 1, A);
        cluster.commit(1, id(1), None).unwrap();
    };
    let replace =
        |cluster: &mut _| on(cluster, 1, async |it| it.ddl().rename_collection("other.a", A, true).await).unwrap();
    listings_around(set_up, replace, &[&[A]]);
}

#[test]
fn a_listing_shows_all_of_the_collections_that_a_transaction_made_or_none() {
    let set_up = |cluster: &mut Cluster| {
        insert_in_transaction(cluster, 1, A);
        insert_in_transaction(cluster, 2, C);
        cluster.commit(1, id(2), None).unwrap();
    };
    let finish = |cluster: &mut Cluster| {
        insert_in_transaction(cluster, 1, B);
        cluster.commit(1, id(1), None).unwrap();
    };
    listings_around(set_up, finish, &[&[C], &[A, B, C]]);
}

#[test]
fn a_database_is_listed_while_a_collection_takes_over_from_its_only_view() {
    let set_up = || {
        let (mut cluster, view) = (Cluster::new(1), View::new("c", Vec::new()));
        on(&mut cluster, 1, async |it| it.ddl().define_view(A, view, ViewChange::Create).await).unwrap();
        cluster
    };
    let take_over = |cluster: &mut Cluster| {
        put(cluster, 1, B, rawdoc! {}).unwrap();
        on(cluster, 1, async |it| it.ddl().drop_collection(A).await).unwrap();
    };
    let list = async |it: &mut Operation| it.ddl().list_databases().await;
    pause_at_every_step(set_up, list, take_over, |_, listed, ()| assert_eq!(listed.unwrap(), ["freight"]));
}

#[test]
fn a_name_that_becomes_a_view_is_not_listed_twice() {
    let set_up = || {
        let mut cluster = Cluster::new(1);
        put(&mut cluster, 1, A, rawdoc! {}).unwrap();
        cluster
    };
    let replace = |cluster: &mut Cluster| {
        let view = View::new("c", Vec::new());
        on(cluster, 1, async |it| it.ddl().drop_collection(A).await).unwrap();
        on(cluster, 1, async |it| it.ddl().define_view(A, view, ViewChange::Create).await).unwrap();
    };
    let list = async |it: &mut Operation| it.ddl().list_contents(Some("freight")).await;
    pause_at_every_step(set_up, list, replace, |_, listed, ()| {
        let Contents { collections, views } = listed.unwrap();
        assert_eq!(collections.len() + views.len(), 1);
    });
}

#[test]
fn an_insert_is_not_refused_for_the_shard_key_of_a_dropped_collection() {
    let mut cluster = Cluster::with_stock();
    on(&mut cluster, 1, async |it| it.ddl().drop_collection(STOCK).await).unwrap();
    let stamped = cluster.run(0, async |client| {
        let mut operation = client.begin().await?;
        operation.write_options.fills_timestamps = true;
        let document = rawdoc! { "site": bson::Timestamp { time: 0, increment: 0 } };
        operation.write(STOCK, vec![insert(document)], true).await
    });
    stamped.unwrap().remove(0).result.unwrap();
}

#[test]
fn a_collection_is_not_seen_to_go_before_a_transaction_whose_write_goes_with_it() {
    for is_replaced in [false, true] {
        let mut cluster = Cluster::new(2);
        for (namespace, group) in [(A, "g0"), (B, "g1"), (C, "g0")] {
            on(&mut cluster, 1, async move |it| it.ddl().create_collection(namespace).await).unwrap();
            on(&mut cluster, 1, async move |it| it.ddl().move_range(namespace, RangeChoice::Everything, group).await)
                .unwrap();
        }
        // It is prepared for `A`, and its vote for `B` is held up.
        [A, B].into_iter().for_each(|namespace| insert_in_transaction(&mut cluster, 1, namespace));
        cluster.lose(|group, request| match request {
            Request::Commit(CommitRequest::Prepare(_)) if group == G1 => Lose::Request,
            _ => Lose::Nothing,
        });
        let commit = cluster.start(1, async |client| client.worker.commit_transaction(id(1), None, None).await);
        cluster.pass_until(|cluster| cluster.statuses().any(|status| status.prepared > 0));
        let seen_after = cluster.start(2, async move |client| {
            let mut operation = client.begin().await?;
            match is_replaced {
                true => operation.ddl().rename_collection(C, A, true).await?,
                false => drop(operation.ddl().drop_collection(A).await?),
            }
            operation.count(B, query(rawdoc! {}), 0, None).await
        });
        cluster.pass(100);
        cluster.heal();
        let is_committed = cluster.finish(commit).is_ok();
        assert_eq!(cluster.finish(seen_after), Ok(is_committed.into()));
    }
}

/// Its entry names a removed group until some other router mends it.
#[test]
fn a_move_of_such_a_collection_does_not_spin_while_it_waits() {
    let mut has_waited = false;
    for steps in 0..12 {
        let mut cluster = Cluster::with_balancer(2, Some(BALANCER_PERIOD));
        let creating = cluster.start(2, async |client| client.begin().await?.ddl().create_collection(A).await);
        cluster.pass(steps);
        cluster.paused = Some(2);
        remove(&mut cluster, "g0");
        (cluster.paused, cluster.awake) = (None, Some(2));
        cluster.finish(creating).unwrap();
        let moving =
            cluster.start(2, async |it| it.begin().await?.ddl().move_range(A, RangeChoice::Everything, "g1").await);
        let asked = Rc::new(Cell::new(0));
        let counting = asked.clone();
        cluster.lose(move |to, _| {
            counting.set(counting.get() + u32::from(to == GroupId::CATALOG));
            Lose::Nothing
        });
        cluster.pass(500);
        has_waited |= !moving.is_done();
        // Without a pause, it asks once in every round trip.
        assert!(asked.get() < 100, "{} requests to the catalog, after {steps} steps", asked.get());
        cluster.awake = None;
        cluster.finish(moving).unwrap();
    }
    assert!(has_waited);
}
