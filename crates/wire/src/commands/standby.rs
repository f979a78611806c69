//! What `waybill standby` is made of, and what keeps clients from changing a read-only cluster's definitions.

use std::collections::BTreeMap;

use bson::{RawDocument, rawdoc};
use futures::future::LocalBoxFuture;
use waybill_catalog::Action;
use waybill_document::{Code, Error, trusted};
use waybill_protocol::{ClusterMode, Document, ModeKind, Writer};
use waybill_router::{Operation, Result, SourceChange, SourceChangeKind, unfinished};

use crate::call::{Call, writable};

const ROOTS_ALONE: [Action; 2] = [Action::Restore, Action::Test];

/// What `define` needs to know first, unless the command is a follower's or a transaction's. It is not part of that, since the audit log
/// takes a command that has waited for one that has begun.
pub(crate) async fn mode_before(call: &Call<'_>, operation: &mut Operation) -> Result<Option<ClusterMode>> {
    if call.options.follower.is_some() || call.options.in_transaction {
        return Ok(None);
    }
    operation.admin().current_mode().await.map(Some)
}

/// Runs a command that changes `Changes::Definitions`, for whoever has sent it. The catalog's group refuses each of its writes, unless the
/// mode admits that writer.
pub(crate) async fn define(
    handler: for<'a> fn(&'a mut Call<'_>, &'a mut Operation) -> LocalBoxFuture<'a, Result<()>>,
    call: &mut Call<'_>,
    operation: &mut Operation,
    mode_before: Option<ClusterMode>,
) -> Result<()> {
    if let Some(follower) = call.options.follower {
        call.require(|user| user.may_on_cluster(Action::Restore))?;
        operation.admin().write_as(Writer::Follower(follower));
        return handler(call, operation).await;
    }
    let Some(mode) = mode_before else {
        operation.admin().write_as(Writer::Client);
        return handler(call, operation).await;
    };
    // This is how a cluster that has handed over is emptied, to follow its successor. An application's drop must go to that one.
    if call.name == "dropDatabase"
        && mode.kind == ModeKind::Stopped
        && call.require(|user| user.may_on_cluster(Action::Restore)).is_ok()
    {
        operation.admin().note_emptying(mode).await?;
        return handler(call, operation).await;
    }
    operation.admin().write_as(Writer::Client);
    // The manual of 0.5.0 has ranges set on both clusters. This succeeds only for one that has come from the source already.
    if call.name == "updateZoneKeyRange" && mode.is_standby() {
        return handler(call, operation).await;
    }
    let outcome = match handler(call, operation).await {
        Ok(()) => operation.admin().confirm_definition().await,
        failed => failed,
    };
    match outcome {
        // Whatever it had stored before the stop is drained, so this is no refusal.
        Err(error) if error.cause.code == Code::UserWritesBlocked && mode.is_writable() => {
            Err(unfinished(error.cause).into())
        }
        outcome => outcome,
    }
}

/// `{standbyStatus: 1}` gives the cluster's `state`: `copying`, `following`, `promoting` or `promoted`; `stopped` if it has handed over to
/// its standby; or `none`. A standby adds `lagSeconds`, and with a copy its `consistentTime` and `consistentDate`. A stopped source that has
/// begun to be emptied adds `emptiedAfter`, and a writable cluster its `routers`. With `damage`, it also counts the groups that have been
/// lost or vouched for.
pub(super) async fn status(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let counts_damage = call.arguments.flag("damage")?;
    call.finish_arguments()?;
    let status = call.worker().standby_status(call.options.time_limit).await?;
    call.reply.string("state", status.state.name()).string("mode", status.mode.kind.name());
    call.reply.long("serial", status.mode.serial.cast_signed());
    if let Some((time, date)) = status.consistent {
        call.reply.fields(&rawdoc! { "consistentTime": time, "consistentDate": date });
    }
    status.lag.into_iter().for_each(|lag| _ = call.reply.double("lagSeconds", lag.as_secs_f64()));
    status.source.into_iter().for_each(|hosts| _ = call.reply.string("source", &hosts));
    status.emptied_after.into_iter().for_each(|time| _ = call.reply.fields(&rawdoc! { "emptiedAfter": time }));
    if status.mode.is_writable() {
        let routers = operation.admin().list_routers().await?;
        call.reply.array("routers", routers.iter().map(String::as_str), crate::writer::Writer::string);
    }
    if counts_damage {
        call.reply.long("damage", operation.admin().count_damage().await?.cast_signed());
    }
    Ok(())
}

/// `{changeClusterMode: "standby", from, serial}` has every group take that mode, or `promoting`, `writable` or `stopped`, if the present
/// one's serial is `from`. The new `serial` is higher, and is what a follower's commands must then carry. Only `root` can stop a cluster
/// that no standby follows.
pub(super) async fn change_mode(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let kind = ModeKind::named(call.subject()?)
        .ok_or_else(|| bad("the modes are writable, standby, promoting and stopped"))?;
    let (from, serial): (u64, u64) = (call.arguments.required("from")?, call.arguments.required("serial")?);
    call.finish_arguments()?;
    // The rest of the range is kept for later changes, whatever this client has chosen.
    if serial <= from || serial - from > i64::MAX.cast_unsigned() / 32 {
        return Err(bad("'serial' must be above 'from', and not by far").into());
    }
    // A stop is for good. Without a standby it is as grave as dropping every database, and takes all that only `root` has.
    let is_root = call.require(|user| ROOTS_ALONE.iter().all(|&action| user.may_on_cluster(action))).is_ok();
    if kind == ModeKind::Stopped && !is_root {
        operation.admin().check_followed().await?;
    }
    operation.admin().change_cluster_mode(from, ClusterMode { serial, kind }).await
}

/// `{applyStandbyChanges: 1, follower, keep, forget, documents}`, in a transaction, stores and deletes some of the follower's records, and
/// applies its source's changes. Each of those is `{ns, op, key}`, followed by its document or its `updateDescription` unless it deletes.
pub(super) async fn apply_changes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let follower = call.arguments.required("follower")?;
    let kept: Vec<Document> = call.arguments.optional("keep")?.unwrap_or_default();
    let forgotten: Vec<&str> = call.arguments.optional("forget")?.unwrap_or_default();
    let has_changes = !call.sequences.is_empty() || call.arguments.peek("documents").is_some();
    let documents = if has_changes { call.batch("documents")? } else { Vec::new() };
    call.finish_arguments()?;
    if !call.options.in_transaction {
        return Err(Error::new(Code::InvalidOptions, "applyStandbyChanges must be run within a transaction").into());
    }
    // The catalog comes first, so that a follower which has been fenced takes no locks.
    operation.admin().change_standby_records(follower, &kept, &forgotten).await?;
    for (namespace, changes) in by_collection(&documents)? {
        operation.replicate(follower, writable(namespace)?, changes).await?;
    }
    Ok(())
}

fn by_collection(documents: &[Document]) -> Result<BTreeMap<&str, Vec<SourceChange>>, Error> {
    let (mut collections, mut documents) = (BTreeMap::<_, Vec<_>>::new(), documents.iter());
    while let Some(header) = documents.next() {
        let fields: &RawDocument = trusted(header);
        let mut body = || documents.next().cloned().ok_or_else(|| bad("the last change lacks its document"));
        let kind = match fields.get_str("op")? {
            "insert" => SourceChangeKind::Insert(body()?),
            "replace" => SourceChangeKind::Replace(body()?),
            "update" => SourceChangeKind::Update(body()?),
            "delete" => SourceChangeKind::Delete,
            _ => return Err(bad("a change's op is insert, replace, update or delete")),
        };
        let key = header.slice_ref(fields.get_document("key")?.as_bytes());
        collections.entry(fields.get_str("ns")?).or_default().push(SourceChange { key, kind });
    }
    Ok(collections)
}

/// `{listStandbyRecords: "standby.PREFIX", after}` gives the next `documents` of the follower's records, or none at the end.
pub(super) async fn list_records(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (prefix, after) = (call.subject()?, call.arguments.optional("after")?);
    call.finish_arguments()?;
    let page = operation.admin().list_standby_records(prefix, after.unwrap_or("")).await?;
    call.reply.array("documents", page.iter().map(|record| &record[..]), crate::writer::Writer::document);
    Ok(())
}

/// `{mergeStandbyOutcomes: [...], follower}` adds the numbers in each outcome's one block to the restored outcome with its `_id`.
pub(super) async fn merge_outcomes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (documents, follower) = (call.subject()?, call.arguments.required("follower")?);
    call.finish_arguments()?;
    if call.options.transaction_number.is_some() {
        return Err(Error::new(Code::InvalidOptions, "mergeStandbyOutcomes takes no transaction number").into());
    }
    operation.admin().merge_standby_outcomes(follower, documents).await
}

/// `{settleStandbyOutcomes: "copy", follower}` makes the outcomes that came with that copy certain, and deletes those of earlier copies. It
/// goes on from `resume`.
pub(super) async fn settle_outcomes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (copy, follower) = (call.subject()?, call.arguments.required("follower")?);
    let after = call.arguments.optional("resume")?;
    call.finish_arguments()?;
    if let Some(last) = operation.admin().settle_standby_outcomes(follower, copy, after.unwrap_or("")).await? {
        call.reply.string("resume", &last);
    }
    Ok(())
}

fn bad(message: &str) -> Error {
    Error::new(Code::BadValue, message)
}
