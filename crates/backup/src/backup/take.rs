//! `waybill backup`.
//!
//! Invariant: the documents, the collections and the users are all those of one time.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bson::{Timestamp, rawdoc};
use waybill_client::Deployment;

use super::archive::{FollowArgs, Pace};
use super::checksums::Sums;
use super::file_writer::{DATA, FileWriter};
use super::folder::Folder;
use super::losses::Losses;
use super::manifest::{Collection, MANIFEST, Manifest};
use super::omissions::Omissions;
use super::outcomes::{OUTCOMES, list_certain, list_possible};
use super::rehearsal::rehearse;
use super::snapshot::{HOW_TO_OPEN, Listed, Listing, check_open, holding, pick_time, read_balancer};
use super::verify::verify_contents;
use crate::client::{ADMIN, Client, Target, code_of};
use crate::definition::{Definition, STAGING};
use crate::directories::create_directory;
use crate::local_path::check_local;
use crate::progress::{Progress, positive};
use crate::threads::{Failure, share};

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    target: Target,
    /// A directory to make, or an empty one. With --follow, also an archive to carry on, or s3://BUCKET/PREFIX
    #[arg(long, short, visible_alias = "to", alias = "dir", value_name = "DIR")]
    out: PathBuf,
    /// How many groups to read at once
    #[arg(long, default_value_t = 4)]
    jobs: u16,
    /// Read no faster than this. Groups give way to live traffic in any case
    #[arg(long, value_parser = positive)]
    mib_per_s: Option<f64>,
    #[command(flatten)]
    following: FollowArgs,
}

const ATTEMPTS: u32 = 3;
/// Documents of the backup's time are gone: their group has been removed, or a full disk has let a dropped collection go.
const SNAPSHOT_UNAVAILABLE: i32 = 246;

/// One group's documents of the collection in that place.
struct Part {
    collection: usize,
    group: String,
}

impl BackupArgs {
    pub fn run(self) -> Result<()> {
        if self.following.follow {
            return self.following.run(&self.target, &self.out, Pace { jobs: self.jobs, mib_per_s: self.mib_per_s });
        }
        check_local(&self.out).context("only --follow writes to S3")?;
        let is_empty = fs::read_dir(&self.out).map_or(!self.out.exists(), |mut entries| entries.next().is_none());
        ensure!(is_empty, "{} is not an empty directory, and a backup overwrites nothing", self.out.display());
        let deployment = self.target.connect_patiently()?;
        let (losses, mut attempt) =
            (Losses::fetch(&mut Client::new(&deployment, 0)?).context("no backup was made")?, 1);
        let (manifest, refusal) = loop {
            match self.take(&deployment, &losses) {
                Err(error) if attempt < ATTEMPTS && code_of(&error) == Some(SNAPSHOT_UNAVAILABLE) => {
                    eprintln!("{error:#}\nStarting again, at a later time.");
                    let _ = fs::remove_dir_all(self.out.join(DATA));
                    attempt += 1;
                }
                outcome => break outcome.context("no backup was made")?,
            }
        };
        if let Some(refusal) = refusal {
            return Err(refusal
                .context(format!("{} has been written, but `waybill restore` would refuse it", self.out.display())));
        }
        let note =
            rawdoc! { "noteBackup": bson::DateTime::from_millis(1000 * manifest.wall_clock.unwrap_or_default()) };
        if let Err(error) = Client::new(&deployment, 0).and_then(|mut client| client.run(ADMIN, &note)) {
            eprintln!("The backup is whole, but the cluster's console will not know of it: {error:#}");
        }
        println!("Backed up {}, to {}", manifest.summary(), self.out.display());
        Ok(())
    }

    /// Also gives whatever a restore would refuse. Such a backup is kept, since it is still far better than none.
    fn take(&self, deployment: &Deployment, losses: &Losses) -> Result<(Manifest, Option<anyhow::Error>)> {
        let mut client = Client::new(deployment, 0)?;
        create_directory(&self.out, 0o700)?;
        let folder = Folder::at(&self.out);
        let mut outcomes = FileWriter::create(&folder, OUTCOMES.to_owned())?;
        let mut read_all = || {
            let sequel = list_certain(&mut client, &mut outcomes)?;
            let (time, date) = pick_time(&mut client)?;
            // A later loss fails the reads instead, unless they have all that the group held.
            losses.check_none_since(&mut client)?;
            holding(deployment, time, || {
                // At once, since whatever commits between the two listings is left in doubt.
                list_possible(&mut client, time, sequel, &mut outcomes)?;
                let Listing { collections, users_and_roles } =
                    Listing::read(Listing::fetch(&mut client, time, false)?)?;
                let is_restoring = collections.iter().any(|listed| listed.definition.database == STAGING);
                ensure!(!is_restoring, "this cluster has an unfinished restore; finish it, or drop {STAGING}");
                check_open(&collections).context(HOW_TO_OPEN)?;
                let balancer = read_balancer(&mut client)?;
                create_directory(&self.out.join(DATA), 0o700)?;
                Ok((self.copy(deployment, time, &collections)?, time, date, users_and_roles, balancer))
            })
        };
        let ((collections, mut sums), time, date, users_and_roles, balancer) =
            read_all().inspect_err(|_| _ = fs::remove_file(self.out.join(OUTCOMES)))?;
        let (outcomes, sum) = outcomes.finish()?;
        sums.0.insert(OUTCOMES.to_owned(), sum);
        File::open(self.out.join(DATA))?.sync_all()?;

        let manifest = Manifest::new(time, date, collections, users_and_roles, outcomes, balancer);
        sums.0.insert(MANIFEST.to_owned(), manifest.write(&folder)?);
        let read_back = Manifest::read(&folder, &sums)?;
        ensure!(read_back == manifest, "{MANIFEST} does not read back as it was written");
        let refusal = rehearse(&folder, &sums, &read_back, &Omissions::default(), self.jobs).err();
        if refusal.is_some() {
            verify_contents(&folder, &sums, &read_back, self.jobs)?;
        }
        sums.write(&self.out)?;
        Ok((manifest, refusal))
    }

    fn copy(&self, deployment: &Deployment, time: Timestamp, listed: &[Listed]) -> Result<(Vec<Collection>, Sums)> {
        let mut client = Client::new(deployment, 0)?;
        let (mut parts, mut bytes_expected) = (Vec::new(), 0);
        for (collection, Listed { definition, groups, .. }) in listed.iter().enumerate() {
            parts.extend(groups.iter().map(|group| Part { collection, group: group.clone() }));
            bytes_expected += size_of(&mut client, definition).unwrap_or(0);
        }
        let (folder, progress) = (Folder::at(&self.out), Progress::new(bytes_expected, self.mib_per_s));
        let copy = |client: &mut Client, Part { collection, group }: &Part, failure: &Failure| {
            ensure!(group.chars().all(char::is_alphanumeric), "{group} is not a group's name");
            let mut file = FileWriter::create(&folder, format!("{DATA}/{collection}-{group}.bson.zst"))?;
            listed[*collection].read_from(client, group, time, |page| {
                file.extend(page)?;
                progress.add_all(page);
                failure.check()
            })?;
            file.finish()
        };
        let copy_all = || share(&parts, self.jobs, |number| Client::new(deployment, number), copy);
        let (mut collections, mut sums) =
            (Vec::from_iter(listed.iter().map(Listed::to_collection)), Sums(Default::default()));
        for (part, (file, sum)) in parts.iter().zip(progress.show_during("Backing up", copy_all)?) {
            sums.0.insert(file.path.clone(), sum);
            collections[part.collection].files.push(file);
        }
        Ok((collections, sums))
    }
}

/// Only for the estimate of the time left.
fn size_of(client: &mut Client, definition: &Definition) -> Option<u64> {
    let stats = client.run(&definition.database, &rawdoc! {"collStats": definition.name.as_str()}).ok()?;
    stats.get_i64("size").or(stats.get_i32("size").map(i64::from)).ok()?.try_into().ok()
}
