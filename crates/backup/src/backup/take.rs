//! `waybill backup`.
//!
//! Invariant: the documents, the collections and the users are all those of one time.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bson::{Document, RawBsonRef, RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};
use waybill_client::Deployment;

use super::checksums::{Summed, Sums};
use super::manifest::{Balancer, Collection, DataFile, MANIFEST, Manifest, extend};
use super::omissions::Omissions;
use super::outcomes::OUTCOMES;
use super::rehearsal::rehearse;
use super::verify::verify_contents;
use crate::client::{ADMIN, Client, Target, code_of, documents};
use crate::definition::{Definition, STAGING};
use crate::directories::create_directory;
use crate::local_path::local_path;
use crate::progress::{Progress, positive};
use crate::threads::{Failure, share};

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    target: Target,
    /// A directory to make, or an empty one
    #[arg(long, short, visible_alias = "to", alias = "dir", value_name = "DIR", value_parser = local_path())]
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
/// Documents of the backup's time are gone: their group has been removed, or a full disk has let a dropped collection go.
const SNAPSHOT_UNAVAILABLE: i32 = 246;

struct Snapshot {
    time: Timestamp,
    wall_clock: bson::DateTime,
    collections: Vec<Listed>,
    users_and_roles: Vec<RawDocumentBuf>,
    balancer: Balancer,
}

struct Listed {
    definition: Definition,
    identity: Option<String>,
    /// Where each range begins, but for the first.
    boundaries: Vec<RawDocumentBuf>,
    zone_ranges: Vec<RawDocumentBuf>,
    no_balance: bool,
    groups: Vec<String>,
}

/// One group's documents of the collection in that place.
struct Part {
    collection: usize,
    group: String,
}

/// One of the backup's files, as it is filled from a command's replies.
struct Pages {
    output: zstd::Encoder<'static, Summed>,
    file: DataFile,
}

impl BackupArgs {
    pub fn run(self) -> Result<()> {
        let is_empty = fs::read_dir(&self.out).map_or(!self.out.exists(), |mut entries| entries.next().is_none());
        ensure!(is_empty, "{} is not an empty directory, and a backup overwrites nothing", self.out.display());
        let deployment = self.target.connect_patiently()?;
        let mut attempt = 1;
        let (manifest, refusal) = loop {
            match self.take(&deployment) {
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
    fn take(&self, deployment: &Deployment) -> Result<(Manifest, Option<anyhow::Error>)> {
        let mut client = Client::new(deployment, 0)?;
        create_directory(&self.out, 0o700)?;
        let mut outcomes = Pages::create(&self.out, OUTCOMES.to_owned())?;
        let mut read_all = || {
            let unpaced = |_, _| Ok(());
            outcomes.copy(&mut client, ADMIN, &rawdoc! {"listOutcomes": 1}, unpaced)?;
            let time =
                client.run_when_there_is_room(ADMIN, &rawdoc! {"holdSnapshot": 1})?.get_timestamp("atClusterTime")?;
            holding(deployment, time, || {
                // At once, since whatever commits between the two listings is left in doubt.
                outcomes.copy(&mut client, ADMIN, &rawdoc! {"listOutcomes": 1, "readConcern": at(time)}, unpaced)?;
                let snapshot = Snapshot::list(&mut client, time)?;
                create_directory(&self.out.join(DATA), 0o700)?;
                anyhow::Ok((self.copy(deployment, &snapshot)?, snapshot))
            })
        };
        let ((collections, mut sums), snapshot) =
            read_all().inspect_err(|_| _ = fs::remove_file(self.out.join(OUTCOMES)))?;
        let (outcomes, sum) = outcomes.finish()?;
        sums.0.insert(OUTCOMES.to_owned(), sum);
        File::open(self.out.join(DATA))?.sync_all()?;

        let manifest = Manifest::new(
            snapshot.time,
            snapshot.wall_clock,
            collections,
            snapshot.users_and_roles,
            outcomes,
            snapshot.balancer,
        );
        sums.0.insert(MANIFEST.to_owned(), manifest.write(&self.out)?);
        let read_back = Manifest::read(&self.out, &sums)?;
        ensure!(read_back == manifest, "{MANIFEST} does not read back as it was written");
        let refusal = rehearse(&self.out, &sums, &read_back, &Omissions::default(), self.jobs).err();
        if refusal.is_some() {
            verify_contents(&self.out, &sums, &read_back, self.jobs)?;
        }
        sums.write(&self.out)?;
        Ok((manifest, refusal))
    }

    fn copy(&self, deployment: &Deployment, snapshot: &Snapshot) -> Result<(Vec<Collection>, Sums)> {
        let mut client = Client::new(deployment, 0)?;
        let (mut collections, mut parts, mut bytes_expected) = (Vec::new(), Vec::new(), 0);
        for (collection, listed) in snapshot.collections.iter().enumerate() {
            let Listed { definition, identity, boundaries, zone_ranges, no_balance, groups } = listed;
            collections.push(Collection::new(definition.clone(), boundaries.clone()));
            collections[collection].identity.clone_from(identity);
            collections[collection].zone_ranges = extend(zone_ranges.clone());
            collections[collection].no_balance = *no_balance;
            parts.extend(groups.iter().map(|group| Part { collection, group: group.clone() }));
            bytes_expected += size_of(&mut client, definition).unwrap_or(0);
        }
        let progress = Progress::new(bytes_expected, self.mib_per_s);
        let copy = |client: &mut Client, part: &Part, failure: &Failure| {
            let namespace = snapshot.collections[part.collection].definition.namespace();
            let what = || format!("cannot copy {namespace} from {}", part.group);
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
        let definition = &snapshot.collections[part.collection].definition;
        let path = format!("{DATA}/{}-{}.bson.zst", part.collection, part.group);
        let (name, group) = (definition.name.as_str(), part.group.as_str());
        let command = rawdoc! {"readSnapshot": name, "group": group, "readConcern": at(snapshot.time)};
        let mut pages = Pages::create(&self.out, path)?;
        pages.copy(client, &definition.database, &command, |count, bytes| {
            progress.add(count, bytes);
            failure.check()
        })?;
        pages.finish()
    }
}

impl Pages {
    fn create(directory: &Path, path: String) -> Result<Self> {
        let output = zstd::Encoder::new(Summed::create(&directory.join(&path))?, 1)?;
        Ok(Self { output, file: DataFile { path, ..DataFile::default() } })
    }

    /// Sends the command until it has no more to give. `note` is told each page's documents and bytes.
    fn copy(
        &mut self,
        client: &mut Client,
        database: &str,
        first: &RawDocument,
        note: impl Fn(u64, u64) -> Result<()>,
    ) -> Result<()> {
        let mut next = Some(first.to_owned());
        while let Some(command) = next {
            let reply = client.run(database, &command)?;
            let page = documents(&reply, "documents")?;
            page.iter().try_for_each(|document| self.output.write_all(document.as_bytes()))?;
            let (count, bytes) = (page.len() as u64, page.iter().map(|it| it.as_bytes().len() as u64).sum::<u64>());
            (self.file.documents, self.file.bytes) = (self.file.documents + count, self.file.bytes + bytes);
            note(count, bytes)?;
            next = reply.get("resume")?.map(|resume| {
                let mut command = first.to_owned();
                command.append(cstr!("resume"), resume);
                command
            });
        }
        Ok(())
    }

    /// Also gives its sum.
    fn finish(self) -> Result<(DataFile, String)> {
        Ok((self.file, self.output.finish()?.finish()?))
    }
}

impl Snapshot {
    fn list(client: &mut Client, time: Timestamp) -> Result<Self> {
        let wall_clock = client.run(ADMIN, &rawdoc! {"hello": 1})?.get_datetime("localTime")?;
        let command = rawdoc! {"listSnapshot": 1, "readConcern": at(time)};
        // A cursor does not outlive its router.
        let entries =
            (1..ATTEMPTS).fold(client.all(ADMIN, &command), |it, _| it.or_else(|_| client.all(ADMIN, &command)));
        let (others, users_and_roles): (Vec<_>, _) =
            entries?.into_iter().partition(|entry| entry.get_str("ns").is_ok());
        let mut collections = others.iter().map(Listed::read).collect::<Result<Vec<_>>>()?;
        collections.sort_by_cached_key(|listed| listed.definition.namespace());
        let is_restoring = collections.iter().any(|listed| listed.definition.database == STAGING);
        ensure!(!is_restoring, "this cluster has an unfinished restore; finish it, or drop {STAGING}");
        let settings = client.all("config", &rawdoc! {"find": "settings"})?;
        let setting = |id| settings.iter().find(|it| it.get_str("_id").ok() == Some(id)).context("a malformed reply");
        let balancer = Balancer {
            stopped: setting("balancer")?.get_bool("stopped")?,
            range_mib: setting("chunksize")?.get_i32("value")?,
        };
        Ok(Self { time, wall_clock, collections, users_and_roles, balancer })
    }
}

impl Listed {
    fn read(entry: &RawDocumentBuf) -> Result<Self> {
        let items = |field| entry.get_array(field).into_iter().flatten().flatten();
        let documents = |field| items(field).filter_map(RawBsonRef::as_document).map(ToOwned::to_owned).collect();
        let (database, name) = entry.get_str("ns")?.split_once('.').context("a malformed reply")?;
        let definition = Definition {
            database: database.to_owned(),
            name: name.to_owned(),
            options: entry.get_document("options")?.to_owned(),
            indexes: documents("indexes"),
            shard_key: entry.get_document("key").ok().map(Document::try_from).transpose()?,
            ..Definition::default()
        };
        let groups = items("groups").filter_map(RawBsonRef::as_str).map(str::to_owned).collect();
        let identity = entry.get_str("identity").ok().map(str::to_owned);
        Ok(Self {
            definition,
            identity,
            boundaries: documents("boundaries"),
            zone_ranges: documents("zoneRanges"),
            no_balance: entry.get_bool("noBalance").unwrap_or(false),
            groups,
        })
    }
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
