//! `waybill restore --lost-group`: putting back the documents of the ranges that went with a group.
//!
//! Invariant: it only inserts, and only documents whose keys the group owned when it was lost and whose `_id` nothing has
//! taken since. The cluster remembers how far it has come, so a second run brings back nothing that was deleted after the first.
//!
//! It restores no outcomes: the cluster's own account of its transactions already allows for the loss.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc};
use parking_lot::Mutex;
use waybill_catalog::LostRanges;
use waybill_client::Deployment;
use waybill_document::{KeyPattern, field, show};

use super::checksums::Sums;
use super::manifest::{Collection, DataFile, Manifest};
use super::misfits::id_of;
use super::restore::AS_STORED;
use super::verify::read_file;
use crate::client::{ADMIN, Batch, Client};
use crate::problems::Problems;
use crate::progress::Progress;
use crate::threads::{Failure, share};

const PARTIAL: &str = "\
Those ranges are as of the backup, and all others are up to date. So a transaction across groups since the backup is now
PARTIAL: its writes to those ranges are gone, and its others remain. Documents that were deleted from them since the
backup are back. Check whatever must agree across documents.";

pub(super) struct Repair<'a> {
    pub(super) deployment: &'a Deployment,
    pub(super) directory: &'a Path,
    pub(super) sums: &'a Sums,
    pub(super) manifest: &'a Manifest,
    /// The operator has named the collections, so their names count and not their identities.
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

impl<'a> Repair<'a> {
    pub(super) fn run(&self, groups: &[String]) -> Result<()> {
        let (problems, kept) = (Problems::default(), AtomicU64::new(0));
        let plan = self.plan(groups, &problems).context("nothing was changed")?;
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
        let (mut client, mut plan) = (Client::new(self.deployment, 0)?, Vec::new());
        for group in groups {
            let records = client.all(ADMIN, &rawdoc! {"listLosses": group.as_str()})?;
            ensure!(!records.is_empty(), "the cluster has no record that {group} lost any range of its collections");
            let is_later = |record: &RawDocumentBuf| {
                record.get_timestamp("time").is_ok_and(|time| (time.time, time.increment) > self.manifest.time)
            };
            ensure!(records.iter().any(is_later), "this backup was taken after {group} was lost: use an earlier one");
            for record in records.into_iter().filter(is_later) {
                let loss = Loss::read(record)?;
                plan.extend(self.source_of(&loss, problems).map(|collection| (loss, collection)));
            }
        }
        Ok(plan)
    }

    /// It follows a rename, and does not take a dropped collection for the one that now has its name.
    fn source_of(&self, loss: &Loss, problems: &Problems) -> Option<&'a Collection> {
        let (collections, namespace) = (&self.manifest.collections, loss.namespace());
        let namesake = collections.iter().find(|it| it.namespace() == namespace);
        if self.goes_by_name {
            return namesake;
        }
        let same = collections.iter().find(|it| it.identity.as_ref() == Some(&loss.identity));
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
        let mut files = collection.files.clone();
        files.retain(|file| loss.documents_done(&self.key_of(file)) < file.documents);
        if files.is_empty() {
            return Ok(());
        }
        let superseded = self.find_superseded(loss, collection)?;
        Client::new(self.deployment, 0)?.begin_changes(&loss.database)?;
        let put_back = |client: &mut Client, file: &DataFile, failure: &Failure| {
            client.join_changes(&loss.database)?;
            let (key, mut is_whole) = (self.key_of(file), true);
            self.each_batch(loss, file, loss.documents_done(&key), |found, done| {
                failure.check()?;
                let mut batch = Batch::default();
                for document in found.documents {
                    match superseded.contains(&id_of(&document)?) {
                        true => _ = kept.fetch_add(1, Relaxed),
                        false => batch.push(document),
                    }
                }
                // A later run must try again whatever was refused.
                is_whole &= self.insert(client, loss, &batch, kept, problems)?;
                let record = loss.record.get_str("_id")?;
                let note = rawdoc! {"noteLossRestored": record, "file": key.as_str(), "documents": done as i64};
                if is_whole { client.run(ADMIN, &note).map(drop) } else { Ok(()) }
            })
        };
        share(&files, self.jobs, |number| Client::new(self.deployment, number), put_back).map(drop)
    }

    /// Says whether each is now there.
    fn insert(
        &self,
        client: &mut Client,
        loss: &Loss,
        batch: &Batch,
        kept: &AtomicU64,
        problems: &Problems,
    ) -> Result<bool> {
        if batch.documents.is_empty() {
            return Ok(true);
        }
        let refusals = client.insert((&loss.database, &loss.name), batch, AS_STORED)?;
        self.progress.add(batch.documents.len().saturating_sub(refusals.len()) as u64, batch.bytes());
        let (present, others): (Vec<_>, Vec<_>) = refusals.into_iter().partition(|(_, it)| it.is_of_a_taken_id());
        kept.fetch_add(present.len() as u64, Relaxed);
        for (place, refusal) in &others {
            let id = batch.documents.get(*place).and_then(|it| field(it, "_id")).context("a malformed reply")?;
            problems.report(format_args!("{}, _id {}", loss.namespace(), show(id)), refusal);
        }
        Ok(others.is_empty())
    }

    /// The lost documents that live on under another shard key, where no insert would meet them. A twin that the backup
    /// has too is another document, and does not count.
    fn find_superseded(&self, loss: &Loss, collection: &Collection) -> Result<Ids> {
        let Some(key) = loss.shard_key.as_ref().filter(|key| key.paths().any(|path| path != "_id")) else {
            return Ok(Ids::new());
        };
        let place_of = |document: &RawDocument| anyhow::Ok((id_of(document)?, key.shard_key(document).ok()));
        let elsewhere = Mutex::new(BTreeSet::new());
        let look = |client: &mut Client, file: &DataFile, failure: &Failure| {
            self.each_batch(loss, file, 0, |lost, _| {
                failure.check()?;
                let own = lost.documents.iter().map(|it| place_of(it)).collect::<Result<BTreeSet<_>>>()?;
                let ids: RawArrayBuf = lost.documents.iter().filter_map(|it| field(it, "_id")).collect();
                let find = rawdoc! {"find": loss.name.as_str(), "filter": {"_id": {"$in": ids}}};
                client.each(&loss.database, &find, |live| {
                    elsewhere.lock().extend(Some(place_of(live)?).filter(|place| !own.contains(place)));
                    Ok(())
                })
            })
        };
        share(&collection.files, self.jobs, |number| Client::new(self.deployment, number), look)?;
        let pass_over_twins = |_: &mut (), file: &DataFile, failure: &Failure| {
            read_file(self.directory, self.sums, file, |document| {
                let place = place_of(&document)?;
                elsewhere.lock().remove(&place);
                failure.check()
            })
        };
        if !elsewhere.lock().is_empty() {
            share(&collection.files, self.jobs, |_| Ok(()), pass_over_twins)?;
        }
        Ok(elsewhere.into_inner().into_iter().map(|(id, _)| id).collect())
    }

    /// The lost documents of a file, after its first `skipped` of any kind. `visit` is also told how many have been read.
    fn each_batch(
        &self,
        loss: &Loss,
        file: &DataFile,
        skipped: u64,
        mut visit: impl FnMut(Batch, u64) -> Result<()>,
    ) -> Result<()> {
        let (mut batch, mut read) = (Batch::default(), 0);
        read_file(self.directory, self.sums, file, |document| {
            if read >= skipped && loss.ranges.iter().any(|ranges| ranges.contain(&document)) {
                if !batch.has_room_for(&document) {
                    visit(std::mem::take(&mut batch), read)?;
                }
                batch.push(document);
            }
            read += 1;
            Ok(())
        })?;
        visit(batch, file.documents)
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

    /// By earlier runs.
    fn documents_done(&self, file: &str) -> u64 {
        self.record.get_document("progress").and_then(|progress| progress.get_i64(file)).unwrap_or(0) as u64
    }
}
