//! `waybill export`. Each collection is read at a time of its own, as by mongodump.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use waybill_catalog::Buckets;

use super::input;
use super::layout::{
    METADATA, Name, STANDARD_STREAM, UNFINISHED, entries, is_internal, name_files, stem_of, stem_of_buckets,
    stem_of_mark, stems_with_metadata, write_metadata,
};
use super::output::Output;
use crate::client::{Client, Target, code_of};
use crate::definition::{Definition, STAGING, ShardKeys, UNAUTHORIZED, list_databases};
use crate::directories::{create_directory, sync_path_to};
use crate::json;
use crate::local_path::local_path;
use crate::problems::Problems;
use crate::progress::Progress;
use crate::threads::{Failure, share};

const HIDDEN_NAME_BYTES_MAX: usize = 255 - "..dropped".len();

#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    target: Target,
    /// A directory, laid out as by mongodump. For one collection, it may be a file that ends in .bson, .json or .jsonl,
    /// with or without .gz; or - for standard output
    #[arg(long, short, visible_alias = "to", alias = "dir", alias = "file", value_name = "PATH", value_parser = local_path())]
    out: PathBuf,
    /// Only this database
    #[arg(long, short, visible_alias = "database")]
    db: Option<String>,
    /// Only this collection
    #[arg(long, short, requires = "db")]
    collection: Option<String>,
    /// Only the documents that match this filter, in Extended JSON
    #[arg(long, short, requires = "collection", value_parser = |text: &str| json::read(text.as_bytes()))]
    query: Option<RawDocumentBuf>,
    /// [default: as the file's name says; bson in a directory; json on standard output]
    #[arg(long, alias = "type")]
    format: Option<Format>,
    /// Compress each file
    #[arg(long)]
    gzip: bool,
    /// How many collections to read at once
    #[arg(long, default_value_t = 4)]
    jobs: u16,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// Documents back to back, as mongodump writes them
    Bson,
    /// One document on each line, in Extended JSON, as mongoexport writes them
    #[value(alias = "jsonl")]
    Json,
}

struct Export<'a> {
    args: &'a ExportArgs,
    is_from_waybill: bool,
    /// The user may not see shard keys.
    may_lack_keys: bool,
    format: Format,
    is_compressed: bool,
    progress: Progress,
    problems: Problems,
}

impl ExportArgs {
    pub fn run(self) -> Result<()> {
        let (name, is_stream) = (Name::of(&self.out).filter(|_| !self.out.is_dir()), self.out == *STANDARD_STREAM);
        let is_single = is_stream || name.is_some();
        ensure!(!is_single || self.collection.is_some(), "one file holds one collection: give --db and --collection");
        let named = match name.as_ref().and_then(|name| name.format) {
            Some(input::Format::Bson) => Some(Format::Bson),
            Some(input::Format::Json) => Some(Format::Json),
            Some(input::Format::Csv | input::Format::Tsv) => bail!("an export is BSON or JSON, which keep every type"),
            None => None,
        };
        let deployment = self.target.connect()?;
        let mut client = Client::new(&deployment, 0)?;
        let (mut definitions, may_lack_keys) = self.list(&mut client)?;
        let is_from_waybill = client.is_waybill()?;
        let is_own = |it: &mut Definition| if is_from_waybill { it.database == STAGING } else { is_internal(it) };
        for skipped in definitions.extract_if(.., |it| self.collection.is_none() && is_own(it)) {
            eprintln!("Skipping {}, which is the server's own.", skipped.namespace());
        }
        ensure!(!definitions.is_empty() || self.db.is_none(), "there is no such database or collection");

        let usual = if is_stream { Format::Json } else { Format::Bson };
        let export = Export {
            args: &self,
            is_from_waybill,
            may_lack_keys,
            format: self.format.or(named).unwrap_or(usual),
            is_compressed: self.gzip || name.is_some_and(|name| name.is_compressed),
            progress: Progress::new(0, None),
            problems: Problems::default(),
        };
        if !is_single {
            export.begin_directory(&definitions)?;
        }
        let write = |client: &mut Client, definition: &Definition| {
            if is_single {
                return export.write_documents(client, definition, &self.out, None);
            }
            match export.write_collection(client, definition) {
                // A collection named `system.` is closed to ordinary roles, and so is no part of their database.
                Err(error) if is_internal(definition) && code_of(&error) == Some(UNAUTHORIZED) => {
                    eprintln!("Skipping {}, which this user may not read.", definition.namespace());
                }
                Ok(true) => {}
                unfinished => return unfinished.map(drop),
            }
            fs::remove_file(export.path(definition, UNFINISHED))?;
            Ok(File::open(self.out.join(&definition.database))?.sync_all()?)
        };
        let work = |client: &mut Client, definition: &Definition, _: &Failure| {
            write(client, definition).with_context(|| format!("cannot export {}", definition.namespace()))
        };
        let connect = |number| Client::new(&deployment, number);
        export.progress.show_during("Exporting", || share(&definitions, self.jobs, connect, work))?;
        export.problems.verdict()
    }

    /// Also says whether any of them may have a shard key that is left out.
    fn list(&self, client: &mut Client) -> Result<(Vec<Definition>, bool)> {
        let mut definitions = Vec::new();
        for database in self.db.clone().map_or_else(|| list_databases(client), |database| Ok(vec![database]))? {
            definitions.extend(Definition::list(client, &database, self.collection.as_deref())?);
        }
        let Some(keys) = ShardKeys::list(client)? else { return Ok((definitions, client.is_sharded)) };
        definitions.iter_mut().for_each(|definition| definition.shard_key = keys.of(definition));
        Ok((definitions, false))
    }
}

impl Export<'_> {
    fn path(&self, definition: &Definition, ending: &str) -> PathBuf {
        self.args.out.join(&definition.database).join(stem_of(&definition.name) + ending)
    }

    /// Marks every collection as unfinished, since the directory may have an earlier export's files.
    fn begin_directory(&self, definitions: &[Definition]) -> Result<()> {
        for together in definitions.chunk_by(|one, other| one.database == other.database) {
            let database = &together[0].database;
            ensure!(!database.contains(['/', '.']), "{database} is not a database's name");
            create_directory(&self.args.out.join(database), 0o777)?;
            for mark in together.iter().map(|definition| self.path(definition, UNFINISHED)) {
                File::create(&mark).with_context(|| format!("cannot create {}", mark.display()))?;
            }
            if self.args.collection.is_none() {
                hide_stale_files(&self.args.out.join(database), together)?;
            }
            sync_path_to(&self.path(&together[0], UNFINISHED))?;
        }
        for entry in fs::read_dir(&self.args.out).into_iter().flatten().flatten().filter(|_| self.args.db.is_none()) {
            if entry.path().is_dir() && definitions.iter().all(|it| entry.file_name() != *it.database) {
                eprintln!("warning: {} is not of this export, but an import would read it", entry.path().display());
                // Beside any collection's files, a mark still says that they are only a part of their database.
                if entries(&entry.path()).is_ok_and(|paths| name_files(paths).is_empty()) {
                    hide_stale_files(&entry.path(), &[])?;
                }
            }
        }
        Ok(())
    }

    /// Says whether all its metadata was written.
    fn write_collection(&self, client: &mut Client, definition: &Definition) -> Result<bool> {
        let zipped = if self.is_compressed { ".gz" } else { "" };
        let path = |ending| self.path(definition, &format!("{ending}{zipped}"));
        match (self.format, Buckets::of_options(&definition.options).zip(stem_of_buckets(&definition.name))) {
            _ if definition.kind == "view" => {}
            (Format::Bson, Some((buckets, stem))) => {
                let first = u64::from_be_bytes(*bson::Uuid::new().bytes().last_chunk().expect("it has sixteen"));
                let path = path(".bson").with_file_name(format!("{stem}.bson{zipped}"));
                self.write_documents(client, definition, &path, Some(buckets.numbered_from(first)))?;
                // Release 0.3.0 wrote its measurements here, and an import would now find two files for it.
                let earlier = self.path(definition, &format!(".bson{zipped}"));
                earlier.exists().then(|| fs::remove_file(earlier)).transpose()?;
            }
            (Format::Bson, None) => self.write_documents(client, definition, &path(".bson"), None)?,
            (Format::Json, _) => self.write_documents(client, definition, &path(".jsonl"), None)?,
        }
        let report =
            |problem| self.problems.report(format_args!("the metadata of {}", definition.namespace()), problem);
        let Ok(text) = write_metadata(definition, self.is_from_waybill).map_err(report) else { return Ok(false) };
        Output::to(&path(METADATA), self.is_compressed, |output| output.push(text.as_bytes()))?;
        let lacks_key = self.may_lack_keys && !definition.is_view() && definition.is_sharded(client)?;
        if lacks_key {
            report(anyhow!("its shard key is left out, since reading that takes the role clusterMonitor or backup"));
        }
        Ok(!lacks_key)
    }

    fn write_documents(
        &self,
        client: &mut Client,
        definition: &Definition,
        path: &Path,
        mut buckets: Option<Buckets>,
    ) -> Result<()> {
        let filter = self.args.query.clone().unwrap_or_default();
        let (find, mut left_out) = (rawdoc! {"find": definition.name.as_str(), "filter": filter}, 0);
        Output::to(path, self.is_compressed, |output| {
            client.each(&definition.database, &find, |document| {
                match (self.format, &mut buckets) {
                    (Format::Bson, Some(buckets)) => output.push(buckets.pack(document).as_bytes())?,
                    (Format::Bson, None) => output.push(document.as_bytes())?,
                    (Format::Json, _) => match json::write(document) {
                        Ok(line) => output.push((line + "\n").as_bytes())?,
                        Err(problem) => {
                            let place = format!("{}, _id {}", definition.namespace(), id(document));
                            self.problems.report(place, problem);
                            left_out += 1;
                            return Ok(());
                        }
                    },
                }
                self.progress.add(1, document.as_bytes().len() as u64);
                Ok(())
            })?;
            // A collection that has been renamed since it was listed reads as empty.
            let is_same = definition.look_up(client)?.is_some_and(|now| now.uuid == definition.uuid);
            ensure!(is_same, "it was dropped or renamed during the export");
            if left_out > 0 {
                // It is not JSON, so an import loads the rest, and replaces nothing with it.
                output.push(format!("This export lacks {left_out} of the documents.\n").as_bytes())?;
            }
            Ok(())
        })
    }
}

/// Those of collections that have been dropped since an earlier export. They may be the last copy, so they are kept.
fn hide_stale_files(directory: &Path, definitions: &[Definition]) -> Result<()> {
    let present = BTreeMap::from_iter(definitions.iter().map(|it| (stem_of(&it.name), it)));
    let paths = entries(directory)?;
    let marked = Vec::from_iter(paths.iter().filter_map(|path| stem_of_mark(path)).map(str::to_owned));
    let files = name_files(paths);
    let mut dumped = stems_with_metadata(&files);
    dumped.extend(marked.iter().cloned());
    for (name, path) in &files {
        let has_buckets = Name::of(path).is_some_and(|own| own.stem != name.stem);
        let is_unlike = |it: &&Definition| it.is_view() && name.format.is_some() || has_buckets && !it.is_time_series();
        if dumped.contains(&name.stem) && present.get(&name.stem).is_none_or(is_unlike) {
            // The end of a long name has its digest.
            let file = path.file_name().unwrap_or_default().to_string_lossy();
            let end = &file[file.ceil_char_boundary(file.len().saturating_sub(HIDDEN_NAME_BYTES_MAX))..];
            let hidden = path.with_file_name(format!(".{end}.dropped"));
            eprintln!("warning: {} is of a collection that has gone. It is now {}", path.display(), hidden.display());
            fs::rename(path, hidden)?;
        }
    }
    for stem in marked.into_iter().filter(|stem| !present.contains_key(stem)) {
        fs::remove_file(directory.join(stem + UNFINISHED))?;
    }
    Ok(())
}

fn id(document: &RawDocument) -> String {
    let id = document.get("_id").ok().flatten().and_then(|id| bson::Bson::try_from(id).ok());
    id.unwrap_or_default().into_relaxed_extjson().to_string()
}
