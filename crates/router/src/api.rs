//! The public API. Signatures are final; the bodies follow.
#![allow(unused_variables, clippy::todo)]

use std::future::Future;
use std::marker::PhantomData;
use std::rc::Rc;
use std::time::Duration;

use bson::{RawDocument, RawDocumentBuf};
use waybill_protocol::{
    CollectionId, Document, GroupId, Image, Instant, MemberId, NodeMessage, Now, Query, RouterId, RouterMessage,
    SessionId, Timestamp, TransactionId,
};

use crate::Result;

#[derive(Clone, Debug)]
pub struct Config {
    /// The addresses of the catalog group's members, in the order of their `MemberId`s from 1.
    pub catalog: Vec<String>,
    /// Allows `Router::hold`.
    pub test_commands: bool,
    /// How long a request waits for a group that has no primary.
    pub election_wait: Duration,
    pub transaction_lifetime: Duration,
    pub cursor_idle_limit: Duration,
    pub session_idle_limit: Duration,
    /// What one query may hold in order to sort without an index.
    pub sort_bytes_max: usize,
}

impl Config {
    pub fn new(catalog: Vec<String>) -> Self {
        todo!()
    }
}

/// What the threads of one router process share. Cheap to clone, `Send` and `Sync`.
#[derive(Clone)]
pub struct Router(());

impl Router {
    /// The seed must differ for every run of every router: the `RouterId` and the router's own sessions come from it.
    pub fn new(config: Config, seed: u64) -> Self {
        todo!()
    }

    /// Makes the core of one more thread. Call it on that thread.
    pub fn worker(&self, now: Now) -> Worker {
        todo!()
    }

    pub fn id(&self) -> RouterId {
        todo!()
    }

    pub fn config(&self) -> &Config {
        todo!()
    }

    pub fn stats(&self) -> Stats {
        todo!()
    }

    /// Parks the commits that reach `point`, until `lift`: all of them, or those that wrote to `namespace`.
    /// Fails unless `Config::test_commands` is set.
    pub fn hold(&self, point: HoldPoint, namespace: Option<String>) -> Result<()> {
        todo!()
    }

    pub fn lift(&self, point: HoldPoint) {
        todo!()
    }

    /// How many commits are parked at `point` now.
    pub fn parked(&self, point: HoldPoint) -> u64 {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub sessions: u64,
    pub open_transactions: u64,
    pub open_cursors: u64,
    pub transactions_committed: u64,
    pub transactions_aborted: u64,
    pub snapshots_advanced: u64,
    /// Transactions that a primary reported in doubt, and this router settled.
    pub doubts_settled: u64,
}

/// Where a test can park commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldPoint {
    BeforePrepare,
    /// The first group has voted, and the others have not been asked.
    AfterFirstPrepare,
    /// Every group has voted. Neither they nor the client have been told the outcome.
    AfterVotes,
    /// The first group has stored the decision. Neither the others nor the client have been told.
    AfterFirstDecide,
    /// Not a stage of a commit: the router ignores primaries' requests to settle transactions in doubt, which would
    /// otherwise finish those that any router has parked.
    BeforeSettle,
}

impl HoldPoint {
    pub const ALL: [HoldPoint; 5] =
        [Self::BeforePrepare, Self::AfterFirstPrepare, Self::AfterVotes, Self::AfterFirstDecide, Self::BeforeSettle];

    pub fn name(self) -> &'static str {
        match self {
            Self::BeforePrepare => "holdBeforePrepare",
            Self::AfterFirstPrepare => "holdAfterFirstPrepare",
            Self::AfterVotes => "holdAfterVotes",
            Self::AfterFirstDecide => "holdAfterFirstDecide",
            Self::BeforeSettle => "holdBeforeSettle",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    pub group: GroupId,
    pub member: MemberId,
}

#[derive(Debug)]
pub enum Effect<'a> {
    /// Keep a link open to each of these from now on, dialling again whenever one fails, and report each with
    /// `handle_link_up` and `handle_link_down`. `addresses[0]` is `MemberId(1)`. Comes once for each group.
    Dial { group: GroupId, addresses: &'a [String] },
    /// Only ever for a link that is up. It may be lost.
    Send { to: NodeId, message: &'a RouterMessage },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TaskId(u64);

/// One thread's core. Cheap to clone, and not `Send`.
///
/// Its driver loops: pass in what has arrived (`handle_*`, `spawn`, `cancel`), call `run`, call `drain_effects`, and
/// wait for more input or for `poll_timeout`.
#[derive(Clone)]
pub struct Worker(PhantomData<Rc<()>>);

impl Worker {
    pub fn handle_message(&self, now: Now, from: NodeId, message: NodeMessage) {
        todo!()
    }

    pub fn handle_link_up(&self, now: Now, node: NodeId) {
        todo!()
    }

    pub fn handle_link_down(&self, now: Now, node: NodeId) {
        todo!()
    }

    /// Fires the timers that are due, and runs tasks until all of them wait.
    pub fn run(&self, now: Now) {
        todo!()
    }

    /// `apply` must not call this worker.
    pub fn drain_effects(&self, apply: impl FnMut(Effect<'_>)) {
        todo!()
    }

    /// When `run` is next needed, if nothing arrives first.
    pub fn poll_timeout(&self) -> Option<Instant> {
        todo!()
    }

    /// The task first runs in the next `run`, or in this one if a task spawned it. Ordinary wakers work, so it may
    /// await channels and combinators, provided that this thread is the one that wakes them.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) -> TaskId {
        todo!()
    }

    /// Drops a task, as when its client has gone. Any future of this crate may be dropped at any point: its requests
    /// are cancelled and its open transaction is aborted, while a commit or a change to the catalog carries on.
    pub fn cancel(&self, task: TaskId) {
        todo!()
    }

    /// Drops every task. Tasks hold their worker, so without this neither is ever freed.
    pub fn shut_down(&self) {
        todo!()
    }

    pub async fn sleep(&self, span: Duration) {
        todo!()
    }

    pub fn now(&self) -> Now {
        todo!()
    }

    pub fn random(&self) -> u64 {
        todo!()
    }

    pub fn object_id(&self) -> [u8; 12] {
        todo!()
    }

    pub fn router(&self) -> &Router {
        todo!()
    }

    /// At or above every time that any finished operation saw or wrote. Read it after each command, failed or not, for
    /// both `operationTime` and `$clusterTime`.
    pub fn cluster_time(&self) -> Timestamp {
        todo!()
    }

    /// Takes in a client's `$clusterTime` or `afterClusterTime`: whatever begins afterwards sees all up to it.
    /// Fails if it is absurdly far ahead.
    pub fn observe(&self, time: Timestamp) -> Result<()> {
        todo!()
    }

    /// Starts one command. Inside a transaction it waits for any other statement of that transaction to end.
    pub async fn begin(&self, context: Context) -> Result<Operation> {
        todo!()
    }

    /// Works on any router, and may be repeated.
    pub async fn commit_transaction(
        &self,
        id: TransactionId,
        token: Option<RecoveryToken>,
        time_limit: Option<Duration>,
    ) -> Result<()> {
        todo!()
    }

    pub async fn abort_transaction(
        &self,
        id: TransactionId,
        token: Option<RecoveryToken>,
        time_limit: Option<Duration>,
    ) -> Result<()> {
        todo!()
    }

    /// Settles the transaction if it is still open.
    pub async fn transaction_status(&self, id: TransactionId, token: Option<RecoveryToken>) -> Result<Status> {
        todo!()
    }

    /// For `endSessions` and `killSessions`: aborts their open transactions and closes their cursors.
    pub fn end_sessions(&self, sessions: &[SessionId]) {
        todo!()
    }

    pub fn end_all_sessions(&self) {
        todo!()
    }

    /// Whether there was such a cursor.
    pub fn kill_cursor(&self, cursor: CursorId) -> bool {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Committed,
    Aborted,
    /// A group that is needed for the answer has no primary.
    Pending,
}

/// Tells another router where to look for a transaction's outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveryToken(());

impl RecoveryToken {
    pub fn to_document(&self) -> RawDocumentBuf {
        todo!()
    }

    /// A token that is not ours counts as none.
    pub fn from_document(document: &RawDocument) -> Option<Self> {
        todo!()
    }
}

/// What a command's generic fields ask for. Pass its times to `Worker::observe` first.
#[derive(Clone, Copy, Debug, Default)]
pub struct Context {
    pub session: Option<SessionId>,
    pub mode: Mode,
    /// `maxTimeMS`.
    pub time_limit: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    #[default]
    Plain,
    /// Read concern `snapshot` outside a transaction, with its `atClusterTime`. Writes are refused.
    Snapshot { at: Option<Timestamp> },
    /// `txnNumber` without `autocommit`. Needs a session.
    Retryable { number: u64 },
    /// `txnNumber` with `autocommit: false`. Needs a session. `at` counts only with `start`.
    Transaction { number: u64, start: bool, at: Option<Timestamp> },
}

/// One command in progress. A `namespace` is `database.collection`.
///
/// Inside a transaction, any error aborts the transaction, and so does dropping this without calling `succeed`.
pub struct Operation(PhantomData<Rc<()>>);

impl Operation {
    /// Ends a command that will be answered `ok: 1`. Inside a transaction, gives the reply's `recoveryToken`.
    pub fn succeed(self) -> Option<RecoveryToken> {
        todo!()
    }

    /// The time that the last read was at, for a snapshot read's `atClusterTime`.
    pub fn read_time(&self) -> Timestamp {
        todo!()
    }

    pub async fn find(&mut self, namespace: &str, find: Find, batching: Batching) -> Result<Batch> {
        todo!()
    }

    /// `stages` are the pipeline's documents. `hint` is as in `Query`.
    pub async fn aggregate(
        &mut self,
        namespace: &str,
        stages: &[Document],
        hint: Option<Document>,
        batching: Batching,
    ) -> Result<Batch> {
        todo!()
    }

    /// A cursor over documents that the caller made, as for `listCollections` or `bulkWrite`'s results.
    pub async fn cursor_over(
        &mut self,
        namespace: &str,
        documents: Vec<Document>,
        batching: Batching,
    ) -> Result<Batch> {
        todo!()
    }

    pub async fn get_more(&mut self, namespace: &str, cursor: CursorId, size: Option<u32>) -> Result<Batch> {
        todo!()
    }

    pub async fn count(&mut self, namespace: &str, query: Query, skip: u64, limit: Option<u64>) -> Result<u64> {
        todo!()
    }

    pub async fn distinct(&mut self, namespace: &str, path: &str, query: Query) -> Result<bson::RawArrayBuf> {
        todo!()
    }

    /// Runs the query in each group that it would go to.
    pub async fn explain(&mut self, namespace: &str, query: Query) -> Result<Vec<GroupPlan>> {
        todo!()
    }

    /// Gives an outcome for each write that ran, ordered by index. An ordered batch stops at its first failure, and so
    /// does any batch in a transaction, which that failure aborts. Conflicts and outages fail the whole call.
    ///
    /// A command that calls this more than once, as `bulkWrite` does for each run of one namespace, must do so in the
    /// same way when it is retried: statements are numbered across the calls.
    pub async fn write(&mut self, namespace: &str, writes: Vec<WriteOp>, ordered: bool) -> Result<Vec<WriteOutcome>> {
        todo!()
    }

    /// Whether it was created, rather than there already. Allowed in a transaction, but not undone if that aborts.
    pub async fn create_collection(&mut self, namespace: &str) -> Result<bool> {
        todo!()
    }

    /// What was dropped, if anything.
    pub async fn drop_collection(&mut self, namespace: &str) -> Result<Option<CollectionInfo>> {
        todo!()
    }

    pub async fn drop_database(&mut self, database: &str) -> Result<()> {
        todo!()
    }

    /// Checks the specifications, creates the collection if need be, and returns when the indexes are built.
    pub async fn create_indexes(&mut self, namespace: &str, specs: Vec<Document>) -> Result<IndexesCreated> {
        todo!()
    }

    /// How many indexes there were before.
    pub async fn drop_indexes(&mut self, namespace: &str, which: IndexChoice) -> Result<usize> {
        todo!()
    }

    /// Fresh from the catalog, as are the lists.
    pub async fn describe_collection(&mut self, namespace: &str) -> Result<Option<CollectionInfo>> {
        todo!()
    }

    /// Of one database, or of all, ordered by namespace.
    pub async fn list_collections(&mut self, database: Option<&str>) -> Result<Vec<CollectionInfo>> {
        todo!()
    }

    pub async fn list_databases(&mut self) -> Result<Vec<String>> {
        todo!()
    }

    /// All but the catalog's.
    pub async fn list_groups(&mut self) -> Result<Vec<GroupInfo>> {
        todo!()
    }

    /// `addShard`. The name is `g` and the group's number. May be repeated.
    pub async fn add_group(&mut self, name: &str, addresses: Vec<String>) -> Result<()> {
        todo!()
    }

    pub async fn shard_collection(&mut self, namespace: &str, key: Document, unique: bool) -> Result<()> {
        todo!()
    }

    /// Starts a new range at `middle`. A hashed field is given as its hash.
    pub async fn split(&mut self, namespace: &str, middle: Document) -> Result<()> {
        todo!()
    }

    /// `moveChunk` and `moveRange`. `to` is a group's name.
    pub async fn move_range(&mut self, namespace: &str, range: RangeChoice, to: &str) -> Result<()> {
        todo!()
    }

    /// The name of the group that owns each shard key.
    pub async fn locate(&mut self, namespace: &str, keys: &[Document]) -> Result<Vec<String>> {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct Find {
    pub query: Query,
    pub projection: Option<Document>,
    pub skip: u64,
    /// Never zero: MongoDB's `limit: 0` is `None`.
    pub limit: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Batching {
    /// Of the first batch; 101 if absent. It may be zero. No batch exceeds 16 MiB.
    pub size: Option<u32>,
    pub single_batch: bool,
    /// `noCursorTimeout`.
    pub keep_when_idle: bool,
}

#[derive(Clone, Debug)]
pub struct Batch {
    pub documents: Vec<Document>,
    /// Absent when there is no more.
    pub cursor: Option<CursorId>,
}

/// Always positive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CursorId(pub i64);

#[derive(Clone, Debug)]
pub struct GroupPlan {
    pub group: String,
    /// The specification of the index used; none for a scan of the collection.
    pub index: Option<Document>,
    pub examined: u64,
    pub matched: u64,
}

/// `findAndModify` is a lone update or delete with an `image`, which the caller projects.
#[derive(Clone, Debug)]
pub enum WriteOp {
    /// Valid BSON. The router checks that it is fit to store, and gives it an `_id` if it has none.
    Insert(Document),
    Update {
        query: Query,
        /// As in `Change::Update`: `{u: ..., arrayFilters?: [...]}`, with other fields ignored.
        update: Document,
        upsert: bool,
        multi: bool,
        image: Option<Image>,
    },
    Delete {
        query: Query,
        multi: bool,
        image: bool,
    },
}

#[derive(Clone, Debug)]
pub struct WriteOutcome {
    /// Its place among the writes passed in.
    pub index: usize,
    pub result: Result<Applied, waybill_document::Error>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// Documents inserted, deleted, or matched by an update. An upsert that inserted does not count.
    pub matched: u64,
    pub modified: u64,
    /// `{_id}`.
    pub upserted_id: Option<Document>,
    pub image: Option<Document>,
}

#[derive(Clone, Debug)]
pub struct CollectionInfo {
    pub namespace: String,
    pub id: CollectionId,
    pub shard_key: Option<Document>,
    /// As `listIndexes` shows them, `_id_` first.
    pub indexes: Vec<Document>,
    /// One range with empty bounds, if it is not sharded.
    pub ranges: Vec<RangeInfo>,
}

#[derive(Clone, Debug)]
pub struct RangeInfo {
    pub min: Document,
    pub max: Document,
    pub group: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupInfo {
    pub id: GroupId,
    pub name: String,
    pub addresses: Vec<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct IndexesCreated {
    pub created_collection: bool,
    pub indexes_before: usize,
    pub indexes_after: usize,
}

#[derive(Clone, Debug)]
pub enum IndexChoice {
    /// `"*"`: all but `_id_` and the one that supports the shard key.
    All,
    Names(Vec<String>),
    Key(Document),
}

#[derive(Clone, Debug)]
pub enum RangeChoice {
    /// `find`: the range that holds this shard key.
    Holding(Document),
    /// `bounds`, or `min` and `max`. They must lie within one range, which is split as needed. Without `max`, up to
    /// the end of that range.
    Bounds { min: Document, max: Option<Document> },
}
