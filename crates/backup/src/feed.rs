//! One group's *feed*: the changes that committed in that group, in order and each once.
//!
//! A feed outlives elections, routers, and the removal of its group. Where some change is missing, as after a loss, a vouching or the
//! end of the group's history, it fails with `HISTORY_LOST` and never skips.
//!
//! Feeds are in no order among themselves. A transaction may be in several, and a document's changes pass from one to another when its
//! range moves or its shard key changes. So the cluster at a time T is had by listing the feeds at T, reading each until it is complete
//! through T, and applying the events that are no later than T in the order of `place_of`.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bson::{RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};

use crate::client::{ADMIN, Client, Courier, documents, time_of_token, token_before};

/// A prepared transaction holds back what follows it, usually for a few milliseconds.
const STALLED_PAUSE: Duration = Duration::from_millis(10);

/// Invariant: every change that is later than the feed's start and no later than `complete_through` has been given out.
pub(crate) struct Feed {
    name: String,
    /// It names the history of changes too, so a feed never goes on in another.
    position: RawDocumentBuf,
    complete_through: Timestamp,
}

/// The feeds' names, as of one time.
pub(crate) struct FeedList {
    /// Every change up to that time is in one of these.
    pub(crate) feeds: Vec<String>,
    /// Those of groups that had been removed, which have no later change.
    pub(crate) ended: Vec<String>,
}

impl Feed {
    /// It begins with the first change that is later than `time`.
    pub(crate) fn after(name: &str, history: &str, time: Timestamp) -> Self {
        Self { name: name.to_owned(), position: token_after(time, history), complete_through: time }
    }

    pub(crate) fn complete_through(&self) -> Timestamp {
        self.complete_through
    }

    /// Passes on the next few events, of which none is later than `through`. If the request fails, the feed stays where it was.
    pub(crate) fn read(
        &mut self,
        client: &Courier,
        through: Timestamp,
        visit: impl FnMut(&RawDocument) -> Result<()>,
    ) -> Result<()> {
        let command =
            rawdoc! {"readChangeFeed": self.name.as_str(), "startAfter": self.position.clone(), "through": through};
        let reply = client.run(command).with_context(|| format!("cannot follow the changes of {}", self.name))?;
        let next = reply.get_document("resumeToken")?;
        let complete_through = time_before(time_of_token(next)?);
        ensure!(
            (self.complete_through..=through.max(self.complete_through)).contains(&complete_through),
            "the feed of {} has gone from {} to {complete_through}, when it was asked for {through}",
            self.name,
            self.complete_through
        );
        documents(&reply, "events")?.into_iter().try_for_each(visit)?;
        if *next == *self.position {
            sleep(STALLED_PAUSE);
        }
        (self.position, self.complete_through) = (next.to_owned(), complete_through);
        Ok(())
    }
}

impl FeedList {
    /// `time` must be held. Given a history and an earlier time, it fails unless every feed has all that is later than that.
    ///
    /// Nothing until the cluster's upgrade to format 32 is finalised.
    pub(crate) fn fetch(
        client: &mut Client,
        time: Timestamp,
        since: Option<(&str, Timestamp)>,
    ) -> Result<Option<Self>> {
        let mut command = rawdoc! {"listChangeFeeds": 1, "readConcern": {"level": "snapshot", "atClusterTime": time}};
        if let Some((history, start)) = since {
            command.append(cstr!("startAfter"), token_after(start, history));
        }
        let reply = client.run_if_known(ADMIN, &command).context("cannot follow the cluster's changes")?;
        let Some(reply) = reply.filter(|reply| reply.get_array("feeds").is_ok()) else { return Ok(None) };
        let names = |field| -> Result<Vec<_>> {
            reply
                .get_array(field)?
                .into_iter()
                .map(|it| Ok(it?.as_str().context("a malformed reply")?.to_owned()))
                .collect()
        };
        Ok(Some(Self { feeds: names("feeds")?, ended: names("ended")? }))
    }
}

/// These sort in the cluster's commit order. An event that came from a change stream has only the first part.
pub(crate) fn place_of(event: &RawDocument) -> Result<(u64, &[u8])> {
    let order = event.iter().flatten().find(|(name, _)| name.as_str() == "order").and_then(|(_, it)| it.as_binary());
    Ok((to_number(event.get_timestamp("clusterTime")?), order.map_or(&[], |it| it.bytes)))
}

fn token_after(time: Timestamp, history: &str) -> RawDocumentBuf {
    token_before(from_number(to_number(time) + 1), history)
}

/// The latest that is earlier.
pub(crate) fn time_before(time: Timestamp) -> Timestamp {
    from_number(to_number(time).saturating_sub(1))
}

fn to_number(time: Timestamp) -> u64 {
    u64::from(time.time) << 32 | u64::from(time.increment)
}

fn from_number(number: u64) -> Timestamp {
    Timestamp { time: (number >> 32) as u32, increment: number as u32 }
}
