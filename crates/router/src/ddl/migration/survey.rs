//! Reading a group's listing of a collection by shard key, to weigh ranges and to choose where to cut them.

use std::time::Duration;

use waybill_catalog::{CollectionEntry, Run};
use waybill_protocol::{CollectionId, CollectionRef, GroupId, Instant, KeySpan, Sample, request};

use crate::ddl::Ddl;
use crate::error::Cause;

/// Enough to place a cut within about a fiftieth of what was surveyed.
const SAMPLES_WANTED: u64 = 4096;

/// Samples of some of one group's ranges.
pub(crate) struct Survey<'a> {
    worker: &'a Ddl,
    collection: CollectionId,
    group: GroupId,
    bytes_per_sample: u64,
    samples: Vec<Sample>,
    /// How much it has covered.
    bytes: u64,
    deadline: Option<Instant>,
}

impl<'a> Survey<'a> {
    /// For about `bytes` of documents.
    pub(crate) fn new(worker: &'a Ddl, collection: CollectionId, group: GroupId, bytes: u64) -> Self {
        Self {
            worker,
            collection,
            group,
            bytes_per_sample: bytes / SAMPLES_WANTED,
            samples: Vec::new(),
            bytes: 0,
            deadline: None,
        }
    }

    /// `of_runs` then stops at that time, too.
    pub(crate) fn until(self, deadline: Option<Instant>) -> Self {
        Self { deadline, ..self }
    }

    /// Covers the runs in order until it has passed `bytes_max`, and leaves only those that it reached.
    pub(crate) async fn of_runs(mut self, runs: &mut Vec<Run>, bytes_max: u64) -> Result<Vec<Sample>, Cause> {
        for place in 0..runs.len() {
            if !self.cover(&runs[place].keys, |it| it.bytes > bytes_max).await? {
                runs[place].is_clipped = true;
                runs.truncate(place + 1);
                break;
            }
        }
        Ok(self.samples)
    }

    pub(crate) async fn of_keys(mut self, keys: &KeySpan) -> Result<Vec<Sample>, Cause> {
        self.cover(keys, |_| false).await?;
        Ok(self.samples)
    }

    /// It reads no further than it must to tell.
    pub(crate) async fn finds_more_than(mut self, keys: &KeySpan, bytes: u64) -> Result<bool, Cause> {
        let is_more = |it: &Self| it.samples.iter().map(|sample| sample.bytes).sum::<u64>() > bytes;
        self.cover(keys, is_more).await?;
        Ok(is_more(&self))
    }

    /// Whether it reached the end of the keys.
    async fn cover(&mut self, keys: &KeySpan, is_enough: impl Fn(&Self) -> bool) -> Result<bool, Cause> {
        let Self { worker, collection, group, bytes_per_sample, .. } = *self;
        let mut next = None;
        loop {
            let began = worker.now().instant;
            let survey = request::Survey { collection, keys: keys.clone(), bytes_per_sample, resume: next };
            let (samples, bytes, busy, resume) = worker.transfer(group, survey).await?;
            self.samples.extend(samples);
            self.bytes = self.bytes.saturating_add(bytes);
            if resume.is_none() || is_enough(self) || self.deadline.is_some_and(|it| worker.now().instant > it) {
                return Ok(resume.is_none());
            } else if busy {
                worker.rest_after(began).await;
            }
            next = resume;
        }
    }
}

impl Ddl {
    /// About how much a range holds. No document is read.
    pub(crate) async fn weigh(&self, entry: &CollectionEntry, group: GroupId, keys: &KeySpan) -> Result<u64, Cause> {
        if entry.layout.shard_key.is_none() {
            return Ok(self.holding(group, entry.id).await?.map_or(0, |held| held.owned_bytes()));
        }
        self.count(entry.id, group, keys).await
    }

    pub(crate) async fn sample_range(
        &self,
        collection: CollectionId,
        group: GroupId,
        keys: &KeySpan,
    ) -> Result<Vec<Sample>, Cause> {
        Survey::new(self, collection, group, self.count(collection, group, keys).await?).of_keys(keys).await
    }

    async fn count(&self, collection: CollectionId, group: GroupId, keys: &KeySpan) -> Result<u64, Cause> {
        let mut survey = Survey::new(self, collection, group, u64::MAX);
        survey.cover(keys, |_| false).await?;
        Ok(survey.bytes)
    }

    /// For a collection whose shard key has been announced. Fails if a document of the group's cannot have that key.
    pub(crate) async fn list_by_coming_key(&self, entry: &CollectionEntry, group: GroupId) -> Result<(), Cause> {
        let collection = CollectionRef { id: entry.id, version: entry.definition().version_in(group) };
        let (mut next, mut last_took) = (None, Duration::ZERO);
        loop {
            let (began, step) = (self.now().instant, request::ListByKey { collection, last_took, resume: next });
            let (busy, resume) = self.transfer(group, step).await?;
            last_took = self.now().instant - began;
            if resume.is_none() {
                return Ok(());
            } else if busy {
                self.rest_after(began).await;
            }
            next = resume;
        }
    }
}
