//! A router that may have been frozen, clocks and all, asks the time before it gives a date to store.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::trusted;
use waybill_protocol::{ClusterRequest, GroupId, Request};

use crate::client::*;
use crate::cluster::{Cluster, Lose};

const GROUPS: [GroupId; 4] = [G0, G1, G2, GroupId::CATALOG];
const HOUR: Duration = Duration::from_secs(3600);

/// How many hours `$$NOW` is ahead of the router's own clock.
fn hours_ahead(cluster: &mut Cluster) -> i64 {
    let now = cluster.run(0, async |client| {
        let mut operation = client.begin().await.unwrap();
        operation.check_date().await.unwrap();
        operation.time().now
    });
    hours_until(cluster, now)
}

fn hours_until(cluster: &Cluster, date: bson::DateTime) -> i64 {
    (date.timestamp_millis() / 1000 - i64::from(cluster.worker(0).now().wall.seconds()) + 1800) / 3600
}

#[test]
fn a_thawed_router_takes_its_dates_from_whichever_group_answers() {
    for only in GROUPS {
        let mut cluster = Cluster::with_stock();
        GROUPS.into_iter().for_each(|group| cluster.set_clock_ahead(group, HOUR));
        let is_lost = move |group, request: &Request| {
            group != only && matches!(request, Request::Cluster(ClusterRequest::Date(_)))
        };
        cluster.lose(move |group, request| if is_lost(group, request) { Lose::Request } else { Lose::Nothing });
        assert_eq!(hours_ahead(&mut cluster), 1);
    }
}

#[test]
fn so_it_does_for_an_upsert_whose_document_it_makes() {
    let mut cluster = Cluster::with_stock();
    GROUPS.into_iter().for_each(|group| cluster.set_clock_ahead(group, HOUR));
    let found = cluster.run(0, async |client| {
        let change = rawdoc! { "$set": { "site": 1 }, "$currentDate": { "at": true } };
        client.write(update(rawdoc! { "dock": 7 }, change, true, false)).await.unwrap();
        client.find(find(rawdoc! { "dock": 7 })).await.unwrap()
    });
    assert_eq!(hours_until(&cluster, trusted(&found[0]).get_datetime("at").unwrap()), 1);
}

#[test]
fn one_fast_group_does_not_set_a_routers_dates() {
    let mut cluster = Cluster::with_stock();
    cluster.set_clock_ahead(G1, HOUR);
    (0..40).for_each(|_| assert_eq!(hours_ahead(&mut cluster), 0));
}
