//! The `config` database: the catalog, shown read-only in the shape that MongoDB's tools know.

use std::collections::BTreeMap;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::{Error, Filter, Projection, Sort, namespaces, trusted};
use waybill_protocol::Document;
use waybill_router::{CollectionInfo, Find, Operation, Result};

use super::collections::{matching, uuid};

pub(crate) const CONFIG_DATABASE: &str = "config";

pub(super) async fn find(operation: &mut Operation, namespace: &str, find: &Find) -> Result<Vec<Document>> {
    let filter = Filter::parse(trusted(&find.query.filter))?;
    let mut found = matching(documents(operation, namespace).await?, &filter)?;
    if let Some(sort) = &find.query.sort {
        let sort = Sort::parse(trusted(sort))?;
        let keyed = found.into_iter().map(|document| Ok((sort.key(trusted(&document))?, document)));
        let mut keyed = keyed.collect::<Result<Vec<_>, Error>>()?;
        keyed.sort();
        found = keyed.into_iter().map(|(_, document)| document).collect();
    }
    let window = found.into_iter().skip(find.skip as usize).take(find.limit.unwrap_or(u64::MAX) as usize);
    let Some(projection) = &find.projection else { return Ok(window.collect()) };
    let projection = Projection::parse(trusted(projection))?;
    window.map(|document| Ok(owned(projection.apply(trusted(&document), &filter)?))).collect()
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
    Ok(match namespace {
        "config.shards" => shards(operation).await?,
        "config.version" => vec![rawdoc! { "_id": 1 }],
        // Shells take a missing setting to mean that ranges split and move by themselves.
        "config.settings" => vec![
            rawdoc! { "_id": "balancer", "mode": "off", "stopped": true },
            rawdoc! { "_id": "autosplit", "enabled": false },
        ],
        "config.databases" => {
            operation.list_databases().await?.into_iter().map(|name| rawdoc! { "_id": name }).collect()
        }
        "config.collections" => operation.list_collections(None).await?.iter().filter_map(collection).collect(),
        "config.chunks" => operation.list_collections(None).await?.iter().flat_map(chunks).collect(),
        _ => Vec::new(),
    })
}

pub(super) async fn shards(operation: &mut Operation) -> Result<Vec<RawDocumentBuf>> {
    let shards = operation.list_groups().await?.into_iter().map(|group| {
        let host = format!("{}/{}", group.name, group.addresses.join(","));
        rawdoc! { "_id": group.name, "host": host, "state": 1 }
    });
    Ok(shards.collect())
}

fn collection(collection: &CollectionInfo) -> Option<RawDocumentBuf> {
    let key = trusted(collection.shard_key.as_ref()?).to_owned();
    Some(rawdoc! { "_id": collection.namespace.as_str(), "uuid": uuid(collection), "key": key })
}

fn chunks(collection: &CollectionInfo) -> impl Iterator<Item = RawDocumentBuf> {
    let ranges = if collection.shard_key.is_some() { &collection.ranges[..] } else { &[] };
    ranges.iter().enumerate().map(|(place, range)| {
        rawdoc! {
            "_id": format!("{}-{place}", collection.namespace),
            "ns": collection.namespace.as_str(),
            "uuid": uuid(collection),
            "min": trusted(&range.min).to_owned(),
            "max": trusted(&range.max).to_owned(),
            "shard": range.group.as_str(),
        }
    })
}

fn owned(document: RawDocumentBuf) -> Document {
    document.into_bytes().into()
}
