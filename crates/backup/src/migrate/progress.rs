//! Saying how far a migration has got.
//!
//! Invariant: the lag is the age of the oldest change that the target may lack. It is reported by a thread of its own,
//! so it goes on rising while a step waits for either side.

use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const REPORT_EVERY: Duration = Duration::from_secs(2);

/// The reports end when it is dropped.
pub(super) struct Reporter {
    latest: Arc<Mutex<Option<Progress>>>,
    _running: Sender<()>,
}

/// What the latest step has achieved.
pub(super) struct Progress {
    /// The words before the lag.
    pub(super) stage: String,
    pub(super) lag: Lag,
    /// Any sentence about documents that the target refuses.
    pub(super) refused: String,
}

/// How far the stream was behind its source, and when it was asked.
#[derive(Clone, Copy)]
pub(super) struct Lag {
    pub(super) seconds: u32,
    pub(super) asked_at: Instant,
}

impl Reporter {
    pub(super) fn start() -> Self {
        let (latest, (running, ended)) = (Arc::new(Mutex::new(None::<Progress>)), channel());
        let shared = latest.clone();
        std::thread::spawn(move || {
            while ended.recv_timeout(REPORT_EVERY) == Err(RecvTimeoutError::Timeout) {
                let line = shared.lock().as_ref().map(|Progress { stage, lag, refused }| {
                    let seconds = u64::from(lag.seconds) + lag.asked_at.elapsed().as_secs();
                    format!("{stage}, {seconds} s behind.{refused}")
                });
                line.inspect(|line| eprintln!("{line}"));
            }
        });
        Self { latest, _running: running }
    }

    pub(super) fn set(&self, progress: Progress) {
        *self.latest.lock() = Some(progress);
    }
}
