//! The commands that change users, collections or the cluster.
//!
//! Invariant: `began` is recorded before any request of such a command leaves the router. Another router may finish a
//! change whose own has died, and that must not go unrecorded.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::task::Poll;

use bson::{Bson, Document, RawBsonRef, RawDocument};
use futures::future::LocalBoxFuture;
use waybill_catalog::Action;
use waybill_document::{Code, Error, trusted};
use waybill_router::Result;

use super::{AuditRecord, Category, Standing};
use crate::call::Call;
use crate::commands::{Command, Kind};
use crate::connection::Connection;

/// The arguments whose values are recorded. Of any other there is only the name.
const SHOWN: &str = "acceptDataLoss activeWindow authenticationRestrictions chunkSize dropTarget enableBalancing expireAfterSeconds \
    global group hidden index key name op privileges roles stopped to toShard undo unique validationAction validationLevel viewOn";
/// Every command may have these, and the ones that begin with `$`.
const GENERIC: &str = "apiDeprecationErrors apiStrict apiVersion lsid maxTimeMS readConcern writeConcern";
const VALUE_BYTES_MAX: usize = 16 << 10;
/// For roles, privileges and settings. It is all the room that one database's users and roles have.
const GRANT_BYTES_MAX: usize = 4 << 20;
const RECORD_BYTES_MAX: usize = GRANT_BYTES_MAX + (64 << 10);
/// The errors that can end a command at any of its steps.
const INTERRUPTIONS: [Code; 4] =
    [Code::ExceededTimeLimit, Code::InternalError, Code::Interrupted, Code::MaxTimeMSExpired];
const FIELDS_MAX: usize = 64;
const INDEXES_MAX: usize = 1000;

/// Records its end when it is dropped, which also happens if the client hangs up.
pub(crate) struct Change<'a> {
    connection: &'a Connection,
    record: AuditRecord,
    has_begun: bool,
    /// Why no record could say what it does.
    refusal: Option<Error>,
}

impl<'a> Change<'a> {
    /// For a command that is a change whatever its arguments.
    pub(crate) fn of(command: &Command, call: &Call<'a>) -> Option<Box<Self>> {
        Some(Self::found(category(command, call)?, call, Document::new()))
    }

    /// For a handler that has parsed its command and found it to be one. `effect` says what it will do.
    pub(crate) fn found(category: Category, call: &Call<'a>, effect: Document) -> Box<Self> {
        let mut record = call.connection.audit_record(category, "abandoned", call.message);
        record.details.extend(effect);
        record.standing = Standing::Unsure;
        let body = trusted(&call.message.body);
        let mut describe = || {
            match body.iter().flatten().next() {
                Some((_, target @ RawBsonRef::String(_))) => _ = record.details.insert("target", shown(target)),
                Some((_, target @ RawBsonRef::Document(_)))
                    if matches!(record.event, "changeSettings" | "setClusterParameter") =>
                {
                    record.details.insert("target", whole(record.event, target)?);
                }
                _ => {}
            }
            record.details.insert("arguments", arguments(body, true)?);
            if record.details.to_vec()?.len() > RECORD_BYTES_MAX {
                let message = format!("the names, keys and grants in one command may take {GRANT_BYTES_MAX} bytes");
                return Err(Error::new(Code::BadValue, message));
            }
            Ok(())
        };
        let refusal = describe().err();
        Box::new(Self { connection: call.connection, record, has_begun: false, refusal })
    }

    /// Requests leave only after the task has yielded. So a handler that fails without waiting has changed nothing, and
    /// leaves no record, or else users who may change nothing could fill the log.
    pub(crate) async fn around<T>(mut self: Box<Self>, mut handler: LocalBoxFuture<'_, Result<T>>) -> Result<T> {
        if let Some(refusal) = self.refusal.take() {
            return Err(refusal.into());
        }
        let result = poll_fn(|context| {
            let polled = handler.as_mut().poll(context);
            // Work that it has handed to another task outlives its time limit.
            let is_rejected = matches!(&polled, Poll::Ready(Err(error)) if error.cause.code != Code::MaxTimeMSExpired);
            if !self.has_begun && !is_rejected {
                self.has_begun = true;
                self.connection.host.shared.audit(AuditRecord {
                    outcome: "began",
                    standing: Standing::Attempt,
                    ..self.record.clone()
                });
            }
            polled
        })
        .await;
        (self.record.outcome, self.record.standing) = match &result {
            Ok(_) => ("ok", Standing::Fact),
            Err(error)
                if waybill_router::may_have_run(error.cause.code) || INTERRUPTIONS.contains(&error.cause.code) =>
            {
                ("failed", Standing::Unsure)
            }
            Err(_) => ("failed", Standing::Attempt),
        };
        result.inspect_err(|error| _ = self.record.details.insert("code", error.cause.code.0))
    }
}

impl Drop for Change<'_> {
    fn drop(&mut self) {
        if self.has_begun {
            self.connection.host.shared.audit(self.record.clone());
        }
    }
}

/// A command that is not listed counts as a change to the cluster, so that a new one is not missed.
fn category(command: &Command, call: &Call) -> Option<Category> {
    if !matches!(command.kind, Kind::Other | Kind::Test) {
        return None;
    }
    match command.name {
        "count" | "explain" | "locate" | "validate" | "ping" | "isdbgrid" | "profile" | "logout" | "fsync" => None,
        "clusterVersion" => None,
        "flushRouterConfig" | "killCursors" | "startSession" | "refreshSessions" | "endSessions" => None,
        // Anyone may end their own.
        "killOp" if !call.user_may(|user| user.may_run(Action::ManageHosts, "killop")) => None,
        "killSessions" if !call.user_may(|user| user.may_run(Action::ManageHosts, "killAnySession")) => None,
        name if ["get", "list", "current"].iter().any(|start| name.starts_with(start)) => None,
        name if ["Info", "Stats", "Status"].iter().any(|end| name.ends_with(end)) => None,
        name if name.contains("User") || name.contains("Role") => Some(Category::Users),
        "create" | "drop" | "dropDatabase" | "renameCollection" | "collMod" => Some(Category::Collections),
        "createIndexes" | "dropIndexes" | "enableSharding" | "shardCollection" => Some(Category::Collections),
        "refineCollectionShardKey" => Some(Category::Collections),
        _ => Some(Category::Cluster),
    }
}

/// A command's first field is its name and its target.
fn arguments(document: &RawDocument, is_command: bool) -> Result<Document, Error> {
    let fields = document.iter().flatten().skip(is_command.into()).map(|(name, value)| (name.as_str(), value));
    let is_in = |list: &str, name: &str| list.split_whitespace().any(|listed| listed == name);
    let fields = fields.filter(|(name, _)| !name.starts_with('$') && !is_in(GENERIC, name));
    // An index's unknown options may be ignored, so they must not crowd out the rest.
    let fields = fields.enumerate().filter(|(place, (name, _))| *place < FIELDS_MAX || is_in(SHOWN, name));
    let mut names = BTreeSet::new();
    let index = |spec| arguments(spec, false).map(Bson::Document);
    let fields = fields.map(|(_, (name, value))| {
        let value = match value {
            _ if !names.insert(name) => return Err(Error::new(Code::BadValue, format!("{name} is given twice"))),
            // An index's filter has values.
            RawBsonRef::Array(specs) if name == "indexes" && is_command => {
                if specs.into_iter().nth(INDEXES_MAX).is_some() {
                    return Err(Error::new(
                        Code::CannotCreateIndex,
                        format!("at most {INDEXES_MAX} indexes may be listed"),
                    ));
                }
                let specs = specs.into_iter().flatten().filter_map(RawBsonRef::as_document);
                Bson::Array(specs.map(index).collect::<Result<_, Error>>()?)
            }
            RawBsonRef::Array(_) if is_command && matches!(name, "roles" | "privileges") => whole(name, value)?,
            _ if is_in(SHOWN, name) => shown(value),
            _ => "?".into(),
        };
        Ok((format!("{name:.64}"), value))
    });
    fields.collect()
}

/// For an argument that its size does not describe. Padding must not hide it, nor a second field of the same name disguise it.
fn whole(name: &str, value: RawBsonRef) -> Result<Bson, Error> {
    if size(value) > Some(GRANT_BYTES_MAX) {
        return Err(Error::new(Code::BadValue, format!("{name} may take {GRANT_BYTES_MAX} bytes")));
    } else if repeats_a_name(value) {
        return Err(Error::new(Code::BadValue, format!("{name} has a field twice")));
    }
    Ok(Bson::try_from(value)?)
}

fn repeats_a_name(value: RawBsonRef) -> bool {
    let mut names = BTreeSet::new();
    match value {
        RawBsonRef::Array(array) => array.into_iter().flatten().any(repeats_a_name),
        RawBsonRef::Document(document) => {
            document.iter().flatten().any(|(name, value)| !names.insert(name.as_str()) || repeats_a_name(value))
        }
        _ => false,
    }
}

fn shown(value: RawBsonRef) -> Bson {
    let Some(bytes) = size(value) else { return "?".into() };
    let whole = (bytes <= VALUE_BYTES_MAX).then(|| Bson::try_from(value).ok());
    whole.flatten().unwrap_or_else(|| format!("({bytes} bytes, too many to record)").into())
}

/// `None` for a type that is not recorded.
fn size(value: RawBsonRef) -> Option<usize> {
    match value {
        RawBsonRef::String(text) => Some(text.len()),
        RawBsonRef::Document(document) => Some(document.as_bytes().len()),
        RawBsonRef::Array(array) => Some(array.as_bytes().len()),
        RawBsonRef::Boolean(_) | RawBsonRef::Int32(_) | RawBsonRef::Int64(_) | RawBsonRef::Double(_) => Some(0),
        _ => None,
    }
}
