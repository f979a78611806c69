//! Runs the log's jobs while the node's thread goes on with requests.
//!
//! The usual job adds a frame to the current segment. It goes to the kernel as one direct, synchronous write on
//! io_uring, which wakes no other thread. A thread runs the rest through the page cache: new segments, removals, large
//! frames, and every job where the kernel or the file system refuses the first way.
//! journal/decisions/direct-log.md has the measurements.

mod ring;
mod tail;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use mio::Registry;
use waybill_storage::{LogDirectory, LogError, LogJob};

use self::ring::Ring;
pub(super) use self::ring::await_earlier_writes;
use self::tail::Tail;
use crate::process;
use crate::settings::LogWrites;

pub(super) struct LogWriter {
    ring: Option<Ring>,
    thread_jobs: Sender<LogJob>,
    thread_results: Receiver<(Result<(), LogError>, Duration)>,
    tail: Tail,
    running: Option<Running>,
}

struct Running {
    job: LogJob,
    began: Instant,
    last_seen: Instant,
    /// The ring does not say when a write ended. If that was during a turn, it may have been just after `last_seen`.
    ended_in_turn: bool,
}

pub(super) struct Ended {
    pub result: Result<(), LogError>,
    /// Leaves out the time for which the news may have waited for the node's thread.
    pub took_at_least: Duration,
}

impl LogWriter {
    /// When a job ends, either `registry`'s poll has an event or `wake` is called.
    pub(super) fn open(
        path: &Path,
        way: LogWrites,
        registry: &Registry,
        wake: impl Fn() + Send + 'static,
    ) -> io::Result<Self> {
        let ring = match way {
            LogWrites::Buffered => None,
            LogWrites::Direct => Ring::open(LogDirectory::open(path)?, registry).inspect_err(note_fallback).ok(),
        };
        let mut files = LogDirectory::open(path)?;
        let ((thread_jobs, jobs), (results, thread_results)) = (mpsc::channel::<LogJob>(), mpsc::channel());
        process::spawn("log", move || {
            for job in jobs {
                let began = Instant::now();
                if results.send((job.run(&mut files), began.elapsed())).is_ok() {
                    wake();
                }
            }
        })?;
        Ok(Self { ring, thread_jobs, thread_results, tail: Tail::default(), running: None })
    }

    pub(super) fn start(&mut self, job: LogJob) {
        assert!(self.running.is_none(), "the log has one job at a time");
        let began = Instant::now();
        match self.ring.as_mut().zip(self.tail.append_of(&job)).map(|(ring, append)| ring.start(&append)) {
            Some(Ok(())) => {}
            Some(Err(error)) => self.fall_back(&job, &error),
            None => self.give_to_thread(&job),
        }
        self.running = Some(Running { job, began, last_seen: began, ended_in_turn: false });
    }

    /// Of the job that is out.
    pub(super) fn began(&self) -> Option<Instant> {
        self.running.as_ref().map(|running| running.began)
    }

    pub(super) fn note_end_of_turn(&mut self) {
        if let Some((running, ring)) = self.running.as_mut().zip(self.ring.as_mut()) {
            running.ended_in_turn = ring.has_result();
        }
    }

    pub(super) fn poll(&mut self) -> Option<Ended> {
        let Running { job, began, last_seen, ended_in_turn } = self.running.as_mut()?;
        if !*ended_in_turn {
            *last_seen = Instant::now();
        }
        let seen_for = *last_seen - *began;
        let (result, took_at_least) = match self.ring.as_mut().and_then(Ring::poll) {
            None => self.thread_results.try_recv().ok()?,
            Some(Ok(())) => (Ok(()), seen_for),
            Some(Err(error)) if is_unsupported(&error) || is_shortage(&error) => {
                let job = job.clone();
                self.fall_back(&job, &error);
                return None;
            }
            Some(Err(error)) => (Err(LogError::Failed(format!("writing directly: {error}"))), seen_for),
        };
        let Running { job, .. } = self.running.take()?;
        if result.is_ok() {
            self.tail.advance(&job);
        }
        Some(Ended { result, took_at_least })
    }

    fn fall_back(&mut self, job: &LogJob, error: &io::Error) {
        if self.ring.take_if(|ring| is_unsupported(error) || ring.is_busy()).is_some() {
            note_fallback(error);
        }
        self.give_to_thread(job);
    }

    fn give_to_thread(&self, job: &LogJob) {
        let job = if self.ring.is_some() { self.tail.in_whole_pages(job) } else { job.clone() };
        self.thread_jobs.send(job).expect("the log's thread never ends");
    }
}

fn is_unsupported(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported | ErrorKind::WouldBlock)
}

/// The thread tries again, and so finds out whether the disk is full.
fn is_shortage(error: &io::Error) -> bool {
    use ErrorKind::{Interrupted, OutOfMemory, QuotaExceeded, StorageFull, WriteZero};
    matches!(error.kind(), StorageFull | QuotaExceeded | WriteZero | OutOfMemory | Interrupted)
}

fn note_fallback(error: &io::Error) {
    tracing::info!(%error, "direct writes on io_uring are refused here, so the log's writes are buffered");
}
