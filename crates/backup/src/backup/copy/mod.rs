//! Copying a backup's documents into its files, many slices at once, and only those that an earlier backup lacks.
//!
//! A slice's documents lie in *layers*: files that earlier backups wrote, which are linked into this one, and then one of its own.
//!
//! Invariant: each document of the backup's time is in exactly one layer, and every other document of a layer is marked as
//! superseded. A layer's document counts only if the group has just given the very same stamp, so nothing rests on which
//! backup is the earlier one, or on what has become of the cluster since.

mod earlier;
mod index;
mod layers;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bson::{Timestamp, rawdoc};
use waybill_client::Deployment;
use waybill_protocol::Slice;

pub(super) use self::earlier::{Earlier, Unusable};
pub(super) use self::index::{INDEX, SLICES, stamps_of};
use self::index::{Index, IndexedPart, IndexedSlice};
use self::layers::{KeptLayer, LayerReader, LayerWriter, Stored};
use super::checksums::Sums;
use super::file_writer::{DATA, FileWriter};
use super::folder::Folder;
use super::manifest::Collection;
use super::slices::GroupPart;
use super::snapshot::Listed;
use crate::client::Client;
use crate::definition::Definition;
use crate::directories::create_directory;
use crate::progress::Progress;
use crate::threads::{Failure, in_turn, share};

/// A secondary reads no more pages than this at once.
const JOBS_PER_GROUP_MAX: usize = 16;

pub(super) struct Copy<'a> {
    pub(super) deployment: &'a Deployment,
    pub(super) out: &'a Path,
    pub(super) time: Timestamp,
    pub(super) earlier: Option<&'a Earlier>,
    pub(super) jobs: u16,
    pub(super) mib_per_s: Option<f64>,
    pub(super) slice_bytes_min: u64,
}

/// One group's documents of the collection in that place.
struct Part<'a> {
    collection: usize,
    listed: &'a Listed,
    group: &'a str,
}

/// How a part is to be copied.
struct Plan<'a> {
    /// It is absent, and so is the one piece's slice, if the cluster reads no slices.
    ownership: Option<String>,
    pieces: Vec<Piece<'a>>,
}

#[derive(Default)]
struct Piece<'a> {
    slice: Option<Slice>,
    /// Oldest first.
    kept: Vec<KeptLayer<'a>>,
}

impl Copy<'_> {
    pub(super) fn run(&self, listed: &[Listed]) -> Result<(Vec<Collection>, Sums)> {
        let mut parts = Vec::new();
        for (collection, listed) in listed.iter().enumerate() {
            parts.extend(listed.groups.iter().map(|group| Part { collection, listed, group }));
        }
        let groups = BTreeSet::from_iter(parts.iter().map(|part| part.group)).len();
        let jobs = self.jobs.min((JOBS_PER_GROUP_MAX * groups).try_into().unwrap_or(u16::MAX));
        let connect = |number| Client::new(self.deployment, number);
        let plans = share(&parts, jobs, connect, |client, part, _| self.plan(client, part))?;

        let is_indexed = plans.iter().any(|plan| plan.ownership.is_some());
        create_directory(&self.out.join(DATA), 0o700)?;
        if is_indexed {
            create_directory(&self.out.join(INDEX), 0o700)?;
        }
        let order =
            in_turn(plans.iter().enumerate().map(|(part, it)| (0..it.pieces.len()).map(move |piece| (piece, part))));
        let (folder, progress) = (Folder::at(self.out), Progress::new(self.bytes_expected(listed)?, self.mib_per_s));
        let copy = |client: &mut Client, &(piece, part): &(usize, usize), failure: &Failure| {
            let (Part { collection, group, .. }, pieces) = (&parts[part], &plans[part].pieces);
            let is_whole = pieces.len() == 1 && pieces[0].kept.is_empty();
            let path = |layer: usize| match is_whole {
                true => format!("{DATA}/{collection}-{group}.bson.zst"),
                false => format!("{DATA}/{collection}-{piece}.{layer}-{group}.bson.zst"),
            };
            self.copy_piece(client, &parts[part], &pieces[piece], path, &progress, failure)
        };
        let stored = progress.show_during("Backing up", || share(&order, jobs, connect, copy))?;

        let mut by_part = Vec::from_iter(plans.iter().map(|_| Vec::new()));
        order.iter().zip(stored).for_each(|(&(_, part), layers)| by_part[part].push(layers));
        let mut collections = Vec::from_iter(listed.iter().map(Listed::to_collection));
        let (mut sums, mut index) = (Sums(Default::default()), Index::default());
        for ((part, plan), stored) in parts.iter().zip(plans).zip(by_part) {
            let mut slices = Vec::new();
            for (piece, stored) in plan.pieces.into_iter().zip(stored) {
                let mut layers = Vec::new();
                for Stored { file, layer, sums: own } in stored {
                    sums.0.extend(own);
                    collections[part.collection].files.push(file);
                    layers.extend(layer);
                }
                // An empty slice becomes part of the one before it.
                if slices.is_empty() || !layers.is_empty() {
                    slices.extend(piece.slice.map(|slice| IndexedSlice { from: slice.from.into(), layers }));
                }
            }
            if let Some((identity, ownership)) = part.listed.identity.clone().zip(plan.ownership) {
                index.parts.push(IndexedPart { identity, group: part.group.to_owned(), ownership, slices });
            }
        }
        if is_indexed {
            sums.0.insert(SLICES.to_owned(), index.write(&folder)?);
            File::open(self.out.join(INDEX))?.sync_all()?;
        }
        File::open(self.out.join(DATA))?.sync_all()?;
        Ok((collections, sums))
    }

    fn source<'p>(&self, part: &Part<'p>) -> GroupPart<'p> {
        GroupPart::to_read(&part.listed.definition, part.group, self.time)
    }

    fn plan(&self, client: &mut Client, part: &Part) -> Result<Plan<'_>> {
        ensure!(part.group.chars().all(char::is_alphanumeric), "{} is not a group's name", part.group);
        let source = self.source(part);
        let afresh = |slice| Piece { slice: Some(slice), kept: Vec::new() };
        let Some(cut) = source.cut(client, &Slice::default(), self.slice_bytes_min)? else {
            return Ok(Plan { ownership: None, pieces: vec![Piece::default()] });
        };
        // A range that has left may have left orphans, whose stamps are still those in the earlier backup.
        let earlier = self.earlier.zip(part.listed.identity.as_deref());
        let Some(earlier) = earlier.and_then(|(earlier, identity)| earlier.part(identity, part.group, &cut.ownership))
        else {
            return Ok(Plan { ownership: Some(cut.ownership), pieces: cut.slices.into_iter().map(afresh).collect() });
        };
        let (slice_bytes, mut pieces) = (earlier.slice_bytes(self.slice_bytes_min), Vec::new());
        for (slice, kept) in earlier.worth_keeping(slice_bytes) {
            if kept.is_empty() {
                let cut = source.cut(client, &slice, slice_bytes)?.context("the cluster has ceased to read slices")?;
                pieces.extend(cut.slices.into_iter().map(afresh));
            } else {
                pieces.push(Piece { slice: Some(slice), kept });
            }
        }
        Ok(Plan { ownership: Some(cut.ownership), pieces })
    }

    /// It gives the piece's layers, oldest first. `path` names each by its place among them.
    fn copy_piece(
        &self,
        client: &mut Client,
        part: &Part,
        Piece { slice, kept }: &Piece,
        path: impl Fn(usize) -> String,
        progress: &Progress,
        failure: &Failure,
    ) -> Result<Vec<Stored>> {
        let folder = &Folder::at(self.out);
        let Some(slice) = slice else {
            let mut file = FileWriter::create(folder, path(0))?;
            part.listed.read_from(client, part.group, self.time, |page| {
                file.extend(page)?;
                progress.add_all(page);
                failure.check()
            })?;
            let (file, sum) = file.finish()?;
            return Ok(vec![Stored { sums: vec![(file.path.clone(), sum)], file, layer: None }]);
        };
        let mut readers = kept.iter().map(LayerReader::open).collect::<Result<Vec<_>>>()?;
        let mut writer = LayerWriter::create(folder, path(kept.len()), self.time)?;
        let (mut next, mut needs_bodies) = (Some(slice.clone()), false);
        while let Some(rest) = next {
            let since = kept.last().filter(|_| !needs_bodies).map(KeptLayer::time);
            let (page, mut lacking, mut fresh) = (self.source(part).page(client, &rest, since)?, None, Vec::new());
            for (stamp, body) in page.entries()? {
                if LayerReader::claim_in_any(&mut readers, stamp)? {
                    continue;
                }
                // Without its body it may be an orphan, or a version that a vouched disk has gone back to.
                let Some(body) = body else {
                    ensure!(since.is_some(), "a malformed reply");
                    lacking = Some(stamp.key);
                    break;
                };
                writer.add(stamp, body)?;
                fresh.push(body);
            }
            progress.add_all(&fresh);
            failure.check()?;
            needs_bodies = lacking.is_some();
            next = lacking.or(page.resume()?).map(|from| Slice { from: from.to_vec().into(), ..rest });
        }
        let mut stored = Vec::new();
        for (place, reader) in readers.into_iter().enumerate() {
            stored.extend(reader.link_into(self.out, path(place))?);
        }
        // A piece that has no document at all keeps its empty file, as a group's part always has.
        let keeps_empty = kept.is_empty();
        stored.extend(writer.finish(self.out, keeps_empty)?);
        Ok(stored)
    }

    /// Only for the estimate of the time left. How much is new cannot be told.
    fn bytes_expected(&self, listed: &[Listed]) -> Result<u64> {
        let mut client = Client::new(self.deployment, 0)?;
        let whole = listed.iter().filter(|_| self.earlier.is_none());
        Ok(whole.filter_map(|listed| size_of(&mut client, &listed.definition)).sum())
    }
}

fn size_of(client: &mut Client, definition: &Definition) -> Option<u64> {
    let stats = client.run(&definition.database, &rawdoc! {"collStats": definition.name.as_str()}).ok()?;
    stats.get_i64("size").or(stats.get_i32("size").map(i64::from)).ok()?.try_into().ok()
}
