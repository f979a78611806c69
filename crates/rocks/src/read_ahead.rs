//! A thread that reads the documents which a busy primary is about to ask for.
//!
//! Even from memory, finding a document's rows takes longer than the rest of a request. So a primary that has many
//! requests in hand names their documents first, and by the time that it comes to each, the rows are usually here. It
//! never waits for them: if they are late, it reads them itself.
//!
//! Invariant: rows that are handed out hold every write that the node has been told is applied. Its overlay has the
//! later ones, whether or not the store shows them yet. So `forget` must be called before the node hears of a write.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;

use rustc_hash::FxHashMap;
use waybill_protocol::Timestamp;
use waybill_storage::{
    Rows, Scan, StoreError, Table, VERSION_SUFFIX_BYTES, VersionKind, split_version, version_key, versions_end,
};

use crate::database::Database;
use crate::no_wait::Reach;
use crate::versions::Versions;

const WANTED_MAX: usize = 256;
/// One document may take it past this.
const READY_BYTES_MAX: usize = 4 << 20;

/// Dropping it waits for the thread, which then no longer holds the database open.
pub(crate) struct ReadAhead {
    database: Arc<Database>,
    shared: Arc<Shared>,
    /// Started when first needed.
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_news: Condvar,
}

#[derive(Default)]
struct State {
    wanted: VecDeque<Vec<u8>>,
    ready: FxHashMap<Vec<u8>, LatestRows>,
    ready_bytes: usize,
    /// Counts calls of `forget`, so that a read which was under way is not kept.
    epoch: u64,
    is_closed: bool,
}

/// The rows that make up a document's latest version, newest first.
#[derive(Default)]
pub(crate) struct LatestRows {
    rows: Vec<(Vec<u8>, Vec<u8>)>,
    /// The document has no older rows.
    are_all: bool,
    passed: usize,
}

impl ReadAhead {
    pub(crate) fn new(database: Arc<Database>) -> Self {
        Self { database, shared: Arc::default(), thread: None }
    }

    pub(crate) fn want(&mut self, documents: Vec<Vec<u8>>) {
        if self.thread.is_none() {
            let (database, shared) = (self.database.clone(), self.shared.clone());
            let builder = std::thread::Builder::new().name("store-ahead".into());
            self.thread = builder.spawn(move || shared.serve(&Versions::new(database))).ok();
        }
        let mut state = self.shared.lock();
        state.wanted.extend(documents);
        let surplus = state.wanted.len().saturating_sub(WANTED_MAX);
        state.wanted.drain(..surplus);
        drop(state);
        self.shared.has_news.notify_one();
    }

    /// The rows of a scan of all one document's versions, if they are ready.
    pub(crate) fn take(&self, Scan { start, end, .. }: Scan<'_>) -> Option<LatestRows> {
        self.thread.as_ref()?;
        let (document, Timestamp::MAX, VersionKind::Whole) = split_version(start)? else { return None };
        if end.strip_prefix(document)? != [0xFF; VERSION_SUFFIX_BYTES] {
            return None;
        }
        let mut state = self.shared.lock();
        let rows = state.ready.remove(document)?;
        state.ready_bytes -= rows.bytes();
        Some(rows)
    }

    pub(crate) fn forget(&self) {
        let mut state = self.shared.lock();
        state.ready.clear();
        (state.ready_bytes, state.epoch) = (0, state.epoch + 1);
    }

    pub(crate) fn ready(&self) -> usize {
        self.shared.lock().ready.len()
    }
}

impl Drop for ReadAhead {
    fn drop(&mut self) {
        self.shared.lock().is_closed = true;
        self.shared.has_news.notify_one();
        // A panic there has already been reported.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn serve(&self, versions: &Versions) {
        while let Some((document, epoch)) = self.next(versions) {
            // The request will meet the same miss or error itself.
            let Ok(rows) = LatestRows::read(versions, &document) else { continue };
            let mut state = self.lock();
            if state.epoch == epoch && state.ready_bytes < READY_BYTES_MAX {
                state.ready_bytes += rows.bytes();
                state.ready_bytes -= state.ready.insert(document, rows).map_or(0, |replaced| replaced.bytes());
            }
        }
    }

    fn next(&self, versions: &Versions) -> Option<(Vec<u8>, u64)> {
        if self.lock().wanted.is_empty() {
            versions.release();
        }
        let is_idle = |state: &mut State| state.wanted.is_empty() && !state.is_closed;
        let mut state = self.has_news.wait_while(self.lock(), is_idle).unwrap_or_else(PoisonError::into_inner);
        let document = state.wanted.pop_front().filter(|_| !state.is_closed)?;
        Some((document, state.epoch))
    }
}

impl LatestRows {
    fn read(versions: &Versions, document: &[u8]) -> Result<Self, StoreError> {
        let (start, end) = (&version_key(document, Timestamp::MAX, VersionKind::Whole), &versions_end(document));
        let scan = Scan { table: Table::Documents, start, end, reverse: false, one_document: true };
        let (mut stored, mut latest) = (versions.scan(Reach::Memory, scan), Self::default());
        while stored.advance()? {
            latest.rows.push((stored.key().to_vec(), stored.value().to_vec()));
            if !matches!(split_version(stored.key()), Some((_, _, VersionKind::Delta))) {
                return Ok(latest);
            }
        }
        Ok(Self { are_all: true, ..latest })
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>()
    }
}

impl Rows for LatestRows {
    fn advance(&mut self) -> Result<bool, StoreError> {
        self.passed += 1;
        let has_row = self.passed <= self.rows.len();
        if has_row || self.are_all { Ok(has_row) } else { Err(StoreError::Miss) }
    }

    fn key(&self) -> &[u8] {
        &self.rows[self.passed - 1].0
    }

    fn value(&self) -> &[u8] {
        &self.rows[self.passed - 1].1
    }
}
