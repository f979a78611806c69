//! `$changeStream`, and the commands that say how much history is kept for it.

use bson::RawDocument;
use waybill_catalog::{ADMIN_DATABASE, Action, LOCAL_DATABASE};
use waybill_document::{Code, Error, field, trusted};
use waybill_protocol::Document;
use waybill_router::{
    Batch, Batching, FullDocument, Operation, Presentation, Result, ResumeToken, StreamStart, Watched,
};

use super::CONFIG_DATABASE;
use crate::arguments::Arguments;
use crate::call::Call;
use crate::writer::Writer;

pub(crate) const STAGE: &str = "$changeStream";

pub(super) fn is_change_stream(stages: &[Document]) -> bool {
    stages.first().is_some_and(|first| field(trusted(first), STAGE).is_some())
}

pub(super) async fn watch(
    call: &Call<'_>,
    operation: &mut Operation,
    namespace: &str,
    stages: &[Document],
    batching: Batching,
) -> Result<Batch> {
    let mut stage = Arguments::of(STAGE, &stages[0])?;
    let options = stage.required(STAGE)?;
    let mut options = stage.nested(STAGE, options)?;
    let start = take_start(&mut options)?;
    let is_for_backup = options.flag("forBackup")?;
    let presentation = Presentation {
        full_document: take_full_document(&mut options, "fullDocument")?,
        before_change: take_full_document(&mut options, "fullDocumentBeforeChange")?,
        is_expanded: options.flag("showExpandedEvents")?,
        is_for_backup,
        reader_tag: call.connection.owner().map(|owner| owner.number()),
    };
    let name = watched_name(call, namespace, options.flag("allChangesForCluster")?)?;
    let watched = Watched { name, has_internal: is_for_backup };
    stage.finish().and(options.finish())?;
    if call.options.read_level().is_some_and(|level| level != "majority") {
        return Err(Error::new(Code::InvalidOptions, "a change stream may only have read concern majority").into());
    }
    operation.check_reads_the_present("a change stream")?;
    if !matches!(start, StreamStart::Now) {
        operation.await_groups_to_resume().await?;
    }
    if watched.name == namespace && operation.ddl().describe_view(namespace).await?.is_some() {
        let message = format!("{namespace} is a view, and cannot be watched");
        return Err(Error::new(Code::CommandNotSupportedOnView, message).into());
    }
    operation.watch(namespace, watched, start, presentation, &stages[1..], batching).await
}

fn watched_name(call: &Call, namespace: &str, is_cluster: bool) -> Result<String, Error> {
    let has_collection = call.subject.get().as_str().is_some();
    if is_cluster && (has_collection || call.database != ADMIN_DATABASE) {
        Err(Error::new(Code::InvalidOptions, "allChangesForCluster must be run on admin, with {aggregate: 1}"))
    } else if is_cluster {
        Ok(String::new())
    } else if [ADMIN_DATABASE, CONFIG_DATABASE, LOCAL_DATABASE].contains(&call.database)
        || namespace[call.database.len()..].starts_with(".system.")
    {
        Err(Error::new(
            Code::InvalidNamespace,
            "a change stream may not be opened on an internal database or collection",
        ))
    } else {
        Ok(if has_collection { namespace } else { call.database }.to_owned())
    }
}

fn take_start(options: &mut Arguments) -> Result<StreamStart, Error> {
    let mut token = |name| options.optional::<&RawDocument>(name)?.map(ResumeToken::from_document).transpose();
    match (token("resumeAfter")?, token("startAfter")?, options.optional("startAtOperationTime")?) {
        (None, None, None) => Ok(StreamStart::Now),
        (Some(token), None, None) => Ok(StreamStart::ResumeAfter(token)),
        (None, Some(token), None) => Ok(StreamStart::StartAfter(token)),
        (None, None, Some(time)) => Ok(StreamStart::AtTime(time)),
        (Some(_), Some(_), _) => Err(Error::new(Code(50865), "give only one of resumeAfter and startAfter")),
        _ => Err(Error::new(Code(40674), "give either a resume token or startAtOperationTime, and not both")),
    }
}

fn take_full_document(options: &mut Arguments, name: &str) -> Result<FullDocument, Error> {
    match (options.optional::<&str>(name)?, name == "fullDocument") {
        (None, _) | (Some("default"), true) | (Some("off"), false) => Ok(FullDocument::Off),
        (Some("updateLookup"), true) => Ok(FullDocument::UpdateLookup),
        (Some("whenAvailable"), _) => Ok(FullDocument::WhenAvailable),
        (Some("required"), _) => Ok(FullDocument::Required),
        (Some(other), _) => Err(Error::new(Code::BadValue, format!("'{other}' is not a valid value for {name}"))),
    }
}

/// `{configureChangeStreams: 1, retentionSeconds, retentionMiB, alwaysOn}`: sets how long each group keeps its changes, how much
/// of them at most, and whether it records them while nobody watches. Each field is optional.
pub(super) async fn configure(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let mut amount = |name| {
        let within = |it: i64| u32::try_from(it).ok().filter(|it| (1..=i32::MAX as u32).contains(it));
        let refusal = || Error::new(Code::BadValue, format!("{name} must be from 1 to {}", i32::MAX));
        call.arguments.optional(name)?.map(|it| within(it).ok_or_else(refusal)).transpose()
    };
    let (seconds, mib) = (amount("retentionSeconds")?, amount("retentionMiB")?);
    let is_always_on = call.arguments.optional("alwaysOn")?;
    call.finish_arguments()?;
    operation
        .configure_change_streams(|settings| {
            settings.retention_seconds = seconds.unwrap_or(settings.retention_seconds);
            settings.retention_mib = mib.unwrap_or(settings.retention_mib);
            settings.is_always_on = is_always_on.unwrap_or(settings.is_always_on);
        })
        .await
}

/// `{changeStreamStatus: 1}`: the settings, the named consumers, and whether changes are being recorded. If they are, also the
/// earliest time that a stream can start at, and the most bytes that any group keeps.
pub(super) async fn status(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.finish_arguments()?;
    let (settings, history) = operation.change_stream_status().await?;
    call.reply.boolean("recording", history.is_some()).boolean("alwaysOn", settings.is_always_on);
    call.reply.count("retentionSeconds", settings.retention_seconds.into());
    call.reply.count("retentionMiB", settings.retention_mib.into());
    if let Some(history) = history {
        call.reply.timestamp("completeFrom", history.complete_from).count("largestGroupBytes", history.bytes);
    }
    call.reply.array("consumers", &settings.consumers, |list, place, (name, from)| {
        list.object(place, |consumer| _ = consumer.string("name", name).timestamp("heldFrom", *from))
    });
    Ok(())
}

/// `{holdChanges: NAME, startAfter: TOKEN}`: keeps the changes after the token for the consumer of this name, past
/// `retentionSeconds` though not past `retentionMiB`. Without a token it holds from now. The reply has a `resumeToken` for that point.
pub(super) async fn hold(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (consumer, start) = (call.subject()?, take_start(&mut call.arguments)?);
    call.finish_arguments()?;
    let token = Box::pin(operation.hold_changes(consumer, start)).await?;
    call.reply.document("resumeToken", token.to_document().as_bytes());
    Ok(())
}

/// `{releaseChanges: NAME}`: forgets a named consumer, so that the changes that were kept for it can expire.
pub(super) async fn release(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let consumer: &str = call.subject()?;
    call.finish_arguments()?;
    operation.configure_change_streams(|settings| _ = settings.consumers.remove(consumer)).await
}

/// `{listChangeFeeds: 1}`, with read concern snapshot, once an upgrade is finalised: the `feeds` that together have every change up
/// to that time, and those that had `ended` by then. With `startAfter: TOKEN` it fails unless they all reach back to there.
pub(super) async fn list_feeds(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let start = call.arguments.optional::<&RawDocument>("startAfter")?.map(ResumeToken::from_document).transpose()?;
    call.finish_arguments()?;
    if let Some(list) = Box::pin(operation.admin().list_feeds(start)).await? {
        call.reply.array("feeds", list.feeds.iter().map(String::as_str), Writer::string);
        call.reply.array("ended", list.ended.iter().map(String::as_str), Writer::string);
    }
    Ok(())
}

/// `{readChangeFeed: "group", startAfter: TOKEN, through: TIME}`: the next `events` that committed in that group, for an archive, and
/// a `resumeToken` to go on from. It never waits for more. `through` is optional.
pub(super) async fn read_feed(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.require(|user| [Action::Read, Action::Watch].into_iter().all(|action| user.may_on_any_database(action)))?;
    let (group, start) = (call.subject()?, ResumeToken::from_document(call.arguments.required("startAfter")?)?);
    let through = call.arguments.optional("through")?;
    call.finish_arguments()?;
    let page = Box::pin(operation.admin().read_feed(group, start, through)).await?;
    call.reply.array("events", page.events.iter().map(|event| event.as_bytes()), Writer::document);
    call.reply.document("resumeToken", page.next.to_document().as_bytes());
    Ok(())
}
