//! What a later backup needs to know of this one's files. No restore goes by it.

use std::io::{Read, Write};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::backup::checksums::{Summed, Sums};
use crate::backup::file_writer::DATA;
use crate::backup::folder::Folder;

/// The folder of the index, of each file's stamps, and of the marks of superseded documents.
pub(in crate::backup) const INDEX: &str = "index";
pub(in crate::backup) const SLICES: &str = "index/slices.json";

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Index {
    pub(super) parts: Vec<IndexedPart>,
}

/// One group's documents of one collection.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct IndexedPart {
    pub(super) identity: String,
    pub(super) group: String,
    pub(super) ownership: String,
    /// Each goes on to where the next begins, so together they cover every key.
    pub(super) slices: Vec<IndexedSlice>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct IndexedSlice {
    pub(super) from: Vec<u8>,
    /// Oldest first.
    pub(super) layers: Vec<Layer>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Layer {
    /// The manifest lists it under this.
    pub(super) path: String,
    /// That of the backup which wrote it, as seconds and ticks.
    pub(super) time: (u32, u32),
}

impl Index {
    /// Returns its sum.
    pub(super) fn write(&self, folder: &Folder) -> Result<String> {
        let mut file = Summed::create(folder, SLICES)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.finish()
    }

    pub(super) fn read(folder: &Folder, sums: &Sums) -> Result<Self> {
        let (mut file, mut text) = (Summed::open(folder, SLICES)?, Vec::new());
        file.read_to_end(&mut text)?;
        sums.check(SLICES, file)?;
        let index: Self = serde_json::from_slice(&text)?;
        for IndexedPart { slices, .. } in &index.parts {
            let covers_all = slices.first().is_some_and(|first| first.from.is_empty());
            ensure!(covers_all && slices.is_sorted_by(|one, next| one.from < next.from), "its slices are out of order");
        }
        Ok(index)
    }
}

/// The file that has a stamp for each document of this one, in the same order.
pub(in crate::backup) fn stamps_of(path: &str) -> String {
    beside(path, "stamps")
}

pub(super) fn marks_of(path: &str) -> String {
    beside(path, "superseded")
}

fn beside(path: &str, kind: &str) -> String {
    let name = path.strip_prefix(DATA).unwrap_or(path);
    format!("{INDEX}{}.{kind}.zst", name.strip_suffix(".bson.zst").unwrap_or(name))
}
