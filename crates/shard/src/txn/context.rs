//! Where and when a statement runs, and what comes of it.

use std::sync::Arc;

use waybill_document::{UpdateContext, Validator};
use waybill_protocol::{Attempt, Change, DeferredWrite, Document, Pin, StatementResult, Timestamp};
use waybill_storage::Store;

use crate::base::halt::{Result, conflict};
use crate::base::keys::DocumentKey;
use crate::base::wait::LockKey;
use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::data::documents::Version;
use crate::data::draft::{Draft, Drafts};
use crate::data::edit::Edit;
use crate::data::writes::Writes;
use crate::env::Env;
use crate::log::Log;
use crate::txn::Transactions;

/// Where and when a statement runs.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub(crate) store: &'a dyn Store,
    pub(crate) collection: &'a Arc<CollectionState>,
    /// From `CollectionState::validator_for`.
    pub(crate) validator: Option<&'a Validator>,
    /// Whether a refusal says which rule was broken, which costs far more than finding that one was.
    pub(crate) explains: bool,
    pub(crate) may_use_reserve: bool,
    pub(crate) attempt: Option<Attempt>,
    /// What it sees. A document that has changed since is a write conflict.
    pub(crate) snapshot: Timestamp,
    /// It waits for the overlapping transactions that were prepared by then.
    pub(crate) prepared_by: Timestamp,
    /// The documents that its transaction has read, and the time that it read them at.
    pub(crate) reads: (&'a [Pin], Timestamp),
    /// A document whose pending increments need not be waited for; see `serve::share::execute_alone`.
    pub(crate) passes_shares: Option<&'a DocumentKey>,
    /// Of the very statement that is being run.
    pub(crate) draft: Option<&'a Draft>,
}

impl Context<'_> {
    pub(crate) fn at(self, snapshot: Timestamp) -> Self {
        Self { snapshot, prepared_by: snapshot, ..self }
    }

    /// Whether this document's range has moved since its transaction's snapshot.
    pub(crate) fn has_moved(&self, body: &Document) -> bool {
        self.attempt.is_some() && self.collection.has_moved_under(&Change::Insert(body.clone()), self.snapshot)
    }

    pub(crate) fn has_read(&self, key: &DocumentKey) -> bool {
        self.reads.0.iter().any(|pin| pin.0 == key.bytes())
    }
}

pub(crate) struct Executed {
    pub(crate) result: StatementResult,
    pub(crate) edit: Option<Edit>,
    /// A document that it looked at and left as it was. A transaction still locks it: it has relied on what it says.
    pub(crate) unchanged: Option<DocumentKey>,
}

/// What a transaction's statement may do in place of waiting or failing; see `WriteScope::Transaction`.
#[derive(Clone, Copy)]
pub(crate) struct StatementOptions<'a> {
    pub(crate) may_refresh: bool,
    pub(crate) may_share: bool,
    pub(crate) wants_notice: bool,
    pub(crate) pins: &'a [Pin],
    pub(crate) deferred: &'a [DeferredWrite],
    pub(crate) drafts: &'a Drafts,
    /// Its place in queues.
    pub(crate) rank: Timestamp,
}

impl Transactions {
    pub(crate) fn own_writes(&self, attempt: Option<Attempt>) -> Option<&Writes> {
        Some(&self.open.get(attempt?)?.writes)
    }

    /// Checks that the statement may change this document, and returns its latest committed version.
    pub(crate) fn claim(
        &mut self,
        env: &Env,
        log: &Log,
        data: &mut Data,
        context: Context<'_>,
        key: &DocumentKey,
    ) -> Result<Version> {
        if let Some(edit) = self.own_writes(context.attempt).and_then(|own| own.edits.get(key)) {
            return Ok(edit.before.clone());
        }
        if self.own_writes(context.attempt).is_some_and(|own| own.shares.contains(key)) {
            return Err(conflict());
        }
        let latest = data.latest(log.view(context.store), key)?;
        // Neither waiting nor a later snapshot can help with a document that was read before it changed.
        if context.has_read(key) && latest.time > context.reads.1 {
            self.read_then_written.note(key, env.now().instant);
            self.hotspots.note(key, |heat| &mut heat.conflicts);
            return Err(conflict());
        }
        if context.passes_shares != Some(key) {
            self.locks.check_free(LockKey::Document(key.clone()), context.attempt)?;
        }
        if latest.time > context.snapshot { Err(conflict()) } else { Ok(latest) }
    }
}

pub(crate) fn done(matched: bool, modified: bool, image: Option<Document>) -> StatementResult {
    StatementResult::Done { matched, modified, upserted_id: None, image }
}

pub(crate) fn update_context(wall: Timestamp, clock: Timestamp) -> UpdateContext {
    UpdateContext {
        now: bson::DateTime::from_millis(wall.to_unix().as_millis() as i64),
        timestamp: bson::Timestamp { time: clock.seconds(), increment: clock.increment() },
    }
}
