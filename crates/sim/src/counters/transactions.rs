//! Writes to the counters. Each is tried once.

use std::ops::RangeInclusive;

use bson::{Document, bson, doc};

use super::client::Client;
use super::model::{ANY_BALANCE, COUNTERS, Event, RECEIPTS, ReadTime, Row, Step, guarded, is_permanent, site_of};
use super::readers::Find;
use crate::client::{Transaction, ask_status};
use crate::history::Outcome;
use crate::violation::{Promise, Violation, ensure};

/// A credit is guarded from above, so that both kinds of bound bind.
const BALANCE_MAX: i64 = 12;

/// A transaction under way. Once a statement has failed, the rest are skipped.
struct Open {
    number: usize,
    transaction: Transaction,
    failed: bool,
}

impl Client {
    /// Before and after each statement, it reads with this chance.
    pub(super) async fn transfer(&mut self, reading: f64) -> Result<(), Violation> {
        let mut open = self.open();
        for step in [self.debit(), self.credit()] {
            self.perhaps_read(&mut open, reading).await?;
            self.update(&mut open, vec![step]).await?;
        }
        self.perhaps_read(&mut open, reading).await?;
        self.finish(open).await.map(drop)
    }

    pub(super) async fn batched_transfer(&mut self) -> Result<(), Violation> {
        let mut open = self.open();
        self.perhaps_read(&mut open, 0.2).await?;
        let mut steps = vec![if self.driver.dice.chance(0.8) { self.debit() } else { self.credit() }];
        for _ in 0..self.driver.dice.within(1..=2) {
            let counter = self.counter();
            if is_permanent(counter) && steps.iter().all(|step| step.counter != counter) {
                steps.push(add(counter, 1, ANY_BALANCE));
            }
        }
        self.driver.dice.shuffle(&mut steps);
        self.update(&mut open, steps).await?;
        self.finish(open).await.map(drop)
    }

    pub(super) async fn guard_against_skew(&mut self) -> Result<(), Violation> {
        let mut open = self.open();
        let (dice, counters) = (&mut self.driver.dice, self.cast.plan.counters);
        let (written, other, amount) = (dice.within(1..counters), dice.within(1..counters), dice.pick(&[-1, 1]));
        let mut order = [0, 1, 2];
        dice.shuffle(&mut order);
        for part in order {
            if part == 0 {
                self.update(&mut open, vec![add(0, amount, ANY_BALANCE)]).await?;
            } else if part == 1 {
                let find = self.find_one(other);
                self.find(&mut open, find).await?;
            } else {
                self.rewrite(&mut open, written, -amount).await?;
            }
        }
        self.finish(open).await.map(drop)
    }

    pub(super) async fn read_then_write(&mut self) -> Result<(), Violation> {
        let mut open = self.open();
        for amount in [-1, 1] {
            let counter = self.counter();
            self.rewrite(&mut open, counter, amount).await?;
        }
        self.finish(open).await.map(drop)
    }

    /// Reads two counters at once and writes back both, among other statements that may meet the same ones.
    pub(super) async fn revise_pair(&mut self) -> Result<(), Violation> {
        let mut open = self.open();
        let find = self.find_pair();
        let Some(body) = self.statement(&mut open, find.command()).await? else {
            return self.finish(open).await.map(drop);
        };
        for (counter, row) in self.note_found(open.number, &find, &body)?.0 {
            let mut steps = vec![Step { counter, guard: ANY_BALANCE, event: Event::Set(row.balance + 1) }];
            for _ in 0..self.driver.dice.within(0..3) {
                steps.push(add(counter, self.driver.dice.pick(&[-1, 1]), ANY_BALANCE));
            }
            if is_permanent(counter) && self.driver.dice.chance(0.3) {
                self.update(&mut open, std::mem::take(&mut steps)).await?;
            }
            for step in steps {
                self.update(&mut open, vec![step]).await?;
                self.perhaps_read(&mut open, 0.2).await?;
            }
        }
        self.finish(open).await.map(drop)
    }

    pub(super) async fn delete_or_upsert(&mut self) -> Result<(), Violation> {
        let mut open = self.open();
        let counter = if self.cast.plan.counters > 3 && self.driver.dice.chance(0.8) { 3 } else { self.counter() };
        let (event, command) = if !is_permanent(counter) && self.driver.dice.chance(0.3) {
            (Event::Deleted, doc! {"delete": COUNTERS, "deletes": [{"q": self.filter_on(counter), "limit": 1}]})
        } else {
            let mut update = change(open.number, &Event::Added(3));
            update.insert("$setOnInsert", doc! {"name": counter});
            let statement = doc! {"q": {"_id": counter, "site": site_of(counter)}, "u": update, "upsert": true};
            (Event::Added(3), doc! {"update": COUNTERS, "updates": [statement]})
        };
        if let Some(body) = self.statement(&mut open, command).await? {
            let event = match body.get_i32("n") {
                _ if body.contains_key("upserted") => Event::Inserted(3),
                Ok(0) => Event::Saw(None),
                _ => event,
            };
            self.operation(open.number).steps.push(Step { counter, guard: ANY_BALANCE, event });
        }
        self.finish(open).await.map(drop)
    }

    pub(super) async fn read_only_transaction(&mut self) -> Result<(), Violation> {
        let mut open = self.open();
        for _ in 0..3 {
            self.perhaps_read(&mut open, 1.0).await?;
        }
        self.finish(open).await.map(drop)
    }

    pub(super) async fn prove_progress(mut self) -> Result<(), Violation> {
        loop {
            self.driver.start_operation();
            let mut open = self.open();
            for counter in (0..self.cast.plan.counters).filter(|&counter| is_permanent(counter)) {
                self.update(&mut open, vec![add(counter, 1, ANY_BALANCE)]).await?;
            }
            if self.finish(open).await? {
                return Ok(());
            }
            self.driver.back_off().await;
        }
    }

    pub(super) async fn plain_write(&mut self) -> Result<(), Violation> {
        let step = if self.driver.dice.chance(0.5) { self.debit() } else { self.credit() };
        let (Event::Added(amount), true) = (&step.event, is_permanent(step.counter)) else { return Ok(()) };
        let (number, id) = (self.begin(ReadTime::Any), self.driver.next_id());
        // Only the second leaves `since` a number, and so can go ahead of pending increments.
        let update = if self.driver.dice.chance(0.3) {
            bson!({
                "$inc": {"balance": amount},
                "$rename": {"since": format!("before{number}")},
                "$push": {"plain": number as i64},
            })
        } else {
            bson!([{"$set": {
                "balance": {"$add": ["$balance", amount]},
                format!("before{number}"): "$since",
                "since": {"$literal": 0_i64},
                "plain": {"$concatArrays": [{"$ifNull": ["$plain", []]}, [number as i64]]},
            }}])
        };
        let filter = guarded(self.filter_on(step.counter), &step.guard);
        self.operation(number).is_plain_write = true;
        self.operation(number).steps.push(step);
        let command = doc! {"update": COUNTERS, "updates": [{"q": filter, "u": update}]};
        let (reply, _) = self.driver.retryable_write(id, command).await?;
        if reply.success().is_some_and(|body| body.get_i32("n").ok() == Some(1)) {
            self.operation(number).told = Some((Outcome::Committed, self.driver.port.now()));
        }
        Ok(())
    }

    fn debit(&mut self) -> Step {
        let amount = self.driver.dice.within(1..=4);
        add(self.counter(), -amount, amount..=i64::MAX)
    }

    fn credit(&mut self) -> Step {
        let amount = self.driver.dice.within(1..=3);
        add(self.counter(), amount, self.driver.dice.pick(&[ANY_BALANCE, i64::MIN..=BALANCE_MAX - amount]))
    }

    fn open(&mut self) -> Open {
        Open { number: self.begin(ReadTime::Any), transaction: self.driver.start_transaction(), failed: false }
    }

    async fn perhaps_read(&mut self, open: &mut Open, chance: f64) -> Result<(), Violation> {
        if self.driver.dice.chance(chance) {
            let find = self.any_find();
            self.find(open, find).await?;
        }
        Ok(())
    }

    async fn find(&mut self, open: &mut Open, find: Find) -> Result<Option<Row>, Violation> {
        let Some(body) = self.statement(open, find.command()).await? else { return Ok(None) };
        Ok(self.note_found(open.number, &find, &body)?.0.pop().map(|(_, row)| row))
    }

    /// Writes a balance computed from the one that it read.
    async fn rewrite(&mut self, open: &mut Open, counter: i32, amount: i64) -> Result<(), Violation> {
        let find = self.find_one(counter);
        let Some(row) = self.find(open, find).await? else { return Ok(()) };
        self.update(open, vec![Step { counter, guard: ANY_BALANCE, event: Event::Set(row.balance + amount) }]).await
    }

    /// A reply counts only the matches, so at most one of the statements may be able to miss.
    async fn update(&mut self, open: &mut Open, mut steps: Vec<Step>) -> Result<(), Violation> {
        let statement = |step: &Step| {
            doc! {"q": guarded(self.filter_on(step.counter), &step.guard), "u": change(open.number, &step.event)}
        };
        let command = doc! {"update": COUNTERS, "updates": steps.iter().map(statement).collect::<Vec<_>>()};
        let Some(body) = self.statement(open, command).await? else { return Ok(()) };
        let (matched, sent) = (body.get_i32("n").unwrap_or(-1), steps.len() as i32);
        let may_miss = steps.iter_mut().find(|step| step.guard != ANY_BALANCE || !is_permanent(step.counter));
        let sane = matched == sent || (matched == sent - 1 && may_miss.is_some());
        ensure!(
            sane && body.get_i32("nModified").ok() == Some(matched),
            Promise::SaneReply,
            "{sent} updates got {body}"
        );
        if let Some(missed) = may_miss.filter(|_| matched < sent) {
            missed.event = Event::Saw(None);
        }
        self.operation(open.number).steps.extend(steps);
        Ok(())
    }

    async fn statement(&mut self, open: &mut Open, command: Document) -> Result<Option<Document>, Violation> {
        if open.failed {
            return Ok(None);
        }
        let body = self.driver.statement(&mut open.transaction, command).await?.success().cloned();
        open.failed = body.is_none();
        self.dawdle().await;
        Ok(body)
    }

    /// Says whether it committed. It leaves nothing open, so that no lock outlasts the faults.
    async fn finish(&mut self, mut open: Open) -> Result<bool, Violation> {
        let written = |step: &&Step| !matches!(step.event, Event::Saw(_));
        let first_written = self.operation(open.number).steps.iter().find(written).map(|step| step.counter);
        if let Some(counter) = first_written {
            let site = site_of(counter + self.driver.dice.pick(&[0, 0, 1, 2]));
            let receipt = doc! {"_id": open.number as i64, "site": site, "receipt": open.number as i64};
            self.statement(&mut open, doc! {"insert": RECEIPTS, "documents": [receipt]}).await?;
        }
        let mut outcome = if open.failed {
            self.driver.abort(&open.transaction).await?;
            None
        } else if self.driver.dice.chance(0.05) {
            self.driver.abort(&open.transaction).await?.then_some(Outcome::Aborted)
        } else {
            self.driver.commit(&open.transaction).await?.0
        };
        while outcome.is_none() {
            outcome = ask_status(&mut self.driver, open.transaction.id, None).await?;
            if outcome.is_none() {
                self.driver.back_off().await;
            }
        }
        self.operation(open.number).told = first_written.and(outcome).map(|outcome| (outcome, self.driver.port.now()));
        Ok(outcome == Some(Outcome::Committed))
    }
}

fn add(counter: i32, amount: i64, guard: RangeInclusive<i64>) -> Step {
    Step { counter, guard, event: Event::Added(amount) }
}

fn change(number: usize, event: &Event) -> Document {
    let last = number as i64;
    match event {
        Event::Added(amount) => doc! {"$inc": {"balance": amount, "since": 1_i64}, "$set": {"last": last}},
        Event::Set(balance) => doc! {"$inc": {"since": 1_i64}, "$set": {"balance": balance, "last": last}},
        _ => unreachable!("only updates have a change"),
    }
}
