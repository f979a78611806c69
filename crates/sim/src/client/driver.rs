//! What a MongoDB driver does for an application: sessions, cluster time, pinning, and the rules for retrying.

use std::collections::BTreeSet;
use std::time::Duration;

use bson::spec::BinarySubtype;
use bson::{Binary, Bson, Document, Timestamp, doc};
use waybill_document::Code;
use waybill_protocol::{SessionId, TransactionId};

use super::{Port, frame};
use crate::dice::{Dice, millis};
use crate::history::Outcome;
use crate::model::Collection;
use crate::violation::{Promise, Violation, ensure, violation};
use crate::workload::{PASSING, YARD, yard_refusals};

pub(crate) const DATABASE: &str = "larkspur";
pub(crate) const ADMIN: &str = "admin";

pub(crate) struct Driver {
    pub port: Port,
    pub dice: Dice,
    pub lock_predictor: LockPredictor,
    pub router: usize,
    session: TransactionId,
    /// The session met a network error, so a driver's pool would not hand it out again.
    dirty: bool,
    requests: u32,
    pub cluster_time: Option<ClusterTime>,
    /// What even a client that is not causal knows at the start of each operation.
    pub first_cluster_time: Option<ClusterTime>,
    operation_time: Option<Timestamp>,
    /// Those that were opened with a `maxTimeMS`, which their later batches may run out of.
    limited_cursors: BTreeSet<i64>,
    /// The last number that was sent with one. A repeat of that batch is answered from its receipts, even those of running out of time.
    limited_number: Option<(SessionId, i64)>,
}

/// A `$clusterTime`, after the time that it holds.
pub(crate) type ClusterTime = (Timestamp, Document);

#[derive(Clone, Copy, Debug)]
pub(crate) struct LockPredictor {
    /// Ranges are being moved and groups removed.
    pub meets_reshaping: bool,
    /// It sends transactions' commands that are malformed, or that come too late.
    pub strays: bool,
    /// See `DATED_SEEDS`.
    pub stores_dates: bool,
    /// See `SECONDARY_SEEDS`.
    pub prefers_secondaries: bool,
    pub routers: usize,
    /// Otherwise each operation knows nothing of the earlier ones, like the first in a new process.
    pub causal: bool,
    pub timeout: Duration,
    /// How often a write or a commit is sent again before its outcome is left unknown.
    pub retries: u32,
    /// Some commands carry a `maxTimeMS` of up to this.
    pub time_limit_max: Option<Duration>,
}

/// A reply's body; absent after a network error.
#[derive(Clone, Debug)]
pub(crate) struct Reply(pub Option<Document>);

#[derive(Clone, Debug)]
pub(crate) struct Transaction {
    pub id: TransactionId,
    pub recovery_token: Option<Document>,
    started: bool,
}

impl Driver {
    pub(crate) fn new(port: Port, mut dice: Dice, lock_predictor: LockPredictor) -> Self {
        let session = TransactionId { session: SessionId(dice.bytes()), number: 0 };
        let router = dice.within(0..lock_predictor.routers);
        Self {
            port,
            dice,
            lock_predictor,
            router,
            session,
            dirty: false,
            requests: 0,
            cluster_time: None,
            first_cluster_time: None,
            operation_time: None,
            limited_cursors: BTreeSet::new(),
            limited_number: None,
        }
    }

    pub(crate) fn start_operation(&mut self) {
        if std::mem::take(&mut self.dirty) && self.dice.chance(0.5) {
            self.start_session();
        }
        if !self.lock_predictor.causal {
            (self.cluster_time, self.operation_time) = (self.first_cluster_time.clone(), None);
        }
        self.router = self.dice.within(0..self.lock_predictor.routers);
    }

    pub(crate) fn start_session(&mut self) {
        self.session = TransactionId { session: SessionId(self.dice.bytes()), number: 0 };
    }

    pub(crate) fn next_id(&mut self) -> TransactionId {
        // A jump stands for a long-lived session's many numbers. Some sessions' reach into another pack of the ledger.
        let jump = if self.session.session.0[0].is_multiple_of(4) { 9000 } else { 500 };
        self.session.number += if self.dice.chance(0.02) { jump } else { 1 };
        self.session
    }

    /// Takes over a session that another driver began.
    pub(crate) fn join(&mut self, transaction: &Transaction) {
        self.session = transaction.id;
    }

    pub(crate) fn switch_router(&mut self) {
        self.router =
            (self.router + self.dice.within(1..self.lock_predictor.routers.max(2))) % self.lock_predictor.routers;
    }

    /// Sends a command once.
    pub(crate) async fn call(&mut self, database: &str, mut command: Document) -> Result<Reply, Violation> {
        if self.lock_predictor.stores_dates {
            crate::twin::add_dates(&mut command);
        }
        if self.lock_predictor.prefers_secondaries && !command.contains_key("getMore") {
            command.insert("$readPreference", doc! {"mode": "secondaryPreferred"});
        }
        command.insert("$db", database);
        command.insert("lsid", lsid(self.session.session));
        if let Some((_, gossip)) = &self.cluster_time {
            command.insert("$clusterTime", gossip);
        }
        if let Some(most) =
            self.lock_predictor.time_limit_max.filter(|_| !command.contains_key("getMore") && self.dice.chance(0.5))
        {
            command.insert("maxTimeMS", self.dice.span(millis(1)..=most).as_millis() as i64);
        }
        let number = command.get_i64("txnNumber").ok().map(|number| (self.session.session, number));
        self.limited_number = number.filter(|_| command.contains_key("maxTimeMS")).or(self.limited_number);
        self.requests += 1;
        let request = frame::encode(self.requests, &command);
        let Some(reply) = self.port.call(self.router, request, self.lock_predictor.timeout).await else {
            self.dirty = true;
            return Ok(Reply(None));
        };
        let (_, body) = frame::decode(&reply)
            .filter(|(answers, _)| *answers == self.requests)
            .ok_or_else(|| violation!(Promise::SaneReply, "a malformed reply to {command}"))?;
        self.operation_time = self.operation_time.max(body.get_timestamp("operationTime").ok());
        if let Ok(gossip) = body.get_document("$clusterTime")
            && let Ok(time) = gossip.get_timestamp("clusterTime")
            && self.cluster_time.as_ref().is_none_or(|(known, _)| *known < time)
        {
            self.cluster_time = Some((time, gossip.clone()));
        }
        if command.contains_key("maxTimeMS") {
            self.limited_cursors.extend(body.get_document("cursor").and_then(|cursor| cursor.get_i64("id")));
        }
        let was_stopped = number.is_some() && number == self.limited_number && body.contains_key("writeErrors");
        let reply = Reply(Some(body));
        let is_limited = command.get_i64("getMore").is_ok_and(|cursor| self.limited_cursors.contains(&cursor));
        ensure!(
            reply.is_expected(&command)
                || (is_limited || was_stopped) && reply.error() == Some(Code::MaxTimeMSExpired)
                || self.lock_predictor.strays && reply.is_rebuke()
                || self.lock_predictor.meets_reshaping && reply.was_overtaken(&command),
            Promise::SaneReply,
            "{command} got {reply:?}"
        );
        Ok(reply)
    }

    /// Adds what makes a command follow all that the session has seen.
    pub(crate) fn causally(&self, mut command: Document) -> Document {
        if let Some(time) = self.operation_time {
            command.insert("readConcern", doc! {"afterClusterTime": time});
        }
        command
    }

    /// Returns the last reply, and whether an earlier copy was sent.
    pub(crate) async fn retryable_write(
        &mut self,
        id: TransactionId,
        command: Document,
    ) -> Result<(Reply, bool), Violation> {
        let mut command = self.causally(command);
        command.insert("txnNumber", id.number as i64);
        let mut retries = 0;
        loop {
            let reply = self.call(DATABASE, command.clone()).await?;
            if retries == self.lock_predictor.retries || !(reply.0.is_none() || reply.has_label("RetryableWriteError"))
            {
                return Ok((reply, retries > 0));
            }
            retries += 1;
            self.switch_router();
        }
    }

    pub(crate) fn start_transaction(&mut self) -> Transaction {
        Transaction { id: self.next_id(), recovery_token: None, started: false }
    }

    pub(crate) async fn statement(
        &mut self,
        transaction: &mut Transaction,
        mut command: Document,
    ) -> Result<Reply, Violation> {
        if !std::mem::replace(&mut transaction.started, true) {
            command = self.causally(command);
            command.insert("startTransaction", true);
        }
        let reply = self.call(DATABASE, transaction.mark(command)).await?;
        if let Some(token) = reply.0.as_ref().and_then(|body| body.get_document("recoveryToken").ok()) {
            transaction.recovery_token = Some(token.clone());
        }
        Ok(reply)
    }

    /// Returns the outcome if it became known, and whether the commit was sent more than once.
    pub(crate) async fn commit(&mut self, transaction: &Transaction) -> Result<(Option<Outcome>, bool), Violation> {
        for retries in 0..=self.lock_predictor.retries {
            let reply = self.call(ADMIN, transaction.ending("commitTransaction")).await?;
            if reply.success().is_some() {
                return Ok((Some(Outcome::Committed), retries > 0));
            } else if reply.has_label("TransientTransactionError") {
                return Ok((Some(Outcome::Aborted), retries > 0));
            }
            self.switch_router();
        }
        Ok((None, self.lock_predictor.retries > 0))
    }

    /// Says whether a router answered.
    pub(crate) async fn abort(&mut self, transaction: &Transaction) -> Result<bool, Violation> {
        Ok(self.call(ADMIN, transaction.ending("abortTransaction")).await?.0.is_some())
    }

    pub(crate) async fn back_off(&mut self) {
        let pause = self.dice.span(millis(20)..=millis(200));
        self.port.sleep(pause).await;
        self.switch_router();
    }
}

/// The answer is absent while it is pending, or if none came.
pub(crate) async fn ask_status(
    driver: &mut Driver,
    id: TransactionId,
    recovery_token: Option<&Document>,
) -> Result<Option<Outcome>, Violation> {
    let mut command =
        doc! {"transactionStatus": 1, "sessionId": lsid(id.session), "transactionNumber": id.number as i64};
    if let Some(token) = recovery_token {
        command.insert("recoveryToken", token);
    }
    let reply = driver.call(ADMIN, command).await?;
    match reply.success().map(|body| body.get_str("status").unwrap_or_default()) {
        Some("committed") => Ok(Some(Outcome::Committed)),
        Some("aborted") => Ok(Some(Outcome::Aborted)),
        Some("pending") | None => Ok(None),
        Some(_) => Err(violation!(Promise::SaneReply, "the status of {id:?} is {reply:?}")),
    }
}

fn lsid(session: SessionId) -> Document {
    doc! {"id": Binary { subtype: BinarySubtype::Uuid, bytes: session.0.to_vec() }}
}

impl Transaction {
    pub(crate) fn resumed(id: TransactionId, recovery_token: Option<Document>, started: bool) -> Self {
        Self { id, recovery_token, started }
    }

    fn mark(&self, mut command: Document) -> Document {
        command.extend(doc! {"txnNumber": self.id.number as i64, "autocommit": false});
        command
    }

    pub(crate) fn ending(&self, name: &str) -> Document {
        let mut command = self.mark(doc! {name: 1});
        if let Some(token) = &self.recovery_token {
            command.insert("recoveryToken", token);
        }
        command
    }
}

impl Reply {
    /// The body, unless it reports any error.
    pub(crate) fn success(&self) -> Option<&Document> {
        self.0.as_ref().filter(|body| body.get("ok") == Some(&Bson::Double(1.0)) && self.error().is_none())
    }

    /// The command's error, or its first statement's that failed.
    pub(crate) fn error(&self) -> Option<Code> {
        let body = self.0.as_ref()?;
        let failed = body.get_array("writeErrors").ok().and_then(|errors| errors.first()?.as_document());
        failed.unwrap_or(body).get_i32("code").ok().map(Code)
    }

    pub(crate) fn has_label(&self, label: &str) -> bool {
        let labels = self.0.as_ref().and_then(|body| body.get_array("errorLabels").ok());
        labels.is_some_and(|labels| labels.iter().any(|found| found.as_str() == Some(label)))
    }

    fn is_rebuke(&self) -> bool {
        let codes = [Code::ConflictingOperationInProgress, Code::TransactionCommitted, Code::InvalidLength];
        self.error().is_some_and(|code| codes.contains(&code))
    }

    /// An operator's command may meet a group that has just been drained, or a move that has just been called off.
    fn was_overtaken(&self, command: &Document) -> bool {
        let names = [
            "addShard",
            "moveChunk",
            "moveRange",
            "moveCollection",
            "removeShard",
            "stopShardDraining",
            "shardCollection",
        ];
        let codes = [Code::IllegalOperation, Code::ShardNotFound, Code::Interrupted, Code::NamespaceNotSharded];
        names.iter().any(|name| command.contains_key(name)) && self.error().is_some_and(|code| codes.contains(&code))
    }

    /// Whether faults or other clients could explain the error, if there is one.
    fn is_expected(&self, command: &Document) -> bool {
        let sent = |field| command.contains_key(field);
        let subject = command.values().next().and_then(Bson::as_str).unwrap_or_default();
        let is_in_yard = subject.starts_with(YARD) || command.get_str("$db").is_ok_and(|name| name.starts_with(YARD));
        match self.error() {
            None => self.0.is_none() || self.success().is_some(),
            Some(
                Code::HostUnreachable
                | Code::LockTimeout
                | Code::WriteConflict
                | Code::QueryPlanKilled
                | Code::SnapshotTooOld
                | Code::SnapshotUnavailable
                | Code::ExceededTimeLimit
                | Code::IngressRequestRateLimitExceeded
                | Code::OutOfDiskSpace,
            ) => true,
            Some(code) if is_in_yard => yard_refusals(command).contains(&code),
            Some(Code::NoSuchTransaction | Code::TransactionTooOld) => sent("txnNumber"),
            // A unique index begins with the shorter key, or the sharding has yet to take effect.
            Some(Code::InvalidOptions | Code::NamespaceNotSharded) if sent("refineCollectionShardKey") => true,
            Some(Code::DuplicateKey) => subject == Collection::Items.name(),
            Some(Code::IllegalOperation) => {
                let message = self.0.as_ref().and_then(|body| body.get_str("errmsg").ok()).unwrap_or_default();
                sent("finalizeUpgrade") || sent("addShard") && message.contains("does not speak format")
            }
            // A member of the recipient has long been behind.
            Some(Code::UnsatisfiableWriteConcern) => sent("moveChunk"),
            Some(Code::CursorNotFound) => sent("getMore"),
            // Its sender checks that the group is a spare.
            Some(Code::ShardNotFound) => sent("shrinkGroup"),
            Some(Code::MaxTimeMSExpired) => sent("maxTimeMS"),
            // The collection was dropped before it could be rearranged.
            Some(Code::NamespaceNotFound | Code::NamespaceNotSharded) => {
                subject.contains(PASSING) && (sent("shardCollection") || sent("split") || sent("moveChunk"))
            }
            Some(Code::BadValue) => sent("hint") || sent("getMore"),
            // A name has been given to another index.
            Some(Code::IndexOptionsConflict | Code::IndexKeySpecsConflict) => sent("createIndexes"),
            Some(Code::IndexNotFound | Code::IndexBuildAborted | Code::ConflictingOperationInProgress) => {
                sent("dropIndexes") || sent("createIndexes") || sent("collMod")
            }
            Some(_) => false,
        }
    }
}
