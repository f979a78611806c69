//! A causal session: the fields that a driver adds to each command, and its retries.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bson::{RawBsonRef, RawDocument};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::connection::{Documents, body, frame};
use crate::{Error, Pool, Sequence, Writer};

/// Runs one command at a time, and keeps its reply until the next.
pub struct Session {
    pool: Rc<Pool>,
    database: Arc<str>,
    id: [u8; 16],
    /// It met a network error, so the server may still be using its ID. A new one is drawn for the next operation.
    is_dirty: bool,
    pub(crate) txn_number: i64,
    operation_time: ClusterTime,
    pub(crate) deadline: Instant,
    /// The server that must get the next command: a transaction's router, or the one that holds a cursor.
    pub(crate) pinned: Option<usize>,
    last_server: Option<usize>,
    pub(crate) recovery_token: Vec<u8>,
    /// Whether the open transaction has sent a statement.
    pub(crate) has_started: bool,
    jitter: SmallRng,
    request: Vec<u8>,
    reply: Vec<u8>,
}

/// A BSON Timestamp, as the integer that sorts as it does. Zero is "none yet".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClusterTime(pub u64);

#[derive(Clone, Copy)]
pub enum Command<'a> {
    /// A collection, and the fields after the first.
    Find(&'a str, &'a dyn Fn(&mut Writer)),
    Insert(&'a str, &'a dyn Fn(&mut Sequence)),
    Update(&'a str, &'a dyn Fn(&mut Sequence)),
    /// Any other, whole, on the session's database.
    Database(&'a dyn Fn(&mut Writer)),
    Admin(&'a dyn Fn(&mut Writer)),
}

#[derive(Clone, Copy)]
pub enum ReadConcern {
    Majority,
    Snapshot,
}

/// Decides which session fields a command carries, and whether it is retried.
#[derive(Clone, Copy)]
pub(crate) enum Role {
    Plain,
    Read(ReadConcern),
    Write,
    FirstStatement,
    Statement,
    /// A commit or an abort.
    Ending {
        is_repeat: bool,
    },
}

const OVERLOAD_RETRIES: u32 = 2;
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(100);

impl Session {
    pub fn new(pool: Rc<Pool>, database: Arc<str>) -> Self {
        // Never from the run's seed: a second run would then be taken for a retry of the first.
        let id = bson::Uuid::new().bytes();
        Self {
            pool,
            database,
            id,
            is_dirty: false,
            txn_number: 0,
            operation_time: ClusterTime::default(),
            deadline: Instant::now(),
            pinned: None,
            last_server: None,
            recovery_token: Vec::new(),
            has_started: false,
            jitter: SmallRng::seed_from_u64(u128::from_le_bytes(id) as u64),
            request: Vec::new(),
            reply: Vec::new(),
        }
    }

    /// Must come before each operation, whose commands and retries then share `timeout`.
    pub fn begin_operation(&mut self, timeout: Duration) -> &mut Self {
        self.deadline = Instant::now() + timeout;
        self.pinned = None;
        if std::mem::take(&mut self.is_dirty) {
            (self.id, self.txn_number) = (bson::Uuid::new().bytes(), 0);
        }
        self
    }

    pub fn operation_time(&self) -> ClusterTime {
        self.operation_time
    }

    /// As drivers' `advanceOperationTime`: later commands must see everything up to `time`.
    pub fn advance_to(&mut self, time: ClusterTime) {
        self.operation_time = self.operation_time.max(time);
    }

    /// As drivers' `runCommand`, which is not retried.
    pub async fn run(&mut self, command: &RawDocument) -> Result<&RawDocument, Error> {
        self.execute(Command::Database(&|w| _ = w.fields_of(command)), Role::Plain).await?;
        self.reply()
    }

    pub async fn run_on_admin(&mut self, command: &RawDocument) -> Result<(), Error> {
        self.execute(Command::Admin(&|w| _ = w.fields_of(command)), Role::Plain).await
    }

    pub async fn read(&mut self, concern: ReadConcern, command: Command<'_>) -> Result<(), Error> {
        self.execute(command, Role::Read(concern)).await
    }

    /// The next batch of the cursor that the last command returned.
    pub async fn get_more(&mut self, collection: &str, cursor: i64) -> Result<(), Error> {
        self.pinned = self.last_server;
        let fields = |w: &mut Writer| _ = w.long("getMore", cursor).str("collection", collection);
        self.execute(Command::Database(&fields), Role::Plain).await
    }

    /// A retryable write, acknowledged by a majority.
    pub async fn write(&mut self, command: Command<'_>) -> Result<(), Error> {
        self.txn_number += 1;
        self.execute(command, Role::Write).await
    }

    /// The reply to the last command.
    pub fn reply(&self) -> Result<&RawDocument, Error> {
        Ok(body(&self.reply)?)
    }

    /// Lets the server forget these sessions. Best effort, as they expire anyway.
    pub async fn end_all(mut sessions: Vec<Session>) {
        let ids: Vec<_> = sessions.iter().map(|session| session.id).collect();
        let Some(session) = sessions.first_mut() else { return };
        for ids in ids.chunks(10_000) {
            let list = |w: &mut Writer| {
                for (position, id) in ids.iter().enumerate() {
                    w.document(position, |w| _ = w.uuid("id", *id));
                }
            };
            let fields = |w: &mut Writer| _ = w.array("endSessions", list);
            _ = session.begin_operation(Duration::from_secs(1)).execute(Command::Admin(&fields), Role::Plain).await;
        }
    }

    pub(crate) async fn execute(&mut self, command: Command<'_>, mut role: Role) -> Result<(), Error> {
        let (mut has_retried, mut backoffs, mut avoid) = (false, 0, None);
        loop {
            let server = match self.pinned {
                Some(server) => server,
                None => self.pool.select(avoid, self.deadline).await?,
            };
            if matches!(role, Role::FirstStatement) {
                self.pinned = Some(server);
            }
            let Err(error) = self.attempt(server, command, role).await else { return Ok(()) };
            avoid = Some(server);
            if error.asks_for_backoff() && backoffs < OVERLOAD_RETRIES {
                self.back_off(OVERLOAD_BACKOFF * (1 << backoffs)).await;
                backoffs += 1;
                continue;
            }
            let is_retryable = match role {
                Role::Read(_) => error.allows_read_retry(),
                Role::Write | Role::Ending { .. } => error.allows_write_retry(),
                Role::Plain | Role::FirstStatement | Role::Statement => false,
            };
            if !is_retryable || std::mem::replace(&mut has_retried, true) {
                return Err(error);
            }
            self.pinned = None;
            if let Role::Ending { is_repeat } = &mut role {
                *is_repeat = true;
            }
        }
    }

    /// Sleeps for a random part of `limit`.
    pub(crate) async fn back_off(&mut self, limit: Duration) {
        tokio::time::sleep(limit.mul_f64(self.jitter.random())).await;
    }

    async fn attempt(&mut self, server: usize, command: Command<'_>, role: Role) -> Result<(), Error> {
        self.encode(command, role);
        self.last_server = Some(server);
        let sent = self.pool.round_trip(server, &mut self.request, &mut self.reply, self.deadline).await;
        self.is_dirty |= sent.is_err();
        sent?;
        self.absorb_reply().inspect_err(|error| {
            if error.disqualifies_server() {
                self.pool.topology.servers[server].mark_not_primary();
            }
        })
    }

    fn encode(&mut self, command: Command, role: Role) {
        let documents: Option<Documents> = match command {
            Command::Insert(_, documents) => Some(("documents", documents)),
            Command::Update(_, updates) => Some(("updates", updates)),
            Command::Find(..) | Command::Database(_) | Command::Admin(_) => None,
        };
        let mut request = std::mem::take(&mut self.request);
        let fields = |w: &mut Writer| {
            match command {
                Command::Find(collection, fields) => fields(w.str("find", collection)),
                Command::Insert(collection, _) => _ = w.str("insert", collection).bool("ordered", false),
                Command::Update(collection, _) => _ = w.str("update", collection).bool("ordered", true),
                Command::Database(fields) | Command::Admin(fields) => fields(w),
            }
            self.write_session_fields(w, role);
            w.str("$db", if matches!(command, Command::Admin(_)) { "admin" } else { &self.database });
        };
        frame(&mut request, fields, documents);
        self.request = request;
    }

    fn write_session_fields(&self, w: &mut Writer, role: Role) {
        w.document("lsid", |w| _ = w.uuid("id", self.id));
        if !matches!(role, Role::Plain | Role::Read(_)) {
            w.long("txnNumber", self.txn_number);
        }
        match role {
            Role::Plain => {}
            Role::Read(concern) => self.write_read_concern(w, Some(concern)),
            Role::Write => {
                self.write_read_concern(w, None);
                w.document("writeConcern", |w| _ = w.str("w", "majority"));
            }
            Role::FirstStatement => {
                w.bool("startTransaction", true).bool("autocommit", false);
                self.write_read_concern(w, Some(ReadConcern::Snapshot));
            }
            Role::Statement => _ = w.bool("autocommit", false),
            Role::Ending { is_repeat } => {
                w.bool("autocommit", false).document("writeConcern", |w| {
                    w.str("w", "majority");
                    if is_repeat {
                        w.int("wtimeout", 10_000);
                    }
                });
                if let Ok(token) = RawDocument::from_bytes(&self.recovery_token) {
                    w.raw("recoveryToken", token);
                }
            }
        }
        self.pool.topology.gossip(|signed| _ = w.raw("$clusterTime", signed));
    }

    fn write_read_concern(&self, w: &mut Writer, concern: Option<ReadConcern>) {
        let after = Some(self.operation_time.0).filter(|&time| time != 0);
        if concern.is_none() && after.is_none() {
            return;
        }
        w.document("readConcern", |w| {
            match concern {
                Some(ReadConcern::Majority) => _ = w.str("level", "majority"),
                Some(ReadConcern::Snapshot) => _ = w.str("level", "snapshot"),
                None => {}
            }
            if let Some(time) = after {
                w.timestamp("afterClusterTime", time);
            }
        });
    }

    /// Takes the times and the recovery token from the reply, which errors carry too, in one pass.
    fn absorb_reply(&mut self) -> Result<(), Error> {
        let reply = body(&self.reply)?;
        let (mut is_ok, mut has_errors) = (false, false);
        for field in reply {
            let (key, value) = field?;
            match (key.as_str(), value) {
                ("ok", RawBsonRef::Double(1.0) | RawBsonRef::Int32(1) | RawBsonRef::Int64(1)) => is_ok = true,
                ("writeErrors", RawBsonRef::Array(errors)) => has_errors |= !errors.is_empty(),
                ("writeConcernError", _) => has_errors = true,
                ("operationTime", RawBsonRef::Timestamp(time)) => {
                    self.operation_time = self.operation_time.max(time.into());
                }
                ("$clusterTime", RawBsonRef::Document(signed)) => {
                    self.pool.topology.advance_cluster_time(signed.get_timestamp("clusterTime")?.into(), signed);
                }
                ("recoveryToken", RawBsonRef::Document(token)) => token.as_bytes().clone_into(&mut self.recovery_token),
                _ => {}
            }
        }
        if is_ok && !has_errors { Ok(()) } else { Err(Error::from_reply(reply)) }
    }
}

impl From<bson::Timestamp> for ClusterTime {
    fn from(time: bson::Timestamp) -> Self {
        Self(u64::from(time.time) << 32 | u64::from(time.increment))
    }
}
