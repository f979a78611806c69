//! Reading the source, on a thread of its own, while the applier writes what was read before.
//!
//! A *round* lists what has committed, picks a time, lists what may have committed by then, and reads every feed up to it.
//!
//! Invariant: a `Stretch` has every change between the one before and its own time. Whatever may have made one of them has been sent as possible,
//! with it or before it. No event tells of users, so those of a round's end come before its first stretch, and are never older than the data.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bson::{DateTime, RawDocumentBuf, Timestamp, rawdoc};
use parking_lot::Mutex;
use waybill_client::Deployment;

use super::events::Event;
use super::outcomes::Blocks;
use super::records::{Bookmarks, Position};
use crate::backup::archive::{CATALOG, Outline, follow_outcomes};
use crate::backup::outcomes::list_fences;
use crate::backup::snapshot::{Listed, Listing, at, pick_time};
use crate::client::{ADMIN, Client, Courier, documents};
use crate::feed::{Feed, FeedList};
use crate::threads::share;

pub(super) const NOT_FINALISED: &str =
    "the source's upgrade must be finalised first: run `waybill cluster finalize` on it";
/// A feed that has this much waiting is read again only when it is the furthest behind.
const BUFFERED_BYTES_MAX: usize = 8 << 20;
const HOLD_EVERY: Duration = Duration::from_secs(5);
/// No event tells of key zones. A listing of all definitions is too large to fetch in every round.
const COMPARE_EVERY: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(super) enum Step {
    /// Listed documents that have changed, to be stored as they are.
    Outcomes(Vec<RawDocumentBuf>),
    /// All the users and roles, as of the end of the round.
    Users(Vec<RawDocumentBuf>),
    Changes(Stretch),
}

pub(super) struct Stretch {
    /// In the source's commit order.
    pub(super) events: VecDeque<Event>,
    pub(super) through: Timestamp,
    pub(super) round: Round,
    /// Only with a round's first stretch.
    pub(super) doubts: Option<Doubts>,
    pub(super) end: Option<RoundEnd>,
}

#[derive(Clone)]
pub(super) struct Round {
    /// Just before its time was picked, and the source's date then.
    pub(super) began: Instant,
    pub(super) date: DateTime,
    /// The source's at that time. Absent only if the round has changed no definition, and they were listed lately.
    pub(super) collections: Option<Arc<[Listed]>>,
}

/// What may have committed by the end of a round.
pub(super) struct Doubts {
    /// These have committed, but perhaps later.
    pub(super) committed: Blocks,
    pub(super) prepared: Blocks,
}

pub(super) struct RoundEnd {
    pub(super) position: Position,
    /// All that the ledgers have gained up to its bookmarks.
    pub(super) certain: Blocks,
    /// It has left no outcome in doubt.
    pub(super) is_settled: bool,
}

/// The applier's end. The reader stops once this has been dropped.
pub(super) struct Steps {
    receiver: Receiver<Result<Step>>,
    shared: Arc<Shared>,
}

struct Shared {
    /// The source may let go of the changes up to this.
    applied: Mutex<Timestamp>,
    /// When the source last gave anything, or the applier took something.
    progressed: Mutex<Instant>,
}

/// The source has given nothing for a while.
#[derive(Debug, thiserror::Error)]
#[error("the source has given nothing for {} s", .0.as_secs())]
pub(super) struct SourceSilent(pub(super) Duration);

struct Reader {
    source: Deployment,
    client: Client,
    /// One for each group, since a login is slow.
    couriers: BTreeMap<String, Courier>,
    consumer: String,
    position: Position,
    groups: Vec<String>,
    /// The last that were sent.
    context: Vec<RawDocumentBuf>,
    users: Option<Vec<RawDocumentBuf>>,
    held_at: Option<Instant>,
    listed_at: Option<Instant>,
    sender: SyncSender<Result<Step>>,
    shared: Arc<Shared>,
}

struct Buffered {
    name: String,
    feed: Feed,
    events: VecDeque<Event>,
    bytes: usize,
}

/// What some groups' ledgers have gained.
#[derive(Default)]
struct Gains {
    blocks: Blocks,
    prepared: Blocks,
    documents: Vec<RawDocumentBuf>,
}

impl Steps {
    /// Its rounds begin at least `period` apart.
    pub(super) fn start(source: &Deployment, consumer: String, position: Position, period: Duration) -> Self {
        let (sender, receiver) = mpsc::sync_channel(2);
        let shared = Arc::new(Shared { applied: position.time.into(), progressed: Instant::now().into() });
        let steps = Self { receiver, shared: shared.clone() };
        let source = source.clone();
        // It is not joined: it may be waiting for a source that is gone for good.
        thread::spawn(move || {
            let failures = sender.clone();
            let read = || {
                let mut client = Client::new(&source, 0)?;
                let groups = Outline::fetch(&mut client, None)?.context(NOT_FINALISED)?.groups;
                let (couriers, context, users, held_at, listed_at) = Default::default();
                Reader {
                    source,
                    client,
                    couriers,
                    consumer,
                    position,
                    groups,
                    context,
                    users,
                    held_at,
                    listed_at,
                    sender,
                    shared,
                }
                .run(period)
            };
            _ = failures.send(read());
        });
        steps
    }

    /// It fails with `SourceSilent` if that lasts for `patience`, and may then be called again.
    pub(super) fn next(&self, patience: Duration) -> Result<Step> {
        *self.shared.progressed.lock() = Instant::now();
        loop {
            match self.receiver.recv_timeout(LOOK_EVERY) {
                Ok(step) => return step,
                Err(RecvTimeoutError::Disconnected) => return Err(anyhow!("the reader's thread panicked")),
                Err(RecvTimeoutError::Timeout) => {
                    ensure!(self.shared.progressed.lock().elapsed() < patience, SourceSilent(patience))
                }
            }
        }
    }

    pub(super) fn note_applied(&self, time: Timestamp) {
        *self.shared.applied.lock() = time;
    }
}

/// A time that covers every write so far, and a date before which nothing later was acknowledged.
pub(super) fn pick_dated_time(client: &mut Client) -> Result<(Timestamp, DateTime)> {
    let (began, (time, date)) = (Instant::now(), pick_time(client)?);
    Ok((time, DateTime::from_millis(date.timestamp_millis() - began.elapsed().as_millis() as i64 - 2)))
}

impl Reader {
    /// Returns only with an error.
    fn run(mut self, period: Duration) -> Result<Step> {
        loop {
            let began = Instant::now();
            self.round()?;
            if self.held_at.is_none_or(|at| at.elapsed() >= HOLD_EVERY) {
                let applied = *self.shared.applied.lock();
                self.client
                    .run(ADMIN, &rawdoc! {"holdChanges": self.consumer.as_str(), "startAtOperationTime": applied})?;
                self.held_at = Some(Instant::now());
            }
            thread::sleep(period.saturating_sub(began.elapsed()));
        }
    }

    fn round(&mut self) -> Result<()> {
        let Position { history, time: after, bookmarks, ended_feeds, mut has_fences, .. } = self.position.clone();
        let (committed, bookmarks) = self.read_ledgers(&bookmarks, None)?;
        let (began, (time, date)) = (Instant::now(), pick_dated_time(&mut self.client)?);
        let list = FeedList::fetch(&mut self.client, time, Some((&history, after)))?.context(NOT_FINALISED)?;
        ensure!(time > after, "the source's cluster time has gone back, beneath the standby's checkpoint");
        let outline = Outline::fetch(&mut self.client, Some(time))?.context(NOT_FINALISED)?;
        self.groups = outline.groups;
        // Its bookmarks are not kept, since what it lists is certain only when the next round lists it again.
        let (mut possible, _) = self.read_ledgers(&bookmarks, Some(time))?;
        let is_settled = possible.blocks.len() + possible.prepared.len() == 0;
        possible.blocks.add_all(&committed.blocks.in_doubt());
        let users = self.client.all(ADMIN, &rawdoc! {"listSnapshot": 1, "onlyUsers": true, "readConcern": at(time)})?;

        let mut listed = [committed.documents, possible.documents].concat();
        if outline.documents != self.context {
            self.context = outline.documents;
            listed.extend_from_slice(&self.context);
        }
        if !listed.is_empty() {
            self.send(Step::Outcomes(listed))?;
        }
        if !has_fences {
            let sender = &self.sender;
            has_fences = list_fences(&mut self.client, |page| {
                send(sender, Step::Outcomes(page.iter().map(|&fences| fences.to_owned()).collect()))
            })?;
        }
        if self.users.as_ref() != Some(&users) {
            self.send(Step::Users(users.clone()))?;
            self.users = Some(users);
        }
        let begin = |name: String| {
            let feed = Feed::after(&name, &history, after);
            Mutex::new(Buffered { name, feed, events: VecDeque::new(), bytes: 0 })
        };
        let feeds = Vec::from_iter(list.feeds.into_iter().filter(|name| !ended_feeds.contains(name)).map(begin));
        let mut doubts = Some(Doubts { committed: possible.blocks, prepared: possible.prepared });
        let (mut round, mut sent) = (Round { began, date, collections: None }, after);
        let events = loop {
            let (events, through) = self.read_feeds(&feeds, time)?;
            // A long round may outlast its snapshot, so it lists them before it knows whether it needs to.
            let is_due = through < time || self.listed_at.is_none_or(|at| at.elapsed() >= COMPARE_EVERY);
            if round.collections.is_none() && (is_due || events.iter().any(Event::is_definition)) {
                round.collections =
                    Some(Listing::read(Listing::fetch(&mut self.client, time, true)?)?.collections.into());
                self.listed_at = Some(Instant::now());
            }
            if through == time {
                break events;
            } else if through > std::mem::replace(&mut sent, through) && !events.is_empty() {
                let (round, doubts) = (round.clone(), doubts.take());
                self.send(Step::Changes(Stretch { events, through, round, doubts, end: None }))?;
            }
        };
        self.position = Position { history, time, date, bookmarks, ended_feeds: list.ended, has_fences };
        let end = Some(RoundEnd { position: self.position.clone(), certain: committed.blocks, is_settled });
        self.send(Step::Changes(Stretch { events, through: time, round, doubts, end }))
    }

    /// Reads a page of each feed that has room, all at once. Takes out the events up to the time that every feed has then reached.
    fn read_feeds(&mut self, feeds: &[Mutex<Buffered>], end: Timestamp) -> Result<(VecDeque<Event>, Timestamp)> {
        self.connect(feeds.iter().map(|it| it.lock().name.clone()));
        let reached = || feeds.iter().map(|it| it.lock().feed.complete_through()).min().unwrap_or(end);
        let before = reached();
        let is_due = |buffered: &&Mutex<Buffered>| {
            let Buffered { feed, bytes, .. } = &*buffered.lock();
            feed.complete_through() < end && (*bytes < BUFFERED_BYTES_MAX || feed.complete_through() == before)
        };
        let (couriers, shared) = (&self.couriers, &self.shared);
        let read = |(): &mut (), buffered: &&Mutex<Buffered>, _: &_| {
            let Buffered { name, feed, events, bytes } = &mut *buffered.lock();
            let earlier = (feed.complete_through(), events.len());
            feed.read(&couriers[name], end, |event| {
                *bytes += event.as_bytes().len();
                Event::read(event).map(|event| events.push_back(event))
            })?;
            if earlier != (feed.complete_through(), events.len()) {
                *shared.progressed.lock() = Instant::now();
            }
            Ok(())
        };
        share(&Vec::from_iter(feeds.iter().filter(is_due)), u16::MAX, |_| Ok(()), read)?;
        let (through, mut taken) = (reached(), Vec::new());
        for buffered in feeds {
            let Buffered { events, bytes, .. } = &mut *buffered.lock();
            let count = events.partition_point(|event| event.time <= through);
            taken.extend(events.drain(..count).inspect(|event| *bytes -= event.bytes));
        }
        taken.sort_by(|one, other| one.place().cmp(&other.place()));
        Ok((taken.into(), through))
    }

    /// What has committed since the bookmarks or, with a time, all that may have by then. It also gives the next bookmarks.
    fn read_ledgers(&mut self, bookmarks: &Bookmarks, time: Option<Timestamp>) -> Result<(Gains, Bookmarks)> {
        let groups = Vec::from_iter(self.groups.iter().cloned().chain([CATALOG.to_owned()]));
        self.connect(groups.iter().cloned());
        let (gains, couriers, shared) = (Mutex::new(Gains::default()), &self.couriers, &self.shared);
        let follow = |group: &String, bookmark: Option<&String>| {
            let next = follow_outcomes(&couriers[group], group, bookmark, time, |reply| {
                *shared.progressed.lock() = Instant::now();
                let mut gains = gains.lock();
                // The routers of 0.5.0 give no fences.
                let listed = [documents(reply, "documents")?, documents(reply, "fences").unwrap_or_default()];
                gains.documents.extend(listed.into_iter().flatten().map(ToOwned::to_owned));
                gains.prepared.add_prepared(reply)?;
                gains.blocks.add_listed(reply)
            });
            anyhow::Ok(next?.map(|next| (group.clone(), next)))
        };
        let next = share(&groups, u16::MAX, |_| Ok(()), |(), group, _| follow(group, bookmarks.get(group)))?;
        let mut next = Bookmarks::from_iter(next.into_iter().flatten());
        // The catalog has taken over the ledger of a group that was removed meanwhile.
        if next.len() < groups.len() {
            let again = follow(&CATALOG.to_owned(), next.get(CATALOG))?;
            next.extend(again);
        }
        Ok((gains.into_inner(), next))
    }

    fn connect(&mut self, groups: impl Iterator<Item = String>) {
        for group in groups {
            let number = self.couriers.len();
            self.couriers.entry(group).or_insert_with(|| Courier::start(self.source.clone(), number));
        }
    }

    fn send(&self, step: Step) -> Result<()> {
        send(&self.sender, step)
    }
}

fn send(sender: &SyncSender<Result<Step>>, step: Step) -> Result<()> {
    sender.send(Ok(step)).map_err(|_| anyhow!("the applier has stopped"))
}
