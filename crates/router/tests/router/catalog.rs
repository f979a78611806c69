use std::cell::Cell;
use std::collections::BTreeSet;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::Code;
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

fn describe(cluster: &mut Cluster) -> Option<CollectionInfo> {
    cluster.run(2, async |client| client.begin().await?.ddl().describe_collection(STOCK).await).unwrap()
}

fn shard(cluster: &mut Cluster, key: RawDocumentBuf) -> Result<(), Code> {
    let result =
        cluster.run(0, async |client| client.begin().await?.ddl().shard_collection(STOCK, bytes(key), false).await);
    result.map_err(|error| error.cause.code)
}

fn unique(key: RawDocumentBuf) -> impl AsyncFnOnce(Client) -> Result<IndexesCreated> {
    let spec = bytes(rawdoc! { "key": key, "name": "unique", "unique": true });
    async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await
}

/// Kills the first router after each number of round trips in turn, until its change has had time to finish.
fn kill_at_every_step<T: 'static>(
    set_up: impl Fn() -> Cluster,
    change: impl AsyncFnOnce(Client) -> T + Clone + 'static,
    check: impl Fn(&mut Cluster),
) {
    for steps in 0.. {
        let mut cluster = set_up();
        let pending = cluster.start(0, change.clone());
        cluster.pass(steps);
        cluster.kill_router(0);
        check(&mut cluster);
        if pending.is_done() {
            return;
        }
    }
}

#[test]
fn a_hashed_key_spreads_a_collection_at_once_and_targets_one_group() {
    for key in [rawdoc! { "site": "hashed" }, rawdoc! { "site": "hashed", "item": 1 }] {
        let mut cluster = Cluster::new(4);
        for _ in 0..2 {
            shard(&mut cluster, key.clone()).unwrap();
        }
        assert_eq!(shard(&mut cluster, rawdoc! { "item": 1 }), Err(Code::AlreadyInitialized));
        assert_eq!(describe(&mut cluster).unwrap().indexes.len(), 2);
        let documents: Vec<_> = (0..100).map(|site| bytes(rawdoc! { "site": site, "item": 1 })).collect();
        let writes = documents.iter().cloned().map(WriteOp::Insert).collect();
        cluster.run(1, async |client| client.write_all(writes, false).await).unwrap();
        let groups =
            cluster.run(2, async move |client| client.begin().await?.ddl().locate(STOCK, &documents).await).unwrap();
        assert_eq!(BTreeSet::from_iter(&groups).len(), 4);
        cluster.requests.clear();
        assert_eq!(cluster.run(2, async |client| client.find(find(rawdoc! { "site": 42.0 })).await).unwrap().len(), 1);
        assert_eq!(Vec::from_iter(cluster.requests.iter().map(|(group, _)| format!("g{group}"))), [groups[42].clone()]);
    }
}

#[test]
fn bounds_split_a_range_as_it_moves() {
    let mut cluster = Cluster::with_sites();
    let mut relocate = |min: i32, max: RawDocumentBuf| {
        let range = RangeChoice::Bounds { min: bytes(rawdoc! { "site": min }), max: Some(bytes(max)) };
        cluster.run(0, async |client| client.begin().await?.ddl().move_range(STOCK, range, "g0").await).is_ok()
    };
    assert!(relocate(10, rawdoc! { "site": 20 }) && relocate(30, rawdoc! { "site": bson::RawBson::MaxKey }));
    assert!(!relocate(5, rawdoc! { "site": 25 }) && !relocate(5, rawdoc! { "site": 4 }));
    let keys = [1, 9, 10, 19, 20, 30].map(|site| bytes(rawdoc! { "site": site }));
    let groups = cluster.run(1, async move |client| client.begin().await?.ddl().locate(STOCK, &keys).await);
    assert_eq!(groups.unwrap(), ["g1", "g2", "g0", "g0", "g2", "g0"]);
}

#[test]
fn a_collection_is_sharded_with_its_documents() {
    let mut cluster = Cluster::new(3);
    cluster.run(1, async |client| client.write(insert(rawdoc! { "site": 1, "count": 1 })).await).unwrap();
    assert_eq!(shard(&mut cluster, rawdoc! { "site": "hashed" }), Ok(()));
    assert_eq!(describe(&mut cluster).unwrap().ranges.len(), 3);
    assert_eq!(cluster.counts(), [1]);
}

#[test]
fn sharding_loses_no_write_of_a_stale_router_wherever_its_own_router_dies() {
    let set_up = || {
        let mut cluster = Cluster::new(3);
        cluster.run(1, async |client| client.begin().await?.ddl().create_collection(STOCK).await).unwrap();
        cluster
    };
    let key = bytes(rawdoc! { "site": "hashed" });
    let change = async |client: Client| client.begin().await?.ddl().shard_collection(STOCK, key, false).await;
    kill_at_every_step(set_up, change, |cluster| {
        for site in 0..10 {
            cluster.run(1, async move |client| client.write(insert(rawdoc! { "site": site })).await).unwrap();
        }
        describe(cluster);
        for site in 0..10 {
            let found = cluster.run(2, async move |client| client.find(find(rawdoc! { "site": site })).await);
            assert_eq!(found.unwrap().len(), 1);
        }
    });
}

#[test]
fn a_drop_happens_in_every_group_or_none_wherever_its_router_dies() {
    let change = async |client: Client| client.begin().await?.ddl().drop_collection(STOCK).await;
    let set_up = || {
        let mut cluster = Cluster::with_stock();
        let lost = Cell::new(false);
        cluster.lose(move |group, _| if group == G1 && !lost.replace(true) { Lose::Request } else { Lose::Nothing });
        cluster
    };
    for steps in [0, 1, 2, 3, 4, 5, 1010] {
        let mut cluster = set_up();
        cluster.start(0, change);
        cluster.pass(steps);
        cluster.kill_router(0);
        let exists = describe(&mut cluster).is_some();
        let found = cluster.run(1, async |client| client.find(find(rawdoc! { "site": 1 })).await).unwrap();
        assert_eq!((found.len(), cluster.counts().len()), if exists { (1, 3) } else { (0, 0) });
    }
}

#[test]
fn a_transaction_on_a_stale_router_creates_a_dropped_collection_again() {
    let mut cluster = Cluster::with_stock();
    cluster.run(1, async |client| client.begin().await?.ddl().drop_database("freight").await).unwrap();
    assert_eq!(cluster.run(1, async |client| client.begin().await?.ddl().list_databases().await), Ok(vec![]));
    cluster.write_in(0, id(1), vec![insert(rawdoc! { "site": 1, "count": 7 })]).unwrap();
    cluster.commit(0, id(1), None).unwrap();
    assert_eq!(cluster.counts(), [7]);
}

#[test]
fn routers_that_create_one_collection_at_once_agree_on_it() {
    let mut cluster = Cluster::new(3);
    let write = |n: usize| cluster.start(n % 3, async |client| client.write(insert(rawdoc! { "count": 1 })).await);
    for pending in (0..30).map(write).collect::<Vec<_>>() {
        cluster.finish(pending).unwrap();
    }
    assert_eq!(cluster.counts(), [1; 30]);
}

#[test]
fn a_unique_index_that_cannot_be_built_is_removed_wherever_its_router_dies() {
    let twin = |site: i32| async move |client: Client| client.write(insert(rawdoc! { "site": site, "count": 0 })).await;
    let set_up = || {
        let mut cluster = Cluster::with_stock();
        cluster.run(0, twin(1)).unwrap();
        cluster
    };
    let mut cluster = set_up();
    assert_eq!(cluster.run(0, unique(rawdoc! { "count": 1 })).unwrap_err().cause.code, Code::DuplicateKey);
    assert_eq!(cluster.run(0, unique(rawdoc! { "site": 1, "count": 1 })).unwrap_err().cause.code, Code::DuplicateKey);

    let change = async |client| unique(rawdoc! { "site": 1, "count": 1 })(client).await;
    kill_at_every_step(set_up, change, |cluster| {
        cluster.counts();
        assert_eq!(describe(cluster).unwrap().indexes.len(), 2);
        cluster.pass(100);
        cluster.run(1, twin(2)).unwrap();
    });
}

#[test]
fn a_group_is_listed_only_if_it_answers_and_keeps_its_members() {
    let mut cluster = Cluster::new(2);
    let mut add = |name: &'static str, address: &'static str| {
        let result =
            cluster.run(1, async move |client| client.begin().await?.ddl().add_group(name, vec![address.into()]).await);
        result.map_err(|error| error.cause.code)
    };
    assert_eq!(add("g1", "g1"), Ok(()));
    assert_eq!(add("g1", "elsewhere"), Err(Code::IllegalOperation));
    assert_eq!(add("g2", "g1"), Err(Code::IllegalOperation));
    assert_eq!(add("g2", "nowhere"), Err(Code::HostUnreachable));
    assert_eq!(add("g02", "g2"), Err(Code::ShardNotFound));
    assert_eq!(cluster.run(0, async |client| client.begin().await?.ddl().list_groups().await).unwrap().len(), 2);
}

/// How many documents a collection has, by a router that may have a stale route to it.
fn size_of(cluster: &mut Cluster, router: usize, namespace: &'static str) -> u64 {
    let count = async move |client: Client| client.begin().await?.count(namespace, query(rawdoc! {}), 0, None).await;
    cluster.run(router, count).unwrap()
}

fn with_stock_and_archive() -> Cluster {
    let mut cluster = Cluster::with_stock();
    let write = async |client: Client| client.begin().await?.write(ARCHIVE, vec![insert(rawdoc! {})], true).await;
    cluster.run(1, write).unwrap();
    assert_eq!(size_of(&mut cluster, 2, ARCHIVE), 1);
    cluster
}

const ARCHIVE: &str = "freight.archive";

#[test]
fn a_rename_replaces_its_target_at_one_moment_wherever_its_router_dies() {
    let change = async |client: Client| client.begin().await?.ddl().rename_collection(STOCK, ARCHIVE, true).await;
    for names in [[STOCK, ARCHIVE], [ARCHIVE, STOCK]] {
        let renamed = Cell::new(false);
        kill_at_every_step(with_stock_and_archive, change, |cluster| {
            let mut has_changed = Vec::new();
            for (router, name) in [(1, names[0]), (2, names[1]), (2, names[0]), (1, names[1])] {
                let (before, after) = if name == STOCK { (3, 0) } else { (1, 3) };
                let size = size_of(cluster, router, name);
                assert!(size == before || size == after, "{name} has {size} documents");
                has_changed.push(size == after);
            }
            assert!(has_changed.is_sorted(), "a rename was seen, and then not: {has_changed:?}");
            let listed =
                cluster.run(1, async |client| client.begin().await?.ddl().list_collections(None).await).unwrap();
            renamed.set(listed.len() == 1);
            let sizes = [STOCK, ARCHIVE].map(|name| size_of(cluster, 2, name));
            assert_eq!(sizes, if renamed.get() { [0, 3] } else { [3, 1] });
        });
        assert!(renamed.get());
    }
}

#[test]
fn renames_that_want_each_others_names_take_turns() {
    for head_start in 0..12 {
        let mut cluster = with_stock_and_archive();
        let rename =
            |from, to| async move |client: Client| client.begin().await?.ddl().rename_collection(from, to, true).await;
        let first = cluster.start(0, rename(STOCK, ARCHIVE));
        cluster.pass(head_start);
        let second = cluster.start(1, rename(ARCHIVE, STOCK));
        assert_eq!((cluster.finish(first), cluster.finish(second)), (Ok(()), Ok(())));
        let sizes = [STOCK, ARCHIVE].map(|name| size_of(&mut cluster, 2, name));
        assert!(sizes == [3, 0] || sizes == [0, 1], "{sizes:?}");
    }
}

#[test]
fn a_rename_aborts_the_transactions_that_wrote_under_the_old_name() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(1, id(1), vec![add(1, 5)]).unwrap();
    cluster.run(0, async |client| client.begin().await?.ddl().rename_collection(STOCK, ARCHIVE, false).await).unwrap();
    assert_eq!(cluster.commit(1, id(1), None).unwrap_err().advice, Advice::RerunTransaction);
    cluster.run(0, async |client| client.begin().await?.ddl().rename_collection(ARCHIVE, STOCK, false).await).unwrap();
    assert_eq!(cluster.counts(), [0, 0, 0]);
}

#[test]
fn expiry_spares_what_a_transaction_renews_and_is_not_hurried_by_a_fast_clock() {
    let mut cluster = Cluster::with_sites();
    let date = |seconds: i64| bson::DateTime::from_millis((1_000_000 + seconds) * 1000);
    let spec = bytes(rawdoc! { "key": { "at": 1 }, "expireAfterSeconds": 10 });
    cluster.run(0, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await).unwrap();
    let document =
        |n: i32| insert(rawdoc! { "_id": n, "site": n % 3, "count": n, "at": date(if n == 1 { 60 } else { 0 }) });
    let documents = (0..500).map(document).collect();
    cluster.run(0, async |client| client.write_all(documents, false).await).unwrap();
    let renew = update(rawdoc! { "_id": 0, "site": 0 }, rawdoc! { "$set": { "at": date(60) } }, false, false);
    cluster.write_in(0, id(1), vec![renew]).unwrap();
    for group in [waybill_protocol::GroupId::CATALOG, G1] {
        cluster.set_clock_ahead(group, std::time::Duration::from_secs(100));
    }

    cluster.pass(7000);
    assert_eq!(cluster.counts().len(), 500);
    cluster.lose_primary(G2);
    cluster.pass(4000);
    cluster.elect(G2);
    cluster.pass(15_000);
    assert_eq!(cluster.counts(), [0, 1]);
    cluster.commit(0, id(1), None).unwrap();
    cluster.pass(10_000);
    assert_eq!(cluster.counts(), [0, 1]);
    cluster.pass(45_000);
    assert!(cluster.counts().is_empty());
}

#[test]
fn expiry_stops_when_its_index_is_dropped() {
    let mut cluster = Cluster::with_sites();
    let document = |n: i32| insert(rawdoc! { "_id": n, "site": 0, "at": bson::DateTime::from_millis(0) });
    cluster.run(0, async move |client| client.write_all((0..3000).map(document).collect(), false).await).unwrap();
    let spec = bytes(rawdoc! { "key": { "at": 1 }, "expireAfterSeconds": 10 });
    cluster.run(0, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await).unwrap();
    let count = |cluster: &mut Cluster| {
        cluster.run(1, async |client| client.begin().await?.count(STOCK, query(rawdoc! {}), 0, None).await).unwrap()
    };
    cluster.requests.clear();
    cluster.pass_until(|cluster| cluster.requests.iter().any(|it| matches!(it.1, waybill_protocol::Request::Write(_))));
    cluster.run(0, async |client| client.begin().await?.ddl().drop_indexes(STOCK, IndexChoice::All).await).unwrap();
    let left = count(&mut cluster);
    assert!(left > 2000);
    cluster.pass(10_000);
    assert_eq!(count(&mut cluster), left);
}

#[test]
fn removing_every_group_at_once_leaves_one_active_even_if_a_router_dies() {
    for (groups, steps) in [2, 3].into_iter().flat_map(|groups| (0..30).map(move |steps| (groups, steps))) {
        let mut cluster = Cluster::new(groups);
        let remove = |router| {
            async move |client: Client| client.begin().await?.balancer().remove_group(&format!("g{router}")).await
        };
        let mut removals: Vec<_> = (0..groups as usize).map(|router| cluster.start(router, remove(router))).collect();
        cluster.pass(steps);
        cluster.kill_router(0);
        let staying = |cluster: &mut Cluster| {
            let listed = cluster.run(2, async |client| client.begin().await?.ddl().list_groups().await).unwrap();
            listed.iter().filter(|group| !group.draining).count()
        };
        assert_ne!(staying(&mut cluster), 0, "{groups} groups, {steps} steps");
        for removal in removals.split_off(1) {
            if let Err(refusal) = cluster.finish(removal) {
                assert_eq!((refusal.cause.code, staying(&mut cluster)), (Code::IllegalOperation, 1));
            }
        }
        assert_ne!(staying(&mut cluster), 0, "{groups} groups, {steps} steps");
    }
}
