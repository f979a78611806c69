//! What the node's thread shares with the threads that flush, compact and scrub.

use std::ffi::CStr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use rust_rocksdb::CompactionDecision;
use rust_rocksdb::compaction_filter::CompactionFilter;
use rust_rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use rust_rocksdb::event_listener::{
    BackgroundErrorRecoveryInfo, DBBackgroundErrorReason, EventListener, MutableStatus, StatusSeverity,
};
use waybill_protocol::Timestamp;
use waybill_storage::{StoreError, Sweeper, Table};

use crate::store_error;

#[derive(Default)]
pub(crate) struct Background {
    horizon: AtomicU64,
    deltas: AtomicU64,
    latest_delta: AtomicU64,
    failure: OnceLock<StoreError>,
    is_full: AtomicBool,
}

impl Background {
    /// Takes the value of the horizon's row, once that has been flushed.
    pub(crate) fn raise_horizon(&self, row: &[u8]) {
        self.horizon.fetch_max(row.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes)), Ordering::Relaxed);
    }

    pub(crate) fn horizon(&self) -> Timestamp {
        Timestamp(self.horizon.load(Ordering::Relaxed))
    }

    pub(crate) fn note_delta(&self, time: Timestamp) {
        self.latest_delta.fetch_max(time.0, Ordering::Relaxed);
        self.deltas.fetch_add(1, Ordering::Relaxed);
    }

    /// How many have been written since the store was opened, and the time of the latest.
    pub(crate) fn deltas(&self) -> (u64, Timestamp) {
        (self.deltas.load(Ordering::Relaxed), Timestamp(self.latest_delta.load(Ordering::Relaxed)))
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

impl EventListener for Listener {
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
