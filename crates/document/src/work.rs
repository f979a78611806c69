//! A running count of the work that filters and expressions do, for a caller that must not stay busy for long. A query
//! of a few bytes can cost anything, so its size says nothing.

use std::cell::Cell;

use crate::Result;

/// One step counts for as much as copying this many bytes.
pub(crate) const STEP_WORK: usize = 64;

thread_local! {
    static DONE: Cell<usize> = const { Cell::new(0) };
    /// How much may have been done when the current work must stop.
    static ALLOWED: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// Measures this thread's work from when it was started, in bytes' worth.
#[derive(Debug)]
pub struct WorkMeter(usize);

impl WorkMeter {
    pub fn start() -> Self {
        Self(DONE.get())
    }

    pub fn read(&self) -> usize {
        DONE.get().wrapping_sub(self.0)
    }
}

pub(crate) fn count(work: usize) {
    DONE.set(DONE.get().wrapping_add(work));
}

/// Runs `task` so that `check_allowed` fails once it has done this much work.
pub(crate) fn within<T>(work: usize, task: impl FnOnce() -> T) -> T {
    let outer = ALLOWED.replace(DONE.get().saturating_add(work));
    let result = task();
    ALLOWED.set(outer);
    result
}

pub(crate) fn check_allowed() -> Result<()> {
    ensure!(DONE.get() <= ALLOWED.get(), ExceededMemoryLimit, "this work has had its turn");
    Ok(())
}
