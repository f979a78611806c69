//! Simulated time: events in the order that they fall due, and in the order that they were scheduled among equals.

use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Debug)]
pub(crate) struct Agenda<E> {
    now: Duration,
    scheduled: u64,
    events: BTreeMap<(Duration, u64), E>,
}

impl<E> Default for Agenda<E> {
    fn default() -> Self {
        Self { now: Duration::ZERO, scheduled: 0, events: BTreeMap::new() }
    }
}

impl<E> Agenda<E> {
    pub(crate) fn now(&self) -> Duration {
        self.now
    }

    pub(crate) fn at(&mut self, time: Duration, event: E) {
        self.scheduled += 1;
        self.events.insert((time.max(self.now), self.scheduled), event);
    }

    pub(crate) fn after(&mut self, delay: Duration, event: E) {
        self.at(self.now + delay, event);
    }

    /// Moves time on to the next event, or to `limit` if that comes first.
    pub(crate) fn next(&mut self, limit: Duration) -> Option<E> {
        match self.events.first_entry().filter(|entry| entry.key().0 <= limit) {
            Some(entry) => {
                self.now = entry.key().0;
                Some(entry.remove())
            }
            None => {
                self.now = self.now.max(limit);
                None
            }
        }
    }
}
