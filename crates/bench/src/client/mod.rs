//! A small MongoDB client that behaves on the wire as a stock driver does, at a fraction of its CPU.
//!
//! One request at a time on a connection, causal sessions, one retry of a read or write, and `withTransaction`'s
//! rules. It never builds a document tree: requests are written straight into a buffer and replies are read in place.
//! Left out: compression and reads from backups.

mod caller;
mod connection;
mod dialer;
mod error;
mod pool;
mod session;
mod topology;
mod transaction;
mod uri;
mod writer;

pub use caller::{Caller, Deployment};
pub(crate) use error::Error;
pub(crate) use pool::Pool;
pub(crate) use session::{ClusterTime, Command, ReadConcern, Session};
pub use topology::NoServer;
pub(crate) use topology::{Topology, ask_any};
pub(crate) use transaction::Outcome;
pub(crate) use writer::{Sequence, Writer};

/// Runs `future`, and the tasks that it spawns locally, on this thread.
pub(crate) fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, future)
}
