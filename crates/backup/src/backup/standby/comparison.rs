//! Bringing the standby's definitions to the source's, by comparing a listing of each.
//!
//! The source's events are made from the entries that it lists. So once a round has been replayed, the two differ only if something else has
//! changed the standby, if a replay had another effect than its original, or in key zones, of which no event tells.
//!
//! Invariant: collections are matched by the source's id. Indexes and zones are mended in place, and only other options or another shard key
//! cost a copy.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bson::{RawDocumentBuf, rawdoc};
use waybill_protocol::RESTORING_OPTION;

use super::definitions::Definitions;
use super::follow::NeedsCopy;
use super::indexes::{begin_build, drop_index, has_index};
use super::records::Checkpoint;
use crate::backup::archive::id_of;
use crate::backup::restore::{fields, spelled_out};
use crate::backup::snapshot::{Listed, Listing, pick_time};
use crate::client::{ADMIN, Client, code_of};
use crate::definition::{Definition, without};
use crate::key_zones::check_zones_have_groups;

/// The source changed no definition between the checkpoint and `wanted`. True if an index was changed, and so the `next` checkpoint must be stored.
pub(super) fn conform(
    client: &mut Client,
    definitions: &Definitions,
    wanted: &[Listed],
    next: &mut Checkpoint,
) -> Result<bool> {
    let time = pick_time(client)?.0;
    let held = Listing::read(Listing::fetch(client, time, true)?)?.collections;
    let held = BTreeMap::from_iter(held.iter().map(|it| (it.definition.namespace(), it)));
    let mut has_changed = false;
    for wanted in wanted {
        let Some(id) = id_of(wanted).map(u64::cast_signed) else {
            conform_view(client, held.get(&wanted.definition.namespace()).copied(), &wanted.definition)?;
            continue;
        };
        // The source lists a transaction's collection by its documents, and may tell of it only later.
        let Some(namespace) = definitions.name_of(id) else { continue };
        let mut compare = || {
            let held = held.get(namespace).filter(|it| id_of(it).is_some()).ok_or(NeedsCopy::COLLECTION_LOST)?;
            let [held_options, wanted_options] =
                [held, wanted].map(|it| without(&it.definition.options, RESTORING_OPTION));
            ensure!(fields(&held_options) == fields(&wanted_options), NeedsCopy("it has other options"));
            ensure!(is_sharded_alike(&held.definition, &wanted.definition), NeedsCopy("it has another shard key"));
            has_changed |= conform_indexes(client, (id, &held.definition), &wanted.definition, next)?;
            conform_zones(client, &held.definition, &held.zone_ranges, &wanted.zone_ranges)
        };
        compare().with_context(|| format!("{namespace} is not as in the source"))?;
    }
    Ok(has_changed)
}

/// A source's routers of 0.5.0 list no earlier keys.
pub(super) fn is_sharded_alike(held: &Definition, wanted: &Definition) -> bool {
    match (&held.shard_key, &wanted.shard_key) {
        (Some(held), Some(wanted)) if wanted.earlier_key_lengths.is_empty() => held.key == wanted.key,
        (held, wanted) => held == wanted,
    }
}

fn conform_view(client: &mut Client, held: Option<&Listed>, wanted: &Definition) -> Result<()> {
    match held {
        Some(held) if held.definition.options == wanted.options => return Ok(()),
        Some(held) if held.definition.is_view() => wanted.replace_view(client)?,
        _ => wanted.drop(client).and_then(|()| wanted.create_as_it_was(client))?,
    }
    eprintln!("warning: the view {} was not as in the source, and has been made again", wanted.namespace());
    Ok(())
}

fn conform_indexes(
    client: &mut Client,
    collection @ (id, held): (i64, &Definition),
    wanted: &Definition,
    next: &mut Checkpoint,
) -> Result<bool> {
    let (extra, mut missing) = (indexes_only_in(held, wanted)?, indexes_only_in(wanted, held)?);
    // A build that has failed, as on a full disk, is begun again.
    for index in
        missing.extract_if(.., |index| !has_index(held, index) && next.building.iter().any(|it| it.is_of(id, index)))
    {
        held.create_index(client, index)?;
    }
    for index in extra.iter().chain(&missing) {
        eprintln!("warning: the index {} of {} was not as in the source", index.get_str("name")?, held.namespace());
    }
    extra.iter().try_for_each(|index| drop_index(client, collection, index, next))?;
    missing.iter().try_for_each(|index| begin_build(client, collection, index, next))?;
    Ok(extra.len() + missing.len() > 0)
}

fn indexes_only_in<'a>(one: &'a Definition, other: &Definition) -> Result<Vec<&'a RawDocumentBuf>> {
    let mut only = Vec::new();
    for index in one.secondary_indexes().filter(|index| !other.indexes.contains(index)) {
        let others = other.secondary_indexes().map(|it| spelled_out(it)).collect::<Result<Vec<_>>>()?;
        only.extend((!others.contains(&spelled_out(index)?)).then_some(index));
    }
    Ok(only)
}

/// Only an operator can say which of the standby's groups are in a zone. Until then its ranges stay as they are, and changes are applied.
pub(super) fn conform_zones(
    client: &mut Client,
    collection: &Definition,
    held: &[RawDocumentBuf],
    wanted: &[RawDocumentBuf],
) -> Result<()> {
    // A restore is about to replace one that is closed.
    if held == wanted || collection.is_closed() {
        return Ok(());
    }
    let namespace = collection.namespace();
    match check_zones_have_groups(client, &namespace, wanted) {
        Err(error) if code_of(&error).is_none() => {
            eprintln!("warning: the standby cannot take its source's key zones: {error:#}");
            return Ok(());
        }
        checked => checked?,
    }
    for range in held.iter().filter(|range| !wanted.contains(range)) {
        let (min, max) = (range.get_document("min")?.to_owned(), range.get_document("max")?.to_owned());
        client
            .change(ADMIN, &rawdoc! {"updateZoneKeyRange": namespace.as_str(), "min": min, "max": max, "zone": null})?;
    }
    collection.set_zone_ranges(client, &Vec::from_iter(wanted.iter().filter(|range| !held.contains(range)).cloned()))
}
