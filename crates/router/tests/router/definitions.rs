//! A router holds few large definitions at once, and works on few costly ones.

use std::time::Duration;

use bson::{RawArrayBuf, RawBson, rawdoc};
use waybill_document::{IndexSpec, WorkMeter};
use waybill_protocol::{Request, Transfer};

use crate::client::*;
use crate::cluster::Cluster;

#[test]
fn costly_collections_expire_one_at_a_time() {
    let mut cluster = Cluster::new(1);
    let names = || (0..8).map(|number| format!("freight.c{number}"));
    let kinds: RawArrayBuf = (0..20_000).collect();
    let spec = rawdoc! { "key": { "at": 1 }, "expireAfterSeconds": 1, "partialFilterExpression": { "kind": { "$in": kinds } } };
    for name in names() {
        let spec = bytes(spec.clone());
        cluster
            .run(0, async move |client| client.begin().await?.ddl().create_indexes(&name, vec![spec]).await)
            .unwrap();
    }
    let mut passes = 0;
    for _ in 0..6000 {
        cluster.requests.clear();
        cluster.pass(1);
        let begun = cluster.requests.iter().filter(|(_, request)| matches!(request, Request::Read(_))).count();
        assert!(begun <= 3, "three routers began {begun} passes at once");
        passes += begun;
    }
    assert!(passes >= 3 * names().count());
}

#[test]
fn large_definitions_are_abridged_in_lists_and_few_are_cached_and_none_is_lost() {
    let mut cluster = Cluster::with_balancer(2, Some(Duration::from_secs(1)));
    let options = bytes(rawdoc! { "validator": { "a": { "$ne": "x".repeat(4_000_000) } } });
    let names = || (0..10).map(|number| format!("freight.c{number}"));
    for name in names() {
        let options = options.clone();
        cluster
            .run(0, async move |client| client.begin().await?.ddl().create_with_options(&name, options).await)
            .unwrap();
    }
    assert!(cluster.worker(0).router().stats().cached_routes <= 8);
    let list =
        |cluster: &mut Cluster| cluster.run(1, async |client| client.begin().await?.ddl().list_collections(None).await);
    assert!(list(&mut cluster).unwrap().iter().all(|listed| listed.options.len() < 1000));

    cluster.run(1, async |client| client.begin().await?.ddl().fence_changes("freight").await).unwrap();
    cluster.run(1, async |client| client.begin().await?.ddl().move_unsharded("freight", "g1").await).unwrap();
    for name in names() {
        let found = cluster.run(2, async move |client| client.begin().await?.ddl().describe_collection(&name).await);
        assert!(found.unwrap().unwrap().options == options);
    }
    cluster.run(1, async |client| client.begin().await?.ddl().drop_database("freight").await).unwrap();
    assert!(list(&mut cluster).unwrap().is_empty());
}

#[test]
fn a_group_tells_of_many_collections_a_page_at_a_time() {
    const COLLECTIONS: usize = 1100;
    let mut cluster = Cluster::new(1);
    for number in 0..COLLECTIONS {
        cluster
            .run(0, async move |client| {
                client.begin().await?.ddl().create_collection(&format!("freight.c{number}")).await
            })
            .unwrap();
        cluster
            .run(0, async move |client| {
                client.begin().await?.write(&format!("freight.c{number}"), vec![insert(rawdoc! {})], true).await
            })
            .unwrap();
    }
    cluster.requests.clear();
    let shares = cluster.run(1, async |client| client.begin().await?.balancer().shares().await).unwrap();
    assert_eq!(shares.iter().filter(|share| share.documents == 1).count(), COLLECTIONS);
    let is_page =
        |request: &Request| matches!(request, Request::Transfer(it) if matches!(**it, Transfer::ListUsage(_)));
    assert_eq!(cluster.requests.iter().filter(|(group, request)| *group == G0 && is_page(request)).count(), 2);
}

#[test]
fn one_users_changes_take_turns_with_other_users() {
    let tiny = |n: u32| match n * 7919 % 1000 {
        digits if n.is_multiple_of(2) => RawBson::Double(f64::from(1000 + digits) * 1e-303),
        digits => RawBson::Decimal128(format!("{}E-303", 1000 + digits).parse().unwrap()),
    };
    let filter = rawdoc! { "a": { "$in": (0..120).map(tiny).collect::<RawArrayBuf>() } };
    let (spec, meter) = (rawdoc! { "key": { "a": 1 }, "partialFilterExpression": filter }, WorkMeter::start());
    IndexSpec::parse(&spec).unwrap();
    let (work, mut cluster) = (meter.read(), Cluster::new(1));
    let changes = [0, 1, 2, 3].map(|number| {
        let spec = bytes(spec.clone());
        cluster.start(0, async move |client| {
            client.worker.work_for(std::net::IpAddr::from([10, 0, 0, 1]).into(), None);
            client.begin().await?.ddl().create_indexes(&format!("freight.c{number}"), vec![spec]).await
        })
    });
    changes.into_iter().for_each(|change| _ = cluster.finish(change).unwrap());
    assert!(cluster.unbroken_work < 2 * work, "{} of {work}", cluster.unbroken_work);
}

#[test]
fn a_database_has_only_so_many_passes_at_once_and_none_is_left_out() {
    let (mut cluster, spec) = (Cluster::new(1), bytes(rawdoc! { "key": { "at": 1 }, "expireAfterSeconds": 1 }));
    for number in 0..100 {
        let (name, spec) = (format!("freight.c{number}"), spec.clone());
        cluster
            .run(0, async move |client| client.begin().await?.ddl().create_indexes(&name, vec![spec]).await)
            .unwrap();
    }
    (cluster.awake, cluster.requests) = (Some(0), Vec::new());
    let mut passed = std::collections::BTreeSet::new();
    for _ in 0..11_000 {
        cluster.pass(1);
        let reads = cluster.requests.drain(..).filter_map(|(_, request)| match request {
            Request::Read(read) => Some(read.collection.id),
            _ => None,
        });
        assert!(reads.inspect(|&id| _ = passed.insert(id)).count() <= 65);
    }
    assert_eq!(passed.len(), 100);
}

#[test]
fn each_of_a_databases_many_collections_gets_a_pass_of_its_own_in_turn() {
    let (mut cluster, spec) = (Cluster::new(1), bytes(rawdoc! { "key": { "at": 1 }, "expireAfterSeconds": 1 }));
    for number in 0..100 {
        let (name, spec) = (format!("freight.c{number}"), spec.clone());
        cluster
            .run(0, async move |client| client.begin().await?.ddl().create_indexes(&name, vec![spec]).await)
            .unwrap();
    }
    (cluster.awake, cluster.requests) = (Some(0), Vec::new());
    let mut passed_together = std::collections::BTreeSet::new();
    for _ in 0..21_000 {
        cluster.pass(1);
        let reads = Vec::from_iter(cluster.requests.drain(..).filter_map(|(_, request)| match request {
            Request::Read(read) => Some(read.collection.id),
            _ => None,
        }));
        if reads.len() > 32 {
            passed_together.extend(reads);
        }
    }
    assert_eq!(passed_together.len(), 100);
}
