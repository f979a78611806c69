//! Which files an import reads, and where each goes.
//!
//! Invariant: a file goes to the collection that its name or the command line says, and no two go to the same one.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::layout::{Name, STANDARD_STREAM, find_metadata, is_internal, is_prelude, open, read_metadata};
use crate::definition::Definition;
use crate::problems::Problems;
use crate::records::{Format, Records};

/// One collection's files.
pub(super) struct Source {
    pub(super) definition: Definition,
    pub(super) path: PathBuf,
    /// Absent if there is only metadata, as for a view.
    pub(super) format: Option<Format>,
    /// Its name is one that MongoDB keeps for itself, and nothing says that it holds a user's documents.
    pub(super) is_mongodbs_own: bool,
}

/// What the command line says.
#[derive(Clone, Copy)]
pub(super) struct Choice<'a> {
    pub(super) database: Option<&'a str>,
    pub(super) collection: Option<&'a str>,
    pub(super) format: Option<Format>,
}

impl Source {
    pub(super) fn of_file(path: &Path, choice: Choice) -> Result<Self> {
        ensure!(path == STANDARD_STREAM || path.exists(), "{} does not exist", path.display());
        let mut source = match Name::of(path) {
            Some(Name { format: None, .. }) => bail!("{} is metadata: name the file of documents", path.display()),
            Some(name) => Self::describe(path, &name)?,
            None if choice.database.is_some() && choice.collection.is_some() => {
                Self { definition: Definition::default(), path: path.into(), format: None, is_mongodbs_own: false }
            }
            None => bail!("say where the documents go, with --db and --collection"),
        };
        source.format = choice.format.or(source.format).or(Some(Format::Json));
        choice.database.into_iter().for_each(|database| source.move_to(database));
        choice.collection.into_iter().for_each(|name| name.clone_into(&mut source.definition.name));
        source.is_mongodbs_own &= choice.collection.is_none();
        Ok(source)
    }

    /// Of a whole dump, or of one database's directory in it.
    pub(super) fn of_directory(directory: &Path, choice: Choice, problems: &Problems) -> Result<Vec<Self>> {
        let (mut sources, mut outermost) = (Vec::new(), Self::all_in(directory)?);
        for inner in entries(directory)?.iter().filter(|entry| entry.is_dir()) {
            sources.extend(Self::all_in(inner)?);
        }
        // A collection of this name would have its metadata.
        let is_log = |source: &mut Self| source.definition.name == "oplog" && source.definition.kind.is_empty();
        for log in outermost.extract_if(.., |source| is_log(source) && source.format == Some(Format::Bson)) {
            problems.report(log.path.display(), "Waybill cannot replay it; make the dump while nothing is writing");
        }
        if sources.is_empty() {
            sources = outermost;
            choice.database.into_iter().for_each(|to| sources.iter_mut().for_each(|source| source.move_to(to)));
        } else {
            let problem = "it is beside the directories of databases, and in none; import it by itself";
            outermost.iter().for_each(|source| problems.report(source.path.display(), problem));
        }
        sources.retain(|Self { definition, .. }| {
            choice.database.is_none_or(|it| it == definition.database)
                && choice.collection.is_none_or(|it| it == definition.name)
        });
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

    /// Fails if the file cannot be opened, or has records of which none can be read. A pipe can be read only once.
    pub(super) fn check_readable(&self) -> Result<()> {
        let is_pipe = self.path == *STANDARD_STREAM || fs::metadata(&self.path).is_ok_and(|it| !it.is_file());
        let Some(format) = self.format.filter(|_| !is_pipe) else { return Ok(()) };
        let mut records = Records::new(open(&self.path)?, format);
        match records.next() {
            Some((position, Err(problem))) if records.all(|(_, record)| record.is_err()) => {
                Err(problem.context(format!("nothing in {} can be read; {position}", self.path.display())))
            }
            _ => Ok(()),
        }
    }

    fn all_in(directory: &Path) -> Result<Vec<Self>> {
        let mut files: Vec<_> = entries(directory)?.into_iter().filter_map(|it| Some((Name::of(&it)?, it))).collect();
        files.retain(|(_, path)| !path.is_dir() && !is_prelude(path));
        let has_data = |stem: &str| files.iter().any(|(name, _)| name.stem == stem && name.format.is_some());
        let files = files.iter().filter(|(name, _)| name.format.is_some() || !has_data(&name.stem));
        files.map(|(name, path)| Self::describe(path, name)).collect()
    }

    fn describe(path: &Path, name: &Name) -> Result<Self> {
        let directory = std::path::absolute(path)?.parent().unwrap_or(Path::new("/")).canonicalize()?;
        let database = directory.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let mut definition = Definition { database, name: name.collection(), ..Definition::default() };
        let mut is_ordinary = false;
        if let Some(path) = find_metadata(&directory, name) {
            is_ordinary = read_metadata(&path, name, &mut definition)
                .with_context(|| format!("cannot read {}", path.display()))?;
        }
        let is_mongodbs_own = !is_ordinary && is_internal(&definition);
        Ok(Self { definition, path: path.into(), format: name.format, is_mongodbs_own })
    }

    fn move_to(&mut self, database: &str) {
        database.clone_into(&mut self.definition.database);
        self.is_mongodbs_own &= is_internal(&self.definition);
    }
}

fn entries(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    entries.sort();
    Ok(entries)
}
