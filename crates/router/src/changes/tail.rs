//! The latest events, which a router reads once for all its streams. So a primary's work follows routers, and not watchers.
//!
//! One thread extends the tail, for as long as any stream has lately used it. It waits for no stream: one that falls off the
//! end reads the groups for itself until it has caught up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use waybill_protocol::{Instant, Position, Timestamp};

use super::{Changes, Chore, Event, Merge, Watched};
use crate::error::{Cause, is_transient};
use crate::runtime::lock;

/// From the start of one round of requests to the next. Each costs every primary one small request.
const ROUND_PERIOD: Duration = Duration::from_millis(15);
/// Within a round, a group whose prepared transaction holds rows back is asked again this soon.
const HURRY_PERIOD: Duration = Duration::from_millis(3);
/// No thread can wake another, so each that has waiting streams looks this often.
const LOOK_PERIOD: Duration = Duration::from_millis(2);
const TAIL_BYTES_MAX: usize = 32 << 20;
const UNUSED_TIME_MAX: Duration = Duration::from_secs(5);
/// Bounds how long the lock is held, and what one stream keeps.
const TAKEN_EVENTS_MAX: usize = 2000;
const TAKEN_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Tail {
    /// All from `start` up to `end` that some interest covers.
    events: VecDeque<Arc<Event>>,
    start: Position,
    end: Position,
    bytes: usize,
    plain_bytes_max: usize,
    /// Some stream has used `Event::plain`, so room is left for that.
    is_filtered: bool,
    /// How many events it has ever been given.
    count: u64,
    /// No group has been asked for anything later. Absent while no thread is extending it.
    asked_through: Option<Timestamp>,
    interests: BTreeMap<String, Interest>,
    /// The router's time when a stream last looked.
    wanted_through: Timestamp,
    /// As `vouchings_heard` gave it when the tail began. It ends at the next.
    vouchings: u64,
}

struct Interest {
    /// Earlier pages were asked for without it.
    from: Position,
    used: Instant,
}

/// One thread's streams that have had all of the tail.
#[derive(Default)]
pub(super) struct Waiters {
    by_scope: BTreeMap<String, Vec<oneshot::Sender<()>>>,
    /// They have been woken for this many of the tail's events.
    seen: u64,
}

/// What a stream has taken from the tail.
pub(crate) struct Taken {
    pub(crate) events: Vec<Arc<Event>>,
    pub(crate) next: Position,
    /// If there is no more: the tail's count of events.
    pub(crate) ends_at: Option<u64>,
}

impl Tail {
    pub(super) fn lag(&self) -> Duration {
        let lag = self.wanted_through.to_unix().saturating_sub(self.end.time.to_unix());
        self.asked_through.map_or(Duration::ZERO, |_| lag)
    }

    fn take(&self, watched: &Watched, from: &Position) -> Taken {
        let mut taken = Taken { events: Vec::new(), next: from.max(&self.end).clone(), ends_at: Some(self.count) };
        let (first, mut bytes) = (self.events.partition_point(|event| event.position < *from), 0);
        for (passed, event) in self.events.range(first..).enumerate() {
            // Never among the events of one row of the catalog, which a merge could not go on from.
            let is_new_row = || self.events[first + passed - 1].position < event.row_position();
            if (passed >= TAKEN_EVENTS_MAX || bytes >= TAKEN_BYTES_MAX) && is_new_row() {
                (taken.next, taken.ends_at) = (event.row_position(), None);
                break;
            }
            if event.is_within(watched) {
                bytes += event.bytes();
                taken.events.push(event.clone());
            }
        }
        taken
    }

    /// The scopes to ask for.
    fn begin_round(&mut self, now: Instant, through: Timestamp) -> BTreeSet<String> {
        self.interests.retain(|_, interest| now - interest.used < UNUSED_TIME_MAX);
        self.asked_through = self.asked_through.max(Some(through));
        self.interests.keys().cloned().collect()
    }

    fn extend(&mut self, events: Vec<Arc<Event>>, end: Position) {
        self.bytes += events.iter().map(|event| event.bytes()).sum::<usize>();
        self.plain_bytes_max += events.iter().map(|event| event.plain_bytes_max()).sum::<usize>();
        (self.count, self.end) = (self.count + events.len() as u64, end);
        self.events.extend(events);
        while self.bytes + usize::from(self.is_filtered) * self.plain_bytes_max > TAIL_BYTES_MAX
            && let Some(oldest) = self.events.pop_front()
        {
            (self.bytes, self.start) = (self.bytes - oldest.bytes(), oldest.position.just_after());
            self.plain_bytes_max -= oldest.plain_bytes_max();
        }
    }

    /// The scopes that the events after the first `seen` are in. Nothing if some of those have gone already.
    fn scopes_since(&self, seen: u64) -> Option<BTreeSet<&str>> {
        let first = self.events.len().checked_sub((self.count - seen) as usize)?;
        let namespaces = self.events.range(first..).flat_map(|event| event.namespaces());
        Some(namespaces.flat_map(|it| ["", it.split('.').next().unwrap_or_default(), it]).collect())
    }
}

impl Changes {
    /// Nothing if the tail does not reach back so far.
    pub(crate) fn take_from_tail(&self, watched: &Watched, from: &Position, uses_plain: bool) -> Option<Taken> {
        let (mut tail, used, time) = (lock(&self.process().tail), self.now().instant, self.floor());
        let vouchings = self.vouchings_heard();
        if tail.asked_through.is_none() {
            tail.vouchings = vouchings;
            let start = Position::end_of(time);
            (tail.start, tail.end, tail.asked_through) = (start.clone(), start.clone(), Some(time));
            self.start_chore(Chore::ExtendTail, async |worker| {
                let ended = worker.extend_tail(Merge::new(start)).await;
                // Each stream then finds out for itself whether the failure concerns it.
                let mut tail = lock(&worker.process().tail);
                *tail = Tail { count: tail.count + 1, ..Tail::default() };
                ended
            });
        }
        if !tail.interests.contains_key(&watched.name) {
            let from = Position::end_of(tail.asked_through?);
            tail.interests.insert(watched.name.clone(), Interest { from, used });
        }
        tail.wanted_through = time;
        tail.is_filtered |= uses_plain;
        let interest = tail.interests.get_mut(&watched.name)?;
        interest.used = used;
        (*from >= interest.from && *from >= tail.start && tail.vouchings == vouchings).then(|| tail.take(watched, from))
    }

    async fn extend_tail(&self, mut merge: Merge) -> Result<(), Cause> {
        loop {
            let (began, through) = (self.now().instant, self.floor());
            let scopes = lock(&self.process().tail).begin_round(began, through);
            if scopes.is_empty() || lock(&self.process().tail).vouchings != self.vouchings_heard() {
                return Ok(());
            }
            let (mut due, mut read) = (began + ROUND_PERIOD, merge.advance(self, &scopes, through).await);
            loop {
                match read {
                    Ok(events) => {
                        if !events.is_empty() && merge.position().time.after(ROUND_PERIOD) < through {
                            due = began;
                        }
                        lock(&self.process().tail).extend(events, merge.position().clone());
                    }
                    Err(cause) if is_transient(cause.code) => break,
                    Err(cause) => return Err(cause),
                }
                if merge.bytes() == 0 || self.now().instant + HURRY_PERIOD >= due {
                    break;
                }
                self.sleep(HURRY_PERIOD).await;
                read = merge.hurry(self, &scopes, through).await;
            }
            self.sleep(due - self.now().instant).await;
        }
    }

    /// Returns when the tail may have more for this scope than its first `count` events, or sooner.
    pub(crate) async fn await_tail(&self, watched: &Watched, count: u64, until: Instant) {
        let (sender, woken) = oneshot::channel();
        {
            let mut waiters = self.local().waiters.borrow_mut();
            if waiters.by_scope.is_empty() {
                waiters.seen = count;
            }
            waiters.by_scope.entry(watched.name.clone()).or_default().push(sender);
        }
        self.start_chore(Chore::WakeWaiters, async |worker| {
            while worker.wake_waiters() {
                worker.sleep(LOOK_PERIOD).await;
            }
            Ok(())
        });
        self.until(until.min(self.now().instant + UNUSED_TIME_MAX / 4), pin!(woken)).await;
    }

    /// Whether any are left.
    fn wake_waiters(&self) -> bool {
        let (tail, mut waiters) = (lock(&self.process().tail), self.local().waiters.borrow_mut());
        let news = tail.scopes_since(std::mem::replace(&mut waiters.seen, tail.count));
        // Dropping a sender wakes its stream.
        waiters.by_scope.retain(|scope, senders| {
            senders.retain(|sender| !sender.is_canceled());
            !senders.is_empty() && news.as_ref().is_some_and(|news| !news.contains(scope.as_str()))
        });
        !waiters.by_scope.is_empty()
    }
}
