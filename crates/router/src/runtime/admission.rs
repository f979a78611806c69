//! Past capacity, new work waits here, where it holds no locks.
//!
//! Without this every statement of a transaction queues behind all the commands of all clients. Locks are then held
//! so long that their holders are wounded, and reruns take the place of useful work.
//!
//! Invariant: nothing here waits for a client or a group. A place lapses by itself, so commands that are stuck behind a
//! lock or an election cannot shut out the rest, and a transaction that has begun never queues again.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use futures::channel::oneshot;
use waybill_protocol::Instant;

use crate::{Context, Mode, Worker};

/// Longer than a command usually takes when all places are full.
const LAPSES_AFTER: Duration = Duration::from_millis(25);

/// Hold it while the command runs.
pub struct Place {
    worker: Worker,
    number: u64,
}

pub(crate) struct Admission {
    places_max: usize,
    /// When each place lapses, oldest first. `None` once it has been given back.
    places: VecDeque<Option<Instant>>,
    first_number: u64,
    taken: usize,
    /// A connection has one command at a time, so `connections_max` bounds this.
    queue: VecDeque<oneshot::Sender<u64>>,
}

impl Worker {
    /// Waits for the command's turn, and takes the wait out of its time limit.
    pub async fn admit(&self, context: &mut Context) -> Place {
        let arrived = self.now().instant;
        let has_begun = matches!(context.mode, Mode::Transaction { start: false, .. });
        let turn = if has_begun { None } else { self.0.admission.borrow_mut().queue_if_full() };
        let mut number = None;
        if let Some(turn) = turn {
            number = match context.time_limit {
                Some(limit) => self.until(arrived + limit, pin!(turn)).await.and_then(Result::ok),
                None => turn.await.ok(),
            };
            context.time_limit = context.time_limit.map(|limit| limit.saturating_sub(self.now().instant - arrived));
        }
        let number = number.unwrap_or_else(|| self.0.admission.borrow_mut().take(self.now().instant));
        Place { worker: self.clone(), number }
    }
}

impl Admission {
    pub(crate) fn new(places_max: usize) -> Self {
        Self { places_max, places: VecDeque::new(), first_number: 0, taken: 0, queue: VecDeque::new() }
    }

    /// Forgets the places that have lapsed, and gives those that are free to the head of the queue.
    pub(crate) fn advance(&mut self, now: Instant) {
        while let Some(&place) = self.places.front().filter(|place| place.is_none_or(|lapses| lapses <= now)) {
            self.taken -= usize::from(place.is_some());
            self.places.pop_front();
            self.first_number += 1;
        }
        while self.taken < self.places_max
            && let Some(waiter) = self.queue.pop_front()
        {
            if !waiter.is_canceled() {
                _ = waiter.send(self.take(now));
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.queue.front().and(self.places.front().copied().flatten())
    }

    fn queue_if_full(&mut self) -> Option<oneshot::Receiver<u64>> {
        (self.taken >= self.places_max).then(|| {
            let (sender, turn) = oneshot::channel();
            self.queue.push_back(sender);
            turn
        })
    }

    fn take(&mut self, now: Instant) -> u64 {
        self.places.push_back(Some(now + LAPSES_AFTER));
        self.taken += 1;
        self.first_number + self.places.len() as u64 - 1
    }

    fn give_back(&mut self, number: u64, now: Instant) {
        if let Some(index) = number.checked_sub(self.first_number) {
            self.places[index as usize] = None;
            self.taken -= 1;
            self.advance(now);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.worker.0.admission.borrow_mut().give_back(self.number, self.worker.now().instant);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLACES: usize = 8;

    fn full(now: Instant) -> Admission {
        let mut admission = Admission::new(PLACES);
        for _ in 0..PLACES {
            assert!(admission.queue_if_full().is_none());
            admission.take(now);
        }
        admission
    }

    fn is_admitted(turn: &mut oneshot::Receiver<u64>) -> bool {
        turn.try_recv().unwrap().is_some()
    }

    #[test]
    fn a_freed_place_goes_to_the_first_that_still_waits() {
        let now = Instant::default();
        let mut admission = full(now);
        let [gone, mut second, mut third] = [(); 3].map(|()| admission.queue_if_full().unwrap());
        drop(gone);
        admission.give_back(7, now);
        assert!(is_admitted(&mut second));
        assert!(!is_admitted(&mut third));
    }

    #[test]
    fn stuck_commands_lose_their_places_and_free_no_others_when_they_end() {
        let mut admission = full(Instant::default());
        let mut turns: Vec<_> = (0..=PLACES).map(|_| admission.queue_if_full().unwrap()).collect();
        let later = admission.poll_timeout().unwrap();
        admission.advance(later);
        admission.give_back(0, later);
        assert_eq!(turns.iter_mut().map(is_admitted).filter(|&admitted| admitted).count(), PLACES);
    }
}
