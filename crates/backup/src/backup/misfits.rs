//! Documents of the first release that cannot have their collection's shard key now: *misfits*.
//!
//! Such a collection usually comes back whole, without its key. But only a sharded collection can hold twins. So one that
//! has any keeps its key, and its misfits get collections of their own beside it.
//!
//! Invariant: each document of the backup is in exactly one collection of the manifest, before and after.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use bson::RawDocument;
use waybill_catalog::Layout;
use waybill_document::{KeyPattern, encode_id, field};

use super::checksums::Sums;
use super::folder::Folder;
use super::manifest::{Collection, DataFile, Manifest, Selection};
use super::omissions::Omissions;
use super::unique_keys::{KeyDigest, UniqueKeys};
use super::verify::read_file;
use crate::definition::Definition;
use crate::threads::{Failure, share};

/// Of a collection's name, which leaves room in a namespace for any database and a suffix.
const STEM_BYTES_MAX: usize = 150;

/// For each of a collection's files, the places of some of its documents.
type Places = Vec<BTreeSet<u64>>;

struct Files<'a> {
    folder: &'a Folder,
    sums: &'a Sums,
    jobs: u16,
}

pub(super) fn set_misfits_aside(
    folder: &Folder,
    sums: &Sums,
    manifest: &mut Manifest,
    omissions: &Omissions,
    jobs: u16,
) -> Result<()> {
    let files = Files { folder, sums, jobs };
    let mut taken: BTreeSet<_> = manifest.collections.iter().map(|it| it.definition().namespace()).collect();
    for mut collection in std::mem::take(&mut manifest.collections) {
        let definition = collection.definition();
        let sets = files
            .to_set_aside(&collection)
            .with_context(|| format!("{} cannot be restored", definition.namespace()))?;
        let mut neighbours = Vec::new();
        for set in &sets {
            let mut neighbour = Collection::new(name_beside(&definition, &mut taken), Vec::new());
            let parts = collection.files.iter().zip(set).filter(|(_, places)| !places.is_empty());
            neighbour.files = parts
                .map(|(file, places)| DataFile { selection: Selection::Only(places.clone()), ..file.clone() })
                .collect();
            omissions.note_set_aside(&definition.namespace(), &neighbour);
            neighbours.push(neighbour);
        }
        for (number, file) in collection.files.iter_mut().enumerate() {
            file.selection = Selection::AllBut(sets.iter().flat_map(|set| &set[number]).copied().collect());
        }
        manifest.collections.push(collection);
        manifest.collections.extend(neighbours);
    }
    Ok(())
}

impl Files<'_> {
    /// As few sets as will do, none of which has twins.
    fn to_set_aside(&self, collection: &Collection) -> Result<Vec<Places>> {
        let Some(key) = &collection.definition().shard_key else { return Ok(Vec::new()) };
        let misfits = self.misfits(collection, &Layout::parse_shard_key(key.key())?)?;
        if misfits.iter().all(BTreeMap::is_empty) || !self.has_twins(collection)? {
            return Ok(Vec::new());
        }
        let (mut sets, mut met) = (Vec::<Places>::new(), BTreeMap::<_, usize>::new());
        for (file, misfits) in misfits.into_iter().enumerate() {
            for (place, id) in misfits {
                let earlier_twins = met.entry(id).or_default();
                if *earlier_twins == sets.len() {
                    sets.push(vec![BTreeSet::new(); collection.files.len()]);
                }
                sets[*earlier_twins][file].insert(place);
                *earlier_twins += 1;
            }
        }
        Ok(sets)
    }

    /// For each file, their `_id`s by their places.
    fn misfits(&self, collection: &Collection, key: &KeyPattern) -> Result<Vec<BTreeMap<u64, Vec<u8>>>> {
        let search = |_: &mut (), file: &DataFile, failure: &Failure| {
            let (mut found, mut place) = (BTreeMap::new(), 0);
            read_file(self.folder, self.sums, file, |document| {
                if key.shard_key(&document).is_err() {
                    found.insert(place, id_of(&document)?);
                }
                place += 1;
                failure.check()
            })?;
            Ok(found)
        };
        share(&collection.files, self.jobs, |_| Ok(()), search)
    }

    fn has_twins(&self, collection: &Collection) -> Result<bool> {
        let ids = UniqueKeys::new();
        let note = |_: &mut (), file: &DataFile, failure: &Failure| {
            read_file(self.folder, self.sums, file, |document| {
                ids.add(KeyDigest::of(0, &id_of(&document)?))?;
                failure.check()
            })
        };
        share(&collection.files, self.jobs, |_| Ok(()), note)?;
        Ok(!ids.repeats()?.is_empty())
    }
}

pub(super) fn id_of(document: &RawDocument) -> Result<Vec<u8>> {
    Ok(encode_id(field(document, "_id").context("a document has no _id")?)?)
}

/// A collection with no rules, whose name is not yet taken.
fn name_beside(original: &Definition, taken: &mut BTreeSet<String>) -> Definition {
    let stem = &original.name[..original.name.floor_char_boundary(STEM_BYTES_MAX)];
    let named = |number| Definition {
        database: original.database.clone(),
        name: format!("{stem}.set_aside.{number}"),
        ..Definition::default()
    };
    (1..).map(named).find(|it| taken.insert(it.namespace())).expect("some name is free")
}
