//! Reading each group's changes apart from the others', for an archive. A token is all the state there is, so any router can go on.

use std::collections::BTreeSet;

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::{GroupEntry, Standing, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{GroupId, Timestamp, VersionGate};

use super::AdminCommand;
use crate::changes::{Feed, Part, ResumeToken};
use crate::error::{Cause, Result};
use crate::operation::perform;
use crate::read::StreamStart;

/// A reply ends with the page that takes it past either.
const REPLY_BYTES: usize = 2 << 20;
const REPLY_PAGES: usize = 32;

/// The names of the feeds, as of a snapshot's time.
#[derive(Debug)]
pub struct FeedList {
    /// Every change up to that time is in one of these. The catalog's and the removed groups' are among them.
    pub feeds: Vec<String>,
    /// Those that have no later change.
    pub ended: Vec<String>,
}

#[derive(Debug)]
pub struct FeedPage {
    pub events: Vec<RawDocumentBuf>,
    /// Every change of an earlier time than this token's has been given.
    pub next: ResumeToken,
}

impl AdminCommand<'_> {
    /// Nothing until the upgrade is finalised, since some router may have no feeds. Given a `start`, it fails as a stream would.
    pub async fn list_feeds(&mut self, start: Option<ResumeToken>) -> Result<Option<FeedList>> {
        perform!(self.operation, async {
            let (time, worker) = (self.snapshot_time()?, &self.operation.worker);
            if !VersionGate::CHANGE_FEEDS.is_open_at(worker.cluster_version().await?) {
                return Ok(None);
            }
            if let Some(token) = start {
                self.operation.first_token(StreamStart::StartAfter(token)).await?;
            }
            let removed = rawdoc! { "standing": Standing::Removed.name() };
            let mut ended = Vec::new();
            for entry in worker.read_catalog_at(SystemCollection::Groups, removed, time).await? {
                ended.push(GroupEntry::name_of(GroupEntry::from_document(trusted(&entry))?.id));
            }
            // One that is still joining has taken no write. A lost group's successor is asked, so that it can say what is missing.
            let present = worker.load_groups().await?.into_iter().filter(|it| !it.joining || it.losses > 0);
            let removed = worker.directory().groups().into_iter().filter(|&it| worker.directory().is_removed(it));
            let groups = BTreeSet::from_iter(present.map(|it| it.id).chain(removed));
            let feeds = groups.into_iter().chain([GroupId::CATALOG]).map(GroupEntry::name_of).collect();
            Ok(Some(FeedList { feeds, ended }))
        })
    }

    /// Gives some of the group's changes from `start` on, and none that is later than `through`.
    pub async fn read_feed(&mut self, name: &str, start: ResumeToken, through: Option<Timestamp>) -> Result<FeedPage> {
        perform!(self.operation, async {
            let worker = &self.operation.worker;
            let is_catalog = name == GroupEntry::name_of(GroupId::CATALOG);
            let group = if is_catalog { GroupId::CATALOG } else { GroupEntry::id_of(name)? };
            if start.part != Part::NONE {
                let message = "a feed begins at a token that holdChanges or readChangeFeed gave, and not at an event's";
                return Err(Cause::new(Code::InvalidResumeToken, message));
            }
            let is_listed = worker.load_groups().await?.iter().any(|it| it.id == group);
            if !is_catalog && !is_listed && !worker.directory().is_removed(group) {
                // A catalog that was vouched for may have forgotten it.
                start.check_is_of(worker.history_name().await?)?;
                return Err(Cause::new(Code::ShardNotFound, format!("the cluster has no group {name}")));
            }
            // The read raises the group's clock, which no client's word may do.
            let through = worker.floor().min(through.unwrap_or(Timestamp::MAX));
            let (mut feed, mut events, mut bytes) = (Feed::new(group, start.position.clone()), Vec::new(), 0);
            'pages: for _ in 0..REPLY_PAGES {
                let before = feed.position().clone();
                for event in feed.advance(worker, through).await? {
                    // A merge's round may have a large row from each heir, which together no reply could hold.
                    if bytes > 2 * REPLY_BYTES && event.position == event.row_position() {
                        feed = Feed::new(group, event.position.clone());
                        break 'pages;
                    }
                    let shown = event.render_for_feed()?;
                    bytes += shown.as_bytes().len();
                    events.push(shown);
                    worker.count_event_sent();
                }
                if *feed.position() == before || feed.position().time > through || bytes >= REPLY_BYTES {
                    break;
                }
            }
            // A history is renamed before it records anything, so if the name still holds, all those pages were of it.
            start.check_is_of(worker.history_name().await?)?;
            Ok(FeedPage { events, next: ResumeToken { position: feed.position().clone(), ..start } })
        })
    }
}
