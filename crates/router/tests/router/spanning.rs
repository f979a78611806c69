//! Unique indexes that span groups: what they cost, and the races that are too narrow for the simulator's seeds to be relied on.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{Clearance, GlobalRequest, GroupId, Request, Write, WriteScope};
use waybill_router::*;

use crate::changes::{die_at_every_step, on, put};
use crate::client::*;
use crate::cluster::{Cluster, Lose};
use crate::vouching::forgetting;

async fn create_index(operation: &mut Operation) -> Result<IndexesCreated> {
    operation
        .ddl()
        .create_indexes(STOCK, vec![bytes(rawdoc! { "key": { "seal": 1 }, "name": "seal", "unique": true })])
        .await
}

fn with_index() -> Cluster {
    let mut cluster = Cluster::with_sites();
    on(&mut cluster, 0, create_index).unwrap();
    cluster.pass(200);
    cluster
}

fn sealed(site: i32, seal: i32) -> bson::RawDocumentBuf {
    rawdoc! { "_id": 1000 * site + seal, "site": site, "seal": seal }
}

fn hold_writes_to(cluster: &mut Cluster, held: u32) {
    cluster.lose(move |group, request| match request {
        Request::Write(_) if group == GroupId(held) => Lose::Request,
        _ => Lose::Nothing,
    });
}

fn move_site(cluster: &mut Cluster, site: i32, to: &'static str) {
    let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
    on(cluster, 2, async move |it| it.ddl().move_range(STOCK, range, to).await).unwrap();
}

fn count(cluster: &mut Cluster, seal: i32) -> usize {
    cluster.run(2, async move |client| client.find(find(rawdoc! { "seal": seal })).await).unwrap().len()
}

#[test]
fn only_a_new_value_needs_a_second_group() {
    let mut cluster = with_index();
    for seal in 0..12 {
        put(&mut cluster, 0, STOCK, sealed(1, 100 + seal)).unwrap();
    }
    let mut requests_of = |write: WriteOp| {
        cluster.requests.clear();
        assert_eq!(cluster.run(0, async |client| client.write(write).await).unwrap().matched, 1);
        cluster.requests.iter().filter(|(group, _)| *group != GroupId::CATALOG).count()
    };
    let change = |fields| update(rawdoc! { "_id": 1, "site": 0 }, rawdoc! { "$set": fields }, false, false);
    assert_eq!(requests_of(insert(sealed(0, 1))), 2);
    assert_eq!(requests_of(change(rawdoc! { "seal": 1, "count": 1 })), 1);
    assert_eq!(requests_of(change(rawdoc! { "seal": 2 })), 3);
    let by_site = query(rawdoc! { "site": 0 });
    assert_eq!(requests_of(WriteOp::Delete { query: by_site, multi: false, image: false }), 1);
    for seal in 100..113 {
        cluster.requests.clear();
        assert_eq!(count(&mut cluster, seal), usize::from(seal < 112));
        let asked = cluster.requests.iter().filter(|(_, it)| matches!(it, Request::Read(_) | Request::Global(_)));
        assert!(BTreeSet::from_iter(asked.map(|(group, _)| *group).filter(|it| *it != GroupId::CATALOG)).len() <= 2);
    }
}

#[test]
fn a_write_that_was_cleared_and_then_overtaken_is_refused_wherever_its_fence_has_gone() {
    let mishaps: [fn(&mut Cluster); 3] = [|_| {}, |it| it.elect(GroupId(0)), |it| move_site(it, 0, "g2")];
    for mishap in mishaps {
        let mut cluster = with_index();
        hold_writes_to(&mut cluster, 0);
        let slow = cluster.start(0, async |client| client.write(insert(sealed(0, 7))).await);
        cluster.pass(20);
        put(&mut cluster, 1, STOCK, sealed(1, 7)).unwrap();
        mishap(&mut cluster);
        cluster.heal();
        assert_eq!(cluster.finish(slow).unwrap_err().cause.code, Code::DuplicateKey);
    }
}

#[test]
fn a_transaction_does_not_pass_over_a_rival_whose_range_has_left_its_group() {
    for seal in 0..6 {
        let mut cluster = with_index();
        move_site(&mut cluster, 1, "g0");
        cluster.pass(200);
        put(&mut cluster, 0, STOCK, sealed(0, 999)).unwrap();
        // Its statement has run, and it has posted nothing.
        cluster.lose(|_, request| match request {
            Request::Global(GlobalRequest::PostGains(_)) => Lose::Request,
            _ => Lose::Nothing,
        });
        let slow = cluster.start(0, async move |client| {
            client.in_transaction(id(1)).write(insert(sealed(0, seal))).await?;
            client.worker.commit_transaction(id(1), None, None).await
        });
        cluster.pass(20);
        cluster.paused = Some(0);
        cluster.heal();
        move_site(&mut cluster, 1, "g1");
        let rival = cluster.start(1, async move |client| client.write(insert(sealed(1, seal))).await);
        cluster.pass(20);
        cluster.paused = None;
        let outcomes = [cluster.finish(slow).is_ok(), cluster.finish(rival).is_ok()];
        assert_eq!((outcomes.iter().filter(|it| **it).count(), count(&mut cluster, seal)), (1, 1));
    }
}

/// The last documents that g0 indexes have the seals 998 and 999.
fn with_a_long_build_ahead() -> Cluster {
    let mut cluster = Cluster::with_sites();
    let writes = (0..1000).map(|seal| insert(sealed(0, seal))).collect();
    cluster.run(1, async |client| client.write_all(writes, false).await).unwrap();
    cluster.elect_with_turns_of(GroupId(0), 20);
    cluster
}

#[test]
fn a_write_that_was_cleared_by_half_an_index_does_not_follow_its_build() {
    let mut were_both_cleared = false;
    for steps in 0..20 {
        let mut cluster = with_a_long_build_ahead();
        let build = cluster.start(0, async |client| create_index(&mut client.begin().await?).await);
        cluster.pass(steps);
        let was_cleared = Rc::new(Cell::new(false));
        let noted = was_cleared.clone();
        cluster.lose(move |_, request| match request {
            Request::Write(Write { scope: WriteScope::Cleared { clearances, .. }, .. }) => {
                noted.set(noted.get() || matches!(clearances[..], [(_, Clearance::Free(_))]));
                Lose::Request
            }
            _ => Lose::Nothing,
        });
        let late = cluster.start(1, async |client| client.write(insert(sealed(1, 999))).await);
        let in_transaction = cluster.write_in(2, id(1), vec![insert(sealed(2, 998))]);
        let built = cluster.finish(build);
        were_both_cleared |= in_transaction.is_ok() && was_cleared.get();
        cluster.heal();
        assert!(cluster.commit(2, id(1), in_transaction.ok()).is_err());
        // One that came before its group had the index is found by the build.
        let codes = [built.err(), cluster.finish(late).err()].map(|it| it.map(|error| error.cause.code));
        assert!(matches!(codes, [None, Some(Code::DuplicateKey)] | [Some(Code::DuplicateKey), None]), "{codes:?}");
    }
    assert!(were_both_cleared, "no check came early enough to miss the documents");
}

#[test]
fn every_command_that_waits_for_a_build_is_told_of_its_duplicate() {
    for slow in [GroupId(0), GroupId(2)] {
        let mut cluster = Cluster::with_sites();
        [sealed(0, 7), sealed(2, 7)].into_iter().for_each(|it| put(&mut cluster, 2, STOCK, it).unwrap());
        cluster.lose(move |group, request| match request {
            Request::Global(GlobalRequest::ListKeys(_)) if group == slow => Lose::Request,
            _ => Lose::Nothing,
        });
        let start = |cluster: &mut Cluster, router| {
            cluster.start(router, async |client| create_index(&mut client.begin().await?).await)
        };
        let first = start(&mut cluster, 0);
        cluster.pass(100);
        cluster.heal();
        let second = start(&mut cluster, 1);
        let [second, first] = [second, first].map(|build| cluster.finish(build).err().unwrap().cause);
        assert_eq!((second.code, &first), (Code::DuplicateKey, &second));
    }
}

#[test]
fn a_build_ends_as_its_documents_say_wherever_its_router_dies() {
    for second_seal in [7, 8] {
        let set_up = || {
            let mut cluster = Cluster::with_sites();
            [sealed(0, 7), sealed(2, second_seal)].into_iter().for_each(|it| put(&mut cluster, 2, STOCK, it).unwrap());
            cluster
        };
        die_at_every_step(set_up, create_index, |cluster| {
            let built = on(cluster, 2, create_index).map(drop);
            // It may have met the dead router's build just as that was failing.
            assert!(matches!(
                (second_seal, &built),
                (7, Err(Code::DuplicateKey | Code::IndexBuildAborted)) | (8, Ok(()))
            ));
            assert_eq!(
                put(cluster, 2, STOCK, sealed(1, 7)),
                if built.is_ok() { Err(Code::DuplicateKey) } else { Ok(()) }
            );
        });
    }
}

#[test]
fn an_index_shard_that_is_vouched_for_on_an_old_disk_frees_no_value() {
    let mut cluster = with_index();
    let old = cluster.store_of(GroupId(1));
    (0..12).for_each(|seal| put(&mut cluster, 0, STOCK, sealed(0, seal)).unwrap());
    cluster.vouch_for(GroupId(1), old);
    for seal in 0..12 {
        assert_eq!(
            (put(&mut cluster, 0, STOCK, sealed(2, seal)), count(&mut cluster, seal)),
            (Err(Code::DuplicateKey), 1)
        );
    }
}

#[test]
fn every_value_stays_held_once_its_index_shard_has_been_removed() {
    let mut cluster = Cluster::with_balancer(3, Some(Duration::from_millis(50))).split_by_site();
    on(&mut cluster, 0, create_index).unwrap();
    let refusals = |cluster: &mut Cluster, site| {
        let writes = (0..1500).map(|seal| insert(rawdoc! { "site": site, "seal": seal })).collect();
        let outcomes = cluster.run(0, async |client| client.write_all(writes, false).await).unwrap();
        outcomes.iter().filter(|it| it.result.as_ref().is_err_and(|cause| cause.code == Code::DuplicateKey)).count()
    };
    assert_eq!(refusals(&mut cluster, 0), 0);
    while on(&mut cluster, 1, async |it| it.balancer().remove_group("g1").await).unwrap().state
        != RemovalState::Completed
    {
        cluster.pass(50);
    }
    let owners =
        on(&mut cluster, 1, async |it| it.ddl().locate(STOCK, &[0, 2].map(|it| bytes(rawdoc! { "site": it }))).await);
    assert_eq!(owners.unwrap(), ["g0", "g2"]);
    assert_eq!(refusals(&mut cluster, 2), 1500);
}

#[test]
fn a_duplicate_that_a_vouched_disk_brings_back_is_reported_and_misleads_no_query() {
    let mut cluster = with_index();
    put(&mut cluster, 0, STOCK, sealed(0, 7)).unwrap();
    let remove = |cluster: &mut Cluster| {
        let write = WriteOp::Delete { query: query(rawdoc! { "site": 0, "seal": 7 }), multi: false, image: false };
        assert_eq!(cluster.run(0, async |client| client.write(write).await).unwrap().matched, 1);
    };
    let errors = |cluster: &mut Cluster| {
        on(cluster, 1, async |it| it.admin().validate(STOCK, false).await).unwrap().unwrap().errors
    };
    forgetting(&mut cluster, GroupId(0), |cluster| {
        remove(cluster);
        put(cluster, 0, STOCK, sealed(1, 7)).unwrap();
        assert_eq!(errors(cluster), [""; 0]);
    });
    // The index is used while its entries are made again, then with the new ones, and then with both documents in one group.
    let steps: [fn(&mut Cluster); 3] = [|_| {}, |it| it.pass(5000), |it| move_site(it, 0, "g1")];
    for step in steps {
        step(&mut cluster);
        assert_eq!(count(&mut cluster, 7), 2);
        assert_eq!(put(&mut cluster, 0, STOCK, sealed(2, 7)), Err(Code::DuplicateKey));
        assert_eq!(errors(&mut cluster), ["the unique index seal has duplicates"]);
    }
    assert!((0..3).any(|router| cluster.worker(router).router().stats().broken_unique_indexes > 0));
    remove(&mut cluster);
    assert_eq!((count(&mut cluster, 7), errors(&mut cluster)), (1, vec![]));
    assert_eq!(put(&mut cluster, 0, STOCK, sealed(2, 7)), Err(Code::DuplicateKey));
}
