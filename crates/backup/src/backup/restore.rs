//! `waybill restore`.
//!
//! Invariant: no collection has its real name until every collection is whole, and the staging database is there from
//! the first change to the last. An empty collection in it names the stage:
//!
//! 1. `loading.RUN`. Documents go into collections of the staging database, its *parts*. Another run carries on, and
//!    starts afresh if they then differ from the backup. Other machines help with this stage only.
//! 2. `publishing.BACKUP.RUN.IDS`. They take their real names, users are added, and expiry starts. IDS is a digest of
//!    the parts' ids, which a rename keeps. Another run carries on with those that have not been renamed; see `opening`.
//!    Every name is closed before the first is renamed, so no client sees one collection restored and then another not.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{self, SHA256};
use bson::rawdoc;
use waybill_client::Deployment;

use super::archive::{Archive, Moment, fold};
use super::checksums::Sums;
use super::comparison::Holdings;
use super::loading::{Digests, FileToLoad, LoadProgress, Loader};
use super::losses::Losses;
use super::lost_group::{Repair, Tally};
use super::manifest::{Balancer, Collection, MANIFEST, Manifest, plain};
use super::misfits::set_misfits_aside;
use super::omissions::Omissions;
use super::opening::{Names, Renames, count_opened};
use super::outcomes::{mark_erased_outcomes, restore_outcomes};
use super::rehearsal::rehearse;
use super::share::Share;
use super::snapshot::digest_by_group;
use super::users::{replace_role, replace_user, restore_roles, restore_users};
use crate::client::{ADMIN, Client, Target, code_of};
use crate::definition::{Definition, STAGING, list_names, reopen_all_but};
use crate::hex;
use crate::key_zones::{ZoneRanges, check_zones_have_groups, list_zone_ranges};
use crate::local_path::check_local;
use crate::problems::Problems;
use crate::progress::{Progress, positive};
use crate::threads::share;

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    target: Target,
    /// What `waybill backup` made. An archive may be at s3://BUCKET/PREFIX
    #[arg(long, alias = "dir", alias = "in", value_name = "DIR")]
    from: PathBuf,
    /// From an archive, restore what there was when this second began, as in 2027-01-08T09:30:00Z. Or give `latest`, or a
    /// cluster time as SECONDS,INCREMENT. It needs room in TMPDIR for twice the compressed data
    #[arg(long, value_name = "TIME", group = "archive")]
    to_time: Option<Moment>,
    /// Only print the times that an archive can restore; no cluster is needed
    #[arg(long, group = "archive")]
    list_times: bool,
    /// The key that the archive was encrypted with
    #[arg(long, value_name = "FILE", requires = "archive")]
    key_file: Option<PathBuf>,
    /// Only verify that the backup is whole and can be restored; no cluster is needed
    #[arg(long, visible_alias = "dry-run")]
    check: bool,
    /// Put back only the ranges that this group owned when it lost its disks, and replace nothing. May be repeated
    #[arg(long, value_name = "GROUP", conflicts_with_all = ["drop", "replace_users"])]
    lost_group: Vec<String>,
    /// Restore only this DATABASE.COLLECTION, or all of DATABASE.*, and no users. May be repeated
    #[arg(long, short, value_name = "NAMESPACE", conflicts_with = "replace_users")]
    collection: Vec<String>,
    /// Restore a chosen collection under another name, as in shop.invoices=shop.invoices_before. May be repeated
    #[arg(long, value_name = "OLD=NEW", requires = "collection", conflicts_with = "lost_group")]
    rename: Vec<String>,
    /// Replace collections that the cluster has already. All that was written to them since the backup is erased
    #[arg(long)]
    drop: bool,
    /// Give users that the cluster has already the passwords and roles that they have in the backup, and roles their privileges
    #[arg(long)]
    replace_users: bool,
    /// Restore this DATABASE.COLLECTION without its validator, such as one that only an earlier release accepted
    #[arg(long, value_name = "NAMESPACE")]
    skip_validator: Vec<String>,
    /// Share the restore among N machines, each running the same command. The first waits for the others, and finishes it
    #[arg(long, value_name = "K/N", default_value = "1/1", conflicts_with = "lost_group")]
    part: Share,
    /// How many files to load at once
    #[arg(long, default_value_t = 8)]
    jobs: u16,
    /// Load no faster than this
    #[arg(long, value_parser = positive)]
    mib_per_s: Option<f64>,
}

const PUBLISHING: &str = "publishing";
const LOADING: &str = "loading.";
/// One command reads this much sooner than a client for each group can connect.
const SMALL_PART_BYTES: u64 = 8 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(250);

struct Restore<'a> {
    args: &'a RestoreArgs,
    deployment: Deployment,
    client: Client,
    manifest: &'a Manifest,
    sums: Sums,
    /// Of this machine's share.
    digests: Digests,
    /// So many of the first parts were given their real names by earlier runs.
    opened: usize,
    /// From before the parts were last compared with the backup.
    losses: Losses,
}

/// A run that has loaded every part, as its marker names it.
struct Loaded {
    backup: String,
    run: String,
    ids: String,
}

/// One collection of the backup.
struct Part<'a> {
    real: Definition,
    staged: Definition,
    collection: &'a Collection,
}

impl RestoreArgs {
    pub fn run(self) -> Result<()> {
        let refusal = format!("the backup in {} is refused, and nothing was changed", self.from.display());
        if self.to_time.is_none() && !self.list_times {
            check_local(&self.from).context("only --to-time and --list-times read from S3")?;
            ensure!(
                !Archive::is_in(&self.from),
                "{} is an archive: give --to-time, or --list-times",
                self.from.display()
            );
            return self.restore_directory(&refusal);
        }
        let archive = Archive::open(&self.from, self.key_file.as_deref()).context(refusal.clone())?;
        let Some(moment) = self.to_time else {
            println!("{}", archive.describe_times()?);
            return Ok(());
        };
        ensure!(
            self.part == Share::ALL || !matches!(moment, Moment::Latest),
            "each machine could find another latest time: with --part, give one that --list-times shows"
        );
        let folded = tempfile::Builder::new().prefix("waybill-restore-").tempdir()?;
        let problems = Problems::default();
        fold(&archive, moment, &self.collection, self.part, folded.path(), self.jobs, &problems)
            .context(refusal.clone())?;
        Self { from: folded.path().into(), ..self }.restore_directory(&refusal)?;
        problems.verdict()
    }

    fn restore_directory(self, refusal: &str) -> Result<()> {
        let refused = || refusal.to_owned();
        let sums = Sums::read(&self.from).with_context(refused)?;
        let mut manifest = Manifest::read(&self.from, &sums).with_context(refused)?;
        self.skip_validator.iter().try_for_each(|namespace| manifest.remove_validator(namespace))?;
        if !self.collection.is_empty() {
            manifest.keep_only(&self.collection)?;
        }
        for names in &self.rename {
            let (old, new) = names.split_once('=').context("--rename takes OLD=NEW")?;
            manifest.rename(old, new)?;
        }
        let omissions = Omissions::allowed_in(&manifest);
        if self.to_time.is_none() {
            manifest.keep_share(self.part);
        }
        if manifest.is_of_first_release() {
            ensure!(self.part == Share::ALL, "a backup of format 1 cannot be restored with --part");
            set_misfits_aside(&self.from, &sums, &mut manifest, &omissions, self.jobs).with_context(refused)?;
        }
        let digests = rehearse(&self.from, &sums, &manifest, &omissions, self.jobs).with_context(refused)?;
        omissions.take_out_of(&mut manifest);
        let mut summary = manifest.summary();
        if self.part != Share::ALL {
            summary += &format!(" (counting only the documents of part {})", self.part);
        }
        if self.check {
            omissions.verdict("A restore would bring back every document, and all the rest")?;
            println!("The backup is whole: {summary}");
            return Ok(());
        }
        let deployment = self.target.connect_patiently()?;
        if !self.lost_group.is_empty() {
            let (goes_by_name, progress) = (!self.collection.is_empty(), Progress::new(0, self.mib_per_s));
            let (deployment, directory, sums, manifest) = (&deployment, &self.from, &sums, &manifest);
            return Repair {
                deployment,
                directory,
                sums,
                manifest,
                goes_by_name,
                jobs: self.jobs,
                progress,
                tally: Tally::default(),
            }
            .run(&self.lost_group);
        }
        let client = Client::new(&deployment, 0)?;
        let (opened, losses) = Default::default();
        let restore = Restore { args: &self, client, deployment, manifest: &manifest, sums, digests, opened, losses };
        if !self.part.is_first() {
            restore.help().context("this part is UNFINISHED; run it again to finish it")?;
            println!("Loaded {summary}. The first machine finishes the restore");
            return Ok(());
        }
        restore.run()?;
        omissions.verdict("Every document and all the rest has been restored, and the restore is finished")?;
        println!("Restored {summary}");
        Ok(())
    }
}

impl<'a> Restore<'a> {
    fn run(mut self) -> Result<()> {
        let unfinished = "the restore is UNFINISHED; run it again to finish it";
        self.client.begin_changes(STAGING).context("nothing was changed")?;
        let loaded = match self.find_loaded().context("nothing was changed")? {
            Some((loaded, spoiled)) => self.load_again(&loaded.run, &spoiled).context(unfinished).map(|()| loaded)?,
            None => {
                self.check_room().context("nothing was changed")?;
                let zone_ranges = self.zone_ranges().context("nothing was changed")?;
                self.load(&zone_ranges).context(unfinished)?
            }
        };
        let problems = Problems::default();
        let published = self.publish(&loaded, &problems);
        if published.is_err() && list_names(&mut self.client, STAGING).is_ok_and(|names| names.is_empty()) {
            // Another has finished meanwhile, so nothing else would open the names that this one has closed since.
            reopen_all_but(&mut self.client, &BTreeSet::new()).context(unfinished)?;
        }
        published.context(unfinished)?;
        problems.verdict().context("the restore has ended, but documents are MISSING")
    }

    fn help(mut self) -> Result<()> {
        eprintln!("Waiting for part 1/{} to create the collections", self.args.part.machines());
        loop {
            if let Some(run) = self.find_loading()? {
                self.load_share(&run)?;
                self.client.join_changes(STAGING)?;
                let progress = LoadProgress::read(&mut self.client, &run)?;
                return progress.finish(&mut self.client, self.args.part, &self.digests);
            }
            sleep(LOOK_EVERY);
        }
    }

    /// The run that has created the parts for this same restore, and is filling them.
    fn find_loading(&mut self) -> Result<Option<String>> {
        let staged = list_names(&mut self.client, STAGING)?;
        for run in staged.iter().filter_map(|name| name.strip_prefix(LOADING)) {
            if LoadProgress::read(&mut self.client, run)?.has_begun(&self.plan()?) {
                return Ok(Some(run.to_owned()));
            }
        }
        Ok(None)
    }

    /// The earlier run to carry on, if one has loaded this backup. With it, the parts that must be loaded again.
    fn find_loaded(&mut self) -> Result<Option<(Loaded, Vec<Part<'a>>)>> {
        let staged = list_names(&mut self.client, STAGING)?;
        let Some(marked) = staged.iter().filter_map(|name| Loaded::read(name)).find(|it| it.backup == self.backup())
        else {
            return Ok(None);
        };
        let afresh = |cause: &str| {
            eprintln!("The unfinished restore cannot be carried on, and must start afresh: {cause}");
            Ok(None)
        };
        let holdings = self.holdings()?;
        let Some(opened) = self.count_opened(&marked, &holdings)? else {
            return afresh("its names have been opened, or its parts dropped");
        };
        self.opened = opened;
        let (spoiled, faults): (Vec<_>, Vec<_>) = self.find_spoiled(&marked.run, &holdings)?.into_iter().unzip();
        match faults.first() {
            None => {}
            Some(fault) if opened == 0 => return afresh(&format!("{fault:#}")),
            Some(fault) => {
                let holdings = self.holdings()?;
                ensure!(self.count_opened(&marked, &holdings)? == Some(opened), "an earlier run was still at work");
                ensure!(
                    self.args.part == Share::ALL,
                    "{fault:#}. No one machine can load it again. Drop {STAGING}, and restore the closed collections with --collection"
                );
            }
        }
        if opened > 0 {
            eprintln!("An earlier run put {opened} collections in place. All that has been done to them since is kept");
        }
        Ok(Some((marked, spoiled)))
    }

    fn count_opened(&mut self, marked: &Loaded, holdings: &Holdings) -> Result<Option<usize>> {
        let parts = Vec::from_iter(self.parts(&marked.run));
        let names = Vec::from_iter(parts.iter().map(|Part { staged, real, .. }| Names { staged, real }));
        let noted = LoadProgress::read(&mut self.client, &marked.run)?.renames();
        // The marker is alone only once `publish` has done everything else, and has dropped the notes too.
        let is_tidied = list_names(&mut self.client, STAGING)? == [marked.marker().name];
        let renames = if is_tidied { Some(Renames::Ended) } else { noted };
        count_opened(&names, holdings, self.digest_ids(&marked.run, holdings) == marked.ids, renames)
    }

    /// Starting afresh would erase what has been written to the collections that are in place.
    fn load_again(&mut self, run: &str, parts: &[Part<'a>]) -> Result<()> {
        if parts.is_empty() {
            return Ok(());
        }
        let zone_ranges = self.zone_ranges()?;
        for part in parts {
            eprintln!("What was loaded of {} is not as in the backup, and is loaded again", part.real.namespace());
            part.staged.drop(&mut self.client)?;
            part.create(&mut self.client, &zone_ranges)?;
        }
        self.load_parts(parts, &LoadProgress::none(run))?;
        self.check_parts(run).map(drop)
    }

    fn check_room(&mut self) -> Result<()> {
        if !self.args.collection.is_empty() {
            // Starting afresh would drop its parts and its marker, though its other collections are not in place.
            let names = list_names(&mut self.client, STAGING)?;
            let is_anothers = names.iter().filter_map(|name| Loaded::read(name)).any(|it| it.backup != self.backup());
            ensure!(!is_anothers, "another restore is unfinished; finish it, or drop {STAGING}");
        }
        let mut definitions = self.definitions();
        definitions.retain(|_| !self.args.drop);
        for same_database in definitions.chunk_by(|a, b| a.database == b.database) {
            let names = list_names(&mut self.client, &same_database[0].database)?;
            for taken in same_database.iter().filter(|definition| names.contains(&definition.name)) {
                ensure!(
                    taken.look_up(&mut self.client)?.is_none_or(|found| found.is_placeholder()),
                    "the cluster already has {}; give --drop to replace it, which erases all that was written to it since \
                     the backup. After the loss of a group, give --lost-group instead",
                    taken.namespace()
                );
            }
        }
        Ok(())
    }

    /// By namespace. A collection that is replaced keeps its own, if it has any: they are the later word on where its documents may be.
    fn zone_ranges(&mut self) -> Result<ZoneRanges> {
        let present = if self.args.drop { list_zone_ranges(&mut self.client)? } else { Vec::new() };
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
                check_zones_have_groups(&mut self.client, &namespace, &ranges)?;
                all.insert(namespace, ranges);
            }
        }
        Ok(all)
    }

    fn load(&mut self, zone_ranges: &ZoneRanges) -> Result<Loaded> {
        if let Some(run) = self.find_loading()? {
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
        let (marker, leftovers) = (in_staging(format!("{LOADING}{run}")), list_names(&mut self.client, STAGING)?);
        marker.create(&mut self.client)?;
        leftovers.into_iter().try_for_each(|name| in_staging(name).drop(&mut self.client))?;
        self.parts(&run).try_for_each(|part| part.create(&mut self.client, zone_ranges))?;
        let plan = self.plan()?;
        LoadProgress::read(&mut self.client, &run)?.begin(&mut self.client, &plan)?;
        Ok(run)
    }

    fn fill_parts(&mut self, run: &str) -> Result<()> {
        self.load_share(run)?;
        for other in self.args.part.others() {
            eprintln!("Waiting for part {other}");
            while !LoadProgress::has_finished(&mut self.client, run, other)? {
                sleep(LOOK_EVERY);
            }
        }
        Ok(())
    }

    fn load_share(&mut self, run: &str) -> Result<()> {
        let earlier = LoadProgress::read(&mut self.client, run)?;
        self.load_parts(&Vec::from_iter(self.parts(run)), &earlier)
    }

    fn load_parts(&self, parts: &[Part<'a>], earlier: &LoadProgress) -> Result<()> {
        let files = Vec::from_iter(parts.iter().flat_map(|Part { real, staged, collection }| {
            collection.files.iter().map(|file| FileToLoad {
                namespace: real.namespace(),
                part: staged.name.clone(),
                file,
            })
        }));
        let Self { args, deployment, sums, .. } = self;
        Loader { deployment, directory: &args.from, sums, jobs: args.jobs, mib_per_s: args.mib_per_s }
            .load(&files, earlier)
    }

    fn end_loading(&mut self, run: &str) -> Result<Loaded> {
        let staged = self.check_parts(run)?;
        LoadProgress::none(run).note_losses(&mut self.client, &self.losses)?;
        let loaded = Loaded { backup: self.backup(), run: run.to_owned(), ids: self.digest_ids(run, &staged) };
        let marker = staged.get(&in_staging(format!("{LOADING}{run}"))).context("another restore may have begun")?;
        marker.rename(&mut self.client, &loaded.marker(), false).context("another restore may have begun")?;
        Ok(loaded)
    }

    fn all_digests(&mut self, run: &str) -> Result<Digests> {
        LoadProgress::read(&mut self.client, run)?.complete_digests(self.digests.clone())
    }

    /// The count and the digest of each that is left, unless it is missing.
    fn digest_parts(&self, run: &str, holdings: &Holdings) -> Result<Vec<Option<(u64, String)>>> {
        let (deployment, machines) = (&self.deployment, self.args.part.machines() as u64);
        let digest = |client: &mut Client, part: &Part, _: &_| {
            let Some(found) = holdings.get(&part.staged) else { return Ok(None) };
            if part.collection.files.iter().map(|file| file.bytes * machines).sum::<u64>() <= SMALL_PART_BYTES {
                return found.digest(client).map(Some);
            }
            digest_by_group(deployment, client, found).map(|it| Some((it.documents, it.to_string())))
        };
        share(&Vec::from_iter(self.parts_left(run)), self.args.jobs, |number| Client::new(deployment, number), digest)
    }

    /// Fails unless each part that is left is as the backup has it. Gives what the staging database holds.
    fn check_parts(&mut self, run: &str) -> Result<Holdings> {
        let staged = Holdings::list(&mut self.client, [STAGING])?;
        self.find_spoiled(run, &staged)?.into_iter().next().map_or(Ok(staged), |(_, fault)| Err(fault))
    }

    /// Those of the parts that are left which are not as the backup has them, and why.
    fn find_spoiled(&mut self, run: &str, holdings: &Holdings) -> Result<Vec<(Part<'a>, anyhow::Error)>> {
        self.losses = Losses::fetch(&mut self.client)?;
        let (mut spoiled, digests) = (Vec::new(), self.all_digests(run)?);
        for (part, found) in self.parts_left(run).zip(self.digest_parts(run, holdings)?) {
            let namespace = part.real.namespace();
            let check = || {
                let (count, digest) = found.context("it is missing")?;
                let wanted = digests.get(&namespace).copied().unwrap_or_default();
                ensure!(count == wanted.documents, "it has {count} documents, not {}", wanted.documents);
                ensure!(digest == wanted.to_string(), "its documents differ");
                holdings.check(&part.staged)
            };
            let fault = check().with_context(|| format!("{namespace} is not as in the backup")).err();
            spoiled.extend(fault.map(|fault| (part, fault)));
        }
        Ok(spoiled)
    }

    /// Of each part under its staged name, or else of what has its real one.
    fn digest_ids(&self, run: &str, holdings: &Holdings) -> String {
        let found = self.parts(run).filter_map(|part| holdings.get(&part.staged).or(holdings.get(&part.real)));
        let ids = Vec::from_iter(found.filter_map(|it| it.uuid.as_deref())).concat();
        hex(&digest::digest(&SHA256, &ids).as_ref()[..16])
    }

    fn publish(&mut self, loaded: &Loaded, problems: &Problems) -> Result<()> {
        restore_outcomes(
            &mut self.client,
            &self.args.from,
            &self.sums,
            self.manifest,
            !self.args.collection.is_empty(),
        )
        .context("cannot restore the outcomes of transactions")?;
        let (definitions, staging) = (self.definitions(), self.holdings()?);
        let mut present = definitions.iter().filter_map(|definition| staging.get(definition));
        let replaces = self.args.drop && present.any(|found| !found.is_placeholder());
        self.mark_erased_if(replaces)?;
        self.losses.check_none_since(&mut self.client)?;
        self.put_in_place(loaded, &staging)?;
        self.mark_erased_if(replaces)?;
        let opened = self.parts(&loaded.run).take(self.opened).filter_map(|part| staging.awaiting_expiry(&part.real));
        let mut expiring = opened.chain(self.parts_left(&loaded.run).map(|part| part.real));
        expiring.try_for_each(|definition| definition.start_expiry(&mut self.client))?;
        if let Some(Balancer { stopped, range_mib }) = self.manifest.balancer {
            self.client.change(ADMIN, &rawdoc! {"restoreBalancer": 1, "stopped": stopped, "chunkSize": range_mib})?;
        }
        let own_roles = restore_roles(&mut self.client, &plain(&self.manifest.roles), self.args.replace_users)?;
        let own_account = restore_users(&mut self.client, plain(&self.manifest.users), self.args.replace_users)?;

        self.compare_result(&loaded.run, &staging)?;
        self.report_losses(&loaded.run, problems)?;
        let (marker, mut leftovers) = (loaded.marker(), list_names(&mut self.client, STAGING)?);
        ensure!(leftovers.contains(&marker.name), "another restore has begun");
        leftovers.sort_by_key(|name| *name == marker.name);
        leftovers.into_iter().try_for_each(|name| in_staging(name).drop(&mut self.client))?;
        own_roles.iter().try_for_each(|role| replace_role(&mut self.client, role))?;
        own_account.map_or(Ok(()), |user| replace_user(&mut self.client, &user))
    }

    /// Fails unless all that this run has put in place is there. `before` is what the cluster held until then.
    fn compare_result(&mut self, run: &str, before: &Holdings) -> Result<()> {
        let holdings = self.holdings()?;
        let ids = BTreeMap::from_iter(self.parts_left(run).map(|it| (it.real.namespace(), before.get(&it.staged))));
        for wanted in self.definitions() {
            let found =
                holdings.check(&wanted).with_context(|| format!("{} is not as in the backup", wanted.namespace()));
            match (ids.get(&wanted.namespace()), found) {
                (None, Err(change)) if self.opened > 0 => {
                    eprintln!("warning: since an earlier run put it in place, {change:#}")
                }
                (None, found) => _ = found?,
                (Some(part), found) => {
                    ensure!(Some(&found?.uuid) == part.map(|it| &it.uuid), "a collection has been replaced meanwhile")
                }
            }
        }
        Ok(())
    }

    /// Applications may have changed the collections, so no comparison could show what a group has taken with it.
    fn report_losses(&mut self, run: &str, problems: &Problems) -> Result<()> {
        let restored = BTreeSet::from_iter(self.parts(run).map(|part| part.real.namespace()));
        for (group, record) in LoadProgress::read(&mut self.client, run)?.losses()?.records_since(&mut self.client)? {
            if let Some(namespace) = restored.get(record.get_str("ns")?) {
                let advice = format!("Put them back with --lost-group {group} --collection {namespace}");
                problems.report(namespace, format_args!("{group} was lost with its documents meanwhile. {advice}"));
            }
        }
        Ok(())
    }

    fn mark_erased_if(&mut self, replaces: bool) -> Result<()> {
        let marked = if replaces { mark_erased_outcomes(&mut self.client, &self.sums, self.manifest) } else { Ok(()) };
        marked.context("cannot mark the transactions that the restore erases")
    }

    fn put_in_place(&mut self, loaded: &Loaded, holdings: &Holdings) -> Result<()> {
        let left = self.parts_left(&loaded.run).map(|part| Some((holdings.get(&part.staged)?, part.real)));
        let left = left.collect::<Option<Vec<_>>>().context("a part has gone meanwhile")?;
        let (definitions, client, replaces) = (self.definitions(), &mut self.client, self.args.drop);
        let what = |real: &Definition| format!("cannot put {} in place", real.namespace());
        // One rename is atomic by itself.
        let closes = definitions.len() > 1
            || left.iter().flat_map(|(_, real)| holdings.get(real)).any(Definition::is_placeholder);
        let staged = left.iter().map(|(part, _)| part.name.clone()).chain([loaded.marker().name]).collect();
        client.only_while(STAGING, staged, |client| {
            for (_, real) in &left {
                if replaces {
                    real.drop_if_view(client).with_context(|| what(real))?;
                }
                if closes {
                    real.close(client, replaces).with_context(|| what(real))?;
                }
            }
            reopen_all_but(client, &left.iter().map(|(_, real)| real.namespace()).collect())
        })?;
        // They are opened with the first collection.
        for view in definitions.iter().filter(|it| it.is_view() && self.opened == 0 && holdings.check(it).is_err()) {
            if replaces {
                view.drop(client)?;
            }
            view.create_as_it_was(client).with_context(|| format!("cannot create {}", view.namespace()))?;
        }
        let progress = LoadProgress::none(&loaded.run);
        progress.note_renames(client, Renames::Begun)?;
        left.iter()
            .try_for_each(|(part, real)| part.rename(client, real, replaces || closes).with_context(|| what(real)))?;
        progress.note_renames(client, Renames::Ended)?;
        // A restore that this one overtook may have closed names until now, and have been killed.
        client.only_while(STAGING, vec![loaded.marker().name], |client| reopen_all_but(client, &BTreeSet::new()))
    }

    /// Of the staging database, and of every database in the backup.
    fn holdings(&mut self) -> Result<Holdings> {
        let definitions = self.definitions();
        let databases = BTreeSet::from_iter(definitions.iter().map(|definition| definition.database.as_str()));
        Holdings::list(&mut self.client, [STAGING].into_iter().chain(databases))
    }

    fn parts(&self, run: &str) -> impl Iterator<Item = Part<'a>> + use<'a> {
        let run = run.to_owned();
        let parts = self.manifest.collections.iter().enumerate().map(move |(place, collection)| {
            let (real, name) = (collection.definition(), format!("part.{run}.{place}"));
            Part { staged: Definition { database: STAGING.into(), name, ..real.without_expiry() }, real, collection }
        });
        parts.filter(|part| !part.real.is_view())
    }

    fn parts_left(&self, run: &str) -> impl Iterator<Item = Part<'a>> + use<'a> {
        self.parts(run).skip(self.opened)
    }

    fn definitions(&self) -> Vec<Definition> {
        self.manifest.collections.iter().map(|collection| collection.definition()).collect()
    }

    /// The same on all the machines of one restore.
    fn plan(&mut self) -> Result<String> {
        let mut outline = self.manifest.outline()?;
        outline.extend(self.zone_ranges()?.values().flatten().flat_map(|range| range.as_bytes()));
        let outline = digest::digest(&SHA256, &outline);
        Ok(format!("{}/{}", hex(&outline.as_ref()[..16]), self.args.part.machines()))
    }

    /// A choice of collections counts as another backup, since their parts are numbered otherwise.
    fn backup(&self) -> String {
        let chosen =
            [&self.sums.0[MANIFEST]].into_iter().chain(&self.args.collection).chain(&self.args.rename).cloned();
        let names = chosen.reduce(|all, next| hex(digest::digest(&SHA256, (all + &next).as_bytes()).as_ref()));
        names.unwrap_or_default()[..16].to_owned()
    }
}

impl Part<'_> {
    fn create(&self, client: &mut Client, zone_ranges: &ZoneRanges) -> Result<()> {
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

impl Loaded {
    fn read(marker: &str) -> Option<Self> {
        let [PUBLISHING, backup, run, ids] = marker.split('.').collect::<Vec<_>>()[..] else { return None };
        Some(Self { backup: backup.to_owned(), run: run.to_owned(), ids: ids.to_owned() })
    }

    fn marker(&self) -> Definition {
        in_staging(format!("{PUBLISHING}.{}.{}.{}", self.backup, self.run, self.ids))
    }
}

fn in_staging(name: String) -> Definition {
    Definition { database: STAGING.into(), name, ..Definition::default() }
}
