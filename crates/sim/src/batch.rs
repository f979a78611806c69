//! Many seeds at once, each on one thread from start to end.

use std::num::NonZero;
use std::sync::Mutex;

use crate::{Coverage, Violation, run};

#[derive(Debug, Default)]
pub struct Batch {
    pub passed: u64,
    pub operations: u64,
    pub coverage: Coverage,
    /// In order of seed.
    pub failures: Vec<(u64, Violation)>,
}

/// `on_failure` hears of each failure as it happens.
pub fn run_batch(
    seeds: impl Iterator<Item = u64> + Send,
    threads: NonZero<usize>,
    on_failure: impl Fn(u64, &Violation) + Sync,
) -> Batch {
    const UNPOISONED: &str = "a run's panic is caught before any lock is taken";
    let (seeds, batch) = (Mutex::new(seeds), Mutex::new(Batch::default()));
    let next_seed = || seeds.lock().expect(UNPOISONED).next();
    std::thread::scope(|scope| {
        for _ in 0..threads.get() {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let result = run(seed, false);
                    let mut batch = batch.lock().expect(UNPOISONED);
                    match result {
                        Ok(report) => {
                            batch.passed += 1;
                            batch.operations += report.operations as u64;
                            batch.coverage += &report.coverage;
                        }
                        Err(violation) => {
                            on_failure(seed, &violation);
                            batch.failures.push((seed, violation));
                        }
                    }
                }
            });
        }
    });
    let mut batch = batch.into_inner().expect(UNPOISONED);
    batch.failures.sort_by_key(|(seed, _)| *seed);
    batch
}
