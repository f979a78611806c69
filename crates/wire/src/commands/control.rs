//! Changing a running cluster: its settings, its certificates, its version, and where its primaries are.

use bson::{RawBsonRef, RawDocument};
use waybill_document::{Code, Error};
use waybill_protocol::Directives;
use waybill_router::{Obedience, Operation, Result};

use crate::call::Call;
use crate::process::Process;
use crate::writer::Writer;

/// `{changeSettings: {name: value, ...}}` changes them in every process, and for good. A value of null goes back to each
/// process's own. `pending` lists the nodes that did not answer, which follow when they are back.
pub(super) async fn change_settings(call: &mut Call<'_>) -> Result<()> {
    let (process, mut changes) = (process(call)?, Vec::new());
    for (name, value) in call.subject::<&RawDocument>()?.iter().flatten() {
        let check = |value| process.check_setting(name.as_str(), value).map_err(|why| Error::new(Code::BadValue, why));
        check(None)?;
        let value = (value != RawBsonRef::Null).then(|| call.arguments.convert(name.as_str(), value)).transpose()?;
        check(value)?;
        changes.push((name.as_str(), value));
    }
    call.finish_arguments()?;
    if changes.is_empty() {
        return Err(Error::new(Code::BadValue, "changeSettings needs a setting to change").into());
    }
    store_settings(call, &changes).await
}

/// The values must have been checked.
pub(super) async fn store_settings(call: &mut Call<'_>, changes: &[(&str, Option<i64>)]) -> Result<()> {
    let change = |directives: &mut Directives| {
        for &(name, value) in changes {
            directives.settings.remove(name);
            directives.settings.extend(value.map(|value| (name.to_owned(), value)));
        }
    };
    let results = call.worker().direct(call.options.time_limit, change).await?;
    write_pending(call.reply, &results);
    Ok(())
}

/// `{listSettings: 1}` gives the `settings` that `changeSettings` takes, each with its `name`, its `value` on this
/// router, and whether it has been `changed`. It also gives the `emptiedMachines`.
pub(super) async fn list_settings(call: &mut Call<'_>) -> Result<()> {
    call.finish_arguments()?;
    let (own, directives) = (process(call)?.live_settings(), call.worker().read_directives().await?);
    call.reply.array("settings", own, |list, place, (name, own)| {
        let changed = directives.settings.get(name).copied();
        list.object(place, |entry| {
            entry.string("name", name).long("value", changed.unwrap_or(own)).boolean("changed", changed.is_some());
        })
    });
    call.reply.array("emptiedMachines", directives.emptied_machines.iter().map(String::as_str), Writer::string);
    Ok(())
}

/// `{rotateCertificates: 1}` has every process read its certificates again. It lists those that have `reloaded`, those that
/// `failed` and kept their old ones, and the nodes that are `pending`.
pub(super) async fn rotate_certificates(call: &mut Call<'_>) -> Result<()> {
    call.arguments.ignore::<&str>(&["message"])?;
    call.finish_arguments()?;
    if !process(call)?.has_certificates() {
        return Err(Error::new(Code::IllegalOperation, "this router has no secrets_dir, and so no certificates").into());
    }
    let results = call.worker().direct(call.options.time_limit, |it| it.certificates_revision = it.revision).await?;
    let reloaded = results.iter().filter(|result| result.has_answered && result.certificate_error.is_none());
    call.reply.array("reloaded", reloaded.map(|result| result.process.as_str()), Writer::string);
    let failed = results.iter().filter_map(|result| Some((&result.process, result.certificate_error.as_ref()?)));
    call.reply.array("failed", failed, |list, place, (process, error)| {
        list.object(place, |entry| _ = entry.string("process", process).string("error", error))
    });
    write_pending(call.reply, &results);
    Ok(())
}

/// `{stepDownPrimary: "g0"}` has that group's primary hand over, and gives the address of the new `primary`.
pub(super) async fn step_down_primary(call: &mut Call<'_>) -> Result<()> {
    let group = call.subject()?;
    call.finish_arguments()?;
    let successor = call.worker().step_down(group, call.options.time_limit).await?;
    call.reply.string("primary", &successor);
    Ok(())
}

/// `{shrinkGroup: "g0"}` takes a group of five back to its first three members. The other two stop by themselves.
pub(super) async fn shrink_group(call: &mut Call<'_>) -> Result<()> {
    let group = call.subject()?;
    call.finish_arguments()?;
    call.worker().shrink(group, call.options.time_limit).await?;
    Ok(())
}

/// `{emptyMachine: "name", undo?: true}` has the primaries on that machine hand over, and keeps others off it until it is
/// undone. It does not wait for them; `clusterStatus` shows each member's `machine`.
pub(super) async fn empty_machine(call: &mut Call<'_>) -> Result<()> {
    let (machine, undoes) = (call.subject()?, call.arguments.flag("undo")?);
    call.finish_arguments()?;
    let results = call.worker().set_emptied(machine, !undoes, call.options.time_limit).await?;
    write_pending(call.reply, &results);
    Ok(())
}

/// `{clusterVersion: 1}` gives the cluster's `version`, the `newest` that this router speaks, and that of each of the `groups`.
pub(super) async fn cluster_version(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.finish_arguments()?;
    call.reply.fields(&operation.ddl().describe_versions().await?);
    Ok(())
}

/// `{finalizeUpgrade: 31}` raises the cluster to that version, which every process must speak. It cannot be undone. It then rebuilds the indexes that need it: repeat it while it answers `rebuildingIndexes`.
pub(super) async fn finalize_upgrade(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let version = call.subject()?;
    call.finish_arguments()?;
    let is_done = operation.ddl().finalize_upgrade(version).await?;
    call.reply.boolean("rebuildingIndexes", !is_done);
    Ok(())
}

pub(super) fn process<'a>(call: &Call<'a>) -> Result<&'a dyn Process, Error> {
    call.connection.host.shared.process.as_deref().ok_or_else(|| Error::unsupported("this command in a simulator"))
}

fn write_pending(reply: &mut Writer, results: &[Obedience]) {
    let silent = results.iter().filter(|result| !result.has_answered);
    reply.array("pending", silent.map(|result| result.process.as_str()), Writer::string);
}
