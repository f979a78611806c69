//! A transaction sees every earlier write, in a cluster too large for it to probe every group as it begins.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_protocol::{ClusterRequest, CommitRequest, GroupId, Request, TransactionId};
use waybill_router::*;

use crate::claims::remove_group;
use crate::client::*;
use crate::cluster::Cluster;
use crate::losses::move_site;
use crate::precommitted::hold_up;

const GROUPS: u32 = 12;
const LEADS: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(3000)];

/// As `with_stock`, and the other groups have none of it.
pub(crate) fn with_groups(groups: u32) -> Cluster {
    let mut cluster = Cluster::new(groups).split_by_site();
    for site in 0..3 {
        let document = insert(rawdoc! { "_id": site, "site": site, "count": 0 });
        cluster.run(site as usize, async |it| it.write(document).await).unwrap();
    }
    cluster
}

fn write_elsewhere(cluster: &mut Cluster, writes: Vec<WriteOp>) {
    let outcomes = cluster.run(1, async |it| it.write_all(writes, true).await).unwrap();
    assert!(outcomes.iter().all(|it| it.result.is_ok()));
}

fn parcel(id: i32) -> WriteOp {
    insert(rawdoc! { "_id": id, "site": 0, "count": 1 })
}

/// G0's fast clock dates the `change`. Then a transaction begins in G1, through a router that has not heard of that time.
fn begin_beneath(cluster: &mut Cluster, lead: Duration, change: impl FnOnce(&mut Cluster)) {
    cluster.paused = Some(0);
    cluster.set_clock_ahead(G0, lead);
    change(cluster);
    cluster.paused = None;
    hold_up(cluster, |to, it| to == G0 || to == GroupId::CATALOG || is_decision(it));
    cluster.write_in(0, id(1), vec![add(1, 1)]).unwrap();
    assert!(cluster.worker(0).cluster_time() < cluster.worker(1).cluster_time());
    cluster.heal();
}

fn is_decision(request: &Request) -> bool {
    matches!(request, Request::Commit(CommitRequest::Decide(_)))
}

fn read_in(cluster: &mut Cluster, router: usize, id: TransactionId, filter: RawDocumentBuf) -> Result<Vec<i32>> {
    Ok(numbers(&cluster.run(router, async move |it| it.in_transaction(id).find(find(filter)).await)?, "count"))
}

fn matched(cluster: &mut Cluster, writes: Vec<WriteOp>) -> std::result::Result<Vec<u64>, Advice> {
    let outcomes = cluster.run(0, async |it| it.in_transaction(id(1)).write_all(writes, true).await);
    Ok(outcomes.map_err(|it| it.advice)?.into_iter().map(|it| it.result.unwrap().matched).collect())
}

fn take_one(id: i32) -> WriteOp {
    update(rawdoc! { "_id": id, "site": 0, "count": { "$gte": 1 } }, rawdoc! { "$inc": { "count": -1 } }, false, false)
}

#[test]
fn a_commit_is_seen_in_the_group_that_has_neither_its_clock_nor_its_decision() {
    for (lead, elects) in LEADS.into_iter().flat_map(|lead| [(lead, false), (lead, true)]) {
        let mut cluster = with_groups(GROUPS);
        cluster.write_in(1, id(2), vec![add(0, 1), add(2, 1)]).unwrap();
        begin_beneath(&mut cluster, lead, |cluster| {
            hold_up(cluster, |_, it| is_decision(it));
            cluster.commit(1, id(2), None).unwrap();
        });
        elects.then(|| cluster.elect(G2));
        assert_eq!(read_in(&mut cluster, 0, id(1), rawdoc! { "site": 2 }), Ok(vec![1]));
    }
}

#[test]
fn a_write_matches_what_came_to_match_above_its_snapshot() {
    for (lead, is_new) in LEADS.into_iter().flat_map(|lead| [(lead, false), (lead, true)]) {
        for batch in [1, 2, 6] {
            let mut cluster = with_groups(GROUPS);
            let (document, change) = if is_new { (7, parcel(7)) } else { (0, add(0, 1)) };
            begin_beneath(&mut cluster, lead, |cluster| write_elsewhere(cluster, vec![change]));
            let expected = (0..batch).map(|place| u64::from(place == 0)).collect();
            // A short batch is not held up for the probe, and cannot be sent twice.
            let expected = if batch == 2 { Err(Advice::RerunTransaction) } else { Ok(expected) };
            assert_eq!(matched(&mut cluster, (0..batch).map(|_| take_one(document)).collect()), expected);
        }
    }
}

#[test]
fn a_guard_fails_on_what_was_taken_above_its_snapshot() {
    let mut cluster = with_groups(GROUPS);
    write_elsewhere(&mut cluster, vec![add(0, 1)]);
    begin_beneath(&mut cluster, LEADS[1], |cluster| write_elsewhere(cluster, vec![take_one(0)]));
    assert_eq!(matched(&mut cluster, vec![take_one(0)]), Ok(vec![0]));
}

#[test]
fn a_read_that_locks_finds_a_match_from_above_its_snapshot() {
    let mut cluster = with_groups(GROUPS);
    for session in 10..30 {
        cluster.write_in(0, id(session), vec![add(1, 1)]).unwrap();
        read_in(&mut cluster, 0, id(session), rawdoc! { "site": 0, "count": { "$gte": 0 } }).unwrap();
        cluster.write_in(0, id(session), vec![add(0, 1)]).unwrap();
        cluster.commit(0, id(session), None).unwrap();
    }
    cluster.pass_until(Cluster::is_quiet);
    begin_beneath(&mut cluster, LEADS[1], |cluster| write_elsewhere(cluster, vec![parcel(7)]));
    cluster.requests.clear();
    assert_eq!(read_in(&mut cluster, 0, id(1), rawdoc! { "site": 0, "count": { "$gte": 0 } }), Ok(vec![20, 1]));
    assert!(cluster.requests.iter().any(|(_, it)| matches!(it, Request::Write(_))));
}

/// The long scan has more pages than a check will read.
#[test]
fn a_kept_page_and_a_cursors_last_page_have_a_match_from_above_the_snapshot() {
    for parcels in [0, 100, 500] {
        let mut cluster = with_groups(GROUPS);
        write_elsewhere(&mut cluster, (10..=10 + parcels).map(parcel).collect());
        for _ in 0..5 {
            cluster.run(0, async |it| it.find(find(rawdoc! { "site": 0 })).await).unwrap();
        }
        begin_beneath(&mut cluster, LEADS[1], |cluster| write_elsewhere(cluster, vec![parcel(1000)]));
        assert_eq!(read_in(&mut cluster, 0, id(1), rawdoc! { "site": 0 }).unwrap().iter().sum::<i32>(), parcels + 2);
    }
}

#[test]
fn an_empty_range_that_was_handed_over_above_the_snapshot_is_read_where_it_went() {
    let mut cluster = with_groups(GROUPS);
    write_elsewhere(
        &mut cluster,
        vec![WriteOp::Delete { query: query(rawdoc! { "site": 0 }), multi: true, image: false }],
    );
    cluster.paused = Some(0);
    cluster.set_clock_ahead(G0, LEADS[1]);
    move_site(&mut cluster, 0, "g2");
    write_elsewhere(&mut cluster, vec![parcel(7)]);
    cluster.paused = None;
    hold_up(&mut cluster, |to, _| [G0, G2, GroupId::CATALOG].contains(&to));
    cluster.write_in(0, id(1), vec![add(1, 1)]).unwrap();
    cluster.heal();
    assert_eq!(read_in(&mut cluster, 0, id(1), rawdoc! { "site": 0 }), Ok(vec![1]));
}

#[test]
fn a_collection_that_was_replaced_above_the_snapshot_is_not_read() {
    let mut cluster = with_groups(GROUPS);
    for name in ["freight.old", "freight.new"] {
        cluster.run(0, async move |it| it.begin().await?.write(name, vec![parcel(1)], true).await).unwrap();
        cluster
            .run(0, async move |it| it.begin().await?.ddl().move_range(name, RangeChoice::Everything, "g0").await)
            .unwrap();
    }
    begin_beneath(&mut cluster, LEADS[1], |cluster| {
        write_elsewhere(cluster, vec![add(0, 1)]);
        cluster
            .run(1, async |it| it.begin().await?.ddl().rename_collection("freight.new", "freight.old", true).await)
            .unwrap();
    });
    let found = cluster.run(0, async |it| {
        it.in_transaction(id(1))
            .begin()
            .await?
            .find("freight.old", find(rawdoc! {}), Batching::default())
            .await
            .map(drop)
    });
    assert_eq!(found.unwrap_err().advice, Advice::RerunTransaction);
}

#[test]
fn increments_overlap_though_each_has_heard_of_later_writes() {
    let mut cluster = with_groups(GROUPS);
    // Increments meet until even the first one shares.
    for session in 10..15 {
        cluster.write_in(0, id(session), vec![add(1, 0)]).unwrap();
        write_elsewhere(&mut cluster, vec![add(0, 1)]);
        cluster.write_in(0, id(session), vec![add(0, -1)]).unwrap();
        cluster.commit(0, id(session), None).unwrap();
    }
    write_elsewhere(&mut cluster, vec![add(0, 2)]);
    for session in 1..=3 {
        cluster
            .write_in(0, id(session), vec![insert(rawdoc! { "_id": 10 + session as i32, "site": 1, "count": 0 })])
            .unwrap();
    }
    write_elsewhere(&mut cluster, vec![add(0, 1)]);
    (1..=3).for_each(|session| drop(cluster.write_in(0, id(session), vec![take_one(0)]).unwrap()));
    (1..=3).for_each(|session| cluster.commit(0, id(session), None).unwrap());
    assert_eq!(cluster.counts(), [0; 6]);
}

/// Every counter changes between any two of its reads, and each rerun goes to another router. Returns how many it took.
fn read_slowly(cluster: &mut Cluster, session: u32, sites: i32) -> u64 {
    let run = |&number: &u64| {
        let mut counts = Vec::new();
        for site in 0..sites {
            match read_in(
                cluster,
                number as usize % 3,
                TransactionId { number, ..id(session) },
                rawdoc! { "site": site },
            ) {
                Ok(found) => counts.extend(found),
                Err(error) => {
                    assert_eq!(error.advice, Advice::RerunTransaction);
                    return false;
                }
            }
            write_elsewhere(cluster, (0..sites).map(|site| add(site, 1)).collect());
        }
        assert_eq!(counts, vec![counts[0]; sites as usize]);
        true
    };
    (1..=7).find(run).expect("it is run again for ever")
}

#[test]
fn slow_readers_of_a_few_busy_groups_are_soon_not_run_again() {
    let mut cluster = with_groups(GROUPS);
    let runs: Vec<_> = (1..=6).map(|session| read_slowly(&mut cluster, session, 3)).collect();
    assert!(runs[0] > 1 && runs[2..] == [1; 4], "{runs:?}");
}

#[test]
fn a_slow_reader_finishes_though_every_group_is_busy() {
    let mut cluster = with_groups(GROUPS);
    for site in 3..GROUPS as i32 {
        cluster.run(1, async move |it| {
            let (mut operation, key) = (it.begin().await.unwrap(), bytes(rawdoc! { "site": site }));
            operation.ddl().split(STOCK, key.clone()).await.unwrap();
            operation.ddl().move_range(STOCK, RangeChoice::Holding(key), &format!("g{site}")).await.unwrap();
        });
        write_elsewhere(&mut cluster, vec![insert(rawdoc! { "_id": site, "site": site, "count": 0 })]);
    }
    assert!(read_slowly(&mut cluster, 1, GROUPS as i32) > 1);
}

#[test]
fn a_page_is_not_shown_if_its_group_is_removed_before_it_has_answered_the_probe() {
    let mut cluster = Cluster::with_balancer(GROUPS, Some(Duration::from_secs(1))).split_by_site().stocked();
    cluster.paused = Some(0);
    cluster.set_clock_ahead(G0, LEADS[1]);
    move_site(&mut cluster, 0, "g2");
    write_elsewhere(&mut cluster, vec![add(0, 1)]);
    cluster.paused = None;
    hold_up(&mut cluster, |to, it| to == G0 && matches!(it, Request::Cluster(ClusterRequest::FreshnessProbe(_))));
    let read = cluster.start(0, async |it| {
        it.in_transaction(id(1)).write(add(1, 1)).await?;
        it.in_transaction(id(1)).find(find(rawdoc! { "site": 0 })).await
    });
    cluster.pass(20);
    remove_group(&mut cluster, 0);
    cluster.lose_primary(G0);
    cluster.drop_link(0, G0);
    let read = cluster.finish(read).map(|found| numbers(&found, "count")).map_err(|it| it.advice);
    assert!(read == Ok(vec![1]) || read == Err(Advice::RerunTransaction), "{read:?}");
}
