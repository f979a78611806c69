//! One application: it sets the counters up, or picks operations on them.

use std::cell::RefMut;

use bson::{Document, doc};

use super::model::{COUNTERS, Operation, RECEIPTS, ReadTime, new_counter, site_of};
use super::{Cast, Kind};
use crate::client::{ADMIN, DATABASE, Driver};
use crate::dice::millis;
use crate::violation::{Promise, Violation, ensure};
use crate::workload::{Sharding, place_sites};

pub(super) struct Client {
    pub driver: Driver,
    pub cast: Cast,
}

impl Client {
    pub(super) fn new(mut driver: Driver, cast: Cast) -> Self {
        driver.first_cluster_time = cast.record.borrow().set_up_at.clone();
        driver.cluster_time = driver.first_cluster_time.clone();
        Self { driver, cast }
    }

    pub(super) async fn set_up(mut self) -> Result<(), Violation> {
        let plan = self.cast.plan.clone();
        for collection in [COUNTERS, RECEIPTS] {
            let namespace = format!("{DATABASE}.{collection}");
            let (key, placement) = match plan.sharding {
                Sharding::Unsharded => continue,
                Sharding::HashedSite => (doc! {"site": "hashed"}, Vec::new()),
                Sharding::HashedId => (doc! {"_id": "hashed"}, Vec::new()),
                Sharding::RangedSite => (doc! {"site": 1}, place_sites(&namespace, plan.groups)),
            };
            for command in [doc! {"shardCollection": &namespace, "key": key}].into_iter().chain(placement) {
                self.must(ADMIN, command).await?;
            }
        }
        self.must(DATABASE, create_index("name")).await?;
        self.must(DATABASE, doc! {"insert": RECEIPTS, "documents": [{"_id": -1, "site": 0}]}).await?;
        let documents: Vec<_> = (0..plan.counters).map(new_counter).collect();
        self.must(DATABASE, doc! {"insert": COUNTERS, "documents": documents}).await?;
        self.cast.record.borrow_mut().set_up_at = self.driver.cluster_time;
        Ok(())
    }

    /// While a field that changes is indexed, its document cannot be shared; so an index soon goes again.
    pub(super) async fn change_indexes(mut self) -> Result<(), Violation> {
        while !self.closing() {
            let field = self.driver.dice.pick(&["balance", "balance", "last", "padding"]);
            for command in [create_index(field), doc! {"dropIndexes": COUNTERS, "index": {field: 1}}] {
                self.await_beat().await;
                self.driver.start_operation();
                self.driver.call(DATABASE, command).await?;
            }
            self.await_beat().await;
        }
        Ok(())
    }

    pub(super) async fn work(mut self) -> Result<(), Violation> {
        while !self.closing() {
            self.await_beat().await;
            for _ in 0..self.driver.dice.within(1..=5) {
                if !self.closing() {
                    self.driver.start_operation();
                    self.operate().await?;
                }
            }
        }
        Ok(())
    }

    async fn operate(&mut self) -> Result<(), Violation> {
        match self.driver.dice.pick(&self.cast.plan.kinds) {
            Kind::Transfer => self.transfer(0.0).await,
            Kind::TransferAmongReads => self.transfer(0.4).await,
            Kind::BatchedTransfer => self.batched_transfer().await,
            Kind::GuardAgainstSkew => self.guard_against_skew().await,
            Kind::ReadThenWrite => self.read_then_write().await,
            Kind::RevisePair => self.revise_pair().await,
            Kind::DeleteOrUpsert => self.delete_or_upsert().await,
            Kind::PlainWrite => self.plain_write().await,
            Kind::FreshRead => self.fresh_read().await,
            Kind::SnapshotRead => self.snapshot_read().await,
            Kind::ReadOnlyTransaction => self.read_only_transaction().await,
        }
    }

    /// Clients wake together, so that their operations collide.
    async fn await_beat(&mut self) {
        let beat = self.cast.plan.beat;
        let until_beat = beat - millis((self.driver.port.now().as_millis() % beat.as_millis()) as u64);
        let pause = until_beat + self.driver.dice.span(millis(0)..=millis(20));
        self.driver.port.sleep(pause).await;
    }

    pub(super) async fn dawdle(&mut self) {
        if self.driver.dice.chance(0.05) && !self.closing() {
            let pause = self.driver.dice.span(millis(1)..=millis(1000));
            self.driver.port.sleep(pause).await;
        }
    }

    fn closing(&self) -> bool {
        self.cast.record.borrow().closing
    }

    pub(super) fn counter(&mut self) -> i32 {
        let count = self.driver.dice.pick(&[2, self.cast.plan.counters]);
        self.driver.dice.within(0..count)
    }

    /// By `_id` or through an index, and sent straight to its group or searched for.
    pub(super) fn filter_on(&mut self, counter: i32) -> Document {
        let mut filter = doc! {self.driver.dice.pick(&["_id", "_id", "name"]): counter};
        if self.driver.dice.chance(0.85) {
            filter.insert("site", site_of(counter));
        }
        filter
    }

    pub(super) fn begin(&mut self, time: ReadTime) -> usize {
        let operations = &mut self.cast.record.borrow_mut().operations;
        operations.push(Operation { began: self.driver.port.now(), time, ..Operation::default() });
        operations.len() - 1
    }

    pub(super) fn operation(&self, number: usize) -> RefMut<'_, Operation> {
        RefMut::map(self.cast.record.borrow_mut(), |record| &mut record.operations[number])
    }

    async fn must(&mut self, database: &str, command: Document) -> Result<(), Violation> {
        let reply = self.driver.call(database, command.clone()).await?;
        ensure!(reply.success().is_some(), Promise::Progress, "with no faults, {command} got {reply:?}");
        Ok(())
    }
}

fn create_index(field: &str) -> Document {
    doc! {"createIndexes": COUNTERS, "indexes": [{"key": {field: 1}, "name": format!("{field}_1")}]}
}
