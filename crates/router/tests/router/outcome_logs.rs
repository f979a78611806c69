//! Following the groups' outcomes gives what listing them all gives, for work that follows only what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bson::{RawDocument, rawdoc};
use bytes::Bytes;
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, Fates, GroupId, Pack, SessionId, TransactionId};
use waybill_router::{Erasure, OutcomesPage, RangeChoice, RemovalState};

use crate::client::*;
use crate::cluster::Cluster;
use crate::losses::outcomes_of;

/// A session as some ledger names it, a number, and whether only a retryable write has that.
type Commit = (SessionId, u64, bool);

/// It reads as an archiver does.
#[derive(Default)]
struct Follower {
    bookmarks: BTreeMap<String, Bytes>,
    relistings: BTreeMap<String, Bytes>,
    /// Those of `commits` that a relisting leaves out.
    packed: BTreeSet<Commit>,
    commits: BTreeSet<Commit>,
    documents: BTreeMap<String, Document>,
}

impl Follower {
    /// Gives how many packs and documents it was sent.
    fn catch_up(&mut self, cluster: &mut Cluster) -> Result<usize, Code> {
        let outline = cluster.run(1, async |it| it.begin().await?.admin().outline_outcomes().await).unwrap().unwrap();
        let mut sent = 0;
        for group in outline.groups.into_iter().chain(["catalog".to_owned()]) {
            let mut has_more = true;
            while has_more {
                let (name, bookmark) = (group.clone(), self.bookmarks.get(&group).cloned());
                let follow = async move |it: Client| it.begin().await?.admin().follow_outcomes(&name, bookmark).await;
                let page: OutcomesPage = cluster.run(2, follow).map_err(|it| it.cause.code)?;
                (has_more, sent) =
                    (page.has_more, sent + page.certain.len() + page.packed.len() + page.documents.len());
                self.bookmarks.extend(page.bookmark.map(|it| (group.clone(), it)));
                self.relistings.extend(page.relisting.map(|it| (group.clone(), it)));
                self.packed.extend(page.packed.iter().flat_map(|pack| commits_in(pack)));
                self.commits.extend(page.certain.iter().chain(&page.packed).flat_map(|block| commits_in(block)));
                for document in page.documents {
                    let id = trusted(&document).get_str("_id").unwrap().to_owned();
                    match trusted(&document).get_bool("gone") {
                        Ok(_) => self.documents.remove(&id),
                        Err(_) => self.documents.insert(id, document),
                    };
                }
            }
        }
        Ok(sent)
    }

    /// As for a later base, which keeps only the packs of this one.
    fn successor(&self) -> Self {
        Self {
            bookmarks: self.relistings.clone(),
            packed: self.packed.clone(),
            commits: self.packed.clone(),
            ..Self::default()
        }
    }

    fn assert_has_all(&mut self, cluster: &mut Cluster) {
        let mut fresh = Self::default();
        fresh.catch_up(cluster).unwrap();
        self.catch_up(cluster).unwrap();
        assert_eq!(Vec::from_iter(fresh.commits.difference(&self.commits)), Vec::<&Commit>::new());
        assert_eq!(self.documents, fresh.documents);
    }
}

fn commits_in(listed: &RawDocument) -> Vec<Commit> {
    let [session, pack] = ["session", "pack"].map(|name| listed.get_binary(name).unwrap().bytes);
    let (session, first) = (SessionId(session.try_into().unwrap()), listed.get_i64("first").unwrap() as u64);
    let of_block = |(place, fates): (u64, Fates)| {
        fates.committed.places().map(move |it| (session, first + 512 * place + it, fates.written.contains(it)))
    };
    Pack::from_bytes(pack).unwrap().blocks().flat_map(of_block).collect()
}

fn write(cluster: &mut Cluster, session: u32, number: u64, site: i32) {
    let id = TransactionId { number, ..id(session) };
    cluster.run(0, async move |it| it.retryable(id).write(add(site, 1)).await).unwrap();
}

fn elect_all(cluster: &mut Cluster, groups: &[GroupId]) {
    for &group in groups {
        cluster.lose_primary(group);
        cluster.elect(group);
    }
}

#[test]
fn a_follower_is_sent_only_what_has_changed_however_old_the_ledger_is() {
    let sent = [6, 600].map(|blocks| {
        let (mut cluster, mut follower) = (Cluster::with_stock(), Follower::default());
        (0..blocks).for_each(|block| write(&mut cluster, 1, 512 * block, 1));
        follower.catch_up(&mut cluster).unwrap();
        assert_eq!(follower.commits.iter().filter(|it| it.0 == id(1).session).count(), blocks as usize);
        (1..20).for_each(|number| write(&mut cluster, 1, 512 * blocks + number, 1));
        assert_eq!(cluster.rows(G1, waybill_storage::Table::Records, b"J"), 2, "one block is logged once");
        elect_all(&mut cluster, &[G0, G1, GroupId::CATALOG]);
        [(); 2].map(|()| follower.catch_up(&mut cluster).unwrap())
    });
    assert_eq!(sent, [[1, 0]; 2]);
}

#[test]
fn a_relisting_is_sent_only_the_packs_that_have_changed_however_old_the_ledger_is() {
    let sent = [64, 640].map(|blocks| {
        let (mut cluster, mut first) = (Cluster::with_stock(), Follower::default());
        (0..blocks).for_each(|block| write(&mut cluster, 1, 512 * block, 1));
        first.catch_up(&mut cluster).unwrap();
        (blocks..blocks + 3).for_each(|block| write(&mut cluster, 1, 512 * block, 1));
        elect_all(&mut cluster, &[G1]);
        let mut second = first.successor();
        let sent = second.catch_up(&mut cluster).unwrap();
        second.assert_has_all(&mut cluster);
        sent
    });
    assert_eq!(sent[0], sent[1]);
}

#[test]
fn a_follower_misses_nothing_through_elections_moves_a_removal_and_a_restore() {
    let mut cluster = Cluster::with_balancer(3, Some(Duration::from_millis(200))).split_by_site().stocked();
    let (mut follower, mut laggard) = (Follower::default(), Follower::default());
    let mut base = Follower::default();
    laggard.catch_up(&mut cluster).unwrap();
    for step in 1..=60 {
        let (number, site) = (u64::from(step) * 100, step as i32 % 3);
        write(&mut cluster, step % 2, number, site);
        let id = TransactionId { number, ..id(2) };
        cluster.write_in(0, id, vec![add(site, 1), add((site + 1) % 3, 1)]).unwrap();
        cluster.commit(0, id, None).unwrap();
        if step % 5 == 0 {
            elect_all(&mut cluster, &[GroupId(step % 2), GroupId::CATALOG]);
        }
        if step % 7 == 0 {
            let (range, to) = (RangeChoice::Holding(bytes(rawdoc! { "site": 0 })), format!("g{}", step % 2));
            cluster.run(0, async move |it| it.begin().await?.ddl().move_range(STOCK, range, &to).await).unwrap();
        }
        while step == 32
            && cluster.run(0, async |it| it.begin().await?.balancer().remove_group("g2").await).unwrap().state
                != RemovalState::Completed
        {
            cluster.pass(200);
        }
        if step % 3 == 0 {
            cluster.pass(200);
            follower.assert_has_all(&mut cluster);
            base = base.successor();
            base.assert_has_all(&mut cluster);
        }
    }
    let outcomes = outcomes_of(&mut cluster);
    let restore = async move |it: Client| {
        it.begin().await?.admin().restore_outcomes(outcomes).await?;
        it.begin().await?.admin().mark_erased_outcomes("monday", Erasure::All, None).await?;
        it.begin().await?.admin().set_outcomes_unknown(true, None).await
    };
    cluster.run(1, restore).unwrap();
    follower.assert_has_all(&mut cluster);
    assert!(follower.documents.contains_key("unknown"));
    cluster.run(1, async |it| it.begin().await?.admin().set_outcomes_unknown(false, None).await).unwrap();
    follower.assert_has_all(&mut cluster);
    laggard.assert_has_all(&mut cluster);
    assert!(!follower.documents.contains_key("unknown") && follower.documents.len() > 3);
    assert_eq!(follower.catch_up(&mut cluster), Ok(0));
}

#[test]
fn a_log_is_bounded_and_tells_a_follower_that_it_has_outrun() {
    let mut cluster = Cluster::with_stock();
    cluster.outcome_log_rows = 16;
    elect_all(&mut cluster, &[G1]);
    let rows = |cluster: &Cluster| cluster.rows(G1, waybill_storage::Table::Records, b"J");
    let (mut follower, mut laggard) = (Follower::default(), Follower::default());
    write(&mut cluster, 1, 0, 1);
    assert_eq!(rows(&cluster), 0);
    laggard.catch_up(&mut cluster).unwrap();
    for block in 1..=45 {
        write(&mut cluster, 1, 512 * block, 1);
        if block % 15 == 0 {
            elect_all(&mut cluster, &[G1]);
            follower.assert_has_all(&mut cluster);
        }
        assert!(rows(&cluster) <= 19);
    }
    assert_eq!(laggard.catch_up(&mut cluster), Err(Code::ChangeStreamHistoryLost));
    (46..80).for_each(|block| write(&mut cluster, 1, 512 * block, 1));
    assert_eq!(rows(&cluster), 0);
    Follower::default().catch_up(&mut cluster).unwrap();
    assert_eq!(follower.catch_up(&mut cluster), Err(Code::ChangeStreamHistoryLost));
    assert_eq!(follower.successor().catch_up(&mut cluster), Err(Code::ChangeStreamHistoryLost));
}
