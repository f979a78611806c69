//! What `waybill backup`, `restore` and `import` need beyond MongoDB's commands.

use std::collections::BTreeSet;

use bson::{RawArrayBuf, RawBsonRef, RawDocumentBuf, cstr, rawdoc};
use bytes::Bytes;
use waybill_catalog::{Action, STAGING_DATABASE, database_of};
use waybill_document::{Code, Digest, Error, trusted};
use waybill_protocol::Slice;
use waybill_router::{
    CollectionInfo, Erasure, ListedOutcomes, Operation, Permit, Result, SliceCuts, SlicePage, SnapshotPage,
};

use super::reads::listing_cursor_option;
use crate::arguments::Arguments;
use crate::call::{Call, check_database};
use crate::reply;
use crate::writer::Writer;

/// It is stored with each session that the restore erases.
const BACKUP_NAME_BYTES_MAX: usize = 256;
const DIGESTED_PAGES_MAX: usize = 8;
/// An array's item begins with its type and its number.
const ITEM_HEADER_BYTES_MAX: usize = 9;

/// `{holdSnapshot: 1}` picks a time. With read concern snapshot at that time, it renews the hold.
pub(super) async fn hold_snapshot(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.finish_arguments()?;
    let time = operation.admin().hold_snapshot().await?;
    let date = rawdoc! { "wallTime": call.worker().date() };
    call.reply.timestamp("atClusterTime", time).fields(&date);
    Ok(())
}

/// `{noteBackup: date}` records that a backup of that time is complete, for the console and the metrics.
/// With `continuous`, an archive has reached that time.
pub(super) async fn note_backup(call: &mut Call<'_>) -> Result<()> {
    let taken =
        call.subject.get().as_datetime().ok_or_else(|| Error::new(Code::TypeMismatch, "noteBackup takes a date"))?;
    let is_continuous = call.arguments.flag("continuous")?;
    call.finish_arguments()?;
    call.worker().note_backup(taken, is_continuous).await
}

/// `{listSnapshot: 1}` gives a cursor over the collections, views and users of the snapshot's time.
/// `withTemporary` adds the collections that a `$out` was filling, and `onlyUsers` leaves all but users and roles out.
pub(super) async fn list_snapshot(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let batching = listing_cursor_option(&mut call.arguments)?;
    let with_temporary = call.arguments.flag("withTemporary")?;
    let only_users = call.arguments.flag("onlyUsers")?;
    call.finish_arguments()?;
    let listing = if only_users {
        operation.admin().list_users_in_snapshot().await?
    } else {
        operation.admin().list_snapshot().await?
    };
    let mut entries = operation.begin_listing();
    let temporary = listing.temporary.into_iter().filter(|_| with_temporary).map(|it| (it, true));
    for (listed, is_temporary) in listing.collections.into_iter().map(|it| (it, false)).chain(temporary) {
        let whole =
            if listed.is_abridged { operation.admin().describe_in_snapshot(&listed.namespace).await? } else { listed };
        let mut entry = describe(&whole);
        entry.append(cstr!("identity"), operation.ddl().identity_of(whole.id)?);
        if is_temporary {
            entry.append(cstr!("temporary"), true);
        }
        entries.push(entry)?;
    }
    for (name, listed) in listing.views {
        let view = match listed {
            Some(view) => view,
            None => operation.admin().view_in_snapshot(&name).await?,
        };
        entries.push(rawdoc! { "ns": name, "options": view.to_options() })?;
    }
    for role in listing.principals.custom_roles() {
        entries.push(role.describe())?;
    }
    for user in listing.principals.users() {
        let mut described = user.describe();
        described.append(cstr!("credentials"), user.credentials());
        entries.push(described)?;
    }
    let namespace = "admin.$cmd.listSnapshot";
    let batch = operation.cursor_over_listing(namespace, entries, batching).await?;
    reply::first_batch(call.reply, namespace, &batch, None);
    Ok(())
}

fn describe(collection: &CollectionInfo) -> RawDocumentBuf {
    let groups: BTreeSet<_> = collection.ranges.iter().map(|range| range.group.as_str()).collect();
    let mut entry = rawdoc! {
        "ns": collection.namespace.as_str(),
        "options": trusted(&collection.options).to_owned(),
        "indexes": collection.indexes.iter().map(|index| trusted(index)).collect::<RawArrayBuf>(),
        "groups": groups.into_iter().collect::<RawArrayBuf>(),
        "boundaries": collection.ranges[1..].iter().map(|range| trusted(&range.min)).collect::<RawArrayBuf>(),
    };
    if !collection.zone_ranges.is_empty() {
        entry.append(
            cstr!("zoneRanges"),
            collection.zone_ranges.iter().map(|it| it.to_document()).collect::<RawArrayBuf>(),
        );
    }
    if collection.is_balancing_off {
        entry.append(cstr!("noBalance"), true);
    }
    collection.shard_key.iter().for_each(|sharding| sharding.append_to(&mut entry, cstr!("key")));
    entry
}

/// `{readSnapshot: "collection", group}` reads one group's part, and goes on from `resume`.
///
/// With `slice: {from, until?}`, a secondary reads only those keys, and the reply's `resume` is the next `from`. It also has the
/// documents' `stamps`, and may leave out the bodies of those that have not changed after `since`. With `cutBytes`, it only gives
/// `cuts` that divide the slice.
pub(super) async fn read_snapshot(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (namespace, group) = (call.namespace()?, call.arguments.required::<&str>("group")?);
    let Some(slice) = take_slice(call)? else {
        let page = operation.admin().read_snapshot(&namespace, group, take_resume(call)?).await?;
        reply_with_page(call, &page);
        return Ok(());
    };
    if let Some(bytes_min) = call.arguments.optional("cutBytes")? {
        return cut_slice(call, operation, (&namespace, group), slice, bytes_min).await;
    }
    let since = call.arguments.optional("since")?;
    call.finish_arguments()?;
    let SlicePage { stamps, bodies, resume } = operation.admin().read_slice(&namespace, group, slice, since).await?;
    call.reply.reserve(stamps.len() + bodies.iter().map(|body| body.len() + ITEM_HEADER_BYTES_MAX).sum::<usize>());
    call.reply.binary("stamps", &stamps);
    reply_with_page(call, &SnapshotPage { documents: bodies, resume });
    Ok(())
}

/// `{digestSnapshot: "collection"}` picks a time, and names the groups that then had it. With read concern snapshot at that
/// time and a `group`, it gives the digest of some of that group's part, and goes on as `readSnapshot` does.
pub(super) async fn digest_snapshot(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (namespace, group) = (call.namespace()?, call.arguments.optional::<&str>("group")?);
    if database_of(&namespace) != STAGING_DATABASE {
        // Its `resume` would show keys to a user who may restore, but not read.
        return Err(Error::new(Code::InvalidNamespace, format!("digestSnapshot is only for {STAGING_DATABASE}")).into());
    }
    if let Some(group) = group
        && let Some(slice) = take_slice(call)?
    {
        if let Some(bytes_min) = call.arguments.optional("cutBytes")? {
            return cut_slice(call, operation, (&namespace, group), slice, bytes_min).await;
        }
        call.finish_arguments()?;
        operation.admin().hold_snapshot().await?;
        let (digest, resume) = operation.admin().digest_slice(&namespace, group, slice).await?;
        reply_with_digest(call, digest, resume);
        return Ok(());
    }
    let mut resume = take_resume(call)?;
    let time = operation.admin().hold_snapshot().await?;
    let Some(group) = group else {
        let groups: bson::RawArrayBuf = operation.admin().groups_at(time, &namespace).await?.into_iter().collect();
        call.reply.timestamp("atClusterTime", time).fields(&rawdoc! { "groups": groups });
        return Ok(());
    };
    let mut digest = Digest::default();
    for _ in 0..DIGESTED_PAGES_MAX {
        let page = operation.admin().read_snapshot(&namespace, group, resume).await?;
        page.documents.iter().for_each(|document| digest.add(waybill_document::trusted(document)));
        resume = page.resume;
        if resume.is_none() {
            break;
        }
    }
    reply_with_digest(call, digest, resume);
    Ok(())
}

fn reply_with_digest(call: &mut Call, digest: Digest, resume: Option<Bytes>) {
    call.reply.count("n", digest.documents).string("digest", &digest.to_string());
    resume.iter().for_each(|resume| _ = call.reply.binary("resume", resume));
}

async fn cut_slice(
    call: &mut Call<'_>,
    operation: &mut Operation,
    (namespace, group): (&str, &str),
    slice: Slice,
    bytes_min: u64,
) -> Result<()> {
    call.finish_arguments()?;
    let SliceCuts { cuts, ownership } = operation.admin().cut_slice(namespace, group, slice, bytes_min).await?;
    call.reply.array("cuts", cuts.iter().map(|cut| &cut[..]), Writer::binary).string("ownership", &ownership);
    Ok(())
}

fn take_slice(call: &mut Call) -> Result<Option<Slice>, Error> {
    let Some(bounds) = call.arguments.optional("slice")? else { return Ok(None) };
    let mut bounds = call.arguments.nested("slice", bounds)?;
    let (from, until) = (take_key(&mut bounds, "from")?.unwrap_or_default(), take_key(&mut bounds, "until")?);
    bounds.finish().map(|()| Some(Slice { from, until }))
}

/// `{listOutcomes: 1}` gives what has committed. With read concern snapshot, it gives all that may have by that time, or
/// from the first listing's `sequel` on only what that lacked. With `only`, it gives the `unprepared` among those, the `fences` that keep
/// IDs from committing, or a standby's `journals`.
pub(super) async fn list_outcomes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (only, resume) = (call.arguments.optional("only")?, take_resume(call)?);
    let whole = |SnapshotPage { documents, resume }| ListedOutcomes { documents, resume, sequel: None };
    let ListedOutcomes { documents, resume, sequel } = match only {
        None => operation.admin().list_outcomes(resume).await?,
        Some("unprepared") => operation.admin().list_unprepared_outcomes(resume).await?,
        Some("fences") => whole(operation.admin().list_fences(resume).await?),
        Some("journals") => whole(operation.admin().list_journals(resume).await?),
        Some(_) => return Err(Error::new(Code::BadValue, "'only' is unprepared, fences or journals").into()),
    };
    reply_with_page(call, &SnapshotPage { documents, resume });
    sequel.iter().for_each(|sequel| _ = call.reply.binary("sequel", sequel));
    Ok(())
}

/// `{outlineOutcomes: 1}` names the groups whose outcomes an archive must follow, once an upgrade is finalised. With read concern
/// snapshot, it also gives the documents that are needed to read those.
pub(super) async fn outline_outcomes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.finish_arguments()?;
    if let Some(outline) = operation.admin().outline_outcomes().await? {
        call.reply.array("groups", outline.groups.iter().map(String::as_str), Writer::string);
        call.reply.count("losses", outline.losses.into()).boolean("hasUnrepairedLoss", outline.has_unrepaired_loss);
        reply_with_page(call, &SnapshotPage { documents: outline.documents, resume: None });
    }
    Ok(())
}

/// `{followOutcomes: "group"}` gives what has committed there, and from `resume` on only what has changed. With read concern snapshot,
/// it gives all that may have by that time. Ask for `catalog` last. `fromNow` gives only a `resume` for what will change.
pub(super) async fn follow_outcomes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (group, is_from_now) = (call.subject()?, call.arguments.flag("fromNow")?);
    let page = match take_resume(call)? {
        None if is_from_now => operation.admin().begin_following_outcomes(group).await?,
        resume => operation.admin().follow_outcomes(group, resume).await?,
    };
    for (name, blocks) in [("certain", &page.certain), ("possible", &page.possible), ("packed", &page.packed)] {
        call.reply.array(name, blocks.iter().map(|block| block.as_bytes()), Writer::document);
    }
    call.reply.array("prepared", page.prepared.iter().map(|document| &document[..]), Writer::document);
    call.reply.array("fences", page.fences.iter().map(|document| &document[..]), Writer::document);
    page.relisting.iter().for_each(|bookmark| _ = call.reply.binary("relisting", bookmark));
    call.reply.boolean("hasMore", page.has_more);
    reply_with_page(call, &SnapshotPage { documents: page.documents, resume: page.bookmark });
    Ok(())
}

/// `{restoreOutcomes: [...]}` keeps what `listOutcomes` gave. `unknown` says that the backup of `backupTime` had nothing of the kind.
/// With `lost: true` it keeps none, and only sees that their numbers never run again in a cluster that has lost a group.
pub(super) async fn restore_outcomes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (documents, are_unknown) = (call.subject()?, call.arguments.flag("unknown")?);
    let (backup, are_lost) = (call.arguments.optional("backupTime")?, call.arguments.flag("lost")?);
    call.finish_arguments()?;
    if are_lost {
        return operation.admin().restore_lost_outcomes(documents).await;
    }
    operation.admin().restore_outcomes(documents).await?;
    if are_unknown { operation.admin().set_outcomes_unknown(true, backup).await } else { Ok(()) }
}

/// `{markErasedOutcomes: "backup"}` makes unknown whatever has committed, but for the restored outcomes that name that `backup`.
/// It goes on from `resume`. With `lostAt`, it marks only the transactions that may precede the loss of a group, and with `inPart` too,
/// the backup's among them.
pub(super) async fn mark_erased_outcomes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (backup, is_in_part) = (checked_name(call.subject()?)?, call.arguments.flag("inPart")?);
    let erasure = match call.arguments.optional("lostAt")? {
        Some(time) if is_in_part => Erasure::AllBeforeLoss(time),
        Some(time) => Erasure::BeforeLoss(time),
        None => Erasure::All,
    };
    if let Some(resume) = operation.admin().mark_erased_outcomes(backup, erasure, take_resume(call)?).await? {
        call.reply.binary("resume", &resume);
    }
    Ok(())
}

/// `{unmarkErasedOutcomes: "backup"}` undoes `inPart` for that backup's commits. With `since`, it undoes whatever has marked them for
/// harm after that time. It goes on from `resume`.
pub(super) async fn unmark_erased_outcomes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (backup, since) = (checked_name(call.subject()?)?, call.arguments.optional("since")?);
    if let Some(resume) = operation.admin().unmark_erased_outcomes(backup, since, take_resume(call)?).await? {
        call.reply.binary("resume", &resume);
    }
    Ok(())
}

/// `{lastSharedRestore: 1}` gives the `backup` that a restore with `--part` last finished. `set` then replaces it.
pub(super) async fn last_shared_restore(call: &mut Call<'_>) -> Result<()> {
    let next = call.arguments.optional("set")?.map(checked_name).transpose()?;
    call.finish_arguments()?;
    let backup = call.worker().last_shared_restore(next).await?;
    call.reply.string("backup", &backup);
    Ok(())
}

fn checked_name(backup: &str) -> Result<&str, Error> {
    match backup.len() {
        ..=BACKUP_NAME_BYTES_MAX => Ok(backup),
        _ => Err(Error::new(Code::BadValue, format!("a backup's name has at most {BACKUP_NAME_BYTES_MAX} bytes"))),
    }
}

/// `{forgetUnknownOutcomes: 1}` lets statuses be `aborted` again after the restore of a backup of format 1, the loss of most groups, or a
/// vouching. Send it once nobody will ask about earlier transactions. `backupTime` limits it to one backup.
pub(super) async fn forget_unknown_outcomes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let backup = call.arguments.optional("backupTime")?;
    call.finish_arguments()?;
    operation.admin().set_outcomes_unknown(false, backup).await
}

/// `{restoreBalancer: 1, stopped, chunkSize, activeWindow}` applies a backup's settings of the balancer.
pub(super) async fn restore_balancer(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (stopped, range_mib) = (call.arguments.flag("stopped")?, call.arguments.required("chunkSize")?);
    let window = call.arguments.optional("activeWindow")?.map(waybill_router::ActiveWindow::parse).transpose()?;
    call.finish_arguments()?;
    operation.ddl().restore_balancer(stopped, range_mib, window).await
}

/// `{listLosses: "g1"}` gives a cursor over what that group owned of each collection, each time that it was lost.
pub(super) async fn list_losses(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (group, batching) = (call.subject()?, listing_cursor_option(&mut call.arguments)?);
    call.finish_arguments()?;
    let losses = operation.ddl().list_losses(group).await?;
    let mut entries = operation.begin_listing();
    for loss in losses {
        let mut entry = trusted(&loss.record).to_owned();
        entry.append(cstr!("ns"), loss.namespace);
        entry.append(cstr!("identity"), operation.ddl().identity_of(loss.id)?);
        if let Some(time) = loss.kept_from {
            entry.append(
                cstr!("deletionsKeptFrom"),
                bson::Timestamp { time: time.seconds(), increment: time.increment() },
            );
        }
        loss.shard_key.iter().for_each(|key| entry.append(cstr!("key"), trusted(key)));
        entries.push(entry)?;
    }
    let namespace = "admin.$cmd.listLosses";
    let batch = operation.cursor_over_listing(namespace, entries, batching).await?;
    reply::first_batch(call.reply, namespace, &batch, None);
    Ok(())
}

/// `{noteLossRestored: ID, file, documents}` raises a count in the `progress` of what `listLosses` gave.
pub(super) async fn note_loss_restored(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let record = call.subject()?;
    let (file, documents) = (call.arguments.required("file")?, call.arguments.required("documents")?);
    call.finish_arguments()?;
    operation.ddl().note_loss_restored(record, file, documents).await
}

/// `{listDeletions: TIME}` gives a page of the later deletions that any group has on record. `resume` goes on, however much later.
pub(super) async fn list_deletions(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.require(|user| user.may_on_any_database(Action::Read))?;
    let (after, resume) = (call.subject()?, take_resume(call)?);
    let page = operation.admin().list_deletions(after, resume).await?;
    call.reply.array("documents", page.deletions.iter().map(|it| it.as_bytes()), Writer::document);
    call.reply.binary("resume", &page.resume).timestamp("askedAt", page.asked_at);
    call.reply.timestamp("readUntil", page.read_until).timestamp("missingUntil", page.missing_until);
    Ok(())
}

/// `{releaseDeletions: "g1"}` lets go of the changes that have been kept since that group was lost.
pub(super) async fn release_deletions(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let group = call.subject()?;
    call.finish_arguments()?;
    operation.ddl().release_deletions(group).await
}

/// It is the last argument.
fn take_resume(call: &mut Call) -> Result<Option<Bytes>, Error> {
    let resume = take_key(&mut call.arguments, "resume")?;
    call.finish_arguments().map(|()| resume)
}

fn take_key(arguments: &mut Arguments, name: &str) -> Result<Option<Bytes>, Error> {
    match arguments.optional(name)? {
        Some(RawBsonRef::Binary(key)) => Ok(Some(Bytes::copy_from_slice(key.bytes))),
        Some(_) => Err(Error::new(Code::TypeMismatch, format!("'{name}' must be as an earlier reply gave it"))),
        None => Ok(None),
    }
}

fn reply_with_page(call: &mut Call, page: &SnapshotPage) {
    call.reply.array("documents", page.documents.iter().map(|document| &document[..]), Writer::document);
    if let Some(resume) = &page.resume {
        call.reply.binary("resume", resume);
    }
}

/// `{getPermit: 1}` gives what later commands may carry as their `permit`. With `revoke`, all earlier ones are void.
/// With `fence` too, so are the writes that have already been let through.
pub(super) async fn get_permit(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    check_database(call.database)?;
    call.subject.ignore();
    let (revokes, fences) = (call.arguments.flag("revoke")?, call.arguments.flag("fence")?);
    call.finish_arguments()?;
    if revokes {
        operation.ddl().revoke_permit(call.database).await?;
    }
    if fences {
        operation.ddl().fence_changes(call.database).await?;
    }
    let permit =
        Permit { database: call.database.to_owned(), number: operation.ddl().permit_number(call.database).await? };
    call.reply.document("permit", rawdoc! { "db": call.database, "number": permit.number as i64 }.as_bytes());
    call.reply.long("losses", permit.losses() as i64);
    Ok(())
}
