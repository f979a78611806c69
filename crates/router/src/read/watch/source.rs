//! Where one stream's events come from: the router's tail, or while it is behind that, the groups.
//!
//! Invariant: what a stream has read for itself is counted as its client's memory, or else it keeps its turn at reading.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use waybill_document::Reservation;
use waybill_protocol::{Instant, Position, Timestamp};

use crate::changes::{Changes, Event, Merge, Ticket, Turn, Watched};
use crate::error::{Cause, is_transient};
use crate::operation::Operation;

/// A round of requests gets the first however short the client's wait, or such a client would never get anywhere. That doubles
/// up to the second while groups that can be reached take longer.
const ROUND_TIMES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(16)];
const STALLED_PAUSE: Duration = Duration::from_millis(15);
/// A round of requests that gives this much has probably left more.
const FAR_BEHIND_BYTES: usize = 512 << 10;

pub(super) struct EventSource {
    pub(super) watched: Watched,
    pub(super) events: VecDeque<Arc<Event>>,
    /// Where `events` end.
    next: Position,
    /// It was last rewound to this event, whose row may have earlier ones.
    first: Position,
    merge: Option<Merge>,
    /// Its stream filters by `Event::plain`.
    pub(super) uses_plain: bool,
    ticket: Option<Ticket>,
    turn: Option<Turn>,
    memory: Option<Reservation>,
    round_time: Duration,
    /// Whether it has read the groups, or taken events, for the present batch. That then ends on time, even if a pipeline drops them all.
    has_read: bool,
    is_far_behind: bool,
}

/// Enough to find an event again.
#[derive(Clone)]
pub(super) struct Bookmark {
    row: Position,
    event: Position,
}

impl Bookmark {
    pub(super) fn of(event: &Event) -> Self {
        Self { row: event.row_position(), event: event.position.clone() }
    }
}

impl EventSource {
    pub(super) fn new(watched: Watched, from: Timestamp, uses_plain: bool) -> Self {
        let (events, first, merge, ticket, turn, memory, has_read, is_far_behind) = Default::default();
        let (next, round_time) = (Position::start_of(from), ROUND_TIMES[0]);
        Self {
            watched,
            events,
            next,
            first,
            merge,
            uses_plain,
            ticket,
            turn,
            memory,
            round_time,
            has_read,
            is_far_behind,
        }
    }

    /// No event that is still to come is earlier.
    pub(super) fn time(&self) -> Timestamp {
        self.events.front().map_or(self.next.time, |event| event.position.time)
    }

    pub(super) fn bytes(&self) -> usize {
        let bytes = |event: &Arc<Event>| event.bytes() + usize::from(self.uses_plain) * event.plain_bytes_max();
        let list_bytes = self.events.capacity() * size_of::<Arc<Event>>();
        list_bytes + self.events.iter().map(bytes).sum::<usize>() + self.merge.as_ref().map_or(0, Merge::bytes)
    }

    /// Of the next event.
    pub(super) fn bookmark(&self) -> Bookmark {
        let unread = || Bookmark { row: self.next.clone(), event: self.first.clone() };
        self.events.front().map_or_else(unread, |event| Bookmark::of(event))
    }

    /// Returns to where it was before it was rewound. The batch has read nothing new so far.
    pub(super) fn skip_to(&mut self, bookmark: Bookmark) {
        self.rewind(Some(bookmark));
        self.has_read = false;
    }

    /// Lets go of all that it holds. It will go on from that event, or else from the next.
    pub(super) fn rewind(&mut self, to: Option<Bookmark>) {
        if let Some(Bookmark { row, event }) = to.or_else(|| self.events.front().map(|event| Bookmark::of(event))) {
            (self.next, self.first) = (row, event);
        }
        (self.events, self.merge, self.turn, self.memory) = Default::default();
    }

    /// Ends a batch, after which its cursor counts its `bytes`. The tail's events cost nothing to take again.
    pub(super) fn put_aside(&mut self) {
        if self.merge.is_none() {
            self.rewind(None);
        }
        (self.turn, self.memory, self.has_read) = Default::default();
    }

    /// Whether it is still behind the tail, and memory was not too short for what it has read.
    pub(super) fn may_be_kept(&self) -> bool {
        self.merge.is_some() && self.turn.is_none()
    }

    pub(super) fn should_read_ahead(&self) -> bool {
        self.is_far_behind && self.merge.is_some() && self.events.is_empty()
    }

    /// Gives a source that goes on from here with what has been read of the groups. This one is left as if it had been rewound.
    pub(super) fn split_off(&mut self) -> Self {
        assert!(self.events.is_empty(), "a source was split with events to give");
        let (next, first, merge) = (self.next.clone(), self.first.clone(), self.merge.take());
        let blank = Self::new(self.watched.clone(), next.time, self.uses_plain);
        Self { next, first, merge, round_time: self.round_time, ..blank }
    }

    /// Goes on as the source that `split_off` gave, which may have been filled since. `memory` counts what that holds.
    pub(super) fn rejoin(&mut self, ahead: Self, memory: Reservation) {
        assert!(self.events.is_empty(), "a source was filled while it was being read ahead");
        *self = Self { has_read: !ahead.events.is_empty(), memory: Some(memory), ..ahead };
    }

    /// Takes one step towards more events. False if it has waited until then in vain. One that `is_urgent` passes the queue.
    ///
    /// A group that cannot be reached is only a wait. An error would use up a driver's one attempt to resume.
    pub(super) async fn fill(&mut self, operation: &Operation, until: Instant, is_urgent: bool) -> Result<bool, Cause> {
        if self.turn.is_some() {
            self.rewind(None);
        }
        let (worker, before) = (&operation.worker, self.next.clone());
        // Its driver must soon be told to resume elsewhere.
        let until = if worker.is_giving_up() { worker.now().instant } else { until };
        if self.has_read && worker.now().instant >= until {
            return Ok(false);
        }
        if let Some(taken) = worker.take_from_tail(&self.watched, &self.next, self.uses_plain) {
            self.events.extend(taken.events.into_iter().filter(|event| event.position >= self.first));
            (self.next, self.merge, self.ticket, self.memory) = (taken.next, None, None, None);
            self.has_read |= !self.events.is_empty();
            let Some(count) = taken.ends_at.filter(|_| self.next == before) else { return Ok(true) };
            let may_wait = worker.now().instant < until;
            if may_wait {
                worker.await_tail(&self.watched, count, until).await;
            }
            return Ok(may_wait);
        }
        let bytes = self.bytes();
        self.memory.as_mut().map_or(Ok(()), |memory| memory.resize(bytes))?;
        let ticket = *self.ticket.get_or_insert_with(|| worker.queue_for_turn(operation.tenant));
        let Some(turn) = worker.await_turn_to_read(if is_urgent { ticket.at_front() } else { ticket }, until).await
        else {
            return Ok(false);
        };
        (self.ticket, self.memory, self.has_read) = (None, None, true);
        self.read_groups(worker).await?;
        let (share, bytes) = (operation.share(), self.bytes());
        self.is_far_behind = bytes >= FAR_BEHIND_BYTES;
        if share.is_tight(bytes) || self.memory.insert(share.reserve()).resize(bytes).is_err() {
            self.turn = Some(turn);
        }
        if self.next == before {
            worker.sleep(STALLED_PAUSE.min(until - worker.now().instant)).await;
        }
        Ok(!self.events.is_empty() || worker.now().instant < until)
    }

    async fn read_groups(&mut self, worker: &Changes) -> Result<(), Cause> {
        let merge = self.merge.get_or_insert_with(|| Merge::new(self.next.clone()));
        let scopes = [self.watched.name.clone()].into();
        loop {
            let limit = worker.now().instant + self.round_time;
            let round = worker.until(limit, pin!(merge.advance(worker, &scopes, worker.floor()))).await;
            let is_slow = round.is_none() && !merge.groups().any(|group| worker.is_troubled(group));
            self.round_time = if is_slow { ROUND_TIMES[1].min(2 * self.round_time) } else { ROUND_TIMES[0] };
            let events = match round {
                Some(Ok(events)) => events.into_iter(),
                Some(Err(cause)) if !is_transient(cause.code) => return Err(cause),
                _ => return Ok(()),
            };
            self.events.extend(events.filter(|event| event.position >= self.first && event.is_within(&self.watched)));
            self.next = merge.position().clone();
            if !self.events.is_empty() || merge.has_heard_all() {
                return Ok(());
            }
        }
    }
}
