//! Every kind of statement gives the same answer whether or not an earlier write is dated above its transaction's snapshot.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_protocol::{CommitRequest, Image, Query, Request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::precommitted::hold_up;

#[derive(Clone, Debug)]
enum Statement {
    Write(Vec<WriteOp>),
    Find(Query, Option<u64>),
    Count,
    Distinct,
    Join,
}

#[derive(Clone, Copy, Debug)]
struct Setting {
    is_first: bool,
    locks_reads: bool,
    is_indexed: bool,
    /// The earlier write is part of a commit that has its time from another group's clock.
    is_undecided: bool,
}

fn parcel(id: i32, count: i32) -> WriteOp {
    insert(rawdoc! { "_id": id, "site": 0, "count": count })
}

fn set_count(id: i32, count: i32) -> WriteOp {
    update(rawdoc! { "_id": id, "site": 0 }, rawdoc! { "$set": { "count": count } }, false, false)
}

fn in_stock() -> RawDocumentBuf {
    rawdoc! { "site": 0, "count": { "$gte": 1 } }
}

/// Before them, document 0 has a count of 0, and document 5 has one of 2.
fn changes() -> [WriteOp; 5] {
    let delete = WriteOp::Delete { query: query(rawdoc! { "_id": 5, "site": 0 }), multi: false, image: false };
    [parcel(7, 3), set_count(0, 3), set_count(5, 3), set_count(5, -1), delete]
}

fn statements() -> Vec<Statement> {
    let fullest = Query { sort: Some(bytes(rawdoc! { "count": -1 })), ..query(in_stock()) };
    let mark = || rawdoc! { "$set": { "seen": true } };
    let writes = [
        parcel(5, 9),
        parcel(7, 3),
        parcel(8, 2),
        set_count(5, 2),
        update(rawdoc! { "_id": 7, "site": 0 }, mark(), true, false),
        update(rawdoc! { "count": 3 }, mark(), false, false),
        update(in_stock(), mark(), false, true),
        update(rawdoc! { "_id": 5, "site": 0 }, rawdoc! { "$set": { "site": 1 } }, false, false),
        WriteOp::Delete { query: query(rawdoc! { "site": 0, "count": 3 }), multi: false, image: true },
        WriteOp::Update {
            query: fullest.clone(),
            update: bytes(rawdoc! { "u": mark() }),
            upsert: false,
            multi: false,
            image: Some(Image::After),
        },
    ];
    let reads = [
        Statement::Write(vec![parcel(8, 8), set_count(7, 4)]),
        Statement::Find(query(in_stock()), None),
        Statement::Find(query(rawdoc! { "site": 0, "count": 3 }), Some(1)),
        Statement::Find(query(rawdoc! { "_id": 7 }), None),
        Statement::Find(query(rawdoc! { "_id": 5 }), Some(1)),
        Statement::Find(query(rawdoc! { "count": 3 }), None),
        Statement::Find(query(rawdoc! { "count": 2 }), None),
        Statement::Find(fullest, Some(1)),
        Statement::Count,
        Statement::Distinct,
        Statement::Join,
    ];
    writes.into_iter().map(|write| Statement::Write(vec![write])).chain(reads).collect()
}

async fn perform(client: Client, statement: Statement) -> Result<String> {
    let mut operation = client.worker.begin_beside_claim(client.in_transaction(id(1)).context, None).await?;
    let show = |batch: Batch| format!("{:?}", batch.documents);
    let shown = match statement {
        Statement::Write(writes) => operation.write(STOCK, writes, true).await.map(|it| format!("{it:?}")),
        Statement::Find(query, limit) => {
            operation.find(STOCK, Find { query, limit, ..find(rawdoc! {}) }, Batching::default()).await.map(show)
        }
        Statement::Count => operation.count(STOCK, query(in_stock()), 0, None).await.map(|it| it.to_string()),
        Statement::Distinct => operation.distinct(STOCK, "count", query(in_stock())).await.map(|it| format!("{it:?}")),
        Statement::Join => {
            let join = rawdoc! { "$lookup": { "from": "stock", "pipeline": [{ "$match": in_stock() }], "as": "all" } };
            let stages = [rawdoc! { "$match": { "site": 1 } }, join].map(bytes);
            operation.aggregate(STOCK, &stages, None, Batching::default()).await.map(show)
        }
    };
    let shown = operation.await_claim().await.and(shown)?;
    operation.succeed();
    Ok(shown)
}

/// What the statement shows, and the counts that its transaction leaves.
fn outcome(setting: Setting, change: WriteOp, statement: Statement, lead: Duration) -> Result<(String, String)> {
    let lock_reads_after = if setting.locks_reads { 0 } else { 100 };
    let mut cluster = Cluster::configured(9, |config| Config { lock_reads_after, ..config }).split_by_site().stocked();
    if setting.is_indexed {
        let spec = bytes(rawdoc! { "key": { "site": 1, "count": 1 }, "name": "count", "unique": true });
        let global = bytes(rawdoc! { "key": { "count": 1 }, "name": "global", "global": true });
        for spec in [spec, global] {
            cluster.run(0, async |it| it.begin().await?.ddl().create_indexes(STOCK, vec![spec]).await).unwrap();
        }
        cluster.pass(200);
    }
    cluster.run(0, async |it| it.write(parcel(5, 2)).await).unwrap();
    // It leaves a location hint.
    cluster.run(0, async |it| it.find(Find { limit: Some(1), ..find(rawdoc! { "_id": 5 }) }).await).unwrap();
    cluster.pass(10);
    cluster.paused = Some(0);
    if setting.is_undecided {
        cluster.write_in(1, id(2), vec![change, add(2, 0)]).unwrap();
        cluster.set_clock_ahead(G2, lead);
        hold_up(&mut cluster, |_, it| matches!(it, Request::Commit(CommitRequest::Decide(_))));
        cluster.commit(1, id(2), None).unwrap();
    } else {
        cluster.set_clock_ahead(G0, lead);
        cluster.run(1, async |it| it.write(change).await).unwrap();
    }
    cluster.pass(2);
    assert!(lead.is_zero() || cluster.worker(0).cluster_time().after(lead / 2) < cluster.worker(1).cluster_time());
    cluster.paused = None;
    cluster.heal();
    let shown = cluster.run(0, async move |it| {
        if !setting.is_first {
            it.in_transaction(id(1)).write(add(1, -5)).await?;
        }
        perform(it, statement).await
    })?;
    _ = cluster.commit(0, id(1), None);
    Ok((shown, format!("{:?}", cluster.run(2, async |it| it.find(find(rawdoc! {})).await).unwrap())))
}

fn compare(is_first: bool, locks_reads: bool) {
    let cases = changes().into_iter().flat_map(|change| statements().into_iter().map(move |it| (change.clone(), it)));
    let (mut answered, mut rerun) = (0, 0);
    for (change, statement) in cases {
        for (is_indexed, is_undecided) in [(false, true), (true, false)] {
            let setting = Setting { is_first, locks_reads, is_indexed, is_undecided };
            let run = |lead| outcome(setting, change.clone(), statement.clone(), Duration::from_secs(lead));
            match run(3000) {
                Err(error) if error.advice == Advice::RerunTransaction => rerun += 1,
                skewed => {
                    assert_eq!(skewed, run(0), "{setting:?}, {change:?}, {statement:?}");
                    answered += 1;
                }
            }
        }
    }
    assert!(answered > 2 * rerun, "{rerun} were run again, and only {answered} answered");
}

#[test]
fn a_first_statement_answers_as_if_the_clocks_agreed() {
    compare(true, false);
}

#[test]
fn so_does_a_later_one() {
    compare(false, false);
}

#[test]
fn and_a_first_one_if_reads_lock() {
    compare(true, true);
}

#[test]
fn and_a_later_one_if_reads_lock() {
    compare(false, true);
}
