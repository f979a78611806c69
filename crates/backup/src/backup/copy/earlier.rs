//! The backup that a new one builds on, and which of its layers are worth keeping.
//!
//! Invariant: a slice keeps only its oldest layers. So a document that is in none of those has changed since the last of them
//! was written, and the group sends its body.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use waybill_protocol::Slice;

use super::index::{Index, IndexedPart, IndexedSlice, SLICES};
use super::layers::KeptLayer;
use crate::backup::checksums::Sums;
use crate::backup::folder::Folder;
use crate::backup::manifest::{DataFile, Manifest};
use crate::backup::verify::check_inside;

/// A slice that has this many keeps only the first, so files do not multiply with the number of backups.
const LAYERS_MAX: usize = 6;
/// A part is first cut into about this many.
const SLICES_IN_A_PART: u64 = 16;
/// A slice that has grown to this many times its share is cut again, so that no one job holds up a backup or a restore.
const GROWTH_MAX: u64 = 4;

pub(in crate::backup) struct Earlier {
    pub(super) directory: PathBuf,
    pub(super) sums: Sums,
    /// By their paths.
    files: BTreeMap<String, DataFile>,
    /// By their collections' identities, and their groups.
    parts: BTreeMap<(String, String), IndexedPart>,
}

pub(super) struct EarlierPart<'a> {
    earlier: &'a Earlier,
    slices: &'a [IndexedSlice],
}

/// Marks the errors after which a backup does without the earlier one.
#[derive(Debug, thiserror::Error)]
#[error("the earlier backup cannot be built on")]
pub(in crate::backup) struct Unusable;

impl Earlier {
    /// It gives nothing for a backup that has no index.
    pub(in crate::backup) fn open(directory: &Path, sums: Sums) -> Result<Option<Self>> {
        if !sums.0.contains_key(SLICES) {
            return Ok(None);
        }
        let folder = Folder::at(directory);
        let index = Index::read(&folder, &sums).with_context(|| format!("{SLICES} is damaged or missing"))?;
        let manifest = Manifest::read(&folder, &sums)?;
        let files = BTreeMap::from_iter(manifest.files().map(|file| (file.path.clone(), file.clone())));
        for layer in index.parts.iter().flat_map(|part| &part.slices).flat_map(|slice| &slice.layers) {
            check_inside(&layer.path)?;
            ensure!(files.contains_key(&layer.path), "its manifest lacks {}", layer.path);
        }
        let parts = index.parts.into_iter().map(|part| ((part.identity.clone(), part.group.clone()), part)).collect();
        Ok(Some(Self { directory: directory.to_owned(), sums, files, parts }))
    }

    pub(super) fn part(&self, identity: &str, group: &str, ownership: &str) -> Option<EarlierPart<'_>> {
        let part = self.parts.get(&(identity.to_owned(), group.to_owned())).filter(|it| it.ownership == ownership)?;
        Some(EarlierPart { earlier: self, slices: &part.slices })
    }
}

impl<'a> EarlierPart<'a> {
    /// What each slice would hold, if the part were cut now.
    pub(super) fn slice_bytes(&self, bytes_min: u64) -> u64 {
        let bytes: u64 = self.slices.iter().map(|slice| current_bytes(&self.layers_of(slice))).sum();
        bytes_min.max(bytes / SLICES_IN_A_PART)
    }

    /// Every slice, with the layers that it should keep. One that was half superseded goes, with all that are newer.
    pub(super) fn worth_keeping(&self, slice_bytes: u64) -> Vec<(Slice, Vec<KeptLayer<'a>>)> {
        let cuts = Vec::from_iter(self.slices[1..].iter().map(|slice| slice.from.clone().into()));
        let keep = |slice: &'a IndexedSlice| {
            let mut layers = self.layers_of(slice);
            let is_overgrown = current_bytes(&layers) > GROWTH_MAX * slice_bytes;
            let is_worthy = |it: &&KeptLayer| 2 * it.file.current_documents() > it.file.documents;
            let worthy = layers.iter().take_while(is_worthy).count();
            layers.truncate(match worthy {
                _ if is_overgrown => 0,
                LAYERS_MAX.. => 1,
                worthy => worthy,
            });
            layers
        };
        Slice::default().cut_at(&cuts).into_iter().zip(self.slices.iter().map(keep)).collect()
    }

    fn layers_of(&self, slice: &'a IndexedSlice) -> Vec<KeptLayer<'a>> {
        let earlier = self.earlier;
        slice.layers.iter().map(|layer| KeptLayer { earlier, layer, file: &earlier.files[&layer.path] }).collect()
    }
}

fn current_bytes(layers: &[KeptLayer]) -> u64 {
    layers.iter().map(|layer| layer.file.current_bytes()).sum()
}
