//! MongoDB's cluster parameters. The only one is `defaultMaxTimeMS`, which is a live setting under another name.

use bson::{RawBsonRef, RawDocument};
use waybill_document::{Code, Error};
use waybill_protocol::Timestamp;
use waybill_router::Result;

use super::control::{process, store_settings};
use crate::call::Call;

const PARAMETER: &str = "defaultMaxTimeMS";
const SETTING: &str = "default_max_time_ms";

/// `{setClusterParameter: {defaultMaxTimeMS: {readOperations: 5000}}}` sets `default_max_time_ms` on every router, as
/// `changeSettings` would. There is no other parameter.
pub(super) async fn set(call: &mut Call<'_>) -> Result<()> {
    let parameters: Vec<_> = call.subject::<&RawDocument>()?.iter().flatten().take(2).collect();
    call.finish_arguments()?;
    let (name, value) = match parameters[..] {
        [] => return Err(Error::new(Code::NoSuchKey, "No cluster parameter provided").into()),
        [only] => only,
        _ => return Err(Error::new(Code::InvalidOptions, "setClusterParameter sets exactly one parameter").into()),
    };
    check_name(name.as_str())?;
    let not_an_object = || Error::new(Code::BadValue, "Cluster parameter value must be an object");
    let mut fields = call.arguments.nested(PARAMETER, value.as_document().ok_or_else(not_an_object)?)?;
    let millis: i64 = fields.optional("readOperations")?.unwrap_or(0);
    fields.finish()?;
    process(call)?.check_setting(SETTING, Some(millis)).map_err(|why| Error::new(Code::BadValue, why))?;
    store_settings(call, &[(SETTING, Some(millis))]).await
}

/// `{getClusterParameter: "defaultMaxTimeMS"}` gives it under `clusterParameters`. It also takes `"*"`, or a list of names.
pub(super) async fn get(call: &mut Call<'_>) -> Result<()> {
    let names: Vec<&str> = match call.subject.get() {
        RawBsonRef::String("*") => vec![PARAMETER],
        RawBsonRef::String(name) => vec![name],
        _ => call.subject()?,
    };
    call.finish_arguments()?;
    if names.is_empty() {
        return Err(Error::new(Code::BadValue, "getClusterParameter needs the name of a parameter").into());
    }
    names.into_iter().try_for_each(check_name)?;
    let directives = call.worker().read_directives().await?;
    let own = process(call)?.live_settings().into_iter().find(|(name, _)| *name == SETTING).map_or(0, |(_, own)| own);
    let changed = directives.settings.get(SETTING).map(|&millis| (millis, Timestamp(directives.revision)));
    call.reply.array(
        "clusterParameters",
        [changed.unwrap_or((own, Timestamp::ZERO))],
        |list, place, (millis, time)| {
            list.object(place, |entry| {
                entry.string("_id", PARAMETER).timestamp("clusterParameterTime", time).long("readOperations", millis);
            })
        },
    );
    Ok(())
}

fn check_name(name: &str) -> Result<(), Error> {
    let unknown =
        || Error::new(Code::NoSuchKey, format!("Unknown server parameter: {name:.64}; Waybill has only {PARAMETER}"));
    (name == PARAMETER).then_some(()).ok_or_else(unknown)
}
