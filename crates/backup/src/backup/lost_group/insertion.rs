//! Inserting a batch of lost documents beside the applications' own writes.
//!
//! Each goes in by an ordinary insert if it can, since the group then checks its keys and stores it in one step. Only one that is
//! refused so, and has no rival, is inserted as it was stored.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow};
use bson::RawDocumentBuf;
use waybill_document::Cap;

use super::loss::Loss;
use super::namesakes::{Place, Verdict};
use super::rivals::Rivals;
use super::survey::Survey;
use crate::backup::loading::AS_STORED;
use crate::client::{Batch, Client, InsertMode, Refusal};

pub(super) struct Insertion<'a> {
    pub(super) loss: &'a Loss,
    pub(super) survey: &'a Survey<'a>,
    pub(super) rivals: Rivals<'a>,
}

/// Why a document was not inserted.
pub(super) enum Obstacle {
    /// A live document has its `_id` and its shard key.
    IsThere,
    Refused(anyhow::Error),
}

impl Insertion<'_> {
    /// Gives the documents that were not inserted, by their places.
    pub(super) fn run(&self, client: &mut Client, documents: &[RawDocumentBuf]) -> Result<BTreeMap<usize, Obstacle>> {
        // A capped collection's document keeps its position only if it is inserted as it was stored.
        let (mut contested, ordinary): (Vec<_>, Vec<_>) =
            (0..documents.len()).partition(|&place| Cap::position(&documents[place]).is_some());
        let mut obstacles = BTreeMap::new();
        for (place, refusal) in
            self.insert(client, documents, &ordinary, InsertMode { restores: false, ..AS_STORED })?
        {
            let may_be_excused = match refusal.index_of_taken_key() {
                Some(_) if refusal.is_of_a_taken_id() => self.survey.is_needed(),
                Some(index) => self.rivals.knows_index(index),
                None => true,
            };
            if may_be_excused { contested.push(place) } else { _ = obstacles.insert(place, refusal.into()) }
        }
        contested.sort_unstable();
        let (live, mut excused) =
            (self.survey.find_live(client, contested.iter().map(|&it| &documents[it]))?, Vec::new());
        for place in contested {
            match self.find_obstacle(client, &documents[place], &live)? {
                Some(obstacle) => _ = obstacles.insert(place, obstacle),
                None => excused.push(place),
            }
        }
        let refusals = self.insert(client, documents, &excused, AS_STORED)?;
        obstacles.extend(refusals.into_iter().map(|(place, refusal)| (place, refusal.into())));
        Ok(obstacles)
    }

    fn find_obstacle(
        &self,
        client: &mut Client,
        document: &RawDocumentBuf,
        live: &BTreeMap<Vec<u8>, BTreeSet<Place>>,
    ) -> Result<Option<Obstacle>> {
        let (name, own) = (self.survey.name_of(document)?, self.survey.place_of(document)?);
        if live.get(&name).is_some_and(|places| places.contains(&own)) {
            return Ok(Some(Obstacle::IsThere));
        }
        let expects_newcomer = matches!(self.survey.judge(document)?, Verdict::PutBackBesideTwin);
        for namesake in live.get(&name).into_iter().flatten().filter(|it| it.key == own.key || !expects_newcomer) {
            if self.rivals.is_new_namesake(&name, namesake)? {
                let moved = anyhow!("its _id has just been taken under another shard key");
                return Ok(Some(if namesake.key == own.key { Obstacle::IsThere } else { Obstacle::Refused(moved) }));
            }
        }
        Ok(self.rivals.find_taken_key(client, document)?.map(|error| Obstacle::Refused(anyhow!(error.message))))
    }

    /// Inserts the documents at these places, and gives the places of those that were refused.
    fn insert(
        &self,
        client: &mut Client,
        documents: &[RawDocumentBuf],
        places: &[usize],
        mode: InsertMode,
    ) -> Result<Vec<(usize, Refusal)>> {
        if places.is_empty() {
            return Ok(Vec::new());
        }
        let mut batch = Batch::default();
        places.iter().for_each(|&place| batch.push(documents[place].clone()));
        let refusals = client.insert((&self.loss.database, &self.loss.name), &batch, mode)?.into_iter();
        refusals.map(|(at, refusal)| Ok((*places.get(at).context("a malformed reply")?, refusal))).collect()
    }
}

impl From<Refusal> for Obstacle {
    fn from(refusal: Refusal) -> Self {
        if refusal.is_of_a_taken_id() { Self::IsThere } else { Self::Refused(refusal.into()) }
    }
}
