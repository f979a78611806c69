//! The commands that change users, collections or the cluster.
//!
//! Invariant: `began` is recorded before any request of such a command leaves the router. Another router may finish a
//! change whose own has died, and that must not go unrecorded.

use std::future::poll_fn;
use std::task::Poll;

use bson::{Bson, Document, RawBsonRef, RawDocument};
use futures::future::LocalBoxFuture;
use waybill_catalog::Action;
use waybill_document::{Code, field, trusted};
use waybill_router::Result;

use super::{AuditRecord, Category};
use crate::call::Call;
use crate::commands::{Command, Kind};
use crate::connection::Connection;

/// The arguments whose values are recorded. Of any other there is only the name.
const SHOWN: &str = "acceptDataLoss authenticationRestrictions chunkSize dropTarget expireAfterSeconds global group hidden \
    index key name op privileges roles stopped to toShard undo unique validationAction validationLevel viewOn";
/// Every command may have these, and the ones that begin with `$`.
const GENERIC: &str = "apiDeprecationErrors apiStrict apiVersion lsid maxTimeMS readConcern writeConcern";
const VALUE_BYTES_MAX: usize = 16 << 10;
const FIELDS_MAX: usize = 64;

/// Records its end when it is dropped, which also happens if the client hangs up.
pub(crate) struct Change<'a> {
    connection: &'a Connection,
    record: AuditRecord,
    has_begun: bool,
}

impl<'a> Change<'a> {
    pub(crate) fn of(command: &Command, call: &Call<'a>) -> Option<Box<Self>> {
        let mut record = call.connection.audit_record(category(command, call)?, "abandoned", call.message);
        let body = trusted(&call.message.body);
        if let Some((_, target @ (RawBsonRef::String(_) | RawBsonRef::Document(_)))) = body.iter().flatten().next()
            && (target.as_str().is_some() || command.name == "changeSettings")
        {
            record.details.insert("target", shown(target));
        }
        record.details.insert("arguments", arguments(body, true));
        Some(Box::new(Self { connection: call.connection, record, has_begun: false }))
    }

    /// Requests leave only after the task has yielded. So a handler that fails without waiting has changed nothing, and
    /// leaves no record, or else users who may change nothing could fill the log.
    pub(crate) async fn around(mut self: Box<Self>, mut handler: LocalBoxFuture<'_, Result<()>>) -> Result<()> {
        let result = poll_fn(|context| {
            let polled = handler.as_mut().poll(context);
            // Work that it has handed to another task outlives its time limit.
            let is_rejected = matches!(&polled, Poll::Ready(Err(error)) if error.cause.code != Code::MaxTimeMSExpired);
            if !self.has_begun && !is_rejected {
                self.has_begun = true;
                self.connection.host.shared.audit(AuditRecord { outcome: "began", ..self.record.clone() });
            }
            polled
        })
        .await;
        self.record.outcome = if result.is_ok() { "ok" } else { "failed" };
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
        let replaces_collection = || {
            let last = call.arguments.peek("pipeline")?.as_array()?.into_iter().flatten().last()?;
            field(last.as_document()?, "$out")
        };
        return (command.name == "aggregate" && replaces_collection().is_some()).then_some(Category::Collections);
    }
    match command.name {
        "count" | "explain" | "locate" | "validate" | "ping" | "isdbgrid" | "profile" | "logout" | "fsync" => None,
        "flushRouterConfig" | "killCursors" | "startSession" | "refreshSessions" | "endSessions" => None,
        // Anyone may end their own.
        "killOp" if !call.user_may(|user| user.may_run(Action::ManageHosts, "killop")) => None,
        "killSessions" if !call.user_may(|user| user.may_run(Action::ManageHosts, "killAnySession")) => None,
        name if ["get", "list", "current"].iter().any(|start| name.starts_with(start)) => None,
        name if ["Info", "Stats", "Status"].iter().any(|end| name.ends_with(end)) => None,
        name if name.contains("User") || name.contains("Role") => Some(Category::Users),
        "create" | "drop" | "dropDatabase" | "renameCollection" | "collMod" => Some(Category::Collections),
        "createIndexes" | "dropIndexes" | "enableSharding" | "shardCollection" => Some(Category::Collections),
        _ => Some(Category::Cluster),
    }
}

/// A command's first field is its name and its target.
fn arguments(document: &RawDocument, is_command: bool) -> Document {
    let fields = document.iter().flatten().skip(is_command.into()).map(|(name, value)| (name.as_str(), value));
    let is_in = |list: &str, name: &str| list.split_whitespace().any(|listed| listed == name);
    let fields = fields.filter(|(name, _)| !name.starts_with('$') && !is_in(GENERIC, name)).take(FIELDS_MAX);
    let index = |spec| arguments(spec, false);
    let fields = fields.map(|(name, value)| {
        let value = match value {
            // An index's filter has values.
            RawBsonRef::Array(specs) if name == "indexes" && is_command => {
                specs.into_iter().flatten().filter_map(RawBsonRef::as_document).take(FIELDS_MAX).map(index).collect()
            }
            _ if is_in(SHOWN, name) => shown(value),
            _ => "?".into(),
        };
        (format!("{name:.64}"), value)
    });
    fields.collect()
}

fn shown(value: RawBsonRef) -> Bson {
    let bytes = match value {
        RawBsonRef::String(text) => text.len(),
        RawBsonRef::Document(document) => document.as_bytes().len(),
        RawBsonRef::Array(array) => array.as_bytes().len(),
        RawBsonRef::Boolean(_) | RawBsonRef::Int32(_) | RawBsonRef::Int64(_) | RawBsonRef::Double(_) => 0,
        _ => return "?".into(),
    };
    let whole = (bytes <= VALUE_BYTES_MAX).then(|| Bson::try_from(value).ok());
    whole.flatten().unwrap_or_else(|| format!("({bytes} bytes, too many to record)").into())
}
