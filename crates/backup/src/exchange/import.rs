//! `waybill import`. Whatever is left out is reported with its position, and makes the command fail in the end.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bson::Document;

use super::Problems;
use super::layout::{Name, STANDARD_STREAM, find_metadata, is_internal, open, read_metadata};
use crate::client::{Batch, Client, InsertMode, Target, code_of};
use crate::definition::{Definition, list_names};
use crate::json;
use crate::local_path::local_path;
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

/// One collection's files.
struct Source {
    definition: Definition,
    /// A view has only metadata.
    data: Option<(PathBuf, Format)>,
}

struct Import<'a> {
    args: &'a ImportArgs,
    progress: Progress,
    problems: Problems,
}

impl ImportArgs {
    pub fn run(self) -> Result<()> {
        let mut sources = if self.from.is_dir() { self.find_sources()? } else { vec![self.one_file()?] };
        for Source { definition, .. } in sources.extract_if(.., |source| is_internal(&source.definition)) {
            eprintln!("Skipping {}, which is MongoDB's own.", definition.namespace());
        }
        ensure!(!sources.is_empty(), "{} has nothing to import", self.from.display());
        let plain_bytes = |(path, format): &(PathBuf, Format)| {
            let is_plain = *format == Format::Bson && !Name::of(path)?.is_compressed;
            is_plain.then_some(fs::metadata(path).ok()?.len())
        };
        let bytes = sources.iter().flat_map(|source| &source.data).map(plain_bytes).sum::<Option<u64>>();
        let import =
            Import { args: &self, progress: Progress::new(bytes.unwrap_or(0), None), problems: Problems::default() };
        if let Some(log) = ["oplog.bson", "oplog.bson.gz"].iter().map(|it| self.from.join(it)).find(|it| it.exists()) {
            import.problems.report(log.display(), "Waybill cannot replay it; make the dump while nothing is writing");
        }

        let deployment = self.target.connect()?;
        let mut client = Client::new(&deployment, 0)?;
        let databases = BTreeSet::from_iter(sources.iter().map(|source| &source.definition.database));
        databases.into_iter().try_for_each(|database| client.begin_changes(database)).context("nothing was changed")?;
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

    fn one_file(&self) -> Result<Source> {
        ensure!(self.from == *STANDARD_STREAM || self.from.exists(), "{} does not exist", self.from.display());
        let name = Name::of(&self.from);
        let format = self.format.or(name.as_ref().and_then(|name| name.format)).unwrap_or(Format::Json);
        let mut definition = match &name {
            Some(name) => describe(self.from.canonicalize()?.parent().unwrap_or(Path::new("")), name)?,
            None if self.db.is_some() && self.collection.is_some() => Definition::default(),
            None => bail!("say where the documents go, with --db and --collection"),
        };
        self.db.iter().for_each(|database| definition.database.clone_from(database));
        self.collection.iter().for_each(|name| definition.name.clone_from(name));
        Ok(Source { definition, data: Some((self.from.clone(), format)) })
    }

    fn find_sources(&self) -> Result<Vec<Source>> {
        let mut sources = Vec::new();
        for directory in entries(&self.from)?.iter().filter(|entry| entry.is_dir()) {
            sources.extend(sources_in(directory)?);
        }
        if sources.is_empty() {
            sources = sources_in(&self.from.canonicalize()?)?;
            for source in &mut sources {
                self.db.iter().for_each(|database| source.definition.database.clone_from(database));
            }
        }
        let is_chosen = |choice: &Option<String>, name: &String| choice.as_ref().is_none_or(|choice| choice == name);
        sources.retain(|Source { definition, .. }| {
            is_chosen(&self.db, &definition.database) && is_chosen(&self.collection, &definition.name)
        });
        Ok(sources)
    }
}

impl Import<'_> {
    fn load(&self, client: &mut Client, source: &Source, failure: &Failure) -> Result<()> {
        let shard_key = self.args.shard_key.clone().or(source.definition.shard_key.clone());
        let definition = Definition { shard_key, ..source.definition.clone() };
        client.join_changes(&definition.database)?;
        if self.args.drop {
            definition.drop(client)?;
        }
        if !list_names(client, &definition.database)?.contains(&definition.name) {
            // Without its options it would be another kind of collection, and answer differently.
            if !self.attempt(&definition, "the whole collection", definition.create(client))? {
                return Ok(());
            }
            // The key's own index comes first, lest sharding make one under another name, or without its lifetime.
            let key = definition.shard_key.as_ref();
            let key_of = |index: &bson::RawDocument| bson::Document::try_from(index.get_document("key").ok()?).ok();
            for index in definition.secondary_indexes().filter(|index| key_of(index).as_ref() == key) {
                definition.create_index(client, index).or_else(|error| code_of(&error).map(drop).ok_or(error))?;
            }
            self.attempt(&definition, "the shard key", definition.shard(client))?;
        }
        if let Some((path, format)) = &source.data {
            self.load_documents(client, &definition, path, *format, failure)?;
        }
        // Indexes come last, so that nothing expires during the load.
        for index in definition.secondary_indexes() {
            let what = format!("the index {}", index.get_str("name").unwrap_or_default());
            self.attempt(&definition, &what, definition.create_index(client, index))?;
        }
        Ok(())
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

    fn load_documents(
        &self,
        client: &mut Client,
        definition: &Definition,
        path: &Path,
        format: Format,
        failure: &Failure,
    ) -> Result<()> {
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
            self.progress
                .add(stopped_at.unwrap_or(positions.len().saturating_sub(refusals.len())) as u64, batch.bytes());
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
        send(pending)
    }
}

/// As a driver does, so that a repeated insert is the same insert.
fn with_id(document: bson::RawDocumentBuf) -> bson::RawDocumentBuf {
    match waybill_document::storable(&document, bson::oid::ObjectId::new) {
        Ok(std::borrow::Cow::Owned(changed)) => changed,
        _ => document,
    }
}

fn sources_in(directory: &Path) -> Result<Vec<Source>> {
    let mut files: Vec<_> = entries(directory)?.into_iter().filter_map(|path| Some((Name::of(&path)?, path))).collect();
    // mongodump's note of the server's version.
    files.retain(|(name, path)| path.is_file() && (&name.stem[..], name.format) != ("prelude", Some(Format::Json)));
    let has_data = |stem: &str| files.iter().any(|(name, _)| name.stem == stem && name.format.is_some());
    let mut sources = Vec::new();
    for (name, path) in files.iter().filter(|(name, _)| name.format.is_some() || !has_data(&name.stem)) {
        let data = name.format.map(|format| (path.clone(), format));
        sources.push(Source { definition: describe(directory, name)?, data });
    }
    Ok(sources)
}

fn describe(directory: &Path, name: &Name) -> Result<Definition> {
    let database = directory.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let mut definition = Definition { database, name: name.collection(), ..Definition::default() };
    if let Some(path) = find_metadata(directory, &name.stem) {
        read_metadata(&path, &mut definition).with_context(|| format!("cannot read {}", path.display()))?;
    }
    Ok(definition)
}

fn entries(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    entries.sort();
    Ok(entries)
}
