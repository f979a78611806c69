//! `bulkWrite`: inserts, updates and deletes on any collections, with the results in a cursor.

use waybill_catalog::database_of;
use waybill_document::{Code, Error, Variables};
use waybill_protocol::{Document, Query};
use waybill_router::{Advice, Operation, Result, WriteOp, WriteOutcome};

use super::reads::{collated_statement, hint, listing_cursor_option};
use super::variables;
use super::writes::{affected, update_document, update_op};
use crate::arguments::Arguments;
use crate::call::{Call, writable};
use crate::conflicts::name_collection;
use crate::reply;
use crate::writer::Writer;

const RESULTS_NAMESPACE: &str = "admin.$cmd.bulkWrite";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verb {
    Insert,
    Update,
    Delete,
}

/// Neighbouring writes to one collection.
struct Run<'a> {
    namespace: &'a str,
    /// The place of its first write in the command.
    start: usize,
    verbs: Vec<Verb>,
    writes: Vec<WriteOp>,
}

#[derive(Default)]
struct Totals {
    errors: u64,
    inserted: u64,
    matched: u64,
    modified: u64,
    upserted: u64,
    deleted: u64,
}

pub(super) async fn bulk_write(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (statements, namespaces) = (call.batch("ops")?, call.batch("nsInfo")?);
    let runs = read_runs(&statements, &namespaces)?;
    let writes = runs.iter().map(|run| (run.namespace, &run.writes[..]));
    operation.declare_writes(writes, variables::definitions(call)).await?;
    operation.write_options.may_get_new_ids = true;
    let names_now = runs.iter().flat_map(|run| &run.writes).any(variables::update_names_now);
    let bind = |variables: &Variables, _| {
        runs.iter().map(|run| variables::bound_writes(variables, &run.writes)).collect::<Result<Vec<_>, _>>()
    };
    let bound = variables::bind_to_store(call, operation, names_now, bind).await?;
    let ordered = call.arguments.optional("ordered")?.unwrap_or(true);
    let (errors_only, batching) = (call.arguments.flag("errorsOnly")?, listing_cursor_option(&mut call.arguments)?);
    operation.write_options.unvalidated = call.arguments.loose_flag("bypassDocumentValidation")?;
    for run in &runs {
        call.require_for_writes(run.namespace, &run.writes)?;
        call.grant_bypass(operation.write_options.unvalidated, Some(run.namespace))?;
    }
    operation.write_options.fills_timestamps = call.fills_timestamps()?;
    call.finish_arguments()?;
    if statements.len() > 1 {
        operation.count_writes_on_timeout();
    }

    let (mut totals, mut results) = (Totals::default(), Vec::new());
    for (run, writes) in runs.into_iter().zip(bound) {
        let outcomes = operation.write(run.namespace, writes, ordered).await.map_err(|mut error| {
            name_collection(&mut error.cause, run.namespace);
            // A driver would send the whole command again, and earlier runs have been applied.
            if run.start > 0 && error.advice == Advice::BackOff {
                error.advice = Advice::None;
            }
            error
        })?;
        for outcome in outcomes {
            let verb = run.verbs[outcome.index];
            totals.add(verb, &outcome);
            if let Err(error) = &outcome.result {
                call.connection.note_if_missing(call.name, database_of(run.namespace), error);
            }
            if !errors_only || outcome.result.is_err() {
                results.push(describe(run.start + outcome.index, verb, &outcome));
            }
        }
        if totals.errors > 0 && (ordered || call.options.in_transaction) {
            break;
        }
    }

    let batch = operation.cursor_over(RESULTS_NAMESPACE, results, batching).await?;
    reply::first_batch(call.reply, RESULTS_NAMESPACE, &batch, None);
    call.reply.count("nErrors", totals.errors).count("nInserted", totals.inserted).count("nMatched", totals.matched);
    call.reply.count("nModified", totals.modified).count("nUpserted", totals.upserted);
    call.reply.count("nDeleted", totals.deleted);
    Ok(())
}

fn read_runs<'a>(statements: &[Document], namespaces: &'a [Document]) -> Result<Vec<Run<'a>>, Error> {
    let namespaces = namespaces.iter().map(|entry| {
        let mut fields = Arguments::of("bulkWrite.nsInfo", entry)?;
        let namespace = writable(fields.required("ns")?)?;
        fields.finish().map(|()| namespace)
    });
    let namespaces = namespaces.collect::<Result<Vec<_>, _>>()?;
    let mut runs: Vec<Run> = Vec::new();
    for (start, statement) in statements.iter().enumerate() {
        let (verb, place, write) = read_statement(statement)?;
        let namespace = *namespaces
            .get(place as usize)
            .ok_or_else(|| Error::new(Code::BadValue, format!("write {start} has an invalid nsInfo index")))?;
        match runs.last_mut() {
            Some(run) if run.namespace == namespace => {
                run.verbs.push(verb);
                run.writes.push(write);
            }
            _ => runs.push(Run { namespace, start, verbs: vec![verb], writes: vec![write] }),
        }
    }
    Ok(runs)
}

/// The number is the place of the statement's collection in `nsInfo`.
fn read_statement(statement: &Document) -> Result<(Verb, u64, WriteOp), Error> {
    let mut fields = Arguments::of("bulkWrite.ops", statement)?;
    let parsed = if let Some(place) = fields.optional("insert")? {
        (Verb::Insert, place, WriteOp::Insert(fields.required("document")?))
    } else if let Some(place) = fields.optional("update")? {
        let (filter, sort) = (fields.required("filter")?, fields.nonempty("sort")?);
        let query = Query { filter: collated_statement(filter, &mut fields)?, sort, hint: hint(&mut fields)? };
        let update = update_document(fields.required("updateMods")?, &mut fields)?;
        (Verb::Update, place, update_op(query, update, fields.flag("upsert")?, fields.flag("multi")?)?)
    } else {
        let place = fields.required("delete")?;
        let query = Query {
            filter: collated_statement(fields.required("filter")?, &mut fields)?,
            sort: None,
            hint: hint(&mut fields)?,
        };
        (Verb::Delete, place, WriteOp::Delete { query, multi: fields.flag("multi")?, image: false })
    };
    fields.finish()?;
    Ok(parsed)
}

impl Totals {
    fn add(&mut self, verb: Verb, outcome: &WriteOutcome) {
        let applied = outcome.applied();
        self.errors += u64::from(outcome.result.is_err());
        match verb {
            Verb::Insert => self.inserted += applied.matched,
            Verb::Delete => self.deleted += applied.matched,
            Verb::Update => {
                self.matched += applied.matched;
                self.modified += applied.modified;
                self.upserted += u64::from(applied.upserted_id.is_some());
            }
        }
    }
}

fn describe(index: usize, verb: Verb, outcome: &WriteOutcome) -> Document {
    let (result, applied) = (&outcome.result, outcome.applied());
    let mut entry = Writer::open(Vec::new());
    entry.double("ok", if result.is_ok() { 1.0 } else { 0.0 }).count("idx", index as u64);
    entry.count("n", affected(applied));
    if verb == Verb::Update {
        entry.count("nModified", applied.modified);
    }
    if let Some(id) = &applied.upserted_id {
        entry.document("upserted", id);
    }
    if let Err(error) = result {
        reply::write_error(&mut entry, error);
    }
    entry.close().into()
}
