//! Everything at once, from a seed: shard key changes, transfers and every kind of read, while ranges move, indexes come
//! and go, the collection is renamed and back, primaries change, old requests arrive again and a group is removed.
//!
//! At any one time each pallet is in exactly one place, and the counts add up to nothing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::Code;
use waybill_protocol::{Document, GroupId, TransactionId};
use waybill_router::*;

use crate::client::*;
use crate::cluster::Cluster;

const PALLETS: i32 = 150;
const SITES: i32 = 6;
const TAGS: i32 = 10;
const GROUPS: u32 = 4;
const AFTER_A_RENAME: [Code; 4] =
    [Code::NamespaceNotFound, Code::NamespaceNotSharded, Code::SnapshotUnavailable, Code::IndexBuildAborted];
/// The recipient is leaving or has left.
const REFUSED_MOVES: [Code; 2] = [Code::IllegalOperation, Code::ShardNotFound];

#[derive(Default)]
struct Shared {
    stopping: Cell<bool>,
    /// The collection is then missing now and again.
    is_renamed: bool,
    /// How many writes each pallet's `visits` must show.
    visits: RefCell<Vec<i32>>,
}

#[derive(Clone)]
struct Actor {
    client: Client,
    shared: Rc<Shared>,
    id: TransactionId,
}

#[derive(Clone, Copy, Debug)]
enum Part {
    Visit,
    SendMany,
    Transfer,
    Read,
    Move,
    Index,
    Rename,
}

#[test]
fn every_answer_holds_while_everything_changes() {
    match std::env::var("MEDLEY_SEED") {
        Ok(seed) => play(seed.parse().unwrap()),
        Err(_) => (0..6).for_each(play),
    }
}

fn play(seed: u64) {
    println!("seed {seed}");
    let mut cluster = Cluster::with_balancer(GROUPS, Some(Duration::from_millis(300)));
    (0..3).for_each(|router| (0..seed).for_each(|_| _ = cluster.worker(router).random()));
    cluster.run(0, async |client| {
        let mut operation = client.begin().await.unwrap();
        operation.ddl().shard_collection(STOCK, bytes(rawdoc! { "site": 1 }), false).await.unwrap();
        for site in 1..SITES {
            operation.ddl().split(STOCK, bytes(rawdoc! { "site": site })).await.unwrap();
        }
        let pallet = |n| insert(rawdoc! { "_id": n, "site": n % SITES, "tag": n % TAGS, "count": 0, "visits": 0 });
        client.write_all((0..PALLETS).map(pallet).collect(), false).await.unwrap();
    });
    let shared =
        Rc::new(Shared { visits: vec![0; PALLETS as usize].into(), is_renamed: seed % 4 >= 2, ..Shared::default() });
    use Part::*;
    let parts = [Visit, Visit, Visit, SendMany, Transfer, Transfer, Transfer, Read, Read, Read, Move, Index, Rename];
    let start = |(place, part): (usize, Part)| {
        let shared = shared.clone();
        cluster.start(place % 3, async move |client| {
            let mut actor = Actor { client, shared, id: id(place as u32 + 1) };
            while !actor.shared.stopping.get() {
                actor.id.number += 1;
                actor.client.context.client_time = actor.client.worker.cluster_time();
                actor.play(part).await;
            }
        })
    };
    let actors: Vec<_> = parts.into_iter().enumerate().map(start).collect();
    for round in 0..16 {
        for _ in 0..250 {
            cluster.pass(1);
            let recent = cluster.requests.len().min(1 << (cluster.worker(0).random() % 14)).max(1);
            let late = cluster.requests.iter().rev().nth(cluster.worker(0).random() as usize % recent).cloned();
            late.into_iter().for_each(|(group, request)| cluster.deliver_again(group, request));
        }
        let group = (cluster.worker(0).random() % u64::from(GROUPS + 1)) as u32;
        if seed % 2 == 1 {
            cluster.elect(if group == GROUPS { GroupId::CATALOG } else { GroupId(group) });
        }
        if round == 6 && seed % 3 == 2 {
            cluster.run(0, async |client| client.begin().await?.balancer().remove_group("g1").await).unwrap();
        }
    }
    shared.stopping.set(true);
    actors.into_iter().for_each(|actor| cluster.finish(actor));
    let mut all = find(rawdoc! {});
    all.query.sort = Some(bytes(rawdoc! { "_id": 1 }));
    let all = cluster.run(0, async |client| client.find(all).await).unwrap();
    assert_eq!(numbers(&all, "visits"), *shared.visits.borrow());
    assert_whole(&all);
    cluster.pass_until(Cluster::is_quiet);
}

fn assert_whole(pallets: &[Document]) {
    let mut ids = numbers(pallets, "_id");
    ids.sort();
    assert_eq!(ids, Vec::from_iter(0..PALLETS));
    assert_eq!(numbers(pallets, "count").iter().sum::<i32>(), 0);
}

impl Actor {
    fn pick(&self, below: i32) -> i32 {
        (self.client.worker.random() % below as u64) as i32
    }

    fn may_be_missing(&self, found: &[Document]) -> bool {
        found.is_empty() && self.shared.is_renamed
    }

    fn assert_whole(&self, pallets: &[Document]) {
        if !self.may_be_missing(pallets) {
            assert_whole(pallets);
        }
    }

    async fn rest(&self, milliseconds_max: i32) {
        self.client.worker.sleep(Duration::from_millis(self.pick(milliseconds_max) as u64)).await;
    }

    async fn play(&self, part: Part) {
        let result = match part {
            Part::Visit => self.visit().await,
            Part::SendMany => self.send_many().await,
            Part::Transfer => self.transfer().await,
            Part::Read => self.read().await,
            Part::Move => self.move_site().await,
            Part::Index => self.change_index().await,
            Part::Rename => self.rename_and_back().await,
        };
        match (result, part) {
            (Ok(()), _) => {}
            (Err(error), Part::Transfer | Part::Read) if error.advice == Advice::RerunTransaction => {}
            // A cursor's index may be dropped.
            (Err(error), Part::Read | Part::SendMany) if error.cause.code == Code::QueryPlanKilled => {}
            (Err(error), Part::Move) if REFUSED_MOVES.contains(&error.cause.code) => {}
            (Err(error), _) if self.shared.is_renamed && AFTER_A_RENAME.contains(&error.cause.code) => {}
            (Err(error), _) => panic!("{part:?}: {error:?}"),
        }
    }

    /// With or without its shard key.
    async fn filter_for(&self, client: &Client, pallet: i32) -> Result<RawDocumentBuf> {
        if self.pick(2) == 0 {
            return Ok(rawdoc! { "_id": pallet });
        }
        let found = client.find(Find { limit: Some(1), ..find(rawdoc! { "_id": pallet }) }).await?;
        if self.may_be_missing(&found) {
            return Ok(rawdoc! { "_id": pallet });
        }
        assert_eq!(numbers(&found, "_id"), [pallet]);
        Ok(rawdoc! { "_id": pallet, "site": numbers(&found, "site")[0] })
    }

    /// Sent twice, as a driver that lost the reply would.
    async fn visit(&self) -> Result<()> {
        let pallet = self.pick(PALLETS);
        let filter = self.filter_for(&self.client, pallet).await?;
        let is_keyless = filter.get("site").unwrap().is_none();
        let change = rawdoc! { "$set": { "site": self.pick(SITES) }, "$inc": { "visits": 1 } };
        let (client, write) = (self.client.retryable(self.id), update(filter, change, false, false));
        let applied = client.write(write.clone()).await?;
        assert!(applied.matched == 1 || !is_keyless || self.shared.is_renamed);
        self.shared.visits.borrow_mut()[pallet as usize] += applied.modified as i32;
        self.rest(60).await;
        assert_eq!(client.write(write).await?, applied);
        Ok(())
    }

    async fn send_many(&self) -> Result<()> {
        self.rest(200).await;
        let change = rawdoc! { "$set": { "site": self.pick(SITES) } };
        self.client.write(update(rawdoc! { "tag": self.pick(TAGS) }, change, false, true)).await.map(drop)
    }

    async fn transfer(&self) -> Result<()> {
        self.rest(20).await;
        let mut client = self.client.in_transaction(self.id);
        client.begin().await?.succeed();
        client.context.mode = Mode::Transaction { number: self.id.number, start: false, at: None };
        for amount in [1, -1] {
            let pallet = self.pick([4, PALLETS][self.pick(2) as usize]);
            let change = match self.pick(3) {
                0 => rawdoc! { "$inc": { "count": amount }, "$set": { "site": self.pick(SITES) } },
                _ => rawdoc! { "$inc": { "count": amount } },
            };
            let filter = self.filter_for(&client, pallet).await?;
            if client.write(update(filter, change, false, false)).await?.matched == 0 {
                assert!(self.shared.is_renamed);
                return client.worker.abort_transaction(self.id, None, None).await;
            }
            self.rest(10).await;
        }
        if self.pick(5) == 0 {
            self.assert_whole(&client.find(find(rawdoc! {})).await?);
        }
        client.worker.commit_transaction(self.id, None, None).await
    }

    async fn read(&self) -> Result<()> {
        self.rest(30).await;
        let client = match self.pick(3) {
            0 => {
                let at = Some(self.client.begin().await?.admin().hold_snapshot().await?);
                self.rest(400).await;
                self.client.in_mode(self.id.session, Mode::Snapshot { at })
            }
            _ => self.client.clone(),
        };
        let aggregate = async |stages: Vec<RawDocumentBuf>| -> Result<_> {
            let stages: Vec<_> = stages.into_iter().map(bytes).collect();
            let batching = Batching { size: Some(1000), ..Batching::default() };
            Ok(client.begin().await?.aggregate(STOCK, &stages, None, batching).await?.documents)
        };
        match self.pick(6) {
            0 => self.assert_whole(&client.find(find(rawdoc! {})).await?),
            1 => self.assert_whole(&client.find(find(rawdoc! { "tag": { "$gte": 0 } })).await?),
            2 => {
                let either = rawdoc! { "$or": [{ "site": { "$lt": 3 } }, { "tag": { "$gte": 0 } }] };
                self.assert_whole(&client.find(find(either)).await?);
            }
            3 => {
                let count =
                    client.begin().await?.count(STOCK, query(rawdoc! { "tag": self.pick(TAGS) }), 0, None).await?;
                assert!(count == (PALLETS / TAGS) as u64 || count == 0 && self.shared.is_renamed, "{count}");
            }
            4 => {
                let group = rawdoc! { "$group": { "_id": 0, "sum": { "$sum": "$count" }, "pallets": { "$sum": 1 } } };
                let totals = aggregate(vec![group]).await?;
                if !self.may_be_missing(&totals) {
                    assert_eq!((numbers(&totals, "sum"), numbers(&totals, "pallets")), (vec![0], vec![PALLETS]));
                }
            }
            _ => {
                let join = rawdoc! { "from": "stock", "localField": "site", "foreignField": "site", "as": "near" };
                let own = rawdoc! { "$match": { "$expr": { "$in": ["$_id", "$near._id"] } } };
                self.assert_whole(&aggregate(vec![rawdoc! { "$lookup": join }, own]).await?);
            }
        }
        Ok(())
    }

    async fn move_site(&self) -> Result<()> {
        self.rest(100).await;
        let range = RangeChoice::Holding(bytes(rawdoc! { "site": self.pick(SITES) }));
        self.client.begin().await?.ddl().move_range(STOCK, range, &format!("g{}", self.pick(GROUPS as i32))).await
    }

    async fn rename_and_back(&self) -> Result<()> {
        self.rest(2000).await;
        if self.shared.is_renamed {
            self.client.begin().await?.ddl().rename_collection(STOCK, "freight.other", true).await.unwrap();
            self.rest(40).await;
            // An index build may have made an empty collection in its place.
            self.client.begin().await?.ddl().rename_collection("freight.other", STOCK, true).await.unwrap();
        }
        Ok(())
    }

    async fn change_index(&self) -> Result<()> {
        self.rest(800).await;
        self.client.begin().await?.ddl().create_indexes(STOCK, vec![bytes(rawdoc! { "key": { "tag": 1 } })]).await?;
        self.rest(1500).await;
        self.client.begin().await?.ddl().drop_indexes(STOCK, IndexChoice::All).await.map(drop)
    }
}
