//! Inserting a batch of lost documents beside the applications' own writes.
//!
//! Invariant: a document goes in only if what was known of it at one time still holds. The insert names that time, and the holders
//! of its keys that the backup excuses. The cluster refuses it if its `_id` has come or gone since, or a key has any other holder.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use bson::{RawArrayBuf, RawDocumentBuf, Timestamp};
use waybill_document::Code;

use super::loss::Loss;
use super::namesakes::Verdict;
use super::rivals::{Rivals, Sharers};
use super::survey::{Live, Survey};
use crate::backup::loading::AS_STORED;
use crate::client::{Client, Refusal, insert_some};

/// Each of these rounds lost to another write of the same `_id`.
const RACES_MAX: u32 = 100;

pub(super) struct Insertion<'a> {
    pub(super) loss: &'a Loss,
    pub(super) survey: &'a Survey<'a>,
    pub(super) rivals: Rivals<'a>,
}

/// A document that has yet to be inserted.
pub(super) struct Try {
    /// In its batch.
    pub(super) place: usize,
    sharers: Sharers,
    /// It will be refused so again, unless it gains a sharer. Only the backup's own documents can be sharers, so the tries end.
    taken_key: Option<Refusal>,
    races: u32,
}

pub(super) enum End {
    Inserted,
    /// A live document has its `_id` and its shard key.
    IsThere,
    Refused(anyhow::Error),
}

#[derive(Default)]
pub(super) struct Round {
    pub(super) ended: Vec<(usize, End)>,
    /// These must be judged afresh.
    pub(super) again: Vec<Try>,
}

impl Try {
    pub(super) fn first(place: usize) -> Self {
        Self { place, sharers: Sharers::new(), taken_key: None, races: 0 }
    }
}

impl Insertion<'_> {
    /// The survey has every deletion up to `since`, and still wants these documents.
    pub(super) fn run(
        &self,
        client: &mut Client,
        documents: &[RawDocumentBuf],
        tries: Vec<Try>,
        since: Timestamp,
    ) -> Result<Round> {
        let looked_up = tries.iter().filter(|_| self.survey.is_needed()).map(|it| &documents[it.place]);
        let live = self.survey.find_live(client, looked_up)?;
        let (mut round, mut by_sharers) = (Round::default(), BTreeMap::<Vec<Vec<u8>>, Vec<Try>>::new());
        for mut next in tries {
            match self.prepare(client, &documents[next.place], &live, &mut next)? {
                Some(end) => round.ended.push((next.place, end)),
                None => by_sharers.entry(next.sharers.keys().cloned().collect()).or_default().push(next),
            }
        }
        let names = (self.loss.database.as_str(), self.loss.name.as_str());
        for tries in by_sharers.into_values() {
            let (sharers, places) =
                (RawArrayBuf::from_iter(tries[0].sharers.values()), Vec::from_iter(tries.iter().map(|it| it.place)));
            let insert = |batch: &_| client.insert_beside(names, batch, AS_STORED, &sharers, Some(since));
            let mut refusals = BTreeMap::from_iter(insert_some(documents, &places, insert)?);
            for tried in tries {
                match refusals.remove(&tried.place) {
                    None => round.ended.push((tried.place, End::Inserted)),
                    Some(refusal) if refusal.code == Code::ChangedSince.0 && tried.races < RACES_MAX => {
                        round.again.push(Try { races: tried.races + 1, ..tried });
                    }
                    Some(refusal) if self.may_be_excused(&refusal) => {
                        round.again.push(Try { taken_key: Some(refusal), ..tried })
                    }
                    Some(refusal) => round.ended.push((tried.place, refusal.into())),
                }
            }
        }
        Ok(round)
    }

    fn may_be_excused(&self, refusal: &Refusal) -> bool {
        match refusal.index_of_taken_key() {
            Some(_) if refusal.is_of_a_taken_id() => self.survey.is_needed(),
            Some(index) => self.rivals.knows_index(index),
            None => false,
        }
    }

    /// Finds its sharers, or else why it cannot be inserted. The holders of its other keys are sought only once one has refused it.
    fn prepare(
        &self,
        client: &mut Client,
        document: &RawDocumentBuf,
        live: &Live,
        next: &mut Try,
    ) -> Result<Option<End>> {
        let sharers_before = next.sharers.len();
        if let Some(end) = self.meet_namesakes(document, live, &mut next.sharers)? {
            return Ok(Some(end));
        }
        let Some(refusal) = next.taken_key.take() else { return Ok(None) };
        Ok(match self.rivals.find_taken_key(client, document, &mut next.sharers)? {
            Some(error) => Some(End::Refused(anyhow!(error.message))),
            None => (next.sharers.len() == sharers_before).then(|| refusal.into()),
        })
    }

    /// It adds to `sharers` the live documents that have its shard key and another spelling of its `_id`, as they did in the backup.
    fn meet_namesakes(&self, document: &RawDocumentBuf, live: &Live, sharers: &mut Sharers) -> Result<Option<End>> {
        let (name, own) = (self.survey.name_of(document)?, self.survey.place_of(document)?);
        if live.get(&name).is_some_and(|places| places.contains_key(&own)) {
            return Ok(Some(End::IsThere));
        }
        let expects_newcomer = matches!(self.survey.judge(document)?, Verdict::PutBackBesideTwin);
        for (namesake, id) in
            live.get(&name).into_iter().flatten().filter(|(it, _)| it.key == own.key || !expects_newcomer)
        {
            if self.rivals.is_new_namesake(&name, namesake)? {
                let moved = anyhow!("its _id has just been taken under another shard key");
                return Ok(Some(if namesake.key == own.key { End::IsThere } else { End::Refused(moved) }));
            } else if namesake.key == own.key {
                sharers.insert(namesake.id.clone(), id.clone());
            }
        }
        Ok(None)
    }
}

impl From<Refusal> for End {
    fn from(refusal: Refusal) -> Self {
        if refusal.is_of_a_taken_id() { Self::IsThere } else { Self::Refused(refusal.into()) }
    }
}
