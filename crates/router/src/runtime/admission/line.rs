//! A line of one thread's tasks, in the order of their keys and then of their arrivals. What they wait for is its owner's business.
//!
//! Invariant: a task is in line for exactly as long as it holds its `Place`, so one that is cancelled holds up nobody.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

#[derive(Default)]
pub(crate) struct Line<K: Ord>(Rc<RefCell<State<K>>>);

#[derive(Default)]
struct State<K> {
    waiters: BTreeMap<(K, u64), Waiter>,
    arrivals: u64,
    /// How often `call` has run.
    calls: u64,
    wakes_ends: bool,
}

#[derive(Default)]
struct Waiter {
    waker: Option<Waker>,
    /// The latest call that named it.
    called_in: Option<u64>,
}

/// Dropping it leaves the line.
pub(crate) struct Place<K: Ord> {
    line: Rc<RefCell<State<K>>>,
    rank: (K, u64),
}

/// Where a task is in its line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    /// The latest `call` named it.
    pub(crate) is_called: bool,
    pub(crate) is_first: bool,
    pub(crate) is_last: bool,
}

impl<K: Ord + Copy + Default> Line<K> {
    /// Whenever a task leaves it, the first and the last that remain are woken.
    pub(crate) fn served_at_both_ends() -> Self {
        Self(Rc::new(RefCell::new(State { wakes_ends: true, ..State::default() })))
    }

    pub(crate) fn join(&self, key: K) -> Place<K> {
        let mut state = self.0.borrow_mut();
        state.arrivals += 1;
        let rank = (key, state.arrivals);
        state.waiters.insert(rank, Waiter::default());
        Place { line: self.0.clone(), rank }
    }

    pub(crate) fn len(&self) -> usize {
        self.0.borrow().waiters.len()
    }

    /// Wakes the first `count`. Any others that were called before no longer are.
    pub(crate) fn call(&self, count: usize) {
        let State { waiters, calls, .. } = &mut *self.0.borrow_mut();
        *calls += 1;
        for waiter in waiters.values_mut().take(count) {
            waiter.called_in = Some(*calls);
            waiter.wake();
        }
    }
}

impl<K: Ord> Place<K> {
    /// Tries `go` now, and again whenever the task is woken, until it gives something. The task keeps its place.
    pub(crate) async fn wait<T>(&self, mut go: impl FnMut(Position) -> Option<T>) -> T {
        poll_fn(|context| go(self.position(context.waker())).map_or(Poll::Pending, Poll::Ready)).await
    }

    fn position(&self, waker: &Waker) -> Position {
        let State { waiters, calls, .. } = &mut *self.line.borrow_mut();
        let [is_first, is_last] = [waiters.keys().next(), waiters.keys().next_back()].map(|it| it == Some(&self.rank));
        let waiter = waiters.get_mut(&self.rank).expect("a place stays in line until it is dropped");
        waiter.waker = Some(waker.clone());
        Position { is_called: waiter.called_in == Some(*calls), is_first, is_last }
    }
}

impl<K: Ord> Drop for Place<K> {
    fn drop(&mut self) {
        let State { waiters, wakes_ends, .. } = &mut *self.line.borrow_mut();
        assert!(waiters.remove(&self.rank).is_some(), "arrival {} has left its line twice", self.rank.1);
        if *wakes_ends {
            [waiters.values().next(), waiters.values().next_back()].into_iter().flatten().for_each(Waiter::wake);
        }
    }
}

impl Waiter {
    fn wake(&self) {
        self.waker.iter().for_each(Waker::wake_by_ref);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::SeqCst;
    use std::task::Wake;

    use super::*;

    #[derive(Default)]
    struct Woken(AtomicBool);

    impl Wake for Woken {
        fn wake(self: Arc<Self>) {
            self.0.store(true, SeqCst);
        }
    }

    /// Also gives whether it has been woken since it was last looked at.
    fn look((place, woken): &(Place<u8>, Arc<Woken>)) -> (Position, bool) {
        (place.position(&woken.clone().into()), woken.0.swap(false, SeqCst))
    }

    fn join<const N: usize>(line: &Line<u8>, keys: [u8; N]) -> [(Place<u8>, Arc<Woken>); N] {
        let tasks = keys.map(|key| (line.join(key), Arc::default()));
        tasks.iter().for_each(|task| _ = look(task));
        tasks
    }

    #[test]
    fn a_call_names_the_first_by_key_and_then_by_arrival_and_replaces_the_last() {
        let line = Line::default();
        let tasks = join(&line, [2, 1, 2]);
        let called = || tasks.each_ref().map(look).map(|(position, is_woken)| (position.is_called, is_woken));
        line.call(2);
        assert_eq!(called(), [(true, true), (true, true), (false, false)]);
        let [ahead] = join(&line, [0]);
        assert!(!look(&ahead).0.is_called);
        line.call(2);
        assert_eq!(called(), [(false, false), (true, true), (false, false)]);
    }

    #[test]
    fn a_task_that_leaves_wakes_both_ends_if_the_line_is_served_there() {
        for (line, wakes) in [(Line::served_at_both_ends(), true), (Line::default(), false)] {
            let [first, rest @ ..] = join(&line, [0; 4]);
            drop(first);
            let seen = rest.each_ref().map(look).map(|(it, is_woken)| (it.is_first, it.is_last, is_woken));
            assert_eq!((line.len(), seen), (3, [(true, false, wakes), (false, false, false), (false, true, wakes)]));
        }
    }
}
