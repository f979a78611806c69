//! Transactions. Each is tried once; the client's next operation stands for a driver's rerun.

use bson::{Document, doc};

use super::Client;
use super::reads::{View, parse_row};
use super::writes::answered;
use crate::client::Transaction;
use crate::coverage::Path;
use crate::history::{Operation, Outcome, Step};
use crate::model::{Collection, Effect, Filter, Key, Write};
use crate::violation::{Promise, Violation, ensure};

/// A transaction under way. Once a statement has failed, the rest are skipped.
pub(super) struct Open {
    index: usize,
    transaction: Transaction,
    failed: bool,
    /// A request went unanswered, and may yet arrive.
    unsure: bool,
}

impl Client {
    /// Writes a balance computed from the one that it read, so a lost update would lose money.
    pub(super) async fn read_then_transfer(&mut self) -> Result<(), Violation> {
        let mut open = self.open();
        let amount = self.driver.dice.within(1..=5);
        for (key, amount) in [(self.account(), -amount), (self.account(), amount)] {
            let filter = self.filter_on(key);
            if let [document] = &self.read_within(&mut open, filter.clone()).await?[..] {
                let (_, row) = parse_row(key.collection, document)?;
                let write = self.new_write(filter, Effect::SetBalance(row.balance + amount));
                self.write_within(&mut open, write).await?;
            }
        }
        self.finish(open).await.map(drop)
    }

    /// Writes blindly, so it can share a hot document, or wait for it and move its snapshot. Any read must hold.
    pub(super) async fn guarded_transfer(&mut self) -> Result<(), Violation> {
        let mut open = self.open();
        self.perhaps_read_account(&mut open).await?;
        let source =
            if self.workload.crowded { Key { collection: Collection::Accounts, id: 0 } } else { self.account() };
        let shares = self.driver.dice.within(1..=3);
        let held = self.ledger.borrow().balances.get(&source).copied().filter(|_| self.driver.dice.chance(0.5));
        let loose = if self.workload.crowded { i32::MIN } else { 2 * shares };
        let least = held.map_or(loose, |held| held - self.driver.dice.within(0..12));
        let guard = Filter { balance_min: Some(least), ..self.filter_on(source) };
        let debit = self.new_write(guard, Effect::Add { amount: -2 * shares, tag: None });
        if self.write_within(&mut open, debit).await? > 0 {
            let mut credits = Vec::new();
            for _ in 0..shares {
                let target = self.account();
                let filter = self.filter_on(target);
                credits.push(self.new_write(filter, Effect::Add { amount: 2, tag: None }));
            }
            if self.driver.dice.chance(0.3) {
                self.write_batch_within(&mut open, credits).await?;
            } else {
                for credit in credits {
                    self.write_within(&mut open, credit).await?;
                }
            }
        }
        self.perhaps_read_account(&mut open).await?;
        self.finish(open).await.map(drop)
    }

    pub(super) async fn mixed_transaction(&mut self) -> Result<(), Violation> {
        let mut open = self.open();
        for _ in 0..self.driver.dice.within(1..=6) {
            let write = match self.driver.dice.within(0..10) {
                0..4 => {
                    let filter = self.any_filter();
                    self.read_within(&mut open, filter).await?;
                    continue;
                }
                4 => {
                    let (tag, effect) = (self.tag(), self.addition());
                    let filter = Filter { tags: Some(tag..=tag), ..Filter::all(Collection::Accounts) };
                    Write { many: true, ..self.new_write(filter, effect) }
                }
                // An item's order is its writer's only if each write sees the one before.
                5 | 6 if self.driver.lock_predictor.causal => self.item_change(),
                _ => self.account_update(),
            };
            self.write_within(&mut open, write).await?;
        }
        open.failed |= self.driver.dice.chance(0.05);
        self.finish(open).await.map(drop)
    }

    pub(super) async fn read_only_transaction(&mut self) -> Result<(), Violation> {
        let mut open = self.open();
        for _ in 0..self.driver.dice.within(2..=4) {
            let filter = self.any_filter();
            self.read_within(&mut open, filter).await?;
        }
        self.finish(open).await.map(drop)
    }

    pub(super) fn open(&mut self) -> Open {
        let transaction = self.driver.start_transaction();
        let index = self.begin(Operation {
            id: Some(transaction.id),
            is_transaction: true,
            fresh: true,
            ..Operation::default()
        });
        Open { index, transaction, failed: false, unsure: false }
    }

    async fn read_within(&mut self, open: &mut Open, filter: Filter) -> Result<Vec<Document>, Violation> {
        if open.failed {
            return Ok(Vec::new());
        }
        let documents = self.find(open.index, View::Transaction(&mut open.transaction), filter).await?;
        open.failed = documents.is_none();
        self.dawdle().await;
        Ok(documents.unwrap_or_default())
    }

    async fn perhaps_read_account(&mut self, open: &mut Open) -> Result<(), Violation> {
        if self.driver.dice.chance(0.3) {
            let key = Key { id: self.driver.dice.within(0..self.workload.accounts), collection: Collection::Accounts };
            self.read_within(open, Filter::one(key, true)).await?;
        }
        Ok(())
    }

    /// For updates that are sure to match.
    async fn write_batch_within(&mut self, open: &mut Open, writes: Vec<Write>) -> Result<(), Violation> {
        let statements: Vec<_> = writes.iter().map(Write::update_statement).collect();
        let command = doc! {"update": Collection::Accounts.name(), "updates": statements};
        let reply = self.driver.statement(&mut open.transaction, command).await?;
        let Some(body) = reply.success() else {
            let steps = writes.into_iter().map(|write| Step::Write { write, changed: None, image: None });
            self.operation(open.index).steps.extend(steps);
            (open.failed, open.unsure) = (true, reply.0.is_none());
            return Ok(());
        };
        ensure!(body.get_i32("n").ok() == Some(writes.len() as i32), Promise::SaneReply, "{writes:?} got {body}");
        for write in writes {
            self.observe(open.index, Step::Write { write, changed: Some(1), image: None });
        }
        Ok(())
    }

    /// Returns how many documents it changed.
    pub(super) async fn write_within(&mut self, open: &mut Open, write: Write) -> Result<u32, Violation> {
        if open.failed {
            return Ok(0);
        }
        let command = self.command_for(&write);
        let reply = self.driver.statement(&mut open.transaction, command).await?;
        let Some(body) = reply.success() else {
            self.operation(open.index).steps.push(Step::Write { write, changed: None, image: None });
            (open.failed, open.unsure) = (true, reply.0.is_none());
            return Ok(0);
        };
        let step = answered(write, body)?;
        let changed = if let Step::Write { changed: Some(changed), .. } = step { changed } else { 0 };
        self.observe(open.index, step);
        self.dawdle().await;
        Ok(changed)
    }

    /// Says whether the client knows that it committed.
    pub(super) async fn finish(&mut self, open: Open) -> Result<bool, Violation> {
        let Open { index, mut transaction, failed, unsure } = open;
        transaction.recovery_token.take_if(|_| self.driver.dice.chance(0.1));
        if self.workload.falls_silent && !self.closing() && self.driver.dice.chance(0.03) {
            self.conclude(index, Outcome::Aborted);
            self.driver.start_session();
            return Ok(false);
        }
        if failed {
            self.conclude(index, Outcome::Aborted);
            if !self.driver.abort(&transaction).await? || unsure {
                self.ledger.borrow_mut().abandoned.push(index);
            }
            return Ok(false);
        }

        let (outcome, retried) = self.driver.commit(&transaction).await?;
        let Some(outcome) = outcome else {
            // If it shared a document, it is as if it ran at its commit time, which this client has not seen.
            if self.operation(index).writes().any(|(write, _)| matches!(write.effect, Effect::Add { .. })) {
                let followed = self.operation(index).follows.clone();
                self.frontier = followed;
            }
            let token = transaction.recovery_token.as_ref().filter(|_| self.driver.dice.chance(0.5));
            return self.resolve(index, token).await.map(|()| false);
        };
        let wrote = self.operation(index).writes().next().is_some();
        if wrote {
            self.conclude(index, outcome);
            self.count(match (outcome, retried) {
                (Outcome::Committed, false) => Path::Committed,
                (Outcome::Committed, true) => Path::CommitRetryCommitted,
                (Outcome::Aborted, false) => Path::CommitRefused,
                (Outcome::Aborted, true) => Path::CommitRetryAborted,
            });
        }
        if wrote && self.driver.dice.chance(0.1) {
            self.driver.switch_router();
            let (again, _) = self.driver.commit(&transaction).await?;
            let agrees = again.is_none_or(|again| again == outcome);
            ensure!(agrees, Promise::SettledStatus, "a second commit gave {again:?}: {:?}", self.operation(index));
        }
        Ok(outcome == Outcome::Committed)
    }
}
