//! `waybill restore`.
//!
//! Invariant: no collection has its real name until every collection is whole, and the staging database is there from
//! the first change to the last. An empty collection in it names the stage:
//!
//! 1. `loading.RUN`. Documents go into collections of the staging database, its *parts*. Another run starts afresh.
//! 2. `publishing.BACKUP.RUN.IDS`. They take their real names, users are added, and expiry starts. IDS is a digest of
//!    the parts' ids, which a rename keeps. Another run carries on if it finds every one of them, under either name.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest::{self, SHA256};
use bson::rawdoc;
use waybill_client::Deployment;
use waybill_document::Digest;

use super::archive::{Archive, Moment, fold};
use super::checksums::Sums;
use super::comparison::Holdings;
use super::lost_group::Repair;
use super::manifest::{Balancer, Collection, DataFile, MANIFEST, Manifest, plain};
use super::misfits::set_misfits_aside;
use super::omissions::Omissions;
use super::outcomes::{mark_erased_outcomes, restore_outcomes};
use super::rehearsal::rehearse;
use super::users::{replace_role, replace_user, restore_roles, restore_users};
use super::verify::read_file;
use crate::client::{ADMIN, Batch, Client, InsertMode, Target};
use crate::definition::{Definition, STAGING, list_names};
use crate::hex;
use crate::key_zones::{check_zones_have_groups, list_zone_ranges};
use crate::local_path::check_local;
use crate::progress::{Progress, positive};
use crate::threads::{Failure, share};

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
    /// How many files to load at once
    #[arg(long, default_value_t = 8)]
    jobs: u16,
    /// Load no faster than this
    #[arg(long, value_parser = positive)]
    mib_per_s: Option<f64>,
}

pub(super) const PUBLISHING: &str = "publishing";
/// A document that was stored may break a validator that came later, or share its `_id` with one from another group.
pub(super) const AS_STORED: InsertMode = InsertMode { ordered: false, validated: false, restores: true };

type ZoneRanges = BTreeMap<String, Vec<bson::RawDocumentBuf>>;

struct Restore<'a> {
    args: &'a RestoreArgs,
    deployment: Deployment,
    client: Client,
    manifest: &'a Manifest,
    sums: Sums,
    /// By namespace.
    digests: BTreeMap<String, Digest>,
}

/// A run that has loaded every part, as its marker names it.
#[derive(PartialEq)]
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
        let folded = tempfile::Builder::new().prefix("waybill-restore-").tempdir()?;
        fold(&archive, moment, &self.collection, folded.path(), self.jobs).context(refusal.clone())?;
        Self { from: folded.path().into(), ..self }.restore_directory(&refusal)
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
        if manifest.is_of_first_release() {
            set_misfits_aside(&self.from, &sums, &mut manifest, &omissions, self.jobs).with_context(refused)?;
        }
        let digests = rehearse(&self.from, &sums, &manifest, &omissions, self.jobs).with_context(refused)?;
        omissions.take_out_of(&mut manifest);
        let summary = manifest.summary();
        if self.check {
            omissions.verdict("A restore would bring back every document, and all the rest")?;
            println!("The backup is whole: {summary}");
            return Ok(());
        }
        let deployment = self.target.connect_patiently()?;
        if !self.lost_group.is_empty() {
            let (goes_by_name, progress) = (!self.collection.is_empty(), Progress::new(0, self.mib_per_s));
            let (deployment, directory, sums, manifest) = (&deployment, &self.from, &sums, &manifest);
            return Repair { deployment, directory, sums, manifest, goes_by_name, jobs: self.jobs, progress }
                .run(&self.lost_group);
        }
        let client = Client::new(&deployment, 0)?;
        Restore { args: &self, client, deployment, manifest: &manifest, sums, digests }.run()?;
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
            Some(loaded) => loaded,
            None => {
                self.check_room().context("nothing was changed")?;
                let zone_ranges = self.zone_ranges().context("nothing was changed")?;
                self.load(&zone_ranges).context(unfinished)?
            }
        };
        self.publish(&loaded).context(unfinished)
    }

    /// What an earlier run has loaded of this backup, if all of that is still there.
    fn find_loaded(&mut self) -> Result<Option<Loaded>> {
        let staged = list_names(&mut self.client, STAGING)?;
        let Some(marked) = staged.iter().filter_map(|name| Loaded::read(name)).find(|it| it.backup == self.backup())
        else {
            return Ok(None);
        };
        let holdings = self.holdings()?;
        let found = self.check_parts(&marked.run, &holdings);
        let found = found.and_then(|found| self.recount_published(&marked.run, &holdings).map(|()| found));
        match found.and_then(|found| (found == marked).then_some(found).context("a collection has been replaced")) {
            Ok(loaded) => Ok(Some(loaded)),
            Err(error) => {
                eprintln!("The unfinished restore cannot be carried on, and must start afresh: {error:#}");
                Ok(None)
            }
        }
    }

    /// Fails if a part that has its real name has lost documents, unless they may have expired.
    fn recount_published(&mut self, run: &str, holdings: &Holdings) -> Result<()> {
        for Part { real, collection, .. } in self.parts(run).filter(|part| holdings.get(&part.staged).is_none()) {
            if let Some(found) = holdings.get(&real).filter(|found| !found.has_expiry()) {
                let (count, wanted) = (found.digest(&mut self.client)?.0, collection.documents());
                ensure!(count >= wanted, "{} has {count} of its {wanted} documents", real.namespace());
            }
        }
        Ok(())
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
            if let Some(taken) = same_database.iter().find(|definition| names.contains(&definition.name)) {
                bail!(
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
        let run = bson::oid::ObjectId::new().to_hex();
        let (marker, leftovers) = (in_staging(format!("loading.{run}")), list_names(&mut self.client, STAGING)?);
        marker.create(&mut self.client)?;
        leftovers.into_iter().try_for_each(|name| in_staging(name).drop(&mut self.client))?;
        let mut files = Vec::new();
        for Part { real, staged, collection } in self.parts(&run) {
            let client = &mut self.client;
            let ranges = zone_ranges.get(&real.namespace()).map_or(&[][..], Vec::as_slice);
            let is_zoned = !ranges.is_empty() && real.shard_key.is_some();
            (staged.create_as_it_was(client))
                .and_then(|()| staged.set_zone_ranges(client, ranges))
                .and_then(|()| staged.shard_without_index(client))
                .and_then(|()| staged.secondary_indexes().try_for_each(|index| staged.create_index(client, index)))
                .and_then(|()| staged.spread(client, &plain(&collection.boundaries)))
                .and_then(|()| if collection.no_balance { staged.turn_balancing_off(client) } else { Ok(()) })
                .and_then(|()| if is_zoned { staged.check_in_zones(client) } else { Ok(()) })
                .with_context(|| format!("cannot create {}", real.namespace()))?;
            files.extend(collection.files.iter().map(|file| (real.namespace(), staged.name.clone(), file)));
        }
        self.load_files(&files)?;
        let staged = Holdings::list(&mut self.client, [STAGING])?;
        let loaded = self.check_parts(&run, &staged)?;
        self.rename(&staged, &marker, &loaded.marker()).context("another restore may have begun")?;
        Ok(loaded)
    }

    /// Each comes with its collection's real namespace, and its part's name.
    fn load_files(&self, files: &[(String, String, &DataFile)]) -> Result<()> {
        let progress = Progress::new(self.manifest.bytes(), self.args.mib_per_s);
        let Self { args, deployment, sums, .. } = self;
        let load = |client: &mut Client, (namespace, name, file): &(String, String, &DataFile), failure: &Failure| {
            let mut batch = Batch::default();
            let mut send = |batch: Batch| {
                failure.check()?;
                insert(client, name, &batch).map(|()| progress.add(batch.documents.len() as u64, batch.bytes()))
            };
            let read = read_file(&args.from, sums, file, |document| {
                if !batch.has_room_for(&document) {
                    send(std::mem::take(&mut batch))?;
                }
                batch.push(document);
                Ok(())
            });
            read.and_then(|()| send(batch)).with_context(|| format!("cannot load {namespace}"))
        };
        let connect = |number| {
            let mut client = Client::new(deployment, number)?;
            client.join_changes(STAGING).map(|()| client)
        };
        progress.show_during("Restoring", || share(files, args.jobs, connect, load)).map(drop)
    }

    /// Fails unless each part is there as the backup has it, under one name or the other.
    fn check_parts(&mut self, run: &str, holdings: &Holdings) -> Result<Loaded> {
        let mut ids = digest::Context::new(&SHA256);
        for Part { real, staged, .. } in self.parts(run) {
            let mut check = || {
                let Some(found) = holdings.get(&staged) else {
                    // It has its real name, so its documents may have begun to expire.
                    return holdings.check_but_for_expiry(&real);
                };
                let (count, digest) = found.digest(&mut self.client)?;
                let wanted = self.digests.get(&real.namespace()).copied().unwrap_or_default();
                ensure!(count == wanted.documents, "it has {count} documents, not {}", wanted.documents);
                ensure!(digest == wanted.to_string(), "its documents differ");
                holdings.check(&staged)
            };
            let found = check().with_context(|| format!("{} is not as in the backup", real.namespace()))?;
            ids.update(found.uuid.as_deref().context("a collection is listed without its id")?);
        }
        Ok(Loaded { backup: self.backup(), run: run.to_owned(), ids: hex(&ids.finish().as_ref()[..16]) })
    }

    fn publish(&mut self, loaded: &Loaded) -> Result<()> {
        restore_outcomes(
            &mut self.client,
            &self.args.from,
            &self.sums,
            self.manifest,
            !self.args.collection.is_empty(),
        )
        .context("cannot restore the outcomes of transactions")?;
        let (definitions, staging) = (self.definitions(), self.holdings()?);
        let replaces = self.args.drop && definitions.iter().any(|definition| staging.get(definition).is_some());
        self.mark_erased_if(replaces)?;
        for Part { real, staged, .. } in self.parts(&loaded.run).filter(|part| staging.get(&part.staged).is_some()) {
            let what = || format!("cannot put {} in place", real.namespace());
            if self.args.drop {
                real.drop_if_view(&mut self.client).with_context(what)?;
            }
            self.rename(&staging, &staged, &real).with_context(what)?;
        }
        let views = || definitions.iter().filter(|definition| definition.is_view());
        views().filter(|_| self.args.drop).try_for_each(|view| view.drop(&mut self.client))?;
        self.mark_erased_if(replaces)?;
        for view in views() {
            view.create_as_it_was(&mut self.client).with_context(|| format!("cannot create {}", view.namespace()))?;
        }
        definitions.iter().try_for_each(|definition| definition.start_expiry(&mut self.client))?;
        if let Some(Balancer { stopped, range_mib }) = self.manifest.balancer {
            self.client.change(ADMIN, &rawdoc! {"restoreBalancer": 1, "stopped": stopped, "chunkSize": range_mib})?;
        }
        let own_roles = restore_roles(&mut self.client, &plain(&self.manifest.roles), self.args.replace_users)?;
        let own_account = restore_users(&mut self.client, plain(&self.manifest.users), self.args.replace_users)?;

        let holdings = self.holdings()?;
        for wanted in &definitions {
            holdings.check(wanted).with_context(|| format!("{} is not as in the backup", wanted.namespace()))?;
        }
        ensure!(self.check_parts(&loaded.run, &holdings)? == *loaded, "a collection has been replaced meanwhile");
        let (marker, mut leftovers) = (loaded.marker(), list_names(&mut self.client, STAGING)?);
        ensure!(leftovers.contains(&marker.name), "another restore has begun");
        leftovers.sort_by_key(|name| *name == marker.name);
        leftovers.into_iter().try_for_each(|name| in_staging(name).drop(&mut self.client))?;
        own_roles.iter().try_for_each(|role| replace_role(&mut self.client, role))?;
        own_account.map_or(Ok(()), |user| replace_user(&mut self.client, &user))
    }

    fn mark_erased_if(&mut self, replaces: bool) -> Result<()> {
        let marked = if replaces { mark_erased_outcomes(&mut self.client, &self.sums, self.manifest) } else { Ok(()) };
        marked.context("cannot mark the transactions that the restore erases")
    }

    fn rename(&mut self, staging: &Holdings, from: &Definition, to: &Definition) -> Result<()> {
        staging.get(from).context("it is missing")?.rename(&mut self.client, to, self.args.drop)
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

    fn definitions(&self) -> Vec<Definition> {
        self.manifest.collections.iter().map(|collection| collection.definition()).collect()
    }

    /// A choice of collections counts as another backup, since their parts are numbered otherwise.
    fn backup(&self) -> String {
        let chosen =
            [&self.sums.0[MANIFEST]].into_iter().chain(&self.args.collection).chain(&self.args.rename).cloned();
        let names = chosen.reduce(|all, next| hex(digest::digest(&SHA256, (all + &next).as_bytes()).as_ref()));
        names.unwrap_or_default()[..16].to_owned()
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

fn insert(client: &mut Client, collection: &str, batch: &Batch) -> Result<()> {
    if batch.documents.is_empty() {
        return Ok(());
    }
    let refusals = client.insert((STAGING, collection), batch, AS_STORED)?;
    refusals.into_iter().next().map_or(Ok(()), |(_, refusal)| Err(refusal.into()))
}

fn in_staging(name: String) -> Definition {
    Definition { database: STAGING.into(), name, ..Definition::default() }
}
