//! Writes to collections that do not exist wait for no group that is electing, and still take effect once or never.

use bson::rawdoc;
use waybill_catalog::RangeChoice;
use waybill_protocol::GroupId;
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, SESSION_TIMEOUT};

async fn retryable_add(client: Client) -> Result<Applied> {
    client.retryable(id(1)).write(add(0, 1)).await
}

fn fill(cluster: &mut Cluster) {
    let document = insert(rawdoc! { "_id": 0, "site": 0, "count": 0 });
    cluster.run(1, async |client| client.write(document).await).unwrap();
}

fn move_to(cluster: &mut Cluster, group: &'static str) {
    let change =
        async move |client: Client| client.begin().await?.ddl().move_range(STOCK, RangeChoice::Everything, group).await;
    cluster.run(1, change).unwrap();
}

#[test]
fn new_collections_go_to_groups_that_have_a_primary() {
    for down in [G0, G1, G2] {
        let mut cluster = Cluster::new(3);
        cluster.lose_primary(down);
        for day in 0..3 {
            let name = format!("freight.day_{day}");
            let write = async move |it: Client| it.begin().await?.write(&name, vec![insert(rawdoc! {})], true).await;
            let writing = cluster.start(0, write);
            cluster.pass(1000);
            assert!(writing.is_done() && cluster.finish(writing).unwrap()[0].result.is_ok());
        }
        let token = cluster.write_in(0, id(1), vec![add(0, 1)]).unwrap();
        cluster.commit(0, id(1), Some(token)).unwrap();
    }
}

#[test]
fn a_miss_that_a_silent_group_never_heard_of_stays_a_miss_there() {
    for (down, name) in [(G0, "g0"), (G1, "g1"), (G2, "g2")] {
        for is_forgotten in [false, true] {
            let mut cluster = Cluster::new(3);
            cluster.lose_primary(down);
            assert_eq!(cluster.run(0, retryable_add).unwrap().matched, 0);
            cluster.elect(down);
            cluster.pass(if is_forgotten { 4 * SESSION_TIMEOUT.as_millis() as u64 } else { 0 });
            fill(&mut cluster);
            move_to(&mut cluster, name);
            let again = cluster.run(2, retryable_add).map(|applied| applied.matched);
            assert!(again.map_or(is_forgotten, |matched| matched == 0));
            assert_eq!(cluster.counts(), [0]);
        }
    }
}

#[test]
fn a_miss_agrees_with_its_copy_wherever_the_collection_is_made() {
    for steps in (0..5).chain(245..280) {
        for copies_first in [false, true] {
            let mut cluster = Cluster::new(3);
            cluster.lose_primary(G2);
            let first = cluster.start(0, retryable_add);
            cluster.pass(steps);
            cluster.paused = Some(0);
            fill(&mut cluster);
            let early = copies_first.then(|| cluster.run(2, retryable_add).unwrap().matched);
            cluster.paused = None;
            let matched = cluster.finish(first).unwrap().matched;
            cluster.elect(G2);
            move_to(&mut cluster, "g2");
            assert_eq!((early.unwrap_or(matched), cluster.run(2, retryable_add).unwrap().matched), (matched, matched));
            assert_eq!(cluster.counts(), [matched as i32], "after {steps} steps");
        }
    }
}

#[test]
fn a_miss_stops_a_collection_that_was_about_to_be_made_without_its_receipt() {
    for (down, steps) in [G0, G1, G2].into_iter().flat_map(|down| (0..16).map(move |steps| (down, steps))) {
        let mut cluster = Cluster::new(3);
        let making = cluster.start(1, async |client| client.begin().await?.ddl().create_collection(STOCK).await);
        cluster.pass(steps);
        cluster.paused = Some(1);
        cluster.lose_primary(down);
        let missing = cluster.start(0, retryable_add);
        cluster.pass(1000);
        cluster.elect(down);
        assert_eq!(cluster.finish(missing).unwrap().matched, 0);
        cluster.paused = None;
        cluster.finish(making).unwrap();
        fill(&mut cluster);
        assert_eq!(cluster.run(2, retryable_add).unwrap().matched, 0, "after {steps} steps");
    }
}

#[test]
fn a_crowd_of_misses_does_not_keep_the_collection_from_being_made() {
    let mut cluster = Cluster::new(3);
    // With its usual small turns, the catalog could not keep up with them.
    cluster.elect_with_turns_of(GroupId::CATALOG, 10_000);
    cluster.lose_primary(G2);
    let mut sessions = 1..;
    let mut miss_for = |cluster: &mut Cluster, milliseconds| {
        for session in sessions.by_ref().take(milliseconds) {
            cluster.start(0, async move |client| client.retryable(id(session)).write(add(0, 1)).await);
            cluster.pass(1);
        }
    };
    miss_for(&mut cluster, 400);
    let making = cluster.start(1, async |client| client.write(insert(rawdoc! { "_id": 1 })).await);
    miss_for(&mut cluster, 1000);
    assert!(making.is_done());
    cluster.finish(making).unwrap();
}
