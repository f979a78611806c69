//! The collections and views at a time between two segments.
//!
//! Events say which there were, starting from the earlier segment's listing. They do not say where its ranges are, so
//! wherever no event comes between that time and the later listing, that listing's definition is used.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use bson::{RawDocument, RawDocumentBuf, Timestamp};
use waybill_catalog::Sharding;
use waybill_document::{Cap, IndexSpec, field};

use super::chunks::each_in;
use super::events::{collection_of, time_of};
use super::layout::{Archive, Segment, show_second};
use super::moment::RestorePoint;
use crate::backup::snapshot::{Listed, Listing};
use crate::client::documents;
use crate::definition::{is_named_by_out, without};
use crate::feed::place_of;

/// A capped collection and a time series make these for themselves.
const UNLISTED_INDEXES: [&str; 2] = [Cap::INDEX, "$time"];

/// A database and a collection.
type Name = (String, String);

struct Catalog<'a> {
    cluster: &'a str,
    entries: BTreeMap<Name, Listed>,
}

pub(super) fn collections_at(archive: &Archive, point: &RestorePoint) -> Result<Vec<Listed>> {
    let (earlier, later) = match &point.segments[..] {
        [.., earlier, later] if point.time < later.time => (earlier, later),
        [.., last] => return Ok(read_listing(archive, last)?.collections),
        [] => bail!("it has no segments"),
    };
    let (before, after) = (read_listing(archive, earlier)?, read_listing(archive, later)?);
    let named = |listed: Listed| ((listed.definition.database.clone(), listed.definition.name.clone()), listed);
    let mut catalog =
        Catalog { cluster: archive.cluster(), entries: before.collections.into_iter().map(named).collect() };
    let (mut redefined_later, mut written_later) = (BTreeSet::new(), BTreeSet::new());
    let mut late_creations = BTreeSet::new();
    for (time, event) in defining_events(archive, later)? {
        let (id, name) = (collection_of(&event), name_in(&event, "ns"));
        // A transaction's collection is described only after its first writes, by events that have one time.
        let is_there =
            name.and_then(|name| catalog.entries.get(&name)).is_some_and(|it| id.is_some() && id_of(it) == id);
        if is_there && event.get_str("operationType")? == "create" {
            late_creations.insert((time, id));
        }
        if time <= point.time || late_creations.contains(&(time, id)) {
            catalog.apply(&event)?;
        } else {
            let names = if field(&event, "documentKey").is_some() { &mut written_later } else { &mut redefined_later };
            names.extend(["ns", "to"].into_iter().filter_map(|place| name_in(&event, place)));
        }
    }
    // No event tells of zones, and documents must stay in them though their collection was renamed or given an index.
    let zoned = after.collections.iter().filter(|it| !it.zone_ranges.is_empty());
    let zoned = BTreeMap::from_iter(zoned.map(|it| (&it.identity, it)));
    for listed in catalog.entries.values_mut() {
        if let Some(later) =
            zoned.get(&listed.identity).filter(|it| it.definition.shard_key == listed.definition.shard_key)
        {
            listed.zone_ranges.clone_from(&later.zone_ranges);
        }
    }
    for (name, listed) in after.collections.into_iter().map(named).filter(|(name, _)| !redefined_later.contains(name)) {
        if catalog.entries.contains_key(&name) || !written_later.contains(&name) {
            catalog.entries.insert(name, listed);
        }
    }
    Ok(catalog.entries.into_values().collect())
}

pub(super) fn users_and_roles_at(archive: &Archive, point: &RestorePoint) -> Result<Vec<RawDocumentBuf>> {
    let (earlier, later) = (&point.last_early, point.segments.last().unwrap_or(&point.last_early));
    let users_and_roles = read_listing(archive, earlier)?.users_and_roles;
    if users_and_roles != read_listing(archive, later)?.users_and_roles {
        let [from, to] = [earlier, later].map(|it| show_second(it.before_unix_ms));
        eprintln!("warning: users or roles changed between {from} and {to}. The archive has them as of {from}");
    }
    Ok(users_and_roles)
}

/// The changes of definitions, and the first write to each collection, in order.
fn defining_events(archive: &Archive, segment: &Segment) -> Result<Vec<(Timestamp, RawDocumentBuf)>> {
    let (mut events, mut first_writes) = (Vec::new(), BTreeMap::<_, (Timestamp, _)>::new());
    each_in(archive, &segment.events, |event| {
        let (time, id) = (time_of(event)?, collection_of(event));
        if field(event, "documentKey").is_none() {
            events.push((time, event.to_owned()));
        } else if first_writes.get(&id).is_none_or(|(first, _)| time < *first) {
            first_writes.insert(id, (time, event.to_owned()));
        }
        Ok(())
    })?;
    // They may be from several feeds, since a group records the creation of a collection by its first write.
    events.sort_by_cached_key(|(_, event)| place_of(event).map(|(time, order)| (time, order.to_vec())).ok());
    events.extend(first_writes.into_values());
    events.sort_by_key(|(time, _)| *time);
    Ok(events)
}

pub(super) fn read_listing(archive: &Archive, segment: &Segment) -> Result<Listing> {
    let mut entries = Vec::new();
    each_in(archive, &segment.catalog, |entry| {
        entries.push(entry.to_owned());
        Ok(())
    })?;
    Listing::read(entries)
}

/// As its events give it. A view has none.
pub(in crate::backup) fn id_of(listed: &Listed) -> Option<u64> {
    listed.identity.as_ref()?.split_once('.')?.1.parse().ok()
}

impl Catalog<'_> {
    fn apply(&mut self, event: &RawDocument) -> Result<()> {
        // Each collection of a dropped database has an event of its own.
        let Some(name) = name_in(event, "ns") else { return Ok(()) };
        let is_write = field(event, "documentKey").is_some();
        if is_write && self.entries.contains_key(&name) {
            return Ok(());
        }
        let mut listed = self.entries.remove(&name).unwrap_or_default();
        let (definition, description) = (&mut listed.definition, event.get_document("operationDescription"));
        match event.get_str("operationType")? {
            // A collection that a transaction made has no `create`.
            _ if is_write => {}
            "drop" => return Ok(()),
            "create" => {
                definition.options = without(description?, "idIndex");
                listed.is_temporary = event.get_bool("temporary").unwrap_or_else(|_| is_named_by_out(&name.1));
            }
            "rename" => listed.is_temporary = false,
            kind @ ("createIndexes" | "dropIndexes") => {
                for index in documents(description?, "indexes")? {
                    let name = index.get_str("name")?;
                    definition.indexes.retain(|it| it.get_str("name").ok() != Some(name));
                    if kind == "createIndexes" && !UNLISTED_INDEXES.contains(&name) {
                        definition.indexes.push(IndexSpec::listed(index));
                    }
                }
            }
            "modify" => {
                let state = event.get_document("stateAfterChange")?;
                if let Ok(options) = state.get_document("options") {
                    definition.options = options.to_owned();
                }
                if let Ok(changed) = state.get_document("index") {
                    let same = definition.indexes.iter_mut().filter(|it| field(it, "name") == field(changed, "name"));
                    same.for_each(|index| *index = IndexSpec::listed(changed));
                }
            }
            "shardCollection" => definition.shard_key = Sharding::read(description?, "shardKey")?,
            "refineCollectionShardKey" => {
                let description = description?;
                let before = definition.shard_key.take().or(Sharding::read(description, "oldShardKey")?);
                let key = description.get_document("shardKey")?;
                definition.shard_key = before.map(|it| it.refined_to(key));
            }
            kind => bail!("it has an event of the kind {kind}, which this version of Waybill does not know"),
        }
        let name = name_in(event, "to").unwrap_or(name);
        (definition.database, definition.name) = name.clone();
        listed.identity = collection_of(event).map(|id| format!("{}.{id}", self.cluster));
        self.entries.insert(name, listed);
        Ok(())
    }
}

fn name_in(event: &RawDocument, place: &str) -> Option<Name> {
    let names = event.get_document(place).ok()?;
    Some((names.get_str("db").ok()?.to_owned(), names.get_str("coll").ok()?.to_owned()))
}
