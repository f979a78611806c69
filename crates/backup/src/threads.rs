//! Sharing jobs among a few threads.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use anyhow::{Result, ensure};
use parking_lot::Mutex;

/// Set by the first job that fails, whose error is the one reported.
#[derive(Default)]
pub(crate) struct Failure(OnceLock<anyhow::Error>);

impl Failure {
    /// For a long job to ask as it goes.
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.0.get().is_none(), "another job failed");
        Ok(())
    }
}

/// The default for work that keeps a core busy with each job.
pub(crate) fn jobs_for_this_machine() -> u16 {
    thread::available_parallelism().map_or(0, |cores| cores.get()).clamp(8, 64) as u16
}

/// The first of each list, then the second of each, and so on. So the jobs that run at once are spread over the lists.
pub(crate) fn in_turn<T>(lists: impl IntoIterator<Item = impl IntoIterator<Item = T>>) -> Vec<T> {
    let mut all = Vec::from_iter(lists.into_iter().flat_map(|list| list.into_iter().enumerate()));
    all.sort_by_key(|(place, _)| *place);
    all.into_iter().map(|(_, item)| item).collect()
}

/// Results are in the order of the jobs. `start` makes what one thread needs, given its number.
pub(crate) fn share<J: Sync, S, T: Send>(
    jobs: &[J],
    threads: u16,
    start: impl Fn(usize) -> Result<S> + Sync,
    work: impl Fn(&mut S, &J, &Failure) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (next, failure, results) = (AtomicUsize::new(0), Failure::default(), Mutex::new(Vec::new()));
    let serve = |number| {
        let mut state = start(number)?;
        while let place = next.fetch_add(1, Relaxed)
            && let Some(job) = jobs.get(place)
        {
            failure.check()?;
            let result = work(&mut state, job, &failure)?;
            results.lock().push((place, result));
        }
        Ok(())
    };
    thread::scope(|scope| {
        for number in 0..jobs.len().min(threads.max(1).into()) {
            let (serve, failure) = (&serve, &failure);
            scope.spawn(move || serve(number).unwrap_or_else(|error| _ = failure.0.set(error)));
        }
    });
    let mut results = results.into_inner();
    results.sort_by_key(|(place, _)| *place);
    failure.0.into_inner().map_or_else(|| Ok(results.into_iter().map(|(_, result)| result).collect()), Err)
}
