//! `insert`, `update`, `delete` and `findAndModify`.

use bson::{RawArray, RawBsonRef, RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::Action;
use waybill_document::{Code, Error, Variables, field, is_timed, timeless_clauses, trusted};
use waybill_protocol::{Document, Image, Query};
use waybill_router::{Applied, Operation, Result, WriteOp, WriteOutcome};

use super::buckets::Series;
use super::reads::{collated, collated_statement, hint};
use super::variables::{self, Binding};
use crate::arguments::Arguments;
use crate::call::Call;
use crate::frame::MESSAGE_BYTES_MAX;
use crate::reply;
use crate::writer::Writer;

/// Once a reply's errors have taken this much, the rest give only their codes, so that the reply fits in a document.
const WRITE_ERRORS_BYTES_MAX: usize = 1 << 20;
/// More than one write adds to a reply, besides an upserted `_id` or an error's text.
const ENTRY_BYTES: usize = 64;

/// Where the measurements of buckets go, and the place in the command of each one's bucket.
struct Unpacked {
    namespace: String,
    places: Vec<usize>,
}

pub(super) async fn insert(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (mut documents, mut unpacked) = (call.batch("documents")?, None);
    if let Some(series) = Series::named_by(call, operation, Action::Insert).await? {
        let (measurements, places) = series.unpack(&documents)?;
        (documents, unpacked) = (measurements, Some(Unpacked { namespace: series.namespace, places }));
    }
    operation.write_options.allows_twins = call.allows_twins()?;
    operation.write_options.sharers = sharers(call, operation.write_options.allows_twins)?;
    operation.write_options.unchanged_since = call.arguments.optional("unchangedSince")?;
    if let Some(since) = operation.write_options.unchanged_since {
        if operation.write_options.sharers.is_none() {
            return Err(Error::new(Code::InvalidOptions, "unchangedSince needs sharesKeysWith").into());
        }
        call.require(|user| user.may_on_cluster(Action::Restore))?;
        operation.write_options.deleted_since = Box::pin(operation.admin().deleted_since(since)).await?;
    }
    write_batch(call, operation, documents.into_iter().map(WriteOp::Insert).collect(), unpacked).await.map(drop)
}

/// Takes `sharesKeysWith`. Each `_id` becomes `{_id}`.
fn sharers(call: &mut Call<'_>, allows_twins: bool) -> Result<Option<Vec<Document>>> {
    let Some(ids) = call.arguments.optional::<&RawArray>("sharesKeysWith")? else { return Ok(None) };
    if !allows_twins {
        return Err(Error::new(Code::InvalidOptions, "sharesKeysWith needs allowTwins").into());
    }
    Ok(Some(ids.into_iter().flatten().map(|id| rawdoc! {"_id": id}.into_bytes().into()).collect()))
}

pub(super) async fn update(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let updates = call.batch("updates")?;
    if call.database == super::CONFIG_DATABASE && call.options.transaction(call.name).is_ok() {
        let message = "Cannot write to the config database in a multi-document transaction.";
        return Err(Error::new(Code::OperationNotSupportedInTransaction, message).into());
    }
    if call.database == super::CONFIG_DATABASE && call.subject::<&str>()? == "settings" {
        return Box::pin(super::balancing::update_settings(call, operation, &updates)).await;
    }
    if call.database == super::CONFIG_DATABASE && call.subject::<&str>()? == "collections" {
        return Box::pin(super::key_zones::update_collections(call, operation, &updates)).await;
    }
    let writes = updates.iter().map(read_update).collect::<Result<_, _>>()?;
    // The error that passes the limit may be as large again.
    let other_bytes = 2 * WRITE_ERRORS_BYTES_MAX + ENTRY_BYTES * updates.len();
    operation.limit_upserted_ids(MESSAGE_BYTES_MAX.saturating_sub(other_bytes));
    let outcomes = write_batch(call, operation, writes, None).await?;
    call.reply.count("nModified", applied(&outcomes).map(|(_, applied)| applied.modified).sum());
    let upserts = applied(&outcomes).filter_map(|(index, applied)| Some((index, applied.upserted_id.as_ref()?)));
    if upserts.clone().next().is_some() {
        call.reply.array("upserted", upserts, |array, place, (index, id)| {
            array.object(place, |upsert| {
                upsert.count("index", index as u64).fields(trusted(id));
            })
        });
    }
    Ok(())
}

pub(super) fn read_update(statement: &Document) -> Result<WriteOp, Error> {
    let mut fields = Arguments::of("update.updates", statement)?;
    let query = Query {
        filter: collated_statement(fields.required("q")?, &mut fields)?,
        sort: fields.nonempty("sort")?,
        hint: hint(&mut fields)?,
    };
    check_update(fields.required("u")?)?;
    fields.refuse_null(&["arrayFilters"])?;
    fields.optional::<&RawArray>("arrayFilters")?;
    let (upsert, multi) = (fields.flag("upsert")?, fields.flag("multi")?);
    fields.finish()?;
    // The statement already has the shape that groups expect, so nothing is copied.
    update_op(query, statement.clone(), upsert, multi)
}

pub(super) fn update_op(query: Query, update: Document, upsert: bool, multi: bool) -> Result<WriteOp, Error> {
    if multi && query.sort.is_some() {
        return Err(Error::new(Code::FailedToParse, "Cannot specify sort with multi=true"));
    }
    Ok(WriteOp::Update { query, update, upsert, multi, image: None })
}

/// Builds the `{u, arrayFilters}` of a command that has its own name for `u`.
pub(super) fn update_document(update: RawBsonRef, arguments: &mut Arguments) -> Result<Document, Error> {
    check_update(update)?;
    let mut document = RawDocumentBuf::new();
    document.append(cstr!("u"), update);
    arguments.refuse_null(&["arrayFilters"])?;
    if let Some(filters) = arguments.optional::<&RawArray>("arrayFilters")? {
        document.append(cstr!("arrayFilters"), filters);
    }
    Ok(document.into_bytes().into())
}

fn check_update(update: RawBsonRef) -> Result<(), Error> {
    match update {
        RawBsonRef::Document(_) | RawBsonRef::Array(_) => Ok(()),
        _ => Err(Error::new(Code::FailedToParse, "Update argument must be either an object or an array")),
    }
}

pub(super) async fn delete(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let writes = call.batch("deletes")?.iter().map(read_delete).collect::<Result<_, _>>()?;
    write_batch(call, operation, writes, None).await.map(drop)
}

pub(super) fn read_delete(statement: &Document) -> Result<WriteOp, Error> {
    let mut fields = Arguments::of("delete.deletes", statement)?;
    let query =
        Query { filter: collated_statement(fields.required("q")?, &mut fields)?, sort: None, hint: hint(&mut fields)? };
    let limit: i64 = fields.required("limit")?;
    fields.finish()?;
    if !matches!(limit, 0 | 1) {
        return Err(Error::new(Code::FailedToParse, format!("The limit of a delete must be 0 or 1. Got {limit}")));
    }
    Ok(WriteOp::Delete { query, multi: limit == 0, image: false })
}

/// Runs the writes, and replies with `n` and `writeErrors`.
async fn write_batch(
    call: &mut Call<'_>,
    operation: &mut Operation,
    writes: Vec<WriteOp>,
    unpacked: Option<Unpacked>,
) -> Result<Vec<WriteOutcome>> {
    let namespace = unpacked.as_ref().map_or(call.writable_namespace()?, |it| it.namespace.clone());
    operation.declare_writes([(&namespace[..], &writes[..])], variables::definitions(call)).await?;
    let names_now = writes.iter().any(variables::update_names_now);
    let bind = move |variables: &Variables, _| variables::bound_writes(variables, &writes);
    let writes = variables::bind_to_store(call, operation, names_now, bind).await?;
    call.require_for_writes(&namespace, &writes)?;
    let ordered = call.arguments.optional("ordered")?.unwrap_or(true);
    operation.write_options.unvalidated = call.bypasses_validation_in(Some(&namespace))?;
    operation.write_options.fills_timestamps = call.fills_timestamps()?;
    call.finish_arguments()?;
    call.connection.tracker.count(call.name, writes.len());
    if writes.len() > 1 {
        operation.count_writes_on_timeout();
    }
    let mut outcomes = operation.write(&namespace, writes, ordered).await?;
    if let Some(Unpacked { places, .. }) = unpacked {
        outcomes.iter_mut().for_each(|outcome| outcome.index = places[outcome.index]);
    }
    call.reply.count("n", applied(&outcomes).map(|(_, applied)| affected(applied)).sum());
    if outcomes.iter().any(|outcome| outcome.result.is_err()) {
        write_errors(call.reply, &outcomes);
        for error in outcomes.iter().filter_map(|outcome| outcome.result.as_ref().err()) {
            call.connection.note_if_missing(call.name, call.database, error);
        }
        if outcomes.iter().any(|outcome| outcome.result.as_ref().is_err_and(|it| it.code == Code::InternalError)) {
            call.connection.outcome.set(crate::Outcome::MetBug);
        }
    }
    Ok(outcomes)
}

fn write_errors(reply: &mut Writer, outcomes: &[WriteOutcome]) {
    let errors = outcomes.iter().filter_map(|outcome| Some((outcome.index, outcome.result.as_ref().err()?)));
    reply.array("writeErrors", errors, |array, place, (index, error)| {
        array.object(place, |entry| {
            entry.count("index", index as u64);
            if entry.bytes_written() < WRITE_ERRORS_BYTES_MAX {
                reply::write_error(entry, error);
            } else {
                reply::write_error(entry, &Error::new(error.code, ""));
            }
        })
    });
}

fn applied(outcomes: &[WriteOutcome]) -> impl Iterator<Item = (usize, &Applied)> + Clone {
    outcomes.iter().map(|outcome| (outcome.index, outcome.applied()))
}

/// MongoDB's `n`, in which an upsert counts.
pub(super) fn affected(applied: &Applied) -> u64 {
    applied.matched + u64::from(applied.upserted_id.is_some())
}

pub(super) async fn find_and_modify(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.writable_namespace()?;
    let names_now = call.arguments.peek("update").is_some_and(variables::names_now);
    let command = FindAndModify::read(&mut call.arguments)?;
    call.require_for_writes(&namespace, std::slice::from_ref(&command.write))?;
    let writes = [(&namespace[..], std::slice::from_ref(&command.write))];
    operation.declare_writes(writes, variables::definitions(call)).await?;
    let bind = move |variables: &Variables, binding| command.bind(variables, binding);
    let (write, shown) = variables::bind_to_store(call, operation, names_now, bind).await?;
    operation.write_options.unvalidated = call.bypasses_validation()?;
    operation.write_options.fills_timestamps = call.fills_timestamps()?;
    call.finish_arguments()?;
    let is_update = matches!(write, WriteOp::Update { .. });
    let outcome = operation.write(&namespace, vec![write], true).await?.pop();
    let applied = outcome.ok_or_else(|| Error::new(Code::InternalError, "the write gave no outcome"))?.result?;

    call.reply.reserve(applied.image.as_ref().map_or(0, Document::len));
    call.reply.object("lastErrorObject", |summary| {
        summary.count("n", affected(&applied));
        if is_update {
            summary.boolean("updatedExisting", applied.matched > 0);
        }
        if let Some(id) = applied.upserted_id.as_ref().and_then(|id| field(trusted(id), "_id")) {
            summary.fields(&RawDocumentBuf::from_iter([(cstr!("upserted"), id)]));
        }
    });
    match (applied.image, shown) {
        (None, _) => call.reply.null("value"),
        (Some(image), Shown::Whole) => call.reply.document("value", &image),
        (Some(image), Shown::Projected { fields, query, is_timed }) => {
            let is_own = is_timed && operation.retryable_id().is_some();
            let (query, fields) = operation.bound_as_written(query, fields);
            let (projection, filter) = query.parsed_projection(&fields)?;
            let value = projection.apply(trusted(&image), &filter).map_err(|it| if is_own { unshown(&it) } else { it });
            call.reply.document("value", value?.as_bytes())
        }
        (Some(_), Shown::Unbound) => {
            return Err(unshown(operation.write_options.unbound.as_ref().expect("it is unbound")).into());
        }
    };
    Ok(())
}

/// For an error that another copy, with another time, may not have met.
fn unshown(cause: &Error) -> Error {
    let message = format!("the write has been applied, but its projection fails at this time: {}", cause.message);
    Error::new(Code::OutcomeUnknown, message)
}

/// With its variables not yet bound.
pub(super) struct FindAndModify {
    write: WriteOp,
    fields: Option<Document>,
}

/// How `findAndModify` shows its document.
pub(super) enum Shown {
    Whole,
    Projected {
        fields: Document,
        /// Not yet bound to its collection, which is known only once the write has run.
        query: Query,
        is_timed: bool,
    },
    /// Its projection may need a variable that has no value.
    Unbound,
}

impl FindAndModify {
    pub(super) fn read(arguments: &mut Arguments) -> Result<Self, Error> {
        let (filter, fields) = (arguments.document_or_empty("query")?, arguments.nonempty("fields")?);
        let query =
            Query { filter: collated(filter, arguments)?, sort: arguments.nonempty("sort")?, hint: hint(arguments)? };
        let (remove, upsert, new) =
            (arguments.loose_flag("remove")?, arguments.loose_flag("upsert")?, arguments.loose_flag("new")?);
        if let Some(RawBsonRef::Null) = arguments.peek("update") {
            return Err(Error::new(Code::FailedToParse, "Update argument must be either an object or an array"));
        }
        let write = match arguments.optional("update")? {
            Some(update) if !remove => {
                let image = Some(if new { Image::After } else { Image::Before });
                WriteOp::Update { query, update: update_document(update, arguments)?, upsert, multi: false, image }
            }
            None if remove && !upsert && !new => WriteOp::Delete { query, multi: false, image: true },
            None if !remove => {
                return Err(Error::new(Code::FailedToParse, "Either an update or remove=true is needed"));
            }
            _ => return Err(Error::new(Code::FailedToParse, "Cannot specify update, upsert or new with remove=true")),
        };
        Ok(Self { write, fields })
    }

    /// The projection is parsed here too, so that a bad one is refused before anything is written.
    pub(super) fn bind(&self, variables: &Variables, binding: Binding) -> Result<(WriteOp, Shown), Error> {
        let (mut write, mut fields) = (variables::bound_write(variables, &self.write)?, self.fields.clone());
        fields.iter_mut().try_for_each(|fields| variables::bind_projection(variables, fields))?;
        if binding == Binding::Timeless && fields.as_deref().is_some_and(is_timed) {
            return Ok((write, Shown::Unbound));
        }
        // The image then comes with its score or its distance, which this projection uses and removes.
        if let WriteOp::Update { query, .. } | WriteOp::Delete { query, .. } = &mut write
            && let Some((measured, projection)) = query.measured(fields.as_ref())?
        {
            (*query, fields) = (measured, Some(projection));
        }
        let (Some(fields), Some(query)) = (fields, write.query()) else { return Ok((write, Shown::Whole)) };
        let mut query = query.clone();
        if binding == Binding::Timeless {
            query.filter = timeless_clauses(trusted(&query.filter))?.into_owned().into_bytes().into();
        }
        let (projection, _) = query.parsed_projection(&fields)?;
        if projection.is_positional() && matches!(write, WriteOp::Update { image: Some(Image::After), .. }) {
            return Err(Error::new(Code::BadValue, "cannot use a positional projection and return the new document"));
        }
        // A transaction's increment can share its document, if the client is shown no field that changes.
        if let (WriteOp::Update { update, .. }, Some(names)) = (&mut write, projection.shown_fields()) {
            *update = waybill_document::Update::showing_only(trusted(update), names).into_bytes().into();
        }
        let is_timed = is_timed(&fields) || projection.is_positional() && is_timed(&query.filter);
        Ok((write, Shown::Projected { fields, query, is_timed }))
    }
}
