//! Where clearing comes in a write's course: before it outside a transaction, and after it in one.
//!
//! Invariant: a batch meets the duplicates that its writes would have met one by one. So an insert never shares a round with another
//! group's insert of the same key, and nor does any write of a transaction with one whose keys could depend on their order.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use waybill_catalog::{Route, SpanningIndex};
use waybill_document::{WorkMeter, field, trusted};
use waybill_protocol::{
    Change, Clearance, CollectionRef, Document, Gain, GainDigest, GroupId, IndexId, Statement, StatementResult,
    Timestamp, Write, WriteScope, Written,
};

use super::clearing::moved_meanwhile;
use super::op::WriteOp;
use super::rekey::may_write;
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::Operation;

const PAUSE_STEP: Duration = Duration::from_micros(500);
const PAUSE_DOUBLINGS_MAX: u32 = 10;

/// Those of an ordered batch's next inserts. Each is used once.
#[derive(Default)]
pub(crate) struct Tickets(RefCell<FxHashMap<GainDigest, Timestamp>>);

/// What the writes of one round may do to spanning indexes.
#[derive(Default)]
pub(super) struct RoundKeys {
    inserted: FxHashSet<(IndexId, Document)>,
    has_gaining_update: bool,
    has_release: bool,
}

/// One group's answer in a transaction.
pub(super) struct Ran<'a> {
    pub(super) group: GroupId,
    pub(super) collection: CollectionRef,
    pub(super) statements: &'a [Statement],
    pub(super) written: &'a mut Written,
    /// Each with its statement's place.
    pub(super) gains: Vec<(usize, Gain)>,
}

impl RoundKeys {
    /// Notes the round's next write, and says whether that may run beside the earlier ones in other groups.
    pub(super) fn admit(&mut self, route: &Route, write: &WriteOp, in_transaction: bool) -> bool {
        let had_gain = self.has_gaining_update || !self.inserted.is_empty();
        match write {
            WriteOp::Insert(document) => {
                let gains = route.gains(trusted(document), &WorkMeter::start());
                let repeats = gains.into_iter().filter(|it| !self.inserted.insert((it.index, it.key.clone()))).count();
                repeats == 0 && !(in_transaction && (self.has_gaining_update || self.has_release))
            }
            WriteOp::Update { update, upsert, .. } => {
                let may_gain = *upsert || may_change_keys(route, update);
                self.has_gaining_update |= may_gain;
                !(in_transaction && may_gain)
            }
            WriteOp::Delete { .. } => {
                self.has_release = true;
                !(in_transaction && had_gain)
            }
        }
    }
}

impl Operation {
    /// An ordered batch goes to one group at a time, and would otherwise wait for a clearing before each.
    pub(super) async fn clear_ahead(&self, route: &Arc<Route>, writes: &[WriteOp]) -> Result<(), Fault> {
        let (meter, mut gains, mut seen) = (WorkMeter::start(), Vec::new(), FxHashSet::default());
        for write in writes {
            if let WriteOp::Insert(document) = write.sorted(route).as_ref().unwrap_or(write)
                && field(trusted(document), "_id").is_some()
            {
                let own = route.gains(trusted(document), &meter);
                gains.extend(own.into_iter().filter(|gain| seen.insert((gain.index, gain.key.clone()))));
            }
        }
        // One that is taken may be given up by a write that comes before it.
        let findings = self.clear(route, &gains).await?;
        let name = |gain: &Gain| gain.digest(route.reference(route.owner_of_key(&gain.shard_key)));
        *self.tickets.0.borrow_mut() =
            gains.iter().zip(findings).filter_map(|(it, found)| Some((name(it), found.ok()?))).collect();
        Ok(())
    }

    /// For a write outside a transaction that has not been sent yet. Only its group knows what an update gains.
    pub(super) async fn clear_inserts(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        write: &mut Write,
    ) -> Result<(), Fault> {
        let meter = WorkMeter::start();
        let documents = write.statements.iter().filter_map(|statement| inserted_by(&statement.change));
        let gains = documents.flat_map(|document| route.gains(trusted(document), &meter)).collect();
        self.clear_for(route, group, write, gains, 0).await
    }

    /// Adds the clearances of these gains to a write outside a transaction. It has been refused so often in a row.
    pub(super) async fn clear_for(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        write: &mut Write,
        mut gains: Vec<Gain>,
        refusals: u32,
    ) -> Result<(), Fault> {
        if gains.is_empty() {
            return Ok(());
        } else if write.collection != route.reference(group) {
            return Err(Fault::Moved);
        } else if refusals > 1 {
            // Rivals for one key would otherwise go on fencing each other.
            let longest = PAUSE_STEP * (1 << refusals.min(PAUSE_DOUBLINGS_MAX));
            self.worker.sleep(longest * (self.worker.random() % 100) as u32 / 100).await;
        }
        self.settle_write_claim().await?;
        gains.sort_unstable();
        gains.dedup();
        let mut clearances = Vec::new();
        gains.retain(|gain| {
            let digest = gain.digest(write.collection);
            let ticket = self.tickets.0.borrow_mut().remove(&digest).filter(|_| refusals == 0);
            clearances.extend(ticket.map(|ticket| (digest, Clearance::Free(ticket))));
            ticket.is_none()
        });
        for (gain, finding) in gains.iter().zip(self.clear(route, &gains).await?) {
            clearances.push((gain.digest(write.collection), finding.map_or(Clearance::Taken, Clearance::Free)));
        }
        let id = match &mut write.scope {
            WriteScope::Alone { id, .. } | WriteScope::Claiming { id, .. } => *id,
            WriteScope::Cleared { id, clearances: earlier, .. } => {
                clearances.append(earlier);
                *id
            }
            WriteScope::Transaction { .. } => return Err(unexpected_reply().into()),
        };
        // The sort is stable, so the new ones stay.
        clearances.sort_by_key(|(digest, _)| *digest);
        clearances.dedup_by_key(|(digest, _)| *digest);
        write.scope = WriteScope::Cleared { id, floor: self.worker.floor(), clearances };
        Ok(())
    }

    /// For a transaction's round that has run. Each statement that has taken another group's key is given its error.
    pub(super) async fn clear_round(&mut self, route: &Arc<Route>, mut runs: Vec<Ran<'_>>) -> Result<(), Cause> {
        let failure =
            |run: &Ran| Some(run.statements.get(run.written.results.iter().position(|it| it.is_error())?)?.number);
        let first_failure = runs.iter().filter_map(failure).min();
        let (mut places, mut gains) = (Vec::new(), Vec::new());
        for (which, run) in runs.iter_mut().enumerate() {
            for (place, gain) in std::mem::take(&mut run.gains) {
                if run.statements.get(place).ok_or_else(unexpected_reply)?.number < first_failure.unwrap_or(u32::MAX) {
                    places.push((which, place));
                    gains.push(gain);
                }
            }
        }
        let mut route = route.clone();
        let findings = loop {
            // A request may have followed the route to a later one, with other indexes or generations.
            if runs.iter().all(|run| route.reference(run.group).version >= run.collection.version) {
                match self.clear(&route, &gains).await {
                    Ok(findings) => break findings,
                    // The round has an error already, and all that could be found is an earlier one.
                    Err(_) if first_failure.is_some() => return Ok(()),
                    Err(Fault::Failed(cause)) => return Err(cause),
                    Err(Fault::Moved) => {}
                }
            }
            let later = self.worker.route_after(&route).await?;
            route = later.filter(|later| later.places_like(&route)).ok_or_else(moved_meanwhile)?;
        };
        for (((which, place), gain), finding) in places.into_iter().zip(&gains).zip(findings).rev() {
            let (Err(holders), run) = (finding, &mut runs[which]) else { continue };
            // A standby's source has kept the index. A batch may hand a key from group to group and back, which would look like a duplicate.
            if matches!(run.statements[place].change, Change::Replicate(_)) {
                continue;
            }
            let own = inserted_by(&run.statements[place].change).zip(route.spanning_index(gain.index));
            let own =
                own.map(|(it, spec)| spec.duplicate_key_error(&route.entry().namespace, trusted(it), Some(&gain.key)));
            *run.written.results.get_mut(place).ok_or_else(unexpected_reply)? =
                StatementResult::Failed(own.unwrap_or(holders));
        }
        let floor = self.worker.floor();
        self.transaction_mut().ok_or_else(unexpected_reply)?.posted_at = floor;
        Ok(())
    }
}

/// Whether a document could have other keys in a spanning index after this update. It errs towards yes.
pub(super) fn may_change_keys(route: &Route, update: &Document) -> bool {
    route.spanning_indexes().iter().any(|SpanningIndex { spec, .. }| {
        let mut roots = spec.pattern().paths().filter_map(|path| path.split('.').next());
        spec.partial_filter().is_some() || roots.any(|root| may_write(update, root))
    })
}

pub(super) fn inserted_by(change: &Change) -> Option<&Document> {
    match change {
        Change::Insert(document)
        | Change::InsertTwin(document)
        | Change::InsertUnmatched { document, .. }
        | Change::InsertBeside { document, .. }
        | Change::PutBack { document, .. } => Some(document),
        _ => None,
    }
}
