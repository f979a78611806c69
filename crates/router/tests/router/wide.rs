//! Queries that ask every group.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::trusted;
use waybill_protocol::{GroupId, Read, Request, Yield};
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;

const PARCELS: i32 = 300;

/// Parcel N is in group N % 3. There is an index by rank.
fn with_parcels(rank_of: impl Fn(i32) -> i32) -> Cluster {
    let mut cluster = Cluster::with_sites();
    let spec = bytes(rawdoc! { "key": { "rank": 1 }, "name": "rank" });
    cluster.run(0, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await).unwrap();
    let parcel = |id| insert(rawdoc! { "_id": id, "site": id % 3, "rank": rank_of(id), "note": "unwanted" });
    let parcels = (0..PARCELS).map(parcel).collect();
    cluster.run(0, async |client| client.write_all(parcels, false).await).unwrap();
    cluster
}

fn by_rank(skip: u64, limit: u64) -> Find {
    let mut find = Find { skip, limit: Some(limit), ..find(rawdoc! {}) };
    find.query.sort = Some(bytes(rawdoc! { "rank": 1 }));
    find
}

/// In one batch, once the groups' turns are long again.
fn run(cluster: &mut Cluster, find: Find) -> Vec<waybill_protocol::Document> {
    cluster.pass(200);
    cluster.requests.clear();
    cluster.run(0, async |client| client.begin().await?.find(STOCK, find, Batching::default()).await).unwrap().documents
}

fn reads(cluster: &Cluster) -> impl Iterator<Item = (GroupId, &Read)> {
    cluster
        .requests
        .iter()
        .filter_map(|(group, it)| if let Request::Read(read) = it { Some((*group, read)) } else { None })
}

#[test]
fn a_page_that_is_spread_evenly_takes_one_short_read_of_each_group() {
    let mut cluster = with_parcels(|id| id);
    assert_eq!(numbers(&run(&mut cluster, by_rank(10, 20)), "_id"), Vec::from_iter(10..30));
    assert_eq!(reads(&cluster).map(|(_, read)| read.trimmed_limit).collect::<Vec<_>>(), [Some(23); 3]);
}

#[test]
fn only_a_group_that_may_hold_more_of_the_page_is_asked_again() {
    // All of the winners are in one group; then all tie, so that the first group's come first.
    for (mut cluster, site) in [(with_parcels(|id| if id % 3 == 1 { id } else { 999 }), 1), (with_parcels(|_| 0), 0)] {
        [G0, G1, G2].into_iter().for_each(|group| cluster.elect_with_turns_of(group, 1000));
        let expected: Vec<_> = (5..30).map(|place| place * 3 + site).collect();
        assert_eq!(numbers(&run(&mut cluster, by_rank(5, 25)), "_id"), expected);
        let untrimmed = reads(&cluster).filter(|(_, read)| read.trimmed_limit.is_none() && read.resume.is_none());
        assert_eq!(untrimmed.map(|(group, _)| group).collect::<Vec<_>>(), [GroupId(site as u32)]);
    }
}

#[test]
fn a_write_to_a_row_that_was_trimmed_off_is_seen_though_its_groups_clock_is_ahead() {
    let mut cluster = with_parcels(|id| if id % 3 == 1 { id } else { 999 });
    cluster.set_clock_ahead(G1, Duration::from_secs(5));
    let change = update(rawdoc! { "_id": 85, "site": 1 }, rawdoc! { "$set": { "seen": 1 } }, false, false);
    cluster.run(1, async |client| client.write(change).await).unwrap();
    assert_eq!(numbers(&run(&mut cluster, by_rank(28, 2))[..1], "seen"), [1]);
}

#[test]
fn groups_send_only_the_fields_that_a_sorted_query_needs() {
    let mut cluster = with_parcels(|id| -id);
    let sent_and_shown: [(_, Option<RawDocumentBuf>, _); 5] = [
        (rawdoc! { "rank": 1, "_id": 0 }, Some(rawdoc! { "rank": 1, "_id": 0 }), rawdoc! { "rank": -299 }),
        (rawdoc! { "note": 0 }, Some(rawdoc! { "note": 0 }), rawdoc! { "_id": 299, "site": 2, "rank": -299 }),
        (rawdoc! { "site": 1 }, Some(rawdoc! { "_id": 1, "rank": 1, "site": 1 }), rawdoc! { "_id": 299, "site": 2 }),
        // It would fail on the losers.
        (
            rawdoc! { "rank": { "$divide": [2, "$site"] } },
            Some(rawdoc! { "_id": 1, "rank": 1, "site": 1 }),
            rawdoc! { "_id": 299, "rank": 1.0 },
        ),
        (rawdoc! { "rank": 0, "note": 0 }, None, rawdoc! { "_id": 299, "site": 2 }),
    ];
    for (projection, sent, shown) in sent_and_shown {
        assert_eq!(run(&mut cluster, Find { projection: Some(bytes(projection)), ..by_rank(0, 1) }), [bytes(shown)]);
        match &reads(&cluster).next().unwrap().1.yields {
            Yield::Projected(projection) => assert_eq!(Some(projection.clone()), sent.map(bytes)),
            _ => assert_eq!(sent, None),
        }
    }
}

#[test]
fn each_group_is_sent_its_own_part_of_a_list_of_shard_keys() {
    let mut cluster = with_parcels(|id| id);
    let filter =
        |sites| rawdoc! { "rank": { "$lt": 3 }, "$and": [{ "note": "unwanted" }, { "site": { "$in": sites } }] };
    let list = |sites: &[i32]| sites.iter().copied().collect::<bson::RawArrayBuf>();
    assert_eq!(numbers(&run(&mut cluster, find(filter(list(&[7, 0, 2])))), "_id"), [0, 2]);
    let sent: Vec<_> = reads(&cluster).map(|(group, read)| (group, trusted(&read.query.filter).to_owned())).collect();
    assert_eq!(sent, [(G0, filter(list(&[0]))), (G2, filter(list(&[7, 2])))]);
}

#[test]
fn a_snapshot_from_before_a_move_finds_a_listed_key_where_it_then_was() {
    let mut cluster = with_parcels(|id| id);
    let listed = find(rawdoc! { "site": { "$in": [0, 2] }, "rank": { "$lt": 3 } });
    let read = |cluster: &mut Cluster| {
        let listed = listed.clone();
        numbers(&cluster.run(0, async |client| client.in_transaction(id(1)).find(listed).await).unwrap(), "_id")
    };
    assert_eq!(read(&mut cluster), [0, 2]);
    for (site, to) in [(2, "g1"), (0, "g2")] {
        let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
        cluster.run(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, to).await).unwrap();
    }
    assert_eq!(read(&mut cluster), [0, 2]);
}

#[test]
fn a_snapshot_advances_after_many_reads_of_every_group_unless_their_answer_changes() {
    for (rank, advances) in [(500, true), (-1, false)] {
        let mut cluster = with_parcels(|id| id);
        for _ in 0..30 {
            let read = async |client: Client| {
                let mut operation = client.in_transaction(id(1)).begin().await?;
                operation.find(STOCK, by_rank(0, 30), Batching::default()).await.map(|_| operation.succeed())
            };
            cluster.run(0, read).unwrap();
        }
        let set_rank =
            |rank| update(rawdoc! { "_id": 299, "site": 2 }, rawdoc! { "$set": { "rank": rank } }, false, false);
        cluster.run(1, async move |client| client.write(set_rank(rank)).await).unwrap();
        assert_eq!(cluster.write_in(0, id(1), vec![set_rank(600)]).is_ok(), advances);
    }
}
