//! Reads that wait for one group must not keep the memory that reads of the others need, nor may requests
//! pile up on a link.

use std::collections::BTreeSet;
use std::net::IpAddr;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::Code;
use waybill_protocol::{Change, GroupId, Request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};

const PER_SITE: i32 = 60;

/// Each site's documents take several pages, and more than all of the memory.
fn short_of_memory() -> Cluster {
    let mut cluster = Cluster::configured(3, |config| Config { transit_bytes_max: 1 << 20, ..config }).split_by_site();
    let document = |id| insert(rawdoc! { "_id": id, "site": id % 3, "text": "x".repeat(20_000) });
    cluster
        .run(0, async move |client| client.write_all((0..3 * PER_SITE).map(document).collect(), true).await)
        .unwrap();
    cluster
}

/// Counts the matches, which it asks for in one batch. All such reads are one tenant's.
fn start_read(cluster: &mut Cluster, filter: RawDocumentBuf) -> Pending<Result<i32>> {
    cluster.start(0, async |client| {
        let mut operation = client.begin().await?;
        operation.tenant = Some(IpAddr::from([10, 0, 0, 1]).into());
        let batch = operation.find(STOCK, find(filter), Batching { size: Some(1000), ..Batching::default() }).await?;
        let (mut count, mut cursor) = (batch.documents.len(), batch.cursor);
        while let Some(id) = cursor {
            let batch = operation.get_more(STOCK, id, Some(1000)).await?;
            (count, cursor) = (count + batch.documents.len(), batch.cursor);
        }
        Ok(count as i32)
    })
}

fn assert_g0_is_served(cluster: &mut Cluster) {
    let read = start_read(cluster, rawdoc! { "site": 0 });
    cluster.pass(3000);
    assert!(read.is_done(), "a read of a healthy group waits for another's election");
    assert_eq!(cluster.finish(read), Ok(PER_SITE));
}

#[test]
fn scans_that_wait_for_a_group_keep_no_pages_and_all_succeed_after_its_election() {
    let mut cluster = short_of_memory();
    cluster.lose_primary(G2);
    let scans: Vec<_> = (0..40).map(|_| start_read(&mut cluster, rawdoc! {})).collect();
    cluster.pass(10);
    assert_g0_is_served(&mut cluster);
    cluster.elect(G2);
    scans.into_iter().for_each(|scan| assert_eq!(cluster.finish(scan), Ok(3 * PER_SITE)));
}

#[test]
fn scans_that_are_stranded_with_half_a_batch_stand_aside_or_fail_clearly() {
    let mut cluster = short_of_memory();
    // Each gets its first few pages, and no more.
    let mut pages = BTreeSet::new();
    cluster.lose(move |group, request| match request {
        Request::Read(read) if group == G2 && !pages.contains(&read.resume) => {
            if pages.len() < 4 && pages.insert(read.resume.clone()) { Lose::Nothing } else { Lose::Request }
        }
        _ => Lose::Nothing,
    });
    let scans: Vec<_> = (0..40).map(|_| start_read(&mut cluster, rawdoc! { "site": 2 })).collect();
    cluster.pass(500);
    cluster.lose_primary(G2);
    assert_g0_is_served(&mut cluster);
    cluster.heal();
    cluster.elect(G2);
    let results: Vec<_> = scans.into_iter().map(|it| cluster.finish(it).map_err(|error| error.cause.code)).collect();
    assert!(results.contains(&Ok(PER_SITE)), "{results:?}");
    assert!(results.iter().all(|it| [Ok(PER_SITE), Err(Code::ExceededMemoryLimit)].contains(it)), "{results:?}");
}

/// Its primary answers pings, but its reads wait, as they do for a prepared write whose other group is electing.
#[test]
fn scans_that_one_group_holds_up_during_an_outage_of_another_keep_no_pages() {
    let mut cluster = short_of_memory();
    cluster.lose(|group, request| match request {
        Request::Read(_) if group == G2 => Lose::Request,
        _ => Lose::Nothing,
    });
    cluster.lose_primary(GroupId::CATALOG);
    let scans: Vec<_> = (0..40).map(|_| start_read(&mut cluster, rawdoc! {})).collect();
    cluster.pass(10);
    assert_g0_is_served(&mut cluster);
    cluster.heal();
    scans.into_iter().for_each(|scan| assert_eq!(cluster.finish(scan), Ok(3 * PER_SITE)));
}

#[test]
fn requests_that_a_link_has_no_room_for_are_sent_later_in_order_and_once() {
    let mut cluster = Cluster::with_stock();
    cluster.no_room_from = 50_000;
    let large = |id| insert(rawdoc! { "_id": id, "site": 0, "text": "x".repeat(100_000) });
    let writes: Vec<_> =
        (10..15).map(|id| cluster.start(0, async move |client| client.write(large(id)).await)).collect();
    cluster.run(0, async |client| client.write(add(0, 1)).await).unwrap();
    cluster.pass(5000);
    assert!(!writes.iter().any(Pending::is_done));
    cluster.requests.clear();
    cluster.no_room_from = usize::MAX;
    writes.into_iter().for_each(|write| _ = cluster.finish(write).unwrap());
    let inserted = cluster.requests.iter().filter_map(|(_, request)| match request {
        Request::Write(write) => match &write.statements[0].change {
            Change::Insert(document) | Change::InsertTwin(document) => Some(document.clone()),
            _ => None,
        },
        _ => None,
    });
    assert_eq!(numbers(&inserted.collect::<Vec<_>>(), "_id"), [10, 11, 12, 13, 14]);
}
