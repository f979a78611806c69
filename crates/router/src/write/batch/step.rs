//! One step of a batch: planning its next writes, and sending as one round those that can go together.

use std::sync::Arc;

use waybill_catalog::{Route, Stage};
use waybill_document::{Code, Origin, WorkMeter, field, trusted};
use waybill_protocol::{Change, Document, Statement, TransactionId};

use super::{Batch, is_unsettled};
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::Operation;
use crate::runtime::{TimeLimit, rarely};
use crate::write::gains::RoundKeys;
use crate::write::newcomers::Newcomers;
use crate::write::op::{Applied, WriteOp};
use crate::write::plan::{Plan, WriteMode, plan};
use crate::write::send::Round;

const POSTED_AHEAD: usize = 256;

impl Operation {
    /// Sends as many of the next writes as can go together, or runs the next one alone.
    pub(super) async fn step(
        &mut self,
        batch: &mut Batch,
        route: &Arc<Route>,
        id: Option<TransactionId>,
    ) -> Result<(), Cause> {
        let one_group = !batch.order.may_span_groups(false);
        let is_unposted = batch.writes.len() > 1 && batch.order.first_unsent() >= batch.posted_until;
        let is_spanned = batch.writes.len() > 1 && !route.spanning_indexes().is_empty();
        if one_group && is_unposted && !batch.is_stopped && (is_spanned || !route.global_indexes().is_empty()) {
            rarely(|| self.post_ahead(batch, route)).await?;
        }
        let mut newcomers = Newcomers::default();
        if let Some(since) = self.write_options.unchanged_since.filter(|_| route.shard_key().is_some()) {
            let Some(found) = Fault::unless_moved(rarely(|| self.find_newcomers(route, &batch.writes, since)).await)?
            else {
                return Ok(());
            };
            newcomers = found;
        }
        let mode = match id {
            None => WriteMode::InTransaction,
            Some(_) if self.retryable_id().is_some() => WriteMode::Retryable,
            Some(_) => WriteMode::Plain,
        };
        let (mut round, mut round_keys, mut pacer) = (Round::default(), None, self.worker.pacer());
        let (mut expects_departure, mut upserts) = (batch.writes.len() == 1, 0);
        while let Some((index, search)) = batch.order.peek().filter(|_| !round.is_full()) {
            if pacer.is_due() {
                Box::pin(pacer.pause()).await;
            }
            let repeated = self.id_if_repeated(batch, index, id);
            let has_neighbours = self.transaction().is_some() && batch.writes.len() > 1;
            let (write, number) = (&mut batch.writes[index], batch.first_number + index as u32);
            upserts += usize::from(write.is_upsert());
            let room = if write.is_upsert() { batch.result_budget.check_room(upserts) } else { Ok(()) };
            if room.is_err() && upserts > 1 {
                break;
            }
            let mut bound = write.bound(route).map(Box::new);
            // An earlier write of this round may be the one to make the collection.
            if route.entry().stage == Stage::Provisional && !write.is_upsert() && write.needs_index() {
                if !round.is_empty() {
                    break;
                } else if write.check().is_ok() && rarely(|| self.is_unmade(route)).await? {
                    self.fix_snapshot();
                    bound = Some(Box::new(write.matching_nothing()));
                }
            }
            let write = bound.as_deref_mut().unwrap_or(write);
            if let (Some(transaction), Some(query)) = (self.transaction_mut(), write.query()) {
                transaction.watched_reads.note_write(route.entry().id, query);
            }
            // An `_id` or a timestamp that is made for this route is not kept for the next, whose shard key it may be.
            let mut copy =
                (self.retryable_id().is_some() && matches!(write, WriteOp::Insert(_))).then(|| write.clone());
            let write = copy.as_mut().unwrap_or(write);
            let filled =
                if self.write_options.fills_timestamps { write.fill_timestamps(&self.worker, route) } else { Ok(()) };
            let is_key_unfit = filled.is_err();
            let checked = self.check_bound(write).and(filled).and_then(|()| write.check_expressions()).and(room);
            let checked = checked.and_then(|()| newcomers.check(route, write));
            if checked.is_ok()
                && let Some(applied) = self.defer(route, &round, write)
            {
                batch.order.take(index);
                batch.record(index, Ok(applied))?;
                continue;
            }
            if self.write_options.may_get_new_ids && write.is_placed_by_object_id(route) {
                self.claim_exclusively().await?;
            }
            // A retry would be given another `_id`, and so might not find its receipt in the document's group.
            let search = search || self.retryable_id().is_some() && write.is_placed_by_new_id(route);
            let origin = if self.write_options.allows_twins { Origin::Restored } else { Origin::Written };
            let checked = checked
                .and_then(|()| if search { Ok(()) } else { write.make_storable(origin, || self.worker.object_id()) });
            let sorted = write.sorted(route).map(Box::new);
            let write = sorted.as_deref().unwrap_or(write);
            let planned = checked.and_then(|()| if search { Ok(Plan::Search) } else { plan(write, route, mode) });
            // Another copy may meet another shard key, or none. So this error too must leave a receipt, or yield to one.
            if let (Err(cause), Some(id)) = (&planned, repeated)
                && !is_unsettled(cause.code)
            {
                let group = write.receipt_home(self, route, id.session, true).await;
                if one_group && !round.is_only_for(group) {
                    break;
                }
                let change = Change::Fail(cause.clone());
                round.push(group, Statement { number, change, digest: None }, cause.message.len());
                batch.order.take(index);
                continue;
            }
            if batch.is_stopped && planned.is_ok() {
                let group = match (planned, repeated) {
                    (Ok(Plan::Direct(group)), Some(_)) => Some(group),
                    (Ok(Plan::Search), Some(id)) => Some(write.receipt_home(self, route, id.session, false).await),
                    _ => None,
                };
                if one_group && !group.map_or(round.is_empty(), |group| round.is_only_for(group)) {
                    break;
                }
                batch.order.take(index);
                match group {
                    Some(group) => round.push(
                        group,
                        Statement { number, change: Change::Fail(TimeLimit::exceeded()), digest: None },
                        0,
                    ),
                    None => batch.record(index, Err(TimeLimit::exceeded()))?,
                }
                continue;
            }
            let may_change_key = has_neighbours && write.may_change_key(route);
            let keys = is_spanned.then(|| round_keys.get_or_insert_with(Box::<RoundKeys>::default));
            let may_span_groups = batch.order.may_span_groups(may_change_key)
                && keys.is_none_or(|keys| keys.admit(route, write, mode == WriteMode::InTransaction));
            let mut done = Applied::default();
            let result = match planned {
                Ok(Plan::Direct(group)) if may_span_groups || round.is_only_for(group) => {
                    if let WriteOp::Insert(document) = write {
                        self.worker.report_insert(route, trusted(document), group);
                    }
                    let change = match write.change(None, write.is_upsert().then(|| self.worker.object_id())) {
                        Change::Insert(document) => self.write_options.insert(document),
                        change => change,
                    };
                    let sharers = self.write_options.sharers.iter().flatten();
                    round.push(
                        group,
                        Statement { number, change, digest: None },
                        write.bytes() + sharers.map(Document::len).sum::<usize>(),
                    );
                    batch.order.take(index);
                    if may_change_key {
                        expects_departure = true;
                        break;
                    }
                    continue;
                }
                // The key may have belonged to a collection which has been dropped.
                Err(cause) if (is_key_unfit || cause.code == Code::ShardKeyNotFound) && !batch.route_checked => {
                    batch.route_checked = !rarely(|| self.is_stale(route)).await?;
                    break;
                }
                Err(cause) if !batch.order.is_strict() || round.is_empty() => {
                    batch.order.take(index);
                    batch.record(index, Err(cause))?;
                    continue;
                }
                _ if !round.is_empty() => break,
                planned => {
                    pacer.pause_if_due().await;
                    self.settle_write_claim().await?;
                    let is_many = matches!(planned, Ok(Plan::Many));
                    self.read_only &= is_many;
                    batch.is_untraceable = is_many || repeated.is_none();
                    let result = match is_many {
                        true => rarely(|| self.write_many(route, write, &mut done)).await,
                        false => rarely(|| self.search_and_write(route, write, repeated, number)).await.map(Some),
                    };
                    batch.is_untraceable = false;
                    result
                }
            };
            match result {
                Err(Fault::Moved) => {}
                // Not in `write`, which may be a copy.
                Ok(None) => {
                    if let WriteOp::Update { multi, .. } = &mut batch.writes[index] {
                        *multi = false;
                    }
                }
                Err(Fault::Failed(cause)) => {
                    batch.order.take(index);
                    batch.record(index, Err(cause))?;
                    if let (Some(outcome), None) = (batch.outcomes.last_mut(), self.transaction()) {
                        outcome.before_failing = done;
                    }
                }
                Ok(Some(applied)) => {
                    batch.order.take(index);
                    batch.record(index, Ok(applied))?;
                }
            }
            return Ok(());
        }
        if !round.is_empty() {
            self.read_only = false;
            let mut runs = self.send_round(route, round, id, batch.order.is_strict()).await?;
            // Its document would have arrived out of order.
            if !expects_departure && runs.iter().any(|run| run.has_departure) {
                return Err(unexpected_reply());
            }
            let results = runs.iter().flat_map(|run| run.numbers.iter().copied().zip(run.results.iter().flatten()));
            self.confirm_verdicts(results).await?;
            let results =
                runs.iter_mut().flat_map(|run| run.numbers.iter().copied().zip(run.results.iter_mut().flatten()));
            self.recall_withheld(id, results).await?;
            batch.absorb(runs)?;
        }
        Ok(())
    }

    /// An ordered batch goes to one group at a time, and would otherwise wait for an index shard before each.
    async fn post_ahead(&self, batch: &mut Batch, route: &Arc<Route>) -> Result<(), Cause> {
        let first = batch.order.first_unsent();
        batch.posted_until = batch.writes.len().min(first + POSTED_AHEAD);
        let (meter, mut postings) = (WorkMeter::start(), Vec::new());
        for write in &batch.writes[first..batch.posted_until] {
            if let WriteOp::Insert(document) = write.sorted(route).as_ref().unwrap_or(write)
                && field(trusted(document), "_id").is_some()
            {
                postings.extend(route.postings(trusted(document), &meter));
            }
        }
        Fault::unless_moved(self.poster.post(self, route, postings).await)?;
        if !route.spanning_indexes().is_empty() {
            Fault::unless_moved(self.clear_ahead(route, &batch.writes[first..batch.posted_until]).await)?;
        }
        Ok(())
    }
}
