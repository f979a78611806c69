//! `updateMany` and `deleteMany`: one read of the matching `_id`s, then a statement for each, which checks the filter
//! again. Outside a transaction each commits alone.
//!
//! Invariant: a document that matches throughout is written exactly once, whatever fails over and wherever it goes.
//! A statement follows a range that moves, and meets its own receipt there. A document that changes its shard key is
//! sought again by its `_id`, but only after its statement has matched nothing, which that statement's receipt makes final.
//!
//! Another document may take the `_id` and shard key that it left. So a statement matches only a document that has had
//! a `DocumentIncarnation` since it was found. A move's copy has none, so its donor is asked whether it had one until the handover.
//!
//! An `_id` is all that a document keeps when it changes its shard key. So a twin can be followed only if all the other
//! matches with its `_id` have stayed where they were.
//!
//! A document that was found before the shard key was refined is named by too short a key. It is given its whole name, by a read
//! of the time when it was found, before it is written or compared with any that was found later.
//!
//! A document may have gone again each time that it is found. The write then gets the right of way; see `starvation`.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;

use bson::{RawArrayBuf, cstr, rawdoc};
use waybill_catalog::Route;
use waybill_document::{Code, encode_id, field, trusted};
use waybill_protocol::{
    Document, DocumentIncarnation, GroupId, Query, Rule, Statement, StatementResult, Timestamp, TransactionId, Yield,
    request,
};

use super::batch::is_unsettled;
use super::families::{Families, Name, name_of};
use super::key_order::KeyOrder;
use super::op::{Applied, WriteOp};
use super::send::Round;
use super::starvation::{Seniority, Starvation};
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::{Operation, Scope};
use crate::read::{Scan, ScanPlan, shared};

const TRANSACTION_DOCUMENTS_MAX: usize = 1_000_000;
const BYTES_PER_STRETCH: usize = 128 << 10;
const STRETCH_MAX: usize = 16;

/// The statements whose route was stale, and that have had no result since, each with the last group that said so.
/// An earlier copy may have run, and that group then has its receipt.
type TurnedAway = BTreeMap<u32, GroupId>;

/// One `updateMany` or `deleteMany` whose read has begun. From here on it must not start again, so it fails with a
/// `Cause` and never with `Fault::Moved`.
struct ManyWrite<'a> {
    operation: &'a mut Operation,
    write: &'a WriteOp,
    route: Arc<Route>,
    scan: Scan,
    /// With one, the scan gives whole documents.
    order: Option<Box<KeyOrder>>,
    scanned_at: Timestamp,
    /// How often the shard key had been refined when the scan began.
    refinements: usize,
    /// To be written before the scan goes on. Each is a `Target::only`.
    found: VecDeque<Document>,
    /// Present while it follows documents with the right of way, which only its transactions can use.
    seniority: Option<Seniority>,
    total: &'a mut Applied,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Found,
    FoundOrScan,
}

impl Operation {
    /// `None` if it is an upsert that matched nothing. It must then be run again as a write of one document.
    /// If it fails, `total` is left with what it has done.
    pub(super) async fn write_many(
        &mut self,
        route: &Arc<Route>,
        write: &WriteOp,
        total: &mut Applied,
    ) -> Result<Option<Applied>, Fault> {
        self.worker.paced(|| write.check()).await?;
        let query = Query { sort: None, ..write.query().ok_or_else(unexpected_reply)?.clone() };
        let (mut order, plan) = match Box::pin(self.key_order(route, write, &query)).await? {
            Some((order, plan)) => (Some(Box::new(order)), plan),
            None => (None, ScanPlan::whole(query, Yield::Ids)),
        };
        let mut scan = Scan::open(self, route.clone(), plan).await?;
        if let Some(index_order) = order.as_mut().and_then(|order| order.merge_by.take()) {
            scan.merge_by(index_order);
        }
        self.check_order_is_current(route, write)?;
        self.read_only = false;
        let (route, scanned_at, found) = (route.clone(), self.read_time, VecDeque::new());
        let refinements = route.earlier_keys().len();
        ManyWrite {
            operation: self,
            write,
            route,
            scan,
            order,
            scanned_at,
            refinements,
            found,
            seniority: None,
            total,
        }
        .run()
        .await?;
        Ok((total.matched > 0 || !write.is_upsert()).then(|| std::mem::take(total)))
    }
}

impl ManyWrite<'_> {
    async fn run(mut self) -> Result<(), Cause> {
        let in_transaction = self.operation.transaction().is_some();
        // A transaction sees its own writes, so a scan that was still going could meet a document again.
        while in_transaction && let Some(id) = self.next_name().await? {
            self.found.push_back(id);
            if self.found.len() > TRANSACTION_DOCUMENTS_MAX {
                let message = format!("a write in a transaction may match {TRANSACTION_DOCUMENTS_MAX} documents");
                return Err(Cause::new(Code::TransactionTooLarge, message));
            }
        }
        // One for the whole write, or each round with a busy document would bear as many losses again.
        let mut starvation = Starvation::new(&self.operation.worker, self.route.entry().id, self.scanned_at);
        loop {
            let ids = self.next_round(Source::FoundOrScan).await?;
            if ids.is_empty() {
                return Ok(());
            }
            let missed = self.write_each(&ids).await?;
            if !missed.is_empty() && self.follows() {
                Box::pin(self.pursue(missed, &mut starvation)).await?;
            }
        }
    }

    /// Goes on until each of the missed documents has been written, or no longer matches.
    async fn pursue(&mut self, mut missed: Vec<Document>, starvation: &mut Starvation) -> Result<(), Cause> {
        // The first try goes in bulk, and mostly wins.
        loop {
            let began = self.operation.worker.now().instant;
            missed = starvation.await_try(pin!(self.try_again(missed))).await?;
            if missed.is_empty() {
                break;
            }
            starvation.note(began, self.operation.worker.paced(|| self.route.targets(trusted(&self.filter()?))).await?);
            self.seniority = Some(starvation.seniority()).filter(|it| it.wounds_from.is_some());
        }
        self.seniority = None;
        starvation.give_back();
        Ok(())
    }

    /// Returns those that it has missed again.
    async fn try_again(&mut self, missed: Vec<Document>) -> Result<Vec<Document>, Cause> {
        loop {
            let (route, queued) = (self.route.clone(), self.found.len());
            let sought = self.seek(missed.clone()).await;
            // A read may have gone on by a later route, and named some documents by a longer key than the others.
            let latest = self.operation.worker.routes().get(&route.entry().namespace);
            if latest.is_some_and(|it| {
                it.entry().id == route.entry().id && it.earlier_keys().len() > self.route.earlier_keys().len()
            }) {
                self.update_route().await?;
            }
            if self.route.earlier_keys().len() == route.earlier_keys().len() {
                break sought?;
            }
            self.found.truncate(queued);
        }
        let mut missed = Vec::new();
        while !self.found.is_empty() {
            let ids = self.next_round(Source::Found).await?;
            missed.extend(self.write_each(&ids).await?);
        }
        Ok(missed)
    }

    /// Queues the missed documents that still match, as they are now named.
    async fn seek(&mut self, mut missed: Vec<Document>) -> Result<(), Cause> {
        self.lengthen_names(&mut missed).await?;
        let (carried, missed) = self.cross_moves(self.filter()?, missed, Timestamp::MAX).await?;
        self.found.extend(carried);
        if missed.is_empty() { Ok(()) } else { self.follow(&missed).await }
    }

    /// Gives each document the whole of the route's shard key, if that has been refined since the scan began.
    async fn lengthen_names(&mut self, ids: &mut [Document]) -> Result<(), Cause> {
        let mut refinements = self.refinements;
        while self.route.earlier_keys().len() > refinements {
            if self.operation.transaction().is_some() {
                return Err(Cause::new(
                    Code::WriteConflict,
                    "Write conflict: the shard key was refined during this write",
                ));
            }
            refinements = self.route.earlier_keys().len();
            let mut places_by_time = BTreeMap::<_, Vec<_>>::new();
            for (place, id) in ids.iter().enumerate() {
                places_by_time
                    .entry(DocumentIncarnation::of(id).map_or(self.scanned_at, |it| it.0))
                    .or_default()
                    .push(place);
            }
            for (time, places) in places_by_time {
                let short = Vec::from_iter(places.iter().map(|&place| ids[place].clone()));
                let (whole, _) = Box::pin(self.find_by_id(&shared(rawdoc! {}), &short, Some(time), Yield::Ids)).await?;
                let whole = BTreeMap::from_iter(whole.into_iter().map(|id| (name_of(&id), id)));
                for place in places {
                    // No two documents had the same `_id` and the same shorter key at that time.
                    let name = name_of(&ids[place]);
                    let next =
                        whole.range(&name..).next().filter(|((id, key), _)| *id == name.0 && key.starts_with(&name.1));
                    if let Some((_, id)) = next {
                        ids[place] = DocumentIncarnation(time).add_to(id);
                    }
                }
            }
        }
        Ok(())
    }

    /// To a transaction, a document that has left since its snapshot is a write conflict.
    fn follows(&self) -> bool {
        let may_travel = self.route.shard_key().is_some_and(|key| key.paths().any(|path| path != "_id"));
        may_travel && self.operation.transaction().is_none() && Rule::FollowDocuments.holds()
    }

    async fn next_round(&mut self, source: Source) -> Result<Vec<Document>, Cause> {
        // The filter and the update are sent once for all of a round's statements, so long ones get longer rounds.
        let stretch = self.write.bytes().div_ceil(BYTES_PER_STRETCH).clamp(1, STRETCH_MAX);
        let (mut ids, mut bytes) = (Vec::new(), 0);
        while Round::has_room(ids.len() / stretch, bytes) {
            let next = match self.found.pop_front() {
                None if source == Source::FoundOrScan => self.next_scanned().await?,
                found => found,
            };
            let Some(id) = next else { break };
            if self.order.as_mut().is_some_and(|order| order.must_begin_round(&id)) && !ids.is_empty() {
                self.found.push_front(id);
                break;
            }
            bytes += id.len();
            ids.push(id);
        }
        Ok(ids)
    }

    async fn next_name(&mut self) -> Result<Option<Document>, Cause> {
        match (self.scan.next(self.operation).await?, &mut self.order) {
            (Some((_, document)), Some(order)) => {
                self.operation.worker.paced(|| order.admit(&document)).await.map(Some)
            }
            (found, _) => Ok(found.map(|(_, id)| id)),
        }
    }

    async fn next_scanned(&mut self) -> Result<Option<Document>, Cause> {
        let Some(id) = self.next_name().await? else { return Ok(None) };
        // Sharding moves nothing, so the scan has gone on by the later route. A document that is named with its key may leave it.
        while self.route.shard_key().is_none() && trusted(&id).get_binary("key").is_ok() {
            self.update_route().await?;
        }
        Ok(Some(if self.follows() { DocumentIncarnation(self.scanned_at).add_to(&id) } else { id }))
    }

    /// Returns those whose statements matched nothing.
    async fn write_each(&mut self, ids: &[Document]) -> Result<Vec<Document>, Cause> {
        // A statement that follows its range to another group keeps its number, and so meets its receipt there.
        let lent = self.operation.transaction().is_none().then(|| self.operation.worker.lend_id());
        let lent_id = lent.as_ref().map(|lent| lent.id);
        let mut turned_away = TurnedAway::new();
        let missed = self.send_each(ids, lent_id, &mut turned_away).await;
        if let (Err(cause), Some(id)) = (&missed, lent_id)
            && !is_unsettled(cause.code)
            && Box::pin(self.count_earlier_copies(id, &turned_away)).await.is_none()
        {
            let message = format!("{}; it is not known how many documents were written", cause.message);
            return Err(Cause::new(Code::OutcomeUnknown, message));
        }
        missed
    }

    /// For statements that will not be sent again. `None` if some group cannot say whether they ran.
    async fn count_earlier_copies(&mut self, id: TransactionId, turned_away: &TurnedAway) -> Option<()> {
        let worker = &self.operation.worker;
        let groups = Vec::from_iter(BTreeSet::from_iter(turned_away.values().copied()));
        let end = turned_away.keys().next_back().map_or(0, |last| last + 1);
        let mut calls = worker.call_each(&groups, |_| request::ListReceipts { id, first: 0, end });
        while let Some((group, answer)) = calls.next().await {
            let Ok((receipts, None)) = answer else { return None };
            if worker.directory().is_removed(group) {
                return None;
            }
            let wanted = receipts.into_iter().filter(|(number, _)| turned_away.get(number) == Some(&group));
            for applied in wanted.filter_map(|(_, result)| Applied::from_result(result).ok()) {
                self.total.matched += applied.matched;
                self.total.modified += applied.modified;
            }
        }
        Some(())
    }

    /// A failure stops only its own group's statements, since the others' may have run, and must be counted.
    async fn send_each(
        &mut self,
        ids: &[Document],
        lent_id: Option<TransactionId>,
        turned_away: &mut TurnedAway,
    ) -> Result<Vec<Document>, Cause> {
        let (mut numbers, mut missed) = (Vec::from_iter(0..ids.len() as u32), Vec::new());
        let (mut failure, mut ids) = (None, Cow::Borrowed(ids));
        while !numbers.is_empty() {
            if self.route.earlier_keys().len() > self.refinements {
                self.lengthen_names(ids.to_mut()).await?;
            }
            let mut round = Round::default();
            for number in numbers.drain(..) {
                let id = &ids[number as usize];
                let group = owner(&self.route, id).ok_or_else(|| self.scan.interrupted(self.operation))?;
                round.push(
                    group,
                    Statement { number, change: self.write.change(Some(id.clone()), None), digest: None },
                    0,
                );
            }
            let runs = match self.seniority {
                Some(_) => round.into_unrun(),
                None => self.operation.send_round(&self.route, round, lent_id, true).await?,
            };
            for run in runs {
                let Some(mut results) = run.results.map(Vec::into_iter) else {
                    turned_away.extend(run.numbers.iter().map(|&number| (number, run.group)));
                    numbers.extend(run.numbers);
                    continue;
                };
                for number in run.numbers {
                    let id = &ids[number as usize];
                    let result = match (results.next(), lent_id) {
                        // A change of shard key stopped the run here, or it was never sent.
                        (None | Some(StatementResult::SearchTooLong), Some(lent_id)) => {
                            let (name, found) = ((lent_id, number), (run.group, id.clone()));
                            let writing = self.operation.write_as_transaction(
                                &self.route,
                                self.write,
                                name,
                                found,
                                self.seniority,
                            );
                            Fault::unless_moved(writing.await).unwrap_or_else(|it| Some(StatementResult::Failed(it)))
                        }
                        (result, _) => Some(result.ok_or_else(unexpected_reply)?),
                    };
                    match result {
                        None => turned_away.insert(number, run.group),
                        Some(_) => turned_away.remove(&number),
                    };
                    match result.map(Applied::from_result) {
                        None => numbers.push(number),
                        Some(Ok(Applied { matched: 0, .. })) => missed.push(id.clone()),
                        Some(Ok(applied)) => {
                            self.total.matched += applied.matched;
                            self.total.modified += applied.modified;
                        }
                        Some(Err(cause)) if lent_id.is_none() || is_unsettled(cause.code) => return Err(cause),
                        Some(Err(cause)) => {
                            failure.get_or_insert(cause);
                            break;
                        }
                    }
                }
            }
            if !numbers.is_empty() {
                self.update_route().await?;
            }
        }
        failure.map_or(Ok(missed), Err)
    }

    /// Takes each document across its range's next move, if that came by `until` and it was still there and matched.
    /// Returns those, with their new incarnations, and then the others.
    async fn cross_moves(
        &mut self,
        filter: Document,
        ids: Vec<Document>,
        until: Timestamp,
    ) -> Result<(Vec<Document>, Vec<Document>), Cause> {
        // A range may have left and come back, without its statements being planned again.
        let latest = self.operation.worker.routes().get(&self.route.entry().namespace);
        let route = latest.filter(|latest| latest.entry().id == self.route.entry().id).unwrap_or(self.route.clone());
        let (mut by_move, mut carried, mut others) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), Vec::new());
        for id in ids {
            match next_move(&route, &id).filter(|&(_, moved_at)| moved_at <= until) {
                Some(times) => by_move.entry(times).or_default().push(id),
                None => others.push(id),
            }
        }
        for ((since, moved_at), ids) in by_move {
            let before_move = Some(Timestamp(moved_at.0 - 1));
            let (present, _) = self.find_by_id(&filter, &ids, before_move, Yield::IdsPresentSince(since)).await?;
            let mut ids = BTreeSet::from_iter(ids);
            let present = present.iter().filter(|id| ids.remove(&DocumentIncarnation(since).add_to(id)));
            carried.extend(present.map(|id| DocumentIncarnation(moved_at).add_to(id)));
            others.extend(ids);
        }
        Ok((carried, others))
    }

    /// Looks for the missed documents in every group at one time, and queues those that still match.
    async fn follow(&mut self, missed: &[Document]) -> Result<(), Cause> {
        let filter = self.filter()?;
        let (mut found, found_at) = self.find_by_id(&filter, missed, None, Yield::Ids).await?;
        // Deleting a document twice does no harm.
        if matches!(self.write, WriteOp::Update { .. }) && !found.is_empty() {
            let (scanned, _) = self.find_by_id(&filter, &found, Some(self.scanned_at), Yield::Ids).await?;
            let families = Families::new(missed, scanned, found)?;
            let stayed = self.stayed(families.scanned_twins(), found_at).await?;
            found = families.unwritten(&stayed)?;
        }
        self.found.extend(found.iter().map(|id| DocumentIncarnation(found_at).add_to(id)));
        Ok(())
    }

    /// Those of the scan's documents that kept their shard keys until then, whether or not they still matched.
    async fn stayed(&mut self, scanned: Vec<Document>, until: Timestamp) -> Result<BTreeSet<Name>, Cause> {
        let (any, mut stayed) = (shared(rawdoc! {}), BTreeSet::new());
        let mut ids = Vec::from_iter(scanned.iter().map(|id| DocumentIncarnation(self.scanned_at).add_to(id)));
        while !ids.is_empty() {
            let (carried, others) = self.cross_moves(any.clone(), ids, until).await?;
            let mut by_document_incarnation = BTreeMap::<_, Vec<_>>::new();
            for id in others {
                by_document_incarnation
                    .entry(DocumentIncarnation::of(&id).ok_or_else(unexpected_reply)?.0)
                    .or_default()
                    .push(id);
            }
            for (since, ids) in by_document_incarnation {
                let (present, _) = self.find_by_id(&any, &ids, Some(until), Yield::IdsPresentSince(since)).await?;
                let present = BTreeSet::from_iter(present.iter().map(name_of));
                stayed.extend(ids.iter().map(name_of).filter(|name| present.contains(name)));
            }
            ids = carried;
        }
        Ok(stayed)
    }

    fn filter(&self) -> Result<Document, Cause> {
        Ok(self.write.query().ok_or_else(unexpected_reply)?.filter.clone())
    }

    /// The matches that have one of these `_id`s, at some time or else now, and that time.
    async fn find_by_id(
        &mut self,
        filter: &Document,
        ids: &[Document],
        at: Option<Timestamp>,
        yields: Yield,
    ) -> Result<(Vec<Document>, Timestamp), Cause> {
        let ids: RawArrayBuf = ids.iter().filter_map(|id| field(trusted(id), "_id")).collect();
        // Under a collation, the list finds other `_id`s too.
        let wanted: BTreeSet<_> = ids.into_iter().flatten().filter_map(|id| encode_id(id).ok()).collect();
        let mut filter = trusted(filter).to_owned();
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
            if field(trusted(&id), "_id").is_some_and(|id| encode_id(id).is_ok_and(|id| wanted.contains(&id))) {
                found.push(id);
            }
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

/// The time since which the named document must have been there, and when its range first moved after that.
fn next_move(route: &Route, id: &Document) -> Option<(Timestamp, Timestamp)> {
    let DocumentIncarnation(since) = DocumentIncarnation::of(id)?;
    let key = trusted(id).get_binary("key").ok()?;
    let moved = route.entry().moves.past.iter().find(|moved| moved.time > since && moved.keys.contains(key.bytes))?;
    Some((since, moved.time))
}

/// Unknown for a document that was found before its collection was sharded, once ranges have moved.
fn owner(route: &Route, id: &Document) -> Option<GroupId> {
    match (trusted(id).get_binary("key"), route.groups()) {
        (Ok(key), _) => Some(route.owner_of_key(key.bytes)),
        (_, &[group]) => Some(group),
        _ => None,
    }
}
