//! Which threads do a primary's work beside its own.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use waybill_node::{ProcessorUse, ScanJob, SecondaryScan};
use waybill_protocol::RequestId;

use super::intake::Batch;
use super::link_thread::HandOver;
use super::pool::Pool;
use super::vitals::ProcessorShare;
use super::{Core, Mail, watchdog};
use crate::Settings;
use crate::mailbox::Mailbox;

/// Far longer than a work budget lasts.
const PATIENCE: Duration = Duration::from_secs(1);
/// A batch that has waited this long for a worker is behind costly drafts, and is only decoded. Votes and pings keep their
/// order with it, whereas on the node's own thread they pass costly work.
const DRAFT_DELAY_MAX: Duration = Duration::from_millis(100);
/// If the node's own thread spends this share of its time waiting for a processor, the machine has none to spare.
const QUEUED_SHARE_MAX: f64 = 0.1;
/// A drafter of any age is safe. But it knows no later collection, and any later write where a page has been spoils that page.
const DRAFTER_LIFETIME: Duration = Duration::from_millis(1);
const LOAD_WINDOW: Duration = Duration::from_millis(100);
/// Of the load at which workers are called in. Beneath this they are let go.
const RELEASE_SHARE: f64 = 0.85;

pub(super) struct Workers {
    threads: usize,
    load: Load,
    /// For what a client is waiting on, in pieces of under a millisecond.
    short: Pool,
    long: Pool,
    /// A secondary's pages wait for the disk, and its own thread never waits for them. A primary has none, and reads its moves here.
    reports: Pool,
    being_drafted: InProgress,
    /// With when it was made.
    hand_over: Option<(HandOver, Instant)>,
    mailbox: Mailbox<Mail>,
}

/// A router sends an unanswered request again. If the work on it never ends, each copy would take another worker.
#[derive(Clone, Default)]
struct InProgress(Arc<Mutex<Vec<RequestId>>>);

/// Whether requests take enough time to fill a thread. Beneath that, crossing to workers and back only adds to it.
struct Load {
    /// As a share of the time in which its thread is not waiting for a processor.
    high_from: f64,
    is_high: bool,
    /// When the window began, and the time that workers had worked by then.
    window: (Instant, Duration),
    processor: ProcessorShare,
}

impl Workers {
    /// On the node's own thread.
    pub(super) fn new(settings: &Settings, mailbox: Mailbox<Mail>) -> Self {
        let (threads, high_from) = (settings.worker_threads, settings.workers_from_percent as f64 / 100.0);
        Self {
            threads,
            load: Load {
                high_from,
                is_high: false,
                window: (Instant::now(), Duration::ZERO),
                processor: ProcessorShare::start(),
            },
            short: Pool::new("worker", threads),
            long: Pool::new("scan", threads),
            reports: Pool::new("report", threads),
            being_drafted: InProgress::default(),
            hand_over: None,
            mailbox,
        }
    }

    fn are_wanted(&mut self, now: Instant) -> bool {
        let Load { high_from, is_high, window: (began, worked_before), .. } = self.load;
        if now >= began + LOAD_WINDOW {
            let (own, worked) = (self.load.processor.measure(), self.short.time_worked());
            let used = own.running + (worked - worked_before).div_duration_f64(now - began);
            let least = if is_high { high_from * RELEASE_SHARE } else { high_from };
            self.load.is_high = used >= least * (1.0 - own.queued);
            self.load.window = (now, worked);
        }
        self.load.is_high && self.threads > 0
    }

    /// Present while requests should be drafted, as only a primary's are. Ask at each turn, on the node's own thread.
    pub(super) fn drafting(&mut self, core: &Core, now: Instant) -> Option<HandOver> {
        if !self.are_wanted(now) || core.is_retired() {
            self.hand_over = None;
        } else if self.hand_over.as_ref().is_none_or(|(_, made)| now >= *made + DRAFTER_LIFETIME) {
            self.hand_over = self.new_hand_over(core).map(|hand_over| (hand_over, now));
        }
        self.hand_over.as_ref().map(|(hand_over, _)| hand_over.clone())
    }

    /// Each batch comes back as `Mail::Drafted`.
    fn new_hand_over(&self, core: &Core) -> Option<HandOver> {
        let shared =
            Arc::new((core.drafter()?, core.store().shared(), self.mailbox.clone(), self.being_drafted.clone()));
        let pool = self.short.clone();
        Some(Arc::new(move |serial, batch: Batch, has_room: bool| {
            let (shared, read_at) = (shared.clone(), Instant::now());
            pool.run(move |activity| {
                let (drafter, store, mailbox, being_drafted) = &*shared;
                let is_timely = read_at.elapsed() < DRAFT_DELAY_MAX;
                // This batch may have a copy of the request that is holding the node's own thread.
                let mut drafter = (has_room && is_timely && !watchdog::is_busy()).then(|| drafter.clone());
                store.read(|store| {
                    let draft = |id, request: &_| {
                        let (drafter, store) = (drafter.as_mut()?, store?);
                        being_drafted.run_unless_running(id, || drafter.draft(store, activity, id, request))
                    };
                    mailbox.post(Mail::Drafted(serial, batch.decode(draft)));
                });
                shared.0.clear_up();
            });
        }))
    }

    /// A store is replaced only after its primary has stepped down, and then nobody waits for the page.
    /// Call the result, on any thread, to start it.
    pub(super) fn scan(&self, core: &Core, job: ScanJob) -> impl FnOnce() + Send + use<> {
        let (store, mailbox) = (core.store().shared(), self.mailbox.clone());
        let pool = match (job.is_for_move(), job.is_long()) {
            (true, _) => self.reports.clone(),
            (false, true) => self.long.clone(),
            (false, false) => self.short.clone(),
        };
        move || {
            pool.run(move |activity| {
                store.read(|store| store.map(|store| mailbox.post(Mail::Scanned(job.run(store, activity)))));
            })
        }
    }

    pub(super) fn scan_as_secondary(&self, core: &Core, job: SecondaryScan) {
        let (store, mailbox) = (core.store().shared(), self.mailbox.clone());
        self.reports.run(move |activity| {
            let scanned =
                waybill_rocks::reading_ahead(job.is_sequential(), || store.read(|store| job.run(store, activity)));
            mailbox.post(Mail::SecondaryScanned(scanned))
        });
    }

    pub(super) fn handle_processor_use(&self, latest: &ProcessorUse) {
        let running_max = if latest.queued > QUEUED_SHARE_MAX { 1 } else { self.threads };
        [&self.long, &self.reports].into_iter().for_each(|pool| pool.set_running_max(running_max));
    }

    /// Work that never ends must stop the node's own thread too, so that the group elects a primary that has workers.
    pub(super) fn await_overdue(&self, now: Instant) {
        [&self.short, &self.long].into_iter().for_each(|pool| pool.await_overdue(now, PATIENCE));
    }
}

impl InProgress {
    fn run_unless_running<T>(&self, id: RequestId, work: impl FnOnce() -> T) -> Option<T> {
        let mut running = self.0.lock();
        if running.contains(&id) {
            return None;
        }
        running.push(id);
        drop(running);
        let result = work();
        self.0.lock().retain(|&other| other != id);
        Some(result)
    }
}

#[test]
fn a_thread_that_never_rests_calls_workers_in_though_it_shares_its_processor() {
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    let mut processor = CpuSet::new();
    processor.set(sched_getcpu());
    sched_setaffinity(None, &processor).unwrap();
    let poll = mio::Poll::new().unwrap();
    let mut settings = Settings::default();
    settings.worker_threads = 1;
    let mut workers = Workers::new(&settings, Mailbox::register(poll.registry()).unwrap().0);
    let (until, running) = (Instant::now() + 100 * LOAD_WINDOW, Arc::new(()));
    let watched = Arc::downgrade(&running);
    std::thread::spawn(move || while watched.strong_count() > 0 {});
    while !workers.are_wanted(Instant::now()) {
        assert!(Instant::now() < until);
    }
}
