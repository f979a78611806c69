//! MongoDB's own formats: mongodump's directories and BSON files, and mongoexport's JSON lines.

mod export;
mod import;
mod layout;
mod sources;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
pub use export::ExportArgs;
pub use import::ImportArgs;

/// Each is reported as it is met, and the work goes on without it. Any at all makes the command fail in the end.
#[derive(Default)]
struct Problems(AtomicU64);

impl Problems {
    fn report(&self, place: impl std::fmt::Display, problem: impl std::fmt::Display) {
        self.0.fetch_add(1, Relaxed);
        eprintln!("{place}: {problem:#}");
    }

    fn verdict(&self) -> Result<()> {
        let count = self.0.load(Relaxed);
        ensure!(count == 0, "{count} {} left out; see above", if count == 1 { "item was" } else { "items were" });
        Ok(())
    }
}
