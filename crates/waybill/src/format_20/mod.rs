//! `waybill old-statuses`: carries transactions' statuses over from a cluster of format 20, whose backups lack them.
//!
//! Invariant: the restored cluster calls nothing aborted until it has the commits of every group, and nothing committed that may
//! be later than the backup. Any two members include one that has each majority-committed entry, so two that agree are enough.

mod documents;
mod evidence;
mod ledger;
mod log;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bson::{RawArrayBuf, RawDocument, rawdoc};
use serde::Deserialize;
use waybill_protocol::{Document, GroupId, SessionId, Timestamp, decode, encode};
use waybill_router::{format_20_namings, format_20_session};
use waybill_server::GroupName;

use self::ledger::Ledger;

const BATCH_BYTES: usize = 1 << 20;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Copy them from a stopped node's directory to a file. The directory is not changed
    Read {
        data_dir: PathBuf,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Give them to the cluster into which the old one's last backup has been restored. It may be repeated
    Load(LoadArgs),
}

#[derive(clap::Args)]
pub(crate) struct LoadArgs {
    #[arg(long, env = "WAYBILL_URI", hide_env_values = true, value_name = "mongodb://...")]
    uri: String,
    /// The backup that was restored
    #[arg(long, value_name = "DIR")]
    backup: PathBuf,
    /// From `read`, for two or more members of every group and of the catalog
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

#[derive(Deserialize)]
struct Manifest {
    format: u32,
    time: (u32, u32),
    users: Vec<User>,
    collections: Vec<Collection>,
}

#[derive(Deserialize)]
struct Collection {
    database: String,
    name: String,
    options: serde_json::Value,
    indexes: Vec<serde_json::Value>,
    files: Vec<DataFile>,
}

impl Collection {
    fn namespace(&self) -> String {
        format!("{}.{}", self.database, self.name)
    }

    fn expires(&self) -> bool {
        self.indexes.iter().any(|index| index.get("expireAfterSeconds").is_some())
    }
}

#[derive(Deserialize)]
struct DataFile {
    path: String,
}

impl Manifest {
    /// A view's entry keeps the id of a collection that was dropped under its name, whose documents may still be on disk.
    fn without_views(&self) -> impl Iterator<Item = &Collection> {
        self.collections.iter().filter(|collection| collection.options.get("viewOn").is_none())
    }

    fn includes(&self, time: Timestamp) -> bool {
        (time.seconds(), time.increment()) <= self.time
    }

    /// Whether the backup read from it, and so raised its ceiling.
    fn has_read(&self, group: GroupId) -> bool {
        let (ending, mut files) =
            (format!("-{}.bson.zst", GroupName(group)), self.collections.iter().flat_map(|it| &it.files));
        group == GroupId::CATALOG || files.any(|file| file.path.ends_with(&ending))
    }
}

#[derive(Deserialize)]
struct User {
    user: String,
    db: String,
    credentials: serde_json::Value,
}

impl User {
    fn salt(&self) -> Option<&str> {
        self.credentials["SCRAM-SHA-256"]["salt"].as_str()
    }
}

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Read { data_dir, out } => {
            let ledger = Ledger::read(&data_dir).with_context(|| format!("cannot read {}", data_dir.display()))?;
            std::fs::write(&out, encode(&ledger)).with_context(|| format!("cannot write {}", out.display()))?;
            println!(
                "Read {} sessions of member {} of {}",
                ledger.committed.len(),
                ledger.member,
                GroupName(ledger.group)
            );
            Ok(())
        }
        Command::Load(args) => load(&args),
    }
}

fn load(args: &LoadArgs) -> anyhow::Result<()> {
    let manifest: Manifest = read(&args.backup.join("manifest.json"), |json| Ok(serde_json::from_slice(json)?))?;
    ensure!(manifest.format == 1, "that backup has statuses of its own");
    let ledgers = agreed(&args.files, &manifest)?;
    let catalog = ledgers.get(&GroupId::CATALOG).context("no file is from the catalog's nodes")?;
    for group in catalog.groups.difference(&catalog.removed) {
        ensure!(ledgers.contains_key(group), "no file is from {}", GroupName(*group));
    }
    check_restored(&args.uri, &manifest)?;
    let groups = Vec::from_iter(ledgers.values().map(|ledger| &ledger.evidence));
    evidence::check(&catalog.evidence, &groups, &manifest, &args.backup).context(
        "these files do not match the backup; they are of another cluster, or it was changed afterwards and needs a new backup",
    )?;

    let users = Vec::from_iter(manifest.users.iter().map(|it| (it.db.as_str(), it.user.as_str())));
    let removed = Vec::from_iter(catalog.removed.iter().copied());
    let stored = ledgers.values().flat_map(|ledger| ledger.committed.keys().copied());
    let mut documents = format_20_namings(&catalog.secret, &users, &removed, stored);
    let (mut sessions, mut late) = (BTreeSet::new(), BTreeSet::<&SessionId>::new());
    for ledger in ledgers.values() {
        for (session, blocks) in &ledger.committed {
            // A number has no time of its own.
            let is_certain = ledger.used_at.get(session).is_some_and(|it| manifest.includes(*it));
            documents.extend(blocks.iter().map(|(first, bits)| format_20_session(*session, *first, bits, is_certain)));
            sessions.insert(session);
            late.extend((!is_certain).then_some(session));
        }
    }
    send(&args.uri, &documents)?;
    let time = bson::Timestamp { time: manifest.time.0, increment: manifest.time.1 };
    waybill_client::run_on_admin(&args.uri, &rawdoc! { "forgetUnknownOutcomes": 1, "backupTime": time })?;
    println!("Loaded the statuses of {} sessions", sessions.len());
    if !late.is_empty() {
        eprintln!(
            "warning: {} sessions were used after the backup, so their commits may give OutcomeUnknown",
            late.len()
        );
    }
    Ok(())
}

/// Or else transactions would be called committed whose writes are not there.
fn check_restored(uri: &str, manifest: &Manifest) -> anyhow::Result<()> {
    for collections in manifest.collections.chunk_by(|a, b| a.database == b.database).flat_map(|it| it.chunks(100)) {
        let names: RawArrayBuf = collections.iter().map(|it| it.name.as_str()).collect();
        let filter = rawdoc! { "name": { "$in": names } };
        let list = rawdoc! { "listCollections": 1, "filter": filter, "nameOnly": true, "authorizedCollections": true };
        let reply = waybill_client::run_on(uri, &collections[0].database, &list)?;
        let found = reply.get_document("cursor")?.get_array("firstBatch")?.into_iter().flatten();
        let found = BTreeSet::from_iter(found.filter_map(|it| it.as_document()?.get_str("name").ok()));
        for Collection { database, name, .. } in collections {
            ensure!(
                found.contains(name.as_str()),
                "the cluster lacks {database}.{name}; restore all of the backup first"
            );
        }
    }
    Ok(())
}

/// One for each group.
fn agreed(files: &[PathBuf], manifest: &Manifest) -> anyhow::Result<BTreeMap<GroupId, Ledger>> {
    let (mut ledgers, mut confirmed) = (BTreeMap::<GroupId, Ledger>::new(), BTreeSet::new());
    for file in files {
        let ledger: Ledger = read(file, |bytes| Ok(decode(bytes)?))?;
        ensure!(ledgers.values().all(|it| it.cluster == ledger.cluster), "{} is of another cluster", file.display());
        ensure!(
            !manifest.has_read(ledger.group) || (ledger.ceiling.seconds(), ledger.ceiling.increment()) >= manifest.time,
            "{} ends before the backup; read that member again, or another if it was behind",
            file.display()
        );
        let Some(first) = ledgers.get(&ledger.group) else {
            ledgers.insert(ledger.group, ledger);
            continue;
        };
        ensure!(
            (&first.committed, &first.groups, &first.removed, &first.secret)
                == (&ledger.committed, &ledger.groups, &ledger.removed, &ledger.secret),
            "members {} and {} of {} differ; leave out one that was behind, or run the old cluster until they are level",
            first.member,
            ledger.member,
            GroupName(ledger.group)
        );
        confirmed.extend((first.member != ledger.member).then_some(ledger.group));
    }
    for group in ledgers.keys() {
        ensure!(
            confirmed.contains(group),
            "{} needs a second member's file, since one may be behind",
            GroupName(*group)
        );
    }
    Ok(ledgers)
}

fn send(uri: &str, documents: &[Document]) -> anyhow::Result<()> {
    let (mut batch, mut rest) = (RawArrayBuf::new(), documents.iter().peekable());
    while let Some(document) = rest.next() {
        batch.push(RawDocument::from_bytes(document)?);
        if batch.as_bytes().len() >= BATCH_BYTES || rest.peek().is_none() {
            waybill_client::run_on_admin(uri, &rawdoc! { "restoreOutcomes": std::mem::take(&mut batch) })?;
        }
    }
    Ok(())
}

fn read<T>(path: &Path, parse: impl FnOnce(&[u8]) -> anyhow::Result<T>) -> anyhow::Result<T> {
    std::fs::read(path)
        .map_err(Into::into)
        .and_then(|bytes| parse(&bytes))
        .with_context(|| format!("cannot read {}", path.display()))
}
