//! Background jobs that take steps in turn.

use std::collections::BTreeSet;

/// A set of jobs that remembers which went last, so that none starves when a round is cut short.
pub(crate) struct Rota<T> {
    jobs: BTreeSet<T>,
    last: Option<T>,
}

impl<T: Ord + Copy> Rota<T> {
    pub(crate) fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub(crate) fn contains(&self, job: T) -> bool {
        self.jobs.contains(&job)
    }

    pub(crate) fn insert(&mut self, job: T) {
        self.jobs.insert(job);
    }

    /// Every job, from the one whose turn it is.
    pub(crate) fn round(&self) -> Vec<T> {
        let mut jobs = Vec::from_iter(self.jobs.iter().copied());
        let served = jobs.partition_point(|job| Some(*job) <= self.last);
        jobs.rotate_left(served);
        jobs
    }

    /// Gives a job its turn. If it is not finished, it must be inserted again.
    pub(crate) fn take(&mut self, job: T) {
        self.jobs.remove(&job);
        self.last = Some(job);
    }
}

impl<T: Ord> FromIterator<T> for Rota<T> {
    fn from_iter<I: IntoIterator<Item = T>>(jobs: I) -> Self {
        Self { jobs: jobs.into_iter().collect(), last: None }
    }
}
