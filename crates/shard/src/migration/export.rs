//! The donor's side of the copy: one pass over the range, then whatever has changed since. `feeding` adds the live sessions.
//!
//! Changes are noted where every write ends up, in `stage_edit`, so shared increments and inherited prepares are among them.

use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::{
    Backlog, CollectionId, Document, KeySpan, MigrationAttempt, MigrationBatch, Recipient, RouterId, Rule, Step,
    Timestamp, Transferred,
};
use waybill_storage::Store;

use super::outbound::{Carrier, Outbound};
use super::walk::{Limits, Walk, relist};
use crate::data::collections::CollectionState;
use crate::data::twins::Places;
use crate::env::halt::{Halt, Result, fail};
use crate::ledger::live_sessions::PAGE_BYTES;
use crate::log::keys::DocumentKey;
use crate::serve::statement::key_of;
use crate::shard::Shard;
use crate::txn::prepared::Ending;

/// During the first pass, one batch in this many carries changes. More would send busy documents over and over.
const CHANGES_EVERY: u64 = 8;
/// Beyond this many changes every other batch does, since a new primary must read them all before it serves.
const CHANGES_AMPLE: usize = 10_000;
/// After the first pass, batches are this much larger, so that they outrun the writes.
const CATCH_UP_HASTE: usize = 8;
const MIGRATION_BATCH_BYTES_PER_ROW: usize = 4 << 10;
/// For a move whose sessions another is sending.
const FEED_PAUSE: Duration = Duration::from_millis(20);

impl Shard {
    pub(super) fn offer_range(
        &mut self,
        migration_attempt: MigrationAttempt,
        keys: &KeySpan,
        mover: RouterId,
        recipient: Recipient,
    ) -> Result<Transferred> {
        let (collection, name, now) =
            (self.moving(migration_attempt)?, (migration_attempt.collection, migration_attempt.of), self.now.instant);
        let outbound = self.moves.outbound.entry(name).or_insert_with(|| {
            Outbound::begin(&mut self.overlay, name, keys.clone(), Walk::over(&collection, keys), now)
        });
        match &mut outbound.carrier {
            Some(carrier) if carrier.migration_attempt > migration_attempt.number => return Err(cut_short()),
            Some(carrier) if carrier.migration_attempt == migration_attempt.number => carrier.asked_at = now,
            _ => outbound.change_carrier(Some(Carrier::new(migration_attempt.number, mover, recipient, now))),
        }
        Ok(Transferred::Offered(self.term))
    }

    /// Called for every new version of a document.
    pub(crate) fn note_version(
        &mut self,
        key: &DocumentKey,
        before: Option<&Document>,
        after: Option<&Document>,
        time: Timestamp,
    ) {
        let Some(collection) = self.collections.known(key.collection()) else { return };
        let tally = self.moves.growth.is_kept(self.now.instant).then(|| self.tally(key.collection()));
        self.moves.sizes.note(&mut self.overlay, collection, before, after, time);
        if let Some(tally) = tally {
            self.moves.growth.note(key.collection(), time, tally, self.moves.sizes.of_owned(key.collection()));
        }
        if let Some(shard_key) = collection.required_key() {
            relist(&mut self.overlay, shard_key, key, [before, after], time);
        }
        if self.moves.outbound_of(key.collection()).next().is_none() || !Rule::CatchUp.holds() {
            return;
        }
        for body in before.into_iter().chain(after) {
            let shard_key = collection.shard_key_of(body);
            let outbound = self.moves.outbound_of(key.collection()).find(|it| it.keys().contains(&shard_key));
            if let Some(outbound) = outbound
                && let Ok(first) = key_of(collection, body)
            {
                outbound.note_change(&mut self.overlay, (first, shard_key));
            }
        }
    }

    /// Called whenever a write to the collection leaves a receipt.
    pub(crate) fn note_receipt(&mut self, collection: CollectionId) {
        require_latest_sessions(self.moves.outbound_of(collection));
    }

    /// Called once a transaction's edits are staged. Its number follows them, in the moves that have them to send.
    pub(crate) fn note_commit(&mut self) {
        self.moves.outbound.values_mut().for_each(Outbound::note_writer);
    }

    /// As `note_commit`, if some of the edits were staged in earlier turns, so that any move of their collections may have
    /// sent them. No other move may wait for it, since its pause does not stop such commits.
    pub(crate) fn note_late_commit(&mut self, ending: &Ending) {
        ending.collections.iter().for_each(|&collection| self.note_receipt(collection));
    }

    /// A move that is ending does not wait for refusals, since they need never stop coming.
    pub(crate) fn note_refusal(&mut self) {
        let now = self.now.instant;
        let copying = self.moves.outbound.values_mut().filter(|it| it.pause.is_none_or(|(_, until)| until <= now));
        require_latest_sessions(copying);
    }

    /// A move to this group may bring it a share of the keyless writes, which a move from it then passes on.
    pub(crate) fn note_adoption(&mut self) {
        require_latest_sessions(self.moves.outbound.values_mut());
    }

    pub(crate) fn note_given_up(&mut self, migration_attempt: MigrationAttempt) {
        let carrier = self
            .moves
            .outbound
            .get_mut(&(migration_attempt.collection, migration_attempt.of))
            .and_then(|it| it.carrier.as_mut());
        if let Some(carrier) = carrier.filter(|carrier| carrier.migration_attempt == migration_attempt.number) {
            carrier.has_given_up = true;
        }
    }

    /// The export that `step` belongs to, if this primary has had its migration attempt from the start.
    pub(super) fn outbound(&mut self, step: Step) -> Result<&mut Outbound> {
        let outbound = self
            .moves
            .outbound
            .get_mut(&(step.migration_attempt.collection, step.migration_attempt.of))
            .ok_or_else(cut_short)?;
        let is_current = |it: &&mut Carrier| {
            it.migration_attempt == step.migration_attempt.number && step.sequence <= it.migration_batches
        };
        let carrier = outbound.carrier.as_mut().filter(is_current).filter(|_| step.term == self.term);
        carrier.ok_or_else(cut_short)?.asked_at = self.now.instant;
        Ok(outbound)
    }

    pub(super) fn export(&mut self, store: &dyn Store, step: Step, first_pass_rows: usize) -> Result<Transferred> {
        let collection = self.moving(step.migration_attempt)?;
        if let Some(carrier) = self.outbound(step)?.carrier.as_ref().filter(|it| step.sequence < it.migration_batches) {
            return carrier
                .last
                .clone()
                .filter(|_| step.sequence + 1 == carrier.migration_batches)
                .ok_or_else(cut_short);
        }
        let name = (step.migration_attempt.collection, step.migration_attempt.of);
        let mut outbound = self.moves.outbound.remove(&name).expect("it was just found");
        outbound.acknowledge(&mut self.overlay);
        outbound.carrier.iter().for_each(|carrier| self.advance_feed(carrier.recipient, &carrier.feeding));
        let packed =
            self.pack(store, &collection, &mut outbound, step.sequence, first_pass_rows).map_err(Halt::contained);
        let wait = outbound.carrier.as_ref().is_some_and(|it| it.feeding.is_waiting()).then_some(FEED_PAUSE);
        let answer = packed.map(|migration_batch| {
            let rest = self.rest_after(&migration_batch).max(wait);
            Transferred::MigrationBatch { rest, migration_batch, left: outbound.left() }
        });
        match (&answer, &mut outbound.carrier) {
            (Ok(answer), Some(carrier)) => {
                (carrier.migration_batches, carrier.last) = (step.sequence + 1, Some(answer.clone()))
            }
            (Err(Halt::Wait(_)), _) => {}
            _ => outbound.change_carrier(None),
        }
        self.moves.outbound.insert(name, outbound);
        answer
    }

    fn pack(
        &mut self,
        store: &dyn Store,
        collection: &CollectionState,
        outbound: &mut Outbound,
        sequence: u64,
        first_pass_rows: usize,
    ) -> Result<MigrationBatch> {
        let is_first_pass = outbound.left() == Backlog::FirstPass;
        let rows = if is_first_pass { first_pass_rows } else { CATCH_UP_HASTE * first_pass_rows };
        let rows = rows.min(self.config.rows_per_turn as usize).max(1);
        let limits = Limits { rows, bytes: (rows * MIGRATION_BATCH_BYTES_PER_ROW).min(2 * PAGE_BYTES) };
        let changes_every = if outbound.changes() > CHANGES_AMPLE { 2 } else { CHANGES_EVERY };
        let mut migration_batch = MigrationBatch::default();
        if !is_first_pass || sequence % changes_every == changes_every - 1 && outbound.changes() >= rows {
            self.pack_changes(store, collection, outbound, limits, &mut migration_batch)?;
        } else if let Some(walk) = outbound.first_pass() {
            let stretch = self.stretch(store, walk, limits, |_| true)?;
            outbound.send_up_to(stretch.rest);
            migration_batch.documents = stretch.documents.into_iter().map(|visit| visit.body).collect();
        }
        if outbound.first_pass().is_none()
            && let Some(carrier) = &mut outbound.carrier
        {
            self.pack_sessions(store, carrier, rows, &mut migration_batch)?;
        }
        if !Rule::CarryReceipts.holds() {
            migration_batch.sessions.clear();
        }
        self.moves.sent.note(self.now.instant, migration_batch.documents.iter().map(Document::len).sum());
        Ok(migration_batch)
    }

    fn pack_changes(
        &mut self,
        store: &dyn Store,
        collection: &CollectionState,
        outbound: &mut Outbound,
        limits: Limits,
        migration_batch: &mut MigrationBatch,
    ) -> Result<()> {
        let mut bytes = 0;
        while migration_batch.documents.len() + migration_batch.departed.len() < limits.rows
            && bytes < limits.bytes
            && (bytes == 0 || !self.break_is_overdue())
            && let Some((first, shard_key)) = outbound.send_change()
        {
            let view = self.overlay.view(store);
            let places = Places::load(view, &mut self.documents, collection, first.clone(), shard_key)?;
            self.effort += places.effort();
            match places.holding().and_then(|(_, latest)| latest.body) {
                Some(body) => {
                    bytes += body.len();
                    migration_batch.documents.push(body);
                }
                None => {
                    bytes += first.bytes().len() + shard_key.len();
                    migration_batch.departed.push((first.bytes().clone(), shard_key.clone().into()));
                }
            }
        }
        self.effort += migration_batch.documents.len() + migration_batch.departed.len();
        Ok(())
    }
}

fn require_latest_sessions<'a>(moves: impl Iterator<Item = &'a mut Outbound>) {
    moves.filter_map(|outbound| outbound.carrier.as_mut()).for_each(|carrier| carrier.feeding.require_latest());
}

pub(super) fn cut_short() -> Halt {
    fail(Code::Interrupted, "the move has ended, or has changed its router or its donor's primary")
}
