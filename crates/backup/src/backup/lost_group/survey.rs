//! Finding the namesakes of one collection's documents, before any is put back.
//!
//! It keeps only the `_id`s that have been deleted, or are not simply where the backup and the loss would leave them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use bson::{RawArrayBuf, RawBson, RawDocument, RawDocumentBuf, Timestamp, rawdoc};
use parking_lot::Mutex;
use waybill_document::{Collation, field};

use super::deletions::{Deletion, Deletions};
use super::loss::Loss;
use super::namesakes::{Departure, Namesakes, Place, Verdict};
use crate::backup::misfits::id_of;
use crate::backup::shard_keys::{key_of_document, key_of_event};
use crate::client::Client;

/// The places and `_id`s of live documents, by their names.
pub(super) type Live = BTreeMap<Vec<u8>, BTreeMap<Place, RawBson>>;

pub(super) struct Survey<'a> {
    loss: &'a Loss,
    /// All of the collection's since the backup, of any group.
    losses: Vec<&'a Loss>,
    collation: Collation,
    /// By their `_id`s, under the collation.
    namesakes: Mutex<BTreeMap<Vec<u8>, Namesakes>>,
    deletions_noted: Mutex<usize>,
}

impl<'a> Survey<'a> {
    pub(super) fn new(loss: &'a Loss, losses: &'a [Loss], collation: Collation) -> Self {
        let losses = losses.iter().filter(|it| it.collection == loss.collection).collect();
        Self { loss, losses, collation, namesakes: Mutex::default(), deletions_noted: Mutex::default() }
    }

    /// If not, a live namesake is in the very place of the lost document, where its insert meets it.
    pub(super) fn is_needed(&self) -> bool {
        self.loss.has_changeable_key() || !self.collation.is_simple()
    }

    /// Whether this loss may have taken it, by its own shard key or by a later one.
    pub(super) fn concerns(&self, document: &RawDocument) -> bool {
        self.loss.took(document) || self.loss.has_changeable_key() && !self.losses.iter().any(|it| it.took(document))
    }

    /// Gives the live documents that have these ones' `_id`s.
    pub(super) fn find_live<'b>(
        &self,
        client: &mut Client,
        documents: impl Iterator<Item = &'b RawDocumentBuf>,
    ) -> Result<Live> {
        let ids: RawArrayBuf = documents.filter_map(|it| field(it, "_id")).collect();
        let mut live = Live::new();
        if !ids.is_empty() {
            let find = rawdoc! {"find": self.loss.name.as_str(), "filter": {"_id": {"$in": ids}}};
            client.each(&self.loss.database, &find, |found| {
                let id = field(found, "_id").context("a document has no _id")?;
                live.entry(self.name_of(found)?).or_default().insert(self.place_of(found)?, id.into());
                Ok(())
            })?;
        }
        Ok(live)
    }

    pub(super) fn look_up(&self, client: &mut Client, documents: &[RawDocumentBuf]) -> Result<()> {
        let live = self.find_live(client, documents.iter())?;
        for document in documents {
            let (name, own, is_lost) = (self.name_of(document)?, self.place_of(document)?, self.loss.took(document));
            let places = BTreeSet::from_iter(live.get(&name).into_iter().flat_map(BTreeMap::keys).cloned());
            let is_as_expected = if is_lost { places.is_empty() } else { places.contains(&own) };
            if !is_as_expected && !places.iter().eq([&own]) {
                let mut all = self.namesakes.lock();
                let namesakes = all.entry(name).or_default();
                namesakes.missing.extend((!is_lost).then_some(own));
                namesakes.live.extend(places);
            }
        }
        Ok(())
    }

    /// All up to the present, which it gives.
    pub(super) fn learn_of_deletions(&self, client: &mut Client, deletions: &Mutex<Deletions>) -> Result<Timestamp> {
        let mut deletions = deletions.lock();
        let present = deletions.catch_up(client)?;
        let (all, mut noted, pattern) = (deletions.of(self.loss), self.deletions_noted.lock(), &self.loss.shard_key);
        let precedes_a_loss = |time: Timestamp| self.losses.iter().any(|loss| time < loss.time);
        for Deletion { document_key, time, is_in_transaction } in &all[std::mem::replace(&mut *noted, all.len())..] {
            let was_sharded = pattern.keys().next().is_none_or(|path| field(document_key, path).is_some());
            self.namesakes.lock().entry(self.name_of(document_key)?).or_default().deleted.push(Departure {
                key: was_sharded.then(|| key_of_event(document_key, pattern)),
                may_be_move: *is_in_transaction
                    && was_sharded
                    && self.loss.has_changeable_key()
                    && precedes_a_loss(*time),
            });
        }
        Ok(present)
    }

    /// For every document of the backup, once all have been looked up.
    pub(super) fn note_in_backup(&self, document: &RawDocument) -> Result<()> {
        let (name, place) = (self.name_of(document)?, self.place_of(document)?);
        self.namesakes.lock().entry(name).and_modify(|namesakes| _ = namesakes.in_backup.insert(place));
        Ok(())
    }

    pub(super) fn judge(&self, document: &RawDocument) -> Result<Verdict> {
        let (name, own, is_lost) = (self.name_of(document)?, self.place_of(document)?, self.loss.took(document));
        Ok(match (self.namesakes.lock().get(&name), is_lost) {
            (None, true) => Verdict::PutBack,
            (None, false) => Verdict::IsThere,
            (Some(namesakes), true) => namesakes.judge_lost(&own),
            (Some(namesakes), false) => namesakes.judge_other(&own),
        })
    }

    /// Its `_id`, under the collation.
    pub(super) fn name_of(&self, document: &RawDocument) -> Result<Vec<u8>> {
        let mut name = Vec::new();
        self.collation.encode(field(document, "_id").context("a document has no _id")?, &mut name)?;
        Ok(name)
    }

    pub(super) fn place_of(&self, document: &RawDocument) -> Result<Place> {
        Ok(Place { key: key_of_document(document, &self.loss.shard_key), id: id_of(document)? })
    }
}
