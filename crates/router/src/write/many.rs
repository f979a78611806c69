//! `updateMany` and `deleteMany`: one read of the matching `_id`s, then a statement for each, which checks the filter
//! again. Outside a transaction each commits alone.
//!
//! Invariant: a document that matches throughout is written exactly once, whatever fails over and wherever it goes.
//! A statement follows a range that moves, and meets its own receipt there. A document that changes its shard key is
//! sought again by its `_id`, but only after its statement has matched nothing, which that statement's receipt makes final.
//!
//! Another document may take the `_id` and shard key that it left. So at first a statement matches only a document that
//! has not been written since the read. One that has is sought too. If nothing else has its `_id`, its second statement
//! asks only that it has stayed in its group, since a busy document might never be found unchanged.
//!
//! A move's copy looks newly written. So its donor is asked whether the document was unchanged until the handover. If so, it
//! is the same one for as long as its new owner has not written it either, whatever else has its `_id`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bson::{RawArrayBuf, cstr, rawdoc};
use waybill_catalog::Route;
use waybill_document::{Code, field, key, trusted};
use waybill_protocol::{Document, GroupId, Query, Rule, Statement, StatementResult, Tenure, Timestamp, Yield};

use super::op::id_of;
use super::send::Round;
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::Scope;
use crate::read::{Scan, ScanPlan};
use crate::{Applied, Operation, WriteOp};

const TRANSACTION_DOCUMENTS_MAX: usize = 1_000_000;
const BYTES_PER_STRETCH: usize = 128 << 10;
const STRETCH_MAX: usize = 16;

/// One `updateMany` or `deleteMany` whose read has begun. From here on it must not start again, so it fails with a
/// `Cause` and never with `Fault::Moved`.
struct ManyWrite<'a> {
    operation: &'a mut Operation,
    write: &'a WriteOp,
    route: Arc<Route>,
    scan: Scan,
    scanned_at: Timestamp,
    /// To be written before the scan goes on. Each is a `Target::only`.
    found: VecDeque<Document>,
    total: Applied,
}

impl Operation {
    /// `None` if it is an upsert that matched nothing. It is then no longer `multi`, and must be run again.
    pub(super) async fn write_many(
        &mut self,
        route: &Arc<Route>,
        write: &mut WriteOp,
    ) -> Result<Option<Applied>, Fault> {
        write.check()?;
        let query = Query { sort: None, ..write.query().ok_or_else(unexpected_reply)?.clone() };
        let scan = Scan::open(self, route.clone(), ScanPlan::whole(query, Yield::Ids)).await?;
        let (route, scanned_at, found, total) = (route.clone(), self.read_time, VecDeque::new(), Applied::default());
        let total = ManyWrite { operation: self, write, route, scan, scanned_at, found, total }.run().await?;
        if let (0, WriteOp::Update { upsert: true, multi, .. }) = (total.matched, write) {
            *multi = false;
            return Ok(None);
        }
        Ok(Some(total))
    }
}

impl ManyWrite<'_> {
    async fn run(mut self) -> Result<Applied, Cause> {
        let in_transaction = self.operation.transaction().is_some();
        // A transaction sees its own writes, so a scan that was still going could meet a document again.
        while in_transaction && let Some((_, id)) = self.scan.next(self.operation).await? {
            self.found.push_back(id);
            if self.found.len() > TRANSACTION_DOCUMENTS_MAX {
                let message = format!("a write in a transaction may match {TRANSACTION_DOCUMENTS_MAX} documents");
                return Err(Cause::new(Code::TransactionTooLarge, message));
            }
        }
        loop {
            let ids = self.next_round().await?;
            if ids.is_empty() {
                return Ok(self.total);
            }
            let missed = self.write_each(&ids).await?;
            if !missed.is_empty() && self.follows() {
                let missed = self.follow_moves(missed).await?;
                if !missed.is_empty() {
                    self.follow(&missed).await?;
                }
            }
        }
    }

    /// To a transaction, a document that has left since its snapshot is a write conflict.
    fn follows(&self) -> bool {
        let may_travel = self.route.shard_key().is_some_and(|key| key.paths().any(|path| path != "_id"));
        may_travel && self.operation.transaction().is_none() && Rule::FollowDocuments.holds()
    }

    async fn next_round(&mut self) -> Result<Vec<Document>, Cause> {
        // The filter and the update are sent once for all of a round's statements, so long ones get longer rounds.
        let stretch = self.write.bytes().div_ceil(BYTES_PER_STRETCH).clamp(1, STRETCH_MAX);
        let (mut ids, mut bytes) = (Vec::new(), 0);
        let tenure = self.follows().then_some(Tenure::UnchangedSince(self.scanned_at));
        let with_tenure = |(_, id)| tenure.map(|tenure| tenure.add_to(&id)).unwrap_or(id);
        while Round::has_room(ids.len() / stretch, bytes) {
            let next = match self.found.pop_front() {
                None => self.scan.next(self.operation).await?.map(with_tenure),
                found => found,
            };
            let Some(id) = next else { break };
            bytes += id.len();
            ids.push(id);
        }
        Ok(ids)
    }

    /// Returns those whose statements matched nothing.
    async fn write_each(&mut self, ids: &[Document]) -> Result<Vec<Document>, Cause> {
        // A statement that follows its range to another group keeps its number, and so meets its receipt there.
        let lent = self.operation.transaction().is_none().then(|| self.operation.worker.lend_id());
        let lent_id = lent.as_ref().map(|lent| lent.id);
        let (mut numbers, mut missed) = (Vec::from_iter(0..ids.len() as u32), Vec::new());
        while !numbers.is_empty() {
            let mut round = Round::default();
            for number in numbers.drain(..) {
                let id = &ids[number as usize];
                let group = owner(&self.route, id).ok_or_else(|| self.scan.interrupted(self.operation))?;
                round.push(group, Statement { number, change: self.write.change(Some(id.clone()), None) }, 0);
            }
            for run in self.operation.send_round(&self.route, round, lent_id, true).await? {
                let Some(mut results) = run.results.map(Vec::into_iter) else {
                    numbers.extend(run.numbers);
                    continue;
                };
                for number in run.numbers {
                    let id = &ids[number as usize];
                    let result = match (results.next(), lent_id) {
                        // A change of shard key stopped the run here.
                        (None | Some(StatementResult::SearchTooLong), Some(lent_id)) => {
                            let (name, found) = ((lent_id, number), (run.group, id.clone()));
                            let writing = self.operation.write_as_transaction(&self.route, self.write, name, found);
                            Fault::unless_moved(writing.await)?
                        }
                        (result, _) => Some(result.ok_or_else(unexpected_reply)?),
                    };
                    match result.map(Applied::from_result).transpose()? {
                        None => numbers.push(number),
                        Some(Applied { matched: 0, .. }) => missed.push(id.clone()),
                        Some(applied) => {
                            self.total.matched += applied.matched;
                            self.total.modified += applied.modified;
                        }
                    }
                }
            }
            if !numbers.is_empty() {
                self.update_route().await?;
            }
        }
        Ok(missed)
    }

    /// Queues the missed documents that a move took away unchanged, and returns the others.
    async fn follow_moves(&mut self, missed: Vec<Document>) -> Result<Vec<Document>, Cause> {
        // A range may have left and come back, without its statements being planned again.
        let latest = self.operation.worker.process().routes.get(&self.route.entry().namespace);
        let route = latest.filter(|latest| latest.entry().id == self.route.entry().id).unwrap_or(self.route.clone());
        let (mut by_move, mut others) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for id in missed {
            match next_move(&route, &id) {
                Some(times) => by_move.entry(times).or_default().push(id),
                None => others.push(id),
            }
        }
        for ((since, moved_at), ids) in by_move {
            let before_move = Some(Timestamp(moved_at.0 - 1));
            let (unchanged, _) = self.find_by_id(&ids, before_move, Yield::IdsUnchangedSince(since)).await?;
            let mut ids = BTreeSet::from_iter(ids);
            let carried = unchanged.iter().filter(|id| ids.remove(&Tenure::UnchangedSince(since).add_to(id)));
            self.found.extend(carried.map(|id| Tenure::UnchangedSince(moved_at).add_to(id)));
            others.extend(ids);
        }
        Ok(others)
    }

    /// Looks for the missed documents in every group at one time, and queues those that still match.
    async fn follow(&mut self, missed: &[Document]) -> Result<(), Cause> {
        let (found, found_at) = self.find_by_id(missed, None, Yield::Ids).await?;
        // An `_id` is all that a document keeps when it travels. If two have it, one may have been updated already.
        if matches!(self.write, WriteOp::Update { .. }) && !found.is_empty() {
            let (scanned, _) = self.find_by_id(&found, Some(self.scanned_at), Yield::Ids).await?;
            if let Some(shared) = repeated_id(&found).or_else(|| repeated_id(&scanned)) {
                let id = bson::Document::try_from(trusted(&id_of(shared)?)).unwrap_or_default();
                let message = format!(
                    "several documents have {id}, and one of them was changed, moved or deleted during the update, \
                     which has stopped part-way since it cannot tell which"
                );
                return Err(Cause::new(Code::QueryPlanKilled, message));
            }
        }
        self.found.extend(found.iter().map(|id| Tenure::PresentSince(found_at).add_to(id)));
        Ok(())
    }

    /// The write's matches that have one of these `_id`s, at some time or else now, and that time.
    async fn find_by_id(
        &mut self,
        ids: &[Document],
        at: Option<Timestamp>,
        yields: Yield,
    ) -> Result<(Vec<Document>, Timestamp), Cause> {
        let ids: RawArrayBuf = ids.iter().filter_map(|id| field(trusted(id), "_id")).collect();
        let mut filter = trusted(&self.write.query().ok_or_else(unexpected_reply)?.filter).to_owned();
        filter.append(cstr!("_id"), rawdoc! { "$in": ids });
        let plan = ScanPlan::whole(Query { filter: filter.into_bytes().into(), sort: None, hint: None }, yields);
        let mut reader = self.operation.worker.operation(at.map_or(Scope::Plain, |at| Scope::Snapshot(Some(at))));
        let mut scan = loop {
            match Fault::unless_moved(Scan::open(&mut reader, self.route.clone(), plan.clone()).await)? {
                Some(scan) => break scan,
                None => self.update_route().await?,
            }
        };
        let mut found = Vec::new();
        while let Some((_, id)) = scan.next(&reader).await? {
            found.push(id);
        }
        Ok((found, reader.read_time))
    }

    async fn update_route(&mut self) -> Result<(), Cause> {
        let later = self.operation.worker.route_after(&self.route).await?;
        let later = later.filter(|later| later.entry().id == self.route.entry().id);
        self.route = later.ok_or_else(|| self.scan.interrupted(self.operation))?;
        Ok(())
    }
}

/// The time since which the named document must be unchanged, and when its range first moved after that.
fn next_move(route: &Route, id: &Document) -> Option<(Timestamp, Timestamp)> {
    let Tenure::UnchangedSince(since) = Tenure::of(id)? else { return None };
    let key = trusted(id).get_binary("key").ok()?;
    let moved = route.entry().moves.past.iter().find(|moved| moved.time > since && moved.keys.contains(key.bytes))?;
    Some((since, moved.time))
}

fn repeated_id(documents: &[Document]) -> Option<&Document> {
    let mut seen = BTreeMap::new();
    documents.iter().find_map(|document| {
        let mut id = Vec::new();
        key::encode(field(trusted(document), "_id")?, &mut id);
        seen.insert(id, document)
    })
}

/// Unknown for a document that was found before its collection was sharded, once ranges have moved.
fn owner(route: &Route, id: &Document) -> Option<GroupId> {
    match (trusted(id).get_binary("key"), route.groups()) {
        (Ok(key), _) => Some(route.owner_of_key(key.bytes)),
        (_, &[group]) => Some(group),
        _ => None,
    }
}
