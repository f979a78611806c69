//! Clients that watch the others: they ask for status, prove progress, and read the final state.

use super::Client;
use super::reads::{View, parse_row};
use crate::dice::millis;
use crate::history::{Operation, Step};
use crate::model::{Collection, Effect, Filter, WriteId};
use crate::violation::Violation;

impl Client {
    /// Settles what other clients abandoned, and asks again about what has finished.
    pub(crate) async fn sweep(mut self) -> Result<(), Violation> {
        while !self.closing() {
            let pause = self.driver.dice.span(millis(20)..=millis(400));
            self.driver.port.sleep(pause).await;
            while !self.closing() && self.settle_abandoned().await? {}
            self.driver.start_operation();

            let begun = self.ledger.borrow().history.operations.len();
            let recent = if self.driver.dice.chance(0.6) { begun.saturating_sub(8) } else { 0 };
            let Some(index) = (begun > 0).then(|| self.driver.dice.within(recent..begun)) else { continue };
            let Operation { id, told, status, .. } = *self.operation(index);
            if id.is_some() && (told.or(status).is_some() || self.workload.meddles) {
                self.ask_about(index, None).await?;
            }
        }
        Ok(())
    }

    /// A transaction that was abandoned on a live router keeps its locks for a minute, unless someone asks about it.
    pub(crate) async fn clear_up(mut self) -> Result<(), Violation> {
        while !self.ledger.borrow().auditing || !self.ledger.borrow().abandoned.is_empty() {
            if !self.settle_abandoned().await? {
                self.driver.back_off().await;
            }
        }
        Ok(())
    }

    /// Commits one transaction that writes to every account, and so to every group that holds any.
    pub(crate) async fn prove_progress(mut self) -> Result<(), Violation> {
        loop {
            self.driver.start_operation();
            let mut open = self.open();
            for key in self.workload.keys(Collection::Accounts) {
                let write = self.new_write(Filter::one(key, true), Effect::Add { amount: 0, tag: None });
                self.write_within(&mut open, write).await?;
            }
            if self.finish(open).await? {
                return Ok(());
            }
            self.driver.back_off().await;
        }
    }

    /// Settles every operation, asks again about a sample of the others, and reads everything.
    pub(crate) async fn audit(mut self) -> Result<(), Violation> {
        self.ledger.borrow_mut().auditing = true;
        let begun = self.ledger.borrow().history.operations.len();
        for index in 0..begun {
            let Operation { id, told, status, .. } = *self.operation(index);
            if id.is_some() && (told.or(status).is_none() || self.driver.dice.chance(0.2)) {
                self.driver.start_operation();
                while !self.ask_about(index, None).await? {
                    self.driver.back_off().await;
                }
            }
        }
        let through_index = Filter { tags: Some(0..=i32::MAX), ..Filter::all(Collection::Items) };
        self.read_to_end(Filter { collection: Collection::Accounts, ..through_index.clone() }).await?;
        self.read_to_end(through_index).await?;
        self.read_to_end(Filter::all(Collection::Items)).await?;
        for document in self.read_to_end(Filter::all(Collection::Accounts)).await? {
            let (key, _) = parse_row(Collection::Accounts, &document)?;
            self.ledger.borrow_mut().history.final_logs.insert(key, WriteId::log_of(&document).unwrap_or_default());
        }
        Ok(())
    }

    /// Settles the latest, which is the likeliest to hold locks still. Says whether there was one, and it is settled.
    async fn settle_abandoned(&mut self) -> Result<bool, Violation> {
        let Some(index) = self.ledger.borrow_mut().abandoned.pop() else { return Ok(false) };
        self.driver.start_operation();
        let settled = self.ask_about(index, None).await?;
        if !settled {
            self.ledger.borrow_mut().abandoned.push(index);
        }
        Ok(settled)
    }

    /// Reads until a cursor happens to have no limit, and survives.
    async fn read_to_end(&mut self, filter: Filter) -> Result<Vec<bson::Document>, Violation> {
        loop {
            let index = self.begin(Operation { fresh: true, ..Operation::default() });
            let documents = self.find(index, View::Fresh, filter.clone()).await?;
            let whole = matches!(&self.operation(index).steps[..], [Step::Read { filter, complete: true, .. }] if filter.ids.is_none());
            match documents {
                Some(documents) if whole => return Ok(documents),
                _ => self.driver.back_off().await,
            }
        }
    }
}
