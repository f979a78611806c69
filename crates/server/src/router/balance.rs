//! Which of a router's threads serve its clients.
//!
//! A thread batches only its own clients' requests, and pays for every sleep. So a few busy threads cost the router and
//! its groups less than many idle ones. Clients therefore gather on the first threads, and one that is full
//! passes some of its own on. journal/decisions/threads-follow-the-load.md has the measurements.
//!
//! Invariant: clients go only to a thread that reaches as many primaries as any other. One that cannot make its links is
//! idle, and would otherwise draw them all.
//!
//! A *load* is the part of its time that a thread spends working.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// A burst gets another thread this often.
const WINDOW: Duration = Duration::from_millis(25);
/// A busy thread may still have room, since its batches grow. It is full if its clients also queue, which turns of this
/// length show, or if it stays busy for `BUSY_TIME_MAX`.
const LONG_TURN: Duration = Duration::from_millis(2);
const BUSY_TIME_MAX: Duration = Duration::from_millis(200);
const BUSY: f64 = 0.94;
/// A thread gives up its clients if that would fill no earlier one beyond this.
const PACKED: f64 = 0.8;
/// A smaller difference is not worth evening out.
const IMBALANCE_MIN: f64 = 0.25;
const MEAN_HALF_LIFE: Duration = Duration::from_millis(500);
/// No thread gives up its clients for this long after any has had to share its own, or they would go back and forth.
const HOLD_DOWN: Duration = Duration::from_secs(2);

/// What the threads of one router know of each other.
#[derive(Clone)]
pub(super) struct Loads {
    threads: Arc<Mutex<Threads>>,
    more_started: Arc<Condvar>,
}

struct Threads {
    /// Those that have been started. The rest have no links, and so cost the groups nothing.
    started: Vec<Load>,
    count_max: usize,
    gather_from: Instant,
}

#[derive(Clone, Copy, Default)]
struct Load {
    latest: f64,
    mean: f64,
    primaries: usize,
}

/// What a thread's links allow.
#[derive(Clone, Copy)]
pub(super) struct Connectivity {
    /// That answer it.
    pub primaries: usize,
    /// How many threads the process has descriptors for.
    pub threads_max: usize,
}

/// One thread's end.
pub(super) struct Balance {
    loads: Loads,
    own: usize,
    window: u64,
    window_began: Instant,
    /// The end of the last window in which it was not busy.
    rested_at: Instant,
    worked: Duration,
    /// The part of that in which clients were queueing.
    worked_behind: Duration,
    requests: u32,
    surplus: Option<Surplus>,
}

/// What a thread has still to pass on in this window.
struct Surplus {
    to: usize,
    requests: f64,
}

/// One client's requests in the latest window in which it had any, and in the one before that.
#[derive(Default)]
pub(super) struct RequestCounts {
    window: u64,
    latest: u32,
    earlier: u32,
}

impl Loads {
    pub(super) fn new(count_max: usize, now: Instant) -> Self {
        let started = vec![Load::default(); count_max.div_ceil(4).max(2).min(count_max)];
        Self {
            threads: Arc::new(Mutex::new(Threads { started, count_max, gather_from: now })),
            more_started: Arc::default(),
        }
    }

    /// The next after `last`, in rotation, of the first so many threads that may be given clients.
    pub(super) fn next_ready(&self, last: usize, count: usize) -> usize {
        let threads = self.threads.lock();
        threads.ready().take(count).min_by_key(|&thread| thread <= last).expect("some thread reaches the most")
    }

    pub(super) fn started(&self) -> usize {
        self.threads.lock().started.len()
    }

    pub(super) fn await_start(&self, own: usize) {
        self.more_started.wait_while(&mut self.threads.lock(), |threads| threads.started.len() <= own);
    }
}

impl Load {
    fn expected(&self) -> f64 {
        self.latest.max(self.mean)
    }
}

impl Threads {
    fn ready(&self) -> impl Iterator<Item = usize> {
        let most = self.started.iter().map(|load| load.primaries).max();
        (0..self.started.len()).filter(move |&thread| Some(self.started[thread].primaries) == most)
    }

    /// For a thread that is full: another to pass clients to, and what part of its requests.
    fn spread(&mut self, own: usize, threads_max: usize, now: Instant) -> Option<(usize, f64)> {
        self.gather_from = now + HOLD_DOWN;
        let latest = self.started[own].latest;
        let to = self.ready().find(|&other| self.started[other].latest < latest - IMBALANCE_MIN);
        let in_use = to.map_or_else(|| self.ready().count(), |to| to + 1);
        self.started.resize(threads_max.min(2 * in_use).clamp(self.started.len(), self.count_max), Load::default());
        to.map(|to| (to, (latest - self.started[to].latest) / 2.0 / latest))
    }

    /// Likewise, if the earlier threads have room for all of its clients.
    fn gather(&self, own: usize, now: Instant) -> Option<(usize, f64)> {
        let load = self.started[own].expected();
        let earlier = || self.ready().take_while(|&other| other < own);
        let room = |other: usize| (PACKED - self.started[other].expected()).max(0.0);
        if now < self.gather_from || earlier().map(room).sum::<f64>() <= load {
            return None;
        }
        match earlier().find(|&other| room(other) > load) {
            Some(to) => Some((to, f64::INFINITY)),
            None => earlier().map(|other| (other, room(other) / load)).max_by(|a, b| a.1.total_cmp(&b.1)),
        }
    }
}

impl Balance {
    pub(super) fn new(loads: Loads, own: usize, now: Instant) -> Self {
        let (worked, worked_behind) = Default::default();
        Self {
            loads,
            own,
            window: 0,
            window_began: now,
            rested_at: now,
            worked,
            worked_behind,
            requests: 0,
            surplus: None,
        }
    }

    pub(super) fn note_turn(&mut self, began: Instant, now: Instant, connectivity: impl FnOnce() -> Connectivity) {
        self.worked += now - began;
        if now - began >= LONG_TURN {
            self.worked_behind += now - began;
        }
        let span = now - self.window_began;
        if span < WINDOW {
            return;
        }
        let Connectivity { primaries, threads_max } = connectivity();
        let mut threads = self.loads.threads.lock();
        let (started, load) = (threads.started.len(), &mut threads.started[self.own]);
        (load.latest, load.primaries) = (self.worked.div_duration_f64(span), primaries);
        load.mean = load.latest + (load.mean - load.latest) / span.div_duration_f64(MEAN_HALF_LIFE).exp2();
        let surplus = |(to, part)| Surplus { to, requests: part * f64::from(self.requests.max(1)) };
        if load.latest <= BUSY {
            self.rested_at = now;
        }
        let has_queue = 2 * std::mem::take(&mut self.worked_behind) > self.worked;
        let is_full = load.latest > BUSY && (has_queue || now - self.rested_at >= BUSY_TIME_MAX);
        self.surplus = if is_full { threads.spread(self.own, threads_max, now) } else { threads.gather(self.own, now) }
            .map(surplus);
        (self.window, self.window_began, self.worked, self.requests) = (self.window + 1, now, Duration::ZERO, 0);
        if threads.started.len() > started {
            self.loads.more_started.notify_all();
        }
    }

    pub(super) fn note_request(&mut self, client: &mut RequestCounts) {
        client.advance(self.window);
        client.latest += 1;
        self.requests += 1;
    }

    /// The thread that this client is to go to, if any. One that brings most of the load stays, and the others leave it.
    pub(super) fn take_destination(
        &mut self,
        client: &mut RequestCounts,
        may_move: impl FnOnce() -> bool,
    ) -> Option<usize> {
        let surplus = self.surplus.as_mut()?;
        client.advance(self.window);
        let requests = f64::from(client.earlier);
        (requests < 2.0 * surplus.requests && may_move()).then(|| {
            surplus.requests -= requests.max(1.0);
            surplus.to
        })
    }
}

impl RequestCounts {
    fn advance(&mut self, window: u64) {
        if window != self.window {
            *self = Self { window, latest: 0, earlier: if window == self.window + 1 { self.latest } else { 0 } };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each client has a thread, and sends one request of some cost in every window.
    struct Model {
        now: Instant,
        threads: Vec<Balance>,
        clients: Vec<(usize, RequestCounts)>,
        /// These reach one primary fewer.
        refused: Vec<usize>,
    }

    fn has_links(thread: &Balance) -> bool {
        thread.own < 4 || thread.window >= 11
    }

    impl Model {
        fn new(clients: usize) -> Self {
            let now = Instant::now();
            let loads = Loads::new(16, now);
            let threads = (0..16).map(|own| Balance::new(loads.clone(), own, now)).collect();
            let clients = (0..clients).map(|it| (it % 4, RequestCounts::default())).collect();
            Self { now, threads, clients, refused: Vec::new() }
        }

        /// Returns how many times a client moved.
        fn run(&mut self, windows: usize, total_load: f64) -> usize {
            let (mut moves, cost) = (0, WINDOW.mul_f64(total_load / self.clients.len() as f64));
            for _ in 0..windows {
                let mut worked = [Duration::ZERO; 16];
                for (thread, counts) in &mut self.clients {
                    if let Some(to) = self.threads[*thread].take_destination(counts, || true) {
                        assert!(has_links(&self.threads[to]) && !self.refused.contains(&to));
                        (*thread, *counts, moves) = (to, RequestCounts::default(), moves + 1);
                    }
                    self.threads[*thread].note_request(counts);
                    worked[*thread] += cost;
                }
                self.now += WINDOW;
                for (thread, worked) in
                    self.threads.iter_mut().zip(worked).filter(|(it, _)| it.own < it.loads.started())
                {
                    let primaries =
                        if has_links(thread) { 6 - usize::from(self.refused.contains(&thread.own)) } else { 0 };
                    let connectivity = Connectivity { primaries, threads_max: usize::MAX };
                    thread.note_turn(self.now - worked.min(WINDOW), self.now, || connectivity);
                }
            }
            moves
        }

        fn in_use(&self) -> usize {
            std::collections::BTreeSet::from_iter(self.clients.iter().map(|(thread, _)| thread)).len()
        }
    }

    #[test]
    fn threads_follow_the_load_up_and_down_and_then_leave_their_clients_alone() {
        let mut model = Model::new(1000);
        for (load, windows, threads) in [(0.5, 8, 1..=1), (2.4, 8, 3..=4), (8.0, 60, 9..=14), (1.0, 400, 2..=2)] {
            model.run(windows, load);
            assert!(threads.contains(&model.in_use()), "{} threads for a load of {load}", model.in_use());
            model.run(400, load);
            assert_eq!(model.run(200, load), 0, "at a load of {load}");
        }
    }

    #[test]
    fn more_threads_start_if_all_are_full_from_the_outset() {
        let mut model = Model::new(1000);
        model.run(60, 8.0);
        assert!(model.in_use() > 8);
    }

    #[test]
    fn clients_neither_gather_on_nor_spread_to_a_thread_that_lacks_a_link() {
        let mut model = Model { refused: vec![0, 5], ..Model::new(1000) };
        model.run(20, 0.5);
        assert_eq!(model.in_use(), 2);
        model.run(200, 8.0);
        assert!(model.in_use() > 8);
    }

    #[test]
    fn a_few_costly_clients_get_a_thread_each() {
        let mut model = Model::new(3);
        model.run(10, 0.1);
        assert_eq!(model.in_use(), 1);
        model.run(30, 3.0);
        assert_eq!((model.in_use(), model.run(100, 3.0)), (3, 0));
    }
}
