//! Refusing a transaction or a retryable write whose number was used in a cluster whose backup has been restored here.
//!
//! Invariant: no such write reaches a restored collection. A restore stores its outcomes, then counts them, and only then
//! gives any collection its name; and a router reads that count after it reads a collection's entry, and before it uses it.
//! A group's copy of an entry comes with a count that was read so.
//!
//! So a cluster that was never restored pays nothing more. In one that was, each router soon has every session's highest
//! number at hand, and asks the catalog only about a number that is not above it.

mod erasure;
mod highest;
pub(crate) mod outcomes;

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::SystemCollection::Counters;
use waybill_document::trusted;
use waybill_protocol::{Instant, Outcomes, StatementResult, TransactionId};

use self::highest::Highest;
use crate::error::Cause;
use crate::replays::outcomes::Naming;
use crate::runtime::lock;
use crate::{Operation, Worker};

const COUNTER: &str = "restoredBatches";
/// A try reads all the restored outcomes from the catalog.
const RETRY_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Restored {
    /// The latest count that this router has read.
    batches: AtomicU64,
    summary: Mutex<Arc<Summary>>,
    /// Held by the one worker that is making a summary.
    summarizing: futures::lock::Mutex<()>,
}

#[derive(Default)]
struct Summary {
    /// It covers at least this many.
    batches: u64,
    namings: Vec<Naming>,
    /// By session without its tag. Absent if the disk refused them.
    highest: Option<Highest>,
    retry_at: Option<Instant>,
}

impl Worker {
    /// For an ID as its client gave it. If not, it is in no backup that this router knows to have been restored.
    pub fn may_be_restored(&self, given: TransactionId) -> bool {
        let restored = &self.process().restored;
        let batches = restored.batches.load(SeqCst);
        if batches == 0 {
            return false;
        }
        let summary = lock(&restored.summary).clone();
        let Some(highest) = summary.highest.as_ref().filter(|_| summary.batches >= batches) else { return true };
        let mut names = summary.namings.iter().flat_map(|naming| naming.names_of(given.session));
        names.any(|name| highest.of(name.with_tag(0)).map_or(true, |highest| Some(given.number) <= highest))
    }

    pub(crate) async fn count_restored_batch(&self) -> Result<(), Cause> {
        self.upsert_in_catalog(Counters, rawdoc! { "_id": COUNTER }, rawdoc! { "$inc": { "count": 1_i64 } }).await
    }

    pub(crate) async fn learn_of_restores(&self) -> Result<(), Cause> {
        if let Some(counter) = self.read_catalog(Counters, rawdoc! { "_id": COUNTER }).await?.first() {
            self.note_restored_batches(trusted(counter).get_i64("count")? as u64);
        }
        Ok(())
    }

    pub(crate) fn restored_batches(&self) -> u64 {
        self.process().restored.batches.load(SeqCst)
    }

    pub(crate) fn note_restored_batches(&self, count: u64) {
        self.process().restored.batches.fetch_max(count, SeqCst);
    }

    /// Does nothing if the summary is up to date.
    pub(crate) async fn summarize_restores(&self) -> Result<(), Cause> {
        let restored = &self.process().restored;
        let Some(_alone) = restored.summarizing.try_lock() else { return Ok(()) };
        self.learn_of_restores().await?;
        let batches = restored.batches.load(SeqCst);
        let is_due =
            |last: &Summary| last.batches < batches || last.retry_at.is_some_and(|at| at <= self.now().instant);
        if is_due(&lock(&restored.summary)) {
            // It is of no more use, and its file may take the room that the next one needs.
            *lock(&restored.summary) = Arc::default();
            let (namings, config) = (self.namings().await?, &self.process().config);
            let mut highest = Some(Highest::new(config.restored_sessions_in_memory, config.resources.clone()));
            let note = |block: Outcomes| {
                if let Some(number) = block.highest() {
                    highest.take_if(|highest| highest.note(block.session.with_tag(0), number).is_err());
                }
            };
            self.walk_restored_blocks(note).await?;
            let retry_at = highest.is_none().then(|| self.now().instant + RETRY_AFTER);
            *lock(&restored.summary) = Arc::new(Summary { batches, namings, highest, retry_at });
        }
        Ok(())
    }
}

impl Operation {
    pub(crate) fn may_be_replay(&self) -> bool {
        self.given_id.is_some_and(|given| self.worker.may_be_restored(given))
    }

    /// For receipts that were found by a name which may have no collection now, and so has not made this router read the count.
    pub(crate) async fn refuse_erased(&self, receipts: &[StatementResult]) -> Result<(), Cause> {
        if self.given_id.is_some() && receipts.iter().any(|it| matches!(it, StatementResult::Done { .. })) {
            Box::pin(self.worker.learn_of_restores()).await?;
            self.refuse_replay().await?;
        }
        Ok(())
    }

    /// Call it after reading the entry of the collection that is to be written.
    pub(crate) async fn refuse_replay(&self) -> Result<(), Cause> {
        match self.given_id.filter(|_| self.may_be_replay()) {
            Some(given) => Box::pin(self.worker.check_unreached(given)).await,
            None => Ok(()),
        }
    }
}
