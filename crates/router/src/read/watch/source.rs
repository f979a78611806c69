//! Where one stream's events come from: the router's tail, or while it is behind that, the groups.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use waybill_protocol::{Instant, Position, Timestamp};

use crate::changes::{Changes, Event, Merge, Watched};
use crate::error::{Cause, is_transient};

/// A round of requests gets this long however short the client's wait, or such a client would never get anywhere.
const ROUND_TIME_MIN: Duration = Duration::from_secs(2);
const STALLED_PAUSE: Duration = Duration::from_millis(15);

pub(super) struct EventSource {
    pub(super) watched: Watched,
    pub(super) events: VecDeque<Arc<Event>>,
    /// Where `events` end.
    next: Position,
    merge: Option<Merge>,
    /// Its stream filters by `Event::plain`.
    pub(super) uses_plain: bool,
}

impl EventSource {
    pub(super) fn new(watched: Watched, from: Timestamp, uses_plain: bool) -> Self {
        Self { watched, events: VecDeque::new(), next: Position::start_of(from), merge: None, uses_plain }
    }

    /// No event that is still to come is earlier.
    pub(super) fn time(&self) -> Timestamp {
        self.events.front().map_or(self.next.time, |event| event.position.time)
    }

    pub(super) fn bytes(&self) -> usize {
        let bytes = |event: &Arc<Event>| event.bytes() + usize::from(self.uses_plain) * event.plain_bytes_max();
        self.events.iter().map(bytes).sum::<usize>() + self.merge.as_ref().map_or(0, Merge::bytes)
    }

    /// Takes one step towards more events. False if it has waited until then in vain.
    ///
    /// A group that cannot be reached is only a wait. An error would use up a driver's one attempt to resume.
    pub(super) async fn fill(&mut self, worker: &Changes, until: Instant) -> Result<bool, Cause> {
        let before = self.next.clone();
        if let Some(taken) = worker.take_from_tail(&self.watched, &self.next, self.uses_plain) {
            self.events.extend(taken.events);
            (self.next, self.merge) = (taken.next, None);
            let Some(count) = taken.ends_at.filter(|_| self.next == before) else { return Ok(true) };
            let may_wait = worker.now().instant < until;
            if may_wait {
                worker.await_tail(&self.watched, count, until).await;
            }
            return Ok(may_wait);
        }
        let (merge, scopes) =
            (self.merge.get_or_insert_with(|| Merge::new(before.clone())), [self.watched.name.clone()].into());
        let limit = until.max(worker.now().instant + ROUND_TIME_MIN);
        let round = worker.until(limit, pin!(merge.advance(worker, &scopes, worker.floor()))).await;
        match round {
            Some(Ok(events)) => {
                self.events.extend(events.into_iter().filter(|event| event.is_within(&self.watched)));
                self.next = merge.position().clone();
                if !self.events.is_empty() || !merge.has_heard_all() {
                    return Ok(true);
                }
            }
            Some(Err(cause)) if !is_transient(cause.code) => return Err(cause),
            _ => {}
        }
        if self.next == before {
            worker.sleep(STALLED_PAUSE.min(until - worker.now().instant)).await;
        }
        Ok(worker.now().instant < until)
    }
}
