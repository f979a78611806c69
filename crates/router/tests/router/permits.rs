//! A router that is paused after it has checked its permit, with a write to the catalog on its way.

use std::cell::RefCell;
use std::rc::Rc;

use bson::rawdoc;
use waybill_catalog::UserName;
use waybill_protocol::{GroupId, Request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

/// Holds up each of the change's writes in turn, and kills its router. `check` is given the write.
fn hold_each_write(
    set_up: impl Fn() -> Cluster,
    change: impl AsyncFnOnce(&mut Operation, Worker) -> Result<()> + Clone + 'static,
    check: impl Fn(&mut Cluster, Request),
) {
    for place in 0.. {
        let (mut cluster, held, mut writes) = (set_up(), Rc::new(RefCell::new(None)), 0);
        let keep = held.clone();
        cluster.lose(move |group, request| {
            writes += usize::from(group == GroupId::CATALOG && matches!(request, Request::Write(_)));
            if writes > place {
                keep.borrow_mut().get_or_insert_with(|| request.clone());
            }
            if writes > place { Lose::Request } else { Lose::Nothing }
        });
        let change = change.clone();
        let first = cluster.start(0, async |client| attempt(client, 0, change).await);
        cluster.pass_until(|_| first.is_done() || held.borrow().is_some());
        let Some(late) = held.take() else { return assert!(place > 0, "the change wrote nothing") };
        cluster.kill_router(0);
        cluster.heal();
        println!("write {place} is held up");
        check(&mut cluster, late);
    }
}

async fn attempt(
    client: Client,
    number: u64,
    change: impl AsyncFnOnce(&mut Operation, Worker) -> Result<()>,
) -> Result<()> {
    let mut operation = client.begin().await?;
    operation.ddl().require_permit(Permit { database: "shop".into(), number });
    change(&mut operation, client.worker).await
}

/// The client revokes its permit and repeats the change; someone undoes it; and then the write that was held up arrives.
fn stays_undone(
    set_up: impl Fn() -> Cluster,
    change: impl AsyncFnOnce(&mut Operation, Worker) -> Result<()> + Clone + 'static,
    undo: impl AsyncFnOnce(&mut Operation) -> Result<()> + Clone + 'static,
    is_undone: impl AsyncFnOnce(&mut Operation) -> Result<bool> + Clone + 'static,
) {
    hold_each_write(set_up, change.clone(), |cluster, late| {
        let (change, undo, is_undone) = (change.clone(), undo.clone(), is_undone.clone());
        cluster.run(1, async |client| client.begin().await?.ddl().revoke_permit("shop").await).unwrap();
        cluster.run(1, async |client| attempt(client, 1, change).await).unwrap();
        cluster.run(1, async |client| undo(&mut client.begin().await?).await).unwrap();
        cluster.deliver_again(GroupId::CATALOG, late);
        let stayed = cluster.run(2, async |client| is_undone(&mut client.begin().await?).await).unwrap();
        assert!(stayed, "it took effect late");
    });
}

async fn create(operation: &mut Operation) -> Result<()> {
    operation.ddl().create_collection(STOCK).await.map(drop)
}

async fn remove(operation: &mut Operation) -> Result<()> {
    operation.ddl().drop_collection(STOCK).await.map(drop)
}

async fn exists(operation: &mut Operation) -> Result<bool> {
    Ok(operation.ddl().describe_collection(STOCK).await?.is_some())
}

#[test]
fn a_late_create_makes_no_collection() {
    stays_undone(|| Cluster::new(1), async |it, _| create(it).await, remove, async |it| Ok(!exists(it).await?));
}

#[test]
fn a_late_drop_spares_the_next_collection() {
    stays_undone(Cluster::with_stock, async |it, _| remove(it).await, create, exists);
}

#[test]
fn a_late_create_user_brings_no_user_back() {
    let ada = || UserName::new("ada", "shop");
    stays_undone(
        || Cluster::new(1),
        async move |it, worker| {
            it.access()
                .create_user(worker.new_user(ada(), worker.new_verifier("secret")?), waybill_router::UserRoom::Limited)
                .await
        },
        async move |it| it.access().drop_users(&[ada()]).await.map(drop),
        async move |it| {
            Ok(it.access().list_users(None).await?.is_empty() && it.access().drop_users(&[ada()]).await? == 0)
        },
    );
}

#[test]
fn a_late_insert_adds_nothing_to_the_next_collection() {
    for (router, steps) in [0, 1].into_iter().flat_map(|router| (0..8).map(move |steps| (router, steps))) {
        let mut cluster = Cluster::new(1);
        // Only the first router has the route.
        cluster.run(0, async |client| create(&mut client.begin().await?).await).unwrap();
        let late = cluster.start(router, async |client| {
            let mut operation = client.retryable(id(1)).begin().await?;
            operation.ddl().require_permit(Permit { database: "shop".into(), number: 0 });
            operation.write(STOCK, vec![insert(rawdoc! { "_id": 1 })], true).await
        });
        cluster.pass(steps);
        cluster.paused = Some(router);
        let begin_again = async |client: Client| {
            let mut operation = client.begin().await?;
            operation.ddl().revoke_permit("shop").await?;
            remove(&mut operation).await?;
            create(&mut operation).await
        };
        cluster.run(2, begin_again).unwrap();
        cluster.paused = None;
        cluster.finish(late).ok();
        assert!(cluster.run(2, async |client| client.find(find(rawdoc! {})).await).unwrap().is_empty(), "{steps}");
    }
}

#[test]
fn a_write_that_nobody_repeats_does_nothing_after_a_fence() {
    let check = |cluster: &mut Cluster, late| {
        cluster.run(1, async |client| client.begin().await?.ddl().fence_changes("freight").await).unwrap();
        let look = |cluster: &mut Cluster| cluster.run(2, async |client| exists(&mut client.begin().await?).await);
        let before = look(cluster).unwrap();
        cluster.deliver_again(GroupId::CATALOG, late);
        assert_eq!(look(cluster), Ok(before));
    };
    hold_each_write(|| Cluster::new(1), async |it, _| create(it).await, check);
    hold_each_write(Cluster::with_stock, async |it, _| remove(it).await, check);
}

#[test]
fn a_restores_fence_stops_the_late_closing_of_a_name_in_any_database() {
    let close = async |it: &mut Operation, _| {
        let closing = waybill_catalog::Modification {
            read_only: None,
            options: bytes(rawdoc! { "restoring": "replacing" }),
            index: None,
        };
        it.ddl().modify_collection(STOCK, closing).await.map(drop)
    };
    hold_each_write(Cluster::with_stock, close, |cluster, late| {
        let is_closed = |cluster: &mut Cluster| {
            let found = cluster.run(1, async |it| it.begin().await?.ddl().describe_collection(STOCK).await);
            waybill_document::trusted(&found.unwrap().unwrap().options).get_str("restoring").is_ok()
        };
        cluster
            .run(1, async |it| it.begin().await?.ddl().fence_changes(waybill_catalog::STAGING_DATABASE).await)
            .unwrap();
        let was_closed = is_closed(cluster);
        cluster.deliver_again(GroupId::CATALOG, late);
        assert_eq!(is_closed(cluster), was_closed);
    });
}
