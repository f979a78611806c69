//! Queries, and the cursors that they leave.

use std::collections::BTreeSet;
use std::time::Duration;

use bson::{RawBsonRef, RawDocument, RawDocumentBuf, cstr, doc};
use waybill_catalog::{Action, LOCAL_DATABASE};
use waybill_document::{Access, Code, Collation, Error, Filter, field, namespaces, trusted};
use waybill_protocol::{Document, Query, Timestamp};
use waybill_router::{Batch, Batching, CursorId, Find, NO_COLLECTION, Operation, Result};

use super::buckets::Series;
use super::{CONFIG_DATABASE, changes, config, explain, sources, variables};
use crate::arguments::Arguments;
use crate::audit::{Category, Change};
use crate::call::{Call, check_database};
use crate::reply;
use crate::writer::Writer;

pub(super) async fn find(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.namespace()?;
    call.arguments.refuse_null(&["allowDiskUse"])?;
    operation.may_spill = call.arguments.optional("allowDiskUse")?.unwrap_or(true);
    let (mut find, batching) = read_find(&mut call.arguments)?;
    variables::bind_find(&variables::take(call, operation)?, &mut find)?;
    let (is_tailable, awaits) = (call.arguments.flag("tailable")?, call.arguments.flag("awaitData")?);
    call.finish_arguments()?;
    if awaits && !is_tailable {
        return Err(Error::new(Code::FailedToParse, "Cannot set 'awaitData' without also setting 'tailable'").into());
    }
    check_kept(operation, &namespace).await?;
    let series = Series::named_by(call, operation, Action::Read).await?;
    let batch = if is_tailable {
        Box::pin(operation.tail(&namespace, find, awaits, batching)).await?
    } else if call.database == CONFIG_DATABASE {
        // Boxed, so that this rare path does not enlarge the future of every find.
        let documents = Box::pin(config::find(operation, &namespace, &find)).await?;
        operation.cursor_over(&namespace, documents, batching).await?
    } else if let Some(series) = series {
        series.translate(&mut find)?;
        Box::pin(operation.find_buckets([&namespace, &series.namespace], series.buckets, find, batching)).await?
    } else {
        operation.find(&namespace, find, batching).await?
    };
    reply::first_batch(call.reply, &namespace, &batch, snapshot_time(call, operation));
    Ok(())
}

/// MongoDB keeps its log, views, users and roles in collections that Waybill lacks. Read as empty, they would say that
/// there are none.
async fn check_kept(operation: &mut Operation, namespace: &str) -> Result<()> {
    let use_instead = |command| Error::unsupported(format_args!("reading {namespace}; use {command}"));
    let refusal = match namespace.split_once('.') {
        Some((LOCAL_DATABASE, _)) => {
            Error::new(Code::IllegalOperation, "Can't use 'local' database through mongos: Waybill has no oplog")
        }
        Some((_, "system.views")) => use_instead("listCollections"),
        Some(("admin", "system.users")) => use_instead("usersInfo"),
        Some(("admin", "system.roles")) => use_instead("rolesInfo"),
        _ => return Ok(()),
    };
    // What was stored under such a name before it was reserved is read as anything else is.
    let is_stored = Box::pin(operation.ddl().describe_view(namespace)).await?.is_some()
        || Box::pin(operation.ddl().describe_collection(namespace)).await?.is_some();
    if is_stored { Ok(()) } else { Err(refusal.into()) }
}

pub(super) fn read_find(arguments: &mut Arguments) -> Result<(Find, Batching), Error> {
    arguments.refuse_null(&["filter", "sort", "projection", "min", "max", "collation"])?;
    arguments.refuse_null(&["singleBatch", "noCursorTimeout", "allowPartialResults", "oplogReplay"])?;
    arguments.refuse_null(&["tailable", "awaitData", "returnKey", "showRecordId"])?;
    let filter = collated(arguments.document_or_empty("filter")?, arguments)?;
    let find = Find {
        query: Query { filter, sort: arguments.nonempty("sort")?, hint: confined_hint(arguments)? },
        projection: arguments.nonempty("projection")?,
        skip: arguments.optional("skip")?.unwrap_or(0),
        limit: arguments.optional("limit")?.filter(|limit| *limit > 0),
    };
    let batching = Batching {
        size: batch_size(arguments)?,
        single_batch: arguments.flag("singleBatch")?,
        keep_when_idle: arguments.flag("noCursorTimeout")?,
    };
    // These permit what Waybill never does: a query that misses a group fails.
    arguments.ignore::<bool>(&["allowPartialResults", "oplogReplay"])?;
    Ok((find, batching))
}

pub(super) async fn aggregate(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.arguments.refuse_null(&["explain", "cursor", "allowDiskUse"])?;
    if call.arguments.flag("explain")? {
        return explain::explain_aggregate(call, operation).await;
    }
    let mut stages: Vec<Document> = call.arguments.required("pipeline")?;
    if stages.last().is_some_and(is_output_stage) {
        operation.check_date().await?;
    }
    variables::bind_stages(&variables::take(call, operation)?, &mut stages)?;
    let namespace = match call.subject.get() {
        RawBsonRef::String(_) => call.namespace()?,
        _ if call.subject::<i64>() == Ok(1) => [call.database, ".", NO_COLLECTION].concat(),
        _ => return Err(Error::new(Code::FailedToParse, "aggregate takes a collection's name, or 1").into()),
    };
    check_database(call.database)?;
    if call.arguments.peek("cursor").is_none() {
        return Err(Error::new(Code::FailedToParse, "The 'cursor' option is required, except with explain").into());
    }
    let (hint, batching) = (hint(&mut call.arguments)?, cursor_option(&mut call.arguments)?);
    operation.may_spill = call.arguments.optional("allowDiskUse")?.unwrap_or(true);
    operation.collation = collation(&mut call.arguments)?;
    let reached = namespaces(call.database, stages.last().map(|stage| trusted(stage)));
    let written = reached.iter().find(|(_, access)| *access != Access::Read).map(|(name, _)| name.as_str());
    operation.write_options.unvalidated = call.bypasses_validation_in(written)?;
    operation.write_options.fills_timestamps = call.fills_timestamps()?;
    call.finish_arguments()?;
    if call.options.is_linearizable() && stages.last().is_some_and(is_output_stage) {
        return Err(Error::new(Code::InvalidOptions, "$out and $merge cannot have read concern linearizable").into());
    }
    check_kept(operation, &namespace).await?;
    for (joined, _) in namespaces(call.database, stages.iter().map(|stage| trusted(stage))) {
        check_kept(operation, &joined).await?;
    }
    let batch = if let Some((target, _)) = reached.iter().find(|(_, access)| *access == Access::Replace) {
        let change = Change::found(Category::Collections, call, doc! { "out": format!("{target:.255}") });
        change.around(Box::pin(run_pipeline(call, operation, &namespace, &stages, hint, batching))).await?
    } else {
        run_pipeline(call, operation, &namespace, &stages, hint, batching).await?
    };
    reply::first_batch(call.reply, &namespace, &batch, snapshot_time(call, operation));
    Ok(())
}

async fn run_pipeline(
    call: &mut Call<'_>,
    operation: &mut Operation,
    namespace: &str,
    stages: &[Document],
    hint: Option<Document>,
    batching: Batching,
) -> Result<Batch> {
    if changes::is_change_stream(stages) {
        Box::pin(changes::watch(call, operation, namespace, stages, batching)).await
    } else if let Some(documents) = Box::pin(sources::documents(call, operation, stages.first())).await? {
        operation.aggregate_over(namespace, [(namespace.to_owned(), documents)].into(), &stages[1..], batching).await
    } else if call.database == CONFIG_DATABASE {
        let given = config::read_by(operation, namespace, stages).await?;
        operation.aggregate_over(namespace, given, stages, batching).await
    } else {
        operation.aggregate(namespace, stages, hint, batching).await
    }
}

pub(super) fn is_output_stage(stage: &Document) -> bool {
    ["$out", "$merge"].iter().any(|name| field(trusted(stage), name).is_some())
}

pub(super) async fn count(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.namespace()?;
    let mut find = read_count(&mut call.arguments)?;
    variables::bind_find(&variables::take(call, operation)?, &mut find)?;
    call.finish_arguments()?;
    check_kept(operation, &namespace).await?;
    let count = if let Some(series) = Series::named_by(call, operation, Action::Read).await? {
        series.translate(&mut find)?;
        Box::pin(operation.count(&series.namespace, find.query, find.skip, find.limit)).await?
    } else if call.database == CONFIG_DATABASE {
        config::find(operation, &namespace, &find).await?.len() as u64
    } else {
        operation.count(&namespace, find.query, find.skip, find.limit).await?
    };
    call.reply.count("n", count);
    Ok(())
}

pub(super) fn read_count(arguments: &mut Arguments) -> Result<Find, Error> {
    arguments.ignore::<RawBsonRef>(&["fields"])?;
    arguments.refuse_null(&["limit"])?;
    Ok(Find {
        query: unsorted_query(arguments, "query")?,
        projection: None,
        skip: arguments.optional("skip")?.unwrap_or(0),
        limit: arguments.optional("limit")?.map(i64::unsigned_abs).filter(|limit| *limit > 0),
    })
}

pub(super) async fn distinct(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.namespace()?;
    let (path, mut query) = (call.arguments.required("key")?, unsorted_query(&mut call.arguments, "query")?);
    if str::is_empty(path) {
        return Err(Error::new(Code(40352), "the key of distinct must not be empty").into());
    }
    variables::bind_filter(&variables::take(call, operation)?, &mut query.filter)?;
    call.finish_arguments()?;
    if call.database == CONFIG_DATABASE {
        return Err(Error::unsupported("distinct on the config database").into());
    }
    check_kept(operation, &namespace).await?;
    let values = operation.distinct(&namespace, path, query).await?;
    call.reply.whole_array("values", &values);
    if let Some(time) = snapshot_time(call, operation) {
        call.reply.timestamp("atClusterTime", time);
    }
    Ok(())
}

pub(super) async fn get_more(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let cursor = CursorId(call.subject()?);
    call.connection.cursor.set(Some(cursor));
    let namespace = [call.database, ".", call.arguments.required("collection")?].concat();
    let size = batch_size(&mut call.arguments)?.filter(|size| *size > 0);
    call.finish_arguments()?;
    if let Some(owner) = call.connection.owner() {
        let is_own = !call.worker().is_foreign_cursor(cursor, &owner);
        call.require(|_| is_own)?;
    }
    operation.is_exhaust = call.may_stream && !call.options.in_transaction;
    let batch = operation.get_more(&namespace, cursor, size).await?;
    if batch.documents.is_empty() && call.connection.is_watching.get() {
        // A stream waits out any group's trouble. If the trouble is this router's, its driver must resume on another.
        call.worker().stay_in_touch(Duration::ZERO).await?;
    }
    // After an empty batch the client asks again, or a tailable cursor would send them without pause.
    call.streams = operation.is_exhaust && batch.cursor.is_some() && !batch.documents.is_empty();
    reply::next_batch(call.reply, &namespace, &batch);
    Ok(())
}

pub(super) async fn kill_cursors(call: &mut Call<'_>) -> Result<()> {
    // A cursor's ID is unique by itself, and a listing's cursor bears a name that no collection may.
    call.subject::<&str>()?;
    let cursors: Vec<i64> = call.arguments.required("cursors")?;
    call.finish_arguments()?;
    let (worker, owner) = (call.worker(), call.connection.owner());
    let kill = async { Ok(cursors.iter().copied().partition(|id| worker.kill_cursor(CursorId(*id)))) };
    let is_foreign = |id: &&i64| owner.is_some_and(|owner| worker.is_foreign_cursor(CursorId(**id), &owner));
    let foreign = BTreeSet::from_iter(cursors.iter().filter(is_foreign));
    let (killed, not_found): (Vec<_>, Vec<_>) = if foreign.is_empty() {
        kill.await?
    } else {
        call.require(|user| user.may_run(Action::ManageHosts, "killAnyCursor"))?;
        let effect = doc! { "cursors": Vec::from_iter(foreign) };
        Change::found(Category::Cluster, call, effect).around(Box::pin(kill)).await?
    };
    call.reply.array("cursorsKilled", killed, Writer::long).array("cursorsNotFound", not_found, Writer::long);
    call.reply.array("cursorsAlive", [], Writer::long).array("cursorsUnknown", [], Writer::long);
    Ok(())
}

fn snapshot_time(call: &Call, operation: &Operation) -> Option<Timestamp> {
    call.options.is_snapshot().then(|| operation.read_time())
}

/// The filter under `name`, if any, and the hint.
pub(super) fn unsorted_query(arguments: &mut Arguments, name: &str) -> Result<Query, Error> {
    Ok(Query { filter: collated(arguments.document_or_empty(name)?, arguments)?, sort: None, hint: hint(arguments)? })
}

pub(super) fn collation(arguments: &mut Arguments) -> Result<Option<Collation>, Error> {
    arguments.optional::<&RawDocument>("collation")?.map_or(Ok(None), Collation::parse)
}

/// The filter, with the collation that is given beside it.
pub(super) fn collated(filter: Document, arguments: &mut Arguments) -> Result<Document, Error> {
    Filter::check_written(trusted(&filter))?;
    Ok(collation(arguments)?.map(|it| it.attach(trusted(&filter)).into_bytes().into()).unwrap_or(filter))
}

/// As `collated`, for one statement of a batch, which a bad collation fails alone.
pub(super) fn collated_statement(filter: Document, arguments: &mut Arguments) -> Result<Document, Error> {
    match arguments.peek("collation").and_then(|given| given.as_document()) {
        Some(given) if Collation::parse(given).is_err() => {
            Ok(Collation::failing_filter(arguments.required("collation")?).into_bytes().into())
        }
        _ => collated(filter, arguments),
    }
}

/// As `Query::hint` holds it.
pub(super) fn hint(arguments: &mut Arguments) -> Result<Option<Document>, Error> {
    arguments.refuse_null(&["hint"])?;
    match arguments.optional("hint")? {
        None => Ok(None),
        Some(RawBsonRef::Document(pattern)) if pattern.is_empty() => Ok(None),
        Some(hint @ (RawBsonRef::String(_) | RawBsonRef::Document(_))) => {
            Ok(Some(RawDocumentBuf::from_iter([(cstr!("hint"), hint)]).into_bytes().into()))
        }
        Some(_) => Err(Error::new(Code::FailedToParse, "a hint must be an index's name or its key pattern")),
    }
}

/// The hint, with the `min` and `max` that bound the scan of its index.
fn confined_hint(arguments: &mut Arguments) -> Result<Option<Document>, Error> {
    let (hint, min, max) = (hint(arguments)?, arguments.nonempty("min")?, arguments.nonempty("max")?);
    if min.is_none() && max.is_none() {
        return Ok(hint);
    }
    let hint = hint.ok_or_else(|| Error::new(Code(51173), "When using min()/max() a hint must be provided"))?;
    let mut confined = trusted(&hint).to_owned();
    for (name, bound) in [(cstr!("min"), min), (cstr!("max"), max)] {
        bound.into_iter().for_each(|bound| confined.append(name, trusted(&bound)));
    }
    Ok(Some(confined.into_bytes().into()))
}

/// `cursor: {batchSize}`, as commands other than `find` give it.
pub(super) fn cursor_option(arguments: &mut Arguments) -> Result<Batching, Error> {
    let Some(cursor) = arguments.optional::<&RawDocument>("cursor")? else { return Ok(Batching::default()) };
    let mut cursor = arguments.nested("cursor", cursor)?;
    let size = batch_size(&mut cursor)?;
    cursor.finish()?;
    Ok(Batching { size, ..Batching::default() })
}

/// As `cursor_option`, for a listing or a write's results: these come whole unless the client says otherwise.
pub(super) fn listing_cursor_option(arguments: &mut Arguments) -> Result<Batching, Error> {
    let batching = cursor_option(arguments)?;
    Ok(Batching { size: batching.size.or(Some(u32::MAX)), ..batching })
}

fn batch_size(arguments: &mut Arguments) -> Result<Option<u32>, Error> {
    Ok(arguments.optional::<u64>("batchSize")?.map(|size| size.try_into().unwrap_or(u32::MAX)))
}
