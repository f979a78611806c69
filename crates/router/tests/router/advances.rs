//! Replies that a transaction's snapshot must not move away from.

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::View;
use waybill_document::Code;
use waybill_protocol::{CommitRequest, Document, GroupId, Image, Request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

const TARIFFS: &str = "freight.tariffs";

type Change = fn(&mut Cluster);

const REPLACEMENTS: [Change; 3] = [
    |cluster| drop(alone(cluster, async |it| it.ddl().drop_collection(TARIFFS).await)),
    |cluster| alone(cluster, async |it| it.ddl().rename_collection(TARIFFS, "freight.old", false).await),
    |cluster| {
        alone(cluster, async |it| it.ddl().create_collection("freight.new").await);
        alone(cluster, async |it| it.ddl().rename_collection("freight.new", TARIFFS, true).await)
    },
];

/// Through another router than the transaction's.
fn alone<T: 'static>(cluster: &mut Cluster, work: impl AsyncFnOnce(&mut Operation) -> Result<T> + 'static) -> T {
    cluster.run(1, async |client| work(&mut client.begin().await?).await).unwrap()
}

fn write_alone(cluster: &mut Cluster, namespace: &'static str, writes: Vec<WriteOp>) {
    let outcomes = alone(cluster, async move |it| it.write(namespace, writes, true).await);
    assert!(outcomes.iter().all(|outcome| outcome.result.is_ok()));
}

fn statement<T: 'static>(
    cluster: &mut Cluster,
    session: u32,
    work: impl AsyncFnOnce(&mut Operation) -> Result<T> + 'static,
) -> Result<T> {
    cluster.run(0, async move |client| {
        let mut operation = client.in_transaction(id(session)).begin().await?;
        work(&mut operation).await.inspect(|_| drop(operation.succeed()))
    })
}

fn read(cluster: &mut Cluster, session: u32, namespace: &'static str, find: Find) -> Vec<Document> {
    statement(cluster, session, async move |it| it.find(namespace, find, Batching::default()).await).unwrap().documents
}

fn write(cluster: &mut Cluster, session: u32, namespace: &'static str, write: WriteOp) {
    let outcomes = statement(cluster, session, async move |it| it.write(namespace, vec![write], true).await);
    assert_eq!(outcomes.unwrap()[0].result.as_ref().unwrap().matched, 1);
}

fn set(filter: RawDocumentBuf, fields: RawDocumentBuf) -> WriteOp {
    update(filter, rawdoc! { "$set": fields }, false, false)
}

fn mark(site: i32) -> WriteOp {
    set(rawdoc! { "_id": site, "site": site }, rawdoc! { "marked": true })
}

/// Has the transaction write to a document that has changed since its snapshot.
fn advances(cluster: &mut Cluster, session: u32, site: i32) -> bool {
    write_alone(cluster, STOCK, vec![add(site, 1)]);
    let written = cluster.write_in(0, id(session), vec![mark(site)]);
    written.inspect_err(|error| assert_eq!(error.advice, Advice::RerunTransaction, "{error}")).is_ok()
}

fn with_tariffs() -> Cluster {
    let mut cluster = Cluster::with_stock();
    write_alone(&mut cluster, TARIFFS, vec![insert(rawdoc! { "_id": 1, "cents": 100 })]);
    cluster
}

#[test]
fn a_write_between_a_limited_cursors_batches_loses_no_update() {
    let mut cluster = Cluster::with_stock();
    let orders = (0..20).map(|id| insert(rawdoc! { "_id": id, "open": true, "cents": 100 }));
    write_alone(&mut cluster, TARIFFS, orders.collect());
    let open = Find { limit: Some(10), ..find(rawdoc! { "open": true }) };
    let batching = Batching { size: Some(2), ..Batching::default() };
    let cursor = statement(&mut cluster, 1, async move |it| it.find(TARIFFS, open, batching).await).unwrap().cursor;
    write(&mut cluster, 1, TARIFFS, set(rawdoc! { "_id": 5 }, rawdoc! { "open": false }));
    let rest = statement(&mut cluster, 1, async move |it| it.get_more(TARIFFS, cursor.unwrap(), None).await).unwrap();
    assert_eq!((numbers(&rest.documents, "_id").pop(), rest.cursor), (Some(9), None));

    write_alone(&mut cluster, TARIFFS, vec![set(rawdoc! { "_id": 9 }, rawdoc! { "cents": 1100 })]);
    let stale = vec![set(rawdoc! { "_id": 9 }, rawdoc! { "cents": 105 })];
    let written = statement(&mut cluster, 1, async |it| it.write(TARIFFS, stale, true).await);
    assert_eq!(written.unwrap_err().cause.code, Code::WriteConflict);
}

#[test]
fn a_change_of_shard_key_checks_what_its_own_command_found() {
    let send = |filter| set(filter, rawdoc! { "site": 1 });
    let mut first_due = send(rawdoc! { "site": 0, "due": { "$gt": 0 } });
    if let WriteOp::Update { query, image, .. } = &mut first_due {
        (query.sort, *image) = (Some(bytes(rawdoc! { "due": 1 })), Some(Image::Before));
    }
    let misses = set(rawdoc! { "site": 0, "_id": 11 }, rawdoc! { "late": true });
    for writes in [vec![first_due], vec![misses, send(rawdoc! { "site": 0, "_id": 10 })]] {
        let mut cluster = Cluster::with_stock();
        let pallets = [0, 1].map(|site| insert(rawdoc! { "_id": 10, "site": site, "due": 5 }));
        write_alone(&mut cluster, STOCK, pallets.to_vec());
        read(&mut cluster, 1, STOCK, find(rawdoc! { "_id": 2, "site": 2 }));
        let frees = WriteOp::Delete { query: query(rawdoc! { "_id": 10, "site": 1 }), multi: false, image: false };
        cluster.write_in(1, id(2), vec![frees, insert(rawdoc! { "_id": 11, "site": 0, "due": 1 })]).unwrap();
        cluster.commit(1, id(2), None).unwrap();
        assert_eq!(cluster.write_in(0, id(1), writes).unwrap_err().cause.code, Code::WriteConflict);
    }
}

#[test]
fn a_lock_on_any_one_match_does_not_keep_it_first() {
    let ready = || rawdoc! { "site": 0, "ready": true };
    let mut cluster = Cluster::with_stock();
    write_alone(&mut cluster, STOCK, vec![insert(rawdoc! { "_id": 100, "site": 0, "ready": true })]);
    let next = |cluster: &mut Cluster, session| {
        numbers(&read(cluster, session, STOCK, Find { limit: Some(1), ..find(ready()) }), "_id")[0]
    };
    // By the end, the router locks as it reads.
    for session in 1..=20 {
        let job = next(&mut cluster, session);
        write(&mut cluster, session, STOCK, set(rawdoc! { "_id": job, "site": 0 }, rawdoc! { "by": session as i32 }));
        cluster.commit(0, id(session), None).unwrap();
    }
    assert_eq!(next(&mut cluster, 21), 100);
    write_alone(&mut cluster, STOCK, vec![insert(rawdoc! { "_id": 50, "site": 0, "ready": true })]);
    assert!(!advances(&mut cluster, 21, 1));
}

#[test]
fn nor_does_a_write_to_any_one_match() {
    // The first goes straight to its group, and the second is searched for.
    for ready in [rawdoc! { "site": 0, "ready": true }, rawdoc! { "ready": true }] {
        for is_overtaken in [false, true] {
            let mut cluster = Cluster::with_stock();
            write_alone(&mut cluster, STOCK, vec![insert(rawdoc! { "_id": 100, "site": 0, "ready": true })]);
            write(&mut cluster, 1, STOCK, set(ready.clone(), rawdoc! { "seen": true }));
            if is_overtaken {
                write_alone(&mut cluster, STOCK, vec![insert(rawdoc! { "_id": 50, "site": 0, "ready": true })]);
            }
            write_alone(&mut cluster, TARIFFS, vec![insert(rawdoc! { "_id": 1 })]);
            let newer = vec![insert(rawdoc! { "_id": 1 })];
            let outcomes = statement(&mut cluster, 1, async |it| it.write(TARIFFS, newer, true).await);
            // Only at a later snapshot is it a duplicate.
            assert_eq!(outcomes.is_ok(), !is_overtaken);
        }
    }
}

#[test]
fn a_match_that_changed_nothing_does_not_outlive_its_collection() {
    for (replace, is_replaced) in REPLACEMENTS.map(|it| (it, true)).into_iter().chain([((|_| ()) as Change, false)]) {
        let mut cluster = with_tariffs();
        write(&mut cluster, 1, TARIFFS, set(rawdoc! { "_id": 1 }, rawdoc! { "cents": 100 }));
        replace(&mut cluster);
        assert_eq!(advances(&mut cluster, 1, 0), !is_replaced);
    }
}

#[test]
fn nor_does_a_locked_read_under_a_new_lease() {
    for replace in REPLACEMENTS {
        let mut cluster = with_tariffs();
        for session in 1..=21 {
            read(&mut cluster, session, TARIFFS, find(rawdoc! { "_id": 1 }));
            if session < 21 {
                write(&mut cluster, session, TARIFFS, set(rawdoc! { "_id": 1 }, rawdoc! { "cents": session as i32 }));
                cluster.commit(0, id(session), None).unwrap();
            }
        }
        replace(&mut cluster);
        cluster.pass(300);
        let everywhere = (0..3).map(|site| insert(rawdoc! { "_id": 10 + site, "site": site }));
        cluster.write_in(0, id(21), everywhere.collect()).unwrap();
        assert!(!advances(&mut cluster, 21, 0));
    }
}

/// Session 1 has found no tariff 2, and shares site 0's counter.
fn with_a_pin() -> Cluster {
    let mut cluster = Cluster::with_stock();
    alone(&mut cluster, async |it| it.ddl().create_collection(TARIFFS).await);
    assert!(read(&mut cluster, 1, TARIFFS, find(rawdoc! { "_id": 2 })).is_empty());
    write_alone(&mut cluster, STOCK, vec![add(0, 1)]);
    cluster.write_in(0, id(1), vec![add(0, 1), add(1, 1)]).unwrap();
    cluster
}

fn replacements_of_an_empty_collection() -> impl Iterator<Item = Change> {
    let shard: Change = |cluster| {
        let key = bytes(rawdoc! { "_id": "hashed" });
        alone(cluster, async |it| it.ddl().shard_collection(TARIFFS, key, false).await)
    };
    REPLACEMENTS.into_iter().chain([shard])
}

#[test]
fn a_pin_is_refused_once_its_collection_has_been_replaced() {
    with_a_pin().commit(0, id(1), None).unwrap();
    for replace in replacements_of_an_empty_collection() {
        let mut cluster = with_a_pin();
        replace(&mut cluster);
        assert_eq!(cluster.commit(0, id(1), None).unwrap_err().advice, Advice::RerunTransaction);
    }
}

#[test]
fn a_collection_is_not_replaced_beneath_a_prepared_pin() {
    let mut cluster = with_a_pin();
    cluster.worker(0).router().hold(HoldPoint::AfterVotes, None).unwrap();
    let commit = cluster.start(0, async |client| client.worker.commit_transaction(id(1), None, None).await);
    cluster.pass_until(|cluster| cluster.worker(0).router().parked(HoldPoint::AfterVotes) == 1);
    let dropping = cluster.start(1, async |client| client.begin().await?.ddl().drop_collection(TARIFFS).await);
    cluster.pass(200);
    assert!(!dropping.is_done());
    cluster.worker(0).router().lift(HoldPoint::AfterVotes);
    cluster.finish(commit).unwrap();
    cluster.finish(dropping).unwrap();
}

#[test]
fn a_shared_increments_guard_must_hold_where_the_snapshot_moves_to() {
    for count_between in [0, 7] {
        let mut cluster = Cluster::with_stock();
        let recount = |count: i32| set(rawdoc! { "_id": 0, "site": 0 }, rawdoc! { "count": count });
        write_alone(&mut cluster, STOCK, vec![recount(10)]);
        read(&mut cluster, 1, STOCK, find(rawdoc! { "_id": 2, "site": 2 }));
        cluster.write_in(1, id(2), vec![recount(count_between), add(1, 1)]).unwrap();
        cluster.commit(1, id(2), None).unwrap();
        cluster.pass(5);
        write_alone(&mut cluster, STOCK, vec![recount(10)]);
        let guard = rawdoc! { "_id": 0, "site": 0, "count": { "$gte": 5 } };
        write(&mut cluster, 1, STOCK, update(guard, rawdoc! { "$inc": { "count": -5 } }, false, false));
        assert_eq!(cluster.write_in(0, id(1), vec![mark(1)]).is_ok(), count_between >= 5);
    }
}

#[test]
fn a_reply_of_any_other_kind_fixes_the_snapshot() {
    let others: [Change; 3] = [
        |cluster| drop(statement(cluster, 1, async |it| it.ddl().list_collections(None).await).unwrap()),
        |cluster| statement(cluster, 1, async |_| Ok(())).unwrap(),
        |cluster| {
            let view = View::new("tariffs", Vec::new());
            alone(cluster, async |it| it.ddl().define_view("freight.rates", view, ViewChange::Create).await);
            read(cluster, 1, "freight.rates", find(rawdoc! {}));
        },
    ];
    for other in others {
        let mut cluster = with_tariffs();
        other(&mut cluster);
        assert!(!advances(&mut cluster, 1, 0));
    }
}

#[test]
fn an_increment_that_reads_the_clock_never_turns_a_date_back() {
    let stamp = || {
        let change = rawdoc! { "$inc": { "count": 1 }, "$currentDate": { "changed": true } };
        update(rawdoc! { "_id": 0, "site": 0 }, change, false, false)
    };
    let date = |cluster: &mut Cluster| {
        let found = cluster.run(2, async |client| client.find(find(rawdoc! { "site": 0 })).await).unwrap();
        waybill_document::trusted(&found[0]).get_datetime("changed").unwrap()
    };
    let mut cluster = Cluster::with_stock();
    read(&mut cluster, 1, STOCK, find(rawdoc! { "_id": 2, "site": 2 }));
    write_alone(&mut cluster, STOCK, vec![stamp()]);
    write(&mut cluster, 1, STOCK, stamp());
    cluster.pass(100);
    let plain = cluster.start(1, async move |client| client.write(stamp()).await);
    cluster.pass(100);
    let seen = date(&mut cluster);
    cluster.commit(0, id(1), None).unwrap();
    cluster.finish(plain).unwrap();
    assert!(date(&mut cluster) > seen);
}

#[test]
fn nor_does_an_update_that_its_router_could_have_answered() {
    let site = || rawdoc! { "_id": 0, "site": 0 };
    let date = |cluster: &mut Cluster, session| {
        let found = read(cluster, session, STOCK, find(site()));
        waybill_document::trusted(&found[0]).get_datetime("changed").unwrap()
    };
    for change in [
        rawdoc! { "u": { "$currentDate": { "changed": true } } },
        rawdoc! { "u": [{ "$set": { "changed": "$$NOW" } }] },
    ] {
        let stamp =
            WriteOp::Update { query: query(site()), update: bytes(change), upsert: false, multi: false, image: None };
        let mut cluster = Cluster::with_stock();
        cluster.set_clock_ahead(GroupId(0), std::time::Duration::from_millis(50));
        // By the end, the router locks as it reads.
        for session in 1..=20 {
            write_alone(&mut cluster, STOCK, vec![stamp.clone()]);
            cluster.run(0, async |client| client.find(find(rawdoc! {})).await).unwrap();
            let before = date(&mut cluster, session);
            write(&mut cluster, session, STOCK, stamp.clone());
            assert!(date(&mut cluster, session) >= before);
            cluster.commit(0, id(session), None).unwrap();
        }
    }
}

#[test]
fn a_change_of_shard_key_follows_a_move_that_its_router_had_not_heard_of() {
    let mut cluster = Cluster::with_stock();
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 2 }));
    alone(&mut cluster, async |it| it.ddl().move_range(STOCK, range, "g1").await);
    cluster.pass(10);
    // The group that the document leaves took no part in the move, and accepts the old route.
    write(&mut cluster, 1, STOCK, set(rawdoc! { "_id": 0, "site": 0 }, rawdoc! { "site": 2 }));
    cluster.commit(0, id(1), None).unwrap();
    assert_eq!(numbers(&read(&mut cluster, 2, STOCK, find(rawdoc! { "site": 2 })), "_id"), [0, 2]);
}

#[test]
fn an_id_without_its_shard_key_does_not_name_one_document() {
    for is_overtaken in [false, true] {
        let mut cluster = Cluster::with_stock();
        write(&mut cluster, 1, STOCK, set(rawdoc! { "_id": 2 }, rawdoc! { "seen": true }));
        write_alone(&mut cluster, TARIFFS, vec![insert(rawdoc! { "_id": 1 })]);
        if is_overtaken {
            write_alone(&mut cluster, STOCK, vec![insert(rawdoc! { "_id": 2, "site": 0 })]);
        }
        assert_eq!(advances(&mut cluster, 1, 1), !is_overtaken);
    }
}

#[test]
fn nor_once_its_collection_has_been_sharded() {
    let mut cluster = with_tariffs();
    write(&mut cluster, 1, TARIFFS, set(rawdoc! { "_id": 1 }, rawdoc! { "cents": 100 }));
    alone(&mut cluster, async |it| it.ddl().shard_collection(TARIFFS, bytes(rawdoc! { "cents": 1 }), false).await);
    assert!(!advances(&mut cluster, 1, 0));
}

/// Router 0 has the route, with the index.
fn with_unique(key: RawDocumentBuf, tariff: RawDocumentBuf) -> Cluster {
    let mut cluster = Cluster::with_stock();
    write_alone(&mut cluster, TARIFFS, vec![insert(tariff)]);
    let spec = bytes(rawdoc! { "key": key, "name": "only", "unique": true });
    alone(&mut cluster, async |it| it.ddl().create_indexes(TARIFFS, vec![spec]).await);
    cluster.pass(10);
    read(&mut cluster, 9, TARIFFS, find(rawdoc! {}));
    cluster
}

#[test]
fn nor_does_a_key_whose_unique_index_has_been_dropped() {
    for dropped_at in [None, Some(0), Some(1)] {
        let mut cluster = with_unique(rawdoc! { "port": 1 }, rawdoc! { "_id": 100, "port": "riga" });
        for step in 0..2 {
            if dropped_at == Some(step) {
                alone(&mut cluster, async |it| it.ddl().drop_indexes(TARIFFS, IndexChoice::All).await);
            }
            if step == 0 {
                write(&mut cluster, 1, TARIFFS, set(rawdoc! { "port": "riga" }, rawdoc! { "seen": true }));
            }
        }
        if dropped_at.is_some() {
            write_alone(&mut cluster, TARIFFS, vec![insert(rawdoc! { "_id": 50, "port": "riga" })]);
        }
        assert_eq!(advances(&mut cluster, 1, 0), dropped_at.is_none(), "{dropped_at:?}");
    }
}

#[test]
fn nor_does_a_unique_key_whose_parts_match_different_elements() {
    let crossed = rawdoc! { "_id": 100, "legs": [{ "from": 1, "to": 2 }, { "from": 3, "to": 4 }] };
    let mut cluster = with_unique(rawdoc! { "legs.from": 1, "legs.to": 1 }, crossed);
    write(&mut cluster, 1, TARIFFS, set(rawdoc! { "legs.from": 1, "legs.to": 4 }, rawdoc! { "seen": true }));
    write_alone(
        &mut cluster,
        TARIFFS,
        vec![insert(rawdoc! { "_id": 50, "legs": [{ "from": 1, "to": 0 }, { "from": 0, "to": 4 }] })],
    );
    assert!(!advances(&mut cluster, 1, 0));
}

#[test]
fn no_change_to_a_collection_hides_that_a_reading_has_changed() {
    let changes: [Change; 5] = [
        |cluster| {
            let spec = bytes(rawdoc! { "key": { "count": 1 }, "name": "count" });
            alone(cluster, async |it| it.ddl().create_indexes(STOCK, vec![spec]).await);
        },
        |cluster| {
            let range = RangeChoice::Holding(bytes(rawdoc! { "site": 2 }));
            alone(cluster, async |it| it.ddl().move_range(STOCK, range, "g1").await);
        },
        |cluster| cluster.elect(GroupId(2)),
        |cluster| alone(cluster, async |it| it.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await),
        |_| (),
    ];
    for (change, is_read_first) in changes.into_iter().flat_map(|change| [(change, false), (change, true)]) {
        let mut cluster = Cluster::with_stock();
        let empty = |cluster: &mut Cluster| assert_eq!(read(cluster, 1, STOCK, find(rawdoc! { "count": 0 })).len(), 3);
        read(&mut cluster, 1, STOCK, find(rawdoc! { "_id": 1, "site": 1 }));
        is_read_first.then(|| empty(&mut cluster));
        write_alone(&mut cluster, STOCK, vec![add(2, 1)]);
        change(&mut cluster);
        (!is_read_first).then(|| empty(&mut cluster));
        write_alone(&mut cluster, TARIFFS, vec![insert(rawdoc! { "_id": 1 })]);
        let newer = vec![insert(rawdoc! { "_id": 1 })];
        assert!(statement(&mut cluster, 1, async |it| it.write(TARIFFS, newer, true).await).is_err());
    }
}

#[test]
fn a_snapshot_catches_up_with_a_group_that_its_router_was_not_hearing_from() {
    let site = |site: i32| find(rawdoc! { "_id": site, "site": site });
    for (is_write, has_changed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::with_stock();
        cluster.drop_link(0, GroupId(0));
        cluster.set_clock_ahead(GroupId(0), std::time::Duration::from_secs(5));
        write_alone(&mut cluster, STOCK, vec![add(0, 1)]);
        read(&mut cluster, 1, STOCK, site(1));
        if has_changed {
            write_alone(&mut cluster, STOCK, vec![add(1, 1)]);
        }
        cluster.mend_link(0, GroupId(0));
        let added = || rawdoc! { "site": 0, "count": 1 };
        let matched = statement(&mut cluster, 1, async move |it| match is_write {
            true => {
                Ok(it.write(STOCK, vec![set(added(), rawdoc! { "seen": true })], true).await?.remove(0).result?.matched)
            }
            false => it.count(STOCK, query(added()), 0, None).await,
        });
        assert_eq!(
            matched.map_err(|error| error.advice),
            if has_changed { Err(Advice::RerunTransaction) } else { Ok(1) }
        );
    }
}

/// Until the next `heal`, router 0 hears nothing from the group but answers to pings, which here tell no time.
fn cut_off(cluster: &mut Cluster, group: GroupId) {
    cluster.lose(move |to, _| if to == group { Lose::Request } else { Lose::Nothing });
}

fn count_at(cluster: &mut Cluster, site: i32) -> Vec<i32> {
    numbers(&read(cluster, 1, STOCK, find(rawdoc! { "_id": site, "site": site })), "count")
}

#[test]
fn a_snapshot_covers_a_write_behind_a_cut_that_its_router_has_not_noticed() {
    let mut cluster = Cluster::with_stock();
    cluster.paused = Some(0);
    cluster.set_clock_ahead(G0, std::time::Duration::from_secs(30));
    write_alone(&mut cluster, STOCK, vec![add(0, 1)]);
    cluster.paused = None;
    cut_off(&mut cluster, G0);
    assert_eq!(count_at(&mut cluster, 1), [0]);
    cluster.heal();
    assert_eq!(count_at(&mut cluster, 0), [1]);
}

#[test]
fn a_snapshot_covers_a_commit_whose_time_came_from_a_group_that_it_never_hears() {
    for has_election in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster.write_in(1, id(2), vec![add(0, 1), add(1, 1)]).unwrap();
        // Only its vote carries the fast clock's time.
        cluster.lose(|_, request| {
            if matches!(request, Request::Commit(CommitRequest::Prepare(_))) { Lose::Request } else { Lose::Nothing }
        });
        let commit = cluster.start(1, async |client| client.worker.commit_transaction(id(2), None, None).await);
        cluster.pass(10);
        cluster.paused = Some(0);
        cluster.set_clock_ahead(G0, std::time::Duration::from_secs(30));
        cluster.lose(|_, request| {
            if matches!(request, Request::Commit(CommitRequest::Decide(_))) { Lose::Request } else { Lose::Nothing }
        });
        cluster.finish(commit).unwrap();
        if has_election {
            cluster.elect(G1);
        }
        cluster.paused = None;
        cluster.lose(|to, it| {
            if to == G0 || matches!(it, Request::Commit(CommitRequest::Decide(_))) {
                Lose::Request
            } else {
                Lose::Nothing
            }
        });
        assert_eq!(count_at(&mut cluster, 2), [0]);
        cluster.heal();
        assert_eq!(count_at(&mut cluster, 1), [1]);
    }
}

#[test]
fn a_write_after_the_freshness_probe_moves_no_snapshot() {
    let mut cluster = Cluster::with_stock();
    assert_eq!(count_at(&mut cluster, 1), [0]);
    write_alone(&mut cluster, STOCK, vec![add(0, 1), add(1, 1)]);
    cluster.elect(G0);
    assert_eq!(count_at(&mut cluster, 0), [0]);
}

#[test]
fn a_transaction_gets_past_a_route_that_names_a_group_which_has_been_removed_and_stopped() {
    for writes in [false, true] {
        let mut cluster = Cluster::with_balancer(3, Some(std::time::Duration::from_secs(1))).split_by_site();
        cluster.run(2, async |client| client.write(insert(rawdoc! { "_id": 1, "site": 1, "count": 0 })).await).unwrap();
        let range = RangeChoice::Holding(bytes(rawdoc! { "site": 1 }));
        alone(&mut cluster, async |it| it.ddl().move_range(STOCK, range, "g0").await);
        let mut states = std::iter::repeat_with(|| {
            cluster.pass(200);
            alone(&mut cluster, async |it| it.balancer().remove_group("g1").await).state
        });
        assert!(states.by_ref().take(100).any(|state| state == RemovalState::Completed));
        cluster.lose_primary(G1);
        cluster.pass(20_000);
        let first = cluster.run(2, async move |client| match client.in_transaction(id(1)) {
            client if writes => client.write(add(1, 1)).await.map(drop),
            client => client.find(find(rawdoc! { "site": 1 })).await.map(|found| assert_eq!(found.len(), 1)),
        });
        first.unwrap();
        cluster.commit(2, id(1), None).unwrap();
        assert_eq!(cluster.counts(), [i32::from(writes)]);
    }
}

#[test]
fn a_snapshot_covers_a_write_to_a_range_that_has_moved_to_a_group_with_a_fast_clock() {
    for has_election in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster.paused = Some(0);
        cluster.set_clock_ahead(G2, std::time::Duration::from_secs(30));
        let range = RangeChoice::Holding(bytes(rawdoc! { "site": 0 }));
        alone(&mut cluster, async |it| it.ddl().move_range(STOCK, range, "g2").await);
        cluster.set_clock_ahead(G2, std::time::Duration::from_secs(60));
        write_alone(&mut cluster, STOCK, vec![add(0, 1)]);
        if has_election {
            cluster.elect(G0);
        }
        cluster.paused = None;
        cluster.lose(|to, _| if to == G2 || to == GroupId::CATALOG { Lose::Request } else { Lose::Nothing });
        assert_eq!(count_at(&mut cluster, 1), [0]);
        cluster.heal();
        assert_eq!(count_at(&mut cluster, 0), [1]);
    }
}

#[test]
fn a_commit_outlasts_a_failover_or_a_full_disk_between_a_vote_and_its_foretelling() {
    for is_full in [false, true] {
        let mut cluster = Cluster::with_stock();
        cluster.write_in(1, id(2), vec![add(0, 1), add(1, 1)]).unwrap();
        cluster.lose(|_, request| {
            if matches!(request, Request::Commit(CommitRequest::Prepare(_))) { Lose::Request } else { Lose::Nothing }
        });
        let commit = cluster.start(1, async |client| client.worker.commit_transaction(id(2), None, None).await);
        cluster.pass(10);
        cluster.set_clock_ahead(G0, std::time::Duration::from_secs(30));
        cluster.lose(|_, request| {
            if matches!(request, Request::Commit(CommitRequest::Precommit(_))) { Lose::Request } else { Lose::Nothing }
        });
        cluster.pass_until(|cluster| cluster.statuses().filter(|status| status.prepared == 1).count() == 2);
        if is_full {
            cluster.set_disk_full(G1, true)
        } else {
            cluster.lose_primary(G1)
        }
        write_alone(&mut cluster, STOCK, vec![add(2, 1)]);
        assert!(!commit.is_done());
        cluster.heal();
        if !is_full {
            cluster.elect(G1);
        }
        cluster.finish(commit).unwrap();
        assert_eq!(cluster.counts(), [1; 3]);
    }
}

#[test]
fn a_lock_on_a_document_does_not_keep_its_twin_absent() {
    let mut cluster = Cluster::with_stock();
    alone(&mut cluster, async |it| it.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await);
    let at = |site: i32| rawdoc! { "_id": 2, "site": site };
    // By the end, the router locks as it reads.
    for session in 1..=20 {
        read(&mut cluster, session, STOCK, find(at(2)));
        write(&mut cluster, session, STOCK, set(at(2), rawdoc! { "by": session as i32 }));
        cluster.commit(0, id(session), None).unwrap();
    }
    assert_eq!([2, 3].map(|site| read(&mut cluster, 21, STOCK, find(at(site))).len()), [1, 0]);
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": 3 }));
    alone(&mut cluster, async |it| it.ddl().move_range(STOCK, range, "g1").await);
    write_alone(&mut cluster, STOCK, vec![insert(at(3))]);
    // This renews the lease.
    cluster.write_in(0, id(21), vec![insert(rawdoc! { "_id": 12, "site": 2 })]).unwrap();
    assert!(!advances(&mut cluster, 21, 0), "{:?}", read(&mut cluster, 21, STOCK, find(at(3))));
}

#[test]
fn a_shard_key_that_a_transaction_has_used_and_left_is_not_taken_behind_its_back() {
    let at = |site: i32| rawdoc! { "_id": 2, "site": site };
    let remove = |site| WriteOp::Delete { query: query(at(site)), multi: false, image: false };
    let send = |from, to: i32| set(at(from), rawdoc! { "site": to });
    for writes in [vec![send(2, 3), send(3, 2)], vec![remove(2), insert(at(3)), remove(3)]] {
        let mut cluster = Cluster::with_stock();
        alone(&mut cluster, async |it| it.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await);
        cluster.write_in(0, id(1), writes).unwrap();
        let range = RangeChoice::Holding(bytes(rawdoc! { "site": 3 }));
        alone(&mut cluster, async |it| it.ddl().move_range(STOCK, range, "g1").await);
        write_alone(&mut cluster, STOCK, vec![insert(at(3))]);
        assert!(!advances(&mut cluster, 1, 0), "{:?}", read(&mut cluster, 1, STOCK, find(at(3))));
    }
}

#[test]
fn nor_is_it_taken_whenever_the_donor_elects() {
    let at = |site: i32| rawdoc! { "_id": 2, "site": site };
    let remove = |site| WriteOp::Delete { query: query(at(site)), multi: false, image: false };
    for elects_after in [None, Some(0), Some(1), Some(100), Some(2100), Some(5000)] {
        let mut cluster = Cluster::with_stock();
        alone(&mut cluster, async |it| it.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await);
        cluster.write_in(0, id(1), vec![add(1, 1), remove(2), insert(at(3)), remove(3), insert(at(2))]).unwrap();
        let range = RangeChoice::Holding(bytes(rawdoc! { "site": 3 }));
        let moving = cluster.start(1, async |it| it.begin().await?.ddl().move_range(STOCK, range, "g1").await);
        if let Some(milliseconds) = elects_after {
            cluster.pass(milliseconds);
            cluster.elect(G2);
        }
        cluster.finish(moving).unwrap();
        write_alone(&mut cluster, STOCK, vec![insert(at(3))]);
        assert!(!advances(&mut cluster, 1, 0), "{elects_after:?}");
        assert!(cluster.commit(0, id(1), None).is_err(), "{elects_after:?}");
    }
}
