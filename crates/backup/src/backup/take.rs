//! `waybill backup`.
//!
//! Invariant: the documents are those of one time, and the catalog was the same just before that time and just after.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bson::{Document, RawDocumentBuf, Timestamp, cstr, rawdoc};
use waybill_bench::Deployment;

use super::checksums::{Summed, Sums};
use super::manifest::{Collection, DataFile, MANIFEST, Manifest};
use super::verify::verify_contents;
use crate::client::{ADMIN, Client, Target, code_of, documents};
use crate::definition::{Definition, STAGING};
use crate::progress::{Progress, positive};
use crate::threads::{Failure, share};

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    target: Target,
    /// A directory to make, or an empty one
    #[arg(long, short, visible_alias = "to", alias = "dir", value_name = "DIR")]
    out: PathBuf,
    /// How many groups to read at once
    #[arg(long, default_value_t = 4)]
    jobs: u16,
    /// Read no faster than this. Groups give way to live traffic in any case
    #[arg(long, value_parser = positive)]
    mib_per_s: Option<f64>,
}

const DATA: &str = "data";
const RENEW_EVERY: Duration = Duration::from_secs(2);
const ATTEMPTS: u32 = 3;
const LISTINGS_MAX: u32 = 100;
/// A collection was dropped, renamed or sharded, so its documents of that time are gone.
const OVERTAKEN: [i32; 3] = [26, 175, 246];

struct Snapshot {
    time: Timestamp,
    collections: Vec<Definition>,
    users: Vec<Document>,
}

/// One group's documents of the collection in that place.
struct Part {
    collection: usize,
    group: String,
}

impl BackupArgs {
    pub fn run(self) -> Result<()> {
        let is_empty = fs::read_dir(&self.out).map_or(!self.out.exists(), |mut entries| entries.next().is_none());
        ensure!(is_empty, "{} is not an empty directory, and a backup overwrites nothing", self.out.display());
        let deployment = self.target.connect()?;
        let mut attempt = 1;
        let manifest = loop {
            match self.take(&deployment) {
                Err(error) if attempt < ATTEMPTS && code_of(&error).is_some_and(|code| OVERTAKEN.contains(&code)) => {
                    eprintln!("{error:#}\nStarting again, at a later time.");
                    let _ = fs::remove_dir_all(self.out.join(DATA));
                    attempt += 1;
                }
                outcome => break outcome.context("no backup was made")?,
            }
        };
        println!("Backed up {}, to {}", manifest.summary(), self.out.display());
        Ok(())
    }

    fn take(&self, deployment: &Deployment) -> Result<Manifest> {
        let mut client = Client::new(deployment, 0)?;
        let snapshot = Snapshot::take(&mut client)?;
        DirBuilder::new().recursive(true).mode(0o700).create(self.out.join(DATA))?;
        let (collections, mut sums) = holding(deployment, snapshot.time, || self.copy(deployment, &snapshot))?;
        File::open(self.out.join(DATA))?.sync_all()?;

        let manifest = Manifest::new(snapshot.time, collections, snapshot.users);
        sums.0.insert(MANIFEST.to_owned(), manifest.write(&self.out)?);
        verify_contents(&self.out, &sums, self.jobs)?;
        sums.write(&self.out)?;
        Ok(manifest)
    }

    fn copy(&self, deployment: &Deployment, snapshot: &Snapshot) -> Result<(Vec<Collection>, Sums)> {
        let mut client = Client::new(deployment, 0)?;
        let (mut collections, mut parts, mut bytes_expected) = (Vec::new(), Vec::new(), 0);
        for (collection, definition) in snapshot.collections.iter().enumerate() {
            collections.push(Collection::new(definition.clone(), definition.boundaries(&mut client)?));
            if definition.is_view() {
                continue;
            }
            let reply = client.run(&definition.database, &snapshot.read(definition));
            for group in
                reply.with_context(|| format!("cannot read {}", definition.namespace()))?.get_array("groups")?
            {
                parts.push(Part { collection, group: group?.as_str().context("a malformed reply")?.to_owned() });
            }
            bytes_expected += size_of(&mut client, definition).unwrap_or(0);
        }
        let progress = Progress::new(bytes_expected, self.mib_per_s);
        let copy = |client: &mut Client, part: &Part, failure: &Failure| {
            let what =
                || format!("cannot copy {} from {}", snapshot.collections[part.collection].namespace(), part.group);
            self.copy_part(client, snapshot, part, &progress, failure).with_context(what)
        };
        let copy_all = || share(&parts, self.jobs, |number| Client::new(deployment, number), copy);
        let mut sums = Sums(Default::default());
        for (part, (file, sum)) in parts.iter().zip(progress.show_during("Backing up", copy_all)?) {
            sums.0.insert(file.path.clone(), sum);
            collections[part.collection].files.push(file);
        }
        Ok((collections, sums))
    }

    fn copy_part(
        &self,
        client: &mut Client,
        snapshot: &Snapshot,
        part: &Part,
        progress: &Progress,
        failure: &Failure,
    ) -> Result<(DataFile, String)> {
        ensure!(part.group.chars().all(char::is_alphanumeric), "that is not a group's name");
        let definition = &snapshot.collections[part.collection];
        let path = format!("{DATA}/{}-{}.bson.zst", part.collection, part.group);
        let mut output = zstd::Encoder::new(Summed::create(&self.out.join(&path))?, 1)?;
        let (mut file, mut first) = (DataFile { path, ..DataFile::default() }, snapshot.read(definition));
        first.append(cstr!("group"), part.group.as_str());
        let mut next = Some(first.clone());
        while let Some(command) = next {
            failure.check()?;
            let reply = client.run(&definition.database, &command)?;
            let page = documents(&reply, "documents")?;
            page.iter().try_for_each(|document| output.write_all(document.as_bytes()))?;
            let (count, bytes) = (page.len() as u64, page.iter().map(|it| it.as_bytes().len() as u64).sum::<u64>());
            (file.documents, file.bytes) = (file.documents + count, file.bytes + bytes);
            progress.add(count, bytes);
            next = reply.get("resume")?.map(|resume| {
                let mut command = first.clone();
                command.append(cstr!("resume"), resume);
                command
            });
        }
        Ok((file, output.finish()?.finish()?))
    }
}

impl Snapshot {
    fn take(client: &mut Client) -> Result<Self> {
        let mut before = catalog(client)?;
        for _ in 0..LISTINGS_MAX {
            let time = client.run(ADMIN, &rawdoc! {"holdSnapshot": 1})?.get_timestamp("atClusterTime")?;
            let after = catalog(client)?;
            if after == before {
                let (collections, users) = after;
                let is_restoring = collections.iter().any(|collection| collection.database == STAGING);
                ensure!(!is_restoring, "this cluster has an unfinished restore; finish it, or drop {STAGING}");
                return Ok(Self { time, collections, users });
            }
            before = after;
        }
        bail!("collections, indexes or users were changing all the time")
    }

    fn read(&self, definition: &Definition) -> RawDocumentBuf {
        rawdoc! {"readSnapshot": definition.name.as_str(), "readConcern": at(self.time)}
    }
}

fn catalog(client: &mut Client) -> Result<(Vec<Definition>, Vec<Document>)> {
    let users = client.run(ADMIN, &rawdoc! {"usersInfo": {"forAllDBs": true}, "showCredentials": true})?;
    let users = documents(&users, "users")?.into_iter().map(Document::try_from).collect::<Result<_, _>>()?;
    Ok((Definition::list(client, None, None)?, users))
}

/// Only for the estimate of the time left.
fn size_of(client: &mut Client, definition: &Definition) -> Option<u64> {
    let stats = client.run(&definition.database, &rawdoc! {"collStats": definition.name.as_str()}).ok()?;
    stats.get_i64("size").or(stats.get_i32("size").map(i64::from)).ok()?.try_into().ok()
}

/// Renews the hold on `time` for as long as `work` takes. Should that fail, so do the reads, with their own error.
fn holding<T>(deployment: &Deployment, time: Timestamp, work: impl FnOnce() -> T) -> T {
    let (running, ended) = mpsc::channel::<()>();
    let deployment = deployment.clone();
    // It is not joined: it may be waiting for a cluster that the work has given up on.
    thread::spawn(move || {
        let mut client = Client::new(&deployment, 0)?;
        // A router that hangs is not declared lost for ten seconds, and groups may remember a hold for less.
        client.reply_limit = RENEW_EVERY / 2;
        while ended.recv_timeout(RENEW_EVERY) == Err(RecvTimeoutError::Timeout) {
            if let Err(error) = client.run(ADMIN, &rawdoc! {"holdSnapshot": 1, "readConcern": at(time)}) {
                eprintln!("warning: cannot renew the hold on old versions: {error:#}");
            }
        }
        anyhow::Ok(())
    });
    let _running = running;
    work()
}

fn at(time: Timestamp) -> RawDocumentBuf {
    rawdoc! {"level": "snapshot", "atClusterTime": time}
}
