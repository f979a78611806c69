//! The mark: the identity of a node's latest sync, kept where restoring its data directory cannot turn it back.

use std::io;

use serde::{Deserialize, Serialize};

/// Holds one `Mark`. It must outlive the process, and must never go back to an earlier value. Losing it is safe, as a
/// reboot does, so one that has been restored must count as lost.
pub trait MarkFile {
    /// `None` if absent, unreadable or restored.
    fn load(&self) -> Option<Mark>;

    /// Called after every sync, so it must be cheap. `None` erases the mark.
    fn store(&mut self, mark: Option<Mark>) -> io::Result<()>;

    /// Whether the machine is known to have been loaded from a snapshot, this process's memory included, since this was
    /// opened. If so, no later start believes any mark that this stores. Asked at every message, so it must be cheap.
    fn is_machine_restored(&self) -> bool {
        false
    }
}

/// A term and an index would not do: they miss a forgotten vote, and pass a longer log from before a rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Drawn at random for each start, so that an old disk cannot count its way up to a match.
    pub token: u64,
    pub syncs: u64,
}
