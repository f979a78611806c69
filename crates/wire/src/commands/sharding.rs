//! Groups, which MongoDB calls shards, and the ranges of collections that they own.

use bson::{RawBsonRef, RawDocumentBuf};
use waybill_catalog::Action;
use waybill_document::{Code, Error};
use waybill_protocol::Document;
use waybill_router::{Operation, RangeChoice, Result, Sharding};

use super::config;
use crate::call::{Call, check_database, writable};
use crate::writer::Writer;

/// No stored document is deeper.
const PATH_DEPTH_MAX: usize = 180;

/// How a range is moved, in MongoDB. None of them changes where it ends up.
const MOVE_TUNING: &[&str] = &["_secondaryThrottle", "secondaryThrottle", "forceJumbo"];

/// `{addShard: "g3/host:port,host:port,host:port"}`, with the members in the order of their numbers. With
/// `acceptDataLoss`, a listed group that has been formed again takes its old place.
pub(super) async fn add_shard(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let subject: &str = call.subject()?;
    let given_name: Option<&str> = call.arguments.optional("name")?;
    let accepts_loss = call.arguments.flag("acceptDataLoss")?;
    call.finish_arguments()?;
    let (name, members) = match (subject.split_once('/'), given_name) {
        (Some((name, members)), _) if given_name.is_none_or(|given| given == name) => (name, members),
        (None, Some(name)) => (name, subject),
        _ => {
            return Err(Error::new(Code::BadValue, "give a group under one name, as g0/host:port,host:port,...").into());
        }
    };
    let members = members.split(',').map(str::to_owned).collect();
    if accepts_loss {
        operation.ddl().add_group_again(name, members).await?;
    } else {
        operation.ddl().add_group(name, members).await?;
    }
    call.reply.string("shardAdded", name);
    Ok(())
}

pub(super) async fn list_shards(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.finish_arguments()?;
    let shards = config::shards(operation).await?;
    call.reply.array("shards", shards.iter().map(|shard: &RawDocumentBuf| shard.as_bytes()), Writer::document);
    let groups = operation.ddl().list_groups().await?;
    let mut losses = RawDocumentBuf::new();
    for (name, count) in operation.ddl().loss_counts() {
        losses.append(bson::raw::CString::try_from(name).map_err(Error::from)?, i64::from(count));
    }
    if !losses.is_empty() {
        call.reply.document("losses", losses.as_bytes());
    }
    let joining = Vec::from_iter(groups.iter().filter(|group| group.joining));
    if !joining.is_empty() {
        call.reply.array("joining", joining.iter().map(|group| group.name.as_str()), Writer::string);
    }
    let removed = operation.ddl().removed_groups();
    if !removed.is_empty() {
        call.reply.array("removed", removed.iter().map(String::as_str), Writer::string);
    }
    Ok(())
}

/// Any collection can be sharded without this, as in MongoDB since 6.0.
pub(super) async fn enable_sharding(call: &mut Call<'_>) -> Result<()> {
    check_database(call.subject()?)?;
    if call.arguments.optional::<&str>("primaryShard")?.is_some() {
        let feature =
            "primaryShard; each collection has a group of its own, and movePrimary gathers a database's in one";
        return Err(Error::unsupported(feature).into());
    }
    Ok(call.finish_arguments()?)
}

pub(super) async fn shard_collection(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = writable(call.subject()?)?;
    let (key, unique) = (call.arguments.required("key")?, call.arguments.flag("unique")?);
    if super::reads::collation(&mut call.arguments)?.is_some_and(|it| !it.is_simple()) {
        return Err(Error::new(Code::BadValue, "The collation for shardCollection must be {locale: 'simple'}").into());
    }
    // A hashed key is spread over every group at once.
    call.arguments.ignore::<u64>(&["numInitialChunks"])?;
    let earlier = call.arguments.optional::<Vec<u64>>(Sharding::EARLIER_KEYS.as_str())?.unwrap_or_default();
    let sharding = Sharding::new(key, earlier.into_iter().map(|length| length as usize).collect())?;
    call.finish_arguments()?;
    operation.ddl().shard_as(namespace, sharding, unique).await?;
    call.reply.string("collectionsharded", namespace);
    Ok(())
}

pub(super) async fn refine_collection_shard_key(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (namespace, key) = (writable(call.subject()?)?, call.arguments.required("key")?);
    call.finish_arguments()?;
    operation.ddl().refine_shard_key(namespace, key).await
}

pub(super) async fn split(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = writable(call.subject()?)?;
    let range = if call.arguments.peek("middle").is_some() { None } else { Some(chosen_range(call)?) };
    let middle = call.arguments.optional("middle")?;
    call.finish_arguments()?;
    match (middle, range) {
        (Some(middle), _) => operation.ddl().split(namespace, middle).await,
        (None, range) => operation.ddl().halve(namespace, range.ok_or_else(|| call.arguments.missing("middle"))?).await,
    }
}

fn chosen_range(call: &mut Call<'_>) -> Result<RangeChoice> {
    let bounds = call.arguments.optional::<Vec<Document>>("bounds")?.map(<[Document; 2]>::try_from);
    match (call.arguments.optional::<&bson::RawDocument>("find")?, bounds) {
        (Some(query), None) => {
            let fields = Vec::from_iter(query.iter().flatten().map(|(path, value)| (path.as_str(), value)));
            Ok(RangeChoice::Holding(nested(&fields, PATH_DEPTH_MAX)?.into_bytes().into()))
        }
        (None, Some(Ok([min, max]))) => Ok(RangeChoice::Bounds { min, max: Some(max) }),
        _ => Err(Error::new(Code::BadValue, "name a range by either 'find' or a pair of 'bounds'").into()),
    }
}

/// The document that has these values at these paths, which may have dots, as a query's do.
fn nested(fields: &[(&str, RawBsonRef)], depth_left: usize) -> Result<RawDocumentBuf, Error> {
    let depth_left =
        depth_left.checked_sub(1).ok_or_else(|| Error::new(Code::BadValue, "a path in 'find' is too long"))?;
    let (mut document, mut within) = (RawDocumentBuf::new(), std::collections::BTreeMap::<_, Vec<_>>::new());
    for &(path, value) in fields {
        match path.split_once('.') {
            Some((name, rest)) => within.entry(name).or_default().push((rest, value)),
            None => document.append(bson::raw::CString::try_from(path)?, value),
        }
    }
    for (name, fields) in within {
        document.append(bson::raw::CString::try_from(name)?, nested(&fields, depth_left)?);
    }
    Ok(document)
}

pub(super) async fn move_chunk(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let range = chosen_range(call)?;
    move_to(call, operation, range, "to").await
}

pub(super) async fn move_range(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let range = match (call.arguments.optional("min")?, call.arguments.optional("max")?) {
        (Some(min), max) => RangeChoice::Bounds { min, max },
        (None, max) => RangeChoice::Below(max.ok_or_else(|| call.arguments.missing("min"))?),
    };
    move_to(call, operation, range, "toShard").await
}

pub(super) async fn move_collection(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    move_to(call, operation, RangeChoice::Everything, "toShard").await
}

async fn move_to(call: &mut Call<'_>, operation: &mut Operation, range: RangeChoice, field: &str) -> Result<()> {
    let (namespace, group) = (writable(call.subject()?)?, call.arguments.required(field)?);
    let waits = call.arguments.loose_flag("_waitForDelete")? | call.arguments.loose_flag("waitForDelete")?;
    call.arguments.ignore::<RawBsonRef>(MOVE_TUNING)?;
    call.finish_arguments()?;
    let began = call.worker().now().instant;
    operation.ddl().move_range(namespace, range, group).await?;
    if waits {
        operation.ddl().wait_for_orphans(namespace).await?;
    }
    call.reply.count("millis", (call.worker().now().instant - began).as_millis() as u64);
    Ok(())
}

/// A database has no primary group here: each unsharded collection has its own. This gathers them in one.
pub(super) async fn move_primary(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (database, group) = (call.subject()?, call.arguments.required("to")?);
    check_database(database)?;
    call.finish_arguments()?;
    operation.ddl().move_unsharded(database, group).await
}

/// `{abortMove: "db.collection"}` stops all the collection's moves whose ranges have not been handed over.
pub(super) async fn abort_move(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = writable(call.subject()?)?;
    call.finish_arguments()?;
    let aborted = operation.ddl().abort_move(namespace).await?;
    call.reply.boolean("aborted", aborted);
    Ok(())
}

/// `{locate: "collection", keys: [...]}` gives `groups`: the owner of each of those shard keys.
pub(super) async fn locate(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.namespace()?;
    let keys: Vec<Document> = call.arguments.required("keys")?;
    call.finish_arguments()?;
    // Ranges are split at documents' keys, which could be found by halving.
    call.require(|user| user.may_on(Action::Read, &namespace) || user.may_on_cluster(Action::Monitor))?;
    let groups = operation.ddl().locate(&namespace, &keys).await?;
    call.reply.array("groups", groups.iter().map(String::as_str), Writer::string);
    Ok(())
}
