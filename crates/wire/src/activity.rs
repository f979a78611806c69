//! What each connection is doing, where any thread can see it: for `currentOp`, `killOp` and `serverStatus`.
//!
//! A command touches only its own connection's record, so threads contend for nothing until someone looks.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::future::{Future, poll_fn};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use waybill_document::{Code, Error};
use waybill_protocol::Instant;
use waybill_router::{Account, Peer, Result};

use crate::commands::{Command, Handler, Kind, post_long_operations};
use crate::connection::Connection;
use crate::frontend::Frontend;

/// Threads never wake each other, so each looks this often for commands of its own that have been killed.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
const POST_INTERVAL: Duration = Duration::from_millis(400);

/// As `serverStatus` names them: first its `opcounters`, and then its `network`.
pub(crate) const COUNTERS: [&str; 9] =
    ["insert", "query", "update", "delete", "getmore", "command", "bytesIn", "bytesOut", "numRequests"];
pub(crate) const OPCOUNTERS: usize = 6;

/// Those of a whole process.
#[derive(Default)]
pub(crate) struct Activities {
    /// By each connection's serial number.
    open: Mutex<BTreeMap<u64, Arc<Activity>>>,
    /// Of the connections that have closed.
    past_counts: [AtomicU64; COUNTERS.len()],
    kills: AtomicU64,
    posting: Mutex<Posting>,
}

#[derive(Default)]
struct Posting {
    due: Instant,
    is_under_way: bool,
    /// The catalog may hold a bulletin of this router's.
    has_posted: bool,
}

#[derive(Default)]
pub(crate) struct Activity {
    peer: Mutex<Arc<Peer>>,
    running: Mutex<Option<InProgress>>,
    is_killed: AtomicBool,
    commands: AtomicU64,
    counts: [AtomicU64; COUNTERS.len()],
}

#[derive(Clone)]
pub(crate) struct InProgress {
    /// Counts the connection's commands, so that a late `killOp` spares the next.
    pub(crate) number: u64,
    pub(crate) command: &'static Command,
    pub(crate) body: Bytes,
    pub(crate) started: Instant,
    pub(crate) account: Option<Arc<Account>>,
}

/// The part of a connection's record that stays on its thread.
#[derive(Default)]
pub(crate) struct Tracker {
    pub(crate) activity: Arc<Activity>,
    task: OnceCell<Waker>,
}

/// A thread's schedule.
#[derive(Default)]
pub(crate) struct Review {
    due: Instant,
    kills_seen: u64,
}

/// Takes the command off its connection's record when it is dropped.
pub(crate) struct Tracked<'a>(&'a Tracker, &'static Command);

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("another thread of this router has panicked")
}

impl Activities {
    pub(crate) fn open(&self, connection: &Connection) {
        lock(&self.open).insert(connection.serial, connection.tracker.activity.clone());
    }

    pub(crate) fn close(&self, connection: &Connection) {
        let mut open = lock(&self.open);
        open.remove(&connection.serial);
        for (total, count) in self.past_counts.iter().zip(&connection.tracker.activity.counts) {
            total.fetch_add(count.load(Relaxed), Relaxed);
        }
    }

    /// The commands that started by then, each with its connection's number and record.
    pub(crate) fn started_by(&self, time: Instant) -> Vec<(u64, Arc<Activity>, InProgress)> {
        let open = lock(&self.open);
        let running = open.iter().filter_map(|(&serial, activity)| {
            let running = lock(&activity.running).as_ref().filter(|running| running.started <= time).cloned()?;
            Some((serial, activity.clone(), running))
        });
        running.collect()
    }

    /// In the order of `COUNTERS`.
    pub(crate) fn counts(&self) -> [u64; COUNTERS.len()] {
        let open = lock(&self.open);
        let of = |place: usize| open.values().map(move |activity| activity.counts[place].load(Relaxed));
        std::array::from_fn(|place| self.past_counts[place].load(Relaxed) + of(place).sum::<u64>())
    }

    pub(crate) fn kill(&self, connection: u64, number: u64) {
        let Some(activity) = lock(&self.open).get(&connection).cloned() else { return };
        let running = lock(&activity.running);
        if running.as_ref().is_some_and(|running| running.number == number) {
            activity.is_killed.store(true, Relaxed);
            self.kills.fetch_add(1, std::sync::atomic::Ordering::Release);
        }
    }
}

impl Activity {
    pub(crate) fn peer(&self) -> Arc<Peer> {
        lock(&self.peer).clone()
    }

    pub(crate) fn set_peer(&self, peer: Peer) {
        *lock(&self.peer) = Arc::new(peer);
    }

    pub(crate) fn application(&self) -> Option<String> {
        lock(&self.peer).application.clone()
    }

    pub(crate) fn is_killed(&self) -> bool {
        self.is_killed.load(Relaxed)
    }
}

impl Connection {
    pub(crate) fn track(&self, command: &'static Command, body: &Bytes) -> Tracked<'_> {
        let tracker = &self.tracker;
        match command.name {
            // These count their statements.
            "insert" | "update" | "delete" => {}
            "find" => tracker.count("query", 1),
            "getMore" => tracker.count("getmore", 1),
            _ => tracker.count("command", 1),
        }
        // A driver's monitor asks to be kept waiting, and a login is nobody else's business. What is recorded may be
        // written to the catalog, which an unauthenticated client must not be able to cause.
        if !matches!(command.kind, Kind::Handshake | Kind::Login) && !self.is_unauthenticated_client() {
            let number = tracker.activity.commands.fetch_add(1, Relaxed) + 1;
            let (started, account) = (self.host.worker.now().instant, self.login.borrow().account.clone());
            let running = InProgress { number, command, body: body.clone(), started, account };
            *lock(&tracker.activity.running) = Some(running);
        }
        Tracked(tracker, command)
    }
}

impl Tracker {
    pub(crate) fn of(activity: Arc<Activity>) -> Self {
        Self { activity, task: OnceCell::new() }
    }

    pub(crate) fn count(&self, counter: &str, more: usize) {
        if let Some(place) = COUNTERS.iter().position(|name| *name == counter) {
            // Only this thread writes it.
            let count = &self.activity.counts[place];
            count.store(count.load(Relaxed) + more as u64, Relaxed);
        }
    }
}

impl Tracked<'_> {
    /// Stops waiting for `work` if the command is killed. A commit cannot be: its client would read that as an abort.
    pub(crate) async fn unless_killed<T>(&self, mut work: Pin<&mut impl Future<Output = Result<T>>>) -> Result<T> {
        poll_fn(|context| {
            self.0.task.get_or_init(|| context.waker().clone());
            if self.0.activity.is_killed() && matches!(self.1.handler, Handler::Operation(_)) {
                return Poll::Ready(Err(Error::new(Code::Interrupted, "operation was interrupted").into()));
            }
            work.as_mut().poll(context)
        })
        .await
    }
}

impl Drop for Tracked<'_> {
    fn drop(&mut self) {
        let mut running = lock(&self.0.activity.running);
        *running = None;
        self.0.activity.is_killed.store(false, Relaxed);
    }
}

impl Frontend {
    /// Wakes this thread's killed commands, and sees that other routers hear of the process's long ones.
    pub(crate) fn review(&mut self) {
        let (now, activities) = (self.host.worker.now().instant, &self.host.shared.activities);
        if now < self.review.due {
            return;
        }
        let kills = activities.kills.load(std::sync::atomic::Ordering::Acquire);
        if std::mem::replace(&mut self.review, Review { due: now + REVIEW_INTERVAL, kills_seen: kills }).kills_seen
            != kills
        {
            let trackers = self.connections.values().map(|(connection, _)| &connection.tracker);
            trackers.filter(|it| it.activity.is_killed()).filter_map(|it| it.task.get()).for_each(Waker::wake_by_ref);
        }
        let mut posting = lock(&activities.posting);
        if now >= posting.due && !posting.is_under_way {
            (posting.due, posting.is_under_way) = (now + POST_INTERVAL, true);
            let (host, had_posted) = (self.host.clone(), posting.has_posted);
            self.host.worker.spawn(async move {
                let has_posted = post_long_operations(&host, had_posted).await;
                let mut posting = lock(&host.shared.activities.posting);
                (posting.has_posted, posting.is_under_way) = (has_posted, false);
            });
        }
    }
}
