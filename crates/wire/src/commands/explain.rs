//! `explain`, in the shape that a mongos gives: which groups a query goes to, and the index that serves it in each.
//!
//! Groups choose indexes as they run a query, so it is run at every verbosity, to its end whatever its limit. A write
//! is explained by its query, and changes nothing.

use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Code, Error, Pipeline, Variables, field, trusted};
use waybill_protocol::{Document, Query};
use waybill_router::{GroupPlan, Operation, Result, WriteOp};

use super::reads::{hint, read_count, read_find, unsorted_query};
use super::variables;
use super::writes::{read_delete, read_find_and_modify, read_update};
use crate::arguments::Arguments;
use crate::call::Call;

pub(super) async fn explain(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let with_statistics = match call.arguments.optional("verbosity")? {
        Some("queryPlanner") => false,
        None | Some("executionStats" | "allPlansExecution") => true,
        Some(other) => return Err(Error::new(Code::BadValue, format!("'{other}' is not a verbosity")).into()),
    };
    call.finish_arguments()?;

    // From here on, the call is the command that is being explained.
    let command: &RawDocument = call.subject()?;
    let (name, subject) = command.iter().flatten().next().ok_or_else(|| call.arguments.missing("explain"))?;
    (call.name, call.subject) = (name.as_str(), subject);
    call.arguments = call.arguments.nested(call.name, command)?;
    call.arguments.ignore(&[call.name, "$db", "lsid", "comment", "maxTimeMS", "readConcern", "writeConcern"]);
    describe(call, operation, with_statistics).await
}

/// `aggregate` with `explain: true`.
pub(super) async fn explain_aggregate(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    describe(call, operation, false).await
}

async fn describe(call: &mut Call<'_>, operation: &mut Operation, with_statistics: bool) -> Result<()> {
    let namespace = call.namespace()?;
    let variables = variables::take(call)?;
    let (mut query, skip, limit) = read_query(call, &variables)?;
    variables::bind_filter(&variables, &mut query.filter)?;
    call.finish_arguments()?;
    let filter = query.filter.clone();
    let plans = operation.explain(&namespace, query).await?;

    let stage = if plans.len() > 1 { "SHARD_MERGE" } else { "SINGLE_SHARD" };
    let for_each_group =
        |describe: fn(&GroupPlan) -> RawDocumentBuf| plans.iter().map(describe).collect::<RawArrayBuf>();
    let shards = for_each_group(|plan| rawdoc! { "shardName": plan.group.as_str(), "winningPlan": stages(plan) });
    call.reply.fields(&rawdoc! {
        "queryPlanner": {
            "namespace": namespace,
            "parsedQuery": trusted(&filter).to_owned(),
            "winningPlan": { "stage": stage, "shards": shards },
        },
    });
    if with_statistics {
        let matched: u64 = plans.iter().map(|plan| plan.matched).sum();
        let shards = for_each_group(|plan| {
            let (matched, examined) = (plan.matched as i64, plan.examined as i64);
            rawdoc! { "shardName": plan.group.as_str(), "nReturned": matched, "totalDocsExamined": examined }
        });
        call.reply.fields(&rawdoc! {
            "executionStats": {
                "nReturned": matched.saturating_sub(skip).min(limit.unwrap_or(u64::MAX)) as i64,
                "totalDocsExamined": plans.iter().map(|plan| plan.examined as i64).sum::<i64>(),
                "executionStages": { "stage": stage, "shards": shards },
            },
        });
    }
    Ok(())
}

/// The query that the command would send to groups, with its skip and its limit.
fn read_query(call: &mut Call, variables: &Variables) -> Result<(Query, u64, Option<u64>), Error> {
    let now = call.wall_clock();
    let arguments = &mut call.arguments;
    arguments.ignore(&["ordered", "cursor", "allowDiskUse", "bypassDocumentValidation"]);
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
            let stages: RawArrayBuf = stages.iter().map(|stage| trusted(stage)).collect();
            let source = Pipeline::parse(&stages, now)?.source().clone();
            let owned = |document: RawDocumentBuf| Document::from(document.into_bytes());
            let query = Query { filter: owned(source.filter), sort: source.sort.map(owned), hint: hint(arguments)? };
            return Ok((query, source.skip, source.limit));
        }
        "update" => read_update(&only_statement(arguments, "updates")?)?,
        "delete" => read_delete(&only_statement(arguments, "deletes")?)?,
        "findAndModify" | "findandmodify" => read_find_and_modify(arguments, variables)?.0,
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

fn stages(plan: &GroupPlan) -> RawDocumentBuf {
    let Some(index) = &plan.index else { return rawdoc! { "stage": "COLLSCAN" } };
    let mut scan = rawdoc! { "stage": "IXSCAN" };
    for (from, to) in [("name", cstr!("indexName")), ("key", cstr!("keyPattern"))] {
        if let Some(value) = field(trusted(index), from) {
            scan.append(to, value);
        }
    }
    scan.append(cstr!("isPartial"), field(trusted(index), "partialFilterExpression").is_some());
    rawdoc! { "stage": "FETCH", "inputStage": scan }
}
