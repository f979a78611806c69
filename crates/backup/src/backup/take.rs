//! `waybill backup`.
//!
//! Invariant: the documents, the collections and the users are all those of one time.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bson::rawdoc;
use waybill_client::Deployment;

use super::archive::{Archive, FollowArgs, Pace};
use super::checksums::Sums;
use super::copy::{Copy, Earlier, INDEX, Unusable};
use super::file_writer::{DATA, FileWriter};
use super::folder::Folder;
use super::losses::Losses;
use super::manifest::{EARLIER_KEYS, MANIFEST, Manifest};
use super::omissions::Omissions;
use super::outcomes::{OUTCOMES, list_certain, list_possible};
use super::rehearsal::rehearse;
use super::slices::SLICE_BYTES_MIN;
use super::snapshot::{HOW_TO_OPEN, Listing, check_open, holding, pick_time, read_balancer};
use super::verify::verify_contents;
use crate::client::{ADMIN, Client, Target, code_of};
use crate::definition::STAGING;
use crate::directories::create_directory;
use crate::local_path::{check_local, local_path};
use crate::progress::positive;
use crate::threads::jobs_for_this_machine;

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    target: Target,
    /// A directory to make, or an empty one. With --follow, also an archive to carry on, or s3://BUCKET/PREFIX
    #[arg(long, short, visible_alias = "to", alias = "dir", value_name = "DIR")]
    out: PathBuf,
    /// An earlier backup of this cluster. Only what has changed since is copied, and its files are linked into the new one, which is
    /// whole by itself
    #[arg(long, value_name = "DIR", value_parser = local_path(), conflicts_with = "follow")]
    since: Option<PathBuf>,
    /// How many slices of groups to read at once [default: one for each core, from 8 to 64; with --follow, 4]
    #[arg(long)]
    jobs: Option<u16>,
    /// For tests: cut a group's documents into slices as small as this
    #[arg(long, default_value_t = SLICE_BYTES_MIN, hide = true, value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    slice_bytes: u64,
    /// Read no faster than this. Groups give way to live traffic in any case
    #[arg(long, value_parser = positive)]
    mib_per_s: Option<f64>,
    #[command(flatten)]
    following: FollowArgs,
}

const ATTEMPTS: u32 = 3;
/// Documents of the backup's time are gone: their group has been removed, or a full disk has let a dropped collection go.
const SNAPSHOT_UNAVAILABLE: i32 = 246;

const FOLLOWING_JOBS: u16 = 4;

impl BackupArgs {
    pub fn run(self) -> Result<()> {
        if self.following.follow {
            let pace = Pace { jobs: self.jobs.unwrap_or(FOLLOWING_JOBS), mib_per_s: self.mib_per_s };
            return self.following.run(&self.target, &self.out, pace);
        }
        check_local(&self.out).context("only --follow writes to S3")?;
        let is_empty = fs::read_dir(&self.out).map_or(!self.out.exists(), |mut entries| entries.next().is_none());
        ensure!(is_empty, "{} is not an empty directory, and a backup overwrites nothing", self.out.display());
        let mut earlier = self.since.as_deref().map(open_earlier).transpose()?.flatten();
        let deployment = self.target.connect_patiently()?;
        let (losses, mut attempt) =
            (Losses::fetch(&mut Client::new(&deployment, 0)?).context("no backup was made")?, 1);
        let (manifest, refusal) = loop {
            match self.take(&deployment, &losses, earlier.as_ref()) {
                Err(error) if attempt < ATTEMPTS && code_of(&error) == Some(SNAPSHOT_UNAVAILABLE) => {
                    eprintln!("{error:#}\nStarting again, at a later time.");
                    attempt += 1;
                }
                Err(error) if earlier.is_some() && error.is::<Unusable>() => {
                    eprintln!("warning: {error:#}\nStarting again, to copy everything.");
                    earlier = None;
                }
                outcome => break outcome.context("no backup was made")?,
            }
            [DATA, INDEX].into_iter().for_each(|folder| _ = fs::remove_dir_all(self.out.join(folder)));
            [OUTCOMES, MANIFEST, EARLIER_KEYS].into_iter().for_each(|file| _ = fs::remove_file(self.out.join(file)));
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
    fn take(
        &self,
        deployment: &Deployment,
        losses: &Losses,
        earlier: Option<&Earlier>,
    ) -> Result<(Manifest, Option<anyhow::Error>)> {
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
                let (out, jobs, mib_per_s) = (&self.out, self.jobs(), self.mib_per_s);
                let copy = Copy { deployment, out, time, earlier, jobs, mib_per_s, slice_bytes_min: self.slice_bytes };
                Ok((copy.run(&collections)?, time, date, users_and_roles, balancer))
            })
        };
        let ((collections, mut sums), time, date, users_and_roles, balancer) =
            read_all().inspect_err(|_| _ = fs::remove_file(self.out.join(OUTCOMES)))?;
        let (outcomes, sum) = outcomes.finish()?;
        sums.0.insert(OUTCOMES.to_owned(), sum);

        let manifest = Manifest::new(time, date, collections, users_and_roles, outcomes, balancer);
        manifest.write(&folder, &mut sums)?;
        let read_back = Manifest::read(&folder, &sums)?;
        ensure!(read_back == manifest, "{MANIFEST} does not read back as it was written");
        let refusal = rehearse(&folder, &sums, &read_back, &Omissions::default(), self.jobs()).err();
        if refusal.is_some() {
            // A linked file is first read here, so this is where its damage shows.
            verify_contents(&folder, &sums, &read_back, self.jobs())
                .map_err(|error| if earlier.is_some() { error.context(Unusable) } else { error })?;
        }
        sums.write(&self.out)?;
        Ok((manifest, refusal))
    }

    fn jobs(&self) -> u16 {
        self.jobs.unwrap_or_else(jobs_for_this_machine)
    }
}

/// A mistaken path fails. A backup that is damaged or has no index only costs time, since tonight's backup matters more.
fn open_earlier(directory: &Path) -> Result<Option<Earlier>> {
    let shown = directory.display();
    ensure!(!Archive::is_in(directory), "{shown} is an archive, and --since takes a backup");
    let sums = Sums::read(directory).with_context(|| format!("--since cannot use {shown}, and no backup was made"))?;
    let earlier = Earlier::open(directory, sums);
    match &earlier {
        Ok(Some(_)) => {}
        Ok(None) => eprintln!("warning: {shown} has no index, so everything is copied"),
        Err(error) => eprintln!("warning: {shown} cannot be built on, so everything is copied: {error:#}"),
    }
    Ok(earlier.ok().flatten())
}
