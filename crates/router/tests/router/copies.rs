//! While the catalog has no primary, healthy groups go on serving, and no answer is stale.

use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{RangeChoice, View};
use waybill_document::Code;
use waybill_protocol::{DefinitionRequest, GroupId, Request, TransactionId, Transfer};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, SESSION_TIMEOUT};

const ARCHIVE: &str = "freight.archive";

fn change<T: 'static>(cluster: &mut Cluster, work: impl AsyncFnOnce(&mut Operation) -> Result<T> + 'static) {
    cluster.run(0, async |client| work(&mut client.begin().await?).await).unwrap();
}

/// Through a router that has had no part in any change.
fn count(cluster: &mut Cluster, namespace: &'static str) -> u64 {
    let count = async move |client: Client| client.begin().await?.count(namespace, query(rawdoc! {}), 0, None).await;
    cluster.run(2, count).unwrap()
}

async fn move_first_site(operation: &mut Operation) -> Result<()> {
    operation.ddl().move_range(STOCK, RangeChoice::Holding(bytes(rawdoc! { "site": 0 })), "g1").await
}

fn add_everywhere(cluster: &mut Cluster) {
    for site in 0..3 {
        let added = cluster.run(1, async move |client| client.retryable(id(site + 1)).write(add(site as i32, 1)).await);
        assert_eq!(added.unwrap().matched, 1);
    }
    assert_eq!(cluster.counts(), [1, 1, 1]);
}

#[test]
fn a_stale_route_is_replaced_without_the_catalog_even_by_a_groups_next_primary() {
    let mut cluster = Cluster::with_stock();
    let index = bytes(rawdoc! { "key": { "count": 1 }, "name": "count" });
    change(&mut cluster, async |it| it.ddl().create_indexes(STOCK, vec![index]).await);
    change(&mut cluster, move_first_site);
    cluster.pass(5);
    cluster.lose_primary(GroupId::CATALOG);
    [G0, G1, G2].into_iter().for_each(|group| cluster.elect(group));
    add_everywhere(&mut cluster);
}

#[test]
fn a_move_holds_nothing_up_wherever_it_loses_the_catalog() {
    for steps in 0.. {
        let mut cluster = Cluster::with_stock();
        let moving = cluster.start(0, async |client| move_first_site(&mut client.begin().await?).await);
        cluster.pass(steps);
        if moving.is_done() {
            return;
        }
        cluster.lose_primary(GroupId::CATALOG);
        cluster.pass(20);
        add_everywhere(&mut cluster);
        cluster.elect(GroupId::CATALOG);
        cluster.finish(moving).unwrap();
        assert_eq!(cluster.counts(), [1, 1, 1]);
    }
}

#[test]
fn nor_if_its_router_dies_at_the_same_moment() {
    for steps in 0.. {
        let mut cluster = Cluster::with_stock();
        let moving = cluster.start(0, async |client| move_first_site(&mut client.begin().await?).await);
        cluster.pass(steps);
        if moving.is_done() {
            return;
        }
        cluster.lose_primary(GroupId::CATALOG);
        cluster.kill_router(0);
        add_everywhere(&mut cluster);
        cluster.elect(GroupId::CATALOG);
        cluster.run(1, async |client| move_first_site(&mut client.begin().await?).await).unwrap();
        assert_eq!(cluster.counts(), [1, 1, 1]);
    }
}

#[test]
fn a_move_holds_no_other_group_up_wherever_it_loses_its_donor() {
    for steps in 0.. {
        let mut cluster = Cluster::with_stock();
        let moving = cluster.start(0, async |client| move_first_site(&mut client.begin().await?).await);
        cluster.pass(steps);
        if moving.is_done() {
            return;
        }
        cluster.lose_primary(G0);
        cluster.pass(20);
        for site in [1, 2] {
            assert_eq!(cluster.run(1, async move |client| client.write(add(site, 1)).await).unwrap().matched, 1);
        }
    }
}

#[test]
fn nor_if_it_loses_its_router_along_with_its_donor() {
    for steps in 0.. {
        let mut cluster = Cluster::with_stock();
        let moving = cluster.start(0, async |client| move_first_site(&mut client.begin().await?).await);
        cluster.pass(steps);
        if moving.is_done() {
            return;
        }
        // The groups hear of its last step, and the catalog does not.
        cluster.lose(|group, _| if group == GroupId::CATALOG { Lose::Request } else { Lose::Nothing });
        cluster.pass(2);
        cluster.lose_primary(G0);
        cluster.kill_router(0);
        cluster.heal();
        for (router, site) in [(1, 1), (1, 2), (2, 2), (2, 1)] {
            let added = cluster.run(router, async move |client| client.write(add(site, 1)).await);
            assert_eq!(added.unwrap().matched, 1, "after {steps} steps");
        }
        cluster.elect(G0);
        cluster.run(1, async |client| move_first_site(&mut client.begin().await?).await).unwrap();
        assert_eq!(cluster.counts(), [0, 2, 2]);
    }
}

#[test]
fn the_moved_range_is_served_if_only_its_recipient_has_heard_of_the_handover() {
    let mut cluster = Cluster::with_stock();
    let hands_over =
        |(_, it): &(_, Request)| matches!(it, Request::Transfer(it) if matches!(**it, Transfer::HandOver(_)));
    cluster.requests.clear();
    cluster.start(0, async |client| move_first_site(&mut client.begin().await?).await);
    cluster.pass_until(|cluster| cluster.requests.iter().any(hands_over));
    cluster.lose(|group, _| if group == GroupId::CATALOG { Lose::Request } else { Lose::Nothing });
    cluster.pass(10);
    cluster.lose_primary(G0);
    cluster.kill_router(0);
    cluster.heal();
    assert_eq!(cluster.run(1, async |client| client.write(add(0, 1)).await).unwrap().matched, 1);
    cluster.elect(G0);
    assert_eq!(cluster.counts(), [1, 0, 0]);
}

/// The first site has left G0, and only the first router knows.
fn with_stale_routes() -> Cluster {
    let mut cluster = Cluster::with_stock();
    change(&mut cluster, move_first_site);
    cluster
}

#[test]
fn a_stale_route_does_not_wait_for_the_group_that_a_range_has_left() {
    for (lost, delay) in [(&[G0][..], 0), (&[G0], 2000), (&[G0, GroupId::CATALOG], 0)] {
        let begin = || {
            let mut cluster = with_stale_routes();
            lost.iter().for_each(|&group| cluster.lose_primary(group));
            cluster.pass(delay);
            cluster
        };
        assert_eq!(begin().run(1, async |it| it.find(find(rawdoc! { "site": 0 })).await).unwrap().len(), 1);
        assert_eq!(begin().run(1, async |it| it.write(add(0, 1)).await).unwrap().matched, 1);
        assert_eq!(begin().run(1, async |it| it.retryable(id(1)).write(add(0, 1)).await).unwrap().matched, 1);
        let searched = update(rawdoc! { "site": { "$lt": 1 } }, rawdoc! { "$inc": { "count": 1 } }, false, false);
        assert_eq!(begin().run(1, async |it| it.retryable(id(1)).write(searched).await).unwrap().matched, 1);

        let mut cluster = begin();
        assert_eq!(cluster.write_in(1, id(1), vec![add(0, 1)]).unwrap_err().cause.code, Code::WriteConflict);
        let rerun = TransactionId { number: 2, ..id(1) };
        cluster.write_in(1, rerun, vec![add(0, 1)]).unwrap();
        cluster.commit(1, rerun, None).unwrap();
        cluster.elect(G0);
        assert_eq!(cluster.counts(), [1, 0, 0]);
    }
}

#[test]
fn nor_does_a_read_wait_for_the_groups_of_a_collection_that_is_gone() {
    let mut cluster = Cluster::with_stock();
    change(&mut cluster, async |it| it.ddl().drop_collection(STOCK).await);
    cluster.lose_primary(G0);
    assert_eq!(count(&mut cluster, STOCK), 0);
}

#[test]
fn a_write_that_ran_before_its_range_left_a_silent_group_does_not_run_again() {
    for multi in [false, true] {
        let mut cluster = Cluster::with_stock();
        let is_write = |group, request: &Request| group == G0 && matches!(request, Request::Write(_));
        cluster.lose(move |group, request| if is_write(group, request) { Lose::Reply } else { Lose::Nothing });
        let write = update(rawdoc! { "site": 0 }, rawdoc! { "$inc": { "count": 1 } }, false, multi);
        let writing = cluster.start(1, async |client| client.write(write).await);
        cluster.pass(20);
        change(&mut cluster, move_first_site);
        assert!(!writing.is_done());
        cluster.lose_primary(G0);
        assert_eq!(cluster.finish(writing).unwrap().modified, 1);
        cluster.heal();
        cluster.elect(G0);
        cluster.pass(2000);
        assert_eq!(cluster.counts(), [1, 0, 0]);
    }
}

#[test]
fn a_write_waits_for_a_silent_group_that_has_handed_nothing_over() {
    let mut cluster = with_stale_routes();
    cluster.lose_primary(G2);
    let writing = cluster.start(1, async |client| client.in_transaction(id(1)).write(add(2, 1)).await);
    cluster.pass(5000);
    assert!(!writing.is_done());
    cluster.elect(G2);
    assert_eq!(cluster.finish(writing).unwrap().matched, 1);
}

#[test]
fn a_name_leads_to_its_latest_collection_without_the_catalog() {
    let mut cluster = Cluster::with_stock();
    change(&mut cluster, async |it| it.write(ARCHIVE, vec![insert(rawdoc! {})], true).await);
    cluster.lose_primary(GroupId::CATALOG);
    assert_eq!(count(&mut cluster, ARCHIVE), 1);
    cluster.elect(GroupId::CATALOG);
    change(&mut cluster, async |it| it.ddl().rename_collection(STOCK, ARCHIVE, true).await);
    cluster.pass(5);
    cluster.lose_primary(GroupId::CATALOG);
    assert_eq!(count(&mut cluster, ARCHIVE), 3);

    // Only the catalog knows that no collection has the old name.
    let old = cluster.start(2, async |client| client.find(find(rawdoc! {})).await);
    cluster.pass(3000);
    cluster.elect(GroupId::CATALOG);
    assert!(cluster.finish(old).unwrap().is_empty());
}

#[test]
fn a_route_to_a_removed_group_is_replaced_without_the_catalog() {
    let mut cluster = Cluster::with_balancer(1, Some(Duration::from_millis(500)));
    change(&mut cluster, async |it| it.write(ARCHIVE, vec![insert(rawdoc! {})], true).await);
    cluster.add_group(1);
    assert_eq!(count(&mut cluster, ARCHIVE), 1);
    // So that it is not the balancer's, and does not hear of the move.
    cluster.paused = Some(2);
    while cluster.run(0, async |it| it.begin().await?.balancer().remove_group("g0").await).unwrap().state
        != RemovalState::Completed
    {
        cluster.pass(100);
    }
    cluster.paused = None;
    cluster.run(2, async |it| it.begin().await?.ddl().list_groups().await).unwrap();
    cluster.lose_primary(GroupId::CATALOG);
    assert_eq!(count(&mut cluster, ARCHIVE), 1);
}

#[test]
fn a_collection_that_has_only_been_created_is_used_without_the_catalog() {
    let mut cluster = Cluster::with_stock();
    change(&mut cluster, async |it| it.ddl().create_collection(ARCHIVE).await);
    cluster.lose_primary(GroupId::CATALOG);
    cluster.run(1, async |it| it.begin().await?.write(ARCHIVE, vec![insert(rawdoc! {})], true).await).unwrap();
    assert_eq!(count(&mut cluster, ARCHIVE), 1);
}

// Views.

const NEAR: &str = "freight.near";
const OUTER: &str = "freight.outer";

async fn define(operation: &mut Operation, name: &str, source: &str, sites: i32, change: ViewChange) -> Result<()> {
    let stages = vec![bytes(rawdoc! { "$match": { "site": { "$lt": sites } } })];
    operation.ddl().define_view(name, View::new(source, stages), change).await
}

/// `OUTER` is a view of `NEAR`, which shows two sites. The last router has read both.
fn with_views() -> Cluster {
    let mut cluster = Cluster::with_stock();
    change(&mut cluster, async |it| define(it, NEAR, "stock", 2, ViewChange::Create).await);
    change(&mut cluster, async |it| define(it, OUTER, "near", 9, ViewChange::Create).await);
    assert_eq!(count(&mut cluster, OUTER), 2);
    cluster
}

#[test]
fn a_view_is_read_without_the_catalog_in_any_kind_of_session() {
    let mut cluster = with_views();
    // Long enough for the groups to be told which of the older ids are still in use.
    change(&mut cluster, async |it| it.ddl().create_collection(ARCHIVE).await);
    change(&mut cluster, async |it| it.ddl().drop_collection(ARCHIVE).await);
    cluster.pass(4 * SESSION_TIMEOUT.as_millis() as u64);
    assert_eq!(count(&mut cluster, OUTER), 2);
    cluster.lose_primary(GroupId::CATALOG);
    for mode in [Mode::Plain, Mode::Snapshot { at: None }, Mode::Transaction { number: 1, start: true, at: None }] {
        let count = async move |client: Client| {
            client.in_mode(id(1).session, mode).begin().await?.count(OUTER, query(rawdoc! {}), 0, None).await
        };
        assert_eq!(cluster.run(2, count).unwrap(), 2);
    }
}

const LAG: Duration = Duration::from_millis(600);

/// These groups answer everything, but late. So they are not silent.
fn slow_down(cluster: &mut Cluster, groups: &[GroupId]) {
    cluster.lags.extend(groups.iter().map(|&group| (group, LAG)));
    cluster.pass(3000);
}

/// How many times a read of the first site of `NEAR` waits for a slow group, one after another.
fn lags_in_reading_a_view(cluster: &mut Cluster) -> u32 {
    let reading =
        cluster.start(2, async |it| it.begin().await?.count(NEAR, query(rawdoc! { "site": 0 }), 0, None).await);
    let ends_within_a_lag = |_: &u32| {
        cluster.pass(LAG.as_millis() as u64);
        reading.is_done()
    };
    let lags = (0..20).find(ends_within_a_lag).unwrap();
    assert_eq!(cluster.finish(reading).unwrap(), 1);
    lags
}

#[test]
fn a_view_does_not_wait_for_a_catalog_that_is_merely_slow() {
    let mut cluster = with_views();
    slow_down(&mut cluster, &[GroupId::CATALOG]);
    assert_eq!(lags_in_reading_a_view(&mut cluster), 0);
}

#[test]
fn nor_for_view_holders_that_are_slow_too() {
    let mut cluster = with_views();
    slow_down(&mut cluster, &[GroupId::CATALOG, G1, G2]);
    assert_eq!(lags_in_reading_a_view(&mut cluster), 0);
}

/// The third wait is for the documents.
#[test]
fn a_view_waits_only_twice_if_all_its_view_holders_are_slow_too() {
    let mut cluster = with_views();
    slow_down(&mut cluster, &[GroupId::CATALOG, G0, G1, G2]);
    assert_eq!(lags_in_reading_a_view(&mut cluster), 3);
}

/// While no other group has a primary.
fn count_in_lone_group(cluster: &mut Cluster, router: usize, site: i32) -> u64 {
    let others: Vec<_> = (0..).zip([G0, G1, G2]).filter(|it| it.0 != site).map(|it| it.1).collect();
    others.iter().chain([&GroupId::CATALOG]).for_each(|&group| cluster.lose_primary(group));
    let reading = cluster
        .start(router, async move |it| it.begin().await?.count(OUTER, query(rawdoc! { "site": site }), 0, None).await);
    cluster.pass(2500);
    assert!(reading.is_done(), "site {site}");
    others.iter().chain([&GroupId::CATALOG]).for_each(|&group| cluster.elect(group));
    cluster.finish(reading).unwrap()
}

#[test]
fn a_view_needs_only_the_group_that_it_is_read_in() {
    for site in 0..3 {
        let mut cluster = with_views();
        assert_eq!(count_in_lone_group(&mut cluster, 2, site), u64::from(site < 2));
        change(&mut cluster, async |it| define(it, NEAR, "stock", 1, ViewChange::Replace).await);
        cluster.pass(5);
        assert_eq!(count_in_lone_group(&mut cluster, 2, site), u64::from(site < 1));
    }
}

/// As `with_views`, but they were made and read before the collection was.
fn with_views_made_first() -> Cluster {
    let mut cluster = Cluster::new(3);
    change(&mut cluster, async |it| define(it, NEAR, "stock", 2, ViewChange::Create).await);
    change(&mut cluster, async |it| define(it, OUTER, "near", 9, ViewChange::Create).await);
    assert_eq!(count(&mut cluster, OUTER), 0);
    let mut cluster = cluster.split_by_site();
    let stock = (0..3).map(|site| insert(rawdoc! { "site": site })).collect();
    cluster.run(2, async |client| client.write_all(stock, true).await).unwrap();
    cluster
}

#[test]
fn the_groups_that_its_collection_reaches_later_view_holder_it_too() {
    for site in 0..3 {
        let mut cluster = with_views_made_first();
        cluster.pass(35_000);
        assert_eq!(count_in_lone_group(&mut cluster, 2, site), u64::from(site < 2));
        change(&mut cluster, async |it| define(it, NEAR, "stock", 0, ViewChange::Replace).await);
        cluster.pass(5);
        assert_eq!(count_in_lone_group(&mut cluster, 2, site), 0);
    }
}

#[test]
fn a_transaction_takes_no_new_view_holder_for_a_change() {
    let mut cluster = with_views_made_first();
    for start in std::iter::once(true).chain([false; 35]) {
        let counter = async move |client: Client| {
            let mode = Mode::Transaction { number: 1, start, at: None };
            let mut operation = client.in_mode(id(1).session, mode).begin().await?;
            let count = operation.count(OUTER, query(rawdoc! {}), 0, None).await?;
            operation.succeed();
            Ok::<_, Error>(count)
        };
        assert_eq!(cluster.run(1, counter).unwrap(), 2);
        cluster.pass(1000);
    }
}

/// A change loses its router when all but one have dropped the token. The view is then given another, and changed again.
#[test]
fn no_view_holder_speaks_for_a_view_that_has_changed() {
    let hide_all = async |it: Client| define(&mut it.begin().await?, NEAR, "stock", 0, ViewChange::Replace).await;
    let drops_token =
        |request: &Request| matches!(request, Request::Definition(DefinitionRequest::Probe(probe)) if probe.evicts);
    // Either may be the one that renews it, and so learns of the new token.
    for (reader, changer) in [(1, 2), (2, 1)] {
        let mut cluster = with_views();
        assert_eq!(count_in_lone_group(&mut cluster, reader, 0), 1);
        cluster.lose(move |group, it| if group == G0 && drops_token(it) { Lose::Request } else { Lose::Nothing });
        let changing = cluster.start(0, hide_all);
        cluster.pass_until(|cluster| cluster.requests.iter().any(|(_, it)| drops_token(it)));
        cluster.pass(100);
        assert!(!changing.is_done());
        cluster.kill_router(0);
        cluster.heal();
        cluster.pass(35_000);
        cluster.run(changer, hide_all).unwrap();
        cluster.pass(5);
        assert_eq!(count_in_lone_group(&mut cluster, reader, 0), 0);
    }
}

/// Its disk is from before it dropped the token. The catalog, and the group that is read, have lost nothing.
#[test]
fn nor_does_one_that_has_been_vouched_for() {
    let mut cluster = with_views();
    cluster.pass(5);
    let old = cluster.store_of(G2);
    change(&mut cluster, async |it| define(it, NEAR, "stock", 0, ViewChange::Replace).await);
    cluster.vouch_for(G2, old);
    cluster.lags.extend([G0, G1].map(|group| (group, Duration::from_millis(10))));
    cluster.lose_primary(GroupId::CATALOG);
    let first_site = async |it: Client| it.begin().await?.count(NEAR, query(rawdoc! { "site": 0 }), 0, None).await;
    assert_eq!(cluster.run(2, first_site).unwrap(), 0);
}

#[test]
fn even_to_a_router_that_has_not_heard_of_that() {
    for before_ms in [50, 100, 150, 200, 250] {
        let mut cluster = with_views();
        cluster.pass(5);
        let old = cluster.store_of(G2);
        change(&mut cluster, async |it| define(it, NEAR, "stock", 0, ViewChange::Replace).await);
        cluster.lags.extend([G0, G1].map(|group| (group, Duration::from_millis(10))));
        cluster.lose_primary(GroupId::CATALOG);
        cluster.pass(1500 + before_ms);
        cluster.vouch_unannounced(G2, old);
        let first_site = async |it: Client| it.begin().await?.count(NEAR, query(rawdoc! { "site": 0 }), 0, None).await;
        assert_eq!(cluster.run(2, first_site), Ok(0), "after {before_ms} ms");
    }
}

#[test]
fn a_group_that_was_vouched_for_speaks_for_a_renewed_view_until_it_is_vouched_for_again() {
    let mut cluster = with_views();
    cluster.vouch_for(G2, cluster.store_of(G2));
    cluster.pass(35_000);
    count_in_lone_group(&mut cluster, 2, 2);
    let old = cluster.store_of(G2);
    change(&mut cluster, async |it| define(it, NEAR, "stock", 0, ViewChange::Replace).await);
    cluster.vouch_for(G2, old);
    cluster.lags.extend([G0, G1].map(|group| (group, Duration::from_millis(10))));
    cluster.lose_primary(GroupId::CATALOG);
    let first_site = async |it: Client| it.begin().await?.count(NEAR, query(rawdoc! { "site": 0 }), 0, None).await;
    assert_eq!(cluster.run(2, first_site).unwrap(), 0);
}

#[test]
fn a_group_that_was_vouched_for_speaks_for_a_view_that_is_changed_later() {
    let mut cluster = with_views();
    cluster.vouch_for(G2, cluster.store_of(G2));
    change(&mut cluster, async |it| define(it, NEAR, "stock", 1, ViewChange::Replace).await);
    change(&mut cluster, async |it| define(it, OUTER, "near", 9, ViewChange::Replace).await);
    cluster.pass(35_000);
    assert_eq!([0, 2].map(|site| count_in_lone_group(&mut cluster, 2, site)), [1, 0]);
}

#[test]
fn a_change_waits_only_for_the_groups_of_the_views_collection_and_holds_up_no_read() {
    let mut cluster = with_views();
    change(&mut cluster, async |it| it.write(ARCHIVE, vec![insert(rawdoc! { "site": 0 })], true).await);
    change(&mut cluster, async |it| it.ddl().move_range(ARCHIVE, RangeChoice::Everything, "g0").await);
    cluster.lose_primary(G1);
    cluster.lose_primary(G2);
    for (sites, how) in [(1, ViewChange::Create), (2, ViewChange::Replace), (3, ViewChange::Replace)] {
        change(&mut cluster, async move |it| define(it, "freight.old", "archive", sites, how).await);
    }
    let changing =
        cluster.start(0, async |it| define(&mut it.begin().await?, NEAR, "stock", 0, ViewChange::Replace).await);
    cluster.pass(1000);
    assert_eq!(count_in_lone_group(&mut cluster, 2, 0), 1);
    cluster.finish(changing).unwrap();
    assert_eq!(count(&mut cluster, OUTER), 0);
}

#[test]
fn a_cached_view_is_never_older_than_one_that_has_been_seen() {
    for (drops, after) in [(false, 1), (true, 0)] {
        for steps in 0.. {
            let mut cluster = with_views();
            let changing = cluster.start(0, async move |client| match drops {
                true => client.begin().await?.ddl().drop_collection(NEAR).await.map(drop),
                false => define(&mut client.begin().await?, NEAR, "stock", 1, ViewChange::Replace).await,
            });
            cluster.pass(steps);
            cluster.kill_router(0);
            let counter = async |client: Client| client.begin().await?.count(OUTER, query(rawdoc! {}), 0, None).await;
            let seen = cluster.run(1, counter).unwrap();
            cluster.lose_primary(GroupId::CATALOG);
            let reading = cluster.start(2, counter);
            cluster.pass(1500);
            cluster.elect(GroupId::CATALOG);
            assert_eq!(cluster.finish(reading).unwrap(), seen, "after {steps} steps");
            if changing.is_done() {
                assert_eq!(seen, after);
                break;
            }
        }
    }
}

#[test]
fn a_cached_route_does_not_hide_that_a_views_source_has_become_a_view() {
    let mut cluster = Cluster::with_stock();
    change(&mut cluster, async |it| it.write(NEAR, vec![insert(rawdoc! { "site": 0 })], true).await);
    change(&mut cluster, async |it| define(it, OUTER, "near", 9, ViewChange::Create).await);
    assert_eq!(count(&mut cluster, OUTER), 1);
    change(&mut cluster, async |it| it.ddl().drop_collection(NEAR).await);
    change(&mut cluster, async |it| define(it, NEAR, "stock", 2, ViewChange::Create).await);
    cluster.lose_primary(GroupId::CATALOG);
    let reading = cluster.start(2, async |it| it.begin().await?.count(OUTER, query(rawdoc! {}), 0, None).await);
    cluster.pass(1500);
    cluster.elect(GroupId::CATALOG);
    assert_eq!(cluster.finish(reading).unwrap(), 2);
}

#[test]
fn a_view_whose_change_was_cut_short_gets_another_view_holder() {
    let mut cluster = with_views();
    let drops_token =
        |(_, it): &(_, Request)| matches!(it, Request::Definition(DefinitionRequest::Probe(probe)) if probe.evicts);
    cluster.start(0, async |client| client.begin().await?.ddl().drop_collection(NEAR).await);
    cluster.pass_until(|cluster| cluster.requests.iter().any(drops_token));
    cluster.kill_router(0);
    cluster.pass(2 * SESSION_TIMEOUT.as_millis() as u64);
    assert_eq!(count(&mut cluster, OUTER), 2);
    cluster.lose_primary(GroupId::CATALOG);
    assert_eq!(count(&mut cluster, OUTER), 2);
}

#[test]
fn a_view_soon_needs_no_catalog_wherever_its_change_lost_its_router() {
    for steps in 0.. {
        let mut cluster = with_views();
        let changing =
            cluster.start(0, async |it| define(&mut it.begin().await?, NEAR, "stock", 1, ViewChange::Replace).await);
        cluster.lose(|_, request| {
            if matches!(request, Request::Definition(DefinitionRequest::Install(_))) {
                Lose::Request
            } else {
                Lose::Nothing
            }
        });
        cluster.pass(steps);
        let is_last = changing.is_done();
        cluster.kill_router(0);
        cluster.heal();
        cluster.pass(35_000);
        let counter = async |client: Client| client.begin().await?.count(OUTER, query(rawdoc! {}), 0, None).await;
        let seen = cluster.run(1, counter).unwrap();
        cluster.lose_primary(GroupId::CATALOG);
        assert_eq!(count(&mut cluster, OUTER), seen, "after {steps} steps");
        if is_last {
            return;
        }
    }
}

#[test]
fn a_router_learns_a_view_without_the_catalog_even_after_its_view_holder_has_left() {
    for leaving in [None, Some("g0"), Some("g1"), Some("g2")] {
        let mut cluster = Cluster::with_balancer(3, Some(Duration::from_millis(500)));
        change(&mut cluster, async |it| it.write(STOCK, vec![insert(rawdoc! { "site": 1 })], true).await);
        change(&mut cluster, async |it| define(it, NEAR, "stock", 1, ViewChange::Create).await);
        change(&mut cluster, async |it| define(it, OUTER, "near", 9, ViewChange::Create).await);
        assert_eq!(count(&mut cluster, OUTER), 0);
        change(&mut cluster, async |it| define(it, NEAR, "stock", 2, ViewChange::Replace).await);
        while let Some(group) = leaving
            && cluster.run(0, async move |it| it.begin().await?.balancer().remove_group(group).await).unwrap().state
                != RemovalState::Completed
        {
            cluster.pass(500);
        }
        cluster.pass(5);
        cluster.lose_primary(GroupId::CATALOG);
        assert_eq!(count(&mut cluster, OUTER), 1);
        let counter =
            async |it: Client| it.in_transaction(id(1)).begin().await?.count(OUTER, query(rawdoc! {}), 0, None).await;
        assert_eq!(cluster.run(1, counter).unwrap(), 1);
    }
}
