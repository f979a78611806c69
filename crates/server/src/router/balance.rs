//! Which of a router's threads serve its clients.
//!
//! A thread batches only its own clients' requests, and pays for every sleep. So a few busy threads cost the router and
//! its groups less than many idle ones. Clients therefore gather on the first threads, and one that is full
//! passes some of its own on. journal/decisions/threads-follow-the-load.md has the measurements.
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
/// A thread gets no clients until it has had this long to make its links.
const WARM_UP: Duration = Duration::from_millis(300);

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

#[derive(Clone, Copy)]
struct Load {
    latest: f64,
    mean: f64,
    ready_at: Instant,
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
        let started = vec![Load::idle(now); count_max.div_ceil(4).max(2).min(count_max)];
        Self {
            threads: Arc::new(Mutex::new(Threads { started, count_max, gather_from: now })),
            more_started: Arc::default(),
        }
    }

    /// How many of the first threads may be given clients.
    pub(super) fn ready(&self, now: Instant) -> usize {
        self.threads.lock().started.partition_point(|load| load.ready_at <= now)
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

    fn idle(ready_at: Instant) -> Self {
        Self { latest: 0.0, mean: 0.0, ready_at }
    }
}

impl Threads {
    fn ready(&self, now: Instant) -> usize {
        self.started.partition_point(|load| load.ready_at <= now)
    }

    /// For a thread that is full: another to pass clients to, and what part of its requests.
    fn spread(&mut self, own: usize, now: Instant) -> Option<(usize, f64)> {
        self.gather_from = now + HOLD_DOWN;
        let latest = self.started[own].latest;
        let has_room = |other: &Load| other.ready_at <= now && other.latest < latest - IMBALANCE_MIN;
        let to = self.started.iter().position(has_room);
        let in_use = to.map_or_else(|| self.ready(now), |to| to + 1);
        self.started.resize((2 * in_use).clamp(self.started.len(), self.count_max), Load::idle(now + WARM_UP));
        to.map(|to| (to, (latest - self.started[to].latest) / 2.0 / latest))
    }

    /// Likewise, if the earlier threads have room for all of its clients.
    fn gather(&self, own: usize, now: Instant) -> Option<(usize, f64)> {
        let load = self.started[own].expected();
        let rooms = || self.started[..own].iter().map(|other| (PACKED - other.expected()).max(0.0));
        if now < self.gather_from || rooms().sum::<f64>() <= load {
            return None;
        }
        match rooms().position(|room| room > load) {
            Some(to) => Some((to, f64::INFINITY)),
            None => rooms().map(|room| room / load).enumerate().max_by(|a, b| a.1.total_cmp(&b.1)),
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

    pub(super) fn note_turn(&mut self, began: Instant, now: Instant) {
        self.worked += now - began;
        if now - began >= LONG_TURN {
            self.worked_behind += now - began;
        }
        let span = now - self.window_began;
        if span < WINDOW {
            return;
        }
        let mut threads = self.loads.threads.lock();
        let (started, load) = (threads.started.len(), &mut threads.started[self.own]);
        load.latest = self.worked.div_duration_f64(span);
        load.mean = load.latest + (load.mean - load.latest) / span.div_duration_f64(MEAN_HALF_LIFE).exp2();
        let surplus = |(to, part)| Surplus { to, requests: part * f64::from(self.requests.max(1)) };
        if load.latest <= BUSY {
            self.rested_at = now;
        }
        let has_queue = 2 * std::mem::take(&mut self.worked_behind) > self.worked;
        let is_full = load.latest > BUSY && (has_queue || now - self.rested_at >= BUSY_TIME_MAX);
        self.surplus = if is_full { threads.spread(self.own, now) } else { threads.gather(self.own, now) }.map(surplus);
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
    }

    impl Model {
        fn new(clients: usize) -> Self {
            let now = Instant::now();
            let loads = Loads::new(16, now);
            let threads = (0..16).map(|own| Balance::new(loads.clone(), own, now)).collect();
            Self { now, threads, clients: (0..clients).map(|it| (it % 4, RequestCounts::default())).collect() }
        }

        /// Returns how many times a client moved.
        fn run(&mut self, windows: usize, total_load: f64) -> usize {
            let (mut moves, cost) = (0, WINDOW.mul_f64(total_load / self.clients.len() as f64));
            for _ in 0..windows {
                let mut worked = [Duration::ZERO; 16];
                for (thread, counts) in &mut self.clients {
                    if let Some(to) = self.threads[*thread].take_destination(counts, || true) {
                        assert!(to < self.threads[0].loads.ready(self.now));
                        (*thread, *counts, moves) = (to, RequestCounts::default(), moves + 1);
                    }
                    self.threads[*thread].note_request(counts);
                    worked[*thread] += cost;
                }
                self.now += WINDOW;
                for (thread, worked) in
                    self.threads.iter_mut().zip(worked).filter(|(it, _)| it.own < it.loads.started())
                {
                    thread.note_turn(self.now - worked.min(WINDOW), self.now);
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
    fn a_few_costly_clients_get_a_thread_each() {
        let mut model = Model::new(3);
        model.run(10, 0.1);
        assert_eq!(model.in_use(), 1);
        model.run(30, 3.0);
        assert_eq!((model.in_use(), model.run(100, 3.0)), (3, 0));
    }
}
