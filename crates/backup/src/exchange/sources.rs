//! Which files an import reads, and where each goes.
//!
//! Invariant: a file goes to the collection that its name or the command line says, and no two go to the same one.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use parking_lot::Mutex;
use waybill_catalog::Buckets;
use waybill_document::{Code, field};

use super::archive::Archive;
use super::dumped_keys::DumpedKeys;
use super::input::{Format, Input, TextOptions};
use super::layout::{
    Name, STANDARD_STREAM, UNFINISHED, apply_metadata, entries, find_metadata, is_internal, is_prelude, name_files,
    name_of_readable, read_metadata, stem_of, stem_of_mark,
};
use crate::client::Client;
use crate::definition::Definition;
use crate::problems::Problems;
use crate::records::Record;

const OPLOG: &str = "Waybill cannot replay an oplog; make the dump while nothing is writing";
const BARE_BUCKETS: &str =
    "these are the buckets of a time series: put its .metadata.json beside them, or make that time series first";

/// One collection's files.
pub(super) struct Source {
    pub(super) definition: Definition,
    pub(super) path: PathBuf,
    pub(super) contents: Contents,
    /// A pipe can be opened only once.
    pub(super) opened: Mutex<Option<Input>>,
    /// Its name is one that MongoDB keeps for itself, and nothing says that it holds a user's documents.
    pub(super) is_mongodbs_own: bool,
    /// It goes to another database than its directory's name says.
    pub(super) is_moved: bool,
    /// What a failed export has left beside it.
    pub(super) unfinished_mark: Option<PathBuf>,
    /// One has been met. Only the first is reported.
    pub(super) has_unreadable_buckets: AtomicBool,
    /// One has been met that has no metadata.
    pub(super) has_bare_buckets: AtomicBool,
    /// Only the option `timeseries` of the collection that it goes to. See `look_up_series`.
    pub(super) target_series: RawDocumentBuf,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Contents {
    /// There is only metadata, as for a view.
    Nothing,
    File(Format),
    /// By its place in an archive.
    Member(usize),
}

/// The files of one directory whose names say what they hold.
struct Folder {
    database: String,
    /// The name that a link leads to, under which the dump lists its shard keys.
    dumped_as: String,
    files: Vec<(Name, PathBuf)>,
    keys: DumpedKeys,
}

/// What the command line says.
#[derive(Clone, Copy)]
pub(super) struct Choice<'a> {
    pub(super) database: Option<&'a str>,
    pub(super) collection: Option<&'a str>,
    pub(super) format: Option<Format>,
    pub(super) replaces: bool,
}

impl Source {
    pub(super) fn of_file(path: &Path, choice: Choice) -> Result<Self> {
        let mut source = match Name::of(path) {
            Some(Name { format: None, .. }) => bail!("{} is metadata: name the file of documents", path.display()),
            Some(name) => {
                let folder = Folder::read(&path.with_file_name("."))?;
                let listed = folder.files.iter().find(|(_, other)| other.file_name() == path.file_name());
                folder.describe(path, listed.map_or(&name, |(name, _)| name))?
            }
            None if choice.database.is_some() && choice.collection.is_some() => {
                Self::new(Definition::default(), path, Contents::File(Format::Json), true)
            }
            None => {
                bail!("say where the documents go, with --db and --collection, and give --format unless they are JSON")
            }
        };
        source.contents = choice.format.map_or(source.contents, Contents::File);
        choice.database.into_iter().for_each(|database| source.move_to(database));
        choice.collection.into_iter().for_each(|name| name.clone_into(&mut source.definition.name));
        source.is_mongodbs_own &= choice.collection.is_none();
        Ok(source)
    }

    pub(super) fn of_archive(path: &Path, archive: &Archive, choice: Choice, problems: &Problems) -> Result<Vec<Self>> {
        // Keys may come after their documents. Those in a pipe are applied once it has been read.
        let is_file = path != STANDARD_STREAM && path.is_file();
        let keys = is_file.then(|| DumpedKeys::in_archive(Archive::open(Input::open(path)?.bytes)?));
        let (keys, mut sources) = (keys.transpose()?.unwrap_or_default(), Vec::new());
        for (place, member) in archive.members().iter().enumerate() {
            let (database, name) = (member.database.clone(), member.name.clone());
            let mut definition = Definition { database, name, ..Definition::default() };
            if member.database.is_empty() {
                problems.report(path.display(), OPLOG);
            } else if choice.includes(&definition) {
                apply_metadata(&member.metadata, false, &mut definition).with_context(|| member.namespace())?;
                definition.shard_key = keys.of(&definition);
                sources.push(Self::new(definition, path, Contents::Member(place), false));
            }
        }
        Ok(sources)
    }

    /// Of a whole dump, or of one database's directory in it.
    pub(super) fn of_directory(directory: &Path, choice: Choice, problems: &Problems) -> Result<Vec<Self>> {
        let (mut sources, mut outermost) = (Vec::new(), Folder::read(directory)?.sources()?);
        for entry in entries(directory)? {
            if !entry.is_dir() || is_hidden(&entry) {
                name_if_skipped(&entry, choice, problems)?;
                continue;
            }
            sources.extend(Folder::read(&entry)?.sources()?);
            if choice.database.is_none_or(|it| entry.ends_with(it)) || !outermost.is_empty() {
                entries(&entry)?.iter().try_for_each(|inner| name_if_skipped(inner, choice, problems))?;
            }
        }
        // A collection of this name would have its metadata.
        let is_log = |source: &mut Self| source.definition.name == "oplog" && source.definition.kind.is_empty();
        for log in outermost.extract_if(.., |source| is_log(source) && source.contents == Contents::File(Format::Bson))
        {
            problems.report(log.path.display(), OPLOG);
        }
        if sources.is_empty() {
            sources = outermost;
            choice.database.into_iter().for_each(|to| sources.iter_mut().for_each(|source| source.move_to(to)));
        } else {
            let problem = "it is beside the directories of databases, and in none; import it by itself";
            outermost.iter().for_each(|source| problems.report(source.path.display(), problem));
        }
        sources.retain(|source| choice.includes(&source.definition));
        let mut paths = BTreeMap::new();
        for Self { definition, path, .. } in &sources {
            if let Some(other) = paths.insert(definition.namespace(), path) {
                let (one, other) = (other.display(), path.display());
                bail!(
                    "{one} and {other} are both for {}; remove one, or import each by itself",
                    definition.namespace()
                );
            }
        }
        Ok(sources)
    }

    /// None, unless it has a file of its own.
    pub(super) fn records<'a>(
        &'a self,
        options: &'a TextOptions,
        replaces: bool,
    ) -> Result<Box<dyn Iterator<Item = Record> + 'a>> {
        let Contents::File(format) = self.contents else { return Ok(Box::new(std::iter::empty())) };
        let input = self.opened.lock().take().map_or_else(|| Input::open(&self.path), Ok)?;
        let records =
            input.records(format, options, replaces).with_context(|| format!("cannot read {}", self.path.display()));
        let mut records = records?.flat_map(|record| self.unpack(record)).peekable();
        // It may have got as far as a byte order mark, a header or a bracket.
        let is_suspect = replaces && self.definition.kind.is_empty() && records.peek().is_none();
        ensure!(!is_suspect, "{} is empty, as a failed export leaves a file, and has no metadata", self.path.display());
        Ok(Box::new(records))
    }

    /// The measurements of a bucket. Any other record is given as it is.
    pub(super) fn unpack(&self, (position, record): Record) -> Vec<Record> {
        let Ok(bucket) = &record else { return vec![(position, record)] };
        let refuse_all = |problem| {
            Vec::from_iter((!self.has_unreadable_buckets.swap(true, Relaxed)).then_some((position, Err(problem))))
        };
        let mut options = &self.definition.options;
        if self.is_bare_bson() && is_bucket(bucket) {
            options = &self.target_series;
            self.has_bare_buckets.store(true, Relaxed);
            if !names_fields_of(options, bucket).unwrap_or(false) {
                return refuse_all(anyhow!(BARE_BUCKETS));
            }
        }
        let Some(buckets) = Buckets::of_options(options) else { return vec![(position, record)] };
        match buckets.unpack(bucket) {
            Ok(measurements) => measurements.into_iter().map(|it| (position, Ok(it))).collect(),
            Err(error) if error.code == Code::NotImplemented => refuse_all(anyhow!(error.message)),
            Err(error) => vec![(position, Err(anyhow!(error.message)))],
        }
    }

    /// Buckets do not name their `metaField`. With no metadata, only the time series that they go to can.
    pub(super) fn look_up_series(&mut self, client: &mut Client) -> Result<()> {
        if self.is_bare_bson()
            && let Some(target) = self.definition.look_up(client)?
            && let Ok(series) = target.options.get_document("timeseries")
        {
            self.target_series = rawdoc! {"timeseries": series.to_owned()};
            self.definition.keeps_meta_order = target.keeps_meta_order;
        }
        Ok(())
    }

    /// Those of its replacement, once a record has been read.
    pub(super) fn options(&self) -> &RawDocumentBuf {
        if self.has_bare_buckets.load(Relaxed) { &self.target_series } else { &self.definition.options }
    }

    fn is_bare_bson(&self) -> bool {
        self.contents == Contents::File(Format::Bson) && self.definition.kind.is_empty()
    }

    fn new(definition: Definition, path: &Path, contents: Contents, is_ordinary: bool) -> Self {
        let is_mongodbs_own = !is_ordinary && is_internal(&definition);
        Self {
            definition,
            path: path.into(),
            contents,
            opened: Mutex::new(None),
            is_mongodbs_own,
            is_moved: false,
            unfinished_mark: None,
            has_unreadable_buckets: false.into(),
            has_bare_buckets: false.into(),
            target_series: rawdoc! {},
        }
    }

    fn move_to(&mut self, database: &str) {
        self.is_moved = ![database, ""].contains(&self.definition.database.as_str());
        database.clone_into(&mut self.definition.database);
        self.is_mongodbs_own &= is_internal(&self.definition);
    }
}

impl Choice<'_> {
    /// What a failed export has left may be added, but replaces nothing.
    pub(super) fn check_unfinished(&self, mark: &Path) -> Result<()> {
        ensure!(
            !self.replaces,
            "{} shows that an export did not finish, so the files beside it may be old or incomplete",
            mark.display()
        );
        Ok(())
    }

    fn includes(&self, definition: &Definition) -> bool {
        self.database.is_none_or(|it| it == definition.database)
            && self.collection.is_none_or(|it| it == definition.name)
    }
}

impl Folder {
    fn read(directory: &Path) -> Result<Self> {
        let real = directory.canonicalize()?;
        // Only the shell knows by what name it came to `.`.
        let entered =
            std::env::var_os("PWD").map(PathBuf::from).filter(|it| it.canonicalize().is_ok_and(|it| it == real));
        let named = directory.file_name().or(entered.as_ref().unwrap_or(&real).file_name());
        let [database, dumped_as] =
            [named, real.file_name()].map(|it| it.unwrap_or_default().to_string_lossy().into_owned());
        let files = name_files(entries(directory)?);
        Ok(Self { database, dumped_as, files, keys: DumpedKeys::beside(directory)? })
    }

    fn sources(&self) -> Result<Vec<Source>> {
        let files = Vec::from_iter(self.files.iter().filter(|(_, path)| !is_prelude(path)));
        let has_data = |stem: &str| files.iter().any(|(name, _)| name.stem == stem && name.format.is_some());
        let files = files.iter().filter(|(name, _)| name.format.is_some() || !has_data(&name.stem));
        files.map(|(name, path)| self.describe(path, name)).collect()
    }

    fn describe(&self, path: &Path, name: &Name) -> Result<Source> {
        let mut definition =
            Definition { database: self.database.clone(), name: name.collection(), ..Definition::default() };
        let mut is_ordinary = false;
        if let Some(path) = find_metadata(&self.files, name) {
            is_ordinary = read_metadata(path, name, &mut definition)
                .with_context(|| format!("cannot read {}", path.display()))?;
        }
        let dumped = Definition { database: self.dumped_as.clone(), ..definition.clone() };
        definition.shard_key = definition.shard_key.take().or_else(|| self.keys.of(&dumped));
        let unfinished_mark = Some(path.with_file_name([&name.stem, UNFINISHED].concat())).filter(|mark| mark.exists());
        let contents = name.format.map_or(Contents::Nothing, Contents::File);
        Ok(Source { unfinished_mark, ..Source::new(definition, path, contents, is_ordinary) })
    }
}

fn name_if_skipped(path: &Path, choice: Choice, problems: &Problems) -> Result<()> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if let Some(stem) = stem_of_mark(path) {
        if choice.collection.is_none_or(|it| stem_of(it) == stem) {
            choice.check_unfinished(path)?;
            problems.report(path.display(), "the export of that collection did not finish");
        }
    } else if name_of_readable(path).is_some() || choice.collection.is_some_and(|it| !name.starts_with(it)) {
        // It is imported, or was not asked for.
    } else if is_hidden(path) {
        eprintln!("Skipping {}, which is hidden.", path.display());
    } else if path.is_dir() {
        problems.report(path.display(), "it is a directory inside a database's; import it by itself");
    } else {
        let advice = "import it by itself, with --db, --collection and --format";
        problems.report(
            path.display(),
            format_args!("its name does not end in .bson, .json, .jsonl, .csv or .tsv; {advice}"),
        );
    }
    Ok(())
}

fn is_bucket(document: &RawDocument) -> bool {
    let is_control = |control| ["version", "min", "max"].iter().all(|name| field(control, name).is_some());
    document.iter().flatten().all(|(name, _)| matches!(name.as_str(), "_id" | "control" | "meta" | "data"))
        && document.get_document("control").is_ok_and(is_control)
        && document.get_document("data").is_ok()
}

fn names_fields_of(options: &RawDocument, bucket: &RawDocument) -> Result<bool> {
    let series = options.get_document("timeseries")?;
    let has_time = field(bucket.get_document("data")?, series.get_str("timeField")?).is_some();
    Ok(has_time && (field(bucket, "meta").is_none() || field(series, "metaField").is_some()))
}

fn is_hidden(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
}
