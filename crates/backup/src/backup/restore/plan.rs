//! What a restore is to make: the backup's collections, and the *parts* that stand for them in the staging database.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};

use super::RestoreArgs;
use super::comparison::Holdings;
use super::marker::Loaded;
use crate::backup::checksums::Sums;
use crate::backup::folder::Folder;
use crate::backup::loading::LoadProgress;
use crate::backup::manifest::{Collection, MANIFEST, Manifest, plain};
use crate::client::Client;
use crate::definition::{Definition, STAGING};
use crate::hex;
use crate::key_zones::{ZoneRanges, check_zones_fit, check_zones_have_groups, list_zone_ranges};

#[derive(Clone, Copy)]
pub(super) struct Plan<'a> {
    pub(super) args: &'a RestoreArgs,
    pub(super) folder: &'a Folder,
    pub(super) manifest: &'a Manifest,
    pub(super) sums: &'a Sums,
}

/// One collection of the backup.
pub(in crate::backup) struct Part<'a> {
    pub(in crate::backup) real: Definition,
    pub(in crate::backup) staged: Definition,
    pub(in crate::backup) collection: &'a Collection,
}

impl<'a> Plan<'a> {
    /// What is restored, and under which names. It says nothing of files, since an archive can give one time in many ways.
    pub(super) fn backup(&self) -> String {
        let chosen =
            self.manifest.collections.iter().flat_map(|it| [it.namespace(), it.identity.clone().unwrap_or_default()]);
        let (seconds, increment) = self.manifest.time;
        sum(format!("{seconds},{increment}\0{}", Vec::from_iter(chosen).join("\0")))[..16].to_owned()
    }

    /// Whether that run was restoring the same. Release 0.3.0 named a backup by its manifest's sum.
    pub(super) fn is_that_of(&self, earlier: &Loaded) -> bool {
        let chosen = self.args.collection.iter().chain(&self.args.rename);
        let by_files = chosen.fold(self.sums.0[MANIFEST].clone(), |all, next| sum(all + next));
        earlier.backup == self.backup() || earlier.backup == by_files[..16]
    }

    /// The same on all the machines of one restore.
    pub(super) fn outline(&self, zone_ranges: &ZoneRanges) -> Result<String> {
        let mut outline = self.manifest.outline()?;
        outline.extend(zone_ranges.values().flatten().flat_map(|range| range.as_bytes()));
        Ok(format!("{}/{}", &sum(outline)[..32], self.args.part.machines()))
    }

    /// Whether the run created its parts as they would be now. The zones of a collection that it replaces may have changed.
    pub(super) fn still_suits(&self, client: &mut Client, run: &str) -> Result<bool> {
        Ok(LoadProgress::read(client, run)?.has_begun(&self.outline(&self.zone_ranges(client)?)?))
    }

    /// Of each part under its staged name, or else of what has its real one.
    pub(super) fn digest_ids(&self, run: &str, holdings: &Holdings) -> String {
        let found = self.parts(run).filter_map(|part| holdings.get(&part.staged).or(holdings.get(&part.real)));
        sum(Vec::from_iter(found.filter_map(|it| it.uuid.as_deref())).concat())[..32].to_owned()
    }

    /// By namespace. A collection that is replaced keeps its own, if it has any: they are the later word on where its documents may be.
    pub(super) fn zone_ranges(&self, client: &mut Client) -> Result<ZoneRanges> {
        let present = if self.args.drop { list_zone_ranges(client)? } else { Vec::new() };
        let mut all = ZoneRanges::new();
        for collection in &self.manifest.collections {
            let namespace = collection.namespace();
            let own: Vec<_> =
                present.iter().filter(|(of, _)| *of == namespace).map(|(_, range)| range.clone()).collect();
            let ranges = if own.is_empty() { plain(&collection.zone_ranges) } else { own };
            if !ranges.is_empty() {
                let is_placeable = collection.definition().shard_key.is_some() || !collection.zone_ranges.is_empty();
                ensure!(
                    is_placeable,
                    "{namespace} has zones, but no shard key in the backup; drop it to do without them"
                );
                if let Some(key) = &collection.definition().shard_key {
                    check_zones_fit(key, &ranges).with_context(|| {
                        format!(
                            "{namespace} has zones that do not suit the backup's shard key; drop it to do without them"
                        )
                    })?;
                }
                check_zones_have_groups(client, &namespace, &ranges)?;
                all.insert(namespace, ranges);
            }
        }
        Ok(all)
    }

    /// Of the staging database, and of every database in the backup.
    pub(super) fn holdings(&self, client: &mut Client) -> Result<Holdings> {
        let definitions = self.definitions();
        let databases = BTreeSet::from_iter(definitions.iter().map(|definition| definition.database.as_str()));
        Holdings::list(client, [STAGING].into_iter().chain(databases))
    }

    pub(super) fn parts(&self, run: &str) -> impl Iterator<Item = Part<'a>> + use<'a> {
        let run = run.to_owned();
        let parts = self.manifest.collections.iter().enumerate().map(move |(place, collection)| {
            let (real, name) = (collection.definition(), format!("part.{run}.{place}"));
            Part { staged: Definition { database: STAGING.into(), name, ..real.without_expiry() }, real, collection }
        });
        parts.filter(|part| !part.real.is_view())
    }

    pub(super) fn definitions(&self) -> Vec<Definition> {
        self.manifest.collections.iter().map(|collection| collection.definition()).collect()
    }
}

impl Part<'_> {
    pub(in crate::backup) fn create(&self, client: &mut Client, zone_ranges: &ZoneRanges) -> Result<()> {
        let Self { real, staged, collection } = self;
        let ranges = zone_ranges.get(&real.namespace()).map_or(&[][..], Vec::as_slice);
        let is_zoned = !ranges.is_empty() && real.shard_key.is_some();
        (staged.create_as_it_was(client))
            .and_then(|()| staged.set_zone_ranges(client, ranges))
            .and_then(|()| staged.shard_without_index(client))
            .and_then(|()| staged.secondary_indexes().try_for_each(|index| staged.create_index(client, index)))
            .and_then(|()| staged.spread(client, &plain(&collection.boundaries)))
            .and_then(|()| if collection.no_balance { staged.turn_balancing_off(client) } else { Ok(()) })
            .and_then(|()| if is_zoned { staged.check_in_zones(client) } else { Ok(()) })
            .with_context(|| format!("cannot create {}", real.namespace()))
    }
}

fn sum(bytes: impl AsRef<[u8]>) -> String {
    hex(digest(&SHA256, bytes.as_ref()).as_ref())
}
