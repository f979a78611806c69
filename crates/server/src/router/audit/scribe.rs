//! A thread for one category's files, so that a disk which hangs cannot hold a router's clients for long.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use super::files::Files;

const PATIENCE: Duration = Duration::from_secs(2);

type Job = Box<dyn FnOnce(&mut Files) + Send>;

pub(super) struct Scribe {
    jobs: mpsc::Sender<Job>,
    is_busy: Arc<AtomicBool>,
}

impl Scribe {
    pub(super) fn start(mut files: Files) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel::<Job>();
        crate::process::spawn("audit-files", move || queue.into_iter().for_each(|job| job(&mut files)))?;
        Ok(Self { jobs, is_busy: Arc::default() })
    }

    /// A job that takes too long fails, though it may yet be done. Until it is, every other fails at once.
    pub(super) fn run<T: Send + 'static>(
        &mut self,
        job: impl FnOnce(&mut Files) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let hung = || Err(io::Error::new(ErrorKind::TimedOut, "its disk does not answer"));
        if self.is_busy.swap(true, Ordering::SeqCst) {
            return hung();
        }
        let ((reply, answer), is_busy) = (mpsc::channel(), self.is_busy.clone());
        let _ = self.jobs.send(Box::new(move |files| {
            let result = job(files);
            is_busy.store(false, Ordering::SeqCst);
            let _ = reply.send(result);
        }));
        answer.recv_timeout(PATIENCE).unwrap_or_else(|_| hung())
    }
}
