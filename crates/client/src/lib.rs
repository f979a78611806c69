//! A small MongoDB client that behaves on the wire as a stock driver does, at a fraction of its CPU.
//!
//! One request at a time on a connection, causal sessions, one retry of a read or write, and `withTransaction`'s
//! rules. It never builds a document tree: requests are written straight into a buffer and replies are read in place.
//!
//! It shares no code with the server but SCRAM, so that a misreading of the protocol on one side is not repeated on the other.
//! Left out: compression and reads from secondaries.

mod caller;
mod connection;
mod dialer;
mod error;
mod pool;
mod probe;
mod session;
mod topology;
mod transaction;
mod uri;
mod writer;

use std::time::Duration;

use bson::{RawDocument, RawDocumentBuf};
pub use caller::{Caller, Deployment};
pub use connection::application_name;
pub use error::{Error, is_passing};
pub use pool::Pool;
pub use probe::{is_anyone_at, is_router_at};
pub use session::{ClusterTime, Command, ReadConcern, Session};
pub use topology::{NoServer, Topology};
pub use transaction::{BodyFailure, Outcome};
pub use uri::{UriDatabase, with_host, without_password};
pub use writer::{Sequence, Writer};

/// Runs one command on `admin`, for a tool that needs no more.
pub fn run_on_admin(uri: &str, command: &RawDocument) -> anyhow::Result<RawDocumentBuf> {
    run_on(uri, "admin", command)
}

pub fn run_on(uri: &str, database: &str, command: &RawDocument) -> anyhow::Result<RawDocumentBuf> {
    block_on(async {
        let pool = Pool::new(Topology::discover(uri, None).await?, 1);
        let mut session = Session::new(pool, database.into());
        Ok(session.begin_operation(Duration::from_secs(20)).run(command).await?.to_owned())
    })
}

/// Like `run_on_admin`, for a command that a router can answer even when it is cut off from the nodes.
pub fn ask_any_router(uri: &str, command: &RawDocument) -> anyhow::Result<RawDocumentBuf> {
    block_on(topology::ask_any(uri, command))
}

/// Like `ask_any_router`, but of the server at that address, with the URI's login. Nothing if no process listens there.
pub fn ask_if_listening(uri: &str, address: &str, command: &RawDocument) -> anyhow::Result<Option<RawDocumentBuf>> {
    block_on(topology::ask_one(uri, address, command))
}

/// The servers that a connection string names, each as `host:port`. It fails if the string, its password or its authority cannot be used.
pub fn hosts_of(uri: &str) -> anyhow::Result<Vec<String>> {
    let uri = uri::Uri::parse(uri)?;
    dialer::Dialer::new(&uri).map(|_| uri.hosts)
}

/// Runs `future`, and the tasks that it spawns locally, on this thread.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, future)
}
