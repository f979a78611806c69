//! Filling the parts, or finding what an earlier run has left of them. It changes nothing outside the staging database.
//!
//! Invariant: every part that it hands on has just been found to be as the backup has it.

use std::thread::sleep;

use anyhow::{Context, Result, bail, ensure};
use waybill_client::Deployment;
use waybill_document::Digest;

use super::comparison::Holdings;
use super::marker::{Loaded, in_staging, list_loading, loading_marker};
use super::opening::count_opened;
use super::plan::{Part, Plan};
use super::{LOOK_EVERY, UNFINISHED};
use crate::backup::archive::Moment;
use crate::backup::loading::{Digests, FileToLoad, LoadProgress, Loader};
use crate::backup::losses::Losses;
use crate::backup::share::Share;
use crate::backup::snapshot::digest_by_group;
use crate::client::{Client, code_of};
use crate::definition::{Definition, STAGING, list_names};
use crate::key_zones::ZoneRanges;
use crate::threads::share;

/// One command reads this much sooner than a client for each group can connect.
const SMALL_PART_BYTES: u64 = 8 << 20;

pub(super) struct Staging<'a> {
    plan: Plan<'a>,
    deployment: &'a Deployment,
    client: &'a mut Client,
    /// Of this machine's share.
    digests: Digests,
    opened: usize,
    losses: Losses,
}

pub(super) struct Staged {
    pub(super) loaded: Loaded,
    /// So many of the first parts were given their real names by earlier runs.
    pub(super) opened: usize,
    /// From before the others were last compared with the backup.
    pub(super) losses: Losses,
}

/// The run that has created the parts for this same restore, and is filling them.
pub(super) fn find_loading(client: &mut Client, plan: Plan) -> Result<Option<String>> {
    for run in list_loading(client)? {
        if plan.still_suits(client, &run)? {
            return Ok(Some(run));
        }
    }
    Ok(None)
}

/// The count and the digest of a part that should have about so many bytes.
pub(in crate::backup) fn digest_part(
    deployment: &Deployment,
    client: &mut Client,
    part: &Definition,
    bytes: u64,
    jobs: u16,
) -> Result<(u64, String)> {
    if bytes <= SMALL_PART_BYTES {
        return part.digest(client);
    }
    digest_by_group(deployment, client, part, jobs).map(|it| (it.documents, it.to_string()))
}

pub(in crate::backup) fn check_digest((count, digest): (u64, String), wanted: Digest) -> Result<()> {
    ensure!(count == wanted.documents, "it has {count} documents, not {}", wanted.documents);
    ensure!(digest == wanted.to_string(), "its documents differ");
    Ok(())
}

impl<'a> Staging<'a> {
    pub(super) fn new(plan: Plan<'a>, deployment: &'a Deployment, client: &'a mut Client, digests: Digests) -> Self {
        Self { plan, deployment, client, digests, opened: 0, losses: Losses::default() }
    }

    /// For the first machine.
    pub(super) fn run(mut self) -> Result<Staged> {
        self.client.begin_changes(STAGING).context("nothing was changed")?;
        let loaded = match self.find_loaded().context("nothing was changed")? {
            Some((loaded, spoiled)) => self.load_again(&loaded, &spoiled).context(UNFINISHED).map(|()| loaded)?,
            None => {
                self.check_no_rival().and_then(|()| self.check_room()).context("nothing was changed")?;
                let zone_ranges = self.plan.zone_ranges(self.client).context("nothing was changed")?;
                self.load(&zone_ranges).context(UNFINISHED)?
            }
        };
        Ok(Staged { loaded, opened: self.opened, losses: self.losses })
    }

    /// For any other. Once it has said that its share is loaded, the parts may be renamed at any moment, so it sends no more.
    pub(super) fn help(mut self, run: &str) -> Result<()> {
        if LoadProgress::has_finished(self.client, run, self.plan.args.part)? {
            return Ok(());
        }
        self.load_share(run)?;
        self.client.join_changes_while(STAGING, &loading_marker(run).name)?;
        LoadProgress::none(run).finish(self.client, self.plan.args.part, &self.digests)
    }

    /// The earlier run to carry on, if one has loaded this backup. With it, the parts that must be loaded again.
    fn find_loaded(&mut self) -> Result<Option<(Loaded, Vec<Part<'a>>)>> {
        let Some(marked) = Loaded::list(self.client)?.into_iter().find(|it| self.plan.is_that_of(it)) else {
            return Ok(None);
        };
        let afresh = |cause: &str| {
            eprintln!("The unfinished restore cannot be carried on, and must start afresh: {cause}");
            Ok(None)
        };
        let holdings = self.plan.holdings(self.client)?;
        let Some(opened) = count_opened(self.client, self.plan, &marked, &holdings)? else {
            return afresh("its names have been opened, or its parts dropped");
        };
        if opened == 0 && !marked.has_opened_all && !self.plan.still_suits(self.client, &marked.run)? {
            return afresh("zones or options have changed since it began");
        }
        self.opened = opened;
        let (spoiled, faults): (Vec<_>, Vec<_>) = self.find_spoiled(&marked.run, &holdings)?.into_iter().unzip();
        match faults.first() {
            None => {}
            Some(fault) if opened == 0 => return afresh(&format!("{fault:#}")),
            Some(fault) => {
                let holdings = self.plan.holdings(self.client)?;
                ensure!(
                    count_opened(self.client, self.plan, &marked, &holdings)? == Some(opened),
                    "an earlier run was still at work"
                );
                ensure!(
                    self.plan.args.part == Share::ALL,
                    "{fault:#}. No one machine can load it again. Drop {STAGING}, and restore the closed collections with --collection"
                );
            }
        }
        if opened > 0 {
            eprintln!("An earlier run put {opened} collections in place. All that has been done to them since is kept");
        }
        Ok(Some((marked, spoiled)))
    }

    /// Starting afresh would erase what has been written to the collections that are in place.
    fn load_again(&mut self, loaded: &Loaded, parts: &[Part<'a>]) -> Result<()> {
        if parts.is_empty() {
            return Ok(());
        }
        let zone_ranges = self.plan.zone_ranges(self.client)?;
        for part in parts {
            eprintln!("What was loaded of {} is not as in the backup, and is loaded again", part.real.namespace());
            part.staged.drop(self.client)?;
            part.create(self.client, &zone_ranges)?;
        }
        self.load_parts(parts, &LoadProgress::none(&loaded.run), &loaded.marker().name)?;
        self.check_parts(&loaded.run).map(drop)
    }

    /// Starting afresh drops another restore's parts and its marker. That must be what the operator means.
    fn check_no_rival(&mut self) -> Result<()> {
        let Plan { args, manifest, .. } = self.plan;
        for rival in Loaded::list(self.client)?.iter().filter(|it| !self.plan.is_that_of(it)) {
            let time = LoadProgress::read(self.client, &rival.run)?.opening_as_of();
            if let Some(time) =
                time.filter(|&it| it != manifest.timestamp() && matches!(args.to_time, Some(Moment::Latest)))
            {
                bail!(
                    "a restore to another time is unfinished. Give --to-time {},{} to finish it. To replace what it has put in \
                     place, and all that was written there since, first drop {STAGING}",
                    time.time,
                    time.increment
                );
            }
            ensure!(args.collection.is_empty(), "another restore is unfinished; finish it, or drop {STAGING}");
        }
        Ok(())
    }

    fn check_room(&mut self) -> Result<()> {
        let mut definitions = self.plan.definitions();
        definitions.retain(|_| !self.plan.args.drop);
        for same_database in definitions.chunk_by(|a, b| a.database == b.database) {
            let names = list_names(self.client, &same_database[0].database)?;
            for taken in same_database.iter().filter(|definition| names.contains(&definition.name)) {
                ensure!(
                    taken.look_up(self.client)?.is_none_or(|found| found.is_placeholder()),
                    "the cluster already has {}; give --drop to replace it, which erases all that was written to it since \
                     the backup. After the loss of a group, give --lost-group instead",
                    taken.namespace()
                );
            }
        }
        Ok(())
    }

    fn load(&mut self, zone_ranges: &ZoneRanges) -> Result<Loaded> {
        if let Some(run) = find_loading(self.client, self.plan)? {
            eprintln!("Carrying on with what an earlier run has loaded");
            self.fill_parts(&run)?;
            match self.end_loading(&run) {
                Err(error) if code_of(&error).is_none() => {
                    eprintln!("It must start afresh, on every machine: {error:#}")
                }
                loaded => return loaded,
            }
        }
        let run = self.create_parts(zone_ranges)?;
        self.fill_parts(&run)?;
        self.end_loading(&run)
    }

    /// Gives the new run.
    fn create_parts(&mut self, zone_ranges: &ZoneRanges) -> Result<String> {
        let run = bson::oid::ObjectId::new().to_hex();
        let (marker, leftovers) = (loading_marker(&run), list_names(self.client, STAGING)?);
        marker.create(self.client)?;
        leftovers.into_iter().try_for_each(|name| in_staging(name).drop(self.client))?;
        self.plan.parts(&run).try_for_each(|part| part.create(self.client, zone_ranges))?;
        let plan = self.plan.outline(zone_ranges)?;
        LoadProgress::read(self.client, &run)?.begin(self.client, &plan)?;
        Ok(run)
    }

    fn fill_parts(&mut self, run: &str) -> Result<()> {
        self.load_share(run)?;
        for other in self.plan.args.part.others() {
            eprintln!("Waiting for part {other}");
            while !LoadProgress::has_finished(self.client, run, other)? {
                sleep(LOOK_EVERY);
            }
        }
        Ok(())
    }

    fn load_share(&mut self, run: &str) -> Result<()> {
        let earlier = LoadProgress::read(self.client, run)?;
        self.load_parts(&Vec::from_iter(self.plan.parts(run)), &earlier, &loading_marker(run).name)
    }

    fn load_parts(&self, parts: &[Part<'a>], earlier: &LoadProgress, marker: &str) -> Result<()> {
        let files = Vec::from_iter(parts.iter().flat_map(|Part { real, staged, collection }| {
            collection.files.iter().map(|file| FileToLoad {
                namespace: real.namespace(),
                part: staged.name.clone(),
                file,
            })
        }));
        let Self { plan: Plan { args, folder, sums, .. }, deployment, .. } = self;
        Loader { deployment, folder, sums, marker, jobs: args.jobs, mib_per_s: args.mib_per_s }.load(&files, earlier)
    }

    fn end_loading(&mut self, run: &str) -> Result<Loaded> {
        let staged = self.check_parts(run)?;
        LoadProgress::none(run).note_losses(self.client, &self.losses)?;
        let ids = self.plan.digest_ids(run, &staged);
        let loaded = Loaded { backup: self.plan.backup(), run: run.to_owned(), ids, has_opened_all: false };
        loaded.enter_from(self.client, &loading_marker(run))?;
        Ok(loaded)
    }

    fn all_digests(&mut self, run: &str) -> Result<Digests> {
        LoadProgress::read(self.client, run)?.complete_digests(self.digests.clone())
    }

    /// The count and the digest of each that is left, unless it is missing.
    fn digest_parts(&self, run: &str, holdings: &Holdings) -> Result<Vec<Option<(u64, String)>>> {
        let (deployment, machines) = (&self.deployment, self.plan.args.part.machines() as u64);
        let digest = |client: &mut Client, part: &Part, _: &_| {
            let Some(found) = holdings.get(&part.staged) else { return Ok(None) };
            let bytes = part.collection.files.iter().map(|file| file.bytes * machines).sum();
            digest_part(deployment, client, found, bytes, self.plan.args.jobs).map(Some)
        };
        share(
            &Vec::from_iter(self.parts_left(run)),
            self.plan.args.jobs,
            |number| Client::new(deployment, number),
            digest,
        )
    }

    /// Fails unless each part that is left is as the backup has it. Gives what the staging database holds.
    fn check_parts(&mut self, run: &str) -> Result<Holdings> {
        let staged = Holdings::list(self.client, [STAGING])?;
        self.find_spoiled(run, &staged)?.into_iter().next().map_or(Ok(staged), |(_, fault)| Err(fault))
    }

    /// Those of the parts that are left which are not as the backup has them, and why.
    fn find_spoiled(&mut self, run: &str, holdings: &Holdings) -> Result<Vec<(Part<'a>, anyhow::Error)>> {
        self.losses = Losses::fetch(self.client)?;
        let (mut spoiled, digests) = (Vec::new(), self.all_digests(run)?);
        for (part, found) in self.parts_left(run).zip(self.digest_parts(run, holdings)?) {
            let namespace = part.real.namespace();
            let check = || {
                check_digest(found.context("it is missing")?, digests.get(&namespace).copied().unwrap_or_default())?;
                holdings.check_but_for_expiry(&part.staged)
            };
            let fault = check().with_context(|| format!("{namespace} is not as in the backup")).err();
            spoiled.extend(fault.map(|fault| (part, fault)));
        }
        Ok(spoiled)
    }

    fn parts_left(&self, run: &str) -> impl Iterator<Item = Part<'a>> + use<'a> {
        self.plan.parts(run).skip(self.opened)
    }
}
