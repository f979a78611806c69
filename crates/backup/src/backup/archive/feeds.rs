//! Storing some groups' changes between two times, on several threads. Each thread fills chunks that its feeds share, so that a quiet
//! segment has few objects however many groups there are.
//!
//! The feed that is furthest behind is read next. One that waited for the others to end might lose its oldest changes meanwhile.

use std::collections::BTreeMap;

use anyhow::Result;
use bson::Timestamp;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use waybill_client::Deployment;

use super::Archive;
use super::events::Copied;
use crate::client::Courier;
use crate::feed::Feed;
use crate::threads::{Failure, share};

/// The changes that one segment needs.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Span {
    /// The segment's.
    pub(super) number: u64,
    pub(super) history: String,
    pub(super) after: Timestamp,
    pub(super) through: Timestamp,
}

pub(super) struct FeedCopier {
    deployment: Deployment,
    /// One for each thread. They are kept from one segment to the next, since a login is slow.
    clients: Vec<Mutex<Option<Courier>>>,
}

impl FeedCopier {
    pub(super) fn new(deployment: Deployment, jobs: u16) -> Self {
        Self { deployment, clients: (0..jobs.max(1)).map(|_| Mutex::default()).collect() }
    }

    pub(super) fn copy(&self, archive: &Archive, span: &Span, feeds: &[String]) -> Result<Copied> {
        let begin =
            |(place, name): (usize, &String)| ((span.after, place), Feed::after(name, &span.history, span.after));
        let unfinished = Mutex::new(BTreeMap::from_iter(feeds.iter().enumerate().map(begin)));
        let furthest_behind = || unfinished.lock().pop_first();
        let copy_some = |(): &mut (), &(thread, kept): &(usize, &Mutex<Option<Courier>>), failure: &Failure| {
            let client = kept.lock().take().unwrap_or_else(|| Courier::start(self.deployment.clone(), thread));
            let copied = Copied::store(archive, span.number, |add| {
                while let Some(((_, place), mut feed)) = furthest_behind() {
                    failure.check()?;
                    feed.read(&client, span.through, &mut *add)?;
                    if feed.complete_through() < span.through {
                        unfinished.lock().insert((feed.complete_through(), place), feed);
                    }
                }
                Ok(())
            })?;
            *kept.lock() = Some(client);
            Ok(copied)
        };
        let threads = Vec::from_iter(self.clients.iter().enumerate().take(feeds.len()));
        share(&threads, u16::MAX, |_| Ok(()), copy_some).map(Copied::join)
    }
}
