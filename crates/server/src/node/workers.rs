//! Which threads do a primary's work beside its own.

use std::sync::Arc;
use std::time::{Duration, Instant};

use waybill_node::{BackupScan, ProcessorUse, ScanJob};

use super::intake::Batch;
use super::link_thread::HandOver;
use super::pool::Pool;
use super::vitals::thread_time;
use super::{Core, Mail};
use crate::Settings;
use crate::mailbox::Mailbox;

/// Far longer than a work budget lasts.
const PATIENCE: Duration = Duration::from_secs(1);
/// If the node's own thread spends this share of its time waiting for a processor, the machine has none to spare.
const QUEUED_SHARE_MAX: f64 = 0.1;
const LOAD_WINDOW: Duration = Duration::from_millis(100);
/// Of the load at which workers are called in. Beneath this they are let go.
const RELEASE_SHARE: f64 = 0.85;

pub(super) struct Workers {
    threads: usize,
    load: Load,
    /// For what a client is waiting on, in pieces of under a millisecond.
    short: Pool,
    long: Pool,
    /// A backup's pages wait for the disk, and its own thread never waits for them.
    reports: Pool,
    mailbox: Mailbox<Mail>,
}

/// Whether requests take enough time to fill a thread. Beneath that, crossing to workers and back only adds to it.
struct Load {
    /// As a share of one processor.
    high_from: f64,
    is_high: bool,
    /// When the window began, and the time that had been used by then.
    window: (Instant, Duration),
}

impl Workers {
    /// On the node's own thread.
    pub(super) fn new(settings: &Settings, mailbox: Mailbox<Mail>) -> Self {
        let (threads, high_from) = (settings.worker_threads, settings.workers_from_percent as f64 / 100.0);
        Self {
            threads,
            load: Load { high_from, is_high: false, window: (Instant::now(), thread_time()) },
            short: Pool::new("worker", threads),
            long: Pool::new("scan", threads),
            reports: Pool::new("report", threads),
            mailbox,
        }
    }

    /// Whether requests should be drafted. Ask at each turn, on the node's own thread.
    pub(super) fn are_wanted(&mut self, now: Instant) -> bool {
        let Load { high_from, is_high, window: (began, used_before) } = self.load;
        if now >= began + LOAD_WINDOW {
            let used = thread_time() + self.short.time_worked();
            let least = if is_high { high_from * RELEASE_SHARE } else { high_from };
            self.load.is_high = (used - used_before).div_duration_f64(now - began) >= least;
            self.load.window = (now, used);
        }
        self.load.is_high && self.threads > 0
    }

    /// Each batch comes back as `Mail::Drafted`. Only a primary drafts.
    pub(super) fn drafting(&self, core: &Core) -> Option<HandOver> {
        let shared = Arc::new((core.drafter()?, core.store().shared(), self.mailbox.clone()));
        let pool = self.short.clone();
        Some(Arc::new(move |serial, batch: Batch, has_room: bool| {
            let shared = shared.clone();
            pool.run(move |activity| {
                let (drafter, store, mailbox) = &*shared;
                let mut drafter = has_room.then(|| drafter.clone());
                store.read(|store| {
                    let draft = |id, request: &_| Some(drafter.as_mut()?.draft(store?, activity, id, request));
                    mailbox.post(Mail::Drafted(serial, batch.decode(draft)));
                });
            });
        }))
    }

    /// A store is replaced only after its primary has stepped down, and then nobody waits for the page.
    /// Call the result, on any thread, to start it.
    pub(super) fn scan(&self, core: &Core, job: ScanJob) -> impl FnOnce() + Send + use<> {
        let (store, mailbox) = (core.store().shared(), self.mailbox.clone());
        let pool = if job.is_long() { self.long.clone() } else { self.short.clone() };
        move || {
            pool.run(move |activity| {
                store.read(|store| store.map(|store| mailbox.post(Mail::Scanned(job.run(store, activity)))));
            })
        }
    }

    pub(super) fn scan_as_backup(&self, core: &Core, job: BackupScan) {
        let (store, mailbox) = (core.store().shared(), self.mailbox.clone());
        self.reports
            .run(move |activity| mailbox.post(Mail::BackupScanned(store.read(|store| job.run(store, activity)))));
    }

    pub(super) fn handle_processor_use(&self, latest: &ProcessorUse) {
        let running_max = if latest.queued > QUEUED_SHARE_MAX { 1 } else { self.threads };
        [&self.long, &self.reports].into_iter().for_each(|pool| pool.set_running_max(running_max));
    }

    /// Work that never ends must stop the node's own thread too, so that the group elects a primary that has workers.
    pub(super) fn await_overdue(&self, now: Instant) {
        [&self.short, &self.long].into_iter().for_each(|pool| pool.await_overdue(now, PATIENCE));
    }

    pub(super) fn await_drafts(&self) {
        self.short.await_all();
    }
}
