//! Making, dropping and listing collections and databases. A database exists for as long as it has a collection.

use bson::raw::{CStr, CString};
use bson::{Binary, RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::Action;
use waybill_document::{
    Code, Collation, Error, Filter, IndexSpec, MetaField, Validator, WORK_MAX, WorkMeter, compare, field, trusted,
};
use waybill_protocol::{Document, IMAGES_OPTION, READ_ONLY_OPTION, RESTORING_OPTION};
use waybill_router::{CollectionInfo, IndexChoice, Listing, Modification, Operation, Result, View, ViewChange};

use super::reads::{collation, listing_cursor_option};
use super::statistics::database_entry;
use crate::arguments::Arguments;
use crate::call::{Call, check_database, writable};
use crate::reply;
use crate::writer::Writer;

/// As in MongoDB since 7.0, making a collection that is there already succeeds, except in a transaction.
pub(super) async fn create(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.writable_namespace()?;
    let checks_nesting = call.arguments.optional("checkNesting")?.unwrap_or(true);
    let replaces_view = !checks_nesting && call.arguments.flag("replaceView")?;
    if let Some(view) = take_view(call)? {
        call.require_for_view(Action::CreateCollection, &namespace, &view)?;
        let change = if checks_nesting {
            ViewChange::Create
        } else if replaces_view {
            call.require_for_view(Action::DropCollection, &namespace, &view)?;
            ViewChange::RestoreOver
        } else {
            ViewChange::Restore
        };
        return operation.ddl().define_view(&namespace, view, change).await;
    }
    let collation = collation(&mut call.arguments)?.unwrap_or_default();
    // Restoring tools spell out the index that every collection has.
    if let Some(index) = call.arguments.optional::<&RawDocument>("idIndex")?
        && IndexSpec::parse(index)?.inheriting(collation) != IndexSpec::collated_id(collation)
    {
        return Err(Error::new(Code::BadValue, "idIndex must be the ordinary index on _id").into());
    }
    // Old dumps have this. It tuned a storage engine that MongoDB has since dropped.
    call.arguments.ignore::<i64>(&["flags"])?;
    let mut options = trusted(&take_options(call, false)?).to_owned();
    if !collation.is_simple() {
        options.append(cstr!("collation"), collation.to_document());
    }
    if call.arguments.loose_flag("capped")? {
        options.append(cstr!("capped"), true);
        take_cap(&mut call.arguments, ["size", "max"], &mut options)?;
    }
    if let Some(series) = call.arguments.optional::<&RawDocument>("timeseries")? {
        options.append(cstr!("timeseries"), series);
    }
    if let Some(index) = take_clustered_index(&mut call.arguments, &options)? {
        options.append(cstr!("clusteredIndex"), index);
    }
    take_lifetime(&mut call.arguments, &mut options)?;
    // A restore gives the options as they were stored.
    let sorts = if checks_nesting {
        !call.arguments.optional::<bool>(MetaField::KEEP_ORDER.as_str())?.unwrap_or(false)
    } else {
        call.arguments.flag(MetaField::MARK)?
    };
    call.finish_arguments()?;
    let options = MetaField::marking(&options, sorts).into_bytes().into();
    if checks_nesting {
        operation.ddl().create_with_options(&namespace, options).await
    } else {
        operation.ddl().create_as_it_was(&namespace, options).await
    }
}

pub(super) async fn rename_collection(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (from, to) = (writable(call.subject()?)?, writable(call.arguments.required("to")?)?);
    let drop_target = call.arguments.flag("dropTarget")?;
    call.arguments.ignore::<bool>(&["stayTemp"])?;
    // Our own, for a restore.
    let only_if_closed = call.arguments.flag("onlyIfClosed")?;
    call.finish_arguments()?;
    match drop_target && only_if_closed {
        true => operation.ddl().rename_over_closed(from, to).await,
        false => operation.ddl().rename_collection(from, to, drop_target).await,
    }
}

/// `collMod`.
pub(super) async fn modify(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.writable_namespace()?;
    let has_pipeline = call.arguments.peek("pipeline").is_some();
    if let Some(view) = take_view(call)? {
        // An empty pipeline would show all that the view was made to hide. MongoDB refuses this too, if it has users.
        if !has_pipeline {
            let message = "Must specify both 'viewOn' and 'pipeline' when modifying a view";
            return Err(Error::new(Code::InvalidOptions, message).into());
        }
        call.require_for_view(Action::CollMod, &namespace, &view)?;
        return operation.ddl().define_view(&namespace, view, ViewChange::Replace).await;
    }
    let mut options = trusted(&take_options(call, true)?).to_owned();
    take_cap(&mut call.arguments, ["cappedSize", "cappedMax"], &mut options)?;
    take_lifetime(&mut call.arguments, &mut options)?;
    let options: Document = options.into_bytes().into();
    let read_only = call.arguments.optional(READ_ONLY_OPTION.as_str())?;
    let index = call.arguments.optional::<&RawDocument>("index")?;
    let index = index.map(|index| read_index_change(call.arguments.nested("collMod.index", index)?)).transpose()?;
    call.finish_arguments()?;
    if let Some((choice, changes)) = index.as_ref().filter(|(_, changes)| field(trusted(changes), "unique").is_some()) {
        if trusted(changes).iter().count() > 1 || !trusted(&options).is_empty() || read_only.is_some() {
            return Err(
                Error::new(Code::InvalidOptions, "'unique' cannot be combined with any other modification").into()
            );
        }
        if operation.ddl().make_index_unique(&namespace, choice.clone()).await? {
            call.reply.boolean("unique_new", true);
        }
        return Ok(());
    }
    let changes = index.as_ref().map(|(_, changes)| changes.clone());
    let before = operation.ddl().modify_collection(&namespace, Modification { options, index, read_only }).await?;
    let Some((before, changes)) = before.zip(changes) else { return Ok(()) };
    let mut report = RawDocumentBuf::new();
    for (name, new) in trusted(&changes).iter().flatten() {
        let unset = match name.as_str() {
            "global" => Some(RawBsonRef::String("auto")),
            _ => new.as_bool().map(|_| RawBsonRef::Boolean(false)),
        };
        let old = field(trusted(&before), name.as_str()).or(unset);
        for (age, value) in [("old", old), ("new", Some(new))] {
            if let (Ok(name), Some(value)) = (CString::try_from(format!("{name}_{age}")), value) {
                report.append(name, value);
            }
        }
    }
    call.reply.fields(&report);
    Ok(())
}

/// `names` are the command's own for the two limits.
fn take_cap(arguments: &mut Arguments, names: [&str; 2], options: &mut RawDocumentBuf) -> Result<(), Error> {
    for (name, option) in names.into_iter().zip([cstr!("size"), cstr!("max")]) {
        if let Some(limit) = arguments.optional::<i64>(name)? {
            options.append(option, i32::try_from(limit).map_or(RawBsonRef::Int64(limit), RawBsonRef::Int32));
        }
    }
    Ok(())
}

/// Every collection is stored by `_id`, so this only names that index.
fn take_clustered_index(arguments: &mut Arguments, others: &RawDocument) -> Result<Option<RawDocumentBuf>, Error> {
    if arguments.peek("clusteredIndex").is_none_or(|index| index.as_document().is_none()) {
        return Ok(None);
    }
    let index = arguments.required("clusteredIndex")?;
    let mut fields = arguments.nested("create.clusteredIndex", index)?;
    let (key, is_unique): (&RawDocument, bool) = (fields.required("key")?, fields.required("unique")?);
    let name = fields.optional("name")?.unwrap_or(IndexSpec::primary().name());
    fields.ignore::<i64>(&["v"])?;
    fields.finish()?;
    if !is_unique {
        return Err(Error::new(Code(5979700), "The clusteredIndex option requires unique: true to be specified"));
    } else if compare(key.into(), (&rawdoc! { "_id": 1 }).into())?.is_ne() {
        return Err(Error::new(Code::InvalidIndexSpecificationOption, "The clusteredIndex's key must be {_id: 1}"));
    } else if ["capped", "timeseries"].iter().any(|kind| field(others, kind).is_some()) {
        return Err(Error::new(Code::InvalidOptions, "'clusteredIndex' is not allowed with 'capped' or 'timeseries'"));
    }
    Ok(Some(rawdoc! { "v": 2, "key": { "_id": 1 }, "name": name, "unique": true }))
}

fn take_lifetime(arguments: &mut Arguments, options: &mut RawDocumentBuf) -> Result<(), Error> {
    let lifetime = arguments.optional::<RawBsonRef>("expireAfterSeconds")?;
    lifetime.into_iter().for_each(|lifetime| options.append(cstr!("expireAfterSeconds"), lifetime));
    Ok(())
}

/// If the command defines a view, it may do nothing else.
fn take_view(call: &mut Call) -> Result<Option<View>, Error> {
    let Some(source) = call.arguments.optional::<&str>("viewOn")? else { return Ok(None) };
    call.arguments.refuse_null(&["pipeline"])?;
    let stages = call.arguments.optional("pipeline")?.unwrap_or_default();
    let collation = if call.name == "create" { collation(&mut call.arguments)? } else { None };
    call.finish_arguments()?;
    if call.options.in_transaction {
        return Err(Error::new(Code::OperationNotSupportedInTransaction, "Cannot create a view in a transaction."));
    }
    Ok(Some(View { source: source.to_owned(), stages, collation: collation.unwrap_or(Collation::SIMPLE) }))
}

fn read_index_change(mut fields: Arguments) -> Result<(IndexChoice, Document), Error> {
    let choice = match (fields.optional::<&str>("name")?, fields.optional("keyPattern")?) {
        (Some(name), None) => IndexChoice::Names(vec![name.to_owned()]),
        (None, Some(key)) => IndexChoice::Key(key),
        _ => return Err(Error::new(Code::InvalidOptions, "Must specify either index name or key pattern.")),
    };
    if fields.peek("unique").is_some_and(|unique| unique != RawBsonRef::Boolean(true)) {
        return Err(Error::new(Code::BadValue, "'unique' can only be set to true"));
    }
    if let Some(seconds) = fields.peek("expireAfterSeconds")
        && fields.convert::<i64>("expireAfterSeconds", seconds)? < 0
    {
        return Err(Error::new(Code::InvalidOptions, "expireAfterSeconds cannot be less than 0"));
    }
    let changes = take_all(&mut fields, &["expireAfterSeconds", "hidden", "global", "prepareUnique", "unique"])?;
    fields.finish()?;
    if trusted(&changes).is_empty() {
        return Err(Error::new(
            Code::InvalidOptions,
            "no expireAfterSeconds, hidden, global, prepareUnique or unique field",
        ));
    }
    Ok((choice, changes))
}

/// The options that `create` and `collMod` share. A new collection lists none that is turned off.
fn take_options(call: &mut Call, is_change: bool) -> Result<Document, Error> {
    // A closed collection stops every backup of the cluster.
    if call.arguments.peek(RESTORING_OPTION).is_some() {
        call.require(|user| user.may_on_cluster(Action::Restore))?;
    }
    let arguments = &mut call.arguments;
    let mut options = trusted(&take_all(arguments, &Validator::OPTIONS)?).to_owned();
    if let Some(images) = arguments.optional(IMAGES_OPTION)? {
        let mut images = arguments.nested(IMAGES_OPTION, images)?;
        let is_enabled: bool = images.required("enabled")?;
        images.finish()?;
        if is_enabled || is_change {
            options.append(<&CStr>::try_from(IMAGES_OPTION)?, rawdoc! { "enabled": is_enabled });
        }
    }
    match arguments.optional::<&str>(RESTORING_OPTION)? {
        Some("off") if !is_change => {}
        Some("adding") if is_change => {
            return Err(Error::new(
                Code::BadValue,
                "a restore discards a collection that is \"adding\", so only a new one can be",
            ));
        }
        Some(stage @ ("adding" | "replacing" | "off")) => options.append(<&CStr>::try_from(RESTORING_OPTION)?, stage),
        Some(_) => return Err(Error::new(Code::BadValue, "'restoring' must be \"adding\", \"replacing\" or \"off\"")),
        None => {}
    }
    Ok(options.into_bytes().into())
}

/// Those of these arguments that were given, as a document.
fn take_all(arguments: &mut Arguments, names: &[&str]) -> Result<Document, Error> {
    let mut taken = RawDocumentBuf::new();
    for &name in names {
        if let Some(value) = arguments.optional::<RawBsonRef>(name)? {
            taken.append(<&CStr>::try_from(name)?, value);
        }
    }
    Ok(taken.into_bytes().into())
}

pub(super) async fn drop(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.writable_namespace()?;
    let is_for_placeholder = call.arguments.flag("ifPlaceholder")?;
    let (only_if_closed, only_if_view) = (call.arguments.flag("onlyIfClosed")?, call.arguments.flag("onlyIfView")?);
    call.finish_arguments()?;
    if is_for_placeholder {
        operation.ddl().drop_placeholder(&namespace).await?;
    } else if only_if_closed {
        operation.ddl().drop_closed(&namespace).await?;
    } else if only_if_view {
        operation.ddl().drop_view(&namespace).await?;
    } else if let Some(dropped) = operation.ddl().drop_collection(&namespace).await? {
        call.reply.count("nIndexesWas", dropped.indexes.len() as u64).string("ns", &namespace);
    }
    Ok(())
}

pub(super) async fn drop_database(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    check_database(call.database)?;
    if call.subject::<i64>()? != 1 {
        let message = "dropDatabase takes only the value 1, and drops the database that it is sent to";
        return Err(Error::new(Code(5255100), message).into());
    }
    call.finish_arguments()?;
    operation.ddl().drop_database(call.database).await?;
    call.reply.string("dropped", call.database);
    Ok(())
}

pub(super) async fn list_collections(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    check_database(call.database)?;
    call.subject.ignore();
    let filter = Filter::parse(trusted(&call.arguments.document_or_empty("filter")?))?;
    let (name_only, batching) = (call.arguments.flag("nameOnly")?, listing_cursor_option(&mut call.arguments)?);
    let own_only = call.arguments.flag("authorizedCollections")? && name_only;
    call.finish_arguments()?;
    let sees_all = call.user_may(|user| user.may(Action::ListCollections, call.database));
    call.require(|user| sees_all || own_only && user.has_part_in(call.database))?;
    let is_shown = |name: &str| sees_all || call.user_may(|user| user.has_privilege_on(call.database, name));

    let entries = loop {
        if let Some(entries) = gather(operation, call.database, name_only, &filter, is_shown).await? {
            break entries;
        }
    };
    let namespace = format!("{}.$cmd.listCollections", call.database);
    let batch = operation.cursor_over_listing(&namespace, entries, batching).await?;
    reply::first_batch(call.reply, &namespace, &batch, None);
    Ok(())
}

/// Large definitions are fetched one at a time. `None` if such a collection has left its name meanwhile.
async fn gather(
    operation: &mut Operation,
    database: &str,
    name_only: bool,
    filter: &Filter,
    is_shown: impl Fn(&str) -> bool,
) -> Result<Option<Listing>> {
    let (names, contents) = match name_only {
        true => (operation.ddl().list_names(database).await?, Default::default()),
        false => (Default::default(), operation.ddl().list_contents(Some(database)).await?),
    };
    let (mut entries, mut work) = (operation.begin_listing(), 0);
    let mut offer = |entry: RawDocumentBuf| {
        let meter = WorkMeter::start();
        let matches = is_shown(entry.get_str("name")?) && filter.matches(&entry)?;
        work += meter.read();
        if work > WORK_MAX {
            return Err(Error::new(Code::ExceededMemoryLimit, "the filter takes too much work to apply to this list"));
        }
        if matches { entries.push(entry) } else { Ok(()) }
    };
    names.collections.iter().try_for_each(|it| offer(name_and_type(it, type_of(names.time_series.contains(it)))))?;
    names.views.iter().try_for_each(|namespace| offer(name_and_type(namespace, "view")))?;
    for mut collection in contents.collections {
        if collection.is_abridged {
            match operation.ddl().describe_collection(&collection.namespace).await? {
                Some(whole) if whole.id == collection.id => collection = whole,
                _ => return Ok(None),
            }
        }
        offer(describe(&collection))?;
    }
    for (namespace, mut view) in contents.views {
        if view.is_none() {
            view = operation.ddl().describe_view(&namespace).await?;
        }
        // It may have been dropped.
        view.into_iter().try_for_each(|view| offer(describe_view(&namespace, &view)))?;
    }
    Ok(Some(entries))
}

fn name_and_type(namespace: &str, kind: &str) -> RawDocumentBuf {
    rawdoc! { "name": namespace.split_once('.').map_or("", |(_, name)| name), "type": kind }
}

fn type_of(is_time_series: bool) -> &'static str {
    if is_time_series { "timeseries" } else { "collection" }
}

/// MongoDB's has no index on `_id`, and refuses a dump that lists one.
pub(super) fn is_time_series(collection: &CollectionInfo) -> bool {
    field(trusted(&collection.options), "timeseries").is_some()
}

fn describe(collection: &CollectionInfo) -> RawDocumentBuf {
    let mut entry = name_and_type(&collection.namespace, type_of(is_time_series(collection)));
    entry.append(cstr!("options"), MetaField::marking(trusted(&collection.options), false));
    let mut info = rawdoc! { "readOnly": collection.is_read_only, "uuid": uuid(collection) };
    // Whoever may replace a collection may not be allowed to read `config.tags`.
    if !collection.zone_ranges.is_empty() {
        info.append(cstr!("hasZones"), true);
    }
    if MetaField::keeps_order(trusted(&collection.options)) {
        info.append(MetaField::KEEP_ORDER, true);
    }
    entry.append(cstr!("info"), info);
    if let Some(primary) = collection.indexes.first().filter(|_| !is_time_series(collection)) {
        entry.append(cstr!("idIndex"), trusted(primary));
    }
    entry
}

fn describe_view(namespace: &str, view: &View) -> RawDocumentBuf {
    let mut entry = name_and_type(namespace, "view");
    entry.append(cstr!("options"), view.to_options());
    entry.append(cstr!("info"), rawdoc! { "readOnly": true });
    entry
}

/// Tools join the config database's collections by this.
pub(super) fn uuid(collection: &CollectionInfo) -> Binary {
    waybill_catalog::uuid_of(collection.id)
}

pub(super) async fn list_databases(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.subject.ignore();
    let filter = Filter::parse(trusted(&call.arguments.document_or_empty("filter")?))?;
    let name_only = call.arguments.loose_flag("nameOnly")?;
    let own_only = call.arguments.optional("authorizedDatabases")?;
    call.finish_arguments()?;
    call.require(|user| own_only != Some(false) || user.may_on_cluster(Action::ListDatabases))?;

    let mut names = operation.ddl().list_databases().await?;
    names.retain(|name| call.user_may(|user| user.may_on_cluster(Action::ListDatabases) || user.has_part_in(name)));
    let mut entries = Vec::new();
    for name in names {
        entries.push(if name_only {
            rawdoc! { "name": name }
        } else {
            database_entry(operation, &name).await?
        });
    }
    let entries = matching(entries, &filter)?;
    call.reply.array("databases", entries.iter().map(|entry| &entry[..]), Writer::document);
    if !name_only {
        let bytes: i64 = entries.iter().filter_map(|entry| trusted(entry).get_i64("sizeOnDisk").ok()).sum();
        call.reply.long("totalSize", bytes).long("totalSizeMb", bytes >> 20);
    }
    Ok(())
}

pub(super) fn matching(
    documents: impl IntoIterator<Item = RawDocumentBuf>,
    filter: &Filter,
) -> Result<Vec<Document>, Error> {
    let (mut kept, meter) = (Vec::new(), WorkMeter::start());
    for document in documents {
        meter.check()?;
        if filter.matches(&document)? {
            kept.push(document.into_bytes().into());
        }
    }
    Ok(kept)
}
