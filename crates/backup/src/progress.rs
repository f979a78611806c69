//! A line on standard error now and then, and a limit on the pace.

use std::io::{IsTerminal, stderr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

const MIB: f64 = (1 << 20) as f64;

pub(crate) struct Progress {
    began: Instant,
    documents: AtomicU64,
    bytes: AtomicU64,
    /// Zero if unknown.
    bytes_expected: u64,
    mib_per_second_max: Option<f64>,
}

impl Progress {
    pub(crate) fn new(bytes_expected: u64, mib_per_second_max: Option<f64>) -> Self {
        Self { began: Instant::now(), documents: 0.into(), bytes: 0.into(), bytes_expected, mib_per_second_max }
    }

    /// Waits, if the work is ahead of its pace.
    pub(crate) fn add(&self, documents: u64, bytes: u64) {
        self.documents.fetch_add(documents, Relaxed);
        let done = self.bytes.fetch_add(bytes, Relaxed) + bytes;
        let due = self.mib_per_second_max.and_then(|pace| Duration::try_from_secs_f64(done as f64 / MIB / pace).ok());
        if let Some(wait) = due.and_then(|due| due.checked_sub(self.began.elapsed())) {
            thread::sleep(wait);
        }
    }

    pub(crate) fn add_all(&self, documents: &[&bson::RawDocument]) {
        self.add(documents.len() as u64, documents.iter().map(|it| it.as_bytes().len() as u64).sum());
    }

    pub(crate) fn show_during<T>(&self, doing: &str, work: impl FnOnce() -> T) -> T {
        let (running, ended) = mpsc::channel::<()>();
        let (start, end) = if stderr().is_terminal() { ("\r\x1b[K", "") } else { ("", "\n") };
        let outcome = thread::scope(|scope| {
            scope.spawn(move || {
                while ended.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout) {
                    eprint!("{start}{doing}: {}{}{end}", self.amount(), self.outlook());
                }
            });
            let _running = running;
            work()
        });
        eprintln!("{start}{doing}: {} in {:.1} s", self.amount(), self.began.elapsed().as_secs_f64());
        outcome
    }

    pub(crate) fn documents(&self) -> u64 {
        self.documents.load(Relaxed)
    }

    fn amount(&self) -> String {
        format!("{} documents, {:.1} MiB", self.documents(), self.bytes.load(Relaxed) as f64 / MIB)
    }

    fn outlook(&self) -> String {
        let (done, expected) = (self.bytes.load(Relaxed) as f64, self.bytes_expected as f64);
        let pace = done / self.began.elapsed().as_secs_f64();
        let mut outlook = format!(", {:.1} MiB/s", pace / MIB);
        if 0.0 < done && done <= expected {
            outlook += &format!(", {:.0}%, about {:.0} s left", 100.0 * done / expected, (expected - done) / pace);
        }
        outlook
    }
}

pub(crate) fn positive(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|number| *number > 0.0).ok_or_else(|| "it must be a number above zero".to_owned())
}
