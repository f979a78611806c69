//! Prepares that format 29 left in doubt, one of whose groups is lost before they have been settled.
//!
//! A node refuses to start on one, so these reach a group only from a member of the last release.

use std::collections::BTreeSet;

use bson::rawdoc;
use waybill_catalog::SystemCollection;
use waybill_protocol::*;
use waybill_storage::{Batch, Mutation, Table};

use crate::client::*;
use crate::cluster::Cluster;
use crate::losses::{accept_loss_of, move_site};
use crate::precommitted::{hold_up, put_in_format_29, with_prepares_of_format_29};

/// G0 has prepared it. G2 has let it go with an election, so it would refuse, but no poll arrives.
fn drop_in_g2(cluster: &mut Cluster) {
    cluster.write_in(0, id(1), vec![add(0, 1), add(2, 1)]).unwrap();
    hold_up(cluster, |to, it| match it {
        Request::Commit(CommitRequest::Prepare(_)) => to == G2,
        _ => matches!(it, Request::Commit(CommitRequest::Poll(_))),
    });
    cluster.start(0, async |it| it.worker.commit_transaction(id(1), None, None).await);
    cluster.pass(50);
    cluster.restart_router(0);
    put_in_format_29(cluster, G0, false, false);
    cluster.elect(G2);
}

/// A group that is `absent` has been formed again too, so it is not told, and then comes back on its own disks.
fn lose_g2(cluster: &mut Cluster, absent: Option<GroupId>) {
    let come_back = absent.map(|group| cluster.form_again_by_mistake(group));
    cluster.form_again(G2);
    accept_loss_of(cluster, G2);
    come_back.into_iter().for_each(|come_back| come_back(cluster));
    cluster.heal();
}

/// Format 29 did not list them.
fn forget_predecessors_of_g2(cluster: &mut Cluster) {
    let change = Change::Update {
        target: Target { query: query(rawdoc! { "_id": 2 }), only: None },
        update: bytes(rawdoc! { "u": { "$unset": { "predecessors": 1 } } }),
        upsert: None,
        image: None,
    };
    cluster.change_catalog(SystemCollection::Groups, change);
}

#[test]
fn one_that_may_have_been_acknowledged_commits_in_a_group_that_missed_the_loss() {
    let mut cluster = with_prepares_of_format_29(&[G0, G1, G2], false, &[]);
    lose_g2(&mut cluster, Some(G1));
    assert_eq!(cluster.counts(), [1, 1]);
    cluster.pass_until(Cluster::is_quiet);
}

#[test]
fn one_that_a_successor_from_before_the_upgrade_has_refused_aborts() {
    let mut cluster = Cluster::with_stock();
    lose_g2(&mut cluster, None);
    forget_predecessors_of_g2(&mut cluster);
    let restock = insert(rawdoc! { "_id": 2, "site": 2, "count": 0 });
    cluster.run(0, async |it| it.write(restock).await).unwrap();
    drop_in_g2(&mut cluster);
    cluster.heal();
    assert_eq!(cluster.counts(), [0; 3]);
}

#[test]
pub(crate) fn one_that_its_lost_group_had_dropped_before_a_move_commits_nowhere() {
    for (absent, moved_by_format_29) in [(None, false), (None, true), (Some(G0), false), (Some(G0), true)] {
        let mut cluster = Cluster::with_stock();
        drop_in_g2(&mut cluster);
        move_site(&mut cluster, 2, "g1");
        if moved_by_format_29 {
            let (mut store, mut batch) = (cluster.store_of(G1), Batch::default());
            let incarnation = cluster.identity(G2).group_incarnation.unwrap();
            let key = [&b"f\0\0\0\0\x02"[..], &incarnation.0.to_be_bytes()].concat();
            let value = encode(&(G2, incarnation, Term(1), Timestamp(2), BTreeSet::<Attempt>::new()));
            batch.push(Mutation::Put { table: Table::Records, key: &key, value: &value });
            store.apply_entry(&batch.into_entry()).unwrap();
            cluster.vouch_for(G1, store);
        }
        lose_g2(&mut cluster, absent);
        assert_eq!(cluster.counts(), [0; 3], "{absent:?}, {moved_by_format_29}");
    }
}

#[test]
fn one_that_its_lost_group_had_prepared_before_a_move_commits() {
    let mut cluster = with_prepares_of_format_29(&[G0, G1, G2], false, &[]);
    cluster.run(0, async |it| it.begin().await?.ddl().split(STOCK, bytes(rawdoc! { "site": 3 })).await).unwrap();
    move_site(&mut cluster, 3, "g1");
    assert_eq!(cluster.statuses().filter(|status| status.prepared == 1).count(), 3);
    lose_g2(&mut cluster, None);
    assert_eq!(cluster.counts(), [1, 1]);
}
