//! The indexes that the standby builds while its follower goes on applying changes.
//!
//! Invariant: an index that the source had at the checkpoint's time is built, or is in its `building`. Those count as lag, and a promotion
//! waits for them.

use anyhow::Result;
use bson::spec::BinarySubtype;
use bson::{Binary, RawDocument};

use super::definitions::Definitions;
use super::follow::NeedsCopy;
use super::records::{Building, Checkpoint};
use crate::client::Client;
use crate::definition::Definition;

impl Building {
    fn index(&self) -> Result<&RawDocument> {
        Ok(RawDocument::from_bytes(&self.index.bytes)?)
    }

    pub(super) fn is_of(&self, collection: i64, index: &RawDocument) -> bool {
        self.collection == collection && self.index().is_ok_and(|own| have_one_name(own, index))
    }
}

/// `held` is the collection with the source's `id`. A router answers a follower after a second, unless the index is unique.
pub(super) fn begin_build(
    client: &mut Client,
    (id, held): (i64, &Definition),
    index: &RawDocument,
    next: &mut Checkpoint,
) -> Result<()> {
    held.create_index(client, index)?;
    let index = Binary { subtype: BinarySubtype::Generic, bytes: index.as_bytes().to_vec() };
    next.building.push(Building { collection: id, index, since: next.reached });
    Ok(())
}

pub(super) fn drop_index(
    client: &mut Client,
    (id, held): (i64, &Definition),
    index: &RawDocument,
    next: &mut Checkpoint,
) -> Result<()> {
    next.building.retain(|it| !it.is_of(id, index));
    held.drop_index(client, index)
}

/// Gives those that are still being built.
pub(super) fn forget_built(client: &mut Client, definitions: &Definitions, all: &[Building]) -> Result<Vec<Building>> {
    let mut left = Vec::new();
    for building in all {
        if let Some(namespace) = definitions.name_of(building.collection)
            && Definition::named(namespace)
                .look_up(client)?
                .is_some_and(|held| !building.index().is_ok_and(|it| has_index(&held, it)))
        {
            left.push(building.clone());
        }
    }
    Ok(left)
}

/// Those of one collection, or of all.
pub(super) fn await_builds(
    client: &mut Client,
    definitions: &Definitions,
    all: &mut Vec<Building>,
    collection: Option<i64>,
) -> Result<()> {
    let chosen = Vec::from_iter(all.extract_if(.., |it| collection.is_none_or(|id| id == it.collection)));
    for building in forget_built(client, definitions, &chosen)? {
        let (namespace, index) = (definitions.name_of(building.collection).unwrap_or_default(), building.index()?);
        eprintln!("Waiting for the standby to build the index {} of {namespace}", index.get_str("name")?);
        finish_build(client, namespace, index)?;
    }
    Ok(())
}

/// Returns once it is built, and begins it again if need be.
pub(super) fn finish_build(client: &mut Client, namespace: &str, index: &RawDocument) -> Result<()> {
    loop {
        let held = Definition::named(namespace).look_up(client)?.ok_or(NeedsCopy::COLLECTION_LOST)?;
        if has_index(&held, index) {
            return Ok(());
        }
        held.create_index(client, index)?;
    }
}

/// A listing has only those that are built.
pub(super) fn has_index(collection: &Definition, index: &RawDocument) -> bool {
    collection.indexes.iter().any(|listed| have_one_name(listed, index))
}

fn have_one_name(one: &RawDocument, other: &RawDocument) -> bool {
    one.get_str("name").ok() == other.get_str("name").ok()
}
