//! `explain`, in the shape that a mongos gives: which groups a query goes to, and the index that serves it in each.
//!
//! The plans and the figures are the groups' own, from running the query. A write is explained by its query, and
//! changes nothing. A pipeline is explained by the query that feeds it, and by which stages the groups run.

use bson::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Collation, Error, Source, Variables, trusted};
use waybill_protocol::{Document, Query};
use waybill_router::{GroupPlan, Operation, Result, WriteOp};

use super::reads::{collated, hint, read_count, read_find, unsorted_query};
use super::variables;
use super::writes::{FindAndModify, read_delete, read_update};
use crate::arguments::Arguments;
use crate::call::{Call, Subject};

pub(super) async fn explain(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let with_statistics = match call.arguments.optional("verbosity")? {
        Some("queryPlanner") => false,
        None | Some("executionStats" | "allPlansExecution") => true,
        Some(other) => return Err(Error::new(Code::BadValue, format!("'{other}' is not a verbosity")).into()),
    };
    let command: &RawDocument = call.subject()?;
    call.finish_arguments()?;

    // From here on, the call is the command that is being explained.
    let (name, subject) = command.iter().flatten().next().ok_or_else(|| call.arguments.missing("explain"))?;
    (call.name, call.subject) = (name.as_str(), Subject::new(subject));
    call.arguments = call.arguments.nested(call.name, command)?;
    call.arguments.ignore::<RawBsonRef>(&[
        call.name,
        "$db",
        "lsid",
        "comment",
        "maxTimeMS",
        "readConcern",
        "writeConcern",
    ])?;
    describe(call, operation, with_statistics).await
}

/// `aggregate` with `explain: true`.
pub(super) async fn explain_aggregate(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    describe(call, operation, false).await
}

async fn describe(call: &mut Call<'_>, operation: &mut Operation, with_statistics: bool) -> Result<()> {
    let namespace = call.namespace()?;
    let variables = variables::take(call, operation)?;
    let (mut query, skip, limit) = read_query(call, &variables)?;
    variables::bind_filter(&variables, &mut query.filter)?;
    call.finish_arguments()?;
    let filter = query.filter.clone();
    let (needed, began) = (limit.map(|limit| limit.saturating_add(skip)), call.worker().now().instant);
    let plans = operation.explain(&namespace, query, needed, with_statistics).await?;
    let millis = (call.worker().now().instant - began).as_millis() as i64;

    let stage = match plans.len() {
        0 => "EOF",
        1 => "SINGLE_SHARD",
        _ => "SHARD_MERGE",
    };
    let stages = |plan: &GroupPlan| match needed {
        Some(limit) => rawdoc! { "stage": "LIMIT", "limitAmount": limit as i64, "inputStage": plan.stages.clone() },
        None => plan.stages.clone(),
    };
    let shards = plans.iter().map(|plan| {
        rawdoc! { "shardName": plan.group.as_str(), "winningPlan": stages(plan), "rejectedPlans": [] }
    });
    let mut winning_plan = rawdoc! { "stage": stage, "shards": shards.collect::<RawArrayBuf>() };
    if let Some(name) = plans.first().and_then(|plan| plan.global_index.as_deref()) {
        winning_plan.append(bson::cstr!("globalIndex"), name);
    }
    call.reply.fields(&rawdoc! {
        "explainVersion": "1",
        "queryPlanner": {
            "namespace": namespace,
            "parsedQuery": Collation::detach(trusted(&filter)),
            "winningPlan": winning_plan,
            "rejectedPlans": [],
        },
    });
    if !with_statistics {
        return Ok(());
    }
    let shards = plans.iter().map(|plan| {
        rawdoc! {
            "shardName": plan.group.as_str(),
            "executionSuccess": true,
            "nReturned": plan.matched.min(needed.unwrap_or(u64::MAX)) as i64,
            "totalKeysExamined": plan.keys_examined as i64,
            "totalDocsExamined": plan.examined as i64,
            "executionStages": stages(plan),
        }
    });
    let total = |figure: fn(&GroupPlan) -> u64| plans.iter().map(figure).sum::<u64>();
    let returned = total(|plan| plan.matched).saturating_sub(skip).min(limit.unwrap_or(u64::MAX)) as i64;
    call.reply.fields(&rawdoc! {
        "executionStats": {
            "executionSuccess": true,
            "nReturned": returned,
            "executionTimeMillis": millis,
            "totalKeysExamined": total(|plan| plan.keys_examined) as i64,
            "totalDocsExamined": total(|plan| plan.examined) as i64,
            "executionStages": { "stage": stage, "nReturned": returned, "shards": shards.collect::<RawArrayBuf>() },
        },
    });
    Ok(())
}

/// The query that the command would send to groups, with its skip and its limit.
fn read_query(call: &mut Call, variables: &Variables) -> Result<(Query, u64, Option<u64>), Error> {
    let namespace = call.namespace()?;
    let arguments = &mut call.arguments;
    arguments.ignore::<RawBsonRef>(&["ordered", "cursor", "allowDiskUse", "bypassDocumentValidation"])?;
    let write = match call.name {
        "find" => return read_find(arguments).map(|(find, _)| (find.query, find.skip, find.limit)),
        "count" => return read_count(arguments).map(|find| (find.query, find.skip, find.limit)),
        "distinct" => {
            arguments.required::<&str>("key")?;
            return Ok((unsorted_query(arguments, "query")?, 0, None));
        }
        "aggregate" => {
            let mut stages: Vec<Document> = arguments.required("pipeline")?;
            variables::bind_stages(variables, &mut stages)?;
            let list = |stages: &[Document]| stages.iter().map(|stage| trusted(stage)).collect::<RawArrayBuf>();
            let source = Source::of(&namespace, &list(&stages))?;
            // `$geoNear` counts as several.
            let (near, far) = stages.split_at(source.stages_in_groups.min(stages.len()));
            call.reply.fields(&rawdoc! { "splitPipeline": { "shardsPart": list(near), "mergerPart": list(far) } });
            let owned = |document: RawDocumentBuf| Document::from(document.into_bytes());
            let query = Query {
                filter: collated(owned(source.filter), arguments)?,
                sort: source.sort.map(owned),
                hint: hint(arguments)?,
            };
            return Ok((query, source.skip, source.limit));
        }
        "update" => read_update(&only_statement(arguments, "updates")?)?,
        "delete" => read_delete(&only_statement(arguments, "deletes")?)?,
        "findAndModify" | "findandmodify" => {
            FindAndModify::read(arguments)?.bind(variables, variables::Binding::Whole)?.0
        }
        other => return Err(Error::unsupported(format_args!("explaining {other}"))),
    };
    match write {
        WriteOp::Update { query, multi, .. } | WriteOp::Delete { query, multi, .. } => {
            Ok((query, 0, (!multi).then_some(1)))
        }
        WriteOp::Insert(_) => Err(Error::unsupported("explaining an insert")),
    }
}

fn only_statement(arguments: &mut Arguments, name: &str) -> Result<Document, Error> {
    match <[Document; 1]>::try_from(arguments.required::<Vec<Document>>(name)?) {
        Ok([statement]) => Ok(statement),
        Err(_) => Err(Error::new(Code::InvalidLength, "explained write batches must be of size 1")),
    }
}
