//! How large collections and databases are, and whether they are sound.
//!
//! Counts and data sizes are the groups' running tallies at one time, so they are exact, and a monitor which asks every
//! few seconds costs little. Storage sizes are estimates.

use bson::raw::CString;
use bson::{RawArrayBuf, RawBson, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Cap, Code, Error, trusted};
use waybill_router::{CollectionInfo, Extent, GroupSize, Measured, Operation, Result};

use crate::arguments::{Arguments, LooseBool};
use crate::call::{Call, check_database};

/// Of a collection or a database, in one group or in several.
#[derive(Clone, Default)]
struct Figures {
    count: u64,
    data: u64,
    storage: u64,
    indexes: Vec<(String, u64)>,
}

pub(super) async fn coll_stats(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.namespace()?;
    let scale = read_scale(&mut call.arguments)?;
    call.arguments.ignore::<LooseBool>(&["verbose"])?;
    call.finish_arguments()?;
    let (collection, groups) = measure(operation, &namespace).await?.unzip();
    let (groups, cap) = (groups.unwrap_or_default(), collection.as_ref().and_then(cap_of));
    let shards = by_name(groups.iter().map(|(group, figures)| (group, figures.storage_stats(scale, cap))));
    call.reply
        .string("ns", &namespace)
        .boolean("sharded", collection.as_ref().is_some_and(|it| it.shard_key.is_some()));
    call.reply
        .fields(&groups.iter().fold(Figures::default(), |sum, (_, part)| sum.plus(part)).storage_stats(scale, cap));
    call.reply
        .count("nchunks", collection.map_or(0, |it| it.ranges.len() as u64))
        .document("shards", shards.as_bytes());
    Ok(())
}

/// The documents of a `$collStats` stage: one for each group, and one with this router's `latencyStats`.
pub(super) async fn coll_stats_stage(
    call: &Call<'_>,
    operation: &mut Operation,
    mut options: Arguments<'_>,
) -> Result<Vec<RawDocumentBuf>> {
    let namespace = call.namespace()?;
    let wants_count = options.optional::<&RawDocument>("count")?.is_some();
    let scale = options.optional::<&RawDocument>("storageStats")?;
    let scale = scale.map(|storage| read_scale(&mut options.nested("storageStats", storage)?)).transpose()?;
    if options.peek("queryExecStats").is_some() {
        return Err(Error::unsupported("queryExecStats in $collStats").into());
    }
    let latency = options.optional::<&RawDocument>("latencyStats")?;
    let latency = latency.map(|it| latency_stats(call, &namespace, options.nested("latencyStats", it)?)).transpose()?;
    options.finish()?;
    if latency.is_some() && scale.is_none() && !wants_count {
        operation.ddl().describe_collection(&namespace).await?.ok_or_else(|| not_found(&namespace))?;
        return Ok(Vec::from_iter(latency));
    }
    let (collection, groups) = measure(operation, &namespace).await?.ok_or_else(|| not_found(&namespace))?;
    let cap = cap_of(&collection);
    let documents = groups.into_iter().map(|(group, figures)| {
        let mut document = rawdoc! { "ns": namespace.as_str(), "shard": group, "localTime": call.wall_clock() };
        if let Some(scale) = scale {
            document.append(cstr!("storageStats"), figures.storage_stats(scale, cap));
        }
        if wants_count {
            document.append(cstr!("count"), number(figures.count));
        }
        document
    });
    Ok(documents.chain(latency).collect())
}

fn latency_stats(call: &Call<'_>, namespace: &str, mut options: Arguments<'_>) -> Result<RawDocumentBuf, Error> {
    let (with_histograms, shared) = (options.flag("histograms")?, &call.connection.host.shared);
    options.finish()?;
    Ok(rawdoc! {
        "ns": namespace,
        "host": shared.machine.address.as_str(),
        "localTime": call.wall_clock(),
        "latencyStats": RawDocumentBuf::try_from(&shared.queries.latency_stats(namespace, with_histograms))?,
    })
}

/// The documents of a `$queryStats` stage: one for each shape that this router has served.
pub(super) fn query_stats_stage(call: &Call<'_>, options: Arguments<'_>) -> Result<Vec<RawDocumentBuf>, Error> {
    if options.peek("transformIdentifiers").is_some() {
        return Err(Error::unsupported("transformIdentifiers in $queryStats"));
    }
    options.finish()?;
    let shared = &call.connection.host.shared;
    let documents = shared.queries.documents().into_iter().map(|mut document| {
        document.extend(bson::doc! { "host": &shared.machine.address, "asOf": call.wall_clock() });
        Ok(RawDocumentBuf::try_from(&document)?)
    });
    documents.collect()
}

/// The documents of an `$indexStats` stage: one for each index in each group.
pub(super) async fn index_stats_stage(
    call: &Call<'_>,
    operation: &mut Operation,
    options: Arguments<'_>,
) -> Result<Vec<RawDocumentBuf>> {
    options.finish()?;
    let Some(collection) = operation.ddl().describe_collection(&call.namespace()?).await? else {
        return Ok(Vec::new());
    };
    let mut documents = Vec::new();
    for size in operation.admin().measure(&collection).await? {
        let since = bson::DateTime::from_millis(size.counted_since.to_unix().as_millis() as i64);
        let indexes = collection.indexes.iter().zip(&collection.global_states);
        for (((spec, global), (name, _)), uses) in indexes.zip(size.indexes).zip(size.uses) {
            documents.push(rawdoc! {
                "name": name,
                "key": trusted(spec).get_document("key").map_err(Error::from)?.to_owned(),
                "accesses": { "ops": uses as i64, "since": since },
                "shard": size.group.as_str(),
                "spec": trusted(spec).to_owned(),
                "global": global.as_str(),
            });
        }
    }
    Ok(documents)
}

/// The documents of a `$shardedDataDistribution` stage: one for each sharded collection.
pub(super) async fn distribution_stage(
    operation: &mut Operation,
    options: Arguments<'_>,
) -> Result<Vec<RawDocumentBuf>> {
    options.finish()?;
    let mut documents = Vec::new();
    for (collection, sizes) in operation.admin().figures(Extent::Sharded).await?.collections {
        let shards = by_group(sizes).into_iter().map(|(group, Figures { count, data, .. })| {
            rawdoc! { "shardName": group, "numOwnedDocuments": number(count), "ownedSizeBytes": number(data) }
        });
        documents.push(rawdoc! { "ns": collection.namespace.as_str(), "shards": shards.collect::<RawArrayBuf>() });
    }
    Ok(documents)
}

pub(super) async fn db_stats(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    check_database(call.database)?;
    if call.subject.get().as_str().is_some() {
        return Err(Error::new(Code::InvalidNamespace, "dbStats describes the database that it is sent to").into());
    }
    let scale = read_scale(&mut call.arguments)?;
    call.arguments.ignore::<LooseBool>(&["freeStorage"])?;
    call.finish_arguments()?;
    let Measured { collections, views } = operation.admin().figures(Extent::Database(call.database)).await?;
    let (collections, sizes): (Vec<_>, Vec<_>) = collections.into_iter().unzip();
    let total = sizes.into_iter().flat_map(by_group).fold(Figures::default(), |sum, (_, part)| sum.plus(&part));
    let scaled = |bytes: u64| bytes as f64 / scale as f64;
    call.reply.fields(&rawdoc! {
        "db": call.database,
        "collections": number(collections.len() as u64),
        "views": number(views as u64),
        "objects": number(total.count),
        "avgObjSize": total.data as f64 / total.count.max(1) as f64,
        "dataSize": scaled(total.data),
        "storageSize": scaled(total.storage),
        "indexes": number(collections.iter().map(|collection| collection.indexes.len() as u64).sum()),
        "indexSize": scaled(total.index_bytes()),
        "totalSize": scaled(total.storage + total.index_bytes()),
        "scaleFactor": number(scale),
    });
    Ok(())
}

/// A database's entry in `listDatabases`.
pub(super) async fn database_entry(operation: &mut Operation, name: &str) -> Result<RawDocumentBuf> {
    let mut by_group = Vec::new();
    for collection in operation.ddl().list_collections(Some(name)).await? {
        for size in operation.admin().measure(&collection).await? {
            add_to(&mut by_group, &size.group, size.documents + size.indexes.iter().map(|(_, it)| it).sum::<u64>());
        }
    }
    let bytes: u64 = by_group.iter().map(|(_, bytes)| bytes).sum();
    let shards = by_name(by_group.iter().map(|(group, bytes)| (group, *bytes as i64)));
    Ok(rawdoc! { "name": name, "sizeOnDisk": bytes as i64, "empty": bytes == 0, "shards": shards })
}

pub(super) async fn validate(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.namespace()?;
    if call.arguments.loose_flag("repair")? {
        return Err(Error::unsupported("validate with repair; a member mends damage by itself").into());
    }
    if call.arguments.loose_flag("background")? && call.arguments.loose_flag("full")? {
        return Err(Error::new(Code::CommandNotSupported, "validate cannot have both background and full").into());
    }
    // It always reads everything, and never blocks anyone.
    call.arguments.ignore::<LooseBool>(&["full", "scandata", "checkBSONConformance"])?;
    let only_digests = call.arguments.flag("digest")?;
    call.finish_arguments()?;
    let tries_validator = call.may_probe_documents(&namespace);
    if only_digests {
        // A guess at the documents can be tested against it.
        call.require(|_| tries_validator)?;
        let digest = operation.admin().digest(&namespace).await?.ok_or_else(|| not_found(&namespace))?;
        call.reply
            .fields(&rawdoc! { "ns": namespace, "nrecords": number(digest.documents), "digest": digest.to_string() });
        return Ok(());
    }
    let mut found =
        operation.admin().validate(&namespace, tries_validator).await?.ok_or_else(|| not_found(&namespace))?;
    if found.noncompliant > 0 {
        found.warnings.push("Detected one or more documents not compliant with the collection's schema.".to_owned());
    }
    if tries_validator {
        call.reply.count("nNonCompliantDocuments", found.noncompliant);
    } else {
        found.warnings.push("Only a user who may read the documents has them checked against a validator.".to_owned());
    }
    call.reply.fields(&rawdoc! {
        "ns": namespace,
        "nrecords": number(found.documents),
        "nIndexes": number(found.keys.len() as u64),
        "keysPerIndex": by_name(found.keys.iter().map(|(index, keys)| (index, number(*keys)))),
        "valid": found.errors.is_empty(),
        "warnings": found.warnings.into_iter().collect::<RawArrayBuf>(),
        "errors": found.errors.into_iter().collect::<RawArrayBuf>(),
    });
    Ok(())
}

/// `None` if there is no such collection. A view is refused.
async fn measure(
    operation: &mut Operation,
    namespace: &str,
) -> Result<Option<(CollectionInfo, Vec<(String, Figures)>)>> {
    while operation.ddl().describe_collection(namespace).await?.is_some() {
        if let Some((collection, sizes)) =
            operation.admin().figures(Extent::Collection(namespace)).await?.collections.pop()
        {
            return Ok(Some((collection, by_group(sizes))));
        }
    }
    Ok(None)
}

fn cap_of(collection: &CollectionInfo) -> Option<Cap> {
    Cap::of_options(trusted(&collection.options)).ok().flatten()
}

fn by_group(sizes: Vec<GroupSize>) -> Vec<(String, Figures)> {
    let figures = sizes.into_iter().map(|GroupSize { group, documents: storage, indexes, tally, .. }| {
        (group, Figures { count: tally.documents, data: tally.bytes, storage, indexes })
    });
    figures.collect()
}

impl Figures {
    fn plus(mut self, other: &Self) -> Self {
        self.count += other.count;
        self.data += other.data;
        self.storage += other.storage;
        other.indexes.iter().for_each(|(name, bytes)| add_to(&mut self.indexes, name, *bytes));
        self
    }

    fn index_bytes(&self) -> u64 {
        self.indexes.iter().map(|(_, bytes)| bytes).sum()
    }

    fn storage_stats(&self, scale: u64, cap: Option<Cap>) -> RawDocumentBuf {
        let mut stats = rawdoc! {
            "size": number(self.data / scale),
            "count": number(self.count),
            "avgObjSize": number(self.data / self.count.max(1)),
            "numOrphanDocs": 0,
            "storageSize": number(self.storage / scale),
            "capped": cap.is_some(),
            "nindexes": number(self.indexes.len() as u64),
            "totalIndexSize": number(self.index_bytes() / scale),
            "indexSizes": by_name(self.indexes.iter().map(|(name, bytes)| (name, number(bytes / scale)))),
            "totalSize": number((self.storage + self.index_bytes()) / scale),
            "scaleFactor": number(scale),
        };
        if let Some(cap) = cap {
            stats.append(cstr!("max"), number(cap.documents().unwrap_or(0)));
            stats.append(cstr!("maxSize"), number(cap.bytes() / scale));
        }
        stats
    }
}

fn add_to(sums: &mut Vec<(String, u64)>, name: &str, bytes: u64) {
    match sums.iter_mut().find(|(other, _)| other == name) {
        Some((_, sum)) => *sum += bytes,
        None => sums.push((name.to_owned(), bytes)),
    }
}

fn by_name<'a, T: Into<RawBson>>(entries: impl Iterator<Item = (&'a String, T)>) -> RawDocumentBuf {
    entries.filter_map(|(name, value)| Some((CString::try_from(name.clone()).ok()?, value.into()))).collect()
}

/// In the narrower integer type if it fits, as MongoDB gives figures.
fn number(value: u64) -> RawBson {
    i32::try_from(value).map_or(RawBson::Int64(value as i64), RawBson::Int32)
}

fn read_scale(arguments: &mut Arguments) -> Result<u64, Error> {
    let scale = Some(arguments.optional("scale")?.unwrap_or(1)).filter(|scale| *scale > 0);
    scale.ok_or_else(|| Error::new(Code::BadValue, "scale has to be >= 1"))
}

fn not_found(namespace: &str) -> Error {
    Error::new(Code::NamespaceNotFound, format!("Collection [{namespace}] not found."))
}
