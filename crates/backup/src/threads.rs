//! Sharing jobs among a few threads.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use anyhow::{Result, ensure};
use parking_lot::Mutex;

/// Set by the first job that fails, whose error is the one reported.
#[derive(Default)]
pub(crate) struct Failure(Mutex<Option<anyhow::Error>>);

impl Failure {
    /// For a long job to ask as it goes.
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.0.lock().is_none(), "another job failed");
        Ok(())
    }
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
            scope.spawn(move || serve(number).unwrap_or_else(|error| _ = failure.0.lock().get_or_insert(error)));
        }
    });
    let mut results = results.into_inner();
    results.sort_by_key(|(place, _)| *place);
    failure.0.into_inner().map_or_else(|| Ok(results.into_iter().map(|(_, result)| result).collect()), Err)
}
