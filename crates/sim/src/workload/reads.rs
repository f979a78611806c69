//! Reads: by key, by index, and across groups in several batches.

use std::collections::BTreeMap;

use bson::{Bson, Document, doc};

use super::{CODES, Client, TAGS};
use crate::client::{DATABASE, Transaction};
use crate::coverage::Path;
use crate::dice::millis;
use crate::history::{Operation, Step};
use crate::model::{Collection, Filter, Key, Row};
use crate::violation::{Promise, Violation, ensure, violation};

/// Where a read's snapshot comes from.
pub(super) enum View<'a> {
    Fresh,
    Transaction(&'a mut Transaction),
    /// A snapshot session, whose first read chooses the time.
    Snapshot(&'a mut Option<Bson>),
}

pub(super) struct Form {
    pub batch_size: i32,
    pub sort: Option<(&'static str, i32)>,
    pub skip: i32,
    pub limit: Option<i32>,
}

impl Client {
    pub(super) async fn point_read(&mut self) -> Result<(), Violation> {
        let key = self.account();
        let filter = self.filter_on(key);
        let index = self.begin(Operation { fresh: true, ..Operation::default() });
        self.find(index, View::Fresh, filter).await.map(drop)
    }

    pub(super) async fn scan(&mut self) -> Result<(), Violation> {
        let filter = self.any_filter();
        let index = self.begin(Operation { fresh: true, ..Operation::default() });
        self.find(index, View::Fresh, filter).await.map(drop)
    }

    /// Asks for one key several times, so that it changes hands between the reads.
    pub(super) async fn unique_key_reads(&mut self) -> Result<(), Violation> {
        let filter = self.filter_by_unique_key();
        for _ in 0..4 {
            let index = self.begin(Operation { fresh: true, ..Operation::default() });
            if self.find(index, View::Fresh, filter.clone()).await?.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Every client has the same few favourites, so that groups are asked for one page again and again.
    pub(super) async fn favourite_page(&mut self) -> Result<(), Violation> {
        let (collection, tags, direction, skip, limit) = self.driver.dice.pick(&[
            (Collection::Accounts, 0..=TAGS, 1, 0, 4),
            (Collection::Accounts, 0..=TAGS, -1, 0, 3),
            (Collection::Accounts, 0..=2, -1, 2, 4),
            (Collection::Items, 0..=TAGS, 1, 0, 4),
            (Collection::Items, 1..=TAGS, -1, 1, 5),
        ]);
        let (mut time, is_fresh) = (None, self.driver.dice.chance(0.7));
        let frontier = (!is_fresh).then(|| std::mem::take(&mut self.frontier));
        let index = self.begin(Operation { fresh: is_fresh, ..Operation::default() });
        for _ in 0..if is_fresh { 1 } else { 2 } {
            let filter = Filter { tags: Some(tags.clone()), ..Filter::all(collection) };
            let form = Form { batch_size: 100, sort: Some(("tag", direction)), skip, limit: Some(limit) };
            let view = if is_fresh { View::Fresh } else { View::Snapshot(&mut time) };
            if self.find_as(index, view, filter, form).await?.is_none() {
                break;
            }
            self.dawdle().await;
        }
        frontier.into_iter().for_each(|frontier| self.frontier = frontier);
        Ok(())
    }

    /// Drivers send no `afterClusterTime` in a snapshot session, so it has no place in the session's order.
    pub(super) async fn snapshot_session(&mut self) -> Result<(), Violation> {
        let frontier = std::mem::take(&mut self.frontier);
        let index = self.begin(Operation::default());
        let mut time = None;
        for _ in 0..3 {
            let filter = self.any_filter();
            if self.find(index, View::Snapshot(&mut time), filter).await?.is_none() {
                break;
            }
            let pause = self.driver.dice.span(millis(1)..=millis(2000));
            self.driver.port.sleep(pause).await;
            self.driver.switch_router();
        }
        self.frontier = frontier;
        Ok(())
    }

    pub(super) fn any_filter(&mut self) -> Filter {
        if self.workload.global.is_some() && self.driver.dice.chance(0.75) {
            return self.filter_by_tag();
        }
        let account = self.account();
        let dice = &mut self.driver.dice;
        let all = Filter::all(dice.pick(&[Collection::Accounts, Collection::Accounts, Collection::Items]));
        let tag = dice.within(0..TAGS);
        match dice.within(0..9) {
            0 | 1 => all,
            2 => Filter { tags: Some(tag..=tag), ..all },
            3 => Filter { tags: Some(tag..=tag + 2), ..all },
            4 => Filter { site: Some(dice.within(0..3)), ..all },
            5 => Filter { ids: Some(account.id..=account.id + dice.within(0..4)), ..all },
            6 => Filter::one(account, true),
            _ => self.filter_by_unique_key(),
        }
    }

    /// A site's codes pass from one item to another.
    fn filter_by_unique_key(&mut self) -> Filter {
        let dice = &mut self.driver.dice;
        Filter { site: Some(dice.within(0..3)), code: Some(dice.within(0..CODES)), ..Filter::all(Collection::Items) }
    }

    /// Returns the documents, unless the cursor failed before its end.
    pub(super) async fn find(
        &mut self,
        index: usize,
        view: View<'_>,
        filter: Filter,
    ) -> Result<Option<Vec<Document>>, Violation> {
        if self.workload.global.is_some() && filter.tags.is_some() && self.driver.dice.chance(0.5) {
            let form = Form::page_by_balance(&mut self.driver.dice);
            return self.find_as(index, view, filter, form).await;
        }
        let dice = &mut self.driver.dice;
        let batch_size = dice.pick(&[1, 2, 5, 100, 100, 100]);
        let sort = dice.pick(&[None, None, Some(("_id", 1)), Some(("_id", -1)), Some(("tag", 1)), Some(("tag", -1))]);
        let limit = dice.chance(0.25).then(|| dice.within(1..5));
        self.find_as(index, view, filter, Form { batch_size, sort, skip: 0, limit }).await
    }

    pub(super) async fn find_as(
        &mut self,
        index: usize,
        mut view: View<'_>,
        filter: Filter,
        Form { batch_size, sort, skip, limit }: Form,
    ) -> Result<Option<Vec<Document>>, Violation> {
        let (collection, dice) = (filter.collection, &mut self.driver.dice);
        let mut conditions = filter.document();
        // Routers divide a list among its owners, and a range they do not.
        if let Some(ids) = filter.ids.clone().filter(|ids| (1..8).contains(&(ids.end() - ids.start()))) {
            conditions.extend(dice.chance(0.7).then(|| ("_id".to_owned(), doc! {"$in": Vec::from_iter(ids)}.into())));
        }
        let mut command = doc! {"find": collection.name(), "filter": conditions, "batchSize": batch_size};
        command.extend(sort.map(|(field, direction)| ("sort".to_owned(), doc! {field: direction}.into())));
        command.extend(limit.map(|limit: i32| ("limit".to_owned(), limit.into())));
        command.extend((skip > 0).then(|| ("skip".to_owned(), skip.into())));
        if filter.tags.is_some() && dice.chance(if self.workload.global.is_some() { 0.1 } else { 0.5 }) {
            command.insert("hint", doc! {"tag": 1});
        }
        if dice.chance(0.2) {
            command = as_aggregate(command);
        }
        match &view {
            View::Fresh => command = self.driver.causally(command),
            View::Snapshot(None) => drop(command.insert("readConcern", doc! {"level": "snapshot"})),
            View::Snapshot(Some(time)) => {
                drop(command.insert("readConcern", doc! {"level": "snapshot", "atClusterTime": time}))
            }
            View::Transaction(_) => {}
        }

        let (mut documents, mut batches) = (Vec::new(), 0);
        let complete = loop {
            let reply = match &mut view {
                View::Transaction(transaction) => self.driver.statement(transaction, command).await?,
                _ => self.driver.call(DATABASE, command).await?,
            };
            let Some(body) = reply.success() else { break false };
            let (cursor, id, batch) = parse_cursor(body).ok_or_else(|| violation!(Promise::SaneReply, "{body}"))?;
            if let View::Snapshot(time @ None) = &mut view {
                **time = cursor.get("atClusterTime").cloned();
                ensure!(time.is_some(), Promise::SaneReply, "a snapshot read did not give its time: {body}");
            }
            documents.extend(batch);
            batches += 1;
            if id == 0 {
                break true;
            }
            self.count(Path::GetMore);
            self.dawdle().await;
            command = doc! {"getMore": id, "collection": collection.name(), "batchSize": batch_size};
        };

        let mut rows = BTreeMap::new();
        for document in &documents {
            let (key, row) = parse_row(collection, document)?;
            ensure!(rows.insert(key, row).is_none(), Promise::Snapshot, "{filter:?} returned {key:?} twice");
        }
        if let Some((field, direction)) = sort {
            let sorted = documents.is_sorted_by_key(|document| document.get_i32(field).unwrap_or_default() * direction);
            ensure!(sorted, Promise::SaneReply, "not sorted by {field} {direction}: {documents:?}");
        }
        let count = documents.len() as i32;
        ensure!(limit.is_none_or(|limit| count <= limit), Promise::SaneReply, "more than {limit:?}: {documents:?}");
        let (cut_before, cut_after) = (skip > 0, limit == Some(count));
        let middle = sort.filter(|_| complete && (cut_before || cut_after)).and_then(|(field, direction)| {
            let value = |document: Option<&Document>| document?.get_i32(field).ok();
            // Rows that tie with either end may lie beyond it.
            let inward = if field == "_id" { 0 } else { direction };
            let from = if cut_before { value(documents.first())? + inward } else { -direction * i32::MAX };
            let to = if cut_after { value(documents.last())? - inward } else { direction * i32::MAX };
            Some(filter.clone().narrowed(field, if direction > 0 { from..=to } else { to..=from }))
        });
        if let Some(filter) = middle {
            let rows = rows.iter().filter_map(|(&key, &row)| Some((key, filter.select(key, Some(row))?))).collect();
            self.observe(index, Step::Read { filter, rows, complete: true });
        }
        if batches > 0 {
            self.observe(index, Step::Read { filter, rows, complete: complete && !cut_before && !cut_after });
        }
        Ok(complete.then_some(documents))
    }

    /// Now and then an application is slow between two requests, which keeps its snapshot and locks open.
    pub(super) async fn dawdle(&mut self) {
        if self.driver.dice.chance(0.1) && !self.closing() {
            let pause = self.driver.dice.span(millis(1)..=millis(1500));
            self.driver.port.sleep(pause).await;
        }
    }
}

fn as_aggregate(mut find: Document) -> Document {
    let stages = [("filter", "$match"), ("sort", "$sort"), ("skip", "$skip"), ("limit", "$limit")];
    let pipeline: Vec<_> =
        stages.iter().filter_map(|&(field, stage)| Some(doc! {stage: find.remove(field)?})).collect();
    let cursor = doc! {"batchSize": find.remove("batchSize")};
    let mut aggregate = doc! {"aggregate": find.remove("find"), "pipeline": pipeline, "cursor": cursor};
    aggregate.extend(find);
    aggregate
}

pub(crate) fn parse_cursor(body: &Document) -> Option<(&Document, i64, Vec<Document>)> {
    let cursor = body.get_document("cursor").ok()?;
    let batch = cursor.get_array("firstBatch").or_else(|_| cursor.get_array("nextBatch")).ok()?;
    let batch = batch.iter().map(|document| document.as_document().cloned()).collect::<Option<_>>()?;
    Some((cursor, cursor.get_i64("id").ok()?, batch))
}

pub(super) fn parse_row(collection: Collection, document: &Document) -> Result<(Key, Row), Violation> {
    Row::parse(collection, document).ok_or_else(|| violation!(Promise::Snapshot, "nobody wrote {document}"))
}
