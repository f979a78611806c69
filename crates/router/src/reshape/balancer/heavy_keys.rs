//! Finding the values of a shard key that are too large or too busy, and noticing when they no longer are.
//!
//! A review weighs the values that are suspected or marked, and samples the requests of busy groups. It holds up no move.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_catalog::{CollectionEntry, HeavyKey, JumboReason};
use waybill_protocol::{CollectionId, Document, GroupId, Instant, VersionGate, request};

use super::Rounds;
use crate::ddl::Survey;
use crate::error::Cause;
use crate::reshape::Chore;
use crate::reshape::census::Census;
use crate::runtime::try_join_all;

/// For each reason. It keeps the entry small.
pub(super) const KEYS_MAX: usize = 16;
/// In rounds at their idle pace, between two reviews of a collection.
const REVIEW_EVERY: u32 = 10;
/// Weighing reads some of a group's listing, so it takes at most this part of the time.
const WEIGHING_PART: u32 = 50;
const SAMPLING_TIME: Duration = Duration::from_secs(2);
/// Fewer requests than this say nothing, as when the group has just had an election.
const SAMPLES_MIN: u64 = 32;

#[derive(Default)]
pub(super) struct Reviews {
    /// The values that a survey for splitting has found large. Its samples are too sparse to go by.
    suspects: BTreeMap<CollectionId, Vec<Document>>,
    due_at: BTreeMap<CollectionId, Instant>,
}

/// A group that is busier than the others, in requests a second.
struct Strain {
    group: GroupId,
    /// Its requests for this collection.
    requests: u64,
    /// Its requests above the median group's, for all collections.
    excess: u64,
    has_lasted: bool,
}

impl Reviews {
    pub(super) fn suspect(&mut self, collection: CollectionId, values: Vec<Document>) {
        if !values.is_empty() {
            self.suspects.entry(collection).or_default().extend(values);
            self.due_at.remove(&collection);
        }
    }

    pub(super) fn retain(&mut self, is_live: impl Fn(&CollectionId) -> bool) {
        self.suspects.retain(|id, _| is_live(id));
        self.due_at.retain(|id, _| is_live(id));
    }
}

impl Rounds {
    pub(super) fn consider_heavy_keys(&self, census: &Census, entry: &CollectionEntry, bytes_max: u64) {
        let (memory, now) = (self.memory.borrow(), self.worker.now().instant);
        let is_marked = entry.heavy_keys().next().is_some();
        let strain = |group| {
            let (excess, has_lasted) = memory.loads.excess_of(group)?;
            let requests = census.holdings.get(group, entry.id)?.requests_per_second;
            (requests >= excess / 4 && (has_lasted || is_marked)).then_some(Strain {
                group,
                requests,
                excess,
                has_lasted,
            })
        };
        let strains = Vec::from_iter(entry.layout.groups().into_iter().filter_map(strain));
        if strains.is_empty() && !is_marked && !memory.reviews.suspects.contains_key(&entry.id)
            || memory.reviews.due_at.get(&entry.id).is_some_and(|&at| now < at)
            || !entry.layout.is_refinable()
            || !VersionGate::JUMBO_KEYS.is_open_at(census.cluster_version)
        {
            return;
        }
        let (this, entry) = (self.clone(), entry.clone());
        self.worker.start_chore(Chore::ReviewHeavyKeys(entry.id), async move |_| {
            this.review(&entry, &strains, bytes_max).await
        });
    }

    async fn review(&self, entry: &CollectionEntry, strains: &[Strain], bytes_max: u64) -> Result<(), Cause> {
        let (worker, began) = (&self.worker, self.worker.now().instant);
        let suspects = {
            let reviews = &mut self.memory.borrow_mut().reviews;
            reviews.due_at.insert(entry.id, began + REVIEW_EVERY * self.period);
            reviews.suspects.get(&entry.id).cloned().unwrap_or_default()
        };
        let large = self.large_among(entry, &suspects, bytes_max).await?;
        let rest = (REVIEW_EVERY * self.period).max(WEIGHING_PART * (worker.now().instant - began));
        let busy = try_join_all(strains.iter().map(|strain| self.busy_in(entry, strain))).await?;
        let marks =
            |keys: Vec<Document>, reason| keys.into_iter().take(KEYS_MAX).map(move |key| HeavyKey { key, reason });
        let found = Vec::from_iter(marks(large, JumboReason::Large).chain(marks(busy.concat(), JumboReason::Busy)));
        if !found.iter().eq(entry.heavy_keys()) && !self.store_heavy_keys(entry, found).await? {
            return Ok(());
        }
        let reviews = &mut self.memory.borrow_mut().reviews;
        let later = reviews.suspects.remove(&entry.id).unwrap_or_default().into_iter().skip(suspects.len()).collect();
        reviews.due_at.insert(entry.id, began + rest);
        reviews.suspect(entry.id, later);
        Ok(())
    }

    /// Those of the marked values and the `suspects` that have more than `bytes_max`.
    async fn large_among(
        &self,
        entry: &CollectionEntry,
        suspects: &[Document],
        bytes_max: u64,
    ) -> Result<Vec<Document>, Cause> {
        let (mut large, mut weighed) = (Vec::new(), Vec::new());
        for value in marked(entry, JumboReason::Large).chain(suspects) {
            // A suspect may be from before the shard key was refined.
            let Ok((group, keys)) = entry.layout.locate_value(value) else { continue };
            if large.len() < KEYS_MAX && !weighed.contains(&keys) {
                let survey = Survey::new(&self.worker, entry.id, group, bytes_max);
                large.extend(survey.finds_more_than(&keys, bytes_max).await?.then(|| value.clone()));
                weighed.push(keys);
            }
        }
        Ok(large)
    }

    /// A value is busy once it has half of a lasting excess, and stays so while it has a quarter.
    async fn busy_in(&self, entry: &CollectionEntry, strain: &Strain) -> Result<Vec<Document>, Cause> {
        let sample = || self.worker.transfer(strain.group, request::SampleRequests(entry.id));
        sample().await?;
        self.worker.sleep(SAMPLING_TIME).await;
        let (samples, seen) = sample().await?;
        let share = |part: u64| (seen.saturating_mul(strain.excess) / part / strain.requests.max(1)).max(1);
        let mut busy = Vec::new();
        for value in marked(entry, JumboReason::Busy) {
            let (group, keys) = entry.layout.locate_value(value)?;
            if group == strain.group && (seen < SAMPLES_MIN || entry.layout.weight_within(&keys, &samples)? >= share(4))
            {
                busy.push(value.clone());
            }
        }
        if strain.has_lasted && seen >= SAMPLES_MIN {
            let mut found = entry.layout.keys_heavier_than(&samples, share(2))?;
            found.retain(|value| !busy.contains(value));
            busy.extend(found);
        }
        Ok(busy)
    }

    /// False if the collection has changed too much since it was `reviewed`.
    async fn store_heavy_keys(&self, reviewed: &CollectionEntry, found: Vec<HeavyKey>) -> Result<bool, Cause> {
        let Some(route) = self.worker.load_ready(&reviewed.namespace).await? else { return Ok(false) };
        let (entry, count) = (route.entry(), found.len());
        let is_stored = entry.id == reviewed.id
            && entry.layout.shard_key == reviewed.layout.shard_key
            && entry.moves.last == reviewed.moves.last
            && self.worker.store_entry(&entry.with_heavy_keys(found)).await?;
        if is_stored {
            tracing::info!(
                namespace = entry.namespace,
                count,
                "so many values of the shard key are now too large or too busy"
            );
        }
        Ok(is_stored)
    }
}

fn marked(entry: &CollectionEntry, reason: JumboReason) -> impl Iterator<Item = &Document> {
    entry.heavy_keys().filter(move |heavy| heavy.reason == reason).map(|heavy| &heavy.key)
}
