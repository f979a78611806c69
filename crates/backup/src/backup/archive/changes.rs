//! Copying a segment's events: every change in the cluster since the previous segment, each once.
//!
//! Invariant: the events that are given back are all of them, or else the copy fails.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bson::Timestamp;
use waybill_client::Deployment;
use waybill_document::Code;

use super::events::Copied;
use super::feeds::{FeedCopier, Span};
use super::layout::{Archive, Segment};
use super::sharing::Lead;
use super::stream::StreamCopier;
use crate::client::{Client, code_of, may_pass};
use crate::feed::FeedList;

/// A refusal that should not pass is given this long to do so all the same, since a gap costs a base.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(15);

pub(super) struct ChangeCopier {
    lead: Lead,
    stream: StreamCopier,
    /// When the cluster first refused, if it has refused every copy since.
    refused_since: Option<Instant>,
}

/// As in a `Segment`.
pub(super) struct Changes {
    pub(super) events: Copied,
    pub(super) ended_feeds: Option<Vec<String>>,
}

/// The cluster goes on refusing some change, so only a new base can get past it.
#[derive(Debug, thiserror::Error)]
#[error("the changes cannot be had")]
pub(super) struct Impassable;

impl ChangeCopier {
    pub(super) fn new(deployment: &Deployment, jobs: u16, machines: usize) -> Self {
        let lead = Lead::new(FeedCopier::new(deployment.clone(), jobs), machines);
        Self { lead, stream: StreamCopier::new(deployment.clone(), jobs), refused_since: None }
    }

    /// Stores the events that are later than the `previous` segment, through `end`, for the segment of this number.
    /// With no previous segment there are none.
    pub(super) fn copy(
        &mut self,
        client: &mut Client,
        archive: &Archive,
        number: u64,
        previous: Option<&Segment>,
        end: Timestamp,
    ) -> Result<Changes> {
        let Some(previous) = previous else {
            let ended_feeds = FeedList::fetch(client, end, None)?.map(|list| list.ended);
            return Ok(Changes { events: Copied::default(), ended_feeds });
        };
        let changes = self.copy_since(client, archive, number, previous, end);
        let code = changes.as_ref().err().and_then(code_of);
        let is_refused = !may_pass(code) && code != Some(Code::OutOfDiskSpace.0);
        self.refused_since = is_refused.then(|| self.refused_since.unwrap_or_else(Instant::now));
        let has_lasted = self.refused_since.take_if(|since| since.elapsed() >= REFUSAL_PATIENCE).is_some();
        if has_lasted { changes.context(Impassable) } else { changes }
    }

    fn copy_since(
        &mut self,
        client: &mut Client,
        archive: &Archive,
        number: u64,
        previous: &Segment,
        end: Timestamp,
    ) -> Result<Changes> {
        let history = previous.history.clone().unwrap_or_else(|| archive.first_history());
        let span = Span { number, history, after: previous.time, through: end };
        let Some(FeedList { mut feeds, ended }) = FeedList::fetch(client, end, Some((&span.history, span.after)))?
        else {
            return Ok(Changes { events: self.stream.copy(client, archive, &span)?, ended_feeds: None });
        };
        feeds.retain(|feed| !previous.ended_feeds.iter().flatten().any(|ended| ended == feed));
        Ok(Changes { events: self.lead.copy(archive, span, feeds)?, ended_feeds: Some(ended) })
    }
}
