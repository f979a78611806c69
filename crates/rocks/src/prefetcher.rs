//! The threads that wait for the disk in place of the node's own.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;

use waybill_storage::Miss;

use crate::database::Database;

/// Enough for 30,000 reads a second from a disk that takes a millisecond. Each is started when first needed.
const THREADS_MAX: usize = 32;

/// Dropping it waits for the reads that have begun, and reports the rest as ended.
pub(crate) struct Prefetcher {
    database: Arc<Database>,
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_news: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Served in turn, a read from each, so that a request for one document does not wait for the whole of a scan.
    jobs: VecDeque<(std::vec::IntoIter<Miss>, Arc<Done>)>,
    reads: usize,
    idle_threads: usize,
    is_closed: bool,
}

/// Reports a job's end when the last of its reads lets go.
struct Done(Option<Box<dyn FnOnce() + Send + Sync>>);

impl Prefetcher {
    pub(crate) fn new(database: Arc<Database>) -> Self {
        Self { database, shared: Arc::default(), threads: Vec::new() }
    }

    pub(crate) fn send(&mut self, misses: Vec<Miss>, done: Box<dyn FnOnce() + Send + Sync>) {
        let (reads, done) = (misses.len(), Arc::new(Done(Some(done))));
        let mut queue = self.shared.lock();
        queue.jobs.push_back((misses.into_iter(), done));
        queue.reads += reads;
        let (idle, lacking) = (queue.idle_threads, queue.reads.saturating_sub(queue.idle_threads));
        drop(queue);
        (0..reads.min(idle)).for_each(|_| self.shared.has_news.notify_one());
        (0..lacking.min(reads).min(THREADS_MAX - self.threads.len())).for_each(|_| self.add_thread());
    }

    fn add_thread(&mut self) {
        let (database, shared) = (self.database.clone(), self.shared.clone());
        let run = move || {
            while let Some((miss, _done)) = shared.next() {
                // The request will meet the same error, when it is at last allowed to wait for the disk.
                let _ = miss.repeat(&database.reader());
            }
        };
        match std::thread::Builder::new().name("store-prefetch".into()).spawn(run) {
            Ok(thread) => self.threads.push(thread),
            Err(_) if self.threads.is_empty() => self.shared.abandon_jobs(),
            Err(_) => {}
        }
    }
}

impl Drop for Prefetcher {
    fn drop(&mut self) {
        self.shared.lock().is_closed = true;
        self.shared.abandon_jobs();
        self.shared.has_news.notify_all();
        // A panic there has already been reported.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn next(&self) -> Option<(Miss, Arc<Done>)> {
        let mut queue = self.lock();
        while !queue.is_closed {
            let Some((mut misses, done)) = queue.jobs.pop_front() else {
                queue.idle_threads += 1;
                queue = self.has_news.wait(queue).unwrap_or_else(PoisonError::into_inner);
                queue.idle_threads -= 1;
                continue;
            };
            let Some(miss) = misses.next() else { continue };
            queue.reads -= 1;
            if misses.len() > 0 {
                queue.jobs.push_back((misses, done.clone()));
            }
            return Some((miss, done));
        }
        None
    }

    fn abandon_jobs(&self) {
        let mut queue = self.lock();
        queue.jobs.clear();
        queue.reads = 0;
    }
}

impl Drop for Done {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|report| report());
    }
}
