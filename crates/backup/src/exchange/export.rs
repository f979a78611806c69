//! `waybill export`. Each collection is read at a time of its own, as by mongodump. A file has its name only when whole.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use flate2::Compression;
use flate2::write::GzEncoder;

use super::input;
use super::layout::{METADATA, Name, STANDARD_STREAM, is_internal, stem_of, write_metadata};
use crate::client::{Client, Target, code_of};
use crate::definition::{Definition, STAGING, ShardKeys, UNAUTHORIZED, list_databases};
use crate::directories::{create_directory, sync_path_to};
use crate::json;
use crate::local_path::local_path;
use crate::problems::Problems;
use crate::progress::Progress;
use crate::threads::{Failure, share};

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
        let mut definitions = self.list(&mut client)?;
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
            format: self.format.or(named).unwrap_or(usual),
            is_compressed: self.gzip || name.is_some_and(|name| name.is_compressed),
            progress: Progress::new(0, None),
            problems: Problems::default(),
        };
        let work = |client: &mut Client, definition: &Definition, _: &Failure| {
            let written = if is_single {
                export.write_file(&self.out, |output| export.write_documents(client, definition, output))
            } else {
                export.write_collection(client, definition)
            };
            match written {
                // A collection named `system.` is closed to ordinary roles, and so is no part of their database.
                Err(error) if !is_single && is_internal(definition) && code_of(&error) == Some(UNAUTHORIZED) => {
                    eprintln!("Skipping {}, which this user may not read.", definition.namespace());
                    Ok(())
                }
                written => written.with_context(|| format!("cannot export {}", definition.namespace())),
            }
        };
        let connect = |number| Client::new(&deployment, number);
        export.progress.show_during("Exporting", || share(&definitions, self.jobs, connect, work))?;
        export.problems.verdict()
    }

    fn list(&self, client: &mut Client) -> Result<Vec<Definition>> {
        let mut definitions = Vec::new();
        for database in self.db.clone().map_or_else(|| list_databases(client), |database| Ok(vec![database]))? {
            definitions.extend(Definition::list(client, &database, self.collection.as_deref())?);
        }
        match ShardKeys::list(client)? {
            Some(keys) => definitions.iter_mut().for_each(|definition| definition.shard_key = keys.of(definition)),
            None if client.is_sharded => eprintln!("warning: this user may not see shard keys, so they are left out"),
            None => {}
        }
        Ok(definitions)
    }
}

impl Export<'_> {
    fn write_collection(&self, client: &mut Client, definition: &Definition) -> Result<()> {
        let (directory, stem) = (self.args.out.join(&definition.database), stem_of(&definition.name));
        ensure!(!definition.database.contains(['/', '.']), "that is not a database's name");
        create_directory(&directory, 0o777)?;
        let path = |ending| directory.join(format!("{stem}{ending}{}", if self.is_compressed { ".gz" } else { "" }));
        if definition.kind != "view" {
            let ending = if self.format == Format::Bson { ".bson" } else { ".jsonl" };
            self.write_file(&path(ending), |output| self.write_documents(client, definition, output))?;
        }
        match write_metadata(definition, self.is_from_waybill) {
            Ok(text) => self.write_file(&path(METADATA), |output| Ok(output.write_all(text.as_bytes())?))?,
            Err(problem) => self.problems.report(format_args!("the metadata of {}", definition.namespace()), problem),
        }
        Ok(())
    }

    fn write_documents(&self, client: &mut Client, definition: &Definition, output: &mut dyn Write) -> Result<()> {
        let filter = self.args.query.clone().unwrap_or_default();
        let find = rawdoc! {"find": definition.name.as_str(), "filter": filter};
        client.each(&definition.database, &find, |document| {
            match self.format {
                Format::Bson => output.write_all(document.as_bytes())?,
                Format::Json => match json::write(document) {
                    Ok(line) => writeln!(output, "{line}")?,
                    Err(problem) => {
                        self.problems.report(format_args!("{}, _id {}", definition.namespace(), id(document)), problem);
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
        Ok(())
    }

    fn write_file(&self, path: &Path, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
        if path == STANDARD_STREAM {
            return self.write_stream(&mut io::stdout().lock(), fill);
        }
        let unfinished = path.with_file_name(format!(".{}.partial", bson::oid::ObjectId::new()));
        let mut file = File::create(&unfinished).with_context(|| format!("cannot create {}", path.display()))?;
        let written = self.write_stream(&mut file, fill).and_then(|()| Ok(file.sync_all()?));
        written.and_then(|()| Ok(fs::rename(&unfinished, path)?)).inspect_err(|_| _ = fs::remove_file(&unfinished))?;
        sync_path_to(path)
    }

    fn write_stream(&self, output: &mut dyn Write, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
        let mut output = BufWriter::with_capacity(1 << 16, output);
        if self.is_compressed {
            let mut encoder = BufWriter::with_capacity(1 << 16, GzEncoder::new(&mut output, Compression::fast()));
            fill(&mut encoder)?;
            encoder.into_inner().map_err(|error| error.into_error())?.finish()?;
        } else {
            fill(&mut output)?;
        }
        Ok(output.flush()?)
    }
}

fn id(document: &RawDocument) -> String {
    let id = document.get("_id").ok().flatten().and_then(|id| bson::Bson::try_from(id).ok());
    id.unwrap_or_default().into_relaxed_extjson().to_string()
}
