//! Statuses stay exact while ledgers are packed, and a backup lists each of them once.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bson::{RawBsonRef, rawdoc};
use bytes::Bytes;
use waybill_catalog::SystemCollection;
use waybill_document::trusted;
use waybill_protocol::{
    Change, CommitRequest, Document, GroupId, NEWEST_FORMAT, Outcomes, PACK_BLOCKS, PACK_NUMBERS, Pack, Query, Read,
    Request, SessionId, Target, TransactionId, decode, encode,
};
use waybill_router::{Config, Inquiry, Mode, RangeChoice, RemovalState, Sought, Status};
use waybill_storage::{Batch, Mutation, Scan, Store, Table};

use crate::client::*;
use crate::cluster::{Cluster, Lose};

/// Within a block, across blocks and across packs.
const JUMPS: [u64; 7] = [1, 700, 2, 511, 9000, 1, 2 * PACK_NUMBERS];

/// What two sessions have done.
#[derive(Default)]
struct History {
    highest: [u64; 2],
    transactions: BTreeSet<TransactionId>,
    writes: BTreeSet<TransactionId>,
    /// Each was refused before its session got there.
    fenced: BTreeSet<TransactionId>,
}

impl History {
    fn extend(&mut self, cluster: &mut Cluster, count: usize) {
        for _ in 0..count {
            let step = self.transactions.len() + self.writes.len();
            self.highest[step % 2] += JUMPS[step % JUMPS.len()];
            let (id, site) =
                (TransactionId { number: self.highest[step % 2], ..id(1 + step as u32 % 2) }, step as i32 % 3);
            if step.is_multiple_of(5) {
                cluster.write_in(0, id, vec![add(site, 1), add((site + 1) % 3, 1)]).unwrap();
                cluster.commit(0, id, None).unwrap();
                self.transactions.insert(id);
            } else {
                cluster.run(0, async move |it| it.retryable(id).write(add(site, 1)).await).unwrap();
                self.writes.insert(id);
            }
        }
    }

    fn fence_ahead(&mut self, cluster: &mut Cluster) {
        for ahead in [600, 5 * PACK_NUMBERS] {
            let id = TransactionId { number: self.highest[0] + ahead, ..id(1) };
            assert_eq!(cluster.status(1, id), Status::Aborted);
            self.fenced.insert(id);
        }
    }

    fn commits(&self) -> BTreeSet<TransactionId> {
        &self.transactions | &self.writes
    }

    /// Each commit, and the number before it.
    fn statuses(&self) -> Vec<(TransactionId, Status)> {
        let commits = self.commits();
        let asked = commits.iter().flat_map(|&id| [id, TransactionId { number: id.number - 1, ..id }]);
        asked.map(|id| (id, if commits.contains(&id) { Status::Committed } else { Status::Aborted })).collect()
    }

    fn check(&self, cluster: &mut Cluster) {
        for (id, status) in self.statuses() {
            assert_eq!(cluster.status(2, id), status, "{id:?}");
        }
        for &id in &self.fenced {
            assert!(cluster.run(0, async move |it| it.retryable(id).write(add(0, 1)).await).is_err(), "{id:?} has run");
        }
    }

    fn check_restored_from(&self, outcomes: Vec<Document>) {
        let mut restored = Cluster::new(1);
        restored.run(0, async |it| it.begin().await?.admin().restore_outcomes(outcomes).await).unwrap();
        let mut ask = |given, sought| {
            let inquiry = Inquiry { given, sought, user: None, may_ask_of_others: true, ran_here: false };
            restored.run(1, async move |it| it.worker.restored_status(&inquiry).await).unwrap()
        };
        for (id, status) in self.statuses() {
            assert_eq!(ask(id, Sought::TransactionOrWrite), status, "{id:?}");
            assert_eq!(ask(id, Sought::Transaction) == Status::Committed, self.transactions.contains(&id), "{id:?}");
        }
    }
}

/// It is taken a page at a time, so that things can happen between them.
struct Listing {
    mode: Mode,
    documents: Vec<Document>,
    next: Option<Option<Bytes>>,
    sequel: Option<Bytes>,
}

impl Listing {
    fn certain() -> Self {
        Self { mode: Mode::Plain, documents: Vec::new(), next: Some(None), sequel: None }
    }

    fn possible(&self, cluster: &mut Cluster) -> Self {
        let at = Some(cluster.run(1, async |it| it.begin().await?.admin().hold_snapshot().await).unwrap());
        Self { mode: Mode::Snapshot { at }, next: Some(self.sequel.clone()), ..Self::certain() }
    }

    /// Whether there was another page.
    fn turn(&mut self, cluster: &mut Cluster) -> bool {
        let (Some(resume), mode) = (self.next.take(), self.mode) else { return false };
        let list =
            async move |it: Client| it.in_mode(id(9).session, mode).begin().await?.admin().list_outcomes(resume).await;
        let page = cluster.run(1 + self.documents.len() % 2, list).unwrap();
        self.documents.extend(page.documents);
        (self.next, self.sequel) = (page.resume.map(Some), page.sequel);
        true
    }

    fn finish(mut self, cluster: &mut Cluster) -> Self {
        while self.turn(cluster) {}
        self
    }

    fn blocks(&self) -> Vec<Outcomes> {
        let listed = self.documents.iter().flat_map(|it| trusted(it).get_array("blocks")).flatten().flatten();
        let read = |block: &bson::RawDocument| {
            let [session, bits, written] = ["session", "bits", "written"]
                .map(|name| Bytes::copy_from_slice(block.get_binary(name).unwrap().bytes));
            let (session, first) = (SessionId(session[..].try_into().unwrap()), block.get_i64("first").unwrap() as u64);
            Outcomes { session, first, bits, written }
        };
        listed.filter_map(RawBsonRef::as_document).map(read).collect()
    }

    /// Of the two sessions, and of what the catalog keeps of them for g2.
    fn commits(&self) -> BTreeSet<TransactionId> {
        let mut commits = BTreeSet::new();
        for (block, session) in self.blocks().iter().flat_map(|block| [1, 2].map(|it| (block, id(it).session))) {
            if [session, session.kept_for(G2)].contains(&block.session) {
                let numbers = (block.first..block.first + 512).filter(|&number| block.contains(number));
                commits.extend(numbers.map(|number| TransactionId { session, number }));
            }
        }
        commits
    }
}

fn with_format(newest_format: u32) -> Cluster {
    let balancer_period = Some(Duration::from_millis(200));
    Cluster::configured(3, |config| Config { newest_format, balancer_period, ..config }).split_by_site().stocked()
}

fn finalize(cluster: &mut Cluster) {
    cluster.upgrade_routers();
    cluster.run(0, async |it| it.begin().await?.ddl().finalize_upgrade(NEWEST_FORMAT.into()).await).unwrap();
}

fn remove_g2(cluster: &mut Cluster) {
    while cluster.run(0, async |it| it.begin().await?.balancer().remove_group("g2").await).unwrap().state
        != RemovalState::Completed
    {
        cluster.pass(200);
    }
}

/// The loose rows, and the packs.
fn rows(cluster: &Cluster, group: GroupId) -> [usize; 2] {
    [b"l", b"M"].map(|kind| cluster.rows(group, Table::Records, kind))
}

/// Stores the group's closed blocks as format 31 did: a row for each, with five bitmaps. It has no primary afterwards.
fn loosen(cluster: &mut Cluster, group: GroupId) {
    cluster.lose_primary(group);
    let (store, mut batch) = (cluster.store_of(group), Batch::default());
    let mut packs =
        store.scan(Scan { table: Table::Records, start: b"M", end: b"N", reverse: false, one_document: false });
    while packs.advance().unwrap() {
        let ((session, index), (_, pack)) =
            (packs.key()[1..].split_at(16), decode::<(u64, Pack)>(packs.value()).unwrap());
        let first = u64::from_be_bytes(index.try_into().unwrap()) * PACK_BLOCKS;
        for (block, fates) in (first..first + PACK_BLOCKS).filter_map(|block| Some((block, pack.get(block)?))) {
            let bitmaps = [fates.committed, fates.written, fates.refused, fates.vetoed, fates.abstained];
            let (key, value) = ([b"l", session, &block.to_be_bytes()].concat(), encode(&bitmaps.map(|it| it.to_vec())));
            batch.push(Mutation::Put { table: Table::Records, key: &key, value: &value });
        }
        batch.push(Mutation::Delete { table: Table::Records, key: packs.key() });
    }
    cluster.apply(group, batch);
}

#[test]
fn an_old_ledger_is_packed_through_elections() {
    let (mut cluster, mut history) = (with_format(32), History::default());
    history.extend(&mut cluster, 70);
    history.fence_ahead(&mut cluster);
    cluster.pass(1000);
    history.check(&mut cluster);
    finalize(&mut cluster);
    // The check has tried the fenced numbers. The session goes on in the block of the last.
    history.highest[0] = history.fenced.last().unwrap().number;

    [G0, G1, G2].into_iter().for_each(|group| loosen(&mut cluster, group));
    assert!(matches!(rows(&cluster, G0), [(10..), 0]));
    // Each step then packs one row.
    cluster.rows_per_turn = 1;
    [G0, G1, G2].into_iter().for_each(|group| cluster.elect(group));
    let (mut listing, before) = (Listing::certain(), history.commits());
    assert!(rows(&cluster, G0)[0] > 0);
    while listing.turn(&mut cluster) || rows(&cluster, G0)[0] > 0 {
        history.extend(&mut cluster, 1);
        cluster.elect(G0);
        cluster.pass(25);
    }
    assert!(listing.commits().is_superset(&before) && listing.commits().is_subset(&history.commits()));
    cluster.pass(2000);
    assert!([G0, G1, G2].iter().all(|&group| matches!(rows(&cluster, group), [0, (1..)])));
    history.check(&mut cluster);
}

#[test]
fn packs_outlast_a_move_a_removal_and_a_restore() {
    for (format, finalizes) in [(32, false), (32, true), (NEWEST_FORMAT, false)] {
        let (mut cluster, mut history) = (with_format(format), History::default());
        history.extend(&mut cluster, 40);
        if finalizes {
            finalize(&mut cluster);
        }
        history.fence_ahead(&mut cluster);
        let range = RangeChoice::Holding(bytes(rawdoc! { "site": 0 }));
        cluster.run(0, async move |it| it.begin().await?.ddl().move_range(STOCK, range, "g1").await).unwrap();
        history.extend(&mut cluster, 5);
        remove_g2(&mut cluster);
        cluster.elect(GroupId::CATALOG);
        history.check(&mut cluster);
        let certain = Listing::certain().finish(&mut cluster);
        let possible = certain.possible(&mut cluster).finish(&mut cluster);
        history.check_restored_from([certain.documents, possible.documents].concat());
    }
}

#[test]
fn a_decision_that_comes_late_lands_in_its_pack() {
    let (mut cluster, late) = (with_format(32), TransactionId { number: 5, ..id(1) });
    let is_decision = |it: &Request| matches!(it, Request::Commit(CommitRequest::Decide(_)));
    cluster.lose(move |_, it| if is_decision(it) { Lose::Request } else { Lose::Nothing });
    cluster.write_in(0, late, vec![add(0, 1), add(1, 1)]).unwrap();
    cluster.commit(0, late, None).unwrap();
    let mut history = History { transactions: [late].into(), ..History::default() };
    for number in [7, 600, 1200, PACK_NUMBERS, PACK_NUMBERS + 600] {
        let (id, document) = (TransactionId { number, ..late }, insert(rawdoc! { "site": 0 }));
        cluster.run(1, async move |it| it.retryable(id).write(document).await).unwrap();
        history.writes.insert(id);
    }
    assert!(rows(&cluster, G0) == [0, 2] && cluster.statuses().any(|status| status.prepared > 0));
    cluster.heal();
    cluster.pass_until(Cluster::is_quiet);
    cluster.elect(G0);
    // Only g0 is left to say so.
    cluster.lose_primary(G1);
    assert_eq!(cluster.status(2, late), Status::Committed);
    cluster.elect(G1);
    history.check(&mut cluster);
}

#[test]
fn a_backup_lists_each_block_once_and_then_only_what_has_changed() {
    let (mut cluster, mut history) = (with_format(32), History::default());
    history.extend(&mut cluster, 140);
    let certain = Listing::certain().finish(&mut cluster);
    assert_eq!(certain.commits(), history.commits());
    let own = |listing: &Listing| listing.blocks().into_iter().filter(|it| it.session == id(1).session).count();
    let distinct = BTreeSet::from_iter(history.commits().into_iter().map(|it| (it.session, it.number / 512)));
    // Each group's block in use may be listed apart.
    assert!(own(&certain) <= distinct.iter().filter(|it| it.0 == id(1).session).count() + 3);
    history.extend(&mut cluster, 2);
    let possible = certain.possible(&mut cluster).finish(&mut cluster);
    assert_eq!((own(&possible), &certain.commits() | &possible.commits()), (1, history.commits()));
}

#[test]
fn a_backup_misses_nothing_whatever_happens_between_its_pages() {
    let upsets: [fn(&mut Cluster, &mut History); 5] = [
        |cluster, _| [G0, G2, GroupId::CATALOG].into_iter().for_each(|group| cluster.elect(group)),
        |cluster, _| remove_g2(cluster),
        |cluster, history| {
            cluster.add_group(3);
            let range = RangeChoice::Holding(bytes(rawdoc! { "site": 0 }));
            cluster.run(0, async move |it| it.begin().await?.ddl().move_range(STOCK, range, "g3").await).unwrap();
            history.extend(cluster, 6);
        },
        // The outcome logs are outrun.
        |cluster, history| history.extend(cluster, 90),
        |cluster, _| cluster.vouch_for(G1, cluster.store_of(G1)),
    ];
    for (upset, page) in upsets.into_iter().flat_map(|upset| [1, 4, 9, 10].map(|page| (upset, page))) {
        let (mut cluster, mut history, mut certain) = (with_format(32), History::default(), Listing::certain());
        cluster.outcome_log_rows = 16;
        cluster.elect(G1);
        history.extend(&mut cluster, 14);
        let (before, mut turned) = (history.commits(), 0);
        while certain.turn(&mut cluster) {
            turned += 1;
            history.extend(&mut cluster, 1);
            if turned == page {
                upset(&mut cluster, &mut history);
            }
        }
        assert!(turned >= page && certain.commits().is_superset(&before));
        let possible = certain.possible(&mut cluster).finish(&mut cluster);
        assert_eq!(&certain.commits() | &possible.commits(), history.commits());
    }
}

#[test]
fn a_log_whose_rows_were_numbered_again_after_a_vouching_is_not_trusted() {
    let (mut cluster, mut history) = (with_format(32), History::default());
    Listing::certain().finish(&mut cluster);
    let old = cluster.store_of(G1);
    for number in [1, 600, 1200] {
        cluster.run(0, async move |it| it.retryable(TransactionId { number, ..id(3) }).write(add(1, 1)).await).unwrap();
    }
    let certain = Listing::certain().finish(&mut cluster);
    cluster.vouch_for(G1, old);
    history.extend(&mut cluster, 30);
    assert_eq!(certain.possible(&mut cluster).finish(&mut cluster).commits(), history.commits());
}

#[test]
fn a_listing_of_many_pages_leaves_no_gap_between_uneven_groups() {
    let (mut cluster, mut history) = (with_format(32), History::default());
    // Each has a pack to itself, and g1 has twice as many as fit in a page.
    for step in 1..=1500 {
        let id = TransactionId { number: step * PACK_NUMBERS, ..id(1 + step as u32 % 2) };
        let site = [1, 1, 0, 1, 1, 2, 1][step as usize % 7];
        cluster.run(0, async move |it| it.retryable(id).write(add(site, 1)).await).unwrap();
        history.writes.insert(id);
    }
    let certain = Listing::certain().finish(&mut cluster);
    assert_eq!(certain.commits(), history.commits());
    assert_eq!(certain.blocks().iter().filter(|it| it.first >= PACK_NUMBERS).count(), 1500);
}

#[test]
fn a_router_that_starts_in_a_restored_cluster_reads_no_block_unless_format_31_restored_some() {
    let (mut source, mut history) = (with_format(32), History::default());
    history.extend(&mut source, 30);
    let documents = Listing::certain().finish(&mut source);
    let (earlier, later) = documents.documents.split_at(documents.documents.len() / 2);
    let naming = Listing::certain().possible(&mut source).finish(&mut source).documents;
    let naming = Vec::from_iter(naming.into_iter().filter(|it| trusted(it).get_array("blocks").is_err()));
    for format in [31, 32] {
        let mut cluster = with_format(format);
        for batch in [earlier.to_vec(), later.to_vec(), naming.clone()] {
            cluster.run(0, async |it| it.begin().await?.admin().restore_outcomes(batch).await).unwrap();
            if format == 31 {
                // That format left no note that it keeps each session's highest number.
                let target = Target {
                    query: Query { filter: bytes(rawdoc! { "_id": "h" }), sort: None, hint: None },
                    only: None,
                };
                cluster.change_catalog(SystemCollection::Outcomes, Change::Delete { target, image: false });
            }
            finalize(&mut cluster);
        }
        let reads_blocks = Rc::new(Cell::new(false));
        let seen = reads_blocks.clone();
        cluster.lose(move |_, request| {
            let is_of_blocks = |read: &Read| read.query.filter.windows(3).any(|it| it == b"s/\0");
            seen.set(seen.get() || matches!(request, Request::Read(read) if is_of_blocks(read)));
            Lose::Nothing
        });
        cluster.restart_router(2);
        cluster.pass(3000);
        assert_eq!(reads_blocks.get(), format == 31);
        for (session, highest) in [1, 2].into_iter().zip(history.highest) {
            let is_old = |number| cluster.worker(2).may_be_restored(TransactionId { number, ..id(session) });
            assert_eq!([highest, highest + 1].map(is_old), [true, false]);
        }
        // A backup of this cluster has all the blocks, and can be restored in its turn.
        history.check_restored_from(Listing::certain().possible(&mut cluster).finish(&mut cluster).documents);
    }
}
