//! The shard keys in a dump of a sharded MongoDB. They are not in its metadata, but are documents of `config.collections`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use bson::RawDocument;
use waybill_catalog::Sharding;

use super::archive::Archive;
use super::input::Input;
use crate::definition::Definition;
use crate::records::Records;

/// By namespace.
#[derive(Default)]
pub(super) struct DumpedKeys(BTreeMap<String, Sharding>);

impl DumpedKeys {
    /// For one database's directory in a dump.
    pub(super) fn beside(directory: &Path) -> Result<Self> {
        let mut keys = Self::default();
        let paths = ["bson", "bson.gz"].map(|ending| directory.join(format!("../config/collections.{ending}")));
        if let Some(path) = paths.iter().find(|path| path.is_file()) {
            let noted = Records::new(Input::open(path)?.bytes).try_for_each(|(_, entry)| keys.note(&entry?));
            noted.with_context(|| format!("cannot read the shard keys in {}", path.display()))?;
        }
        Ok(keys)
    }

    /// Reads it only as far as they go.
    pub(super) fn in_archive(mut archive: Archive) -> Result<Self> {
        let mut keys = Self::default();
        let Some(wanted) = Self::place_in(&archive) else { return Ok(keys) };
        while !archive.has_ended(wanted)
            && let Some((place, (_, entry))) = archive.read_record()?
        {
            if place == wanted {
                keys.note(&entry?)?;
            }
        }
        Ok(keys)
    }

    pub(super) fn place_in(archive: &Archive) -> Option<usize> {
        archive.members().iter().position(|member| member.namespace() == "config.collections")
    }

    pub(super) fn note(&mut self, entry: &RawDocument) -> Result<()> {
        // MongoDB 8 also lists unsharded collections that have been moved.
        let is_sharded = !["dropped", "unsplittable"].iter().any(|flag| entry.get_bool(flag).unwrap_or(false));
        if let (true, Ok(namespace), Some(key)) = (is_sharded, entry.get_str("_id"), Sharding::read(entry, "key")?) {
            self.0.insert(namespace.to_owned(), key);
        }
        Ok(())
    }

    pub(super) fn of(&self, collection: &Definition) -> Option<Sharding> {
        self.0.get(&collection.namespace()).cloned()
    }
}
