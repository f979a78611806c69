//! Joins and `$out`. Each is one read, so what it returns or writes joins the history like any other.

use std::collections::{BTreeMap, BTreeSet};

use bson::{Bson, Document, doc};

use super::Client;
use super::reads::{parse_cursor, parse_row};
use crate::client::DATABASE;
use crate::coverage::Path;
use crate::dice::millis;
use crate::history::{Operation, Step};
use crate::model::{Collection, Filter, Key, Row};
use crate::violation::{Promise, Violation, ensure, violation};

const COPY: &str = "copy";

impl Client {
    /// Some accounts, each with the accounts or items that have its tag.
    pub(super) async fn join(&mut self) -> Result<(), Violation> {
        let filter = Filter { collection: Collection::Accounts, ..self.any_filter() };
        let from = self.driver.dice.pick(&[Collection::Accounts, Collection::Items]);
        let by_pipeline =
            doc! {"let": {"tag": "$tag"}, "pipeline": [{"$match": {"$expr": {"$eq": ["$tag", "$$tag"]}}}]};
        let mut lookup = self.driver.dice.pick(&[doc! {"localField": "tag", "foreignField": "tag"}, by_pipeline]);
        lookup.extend(doc! {"from": from.name(), "as": "joined"});
        let pipeline = [doc! {"$match": filter.document()}, doc! {"$lookup": lookup}].to_vec();
        let command = doc! {"aggregate": Collection::Accounts.name(), "pipeline": pipeline, "cursor": {}};

        let index = self.begin(Operation { fresh: true, ..Operation::default() });
        let Some(accounts) = self.read_whole(self.driver.causally(command)).await? else { return Ok(()) };
        for account in &accounts {
            let joined = account.get_array("joined").map_err(|_| violation!(Promise::SaneReply, "{account}"))?;
            let joined: Vec<_> = joined.iter().filter_map(Bson::as_document).cloned().collect();
            let tag = parse_row(Collection::Accounts, account)?.1.tag;
            let filter = Filter { tags: Some(tag..=tag), ..Filter::all(from) };
            self.observe(index, Step::Read { filter, rows: rows_of(from, &joined)?, complete: true });
            self.count(Path::Joined);
        }
        let rows = rows_of(Collection::Accounts, &accounts)?;
        self.observe(index, Step::Read { filter, rows, complete: true });
        Ok(())
    }

    /// Replaces one collection with all the accounts, again and again. It must always hold exactly one `$out`'s results.
    pub(crate) async fn copy_accounts(mut self) -> Result<(), Violation> {
        let (mut acknowledged, mut unanswered) = (None, BTreeSet::new());
        while !self.closing() {
            let pause = self.driver.dice.span(millis(10)..=millis(500));
            self.driver.port.sleep(pause).await;
            self.driver.start_operation();
            let index = self.begin(Operation { fresh: true, ..Operation::default() });
            let pipeline = [doc! {"$set": {"operation": index as i32}}, doc! {"$out": COPY}].to_vec();
            let command = doc! {"aggregate": Collection::Accounts.name(), "pipeline": pipeline, "cursor": {}};
            match self.driver.call(DATABASE, command).await?.success() {
                Some(_) => acknowledged = Some(index),
                None => drop(unanswered.insert(index)),
            }

            self.driver.switch_router();
            let Some(copy) = self.read_whole(doc! {"find": COPY}).await? else { continue };
            let writers: BTreeSet<_> = copy.iter().map(|it| Some(it.get_i32("operation").ok()? as usize)).collect();
            ensure!(writers.len() <= 1, Promise::Snapshot, "several `$out`s made {copy:?}");
            // One that went unanswered may take effect at any time.
            let writer = writers.first().copied().flatten();
            let is_due = writer == acknowledged || writer.is_some_and(|writer| unanswered.contains(&writer));
            ensure!(is_due, Promise::Durable, "`$out` {acknowledged:?} was acknowledged, and left {copy:?}");
            if let Some(writer) = writer {
                let (filter, rows) = (Filter::all(Collection::Accounts), rows_of(Collection::Accounts, &copy)?);
                self.operation(writer).steps.push(Step::Read { filter, rows, complete: true });
                self.count(if Some(writer) == acknowledged { Path::Replaced } else { Path::ReplacedUnanswered });
            }
        }
        Ok(())
    }

    /// Absent if the cursor failed before its end.
    pub(super) async fn read_whole(&mut self, mut command: Document) -> Result<Option<Vec<Document>>, Violation> {
        let (collection, mut documents) = (command.values().next().cloned(), Vec::new());
        loop {
            let reply = self.driver.call(DATABASE, command).await?;
            let Some(body) = reply.success() else { return Ok(None) };
            let (_, id, batch) = parse_cursor(body).ok_or_else(|| violation!(Promise::SaneReply, "{body}"))?;
            documents.extend(batch);
            if id == 0 {
                return Ok(Some(documents));
            }
            command = doc! {"getMore": id, "collection": &collection};
        }
    }
}

pub(super) fn rows_of(collection: Collection, documents: &[Document]) -> Result<BTreeMap<Key, Row>, Violation> {
    let rows: BTreeMap<_, _> = documents.iter().map(|it| parse_row(collection, it)).collect::<Result<_, _>>()?;
    ensure!(rows.len() == documents.len(), Promise::Snapshot, "a document is twice among {documents:?}");
    Ok(rows)
}
