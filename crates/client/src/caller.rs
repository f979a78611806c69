//! The client as plain blocking calls, for tools such as backup.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bson::{RawDocument, RawDocumentBuf};
use tokio::runtime::{Builder, Runtime};

use crate::connection::{body, frame};
use crate::{Pool, Sequence, Topology, block_on};

/// The servers of one connection string. Clone it for each thread.
#[derive(Clone)]
pub struct Deployment(Arc<Topology>);

/// One thread's connection. It keeps to one server, as a cursor must, until that fails.
pub struct Caller {
    pool: Rc<Pool>,
    server: Option<usize>,
    failed: Option<usize>,
    runtime: Runtime,
}

impl Deployment {
    pub fn discover(uri: &str) -> anyhow::Result<Self> {
        block_on(Topology::discover(uri, None)).map(Self)
    }

    /// Those that a connection string names, as `host:port`.
    pub fn hosts_in(uri: &str) -> anyhow::Result<Vec<String>> {
        Ok(crate::uri::Uri::parse(uri)?.hosts)
    }

    pub fn database_in(uri: &str) -> anyhow::Result<Option<crate::UriDatabase>> {
        Ok(crate::uri::Uri::parse(uri)?.database)
    }

    pub fn is_sharded(&self) -> bool {
        self.0.is_sharded
    }

    /// Gives up sooner than a driver would on a server that hangs, unless there is no other to turn to.
    pub fn limit_silence(&self, silence_max: Duration) {
        if self.0.servers.len() > 1 {
            *self.0.silence_max.lock() = silence_max;
        }
    }

    /// Callers with consecutive numbers start on different routers.
    pub fn caller(&self, number: usize) -> anyhow::Result<Caller> {
        let server = Some(number % self.0.servers.len()).filter(|&server| self.0.servers[server].is_available());
        Ok(Caller {
            pool: Pool::new(self.0.clone(), 2),
            server,
            failed: None,
            runtime: Builder::new_current_thread().enable_all().build()?,
        })
    }
}

impl Caller {
    /// Sends a command once. An error means that no reply came; the reply may itself report a failure.
    pub fn call(&mut self, database: &str, command: &RawDocument, limit: Duration) -> anyhow::Result<RawDocumentBuf> {
        self.call_with(|_| Ok(()), database, command, &[], limit)
    }

    /// The documents of an insert go beside its command, where they may be as deep as a command may.
    /// `first` is given the chosen server's address, and nothing is sent unless it succeeds.
    pub fn call_with(
        &mut self,
        first: impl FnOnce(&str) -> anyhow::Result<()>,
        database: &str,
        command: &RawDocument,
        documents: &[RawDocumentBuf],
        limit: Duration,
    ) -> anyhow::Result<RawDocumentBuf> {
        let (mut request, mut reply, deadline) = (Vec::new(), Vec::new(), Instant::now() + limit);
        let push_all = |batch: &mut Sequence| documents.iter().for_each(|it| batch.push(|w| _ = w.fields_of(it)));
        let sequence = (!documents.is_empty()).then_some(("documents", &push_all as _));
        frame(&mut request, |writer| _ = writer.fields_of(command).str("$db", database), sequence);
        self.runtime.block_on(async {
            let server = match self.server.take().filter(|&server| self.pool.topology.servers[server].is_available()) {
                Some(server) => server,
                None => self.pool.select(self.failed, deadline).await?,
            };
            first(&self.pool.topology.servers[server].address)?;
            let answered = self.pool.round_trip(server, &mut request, &mut reply, deadline).await;
            answered.inspect_err(|_| self.failed = Some(server))?;
            self.server = Some(server);
            Ok(body(&reply)?.to_owned())
        })
    }
}
