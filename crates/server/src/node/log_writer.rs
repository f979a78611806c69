//! Where the log's writes and syncs run.
//!
//! A primary has requests to serve meanwhile, so its jobs go to a thread of their own. A backup has nothing else to do,
//! and handing a job over and back costs two wake-ups, so it runs them itself for as long as the disk is quick.

use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use waybill_storage::{LogDirectory, LogError, LogJob};

use super::Mail;
use crate::mailbox::Mailbox;
use crate::process;

/// After a job as slow as this, the next is run aside, so that heartbeats and leadership checks are still answered.
const SLOW: Duration = Duration::from_millis(4);

pub(super) struct LogWriter {
    /// Never contended: the core issues one job at a time.
    files: Arc<Mutex<Files>>,
    jobs: Sender<LogJob>,
}

struct Files {
    directory: LogDirectory,
    last_job_took: Duration,
}

impl LogWriter {
    pub(super) fn start(directory: LogDirectory, mailbox: Mailbox<Mail>) -> io::Result<Self> {
        let files = Arc::new(Mutex::new(Files { directory, last_job_took: Duration::ZERO }));
        let ((jobs, inbox), shared) = (mpsc::channel(), files.clone());
        process::spawn("log", move || inbox.iter().for_each(|job| mailbox.post(Mail::LogDone(run(&shared, &job)))))?;
        Ok(Self { files, jobs })
    }

    pub(super) fn is_quick(&self) -> bool {
        self.files.try_lock().is_ok_and(|files| files.last_job_took < SLOW)
    }

    /// The result comes as `Mail::LogDone`.
    pub(super) fn run_aside(&self, job: LogJob) {
        self.jobs.send(job).expect("the log's thread never ends");
    }

    pub(super) fn run_here(&self, job: &LogJob) -> Result<(), LogError> {
        run(&self.files, job)
    }
}

fn run(files: &Mutex<Files>, job: &LogJob) -> Result<(), LogError> {
    let (mut files, started) = (files.lock().expect("a panic ends the process"), Instant::now());
    let result = job.run(&mut files.directory);
    files.last_job_took = started.elapsed();
    result
}
