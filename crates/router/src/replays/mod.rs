//! Refusing a transaction or a retryable write whose number was used in a cluster whose backup has been restored here.
//!
//! Invariant: no such write reaches a restored collection. A restore stores its outcomes, then counts them, and only then
//! gives any collection its name; and a router reads that count after it reads a collection's entry, and before it uses it.
//! A group's copy of an entry comes with a count that was read so.
//!
//! So a cluster that was never restored pays nothing more. In one that was, each router soon has every session's highest
//! number at hand, and asks the catalog only about a number that is not above it.

mod erasure;
mod format_20;
mod highest;
mod outcomes;
mod put_back;
mod stored_highest;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use waybill_catalog::UserName;
use waybill_protocol::{Instant, TransactionId};

pub use self::erasure::Erasure;
pub use self::format_20::{format_20_namings, format_20_session};
use self::highest::Highest;
pub use self::outcomes::Inquiry;
use self::outcomes::Naming;
pub(crate) use self::outcomes::{
    INHERITED_PER_PAGE, OUTCOMES, UNKNOWN, UNKNOWN_LEDGER, WRITES_IN_FLIGHT_MAX, binary, block_to_document, blocks_in,
    named, session_prefix, user_prefix,
};
pub(crate) use self::stored_highest::LISTED_AFTER;
use crate::error::Cause;
use crate::handle::{handle, own_state};
use crate::runtime::{Chores, lock};
use crate::transaction::Transactions;

handle! {
    /// What the backups that have been restored here say of IDs.
    Replays after Transactions
}
own_state!(Replays in replays);

#[derive(Default)]
pub(crate) struct Shared {
    summary: Mutex<Arc<Summary>>,
    /// The old numbers of lost groups have been read since this many were counted.
    heeded_batches: AtomicU64,
    /// Held by the one worker that is making a summary.
    summarizing: futures::lock::Mutex<()>,
}

#[derive(Default)]
pub(crate) struct Local {
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    Summarize,
}

/// A try reads a document for each restored session from the catalog, or more.
const RETRY_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Summary {
    /// It covers at least this many.
    batches: u64,
    namings: Vec<Naming>,
    /// By session without its tag. Absent if the disk refused them.
    highest: Option<Highest>,
    retry_at: Option<Instant>,
}

impl Replays {
    /// For an ID as its client gave it. If not, it is in no backup that this router knows to have been restored.
    pub fn may_be_restored(&self, given: TransactionId) -> bool {
        self.may_be_restored_for(given, None)
    }

    /// Also of a user whom format 20 had dropped, and who has been made again.
    pub fn may_be_restored_for(&self, given: TransactionId, user: Option<&UserName>) -> bool {
        let restored = self.process();
        let batches = self.restored_batches();
        if batches == 0 {
            return false;
        }
        let summary = lock(&restored.summary).clone();
        let Some(highest) = summary.highest.as_ref().filter(|_| summary.batches >= batches) else { return true };
        let own = Naming::all_for(user, &summary.namings);
        let mut names = summary.namings.iter().chain(&own).flat_map(|naming| naming.names_of(given.session));
        names.any(|name| highest.of(name.with_tag(0)).map_or(true, |highest| Some(given.number) <= highest))
    }

    /// Does nothing if the summary is up to date.
    async fn summarize_restores(&self) -> Result<(), Cause> {
        let restored = self.process();
        let Some(_alone) = restored.summarizing.try_lock() else { return Ok(()) };
        self.learn_of_restores().await?;
        let batches = self.restored_batches();
        self.heed_numbers_put_back(batches).await?;
        let covered = lock(&restored.summary).batches;
        assert!(
            covered <= batches,
            "the summary claims {covered} restored batches, and only {batches} have been counted"
        );
        let is_due =
            |last: &Summary| last.batches < batches || last.retry_at.is_some_and(|at| at <= self.now().instant);
        let is_stale = is_due(&lock(&restored.summary));
        // A standby gains outcomes that are not counted. Without a summary a router asks about every number, so none need hear of the promotion.
        if is_stale && !self.cluster_mode().await?.is_standby() {
            // It is of no more use, and its file may take the room that the next one needs.
            *lock(&restored.summary) = Arc::default();
            let (namings, config) = (self.namings().await?, self.config());
            let mut highest = Some(Highest::new(config.restored_sessions_in_memory, config.resources.clone()));
            self.walk_highest(|session, number| _ = highest.take_if(|it| it.note(session, number).is_err())).await?;
            let retry_at = highest.is_none().then(|| self.now().instant + RETRY_AFTER);
            *lock(&restored.summary) = Arc::new(Summary { batches, namings, highest, retry_at });
        }
        Ok(())
    }

    pub(crate) fn keep_summary_current(&self) {
        self.start_chore(Chore::Summarize, async |worker| worker.summarize_restores().await);
    }
}
