//! `waybill restore --lost-group`: putting back the documents of the ranges that went with a group.
//!
//! Invariant: it only inserts, and only documents whose keys the group owned when it was lost, whose `_id` nothing has taken
//! since, and which no group that is left has seen deleted. It refuses to begin, or to go on, unless they have all those deletions on record.
//! Any other that may have gone with the group is named, and fails the
//! command. The cluster remembers how far it has come, so a second run does only what the first has left.
//!
//! Before it inserts, it has the cluster refuse every repeat of a write that the backup holds, and mark the transactions left in part.
//! The backup's word that a transaction has committed counts only once none of its documents is still lost.

mod deletions;
mod file_progress;
mod insertion;
mod kinship;
mod loss;
mod namesakes;
mod rivals;
mod survey;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bson::{RawBsonRef, RawDocument, rawdoc};
use parking_lot::Mutex;
use waybill_client::Deployment;
use waybill_document::{field, show};
use waybill_protocol::VersionGate;

use self::deletions::Deletions;
use self::file_progress::FileProgress;
use self::insertion::{End, Insertion, Try};
pub(super) use self::kinship::Inventory;
use self::kinship::Kinship;
use self::loss::{IN_DOUBT, Loss, REPAIRED};
use self::namesakes::Verdict;
use self::rivals::Rivals;
use self::survey::Survey;
use super::checksums::Sums;
use super::folder::Folder;
use super::losses::{Losses, list_losses};
use super::manifest::{Collection, DataFile, MANIFEST, Manifest};
use super::outcomes::Outcomes;
use super::verify::read_file;
use crate::client::{ADMIN, Batch, Client};
use crate::definition::STAGING;
use crate::problems::Problems;
use crate::progress::Progress;
use crate::threads::{Failure, share};

const PARTIAL: &str = "\
Those ranges are as of the backup, and all others are up to date. So a transaction across groups since the backup is now
PARTIAL: its writes to those ranges are gone, and its others remain. Documents that were deleted from them between the
backup and the loss are back, and those that were inserted into them are MISSING. Check whatever must agree across documents.";
const HOW_TO_LOOK: &str =
    "to see the backup's copy of a document that is named above, restore with --collection and --rename";
/// Of a sum, in a loss's progress.
const KEY_DIGITS: usize = 16;

pub(super) struct Repair<'a> {
    pub(super) deployment: &'a Deployment,
    pub(super) folder: &'a Folder,
    pub(super) sums: &'a Sums,
    pub(super) manifest: &'a Manifest,
    pub(super) inventory: Inventory,
    /// The operator has named the collections, so one that has been replaced is restored all the same.
    pub(super) goes_by_name: bool,
    pub(super) ignores_missing_deletions: bool,
    pub(super) jobs: u16,
    pub(super) progress: Progress,
    pub(super) tally: Tally,
}

/// The documents that are not put back.
#[derive(Default)]
pub(super) struct Tally {
    kept: AtomicU64,
    deleted: AtomicU64,
    problems: Problems,
}

impl<'a> Repair<'a> {
    pub(super) fn run(&self, groups: &[String]) -> Result<()> {
        let client = &mut Client::new(self.deployment, 0)?;
        let version = client.run(ADMIN, &rawdoc! {"clusterVersion": 1})?.get_i64("version")?;
        ensure!(
            VersionGate::GUARDED_RESTORES.is_open_at(version.try_into()?),
            "nothing was changed: finish the cluster's upgrade, run `waybill cluster finalize`, and repeat this. Until then its groups \
             cannot keep a restore from undoing a deletion"
        );
        let (counts, losses) = self.find_losses(client, groups).context("nothing was changed")?;
        let kinship = Kinship::find(client, &self.inventory, &losses).context("nothing was changed")?;
        let plan = self.plan(groups, &counts, &losses, &kinship);
        let mut deletions = Deletions::new(self.manifest.timestamp(), plan.iter().map(|(loss, _)| loss.collection));
        deletions.catch_up(client).context("nothing was changed")?;
        for (loss, _) in plan.iter().filter(|(loss, collection)| !self.files_left(loss, collection).is_empty()) {
            self.check_deletions_known(loss, &deletions).context("nothing was changed")?;
        }
        let outcomes = Outcomes { folder: self.folder, sums: self.sums, manifest: self.manifest };
        let is_planned = |loss: &Loss| plan.iter().any(|(it, _)| std::ptr::eq(*it, loss));
        let leaves_some = kinship.of_backup(&losses).any(|it| !it.is_marked(REPAIRED) && !is_planned(it));
        let lost_at = losses.iter().map(|loss| loss.time).min().context("no loss is on record")?;
        client.begin_changes(STAGING)?;
        outcomes.bar_repeats(client)?;
        outcomes
            .mark_partial(client, lost_at, leaves_some)
            .context("cannot mark the transactions that may be partial")?;
        let (deletions, mut finished) = (Mutex::new(deletions), Vec::new());
        self.progress.show_during("Restoring", || {
            plan.iter().try_for_each(|&(loss, collection)| {
                let unfinished = || format!("{} is UNFINISHED; run the restore again to finish it", loss.namespace());
                let is_finished = self.repair(loss, &losses, collection, &deletions).with_context(unfinished)?;
                finished.extend(is_finished.then_some(loss));
                anyhow::Ok(())
            })
        })?;
        counts.check_none_since(client).context("the restore is UNFINISHED; run it again, for that group too")?;
        let (_, by_now) = self.find_losses(client, &[])?;
        if kinship.of_backup(&by_now).all(|loss| self.has_made_whole(loss)) {
            outcomes.confirm_repaired(client).context("the restore is UNFINISHED; run it again to finish it")?;
        }
        groups.iter().try_for_each(|group| self.release_deletions(client, group, &losses, &finished, &kinship))?;
        println!(
            "Restored {} documents to the ranges that {} lost, as of {}. {} others were there already, and are left as they are. \
             {} have been deleted since, and stay so.",
            self.progress.documents(),
            groups.join(" and "),
            self.manifest.date(),
            self.tally.kept.load(Relaxed),
            self.tally.deleted.load(Relaxed),
        );
        println!("{PARTIAL}");
        self.tally.problems.verdict().context(HOW_TO_LOOK)
    }

    /// Every group's since the backup. Each of `groups` must have one.
    fn find_losses(&self, client: &mut Client, groups: &[String]) -> Result<(Losses, Vec<Loss>)> {
        let (counts, mut losses) = (Losses::fetch(client)?, Vec::new());
        for group in BTreeSet::from_iter(groups.iter().chain(counts.0.keys())) {
            let (records, is_named) = (list_losses(client, group)?, groups.contains(group));
            ensure!(
                !is_named || !records.is_empty(),
                "the cluster has no record that {group} lost any range of its collections"
            );
            let mut own = records.iter().map(|record| Loss::read(group, record)).collect::<Result<Vec<_>>>()?;
            own.retain(|loss| loss.time > self.manifest.timestamp());
            ensure!(!is_named || !own.is_empty(), "this backup was taken after {group} was lost: use an earlier one");
            losses.append(&mut own);
        }
        Ok((counts, losses))
    }

    /// A group's latest loss may be made good again, from a better backup. An earlier one is over once it has been repaired.
    fn plan<'b>(
        &self,
        groups: &[String],
        counts: &Losses,
        losses: &'b [Loss],
        kinship: &Kinship,
    ) -> Vec<(&'b Loss, &'a Collection)> {
        let is_over = |loss: &Loss| loss.number < counts.of(&loss.group) && loss.is_marked(REPAIRED);
        let living = BTreeSet::from_iter(losses.iter().map(|loss| loss.identity.clone()));
        let wanted = losses.iter().filter(|loss| groups.contains(&loss.group) && !is_over(loss));
        wanted.filter_map(|loss| Some((loss, self.source_of(loss, &living, kinship)?))).collect()
    }

    /// It follows a rename, and does not take a dropped collection for the one that now has its name. `living`
    /// are identities that the cluster is known to have still.
    fn source_of(&self, loss: &Loss, living: &BTreeSet<String>, kinship: &Kinship) -> Option<&'a Collection> {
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
            (None, None) if kinship.may_be_copy(loss) => eprintln!(
                "warning: {namespace} is not in the backup, so its lost ranges stay empty. It may have been restored and then renamed, \
                 so the backup's transactions become unknown. If it was, give it its old name, and run again with --collection"
            ),
            (None, None) => eprintln!("warning: {namespace} is not in the backup, so its lost ranges stay empty"),
            (None, Some(it)) if it.identity.as_deref().and_then(cluster) == cluster(&loss.identity) => self.tally.problems.report(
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

    /// What an earlier backup has put back is kept, and lacks the writes between the two.
    fn has_made_whole(&self, loss: &Loss) -> bool {
        loss.is_marked(REPAIRED) && !loss.is_marked(IN_DOUBT) && loss.oldest_source() >= Some(self.manifest.timestamp())
    }

    /// Unless a later run may still have something to put back.
    fn release_deletions(
        &self,
        client: &mut Client,
        group: &str,
        losses: &[Loss],
        finished: &[&Loss],
        kinship: &Kinship,
    ) -> Result<()> {
        let may_be_in_backup = |loss: &Loss| {
            let is_it =
                |it: &Collection| it.namespace() == loss.namespace() || it.identity.as_ref() == Some(&loss.identity);
            self.goes_by_name || self.manifest.collections.iter().any(is_it) || kinship.may_be_copy(loss)
        };
        let is_repaired = |loss: &Loss| loss.is_marked(REPAIRED) || finished.iter().any(|it| std::ptr::eq(*it, loss));
        if losses.iter().filter(|loss| loss.group == group).all(|loss| is_repaired(loss) || !may_be_in_backup(loss)) {
            client.run(ADMIN, &rawdoc! {"releaseDeletions": group})?;
        }
        Ok(())
    }

    /// Says whether nothing is left for a later run.
    fn repair(
        &self,
        loss: &Loss,
        losses: &[Loss],
        collection: &Collection,
        deletions: &Mutex<Deletions>,
    ) -> Result<bool> {
        let (named, files) = (self.named_mark(), self.files_left(loss, collection));
        if files.is_empty() && loss.is_marked(&named) && loss.is_marked(REPAIRED) {
            return Ok(true);
        }
        let client = &mut Client::new(self.deployment, 0)?;
        client.begin_changes(&loss.database)?;
        loss.note_source(client, self.manifest.timestamp())?;
        let survey = Survey::new(loss, losses, loss.check_name(client)?);
        self.fill_in(&survey, collection, deletions)?;
        let read_backup = |visit: &(dyn Fn(&RawDocument) -> Result<()> + Sync)| self.each_document(collection, visit);
        let insertion = Insertion { loss, survey: &survey, rivals: Rivals::new(client, loss, &survey, &read_backup)? };
        let refused = self.for_each_file(&files, |client, file, failure| {
            self.put_back(client, &insertion, file, deletions, failure)
        })?;
        if !files.is_empty() && !deletions.lock().cover(loss) {
            eprintln!("warning: documents that were deleted from {} since the loss may be back", loss.namespace());
        }
        if !loss.is_marked(&named) {
            self.name_doubts(client, loss, collection, &survey)?;
            loss.raise(client, &named, 1)?;
        }
        let is_finished = refused.iter().all(|&count| count == 0);
        if is_finished {
            loss.raise(client, REPAIRED, 1)?;
        }
        Ok(is_finished)
    }

    fn files_left(&self, loss: &Loss, collection: &Collection) -> Vec<DataFile> {
        let is_left = |file: &&DataFile| !self.progress_of(loss, file).is_finished(file.documents);
        collection.files.iter().filter(is_left).cloned().collect()
    }

    /// Fails if a document that was deleted after the loss could come back.
    fn check_deletions_known(&self, loss: &Loss, deletions: &Deletions) -> Result<()> {
        ensure!(
            self.ignores_missing_deletions || deletions.cover(loss),
            "not all deletions since loss {} of {} are on record, so documents that were deleted from {} could come back. To put the \
             backup's documents back all the same, run again with --ignore-missing-deletions",
            loss.number,
            loss.group,
            loss.namespace()
        );
        Ok(())
    }

    fn fill_in(&self, survey: &Survey, collection: &Collection, deletions: &Mutex<Deletions>) -> Result<()> {
        if !survey.is_needed() {
            return Ok(());
        }
        self.for_each_file(&collection.files, |client, file, failure| {
            let look_up =
                |batch: Batch, _: &[u64], _| failure.check().and_then(|()| survey.look_up(client, &batch.documents));
            self.each_batch(file, |_, document| survey.concerns(document), look_up)?;
            survey.learn_of_deletions(client, deletions).map(drop)
        })?;
        self.each_document(collection, |document| survey.note_in_backup(document))
    }

    /// Gives how many were refused.
    fn put_back(
        &self,
        client: &mut Client,
        insertion @ Insertion { loss, survey, .. }: &Insertion,
        file: &DataFile,
        deletions: &Mutex<Deletions>,
        failure: &Failure,
    ) -> Result<usize> {
        client.join_changes(&loss.database)?;
        let (earlier, mut progress, mut refusals) = (self.progress_of(loss, file), self.progress_of(loss, file), 0);
        let is_left = |place, document: &RawDocument| earlier.is_left(place) && loss.took(document);
        self.each_batch(file, is_left, |found, places, done| {
            let (mut left, mut refused) = (Vec::from_iter((0..places.len()).map(Try::first)), BTreeSet::new());
            while !left.is_empty() {
                failure.check()?;
                let since = survey.learn_of_deletions(client, deletions)?;
                // A group may let go of its history while this runs.
                self.check_deletions_known(loss, &deletions.lock())?;
                let mut wanted = Vec::new();
                for next in left {
                    if self.is_wanted(client, insertion, &found.documents[next.place])? {
                        wanted.push(next);
                    }
                }
                let round = insertion.run(client, &found.documents, wanted, since)?;
                for (place, end) in round.ended {
                    match end {
                        End::Inserted => self.progress.add(1, found.documents[place].as_bytes().len() as u64),
                        End::IsThere => _ = self.tally.kept.fetch_add(1, Relaxed),
                        End::Refused(refusal) => {
                            self.tally.problems.report(label(loss, &found.documents[place]), refusal);
                            refused.insert(places[place]);
                        }
                    }
                }
                left = round.again;
            }
            refusals += refused.len();
            loss.check_name(client)?;
            progress.note(client, places, &refused, done)
        })?;
        Ok(refusals)
    }

    /// Whether it should be put back, by what is known now. If not, it is counted or named.
    fn is_wanted(
        &self,
        client: &mut Client,
        Insertion { loss, survey, .. }: &Insertion,
        document: &RawDocument,
    ) -> Result<bool> {
        match survey.judge(document)? {
            Verdict::PutBack | Verdict::PutBackBesideTwin => return Ok(true),
            Verdict::IsThere => _ = self.tally.kept.fetch_add(1, Relaxed),
            Verdict::WasDeleted => _ = self.tally.deleted.fetch_add(1, Relaxed),
            // `name_doubts` will not run again, and this one was not in doubt when it did.
            Verdict::InDoubt(doubt) if loss.is_marked(&self.named_mark()) => {
                self.tally.problems.report(label(loss, document), doubt);
                loss.raise(client, IN_DOUBT, 1)?;
            }
            Verdict::InDoubt(_) => {}
        }
        Ok(false)
    }

    /// It reads every file, so it also names those that an interrupted run has passed over.
    fn name_doubts(&self, client: &mut Client, loss: &Loss, collection: &Collection, survey: &Survey) -> Result<()> {
        if !survey.is_needed() {
            return Ok(());
        }
        let earlier = self.tally.problems.count();
        self.each_document(collection, |document| {
            match survey.concerns(document).then(|| survey.judge(document)).transpose()? {
                Some(Verdict::InDoubt(doubt)) => self.tally.problems.report(label(loss, document), doubt),
                Some(Verdict::PutBackBesideTwin) => eprintln!(
                    "warning: {}: several documents had it, and one has a new shard key. All that were lost are put back, so see \
                     whether one is now there twice",
                    label(loss, document)
                ),
                _ => {}
            }
            Ok(())
        })?;
        if self.tally.problems.count() > earlier { loss.raise(client, IN_DOUBT, 1) } else { Ok(()) }
    }

    fn for_each_file<T: Send>(
        &self,
        files: &[DataFile],
        work: impl Fn(&mut Client, &DataFile, &Failure) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        share(files, self.jobs, |number| Client::new(self.deployment, number), work)
    }

    fn each_document(&self, collection: &Collection, visit: impl Fn(&RawDocument) -> Result<()> + Sync) -> Result<()> {
        let read = |(): &mut (), file: &DataFile, failure: &Failure| {
            read_file(self.folder, self.sums, file, |document| failure.check().and_then(|()| visit(&document)))
        };
        share(&collection.files, self.jobs, |_| Ok(()), read).map(drop)
    }

    /// The documents of a file that are wanted. `visit` is also given their places in it, and how many have been read.
    fn each_batch(
        &self,
        file: &DataFile,
        is_wanted: impl Fn(u64, &RawDocument) -> bool,
        mut visit: impl FnMut(Batch, &[u64], u64) -> Result<()>,
    ) -> Result<()> {
        let (mut batch, mut places, mut read) = (Batch::default(), Vec::new(), 0);
        read_file(self.folder, self.sums, file, |document| {
            if is_wanted(read, &document) {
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

    fn progress_of<'b>(&self, loss: &'b Loss, file: &DataFile) -> FileProgress<'b> {
        // Backups that share a file differ in which of its documents they count.
        let marks = file.superseded.as_ref().map_or("", |it| self.key_of(&it.path));
        FileProgress::read(loss, [self.key_of(&file.path), marks].concat())
    }

    /// A loss has it once this backup's doubts have been named.
    fn named_mark(&self) -> String {
        format!("named_{}", self.key_of(MANIFEST))
    }

    /// By its contents, so that no other backup's file has it.
    fn key_of(&self, path: &str) -> &str {
        &self.sums.0[path][..KEY_DIGITS]
    }
}

fn label(loss: &Loss, document: &RawDocument) -> String {
    format!("{}, _id {}", loss.namespace(), show(field(document, "_id").unwrap_or(RawBsonRef::Null)))
}
