//! A command's `let`, its time and its random seed, written into its filters, projections and pipelines before they are sent anywhere.

use bson::{RawArray, RawBsonRef, RawDocument, RawDocumentBuf};
use waybill_document::{Result, Variables, field, trusted};
use waybill_protocol::Document;
use waybill_router::{Find, Operation, WriteOp};

use crate::call::Call;

pub(super) fn take(call: &mut Call, operation: &Operation) -> Result<Variables> {
    Variables::seeded(call.arguments.optional::<&RawDocument>("let")?, operation.time(), call.seed())
}

/// The command's `let`, which is left to be taken.
pub(super) fn definitions<'a>(call: &Call<'a>) -> Option<&'a RawDocument> {
    call.arguments.peek("let")?.as_document()
}

/// Gives a write command's variables to `bind`. `updates_name_now` is whether `names_now` is true of any of its updates.
///
/// An error may come of this copy's time, and another copy may run. So for a retryable write it is given only by way of
/// its receipts: `bind` is called again, and told that what it makes will only be used to find those.
pub(super) async fn bind_to_store<T>(
    call: &mut Call<'_>,
    operation: &mut Operation,
    updates_name_now: bool,
    mut bind: impl FnMut(&Variables, Binding) -> Result<T>,
) -> waybill_router::Result<T> {
    if updates_name_now || call.arguments.peek("let").is_some_and(names_now) {
        operation.check_date().await?;
    } else {
        operation.check_clock().await?;
    }
    let (definitions, time) = (call.arguments.optional::<&RawDocument>("let")?, operation.time());
    let bound = Variables::seeded(definitions, time, call.seed()).and_then(|variables| {
        let bound = bind(&variables, Binding::Whole)?;
        operation.write_options.is_timed = variables.has_used_time();
        Ok(bound)
    });
    match bound {
        Err(cause) if operation.retryable_id().is_some() => {
            let timeless = Variables::timeless(definitions, time).and_then(|it| bind(&it, Binding::Timeless));
            let Ok(bound) = timeless else { return Err(cause.into()) };
            (operation.write_options.unbound, operation.write_options.is_timed) = (Some(cause), true);
            Ok(bound)
        }
        bound => Ok(bound?),
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Binding {
    Whole,
    /// By `Variables::timeless`.
    Timeless,
}

/// Errs towards yes.
pub(super) fn names_now(value: RawBsonRef) -> bool {
    let bytes = value.as_document().map(RawDocument::as_bytes).or(value.as_array().map(RawArray::as_bytes));
    bytes.is_some_and(|bytes| bytes.windows(5).any(|text| text == b"$$NOW"))
}

/// Only a pipeline has variables.
pub(super) fn update_names_now(write: &WriteOp) -> bool {
    let WriteOp::Update { update, .. } = write else { return false };
    field(trusted(update), "u").is_some_and(|u| u.as_array().is_some() && names_now(u))
}

pub(super) fn bind_filter(variables: &Variables, filter: &mut Document) -> Result<()> {
    replace(filter, |filter| variables.bind_filter(filter))
}

pub(super) fn bind_projection(variables: &Variables, projection: &mut Document) -> Result<()> {
    replace(projection, |projection| variables.bind_projection(projection))
}

pub(super) fn bind_find(variables: &Variables, find: &mut Find) -> Result<()> {
    bind_filter(variables, &mut find.query.filter)?;
    find.projection.iter_mut().try_for_each(|projection| bind_projection(variables, projection))
}

pub(super) fn bind_stages(variables: &Variables, stages: &mut [Document]) -> Result<()> {
    stages.iter_mut().try_for_each(|stage| replace(stage, |stage| variables.bind_stage(stage)))
}

pub(super) fn bound_write(variables: &Variables, write: &WriteOp) -> Result<WriteOp> {
    let mut write = write.clone();
    match &mut write {
        WriteOp::Insert(_) => {}
        WriteOp::Delete { query, .. } => bind_filter(variables, &mut query.filter)?,
        WriteOp::Update { query, update, .. } => {
            bind_filter(variables, &mut query.filter)?;
            replace(update, |statement| variables.bind_update(statement))?;
        }
    }
    Ok(write)
}

pub(super) fn bound_writes(variables: &Variables, writes: &[WriteOp]) -> Result<Vec<WriteOp>> {
    writes.iter().map(|write| bound_write(variables, write)).collect()
}

fn replace(document: &mut Document, bind: impl FnOnce(&RawDocument) -> Result<Option<RawDocumentBuf>>) -> Result<()> {
    if let Some(bound) = bind(trusted(document))? {
        *document = bound.into_bytes().into();
    }
    Ok(())
}
