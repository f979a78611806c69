//! Loading one collection of an import: making it, inserting its documents, and building its indexes.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use waybill_catalog::Sharding;
use waybill_document::{Cap, Collation, field};

use super::twins::Twins;
use crate::client::{Batch, Client, InsertMode, code_of};
use crate::definition::{Definition, PREPARE_UNIQUE, ShardKeys};
use crate::problems::Problems;
use crate::progress::Progress;
use crate::records::{Position, Record};

const CHANGED: &str = "something else has changed it during the import";

/// What all of an import's loads share.
pub(super) struct Loader<'a> {
    pub(super) mode: InsertMode,
    /// Any shard key is the one that the dumped collection had.
    pub(super) has_dumped_keys: bool,
    pub(super) progress: Progress,
    pub(super) problems: &'a Problems,
}

pub(super) struct Load<'a> {
    loader: &'a Loader<'a>,
    /// For messages. A replacement is loaded under another name.
    namespace: String,
    origin: String,
    definition: Definition,
    /// As the cluster listed it at the start.
    target: Definition,
    is_new: bool,
    /// Present if the dump's collection was sharded, and this one was empty, with no rule for keys that the dumped one lacked.
    twins: Option<Twins>,
    batch: Batch,
    positions: Vec<Position>,
    loaded: u64,
    is_whole: bool,
}

pub(super) struct Loaded {
    pub(super) uuid: Option<Vec<u8>>,
    /// It must still have so many. Zero if they may expire.
    pub(super) documents: u64,
    /// No record was left out, and neither was a unique index or the shard key.
    pub(super) is_whole: bool,
}

impl Loader<'_> {
    /// Absent if the collection is left out. With `stand_in`, that is loaded in its place.
    pub(super) fn begin(
        &self,
        client: &mut Client,
        real: &Definition,
        stand_in: Option<&Definition>,
        path: &Path,
    ) -> Result<Option<Load<'_>>> {
        let (namespace, definition) = (real.namespace(), stand_in.unwrap_or(real));
        client.join_changes(&definition.database)?;
        let found = definition.look_up(client)?;
        let (is_new, mut is_whole) = (found.is_none(), true);
        let target = match found {
            Some(found) if found.options == definition.options => found,
            Some(found) if !found.is_view() && !definition.is_view() => {
                if !definition.options.is_empty() {
                    eprintln!("warning: {namespace} exists already, and keeps its own options");
                }
                found
            }
            Some(_) => {
                self.problems.report(namespace, "something else has that name; give --drop to replace it");
                return Ok(None);
            }
            None => {
                let created = definition.create(client);
                if stand_in.is_some() {
                    created.context("it could be dropped, but not made again")?;
                // Without its options it would be another kind of collection, and answer differently.
                } else if !self.attempt(&namespace, "the whole collection", created)? {
                    return Ok(None);
                }
                drop_unlisted_indexes(client, definition)?;
                is_whole =
                    self.attempt(&namespace, "the shard key", shard(client, definition, self.has_dumped_keys))?;
                definition.look_up(client)?.context(CHANGED)?
            }
        };
        if !is_new {
            shard_existing(client, definition, self.has_dumped_keys)?;
        }
        let may_have_twins = self.has_dumped_keys
            && definition.shard_key.is_some()
            && (is_new || !has_own_key_rules(&target, definition)? && target.count(client).is_ok_and(|it| it == 0))
            && client.is_waybill()?;
        let twins = may_have_twins.then(|| Twins::new(client, &target, self.mode)).transpose()?;
        Ok(Some(Load {
            loader: self,
            namespace,
            origin: path.display().to_string(),
            definition: definition.clone(),
            target,
            is_new,
            twins,
            batch: Batch::default(),
            positions: Vec::new(),
            loaded: 0,
            is_whole,
        }))
    }

    /// Says whether it succeeded. A refusal is reported, and any other error ends the import.
    fn attempt(&self, namespace: &str, what: &str, outcome: Result<()>) -> Result<bool> {
        match outcome {
            Err(error) if code_of(&error).is_some() && !self.mode.ordered => {
                self.problems.report(format_args!("{namespace}: {what}"), error);
                Ok(false)
            }
            outcome => outcome.map(|()| true).context(what.to_owned()),
        }
    }
}

impl Load<'_> {
    /// For a file that holds several collections.
    pub(super) fn among_others(self) -> Self {
        Self { origin: format!("{}, {}", self.origin, self.namespace), ..self }
    }

    pub(super) fn add(&mut self, client: &mut Client, (position, record): Record) -> Result<()> {
        if record.as_ref().map_or(self.loader.mode.ordered, |document| !self.batch.has_room_for(document)) {
            self.flush(client)?;
        }
        match record {
            Ok(document) => {
                self.batch.push(with_id(document));
                self.positions.push(position);
                Ok(())
            }
            Err(problem) => self.reject(position, problem),
        }
    }

    pub(super) fn flush(&mut self, client: &mut Client) -> Result<()> {
        let (batch, positions) = (std::mem::take(&mut self.batch), std::mem::take(&mut self.positions));
        let Some(first) = positions.first() else { return Ok(()) };
        let refusals = match &mut self.twins {
            Some(twins) => twins.insert(client, &batch),
            None => client.insert((&self.definition.database, &self.definition.name), &batch, self.loader.mode),
        };
        let refusals = refusals.with_context(|| format!("{}, from {first} on", self.origin))?;
        let stopped_at = refusals.first().filter(|_| self.loader.mode.ordered).map(|(place, _)| *place);
        let inserted = stopped_at.unwrap_or(positions.len().saturating_sub(refusals.len())) as u64;
        self.loader.progress.add(inserted, batch.bytes());
        self.loaded += inserted;
        refusals.into_iter().try_for_each(|(place, refusal)| {
            self.reject(*positions.get(place).context("a malformed reply")?, refusal.into())
        })
    }

    fn reject(&mut self, position: Position, problem: anyhow::Error) -> Result<()> {
        let place = format!("{}, {position}", self.origin);
        if self.loader.mode.ordered {
            return Err(problem.context(place));
        }
        self.is_whole = false;
        self.loader.problems.report(place, problem);
        Ok(())
    }

    /// `late_key` is a shard key that may not have been known at the start.
    pub(super) fn finish(mut self, client: &mut Client, late_key: Option<Sharding>) -> Result<Loaded> {
        client.join_changes(&self.definition.database)?;
        self.flush(client)?;
        let Self { loader, namespace, mut definition, target, is_new, loaded, mut is_whole, .. } = self;
        // Others may be deleting from a collection that was there before.
        if is_new && loaded > 0 && !target.has_expiry() {
            let count = target.count(client)?;
            if count < loaded {
                // Updates and `collMod` can leave a capped collection beyond its limits, and it is dumped so.
                let is_capped = Cap::of_options(&target.options)?.is_some();
                ensure!(is_capped, "{CHANGED}: it has {count} of the {loaded} documents that were loaded");
                let problem = format!("its cap holds only the last {count} of its {loaded} documents");
                ensure!(!loader.mode.ordered, problem);
                loader.problems.report(&namespace, problem);
                is_whole = false;
            }
        }
        if is_new && definition.shard_key.is_none() && late_key.is_some() {
            definition.shard_key = late_key;
            is_whole &= loader.attempt(&namespace, "the shard key", shard(client, &definition, true))?;
        }
        // Indexes come last, so that nothing expires during the load.
        let mut made = Vec::new();
        for index in definition.secondary_indexes() {
            let name = index.get_str("name").ok();
            let what = format!("the index {}", name.unwrap_or_default());
            if loader.attempt(&namespace, &what, definition.create_index(client, index))? {
                made.extend(name);
            } else if field(index, "unique").is_some_and(|unique| unique.as_bool() != Some(false)) {
                is_whole = false;
            }
        }
        let now = definition.look_up(client)?.filter(|now| now.uuid == target.uuid).context(CHANGED)?;
        for name in made {
            let is_there = now.indexes.iter().any(|index| index.get_str("name").ok() == Some(name));
            ensure!(is_there, "{CHANGED}: it lacks the index {name}");
        }
        Ok(Loaded { documents: if now.has_expiry() { 0 } else { loaded }, uuid: now.uuid, is_whole })
    }
}

fn prepared_indexes(definition: &Definition) -> impl Iterator<Item = &RawDocumentBuf> {
    definition.indexes.iter().filter(|index| field(index, PREPARE_UNIQUE).is_some())
}

/// Whether the `target` has a collation or a prepared index that the `dumped` documents were never held to.
fn has_own_key_rules(target: &Definition, dumped: &Definition) -> Result<bool> {
    let is_dumped = |index: &RawDocumentBuf| {
        let options = ["key", "collation", "partialFilterExpression", "sparse"];
        prepared_indexes(dumped).any(|it| options.iter().all(|option| field(it, option) == field(index, option)))
    };
    let collation = Collation::of_options(&target.options)?;
    Ok(collation.is_some() && collation != Collation::of_options(&dumped.options)?
        || !prepared_indexes(target).all(is_dumped))
}

/// Gives a collection the documents of another, and its own indexes.
pub(super) fn copy(client: &mut Client, from: &Definition, to: &Definition) -> Result<()> {
    let (mode, problems) = (InsertMode { ordered: true, validated: true, restores: false }, Problems::default());
    let loader = Loader { mode, has_dumped_keys: false, progress: Progress::new(0, None), problems: &problems };
    let mut load = loader.begin(client, to, None, from.name.as_ref())?.context(CHANGED)?;
    let mut cursor = client.open(&from.database, &rawdoc! {"find": from.name.as_str()})?;
    while let Some(batch) = cursor.next(client, &rawdoc! {})? {
        for document in batch {
            let position = Position::document(load.loaded + load.positions.len() as u64 + 1, 0);
            load.add(client, (position, Ok(document.to_owned())))?;
        }
    }
    load.finish(client, None).map(drop)
}

/// If the key `is_dumped`, the dump lists whatever index it had for that.
pub(super) fn shard(client: &mut Client, definition: &Definition, is_dumped: bool) -> Result<()> {
    // Those that may serve the key come first, lest sharding make one of its own.
    for index in definition.secondary_indexes().filter(|index| may_serve_shard_key(index, definition) == Some(true)) {
        definition.create_index(client, index).or_else(|error| code_of(&error).map(drop).ok_or(error))?;
    }
    // A hashed key may have lost its index. Waybill does without one, and MongoDB cannot move ranges so.
    let is_hashed =
        definition.shard_key.iter().flat_map(|it| it.key()).flatten().any(|(_, kind)| kind.as_str().is_some());
    if !(is_dumped && is_hashed && !definition.indexes.is_empty() && client.is_waybill()?) {
        return definition.shard(client);
    }
    let before = definition.look_up(client)?.context(CHANGED)?;
    definition.shard(client)?;
    let after = definition.look_up(client)?.context(CHANGED)?;
    let mut made = after.secondary_indexes().filter(|index| !before.indexes.contains(index));
    made.try_for_each(|index| definition.drop_index(client, index))
}

/// Only if it is empty, as when an application has just made it. Otherwise it stays as it is, with a warning.
fn shard_existing(client: &mut Client, definition: &Definition, is_dumped: bool) -> Result<()> {
    let Some(key) = definition.shard_key.as_ref().filter(|_| client.is_sharded) else { return Ok(()) };
    let namespace = definition.namespace();
    let keys = ShardKeys::matching(client, rawdoc! {"_id": namespace.as_str()})?;
    if keys.and_then(|keys| keys.of(definition)).is_some_and(|it| it.key == key.key) {
        return Ok(());
    }
    let is_sharded = definition
        .count(client)
        .and_then(|count| (count == 0).then(|| shard(client, definition, is_dumped)).transpose());
    let reason = match is_sharded {
        Ok(Some(())) => return Ok(()),
        Ok(None) => "it has documents already".to_owned(),
        Err(error) if code_of(&error).is_some() => error.to_string(),
        Err(error) => return Err(error),
    };
    let key = key.shown();
    eprintln!("warning: {namespace} keeps its own shard key, if it has one, and is not given {key}: {reason}");
    Ok(())
}

/// A new time series collection begins with an index, which the one that was dumped may have lost or replaced.
pub(super) fn drop_unlisted_indexes(client: &mut Client, definition: &Definition) -> Result<()> {
    if !definition.is_time_series() || definition.indexes.is_empty() && definition.kind != "timeseries" {
        return Ok(());
    }
    let made = definition.look_up(client)?.context(CHANGED)?;
    for index in made.secondary_indexes().filter(|index| !definition.indexes.contains(index)) {
        definition.drop_index(client, index)?;
    }
    Ok(())
}

/// As a driver does, so that a repeated insert is the same insert.
fn with_id(document: RawDocumentBuf) -> RawDocumentBuf {
    match waybill_document::storable(&document, bson::oid::ObjectId::new) {
        Ok(std::borrow::Cow::Owned(changed)) => changed,
        _ => document,
    }
}

fn may_serve_shard_key(index: &RawDocument, definition: &Definition) -> Option<bool> {
    let mut paths = index.get_document("key").ok()?.iter().flatten().map(|(path, _)| path.as_str());
    let begins_with_it = definition.shard_key.as_ref()?.paths().all(|path| paths.next() == Some(path));
    let is_whole = !index.get_bool("sparse").unwrap_or(false) && field(index, "partialFilterExpression").is_none();
    Some(begins_with_it && is_whole && (paths.next().is_none() || !index.get_bool("hidden").unwrap_or(false)))
}
