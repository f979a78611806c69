//! Commands to a cluster, sent again through any router until they are answered.
//!
//! Invariant: a command that changes anything is repeated only once its earlier copy is harmless, since a router that is
//! paused may run that at any later time. The copy's permit is revoked, and an insert is a retryable write besides.

mod courier;
mod cursor;
mod in_flight;
mod permits;
mod refusal;
mod target;
mod tokens;
mod transactions;
mod writes;

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bson::{Binary, RawDocument, RawDocumentBuf, Uuid, cstr, rawdoc};
use waybill_client::{Caller, Deployment};
use waybill_document::Code;

pub(crate) use self::courier::Courier;
pub(crate) use self::cursor::{Cursor, may_restart};
pub(crate) use self::in_flight::InFlight;
pub(crate) use self::refusal::{Refusal, code_of, may_pass};
pub(crate) use self::target::Target;
pub(crate) use self::tokens::{history_of_token, time_of_token, token_before};
pub(crate) use self::writes::{Batch, InsertMode, insert_some};

pub(crate) const ADMIN: &str = "admin";
pub(crate) const HISTORY_LOST: i32 = 286;
pub(crate) const UNKNOWN_FIELD: i32 = 40415;

/// Less than the five minutes for which groups remember a backup's hold.
const PATIENCE: Duration = Duration::from_secs(240);
/// An index may take this long to build. A router that has died is noticed much sooner.
const REPLY_LIMIT: Duration = Duration::from_secs(24 * 60 * 60);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub(crate) struct Client {
    caller: Caller,
    session: RawDocumentBuf,
    writes: i64,
    cluster_time: Option<RawDocumentBuf>,
    /// What its changes carry. MongoDB has no such thing.
    permit: Option<RawDocumentBuf>,
    /// The serial of the mode that it has set, if it is a standby's follower. Its permits carry that too.
    pub(crate) follower: Option<i64>,
    /// How many losses of groups the cluster had accepted when it gave that permit.
    losses: Option<i64>,
    stops_at_losses: bool,
    uses_transactions: bool,
    in_flight: Option<InFlight>,
    /// See `only_while`.
    needed: Vec<String>,
    pub(crate) is_sharded: bool,
    /// After this long without a reply, another router is tried.
    pub(crate) reply_limit: Duration,
}

impl Client {
    pub(crate) fn new(deployment: &Deployment, number: usize) -> Result<Self> {
        Ok(Self {
            caller: deployment.caller(number)?,
            session: rawdoc! { "id": Binary::from_uuid(Uuid::new()) },
            writes: 0,
            cluster_time: None,
            permit: None,
            follower: None,
            losses: None,
            stops_at_losses: false,
            uses_transactions: false,
            in_flight: None,
            needed: Vec::new(),
            is_sharded: deployment.is_sharded(),
            reply_limit: REPLY_LIMIT,
        })
    }

    /// For a command that does no harm, however often and however late it runs.
    pub(crate) fn run(&mut self, database: &str, command: &RawDocument) -> Result<RawDocumentBuf> {
        let mut patience = Patience::default();
        loop {
            match self.run_once(database, command, &[]) {
                Err(error) if patience.waits_out(code_of(&error)) => {}
                result => return result,
            }
        }
    }

    /// As `run`, and also waits out full disks.
    pub(crate) fn run_when_there_is_room(&mut self, database: &str, command: &RawDocument) -> Result<RawDocumentBuf> {
        let mut patience = Patience::default();
        loop {
            match self.run(database, command) {
                Err(error) if code_of(&error) == Some(Code::OutOfDiskSpace.0) && patience.waits_out(None) => {}
                result => return result,
            }
        }
    }

    /// Nothing if the server has no such command.
    pub(crate) fn run_if_known(&mut self, database: &str, command: &RawDocument) -> Result<Option<RawDocumentBuf>> {
        match self.run(database, command) {
            Err(error) if code_of(&error) == Some(Code::CommandNotFound.0) => Ok(None),
            reply => reply.map(Some),
        }
    }

    fn run_once(
        &mut self,
        database: &str,
        command: &RawDocument,
        documents: &[RawDocumentBuf],
    ) -> Result<RawDocumentBuf> {
        self.run_once_after(|_| Ok(()), database, command, documents)
    }

    fn run_once_after(
        &mut self,
        first: impl FnOnce(&str) -> Result<()>,
        database: &str,
        command: &RawDocument,
        documents: &[RawDocumentBuf],
    ) -> Result<RawDocumentBuf> {
        let mut command = command.to_owned();
        // A cluster's `defaultMaxTimeMS` is meant for applications, and not for reading all of a collection.
        let name = command.iter().flatten().next().map(|(name, _)| name.as_str());
        if matches!(name, Some("find" | "aggregate" | "count")) && command.get("maxTimeMS")?.is_none() {
            command.append(cstr!("maxTimeMS"), 0);
        }
        command.append(cstr!("lsid"), &self.session);
        self.cluster_time.iter().for_each(|time| command.append(cstr!("$clusterTime"), time));
        let reply = self.caller.call_with(first, database, &command, documents, self.reply_limit)?;
        self.cluster_time = reply.get_document("$clusterTime").ok().map(ToOwned::to_owned).or(self.cluster_time.take());
        match reply.get_document("writeConcernError").unwrap_or(&reply) {
            failure if failure.get_str("errmsg").is_ok() => Err(Refusal::read(failure).into()),
            _ => Ok(reply),
        }
    }

    /// The latest that any reply has shown.
    pub(crate) fn cluster_time(&self) -> Result<bson::Timestamp> {
        Ok(self.cluster_time.as_ref().context("the server keeps no cluster time")?.get_timestamp("clusterTime")?)
    }

    /// That time with its signature, which lets another client of the cluster name it.
    pub(crate) fn signed_time(&mut self) -> &mut Option<RawDocumentBuf> {
        &mut self.cluster_time
    }

    pub(crate) fn is_waybill(&mut self) -> Result<bool> {
        Ok(self.run(ADMIN, &rawdoc! {"buildInfo": 1})?.get_str("waybillVersion").is_ok())
    }

    /// A MongoDB server that stands alone has none.
    pub(crate) fn has_retryable_writes(&mut self) -> Result<bool> {
        Ok(self.is_sharded || self.run(ADMIN, &rawdoc! {"hello": 1})?.get_str("setName").is_ok())
    }
}

/// When one command began to fail.
#[derive(Default)]
struct Patience(Option<Instant>);

impl Patience {
    /// Pauses and says so, if the command should be sent again.
    fn waits_out(&mut self, code: Option<i32>) -> bool {
        let waits = may_pass(code) && self.0.get_or_insert_with(Instant::now).elapsed() < PATIENCE;
        if waits {
            sleep(RETRY_PAUSE);
        }
        waits
    }
}

pub(crate) fn documents<'a>(parent: &'a RawDocument, field: &str) -> Result<Vec<&'a RawDocument>> {
    parent.get_array(field)?.into_iter().map(|item| item?.as_document().context("a malformed reply")).collect()
}
