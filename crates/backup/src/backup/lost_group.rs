//! `waybill restore --lost-group`: putting back the documents of the ranges that went with a group.
//!
//! Invariant: it only inserts, and only documents whose keys the group owned when it was lost and whose `_id` nothing has
//! taken since. The cluster remembers how far it has come, so a second run brings back nothing that was deleted after the first.
//!
//! It restores no outcomes, but first has the cluster refuse every repeat of a write that the backup holds.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc};
use parking_lot::Mutex;
use waybill_catalog::LostRanges;
use waybill_client::Deployment;
use waybill_document::{KeyPattern, field, show};

use super::checksums::Sums;
use super::file_progress::FileProgress;
use super::loading::AS_STORED;
use super::manifest::{Collection, DataFile, Manifest};
use super::misfits::id_of;
use super::outcomes::bar_repeats;
use super::verify::read_file;
use crate::client::{ADMIN, Batch, Client};
use crate::problems::Problems;
use crate::progress::Progress;
use crate::threads::{Failure, share};

const PARTIAL: &str = "\
Those ranges are as of the backup, and all others are up to date. So a transaction across groups since the backup is now
PARTIAL: its writes to those ranges are gone, and its others remain. Documents that were deleted from them since the
backup are back, even if that was after the loss. Those that were inserted into them, or given a shard key in them, between
the backup and the loss are MISSING. Check whatever must agree across documents.";

pub(super) struct Repair<'a> {
    pub(super) deployment: &'a Deployment,
    pub(super) directory: &'a Path,
    pub(super) sums: &'a Sums,
    pub(super) manifest: &'a Manifest,
    /// The operator has named the collections, so one that has been replaced is restored all the same.
    pub(super) goes_by_name: bool,
    pub(super) jobs: u16,
    pub(super) progress: Progress,
}

/// One loss of one group, as it touched one collection.
struct Loss {
    record: RawDocumentBuf,
    database: String,
    name: String,
    identity: String,
    /// The collection's, now.
    shard_key: Option<KeyPattern>,
    ranges: Vec<LostRanges>,
}

/// `_id`s, encoded.
type Ids = BTreeSet<Vec<u8>>;

/// The documents that have a lost one's `_id`.
#[derive(Default)]
struct Namesakes {
    /// The shard keys of live ones that the backup lacks.
    new_keys: BTreeSet<Option<Vec<u8>>>,
    is_in_backup: bool,
    /// As text, if the backup has several.
    twins_id: Option<String>,
}

impl<'a> Repair<'a> {
    pub(super) fn run(&self, groups: &[String]) -> Result<()> {
        let (problems, kept) = (Problems::default(), AtomicU64::new(0));
        let plan = self.plan(groups, &problems).context("nothing was changed")?;
        bar_repeats(&mut Client::new(self.deployment, 0)?, self.directory, self.sums, self.manifest)?;
        self.progress.show_during("Restoring", || {
            plan.iter().try_for_each(|(loss, collection)| {
                let unfinished = || format!("{} is UNFINISHED; run the restore again to finish it", loss.namespace());
                self.put_back(loss, collection, &kept, &problems).with_context(unfinished)
            })
        })?;
        println!(
            "Restored {} documents to the ranges that {} lost, as of {}. {} others were there already, and are left as they are.",
            self.progress.documents(),
            groups.join(" and "),
            self.manifest.date(),
            kept.into_inner()
        );
        println!("{PARTIAL}");
        problems.verdict()
    }

    fn plan(&self, groups: &[String], problems: &Problems) -> Result<Vec<(Loss, &'a Collection)>> {
        let (mut client, mut losses) = (Client::new(self.deployment, 0)?, Vec::new());
        for group in groups {
            let records = client.all(ADMIN, &rawdoc! {"listLosses": group.as_str()})?;
            ensure!(!records.is_empty(), "the cluster has no record that {group} lost any range of its collections");
            let is_later = |record: &RawDocumentBuf| {
                record.get_timestamp("time").is_ok_and(|time| (time.time, time.increment) > self.manifest.time)
            };
            ensure!(records.iter().any(is_later), "this backup was taken after {group} was lost: use an earlier one");
            for record in records.into_iter().filter(is_later) {
                losses.push(Loss::read(record)?);
            }
        }
        let living = BTreeSet::from_iter(losses.iter().map(|loss| loss.identity.clone()));
        let with_source = |loss| self.source_of(&loss, &living, problems).map(|collection| (loss, collection));
        Ok(losses.into_iter().filter_map(with_source).collect())
    }

    /// It follows a rename, and does not take a dropped collection for the one that now has its name. `living`
    /// are identities that the cluster is known to have still.
    fn source_of(&self, loss: &Loss, living: &BTreeSet<String>, problems: &Problems) -> Option<&'a Collection> {
        let (collections, namespace) = (&self.manifest.collections, loss.namespace());
        let namesake = collections.iter().find(|it| it.namespace() == namespace);
        let namesake = namesake.filter(|it| it.identity.as_ref().is_none_or(|identity| !living.contains(identity)));
        let same = collections.iter().find(|it| it.identity.as_ref() == Some(&loss.identity));
        if self.goes_by_name {
            return same.or(namesake);
        }
        let cluster = |identity: &str| identity.split('.').next().map(str::to_owned);
        match (same, namesake) {
            (Some(_), _) => return same,
            (None, None) => eprintln!("warning: {namespace} is not in the backup, so its lost ranges stay empty"),
            (None, Some(it)) if it.identity.as_deref().and_then(cluster) == cluster(&loss.identity) => problems.report(
                &namespace,
                format_args!(
                    "it has been dropped or replaced since the backup. If the backup's documents belong in it all the same, \
                     run again with --collection {namespace}"
                ),
            ),
            (None, Some(_)) => {
                eprintln!("warning: the backup is an earlier release's or another cluster's, so {namespace} is found by its name");
                return namesake;
            }
        }
        None
    }

    fn put_back(&self, loss: &Loss, collection: &Collection, kept: &AtomicU64, problems: &Problems) -> Result<()> {
        let progress_of = |file: &DataFile| FileProgress::read(&loss.record, self.key_of(file));
        let mut files = collection.files.clone();
        files.retain(|file| !progress_of(file).is_finished(file.documents));
        if files.is_empty() {
            return Ok(());
        }
        let superseded = self.find_superseded(loss, collection)?;
        let mut client = Client::new(self.deployment, 0)?;
        client.begin_changes(&loss.database)?;
        loss.check_name(&mut client)?;
        let put_back = |client: &mut Client, file: &DataFile, failure: &Failure| {
            client.join_changes(&loss.database)?;
            let (earlier, mut progress) = (progress_of(file), progress_of(file));
            let is_left = |place| earlier.is_left(place);
            self.each_batch(loss, file, is_left, |found, places, done| {
                failure.check()?;
                let (mut batch, mut sent) = (Batch::default(), Vec::new());
                for (document, &place) in found.documents.into_iter().zip(places) {
                    if superseded.contains(&id_of(&document)?) {
                        kept.fetch_add(1, Relaxed);
                    } else {
                        batch.push(document);
                        sent.push(place);
                    }
                }
                let refused = self.insert(client, loss, &batch, kept, problems)?.into_iter().map(|it| sent[it]);
                loss.check_name(client)?;
                progress.note(client, places, &refused.collect(), done)
            })
        };
        share(&files, self.jobs, |number| Client::new(self.deployment, number), put_back).map(drop)
    }

    /// Gives the places in `batch` of those that are still not there.
    fn insert(
        &self,
        client: &mut Client,
        loss: &Loss,
        batch: &Batch,
        kept: &AtomicU64,
        problems: &Problems,
    ) -> Result<Vec<usize>> {
        if batch.documents.is_empty() {
            return Ok(Vec::new());
        }
        let refusals = client.insert((&loss.database, &loss.name), batch, AS_STORED)?;
        self.progress.add(batch.documents.len().saturating_sub(refusals.len()) as u64, batch.bytes());
        let (present, others): (Vec<_>, Vec<_>) = refusals.into_iter().partition(|(_, it)| it.is_of_a_taken_id());
        kept.fetch_add(present.len() as u64, Relaxed);
        for (place, refusal) in &others {
            let id = batch.documents.get(*place).and_then(|it| field(it, "_id")).context("a malformed reply")?;
            problems.report(format_args!("{}, _id {}", loss.namespace(), show(id)), refusal);
        }
        Ok(others.into_iter().map(|(place, _)| place).collect())
    }

    /// The lost documents that live on under another shard key, where no insert would meet them. If the backup has twins,
    /// their `_id` cannot say which of them that is, so none counts: a copy too many can be deleted, and one too few is lost.
    fn find_superseded(&self, loss: &Loss, collection: &Collection) -> Result<Ids> {
        let Some(key) = loss.shard_key.as_ref().filter(|key| key.paths().any(|path| path != "_id")) else {
            return Ok(Ids::new());
        };
        let place_of = |document: &RawDocument| anyhow::Ok((id_of(document)?, key.shard_key(document).ok()));
        let elsewhere = Mutex::new(BTreeMap::<Vec<u8>, Namesakes>::new());
        let look = |client: &mut Client, file: &DataFile, failure: &Failure| {
            let look = |lost: Batch, _: &[u64], _| {
                failure.check()?;
                let own = lost.documents.iter().map(|it| place_of(it)).collect::<Result<BTreeSet<_>>>()?;
                let ids: RawArrayBuf = lost.documents.iter().filter_map(|it| field(it, "_id")).collect();
                let find = rawdoc! {"find": loss.name.as_str(), "filter": {"_id": {"$in": ids}}};
                client.each(&loss.database, &find, |live| {
                    if let Some((id, key)) = Some(place_of(live)?).filter(|place| !own.contains(place)) {
                        elsewhere.lock().entry(id).or_default().new_keys.insert(key);
                    }
                    Ok(())
                })
            };
            self.each_batch(loss, file, |_| true, look)
        };
        share(&collection.files, self.jobs, |number| Client::new(self.deployment, number), look)?;
        let look_for_twins = |_: &mut (), file: &DataFile, failure: &Failure| {
            read_file(self.directory, self.sums, file, |document| {
                let (id, key) = place_of(&document)?;
                if let Some(namesakes) = elsewhere.lock().get_mut(&id) {
                    namesakes.new_keys.remove(&key);
                    if std::mem::replace(&mut namesakes.is_in_backup, true) {
                        namesakes.twins_id = field(&document, "_id").map(|id| show(id).to_string());
                    }
                }
                failure.check()
            })
        };
        if !elsewhere.lock().is_empty() {
            share(&collection.files, self.jobs, |_| Ok(()), look_for_twins)?;
        }
        let mut superseded = Ids::new();
        for (id, namesakes) in elsewhere.into_inner().into_iter().filter(|(_, it)| !it.new_keys.is_empty()) {
            match namesakes.twins_id {
                None => _ = superseded.insert(id),
                Some(id) => eprintln!(
                    "warning: {}, _id {id}: several documents had it, and one has a new shard key. All that were lost are \
                     put back, so see whether one is now there twice",
                    loss.namespace()
                ),
            }
        }
        Ok(superseded)
    }

    /// The lost documents of a file whose places in it are wanted. `visit` is also given those, and how many have been read.
    fn each_batch(
        &self,
        loss: &Loss,
        file: &DataFile,
        is_wanted: impl Fn(u64) -> bool,
        mut visit: impl FnMut(Batch, &[u64], u64) -> Result<()>,
    ) -> Result<()> {
        let (mut batch, mut places, mut read) = (Batch::default(), Vec::new(), 0);
        read_file(self.directory, self.sums, file, |document| {
            if is_wanted(read) && loss.ranges.iter().any(|ranges| ranges.contain(&document)) {
                if !batch.has_room_for(&document) {
                    visit(std::mem::take(&mut batch), &std::mem::take(&mut places), read)?;
                }
                batch.push(document);
                places.push(read);
            }
            read += 1;
            Ok(())
        })?;
        visit(batch, &places, file.documents)
    }

    /// By its contents, so that no other backup's file has it.
    fn key_of(&self, file: &DataFile) -> String {
        self.sums.0[&file.path][..16].to_owned()
    }
}

impl Loss {
    fn read(record: RawDocumentBuf) -> Result<Self> {
        let (database, name) = record.get_str("ns")?.split_once('.').context("a malformed reply")?;
        let ranges = ["before", "after"].into_iter().filter_map(|moment| record.get_document(moment).ok());
        Ok(Self {
            database: database.to_owned(),
            name: name.to_owned(),
            identity: record.get_str("identity")?.to_owned(),
            shard_key: record.get_document("key").ok().map(KeyPattern::parse).transpose()?,
            ranges: ranges.map(LostRanges::from_document).collect::<Result<_, _>>()?,
            record,
        })
    }

    fn namespace(&self) -> String {
        format!("{}.{}", self.database, self.name)
    }

    /// An insert goes by name, and after a rename or a drop would make another collection.
    fn check_name(&self, client: &mut Client) -> Result<()> {
        let listing = rawdoc! {"listCollections": 1, "filter": {"name": self.name.as_str()}};
        let uuid = u128::try_from(self.record.get_i64("collection")?)?.to_be_bytes();
        let is_same = |entry: &RawDocumentBuf| {
            entry.get_document("info").and_then(|info| info.get_binary("uuid")).is_ok_and(|it| it.bytes == uuid)
        };
        ensure!(
            client.all(&self.database, &listing)?.iter().any(is_same),
            "it has been renamed or dropped meanwhile; whatever has its name now may have been given some of its documents"
        );
        Ok(())
    }
}
