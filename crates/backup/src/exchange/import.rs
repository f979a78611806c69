//! `waybill import`. Whatever is left out is reported with its position, and makes the command fail in the end.
//!
//! Invariant: nothing is dropped until every file is known to be readable, and its collection to be one that can be made.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bson::{Document, RawDocument};
use waybill_document::KeyPattern;

use super::layout::{Name, is_internal, open};
use super::sources::{Choice, Source};
use crate::client::{Batch, Client, InsertMode, Target, code_of};
use crate::definition::{Definition, STAGING};
use crate::json;
use crate::local_path::local_path;
use crate::problems::Problems;
use crate::progress::Progress;
use crate::records::{Format, Position, Records};
use crate::threads::{Failure, share};

#[derive(clap::Args)]
pub struct ImportArgs {
    #[command(flatten)]
    target: Target,
    /// A directory that mongodump or `waybill export` made, or one database's directory in it; a .bson, .json or .jsonl
    /// file, with or without .gz; or - for standard input
    #[arg(long, alias = "dir", alias = "file", alias = "in", value_name = "PATH", value_parser = local_path())]
    from: PathBuf,
    /// The database to load into [default: the name of each file's directory]. Of a whole dump, only this database
    #[arg(long, short, visible_alias = "database")]
    db: Option<String>,
    /// The collection to load one file into [default: the file's name]. Of a directory, only this collection
    #[arg(long, short)]
    collection: Option<String>,
    /// [default: as the file's name says, or else json]
    #[arg(long, alias = "type")]
    format: Option<Format>,
    /// Shard each new collection by this key, such as '{"_id": "hashed"}'. mongodump records none
    #[arg(long, value_parser = |text: &str| json::to_document(json::parse(text.as_bytes())?))]
    shard_key: Option<Document>,
    /// Drop each collection first. Without this, documents are added to it
    #[arg(long)]
    drop: bool,
    /// Stop at a file's first bad record, having loaded exactly those before it. This is slower
    #[arg(long)]
    stop_on_error: bool,
    /// Load documents that a collection's validator would refuse
    #[arg(long)]
    bypass_document_validation: bool,
    /// Accepted as by mongorestore. Compressed files are recognised without it
    #[arg(long, hide = true)]
    gzip: bool,
    /// How many collections to load at once
    #[arg(long, default_value_t = 4)]
    jobs: u16,
}

const CHANGED: &str = "something else has changed it during the import";

struct Import<'a> {
    args: &'a ImportArgs,
    progress: Progress,
    problems: Problems,
}

impl ImportArgs {
    pub fn run(self) -> Result<()> {
        let problems = Problems::default();
        let mut sources = self.find_sources(&problems).context("nothing was changed")?;
        let deployment = self.target.connect()?;
        self.plan(&mut Client::new(&deployment, 0)?, &mut sources, &problems).context("nothing was changed")?;

        let plain_bytes = |Source { path, format, .. }: &Source| {
            let is_plain = *format == Some(Format::Bson) && !Name::of(path)?.is_compressed;
            is_plain.then_some(fs::metadata(path).ok()?.len())
        };
        let bytes = sources.iter().filter(|source| source.format.is_some()).map(plain_bytes).sum::<Option<u64>>();
        let import = Import { args: &self, progress: Progress::new(bytes.unwrap_or(0), None), problems };
        let work = |client: &mut Client, source: &Source, failure: &Failure| {
            import
                .load(client, source, failure)
                .with_context(|| format!("cannot import {}", source.definition.namespace()))
        };
        let connect = |number| Client::new(&deployment, number);
        import.progress.show_during("Importing", || share(&sources, self.jobs, connect, work))?;
        println!("Imported {} documents into {} collections", import.progress.documents(), sources.len());
        import.problems.verdict()
    }

    fn find_sources(&self, problems: &Problems) -> Result<Vec<Source>> {
        let choice =
            Choice { database: self.db.as_deref(), collection: self.collection.as_deref(), format: self.format };
        let mut sources = if self.from.is_dir() {
            Source::of_directory(&self.from, choice, problems)?
        } else {
            vec![Source::of_file(&self.from, choice)?]
        };
        for Source { definition, .. } in sources.extract_if(.., |source| source.is_mongodbs_own) {
            eprintln!("Skipping {}, which is MongoDB's own.", definition.namespace());
        }
        ensure!(!sources.is_empty(), "{} has nothing to import", self.from.display());
        for source in &mut sources {
            ensure!(source.definition.database != STAGING, "the database {STAGING} is only for restores");
            if self.shard_key.is_some() && !source.definition.is_view() {
                source.definition.shard_key.clone_from(&self.shard_key);
            }
            if self.drop {
                source.check_readable()?;
            }
        }
        Ok(sources)
    }

    /// Leaves out what the server has no place for, and says where the rest will go.
    fn plan(&self, client: &mut Client, sources: &mut Vec<Source>, problems: &Problems) -> Result<()> {
        if !client.is_waybill()? {
            for Source { definition, .. } in sources.extract_if(.., |source| is_internal(&source.definition)) {
                problems.report(definition.namespace(), "MongoDB keeps that name for itself");
            }
        }
        let databases = BTreeSet::from_iter(sources.iter().map(|source| &source.definition.database));
        databases.into_iter().try_for_each(|database| client.begin_changes(database))?;
        for Source { definition, path, format, .. } in sources {
            let replaces = self.drop && definition.look_up(client)?.is_some();
            // Even an empty collection is dumped with such a file, so it has been lost or renamed.
            let lacks_documents = format.is_none() && !definition.is_view();
            ensure!(!replaces || !lacks_documents, "{} has no file of documents beside it", path.display());
            if replaces {
                let what = || format!("{} could be dropped, but not made again", definition.namespace());
                try_creating(client, definition).with_context(what)?;
            }
            eprintln!(
                "{} {} {}",
                path.display(),
                if replaces { "replaces" } else { "goes into" },
                definition.namespace()
            );
        }
        Ok(())
    }
}

/// Only the server knows which options it takes, and whether it has room for a definition. So it is tried under another name.
fn try_creating(client: &mut Client, definition: &Definition) -> Result<()> {
    let trial = Definition { name: format!("tmp.import.{}", bson::oid::ObjectId::new()), ..definition.clone() };
    client.join_changes(&trial.database)?;
    trial.create(client).and_then(|()| trial.drop(client))
}

impl Import<'_> {
    fn load(&self, client: &mut Client, source: &Source, failure: &Failure) -> Result<()> {
        let definition = &source.definition;
        client.join_changes(&definition.database)?;
        if self.args.drop {
            definition.drop(client)?;
        }
        let found = definition.look_up(client)?;
        let is_new = found.is_none();
        let target = match found {
            Some(found) if found.options == definition.options => found,
            Some(found) if !found.is_view() && !definition.is_view() => {
                if !definition.options.is_empty() {
                    eprintln!("warning: {} exists already, and keeps its own options", definition.namespace());
                }
                found
            }
            Some(_) => {
                self.problems.report(definition.namespace(), "something else has that name; give --drop to replace it");
                return Ok(());
            }
            // Without its options it would be another kind of collection, and answer differently.
            None if !self.attempt(definition, "the whole collection", definition.create(client))? => return Ok(()),
            None => {
                self.shard(client, definition)?;
                definition.look_up(client)?.context(CHANGED)?
            }
        };
        let loaded = source.format.map(|format| self.load_documents(client, definition, &source.path, format, failure));
        let loaded = loaded.transpose()?.unwrap_or(0);
        // Others may be deleting from a collection that was there before.
        if is_new && loaded > 0 && !target.has_expiry() {
            let count = target.count(client)?;
            ensure!(count >= loaded, "{CHANGED}: it has {count} of the {loaded} documents that were loaded");
        }
        // Indexes come last, so that nothing expires during the load.
        let mut made = Vec::new();
        for index in definition.secondary_indexes() {
            let name = index.get_str("name").ok();
            let what = format!("the index {}", name.unwrap_or_default());
            if self.attempt(definition, &what, definition.create_index(client, index))? {
                made.extend(name);
            }
        }
        let now = definition.look_up(client)?.filter(|now| now.uuid == target.uuid).context(CHANGED)?;
        for name in made {
            let is_there = now.indexes.iter().any(|index| index.get_str("name").ok() == Some(name));
            ensure!(is_there, "{CHANGED}: it lacks the index {name}");
        }
        Ok(())
    }

    fn shard(&self, client: &mut Client, definition: &Definition) -> Result<()> {
        // The key's own index comes first, lest sharding make one under another name, or without its lifetime.
        for index in definition.secondary_indexes().filter(|index| is_on_shard_key(index, definition) == Some(true)) {
            definition.create_index(client, index).or_else(|error| code_of(&error).map(drop).ok_or(error))?;
        }
        self.attempt(definition, "the shard key", definition.shard(client)).map(drop)
    }

    /// Says whether it succeeded. A refusal is reported, and any other error ends the import.
    fn attempt(&self, definition: &Definition, what: &str, outcome: Result<()>) -> Result<bool> {
        match outcome {
            Err(error) if code_of(&error).is_some() && !self.args.stop_on_error => {
                self.problems.report(format_args!("{}: {what}", definition.namespace()), error);
                Ok(false)
            }
            outcome => outcome.map(|()| true).context(what.to_owned()),
        }
    }

    /// Returns how many were inserted.
    fn load_documents(
        &self,
        client: &mut Client,
        definition: &Definition,
        path: &Path,
        format: Format,
        failure: &Failure,
    ) -> Result<u64> {
        let mut loaded = 0;
        let ordered = self.args.stop_on_error;
        let mode = InsertMode { ordered, validated: !self.args.bypass_document_validation, restores: false };
        let reject = |position: Position, problem: anyhow::Error| {
            let place = format!("{}, {position}", path.display());
            if ordered {
                return Err(problem.context(place));
            }
            self.problems.report(place, problem);
            Ok(())
        };
        let mut send = |(batch, positions): (Batch, Vec<Position>)| {
            let Some(first) = positions.first() else { return Ok(()) };
            failure.check()?;
            let refusals = client.insert((&definition.database, &definition.name), &batch, mode);
            let refusals = refusals.with_context(|| format!("{}, from {first} on", path.display()))?;
            let stopped_at = refusals.first().filter(|_| ordered).map(|(place, _)| *place);
            let inserted = stopped_at.unwrap_or(positions.len().saturating_sub(refusals.len())) as u64;
            self.progress.add(inserted, batch.bytes());
            loaded += inserted;
            refusals.into_iter().try_for_each(|(place, refusal)| {
                reject(*positions.get(place).context("a malformed reply")?, refusal.into())
            })
        };
        let mut pending: (Batch, Vec<Position>) = Default::default();
        for (position, record) in Records::new(open(path)?, format) {
            if record.as_ref().map_or(ordered, |document| !pending.0.has_room_for(document)) {
                send(std::mem::take(&mut pending))?;
            }
            match record {
                Ok(document) => {
                    pending.0.push(with_id(document));
                    pending.1.push(position);
                }
                Err(problem) => reject(position, problem)?,
            }
        }
        send(pending).map(|()| loaded)
    }
}

/// As a driver does, so that a repeated insert is the same insert.
fn with_id(document: bson::RawDocumentBuf) -> bson::RawDocumentBuf {
    match waybill_document::storable(&document, bson::oid::ObjectId::new) {
        Ok(std::borrow::Cow::Owned(changed)) => changed,
        _ => document,
    }
}

/// By meaning, since some shells write 1 as a double.
fn is_on_shard_key(index: &RawDocument, definition: &Definition) -> Option<bool> {
    let shard_key = bson::RawDocumentBuf::try_from(definition.shard_key.as_ref()?).ok()?;
    Some(KeyPattern::parse(index.get_document("key").ok()?).ok()? == KeyPattern::parse(&shard_key).ok()?)
}
