//! A thread for the slow calls that the node's own must not wait for. Between them it scrubs, after each start and then
//! daily, folds deltas, clears long pasts, and watches the flushed horizon, the size of the indexes, and the garbage in blob files.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rust_rocksdb::checkpoint::Checkpoint;
use waybill_storage::StoreError;

use crate::blob_garbage::BlobGarbage;
use crate::checksums::CheckedFiles;
use crate::clearing::Clearing;
use crate::database::Database;
use crate::folding::Folding;
use crate::pinning::Pinning;
use crate::scrub::Scrub;
use crate::{directories, io_error, store_error};

const SCRUB_SLICE_PAUSE: Duration = Duration::from_millis(20);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 60 * 60);
const REVIEW_GARBAGE_EVERY: Duration = Duration::from_secs(2);
/// Folding takes a quarter of one processor at most, and so does clearing.
const REST_PER_WORK: u32 = 3;
const REST_MAX: Duration = Duration::from_secs(2);

/// How long a task waits after a step that took so long, or that found nothing to do.
pub(crate) fn rest_after(work: Option<Duration>) -> Duration {
    work.map_or(REST_MAX, |work| (REST_PER_WORK * work).min(REST_MAX))
}

/// Dropping it waits for the thread, which then no longer holds the database open.
pub(crate) struct Upkeep {
    chores: Option<Sender<Chore>>,
    thread: Option<JoinHandle<()>>,
}

pub(crate) enum Chore {
    Checkpoint(PathBuf, Sender<Result<CheckedFiles, StoreError>>),
    Remove(PathBuf),
    Flush,
}

impl Upkeep {
    pub(crate) fn start(database: Arc<Database>) -> Result<Self, StoreError> {
        let (chores, inbox) = mpsc::channel();
        let thread = std::thread::Builder::new().name("store-upkeep".into()).spawn(move || run(&database, &inbox));
        Ok(Self { chores: Some(chores), thread: Some(thread.map_err(io_error)?) })
    }

    pub(crate) fn request(&self, chore: Chore) {
        self.chores.as_ref().and_then(|chores| chores.send(chore).ok()).expect("the thread runs until it is dropped");
    }
}

impl Drop for Upkeep {
    fn drop(&mut self) {
        self.chores = None;
        // A panic there has already been reported.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn run(database: &Database, inbox: &Receiver<Chore>) {
    let (mut scrub, mut pinning) = (Scrub::default(), Pinning::default());
    let mut scrub_at = Instant::now();
    let (mut garbage, mut review_at) = (BlobGarbage::default(), Instant::now());
    let (mut folding, mut fold_at) = (Folding::new(), review_at);
    let (mut clearing, mut clear_at) = (Clearing::default(), review_at);
    loop {
        let due = scrub_at.min(review_at).min(fold_at).min(clear_at);
        match inbox.recv_timeout(due.saturating_duration_since(Instant::now())) {
            Ok(Chore::Checkpoint(path, reply)) => {
                let made = Checkpoint::new(&database.rocks).and_then(|maker| maker.create_checkpoint(&path));
                // The node may have lost interest.
                let _ = reply.send(made.map_err(store_error).and_then(|()| CheckedFiles::open(path)));
            }
            Ok(Chore::Remove(path)) => {
                if let Err(error) = directories::remove(&path) {
                    tracing::warn!(%error, "cannot remove {}; the next start will", path.display());
                }
            }
            Ok(Chore::Flush) => {
                // RocksDB tells `Background` of a flush that fails.
                if let Err(error) = database.start_flush() {
                    tracing::debug!(%error, "cannot start a flush; the node will ask again");
                }
            }
            Err(RecvTimeoutError::Timeout) if review_at <= Instant::now() => {
                review_at = Instant::now() + REVIEW_GARBAGE_EVERY;
                if let Err(error) = database.sweep_by_flushed_horizon() {
                    tracing::warn!(%error, "cannot read the horizon; trying again");
                }
                if let Err(error) = pinning.review(database) {
                    tracing::warn!(%error, "cannot begin or end the pinning of indexes; trying again");
                }
                if let Err(error) = garbage.review(database) {
                    tracing::warn!(%error, "cannot begin or end the collection of blob garbage; trying again");
                }
            }
            Err(RecvTimeoutError::Timeout) if fold_at <= Instant::now() => {
                let rest = folding.step(database);
                fold_at = Instant::now() + rest;
            }
            Err(RecvTimeoutError::Timeout) if clear_at <= Instant::now() => {
                let rest = clearing.step(database);
                clear_at = Instant::now() + rest;
            }
            Err(RecvTimeoutError::Timeout) if Instant::now() < scrub_at => {}
            Err(RecvTimeoutError::Timeout) => match scrub.read_slice(database) {
                Ok(true) => std::thread::sleep(SCRUB_SLICE_PAUSE),
                outcome => {
                    if let Err(error) = outcome {
                        database.background.report(error);
                    }
                    (scrub, scrub_at) = (Scrub::default(), Instant::now() + SCRUB_EVERY);
                }
            },
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
