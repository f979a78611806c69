//! What the node's thread shares with the threads that flush, compact and scrub.

use std::cell::Cell;
use std::ffi::CStr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use rust_rocksdb::CompactionDecision;
use rust_rocksdb::compaction_filter::CompactionFilter;
use rust_rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use rust_rocksdb::event_listener::{
    BackgroundErrorRecoveryInfo, CompactionJobInfo, DBBackgroundErrorReason, EventListener, MutableStatus,
    StatusSeverity,
};
use waybill_protocol::Timestamp;
use waybill_storage::{StoreError, Sweeper, Table};

use crate::clearing::LongPasts;
use crate::store_error;

#[derive(Default)]
pub(crate) struct Background {
    horizon: AtomicU64,
    foldable: AtomicU64,
    latest_foldable: AtomicU64,
    failure: OnceLock<StoreError>,
    is_full: AtomicBool,
    pub long_pasts: LongPasts,
}

impl Background {
    /// Takes the value of the horizon's row, once that has been flushed.
    pub(crate) fn raise_horizon(&self, row: &[u8]) {
        self.horizon.fetch_max(row.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes)), Ordering::Relaxed);
    }

    pub(crate) fn horizon(&self) -> Timestamp {
        Timestamp(self.horizon.load(Ordering::Relaxed))
    }

    /// Counts a row that a `Fold` should find: a delta, or a deletion that has been left.
    pub(crate) fn note_foldable(&self, time: Timestamp) {
        self.latest_foldable.fetch_max(time.0, Ordering::Relaxed);
        self.foldable.fetch_add(1, Ordering::Relaxed);
    }

    /// How many have been written since the store was opened, and the time of the latest.
    pub(crate) fn foldable(&self) -> (u64, Timestamp) {
        (self.foldable.load(Ordering::Relaxed), Timestamp(self.latest_foldable.load(Ordering::Relaxed)))
    }

    pub(crate) fn report(&self, error: StoreError) {
        tracing::error!(%error, "background work on the store failed");
        match error {
            StoreError::Full => self.is_full.store(true, Ordering::Relaxed),
            _ => drop(self.failure.set(error)),
        }
    }

    /// Fails for good once background work has, for any reason but a full disk.
    pub(crate) fn check(&self) -> Result<(), StoreError> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Whether flushes or compactions wait for space. RocksDB looks for it every five seconds.
    pub(crate) fn is_full(&self) -> bool {
        self.is_full.load(Ordering::Relaxed)
    }
}

pub(crate) struct Listener(pub Arc<Background>);

/// Compactions yield to requests, but only so far. They take locks that every read needs, and one that is put off while
/// it holds one holds up the node's thread. Flushes do not yield: a starved flush would stall the writes that starve it.
const COMPACTION_NICENESS: i32 = 5;

thread_local! {
    static YIELDS: Cell<bool> = const { Cell::new(false) };
}

impl EventListener for Listener {
    /// It is called on the compaction's thread, and Linux keeps a niceness for each thread.
    fn on_compaction_begin(&self, _: &CompactionJobInfo) {
        if !YIELDS.replace(true)
            && let Err(error) = rustix::process::nice(COMPACTION_NICENESS)
        {
            tracing::warn!(%error, "cannot lower the priority of compactions");
        }
    }

    fn on_background_error(&self, _: DBBackgroundErrorReason, status: MutableStatus) {
        if let Err(error) = status.result() {
            let is_final =
                matches!(status.severity(), StatusSeverity::KFatalError | StatusSeverity::KUnrecoverableError);
            self.0.report(match store_error(error.clone()) {
                // RocksDB will not look for space, so the node must not wait for it: it stops, and a restart resumes.
                StoreError::Full if is_final => StoreError::Failed(error.to_string()),
                error => error,
            });
        }
    }

    fn on_error_recovery_end(&self, recovery: &BackgroundErrorRecoveryInfo) {
        if recovery.new_bg_error().result().is_ok() {
            self.0.is_full.store(false, Ordering::Relaxed);
        }
    }
}

/// Gives each compaction a `Sweeper` at the latest horizon that is known to be flushed.
pub(crate) struct SweeperFactory {
    pub table: Table,
    pub background: Arc<Background>,
}

impl CompactionFilterFactory for SweeperFactory {
    type Filter = SweeperFilter;

    fn create(&mut self, _: CompactionFilterContext) -> SweeperFilter {
        SweeperFilter(Sweeper::new(self.table, self.background.horizon()))
    }

    fn name(&self) -> &CStr {
        c"waybill.sweeper"
    }
}

pub(crate) struct SweeperFilter(Sweeper);

impl CompactionFilter for SweeperFilter {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> CompactionDecision {
        if self.0.is_garbage(key, value) { CompactionDecision::Remove } else { CompactionDecision::Keep }
    }

    fn name(&self) -> &CStr {
        c"waybill.sweeper"
    }
}
