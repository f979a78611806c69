//! `explain`, in the shape that a mongos gives: which groups a query goes to, and the index that serves it in each.
//!
//! The plans and the figures are the groups' own, from running the query. A write is explained by its query, and
//! changes nothing. A pipeline is explained by the query that feeds it, and by which stages the groups run.

use bson::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Collation, Error, Needs, Variables, trusted};
use waybill_protocol::{Document, Query};
use waybill_router::{Batching, Explained, Find, GroupPlan, Operation, Purpose, Result, WriteOp};

use super::reads::{collated, hint, is_output_stage, read_count, read_find, unsorted_query};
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
    let (mut find, purpose) = read_query(call, &variables)?;
    variables::bind_filter(&variables, &mut find.query.filter)?;
    call.finish_arguments()?;
    let explained = match purpose {
        Some(purpose) => Box::pin(operation.explained(&namespace, find, purpose)).await?,
        None => Explained::Query { namespace: namespace.clone(), find, needs: Needs::default(), split: None },
    };
    let (namespace, Find { query, skip, limit, .. }, needs, split) = match explained {
        Explained::Query { namespace, find, needs, split } => (namespace, find, needs, split),
        Explained::View { stages, collation } => {
            operation.collation = collation;
            return Box::pin(describe_view(call, operation, &namespace, stages, with_statistics)).await;
        }
    };
    if let Some([near, far]) = split.map(|parts| parts.map(RawArrayBuf::from_iter)) {
        call.reply.fields(&rawdoc! { "splitPipeline": { "shardsPart": near, "mergerPart": far } });
    }
    let filter = query.filter.clone();
    let (needed, began) = (limit.map(|limit| limit.saturating_add(skip)), call.worker().now().instant);
    let plans = operation.admin().explain(&namespace, query, &needs, needed, with_statistics).await?;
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

/// Says no more than running the command would.
async fn describe_view(
    call: &mut Call<'_>,
    operation: &mut Operation,
    namespace: &str,
    mut stages: Vec<Document>,
    with_statistics: bool,
) -> Result<()> {
    let plan =
        rawdoc! { "namespace": namespace, "winningPlan": { "stage": "VIEW", "shards": [] }, "rejectedPlans": [] };
    call.reply.fields(&rawdoc! { "explainVersion": "1", "queryPlanner": plan });
    if with_statistics {
        stages.pop_if(|last| is_output_stage(last));
        stages.push(rawdoc! { "$count": "n" }.into_bytes().into());
        let (began, batching) = (call.worker().now().instant, Batching { single_batch: true, ..Batching::default() });
        let returned = operation.aggregate(namespace, &stages, None, batching).await?.counted() as i64;
        let millis = (call.worker().now().instant - began).as_millis() as i64;
        let statistics = rawdoc! { "executionSuccess": true, "nReturned": returned, "executionTimeMillis": millis };
        call.reply.fields(&rawdoc! { "executionStats": statistics });
    }
    Ok(())
}

/// A write has no `Purpose`, since it cannot be on a view.
fn read_query(call: &mut Call, variables: &Variables) -> Result<(Find, Option<Purpose>), Error> {
    let find = |query, limit| Find { query, projection: None, skip: 0, limit };
    let arguments = &mut call.arguments;
    arguments.ignore::<RawBsonRef>(&["ordered", "cursor", "allowDiskUse", "bypassDocumentValidation"])?;
    let write = match call.name {
        "find" => return Ok((read_find(arguments)?.0, Some(Purpose::Find))),
        "count" => return Ok((read_count(arguments)?, Some(Purpose::Count))),
        "distinct" => {
            let path = arguments.required::<&str>("key")?.to_owned();
            return Ok((find(unsorted_query(arguments, "query")?, None), Some(Purpose::Distinct(path))));
        }
        "aggregate" => {
            let mut stages: Vec<Document> = arguments.required("pipeline")?;
            if super::changes::is_change_stream(&stages) {
                return Err(Error::unsupported("explaining a change stream"));
            }
            variables::bind_stages(variables, &mut stages)?;
            let filter = collated(RawDocumentBuf::new().into_bytes().into(), arguments)?;
            return Ok((
                find(Query { filter, sort: None, hint: hint(arguments)? }, None),
                Some(Purpose::Aggregate(stages)),
            ));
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
            Ok((find(query, (!multi).then_some(1)), None))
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
