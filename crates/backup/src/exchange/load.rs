//! Loading one collection of an import: making it, inserting its documents, and building its indexes.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use bson::{Document, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Cap, KeyPattern};

use crate::client::{Batch, Client, InsertMode, code_of};
use crate::definition::Definition;
use crate::problems::Problems;
use crate::progress::Progress;
use crate::records::{Position, Record};

const CHANGED: &str = "something else has changed it during the import";

/// What all of an import's loads share.
pub(super) struct Loader<'a> {
    pub(super) mode: InsertMode,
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
    batch: Batch,
    positions: Vec<Position>,
    loaded: u64,
    rejected: u64,
}

pub(super) struct Loaded {
    pub(super) uuid: Option<Vec<u8>>,
    /// No record was left out.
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
        if let Err(refusal) = real.check_readable() {
            self.problems.report(namespace, refusal.message);
            return Ok(None);
        }
        client.join_changes(&definition.database)?;
        let found = definition.look_up(client)?;
        let is_new = found.is_none();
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
                self.shard(client, &namespace, definition)?;
                definition.look_up(client)?.context(CHANGED)?
            }
        };
        Ok(Some(Load {
            loader: self,
            namespace,
            origin: path.display().to_string(),
            definition: definition.clone(),
            target,
            is_new,
            batch: Batch::default(),
            positions: Vec::new(),
            loaded: 0,
            rejected: 0,
        }))
    }

    fn shard(&self, client: &mut Client, namespace: &str, definition: &Definition) -> Result<()> {
        // The key's own index comes first, lest sharding make one under another name, or without its lifetime.
        for index in definition.secondary_indexes().filter(|index| is_on_shard_key(index, definition) == Some(true)) {
            definition.create_index(client, index).or_else(|error| code_of(&error).map(drop).ok_or(error))?;
        }
        self.attempt(namespace, "the shard key", definition.shard(client)).map(drop)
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
        let refusals = client.insert((&self.definition.database, &self.definition.name), &batch, self.loader.mode);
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
        self.rejected += 1;
        self.loader.problems.report(place, problem);
        Ok(())
    }

    /// `late_key` is a shard key that may not have been known at the start.
    pub(super) fn finish(mut self, client: &mut Client, late_key: Option<Document>) -> Result<Loaded> {
        client.join_changes(&self.definition.database)?;
        self.flush(client)?;
        let Self { loader, namespace, mut definition, target, is_new, loaded, mut rejected, .. } = self;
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
                rejected += loaded - count;
            }
        }
        if is_new && definition.shard_key.is_none() && late_key.is_some() {
            definition.shard_key = late_key;
            loader.shard(client, &namespace, &definition)?;
        }
        // Indexes come last, so that nothing expires during the load.
        let mut made = Vec::new();
        for index in definition.secondary_indexes() {
            let name = index.get_str("name").ok();
            let what = format!("the index {}", name.unwrap_or_default());
            if loader.attempt(&namespace, &what, definition.create_index(client, index))? {
                made.extend(name);
            }
        }
        let now = definition.look_up(client)?.filter(|now| now.uuid == target.uuid).context(CHANGED)?;
        for name in made {
            let is_there = now.indexes.iter().any(|index| index.get_str("name").ok() == Some(name));
            ensure!(is_there, "{CHANGED}: it lacks the index {name}");
        }
        Ok(Loaded { uuid: now.uuid, is_whole: rejected == 0 })
    }
}

/// A new time series collection begins with an index, which the one that was dumped may have lost or replaced.
fn drop_unlisted_indexes(client: &mut Client, definition: &Definition) -> Result<()> {
    if definition.options.get_document("timeseries").is_err() || definition.indexes.is_empty() {
        return Ok(());
    }
    let made = definition.look_up(client)?.context(CHANGED)?;
    for index in made.secondary_indexes().filter(|index| !definition.indexes.contains(index)) {
        let command = rawdoc! {"dropIndexes": definition.name.as_str(), "index": index.get_str("name")?};
        client.change(&definition.database, &command)?;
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

/// By meaning, since some shells write 1 as a double.
fn is_on_shard_key(index: &RawDocument, definition: &Definition) -> Option<bool> {
    let shard_key = RawDocumentBuf::try_from(definition.shard_key.as_ref()?).ok()?;
    Some(KeyPattern::parse(index.get_document("key").ok()?).ok()? == KeyPattern::parse(&shard_key).ok()?)
}
