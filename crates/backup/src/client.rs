//! Commands to a cluster, sent again through any router until they are answered.
//!
//! Invariant: a command that changes anything is repeated only once its earlier copy is harmless, since a router that is
//! paused may run that at any later time. The copy's permit is revoked, and an insert is a retryable write besides.

mod courier;
mod in_flight;
mod transactions;

use std::collections::BTreeSet;
use std::iter::Peekable;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bson::{Binary, RawArray, RawDocument, RawDocumentBuf, Uuid, cstr, rawdoc};
use waybill_client::{Caller, Deployment, NoServer, UriDatabase};
use waybill_document::Code;

pub(crate) use self::courier::Courier;
pub(crate) use self::in_flight::InFlight;
use crate::definition::list_names;

pub(crate) const ADMIN: &str = "admin";
pub(crate) const HISTORY_LOST: i32 = 286;
pub(crate) const UNKNOWN_FIELD: i32 = 40415;

/// Less than the five minutes for which groups remember a backup's hold.
const PATIENCE: Duration = Duration::from_secs(240);
/// An index may take this long to build. A router that has died is noticed much sooner.
const REPLY_LIMIT: Duration = Duration::from_secs(24 * 60 * 60);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// It was killed or forgotten, its collection was dropped, or the shards have changed.
const CURSOR_ENDED: [i32; 8] = [43, 63, 133, 150, 175, 234, 237, 13388];

const BATCH_BYTES: usize = 1 << 20;
const BATCH_DOCUMENTS: usize = 2000;

#[derive(clap::Args)]
pub(crate) struct Target {
    /// The cluster. For a login, name the user alone and put the password in WAYBILL_PASSWORD:
    /// mongodb://USER@HOST:PORT/?tls=true&tlsCAFile=ca.pem
    #[arg(long, env = "WAYBILL_URI", hide_env_values = true, default_value = "mongodb://127.0.0.1:27017/")]
    uri: String,
}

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

/// The server's answer to a command or to one document.
#[derive(Debug, thiserror::Error)]
#[error("{message} (error {code})")]
pub(crate) struct Refusal {
    pub(crate) code: i32,
    message: String,
    /// It aborted a transaction, which may be run again.
    is_transient: bool,
}

/// Documents to insert together.
#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) documents: Vec<RawDocumentBuf>,
    bytes: usize,
}

/// It does not outlive its router.
pub(crate) struct Cursor {
    database: String,
    reply: RawDocumentBuf,
    has_begun: bool,
}

/// A cursor's router has gone, or has forgotten it.
#[derive(Debug, thiserror::Error)]
#[error("a cursor was lost")]
struct CursorLost;

impl Target {
    pub(crate) fn at(uri: &str) -> Self {
        Self { uri: uri.into() }
    }

    pub(crate) fn database(&self) -> Result<Option<UriDatabase>> {
        Deployment::database_in(&self.uri)
    }

    pub(crate) fn connect(&self) -> Result<Deployment> {
        let login = self.uri.trim_start_matches("mongodb://").split('/').next().and_then(|it| it.rsplit_once('@'));
        if login.is_some_and(|(login, _)| login.contains(':')) && std::env::args().any(|it| it.ends_with(&self.uri)) {
            eprintln!("warning: other users can read a command line; put the password in WAYBILL_PASSWORD");
        }
        Deployment::discover(&self.uri)
    }

    /// Waits for a router as long as a command would, so that it does not matter whether they fail just before the start or just after.
    pub(crate) fn connect_patiently(&self) -> Result<Deployment> {
        let may_pass = |error: &&anyhow::Error| error.downcast_ref().is_some_and(|it: &NoServer| it.may_pass);
        let (began, mut found) = (Instant::now(), self.connect());
        if let Some(error) = found.as_ref().err().filter(may_pass) {
            eprintln!("warning: {error}. Trying for {} s.", PATIENCE.as_secs());
        }
        while found.as_ref().err().filter(may_pass).is_some() && began.elapsed() < PATIENCE {
            sleep(RETRY_PAUSE);
            found = Deployment::discover(&self.uri);
        }
        found
    }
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

    /// Makes void whatever an earlier run on this database has left on its way, and takes a permit.
    pub(crate) fn begin_changes(&mut self, database: &str) -> Result<()> {
        self.take_permit(database, &rawdoc! {"getPermit": 1, "revoke": true, "fence": true})
    }

    /// For the other threads of a run that has begun.
    pub(crate) fn join_changes(&mut self, database: &str) -> Result<()> {
        self.take_permit(database, &rawdoc! {"getPermit": 1})
    }

    /// As `join_changes`, but its changes fail once that collection has gone and the permit has been revoked.
    pub(crate) fn join_changes_while(&mut self, database: &str, needed: &str) -> Result<()> {
        self.needed = vec![needed.to_owned()];
        self.join_changes(database)
    }

    /// If so, it gets no further permit once a group's loss has been accepted, which voids the one that it has. So its
    /// changes fail from then on, as does `join_changes`.
    pub(crate) fn stop_at_losses(&mut self, stops: bool) {
        self.stops_at_losses = stops;
    }

    /// Revokes the database's permit, and stops `changes` if any of these collections of it has gone. So a rival that takes one
    /// away, and then calls this, knows that no more of them will begin.
    pub(crate) fn only_while(
        &mut self,
        database: &str,
        needed: Vec<String>,
        changes: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.needed = needed;
        let outcome =
            self.take_permit(database, &rawdoc! {"getPermit": 1, "revoke": true}).and_then(|()| changes(self));
        self.needed.clear();
        outcome
    }

    /// Nothing if the server has no such command.
    pub(crate) fn run_if_known(&mut self, database: &str, command: &RawDocument) -> Result<Option<RawDocumentBuf>> {
        match self.run(database, command) {
            Err(error) if code_of(&error) == Some(Code::CommandNotFound.0) => Ok(None),
            reply => reply.map(Some),
        }
    }

    fn take_permit(&mut self, database: &str, request: &RawDocument) -> Result<()> {
        self.permit = match self.run_if_known(database, request)? {
            None => None,
            Some(reply) => {
                let losses = reply.get_i64("losses").ok();
                let has_lost = self.losses.zip(losses).is_some_and(|(before, now)| before != now);
                ensure!(!self.stops_at_losses || !has_lost, "a group was lost meanwhile, with what it had been given");
                self.losses = losses.or(self.losses);
                let mut permit = reply.get_document("permit")?.to_owned();
                self.follower.into_iter().for_each(|serial| permit.append(cstr!("follower"), serial));
                Some(permit)
            }
        };
        if !self.needed.is_empty() {
            let names = BTreeSet::from_iter(list_names(self, database)?);
            ensure!(self.needed.iter().all(|name| names.contains(name)), "another restore has begun");
        }
        Ok(())
    }

    /// For a command that may be repeated at once, but must not run after those that follow it.
    pub(crate) fn change(&mut self, database: &str, command: &RawDocument) -> Result<()> {
        self.change_with_reply(database, command).map(drop)
    }

    pub(crate) fn change_with_reply(&mut self, database: &str, command: &RawDocument) -> Result<RawDocumentBuf> {
        let mut patience = Patience::default();
        loop {
            let error = match self.run_change(database, command) {
                Err(error) => error,
                reply => return reply,
            };
            if self.permit.is_none() && code_of(&error).is_none() {
                return Err(error.context("a change was not answered, and may still take effect"));
            }
            if !patience.waits_out(code_of(&error)) {
                return Err(error);
            }
            self.renew_permit()?;
        }
    }

    fn run_with_permit(
        &mut self,
        database: &str,
        command: &RawDocument,
        documents: &[RawDocumentBuf],
    ) -> Result<RawDocumentBuf> {
        let mut command = command.to_owned();
        self.permit.iter().for_each(|permit| command.append(cstr!("permit"), permit));
        self.run_once(database, &command, documents)
    }

    /// Makes the last command's permit void, unless someone else has. To revoke theirs in turn could go on for ever.
    fn renew_permit(&mut self) -> Result<()> {
        let Some(used) = self.permit.clone() else { return Ok(()) };
        self.join_changes(used.get_str("db")?)?;
        if self.permit.as_ref() == Some(&used) {
            self.take_permit(used.get_str("db")?, &rawdoc! {"getPermit": 1, "revoke": true})?;
        }
        Ok(())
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

    /// Passes on each document of a command's cursor. A cursor does not outlive its router.
    pub(crate) fn each(
        &mut self,
        database: &str,
        command: &RawDocument,
        mut visit: impl FnMut(&RawDocument) -> Result<()>,
    ) -> Result<()> {
        let mut cursor = self.open(database, command)?;
        while let Some(batch) = cursor.next(self, &rawdoc! {})? {
            batch.into_iter().try_for_each(&mut visit)?;
        }
        Ok(())
    }

    pub(crate) fn open(&mut self, database: &str, command: &RawDocument) -> Result<Cursor> {
        Ok(Cursor { database: database.into(), reply: self.run(database, command)?, has_begun: false })
    }

    /// The latest that any reply has shown.
    pub(crate) fn cluster_time(&self) -> Result<bson::Timestamp> {
        Ok(self.cluster_time.as_ref().context("the server keeps no cluster time")?.get_timestamp("clusterTime")?)
    }

    /// That time with its signature, which lets another client of the cluster name it.
    pub(crate) fn signed_time(&mut self) -> &mut Option<RawDocumentBuf> {
        &mut self.cluster_time
    }

    pub(crate) fn all(&mut self, database: &str, command: &RawDocument) -> Result<Vec<RawDocumentBuf>> {
        let mut all = Vec::new();
        self.each(database, command, |document| {
            all.push(document.to_owned());
            Ok(())
        })?;
        Ok(all)
    }

    /// Inserts each document exactly once, whatever fails meanwhile, and returns the places of those that were refused.
    pub(crate) fn insert(
        &mut self,
        names: (&str, &str),
        batch: &Batch,
        mode: InsertMode,
    ) -> Result<Vec<(usize, Refusal)>> {
        self.insert_sharing(names, batch, mode, None)
    }

    /// As a restore's `insert`, but the group refuses a prepared key or a collated `_id` that is taken, unless a holder has one of
    /// the `_id`s in `sharers`. Until an upgrade from format 31 is finalised it cannot, so the caller must have looked too.
    pub(crate) fn insert_beside(
        &mut self,
        names: (&str, &str),
        batch: &Batch,
        mode: InsertMode,
        sharers: &RawArray,
    ) -> Result<Vec<(usize, Refusal)>> {
        let (mode, too_old) = (InsertMode { restores: true, ..mode }, [UNKNOWN_FIELD, Code::CommandNotSupported.0]);
        match self.insert_sharing(names, batch, mode, Some(sharers)) {
            Err(error) if code_of(&error).is_some_and(|code| too_old.contains(&code)) => {
                self.insert(names, batch, mode)
            }
            outcome => outcome,
        }
    }

    fn insert_sharing(
        &mut self,
        (database, collection): (&str, &str),
        batch: &Batch,
        InsertMode { ordered, validated, restores }: InsertMode,
        sharers: Option<&RawArray>,
    ) -> Result<Vec<(usize, Refusal)>> {
        let mut command = rawdoc! {
            "insert": collection,
            "ordered": ordered,
            "bypassDocumentValidation": !validated,
        };
        if restores {
            command.append(cstr!("allowTwins"), true);
        }
        if let Some(sharers) = sharers {
            command.append(cstr!("sharesKeysWith"), sharers);
        }
        // Only if need be, since older versions of MongoDB refuse it.
        if batch.documents.iter().any(|document| has_empty_timestamp(document)) {
            command.append(cstr!("bypassEmptyTsReplacement"), true);
        }
        if self.uses_transactions && !ordered {
            return self.commit_each(database, (&command, cstr!("documents")), &batch.documents);
        }
        self.write(database, command, &batch.documents)
    }

    /// Deletes one match of each filter, exactly once.
    pub(crate) fn delete_each(
        &mut self,
        (database, collection): (&str, &str),
        filters: Vec<RawDocumentBuf>,
    ) -> Result<()> {
        if filters.is_empty() {
            return Ok(());
        }
        let deletes = Vec::from_iter(filters.into_iter().map(|filter| rawdoc! {"q": filter, "limit": 1}));
        let command = rawdoc! {"delete": collection, "ordered": false};
        let mut refusals = self.write_each(database, (command, cstr!("deletes")), &deletes)?;
        refusals.pop().map_or(Ok(()), |(_, refusal)| Err(refusal.into()))
    }

    /// Carries out each `{q, u}` of the batch exactly once, with no validation.
    pub(crate) fn replace_each(
        &mut self,
        (database, collection): (&str, &str),
        batch: &Batch,
    ) -> Result<Vec<(usize, Refusal)>> {
        let command = rawdoc! {"update": collection, "ordered": false, "bypassDocumentValidation": true};
        self.write_each(database, (command, cstr!("updates")), &batch.documents)
    }

    /// `command` lacks the statements, which go in its field `name`.
    fn write_each(
        &mut self,
        database: &str,
        (mut command, name): (RawDocumentBuf, &bson::raw::CStr),
        statements: &[RawDocumentBuf],
    ) -> Result<Vec<(usize, Refusal)>> {
        if self.uses_transactions {
            return self.commit_each(database, (&command, name), statements);
        }
        command.append(name, bson::RawArrayBuf::from_iter(statements));
        self.write(database, command, &[])
    }

    /// Carries out one statement of the command `update`, exactly once.
    pub(crate) fn update(&mut self, (database, collection): (&str, &str), statement: RawDocumentBuf) -> Result<()> {
        let command = rawdoc! {"update": collection, "updates": [statement]};
        self.write(database, command, &[])?.pop().map_or(Ok(()), |(_, refusal)| Err(refusal.into()))
    }

    fn write(
        &mut self,
        database: &str,
        mut command: RawDocumentBuf,
        documents: &[RawDocumentBuf],
    ) -> Result<Vec<(usize, Refusal)>> {
        self.writes += 1;
        command.append(cstr!("writeConcern"), rawdoc! {"w": "majority"});
        let is_retryable = self.has_retryable_writes()?;
        if is_retryable {
            command.append(cstr!("txnNumber"), self.writes);
        }
        let mut patience = Patience::default();
        loop {
            let refusals =
                self.run_with_permit(database, &command, documents).and_then(|reply| Refusal::of_documents(&reply));
            let failure = match &refusals {
                Ok(refusals) => refusals.iter().map(|(_, it)| Some(it.code)).find(|&code| may_pass(code)),
                Err(error) => Some(code_of(error)),
            };
            match failure {
                Some(_) if !is_retryable => {
                    bail!("a write was cut short, and a server that stands alone cannot tell a repeat of it")
                }
                Some(code) if patience.waits_out(code) => self.renew_permit()?,
                _ => return refusals,
            }
        }
    }

    pub(crate) fn is_waybill(&mut self) -> Result<bool> {
        Ok(self.run(ADMIN, &rawdoc! {"buildInfo": 1})?.get_str("waybillVersion").is_ok())
    }

    /// A MongoDB server that stands alone has none.
    pub(crate) fn has_retryable_writes(&mut self) -> Result<bool> {
        Ok(self.is_sharded || self.run(ADMIN, &rawdoc! {"hello": 1})?.get_str("setName").is_ok())
    }
}

impl Cursor {
    /// `options` are those of `getMore`. `None` once it has ended.
    pub(crate) fn next(&mut self, client: &mut Client, options: &RawDocument) -> Result<Option<Vec<&RawDocument>>> {
        if !std::mem::replace(&mut self.has_begun, true) {
            return documents(self.reply.get_document("cursor")?, "firstBatch").map(Some);
        }
        let (id, collection) = self.identity()?;
        if id == 0 {
            return Ok(None);
        }
        let mut command = rawdoc! {"getMore": id, "collection": collection};
        options.iter().flatten().for_each(|(name, value)| command.append(name, value));
        self.reply = client.run_once(&self.database, &command, &[]).map_err(|error| match code_of(&error) {
            code if may_pass(code) || code.is_some_and(|code| CURSOR_ENDED.contains(&code)) => {
                error.context(CursorLost)
            }
            _ => error,
        })?;
        documents(self.reply.get_document("cursor")?, "nextBatch").map(Some)
    }

    pub(crate) fn resume_token(&self) -> Option<&RawDocument> {
        self.reply.get_document("cursor").ok()?.get_document("postBatchResumeToken").ok()
    }

    /// If this fails, the server closes it when it has been idle.
    pub(crate) fn close(self, client: &mut Client) {
        if let Ok((id, collection)) = self.identity() {
            _ = client.run_once(&self.database, &rawdoc! {"killCursors": collection, "cursors": [id]}, &[]);
        }
    }

    fn identity(&self) -> Result<(i64, &str)> {
        let cursor = self.reply.get_document("cursor")?;
        let namespace = cursor.get_str("ns")?;
        Ok((cursor.get_i64("id")?, namespace.split_once('.').map_or(namespace, |(_, collection)| collection)))
    }
}

/// A resume token is a byte, and then its time, in hexadecimal.
pub(crate) fn time_of_token(token: &RawDocument) -> Result<bson::Timestamp> {
    let digits = token.get_str("_data")?.get(2..18).context("a malformed resume token")?;
    let time = u64::from_str_radix(digits, 16)?;
    Ok(bson::Timestamp { time: (time >> 32) as u32, increment: time as u32 })
}

pub(crate) fn history_of_token(token: &RawDocument) -> Result<String> {
    Ok(token.get_str("_data")?.get(20..36).context("a malformed resume token")?.to_owned())
}

/// Stands just before the events of that time. Unlike the bare time, it is refused in any other history.
pub(crate) fn token_before(time: bson::Timestamp, history: &str) -> RawDocumentBuf {
    rawdoc! {"_data": format!("82{:08X}{:08X}01{history}00", time.time, time.increment)}
}

/// Whether the work may succeed if it opens its cursors again.
pub(crate) fn may_restart(error: &anyhow::Error) -> bool {
    error.is::<CursorLost>() || code_of(error).is_some_and(|code| CURSOR_ENDED.contains(&code))
}

#[derive(Clone, Copy)]
pub(crate) struct InsertMode {
    pub(crate) ordered: bool,
    pub(crate) validated: bool,
    /// Only for Waybill: documents with different shard keys may share an `_id`, and scopes may go deeper.
    pub(crate) restores: bool,
}

/// Inserts the documents at these places, and gives the places of those that were refused.
pub(crate) fn insert_some(
    documents: &[RawDocumentBuf],
    places: &[usize],
    insert: impl FnOnce(&Batch) -> Result<Vec<(usize, Refusal)>>,
) -> Result<Vec<(usize, Refusal)>> {
    let mut some = Batch::default();
    places.iter().for_each(|&place| some.push(documents[place].clone()));
    insert(&some)?
        .into_iter()
        .map(|(at, refusal)| Ok((*places.get(at).context("a malformed reply")?, refusal)))
        .collect()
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

pub(crate) fn may_pass(code: Option<i32>) -> bool {
    code.is_none_or(|code| waybill_client::is_passing(code) || code == Code::PermitRevoked.0)
}

impl Refusal {
    pub(crate) fn is_of_a_taken_id(&self) -> bool {
        self.index_of_taken_key() == Some("_id_")
    }

    pub(crate) fn index_of_taken_key(&self) -> Option<&str> {
        let (_, index) = self.message.split(" dup key").next()?.rsplit_once(" index: ")?;
        (self.code == Code::DuplicateKey.0).then_some(index)
    }

    fn of_documents(reply: &RawDocument) -> Result<Vec<(usize, Self)>> {
        let refusal = |error| Ok((RawDocument::get_i32(error, "index")? as usize, Self::read(error)));
        documents(reply, "writeErrors").unwrap_or_default().into_iter().map(refusal).collect()
    }

    fn read(failure: &RawDocument) -> Self {
        let mut labels = failure.get_array("errorLabels").into_iter().flatten().flatten();
        Self {
            code: failure.get_i32("code").unwrap_or(0),
            message: failure.get_str("errmsg").unwrap_or("").into(),
            is_transient: labels.any(|label| label.as_str() == Some("TransientTransactionError")),
        }
    }
}

impl Batch {
    pub(crate) fn has_room_for(&self, document: &RawDocument) -> bool {
        self.documents.is_empty()
            || self.documents.len() < BATCH_DOCUMENTS && self.bytes + document.as_bytes().len() <= BATCH_BYTES
    }

    /// The next batch of these, unless none are left.
    pub(crate) fn take_from(documents: &mut Peekable<impl Iterator<Item = RawDocumentBuf>>) -> Option<Self> {
        let mut batch = Self::default();
        while let Some(document) = documents.next_if(|document| batch.has_room_for(document)) {
            batch.push(document);
        }
        (!batch.documents.is_empty()).then_some(batch)
    }

    pub(crate) fn push(&mut self, document: RawDocumentBuf) {
        self.bytes += document.as_bytes().len();
        self.documents.push(document);
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes as u64
    }
}

/// A server puts the time in its place, unless told not to.
fn has_empty_timestamp(document: &RawDocument) -> bool {
    document.iter().flatten().any(|(_, value)| value.as_timestamp() == Some(bson::Timestamp { time: 0, increment: 0 }))
}

/// Absent unless the server answered.
pub(crate) fn code_of(error: &anyhow::Error) -> Option<i32> {
    error.downcast_ref::<Refusal>().map(|refusal| refusal.code)
}

pub(crate) fn documents<'a>(parent: &'a RawDocument, field: &str) -> Result<Vec<&'a RawDocument>> {
    parent.get_array(field)?.into_iter().map(|item| item?.as_document().context("a malformed reply")).collect()
}
