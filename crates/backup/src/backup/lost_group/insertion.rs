//! Inserting a batch of lost documents beside the applications' own writes.
//!
//! Each goes in by an ordinary insert if it can, since the group then checks its keys and stores it in one step. Only one that is
//! refused so, and has no rival, is inserted as it was stored. That insert names the holders that the look-up excused, and the group
//! refuses it if a key has passed to any other document since.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use bson::{RawArray, RawArrayBuf, RawDocumentBuf};
use waybill_document::Cap;

use super::loss::Loss;
use super::namesakes::Verdict;
use super::rivals::{Rivals, Sharers};
use super::survey::{Live, Survey};
use crate::backup::loading::AS_STORED;
use crate::client::{Client, InsertMode, Refusal, insert_some};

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
        for (place, refusal) in self.insert(client, documents, &ordinary, None)? {
            let may_be_excused = match refusal.index_of_taken_key() {
                Some(_) if refusal.is_of_a_taken_id() => self.survey.is_needed(),
                Some(index) => self.rivals.knows_index(index),
                None => true,
            };
            if may_be_excused { contested.push(place) } else { _ = obstacles.insert(place, refusal.into()) }
        }
        contested.sort_unstable();
        self.insert_contested(client, documents, contested, &mut obstacles)?;
        Ok(obstacles)
    }

    /// One that is refused is tried again if it has gained a sharer, such as another document of this batch. Only the backup's own
    /// documents can be sharers, so the rounds end.
    fn insert_contested(
        &self,
        client: &mut Client,
        documents: &[RawDocumentBuf],
        mut contested: Vec<usize>,
        obstacles: &mut BTreeMap<usize, Obstacle>,
    ) -> Result<()> {
        let mut tried = BTreeMap::<usize, Sharers>::new();
        while !contested.is_empty() {
            let live = self.survey.find_live(client, contested.iter().map(|&it| &documents[it]))?;
            let mut by_sharers = BTreeMap::<Vec<Vec<u8>>, Vec<usize>>::new();
            for place in std::mem::take(&mut contested) {
                let count_before = tried.get(&place).map(Sharers::len);
                let sharers = tried.entry(place).or_default();
                if let Some(obstacle) = self.find_obstacle(client, &documents[place], &live, sharers)? {
                    obstacles.insert(place, obstacle);
                } else if count_before != Some(sharers.len()) {
                    obstacles.remove(&place);
                    by_sharers.entry(sharers.keys().cloned().collect()).or_default().push(place);
                }
            }
            for places in by_sharers.into_values() {
                let sharers = RawArrayBuf::from_iter(tried[&places[0]].values());
                for (place, refusal) in self.insert(client, documents, &places, Some(&sharers))? {
                    contested.extend(refusal.index_of_taken_key().map(|_| place));
                    obstacles.insert(place, refusal.into());
                }
            }
        }
        Ok(())
    }

    /// It adds to `sharers` the documents that hold its keys, and did so in the backup.
    fn find_obstacle(
        &self,
        client: &mut Client,
        document: &RawDocumentBuf,
        live: &Live,
        sharers: &mut Sharers,
    ) -> Result<Option<Obstacle>> {
        let (name, own) = (self.survey.name_of(document)?, self.survey.place_of(document)?);
        if live.get(&name).is_some_and(|places| places.contains_key(&own)) {
            return Ok(Some(Obstacle::IsThere));
        }
        let expects_newcomer = matches!(self.survey.judge(document)?, Verdict::PutBackBesideTwin);
        for (namesake, id) in
            live.get(&name).into_iter().flatten().filter(|(it, _)| it.key == own.key || !expects_newcomer)
        {
            if self.rivals.is_new_namesake(&name, namesake)? {
                let moved = anyhow!("its _id has just been taken under another shard key");
                return Ok(Some(if namesake.key == own.key { Obstacle::IsThere } else { Obstacle::Refused(moved) }));
            } else if namesake.key == own.key {
                sharers.insert(namesake.id.clone(), id.clone());
            }
        }
        Ok(self
            .rivals
            .find_taken_key(client, document, sharers)?
            .map(|error| Obstacle::Refused(anyhow!(error.message))))
    }

    /// Inserts the documents at these places, as they were stored if it is given `sharers`, and gives the places of those that were refused.
    fn insert(
        &self,
        client: &mut Client,
        documents: &[RawDocumentBuf],
        places: &[usize],
        sharers: Option<&RawArray>,
    ) -> Result<Vec<(usize, Refusal)>> {
        if places.is_empty() {
            return Ok(Vec::new());
        }
        let names = (self.loss.database.as_str(), self.loss.name.as_str());
        insert_some(documents, places, |batch| match sharers {
            Some(sharers) => client.insert_beside(names, batch, AS_STORED, sharers),
            None => client.insert(names, batch, InsertMode { restores: false, ..AS_STORED }),
        })
    }
}

impl From<Refusal> for Obstacle {
    fn from(refusal: Refusal) -> Self {
        if refusal.is_of_a_taken_id() { Self::IsThere } else { Self::Refused(refusal.into()) }
    }
}
