//! The stages that begin a pipeline with facts about the cluster, in place of a collection's documents.

use bson::RawDocumentBuf;
use waybill_document::{Code, Error, trusted};
use waybill_protocol::Document;
use waybill_router::{Operation, Result};

use super::{operations, statistics};
use crate::arguments::Arguments;
use crate::call::Call;

/// What the stage gives, if it is one of these.
pub(super) async fn documents(
    call: &Call<'_>,
    operation: &mut Operation,
    stage: Option<&Document>,
) -> Result<Option<Vec<RawDocumentBuf>>> {
    let Some((stage, (name, options))) = stage.and_then(|it| Some((it, trusted(it).iter().flatten().next()?))) else {
        return Ok(None);
    };
    let (name, has_collection) = (name.as_str(), call.subject.get().as_str().is_some());
    let misplaced = match name {
        "$collStats" | "$indexStats" => (!has_collection).then_some("on a collection"),
        "$currentOp" | "$shardedDataDistribution" | "$queryStats" => {
            (has_collection || call.database != "admin").then_some("on admin, with {aggregate: 1}")
        }
        "$listLocalSessions" => has_collection.then_some("with {aggregate: 1}"),
        _ => return Ok(None),
    };
    if trusted(stage).iter().nth(1).is_some() {
        let message = "A pipeline stage specification object must contain exactly one field.";
        return Err(Error::new(Code(40323), message).into());
    }
    if let Some(place) = misplaced {
        return Err(Error::new(Code::InvalidNamespace, format!("{name} must be run {place}")).into());
    }
    if call.options.in_transaction {
        let message = format!("Stage not supported inside of a multi-document transaction: {name}");
        return Err(Error::new(Code::OperationNotSupportedInTransaction, message).into());
    }
    operation.check_reads_the_present(name)?;
    let stage = Arguments::empty(name, stage);
    let options = stage.nested(name, stage.convert(name, options)?)?;
    Ok(Some(match name {
        "$collStats" => statistics::coll_stats_stage(call, operation, options).await?,
        "$indexStats" => statistics::index_stats_stage(call, operation, options).await?,
        "$shardedDataDistribution" => statistics::distribution_stage(operation, options).await?,
        "$queryStats" => statistics::query_stats_stage(call, options)?,
        "$currentOp" => operations::current_op_stage(call, options).await?,
        _ => operations::local_sessions_stage(call, options).await?,
    }))
}
