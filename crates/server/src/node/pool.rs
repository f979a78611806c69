//! Threads that work for a primary. Each is started when first needed, and sleeps without polling.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use waybill_node::Activity;

use super::watchdog;

/// As much as the node's own thread has, since they evaluate the same queries.
const STACK_BYTES: usize = 8 << 20;

type Work = Box<dyn FnOnce(&Activity) + Send>;

#[derive(Clone)]
pub(super) struct Pool(Arc<Shared>);

struct Shared {
    name: &'static str,
    state: Mutex<State>,
    has_finished: Condvar,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Work>,
    /// When each piece of work that is running began, oldest first.
    running: Vec<Instant>,
    running_max: usize,
    threads: usize,
    /// The last to fall asleep is the first to be woken, since its processor's cache is the warmest.
    asleep: Vec<Thread>,
    worked: Duration,
    /// A thread has been woken or started, and has yet to look at the queue.
    is_rousing: bool,
}

impl Pool {
    pub(super) fn new(name: &'static str, running_max: usize) -> Self {
        let state = Mutex::new(State { running_max, ..State::default() });
        Self(Arc::new(Shared { name, state, has_finished: Condvar::new() }))
    }

    pub(super) fn run(&self, work: impl FnOnce(&Activity) + Send + 'static) {
        let mut state = self.0.state.lock();
        state.queue.push_back(Box::new(work));
        self.0.rouse(state);
    }

    pub(super) fn set_running_max(&self, running_max: usize) {
        let mut state = self.0.state.lock();
        state.running_max = running_max;
        self.0.rouse(state);
    }

    /// By all its threads together.
    pub(super) fn time_worked(&self) -> Duration {
        self.0.state.lock().worked
    }

    /// Waits for whatever had been running for longer than `patience` at `now`.
    pub(super) fn await_overdue(&self, now: Instant, patience: Duration) {
        let is_overdue = |state: &mut State| state.running.first().is_some_and(|&began| began + patience < now);
        self.0.has_finished.wait_while(&mut self.0.state.lock(), is_overdue);
    }
}

impl Shared {
    /// One thread at a time, which rouses the next. So the node's own thread pays for one wake-up, however much it hands over.
    fn rouse(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        if state.is_rousing || state.queue.is_empty() || state.running.len() >= state.running_max {
            return;
        }
        state.is_rousing = true;
        if let Some(sleeper) = state.asleep.pop() {
            drop(state);
            return sleeper.unpark();
        }
        let shared = self.clone();
        match std::thread::Builder::new().name(self.name.into()).stack_size(STACK_BYTES).spawn(move || shared.serve()) {
            Ok(_) => state.threads += 1,
            Err(error) => {
                assert!(state.threads > 0, "cannot start a worker's thread: {error}");
                state.is_rousing = false;
            }
        }
    }

    fn serve(self: Arc<Self>) {
        let activity = Activity::default();
        watchdog::watch(activity.clone());
        let (thread, mut state) = (std::thread::current(), self.state.lock());
        state.is_rousing = false;
        loop {
            let has_room = state.running.len() < state.running_max;
            let Some(work) = state.queue.pop_front_if(|_| has_room) else {
                state.asleep.push(thread.clone());
                while state.asleep.iter().any(|sleeper| sleeper.id() == thread.id()) {
                    MutexGuard::unlocked(&mut state, std::thread::park);
                }
                state.is_rousing = false;
                continue;
            };
            let began = Instant::now();
            state.running.push(began);
            self.rouse(state);
            work(&activity);
            state = self.state.lock();
            let place = state.running.partition_point(|&other| other < began);
            state.running.remove(place);
            state.worked += began.elapsed();
            self.has_finished.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[test]
    fn all_work_is_done_by_as_many_threads_at_once_as_are_allowed_and_no_more() {
        let (pool, together, done) = (Pool::new("test", 3), Arc::new(Barrier::new(3)), Arc::new(AtomicUsize::new(0)));
        for round in 1..=200 {
            for _ in 0..9 {
                let (together, done) = (together.clone(), done.clone());
                pool.run(move |_| {
                    together.wait();
                    done.fetch_add(1, SeqCst);
                });
            }
            let has_work = |state: &mut State| !state.running.is_empty() || !state.queue.is_empty();
            pool.0.has_finished.wait_while(&mut pool.0.state.lock(), has_work);
            assert_eq!((done.load(SeqCst), pool.0.state.lock().threads), (9 * round, 3));
        }
    }
}
