//! The `config` database: the catalog, shown read-only in the shape that MongoDB's tools know.

use std::collections::BTreeMap;

use bson::{RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Error, Filter, Projection, namespaces, trusted};
use waybill_protocol::Document;
use waybill_router::{BalancerSettings, CollectionInfo, Find, Operation, Result};

use super::collections::{matching, uuid};

pub(crate) const CONFIG_DATABASE: &str = "config";

pub(super) async fn find(operation: &mut Operation, namespace: &str, find: &Find) -> Result<Vec<Document>> {
    let filter = Filter::parse(trusted(&find.query.filter))?;
    let mut found = matching(documents(operation, namespace).await?, &filter)?;
    if let Some(sort) = find.query.parsed_sort()? {
        let keyed = found.into_iter().map(|document| Ok((sort.key(trusted(&document))?, document)));
        let mut keyed = keyed.collect::<Result<Vec<_>, Error>>()?;
        keyed.sort();
        found = keyed.into_iter().map(|(_, document)| document).collect();
    }
    let window = found.into_iter().skip(find.skip as usize).take(find.limit.unwrap_or(u64::MAX) as usize);
    let Some(projection) = &find.projection else { return Ok(window.collect()) };
    let projection = Projection::of_query(trusted(projection), &filter)?;
    let meter = waybill_document::WorkMeter::start();
    window
        .map(|document| Ok(owned(meter.check().and_then(|()| projection.apply(trusted(&document), &filter))?)))
        .collect()
}

/// The documents of each collection that the pipeline reads.
pub(super) async fn read_by(
    operation: &mut Operation,
    namespace: &str,
    stages: &[Document],
) -> Result<BTreeMap<String, Vec<RawDocumentBuf>>> {
    let others = namespaces(CONFIG_DATABASE, stages.iter().map(|stage| trusted(stage)));
    let mut given = BTreeMap::new();
    for namespace in others.iter().map(|(other, _)| other.as_str()).chain([namespace]) {
        given.insert(namespace.to_owned(), documents(operation, namespace).await?);
    }
    Ok(given)
}

/// A collection that is not listed here is empty.
async fn documents(operation: &mut Operation, namespace: &str) -> Result<Vec<RawDocumentBuf>> {
    operation.check_reads_the_present("the config database")?;
    Ok(match namespace {
        "config.shards" => shards(operation).await?,
        "config.version" => {
            operation.ddl().list_groups().await?;
            vec![rawdoc! { "_id": 1, "clusterId": operation.ddl().cluster_id()? }]
        }
        "config.settings" => {
            let BalancerSettings { stopped, range_mib, active_window, .. } =
                operation.ddl().balancer_settings().await?;
            let mut balancer =
                rawdoc! { "_id": "balancer", "mode": if stopped { "off" } else { "full" }, "stopped": stopped };
            active_window.iter().for_each(|window| balancer.append(bson::cstr!("activeWindow"), window.to_document()));
            vec![
                balancer,
                rawdoc! { "_id": "autosplit", "enabled": !stopped },
                rawdoc! { "_id": "chunksize", "value": range_mib as i32 },
            ]
        }
        "config.databases" => databases(operation.ddl().list_collections(None).await?),
        // Where shells look for the collections that are being moved.
        "config.locks" => {
            let mut moves = operation.balancer().balancer_status().await?.moves;
            moves.dedup_by(|later, first| later.namespace == first.namespace);
            moves.into_iter().map(|it| rawdoc! { "_id": it.namespace, "state": 2, "when": it.began }).collect()
        }
        "config.collections" => operation.ddl().list_collections(None).await?.iter().filter_map(collection).collect(),
        "config.changelog" => operation.ddl().list_collections(None).await?.iter().flat_map(changes).collect(),
        "config.chunks" => operation.ddl().list_collections(None).await?.iter().flat_map(chunks).collect(),
        "config.tags" => operation.ddl().list_collections(None).await?.iter().flat_map(tags).collect(),
        _ => Vec::new(),
    })
}

pub(super) async fn shards(operation: &mut Operation) -> Result<Vec<RawDocumentBuf>> {
    let shards = operation.ddl().list_groups().await?.into_iter().filter(|group| !group.joining).map(|group| {
        let host = format!("{}/{}", group.name, group.addresses.join(","));
        let mut shard = rawdoc! { "_id": group.name, "host": host, "state": 1 };
        if !group.key_zones.is_empty() {
            shard
                .append(bson::cstr!("tags"), group.key_zones.iter().map(String::as_str).collect::<bson::RawArrayBuf>());
        }
        if group.draining {
            shard.append(bson::cstr!("draining"), true);
        }
        shard
    });
    Ok(shards.collect())
}

/// A database's `primary` is the group of its first unsharded collection, or else of its first range.
fn databases(mut collections: Vec<CollectionInfo>) -> Vec<RawDocumentBuf> {
    let name = |collection: &CollectionInfo| collection.namespace.split('.').next().unwrap_or_default().to_owned();
    collections.sort_by_cached_key(|collection| (name(collection), collection.shard_key.is_some()));
    collections.dedup_by_key(|collection| name(collection));
    collections.iter().map(|first| rawdoc! { "_id": name(first), "primary": first.ranges[0].group.as_str() }).collect()
}

fn collection(collection: &CollectionInfo) -> Option<RawDocumentBuf> {
    let sharding = collection.shard_key.as_ref()?;
    let is_the_key = |index: &RawDocument| index.get_document("key").is_ok_and(|own| own == sharding.key());
    let unique = collection
        .indexes
        .iter()
        .map(|index| trusted(index))
        .any(|index| is_the_key(index) && index.get_bool("unique").unwrap_or(false));
    let mut entry = rawdoc! { "_id": collection.namespace.as_str(), "uuid": uuid(collection) };
    sharding.append_to(&mut entry, bson::cstr!("key"));
    entry.append(bson::cstr!("unique"), unique);
    entry.append(bson::cstr!("noBalance"), collection.is_balancing_off);
    Some(entry)
}

/// Only the moves that finished.
fn changes(collection: &CollectionInfo) -> impl Iterator<Item = RawDocumentBuf> {
    collection.moves.iter().map(|(time, donor)| {
        rawdoc! {
            "_id": format!("{}-{}", collection.namespace, time.0),
            "what": "moveChunk.from",
            "ns": collection.namespace.as_str(),
            "time": bson::DateTime::from_millis(time.to_unix().as_millis() as i64),
            "details": { "from": donor.as_str(), "note": "success" },
        }
    })
}

fn chunks(collection: &CollectionInfo) -> impl Iterator<Item = RawDocumentBuf> {
    let ranges = if collection.shard_key.is_some() { &collection.ranges[..] } else { &[] };
    ranges.iter().enumerate().map(|(place, range)| {
        let mut chunk = rawdoc! {
            "_id": format!("{}-{place}", collection.namespace),
            "ns": collection.namespace.as_str(),
            "uuid": uuid(collection),
            "min": trusted(&range.min).to_owned(),
            "max": trusted(&range.max).to_owned(),
            "shard": range.group.as_str(),
        };
        if range.is_jumbo {
            chunk.append(bson::cstr!("jumbo"), true);
        }
        chunk
    })
}

fn tags(collection: &CollectionInfo) -> impl Iterator<Item = RawDocumentBuf> {
    collection.zone_ranges.iter().map(|range| {
        rawdoc! {
            "_id": { "ns": collection.namespace.as_str(), "min": trusted(&range.min).to_owned() },
            "ns": collection.namespace.as_str(),
            "min": trusted(&range.min).to_owned(),
            "max": trusted(&range.max).to_owned(),
            "tag": range.zone.as_str(),
        }
    })
}

fn owned(document: RawDocumentBuf) -> Document {
    document.into_bytes().into()
}
