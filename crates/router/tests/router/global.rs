//! Races with global indexes that are too narrow for the simulator's seeds to be relied on.

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use waybill_catalog::Route;
use waybill_protocol::{ClusterRequest, DefinitionRequest, GlobalRequest, ReadTime, Request, Yield};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

/// Order N is in group N % 3, and was made on day N. The later ones are lighter.
fn with_orders() -> Cluster {
    let mut cluster = Cluster::with_sites();
    let order = |id| insert(rawdoc! { "_id": id, "site": id % 3, "customer": 1, "day": id, "weight": 9 - id });
    let orders = (0..9).map(order).collect();
    cluster.run(0, async |client| client.write_all(orders, false).await).unwrap();
    create_index(&mut cluster, rawdoc! { "customer": 1, "day": 1 });
    cluster
}

fn create_index(cluster: &mut Cluster, key: RawDocumentBuf) {
    let spec = bytes(rawdoc! { "key": key, "name": "by_customer", "global": true });
    cluster.run(0, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await).unwrap();
    cluster.pass(200);
}

fn first_two_orders() -> Find {
    let mut find = Find { limit: Some(2), ..find(rawdoc! { "customer": 1 }) };
    find.query.sort = Some(bytes(rawdoc! { "day": 1 }));
    find
}

#[test]
fn a_page_is_not_cut_off_in_another_index_that_has_taken_the_name() {
    let mut cluster = with_orders();
    cluster.lose(|_, request| match request {
        Request::Read(read) if read.query.hint.is_some() => Lose::Request,
        _ => Lose::Nothing,
    });
    let page = cluster.start(1, async |client| client.find(first_two_orders()).await);
    cluster.pass(20);
    assert!(!page.is_done());
    let by_name = IndexChoice::Names(vec!["by_customer".into()]);
    cluster.run(0, async |client| client.begin().await?.ddl().drop_indexes(STOCK, by_name).await).unwrap();
    create_index(&mut cluster, rawdoc! { "customer": 1, "weight": 1 });
    cluster.heal();
    assert_eq!(numbers(&cluster.finish(page).unwrap(), "_id"), [0, 1]);
}

/// Each statement may reach another thread, whose links may still lead to an index shard's deposed primary.
#[test]
fn a_transaction_looks_for_its_own_entries_only_where_an_index_shard_proves_that_it_leads() {
    let mut cluster = with_orders();
    let found = cluster.run(0, async |client| {
        let mut operation = client.in_transaction(id(1)).begin().await?;
        operation.write(STOCK, vec![insert(rawdoc! { "_id": 9, "site": 0, "customer": 2 })], true).await?;
        operation.find(STOCK, find(rawdoc! { "customer": 2 }), Batching::default()).await
    });
    assert_eq!(numbers(&found.unwrap().documents, "_id"), [9]);
    let is_fresh = cluster.requests.iter().filter_map(|(_, request)| match request {
        Request::Global(GlobalRequest::Lookup(lookup)) => Some(matches!(lookup.time, ReadTime::Fresh { .. })),
        _ => None,
    });
    assert_eq!(is_fresh.collect::<Vec<_>>(), [true; 3]);
}

#[test]
fn entries_that_were_made_to_collide_in_a_fast_hash_are_both_posted() {
    let mut cluster = with_orders();
    let seed = cluster.requests.iter().find_map(|(_, request)| match request {
        Request::Global(GlobalRequest::Post(post)) => Some(u64::from(post.collection.id.0)),
        _ => None,
    });
    // Where its input is the same as its published secret plus its seed, xxh3 multiplies the next word by zero.
    let word = 0x78E5_C0CC_4EE6_79CB + seed.unwrap();
    for offset in 0..32 {
        let key = move |last: u8| {
            let mut day = vec![1; 160];
            day[offset..][..9].copy_from_slice(&[&word.to_le_bytes()[..], &[last]].concat());
            rawdoc! { "customer": 2, "day": bson::Binary { subtype: bson::spec::BinarySubtype::Generic, bytes: day } }
        };
        let mut order = key(2);
        order.append(bson::raw::cstr!("site"), 0);
        let writes =
            vec![insert(order), update(rawdoc! { "_id": 0, "site": 0 }, rawdoc! { "$set": key(3) }, false, false)];
        cluster.run(0, async |client| client.write_all(writes, true).await).unwrap();
        let found = cluster.run(1, async move |client| client.find(find(key(3))).await).unwrap();
        assert_eq!(numbers(&found, "_id"), [0], "at {offset}");
    }
    assert_eq!(cluster.worker(1).router().stats().reads_narrowed, 32);
}

#[test]
fn removing_an_index_shard_copies_only_its_entries_and_reads_no_document() {
    const ORDERS: i32 = 5000;
    let mut cluster = Cluster::with_balancer(6, Some(std::time::Duration::from_millis(200)));
    let key = bytes(rawdoc! { "_id": "hashed" });
    cluster.run(0, async |client| client.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
    create_index(&mut cluster, rawdoc! { "customer": 1, "day": 1 });
    // One key has more entries than a page of them.
    let order = |id: i32| insert(rawdoc! { "_id": id, "customer": (id - 1500).max(0) / 50, "day": (id - 1500).max(0) });
    cluster.run(0, async move |client| client.write_all((0..ORDERS).map(order).collect(), false).await).unwrap();

    cluster.requests.clear();
    while cluster.run(0, async |client| client.begin().await?.balancer().remove_group("g3").await).unwrap().state
        != RemovalState::Completed
    {
        cluster.pass(200);
    }
    let is_scan =
        |request: &Request| matches!(request, Request::Read(read) if matches!(read.yields, Yield::Projected(_)));
    assert!(!cluster.requests.iter().any(|(_, request)| is_scan(request)));
    let posted = cluster.requests.iter().flat_map(|(_, request)| match request {
        Request::Global(GlobalRequest::Post(post)) => &post.postings[..],
        _ => &[],
    });
    let posted: std::collections::BTreeSet<_> = posted.collect();
    assert!((1..ORDERS as usize / 2).contains(&posted.len()), "{}", posted.len());
    assert_eq!(cluster.run(1, async |client| client.find(find(rawdoc! { "customer": 0 })).await).unwrap().len(), 1550);
    for customer in 1..70 {
        let mut page = first_two_orders();
        page.query.filter = bytes(rawdoc! { "customer": customer });
        let found = cluster.run(1, async |client| client.find(page).await).unwrap();
        assert_eq!(numbers(&found, "day"), [50 * customer, 50 * customer + 1]);
    }
    assert_eq!(cluster.worker(1).router().stats().reads_narrowed, 69);
}

#[test]
fn a_query_takes_as_few_requests_at_300_groups_as_at_60() {
    for groups in [60, 300] {
        let mut cluster = Cluster::new(groups);
        let key = bytes(rawdoc! { "_id": "hashed" });
        cluster.run(0, async |client| client.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
        create_index(&mut cluster, rawdoc! { "customer": 1, "day": 1 });
        let order = |id: i32| insert(rawdoc! { "_id": id, "customer": i32::from(id >= 3), "day": id });
        cluster.run(0, async move |client| client.write_all((0..2000).map(order).collect(), false).await).unwrap();
        cluster.pass(100);

        let page = Find { limit: Some(20), ..first_two_orders() };
        // Three index shards, and then a group for each entry at most. A page reads two more than it needs.
        for (query, rows, requests_max) in [(page, 20, 3 + 22), (find(rawdoc! { "customer": 0 }), 3, 3 + 3)] {
            cluster.requests.clear();
            assert_eq!(cluster.run(0, async |client| client.find(query).await).unwrap().len(), rows);
            let asked = cluster
                .requests
                .iter()
                .filter(|(_, it)| matches!(it, Request::Read(_) | Request::Global(GlobalRequest::Lookup(_))));
            let requests = asked.count();
            println!("{groups} groups, {rows} rows: {requests} requests");
            assert!(requests <= requests_max);
        }
    }
}

#[test]
fn a_page_that_merges_several_values_asks_only_the_groups_of_their_first_entries() {
    for first_field in [1, -1] {
        let mut cluster = Cluster::new(60);
        let key = bytes(rawdoc! { "_id": "hashed" });
        cluster.run(0, async |client| client.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
        create_index(&mut cluster, rawdoc! { "customer": first_field, "day": 1 });
        // Customer 3 has all the earliest orders, and each day has two.
        let customer = |id: i32| if id < 200 { 3 } else { id * id % 7 };
        let order = move |id: i32| insert(rawdoc! { "_id": id, "customer": customer(id), "day": id / 2 });
        cluster.run(0, async move |client| client.write_all((0..2000).map(order).collect(), false).await).unwrap();
        cluster.pass(100);
        for (wanted, direction) in [([0, 1], 1), ([4, 0], -1), ([3, 2], 1), ([3, 2], -1), ([1, 5], -1)] {
            let mut page = Find { limit: Some(10), ..find(rawdoc! { "customer": { "$in": [wanted[0], wanted[1]] } }) };
            page.query.sort = Some(bytes(rawdoc! { "day": direction }));
            let mut days = Vec::from_iter((0..2000).filter(|&id| wanted.contains(&customer(id))).map(|id| id / 2));
            days.sort_by_key(|day| day * direction);
            cluster.requests.clear();
            assert_eq!(numbers(&cluster.run(0, async |client| client.find(page).await).unwrap(), "day"), days[..10]);
            let asked = cluster.requests.iter().filter(|(_, it)| matches!(it, Request::Read(_))).count();
            assert!(asked <= 2 * 11, "{asked} groups for {wanted:?}");
        }
        let mut page = Find { limit: Some(2), ..find(rawdoc! { "customer": { "$in": [3, 4] } }) };
        page.query.sort = Some(bytes(rawdoc! { "customer": -1, "day": 1 }));
        assert_eq!(numbers(&cluster.run(0, async |client| client.find(page).await).unwrap(), "customer"), [4, 4]);
    }
}

/// Each costs a few million steps to test against `create_costly_index`'s filter.
fn insert_costly_orders(cluster: &mut Cluster) {
    let tags: RawArrayBuf = (0..300).collect();
    let order = |id: i32| insert(rawdoc! { "_id": id, "site": 0, "customer": id, "paid": true, "tags": tags.clone() });
    let orders = (0..40).map(order).collect();
    let outcomes = cluster.run(0, async |client| client.write_all(orders, true).await).unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.result.is_ok()));
}

fn create_costly_index(cluster: &mut Cluster) {
    let conditions = (0..300).map(|n| rawdoc! { "tags": { "$lt": -n } }).chain([rawdoc! { "paid": true }]);
    let rule = rawdoc! { "$or": conditions.collect::<RawArrayBuf>() };
    let spec = rawdoc! { "key": { "customer": 1 }, "name": "costly", "global": true, "partialFilterExpression": rule };
    cluster.run(0, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![bytes(spec)]).await).unwrap();
    cluster.pass(200);
}

fn assert_posted_without_freezing(cluster: &Cluster) {
    let posted = cluster.requests.iter().flat_map(|(_, request)| match request {
        Request::Global(GlobalRequest::Post(post)) => &post.postings[..],
        _ => &[],
    });
    assert_eq!(posted.collect::<std::collections::BTreeSet<_>>().len(), 40);
    assert!(cluster.unbroken_work < 3 * Route::FORESIGHT_WORK_MAX, "{}", cluster.unbroken_work);
}

#[test]
fn inserting_documents_with_costly_entries_does_not_freeze_a_router() {
    let mut cluster = Cluster::with_sites();
    create_costly_index(&mut cluster);
    insert_costly_orders(&mut cluster);
    assert_posted_without_freezing(&cluster);
}

#[test]
fn nor_does_filling_a_costly_index() {
    let mut cluster = Cluster::with_sites();
    insert_costly_orders(&mut cluster);
    create_costly_index(&mut cluster);
    assert_posted_without_freezing(&cluster);
}

#[test]
fn a_fill_whose_router_died_goes_on_from_where_it_was() {
    const ORDERS: usize = 1000;
    let mut cluster = Cluster::with_balancer(4, Some(std::time::Duration::from_millis(200)));
    let key = bytes(rawdoc! { "_id": "hashed" });
    cluster.run(0, async |client| client.begin().await?.ddl().shard_collection(STOCK, key, false).await).unwrap();
    // The fill stops among the numbers, and must go on to the strings.
    let id = |n: i32| if n < 800 { bson::RawBson::from(n) } else { n.to_string().into() };
    let orders = (0..ORDERS as i32).map(|n| insert(rawdoc! { "_id": id(n), "customer": n })).collect();
    cluster.run(0, async |client| client.write_all(orders, false).await).unwrap();
    let posted = |cluster: &Cluster| -> Vec<_> {
        let postings = cluster.requests.iter().flat_map(|(_, request)| match request {
            Request::Global(GlobalRequest::Post(post)) => &post.postings[..],
            _ => &[],
        });
        postings.cloned().collect()
    };

    let spec = bytes(rawdoc! { "key": { "customer": 1 }, "name": "by_customer", "global": true });
    cluster.start(1, async |client| client.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await);
    cluster.pass_until(|cluster| posted(cluster).len() >= 600);
    cluster.kill_router(1);
    cluster.pass(5000);
    let postings = posted(&cluster);
    assert!(postings.len() < ORDERS + 250, "{}", postings.len());
    assert_eq!(std::collections::BTreeSet::from_iter(postings).len(), ORDERS);
    let found = cluster.run(2, async |client| client.find(find(rawdoc! { "customer": 999 })).await).unwrap();
    assert_eq!((found.len(), cluster.worker(2).router().stats().reads_narrowed), (1, 1));
}

#[test]
fn an_index_that_began_in_two_groups_gains_its_third_index_shard() {
    let mut cluster = Cluster::with_balancer(3, Some(std::time::Duration::from_millis(200)));
    let site = |site: i32| bytes(rawdoc! { "site": site });
    cluster
        .run(0, async move |client| client.begin().await?.ddl().shard_collection(STOCK, site(1), false).await)
        .unwrap();
    for (at, to) in [(0, "g0"), (1, "g1"), (2, "g2")] {
        if at == 2 {
            create_index(&mut cluster, rawdoc! { "customer": 1 });
        }
        if at > 0 {
            cluster.run(0, async move |client| client.begin().await?.ddl().split(STOCK, site(at)).await).unwrap();
        }
        let range = RangeChoice::Holding(site(at));
        cluster.run(0, async move |client| client.begin().await?.ddl().move_range(STOCK, range, to).await).unwrap();
    }
    cluster.pass(5000);
    cluster.run(0, async |client| client.find(find(rawdoc! {})).await).unwrap();

    [G0, G1].into_iter().for_each(|group| cluster.lose_primary(group));
    let written = cluster.start(0, async |client| client.write(insert(rawdoc! { "site": 2, "customer": 1 })).await);
    cluster.pass(1000);
    assert!(written.is_done());
    cluster.finish(written).unwrap();
}

#[test]
fn an_index_shard_that_was_formed_again_hides_no_document_of_another_group() {
    let mut cluster = Cluster::with_sites();
    let orders = (0..30).map(|id| insert(rawdoc! { "_id": id, "site": 0, "customer": id })).collect();
    cluster.run(0, async |client| client.write_all(orders, false).await).unwrap();
    create_index(&mut cluster, rawdoc! { "customer": 1 });
    let find_each = |cluster: &mut Cluster| {
        for (router, id) in (0..3).flat_map(|router| (0..30).map(move |id| (router, id))) {
            let found = cluster.run(router, async move |client| client.find(find(rawdoc! { "customer": id })).await);
            assert_eq!(numbers(&found.unwrap(), "_id"), [id], "through router {router}");
        }
    };
    find_each(&mut cluster);
    assert!(
        cluster
            .requests
            .iter()
            .any(|(group, request)| *group == G1 && matches!(request, Request::Global(GlobalRequest::Lookup(_))))
    );
    cluster.form_again(G1);
    cluster.run(1, async |client| client.begin().await?.ddl().add_group_again("g1", vec!["g1".into()]).await).unwrap();
    find_each(&mut cluster);
}

/// The collection is being renamed, so its index cannot be taken out of service until the successor is listed.
#[test]
fn nor_does_one_that_is_still_joining() {
    const ORDERS: &str = "freight.orders";
    let marks_ticket = |request: &Request| format!("{request:?}").contains("marked");
    for is_decided in [false, true] {
        let mut cluster = Cluster::with_sites();
        let orders = (0..30).map(|id| insert(rawdoc! { "_id": id, "site": 0, "customer": id })).collect();
        cluster.run(0, async |client| client.write_all(orders, false).await).unwrap();
        create_index(&mut cluster, rawdoc! { "customer": 1 });
        let mut is_told = false;
        cluster.lose(move |to, request| {
            let tells = to == G1 && matches!(request, Request::Definition(DefinitionRequest::Install(_)));
            is_told |= tells;
            if is_told && (marks_ticket(request) || tells && !is_decided) { Lose::Request } else { Lose::Nothing }
        });
        let renaming =
            cluster.start(0, async |it| it.begin().await?.ddl().rename_collection(STOCK, ORDERS, false).await);
        cluster.pass(100);
        assert!(!renaming.is_done());
        cluster.kill_router(0);
        cluster.form_again(G1);
        cluster.lose(|_, it| {
            if matches!(it, Request::Cluster(ClusterRequest::Enrol(_))) { Lose::Request } else { Lose::Nothing }
        });
        cluster.start(1, async |client| client.begin().await?.ddl().add_group_again("g1", vec!["g1".into()]).await);
        cluster.pass(3000);
        if !is_decided {
            // Only the old name shows the rename yet, and whoever uses that finishes it.
            assert!(cluster.counts().is_empty());
        }
        for id in 0..30 {
            let count = async move |it: Client| {
                it.begin().await?.count(ORDERS, query(rawdoc! { "customer": id }), 0, None).await
            };
            assert_eq!(cluster.run(2, count).unwrap(), 1, "customer {id}");
        }
    }
}
