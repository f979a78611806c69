//! Writes outside transactions.

use bson::{Bson, Document, doc};
use waybill_document::Code;

use super::reads::parse_row;
use super::{CODES, Client};
use crate::client::DATABASE;
use crate::coverage::Path;
use crate::history::{Operation, Outcome, Point, Step};
use crate::model::{Collection, Effect, Filter, Write};
use crate::violation::{Promise, Violation, violation};

impl Client {
    pub(super) async fn keyed_update(&mut self) -> Result<(), Violation> {
        let write = self.account_update();
        if self.driver.dice.chance(0.15) { self.write_once(write).await } else { self.write_alone(write).await }
    }

    /// Any group may hold a match, and a retry must not choose a second one.
    pub(super) async fn unkeyed_update(&mut self) -> Result<(), Violation> {
        let tag = self.tag();
        let effect = self.addition();
        let site = Some(self.account().site()).filter(|_| self.driver.dice.chance(0.4));
        let last = tag + if self.workload.global.is_some() { 0 } else { 2 };
        let write =
            self.new_write(Filter { tags: Some(tag..=last), site, ..Filter::all(Collection::Accounts) }, effect);
        if self.driver.dice.chance(0.3) { self.write_once(write).await } else { self.write_alone(write).await }
    }

    pub(super) async fn item_write(&mut self) -> Result<(), Violation> {
        let write = self.item_change();
        self.write_alone(write).await
    }

    /// Its statements commit one by one, so one status cannot describe it, and none is asked.
    pub(super) async fn update_batch(&mut self) -> Result<(), Violation> {
        let mut batch = Vec::new();
        for _ in 0..self.driver.dice.within(2..=5) {
            let (key, effect) = (self.account(), self.addition());
            let filter = self.filter_on(key);
            let write = self.new_write(filter, effect);
            batch.push((self.begin(unanswered(&write)), write));
        }
        let statements: Vec<_> = batch.iter().map(|(_, write)| write.update_statement()).collect();
        let is_ordered = self.driver.dice.chance(0.5);
        let command = doc! {"update": Collection::Accounts.name(), "updates": statements, "ordered": is_ordered};
        let id = self.driver.next_id();
        let (reply, _) = self.driver.retryable_write(id, command).await?;
        let Some(body) = reply.0.as_ref().filter(|body| body.contains_key("n")) else { return Ok(()) };
        let errors = Vec::from_iter(body.get_array("writeErrors").into_iter().flatten().filter_map(Bson::as_document));
        if errors.iter().any(|error| error.get_i32("code").ok() != Some(Code::MaxTimeMSExpired.0)) {
            return Ok(());
        }
        // Its time has run out, and the writes that it says were not made must never be.
        for place in (0..batch.len()).rev() {
            let mut failed = errors.iter().filter_map(|error| error.get_i32("index").ok());
            if failed.any(|failed| failed == place as i32 || is_ordered && failed < place as i32) {
                self.conclude(batch.remove(place).0, Outcome::Aborted);
            }
        }
        if body.get_i32("n").ok() != Some(batch.len() as i32) {
            return Err(violation!(Promise::SaneReply, "{batch:?} got {body}"));
        }
        if batch.is_empty() {
            return Ok(());
        }
        let frontier = batch.iter().map(|(index, _)| Point::Commit(*index)).collect();
        for (index, write) in batch {
            self.operation(index).steps = vec![Step::Write { write, changed: Some(1), image: None }];
            self.conclude(index, Outcome::Committed);
        }
        self.frontier = frontier;
        Ok(())
    }

    pub(super) fn addition(&mut self) -> Effect {
        Effect::Add { amount: self.driver.dice.within(-5..=5), tag: self.driver.dice.chance(0.6).then(|| self.tag()) }
    }

    pub(super) fn account_update(&mut self) -> Write {
        let (key, effect) = (self.account(), self.addition());
        let balance_min = self.driver.dice.chance(0.3).then(|| self.driver.dice.within(10..30));
        let filter = Filter { balance_min, ..self.filter_on(key) };
        self.new_write(filter, effect)
    }

    pub(super) fn item_change(&mut self) -> Write {
        let (key, addition) = (self.own_item(), self.addition());
        let (tag, code) = (self.tag(), self.driver.dice.within(0..CODES));
        let (filter, effect) = match self.driver.dice.within(0..4) {
            0 => (Filter::one(key, true), Effect::Insert { tag, code }),
            1 => (Filter::one(key, true), Effect::Upsert { tag, code }),
            2 => (self.filter_on(key), addition),
            _ => (self.filter_on(key), Effect::Delete),
        };
        self.new_write(filter, effect)
    }

    pub(super) fn command_for(&mut self, write: &Write) -> Document {
        let is_update = !write.many && !matches!(write.effect, Effect::Insert { .. } | Effect::Delete);
        if is_update && !self.workload.crowded && self.driver.dice.chance(0.4) {
            write.find_and_modify()
        } else {
            write.command()
        }
    }

    pub(super) async fn write_alone(&mut self, write: Write) -> Result<(), Violation> {
        let id = self.driver.next_id();
        let index = self.begin(Operation { id: Some(id), ..unanswered(&write) });
        let command = self.command_for(&write);
        let (reply, retried) = self.driver.retryable_write(id, command).await?;
        if let Some(body) = reply.success() {
            self.operation(index).steps = vec![answered(write, body)?];
            self.conclude(index, Outcome::Committed);
            if retried {
                self.count(Path::WriteRetried);
            }
        } else if reply.error() == Some(Code::DuplicateKey) && !retried {
            // As in MongoDB, an error speaks only of the copy that met it.
            self.count(Path::DuplicateKey);
            self.conclude(index, Outcome::Aborted);
        } else {
            self.resolve(index, None).await?;
        }
        Ok(())
    }

    /// With retries switched off, the router must still apply it at most once.
    async fn write_once(&mut self, write: Write) -> Result<(), Violation> {
        let index = self.begin(unanswered(&write));
        let command = self.command_for(&write);
        let command = self.driver.causally(command);
        if let Some(body) = self.driver.call(DATABASE, command).await?.success() {
            self.operation(index).steps = vec![answered(write, body)?];
            self.conclude(index, Outcome::Committed);
        }
        Ok(())
    }
}

fn unanswered(write: &Write) -> Operation {
    let steps = vec![Step::Write { write: write.clone(), changed: None, image: None }];
    Operation { fresh: true, steps, ..Operation::default() }
}

pub(super) fn answered(write: Write, body: &Document) -> Result<Step, Violation> {
    let counts = body.get_document("lastErrorObject").unwrap_or(body);
    let changed = counts.get_i32("n").map_err(|_| violation!(Promise::SaneReply, "{write:?} got {body}"))?;
    let image = body.get_document("value").ok().map(|image| parse_row(write.filter.collection, image)).transpose()?;
    Ok(Step::Write { write, changed: Some(changed as u32), image })
}
