//! `waybill restore`.
//!
//! Invariant: no collection has its real name until every collection is whole, and the staging database is there from
//! the first change to the last. So another run can carry on from any point; see `marker`.

mod comparison;
mod machines;
mod marker;
mod opening;
mod plan;
mod publishing;
mod staging;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bson::rawdoc;

pub(super) use self::comparison::{Holdings, fields, spelled_out};
pub(super) use self::plan::Part;
use self::plan::Plan;
use self::publishing::publish;
use self::staging::Staging;
pub(super) use self::staging::{check_digest, digest_part};
use super::archive::{Archive, Moment, fold};
use super::checksums::Sums;
use super::folder::Folder;
use super::lost_group::{Inventory, Repair, Tally};
use super::manifest::Manifest;
use super::misfits::set_misfits_aside;
use super::omissions::Omissions;
use super::rehearsal::rehearse;
use super::share::Share;
use crate::client::{ADMIN, Client, Target};
use crate::local_path::check_local;
use crate::problems::Problems;
use crate::progress::{Progress, positive};
use crate::threads::jobs_for_this_machine;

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
    /// Put a lost group's documents back though the deletions since its loss are no longer all on record. Deleted ones may return
    #[arg(long, requires = "lost_group")]
    ignore_missing_deletions: bool,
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
    /// How many files to check or load at once [default: one for each core, from 8 to 64]
    #[arg(long, default_value_t = jobs_for_this_machine(), hide_default_value = true)]
    jobs: u16,
    /// Load no faster than this
    #[arg(long, value_parser = positive)]
    mib_per_s: Option<f64>,
}

const UNFINISHED: &str = "the restore is UNFINISHED; run it again to finish it";
const LOOK_EVERY: Duration = Duration::from_millis(250);

impl RestoreArgs {
    pub fn run(self) -> Result<()> {
        if self.part == Share::ALL || !self.part.is_first() || self.check || self.list_times {
            return self.restore();
        }
        machines::lead(&mut Client::new(&self.target.connect_patiently()?, 0)?, || self.restore())
    }

    fn restore(self) -> Result<()> {
        let refusal = format!("the backup in {} is refused, and nothing was changed", self.from.display());
        if self.to_time.is_none() && !self.list_times {
            check_local(&self.from).context("only --to-time and --list-times read from S3")?;
            ensure!(
                !Archive::is_in(&self.from),
                "{} is an archive: give --to-time, or --list-times",
                self.from.display()
            );
            let (folder, sums) = (Folder::at(&self.from), Sums::read(&self.from).context(refusal.clone())?);
            return self.restore_folder(&folder, &sums, &refusal, Inventory::new());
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
        let (folder, problems) = (Folder::in_scratch()?, Problems::default());
        let (sums, inventory) = fold(&archive, moment, &self.collection, self.part, &folder, self.jobs, &problems)
            .context(refusal.clone())?;
        self.restore_folder(&folder, &sums, &refusal, inventory)?;
        problems.verdict()
    }

    /// `inventory` has any collections of that time which the folder may leave out.
    fn restore_folder(self, folder: &Folder, sums: &Sums, refusal: &str, mut inventory: Inventory) -> Result<()> {
        let refused = || refusal.to_owned();
        let mut manifest = Manifest::read(folder, sums).with_context(refused)?;
        inventory.extend(manifest.collections.iter().map(|it| (it.namespace(), it.identity.clone())));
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
            set_misfits_aside(folder, sums, &mut manifest, &omissions, self.jobs).with_context(refused)?;
        }
        let digests = rehearse(folder, sums, &manifest, &omissions, self.jobs).with_context(refused)?;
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
        check_release(&mut Client::new(&deployment, 0)?)?;
        if !self.lost_group.is_empty() {
            let (goes_by_name, progress) = (!self.collection.is_empty(), Progress::new(0, self.mib_per_s));
            return Repair {
                deployment: &deployment,
                folder,
                sums,
                manifest: &manifest,
                inventory,
                goes_by_name,
                ignores_missing_deletions: self.ignore_missing_deletions,
                jobs: self.jobs,
                progress,
                tally: Tally::default(),
            }
            .run(&self.lost_group);
        }
        let plan = Plan { args: &self, folder, manifest: &manifest, sums };
        if !self.part.is_first() {
            match machines::help(plan, &deployment, &digests)
                .context("this part is UNFINISHED; run it again to finish it")?
            {
                true => println!("Loaded {summary}. The first machine finishes the restore"),
                false => println!("The first machine has finished this restore. To repeat it, start that one first"),
            }
            return Ok(());
        }
        let client = &mut Client::new(&deployment, 0)?;
        let staged = Staging::new(plan, &deployment, client, digests).run()?;
        publish(client, plan, staged)?;
        omissions.verdict("Every document and all the rest has been restored, and the restore is finished")?;
        println!("Restored {summary}");
        Ok(())
    }
}

/// A router of 0.3.0 can call a transaction that a restore has erased `committed`. Its commands tell it from later builds, some of which
/// give the same version.
fn check_release(client: &mut Client) -> Result<()> {
    let listed = client.run(ADMIN, &rawdoc! {"listCommands": 1})?;
    ensure!(
        listed.get_document("commands")?.get("unmarkErasedOutcomes")?.is_some(),
        "a restore needs routers of Waybill 0.4.0 or later, and nothing was changed; upgrade the cluster first"
    );
    Ok(())
}
