//! Filling a restore's parts, from any number of machines, and carrying on after an interruption.
//!
//! The staging database's collection `progress` says what has been loaded. It only saves work: a document that is sent twice is
//! refused as a duplicate, and no part is believed until its digest is right. Each `_id` begins with the run:
//!
//! - `RUN`: the parts have been created, for this `plan`. Later, the `losses` when they were found whole, and that it is `opening` them,
//!   with the ids of what it had `closed`. It is `queried` once the operator has been told that one of those has gone.
//! - `RUN.PART.SUM`: so many `documents` of the file with this sum are in that part.
//! - `RUN.K/N`: that machine has finished, and what it loaded has these `digests`.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bson::{RawArrayBuf, RawDocumentBuf, Timestamp, rawdoc};
use waybill_catalog::STAGING_PROGRESS;
use waybill_client::Deployment;
use waybill_document::{Code, Digest};

use super::checksums::Sums;
use super::folder::Folder;
use super::losses::Losses;
use super::manifest::DataFile;
use super::share::Share;
use super::verify::read_file;
use crate::client::{Batch, Client, InsertMode, documents};
use crate::definition::{Definition, STAGING, count_in};
use crate::hex;
use crate::progress::Progress;
use crate::threads::{Failure, share};

/// A document that was stored may break a validator that came later, or share its `_id` with one from another group.
pub(super) const AS_STORED: InsertMode = InsertMode { ordered: false, validated: false, restores: true };
/// At most about this much of each file is sent again.
const UNNOTED_BYTES_MAX: u64 = 4 << 20;

/// By namespace.
pub(super) type Digests = BTreeMap<String, Digest>;

/// One run's progress, as it was when it was read.
pub(super) struct LoadProgress {
    run: String,
    /// By the rest of their `_id`s.
    notes: BTreeMap<String, RawDocumentBuf>,
}

pub(super) struct Loader<'a> {
    pub(super) deployment: &'a Deployment,
    pub(super) folder: &'a Folder,
    pub(super) sums: &'a Sums,
    /// The run's. An insert after that has gone could bring the staging database back.
    pub(super) marker: &'a str,
    pub(super) jobs: u16,
    pub(super) mib_per_s: Option<f64>,
}

pub(super) struct FileToLoad<'a> {
    /// The collection's real one.
    pub(super) namespace: String,
    pub(super) part: String,
    pub(super) file: &'a DataFile,
}

impl LoadProgress {
    pub(super) fn none(run: &str) -> Self {
        Self { run: run.to_owned(), notes: BTreeMap::new() }
    }

    pub(super) fn read(client: &mut Client, run: &str) -> Result<Self> {
        let mut notes = BTreeMap::new();
        for note in client.all(STAGING, &rawdoc! {"find": STAGING_PROGRESS})? {
            let name = note.get_str("_id")?.strip_prefix(run).map(str::to_owned);
            notes.extend(name.map(|name| (name, note)));
        }
        Ok(Self { run: run.to_owned(), notes })
    }

    pub(super) fn begin(&self, client: &mut Client, plan: &str) -> Result<()> {
        self.note(client, "", rawdoc! {"$set": {"plan": plan}})
    }

    pub(super) fn has_begun(&self, plan: &str) -> bool {
        self.notes.get("").is_some_and(|note| note.get_str("plan").is_ok_and(|it| it == plan))
    }

    pub(super) fn note_losses(&self, client: &mut Client, losses: &Losses) -> Result<()> {
        self.amend(client, rawdoc! {"$set": {"losses": bson::serialize_to_raw_document_buf(&losses.0)?}})
    }

    pub(super) fn losses(&self) -> Result<Losses> {
        self.notes.get("").map_or_else(|| Ok(Losses::default()), |note| Losses::read(note))
    }

    pub(super) fn note_opening(
        &self,
        client: &mut Client,
        backup_time: Timestamp,
        closed: &[&Definition],
    ) -> Result<()> {
        let closed: RawArrayBuf = closed.iter().filter_map(|it| it.uuid.as_deref().map(hex)).collect();
        self.amend(client, rawdoc! {"$set": {"opening": backup_time, "closed": closed, "queried": false}})
    }

    /// Release 0.3.0 did not say which.
    pub(super) fn may_have_closed(&self, collection: &Definition) -> bool {
        let Some(closed) = self.notes.get("").and_then(|note| note.get_array("closed").ok()) else { return true };
        let id = collection.uuid.as_deref().map(hex);
        closed.into_iter().flatten().any(|it| it.as_str() == id.as_deref())
    }

    pub(super) fn note_queried(&self, client: &mut Client) -> Result<()> {
        self.amend(client, rawdoc! {"$set": {"queried": true}})
    }

    pub(super) fn is_queried(&self) -> bool {
        self.notes.get("").is_some_and(|note| note.get_bool("queried").unwrap_or(false))
    }

    /// The backup's time, if the run may have begun to give its parts their real names.
    pub(super) fn opening_as_of(&self) -> Option<Timestamp> {
        self.notes.get("")?.get_timestamp("opening").ok()
    }

    pub(super) fn finish(&self, client: &mut Client, own: Share, digests: &Digests) -> Result<()> {
        let describe = |(namespace, digest): (&String, &Digest)| {
            rawdoc! {"ns": namespace.as_str(), "documents": digest.documents.cast_signed(), "sum": digest.to_string()}
        };
        let digests: RawArrayBuf = digests.iter().map(describe).collect();
        self.note(client, &format!(".{own}"), rawdoc! {"$set": {"digests": digests}})
    }

    pub(super) fn has_finished(client: &mut Client, run: &str, share: Share) -> Result<bool> {
        let find = rawdoc! {"find": STAGING_PROGRESS, "filter": {"_id": format!("{run}.{share}")}};
        Ok(!client.all(STAGING, &find)?.is_empty())
    }

    /// Adds those of the machines that have finished.
    pub(super) fn complete_digests(&self, mut digests: Digests) -> Result<Digests> {
        for item in self.notes.values().flat_map(|note| documents(note, "digests")).flatten() {
            let digest = Digest::parse(count_in(item, "documents")?, item.get_str("sum")?);
            digests.entry(item.get_str("ns")?.to_owned()).or_default().merge(digest.context("a malformed digest")?);
        }
        Ok(digests)
    }

    /// No upsert, which would bring the staging database back if another run had finished meanwhile.
    fn amend(&self, client: &mut Client, change: RawDocumentBuf) -> Result<()> {
        client.update((STAGING, STAGING_PROGRESS), rawdoc! {"q": {"_id": self.run.as_str()}, "u": change})
    }

    fn note(&self, client: &mut Client, name: &str, change: RawDocumentBuf) -> Result<()> {
        let update = rawdoc! {"q": {"_id": format!("{}{name}", self.run)}, "u": change, "upsert": true};
        client.update((STAGING, STAGING_PROGRESS), update)
    }
}

impl Loader<'_> {
    pub(super) fn load(&self, files: &[FileToLoad], earlier: &LoadProgress) -> Result<()> {
        let bytes_left = |it: &FileToLoad| {
            let done = self.documents_done(it, earlier) as f64 / it.file.current_documents().max(1) as f64;
            (it.file.current_bytes() as f64 * (1.0 - done)) as u64
        };
        let progress = Progress::new(files.iter().map(bytes_left).sum(), self.mib_per_s);
        let load = |client: &mut Client, file: &FileToLoad, failure: &Failure| {
            self.load_file(client, file, earlier, &progress, failure)
                .with_context(|| format!("cannot load {}", file.namespace))
        };
        let connect = |number| {
            let mut client = Client::new(self.deployment, number)?;
            client.join_changes_while(STAGING, self.marker).map(|()| client)
        };
        progress.show_during("Restoring", || share(files, self.jobs, connect, load)).map(drop)
    }

    fn load_file(
        &self,
        client: &mut Client,
        file: &FileToLoad,
        earlier: &LoadProgress,
        progress: &Progress,
        failure: &Failure,
    ) -> Result<()> {
        let mut done = self.documents_done(file, earlier);
        let (mut to_skip, mut unnoted_bytes, mut batch) = (done, 0, Batch::default());
        let mut send = |batch: Batch, is_last: bool| {
            failure.check()?;
            insert(client, &file.part, &batch)?;
            (done, unnoted_bytes) = (done + batch.documents.len() as u64, unnoted_bytes + batch.bytes());
            if unnoted_bytes >= UNNOTED_BYTES_MAX || is_last && unnoted_bytes > batch.bytes() {
                earlier.note(client, &self.name_of(file), rawdoc! {"$max": {"documents": done.cast_signed()}})?;
                unnoted_bytes = 0;
            }
            progress.add(batch.documents.len() as u64, batch.bytes());
            anyhow::Ok(())
        };
        read_file(self.folder, self.sums, file.file, |document| {
            if to_skip > 0 {
                to_skip -= 1;
                return Ok(());
            }
            if !batch.has_room_for(&document) {
                send(std::mem::take(&mut batch), false)?;
            }
            batch.push(document);
            Ok(())
        })?;
        send(batch, true)
    }

    fn documents_done(&self, file: &FileToLoad, earlier: &LoadProgress) -> u64 {
        earlier.notes.get(&self.name_of(file)).and_then(|note| count_in(note, "documents").ok()).unwrap_or(0)
    }

    fn name_of(&self, FileToLoad { part, file, .. }: &FileToLoad) -> String {
        format!(".{part}.{}", self.sums.0.get(&file.path).map_or("", String::as_str))
    }
}

/// A document that is sent twice is taken once. One that repeats another's unique key is left out, as the part's digest then shows.
fn insert(client: &mut Client, collection: &str, batch: &Batch) -> Result<()> {
    if batch.documents.is_empty() {
        return Ok(());
    }
    let mut refusals = client.insert((STAGING, collection), batch, AS_STORED)?.into_iter();
    refusals.find(|(_, refusal)| refusal.code != Code::DuplicateKey.0).map_or(Ok(()), |(_, it)| Err(it.into()))
}
