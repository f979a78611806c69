//! The recipient's side of the copy.
//!
//! Invariant: a migration attempt's batches are stored once each and in order, on a range that holds nothing else, and none after the
//! next migration attempt has begun. Their count is logged with them, so the copy goes on across an election here.
//!
//! Unique keys are not checked: a copy made over time may break them for a while, but ends as the donor's, and each
//! begins with the shard key, so none can clash with another range.

use std::time::Duration;

use waybill_document::{Code, WorkMeter};
use waybill_protocol::{Document, KeySpan, MigrationAttempt, MigrationBatch, Tally, Transferred};
use waybill_storage::Store;

use super::export::cut_short;
use super::orphan_ranges::Inbound;
use crate::data::collections::{Build, CollectionState};
use crate::data::documents::Version;
use crate::data::twins::{Places, is_listed};
use crate::env::effort::STEP_WORK_MAX;
use crate::env::halt::{Result, fail};
use crate::log::keys::DocumentKey;
use crate::log::overlay::Secrecy;
use crate::schedule::waiting::Wait;
use crate::serve::statement::key_of;
use crate::shard::{Progress, Shard};
use crate::txn::locks::LockKey;

const RETRY_PAUSE: Duration = Duration::from_millis(5);

impl CollectionState {
    /// Fails if a build has. Writes do not keep such an index, so it would not be unique here, whatever the catalog says of it.
    pub(super) fn has_built_indexes(&self) -> Result<bool> {
        if let Some(index) = self.indexes.iter().find(|index| matches!(index.state.build, Build::Failed(_))) {
            let name = index.spec.name();
            let message = format!("the recipient could not build the index {name}: drop it, and make it again");
            return Err(fail(Code::IndexBuildAborted, message));
        }
        Ok(!self.is_building())
    }

    pub(super) fn is_building(&self) -> bool {
        self.indexes.iter().any(|index| matches!(index.state.build, Build::Running { .. }))
    }
}

impl Shard {
    /// How much of the range is here. `None` until any orphans among these keys are gone.
    pub(super) fn receive(&mut self, migration_attempt: MigrationAttempt, keys: &KeySpan) -> Result<Option<Tally>> {
        self.check_not_closed()?;
        let held = self.moving(migration_attempt)?;
        match held.orphan_ranges.inbound.iter().find(|inbound| inbound.id == migration_attempt.of) {
            Some(inbound) if inbound.migration_attempt > migration_attempt.number => return Err(cut_short()),
            Some(inbound) if inbound.migration_attempt == migration_attempt.number => {}
            Some(_) => self.change_inbound(migration_attempt, |inbound| {
                (inbound.migration_attempt, inbound.migration_batches) = (migration_attempt.number, 0)
            }),
            None => {
                held.has_built_indexes()?;
                if held.orphan_ranges.sweeps.iter().any(|sweep| sweep.keys.meets(keys)) {
                    return Ok(None);
                }
                let inbound = Inbound {
                    id: migration_attempt.of,
                    keys: keys.clone(),
                    migration_attempt: migration_attempt.number,
                    migration_batches: 0,
                };
                self.change_orphan_ranges(migration_attempt.collection, |orphan_ranges| {
                    orphan_ranges.inbound.push(inbound)
                });
            }
        }
        Ok(Some(self.moves.sizes.of_spare(migration_attempt.collection, keys)))
    }

    pub(super) fn import(
        &mut self,
        store: &dyn Store,
        migration_attempt: MigrationAttempt,
        sequence: u64,
        migration_batch: &MigrationBatch,
        progress: &mut Progress,
    ) -> Result<Transferred> {
        let held = self.moving(migration_attempt)?;
        let is_due = |it: &&Inbound| {
            it.id == migration_attempt.of
                && it.migration_attempt == migration_attempt.number
                && sequence <= it.migration_batches
        };
        let inbound = held.orphan_ranges.inbound.iter().find(is_due).ok_or_else(cut_short)?;
        let size = |shard: &Self| shard.moves.sizes.of_spare(migration_attempt.collection, &inbound.keys);
        if sequence == inbound.migration_batches {
            let mark_bytes = self.config.overlay_bytes_max / 4;
            if self.disk_full {
                return Err(fail(Code::OutOfDiskSpace, "the recipient's disks are nearly full"));
            } else if !self.moves.imports_defer.may_step(&self.overlay, mark_bytes, self.now.instant)
                || !held.compile(false, &WorkMeter::start())
            {
                return Err(Wait::Until(self.now.instant + RETRY_PAUSE).into());
            }
            let bytes_before = size(self).bytes;
            let stored = self.store_migration_batch(store, &held, &inbound.keys, migration_batch, progress);
            self.change_inbound(migration_attempt, |inbound| {
                inbound.migration_batches = sequence + u64::from(stored.is_ok())
            });
            self.moves.received.note(self.now.instant, size(self).bytes.saturating_sub(bytes_before) as usize);
            stored?;
        }
        Ok(Transferred::Imported { rest: self.rest_after(migration_batch), size: size(self) })
    }

    fn change_inbound(&mut self, migration_attempt: MigrationAttempt, change: impl FnOnce(&mut Inbound)) {
        self.change_orphan_ranges(migration_attempt.collection, |orphan_ranges| {
            change(
                orphan_ranges
                    .inbound
                    .iter_mut()
                    .find(|inbound| inbound.id == migration_attempt.of)
                    .expect("the caller found it"),
            );
        });
    }

    fn store_migration_batch(
        &mut self,
        store: &dyn Store,
        held: &CollectionState,
        keys: &KeySpan,
        migration_batch: &MigrationBatch,
        progress: &mut Progress,
    ) -> Result<()> {
        let meter = WorkMeter::start();
        let misnamed = || fail(Code::BadValue, "a parcel has a document from outside its range");
        // Departures go first, so that a document whose shard key has changed is not taken for its own twin.
        for (first, shard_key) in &migration_batch.departed {
            let first = DocumentKey::from_row(first).filter(|key| key.collection() == held.id());
            let first = first.filter(|_| keys.contains(shard_key)).ok_or_else(misnamed)?;
            self.import_document(store, first, shard_key, None, &meter)?;
        }
        for body in &migration_batch.documents {
            let shard_key = Some(held.shard_key_of(body)).filter(|key| keys.contains(key)).ok_or_else(misnamed)?;
            self.import_document(store, key_of(held, body)?, &shard_key, Some(body), &meter)?;
        }
        self.for_each_session(&migration_batch.sessions, progress, |shard, session| shard.adopt_session(store, session))
    }

    /// Safe to repeat, as it is when a later document of the batch has had to wait.
    fn import_document(
        &mut self,
        store: &dyn Store,
        first: DocumentKey,
        shard_key: &[u8],
        body: Option<&Document>,
        meter: &WorkMeter,
    ) -> Result<()> {
        let collection = self.collections.known(first.collection()).expect("the caller found it").clone();
        let view = self.overlay.view(store);
        if body.is_none() && collection.shard_key.is_some() && !is_listed(view, &first, shard_key)? {
            return Ok(());
        }
        let places = Places::load(view, &mut self.documents, &collection, first.clone(), shard_key)?;
        self.effort += places.effort();
        let (place, before) = match places.holding() {
            Some(held) => held,
            None if body.is_none() => return Ok(()),
            None => places.vacant(view)?,
        };
        if before.body.as_ref() == body {
            return Ok(());
        }
        // What looks like its twin may be the same document, which a prepared change of shard key took to the donor.
        if self.prepared.edit_of(&first).is_some() && before.body.is_none()
            || !self.locks.holders(&LockKey::Document(place.clone())).is_empty()
        {
            return Err(Wait::Until(self.now.instant + RETRY_PAUSE).into());
        }
        self.note_place(&first, &place);
        self.write_unseen(&collection, place, before, body.cloned())?;
        // Costly indexes, or large documents that depart, could make one batch take minutes.
        if meter.read() >= STEP_WORK_MAX || self.break_is_overdue() {
            Err(Wait::Until(self.now.instant + RETRY_PAUSE).into())
        } else {
            Ok(())
        }
    }

    /// Changes a document that no request can see, without pushing those that they use out of the cache.
    pub(super) fn write_unseen(
        &mut self,
        collection: &CollectionState,
        key: DocumentKey,
        before: Version,
        after: Option<Document>,
    ) -> Result<()> {
        let edit = self.plan_edit(collection, key.clone(), before, after)?;
        let time = self.tick();
        self.stage_edit(edit.finish(self.config.deltas_max), time, Secrecy::UntilCommitted);
        self.documents.forget(&key);
        self.overlay.mark_boundary();
        Ok(())
    }
}
