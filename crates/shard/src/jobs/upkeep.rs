//! What a primary does unasked: it clears up after lost routers, and lets go of history.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::Timestamp;
use waybill_storage::{Mutation, Scan, Store, StoreError, Table, VersionKind, version_key};

use crate::admission::Background;
use crate::base::halt::damaged;
use crate::base::keys::{self, DocumentKey};
use crate::data::Data;
use crate::env::Env;
use crate::jobs::Jobs;
use crate::ledger::Ledger;
use crate::ledger::packing::PackingStep;
use crate::log::Log;
use crate::log::marks::Marks;
use crate::migration::Migrations;
use crate::schedule::Scheduler;
use crate::txn::Transactions;

pub(crate) const UPKEEP_PERIOD: Duration = Duration::from_millis(100);

/// For clearing up that has fallen a whole cycle behind, and would otherwise never catch up with the writes.
const HURRIED_PERIOD: Duration = Duration::from_millis(10);

impl Jobs {
    pub(super) fn upkeep(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        ledger: &mut Ledger,
        txns: &mut Transactions,
        scheduler: &mut Scheduler,
        migrations: &mut Migrations,
        store: &dyn Store,
    ) -> Result<(), StoreError> {
        let now = env.now().instant;
        scheduler.close_silent_links(now, env.config().router_silence_max);
        let alive = scheduler.routers().alive();
        txns.abort_abandoned(env, log, scheduler, &alive);
        scheduler.query_open(env, log, txns);
        scheduler.report_doubts(env, log, txns);
        txns.upkeep(env);
        data.keep_up_changes(env, log, |id| txns.prepared().is_writing_to(id));
        if now >= self.history_due {
            self.history_due = now + (env.config().history / 4).min(Duration::from_secs(1));
            advance_horizon(env, log, txns, scheduler);
            let unwanted = if env.disk_full() { Timestamp::MAX } else { log.horizon() };
            data.remove_dropped(log, unwanted);
            txns.forget_calm(env);
            migrations.end_unused_feeds(env, log, ledger);
        }
        if ledger.retire_idle_sessions(env, log, store)? {
            self.hurry_upkeep(env);
        }
        self.pack_ledger(env, log, ledger, scheduler, store)?;
        self.remove_deleted(env, log, data, store)
    }

    /// Takes one step, which is short beside live traffic.
    fn pack_ledger(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        ledger: &mut Ledger,
        scheduler: &mut Scheduler,
        store: &dyn Store,
    ) -> Result<(), StoreError> {
        let Some(from) = ledger.next_to_pack(log.view(store))? else { return Ok(()) };
        if !env.admits_step(Background::Sweep, log.store_lag()) {
            return Ok(());
        }
        let rows = env.slice_rows() as usize;
        let read = |store: &dyn Store| PackingStep::read(log.view(store), &from, rows);
        if let Some(step) = scheduler.read_step(store, &from, rows, env.now().instant, read)? {
            ledger.store_packing_step(env, log, step);
        }
        if ledger.next_to_pack(log.view(store))?.is_some() {
            self.hurry_upkeep(env);
        }
        Ok(())
    }

    fn hurry_upkeep(&mut self, env: &Env) {
        self.upkeep_due = env.now().instant + HURRIED_PERIOD;
    }

    /// Removes the last traces of documents deleted at or before the horizon.
    fn remove_deleted(&mut self, env: &Env, log: &mut Log, data: &Data, store: &dyn Store) -> Result<(), StoreError> {
        let until = Timestamp(log.horizon().0.saturating_add(1));
        if log.marks().deletions_from >= until || log.horizon() == Timestamp::ZERO {
            return Ok(());
        }
        let (start, end) = (keys::deletion(log.marks().deletions_from, &[]), keys::deletion(until, &[]));
        let scan = Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false };
        let (mut rows, mut due) = (log.view(store).scan(scan), Vec::new());
        while due.len() < env.config().rows_per_turn as usize && rows.advance()? {
            due.push(rows.key().to_vec());
        }
        let more = rows.advance()?;
        drop(rows);
        // A document's latest removal takes in its earlier ones.
        let (mut marks, mut latest) = (*log.marks(), BTreeMap::new());
        for key in due {
            let (time, document) = keys::split_deletion(&key).ok_or_else(|| damaged("a deletion's key"))?;
            latest.insert(DocumentKey::from_row(document).ok_or_else(|| damaged("a deletion's key"))?, time);
            marks.deletions_from = time;
            log.delete_record(key);
        }
        // A store would step over all the rows of a dropped collection to find that one document has none left.
        for (key, time) in latest.into_iter().filter(|(key, _)| data.collections().has_documents(key.collection())) {
            log.append(Mutation::DeleteVersions { newest: &version_key(key.bytes(), time, VersionKind::Deleted) });
        }
        // Not by the deletions' own times, which all but stand still once some clock has jumped ahead.
        let behind_since = *self.deletions_behind_since.get_or_insert(env.now().instant);
        if !more {
            (marks.deletions_from, self.deletions_behind_since) = (until, None);
        } else if env.now().instant - behind_since >= env.config().history {
            self.hurry_upkeep(env);
        }
        log.set_marks(marks);
        Ok(())
    }
}

fn advance_horizon(env: &Env, log: &mut Log, txns: &Transactions, scheduler: &Scheduler) {
    let pinnable_from = log.pinnable_from(env.now().instant, env.config().history_max);
    let pinned = scheduler.routers().oldest_snapshot().map(|time| time.max(pinnable_from));
    let snapshots = txns.open().iter().map(|(_, open)| open.snapshot).chain(pinned);
    // A prepared deletion must not land behind the point that removal has reached.
    let still_needed = snapshots
        .chain(txns.prepared().oldest_prepared().map(|time| Timestamp(time.0.saturating_sub(1))))
        .min()
        .unwrap_or(Timestamp::MAX);
    log.advance_horizon(env, still_needed);
    if let Some(time) = pinned {
        log.hold(time);
    }

    // Only a time that was used for a write will do: a successor's clock is sure to start above that.
    let prepared_from = txns.prepared().oldest().unwrap_or(txns.prepared().newest());
    if prepared_from > log.marks().prepared_from {
        log.set_marks(Marks { prepared_from, ..*log.marks() });
    }
}
