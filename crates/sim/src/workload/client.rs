//! One application: it picks operations, and keeps the record of each.

use std::cell::RefMut;
use std::rc::Rc;

use bson::Document;

use super::{ITEMS_PER_CLIENT, Kind, Ledger, SharedLedger, TAGS, Workload};
use crate::client::{Driver, ask_status};
use crate::coverage::Path;
use crate::dice::millis;
use crate::history::{Operation, Outcome, Point, Step};
use crate::model::{Collection, Effect, Filter, Key, Row, Write, WriteId};
use crate::violation::{Promise, Violation, ensure};

pub(crate) struct Client {
    pub(super) driver: Driver,
    pub(super) workload: Rc<Workload>,
    pub(super) ledger: SharedLedger,
    /// The latest points that the session has seen.
    pub(super) frontier: Vec<Point>,
    /// Which share of the items this client alone writes.
    pub(super) owner: i32,
    /// In place of any other tag.
    pub(super) race_tag: Option<i32>,
}

impl Client {
    pub(crate) fn new(mut driver: Driver, workload: Rc<Workload>, ledger: SharedLedger) -> Self {
        driver.first_cluster_time = ledger.borrow().set_up_at.clone();
        driver.cluster_time = driver.first_cluster_time.clone();
        Self { driver, workload, ledger, frontier: Vec::new(), owner: 0, race_tag: None }
    }

    /// Clients wake on a common beat, so that their operations collide.
    pub(crate) async fn work(mut self, owner: i32) -> Result<(), Violation> {
        self.owner = owner;
        while !self.closing() {
            let beat = self.workload.pause_max;
            let until_beat = beat - millis((self.driver.port.now().as_millis() % beat.as_millis()) as u64);
            let pause = until_beat + self.driver.dice.span(millis(0)..=millis(20));
            self.driver.port.sleep(pause).await;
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
        match self.driver.dice.pick(&self.workload.kinds) {
            Kind::ReadThenTransfer => self.read_then_transfer().await,
            Kind::GuardedTransfer => self.guarded_transfer().await,
            Kind::MixedTransaction => self.mixed_transaction().await,
            Kind::ReadOnlyTransaction => self.read_only_transaction().await,
            Kind::KeyedUpdate => self.keyed_update().await,
            Kind::UnkeyedUpdate => self.unkeyed_update().await,
            Kind::UpdateBatch => self.update_batch().await,
            Kind::ItemWrite => self.item_write().await,
            Kind::PointRead => self.point_read().await,
            Kind::UniqueKeyReads => self.unique_key_reads().await,
            Kind::Scan => self.scan().await,
            Kind::FavouritePage => self.favourite_page().await,
            Kind::SnapshotSession => self.snapshot_session().await,
            Kind::Join => self.join().await,
            Kind::IndexAgainstScan => self.index_against_scan().await,
        }
    }

    pub(super) fn closing(&self) -> bool {
        self.ledger.borrow().closing
    }

    pub(super) fn count(&self, path: Path) {
        self.ledger.borrow_mut().coverage.count(path);
    }

    pub(super) fn account(&mut self) -> Key {
        let count = if self.driver.dice.chance(self.workload.heat) { 2 } else { self.workload.accounts };
        Key { collection: Collection::Accounts, id: self.driver.dice.within(0..count) }
    }

    pub(super) fn tag(&mut self) -> i32 {
        match (self.race_tag, self.workload.global) {
            (Some(tag), _) => tag,
            (None, Some(global)) => global.tag(self.driver.port.now(), &mut self.driver.dice),
            (None, None) => self.driver.dice.within(0..TAGS),
        }
    }

    pub(super) fn own_item(&mut self) -> Key {
        let id = self.owner * ITEMS_PER_CLIENT + self.driver.dice.within(0..ITEMS_PER_CLIENT);
        Key { collection: Collection::Items, id }
    }

    pub(super) fn filter_on(&mut self, key: Key) -> Filter {
        Filter::one(key, self.driver.dice.chance(0.8))
    }

    pub(super) fn new_write(&mut self, filter: Filter, effect: Effect) -> Write {
        let mut ledger = self.ledger.borrow_mut();
        ledger.writes += 1;
        Write { id: WriteId(ledger.writes), filter, effect, many: false }
    }

    pub(super) fn begin(&mut self, operation: Operation) -> usize {
        let follows = if self.driver.lock_predictor.causal { self.frontier.clone() } else { Vec::new() };
        let operations = &mut self.ledger.borrow_mut().history.operations;
        operations.push(Operation { began: self.driver.port.now(), follows, ..operation });
        operations.len() - 1
    }

    pub(super) fn operation(&self, index: usize) -> RefMut<'_, Operation> {
        RefMut::map(self.ledger.borrow_mut(), |ledger| &mut ledger.history.operations[index])
    }

    /// Records a step that was answered.
    pub(super) fn observe(&mut self, index: usize, step: Step) {
        self.operation(index).steps.push(step);
        self.frontier = vec![Point::Snapshot(index)];
    }

    /// Records what the replies to this client's own operation showed.
    pub(super) fn conclude(&mut self, index: usize, outcome: Outcome) {
        self.operation(index).told = Some(outcome);
        if outcome == Outcome::Committed {
            self.acknowledge(index);
            self.track_balances(index);
            self.frontier = vec![Point::Commit(index)];
        }
    }

    fn track_balances(&self, index: usize) {
        let Ledger { history, balances, .. } = &mut *self.ledger.borrow_mut();
        for (write, _) in history.operations[index].writes().filter(|(_, changed)| *changed == Some(1)) {
            let Some(key) = write.filter.key() else { continue };
            let balance = balances.entry(key).or_insert(Row::NEW_ACCOUNT.balance);
            match write.effect {
                Effect::Add { amount, .. } => *balance += amount,
                Effect::SetBalance(new) => *balance = new,
                _ => {}
            }
        }
    }

    fn acknowledge(&mut self, index: usize) {
        let ledger = &mut *self.ledger.borrow_mut();
        let operation = &mut ledger.history.operations[index];
        operation.acknowledged.get_or_insert(self.driver.port.now());
        // A delete leaves no number behind, and a later write in the same transaction may hide an item's.
        let traceable = operation.writes().filter(|(write, changed)| {
            changed.is_some_and(|changed| changed > 0)
                && !matches!(write.effect, Effect::Delete)
                && (write.filter.collection == Collection::Accounts || !operation.is_transaction)
        });
        ledger.acknowledged.extend(traceable.map(|(write, _)| write.id));
    }

    /// Asks once for any operation's status, and says whether it is settled.
    pub(super) async fn ask_about(
        &mut self,
        index: usize,
        recovery_token: Option<&Document>,
    ) -> Result<bool, Violation> {
        let id = self.operation(index).id.expect("status is asked only of operations with an ID");
        let Some(status) = ask_status(&mut self.driver, id, recovery_token).await? else {
            self.count(Path::StatusPending);
            return Ok(false);
        };
        let earlier = self.operation(index).status.replace(status);
        ensure!(
            earlier.is_none_or(|earlier| earlier == status),
            Promise::SettledStatus,
            "{:?} was {earlier:?}",
            self.operation(index)
        );
        if earlier.is_none() && self.operation(index).told.is_none() {
            self.count(if status == Outcome::Committed { Path::UnknownWasCommitted } else { Path::UnknownWasAborted });
        }
        if status == Outcome::Committed {
            self.acknowledge(index);
        }
        Ok(true)
    }

    /// Deals with an operation whose outcome the replies left open. An item's writer must know before it goes on;
    /// any other is left to the janitor.
    pub(super) async fn resolve(&mut self, index: usize, recovery_token: Option<&Document>) -> Result<(), Violation> {
        let wrote_item = self.operation(index).writes().any(|(write, _)| write.filter.collection == Collection::Items);
        if !wrote_item {
            self.ledger.borrow_mut().abandoned.push(index);
            return Ok(());
        }
        while !self.ask_about(index, recovery_token).await? {
            self.driver.back_off().await;
        }
        if self.operation(index).status == Some(Outcome::Committed) {
            self.frontier = vec![Point::Commit(index)];
        }
        Ok(())
    }
}
