//! A rename that loses a group holds up no other, and is then either whole or undone in that group too.

use std::time::Duration;

use bson::rawdoc;
use waybill_protocol::{CommitRequest, DefinitionRequest, GroupId, Request};
use waybill_router::*;
use waybill_storage::Table;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

const A: &str = "freight.a";
const B: &str = "freight.b";
/// `STOCK` is in every group. `A` is in the first, and `B` has never been used.
const RENAMES: [(&str, &str); 3] = [(STOCK, B), (STOCK, A), (A, STOCK)];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Renamer {
    GoesOn,
    IsPaused,
    Dies,
}

/// `A` holds what `STOCK` does, with each count at 100. Every router has both routes.
fn with_two(cluster: Cluster) -> Cluster {
    let mut cluster = cluster.split_by_site();
    cluster.run(0, async |it| it.begin().await?.ddl().create_collection(A).await).unwrap();
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(A, RangeChoice::Everything, "g0").await).unwrap();
    for (name, count) in [(STOCK, 0), (A, 100)] {
        for site in 0..3 {
            let document = insert(rawdoc! { "_id": site, "site": site, "count": count });
            cluster.run(site as usize, async move |it| write(&it, name, document).await);
        }
    }
    cluster
}

async fn write(client: &Client, name: &str, write: WriteOp) -> u64 {
    client.begin().await.unwrap().write(name, vec![write], true).await.unwrap().remove(0).result.unwrap().matched
}

async fn count_at(client: &Client, name: &str, site: i32) -> Option<i32> {
    let mut operation = client.begin().await.unwrap();
    let found = operation.find(name, find(rawdoc! { "site": site }), Batching::default()).await.unwrap();
    numbers(&found.documents, "count").pop()
}

fn counts(cluster: &mut Cluster, router: usize, names: (&'static str, &'static str), site: i32) -> [Option<i32>; 2] {
    cluster.run(router, async move |it| [count_at(&it, names.0, site).await, count_at(&it, names.1, site).await])
}

fn before_and_after((from, to): (&str, &str)) -> [[Option<i32>; 2]; 2] {
    let first = |name| (name != B).then_some(if name == A { 100 } else { 0 });
    [[first(from), first(to)], [None, first(from)]]
}

/// Long enough for a rename to be called off, and far less than a request would wait for its group.
fn served<T: 'static>(cluster: &mut Cluster, work: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    served_by(1, cluster, work)
}

fn served_by<T: 'static>(router: usize, cluster: &mut Cluster, work: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let pending = cluster.start(router, work);
    cluster.pass(5000);
    assert!(pending.is_done(), "a request waits for a group that it does not need");
    cluster.finish(pending)
}

fn lose_drops(_: GroupId, request: &Request) -> Lose {
    match request {
        Request::Definition(DefinitionRequest::Install(install)) if install.collection.dropped => Lose::Request,
        _ => Lose::Nothing,
    }
}

#[test]
fn a_group_that_fails_at_any_step_holds_up_no_other() {
    let renamers = [Renamer::GoesOn, Renamer::IsPaused, Renamer::Dies];
    for (names @ (from, to), renamer) in RENAMES.into_iter().flat_map(|names| renamers.map(|it| (names, it))) {
        let ([before, after], mut seen) = (before_and_after(names), Vec::new());
        for steps in 0.. {
            let mut cluster = with_two(Cluster::new(3));
            let renaming =
                cluster.start(0, async move |it| it.begin().await?.ddl().rename_collection(from, to, true).await);
            cluster.requests.clear();
            // Nothing may rest on a group's hearing that a replaced collection has gone.
            cluster.lose(lose_drops);
            cluster.pass(steps);
            if renaming.is_done() {
                break;
            }
            println!("{from} to {to}: g2 fails after {steps} steps, and the router {renamer:?}");
            cluster.lose_primary(G2);
            match renamer {
                Renamer::GoesOn => {}
                Renamer::IsPaused => cluster.paused = Some(0),
                Renamer::Dies => cluster.kill_router(0),
            }
            // A rename may come between two reads, so the first two only wait for it.
            served(&mut cluster, async move |it| (count_at(&it, to, 1).await, count_at(&it, from, 1).await));
            let during = counts(&mut cluster, 1, names, 1);
            assert!([before, after].contains(&during), "{during:?}");
            seen.push(during);
            let name = if during == before { from } else { to };
            assert_eq!(served(&mut cluster, async move |it| write(&it, name, add(1, 1)).await), 1);

            // The last router still has the first routes, and that group has heard of nothing since it failed.
            cluster.elect(G2);
            if renamer != Renamer::GoesOn || during == after {
                assert_eq!(counts(&mut cluster, 2, names, 2), during);
            }
            cluster.paused = None;
            let mut last = during;
            if renamer != Renamer::Dies {
                cluster.finish(renaming).unwrap();
                last = after;
            }
            for (group, request) in std::mem::take(&mut cluster.requests) {
                cluster.deliver_again(group, request);
            }
            assert_eq!(counts(&mut cluster, 2, names, 2), last);
            last[usize::from(last == after)].iter_mut().for_each(|count| *count += 1);
            assert_eq!(counts(&mut cluster, 2, names, 1), last);
        }
        assert!(seen.contains(&before) && seen.contains(&after));
    }
}

#[test]
fn a_router_that_is_paused_twice_cannot_decide_a_rename_that_was_called_off() {
    for names @ (from, to) in RENAMES {
        let [before, after] = before_and_after(names);
        // The first router leaves its rename for the last to go on with.
        for (first, second) in (0..25).flat_map(|first| (0..12).map(move |second| (first, second))) {
            let mut cluster = with_two(Cluster::new(3));
            cluster.start(0, async move |it| it.begin().await?.ddl().rename_collection(from, to, true).await);
            cluster.pass(first);
            cluster.kill_router(0);
            let helping = cluster.start(2, async move |it| count_at(&it, from, 0).await);
            cluster.pass(second);
            cluster.paused = Some(2);
            cluster.lose_primary(G2);
            served(&mut cluster, async move |it| (count_at(&it, to, 1).await, count_at(&it, from, 1).await));
            // A rename that has stopped nobody yet may still happen.
            served(&mut cluster, async |it| it.begin().await?.ddl().list_collections(None).await).unwrap();
            let during = counts(&mut cluster, 1, names, 1);
            assert!([before, after].contains(&during), "{during:?}");
            cluster.elect(G2);
            cluster.paused = None;
            cluster.finish(helping);
            for (router, site) in [(2, 2), (2, 0), (1, 1), (1, 2)] {
                assert_eq!(counts(&mut cluster, router, names, site), during, "{names:?} after {first} and {second}");
            }
        }
    }
}

#[test]
fn a_retry_applies_once_wherever_its_group_fails_in_a_rename() {
    for (from, to) in RENAMES.into_iter().filter(|&(_, to)| to != B) {
        for (failing, steps) in [G0, G2].into_iter().flat_map(|group| (0..30).map(move |steps| (group, steps))) {
            let mut cluster = with_two(Cluster::new(3));
            let send = move |cluster: &mut Cluster, router| {
                assert_eq!(cluster.run(router, async move |it| write(&it.retryable(id(1)), to, add(2, 1)).await), 1);
            };
            send(&mut cluster, 0);
            let renaming =
                cluster.start(0, async move |it| it.begin().await?.ddl().rename_collection(from, to, true).await);
            cluster.pass(steps);
            cluster.lose_primary(failing);
            cluster.pass(2000);
            cluster.elect(failing);
            send(&mut cluster, 1);
            cluster.finish(renaming).unwrap();
            send(&mut cluster, 2);
            assert_eq!(counts(&mut cluster, 1, (from, to), 2), before_and_after((from, to))[1]);
        }
    }
}

#[test]
fn a_transaction_that_is_stranded_in_the_target_holds_up_only_the_rename() {
    let mut cluster = with_two(Cluster::new(3));
    cluster.run(0, async |it| it.begin().await?.ddl().create_collection(B).await).unwrap();
    cluster.run(0, async |it| it.begin().await?.ddl().move_range(B, RangeChoice::Everything, "g0").await).unwrap();
    cluster.run(2, async |client| {
        let mut operation = client.in_transaction(id(1)).begin().await.unwrap();
        for name in [A, STOCK] {
            operation.write(name, vec![add(2, 1)], true).await.unwrap();
        }
        operation.succeed();
    });
    cluster.lose(|to, it| {
        if to == G2 && matches!(it, Request::Commit(CommitRequest::Prepare(_))) { Lose::Reply } else { Lose::Nothing }
    });
    let commit = cluster.start(2, async |client| client.worker.commit_transaction(id(1), None, None).await);
    cluster.pass_until(|cluster| cluster.statuses().filter(|status| status.prepared > 0).count() == 2);
    cluster.lose_primary(G2);
    cluster.heal();
    let renaming = cluster.start(0, async |it| it.begin().await?.ddl().rename_collection(B, A, true).await);
    cluster.pass(100);
    for _ in 0..2 {
        assert_eq!(served(&mut cluster, async |it| count_at(&it, A, 1).await), Some(100));
    }
    assert!(!renaming.is_done());
    cluster.elect(G2);
    cluster.finish(commit).unwrap();
    cluster.finish(renaming).unwrap();
    assert_eq!(counts(&mut cluster, 1, (A, STOCK), 2), [None, Some(1)]);
}

#[test]
fn a_group_that_misses_the_end_of_a_rename_lets_the_replaced_collection_go() {
    let mut cluster = with_two(Cluster::with_balancer(3, Some(Duration::from_millis(500))));
    let definitions = |cluster: &Cluster| cluster.rows(G0, Table::Records, b"c");
    let held = definitions(&cluster);
    cluster.lose(lose_drops);
    cluster.run(1, async |it| it.begin().await?.ddl().rename_collection(STOCK, A, true).await).unwrap();
    cluster.restart_router(1);
    assert_eq!(definitions(&cluster), held);
    cluster.heal();
    // Long before the names that were dropped are forgotten, which would tell it too.
    cluster.pass(10_000);
    assert_eq!(definitions(&cluster), held - 1);
    assert_eq!(counts(&mut cluster, 2, (STOCK, A), 0), [None, Some(0)]);
}

#[test]
fn and_can_be_removed_although_the_catalog_has_been_vouched_for() {
    for is_vouched_first in [true, false] {
        let mut cluster = with_two(Cluster::with_balancer(3, Some(Duration::from_millis(500))));
        let vouch = |cluster: &mut Cluster| cluster.vouch_for(GroupId::CATALOG, cluster.store_of(GroupId::CATALOG));
        if is_vouched_first {
            vouch(&mut cluster);
        }
        cluster.lose(lose_drops);
        cluster.run(1, async |it| it.begin().await?.ddl().rename_collection(STOCK, A, true).await).unwrap();
        (0..3).for_each(|router| cluster.restart_router(router));
        if !is_vouched_first {
            vouch(&mut cluster);
        }
        cluster.heal();
        let is_removed = (0..100).any(|_| {
            cluster.pass(1000);
            cluster.run(1, async |it| it.begin().await?.balancer().remove_group("g0").await).unwrap().state
                == RemovalState::Completed
        });
        assert!(is_removed);
        assert_eq!(counts(&mut cluster, 2, (STOCK, A), 0), [None, Some(0)]);
    }
}

#[test]
fn a_vouched_catalog_that_has_forgotten_a_suspended_collection_does_not_drop_it() {
    for steps in 0..40 {
        let cluster = Cluster::with_balancer(3, Some(Duration::from_millis(500)));
        let old = cluster.store_of(GroupId::CATALOG);
        let mut cluster = with_two(cluster);
        cluster.pass(5000);
        let definitions = cluster.rows(G2, Table::Records, b"c");
        cluster.start(1, async |it| it.begin().await?.ddl().rename_collection(STOCK, A, true).await);
        cluster.pass(steps);
        cluster.kill_router(1);
        cluster.vouch_for(GroupId::CATALOG, old);
        cluster.pass(5000);
        assert_eq!(cluster.rows(G2, Table::Records, b"c"), definitions);
    }
}

/// The first rename's router stops at any step, so its note may be forgotten, kept, or stored after the vouching.
/// A second vouching forgets the later collections while they are suspended, so the balancer looks for their notes.
#[test]
fn a_note_drops_no_collection_that_is_made_after_a_vouching() {
    for (forgets, steps) in (0..120).step_by(4).flat_map(|steps| [(false, steps), (true, steps)]) {
        let cluster = Cluster::with_balancer(3, Some(Duration::from_millis(10)));
        let old = cluster.store_of(GroupId::CATALOG);
        let mut cluster = with_two(cluster);
        cluster.lose(lose_drops);
        cluster.start(1, async |it| it.begin().await?.ddl().rename_collection(STOCK, A, true).await);
        cluster.pass(steps);
        cluster.paused = Some(1);
        cluster.vouch_for(GroupId::CATALOG, if forgets { old } else { cluster.store_of(GroupId::CATALOG) });
        cluster.paused = None;
        cluster.pass(200);
        cluster.kill_router(1);
        let noted = cluster.store_of(GroupId::CATALOG);
        cluster.lose(|_, request| match request {
            Request::Definition(DefinitionRequest::Install(install))
                if install.collection.namespace.starts_with("freight.later") =>
            {
                Lose::Request
            }
            _ => Lose::Nothing,
        });
        for (from, to) in [("freight.new_c", "freight.later_c"), ("freight.new_d", "freight.later_d")] {
            cluster.run(2, async move |it| write(&it, from, insert(rawdoc! { "site": 0 })).await);
            cluster.run(2, async move |it| it.begin().await?.ddl().rename_collection(from, to, false).await).unwrap();
        }
        cluster.vouch_for(GroupId::CATALOG, noted);
        cluster.pass(1000);
        let installed = || {
            cluster.requests.iter().filter_map(|(_, request)| match request {
                Request::Definition(DefinitionRequest::Install(install)) => Some(&install.collection),
                _ => None,
            })
        };
        let later = Vec::from_iter(installed().filter(|it| it.namespace.starts_with("freight.new")).map(|it| it.id));
        assert!(!later.is_empty());
        assert!(!installed().any(|it| it.dropped && later.contains(&it.id)), "after {steps}");
    }
}

/// The two names are many pages apart in the catalog, and the balancer's router stops at any point of its census.
#[test]
fn the_balancer_never_takes_a_suspended_collection_for_dropped() {
    const LAST: &str = "freight.z";
    let mut cluster = with_two(Cluster::with_balancer(3, Some(Duration::from_millis(10))));
    for number in 0..200 {
        cluster
            .run(1, async move |it| it.begin().await?.ddl().create_collection(&format!("freight.n{number}")).await)
            .unwrap();
    }
    cluster.lose(|_, request| match request {
        Request::Definition(DefinitionRequest::Install(install))
            if !install.collection.is_suspended() && !install.collection.dropped =>
        {
            Lose::Request
        }
        _ => Lose::Nothing,
    });
    let mut names = (A, LAST);
    for round in 0..300 {
        cluster.pass(round % 43);
        cluster.paused = Some(0);
        if round % 5 == 0 {
            cluster.elect(GroupId::CATALOG);
        }
        cluster
            .run(1, async move |it| it.begin().await?.ddl().rename_collection(names.0, names.1, false).await)
            .unwrap();
        cluster.paused = None;
        names = (names.1, names.0);
    }
    cluster.heal();
    cluster.pass(1000);
    assert_eq!(counts(&mut cluster, 2, names, 1), [Some(100), None]);
}

#[test]
fn a_backup_at_any_step_has_both_collections_as_they_were_at_its_time() {
    for names @ (from, to) in RENAMES {
        for (steps, is_called_off) in (0..40).flat_map(|steps| [(steps, false), (steps, true)]) {
            let mut cluster = with_two(Cluster::new(3));
            let renaming =
                cluster.start(0, async move |it| it.begin().await?.ddl().rename_collection(from, to, true).await);
            cluster.pass(steps);
            cluster.paused = Some(0);
            let at = Some(cluster.run(1, async |it| it.begin().await?.admin().hold_snapshot().await).unwrap());
            if is_called_off {
                cluster.lose_primary(G2);
            }
            // This router has the first routes, so it writes to the old collections if their groups still serve them.
            let seen = served_by(2, &mut cluster, async move |it| {
                (count_at(&it, to, 1).await, write(&it, to, add(1, 1)).await)
            });
            if is_called_off {
                served(&mut cluster, async move |it| count_at(&it, from, 1).await);
                cluster.elect(G2);
            }
            cluster.paused = None;
            cluster.finish(renaming).unwrap();
            let backed_up = cluster.run(1, async move |it| {
                let reader = it.in_mode(id(1).session, Mode::Snapshot { at });
                let mut counts = [None, None];
                for collection in reader.begin().await.unwrap().admin().list_snapshot().await.unwrap().collections {
                    let Some(place) = [from, to].iter().position(|name| *name == collection.namespace) else {
                        continue;
                    };
                    let mut found = Vec::new();
                    for group in ["g0", "g1", "g2"] {
                        let page = reader
                            .begin()
                            .await
                            .unwrap()
                            .admin()
                            .read_snapshot(&collection.namespace, group, None)
                            .await;
                        found.extend(numbers(&page.unwrap().documents, "count"));
                    }
                    assert_eq!(found, [found[0]; 3]);
                    counts[place] = Some(found[0]);
                }
                counts
            });
            let [before, after] = before_and_after(names);
            assert!(
                backed_up == before || backed_up == after && seen.0 == after[1],
                "{names:?} after {steps}: {backed_up:?}"
            );
        }
    }
}

#[test]
fn a_disk_that_fills_at_any_step_leaves_a_rename_whole_or_undone() {
    for names @ (from, to) in RENAMES {
        for (full, steps) in [G0, G2, GroupId::CATALOG].into_iter().flat_map(|it| (0..35).map(move |steps| (it, steps)))
        {
            let mut cluster = with_two(Cluster::new(3));
            let renaming =
                cluster.start(0, async move |it| it.begin().await?.ddl().rename_collection(from, to, true).await);
            cluster.pass(steps);
            cluster.set_disk_full(full, true);
            let outcome = cluster.finish(renaming);
            cluster.set_disk_full(full, false);
            counts(&mut cluster, 1, names, 1);
            let ([before, after], found) = (before_and_after(names), counts(&mut cluster, 1, names, 1));
            assert!(found == after || found == before && outcome.is_err(), "{found:?}");
            assert_eq!(counts(&mut cluster, 2, names, 2), found);
        }
    }
}

#[test]
fn misses_under_the_new_name_do_not_starve_a_rename_while_another_group_is_down() {
    let mut cluster = with_two(Cluster::new(3));
    cluster.lose_primary(G2);
    for session in 0..8 {
        cluster.start(1, async move |it| {
            for number in 1.. {
                write(&it.retryable(waybill_protocol::TransactionId { number, ..id(session + 10) }), B, add(7, 1))
                    .await;
            }
        });
        cluster.pass(130);
    }
    cluster.pass(2000);
    served(&mut cluster, async |it| it.begin().await?.ddl().rename_collection(A, B, false).await).unwrap();
}
