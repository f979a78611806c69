//! `waybill import`. Whatever is left out is reported with its position, and makes the command fail in the end.
//!
//! Invariant: no collection is dropped or replaced until every record of every replacement has been read and stored.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use bson::Document;
use parking_lot::Mutex;
use waybill_catalog::Sharding;
use waybill_client::{Deployment, UriDatabase};
use waybill_document::IndexSpec;

use super::archive::Archive;
use super::dry_run;
use super::dumped_keys::DumpedKeys;
use super::input::{Format, Input, TextOptions};
use super::layout::{GLOBAL, Name, STANDARD_STREAM, is_internal, remove_storage_options};
use super::load::{Load, Loaded, Loader};
use super::replacement::{NONE_REPLACED, Replacement};
use super::sources::{Choice, Contents, Source};
use super::time_series::HalfReplaced;
use crate::client::{Client, InsertMode, Target};
use crate::definition::{Definition, STAGING, list_names, without};
use crate::json;
use crate::local_path::local_path;
use crate::problems::Problems;
use crate::progress::Progress;
use crate::threads::{Failure, share};

#[derive(clap::Args)]
pub struct ImportArgs {
    #[command(flatten)]
    target: Target,
    /// A directory that mongodump or `waybill export` made, or one database's directory in it; an archive of mongodump's;
    /// a .bson, .json, .jsonl, .csv or .tsv file, with or without .gz; or - for standard input
    #[arg(long, aliases = ["dir", "file", "in", "archive"], value_name = "PATH", value_parser = local_path())]
    from: PathBuf,
    /// The database to load into [default: the one in --uri, or else the name of each file's directory]. Of a whole dump, only this database
    #[arg(long, short, visible_alias = "database")]
    db: Option<String>,
    /// The collection to load one file into [default: the file's name]. Of a directory or an archive, only this collection
    #[arg(long, short)]
    collection: Option<String>,
    /// Of one file [default: as its name says, or else json]
    #[arg(long, alias = "type", ignore_case = true)]
    format: Option<Format>,
    /// Shard each new collection by this key, such as '{"_id": "hashed"}' [default: as the dump says]
    #[arg(long, value_parser = |text: &str| json::to_document(json::parse(text.as_bytes())?))]
    shard_key: Option<Document>,
    /// Replace each collection, once all their replacements are loaded whole. Without this, documents are added to it
    #[arg(long)]
    drop: bool,
    /// Read everything, and say what would go where and what would be left out; no cluster is needed
    #[arg(long, alias = "dryRun", alias = "check")]
    dry_run: bool,
    /// Stop at a file's first bad record, having loaded exactly those before it. This is slower
    #[arg(long, alias = "stopOnError")]
    stop_on_error: bool,
    /// Load documents that a collection's validator would refuse
    #[arg(long, alias = "bypassDocumentValidation")]
    bypass_document_validation: bool,
    /// Accepted as by mongorestore. Compressed files are recognised without it
    #[arg(long, hide = true)]
    gzip: bool,
    /// Accepted as by mongoimport. An array is recognised without it
    #[arg(long, alias = "jsonArray", hide = true)]
    json_array: bool,
    /// How many files to load at once
    #[arg(long, default_value_t = 4)]
    jobs: u16,
    #[command(flatten)]
    text: TextOptions,
}

/// One collection, and what it replaces.
struct Job {
    source: Source,
    replacement: Option<Replacement>,
}

impl ImportArgs {
    pub fn run(self) -> Result<()> {
        let problems = Problems::default();
        let (sources, archive) = self.find_sources(&problems).context("nothing was changed")?;
        if self.dry_run {
            return dry_run::read_all(sources, archive, &self.text, self.drop, self.jobs, &problems);
        }
        let deployment = self.target.connect()?;
        let mut client = Client::new(&deployment, 0)?;
        client.stop_at_losses(true);
        let jobs = self.plan(&mut client, sources, &problems).context("nothing was changed")?;

        let mode =
            InsertMode { ordered: self.stop_on_error, validated: !self.bypass_document_validation, restores: false };
        let loader = Loader {
            mode,
            has_dumped_keys: self.shard_key.is_none(),
            progress: Progress::new(bytes_in(&jobs).unwrap_or(0), None),
            problems: &problems,
        };
        let loaded = loader.progress.show_during("Importing", || match archive {
            Some(archive) => load_archive(&mut client, &loader, &jobs, archive),
            None => self.load_files(&deployment, &loader, &jobs),
        });
        replace(&mut client, &jobs, loaded)?;
        // This fails if a group has been lost, with whatever it had been given.
        jobs.first().map(|job| client.join_changes(&job.source.definition.database)).transpose()?;
        println!("Imported {} documents into {} collections", loader.progress.documents(), jobs.len());
        problems.verdict()
    }

    fn find_sources(&self, problems: &Problems) -> Result<(Vec<Source>, Option<Archive>)> {
        let in_uri = if self.db.is_some() { None } else { self.target.database()? };
        let database = self.db.as_deref().or(in_uri.as_ref().map(|it| it.name.as_str()));
        let choice =
            Choice { database, collection: self.collection.as_deref(), format: self.format, replaces: self.drop };
        let path = &self.from;
        ensure!(path == STANDARD_STREAM || path.exists(), "{} does not exist", path.display());
        let (mut sources, archive) = match (!path.is_dir()).then(|| Input::open(path)).transpose()? {
            None => (Source::of_directory(path, choice, problems)?, None),
            Some(input) if input.is_archive => {
                let unreadable = || format!("cannot read the archive {}", path.display());
                let archive = Archive::open(input.bytes).with_context(unreadable)?;
                (Source::of_archive(path, &archive, choice, problems).with_context(unreadable)?, Some(archive))
            }
            Some(input) => (vec![Source { opened: Mutex::new(Some(input)), ..Source::of_file(path, choice)? }], None),
        };
        for Source { definition, .. } in sources.extract_if(.., |source| source.is_mongodbs_own) {
            eprintln!("Skipping {}, which is MongoDB's own.", definition.namespace());
        }
        if let Some(UriDatabase { name, is_for_login }) = &in_uri {
            ensure!(
                !is_for_login || !sources.iter().any(|source| source.is_moved),
                "--uri may name {name} for the login alone, or as where these files go: give --db, or ?authSource={name}"
            );
            eprintln!("Importing as with --db {name}, since --uri names that database.");
        }
        sources.iter().filter_map(|it| it.unfinished_mark.as_ref()).try_for_each(|it| choice.check_unfinished(it))?;
        ensure!(!sources.is_empty(), "{} has nothing to import", path.display());
        for source in &mut sources {
            ensure!(source.definition.database != STAGING, "the database {STAGING} is only for restores");
            if let Some(key) = self.shard_key.as_ref().filter(|_| !source.definition.is_view()) {
                source.definition.shard_key = Some(Sharding::by(&bson::RawDocumentBuf::try_from(key)?));
            }
        }
        Ok((sources, archive))
    }

    /// Leaves out what the server has no place for, and says where the rest will go.
    fn plan(&self, client: &mut Client, mut sources: Vec<Source>, problems: &Problems) -> Result<Vec<Job>> {
        if client.is_waybill()? {
            sources.iter_mut().for_each(|source| remove_storage_options(&mut source.definition));
            sources.iter().for_each(|source| report_idle_lifetimes(&source.definition, problems));
        } else {
            for index in sources.iter_mut().flat_map(|source| &mut source.definition.indexes) {
                *index = without(index, GLOBAL);
            }
            for Source { definition, .. } in sources.extract_if(.., |source| is_internal(&source.definition)) {
                problems.report(definition.namespace(), "MongoDB keeps that name for itself");
            }
        }
        let (mut names, mut jobs) = (BTreeMap::new(), Vec::new());
        for mut source in sources {
            source.look_up_series(client)?;
            let Source { definition, path, contents, .. } = &source;
            let Definition { database, name, .. } = definition;
            if !names.contains_key(database) {
                client.begin_changes(database)?;
                names.insert(database.clone(), if self.drop { list_names(client, database)? } else { Vec::new() });
            }
            let replaces = names[database].contains(name);
            // Even an empty collection is dumped with such a file, so it has been lost or renamed.
            let lacks_documents = *contents == Contents::Nothing && !definition.is_view();
            let needs_documents = replaces || definition.kind == "timeseries";
            ensure!(!needs_documents || !lacks_documents, "{} has no file of documents beside it", path.display());
            let replacement = Replacement::prepare(client, definition, &names[database])?;
            eprintln!(
                "{} {} {}",
                path.display(),
                if replaces { "replaces" } else { "goes into" },
                definition.namespace()
            );
            jobs.push(Job { source, replacement });
        }
        Ok(jobs)
    }

    fn load_files(&self, deployment: &Deployment, loader: &Loader, jobs: &[Job]) -> Result<Vec<Option<Loaded>>> {
        let load = |client: &mut Client, job: &Job, failure: &Failure| {
            let mut records = job.source.records(&self.text, job.replacement.is_some())?.peekable();
            if let Some((_, Err(refusal))) = records.next_if(|_| job.source.has_unreadable_buckets.load(Relaxed)) {
                loader.problems.report(job.source.definition.namespace(), refusal);
                return Ok(None);
            }
            let Some(mut load) = job.begin(client, loader)? else { return Ok(None) };
            for record in records {
                failure.check()?;
                load.add(client, record)?;
            }
            load.finish(client, None).map(Some)
        };
        let work = |client: &mut Client, job: &Job, failure: &Failure| {
            load(client, job, failure).with_context(|| job.failure())
        };
        share(jobs, self.jobs, |number| Client::new(deployment, number), work)
    }
}

fn report_idle_lifetimes(definition: &Definition, problems: &Problems) {
    for refusal in definition.indexes.iter().filter_map(|index| IndexSpec::check_may_expire(index).err()) {
        problems.report(definition.namespace(), refusal.message);
    }
}

/// Its collections come interleaved, so all are under way at once.
fn load_archive(
    client: &mut Client,
    loader: &Loader,
    jobs: &[Job],
    mut archive: Archive,
) -> Result<Vec<Option<Loaded>>> {
    let mut loads = Vec::new();
    for job in jobs {
        loads.push(job.begin(client, loader).with_context(|| job.failure())?.map(Load::among_others));
    }
    let places: BTreeMap<_, _> = jobs.iter().enumerate().map(|(place, job)| (job.source.contents, place)).collect();
    let (mut keys, member_with_keys, mut current) = (DumpedKeys::default(), DumpedKeys::place_in(&archive), None);
    while let Some((member, record)) = archive.read_record().context("cannot read the archive")? {
        if let (true, (_, Ok(entry))) = (Some(member) == member_with_keys, &record) {
            keys.note(entry)?;
        }
        let Some(&place) = places.get(&Contents::Member(member)) else { continue };
        // So that only one batch is ever held.
        if current != Some(place) {
            current.replace(place).and_then(|last| loads[last].as_mut()).map(|load| load.flush(client)).transpose()?;
            client.join_changes(&jobs[place].source.definition.database)?;
        }
        for record in jobs[place].source.unpack(record) {
            loads[place].as_mut().map(|load| load.add(client, record)).transpose()?;
        }
    }
    let finish = |(load, job): (Option<Load>, &Job)| {
        load.map(|load| load.finish(client, keys.of(&job.source.definition))).transpose().with_context(|| job.failure())
    };
    loads.into_iter().zip(jobs).map(finish).collect()
}

/// Puts every stand-in in its collection's place or, unless all are whole, none.
fn replace(client: &mut Client, jobs: &[Job], loaded: Result<Vec<Option<Loaded>>>) -> Result<()> {
    let mut replacements = jobs.iter().filter_map(|job| job.replacement.as_ref()).peekable();
    if replacements.peek().is_none() {
        return loaded.map(drop);
    }
    let whole = loaded.and_then(|loaded| {
        for (job, _) in jobs.iter().zip(&loaded).filter(|(_, loaded)| loaded.is_none()) {
            ensure!(!job.source.definition.is_view(), "{}: --drop needs every view to be made", job.failure());
        }
        let replacing =
            jobs.iter().zip(loaded).filter_map(|(job, loaded)| Some((job, job.replacement.as_ref()?, loaded)));
        let check = |(job, replacement, loaded): (_, _, Option<Loaded>)| {
            let loaded = loaded.filter(|it| it.is_whole).context(
                "--drop needs a file of which every record can be read and stored, with its unique indexes and shard key",
            );
            Ok((replacement, loaded.with_context(|| Job::failure(job))?))
        };
        replacing.map(check).collect::<Result<Vec<_>>>()
    });
    whole.context(NONE_REPLACED).and_then(|whole| Replacement::complete_all(client, &whole)).inspect_err(|error| {
        let kept = error.downcast_ref().map(|HalfReplaced { stand_in }| stand_in);
        let mut unwanted = replacements.filter(|it| Some(&it.stand_in.name) != kept);
        client.stop_at_losses(false);
        if let Err(error) = unwanted.try_for_each(|replacement| replacement.abandon(client)) {
            eprintln!("warning: collections named tmp.import.* are left, until this is run again: {error:#}");
        }
    })
}

impl Job {
    fn begin<'a>(&self, client: &mut Client, loader: &'a Loader) -> Result<Option<Load<'a>>> {
        let stand_in = self
            .replacement
            .as_ref()
            .map(|it| Definition { options: self.source.options().clone(), ..it.stand_in.clone() });
        loader.begin(client, &self.source.definition, stand_in.as_ref(), &self.source.path)
    }

    fn failure(&self) -> String {
        format!("cannot import {}", self.source.definition.namespace())
    }
}

/// Known only if all are plain BSON.
fn bytes_in(jobs: &[Job]) -> Option<u64> {
    let bytes = |Job { source: Source { path, contents, .. }, .. }: &Job| match contents {
        Contents::Nothing => Some(0),
        Contents::File(Format::Bson) if !Name::of(path)?.is_compressed => Some(fs::metadata(path).ok()?.len()),
        _ => None,
    };
    jobs.iter().map(bytes).sum()
}
