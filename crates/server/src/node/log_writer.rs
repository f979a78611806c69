//! Running the log's jobs: on a thread of their own, or on the node's where that is safe and cheaper.
//!
//! Handing a job to another thread and back costs two wake-ups, which is about as much as the sync itself. But a node
//! whose own thread waits for a stalled disk says nothing to its peers, so the core allows that to only one backup.

use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use prometheus_client::metrics::histogram::Histogram;
use waybill_storage::{LogDirectory, LogError, LogJob};

use crate::process;

/// Leadership checks wait behind a sync on the node's thread, so it takes them only from a disk this quick.
const QUICK_JOB: Duration = Duration::from_millis(2);
/// A slow disk has the odd quick sync.
const QUICK_JOBS_MIN: u32 = 8;

pub(super) struct LogWriter {
    /// Never contended, since a node has one job out at a time.
    files: Arc<Mutex<TimedFiles>>,
    jobs: Sender<LogJob>,
}

struct TimedFiles {
    directory: LogDirectory,
    seconds: Histogram,
    quick_jobs_in_a_row: u32,
}

impl LogWriter {
    /// `report` is given the result of each job that is passed to `send`.
    pub(super) fn start(
        directory: LogDirectory,
        seconds: Histogram,
        report: impl Fn(Result<(), LogError>) + Send + 'static,
    ) -> std::io::Result<Self> {
        let files = Arc::new(Mutex::new(TimedFiles { directory, seconds, quick_jobs_in_a_row: 0 }));
        let ((jobs, inbox), shared) = (mpsc::channel(), files.clone());
        process::spawn("log", move || inbox.iter().for_each(|job| report(run(&shared, &job))))?;
        Ok(Self { files, jobs })
    }

    pub(super) fn send(&self, job: LogJob) {
        self.jobs.send(job).expect("the log's thread never ends");
    }

    /// Blocks until the job is durable.
    pub(super) fn run(&self, job: &LogJob) -> Result<(), LogError> {
        run(&self.files, job)
    }

    pub(super) fn is_quick(&self) -> bool {
        self.files.try_lock().is_ok_and(|files| files.quick_jobs_in_a_row >= QUICK_JOBS_MIN)
    }
}

fn run(files: &Mutex<TimedFiles>, job: &LogJob) -> Result<(), LogError> {
    let mut files = files.lock().expect("a panic ends the process");
    let started = Instant::now();
    let result = job.run(&mut files.directory);
    let took = started.elapsed();
    files.seconds.observe(took.as_secs_f64());
    files.quick_jobs_in_a_row = if took < QUICK_JOB { files.quick_jobs_in_a_row.saturating_add(1) } else { 0 };
    result
}
