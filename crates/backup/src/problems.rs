//! What a command leaves out.

use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};

/// Each is reported as it is met, and the work goes on without it. Any at all makes the command fail in the end.
#[derive(Default)]
pub(crate) struct Problems(AtomicU64);

impl Problems {
    pub(crate) fn report(&self, place: impl Display, problem: impl Display) {
        self.0.fetch_add(1, Relaxed);
        eprintln!("{place}: {problem:#}");
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn verdict(&self) -> Result<()> {
        let count = self.count();
        ensure!(count == 0, "{count} {} left out; see above", if count == 1 { "item was" } else { "items were" });
        Ok(())
    }
}
