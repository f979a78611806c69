//! A migration's progress, in a file that is replaced whole.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bson::RawDocumentBuf;
use serde::{Deserialize, Serialize};

use super::schema::Outlines;
use super::survey::Selection;
use crate::directories::{create_directory, sync_path_to};

const FILE: &str = "migration.json";

pub(super) struct StateFile {
    pub(super) state: State,
    directory: PathBuf,
    _lock: File,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct State {
    /// The source's and the target's.
    hosts: [Vec<String>; 2],
    selection: Selection,
    /// Where the source's change stream resumes.
    pub(super) token: Option<Exact>,
    /// Those that this migration has made in the target, or is about to.
    pub(super) collections: BTreeMap<String, Carried>,
    /// Applications may be writing to the target, so no later run changes it.
    pub(super) is_cut_over: bool,
    /// What the source had at the cut-over.
    pub(super) compared: Option<Outlines>,
    /// Those in which the latest run wrote to MongoDB.
    #[serde(default)]
    pub(super) sessions: Vec<Exact>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Carried {
    /// All that can change only by making it again. Absent until the target has it.
    pub(super) identity: Option<Exact>,
    /// The id of the collection that was made in the target.
    pub(super) made: Option<Vec<u8>>,
    pub(super) options: Exact,
    /// Those that the target may have been given, by name.
    pub(super) indexes: BTreeMap<String, Exact>,
    /// The options and those indexes as the target first listed them, which may be in other words than the source's. Any
    /// later difference is someone else's doing.
    pub(super) listed_options: Option<Exact>,
    #[serde(default)]
    pub(super) listed_indexes: BTreeMap<String, Exact>,
    /// The last `{_id}` that the copy has reached.
    pub(super) copied_to: Option<Exact>,
    pub(super) copied: u64,
    pub(super) is_copied: bool,
    /// Each `{_id}` that the target would not take, and why. A duplicate key passes once the key's old holder has been changed.
    pub(super) unsettled: Vec<(Exact, String)>,
}

/// A document that is kept as its bytes.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(super) struct Exact(pub(super) RawDocumentBuf);

impl StateFile {
    pub(super) fn open(directory: &Path, hosts: [Vec<String>; 2], selection: &Selection) -> Result<Self> {
        create_directory(directory, 0o700)?;
        let lock = File::open(directory)?;
        ensure!(lock.try_lock().is_ok(), "another `waybill migrate` is using {}; stop it first", directory.display());
        let state = State { hosts: hosts.clone(), selection: selection.clone(), ..State::default() };
        let mut file = Self { state, directory: directory.into(), _lock: lock };
        file.reload()?;
        // With the two swapped, it would take the source's collections for its own, and replace them.
        let is_same = |(known, given): (&Vec<String>, &Vec<String>)| known.iter().any(|host| given.contains(host));
        let [from, to] = file.state.hosts.each_ref().map(|hosts| hosts.join(","));
        ensure!(file.state.hosts.iter().zip(&hosts).all(is_same), "this --state is of a migration from {from} to {to}");
        file.state.selection.narrow_to(selection)?;
        if file.state.token.is_some() {
            file.save()?;
        }
        Ok(file)
    }

    pub(super) fn selection(&self) -> &Selection {
        &self.state.selection
    }

    /// Where a run notes the changes that it has on their way to MongoDB.
    pub(super) fn in_flight_path(&self) -> PathBuf {
        self.directory.join("in-flight")
    }

    /// Forgets what has not been saved.
    pub(super) fn reload(&mut self) -> Result<()> {
        let path = self.directory.join(FILE);
        if path.try_exists()? {
            self.state =
                serde_json::from_slice(&fs::read(&path)?).with_context(|| format!("{} is damaged", path.display()))?;
        }
        // Release 0.3.0 set this before it started expiry, and forgot the collections only as it said that it was done.
        self.state.is_cut_over &= self.state.collections.is_empty();
        Ok(())
    }

    pub(super) fn save(&self) -> Result<()> {
        let (path, next) = (self.directory.join(FILE), self.directory.join("migration.next"));
        let mut file = File::create(&next)?;
        file.write_all(&serde_json::to_vec(&self.state)?)?;
        file.sync_all()?;
        fs::rename(next, &path)?;
        sync_path_to(&path)
    }
}

impl From<Exact> for String {
    fn from(Exact(document): Exact) -> Self {
        data_encoding::BASE64.encode(document.as_bytes())
    }
}

impl TryFrom<String> for Exact {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        Ok(Self(RawDocumentBuf::from_bytes(data_encoding::BASE64.decode(text.as_bytes())?)?))
    }
}
