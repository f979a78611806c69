//! The thread that applies entries, so that the node's own is free to serve requests and acknowledge entries.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;

use bytes::Bytes;
use rust_rocksdb::WriteBatch;
use waybill_protocol::encode;
use waybill_storage::{LogPosition, StoreError};

use crate::database::{APPLIED_KEY, Database};
use crate::io_error;
use crate::translate::translate;

const KEPT_BATCH_BYTES_MAX: usize = 1 << 20;

/// Dropping it waits for the thread, which then no longer holds the database open.
pub(crate) struct Writer {
    jobs: Option<Sender<(Vec<Bytes>, LogPosition)>>,
    results: Receiver<Result<(), StoreError>>,
    thread: Option<JoinHandle<()>>,
}

impl Writer {
    pub(crate) fn start(database: Arc<Database>) -> Result<Self, StoreError> {
        let ((jobs, inbox), (outbox, results)) = (mpsc::channel::<(Vec<Bytes>, LogPosition)>(), mpsc::channel());
        let run = move || {
            let mut batch = WriteBatch::new();
            for (entries, through) in inbox {
                let result = apply(&database, &mut batch, &entries, through);
                outbox.send(result).expect("the receiver outlives this thread");
            }
        };
        let thread = std::thread::Builder::new().name("store-writer".into()).spawn(run).map_err(io_error)?;
        Ok(Self { jobs: Some(jobs), results, thread: Some(thread) })
    }

    pub(crate) fn send(&self, entries: Vec<Bytes>, through: LogPosition) {
        self.jobs.as_ref().and_then(|jobs| jobs.send((entries, through)).ok()).expect("the thread outlives its jobs");
    }

    pub(crate) fn take_result(&self) -> Option<Result<(), StoreError>> {
        self.results.try_recv().ok()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.jobs = None;
        // A panic there has already been reported.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn apply(
    database: &Database,
    batch: &mut WriteBatch,
    entries: &[Bytes],
    through: LogPosition,
) -> Result<(), StoreError> {
    batch.clear();
    let horizon = translate(entries, database, batch)?;
    batch.put(APPLIED_KEY, encode(&through));
    database.write(batch)?;

    if let Some(row) = horizon {
        database.background.set_horizon(row);
    }
    if batch.size_in_bytes() > KEPT_BATCH_BYTES_MAX {
        *batch = WriteBatch::new();
    }
    Ok(())
}
