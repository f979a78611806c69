//! What a backup holds.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};

use anyhow::{Context, Result, ensure};
use bson::{RawDocumentBuf, Timestamp};
use serde::{Deserialize, Serialize};
use waybill_catalog::Sharding;
use waybill_document::trusted;

use super::checksums::{Summed, Sums};
use super::folder::Folder;
use super::share::Share;
use crate::definition::{Definition, without};
use crate::json;

pub(super) const MANIFEST: &str = "manifest.json";
/// By namespace, if any shard key has been refined. Release 0.5.0 passes over another file, and refuses another field.
pub(super) const EARLIER_KEYS: &str = "earlier_keys.json";
/// The first had no outcomes. The second had no identities, and no settings of the balancer.
const FORMAT: u32 = 3;
/// Only a backup that has superseded documents has this one, so that release 0.4.0 can restore any other.
const LAYERED_FORMAT: u32 = 4;
/// Of one definition's JSON. With the levels around it, that is far less than any parser's limit.
const LEGIBLE_DEPTH_MAX: usize = 64;

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Manifest {
    format: u32,
    /// The cluster's time, as seconds and ticks.
    pub(super) time: (u32, u32),
    /// A router's wall clock just afterwards, in Unix seconds. The cluster's time is hours ahead of it once losses are accepted.
    pub(super) wall_clock: Option<i64>,
    pub(super) collections: Vec<Collection>,
    /// As `usersInfo` shows them, with their credentials.
    pub(super) users: Vec<Extended>,
    /// The custom ones, each after those that it inherits from.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) roles: Vec<Extended>,
    pub(super) outcomes: Option<DataFile>,
    pub(super) balancer: Option<Balancer>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Balancer {
    pub(super) stopped: bool,
    pub(super) range_mib: i32,
    /// When it starts and stops.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) active_window: Option<[String; 2]>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Collection {
    database: String,
    name: String,
    /// It tells the collection from any other, whatever their names.
    pub(super) identity: Option<String>,
    options: Extended,
    indexes: Vec<Extended>,
    shard_key: Option<Extended>,
    /// They are stored in `EARLIER_KEYS`.
    #[serde(skip)]
    earlier_key_lengths: Vec<usize>,
    pub(super) boundaries: Vec<Extended>,
    /// An earlier release refuses a manifest that has these, and so cannot load their documents elsewhere.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) zone_ranges: Vec<Extended>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) no_balance: bool,
    pub(super) files: Vec<DataFile>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DataFile {
    pub(super) path: String,
    pub(super) documents: u64,
    /// Before compression.
    pub(super) bytes: u64,
    /// The counts above include these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) superseded: Option<Superseded>,
    #[serde(skip)]
    pub(super) selection: Selection,
}

/// The documents of an earlier backup's file that had been changed or deleted by this backup's time. They are no part of it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Superseded {
    /// Of their `Marks`.
    pub(super) path: String,
    pub(super) documents: u64,
}

/// Which of a file's documents belong to the collection that lists it, by their places among those that are not superseded.
#[derive(Clone, PartialEq)]
pub(super) enum Selection {
    AllBut(BTreeSet<u64>),
    Only(BTreeSet<u64>),
}

/// A document that is kept as Extended JSON, or as its bytes if that would change it or be too deep.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "serde_json::Value", into = "serde_json::Value")]
pub(super) struct Extended(pub(super) RawDocumentBuf);

impl Manifest {
    pub(super) fn new(
        time: Timestamp,
        wall_clock: bson::DateTime,
        collections: Vec<Collection>,
        users_and_roles: Vec<RawDocumentBuf>,
        outcomes: DataFile,
        balancer: Balancer,
    ) -> Self {
        let (users, roles) = users_and_roles.into_iter().partition(|it| it.get_str("user").is_ok());
        let is_layered = collections.iter().flat_map(|it| &it.files).any(|file| file.superseded.is_some());
        Self {
            format: if is_layered { LAYERED_FORMAT } else { FORMAT },
            time: (time.time, time.increment),
            wall_clock: Some(wall_clock.timestamp_millis() / 1000),
            collections,
            users: extend(users),
            roles: extend(roles),
            outcomes: Some(outcomes),
            balancer: Some(balancer),
        }
    }

    pub(super) fn write(&self, folder: &Folder, sums: &mut Sums) -> Result<()> {
        let refined = self.collections.iter().filter(|it| !it.earlier_key_lengths.is_empty());
        let earlier_keys = BTreeMap::from_iter(refined.map(|it| (it.namespace(), &it.earlier_key_lengths)));
        if !earlier_keys.is_empty() {
            write_json(folder, sums, EARLIER_KEYS, &earlier_keys)?;
        }
        write_json(folder, sums, MANIFEST, self)
    }

    pub(super) fn read(folder: &Folder, sums: &Sums) -> Result<Self> {
        let mut manifest = Self::parse(folder, sums).with_context(|| format!("{MANIFEST} is damaged or missing"))?;
        if sums.0.contains_key(EARLIER_KEYS) {
            manifest.add_earlier_keys(folder, sums).with_context(|| format!("{EARLIER_KEYS} is damaged or missing"))?;
        }
        Ok(manifest)
    }

    fn add_earlier_keys(&mut self, folder: &Folder, sums: &Sums) -> Result<()> {
        let mut lengths: BTreeMap<String, _> = serde_json::from_slice(&read_checked(folder, sums, EARLIER_KEYS)?)?;
        for collection in &mut self.collections {
            collection.earlier_key_lengths = lengths.remove(&collection.namespace()).unwrap_or_default();
        }
        Ok(())
    }

    fn parse(folder: &Folder, sums: &Sums) -> Result<Self> {
        let value = json::parse(&read_checked(folder, sums, MANIFEST)?)?;
        let format = value.get("format").context("it names no format")?;
        let is_known = (1..=LAYERED_FORMAT).any(|known| *format == known);
        ensure!(is_known, "it has format {format}, and this version of Waybill reads only up to {LAYERED_FORMAT}");
        Ok(serde_json::from_value(value)?)
    }

    pub(super) fn remove_validator(&mut self, namespace: &str) -> Result<()> {
        let found = self.collections.iter_mut().find(|it| namespace.split_once('.') == Some((&it.database, &it.name)));
        let Extended(options) = &mut found.with_context(|| format!("the backup has no {namespace}"))?.options;
        *options = without(options, "validator");
        Ok(())
    }

    /// Leaves only these, each of which is a namespace or `DATABASE.*`, and nothing that is the whole cluster's.
    pub(super) fn keep_only(&mut self, choices: &[String]) -> Result<()> {
        let is_chosen = |it: &Collection, choice: &String| chooses(choice, &it.database, &it.name);
        for choice in choices {
            let is_there = self.collections.iter().any(|it| is_chosen(it, choice));
            ensure!(is_there, "the backup has no {choice}; name a collection as DATABASE.COLLECTION");
        }
        self.collections.retain(|it| choices.iter().any(|choice| is_chosen(it, choice)));
        (self.users, self.roles, self.balancer) = (Vec::new(), Vec::new(), None);
        Ok(())
    }

    pub(super) fn rename(&mut self, old: &str, new: &str) -> Result<()> {
        ensure!(self.collections.iter().all(|it| it.namespace() != new), "{new} would be restored twice");
        let (database, name) = new.split_once('.').with_context(|| format!("{new} is not DATABASE.COLLECTION"))?;
        let found = self.collections.iter_mut().find(|it| it.namespace() == old);
        let collection = found.with_context(|| format!("{old} is not among the chosen collections"))?;
        collection.redefine(Definition { database: database.into(), name: name.into(), ..collection.definition() });
        Ok(())
    }

    /// Leaves only that share of the files.
    pub(super) fn keep_share(&mut self, own: Share) {
        let mut places = 0..;
        for collection in &mut self.collections {
            collection.files.retain(|_| places.next().is_some_and(|place| own.has(place)));
        }
    }

    /// The same for every share of the same collections at the same time.
    pub(super) fn outline(&self) -> Result<Vec<u8>> {
        let collections = self.collections.iter();
        let outlines = collections.map(|it| (it.namespace(), &it.identity, &it.options, &it.indexes, &it.shard_key));
        Ok(serde_json::to_vec(&(self.time, Vec::from_iter(outlines)))?)
    }

    pub(super) fn timestamp(&self) -> Timestamp {
        Timestamp { time: self.time.0, increment: self.time.1 }
    }

    pub(super) fn is_of_first_release(&self) -> bool {
        self.format == 1
    }

    pub(super) fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.collections.iter().flat_map(|collection| &collection.files)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.files().map(DataFile::current_bytes).sum()
    }

    pub(super) fn summary(&self) -> String {
        let documents: u64 = self.collections.iter().map(Collection::documents).sum();
        let (collections, users, time) = (self.collections.len(), self.users.len(), self.date());
        format!("{documents} documents in {collections} collections and {users} users, as of {time}")
    }

    pub(super) fn date(&self) -> String {
        let seconds = i64::from(self.time.0).min(self.wall_clock.unwrap_or(i64::MAX));
        bson::DateTime::from_millis(seconds * 1000).try_to_rfc3339_string().unwrap_or_default()
    }
}

impl Collection {
    pub(super) fn new(definition: Definition, boundaries: Vec<RawDocumentBuf>) -> Self {
        // The options say what kind it is, and whether it keeps its order. A restored collection has an id of its own.
        let Definition { database, name, options, indexes, shard_key, kind: _, keeps_meta_order: _, uuid: _ } =
            definition;
        let (options, indexes) = (Extended(options), extend(indexes));
        let (shard_key, earlier_key_lengths) = shard_key
            .map(|Sharding { key, earlier_key_lengths }| {
                (Some(Extended(trusted(&key).to_owned())), earlier_key_lengths)
            })
            .unwrap_or_default();
        Self {
            database,
            name,
            identity: None,
            options,
            indexes,
            shard_key,
            earlier_key_lengths,
            boundaries: extend(boundaries),
            zone_ranges: Vec::new(),
            no_balance: false,
            files: Vec::new(),
        }
    }

    pub(super) fn redefine(&mut self, definition: Definition) {
        let (boundaries, files) = (plain(&self.boundaries), std::mem::take(&mut self.files));
        let (zone_ranges, no_balance) = (std::mem::take(&mut self.zone_ranges), self.no_balance);
        *self = Self {
            files,
            zone_ranges,
            no_balance,
            identity: self.identity.take(),
            ..Self::new(definition, boundaries)
        };
    }

    pub(super) fn namespace(&self) -> String {
        format!("{}.{}", self.database, self.name)
    }

    pub(super) fn documents(&self) -> u64 {
        self.files.iter().map(|file| file.selection.count_among(file.current_documents())).sum()
    }

    pub(super) fn definition(&self) -> Definition {
        Definition {
            database: self.database.clone(),
            name: self.name.clone(),
            options: self.options.0.clone(),
            indexes: plain(&self.indexes),
            shard_key: self
                .shard_key
                .as_ref()
                .map(|key| Sharding { earlier_key_lengths: self.earlier_key_lengths.clone(), ..Sharding::by(&key.0) }),
            ..Definition::default()
        }
    }
}

impl DataFile {
    /// Those that are not superseded.
    pub(super) fn current_documents(&self) -> u64 {
        self.documents.saturating_sub(self.superseded.as_ref().map_or(0, |it| it.documents))
    }

    /// It is an estimate, if some documents are superseded.
    pub(super) fn current_bytes(&self) -> u64 {
        let bytes = u128::from(self.bytes) * u128::from(self.current_documents());
        bytes.checked_div(self.documents.into()).unwrap_or(0) as u64
    }
}

impl Selection {
    pub(super) fn has(&self, place: u64) -> bool {
        match self {
            Self::AllBut(places) => !places.contains(&place),
            Self::Only(places) => places.contains(&place),
        }
    }

    fn count_among(&self, documents: u64) -> u64 {
        match self {
            Self::AllBut(places) => documents - places.len() as u64,
            Self::Only(places) => places.len() as u64,
        }
    }
}

impl Default for Selection {
    fn default() -> Self {
        Self::AllBut(BTreeSet::new())
    }
}

fn write_json(folder: &Folder, sums: &mut Sums, path: &str, value: &impl Serialize) -> Result<()> {
    let mut file = Summed::create(folder, path)?;
    file.write_all(&serde_json::to_vec_pretty(value)?)?;
    sums.0.insert(path.to_owned(), file.finish()?);
    Ok(())
}

fn read_checked(folder: &Folder, sums: &Sums, path: &str) -> Result<Vec<u8>> {
    let (mut file, mut text) = (Summed::open(folder, path)?, Vec::new());
    file.read_to_end(&mut text)?;
    sums.check(path, file)?;
    Ok(text)
}

/// `choice` is a namespace, or `DATABASE.*`.
pub(super) fn chooses(choice: &str, database: &str, name: &str) -> bool {
    choice.split_once('.').is_some_and(|chosen| chosen.0 == database && ["*", name].contains(&chosen.1))
}

pub(super) fn extend(documents: Vec<RawDocumentBuf>) -> Vec<Extended> {
    documents.into_iter().map(Extended).collect()
}

pub(super) fn plain(documents: &[Extended]) -> Vec<RawDocumentBuf> {
    documents.iter().map(|document| document.0.clone()).collect()
}

impl From<Extended> for serde_json::Value {
    fn from(Extended(document): Extended) -> Self {
        let text = json::write(&document).ok().filter(|text| json::depth(text.as_bytes()) <= LEGIBLE_DEPTH_MAX);
        let exact = text.filter(|text| json::read(text.as_bytes()).is_ok_and(|read| read == document));
        exact.and_then(|text| json::parse(text.as_bytes()).ok()).unwrap_or_else(|| document.into_bytes().into())
    }
}

impl TryFrom<serde_json::Value> for Extended {
    type Error = anyhow::Error;

    fn try_from(value: serde_json::Value) -> Result<Self> {
        if !value.is_array() {
            return Ok(Self((&json::to_document(value)?).try_into()?));
        }
        Ok(Self(waybill_document::validate(&serde_json::from_value::<Vec<u8>>(value)?)?.to_owned()))
    }
}
