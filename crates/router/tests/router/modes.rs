//! A cluster that is stopped for its standby acknowledges only what that will get, and a cluster never forgets that it has lost data.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{ClusterMode, GroupId, ModeKind, Request};
use waybill_router::*;
use waybill_storage::Table;

use crate::changes::{on, pause_at_every_step, put};
use crate::client::*;
use crate::cluster::{Cluster, Lose};
use crate::vouching::forgetting;

const REPORT: &str = "freight.report";

fn change_mode(cluster: &mut Cluster, kind: ModeKind) {
    on(cluster, 1, async move |it| it.admin().change_cluster_mode(0, ClusterMode { serial: 1, kind }).await).unwrap();
}

fn count(cluster: &mut Cluster, namespace: &'static str) -> u64 {
    on(cluster, 2, async move |it| it.count(namespace, query(rawdoc! {}), 0, None).await).unwrap()
}

#[test]
fn an_out_that_another_router_finishes_after_the_stop_is_not_acknowledged() {
    let set_up = || Cluster::new(1).stocked();
    let out = async |it: &mut Operation| {
        it.aggregate(STOCK, &[bytes(rawdoc! { "$out": "report" })], None, Batching::default()).await.map(drop)
    };
    let is_finished_late = |cluster: &mut Cluster| {
        change_mode(cluster, ModeKind::Stopped);
        let has_changed = Rc::new(Cell::new(false));
        let noted = has_changed.clone();
        cluster.lose(move |group, request| {
            noted.update(|noted| noted || group == GroupId::CATALOG && matches!(request, Request::Write(_)));
            Lose::Nothing
        });
        on(cluster, 2, async |it| it.ddl().list_collections(None).await).unwrap();
        count(cluster, REPORT) > 0 && has_changed.get()
    };
    let late = Cell::new(0);
    pause_at_every_step(set_up, out, is_finished_late, |_, outcome, is_late| {
        assert!(!is_late || outcome.is_err());
        late.update(|late| late + u32::from(is_late));
    });
    assert!(late.get() > 0);
}

#[test]
fn a_batch_that_the_stop_cuts_in_two_says_which_writes_were_made() {
    for ordered in [true, false] {
        let write = async move |it: &mut Operation| {
            it.write(STOCK, Vec::from_iter((0..1200).map(|turn| add(turn / 400, 1))), ordered).await
        };
        let (stop, cut) = (|cluster: &mut Cluster| change_mode(cluster, ModeKind::Stopped), Cell::new(false));
        pause_at_every_step(Cluster::with_stock, write, stop, |cluster, outcome, ()| {
            let outcomes = outcome.inspect_err(|code| assert_eq!(*code, Code::UserWritesBlocked)).unwrap_or_default();
            let made = outcomes.iter().filter(|it| it.result.is_ok()).count();
            assert_eq!(cluster.counts().iter().sum::<i32>() as usize, made);
            cut.update(|cut| cut || (1..1200).contains(&made));
        });
        assert!(cut.get());
    }
}

#[test]
fn a_stop_is_answered_only_when_an_earlier_insert_has_all_its_room() {
    let mut cluster = Cluster::new(1);
    let options = bytes(rawdoc! { "capped": true, "size": 16_384 });
    on(&mut cluster, 1, async |it| it.ddl().create_with_options(STOCK, options).await).unwrap();
    let small = Vec::from_iter((0..300).map(|id| insert(rawdoc! { "_id": id })));
    on(&mut cluster, 1, async |it| it.write(STOCK, small, true).await).unwrap();
    cluster.elect_with_turns_of(G0, 8);
    let large = insert(rawdoc! { "text": "x".repeat(16_300) });
    let insertion = cluster.start(0, async |client| client.write(large).await);
    cluster.requests.clear();
    cluster.pass_until(|it| it.requests.iter().any(|(_, request)| matches!(request, Request::Write(_))));
    cluster.pass(2);
    assert!(!insertion.is_done());
    change_mode(&mut cluster, ModeKind::Stopped);
    let changes = |cluster: &Cluster| cluster.rows(G0, Table::Documents, &[]);
    let at_the_stop = changes(&cluster);
    cluster.finish(insertion).unwrap();
    assert_eq!(changes(&cluster), at_the_stop);
    assert!(count(&mut cluster, STOCK) < 10);
}

#[test]
fn a_command_of_the_clusters_own_makes_no_collection_in_a_read_only_one() {
    for kind in [ModeKind::Standby, ModeKind::Stopped] {
        let mut cluster = Cluster::new(1);
        change_mode(&mut cluster, kind);
        on(&mut cluster, 0, async |it| it.ddl().add_group_to_key_zone("g0", "eu").await).unwrap();
        let [min, max] = [1, 2].map(|site| bytes(rawdoc! { "site": site }));
        let zoned = on(&mut cluster, 0, async |it| it.ddl().set_zone_range(STOCK, min, max, Some("eu")).await);
        assert_eq!(zoned, Err(Code::UserWritesBlocked));
        assert!(on(&mut cluster, 2, async |it| it.ddl().list_collections(None).await).unwrap().is_empty());
    }
}

#[test]
fn the_count_of_damage_never_comes_back_to_an_earlier_value() {
    let mut cluster = Cluster::with_balancer(2, Some(Duration::from_millis(100)));
    put(&mut cluster, 0, STOCK, rawdoc! {}).unwrap();
    on(&mut cluster, 0, async |it| it.ddl().move_range(STOCK, RangeChoice::Everything, "g1").await).unwrap();
    let damage = |cluster: &mut Cluster| on(cluster, 2, async |it| it.admin().count_damage().await).unwrap();
    assert_eq!(damage(&mut cluster), 0);
    forgetting(&mut cluster, G1, |cluster| put(cluster, 0, STOCK, rawdoc! {}).unwrap());
    let vouched = damage(&mut cluster);
    assert_ne!(vouched, 0);
    cluster.remove_wholly("g1");
    cluster.restart_router(2);
    assert_eq!(damage(&mut cluster), vouched);
}
